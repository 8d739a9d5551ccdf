//! What may change after a release: nothing without a new version, and then only by adding.

use crate::Schema;
use crate::sources::{AFTER_NAME, BETWEEN_MEMBERS, JSON_CRATES};
use epochal_compat::ClusterVersion;

/// All that would keep the two from working together.
pub fn breaches(released: &Schema, present: &Schema) -> Vec<String> {
    if present.version == released.version {
        let changes = released.changes_to(present).into_iter();
        return changes.map(|change| format!("This takes a new cluster version: {change}")).collect();
    }
    let is_broken = |old: &&String| {
        let (name, _) = parts(old);
        let mut namesakes = present.items.iter().filter(|new| parts(new).0 == name).peekable();
        // A type that has gone shows in whatever held it. A request must still be answered.
        let may_go = !name.contains(" request ");
        if namesakes.peek().is_none() { !may_go } else { !namesakes.any(|new| only_adds(old, new, released.version)) }
    };
    let broken = released.items.iter().filter(is_broken);
    broken.map(|old| format!("Version {} could not read what has become of: {old}", released.version)).collect()
}

fn parts(item: &str) -> (&str, Vec<&str>) {
    let (name, members) = item.split_once(AFTER_NAME).unwrap_or((item, ""));
    (name, members.split(BETWEEN_MEMBERS).filter(|member| !member.is_empty()).collect())
}

fn only_adds(old: &str, new: &str, released: ClusterVersion) -> bool {
    let (name, old_members) = parts(old);
    let (_, mut new_members) = parts(new);
    let is_released = |field: &&str| added_in(field).is_none_or(|version| version <= released);
    if name.contains(" enum ") {
        let is_kept = |(old, new): (&&str, &&str)| variant_parts(old).eq(variant_parts(new).filter(is_released));
        return new_members.len() >= old_members.len() && old_members.iter().zip(&new_members).all(is_kept);
    }
    // A repository's files are JSON too, whose readers pass over the fields that they do not know.
    if name.split(' ').next().is_some_and(|of_crate| JSON_CRATES.contains(&of_crate) || of_crate == "snapshots") {
        new_members.retain(|field| old_members.contains(field) || !field.contains("#[serde(default"));
    } else {
        new_members.retain(is_released);
    }
    new_members == old_members
}

/// A variant's name, and then its fields.
fn variant_parts(variant: &str) -> impl Iterator<Item = &str> {
    let (name, fields) = variant.strip_suffix(')').and_then(|open| open.split_once('(')).unwrap_or((variant, ""));
    std::iter::once(name).chain(fields.split(", "))
}

/// The version of a field that is a `Since`.
fn added_in(field: &str) -> Option<ClusterVersion> {
    let kind = field.split_once(": ").map_or(field, |(_, kind)| kind);
    let (version, _) = kind.strip_prefix("Since<")?.split_once(',')?;
    version.parse().ok().map(ClusterVersion)
}

#[test]
fn only_additions_in_a_new_version_pass() {
    const RELEASED: &str = "
        requests! { 1 => Ask -> Change, }
        #[derive(Serialize)] struct Ask { from: u32, to: u32 }
        #[derive(Serialize)] enum Change { Lost(u16), Space(u16, bool) }";
    let schema = |version, source: &str| Schema {
        version: ClusterVersion(version),
        items: crate::sources::describe_file("some", source).into_iter().collect(),
    };
    let passes =
        |version, from, to| breaches(&schema(5, RELEASED), &schema(version, &RELEASED.replace(from, to))).is_empty();

    assert!(passes(5, "from: u32", "/** A comment. */ pub from: u32"));
    let additions = [
        ("to: u32", "step: Since<6, u8>, to: u32"),
        ("bool)", "bool), Back(u16)"),
        ("bool)", "bool, Since<6, (u8, u8)>)"),
        ("-> Change,", "-> Change, 2 => Tell -> (),"),
    ];
    for (from, to) in additions {
        assert!(passes(6, from, to) && !passes(5, from, to), "{to}");
    }
    let breaks = [
        ("bool)", "u64)"),
        ("bool)", "bool, u8)"),
        ("bool)", "bool, Since<5, u8>)"),
        (", Space(u16, bool)", ""),
        ("to: u32", "to: u32, step: u8"),
        ("to: u32", "to: u32, step: Since<5, u8>"),
        ("from: u32, to: u32", "to: u32, from: u32"),
        ("Lost(u16),", "Back(u16), Lost(u16),"),
        ("1 => Ask", "2 => Ask"),
    ];
    for (from, to) in breaks {
        assert!(!passes(6, from, to) && !passes(5, from, to), "{to}");
    }
}

//! `filter_path`: cuts a response down to the members that the client names.

use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit};
use epochal_json::Raw;
use epochal_model::Pattern;
use serde::de::{MapAccess, SeqAccess, Visitor};

const MAX_PARTS: usize = 256;
/// What each member or element of a value takes while that is being copied.
const MEMBER_BYTES: usize = 160;
/// Shorter values are copied without a look at the meter, so a small reply never fails here.
const METERED_BYTES: usize = 4 << 10;

/// Dotted paths, in which `*` stands for any characters of one key. Arrays are looked through. A dot of a key is
/// written as `\.`.
pub struct FilterPath {
    includes: Vec<Vec<Pattern>>,
    excludes: Vec<Vec<Pattern>>,
}

impl FilterPath {
    /// Parses the comma-separated paths of `filter_path`.
    pub fn parse(list: &str) -> Result<FilterPath> {
        if list.contains("**") || list.split([',', '.']).count() > MAX_PARTS {
            return Err(Failure::illegal(format!("[filter_path] supports no [**], and at most {MAX_PARTS} keys")));
        }
        let (excludes, includes) = list.split_terminator(',').map(str::trim).partition(|path| path.starts_with('-'));
        let [includes, excludes] = [includes, excludes].map(|paths: Vec<&str>| paths.into_iter().map(keys).collect());
        Ok(FilterPath { includes, excludes })
    }

    /// What is kept whole keeps its exact text.
    pub fn apply(&self, text: &[u8], meter: Meter) -> Result<Vec<u8>> {
        if text.len() > METERED_BYTES {
            meter.spend(text.len())?;
        }
        let Ok(json) = epochal_json::from_slice(text) else { return Ok(text.to_vec()) };
        let [includes, excludes] =
            [&self.includes, &self.excludes].map(|paths| Vec::from_iter(paths.iter().map(Vec::as_slice)));
        let mut out = Vec::new();
        let is_shown = copy(json, (!includes.is_empty()).then_some(&includes), &excludes, &mut out, meter)?;
        Ok(if is_shown { out } else { b"{}".into() })
    }
}

fn keys(path: &str) -> Vec<Pattern> {
    let mut keys = Vec::<String>::new();
    for part in path.trim_start_matches('-').split('.') {
        match keys.last_mut().filter(|last| last.ends_with('\\')) {
            Some(last) => last.replace_range(last.len() - 1.., &format!(".{part}")),
            None => keys.push(part.into()),
        }
    }
    keys.iter().map(|key| Pattern::new(key)).collect()
}

/// The paths are what is left of them at this depth, and `includes` is `None` once one has been followed to its end.
/// If it returns false, there is nothing to show, and the caller takes back what was written.
fn copy(
    json: Raw,
    includes: Option<&[&[Pattern]]>,
    excludes: &[&[Pattern]],
    out: &mut Vec<u8>,
    meter: Meter,
) -> Result<bool> {
    let text = json.get();
    if includes.is_none() && (excludes.is_empty() || !text.starts_with(['{', '['])) {
        emit!(out, text);
        return Ok(true);
    }
    let members = (text.len() > METERED_BYTES).then(|| meter.account.part());
    if let Some(members) = &members {
        let mut count = 0;
        each_member(text, |_, _| count += 1);
        meter.on(members).spend(MEMBER_BYTES * count)?;
    }
    let is_object = text.starts_with('{');
    let mut inside = Vec::new();
    each_member(text, |key, value| inside.push((key, value)));

    out.push(if is_object { b'{' } else { b'[' });
    let empty = out.len();
    for (key, value) in inside {
        if members.is_some() {
            meter.check_time()?;
        }
        let start = out.len();
        let excludes = follow(excludes, key.as_deref());
        let includes = includes.and_then(|paths| follow(paths, key.as_deref()));
        let Some(excludes) = excludes.filter(|_| includes.as_ref().is_none_or(|paths| !paths.is_empty())) else {
            continue;
        };
        emit!(out, if start > empty { "," } else { "" });
        if let Some(key) = key {
            emit!(out, Quoted(key), ":");
        }
        if !copy(value, includes.as_deref(), &excludes, out, meter)? {
            out.truncate(start);
        }
    }
    let is_shown = out.len() > empty || includes.is_none();
    out.push(if is_object { b'}' } else { b']' });
    Ok(is_shown)
}

/// Gives the elements of an array, or the members of an object with their keys, in their order.
fn each_member<'a>(text: &'a str, each: impl FnMut(Option<String>, Raw<'a>)) {
    struct Each<F>(F);
    impl<'de, F: FnMut(Option<String>, Raw<'de>)> Visitor<'de> for Each<F> {
        type Value = ();

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("an array or an object")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut input: A) -> std::result::Result<(), A::Error> {
            while let Some(value) = input.next_element()? {
                self.0(None, value);
            }
            Ok(())
        }

        fn visit_map<A: MapAccess<'de>>(mut self, mut input: A) -> std::result::Result<(), A::Error> {
            while let Some((key, value)) = input.next_entry()? {
                self.0(Some(key), value);
            }
            Ok(())
        }
    }
    _ = epochal_json::visit(text.as_bytes(), Each(each));
}

/// The rests of the paths that lead into a member or an element. `None` if one of them ends there.
fn follow<'a>(paths: &[&'a [Pattern]], key: Option<&str>) -> Option<Vec<&'a [Pattern]>> {
    let Some(key) = key else { return Some(paths.to_vec()) };
    let rests = paths.iter().filter(|path| path[0].fits(key)).map(|path| &path[1..]);
    rests.map(|rest| (!rest.is_empty()).then_some(rest)).collect()
}

#[test]
fn only_the_named_members_are_left() {
    let json = br#"{"errors":true,"items":[{"index":{"status":201}},{"create":{"error":{"at":1.10},"status":409}}]}"#;
    for (list, expected) in [
        ("errors,items.*.error", r#"{"errors":true,"items":[{"create":{"error":{"at":1.10}}}]}"#),
        ("items,-items.cr*", r#"{"items":[{"index":{"status":201}},{}]}"#),
        ("-items", r#"{"errors":true}"#),
        ("errors.more,*.status", "{}"),
    ] {
        assert_eq!(
            FilterPath::parse(list).unwrap().apply(json, Meter::unlimited()).unwrap(),
            expected.as_bytes(),
            "{list}"
        );
    }
}

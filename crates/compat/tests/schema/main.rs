//! Fails if a message or a stored value changes unnoticed, or in a way that the last release could not work with.
//!
//! Postcard writes no names and no field numbers, so nearly any change to a type that is serialized changes its bytes. This
//! reads all such types from the sources, and compares them with two records in `schema/`:
//!
//! - `present.txt` must be the same. `tools/formats record` rewrites it, so that each change is seen in review.
//! - `released.txt`, which `tools/formats release` writes, must still hold by the [`rules`].

mod rules;
mod sources;

use epochal_compat::ClusterVersion;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const HEADING: &str = "cluster version ";

/// Every type that is sent or stored, at some version.
struct Schema {
    version: ClusterVersion,
    /// One line for each.
    items: BTreeSet<String>,
}

impl Schema {
    fn of_sources() -> Schema {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
        Schema { version: ClusterVersion::NEWEST, items: sources::read(crates) }
    }

    fn load(name: &str) -> Option<Schema> {
        let text = fs::read_to_string(record(name)).ok()?;
        let mut lines = text.lines();
        let version = lines.next().and_then(|line| line.strip_prefix(HEADING)?.parse().ok()).expect("a heading");
        Some(Schema { version: ClusterVersion(version), items: lines.map(String::from).collect() })
    }

    fn save(&self, name: &str) {
        let items = String::from_iter(self.items.iter().flat_map(|item| [item, "\n"]));
        fs::write(record(name), format!("{HEADING}{}\n{items}", self.version)).unwrap();
    }

    /// What one of them has and the other lacks.
    fn changes_to(&self, new: &Schema) -> Vec<String> {
        let removed = self.items.difference(&new.items).map(|item| format!("- {item}"));
        removed.chain(new.items.difference(&self.items).map(|item| format!("+ {item}"))).collect()
    }
}

fn record(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("schema").join(name)
}

#[test]
fn every_change_to_a_message_or_a_format_is_on_record() {
    let recorded = Schema::load("present.txt").expect("the record");
    let present = Schema::of_sources();
    let changes = recorded.changes_to(&present);
    assert!(
        changes.is_empty() && recorded.version == present.version,
        "Read docs/changing-formats.md, and then run `tools/formats record`. These have changed:\n{}",
        changes.join("\n")
    );
}

#[test]
fn this_build_can_work_beside_the_last_release() {
    let Some(released) = Schema::load("released.txt") else { return };
    let breaches = rules::breaches(&released, &Schema::of_sources());
    assert!(breaches.is_empty(), "See docs/changing-formats.md.\n{}", breaches.join("\n"));
}

#[test]
#[ignore = "it writes the record"]
fn write_the_record() {
    this_build_can_work_beside_the_last_release();
    Schema::of_sources().save("present.txt");
}

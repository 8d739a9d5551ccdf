//! Builds that work side by side must make the very same bytes of an epoch, and fail the very same items.
//!
//! So this holds what some epochs come to against a record, for each cluster version. It notices a change to analysis,
//! to prices or to the layout of rows and feeds, as far as these documents show it. See `docs/changing-formats.md`.

use crate::partition::{Partition, item, patch, put};
use epochal_compat::{ClusterVersion, Since, Supported};
use epochal_model::Action;
use epochal_store::ByHand;
use serde_json::{Value as Json, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const TITLES: [&str; 4] =
    ["Hand-made OAK table, 3.5 m", "Crème brûlée torch's nozzle", "東京 タワー 🗼", "a@b.example running"];

fn listing(number: usize) -> Json {
    json!({
        "title": TITLES[number % TITLES.len()],
        "notes": [format!("tables {number}"), "running chairs"],
        "tags": [format!("t{}", number % 7), "sale"],
        "price": number * 37 % 101,
        "weight": number as f64 / 3.0,
        "listed": format!("2026-01-{:02}T12:00:00Z", 1 + number % 28),
        "sold": number.is_multiple_of(3),
        "attributes": {"colour": "red", "size": {"width": number}},
    })
}

async fn fingerprint(version: ClusterVersion) -> String {
    let properties = json!({
        "title": {"type": "text", "fields": {"whole": {"type": "keyword"}}},
        "notes": {"type": "text", "analyzer": "english"},
        "tags": {"type": "keyword"},
        "price": {"type": "integer"},
        "weight": {"type": "double"},
        "listed": {"type": "date"},
        "sold": {"type": "boolean"},
        "attributes": {"type": "flat_object"},
    });
    let mut partition = Partition::new(properties).await;
    partition.head.cluster_version = Since(version);
    let large = json!({"picture": "x".repeat(200_000)});
    let epochs = [
        Vec::from_iter((0..200).map(|number| put(&number.to_string(), &listing(number)))),
        vec![
            patch("1", json!({"price": 5, "attributes": {"size": null}})),
            patch("2", json!({"sold": false})),
            put("3", &json!({"price": "dear"})),
            item("4", Action::Delete),
            item("5", Action::Reissue),
            put("large", &large),
        ],
        // These run out of budget, at a place that the prices decide.
        Vec::from_iter((0..1000).map(|number| patch("large", json!({"price": number})))),
    ];
    let applied = epochs.map(|items| partition.apply(&[items])).map(|it| (it.digest, it.outcomes));
    let mut outcome = format!("{applied:?}");
    // Only so many writes make feeds that are striped.
    let many = Vec::from_iter((100..900).map(|number| put(&number.to_string(), &listing(number + 1))));
    outcome += &partition.apply(&[many]).digest.to_string();
    format!("cluster version {version}: {:016x}\n", xxh3_64(outcome.as_bytes()))
}

async fn fingerprints() -> String {
    let mut lines = String::new();
    for version in Supported::BUILD.oldest.0..=Supported::BUILD.newest.0 {
        lines += &fingerprint(ClusterVersion(version)).await;
    }
    lines
}

fn record(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../compat/schema").join(name)
}

/// The release has a line for each version at which it can work beside this build.
fn assert_as_released(fingerprints: &str) {
    let released = fs::read_to_string(record("released-epochs.txt")).unwrap_or_default();
    let is_served =
        |line: &&str| (0..Supported::BUILD.oldest.0).all(|old| !line.starts_with(&format!("cluster version {old}:")));
    let is_kept = released.lines().filter(is_served).all(|line| fingerprints.contains(line));
    assert!(is_kept, "The last release applies these epochs differently. See docs/changing-formats.md.");
}

#[tokio::test]
async fn epochs_come_to_what_is_on_record() {
    let fingerprints = fingerprints().await;
    assert_as_released(&fingerprints);
    let recorded = fs::read_to_string(record("present-epochs.txt")).unwrap();
    assert_eq!(fingerprints, recorded, "Read docs/changing-formats.md, and then run `tools/formats record`.");
}

#[tokio::test]
async fn feeds_ignore_local_state() {
    let digests = async |flushes: bool| {
        let mut partition = Partition::new(json!({"title": {"type": "text"}, "tags": {"type": "keyword"}})).await;
        partition.head.cluster_version = Since(ClusterVersion::NEWEST);
        let jobs = ByHand::new(partition.store.clone(), 0);
        Vec::from_iter((0..6).map(|round| {
            partition.head.time = partition.head.time + Duration::from_secs(3600);
            partition.head.horizon = partition.head.epoch.next();
            let items = Vec::from_iter((0..200).map(|id| put(&id.to_string(), &listing(id + round))));
            let digest = partition.apply(&[items]).digest;
            assert!(!flushes || jobs.flush().unwrap());
            digest
        }))
    };
    assert_eq!(digests(true).await, digests(false).await);
}

#[tokio::test]
#[ignore = "it writes the record"]
async fn write_the_record() {
    let fingerprints = fingerprints().await;
    assert_as_released(&fingerprints);
    fs::write(record("present-epochs.txt"), fingerprints).unwrap();
}

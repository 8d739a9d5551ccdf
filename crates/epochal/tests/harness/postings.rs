//! Checks that old documents can be removed without a trace.
//!
//! A version's postings are removed by analyzing its source again. If a build analyzes it otherwise than the release that
//! wrote it, some term's count stays above zero or falls below it. No search shows such a term, so this reads the stores.

use super::{Brought, Client, Recording, wait_until};
use epochal_model::{Epoch, Term};
use epochal_platform::Host;
use epochal_store::{Options, Snapshot, Soundness, Store};
use serde_json::json;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Edits every document, writes each back and deletes them all. Then it has the nodes stopped, and reads their directories.
pub fn assert_all_can_be_removed(
    recording: &Recording,
    brought: Brought,
    client: &Client,
    nodes: &[PathBuf],
    stop: impl FnOnce(),
) {
    recording.write_all(client, "update", |document| {
        let patch = match document["_index"].as_str() {
            Some("shop") => json!({"title": "Pine ¼ bench", "sku": "ZZ-¾-9", "price": 1}),
            Some("offers") => json!({"title": "pine", "tag": "sold"}),
            Some("notes" | "stalls") => json!({"text": "pine"}),
            _ => json!({"message": "pine"}),
        };
        Some(json!({"doc": patch}))
    });
    recording.write_all(client, "index", |document| Some(document["_source"].clone()));
    recording.compare_rewritten(client, brought);

    recording.write_all(client, "delete", |_| None);
    let left = client.get("/_count").ok();
    assert_eq!(left["count"], 0);
    let groups = Vec::from_iter(nodes.iter().flat_map(|node| groups_in(node)));
    wait_until("the checkpoints have the deletes", || {
        groups.iter().all(|it| checkpoint_of(it) >= left["epoch"].as_u64())
    });
    stop();

    assert!(!groups.is_empty());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    for group in groups {
        let host = Host::read_only(&group.join("store")).unwrap();
        let options = Options { searched: true, memtable_bytes: 1 << 20, memtable_age: Duration::from_secs(3600) };
        let (store, flaws) = Store::salvage(&host, host.dir(), options, Epoch(0), Soundness::Whole).unwrap();
        assert_eq!(flaws.cause, None);
        for table in store.usage().tables {
            let snapshot = store.snapshot(table.index, store.checkpoint()).unwrap();
            let left = (snapshot.rows_from(0).count(), counted_terms(&snapshot));
            assert_eq!(left, (0, Vec::new()), "the rows and terms of {:?} in {}", table.index, group.display());
        }
    }
}

/// The words, keywords and statistics of fields whose counts are not zero.
fn counted_terms(snapshot: &Snapshot) -> Vec<(Term, i64)> {
    let mut terms = BTreeSet::new();
    for mut cursor in snapshot.parts().flat_map(|part| snapshot.term_cursors(part, &[], &[], None)) {
        while let Some(term) = cursor.term() {
            terms.insert(Term::from_bytes(term));
            cursor.advance();
        }
    }
    // These count all that was ever written.
    (0..1024).for_each(|shard| _ = terms.remove(&Term::postings_written(shard)));
    terms
        .into_iter()
        .map(|term| (snapshot.count(term.as_bytes()), term))
        .filter(|it| it.0 != 0)
        .map(|(count, term)| (term, count))
        .collect()
}

/// The directories of a node's replicas of groups.
pub fn groups_in(data: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(data).unwrap().map(|entry| entry.unwrap());
    all.filter(|it| it.file_name().to_string_lossy().starts_with("group-")).map(|it| it.path()).collect()
}

/// The epoch of a replica's checkpoint, with which its manifest begins.
pub fn checkpoint_of(replica: &Path) -> Option<u64> {
    epochal_platform::decode_saved(&fs::read(replica.join("store/manifest")).ok()?).ok()
}

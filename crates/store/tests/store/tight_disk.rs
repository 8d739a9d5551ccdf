//! Merging on a disk that is nearly full.

use super::{OPTIONS, maintain};
use epochal_model::{EpochHead, IndexId};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Options, Store};
use std::time::Duration;

#[test]
fn tight_disk_still_merges() {
    assert!(share_left_by_merges(30, 40) < 0.5);
}

#[test]
fn a_merge_makes_room_for_the_counts_of_dead_terms() {
    assert!(share_left_by_merges(u64::MAX, 1) <= 1.0);
}

/// Kills most rows of a table, and leaves it little room. Each row has so many terms, with so many choices for each. It
/// panics if a merge fills the disk.
fn share_left_by_merges(choices: u64, terms: u8) -> f64 {
    World::run(1, async |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1, ..OPTIONS }).await.unwrap();
        let jobs = ByHand::new(store.clone(), 0);
        let flush = |changes: ChangeWriter| {
            let epoch = store.applied().0.next();
            let head = EpochHead { epoch, horizon: epoch, ..EpochHead::default() };
            store.apply(&head, &[(IndexId(0), changes.finish())]).unwrap();
            assert!(jobs.flush().unwrap());
        };
        // The larger a segment, the more of it is dead, so the best merge is always one that does not fit yet.
        let mut kills = ChangeWriter::default();
        for (seqs, dead_of_20) in [(0..16_000, 15), (16_000..22_000, 14), (22_000..24_000, 13)] {
            let mut changes = ChangeWriter::default();
            for seq in seqs {
                changes.row(seq);
                let mut rng = fastrand::Rng::with_seed(seq);
                let terms = Vec::from_iter((0..terms).map(|term| format!("{term}:{}", rng.u64(..choices))));
                terms.iter().for_each(|term| changes.term(term.as_bytes(), 1));
                if seq % 20 < dead_of_20 {
                    kills.kill(seq);
                    terms.iter().for_each(|term| kills.count(term.as_bytes(), -1));
                }
            }
            flush(changes);
        }
        flush(kills);

        let bytes = || store.export().space().current_bytes;
        let before = bytes();
        machine.set_disk_room(Some(before / 8));
        let _task = maintain(&host, &store);
        tokio::time::sleep(Duration::from_secs(60)).await;
        bytes() as f64 / before as f64
    })
}

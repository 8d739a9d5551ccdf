//! Merging on a disk that is nearly full.

use super::{OPTIONS, maintain, until};
use epochal_model::{Epoch, EpochHead, IndexId};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Options, Store};

#[test]
fn tight_disk_still_merges() {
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
                changes.term(&fastrand::Rng::with_seed(seq).u128(..).to_le_bytes(), 1);
                if seq % 20 < dead_of_20 {
                    kills.kill(seq);
                }
            }
            flush(changes);
        }
        flush(kills);

        let bytes = || store.export().space().current_bytes;
        let before = bytes();
        machine.set_disk_room(Some(before * 8 / 100));
        let _task = maintain(&host, &store);
        until(|| bytes() < before / 2).await;
    });
}

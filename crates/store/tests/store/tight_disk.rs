//! Merging on a disk that is nearly full.

use super::{OPTIONS, maintain, until};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ColumnId, Epoch, EpochHead, IndexId};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Options, Store, Unreadable};
use fastrand::Rng;
use std::time::Duration;

#[test]
fn tight_disk_still_merges() {
    assert!(share_left_by_merges(30, 40) < 0.5);
}

#[test]
fn a_merge_makes_room_for_the_counts_of_dead_terms() {
    assert!(share_left_by_merges(u64::MAX, 1) <= 1.0);
}

#[test]
fn large_tables_share_the_room_for_their_merges() {
    let reserve = |version: ClusterVersion| {
        World::run(1, async move |world| {
            world.shrink_limits(8192);
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1, ..OPTIONS }).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            for index in 0..8 {
                let mut changes = ChangeWriter::default();
                for seq in 0..2000 {
                    changes.row(seq);
                    changes.term(format!("word{seq}").as_bytes(), 1);
                }
                let epoch = store.applied().0.next();
                let head = EpochHead { epoch, horizon: epoch, cluster_version: Since(version), ..EpochHead::default() };
                store.apply(&head, &[(IndexId(index), changes.finish())]).unwrap();
                assert!(jobs.flush().unwrap());
            }
            store.usage().merge_bytes
        })
    };
    let [before, after] = [ClusterVersion::V9, ClusterVersion::NEWEST].map(reserve);
    assert!(after < before / 2, "the reserve was {before} before the upgrade, and is {after}");
}

/// Kills most rows of a table, and leaves it little room. Each row has so many terms, with so many choices for each. It
/// panics if a merge fills the disk.
fn share_left_by_merges(choices: u64, terms: u8) -> f64 {
    World::run(1, async |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1, ..OPTIONS }).await.unwrap();
        let jobs = ByHand::new(store.clone(), 0);
        // The larger a segment, the more of it is dead, so the best merge is always one that does not fit yet.
        let mut kills = ChangeWriter::default();
        for (seqs, dead_of_20) in [(0..16_000, 15), (16_000..22_000, 14), (22_000..24_000, 13)] {
            let mut changes = ChangeWriter::default();
            for seq in seqs {
                changes.row(seq);
                let mut rng = Rng::with_seed(seq);
                let terms = Vec::from_iter((0..terms).map(|term| format!("{term}:{}", rng.u64(..choices))));
                terms.iter().for_each(|term| changes.term(term.as_bytes(), 1));
                if seq % 20 < dead_of_20 {
                    kills.kill(seq);
                    terms.iter().for_each(|term| kills.count(term.as_bytes(), -1));
                }
            }
            flush(&jobs, changes);
        }
        flush(&jobs, kills);

        let bytes = || store.export().space().current_bytes;
        let before = bytes();
        machine.set_disk_room(Some(before / 8));
        let _task = maintain(&host, &store);
        tokio::time::sleep(Duration::from_secs(60)).await;
        bytes() as f64 / before as f64
    })
}

/// Where a large row has its bytes.
const BULKS: [fn(&mut ChangeWriter, &mut Rng); 5] = [
    |row, rng| row.blob(&noise(rng, 20_000)),
    |row, rng| (0..2500).for_each(|_| row.number(ColumnId(1), rng.i64(..))),
    |row, rng| _ = row.keyword(ColumnId(1), &noise(rng, 20_000)),
    |row, rng| (0..200).for_each(|_| _ = row.keyword(ColumnId(1), &noise(rng, 100))),
    |row, rng| (0..10_000_u32).for_each(|term| row.term(&term.to_be_bytes(), rng.u32(1..1000))),
];

fn noise(rng: &mut Rng, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|_| rng.u8(..)).collect()
}

fn flush(jobs: &ByHand, changes: ChangeWriter) {
    let epoch = jobs.store().applied().0.next();
    let head = EpochHead { epoch, horizon: epoch, ..EpochHead::default() };
    jobs.store().apply(&head, &[(IndexId(0), changes.finish())]).unwrap();
    assert!(jobs.flush().unwrap());
}

/// One row in 25 is large. Either those are killed or all others, and a share of the table's size is left free. It panics
/// if a merge fills the disk.
fn share_left_of_uneven_rows(bulk: fn(&mut ChangeWriter, &mut Rng), kills_large: bool, room: f64) -> f64 {
    World::run(1, async move |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1, ..OPTIONS }).await.unwrap();
        let jobs = ByHand::new(store.clone(), 0);
        let (mut rows, mut kills) = (ChangeWriter::default(), ChangeWriter::default());
        for seq in 0..1500 {
            rows.row(seq);
            if seq % 25 == 0 {
                bulk(&mut rows, &mut Rng::with_seed(seq));
            }
            if (seq % 25 == 0) == kills_large {
                kills.kill(seq);
            }
        }
        flush(&jobs, rows);
        flush(&jobs, kills);

        let bytes = || store.export().space().current_bytes as f64;
        let before = bytes();
        machine.set_disk_room(Some((room * before) as u64));
        let _task = maintain(&host, &store);
        tokio::time::sleep(Duration::from_secs(60)).await;
        bytes() / before
    })
}

#[test]
fn killing_many_small_rows_starts_no_merge_that_fills_the_disk() {
    for bulk in BULKS {
        assert!(share_left_of_uneven_rows(bulk, false, 0.5) <= 1.0);
    }
}

#[test]
fn killing_a_few_large_rows_frees_their_bytes() {
    let shares = BULKS.map(|bulk| share_left_of_uneven_rows(bulk, true, 0.5));
    assert!(shares.iter().all(|&share| share < 0.3), "{shares:?}");
}

/// Each segment has columns of its own, so a row takes several times as much once they are joined.
#[test]
fn a_merge_that_outgrows_the_disk_is_given_up_until_there_is_room() {
    World::run(1, async |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1, ..OPTIONS }).await.unwrap();
        let (jobs, mut rng) = (ByHand::new(store.clone(), 0), Rng::with_seed(1));
        for segment in 0..6 {
            let mut rows = ChangeWriter::default();
            for row in 0..2000 {
                rows.row(2000 * u64::from(segment) + row);
                (0..20).for_each(|column| rows.number(ColumnId(20 * segment + column), rng.i64(..)));
            }
            flush(&jobs, rows);
        }
        let (segments, files) = (|| store.usage().tables[0].segments, || host.dir().list().unwrap());
        let before = files();
        machine.set_disk_room(Some(store.export().space().current_bytes / 2));
        let _task = maintain(&host, &store);
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(files(), before);

        machine.set_disk_room(None);
        until(|| segments() < 6).await;
        let last = files().iter().filter_map(|name| name.strip_suffix(".rows")?.parse::<u32>().ok()).max();
        assert!(last < Some(16), "merges were begun again and again, up to segment {last:?}");
    })
}

#[test]
fn a_pin_keeps_no_files_of_a_table_that_is_dropped() {
    World::run(1, async |world| {
        let (machine, options) = (world.machine("a"), Options { memtable_bytes: 1, ..OPTIONS });
        let host = machine.boot();
        let jobs = ByHand::new(Store::open(&host, host.dir(), options).await.unwrap(), 0);
        let (large, small, pin) = (IndexId(0), IndexId(1), Epoch(2));
        for epoch in (1..=4).map(Epoch) {
            let changes = [(large, 100_000), (small, 10)].map(|(index, bytes)| {
                let mut row = ChangeWriter::default();
                row.row(epoch.0);
                row.blob(&noise(&mut Rng::with_seed(epoch.0), bytes));
                (index, row.finish())
            });
            let dropped = Vec::from_iter((epoch == Epoch(4)).then_some(large));
            let head = EpochHead { epoch, horizon: epoch, pinned: epoch == pin, dropped, ..EpochHead::default() };
            jobs.store().apply(&head, &changes).unwrap();
            assert!(jobs.flush().unwrap());
        }
        let bytes: u64 = host.dir().list().unwrap().iter().map(|name| host.dir().len(name).unwrap()).sum();
        assert!(bytes < 10_000, "{bytes} bytes are left");

        let refusals = |store: &Store| [large, small].map(|index| store.snapshot(index, pin).err());
        assert_eq!(refusals(jobs.store()), [Some(Unreadable::Collected), None]);
        machine.power_cut();
        let host = machine.boot();
        let reopened = Store::open(&host, host.dir(), options).await.unwrap();
        assert_eq!(refusals(&reopened), [Some(Unreadable::Collected), None]);
    })
}

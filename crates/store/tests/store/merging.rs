//! What merges make of a load, a long pin and a disk that is filling.

use super::maintain;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ColumnId, Epoch, EpochHead, IndexId, LogTime, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Merged, Options, Store};
use std::{ops::Range, time::Duration};

pub const INDEX: IndexId = IndexId(0);
const PRICE: ColumnId = ColumnId(9);
/// Each epoch is flushed by itself.
pub const OPTIONS: Options = Options { searched: true, memtable_bytes: 1, memtable_age: Duration::from_secs(20) };

pub fn apply(store: &Store, seconds: u64, pinned: bool, changes: ChangeWriter) {
    let (last, time) = store.applied();
    let (epoch, time) = (last.next(), LogTime(time.0 + 1000 * seconds));
    let cluster_version = Since(ClusterVersion::NEWEST);
    let head = EpochHead { epoch, horizon: epoch, time, pinned, cluster_version, ..EpochHead::default() };
    store.apply(&head, &[(INDEX, changes.finish())]).unwrap();
}

fn rows(seqs: Range<Seq>, blob_bytes: usize) -> ChangeWriter {
    let mut changes = ChangeWriter::default();
    for seq in seqs {
        let mut rng = fastrand::Rng::with_seed(seq);
        changes.row(seq);
        changes.term(Term::every_document().as_bytes(), 1);
        changes.number(PRICE, rng.i64(0..1 << 30));
        let mut blob = vec![0; blob_bytes];
        rng.fill(&mut blob);
        changes.blob(&blob);
    }
    changes
}

/// Those that a search must ask.
fn parts(store: &Store) -> usize {
    store.snapshot(INDEX, store.checkpoint()).unwrap().parts().filter(|part| !part.is_memtable()).count()
}

/// Does all the merges that are wanted. Tells whether any were.
pub fn merge_all(jobs: &ByHand) -> bool {
    std::iter::repeat_with(|| jobs.merge().unwrap()).take_while(|&has_merged| has_merged).count() > 0
}

#[test]
fn a_table_has_many_parts_only_while_it_is_loaded_and_not_searched() {
    for reads in [0, 100] {
        World::run(1, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let _task = maintain(&host, &store);
            for seq in 0..8 {
                apply(&store, 1, false, rows(seq..seq + 1, 9 << 20));
                (0..reads).for_each(|_| _ = store.snapshot(INDEX, Epoch(seq + 1)));
                tokio::time::sleep(Duration::from_millis(900)).await;
            }
            let segments = store.usage().tables[0].segments;
            assert_eq!(segments == 8, reads == 0, "{segments} segments");
            tokio::time::sleep(Duration::from_secs(10)).await;
            assert!(parts(&store) <= 6);
        });
    }
}

#[test]
fn a_merge_that_is_starved_at_any_point_begins_again_and_leaves_nothing_behind() {
    // Whether it was starved, the sizes of the store's table and the number of its files.
    let outcome_with = |looks: u32| {
        World::run(1, async move |world| {
            world.shrink_limits(1000);
            let machine = world.machine("a");
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            for first in (0..7).map(|number| number * 2000) {
                apply(&store, 1, false, rows(first..first + 2000, 20));
                assert!(jobs.flush().unwrap());
            }
            machine.starve_after(looks);
            let _task = maintain(&host, &store);
            tokio::time::sleep(Duration::from_secs(10)).await;
            let files = host.dir().list().unwrap().len();
            (!machine.will_starve(), (parts(&store), store.usage().tables[0].bytes, files))
        })
    };
    let (_, usual) = outcome_with(u32::MAX);
    assert!(usual.0 < 6);
    let looks = (0..8).chain((3..32).map(|power| 1 << power));
    let starved = Vec::from_iter(looks.map(outcome_with).take_while(|&(was_starved, _)| was_starved));
    assert!(starved.len() > 1 && starved.iter().all(|&(_, outcome)| outcome == usual), "{usual:?} and {starved:?}");
}

#[test]
fn a_segment_that_a_long_pin_keeps_is_rewritten_later() {
    let is_rewritten = |pinned: bool, dead: u64| {
        World::run(1, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            let mut kills = ChangeWriter::default();
            (0..dead).for_each(|seq| kills.kill(seq));
            for (seconds, pinned, changes) in
                [(1, false, rows(0..1000, 99)), (30, pinned, Default::default()), (99, false, kills)]
            {
                apply(&store, seconds, pinned, changes);
                while jobs.flush().unwrap() {}
            }
            jobs.merge().unwrap()
        })
    };
    assert_eq!([is_rewritten(false, 320), is_rewritten(true, 320), is_rewritten(true, 500)], [true, false, true]);
}

#[test]
fn on_a_tight_disk_no_segment_is_merged_that_a_pin_or_a_copy_would_keep() {
    let is_merged = |room_for_a_byte: f64, pinned: bool, lent: bool| {
        World::run(1, async move |world| {
            world.shrink_limits(10_000);
            let machine = world.machine("a");
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            let mut firsts = (0..).step_by(500);
            let mut crowd = || {
                while parts(&store) < 7 {
                    let first = firsts.next().unwrap();
                    apply(&store, 1, false, rows(first..first + 500, 99));
                    assert!(jobs.flush().unwrap());
                }
            };
            crowd();
            machine.set_disk_room(Some((room_for_a_byte * store.export().space().current_bytes as f64) as u64));
            assert!(merge_all(&jobs));
            // The sources are freed a little later.
            tokio::time::sleep(Duration::from_secs(1)).await;
            crowd();
            apply(&store, 30, pinned, ChangeWriter::default());
            while jobs.flush().unwrap() {}
            for (name, file) in store.export().files().iter().filter(|_| lent) {
                store.lend(name, file, 0..1).unwrap();
            }
            jobs.merge().unwrap()
        })
    };
    let cases = [(10.0, true, true), (1.1, false, false), (1.1, true, false), (1.1, false, true)];
    assert_eq!(cases.map(|(room, pinned, lent)| is_merged(room, pinned, lent)), [true, true, false, false]);
}

#[test]
fn lists_leave_values_to_the_rows_once_the_disk_is_filling() {
    let merge = |room_for_a_byte: u64| {
        World::run(1, async move |world| {
            world.shrink_limits(10_000);
            let machine = world.machine("a");
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            for first in (0..35_000).step_by(5000) {
                apply(&store, 1, false, rows(first..first + 5000, 0));
                assert!(jobs.flush().unwrap());
            }
            machine.set_disk_room(Some(room_for_a_byte * store.export().space().current_bytes));
            assert!(merge_all(&jobs));

            let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
            let mut are_all_covering = true;
            for (part, postings) in snapshot.postings(Term::every_document().as_bytes()) {
                let (postings, prices, mut values) = (postings.unwrap(), part.numbers(PRICE).unwrap(), Vec::new());
                part.append_values(&postings, prices, &Vec::from_iter(0..postings.len() as u32), &mut values);
                assert!(
                    values.into_iter().eq(part.seqs().map(|seq| Some(fastrand::Rng::with_seed(seq).i64(0..1 << 30))))
                );
                are_all_covering &= postings.covers(prices);
            }
            (are_all_covering, store.usage().tables[0].bytes)
        })
    };
    let (ample, tight) = (merge(10), merge(1));
    assert!(ample.0 && !tight.0 && tight.1 < ample.1, "{ample:?}, {tight:?}");
}

#[test]
fn on_a_crowded_machine_each_large_segment_is_made_lean_once() {
    World::run(1, async move |world| {
        world.shrink_limits(10_000);
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        let jobs = ByHand::new(store.clone(), 0);
        for seqs in [0..5000, 5000..10_000, 10_000..10_010] {
            apply(&store, 1, false, rows(seqs, 0));
            assert!(jobs.flush().unwrap() && !jobs.merge().unwrap());
        }
        let before = store.usage().tables[0].bytes;
        jobs.spare_bytes();
        assert!(merge_all(&jobs));
        let Merged { listed_versions, copied_versions, .. } = jobs.take_merged();
        assert!((9000.0..12_000.0).contains(&listed_versions) && copied_versions == 10_000, "{listed_versions}");
        assert!(store.usage().tables[0].bytes < before && parts(&store) == 3);
    });
}

#[test]
fn a_small_table_is_merged_to_one_lean_segment_once_its_writes_have_stopped_and_no_pin_keeps_it() {
    World::run(1, async move |world| {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        let _task = maintain(&host, &store);
        let sleep = |seconds| tokio::time::sleep(Duration::from_secs(seconds));
        for first in (0..4000).step_by(1000) {
            apply(&store, 25, first == 3000, rows(first..first + 1000, 0));
            sleep(25).await;
        }
        sleep(100).await;
        assert_eq!(parts(&store), 4);
        let before = store.usage().tables[0].bytes;
        let (pin, time) = store.applied();
        let (epoch, cluster_version) = (pin.next(), Since(ClusterVersion::NEWEST));
        let head =
            EpochHead { epoch, horizon: epoch, time, unpinned: vec![pin], cluster_version, ..Default::default() };
        store.apply(&head, &[]).unwrap();
        sleep(1).await;
        assert!(parts(&store) == 1 && store.usage().tables[0].bytes < before * 2 / 3);

        // A few more rows are not worth the merge, and many are only after another rest.
        for (seqs, soon, later) in [(4000..4010, 2, 2), (4010..6000, 3, 1)] {
            apply(&store, 1, false, rows(seqs, 0));
            sleep(25).await;
            assert_eq!(parts(&store), soon);
            sleep(15).await;
            assert_eq!(parts(&store), later);
        }
        let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
        let prices = snapshot.rows(0..6000).into_iter().map(|row| row.unwrap().number(PRICE));
        assert!(prices.eq((0..6000).map(|seq| Some(fastrand::Rng::with_seed(seq).i64(0..1 << 30)))));
    });
}

/// Its rows go on dying while it is cut, since the disk is slow.
#[test]
fn a_segment_that_is_too_large_for_its_table_is_cut_into_pieces_and_every_epoch_keeps_its_rows() {
    const ROWS: Seq = 40_000;
    const ROUNDS: Seq = 120;
    let check = |store: &Store, Epoch(epoch)| {
        let snapshot = store.snapshot(INDEX, Epoch(epoch)).unwrap();
        let prices = snapshot.rows(0..ROWS).into_iter().map(|row| row?.number(PRICE));
        let price = |seq| (seq % 200 + 1 >= epoch).then(|| fastrand::Rng::with_seed(seq).i64(0..1 << 30));
        assert!(prices.eq((0..ROWS).map(price)), "at epoch {epoch}");
    };
    World::run(1, async move |world| {
        world.shrink_limits(1000);
        let machine = world.machine("a");
        machine.set_disk_delay(Duration::from_millis(5));
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        let _task = maintain(&host, &store);
        let largest = || {
            let export = store.export();
            export.files().iter().filter(|(name, _)| name.ends_with(".rows")).map(|(_, bytes)| bytes.len()).max()
        };
        apply(&store, 1, false, rows(0..ROWS, 0));
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (at_first, mut earlier) = (largest().unwrap(), None);
        for round in 0..ROUNDS {
            let mut changes = rows(ROWS + round * 200..ROWS + (round + 1) * 200, 0);
            (round..ROWS).step_by(200).for_each(|seq| changes.kill(seq));
            apply(&store, 1, false, changes);
            tokio::time::sleep(Duration::from_millis(60)).await;
            earlier.replace(store.applied().0).filter(|&it| it >= store.checkpoint()).inspect(|&it| check(&store, it));
            check(&store, store.applied().0);
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert!(largest().unwrap() < at_first / 3, "{:?} of {at_first}", largest());

        machine.power_cut();
        let host = machine.boot();
        check(&Store::open(&host, host.dir(), OPTIONS).await.unwrap(), Epoch(ROUNDS + 1));
    });
}

#[test]
fn small_changes_that_were_much_work_are_soon_in_a_checkpoint() {
    let checkpoint_after = |millis_of_work| {
        World::run(1, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), Options { memtable_bytes: 1 << 30, ..OPTIONS }).await.unwrap();
            let _task = maintain(&host, &store);
            for seq in 0..14 {
                apply(&store, 1, false, rows(seq..seq + 1, 20));
                store.note_work(Duration::from_millis(millis_of_work));
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            store.checkpoint().0
        })
    };
    assert_eq!([100, 1000].map(checkpoint_after), [0, 11]);
}

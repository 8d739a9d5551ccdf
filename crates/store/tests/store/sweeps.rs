//! Tables that are large enough to be swept, since the limits have shrunk: against the model at every step, and under faults.

use crate::{History, OPTIONS, check_all, import, live_through_history, replay};
use epochal_platform::{Host, is_damage, sim::World};
use epochal_store::{ByHand, Options, Soundness, Store};
use std::io::ErrorKind;

/// A table of 8 KB is then swept, in up to 32 slabs.
const SHRINKAGE: usize = 8192;
/// Every epoch is flushed by itself.
const EAGER: Options = Options { memtable_bytes: 1, ..OPTIONS };

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

fn history_of(seed: u64) -> History {
    let history = if seed % 4 < 2 { History::without_blobs(seed) } else { History::new(seed) };
    if seed % 5 < 3 { history.with_a_facet() } else { history }
}

async fn by_hand(host: &Host) -> ByHand {
    ByHand::new(Store::open(host, host.dir(), EAGER).await.unwrap(), 0)
}

/// Whether a sweep of the first index has begun and not ended.
fn is_sweeping(store: &Store, history: &History) -> bool {
    let snapshot = store.snapshot(history.indexes[0], store.applied().0).unwrap();
    snapshot.postings(b"").count() < snapshot.parts().len()
}

/// Some with small epochs, of which the first are of an earlier version.
fn short_histories(epochs: usize) -> impl Iterator<Item = History> {
    let histories = (1..).step_by(3).map(history_of).map(move |mut history| {
        (0..epochs).for_each(|_| _ = history.extend());
        history
    });
    let bytes = |it: &History| it.epochs.iter().flat_map(|(_, changes)| changes).map(|it| it.1.len()).sum::<usize>();
    histories.filter(move |it| (500 * epochs..1500 * epochs).contains(&bytes(it)) && !it.pins.is_empty())
}

#[test]
fn every_snapshot_agrees_with_the_model_while_sweeps_run_beside_flushes_and_each_other() {
    seeds(12).for_each(|seed| {
        World::run(seed, |world| {
            world.shrink_limits([SHRINKAGE, 1024][seed as usize / 6 % 2]);
            live_through_history(world, history_of(seed), seed % 2 == 0)
        })
    });
}

/// A sweep gets only a few steps for each epoch, so flushes, pins and merges of rows come in the middle of it.
#[test]
fn a_store_its_copy_and_its_salvage_agree_with_the_model_at_any_step_of_a_sweep() {
    let steps_within_sweeps = seeds(9).map(|seed| {
        World::run(seed, async move |world| {
            world.shrink_limits(SHRINKAGE);
            let (machine, mut history, mut seen) = (world.machine("a"), history_of(seed), 0);
            let mut jobs = by_hand(&machine.boot()).await;
            for round in 0..80 {
                history.extend();
                replay(jobs.store(), &history);
                while jobs.flush().unwrap() {}
                (0..world.below(5)).for_each(|_| _ = jobs.merge().unwrap());
                if !is_sweeping(jobs.store(), &history) || world.below(4) > 0 {
                    continue;
                }
                seen += 1;
                check_all(jobs.store(), &history);
                let copy = world.machine(&format!("copy{round}")).boot();
                import(&jobs.store().export(), &copy.dir());
                let (salvaged, flaws) =
                    Store::salvage(&copy, copy.dir(), EAGER, Default::default(), Soundness::Whole).unwrap();
                assert_eq!(flaws.cause, None);
                history
                    .check(history.indexes[0], &salvaged.snapshot(history.indexes[0], salvaged.checkpoint()).unwrap());
                if round % 2 == 0 {
                    machine.power_cut();
                    jobs = by_hand(&machine.boot()).await;
                } else {
                    jobs = by_hand(&copy).await;
                }
                replay(jobs.store(), &history);
                check_all(jobs.store(), &history);
            }
            seen
        })
    });
    let steps_within_sweeps: u32 = steps_within_sweeps.sum();
    assert!(steps_within_sweeps > 20, "only {steps_within_sweeps} steps were within sweeps");
}

#[test]
fn a_power_cut_at_any_disk_operation_of_a_conversion_or_a_sweep_loses_nothing() {
    let steps_within_sweeps: u32 = short_histories(36).take(3).map(cut_every_operation).sum();
    assert!(steps_within_sweeps > 8, "only {steps_within_sweeps} steps were within sweeps");
}

/// Gives how many steps of sweeps it has seen, other than their last.
fn cut_every_operation(history: History) -> u32 {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let machine = world.machine("a");
        let flushed = by_hand(&machine.boot()).await;
        replay(flushed.store(), &history);
        while flushed.flush().unwrap() {}
        machine.power_cut();
        let (mut before, mut checked, mut operations, mut steps_within_sweeps) = (machine.copy_disk(), None, 0, 0);
        // Each merge is cut at each of its operations in turn, and the next begins from where it got to its end.
        loop {
            machine.restore_disk(&before);
            let jobs = by_hand(&machine.boot()).await;
            machine.crash_after(operations);
            let outcome = jobs.merge();
            machine.power_cut();
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
            let export = store.export();
            assert_eq!(store.checkpoint(), flushed.store().checkpoint());
            assert_eq!(host.dir().list().unwrap().len(), export.files().len(), "orphans are removed");
            let manifest = export.files().last().cloned();
            assert!(outcome.is_err() || manifest.as_ref() == jobs.store().export().files().last(), "a commit lasts");
            // A manifest names its files by their checksums, so the same one has the same rows and lists.
            if manifest != checked {
                checked = manifest;
                steps_within_sweeps += u32::from(is_sweeping(&store, &history));
                replay(&store, &history);
                check_all(&store, &history);
            }
            match outcome {
                Ok(false) => break,
                Ok(true) => (before, operations) = (machine.copy_disk(), 0),
                Err(_) => operations += 1,
            }
        }
        steps_within_sweeps
    })
}

#[test]
fn a_sweep_that_finds_the_disk_full_waits_and_then_goes_on() {
    let refusals: u32 = short_histories(60).take(3).map(refuse_every_step).sum();
    assert!(refusals > 5, "only {refusals} steps were refused");
}

/// Gives how many of those came in the middle of a sweep.
fn refuse_every_step(history: History) -> u32 {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let machine = world.machine("a");
        let host = machine.boot();
        let jobs = by_hand(&host).await;
        replay(jobs.store(), &history);
        while jobs.flush().unwrap() {}
        let mut refusals = 0;
        loop {
            let files = host.dir().list().unwrap();
            machine.set_disk_room(Some(world.below(700)));
            let outcome = jobs.merge();
            machine.set_disk_room(None);
            match outcome {
                Ok(false) => break,
                Ok(true) => continue,
                Err(error) => assert_eq!((error.kind(), host.dir().list().unwrap()), (ErrorKind::StorageFull, files)),
            }
            refusals += u32::from(is_sweeping(jobs.store(), &history));
            assert!(jobs.merge().unwrap());
        }
        assert!(!jobs.merge().unwrap() && !is_sweeping(jobs.store(), &history), "it has gone on to its end");
        check_all(jobs.store(), &history);
        refusals
    })
}

#[test]
fn damage_to_any_file_in_the_middle_of_a_sweep_is_found_by_the_scrub_and_by_a_start() {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let (machine, history) = (world.machine("a"), short_histories(60).next().unwrap());
        let jobs = by_hand(&machine.boot()).await;
        replay(jobs.store(), &history);
        while jobs.flush().unwrap() {}
        let names = || Vec::from_iter(jobs.store().export().files().iter().map(|(name, _)| name.clone()));
        let headers = || names().iter().filter(|name| name.ends_with(".header")).count();
        while headers() < 2 || !is_sweeping(jobs.store(), &history) {
            assert!(jobs.merge().unwrap());
        }
        let intact = machine.copy_disk();
        for name in names().into_iter().filter(|name| name != "manifest") {
            machine.restore_disk(&intact);
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let sound = host.dir().read(&name).unwrap().to_vec();
            machine.flip_bit(|path| path.ends_with(&name)).unwrap();
            // The scrub mends a file from memory where it can.
            let is_mended = store.verify().await.is_ok();
            let host = machine.boot();
            assert!(!is_mended || host.dir().read(&name).unwrap() == sound, "the scrub has passed {name}");
            let reopened = Store::open(&host, host.dir(), OPTIONS).await;
            assert!(if is_mended { reopened.is_ok() } else { reopened.is_err_and(|it| is_damage(&it)) }, "{name}");

            machine.restore_disk(&intact);
            let host = machine.boot();
            host.dir().remove(&name).unwrap();
            assert!(Store::open(&host, host.dir(), OPTIONS).await.is_err_and(|error| is_damage(&error)), "{name}");
        }
    });
}

//! Crashes, failing disks and damaged bytes.

use crate::{History, OPTIONS, check_all, maintain, open, replay, until};
use bytes::Bytes;
use epochal_model::{Epoch, EpochHead, IndexId};
use epochal_platform::{is_damage, sim::World};
use epochal_store::{Options, Store};
use std::io::{ErrorKind, Write};
use std::time::Duration;

/// Every epoch is a generation, so a short history has many flushes and some merges.
const EAGER: Options = Options { memtable_bytes: 1, ..OPTIONS };

fn short_history() -> History {
    let small =
        |history: &History| history.epochs.iter().flat_map(|(_, changes)| changes).all(|(_, bytes)| bytes.len() < 999);
    let ends_a_pin = |history: &History| history.epochs.iter().any(|(head, _)| !head.unpinned.is_empty());
    let mut histories = (0..).map(History::new).map(|mut history| {
        (0..30).for_each(|_| _ = history.extend());
        history
    });
    histories.find(|history| small(history) && ends_a_pin(history) && !history.pins.is_empty()).unwrap()
}

#[test]
fn a_crash_at_any_disk_operation_loses_no_checkpoint() {
    let history = &short_history();
    let crashed = |operations| {
        World::run(operations, |world| async move {
            let machine = world.machine("a");
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
            machine.crash_after(operations);
            let feed = async {
                for (head, changes) in &history.epochs {
                    store.apply(head, changes).unwrap();
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                until(|| store.checkpoint() == history.last().horizon).await;
            };
            let crashed = tokio::select! {
                biased;
                () = machine.stopped() => true,
                _ = store.maintain() => true,
                () = feed => false,
            };
            // What a restart without a power cut finds must outlast a power cut, too.
            let mut promised = store.checkpoint();
            if operations % 2 == 0 {
                promised = promised.max(open(&machine.boot()).await.checkpoint());
            }
            machine.power_cut();
            let host = machine.boot();
            let store = open(&host).await;
            assert!(store.checkpoint() >= promised);
            assert_eq!(host.dir().list().unwrap().len(), store.export().files().len(), "orphans are removed");
            replay(&store, history);
            check_all(&store, history);
            crashed
        })
    };
    assert!((0..).take_while(|&operations| crashed(operations)).count() > 100);
}

#[test]
fn a_flipped_bit_or_a_missing_file_is_reported_as_damage() {
    World::run(1, |world| async move {
        let machine = world.machine("a");
        let history = short_history();
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
        let _maintenance = maintain(&host, &store);
        replay(&store, &history);
        until(|| store.checkpoint() == history.last().horizon).await;
        let export = open(&machine.boot()).await.export();
        let intact = machine.copy_disk();
        let files = export.files().len() - 1;
        for trial in 0..200 + files {
            machine.restore_disk(&intact);
            let host = machine.boot();
            match export.files()[..files].get(trial) {
                Some((name, _)) => host.dir().remove(name).unwrap(),
                None => _ = machine.corrupt_disk(),
            }
            let error = Store::open(&host, host.dir(), OPTIONS).await.err().expect("the damage is noticed");
            assert!(is_damage(&error), "{error}");
        }
    });
}

#[test]
fn a_file_of_another_segment_is_reported_as_damage() {
    World::run(1, |world| async move {
        let machine = world.machine("a");
        let history = short_history();
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
        let _maintenance = maintain(&host, &store);
        replay(&store, &history);
        until(|| store.checkpoint() == history.last().horizon).await;
        let host = machine.boot();
        let export = open(&host).await.export();
        let mut file = host.dir().create(&export.files()[0].0).unwrap();
        file.write_all(&export.files()[2].1).unwrap();
        file.sync().unwrap();
        assert!(Store::open(&host, host.dir(), OPTIONS).await.is_err_and(|error| is_damage(&error)));
    });
}

#[test]
fn a_file_that_matches_only_its_own_checksum_is_never_believed() {
    World::run(1, |world| async move {
        let machine = world.machine("a");
        let history = short_history();
        let host = machine.boot();
        let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
        let _maintenance = maintain(&host, &store);
        replay(&store, &history);
        until(|| store.checkpoint() == history.last().horizon).await;
        let host = machine.boot();
        let export = open(&host).await.export();
        let (name, intact) = export.files().iter().find(|(name, _)| name.ends_with(".rows")).unwrap();
        for at in 8..intact.len() - 8 {
            let mut bytes = intact[..intact.len() - 8].to_vec();
            bytes[at] ^= 0x70;
            bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
            let mut file = host.dir().create(name).unwrap();
            file.write_all(&bytes).and_then(|()| file.sync()).unwrap();
            assert!(Store::open(&host, host.dir(), OPTIONS).await.is_err_and(|error| is_damage(&error)));
        }
    });
}

#[test]
fn a_failing_disk_ends_maintenance_and_leaves_the_store_readable() {
    for full in [true, false] {
        World::run(1, |world| async move {
            let machine = world.machine("a");
            let history = short_history();
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), EAGER).await.unwrap();
            machine.set_disk_full(full);
            machine.set_syncs_failing(!full);
            replay(&store, &history);
            assert_eq!(store.maintain().await.kind() == ErrorKind::StorageFull, full);
            store.close().await;
            assert_eq!(store.checkpoint(), Epoch(0));
            check_all(&store, &history);
        });
    }
}

#[test]
fn mangled_changes_are_refused_whole_or_applied_harmlessly() {
    World::run(1, |world| async move {
        let history = short_history();
        let samples: Vec<_> =
            history.epochs.iter().flat_map(|(_, changes)| changes).filter(|(_, bytes)| bytes.len() > 1).collect();
        let host = world.machine("a").boot();
        let store = open(&host).await;
        let _maintenance = maintain(&host, &store);
        let mut refused = 0;
        for trial in 0..3000 {
            let mut bytes = samples[trial as usize % samples.len()].1.to_vec();
            let at = 1 + world.below(bytes.len() as u64 - 1) as usize;
            match trial % 4 {
                0 => bytes.truncate(at),
                _ => bytes[at] = world.random() as u8,
            }
            let epoch = store.applied().0.next();
            let index = IndexId(trial);
            let head = EpochHead {
                epoch,
                horizon: epoch,
                dropped: vec![IndexId(trial.wrapping_sub(9))],
                ..Default::default()
            };
            if let Err(error) =
                store.apply(&head, &[(index, samples[0].1.clone()), (IndexId(index.0 + 5000), Bytes::from(bytes))])
            {
                assert!(is_damage(&error), "{error}");
                assert_eq!(store.snapshot(index, Epoch(epoch.0 - 1)).unwrap().parts().len(), 0);
                refused += 1;
            }
            if trial < 600 {
                store.room().await;
            }
        }
        assert!(refused > 750);
    });
}

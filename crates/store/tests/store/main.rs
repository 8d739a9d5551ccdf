//! The store through its public interface: against a model, under faults, on real threads, and rule by rule.

mod attachments;
mod codes;
mod copies;
mod damage;
mod dead_file;
mod faults;
mod formats;
mod impacts;
mod liveness;
mod merging;
mod model;
mod packing;
mod records;
mod rules;
mod sweeps;
mod texts;
mod threads;
mod tight_disk;

use epochal_model::Epoch;
use epochal_platform::{Dir, Host, Task, sim::World};
use epochal_store::{ByHand, Export, Options, Store};
use model::History;
use std::{io::Write, time::Duration};

const OPTIONS: Options = Options { searched: true, memtable_bytes: 16 << 10, memtable_age: Duration::from_millis(100) };

async fn open(host: &Host) -> Store {
    Store::open(host, host.dir(), OPTIONS).await.unwrap()
}

fn maintain(host: &Host, store: &Store) -> Task {
    let store = store.clone();
    host.spawn(async move { panic!("{}", store.maintain().await) })
}

fn import(export: &Export, dir: &Dir) {
    for (name, bytes) in export.files() {
        let mut file = dir.create(name).unwrap();
        file.write_all(bytes).unwrap();
        file.sync().unwrap();
    }
}

/// Applies what a store lacks of the history, as its owner would after opening it.
fn replay(store: &Store, history: &History) {
    for (head, changes) in &history.epochs[store.applied().0.0 as usize..] {
        store.apply(head, changes).unwrap();
    }
}

/// Checks the first and last epochs that must be readable, and the pins.
fn check_all(store: &Store, history: &History) {
    let last = history.last();
    for epoch in history.pins.iter().copied().chain([last.horizon, last.epoch]) {
        history.indexes.iter().for_each(|&index| history.check(index, &store.snapshot(index, epoch).unwrap()));
    }
}

async fn until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the condition never held");
}

/// Set `SEEDS` to try more.
#[test]
fn every_snapshot_agrees_with_the_model() {
    let seeds = std::env::var("SEEDS").map_or(18, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| {
        World::run(seed, |world| {
            // This makes lists of a few postings long enough for codes.
            world.shrink_limits([1, 100][seed as usize % 2]);
            live_through_history(world, History::new(seed), false)
        })
    });
}

#[test]
fn every_snapshot_agrees_with_the_model_where_some_rows_are_wide() {
    let seeds = std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    (0..seeds)
        .for_each(|seed| World::run(seed, |world| live_through_history(world, History::with_wide_rows(seed), false)));
}

#[test]
fn every_snapshot_agrees_with_the_model_where_merged_segments_are_lean() {
    let seeds = std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| {
        World::run(seed, |world| {
            world.shrink_limits(100);
            live_through_history(world, History::without_blobs(seed), true)
        })
    });
}

async fn live_through_history(world: World, mut history: History, is_lean: bool) {
    let open = async |host: &Host| {
        let store = open(host).await;
        if is_lean {
            ByHand::new(store.clone(), 0).spare_bytes();
        }
        store
    };
    let mut machine = world.machine("first");
    // Slow jobs let epochs arrive while segments are written.
    machine.set_disk_delay(Duration::from_millis(world.below(8)));
    let host = machine.boot();
    let mut store = open(&host).await;
    let mut _maintenance = maintain(&host, &store);
    let mut held = Vec::new();
    let mut exports = Vec::new();
    for round in 0..100 {
        store.room().await;
        let (head, changes) = history.extend();
        store.apply(head, changes).unwrap();
        tokio::time::sleep(Duration::from_millis(world.below(8))).await;

        let checkpoint = store.checkpoint();
        let last = history.last();
        assert!(checkpoint <= last.horizon);
        let index = history.indexes[world.below(2) as usize];
        let epoch = Epoch(checkpoint.0 + world.below(last.epoch.0 - checkpoint.0 + 1));
        match world.below(30) {
            0..3 => history.check(index, &store.snapshot(index, epoch).unwrap()),
            3..5 => held.push((index, store.snapshot(index, epoch).unwrap())),
            5 => exports.push(store.export()),
            event @ 6..8 => {
                machine.power_cut();
                let export = exports.pop().filter(|_| event == 7);
                if export.is_some() {
                    machine = world.machine(&format!("copy{round}"));
                }
                let host = machine.boot();
                export.iter().for_each(|export| import(export, &host.dir()));
                store = open(&host).await;
                assert!(export.map_or(store.checkpoint() >= checkpoint, |export| store.checkpoint() == export.epoch()));
                replay(&store, &history);
                _maintenance = maintain(&host, &store);
            }
            _ => {}
        }
    }
    check_all(&store, &history);
    held.iter().for_each(|(index, snapshot)| history.check(*index, snapshot));
}

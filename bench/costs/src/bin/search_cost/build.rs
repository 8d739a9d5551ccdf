//! Builds the stores on all cores: each range of seqs is applied and flushed by itself, and then they are joined.

use crate::corpus::{Load, Version, Write};
use crate::feeds::Feeder;
use crate::meter::cpu_time;
use crate::progress;
use crate::stores::{self, Kept, NODE_MEMORY, Pace, Upkeep};
use anyhow::Result;
use epochal_model::Quota;
use epochal_platform::Host;
use epochal_store::ByHand;
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{collections::VecDeque, fs, io::ErrorKind, ops::Range, thread};
use tokio::runtime::Handle;

const WRITES_AN_EPOCH: usize = 8192;
/// For the memtables of one range together.
const MEMTABLE_BYTES: usize = 512 << 20;
const VERSIONS_A_RANGE: u64 = 500_000;
const MAX_LEARNT_FROM: u64 = 10_000_000;
const MAX_RANGES: u64 = 512;
/// About so many versions make a segment of the largest size, in a group of 13. A larger load is merged by such stretches as it
/// goes, so that it takes little more room than its result.
const VERSIONS_A_STRETCH: u64 = 27_000_000;
/// A full node has so many.
const STRETCHES_ON_A_NODE: u64 = 16;
/// What is being merged is on the disk twice.
const MAX_BYTES_MERGED_AT_ONCE: u64 = 25 << 30;
const PATIENCE_FOR_ROOM: Duration = Duration::from_secs(60);

/// Leaves a directory for each store in `path`. Gives what loading took the groups that are held.
pub fn build(path: &Path, runtime: &Handle, feeder: &Feeder, load: Load) -> Result<Upkeep> {
    let count = 1 + (load.versions() / VERSIONS_A_RANGE).next_power_of_two().clamp(8, MAX_RANGES);
    let path_of = |range: u64| path.join(format!("range-{range}"));
    let open = |range: u64, memtable_bytes: usize| {
        let host = Host::real(&path_of(range))?;
        let open = |place| Kept::open(&host, runtime, place, memtable_bytes, range << 16);
        (0..feeder.stores()).map(open).collect::<Result<Vec<_>>>()
    };
    let writes = |places: Range<u64>| Vec::from_iter(places.map(|it| Write { old: None, new: Some(load.version(it)) }));

    let is_like_a_node = stores::MEMORY.load(Relaxed) > 0;
    let a_stretch = VERSIONS_A_STRETCH.min(load.versions() / if is_like_a_node { STRETCHES_ON_A_NODE } else { 1 });

    // The first range learns how common the words are, and the others go by that.
    let learnt_from = (load.versions() / 2).min(MAX_LEARNT_FROM).min(a_stretch);
    let mut first = open(0, Quota::Postings.of(NODE_MEMORY))?;
    let mut teach = |write: fn(Version) -> Write| {
        let lessons = Vec::from_iter((0..learnt_from).map(|seq| write(Version { seq, ..load.version(seq) })));
        let epochs = Vec::from_iter(lessons.chunks(WRITES_AN_EPOCH));
        stores::write(&mut first, feeder, &epochs, (Pace::LOADING, 1), |_, _| Ok(()))?;
        first.par_iter_mut().try_for_each(|store| store.apply(&[], Pace::FLUSHING))
    };
    teach(|version| Write { old: None, new: Some(version) })?;
    let mut loaded = learnt_from;
    if load.first_seq() > 0 {
        teach(|version| Write { old: Some(version), new: None })?;
        first.par_iter().flat_map_iter(|store| store.jobs.shortcuts(true)).try_for_each(|merge| merge())?;
        loaded = 0;
    }
    progress("flushed the first range");

    let fill = |range: u64| {
        let mut stores = open(range, MEMTABLE_BYTES / feeder.stores())?;
        stores.iter().zip(&first).for_each(|(store, first)| store.jobs.borrow_vocabularies(&first.jobs));
        let [start, end] = [range - 1, range].map(|it| loaded + (load.versions() - loaded) * it / (count - 1));
        for first in (start..end).step_by(WRITES_AN_EPOCH) {
            let feeds = [feeder.feeds(&writes(first..end.min(first + WRITES_AN_EPOCH as u64)))?];
            stores.iter_mut().try_for_each(|store| store.apply(&feeds, Pace::LOADING))?;
        }
        stores.iter_mut().try_for_each(|store| store.apply(&[], Pace::FLUSHING))?;
        Ok((path_of(range), stores))
    };
    let fill_all =
        |ranges: &[u64]| ranges.par_iter().with_max_len(1).map(|&range| fill(range)).collect::<Result<Vec<_>>>();
    let numbers = Vec::from_iter(1..count);
    let mut stretches = numbers.chunks((a_stretch * count / (load.versions() - loaded)).max(1) as usize);
    let last = stretches.next_back().expect("there are ranges");
    let mut ranges = thread::scope(|scope| {
        let (mut done, mut merging) = (Vec::new(), VecDeque::new());
        for stretch in stretches {
            let (ranges, path) = (fill_all(stretch)?, path.join(format!("stretch-{}", stretch[0])));
            merging.push_back(scope.spawn(move || join(path, runtime, feeder, ranges, true)));
            let oldest = merging.drain(..merging.len().saturating_sub(2));
            done.extend(oldest.map(|it| it.join().expect("no merge panics")));
            progress("flushed a stretch");
        }
        let rest = merging.into_iter().map(|it| it.join().expect("no merge panics"));
        done.into_iter().chain(rest).collect::<Result<Vec<_>>>()
    })?;
    ranges.extend(fill_all(last)?);
    ranges.insert(0, (path_of(0), first));
    progress("flushed the load");

    let (_, mut stores) = join(path.into(), runtime, feeder, ranges, false)?;
    let upkeep = stores[0].upkeep;
    progress("merged it");

    let deaths = Vec::from_iter(load.deaths());
    let epochs = Vec::from_iter(deaths.chunks(WRITES_AN_EPOCH));
    stores::write(&mut stores, feeder, &epochs, (Pace::LOADING, 1), |_, _| Ok(()))?;
    stores.par_iter_mut().try_for_each(|store| store.apply(&[], Pace::FLUSHING))?;
    progress("aged it");
    Ok(upkeep)
}

/// A directory, and the stores in it.
type Stores = (PathBuf, Vec<Kept>);

/// Moves the segments of some consecutive ranges to one directory, and merges them. Its first store gets all of their upkeep.
fn join(path: PathBuf, runtime: &Handle, feeder: &Feeder, ranges: Vec<Stores>, to_one: bool) -> Result<Stores> {
    let host = Host::real(&path)?;
    let mut upkeep = Upkeep::default();
    for (from, stores) in &ranges {
        stores[..feeder.held.len()].iter().for_each(|store| upkeep += store.upkeep);
        link_stores(from, &path, feeder.stores())?;
        fs::remove_dir_all(from)?;
    }
    for place in 0..feeder.stores() {
        let parts = Vec::from_iter(ranges.iter().map(|(_, stores)| stores[place].jobs.clone()));
        ByHand::join(&host.dir().subdir(&place.to_string())?, &parts)?;
    }
    drop(ranges);

    let open = |place| Kept::open(&host, runtime, place, MEMTABLE_BYTES, 0);
    // Threads of its own, since the others may be busy with the next stretch.
    rayon::ThreadPoolBuilder::new().build()?.install(|| {
        let mut stores = (0..feeder.stores()).into_par_iter().map(open).collect::<Result<Vec<_>>>()?;
        upkeep.merging += merge(&stores, feeder.held.len(), to_one)?;
        stores[0].upkeep = upkeep;
        Ok((path, stores))
    })
}

/// Gives the CPU that it took the first so many stores.
fn merge(stores: &[Kept], timed: usize, to_one: bool) -> Result<Duration> {
    let of_store = |store: &Kept| {
        let (mut time, mut last_merge) = (Duration::ZERO, Instant::now());
        loop {
            let merges = store.jobs.shortcuts(to_one);
            if merges.is_empty() {
                return Ok(time);
            }
            let times = merges.into_par_iter().with_max_len(1).map(|merge| {
                let began = cpu_time();
                merge().map(|()| cpu_time() - began)
            });
            let (done, refused): (Vec<_>, Vec<_>) = times.partition(Result::is_ok);
            if !done.is_empty() {
                last_merge = Instant::now();
            }
            time += done.into_iter().flatten().sum();
            // The others make room for those that found none, as their sources are deleted.
            for error in refused.into_iter().filter_map(Result::err) {
                if error.kind() != ErrorKind::StorageFull || last_merge.elapsed() > PATIENCE_FOR_ROOM {
                    return Err(error.into());
                }
                std::thread::sleep(Duration::from_millis(100));
            }
        }
    };
    let bytes: u64 = stores.iter().map(|store| store.jobs.store().export().space().current_bytes).sum();
    let in_turn = if bytes > MAX_BYTES_MERGED_AT_ONCE { stores.len() } else { 1 };
    Ok(stores.par_iter().with_min_len(in_turn).map(of_store).collect::<Result<Vec<_>>>()?[..timed].iter().sum())
}

/// Gives the stores' files second names, but for names that are taken. A store never changes a file that it has written.
pub fn link_stores(from: &Path, to: &Path, stores: usize) -> Result<()> {
    for name in (0..stores).map(|place| place.to_string()) {
        fs::create_dir_all(to.join(&name))?;
        for file in fs::read_dir(from.join(&name))? {
            let file = file?;
            let link = to.join(&name).join(file.file_name());
            if !link.exists() {
                fs::hard_link(file.path(), link)?;
            }
        }
    }
    Ok(())
}

//! Measures one node's two stores under the benchmark's edits: a quarter of the terms, and a quarter of the sources.
//!
//! `cargo run --release -p costs --bin churn -- bench/referee/workloads/peak.toml LISTINGS SECONDS [PINS]`
//!
//! The seconds are log time at 60,000 edits each. They pass as fast as the stores allow. `PINS` is
//! `EVERY/HELD`, in seconds: `0.1/30` opens a pin every 100 ms and holds each for 30 s.

use anyhow::Context;
use bytes::Bytes;
use epochal_model::{ColumnId, Epoch, EpochHead, FieldId, IndexId, LogTime, Quota, Seq, Term};
use epochal_platform::{Dir, Host};
use epochal_store::{ChangeWriter, Options, Snapshot, Store};
use rayon::prelude::*;
use referee::market::{Listing, Market, Word};
use referee::{wire, workload::Workload};
use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

const INDEX: IndexId = IndexId(0);
const NODES: u64 = 4;
const EPOCHS_PER_SECOND: u64 = 100;
const WRITES_PER_EPOCH: u64 = 600;
const RANK: ColumnId = ColumnId(6);

/// A listing's new revision, and the seq of its old one.
struct Write {
    id: u64,
    rev: u32,
    seq: Seq,
    old: Option<Seq>,
}

/// A store, and what has been measured of it.
struct Subject {
    name: &'static str,
    store: Store,
    change_bytes: usize,
    applying: Duration,
    files_seen: HashSet<String>,
    written_bytes: usize,
    dir: Dir,
    /// The directory's size each second, with the segments that are being written.
    sizes: Vec<u64>,
    /// The sum of its numbers of parts at those times.
    parts: usize,
}

/// In epochs: from which on a pin is opened how often, and for how long.
#[derive(Clone, Copy)]
struct Pins {
    first: u64,
    every: u64,
    held: u64,
}

impl Pins {
    fn parse(text: &str, first: u64) -> Option<Pins> {
        let epochs = |seconds: &str| Some((seconds.parse::<f64>().ok()? * EPOCHS_PER_SECOND as f64) as u64);
        let (every, held) = text.split_once('/')?;
        Some(Pins { first, every: epochs(every)?, held: epochs(held)? })
    }

    fn opens(&self, epoch: u64) -> bool {
        epoch > self.first && (epoch - self.first).is_multiple_of(self.every)
    }

    /// How many of some replaced versions are seen by a pin that is open after so many writes.
    fn count_seen(&self, replaced: &[(Seq, Seq)], writes: Seq) -> usize {
        let epoch_of = |seq: Seq| seq / WRITES_PER_EPOCH + 1;
        let now = epoch_of(writes - 1);
        let open = Vec::from_iter((1..=now).filter(|&epoch| self.opens(epoch) && epoch + self.held > now));
        let pins_before = |seq| open.partition_point(|&pin| pin < epoch_of(seq));
        replaced.iter().filter(|&&(old, new)| pins_before(old) < pins_before(new)).count()
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, workload, listings, seconds, pins @ ..] = &arguments[..] else {
        anyhow::bail!("give WORKLOAD LISTINGS SECONDS")
    };
    let listings: u64 = listings.parse()?;
    let seconds: u64 = seconds.parse()?;
    let market = Market { workload: Workload { listings, ..Workload::read(workload.as_ref())? } };
    let directory = tempfile::tempdir()?;
    let host = Host::real(directory.path())?;
    let mut subjects = [Subject::open(&host, "group").await?, Subject::open(&host, "partition").await?];

    // Each listing's revision and seq.
    let mut current: Vec<(u32, Seq)> = Vec::new();
    let mut seq = 0;
    let mut period = 0;
    let mut replaced = Vec::new();
    let loading = listings.div_ceil(WRITES_PER_EPOCH * EPOCHS_PER_SECOND);
    let pins = pins.first().map(|pins| Pins::parse(pins, loading * EPOCHS_PER_SECOND).context("PINS is EVERY/HELD"));
    let pins = pins.transpose()?;
    for second in 1..=loading + seconds {
        let mut writes = Vec::new();
        for _ in 0..WRITES_PER_EPOCH * EPOCHS_PER_SECOND {
            let target = market.edit_target(seq).filter(|_| seq >= listings);
            let id = target.unwrap_or(current.len() as u64);
            let (rev, old) = current.get(id as usize).map_or((0, None), |&(rev, old)| (rev + 1, Some(old)));
            current.resize(current.len().max(id as usize + 1), (0, 0));
            current[id as usize] = (rev, seq);
            writes.push(Write { id, rev, seq, old });
            replaced.extend(old.filter(|_| pins.is_some()).map(|old| (old, seq)));
            seq += 1;
        }
        let epochs = || writes.par_chunks(WRITES_PER_EPOCH as usize);
        // Each partition sends the group its own changes.
        let feeds = |writes: &[Write]| {
            writes.chunks(writes.len() / NODES as usize).map(|it| group_changes(&market, it)).collect()
        };
        subjects[0].apply(epochs().map(feeds).collect(), pins).await?;
        subjects[1].apply(epochs().map(|writes| vec![partition_changes(&market, writes)]).collect(), pins).await?;
        period += writes.len();
        if second >= loading && (second - loading).is_multiple_of(100) {
            let seen = pins.map_or(0, |pins| pins.count_seen(&replaced, seq)) as f64 / current.len() as f64;
            println!("after {} s of edits; only pins see {seen:.2} versions a listing", second - loading);
            subjects.iter_mut().for_each(|subject| subject.report(period, current.len()));
            period = 0;
        }
    }
    read_group(&market, &subjects[0].snapshot());
    read_partition(&current, &subjects[1].snapshot());
    Ok(())
}

impl Subject {
    async fn open(host: &Host, name: &'static str) -> anyhow::Result<Subject> {
        let options = Options {
            searched: name == "group",
            memtable_bytes: if name == "group" { Quota::Postings } else { Quota::Documents }.of(Host::USUAL_MEMORY),
            memtable_age: Duration::from_secs(20),
        };
        let dir = host.dir().subdir(name)?;
        let store = Store::open(host, dir.clone(), options).await?;
        let maintained = store.clone();
        host.spawn(async move { panic!("{}", maintained.maintain().await) }).detach();
        Ok(Subject {
            name,
            store,
            change_bytes: Default::default(),
            applying: Default::default(),
            files_seen: Default::default(),
            written_bytes: Default::default(),
            dir,
            sizes: Default::default(),
            parts: 0,
        })
    }

    async fn apply(&mut self, epochs: Vec<Vec<(IndexId, Bytes)>>, pins: Option<Pins>) -> anyhow::Result<()> {
        for changes in epochs {
            self.store.room().await;
            let epoch = self.store.applied().0.next();
            let time = epoch.0 * 1000 / EPOCHS_PER_SECOND;
            let horizon = epoch.0.saturating_sub(7 * EPOCHS_PER_SECOND);
            let mut head = EpochHead { epoch, time: LogTime(time), horizon: Epoch(horizon), ..Default::default() };
            if let Some(pins) = pins {
                head.pinned = pins.opens(epoch.0);
                head.unpinned.extend(epoch.0.checked_sub(pins.held).filter(|&opened| pins.opens(opened)).map(Epoch));
            }
            let start = Instant::now();
            self.store.apply(&head, &changes)?;
            self.applying += start.elapsed();
            self.change_bytes += changes.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
            let export = self.store.export();
            let new = export.files().iter().filter(|(name, _)| self.files_seen.insert(name.clone()));
            self.written_bytes += new.map(|(_, bytes)| bytes.len()).sum::<usize>();
        }
        self.parts += self.snapshot().parts().len();
        self.sizes.push(self.dir.list()?.iter().filter_map(|name| self.dir.len(name).ok()).sum());
        Ok(())
    }

    fn report(&mut self, writes: usize, listings: usize) {
        let sizes = std::mem::take(&mut self.sizes);
        let listings = listings as u64;
        let living: u64 = self.store.usage().tables.iter().map(|table| table.bytes - table.garbage_bytes).sum();
        println!(
            "  {:9} per write: {} B of changes, {} ns to apply, {} B to disk; \
             B a listing: mean {}, most {}, living now {}, for pins now {}; {:.1} parts",
            self.name,
            std::mem::take(&mut self.change_bytes) / writes,
            std::mem::take(&mut self.applying).as_nanos() / writes as u128,
            std::mem::take(&mut self.written_bytes) / writes,
            sizes.iter().sum::<u64>() / sizes.len() as u64 / listings,
            sizes.iter().max().unwrap_or(&0) / listings,
            living / listings,
            self.store.export().space().pinned_bytes / listings,
            std::mem::take(&mut self.parts) as f64 / sizes.len() as f64,
        );
    }

    fn snapshot(&self) -> Snapshot {
        self.store.snapshot(INDEX, self.store.applied().0).expect("the last epoch is readable")
    }
}

fn is_ours(term: &Term) -> bool {
    xxhash_rust::xxh3::xxh3_64(term.as_bytes()) < u64::MAX / NODES
}

fn title_term(market: &Market, word: Word) -> Term {
    Term::new(FieldId(0), wire::text(market, &[word]).as_bytes())
}

fn terms(market: &Market, id: u64, listing: &Listing) -> BTreeMap<Term, u32> {
    let tags = listing.tags.iter().map(|&tag| {
        let mut text = String::new();
        market.spell_tag(tag, &mut text);
        (1, text)
    });
    let keywords = tags.chain([(2, format!("c{}", listing.category)), (3, format!("s{}", listing.seller))]);
    let keywords = keywords.map(|(field, text)| Term::new(FieldId(field), text.as_bytes()));
    let words = listing.title.iter().map(|&word| title_term(market, word));
    let mut terms = BTreeMap::new();
    words
        .chain(keywords)
        .chain([Term::id(&id.to_string())])
        .filter(is_ours)
        .for_each(|term| *terms.entry(term).or_default() += 1);
    terms
}

fn group_changes(market: &Market, writes: &[Write]) -> (IndexId, Bytes) {
    let mut writer = ChangeWriter::default();
    for &Write { id, rev, seq, old } in writes {
        if let Some((old, listing)) = old.and_then(|old| Some((old, market.listing(id, rev - 1)?))) {
            writer.kill(old);
            terms(market, id, &listing).keys().for_each(|term| writer.count(term.as_bytes(), -1));
        }
        let Some(listing) = market.listing(id, rev) else { continue };
        writer.row(seq);
        terms(market, id, &listing).iter().for_each(|(term, &frequency)| writer.term(term.as_bytes(), frequency));
        let Listing { price, rank, listed_at, .. } = listing;
        let numbers = [id as u32 % 4096, listing.title.len() as u32, 0, 0, price, rank, listed_at];
        [0, 1, 2, 4, 5, RANK.0, 7]
            .into_iter()
            .zip(numbers)
            .for_each(|(id, value)| writer.number(ColumnId(id), value.into()));
        writer.keyword(ColumnId(3), format!("c{}", listing.category).as_bytes());
    }
    (INDEX, writer.finish())
}

fn partition_changes(market: &Market, writes: &[Write]) -> (IndexId, Bytes) {
    let mut writer = ChangeWriter::default();
    for write in writes.iter().filter(|write| write.id % NODES == 0) {
        write.old.into_iter().for_each(|old| writer.kill(old));
        if let Some(source) = wire::document(market, write.id, write.rev) {
            writer.row(write.seq);
            writer.term(write.id.to_string().as_bytes(), 1);
            writer.blob(source.as_bytes());
        }
    }
    (INDEX, writer.finish())
}

/// Runs some work on each input, and prints its mean time and the mean of what it returns.
fn time<T>(what: &str, inputs: &[T], mut work: impl FnMut(&T) -> usize) {
    let start = Instant::now();
    let total: usize = inputs.iter().map(&mut work).sum();
    println!("{what}: {:.2?} for {}", start.elapsed() / inputs.len() as u32, total / inputs.len());
}

/// Takes the benchmark's searches that have two words here. The rarer drives, if it is of a usual size.
fn read_group(market: &Market, snapshot: &Snapshot) {
    let pairs = (0..100_000).filter_map(|n| {
        let mut words: Vec<_> =
            market.search(n).words.iter().map(|&word| title_term(market, word)).filter(is_ours).collect();
        words.sort_by_key(|word| snapshot.count(word.as_bytes()));
        let [driver, .., other] = &words[..] else { return None };
        (2000..12_000).contains(&snapshot.count(driver.as_bytes())).then(|| (driver.clone(), other.clone()))
    });
    let pairs: Vec<_> = pairs.collect();
    time("count", &pairs, |(driver, _)| snapshot.count(driver.as_bytes()) as usize);

    let mut spent: BTreeMap<&str, (Duration, usize)> = BTreeMap::new();
    let mut lap = Instant::now();
    let mut done = |step, items| {
        let (time, total) = spent.entry(step).or_default();
        *time += lap.elapsed();
        *total += items;
        lap = Instant::now();
    };
    let mut seqs = Vec::new();
    let mut found = Vec::new();
    let mut rows = Vec::new();
    let mut ranks = Vec::new();
    for (driver, other) in &pairs {
        let keys = [driver, other].map(|term| epochal_store::Key::new(term.as_bytes()));
        for part in snapshot.parts() {
            let lists = keys.map(|key| part.postings(key));
            done("1. open a list in a part", 2);
            let [Some(driver), Some(other)] = lists else { continue };
            seqs.clear();
            (0..driver.blocks()).for_each(|block| driver.decode(block, &mut seqs));
            done("2. decode", seqs.len());
            part.rows(&seqs, &mut found);
            done("3. find living rows", seqs.len());
            rows.clear();
            rows.extend(found.iter().flatten());
            part.numbers(RANK).inspect(|numbers| numbers.lowest(&rows, &mut ranks));
            done("4. gather a column", rows.len());
            other.contains(&seqs, &mut vec![false; seqs.len()]);
            done("5. probe the other list", seqs.len());
        }
    }
    for (step, (time, items)) in spent {
        println!("{step}: {:.2?} for {}", time / pairs.len() as u32, items / pairs.len());
    }
}

fn read_partition(current: &[(u32, Seq)], snapshot: &Snapshot) {
    let ids = (0..200_000).map(|_| fastrand::usize(..current.len()) / NODES as usize * NODES as usize);
    let wanted: Vec<_> = ids.map(|id| (id.to_string(), current[id].1)).collect();
    let mut source = Vec::new();
    time("fetch by seq, bytes", &wanted, |&(_, seq)| {
        source.clear();
        snapshot.row(seq).inspect(|row| row.blob(&mut source));
        source.len()
    });
    time("find by id, percent", &wanted, |(id, _)| snapshot.find(id.as_bytes()).map_or(0, |_| 100));
}

//! Measures the CPU time and bytes that one zone's replicas spend on a write, without a network or a log.
//!
//! `cargo run --release -p costs --bin edit_cost -- <listings> <edits> [<workload>]`. `--help` has the options.
//!
//! With `MIMALLOC_PURGE_DELAY=30000` it keeps freed memory as a node does.

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use epochal_compat::{ClusterVersion, Since};
use epochal_edits::{Budget, Editor};
use epochal_model::{
    Action, Epoch, EpochHead, GroupId, Grouping, Index, IndexId, LogTime, Quota, Seq, Slot, Update, cost,
};
use epochal_platform::Host;
use epochal_routes::messages::{Item, ItemRef};
use epochal_source::parse_mapping;
use epochal_store::{Options, Store};
use rayon::prelude::*;
use referee::{history::Write, market::Market, state::State, wire, workload::Workload};
use rustix::time::{ClockId, clock_gettime};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: epochal_allocator::Allocator = epochal_allocator::Allocator;

const PEAK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../referee/workloads/peak.toml");
const NODES: usize = 4;
/// The milliseconds of an epoch, while loading and at the peak.
const LOADING_MILLIS: u64 = 20;
const EDITING_MILLIS: u64 = 25;
const HORIZON_MILLIS: u64 = 7000;

#[derive(Parser)]
struct Arguments {
    listings: u64,
    edits: u64,
    #[arg(default_value = PEAK)]
    workload: PathBuf,
    /// The writes in an epoch of the load.
    #[arg(long, default_value_t = 4000)]
    loading: usize,
    /// The writes in an epoch of edits.
    #[arg(long, default_value_t = 1500)]
    editing: usize,
    /// There are always four partitions.
    #[arg(long, default_value_t = 4)]
    groups: u16,
    /// How many threads a replica may use. What the others do for it counts as background.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The cluster version, whose rules apply.
    #[arg(long, default_value_t = ClusterVersion::NEWEST.0)]
    cluster_version: u16,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(arguments.threads).enable_all().build()?;
    runtime.block_on(run(arguments))
}

async fn run(
    Arguments { listings, edits, workload, loading, editing, groups, cluster_version, .. }: Arguments,
) -> Result<()> {
    let workload = Workload::read(&workload)?;
    let market = Market { workload: Workload { listings, ..workload } };
    rayon::ThreadPoolBuilder::new().num_threads(NODES).build_global()?;

    let directory = tempfile::tempdir()?;
    let mut zone = Zone::open(&Host::real(directory.path())?, groups, ClusterVersion(cluster_version)).await?;
    let load = |id| item(id, Action::Index(wire::document(&market, id, 0).unwrap_or_default().into()));
    zone.measure("load", (0..listings).into_par_iter().map(load).collect(), (loading, LOADING_MILLIS)).await?;

    let state = State::new(&market, 0);
    let writes = (0..edits).map(|_: u64| state.claim(&market)).inspect(|write| state.release(write.id, write.after));
    let edit = |write: Write| {
        let action = match wire::edit(&market, &write) {
            None => Action::Delete,
            Some((patch, true)) => Action::Update(Update { patch: patch.into(), upsert: None, detect_noop: true }),
            Some((source, false)) => Action::Index(source.into()),
        };
        item(write.id, action)
    };
    zone.measure("edit", writes.collect::<Vec<_>>().into_par_iter().map(edit).collect(), (editing, EDITING_MILLIS))
        .await
}

fn item(id: u64, action: Action) -> Item {
    Item { position: 0, index: IndexId(0), id: id.to_string(), action, if_seq: None, extras: None, aliased: None }
}

struct Zone {
    host: Host,
    index: Index,
    head: EpochHead,
    next_seq: Seq,
    partitions: Vec<(Store, Editor<'static>)>,
    groups: Vec<Store>,
}

impl Zone {
    async fn open(host: &Host, group_count: u16, version: ClusterVersion) -> Result<Zone> {
        let open = async |name: String, searched| {
            let options = Options {
                searched,
                memtable_bytes: if searched { Quota::Postings } else { Quota::Documents }.of(Host::USUAL_MEMORY),
                memtable_age: Duration::from_secs(20),
            };
            let store = Store::open(host, host.dir().subdir(&name)?, options).await?;
            let maintained = store.clone();
            host.spawn(async move { eprintln!("{}", maintained.maintain().await) }).detach();
            anyhow::Ok(store)
        };
        let mut partitions = Vec::new();
        let mut groups = Vec::new();
        for node in 0..NODES {
            partitions.push((open(format!("partition-{node}"), false).await?, Editor::default()));
        }
        for node in 0..group_count {
            groups.push(open(format!("group-{node}"), true).await?);
        }
        let schema = parse_mapping(&serde_json::from_str(wire::MAPPINGS)?)?;
        let index = Index {
            id: IndexId(0),
            name: "listings".into(),
            shards: 240,
            groups: Grouping::founding(group_count),
            regrouping: None,
            schema,
            splits: Vec::new(),
            common_words: Default::default(),
            splits_hot_terms: true,
            keeps_words_together: epochal_compat::Since(true),
        };
        let head = EpochHead { cluster_version: Since(version), ..EpochHead::default() };
        Ok(Zone { host: host.clone(), index, head, next_seq: 0, partitions, groups })
    }

    /// Applies the items, flushes them, and prints the cost of each.
    async fn measure(&mut self, name: &str, items: Vec<Item>, (writes, millis): (usize, u64)) -> Result<()> {
        let count = items.len() as f64;
        let meter = Meter::default();
        let began = cpu_nanos(ClockId::ProcessCPUTime);
        let (started, epochs) = (Instant::now(), items.len().div_ceil(writes).max(1) as u32);
        let mut items = items.into_iter();
        while items.len() > 0 {
            let epoch = self.head.epoch.next();
            let horizon = Epoch(epoch.0.saturating_sub(HORIZON_MILLIS / millis)).max(self.head.horizon);
            self.head = EpochHead { epoch, horizon, time: LogTime(self.head.time.0 + millis), ..self.head.clone() };
            self.apply(items.by_ref().take(writes), &meter)?;
        }
        let epoch_time = started.elapsed() / epochs;
        let epoch = self.head.epoch.next();
        let time = self.head.time + Duration::from_secs(100);
        self.head = EpochHead { epoch, horizon: epoch, time, ..self.head.clone() };
        self.apply([].into_iter(), &meter)?;
        while self.groups.iter().chain(self.partitions.iter().map(|it| &it.0)).any(|it| it.checkpoint() < epoch) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let all = (cpu_nanos(ClockId::ProcessCPUTime) - began) as f64 / count / 1e3;
        let [partitions, groups] = [meter.partitions, meter.groups].map(|sum| sum.into_inner() as f64 / count / 1e3);
        let rest = all - partitions - groups;
        let bytes = meter.feed_bytes.into_inner() as f64 / count;
        println!("{name}: {all:.1} us = partitions {partitions:.1} + groups {groups:.1} + background {rest:.1}");
        // The last epoch only has the stores flushed.
        let groups = self.groups.len() as f64;
        let empty = 100.0 * (meter.empty_records.into_inner() as f64 - groups) / (groups * f64::from(epochs));
        println!("{name}: {bytes:.0} bytes of feeds, and {epoch_time:.1?} for an epoch");
        println!("{name}: {empty:.1}% of the groups' records are empty");
        Ok(())
    }

    fn apply(&mut self, items: impl Iterator<Item = Item>, meter: &Meter) -> Result<()> {
        let (host, index, head) = (&self.host, &self.index, &self.head);
        let mut slices: [(Seq, Vec<Item>); NODES] = Default::default();
        items.for_each(|item| slices[usize::from(Slot::of(&item.id).0) % NODES].1.push(item));
        for (first_seq, items) in &mut slices {
            *first_seq = self.next_seq;
            self.next_seq += items.len() as Seq;
        }
        let feeds = self.partitions.par_iter_mut().zip(slices).map(|((store, editor), (first_seq, items))| {
            let slice = postcard::to_stdvec(&items)?;
            timed(&meter.partitions, || {
                let items = postcard::from_bytes::<Vec<ItemRef>>(&slice)?;
                let before = store.snapshot(index.id, store.applied().0)?;
                let mut budget = Budget::new(cost::reserve(NODES), u64::MAX);
                let payer = budget.admit(cost::Grant { allowance: u64::MAX, ..Default::default() });
                let items = Vec::from_iter(items.iter().map(|item| (item, payer)));
                let edited = editor.edit(host, (index, head), &before, first_seq, &items, &mut budget);
                edited.outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?;
                store.apply(head, &Vec::from_iter(edited.documents.into_iter().map(|changes| (index.id, changes))))?;
                Ok(edited.feeds)
            })
        });
        let feeds: Vec<Vec<(GroupId, Bytes)>> = feeds.collect::<Result<_>>()?;
        meter.feed_bytes.fetch_add(feeds.iter().flatten().map(|(_, feed)| feed.len() as u64).sum(), Relaxed);
        self.groups.par_iter().enumerate().try_for_each(|(group, store)| {
            let own = feeds.iter().flatten().filter(|(id, _)| usize::from(id.0) == group);
            let changes: Vec<_> = own.map(|(_, feed)| (index.id, feed.clone())).collect();
            meter.empty_records.fetch_add(changes.is_empty().into(), Relaxed);
            timed(&meter.groups, || Ok(store.apply(head, &changes)?))
        })
    }
}

/// Nanoseconds, bytes and a count.
#[derive(Default)]
struct Meter {
    partitions: AtomicU64,
    groups: AtomicU64,
    feed_bytes: AtomicU64,
    empty_records: AtomicU64,
}

fn timed<T>(sum: &AtomicU64, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = cpu_nanos(ClockId::ThreadCPUTime);
    let outcome = work();
    sum.fetch_add(cpu_nanos(ClockId::ThreadCPUTime) - began, Relaxed);
    outcome
}

fn cpu_nanos(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

//! Measures the steps, bytes and time that the benchmark's searches take, on one thread and without a network.
//!
//! `cargo run --release -p epochal-search --example search_cost -- <directory> <listings> <groups> <searches> [whole]`
//!
//! `WORKLOAD` may name others of the referee's, with commas between them; the first gives the listings. Hot terms are split
//! as a cluster would split them, unless they are to stay `whole`. `ESCORT` may give another [`Groups::most_to_escort`].
//! A directory that was loaded by an earlier run is used as it is.
//!
//! The *wait*, in microseconds, is a model of an idle cluster of separate machines: each step takes the time that it took
//! here, and each message what it would on the network of docs/sizing.md.

use anyhow::{Context, Result};
use epochal_heat::{Counter, Heat};
use epochal_model::{
    Aggregation, Bool, BucketOrder, Epoch, EpochHead, Error, GroupId, Hit, Index, IndexId, LogTime, Placement, Query,
    Search, SortBy, SortKey, SortMode, TermsAggregation,
};
use epochal_platform::Host;
use epochal_search::{Answer, Estimates, FEW_POSTINGS, Groups, Indexer, Journey, Log, Next, Step, answer, search};
use epochal_source::{Analysis, parse_mapping};
use epochal_store::{Options, Snapshot, Store};
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use rayon::prelude::*;
use referee::market::{self, Market, Sort, Word};
use referee::{wire, workload::Workload};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/referee/workloads");
/// So many other searches come before each one that is measured.
const WARM_UP: u64 = 2;
const ONE_WAY: Duration = Duration::from_millis(1);
const MB_A_SECOND: u64 = 140;
/// The paused clock counts whole milliseconds, so one of them stands for a microsecond.
const SLOW_MOTION: u32 = 1000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).context("expected <directory> <listings> <groups> <searches>");
    let listings = argument(2)?.parse()?;
    let read = |name| {
        let workload = Workload::read(format!("{WORKLOADS}/{name}.toml").as_ref())?;
        anyhow::Ok((name, Market { workload: Workload { listings, ..workload } }))
    };
    let names = std::env::var("WORKLOAD").unwrap_or("peak".into());
    let markets = names.split(',').map(read).collect::<Result<Vec<_>>>()?;
    let market = &markets[0].1;
    let schema = parse_mapping(&serde_json::from_str(wire::MAPPINGS)?)?;
    let mut index = Index {
        id: IndexId(0),
        name: "listings".into(),
        shards: 240,
        groups: argument(3)?.parse()?,
        schema,
        splits: Vec::new(),
        splits_hot_terms: true,
    };

    if argument(5).is_err() {
        split_hot_terms(market, &mut index)?;
    }

    let host = Host::real(Path::new(&argument(1)?))?;
    let mut stores = Vec::new();
    for group in 0..index.groups {
        let options = Options { searched: true, memtable_bytes: 128 << 20, memtable_age: Duration::from_secs(3600) };
        stores.push(Store::open(&host, host.dir().subdir(&group.to_string())?, options).await?);
    }
    if stores[0].applied().0 == Epoch(0) {
        load(&host, market, &index, &stores).await?;
    }
    // At the peak, about one posting in ten is in a memtable, and searches read a little behind the last epoch.
    let edits = (1..listings).step_by(10).map(|id| (id, 1)).zip(listings + listings.div_ceil(5)..);
    write(market, &index, &stores, edits.collect(), false).await?;
    let epoch = Epoch(stores[0].applied().0.0.saturating_sub(4));
    let snapshots = stores.iter().map(|store| store.snapshot(index.id, epoch).ok()).collect::<Option<_>>();
    let most_to_escort = std::env::var("ESCORT").map_or(Ok(FEW_POSTINGS), |most| most.parse())?;
    let groups = Meter { snapshots: snapshots.context("the load was cut short")?, most_to_escort, ..Meter::default() };
    let searches = argument(4)?.parse()?;
    let measure_all = async {
        for (name, market) in &markets {
            println!("{name:<24} searches  steps messages    bytes  mean us  median    p99  top 1%    wait    p99");
            measure(&groups, market, &index, searches).await?;
        }
        Ok(())
    };
    let paused = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    std::thread::scope(|scope| scope.spawn(move || paused.block_on(measure_all)).join().expect("it does not panic"))
}

async fn measure(groups: &Meter, market: &Market, index: &Index, searches: u64) -> Result<()> {
    let estimates = Estimates::default();
    let mut costs: BTreeMap<&str, Vec<[usize; 5]>> = BTreeMap::new();
    for number in (0..(1 + WARM_UP) * searches).rev() {
        if number + 1 == searches {
            costs.clear();
        }
        let wanted = market.search(number);
        let (request, began, sent) = (translate(market, index, &wanted), cpu_time(), Instant::now());
        search(groups, &estimates, index, &request).await?;
        let [time, wait] = [cpu_time() - began, sent.elapsed() / SLOW_MOTION].map(|it| it.as_micros() as usize);
        let [steps, messages, bytes] = [&groups.steps, &groups.messages, &groups.bytes].map(|it| it.swap(0, Relaxed));
        for kind in ["all", kind(&wanted)] {
            costs.entry(kind).or_default().push([time, steps, messages, bytes, wait]);
        }
    }
    for (kind, mut costs) in costs {
        costs.sort_unstable();
        let [time, steps, messages, bytes, wait] =
            [0, 1, 2, 3, 4].map(|n| costs.iter().map(|cost| cost[n] as f64).sum::<f64>() / costs.len() as f64);
        let (count, [median, p99]) = (costs.len(), [50, 99].map(|percent| costs[costs.len() * percent / 100][0]));
        let top = &costs[count * 99 / 100..];
        let top = top.iter().map(|cost| cost[0]).sum::<usize>() / top.len();
        let long_wait = costs.select_nth_unstable_by_key(count * 99 / 100, |cost| cost[4]).1[4];
        print!("{kind:<24} {count:>8} {steps:>6.1} {messages:>8.1} {bytes:>8.0} ");
        println!("{time:>8.0} {median:>7} {p99:>6} {top:>7} {wait:>7.0} {long_wait:>6}");
    }
    Ok(())
}

fn split_hot_terms(market: &Market, index: &mut Index) -> Result<()> {
    let (mut heat, mut analysis) = (Heat::default(), Analysis::default());
    for round in 0..20 {
        let mut counter = Counter::default();
        for document in (0..2000).filter_map(|id| wire::document(market, 2000 * round + id, 0)) {
            analysis.read(&index.schema, document.as_bytes())?;
            counter.event();
            analysis.terms().for_each(|(term, _)| counter.add(index, term, 1));
        }
        heat.add_writes(counter.finish());
        for (term, pieces) in heat.advise(index) {
            index.edit_split(&term, |split| split.place(Placement { from: 0, pieces }));
        }
    }
    Ok(())
}

/// Writes every listing, and then edits one in five so that the lists hold dead postings too.
async fn load(host: &Host, market: &Market, index: &Index, stores: &[Store]) -> Result<()> {
    let maintain = |store: Store| host.spawn(async move { panic!("{}", store.maintain().await) });
    let _maintenance: Vec<_> = stores.iter().cloned().map(maintain).collect();
    let listings = market.workload.listings;
    let writes = (0..listings).map(|id| (id, 0)).chain((0..listings).step_by(5).map(|id| (id, 1)));
    write(market, index, stores, writes.zip(0..).collect(), true).await?;

    // An empty epoch that comes much later has every store flush what it holds.
    let epoch = stores[0].applied().0.next();
    for store in stores {
        store.apply(&EpochHead { epoch, horizon: epoch, time: LogTime(1 << 40), ..EpochHead::default() }, &[])?;
        while store.checkpoint() < epoch {
            sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// Applies revisions of listings, each with its seq. Unless they are `settled`, the horizon stays behind them all.
async fn write(
    market: &Market,
    index: &Index,
    stores: &[Store],
    writes: Vec<((u64, u32), u64)>,
    settled: bool,
) -> Result<()> {
    let changes = |writes: &[((u64, u32), u64)]| {
        let (mut indexer, mut analysis) = (Indexer::new(index), Analysis::default());
        for &((id, revision), seq) in writes {
            if let Some(old) = revision.checked_sub(1).and_then(|revision| wire::document(market, id, revision)) {
                analysis.read(&index.schema, old.as_bytes())?;
                indexer.remove(id, &id.to_string(), &analysis);
            }
            if let Some(new) = wire::document(market, id, revision) {
                analysis.read(&index.schema, new.as_bytes())?;
                indexer.add(seq, &id.to_string(), &analysis);
            }
        }
        anyhow::Ok(indexer.finish())
    };
    let writes_an_epoch = if settled { 10_000 } else { 1000 };
    for writes in writes.chunks(8 * writes_an_epoch) {
        for changes in writes.par_chunks(writes_an_epoch).map(changes).collect::<Result<Vec<_>>>()? {
            let (last, time) = stores[0].applied();
            let horizon = if settled { last.next() } else { Epoch(0) };
            let head = EpochHead { epoch: last.next(), horizon, time, ..EpochHead::default() };
            for store in stores {
                store.room().await;
            }
            stores
                .par_iter()
                .zip(changes)
                .try_for_each(|(store, changes)| store.apply(&head, &[(index.id, changes)]))?;
        }
    }
    Ok(())
}

/// This thread's CPU time, which other work on the machine disturbs less than it does the clock.
fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn kind(search: &market::Search) -> &'static str {
    match (search.words.len(), search.any_word, search.facet, search.sort) {
        (2.., true, true, _) => "any word, with a facet",
        (2.., true, _, Sort::Score) => "any word, scored",
        (2.., true, ..) => "any word, sorted",
        (_, _, true, _) => "others with a facet",
        (0, ..) => "no word",
        (1, ..) => "one word",
        (.., Sort::Score) => "all words, scored",
        _ => "all words, sorted",
    }
}

fn translate(market: &Market, index: &Index, search: &market::Search) -> Search {
    let field = |name| index.schema.find(name).expect("the benchmark's mapping has it").0;
    let tag = |&tag: &Word| {
        let mut spelling = String::new();
        market.spell_tag(tag, &mut spelling);
        Query::Term(field("tags"), spelling)
    };
    let words: Vec<_> =
        search.words.iter().map(|&word| Query::Term(field("title"), wire::text(market, &[word]))).collect();
    let mut query = match search.any_word && !words.is_empty() {
        true => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
        false => Bool { must: words, ..Bool::default() },
    };
    query.filter.extend(search.tags.iter().map(tag));
    query.filter.extend(search.category.map(|category| Query::Term(field("category"), format!("c{category}"))));
    query.filter.extend(search.price.map(|(low, high)| Query::NumberRange(field("price"), low.into(), high.into())));
    query.must_not.extend(search.without_tag.iter().map(tag));
    let (by, descending) = match search.sort {
        Sort::Score => (SortBy::Score, true),
        Sort::Rank => (SortBy::Field(field("rank"), SortMode::Max), true),
        Sort::PriceAsc => (SortBy::Field(field("price"), SortMode::Min), false),
        Sort::PriceDesc => (SortBy::Field(field("price"), SortMode::Max), true),
        Sort::Newest => (SortBy::Field(field("listed_at"), SortMode::Max), true),
    };
    let order = BucketOrder::CountDescending;
    let facet = TermsAggregation { field: field("category"), size: wire::FACET_SIZE, min_count: 1, order };
    Search {
        query: Query::Bool(query),
        sort: vec![SortKey { by, descending, missing_first: false }],
        after: None,
        from: search.from,
        size: market.workload.searches.page,
        count_up_to: market.workload.searches.count_up_to,
        aggregations: search.facet.then_some(Aggregation::Terms(facet)).into_iter().collect(),
    }
}

/// Answers steps on the spot, but encodes and decodes them as a network would, and has them take its time.
#[derive(Default)]
struct Meter {
    snapshots: Vec<Snapshot>,
    most_to_escort: u64,
    /// By sender, which is `None` for the gateway, and group.
    connections: Mutex<BTreeMap<(Option<GroupId>, GroupId), Connection>>,
    steps: AtomicUsize,
    messages: AtomicUsize,
    bytes: AtomicUsize,
}

/// The steps that come on one are taken one after another.
type Connection = Arc<tokio::sync::Mutex<()>>;

impl Meter {
    async fn cross<T: Serialize + DeserializeOwned>(&self, message: T) -> T {
        let bytes = postcard::to_stdvec(&message).expect("messages are plain data");
        self.messages.fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes.len(), Relaxed);
        sleep(SLOW_MOTION * (ONE_WAY + Duration::from_micros(bytes.len() as u64 / MB_A_SECOND))).await;
        postcard::from_bytes(&bytes).expect("it was just encoded")
    }

    async fn step(&self, from: Option<GroupId>, group: GroupId, step: &Step) -> Result<Answer, Error> {
        self.steps.fetch_add(1, Relaxed);
        let connection = self.connections.lock().entry((from, group)).or_default().clone();
        let (_turn, began) = (connection.lock().await, cpu_time());
        let answer = answer(&self.snapshots[usize::from(group.0)], step);
        sleep(SLOW_MOTION * (cpu_time() - began)).await;
        answer
    }

    fn forward(&self, from: Option<GroupId>, journey: Journey) -> BoxFuture<'_, Result<Log, Error>> {
        Box::pin(async move {
            let journey = self.cross(journey).await;
            let (group, answer) = (journey.group(), self.step(from, journey.group(), journey.step()).await?);
            match journey.after(answer, |_| true)? {
                Next::Back(log) => Ok(self.cross(log).await),
                Next::Onward(branches) => {
                    let logs = try_join_all(branches.into_iter().map(|branch| self.forward(Some(group), branch)));
                    Ok(logs.await?.into_iter().reduce(Log::join).expect("there is a branch"))
                }
            }
        })
    }
}

impl Groups for Meter {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let answer = self.step(None, group, &self.cross(step).await).await?;
        Ok(self.cross(answer).await)
    }

    async fn send(&self, journey: Journey) -> Result<Log, Error> {
        self.forward(None, journey).await
    }

    fn most_to_escort(&self) -> u64 {
        self.most_to_escort
    }

    async fn sources(&self, _: &[Hit], _: &str) -> Result<Vec<bytes::Bytes>, Error> {
        unreachable!("the main job has no phrases")
    }
}

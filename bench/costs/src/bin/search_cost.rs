//! Counts what the benchmark's searches cost, for each class of search, in one process and without a network.
//!
//! `cargo run --release -p costs --bin search_cost -- <directory> <listings> <groups> <searches> [whole]`
//!
//! `WORKLOAD` may name others of the referee's, with commas between them; the first gives the listings. Hot terms are split
//! as a cluster would split them, unless they are to stay `whole`. With `COMMON_FILTERS` set, the hot tags are named as
//! such, and only with `FORECAST` are the commonest words dealt out by their expected work.
//! A directory that was loaded by an earlier run is used as it is. `SLOWEST` may ask for the plans of so many of the
//! dearest searches, and `CLASS` for only the searches whose class has that text in its name.
//! With `EDITS`, so many listings are edited for each search. At the peak a replica sees 7, since it has all of the edits
//! and a third of the searches. `BYTES` asks where the bytes of the files go.
//!
//! Each cell is the mean, the p99 and the p99.9. The messages *in a row* include two for the watermark and two for fetching
//! the page. The other figures leave those out. The CPU is that of searching and encoding, on the gateway and the groups.

use anyhow::{Context, Result};
use epochal_heat::{Counter, Heat};
use epochal_indexer::Indexer;
use epochal_model::{
    Account, Aggregation, Bool, BucketOrder, Epoch, EpochHead, Error, GroupId, Grouping, Hit, Index, IndexId, LogTime,
    Placement, Query, Schema, Search, SortBy, SortKey, SortMode, Term, TermsAggregation,
};
use epochal_platform::Host;
use epochal_search::{Answer, Estimates, FilterCache, Groups, Peers, Plan, Step, answer, search};
use epochal_source::{Analysis, parse_mapping};
use epochal_store::{Footprint, Options, Snapshot, Store};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rayon::prelude::*;
use referee::market::{self, Market, Sort, Word};
use referee::{wire, workload::Workload};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../referee/workloads");
/// So many other searches come before each one that is measured.
const WARM_UP: u64 = 2;
/// Of simulated time, in which work takes none.
const ONE_WAY: Duration = Duration::from_millis(1);
const MESSAGES_AROUND_A_SEARCH: u64 = 4;
const SEARCHES_AN_EPOCH: u64 = 100;
/// About what the peak writes between two flushes.
const MAX_UNFLUSHED_EDITS: u64 = 1_000_000;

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
        groups: Grouping::founding(argument(3)?.parse()?),
        regrouping: None,
        schema,
        splits: Vec::new(),
        common_words: Default::default(),
        splits_hot_terms: true,
    };

    if argument(5).is_err() {
        split_hot_terms(market, &mut index)?;
    }

    let host = Host::real(Path::new(&argument(1)?))?;
    let mut stores = Vec::new();
    for group in 0..index.groups.count {
        let options = Options { searched: true, memtable_bytes: 128 << 20, memtable_age: Duration::from_secs(3600) };
        stores.push(Store::open(&host, host.dir().subdir(&group.to_string())?, options).await?);
    }
    if stores[0].applied().0 == Epoch(0) {
        load(&host, market, &index, &stores).await?;
    }
    let bytes: u64 = stores.iter().flat_map(|store| store.usage().tables).map(|table| table.bytes).sum();
    println!(
        "{} bytes of the groups' files for each listing, and {} split terms",
        bytes / listings,
        index.splits.len()
    );
    if std::env::var_os("BYTES").is_some() {
        report_bytes(&index, &stores, listings)?;
    }

    // Some postings are in memtables, and searches read a little behind the last epoch.
    let step = (listings / MAX_UNFLUSHED_EDITS).max(10).next_multiple_of(5) as usize;
    let edits = (1..listings).step_by(step).map(|id| (id, 1)).zip(listings + listings.div_ceil(5)..);
    write(market, &index, &stores, edits.collect(), false).await?;
    let first_seq = listings + listings.div_ceil(5) + listings.div_ceil(step as u64);
    let mut editor = Editor { market, index: &index, stores: &stores, first_seq, edits: 0 };
    let mut groups = Meter {
        snapshots: editor.snapshots()?,
        filters: FilterCache::new(256 << 20),
        cost: Mutex::default(),
        account: Account::unlimited(),
    };
    let searches = argument(4)?.parse()?;
    let measure_all = async {
        for (name, market) in &markets {
            report(name, measure(&mut groups, &mut editor, market, searches).await?)?;
        }
        Ok(())
    };
    let paused = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    std::thread::scope(|scope| scope.spawn(move || paused.block_on(measure_all)).join().expect("it does not panic"))
}

fn report_bytes(index: &Index, stores: &[Store], listings: u64) -> Result<()> {
    let mut footprint = Footprint::default();
    stores.iter().try_for_each(|store| store.measure(&mut footprint))?;
    for ((field, purpose), bytes) in footprint.0.into_iter().filter(|&(_, bytes)| bytes > 0) {
        let field = field.map_or("", |field| &index.schema.fields[usize::from(field.0)].name);
        println!("{:8.1} {field} {purpose}", bytes as f64 / listings as f64);
    }
    Ok(())
}

/// Of one search.
#[derive(Default)]
struct Cost {
    class: &'static str,
    plans: String,
    /// Of its answer.
    checksum: u64,
    cpu_micros: u64,
    postings_scanned: u64,
    candidates_moved: u64,
    bytes: u64,
    steps: u64,
    messages_in_a_row: u64,
}

/// Goes on editing between the searches, so that nothing which a search keeps stays right for long.
struct Editor<'a> {
    market: &'a Market,
    index: &'a Index,
    stores: &'a [Store],
    first_seq: u64,
    /// So far.
    edits: u64,
}

impl Editor<'_> {
    /// Edits so many listings that nothing has edited before.
    async fn edit(&mut self, count: u64) -> Result<()> {
        const SCATTERING_PRIME: u64 = 2_654_435_761;
        let listings = self.market.workload.listings;
        let edit = |number| ((number * SCATTERING_PRIME % (listings / 5) * 5 + 2, 1), self.first_seq + number);
        let edits = (self.edits..self.edits + count).map(edit).collect();
        self.edits += count;
        write(self.market, self.index, self.stores, edits, false).await
    }

    /// A little behind the last epoch.
    fn snapshots(&self) -> Result<Vec<Snapshot>> {
        let epoch = Epoch(self.stores[0].applied().0.0.saturating_sub(4));
        let snapshots = self.stores.iter().map(|store| store.snapshot(self.index.id, epoch).ok());
        snapshots.collect::<Option<_>>().context("the load was cut short")
    }
}

async fn measure(groups: &mut Meter, editor: &mut Editor<'_>, market: &Market, searches: u64) -> Result<Vec<Cost>> {
    let edits_per_search: u64 = std::env::var("EDITS").map_or(Ok(0), |edits| edits.parse())?;
    let index = editor.index;
    let estimates = Estimates::default();
    let mut costs = Vec::new();
    let only = std::env::var("CLASS").unwrap_or_default();
    for number in (0..(1 + WARM_UP) * searches).rev() {
        if edits_per_search > 0 && number % SEARCHES_AN_EPOCH == 0 {
            editor.edit(edits_per_search * SEARCHES_AN_EPOCH).await?;
            groups.snapshots = editor.snapshots()?;
        }
        let wanted = market.search(number);
        if !class(&wanted).contains(&only) {
            continue;
        }
        let request = translate(market, index, &wanted);
        let sent = Instant::now();
        let began = cpu_time();
        let found = search(groups, &estimates, index, &request).await?;
        let cost = Cost {
            class: class(&wanted),
            cpu_micros: (cpu_time() - began).as_micros() as u64,
            checksum: xxh3_64(format!("{found:?}").as_bytes()),
            messages_in_a_row: sent.elapsed().div_duration_f64(ONE_WAY).round() as u64 + MESSAGES_AROUND_A_SEARCH,
            ..std::mem::take(&mut groups.cost.lock())
        };
        costs.extend((number < searches).then_some(cost));
    }
    Ok(costs)
}

fn report(workload: &str, mut costs: Vec<Cost>) -> Result<()> {
    type Figure = fn(&Cost) -> u64;
    let figures: [(&str, Figure); 6] = [
        ("CPU, us", |cost| cost.cpu_micros),
        ("postings scanned", |cost| cost.postings_scanned),
        ("candidates moved", |cost| cost.candidates_moved),
        ("bytes", |cost| cost.bytes),
        ("steps", |cost| cost.steps),
        ("messages in a row", |cost| cost.messages_in_a_row),
    ];
    let mut classes: BTreeMap<&str, Vec<&Cost>> = BTreeMap::new();
    costs
        .iter()
        .for_each(|cost| ["all", cost.class].into_iter().for_each(|it| classes.entry(it).or_default().push(cost)));

    println!("| {workload} | searches | {} |", figures.map(|(name, _)| name).join(" | "));
    println!("| --- | --: |{}", " --- |".repeat(figures.len()));
    for (class, costs) in classes {
        let cell = |(_, figure): (&str, Figure)| {
            let mut values: Vec<u64> = costs.iter().map(|cost| figure(cost)).collect();
            values.sort_unstable();
            let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
            let [p99, p999] = [990, 999].map(|permille| values[values.len() * permille / 1000]);
            format!("{mean:.*}, {p99}, {p999}", usize::from(mean < 100.0))
        };
        println!("| {class} | {} | {} |", costs.len(), figures.map(cell).join(" | "));
    }

    println!("The answers' checksum is {:x}", costs.iter().map(|cost| cost.checksum).fold(0, u64::wrapping_add));

    costs.sort_by_key(|cost| std::cmp::Reverse(cost.cpu_micros));
    for cost in costs.iter().take(std::env::var("SLOWEST").map_or(Ok(0), |count| count.parse())?) {
        let Cost { class, plans, cpu_micros, postings_scanned, candidates_moved, messages_in_a_row, .. } = cost;
        println!(
            "{cpu_micros} us, {postings_scanned} scanned, {candidates_moved} moved, {messages_in_a_row} in a row; {class}{plans}"
        );
    }
    Ok(())
}

fn split_hot_terms(market: &Market, index: &mut Index) -> Result<()> {
    let tags = index.schema.find("tags").expect("the benchmark's mapping has it").0;
    // These three are off, so that a run is the baseline. Set one to see what it gains, or all to be nearest to a
    // cluster that names its filters. `COMMON_FILTERS` took a search for `vintage` from 2,269 µs to 1,539
    // (journal/search/copying-filters.md). `WEIGHTED` saved about 3% of the CPU (journal/search/weighted-signatures.md). `FORECAST`
    // took the busiest of 15 groups from 1.61 times the mean to 1.22, in a model (journal/search/dealing-out-words.md).
    let names_filters = std::env::var_os("COMMON_FILTERS").is_some();
    for (tag, _) in market.workload.corpus.hot_tags.iter().filter(|_| names_filters) {
        index.mark_filter(&Term::new(tags, tag.as_bytes()), 0);
    }
    let mut heat = Heat::default();
    let mut analysis = Analysis::default();
    for round in 0..20 {
        let mut counter = Counter::default();
        for document in (0..2000).filter_map(|id| wire::document(market, 2000 * round + id, 0)) {
            analysis.read(&index.schema, document.as_bytes())?;
            counter.version(index, analysis.lengths(), analysis.terms().map(|(term, _)| term));
        }
        heat.add_writes(counter.finish(), 1_000_000);
        if let Some(words) = heat.common_words(index).filter(|_| std::env::var_os("WEIGHTED").is_some()) {
            Arc::make_mut(&mut index.common_words).replace(0, words);
        }
        // Without a mapping, no term is known to be a word.
        let schema = if std::env::var_os("FORECAST").is_some() { index.schema.clone() } else { Schema::default() };
        let known = Index { schema, ..index.clone() };
        heat.unmarked_filters(&known).iter().for_each(|term| index.mark_filter(term, 0));
        for (term, pieces) in heat.advise(&known) {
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
        let mut indexer = Indexer::new(index);
        let mut analysis = Analysis::default();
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

fn class(search: &market::Search) -> &'static str {
    match (search.words.len(), search.any_word, search.facet, search.sort) {
        (2.., true, true, _) => "any word, with a facet",
        (2.., true, _, Sort::Score) => "any word, scored",
        (2.., true, ..) => "any word, sorted",
        (0, _, true, _) => "no word, with a facet",
        (1, _, true, _) => "one word, with a facet",
        (_, _, true, _) => "all words, with a facet",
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
        sort: vec![SortKey::new(by, descending)],
        after: None,
        from: search.from,
        size: market.workload.searches.page,
        count_up_to: market.workload.searches.count_up_to,
        aggregations: search.facet.then_some(Aggregation::Terms(facet)).into_iter().collect(),
    }
}

/// Answers steps on the spot, but encodes and decodes them as a network would, and has them take its time.
struct Meter {
    snapshots: Vec<Snapshot>,
    /// All groups share one, as on one node. It so fills in fewer searches than many would.
    filters: FilterCache,
    cost: Mutex<Cost>,
    account: Account,
}

impl Meter {
    async fn cross<T: Serialize + DeserializeOwned>(&self, message: T) -> T {
        let bytes = epochal_compat::encode(&message);
        self.cost.lock().bytes += bytes.len() as u64;
        sleep(ONE_WAY).await;
        epochal_compat::decode(&bytes).expect("it was just encoded")
    }

    fn call(&self, group: GroupId, step: Step) -> BoxFuture<'_, Result<Answer, Error>> {
        Box::pin(async move {
            self.cost.lock().steps += 1;
            let step = self.cross(step).await;
            let answer = answer(&self.snapshots[usize::from(group.0)], group, &step, self).await?;
            Ok(self.cross(answer).await)
        })
    }
}

impl Peers for Meter {
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send {
        self.call(group, step)
    }

    fn account(&self) -> &Account {
        &self.account
    }

    fn index(&self) -> IndexId {
        IndexId(0)
    }

    fn filters(&self) -> &FilterCache {
        &self.filters
    }

    async fn pause(&self) {}
}

impl Groups for Meter {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let answer = self.call(group, step).await?;
        let mut cost = self.cost.lock();
        cost.postings_scanned += answer.postings_scanned();
        cost.candidates_moved += answer.candidates_moved();
        Ok(answer)
    }

    fn account(&self) -> &Account {
        &self.account
    }

    async fn sources(&self, _: &[Hit], _: &[String]) -> Result<Vec<(Epoch, bytes::Bytes)>, Error> {
        unreachable!("the main job has no phrases")
    }

    fn note_plan(&self, plan: &Plan) {
        self.cost.lock().plans += &format!("; {plan}");
    }
}

//! Adds the turns up, checks answers, and prints the figures.

use crate::meter::Work;
use crate::searches;
use crate::stores::{Kept, Upkeep};
use crate::turn::Run;
use anyhow::{Result, ensure};
use epochal_model::Found;
use epochal_store::{Footprint, Merged, Shape};
use referee::check::{Check, exact, oracle::Collection};
use referee::{history::Sample, market::Market, wire};
use std::collections::BTreeMap;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// Of the part of one search that was timed.
pub struct Cost {
    pub class: &'static str,
    /// Of its passes. It stands for so much of a search, whose other passes cost alike.
    pub share: f64,
    pub work: Work,
    /// That share of the planning and merging.
    pub gateway: Duration,
    /// And of the walks through the dictionaries of all groups.
    pub walks: Duration,
    /// In a row. It is known only if all of its passes ran in one turn.
    pub messages: Option<u64>,
    pub plans: String,
    pub epoch: u64,
    pub found: Found,
}

impl Cost {
    fn micros(&self) -> f64 {
        micros(self.work.cpu + self.gateway + self.walks)
    }
}

#[derive(Default)]
pub struct Results {
    searches: BTreeMap<u64, Cost>,
    pub loading: Upkeep,
    editing: Upkeep,
    pub indexing: Duration,
    stores: u64,
    segments: u64,
    parts: f64,
    bytes: u64,
    garbage_bytes: u64,
    row_bytes: u64,
    heap_bytes: u64,
    footprint: Footprint,
    /// Each store's [history](Kept::history).
    histories: Vec<Vec<(Shape, Merged)>>,
}

impl Results {
    pub fn add_search(&mut self, number: u64, mut cost: Cost) -> Result<()> {
        if let Some(earlier) = self.searches.remove(&number) {
            ensure!(earlier.found == cost.found, "search {number} had another answer in an earlier turn");
            cost.share += earlier.share;
            cost.work += earlier.work;
            cost.gateway += earlier.gateway;
            cost.walks += earlier.walks;
        }
        self.searches.insert(number, cost);
        Ok(())
    }

    pub fn add_store(&mut self, kept: &Kept, in_detail: bool) -> Result<()> {
        let store = kept.jobs.store();
        self.stores += 1;
        self.editing += kept.upkeep;
        for table in store.usage().tables {
            self.segments += table.segments;
            self.bytes += table.bytes;
            self.garbage_bytes += table.garbage_bytes;
        }
        self.parts += kept.jobs.shape().parts;
        self.heap_bytes += kept.jobs.shape().heap_bytes;
        self.histories.push(kept.history.clone());
        let export = store.export();
        let rows = export.files().iter().filter(|(name, _)| name.ends_with(".rows"));
        self.row_bytes += rows.map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        if in_detail {
            store.measure(&mut self.footprint)?;
        }
        Ok(())
    }

    /// Compares some of the answers with a scan of the generator.
    pub fn check(&self, Run { options, market, edits, .. }: &Run) -> Check {
        let chosen = self.searches.iter().step_by((self.searches.len() / options.check.max(1)).max(1));
        let sample = |(&number, cost): (&u64, &Cost)| {
            let search = market.search(number);
            let answer = searches::render(market, &search, &cost.found, |seq| edits.version(seq));
            Sample { search, dress: None, epoch: cost.epoch, answer }
        };
        let samples = Vec::from_iter(chosen.take(options.check).map(sample));
        exact::check(&Collection::new(market, &edits.history), &samples, true)
    }

    pub fn print(&self, run: &Run, check: &Check) {
        self.print_details(run);
        let Run { options, market, index, schedule, .. } = run;
        let (listings, seed) = (market.workload.listings, market.workload.seed);
        let all = Class(self.searches.values().collect());
        let drawn = (schedule.searches - schedule.first_timed) as f64;
        println!(
            "{listings} listings, seed {seed}, {} of {} groups, {} splits: {} searches, {:.1}% of all passes",
            self.stores,
            options.groups,
            index.splits.len(),
            self.searches.len(),
            100.0 * all.weight() / drawn,
        );
        self.print_classes(run, &all);
        let messages = Vec::from_iter(all.0.iter().filter_map(|cost| cost.messages));
        println!(
            "A search: {:.0} us on the gateway, {:.1} steps, {:.0} bytes, {:.1} messages in a row",
            all.mean(|cost| micros(cost.gateway)),
            all.mean(|cost| cost.work.steps as f64),
            all.mean(|cost| cost.work.bytes as f64),
            messages.iter().sum::<u64>() as f64 / messages.len() as f64,
        );
        let [two, three, four] = [2, 3, 4].map(|trips| all.percent_within(trips));
        println!(
            "Round trips in a row, with the fetch: {two:.1}% take two, {three:.1}% up to three, {four:.1}% up to four"
        );
        if run.shop.is_some() {
            let walks = all.mean(|cost| micros(cost.walks));
            let documents = all.mean(|cost| cost.share * cost.work.documents as f64);
            println!(
                "It took {walks:.0} us in dictionaries, and read {documents:.0} documents, whose fetching is not timed"
            );
        }
        self.print_stores(run);
        let checksums = all.0.iter().map(|cost| xxh3_64(format!("{:?}", cost.found).as_bytes()));
        // Otherwise the planner's estimates decide which searches are among them.
        if self.stores == u64::from(options.groups) {
            println!("The answers' checksum is {:x}", checksums.fold(0, u64::wrapping_add));
        }
        println!("{check}");
    }

    /// Their fields are parted by tabs.
    pub fn lines(&self, market: &Market) -> String {
        let line = |(&number, cost): (&u64, &Cost)| {
            let (search, hash) = (market.search(number), xxh3_64(format!("{:?}", cost.found).as_bytes()));
            let Cost { share, plans, work: Work { postings_scanned, candidates_moved, rows_read, bytes, .. }, .. } =
                cost;
            let (class, kind) = (cost.class, searches::kind(market, &search).to_string_lossy());
            let costs = format!("{:.0}\t{postings_scanned}\t{candidates_moved}\t{rows_read}\t{bytes}", cost.micros());
            let messages = cost.messages.unwrap_or(0);
            format!("{number}\t{hash:x}\t{class}\t{kind}\t{share}\t{costs}\t{messages}\t{plans}\t{search:?}\n")
        };
        self.searches.iter().map(line).collect()
    }

    fn print_classes(&self, run: &Run, all: &Class) {
        let mut classes = BTreeMap::<&str, Class>::new();
        for (&number, cost) in &self.searches {
            let search = run.market.search(number);
            let topic = searches::has_topic_tag(run.market, &search).then_some("with a topic tag");
            topic.into_iter().chain([cost.class]).for_each(|it| classes.entry(it).or_default().0.push(cost));
        }
        println!("CPU, us              % CPU%   mean   p50    p99  p99.9 local%  moved  scanned   rows  two% four%");
        for (name, class) in classes.iter().chain([(&"ALL", all)]) {
            let [p50, p99, p999] = class.percentiles([0.5, 0.99, 0.999]);
            println!(
                "{name:17} {:4.1} {:4.0} {:6.0} {p50:5.0} {p99:6.0} {p999:6.0} {:6.1} {:6.0} {:8.0} {:6.0} {:5.1} {:5.1}",
                100.0 * class.weight() / all.weight(),
                100.0 * class.sum(Cost::micros) / all.sum(Cost::micros),
                class.mean(Cost::micros),
                100.0 * class.mean(|cost| if cost.work.candidates_moved == 0 { cost.share } else { 0.0 }),
                class.mean(|cost| cost.work.candidates_moved as f64),
                class.mean(|cost| cost.work.postings_scanned as f64),
                class.mean(|cost| cost.work.rows_read as f64),
                class.percent_within(2),
                class.percent_within(4),
            );
        }
    }

    /// What the groups that were held take, times this, is what one replica of all would.
    fn scale(&self, run: &Run) -> f64 {
        f64::from(run.options.groups) / self.stores as f64
    }

    fn print_stores(&self, run: &Run) {
        let for_a_listing = |bytes: u64| bytes as f64 * self.scale(run) / run.load.listings as f64;
        println!(
            "Bytes a listing, all groups: {:.0} = lists {:.0} + rows {:.0}; heap {:.1}; {:.0}% garbage, {:.0} segments, {:.1} parts for a term",
            for_a_listing(self.bytes),
            for_a_listing(self.bytes - self.row_bytes),
            for_a_listing(self.row_bytes),
            for_a_listing(self.heap_bytes),
            100.0 * self.garbage_bytes as f64 / self.bytes as f64,
            self.segments as f64 / self.stores as f64,
            self.parts / self.stores as f64,
        );
        let times = |upkeep: Upkeep, writes: u64| {
            let [applying, flushing, merging] = [upkeep.applying, upkeep.flushing, upkeep.merging]
                .map(|time| micros(time) * self.scale(run) / writes as f64);
            format!(
                "{:.1} us = apply {applying:.1} + flush {flushing:.1} + merge {merging:.1}",
                applying + flushing + merging
            )
        };
        if self.loading.flushes > 0 {
            println!("A loaded version: {}", times(self.loading, run.load.versions()));
        }
        let edits = run.schedule.epochs() * run.schedule.edits_an_epoch;
        println!(
            "An edit: {}; indexer {:.1} us, feeds {:.0} B ({edits} edits, {} flushes, {} merges)",
            times(self.editing, edits),
            micros(self.indexing) / edits as f64,
            self.editing.feed_bytes as f64 * self.scale(run) / edits as f64,
            self.editing.flushes,
            self.editing.merges,
        );
        self.print_steady_state(run, edits);
    }

    /// The first half of the edits is left out, since it still shows how the load was merged.
    fn print_steady_state(&self, run: &Run, edits: u64) {
        const MIN_FLUSHES: usize = 20;
        let halves = Vec::from_iter(self.histories.iter().map(|history| &history[history.len() / 2..]));
        if halves.iter().any(|half| half.len() < MIN_FLUSHES) {
            return;
        }
        let mean = |figure: &dyn Fn(&Shape, &Merged) -> f64| {
            let of_store = |half: &&[(Shape, Merged)]| {
                half.iter().map(|(shape, merged)| figure(shape, merged)).sum::<f64>() / half.len() as f64
            };
            halves.iter().map(of_store).sum::<f64>() / halves.len() as f64
        };
        let peaks = halves.iter().flat_map(|half| half.iter().map(|it| it.0.file_bytes.max(it.1.peak_bytes)).max());
        let (bytes, peak) = (mean(&|it, _| it.file_bytes as f64), peaks.sum::<u64>() as f64 / halves.len() as f64);
        let edits_a_flush = edits as f64 * self.stores as f64 / self.editing.flushes as f64;
        println!(
            "In their second half: versions merged for an edit {:.2} in lists and {:.2} in rows, bytes {:.0}; {:.1} parts for a term, {:.1} segments",
            mean(&|_, it| it.listed_versions) / edits_a_flush,
            mean(&|_, it| it.copied_versions as f64) / edits_a_flush,
            mean(&|_, it| it.written_bytes as f64) / edits_a_flush * f64::from(run.options.groups),
            mean(&|it, _| it.parts),
            mean(&|it, _| it.segments as f64),
        );
        println!(
            "A group had {:.1} MB with {:.1}% garbage, and at its peak {:.1}% more",
            bytes / 1e6,
            100.0 * mean(&|it, _| it.garbage_bytes as f64) / bytes,
            100.0 * (peak / bytes - 1.0),
        );
    }

    fn print_details(&self, run: &Run) {
        let mut dearest = Vec::from_iter(&self.searches);
        dearest.sort_by(|a, b| b.1.micros().total_cmp(&a.1.micros()));
        for (&number, cost) in dearest.into_iter().take(run.options.slowest) {
            let Work { postings_scanned, candidates_moved, rows_read, .. } = cost.work;
            let body = wire::search_body(run.market, &run.market.search(number));
            let (micros, plans) = (cost.micros(), &cost.plans);
            println!("{micros:.0} us, {postings_scanned} scanned, {candidates_moved} moved, {rows_read} rows{plans}");
            println!("    {body}");
        }
        for ((field, purpose), &bytes) in self.footprint.0.iter().filter(|&(_, &bytes)| bytes > 0) {
            let field = field.map_or("", |field| &run.index.schema.field(field).name);
            println!("{:8.1} {field} {purpose}", bytes as f64 * self.scale(run) / run.load.listings as f64);
        }
    }
}

#[derive(Default)]
struct Class<'a>(Vec<&'a Cost>);

impl Class<'_> {
    fn sum(&self, figure: impl Fn(&Cost) -> f64) -> f64 {
        self.0.iter().map(|cost| figure(cost)).sum()
    }

    fn weight(&self) -> f64 {
        self.sum(|cost| cost.share)
    }

    fn mean(&self, figure: impl Fn(&Cost) -> f64) -> f64 {
        self.sum(figure) / self.weight()
    }

    /// The share of those whose messages are known that take no more round trips, with one for the fetch.
    fn percent_within(&self, trips: u64) -> f64 {
        let within =
            |most: u64| self.sum(|cost| if cost.messages.is_some_and(|it| it / 2 < most) { cost.share } else { 0.0 });
        100.0 * within(trips) / within(u64::MAX)
    }

    /// Of the CPU of whole searches.
    fn percentiles<const N: usize>(&self, shares: [f64; N]) -> [f64; N] {
        let mut whole = Vec::from_iter(self.0.iter().map(|cost| (cost.micros() / cost.share, cost.share)));
        whole.sort_by(|a, b| a.0.total_cmp(&b.0));
        shares.map(|share| {
            let mut left = share * self.weight();
            let reached = whole.iter().find(|(_, weight)| {
                left -= weight;
                left <= 0.0
            });
            reached.map_or(0.0, |&(micros, _)| micros)
        })
    }
}

fn micros(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}

//! The document nodes of the experiment in which they verify candidates. Each has a store of records, and a dictionary.

use crate::cpu_time;
use anyhow::{Context, Result};
use bytes::Bytes;
use epochal_model::{Epoch, EpochHead, Index, IndexId, LogTime, Slot};
use epochal_platform::Host;
use epochal_search::write_record;
use epochal_source::Analysis;
use epochal_store::{ChangeWriter, Options, Snapshot, Store};
use foldhash::HashMap;
use referee::{market::Market, wire};
use std::time::Duration;

const RECORDS: IndexId = IndexId(0);
const DICTIONARY: IndexId = IndexId(1);

/// A listing's id and revision, and the seq of that version.
type Write = ((u64, u32), u64);

pub struct DocumentNode {
    number: usize,
    nodes: usize,
    store: Store,
    /// All of the dictionary that this run has used. A real node could afford only its common terms.
    numbers: HashMap<Box<[u8]>, u32>,
    was_loaded: bool,
    next_number: u32,
    /// The CPU time of making and analysing documents, and that of making and applying records.
    analysing: Duration,
    recording: Duration,
}

pub struct NodeSnapshot {
    pub records: Snapshot,
    pub dictionary: Snapshot,
}

/// Loads so many nodes unless that has been done, applies the edits, and shows them at an epoch.
pub async fn prepare(
    host: &Host,
    market: &Market,
    index: &Index,
    count: usize,
    edits: &[Write],
    epoch: Epoch,
) -> Result<Vec<NodeSnapshot>> {
    let mut nodes = Vec::new();
    for number in 0..count {
        let options = Options { searched: false, memtable_bytes: 128 << 20, memtable_age: Duration::from_secs(3600) };
        let store = Store::open(host, host.dir().subdir(&format!("documents-{number}-of-{count}"))?, options).await?;
        let terms = store.snapshot(DICTIONARY, store.applied().0)?;
        nodes.push(DocumentNode {
            number,
            nodes: count,
            numbers: HashMap::default(),
            was_loaded: store.applied().0 > Epoch(0),
            next_number: terms.parts().map(|part| part.seqs().end).max().unwrap_or(0) as u32,
            store,
            analysing: Duration::ZERO,
            recording: Duration::ZERO,
        });
    }
    if nodes.iter().any(|node| !node.was_loaded) {
        load(host, market, index, &mut nodes).await?;
    }
    let tables = || nodes.iter().flat_map(|node| node.store.usage().tables);
    let bytes = |id| tables().filter(|it| it.index == id).map(|it| it.bytes).sum::<u64>() / market.workload.listings;
    println!("{} bytes of records for each listing, and {} of dictionaries", bytes(RECORDS), bytes(DICTIONARY));

    write_all(market, index, &mut nodes, edits, false)?;
    let snapshots = nodes.iter().map(|DocumentNode { store, .. }| {
        let snapshot = |id| store.snapshot(id, epoch).ok().context("the load was cut short");
        Ok(NodeSnapshot { records: snapshot(RECORDS)?, dictionary: snapshot(DICTIONARY)? })
    });
    snapshots.collect()
}

async fn load(host: &Host, market: &Market, index: &Index, nodes: &mut [DocumentNode]) -> Result<()> {
    let began = process_cpu_time();
    let maintain = |store: Store| host.spawn(async move { panic!("{}", store.maintain().await) });
    let _maintenance: Vec<_> = nodes.iter().map(|node| maintain(node.store.clone())).collect();
    let listings = market.workload.listings;
    let writes = (0..listings).map(|id| (id, 0)).chain((0..listings).step_by(5).map(|id| (id, 1)));
    let writes: Vec<Write> = writes.zip(0..).collect();
    write_all(market, index, nodes, &writes, true)?;
    for DocumentNode { store, .. } in &*nodes {
        let epoch = store.applied().0.next();
        store.apply(&EpochHead { epoch, horizon: epoch, time: LogTime(1 << 40), ..EpochHead::default() }, &[])?;
        while store.checkpoint() < epoch {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    let each = |time: Duration| time.as_nanos() / writes.len() as u128;
    let analysing = nodes.iter().map(|node| node.analysing).sum();
    let recording = nodes.iter().map(|node| node.recording).sum();
    let rest = process_cpu_time() - began - analysing - recording;
    println!(
        "ns for each write: {} to make and analyse it, {} for its record, and {} for flushes and merges",
        each(analysing),
        each(recording),
        each(rest),
    );
    Ok(())
}

pub fn process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

/// In the same epochs as the groups get them.
fn write_all(market: &Market, index: &Index, nodes: &mut [DocumentNode], all: &[Write], settled: bool) -> Result<()> {
    let runtime = tokio::runtime::Handle::current();
    let write = |node: &mut DocumentNode| {
        let mut analyses = Vec::new();
        for writes in all.chunks(if settled { 10_000 } else { 1000 }) {
            let (last, time) = node.store.applied();
            let horizon = if settled { last.next() } else { Epoch(0) };
            let head = EpochHead { epoch: last.next(), horizon, time, ..EpochHead::default() };
            runtime.block_on(node.store.room());
            node.write(market, index, writes, &head, &mut analyses)?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = nodes.iter_mut().map(|node| scope.spawn(|| write(node))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

impl DocumentNode {
    fn write(
        &mut self,
        market: &Market,
        index: &Index,
        writes: &[Write],
        head: &EpochHead,
        analyses: &mut Vec<Analysis>,
    ) -> Result<()> {
        /// Few enough that their analyses stay in the cache, as a partition's one does.
        const BATCH: usize = 32;

        let is_mine = |((id, _), _): &&Write| usize::from(Slot::of(&id.to_string()).0) % self.nodes == self.number;
        let began = cpu_time();
        let writes: Vec<&Write> = writes.iter().filter(is_mine).collect();
        self.analysing += cpu_time() - began;
        let known = self.store.snapshot(DICTIONARY, self.store.applied().0)?;
        let mut records = ChangeWriter::default();
        let mut dictionary = ChangeWriter::default();
        let mut terms = Vec::new();
        let mut record = Vec::new();
        analyses.resize_with(BATCH, Analysis::default);

        for writes in writes.chunks(BATCH) {
            let began = cpu_time();
            let mut seqs = Vec::new();
            for &&((id, revision), seq) in writes {
                if revision > 0 {
                    records.kill(id);
                }
                if let Some(document) = wire::document(market, id, revision) {
                    analyses[seqs.len()].read(&index.schema, document.as_bytes())?;
                    seqs.push(seq);
                }
            }
            let analysed = cpu_time();
            for (seq, analysis) in seqs.into_iter().zip(&*analyses) {
                let numbered = |(term, frequency)| (self.number_of(term, &known, &mut dictionary), frequency);
                terms.clear();
                terms.extend(analysis.terms().map(numbered));
                record.clear();
                write_record(&terms, &mut record);
                records.row(seq);
                records.blob(&record);
            }
            self.analysing += analysed - began;
            self.recording += cpu_time() - analysed;
        }
        let began = cpu_time();
        let changes: [(IndexId, Bytes); 2] = [(RECORDS, records.finish()), (DICTIONARY, dictionary.finish())];
        self.store.apply(head, &changes)?;
        self.recording += cpu_time() - began;
        Ok(())
    }

    fn number_of(&mut self, term: &[u8], known: &Snapshot, dictionary: &mut ChangeWriter) -> u32 {
        if let Some(&number) = self.numbers.get(term) {
            return number;
        }
        let stored = self.was_loaded.then(|| known.find(term)).flatten();
        let number = stored.map_or(self.next_number, |row| row.seq() as u32);
        if stored.is_none() {
            self.next_number += 1;
            dictionary.row(number.into());
            dictionary.term(term, 1);
        }
        self.numbers.insert(term.into(), number);
        number
    }
}

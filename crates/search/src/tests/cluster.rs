//! Groups of three replicas that hold the same epochs in different shapes.

use super::naive::{self, Collection, Fields};
use crate::shortcut::{Shortcut, TAKEN};
use crate::{Answer, Estimates, FilterCache, Groups, Limits, Peers, Step, answer, holders, search};
use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_indexer::{Indexers, Width};
use epochal_model::{
    Account, Epoch, EpochHead, Error, FieldKind, Found, GroupId, Grouping, Hit, Index, IndexId, LogTime, Placement,
    Schema, Search, Seq, SignedWord, Term, Value,
};
use epochal_platform::Task;
use epochal_platform::sim::World;
use epochal_source::Analysis;
use epochal_store::{Options, Snapshot, Store};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How many epochs before the latest stay readable without a pin.
const WINDOW: u64 = 2;
/// A store's caches get shares of its memtables' bytes. With so many, all of them have room.
const AMPLE_BYTES: usize = 16 << 20;

pub struct Cluster {
    world: World,
    pub index: Index,
    /// Shared by the searches of all epochs.
    pub estimates: Estimates,
    pub filters: FilterCache,
    pub slack: f64,
    /// By group.
    replicas: Vec<[Store; 3]>,
    _maintenance: Vec<Task>,
    /// By epoch.
    history: Vec<Collection>,
    /// Likewise, the index as it was then.
    indexes: Vec<Index>,
    pinned: Vec<Epoch>,
    next_seq: Seq,
    /// Its seqs leap after this epoch, as in a forced promotion, so that merges make vast segments.
    pub leap: Option<Epoch>,
    /// That of the next epoch, and that by which its versions are indexed.
    version: ClusterVersion,
    indexed_by: ClusterVersion,
    /// Those of the versions that were reissued, by their seqs.
    seq_nos: BTreeMap<Seq, Seq>,
}

impl Cluster {
    /// In each group, the first replica flushes at every chance and has no room for caches. In every other group, its merges make
    /// lean segments. The second flushes when it has `memtable_bytes`. The third is like one of a large cluster: it flushes by
    /// age, which here is every epoch, and has both lean segments and caches.
    pub async fn start(world: &World, schema: Schema, groups: u16, shards: u32, memtable_bytes: usize) -> Cluster {
        let host = world.machine("node").boot();
        let mut replicas = Vec::new();
        let mut maintenance = Vec::new();
        for group in 0..groups {
            let mut open = async |memtable_bytes: usize, memtable_age: Duration| {
                let dir = host.dir().subdir(&format!("{group}-{memtable_bytes}")).unwrap();
                let options = Options { searched: true, memtable_bytes, memtable_age };
                let store = Store::open(&host, dir, options).await.unwrap();
                let maintained = store.clone();
                maintenance.push(host.spawn(async move { panic!("{}", maintained.maintain().await) }));
                store
            };
            let (never, an_epoch) = (Duration::from_secs(3600), Duration::from_millis(1));
            let all = [open(1, never).await, open(memtable_bytes, never).await, open(AMPLE_BYTES, an_epoch).await];
            for lean in [&all[2]].into_iter().chain((group % 2 == 1).then_some(&all[0])) {
                epochal_store::ByHand::new(lean.clone(), 0).spare_bytes();
            }
            replicas.push(all);
        }
        let index = Index {
            id: IndexId(3),
            name: "things".into(),
            shards,
            groups: Grouping::founding(groups),
            regrouping: None,
            schema,
            splits: Vec::new(),
            common_words: Default::default(),
            splits_hot_terms: true,
            keeps_words_together: Since(true),
        };
        Cluster {
            world: world.clone(),
            indexes: vec![index.clone()],
            index,
            estimates: Estimates::default(),
            filters: FilterCache::new(1 << 20),
            slack: crate::tuning::presumed::SLACK,
            replicas,
            _maintenance: maintenance,
            history: vec![Collection::new()],
            pinned: Vec::new(),
            next_seq: 0,
            leap: None,
            version: ClusterVersion::NEWEST,
            indexed_by: ClusterVersion::NEWEST,
            seq_nos: BTreeMap::new(),
        }
    }

    /// Applies an epoch of writes, in which `None` deletes.
    pub async fn write(&mut self, writes: impl IntoIterator<Item = (String, Option<Fields>)>, pinned: bool) {
        self.apply(writes, pinned, false).await;
    }

    /// Gives some documents new versions, in this order, that keep their `_seq_no`s.
    pub async fn reissue(&mut self, ids: impl IntoIterator<Item = String>) {
        let collection = &self.history[self.history.len() - 1];
        let again = |id| Some(Fields::clone(&collection.get(&id)?.1)).map(|fields| (id, Some(fields)));
        self.apply(Vec::from_iter(ids.into_iter().filter_map(again)), false, true).await;
    }

    async fn apply(
        &mut self,
        writes: impl IntoIterator<Item = (String, Option<Fields>)>,
        pinned: bool,
        reissues: bool,
    ) {
        let mut collection = self.history[self.history.len() - 1].clone();
        let start = if self.indexed_by < ClusterVersion::V8 { Indexers::plain } else { Indexers::new };
        let mut indexer = start(&self.index).for_version(self.indexed_by);
        let mut before = Analysis::default();
        let mut after = Analysis::default();
        for (id, fields) in writes {
            let old = collection.remove(&id).map(|(seq, old)| (seq, self.source(&old)));
            let schema = &self.index.schema;
            let new = fields.as_ref().map(|fields| self.source(fields));
            new.iter().for_each(|new| after.read(schema, new).unwrap());
            match (old, new) {
                (Some((seq, old)), Some(new)) => {
                    before.read_again(schema, schema.extent(), &old, Some((&new, &after))).unwrap();
                    indexer.replace(&id, (seq, &before), (self.next_seq, &after), Width::Usual);
                    if reissues {
                        let seq_no = self.seq_nos.get(&seq).copied().unwrap_or(seq);
                        self.seq_nos.insert(self.next_seq, seq_no);
                        indexer.keep_seq_no(seq_no);
                    }
                }
                (Some((seq, old)), None) => {
                    before.read(schema, &old).unwrap();
                    indexer.remove(seq, &id, &before);
                }
                (None, Some(_)) => indexer.add(self.next_seq, &id, &after, Width::Usual),
                (None, None) => {}
            }
            collection.extend(fields.map(|fields| (id, (self.next_seq, Arc::new(fields)))));
            self.next_seq += 1 + self.world.below(8) / 7;
        }

        let epoch = Epoch(self.history.len() as u64);
        let horizon = Epoch(epoch.0.saturating_sub(WINDOW));
        let cluster_version = Since(self.version);
        let head =
            EpochHead { epoch, cluster_version, time: LogTime(epoch.0), horizon, pinned, ..EpochHead::default() };
        let mut changes = BTreeMap::from_iter(indexer.finish());
        for (replicas, group) in self.replicas.iter().zip(self.index.groups.ids()) {
            let changes = Vec::from_iter(changes.remove(&group).map(|changes| (self.index.id, changes)));
            replicas.iter().for_each(|store| store.apply(&head, &changes).unwrap());
        }
        self.next_seq += if self.leap == Some(epoch) { 1 << 36 } else { 0 };
        self.history.push(collection);
        self.indexes.push(self.index.clone());
        self.pinned.extend(pinned.then_some(epoch));
        // Simulated time, in which the replicas get some way with their flushes and merges.
        tokio::time::sleep(Duration::from_millis(self.world.below(2000))).await;
    }

    /// Holds from the next epoch on. Before version 8, no list is covering.
    pub fn set_version(&mut self, version: ClusterVersion) {
        self.version = version;
        self.indexed_by = version;
    }

    /// Called before each of some epochs, it leads to lists of every kind: old ones, covering ones, those that are merged
    /// from both, and covering ones of whose postings some are unknown.
    pub fn vary_lists(&mut self) {
        let is_old = match self.latest() {
            Epoch(0) => self.world.below(2) == 0,
            _ => self.version == ClusterVersion::V7 && self.world.below(5) > 0,
        };
        self.set_version(if is_old { ClusterVersion::V7 } else { ClusterVersion::NEWEST });
        if self.world.below(6) == 0 {
            self.indexed_by = ClusterVersion::V7;
        }
    }

    /// Shares a term out over these shards, from the next epoch on.
    pub fn place(&mut self, term: &Term, pieces: Vec<u32>) {
        self.index.edit_split(term, |split| split.place(Placement { from: self.next_seq, pieces }));
    }

    /// Gives a term a mark, from the next epoch on.
    pub fn mark(&mut self, term: &Term) {
        self.index.mark_filter(term, self.next_seq);
    }

    /// Makes just these words common, from the next epoch on.
    pub fn set_common_words<'a>(&mut self, words: impl Iterator<Item = &'a Term>) {
        let words = words.map(|term| SignedWord::new(term.as_bytes()).hash()).collect();
        Arc::make_mut(&mut self.index.common_words).replace(self.next_seq, words);
    }

    /// Writes the documents that a term's old placements hold anew, and then forgets those placements.
    pub async fn settle(&mut self, term: &Term) {
        let Some(below) = self.index.split(term).map(|split| split.newest().from) else { return };
        let wire = self.wire(Limits::NORMAL, self.latest());
        let index = self.indexes.last().unwrap();
        let holders = holders(&wire, &self.estimates, index, term, below, usize::MAX).await.unwrap();
        let seqs: BTreeSet<Seq> = holders.iter().map(|hit| hit.seq).collect();
        let held = self.history.last().unwrap().iter().filter(|(_, (seq, _))| seqs.contains(seq));
        self.reissue(Vec::from_iter(held.map(|(id, _)| id.clone()))).await;
        self.index.edit_split(term, |split| split.settle(below));
    }

    pub fn latest(&self) -> Epoch {
        Epoch(self.history.len() as u64 - 1)
    }

    pub fn readable_epochs(&self) -> Vec<Epoch> {
        let Epoch(latest) = self.latest();
        (latest.saturating_sub(WINDOW)..=latest).map(Epoch).chain(self.pinned.iter().copied()).collect()
    }

    /// One replica of a group, at random.
    pub fn snapshot(&self, group: GroupId, epoch: Epoch) -> Snapshot {
        let store = &self.replicas[usize::from(group.0) % self.replicas.len()][self.world.below(3) as usize];
        store.snapshot(self.index.id, epoch).unwrap_or_else(|_| panic!("epoch {epoch} should be readable"))
    }

    pub fn expected(&self, epoch: Epoch, search: &Search) -> Found {
        naive::search(&self.index.schema, &self.history[epoch.0 as usize], &self.seq_nos, search)
    }

    pub fn wire(&self, limits: Limits, epoch: Epoch) -> Wire<'_> {
        Wire {
            cluster: self,
            limits,
            epoch,
            traffic: Mutex::default(),
            version: self.version,
            on_gateway: Account::unlimited(),
            on_replicas: Account::unlimited(),
        }
    }

    pub async fn search(&self, limits: Limits, epoch: Epoch, wanted: &Search) -> (Result<Found, Error>, Traffic) {
        self.search_by(self.version, limits, epoch, wanted).await
    }

    /// With only the steps that a cluster of some version has.
    pub async fn search_by(
        &self,
        version: ClusterVersion,
        limits: Limits,
        epoch: Epoch,
        wanted: &Search,
    ) -> (Result<Found, Error>, Traffic) {
        let wire = Wire { version, ..self.wire(limits, epoch) };
        TAKEN.take();
        let found = sendable(search(&wire, &self.estimates, &self.indexes[epoch.0 as usize], wanted)).await;
        (found, Traffic { shortcuts: TAKEN.take(), ..wire.traffic.into_inner() })
    }

    /// The words near a typo, each with its edits and its holders, and whether any dictionary was walked for them.
    pub async fn spellings_by(
        &self,
        version: ClusterVersion,
        limits: Limits,
        epoch: Epoch,
        typo: &epochal_model::Fuzzy,
    ) -> (Vec<(String, usize, u64)>, bool) {
        let wire = Wire { version, ..self.wire(limits, epoch) };
        let found = crate::spellings(&wire, &self.estimates, &self.indexes[epoch.0 as usize], typo).await.unwrap();
        let steps = wire.traffic.into_inner().steps;
        let has_walked = steps.iter().any(|(_, Step(it))| matches!(it, crate::step::Request::Expand(_)));
        (found.into_iter().map(|it| (it.word, it.edits, it.holders)).collect(), has_walked)
    }

    /// Checks a search against the naive evaluator.
    pub async fn check(&self, limits: Limits, epoch: Epoch, search: &Search) -> (Found, Traffic) {
        let expected = self.expected(epoch, search);
        let traffic = self.check_against(&expected, limits, epoch, search).await;
        (expected, traffic)
    }

    pub async fn check_against(&self, expected: &Found, limits: Limits, epoch: Epoch, search: &Search) -> Traffic {
        let (found, traffic) = self.search(limits, epoch, search).await;
        assert_eq!(found.as_ref(), Ok(expected), "at epoch {epoch}, {limits:?}, {search:?}, {:?}", self.index);
        traffic
    }

    fn source(&self, fields: &Fields) -> Vec<u8> {
        let schema = &self.index.schema;
        let mut document = self.object(fields, "");
        if let Some(path) = schema.nested.first() {
            let objects = fields.chunks(schema.fields.len()).skip(1);
            document.insert(path.clone(), objects.map(|it| self.object(it, &format!("{path}."))).collect());
        }
        serde_json::to_vec(&document).unwrap()
    }

    fn object(&self, fields: &[Vec<Value>], prefix: &str) -> serde_json::Map<String, serde_json::Value> {
        let mut object = serde_json::Map::new();
        for (field, values) in self.index.schema.fields.iter().zip(fields).filter(|(_, values)| !values.is_empty()) {
            let values = values.iter().map(|value| match value {
                Value::Number(number) => serde_json::Value::from(*number),
                Value::Keyword(word) => word.as_str().into(),
            });
            let value = match field.kind {
                FieldKind::Text => values.map(|word| format!("{} ", word.as_str().unwrap())).collect::<String>().into(),
                _ => values.collect(),
            };
            object.insert(field.path[prefix.len()..].into(), value);
        }
        object
    }
}

/// What a search sent.
#[derive(Debug, Default)]
pub struct Traffic {
    pub steps: Vec<(GroupId, Step)>,
    /// Candidates that left a group for another.
    pub moved: usize,
    /// Postings that no bounds of blocks could skip.
    pub scanned: usize,
    /// The most round trips in a row that any of the gateway's steps took.
    pub trips_of_a_step: u32,
    /// Documents that were read for phrases.
    pub read: usize,
    /// How often the gateway let other work run.
    pub pauses: usize,
    /// Those that it took.
    pub shortcuts: BTreeSet<Shortcut>,
}

pub struct Wire<'a> {
    cluster: &'a Cluster,
    limits: Limits,
    epoch: Epoch,
    traffic: Mutex<Traffic>,
    version: ClusterVersion,
    pub on_gateway: Account,
    pub on_replicas: Account,
}

impl Wire<'_> {
    pub fn call(&self, group: GroupId, step: Step) -> BoxFuture<'_, Result<Answer, Error>> {
        Box::pin(async move {
            // Answers come in any order.
            for _ in 0..self.cluster.world.below(3) {
                tokio::task::yield_now().await;
            }
            let answer = answer(&self.cluster.snapshot(group, self.epoch), group, &sent(&step), self).await?;
            self.traffic.lock().steps.push((group, step));
            Ok(sent(&answer))
        })
    }
}

impl Peers for Wire<'_> {
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send {
        self.call(group, step)
    }

    fn account(&self) -> &Account {
        &self.on_replicas
    }

    fn index(&self) -> IndexId {
        self.cluster.index.id
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.version
    }

    fn filters(&self) -> &FilterCache {
        &self.cluster.filters
    }

    async fn pause(&self) {}
}

impl Groups for Wire<'_> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let answer = self.call(group, step).await?;
        let mut traffic = self.traffic.lock();
        traffic.trips_of_a_step = traffic.trips_of_a_step.max(answer.round_trips());
        traffic.moved += answer.candidates_moved() as usize;
        traffic.scanned += answer.postings_scanned() as usize;
        Ok(answer)
    }

    fn account(&self) -> &Account {
        &self.on_gateway
    }

    async fn give_way(&self) -> Result<(), Error> {
        self.traffic.lock().pauses += 1;
        Ok(())
    }

    fn slack(&self) -> f64 {
        self.cluster.slack
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.version
    }

    fn limits(&self) -> Limits {
        self.limits
    }

    async fn sources(&self, hits: &[Hit], _: &[String], _: usize) -> Result<Vec<(Epoch, Bytes)>, Error> {
        let versions: BTreeMap<_, _> = self.cluster.history[self.epoch.0 as usize].values().cloned().collect();
        self.traffic.lock().read += hits.len();
        Ok(hits.iter().map(|hit| (self.epoch, self.cluster.source(&versions[&hit.seq]).into())).collect())
    }
}

/// A gateway runs searches on any of its threads.
fn sendable<F: Future + Send>(future: F) -> F {
    future
}

fn sent<T: Serialize + DeserializeOwned>(message: &T) -> T {
    epochal_compat::decode(&epochal_compat::encode(message)).unwrap()
}

//! How many postings this gateway's searches have read, by term and by shard.

use epochal_heat::{Counter, Sample, keywords_without_columns};
use epochal_model::{GroupId, Index, IndexId, Query, Term};
use epochal_platform::{requests, rpc::Rpc};
use epochal_routes::{Phase, Timing};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

requests! {
    410 => TakeWork -> Vec<(IndexId, Sample)>,
    411 => ReadWork -> Vec<(IndexId, Vec<u64>)>,
}

/// Asks for what has been read since this was last asked.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeWork;

/// Asks what has been read from each shard since the gateway started.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadWork;

/// It is only statistics, so when more indexes than this have been searched, the oldest is forgotten.
const MAX_INDEXES: usize = 64;

/// A step that waits longer for a core, and longer than it then runs, shows that its group is busy.
const DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Work(Mutex<BTreeMap<IndexId, IndexWork>>);

#[derive(Default)]
struct IndexWork {
    by_shard: Vec<u64>,
    recent: Counter,
}

impl Work {
    pub fn start(rpc: &Rpc) -> Arc<Work> {
        let work = Arc::new(Work::default());
        rpc.serve_with(&work, |work, TakeWork| async move {
            work.0.lock().iter_mut().map(|(&id, it)| (id, std::mem::take(&mut it.recent).finish())).collect()
        });
        rpc.serve_with(&work, |work, ReadWork| async move {
            work.0.lock().iter().map(|(&id, it)| (id, it.by_shard.clone())).collect()
        });
        work
    }

    /// Takes note of whether a step that has ended was kept waiting.
    pub fn note_step(&self, index: &Index, group: GroupId, timing: &Timing) {
        if timing.of(Phase::ReplicaQueue) > DELAY.max(timing.of(Phase::Working)) {
            self.0.lock().entry(index.id).and_modify(|work| work.recent.delay(group));
        }
    }

    pub fn note_filters(&self, index: &Index, query: &Query) {
        keywords_without_columns(index, query, &mut |term| {
            self.0.lock().entry(index.id).and_modify(|work| work.recent.filter(term));
        });
    }

    pub fn count(&self, index: &Index, group: GroupId, term: &Term, postings: u64) {
        let mut indexes = self.0.lock();
        if indexes.len() >= MAX_INDEXES && !indexes.contains_key(&index.id) {
            indexes.pop_first();
        }
        let IndexWork { by_shard, recent } = indexes.entry(index.id).or_default();
        by_shard.resize(index.shards as usize, 0);
        let in_group = |shard: &u32| index.group_of_shard(*shard) == group;
        let mut share_among = |shards: &[u32]| {
            shards.iter().for_each(|&shard| by_shard[shard as usize] += postings / shards.len() as u64);
        };
        match index.split(term) {
            _ if *term == Term::every_document() => {
                return share_among(&Vec::from_iter((0..index.shards).filter(in_group)));
            }
            Some(split) => share_among(&Vec::from_iter(split.shards().filter(in_group))),
            None => share_among(&[index.shard_of(term.as_bytes())]),
        }
        recent.event();
        recent.add(index, term.as_bytes(), postings);
    }
}

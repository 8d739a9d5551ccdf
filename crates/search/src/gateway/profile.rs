//! What a search cost, seen from the steps that it sends. A search that is not watched pays nothing for this.

use super::Groups;
use crate::step::{Answer, Request, Step};
use bytes::Bytes;
use epochal_model::{Error, GroupId, Hit, Index, Term};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// The work of some searches. A step that is sent to a second replica counts once.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    /// For each shard whose terms were read, by how many steps.
    pub shards: BTreeMap<u32, u64>,
    /// Requests to groups.
    pub steps: u64,
    /// Candidates that left one group for another.
    pub postings_moved: u64,
    /// Documents that were read to check a phrase.
    pub documents_checked: u64,
}

/// Groups that keep a [`Profile`]. They escort every journey, so as to see its steps.
pub struct Watched<'a, G> {
    /// Those that do the work.
    pub groups: G,
    /// What is searched.
    pub index: &'a Index,
    /// What is added to.
    pub profile: &'a Mutex<Profile>,
}

impl<G> Watched<'_, G> {
    fn shards(&self, group: GroupId, Step(request): &Step) -> BTreeSet<u32> {
        let index = self.index;
        let all = || (0..index.shards).filter(|&shard| index.group_of_shard(shard) == group).collect();
        let terms = || request.lists().iter().flat_map(|list| &list.terms);
        if matches!(request, Request::Expand { .. }) || terms().any(|term| *term == Term::every_document()) {
            return all();
        }
        let shards_of = |term: &Term| match index.split(term) {
            Some(split) => split.shards().filter(|&shard| index.group_of_shard(shard) == group).collect(),
            None => vec![index.shard_of(term.as_bytes())],
        };
        terms().flat_map(shards_of).collect()
    }
}

impl<G: Groups> Groups for Watched<'_, G> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let shards = self.shards(group, &step);
        let answer = self.groups.ask(group, step).await?;
        let mut profile = self.profile.lock();
        profile.steps += 1;
        shards.into_iter().for_each(|shard| *profile.shards.entry(shard).or_default() += 1);
        profile.postings_moved += answer.0.postings_moved() as u64;
        Ok(answer)
    }

    async fn sources(&self, hits: &[Hit], path: &str) -> Result<Vec<Bytes>, Error> {
        self.profile.lock().documents_checked += hits.len() as u64;
        self.groups.sources(hits, path).await
    }

    fn count_work(&self, group: GroupId, term: &Term, postings: u64) {
        self.groups.count_work(group, term, postings);
    }
}

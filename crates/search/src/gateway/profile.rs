//! What a search cost, seen from the steps that it sends. A search that is not watched pays nothing for this.

use super::Groups;
use crate::Limits;
use crate::step::{Answer, Reply, Step};
use bytes::Bytes;
use epochal_model::{Account, Epoch, Error, GroupId, Hit, Index, Term};
use epochal_model::{FieldId, SearchScript, Target};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The work of some searches. A step that is sent to a second replica counts once.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    /// Each plan that was run, in words.
    pub plans: Vec<String>,
    /// For each shard whose terms were read, how many of the gateway's steps led there.
    pub shards: BTreeMap<u32, u64>,
    /// Requests to groups, from the gateway and from each other.
    pub steps: u64,
    /// The most rounds of probes or ranges that one pass took.
    pub rounds: u32,
    /// Postings that could not be skipped by the bounds of their blocks.
    pub postings_scanned: u64,
    /// Candidates that left one group for another.
    pub postings_moved: u64,
    /// Documents that were read to check a phrase or a wide prefix.
    pub documents_checked: u64,
}

/// Groups that keep a [`Profile`].
pub struct Watched<'a, G> {
    /// Those that do the work.
    pub groups: G,
    /// What is searched.
    pub index: &'a Index,
    /// What is added to.
    pub profile: &'a Mutex<Profile>,
}

impl<G> Watched<'_, G> {
    fn shards<'t>(&self, group: GroupId, terms: impl Iterator<Item = &'t Term>) -> Vec<u32> {
        let index = self.index;
        let shards_of = |term: &Term| match index.split(term) {
            _ if *term == Term::every_document() => (0..index.shards).collect(),
            Some(split) => split.shards().collect(),
            None => vec![index.shard_of(term.as_bytes())],
        };
        terms.flat_map(shards_of).filter(|&shard| index.group_of_shard(shard) == group).collect()
    }
}

impl<G: Groups> Groups for Watched<'_, G> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let answer = self.groups.ask(group, step.clone()).await?;
        let mut profile = self.profile.lock();
        profile.steps += 1;
        let mut shards = BTreeSet::from_iter(match step.0 {
            _ if step.is_for_every_group() => self.shards(group, [&Term::every_document()].into_iter()),
            _ => self.shards(group, step.0.terms()),
        });
        if let (Some(pass), Reply::Passed(results)) = (step.0.pass(), &answer.0) {
            for &(id, at, _) in &results.cost.work {
                shards.extend(self.shards(at, pass.lists.iter().filter(|list| list.id == id).flat_map(|it| &it.terms)));
            }
            profile.steps += u64::from(results.cost.steps);
            profile.rounds = profile.rounds.max(results.cost.rounds);
            profile.postings_scanned += results.cost.postings_scanned;
            profile.postings_moved += results.cost.candidates_moved;
        }
        shards.into_iter().for_each(|shard| *profile.shards.entry(shard).or_default() += 1);
        Ok(answer)
    }

    async fn codebook(&self, field: FieldId) -> Result<Arc<epochal_vectors::Codebook>, Error> {
        self.groups.codebook(field).await
    }

    async fn closeness(&self, hits: &[Hit], target: &Arc<Target>) -> Result<Vec<Option<f64>>, Error> {
        self.profile.lock().documents_checked += hits.len() as u64;
        self.groups.closeness(hits, target).await
    }

    async fn run_script(
        &self,
        script: &Arc<SearchScript>,
        hits: (&[Hit], &[f64]),
        passes_over_failures: bool,
    ) -> Result<Vec<Option<f64>>, Error> {
        self.profile.lock().documents_checked += hits.0.len() as u64;
        self.groups.run_script(script, hits, passes_over_failures).await
    }

    async fn sources(&self, hits: &[Hit], paths: &[String], max_bytes: usize) -> Result<Vec<(Epoch, Bytes)>, Error> {
        self.profile.lock().documents_checked += hits.len() as u64;
        self.groups.sources(hits, paths, max_bytes).await
    }

    fn account(&self) -> &Account {
        self.groups.account()
    }

    async fn give_way(&self) -> Result<(), Error> {
        self.groups.give_way().await
    }

    fn cluster_version(&self) -> epochal_compat::ClusterVersion {
        self.groups.cluster_version()
    }

    fn version_of_filings(&self) -> epochal_compat::ClusterVersion {
        self.groups.version_of_filings()
    }

    fn hides_documents(&self) -> bool {
        self.groups.hides_documents()
    }

    fn bounds(&self) -> &[epochal_model::Query] {
        self.groups.bounds()
    }

    fn pooled_statistics(&self) -> Option<&super::PooledStatistics> {
        self.groups.pooled_statistics()
    }

    fn limits(&self) -> Limits {
        self.groups.limits()
    }

    fn note_plan(&self, plan: &dyn std::fmt::Display) {
        self.profile.lock().plans.push(plan.to_string());
        self.groups.note_plan(plan);
    }

    fn count_work(&self, group: GroupId, term: &Term, rows: u64) {
        self.groups.count_work(group, term, rows);
    }
}

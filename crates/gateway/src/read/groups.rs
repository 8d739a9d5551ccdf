//! How the `search` crate, which does no I/O, reaches the groups of one index.

use super::scripts::Scoring;
use super::{Attempt, Reader};
use crate::read::metering::Replies;
use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{
    Account, Epoch, Error, ErrorKind, FieldId, GroupId, Hit, Index, Query, Search, SearchScript, SourceFilter, Target,
    Term,
};
use epochal_routes::messages::{Insistence, Origin, RunStep, StepReply};
use epochal_routes::{Hedge, Phase};
use epochal_search::{Answer, Groups, Limits, PooledStatistics, Step, has_vectors};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::Instant;

pub(super) struct IndexAtEpoch<'a> {
    reader: &'a Reader,
    index: &'a Index,
    /// For the search's working memory.
    account: Account,
    replies: Replies,
    origin: Origin,
    bounds: &'a [Query],
}

impl<'a> IndexAtEpoch<'a> {
    pub fn new(reader: &'a Reader, index: &'a Index, search: Option<&Search>) -> IndexAtEpoch<'a> {
        let (account, origin) = (reader.account(), reader.origin(index, search));
        if reader.has_key_with_filter() {
            // What a search is charged depends on the terms of hidden documents too.
            account.blur_limit(reader.gateway.host.random());
        }
        IndexAtEpoch { reader, index, account: account.part(), replies: Replies::new(account), origin, bounds: &[] }
    }

    /// Takes what [`Reader::filters_for`] has given. If they still have vectors, the client's query has none, and needs no bounds.
    pub fn bounded_by(self, filters: &'a [Query]) -> IndexAtEpoch<'a> {
        IndexAtEpoch { bounds: if filters.iter().any(has_vectors) { &[] } else { filters }, ..self }
    }
}

impl Groups for IndexAtEpoch<'_> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let Attempt { turn, timeline, .. } = &*self.reader.attempt;
        let mut effort = step.effort();
        let mut request = RunStep {
            group,
            index: self.index.id,
            epoch: self.reader.epoch,
            step,
            time_left: Duration::ZERO,
            is_long: false,
            insistence: Insistence::UnlessOverloaded,
            silent_nodes: self.reader.gateway.routes.silent_nodes(),
            origin: Since(self.origin),
            is_range: Since(false),
        };
        loop {
            let mark = timeline.begin_step();
            let began = Instant::now();
            let long_step = turn.step(effort).await?;
            let is_long = long_step.is_some();
            request.is_long = is_long;
            request.time_left = self.reader.deadline().left();
            request.insistence = Insistence::UnlessOverloaded;
            let hedge = match request.step.is_pass() {
                _ if is_long => Hedge::IfSilent,
                true => Hedge::SoonIfCheap,
                false => Hedge::Soon,
            };
            self.reader.attempt.needs.groups.store(true, Relaxed);
            let reply = timeline.beside_others(self.reader.gateway.routes.run_step(&mut request, hedge)).await;
            let StepReply { answer, timing, work } = reply.ok_or_else(|| self.reader.outlive())?;
            timeline.add_work(work);
            self.reader.gateway.work.note_step(self.index, group, &timing);
            let timing = if is_long { timing.fill(Phase::GatewayQueue, began.elapsed()) } else { timing };
            timeline.extend(mark, timing, answer.as_ref().map_or(1, Answer::round_trips));
            match answer {
                // It has more buckets or hits than a short step may.
                Err(error) if error.kind == ErrorKind::OverBudget && !is_long => effort = u32::MAX,
                Err(error) if error.kind == ErrorKind::Overloaded => {
                    turn.note_refusal(self.reader.gateway.routes.are_most_refusing(self.index.groups));
                    return Err(error);
                }
                answer => return self.replies.admit(answer?),
            }
        }
    }

    fn note_plan(&self, plan: &dyn std::fmt::Display) {
        self.reader.attempt.timeline.note_plan(plan);
    }

    fn account(&self) -> &Account {
        &self.account
    }

    async fn give_way(&self) -> Result<(), Error> {
        self.reader.give_way(1).await
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.reader.cluster_version()
    }

    fn version_of_filings(&self) -> ClusterVersion {
        self.reader.own_version()
    }

    fn hides_documents(&self) -> bool {
        self.reader.has_key_with_filter()
    }

    fn bounds(&self) -> &[Query] {
        self.bounds
    }

    fn pooled_statistics(&self) -> Option<&PooledStatistics> {
        self.reader.pooled.as_deref()
    }

    fn limits(&self) -> Limits {
        Limits::NORMAL.map(|usual| self.reader.gateway.host.limit(usual))
    }

    fn count_work(&self, group: GroupId, term: &Term, postings: u64) {
        self.reader.gateway.work.count(self.index, group, term, postings);
    }

    async fn codebook(&self, field: FieldId) -> Result<Arc<epochal_vectors::Codebook>, Error> {
        Ok(self.reader.edition(self.index, field).await?.codebook.clone())
    }

    async fn closeness(&self, hits: &[Hit], target: &Arc<Target>) -> Result<Vec<Option<f64>>, Error> {
        self.reader.compare_vectors(self.index, hits, target).await
    }

    async fn run_script(
        &self,
        script: &Arc<SearchScript>,
        (hits, scores): (&[Hit], &[f64]),
        passes_over_failures: bool,
    ) -> Result<Vec<Option<f64>>, Error> {
        Scoring { reader: self.reader, index: self.index, script, passes_over_failures }.run(hits, scores).await
    }

    async fn sources(&self, hits: &[Hit], paths: &[String], max_bytes: usize) -> Result<Vec<(Epoch, Bytes)>, Error> {
        let filter = SourceFilter::Paths { includes: paths.to_vec(), excludes: Vec::new() };
        // From here on, the search is charged for them.
        let part = self.reader.account().part_up_to(max_bytes);
        let documents = self.reader.fetch_for(&part, self.index, hits, &filter).await?;
        Ok(documents.into_iter().map(|document| (document.epoch, document.source.unwrap_or_default())).collect())
    }
}

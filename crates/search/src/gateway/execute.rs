//! Runs a plan's passes, and merges their results. The order in which those come makes no difference.

use super::compile::Compiled;
use super::plan::{Overlap, Plan, depth_of};
use super::presumed::{Measurements, Presumed};
use super::{Groups, Searcher};
use crate::buckets::Buckets;
use crate::facts;
use crate::limits::share_of_limit;
use crate::order::TopHits;
use crate::score::Score;
use crate::shortcut::Shortcut;
use crate::step::{ListStatistics, Pass, PassResults, Reply, Request, unexpected};
use epochal_model::{Account, Error, Found, GroupId, Search, Seq, Total};
use futures::future::{try_join, try_join_all};
use std::ops::Range;

/// Merging makes a copy, in a buffer that grows by doubling.
pub const COPIES_IN_A_MERGE: usize = 3;
/// Each reply is merged with all the buckets so far, and so many take about a millisecond.
pub const BYTES_OF_A_LONG_MERGE: usize = 256 << 10;

pub enum Outcome {
    Found(Found),
    /// The driver was longer than was thought.
    Declined(Vec<ListStatistics>),
    /// Weights were presumed, and the search must be planned again with what has been found out. It says whether the passes ran.
    Measured(Box<Compiled>, bool),
}

impl<G: Groups> Searcher<'_, G> {
    pub(super) async fn execute(&self, plan: &Plan<'_>) -> Result<Outcome, Error> {
        // A hash deals a list's postings out evenly, so each of its pieces need count only its share.
        let pieces =
            plan.drivers.iter().map(|&driver| plan.query.list(driver).place.groups().len() as u64).sum::<u64>();
        if plan.overlap == Overlap::Impossible && pieces > 1 && plan.search.aggregations.is_empty() {
            Shortcut::SharesOfTheCount.note();
            let limit = share_of_limit(plan.count_limit, pieces);
            if let Some(outcome) = self.execute_counting_to(plan, limit).await? {
                return Ok(outcome);
            }
        }
        Ok(self.execute_counting_to(plan, plan.count_limit).await?.expect("no pass stops short of the plan's limit"))
    }

    /// `None` if some pass reached its limit, and all together did not reach the plan's.
    async fn execute_counting_to(&self, plan: &Plan<'_>, limit: u64) -> Result<Option<Outcome>, Error> {
        let mut progress =
            Progress { merged: Merged::new(plan), limit, is_cut_short: false, account: self.groups.account().part() };
        let mut stages = plan.stages().into_iter();
        let (weighed, later_plan);
        let mut plan = plan;
        if let Some(presumed) = &plan.presumed {
            let passes = progress.passes(plan, stages.next().unwrap_or_default())?;
            weighed = match Box::pin(self.run_presuming(plan, presumed, passes, &mut progress)).await? {
                Ok(weighed) => weighed,
                Err(outcome) => return Ok(Some(outcome)),
            };
            if stages.len() > 0 {
                later_plan = plan.for_weighed(&weighed);
                plan = &later_plan;
            }
        }
        for drivers in stages {
            let passes = progress.passes(plan, drivers)?;
            for (group, reply) in self.send_all(passes, &progress.account).await? {
                match reply {
                    Reply::Passed(results) => self.take(plan, group, *results, &mut progress).await?,
                    Reply::Declined(statistics) => return Ok(Some(Outcome::Declined(statistics))),
                    _ => return Err(unexpected(group)),
                }
            }
        }
        let Progress { mut merged, is_cut_short, .. } = progress;
        let is_short = limit < plan.count_limit && is_cut_short && merged.count() < plan.count_limit;
        Ok((!is_short).then(|| Outcome::Found(merged.finish(plan))))
    }

    /// Runs the first stage beside the steps for its statistics. Gives the query with its true weights, unless the plan has failed.
    async fn run_presuming(
        &self,
        plan: &Plan<'_>,
        presumed: &Presumed,
        passes: Vec<(GroupId, Pass)>,
        progress: &mut Progress<'_>,
    ) -> Result<Result<Compiled, Outcome>, Error> {
        Shortcut::PresumedWeights.note();
        let scores = Vec::from_iter(passes.iter().map(|(_, pass)| pass.score.clone()));
        let asking =
            self.ask_for_statistics(plan.query, plan.query.left_to_measure(&passes), facts::fields(&plan.query.score));
        // A pass that this node has a replica for runs on the spot, so the questions leave first.
        let ((lists, totals), replies) = try_join(asking, self.send_all(passes, &progress.account)).await?;

        let (mut measured, mut all, mut has_run) = (Measurements::default(), Vec::new(), true);
        measured.add(&lists, &totals);
        for (group, reply) in replies {
            match reply {
                Reply::Passed(results) => {
                    measured.add(&results.statistics, &results.facts.0.totals);
                    all.push((group, results));
                }
                Reply::Declined(statistics) => {
                    measured.add(&statistics, &[]);
                    has_run = false;
                }
                _ => return Err(unexpected(group)),
            }
        }
        let weighed = self.weighed_by(plan.query, &measured)?;
        let is_right = |((group, results), score): (&(GroupId, Box<PassResults>), &Score)| {
            let has_every_match = results.hits.len() < plan.depth();
            !results.facts.0.are_lacking && (has_every_match || presumed.holds((*group, score), &weighed, &measured))
        };
        if !(has_run && measured.suffice(&weighed, &plan.query.score) && all.iter().zip(&scores).all(is_right)) {
            Shortcut::Misweighed.note_if(|| has_run);
            return Ok(Err(Outcome::Measured(weighed.into(), has_run)));
        }
        for ((group, mut results), score) in all.into_iter().zip(scores) {
            measured.rescore(&weighed, (group, score), &mut results)?;
            self.take(plan, group, *results, progress).await?;
        }
        Ok(Ok(weighed))
    }

    async fn take(
        &self,
        plan: &Plan<'_>,
        group: GroupId,
        results: PassResults,
        progress: &mut Progress<'_>,
    ) -> Result<(), Error> {
        progress.is_cut_short |= results.count >= progress.limit;
        self.take_note(plan, group, &results)?;
        progress.merged.add(results)?;
        if progress.merged.bytes_of_buckets() > BYTES_OF_A_LONG_MERGE {
            Box::pin(self.groups.give_way()).await?;
        }
        Ok(())
    }

    async fn send_all(&self, passes: Vec<(GroupId, Pass)>, account: &Account) -> Result<Vec<(GroupId, Reply)>, Error> {
        try_join_all(Vec::from_iter(passes.into_iter().map(|(group, pass)| self.send(group, pass, account)))).await
    }

    /// The reply is charged for until it has been merged.
    async fn send(&self, group: GroupId, pass: Pass, account: &Account) -> Result<(GroupId, Reply), Error> {
        let reply = self.ask(group, Request::Pass(Box::new(pass))).await?;
        account.charge(reply.bytes().saturating_mul(COPIES_IN_A_MERGE))?;
        Ok((group, reply))
    }

    fn take_note(&self, plan: &Plan<'_>, group: GroupId, results: &PassResults) -> Result<(), Error> {
        for &(list, at, work) in &results.cost.work {
            let terms = &plan.query.lists.get(list.0 as usize).ok_or_else(|| unexpected(group))?.terms;
            // Terms share a list only if they are thought to be rare.
            if let [term] = &terms[..] {
                self.groups.count_work(at, term, work);
            }
        }
        self.remember(plan.query, &results.statistics)
    }
}

/// How far a plan has come.
struct Progress<'a> {
    merged: Merged<'a>,
    /// How far each pass counts, and whether any has got so far.
    limit: u64,
    is_cut_short: bool,
    account: Account,
}

impl Progress<'_> {
    /// Those of the next stage, each with its group.
    fn passes(&mut self, plan: &Plan<'_>, drivers: Range<usize>) -> Result<Vec<(GroupId, Pass)>, Error> {
        self.account.resize(COPIES_IN_A_MERGE * self.merged.bytes())?;
        if self.merged.count() >= plan.count_limit {
            self.limit = 0;
        }
        let threshold = self.merged.hits.last();
        let mut passes = Vec::new();
        for pass in drivers.filter_map(|it| plan.pass(it, self.limit, threshold)) {
            let groups = plan.query.list(pass.driver).place.groups();
            // All of a stage's passes are made at once, and those of a long search then wait for their turns.
            self.account.charge(groups.len() * pass.bytes())?;
            passes.extend(groups.iter().copied().zip(std::iter::repeat_n(pass, groups.len())));
        }
        Ok(passes)
    }
}

/// The results of the passes so far.
pub struct Merged<'a> {
    overlap: Overlap,
    /// The sum of the passes' counts, or the highest if they overlap.
    count: u64,
    named: Vec<Seq>,
    pub hits: TopHits<'a>,
    max_score: Option<f32>,
    buckets: Vec<Buckets>,
}

impl<'a> Merged<'a> {
    fn new(plan: &Plan<'a>) -> Merged<'a> {
        Merged::of(plan.search, plan.overlap)
    }

    pub fn of(search: &'a Search, overlap: Overlap) -> Merged<'a> {
        Merged {
            overlap,
            count: 0,
            named: Vec::new(),
            hits: TopHits::new(&search.sort, depth_of(search)),
            max_score: None,
            buckets: vec![Buckets::default(); search.aggregations.len()],
        }
    }

    pub fn add(&mut self, results: PassResults) -> Result<(), Error> {
        self.count = match self.overlap {
            Overlap::Merged => self.count.max(results.count),
            Overlap::Impossible | Overlap::Excluded => self.count.saturating_add(results.count),
        };
        self.named.extend(results.matches.unwrap_or_default().unpack()?);
        self.hits.add(results.hits);
        self.max_score = self.max_score.into_iter().chain(results.max_score).reduce(f32::max);
        self.buckets.iter_mut().zip(results.buckets).for_each(|(sum, buckets)| sum.merge(buckets));
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.named[..]) + self.hits.bytes() + self.bytes_of_buckets()
    }

    pub fn bytes_of_buckets(&self) -> usize {
        self.buckets.iter().map(Buckets::bytes).sum()
    }

    /// There are at least so many matches, and no more unless some pass reached its limit.
    pub fn count(&mut self) -> u64 {
        self.named.sort();
        self.named.dedup();
        self.count.max(self.named.len() as u64)
    }

    fn finish(self, plan: &Plan) -> Found {
        self.found(plan.search, plan.count_limit)
    }

    /// The limit is zero if the statistics have answered for the count.
    pub fn found(mut self, search: &Search, count_limit: u64) -> Found {
        let Search { from, count_up_to, ref aggregations, .. } = *search;
        let count = self.count();
        let is_more = count_limit == 0 || count > count_up_to;
        let mut hits = self.hits.into_hits();
        hits.drain(..from.min(hits.len()));
        Found {
            total: if is_more { Total::MoreThan(count_up_to) } else { Total::Exactly(count) },
            max_score: self.max_score.filter(|_| !hits.is_empty()),
            hits,
            aggregations: aggregations
                .iter()
                .zip(self.buckets)
                .map(|(wanted, buckets)| buckets.result(wanted))
                .collect(),
        }
    }
}

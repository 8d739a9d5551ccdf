//! Runs a plan's passes, and merges their results. The order in which those come makes no difference.

use super::plan::{Overlap, Plan};
use super::{Groups, Searcher};
use crate::buckets::Buckets;
use crate::limits::share_of_limit;
use crate::order::TopHits;
use crate::shortcut::Shortcut;
use crate::step::{ListStatistics, Pass, PassResults, Reply, Request, unexpected};
use epochal_model::{Account, Error, Found, GroupId, Search, Seq, Total};
use futures::future::try_join_all;

/// Merging makes a copy, in a buffer that grows by doubling.
const COPIES_IN_A_MERGE: usize = 3;
/// Each reply is merged with all the buckets so far, and so many take about a millisecond.
const BYTES_OF_A_LONG_MERGE: usize = 256 << 10;

pub enum Outcome {
    Found(Found),
    /// The driver was longer than was thought.
    Declined(Vec<ListStatistics>),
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
        let mut merged = Merged::new(plan);
        let account = self.groups.account().part();
        let mut is_cut_short = false;
        for drivers in plan.stages() {
            let limit = if merged.count() >= plan.count_limit { 0 } else { limit };
            let threshold = merged.hits.last();
            let mut steps = Vec::new();
            for pass in drivers.filter_map(|it| plan.pass(it, limit, threshold)) {
                let mut groups = plan.query.list(pass.driver).place.groups();
                // All of a stage's passes are made at once, and those of a long search then wait for their turns.
                account.charge(groups.len() * pass.bytes())?;
                let last = groups.pop().expect("every list is in some group");
                steps.extend(groups.into_iter().map(|group| self.send(group, pass.clone(), &account)));
                steps.push(self.send(last, pass, &account));
            }
            for (group, reply) in try_join_all(steps).await? {
                match reply {
                    Reply::Passed(results) => {
                        is_cut_short |= results.count >= limit;
                        self.take_note(plan, group, &results)?;
                        merged.add(*results)?;
                        if merged.bytes_of_buckets() > BYTES_OF_A_LONG_MERGE {
                            Box::pin(self.groups.give_way()).await?;
                        }
                    }
                    Reply::Declined(statistics) => return Ok(Some(Outcome::Declined(statistics))),
                    _ => return Err(unexpected(group)),
                }
            }
            account.resize(COPIES_IN_A_MERGE * merged.bytes())?;
        }
        let is_short = limit < plan.count_limit && is_cut_short && merged.count() < plan.count_limit;
        Ok((!is_short).then(|| Outcome::Found(merged.finish(plan))))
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

/// The results of the passes so far.
struct Merged<'a> {
    overlap: Overlap,
    /// The sum of the passes' counts, or the highest if they overlap.
    count: u64,
    named: Vec<Seq>,
    hits: TopHits<'a>,
    max_score: Option<f32>,
    buckets: Vec<Buckets>,
}

impl<'a> Merged<'a> {
    fn new(plan: &Plan<'a>) -> Merged<'a> {
        Merged {
            overlap: plan.overlap,
            count: 0,
            named: Vec::new(),
            hits: TopHits::new(&plan.search.sort, plan.depth()),
            max_score: None,
            buckets: vec![Buckets::default(); plan.search.aggregations.len()],
        }
    }

    fn add(&mut self, results: PassResults) -> Result<(), Error> {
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

    fn bytes(&self) -> usize {
        size_of_val(&self.named[..]) + self.hits.bytes() + self.bytes_of_buckets()
    }

    fn bytes_of_buckets(&self) -> usize {
        self.buckets.iter().map(Buckets::bytes).sum()
    }

    /// There are at least so many matches, and no more unless some pass reached its limit.
    fn count(&mut self) -> u64 {
        self.named.sort();
        self.named.dedup();
        self.count.max(self.named.len() as u64)
    }

    fn finish(mut self, plan: &Plan) -> Found {
        let Search { from, count_up_to, ref aggregations, .. } = *plan.search;
        let count = self.count();
        let is_more = plan.count_limit == 0 || count > count_up_to;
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

//! The gateway's side of a search: compile it, learn what is needed to plan it, and run its passes.

mod compile;
mod dictionary;
mod pass;
mod plan;
mod run;
mod tally;

use crate::step::{Answer, Reply, Request, Step};
use epochal_model::{Error, ErrorKind, Found, GroupId, Index, Search};
use plan::Plan;
use tally::Tally;

/// The groups of one index at one epoch.
pub trait Groups: Sync {
    /// Has some replica of the group [`answer`](crate::answer) the step. Retrying and hedging are up to this method.
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send;
}

/// How a search is cut into steps. It never changes the result.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The postings of a pass's first batch. Most searches need no second, and a step costs as much as thousands.
    pub first_batch: u32,
    /// The postings that one step may read, which take about a millisecond.
    pub full_batch: u32,
    /// How many matches the gateway may remember, so that later passes need not ask whether they are new.
    pub remembered: usize,
    /// How many trips may be under way at once.
    pub trips: usize,
}

impl Pace {
    pub const NORMAL: Pace = Pace { first_batch: 8 << 10, full_batch: 32 << 10, remembered: 16 << 10, trips: 6 };
}

/// Answers a search exactly, from the epoch to which `groups` is bound.
pub async fn search(groups: &impl Groups, index: &Index, search: &Search) -> Result<Found, Error> {
    search_at(Pace::NORMAL, groups, index, search).await
}

pub async fn search_at(pace: Pace, groups: &impl Groups, index: &Index, search: &Search) -> Result<Found, Error> {
    let plan = Plan::compile(pace, groups, index, search).await?;
    if !(plan.has_optional_scores() && plan.counts_without_limit()) {
        return execute(groups, plan).await;
    }
    // Scoring a match takes a probe of every optional list, and counting it takes none. Apart, the count can leave
    // the longest list where it is, and the page can skip most of it.
    let page = Search { count_up_to: 0, aggregations: Vec::new(), ..search.clone() };
    let counts = Search { size: 0, ..search.clone() };
    let run = async |search| execute(groups, Plan::compile(pace, groups, index, search).await?).await;
    let (page, counts) = futures::future::try_join(run(&page), run(&counts)).await?;
    Ok(Found { hits: page.hits, max_score: page.max_score, ..counts })
}

async fn execute(groups: &impl Groups, mut plan: Plan<'_>) -> Result<Found, Error> {
    let mut tally = Tally::new(plan.search);
    if let Some(pass) = plan.local_pass()
        && run::run(groups, &plan, &mut tally, pass::Passes::only(pass)).await?
    {
        return Ok(tally.finish());
    }
    if plan.needs_statistics() {
        plan.measure(groups).await?;
    }
    if let Some(total) = plan.total_from_statistics() {
        tally.set_total(total);
    }
    run::run(groups, &plan, &mut tally, pass::Passes::new(plan.drivers())).await?;
    Ok(tally.finish())
}

async fn ask(groups: &impl Groups, group: GroupId, request: Request) -> Result<Reply, Error> {
    Ok(groups.ask(group, Step(request)).await?.0)
}

fn unexpected(group: GroupId) -> Error {
    ErrorKind::Unavailable.because(format!("group {} gave an answer that does not fit the search step", group.0))
}

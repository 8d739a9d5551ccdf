//! The gateway's side of a search: compile it, learn what is needed to plan it, and run its passes.

mod compile;
mod dictionary;
mod estimates;
mod gather;
mod pass;
mod phrase;
mod place;
mod plan;
mod profile;
mod rewrite;
mod route;
mod run;
mod sums;
mod tally;
mod trip;
mod worth;

use crate::journey::{Journey, Log};
use crate::step::{Answer, Reply, Request, Step};
use bytes::Bytes;
use epochal_model::{Error, ErrorKind, Found, GroupId, Hit, Index, Query, Search, Seq, SortBy, SortKey, Term, Total};
pub use estimates::Estimates;
use gather::Gathered;
pub use phrase::occurrences;
use plan::Plan;
pub use profile::{Profile, Watched};
use rewrite::Rewriter;
use tally::Tally;
pub use trip::escort;

/// So few are not worth a [`Journey`]. Its messages cost a little more than calls do, and it may need new connections.
pub const FEW_POSTINGS: u64 = 4096;

/// The groups of one index at one epoch.
pub trait Groups: Sized + Sync {
    /// Has some replica of the group [`answer`](crate::answer) the step. Retrying and hedging are up to this method.
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send;

    /// Has the groups make a journey among themselves, or failing that [`escort`]s it.
    fn send(&self, journey: Journey) -> impl Future<Output = Result<Log, Error>> + Send {
        escort(self, journey)
    }

    /// The trips of a driver with no more postings than this go by way of the gateway.
    fn most_to_escort(&self) -> u64 {
        FEW_POSTINGS
    }

    /// The sources of some hits, in order. Each may leave out all but this dotted path. Only phrases need them.
    fn sources(&self, hits: &[Hit], path: &str) -> impl Future<Output = Result<Vec<Bytes>, Error>> + Send;

    /// Is told that a step read or probed so many of a term's postings, which is how much-searched terms are found.
    fn count_work(&self, _group: GroupId, _term: &Term, _postings: u64) {}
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
    pub const NORMAL: Pace = Pace { first_batch: 16 << 10, full_batch: 64 << 10, remembered: 256 << 10, trips: 6 };
}

/// After this many drivers have turned out too long, it is quicker to measure all lists at once.
const MOST_GUESSES: u32 = 2;

/// Answers a search exactly, from the epoch to which `groups` is bound. The estimates only decide what that costs.
pub async fn search(
    groups: &impl Groups,
    estimates: &Estimates,
    index: &Index,
    search: &Search,
) -> Result<Found, Error> {
    search_at(Pace::NORMAL, groups, estimates, index, search).await
}

pub async fn search_at(
    pace: Pace,
    groups: &impl Groups,
    estimates: &Estimates,
    index: &Index,
    search: &Search,
) -> Result<Found, Error> {
    let rewritten;
    let search = if rewrite::is_plain(&search.query) {
        search
    } else {
        let query = Rewriter { pace, groups, estimates, index }.rewrite(&search.query, &[]).await?;
        rewritten = Search { query, ..search.clone() };
        &rewritten
    };
    search_plainly(pace, groups, estimates, index, search).await
}

async fn search_plainly(
    pace: Pace,
    groups: &impl Groups,
    estimates: &Estimates,
    index: &Index,
    search: &Search,
) -> Result<Found, Error> {
    let plan = Plan::compile(pace, groups, estimates, index, search).await?;
    let gathers = plan.is_worth_gathering();
    if !gathers && !plan.is_cheaper_in_two() {
        return execute(groups, plan, Tally::new(search)).await;
    }
    // The limit is kept only so that the statistics which come with gathering can end the counting.
    let count_up_to = if gathers { search.count_up_to } else { 0 };
    let page = Search { count_up_to, aggregations: Vec::new(), ..search.clone() };
    let counts = Search { size: 0, ..search.clone() };
    let mut plan: Plan = plan;
    plan.search = &page;
    let gathered = if gathers { Some(Gathered::short_lists(groups, &mut plan).await?) } else { None };
    let is_counted = search.aggregations.is_empty() && plan.fewest_matches > search.count_up_to;
    let find_page = async {
        let mut tally = Tally::of_page(&page);
        if let Some(gathered) = gathered {
            gathered.finish(groups, &mut plan, &mut tally).await?;
        }
        execute(groups, plan, tally).await
    };
    if is_counted {
        return Ok(Found { total: Total::MoreThan(search.count_up_to), ..find_page.await? });
    }
    let count = async {
        execute(groups, Plan::compile(pace, groups, estimates, index, &counts).await?, Tally::new(&counts)).await
    };
    let (page, counts) = futures::future::try_join(find_page, count).await?;
    Ok(Found { hits: page.hits, max_score: page.max_score, ..counts })
}

/// The newest versions below a seq that have a word or keyword, up to so many.
pub async fn holders(
    groups: &impl Groups,
    estimates: &Estimates,
    index: &Index,
    term: &Term,
    below: Seq,
    most: usize,
) -> Result<Vec<Hit>, Error> {
    let Some((field, value)) = term.field_and_value() else { return Ok(Vec::new()) };
    let search = Search {
        query: Query::Term(field, String::from_utf8_lossy(value).into()),
        sort: vec![SortKey { by: SortBy::Seq, descending: true, missing_first: false }],
        after: None,
        from: 0,
        size: most,
        count_up_to: 0,
        aggregations: Vec::new(),
    };
    let mut plan = Plan::compile(Pace::NORMAL, groups, estimates, index, &search).await?;
    plan.seqs.end = below;
    Ok(execute(groups, plan, Tally::of_page(&search)).await?.hits)
}

async fn execute(groups: &impl Groups, mut plan: Plan<'_>, mut tally: Tally<'_>) -> Result<Found, Error> {
    if plan.needs_statistics() {
        plan.measure(groups).await?;
    }
    plan.measure_split_lists(groups).await?;
    if let Some(total) = plan.total_from_statistics() {
        tally.set_total(total);
    }
    let mut guesses = 0;
    while !run::run(groups, &mut plan, &mut tally).await? {
        guesses += 1;
        if guesses == MOST_GUESSES {
            plan.measure(groups).await?;
        }
    }
    Ok(tally.finish())
}

async fn ask(groups: &impl Groups, group: GroupId, request: Request) -> Result<Reply, Error> {
    Ok(groups.ask(group, Step(request)).await?.0)
}

fn unexpected(group: GroupId) -> Error {
    ErrorKind::Unavailable.because(format!("group {} gave an answer that does not fit the search step", group.0))
}

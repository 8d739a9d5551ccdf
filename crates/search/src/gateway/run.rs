//! Sends trips along their routes until the passes are done.

use super::pass::{Pass, Passes};
use super::plan::Plan;
use super::tally::Tally;
use super::{Groups, ask, unexpected};
use crate::step::{Drive, Harvest, Outcome, Progress, Reply, Request, Source, Visit};
use epochal_model::{Error, Seq};
use futures::stream::{FuturesUnordered, StreamExt};
use std::ops::Range;
use std::sync::Arc;

/// After this many trips a driver is taken to be long, and its range is split among trips that run side by side.
const TRIPS_BEFORE_SPLITTING: u32 = 2;

/// A part of a pass: the driver's postings within a range.
struct Leg {
    pass: Arc<Pass>,
    range: Range<Seq>,
    /// How many trips it took to get here.
    trips: u32,
}

/// Runs the passes into the tally. Returns false, with the tally untouched, if the first pass was declined.
pub async fn run(
    groups: &impl Groups,
    plan: &Plan<'_>,
    tally: &mut Tally<'_>,
    mut passes: Passes,
) -> Result<bool, Error> {
    let mut under_way = FuturesUnordered::new();
    let mut legs = Vec::new();
    while !tally.is_done() {
        while under_way.len() + legs.len() < plan.pace.trips
            && let Some(pass) = passes.next(plan, tally, under_way.is_empty() && legs.is_empty())
        {
            legs.push(Leg { pass: Arc::new(pass), range: 0..Seq::MAX, trips: 0 });
        }
        for leg in legs.drain(..) {
            // Candidates that do not travel, or must all be seen anyway, gain nothing from a cautious start.
            let is_cautious = leg.trips == 0 && leg.pass.route.len() > 1 && !plan.counts_without_limit();
            let batch = if is_cautious { plan.pace.first_batch } else { plan.pace.full_batch };
            let budget = batch.min(plan.pace.full_batch / leg.pass.effort);
            under_way.push(trip(groups, leg, budget, tally.progress(passes.room(plan))));
        }

        let Some(result) = under_way.next().await else { break };
        let Some((harvest, rest)) = result? else { return Ok(false) };
        passes.remember(harvest.matches.as_ref())?;
        tally.add(harvest);
        if let Some(mut leg) = rest {
            let middle = leg.range.start.midpoint(leg.range.end);
            if leg.trips >= TRIPS_BEFORE_SPLITTING && under_way.len() + 2 <= plan.pace.trips {
                legs.push(Leg { pass: leg.pass.clone(), range: middle..leg.range.end, trips: leg.trips });
                leg.range.end = middle;
            }
            legs.push(leg);
        }
    }
    Ok(true)
}

/// Takes one batch from the driver to its harvest. Returns that and what is left of the leg, or `None` if declined.
async fn trip(
    groups: &impl Groups,
    leg: Leg,
    budget: u32,
    progress: Progress,
) -> Result<Option<(Harvest, Option<Leg>)>, Error> {
    let pass = &leg.pass;
    let longest = pass.longest.filter(|_| leg.trips == 0);
    let mut source = Source::Drive(Drive {
        rivals: pass.rivals,
        longest,
        range: leg.range.clone(),
        budget,
        skip: pass.skip.clone(),
    });
    let mut left = None;
    // A batch that runs out on the way had no matches, unless some were left behind for falling short of the bar.
    let mut harvest = Harvest { matches: (progress.uncounted > 0).then(Default::default), ..Harvest::default() };
    for (stop, (group, lists)) in pass.route.iter().enumerate() {
        let last = stop + 1 == pass.route.len();
        let visit = Visit { task: pass.task.clone(), progress: progress.clone(), source, lists: lists.clone(), last };
        let outcome = match ask(groups, *group, Request::Visit(visit)).await? {
            Reply::Declined if longest.is_some() => return Ok(None),
            Reply::Visited { outcome, rest } if rest.as_ref().is_none_or(|rest| rest.end < leg.range.end) => {
                left = left.or(rest);
                outcome
            }
            _ => return Err(unexpected(*group)),
        };
        match outcome {
            Outcome::Onward(batch) if !last && batch.len() == 0 => break,
            Outcome::Onward(batch) if !last => source = Source::Carried(batch),
            Outcome::Harvest(reaped) if last => {
                harvest = reaped;
                break;
            }
            _ => return Err(unexpected(*group)),
        }
    }
    Ok(Some((harvest, left.map(|range| Leg { pass: leg.pass, range, trips: leg.trips + 1 }))))
}

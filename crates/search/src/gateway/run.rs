//! Sends trips along their routes until the passes are done.

use super::pass::{Course, Passes};
use super::plan::Plan;
use super::route::Route;
use super::tally::Tally;
use super::{Groups, ask, unexpected};
use crate::packing::PackedSeqs;
use crate::step::{Drive, Harvest, Outcome, Progress, Reply, Request, Source, Statistics, Visit};
use epochal_model::{Error, GroupId, Seq};
use futures::stream::{FuturesUnordered, StreamExt};
use std::ops::Range;
use std::sync::Arc;

/// After this many trips a driver is taken to be long, and its range is split among trips that run side by side.
const TRIPS_BEFORE_SPLITTING: u32 = 2;
/// Sending so few seqs to skip twice costs less than a step.
const SHORT_SKIP: usize = 1024;

/// A part of a pass: the driver's postings within a range.
#[derive(Clone)]
struct Leg {
    pass: usize,
    range: Range<Seq>,
    /// How many trips it took to get here.
    trips: u32,
}

/// What a trip brings back.
struct Report {
    statistics: Vec<(GroupId, Statistics)>,
    /// `None` if the driver was declined.
    harvest: Option<Harvest>,
    rest: Option<Leg>,
}

/// Runs the passes into the tally. Returns false, with nothing harvested, if the driver was declined.
pub async fn run(groups: &impl Groups, plan: &mut Plan<'_>, tally: &mut Tally<'_>) -> Result<bool, Error> {
    let mut passes = Passes::new(plan, tally);
    let mut under_way = FuturesUnordered::new();
    let mut legs = Vec::new();
    loop {
        tally.set_floor(plan.fewest_matches);
        if tally.is_done() {
            return Ok(true);
        }
        while under_way.len() < plan.pace.trips {
            let whole = |pass| Leg { pass, range: 0..Seq::MAX, trips: 0 };
            let Some(mut leg) = legs.pop().or_else(|| passes.begin(plan, tally, under_way.is_empty()).map(whole))
            else {
                break;
            };
            let Some(Course { route, rivals, longest, skip }) = passes.course(plan, tally, leg.pass) else { continue };
            let budget = budget(plan, tally, &route, &leg);
            // Dead postings use up the budget too, while those that are counted on the spot use up less.
            let reach = u64::from(budget) * if route.stops.len() == 1 { 8 } else { 3 } / 4;
            let (skip, older) = leg.fit_skip(skip, reach, plan.postings(passes.driver(leg.pass)));
            legs.extend(older);
            let longest = longest.filter(|_| leg.trips == 0);
            let drive = Drive { rivals, longest, range: leg.range.clone(), budget, skip: PackedSeqs::new(skip) };
            under_way.push(trip(groups, route, leg, drive, tally.progress(passes.room(plan))));
        }

        let Some(report) = under_way.next().await else { return Ok(true) };
        let Report { statistics, harvest, rest } = report?;
        statistics.iter().try_for_each(|(group, statistics)| plan.learn(*group, statistics))?;
        let Some(harvest) = harvest else { return Ok(false) };
        passes.remember(harvest.matches.as_ref())?;
        tally.add(harvest);
        if let Some(mut leg) = rest {
            if leg.trips >= TRIPS_BEFORE_SPLITTING && under_way.len() + legs.len() + 2 <= plan.pace.trips {
                legs.push(leg.split_off_older(leg.range.start.midpoint(leg.range.end)));
            }
            legs.push(leg);
        }
    }
}

/// How many postings a trip may take.
fn budget(plan: &Plan, tally: &Tally, route: &Route, leg: &Leg) -> u32 {
    // A cautious start finds a bar for the rest. Candidates that do not travel, or must all be seen, gain nothing.
    let lacks_bar = tally.is_counting() || tally.bar().is_none();
    let is_cautious = leg.trips == 0 && lacks_bar && route.stops.len() > 1 && !plan.counts_without_limit();
    let batch = if is_cautious { plan.pace.first_batch } else { plan.pace.full_batch };
    batch.min(plan.pace.full_batch / route.effort)
}

impl Leg {
    fn split_off_older(&mut self, seq: Seq) -> Leg {
        let older = Leg { range: self.range.start..seq, ..*self };
        self.range.start = seq;
        older
    }

    /// Picks the seqs to skip in this leg. So that each is sent about once, it first splits off what lies beyond
    /// the trip's `reach`, supposing that they are spread as the driver's `postings` are.
    fn fit_skip<'a>(&mut self, skip: &'a [Seq], reach: u64, postings: u64) -> (&'a [Seq], Option<Leg>) {
        let most = (skip.len() as u64 * reach / postings.max(1)).max(SHORT_SKIP as u64) as usize;
        let [start, end] = [self.range.start, self.range.end].map(|bound| skip.partition_point(|&seq| seq < bound));
        if end - start <= most {
            return (&skip[start..end], None);
        }
        (&skip[end - most..end], Some(self.split_off_older(skip[end - most])))
    }
}

/// Takes one batch from the driver to its harvest.
async fn trip(groups: &impl Groups, route: Route, leg: Leg, drive: Drive, progress: Progress) -> Result<Report, Error> {
    let may_decline = drive.longest.is_some();
    let (mut task, mut source, stops) = (Arc::new(route.task), Source::Drive(drive), route.stops.len());
    let mut report = Report { statistics: Vec::new(), harvest: None, rest: None };
    for (stop, (group, lists)) in route.stops.into_iter().enumerate() {
        let last = stop + 1 == stops;
        let visit = Visit { task: task.clone(), progress: progress.clone(), source, lists, last };
        let (outcome, rest, statistics) = match ask(groups, group, Request::Visit(visit)).await? {
            Reply::Declined(statistics) if may_decline && stop == 0 && !statistics.lists.is_empty() => {
                return Ok(Report { statistics: vec![(group, statistics)], ..report });
            }
            Reply::Visited { outcome, rest, statistics }
                if rest.as_ref().is_none_or(|rest| rest.end < leg.range.end) =>
            {
                (outcome, rest, statistics)
            }
            _ => return Err(unexpected(group)),
        };
        if !last && !statistics.fields.is_empty() {
            statistics.weigh(&mut Arc::make_mut(&mut task).score);
        }
        report.statistics.push((group, statistics));
        report.rest = report.rest.or(rest.map(|range| Leg { pass: leg.pass, range, trips: leg.trips + 1 }));
        match outcome {
            Outcome::Onward(batch) if !last && batch.len() == 0 => break,
            Outcome::Onward(batch) if !last => source = Source::Carried(batch),
            Outcome::Harvest(harvest) if last => return Ok(Report { harvest: Some(harvest), ..report }),
            _ => return Err(unexpected(group)),
        }
    }
    // A batch that runs out on the way had no matches, unless some were left behind for falling short of the bar.
    let harvest = Harvest { matches: (progress.uncounted > 0).then(Default::default), ..Harvest::default() };
    Ok(Report { harvest: Some(harvest), ..report })
}

//! Sends trips along their routes until the passes are done.

use super::Groups;
use super::pass::{Course, Passes};
use super::plan::Plan;
use super::route::Route;
use super::tally::Tally;
use super::trip::{Report, trip};
use crate::packing::PackedSeqs;
use crate::step::{Drive, Rest};
use epochal_model::{Error, GroupId, Seq};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::ops::Range;

/// After this many trips a driver is taken to be long, and its range is split among trips that run side by side.
const TRIPS_BEFORE_SPLITTING: u32 = 2;
/// Sending so few seqs to skip twice costs less than a step.
const SHORT_SKIP: usize = 1024;

/// A part of a pass: the driver's postings in one group, within a range.
#[derive(Clone)]
struct Leg {
    pass: usize,
    group: GroupId,
    range: Range<Seq>,
    /// How many trips it took to get here.
    trips: u32,
}

/// Runs the passes into the tally. Returns false, with nothing harvested, if the driver was declined.
pub async fn run(groups: &impl Groups, plan: &mut Plan<'_>, tally: &mut Tally<'_>) -> Result<bool, Error> {
    let mut passes = Passes::new(plan, tally);
    let mut under_way = FuturesUnordered::new();
    let mut legs = Vec::new();
    // Then no trip can spare another much work, so there is little to wait for.
    let sees_all = !plan.search.aggregations.is_empty();
    loop {
        tally.set_floor(plan.fewest_matches);
        if tally.is_done() {
            return Ok(true);
        }
        while under_way.len() < plan.pace.trips {
            // A split driver starts in one of its groups. The others follow with the bar and the count that it found.
            let mut followers = Vec::new();
            let Some(mut leg) = legs.pop().or_else(|| {
                let pass = passes.begin(plan, tally, under_way.is_empty())?;
                let mut homes = plan.list(passes.driver(pass).list).place.groups(plan.index).into_iter();
                let first = Leg { pass, group: homes.next()?, range: plan.seqs.clone(), trips: 0 };
                followers.extend(homes.map(|group| Leg { group, trips: 1, ..first.clone() }));
                if sees_all {
                    legs.append(&mut followers);
                }
                Some(first)
            }) else {
                break;
            };
            let Some(Course { route, rivals, longest, skip }) = passes.course(plan, tally, leg.pass, leg.group) else {
                continue;
            };
            let later_budget = plan.pace.full_batch / route.effort;
            let budget = budget(plan, tally, &route, &leg).min(later_budget);
            // Dead postings use up the budget too, while those that are counted on the spot use up less.
            let reach = u64::from(budget) * if route.stops.len() == 1 { 8 } else { 3 } / 4;
            let postings = plan.postings(passes.driver(leg.pass));
            let (skip, older) = leg.fit_skip(skip, reach, postings);
            legs.extend(older);
            let longest = longest.filter(|_| leg.trips == 0);
            let drive =
                Drive { rivals, longest, range: leg.range.clone(), budget, later_budget, skip: PackedSeqs::new(skip) };
            let trip = trip(groups, plan.index, route, drive, postings, tally.progress(passes.room(plan)));
            under_way.push(trip.map(move |report| (report, leg, followers, later_budget / budget.max(1))));
        }

        let Some((report, leg, followers, growth)) = under_way.next().await else { return Ok(true) };
        let Report { statistics, harvests, rest } = report?;
        statistics.into_iter().try_for_each(|(group, statistics)| plan.learn(group, statistics))?;
        if harvests.is_empty() {
            return Ok(false);
        }
        let counted = harvests.iter().map(|harvest| harvest.count).fold(0, u64::saturating_add);
        for harvest in harvests {
            passes.remember(harvest.matches.as_ref())?;
            tally.add(harvest);
        }
        legs.extend(followers);
        if let Some(Rest { range, cuts }) = rest {
            passes.follow_choice(plan);
            let mut leg = Leg { range, trips: leg.trips + 1, ..leg };
            // If one more trip is unlikely to end the counting, nothing is saved by waiting for it.
            if leg.trips >= TRIPS_BEFORE_SPLITTING || counted.saturating_mul(growth.into()) < tally.uncounted() {
                let room = plan.pace.trips.saturating_sub(under_way.len() + legs.len()).max(1);
                let stride = (cuts.len() + 1).div_ceil(room);
                for cut in cuts.into_iter().skip(stride - 1).step_by(stride) {
                    if leg.range.start < cut && cut < leg.range.end {
                        legs.push(leg.split_off_older(cut));
                    }
                }
            }
            legs.push(leg);
        }
    }
}

/// How many postings a trip may take, if each takes the usual effort.
fn budget(plan: &Plan, tally: &Tally, route: &Route, leg: &Leg) -> u32 {
    // A cautious start finds a bar for the rest. Candidates that do not travel, or must all be seen, gain nothing.
    let lacks_bar = tally.is_counting() || tally.bar().is_none();
    let is_cautious = leg.trips == 0 && lacks_bar && route.stops.len() > 1 && !plan.counts_without_limit();
    if is_cautious { plan.pace.first_batch } else { plan.pace.full_batch }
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

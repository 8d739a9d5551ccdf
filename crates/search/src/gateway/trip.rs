//! Takes one batch from its driver to its harvest.

use super::place::Place;
use super::route::Route;
use super::{Groups, ask, unexpected};
use crate::batch::Batch;
use crate::journey::{Dealer, Entry, Journey, Log, Next, Stop};
use crate::packing::PackedBatch;
use crate::step::{Drive, Harvest, List, Outcome, Progress, Reply, Request, Rest, Source, Statistics, Visit};
use epochal_model::{Error, GroupId, Index};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

/// What a trip brings back.
#[derive(Default)]
pub struct Report {
    pub statistics: Vec<(GroupId, Statistics)>,
    /// One from each group of the last stop. There are none only if the driver was declined.
    pub harvests: SmallVec<[Harvest; 1]>,
    pub rest: Option<Rest>,
}

/// `postings` is about how many the driver has.
pub async fn trip(
    groups: &impl Groups,
    index: &Index,
    Route { task, stops, .. }: Route,
    drive: Drive,
    postings: u64,
    progress: Progress,
) -> Result<Report, Error> {
    let (may_decline, end) = (drive.longest.is_some(), drive.range.end);
    let (mut task, mut source, mut next) = (Arc::new(task), Source::Drive(drive), 0);
    let goes_direct = postings > groups.most_to_escort();
    let mut report = Report::default();
    while let Some((_, lists)) = stops.get(next) {
        let (lists, last) = (lists.clone(), next + 1 == stops.len());
        let visit = Visit { task: task.clone(), progress: progress.clone(), source, lists, last };
        let mut onward = SmallVec::<[PackedBatch; 1]>::new();
        for Entry { stop, group, reply } in set_out(groups, index, &stops, next, visit, goes_direct).await? {
            let (outcome, rest, statistics, work) = match reply {
                Reply::Declined(statistics) if may_decline && stop == 0 && !statistics.lists.is_empty() => {
                    return Ok(Report { statistics: vec![(group, statistics)], ..report });
                }
                Reply::Visited { outcome, rest, statistics, work }
                    if stop < stops.len() && rest.as_ref().is_none_or(|rest| rest.range.end < end) =>
                {
                    (outcome, rest, statistics, work)
                }
                _ => return Err(unexpected(group)),
            };
            for (List { terms, .. }, postings) in stops[stop].1.iter().zip(work) {
                terms.iter().for_each(|term| groups.count_work(group, term, postings / terms.len() as u64));
            }
            let last = stop + 1 == stops.len();
            // Split terms were weighed before the trip.
            if !last && !statistics.fields.is_empty() {
                statistics.weigh(&mut Arc::make_mut(&mut task).score);
            }
            report.statistics.push((group, statistics));
            report.rest = report.rest.or(rest);
            match outcome {
                Outcome::Onward(batch) if !last => onward.extend(Some(batch).filter(|batch| batch.len() > 0)),
                Outcome::Harvest(harvest) if last => report.harvests.push(harvest),
                _ => return Err(unexpected(group)),
            }
            next = next.max(stop + 1);
        }
        source = Source::Carried(match onward.len() {
            0 => break,
            1 => onward.remove(0),
            _ => {
                PackedBatch::new(&Batch::gather(onward.iter().map(PackedBatch::unpack).collect::<Result<Vec<_>, _>>()?))
            }
        });
    }
    if report.harvests.is_empty() {
        // A batch that runs out on the way had no matches, unless some were left behind for falling short of the bar.
        report
            .harvests
            .push(Harvest { matches: (progress.uncounted > 0).then(Default::default), ..Harvest::default() });
    }
    Ok(report)
}

/// Makes one stop, and if the trip `goes_direct` as many more as the groups can make among themselves.
async fn set_out(
    groups: &impl Groups,
    index: &Index,
    stops: &[(Place, Vec<List>)],
    stop: usize,
    visit: Visit,
    goes_direct: bool,
) -> Result<SmallVec<[Entry; 1]>, Error> {
    let call = async |group, visit| Ok(Entry { stop, group, reply: ask(groups, group, Request::Visit(visit)).await? });
    match (&stops[stop].0, &visit.source) {
        (&Place::Whole(group), _) if visit.last || !goes_direct => Ok(smallvec![call(group, visit).await?]),
        (&Place::Whole(group), _) => {
            let later = &stops[stop + 1..];
            let count = later.iter().position(|(place, _)| place.whole().is_none()).map_or(later.len(), |it| it + 1);
            let ahead = later[..count].iter().map(|(place, lists)| match place {
                Place::Whole(group) => Stop::Whole(*group, lists.clone()),
                Place::Split(split) => Stop::Split(Dealer::new(index, split), lists.clone()),
            });
            let journey = Journey::new(group, visit, stop, ahead.collect(), count == later.len());
            Ok(groups.send(journey).await?.entries.into())
        }
        (Place::Split(split), Source::Carried(batch)) => {
            let calls = Dealer::new(index, split).deal(&batch.unpack()?).into_iter().map(|(group, hand)| {
                call(group, Visit { source: Source::Carried(PackedBatch::new(&hand)), ..visit.clone() })
            });
            Ok(try_join_all(calls.collect::<Vec<_>>()).await?.into())
        }
        (Place::Split(_), Source::Drive(_)) => unreachable!("a route starts in one group"),
    }
}

/// Makes a journey by way of the gateway, which [asks](Groups::ask) for each step.
pub fn escort<G: Groups>(groups: &G, journey: Journey) -> BoxFuture<'_, Result<Log, Error>> {
    let escorted = async move {
        let answer = groups.ask(journey.group(), journey.step().clone()).await?;
        match journey.after(answer, |_| true)? {
            Next::Back(log) => Ok(log),
            Next::Onward(branches) => {
                let logs = try_join_all(branches.into_iter().map(|branch| escort(groups, branch))).await?;
                Ok(logs.into_iter().reduce(Log::join).expect("there is a branch"))
            }
        }
    };
    escorted.boxed()
}

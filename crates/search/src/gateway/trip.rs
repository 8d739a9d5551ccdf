//! Takes one batch from its driver to its harvest.

use super::place::{self, Place};
use super::route::Route;
use super::{Groups, ask, unexpected};
use crate::batch::Batch;
use crate::packing::PackedBatch;
use crate::step::{Drive, Harvest, List, Outcome, Progress, Reply, Request, Rest, Source, Statistics, Visit};
use epochal_model::{Error, GroupId, Index};
use futures::future::try_join_all;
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

pub async fn trip(
    groups: &impl Groups,
    index: &Index,
    route: Route,
    drive: Drive,
    progress: Progress,
) -> Result<Report, Error> {
    let (may_decline, end) = (drive.longest.is_some(), drive.range.end);
    let (mut task, mut source, stops) = (Arc::new(route.task), Source::Drive(drive), route.stops.len());
    let mut report = Report::default();
    for (stop, (place, lists)) in route.stops.into_iter().enumerate() {
        let last = stop + 1 == stops;
        let visit = Visit { task: task.clone(), progress: progress.clone(), source, lists, last };
        let mut onward = SmallVec::<[PackedBatch; 1]>::new();
        for (group, reply) in call_at(groups, index, &place, visit).await? {
            let (outcome, rest, statistics) = match reply {
                Reply::Declined(statistics) if may_decline && stop == 0 && !statistics.lists.is_empty() => {
                    return Ok(Report { statistics: vec![(group, statistics)], ..report });
                }
                Reply::Visited { outcome, rest, statistics, .. }
                    if rest.as_ref().is_none_or(|rest| rest.range.end < end) =>
                {
                    (outcome, rest, statistics)
                }
                _ => return Err(unexpected(group)),
            };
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

/// Makes one stop. At a split list, each candidate goes to the one group that would have its posting.
async fn call_at(
    groups: &impl Groups,
    index: &Index,
    place: &Place,
    visit: Visit,
) -> Result<SmallVec<[(GroupId, Reply); 1]>, Error> {
    match (place, &visit.source) {
        (&Place::Whole(group), _) => Ok(smallvec![call(groups, group, visit).await?]),
        (Place::Split(split), Source::Carried(batch)) => {
            let calls = place::deal(&batch.unpack()?, index, split).into_iter().map(|(group, batch)| {
                call(groups, group, Visit { source: Source::Carried(PackedBatch::new(&batch)), ..visit.clone() })
            });
            Ok(try_join_all(calls.collect::<Vec<_>>()).await?.into())
        }
        (Place::Split(_), Source::Drive(_)) => unreachable!("a route starts in one group"),
    }
}

async fn call(groups: &impl Groups, group: GroupId, visit: Visit) -> Result<(GroupId, Reply), Error> {
    let lists: SmallVec<[_; 2]> = visit.lists.iter().map(|List { terms, .. }| terms.clone()).collect();
    let reply = ask(groups, group, Request::Visit(visit)).await?;
    if let Reply::Visited { work, .. } = &reply {
        for (terms, &postings) in lists.iter().zip(work) {
            terms.iter().for_each(|term| groups.count_work(group, term, postings / terms.len() as u64));
        }
    }
    Ok((group, reply))
}

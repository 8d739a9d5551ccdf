//! A trip that carries its own route, so that each group can send it on to the next without the gateway.

use crate::step::{Harvest, List, Outcome, Progress, Reply, Request, Source, Statistics, Step, Task, Visit};
use epochal_model::{Error, ErrorKind, GroupId, Seq};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trip {
    pub task: Arc<Task>,
    pub progress: Progress,
    pub source: Source,
    /// The stops that are still to be made, the next one first.
    pub stops: Vec<(GroupId, Vec<List>)>,
    pub log: Log,
}

/// What the stops so far have to tell the gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub statistics: Vec<(GroupId, Statistics)>,
    pub rest: Option<Range<Seq>>,
}

impl Trip {
    /// Makes the next stop.
    pub fn advance(self, visit: impl FnOnce(&Visit) -> Result<Reply, Error>) -> Result<Reply, Error> {
        let Trip { mut task, progress, source, mut stops, mut log } = self;
        let malformed = || ErrorKind::IllegalArgument.because("a search step has no stop to make");
        let (group, lists) = if stops.is_empty() { return Err(malformed()) } else { stops.remove(0) };
        let stop = Visit { task: task.clone(), progress: progress.clone(), source, lists, last: stops.is_empty() };
        let (outcome, rest, statistics) = match visit(&stop)? {
            Reply::Visited { outcome, rest, statistics } => (outcome, rest, statistics),
            declined => return Ok(declined),
        };
        if !stops.is_empty() && !statistics.fields.is_empty() {
            statistics.weigh(&mut Arc::make_mut(&mut task).score);
        }
        log.statistics.push((group, statistics));
        log.rest = log.rest.or(rest);
        Ok(match (outcome, stops.first()) {
            (Outcome::Onward(batch), Some(&(next, _))) if batch.len() > 0 => {
                let trip = Trip { task, progress, source: Source::Carried(batch), stops, log };
                Reply::Forward(next, Step(Request::Trip(trip)))
            }
            // A batch that runs out had no matches, unless some were left behind for falling short of the bar.
            (Outcome::Onward(_), _) => {
                let matches = (progress.uncounted > 0).then(Default::default);
                Reply::Returned(Harvest { matches, ..Harvest::default() }, log)
            }
            (Outcome::Harvest(harvest), _) => Reply::Returned(harvest, log),
        })
    }
}

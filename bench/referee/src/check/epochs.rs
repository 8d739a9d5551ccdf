//! The promises that follow from times and epochs alone, checked for every search.

use super::{Check, PINNED};
use crate::history::{Ask, Failure, History, SECOND, Write};
use rayon::prelude::*;
use std::collections::HashMap;

const STALENESS_LIMIT: u64 = 5 * SECOND;

/// The highest epoch that any client had been told of, over time.
pub struct Known {
    first: u64,
    /// (time, epoch), both rising.
    steps: Vec<(u64, u64)>,
}

impl Known {
    pub fn new(history: &History, with_stale: bool) -> Self {
        let answers = history.reads.iter().filter_map(|read| {
            read.result.ok().filter(|seen| with_stale || !seen.stale).map(|seen| (read.trip.done, seen.epoch))
        });
        let acknowledgements = history.bulks.iter().filter_map(|bulk| {
            bulk.writes.iter().filter_map(Write::acknowledged).max().map(|epoch| (bulk.trip.done, epoch))
        });
        let mut steps: Vec<_> = answers.chain(acknowledgements).collect();
        steps.par_sort_unstable();
        let mut highest = history.first_epoch;
        steps.retain(|&(_, epoch)| {
            let rises = epoch > highest;
            highest = highest.max(epoch);
            rises
        });
        Known { first: history.first_epoch, steps }
    }

    /// The last step before `time`.
    pub fn before(&self, time: u64) -> (u64, u64) {
        self.steps[..self.steps.partition_point(|step| step.0 < time)].last().copied().unwrap_or((0, self.first))
    }
}

/// Neither load nor a fault excuses these, as every request sent is valid.
fn is_wrong(failure: Failure) -> bool {
    matches!(failure, Failure::Partial | Failure::Malformed | Failure::Status(400..=428))
}

pub fn check(history: &History) -> Vec<Check> {
    let mut checks =
        ["proper answers", "fresh", "session order", "stale only with min_epoch", "at most 5 s stale", PINNED]
            .map(Check::new);
    let [proper, fresh, ordered, allowed, recent, pinned] = &mut checks;
    let known_fresh = Known::new(history, false);
    let known = Known::new(history, true);
    let mut sessions = HashMap::new();
    for read in &history.reads {
        let describe = || format!("{read:?}");
        let behind = |(time, epoch)| format!("{read:?}, but epoch {epoch} was known at {time}");
        match (read.result, read.ask) {
            (Err(Failure::Status(404)), Ask::Pinned(_)) => pinned.expect(false, || format!("expired early: {read:?}")),
            (Err(failure), _) if is_wrong(failure) => proper.expect(false, describe),
            (Err(_), _) => {}
            (Ok(seen), Ask::Pinned(epoch)) => pinned.expect(seen.epoch == epoch, describe),
            (Ok(seen), ask) => {
                proper.expect(true, describe);
                let highest = sessions.entry(read.session).or_insert(history.first_epoch);
                ordered.expect(seen.epoch >= *highest, || format!("{read:?}, after epoch {highest}"));
                *highest = seen.epoch.max(*highest);
                if seen.stale {
                    allowed.expect(ask != Ask::Fresh, describe);
                    let floor = known.before(read.trip.sent.saturating_sub(STALENESS_LIMIT));
                    recent.expect(seen.epoch >= floor.1, || behind(floor));
                } else {
                    let floor = known_fresh.before(read.trip.sent);
                    fresh.expect(seen.epoch >= floor.1, || behind(floor));
                }
            }
        }
    }
    // A 404 is a lost listing, which `writes` reports.
    for write in
        history.writes().filter(|write| write.failure().is_some_and(|f| is_wrong(f) && f != Failure::Status(404)))
    {
        proper.expect(false, || format!("{write:?}"));
    }
    checks.into()
}

//! Holds a history to the promises of availability. Whether the answers were right is the referee's business.
//!
//! Times are microseconds since the traffic began.

use referee::history::{Failure, History, SECOND, Trip, Write};
use referee::stats::percentile_ms;
use std::collections::BTreeMap;
use std::fmt;

const SEARCH_GAP_MS: f64 = 100.0;
const EDIT_GAP_MS: f64 = 250.0;
const EDIT_GAP_WITH_ELECTION_MS: f64 = 1000.0;
/// The benchmark's limits, which hold over the span of a fault of one node.
pub const SEARCH_P99_MS: f64 = 50.0;
pub const SEARCH_P999_MS: f64 = 250.0;
pub const EDIT_P99_MS: f64 = 250.0;
/// A gateway's default timeout, and some time for its refusal to arrive.
const REFUSAL: u64 = 5 * SECOND + SECOND / 4;

/// One fault, from its injection until every node serves again.
pub struct Span {
    pub label: String,
    pub victims: Vec<usize>,
    pub hits_leader: bool,
    pub promise: Promise,
    pub from: u64,
    /// When the cause was gone, and recovery could begin.
    pub healed: u64,
    pub to: u64,
}

/// What clients of the gateways that are not victims are promised.
#[derive(Clone, Copy, PartialEq)]
pub enum Promise {
    /// No request fails, and neither searches nor acknowledgements stop for long.
    CarryOn,
    /// No search fails. A write that does gets 503, or the 500 of an unknown outcome without a key, in time.
    SearchesOnly,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Search,
    Edit,
}

/// One request of the offered load.
pub struct Attempt {
    pub kind: Kind,
    pub trip: Trip,
    pub failure: Option<Failure>,
}

impl Attempt {
    /// Every request but those that a victim's own gateway had during its fault, in the order of their ends.
    pub fn all(history: &History, spans: &[Span]) -> Vec<Attempt> {
        let searches = history.reads.iter().map(|read| (Kind::Search, read.trip, read.result.err()));
        let edits = history.bulks.iter().map(|bulk| {
            let failure = bulk.writes.iter().find_map(Write::failure);
            (Kind::Edit, bulk.trip, failure.or((bulk.dropped > 0).then_some(Failure::Backlog)))
        });
        let attempts = searches.chain(edits).map(|(kind, trip, failure)| Attempt { kind, trip, failure });
        let mut attempts: Vec<_> = attempts.filter(|attempt| attempt.trip.scheduled).collect();
        attempts.retain(|attempt| !spans.iter().any(|span| attempt.is_during(span) && attempt.went_to(&span.victims)));
        attempts.sort_by_key(|attempt| attempt.trip.done);
        attempts
    }

    fn is_during(&self, span: &Span) -> bool {
        self.trip.due <= span.to && self.trip.done >= span.from
    }

    /// One that was lost to the backlog went nowhere.
    fn went_to(&self, nodes: &[usize]) -> bool {
        self.failure != Some(Failure::Backlog) && nodes.contains(&self.trip.node)
    }

    fn may_fail_during(&self, span: &Span) -> bool {
        let in_time = self.trip.done - self.trip.sent <= REFUSAL;
        match (span.promise, self.kind, self.failure) {
            (Promise::Nothing, ..) => true,
            (Promise::SearchesOnly, Kind::Edit, Some(Failure::Status(500 | 503))) => in_time,
            // Writes that wait for their timeout hold all of the referee's clients.
            (Promise::SearchesOnly, Kind::Edit, Some(Failure::Backlog)) => true,
            _ => false,
        }
    }

    pub fn latency(&self) -> u64 {
        self.trip.done.saturating_sub(self.trip.due)
    }
}

/// How one kind of request fared during a span, in milliseconds.
pub struct Figures {
    /// The longest time without an answer.
    pub gap: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Figures {
    /// Latencies are of the fault's own time, or recovery would dilute them. Gaps and the maximum include recovery.
    pub fn of(attempts: &[Attempt], span: &Span, kind: Kind) -> Figures {
        let answered = || attempts.iter().filter(|attempt| attempt.kind == kind && attempt.failure.is_none());
        let mut times: Vec<u64> = answered().map(|attempt| attempt.trip.done).collect();
        if times.first().is_none_or(|&first| first > span.from) {
            times.insert(0, span.from);
        }
        times.push(span.to.max(times[times.len() - 1]));
        let gaps = times.windows(2).filter(|pair| pair[0] <= span.to && pair[1] >= span.from);
        let gap = gaps.map(|pair| pair[1] - pair[0]).max().unwrap_or(0);

        // A fault that is over at once, such as the swap of a disk, is all recovery.
        let until = if span.healed - span.from < SECOND { span.to } else { span.healed };
        let during = || answered().filter(|attempt| attempt.is_during(span));
        let mut latencies: Vec<u64> =
            during().filter(|attempt| attempt.trip.due <= until).map(Attempt::latency).collect();
        latencies.sort_unstable();
        let max = during().map(Attempt::latency).max().unwrap_or(0);
        let [p99, p999] = [0.99, 0.999].map(|share| percentile_ms(&latencies, share));
        Figures { gap: gap as f64 / 1000.0, p99, p999, max: max as f64 / 1000.0 }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "gap {:.0}, p99 {:.0}, max {:.0} ms", self.gap, self.p99, self.max)
    }
}

/// The requests that failed though no promise allowed it, during faults or between them.
pub fn failures(attempts: &[Attempt], spans: &[Span]) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<&Trip>>::new();
    for attempt in attempts {
        let excused = || spans.iter().any(|span| attempt.is_during(span) && attempt.may_fail_during(span));
        if let Some(failure) = attempt.failure.filter(|_| !excused()) {
            groups.entry((attempt.kind, failure)).or_default().push(&attempt.trip);
        }
    }
    let describe = |((kind, failure), trips): ((Kind, Failure), Vec<&Trip>)| {
        let count = trips.len();
        let first = trips[0];
        let gateway = harness::layout::name(trips[0].node);
        let [due, done] = [first.due, first.done].map(|time| time as f64 / SECOND as f64);
        format!("{count} x {kind:?} failed with {failure}, the first from {due:.2} to {done:.2} s through {gateway}")
    };
    groups.into_iter().map(describe).collect()
}

/// The limits on time that were exceeded during a span.
pub fn delays(attempts: &[Attempt], span: &Span) -> Vec<String> {
    if span.promise != Promise::CarryOn {
        return Vec::new();
    }
    let [searches, edits] = [Kind::Search, Kind::Edit].map(|kind| Figures::of(attempts, span, kind));
    let edit_gap = if span.hits_leader { EDIT_GAP_WITH_ELECTION_MS } else { EDIT_GAP_MS };
    let mut limits =
        vec![("searches stopped for", searches.gap, SEARCH_GAP_MS), ("edits stopped for", edits.gap, edit_gap)];
    if span.victims.len() <= 1 {
        limits.push(("searches' p99 was", searches.p99, SEARCH_P99_MS));
        limits.push(("searches' p99.9 was", searches.p999, SEARCH_P999_MS));
        limits.extend((!span.hits_leader).then_some(("edits' p99 was", edits.p99, EDIT_P99_MS)));
    }
    let exceeded = limits.into_iter().filter(|(_, measured, limit)| measured > limit);
    exceeded.map(|(what, ms, limit)| format!("{}: {what} {ms:.0} ms; the limit is {limit}", span.label)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use referee::history::{Ask, Bulk, Outcome, Read, Snapshot};

    const MS: u64 = SECOND / 1000;

    /// A search and an edit every 10 ms for 12 s, through two gateways by turns, answered in 1 ms unless `spoil`ed.
    fn judge(promise: Promise, hits_leader: bool, spoil: impl Fn(Kind, &mut Trip) -> Option<Failure>) -> String {
        let mut history = History::default();
        for number in 0..1200 {
            let due = number * 10 * MS;
            let mut trips = [Trip { node: number as usize % 2, due, sent: due, done: due + MS, scheduled: true }; 2];
            let result = spoil(Kind::Search, &mut trips[0]).map_or(Ok(Snapshot { epoch: 1, stale: false }), Err);
            history.reads.push(Read { trip: trips[0], session: 0, ask: Ask::Fresh, result });
            let outcome = spoil(Kind::Edit, &mut trips[1]).map_or(Outcome::Acknowledged(1), Outcome::Unknown);
            let writes = vec![Write { id: 0, rev: 0, before: None, after: None, outcome }];
            history.bulks.push(Bulk { trip: trips[1], writes, dropped: 0 });
        }
        let from = SECOND;
        let healed = 3 * SECOND;
        let to = 4 * SECOND;
        let spans = [Span { label: "fault".into(), victims: vec![1], hits_leader, promise, from, healed, to }];
        let attempts = Attempt::all(&history, &spans);
        [failures(&attempts, &spans), delays(&attempts, &spans[0])].concat().join("\n")
    }

    fn fail(node: usize, second: u64, failure: Failure) -> impl Fn(Kind, &mut Trip) -> Option<Failure> {
        move |kind, trip| (kind == Kind::Edit && trip.node == node && trip.due / SECOND == second).then_some(failure)
    }

    /// Holds back the answers to one kind of request from 2 s on.
    fn stall(stalled: Kind, ms: u64) -> impl Fn(Kind, &mut Trip) -> Option<Failure> {
        move |kind, trip| {
            if kind == stalled && trip.due >= 2 * SECOND {
                trip.done = trip.done.max(2 * SECOND + ms * MS);
            }
            None
        }
    }

    #[test]
    fn only_the_victims_gateway_may_fail_and_only_during_the_fault() {
        assert_eq!(judge(Promise::CarryOn, false, fail(1, 2, Failure::Connect)), "");
        assert!(judge(Promise::CarryOn, false, fail(0, 2, Failure::Connect)).contains("50 x Edit failed"));
        assert!(judge(Promise::CarryOn, false, fail(1, 5, Failure::Connect)).contains("50 x Edit failed"));
        assert!(judge(Promise::CarryOn, false, fail(1, 2, Failure::Backlog)).contains("backlog"));
    }

    #[test]
    fn edits_may_wait_for_an_election_but_searches_may_not() {
        assert!(judge(Promise::CarryOn, false, stall(Kind::Edit, 500)).contains("edits stopped for 519 ms"));
        assert_eq!(judge(Promise::CarryOn, true, stall(Kind::Edit, 500)), "");
        assert!(judge(Promise::CarryOn, true, stall(Kind::Edit, 1100)).contains("edits stopped"));
        assert!(judge(Promise::CarryOn, true, stall(Kind::Search, 120)).contains("searches stopped"));
    }

    #[test]
    fn without_a_majority_writes_are_refused_properly_and_in_time() {
        assert_eq!(judge(Promise::SearchesOnly, false, fail(0, 2, Failure::Status(500))), "");
        assert!(judge(Promise::SearchesOnly, false, fail(0, 2, Failure::Status(504))).contains("status 504"));
        assert_ne!(judge(Promise::SearchesOnly, false, fail(0, 2, Failure::Malformed)), "");
        assert!(judge(Promise::SearchesOnly, false, fail(0, 2, Failure::Timeout)).contains("timeout"));
        let late =
            |kind, trip: &mut Trip| fail(0, 2, Failure::Status(503))(kind, trip).inspect(|_| trip.done += 5500 * MS);
        assert!(judge(Promise::SearchesOnly, false, late).contains("status 503"));
    }
}

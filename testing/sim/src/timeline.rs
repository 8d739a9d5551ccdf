//! When each node was in trouble, for the checker to tell which promises applied to a call.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trouble {
    /// It has a fault, or has not yet got over one.
    Out,
    Frozen,
    /// Its disk has little room.
    ShortOfSpace,
    /// Nothing that it sends reaches this node. Only links between gateways and the coordinator are recorded.
    Unheard(usize),
}

#[derive(Default)]
pub(crate) struct Timeline {
    periods: Vec<Period>,
    ongoing: BTreeSet<(Trouble, usize)>,
}

struct Period {
    trouble: Trouble,
    node: usize,
    from: Duration,
    until: Duration,
}

impl Timeline {
    pub fn set(&mut self, trouble: Trouble, node: usize, holds: bool, now: Duration) {
        if holds && self.ongoing.insert((trouble, node)) {
            self.periods.push(Period { trouble, node, from: now, until: Duration::MAX });
        } else if !holds && self.ongoing.remove(&(trouble, node)) {
            let period = self.periods.iter_mut().rfind(|period| (period.trouble, period.node) == (trouble, node));
            period.expect("it was ongoing").until = now;
        }
    }

    pub fn holds(&self, trouble: Trouble, node: usize) -> bool {
        self.ongoing.contains(&(trouble, node))
    }

    /// The nodes that were in this trouble at any moment of a span.
    pub fn ever(&self, trouble: Trouble, span: &RangeInclusive<Duration>) -> BTreeSet<usize> {
        let overlaps = |period: &&Period| period.from <= *span.end() && *span.start() <= period.until;
        self.periods
            .iter()
            .filter(|period| period.trouble == trouble)
            .filter(overlaps)
            .map(|period| period.node)
            .collect()
    }

    /// The latest moment from which no node was out of action for so long, all before `end`. Zero if there is none.
    pub fn start_of_last_calm(&self, length: Duration, end: Duration) -> Duration {
        let outages = self.periods.iter().rev().filter(|period| period.trouble == Trouble::Out);
        let (mut start, mut end) = (end.saturating_sub(length), end);
        while let Some(outage) = outages.clone().find(|outage| outage.from < end && start < outage.until) {
            (start, end) = (outage.from.saturating_sub(length), outage.from);
        }
        start
    }

    /// Whether, within a span, the cuts left a moment for a request and then one for its reply.
    pub fn allows_exchange(&self, asker: usize, peer: usize, span: &RangeInclusive<Duration>) -> bool {
        let cuts = |from, to| self.periods.iter().filter(move |s| (s.trouble, s.node) == (Trouble::Unheard(to), from));
        // A cut that begins just as the span does may have come after the request. One that begins as another ends
        // leaves no moment between them.
        let passes = |from, to, ready: Duration| {
            let holds_up = |cut: &&Period| cut.from <= ready && cut.from != *span.start() && ready < cut.until;
            cuts(from, to).find(holds_up).map_or(ready, |cut| cut.until)
        };
        passes(peer, asker, passes(asker, peer, *span.start())) <= *span.end()
    }
}

#[test]
fn an_exchange_needs_the_way_out_before_the_way_back() {
    let at = Duration::from_secs;
    let mut timeline = Timeline::default();
    timeline.set(Trouble::Unheard(1), 0, true, at(0));
    timeline.set(Trouble::Unheard(1), 0, false, at(2));
    timeline.set(Trouble::Unheard(0), 1, true, at(2));
    assert!(!timeline.allows_exchange(0, 1, &(at(1)..=at(3))));
    assert!(timeline.allows_exchange(1, 0, &(at(1)..=at(3))));
    assert!(!timeline.allows_exchange(1, 0, &(at(3)..=at(4))));
}

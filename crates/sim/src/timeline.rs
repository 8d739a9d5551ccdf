//! When each node was in trouble, for the checker to tell which promises applied to a call.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Plight {
    /// It has a fault, or has not yet got over one.
    Out,
    Frozen,
    /// Its disk has little room.
    Cramped,
    /// Nothing that it sends reaches this node. Only links between gateways and the coordinator are recorded.
    Unheard(usize),
}

#[derive(Default)]
pub(crate) struct Timeline {
    spells: Vec<Spell>,
    ongoing: BTreeSet<(Plight, usize)>,
}

struct Spell {
    plight: Plight,
    node: usize,
    from: Duration,
    until: Duration,
}

impl Timeline {
    pub fn set(&mut self, plight: Plight, node: usize, holds: bool, now: Duration) {
        if holds && self.ongoing.insert((plight, node)) {
            self.spells.push(Spell { plight, node, from: now, until: Duration::MAX });
        } else if !holds && self.ongoing.remove(&(plight, node)) {
            let spell = self.spells.iter_mut().rfind(|spell| (spell.plight, spell.node) == (plight, node));
            spell.expect("it was ongoing").until = now;
        }
    }

    pub fn holds(&self, plight: Plight, node: usize) -> bool {
        self.ongoing.contains(&(plight, node))
    }

    /// The nodes that were in this plight at any moment of a span.
    pub fn ever(&self, plight: Plight, span: &RangeInclusive<Duration>) -> BTreeSet<usize> {
        let overlaps = |spell: &&Spell| spell.from <= *span.end() && *span.start() <= spell.until;
        self.spells.iter().filter(|spell| spell.plight == plight).filter(overlaps).map(|spell| spell.node).collect()
    }

    /// Whether, within a span, the cuts left a moment for a request and then one for its reply.
    pub fn allows_exchange(&self, asker: usize, peer: usize, span: &RangeInclusive<Duration>) -> bool {
        let cuts = |from, to| self.spells.iter().filter(move |s| (s.plight, s.node) == (Plight::Unheard(to), from));
        // A cut that begins just as the span does may have come after the request. One that begins as another ends
        // leaves no moment between them.
        let passes = |from, to, ready: Duration| {
            let holds_up = |cut: &&Spell| cut.from <= ready && cut.from != *span.start() && ready < cut.until;
            cuts(from, to).find(holds_up).map_or(ready, |cut| cut.until)
        };
        passes(peer, asker, passes(asker, peer, *span.start())) <= *span.end()
    }
}

#[test]
fn an_exchange_needs_the_way_out_before_the_way_back() {
    let at = Duration::from_secs;
    let mut timeline = Timeline::default();
    timeline.set(Plight::Unheard(1), 0, true, at(0));
    timeline.set(Plight::Unheard(1), 0, false, at(2));
    timeline.set(Plight::Unheard(0), 1, true, at(2));
    assert!(!timeline.allows_exchange(0, 1, &(at(1)..=at(3))));
    assert!(timeline.allows_exchange(1, 0, &(at(1)..=at(3))));
    assert!(!timeline.allows_exchange(1, 0, &(at(3)..=at(4))));
}

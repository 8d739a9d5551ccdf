//! When each node was in trouble, for the checker to tell which promises applied to a call.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Plight {
    /// It has a fault, or has not yet got over one.
    Out,
    Frozen,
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

    /// Whether a node was in this plight from before a span until after it.
    pub fn throughout(&self, plight: Plight, node: usize, span: &RangeInclusive<Duration>) -> bool {
        let covers = |spell: &Spell| spell.from < *span.start() && *span.end() < spell.until;
        self.spells.iter().any(|spell| (spell.plight, spell.node) == (plight, node) && covers(spell))
    }
}

//! Counts a long list by what an earlier pass has counted in it, less those who have died since.
//!
//! Each *stretch* of a run's list keeps a few such *tallies*, under keys that spell out the condition and the aggregations. The page is
//! then found by the ranking scan, which skips nearly all of the list. A stretch is as long as one of the [ranges](super::ranges) that
//! a long count is cut into, so each of those can leave a tally, and the next such count needs no ranges.

use super::Peers;
use super::pass::Execution;
use super::scan::Source;
use crate::condition::{Condition, Predicate};
use crate::shortcut::Shortcut;
use crate::step::{Counted, Goal, Pass};
use epochal_compat::encode;
use epochal_store::{BLOCK, Masks};
use std::ops::Range;
use std::sync::Arc;

/// A search that takes more to spell out is unlikely to come again.
const MAX_KEY_BYTES: usize = 1024;

/// The key of a pass that counts all of so many postings, if nothing but a posting itself decides what it counts for.
pub fn key(pass: &Pass, postings: usize) -> Option<Arc<[u8]>> {
    // What bears only on the page is no part of a tally. Whatever else is added to a goal must be spelt out in the key.
    let Goal { sort: _, after: _, depth: _, aggregations, names_matches, presumption: _ } = &*pass.goal;
    let is_exhaustive = pass.count_limit > postings as u64 && !names_matches;
    let is_one_term = pass.lists.iter().any(|list| list.id == pass.driver && list.terms.len() == 1);
    let are_plain = aggregations.iter().all(|it| {
        let Counted { column: _, arithmetic: _, required: _, tree: _, objects, script } = it;
        objects.is_none() && script.0.is_none()
    });
    (is_exhaustive && is_one_term && are_plain && is_long(pass, postings)).then_some(())?;
    let mut key = encode(aggregations).to_vec();
    spell(&pass.condition, pass, &mut key)?;
    Some(key.into())
}

/// Lists go by their terms, since their ids differ between plans.
fn spell(condition: &Condition, pass: &Pass, key: &mut Vec<u8>) -> Option<()> {
    let (head, inner) = match condition {
        Condition::In(id) => {
            let list = pass.lists.iter().find(|it| it.id == *id && it.phrase.0.is_none() && it.pattern.0.is_none())?;
            // A mark tells only of the versions that were alive when it was given.
            (encode(&(0u8, &list.terms, list.mark)), &[][..])
        }
        Condition::Column { column, predicate, .. } => (encode(&(1u8, column, predicate)), &[][..]),
        Condition::Not(inner) => (encode(&2u8), std::slice::from_ref(&**inner)),
        Condition::All(clauses) => (encode(&(3u8, clauses.len(), clauses.len())), &clauses[..]),
        Condition::AtLeast(needed, clauses) => (encode(&(3u8, *needed, clauses.len())), &clauses[..]),
        Condition::Among(_) | Condition::Reaches(..) | Condition::Nested(_) | Condition::Script(_) => return None,
    };
    key.extend_from_slice(&head);
    (key.len() <= MAX_KEY_BYTES).then_some(())?;
    inner.iter().try_for_each(|clause| spell(clause, pass, key))
}

/// Whether it has a range of numbers or an area. Few searches choose the same, unlike keywords.
fn has_free_bounds(condition: &Condition) -> bool {
    condition.clauses().iter().any(|clause| match clause {
        Condition::Column { predicate, .. } => matches!(**predicate, Predicate::NumberRange(..) | Predicate::Within(_)),
        _ => false,
    })
}

fn is_long(pass: &Pass, postings: usize) -> bool {
    postings >= pass.limits.short_list as usize
}

/// The places of the stretch that has a block, in a list of so many postings.
pub fn stretch_at(pass: &Pass, postings: usize, block: usize) -> Range<usize> {
    let len = (pass.limits.range_postings.max(pass.limits.short_list).max(1) as usize).next_multiple_of(BLOCK);
    let start = block * BLOCK / len * len;
    start..postings.min(start + len)
}

impl<'a, P: Peers> Execution<'a, P> {
    /// Those of some blocks that the next window may take. None crosses the start of a stretch.
    pub fn within_a_stretch(&self, Source { list, .. }: &Source<'a>, blocks: Range<usize>) -> Range<usize> {
        let start = || stretch_at(self.pass, list.sieve.postings.len(), blocks.end - 1).start / BLOCK;
        self.tally_key.as_ref().map_or(0, |_| start()).max(blocks.start)..blocks.end
    }

    /// The stretch that ends before a block, if it is worth a tally and the pass is to count all of it.
    pub fn stretch_before(&self, Source { list, places, .. }: &Source<'a>, block: usize) -> Option<Range<usize>> {
        self.tally_key.as_ref().filter(|_| !list.sieve.part.is_memtable())?;
        let stretch = stretch_at(self.pass, list.sieve.postings.len(), block - 1);
        let is_whole =
            stretch.end.div_ceil(BLOCK) == block && places.start <= stretch.start && stretch.end <= places.end;
        (is_whole && is_long(self.pass, stretch.len())).then_some(stretch)
    }

    /// Counts a stretch by its tally, if it has one, and leaves it to the ranking scan.
    pub fn count_by_tally(&mut self, source: &mut Source<'a>, stretch: &Range<usize>) -> Option<()> {
        let Source { list, prefilter, liveness, .. } = source;
        let (tally, died) =
            liveness.tally(&list.sieve, self.tally_key.as_ref().filter(|_| self.is_weighed())?, stretch)?;
        let tally = tally.get();
        self.presence.knows_the_living_of(tally.epoch, list.sieve.part).then_some(())?;
        self.presence.forget();
        self.add_work(self.driver, 16 * died.len() as u64 + tally.counts.len() as u64 / 8);
        let mut died = prefilter.begin(list, &mut self.presence, Masks::of_places(&died));
        prefilter.finish(list, &mut self.presence, &mut died);
        prefilter.settle(list, &mut died);
        died.matching.open.is_empty().then_some(())?;
        let before = self.counters.total.count();
        self.counters.count_by_tally(list, tally, &died.matching.possible)?;
        Shortcut::Tally.note();
        Shortcut::TallyOfAStretch.note_if(|| stretch.len() < list.sieve.postings.len());
        let blocks = stretch.start / BLOCK..stretch.end.div_ceil(BLOCK);
        match self.scans.set_aside.last_mut() {
            Some((place, later)) if *place == list.source && later.start == blocks.end => later.start = blocks.start,
            _ => self.scans.set_aside.push((list.source, blocks)),
        }
        self.keep_tally(source, stretch.clone(), before);
        Some(())
    }

    /// Is told that all of a stretch has been counted, and nothing else, since the count was so high.
    pub fn keep_tally(&mut self, Source { list, liveness, .. }: &mut Source<'a>, stretch: Range<usize>, before: u64) {
        if let Some(key) = &self.tally_key
            && let Some((matches, counts)) = self.counters.counts_of(list.source)
            && u64::from(matches) == self.counters.total.count() - before
            && size_of_val(counts) <= stretch.len()
        {
            liveness.keep_tally((key, !has_free_bounds(&self.pass.condition)), stretch, matches, counts);
        }
    }
}

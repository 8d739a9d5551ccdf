//! Counts a long list by what an earlier pass has counted in it, less those who have died since.
//!
//! A segment's list keeps a few such *tallies*, each under a key that spells out the condition and the aggregations. The page is
//! then found by the ranking scan, which skips nearly all of the list.

use super::Peers;
use super::pass::Execution;
use super::scan::Source;
use crate::condition::Condition;
use crate::shortcut::Shortcut;
use crate::step::{Counted, Goal, Pass};
use epochal_compat::encode;
use epochal_store::{Liveness, Masks, Part, Postings};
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

fn is_long(pass: &Pass, postings: usize) -> bool {
    postings >= pass.limits.short_list as usize
}

/// Whether a pass would keep or use a tally of a list.
pub fn is_worthwhile(pass: &Pass, part: Part, postings: &Postings) -> bool {
    is_long(pass, postings.len()) && pass.seqs.start <= part.seqs().start && part.seqs().end <= pass.seqs.end
}

/// Whether it is likely to find one.
pub fn is_expected<'a>(pass: &Pass, key: &[u8], part: Part<'a>, postings: &Postings<'a>) -> bool {
    is_worthwhile(pass, part, postings) && Liveness::is_tallied(part, postings, key)
}

impl<'a, P: Peers> Execution<'a, P> {
    /// Counts the lists that have tallies, and leaves them to the ranking scan.
    pub async fn count_by_tallies(&mut self) {
        let Some(key) = self.tally_key.clone().filter(|_| self.is_weighed()) else { return };
        for (place, &(part, ref postings, _)) in self.reader.postings.iter().enumerate() {
            if is_expected(self.pass, &key, part, postings) && self.count_by_tally(&key, place).is_some() {
                Shortcut::Tally.note();
                self.scans.set_aside.push(place);
                self.pause_if_due().await;
            }
        }
    }

    fn count_by_tally(&mut self, key: &Arc<[u8]>, place: usize) -> Option<()> {
        let mut source = self.open(place);
        let Source { list, prefilter, liveness, .. } = &mut source;
        let (tally, died) = liveness.tally(&list.sieve, key)?;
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
        self.keep_tally(&mut source, before);
        Some(())
    }

    /// Is told that all of a list has been counted, and nothing else, since the count was so high.
    pub fn keep_tally(&mut self, Source { list, liveness, .. }: &mut Source<'a>, before: u64) {
        if let Some(key) = &self.tally_key
            && let Some((matches, counts)) = self.counters.counts_of(list.source)
            && u64::from(matches) == self.counters.total.count() - before
            && is_worthwhile(self.pass, list.sieve.part, &list.sieve.postings)
            && size_of_val(counts) <= list.sieve.postings.len()
        {
            liveness.keep_tally(key, matches, counts);
        }
    }
}

//! Plans for searches of several texts, such as a title and a description, where no list covers the others.

use super::compile::{Compiled, CompiledList};
use crate::condition::{Condition, ListId};
use crate::score::Bm25;

/// Each list is compared with each other, for each pass.
const MAX_LISTS: usize = 64;
const MAX_ORDERED_DRIVERS: usize = 4;

fn are_of_one_word(a: &CompiledList, b: &CompiledList) -> bool {
    a.terms.len() == 1 && a.terms == b.terms && a.place == b.place
}

impl Compiled {
    /// The lists besides some that have just the same postings, since the query names a word twice: alone, say, and in a phrase.
    /// Only those are given that can do a document no harm, so that to take it for absent from one never makes it a match.
    pub(super) fn namesakes(&self, lists: &[ListId]) -> Vec<ListId> {
        let is_namesake =
            |id: &ListId| lists.iter().any(|it| it != id && are_of_one_word(self.list(*it), self.list(*id)));
        let mut harmless = Vec::new();
        if self.lists.len() <= MAX_LISTS && (0..self.lists.len() as u32).any(|id| is_namesake(&ListId(id))) {
            self.condition.driving_lists(&mut harmless);
            self.score.for_each_term(&mut |term| harmless.push(term.list));
            harmless.retain(is_namesake);
        }
        harmless
    }

    /// The place of the first of some lists that has over so many postings, is of the same text as the last, and follows one of another.
    pub(super) fn first_of_the_last_text(&self, lists: &[ListId], postings: u64) -> Option<usize> {
        let text_of = |id: &ListId| self.list(*id).signed_text;
        let last = lists.iter().rev().find_map(text_of)?;
        let other = lists.iter().position(|id| text_of(id).is_some_and(|own| own != last))?;
        (other..lists.len())
            .find(|&at| text_of(&lists[at]) == Some(last) && self.list(lists[at]).estimate > Some(postings))
    }

    /// Turns the drivers of a count round, if that takes fewer probes. Where all words must be in one text, a pass that excludes
    /// one word of a text need not probe for the others.
    pub(super) fn order_by_probes(&self, drivers: &mut [ListId]) {
        if drivers.len() > MAX_ORDERED_DRIVERS || self.first_of_the_last_text(drivers, 0).is_none() {
            return;
        }
        let as_they_were = self.probes(drivers);
        drivers.reverse();
        if as_they_were <= self.probes(drivers) {
            drivers.reverse();
        }
    }

    fn probes(&self, drivers: &[ListId]) -> u64 {
        let of_pass = |(place, &id): (usize, &ListId)| {
            let (driver, mut probed) = (self.list(id), drivers[..place].to_vec());
            let left = self.condition.given(&|list| (list == id || probed.contains(&list)).then_some(list == id));
            left.probed_lists(&mut probed);
            if left == Condition::FALSE { 0 } else { driver.estimate.unwrap_or(0).saturating_mul(probed.len() as u64) }
        };
        drivers.iter().enumerate().map(of_pass).fold(0, u64::saturating_add)
    }

    /// Puts the drivers with a constant score last, if words add half as much again. Their passes are then seldom needed, and
    /// need no probes for the words.
    pub(super) fn put_words_first(&self, drivers: &mut [ListId]) {
        let is_constant = |id: &ListId| self.list(*id).terms.len() != 1;
        if drivers.iter().any(is_constant) && 1.5 * self.score.bound(&|_| 0.0) < self.score.bound(&Bm25::max_score) {
            drivers.sort_by_key(|&id| !self.list(id).is_scored);
        }
    }

    /// Takes in the lengths of lists that have been measured for another query at the same epoch.
    pub(super) fn learn_from(&mut self, other: &Compiled) {
        let mut empty = Vec::new();
        for (id, list) in (0..).map(ListId).zip(&mut self.lists).take(MAX_LISTS) {
            list.is_hot = other.lists.iter().take(MAX_LISTS).any(|it| it.is_hot && are_of_one_word(it, list));
            let mut measured = other.lists.iter().take(MAX_LISTS).filter(|it| it.is_measured);
            if let Some(same) = measured.find(|it| are_of_one_word(it, list)) {
                (list.estimate, list.is_measured) = (same.estimate, true);
                empty.extend((same.estimate == Some(0)).then_some(id));
            }
        }
        if !empty.is_empty() {
            self.condition = self.condition.given(&|list| empty.contains(&list).then_some(false));
        }
    }
}

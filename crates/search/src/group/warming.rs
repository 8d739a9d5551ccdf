//! Starts the cache misses of many of the driver's lists together.
//!
//! A short list takes a dozen misses in a row, and little else. A large table has one in each of some twenty segments.

use super::Peers;
use super::pass::Execution;
use super::scan::Cursor;
use crate::condition::Condition;
use epochal_model::Term;
use epochal_store::{SUPERBLOCK, Wanted};
use smallvec::SmallVec;

/// Later tests meet few postings.
const MAX_TESTS: usize = 3;
/// With fewer lists, little is to be gained.
const MIN_LISTS: usize = 3;

impl<P: Peers> Execution<'_, P> {
    /// Warms the lists that so many blocks from a cursor on are in, and tells how many those are.
    pub fn warm_to_count(&mut self, cursor: Cursor, mut blocks: usize) -> usize {
        let reader = self.reader;
        let is_reached = |place: &usize| {
            let left = blocks.saturating_sub(reader.postings[*place].1.blocks());
            std::mem::replace(&mut blocks, left) > 0
        };
        self.warm(cursor.onwards(reader).map(|cursor| cursor.postings).take(SUPERBLOCK).take_while(is_reached))
    }

    /// Takes lists by their places, and tells how many they were.
    pub fn warm(&mut self, places: impl Iterator<Item = usize>) -> usize {
        let lists = SmallVec::<[_; SUPERBLOCK]>::from_iter(places.map(|place| &self.reader.postings[place]));
        if lists.len() < MIN_LISTS || self.pass.lists[self.driver].terms.len() != 1 {
            return lists.len();
        }
        let term = lists[0].2;
        let lengths = Term::field_of(term.as_bytes()).filter(|_| self.is_scored()).map(|field| field.column());
        let filtered = self.pass.condition.clauses().iter().filter_map(|clause| match clause {
            Condition::Column { column, .. } => Some(*column),
            _ => None,
        });
        let columns: SmallVec<[_; MAX_TESTS]> =
            self.pruner.column().or(lengths).into_iter().chain(filtered).take(MAX_TESTS).collect();
        let marks: SmallVec<[_; MAX_TESTS]> =
            self.presence.tests.iter().filter_map(|test| test.mark).take(MAX_TESTS).collect();
        let companions = self.companions(term);
        // The condition has the rarest first.
        let required = self.pass.condition.clauses().iter().filter_map(Condition::as_list);
        let tests = required.filter_map(|id| self.presence.tests.iter().find(|test| test.id == id));
        let tests = tests.chain(self.presence.tests.iter().filter(|test| !test.is_required));
        let words = tests.filter(|test| test.mark.is_none()).filter_map(|test| test.word_among(&companions));
        let words: SmallVec<[_; MAX_TESTS]> = words.take(MAX_TESTS).collect();
        let wanted = Wanted { columns: &columns, marks: &marks, words: &words, repeats: self.is_scored() };
        wanted.warm(lists.iter().map(|(part, postings, _)| (part, postings)));
        lists.len()
    }
}

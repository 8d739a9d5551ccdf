//! The numbers of the words that flushes have met lately.
//!
//! A flush looks up every word of every row, and the vocabulary takes two cache misses for each. This takes one, and no branch.

use crate::codec::prefetch;
use crate::damage::ensure_intact;
use epochal_model::Head;
use std::hint::select_unpredictable;

const WAYS: usize = 4;
/// That is 8 MiB, and holds the words of about nine mentions in ten.
const MAX_SETS: usize = 1 << 17;

#[derive(Default)]
pub struct RecentWords {
    /// Their number is a power of two.
    sets: Vec<Set>,
}

/// Heads, newest first, each numbered with one more than its word's number, above a bit of parity.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set([u128; WAYS]);

impl RecentWords {
    /// Makes room for about so many words, and may forget all. It must be called before the other methods.
    pub fn expect(&mut self, words: usize) {
        let sets = (words / WAYS).next_power_of_two().min(MAX_SETS);
        if self.sets.len() < sets {
            self.sets = vec![Set::default(); sets];
        }
    }

    #[inline]
    pub fn prefetch(&self, word: Head) {
        prefetch(&self.sets, self.set_of(word));
    }

    /// A word's number plus one, or else 0.
    #[inline]
    pub fn find(&self, word: Head) -> u32 {
        let Set(ways) = &self.sets[self.set_of(word)];
        let pick = |found, &way: &u128| select_unpredictable(Head::split(way).0 == word, way as u32, found);
        let found = ways.iter().fold(0, pick);
        ensure_intact((found == 0) | (parity(word.numbered(found)) == 0), "the number of a word");
        found >> 1
    }

    #[inline]
    pub fn remember(&mut self, word: Head, number: u32) {
        if word.is_whole() && word.len() > 0 && self.find(word) == 0 {
            let set = self.set_of(word);
            let Set(ways) = &mut self.sets[set];
            let numbered = word.numbered((number + 1) << 1);
            *ways = [numbered | u128::from(parity(numbered)), ways[0], ways[1], ways[2]];
        }
    }

    /// Words that are chosen to share a set only push each other out.
    #[inline]
    fn set_of(&self, word: Head) -> usize {
        crate::interner::hash_of(word) as usize & (self.sets.len() - 1)
    }
}

#[inline]
fn parity(bits: u128) -> u32 {
    (bits as u64 ^ (bits >> 64) as u64).count_ones() % 2
}

#[test]
fn a_word_whose_entry_has_flipped_gets_no_wrong_number() {
    let [oak, oat] = [b"oak", b"oao"].map(|word| Head::of(word));
    for bit in 0..u128::BITS {
        let mut recent = RecentWords::default();
        recent.expect(1);
        recent.remember(oak, 5);
        assert_eq!([oak, oat].map(|word| recent.find(word)), [6, 0]);
        recent.sets[0].0[0] ^= 1 << bit;
        assert!(crate::Damage::catch(|| [oak, oat].map(|word| recent.find(word))).ok().is_none_or(|it| it == [0, 0]));
    }
}

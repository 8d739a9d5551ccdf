//! Chooses the words that are to set more bits of a signature. See [`CommonWords`](epochal_model::CommonWords).

use epochal_model::{Index, MAX_COMMON_WORDS, WordHash};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// A word is common if one of so many versions has it. Half or twice as many do about as well.
const VERSIONS_PER_COMMON_WORD: u32 = 1024;
/// With so many sampled, a word that is just common has been seen about eight times.
const MIN_VERSIONS: u32 = 8000;
/// Beyond so many, the counts fade.
const MAX_VERSIONS: u32 = 64_000;
/// Each change has every gateway fetch the catalog, so it waits for a word that is so many times commoner than it need
/// be.
const WORTH_A_CHANGE: u32 = 4;
/// In one sample.
const MAX_SAMPLED_WORDS: usize = 32 << 10;

/// The words of some versions' signed texts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SignedWords {
    versions: u32,
    words: Vec<WordHash>,
}

impl SignedWords {
    /// Takes a version's, unless it is full.
    pub fn add(&mut self, words: impl Iterator<Item = WordHash>) {
        if self.words.len() < MAX_SAMPLED_WORDS {
            self.versions += 1;
            self.words.extend(words);
        }
    }
}

/// How many of the versions sampled lately have each word.
#[derive(Default)]
pub(crate) struct WordCounts {
    versions: u32,
    /// By hash. It is empty until there is something to count.
    counts: Vec<u32>,
}

impl WordCounts {
    pub fn add(&mut self, SignedWords { versions, words }: SignedWords) {
        if self.versions >= MAX_VERSIONS {
            self.versions /= 2;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        self.versions += versions;
        if !words.is_empty() {
            self.counts.resize(1 << u16::BITS, 0);
        }
        words.into_iter().for_each(|WordHash(hash)| self.counts[usize::from(hash)] += 1);
    }

    /// The words that should be common, unless those that are will do.
    ///
    /// One that is seldom written now stays for as long as there is room, since older versions may well have it.
    pub fn advise(&self, index: &Index) -> Option<BTreeSet<WordHash>> {
        if self.versions < MIN_VERSIONS || self.counts.is_empty() {
            return None;
        }
        let least = self.versions.div_ceil(VERSIONS_PER_COMMON_WORD);
        let count = |WordHash(hash): WordHash| self.counts[usize::from(hash)];
        let current: BTreeSet<WordHash> = index.common_words.words().collect();
        let is_newcomer = |&word: &WordHash| count(word) >= least && !current.contains(&word);
        let newcomers = (0..=u16::MAX).map(WordHash).filter(is_newcomer);

        let mut words: Vec<WordHash> = current.iter().copied().chain(newcomers).collect();
        words.sort_by_key(|&word| Reverse(count(word)));
        words.truncate(MAX_COMMON_WORDS);
        // In a full set, words at the edge would otherwise take each other's places without end.
        let weakest = words.get(MAX_COMMON_WORDS - 1).map_or(least, |&last| count(last).max(least));
        let is_worthwhile = words.iter().any(|word| is_newcomer(word) && count(*word) >= WORTH_A_CHANGE * weakest);
        is_worthwhile.then(|| words.into_iter().collect())
    }
}

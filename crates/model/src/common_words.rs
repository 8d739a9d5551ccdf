//! An index's commonest words, which set more bits of a [`Signature`](crate::Signature) than the others do.
//!
//! A search is driven by its rarest word, so the words that signatures are tested for are mostly common ones. Giving
//! them more bits, and the rest fewer, halves the false positives in the same space. This is the weighted Bloom filter
//! of Bruck, Gao and Jiang (2006).
//!
//! ```text
//!  seqs:     0 ......... 120,000 ............ 9,000,000 ...........
//!  "oak":    [ 3 bits    ][ 5                                        the first cohort
//!  "tinsel": [ 3 bits    ][ 2                 ][ 5                   a later one
//!  "zither": [ 3 bits    ][ 2                                        in none
//! ```
//!
//! A word's fewer bits are always among its more, so a search is right to test any number up to those that were set.
//! That is why nothing need be remembered of a word that is no longer common, and why a wrong choice costs only time.

use crate::Seq;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// Each takes about a byte of every epoch that writes to its index. With more, they would fill the signatures.
pub const MAX_COMMON_WORDS: usize = 1536;
const MAX_COHORTS: usize = 8;

const RARE_BITS: u32 = 2;
const UNWEIGHTED_BITS: u32 = 3;
const COMMON_BITS: u32 = 5;

/// Stands for a word. A rare one that shares this with a common one is taken for common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WordHash(pub u16);

/// Which words are common, and since when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommonWords {
    /// The first version whose words have weights, once there is one.
    weighted_from: Option<Seq>,
    /// Oldest first. No word is in two.
    cohorts: Vec<Cohort>,
}

/// Words that have been common in all versions from one on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Cohort {
    from: Seq,
    /// Each hash's distance from the one before, which mostly takes one byte.
    gaps: Vec<u16>,
}

/// How many bits one word has set, in the signatures of any versions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WordWeight {
    weighted_from: Option<Seq>,
    common_from: Option<Seq>,
}

/// How many bits each word is to set in a new version's signature.
pub struct WordWeights {
    /// A bit for each hash. It is empty while words have no weights.
    are_common: Vec<u64>,
}

impl CommonWords {
    /// All of them, in no order.
    pub fn words(&self) -> impl Iterator<Item = WordHash> {
        self.cohorts.iter().flat_map(Cohort::words)
    }

    /// Makes just these words common, from a seq on. No such version may exist yet.
    pub fn replace(&mut self, from: Seq, mut words: BTreeSet<WordHash>) {
        assert!(self.cohorts.last().is_none_or(|last| last.from <= from), "seqs never go back");
        self.weighted_from.get_or_insert(from);
        for cohort in &mut self.cohorts {
            *cohort = Cohort::new(cohort.from, cohort.words().filter(|word| words.remove(word)).collect());
        }
        self.cohorts.push(Cohort::new(from, words));
        self.cohorts.retain(|cohort| !cohort.gaps.is_empty());

        if self.cohorts.len() > MAX_COHORTS {
            // A cohort that joins the next loses the use of its bits in the versions between the two.
            let loss = |pair: &[Cohort]| pair[0].gaps.len() as u128 * u128::from(pair[1].from - pair[0].from);
            let place = (0..MAX_COHORTS).min_by_key(|&place| loss(&self.cohorts[place..])).expect("there are several");
            let earlier = self.cohorts.remove(place);
            let later = &mut self.cohorts[place];
            *later = Cohort::new(later.from, earlier.words().chain(later.words()).collect());
        }
    }

    /// For a search.
    pub fn weight(&self, word: WordHash) -> WordWeight {
        let has_word = |cohort: &&Cohort| cohort.words().find(|&other| other >= word) == Some(word);
        WordWeight {
            weighted_from: self.weighted_from,
            common_from: self.cohorts.iter().find(has_word).map(|it| it.from),
        }
    }

    /// For signing the next versions.
    pub fn weights(&self) -> WordWeights {
        let mut are_common = vec![0; if self.weighted_from.is_some() { (1 << u16::BITS) / 64 } else { 0 }];
        self.words().for_each(|WordHash(hash)| are_common[usize::from(hash / 64)] |= 1 << (hash % 64));
        WordWeights { are_common }
    }
}

impl Cohort {
    fn new(from: Seq, words: BTreeSet<WordHash>) -> Cohort {
        let mut last = 0;
        Cohort {
            from,
            gaps: words.into_iter().map(|WordHash(hash)| hash - std::mem::replace(&mut last, hash)).collect(),
        }
    }

    fn words(&self) -> impl Iterator<Item = WordHash> {
        self.gaps.iter().scan(0, |hash: &mut u16, &gap| {
            *hash = hash.wrapping_add(gap);
            Some(WordHash(*hash))
        })
    }
}

impl WordWeight {
    /// The bits that the word has set in every one of these versions that has it.
    pub fn bits_in(self, seqs: &Range<Seq>) -> u32 {
        let Some(weighted_from) = self.weighted_from.filter(|&from| from < seqs.end) else { return UNWEIGHTED_BITS };
        match self.common_from {
            Some(from) if from <= seqs.start => COMMON_BITS,
            Some(from) if from == weighted_from => UNWEIGHTED_BITS,
            _ => RARE_BITS,
        }
    }

    /// Whether some of these versions may have more than that.
    pub fn changes_in(self, seqs: &Range<Seq>) -> bool {
        [self.weighted_from, self.common_from].into_iter().flatten().any(|from| seqs.start < from && from < seqs.end)
    }
}

impl WordWeights {
    #[inline]
    pub(crate) fn bits(&self, WordHash(hash): WordHash) -> u32 {
        match self.are_common.get(usize::from(hash / 64)) {
            None => UNWEIGHTED_BITS,
            Some(word) if word >> (hash % 64) & 1 == 1 => COMMON_BITS,
            Some(_) => RARE_BITS,
        }
    }
}

#[test]
fn a_search_never_tests_more_bits_than_were_set_however_the_words_change() {
    let mut rng = fastrand::Rng::with_seed(1);
    let vocabulary = [0, 1, 63, 64, 300, 9000, u16::MAX].map(WordHash);
    for _ in 0..20 {
        let mut common = CommonWords::default();
        let mut signed: Vec<WordWeights> = Vec::new();
        let mut words = BTreeSet::new();
        for seq in 0..40 {
            for _ in 0..rng.usize(..3) {
                let word = vocabulary[rng.usize(..vocabulary.len())];
                _ = words.remove(&word) || words.insert(word);
                // These stay, so that there come to be too many cohorts.
                words.insert(WordHash(100 + seq as u16));
                common.replace(seq, words.clone());
                assert_eq!(common.words().collect::<BTreeSet<_>>(), words);
            }
            signed.push(common.weights());
            for word in words.iter().copied().chain(vocabulary) {
                let start = rng.u64(..=seq);
                let end = rng.u64(start..=seq) + 1;
                let tested = common.weight(word).bits_in(&(start..end));
                assert!(signed[start as usize..end as usize].iter().all(|weights| tested <= weights.bits(word)));
                assert_eq!(common.weight(word).bits_in(&(seq..seq + 1)), signed[seq as usize].bits(word));
            }
        }
        assert_eq!(common.cohorts.len(), MAX_COHORTS);
    }
}

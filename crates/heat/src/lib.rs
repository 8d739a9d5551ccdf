//! Finds hot terms in samples of the traffic, and chooses shards for their pieces.
//!
//! A [`Counter`] makes a [`Sample`] of some writes or some searches. [`Heat`] adds samples up, and [`Heat::advise`]
//! says which terms should be placed anew. It starts from the shards: a term is split only if its shard is overloaded,
//! and into as few pieces as will do, since each piece can cost its searches a step. In a new index, the commonest
//! words are also dealt out among the groups by the work that their searches are expected to be.
//!
//! Nothing here can make an answer wrong, and nothing does I/O. The gateway takes the samples and acts on the advice.

mod advice;
mod common_words;
mod filters;
mod sample;
#[cfg(test)]
mod tests;
mod tuning;

pub use advice::Advice;
pub use sample::{Counter, Sample, keywords_without_columns};

use advice::{MIN_SEARCHES, MIN_WRITES};
use common_words::WordCounts;
use epochal_model::{Index, Term, WordHash};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What is known of the traffic of one index.
///
/// Samples fade as new ones come, so a lull undoes no split that would soon be wanted back. Time counts only when
/// next to none have come for a whole period.
#[derive(Default)]
pub struct Heat {
    writes: Sample,
    searches: Sample,
    words: WordCounts,
    /// How many searches have ever named each of the common keywords.
    filter_uses: BTreeMap<Term, u64>,
    period: Period,
    /// Whether there are no writes to speak of. Their sample then still tells which words are common.
    is_unwritten: bool,
    /// How many have ever been written, and how many had been at the first sample.
    versions: u64,
    first_versions: Option<u64>,
    /// How many of them have been sampled.
    sampled: u64,
}

/// The events that have been sampled since some age.
#[derive(Default)]
struct Period {
    began: Duration,
    writes: u64,
    searches: u64,
}

/// About as long as it takes to reissue ten million documents, which is what sending terms home can cost.
const PERIOD: Duration = Duration::from_secs(30 * 60);

/// Versions. Half as many tell a shard's load to within 3%.
const FULL_WRITES: u64 = 16_000;
/// Lists read. Their lengths differ so much that it takes many.
const FULL_SEARCHES: u64 = 400_000;
/// In a larger index, a forecast is too weak a reason to reissue the documents of a common term.
const MAX_SMALL_VERSIONS: u64 = 4_000_000;
/// In a smaller one, no list is long enough for its false positives to matter.
const MIN_WEIGHTED_VERSIONS: u64 = 50_000;

impl Heat {
    /// Takes in the terms of some versions that were written lately, and how many the index has had in all.
    pub fn add_writes(&mut self, mut sample: Sample, versions: u64) {
        self.versions = self.versions.max(versions);
        let signed = std::mem::take(&mut sample.signed);
        if self.versions >= MIN_WEIGHTED_VERSIONS {
            self.words.add(signed);
        }
        self.first_versions.get_or_insert(versions);
        self.sampled += sample.events;
        self.period.writes += sample.events;
        self.is_unwritten &= self.period.writes < MIN_WRITES;
        // After a sudden change, what came before would only make the first split too small.
        if sample.has_newcomer_to(&self.writes) {
            self.writes = Sample::default();
        }
        self.writes.absorb(sample, FULL_WRITES);
    }

    /// The words that should set more bits of a signature, unless those that do will serve.
    pub fn common_words(&self, index: &Index) -> Option<BTreeSet<WordHash>> {
        self.words.advise(index)
    }

    /// Takes in the work of some searches.
    pub fn add_searches(&mut self, sample: Sample) {
        self.period.searches += sample.events;
        self.count_filters(&sample);
        self.searches.absorb(sample, FULL_SEARCHES);
    }

    /// Tells for how long samples have been taken. Traffic that has ceased is forgotten.
    pub fn reach_age(&mut self, age: Duration) {
        if age < self.period.began + PERIOD {
            return;
        }
        let ended = std::mem::replace(&mut self.period, Period { began: age, ..Period::default() });
        if ended.writes < MIN_WRITES {
            self.is_unwritten = true;
        }
        if ended.searches < MIN_SEARCHES {
            self.searches = Sample::default();
        }
    }

    /// Whether the index is still small and being written, so that a guess about its searches is cheap to act on.
    fn is_being_filled(&self) -> bool {
        self.writes.events >= MIN_WRITES && !self.is_unwritten && !self.is_large()
    }

    /// A fast load makes a new index large before enough of it has been sampled. It counts as small until then.
    fn is_large(&self) -> bool {
        let began_small = self.first_versions.is_some_and(|versions| versions < MAX_SMALL_VERSIONS);
        self.versions >= MAX_SMALL_VERSIONS && !(began_small && self.sampled <= FULL_WRITES)
    }

    /// Whether more writes would no longer make the advice more precise.
    pub fn is_sure(&self) -> bool {
        self.writes.events >= FULL_WRITES / 2
    }
}

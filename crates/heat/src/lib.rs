//! Finds hot terms in samples of the traffic, and chooses shards for their pieces.
//!
//! A [`Counter`] makes a [`Sample`] of some writes or some searches. [`Heat`] adds samples up, and [`Heat::advise`]
//! says which terms should be placed anew. It starts from the shards: a term is split only if its shard is overloaded,
//! and into as few pieces as will do, since each piece can cost its searches a step.
//!
//! Nothing here can make an answer wrong, and nothing does I/O. The gateway takes the samples and acts on the advice.

mod advice;
mod sample;
#[cfg(test)]
mod tests;

pub use advice::Advice;
pub use sample::{Counter, Sample};

/// What is known of the traffic of one index.
///
/// Samples fade as new ones come, and not with time. So a quiet night undoes no split that the morning would want back.
#[derive(Default)]
pub struct Heat {
    writes: Sample,
    searches: Sample,
}

/// Versions. Half as many tell a shard's load to within 3%.
const FULL_WRITES: u64 = 16_000;
/// Lists read. Their lengths differ so much that it takes many.
const FULL_SEARCHES: u64 = 400_000;

impl Heat {
    /// Takes in the terms of some versions that were written lately.
    pub fn add_writes(&mut self, sample: Sample) {
        // After a sudden change, what came before would only make the first split too small.
        if sample.has_newcomer_to(&self.writes) {
            self.writes = Sample::default();
        }
        self.writes.absorb(sample, FULL_WRITES);
    }

    /// Takes in the work of some searches.
    pub fn add_searches(&mut self, sample: Sample) {
        self.searches.absorb(sample, FULL_SEARCHES);
    }

    /// Whether more writes would no longer make the advice more precise.
    pub fn is_sure(&self) -> bool {
        self.writes.events >= FULL_WRITES / 2
    }
}

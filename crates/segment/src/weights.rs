//! Estimates how many of a segment's bytes belong to some of its rows.
//!
//! Rows can differ in size a hundred thousand times, so their number says little. Instead, bytes are sampled at even
//! distances, and each is traced to the row whose blob, value, keyword or posting it is. All other bytes are shared equally.

use crate::{RowId, deletes::RowSet, dictionary::Dictionary, rows::Rows};
use xxhash_rust::xxh3::xxh3_64;

/// A share is then right to within about a hundredth of the segment.
const MAX_SAMPLES: usize = 2048;
const MIN_BYTES_PER_SAMPLE: usize = 1 << 10;

#[derive(Default)]
pub struct Weights {
    /// The row of each sampled byte.
    owners: Vec<RowId>,
    /// The share of the segment that each stands for.
    share: f64,
}

impl Weights {
    pub fn sample(rows: &Rows, dictionary: &Dictionary) -> Weights {
        let bytes = (rows.file.len() + dictionary.file.len()).saturating_sub(dictionary.debt_bytes() as usize);
        let sampler = Sampler { distance: (bytes / MAX_SAMPLES).max(MIN_BYTES_PER_SAMPLE) };
        let mut owners = Vec::new();
        if rows.len() > 0 {
            rows.sample_owners(sampler, &mut owners);
            dictionary.sample_owners(rows, sampler, &mut owners);
        }
        Weights { share: sampler.distance as f64 / bytes.max(sampler.distance * owners.len()) as f64, owners }
    }

    /// The share of the bytes, other than debts, that are of some among so many rows.
    pub fn share_of(&self, some: &RowSet, rows: u32) -> f64 {
        let sampled = self.owners.iter().filter(|&&row| some.contains(row)).count();
        let untraced = 1.0 - self.share * self.owners.len() as f64;
        (self.share * sampled as f64 + untraced * f64::from(some.len()) / f64::from(rows.max(1))).clamp(0.0, 1.0)
    }
}

/// Chooses the samples.
#[derive(Clone, Copy)]
pub struct Sampler {
    distance: usize,
}

impl Sampler {
    /// How many are due to so many bytes.
    pub fn count(self, bytes: usize) -> usize {
        bytes / self.distance
    }

    /// Those of so many bytes, as ascending places below `len`.
    pub fn places(self, bytes: usize, len: usize) -> impl Iterator<Item = usize> {
        spread(self.count(bytes), len)
    }
}

/// So many ascending places below `len`, one from each equal part. They follow no period that the rows might have too.
pub fn spread(count: usize, len: usize) -> impl Iterator<Item = usize> {
    (0..if len == 0 { 0 } else { count }).map(move |part| (part * len + scatter(part, len)) / count)
}

/// A number below `len` that looks random.
pub fn scatter(seed: usize, len: usize) -> usize {
    xxh3_64(&seed.to_le_bytes()) as usize % len
}

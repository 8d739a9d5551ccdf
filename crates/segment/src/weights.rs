//! Estimates how many of a file's bytes belong to some of its rows.
//!
//! Rows can differ in size a hundred thousand times, so their number says little. Instead, bytes are sampled at even
//! distances, and each is traced to the row whose blob, value, keyword or posting it is. All other bytes are shared equally.

use crate::{Header, RowId, deletes::RowSet, dictionary::Dictionary, rows::Rows};
use epochal_model::Seq;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// A share is then right to within about a hundredth of the file.
const MAX_SAMPLES: usize = 2048;
/// A run of several segments has dozens of slabs.
const MAX_SAMPLES_OF_A_SLAB: usize = 128;
const MIN_BYTES_PER_SAMPLE: usize = 1 << 10;

/// Those of a segment's rows.
#[derive(Default)]
pub struct Weights {
    /// The row of each sampled byte.
    owners: Vec<RowId>,
    /// The share of the file that they stand for together.
    traced: f64,
}

impl Weights {
    pub fn sample(rows: &Rows) -> Weights {
        let sampler = Sampler::new(rows.file.len(), MAX_SAMPLES);
        let mut owners = Vec::new();
        if rows.len() > 0 {
            rows.sample_owners(sampler, &mut owners);
        }
        Weights { traced: sampler.share(owners.len(), rows.file.len()), owners }
    }

    /// The share of the bytes that are of some among so many rows.
    pub fn share_of(&self, some: &RowSet, rows: u32) -> f64 {
        let sampled = self.owners.iter().filter(|&&row| some.contains(row)).count();
        blend(self.traced, (sampled, self.owners.len()), f64::from(some.len()) / f64::from(rows.max(1)))
    }
}

/// Those of a slab. They go by seqs, since its rows may be rewritten.
#[derive(Default)]
pub struct SlabWeights {
    /// The seqs of the sampled bytes that are not known to be dead.
    living: Mutex<Vec<Seq>>,
    samples: usize,
    traced: f64,
}

impl SlabWeights {
    pub fn sample(header: &Header, dictionary: &Dictionary) -> SlabWeights {
        let bytes = dictionary.file.len().saturating_sub(dictionary.debt_bytes() as usize);
        let sampler = Sampler::new(bytes, if header.is_own { MAX_SAMPLES } else { MAX_SAMPLES_OF_A_SLAB });
        let living = dictionary.sample_owners(&header.rows, sampler);
        SlabWeights { samples: living.len(), traced: sampler.share(living.len(), bytes), living: living.into() }
    }

    pub fn update(&self, is_alive: impl Fn(Seq) -> bool) {
        self.living.lock().retain(|&seq| is_alive(seq));
    }

    /// The share of the bytes, other than debts, that are of dead rows, given the share of the rows that are dead.
    pub fn dead_share(&self, of_rows: f64) -> f64 {
        blend(self.traced, (self.samples - self.living.lock().len(), self.samples), of_rows)
    }
}

/// A share of a file, by some of all samples where it has been traced, and by the share of the rows elsewhere.
fn blend(traced: f64, (some, all): (usize, usize), of_rows: f64) -> f64 {
    (traced * some as f64 / all.max(1) as f64 + (1.0 - traced) * of_rows).clamp(0.0, 1.0)
}

/// Chooses the samples.
#[derive(Clone, Copy)]
pub struct Sampler {
    distance: usize,
}

impl Sampler {
    fn new(bytes: usize, most: usize) -> Sampler {
        Sampler { distance: (bytes / most).max(MIN_BYTES_PER_SAMPLE) }
    }

    /// The share of some bytes that so many samples stand for.
    fn share(self, samples: usize, bytes: usize) -> f64 {
        ((self.distance * samples) as f64 / bytes.max(1) as f64).min(1.0)
    }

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

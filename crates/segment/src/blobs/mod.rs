//! Blob compression. Each blob is compressed by itself, with a [`Codebook`] that its segment shares, so fetching one
//! touches no other. A codebook is handed on from segment to segment for as long as it suits, since a merge can then
//! copy blobs as they are.

mod codebook;
mod tokenizer;
mod training;

pub use codebook::{Codebook, OVERREAD};

use codebook::Encoder;
use std::sync::Arc;

/// Training on less than this is not worth its time or its codebook.
const MIN_SAMPLE_BYTES: usize = 4 << 10;
/// Blobs that would shrink by a smaller share are left as they are. Vectors are such, and take five times as long to read otherwise.
const MIN_SAVING: f64 = 0.25;
/// No new codebook is trained until the usual one stores this share more than it did at first, or samples have doubled.
const MAX_DECAY: f64 = 0.04;
/// A codebook flatters the blobs that it was trained on, so one in so many is held out to judge it.
const HELD_OUT: usize = 4;
/// So many bytes are gathered before they are encoded. They stay in the cache, along with their tokens.
const BATCH_BYTES: usize = 128 << 10;

/// Compresses blobs in batches.
#[derive(Default)]
pub struct BlobWriter {
    /// Without one, blobs are stored as they are.
    pub codebook: Option<Arc<Codebook>>,
    encoder: Option<Encoder>,
    // The batch.
    plain: Vec<u8>,
    ends: Vec<usize>,
}

impl BlobWriter {
    fn new(codebook: Option<Arc<Codebook>>) -> BlobWriter {
        let encoder = codebook.as_deref().map(Encoder::new);
        BlobWriter { codebook, encoder, ..BlobWriter::default() }
    }

    /// For so many blobs that resemble a sample. It keeps the `usual` codebook, while that suits them.
    pub fn for_blobs(count: u32, sample: &[Vec<u8>], usual: Option<&Arc<Codebook>>) -> BlobWriter {
        let sample_bytes: usize = sample.iter().map(Vec::len).sum();
        let held_out: Vec<&[u8]> = sample.iter().step_by(HELD_OUT).map(Vec::as_slice).collect();
        let plain_bytes = sample_bytes as f64 / sample.len().max(1) as f64 * f64::from(count);
        let cost = |writer: &BlobWriter, ratio: f64| {
            plain_bytes * ratio + writer.codebook.as_ref().map_or(0, |codebook| codebook.bytes()) as f64
        };

        let mut best = BlobWriter::default();
        let mut lowest_cost = plain_bytes * (1.0 - MIN_SAVING);
        if sample_bytes < MIN_SAMPLE_BYTES {
            return best;
        }
        if let Some(usual) = usual {
            let mut kept = BlobWriter::new(Some(usual.clone()));
            let ratio = kept.ratio(&held_out);
            if cost(&kept, ratio) < lowest_cost {
                if ratio < usual.ratio * (1.0 + MAX_DECAY) && sample_bytes < 2 * usual.sample_bytes {
                    return kept;
                }
                lowest_cost = cost(&kept, ratio);
                best = kept;
            }
        }

        let others: Vec<&[u8]> = sample.chunks(HELD_OUT).flat_map(|blobs| &blobs[1..]).map(Vec::as_slice).collect();
        let codebook = training::train(&others);
        let mut trained = BlobWriter { encoder: Some(Encoder::new(&codebook)), ..BlobWriter::default() };
        let ratio = trained.ratio(&held_out);
        trained.codebook = Some(Arc::new(codebook.with_record(sample_bytes, ratio)));
        if cost(&trained, ratio) < lowest_cost { trained } else { best }
    }

    /// Adds a blob to the batch, and tells whether that should now be drained.
    pub fn add(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> bool {
        append(&mut self.plain);
        self.ends.push(self.plain.len());
        self.plain.len() + size_of_val(&self.ends[..]) >= BATCH_BYTES
    }

    /// Hands over each blob of the batch as it is to be stored.
    pub fn drain(&mut self, mut each: impl FnMut(&[u8])) {
        match &mut self.encoder {
            Some(encoder) => encoder.encode(&self.plain, &self.ends, each),
            None => [0].iter().chain(&self.ends).zip(&self.ends).for_each(|(&from, &to)| each(&self.plain[from..to])),
        }
        self.plain.clear();
        self.ends.clear();
    }

    /// The share of some blobs' bytes that would be stored.
    fn ratio(&mut self, blobs: &[&[u8]]) -> f64 {
        let mut stored_bytes = 0;
        for blob in blobs {
            if self.add(|out| out.extend_from_slice(blob)) {
                self.drain(|stored| stored_bytes += stored.len());
            }
        }
        self.drain(|stored| stored_bytes += stored.len());
        stored_bytes as f64 / blobs.iter().map(|blob| blob.len()).sum::<usize>().max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blobs of a few dozen words, which the seed chooses, and some stray bytes.
    fn blobs(seed: u64, count: usize) -> Vec<Vec<u8>> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let words: Vec<Vec<u8>> = (0..60).map(|_| (0..rng.usize(1..24)).map(|_| rng.u8(..)).collect()).collect();
        let mut blob = || -> Vec<u8> {
            let length = rng.usize(..100) >> rng.u8(..7);
            (0..length).flat_map(|_| words.get(rng.usize(..64)).cloned().unwrap_or(vec![rng.u8(..)])).collect()
        };
        (0..count).map(|_| blob()).collect()
    }

    #[test]
    fn blobs_come_back_whether_or_not_they_resemble_the_sample() {
        let mut writer = BlobWriter::for_blobs(1 << 20, &blobs(1, 3000), None);
        let codebook = writer.codebook.clone().unwrap();
        assert!(codebook.ratio < 0.2, "{}", codebook.ratio);
        let blobs = [blobs(1, 500), blobs(2, 500)].concat();
        for batch in (1..9).flat_map(|size| blobs.chunks(size * size)) {
            batch.iter().for_each(|blob| _ = writer.add(|out| out.extend_from_slice(blob)));
            let mut read = Vec::new();
            writer.drain(|stored| {
                read.push(Vec::new());
                codebook.decode(&[stored, &[0x55; OVERREAD]].concat(), read.last_mut().unwrap());
            });
            assert_eq!(read, batch);
        }
    }

    #[test]
    fn a_codebook_is_kept_while_it_suits_and_none_is_stored_where_it_would_not_pay() {
        let all = blobs(1, 2000);
        let usual = BlobWriter::for_blobs(1 << 20, &all[..1000], None).codebook;
        let next = |count, sample: &[Vec<u8>]| BlobWriter::for_blobs(count, sample, usual.as_ref()).codebook;
        assert!(next(1 << 20, &all[1000..]) == usual);
        assert!(next(1 << 20, &blobs(2, 1000)).is_some_and(|codebook| Some(codebook) != usual));
        assert!(next(10, &all[..10]).is_none());
        let mut rng = fastrand::Rng::with_seed(1);
        let noise: Vec<Vec<u8>> = (0..1000).map(|_| (0..100).map(|_| rng.u8(..)).collect()).collect();
        assert!(next(1 << 20, &noise).is_none());
    }
}

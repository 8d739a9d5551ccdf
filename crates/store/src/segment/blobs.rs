//! Blob compression. Each blob is compressed by itself, with a table of FSST symbols that its segment shares, so
//! fetching one touches no other. A table is handed on from segment to segment for as long as it suits, since a merge
//! can then copy blobs as they are.

use super::encoder::Encoder;
use fsst::{Compressor, Decompressor, Symbol};

/// Training on less than this is not worth its time or its table.
const LEAST_SAMPLE_BYTES: usize = 4 << 10;

/// A table is kept until a new one would save this share of the bytes.
const LEAST_GAIN: f64 = 0.04;

/// The symbols as a footer holds them: each one's bytes and length. With none, blobs are stored as they are.
pub type StoredSymbols = Vec<(u64, u8)>;

/// So many bytes are gathered before they are encoded. They stay in the cache, along with their codes.
const BATCH_BYTES: usize = 64 << 10;

/// Compresses blobs in batches.
#[derive(Default)]
pub struct BlobWriter {
    pub symbols: StoredSymbols,
    encoder: Option<Encoder>,
    // The batch.
    plain: Vec<u8>,
    ends: Vec<usize>,
    codes: Vec<u8>,
}

impl BlobWriter {
    fn new(symbols: StoredSymbols) -> BlobWriter {
        let encoder = (!symbols.is_empty()).then(|| Encoder::new(&symbols));
        BlobWriter { symbols, encoder, ..BlobWriter::default() }
    }

    /// Keeps the `usual` symbols, unless the sample shows that others would do clearly better.
    pub fn train(sample: &[Vec<u8>], usual: &[(u64, u8)]) -> BlobWriter {
        let kept = BlobWriter::new(usual.to_vec());
        if sample.iter().map(Vec::len).sum::<usize>() < LEAST_SAMPLE_BYTES {
            return kept;
        }
        // A table flatters the blobs that it was trained on, so it is judged by the others.
        let trained = Compressor::train(&sample.iter().step_by(2).map(Vec::as_slice).collect());
        let trained = trained.symbol_table().iter().zip(trained.symbol_lengths());
        let trained = BlobWriter::new(trained.map(|(symbol, &length)| (symbol.to_u64(), length)).collect());
        let cost = |writer: &mut BlobWriter| {
            let mut bytes = 0;
            for blob in sample.iter().skip(usize::from(sample.len() > 1)).step_by(2) {
                writer.add(|out| out.extend_from_slice(blob));
            }
            writer.drain(|stored| bytes += stored.len());
            bytes as f64
        };
        let better =
            |mut best, mut other| if cost(&mut other) < cost(&mut best) * (1.0 - LEAST_GAIN) { other } else { best };
        [BlobWriter::default(), trained].into_iter().fold(kept, better)
    }

    /// Adds a blob to the batch, and tells whether that should now be drained.
    pub fn add(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> bool {
        append(&mut self.plain);
        self.ends.push(self.plain.len());
        self.plain.len() + size_of_val(&self.ends[..]) >= BATCH_BYTES
    }

    /// Hands over each blob of the batch as it is to be stored.
    pub fn drain(&mut self, mut each: impl FnMut(&[u8])) {
        match &self.encoder {
            Some(encoder) => encoder.encode(&mut self.plain, &self.ends, &mut self.codes, each),
            None => [0].iter().chain(&self.ends).zip(&self.ends).for_each(|(&from, &to)| each(&self.plain[from..to])),
        }
        self.plain.clear();
        self.ends.clear();
    }
}

pub struct BlobReader(Option<Box<([Symbol; 255], [u8; 255])>>);

impl BlobReader {
    pub fn new(stored: &StoredSymbols) -> BlobReader {
        BlobReader((!stored.is_empty()).then(|| {
            let entry = |code: usize| stored.get(code).copied().unwrap_or_default();
            let symbols = std::array::from_fn(|code| symbol(entry(code).0));
            Box::new((symbols, std::array::from_fn(|code| entry(code).1.min(8))))
        }))
    }

    pub fn append(&self, stored: &[u8], out: &mut Vec<u8>) {
        match self.0.as_deref() {
            Some((symbols, lengths)) => out.extend(Decompressor::new(symbols, lengths).decompress(stored)),
            None => out.extend_from_slice(stored),
        }
    }
}

fn symbol(bytes: u64) -> Symbol {
    Symbol::from_slice(&bytes.to_le_bytes())
}

#[test]
fn blobs_come_back_and_are_as_small_as_the_librarys() {
    let mut rng = fastrand::Rng::with_seed(1);
    let words: Vec<Vec<u8>> = (0..60).map(|_| (0..rng.usize(1..9)).map(|_| rng.u8(..30)).collect()).collect();
    let mut blob = || -> Vec<u8> {
        let (length, stray) = (rng.usize(..100) >> rng.u8(..7), rng.u8(..));
        (0..length).flat_map(|_| words.get(rng.usize(..64)).cloned().unwrap_or(vec![stray])).collect()
    };
    let blobs: Vec<Vec<u8>> = (0..2000).map(|_| blob()).collect();
    let mut writer = BlobWriter::train(&blobs, &[]);
    let (reader, mut bytes) = (BlobReader::new(&writer.symbols), 0);
    for batch in (1..9).flat_map(|size| blobs.chunks(size * size)) {
        batch.iter().for_each(|blob| _ = writer.add(|out| out.extend_from_slice(blob)));
        let mut read = Vec::new();
        writer.drain(|stored| {
            read.push(Vec::new());
            reader.append(stored, read.last_mut().unwrap());
            bytes += stored.len();
        });
        assert_eq!(read, batch);
    }
    let (symbols, lengths): (Vec<_>, Vec<_>) = writer.symbols.iter().map(|&(it, length)| (symbol(it), length)).unzip();
    let library = Compressor::rebuild_from(symbols, lengths);
    assert!(bytes / 8 <= blobs.iter().map(|blob| library.compress(blob).len()).sum::<usize>() * 101 / 100);
}

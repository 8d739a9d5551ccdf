//! Blob compression. Each blob is compressed by itself, with a table of FSST symbols that its segment shares, so
//! fetching one touches no other. A table is handed on from segment to segment for as long as it suits, since a merge
//! can then copy blobs as they are.

use fsst::{Compressor, Decompressor, Symbol};

/// Training on less than this is not worth its time or its table.
const LEAST_SAMPLE_BYTES: usize = 4 << 10;

/// A table is kept until a new one would save this share of the bytes.
const LEAST_GAIN: f64 = 0.04;

/// The symbols as a footer holds them: each one's bytes and length. With none, blobs are stored as they are.
pub type StoredSymbols = Vec<(u64, u8)>;

pub struct BlobWriter(Option<Compressor>);

impl BlobWriter {
    /// Keeps the `usual` symbols, unless the sample shows that others would do clearly better.
    pub fn train(sample: &[Vec<u8>], usual: &[(u64, u8)]) -> BlobWriter {
        let (symbols, lengths): (Vec<_>, Vec<_>) = usual.iter().map(|&(bytes, length)| (symbol(bytes), length)).unzip();
        let kept = BlobWriter((!usual.is_empty()).then(|| Compressor::rebuild_from(symbols, lengths)));
        if sample.iter().map(Vec::len).sum::<usize>() < LEAST_SAMPLE_BYTES {
            return kept;
        }
        // A table flatters the blobs that it was trained on, so it is judged by the others.
        let trained = Compressor::train(&sample.iter().step_by(2).map(Vec::as_slice).collect());
        let cost = |writer: &BlobWriter| {
            let mut stored = Vec::new();
            sample
                .iter()
                .skip(usize::from(sample.len() > 1))
                .step_by(2)
                .for_each(|blob| writer.append(blob, &mut stored));
            stored.len() as f64
        };
        let better = |best, other| if cost(&other) < cost(&best) * (1.0 - LEAST_GAIN) { other } else { best };
        [BlobWriter(None), BlobWriter(Some(trained))].into_iter().fold(kept, better)
    }

    pub fn append(&self, blob: &[u8], out: &mut Vec<u8>) {
        match &self.0 {
            Some(compressor) => out.extend(compressor.compress(blob)),
            None => out.extend_from_slice(blob),
        }
    }

    pub fn symbols(&self) -> StoredSymbols {
        let symbols =
            self.0.iter().flat_map(|compressor| compressor.symbol_table().iter().zip(compressor.symbol_lengths()));
        symbols.map(|(symbol, &length)| (symbol.to_u64(), length)).collect()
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

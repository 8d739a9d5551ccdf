//! Blob compression. Each blob is compressed by itself, with a table of FSST symbols that its segment shares, so
//! fetching one touches no other.

use fsst::{Compressor, Decompressor, Symbol};

/// Training on less than this is not worth its time or its table.
const LEAST_SAMPLE_BYTES: usize = 4 << 10;

/// The symbols as a footer holds them: each one's bytes and length. With none, blobs are stored as they are.
pub type StoredSymbols = Vec<(u64, u8)>;

pub struct BlobWriter(Option<Compressor>);

impl BlobWriter {
    pub fn train(sample: &[Vec<u8>]) -> BlobWriter {
        let plain: usize = sample.iter().map(Vec::len).sum();
        let train = || Compressor::train(&sample.iter().map(Vec::as_slice).collect());
        let helps = |with: &Compressor| sample.iter().map(|blob| with.compress(blob).len()).sum::<usize>() < plain;
        BlobWriter((plain >= LEAST_SAMPLE_BYTES).then(train).filter(helps))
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
            let symbols = std::array::from_fn(|code| Symbol::from_slice(&entry(code).0.to_le_bytes()));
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

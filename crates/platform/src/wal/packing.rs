//! Compresses a log's records, for when the disk is scarcer than the cores.
//!
//! Logs are two thirds of all that a load writes. Packing halves them, for about 5 µs of CPU a kilobyte.

use bytes::Bytes;
use zstd::bulk::{Compressor, decompress};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

use super::format::Stored;

const LEVEL: i32 = 1;
/// A smaller record takes a block of the disk in any case.
const MIN_BYTES: usize = 4 << 10;
/// A larger one would keep every write waiting for a tenth of a second.
const MAX_BYTES: usize = 16 << 20;

/// It keeps its tables from one record to the next.
#[derive(Default)]
pub struct Packer(Option<Compressor<'static>>);

impl Packer {
    /// A frame of the record, unless that is not worth while. It has a checksum of its own, of the record as it was.
    pub fn pack(&mut self, record: &[u8], limit: impl Fn(usize) -> usize) -> Option<Vec<u8>> {
        (limit(MIN_BYTES)..=MAX_BYTES).contains(&record.len()).then_some(())?;
        if self.0.is_none() {
            self.0 = Compressor::new(LEVEL).ok();
            self.0.as_mut()?.set_parameter(CParameter::ChecksumFlag(true)).ok()?;
        }
        self.0.as_mut()?.compress(record).ok().filter(|frame| frame.len() < record.len())
    }
}

pub fn stored<'a>(record: &'a [u8], frame: Option<&'a [u8]>) -> Stored<'a> {
    Stored { bytes: frame.unwrap_or(record), unpacked_len: frame.map(|_| record.len()) }
}

pub fn unpacked_len(frame: &[u8]) -> Option<usize> {
    usize::try_from(get_frame_content_size(frame).ok()??).ok().filter(|&len| len <= MAX_BYTES)
}

pub fn unpack(frame: &[u8], len: usize) -> Option<Bytes> {
    decompress(frame, len).ok().filter(|record| record.len() == len).map(Bytes::from)
}

//! The bytes of a log file.
//!
//! ```text
//! file:    header, then records and seals, and in the last file perhaps zeros
//! header:  an envelope around the number of the file's first record: u64
//! record:  length: u32   | checksum: u64 | bytes
//! packed:  length: u32   | checksum with every bit inverted | a Zstandard frame of the bytes
//! seal:    "SEAL"        | checksum: u64                                  (little-endian)
//! ```
//!
//! A seal is written only after everything before it has been synced. So a bad spot with a seal beyond it is damage,
//! and one without is an append that a crash interrupted. Checksums are seeded with their place in the log, so that
//! neither a stale block nor a copy inside some record can pass for the real thing.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::packing;
use crate::damage::damage;
use crate::envelope::Envelope;

const HEADER: Envelope = Envelope { magic: *b"EPOCHLOG", version: 1 };
pub const HEADER_BYTES: usize = Envelope::BYTES + 8;
/// The size of a seal, and of what precedes a record's bytes.
pub const PREFIX_BYTES: usize = 12;
const SEAL_TAG: [u8; 4] = *b"SEAL";
/// As for a frame, and for the same reason. A length may equal the seal's tag: the checksum tells them apart.
pub const MAX_RECORD_BYTES: usize = 3 << 30;

/// The format of the file whose first record has this number.
#[derive(Clone, Copy)]
pub struct Format {
    pub first: u64,
}

/// An intact record, as it is in its file.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    pub bytes: &'a [u8],
    /// Its own length, if it is [packed](super::packing).
    pub unpacked_len: Option<usize>,
}

/// Where a record is.
#[derive(Clone)]
pub struct Place {
    /// Prefix included.
    pub bytes: Range<u64>,
    /// Of the record as it was appended.
    pub len: usize,
}

impl Stored<'_> {
    pub fn at(self, offset: u64) -> Place {
        let bytes = offset..offset + (PREFIX_BYTES + self.bytes.len()) as u64;
        Place { bytes, len: self.unpacked_len.unwrap_or(self.bytes.len()) }
    }

    /// The record as it was appended, given what it is a part of.
    pub fn open(self, whole: &Bytes) -> Option<Bytes> {
        self.unpacked_len.map_or_else(|| Some(whole.slice_ref(self.bytes)), |len| packing::unpack(self.bytes, len))
    }
}

/// What [`Format::scan`] found intact.
pub struct Scan {
    pub records: Vec<Place>,
    /// The end of the last seal.
    pub sealed: usize,
    /// The end of the last record or seal.
    pub intact: usize,
}

impl Format {
    pub fn from_name(name: &str) -> Option<Format> {
        Some(Format { first: name.strip_suffix(".log")?.parse().ok()? })
    }

    pub fn name(self) -> String {
        format!("{:020}.log", self.first)
    }

    pub fn header(self) -> Vec<u8> {
        HEADER.wrap(self.first.to_le_bytes())
    }

    fn checksum(self, offset: u64, bytes: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bytes, self.first.rotate_left(32) ^ offset).to_le_bytes()
    }

    pub fn put_record(self, offset: u64, record: Stored<'_>, out: &mut Vec<u8>) {
        self.put_prefix(offset, record, out);
        out.extend(record.bytes);
    }

    pub fn put_prefix(self, offset: u64, record: Stored<'_>, out: &mut Vec<u8>) {
        let checksum = self.checksum(offset, record.bytes);
        out.extend((record.bytes.len() as u32).to_le_bytes());
        out.extend(if record.unpacked_len.is_some() { checksum.map(|byte| !byte) } else { checksum });
    }

    pub fn seal(self, offset: u64) -> Vec<u8> {
        [&SEAL_TAG[..], &self.checksum(offset, &SEAL_TAG)].concat()
    }

    /// The intact record that `bytes`, read from `offset`, start with.
    pub fn record(self, offset: u64, bytes: &[u8]) -> Option<Stored<'_>> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let bytes = rest.get(..u32::from_le_bytes(*len) as usize)?;
        let unpacked_len = match self.checksum(offset, bytes) {
            own if own == *checksum => None,
            own if own.map(|byte| !byte) == *checksum => Some(packing::unpacked_len(bytes)?),
            _ => return None,
        };
        Some(Stored { bytes, unpacked_len })
    }

    fn has_seal(self, file: &[u8], at: usize) -> bool {
        file[at..].starts_with(&SEAL_TAG) && file[at..].starts_with(&self.seal(at as u64))
    }

    /// Every record that can be found, with a new list after each bad spot.
    pub fn intact_records(self, file: &[u8]) -> Vec<Vec<Stored<'_>>> {
        let is_intact =
            |&at: &usize| at < file.len() && (self.has_seal(file, at) || self.record(at as u64, &file[at..]).is_some());
        let mut lists = Vec::new();
        let mut records = Vec::new();
        let mut at = HEADER_BYTES;
        while at < file.len() {
            if self.has_seal(file, at) {
                at += PREFIX_BYTES;
            } else if let Some(record) = self.record(at as u64, &file[at..]) {
                at += PREFIX_BYTES + record.bytes.len();
                records.push(record);
            } else {
                lists.push(std::mem::take(&mut records));
                // The spot may be a seal, or a record whose length is right. Failing that, a seal can be searched for.
                let len = file[at..].first_chunk().map_or(0, |len| u32::from_le_bytes(*len) as usize);
                let next = [at + PREFIX_BYTES, at + PREFIX_BYTES + len].into_iter().find(is_intact);
                at = next.or_else(|| (at..file.len()).find(|&later| self.has_seal(file, later))).unwrap_or(file.len());
            }
        }
        lists.push(records);
        lists
    }

    /// Verifies a whole file, up to its torn tail if it has one.
    pub fn scan(self, file: &[u8]) -> io::Result<Scan> {
        if HEADER.open(&file[..HEADER_BYTES.min(file.len())])? != self.first.to_le_bytes() {
            return Err(damage("the header belongs to a file of another name"));
        }
        let mut scan = Scan { records: Vec::new(), sealed: HEADER_BYTES, intact: HEADER_BYTES };
        loop {
            let at = scan.intact;
            if self.has_seal(file, at) {
                scan.intact += PREFIX_BYTES;
                scan.sealed = scan.intact;
            } else if let Some(record) = self.record(at as u64, &file[at..]) {
                scan.intact += PREFIX_BYTES + record.bytes.len();
                scan.records.push(record.at(at as u64));
            } else if (at..file.len()).any(|later| self.has_seal(file, later)) {
                return Err(damage(format!("synced bytes at offset {at} do not match their checksum")));
            } else {
                return Ok(scan);
            }
        }
    }
}

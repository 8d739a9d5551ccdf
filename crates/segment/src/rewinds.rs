//! How a young segment's counts differed at the pins of its generation. See `pinned`.
//!
//! The file is a [`dictionary`](super::dictionary) of the terms whose counts changed after the first pin. In place of
//! postings, each has the steps by which to go back, from the last pin to the first:
//!
//! ```text
//! step = (how many of the pins it applies to) (signed difference from the segment's count)
//! ```

use super::dictionary::{Dictionary, DictionaryWriter};
use super::file::{Format, Output, Soundness};
use crate::Breaks;
use crate::Key;
use crate::codec::{Reader, Shape, put_signed, put_varint};
use bytes::Bytes;
use epochal_model::Head;
use epochal_platform::Dir;
use std::io;

pub struct Rewinds(Dictionary);

impl Rewinds {
    pub fn file_name(segment: u64) -> String {
        format!("{segment:08}.rewinds")
    }

    pub fn open(dir: &Dir, segment: u64) -> io::Result<Rewinds> {
        Dictionary::open(dir, &Rewinds::file_name(segment), Soundness::Whole).map(Rewinds)
    }

    /// Writes and syncs the file, but not its directory. The terms ascend, and `steps` appends those of one.
    pub fn write<'t, T>(
        dir: &Dir,
        segment: u64,
        terms: impl Iterator<Item = (&'t [u8], T)>,
        steps: impl Fn(T, &mut Vec<(usize, i64)>),
        breaks: &Breaks,
    ) -> io::Result<Rewinds> {
        let mut out = DictionaryWriter::new(Output::create(dir, &Rewinds::file_name(segment), Format::V3, breaks)?);
        let mut found = Vec::new();
        for (text, term) in terms {
            steps(term, &mut found);
            let len = found.len() as u32;
            for (pins, difference) in found.drain(..) {
                put_varint(&mut out.out.buffer, pins as u64);
                put_signed(&mut out.out.buffer, difference);
            }
            out.add(Head::of(text), text, Shape::List { len, net: 0 }, Default::default(), 0)?;
        }
        out.finish()?;
        Rewinds::open(dir, segment)
    }

    pub fn file(&self) -> &Bytes {
        self.0.file.stored()
    }

    pub fn checksum(&self) -> u64 {
        self.0.checksum
    }

    /// A term's count at a pin, which is named by its place, less its count in the segment.
    pub fn at(&self, key: Key<'_>, pin: usize) -> i64 {
        let Some(entry) = self.0.find(key) else { return 0 };
        let Shape::List { len, .. } = entry.shape else { return 0 };
        self.0.file.read(entry.start..entry.end, |bytes| {
            let mut reader = Reader(bytes);
            let steps = (0..len).map_while(|_| reader.varint().zip(reader.signed()));
            steps.take_while(|&(pins, _)| pins > pin as u64).last().map_or(0, |(_, difference)| difference)
        })
    }
}

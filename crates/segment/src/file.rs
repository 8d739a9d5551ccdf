//! The frame around each of a segment's files.
//!
//! ```text
//! file     = line* checksum:u64
//! contents = "EPSG" version:u32 body footer supplement? zero* footer-position:u64
//! ```
//!
//! The contents are cut into [`lines`](super::lines), and the zeros fill the last. The footer is a structure in
//! `postcard`'s encoding, which says where things are in the body. From format 4 on, another follows it. If that ends in
//! a `None`, which is a zero, it may leave that out. The checksum is the XXH3 of all that precedes it.

use super::lines::{CONTENT_BYTES, LINE_BYTES, Lines, Seed, Window};
use crate::Breaks;
use crate::codec::{damaged, fixed_at, put_fixed, u64_at, width_of};
use crate::damage::Damage;
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_model::EpochHead;
use epochal_platform::{Dir, FileWriter};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{self, Write};
use std::ops::Range;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const MAGIC: &[u8; 4] = b"EPSG";
/// The oldest that is read.
const VERSION: u32 = 3;
const HEADER: usize = 8;
const TRAILER: usize = 16;
const BUFFER: usize = 256 << 10;

/// The layout of a segment's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u32)]
pub enum Format {
    #[default]
    V3 = VERSION,
    /// Adds covering lists, and the bounds of superblocks. It can hold all that the other can, so the two can be merged.
    V4,
    /// Has compact [ranks](super::ranks), and lists that may be in [runs](super::sorted_run) of several segments.
    V5,
}

impl Format {
    /// For what is flushed once this epoch has been applied. Peers copy segments, so all must be able to read it.
    pub fn after(head: &EpochHead) -> Format {
        match head.cluster_version.0 {
            version if version >= ClusterVersion::V10 => Format::V5,
            version if version >= ClusterVersion::V8 => Format::V4,
            _ => Format::V3,
        }
    }
}

/// What a file must be in order to be opened.
#[derive(Clone, Copy, PartialEq)]
pub enum Soundness {
    /// Every byte is checked first.
    Whole,
    /// Likewise, but on the disk, so that none of it pushes other files out of memory.
    WholeOnDisk,
    /// Only its header and footer are. Any other line fails the read that comes to it.
    InPart,
}

pub struct Opened<Footer, Supplement> {
    pub file: Lines,
    pub format: Format,
    pub footer: Footer,
    pub supplement: Option<Supplement>,
    pub checksum: u64,
}

/// Maps a file, checks it and reads its footer.
pub fn open<Footer: DeserializeOwned, Supplement: DeserializeOwned>(
    dir: &Dir,
    name: &str,
    soundness: Soundness,
) -> io::Result<Opened<Footer, Supplement>> {
    let bytes = if soundness == Soundness::WholeOnDisk {
        check_file(dir, name)?;
        dir.map_on_demand(name)?
    } else {
        dir.map_resident(name)?
    };
    let checksum = match bytes.last_chunk() {
        Some(checksum) if soundness != Soundness::Whole && bytes.len() > LINE_BYTES => {
            Lines::new(name, bytes.clone()).read(0..HEADER, |_| ());
            u64::from_le_bytes(*checksum)
        }
        _ => verify(name, &bytes)?,
    };
    if !bytes.starts_with(MAGIC) {
        return Err(damaged(format!("{name} is not a segment's file")));
    }
    let version = fixed_at(&bytes, MAGIC.len(), 4);
    let Some(format) = [Format::V3, Format::V4, Format::V5].into_iter().find(|&format| format as u64 == version) else {
        let newest = Format::V5 as u32;
        let cause = format!("{name} has format version {version}; this build reads versions {VERSION} to {newest}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
    };
    if bytes.len() < LINE_BYTES {
        return Err(damaged(format!("{name} is cut short")));
    }
    let file = Lines::new(name, bytes);
    let end = file.len() - size_of::<u64>();
    let start = file.number(end, size_of::<u64>()) as usize;
    let footer = file.read(start.min(end)..end, |bytes| match format {
        Format::V3 => postcard::from_bytes(bytes).map(|footer| (footer, None)),
        Format::V4 | Format::V5 => {
            postcard::from_bytes(&[bytes, &[0]].concat()).map(|(footer, supplement)| (footer, Some(supplement)))
        }
    });
    let (footer, supplement) = footer.map_err(|_| damaged(format!("{name} has a malformed footer")))?;
    Ok(Opened { file, format, footer, supplement, checksum })
}

/// Checks every byte of one of an `Export`'s files, as it is on the disk.
pub fn check_file(dir: &Dir, name: &str) -> io::Result<()> {
    const STEP_BYTES: usize = 4 << 20;

    let end = dir.len(name)?.checked_sub(size_of::<u64>() as u64);
    let end = end.ok_or_else(|| damaged(format!("{name} is cut short")))?;
    let mut hasher = Xxh3Default::new();
    for offset in (0..end).step_by(STEP_BYTES) {
        hasher.update(&dir.read_uncached(name, offset, (end - offset).min(STEP_BYTES as u64) as usize)?);
    }
    let is_sound = dir.read_uncached(name, end, size_of::<u64>())? == hasher.digest().to_le_bytes();
    if is_sound { Ok(()) } else { Err(damaged(format!("{name} does not match its checksum"))) }
}

/// Checks all of a file of any kind that a store has, and gives its checksum.
fn verify(name: &str, bytes: &[u8]) -> Result<u64, Damage> {
    if bytes.len() < HEADER + TRAILER {
        return Err(Damage::new(format!("{name} is cut short")));
    }
    let end = bytes.len() - size_of::<u64>();
    let checksum = xxh3_64(&bytes[..end]);
    if checksum == u64_at(bytes, end) {
        Ok(checksum)
    } else {
        Err(Damage::new(format!("{name} does not match its checksum")))
    }
}

/// A verified copy of part of a file of any kind that a store has.
pub fn copy_stored(name: &str, stored: &Bytes, range: Range<usize>) -> Bytes {
    if stored.starts_with(MAGIC) {
        return Lines::new(name, stored.clone()).copy_stored(range);
    }
    // The other kinds are small, and have no lines.
    let copy = Bytes::copy_from_slice(&stored[range]);
    verify(name, stored).map_or_else(|damage| damage.raise(), |_| copy)
}

/// Unsigned numbers of one width, somewhere in a file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Array {
    pub start: usize,
    pub len: usize,
    pub width: usize,
}

impl Array {
    #[inline]
    pub fn get(&self, file: &Lines, index: usize) -> u64 {
        file.number(self.position(index), self.width)
    }

    /// The same, for one of several that are close together.
    #[inline]
    pub fn get_near(&self, window: &mut Window<'_>, index: usize) -> u64 {
        window.number(self.position(index), self.width)
    }

    pub fn iter(self, file: &Lines) -> impl Iterator<Item = u64> {
        let mut window = file.window();
        (0..self.len).map(move |index| self.get_near(&mut window, index))
    }

    #[inline]
    pub fn position(&self, index: usize) -> usize {
        self.start + index * self.width
    }

    pub fn bytes(&self) -> usize {
        self.len * self.width
    }
}

/// A file that is being written.
pub struct Output<'a> {
    /// Append here, and call `drain` now and then.
    pub buffer: Vec<u8>,
    pub format: Format,
    pub file: FileWriter,
    /// The contents that have left the buffer, which are whole lines.
    drained: usize,
    seed: Seed,
    lines: Vec<u8>,
    hasher: Xxh3Default,
    breaks: &'a Breaks<'a>,
}

impl<'a> Output<'a> {
    pub fn create(dir: &Dir, name: &str, format: Format, breaks: &'a Breaks<'a>) -> io::Result<Output<'a>> {
        let buffer = [*MAGIC, (format as u32).to_le_bytes()].concat();
        Ok(Output {
            buffer,
            format,
            file: dir.create(name)?,
            drained: 0,
            seed: Seed::of(name),
            lines: Vec::new(),
            hasher: Xxh3Default::new(),
            breaks,
        })
    }

    pub fn position(&self) -> usize {
        self.drained + self.buffer.len()
    }

    /// Writes the buffer out if it is full.
    #[inline]
    pub fn drain(&mut self) -> io::Result<()> {
        if self.buffer.len() < BUFFER { Ok(()) } else { self.write_buffer() }
    }

    /// Writes numbers, none of which is above `max`.
    pub fn array(&mut self, max: u64, values: impl IntoIterator<Item = u64>) -> io::Result<Array> {
        // So that no number of four bytes lies across two lines, and few of eight.
        self.pad_to(4, 0);
        let mut array = Array { start: self.position(), len: 0, width: width_of(max) };
        for value in values {
            put_fixed(&mut self.buffer, value, array.width);
            array.len += 1;
            self.drain()?;
        }
        Ok(array)
    }

    /// Goes on to the next line, if so many bytes would then touch one line fewer.
    pub fn align(&mut self, len: usize) {
        if (self.position() % CONTENT_BYTES + len).div_ceil(CONTENT_BYTES) > len.div_ceil(CONTENT_BYTES) {
            self.pad_to(CONTENT_BYTES, 0);
        }
    }

    /// Completes the file, and has it synced.
    pub fn finish(mut self, footer: &impl Serialize, supplement: &impl Serialize) -> io::Result<()> {
        let position = self.position() as u64;
        self.buffer.extend(postcard::to_stdvec(footer).map_err(io::Error::other)?);
        if self.format >= Format::V4 {
            self.buffer.extend(postcard::to_stdvec(supplement).map_err(io::Error::other)?);
        }
        self.pad_to(CONTENT_BYTES, size_of_val(&position));
        self.buffer.extend(position.to_le_bytes());
        self.write_buffer()?;
        self.file.write_all(&self.hasher.digest().to_le_bytes())?;
        self.breaks.sync(self.file)
    }

    /// Adds zeros, so that `more` bytes would bring the position to a multiple of `unit`.
    pub fn pad_to(&mut self, unit: usize, more: usize) {
        let end = self.position() + more;
        self.buffer.resize(self.buffer.len() + end.next_multiple_of(unit) - end, 0);
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.breaks.take()?;
        self.breaks.find_room(self.buffer.len() / CONTENT_BYTES * LINE_BYTES)?;
        let whole = self.buffer.as_chunks().0;
        self.lines.clear();
        for (contents, number) in whole.iter().zip(self.drained / CONTENT_BYTES..) {
            self.lines.extend_from_slice(&self.seed.seal(number, contents));
        }
        self.hasher.update(&self.lines);
        self.file.write_all(&self.lines)?;
        let written = whole.len() * CONTENT_BYTES;
        self.drained += written;
        self.buffer.drain(..written);
        Ok(())
    }
}

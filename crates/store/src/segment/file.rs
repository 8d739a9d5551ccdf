//! The frame around each of a segment's files.
//!
//! ```text
//! file = "EPSG" version:u32 body footer footer-position:u64 checksum:u64
//! ```
//!
//! The footer is a structure in `postcard`'s encoding, which says where things are in the body. The checksum is the
//! XXH3 of all that precedes it.

use crate::codec::{damaged, fixed_at, put_fixed, u64_at, width_of};
use crate::maintain::Breaks;
use bytes::Bytes;
use epochal_platform::{Dir, FileWriter};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{self, Write};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const MAGIC: &[u8; 4] = b"EPSG";
const VERSION: u32 = 2;
const HEADER: usize = 8;
const TRAILER: usize = 16;
const BUFFER: usize = 256 << 10;

/// Maps a file, checks it and reads its footer.
pub fn open<Footer: DeserializeOwned>(dir: &Dir, name: &str) -> io::Result<(Bytes, Footer)> {
    let bytes = dir.map(name)?;
    verify(name, &bytes)?;
    let version = fixed_at(&bytes, MAGIC.len(), 4);
    if version != VERSION.into() {
        let cause = format!("{name} has format version {version}; this build reads version {VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
    }
    let end = bytes.len() - TRAILER;
    let footer = bytes.get(u64_at(&bytes, end) as usize..end).and_then(|footer| postcard::from_bytes(footer).ok());
    Ok((bytes, footer.ok_or_else(|| damaged(format!("{name} has a malformed footer")))?))
}

pub fn verify(name: &str, bytes: &[u8]) -> io::Result<()> {
    if bytes.len() < HEADER + TRAILER || !bytes.starts_with(MAGIC) {
        return Err(damaged(format!("{name} is not a segment's file")));
    }
    if xxh3_64(&bytes[..bytes.len() - 8]) != checksum(bytes) {
        return Err(damaged(format!("{name} does not match its checksum")));
    }
    Ok(())
}

pub fn checksum(bytes: &[u8]) -> u64 {
    u64_at(bytes, bytes.len() - 8)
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
    pub fn get(&self, file: &[u8], index: usize) -> u64 {
        fixed_at(file, self.start + index * self.width, self.width)
    }
}

/// A file that is being written.
pub struct Output<'a> {
    /// Append here, and call `drain` now and then.
    pub buffer: Vec<u8>,
    file: FileWriter,
    drained: usize,
    hasher: Xxh3Default,
    breaks: &'a Breaks<'a>,
}

impl<'a> Output<'a> {
    pub fn create(dir: &Dir, name: &str, breaks: &'a Breaks<'a>) -> io::Result<Output<'a>> {
        let buffer = [*MAGIC, VERSION.to_le_bytes()].concat();
        Ok(Output { buffer, file: dir.create(name)?, drained: 0, hasher: Xxh3Default::new(), breaks })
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
        let mut array = Array { start: self.position(), len: 0, width: width_of(max) };
        for value in values {
            put_fixed(&mut self.buffer, value, array.width);
            array.len += 1;
            self.drain()?;
        }
        Ok(array)
    }

    /// Completes the file and syncs it.
    pub fn finish(mut self, footer: &impl Serialize) -> io::Result<()> {
        let position = self.position() as u64;
        self.buffer.extend(postcard::to_stdvec(footer).map_err(io::Error::other)?);
        self.buffer.extend(position.to_le_bytes());
        self.write_buffer()?;
        self.file.write_all(&self.hasher.digest().to_le_bytes())?;
        self.file.sync()
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.breaks.take()?;
        self.hasher.update(&self.buffer);
        self.file.write_all(&self.buffer)?;
        self.drained += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }
}

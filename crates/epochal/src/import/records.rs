//! Where documents come from: each source gives them one by one, as JSON on a single line.

use anyhow::{Context, Result};
use std::fmt;
use std::io::{BufRead, Read};

/// The largest document, and room for what is around it.
pub const MAX_RECORD_BYTES: usize = 17 << 20;

pub trait Records {
    /// Puts the next record's JSON in `text`, which is empty. An error means that no later record can be read either.
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>>;

    /// Whether a record that looks like an action of `_bulk` could be one.
    fn may_be_a_bulk(&self) -> bool {
        true
    }
}

pub struct Record {
    pub place: Place,
    /// Why it has no JSON.
    pub fault: Option<String>,
}

/// How a person finds a record.
pub enum Place {
    Line(u64),
    Item(u64),
    Document(String),
}

impl Record {
    pub fn new(place: Place, fits: bool) -> Record {
        Record { place, fault: (!fits).then(|| format!("it is longer than {} MB", MAX_RECORD_BYTES >> 20)) }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Line(number) => write!(f, "line {number}"),
            Place::Item(number) => write!(f, "item {number}"),
            Place::Document(id) => write!(f, "document {id:?}"),
        }
    }
}

/// NDJSON.
pub struct Lines<R> {
    input: R,
    number: u64,
}

impl<R> Lines<R> {
    pub fn new(input: R) -> Lines<R> {
        Lines { input, number: 0 }
    }
}

impl<R: BufRead> Records for Lines<R> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        loop {
            self.number += 1;
            let read = next_line(&mut self.input, text).with_context(|| format!("reading line {}", self.number))?;
            match read {
                Some(true) if text.trim_ascii().is_empty() => text.clear(),
                _ => return Ok(read.map(|fits| Record::new(Place::Line(self.number), fits))),
            }
        }
    }
}

/// Reads a line, if there is one, and tells whether it fits. The rest of one that does not is skipped.
fn next_line(input: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<Option<bool>> {
    let length = input.take(MAX_RECORD_BYTES as u64).read_until(b'\n', line)?;
    let fits = length < MAX_RECORD_BYTES || line.ends_with(b"\n");
    if !fits {
        input.skip_until(b'\n')?;
    }
    Ok((length > 0).then_some(fits))
}

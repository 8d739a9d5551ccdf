//! Where documents come from: each source gives them one by one, as JSON on a single line.

use anyhow::{Context, Result, bail, ensure};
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
    fn new(place: Place, fits: bool) -> Record {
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

/// The items of one JSON array of any size. Only their ends are found here, so that a bad one does not stop the rest.
pub struct Items<R> {
    bytes: std::io::Bytes<R>,
    number: u64,
    is_closed: bool,
}

impl<R: BufRead> Items<R> {
    pub fn new(input: R) -> Result<Items<R>> {
        let mut items = Items { bytes: input.bytes(), number: 0, is_closed: false };
        ensure!(items.skip_blanks()? == Some(b'['), "it does not begin with [, as a JSON array does");
        Ok(items)
    }

    fn skip_blanks(&mut self) -> Result<Option<u8>> {
        Ok(self.bytes.find(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace)).transpose()?)
    }

    /// Reads through the comma or the bracket after an item, and tells whether the item fits.
    fn read_item(&mut self, text: &mut Vec<u8>) -> Result<bool> {
        let mut depth = 0_usize;
        let mut is_in_string = false;
        let mut is_escaped = false;
        for byte in &mut self.bytes {
            let mut byte = byte?;
            match byte {
                _ if is_escaped => is_escaped = false,
                b'\\' if is_in_string => is_escaped = true,
                b'"' => is_in_string = !is_in_string,
                _ if is_in_string => {}
                b',' | b']' if depth == 0 => {
                    self.is_closed = byte == b']';
                    return Ok(text.len() < MAX_RECORD_BYTES);
                }
                b'{' | b'[' => depth += 1,
                b'}' | b']' => depth = depth.saturating_sub(1),
                b'\n' | b'\r' => byte = b' ',
                _ => {}
            }
            if text.len() < MAX_RECORD_BYTES {
                text.push(byte);
            }
        }
        bail!("the array is cut short in item {}", self.number)
    }
}

impl<R: BufRead> Records for Items<R> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        if !self.is_closed {
            self.number += 1;
            let fits = self.read_item(text)?;
            if !(self.is_closed && text.trim_ascii().is_empty()) {
                return Ok(Some(Record::new(Place::Item(self.number), fits)));
            }
        }
        ensure!(self.skip_blanks()?.is_none(), "there is more after the end of the array");
        Ok(None)
    }
}

#[test]
fn an_array_is_cut_only_between_its_items() {
    let items = |array: &str| {
        let mut items = Items::new(array.as_bytes())?;
        let mut texts = Vec::new();
        let mut text = Vec::new();
        while items.next(&mut text)?.is_some() {
            texts.push(String::from_utf8(std::mem::take(&mut text))?);
        }
        anyhow::Ok(texts)
    };
    assert!(items(" [\n]\n").unwrap().is_empty());
    assert_eq!(items("[{\"a\":\n[1,{}]},\"],\\\"\\\\\",7]").unwrap(), [r#"{"a": [1,{}]}"#, r#""],\"\\""#, "7"]);
    for (array, fault) in [("{}", "begin"), ("[{},{", "cut short in item 2"), ("[{}] [{}]", "more after")] {
        assert!(items(array).unwrap_err().to_string().contains(fault), "{array}");
    }
}

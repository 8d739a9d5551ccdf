//! Reads JSON that a database has escaped once more, as `COPY (SELECT row_to_json(t) FROM t) TO ...` does.
//!
//! A line of that is often valid JSON as it stands, but with `\n` as two characters in the place of each line break.

use crate::import::file::dialect::{begins_with_drive, unescape};
use crate::import::file::profile::Seen;
use crate::import::records::Place;
use memchr::{memchr, memchr_iter};
use serde::de::IgnoredAny;
use std::io::{self, BufRead, Read};

/// Undoes the escapes of a whole file. They hide where its strings end, and so where the items of an array do.
pub struct Unescaped<R>(pub R);

impl<R: BufRead> Read for Unescaped<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.fill_buf()?;
        let bytes = &bytes[..bytes.len().min(out.len())];
        if bytes.first() != Some(&b'\\') {
            let length = memchr(b'\\', bytes).unwrap_or(bytes.len());
            return self.0.read(&mut out[..length]);
        }
        self.0.consume(1);
        let stray = || io::Error::other("it has a backslash that begins no escape of its dialect; leave --dialect out");
        out[0] = self.0.fill_buf()?.first().copied().and_then(unescape).ok_or_else(stray)?;
        self.0.consume(1);
        Ok(1)
    }
}

/// Gives nothing unless that leaves JSON.
pub fn unescaped(mut line: &[u8]) -> Option<Vec<u8>> {
    let mut json = Vec::with_capacity(line.len());
    while let Some(at) = memchr(b'\\', line) {
        json.extend(&line[..at]);
        json.push(unescape(*line.get(at + 1)?)?);
        line = &line[at + 2..];
    }
    json.extend(line);
    serde_json::from_slice::<IgnoredAny>(&json).ok()?;
    // They are between its values, and a record has one line.
    json.iter_mut().filter(|byte| b"\r\n".contains(byte)).for_each(|byte| *byte = b' ');
    Some(json)
}

/// Whether a file may be such a dump.
#[derive(Default)]
pub struct Signs {
    escaped: Seen,
    is_ruled_out: bool,
}

impl Signs {
    pub fn add(&mut self, line: &[u8], place: &Place) {
        if self.is_ruled_out || memchr(b'\\', line).is_none() {
            return;
        }
        // An escaped quote may have joined several items of an array.
        match unescaped(line).or_else(|| unescaped(&[b"[", line, b"]"].concat())) {
            Some(json) => {
                let has_path = memchr_iter(b'"', &json).any(|at| begins_with_drive(&json[at + 1..]));
                let from_backslash = &line[memchr(b'\\', line).unwrap_or_default()..];
                self.escaped.note_if(!has_path, &String::from_utf8_lossy(from_backslash).trim_end(), place);
            }
            // A line that is broken either way proves nothing.
            None => self.is_ruled_out = serde_json::from_slice::<IgnoredAny>(line).is_ok(),
        }
    }

    pub fn example(&self) -> Option<&Seen> {
        (self.escaped.any() && !self.is_ruled_out).then_some(&self.escaped)
    }
}

//! Turns a stream into UTF-8, without ever putting U+FFFD in the place of bad bytes.

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use std::io::{BufRead, Error, ErrorKind, Read, Result};
use std::ops::Range;

const BUFFER_BYTES: usize = 256 << 10;
/// No text of UTF-8 has this byte.
const BAD_BYTE: u8 = 0xff;

pub struct Decoded<R> {
    bytes: R,
    /// `None` once the stream has ended.
    decoder: Option<Decoder>,
    text: Vec<u8>,
    unread: Range<usize>,
    /// The one in which the text so far ends.
    line: usize,
}

impl<R> Decoded<R> {
    /// A byte order mark comes before the encoding, which is UTF-8 unless one is given.
    pub fn new(bytes: R, encoding: Option<&'static Encoding>) -> Decoded<R> {
        let decoder = Some(encoding.unwrap_or(UTF_8).new_decoder());
        Decoded { bytes, decoder, text: vec![0; BUFFER_BYTES + 1], unread: 0..0, line: 1 }
    }
}

impl<R: BufRead> BufRead for Decoded<R> {
    fn fill_buf(&mut self) -> Result<&[u8]> {
        while let Some(decoder) = self.decoder.as_mut().filter(|_| self.unread.is_empty()) {
            let bytes = self.bytes.fill_buf()?;
            let is_last = bytes.is_empty();
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut self.text[..BUFFER_BYTES], is_last);
            self.bytes.consume(read);
            self.line += memchr::memchr_iter(b'\n', &self.text[..written]).count();
            self.unread = 0..written;
            match result {
                // Bad UTF-8 stays bad, so that the reader of its record reports it, and the other records are still taken.
                DecoderResult::Malformed(..) if decoder.encoding() == UTF_8 => {
                    self.text[written] = BAD_BYTE;
                    self.unread.end += 1;
                }
                DecoderResult::Malformed(..) => {
                    let (line, name) = (self.line, decoder.encoding().name());
                    let reason = format!("line {line} is not {name}: it has bytes that mean nothing in that encoding");
                    return Err(Error::new(ErrorKind::InvalidData, reason));
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
        }
        Ok(&self.text[self.unread.clone()])
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let bytes = self.fill_buf()?.read(out)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

//! A short text's words, spelt out, so that each of its postings can come to know the others.
//!
//! ```text
//! text = checksum:u16 field:u16 length:u16 word*
//! word = (length << 1 | has times):u8 term times:u8?
//! ```
//!
//! A partition makes these bytes once. They are copied as they are into the feeds of several groups, and from there into
//! memtables, so nothing is hashed or looked up until the row is flushed.

mod changes;
mod texts;

pub use changes::TextChanges;
pub use texts::Texts;

use crate::damage::ensure_intact;
use epochal_model::FieldId;
use xxhash_rust::xxh3::xxh3_64;

const CHECKSUM_BYTES: usize = 2;
const HEADER_BYTES: usize = 6;
const MAX_TERM_BYTES: usize = 127;
pub const TIMES_BITS: u32 = 5;

/// The short texts of one version, for `ChangeWriter::companions`.
#[derive(Default)]
pub struct Companions {
    bytes: Vec<u8>,
    terms: usize,
}

/// All the words that a row has in one field.
#[derive(Clone, Copy)]
pub struct Text<'a>(pub &'a [u8]);

impl Companions {
    /// The terms of all of a version's texts.
    pub const MAX_TERMS: usize = 64;
    /// Their bytes, as they are sent.
    pub const MAX_BYTES: usize = 2048;

    /// Starts another version.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.terms = 0;
    }

    /// Adds a text, given each of its words as a term, with its frequency. A term with the frequency 0 is a *guest*: one of
    /// another field, whose posting is to know these words too. A term must always be the guest of the same field.
    ///
    /// A text that does not fit is left out whole, and searches then probe for its words.
    #[inline]
    pub fn add<'t>(&mut self, field: FieldId, terms: impl Iterator<Item = (&'t [u8], u32)>) {
        let start = self.bytes.len();
        let mut count = self.terms;
        self.bytes.extend([0; HEADER_BYTES]);
        for (term, times) in terms {
            count += 1;
            if count > Self::MAX_TERMS || term.len() > MAX_TERM_BYTES || times >> TIMES_BITS != 0 {
                return self.bytes.truncate(start);
            }
            self.bytes.push((term.len() as u8) << 1 | u8::from(times != 1));
            self.bytes.extend_from_slice(term);
            self.bytes.extend((times != 1).then_some(times as u8));
        }
        if self.bytes.len() > Self::MAX_BYTES {
            return self.bytes.truncate(start);
        }
        self.terms = count;
        let text = &mut self.bytes[start..];
        let length = text.len() as u16;
        text[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice([field.0, length].map(u16::to_le_bytes).as_flattened());
        let checksum = checksum_of(text);
        text[..CHECKSUM_BYTES].copy_from_slice(&checksum);
    }

    /// Those that did fit.
    #[inline]
    pub fn texts(&self) -> impl Iterator<Item = Text<'_>> {
        unverified_texts(&self.bytes)
    }
}

#[inline]
fn checksum_of(text: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64(&text[CHECKSUM_BYTES..]) as u16).to_le_bytes()
}

#[inline]
fn unverified_texts(mut bytes: &[u8]) -> impl Iterator<Item = Text<'_>> {
    std::iter::from_fn(move || {
        bytes.first()?;
        let length = bytes.first_chunk().map_or(0, |&[_, _, _, _, low, high]| u16::from_le_bytes([low, high]).into());
        ensure_intact((HEADER_BYTES..=bytes.len()).contains(&length), "the length of a row's text");
        bytes.split_off(..length).map(Text)
    })
}

/// The texts of one row, each verified.
#[inline]
pub fn texts_in(bytes: &[u8]) -> impl Iterator<Item = Text<'_>> {
    unverified_texts(bytes).inspect(|text| ensure_intact(text.0.starts_with(&checksum_of(text.0)), "a row's text"))
}

impl<'a> Text<'a> {
    /// That of its words.
    #[inline]
    pub fn field(self) -> FieldId {
        FieldId(u16::from_le_bytes([self.0[2], self.0[3]]))
    }

    /// As they were given to [`Companions::add`].
    #[inline]
    pub fn terms(self) -> impl Iterator<Item = (&'a [u8], u32)> {
        let mut rest = &self.0[HEADER_BYTES..];
        std::iter::from_fn(move || {
            let &header = rest.split_off_first()?;
            let term = rest.split_off(..usize::from(header >> 1))?;
            let times = if header & 1 == 1 { *rest.split_off_first()? } else { 1 };
            Some((term, u32::from(times) % (1 << TIMES_BITS)))
        })
    }

    /// A word's frequency.
    #[inline]
    pub fn times(self, word: &[u8]) -> u32 {
        // All begin with their field, so it is the last byte that tells most of them apart.
        let is_it = |term: &[u8]| (term.len() == word.len()) & (term.last() == word.last()) && term == word;
        self.terms().find(|&(term, _)| is_it(term)).map_or(0, |(_, times)| times)
    }
}

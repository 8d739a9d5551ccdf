//! The layout of the record of a document's nested objects, and how it is read in place.
//!
//! ```text
//! record  = object*                                 in the order of the source
//! object  = path number sized(field*) sized(object*)
//! field   = id tag sized(values)                    by ascending id
//! values  = zigzag*                                 NUMBERS, ascending
//!         | sized(keyword)*                         KEYWORDS, distinct and ascending
//!         | length sized(word*)*                    TEXT: its one-byte length, and each of its strings
//! word    = position sized(bytes)
//! sized(x) = the number of bytes in x, and x
//! ```
//!
//! Every number is a LEB128 varint. A reader skips a whole field or object in one step, and allocates nothing.

use epochal_model::{FieldId, NestedId};
use std::iter::from_fn;

pub(super) const NUMBERS: u64 = 0;
pub(super) const KEYWORDS: u64 = 1;
pub(super) const TEXT: u64 = 2;

/// Some objects that lie side by side.
#[derive(Clone, Copy)]
pub struct Objects<'a>(pub &'a [u8]);

/// One nested object.
#[derive(Clone, Copy)]
pub struct NestedObject<'a> {
    /// What it is one of.
    pub path: NestedId,
    /// How many of the document's nested objects begin before it.
    pub number: usize,
    /// Those that lie directly inside it.
    pub children: Objects<'a>,
    fields: &'a [u8],
}

/// What an object has in one field.
#[derive(Clone, Copy)]
pub struct Values<'a> {
    tag: u64,
    bytes: &'a [u8],
}

/// One string of a text field.
#[derive(Clone, Copy)]
pub struct NestedText<'a>(pub(super) &'a [u8]);

impl<'a> Objects<'a> {
    /// In the order of the source.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = NestedObject<'a>> {
        let mut rest = self.0;
        from_fn(move || {
            let path = NestedId(take_number(&mut rest)? as u16);
            let number = take_number(&mut rest)? as usize;
            let fields = take_sized(&mut rest)?;
            Some(NestedObject { path, number, fields, children: Objects(take_sized(&mut rest)?) })
        })
    }
}

impl<'a> NestedObject<'a> {
    /// About how many fields it takes to pass over all of its own.
    pub fn size(self) -> usize {
        self.fields.len() / 4
    }

    /// `None` if it has no value there.
    #[inline]
    pub fn values(self, field: FieldId) -> Option<Values<'a>> {
        let mut rest = self.fields;
        loop {
            let id = take_number(&mut rest).filter(|&id| id <= field.0.into())?;
            let tag = take_number(&mut rest)?;
            let bytes = take_sized(&mut rest)?;
            if id == u64::from(field.0) {
                return Some(Values { tag, bytes });
            }
        }
    }
}

impl<'a> Values<'a> {
    #[inline]
    fn bytes_if(self, tag: u64) -> &'a [u8] {
        if self.tag == tag { self.bytes } else { &[] }
    }

    /// The encoded numbers, ascending, if it is a field of numbers.
    #[inline]
    pub fn numbers(self) -> impl Iterator<Item = i64> + 'a {
        let mut rest = self.bytes_if(NUMBERS);
        from_fn(move || take_number(&mut rest).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
    }

    /// The distinct keywords, ascending, if it is a field of keywords.
    #[inline]
    pub fn keywords(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.bytes_if(KEYWORDS);
        from_fn(move || take_sized(&mut rest))
    }

    /// The code of its length, if it is a text.
    pub fn length(self) -> Option<u8> {
        self.bytes_if(TEXT).first().copied()
    }

    /// Its strings, if it is a text.
    pub fn texts(self) -> impl Iterator<Item = NestedText<'a>> {
        let mut rest = self.bytes_if(TEXT).get(1..).unwrap_or_default();
        from_fn(move || take_sized(&mut rest).map(NestedText))
    }
}

impl<'a> NestedText<'a> {
    /// Each word after its position. Positions never fall.
    pub fn words(self) -> impl Iterator<Item = (usize, &'a [u8])> {
        let mut rest = self.0;
        from_fn(move || Some((take_number(&mut rest)? as usize, take_sized(&mut rest)?)))
    }
}

pub(super) fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(super) fn put_signed(out: &mut Vec<u8>, number: i64) {
    put_number(out, (number << 1 ^ number >> 63) as u64);
}

pub(super) fn put_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline(always)]
fn take_number(rest: &mut &[u8]) -> Option<u64> {
    if *rest.first()? < 0x80 { rest.split_off_first().map(|&byte| byte.into()) } else { take_long_number(rest) }
}

#[inline]
fn take_long_number(rest: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    Some(number)
}

#[inline]
fn take_sized<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_number(rest)?;
    rest.split_off(..len as usize)
}

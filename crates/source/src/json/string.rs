//! JSON's string literals: finding where one ends, and undoing its escapes.

use std::borrow::Cow;
use wide::u8x16;

const BLOCK: usize = size_of::<u8x16>();

/// A valid string literal.
#[derive(Clone, Copy)]
pub struct Quoted<'a> {
    /// What stands between the quotes.
    pub raw: &'a str,
    pub(super) has_escapes: bool,
}

impl<'a> Quoted<'a> {
    /// The string that the literal stands for.
    #[inline(always)]
    pub fn decode(self) -> Cow<'a, str> {
        if self.has_escapes { Cow::Owned(self.decode_in(&mut String::new()).to_owned()) } else { self.raw.into() }
    }

    /// The same, using `scratch` if there are escapes to undo.
    #[inline]
    pub fn decode_in<'s>(self, scratch: &'s mut String) -> &'s str
    where
        'a: 's,
    {
        if !self.has_escapes {
            return self.raw;
        }
        scratch.clear();
        let mut rest = self.raw;
        while let Some(at) = rest.find('\\')
            && let Some((character, length)) = unescape_lossy(&rest.as_bytes()[at..])
        {
            scratch.push_str(&rest[..at]);
            scratch.push(character);
            rest = &rest[at + length..];
        }
        scratch.push_str(rest);
        scratch
    }

    /// Whether two literals stand for one string. Decoding makes all halves of surrogate pairs alike, which they are not.
    pub fn means_the_same_as(self, other: Quoted) -> bool {
        let is_whole = |it: Quoted| !it.has_escapes || lone_surrogates(it.raw.as_bytes()).next().is_none();
        self.raw == other.raw || (self.decode() == other.decode() && is_whole(self) && is_whole(other))
    }
}

/// Appends a member's key to an object that is being written, after a comma unless it is the first.
#[inline]
pub fn write_key(out: &mut Vec<u8>, key: Quoted) {
    if out.last() != Some(&b'{') {
        out.push(b',');
    }
    out.push(b'"');
    out.extend_from_slice(key.raw.as_bytes());
    out.extend_from_slice(b"\":");
}

/// A bit for each byte that is a quote, and one for each that is a backslash or a control character.
#[inline(always)]
fn quotes_and_escapes(block: u8x16) -> (u32, u32) {
    let is = |byte: u8| block.simd_eq(u8x16::splat(byte));
    (is(b'"').to_bitmask(), (is(b'\\') | block.min(u8x16::splat(0x1f)).simd_eq(block)).to_bitmask())
}

/// Counts the bytes before the first quote, backslash or control character.
#[inline(always)]
pub(super) fn plain_prefix(bytes: &[u8]) -> usize {
    let (blocks, tail) = bytes.as_chunks::<BLOCK>();
    for (index, &block) in blocks.iter().enumerate() {
        let (quotes, escapes) = quotes_and_escapes(block.into());
        if quotes | escapes != 0 {
            return index * BLOCK + (quotes | escapes).trailing_zeros() as usize;
        }
    }
    blocks.len() * BLOCK + tail.iter().take_while(|byte| !matches!(byte, b'"' | b'\\' | ..0x20)).count()
}

/// If a block begins with a number, `true`, `false` or `null`, and has the byte after that, the length of that value.
#[inline(always)]
pub(super) fn bare_value(block: &[u8; BLOCK]) -> Option<usize> {
    let block = u8x16::from(*block);
    let is_space = block.min(u8x16::splat(b' ')).simd_eq(block);
    let closes = (block | u8x16::splat(b'}' ^ b']')).simd_eq(u8x16::splat(b'}'));
    let ends = (is_space | closes | block.simd_eq(u8x16::splat(b','))).to_bitmask();
    (ends != 0).then_some(ends.trailing_zeros() as usize)
}

/// If a block begins with a literal of plain bytes and a comma, the number of those bytes.
#[inline(always)]
pub(super) fn short_literal(block: &[u8; BLOCK]) -> Option<usize> {
    let (quotes, escapes) = quotes_and_escapes((*block).into());
    let commas = u8x16::from(*block).simd_eq(u8x16::splat(b',')).to_bitmask();
    let len = ((quotes | escapes) >> 1 | 1 << BLOCK).trailing_zeros();
    (quotes & quotes >> (len + 1) & commas >> (len + 2) & 1 == 1).then_some(len as usize)
}

/// From outside a string, counts some bytes that have no bracket, backslash or control character, and end outside a string.
/// It takes no branch for each string, whose length no processor could guess.
#[inline]
pub(super) fn plain_elements(bytes: &[u8]) -> usize {
    let (mut end, mut last_quote, mut count) = (0, 0, 0);
    for &block in bytes.as_chunks::<BLOCK>().0 {
        let (quotes, escapes) = quotes_and_escapes(block.into());
        // Square brackets differ from curly ones in this bit alone.
        let curled = u8x16::from(block) | u8x16::splat(b'{' ^ b'[');
        let brackets = (curled.simd_eq(u8x16::splat(b'{')) | curled.simd_eq(u8x16::splat(b'}'))).to_bitmask();
        let plain = (escapes | brackets | 1 << BLOCK).trailing_zeros() as usize;
        let quotes = quotes & ((1 << plain) - 1);
        last_quote = quotes.checked_ilog2().map_or(last_quote, |place| end + place as usize);
        count += quotes.count_ones();
        end += plain;
        if plain < BLOCK {
            break;
        }
    }
    if count % 2 == 0 { end } else { last_quote }
}

/// The character and length of the escape that `bytes` start with. Half of a surrogate pair is no character.
pub(super) fn unescape(bytes: &[u8]) -> Option<(char, usize)> {
    let character = match *bytes.get(1)? {
        byte @ (b'"' | b'\\' | b'/') => char::from(byte),
        b'b' => '\u{8}',
        b'f' => '\u{c}',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        _ => {
            let units = [0, 6].into_iter().map_while(|at| code_unit(bytes.get(at..)?));
            let character = char::decode_utf16(units).next()?.ok()?;
            return Some((character, 6 * character.len_utf16()));
        }
    };
    Some((character, 2))
}

/// The same, but half of a surrogate pair stands for the replacement character, as it does in Lucene's terms.
pub(super) fn unescape_lossy(bytes: &[u8]) -> Option<(char, usize)> {
    unescape(bytes).or_else(|| code_unit(bytes).map(|_| (char::REPLACEMENT_CHARACTER, 6)))
}

fn code_unit(bytes: &[u8]) -> Option<u16> {
    let digits = bytes.get(..6)?.strip_prefix(b"\\u")?;
    digits.iter().try_fold(0, |unit: u16, &digit| Some(unit * 16 + char::from(digit).to_digit(16)? as u16))
}

/// Where some JSON has escapes that are half of a surrogate pair.
fn lone_surrogates(json: &[u8]) -> impl Iterator<Item = usize> {
    let mut next = 0;
    std::iter::from_fn(move || {
        loop {
            let at = next + json.get(next..)?.iter().position(|&byte| byte == b'\\')?;
            next = at + unescape_lossy(&json[at..])?.1;
            if unescape(&json[at..]).is_none() {
                return Some(at);
            }
        }
    })
}

/// JSON with the replacement character for each half of a surrogate pair, which is how documents are indexed.
pub fn without_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    let mut mended = Cow::Borrowed(json);
    for at in lone_surrogates(json) {
        mended.to_mut()[at..at + 6].copy_from_slice(br"\ufffd");
    }
    mended
}

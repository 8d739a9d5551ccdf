//! A cursor over JSON text. Unlike a deserializer, it shows each value as it was written, and passes over values that
//! are already known to be valid without looking inside them.

mod string;

pub use string::{Quoted, without_lone_surrogates, write_key};

use crate::excerpt;
use epochal_model::{Error, ErrorKind};
use foldhash::fast::FixedState;
use smallvec::SmallVec;
use std::{borrow::Cow, hash::BuildHasher, ops::Range};
use string::{bare_value, plain_elements, plain_prefix, short_literal, unescape, unescape_lossy};

/// How deep objects and arrays may nest. All recursion over a source goes through a [`Cursor`], so this bounds it.
const MAX_DEPTH: usize = 100;

/// A position in a JSON text. Between calls it rests on the start of a value, or on what follows one.
#[derive(Clone)]
pub struct Cursor<'a> {
    text: &'a str,
    at: usize,
    depth: usize,
}

/// The three sorts of value.
#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Object,
    Array,
    Scalar,
}

/// A value with nothing inside it.
#[derive(Clone, Copy)]
pub enum Scalar<'a> {
    Null,
    Boolean(bool),
    Number(&'a str),
    String(Quoted<'a>),
}

impl<'a> Cursor<'a> {
    /// Starts on a text that must be an object.
    pub fn at_object(bytes: &'a [u8]) -> Result<Cursor<'a>, Error> {
        let text =
            simdutf8::compat::from_utf8(bytes).map_err(|error| malformed("invalid UTF-8", error.valid_up_to()))?;
        let mut cursor = Cursor { text, at: 0, depth: 0 };
        cursor.skip_space();
        match cursor.shape() {
            Shape::Object => Ok(cursor),
            _ => Err(ErrorKind::BadDocument.because("failed to parse: a document must be a JSON object")),
        }
    }

    /// Starts on a text that begins with a value.
    pub fn at_value(text: &'a str) -> Cursor<'a> {
        Cursor { text, at: 0, depth: 0 }
    }

    /// Checks that the text has ended.
    pub fn finish(self) -> Result<(), Error> {
        if self.at == self.text.len() { Ok(()) } else { Err(malformed("content after the document's end", self.at)) }
    }

    /// How many bytes lie between an earlier cursor and this one.
    pub fn distance_from(&self, earlier: &Cursor) -> usize {
        self.at - earlier.at
    }

    /// How many bytes it has passed.
    #[inline]
    pub fn position(&self) -> usize {
        self.at
    }

    /// The sort of the next value.
    #[inline]
    pub fn shape(&self) -> Shape {
        match self.peek() {
            Some(b'{') => Shape::Object,
            Some(b'[') => Shape::Array,
            _ => Shape::Scalar,
        }
    }

    /// Reads an object. `member` is given each key, and must read that key's value.
    pub fn object(&mut self, mut member: impl FnMut(&mut Self, Quoted<'a>) -> Result<(), Error>) -> Result<(), Error> {
        self.list(b'}', |cursor| {
            if cursor.peek() != Some(b'"') {
                return Err(cursor.expected("a field name in double quotes"));
            }
            let key = cursor.string(false)?;
            cursor.skip_space();
            if !cursor.eat(b':') {
                return Err(cursor.expected("':'"));
            }
            member(cursor, key)
        })
    }

    /// Reads an object that nobody has checked yet, and refuses it if a key repeats.
    pub fn unchecked_object(
        &mut self,
        mut member: impl FnMut(&mut Self, &str) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut keys = SmallVec::<[Cow<str>; 32]>::new();
        // A bit for each hash of a key. Most objects have none twice, and then need no sort.
        let (mut seen, mut may_repeat) = ([0_u64; 16], false);
        self.object(|cursor, key| {
            let key = key.decode();
            member(cursor, &key)?;
            let hash = FixedState::default().hash_one(&*key) as usize;
            let (word, bit) = (&mut seen[hash / 64 % 16], 1 << (hash % 64));
            may_repeat |= *word & bit != 0;
            *word |= bit;
            keys.push(key);
            Ok(())
        })?;
        if !may_repeat {
            return Ok(());
        }
        // Lengths go first because they are much cheaper to compare than bytes.
        keys.sort_unstable_by(|a, b| a.len().cmp(&b.len()).then_with(|| a.bytes().cmp(b.bytes())));
        match keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => {
                Err(malformed(&format!("duplicate field [{}] in the object that ends", excerpt(&pair[0])), self.at))
            }
            None => Ok(()),
        }
    }

    /// Reads an array. `element` must read one value.
    pub fn array(&mut self, element: impl FnMut(&mut Self) -> Result<(), Error>) -> Result<(), Error> {
        self.list(b']', element)
    }

    /// In a valid array, moves from its start or from just after an element to the next element, if there is one.
    pub fn next_element(&mut self) -> bool {
        (self.eat(b'[') || self.eat(b',')) && self.peek() != Some(b']')
    }

    /// In an array, passes an element and the comma after it, if that is a string of one to so many plain bytes, which are at
    /// most 13. Gives the text from its opening quote on, and its length without the quotes.
    #[inline(always)]
    pub fn short_element(&mut self, max_len: usize) -> Option<(&'a [u8; 16], usize)> {
        let literal = self.rest().first_chunk()?;
        let len = short_literal(literal).filter(|len| (1..=max_len).contains(len))?;
        self.at += len + 3;
        self.skip_space();
        Some((literal, len))
    }

    /// Reads a scalar.
    #[inline(always)]
    pub fn scalar(&mut self) -> Result<Scalar<'a>, Error> {
        let scalar = match self.peek() {
            Some(b'"') => Scalar::String(self.string(true)?),
            Some(b'-' | b'0'..=b'9') => Scalar::Number(self.number()?),
            _ if self.eat_word("true") => Scalar::Boolean(true),
            _ if self.eat_word("false") => Scalar::Boolean(false),
            _ if self.eat_word("null") => Scalar::Null,
            _ => return Err(self.expected("a value")),
        };
        self.skip_space();
        Ok(scalar)
    }

    /// Reads any value, only to see that it is valid.
    pub fn check(&mut self) -> Result<(), Error> {
        match self.shape() {
            Shape::Object => self.unchecked_object(|cursor, _| cursor.check()),
            Shape::Array => self.array(Cursor::check),
            Shape::Scalar => self.scalar().map(drop),
        }
    }

    /// Passes over a value that is known to be valid, and returns its text.
    pub fn skip(&mut self) -> Result<&'a str, Error> {
        let start = self.at;
        let mut open = 0_usize;
        loop {
            match self.peek() {
                Some(b'"') => {
                    self.string(true)?;
                    continue;
                }
                Some(b'{' | b'[') => {
                    open += 1;
                    self.at += plain_elements(&self.rest()[1..]);
                }
                Some(b'}' | b']' | b',') | None if open == 0 => return Ok(self.text[start..self.at].trim_ascii_end()),
                Some(b'}' | b']') => open -= 1,
                Some(_) => {}
                None => return Err(self.expected("the end of a value")),
            }
            self.at += 1;
        }
    }

    /// Like [`skip`](Self::skip), but it may not notice if the text is broken. That lets it pass a list of plain strings at once.
    #[inline(always)]
    pub fn skip_stored(&mut self) -> Result<&'a str, Error> {
        let len = match self.rest() {
            [b'"', inside @ ..] => {
                Some(plain_prefix(inside)).filter(|&len| inside.get(len) == Some(&b'"')).map(|len| len + 2)
            }
            [b'[', inside @ ..] => plain_list(inside).map(|len| len + 2),
            [b'{', ..] => None,
            rest => rest.first_chunk().and_then(bare_value),
        };
        let Some(value) = len.and_then(|len| self.text.get(self.at..self.at + len)) else { return self.skip() };
        self.at += value.len();
        self.skip_space();
        Ok(value)
    }

    /// Where the value is that was read since `start`, if it is a string or an array. Other spans are empty.
    pub fn closed_span(&self, start: &Cursor) -> Range<usize> {
        let is_closed = matches!(start.peek(), Some(b'"' | b'['));
        if is_closed { start.at..self.text[..self.at].trim_ascii_end().len() } else { 0..0 }
    }

    /// Passes over the next value if it has this text, which is from a [`closed_span`](Self::closed_span).
    pub fn pass_over(&mut self, value: &[u8]) -> bool {
        let found = !value.is_empty() && self.rest().starts_with(value);
        if found {
            self.at += value.len();
            self.skip_space();
        }
        found
    }

    /// Reads from an opening bracket to just after the one that closes it.
    fn list(&mut self, close: u8, mut item: impl FnMut(&mut Self) -> Result<(), Error>) -> Result<(), Error> {
        if self.depth == MAX_DEPTH {
            return Err(malformed(&format!("nesting exceeds the depth limit of [{MAX_DEPTH}]"), self.at));
        }
        self.depth += 1;
        self.at += 1;
        self.skip_space();
        if !self.eat(close) {
            item(self)?;
            while self.eat(b',') {
                item(self)?;
            }
            if !self.eat(close) {
                return Err(self.expected(&format!("',' or '{}'", char::from(close))));
            }
        }
        self.depth -= 1;
        Ok(())
    }

    /// A value may have half of a surrogate pair. A key never may, since two would then name one field.
    #[inline(always)]
    fn string(&mut self, takes_lone_surrogates: bool) -> Result<Quoted<'a>, Error> {
        self.at += 1;
        let start = self.at;
        self.at += plain_prefix(self.rest());
        let has_escapes = self.peek() != Some(b'"');
        if has_escapes {
            self.pass_escapes(takes_lone_surrogates)?;
        }
        self.at += 1;
        Ok(Quoted { raw: &self.text[start..self.at - 1], has_escapes })
    }

    /// Moves on to the closing quote of a string that is not plain.
    #[cold]
    fn pass_escapes(&mut self, takes_lone_surrogates: bool) -> Result<(), Error> {
        let unescape = if takes_lone_surrogates { unescape_lossy } else { unescape };
        loop {
            match self.peek() {
                Some(b'"') => return Ok(()),
                Some(b'\\') => self.at += unescape(self.rest()).ok_or_else(|| malformed("invalid escape", self.at))?.1,
                Some(_) => return Err(malformed("unescaped control character in a string", self.at)),
                None => return Err(self.expected("a closing quote")),
            }
            self.at += plain_prefix(self.rest());
        }
    }

    fn number(&mut self) -> Result<&'a str, Error> {
        let start = self.at;
        self.take_one_of(b"-");
        if !self.take_one_of(b"0") {
            self.digits()?;
        }
        if self.take_one_of(b".") {
            self.digits()?;
        }
        if self.take_one_of(b"eE") {
            self.take_one_of(b"+-");
            self.digits()?;
        }
        Ok(&self.text[start..self.at])
    }

    fn digits(&mut self) -> Result<(), Error> {
        let count = self.rest().iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.at += count;
        if count > 0 { Ok(()) } else { Err(self.expected("a digit")) }
    }

    #[inline]
    fn take_one_of(&mut self, bytes: &[u8]) -> bool {
        let found = self.peek().is_some_and(|next| bytes.contains(&next));
        self.at += usize::from(found);
        found
    }

    /// Takes this punctuation, if it is next, and the space after it.
    #[inline]
    fn eat(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        if found {
            self.at += 1;
            self.skip_space();
        }
        found
    }

    fn eat_word(&mut self, word: &str) -> bool {
        let found = self.rest().starts_with(word.as_bytes());
        if found {
            self.at += word.len();
        }
        found
    }

    #[inline]
    fn skip_space(&mut self) {
        while let Some(b' ' | b'\n' | b'\r' | b'\t') = self.peek() {
            self.at += 1;
        }
    }

    #[inline]
    fn peek(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }

    #[inline]
    fn rest(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.at..]
    }

    #[cold]
    fn expected(&self, what: &str) -> Error {
        match self.text.get(self.at..).and_then(|rest| rest.chars().next()) {
            Some(found) => malformed(&format!("expected {what} but found {found:?}"), self.at),
            None => malformed(&format!("expected {what} but the text ends"), self.at),
        }
    }
}

/// From just inside an array, the bytes before its end, unless there is another bracket or an escape among them.
fn plain_list(inside: &[u8]) -> Option<usize> {
    let end = memchr::memchr3(b']', b'[', b'\\', inside)?;
    (inside[end] == b']' && memchr::memchr_iter(b'"', &inside[..end]).count().is_multiple_of(2)).then_some(end)
}

#[cold]
fn malformed(problem: &str, at: usize) -> Error {
    ErrorKind::BadDocument.because(format!("failed to parse: {problem} at byte {at}"))
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_skip_ends_with_its_value_whatever_the_strings_in_it_hold(
        elements in proptest::collection::vec(r#""([a é,;=]|\\["\\n]|[\[\]{}]){0,3}[a-c]{0,30}"|"[a-z]{0,40}"|12|\n\[\]|\{"a":\["b"\]\}"#, 0..12),
    ) {
        let array = format!("[{}]", elements.join(","));
        let text = format!(r#"{{"a":{array} ,"b":"more than a block of text follows"}}"#);
        let mut values = Vec::new();
        Cursor::at_object(text.as_bytes())?.object(|cursor, _| cursor.skip().map(|value| values.push(value)))?;
        assert_eq!((values[0], values.len()), (&*array, 2));
    }
}

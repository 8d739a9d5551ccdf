//! Steps through the objects and arrays that a type asks for, and leaves each value inside them to `serde_json`.

use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeSeed, Deserializer, Error as _, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::{Error, Result, de::SliceRead};

/// The name by which a [`Raw`](crate::Raw) asks for its text. No input is ever compared with it.
pub const RAW: &str = "epochal_json::Raw";

pub struct Reader<'a> {
    rest: &'a [u8],
    is_at_key: bool,
}

/// The members of an object, or the elements of an array.
struct Inside<'r, 'a> {
    reader: &'r mut Reader<'a>,
    is_first: bool,
    end: u8,
}

pub fn read<'a, T>(json: &'a [u8], read: impl FnOnce(&mut Reader<'a>) -> Result<T>) -> Result<T> {
    let mut reader = Reader { rest: json, is_at_key: false };
    let error = match read(&mut reader) {
        Ok(value) if reader.peek().is_none() => return Ok(value),
        outcome => outcome.err().unwrap_or_else(broken).to_string(),
    };
    // This says what is broken, if anything is. Any other error has a position within its own value.
    serde_json::from_slice::<IgnoredAny>(json)?;
    let reason = error.rsplit_once(" at line ").map_or(&*error, |(reason, _)| reason);
    let mut lines = json[..json.len() - reader.rest.len()].rsplit(|&byte| byte == b'\n');
    let column = lines.next().map_or(0, <[u8]>::len);
    Err(Error::custom(format_args!("{reason} at line {} column {column}", lines.count() + 1)))
}

fn broken() -> Error {
    Error::custom("it is not the JSON that was expected")
}

impl<'a> Reader<'a> {
    fn peek(&mut self) -> Option<u8> {
        while let [b' ' | b'\n' | b'\r' | b'\t', rest @ ..] = self.rest {
            self.rest = rest;
        }
        self.rest.first().copied()
    }

    fn expect(&mut self, byte: u8) -> Result<()> {
        (self.peek() == Some(byte)).then(|| self.rest = &self.rest[1..]).ok_or_else(broken)
    }

    fn next_value(&mut self) -> Result<&'a [u8]> {
        self.peek();
        let mut values = serde_json::Deserializer::from_slice(self.rest).into_iter::<IgnoredAny>();
        values.next().ok_or_else(broken)??;
        self.rest.split_off(..values.byte_offset()).ok_or_else(broken)
    }

    fn leaf(&mut self) -> Result<serde_json::Deserializer<SliceRead<'a>>> {
        self.next_value().map(serde_json::Deserializer::from_slice)
    }

    /// One that is a key has quotes.
    fn integer<V: Visitor<'a>>(
        &mut self,
        visitor: V,
        read: impl FnOnce(&mut serde_json::Deserializer<SliceRead<'a>>, V) -> Result<V::Value>,
    ) -> Result<V::Value> {
        let mut input = serde_json::Deserializer::from_slice(match self.next_value()? {
            [b'"', digits @ .., b'"'] if self.is_at_key && !digits.contains(&b' ') => digits,
            text => text,
        });
        read(&mut input, visitor).and_then(|value| input.end().map(|()| value))
    }

    pub fn enter<V: Visitor<'a>>(&mut self, visitor: V) -> Result<V::Value> {
        let end = match self.peek() {
            Some(b'{') => b'}',
            Some(b'[') => b']',
            _ => return self.leaf()?.deserialize_any(visitor),
        };
        self.within(end, |inside| if end == b'}' { visitor.visit_map(inside) } else { visitor.visit_seq(inside) })
    }

    /// It must be at the opening bracket.
    fn within<T>(&mut self, end: u8, visit: impl FnOnce(Inside<'_, 'a>) -> Result<T>) -> Result<T> {
        self.rest = &self.rest[1..];
        let value = visit(Inside { reader: self, is_first: true, end })?;
        self.expect(end).map(|()| value)
    }
}

macro_rules! methods {
    ($($method:ident)+ => leaf) => {$(
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
            self.leaf()?.$method(visitor)
        }
    )+};
    ($($method:ident)+ => integer) => {$(
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
            self.integer(visitor, |input, visitor| input.$method(visitor))
        }
    )+};
    ($($method:ident($($unused:ty),*))+ => enter) => {$(
        fn $method<V: Visitor<'a>>(self, $(_: $unused,)* visitor: V) -> Result<V::Value> {
            self.enter(visitor)
        }
    )+};
}

impl<'a> Deserializer<'a> for &mut Reader<'a> {
    type Error = Error;

    methods!(deserialize_any deserialize_bool deserialize_f32 deserialize_f64 deserialize_char deserialize_str
        deserialize_string deserialize_bytes deserialize_byte_buf deserialize_unit deserialize_identifier => leaf);
    methods!(deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 => integer);
    methods!(deserialize_seq() deserialize_map() deserialize_tuple(usize) deserialize_tuple_struct(&'static str, usize)
        deserialize_struct(&'static str, &'static [&'static str]) deserialize_unit_struct(&'static str) => enter);

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            Some(b'n') => self.next_value().and_then(|_| visitor.visit_none()),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(self, name: &'static str, visitor: V) -> Result<V::Value> {
        match name {
            RAW => visitor.visit_borrowed_str(str::from_utf8(self.next_value()?).map_err(Error::custom)?),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'a>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        match self.peek() {
            Some(b'{') => self.within(b'}', |inside| visitor.visit_enum(MapAccessDeserializer::new(inside))),
            _ => self.leaf()?.deserialize_enum(name, variants, visitor),
        }
    }

    fn deserialize_ignored_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        self.next_value().and_then(|_| visitor.visit_unit())
    }
}

impl<'a> Inside<'_, 'a> {
    fn next<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.reader.peek() == Some(self.end) {
            return Ok(None);
        } else if !std::mem::take(&mut self.is_first) {
            self.reader.expect(b',')?;
        }
        self.reader.is_at_key = self.end == b'}';
        if self.reader.is_at_key && self.reader.peek() != Some(b'"') {
            return Err(broken());
        }
        seed.deserialize(&mut *self.reader).map(Some)
    }
}

impl<'a> SeqAccess<'a> for Inside<'_, 'a> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next(seed)
    }
}

impl<'a> MapAccess<'a> for Inside<'_, 'a> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value> {
        self.reader.expect(b':')?;
        self.reader.is_at_key = false;
        seed.deserialize(&mut *self.reader)
    }
}

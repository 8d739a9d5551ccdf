//! Reads JSON while leaving some of its values, such as documents, as they were written.
//!
//! `serde_json` has a feature for that, `raw_value`, which must stay off. It gives one key a meaning of its own in the whole
//! program, and any client can put that key in a document.
//!
//! ```
//! use epochal_json::Raw;
//!
//! let items: Vec<Raw> = epochal_json::from_str(r#"[1.10, {"a" : 1}]"#)?;
//! assert_eq!([items[0].get(), items[1].get()], ["1.10", r#"{"a" : 1}"#]);
//! # Ok::<(), serde_json::Error>(())
//! ```

mod reader;
#[cfg(test)]
mod tests;

use serde::de::{Deserialize, DeserializeSeed, Deserializer, Visitor};
use serde_json::{Result, Value};
use std::{collections::BTreeMap, fmt, marker::PhantomData};

/// The most levels that the product puts around a request's body.
const MAX_WRAPPING: usize = 3;

/// Like [`serde_json::from_slice`], for a type that has [`Raw`] values in its structs, variants, maps or sequences.
///
/// The type must not contain itself, since only each [`serde_json::Value`] inside it has a limit on its depth.
pub fn from_slice<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    reader::read(json, |reader| PhantomData.deserialize(reader))
}

/// The same, of a string.
pub fn from_str<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T> {
    from_slice(json.as_bytes())
}

/// Reads what the product has written around a value that was nested as deeply as a request may be.
pub fn wrapped_value(json: &[u8]) -> Result<Value> {
    fn read(json: &[u8], levels: usize) -> Result<Value> {
        let inner = |raw: Raw| read(raw.get().as_bytes(), levels - 1);
        match (serde_json::from_slice(json), json.trim_ascii_start()) {
            (Err(_), [b'{', ..]) if levels > 0 => from_slice::<BTreeMap<String, Raw>>(json)?
                .into_iter()
                .map(|(key, raw)| Ok((key, inner(raw)?)))
                .collect(),
            (Err(_), [b'[', ..]) if levels > 0 => from_slice::<Vec<Raw>>(json)?.into_iter().map(inner).collect(),
            (outcome, _) => outcome,
        }
    }
    read(json, MAX_WRAPPING)
}

/// The same, for the `deserialize_with` of a field that [`from_slice`] reads.
pub fn wrapped_field<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Value, D::Error> {
    wrapped_value(Raw::deserialize(input)?.get().as_bytes()).map_err(serde::de::Error::custom)
}

/// Shows any value to a visitor, which may read its keys, members or elements as [`Raw`].
pub fn visit<'a, V: Visitor<'a>>(json: &'a [u8], visitor: V) -> Result<V::Value> {
    reader::read(json, |reader| reader.enter(visitor))
}

/// The text of one valid value, with no white space around it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Raw<'a>(&'a str);

/// A [`Raw`] that owns its text.
#[derive(Clone, Debug, PartialEq)]
pub struct RawBuf(Box<str>);

impl<'a> Raw<'a> {
    /// Its text.
    pub fn get(self) -> &'a str {
        self.0
    }
}

impl RawBuf {
    /// Its text.
    pub fn get(&self) -> &str {
        &self.0
    }

    /// Borrows it.
    pub fn as_raw(&self) -> Raw<'_> {
        Raw(&self.0)
    }
}

impl fmt::Display for Raw<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Raw<'a> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
        struct Text;
        impl<'de> Visitor<'de> for Text {
            type Value = Raw<'de>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a value that is read by `epochal_json`")
            }

            fn visit_borrowed_str<E>(self, text: &'de str) -> std::result::Result<Raw<'de>, E> {
                Ok(Raw(text))
            }
        }
        input.deserialize_newtype_struct(reader::RAW, Text)
    }
}

impl<'de> Deserialize<'de> for RawBuf {
    fn deserialize<D: Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
        Raw::deserialize(input).map(|raw| RawBuf(raw.0.into()))
    }
}

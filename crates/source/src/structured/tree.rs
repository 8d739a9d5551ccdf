//! A tree of JSON whose memory is bounded by its text, whatever its shape. In `serde_json`'s own, an array of one
//! element takes 150 times the two bytes of its brackets.

use crate::mapping::invalid;
use epochal_model::Error;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::Value as Json;
use std::fmt;

/// In a point, a completion or a map of features, an object that begins with this key stands for the JSON in its string.
/// Documents have been indexed so, and their postings are removed by reading them again.
const RAW_KEY: &str = "$serde_json::private::RawValue";
/// Of such strings inside each other. Each may nest as deeply as a document, so this bounds the stack.
const MAX_RAW_DEPTH: u8 = 3;
/// More than an error quotes.
const SAMPLED_NODES: usize = 128;

pub enum Tree {
    Null,
    /// A number or a boolean, as `serde_json` prints it.
    Literal(Box<str>),
    Text(Box<str>),
    Array(Box<[Tree]>),
    Object(Box<[(Box<str>, Tree)]>),
}

impl Tree {
    pub fn parse(json: &str) -> Result<Tree, Error> {
        let json = crate::without_lone_surrogates(json.as_bytes());
        Reader { raw_depth: 0, is_point: false }.read(&json).map_err(|error| invalid(error.to_string()))
    }

    /// Reads a short text into `serde_json`'s tree, with the meaning that [`RAW_KEY`] has in a point.
    pub fn parse_like_a_point(json: &str) -> serde_json::Result<Json> {
        if !json.contains(['$', '\\']) {
            return json.parse();
        }
        Ok(Reader { raw_depth: 0, is_point: true }.read(json.as_bytes())?.first_nodes(&mut (0..usize::MAX)))
    }

    /// The elements of an array, or else the value itself, without nulls.
    pub fn items(&self) -> impl Iterator<Item = &Tree> {
        let all = if let Tree::Array(items) = self { items } else { std::slice::from_ref(self) };
        all.iter().filter(|item| !matches!(item, Tree::Null))
    }

    pub fn get(&self, key: &str) -> Option<&Tree> {
        let Tree::Object(members) = self else { return None };
        members.iter().find(|(own, _)| **own == *key).map(|(_, value)| value)
    }

    /// As a keyword field would take it.
    pub fn text(&self) -> Result<&str, Error> {
        match self {
            Tree::Literal(text) | Tree::Text(text) => Ok(text),
            _ => Err(crate::parse_keyword(&self.sample()).expect_err("only a scalar is a keyword")),
        }
    }

    /// Its beginning, for an error to quote.
    pub fn sample(&self) -> Json {
        self.first_nodes(&mut (0..SAMPLED_NODES))
    }

    fn first_nodes(&self, left: &mut std::ops::Range<usize>) -> Json {
        let mut next = |tree: &Tree| left.next().map(|_| tree.first_nodes(left));
        match self {
            Tree::Null => Json::Null,
            Tree::Literal(text) => text.parse().unwrap_or_default(),
            Tree::Text(text) => Json::from(&**text),
            Tree::Array(items) => items.iter().map_while(next).collect(),
            Tree::Object(members) => members.iter().map_while(|(key, value)| Some((&**key, next(value)?))).collect(),
        }
    }
}

#[derive(Clone, Copy)]
struct Reader {
    raw_depth: u8,
    /// There, the string of a [`RAW_KEY`] has no white space around it, and no such key inside.
    is_point: bool,
}

impl Reader {
    fn read(self, json: &[u8]) -> serde_json::Result<Tree> {
        let mut input = serde_json::Deserializer::from_slice(json);
        let tree = self.deserialize(&mut input)?;
        input.end().map(|()| tree)
    }
}

impl<'de> DeserializeSeed<'de> for Reader {
    type Value = Tree;

    fn deserialize<D: de::Deserializer<'de>>(self, input: D) -> Result<Tree, D::Error> {
        input.deserialize_any(self)
    }
}

fn literal<E>(value: impl Into<Json>) -> Result<Tree, E> {
    Ok(Tree::Literal(value.into().to_string().into()))
}

impl<'de> Visitor<'de> for Reader {
    type Value = Tree;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any valid JSON value")
    }

    fn visit_unit<E>(self) -> Result<Tree, E> {
        Ok(Tree::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Tree, E> {
        literal(value)
    }

    fn visit_i64<E>(self, value: i64) -> Result<Tree, E> {
        literal(value)
    }

    fn visit_u64<E>(self, value: u64) -> Result<Tree, E> {
        literal(value)
    }

    fn visit_f64<E>(self, value: f64) -> Result<Tree, E> {
        literal(value)
    }

    fn visit_str<E>(self, text: &str) -> Result<Tree, E> {
        Ok(Tree::Text(text.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Tree, A::Error> {
        let mut items = Vec::with_capacity(1);
        while let Some(item) = array.next_element_seed(self)? {
            items.push(item);
        }
        Ok(Tree::Array(items.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Tree, A::Error> {
        let mut members = Vec::with_capacity(1);
        while let Some(key) = object.next_key::<Box<str>>()? {
            if members.is_empty() && &*key == RAW_KEY && self.raw_depth < MAX_RAW_DEPTH {
                let json: String = object.next_value()?;
                if self.is_point && (self.raw_depth > 0 || json.trim_ascii() != json) {
                    return Err(de::Error::custom("it is not a point"));
                }
                return Reader { raw_depth: self.raw_depth + 1, ..self }
                    .read(json.as_bytes())
                    .map_err(de::Error::custom);
            }
            members.push((key, object.next_value_seed(self)?));
        }
        Ok(Tree::Object(members.into()))
    }
}

#[test]
fn a_point_in_a_string_is_read_as_it_was_indexed() {
    let wrapped = |text: &str| serde_json::json!({RAW_KEY: text}).to_string();
    assert_eq!(Tree::parse_like_a_point(&wrapped("[1.5,2]")).unwrap(), serde_json::json!([1.5, 2]));
    for refused in [wrapped(" [1,2]"), wrapped(&wrapped("[1,2]")), wrapped("[1,2]").replace('}', r#","a":1}"#)] {
        assert!(Tree::parse_like_a_point(&refused).is_err(), "{refused}");
    }
}

//! Tells which documents might add a field to the mapping.
//!
//! The first document that has a field decides its type, so such a one must not be overtaken by a later one.

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use std::collections::HashSet;
use std::fmt;
use std::hash::{BuildHasher, Hash, RandomState};

/// Far more than a mapping can have. Keys that are not mapped may be any number.
const MAX_KNOWN: usize = 1 << 20;

/// A hash of a field's path and of the kind of its value. A dynamic template may map one kind, and ignore another.
pub type Field = u64;

/// Those that the cluster has accepted in some document.
#[derive(Default)]
pub struct KnownFields {
    hasher: RandomState,
    known: HashSet<Field>,
}

impl KnownFields {
    /// The fields of a document that are not known. `None` if it is sure to have none.
    pub fn news_in(&self, source: &[u8]) -> Option<Vec<Field>> {
        let mut news = Vec::new();
        let walk = Walk { fields: self, path: 0, news: &mut news };
        // A cluster takes some JSON that this parser does not, such as a lone surrogate.
        let is_read = walk.deserialize(&mut serde_json::Deserializer::from_slice(source)).is_ok();
        (!is_read || !news.is_empty()).then_some(news)
    }

    pub fn learn(&mut self, fields: &[Field]) {
        if self.known.len() < MAX_KNOWN {
            self.known.extend(fields);
        }
    }
}

/// Visits the value at one path.
struct Walk<'a> {
    fields: &'a KnownFields,
    path: u64,
    news: &'a mut Vec<Field>,
}

#[derive(Hash)]
enum Kind {
    Flag,
    Whole,
    Decimal,
    Text,
    Object,
}

impl Walk<'_> {
    fn note<E>(&mut self, kind: Kind) -> Result<(), E> {
        let field = self.fields.hasher.hash_one((self.path, kind));
        if !self.fields.known.contains(&field) && self.news.last() != Some(&field) {
            self.news.push(field);
        }
        Ok(())
    }

    fn at(&mut self, path: u64) -> Walk<'_> {
        Walk { fields: self.fields, path, news: self.news }
    }
}

impl<'de> DeserializeSeed<'de> for Walk<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Walk<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E: Error>(mut self, _: bool) -> Result<(), E> {
        self.note(Kind::Flag)
    }

    fn visit_i64<E: Error>(mut self, _: i64) -> Result<(), E> {
        self.note(Kind::Whole)
    }

    fn visit_u64<E: Error>(mut self, _: u64) -> Result<(), E> {
        self.note(Kind::Whole)
    }

    fn visit_f64<E: Error>(mut self, _: f64) -> Result<(), E> {
        self.note(Kind::Decimal)
    }

    fn visit_str<E: Error>(mut self, _: &str) -> Result<(), E> {
        self.note(Kind::Text)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        while items.next_element_seed(self.at(self.path))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        self.note(Kind::Object)?;
        while let Some(key) = members.next_key::<String>()? {
            members.next_value_seed(self.at(self.fields.hasher.hash_one((self.path, key))))?;
        }
        Ok(())
    }
}

#[test]
fn a_field_is_new_until_it_has_been_learnt_with_that_kind_of_value() {
    let mut fields = KnownFields::default();
    fields.learn(&fields.news_in(br#"{"a": [{"b": 1}], "c": null, "d": []}"#).unwrap());
    let has_news = |source: &str| fields.news_in(source.as_bytes()).is_some();
    assert!(![r#"{"a": {"b": [-2, null]}}"#, r#"{"e": null}"#].into_iter().any(has_news));
    assert!([r#"{"a": {"b": 1.5}}"#, r#"{"b": 1}"#, r#"{"c": 1}"#, r#"{"d": [""]}"#, "{"].into_iter().all(has_news));
}

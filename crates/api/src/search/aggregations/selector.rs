//! `include` and `exclude`: which values of a `terms` aggregation may have a bucket.

use epochal_dsl::date_math::{DateReader, End};
use epochal_dsl::failure::Result;
use epochal_dsl::json;
use epochal_dsl::meter::Meter;
use epochal_dsl::regexp::Regexp;
use epochal_model::{Automaton, FieldKind, Value};
use epochal_source::{address_in_order, parse_keyword, parse_number, spell_address};
use serde_json::Value as Json;
use std::borrow::Cow;
use std::collections::BTreeSet;

pub enum Selector {
    Values(BTreeSet<Value>),
    /// It reads each byte of a keyword once, whatever the pattern.
    Pattern(Box<Automaton>),
}

impl Selector {
    pub fn parse(name: &str, json: Json, kind: FieldKind, date_format: Option<&str>, meter: Meter) -> Result<Selector> {
        match json {
            Json::Array(values) => {
                let values = values.iter().filter_map(|json| value(kind, date_format, json, meter).transpose());
                Ok(Selector::Values(values.collect::<Result<_>>()?))
            }
            Json::String(pattern) if kind == FieldKind::Keyword => {
                Ok(Selector::Pattern(Box::new(Regexp::new(pattern).compile(name, meter)?)))
            }
            other => Err(json::expected(name, "an array of values, or for a keyword a regular expression", &other)),
        }
    }

    pub fn has(&self, value: &Value) -> bool {
        match (self, value) {
            (Selector::Values(values), _) => values.contains(value),
            (Selector::Pattern(automaton), Value::Keyword(keyword)) => automaton.fits(keyword),
            (Selector::Pattern(_), Value::Number(_)) => false,
        }
    }
}

/// `None` for a number that the field cannot have.
pub fn value(kind: FieldKind, date_format: Option<&str>, json: &Json, meter: Meter) -> Result<Option<Value>> {
    match kind {
        FieldKind::Date => Ok(Some(Value::Number(DateReader::in_utc(date_format, meter).read(json, End::First)?))),
        _ => key(kind, json),
    }
}

/// Reads back the `key` of a bucket, which for a date is milliseconds in any format.
pub fn key(kind: FieldKind, json: &Json) -> Result<Option<Value>> {
    Ok(match kind {
        FieldKind::Keyword => Some(Value::Keyword(parse_keyword(json)?.into())),
        FieldKind::Date => parse_number(FieldKind::Long, json)?.map(Value::Number),
        _ => parse_number(kind, json)?.map(Value::Number),
    })
}

/// A value of a request as the buckets have it, in which addresses have the form that has their order.
pub fn in_order(is_address: bool, value: Value) -> Result<Value> {
    match value {
        Value::Keyword(text) if is_address => Ok(Value::Keyword(address_in_order(&text)?)),
        other => Ok(other),
    }
}

/// The way back.
pub fn spelled(is_address: bool, value: &Value) -> Cow<'_, Value> {
    match value {
        Value::Keyword(keyword) if is_address => Cow::Owned(Value::Keyword(spell_address(keyword))),
        other => Cow::Borrowed(other),
    }
}

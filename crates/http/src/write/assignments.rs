//! The only scripts that are understood: those that set fields to given values, as `ctx._source.price = params.price` does.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use bytes::Bytes;
use epochal_source::merge;
use serde_json::{Map, Value as Json};

/// Every document of a batch gets a copy.
const MAX_BYTES: usize = 64 << 10;

/// What a script does, as two partial updates.
#[derive(Default)]
pub struct Assignments {
    /// The first sets each field to null, so that the second replaces an object and does not merge with it.
    patches: Vec<Vec<u8>>,
}

impl Assignments {
    pub fn parse(script: Json) -> Result<Assignments> {
        let mut script = Object::or_shorthand("script", "source", script)?;
        let source = script.take("inline").map_or_else(|| script.require("source"), Ok)?;
        let source = json::string("source", source)?;
        let parameters = script.read("params", json::members)?.unwrap_or_default();
        script.choice("lang", &[("painless", ())])?;
        script.finish()?;

        let mut values = Map::new();
        let mut bytes = 0;
        for statement in source.split(';').map(str::trim).filter(|statement| !statement.is_empty()) {
            let (name, value) = parse_statement(statement, &parameters).ok_or_else(|| {
                Failure::illegal(format!(
                    "the [script] is not supported: it can only set fields, as in [ctx._source.price = params.price], \
                     to parameters that it is given or to plain values, and not [{statement}]"
                ))
            })?;
            bytes += name.len() + value.to_string().len();
            if bytes > MAX_BYTES {
                return Err(Failure::illegal(format!("a [script] is limited to setting {MAX_BYTES} bytes")));
            }
            values.insert(name.into(), value);
        }
        let nulls = values.keys().map(|name| (name.clone(), Json::Null)).collect();
        Ok(Assignments { patches: [nulls, values].map(|patch| Json::Object(patch).to_string().into_bytes()).into() })
    }

    /// The most that they add to a source.
    pub fn bytes(&self) -> usize {
        self.patches.iter().map(Vec::len).sum()
    }

    pub fn apply(&self, source: Bytes) -> Result<Bytes> {
        self.patches.iter().try_fold(source, |source, patch| Ok(merge(&source, patch)?.map_or(source, Bytes::from)))
    }
}

fn parse_statement<'a>(statement: &'a str, parameters: &Map<String, Json>) -> Option<(&'a str, Json)> {
    let (target, value) = statement.split_once('=')?;
    let name = member_of("ctx._source", target.trim_end())?;
    let value = value.trim_start();
    let value = match member_of("params", value) {
        Some(parameter) => parameters.get(parameter)?.clone(),
        None => match quoted(value) {
            Some(text) => text.into(),
            None => value.parse().ok().filter(|it: &Json| it.is_null() || it.is_boolean() || it.is_number())?,
        },
    };
    Some((name, value))
}

/// The name in `owner.name` or `owner['name']`.
fn member_of<'a>(owner: &str, text: &'a str) -> Option<&'a str> {
    let rest = text.strip_prefix(owner)?;
    let is_name = |name: &&str| !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    rest.strip_prefix('.').filter(is_name).or_else(|| quoted(rest.strip_prefix('[')?.strip_suffix(']')?))
}

/// A string without escapes.
fn quoted(text: &str) -> Option<&str> {
    let between = |quote: char| text.strip_prefix(quote)?.strip_suffix(quote).filter(|it| !it.contains([quote, '\\']));
    between('\'').or_else(|| between('"'))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn fields_are_replaced_whole_and_the_rest_keeps_its_text() {
        let source = "ctx._source.point = params.point; ctx._source['a b'] = 'x=y';ctx._source.image=null;";
        let script = Assignments::parse(json!({"source": source, "params": {"point": {"x": 1}}})).unwrap();
        let edited = script.apply(br#"{"price":1.10,"point":{"y":2},"image":7}"#[..].into()).unwrap();
        assert_eq!(edited, r#"{"price":1.10,"point":{"x":1},"image":null,"a b":"x=y"}"#);
    }

    #[test]
    fn whatever_computes_is_refused() {
        for value in ["+= 1", "== 1", "= 1 + 1", "= 'a' + 'b'", "= 'a;b'", "= params.none", "= ctx._source.b", ".b = 1"]
        {
            let refusal = Assignments::parse(format!("ctx._source.a{value}").into()).err().expect(value);
            assert!(refusal.reason.contains("[script] is not supported"), "{value}");
        }
    }
}

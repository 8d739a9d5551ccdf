//! The only scripts that are understood: those that set fields to given values, as `ctx._source.price = params.price` does.

use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_source::{merge, without_lone_surrogates};
use serde::Deserialize;
use serde_json::{Map, Value as Json, value::RawValue};
use std::collections::BTreeMap;

/// Every document of a batch gets a copy.
const MAX_BYTES: usize = 64 << 10;

/// What a script does, as two partial updates.
#[derive(Default)]
pub struct Assignments {
    /// The first sets each field to null, so that the second replaces an object and does not merge with it.
    patches: Vec<Vec<u8>>,
}

/// As they were written, since they become part of documents.
type Parameters<'a> = BTreeMap<String, &'a RawValue>;

impl Assignments {
    /// `body` is the text of the request that has this script.
    pub fn parse(script: Json, body: &[u8]) -> Result<Assignments> {
        let mut script = Object::or_shorthand("script", "source", script)?;
        let source = script.take("inline").map_or_else(|| script.require("source"), Ok)?;
        let source = json::string("source", source)?;
        // The script has been read as a search is, but what it sets is stored.
        if source.contains(char::REPLACEMENT_CHARACTER) && *without_lone_surrogates(body) != *body {
            return Err(Failure::illegal("give a text that has half of a surrogate pair in the script's [params]"));
        }
        let parameters =
            script.read("params", json::members)?.map_or(Ok(Parameters::new()), |_| parameters_in(body))?;
        script.choice("lang", &[("painless", ())])?;
        script.finish()?;

        // The text of each field's value, in the order of the script.
        let mut texts = Map::new();
        let mut bytes = 0;
        for statement in source.split(';').map(str::trim).filter(|statement| !statement.is_empty()) {
            let (name, value) = parse_statement(statement, &parameters).ok_or_else(|| {
                Failure::illegal(format!(
                    "the [script] is not supported: it can only set fields, as in [ctx._source.price = params.price], \
                     to parameters that it is given or to plain values, and not [{statement}]"
                ))
            })?;
            bytes += name.len() + value.len();
            if bytes > MAX_BYTES {
                return Err(Failure::illegal(format!("a [script] is limited to setting {MAX_BYTES} bytes")));
            }
            texts.insert(name.into(), value.into());
        }
        let patch = |is_nulls: bool| {
            let member = |(name, text): (&String, &Json)| {
                format!("{}:{}", Json::from(name.as_str()), text.as_str().filter(|_| !is_nulls).unwrap_or("null"))
            };
            format!("{{{}}}", Vec::from_iter(texts.iter().map(member)).join(",")).into_bytes()
        };
        Ok(Assignments { patches: vec![patch(true), patch(false)] })
    }

    /// The most that they add to a source.
    pub fn bytes(&self) -> usize {
        self.patches.iter().map(Vec::len).sum()
    }

    /// The source that the script makes of another.
    pub fn apply(&self, source: Bytes) -> Result<Bytes> {
        self.patches.iter().try_fold(source, |source, patch| Ok(merge(&source, patch)?.map_or(source, Bytes::from)))
    }
}

fn parameters_in(body: &[u8]) -> Result<Parameters<'_>> {
    #[derive(Deserialize)]
    struct Body<'a> {
        #[serde(borrow)]
        script: Script<'a>,
    }
    #[derive(Deserialize)]
    struct Script<'a> {
        #[serde(borrow)]
        params: Parameters<'a>,
    }
    let body: Body = serde_json::from_slice(body).map_err(|error| Failure::malformed(format!("[script]: {error}")))?;
    Ok(body.script.params)
}

fn parse_statement<'a>(statement: &'a str, parameters: &Parameters) -> Option<(&'a str, String)> {
    let (target, value) = statement.split_once('=')?;
    let name = member_of("ctx._source", target.trim_end())?;
    let value = value.trim_start();
    let is_plain = |json: Json| json.is_null() || json.is_boolean() || json.is_number();
    let value = match member_of("params", value) {
        Some(parameter) => parameters.get(parameter)?.get().to_owned(),
        None => match quoted(value) {
            Some(text) => Json::from(text).to_string(),
            None => Some(value.to_owned()).filter(|_| value.parse().is_ok_and(is_plain))?,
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
        let body = json!({"script": {"source": source, "params": {"point": {"x": 1}}}});
        let script = Assignments::parse(body["script"].clone(), body.to_string().as_bytes()).unwrap();
        let edited = script.apply(br#"{"price":1.10,"point":{"y":2},"image":7}"#[..].into()).unwrap();
        assert_eq!(edited, r#"{"price":1.10,"point":{"x":1},"image":null,"a b":"x=y"}"#);
    }

    #[test]
    fn whatever_computes_is_refused() {
        for value in ["+= 1", "== 1", "= 1 + 1", "= 'a' + 'b'", "= 'a;b'", "= params.none", "= ctx._source.b", ".b = 1"]
        {
            let refusal = Assignments::parse(format!("ctx._source.a{value}").into(), b"").err().expect(value);
            assert!(refusal.reason.contains("[script] is not supported"), "{value}");
        }
    }
}

//! Reads the JSON of requests strictly. As in OpenSearch, a number or a boolean may also be given as a string.

use crate::failure::{Failure, Result};
use crate::json_tree;
use crate::meter::Meter;
use epochal_platform::in_proportion_to;
use epochal_source::without_lone_surrogates;
use serde_json::{Map, Value as Json};
use std::borrow::Cow;

/// A parsed value takes many times the memory of its text. Documents are not parsed here, and may be larger.
const MAX_JSON_BYTES: usize = 8 << 20;

/// Parses a body, and charges its tree to the request.
pub fn parse(text: &[u8], meter: Meter) -> Result<Json> {
    check_size(text)?;
    // Building the tree costs about ten times as much as scanning.
    in_proportion_to(text.len() * 10, || json_tree::build(text, meter))
}

/// Tries again after a `failure`, for a restore. That puts a few levels around parts which may be nested as deeply as a request.
pub fn parse_restored(text: &[u8], failure: &Failure, meter: Meter) -> Option<Json> {
    failure.reason.contains("recursion limit").then(|| meter.account.charge(json_tree::most_bytes(text)))?.ok()?;
    in_proportion_to(text.len() * 50, || epochal_json::wrapped_value(text)).ok()
}

/// The same for a search, in which half of a surrogate pair stands for what it does in the index.
pub fn parse_search(text: &[u8], meter: Meter) -> Result<Json> {
    check_size(text)?;
    let text = in_proportion_to(text.len(), || without_lone_surrogates(text));
    if let Cow::Owned(copy) = &text {
        meter.account.charge(copy.len())?;
    }
    parse(&text, meter)
}

/// Refuses a body that is too large to parse.
pub fn check_size(text: &[u8]) -> Result<()> {
    if text.len() > MAX_JSON_BYTES {
        let reason = format!("a body that holds no documents is limited to {} MB", MAX_JSON_BYTES >> 20);
        return Err(Failure::too_large(reason));
    }
    Ok(())
}

/// The lines of a newline-delimited body, trimmed, with their numbers from 1.
pub fn lines<'a>(request: &str, body: &'a [u8]) -> Result<impl Iterator<Item = (usize, &'a [u8])> + use<'a>> {
    // Without this a body that was cut short could pass for a whole one.
    if !body.is_empty() && !body.ends_with(b"\n") {
        return Err(Failure::illegal(format!("The {request} request must be terminated by a newline [\\n]")));
    }
    let mut start = 0;
    let line = move |end| body[std::mem::replace(&mut start, end + 1)..end].trim_ascii();
    Ok((1..).zip(memchr::memchr_iter(b'\n', body).map(line)))
}

/// The members of an object that have not been taken yet.
pub struct Object {
    /// What errors call it.
    name: &'static str,
    members: Map<String, Json>,
}

impl Object {
    /// Fails unless the value is an object.
    pub fn new(name: &'static str, json: Json) -> Result<Object> {
        Ok(Object { name, members: members(name, json)? })
    }

    /// Takes any other value as short for an object with that one member.
    pub fn or_shorthand(name: &'static str, key: &str, json: Json) -> Result<Object> {
        Object::new(name, if json.is_object() { json } else { Json::from_iter([(key, json)]) })
    }

    /// An object without members.
    pub fn empty(name: &'static str) -> Object {
        Object { name, members: Map::new() }
    }

    /// Adds or replaces a member.
    pub fn set(&mut self, key: &str, value: Json) {
        self.members.insert(key.to_owned(), value);
    }

    /// Whether this is its first member. Taking any may change their order.
    pub fn begins_with(&self, key: &str) -> bool {
        self.members.keys().next().is_some_and(|first| first == key)
    }

    /// Removes a member and returns it.
    pub fn take(&mut self, key: &str) -> Option<Json> {
        const FEW_MEMBERS: usize = 16;
        // Most options are not given, and a few lengths are compared sooner than a key is hashed.
        if self.members.len() <= FEW_MEMBERS && self.members.keys().all(|given| given != key) {
            return None;
        }
        self.members.swap_remove(key)
    }

    /// Takes a member that must be there.
    pub fn require(&mut self, key: &str) -> Result<Json> {
        self.take(key).ok_or_else(|| Failure::malformed(format!("[{}] requires [{key}]", self.name)))
    }

    /// Takes a member, and reads it with a function such as [`string`].
    pub fn read<T>(&mut self, key: &str, read: impl FnOnce(&str, Json) -> Result<T>) -> Result<Option<T>> {
        self.take(key).map(|value| read(key, value)).transpose()
    }

    /// Takes a member that must be one of some words, in any case.
    pub fn choice<T: Copy>(&mut self, key: &str, choices: &[(&str, T)]) -> Result<Option<T>> {
        self.read(key, |key, value| choice(key, value, choices))
    }

    /// Only for members that cannot change an answer.
    pub fn ignore(&mut self, keys: &[&str]) {
        self.members.retain(|key, _| !keys.contains(&key.as_str()));
    }

    /// Drops a member that has the value which it means to be left out. Some clients spell out every default.
    pub fn drop_default(&mut self, key: &str, default: Json) {
        if self.members.get(key) == Some(&default) {
            self.take(key);
        }
    }

    /// Accepts a switch only in the position that is supported.
    pub fn allow(&mut self, key: &str, supported: bool) -> Result<()> {
        match self.read(key, flag)? {
            Some(given) if given != supported => {
                Err(Failure::malformed(format!("[{}] does not support [{key}] set to {given}", self.name)))
            }
            _ => Ok(()),
        }
    }

    /// Takes the only member that is left, whose key is for instance a field's name.
    pub fn only(self) -> Result<(String, Json)> {
        if self.members.len() != 1 {
            let keys: Vec<&str> = self.members.keys().map(String::as_str).collect();
            let reason = format!("[{}] must have exactly one key, but has [{}]", self.name, keys.join(", "));
            return Err(Failure::malformed(reason));
        }
        Ok(self.members.into_iter().next().expect("there is one"))
    }

    /// Takes all that is left.
    pub fn take_rest(&mut self) -> Json {
        std::mem::take(&mut self.members).into()
    }

    /// Refuses whatever is left.
    pub fn finish(self) -> Result<()> {
        match self.members.keys().next() {
            None => Ok(()),
            Some(key) => Err(Failure::malformed(format!("[{}] does not support [{key}]", self.name))),
        }
    }
}

/// Reads an object.
pub fn members(name: &str, json: Json) -> Result<Map<String, Json>> {
    match json {
        Json::Object(members) => Ok(members),
        other => Err(expected(name, "an object", &other)),
    }
}

/// Reads an array.
pub fn array(name: &str, json: Json) -> Result<Vec<Json>> {
    match json {
        Json::Array(items) => Ok(items),
        other => Err(expected(name, "an array", &other)),
    }
}

/// The elements of an array, or else the value alone.
pub fn one_or_many(json: Json) -> Vec<Json> {
    match json {
        Json::Array(items) => items,
        one => vec![one],
    }
}

/// Reads a string.
pub fn string(name: &str, json: Json) -> Result<String> {
    match json {
        Json::String(text) => Ok(text),
        Json::Number(number) => Ok(number.to_string()),
        other => Err(expected(name, "a string", &other)),
    }
}

/// One string, or an array of them.
pub fn strings(name: &str, json: Json) -> Result<Vec<String>> {
    one_or_many(json).into_iter().map(|item| string(name, item)).collect()
}

/// Reads a boolean.
pub fn flag(name: &str, json: Json) -> Result<bool> {
    as_flag(&json).ok_or_else(|| expected(name, "true or false", &json))
}

/// The boolean that a value stands for, if any.
pub fn as_flag(json: &Json) -> Option<bool> {
    json.as_bool().or_else(|| json.as_str()?.parse().ok())
}

/// Reads a whole number that is not negative.
pub fn count(name: &str, json: Json) -> Result<u64> {
    let whole = json.as_f64().or_else(|| long_number(&json)).filter(|number| *number >= 0.0 && number.fract() == 0.0);
    let count = json.as_u64().or_else(|| json.as_str()?.parse().ok()).or(whole.map(|number| number as u64));
    count.ok_or_else(|| Failure::illegal(format!("[{name}] must be a whole number that is not negative, not [{json}]")))
}

/// Reads a number.
pub fn number(name: &str, json: Json) -> Result<f64> {
    let number = json.as_f64().or_else(|| json.as_str()?.parse().ok());
    number.filter(|number| number.is_finite()).ok_or_else(|| expected(name, "a number", &json))
}

/// One that is a string in the tree, so as to keep its digits.
pub fn long_number(json: &Json) -> Option<f64> {
    json.as_str()?.parse().ok().filter(|number: &f64| number.is_finite() && number.abs() >= json_tree::INEXACT_DOUBLES)
}

/// Reads one of some names.
pub fn choice<T: Copy>(name: &str, json: Json, choices: &[(&str, T)]) -> Result<T> {
    let chosen = json.as_str().and_then(|given| choices.iter().find(|(word, _)| word.eq_ignore_ascii_case(given)));
    chosen.map(|&(_, meaning)| meaning).ok_or_else(|| {
        let words: Vec<&str> = choices.iter().map(|&(word, _)| word).collect();
        Failure::malformed(format!("[{name}] does not support [{json}], only [{}]", words.join(", ")))
    })
}

/// The failure for a value of the wrong kind.
pub fn expected(name: &str, what: &str, found: &Json) -> Failure {
    Failure::malformed(format!("[{name}] must be {what}, not [{found}]"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_keys_trailing_text_and_bottomless_nesting_are_refused() {
        let parse = |text: &[u8]| parse(text, Meter::unlimited());
        assert!(parse(br#"{"a":{"must":1,"must":2}}"#).unwrap_err().reason.contains("duplicate field [must]"));
        assert!(parse(b"{} {}").is_err());
        assert!(parse(&[b'['; 100_000]).unwrap_err().reason.contains("nested too deeply"));
    }

    #[test]
    fn lines_are_numbered_and_trimmed() {
        let all: Vec<_> = lines("bulk", b"a\r\n\n b\n").unwrap().collect();
        assert_eq!(all, [(1, &b"a"[..]), (2, b""), (3, b"b")]);
        assert!(lines("bulk", b"a\nb").is_err());
    }
}

//! Mustache, as OpenSearch's search templates use it. A template makes JSON, so values are escaped for that.
//!
//! Mustache's libraries escape for HTML, and have no way to add OpenSearch's `{{#join delimiter='|'}}`.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use crate::numerals;
use serde_json::Value as Json;
use std::borrow::Cow;

const MAX_DEPTH: usize = 32;
/// Sections inside each other multiply, even if they write nothing.
const MAX_STEPS: usize = 1 << 20;
/// Most templates take fewer, and are filled in without waiting for a turn.
const USUAL_STEPS: usize = 1 << 10;
/// A step looks for a name of the longest kind in one scope, or joins one value.
const WORK_FOR_A_STEP: usize = 2 * MAX_TAG_BYTES;
const MAX_BYTES: usize = 1 << 20;
const MAX_TAG_BYTES: usize = 256;
/// A template with sections may take as long as scanning so many bytes does, for each of its own and of its parameters.
const WORK_FOR_A_BYTE: usize = 256;

enum Part<'a> {
    Text(&'a str),
    Variable { name: &'a str, is_escaped: bool },
    Section { name: &'a str, is_inverted: bool, inner: Vec<Part<'a>> },
}

/// The search that the `source` and the `params` of a request come to.
pub fn search_of(mut body: Object, meter: Meter) -> Result<Json> {
    if body.take("id").is_some() {
        return Err(Failure::illegal("a template cannot be stored, so it has no [id]; send its [source]"));
    }
    let params = body.read("params", json::members)?.unwrap_or_default();
    let mut search = json::members("source", render(&body.require("source")?, &params.into(), meter)?)?;
    for option in ["explain", "profile"] {
        search.extend((body.read(option, json::flag)? == Some(true)).then(|| (option.into(), true.into())));
    }
    body.finish().map(|()| search.into())
}

/// Fills in a template, which is a string or else JSON with tags in its strings.
pub fn render(template: &Json, params: &Json, meter: Meter) -> Result<Json> {
    let text = template.as_str().map_or_else(|| Cow::Owned(numerals::write(template)), Cow::Borrowed);
    if text.len() > MAX_BYTES {
        return Err(fault("is too long"));
    }
    meter.spend(size_of::<Part>() * text.len())?;
    let work = WORK_FOR_A_BYTE * (text.len() + params.to_string().len());
    // Its length says little of its steps, so it is first tried with a small allowance.
    for max_steps in [USUAL_STEPS, MAX_STEPS] {
        let mut writer = Writer { out: String::new(), scopes: vec![Cow::Borrowed(params)], steps: 0, max_steps, meter };
        let work = work.max(WORK_FOR_A_STEP * (max_steps - USUAL_STEPS));
        let written = meter.in_turn(work, || writer.write(&parse(&mut &*text, None, 0)?))?;
        if writer.steps <= max_steps {
            return written.and_then(|()| json::parse_search(writer.out.as_bytes(), meter));
        }
    }
    Err(too_many_steps())
}

fn too_many_steps() -> Failure {
    fault("repeats its sections too often")
}

fn fault(what: &str) -> Failure {
    Failure::bad_request("script_exception", format!("the template {what}"))
}

/// Reads up to the end of the section that is open, or else of the text.
fn parse<'a>(rest: &mut &'a str, open: Option<&str>, depth: usize) -> Result<Vec<Part<'a>>> {
    let mut parts = Vec::new();
    while let Some((before, after)) = rest.split_once("{{") {
        let end = if after.starts_with('{') { "}}}" } else { "}}" };
        let tag;
        (tag, *rest) = after
            .split_once(end)
            .filter(|it| it.0.len() <= MAX_TAG_BYTES)
            .ok_or_else(|| fault("has a tag that is not closed"))?;
        let (sign, name) =
            tag.split_at(usize::from(tag.starts_with(['#', '^', '/', '!', '{', '&', '>', '<', '$', '='])));
        let name = name.trim();
        parts.push(Part::Text(before));
        match sign {
            "" | "{" | "&" => parts.push(Part::Variable { name, is_escaped: sign.is_empty() }),
            "#" | "^" if depth == MAX_DEPTH => return Err(fault("is nested too deeply")),
            "#" | "^" => {
                parts.push(Part::Section { name, is_inverted: sign == "^", inner: parse(rest, Some(name), depth + 1)? })
            }
            "/" if open == Some(name) => return Ok(parts),
            "/" => return Err(fault(&format!("closes [{name}], which is not open"))),
            "!" => {}
            _ => return Err(fault(&format!("has the tag [{tag}], which is not supported"))),
        }
    }
    parts.push(Part::Text(rest));
    open.map_or(Ok(parts), |name| Err(fault(&format!("does not close [{name}]"))))
}

struct Writer<'a> {
    out: String,
    /// The parameters, and the value of each section that is being written.
    scopes: Vec<Cow<'a, Json>>,
    steps: usize,
    max_steps: usize,
    meter: Meter<'a>,
}

impl<'a> Writer<'a> {
    fn take_steps(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps > self.max_steps { Err(too_many_steps()) } else { Ok(()) }
    }

    fn write(&mut self, parts: &[Part]) -> Result<()> {
        self.take_steps(parts.len() * self.scopes.len())?;
        parts.iter().try_for_each(|part| match *part {
            Part::Text(text) => self.push(text, false),
            Part::Variable { name, is_escaped } => self.push(&printed(&*self.find(name)?)?, is_escaped),
            Part::Section { name, is_inverted: true, ref inner } => {
                if items(&*self.find(name)?).is_empty() {
                    self.write(inner)
                } else {
                    Ok(())
                }
            }
            Part::Section { name, ref inner, .. } => self.section(name, inner),
        })
    }

    fn section(&mut self, name: &str, inner: &[Part]) -> Result<()> {
        let mut argument = || match inner {
            [Part::Text(text)] => {
                self.take_steps(text.len() / MAX_TAG_BYTES * self.scopes.len())?;
                self.find(text.trim())
            }
            _ => Err(fault(&format!("must have just one name inside [{name}]"))),
        };
        let delimiter = name.strip_prefix("join delimiter='").and_then(|rest| rest.strip_suffix('\''));
        if let Some(delimiter) = delimiter.or(name.eq_ignore_ascii_case("join").then_some(",")) {
            let list = argument()?;
            let values = list.as_array().ok_or_else(|| fault("must name a list inside [join]"))?;
            self.take_steps(values.len())?;
            values.iter().enumerate().try_for_each(|(place, value)| {
                self.push(if place > 0 { delimiter } else { "" }, false)?;
                self.push(&printed(value)?, false)
            })
        } else if name.eq_ignore_ascii_case("toJson") {
            match &*argument()? {
                value @ (Json::Array(_) | Json::Object(_)) => self.push(&numerals::write(value), false),
                value => self.push(&printed(value)?, false),
            }
        } else if name.eq_ignore_ascii_case("url") {
            Err(fault("has the function [url], which is not supported"))
        } else {
            let value = self.find(name)?;
            let mut write = |item| {
                self.scopes.push(item);
                self.write(inner).map(|()| _ = self.scopes.pop())
            };
            match value {
                Cow::Borrowed(value) => items(value).iter().map(Cow::Borrowed).try_for_each(write),
                Cow::Owned(value) if items(&value).is_empty() => Ok(()),
                value => write(value),
            }
        }
    }

    /// In the innermost scope that has it. What the client has named comes before any method.
    fn find(&self, name: &str) -> Result<Cow<'a, Json>> {
        for calls_methods in [false, true] {
            for scope in self.scopes.iter().rev() {
                if let Some(value) = self.find_in(scope, name, calls_methods)? {
                    return Ok(value);
                }
            }
        }
        Ok(Cow::Borrowed(&Json::Null))
    }

    fn find_in(&self, scope: &Cow<'a, Json>, name: &str, calls_methods: bool) -> Result<Option<Cow<'a, Json>>> {
        let member = |value: &Cow<'a, Json>, key: &str| match *value {
            Cow::Borrowed(value) => value.get(key).or_else(|| value.get(key.parse::<usize>().ok()?)).map(Cow::Borrowed),
            Cow::Owned(_) => None,
        };
        let paid = |made: Json| self.meter.spend(made.as_str().map_or(0, str::len)).map(|()| Cow::Owned(made));
        let mut found = match scope {
            Cow::Owned(made) if name == "." => Some(paid(made.clone())?),
            given if name == "." => Some(given.clone()),
            _ => member(scope, name),
        };
        if found.is_some() {
            return Ok(found);
        }
        for key in name.split('.') {
            let value = found.as_ref().unwrap_or(scope);
            found = match member(value, key) {
                None if calls_methods => call(value, key, self.meter)?.map(Cow::Owned),
                member => member,
            };
            if found.is_none() {
                break;
            }
        }
        Ok(found)
    }

    fn push(&mut self, text: &str, is_escaped: bool) -> Result<()> {
        let quoted = is_escaped.then(|| Json::from(text).to_string());
        let text = quoted.as_ref().map_or(text, |quoted| &quoted[1..quoted.len() - 1]);
        if self.out.len() + text.len() > MAX_BYTES {
            return Err(fault("comes to over 1 MB"));
        }
        self.meter.spend(2 * text.len()).map(|()| self.out.push_str(text))
    }
}

/// OpenSearch lets a name call any method of a Java value that takes no argument. `None` if there is no such method.
fn call(value: &Json, method: &str, meter: Meter) -> Result<Option<Json>> {
    let read = |text: &str| meter.spend(text.len());
    Ok(Some(match (value, method) {
        (Json::Null | Json::Object(_), _) => return Ok(None),
        _ if numerals::digits(value).is_some() => return call(&0.into(), method, meter),
        (Json::Array(items), "size") => items.len().into(),
        (Json::Array(items), "isEmpty" | "empty") => items.is_empty().into(),
        (Json::String(text), "isEmpty" | "empty") => text.is_empty().into(),
        (Json::String(text), "length") => read(text).map(|()| text.encode_utf16().count())?.into(),
        (Json::String(text), "trim") => read(text).map(|()| text.trim_matches(|it| it <= ' '))?.into(),
        (Json::String(text), "toLowerCase") => read(text).map(|()| text.to_lowercase())?.into(),
        (Json::String(text), "toUpperCase") => read(text).map(|()| text.to_uppercase())?.into(),
        (Json::Array(_), "entrySet" | "keySet" | "values" | "iterator")
        | (
            Json::String(_),
            "isBlank" | "blank" | "strip" | "stripLeading" | "stripTrailing" | "stripIndent" | "intern",
        )
        | (
            Json::String(_),
            "lines" | "chars" | "codePoints" | "toCharArray" | "getBytes" | "bytes" | "translateEscapes",
        )
        | (Json::Number(_), "byteValue" | "shortValue" | "intValue" | "longValue" | "floatValue" | "doubleValue")
        | (Json::Bool(_), "booleanValue")
        | (_, "toString" | "hashCode") => {
            return Err(fault(&format!("calls the method [{method}], which is not supported")));
        }
        _ => return Ok(None),
    }))
}

/// What a section is written for.
fn items(value: &Json) -> &[Json] {
    match value {
        Json::Array(items) => items,
        Json::Null | Json::Bool(false) => &[],
        Json::String(text) if text.is_empty() => &[],
        _ => std::slice::from_ref(value),
    }
}

/// OpenSearch prints a list or an object as Java does a map, which is never what was meant.
fn printed(value: &Json) -> Result<Cow<'_, str>> {
    match value {
        Json::Null => Ok("".into()),
        Json::String(text) => Ok(numerals::digits(value).unwrap_or(text).into()),
        Json::Array(_) | Json::Object(_) => Err(fault("prints a list or an object; use [toJson] or a section")),
        _ => Ok(value.to_string().into()),
    }
}

#[test]
fn a_template_that_is_malformed_or_multiplies_is_refused() {
    let params = serde_json::json!({"a": vec![1; 100], "blanks": vec![""; 500], "long": "x".repeat(20_000)});
    for (template, fault) in [
        ("{{#a}}".repeat(9) + &"{{/a}}".repeat(9), "too often"),
        ("{{#a}}{{#a}}{{#join delimiter=''}}blanks{{/join delimiter=''}}{{/a}}{{/a}}{}".into(), "too often"),
        ("{{#a}}{{#a}}{{#blanks}}{{/blanks}}{{/a}}{{/a}}{}".into(), "too often"),
        ("{{#a}}{{#a}}{{#toJson}}".to_owned() + &"x".repeat(50_000) + "{{/toJson}}{{/a}}{{/a}}{}", "too often"),
        ("{{#a}}".repeat(99), "too deeply"),
        ("{{#a}}{{long}}{{/a}}".into(), "1 MB"),
        ("{{#a}}{{/b}}".into(), "[b]"),
        ("{{#a}}".into(), "[a]"),
        ("{{a".into(), "not closed"),
        ("{{> other}}".into(), "not supported"),
    ] {
        assert!(
            render(&template.into(), &params, Meter::unlimited()).expect_err(fault).reason.contains(fault),
            "{fault}"
        );
    }
}

//! `include` and `exclude`: which values of a `terms` aggregation may have a bucket.

use crate::failure::{Failure, Result};
use crate::json;
use crate::meter::Meter;
use epochal_model::{FieldKind, Value};
use epochal_source::{Notation, parse_keyword, parse_number};
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::{Anchored, Input, MatchKind};
use serde_json::Value as Json;
use std::collections::BTreeSet;

/// OpenSearch's `index.max_regex_length`.
const MAX_PATTERN_CHARS: usize = 1000;
/// For each stage of building an automaton, which then takes some milliseconds at most.
const MAX_AUTOMATON_BYTES: usize = 1 << 20;

pub enum Selector {
    Values(BTreeSet<Value>),
    /// It reads each byte of a keyword once, whatever the pattern.
    Pattern(Box<dense::DFA<Vec<u32>>>),
}

impl Selector {
    pub fn parse(name: &str, json: Json, kind: FieldKind, date_format: Option<&str>, meter: Meter) -> Result<Selector> {
        match json {
            Json::Array(values) => {
                let values = values.iter().filter_map(|json| value(kind, date_format, json).transpose());
                Ok(Selector::Values(values.collect::<Result<_>>()?))
            }
            Json::String(pattern) if kind == FieldKind::Keyword => {
                meter.check_time()?;
                let automaton = crate::in_proportion_to(pattern.len() << 12, || build(&pattern))
                    .map_err(|why| Failure::illegal(format!("[{name}] has a regular expression that {why}")))?;
                meter.spend(automaton.memory_usage())?;
                Ok(Selector::Pattern(Box::new(automaton)))
            }
            other => Err(json::expected(name, "an array of values, or for a keyword a regular expression", &other)),
        }
    }

    pub fn has(&self, value: &Value) -> bool {
        match (self, value) {
            (Selector::Values(values), _) => values.contains(value),
            (Selector::Pattern(automaton), Value::Keyword(keyword)) => {
                matches!(automaton.try_search_fwd(&Input::new(keyword).anchored(Anchored::Yes)), Ok(Some(_)))
            }
            (Selector::Pattern(_), Value::Number(_)) => false,
        }
    }
}

/// `None` for a number that the field cannot have.
pub fn value(kind: FieldKind, date_format: Option<&str>, json: &Json) -> Result<Option<Value>> {
    Ok(match kind {
        FieldKind::Keyword => Some(Value::Keyword(parse_keyword(json)?.into())),
        _ => parse_number(Notation::new(kind, date_format), json)?.map(Value::Number),
    })
}

fn build(pattern: &str) -> std::result::Result<dense::DFA<Vec<u32>>, String> {
    if pattern.chars().count() > MAX_PATTERN_CHARS {
        return Err(format!("is longer than {MAX_PATTERN_CHARS} characters"));
    }
    let limit = Some(MAX_AUTOMATON_BYTES);
    let config = dense::Config::new().start_kind(StartKind::Anchored).match_kind(MatchKind::All);
    dense::Builder::new()
        .configure(config.dfa_size_limit(limit).determinize_size_limit(limit))
        .thompson(thompson::Config::new().nfa_size_limit(limit))
        .build(&format!(r"(?s:{})\z", translate(pattern)?))
        .map_err(|_| "is malformed or too complex".into())
}

/// From Lucene's syntax to Rust's. In Lucene's, `^` and `$` are plain characters, and `+?` is two repetitions.
fn translate(pattern: &str) -> std::result::Result<String, String> {
    let literal = |letter: char| format!(r"\x{{{:x}}}", u32::from(letter));
    let escaped = |letter: Option<char>| match letter {
        Some('d') => Ok("[0-9]".into()),
        Some('D') => Ok("[^0-9]".into()),
        Some('w') => Ok("[[:word:]]".into()),
        Some('W') => Ok("[[:^word:]]".into()),
        Some('s') => Ok(r"[ \t\n\r]".into()),
        Some('S') => Ok(r"[^ \t\n\r]".into()),
        other => other.map(literal).ok_or("ends in a backslash"),
    };
    let mut out = String::new();
    // Where the last thing that can be repeated begins, and each group that is open.
    let mut last = None;
    let mut groups = Vec::new();
    let mut letters = pattern.chars().peekable();
    while let Some(letter) = letters.next() {
        let mut start = Some(out.len());
        match (letter, last) {
            ('*' | '+' | '?' | '{', Some(repeated)) => {
                out.insert_str(repeated, "(?:");
                out.extend([')', letter]);
                if letter == '{' {
                    out.extend(std::iter::from_fn(|| letters.next_if(|it| it.is_ascii_digit() || *it == ',')));
                    out.push(letters.next_if_eq(&'}').ok_or("lacks a [}]")?);
                }
                start = last;
            }
            ('(', _) => {
                groups.push(start.take());
                out.push_str("(?:");
            }
            (')', _) => {
                start = groups.pop().ok_or("lacks a [(]")?;
                out.push(')');
            }
            ('|', _) => {
                start = None;
                out.push('|');
            }
            ('[', _) => {
                out.push('[');
                out.extend(letters.next_if_eq(&'^'));
                let mut is_first = true;
                loop {
                    match letters.next().ok_or("lacks a []]")? {
                        ']' if !is_first => break out.push(']'),
                        '-' if !is_first => out.push('-'),
                        '\\' => out += &escaped(letters.next())?,
                        other => out += &literal(other),
                    }
                    is_first = false;
                }
            }
            ('"', _) => {
                out += &format!("(?:{})", String::from_iter(letters.by_ref().take_while(|&it| it != '"').map(literal)))
            }
            ('\\', _) => out += &escaped(letters.next())?,
            ('.', _) => out.push('.'),
            ('@', _) => out.push_str(".*"),
            ('~' | '&' | '<' | '#', _) => return Err(format!("has the operator [{letter}], which is not supported")),
            _ => out += &literal(letter),
        }
        last = start;
    }
    if groups.is_empty() { Ok(out) } else { Err("lacks a [)]".into()) }
}

#[test]
fn patterns_mean_what_they_do_in_lucene() {
    let has = |pattern: &str, keyword: &str| {
        let selector = Selector::parse("include", pattern.into(), FieldKind::Keyword, None, Meter::unlimited());
        selector.map(|selector| selector.has(&Value::Keyword(keyword.into())))
    };
    for (pattern, yes, no) in [
        ("a|ab", "ab", "abc"),
        ("([a-zA-Z]+ )+?[oO]ak.*", "Oak table", "cloak"),
        ("^a$", "^a$", "a"),
        (r#""a.b"\d{2}"#, "a.b12", "axb12"),
        ("[^é-ü].@", "aé\n", "éa"),
    ] {
        assert!(has(pattern, yes).unwrap() && !has(pattern, no).unwrap(), "{pattern}");
    }
    for pattern in ["(a", "a)", "[a", "a&b", ".*a.{40}", "a{999}{999}{999}"] {
        assert!(has(pattern, "a").is_err(), "{pattern}");
    }
}

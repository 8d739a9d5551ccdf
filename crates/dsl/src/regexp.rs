//! Lucene's regular expressions, which always match a whole word.

use crate::failure::{Failure, Result};
use crate::json;
use crate::meter::Meter;
use epochal_model::Automaton;
use regex_automata::dfa::{Automaton as _, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// OpenSearch's `index.max_regex_length`.
pub const MAX_PATTERN_CHARS: usize = 1000;
/// For each stage of building an automaton, which then takes some milliseconds at most.
const MAX_AUTOMATON_BYTES: usize = 1 << 20;
/// A short pattern is first tried within so many bytes, which takes no turn, so that slow requests cannot keep it out.
const QUICK_AUTOMATON_BYTES: usize = 32 << 10;
const MAX_QUICK_PATTERN_BYTES: usize = 100;
/// Each such try is charged, and none is made beyond this. So a request has only a few.
const MAX_CHARGED_FOR_QUICK_TRIES: usize = 256 << 10;
/// The characters that are plain unless a flag makes operators of them.
const FLAGS: &[(&str, &str)] = &[
    ("ALL", ALL_OPERATORS),
    ("NONE", ""),
    ("ANYSTRING", "@"),
    ("COMPLEMENT", "~"),
    ("EMPTY", "#"),
    ("INTERSECTION", "&"),
    ("INTERVAL", "<"),
];
const ALL_OPERATORS: &str = "@~#&<";

/// A regular expression in Lucene's syntax.
pub struct Regexp {
    /// The expression, as it was given.
    pub pattern: String,
    /// Those that [`operators`] gives.
    pub operators: String,
    /// Whether letters match in either case.
    pub ignores_case: bool,
    /// Comes before the pattern, just as it is.
    pub prefix: String,
}

impl Regexp {
    /// An expression with the default options.
    pub fn new(pattern: String) -> Regexp {
        Regexp { pattern, operators: ALL_OPERATORS.into(), ignores_case: false, prefix: String::new() }
    }

    /// `name` is what an error calls it.
    pub fn compile(&self, name: &str, meter: Meter) -> Result<Automaton> {
        meter.check_time()?;
        let automaton = match self.compile_quickly(meter)? {
            Some(automaton) => automaton,
            None => meter
                .in_turn(MAX_AUTOMATON_BYTES, || self.build(MAX_AUTOMATON_BYTES).map(|dfa| tabulate(&dfa)))?
                .map_err(|why| Failure::illegal(format!("[{name}] has a regular expression that {why}")))?,
        };
        meter.spend(automaton.bytes()).map(|()| automaton)
    }

    fn compile_quickly(&self, meter: Meter) -> Result<Option<Automaton>> {
        if self.pattern.len() > MAX_QUICK_PATTERN_BYTES || meter.account.total() > MAX_CHARGED_FOR_QUICK_TRIES {
            return Ok(None);
        }
        meter.spend(QUICK_AUTOMATON_BYTES)?;
        Ok(self.build(QUICK_AUTOMATON_BYTES).ok().map(|dfa| tabulate(&dfa)))
    }

    fn build(&self, max_bytes: usize) -> std::result::Result<dense::DFA<Vec<u32>>, String> {
        if self.pattern.chars().chain(self.prefix.chars()).count() > MAX_PATTERN_CHARS {
            return Err(format!("is longer than {MAX_PATTERN_CHARS} characters"));
        }
        let prefix = String::from_iter(self.prefix.chars().map(literal));
        let limit = Some(max_bytes);
        let config = dense::Config::new().start_kind(StartKind::Anchored).match_kind(MatchKind::All);
        let flags = if self.ignores_case { "si" } else { "s" };
        let pattern = translate(&self.pattern, &self.operators, self.ignores_case)?;
        dense::Builder::new()
            .configure(config.dfa_size_limit(limit).determinize_size_limit(limit))
            .thompson(thompson::Config::new().nfa_size_limit(limit))
            .build(&format!(r"{prefix}(?{flags}:{pattern})\z"))
            .map_err(|_| "is malformed or too complex".into())
    }
}

/// Reads `flags`, such as `EMPTY|ANYSTRING`.
pub fn operators(name: &str, flags: Json) -> Result<String> {
    match json::string(name, flags)?.as_str() {
        "" => Ok(ALL_OPERATORS.into()),
        flags => flags.split('|').map(|flag| json::choice(name, flag.into(), FLAGS)).collect(),
    }
}

/// Reads `flags_value`, in which Java's clients send each flag as one of Lucene's bits.
pub fn operators_by_bits(name: &str, bits: Json) -> Result<String> {
    let bits = json::count(name, bits)?;
    let operators = [(0x01, '&'), (0x02, '~'), (0x04, '#'), (0x08, '@'), (0x20, '<')];
    Ok(operators.into_iter().filter_map(|(bit, operator)| (bits & bit != 0).then_some(operator)).collect())
}

/// Numbers the states that can be reached. Their size limit keeps them below [`Automaton::DEAD`].
fn tabulate(dfa: &dense::DFA<Vec<u32>>) -> Automaton {
    let columns = Vec::from_iter((0..=u8::MAX).map(|byte| dfa.byte_classes().get(byte)));
    let mut examples = Vec::from_iter(0..=u8::MAX);
    examples.dedup_by_key(|byte| columns[usize::from(*byte)]);
    let first = dfa.start_state(&start::Config::new().anchored(Anchored::Yes)).expect("it was built for this start");
    let mut states = vec![first];
    let mut numbers = BTreeMap::from([(first, 0)]);
    let mut transitions = Vec::new();
    while let Some(&state) = states.get(transitions.len()) {
        let next = |&byte: &u8| match dfa.next_state(state, byte) {
            next if dfa.is_dead_state(next) => Automaton::DEAD,
            next => *numbers.entry(next).or_insert_with(|| {
                states.push(next);
                (states.len() - 1) as u16
            }),
        };
        transitions.push(examples.iter().map(next).collect());
    }
    let accepts = states.iter().map(|&state| dfa.is_match_state(dfa.next_eoi_state(state))).collect();
    Automaton { columns, transitions, accepts }
}

fn literal(letter: char) -> String {
    format!(r"\x{{{:x}}}", u32::from(letter))
}

/// From Lucene's syntax to Rust's. In Lucene's, `^` and `$` are plain characters, and `+?` is two repetitions.
fn translate(pattern: &str, operators: &str, ignores_case: bool) -> std::result::Result<String, String> {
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
                // Lucene ignores the case of a class's single characters, but not that of its ranges.
                out.push_str("(?-i:[");
                out.extend(letters.next_if_eq(&'^'));
                let mut is_first = true;
                loop {
                    let unclosed = "lacks a []]";
                    let low = match letters.next().ok_or(unclosed)? {
                        ']' if !is_first => break out.push_str("])"),
                        '\\' => match letters.next().ok_or(unclosed)? {
                            class @ ('d' | 'D' | 'w' | 'W' | 's' | 'S') => {
                                out += &escaped(Some(class))?;
                                None
                            }
                            plain => Some(plain),
                        },
                        plain => Some(plain),
                    };
                    if let Some(low) = low {
                        // Whatever follows a hyphen ends the range, even a hyphen or a bracket.
                        let mut high = low;
                        if letters.next_if_eq(&'-').is_some() {
                            letters.next_if_eq(&'\\');
                            high = letters.next().ok_or(unclosed)?;
                        }
                        out += &format!("{}-{}", literal(low), literal(high));
                        if ignores_case && low == high {
                            let cases = [low.to_lowercase().to_string(), low.to_uppercase().to_string()];
                            out.extend(cases.iter().filter_map(|case| case.parse().ok()).map(literal));
                        }
                    }
                    is_first = false;
                }
            }
            ('"', _) => {
                out += &format!("(?:{})", String::from_iter(letters.by_ref().take_while(|&it| it != '"').map(literal)))
            }
            ('\\', _) => out += &escaped(letters.next())?,
            ('.', _) => out.push('.'),
            ('@', _) if operators.contains('@') => out.push_str(".*"),
            _ if operators.contains(letter) => {
                return Err(format!("has the operator [{letter}], which is not supported"));
            }
            _ => out += &literal(letter),
        }
        last = start;
    }
    if groups.is_empty() { Ok(out) } else { Err("lacks a [)]".into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compile(pattern: &str) -> Result<Automaton> {
        Regexp::new(pattern.into()).compile("include", Meter::unlimited())
    }

    #[test]
    fn patterns_mean_what_they_do_in_lucene() {
        for (pattern, yes, no) in [
            ("a|ab", "ab", "abc"),
            ("([a-zA-Z]+ )+?[oO]ak.*", "Oak table", "cloak"),
            ("^a$", "^a$", "a"),
            (r#""a.b"\d{2}"#, "a.b12", "axb12"),
            ("[^é-ü].@", "aé\n", "éa"),
        ] {
            let automaton = compile(pattern).unwrap();
            assert!(automaton.fits(yes) && !automaton.fits(no), "{pattern}");
        }
        for pattern in ["(a", "a)", "[a", "a&b", ".*a.{40}", "a{999}{999}{999}"] {
            assert!(compile(pattern).is_err(), "{pattern}");
        }
    }

    #[test]
    fn case_is_ignored_in_a_class_but_not_in_its_ranges() {
        let compile = |pattern| Regexp { ignores_case: true, ..Regexp::new(pattern) }.compile("a", Meter::unlimited());
        let automaton = compile("[a-cя]+".into()).unwrap();
        assert!(automaton.fits("bяЯ") && !automaton.fits("B"));
        // So wide classes need no folding, which takes milliseconds for all of Unicode.
        for class in ["[a-\u{10ffff}]", "[a-\\\u{10ffff}]", r"[a\D]"] {
            assert!(compile(class.repeat(5)).unwrap().fits("ababé"), "{class}");
        }
    }

    #[test]
    fn only_the_first_few_plain_patterns_of_a_request_need_no_turn() {
        let account = epochal_model::Account::unlimited();
        let is_quick = |pattern: &str| {
            Regexp::new(pattern.into()).compile_quickly(Meter::unlimited().on(&account)).unwrap().is_some()
        };
        assert!(is_quick("ta.*") && is_quick(".*(oak|pine)-[0-9]{2,4}") && !is_quick(".*a.{9}"));
        assert!((0..100).filter(|_| is_quick("ta.*")).count() < 10);
    }

    #[test]
    fn a_prefix_ends_where_there_is_a_choice() {
        for (pattern, prefix) in
            [("oak.*", "oak"), ("oaks?", "oak"), ("o(ak|at)", "oa"), ("caf[éè]", "caf"), (".a", "")]
        {
            assert_eq!(compile(pattern).unwrap().prefix(100), prefix);
        }
    }
}

//! Regular expressions whose work is counted.
//!
//! Finding all matches can take time that is quadratic in the text, whatever the engine. So an automaton is stepped here,
//! a byte at a time, and each step is charged for.

use crate::excerpt;
use crate::mapping::invalid;
use epochal_model::cost::CostMeter;
use epochal_model::{Error, Replacement};
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson::{self, pikevm::PikeVM};
use regex_automata::{Anchored, Input};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

const MAX_PATTERN_BYTES: usize = 1024;
const MAX_AUTOMATON_BYTES: usize = 1 << 20;
const MAX_KEPT_AUTOMATA: usize = 128;

const POSIX_CLASSES: &str = "Lower Upper Alpha Digit Alnum Punct Graph Print Blank Cntrl XDigit Space";

const START_COST: usize = 6;
const STEP_COST: usize = 3;
/// Finding groups may visit every state at every byte of the match.
const GROUP_STATE_COST: usize = 4;

pub(super) struct Regex {
    automaton: dense::DFA<Vec<u32>>,
    groups: PikeVM,
}

impl Regex {
    /// Checks one of Java's patterns, with its flags. Gives it in the syntax that is kept, and the number of its groups.
    pub fn translate(java: &str, flags: &str) -> Result<(String, usize), Error> {
        let bad = |problem: &str| invalid(format!("the pattern [{}] {problem}", excerpt(java)));
        if java.len() > MAX_PATTERN_BYTES {
            return Err(bad(&format!("has more than {MAX_PATTERN_BYTES} bytes")));
        }
        let mut pattern = String::new();
        let mut has_unicode_classes = false;
        for flag in flags.split('|').filter(|flag| !flag.is_empty()) {
            match flag.to_ascii_uppercase().as_str() {
                "CASE_INSENSITIVE" => pattern.push_str("(?i)"),
                "MULTILINE" => pattern.push_str("(?m)"),
                "DOTALL" => pattern.push_str("(?s)"),
                "COMMENTS" => pattern.push_str("(?x)"),
                "UNICODE_CASE" => {}
                "UNICODE_CHARACTER_CLASS" | "UNICODE_CHAR_CLASS" => has_unicode_classes = true,
                _ => return Err(bad(&format!("has the flag [{}], which is not supported", excerpt(flag)))),
            }
        }
        pattern.push_str(&if has_unicode_classes { java.into() } else { with_ascii_classes(java) });
        if let Err(error) = regex_syntax::parse(&pattern) {
            let error = error.to_string();
            return Err(bad(&format!("is not supported; {}", error.lines().last().unwrap_or_default())));
        }
        let regex = Regex::build(&pattern, Some(MAX_AUTOMATON_BYTES)).ok_or_else(|| bad("is too complex"))?;
        Ok((pattern, regex.groups.get_nfa().group_info().all_group_len()))
    }

    /// For a pattern that has been [translated](Self::translate). Mappings are decoded anew for each epoch, so the
    /// automata are kept apart from them.
    pub fn of(pattern: &str) -> Arc<Regex> {
        static KEPT: Mutex<BTreeMap<String, Arc<Regex>>> = Mutex::new(BTreeMap::new());
        let kept = || KEPT.lock().expect("nothing panics under this lock");
        if let Some(regex) = kept().get(pattern) {
            return regex.clone();
        }
        let regex = Arc::new(Regex::build(pattern, None).expect("it was built when its index was created"));
        let mut kept = kept();
        if kept.len() == MAX_KEPT_AUTOMATA {
            kept.clear();
        }
        kept.insert(pattern.into(), regex.clone());
        regex
    }

    fn build(pattern: &str, limit: Option<usize>) -> Option<Regex> {
        let nfa =
            thompson::Compiler::new().configure(thompson::Config::new().nfa_size_limit(limit)).build(pattern).ok()?;
        let config =
            dense::Config::new().start_kind(StartKind::Anchored).dfa_size_limit(limit).determinize_size_limit(limit);
        let automaton = dense::Builder::new().configure(config).build_from_nfa(&nfa).ok()?;
        Some(Regex { automaton, groups: PikeVM::new_from_nfa(nfa).ok()? })
    }

    /// From left to right, without overlaps. Some may be empty.
    pub fn matches(&self, text: &str, meter: &CostMeter) -> impl Iterator<Item = Result<Range<usize>, Error>> {
        let mut next = 0;
        std::iter::from_fn(move || {
            while next <= text.len() {
                let start = next;
                let (end, steps) = self.match_at(text, start);
                if let Err(error) = meter.charge(START_COST + STEP_COST * steps) {
                    return Some(Err(error));
                }
                let width = text[start..].chars().next().map_or(1, char::len_utf8);
                next = end.filter(|&end| end > start).unwrap_or(start + width);
                if let Some(end) = end {
                    return Some(Ok(start..end));
                }
            }
            None
        })
    }

    /// The end of the match that starts here, if there is one, and how many bytes it took to tell.
    fn match_at(&self, text: &str, start: usize) -> (Option<usize>, usize) {
        let input = Input::new(text).range(start..).anchored(Anchored::Yes);
        let mut state = self.automaton.start_state_forward(&input).expect("it is anchored, and never gives up");
        let mut end = None;
        for (at, &byte) in (start..).zip(&text.as_bytes()[start..]) {
            state = self.automaton.next_state(state, byte);
            // The automaton tells of a match one byte after its end.
            if self.automaton.is_match_state(state) {
                end = Some(at);
            } else if self.automaton.is_dead_state(state) {
                return (end, at + 1 - start);
            }
        }
        let matches_to_the_end = self.automaton.is_match_state(self.automaton.next_eoi_state(state));
        (if matches_to_the_end { Some(text.len()) } else { end }, text.len() - start)
    }

    /// The part of a match that belongs to a group.
    pub fn group(
        &self,
        text: &str,
        found: Range<usize>,
        group: u8,
        meter: &CostMeter,
    ) -> Result<Option<Range<usize>>, Error> {
        if group == 0 {
            return Ok(Some(found));
        }
        let nfa = self.groups.get_nfa();
        let slots = nfa.group_info().slot_len();
        meter.charge(GROUP_STATE_COST * nfa.states().len() * (found.len() + 4 * slots))?;
        let mut captures = self.groups.create_captures();
        let input = Input::new(text).range(found).anchored(Anchored::Yes);
        self.groups.search(&mut self.groups.create_cache(), &input, &mut captures);
        Ok(captures.get_group(group.into()).map(|span| span.range()))
    }
}

/// Visits each match that is to be replaced, with what takes its place.
pub(super) fn replacements(
    replacement: &Replacement,
    text: &str,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let regex = Regex::of(&replacement.pattern);
    let mut new = String::new();
    for found in regex.matches(text, meter).take(if replacement.replaces_all { usize::MAX } else { 1 }) {
        let found = found?;
        new.clear();
        for (literal, group) in &replacement.pieces {
            let group = group.map_or(Ok(None), |group| regex.group(text, found.clone(), group, meter))?;
            let matched = &text[group.unwrap_or_default()];
            // Buffers grow by doubling, and this is copied once more.
            meter.charge(STEP_COST + 4 * (literal.len() + matched.len()))?;
            new.extend([literal, matched]);
        }
        each(found, &new)?;
    }
    Ok(())
}

/// In Java these classes hold only ASCII, and a backslash before `<` or `>` means just that character.
fn with_ascii_classes(java: &str) -> String {
    let mut pattern = String::new();
    let mut rest = java;
    while let Some((before, after)) = rest.split_once('\\') {
        pattern.push_str(before);
        let name = after.strip_prefix("p{").and_then(|it| it.split_once('}')).map(|(name, _)| name);
        let is_posix = |name: &&str| POSIX_CLASSES.split(' ').any(|it| it == *name);
        if let Some(name) = name.filter(is_posix) {
            pattern.push_str(&format!("[[:{}:]]", name.to_ascii_lowercase()));
            rest = &after["p{}".len() + name.len()..];
            continue;
        }
        let escaped = &after[..after.chars().next().map_or(0, char::len_utf8)];
        match escaped {
            "d" => pattern.push_str("[0-9]"),
            "D" => pattern.push_str("[^0-9]"),
            "w" => pattern.push_str("[[:word:]]"),
            "W" => pattern.push_str("[[:^word:]]"),
            "s" => pattern.push_str("[[:space:]]"),
            "S" => pattern.push_str("[[:^space:]]"),
            "b" => pattern.push_str(r"(?-u:\b)"),
            "<" | ">" => pattern.push_str(escaped),
            _ => pattern.extend(["\\", escaped]),
        }
        rest = &after[escaped.len()..];
    }
    pattern + rest
}

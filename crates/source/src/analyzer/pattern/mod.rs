//! Regular expressions whose work is counted.
//!
//! Finding all matches can take time that is quadratic in the text, whatever the engine. So an automaton is stepped here,
//! a byte at a time, and each step is charged for.

mod assertions;
mod backtrack;
mod case_cost;
mod java;
mod sets;
mod version7;

use crate::excerpt;
use crate::mapping::invalid;
use backtrack::Backtracker;
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, Error, Replacement};
pub(super) use java::Group;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson::{self, NFA, pikevm::PikeVM};
use regex_automata::{Anchored, Input};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

const MAX_PATTERN_BYTES: usize = 1024;
const MAX_AUTOMATON_BYTES: usize = 1 << 20;
/// Of the patterns of all indexes and templates together.
pub const MAX_BYTES_OF_AUTOMATA: usize = 32 << 20;
/// Each counts as this much at least, which bounds their number.
const MIN_COUNTED_BYTES: usize = 16 << 10;
/// So many are kept whatever they take, since a cluster may be from before that limit.
const MIN_KEPT_AUTOMATA: usize = 128;
/// How many a thread remembers.
const MAX_OF_A_THREAD: usize = 32;

const START_COST: usize = 6;
const STEP_COST: usize = 3;
/// Finding groups may visit every state at every byte of the match.
const GROUP_STATE_COST: usize = 4;

pub(super) struct Regex {
    automaton: dense::DFA<Vec<u32>>,
    engine: Engine,
}

/// What finds out more about a match than the automaton can tell.
enum Engine {
    /// For the groups of a pattern under [`AnalysisRules::V7`].
    Library(PikeVM),
    Java {
        nfa: NFA,
        looks: Vec<java::LookAround<NFA>>,
        /// If so, the automaton leaves them out, and tells only where a match may start.
        has_assertions: bool,
    },
}

/// A pattern, and the rules that give it its meaning.
type Key = (AnalysisRules, String);

/// Mappings are decoded anew for each epoch, so the automata are kept apart from them.
struct Automata {
    /// Those of indexes, each with the number of its last use.
    kept: BTreeMap<Key, (Arc<Regex>, u64)>,
    uses: u64,
    bytes: usize,
    /// Those that a request has spelt out. They must not push the others out.
    lent: BTreeMap<Key, Weak<Regex>>,
}

impl Automata {
    fn lock() -> MutexGuard<'static, Automata> {
        static ALL: Mutex<Automata> =
            Mutex::new(Automata { kept: BTreeMap::new(), uses: 0, bytes: 0, lent: BTreeMap::new() });
        ALL.lock().expect("nothing panics under this lock")
    }

    fn find(&mut self, pattern: &Key) -> Option<Arc<Regex>> {
        let Some((regex, last_use)) = self.kept.get_mut(pattern) else { return self.lent.get(pattern)?.upgrade() };
        self.uses += 1;
        *last_use = self.uses;
        Some(regex.clone())
    }

    fn keep(&mut self, pattern: Key, regex: Arc<Regex>) {
        self.uses += 1;
        self.bytes += regex.bytes();
        let mut gone = self.kept.insert(pattern, (regex, self.uses));
        loop {
            self.bytes -= gone.map_or(0, |(regex, _)| regex.bytes());
            if self.bytes <= 2 * MAX_BYTES_OF_AUTOMATA || self.kept.len() <= MIN_KEPT_AUTOMATA {
                return;
            }
            let oldest = self.kept.iter().min_by_key(|(_, (_, last_use))| last_use).map(|(it, _)| it.clone());
            gone = oldest.and_then(|pattern| self.kept.remove(&pattern));
        }
    }
}

/// What a pattern of some analyzers counts towards [`MAX_BYTES_OF_AUTOMATA`]. It may have to be built.
pub fn automaton_bytes((rules, pattern): (AnalysisRules, &str)) -> usize {
    Regex::of(rules, pattern).bytes()
}

impl Regex {
    /// Checks one of Java's patterns, with its flags. Gives it as it is kept, and its groups.
    pub fn translate(
        rules: AnalysisRules,
        java: &str,
        flags: &str,
        foldable_chars: &mut usize,
    ) -> Result<(String, Vec<Group>), Error> {
        let bad = |problem: String| invalid(format!("the pattern [{}] {problem}", excerpt(java)));
        if java.len() > MAX_PATTERN_BYTES {
            return Err(bad(format!("has more than {MAX_PATTERN_BYTES} bytes")));
        }
        let pattern = match rules {
            AnalysisRules::V7 => version7::translate(java, flags, foldable_chars),
            AnalysisRules::V8 | AnalysisRules::V10 | AnalysisRules::V11 => java::with_flags(java, flags),
        };
        let pattern = pattern.map_err(bad)?;
        let (_, groups) = Regex::build(rules, &pattern, Some(MAX_AUTOMATON_BYTES)).map_err(bad)?;
        Ok((pattern, groups))
    }

    /// For a pattern that has been [translated](Self::translate). A filter asks for each word, and does not pay for that,
    /// so each thread remembers its latest and takes no lock for those.
    pub fn of(rules: AnalysisRules, pattern: &str) -> Arc<Regex> {
        thread_local!(static LATEST: RefCell<Vec<(Key, Weak<Regex>)>> = const { RefCell::new(Vec::new()) });
        LATEST.with_borrow_mut(|latest| {
            let known = latest.iter().find(|(key, _)| key.0 == rules && key.1 == pattern);
            known.and_then(|(_, regex)| regex.upgrade()).unwrap_or_else(|| {
                let key = (rules, pattern.to_owned());
                let regex = Regex::find_or_build(key.clone(), |automata, key, regex| automata.keep(key, regex.clone()));
                latest.truncate(MAX_OF_A_THREAD - 1);
                latest.insert(0, (key, Arc::downgrade(&regex)));
                regex
            })
        })
    }

    /// The same as [`Regex::of`], for a pattern that no index need have. It is kept only for as long as this is.
    pub fn lend((rules, pattern): (AnalysisRules, &str)) -> Arc<Regex> {
        Regex::find_or_build((rules, pattern.into()), |automata, key, regex| {
            automata.lent.retain(|_, other| other.strong_count() > 0);
            automata.lent.insert(key, Arc::downgrade(regex));
        })
    }

    fn find_or_build(key: Key, note: impl FnOnce(&mut Automata, Key, &Arc<Regex>)) -> Arc<Regex> {
        if let Some(regex) = Automata::lock().find(&key) {
            return regex;
        }
        let regex = Arc::new(Regex::build(key.0, &key.1, None).expect("it was built when it was translated").0);
        note(&mut Automata::lock(), key, &regex);
        regex
    }

    fn bytes(&self) -> usize {
        let of_engine = match &self.engine {
            Engine::Library(groups) => groups.get_nfa().memory_usage(),
            Engine::Java { nfa, looks, .. } => {
                looks.iter().map(|it| &it.inside).chain([nfa]).map(NFA::memory_usage).sum()
            }
        };
        (self.automaton.memory_usage() + of_engine).max(MIN_COUNTED_BYTES)
    }

    fn build(rules: AnalysisRules, pattern: &str, limit: Option<usize>) -> Result<(Regex, Vec<Group>), String> {
        const TOO_COMPLEX: &str = "is too complex";
        let mut compiler = thompson::Compiler::new();
        compiler.configure(thompson::Config::new().nfa_size_limit(limit));
        let (outline, engine, groups) = match rules {
            AnalysisRules::V7 => {
                let nfa = compiler.build(pattern).or(Err(TOO_COMPLEX))?;
                let groups = vec![Group::default(); nfa.group_info().all_group_len()];
                (nfa.clone(), Engine::Library(PikeVM::new_from_nfa(nfa).or(Err(TOO_COMPLEX))?), groups)
            }
            AnalysisRules::V8 | AnalysisRules::V10 | AnalysisRules::V11 => {
                let (tree, groups, looks) = java::parse(pattern)?;
                let compile = |tree: &_| compiler.build_from_hir(tree).or(Err(TOO_COMPLEX));
                let (nfa, has_assertions) = (compile(&tree)?, assertions::are_in(&tree) || !looks.is_empty());
                let looks = looks.into_iter().map(|java::LookAround { inside, is_negated, reach }| {
                    compile(&inside).map(|inside| java::LookAround { inside, is_negated, reach })
                });
                let looks: Vec<_> = looks.collect::<Result<_, _>>()?;
                if limit.is_some_and(|limit| looks.iter().map(|it| it.inside.memory_usage()).sum::<usize>() > limit) {
                    return Err(TOO_COMPLEX.into());
                }
                let outline = if has_assertions { compile(&assertions::relaxed(&tree))? } else { nfa.clone() };
                (outline, Engine::Java { nfa, looks, has_assertions }, groups)
            }
        };
        let config =
            dense::Config::new().start_kind(StartKind::Anchored).dfa_size_limit(limit).determinize_size_limit(limit);
        let automaton = dense::Builder::new().configure(config).build_from_nfa(&outline).or(Err(TOO_COMPLEX))?;
        Ok((Regex { automaton, engine }, groups))
    }

    /// From left to right, without overlaps. Some may be empty.
    pub fn matches<'a>(
        &'a self,
        text: &'a str,
        meter: &'a CostMeter,
    ) -> impl Iterator<Item = Result<Range<usize>, Error>> {
        let mut next = 0;
        let mut backtracker = match &self.engine {
            Engine::Java { nfa, looks, has_assertions: true } => Some(Backtracker::new(nfa, looks, text)),
            _ => None,
        };
        let mut end_of_match = move |start| {
            let (end, steps) = self.match_at(text, start);
            meter.charge(START_COST + STEP_COST * steps)?;
            match &mut backtracker {
                Some(backtracker) if end.is_some() => Ok(backtracker.find(start, 0, meter)?.map(|found| found.end)),
                _ => Ok(end),
            }
        };
        std::iter::from_fn(move || {
            while next <= text.len() {
                let start = next;
                let end = match end_of_match(start) {
                    Ok(end) => end,
                    Err(error) => return Some(Err(error)),
                };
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
        let groups = match &self.engine {
            Engine::Java { nfa, looks, .. } => {
                return Backtracker::new(nfa, looks, text).find(found.start, group, meter);
            }
            Engine::Library(groups) => groups,
        };
        let nfa = groups.get_nfa();
        let slots = nfa.group_info().slot_len();
        meter.charge(GROUP_STATE_COST * nfa.states().len() * (found.len() + 4 * slots))?;
        let mut captures = groups.create_captures();
        let input = Input::new(text).range(found).anchored(Anchored::Yes);
        groups.search(&mut groups.create_cache(), &input, &mut captures);
        Ok(captures.get_group(group.into()).map(|span| span.range()))
    }
}

/// One of Java's patterns that a whole name must match.
pub(crate) struct WholeName(Arc<Regex>);

impl WholeName {
    /// Checks it, and gives what it counts for in memory.
    pub fn check(java: &str) -> Result<usize, Error> {
        Regex::translate(AnalysisRules::V8, java, "", &mut 0)?;
        let (anchored, _) = Regex::translate(AnalysisRules::V8, &anchored(java), "", &mut 0)?;
        Ok(Regex::lend((AnalysisRules::V8, &anchored)).bytes())
    }

    /// For one that has been checked.
    pub fn new(java: &str) -> WholeName {
        WholeName(Regex::of(AnalysisRules::V8, &anchored(java)))
    }

    pub fn fits(&self, name: &str) -> bool {
        let meter = CostMeter::new(super::MAX_SEARCH_COST);
        self.0.matches(name, &meter).next().is_some_and(|found| found.is_ok())
    }
}

/// A pattern that matches only a whole text.
pub(super) fn anchored(java: &str) -> String {
    format!(r"\A(?:{java})\z")
}

/// Visits each match that is to be replaced, with what takes its place.
pub(super) fn replacements(
    rules: AnalysisRules,
    replacement: &Replacement,
    text: &str,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let regex = Regex::of(rules, &replacement.pattern);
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

#[test]
#[allow(clippy::disallowed_methods, reason = "the thread would hang on its own lock")]
fn a_pattern_that_is_in_use_is_found_without_the_lock_that_all_threads_share() {
    let (sender, found) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let first = Regex::of(AnalysisRules::V8, "oak");
        let _locked = Automata::lock();
        sender.send(Arc::ptr_eq(&first, &Regex::of(AnalysisRules::V8, "oak")))
    });
    assert_eq!(found.recv_timeout(std::time::Duration::from_secs(120)), Ok(true));
}

#[test]
fn the_automata_of_many_indexes_are_built_once_whatever_requests_spell_out() {
    let patterns = Vec::from_iter((0..1500).map(|index| format!("tenant{index}")));
    let first = Vec::from_iter(patterns.iter().map(|pattern| Regex::of(AnalysisRules::V8, pattern)));
    let spelt_out = |number| serde_json::json!({"text": "a", "tokenizer": {"type": "pattern", "pattern": number}});
    for number in 0..2 * MAX_BYTES_OF_AUTOMATA / MIN_COUNTED_BYTES {
        crate::inspect_analysis(None, &spelt_out(number.to_string()), AnalysisRules::V8).unwrap();
    }
    assert!(
        patterns.iter().zip(&first).all(|(pattern, regex)| Arc::ptr_eq(&Regex::of(AnalysisRules::V8, pattern), regex))
    );
}

//! `wildcard` and `regexp`, and `case_insensitive` in the queries that have it.

use super::Compiler;
use super::leaves::Searched;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::regexp::{self, Regexp};
use epochal_model::{FieldId, Query, Symbol, Wildcard};
use epochal_platform::in_proportion_to;

/// Each pattern goes through a dictionary, as a fuzzy word does, and counts as one with so many expansions.
const EXPANSIONS_FOR_A_PATTERN: usize = 50;
/// It is in the query, and in a step for each group that is asked at once.
const COPIES_OF_AN_AUTOMATON: usize = 8;

impl Compiler<'_> {
    pub(super) fn wildcard(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let pattern = options.take("wildcard").map_or_else(|| options.require("value"), Ok)?;
        let ignores_case = options.read("case_insensitive", json::flag)?.unwrap_or(false);
        allow_constant_rewrite(options)?;
        let pattern = self.text(name, &pattern)?;
        self.meter.spend(2 * size_of::<Symbol>() * pattern.len())?;
        let Some((field, _)) = self.terms_of("wildcard", name)? else { return Ok(Query::None) };
        let read = || self.normalized_pattern(&pattern, |run| self.normalized(field, run.into()));
        Ok(match self.fitting(name, in_proportion_to(pattern.len(), read)?, ignores_case)? {
            // Unlike `exists`, it has words to highlight, and does not find a text that has none.
            Query::Exists(field) if self.schema.field(field).indexed => {
                Query::Wildcard(Wildcard { field, symbols: vec![Symbol::Any], ignores_case: false, automaton: None })
            }
            other => other,
        })
    }

    pub(super) fn regexp(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let mut regexp = Regexp::new(self.text(name, &options.require("value")?)?);
        regexp.operators = options.read("flags", regexp::operators)?.unwrap_or(regexp.operators);
        regexp.operators = options.read("flags_value", regexp::operators_by_bits)?.unwrap_or(regexp.operators);
        regexp.ignores_case = options.read("case_insensitive", json::flag)?.unwrap_or(false);
        // The limit on an automaton is fixed here.
        options.ignore(&["max_determinized_states"]);
        allow_constant_rewrite(options)?;
        let Some((field, key)) = self.terms_of("regexp", name)? else { return Ok(Query::None) };
        regexp.prefix = key;
        regexp.pattern = self.normalized(field, regexp.pattern)?;
        self.matching(name, field, &regexp)
    }

    fn matching(&mut self, name: &str, field: FieldId, regexp: &Regexp) -> Result<Query> {
        self.add_pattern(name, field)?;
        let automaton = regexp.compile("regexp", self.meter)?;
        self.meter.spend(COPIES_OF_AN_AUTOMATON * automaton.bytes())?;
        let prefix = automaton.prefix(Wildcard::MAX_SYMBOLS - 1);
        let symbols = prefix.chars().map(Symbol::Just).chain([Symbol::Any]).collect();
        Ok(Query::Wildcard(Wildcard { field, symbols, ignores_case: false, automaton: Some(automaton.into()) }))
    }

    /// The field, if it is mapped, and what its terms have before a value, which is a key in a `flat_object`.
    pub(super) fn terms_of(&self, query: &str, name: &str) -> Result<Option<(FieldId, String)>> {
        match self.look_up(name)? {
            Searched::Flat(key) => Ok(Some((key.field(), key.term("")))),
            _ => Ok(self.words_of(query, name)?.map(|field| (field, String::new()))),
        }
    }

    fn add_pattern(&mut self, name: &str, field: FieldId) -> Result<()> {
        if !self.schema.field(field).indexed {
            return Err(Failure::without_terms(format!("a pattern needs [{name}] to be indexed")));
        }
        self.add_expansions(EXPANSIONS_FOR_A_PATTERN)
    }

    /// A `term` or a `prefix` in either case.
    pub(super) fn in_any_case(&mut self, name: &str, value: &str, end: Option<Symbol>) -> Result<Query> {
        let value = self.normalized_in(name, &String::from_iter(value.chars().take(Wildcard::MAX_SYMBOLS + 1)))?;
        self.fitting(name, value.chars().map(Symbol::Just).chain(end).collect(), true)
    }

    /// The query for a pattern that has been normalized.
    pub(super) fn fitting(&mut self, name: &str, given: Vec<Symbol>, ignores_case: bool) -> Result<Query> {
        let Some((field, key)) = self.terms_of("wildcard", name)? else { return Ok(Query::None) };
        if ignores_case && !key.is_empty() {
            // A wildcard would ignore the case of the key too.
            return self.matching(name, field, &Regexp { prefix: key, ..Regexp::new(either_case(&given)) });
        }
        let mut symbols = Vec::from_iter(key.chars().take(Wildcard::MAX_SYMBOLS + 1).map(Symbol::Just));
        symbols.extend(given);
        symbols.dedup_by(|a, b| [*a, *b] == [Symbol::Any; 2]);
        let wildcard = Wildcard { field, symbols, ignores_case, automaton: None };
        let prefix = wildcard.prefix();
        if wildcard.symbols.len() > Wildcard::MAX_SYMBOLS {
            let reason = format!("a pattern for [{name}] is limited to {} characters", Wildcard::MAX_SYMBOLS);
            return Err(Failure::illegal(reason));
        }
        match wildcard.symbols[prefix.chars().count()..] {
            [] => Ok(Query::Terms(field, [prefix].into())),
            [Symbol::Any] if prefix.is_empty() => Ok(Query::Exists(field)),
            [Symbol::Any] => Ok(Query::beginning_with(field, prefix)),
            _ => self.add_pattern(name, field).map(|()| Query::Wildcard(wildcard)),
        }
    }
}

/// The other values of `rewrite` score each word for itself.
pub fn allow_constant_rewrite(options: &mut Object) -> Result<()> {
    options.choice("rewrite", &[("constant_score", ()), ("constant_score_boolean", ())]).map(|_| ())
}

/// A regular expression for a pattern whose ASCII letters match in either case.
fn either_case(symbols: &[Symbol]) -> String {
    let translate = |symbol: &Symbol| match *symbol {
        Symbol::Any => ".*".into(),
        Symbol::One => ".".into(),
        Symbol::Just(letter) if letter.is_ascii_alphabetic() => {
            format!("[{}{}]", letter.to_ascii_lowercase(), letter.to_ascii_uppercase())
        }
        Symbol::Just(other) => format!("\\{other}"),
    };
    symbols.iter().take(regexp::MAX_PATTERN_CHARS + 1).map(translate).collect()
}

/// A backslash makes the next character plain.
pub fn symbols(pattern: &str) -> Vec<Symbol> {
    let mut letters = pattern.chars();
    let next = || {
        Some(match letters.next()? {
            '*' => Symbol::Any,
            '?' => Symbol::One,
            '\\' => Symbol::Just(letters.next().unwrap_or('\\')),
            letter => Symbol::Just(letter),
        })
    };
    std::iter::from_fn(next).collect()
}

//! `wildcard`, and `case_insensitive` in the queries that have it.

use super::Compiler;
use super::leaves::text;
use super::text::beginning_with;
use crate::failure::{Failure, Result};
use crate::in_proportion_to;
use crate::json::{self, Object};
use epochal_model::{Query, Symbol, Wildcard};

/// Each pattern goes through a dictionary, as a fuzzy word does, and counts as one with so many expansions.
const EXPANSIONS_FOR_A_PATTERN: usize = 50;

impl Compiler<'_> {
    pub(super) fn wildcard(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let pattern = options.take("wildcard").map_or_else(|| options.require("value"), Ok)?;
        let ignores_case = options.read("case_insensitive", json::flag)?.unwrap_or(false);
        allow_constant_rewrite(options)?;
        let pattern = text(name, &pattern)?;
        self.meter.spend(2 * size_of::<Symbol>() * pattern.len())?;
        self.fitting(name, in_proportion_to(pattern.len(), || symbols(&pattern)), ignores_case)
    }

    /// A `term` or a `prefix` in either case.
    pub(super) fn in_any_case(&mut self, name: &str, value: &str, end: Option<Symbol>) -> Result<Query> {
        self.fitting(name, value.chars().take(Wildcard::MAX_SYMBOLS + 1).map(Symbol::Just).chain(end).collect(), true)
    }

    pub(super) fn fitting(&mut self, name: &str, given: Vec<Symbol>, ignores_case: bool) -> Result<Query> {
        let Some(field) = self.words_of("wildcard", name)? else { return Ok(Query::None) };
        let mut symbols = Vec::new();
        for run in given.chunk_by(|a, b| matches!((a, b), (Symbol::Just(_), Symbol::Just(_)))) {
            let letters = run.iter().filter_map(|it| if let Symbol::Just(letter) = it { Some(letter) } else { None });
            match run {
                [Symbol::One | Symbol::Any] => symbols.push(run[0]),
                _ => symbols.extend(self.normalized(field, letters.collect())?.chars().map(Symbol::Just)),
            }
        }
        symbols.dedup_by(|a, b| [*a, *b] == [Symbol::Any; 2]);
        let wildcard = Wildcard { field, symbols, ignores_case };
        let prefix = wildcard.prefix();
        if wildcard.symbols.len() > Wildcard::MAX_SYMBOLS {
            let reason = format!("a pattern for [{name}] is limited to {} characters", Wildcard::MAX_SYMBOLS);
            return Err(Failure::illegal(reason));
        }
        match wildcard.symbols[prefix.chars().count()..] {
            [] => Ok(Query::Terms(field, vec![prefix])),
            [Symbol::Any] if prefix.is_empty() => Ok(Query::Exists(field)),
            [Symbol::Any] => Ok(beginning_with(field, prefix)),
            _ if !self.schema.field(field).indexed => {
                Err(Failure::against_mapping(format!("a pattern needs [{name}] to be indexed")))
            }
            _ => self.add_expansions(EXPANSIONS_FOR_A_PATTERN).map(|()| Query::Wildcard(wildcard)),
        }
    }
}

/// The other values of `rewrite` score each word for itself.
pub fn allow_constant_rewrite(options: &mut Object) -> Result<()> {
    options.choice("rewrite", &[("constant_score", ()), ("constant_score_boolean", ())]).map(|_| ())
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

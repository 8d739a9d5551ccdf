//! Normalizes the words of query strings that are not analyzed: prefixes, patterns, fuzzy words and the ends of ranges.

use super::leaves::Searched;
use super::patterns::symbols;
use super::{COPIES_OF_A_KEYWORD, Compiler};
use crate::failure::{Failure, Result};
use epochal_model::Symbol;
use epochal_source::Analyzer;

impl Compiler<'_> {
    /// Normalizes a text by the analyzer that the query names, or else by that of a text field. A keyword's own normalizer
    /// is left to [`Compiler::normalized`].
    pub(super) fn folded(&self, named: Option<&str>, name: &str, text: &str) -> Result<String> {
        let named = named.filter(|analyzer| Analyzer::named(self.schema, analyzer).is_some());
        let analyzer = match (self.look_up(name), named) {
            (Ok(Searched::Text(field)), None) => Analyzer::name_for_searches(self.schema, self.schema.field(field)),
            (Ok(Searched::Text(_)), Some(named)) => named,
            (Ok(Searched::Keyword(_) | Searched::Flat(_)), Some(named)) => named,
            _ => return Ok(text.into()),
        };
        let folded = self.analyze(|cost| self.normalizers.apply(analyzer, text, cost).ok())?;
        let folded = folded.ok_or_else(|| too_costly(name))?;
        self.meter.spend(COPIES_OF_A_KEYWORD * folded.len().saturating_sub(text.len()))?;
        Ok(folded)
    }

    /// A value as the normalizer of a keyword makes it. Any other field leaves it alone.
    pub(super) fn normalized_in(&self, name: &str, value: &str) -> Result<String> {
        match self.look_up(name)? {
            Searched::Keyword(field) => self.normalized(field, value.into()),
            _ => Ok(value.into()),
        }
    }

    /// Reads a pattern, and normalizes each run of letters in it. As in OpenSearch, an escaped character ends a run and
    /// stays as it is.
    pub(super) fn normalized_pattern(
        &self,
        mut pattern: &str,
        normalize: impl Fn(&str) -> Result<String>,
    ) -> Result<Vec<Symbol>> {
        let normalize = |run: &str| self.meter.check_time().and_then(|()| normalize(run));
        let mut normalized = String::new();
        while !pattern.is_empty() {
            let (run, rest) = pattern.split_at(pattern.find(['*', '?', '\\']).unwrap_or(pattern.len()));
            if !run.is_empty() {
                normalized += &normalize(run)?;
            }
            let mut letters = rest.chars();
            normalized.extend(letters.by_ref().take(if rest.starts_with('\\') { 2 } else { 1 }));
            pattern = letters.as_str();
        }
        Ok(symbols(&normalized))
    }
}

pub fn too_costly(name: &str) -> Failure {
    Failure::against_mapping(format!("a word is too costly for [{name}] to analyze"))
}

//! The queries for one word that is unfinished or misspelled.

use super::leaves::Searched;
use super::wanted::{AUTO, Fuzziness, lengths};
use super::{Compiler, MAX_CLAUSES};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::{FieldId, Fuzzy, Query, Symbol};

/// A longer word is more than two edits from every term.
const MAX_FUZZY_CHARS: usize = 32_768;

impl Compiler<'_> {
    pub(super) fn prefix(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let value = self.text(name, &options.require("value")?)?;
        super::patterns::allow_constant_rewrite(options)?;
        if options.read("case_insensitive", json::flag)? == Some(true) {
            let Some((field, _)) = self.terms_of("wildcard", name)? else { return Ok(Query::None) };
            return self.across_shingles(field, &value, |compiler, id, text, is_whole| {
                let name = if id == field { name } else { &compiler.schema.field(id).name };
                compiler.in_any_case(name, text, (!is_whole).then_some(Symbol::Any))
            });
        }
        self.prefix_in(name, value)
    }

    pub(super) fn prefix_in(&mut self, name: &str, value: String) -> Result<Query> {
        if let Searched::Flat(key) = self.look_up(name)? {
            return Ok(Query::beginning_with(key.field(), key.term(&value)));
        }
        let Some(field) = self.words_of("prefix", name)? else { return Ok(Query::None) };
        self.begun_by(field, self.normalized(field, value)?, false)
    }

    pub(super) fn fuzzy(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let value = self.text(name, &options.require("value")?)?;
        let lengths = options.read("fuzziness", lengths)?;
        let lengths = self.lengths_as_typed(lengths.unwrap_or(AUTO), &value);
        let fuzziness = Fuzziness::parse(lengths, "transpositions", options)?;
        self.near_in(name, value, &fuzziness)
    }

    pub(super) fn near_in(&mut self, name: &str, value: String, fuzziness: &Fuzziness) -> Result<Query> {
        let Some((field, key)) = self.terms_of("fuzzy", name)? else { return Ok(Query::None) };
        Ok(match self.near(field, value, fuzziness)? {
            query if key.is_empty() => query,
            Query::Fuzzy(fuzzy) => {
                let fixed = key.chars().count() + fuzzy.fixed;
                let word = key + &fuzzy.word;
                if word.chars().count() > Fuzzy::MAX_CHARS && self.meter.cluster_version < ClusterVersion::V11 {
                    let reason = format!("[fuzzy] takes {} characters, with the key of [{name}]", Fuzzy::MAX_CHARS);
                    return Err(Failure::against_mapping(reason));
                }
                self.constant(Query::Fuzzy(Fuzzy { word, fixed, ..fuzzy }))
            }
            Query::Term(_, word) => self.constant(Query::Term(field, key + &word)),
            _ => unreachable!("a word is either exact or fuzzy"),
        })
    }

    pub(super) fn near(&mut self, field: FieldId, word: String, fuzziness: &Fuzziness) -> Result<Query> {
        let word = self.normalized(field, word)?;
        let length = word.chars().count();
        let name = &self.schema.field(field).name;
        if length > Fuzzy::MAX_CHARS && self.meter.cluster_version < ClusterVersion::V11 {
            let reason = format!("[fuzziness] in [{name}] takes at most {} characters in a word", Fuzzy::MAX_CHARS);
            return Err(Failure::against_mapping(reason));
        }
        let Fuzziness { lengths, swaps, fixed, max_words } = *fuzziness;
        // As in OpenSearch, nothing is near the empty word, or an empty search box would find every short keyword.
        match lengths.iter().filter(|&&least| length >= least.max(1)).count() as u8 {
            _ if length > MAX_FUZZY_CHARS => Ok(Query::Term(field, word)),
            0 if self.parts.is_for_statistics => {
                Ok(Query::Fuzzy(Fuzzy { field, word, edits: 0, swaps, fixed: length, max_words }))
            }
            0 => Ok(Query::Term(field, word)),
            edits => {
                // Lucene takes no more for a fuzzy word, whatever is asked.
                let max_words = max_words.min(MAX_CLAUSES);
                self.add_expansions(max_words)?;
                Ok(Query::Fuzzy(Fuzzy { field, word, edits, swaps, fixed: fixed.min(length), max_words }))
            }
        }
    }

    /// The field, if it is mapped, for a query that only texts and keywords have.
    pub(super) fn words_of(&self, query: &str, name: &str) -> Result<Option<FieldId>> {
        let reason = || format!("[{query}] needs a text or a keyword, and [{name}] is neither");
        match self.look_up(name)? {
            Searched::Unmapped => Ok(None),
            Searched::Keyword(field) if self.is_address(field) => Err(Failure::misfit(reason())),
            Searched::Text(field) | Searched::Keyword(field) => Ok(Some(field)),
            Searched::Number(..) => Err(Failure::misfit(reason())),
            Searched::Id => Err(Failure::without_terms(reason())),
            Searched::Flat(_) => Err(Failure::against_mapping(reason())),
        }
    }
}

//! What `simple_query_string` and `query_string` share: their options, and the queries for their words.

use super::COPIES_OF_A_KEYWORD;
use super::fields::Fields;
use super::leaves::Searched;
use super::normalize::too_costly;
use super::wanted::{Fuzziness, Manner, Wanted, lengths_for};
use super::{Compiler, MAX_DEPTH, NO_CHOICE, require_optional};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, FieldId, Query};
use std::collections::{BTreeMap, BTreeSet};

/// OpenSearch's `search.query.max_query_string_length`.
const MAX_CHARS: usize = 32_000;

/// Which of the two queries a text is of.
#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Lucene,
    Simple,
}

pub struct Settings {
    pub text: Vec<char>,
    /// For words, and but for its manner for phrases too. Its own text is not used.
    pub wanted: Wanted,
    pub fuzziness: Fuzziness,
    rule: Option<String>,
    analyzes_prefixes: bool,
    quote_suffix: Option<String>,
}

impl Settings {
    pub fn parse(manner: Manner, options: &mut Object) -> Result<Settings> {
        let text: Vec<char> = json::string("query", options.require("query")?)?.chars().take(MAX_CHARS + 1).collect();
        if text.len() > MAX_CHARS {
            return Err(Failure::illegal(format!("a query string is limited to {MAX_CHARS} characters")));
        }
        let renamed = |options: &mut Object, names: &[(&str, &str)]| {
            let mut renamed = Object::empty("query string");
            renamed.set("query", "".into());
            for (theirs, ours) in names {
                options.take(theirs).into_iter().for_each(|value| renamed.set(ours, value));
            }
            renamed
        };
        let same = |name| (name, name);
        let of_words =
            [("default_operator", "operator"), same("analyzer"), same("auto_generate_synonyms_phrase_query")];
        let of_fuzzy = [
            ("fuzzy_prefix_length", "prefix_length"),
            ("fuzzy_max_expansions", "max_expansions"),
            same("fuzzy_transpositions"),
        ];
        Ok(Settings {
            text,
            wanted: Wanted::parse(manner, &mut renamed(options, &of_words))?,
            fuzziness: Fuzziness::parse(super::wanted::AUTO, "fuzzy_transpositions", &mut renamed(options, &of_fuzzy))?,
            rule: options.read("minimum_should_match", json::string)?,
            analyzes_prefixes: options.read("analyze_wildcard", json::flag)?.unwrap_or(false),
            quote_suffix: options.read("quote_field_suffix", json::string)?,
        })
    }

    /// The name of the analyzer that takes the place of each field's own.
    pub fn analyzer(&self) -> Option<&str> {
        self.wanted.analyzer.as_deref()
    }

    /// Applies `minimum_should_match` to the outermost clauses.
    pub fn finish(&self, query: Option<Query>) -> Result<Query> {
        match query {
            Some(Query::Bool(clauses)) if self.rule.is_some() => require_optional(clauses, self.rule.as_deref()),
            query => Ok(query.unwrap_or(NO_CHOICE)),
        }
    }
}

pub fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(Failure::illegal(format!(
            "the query string is nested too deeply: the limit is {MAX_DEPTH} levels"
        )));
    }
    Ok(())
}

impl Compiler<'_> {
    pub(super) fn plain_words(&mut self, settings: &Settings, fields: &Fields, text: &str) -> Result<Option<Query>> {
        self.in_fields(fields, &Wanted { value: text.into(), ..settings.wanted.clone() })
    }

    pub(super) fn quoted(
        &mut self,
        settings: &Settings,
        fields: &Fields,
        text: &str,
        slop: u32,
    ) -> Result<Option<Query>> {
        let exact = |(name, &boost): (&String, &f32)| {
            let suffixed = settings.quote_suffix.as_ref().map(|suffix| format!("{name}{suffix}"));
            (suffixed.filter(|name| self.schema.find(name).is_some()).unwrap_or_else(|| name.clone()), boost)
        };
        let fields = Fields { boosts: fields.boosts.iter().map(exact).collect(), are_blended: false, ..*fields };
        self.in_fields(&fields, &Wanted { manner: Manner::Phrase, slop, value: text.into(), ..settings.wanted.clone() })
    }

    /// A text that a `*` follows. A `query_string` leaves it out if it is analyzed, and has no words.
    pub(super) fn unfinished(
        &mut self,
        settings: &Settings,
        syntax: Syntax,
        fields: &Fields,
        text: &str,
    ) -> Result<Option<Query>> {
        let query = self.across(fields, text.len(), |compiler, name| {
            let searched = compiler.look_up(name)?;
            let named =
                settings.analyzer().filter(|_| syntax == Syntax::Simple || matches!(searched, Searched::Text(_)));
            match searched {
                Searched::Text(field) if settings.analyzes_prefixes => {
                    compiler.analyzed_prefix(settings, syntax, field, text)
                }
                Searched::Keyword(field) if settings.analyzes_prefixes && named.is_some() => {
                    compiler.analyzed_prefix(settings, syntax, field, text)
                }
                _ => {
                    let prefix = compiler.folded(named, name, text)?;
                    let Some((field, key)) = compiler.terms_of("prefix", name)? else { return Ok(NO_CHOICE) };
                    compiler.begun_by(field, key + &compiler.normalized(field, prefix)?, syntax == Syntax::Lucene)
                }
            }
        })?;
        Ok(if syntax == Syntax::Lucene { self.unless_wordless(fields, query) } else { Some(query) })
    }

    /// With `analyze_wildcard`, each word at the last position is a prefix, and the earlier ones are whole.
    fn analyzed_prefix(&mut self, settings: &Settings, syntax: Syntax, field: FieldId, text: &str) -> Result<Query> {
        let name = &self.schema.field(field).name;
        let analyzer = self.analyzer_for(field, &settings.wanted)?;
        let positions = self.analyze(|cost| {
            let mut positions = BTreeMap::<u32, Vec<String>>::new();
            analyzer.tokens_within(text, cost, |token| {
                positions.entry(token.position).or_default().push(token.word.into())
            });
            Some(positions)
        })?;
        let positions = positions.ok_or_else(|| too_costly(name))?;
        self.add_clauses(positions.values().map(Vec::len).sum())?;
        self.meter.spend(COPIES_OF_A_KEYWORD * positions.values().flatten().map(String::len).sum::<usize>())?;

        let mut clauses = Vec::new();
        for (words, number) in positions.values().zip(1..) {
            let is_last = number == positions.len();
            // OpenSearch normalizes these words although they have been analyzed.
            let normalize = |word: &String| match syntax == Syntax::Simple || is_last && words.len() > 1 {
                true => self.folded(settings.analyzer(), name, word),
                false => Ok(word.clone()),
            };
            let mut words: Vec<String> = words.iter().map(normalize).collect::<Result<_>>()?;
            let begun_by = |word: String| match syntax {
                Syntax::Lucene => {
                    self.by_indexed_prefix(field, &word, true, Query::beginning_with(field, word.clone()))
                }
                Syntax::Simple => Query::beginning_with(field, word),
            };
            clauses.push(match (words.len(), is_last) {
                (1, true) if number == 1 => return Ok(begun_by(words.remove(0))),
                (1, true) => begun_by(words.remove(0)),
                (1, false) => Query::Term(field, words.remove(0)),
                // Lucene counts a word twice if a stemmer has made two synonyms alike.
                (_, false) if self.meter.cluster_version >= ClusterVersion::V10 => Query::Synonyms(field, words),
                (_, false) => Query::Synonyms(field, BTreeSet::from_iter(words).into_iter().collect()),
                (_, true) => {
                    let should = words.into_iter().map(|word| Query::beginning_with(field, word)).collect();
                    require_optional(Bool { should, ..Bool::default() }, None)?
                }
            });
        }
        match settings.wanted.needs_all {
            _ if clauses.is_empty() => Ok(NO_CHOICE),
            true => require_optional(Bool { must: clauses, ..Bool::default() }, None),
            false => require_optional(Bool { should: clauses, ..Bool::default() }, None),
        }
    }

    /// Settles how many edits a word may have, by its length before it is normalized.
    pub(super) fn lengths_as_typed(&self, lengths: [usize; 2], word: &str) -> [usize; 2] {
        let length = word.chars().count();
        lengths_for(lengths.iter().filter(|&&least| length >= least).count() as u32)
    }

    pub(super) fn misspelled(
        &mut self,
        settings: &Settings,
        fields: &Fields,
        text: &str,
        lengths: [usize; 2],
    ) -> Result<Query> {
        let fuzziness = Fuzziness { lengths: self.lengths_as_typed(lengths, text), ..settings.fuzziness };
        self.across(fields, text.len(), |compiler, name| {
            let word = compiler.folded(settings.analyzer(), name, text)?;
            match compiler.look_up(name)? {
                Searched::Unmapped => Ok(NO_CHOICE),
                _ => compiler.near_in(name, word, &fuzziness),
            }
        })
    }

    pub(super) fn patterned(&mut self, settings: &Settings, fields: &Fields, pattern: &str) -> Result<Query> {
        let named = settings.analyzer();
        let overrides_normalizers = named.is_some() && settings.analyzes_prefixes;
        self.across(fields, size_of::<char>() * pattern.len(), |compiler, name| {
            let searched = compiler.look_up(name)?;
            let symbols = compiler.normalized_pattern(pattern, |run| match searched {
                Searched::Text(_) => compiler.folded(named, name, run),
                _ if overrides_normalizers => compiler.folded(named, name, run),
                _ => compiler.normalized_in(name, run),
            })?;
            compiler.fitting(name, symbols, false)
        })
    }
}

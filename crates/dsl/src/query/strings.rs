//! What `simple_query_string` and `query_string` share: their options, and the queries for their words.

use super::COPIES_OF_A_KEYWORD;
use super::fields::Fields;
use super::leaves::Searched;
use super::text::{Fuzziness, Manner, Wanted, beginning_with};
use super::{Compiler, MAX_DEPTH, NO_CHOICE, require_optional};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::cost::CostMeter;
use epochal_model::{Query, Symbol};
use epochal_source::Analyzer;

/// OpenSearch's `search.query.max_query_string_length`.
const MAX_CHARS: usize = 32_000;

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
            fuzziness: Fuzziness::parse(super::text::AUTO, "fuzzy_transpositions", &mut renamed(options, &of_fuzzy))?,
            rule: options.read("minimum_should_match", json::string)?,
            analyzes_prefixes: options.read("analyze_wildcard", json::flag)?.unwrap_or(false),
            quote_suffix: options.read("quote_field_suffix", json::string)?,
        })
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

    pub(super) fn unfinished(&mut self, settings: &Settings, fields: &Fields, text: &str) -> Result<Query> {
        self.across(fields, text.len(), |compiler, name| match compiler.look_up(name)? {
            Searched::Text(_) if settings.analyzes_prefixes => {
                let wanted =
                    Wanted { manner: Manner::AsTyped, is_prefix: true, value: text.into(), ..settings.wanted.clone() };
                compiler.in_field(name, &wanted)
            }
            Searched::Flat(key) => Ok(beginning_with(key.field(), key.term(text))),
            _ => {
                let prefix = compiler.folded(settings, name, text)?;
                let Some(field) = compiler.words_of("prefix", name)? else { return Ok(NO_CHOICE) };
                Ok(beginning_with(field, compiler.normalized(field, prefix)?))
            }
        })
    }

    pub(super) fn misspelled(
        &mut self,
        settings: &Settings,
        fields: &Fields,
        text: &str,
        lengths: [usize; 2],
    ) -> Result<Query> {
        let fuzziness = Fuzziness { lengths, ..settings.fuzziness };
        self.across(fields, text.len(), |compiler, name| {
            let word = compiler.folded(settings, name, text)?;
            match compiler.look_up(name)? {
                Searched::Unmapped => Ok(NO_CHOICE),
                _ => compiler.near_in(name, word, &fuzziness),
            }
        })
    }

    pub(super) fn patterned(&mut self, settings: &Settings, fields: &Fields, symbols: &[Symbol]) -> Result<Query> {
        self.across(fields, size_of_val(symbols), |compiler, name| {
            let mut folded = Vec::new();
            for symbol in symbols {
                match symbol {
                    Symbol::Just(letter) => {
                        folded.extend(compiler.folded(settings, name, &letter.to_string())?.chars().map(Symbol::Just));
                    }
                    _ => folded.push(*symbol),
                }
            }
            compiler.fitting(name, folded, false)
        })
    }

    /// A part of a word is not stemmed or cut, but has its case and accents changed as a whole one would.
    pub(super) fn folded(&self, settings: &Settings, name: &str, text: &str) -> Result<String> {
        let Ok(Searched::Text(field)) = self.look_up(name) else { return Ok(text.into()) };
        let named = settings.wanted.analyzer.as_ref().and_then(|name| Analyzer::named(self.schema, name));
        let analyzer = named.unwrap_or_else(|| Analyzer::of_searches(self.schema, self.schema.field(field)));
        // A letter by itself has no stem, and is dropped only if it is a stop word or no word at all.
        let alone = |letter: char, cost: &CostMeter| {
            let mut word = None;
            analyzer.tokens_within(letter.encode_utf8(&mut [0; 4]), cost, |token| word = Some(token.word.to_owned()));
            word.unwrap_or_else(|| letter.to_lowercase().collect())
        };
        let folded = self.analyze(|cost| {
            Some(String::from_iter(text.chars().take_while(|_| !cost.is_over()).map(|letter| alone(letter, cost))))
        })?;
        let folded =
            folded.ok_or_else(|| Failure::against_mapping(format!("a word is too costly for [{name}] to analyze")))?;
        self.meter.spend(COPIES_OF_A_KEYWORD * folded.len().saturating_sub(text.len()))?;
        Ok(folded)
    }
}

//! The definitions of the filters that follow a tokenizer.

use super::char_filters::{checked_group, unescaped};
use super::tokenizers::grams;
use super::{MAX_WORDS, Options, Reader};
use crate::analyzer::pattern::anchored;

use crate::analyzer::synonyms::Rules;
use crate::analyzer::{Analyzer, snowball};
use crate::excerpt;
use crate::mapping::invalid;
use crate::words::lower_case_into;
use epochal_model::{
    AnalysisRules, Decompounding, Delimiting, Error, PartClass, Pipeline, Shingles, Spelling, Stemmer, WordEdit,
    WordFilter, WordSet,
};
use std::collections::{BTreeMap, BTreeSet};

const MAX_SHINGLE_WORDS: usize = 16;
const MAX_SEPARATOR_BYTES: usize = 32;
const MAX_PART: usize = 255;
const MAX_LENGTH: usize = i32::MAX as usize;

pub(super) const FRENCH_ARTICLES: &str = "l m t qu n s j d c jusqu quoiqu lorsqu puisqu";

impl Reader<'_> {
    pub(super) fn filter_of_type(
        &mut self,
        kind: &str,
        options: &Options,
        earlier: &Pipeline,
    ) -> Result<Option<WordFilter>, Error> {
        Ok(Some(match kind {
            "asciifolding" if options.flag("preserve_original", false)? => {
                WordFilter::EditAndKeep(WordEdit::FoldToAscii)
            }
            "synonym" | "synonym_graph" => self.synonyms(options, kind == "synonym_graph", earlier)?,
            "ngram" | "edge_ngram" => {
                let is_edge = kind == "edge_ngram";
                if is_edge && options.text("side")?.is_some_and(|side| side != "front") {
                    return Err(options.unfit("side", "front; put a [reverse] before it and after it"));
                }
                // The filter that has this name differs from one of this type with no options.
                let default_max = if is_edge && options.get("type").is_none() { 1 } else { 2 };
                let keeps_word = options.flag("preserve_original", false)?;
                WordFilter::Grams { grams: grams(options, is_edge, default_max)?, keeps_word }
            }
            "shingle" => WordFilter::Shingles(shingles(options)?),
            "cjk_bigram" => WordFilter::CjkBigrams { keeps_singles: options.flag("output_unigrams", false)? },
            "word_delimiter" | "word_delimiter_graph" => {
                WordFilter::Delimit(self.delimiting(kind != "word_delimiter", options)?)
            }
            // The only graphs that can be indexed are flat already.
            "flatten_graph" => WordFilter::Edit(WordEdit::Keep),
            "pattern_capture" => self.capture(options)?,
            "dictionary_decompounder" => {
                let min_part = options.number("min_subword_size", 2, 1..=MAX_PART)?;
                WordFilter::Decompound(Decompounding {
                    words: self.word_set(options.required_strings("word_list")?, false)?.words,
                    min_word: options.number("min_word_size", 5, 0..=MAX_LENGTH)?,
                    min_part,
                    max_part: options.number("max_subword_size", 15, min_part..=MAX_PART)?,
                    takes_longest: options.flag("only_longest_match", false)?,
                })
            }
            "limit" => {
                let reads_all = options.flag("consume_all_tokens", false)? && self.rules >= AnalysisRules::V11;
                let most = options.number("max_token_count", 1, 1..=MAX_LENGTH)?;
                if reads_all { WordFilter::LimitReadingAll(most) } else { WordFilter::Limit(most) }
            }
            "keyword_repeat" => WordFilter::Repeat,
            "unique" => WordFilter::Unique { within_position: options.flag("only_on_same_position", false)? },
            "remove_duplicates" => WordFilter::Unique { within_position: true },
            _ => return Ok(self.edit_of_type(kind, options)?.map(WordFilter::Edit)),
        }))
    }

    fn edit_of_type(&mut self, kind: &str, options: &Options) -> Result<Option<WordEdit>, Error> {
        Ok(Some(match kind {
            "lowercase" => match options.text("language")?.as_deref() {
                None => WordEdit::Lowercase,
                Some("greek") => WordEdit::Fold(Spelling::Greek),
                Some("turkish") => WordEdit::Fold(Spelling::Turkish),
                Some(_) => return Err(options.unfit("language", "greek or turkish")),
            },
            "arabic_normalization" => WordEdit::Fold(Spelling::Arabic),
            "scandinavian_folding" => WordEdit::Fold(Spelling::Scandinavian),
            "apostrophe" => WordEdit::CutAtApostrophe,
            "decimal_digit" => WordEdit::FoldDigits,
            "keep" => {
                let words = options.required_strings("keep_words")?;
                WordEdit::KeepOnly(self.word_set(words, options.flag("keep_words_case", false)?)?)
            }
            "arabic_stem" | "brazilian_stem" | "czech_stem" => stemmer(kind.trim_end_matches("_stem"))?,
            "keyword_marker" if options.get("keywords_pattern").is_some() => {
                let java = options.text("keywords_pattern")?.unwrap_or_default();
                self.translated([java.clone(), String::new()])?;
                WordEdit::ProtectMatches(self.translated([anchored(&java), String::new()])?.0)
            }
            "uppercase" => WordEdit::Uppercase,
            "asciifolding" => WordEdit::FoldToAscii,
            "german_normalization" => WordEdit::FoldGerman,
            "cjk_width" => WordEdit::FoldWidth,
            "trim" => WordEdit::Trim,
            "reverse" => WordEdit::Reverse,
            "truncate" => WordEdit::Truncate(options.number("length", 10, 1..=MAX_LENGTH)?),
            "length" => {
                let min = options.number("min", 0, 0..=MAX_LENGTH)?;
                WordEdit::Length(min, options.number("max", MAX_LENGTH, min..=MAX_LENGTH)?)
            }
            "pattern_replace" => WordEdit::Replace(self.replacement(options, options.flag("all", true)?)?),
            "elision" => {
                let is_built_in = options.get("type").is_none();
                let articles = match is_built_in {
                    true => FRENCH_ARTICLES.split(' ').map(String::from).collect(),
                    false => options.required_strings("articles")?,
                };
                WordEdit::Elide(self.word_set(articles, options.flag("articles_case", is_built_in)?)?)
            }
            "stop" => {
                options.allow("remove_trailing", true)?;
                let words = stop_words(options, "_english_")?;
                WordEdit::Stop(self.word_set(words, options.flag("ignore_case", false)?)?)
            }
            "keyword_marker" => {
                let words = options.required_strings("keywords")?;
                WordEdit::Protect(self.word_set(words, options.flag("ignore_case", false)?)?)
            }
            "stemmer_override" => self.stem_overrides(options)?,
            "porter_stem" => WordEdit::Stem(Stemmer::Porter),
            "snowball" => WordEdit::Stem(snowball_stemmer(&language(options)?)?),
            "stemmer" => stemmer(&language(options)?)?,
            _ => return Ok(None),
        }))
    }

    pub(super) fn word_set(&mut self, mut words: Vec<String>, ignores_case: bool) -> Result<WordSet, Error> {
        self.keep(&words)?;
        for word in words.iter_mut().filter(|_| ignores_case) {
            lower_case_into(&word.clone(), word);
        }
        Ok(WordSet { words: words.into_iter().collect(), ignores_case })
    }

    fn delimiting(&mut self, is_graph: bool, options: &Options) -> Result<Delimiting, Error> {
        let mut classes = BTreeMap::new();
        let table = options.strings("type_table")?.unwrap_or_default();
        self.keep(&table)?;
        for rule in table {
            let problem =
                || options.bad(&format!("has [{}], which is not a character, [=>] and a type", excerpt(&rule)));
            let (character, class) = rule.rsplit_once("=>").ok_or_else(problem)?;
            let class = match class.trim() {
                "LOWER" => PartClass::Lower,
                "UPPER" => PartClass::Upper,
                "ALPHA" => PartClass::Letter,
                "DIGIT" => PartClass::Digit,
                "ALPHANUM" => PartClass::Alphanumeric,
                "SUBWORD_DELIM" => PartClass::Delimiter,
                _ => return Err(problem()),
            };
            classes.insert(unescaped(character).and_then(|it| it.parse().ok()).ok_or_else(problem)?, class);
        }
        Ok(Delimiting {
            is_graph,
            splits_on_case: options.flag("split_on_case_change", true)?,
            splits_on_numbers: options.flag("split_on_numerics", true)?,
            removes_possessives: options.flag("stem_english_possessive", true)?,
            gives_words: options.flag("generate_word_parts", true)?,
            gives_numbers: options.flag("generate_number_parts", true)?,
            joins_words: options.flag("catenate_words", false)?,
            joins_numbers: options.flag("catenate_numbers", false)?,
            joins_all: options.flag("catenate_all", false)?,
            keeps_word: options.flag("preserve_original", false)?,
            adjusts_offsets: !is_graph || options.flag("adjust_offsets", true)?,
            spares_protected: is_graph && options.flag("ignore_keywords", false)?,
            protected_words: self.word_set(options.strings("protected_words")?.unwrap_or_default(), false)?.words,
            classes,
        })
    }

    fn capture(&mut self, options: &Options) -> Result<WordFilter, Error> {
        let mut patterns = Vec::new();
        for java in options.required_strings("patterns")? {
            let (pattern, groups) = self.translated([java, String::new()])?;
            let last = (groups.len() - 1) as u8;
            (1..=last).try_for_each(|group| checked_group(group, &groups, options).map(drop))?;
            patterns.push((pattern, last));
        }
        Ok(WordFilter::Capture { patterns, keeps_word: options.flag("preserve_original", true)? })
    }

    fn stem_overrides(&mut self, options: &Options) -> Result<WordEdit, Error> {
        let mut stems = BTreeMap::new();
        for rule in options.required_strings("rules")? {
            let problem = || options.bad(&format!("has [{}], which is not words, [=>] and a stem", excerpt(&rule)));
            let (words, stem) = rule.split_once("=>").ok_or_else(problem)?;
            let stem = stem.trim().to_owned();
            for word in words.split(',').map(|word| word.trim().to_owned()) {
                if word.is_empty() || stem.is_empty() || self.rules >= AnalysisRules::V11 && stem.contains("=>") {
                    return Err(problem());
                }
                self.keep([&word, &stem])?;
                stems.entry(word).or_insert(stem.clone());
            }
        }
        Ok(WordEdit::OverrideStems(stems))
    }

    /// Solr's format: `a, b` makes them equivalent, and `a, b => c, d` replaces. The rules are analyzed by the
    /// stages that come `earlier`, as the text that they are to match will have been.
    fn synonyms(&mut self, options: &Options, is_graph: bool, earlier: &Pipeline) -> Result<WordFilter, Error> {
        options.get("updateable");
        // The first release took any other word for `true`.
        let expands =
            options.flag("expand", true).or_else(|it| (self.rules == AnalysisRules::V7).then_some(true).ok_or(it))?;
        let is_lenient = options.flag("lenient", false)?;
        if options.text("format")?.is_some_and(|format| format != "solr") {
            return Err(options.unfit("format", "solr"));
        }
        // As in OpenSearch, stages that add words are left out for this.
        let filters = earlier.filters.iter().filter(|filter| matches!(filter, WordFilter::Edit(_)));
        let earlier = &Pipeline { filters: filters.cloned().collect(), ..earlier.clone() };
        let mut rules = BTreeMap::<_, Vec<Vec<String>>>::new();
        // Lucene keeps the words that a list of equivalents has matched, apart from the synonyms that it gives them.
        let (mut kept, mut own_synonyms) = (BTreeSet::new(), BTreeSet::new());
        let reads_lines = self.rules >= AnalysisRules::V11;
        let strings = options.required_strings("synonyms")?;
        for rule in strings.iter().flat_map(|text| text.split(|it| reads_lines && matches!(it, '\n' | '\r'))) {
            if rule.is_empty() || rule.starts_with('#') || reads_lines && rule.trim().is_empty() {
                continue;
            }
            let bad = |problem| invalid(format!("the synonym rule [{}] {problem}", excerpt(rule)));
            // Earlier stages may multiply a rule's words, so they are counted as they come.
            let mut side = |text: &str| {
                let mut runs = Vec::new();
                let mut parts = cut_unescaped(text, ",");
                if reads_lines && parts.iter().any(|part| !part.trim().is_empty()) {
                    parts.retain(|part| !part.trim().is_empty());
                }
                for part in parts {
                    let stretches = Analyzer::from(earlier).stretches(without_escapes(part).trim(), MAX_WORDS);
                    let mut words = Vec::from_iter(stretches.into_iter().flatten().flatten().flatten());
                    // Lucene refuses a gap before or between the words, and never looks for one after them.
                    while words.pop_if(|word| word.is_none() && self.rules >= AnalysisRules::V10).is_some() {}
                    match words.into_iter().collect::<Option<Vec<String>>>() {
                        Some(words) if words.iter().any(|word| !word.is_empty()) => {
                            self.keep(&words).map(|()| runs.push(words))?
                        }
                        _ if is_lenient => {}
                        _ => return Err(bad("has a stop word, or a part with no words")),
                    }
                }
                Ok(runs)
            };
            let (from, to) = match cut_unescaped(rule, "=>")[..] {
                [from, to] => (side(from)?, side(to)?),
                [all] => side(all)
                    .map(|all| (all.clone(), all.into_iter().take(if expands { usize::MAX } else { 1 }).collect()))?,
                _ => return Err(bad("has more than one [=>]")),
            };
            let are_equivalent = expands && cut_unescaped(rule, "=>").len() == 1;
            // In Lucene a list of one word is no rule, and so closes no gap.
            if self.rules >= AnalysisRules::V10 && are_equivalent && from.len() == 1 {
                continue;
            }
            for (number, from) in from.into_iter().enumerate().filter(|_| !to.is_empty()) {
                self.keep(to.iter().flatten().filter(|_| number > 0))?;
                if to.iter().filter(|run| **run == from).count() > usize::from(are_equivalent) {
                    own_synonyms.insert(from.clone());
                }
                kept.extend(are_equivalent.then(|| from.clone()));
                rules.entry(from).or_default().extend(to.iter().cloned());
            }
        }
        for (from, runs) in &mut rules {
            let mut seen = BTreeSet::new();
            runs.retain(|run| seen.insert(run.clone()));
            if self.rules >= AnalysisRules::V11 && kept.contains(from) && own_synonyms.contains(from) {
                runs.push(from.clone());
            }
        }
        Ok(match is_graph {
            true => as_graph(self.rules, rules, true),
            false => WordFilter::FlatSynonyms(rules),
        })
    }
}

/// From version 10 the readings of each rule are in the order of their tokens, which decides what shingles they make. Lucene's
/// graph has the text's own words last, and its older filter has them first.
pub(super) fn as_graph(version: AnalysisRules, mut rules: Rules<Vec<Vec<String>>>, has_own_last: bool) -> WordFilter {
    if version < AnalysisRules::V10 {
        return WordFilter::Synonyms(rules.into_iter().map(|(from, to)| (from, to.into_iter().collect())).collect());
    }
    for (from, to) in &mut rules {
        to.sort_by_key(|words| (words == from) == has_own_last);
    }
    WordFilter::OrderedSynonyms(rules)
}

/// Cuts a rule at each separator that no backslash escapes.
fn cut_unescaped<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    let mut parts = Vec::new();
    let mut start = 0;
    for (at, _) in text.match_indices(separator) {
        if (at - text[..at].trim_end_matches('\\').len()).is_multiple_of(2) {
            parts.push(&text[std::mem::replace(&mut start, at + separator.len())..at]);
        }
    }
    parts.push(&text[start..]);
    parts
}

fn without_escapes(text: &str) -> String {
    let mut characters = text.chars();
    std::iter::from_fn(|| characters.next().and_then(|it| if it == '\\' { characters.next() } else { Some(it) }))
        .collect()
}

fn shingles(options: &Options) -> Result<Shingles, Error> {
    let short = |key, default: &str| {
        let text = options.text(key)?.unwrap_or(default.into());
        if text.len() > MAX_SEPARATOR_BYTES {
            return Err(options.unfit(key, &format!("at most {MAX_SEPARATOR_BYTES} bytes")));
        }
        Ok(text)
    };
    let min = options.number("min_shingle_size", 2, 2..=MAX_SHINGLE_WORDS)?;
    Ok(Shingles {
        min,
        max: options.number("max_shingle_size", 2, min..=MAX_SHINGLE_WORDS)?,
        keeps_words: options.flag("output_unigrams", true)?,
        keeps_too_few: options.flag("output_unigrams_if_no_shingles", false)?,
        separator: short("token_separator", " ")?,
        filler: short("filler_token", "_")?,
    })
}

/// Words, and the names of lists such as `_english_`.
pub(super) fn stop_words(options: &Options, default: &str) -> Result<Vec<String>, Error> {
    let given = options.strings("stopwords")?.unwrap_or_else(|| default.split(' ').map(String::from).collect());
    let mut all = BTreeSet::new();
    for word in BTreeSet::from_iter(given) {
        let unknown = || invalid(format!("the stop words [{}] are not supported", excerpt(&word)));
        match word.strip_prefix('_').and_then(|rest| rest.strip_suffix('_')) {
            Some("none") => {}
            Some(language) => all.extend(snowball::stop_words(language).ok_or_else(unknown)?),
            None => _ = all.insert(word),
        }
    }
    Ok(all.into_iter().collect())
}

pub(super) fn language(options: &Options) -> Result<String, Error> {
    Ok(options.text("language")?.or(options.text("name")?).unwrap_or("english".into()).to_ascii_lowercase())
}

pub(super) fn snowball_stemmer(language: &str) -> Result<Stemmer, Error> {
    if snowball::has_stemmer(language) { Ok(Stemmer::Snowball(language.into())) } else { Err(no_stemmer(language)) }
}

/// By the names that the `stemmer` filter has for them.
pub(super) fn stemmer(name: &str) -> Result<WordEdit, Error> {
    Ok(WordEdit::Stem(match name {
        "possessive_english" => return Ok(WordEdit::Possessive),
        "english" | "porter" => Stemmer::Porter,
        "porter2" => snowball_stemmer("english")?,
        "minimal_english" => Stemmer::MinimalEnglish,
        "light_french" => Stemmer::LightFrench,
        "light_german" => Stemmer::LightGerman,
        "light_italian" => Stemmer::LightItalian,
        "light_portuguese" => Stemmer::LightPortuguese,
        "light_spanish" => Stemmer::LightSpanish,
        "arabic" => Stemmer::Arabic,
        "brazilian" => Stemmer::Brazilian,
        "czech" => Stemmer::Czech,
        "greek" => Stemmer::Greek,
        language => snowball_stemmer(language)?,
    }))
}

fn no_stemmer(name: &str) -> Error {
    invalid(format!("the stemmer [{}] is not supported", excerpt(name)))
}

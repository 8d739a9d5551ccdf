//! The definitions of the filters that follow a tokenizer.

use super::char_filters::unescaped;
use super::tokenizers::grams;
use super::{MAX_WORDS, Options, Reader};
use crate::analyzer::synonyms::Rules;
use crate::analyzer::{Analyzer, snowball};
use crate::excerpt;
use crate::mapping::invalid;
use crate::words::lower_case_into;
use epochal_model::{Delimiting, Error, PartClass, Pipeline, Shingles, Stemmer, WordEdit, WordFilter, WordSet};
use std::collections::BTreeMap;

const MAX_SHINGLE_WORDS: usize = 16;
const MAX_SEPARATOR_BYTES: usize = 32;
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
            "keyword_repeat" => WordFilter::Repeat,
            "unique" => WordFilter::Unique { within_position: options.flag("only_on_same_position", false)? },
            "remove_duplicates" => WordFilter::Unique { within_position: true },
            _ => return Ok(self.edit_of_type(kind, options)?.map(WordFilter::Edit)),
        }))
    }

    fn edit_of_type(&mut self, kind: &str, options: &Options) -> Result<Option<WordEdit>, Error> {
        Ok(Some(match kind {
            "lowercase" => WordEdit::Lowercase,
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

    fn stem_overrides(&mut self, options: &Options) -> Result<WordEdit, Error> {
        let mut stems = BTreeMap::new();
        for rule in options.required_strings("rules")? {
            let problem = || options.bad(&format!("has [{}], which is not words, [=>] and a stem", excerpt(&rule)));
            let (words, stem) = rule.split_once("=>").ok_or_else(problem)?;
            let stem = stem.trim().to_owned();
            for word in words.split(',').map(|word| word.trim().to_owned()) {
                if word.is_empty() || stem.is_empty() {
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
        let expands = options.flag("expand", true)?;
        let mut rules = Rules::new();
        for rule in options.required_strings("synonyms")? {
            if rule.is_empty() || rule.starts_with('#') {
                continue;
            }
            let bad = |problem| invalid(format!("the synonym rule [{}] {problem}", excerpt(&rule)));
            let run = |text: &str| {
                let stretches = Analyzer::from(earlier).stretches(text.trim(), MAX_WORDS).unwrap_or_default();
                match stretches.into_iter().flatten().flatten().collect::<Option<Vec<String>>>() {
                    Some(words) if words.len() > 1 && !is_graph => {
                        Err(bad("has a phrase, which needs [synonym_graph]"))
                    }
                    Some(words) if !words.is_empty() => Ok(words),
                    _ => Err(bad("has a stop word, or a part with no words")),
                }
            };
            // Earlier stages may multiply a rule's words, so they are counted as they come.
            let mut side = |text: &str| {
                let counted = |text| run(text).and_then(|words| self.keep(&words).map(|()| words));
                text.split(',').map(counted).collect::<Result<Vec<_>, _>>()
            };
            let (from, to) = match rule.split("=>").collect::<Vec<_>>()[..] {
                _ if rule.contains('\\') => return Err(bad("has an escape, which is not supported")),
                [from, to] => (side(from)?, side(to)?),
                [all] => side(all).map(|all| (all.clone(), if expands { all } else { all[..1].to_vec() }))?,
                _ => return Err(bad("has more than one [=>]")),
            };
            for (number, from) in from.into_iter().enumerate() {
                self.keep(to.iter().flatten().filter(|_| number > 0))?;
                rules.entry(from).or_default().extend(to.iter().cloned());
            }
        }
        Ok(WordFilter::Synonyms(rules))
    }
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
    let mut all = std::collections::BTreeSet::new();
    for word in std::collections::BTreeSet::from_iter(given) {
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
        // Here this name means a stemmer that is not Snowball's.
        "arabic" => return Err(no_stemmer(name)),
        language => snowball_stemmer(language)?,
    }))
}

fn no_stemmer(name: &str) -> Error {
    invalid(format!("the stemmer [{}] is not supported", excerpt(name)))
}

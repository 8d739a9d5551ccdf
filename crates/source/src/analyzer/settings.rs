//! The `analysis` settings of an index.

use super::{Analyzer, ENGLISH, Rules, english_stop_words};
use crate::mapping::{as_object, check_nesting, invalid, show};
use crate::{excerpt, parse_keyword};
use epochal_model::{Analyzers, Error, WordFilter};
use serde_json::{Map, Value as Json};

type Object = Map<String, Json>;

/// They are kept in the coordinator's log and in every node's memory.
const MAX_DEFINITION_BYTES: usize = 256 << 10;
/// Counts each word as often as it is kept: a list of n equivalents is n rules of n readings, in each analyzer.
const MAX_WORDS: usize = 200_000;
const MAX_FILTERS: usize = 16;

/// Reads an index's `analysis` settings. Whatever is not supported is an error that names it.
pub fn parse_analyzers(settings: &Json) -> Result<Analyzers, Error> {
    check_nesting(settings, "analysis")?;
    let definition = settings.to_string();
    if definition.len() > MAX_DEFINITION_BYTES {
        return Err(invalid(format!("[analysis] is limited to {} KB", MAX_DEFINITION_BYTES >> 10)));
    }
    let (settings, none) = (as_object(settings, "analysis")?, Object::new());
    only(settings, &["analyzer", "filter"], "analysis")?;
    let section = |name| settings.get(name).map_or(Ok(&none), |section| as_object(section, name));
    let mut reader = Reader { filters: section("filter")?, words: 0 };
    for name in reader.filters.keys() {
        reader.filter(name, &[])?;
    }
    let mut analyzers = Analyzers { definition, ..Analyzers::default() };
    for (name, options) in section("analyzer")? {
        let filters = reader.analyzer(name, as_object(options, name)?)?;
        if name == "default" && Analyzer(&filters).has_synonyms() {
            return Err(invalid("synonyms are for searches only: put them in [default_search], not [default]".into()));
        }
        analyzers.by_name.insert(name.clone(), filters);
    }
    Ok(analyzers)
}

struct Reader<'a> {
    /// The index's own.
    filters: &'a Object,
    /// How many have been kept so far.
    words: usize,
}

impl Reader<'_> {
    fn analyzer(&mut self, name: &str, options: &Object) -> Result<Vec<WordFilter>, Error> {
        let mut filters = match options.get("type").map_or("custom".into(), show).as_str() {
            "custom" => return self.custom(name, options),
            "standard" => Analyzer::STANDARD.0.to_vec(),
            "english" => ENGLISH.to_vec(),
            other => return Err(invalid(format!("type [{other}] of analyzer [{}] is not supported", excerpt(name)))),
        };
        only(options, &["type", "stopwords"], name)?;
        if let Some(words) = options.get("stopwords") {
            let stop = self.stop_words(words)?;
            match filters.iter_mut().find(|filter| matches!(filter, WordFilter::Stop(_))) {
                Some(usual) => *usual = stop,
                None => filters.push(stop),
            }
        }
        Ok(filters)
    }

    fn custom(&mut self, name: &str, options: &Object) -> Result<Vec<WordFilter>, Error> {
        only(options, &["type", "tokenizer", "filter"], name)?;
        let (name, tokenizer) = (excerpt(name), options.get("tokenizer").map(show).unwrap_or_default());
        if tokenizer != "standard" {
            return Err(invalid(format!("analyzer [{name}] needs the tokenizer [standard], not [{tokenizer}]")));
        }
        let mut filters = Vec::new();
        for filter in options.get("filter").map_or(Ok(Vec::new()), strings)? {
            let filter = self.filter(&filter, &filters)?;
            if filters.len() == MAX_FILTERS {
                return Err(invalid(format!("analyzer [{name}] is limited to {MAX_FILTERS} filters")));
            } else if matches!(filter, WordFilter::Synonyms(_)) && Analyzer(&filters).has_synonyms() {
                return Err(invalid(format!("analyzer [{name}] is limited to one filter of synonyms")));
            }
            filters.push(filter);
        }
        Ok(filters)
    }

    fn filter(&mut self, name: &str, earlier: &[WordFilter]) -> Result<WordFilter, Error> {
        let none = Object::new();
        let options = self.filters.get(name).map_or(Ok(&none), |options| as_object(options, name))?;
        let option = |key| options.get(key).map(show);
        let kind = option("type").unwrap_or(excerpt(name).into());
        let (filter, known): (_, &[&str]) = match kind.as_str() {
            "lowercase" => (WordFilter::Lowercase, &["type"]),
            "asciifolding" if option("preserve_original").is_some_and(|it| it == "false") => {
                (WordFilter::FoldToAscii, &["type", "preserve_original"])
            }
            "asciifolding" => (WordFilter::FoldToAscii, &["type"]),
            "porter_stem" => (WordFilter::Stem, &["type"]),
            "stemmer" => match option("language").or(option("name")).as_deref() {
                None | Some("english" | "porter") => (WordFilter::Stem, &["type", "language", "name"]),
                Some("possessive_english") => (WordFilter::Possessive, &["type", "language", "name"]),
                Some(other) => return Err(invalid(format!("the stemmer [{other}] is not supported"))),
            },
            "stop" => {
                let words = options.get("stopwords").map(|words| self.stop_words(words)).transpose()?;
                (words.unwrap_or_else(english_stop_words), &["type", "stopwords"])
            }
            "synonym" | "synonym_graph" => {
                (self.synonyms(name, options, earlier)?, &["type", "synonyms", "expand", "updateable"])
            }
            _ => return Err(invalid(format!("the filter [{kind}] is not supported"))),
        };
        only(options, known, name).map(|()| filter)
    }

    fn stop_words(&mut self, words: &Json) -> Result<WordFilter, Error> {
        let mut all = std::collections::BTreeSet::new();
        for word in strings(words)? {
            match word.as_str() {
                "_none_" => {}
                "_english_" => all.extend(super::ENGLISH_STOP_WORDS.split(' ').map(str::to_owned)),
                _ if word.starts_with('_') && word.ends_with('_') => {
                    return Err(invalid(format!("the stop words [{}] are not supported", excerpt(&word))));
                }
                _ => drop(all.insert(word)),
            }
        }
        self.keep(all.len()).map(|()| WordFilter::Stop(all))
    }

    /// Solr's format: `a, b` makes them equivalent, and `a, b => c, d` replaces. The rules are analyzed by the
    /// filters that come `earlier`, as the text that they are to match will have been.
    fn synonyms(&mut self, name: &str, options: &Object, earlier: &[WordFilter]) -> Result<WordFilter, Error> {
        let missing = || invalid(format!("filter [{}] needs [synonyms]; files are not supported", excerpt(name)));
        let expands = options.get("expand").is_none_or(|expand| show(expand) != "false");
        let is_graph = options.get("type").is_some_and(|kind| kind == "synonym_graph");
        let mut rules = Rules::new();
        for rule in strings(options.get("synonyms").ok_or_else(missing)?)? {
            if rule.is_empty() || rule.starts_with('#') {
                continue;
            }
            let bad = |problem| invalid(format!("the synonym rule [{}] {problem}", excerpt(&rule)));
            let run = |text: &str| {
                let stretches = Analyzer(earlier).stretches(text, MAX_WORDS).unwrap_or_default();
                match stretches.into_iter().flatten().flatten().collect::<Option<Vec<String>>>() {
                    Some(words) if words.len() > 1 && !is_graph => {
                        Err(bad("has a phrase, which needs [synonym_graph]"))
                    }
                    Some(words) if !words.is_empty() => Ok(words),
                    _ => Err(bad("has a stop word, or a part with no words")),
                }
            };
            let side = |text: &str| text.split(',').map(run).collect::<Result<Vec<_>, _>>();
            let (from, to) = match rule.split("=>").collect::<Vec<_>>()[..] {
                _ if rule.contains('\\') => return Err(bad("has an escape, which is not supported")),
                [from, to] => (side(from)?, side(to)?),
                [all] if expands => (side(all)?, side(all)?),
                [all] => (side(all)?, side(all)?[..1].to_vec()),
                _ => return Err(bad("has more than one [=>]")),
            };
            for from in from {
                self.keep(from.len() + to.iter().map(Vec::len).sum::<usize>())?;
                rules.entry(from).or_default().extend(to.iter().cloned());
            }
        }
        Ok(WordFilter::Synonyms(rules))
    }

    fn keep(&mut self, words: usize) -> Result<(), Error> {
        self.words += words;
        if self.words > MAX_WORDS {
            return Err(invalid(format!("[analysis] is limited to {MAX_WORDS} words, with its synonyms expanded")));
        }
        Ok(())
    }
}

/// One string, or an array of them.
fn strings(value: &Json) -> Result<Vec<String>, Error> {
    let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    items.iter().map(|item| Ok(parse_keyword(item)?.into_owned())).collect()
}

fn only(options: &Object, known: &[&str], name: &str) -> Result<(), Error> {
    match options.keys().find(|key| !known.contains(&key.as_str())) {
        Some(key) => Err(invalid(format!("[{}] in [{}] is not supported", excerpt(key), excerpt(name)))),
        None => Ok(()),
    }
}

#[test]
fn a_bad_definition_names_its_fault() {
    use serde_json::json;
    let filter = |options| json!({"filter": {"mine": options}});
    let synonyms = |rule: &str| filter(json!({"type": "synonym", "synonyms": [rule]}));
    for (settings, fault) in [
        (json!({"char_filter": {}}), "[char_filter]"),
        (json!({"analyzer": {"a": {"tokenizer": "ngram"}}}), "[ngram]"),
        (json!({"analyzer": {"a": {"type": "french"}}}), "[french]"),
        (json!({"analyzer": {"a": {"tokenizer": "standard", "filter": ["shingle"]}}}), "[shingle]"),
        (filter(json!({"type": "asciifolding", "preserve_original": true})), "[preserve_original]"),
        (filter(json!({"type": "stop", "stopwords": "_dutch_"})), "[_dutch_]"),
        (filter(json!({"type": "synonym", "synonyms_path": "a.txt"})), "files"),
        (synonyms("tv, flat screen"), "[synonym_graph]"),
        (synonyms("a => b => c"), "more than one"),
        (synonyms("a,,b"), "no words"),
        (synonyms(&(0..500).map(|word| word.to_string()).collect::<Vec<_>>().join(", ")), "limited"),
    ] {
        let reason = parse_analyzers(&settings).expect_err(fault).reason;
        assert!(reason.contains(fault), "{reason}");
    }
}

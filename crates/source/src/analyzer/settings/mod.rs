//! The `analysis` settings of an index.

mod built_in;
mod char_filters;
mod filters;
mod options;
mod substitution;
mod tokenizers;

use super::Analyzer;
use super::pattern::{Group, Regex};
use crate::Obstacles;
use crate::excerpt;
use crate::mapping::{as_object, check_nesting, invalid, show};
pub(super) use built_in::built_in;
use epochal_compat::Since;
use epochal_model::{AnalysisRules, Analyzers, CharFilter, Error, Pipeline, Tokenizer, WordEdit, WordFilter};
pub(super) use options::Options;
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
pub use substitution::Substitution;

/// They are kept in the coordinator's log and in every node's memory.
const MAX_DEFINITION_BYTES: usize = 256 << 10;
/// Counts each word as often as it is kept: a list of n equivalents is n rules of n readings, in each analyzer.
const MAX_WORDS: usize = 200_000;
/// What is kept counts as a word for every so many bytes.
const BYTES_IN_A_WORD: usize = 32;
const MAX_FILTERS: usize = 24;
const MAX_PATTERNS: usize = 32;
/// Ignoring the case of so many takes the parser of patterns about a third of a second.
const MAX_FOLDED_CHARS: usize = 32 * char::MAX as usize;
/// The options that are lists of strings.
const LISTS: &[&str] = &[
    "articles",
    "escaped_tags",
    "keep_words",
    "keywords",
    "mappings",
    "protected_words",
    "rules",
    "stem_exclusion",
    "stopwords",
    "synonyms",
    "token_chars",
    "tokenize_on_chars",
    "type_table",
    "word_list",
];

/// Reads an index's `analysis` settings. Whatever is not supported is an error that names it.
pub fn parse_analyzers(settings: &Json, rules: AnalysisRules) -> Result<Analyzers, Error> {
    // An array takes far more memory than the string that it was.
    check_size(settings.to_string().len())?;
    if !settings["analyzer"]["default_search_quoted"].is_null() {
        return Err(invalid("[default_search_quoted] is not supported: give a phrase its own [analyzer]".into()));
    }
    parse(&with_lists_cut(settings.clone())?, rules, MAX_FOLDED_CHARS)
}

/// The same, for a backup, which may be from before lists were cut, or before any of those refusals.
pub fn parse_restored_analyzers(settings: &Json, rules: AnalysisRules) -> Result<Analyzers, Error> {
    // Only analyzers and normalizers say what their rules are, so stages without any of those may be newer than `rules`.
    let unused_stages = || parse(settings, AnalysisRules::V8, usize::MAX).ok().filter(|it| it.rules().is_none());
    parse(settings, rules, usize::MAX).or_else(|error| unused_stages().ok_or(error))
}

/// OpenSearch cuts a list that is one string at its commas. Making it an array tells it from an older index's, which
/// was taken for one item and must stay so.
fn with_lists_cut(mut settings: Json) -> Result<Json, Error> {
    let mut unseen = vec![&mut settings];
    while let Some(value) = unseen.pop() {
        match value {
            Json::Array(items) => unseen.extend(items),
            Json::Object(members) => {
                for (key, value) in members {
                    match value.as_str().filter(|text| LISTS.contains(&key.as_str()) && text.contains(',')) {
                        // Cutting would leave rules that do nothing, where an older template has one that works.
                        Some(_) if key == "synonyms" => {
                            return Err(invalid("[synonyms] must be an array of rules".into()));
                        }
                        Some(list) => *value = list.split(',').map(str::trim).filter(|it| !it.is_empty()).collect(),
                        None => unseen.push(value),
                    }
                }
            }
            _ => {}
        }
    }
    Ok(settings)
}

fn parse(settings: &Json, rules: AnalysisRules, foldable_chars: usize) -> Result<Analyzers, Error> {
    check_nesting(settings, "analysis")?;
    let definition = settings.to_string();
    check_size(definition.len())?;
    let none = Map::new();
    let sections = Options::new("analysis", as_object(settings, "analysis")?);
    let section = |name| sections.get(name).map_or(Ok(&none), |section| as_object(section, name));

    let mut reader = Reader { foldable_chars, ..Reader::new(settings, rules) };
    let mut obstacles = Obstacles::default();
    for name in section("char_filter")?.keys() {
        obstacles.note(reader.char_filter(&name.as_str().into()))?;
    }
    for name in section("tokenizer")?.keys() {
        obstacles.note(reader.tokenizer(&name.as_str().into()))?;
    }
    for name in section("filter")?.keys() {
        // What a rule of synonyms comes to depends on the analyzer that it is in.
        let earlier = reader.with_tokenizer(Tokenizer::Keyword);
        obstacles.note(reader.filter(&name.as_str().into(), &earlier))?;
    }
    let mut analyzers = Analyzers { definition, ..Analyzers::under(rules) };
    for (name, options) in section("analyzer")? {
        let pipeline = as_object(options, name).and_then(|options| reader.analyzer(&Options::new(name, options)));
        analyzers.by_name.entry(name.clone()).or_default().analyzer = obstacles.note(pipeline)?;
    }
    for (name, options) in section("normalizer")? {
        let pipeline = as_object(options, name).and_then(|options| {
            let options = Options::new(name, options);
            if options.text("type")?.is_some_and(|kind| kind != "custom") {
                return Err(options.unfit("type", "custom"));
            }
            reader.normalizer(&options).and_then(|pipeline| options.finish().map(|()| pipeline))
        });
        analyzers.by_name.entry(name.clone()).or_default().normalizer = obstacles.note(pipeline)?;
    }
    obstacles.note(sections.finish())?;
    obstacles.finish().map(|()| analyzers)
}

/// The analyzer that an `_analyze` request spells out, if it does. It may use the stages that an index has defined.
pub(super) fn parse_unnamed(
    analyzers: &Analyzers,
    request: &Options,
    rules: AnalysisRules,
) -> Result<Option<Pipeline>, Error> {
    let given = ["tokenizer", "filter", "char_filter"].map(|key| Some((key, request.get(key)?)));
    if given.iter().all(Option::is_none) {
        return Ok(None);
    }
    check_size(given.iter().flatten().map(|(_, stage)| stage.to_string().len()).sum())?;
    let stages = given
        .into_iter()
        .flatten()
        .map(|(key, stage)| Ok((key.into(), with_lists_cut(stage.clone())?)))
        .collect::<Result<_, Error>>()?;
    let request = &Options::new(request.name, &stages);
    let settings = analyzers.definition.parse().unwrap_or(Json::Null);
    let mut reader = Reader::new(&settings, analyzers.rules().unwrap_or(rules));
    if request.get("tokenizer").is_some() { reader.custom(request) } else { reader.normalizer(request) }.map(Some)
}

fn check_size(bytes: usize) -> Result<(), Error> {
    if bytes > MAX_DEFINITION_BYTES {
        return Err(invalid(format!("[analysis] is limited to {} KB", MAX_DEFINITION_BYTES >> 10)));
    }
    Ok(())
}

struct Reader<'a> {
    /// The index's own.
    settings: &'a Json,
    rules: AnalysisRules,
    /// How many have been kept so far.
    words: usize,
    /// Each of Java's patterns with its flags, as [`Regex::translate`] gave it.
    patterns: BTreeMap<[String; 2], (String, Vec<Group>)>,
    foldable_chars: usize,
}

impl Reader<'_> {
    fn new(settings: &Json, rules: AnalysisRules) -> Reader<'_> {
        Reader { settings, rules, words: 0, patterns: BTreeMap::new(), foldable_chars: MAX_FOLDED_CHARS }
    }

    fn with_tokenizer(&self, tokenizer: Tokenizer) -> Pipeline {
        Pipeline { char_filters: Vec::new(), tokenizer, filters: Vec::new(), rules: Since(self.rules) }
    }

    fn analyzer(&mut self, options: &Options) -> Result<Pipeline, Error> {
        let pipeline = match options.text("type")?.as_deref() {
            None | Some("custom") => self.custom(options)?,
            Some(kind) => self.of_type(kind, options)?,
        };
        options.finish().map(|()| pipeline)
    }

    fn custom(&mut self, options: &Options) -> Result<Pipeline, Error> {
        let tokenizer = options.get("tokenizer").ok_or_else(|| options.bad("needs a [tokenizer] or a [type]"))?;
        let mut pipeline = self.tokenizer(tokenizer)?;
        self.add_filters(&mut pipeline, options)?;
        // Synonyms of single words are a graph too, and in that form they say more to a search.
        let analyzer = Analyzer::from(&pipeline);
        if analyzer.has_plain_synonyms() && !analyzer.has_gaps_before_synonyms() {
            for filter in &mut pipeline.filters {
                if let WordFilter::FlatSynonyms(rules) = filter
                    && rules.keys().chain(rules.values().flatten()).all(|run| run.len() == 1)
                {
                    *filter = filters::as_graph(self.rules, std::mem::take(rules), false);
                }
            }
        }
        Ok(pipeline)
    }

    fn normalizer(&mut self, options: &Options) -> Result<Pipeline, Error> {
        let mut pipeline = self.with_tokenizer(Tokenizer::Keyword);
        self.add_filters(&mut pipeline, options)?;
        let keeps_one_word = |filter: &WordFilter| match filter {
            WordFilter::Edit(edit) => !matches!(edit, WordEdit::Stop(_) | WordEdit::Length(..) | WordEdit::KeepOnly(_)),
            _ => false,
        };
        if !pipeline.filters.iter().all(keeps_one_word) {
            return Err(options.bad("is a normalizer, so each of its filters must make exactly one word of one"));
        }
        Ok(pipeline)
    }

    fn add_filters(&mut self, pipeline: &mut Pipeline, options: &Options) -> Result<(), Error> {
        let [char_filters, filters] = ["char_filter", "filter"].map(|key| options.items(key).unwrap_or_default());
        if char_filters.len() + filters.len() > MAX_FILTERS {
            return Err(options.bad(&format!("is limited to {MAX_FILTERS} filters")));
        }
        pipeline.char_filters = char_filters.iter().map(|it| self.char_filter(it)).collect::<Result<_, _>>()?;
        for filter in filters {
            let filter = self.filter(filter, pipeline)?;
            pipeline.filters.push(filter);
        }
        Ok(())
    }

    fn char_filter(&mut self, stage: &Json) -> Result<CharFilter, Error> {
        self.stage("char_filter", stage, Reader::char_filter_of_type)
    }

    /// One tokenizer of OpenSearch's has a filter in it.
    fn tokenizer(&mut self, stage: &Json) -> Result<Pipeline, Error> {
        self.stage("tokenizer", stage, Reader::tokenizer_of_type)
    }

    fn filter(&mut self, stage: &Json, earlier: &Pipeline) -> Result<WordFilter, Error> {
        self.stage("filter", stage, |reader, kind, options| reader.filter_of_type(kind, options, earlier))
    }

    /// A stage is a definition, the name of one in a section of the settings, or the name of a type.
    fn stage<T>(
        &mut self,
        section: &str,
        stage: &Json,
        of_type: impl FnOnce(&mut Self, &str, &Options) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        let none = Map::new();
        let (name, members) = match stage.as_str() {
            Some(name) => (name, self.settings[section].get(name).map_or(Ok(&none), |it| as_object(it, name))?),
            None => (section, as_object(stage, section)?),
        };
        let options = Options::new(name, members);
        let kind = options.get("type").map_or(excerpt(name).into(), show);
        let stage = of_type(self, &kind, &options)?;
        let stage = stage.ok_or_else(|| invalid(format!("the {section} [{kind}] is not supported")))?;
        options.finish().map(|()| stage)
    }

    /// A stage's regular expression, and its groups.
    fn pattern(&mut self, options: &Options, default: Option<&str>) -> Result<(String, Vec<Group>), Error> {
        let java = options.text("pattern")?.or(default.map(String::from));
        self.translated([
            java.ok_or_else(|| options.bad("needs a [pattern]"))?,
            options.text("flags")?.unwrap_or_default(),
        ])
    }

    /// The same for one of Java's patterns, and its flags.
    fn translated(&mut self, key: [String; 2]) -> Result<(String, Vec<Group>), Error> {
        if !self.patterns.contains_key(&key) {
            if self.patterns.len() == MAX_PATTERNS {
                return Err(invalid(format!("[analysis] is limited to {MAX_PATTERNS} patterns")));
            }
            self.patterns
                .insert(key.clone(), Regex::translate(self.rules, &key[0], &key[1], &mut self.foldable_chars)?);
        }
        self.keep([&key[0]])?;
        Ok(self.patterns[&key].clone())
    }

    /// Counts strings that an analyzer will hold.
    fn keep<'w>(&mut self, words: impl IntoIterator<Item = &'w String>) -> Result<(), Error> {
        self.words += words.into_iter().map(|word| 1 + word.len() / BYTES_IN_A_WORD).sum::<usize>();
        if self.words > MAX_WORDS {
            return Err(invalid(format!("[analysis] is limited to {MAX_WORDS} words, with its synonyms expanded")));
        }
        Ok(())
    }
}

#[test]
fn a_bad_definition_names_its_fault() {
    use serde_json::json;
    let filter = |options| json!({"filter": {"mine": options}});
    let synonyms = |rule: &str| filter(json!({"type": "synonym", "synonyms": [rule]}));
    for (settings, fault) in [
        (json!({"similarity": {}}), "[similarity]"),
        (json!({"analyzer": {"a": {"tokenizer": "icu_tokenizer"}}}), "[icu_tokenizer]"),
        (json!({"analyzer": {"a": {"type": "thai"}}}), "[thai]"),
        (json!({"analyzer": {"a": {"filter": ["lowercase"]}}}), "[tokenizer]"),
        (json!({"analyzer": {"a": {"tokenizer": "standard", "filter": ["hunspell"]}}}), "[hunspell]"),
        (json!({"normalizer": {"a": {"filter": ["shingle"]}}}), "one word"),
        (json!({"char_filter": {"a": {"type": "mapping", "mappings": ["a"]}}}), "[=>]"),
        (filter(json!({"type": "asciifolding", "keep": true})), "[keep]"),
        (filter(json!({"type": "ngram", "min_gram": 0})), "[min_gram]"),
        (filter(json!({"type": "edge_ngram", "min_gram": 3})), "[max_gram]"),
        (filter(json!({"type": "shingle", "max_shingle_size": 1000})), "[max_shingle_size]"),
        (filter(json!({"type": "pattern_replace", "pattern": "(?<=a*)b"})), "look-behind"),
        (filter(json!({"type": "pattern_replace", "pattern": "[ab]*a[ab]{30}"})), "too complex"),
        (filter(json!({"type": "pattern_replace", "pattern": "a", "replacement": "$1"})), "group"),
        (filter(json!({"type": "stop", "stopwords": "_thai_"})), "[_thai_]"),
        (filter(json!({"type": "synonym", "synonyms_path": "a.txt"})), "files"),
        (synonyms("a => b => c"), "more than one"),
        (synonyms("a,,b"), "no words"),
        (synonyms(&(0..500).map(|word| word.to_string()).collect::<Vec<_>>().join(", ")), "limited"),
    ] {
        let reason = parse_analyzers(&settings, AnalysisRules::V8).expect_err(fault).reason;
        assert!(reason.contains(fault), "{reason}");
    }
}

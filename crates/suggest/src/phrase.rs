//! `suggest` with `phrase`: the likeliest corrections of a whole text.
//!
//! Each word has some candidates, which a spell checker finds. A way through those is as likely as its words are to be
//! mistyped so, times how often the field's shingles have them in that order. The formulas are OpenSearch's.
use crate::term::{Mode, SpellChecker};
use crate::{
    Corpus, WORDS_AT_ONCE, analyzer_in, count_in, each_word, entry, field_of_words, number_in, room_for, score_of,
    too_long,
};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::query::compile_filter;
use epochal_gateway::Frequency::{OfDocuments, OfOccurrences};
use epochal_model::FieldId;
use epochal_source::Analyzer;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::{Map, Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

const MAX_SIZE: usize = 100;
const MAX_GENERATORS: usize = 8;
/// For one word. The shingles that are counted grow with the cube of this.
const MAX_CANDIDATES: usize = 32;
const MAX_TOKENS: usize = 32;
const MAX_AFFIX_BYTES: usize = 256;
/// A way through the candidates, in its list and in a tree.
const WAY_BYTES: usize = 160;
/// Extending one is like scanning so many bytes.
const WORK_FOR_A_WAY: usize = 1000;

struct Suggester<'a> {
    field: FieldId,
    analyzer: Option<Analyzer<'a>>,
    generators: Vec<Generator<'a>>,
    size: usize,
    /// So many corrections are ranked, of which `collate` may then drop some.
    kept: usize,
    gram_size: usize,
    max_errors: f32,
    confidence: f64,
    /// That a word is meant as it was typed.
    likelihood: f64,
    token_limit: usize,
    skips_shingles: bool,
    separator: String,
    smoothing: Smoothing,
    tags: Option<(String, String)>,
    collate: Option<Collate>,
}

struct Generator<'a> {
    checker: SpellChecker,
    before: Option<Analyzer<'a>>,
    after: Option<Analyzer<'a>>,
}

#[derive(Clone, Copy)]
enum Smoothing {
    Backoff(f64),
    Laplace(f64),
    /// The shares of words, of pairs and of triples.
    Interpolation([f64; 3]),
}

/// A query that tells whether a correction finds anything.
struct Collate {
    template: Json,
    values: Map<String, Json>,
    /// Whether one that finds nothing is marked. Otherwise it is dropped.
    only_marks: bool,
}

#[derive(Clone)]
struct Candidate {
    word: String,
    /// That it was meant, by its spelling alone.
    likelihood: f64,
    /// The word as its generator found it, and the field of that.
    origin: (FieldId, String),
    /// How alike that is spelled, which decides whether it is kept.
    likeness: f64,
    /// How often that occurs.
    frequency: u64,
}

/// For each word so far, the place of its candidate. The word as it was typed has the place 0.
#[derive(Clone, Default)]
struct Way {
    choices: Vec<u8>,
    log_score: f64,
}

/// How often words and shingles occur.
#[derive(Default)]
struct Counts {
    of_shingles: BTreeMap<String, u64>,
    words: f64,
    /// As in an OpenSearch of several segments, this stands in for the number of different words.
    documents: f64,
}

pub async fn suggest(corpus: Corpus<'_>, options: Object, text: &str, words_left: &mut usize) -> Result<Vec<u8>> {
    let suggester = Suggester::parse(corpus, options)?;
    let typed = suggester.words(corpus, text)?;
    let lookups = typed.iter().map(|words| words.len() * suggester.generators.len()).sum();
    *words_left = words_left.checked_sub(lookups).ok_or_else(too_long)?;
    let mut options = Vec::new();
    if !typed.is_empty() {
        let documents = corpus.documents().await?;
        let each = Vec::from_iter(typed.iter().map(|words| suggester.candidates(corpus, words, documents).boxed()));
        let mut places: Vec<_> = stream::iter(each).buffered(WORDS_AT_ONCE).try_collect().await?;
        let counts = suggester.count(corpus, &mut places, documents).await?;
        for way in suggester.best_ways(corpus, &places, &counts)? {
            if options.len() < suggester.size {
                options.extend(suggester.option(corpus, &places, &way).await?);
            }
        }
    }
    Ok(json!([entry(text, 0..text.len(), text, options)]).to_string().into())
}

impl<'a> Suggester<'a> {
    fn parse(corpus: Corpus<'a>, mut options: Object) -> Result<Suggester<'a>> {
        let schema = &corpus.index.schema;
        let field = field_of_words(corpus, &mut options)?;
        let analyzer = analyzer_in(schema, &mut options, "analyzer")?;
        let mut given = options.take("direct_generator").map(json::one_or_many).unwrap_or_default();
        given.extend(given.is_empty().then(|| json!({"field": schema.field(field).name})));
        let size = count_in(&mut options, "size", 5, 1)?;
        let kept = count_in(&mut options, "shard_size", size.max(5), 1)?;
        if given.len() > MAX_GENERATORS || size.max(kept) > MAX_SIZE {
            return Err(Failure::illegal(format!(
                "[phrase] is limited to {MAX_GENERATORS} generators and {MAX_SIZE} corrections"
            )));
        }
        let generator = |options| {
            let mut options = Object::new("direct_generator", options)?;
            let before = analyzer_in(schema, &mut options, "pre_filter")?;
            let after = analyzer_in(schema, &mut options, "post_filter")?;
            Ok(Generator { checker: SpellChecker::parse(corpus, options, false)?, before, after })
        };
        let shingles = analyzer.unwrap_or(Analyzer::of_searches(schema, schema.field(field))).longest_shingle();
        let tags = options.read("highlight", |_, tags| {
            let mut tags = Object::new("highlight", tags)?;
            let both = (affix("pre_tag", tags.require("pre_tag")?)?, affix("post_tag", tags.require("post_tag")?)?);
            tags.finish().map(|()| both)
        })?;
        let suggester = Suggester {
            field,
            analyzer,
            generators: given.into_iter().map(generator).collect::<Result<_>>()?,
            size,
            kept,
            gram_size: count_in(&mut options, "gram_size", shingles.unwrap_or(1), 1)?.min(3),
            max_errors: number_in(&mut options, "max_errors", 0.5)?,
            confidence: number_in(&mut options, "confidence", 1.0)?.into(),
            likelihood: number_in(&mut options, "real_word_error_likelihood", 0.95)?.into(),
            token_limit: count_in(&mut options, "token_limit", 10, 1)?,
            skips_shingles: options.read("force_unigrams", json::flag)?.unwrap_or(true),
            separator: options.read("separator", affix)?.unwrap_or(" ".into()),
            smoothing: options.read("smoothing", Smoothing::parse)?.unwrap_or(Smoothing::Backoff(0.4)),
            tags,
            collate: options.read("collate", Collate::parse)?,
        };
        if suggester.max_errors == 0.0 || suggester.likelihood == 0.0 {
            return Err(Failure::illegal("[max_errors] and [real_word_error_likelihood] must be above 0"));
        }
        options.finish().map(|()| suggester)
    }

    /// Each word that was typed, followed by its synonyms. A text of too many gets no corrections.
    fn words(&self, corpus: Corpus, text: &str) -> Result<Vec<Vec<String>>> {
        let mut typed: Vec<Vec<String>> = Vec::new();
        let mut position = None;
        each_word(&corpus.index.schema, self.field, self.analyzer, text, |token| {
            let is_beside = position.replace(token.position) == Some(token.position);
            let has_room = typed.len() < self.token_limit;
            match typed.last_mut().filter(|_| is_beside && token.is_synonym()) {
                _ if self.skips_shingles && token.is_shingle() => {}
                Some(words) => words.extend((words.len() <= MAX_CANDIDATES).then(|| token.word.into())),
                None => typed.extend(has_room.then(|| vec![token.word.into()])),
            }
        })?;
        if typed.len() >= self.token_limit {
            return Ok(Vec::new());
        } else if typed.len() > MAX_TOKENS || typed.iter().any(|words| words.len() > MAX_CANDIDATES) {
            return Err(too_many_ways());
        }
        Ok(typed)
    }

    /// The word that was typed comes first.
    async fn candidates(&self, corpus: Corpus<'_>, words: &[String], documents: u64) -> Result<Vec<Candidate>> {
        let first = &self.generators[0];
        let filtered = Vec::from_iter(words.iter().map(|word| last_word(first.before, word)));
        let field = first.checker.field;
        let holders = corpus.reader.frequencies(corpus.index, field, &filtered, OfDocuments).await?;
        let typed = |place: usize| Candidate {
            word: words[place].clone(),
            likelihood: self.likelihood,
            origin: (field, filtered[place].clone()),
            likeness: self.likelihood,
            frequency: 0,
        };
        let mut all = Vec::from_iter((0..words.len()).filter(|&place| place == 0 || holders[place] > 0).map(typed));
        let holders = holders[0] as f64;
        for &Generator { mut checker, before, after } in &self.generators {
            let sought = last_word(before, &words[0]);
            if checker.mode == Mode::Missing && holders > 0.0 && (checker.field, &sought) == (field, &filtered[0]) {
                continue;
            } else if checker.mode != Mode::Always && holders > 0.0 {
                // The commoner a word is, the commoner still must be what takes its place.
                let plateau = checker.min_doc_freq * if checker.min_doc_freq < 1.0 { documents as f32 } else { 1.0 };
                let least = (holders * (holders - f64::from(plateau.trunc())).log(5.0) + 1.0).round();
                checker.min_doc_freq = checker.min_doc_freq.max(least as f32);
            }
            for found in checker.correct(corpus, &sought, documents).await? {
                let word = last_word(after, &found.word);
                if all.len() > MAX_GENERATORS * MAX_CANDIDATES {
                    return Err(too_many_ways());
                } else if word != words[0] {
                    // As in OpenSearch, the last generator to find a word counts.
                    all.retain(|other| other.word != word);
                    let likelihood = if word == found.word { found.score.into() } else { self.likelihood };
                    all.push(Candidate {
                        word,
                        likelihood,
                        origin: (checker.field, found.word),
                        likeness: found.score.into(),
                        frequency: 0,
                    });
                }
            }
        }
        Ok(all)
    }

    /// Counts the candidates, and keeps the most promising for each word.
    async fn weigh(&self, corpus: Corpus<'_>, places: &mut [Vec<Candidate>], counts: &mut Counts) -> Result<()> {
        let mut origins = BTreeMap::<FieldId, BTreeSet<String>>::new();
        places.iter().flatten().for_each(|it| _ = origins.entry(it.origin.0).or_default().insert(it.origin.1.clone()));
        for (field, words) in origins {
            let counts = if field == self.field { &mut *counts } else { &mut Counts::default() };
            counts.add(corpus, field, words).await?;
            let own = places.iter_mut().flatten().filter(|it| it.origin.0 == field);
            own.for_each(|it| it.frequency = counts.of(&it.origin.1) as u64);
        }
        let promise = |it: &Candidate| it.likeness * (it.frequency + 1) as f64;
        for candidates in places.iter_mut() {
            candidates[1..].sort_by(|a, b| promise(b).total_cmp(&promise(a)).then_with(|| a.word.cmp(&b.word)));
            candidates.truncate(1 + self.kept);
        }
        if places.iter().any(|it| it.len() > 1 + MAX_CANDIDATES) { Err(too_many_ways()) } else { Ok(()) }
    }

    /// Counts the words and the pairs, and then the triples with a pair which some document has.
    async fn count(&self, corpus: Corpus<'_>, places: &mut [Vec<Candidate>], documents: u64) -> Result<Counts> {
        let words = corpus.reader.field_length(corpus.index, self.field).await? as f64;
        let mut counts = Counts { of_shingles: BTreeMap::new(), words, documents: documents.max(1) as f64 };
        self.weigh(corpus, places, &mut counts).await?;
        let mut wanted = BTreeSet::from_iter(places.iter().flatten().map(|it| it.word.clone()));
        let longest = wanted.iter().map(String::len).max().unwrap_or(0) + self.separator.len();
        let room = |shingles: usize| corpus.meter.spend(shingles * (WAY_BYTES + 9 * longest));
        room(places.windows(2).map(|both| 2 * both[0].len() * both[1].len()).sum())?;
        for pair in places.windows(2).filter(|_| self.gram_size > 1).flat_map(pairs) {
            wanted.insert(self.join(&pair));
            wanted.extend((self.gram_size > 2).then(|| self.join_in_triple(&pair)));
        }
        counts.add(corpus, self.field, std::mem::take(&mut wanted)).await?;
        for three in places.windows(3).filter(|_| self.gram_size > 2) {
            for [second, third] in pairs(&three[1..]).filter(|pair| counts.of(&self.join_in_triple(pair)) > 0.0) {
                room(three[0].len())?;
                wanted.extend(three[0].iter().map(|first| self.join_in_triple(&[first, second, third])));
            }
        }
        counts.add(corpus, self.field, wanted).await.map(|()| counts)
    }

    /// For a triple, or its last two words. OpenSearch's interpolation reads those backwards.
    fn join_in_triple(&self, words: &[&Candidate]) -> String {
        match self.smoothing {
            Smoothing::Interpolation(_) => self.join(&Vec::from_iter(words.iter().rev().copied())),
            _ => self.join(words),
        }
    }

    fn join(&self, words: &[&Candidate]) -> String {
        Vec::from_iter(words.iter().map(|it| it.word.as_str())).join(&self.separator)
    }

    /// How likely the last of up to three words is, after the others.
    fn chance(&self, counts: &Counts, words: &[&Candidate]) -> f64 {
        const TINY: f64 = 1e-11;
        let count = |from: usize| counts.of(&self.join(&words[words.len() - from..]));
        let alone = |prior: f64| (prior + count(1)) / (counts.words + prior * counts.documents);
        let Some(before) = words.iter().nth_back(1).map(|it| it.frequency as f64) else {
            return alone(if let Smoothing::Laplace(alpha) = self.smoothing { alpha } else { 1.0 });
        };
        let in_triple = |from: usize| counts.of(&self.join_in_triple(&words[words.len() - from..]));
        let (pair, triple) = (count(2), (words.len() == 3).then(|| in_triple(3)));
        match (self.smoothing, triple) {
            (Smoothing::Backoff(discount), _) if pair == 0.0 => discount * alone(1.0),
            (Smoothing::Backoff(_), None) => pair / (before + TINY),
            (Smoothing::Backoff(discount), Some(0.0)) => discount * pair / (before + TINY),
            (Smoothing::Backoff(_), Some(triple)) => triple / (pair + TINY),
            (Smoothing::Laplace(alpha), None) => (alpha + pair) / (before + alpha * counts.documents),
            (Smoothing::Laplace(alpha), Some(triple)) => (alpha + triple) / (pair + alpha * counts.documents),
            (Smoothing::Interpolation([one, two, three]), triple) => {
                one * alone(1.0) + two * pair / (0.5 + before) + three * triple.unwrap_or(0.0) / (1.0 + in_triple(2))
            }
        }
    }

    /// What follows a way depends only on its last words and its errors, so only the best of each such kind go on.
    fn best_ways(&self, corpus: Corpus, places: &[Vec<Candidate>], counts: &Counts) -> Result<Vec<Way>> {
        let share =
            if self.max_errors < 1.0 { (self.max_errors * places.len() as f32).round() } else { self.max_errors };
        let max_errors = (share as usize).max(1);
        let extend = |way: &Way, choice: usize| {
            let choices = [&way.choices[..], &[choice as u8]].concat();
            let last = places.iter().zip(&choices).skip(choices.len().saturating_sub(self.gram_size));
            let words = Vec::from_iter(last.map(|(candidates, &choice)| &candidates[usize::from(choice)]));
            let log_score = way.log_score + (words[words.len() - 1].likelihood * self.chance(counts, &words)).log10();
            Way { choices, log_score }
        };
        let best_first = |a: &Way, b: &Way| {
            b.log_score.total_cmp(&a.log_score).then_with(|| words_of(places, a).cmp(words_of(places, b)))
        };
        let mut ways = vec![Way::default()];
        for candidates in places {
            let scratch = corpus.meter.account.part();
            corpus.meter.on(&scratch).spend(WAY_BYTES * ways.len() * candidates.len())?;
            ways = corpus.meter.in_turn(WORK_FOR_A_WAY * ways.len() * candidates.len(), || {
                let mut kinds = BTreeMap::<_, Vec<Way>>::new();
                for way in ways.iter().take_while(|_| corpus.meter.check_time().is_ok()) {
                    let errors = way.choices.iter().filter(|&&choice| choice > 0).count();
                    let last = way.choices.last().filter(|_| self.gram_size > 2);
                    for choice in 0..if errors < max_errors { candidates.len() } else { 1 } {
                        kinds.entry((last, choice, errors)).or_default().push(extend(way, choice));
                    }
                }
                kinds.values_mut().for_each(|alike| alike.sort_by(best_first));
                Vec::from_iter(kinds.into_values().flat_map(|alike| alike.into_iter().take(self.kept)))
            })?;
        }
        corpus.meter.check_time()?;
        let as_typed = places.iter().fold(Way::default(), |way, _| extend(&way, 0));
        ways.retain(|way| way.log_score.exp() > self.confidence * as_typed.log_score.exp());
        ways.sort_by(best_first);
        ways.truncate(self.kept);
        Ok(ways)
    }

    async fn option(&self, corpus: Corpus<'_>, places: &[Vec<Candidate>], way: &Way) -> Result<Option<Json>> {
        let words = Vec::from_iter(words_of(places, way).zip(&way.choices));
        let plain = |words: &[(&str, &u8)]| Vec::from_iter(words.iter().map(|(word, _)| *word)).join(" ");
        let text = plain(&words);
        corpus.meter.spend(3 * room_for(&text) + 8 * MAX_AFFIX_BYTES * words.len())?;
        let mut option = json!({"text": text});
        if let Some((before, after)) = &self.tags {
            let runs = words.chunk_by(|a, b| (*a.1 == 0) == (*b.1 == 0));
            let runs =
                runs.map(|run| if *run[0].1 == 0 { plain(run) } else { format!("{before}{}{after}", plain(run)) });
            option["highlighted"] = Vec::from_iter(runs).join(" ").into();
        }
        option["score"] = score_of(way.log_score.exp() as f32);
        let Some(collate) = &self.collate else { return Ok(Some(option)) };
        let finds = collate.finds(corpus, text).await?;
        if collate.only_marks {
            option["collate_match"] = finds.into();
        }
        Ok((finds || collate.only_marks).then_some(option))
    }
}

fn pairs(both: &[Vec<Candidate>]) -> impl Iterator<Item = [&Candidate; 2]> {
    both[0].iter().flat_map(|first| both[1].iter().map(move |second| [first, second]))
}

fn too_many_ways() -> Failure {
    Failure::illegal(format!("[phrase] is limited to {MAX_TOKENS} words, and {MAX_CANDIDATES} candidates for each"))
}

fn words_of<'a>(places: &'a [Vec<Candidate>], way: &'a Way) -> impl Iterator<Item = &'a str> {
    places.iter().zip(&way.choices).map(|(candidates, &choice)| candidates[usize::from(choice)].word.as_str())
}

/// What a generator's filter makes of a word.
fn last_word(analyzer: Option<Analyzer>, word: &str) -> String {
    let mut last = word.to_owned();
    let meter = epochal_model::cost::CostMeter::new(100_000);
    analyzer.inspect(|analyzer| analyzer.tokens_within(word, &meter, |token| last = token.word.into()));
    last
}

fn affix(key: &str, json: Json) -> Result<String> {
    let text = Some(json::string(key, json)?).filter(|text| text.len() <= MAX_AFFIX_BYTES);
    text.ok_or_else(|| Failure::illegal(format!("[{key}] is limited to {MAX_AFFIX_BYTES} bytes")))
}

impl Counts {
    fn of(&self, shingle: &str) -> f64 {
        self.of_shingles.get(shingle).map_or(0.0, |&count| count as f64)
    }

    async fn add(&mut self, corpus: Corpus<'_>, field: FieldId, shingles: BTreeSet<String>) -> Result<()> {
        let shingles = Vec::from_iter(shingles.into_iter().filter(|it| !self.of_shingles.contains_key(it)));
        let frequencies = corpus.reader.frequencies(corpus.index, field, &shingles, OfOccurrences).await?;
        self.of_shingles.extend(shingles.into_iter().zip(frequencies));
        Ok(())
    }
}

impl Smoothing {
    fn parse(_: &str, json: Json) -> Result<Smoothing> {
        let (kind, options) = Object::new("smoothing", json)?.only()?;
        let mut options = Object::new("smoothing", options)?;
        let mut number = |key, usual| options.read(key, json::number).map(|it| it.unwrap_or(usual).clamp(0.0, 1e9));
        let smoothing = match kind.as_str() {
            "stupid_backoff" => Smoothing::Backoff(number("discount", 0.4)?),
            "laplace" => Smoothing::Laplace(number("alpha", 0.5)?.max(1e-30)),
            "linear" | "linear_interpolation" => {
                let shares =
                    [number("unigram_lambda", 0.0)?, number("bigram_lambda", 0.0)?, number("trigram_lambda", 0.0)?];
                if (shares.iter().sum::<f64>() - 1.0).abs() > 0.001 {
                    return Err(Failure::illegal("linear smoothing lambdas must sum to 1"));
                }
                Smoothing::Interpolation(shares)
            }
            _ => return Err(Failure::malformed(format!("[smoothing] does not support [{kind}]"))),
        };
        options.finish().map(|()| smoothing)
    }
}

impl Collate {
    fn parse(_: &str, json: Json) -> Result<Collate> {
        let mut options = Object::new("collate", json)?;
        let mut query = Object::or_shorthand("query", "source", options.require("query")?)?;
        let source = query.take("inline").map_or_else(|| query.require("source"), Ok)?;
        query.choice("lang", &[("mustache", ())])?;
        query.finish()?;
        let collate = Collate {
            template: source,
            values: options.read("params", json::members)?.unwrap_or_default(),
            only_marks: options.read("prune", json::flag)?.unwrap_or(false),
        };
        options.finish().map(|()| collate)
    }

    async fn finds(&self, corpus: Corpus<'_>, suggestion: String) -> Result<bool> {
        let mut values = Json::from(self.values.clone());
        values["suggestion"] = suggestion.into();
        let query = epochal_dsl::mustache::render(&self.template, &values, corpus.meter)?;
        Ok(corpus.count(compile_filter(&corpus.index.schema, None, query, corpus.meter)?, 1).await? > 0)
    }
}

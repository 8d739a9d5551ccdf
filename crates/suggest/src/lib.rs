//! What is worked out from an index's words, at the epoch of a search: the suggesters, and `more_like_this`.
//!
//! | Module | Answers |
//! | --- | --- |
//! | `term` | For each word of a text, the words of a field that may have been meant |
//! | `phrase` | The likeliest corrections of a whole text |
//! | `completion` | The heaviest inputs of a `completion` field that begin as a text does |
//! | `beginnings` | The terms of such a field that a text stands for |
//! | `likeness` | The query for documents that share the telling words of some others |
//!
//! All of it is read through a [`Reader`]. The crate knows nothing of HTTP, or of the rest of a search.

mod beginnings;
mod completion;
mod likeness;
mod phrase;
mod term;

use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::sort;
use epochal_gateway::Reader;
use epochal_model::{FieldId, FieldKind, Hit, Index, Query, Schema, Search, Total};
use epochal_platform::in_proportion_to;
use epochal_source::{Analyzer, Token, normalized};
use futures::future::BoxFuture;
use serde_json::{Value as Json, json};
use std::ops::Range;

pub use likeness::more_like_this;

const MAX_SUGGESTERS: usize = 16;
const MAX_TEXT_BYTES: usize = 4 << 10;
/// Of all the texts together. Each goes through a part of the dictionary on every shard.
const MAX_WORDS: usize = 128;
const WORDS_AT_ONCE: usize = 4;
/// A word or a suggestion, here and in the response, beside its letters.
const ENTRY_BYTES: usize = 640;
/// Analyzing a text, at worst a letter at a time, is like scanning it so many times.
const WORK_FOR_A_BYTE: usize = 100;

/// One index at the epoch of a search.
#[derive(Clone, Copy)]
pub struct Corpus<'a> {
    /// What it is read through.
    pub reader: &'a Reader,
    /// The index.
    pub index: &'a Index,
    /// That of the search.
    pub meter: Meter<'a>,
}

/// Gives for each of some hits what the search shows of its document: members of JSON, each with its leading comma.
pub type Describe<'a> = &'a (dyn Fn(Vec<Hit>) -> BoxFuture<'a, Result<Vec<Vec<u8>>>> + Sync);

/// The answers to all of a search's suggesters, each after its kind and its name, as JSON.
#[derive(Default)]
pub struct Suggestions(Vec<(&'static str, String, Vec<u8>)>);

impl Suggestions {
    /// Answers a search's `suggest`.
    pub async fn find(corpus: Corpus<'_>, all: Json, describe: Describe<'_>) -> Result<Suggestions> {
        let mut all = json::members("suggest", all)?;
        let shared_text = all.shift_remove("text");
        if all.len() > MAX_SUGGESTERS {
            return Err(Failure::illegal(format!("[suggest] is limited to {MAX_SUGGESTERS} suggesters")));
        }
        let mut words_left = MAX_WORDS;
        let mut answers = Vec::new();
        for (name, definition) in all {
            let mut definition = Object::new("suggest", definition)?;
            let prefix = definition.take("prefix");
            let text = prefix.or(definition.take("text")).or_else(|| shared_text.clone());
            let given = ["term", "phrase", "completion"].into_iter().find_map(|it| Some((it, definition.take(it)?)));
            definition.finish()?;
            let missing = |what| Failure::illegal(format!("the suggester [{name}] needs a {what}"));
            let (kind, options) = given.ok_or_else(|| missing("[term], a [phrase] or a [completion]"))?;
            let options = Object::new(kind, options)?;
            let text = json::string("text", text.ok_or_else(|| missing("[text]"))?)?;
            if text.len() > MAX_TEXT_BYTES {
                return Err(too_long());
            }
            corpus.meter.spend(2 * escaped_len(&name) + room_for(&text))?;
            let answer = match kind {
                "term" => term::suggest(corpus, options, &text, &mut words_left).await?,
                "phrase" => phrase::suggest(corpus, options, &text, &mut words_left).await?,
                _ => completion::suggest(corpus, options, &text, describe).await?,
            };
            answers.push((kind, name, answer));
        }
        Ok(Suggestions(answers))
    }

    /// Writes `,"suggest":{…}`, if there are any.
    pub fn write(&self, out: &mut Vec<u8>, typed_keys: bool) {
        if self.0.is_empty() {
            return;
        }
        emit!(out, r#","suggest":{"#);
        separated(out, &self.0, |out, (kind, name, answer)| match typed_keys {
            true => emit!(out, Quoted(format_args!("{kind}#{name}")), ":", &answer[..]),
            false => emit!(out, Quoted(name), ":", &answer[..]),
        });
        out.push(b'}');
    }
}

impl Corpus<'_> {
    /// The groups know it without reading a posting.
    async fn documents(self) -> Result<u64> {
        self.count(Query::All, i64::MAX as u64).await
    }

    async fn count(self, query: Query, count_up_to: u64) -> Result<u64> {
        let sort = vec![sort::NEWEST_FIRST];
        let search = Search { query, sort, after: None, from: 0, size: 0, count_up_to, aggregations: Vec::new() };
        let (Total::Exactly(count) | Total::MoreThan(count)) = self.reader.search(self.index, &search).await?.total;
        Ok(count)
    }
}

/// Takes the `field` of a suggester that corrects words.
fn field_of_words(Corpus { reader, index, .. }: Corpus, options: &mut Object) -> Result<FieldId> {
    let name = json::string("field", options.require("field")?)?;
    let found = index.schema.find(&name).filter(|(_, field)| {
        field.indexed && !field.flat && matches!(field.kind, FieldKind::Text | FieldKind::Keyword)
    });
    let (id, _) = found.ok_or_else(|| {
        Failure::illegal(format!("no mapping found for field [{name}] as an indexed text or keyword")).in_search_phase()
    })?;
    reader.require_shown(index, id)?;
    Ok(id)
}

/// Takes an option that names an analyzer.
fn analyzer_in<'a>(schema: &'a Schema, options: &mut Object, key: &str) -> Result<Option<Analyzer<'a>>> {
    options.read(key, |key, name| {
        let name = json::string(key, name)?;
        Analyzer::named(schema, &name)
            .ok_or_else(|| Failure::illegal(format!("analyzer [{name}] doesn't exist")).in_search_phase())
    })
}

/// Takes an option that is a whole number, of some size at least.
fn count_in(options: &mut Object, key: &str, usual: usize, min: usize) -> Result<usize> {
    match options.read(key, json::count)? {
        None => Ok(usual),
        Some(count) if count >= min as u64 => Ok(count.min(i32::MAX as u64) as usize),
        Some(_) => Err(Failure::illegal(format!("[{key}] must be at least {min}"))),
    }
}

/// Takes an option that is a number, and not negative.
fn number_in(options: &mut Object, key: &str, usual: f32) -> Result<f32> {
    match options.read(key, json::number)? {
        Some(number) if number < 0.0 => Err(Failure::illegal(format!("[{key}] must not be negative"))),
        number => Ok(number.map_or(usual, |number| (number as f32).min(f32::MAX))),
    }
}

/// Visits the words of a text, as a field is searched for them unless an analyzer is given.
fn each_word(
    schema: &Schema,
    field: FieldId,
    analyzer: Option<Analyzer>,
    text: &str,
    mut each: impl FnMut(Token),
) -> Result<()> {
    let field = schema.field(field);
    match analyzer.or((field.kind == FieldKind::Text).then(|| Analyzer::of_searches(schema, field))) {
        None => each(Token::whole(&normalized(schema, field, text)?, text)),
        Some(analyzer) => in_proportion_to(WORK_FOR_A_BYTE * text.len(), || {
            analyzer.tokens_within(text, &epochal_model::cost::CostMeter::new(epochal_source::MAX_SEARCH_COST), each)
        }),
    }
    Ok(())
}

/// What is suggested for a part of a text. Its offsets are in UTF-16 code units, as Java counts.
fn entry(text: &str, span: Range<usize>, shown: &str, options: Vec<Json>) -> Json {
    let units = |end: usize| text[..text.floor_char_boundary(end)].encode_utf16().count();
    let (start, end) = (units(span.start), units(span.end));
    json!({"text": shown, "offset": start, "length": end.saturating_sub(start), "options": options})
}

/// With only the digits that single precision needs.
fn score_of(score: f32) -> Json {
    score.to_string().parse::<f64>().ok().into()
}

fn too_long() -> Failure {
    Failure::illegal(format!("[suggest] is limited to texts of {MAX_TEXT_BYTES} bytes, and {MAX_WORDS} words in all"))
}

fn room_for(word: &str) -> usize {
    ENTRY_BYTES + word.len() + escaped_len(word)
}

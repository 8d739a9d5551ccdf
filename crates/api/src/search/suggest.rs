//! `suggest` with `term`: for each word of a text, the words of a field that may have been meant.
//!
//! The rules are those of Lucene's spell checker. The frequencies are exact, at the search's epoch.

use super::profile::Searcher;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::sort;
use epochal_gateway::Spelling;
use epochal_model::{FieldId, FieldKind, Fuzzy, Query, Schema, Search, Total};
use epochal_platform::in_proportion_to;
use epochal_source::{Analyzer, normalized};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::Value as Json;
use std::cmp::Ordering;
use std::ops::Range;

const MAX_SUGGESTERS: usize = 16;
const MAX_TEXT_BYTES: usize = 4 << 10;
/// Of all the texts together. Each goes through a part of the dictionary on every shard.
const MAX_WORDS: usize = 128;
const WORDS_AT_ONCE: usize = 4;
/// A word or a suggestion, here and in the response, beside its letters.
const ENTRY_BYTES: usize = 160;
/// Analyzing a text, at worst a letter at a time, is like scanning it so many times.
const WORK_FOR_A_BYTE: usize = 100;

/// The answers to all of a search's suggesters, each after its name.
#[derive(Default)]
pub struct Suggestions(Vec<(String, Vec<Entry>)>);

/// One word of a text.
struct Entry {
    word: String,
    /// In UTF-16 code units, as Java counts.
    span: Range<usize>,
    options: Vec<Suggestion>,
}

struct Suggestion {
    word: String,
    /// 1 less the edits for each character of the shorter word.
    score: f32,
    frequency: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// Only for words that no document has.
    Missing,
    /// Only words that more documents have.
    Popular,
    Always,
}

struct Suggester {
    field: FieldId,
    size: usize,
    is_by_frequency: bool,
    mode: Mode,
    max_edits: u8,
    prefix_length: usize,
    min_word_length: usize,
    accuracy: f32,
    /// Each of these two is a number of documents, or below 1 a share of them.
    min_doc_freq: f32,
    max_term_freq: f32,
    /// So many of the likest words are considered.
    inspections: usize,
}

impl Suggestions {
    pub async fn find(searcher: &Searcher<'_>, all: Json) -> Result<Suggestions> {
        let meter = meter_of(searcher.reader);
        let schema = &searcher.index.schema;
        let mut all = json::members("suggest", all)?;
        let shared_text = all.shift_remove("text");
        if all.len() > MAX_SUGGESTERS {
            return Err(Failure::illegal(format!("[suggest] is limited to {MAX_SUGGESTERS} suggesters")));
        }
        let mut asked = Vec::new();
        let mut words = 0;
        for (name, definition) in all {
            let mut definition = Object::new("suggest", definition)?;
            let text = definition.take("text").or_else(|| shared_text.clone());
            let options = definition.take("term");
            definition.finish()?;
            let missing = |what| Failure::illegal(format!("the suggester [{name}] needs a [{what}]"));
            let mut options = Object::new("term", options.ok_or_else(|| missing("term"))?)?;
            let analyzer = options.read("analyzer", json::string)?;
            let suggester = Suggester::parse(schema, options)?;
            let text = json::string("text", text.ok_or_else(|| missing("text"))?)?;
            let entries = suggester.analyze(schema, analyzer.as_deref(), &text, MAX_WORDS - words)?;
            words += entries.len();
            meter.spend(2 * escaped_len(&name) + entries.iter().map(|it| room_for(&it.word)).sum::<usize>())?;
            asked.push((name, suggester, entries));
        }

        let documents = count_documents(searcher).await?;
        let mut answers = Vec::new();
        for (name, suggester, entries) in asked {
            let each: Vec<_> = entries.into_iter().map(|it| suggester.fill(searcher, it, documents).boxed()).collect();
            answers.push((name, stream::iter(each).buffered(WORDS_AT_ONCE).try_collect().await?));
        }
        Ok(Suggestions(answers))
    }

    /// Writes `,"suggest":{…}`, if there are any.
    pub fn write(&self, out: &mut Vec<u8>, typed_keys: bool) {
        if self.0.is_empty() {
            return;
        }
        let prefix = if typed_keys { "term#" } else { "" };
        emit!(out, r#","suggest":{"#);
        separated(out, &self.0, |out, (name, entries)| {
            emit!(out, Quoted(format_args!("{prefix}{name}")), ":[");
            separated(out, entries, |out, entry| entry.write(out));
            out.push(b']');
        });
        out.push(b'}');
    }
}

impl Entry {
    fn write(&self, out: &mut Vec<u8>) {
        emit!(out, r#"{"text":"#, Quoted(&self.word), r#","offset":"#, self.span.start);
        emit!(out, r#","length":"#, self.span.len(), r#","options":["#);
        separated(out, &self.options, |out, Suggestion { word, score, frequency }| {
            emit!(out, r#"{"text":"#, Quoted(word), r#","score":"#, Quoted(score), r#","freq":"#, *frequency, "}");
        });
        emit!(out, "]}");
    }
}

impl Suggester {
    fn parse(schema: &Schema, mut options: Object) -> Result<Suggester> {
        const MODES: &[(&str, Mode)] =
            &[("missing", Mode::Missing), ("popular", Mode::Popular), ("always", Mode::Always)];
        let name = json::string("field", options.require("field")?)?;
        let found = schema.find(&name).filter(|(_, field)| {
            field.indexed && !field.flat && matches!(field.kind, FieldKind::Text | FieldKind::Keyword)
        });
        let (field, _) = found.ok_or_else(|| {
            Failure::illegal(format!("no mapping found for field [{name}] as an indexed text or keyword"))
                .in_search_phase()
        })?;
        let mut count = |key: &str, usual: usize, min: usize| match options.read(key, json::count)? {
            None => Ok(usual),
            Some(count) if count >= min as u64 => Ok(count.min(i32::MAX as u64) as usize),
            Some(_) => Err(Failure::illegal(format!("[{key}] must be at least {min}"))),
        };
        let size = count("size", 5, 1)?;
        let inspections = count("shard_size", size.max(5), 1)? * count("max_inspections", 5, 0)?;
        let prefix_length = count("prefix_length", 1, 0)?;
        let min_word_length = count("min_word_length", 4, 1)?;
        let max_edits = count("max_edits", 2, 1)?;
        if max_edits > 2 {
            return Err(Failure::illegal("[max_edits] must be 1 or 2"));
        }
        let mut number = |key: &str, usual: f32| match options.read(key, json::number)? {
            Some(number) if number < 0.0 => Err(Failure::illegal(format!("[{key}] must not be negative"))),
            number => Ok(number.map_or(usual, |number| number as f32)),
        };
        let suggester = Suggester {
            field,
            size,
            max_edits: max_edits as u8,
            prefix_length,
            min_word_length,
            inspections,
            accuracy: number("accuracy", 0.5)?,
            min_doc_freq: number("min_doc_freq", 0.0)?,
            max_term_freq: number("max_term_freq", 0.01)?,
            is_by_frequency: options.choice("sort", &[("score", false), ("frequency", true)])?.unwrap_or(false),
            mode: options.choice("suggest_mode", MODES)?.unwrap_or(Mode::Missing),
        };
        options.choice("string_distance", &[("internal", ())])?;
        options.finish().map(|()| suggester)
    }

    /// The words of a text, of which there may be so many, still without their suggestions.
    fn analyze(&self, schema: &Schema, analyzer: Option<&str>, text: &str, max_words: usize) -> Result<Vec<Entry>> {
        let too_long = || {
            Failure::illegal(format!(
                "[suggest] is limited to texts of {MAX_TEXT_BYTES} bytes, and {MAX_WORDS} words in all"
            ))
        };
        if text.len() > MAX_TEXT_BYTES {
            return Err(too_long());
        }
        let units = |end: usize| text[..text.floor_char_boundary(end)].encode_utf16().count();
        let entry = |word: &str, span: Range<usize>| Entry {
            word: word.into(),
            span: units(span.start)..units(span.end),
            options: Vec::new(),
        };
        let field = schema.field(self.field);
        let analyzer = match analyzer {
            Some(name) => Some(
                Analyzer::named(schema, name)
                    .ok_or_else(|| Failure::illegal(format!("analyzer [{name}] doesn't exist")).in_search_phase())?,
            ),
            None => (field.kind == FieldKind::Text).then(|| Analyzer::of_searches(schema, field)),
        };
        let mut entries = Vec::new();
        match analyzer {
            None => entries.push(entry(&normalized(schema, field, text)?, 0..text.len())),
            Some(analyzer) => in_proportion_to(WORK_FOR_A_BYTE * text.len(), || {
                analyzer.tokens(text, |token| {
                    if entries.len() <= max_words {
                        entries.push(entry(token.word, token.span));
                    }
                });
            }),
        }
        if entries.len() > max_words { Err(too_long()) } else { Ok(entries) }
    }

    async fn fill(&self, searcher: &Searcher<'_>, mut entry: Entry, documents: u64) -> Result<Entry> {
        let word = &entry.word;
        let length = word.chars().count();
        if !(self.min_word_length..=Fuzzy::MAX_CHARS).contains(&length) {
            return Ok(entry);
        }
        let fixed = self.prefix_length.min(length);
        let fuzzy = Fuzzy {
            field: self.field,
            word: word.clone(),
            edits: self.max_edits,
            swaps: true,
            fixed,
            max_words: usize::MAX,
        };
        let spellings = searcher.reader.spellings(searcher.index, &fuzzy).await?;
        entry.options = self.choose(word, spellings, documents);
        meter_of(searcher.reader).spend(entry.options.iter().map(|option| room_for(&option.word)).sum())?;
        Ok(entry)
    }

    /// The spellings are in alphabetical order.
    fn choose(&self, word: &str, spellings: Vec<Spelling>, documents: u64) -> Vec<Suggestion> {
        let of_documents = |amount: f32| if amount >= 1.0 { amount } else { amount * documents as f32 };
        let own = spellings.iter().find(|spelling| spelling.edits == 0).map_or(0, |spelling| spelling.holders);
        if (self.mode == Mode::Missing && own > 0) || own > of_documents(self.max_term_freq).ceil() as u64 {
            return Vec::new();
        }
        // Lucene wants more than a given number, but is content with a given share.
        let too_few = (of_documents(self.min_doc_freq) as u64).saturating_sub(u64::from(self.min_doc_freq < 1.0));
        let too_few = if self.mode == Mode::Popular { too_few.max(own) } else { too_few };
        let score = |spelling: &Spelling| {
            1.0 - spelling.edits as f32 / spelling.word.chars().count().min(word.chars().count()) as f32
        };
        let mut candidates: Vec<&Spelling> = spellings.iter().collect();
        candidates.retain(|it| it.edits > 0 && it.holders > too_few && score(it) >= self.accuracy);
        candidates.sort_by(|a, b| score(b).total_cmp(&score(a)));

        // It looks two edits away only if one gives too little, and then never changes the first letter.
        let mut inspected: Vec<_> = candidates.iter().filter(|it| it.edits == 1).take(self.inspections).collect();
        if inspected.len() < self.inspections {
            let alike = candidates.iter().filter(|it| it.word.chars().next() == word.chars().next());
            inspected.extend(alike.take(self.inspections).filter(|it| it.edits > 1));
        }
        let suggestion = |it: &&Spelling| Suggestion { word: it.word.clone(), score: score(it), frequency: it.holders };
        let mut suggestions: Vec<Suggestion> = inspected.into_iter().map(suggestion).collect();
        suggestions.sort_by(|a, b| self.compare(a, b));
        suggestions.truncate(self.size);
        suggestions
    }

    /// `Less` if `a` is the better.
    fn compare(&self, a: &Suggestion, b: &Suggestion) -> Ordering {
        let by_score = b.score.total_cmp(&a.score);
        let by_frequency = b.frequency.cmp(&a.frequency);
        let order = if self.is_by_frequency { by_frequency.then(by_score) } else { by_score.then(by_frequency) };
        order.then_with(|| a.word.cmp(&b.word))
    }
}

/// The groups know it without reading a posting.
async fn count_documents(searcher: &Searcher<'_>) -> Result<u64> {
    let search = Search {
        query: Query::All,
        sort: vec![sort::NEWEST_FIRST],
        after: None,
        from: 0,
        size: 0,
        count_up_to: i64::MAX as u64,
        aggregations: Vec::new(),
    };
    let (Total::Exactly(count) | Total::MoreThan(count)) = searcher.search(&search).await?.total;
    Ok(count)
}

fn room_for(word: &str) -> usize {
    ENTRY_BYTES + word.len() + escaped_len(word)
}

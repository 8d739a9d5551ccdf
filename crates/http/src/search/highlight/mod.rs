//! `highlight`: the parts of a hit's text that the query matched, found by analyzing the text again.

mod fragments;

use crate::failure::{Failure, Result};
use crate::in_proportion_to;
use crate::json::{self, Object};
use crate::meter::Meter;
use epochal_gateway::{Reader, Speller, occurrences};
use epochal_model::{Document, Field, FieldId, FieldKind, Query, Reading, Schema, SourceFilter};
use epochal_source::{Analyzer, texts};
use fragments::{Mark, Style, Text};
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

const MAX_PATTERNS: usize = 64;
/// A word of a text as it is read, marked and ranked, or a whole value with no words.
const WORD_BYTES: usize = 192;
/// A byte of a text, with the breaks between words and sentences that may follow it.
const TEXT_EXPANSION: usize = 12;
/// A field's style and its place in the highlighter.
const FIELD_BYTES: usize = 1024;
/// So many words are read, or compared with a part of the query, between two looks at the meter.
const WORDS_AT_A_STRETCH: usize = 1024;
/// Work is counted in bytes scanned. Analyzing a text is like scanning it so many times.
const ANALYSIS_COST: usize = 20;
const WORK_IN_A_MILLISECOND: usize = 512 << 10;
const MILLISECONDS_AT_A_STRETCH: usize = 2;

pub struct Highlighter<'a> {
    schema: &'a Schema,
    /// Each field with its style, and the parts of the query that are looked for in it.
    fields: BTreeMap<FieldId, (Style, Vec<&'a Query>)>,
    /// The work for each byte of a source.
    cost: usize,
}

impl<'a> Highlighter<'a> {
    pub fn parse(schema: &'a Schema, query: &'a Query, options: Json, meter: Meter) -> Result<Highlighter<'a>> {
        let mut options = Object::new("highlight", options)?;
        let mut patterns = Vec::new();
        for fields in options.take("fields").map(json::one_or_many).unwrap_or_default() {
            patterns.extend(json::members("fields", fields)?);
        }
        if patterns.len() > MAX_PATTERNS {
            return Err(Failure::illegal(format!("[highlight] is limited to {MAX_PATTERNS} names of fields")));
        }
        let (usual, mut leaves, mut fields) = (Style::default().with(options)?, Vec::new(), BTreeMap::new());
        find_leaves(query, &mut leaves);
        leaves.retain(|&(field, _)| schema.field(field).kind != FieldKind::Boolean);
        for (pattern, options) in patterns {
            let style = usual.clone().with(Object::new("highlight", options)?)?;
            let is_meant = |field: &Field| match pattern.split_once('*') {
                Some((head, tail)) => field.name.strip_prefix(head).is_some_and(|rest| rest.ends_with(tail)),
                None => field.name == pattern,
            };
            if pattern.matches('*').count() > 1 {
                return Err(Failure::illegal(format!("[highlight] supports one [*] in a name, not [{pattern}]")));
            }
            let has_words = |field: &Field| matches!(field.kind, FieldKind::Text | FieldKind::Keyword);
            for (id, _) in schema.iter().filter(|(_, field)| is_meant(field) && has_words(field)) {
                meter.spend(FIELD_BYTES + size_of_val(&leaves[..]))?;
                let leaves = leaves.iter().filter(|(field, _)| *field == id || !style.needs_own_field);
                fields.insert(id, (style.clone(), leaves.map(|&(_, leaf)| leaf).collect()));
            }
        }
        let of_field = |(_, leaves): &(Style, Vec<&Query>)| 1 + leaves.iter().map(|leaf| cost_of(leaf)).sum::<usize>();
        let cost = ANALYSIS_COST + fields.values().map(of_field).sum::<usize>();
        Ok(Highlighter { schema, fields, cost })
    }

    /// What it needs of a source.
    pub fn source(&self) -> SourceFilter {
        let includes: Vec<String> = self.fields.keys().map(|&id| self.schema.field(id).path.clone()).collect();
        // A star in a field's name would be taken for a pattern, and many of those are slow to match.
        if includes.iter().any(|path| path.contains('*')) {
            return SourceFilter::All;
        }
        SourceFilter::Paths { includes, excludes: Vec::new() }
    }

    /// The highlights of each document.
    pub async fn apply_to_all(&self, reader: &Reader, documents: &[Document]) -> Result<Vec<Map<String, Json>>> {
        let mut highlights = Vec::with_capacity(documents.len());
        let mut work_done = 0;
        for document in documents {
            let source = document.source.as_deref().unwrap_or_default();
            let work = source.len().saturating_mul(self.cost);
            highlights.push(in_proportion_to(work, || self.apply(source, Meter::of(reader)))?);
            work_done += work;
            if work_done > MILLISECONDS_AT_A_STRETCH * WORK_IN_A_MILLISECOND {
                let millis = std::mem::take(&mut work_done) / WORK_IN_A_MILLISECOND;
                reader.give_way(millis.try_into().unwrap_or(u32::MAX)).await?;
            }
        }
        Ok(highlights)
    }

    /// The fragments of each field that has any.
    fn apply(&self, source: &[u8], meter: Meter) -> Result<Map<String, Json>> {
        let mut highlights = Map::new();
        for (&id, (style, leaves)) in self.fields.iter().filter(|(_, (_, leaves))| !leaves.is_empty()) {
            let field = self.schema.field(id);
            let scratch = meter.account.part();
            let mut values = Ok(Vec::new());
            texts(self.schema, source, id, |text| {
                let Ok(so_far) = &mut values else { return };
                match self.marks(field, leaves, text, meter.on(&scratch)) {
                    Ok(marks) => so_far.push(Text { marks, text: text.to_owned() }),
                    Err(refusal) => values = Err(refusal),
                }
            })?;
            let fragments = style.fragments(&values?, field.kind == FieldKind::Keyword, meter)?;
            if !fragments.is_empty() {
                meter.account.charge(2 * (WORD_BYTES + field.name.len()))?;
                highlights.insert(field.name.clone(), fragments.into());
            }
        }
        Ok(highlights)
    }

    fn marks(&self, field: &Field, leaves: &[&Query], text: &str, meter: Meter) -> Result<Vec<Mark>> {
        let (words, spans) = self.read(field, text, meter)?;
        let mut is_marked = vec![false; words.len()];
        for leaf in leaves {
            for start in (0..words.len()).step_by(WORDS_AT_A_STRETCH) {
                meter.check_time()?;
                mark(leaf, &words[start..], &mut is_marked[start..], meter)?;
            }
        }
        let marked = words.into_iter().zip(spans).zip(is_marked).filter(|&(_, is_marked)| is_marked);
        Ok(marked.filter_map(|((word, span), _)| Some(Mark { word: word?, span })).collect())
    }

    /// The words of a text, and where each is.
    fn read(&self, field: &Field, text: &str, meter: Meter) -> Result<(Reading, Vec<Range<usize>>)> {
        meter.spend(WORD_BYTES + TEXT_EXPANSION * text.len())?;
        if field.kind == FieldKind::Keyword {
            return Ok((vec![Some(text.to_owned())], Vec::from_iter(std::iter::once(0..text.len()))));
        }
        let (mut words, mut spans) = (Reading::new(), Vec::new());
        let mut paid = Ok(0);
        Analyzer::of_documents(self.schema, field).tokens(text, |token| {
            let position = token.position as usize;
            if let Ok(before) = paid
                && position >= before + WORDS_AT_A_STRETCH
            {
                paid = meter.spend((position - before) * WORD_BYTES).map(|()| position);
            }
            if paid.is_ok() {
                words.resize(position, None);
                words.push(Some(token.word.to_owned()));
                spans.resize(words.len(), token.span);
            }
        });
        meter.account.charge(words.len().saturating_sub(paid?) * WORD_BYTES)?;
        Ok((words, spans))
    }
}

/// Marks what a part of the query matches among the first [`WORDS_AT_A_STRETCH`] words. A phrase may end beyond them.
fn mark(leaf: &Query, words: &[Option<String>], is_marked: &mut [bool], meter: Meter) -> Result<()> {
    let mut mark = |places: Range<usize>, is_wanted: &mut dyn FnMut(&String) -> bool| {
        for at in places.start..places.end.min(words.len()) {
            is_marked[at] |= words[at].as_ref().is_some_and(&mut *is_wanted);
        }
    };
    let stretch = 0..WORDS_AT_A_STRETCH;
    match leaf {
        Query::Term(_, wanted) => mark(stretch, &mut |word| word == wanted),
        // Compiling has sorted them.
        Query::Terms(_, wanted) => mark(stretch, &mut |word| wanted.binary_search(word).is_ok()),
        Query::Synonyms(_, wanted) => mark(stretch, &mut |word| wanted.contains(word)),
        Query::TermRange(_, from, to) => mark(stretch, &mut |word| (from.as_ref(), to.as_ref()).contains(&word)),
        Query::Fuzzy(fuzzy) => {
            let fixed = String::from_iter(fuzzy.word.chars().take(fuzzy.fixed));
            let mut speller = Speller::new(fuzzy);
            mark(stretch, &mut |word| word.starts_with(&fixed) && speller.edits(word).is_some());
        }
        Query::Phrase(_, stretches) => {
            let mut has = |word: &String| stretches.iter().flatten().flatten().flatten().any(|other| other == word);
            for run in occurrences(stretches, words, stretch) {
                meter.check_time()?;
                mark(run, &mut has);
            }
        }
        _ => {}
    }
    Ok(())
}

/// About how many scans of a text it is worth to look for this in it.
fn cost_of(leaf: &Query) -> usize {
    match leaf {
        Query::Phrase(_, stretches) => 8 * stretches.len(),
        Query::Fuzzy(_) => 32,
        Query::Terms(..) => 8,
        Query::Synonyms(_, words) => words.len(),
        _ => 1,
    }
}

/// The parts of a query that ask for words, other than to exclude them.
fn find_leaves<'a>(query: &'a Query, out: &mut Vec<(FieldId, &'a Query)>) {
    match query {
        Query::Term(field, _)
        | Query::Terms(field, _)
        | Query::TermRange(field, ..)
        | Query::Synonyms(field, _)
        | Query::Phrase(field, _) => out.push((*field, query)),
        Query::Fuzzy(fuzzy) => out.push((fuzzy.field, query)),
        Query::Constant(inner) | Query::Boost(inner, _) | Query::Scaled(inner, _) => find_leaves(inner, out),
        Query::Best(options, _) => options.iter().for_each(|option| find_leaves(option, out)),
        Query::Bool(clauses) => {
            clauses.must.iter().chain(&clauses.filter).chain(&clauses.should).for_each(|it| find_leaves(it, out));
        }
        _ => {}
    }
}

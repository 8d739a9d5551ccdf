//! `highlight`: the parts of a hit's text that the query matched, found by analyzing the text again.

mod fragments;

use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_gateway::{Reader, Speller, Visible, filled_places, occurrences, windows};
use epochal_model::{Field, FieldId, FieldKind, LoosePhrase, Query, Schema, SourceFilter};
use epochal_source::{Analyzer, normalized, texts};
use fragments::{Highlight, Style, Text};
use serde_json::{Map, Value as Json};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};

const MAX_PATTERNS: usize = 64;
/// More of the patterns that cut a source are slower to match than the whole source is to send.
const MAX_BYTES_OF_PATTERNS: usize = 1024;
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
        let usual = Style::default().with(options)?;
        let mut leaves = Vec::new();
        let mut fields = BTreeMap::new();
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
            let has_words = |field: &Field| {
                matches!(field.kind, FieldKind::Text | FieldKind::Keyword) && !field.is_of_word_prefixes()
            };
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
        let paths = self.fields.keys().flat_map(|&id| self.schema.paths_into(self.schema.field(id)));
        let includes = Vec::from_iter(BTreeSet::from_iter(paths));
        if includes.iter().filter(|path| path.contains('*')).map(String::len).sum::<usize>() > MAX_BYTES_OF_PATTERNS {
            return SourceFilter::All;
        }
        SourceFilter::Paths { includes, excludes: Vec::new() }
    }

    /// The highlights of each document.
    pub async fn apply_to_all(&self, reader: &Reader, documents: &[Visible]) -> Result<Vec<Map<String, Json>>> {
        let mut highlights = Vec::with_capacity(documents.len());
        let mut work_done = 0;
        for document in documents {
            let work = document.indexed().len().saturating_mul(self.cost);
            let meter = meter_of(reader);
            highlights.push(meter.in_turn(work, || self.apply(document, meter))??);
            work_done += work;
            if work_done > MILLISECONDS_AT_A_STRETCH * WORK_IN_A_MILLISECOND {
                let millis = std::mem::take(&mut work_done) / WORK_IN_A_MILLISECOND;
                reader.give_way(millis.try_into().unwrap_or(u32::MAX)).await?;
            }
        }
        Ok(highlights)
    }

    /// The fragments of each field that has any.
    fn apply(&self, document: &Visible, meter: Meter) -> Result<Map<String, Json>> {
        let mut highlights = Map::new();
        for (&id, (style, leaves)) in
            self.fields.iter().filter(|(_, (style, leaves))| !leaves.is_empty() || style.no_match_size > 0)
        {
            let field = self.schema.field(id);
            let scratch = meter.account.part();
            let mut values = Ok(Vec::new());
            texts(self.schema, self.schema.extent(), document.text_of(field), id, |text| {
                let Ok(so_far) = &mut values else { return };
                match self.highlights(field, leaves, text, meter.on(&scratch)) {
                    // A keyword is shown as it is indexed, which is after its normalizer.
                    Ok(mut highlights) if field.kind == FieldKind::Keyword && !highlights.is_empty() => {
                        let text = highlights[0].word.clone();
                        highlights[0].span = 0..text.len();
                        so_far.extend((!text.is_empty()).then_some(Text { highlights, text }));
                    }
                    Ok(highlights) => so_far.push(Text { highlights, text: text.to_owned() }),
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

    fn highlights(&self, field: &Field, leaves: &[&Query], text: &str, meter: Meter) -> Result<Vec<Highlight>> {
        let words = self.read(field, text, meter)?;
        let mut is_marked = vec![false; words.len()];
        for leaf in leaves {
            for start in (0..words.len()).step_by(WORDS_AT_A_STRETCH) {
                meter.check_time()?;
                mark(leaf, &words, start..words.len().min(start + WORDS_AT_A_STRETCH), &mut is_marked, meter)?;
            }
        }
        let marked = words.into_iter().zip(is_marked).filter(|(word, is_marked)| *is_marked && !word.span.is_empty());
        let mut highlights = Vec::from_iter(marked.map(|(Word { word, span, .. }, _)| Highlight { word, span }));
        // N-grams and shingles overlap, and tags must not.
        highlights.sort_by_key(|highlight| highlight.span.start);
        highlights.dedup_by(|next, highlight| {
            let overlaps = next.span.start < highlight.span.end;
            if overlaps {
                highlight.span.end = highlight.span.end.max(next.span.end);
            }
            overlaps
        });
        Ok(highlights)
    }

    /// The words of a text, by position, and alphabetically within one.
    fn read(&self, field: &Field, text: &str, meter: Meter) -> Result<Vec<Word>> {
        meter.spend(WORD_BYTES + TEXT_EXPANSION * text.len())?;
        if field.kind == FieldKind::Keyword {
            // A value that is too long to normalize was not found by any query.
            let word = normalized(self.schema, field, text).ok();
            meter.spend(word.as_ref().map_or(0, |word| word.len()))?;
            return Ok(Vec::from_iter(word.map(|word| Word { position: 0, word: word.into(), span: 0..text.len() })));
        }
        let mut words = Vec::new();
        let mut unpaid = Ok(0);
        Analyzer::of_documents(self.schema, field).tokens(text, |token| {
            let Ok(bytes) = unpaid else { return };
            words.push(Word { position: token.position as usize, word: token.word.to_owned(), span: token.span });
            unpaid = match bytes + WORD_BYTES + token.word.len() {
                bytes if bytes < WORDS_AT_A_STRETCH * WORD_BYTES => Ok(bytes),
                bytes => meter.spend(bytes).map(|()| 0),
            };
        });
        meter.account.charge(unpaid?)?;
        words.sort_by(|a, b| a.key().cmp(&b.key()));
        Ok(words)
    }
}

struct Word {
    position: usize,
    word: String,
    span: Range<usize>,
}

impl Word {
    fn key(&self) -> (usize, &str) {
        (self.position, &self.word)
    }
}

/// Marks what a part of the query matches in a stretch of the words. A phrase may end beyond it.
fn mark(leaf: &Query, words: &[Word], stretch: Range<usize>, is_marked: &mut [bool], meter: Meter) -> Result<()> {
    let mut mark = |places: Range<usize>, is_wanted: &mut dyn FnMut(&String) -> bool| {
        for at in places {
            is_marked[at] |= is_wanted(&words[at].word);
        }
    };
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
        Query::Wildcard(wildcard) => {
            let fits = wildcard.matcher();
            mark(stretch, &mut |word| fits(word));
        }
        Query::Blended(wanted, _) => mark(stretch, &mut |word| wanted.iter().any(|(_, other, _)| other == word)),
        Query::LoosePhrase(phrase) => {
            for span in loose_occurrences(phrase, words, stretch) {
                mark(span, &mut |word| places_of(phrase, word) != 0);
            }
        }
        Query::PhrasePrefix(phrase) => {
            let near = || words[stretch.start..].iter().take(2 * WORDS_AT_A_STRETCH).map(|it| &it.word);
            let begun = |prefix: &String| BTreeSet::from_iter(near().filter(|word| word.starts_with(prefix)));
            let completions = phrase.endings().map(|(_, prefix)| begun(prefix).into_iter().cloned().collect());
            if let Some(stretches) = phrase.finished(completions) {
                self::mark(&Query::Phrase(phrase.field, stretches), words, stretch, is_marked, meter)?;
            }
        }
        Query::Phrase(_, stretches) => {
            let mut has = |word: &String| stretches.iter().flatten().flatten().flatten().any(|other| other == word);
            let is_at =
                |position, word: &String| words.binary_search_by_key(&(position, word.as_str()), Word::key).is_ok();
            let first_at = |position| words.partition_point(|word| word.position < position);
            let starts = words[stretch.start].position..words[stretch.end - 1].position + 1;
            for run in occurrences(stretches, &[], is_at, starts) {
                meter.check_time()?;
                mark(first_at(run.start)..first_at(run.end), &mut has);
            }
        }
        _ => {}
    }
    Ok(())
}

/// The places in a phrase that a word can fill, as bits.
fn places_of(LoosePhrase { places, completions, .. }: &LoosePhrase, word: &str) -> u64 {
    let is_prefix = |place: usize| completions.is_some() && place + 1 == places.len();
    let can_fill = |&place: &usize| {
        places[place].iter().any(|wanted| if is_prefix(place) { word.starts_with(wanted) } else { word == wanted })
    };
    (0..places.len()).filter(can_fill).map(|place| 1 << place).sum()
}

/// The runs of words that hold the phrase, in a stretch and the next. They do not overlap.
fn loose_occurrences(phrase: &LoosePhrase, words: &[Word], stretch: Range<usize>) -> Vec<Range<usize>> {
    if phrase.places.len() == 1 {
        return vec![stretch];
    }
    let origin = words[stretch.start].position;
    let near = words[stretch.start..].iter().take(2 * WORDS_AT_A_STRETCH);
    let mut text = Vec::new();
    for word in near {
        text.resize(word.position - origin + 1, 0);
        text[word.position - origin] |= places_of(phrase, &word.word);
    }
    let first_at = |position: usize| words.partition_point(|word| word.position < origin + position);
    // A word that the unfinished one begins has something in common with that.
    let prefixes = phrase.completions.and(phrase.places.last()).map_or(&[][..], Vec::as_slice);
    let linked = phrase
        .places
        .iter()
        .map(|words| words.iter().map(|word| prefixes.iter().find(|prefix| word.starts_with(*prefix)).unwrap_or(word)));
    let filled = filled_places(linked, true);
    let mut runs: Vec<Range<usize>> = Vec::new();
    for window in windows(&text, &filled).filter(|window| window.moves <= phrase.slop as usize) {
        let end_of_last = runs.last().map_or(0, |run| run.end);
        runs.push(first_at(window.span.start).max(end_of_last)..first_at(window.span.end).max(end_of_last));
    }
    runs
}

/// About how many scans of a text it is worth to look for this in it.
fn cost_of(leaf: &Query) -> usize {
    match leaf {
        Query::Phrase(_, stretches) => 8 * stretches.len(),
        Query::LoosePhrase(loose) => 16 * loose.places.iter().map(Vec::len).sum::<usize>(),
        Query::PhrasePrefix(phrase) => 16 * phrase.stretches.iter().map(Vec::len).sum::<usize>(),
        Query::Blended(words, _) => words.len(),
        Query::Fuzzy(_) | Query::Wildcard(_) => 32,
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
        Query::Wildcard(wildcard) => out.push((wildcard.field, query)),
        Query::LoosePhrase(loose) => out.push((loose.field, query)),
        Query::Blended(words, _) => out.extend(words.chunk_by(|a, b| a.0 == b.0).map(|alike| (alike[0].0, query))),
        Query::PhrasePrefix(phrase) => out.push((phrase.field, query)),
        Query::Delegated(both) => [&both.asked, &both.run].into_iter().for_each(|it| find_leaves(it, out)),
        Query::Constant(inner) | Query::Boost(inner, _) => find_leaves(inner, out),
        Query::Nested(nested) => find_leaves(&nested.query, out),
        Query::FunctionScore(scored) => find_leaves(&scored.query, out),
        Query::Best(options, _) => options.iter().for_each(|option| find_leaves(option, out)),
        Query::Bool(clauses) => {
            clauses.must.iter().chain(&clauses.filter).chain(&clauses.should).for_each(|it| find_leaves(it, out));
        }
        _ => {}
    }
}

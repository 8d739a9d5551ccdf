//! `highlight`: the parts of a hit's text that the query matched, found by analyzing the text again.

mod fragments;

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_gateway::{Speller, occurrences};
use epochal_model::{Field, FieldId, FieldKind, Query, Reading, Schema, SourceFilter};
use epochal_source::{Analyzer, texts};
use fragments::{Mark, Style, Text};
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

const MAX_PATTERNS: usize = 64;

pub struct Highlighter<'a> {
    schema: &'a Schema,
    /// Each field with its style, and the parts of the query that are looked for in it.
    fields: BTreeMap<FieldId, (Style, Vec<&'a Query>)>,
}

impl<'a> Highlighter<'a> {
    pub fn parse(schema: &'a Schema, query: &'a Query, options: Json) -> Result<Highlighter<'a>> {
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
                let leaves = leaves.iter().filter(|(field, _)| *field == id || !style.needs_own_field);
                fields.insert(id, (style.clone(), leaves.map(|&(_, leaf)| leaf).collect()));
            }
        }
        Ok(Highlighter { schema, fields })
    }

    /// What it needs of a source.
    pub fn source(&self) -> SourceFilter {
        let includes = self.fields.keys().map(|&id| self.schema.field(id).path.clone()).collect();
        SourceFilter::Paths { includes, excludes: Vec::new() }
    }

    /// The fragments of each field that has any.
    pub fn apply(&self, source: &[u8]) -> Result<Map<String, Json>> {
        let mut highlights = Map::new();
        for (&id, (style, leaves)) in self.fields.iter().filter(|(_, (_, leaves))| !leaves.is_empty()) {
            let (field, mut values) = (self.schema.field(id), Vec::new());
            texts(self.schema, source, id, |text| {
                values.push(Text { marks: self.marks(field, leaves, text), text: text.to_owned() });
            })?;
            let fragments = style.fragments(&values, field.kind == FieldKind::Keyword);
            highlights.extend((!fragments.is_empty()).then(|| (field.name.clone(), fragments.into())));
        }
        Ok(highlights)
    }

    fn marks(&self, field: &Field, leaves: &[&Query], text: &str) -> Vec<Mark> {
        let (mut words, mut spans) = (Reading::new(), Vec::<Range<usize>>::new());
        if field.kind == FieldKind::Keyword {
            words.push(Some(text.to_owned()));
            spans.push(0..text.len());
        } else {
            Analyzer::of_documents(self.schema, field).tokens(text, |token| {
                words.resize(token.position as usize, None);
                words.push(Some(token.word.to_owned()));
                spans.resize(words.len(), token.span);
            });
        }
        let mut is_marked = vec![false; words.len()];
        for leaf in leaves {
            let mut mark = |places: Range<usize>, is_wanted: &mut dyn FnMut(&String) -> bool| {
                places.for_each(|at| {
                    is_marked[at] |= words.get(at).and_then(Option::as_ref).is_some_and(&mut *is_wanted)
                });
            };
            let all = 0..words.len();
            match leaf {
                Query::Term(_, wanted) => mark(all, &mut |word| word == wanted),
                Query::Terms(_, wanted) | Query::Synonyms(_, wanted) => mark(all, &mut |word| wanted.contains(word)),
                Query::TermRange(_, from, to) => mark(all, &mut |word| (from.as_ref(), to.as_ref()).contains(&word)),
                Query::Fuzzy(fuzzy) => {
                    let (fixed, mut speller) =
                        (String::from_iter(fuzzy.word.chars().take(fuzzy.fixed)), Speller::new(fuzzy));
                    mark(all, &mut |word| word.starts_with(&fixed) && speller.edits(word).is_some());
                }
                Query::Phrase(_, stretches) => occurrences(stretches, &words).for_each(|run| {
                    let has = |word: &String| stretches.iter().flatten().flatten().flatten().any(|other| other == word);
                    mark(run.start..run.end.min(words.len()), &mut |word| has(word));
                }),
                _ => {}
            }
        }
        let marked = words.into_iter().zip(spans).zip(is_marked).filter(|&(_, is_marked)| is_marked);
        marked.filter_map(|((word, span), _)| Some(Mark { word: word?, span })).collect()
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

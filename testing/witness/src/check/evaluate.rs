//! Queries by brute force, with Lucene's scores.

use serde_json::Value;

use super::collection::Live;
use super::elements;

const K1: f64 = 1.2;
const B: f64 = 0.75;

/// For each document, its score if it matches.
type Scores = Vec<Option<f64>>;

pub fn evaluate(query: &Value, docs: &[Live]) -> Scores {
    let (kind, body) = only_entry(query);
    let constant = |matches: &dyn Fn(&Live) -> bool| docs.iter().map(|doc| matches(doc).then_some(1.0)).collect();
    let any_value = |field, accept: &dyn Fn(&Value) -> bool| constant(&|doc| values(doc, field).iter().any(accept));
    match kind {
        "match_all" => constant(&|_| true),
        "ids" => constant(&|doc| elements(&body["values"]).iter().any(|id| id == doc.id)),
        "exists" => any_value(body["field"].as_str().unwrap_or_default(), &|_| true),
        "bool" => boolean(body, docs),
        "constant_score" => evaluate(&body["filter"], docs).iter().map(|s| s.and(body["boost"].as_f64())).collect(),
        _ => match (kind, only_entry(body)) {
            ("match", (field, options)) => text_match(field, options, docs),
            ("term", (field, Value::Bool(wanted))) => boolean_match(field, *wanted, docs),
            // Even on a keyword, OpenSearch 3 scores this 1 unless the mapping has `use_similarity`.
            ("term", (field, term)) => any_value(field, &|value| value == term),
            ("terms", (field, terms)) => any_value(field, &|value| elements(terms).contains(value)),
            ("range", (field, bounds)) => any_value(field, &|value| within(value, bounds)),
            _ => panic!("the clients send no such query: {query}"),
        },
    }
}

pub fn only_entry(object: &Value) -> (&str, &Value) {
    let (name, value) = object.as_object().and_then(|object| object.iter().next()).expect("an object with one entry");
    (name, value)
}

pub fn values<'a>(doc: &Live<'a>, field: &str) -> &'a [Value] {
    match &doc.source[field] {
        Value::Null => &[],
        Value::Array(values) => values,
        value => std::slice::from_ref(value),
    }
}

pub fn distinct_keywords<'a>(doc: &Live<'a>, field: &str) -> Vec<&'a str> {
    let mut keywords: Vec<_> = values(doc, field).iter().filter_map(Value::as_str).collect();
    keywords.sort_unstable();
    keywords.dedup();
    keywords
}

fn within(value: &Value, bounds: &Value) -> bool {
    bounds.as_object().into_iter().flatten().all(|(relation, bound)| match relation.as_str() {
        "gt" => value.as_f64() > bound.as_f64(),
        "gte" => value.as_f64() >= bound.as_f64(),
        "lt" => value.as_f64() < bound.as_f64(),
        _ => value.as_f64() <= bound.as_f64(),
    })
}

fn boolean(clauses: &Value, docs: &[Live]) -> Scores {
    let [must, filter, should, must_not] = ["must", "filter", "should", "must_not"]
        .map(|occur| elements(&clauses[occur]).iter().map(|clause| evaluate(clause, docs)).collect::<Vec<_>>());
    let only_optional = must.is_empty() && filter.is_empty() && !should.is_empty();
    let needed = clauses["minimum_should_match"].as_u64().unwrap_or(only_optional.into()) as usize;
    let score = |doc| {
        let matches = matching(&must, doc).count() == must.len()
            && matching(&filter, doc).count() == filter.len()
            && matching(&should, doc).count() >= needed
            && matching(&must_not, doc).count() == 0;
        matches.then(|| matching(&must, doc).chain(matching(&should, doc)).sum())
    };
    (0..docs.len()).map(score).collect()
}

/// One document's scores in those of the clauses that it matches.
fn matching(clauses: &[Scores], doc: usize) -> impl Iterator<Item = f64> {
    clauses.iter().filter_map(move |scores| scores[doc])
}

/// The clients write only lower-case words with single spaces, so splitting is all the analysis there is.
fn text_match(field: &str, options: &Value, docs: &[Live]) -> Scores {
    fn words(text: &Value) -> Vec<&str> {
        text.as_str().unwrap_or_default().split_ascii_whitespace().collect()
    }
    let fields: Vec<_> = docs.iter().map(|doc| words(&doc.source[field])).collect();
    let terms: Vec<_> = words(&options["query"]).iter().map(|term| bm25(term, &fields)).collect();
    let needed = if options["operator"] == "and" { terms.len() } else { 1 };
    (0..docs.len()).map(|doc| (matching(&terms, doc).count() >= needed).then(|| matching(&terms, doc).sum())).collect()
}

/// A boolean scores as a text of one word does.
fn boolean_match(field: &str, wanted: bool, docs: &[Live]) -> Scores {
    let word = |value: bool| if value { "true" } else { "false" };
    let fields: Vec<_> = docs.iter().map(|doc| Vec::from_iter(doc.source[field].as_bool().map(word))).collect();
    bm25(word(wanted), &fields)
}

fn bm25(term: &str, fields: &[Vec<&str>]) -> Scores {
    let with_field = fields.iter().filter(|tokens| !tokens.is_empty()).count() as f64;
    let with_term = fields.iter().filter(|tokens| tokens.contains(&term)).count() as f64;
    let mean_length = fields.iter().map(Vec::len).sum::<usize>() as f64 / with_field;
    let idf = (1.0 + (with_field - with_term + 0.5) / (with_term + 0.5)).ln();
    let score = |tokens: &Vec<&str>| {
        let frequency = tokens.iter().filter(|&&token| token == term).count() as f64;
        let norm = K1 * (1.0 - B + B * one_byte_length(tokens.len()) as f64 / mean_length);
        (frequency > 0.0).then(|| idf * frequency / (frequency + norm))
    };
    fields.iter().map(score).collect()
}

/// Lucene keeps lengths below 24 exactly, and four significant bits of anything beyond.
fn one_byte_length(length: usize) -> usize {
    let Some(excess) = length.checked_sub(24) else { return length };
    let dropped_bits = (usize::BITS - excess.leading_zeros()).saturating_sub(4);
    24 + (excess >> dropped_bits << dropped_bits)
}

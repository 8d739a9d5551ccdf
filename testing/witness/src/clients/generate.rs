//! Random documents and searches. The values are few, so that matches and ties are many.

use fastrand::Rng;
use serde_json::{Value, json};

pub const DOCUMENTS: usize = 360;
/// Half of all writes go to this many documents, so that they meet within one epoch.
const HOT_DOCUMENTS: usize = 6;
const WORDS: [&str; 16] = [
    "oak", "table", "chair", "old", "lamp", "red", "pine", "desk", "sofa", "brass", "rug", "tall", "bed", "mirror",
    "clock", "vase",
];

pub fn mappings() -> Value {
    json!({"mappings": {"dynamic": "strict", "properties": {
        "title": {"type": "text"}, "tags": {"type": "keyword"}, "category": {"type": "keyword"},
        "price": {"type": "integer"}, "weight": {"type": "double"}, "listed_at": {"type": "date"},
        "sold": {"type": "boolean"}, "rev": {"type": "long"}}}})
}

pub fn id(rng: &mut Rng) -> String {
    let among = if rng.bool() { HOT_DOCUMENTS } else { DOCUMENTS };
    format!("d{}", rng.usize(..among))
}

pub fn words(rng: &mut Rng, count: usize) -> String {
    // The lower of two draws makes some words common and others rare.
    let mut word = || WORDS[rng.usize(..WORDS.len()).min(rng.usize(..WORDS.len()))];
    (0..count).map(|_| word()).collect::<Vec<_>>().join(" ")
}

pub fn value(rng: &mut Rng, field: &str) -> Value {
    match field {
        "tags" => json!(format!("t{}", rng.u8(..8))),
        "category" => json!(format!("c{}", rng.u8(..6))),
        "price" => json!(rng.i32(-5..30) * 100),
        "weight" => json!(f64::from(rng.i8(-20..20)) / 4.0),
        "listed_at" => json!(1_700_000_000_000 + rng.u64(..50) * 3_600_000),
        _ => json!(rng.bool()),
    }
}

fn pick<'a>(rng: &mut Rng, choices: &[&'a str]) -> &'a str {
    choices[rng.usize(..choices.len())]
}

/// A document that has each field with the given chance. Its `rev` tells it from every other write.
pub fn document(rng: &mut Rng, chance: f64) -> Value {
    let mut doc = json!({"rev": rng.u64(..1 << 50)});
    if rng.f64() < chance {
        // Lucene rounds the lengths of long fields.
        let length = if rng.u8(..20) == 0 { rng.usize(30..90) } else { rng.usize(1..8) };
        doc["title"] = json!(words(rng, length));
    }
    if rng.f64() < chance {
        doc["tags"] = (0..rng.u8(..4)).map(|_| value(rng, "tags")).collect();
    }
    for field in ["category", "price", "weight", "listed_at", "sold"] {
        if rng.f64() < chance {
            doc[field] = value(rng, field);
        }
    }
    doc
}

pub fn query(rng: &mut Rng, depth: u8) -> Value {
    match rng.u8(..if depth == 0 { 9 } else { 16 }) {
        0..=2 => {
            let count = rng.usize(1..4);
            json!({"match": {"title": {"query": words(rng, count), "operator": pick(rng, &["and", "or"])}}})
        }
        3 => {
            let field = pick(rng, &["tags", "category", "price", "sold"]);
            json!({"term": {field: value(rng, field)}})
        }
        4 => {
            let field = pick(rng, &["tags", "category", "price"]);
            json!({"terms": {field: [value(rng, field), value(rng, field), value(rng, field)]}})
        }
        5 => {
            let field = pick(rng, &["price", "weight", "listed_at"]);
            let mut bounds = [value(rng, field), value(rng, field)];
            bounds.sort_by(|a, b| a.as_f64().partial_cmp(&b.as_f64()).expect("bounds are numbers"));
            json!({"range": {field: {pick(rng, &["gt", "gte"]): bounds[0], pick(rng, &["lt", "lte"]): bounds[1]}}})
        }
        6 => json!({"exists": {"field": pick(rng, &["title", "tags", "price", "sold"])}}),
        7 => json!({"ids": {"values": (0..8).map(|_| id(rng)).collect::<Vec<_>>()}}),
        8 => json!({"match_all": {}}),
        9 => json!({"constant_score": {"filter": query(rng, depth - 1), "boost": rng.u8(1..4)}}),
        _ => {
            let mut clauses = json!({});
            for _ in 0..rng.u8(1..5) {
                let occur = pick(rng, &["must", "filter", "should", "should", "must_not"]);
                let mut list = clauses[occur].as_array().cloned().unwrap_or_default();
                list.push(query(rng, depth - 1));
                clauses[occur] = json!(list);
            }
            if let Some(optional) = clauses["should"].as_array().map(Vec::len).filter(|_| rng.bool()) {
                clauses["minimum_should_match"] = json!(rng.usize(1..=optional));
            }
            json!({"bool": clauses})
        }
    }
}

/// Half of the searches come from a small stock, so that equal ones meet at one epoch on different replicas.
pub fn search(rng: &mut Rng) -> Value {
    let mut shape = if rng.bool() { Rng::with_seed(rng.u64(..12)) } else { rng.fork() };
    let shape = &mut shape;
    let mut search =
        json!({"query": query(shape, 2), "size": rng.u8(..12), "version": true, "seq_no_primary_term": true});
    let fields = ["price", "weight", "listed_at", "category", "tags"];
    let sort_key = |rng: &mut Rng, field: &str| json!({field: pick(rng, &["asc", "desc"])});
    match shape.u8(..6) {
        0 | 1 => {
            let field = pick(shape, &fields);
            search["sort"] = json!([sort_key(shape, field)]);
        }
        2 => search["sort"] = json!([sort_key(shape, "category"), sort_key(shape, "price")]),
        3 => {
            search["sort"] = json!([sort_key(shape, "price"), sort_key(shape, "rev")]);
            search["search_after"] = json!([value(shape, "price"), shape.u64(..1 << 50)]);
        }
        _ => {}
    }
    if search["search_after"].is_null() && rng.bool() {
        search["from"] = json!(rng.u8(..20));
    }
    if rng.bool() {
        search["track_total_hits"] = json!(rng.u8(1..100));
    }
    if rng.u8(..4) > 0 {
        search["_source"] = json!(["rev", "price"]);
    }
    if rng.u8(..3) == 0 {
        search["aggs"] = json!({"facet": {"terms": {"field": pick(rng, &["category", "tags"]), "size": rng.u8(1..9)}}});
    }
    search
}

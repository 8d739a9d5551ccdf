//! Searches of nested objects, and for suggestions.

use super::aggregations::inner_hits;
use super::dice::{Dice, list};
use super::index::Index;
use super::patterns::parameters;
use super::{Draft, JSON_ROOM, query};

const MAX_CLAUSES: usize = 480;
const MAX_LISTS: usize = 16;
const MAX_SUGGESTERS: usize = 16;
const MAX_SUGGESTED_WORDS: usize = 128;
const MAX_SUGGESTED_BYTES: usize = 4 << 10;

pub fn search(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("nested_queries", MAX_LISTS);
    let inner = of_variant(dice, index, MAX_CLAUSES / count);
    let mode = dice.pick(&["avg", "sum", "none"]);
    let options = dice.one_in(2).then(|| inner_hits(dice));
    let queries = list(count, |number| {
        let shown = options.as_ref().map(|options| format!(r#","inner_hits":{{"name":"i{number}",{options}}}"#));
        format!(
            r#"{{"nested":{{"path":"variants","score_mode":"{mode}","query":{inner}{}}}}}"#,
            shown.unwrap_or_default()
        )
    });
    let mut body = format!(r#""size":{},"query":{{"bool":{{"should":[{queries}]}}}}"#, dice.size("size", 10_000));
    if dice.one_in(3) {
        let keys = dice.size("sort_keys", 32);
        let filter = of_variant(dice, index, MAX_CLAUSES);
        let key = format!(r#"{{"variants.price":{{"mode":"avg","nested":{{"path":"variants","filter":{filter}}}}}}}"#);
        body += &format!(r#","sort":[{}]"#, list(keys.min(JSON_ROOM / 2 / key.len()), |_| key.clone()));
    }
    if dice.one_in(2) {
        body += &format!(r#","aggs":{}"#, aggregations(dice));
    }
    Draft::new("POST", format!("/{}/_search", index.name), parameters(dice, &[]), format!("{{{body}}}"))
}

/// A query of one variant, of about so many clauses at most. The `must_not` keeps postings from deciding it.
fn of_variant(dice: &mut Dice, index: &Index, max_clauses: usize) -> String {
    let count = dice.size("clauses", max_clauses);
    let leaf = loop {
        let leaf = query::leaf(dice, index, max_clauses / count, JSON_ROOM / 64 / count);
        if !leaf.starts_with(r#"{"ids""#) {
            break ["title", "tags", "price"]
                .iter()
                .fold(leaf, |leaf, field| leaf.replace(&format!(r#""{field}""#), &format!(r#""variants.{field}""#)));
        }
    };
    let clauses = list(count, |_| leaf.clone());
    let offer = r#"{"nested":{"path":"variants.offers","query":{"range":{"variants.offers.price":{"lt":0}}}}}"#;
    format!(r#"{{"bool":{{"must":{{"match_all":{{}}}},"should":[{clauses}],"must_not":{offer}}}}}"#)
}

fn aggregations(dice: &mut Dice) -> String {
    let count = dice.size("aggregations", 64);
    let (buckets, inner) = match dice.one_in(2) {
        true => (dice.size("outer_buckets", 500 / count), r#","aggs":{"listings":{"reverse_nested":{}}}"#),
        false => (dice.size("buckets", 65_000 / count), ""),
    };
    let field = dice.pick(&["tags", "price"]);
    let each = list(count, |number| {
        format!(r#""a{number}":{{"terms":{{"field":"variants.{field}","size":{buckets}}}{inner}}}"#)
    });
    format!(r#"{{"variants":{{"nested":{{"path":"variants"}},"aggs":{{{each}}}}}}}"#)
}

pub fn suggest(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("suggesters", MAX_SUGGESTERS);
    let words = dice.size("words", (MAX_SUGGESTED_WORDS / count).min(MAX_SUGGESTED_BYTES / index.word_bytes()));
    let text = index.text(dice.pick(&[0, 5000]), words);
    let field = dice.pick(&["title", "variants.title"]);
    let size = dice.size("suggestions", 1_000_000);
    let options = r#""suggest_mode":"always","prefix_length":0,"min_word_length":1,"accuracy":0,"max_term_freq":1e9"#;
    let each = list(count, |number| format!(r#""s{number}":{{"term":{{"field":"{field}","size":{size},{options}}}}}"#));
    let body = format!(r#"{{"suggest":{{"text":"{text}",{each}}}}}"#);
    Draft::new("POST", format!("/{}/_search", index.name), parameters(dice, &[]), body)
}

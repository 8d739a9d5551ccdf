//! Queries, and the other parts of a search's body.

use super::aggregations::{aggregations, collapse};
use super::dice::{Dice, joined, list};
use super::index::Index;
use super::patterns;

/// Half of the limit, since some leaves count for two.
const MAX_CLAUSES: usize = 480;
const MAX_DEPTH: usize = 25;
const MAX_WINDOW: usize = 10_000;
const MAX_QUERY_STRING: usize = 32_000;
const MAX_NAMED: usize = 128;
/// Of the 128, the rest are left to the queries that bury others.
const MAX_FUNCTIONS: usize = 100;

/// A search's body, of about `room` bytes at most.
pub fn search(dice: &mut Dice, index: &Index, room: usize) -> String {
    let size = dice.size("size", MAX_WINDOW);
    let mut body = format!(r#""size":{size},"query":{}"#, query(dice, index, room / 3));
    if dice.one_in(4) {
        body += &format!(r#","from":{}"#, dice.size("from", MAX_WINDOW).min(MAX_WINDOW - size));
    }
    if dice.one_in(2) {
        body += &format!(r#","_source":{}"#, patterns::source(dice, room / 3));
    }
    if dice.one_in(2) {
        body += &format!(r#","aggs":{}"#, aggregations(dice, index, room / 6));
    }
    if dice.one_in(6) {
        body += &format!(r#","collapse":{}"#, collapse(dice));
    }
    if dice.one_in(6) {
        let pattern = dice.pick(&[r#""*""#, r#""tags""#, r#""price""#]);
        let patterns = list(dice.size("field_patterns", 1024.min(room / 100)), |_| pattern.into());
        body += &format!(r#","{}":[{patterns}]"#, dice.pick(&["fields", "docvalue_fields", "stored_fields"]));
    }
    if dice.one_in(3) {
        body += &format!(r#","highlight":{}"#, highlight(dice));
    }
    if dice.one_in(4) {
        let key = dice.pick(&[
            r#"{"tags":"desc"}"#,
            r#"{"price":{"mode":"max"}}"#,
            r#"{"_geo_distance":{"place":[1,2],"mode":"avg"}}"#,
            r#""_score""#,
        ]);
        body += &format!(r#","sort":[{}]"#, list(dice.size("sort_keys", 32), |_| key.into()));
    }
    if dice.one_in(8) {
        body += &format!(r#","post_filter":{}"#, leaf(dice, index, 1, room / 8));
    }
    if dice.one_in(8) && !body.contains(r#""sort":"#) && !body.contains(r#""collapse":"#) {
        let rescorer = format!(
            r#"{{"window_size":{},"query":{{"rescore_query":{}}}}}"#,
            dice.size("rescore_window", MAX_WINDOW),
            leaf(dice, index, 8, room / 64)
        );
        body += &format!(r#","rescore":[{}]"#, list(dice.size("rescorers", 8), |_| rescorer.clone()));
    }
    if dice.one_in(8) {
        body += r#","explain":true"#;
    }
    body += dice.pick(&["", "", r#","profile":true"#, r#","track_total_hits":true,"track_scores":true"#]);
    format!("{{{body}}}")
}

/// A few kinds of leaf, repeated side by side and then buried.
pub fn query(dice: &mut Dice, index: &Index, room: usize) -> String {
    if dice.one_in(4) {
        return dice.pick(&[r#"{"match_all":{}}"#, r#"{"exists":{"field":"title"}}"#]).into();
    }
    let count = dice.size("clauses", MAX_CLAUSES.min(room / 100));
    let kinds = dice.pick(&[1, 1, 3, count]).min(count);
    let leaves: Vec<String> = (0..kinds).map(|_| leaf(dice, index, MAX_CLAUSES / count, room / count)).collect();
    let named = if dice.one_in(8) { dice.size("named", MAX_NAMED) } else { 0 };
    let clauses = list(count, |place| match &leaves[place % kinds] {
        leaf if place < named => format!(r#"{{"bool":{{"_name":"n{place}","must":{leaf}}}}}"#),
        leaf => leaf.clone(),
    });
    let common = format!(r#"{{"match":{{"title":"{}"}}}}"#, index.word(0));
    let mut query = match dice.below(6) {
        0 => format!(r#"{{"bool":{{"must":[{clauses}]}}}}"#),
        1 => format!(r#"{{"bool":{{"must_not":[{clauses}]}}}}"#),
        2 => format!(r#"{{"dis_max":{{"queries":[{clauses}],"tie_breaker":0.5}}}}"#),
        3 => format!(r#"{{"bool":{{"should":[{clauses}],"minimum_should_match":"50%"}}}}"#),
        _ => format!(r#"{{"bool":{{"should":[{common},{clauses}]}}}}"#),
    };
    let (before, after) = dice.pick(&[
        (r#"{"bool":{"must":"#, "}}"),
        (r#"{"bool":{"must_not":"#, "}}"),
        (r#"{"bool":{"should":[{"exists":{"field":"price"}},"#, "]}}"),
        (r#"{"constant_score":{"filter":"#, "}}"),
        (r#"{"function_score":{"field_value_factor":{"field":"price","missing":1},"query":"#, "}}"),
    ]);
    for _ in 1..dice.size("query_depth", MAX_DEPTH.min(room / 100)) {
        query = format!("{before}{query}{after}");
    }
    if dice.one_in(6) {
        let min_score = dice.pick(&["", r#","min_score":0.5"#]);
        query = format!(
            r#"{{"function_score":{{"query":{query},"functions":[{}]{min_score}}}}}"#,
            functions(dice, index, room / 8)
        );
    }
    query
}

fn functions(dice: &mut Dice, index: &Index, room: usize) -> String {
    let function = dice.pick(&[
        r#""weight":2"#,
        r#""field_value_factor":{"field":"price","modifier":"ln2p"}"#,
        r#""gauss":{"price":{"origin":5,"scale":9},"multi_value_mode":"avg"}"#,
        r#""exp":{"place":{"origin":[1,2],"scale":"9km"}}"#,
        r#""random_score":{"seed":1,"field":"tags"}"#,
    ]);
    let has_filters = dice.one_in(2);
    list(dice.size("functions", MAX_FUNCTIONS.min(room / 150).max(1)), |place| match has_filters {
        true => format!(r#"{{{function},"filter":{{"match":{{"title":"{}"}}}}}}"#, index.word(place)),
        false => format!("{{{function}}}"),
    })
}

/// One that counts for at most so many clauses.
pub fn leaf(dice: &mut Dice, index: &Index, clauses: usize, room: usize) -> String {
    let first = dice.pick(&[0, 0, 1, 5000]);
    let fit = room / index.word_bytes();
    let text = |dice: &mut Dice| index.text(first, dice.size("words", clauses.min(fit)));
    let field = dice.pick(&["title", "title", "tags", "attributes"]);
    match dice.below(18) {
        0 => format!(
            r#"{{"match":{{"title":{{"query":"{}","operator":"{}"}}}}}}"#,
            text(dice),
            dice.pick(&["and", "or"])
        ),
        1 => format!(r#"{{"match_phrase":{{"title":"{}"}}}}"#, text(dice)),
        2 => format!(r#"{{"match_bool_prefix":{{"title":"{} w"}}}}"#, text(dice)),
        3 => {
            let words = dice.size("fuzzy_words", clauses.min(fit).min(40));
            let expansions = dice.size("expansions", 4 * clauses / words);
            let query = index.text(first, words);
            format!(r#"{{"match":{{"title":{{"query":"{query}","fuzziness":2,"max_expansions":{expansions}}}}}}}"#)
        }
        4 => {
            let fields = dice.size("fields", clauses.min(room / 20));
            let query = index.text(first, dice.size("words", (clauses / fields).min(fit)));
            let fields = list(fields, |copy| format!(r#""title.c{copy}""#));
            let kind =
                dice.pick(&["best_fields", "most_fields", "cross_fields", "phrase", "phrase_prefix", "bool_prefix"]);
            format!(r#"{{"multi_match":{{"query":"{query}","fields":[{fields}],"type":"{kind}"}}}}"#)
        }
        5 => format!(r#"{{"prefix":{{"{field}":"{}"}}}}"#, dice.pick(&["", "w", "w1"])),
        6 | 7 => {
            let stranger = dice.pick(&["", "z"]);
            let terms =
                list(dice.size("terms", fit.min(65_536)), |n| format!(r#""{stranger}{}""#, index.word(first + n)));
            format!(r#"{{"terms":{{"{field}":[{terms}]}}}}"#)
        }
        8 => format!(
            r#"{{"ids":{{"values":[{}]}}}}"#,
            list(dice.size("ids", 65_536.min(room / 8)), |n| format!(r#""{n}""#))
        ),
        9 => {
            let kind = dice.pick(&["match", "match_phrase", "match_phrase_prefix", "match_bool_prefix"]);
            format!(r#"{{"{kind}":{{"title.cut":"{}"}}}}"#, text(dice))
        }
        10 => {
            let query = index.text(first, dice.size("words", clauses.min(fit).min(64)));
            let kind = dice.pick(&["match_phrase", "match_phrase_prefix"]);
            format!(r#"{{"{kind}":{{"title":{{"query":"{query}","slop":{}}}}}}}"#, dice.size("slop", 1_000_000))
        }
        11 | 12 => {
            let pattern = dice.pick(&["*?", "*1", "*x"]).repeat(dice.size("pattern_pieces", 63.min(room / 4)));
            let options = format!(r#""value":"{pattern}","case_insensitive":{}"#, dice.one_in(2));
            format!(r#"{{"wildcard":{{"{}":{{{options}}}}}}}"#, dice.pick(&["title", "tags"]))
        }
        15 => format!(r#"{{"regexp":{{"{field}":"{}"}}}}"#, patterns::regular_expression(dice, room)),
        16 => {
            let count = dice.size("terms", clauses.isqrt().min(fit));
            let terms = list(count, |place| format!(r#""{}""#, index.word(place)));
            format!(r#"{{"terms_set":{{"{field}":{{"terms":[{terms}],"minimum_should_match_field":"price"}}}}}}"#)
        }
        13 | 14 => query_string(dice, index, clauses, room),
        _ if dice.one_in(3) => r#"{"geo_distance":{"distance":"9000km","place":[-100,40]}}"#.into(),
        _ => format!(r#"{{"range":{{"{}":{{"gte":"0"}}}}}}"#, dice.pick(&["price", "tags", "attributes"])),
    }
}

/// Both kinds, with words that repeat for each field, and brackets.
fn query_string(dice: &mut Dice, index: &Index, clauses: usize, room: usize) -> String {
    let suffix = dice.pick(&["", "*", "~2", "?1*"]);
    let fit = room.min(MAX_QUERY_STRING) / (index.word_bytes() + 10);
    let is_phrase = dice.one_in(4);
    let operand = |place| match is_phrase {
        true => format!(r#"\"{}\"~9"#, index.text(place, 2)),
        false => index.word(place) + suffix,
    };
    let text = joined(dice.size("operands", clauses.min(fit / 2)), dice.pick(&[" ", " AND ", " | ", " -"]), operand);
    let max_depth = dice.pick(&[5, 25, 5000]);
    let depth = dice.size("brackets", (room / 4).min(max_depth)) - 1;
    format!(
        r#"{{"{}":{{"query":"{}{text}{}","fields":["{}"]}}}}"#,
        dice.pick(&["query_string", "simple_query_string"]),
        "(".repeat(depth),
        ")".repeat(depth),
        dice.pick(&["title", "title", "title.cut", "title*", "*"]),
    )
}

pub fn highlight(dice: &mut Dice) -> String {
    let tag = dice.pick(&["b", r"\u0001"]).repeat(dice.size("tag_bytes", 256));
    let fields = dice.pick(&["title", "*", "title*"]);
    let fragments = dice.size("fragments", 1_000_000) - 1;
    let fragment_size = dice.size("fragment_size", 1_000_000);
    let encoder = dice.pick(&["default", "html"]);
    let must_match = dice.one_in(2);
    format!(
        r#"{{"fields":{{"{fields}":{{}}}},"pre_tags":["{tag}"],"post_tags":["{tag}"],"number_of_fragments":{fragments},"fragment_size":{fragment_size},"encoder":"{encoder}","require_field_match":{must_match}}}"#
    )
}

//! The queries, aggregations and options that the first part of a case leaves out, and the ways to send a search.

use crate::generate::dice::{Dice, list};
use crate::generate::index::Index;
use crate::generate::{Draft, ID, JSON_ROOM, query};
use base64::prelude::{BASE64_STANDARD, Engine};

/// A search with these members: alone, many times in one request, or as a slice under a point in time.
fn in_any_form(dice: &mut Dice, index: &Index, members: &str) -> Draft {
    let name = &index.name;
    match dice.below(5) {
        0 | 1 => Draft::plain("POST", format!("/{name}/_search"), format!("{{{members}}}")),
        2 | 3 => {
            let lines = format!("{{}}\n{{{members}}}\n");
            let count = dice.size("searches", (JSON_ROOM / 8 / lines.len()).min(1024));
            Draft::plain("POST", format!("/{name}/_msearch"), lines.repeat(count))
        }
        _ => {
            let slice = dice.pick(&["", r#","slice":{"id":0,"max":2}"#]);
            Draft::plain("POST", format!("/{name}/_search/point_in_time?keep_alive=1m"), "")
                .then("POST", "/_search", format!(r#"{{{members},"pit":{{"id":"{ID}"}}{slice}}}"#))
                .then("DELETE", "/_search/point_in_time", format!(r#"{{"pit_id":["{ID}"]}}"#))
        }
    }
}

pub fn search(dice: &mut Dice, index: &Index) -> Draft {
    let size = dice.size("size", 10_000);
    let more = match dice.below(8) {
        0 => format!(r#""terminate_after":{}"#, dice.size("matches", 1_000_000)),
        1 => format!(r#""indices_boost":[{}]"#, list(dice.size("boosts", 256), |it| format!(r#"{{"*a*e*{it}*":2}}"#))),
        2 => format!(r#""highlight":{}"#, query::highlight(dice)),
        3 | 4 => format!(r#""aggs":{{{}}}"#, aggregations(dice)),
        _ => dice
            .pick(&[
                r#""sort":"_id""#,
                r#""sort":"price","search_after":[9],"version":true,"seq_no_primary_term":true"#,
                r#""min_score":0.1"#,
                r#""fields":["*"]"#,
                r#""docvalue_fields":["a*"]"#,
                r#""stored_fields":"*""#,
                r#""explain":true"#,
            ])
            .into(),
    };
    let members = format!(r#""size":{size},"query":{},{more}"#, any_of(dice, index));
    in_any_form(dice, index, &members)
}

fn any_of(dice: &mut Dice, index: &Index) -> String {
    let count = dice.size("clauses", 480);
    let leaf = leaf(dice, index, 480 / count);
    format!(
        r#"{{"bool":{{"should":[{{"{}":{{}}}},{}]}}}}"#,
        dice.pick(&["match_all", "match_none"]),
        list(count, |_| leaf.clone())
    )
}

fn leaf(dice: &mut Dice, index: &Index, clauses: usize) -> String {
    let text = index.text(0, dice.size("words", clauses.min(60)) - 1);
    match dice.below(6) {
        0 => {
            let kind = dice.pick(&["bool_prefix", "phrase_prefix", "cross_fields"]);
            let fields = dice.pick(&["name*", "name", "note", "a1*", "*"]);
            format!(r#"{{"multi_match":{{"query":"{text} w","type":"{kind}","fields":["{fields}"],"lenient":true}}}}"#)
        }
        1 => format!(r#"{{"wildcard":{{"code":"{}"}}}}"#, "*?".repeat(dice.size("pattern_pieces", 63))),
        2 => (0..dice.size("wrappers", 16)).fold(query::leaf(dice, index, clauses, 20 * clauses + 200), |inner, _| {
            format!(r#"{{"wrapper":{{"query":"{}"}}}}"#, BASE64_STANDARD.encode(inner))
        }),
        3 => query::leaf(dice, index, clauses, 1000 * clauses),
        _ => dice
            .pick(&[
                r#"{"term":{"address":"::/1"}}"#,
                r#"{"range":{"share":{"gt":0.1}}}"#,
                r#"{"rank_feature":{"field":"rank"}}"#,
                r#"{"exists":{"field":"a*"}}"#,
                r#"{"distance_feature":{"field":"place","origin":[1,2],"pivot":"1km"}}"#,
                r#"{"geo_bounding_box":{"place":{"top_left":[170,89],"bottom_right":[160,-89]}}}"#,
                r#"{"geo_shape":{"place":{"shape":{"type":"envelope","coordinates":[[-170,89],[170,-89]]}}}}"#,
            ])
            .into(),
    }
}

fn aggregations(dice: &mut Dice) -> String {
    let outer = match dice.below(4) {
        0 => {
            let ranges = list(dice.size("ranges", 256), |days| format!(r#"{{"to":"now-{days}d/d"}}"#));
            format!(r#""date_range":{{"field":"listed","ranges":[{ranges}]}}"#)
        }
        1 => format!(r#""terms":{{"field":"tags","size":{},"order":{{"m0":"desc"}}}}"#, dice.size("buckets", 16_000)),
        _ => dice.pick(&[r#""global":{}"#, r#""missing":{"field":"share"}"#]).into(),
    };
    let (metric, field) = (dice.pick(&["min", "max", "sum", "avg", "value_count"]), dice.pick(&["price", "share"]));
    let count = dice.size("metrics", 63);
    let metrics = list(count, |number| format!(r#""m{number}":{{"{metric}":{{"field":"{field}"}}}}"#));
    list(dice.size("aggregations", (256 / (count + 1)).min(64)), |it| {
        format!(r#""a{it}":{{{outer},"aggs":{{{metrics}}}}}"#)
    })
}

pub fn completion(dice: &mut Dice, index: &Index) -> Draft {
    let context = |number: usize| match number {
        0 => r#"{"context":"w","prefix":true}"#.into(),
        _ => format!(r#"{{"context":"{}","boost":{number}}}"#, index.word(number)),
    };
    let contexts = list(dice.size("contexts", 64), context);
    let (size, more) = (
        dice.size("size", 1000),
        dice.pick(&["", r#","skip_duplicates":true"#, r#","fuzzy":{"min_length":0,"prefix_length":0}"#]),
    );
    let one = |number| {
        format!(
            r#""s{number}":{{"prefix":"w","completion":{{"field":"typed","size":{size},"contexts":{{"tag":[{contexts}]}}{more}}}}}"#
        )
    };
    let members = format!(r#""suggest":{{{}}}"#, list(dice.size("suggesters", 16), one));
    in_any_form(dice, index, &members)
}

pub fn explain(dice: &mut Dice, index: &Index) -> Draft {
    Draft::plain("POST", format!("/{}/_explain/0", index.name), format!(r#"{{"query":{}}}"#, any_of(dice, index)))
}

/// A search of a few bytes compiles the filters of all the aliases that it names.
pub fn through_alias(dice: &mut Dice, index: &Index) -> Draft {
    let name = &index.name;
    let filter = query::query(dice, index, 12_000);
    let action = |number| format!(r#"{{"add":{{"index":"{name}","alias":"view-{name}-{number}","filter":{filter}}}}}"#);
    Draft::plain("POST", "/_aliases", format!(r#"{{"actions":[{}]}}"#, list(dice.size("aliases", 400), action)))
        .then("GET", format!("/view-{name}-*/_search"), "")
        .then("DELETE", format!("/{name}/_alias/view-*"), "")
}

//! Aggregations, side by side and inside each other, and the hits inside a search.

use super::dice::{Dice, list};
use super::index::Index;
use super::patterns::regular_expression;
use super::query::{highlight, leaf};

const MAX_SIDE_BY_SIDE: usize = 64;
const MAX_IN_ALL: usize = 256;
const MAX_LEVELS: usize = 8;
const MAX_BUCKETS: usize = 65_000;
const MAX_FURTHER_SEARCHES: usize = 1000;
const MAX_INNER_HITS: usize = 100;

/// Copies of one aggregation, or of one chain of them.
pub fn aggregations(dice: &mut Dice, index: &Index, room: usize) -> String {
    let levels = if dice.one_in(2) { dice.size("aggregation_levels", MAX_LEVELS) } else { 1 };
    let count = dice.size("aggregations", MAX_SIDE_BY_SIDE.min(MAX_IN_ALL / levels).min(room / levels / 100));
    let room = room / count / levels;
    // The buckets that have others inside them take a search each, so their product is what is limited.
    let mut outer_buckets = MAX_FURTHER_SEARCHES / count;
    let mut outer = Vec::new();
    for _ in 1..levels {
        let buckets = dice.size("outer_buckets", outer_buckets);
        outer.push(with_buckets(dice, index, buckets, room));
        outer_buckets /= buckets;
    }
    let mut chain = match dice.below(4) {
        0 => without_buckets(dice),
        _ => {
            let buckets = dice.size("buckets", MAX_BUCKETS / count);
            with_buckets(dice, index, buckets, room)
        }
    };
    if dice.one_in(8) {
        chain += &format!(r#","meta":{{"note":"{}"}}"#, "m".repeat(dice.size("meta_bytes", room)));
    }
    for aggregation in outer {
        chain = format!(r#"{aggregation},"aggs":{{"inner":{{{chain}}}}}"#);
    }
    format!("{{{}}}", list(count, |number| format!(r#""a{number}":{{{chain}}}"#)))
}

/// The member that gives an aggregation its type.
fn with_buckets(dice: &mut Dice, index: &Index, buckets: usize, room: usize) -> String {
    let keyed = dice.one_in(2);
    match dice.below(9) {
        0 | 1 => format!(r#""terms":{{"field":"{}","size":{buckets}}}"#, dice.pick(&["tags", "price", "group"])),
        2 => {
            let option = match dice.below(3) {
                0 => format!(r#""include":"{}""#, regular_expression(dice, room)),
                1 => r#""missing":"none""#.into(),
                _ => r#""min_doc_count":0"#.into(),
            };
            format!(r#""terms":{{"field":"tags","size":{buckets},{option}}}"#)
        }
        3 => format!(
            r#""histogram":{{"field":"{}","interval":1,"keyed":{keyed},"extended_bounds":{{"min":1,"max":{buckets}}}}}"#,
            dice.pick(&["price", "revision"])
        ),
        4 => {
            let ranges = list(buckets.min(256).min(room / 16), |from| format!(r#"{{"from":{from}}}"#));
            format!(r#""range":{{"field":"price","keyed":{keyed},"ranges":[{ranges}]}}"#)
        }
        5 => {
            let bounds = format!(r#"{{"min":0,"max":{}}}"#, (buckets - 1) * 86_400_000);
            format!(
                r#""date_histogram":{{"field":"listed","calendar_interval":"day","time_zone":"America/Santiago","extended_bounds":{bounds}}}"#
            )
        }
        7 => {
            let field = dice.pick(&["tags", "price", "group"]);
            let source = |place| format!(r#"{{"s{place}":{{"terms":{{"field":"{field}","missing_bucket":true}}}}}}"#);
            format!(r#""composite":{{"size":{buckets},"sources":[{}]}}"#, list(dice.size("sources", 16), source))
        }
        6 => format!(r#""filter":{}"#, leaf(dice, index, 100, room)),
        _ => {
            let count = buckets.min(256).min(room / 100).max(1);
            let filter = leaf(dice, index, 1, room / count);
            format!(r#""filters":{{"other_bucket":true,"filters":[{}]}}"#, list(count, |_| filter.clone()))
        }
    }
}

fn without_buckets(dice: &mut Dice) -> String {
    match dice.below(4) {
        0 => format!(r#""{}":{{"field":"price","missing":1}}"#, dice.pick(&["stats", "extended_stats"])),
        2 => {
            let percents = list(dice.size("percents", 1000), |place| (place as f64 / 10.0).to_string());
            format!(r#""percentiles":{{"field":"price","percents":[{percents}]}}"#)
        }
        1 => format!(r#""cardinality":{{"field":"{}"}}"#, dice.pick(&["tags", "price"])),
        _ => format!(r#""top_hits":{{{}}}"#, inner_hits(dice)),
    }
}

pub fn collapse(dice: &mut Dice) -> String {
    let options = inner_hits(dice);
    let count = if dice.one_in(2) { dice.size("inner_hit_lists", 16) } else { 0 };
    let lists = list(count, |number| format!(r#"{{"name":"i{number}",{options}}}"#));
    format!(r#"{{"field":"{}","inner_hits":[{lists}]}}"#, dice.pick(&["group", "listed"]))
}

pub fn inner_hits(dice: &mut Dice) -> String {
    let size = dice.size("inner_hits", MAX_INNER_HITS);
    match dice.below(4) {
        0 => format!(r#""size":{size},"highlight":{}"#, highlight(dice)),
        1 => format!(r#""size":{size},"fields":["*"]"#),
        _ => format!(r#""size":{size}"#),
    }
}

//! Inner hits: a search among the nested objects of one document, which a gateway runs on a record of its own making.

use super::evaluate::{each_with_path, score, sort_value, values_of};
use crate::order;
use epochal_model::{Error, Found, Hit, Nested, Query, Search, Slot, SortBy, SortKey, SortMode, Total, Value};
use epochal_source::{NestedObject, Objects};
use epochal_store::read_within;
use std::time::Duration;

/// Orders and pages the objects that a rewritten query matches, as a search does with documents. Ties keep the order of
/// the source. A hit's seq is its object's number.
pub fn rank_objects<'a>(
    nested: &Nested,
    search: &Search,
    objects: Objects<'a>,
    time: Duration,
) -> Result<(Found, Vec<NestedObject<'a>>), Error> {
    let mut matches = Vec::new();
    let mut best_score = 0.0_f64;
    in_time(time, || {
        each_with_path(objects, nested.path, &mut |object| {
            let Some(score) = score(&nested.query, object) else { return };
            best_score = best_score.max(score);
            let sort = search.sort.iter().map(|key| value(key, object, score)).collect();
            matches.push((Hit { seq: object.number as u64, slot: Slot(0), sort }, object));
        });
    })?;
    matches.sort_by(|a, b| order::compare_values(&search.sort, &a.0.sort, &b.0.sort));
    let total = Total::Exactly(matches.len() as u64);
    let is_scored = !matches.is_empty() && search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
    let (hits, page) = matches.into_iter().skip(search.from).take(search.size).unzip();
    Ok((Found { total, hits, max_score: is_scored.then_some(best_score as f32), aggregations: Vec::new() }, page))
}

/// Whether an object matches the inside of a rewritten nested query.
pub fn matches_object(query: &Query, object: NestedObject, time: Duration) -> Result<bool, Error> {
    in_time(time, || score(query, object).is_some())
}

fn in_time<T>(time: Duration, work: impl FnOnce() -> T) -> Result<T, Error> {
    read_within(time, work).map_err(|_| Error::timed_out())
}

fn value(key: &SortKey, object: NestedObject, score: f64) -> Option<Value> {
    match &key.by {
        SortBy::Score => Some(Value::Number(order::score_number(score))),
        SortBy::Seq | SortBy::SeqNo => Some(Value::Number(object.number as i64)),
        SortBy::Distance(sort) => {
            let points = Vec::from_iter(values_of(object, sort.field)?.numbers());
            sort.value(&points).map(|distance| Value::Number(epochal_model::number::from_f64(distance)))
        }
        SortBy::Script(_) | SortBy::Nearness(_) => None,
        SortBy::Objects(sort) => sort_value(sort, object.children),
        SortBy::Field(field, mode) => {
            let values = values_of(object, *field)?;
            let keywords = values.keywords().map(|bytes| Value::Keyword(String::from_utf8_lossy(bytes).into()));
            let mut ascending = values.numbers().map(Value::Number).chain(keywords);
            if *mode == SortMode::Min { ascending.next() } else { ascending.last() }
        }
    }
}

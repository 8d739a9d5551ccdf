//! `rescore`: a second query reorders the best hits of the first.

use super::profile::Searcher;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::{query, sort};
use epochal_model::{Bool, Found, Hit, Query, Schema, Search, Seq, Value, number};
use serde_json::Value as Json;
use std::collections::BTreeMap;

const DEFAULT_WINDOW: u64 = 10;
const MAX_WINDOW: u64 = 10_000;
const MAX_RESCORERS: usize = 8;

type Combine = fn(f32, f32) -> f32;

const MODES: &[(&str, Combine)] = &[
    ("total", |first, second| first + second),
    ("multiply", |first, second| first * second),
    ("avg", |first, second| (first + second) / 2.0),
    ("max", f32::max),
    ("min", f32::min),
];

#[derive(Clone)]
pub struct Rescorer {
    pub query: Query,
    /// How many of the best hits it looks at.
    window: usize,
    first_weight: f32,
    second_weight: f32,
    combine: Combine,
}

impl Rescorer {
    pub fn parse_all(schema: &Schema, all: &[Json], meter: Meter, parts: &mut query::Parts) -> Result<Vec<Rescorer>> {
        if all.len() > MAX_RESCORERS {
            return Err(Failure::illegal(format!("[rescore] is limited to {MAX_RESCORERS} queries")));
        }
        let parse = |options: &Json| Rescorer::parse(schema, Object::new("rescore", options.clone())?, meter, parts);
        all.iter().map(parse).collect()
    }

    fn parse(schema: &Schema, mut outer: Object, meter: Meter, parts: &mut query::Parts) -> Result<Rescorer> {
        let window = outer.read("window_size", json::count)?.unwrap_or(DEFAULT_WINDOW);
        if window > MAX_WINDOW {
            return Err(Failure::illegal(format!("the [window_size] of [rescore] is limited to {MAX_WINDOW}")));
        }
        let mut options = Object::new("rescore", outer.require("query")?)?;
        outer.finish()?;
        let rescorer = Rescorer {
            query: query::compile_with_parts(schema, options.require("rescore_query")?, meter, parts)?,
            window: window as usize,
            first_weight: options.read("query_weight", json::number)?.unwrap_or(1.0) as f32,
            second_weight: options.read("rescore_query_weight", json::number)?.unwrap_or(1.0) as f32,
            combine: options.choice("score_mode", MODES)?.unwrap_or(MODES[0].1),
        };
        options.finish().map(|()| rescorer)
    }
}

/// Answers a search that goes by score alone. As in OpenSearch, the hits beyond a window are only weighted.
pub async fn search(searcher: &Searcher<'_>, search: &Search, rescorers: &[Rescorer]) -> Result<Found> {
    let size = rescorers.iter().map(|rescorer| rescorer.window).fold(search.from + search.size, usize::max);
    let mut found = searcher.search(&Search { from: 0, size, ..search.clone() }).await?;
    for rescorer in rescorers {
        let window = &found.hits[..rescorer.window.min(found.hits.len())];
        let second_scores = scores_among(searcher, &rescorer.query, window).await?;
        for hit in &mut found.hits {
            let first = score_of(hit) * rescorer.first_weight;
            let second = second_scores.get(&hit.seq).map(|score| score * rescorer.second_weight);
            let score = second.map_or(first, |second| (rescorer.combine)(first, second));
            // Huge weights can overflow.
            let score = if score.is_nan() { 0.0 } else { score.clamp(f32::MIN, f32::MAX) };
            hit.sort[0] = Some(Value::Number(number::from_f64(score.into())));
        }
        found.hits.sort_by(|a, b| (&b.sort, b.seq).cmp(&(&a.sort, a.seq)));
    }
    found.max_score = found.hits.first().map(score_of);
    found.hits = found.hits.into_iter().skip(search.from).take(search.size).collect();
    Ok(found)
}

/// The scores of those of some hits that a query matches.
pub async fn scores_among(searcher: &Searcher<'_>, query: &Query, hits: &[Hit]) -> Result<BTreeMap<Seq, f32>> {
    let mut versions = Vec::from_iter(hits.iter().map(|hit| (hit.seq, 0.0)));
    versions.sort_by_key(|&(seq, _)| seq);
    let search = Search {
        query: Query::Bool(Bool {
            must: vec![query.clone()],
            filter: vec![Query::Versions(versions)],
            ..Bool::default()
        }),
        sort: vec![sort::BEST_FIRST],
        after: None,
        from: 0,
        size: hits.len(),
        count_up_to: 0,
        aggregations: Vec::new(),
    };
    Ok(searcher.search(&search).await?.hits.iter().map(|hit| (hit.seq, score_of(hit))).collect())
}

/// Of a hit that was sorted by it.
pub fn score_of(hit: &Hit) -> f32 {
    match hit.sort.first() {
        Some(&Some(Value::Number(score))) => number::to_f64(score) as f32,
        _ => 0.0,
    }
}

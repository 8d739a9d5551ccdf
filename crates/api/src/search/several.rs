//! A search of several indexes. Each is searched alone, at the same epoch, and their best hits are merged by score.

use super::answer::Answer;
use super::body::SearchBody;
use super::run_on;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::sort::Order;
use epochal_gateway::Reader;
use epochal_model::{Found, Index, Schema, Total};
use std::sync::Arc;

/// Any index may have the whole page, so each gives that many documents.
const MAX_HITS: usize = 50_000;

pub async fn run(reader: &Reader, body: &SearchBody, indexes: Vec<Arc<Index>>) -> Result<Answer> {
    let (from, of_each) = body.for_each_index(indexes.len())?;
    if of_each.size() * indexes.len() > MAX_HITS {
        return Err(Failure::illegal(format!(
            "[from] + [size], times the number of indexes, is limited to {MAX_HITS}"
        )));
    }
    let mut count = 0;
    let mut is_more = false;
    let mut rows = Vec::new();
    for (origin, index) in indexes.iter().enumerate() {
        let Answer { found, documents, highlights, extras, .. } = run_on(reader, &of_each, index.clone()).await?;
        let (Total::Exactly(part) | Total::MoreThan(part)) = found.total;
        count += part;
        is_more = is_more || found.total == Total::MoreThan(part);
        let highlights = highlights.into_iter().chain(std::iter::repeat_with(Default::default));
        let extras = extras.into_iter().chain(std::iter::repeat_with(Vec::new));
        let parts = found.hits.into_iter().zip(documents).zip(highlights.zip(extras));
        rows.extend(parts.map(|((hit, document), (highlights, extras))| (hit, document, highlights, extras, origin)));
    }

    // No sort is allowed here, so the order needs no mapping.
    let order = Order::parse(&Schema::default(), None, Vec::new(), false, meter_of(reader))?;
    let limit = of_each.count_up_to.unwrap_or(0);
    let score = |hit| order.score(hit).unwrap_or_default();
    let mut ranked = Vec::from_iter(rows.iter().map(|(hit, ..)| score(hit)).zip(0..));
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    let page = ranked.iter().take(of_each.size()).skip(from).map(|&(_, place): &(f32, usize)| rows[place].clone());
    let (hits, documents, highlights, extras, origins) = page.collect();
    let total = if is_more || count > limit { Total::MoreThan(limit) } else { Total::Exactly(count) };
    let max_score = ranked.first().filter(|_| body.size() > 0).map(|&(best, _)| best);
    let found = Found { total, hits, max_score, aggregations: Vec::new() };
    Ok(Answer {
        total_as_number: body.total_as_number,
        indexes,
        origins,
        order,
        aggregations: Default::default(),
        found,
        documents,
        highlights,
        extras,
        collapse: None,
        suggestions: Default::default(),
        profile: None,
    })
}

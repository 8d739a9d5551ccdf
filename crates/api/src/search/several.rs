//! A search of several indexes. Each is searched alone, at the same epoch, and their answers are merged.

use super::aggregations::{Aggregations, check_buckets};
use super::answer::Answer;
use super::body::SearchBody;
use super::hits::Hits;
use super::lookups;
use super::one::run_on;
use super::plan::Plan;
use super::rescore::Rescorer;
use super::scroll::Place;
use crate::names::Resolved;
use crate::request::meter_of;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::merged::Merger;
use epochal_dsl::meter::Meter;
use epochal_dsl::sort::Order;
use epochal_gateway::{PooledStatistics, Reader};
use epochal_model::{Found, Index, Schema, Total};
use serde_json::Value as Json;
use std::borrow::Cow;
use std::sync::Arc;

/// Any index may have the whole page, so each gives up to that many documents.
const MAX_HITS: usize = 50_000;

/// Reading the indexes' aggregations and adding them up is like scanning them so many times, and takes as much memory.
const WORK_FOR_A_BYTE: usize = 60;

/// The reader by which each of some indexes is to be searched. If the search asks for that, it scores by the statistics of all.
pub async fn scoring_reader<'a>(
    reader: &'a Reader,
    body: &SearchBody,
    indexes: &[Arc<Index>],
) -> Result<Cow<'a, Reader>> {
    if !body.pools_statistics || indexes.len() < 2 || reader.cluster_version() < ClusterVersion::V10 {
        return Ok(Cow::Borrowed(reader));
    }
    let mut statistics = PooledStatistics::default();
    for index in indexes {
        let scratch = reader.account().part();
        let meter = meter_of(reader).on(&scratch);
        let mut plan =
            lookups::compile(reader, index, meter, |meter| Plan::for_statistics(body, &index.schema, meter)).await?;
        let rescorers = Rescorer::parse_all(&index.schema, &body.rescore, meter, &mut plan.parts)?;
        // A filter wants statistics only for its `min_score`s. One that has a fault is refused when it is run.
        let of_buckets = body.aggregations().map(filters_with_min_scores).unwrap_or_default().into_iter();
        let of_buckets =
            of_buckets.filter_map(|it| epochal_dsl::query::compile_filter(&index.schema, None, it.clone(), meter).ok());
        let filters = Vec::from_iter(
            plan.post_filter.into_iter().chain(of_buckets).map(|it| epochal_model::Query::Constant(it.into())),
        );
        let scored = [&plan.search.query].into_iter().chain(rescorers.iter().map(|it| &it.query));
        let queries = Vec::from_iter(scored.chain(&filters));
        statistics.add(reader.scoring_statistics(index, &queries).await?);
    }
    Ok(Cow::Owned(reader.scoring_by(statistics)))
}

/// The filters of some aggregations, and of all inside them, that may have a `min_score`.
fn filters_with_min_scores(aggregations: &Json) -> Vec<&Json> {
    fn members(json: &Json) -> impl Iterator<Item = &Json> {
        json.as_object().into_iter().flat_map(|it| it.values()).chain(json.as_array().into_iter().flatten())
    }
    fn may_have_one(query: &Json) -> bool {
        query.get("min_score").or(query.get("wrapper")).is_some() || members(query).any(may_have_one)
    }
    let mut filters = Vec::new();
    for it in members(aggregations) {
        let named = ["filters", "adjacency_matrix"].into_iter().flat_map(|kind| members(&it[kind]["filters"]));
        filters.extend(named.chain([&it["filter"]]).filter(|filter| may_have_one(filter)));
        filters.extend(["aggs", "aggregations"].into_iter().flat_map(|key| filters_with_min_scores(&it[key])));
    }
    filters
}

pub async fn run(reader: &Reader, body: &SearchBody, resolved: Vec<Resolved>) -> Result<Answer> {
    run_from(reader, body, resolved, &[]).await
}

/// The same for a page of a scroll, given its place in each index.
pub(super) async fn run_from(
    reader: &Reader,
    body: &SearchBody,
    resolved: Vec<Resolved>,
    places: &[Place],
) -> Result<Answer> {
    let indexes = Vec::from_iter(resolved.iter().map(|it| it.index.clone()));
    let meter = meter_of(reader);
    let (from, mut of_each) = body.for_each_index(&indexes, meter)?;
    let reader = &*scoring_reader(reader, &of_each, &indexes).await?;
    let asked = body.aggregations().filter(|_| !indexes.is_empty());
    let mut merger = asked.map(|asked| Merger::new(asked, &indexes)).transpose()?;
    if let Some(merger) = &mut merger {
        while merger.has_choice() {
            let (counting, mut parts) = (of_each.with_size(0).with_aggregations(merger.request()?), Vec::new());
            for index in &resolved {
                parts.extend(text_of(&run_on(reader, &counting, index.clone()).await?.aggregations));
            }
            merge(&parts, meter.on(&meter.account.part()), |parts| merger.choose(parts))?;
        }
        of_each = of_each.with_aggregations(merger.request()?);
    }
    let mut count = 0;
    let mut is_more = false;
    let (mut rows, mut orders, mut parts) = (Vec::new(), Vec::<Order>::new(), Vec::new());
    let mut max_score = None;
    for (origin, index) in resolved.iter().enumerate() {
        of_each.scrolls_after = places.get(origin).cloned().or(of_each.scrolls_after);
        let Answer { hits: Hits { found, documents, highlights, extras, order, .. }, aggregations, .. } =
            run_on(reader, &of_each, index.clone()).await?;
        orders.push(order);
        max_score = found.max_score.into_iter().chain(max_score).reduce(f32::max);
        parts.extend(text_of(&aggregations));
        let (Total::Exactly(part) | Total::MoreThan(part)) = found.total;
        count += part;
        is_more = is_more || found.total == Total::MoreThan(part);
        let highlights = highlights.into_iter().chain(std::iter::repeat_with(Default::default));
        let extras = extras.into_iter().chain(std::iter::repeat_with(Vec::new));
        let parts = found.hits.into_iter().zip(documents).zip(highlights.zip(extras));
        rows.extend(parts.map(|((hit, document), (highlights, extras))| (hit, document, highlights, extras, origin)));
        if rows.len() > MAX_HITS {
            let reason = format!("the indexes' pages have over {MAX_HITS} hits together; lower [from] + [size]");
            return Err(Failure::illegal(reason));
        }
    }

    if let Some(merger) = merger.as_mut().filter(|merger| merger.has_histogram())
        && let Some(gaps) = merge(&parts, meter.on(&meter.account.part()), |parts| merger.find_gaps(parts))?
    {
        let empty = run_on(reader, &of_each.with_size(0).with_aggregations(gaps), resolved[0].clone()).await?;
        merge(text_of(&empty.aggregations).as_slice(), meter, |answers| {
            answers.iter().for_each(|answer| merger.fill_gaps(answer));
            Ok(())
        })?;
    }

    let order =
        orders.first().cloned().map_or_else(|| Order::parse(&Schema::default(), None, Vec::new(), meter), Ok)?;
    let limit = of_each.count_up_to.unwrap_or(0);
    meter.in_turn(100 * rows.len(), || rows.sort_by(|a, b| orders[a.4].compare(&a.0, &orders[b.4], &b.0)))?;
    let page = rows.into_iter().take(of_each.size()).skip(from);
    let aggregations = merger.filter(|_| !parts.is_empty()).map(|merger| {
        merge(&parts, meter, |parts| {
            let [(plain, buckets), (typed, _)] =
                [merger.add_up(parts, false, meter)?, merger.add_up(parts, true, meter)?];
            check_buckets(buckets).map(|()| [plain, typed])
        })
    });
    let merged_aggregations = aggregations.transpose()?.map(Box::new);
    let (hits, documents, highlights, extras, origins) = page.collect();
    let total = if is_more || count > limit { Total::MoreThan(limit) } else { Total::Exactly(count) };
    let max_score = max_score.filter(|_| body.size() > 0);
    let found = Found { total, hits, max_score, aggregations: Vec::new() };
    let total_as_number = body.total_as_number;
    let hits = Hits {
        indexes,
        origins,
        order,
        orders,
        found,
        total_as_number,
        documents,
        highlights,
        extras,
        collapsed: None,
    };
    Ok(Answer { merged_aggregations, ..Answer::of(hits) })
}

fn text_of(aggregations: &Aggregations) -> Option<Vec<u8>> {
    let mut text = Vec::new();
    aggregations.write(&mut text, true);
    text.strip_prefix(br#","aggregations":"#).map(<[u8]>::to_vec)
}

/// Reads the indexes' aggregations for some work on them, and charges for both.
fn merge<T>(texts: &[Vec<u8>], meter: Meter, work: impl FnOnce(&[&Json]) -> Result<T>) -> Result<T> {
    let cost = WORK_FOR_A_BYTE * texts.iter().map(Vec::len).sum::<usize>();
    meter.spend(cost)?;
    meter.in_turn(cost, || {
        let parts = texts.iter().map(|text| serde_json::from_slice(&epochal_source::without_lone_surrogates(text)));
        let parts = parts.collect::<serde_json::Result<Vec<Json>>>().map_err(|error| {
            Failure::illegal(format!("the aggregations of several indexes cannot be added up: {error}"))
        })?;
        work(&Vec::from_iter(&parts))
    })?
}

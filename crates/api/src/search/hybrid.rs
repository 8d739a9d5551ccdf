//! Fuses the best hits of a `hybrid`'s queries, which all read the search's one epoch.
//!
//! The search itself has their union for its query, and that is what is counted, aggregated, highlighted or sorted by fields.
//! A page by score is taken from the *candidates*: just the fused hits, as a query that gives each its score.
//! As a rule they are ordered by nothing else, and then that takes no search.

use super::body::SearchBody;
use super::narrowing::searches_at_once;
use super::profile::Searcher;
use super::rescore::score_of;
use crate::result_window::result_window;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::pipeline::{self, Fusion};
use epochal_dsl::query::Hybrid;
use epochal_dsl::sort;
use epochal_model::{Bool, Error, Found, Hit, Query, Schema, Search, Seq, SortBy, SortKey, Total, Value};
use epochal_search::KnownMatch;
use futures::future::{try_join, try_join_all};
use std::collections::BTreeMap;
use tokio::sync::Semaphore;

/// Several hits may collapse into one, so unless it is told it fuses so many for each place on the page.
const DEPTH_FOR_A_GROUP: u64 = 10;
/// A candidate is held as a hit, while it is fused, and by the steps that are under way.
const MEMORY_FOR_A_CANDIDATE: usize = 512;

/// A `hybrid` whose scores are wanted.
pub struct Fuser {
    queries: Vec<Query>,
    depth: usize,
    fusion: Fusion,
    min_score: Option<f32>,
    has_aggregations: bool,
}

/// What it comes to at the epoch.
pub struct Fused {
    /// What is aggregated. That is the search's query, rewritten for running again, unless a `min_score` leaves only some candidates.
    pub counted: Query,
    pub candidates: Query,
    pub total: Total,
    matches: Vec<KnownMatch>,
}

impl Fused {
    /// The answer to a search for the candidates, unless it has to be run.
    pub fn answer(&self, search: &Search) -> Option<Found> {
        KnownMatch::suffices_for(search).then(|| KnownMatch::answer(search, &self.matches))
    }
}

pub fn refuse(what: &str) -> Failure {
    Failure::illegal(format!("[hybrid] cannot be used with {what}"))
}

/// As in OpenSearch, its score is the sum of theirs. Only `top_hits` show that.
pub fn union_of(queries: &[Query], version: ClusterVersion) -> Query {
    Query::Best(queries.to_vec(), if version >= ClusterVersion::V11 { 1.0 } else { 0.0 })
}

impl Fuser {
    /// `None` if a search has no use for scores.
    pub fn new(
        hybrid: Hybrid,
        body: &SearchBody,
        search: &Search,
        schema: &Schema,
        meter: Meter,
    ) -> Result<Option<Fuser>> {
        let is_by_score = search.sort.first() == Some(&sort::BEST_FIRST);
        let reads_score = |key: &SortKey| match &key.by {
            SortBy::Script(script) => script.script.reads_score,
            by => *by == SortBy::Score,
        };
        let is_scored = body.min_score.is_some() || search.size > 0 && search.sort.iter().any(reads_score);
        let obstacles = [
            (body.scrolls_after.is_some() || body.chooses_writes, "a scroll or a write by a query"),
            (body.slice.is_some(), "[slice]"),
            (body.explain, "[explain]"),
            (!body.rescore.is_empty(), "[rescore]"),
            (is_scored && body.among.is_some(), "several indexes"),
            (is_scored && !is_by_score, "a [sort] that does not begin with the best score, if scores are needed"),
        ];
        if let Some((_, what)) = obstacles.into_iter().find(|(is_there, _)| *is_there) {
            return Err(refuse(what));
        }
        if !is_scored {
            return Ok(None);
        }
        if hybrid.depth.is_none() && (search.from > 0 || search.after.is_some()) {
            return Err(Failure::illegal(
                "paging a [hybrid] needs a [pagination_depth], the same for every page, since the scores depend on it",
            ));
        }
        let window = result_window(schema);
        let usual = search.size.max(1) as u64 * if body.collapse.is_some() { DEPTH_FOR_A_GROUP } else { 1 };
        let depth = hybrid.depth.unwrap_or(usual.min(window));
        if depth > window {
            return Err(Failure::illegal(format!("[pagination_depth] is limited to [max_result_window], {window}")));
        }
        let default = schema.settings.get(pipeline::DEFAULT_SETTING).map(|name| name.as_str().into());
        let fusion = body.pipeline.as_deref().or(default.as_ref()).map(|it| Fusion::of(it, meter));
        let fusion = fusion.transpose()?.unwrap_or_default();
        fusion.check(hybrid.queries.len())?;
        Ok(Some(Fuser {
            queries: hybrid.queries,
            depth: depth as usize,
            fusion,
            min_score: body.min_score,
            has_aggregations: body.aggregations.is_some(),
        }))
    }

    /// As in OpenSearch, only the hits that pass the `post_filter` are fused. Aggregations take no notice of that.
    pub async fn run(&self, searcher: &Searcher<'_>, post_filter: Option<&Query>, count_up_to: u64) -> Result<Fused> {
        let mut fused = self.fuse(searcher, post_filter, count_up_to).await?;
        if self.min_score.is_some() && self.has_aggregations {
            let reaching = match post_filter {
                Some(_) => Box::pin(self.fuse(searcher, None, 0)).await?.candidates,
                None => fused.candidates.clone(),
            };
            fused.counted = filtered(fused.counted, reaching);
        }
        Ok(fused)
    }

    async fn fuse(&self, searcher: &Searcher<'_>, post_filter: Option<&Query>, count_up_to: u64) -> Result<Fused> {
        let version = searcher.reader.cluster_version();
        let turns = Semaphore::new(searches_at_once(&union_of(&self.queries, version)));
        let rewrite = async |query| {
            let _turn = turns.acquire().await;
            searcher.rewrite(query).await
        };
        let queries = try_join_all(Vec::from_iter(self.queries.iter().map(rewrite))).await?;
        let union = union_of(&queries, version);
        let find = async |query: &Query, size: usize, count_up_to: u64| {
            let _turn = turns.acquire().await;
            let query = match post_filter {
                Some(filter) => filtered(query.clone(), filter.clone()),
                None => query.clone(),
            };
            let sort = vec![sort::BEST_FIRST, SortKey::new(SortBy::SeqNo, true)];
            searcher
                .search(&Search { query, sort, after: None, from: 0, size, count_up_to, aggregations: Vec::new() })
                .await
        };
        let count = async {
            let is_wanted = count_up_to > 0 && self.min_score.is_none();
            Ok::<_, Error>(if is_wanted { Some(find(&union, 0, count_up_to).await?.total) } else { None })
        };
        let best = try_join_all(queries.iter().map(|query| find(query, self.depth, 0)));
        let (best, total) = try_join(best, count).await?;
        searcher
            .reader
            .account()
            .charge(MEMORY_FOR_A_CANDIDATE * best.iter().map(|it| it.hits.len()).sum::<usize>())?;

        // As in OpenSearch, a match that scores 0 is no hit of its query.
        let takes_all = version < ClusterVersion::V11;
        let scored = |hit: &Hit| Some((hit.seq, score_of(hit))).filter(|&(_, score)| score > 0.0 || takes_all);
        let lists = best.iter().map(|found| Vec::from_iter(found.hits.iter().filter_map(scored)));
        let mut scores = self.fusion.fuse(&Vec::from_iter(lists));
        scores.retain(|&(_, score)| self.min_score.is_none_or(|min| score >= min));
        let total = total.unwrap_or(match scores.len() as u64 {
            count if count > count_up_to => Total::MoreThan(count_up_to),
            count => Total::Exactly(count),
        });
        let hits = BTreeMap::from_iter(best.iter().flat_map(|found| &found.hits).map(|hit| (hit.seq, hit)));
        let known = |&(seq, score): &(Seq, f32)| {
            let Hit { slot, sort, .. } = hits[&seq];
            let Some(Value::Number(seq_no)) = sort[1] else { unreachable!("every version has one") };
            KnownMatch { seq, slot: *slot, seq_no, score }
        };
        let matches = scores.iter().map(known).collect();
        // The union gives them lists to be driven by.
        Ok(Fused { candidates: filtered(Query::Versions(scores), union.clone()), counted: union, total, matches })
    }
}

fn filtered(query: Query, filter: Query) -> Query {
    Query::Bool(Bool { must: vec![query], filter: vec![filter], ..Bool::default() })
}

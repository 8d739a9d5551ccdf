//! The further searches that one search may need: each is its query again, narrowed by filters, at the same epoch.

use super::body::{Outer, SearchBody};
use super::hits::Hits;
use super::page;
use super::plan::Plan;
use super::profile::Searcher;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::sort;
use epochal_model::{
    Aggregated, Aggregation, Bool, Found, Index, Nested, NestedId, NestedLevel, Query, Schema, Search, SortBy, SortKey,
    Total,
};
use futures::future::{BoxFuture, FutureExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

const MAX_SEARCHES: usize = 1024;
pub const CONCURRENT_SEARCHES: usize = 8;
/// Fewer run at a time if their queries are larger than this together, since each is compiled to several times as much.
const MAX_QUERY_BYTES_AT_ONCE: usize = 2 << 20;
/// A list of hits has its query in its body, in its plan and in the engine.
const COPIES_IN_A_SEARCH: usize = 3;
/// The top hits of buckets are first looked for among so many *leaders*, the best of all matches in the same order,
const LEADERS: usize = 256;
/// if a bucket is expected to have so many of those for each of its top hits,
const LEADERS_PER_TOP_HIT: f64 = 3.0;
/// and the matches are so many that to find them again takes longer than to name the leaders.
const MIN_MATCHES_FOR_LEADERS: f64 = 1024.0;

/// How many searches for a query may be under way at a time.
pub fn searches_at_once(query: &Query) -> usize {
    (MAX_QUERY_BYTES_AT_ONCE / (query.bytes_of_lists() + query.bytes_of_a_copy())).clamp(1, CONCURRENT_SEARCHES)
}

/// Some of the documents, or some of their nested objects.
#[derive(Clone, Default)]
pub struct Scope<'a> {
    /// Whether the search's query is left out.
    pub is_global: bool,
    /// Whether it is in a bucket that only fills a gap, such as an empty one of a histogram.
    pub is_filler: bool,
    /// How many documents it has, if they have been counted.
    pub count: Option<u64>,
    /// What share of the search's matches those are, or 0 if that is not known.
    pub share: f64,
    steps: Vec<Step<'a>>,
}

#[derive(Clone, Copy)]
enum Step<'a> {
    /// Keeps those that match.
    Filter(&'a Query),
    /// Goes down to the objects inside them, or up to the objects or documents around them.
    Move(Option<NestedId>),
}

impl<'a> Scope<'a> {
    pub fn everything() -> Scope<'a> {
        Scope { is_global: true, ..Scope::default() }
    }

    pub fn and(&self, filter: &'a Query) -> Scope<'a> {
        self.then(Step::Filter(filter))
    }

    pub fn moved_to(&self, path: Option<NestedId>) -> Scope<'a> {
        self.then(Step::Move(path))
    }

    fn then(&self, step: Step<'a>) -> Scope<'a> {
        Scope { steps: [&self.steps[..], &[step]].concat(), count: None, share: 0.0, ..*self }
    }

    /// Whether it has all of the search's matches.
    pub fn is_whole(&self) -> bool {
        self.steps.is_empty() && !self.is_global
    }

    fn is_empty(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Filter(Query::None)))
    }

    /// The filters of its documents, and the way from those to its objects. A way that went down and up again leaves a
    /// filter: that there is something down there.
    fn resolve(&self, schema: &Schema) -> (Vec<Query>, Vec<NestedLevel>) {
        let mut of_documents = Vec::new();
        let mut levels: Vec<(NestedId, Vec<Query>)> = Vec::new();
        for &step in &self.steps {
            let filter = match step {
                Step::Filter(filter) => Some(filter.clone()),
                Step::Move(to) => {
                    let is_on_the_way = |path| to.is_some_and(|to| to == path || schema.is_nested_in(to, Some(path)));
                    let kept = levels.iter().take_while(|(path, _)| is_on_the_way(*path)).count();
                    let left = levels.split_off(kept).into_iter().map(level).collect();
                    let is_there = levels.last().map(|(path, _)| *path) == to;
                    levels.extend(to.filter(|_| !is_there).map(|path| (path, Vec::new())));
                    having(left)
                }
            };
            levels.last_mut().map_or(&mut of_documents, |(_, filters)| filters).extend(filter);
        }
        (of_documents, levels.into_iter().map(level).collect())
    }

    /// Matches the documents that are in it or have objects in it. It scores as the query does.
    fn narrow(&self, schema: &Schema, query: &Query) -> Query {
        if self.is_empty() {
            return Query::None;
        }
        let must = vec![if self.is_global { Query::All } else { query.clone() }];
        let (mut filter, mut levels) = self.resolve(schema);
        // A level without a filter would rule out few documents, and only by reading their records.
        while levels.pop_if(|level| level.filter == Query::All).is_some() {}
        filter.extend(having(levels));
        Query::Bool(Bool { must, filter, ..Bool::default() })
    }
}

fn level((path, filter): (NestedId, Vec<Query>)) -> NestedLevel {
    let filter = if filter.is_empty() { Query::All } else { Query::Bool(Bool { filter, ..Bool::default() }) };
    NestedLevel { path, filter }
}

/// Matches whatever has an object at the end of a way, unless that is empty.
fn having(levels: Vec<NestedLevel>) -> Option<Query> {
    levels.into_iter().rev().fold(None, |deeper, NestedLevel { path, filter }| {
        let filter = [filter].into_iter().filter(|filter| *filter != Query::All).chain(deeper).collect();
        Some(Query::Nested(Arc::new(Nested { path, query: level((path, filter)).filter, score_mode: None })))
    })
}

pub struct Narrower<'a> {
    searcher: &'a Searcher<'a>,
    index: &'a Arc<Index>,
    query: &'a Query,
    /// The query with its phrases found and its fuzzy words looked up, so that this is done once.
    rewritten: OnceCell<Query>,
    /// For the first order that was asked for.
    leaders: OnceCell<(Vec<SortKey>, Query)>,
    outer: Outer,
    turns: Semaphore,
    searches: AtomicUsize,
}

impl<'a> Narrower<'a> {
    pub fn new(
        searcher: &'a Searcher<'a>,
        index: &'a Arc<Index>,
        body: &SearchBody,
        query: &'a Query,
        outer: Outer,
    ) -> Result<Narrower<'a>> {
        // Each search that is under way has a copy of the query and of some filters.
        let others = outer.parts.named.iter().map(|(_, it)| it).chain(outer.rescorers.iter().map(|it| &it.query));
        let queries = [query, &outer.query].into_iter().chain(others);
        let (at_once, copy) = (searches_at_once(query), queries.map(Query::bytes_of_a_copy).sum::<usize>());
        searcher.reader.account().charge(at_once * body.bytes.max(COPIES_IN_A_SEARCH * copy))?;
        let turns = Semaphore::new(at_once);
        Ok(Narrower {
            searcher,
            index,
            query,
            rewritten: OnceCell::new(),
            leaders: OnceCell::new(),
            outer,
            turns,
            searches: AtomicUsize::new(0),
        })
    }

    async fn narrow(&self, scope: &Scope<'_>) -> Result<Query> {
        let query = match scope.is_empty() || scope.is_global {
            true => &Query::All,
            false => self.rewritten.get_or_try_init(|| self.searcher.rewrite(self.query)).await?,
        };
        Ok(scope.narrow(&self.index.schema, query))
    }

    pub fn meter(&self) -> Meter<'a> {
        meter_of(self.searcher.reader)
    }

    /// How many documents or objects are in a scope, and the result of each aggregation. An empty scope may have no results.
    pub async fn count(&self, scope: &Scope<'_>, mut aggregations: Vec<Aggregation>) -> Result<(u64, Vec<Aggregated>)> {
        if scope.is_empty() {
            return Ok((0, Vec::new()));
        }
        let (_, levels) = scope.resolve(&self.index.schema);
        if !levels.is_empty() {
            let each = aggregations.into_iter().map(|inner| Some(Box::new(inner))).chain([None]);
            aggregations = each.map(|inner| Aggregation::Objects(levels.clone(), inner)).collect();
        }
        let sort = vec![sort::BEST_FIRST];
        let count_up_to = i64::MAX as u64;
        let search = Search { query: Query::All, sort, after: None, from: 0, size: 0, count_up_to, aggregations };
        let Found { total, mut aggregations, .. } = self.search(scope, search).await?;
        let count = match (aggregations.pop_if(|_| !levels.is_empty()), total) {
            (Some(Aggregated::Counts(objects)), _) => objects.first().map_or(0, |&(_, count)| count),
            (_, Total::Exactly(count) | Total::MoreThan(count)) => count,
        };
        Ok((count, aggregations))
    }

    /// Runs a search with the scope in place of its query.
    pub async fn search(&self, scope: &Scope<'_>, search: Search) -> Result<Found> {
        let _turn = self.turn().await?;
        Ok(self.searcher.search(&Search { query: self.narrow(scope).await?, ..search }).await?)
    }

    /// Likewise for a whole body, which may ask for sources and highlights. Those are of the search's own words, and of
    /// any in `also_marked`.
    pub fn hits<'b>(
        &'b self,
        scope: &'b Scope<'b>,
        body: &'b SearchBody,
        also_marked: Option<&'b Query>,
    ) -> BoxFuture<'b, Result<Hits>> {
        let find = async move {
            let _turn = if scope.is_empty() { None } else { Some(self.turn().await?) };
            let mut outer = self.outer.clone();
            if let Some(other) = also_marked {
                outer.query = Query::Bool(Bool { should: vec![outer.query, other.clone()], ..Bool::default() });
            }
            let mut leaders = self.leaders_for(scope, body).await?;
            loop {
                let among = leaders.map(|(leaders, _)| scope.and(leaders));
                let mut narrowed = body.inside(outer.clone(), self.narrow(among.as_ref().unwrap_or(scope)).await?);
                narrowed.count_up_to = narrowed.count_up_to.filter(|_| scope.count.is_none());
                let mut hits = page::find_inner(self.searcher, &narrowed).await?;
                hits.found.total = scope.count.map_or(hits.found.total, Total::Exactly);
                // Every other match comes after all of the leaders, so a full page of them is the right one.
                if leaders.take().is_none_or(|(_, size)| hits.found.hits.len() == size) {
                    return Ok(hits);
                }
            }
        };
        find.boxed()
    }

    /// A filter for the leaders, if they are likely to fill a scope's page, and the size of that.
    async fn leaders_for(&self, scope: &Scope<'_>, body: &SearchBody) -> Result<Option<(&Query, usize)>> {
        let are_many = scope.count.is_some_and(|count| count as f64 >= scope.share * MIN_MATCHES_FOR_LEADERS);
        if scope.share == 0.0 || !are_many || !self.outer.rescorers.is_empty() || body.track_scores {
            return Ok(None);
        }
        let scratch = self.meter().account.part();
        let page = Plan::new(body, &self.index.schema, self.meter().on(&scratch))?.search;
        let is_by_script = page.sort.iter().any(|key| matches!(key.by, SortBy::Script(_)));
        if is_by_script || LEADERS_PER_TOP_HIT * (page.from + page.size) as f64 > scope.share * LEADERS as f64 {
            return Ok(None);
        }
        let find = async || {
            let query = self.narrow(&Scope::default()).await?;
            let all = Search { query, from: 0, size: LEADERS, count_up_to: 0, ..page.clone() };
            let mut versions = Vec::from_iter(self.searcher.search(&all).await?.hits.iter().map(|hit| (hit.seq, 0.0)));
            versions.sort_unstable_by_key(|&(seq, _)| seq);
            Ok::<_, Failure>((all.sort, Query::Versions(versions)))
        };
        let (sort, leaders) = self.leaders.get_or_try_init(find).await?;
        Ok((*sort == page.sort).then_some((leaders, page.size)))
    }

    /// Fails if so many more searches would be too many.
    pub fn check_room_for(&self, searches: usize) -> Result<()> {
        if self.searches.load(Relaxed) + searches > MAX_SEARCHES {
            let reason = format!(
                "a search is limited to {MAX_SEARCHES} further searches, of which each filter on words, each \
                 [top_hits] and each list of inner hits takes one; lower a [size] or widen an [interval]"
            );
            return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
        }
        Ok(())
    }

    async fn turn(&self) -> Result<SemaphorePermit<'_>> {
        self.check_room_for(1)?;
        self.searches.fetch_add(1, Relaxed);
        let turn = self.turns.acquire().await.expect("it is never closed");
        self.meter().check_time().map(|()| turn)
    }
}

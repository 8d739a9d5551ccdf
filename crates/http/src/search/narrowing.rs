//! The further searches that one search may need: each is its query again, narrowed by filters, at the same epoch.

use super::answer::Answer;
use super::body::SearchBody;
use super::profile::Searcher;
use super::{run_on, sort};
use crate::failure::{Failure, Result};
use crate::meter::Meter;
use epochal_model::{Aggregated, Aggregation, Bool, Found, Index, Query, Search, Total};
use futures::future::{BoxFuture, FutureExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_SEARCHES: usize = 1024;
pub const CONCURRENT_SEARCHES: usize = 8;

/// Some of the documents.
#[derive(Clone, Default)]
pub struct Scope<'a> {
    /// Whether the search's query is left out.
    pub is_global: bool,
    pub filters: Vec<&'a Query>,
}

impl<'a> Scope<'a> {
    pub fn and(&self, filter: &'a Query) -> Scope<'a> {
        Scope { is_global: self.is_global, filters: [&self.filters[..], &[filter]].concat() }
    }

    fn is_empty(&self) -> bool {
        self.filters.contains(&&Query::None)
    }

    /// It scores as the query does.
    fn narrow(&self, query: &Query) -> Query {
        if self.is_empty() {
            return Query::None;
        }
        let must = vec![if self.is_global { Query::All } else { query.clone() }];
        Query::Bool(Bool { must, filter: self.filters.iter().copied().cloned().collect(), ..Bool::default() })
    }
}

pub struct Narrower<'a> {
    searcher: &'a Searcher<'a>,
    index: &'a Arc<Index>,
    query: &'a Query,
    /// The query with its phrases found and its fuzzy words looked up, so that this is done once.
    rewritten: Query,
    turns: Semaphore,
    searches: AtomicUsize,
}

impl<'a> Narrower<'a> {
    pub async fn new(
        searcher: &'a Searcher<'a>,
        index: &'a Arc<Index>,
        body: &SearchBody,
        query: &'a Query,
    ) -> Result<Narrower<'a>> {
        // Each search that is under way has a copy of the query and of some filters.
        searcher.reader.account().charge(CONCURRENT_SEARCHES * body.bytes)?;
        let rewritten = searcher.rewrite(query).await?;
        let turns = Semaphore::new(CONCURRENT_SEARCHES);
        Ok(Narrower { searcher, index, query, rewritten, turns, searches: AtomicUsize::new(0) })
    }

    pub fn meter(&self) -> Meter<'a> {
        Meter::of(self.searcher.reader)
    }

    /// How many documents are in a scope, and the result of each aggregation. An empty scope may have no results.
    pub async fn count(&self, scope: &Scope<'_>, aggregations: Vec<Aggregation>) -> Result<(u64, Vec<Aggregated>)> {
        if scope.is_empty() {
            return Ok((0, Vec::new()));
        }
        let sort = vec![sort::BEST_FIRST];
        let count_up_to = i64::MAX as u64;
        let search = Search { query: Query::All, sort, after: None, from: 0, size: 0, count_up_to, aggregations };
        let found = self.search(scope, search).await?;
        let (Total::Exactly(count) | Total::MoreThan(count)) = found.total;
        Ok((count, found.aggregations))
    }

    /// Runs a search with the scope in place of its query.
    pub async fn search(&self, scope: &Scope<'_>, search: Search) -> Result<Found> {
        let _turn = self.turn().await?;
        Ok(self.searcher.search(&Search { query: scope.narrow(&self.rewritten), ..search }).await?)
    }

    /// Likewise for a whole body, which may ask for sources and highlights.
    pub fn answer<'b>(&'b self, scope: &'b Scope<'b>, body: &'b SearchBody) -> BoxFuture<'b, Result<Answer>> {
        let answer = async move {
            let _turn = if scope.is_empty() { None } else { Some(self.turn().await?) };
            // Rewriting loses the order of a phrase's words.
            let query = if body.highlight.is_some() { self.query } else { &self.rewritten };
            run_on(self.searcher.reader, &body.with_query(scope.narrow(query)), self.index.clone()).await
        };
        answer.boxed()
    }

    /// Fails if so many more searches would be too many.
    pub fn check_room_for(&self, searches: usize) -> Result<()> {
        if self.searches.load(Relaxed) + searches > MAX_SEARCHES {
            let reason = format!(
                "a search is limited to {MAX_SEARCHES} further searches, of which each filter, each bucket with \
                 aggregations inside it and each list of inner hits takes one; lower a [size] or widen an [interval]"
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

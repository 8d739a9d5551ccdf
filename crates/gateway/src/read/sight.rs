//! Reads that see only some indexes, or only the documents that match a filter.
//!
//! A [`Reader`] applies its sight itself, in each of its ways of reading or else by refusing that way. So whatever is
//! built on one holds to it, without knowing of it.
use super::Reader;
use super::groups::IndexAtEpoch;
use crate::{Gateway, deadline, no_majority};
use epochal_model::{ApiKey, Bool, Error, ErrorKind, IdempotencyKey, Index, Query, Search, SortBy, SortKey};
use epochal_search::has_vectors;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout_at;

/// Compiles the JSON of a filter for an index, at a reader's epoch.
pub type CompileFilter = fn(&Reader, &Index, &str) -> Result<Query, Error>;

/// What an API key lets a request see.
#[derive(Clone)]
pub(crate) struct Sight {
    key: Arc<ApiKey>,
    compile: CompileFilter,
}

impl Gateway {
    /// The same gateway, but all that is read or written through it keeps to what a key covers.
    pub fn limited_to(&self, key: Arc<ApiKey>, compile: CompileFilter) -> Gateway {
        Gateway(self.0.clone(), self.1, Some(Sight { key, compile }), self.3.clone(), self.4)
    }

    /// The API keys of the catalog, with every change that has been acknowledged.
    pub async fn keys(&self, timeout: Duration) -> Result<Arc<BTreeMap<String, Arc<ApiKey>>>, Error> {
        let view = timeout_at(deadline(timeout), self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        Ok(view.catalog.keys.0.clone())
    }

    /// The same without asking. They are at least as new as any epoch that this gateway has read.
    pub fn last_known_keys(&self) -> Arc<BTreeMap<String, Arc<ApiKey>>> {
        self.0.watermarks.last_view().map(|view| view.catalog.keys.0.clone()).unwrap_or_default()
    }

    /// Adds or replaces the API key of a name, or revokes it.
    pub async fn change_key(
        &self,
        name: String,
        key: Option<ApiKey>,
        once: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(epochal_coordinator::Intent::ChangeKey(name, key.map(Arc::new)), once, timeout).await
    }

    /// The key that it is limited to.
    pub(crate) fn limits(&self) -> Option<&Arc<ApiKey>> {
        self.2.as_ref().map(|sight| &sight.key)
    }
}

/// A search of only what passes some filters. Scores stay as they are.
#[inline]
pub(super) fn within<'a>(filters: &[Query], search: &'a Search) -> Cow<'a, Search> {
    if filters.is_empty() {
        return Cow::Borrowed(search);
    }
    let mut search = search.clone();
    search.query.keep_neighbours_within(filters);
    search.query = Query::Bool(Bool { must: vec![search.query], filter: filters.into(), ..Bool::default() });
    Cow::Owned(search)
}

impl Reader {
    /// The same reader, but its searches of one index find only what matches a filter, as those of an alias do.
    pub fn narrowed(&self, index: &Index, filter: Query) -> Reader {
        Reader { narrowing: Some(Arc::new((index.id, filter))), ..self.clone() }
    }

    /// Fails if some documents are hidden from it, for what would tell of those too.
    pub fn require_all_documents(&self, what: &str) -> Result<(), Error> {
        match self.has_key_with_filter() {
            true => Err(ErrorKind::Forbidden
                .because(format!("{what} tells of all documents, so it is refused to an API key with a filter"))),
            false => Ok(()),
        }
    }

    /// Whether some documents are hidden from it.
    pub fn has_key_with_filter(&self) -> bool {
        self.sight.as_ref().is_some_and(|sight| sight.key.filter.is_some())
    }

    /// The script of a filter runs on hidden documents too, so what it says as it fails may be of any.
    pub(super) fn without_secrets(&self, error: Error) -> Error {
        if error.kind != ErrorKind::Script || !self.has_key_with_filter() {
            return error;
        }
        error.kind.because("a script has failed for a document; an API key with a filter is not told why")
    }

    pub(super) fn sees(&self, index: &Index) -> bool {
        self.sight.as_ref().is_none_or(|sight| sight.key.covers(&index.name))
    }

    /// The index of an alias whose other indexes are all hidden.
    pub(super) fn only_visible_index_of(&self, name: &str) -> Option<&Arc<Index>> {
        let [(_, id)] = Vec::from_iter(self.aliases().filter(|(alias, _)| alias.name == name))[..] else { return None };
        self.catalog.indexes_at(self.epoch).find(|index| index.id == id)
    }

    pub(super) fn filter_of_key(&self, index: &Index) -> Result<Option<Query>, Error> {
        let Some(Sight { key, compile }) = &self.sight else { return Ok(None) };
        if !self.sees(index) {
            return Err(Error::no_such_index(&index.name));
        }
        key.filter.as_deref().map(|filter| compile(self, index, filter)).transpose()
    }

    /// Those of its key and of its alias, for a query. If that has vectors, they have none any more, so that they can
    /// [bound](epochal_search::Groups::bounds) its inner searches.
    ///
    /// Whether the key's filter fails must not depend on the query, or it would tell what that matches among the hidden documents.
    /// So a document for which one of its scripts fails is hidden.
    pub(super) async fn filters_for(&self, index: &Index, query: &Query) -> Result<Vec<Query>, Error> {
        let of_alias = self.narrowing.as_deref().filter(|(id, _)| *id == index.id).map(|(_, filter)| filter);
        let mut filters = Vec::new();
        if let Some(mut of_key) = self.filter_of_key(index)? {
            if has_vectors(&of_key) {
                // Neighbours are sought among all that the filters pass, whatever the clauses beside them match.
                let among = Vec::from_iter(of_alias.into_iter().chain(Some(query).filter(|it| !has_vectors(it))));
                let (groups, estimates) = (IndexAtEpoch::new(self, index, None), self.gateway.lengths.estimates());
                let replaced =
                    Box::pin(epochal_search::key_filter_without_vectors(&groups, estimates, index, of_key, &among))
                        .await;
                of_key = replaced.map_err(|error| self.without_secrets(error))?;
            }
            filters.push(epochal_search::without_failures(of_key, self.cluster_version()));
        }
        filters.extend(of_alias.cloned());
        if filters.iter().any(has_vectors) && has_vectors(query) {
            let (groups, estimates) = (IndexAtEpoch::new(self, index, None), self.gateway.lengths.estimates());
            let replaced = Box::pin(epochal_search::without_vectors(&groups, estimates, index, filters)).await;
            filters = vec![replaced.map_err(|error| self.without_secrets(error))?];
        }
        Ok(filters)
    }

    /// Those of some ids whose documents its key may see.
    pub(super) async fn visible_among(&self, index: &Index, ids: &[String]) -> Result<BTreeSet<String>, Error> {
        let (query, sort) = (
            Query::Ids(Arc::from_iter(BTreeSet::from_iter(ids.iter().cloned()))),
            vec![SortKey::new(SortBy::SeqNo, true)],
        );
        let search =
            Search { query, sort, after: None, from: 0, size: ids.len(), count_up_to: 0, aggregations: Vec::new() };
        let hits = Reader { narrowing: None, ..self.clone() }.search(index, &search).await?.hits;
        let visible = self.fetch_for(self.account(), index, &hits, &epochal_model::SourceFilter::Nothing).await?;
        Ok(visible.into_iter().map(|document| document.id).collect())
    }
}

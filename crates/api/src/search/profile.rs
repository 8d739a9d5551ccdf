//! `"profile": true`. What a search costs here is steps and postings, so those are shown in place of Lucene's timings.

use epochal_gateway::{Phase, Profile, Reader};
use epochal_model::{Document, Error, Found, Index, Query, Search, SourceFilter};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use std::sync::Arc;

/// A shard is an object of six members in a tree of JSON, and then some text.
const BYTES_FOR_A_SHARD: usize = 1500;

/// Runs the searches of one request, and adds up their cost if that is wanted.
pub struct Searcher<'a> {
    pub reader: &'a Reader,
    pub index: &'a Arc<Index>,
    pub profile: Option<Mutex<Profile>>,
    /// Whether the request asks for bare totals, which holds for the lists of hits inside its answer too.
    pub total_as_number: bool,
}

impl Searcher<'_> {
    pub async fn search(&self, search: &Search) -> Result<Found, Error> {
        if search.sort.iter().any(super::scripts::needs_documents) {
            return futures::FutureExt::boxed(super::scripts::search(self, search)).await;
        }
        self.search_by_groups(search).await
    }

    /// For one whose keys the groups can work out.
    pub async fn search_by_groups(&self, search: &Search) -> Result<Found, Error> {
        match &self.profile {
            None => self.reader.search(self.index, search).await,
            Some(profile) => self.reader.profile(self.index, search, profile).await,
        }
    }

    /// The documents of what it has found.
    pub async fn fetch(&self, found: &Found, filter: &SourceFilter) -> Result<Vec<Document>, Error> {
        if found.hits.is_empty() { Ok(Vec::new()) } else { self.reader.fetch(self.index, &found.hits, filter).await }
    }

    pub async fn rewrite(&self, query: &Query) -> Result<Query, Error> {
        self.reader.rewrite(self.index, query, self.profile.as_ref()).await
    }

    /// About how much memory [`Searcher::take_profile`] takes.
    pub fn room_for_profile(&self) -> usize {
        let Some(profile) = self.profile.as_ref().map(Mutex::lock) else { return 0 };
        BYTES_FOR_A_SHARD * profile.shards.len() + 2 * profile.plans.iter().map(String::len).sum::<usize>()
    }

    /// The clients that have types for a profile require each shard's `id`, `searches` and `aggregations`.
    pub fn take_profile(&self) -> Option<Json> {
        let index = self.index;
        let Profile { plans, shards, steps, rounds, postings_scanned, postings_moved, documents_checked } =
            std::mem::take(&mut *self.profile.as_ref()?.lock());
        let shard = |(shard, steps): (u32, u64)| {
            let group = index.group_of_shard(shard).0;
            let id = format!("[group-{group}][{}][{shard}]", index.name);
            json!({"id": id, "shard": shard, "group": group, "steps": steps, "searches": [], "aggregations": []})
        };
        // They name the words that a pattern has stood for.
        let is_telling = self.reader.has_limited_key() && index.schema.options.0.source != SourceFilter::All;
        let plans = if is_telling { Vec::new() } else { plans };
        let timing = self.reader.timing();
        let micros = Phase::ALL.map(|phase| (phase.name(), timing.of(phase).as_micros() as u64));
        Some(json!({
            "plans": plans,
            "shards_touched": shards.len(),
            "steps": steps,
            "rounds": rounds,
            "round_trips": self.reader.round_trips(),
            "postings_scanned": postings_scanned,
            "postings_moved": postings_moved,
            "documents_checked": documents_checked,
            "work_in_micros": self.reader.work().as_micros() as u64,
            "time_in_micros": Json::from_iter(micros),
            "shards": Vec::from_iter(shards.into_iter().map(shard)),
        }))
    }
}

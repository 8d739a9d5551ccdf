//! Writes a search's response.

use super::aggregations::Aggregations;
use super::body::SearchBody;
use super::hits::Hits;
use crate::pins;
use epochal_dsl::render::{Quoted, emit};
use epochal_suggest::Suggestions;
use serde_json::Value as Json;

pub struct Answer {
    pub hits: Hits,
    /// Set if the search has a `terminate_after`.
    pub terminated_early: Option<bool>,
    pub aggregations: Aggregations,
    /// What takes their place in a search of several indexes: without and with `typed_keys`.
    pub merged_aggregations: Option<Box<[Json; 2]>>,
    pub suggestions: Suggestions,
    pub profile: Option<Json>,
}

impl Answer {
    /// One that has nothing but hits.
    pub fn of(hits: Hits) -> Answer {
        let (aggregations, suggestions) = Default::default();
        Answer { hits, terminated_early: None, aggregations, merged_aggregations: None, suggestions, profile: None }
    }

    pub fn write_members(&self, out: &mut Vec<u8>, body: &SearchBody, took_ms: u64, typed_keys: bool) {
        out.reserve(self.hits.room_for_documents());
        if let Some(pit) = body.pit() {
            emit!(out, r#""pit_id":"#, Quoted(pins::encode(pit.pin)), ",");
        }
        emit!(out, r#""took":"#, took_ms, r#","timed_out":false"#);
        self.write_shards(out);
        out.push(b',');
        self.hits.write(out, body);
        self.aggregations.write(out, typed_keys);
        if let Some([plain, typed]) = self.merged_aggregations.as_deref() {
            emit!(out, r#","aggregations":"#, Quoted(if typed_keys { typed } else { plain }));
        }
        self.suggestions.write(out, typed_keys);
        if let Some(profile) = &self.profile {
            emit!(out, r#","profile":"#, Quoted(profile));
        }
    }

    pub fn write_count(&self, out: &mut Vec<u8>) {
        emit!(out, r#""count":"#, self.hits.total().0);
        self.write_shards(out);
    }

    fn write_shards(&self, out: &mut Vec<u8>) {
        if let Some(is_early) = self.terminated_early {
            emit!(out, r#","terminated_early":"#, Quoted(is_early));
        }
        let shards: u32 = self.hits.indexes.iter().map(|index| index.shards).sum();
        emit!(out, r#","_shards":{"total":"#, shards, r#","successful":"#, shards, r#","skipped":0,"failed":0}"#);
    }
}

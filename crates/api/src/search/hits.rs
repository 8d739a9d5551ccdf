//! A list of hits, as an answer, a `top_hits` and an `inner_hits` show it.

use super::body::SearchBody;
use crate::documents::{PRIMARY_TERM, room_for};
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::sort::Order;
use epochal_model::FieldKind;
use epochal_model::{Document, Found, Hit, Index, Total, Value};
use epochal_source::render_number;
use serde_json::{Map, Value as Json};
use std::sync::Arc;

/// Room for all but the hits.
const ENVELOPE_BYTES: usize = 1024;

pub struct Hits {
    pub indexes: Vec<Arc<Index>>,
    /// For each hit, the place of its index. Empty if there is only one index.
    pub origins: Vec<usize>,
    pub order: Order,
    /// That of each index, if they were searched apart and their hits merged.
    pub orders: Vec<Order>,
    pub found: Found,
    /// Whether its total is shown as a bare number.
    pub total_as_number: bool,
    /// One for each hit.
    pub documents: Vec<Document>,
    /// One for each hit, if they were asked for.
    pub highlights: Vec<Map<String, Json>>,
    /// Likewise, more members of its JSON.
    pub extras: Vec<Vec<u8>>,
    pub collapsed: Option<Box<Collapsed>>,
}

/// What the hits of a search with a `collapse` show besides.
pub struct Collapsed {
    /// Of the field.
    pub name: String,
    pub kind: FieldKind,
    pub inner_hits: Vec<(String, SearchBody)>,
    /// One for each hit, once they are found.
    pub values: Vec<Option<Value>>,
    /// For each hit, one for each of `inner_hits`.
    pub lists: Vec<Hits>,
}

impl Hits {
    /// Adds the hits of one more index, which must be in the same kind of order. All else stays that of the first.
    pub fn append(&mut self, Hits { indexes, found, documents, highlights, extras, .. }: Hits) {
        let before = self.found.hits.len();
        self.origins.resize(before, 0);
        self.origins.resize(before + found.hits.len(), self.indexes.len());
        self.indexes.extend(indexes);
        self.found.hits.extend(found.hits);
        self.found.max_score = self.found.max_score.into_iter().chain(found.max_score).reduce(f32::max);
        self.documents.extend(documents);
        self.highlights.resize_with(before, Map::new);
        self.highlights.extend(highlights);
        self.extras.resize_with(before, Vec::new);
        self.extras.extend(extras);
    }

    /// About how much of the response it takes, apart from buckets and highlights, which are charged as they are made.
    pub fn room(&self) -> usize {
        const SORT_VALUE_BYTES: usize = 24;
        let of_value = |value: &Option<Value>| match value {
            Some(Value::Keyword(keyword)) => SORT_VALUE_BYTES + escaped_len(keyword),
            _ => SORT_VALUE_BYTES,
        };
        let sort_values: usize = self.found.hits.iter().flat_map(|hit| &hit.sort).map(of_value).sum();
        self.room_for_documents() + sort_values
    }

    pub fn room_for_documents(&self) -> usize {
        ENVELOPE_BYTES + room_for(&self.documents)
    }

    /// Writes `"hits":{…}`.
    pub fn write(&self, out: &mut Vec<u8>, body: &SearchBody) {
        emit!(out, r#""hits":{"#);
        if self.total_as_number {
            emit!(out, r#""total":"#, Quoted(body.count_up_to.map_or(-1, |_| self.total().0 as i64)), ",");
        } else if body.count_up_to.is_some() {
            let (value, relation) = self.total();
            emit!(out, r#""total":{"value":"#, value, r#","relation":""#, relation, r#""},"#);
        }
        let max_score = self.found.max_score.filter(|_| body.track_scores || self.shows_scores(body));
        emit!(out, r#""max_score":"#, Quoted(max_score), r#","hits":["#);
        let opening = |index: &Arc<Index>| {
            let mut opening = Vec::new();
            emit!(&mut opening, r#"{"_index":"#, Quoted(&index.name));
            opening
        };
        let openings = Vec::from_iter(self.indexes.iter().map(opening));
        let mut origins = self.origins.iter();
        let mut extras = self.extras.iter();
        let mut highlights = self.highlights.iter();
        separated(out, self.found.hits.iter().zip(&self.documents).enumerate(), |out, (place, (hit, document))| {
            let origin = *origins.next().unwrap_or(&0);
            emit!(out, &openings[origin][..]);
            self.write_hit(out, body, self.orders.get(origin).unwrap_or(&self.order), hit, document);
            if let Some(highlights) = highlights.next().filter(|fields| !fields.is_empty()) {
                emit!(out, r#","highlight":"#, Quoted(highlights));
            }
            if let Some(collapsed) = &self.collapsed {
                collapsed.write(out, place, body.fields.is_empty());
            }
            emit!(out, extras.next().map_or(&[][..], Vec::as_slice), "}");
        });
        emit!(out, "]}");
    }

    pub fn total(&self) -> (u64, &'static str) {
        match self.found.total {
            Total::Exactly(count) => (count, "eq"),
            Total::MoreThan(count) => (count, "gte"),
        }
    }

    fn shows_scores(&self, body: &SearchBody) -> bool {
        !(body.hides_sort_scores && self.order.is_explicit())
    }

    /// Writes what follows the name of the index.
    fn write_hit(&self, out: &mut Vec<u8>, body: &SearchBody, order: &Order, hit: &Hit, document: &Document) {
        write_identity(out, body, document);
        emit!(out, r#","_score":"#, Quoted(order.score(hit).filter(|_| self.shows_scores(body))));
        write_source(out, document);
        order.write_values(out, hit);
    }
}

impl Collapsed {
    /// Writes what the hit at some place has besides, each after a comma. Its value is left out if it is shown
    /// among other `fields`.
    fn write(&self, out: &mut Vec<u8>, place: usize, shows_value: bool) {
        if let Some(value) = self.values[place].as_ref().filter(|_| shows_value) {
            let value = match value {
                Value::Keyword(keyword) => keyword.as_str().into(),
                Value::Number(number) => render_number(self.kind, *number),
            };
            emit!(out, r#","fields":{"#, Quoted(&self.name), ":[", Quoted(value), "]}");
        }
        if self.inner_hits.is_empty() {
            return;
        }
        emit!(out, r#","inner_hits":{"#);
        let lists = &self.lists[place * self.inner_hits.len()..];
        separated(out, self.inner_hits.iter().zip(lists), |out, ((name, body), hits)| {
            emit!(out, Quoted(name), ":{");
            hits.write(out, body);
            out.push(b'}');
        });
        out.push(b'}');
    }
}

pub fn write_identity(out: &mut Vec<u8>, body: &SearchBody, document: &Document) {
    if !body.fields.hides_metadata {
        emit!(out, r#","_id":"#, Quoted(&document.id));
    }
    if body.show_version {
        emit!(out, r#","_version":"#, document.version);
    }
    if body.show_seq_no {
        emit!(out, r#","_seq_no":"#, document.seq, r#","_primary_term":"#, PRIMARY_TERM);
    }
}

/// With the routing before it.
pub fn write_source(out: &mut Vec<u8>, document: &Document) {
    if let Some(routing) = &document.routing {
        emit!(out, r#","_routing":"#, Quoted(routing));
    }
    if let Some(source) = &document.source {
        emit!(out, r#","_source":"#, &source[..]);
    }
}

//! `collapse`: only the best hit for each value of a field.
//!
//! It takes a page of ordinary hits and keeps the first of each value. While that leaves too few, it searches again
//! without the values that it has. So a value with a million hits costs one more search, and not a million hits.

use super::body::SearchBody;
use super::hits::{Collapsed, Hits};
use super::narrowing::{CONCURRENT_SEARCHES, Narrower, Scope};
use super::plan::Plan;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{Bool, FieldId, Found, Hit, Query, Schema, Search, SortBy, SortKey, SortMode, Value};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value as Json;
use std::collections::BTreeSet;

const MAX_INNER_HITS: usize = 16;
/// A search asks for so many hits for each value that is still wanted.
const HITS_FOR_A_VALUE: usize = 4;
const MAX_HITS_AT_ONCE: usize = 10_000;
/// What a hit's value and each list of its inner hits take in the response, beside their names.
const LABEL_BYTES: usize = 64;

pub struct Collapse {
    field: FieldId,
    pub shown: Collapsed,
}

impl Collapse {
    pub fn parse(schema: &Schema, options: Json, meter: Meter) -> Result<Collapse> {
        let mut options = Object::new("collapse", options)?;
        let name = json::string("field", options.require("field")?)?;
        let (field, mapped) =
            schema.find(&name).filter(|_| schema.nested_around(&name).is_none()).ok_or_else(|| {
                Failure::against_mapping(format!("no mapping found for [{name}] in order to collapse on"))
            })?;
        let lists = options.take("inner_hits").map(json::one_or_many).unwrap_or_default();
        options.ignore(&["max_concurrent_group_searches"]);
        options.finish()?;
        if lists.len() > MAX_INNER_HITS {
            return Err(Failure::illegal(format!("[collapse] is limited to {MAX_INNER_HITS} [inner_hits]")));
        }
        let mut inner_hits = Vec::new();
        for list in lists {
            let mut list = Object::new("inner_hits", list)?;
            let name = list.read("name", json::string)?.unwrap_or_else(|| name.clone());
            list.ignore(&["ignore_unmapped"]);
            let body = SearchBody::parse_inner(list)?;
            Plan::new(&body, schema, meter)?;
            inner_hits.push((name, body));
        }
        let kind = kind_with_doc_values(mapped)?;
        Ok(Collapse { field, shown: Collapsed { name, kind, inner_hits, values: Vec::new(), lists: Vec::new() } })
    }

    pub fn has_inner_hits(&self) -> bool {
        !self.shown.inner_hits.is_empty()
    }

    /// The total and the aggregations are of all the matches. The narrower must have the search's query.
    pub async fn search(&mut self, narrower: &Narrower<'_>, search: &Search) -> Result<Found> {
        let wanted = search.from + search.size;
        let size_for = |values: usize| (HITS_FOR_A_VALUE * values).min(MAX_HITS_AT_ONCE);
        // As the last sort keys, a hit's lowest and highest values come back with it.
        let ends = [SortMode::Min, SortMode::Max].map(|mode| SortBy::Field(self.field, mode));
        let ends = ends.map(|by| SortKey::new(by, false));
        let sort = [&search.sort[..], &ends].concat();
        let mut round = Search { query: Query::All, sort, from: 0, size: size_for(wanted), ..search.clone() };
        let mut found = narrower.search(&Scope::default(), round.clone()).await?;

        let mut page = std::mem::take(&mut found.hits);
        let mut seen = BTreeSet::new();
        loop {
            let is_last = page.len() < round.size;
            for mut hit in page {
                let value = self.take_value(&mut hit)?;
                if found.hits.len() < wanted && seen.insert(value.clone()) {
                    found.hits.push(hit);
                    self.shown.values.push(value);
                }
            }
            if is_last || found.hits.len() == wanted {
                break;
            }
            let size = size_for(wanted - found.hits.len()).max(round.size / 2);
            round = Search { size, count_up_to: 0, aggregations: Vec::new(), ..round };
            let unseen = Query::Bool(Bool { must_not: self.having(&self.shown.values), ..Bool::default() });
            page = narrower.search(&Scope::default().and(&unseen), round.clone()).await?.hits;
        }
        let skipped = search.from.min(found.hits.len());
        found.hits.drain(..skipped);
        self.shown.values.drain(..skipped);

        let labels = self.shown.inner_hits.iter().map(|(name, _)| name).chain([&self.shown.name]);
        let labels: usize = labels.map(|name| LABEL_BYTES + escaped_len(name)).sum();
        let keywords =
            self.shown.values.iter().map(|it| if let Some(Value::Keyword(it)) = it { escaped_len(it) } else { 0 });
        narrower.meter().spend(labels * self.shown.values.len() + keywords.sum::<usize>())?;
        self.shown.lists = self.find_inner_hits(narrower).await?;
        Ok(found)
    }

    fn take_value(&self, hit: &mut Hit) -> Result<Option<Value>> {
        let highest = hit.sort.pop().flatten();
        if hit.sort.pop().flatten() != highest {
            let reason = format!("cannot collapse on [{}], since a document has several values in it", self.shown.name);
            return Err(Failure::illegal(reason).in_search_phase());
        }
        Ok(highest)
    }

    /// A document has one of the values if it matches any of these.
    fn having(&self, values: &[Option<Value>]) -> Vec<Query> {
        let mut queries = Vec::new();
        let mut keywords = Vec::new();
        let mut numbers = Vec::new();
        for value in values {
            match value {
                Some(Value::Keyword(keyword)) => keywords.push(keyword.clone()),
                Some(Value::Number(number)) => numbers.push(*number),
                None => {
                    queries.push(Query::Bool(Bool { must_not: vec![Query::Exists(self.field)], ..Bool::default() }))
                }
            }
        }
        keywords.sort_unstable();
        queries.extend((!keywords.is_empty()).then_some(Query::Terms(self.field, keywords.into())));
        queries.extend((!numbers.is_empty()).then_some(Query::Numbers(self.field, numbers)));
        queries
    }

    async fn find_inner_hits(&self, narrower: &Narrower<'_>) -> Result<Vec<Hits>> {
        let lists = self.shown.inner_hits.len();
        narrower.check_room_for(self.shown.values.len() * lists)?;
        let find = |place: usize| async move {
            let filter = self.having(std::slice::from_ref(&self.shown.values[place / lists])).remove(0);
            narrower.hits(&Scope::default().and(&filter), &self.shown.inner_hits[place % lists].1, Some(&filter)).await
        };
        stream::iter((0..self.shown.values.len() * lists).map(find)).buffered(CONCURRENT_SEARCHES).try_collect().await
    }
}

//! The top level of a search's body, and the parameters that override it.

use super::fields::Wishes;
use super::rescore::Rescorer;
use crate::names::{self, Resolved, Selection};
use crate::pins;
use crate::result_window::{MAX_RESULT_WINDOW, check_window};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::lookups::Lookups;
use epochal_dsl::meter::Meter;
use epochal_dsl::params::{Params, parse_duration};
use epochal_dsl::sort::{Order, SortTypes};
use epochal_dsl::source_filter;
use epochal_dsl::{query, url_query};
use epochal_gateway::{PinUse, Reader};
use epochal_model::ErrorKind;
use epochal_model::{Index, NestedId, Query, SourceFilter, Value};
use epochal_platform::in_proportion_to;
use serde_json::{Value as Json, json};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const DEFAULT_SIZE: u64 = 10;
const DEFAULT_INNER_SIZE: u64 = 3;
const MAX_INNER_WINDOW: usize = 100;
const DEFAULT_COUNT_UP_TO: u64 = 10_000;
const COUNT_ALL: u64 = i64::MAX as u64;
const MAX_BOOSTS: usize = 256;

/// A search whose field names have not been looked up yet.
#[derive(Clone)]
pub struct SearchBody {
    /// What its JSON was charged.
    pub bytes: usize,
    pub target: Target,
    pub selection: Selection,
    pub timeout: Option<Duration>,
    pub source: SourceFilter,
    pub fields: Wishes,
    /// `None` leaves the total out.
    pub count_up_to: Option<u64>,
    /// It takes no more matches than this, unless it is 0.
    pub terminate_after: u64,
    /// Whether the total is a bare number, as it was before Elasticsearch 7.
    pub total_as_number: bool,
    /// Whether `track_total_hits` was given as a number.
    has_count_limit: bool,
    pub track_scores: bool,
    /// Whether several indexes score by the statistics of all of them.
    pub pools_statistics: bool,
    /// As in OpenSearch's top hits and nested hits: if there is a `sort`, a score is shown only among its values.
    pub hides_sort_scores: bool,
    pub show_version: bool,
    pub show_seq_no: bool,
    pub profile: bool,
    pub explain: bool,
    pub rescore: Vec<Json>,
    pub highlight: Option<Json>,
    pub collapse: Option<Json>,
    pub suggest: Option<Json>,
    /// Its number, and how many there are.
    pub(super) slice: Option<(u64, u64)>,
    /// Set if its index is one of several.
    pub(super) among: Option<Arc<Among>>,
    /// Patterns of indexes, each with what their scores are multiplied by.
    pub indices_boost: Vec<(String, f32)>,
    /// The nested objects that it searches, if it is for the inner hits of a `nested` query.
    pub within: Option<NestedId>,
    /// Whether its matches are to be written, so that a lenient query may leave out none, and their sources are whole.
    pub chooses_writes: bool,
    /// Whether those writes delete or replace the matches themselves.
    pub changes_matches: bool,
    /// A list or a pattern leaves out the index of this name, if that was made after this epoch.
    pub leaves_out: Option<(String, epochal_model::Epoch)>,
    /// See [`query::Parts::respelled`]. A deletion of `1.10` must not take `1.1`, though a search for it finds that.
    pub respelled: Arc<BTreeSet<u64>>,
    pub(super) from: usize,
    pub(super) size: usize,
    pub(super) query: Option<Json>,
    /// Takes the place of `query`, for the hits inside another search.
    pub(super) compiled_query: Option<Query>,
    /// What it has from the search around it.
    pub outer: Option<Outer>,
    pub(super) min_score: Option<f32>,
    pub(super) post_filter: Option<Json>,
    /// The name or the definition of its `search_pipeline`.
    pub(super) pipeline: Option<Box<Json>>,
    pub(super) sort: Vec<Json>,
    pub(super) search_after: Option<Vec<Json>>,
    pub(super) aggregations: Option<Json>,
    /// Set for a page of a scroll, with the engine's sort values of the hit before it.
    pub(super) scrolls_after: Option<Option<Vec<Option<Value>>>>,
}

/// What a search looks in.
#[derive(Clone)]
pub enum Target {
    Index(String),
    Pit(PinUse),
}

/// What the search of each index knows of all of them.
pub struct Among {
    pub indexes: Vec<Arc<Index>>,
    pub sort: SortTypes,
}

/// What a list of top hits or inner hits has from the search that it is part of.
#[derive(Clone)]
pub struct Outer {
    /// Its words are the ones to highlight.
    pub query: Query,
    pub parts: query::Parts,
    /// They reorder only a list that goes by score alone.
    pub rescorers: Vec<Rescorer>,
}

impl SearchBody {
    pub fn parse(mut body: Object, index: Option<&str>, params: &mut Params<'_>) -> Result<SearchBody> {
        for name in [
            "from",
            "size",
            "track_total_hits",
            "track_scores",
            "version",
            "seq_no_primary_term",
            "explain",
            "terminate_after",
        ] {
            if let Some(value) = params.take(name) {
                body.set(name, if value.is_empty() { true.into() } else { value.into() });
            }
        }
        url_query::move_into(&mut body, params);
        if let Some(names) = params.take("stored_fields") {
            body.set("stored_fields", names.split_terminator(',').collect());
        }
        if let Some(names) = params.take("docvalue_fields") {
            let own = body.read("docvalue_fields", json::array)?.unwrap_or_default();
            body.set("docvalue_fields", own.into_iter().chain(names.split_terminator(',').map(Json::from)).collect());
        }
        let mut search = SearchBody::parse_without_url(body, index)?;
        search.selection = Selection::from_params(params)?;
        search.pools_statistics = params.take("search_type").map_or(Ok(false), |name| pools_statistics(&name))?;
        if let Some(name) = params.take("search_pipeline")
            && search.pipeline.replace(Box::new(name.into())).is_some()
        {
            return Err(Failure::illegal("[search_pipeline] cannot be in both the URL and the body"));
        }
        if let Some(source) = source_filter::from_params(params)? {
            search.source = source;
        }
        if let Some(keys) = params.take("sort") {
            let key = |key: &str| key.rsplit_once(':').map_or(json!(key), |(field, order)| json!({field: order}));
            search.sort.extend(keys.split(',').map(key));
        }
        Ok(search)
    }

    pub fn parse_count(mut body: Object, index: Option<&str>) -> Result<SearchBody> {
        let query = body.take("query");
        body.finish()?;
        let search = SearchBody::parse_without_url(Object::empty("count"), index)?;
        Ok(SearchBody { query, size: 0, count_up_to: Some(COUNT_ALL), ..search })
    }

    /// The options of `top_hits` or `inner_hits`.
    pub fn parse_inner(mut options: Object) -> Result<SearchBody> {
        const OPTIONS: &[&str] = &[
            "from",
            "size",
            "sort",
            "_source",
            "highlight",
            "version",
            "seq_no_primary_term",
            "track_scores",
            "stored_fields",
            "docvalue_fields",
            "script_fields",
            "fields",
        ];
        const TREE_BYTES_FOR_A_BYTE: usize = 16;
        let mut text_bytes = 0;
        let mut body = Object::empty("inner hits");
        body.set("size", DEFAULT_INNER_SIZE.into());
        body.set("track_total_hits", true.into());
        for (name, value) in OPTIONS.iter().filter_map(|name| Some((name, options.take(name)?))) {
            text_bytes += value.to_string().len();
            body.set(name, value);
        }
        options.allow("explain", false)?;
        options.finish()?;
        let search =
            SearchBody { bytes: TREE_BYTES_FOR_A_BYTE * text_bytes, ..SearchBody::parse_without_url(body, None)? };
        if search.from + search.size > MAX_INNER_WINDOW {
            let reason = format!("[from] + [size] of top hits and inner hits is limited to {MAX_INNER_WINDOW}");
            return Err(Failure::illegal(reason).in_search_phase());
        }
        Ok(search)
    }

    pub fn inside(&self, outer: Outer, query: Query) -> SearchBody {
        SearchBody { compiled_query: Some(query), outer: Some(outer), ..self.clone() }
    }

    pub fn parse_without_url(mut body: Object, index: Option<&str>) -> Result<SearchBody> {
        let target = match (index, body.take("pit")) {
            (Some(index), None) => Target::Index(index.to_owned()),
            (None, Some(pit)) => Target::Pit(pins::parse_use(pit)?),
            (Some(_), Some(_)) => return Err(Failure::invalid("[indices] cannot be used with point in time")),
            (None, None) => Target::Index("*".into()),
        };
        let from = body.read("from", json::count)?.unwrap_or(0);
        let size = body.read("size", json::count)?.unwrap_or(DEFAULT_SIZE);
        check_window(from.saturating_add(size), MAX_RESULT_WINDOW)?;
        let fields = Wishes::take(&mut body)?;
        let usual_source = if fields.hides_source { SourceFilter::Nothing } else { SourceFilter::All };
        let given_limit = body.read("track_total_hits", count_up_to)?;
        let mut search = SearchBody {
            bytes: 0,
            selection: Selection::default(),
            scrolls_after: None,
            among: None,
            chooses_writes: false,
            changes_matches: false,
            leaves_out: None,
            respelled: Arc::default(),
            hides_sort_scores: false,
            pools_statistics: false,
            target,
            total_as_number: false,
            has_count_limit: given_limit.flatten().is_some_and(|limit| limit != COUNT_ALL),
            timeout: body.read("timeout", |name, time| parse_duration(name, &json::string(name, time)?))?,
            source: body.read("_source", source_filter::from_json)?.unwrap_or(usual_source),
            fields,
            count_up_to: given_limit.unwrap_or(Some(DEFAULT_COUNT_UP_TO)),
            terminate_after: body.read("terminate_after", json::count)?.unwrap_or(0),
            track_scores: body.read("track_scores", json::flag)?.unwrap_or(false),
            show_version: body.read("version", json::flag)?.unwrap_or(false),
            show_seq_no: body.read("seq_no_primary_term", json::flag)?.unwrap_or(false),
            within: None,
            from: from as usize,
            size: size as usize,
            profile: body.read("profile", json::flag)?.unwrap_or(false),
            explain: body.read("explain", json::flag)?.unwrap_or(false),
            rescore: body.take("rescore").map(json::one_or_many).unwrap_or_default(),
            highlight: body.take("highlight"),
            collapse: body.take("collapse"),
            suggest: body.take("suggest"),
            slice: body.read("slice", parse_slice)?,
            indices_boost: body.read("indices_boost", parse_boosts)?.unwrap_or_default(),
            query: body.take("query"),
            compiled_query: None,
            outer: None,
            min_score: body.read("min_score", json::number)?.map(|min| min as f32),
            post_filter: body.take("post_filter"),
            pipeline: body.take("search_pipeline").map(Box::new),
            sort: body.take("sort").map(json::one_or_many).unwrap_or_default(),
            search_after: body.read("search_after", json::array)?,
            aggregations: body.take("aggs").or_else(|| body.take("aggregations")),
        };
        // As in OpenSearch, a search that asks only for suggestions has no hits.
        if search.suggest.is_some() && search.query.is_none() && search.aggregations.is_none() {
            search.compiled_query = Some(Query::None);
        }
        if search.search_after.is_some() && search.collapse.is_some() {
            return Err(Failure::illegal("[collapse] cannot be used with [search_after]").in_search_phase());
        }
        if search.search_after.is_some() && from > 0 {
            return Err(Failure::illegal("[from] must be 0 when [search_after] is used").in_search_phase());
        }
        if let Some(name) = search.collapse.as_ref().and_then(|collapse| collapse["field"].as_str()) {
            search.fields.add_collapsed(name);
        }
        // They only name counters of OpenSearch's own.
        body.ignore(&["stats"]);
        body.finish().map(|()| search)
    }

    /// A bare number cannot say "at least", so it must be exact.
    pub fn show_total_as_number(&mut self) -> Result<()> {
        if let Some(limit) = self.count_up_to.filter(|_| self.has_count_limit) {
            return Err(Failure::illegal(format!(
                "[rest_total_hits_as_int] cannot be used if the tracking of total hits is not accurate, got {limit}"
            )));
        }
        self.total_as_number = true;
        self.count_up_to = self.count_up_to.and(Some(COUNT_ALL));
        Ok(())
    }

    /// The options of its query, if that is a `hybrid`.
    pub(super) fn hybrid(&self) -> Option<&Json> {
        self.query.as_ref()?.as_object().filter(|query| query.len() == 1)?.get("hybrid")
    }

    pub fn has_search_after(&self) -> bool {
        self.search_after.is_some()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn check_scroll(&self) -> Result<()> {
        let obstacle = match self {
            SearchBody { target: Target::Pit(_), .. } => "using [point in time] is not allowed",
            SearchBody { from: 1.., .. } => "using [from] is not allowed",
            SearchBody { size: 0, .. } => "[size] cannot be [0]",
            SearchBody { search_after: Some(_), .. } => "[search_after] cannot be used",
            SearchBody { collapse: Some(_), .. } => "[collapse] cannot be used",
            SearchBody { terminate_after: 1.., .. } => "[terminate_after] cannot be used",
            SearchBody { count_up_to: None, .. } => "disabling [track_total_hits] is not allowed",
            _ => return Ok(()),
        };
        Err(Failure::invalid(&format!("{obstacle} in a scroll context")))
    }

    pub fn slice_number(&self) -> Option<u64> {
        self.slice.map(|(number, _)| number)
    }

    /// Whether each page of a scroll of several indexes must be merged from all. Otherwise it goes through one after another.
    pub fn must_merge_scroll(&self, version: ClusterVersion) -> Result<bool> {
        let keys = Vec::from_iter(self.sort.iter().flat_map(|entry| {
            entry.as_object().into_iter().flat_map(|keys| keys.keys().map(String::as_str)).chain(entry.as_str())
        }));
        let is_unordered = match self.sort.len() {
            0 => self.query.as_ref().is_none_or(|query| query.get("match_all").is_some()),
            entries => entries == 1 && keys == ["_doc"],
        };
        if is_unordered && self.aggregations.is_none() && self.suggest.is_none() {
            return Ok(false);
        }
        // An older gateway would misread its id, and a batch of writes is for one index.
        if version < ClusterVersion::V11 || self.chooses_writes {
            return Err(Failure::illegal(
                "a scroll of several indexes needs a [sort] by [_doc] alone, and no [aggs] or [suggest]",
            ));
        }
        if keys.len() > 1 && keys.contains(&"_doc") {
            return Err(Failure::illegal(
                "a scroll of several indexes cannot sort by [_doc] beside other keys; leave it out, as ties keep an order anyway",
            ));
        }
        Ok(true)
    }

    /// A page of a scroll. Only one of them has to look at every match.
    pub fn for_scroll(&self, after: Option<Vec<Option<Value>>>, size: usize, counts: bool) -> SearchBody {
        let mut page = SearchBody { scrolls_after: Some(after), size, ..self.clone() };
        page.count_up_to = counts.then_some(COUNT_ALL);
        page.aggregations.take_if(|_| !counts);
        page.suggest.take_if(|_| !counts);
        page
    }

    pub fn with_size(&self, size: usize) -> SearchBody {
        SearchBody { size, ..self.clone() }
    }

    /// What is left of its page and of its count by its `terminate_after`.
    pub fn cut_short(&self) -> Result<SearchBody> {
        if self.aggregations.is_some() || self.collapse.is_some() || self.search_after.is_some() {
            return Err(Failure::illegal("[terminate_after] cannot be used with [aggs], [collapse] or [search_after]"));
        }
        let size = self.size.min((self.terminate_after as usize).saturating_sub(self.from));
        Ok(SearchBody { size, count_up_to: Some(self.terminate_after.min(COUNT_ALL)), ..self.clone() })
    }

    pub fn for_count(&self) -> SearchBody {
        let scrolls_after = self.slice.map(|_| None);
        SearchBody { size: 0, count_up_to: Some(COUNT_ALL), scrolls_after, ..self.clone() }
    }

    /// `from`, and what to ask of each of some indexes: all hits up to the end of the page.
    pub fn for_each_index(&self, indexes: &[Arc<Index>], meter: Meter) -> Result<(usize, SearchBody)> {
        if indexes.is_empty() {
            let mut bare = SearchBody::parse_without_url(Object::empty("search"), None)?;
            bare.count_up_to = self.count_up_to;
            return Ok((0, bare));
        }
        if self.collapse.is_some() || self.suggest.is_some() || self.profile {
            return Err(Failure::illegal("[collapse], [suggest] and [profile] need one index, not several indexes"));
        }
        let mut sort = SortTypes::default();
        for index in indexes.iter().filter(|_| !self.sort.is_empty()) {
            let (scratch, lookups) = (meter.account.part(), Lookups::default());
            let meter = Meter { lookups: Some(&lookups), ..meter.on(&scratch) };
            meter.spend(self.bytes)?;
            sort.add(&in_proportion_to(self.bytes, || Order::parse(&index.schema, None, self.sort.clone(), meter))?)?;
        }
        let among = Some(Arc::new(Among { indexes: indexes.to_vec(), sort }));
        Ok((self.from, SearchBody { from: 0, size: self.from + self.size, among, ..self.clone() }))
    }

    pub fn with_aggregations(self, aggregations: Json) -> SearchBody {
        SearchBody { aggregations: Some(aggregations), ..self }
    }

    pub fn aggregations(&self) -> Option<&Json> {
        self.aggregations.as_ref()
    }

    pub fn pit(&self) -> Option<PinUse> {
        match self.target {
            Target::Pit(pit) => Some(pit),
            Target::Index(_) => None,
        }
    }

    /// Those that it searches.
    pub(super) fn indexes(&self, reader: &Reader) -> Result<Vec<Arc<Index>>> {
        for (name, _) in &self.indices_boost {
            self.selection.check_known(reader, name)?;
        }
        match &self.target {
            Target::Index(name) => reader.open_index(name).map(|index| vec![index]).or_else(|_| {
                let selection = if self.changes_matches { self.selection.changing() } else { self.selection };
                let mut indexes = selection.select_open(reader, name)?;
                if let Some((left_out, after)) = &self.leaves_out {
                    indexes.retain(|index| !(index.name == *left_out && reader.is_newer(index.id, *after)));
                }
                if self.changes_matches {
                    let counted = self.selection.parts_that_count(name);
                    names::check_exclusions_spare(reader, &indexes, &counted)?;
                    // A pattern that is expanded only to closed indexes spares no open one.
                    if counted != **name && reader.cluster_version() >= ClusterVersion::V11 {
                        names::check_exclusions_spare(reader, &indexes, name)?;
                    }
                }
                Ok(indexes)
            }),
            Target::Pit(_) => {
                let index = reader
                    .pinned_index()
                    .ok_or_else(|| ErrorKind::PinMissing.because("the point in time has ended"))?;
                reader.check_open(&index)?;
                Ok(vec![index])
            }
        }
    }

    /// What it searches of one of its indexes.
    pub(super) fn resolve(&self, reader: &Reader, index: Arc<Index>) -> Result<Resolved> {
        match &self.target {
            Target::Index(expression) => self.selection.resolve(reader, index, expression),
            Target::Pit(_) => Ok(Resolved::whole(index)),
        }
    }

    /// What it searches.
    pub(super) fn resolve_all(&self, reader: &Reader) -> Result<Vec<Resolved>> {
        self.indexes(reader)?.into_iter().map(|index| self.resolve(reader, index)).collect()
    }
}

/// Whether a `search_type` has several indexes score by the statistics of all of them. Those of one are exact anyway.
pub fn pools_statistics(search_type: &str) -> Result<bool> {
    match search_type {
        "query_then_fetch" => Ok(false),
        "dfs_query_then_fetch" => Ok(true),
        other => Err(Failure::illegal(format!(
            "No search type for [{other}]; [search_type] is [query_then_fetch] or [dfs_query_then_fetch]"
        ))),
    }
}

fn parse_slice(_: &str, json: Json) -> Result<(u64, u64)> {
    const MAX_SLICES: u64 = 1024;
    let mut options = Object::new("slice", json)?;
    let (id, max) = (json::count("id", options.require("id")?)?, json::count("max", options.require("max")?)?);
    options.drop_default("field", "_id".into());
    if id >= max || !(2..=MAX_SLICES).contains(&max) {
        return Err(Failure::illegal(format!("[slice] needs a [max] from 2 to {MAX_SLICES}, and an [id] below that")));
    }
    options.finish().map(|()| (id, max))
}

fn parse_boosts(name: &str, json: Json) -> Result<Vec<(String, f32)>> {
    let mut boosts = Vec::new();
    for entry in json::one_or_many(json) {
        for (pattern, boost) in json::members(name, entry)? {
            boosts.push((pattern, json::number(name, boost)? as f32));
        }
    }
    if boosts.len() > MAX_BOOSTS || boosts.iter().any(|(_, boost)| !(0.0..=f32::MAX).contains(boost)) {
        return Err(Failure::illegal(format!("[{name}] takes at most {MAX_BOOSTS} boosts, and none that is negative")));
    }
    Ok(boosts)
}

fn count_up_to(name: &str, json: Json) -> Result<Option<u64>> {
    match json::as_flag(&json) {
        Some(all) => Ok(all.then_some(COUNT_ALL)),
        None if json == -1 || json == "-1" => Ok(None),
        None => json::count(name, json).map(|limit| Some(limit.min(COUNT_ALL))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(body: Json, url: &str) -> Result<SearchBody> {
        SearchBody::parse(Object::new("search", body)?, Some("shop"), &mut Params::parse(url)?)
    }

    #[test]
    fn the_url_overrides_the_body() {
        let body = json!({"size": 3, "from": 2, "track_total_hits": 5});
        let search = parse(body, "size=7&track_total_hits=false&version&sort=a:desc,b").unwrap();
        assert_eq!((search.from, search.size, search.count_up_to, search.show_version), (2, 7, None, true));
        assert_eq!(search.sort, [json!({"a": "desc"}), json!("b")]);
    }

    #[test]
    fn a_bad_body_names_its_fault() {
        for (body, fault) in [
            (json!({"collapse": {}, "search_after": [1]}), "[collapse]"),
            (json!({"explain": "why"}), "[explain]"),
            (json!({"size": -1}), "[size]"),
            (json!({"from": 99_991}), "[100001]"),
            (json!({"from": u64::MAX}), "too large"),
            (json!({"from": 1, "search_after": [1]}), "[from]"),
            (json!({"aggs": {}, "aggregations": {}}), "[aggregations]"),
            (json!({"pit": {"id": "0".repeat(32)}}), "[indices]"),
        ] {
            assert!(parse(body, "").err().expect(fault).reason.contains(fault), "{fault}");
        }
    }
}

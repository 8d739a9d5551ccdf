//! Compiles a search's body with the mapping of its epoch.

use super::asked_hits::InnerHits;
use super::body::SearchBody;
use super::hybrid::{Fuser, union_of};
use crate::result_window::{check_window, result_window};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::pipeline::Fusion;
use epochal_dsl::query::{self, Hybrid};
use epochal_dsl::sort::{self, Order};
use epochal_model::{Bool, FunctionScore, Query, Schema, Search, Slot, SortBy, SortKey};
use epochal_platform::in_proportion_to;

/// A running search holds its query again, compiled and in its steps. These are far denser than a tree of JSON, but a
/// text is as long in each.
const COPIES_OF_A_BODY: usize = 2;

/// A search for the engine, and what is needed to read its result. How it is run is another plan, the engine's own.
pub struct Plan {
    /// It has no aggregations yet.
    pub search: Search,
    /// What the hits must match too, but not what is aggregated.
    pub post_filter: Option<Query>,
    /// Set if the query is the union of a `hybrid`'s, and the hits are to have their fused scores.
    pub fuser: Option<Box<Fuser>>,
    pub order: Order,
    pub parts: query::Parts,
}

impl Plan {
    /// Leaves the body whole, as a read that is tried again may meet another mapping.
    pub fn new(body: &SearchBody, schema: &Schema, meter: Meter) -> Result<Plan> {
        in_proportion_to(body.bytes, || Plan::compile(body, schema, meter, false))
    }

    /// One that is not run, but says which statistics the search would score by.
    pub fn for_statistics(body: &SearchBody, schema: &Schema, meter: Meter) -> Result<Plan> {
        in_proportion_to(body.bytes, || Plan::compile(body, schema, meter, true))
    }

    fn compile(body: &SearchBody, schema: &Schema, meter: Meter, is_for_statistics: bool) -> Result<Plan> {
        meter.spend(COPIES_OF_A_BODY * body.bytes)?;
        check_window((body.from + body.size) as u64, result_window(schema))?;
        if body.within.is_some() && body.fields.scripts.is_some() {
            return Err(Failure::illegal("[script_fields] are not supported for nested objects"));
        }
        let mut parts = body.outer.as_ref().map(|outer| outer.parts.clone()).unwrap_or_default();
        parts.respelled = body.respelled.clone();
        parts.is_for_statistics = is_for_statistics;
        let hybrid =
            body.hybrid().map(|options| Hybrid::compile(schema, options.clone(), meter, &mut parts)).transpose()?;
        let mut compile = |query| query::compile_with_parts(schema, query, meter, &mut parts);
        let query = match (&hybrid, &body.query) {
            (Some(hybrid), _) => union_of(&hybrid.queries, meter.cluster_version),
            (None, Some(query)) => compile(query.clone())?,
            (None, None) => body.compiled_query.clone().unwrap_or(Query::All),
        };
        let query = match body.min_score.filter(|_| hybrid.is_none()) {
            None => query,
            min_score => FunctionScore { min_score, ..FunctionScore::of(query) }.into(),
        };
        let post_filter = body.post_filter.clone().map(compile).transpose()?;
        // Bad options are refused even if no hit will show them.
        InnerHits::parse_all(schema, &parts.inner_hits)?;
        if let Some(failure) = parts.passed_over.take().filter(|_| body.chooses_writes) {
            return Err(failure);
        }
        let mut order = Order::parse(schema, body.within, body.sort.clone(), meter)?;
        if let Some(among) = &body.among {
            order.agree_with(&among.sort);
        }
        if body.scrolls_after.is_some() && query == Query::All {
            order = order.knowing_equal_scores();
        }
        let pages = body.search_after.is_some() || body.from > 0 && body.outer.is_none();
        if pages && body.pit().is_none() && order.needs_pit_to_page() {
            return Err(Failure::invalid(
                "paging by [_doc] or [_shard_doc] needs a point in time, as they change between epochs; \
                 give a [pit], use a scroll, or sort by a unique field",
            ));
        }
        if body.search_after.is_some() && body.pit().is_none() && parts.is_shuffled && order.pages_by_score() {
            return Err(Failure::invalid("paging by a [random_score] needs a [seed] or a [pit]"));
        }
        let after = body.search_after.as_deref().map(|values| order.after(values, meter)).transpose()?;
        if body.slice.is_some() && body.pit().is_none() && body.scrolls_after.is_none() {
            return Err(Failure::invalid("[slice] can only be used with a scroll or a point in time"));
        }
        let query = match body.slice {
            Some(slice) => sliced_by_id(query, slice),
            None => query,
        };
        let mut search = Search {
            query,
            sort: order.keys(),
            after,
            from: body.from,
            size: body.size,
            count_up_to: body.count_up_to.unwrap_or(0),
            aggregations: Vec::new(),
        };
        add_hidden_keys(body, &mut order, &mut search);
        if let Some(after) = &body.scrolls_after {
            // A plan that lacks a lookup is never run, and may have other keys than the one that is.
            let is_final = meter.lookups.is_none_or(|lookups| lookups.wanted().is_none());
            if is_final && after.as_ref().is_some_and(|after| !sort::fit_keys(schema, &search.sort, after)) {
                return Err(not_a_scroll_id());
            }
            search.after = after.clone();
        }
        let fuser = hybrid.map(|hybrid| Fuser::new(hybrid, body, &search, schema, meter)).transpose()?.flatten();
        // A bad pipeline is refused even where it has no effect.
        body.pipeline.as_ref().filter(|_| fuser.is_none()).map(|it| Fusion::of(it, meter)).transpose()?;
        Ok(Plan { search, post_filter, fuser: fuser.map(Box::new), order, parts })
    }
}

/// Those that break ties, and then the score if it is only to be shown.
fn add_hidden_keys(body: &SearchBody, order: &mut Order, search: &mut Search) {
    if body.scrolls_after.is_some() {
        // Only a key can say where among the ties the last page ended.
        if search.sort.iter().all(|key| key.by != SortBy::Seq) {
            search.sort.push(sort::NEWEST_FIRST);
        }
    } else if body.within.is_none() {
        order.break_ties(search);
    }
    if body.track_scores {
        // Left to themselves, documents that tie come newest first, and nested objects as in their source.
        order.track_scores(search, SortKey::new(SortBy::Seq, body.within.is_none()));
    }
}

/// Each slice takes a range of the slots, so no edit moves a document to another.
fn sliced_by_id(query: Query, (id, max): (u64, u64)) -> Query {
    let slots = Vec::from_iter((0..=u8::MAX).filter(|&slot| (u64::from(slot) * max) >> u8::BITS == id).map(Slot));
    let own = slots.first().zip(slots.last()).map_or(Query::None, |(&first, &last)| Query::Slots(first, last));
    Query::Bool(Bool { must: vec![query], filter: vec![own], ..Bool::default() })
}

pub fn not_a_scroll_id() -> Failure {
    Failure::illegal("Cannot parse scroll id")
}

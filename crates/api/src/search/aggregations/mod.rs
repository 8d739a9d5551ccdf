//! Aggregations. [`parse`] reads their [`tree`], and [`evaluate`] works it out. Each kind has a module of its own.

mod branches;
mod calendar;
mod common;
mod composite;
mod count;
mod dates;
mod distribution;
mod evaluate;
mod filters;
#[cfg(test)]
#[path = "../../../../dsl/src/fixture.rs"]
mod fixture;
mod missing;
mod numbers;
mod parse;
mod pipelines;
mod scripted;
mod selector;
mod terms;
mod tree;

use super::body::SearchBody;
use super::narrowing::{Narrower, Scope};
pub use common::check_buckets;
use epochal_dsl::failure::Result;
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{emit, separated};
use epochal_model::{Aggregated, Index, Schema};
use epochal_platform::in_proportion_to;
use evaluate::Evaluation;
use serde_json::Value as Json;
use std::sync::Arc;
use tree::{Aggregation, Kind, Outcome};

/// The aggregations of a search.
#[derive(Default)]
pub struct Aggregations {
    asked: Vec<Aggregation>,
    /// One for each, once they are answered.
    outcomes: Vec<Outcome>,
}

impl Aggregations {
    /// Those that a search asks for.
    pub fn of(body: &SearchBody, schema: &Schema, meter: Meter) -> Result<Aggregations> {
        let Some(all) = body.aggregations() else { return Ok(Aggregations::default()) };
        let among = body.among.as_ref().map_or(&[][..], |among| &among.indexes);
        in_proportion_to(body.bytes, || Aggregations::parse(schema, among, all.clone(), meter))
    }

    fn parse(schema: &Schema, among: &[Arc<Index>], all: Json, meter: Meter) -> Result<Aggregations> {
        Ok(Aggregations { asked: parse::parse(schema, among, all, meter)?, outcomes: Vec::new() })
    }

    /// What the search itself is to count.
    pub fn requests(&self) -> Vec<epochal_model::Aggregation> {
        self.asked.iter().flat_map(Aggregation::requests).collect()
    }

    pub fn need_more_searches(&self) -> bool {
        let is_plain = |it: &Aggregation| match &it.kind {
            Kind::Terms(terms) => !terms.needs_more_searches(),
            kind => matches!(kind, Kind::Numbers(_) | Kind::Count(_) | Kind::Distribution(_)) && it.missing.is_none(),
        };
        !self.asked.iter().all(|aggregation| is_plain(aggregation) && aggregation.inner.is_empty())
    }

    /// Takes the answers to the requests, if those are all that is needed.
    pub fn finish(&mut self, results: Vec<Aggregated>, meter: Meter) -> Result<()> {
        self.outcomes = Evaluation::new(meter).begin(&self.asked, results)?;
        Ok(())
    }

    /// Takes the answers to the requests, and makes the further searches.
    pub async fn finish_with(&mut self, results: Vec<Aggregated>, narrower: &Narrower<'_>) -> Result<()> {
        let evaluation = Evaluation::new(narrower.meter());
        self.outcomes = evaluation.begin(&self.asked, results)?;
        evaluation.complete(narrower, &Scope::default(), &Vec::from_iter(&self.asked), &mut self.outcomes).await
    }

    /// Writes `,"aggregations":{…}`, if there are any.
    pub fn write(&self, out: &mut Vec<u8>, typed_keys: bool) {
        if self.asked.is_empty() {
            return;
        }
        emit!(out, r#","aggregations":{"#);
        separated(out, self.asked.iter().zip(&self.outcomes), |out, (it, outcome)| it.write(out, outcome, typed_keys));
        out.push(b'}');
    }
}

#[cfg(test)]
mod tests {
    use super::fixture::{field, schema};
    use super::parse::MAX_DEPTH;
    use super::*;
    use epochal_model::{BucketOrder, TermsAggregation};
    use serde_json::json;

    fn request(definition: Json) -> Result<Option<epochal_model::Aggregation>> {
        Ok(Aggregations::parse(&schema(), &[], json!({"a": definition}), Meter::unlimited())?.requests().pop())
    }

    #[test]
    fn options_are_read() {
        let order = json!([{"_count": "asc"}, {"_key": "asc"}]);
        let parsed = request(json!({"terms": {"field": "tags", "size": 3, "order": order}}));
        let expected =
            TermsAggregation { field: field("tags"), size: 3, min_count: 1, order: BucketOrder::CountAscending };
        assert_eq!(parsed.unwrap(), Some(epochal_model::Aggregation::Terms(expected)));
        assert_eq!(request(json!({"terms": {"field": "nothing"}})).unwrap(), None);
    }

    #[test]
    fn a_histogram_is_not_filled_beyond_the_limit_on_buckets() {
        let all = json!({"a": {"histogram": {"field": "price", "interval": 1}}});
        let mut all = Aggregations::parse(&schema(), &[], all, Meter::unlimited()).unwrap();
        let failure = all.finish(vec![Aggregated::Counts(vec![(0.0, 1), (1e18, 1)])], Meter::unlimited()).unwrap_err();
        assert_eq!(failure.name, "too_many_buckets_exception");
    }

    #[test]
    fn a_bad_aggregation_names_its_fault() {
        for (definition, fault) in [
            (json!({"rare_terms": {"field": "price"}}), "[rare_terms]"),
            (json!({"percentiles": {"field": "price", "percents": [101]}}), "[percents]"),
            (json!({"composite": {"sources": [{"a": {"histogram": {}}}]}}), "[histogram]"),
            (json!({"min": {"field": "price"}, "aggs": {"b": {"global": {}}}}), "[global]"),
            (json!({"min": {"field": "price"}, "aggs": {"b": {"min": {"field": "price"}}}}), "[aggs]"),
            (json!({"terms": {"field": "tags", "order": {"cheapest": "asc"}}}), "[cheapest]"),
            (json!({"terms": {"field": "price", "include": "1.*"}}), "[include]"),
            (json!({"filters": {"filters": []}}), "[filters]"),
            (json!({"date_histogram": {"field": "listed", "calendar_interval": "2d"}}), "[calendar_interval]"),
            (json!({"top_hits": {"size": 101}}), "[size]"),
            (
                (0..MAX_DEPTH).fold(json!({}), |inner, _| json!({"missing": {"field": "tags"}, "aggs": {"b": inner}})),
                "levels",
            ),
            (json!({"terms": {"field": "price", "missing": 1.5}}), "[missing]"),
            (json!({"terms": {"script": "1", "missing": 1}}), "[script]"),
            (json!({"terms": {"field": "tags", "size": 0}}), "[size]"),
            (json!({"terms": {"field": "tags", "order": [{"_count": "asc"}, {"_key": "desc"}]}}), "[order]"),
            (json!({"terms": {"field": "title"}}), "[title]"),
            (json!({"min": {"field": "tags"}}), "[tags]"),
            (json!({"histogram": {"field": "price", "interval": 0}}), "[interval]"),
            (json!({"histogram": {"field": "price", "interval": 1, "hard_bounds": {}}}), "[hard_bounds]"),
            (json!({"range": {"field": "price", "ranges": []}}), "[ranges]"),
            (json!({"range": {"field": "price", "ranges": [{"from": "cheap"}]}}), "cheap"),
        ] {
            assert!(request(definition).expect_err(fault).reason.contains(fault), "{fault}");
        }
    }
}

//! Aggregations. None has others inside it.

mod numbers;
mod terms;

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use crate::reply::{Quoted, emit, escaped_len, separated};
use epochal_model::{Aggregated, Field, FieldId, Schema, Value};
use numbers::Numbers;
use serde_json::Value as Json;
use terms::Terms;

const MAX_AGGREGATIONS: usize = 64;
const MAX_BUCKETS: usize = 65_535;
/// A bucket without its keyword, in a result and in the response.
const BUCKET_BYTES: usize = 160;

pub struct Aggregation {
    name: String,
    kind: Kind,
    /// `None` until it is answered, and for good if the field is not mapped.
    result: Option<Aggregated>,
}

enum Kind {
    Terms(Terms),
    Numbers(Numbers),
}

impl Aggregation {
    /// What to ask the engine, if the field is mapped.
    pub fn request(&self) -> Option<epochal_model::Aggregation> {
        match &self.kind {
            Kind::Terms(terms) => terms.request(),
            Kind::Numbers(numbers) => numbers.request(),
        }
    }
}

pub fn parse(schema: &Schema, all: Json) -> Result<Vec<Aggregation>> {
    let all = json::members("aggs", all)?;
    if all.len() > MAX_AGGREGATIONS {
        return Err(Failure::illegal(format!("[aggs] is limited to {MAX_AGGREGATIONS} aggregations")));
    }
    all.into_iter().map(|(name, definition)| parse_one(schema, name, definition)).collect()
}

fn parse_one(schema: &Schema, name: String, definition: Json) -> Result<Aggregation> {
    let mut definition = Object::new("aggregation", definition)?;
    let given = ["terms"].iter().chain(numbers::TYPES).find_map(|&kind| Some((kind, definition.take(kind)?)));
    definition.finish()?;
    let (kind, options) = given.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a type")))?;

    let mut options = Object::new(kind, options)?;
    let field = options.read("field", json::string)?;
    let mapped = field.as_deref().map(|field| look_up(schema, field)).transpose()?.flatten();
    let kind = match kind {
        "terms" => Kind::Terms(Terms::parse(&name, mapped, &mut options)?),
        _ => Kind::Numbers(Numbers::parse(kind, mapped, &mut options)?),
    };
    options.finish()?;
    field.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a [field]")))?;
    Ok(Aggregation { name, kind, result: None })
}

fn look_up<'a>(schema: &'a Schema, field: &str) -> Result<Option<(FieldId, &'a Field)>> {
    if ["_id", "_index", "_seq_no"].contains(&field) || super::query::flat::owner(schema, field).is_some() {
        return Err(Failure::illegal(format!("aggregating on [{field}] is not supported")));
    }
    Ok(schema.find(field))
}

/// Takes the engine's results, one for each request, and checks that they are not too large together. It charges for
/// their place in the response.
pub fn finish(aggregations: &mut [Aggregation], results: Vec<Aggregated>, meter: Meter) -> Result<()> {
    let (mut results, mut buckets) = (results.into_iter(), 0);
    for aggregation in aggregations {
        aggregation.result = aggregation.request().and_then(|_| results.next());
        buckets += match &aggregation.kind {
            Kind::Terms(terms) => terms.finish(&mut aggregation.result),
            Kind::Numbers(numbers) => numbers.finish(&mut aggregation.result),
        };
        if buckets > MAX_BUCKETS {
            let reason = format!("a search is limited to {MAX_BUCKETS} buckets; lower a [size] or widen an [interval]");
            return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
        }
        meter.account.charge(aggregation.result.as_ref().map_or(0, room_for))?;
    }
    Ok(())
}

fn room_for(result: &Aggregated) -> usize {
    let of_key = |key: &Value| if let Value::Keyword(keyword) = key { escaped_len(keyword) } else { 0 };
    match result {
        Aggregated::Terms(terms) => terms.buckets.iter().map(|bucket| BUCKET_BYTES + of_key(&bucket.value)).sum(),
        Aggregated::Counts(counts) => BUCKET_BYTES * counts.len(),
        Aggregated::Stats(_) => BUCKET_BYTES,
    }
}

/// Writes `,"aggregations":{…}`, if there are any.
pub fn write(out: &mut Vec<u8>, aggregations: &[Aggregation], typed_keys: bool) {
    if aggregations.is_empty() {
        return;
    }
    emit!(out, r#","aggregations":{"#);
    separated(out, aggregations, |out, Aggregation { name, kind, result }| {
        match kind {
            _ if !typed_keys => emit!(out, Quoted(name), ":"),
            Kind::Terms(terms) => emit!(out, Quoted(format_args!("{}#{name}", terms.type_name())), ":"),
            Kind::Numbers(numbers) => emit!(out, Quoted(format_args!("{}#{name}", numbers.type_name)), ":"),
        }
        match kind {
            Kind::Terms(terms) => terms.write(out, result),
            Kind::Numbers(numbers) => numbers.write(out, result),
        }
    });
    out.push(b'}');
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::fixture::{field, schema};
    use epochal_model::{BucketOrder, TermsAggregation};
    use serde_json::json;

    fn request(definition: Json) -> Result<Option<epochal_model::Aggregation>> {
        Ok(parse(&schema(), json!({"a": definition}))?[0].request())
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
        let mut all = parse(&schema(), json!({"a": {"histogram": {"field": "price", "interval": 1}}})).unwrap();
        let failure =
            finish(&mut all, vec![Aggregated::Counts(vec![(0.0, 1), (1e18, 1)])], Meter::unlimited()).unwrap_err();
        assert_eq!(failure.name, "too_many_buckets_exception");
    }

    #[test]
    fn a_bad_aggregation_names_its_fault() {
        for (definition, fault) in [
            (json!({"percentiles": {"field": "price"}}), "[percentiles]"),
            (json!({"terms": {"field": "tags"}, "aggs": {}}), "[aggs]"),
            (json!({"terms": {"field": "tags", "missing": "none"}}), "[missing]"),
            (json!({"terms": {"script": "1"}}), "[script]"),
            (json!({"terms": {"field": "tags", "min_doc_count": 0}}), "[min_doc_count]"),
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

//! The `terms` aggregation.

use super::sort::kind_with_doc_values;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::reply::{Quoted, emit, separated};
use epochal_model::{Bucket, BucketOrder, FieldKind, Schema, TermsAggregation, TermsResult, Value};
use epochal_source::{key_as_string, render_number};
use serde_json::Value as Json;

const DEFAULT_SIZE: u64 = 10;
const MAX_AGGREGATIONS: usize = 64;
const MAX_BUCKETS: usize = 65_535;

pub struct Aggregation {
    name: String,
    kind: FieldKind,
    /// `None` if the field is not mapped, which leaves no buckets.
    terms: Option<TermsAggregation>,
}

impl Aggregation {
    /// OpenSearch leaves the buckets below `min_doc_count` out of the sum of the others, and the engine does not. So
    /// with that option it is asked for all that are large enough, and [`finish`] cuts them.
    pub fn request(&self) -> Option<TermsAggregation> {
        let terms = self.terms.clone()?;
        Some(if terms.min_count > 1 { TermsAggregation { size: usize::MAX, ..terms } } else { terms })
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
    let options = definition.take("terms");
    definition.finish()?;
    let options = options.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs [terms]")))?;

    let mut options = Object::new("terms", options)?;
    let field = options.read("field", json::string)?;
    let size = options.read("size", json::count)?.unwrap_or(DEFAULT_SIZE);
    let min_count = options.read("min_doc_count", json::count)?.unwrap_or(1);
    let order = options.take("order").map_or(Ok(BucketOrder::CountDescending), parse_order)?;
    options.allow("show_term_doc_count_error", false)?;
    // These trade accuracy for speed in OpenSearch. Counts are exact here.
    options.ignore(&["shard_size", "shard_min_doc_count", "execution_hint", "collect_mode"]);
    options.finish()?;
    let field = field.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a [field]")))?;
    if size == 0 || min_count == 0 {
        return Err(Failure::illegal(format!("[size] and [min_doc_count] of [{name}] must be at least 1")));
    }

    match schema.find(&field) {
        Some((field, mapped)) => {
            // Clients ask for a huge size to mean "all". One bucket over the limit shows that there are too many.
            let size = size.min(MAX_BUCKETS as u64 + 1) as usize;
            let terms = Some(TermsAggregation { field, size, min_count, order });
            Ok(Aggregation { name, kind: kind_with_doc_values(mapped)?, terms })
        }
        None if ["_id", "_index", "_seq_no"].contains(&field.as_str()) => {
            Err(Failure::illegal(format!("aggregating on [{field}] is not supported")))
        }
        None => Ok(Aggregation { name, kind: FieldKind::Keyword, terms: None }),
    }
}

fn parse_order(json: Json) -> Result<BucketOrder> {
    let mut levels = Vec::new();
    for level in json::one_or_many(json) {
        let (by, direction) = Object::new("order", level)?.only()?;
        let (ascending, descending) = match by.as_str() {
            "_count" => (BucketOrder::CountAscending, BucketOrder::CountDescending),
            "_key" => (BucketOrder::ValueAscending, BucketOrder::ValueDescending),
            _ => return Err(Failure::malformed(format!("[order] does not support [{by}], only [_count, _key]"))),
        };
        levels.push(json::choice("order", direction, &[("asc", ascending), ("desc", descending)])?);
    }
    match levels[..] {
        // Keys never tie, and equal counts go by ascending key anyway.
        [by_key @ (BucketOrder::ValueAscending | BucketOrder::ValueDescending), ..] => Ok(by_key),
        [by_count] | [by_count, BucketOrder::ValueAscending] => Ok(by_count),
        _ => Err(Failure::malformed("[order] supports only [_key] ascending after [_count]")),
    }
}

/// Brings the engine's results to the sizes asked for, and checks that they are not too large together.
pub fn finish(aggregations: &[Aggregation], results: &mut [TermsResult]) -> Result<()> {
    for (terms, result) in aggregations.iter().flat_map(|aggregation| &aggregation.terms).zip(&mut *results) {
        if terms.min_count > 1 {
            result.others = result.buckets.iter().skip(terms.size).map(|bucket| bucket.count).sum();
            result.buckets.truncate(terms.size);
        }
    }
    if results.iter().map(|result| result.buckets.len()).sum::<usize>() > MAX_BUCKETS {
        let reason = format!("a search is limited to {MAX_BUCKETS} buckets; lower the aggregations' [size]");
        return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
    }
    Ok(())
}

/// Writes `,"aggregations":{…}`, if there are any. `results` has one entry for each that is mapped.
pub fn write(out: &mut Vec<u8>, aggregations: &[Aggregation], results: &[TermsResult], typed_keys: bool) {
    if aggregations.is_empty() {
        return;
    }
    let mut results = results.iter();
    emit!(out, r#","aggregations":{"#);
    separated(out, aggregations, |out, Aggregation { name, kind, terms }| {
        let result = terms.as_ref().and_then(|_| results.next());
        let prefix = match kind {
            _ if !typed_keys => "",
            FieldKind::Text | FieldKind::Keyword => "sterms#",
            FieldKind::Float | FieldKind::Double => "dterms#",
            FieldKind::Integer | FieldKind::Long | FieldKind::Date | FieldKind::Boolean => "lterms#",
        };
        emit!(out, Quoted(format_args!("{prefix}{name}")), r#":{"doc_count_error_upper_bound":0"#);
        emit!(out, r#","sum_other_doc_count":"#, result.map_or(0, |result| result.others), r#","buckets":["#);
        separated(out, result.iter().flat_map(|result| &result.buckets), |out, bucket| {
            write_bucket(out, *kind, bucket)
        });
        emit!(out, "]}");
    });
    out.push(b'}');
}

fn write_bucket(out: &mut Vec<u8>, kind: FieldKind, Bucket { value, count }: &Bucket) {
    match *value {
        Value::Keyword(ref keyword) => emit!(out, r#"{"key":"#, Quoted(keyword)),
        Value::Number(number) => {
            emit!(out, r#"{"key":"#, Quoted(render_number(kind, number)));
            if let Some(text) = key_as_string(kind, number) {
                emit!(out, r#","key_as_string":"#, Quoted(text));
            }
        }
    }
    emit!(out, r#","doc_count":"#, *count, "}");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::fixture::{field, schema};
    use serde_json::json;

    fn terms(definition: Json) -> Result<Option<TermsAggregation>> {
        Ok(parse(&schema(), json!({"a": definition}))?[0].terms.clone())
    }

    #[test]
    fn options_are_read() {
        let order = json!([{"_count": "asc"}, {"_key": "asc"}]);
        let parsed = terms(json!({"terms": {"field": "tags", "size": 3, "min_doc_count": 2, "order": order}}));
        let expected =
            TermsAggregation { field: field("tags"), size: 3, min_count: 2, order: BucketOrder::CountAscending };
        assert_eq!(parsed.unwrap(), Some(expected));
        assert_eq!(terms(json!({"terms": {"field": "nothing"}})).unwrap(), None);
    }

    #[test]
    fn a_bad_aggregation_names_its_fault() {
        for (definition, fault) in [
            (json!({"avg": {"field": "price"}}), "[avg]"),
            (json!({"terms": {"field": "tags"}, "aggs": {}}), "[aggs]"),
            (json!({"terms": {"field": "tags", "missing": "none"}}), "[missing]"),
            (json!({"terms": {"script": "1"}}), "[script]"),
            (json!({"terms": {"field": "tags", "min_doc_count": 0}}), "[min_doc_count]"),
            (json!({"terms": {"field": "tags", "order": [{"_count": "asc"}, {"_key": "desc"}]}}), "[order]"),
            (json!({"terms": {"field": "title"}}), "[title]"),
        ] {
            assert!(terms(definition).expect_err(fault).reason.contains(fault), "{fault}");
        }
    }
}

//! The `terms` aggregation.

use super::MAX_BUCKETS;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::reply::{Quoted, emit, separated};
use crate::search::sort::kind_with_doc_values;
use epochal_model::{Aggregated, Aggregation, Bucket, BucketOrder, Field, FieldId, FieldKind, TermsAggregation, Value};
use epochal_source::{key_as_string, render_number};
use serde_json::Value as Json;

const DEFAULT_SIZE: u64 = 10;

pub struct Terms {
    kind: FieldKind,
    /// `None` if the field is not mapped, which leaves no buckets.
    asked: Option<TermsAggregation>,
}

impl Terms {
    pub fn parse(name: &str, field: Option<(FieldId, &Field)>, options: &mut Object) -> Result<Terms> {
        let size = options.read("size", json::count)?.unwrap_or(DEFAULT_SIZE);
        let min_count = options.read("min_doc_count", json::count)?.unwrap_or(1);
        let order = options.take("order").map_or(Ok(BucketOrder::CountDescending), parse_order)?;
        options.allow("show_term_doc_count_error", false)?;
        // These trade accuracy for speed in OpenSearch. Counts are exact here.
        options.ignore(&["shard_size", "shard_min_doc_count", "execution_hint", "collect_mode"]);
        if size == 0 || min_count == 0 {
            return Err(Failure::illegal(format!("[size] and [min_doc_count] of [{name}] must be at least 1")));
        }
        // Clients ask for a huge size to mean "all". One bucket over the limit shows that there are too many.
        let size = size.min(MAX_BUCKETS as u64 + 1) as usize;
        Ok(Terms {
            kind: field.map_or(Ok(FieldKind::Keyword), |(_, field)| kind_with_doc_values(field))?,
            asked: field.map(|(field, _)| TermsAggregation { field, size, min_count, order }),
        })
    }

    /// OpenSearch leaves the buckets below `min_doc_count` out of the sum of the others, and the engine does not. So
    /// with that option it is asked for all that are large enough, and [`finish`](Self::finish) cuts them.
    pub fn request(&self) -> Option<Aggregation> {
        let terms = self.asked.clone()?;
        Some(Aggregation::Terms(if terms.min_count > 1 {
            TermsAggregation { size: usize::MAX, ..terms }
        } else {
            terms
        }))
    }

    /// Brings the engine's result to the size asked for, and tells how many buckets it has.
    pub fn finish(&self, result: &mut Option<Aggregated>) -> usize {
        let (Some(asked), Some(Aggregated::Terms(result))) = (&self.asked, result) else { return 0 };
        if asked.min_count > 1 {
            result.others = result.buckets.iter().skip(asked.size).map(|bucket| bucket.count).sum();
            result.buckets.truncate(asked.size);
        }
        result.buckets.len()
    }

    pub fn type_name(&self) -> &'static str {
        match self.kind {
            FieldKind::Text | FieldKind::Keyword => "sterms",
            FieldKind::Float | FieldKind::Double => "dterms",
            FieldKind::Integer | FieldKind::Long | FieldKind::Date | FieldKind::Boolean => "lterms",
        }
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>) {
        let (others, buckets) = match result {
            Some(Aggregated::Terms(result)) => (result.others, &result.buckets[..]),
            _ => (0, &[][..]),
        };
        emit!(out, r#"{"doc_count_error_upper_bound":0,"sum_other_doc_count":"#, others, r#","buckets":["#);
        separated(out, buckets, |out, bucket| write_bucket(out, self.kind, bucket));
        emit!(out, "]}");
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

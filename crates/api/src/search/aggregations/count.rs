//! The aggregations that count values of any type: `cardinality` and `value_count`.

use epochal_dsl::failure::Result;
use epochal_dsl::json::Object;
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{Aggregated, Aggregation, Arithmetic, BucketOrder, Field, FieldId, FieldKind, TermsAggregation};

pub const TYPES: &[&str] = &["cardinality", "value_count"];

pub struct Count {
    /// `None` if the field is not mapped.
    pub request: Option<Aggregation>,
}

impl Count {
    pub fn parse(type_name: &str, field: Option<(FieldId, &Field)>, options: &mut Object) -> Result<Count> {
        // These trade accuracy for memory in OpenSearch. Counts are exact here.
        options.ignore(&["precision_threshold", "execution_hint"]);
        let Some((field, mapped)) = field else { return Ok(Count { request: None }) };
        let request = match kind_with_doc_values(mapped)? {
            _ if type_name == "cardinality" => Aggregation::Distinct(field),
            FieldKind::Keyword => Aggregation::Terms(TermsAggregation {
                field,
                size: 0,
                min_count: 1,
                order: BucketOrder::ValueAscending,
            }),
            _ => Aggregation::Numbers(field, Arithmetic::Stats),
        };
        Ok(Count { request: Some(request) })
    }
}

pub fn value(result: &Option<Aggregated>) -> u64 {
    match result {
        Some(Aggregated::Distinct(count)) => *count,
        Some(Aggregated::Terms(terms)) => terms.others,
        Some(Aggregated::Stats(Some(stats))) => stats.count,
        _ => 0,
    }
}

//! What several kinds of aggregation share.

use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::Object;
use epochal_model::{Field, FieldId, Schema, Variety};

pub const MAX_BUCKETS: usize = 65_535;
/// A bucket without its keyword, in a result and in the response.
pub const BUCKET_BYTES: usize = 160;

/// Writes the aggregations inside the bucket at some place, each after a comma.
pub type WriteInner<'a> = &'a dyn Fn(&mut Vec<u8>, usize);

pub fn look_up<'a>(schema: &'a Schema, type_name: &str, field: &str) -> Result<Option<(FieldId, &'a Field)>> {
    if ["_id", "_index", "_seq_no"].contains(&field) {
        return Err(Failure::illegal(format!("aggregating on [{field}] is not supported")));
    }
    if epochal_dsl::query::flat::owner(schema, field).is_some() {
        let reason = format!("Field [{field}] of type [flat_object] is not supported for aggregation [{type_name}]");
        return Err(Failure::illegal(reason));
    }
    Ok(schema.find(field))
}

/// The field that has another's values in their order. For an address, that is not the order of its spelling.
pub fn in_order<'a>(schema: &'a Schema, own @ (_, field): (FieldId, &'a Field)) -> (FieldId, &'a Field) {
    let is_address = field.variety() == Some(Variety::Ip) && field.doc_values;
    let name = is_address.then(|| format!("{}.{}", field.name, epochal_source::ADDRESS_ORDER));
    name.and_then(|name| schema.find(&name)).unwrap_or(own)
}

/// A histogram's buckets are in that order anyway.
pub fn allow_order_by_key(options: &mut Object) {
    options.drop_default("order", serde_json::json!({"_key": "asc"}));
}

/// Fails if an answer may not show so many buckets.
pub fn check_buckets(buckets: usize) -> Result<()> {
    if buckets > MAX_BUCKETS {
        let reason = format!("a search is limited to {MAX_BUCKETS} buckets; lower a [size] or widen an [interval]");
        return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
    }
    Ok(())
}

//! The `script` of an aggregation, which takes the place of its field or changes each value of that.

use super::filters::Within;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::FieldKind::{Double, Float, Integer, Keyword, Long};
use epochal_model::{Field, Schema, ScriptedValues};
use serde_json::Value as Json;
use std::sync::Arc;

/// Takes the options that say what is aggregated. Gives the values, unless there can be none, and a field that could have them.
pub fn parse(
    script: Json,
    type_name: &str,
    options: &mut Object,
    (schema, within): (&Schema, Within),
    meter: Meter,
) -> Result<Option<(Arc<ScriptedValues>, Field)>> {
    let refuse = |what: &str| Err(Failure::illegal(format!("[{type_name}] with a [script] {what}")));
    let has_buckets_of_zero = |options: &mut Object| {
        let given = options.take("min_doc_count").inspect(|given| options.set("min_doc_count", given.clone()));
        given.is_some_and(|given| json::count("min_doc_count", given).is_ok_and(|count| count == 0))
    };
    if type_name.starts_with("date_") {
        return refuse("is not supported");
    } else if within.is_some() {
        return refuse("is not supported for [nested] objects");
    } else if options.take("missing").is_some() || type_name == "terms" && has_buckets_of_zero(options) {
        return refuse("takes no [missing], and no [min_doc_count] of 0");
    }
    let name = options.read("field", json::string)?;
    let variables = if name.is_some() { &["doc", "_value"][..] } else { &["doc"] };
    let script = epochal_dsl::script::of_search(script, variables, schema, meter)?;
    if script.reads_documents {
        return refuse("cannot read [_id] or [_source]; use a field's doc values");
    }
    let of_any_values = ["terms", "cardinality", "value_count"].contains(&type_name);
    let (field, kind) = match name.map(|name| super::common::look_up(schema, type_name, &name)).transpose()? {
        None => {
            let kinds = [("string", Keyword), ("long", Long), ("double", Double), ("number", Double)];
            (None, options.choice("value_type", &kinds)?.unwrap_or(if of_any_values { Keyword } else { Double }))
        }
        Some(Some((id, field))) if schema.nested_around(&field.name).is_none() => {
            match (kind_with_doc_values(field)?, field.variety()) {
                (Keyword, None) => (Some((id, Keyword)), Keyword),
                (kind @ (Integer | Long | Float | Double), _) => (Some((id, kind)), Double),
                _ => return refuse("needs a [field] of keywords or of numbers"),
            }
        }
        Some(_) => return Ok(None),
    };
    let kind = if kind == Long && !of_any_values { Double } else { kind };
    let stand_in = Field::new("script", if type_name == "value_count" { Double } else { kind });
    Ok(Some((ScriptedValues { script, field, kind }.into(), stand_in)))
}

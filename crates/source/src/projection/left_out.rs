//! The fields whose values a mapping leaves out of `_source`.

use super::Projection;
use epochal_model::{Field, FieldId, FieldKind, Schema, SourceFilter};
use std::collections::BTreeSet;

/// Those that can have a value which `_source` does not show, be it their own or one that is copied to them. They ascend.
pub fn fields_left_out(schema: &Schema) -> Vec<FieldId> {
    if schema.options.0.source == SourceFilter::All {
        return Vec::new();
    }
    let shown = Projection::of_mapping(schema);
    let is_shown = |field: &Field| {
        // A point may be written as an object.
        let parts: &[&str] = match field.kind {
            FieldKind::GeoPoint => &["", ".lat", ".lon", ".coordinates", ".geohash"],
            _ => &[""],
        };
        parts.iter().all(|part| shown.keeps_scalar(&format!("{}{part}", field.path)))
    };
    let left_out = schema.fields.iter().filter(|field| !is_shown(field));
    let paths = BTreeSet::from_iter(left_out.flat_map(|field| field.copy_targets().chain([&*field.path])));
    schema.iter().filter(|(_, field)| paths.contains(&*field.path)).map(|(id, _)| id).collect()
}

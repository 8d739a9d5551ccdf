//! The fields whose values a mapping leaves out of `_source`.

use super::Projection;
use crate::contexts_of;
use epochal_model::{Field, FieldId, FieldKind, Schema, SourceFilter, Variety};
use std::collections::BTreeSet;

/// Those that can have a value which `_source` does not show, be it their own or one that is copied to them. They ascend.
pub fn fields_left_out(schema: &Schema) -> Vec<FieldId> {
    let filter = match &schema.options.0.source {
        SourceFilter::All => return Vec::new(),
        SourceFilter::Nothing => SourceFilter::Nothing,
        SourceFilter::Paths { includes, excludes } => {
            // An exclude may be spelt as a key is, with dots that the field's name lacks.
            let name = |pattern: &String| Vec::from_iter(pattern.split('.').filter(|part| !part.is_empty())).join(".");
            SourceFilter::Paths { includes: includes.clone(), excludes: excludes.iter().map(name).collect() }
        }
    };
    let shown = Projection::new(&filter);
    let is_shown = |field: &Field| {
        // These may be written as objects.
        let members: &[&str] = match (field.kind, field.variety()) {
            (FieldKind::GeoPoint, _) => &["lat", "lon", "coordinates", "geohash"],
            (_, Some(Variety::Completion)) => &["input", "weight"],
            _ => &[],
        };
        let members = members.iter().map(|member| format!("{}.{member}", field.path));
        let mut all = members.chain(contexts_of(field).map(|(name, _)| format!("{}.contexts.{name}", field.path)));
        shown.keeps_scalar(&field.path) && all.all(|path| shown.keeps_scalar(&path))
    };
    let left_out = schema.fields.iter().filter(|field| !is_shown(field));
    let paths = BTreeSet::from_iter(left_out.flat_map(|field| field.copy_targets().chain([&*field.path])));
    schema.iter().filter(|(_, field)| paths.contains(&*field.path)).map(|(id, _)| id).collect()
}

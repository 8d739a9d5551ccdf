//! `_field_caps`: the types of some fields, over several indexes, and what can be done with each.

use crate::names::Selection;
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::meter::Meter;
use epochal_gateway::Reader;
use epochal_model::{Index, Pattern, Variety};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_PATTERNS: usize = 1024;
/// What one field of one index takes while the answer is made, besides some copies of their names.
const FIELD_BYTES: usize = 1024;
const COPIES_OF_A_NAME: usize = 6;
/// Describing a field and matching it with a pattern are each like scanning so many bytes.
const WORK_FOR_A_FIELD: usize = 256;

/// The indexes in which a field has one type.
#[derive(Default)]
struct Uses<'a> {
    all: Vec<&'a str>,
    not_searchable: Vec<&'a str>,
    not_aggregatable: Vec<&'a str>,
}

struct Capability {
    type_name: String,
    is_searchable: bool,
    is_aggregatable: bool,
}

pub async fn describe(mut request: Request<'_>, expression: Option<&str>) -> Result<Reply> {
    let fields = request.params.take("fields").ok_or_else(|| Failure::illegal("[fields] must name some fields"))?;
    let patterns = Vec::from_iter(fields.split(',').map(Pattern::new));
    if patterns.len() > MAX_PATTERNS {
        return Err(Failure::illegal(format!("[fields] is limited to {MAX_PATTERNS} patterns")));
    }
    let shows_unmapped = request.params.flag("include_unmapped")?.unwrap_or(false);
    let selection = Selection::from_params(&mut request.params)?.sparing_closed();
    let options = request.read_options(None)?;
    request.object("field caps")?.finish()?;
    request.params.finish()?;
    let describe = |reader: Reader| {
        let described = selection.select(&reader, expression.unwrap_or("*")).and_then(|mut indexes| {
            indexes.retain(|index| !index.schema.is_closed());
            indexes.sort_by(|a, b| a.name.cmp(&b.name));
            let fields: usize = indexes.iter().map(|index| index.schema.fields.len()).sum();
            let work = WORK_FOR_A_FIELD * fields * (1 + patterns.len());
            let meter = meter_of(&reader);
            meter.in_turn(work, || render(&indexes, &patterns, shows_unmapped, meter))?
        });
        std::future::ready(own_fault(described))
    };
    Ok(Reply::of_read(request.read(options, describe).await?, |body, _| Reply::new(200, body.into_bytes())))
}

fn render(indexes: &[Arc<Index>], patterns: &[Pattern], shows_unmapped: bool, meter: Meter) -> Result<String> {
    let mut fields: BTreeMap<String, BTreeMap<String, Uses>> = BTreeMap::new();
    for index in indexes {
        for (name, capability) in capabilities(index, patterns, meter)? {
            meter.spend(FIELD_BYTES + COPIES_OF_A_NAME * (name.len() + index.name.len()))?;
            fields.entry(name).or_default().entry(capability.type_name.clone()).or_default().add(index, &capability);
        }
    }
    if shows_unmapped {
        let nothing = Capability { type_name: "unmapped".into(), is_searchable: false, is_aggregatable: false };
        for types in fields.values_mut() {
            let mapped = BTreeSet::from_iter(types.values().flat_map(|uses| uses.all.clone()));
            for index in indexes.iter().filter(|index| !mapped.contains(index.name.as_str())) {
                meter.spend(FIELD_BYTES / 4 + COPIES_OF_A_NAME * index.name.len())?;
                types.entry(nothing.type_name.clone()).or_default().add(index, &nothing);
            }
        }
    }
    let of_field = |types: &BTreeMap<String, Uses>| -> Json {
        types.iter().map(|(type_name, uses)| (type_name, uses.render(type_name, types.len() > 1))).collect()
    };
    let fields: Json = fields.iter().map(|(name, types)| (name, of_field(types))).collect();
    Ok(json!({"indices": Vec::from_iter(indexes.iter().map(|index| &index.name)), "fields": fields}).to_string())
}

/// Those of the fields that fit a pattern, and of the objects around them.
fn capabilities(index: &Index, patterns: &[Pattern], meter: Meter) -> Result<BTreeMap<String, Capability>> {
    let mappings = epochal_source::render_mapping(&index.schema);
    let type_of = |name: &str| {
        let definition = name
            .split('.')
            .fold(&mappings, |parent, key| parent["properties"].get(key).unwrap_or(&parent["fields"][key]));
        definition["type"].as_str().unwrap_or("object").to_owned()
    };
    let mut found = BTreeMap::new();
    for field in &index.schema.fields {
        meter.check_time()?;
        if matches!(field.variety(), Some(Variety::IpOrder | Variety::WordPrefixes(..)))
            || !patterns.iter().any(|pattern| pattern.fits(&field.name))
        {
            continue;
        }
        for (dot, _) in field.path.match_indices('.') {
            let object = &field.path[..dot];
            let capability = Capability { type_name: type_of(object), is_searchable: false, is_aggregatable: false };
            found.insert(object.to_owned(), capability);
        }
        let parent = field.name.rsplit_once('.').filter(|_| field.variety().is_some_and(Variety::is_generated));
        let type_name = type_of(parent.map_or(&field.name, |(parent, _)| parent));
        let capability = Capability { type_name, is_searchable: field.indexed, is_aggregatable: field.doc_values };
        found.insert(field.name.clone(), capability);
    }
    Ok(found)
}

impl<'a> Uses<'a> {
    fn add(&mut self, index: &'a Index, capability: &Capability) {
        let name = index.name.as_str();
        self.all.push(name);
        self.not_searchable.extend((!capability.is_searchable).then_some(name));
        self.not_aggregatable.extend((!capability.is_aggregatable).then_some(name));
    }

    /// Indexes are listed only where they differ.
    fn render(&self, type_name: &str, has_other_types: bool) -> Json {
        let mut shown = json!({
            "type": type_name,
            "searchable": self.not_searchable.is_empty(),
            "aggregatable": self.not_aggregatable.is_empty(),
        });
        if has_other_types {
            shown["indices"] = self.all.clone().into();
        }
        let exceptions =
            [("non_searchable_indices", &self.not_searchable), ("non_aggregatable_indices", &self.not_aggregatable)];
        for (key, names) in exceptions.into_iter().filter(|(_, names)| (1..self.all.len()).contains(&names.len())) {
            shown[key] = names.clone().into();
        }
        shown
    }
}

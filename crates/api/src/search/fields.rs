//! The `fields` of a hit, which `stored_fields`, `docvalue_fields` and `fields` ask for. All are made from its JSON.

use crate::documents::STORED_FIELD_EXPANSION;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::query::flat;
use epochal_dsl::sort::kind_with_doc_values;
use epochal_gateway::Visible;
use epochal_model::{Field, FieldId, FieldKind, Index, NestedId, Pattern, Precision, Schema, SourceFilter};
use epochal_platform::in_proportion_to;
use epochal_source::{Notation, flat_objects, flat_term, flat_values, key_as_string};
use serde_json::{Map, Value as Json};
use std::collections::{BTreeMap, BTreeSet};

/// Each is tried on every field of the mapping.
const MAX_PATTERNS: usize = 1024;

/// Which key of a search asked for a field. As in OpenSearch, each mention in `docvalue_fields` shows its values once
/// more, and one in `fields` takes the place of all others if `_source` has the field.
#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Stored,
    /// Sorted, and for keywords distinct.
    DocValues,
    Mapped,
}

#[derive(Clone)]
struct Wish {
    manner: Manner,
    name: String,
    format: Option<String>,
}

/// What a search asks for.
#[derive(Clone, Default)]
pub struct Wishes {
    all: Vec<Wish>,
    /// Its `script_fields`.
    pub scripts: Option<Json>,
    /// Whether there is no `_source` unless the search asks for it.
    pub hides_source: bool,
    /// Whether there is not even an `_id`.
    pub hides_metadata: bool,
}

impl Wishes {
    pub fn take(body: &mut Object) -> Result<Wishes> {
        let scripts = body.take("script_fields");
        let mut wishes = Wishes { hides_source: scripts.is_some(), scripts, ..Wishes::default() };
        if let Some(names) = body.read("stored_fields", json::strings)? {
            wishes.hides_source = !names.iter().any(|name| name == "_source");
            wishes.hides_metadata = names.iter().any(|name| name == "_none_");
            if wishes.hides_metadata && names.len() > 1 {
                return Err(Failure::illegal("cannot combine _none_ with other fields"));
            }
            wishes.all.extend(names.into_iter().map(|name| Wish { manner: Manner::Stored, name, format: None }));
        }
        for (key, manner) in [("docvalue_fields", Manner::DocValues), ("fields", Manner::Mapped)] {
            for entry in body.read(key, json::array)?.unwrap_or_default() {
                let mut entry = Object::or_shorthand(key, "field", entry)?;
                let name = json::string("field", entry.require("field")?)?;
                let format = entry.read("format", json::string)?.filter(|format| format != "use_field_mapping");
                entry.finish()?;
                wishes.all.push(Wish { manner, name, format });
            }
        }
        if wishes.all.len() > MAX_PATTERNS {
            return Err(Failure::illegal(format!("a search may ask for at most {MAX_PATTERNS} fields")));
        }
        Ok(wishes)
    }

    /// A hit has one `fields`, so if any are asked for, the one that it is collapsed on has to be among them.
    pub fn add_collapsed(&mut self, name: &str) {
        let covers = |wish: &Wish| wish.manner == Manner::DocValues && Pattern::new(&wish.name).fits(name);
        if !self.is_empty() && !self.all.iter().any(covers) {
            let place = self.all.partition_point(|wish| wish.manner != Manner::Mapped);
            self.all.insert(place, Wish { manner: Manner::DocValues, name: name.into(), format: None });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.scripts.is_none()
    }

    /// Magento asks for nothing else of a hit, and in this way.
    pub fn include_id(&self) -> bool {
        self.all.iter().any(|wish| wish.manner != Manner::Stored && wish.name == "_id")
    }

    /// `None` if no field of this mapping is asked for.
    pub fn resolve<'a>(
        &self,
        Index { name: index, schema, .. }: &'a Index,
        within: Option<NestedId>,
        meter: Meter,
    ) -> Result<Option<Fields<'a>>> {
        if schema.options.0.source == SourceFilter::Nothing
            && self.all.iter().any(|wish| wish.manner == Manner::Mapped)
            && meter.cluster_version >= ClusterVersion::V10
        {
            let reason = format!(
                "Unable to retrieve the requested [fields] since _source is disabled in the mappings for index [{index}]; \
                 ask for [docvalue_fields] or [stored_fields]"
            );
            return Err(Failure::illegal(reason).in_search_phase());
        }
        let mut indexed = vec![Vec::new(); schema.fields.len()];
        let mut mapped = indexed.clone();
        let (mut keys, mut objects) = (BTreeMap::new(), BTreeSet::new());
        let hidden = if meter.hides_fields { epochal_source::fields_left_out(schema) } else { Vec::new() };
        for Wish { manner, name, format } in &self.all {
            meter.check_time()?;
            let shows_flat = *manner == Manner::Mapped;
            if let Some((id, owner)) = flat::owner(schema, name).filter(|(_, owner)| owner.name != *name)
                && (shows_flat || *manner == Manner::DocValues && schema.nested_around(&owner.name) == within)
            {
                date_format(owner, format.as_deref())?;
                let key =
                    keys.entry(name.clone()).or_insert((id, flat_term(&name[owner.name.len()..], ""), Vec::new()));
                key.2.retain(|known| known != manner);
                key.2.insert(0, *manner);
            }
            let pattern = Pattern::new(name);
            let views = if *manner == Manner::Mapped { &mut mapped } else { &mut indexed };
            for ((id, field), views) in schema.iter().zip(views).filter(|((_, field), _)| pattern.fits(&field.name)) {
                match manner {
                    Manner::Stored | Manner::DocValues if schema.nested_around(&field.name) != within => continue,
                    Manner::Stored if !field.stored => continue,
                    Manner::DocValues if !field.doc_values && (name.contains('*') || hidden.contains(&id)) => continue,
                    Manner::DocValues => drop(kind_with_doc_values(field)?),
                    _ if field.flat && shows_flat => {
                        date_format(field, format.as_deref())?;
                        objects.insert(field.path.as_str());
                        continue;
                    }
                    _ if field.flat => continue,
                    _ => {}
                }
                let date_format = date_format(field, format.as_deref())?;
                if *manner != Manner::DocValues {
                    views.clear();
                } else if !views.is_empty() {
                    meter.spend(2 * size_of::<View>() + date_format.as_ref().map_or(0, String::len))?;
                }
                views.push(View { manner: *manner, date_format });
            }
        }
        let is_idle = keys.is_empty() && objects.is_empty() && indexed.iter().chain(&mapped).all(Vec::is_empty);
        Ok((!is_idle).then_some(Fields { schema, within, indexed, mapped, keys, objects }))
    }
}

/// That of the request, or else the mapping's.
fn date_format(field: &Field, asked: Option<&str>) -> Result<Option<String>> {
    if let Some(format) = asked.filter(|_| field.kind != FieldKind::Date) {
        return Err(Failure::illegal(format!("the [format] [{format}] is not supported for [{}]", field.name)));
    }
    Notation::from(field).with_date_format(asked)?;
    Ok(asked.or(field.date_format()).map(String::from))
}

/// How one field is shown.
#[derive(Clone)]
struct View {
    manner: Manner,
    date_format: Option<String>,
}

/// What a search asks for of one mapping.
pub struct Fields<'a> {
    schema: &'a Schema,
    within: Option<NestedId>,
    /// By field, those of its stored values and doc values.
    indexed: Vec<Vec<View>>,
    /// By field, that of its values in `_source`.
    mapped: Vec<Vec<View>>,
    /// The names inside a `flat_object`, each with its field and what its keywords begin with. The first manner that finds
    /// any is the one to show them.
    keys: BTreeMap<String, (FieldId, String, Vec<Manner>)>,
    /// The paths of those that are shown whole.
    objects: BTreeSet<&'a str>,
}

impl Fields<'_> {
    /// The JSON of a hit's `fields`, or `None` if it has none of them.
    pub fn of(&self, document: &Visible, meter: Meter) -> Result<Option<String>> {
        let has_views = |views: &[Vec<View>]| Vec::from_iter(views.iter().map(|views| !views.is_empty()));
        let (of_mapped, of_indexed) = (has_views(&self.mapped), has_views(&self.indexed));
        let copies = |is_wanted: &[bool]| match is_wanted.contains(&true) {
            true => self.schema.max_views_of_a_value(is_wanted),
            false => 0,
        };
        let copies = copies(&of_mapped) + copies(&of_indexed) * self.indexed.iter().map(Vec::len).fold(1, usize::max);
        let tree = meter.account.part();
        meter.on(&tree).spend(document.indexed().len() * STORED_FIELD_EXPANSION * copies.max(1))?;
        let text = in_proportion_to(tree.charged() / 8, || {
            let find = |source, is_wanted: &[bool]| match is_wanted.contains(&true) {
                true => epochal_source::field_values(self.schema, source, is_wanted),
                false => Json::Null,
            };
            let mut found = [
                (find(document.source(), &of_mapped), &self.mapped),
                (find(document.indexed(), &of_indexed), &self.indexed),
            ];
            let mut shown = Map::new();
            for (place, field) in self.schema.fields.iter().enumerate() {
                for (found, views) in found.iter_mut().filter(|(_, views)| !views[place].is_empty()) {
                    let Some(Json::Array(values)) = found.get_mut(&field.name) else { continue };
                    self.normalize(field, values, meter)?;
                    if !values.is_empty() {
                        let copies = std::iter::repeat_n(std::mem::take(values), views[place].len());
                        let arrange = |(view, values): (&View, _)| view.arrange(field, values);
                        shown.insert(field.name.clone(), views[place].iter().zip(copies).flat_map(arrange).collect());
                        break;
                    }
                }
            }
            for (name, (field, start, manners)) in &self.keys {
                meter.check_time()?;
                let values_as = |&manner: &Manner| {
                    if manner == Manner::Mapped {
                        return flat_values(self.schema, document.source(), *field, start);
                    }
                    Vec::from_iter(BTreeSet::from_iter(flat_values(self.schema, document.indexed(), *field, start)))
                };
                if let Some(values) = manners.iter().map(values_as).find(|values| !values.is_empty()) {
                    shown.insert(name.clone(), values.into_iter().collect());
                }
            }
            let mut members = Vec::from_iter(shown.into_iter().map(|(name, it)| format!("{}:{it}", Json::from(name))));
            for &path in &self.objects {
                meter.check_time()?;
                let objects = flat_objects(document.source(), path);
                members.extend((!objects.is_empty()).then(|| format!("{}:[{}]", Json::from(path), objects.join(","))));
            }
            Ok::<_, Failure>((!members.is_empty()).then(|| format!("{{{}}}", members.join(","))))
        })?;
        meter.spend(2 * text.as_ref().map_or(0, String::len)).map(|()| text)
    }

    /// Makes keywords what they are in the index. As in OpenSearch, a hit's own vector is shown as its numbers, and those of its
    /// objects as a list each.
    fn normalize(&self, field: &Field, values: &mut Vec<Json>, meter: Meter) -> Result<()> {
        if field.vector().is_some()
            && (self.schema.nested_around(&field.name) == self.within || meter.cluster_version < ClusterVersion::V11)
            && let Some(Json::Array(numbers)) = values.pop()
        {
            *values = numbers;
        }
        if let Some(limit) = field.ignore_above {
            values.retain(|value| value.as_str().is_none_or(|text| text.encode_utf16().count() <= limit as usize));
        }
        for value in values.iter_mut().filter(|_| field.kind == FieldKind::Keyword && field.analyzer.is_some()) {
            let keyword = epochal_source::normalized(self.schema, field, value.as_str().unwrap_or_default())?;
            meter.spend(keyword.len())?;
            *value = keyword.into_owned().into();
        }
        Ok(())
    }
}

impl View {
    fn arrange(&self, field: &Field, mut values: Vec<Json>) -> Vec<Json> {
        let encoded = |value: &Json| epochal_source::parse_number(field.kind, value).ok().flatten();
        let rounded = |value: &Json| value.as_f64().zip(Precision::of(field)).map(|(float, it)| it.round(float));
        match (self.manner, field.kind) {
            (Manner::DocValues, FieldKind::Keyword) => {
                values.sort_by(|a, b| a.as_str().cmp(&b.as_str()));
                values.dedup();
            }
            (Manner::DocValues, kind) => {
                values.sort_by_cached_key(encoded);
                // Doc values show all the digits of a double.
                for value in values.iter_mut().filter(|_| kind == FieldKind::Float) {
                    *value = rounded(value).into();
                }
            }
            _ => {}
        }
        for value in values.iter_mut().filter(|_| field.kind == FieldKind::Date) {
            let notation = Notation::new(field.kind, self.date_format.as_deref());
            *value = value.as_i64().and_then(|millis| key_as_string(notation, millis)).into();
        }
        values
    }
}

//! The aggregations whose buckets are queries: `filter`, `filters`, `missing` and `global`; and `nested` and
//! `reverse_nested`, which go from documents to their objects and back.

use super::common::WriteInner;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::query;
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_model::{Aggregated, Bool, NestedId, Query, Schema};
use serde_json::{Value as Json, json};

pub const TYPES: &[&str] = &["filter", "filters", "missing", "global", "nested", "reverse_nested"];
const MAX_FILTERS: usize = 256;

/// Some nested objects, or with `None` the documents.
pub type Within = Option<NestedId>;

pub struct Filters {
    shape: Shape,
    /// Each with its name.
    buckets: Vec<(String, Query)>,
    /// What its bucket holds, if that is not what the one around it does.
    pub destination: Option<Within>,
}

#[derive(PartialEq)]
enum Shape {
    Single,
    Keyed,
    Listed,
}

impl Filters {
    pub fn parse(
        type_name: &'static str,
        schema: &Schema,
        within: Within,
        options: Json,
        meter: Meter,
    ) -> Result<Filters> {
        let filter = match type_name {
            "filters" => return Filters::parse_several(schema, within, Object::new(type_name, options)?, meter),
            "nested" => return Filters::parse_nested(schema, within, Object::new(type_name, options)?),
            "reverse_nested" => return Filters::parse_reverse(schema, within, Object::new(type_name, options)?),
            "global" => Object::new(type_name, options)?.finish().map(|()| Query::All)?,
            "missing" => {
                query::compile_filter(schema, within, json!({"bool": {"must_not": {"exists": options}}}), meter)?
            }
            _ => query::compile_filter(schema, within, options, meter)?,
        };
        Ok(Filters::single(filter, None))
    }

    fn single(filter: Query, destination: Option<Within>) -> Filters {
        Filters { shape: Shape::Single, buckets: vec![(String::new(), filter)], destination }
    }

    fn parse_nested(schema: &Schema, within: Within, mut options: Object) -> Result<Filters> {
        let name = json::string("path", options.require("path")?)?;
        options.finish()?;
        if !schema.objects.contains(&name) {
            return Ok(Filters::single(Query::None, None));
        }
        Ok(Filters::single(Query::All, Some(Some(query::nested::path_below(schema, within, &name)?))))
    }

    /// Without objects to come up from, it is inside a `nested` whose path is not mapped.
    fn parse_reverse(schema: &Schema, within: Within, mut options: Object) -> Result<Filters> {
        let name = options.read("path", json::string)?;
        options.finish()?;
        let Some(within) = within.filter(|_| name.as_ref().is_none_or(|name| schema.objects.contains(name))) else {
            return Ok(Filters::single(Query::None, None));
        };
        let find = |name: String| {
            let path = schema.find_nested(&name).filter(|&it| it == within || schema.is_nested_in(within, Some(it)));
            path.ok_or_else(|| Failure::against_mapping(format!("[reverse_nested] is not inside a nested [{name}]")))
        };
        Ok(Filters::single(Query::All, Some(name.map(find).transpose()?)))
    }

    fn parse_several(schema: &Schema, within: Within, mut options: Object, meter: Meter) -> Result<Filters> {
        let (shape, mut given): (_, Vec<(String, Json)>) = match options.require("filters")? {
            Json::Array(filters) => (Shape::Listed, filters.into_iter().map(|it| (String::new(), it)).collect()),
            filters => (Shape::Keyed, json::members("filters", filters)?.into_iter().collect()),
        };
        let other_key = options.read("other_bucket_key", json::string)?;
        let has_other = options.read("other_bucket", json::flag)?.unwrap_or(other_key.is_some());
        options.finish()?;
        if !(1..=MAX_FILTERS).contains(&given.len()) {
            return Err(Failure::illegal(format!("[filters] must have 1 to {MAX_FILTERS} filters")));
        }
        given.sort_by(|a, b| a.0.cmp(&b.0));
        let (names, filters): (Vec<String>, Vec<Json>) = given.into_iter().unzip();
        let mut buckets: Vec<_> =
            names.into_iter().zip(query::compile_filters(schema, within, filters, meter)?).collect();
        if has_other {
            let must_not = buckets.iter().map(|(_, filter)| filter.clone()).collect();
            buckets.push((other_key.unwrap_or("_other_".into()), Query::Bool(Bool { must_not, ..Bool::default() })));
        }
        Ok(Filters { shape, buckets, destination: None })
    }

    pub fn queries(&self) -> impl Iterator<Item = &Query> {
        self.buckets.iter().map(|(_, filter)| filter)
    }

    /// What the buckets' names take in a response.
    pub fn name_bytes(&self) -> usize {
        self.buckets.iter().map(|(name, _)| epochal_dsl::render::escaped_len(name)).sum()
    }

    /// Makes room for the counts, and tells how many they are.
    pub fn begin(&self, result: &mut Option<Aggregated>) -> usize {
        *result = Some(Aggregated::Counts(vec![(0.0, 0); self.buckets.len()]));
        self.buckets.len()
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>, inner: WriteInner) {
        let Some(Aggregated::Counts(counts)) = result else { unreachable!("it was begun") };
        let write_members = |out: &mut Vec<u8>, place: usize| {
            emit!(out, r#""doc_count":"#, counts[place].1);
            inner(out, place);
        };
        if self.shape == Shape::Single {
            return write_members(out, 0);
        }
        let is_keyed = self.shape == Shape::Keyed;
        emit!(out, r#""buckets":"#, if is_keyed { "{" } else { "[" });
        separated(out, self.buckets.iter().enumerate(), |out, (place, (name, _))| {
            if is_keyed {
                emit!(out, Quoted(name), ":");
            }
            out.push(b'{');
            write_members(out, place);
            out.push(b'}');
        });
        emit!(out, if is_keyed { "}" } else { "]" });
    }
}

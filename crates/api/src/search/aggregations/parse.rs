//! Reads a search's `aggs`, with the mapping of its epoch.

use super::common::{BUCKET_BYTES, in_order, look_up};
use super::composite::Composite;
use super::count::{self, Count};
use super::dates::Dates;
use super::distribution::{self, Distribution};
use super::filters::{self, Filters, Within};
use super::missing::Missing;
use super::numbers::{self, Numbers};
use super::pipelines::{self, Pipeline, Pipelines};
use super::terms::Terms;
use super::tree::{Aggregation, Kind};
use super::{branches, scripted};
use crate::search::body::SearchBody;
use crate::search::plan::Plan;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use epochal_model::{FieldId, Index, Schema, ScriptedValues};
use serde_json::Value as Json;
use std::sync::Arc;

/// Side by side.
const MAX_AGGREGATIONS: usize = 64;
const MAX_IN_ALL: usize = 256;
pub const MAX_DEPTH: usize = 8;

/// If the index is one of several, it is told all of those.
pub fn parse(schema: &Schema, among: &[Arc<Index>], all: Json, meter: Meter) -> Result<Vec<Aggregation>> {
    let asked = Parser { schema, among, meter, count: 0 }.level(all, Position::default())?;
    Pipelines::among(&asked, "search").map(|_| asked)
}

struct Parser<'a> {
    schema: &'a Schema,
    among: &'a [Arc<Index>],
    meter: Meter<'a>,
    /// The aggregations so far.
    count: usize,
}

/// Where in the tree an aggregation is.
#[derive(Clone, Copy, Default)]
struct Position {
    depth: usize,
    /// What it counts.
    within: Within,
    /// Whether there is a `nested` above it.
    is_below_nested: bool,
}

impl Parser<'_> {
    fn level(&mut self, all: Json, position: Position) -> Result<Vec<Aggregation>> {
        let all = json::members("aggs", all)?;
        self.count += all.len();
        if all.len() > MAX_AGGREGATIONS || self.count > MAX_IN_ALL || position.depth >= MAX_DEPTH {
            return Err(Failure::illegal(format!(
                "[aggs] is limited to {MAX_AGGREGATIONS} aggregations side by side, {MAX_IN_ALL} in all, and \
                 {MAX_DEPTH} levels"
            )));
        }
        all.into_iter().map(|(name, definition)| self.aggregation(name, definition, position)).collect()
    }

    fn aggregation(&mut self, name: String, definition: Json, position: Position) -> Result<Aggregation> {
        let Position { depth, within, is_below_nested } = position;
        let mut definition = Object::new("aggregation", definition)?;
        let meta = definition.read("meta", json::members)?.map(Json::Object);
        let inner = definition.take("aggs").or_else(|| definition.take("aggregations"));
        let types = [
            &["terms", "date_histogram", "top_hits", "composite"],
            numbers::TYPES,
            distribution::TYPES,
            filters::TYPES,
            count::TYPES,
            pipelines::TYPES,
        ];
        let given = types.into_iter().flatten().find_map(|&kind| Some((kind, definition.take(kind)?)));
        definition.finish()?;
        let (type_name, options) =
            given.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a type")))?;

        let Parser { schema, meter, .. } = *self;
        let parse_inner = |within| {
            let position =
                Position { depth: depth + 1, within, is_below_nested: is_below_nested || type_name == "nested" };
            inner.map_or(Ok(Vec::new()), |inner| self.level(inner, position))
        };
        let (mut missing, mut script) = (None, None);
        let (kind, inner) = match type_name {
            "global" if depth > 0 => {
                return Err(Failure::illegal(format!("[{name}] is [global], so must be at the top")));
            }
            "reverse_nested" if !is_below_nested => {
                return Err(Failure::illegal(format!("[{name}] is [reverse_nested], so must be inside a [nested]")));
            }
            "top_hits" | "composite" if within.is_some() => {
                let reason = format!("[{name}] is [{type_name}], which is not supported for [nested] objects");
                return Err(Failure::illegal(reason));
            }
            "composite" => {
                (Kind::Composite(Composite::parse(schema, Object::new(type_name, options)?)?), parse_inner(within)?)
            }
            "top_hits" => {
                let mut body = SearchBody::parse_inner(Object::new(type_name, options)?)?;
                body.hides_sort_scores = !body.track_scores;
                Plan::new(&body, schema, meter)?;
                (Kind::TopHits(Box::new(body)), parse_inner(within)?)
            }
            _ if pipelines::TYPES.contains(&type_name) => (
                Kind::Pipeline(Pipeline::parse(type_name, Object::new(type_name, options)?, meter)?),
                parse_inner(within)?,
            ),
            _ if filters::TYPES.contains(&type_name) => {
                let filters = Filters::parse(type_name, schema, within, options, meter)?;
                let inner = parse_inner(filters.destination.unwrap_or(within))?;
                (Kind::Filters(filters), inner)
            }
            _ => {
                let inner = parse_inner(within)?;
                let options = Object::new(type_name, options)?;
                (self.on_field(&name, type_name, within, options, &inner, (&mut missing, &mut script))?, inner)
            }
        };
        let (has_buckets, name_bytes) = match &kind {
            Kind::Filters(filters) => (true, filters.name_bytes()),
            Kind::Numbers(numbers) => (numbers.has_buckets(), numbers.name_bytes()),
            Kind::Terms(_) | Kind::Dates(_) | Kind::Composite(_) => (true, 0),
            Kind::Distribution(distribution) => (false, distribution.answer_bytes()),
            Kind::Count(_) | Kind::TopHits(_) | Kind::Pipeline(_) => (false, 0),
        };
        if !has_buckets && !inner.is_empty() {
            return Err(Failure::illegal(format!("[{name}] of type [{type_name}] has no buckets to hold [aggs]")));
        }
        if script.is_some() && !inner.iter().all(Aggregation::is_pipeline) {
            return Err(Failure::illegal(format!(
                "[{name}] has a [script], so the only [aggs] inside it can be pipelines"
            )));
        }
        let pipelines = Pipelines::among(&inner, type_name)?;
        let mut meta = meta;
        meta.iter_mut().for_each(epochal_dsl::numerals::make_strings);
        let meta_bytes = meta.as_ref().map_or(0, |meta| meta.to_string().len());
        let label_bytes = BUCKET_BYTES + escaped_len(&name) + name_bytes + meta_bytes;
        let fork = branches::fork(schema, within, type_name, &kind, &inner);
        Ok(Aggregation { name, type_name, kind, missing, script, meta, label_bytes, inner, pipelines, fork })
    }

    fn on_field(
        &self,
        name: &str,
        type_name: &'static str,
        within: Within,
        mut options: Object,
        inner: &[Aggregation],
        (missing, script): (&mut Option<Missing>, &mut Option<Arc<ScriptedValues>>),
    ) -> Result<Kind> {
        let given = options.take("script");
        let has_script = given.is_some();
        let parse = |given| scripted::parse(given, type_name, &mut options, (self.schema, within), self.meter);
        let stand_in;
        (*script, stand_in) = given.map(parse).transpose()?.flatten().unzip();
        let field = options.read("field", json::string)?;
        let anywhere = field.as_deref().map(|field| look_up(self.schema, type_name, field)).transpose()?.flatten();
        // The engine does not look at the number of a field that a script stands in for.
        let anywhere = stand_in.as_ref().map(|field| (FieldId(0), field)).or(anywhere);
        let anywhere = anywhere.map(|it| if type_name == "terms" { in_order(self.schema, it) } else { it });
        let mapped = anywhere.filter(|(_, field)| self.schema.nested_around(&field.name) == within);
        let foreign = field.as_deref().filter(|_| anywhere.is_none() && !has_script);
        let foreign = foreign.and_then(|name| epochal_dsl::merged::field_among(self.among, name));
        let (id, typed) = mapped.unzip();
        let common = anywhere.and_then(|(_, own)| epochal_dsl::merged::in_common_format(self.among, own));
        let typed = typed.map(|own| common.as_ref().unwrap_or(own)).or(foreign);
        *missing = Missing::parse(type_name, id, typed, &mut options, self.meter)?;
        let kind = match type_name {
            "terms" => {
                let (listed, typed) = anywhere.unzip();
                let typed = common.as_ref().or(typed).or(foreign);
                let terms = Terms::parse(name, [id, listed], typed, &mut options, inner, self.meter)?;
                Kind::Terms(if self.among.is_empty() { terms } else { terms.into_part(&mut options)? })
            }
            "date_histogram" => Kind::Dates(Dates::parse(id, typed, &mut options, self.meter)?),
            _ if count::TYPES.contains(&type_name) => Kind::Count(Count::parse(type_name, mapped, &mut options)?),
            _ if distribution::TYPES.contains(&type_name) => {
                Kind::Distribution(Distribution::parse(type_name, mapped, &mut options)?)
            }
            _ => Kind::Numbers(Numbers::parse(type_name, id, typed, &mut options, self.meter)?),
        };
        options.finish()?;
        if field.is_none() && !has_script {
            return Err(Failure::malformed(format!("the aggregation [{name}] needs a [field] or a [script]")));
        }
        Ok(kind)
    }
}

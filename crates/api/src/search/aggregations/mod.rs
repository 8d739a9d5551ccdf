//! Aggregations: their tree, as it is read and written. [`evaluate`] works it out.

mod branches;
mod calendar;
mod composite;
mod count;
mod dates;
mod distribution;
mod evaluate;
mod filters;
mod missing;
mod numbers;
mod pipelines;
mod scripted;
mod selector;
mod terms;

use super::answer::Answer;
use super::body::SearchBody;
use super::narrowing::{Narrower, Scope};
use composite::Composite;
use count::Count;
use dates::Dates;
use distribution::Distribution;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_model::{Aggregated, Field, FieldId, Fork, Index, Schema, ScriptedValues, Subtree, Variety};
use evaluate::Evaluation;
pub use evaluate::check_buckets;
use filters::{Filters, Within};
use missing::Missing;
use numbers::Numbers;
use pipelines::{Pipeline, Pipelines};
use serde_json::Value as Json;
use std::sync::Arc;
use terms::Terms;

/// Side by side.
const MAX_AGGREGATIONS: usize = 64;
const MAX_IN_ALL: usize = 256;
const MAX_DEPTH: usize = 8;
const MAX_BUCKETS: usize = 65_535;
/// A bucket without its keyword, in a result and in the response.
const BUCKET_BYTES: usize = 160;

/// The aggregations of a search.
#[derive(Default)]
pub struct Aggregations {
    asked: Vec<Aggregation>,
    /// One for each, once they are answered.
    outcomes: Vec<Outcome>,
}

struct Aggregation {
    name: String,
    type_name: &'static str,
    kind: Kind,
    missing: Option<Missing>,
    /// What takes the place of its field.
    script: Option<Arc<ScriptedValues>>,
    /// The client's own notes, which come back with the answer.
    meta: Option<Json>,
    /// What the client's own words take in the response, each time that it is shown.
    label_bytes: usize,
    /// Those that are worked out for each of its buckets.
    inner: Vec<Aggregation>,
    pipelines: Pipelines,
    /// Set if the search for its level is to work out those too.
    fork: Option<Fork>,
}

enum Kind {
    Terms(Terms),
    Numbers(Numbers),
    Dates(Dates),
    Filters(Filters),
    Count(Count),
    Distribution(Distribution),
    Composite(Composite),
    TopHits(Box<SearchBody>),
    Pipeline(Pipeline),
}

/// The answer to one aggregation, in one bucket of those around it.
#[derive(Default)]
struct Outcome {
    /// `None` if the field is not mapped, or there was nothing to search.
    result: Option<Aggregated>,
    /// For each of its buckets, those of the aggregations inside it.
    inner: Vec<Vec<Outcome>>,
    /// What the engine has found in its buckets, until that is taken. Without this, each takes a search.
    subtrees: Option<Vec<Subtree>>,
    hits: Option<Box<Answer>>,
    /// The buckets of a `composite`.
    combinations: Vec<(composite::Key, u64)>,
    /// That of a `bucket_script`.
    value: Option<f64>,
}

/// Writes the aggregations inside the bucket at some place, each after a comma.
type WriteInner<'a> = &'a dyn Fn(&mut Vec<u8>, usize);

impl Aggregations {
    /// If its index is one of several, it is told all of those.
    pub fn parse(schema: &Schema, among: &[Arc<Index>], all: Json, meter: Meter) -> Result<Aggregations> {
        let asked = Parser { schema, among, meter, count: 0 }.level(all, Position::default())?;
        Pipelines::among(&asked, "search").map(|_| Aggregations { asked, outcomes: Vec::new() })
    }

    /// What the search itself is to count.
    pub fn requests(&self) -> Vec<epochal_model::Aggregation> {
        self.asked.iter().flat_map(Aggregation::requests).collect()
    }

    pub fn need_more_searches(&self) -> bool {
        let is_plain = |it: &Aggregation| match &it.kind {
            Kind::Terms(terms) => !terms.needs_more_searches(),
            kind => matches!(kind, Kind::Numbers(_) | Kind::Count(_) | Kind::Distribution(_)) && it.missing.is_none(),
        };
        !self.asked.iter().all(|aggregation| is_plain(aggregation) && aggregation.inner.is_empty())
    }

    /// Takes the answers to the requests, if those are all that is needed.
    pub fn finish(&mut self, results: Vec<Aggregated>, meter: Meter) -> Result<()> {
        self.outcomes = Evaluation::new(meter).begin(&self.asked, results)?;
        Ok(())
    }

    /// Takes the answers to the requests, and makes the further searches.
    pub async fn finish_with(&mut self, results: Vec<Aggregated>, narrower: &Narrower<'_>) -> Result<()> {
        let evaluation = Evaluation::new(narrower.meter());
        self.outcomes = evaluation.begin(&self.asked, results)?;
        evaluation.complete(narrower, &Scope::default(), &Vec::from_iter(&self.asked), &mut self.outcomes).await
    }

    /// Writes `,"aggregations":{…}`, if there are any.
    pub fn write(&self, out: &mut Vec<u8>, typed_keys: bool) {
        if self.asked.is_empty() {
            return;
        }
        emit!(out, r#","aggregations":{"#);
        separated(out, self.asked.iter().zip(&self.outcomes), |out, (it, outcome)| it.write(out, outcome, typed_keys));
        out.push(b'}');
    }
}

impl Aggregation {
    /// What to ask of the search for its level, for its own buckets or its number.
    fn request(&self) -> Option<epochal_model::Aggregation> {
        let request = match &self.kind {
            Kind::Terms(terms) => terms.request(),
            Kind::Numbers(numbers) => numbers.request(),
            Kind::Dates(dates) => dates.request(),
            Kind::Count(count) => count.request.clone(),
            Kind::Distribution(distribution) => distribution.request(),
            Kind::Filters(_) | Kind::TopHits(_) | Kind::Composite(_) | Kind::Pipeline(_) => None,
        }?;
        Some(match &self.script {
            Some(values) => epochal_model::Aggregation::Scripted(values.clone(), request.into()),
            None => request,
        })
    }

    fn is_pipeline(&self) -> bool {
        matches!(self.kind, Kind::Pipeline(_))
    }

    fn is_global(&self) -> bool {
        self.type_name == "global"
    }

    fn write(&self, out: &mut Vec<u8>, outcome: &Outcome, typed_keys: bool) {
        let Aggregation { name, type_name, kind, .. } = self;
        match kind {
            _ if !typed_keys => emit!(out, Quoted(name), ":{"),
            Kind::Terms(terms) => emit!(out, Quoted(format_args!("{}#{name}", terms.type_name())), ":{"),
            Kind::Pipeline(_) => emit!(out, Quoted(format_args!("simple_value#{name}")), ":{"),
            Kind::Distribution(it) => emit!(out, Quoted(format_args!("{}#{name}", it.type_name())), ":{"),
            _ => emit!(out, Quoted(format_args!("{type_name}#{name}")), ":{"),
        }
        if let Some(meta) = &self.meta {
            emit!(out, r#""meta":"#, Quoted(meta), ",");
        }
        let inner = |out: &mut Vec<u8>, bucket: usize| {
            for (aggregation, outcome) in self.inner.iter().zip(outcome.inner.get(bucket).into_iter().flatten()) {
                if !aggregation.is_pipeline() || outcome.value.is_some() {
                    out.push(b',');
                    aggregation.write(out, outcome, typed_keys);
                }
            }
        };
        match kind {
            Kind::Terms(terms) => terms.write(out, &outcome.result, &inner),
            Kind::Numbers(numbers) => numbers.write(out, &outcome.result, &inner),
            Kind::Dates(dates) => dates.write(out, &outcome.result, &inner),
            Kind::Filters(filters) => filters.write(out, &outcome.result, &inner),
            Kind::Distribution(distribution) => distribution.write(out, &outcome.result),
            Kind::Composite(composite) => composite.write(out, outcome, &inner),
            Kind::Count(_) => emit!(out, r#""value":"#, count::value(&outcome.result)),
            Kind::Pipeline(_) => emit!(out, r#""value":"#, Quoted(outcome.value.filter(|value| value.is_finite()))),
            Kind::TopHits(body) => outcome.hits.as_ref().expect("they were searched for").write_hits(out, body),
        }
        out.push(b'}');
    }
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
                body.plan(schema, meter)?;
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

fn look_up<'a>(schema: &'a Schema, type_name: &str, field: &str) -> Result<Option<(FieldId, &'a Field)>> {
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
fn in_order<'a>(schema: &'a Schema, own @ (_, field): (FieldId, &'a Field)) -> (FieldId, &'a Field) {
    let is_address = field.variety() == Some(Variety::Ip) && field.doc_values;
    let name = is_address.then(|| format!("{}.{}", field.name, epochal_source::ADDRESS_ORDER));
    name.and_then(|name| schema.find(&name)).unwrap_or(own)
}

/// A histogram's buckets are in that order anyway.
fn allow_order_by_key(options: &mut Object) {
    options.drop_default("order", serde_json::json!({"_key": "asc"}));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::fixture::{field, schema};
    use epochal_model::{BucketOrder, TermsAggregation};
    use serde_json::json;

    fn request(definition: Json) -> Result<Option<epochal_model::Aggregation>> {
        Ok(Aggregations::parse(&schema(), &[], json!({"a": definition}), Meter::unlimited())?.requests().pop())
    }

    #[test]
    fn options_are_read() {
        let order = json!([{"_count": "asc"}, {"_key": "asc"}]);
        let parsed = request(json!({"terms": {"field": "tags", "size": 3, "order": order}}));
        let expected =
            TermsAggregation { field: field("tags"), size: 3, min_count: 1, order: BucketOrder::CountAscending };
        assert_eq!(parsed.unwrap(), Some(epochal_model::Aggregation::Terms(expected)));
        assert_eq!(request(json!({"terms": {"field": "nothing"}})).unwrap(), None);
    }

    #[test]
    fn a_histogram_is_not_filled_beyond_the_limit_on_buckets() {
        let all = json!({"a": {"histogram": {"field": "price", "interval": 1}}});
        let mut all = Aggregations::parse(&schema(), &[], all, Meter::unlimited()).unwrap();
        let failure = all.finish(vec![Aggregated::Counts(vec![(0.0, 1), (1e18, 1)])], Meter::unlimited()).unwrap_err();
        assert_eq!(failure.name, "too_many_buckets_exception");
    }

    #[test]
    fn a_bad_aggregation_names_its_fault() {
        for (definition, fault) in [
            (json!({"rare_terms": {"field": "price"}}), "[rare_terms]"),
            (json!({"percentiles": {"field": "price", "percents": [101]}}), "[percents]"),
            (json!({"composite": {"sources": [{"a": {"histogram": {}}}]}}), "[histogram]"),
            (json!({"min": {"field": "price"}, "aggs": {"b": {"global": {}}}}), "[global]"),
            (json!({"min": {"field": "price"}, "aggs": {"b": {"min": {"field": "price"}}}}), "[aggs]"),
            (json!({"terms": {"field": "tags", "order": {"cheapest": "asc"}}}), "[cheapest]"),
            (json!({"terms": {"field": "price", "include": "1.*"}}), "[include]"),
            (json!({"filters": {"filters": []}}), "[filters]"),
            (json!({"date_histogram": {"field": "listed", "calendar_interval": "2d"}}), "[calendar_interval]"),
            (json!({"top_hits": {"size": 101}}), "[size]"),
            (
                (0..MAX_DEPTH).fold(json!({}), |inner, _| json!({"missing": {"field": "tags"}, "aggs": {"b": inner}})),
                "levels",
            ),
            (json!({"terms": {"field": "price", "missing": 1.5}}), "[missing]"),
            (json!({"terms": {"script": "1", "missing": 1}}), "[script]"),
            (json!({"terms": {"field": "tags", "size": 0}}), "[size]"),
            (json!({"terms": {"field": "tags", "order": [{"_count": "asc"}, {"_key": "desc"}]}}), "[order]"),
            (json!({"terms": {"field": "title"}}), "[title]"),
            (json!({"min": {"field": "tags"}}), "[tags]"),
            (json!({"histogram": {"field": "price", "interval": 0}}), "[interval]"),
            (json!({"histogram": {"field": "price", "interval": 1, "hard_bounds": {}}}), "[hard_bounds]"),
            (json!({"range": {"field": "price", "ranges": []}}), "[ranges]"),
            (json!({"range": {"field": "price", "ranges": [{"from": "cheap"}]}}), "cheap"),
        ] {
            assert!(request(definition).expect_err(fault).reason.contains(fault), "{fault}");
        }
    }
}

//! The query DSL. Every default of OpenSearch's is spelled out here, as the engine's [`Query`] has none.

mod fields;
pub mod flat;
pub mod geo;
mod hybrid;
mod inexact;
mod leaves;
pub mod nested;
mod normalize;
mod patterns;
mod phrases;
mod query_string;
mod scoring;
mod scripts;
mod search_box;
mod simple_query_string;
mod strings;
mod terms_set;
#[cfg(test)]
mod tests;
mod text;
mod tokens;
mod varieties;
mod vectors;
mod wanted;

use super::minimum_should_match;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_model::{Bool, NestedId, Query, Schema};
use epochal_source::Normalizers;
pub use hybrid::Hybrid;
use nested::AskedHits;
use serde_json::Value as Json;
use std::{collections::BTreeSet, sync::Arc};
use wanted::Manner;

const MAX_DEPTH: usize = 30;
const MAX_CLAUSES: usize = 1024;
/// Each word that a fuzzy one stands for is a list to probe.
const MAX_EXPANSIONS: usize = 4096;
/// A keyword is held by the query, by the search's plan, and by the steps that are under way.
const COPIES_OF_A_KEYWORD: usize = 4;
/// Each takes a search of its own, among the hits of the page.
const MAX_NAMED: usize = 128;
/// A clause that is repeated, as a named one or a common filter is, is also in the searches that are made of it.
const COPIES_OF_A_CLAUSE: usize = 4;
/// The best of no queries, which matches nothing. It stands in for [`Query::None`] where OpenSearch finds that out too
/// late to treat it as `match_none`, and so does not drop the `bool` around it. See [`is_match_none`].
const NO_CHOICE: Query = Query::Best(Vec::new(), 0.0);

/// What else compiling a query finds, such as the parts of which each hit is to tell.
#[derive(Clone, Default)]
pub struct Parts {
    /// Whether a `random_score` has no seed, so that the next epoch shuffles the hits anew.
    pub is_shuffled: bool,
    /// Why a lenient query has left out a field that might have had matches.
    pub passed_over: Option<Failure>,
    /// The bits of the doubles that are refused for a word or a keyword, since they were written otherwise.
    pub respelled: Arc<BTreeSet<u64>>,
    /// Set beforehand if the query will only gather statistics. A fuzzy word then stays one even if it allows no edit,
    /// and the negative side of a `boosting` is scored, as both are in Lucene.
    pub is_for_statistics: bool,
    /// Those that have a `_name`.
    pub named: Vec<(String, Query)>,
    /// The lists of nested objects that each hit is to have.
    pub inner_hits: Vec<AskedHits>,
}

/// Compiles a query, and notes in `parts` what else it finds.
pub fn compile_with_parts(schema: &Schema, query: Json, meter: Meter, parts: &mut Parts) -> Result<Query> {
    Compiler::new(schema, meter, parts).query(query)
}

/// For a query whose scores are not wanted, of documents or of some nested objects.
pub fn compile_filter(schema: &Schema, within: Option<NestedId>, filter: Json, meter: Meter) -> Result<Query> {
    Ok(compile_filters(schema, within, vec![filter], meter)?.remove(0))
}

/// They share the limits of one query.
pub fn compile_filters(
    schema: &Schema,
    within: Option<NestedId>,
    filters: Vec<Json>,
    meter: Meter,
) -> Result<Vec<Query>> {
    let parts = &mut Parts::default();
    let mut compiler = Compiler { scoring: false, within, ..Compiler::new(schema, meter, parts) };
    let compile = |filter| {
        let filter = compiler.query(filter)?;
        // It matches documents, so it would pass none of their objects.
        if vectors::has_knn(&filter) {
            compiler.require_documents("knn")?;
        }
        Ok(filter)
    };
    filters.into_iter().map(compile).collect()
}

struct Compiler<'a> {
    schema: &'a Schema,
    normalizers: Normalizers<'a>,
    /// For the queries that compile to much more than their JSON.
    meter: Meter<'a>,
    depth: usize,
    /// The leaves so far.
    clauses: usize,
    /// How many words the fuzzy ones so far may stand for.
    expansions: usize,
    /// The clauses and expansions of what has been [added](Self::added) to the client's query.
    added: (usize, usize),
    /// The score functions so far, and the queries with a `min_score`.
    functions: usize,
    min_scores: usize,
    /// False inside a filter, where whatever only shapes the score is left out.
    scoring: bool,
    /// The nested objects that are being searched, unless it is the documents.
    within: Option<NestedId>,
    /// The filters that each `knn` gets beside its own.
    among: Vec<Query>,
    /// Set in the filter of a nested `knn`.
    barred: Option<vectors::Barred<'a>>,
    parts: &'a mut Parts,
}

impl<'a> Compiler<'a> {
    fn new(schema: &'a Schema, meter: Meter<'a>, parts: &'a mut Parts) -> Compiler<'a> {
        Compiler {
            schema,
            normalizers: Normalizers::new(schema),
            meter,
            depth: 0,
            clauses: 0,
            expansions: 0,
            added: (0, 0),
            functions: 0,
            min_scores: 0,
            scoring: true,
            within: None,
            among: Vec::new(),
            barred: None,
            parts,
        }
    }

    /// Compiles any query. CONTRIBUTING.md says how to add one.
    fn query(&mut self, json: Json) -> Result<Query> {
        if self.depth > MAX_DEPTH {
            return Err(Failure::illegal(format!("the query is nested too deeply: the limit is {MAX_DEPTH} levels")));
        }
        let (kind, body) = Object::new("query", json)?.only()?;
        let clauses_before = self.clauses;
        self.depth += 1;
        let query = match kind.as_str() {
            "bool" => self.with_options(Object::new("bool", body)?, Self::bool),
            "constant_score" => self.with_options(Object::new("constant_score", body)?, Self::constant_score),
            "match_all" => self.with_options(Object::new("match_all", body)?, |_, _| Ok(Query::All)),
            "match_none" => self.with_options(Object::new("match_none", body)?, |_, _| Ok(Query::None)),
            "exists" => self.with_options(Object::new("exists", body)?, Self::exists),
            "ids" => self.with_options(Object::new("ids", body)?, Self::ids),
            "terms" => self.with_options(Object::new("terms", body)?, Self::terms),
            "term" => self.on_field("term", Some("value"), body, Self::term),
            "prefix" => self.on_field("prefix", Some("value"), body, Self::prefix),
            "fuzzy" => self.on_field("fuzzy", Some("value"), body, Self::fuzzy),
            "match" => self.on_text("match", Manner::Words, body),
            "match_bool_prefix" => self.on_text("match_bool_prefix", Manner::AsTyped, body),
            "match_phrase" => self.on_text("match_phrase", Manner::Phrase, body),
            "match_phrase_prefix" => self.on_text("match_phrase_prefix", Manner::PhraseAsTyped, body),
            "wildcard" => self.on_field("wildcard", Some("value"), body, Self::wildcard),
            "regexp" => self.on_field("regexp", Some("value"), body, Self::regexp),
            "terms_set" => self.on_field("terms_set", None, body, Self::terms_set),
            "query_string" => self.on_string("query_string", body, Self::query_string),
            "simple_query_string" => self.on_string("simple_query_string", body, Self::simple_query_string),
            "multi_match" => self.with_options(Object::new("multi_match", body)?, Self::multi_match),
            "dis_max" => self.with_options(Object::new("dis_max", body)?, Self::dis_max),
            "function_score" => self.with_options(Object::new("function_score", body)?, Self::function_score),
            "script" => self.with_options(Object::new("script", body)?, Self::script),
            "script_score" => self.with_options(Object::new("script_score", body)?, Self::script_score),
            "geo_distance" => self.with_options(Object::new("geo_distance", body)?, Self::geo_distance),
            "geo_bounding_box" => self.with_options(Object::new("geo_bounding_box", body)?, Self::geo_bounding_box),
            "geo_polygon" => self.with_options(Object::new("geo_polygon", body)?, Self::geo_polygon),
            "geo_shape" => {
                let mut options = Object::new("geo_shape", body)?;
                // In OpenSearch this query alone has a boost of 0, unless it is given one.
                let boost = options.take("boost").unwrap_or(0.into());
                options.set("boost", boost);
                self.with_options(options, Self::geo_shape)
            }
            "boosting" => self.with_options(Object::new("boosting", body)?, Self::boosting),
            "nested" => self.with_options(Object::new("nested", body)?, Self::nested),
            "range" => self.on_field("range", None, body, Self::range),
            "rank_feature" => self.with_options(Object::new("rank_feature", body)?, Self::rank_feature),
            "distance_feature" => self.with_options(Object::new("distance_feature", body)?, Self::distance_feature),
            "more_like_this" => self.with_options(Object::new("more_like_this", body)?, Self::more_like_this),
            "knn" | "hybrid" if self.meter.cluster_version < epochal_compat::ClusterVersion::V10 => {
                Err(Failure::needs_vectors(&kind))
            }
            "knn" => self.on_field("knn", None, body, Self::knn),
            "hybrid" => Err(Failure::illegal("a [hybrid] must be the whole [query] of a search")),
            "wrapper" => self.wrapper(Object::new("wrapper", body)?),
            _ => Err(Failure::malformed(format!("unknown query [{kind}]: it is not supported"))),
        }?;
        self.depth -= 1;
        self.add_clauses(usize::from(self.clauses == clauses_before))?;
        Ok(query)
    }

    /// Takes the `boost` and the `_name` that any query may have, and refuses the options that `build` leaves.
    fn with_options(
        &mut self,
        mut options: Object,
        build: impl FnOnce(&mut Self, &mut Object) -> Result<Query>,
    ) -> Result<Query> {
        let boost = options.read("boost", boost)?.unwrap_or(1.0);
        let name = options.read("_name", json::string)?;
        let query = build(self, &mut options)?;
        options.finish()?;
        name.map_or(Ok(()), |name| self.add_named(name, &query, boost))?;
        Ok(self.boosted(query, boost))
    }

    /// It keeps its boost, on which a `min_score` inside it depends.
    fn add_named(&mut self, name: String, query: &Query, boost: f32) -> Result<()> {
        if self.parts.named.len() == MAX_NAMED {
            return Err(Failure::illegal(format!("at most {MAX_NAMED} queries of a search may have a [_name]")));
        }
        self.pay_for_copy(query)?;
        self.parts.named.push((name, with_boost(query.clone(), boost)));
        Ok(())
    }

    fn pay_for_copy(&self, query: &Query) -> Result<()> {
        self.meter.spend(COPIES_OF_A_CLAUSE * query.bytes_of_a_copy())
    }

    fn boosted(&self, query: Query, boost: f32) -> Query {
        if self.scoring { with_boost(query, boost) } else { query }
    }

    /// Boosts are kept even in a filter, since in a `simple_query_string` they hide clauses from `minimum_should_match`.
    fn on_string(
        &mut self,
        kind: &'static str,
        body: Json,
        build: impl FnOnce(&mut Self, &mut Object) -> Result<Query>,
    ) -> Result<Query> {
        let options = Object::new(kind, body)?;
        let outer = std::mem::replace(&mut self.scoring, true);
        let query = self.with_options(options, build);
        self.scoring = outer;
        query
    }

    fn on_text(&mut self, kind: &'static str, manner: Manner, body: Json) -> Result<Query> {
        self.on_field(kind, Some("query"), body, |compiler, name, options| compiler.full_text(manner, name, options))
    }

    /// Reads `{field: {options}}`, or `{field: value}` as short for the one option named by `shorthand`.
    fn on_field(
        &mut self,
        kind: &'static str,
        shorthand: Option<&str>,
        body: Json,
        build: impl FnOnce(&mut Self, &str, &mut Object) -> Result<Query>,
    ) -> Result<Query> {
        let (field, value) = Object::new(kind, body)?.only()?;
        let options = match shorthand {
            Some(key) => Object::or_shorthand(kind, key, value)?,
            None => Object::new(kind, value)?,
        };
        self.with_options(options, |compiler, options| build(compiler, &field, options))
    }

    fn bool(&mut self, options: &mut Object) -> Result<Query> {
        let must = self.clauses(options.take("must"), true)?;
        let filter = self.clauses(options.take("filter"), false)?;
        let should = self.clauses(options.take("should"), true)?;
        // What a hit must not have, it does not show.
        let shown = self.parts.inner_hits.len();
        let must_not = self.clauses(options.take("must_not"), false)?;
        self.parts.inner_hits.truncate(shown);
        let bool = Bool { must, filter, should, must_not, minimum_should_match: 0 };
        let mut rule = options.read("minimum_should_match", json::string)?;
        options.allow("adjust_pure_negative", true)?;
        if bool == Bool::default() {
            return Ok(Query::All);
        }
        // Where there are only exclusions, OpenSearch asks for no optional clause.
        let only_excludes = bool.must.is_empty() && bool.filter.is_empty() && bool.should.is_empty();
        if let Some(unused) = rule.take_if(|_| only_excludes) {
            minimum_should_match::required(&unused, 0)?;
        }
        let is_void = match (&bool.must[..], &bool.filter[..]) {
            ([], []) => !bool.should.is_empty() && bool.should.iter().all(is_match_none),
            (must, filter) => must.iter().chain(filter).any(is_match_none),
        };
        require_optional(bool, rule.as_deref()).map(|query| if is_void { Query::None } else { query })
    }

    fn clauses(&mut self, queries: Option<Json>, scoring: bool) -> Result<Vec<Query>> {
        let queries = queries.filter(|queries| !queries.is_null()).map(json::one_or_many).unwrap_or_default();
        queries.into_iter().map(|query| self.inner(query, scoring)).collect()
    }

    /// Spring Data sends in this way every query that it has as text, even `match_all`.
    fn wrapper(&mut self, mut options: Object) -> Result<Query> {
        let encoded = json::string("query", options.require("query")?)?;
        options.finish()?;
        self.meter.spend(COPIES_OF_A_KEYWORD * encoded.len())?;
        let text =
            BASE64_STANDARD.decode(encoded).map_err(|_| Failure::malformed("[wrapper] needs a [query] in Base64"))?;
        self.query(json::parse_search(&text, self.meter)?)
    }

    fn constant_score(&mut self, options: &mut Object) -> Result<Query> {
        let filter = self.inner(options.require("filter")?, false)?;
        Ok(self.constant(filter))
    }

    /// Compiles a query inside another. `scoring` is false if it only filters.
    fn inner(&mut self, json: Json, scoring: bool) -> Result<Query> {
        let outer = self.scoring;
        self.scoring &= scoring;
        let query = self.query(json);
        self.scoring = outer;
        query
    }

    /// Gives every match the score 1, unless no score is wanted.
    fn constant(&self, query: Query) -> Query {
        if self.scoring { Query::Constant(Box::new(query)) } else { query }
    }

    /// Compiles what OpenSearch would not look for. That has limits of its own, so that it uses up none of the client's.
    fn apart(&mut self, compile: impl FnOnce(&mut Self) -> Result<Query>) -> Result<Query> {
        let asked = (self.clauses, self.expansions);
        (self.clauses, self.expansions) = self.added;
        let query = compile(self);
        if query.is_ok() || self.meter.cluster_version < epochal_compat::ClusterVersion::V11 {
            self.added = (self.clauses, self.expansions);
        }
        (self.clauses, self.expansions) = asked;
        query
    }

    /// The same, for what another query can stand in for. `None` beyond those limits.
    fn added(&mut self, compile: impl FnOnce(&mut Self) -> Result<Query>) -> Result<Option<Query>> {
        match self.apart(compile) {
            Err(failure) if failure.name == "too_many_clauses" => Ok(None),
            query => query.map(Some),
        }
    }

    fn add_expansions(&mut self, count: usize) -> Result<()> {
        self.expansions += count;
        if self.expansions > MAX_EXPANSIONS {
            let reason = format!(
                "the [max_expansions] of all fuzzy words, patterns and unfinished phrases are limited to {MAX_EXPANSIONS}"
            );
            return Err(Failure::bad_request("too_many_clauses", reason).in_search_phase());
        }
        Ok(())
    }

    fn add_clauses(&mut self, count: usize) -> Result<()> {
        self.clauses += count;
        if self.clauses > MAX_CLAUSES {
            let reason = format!("the query has too many clauses: maxClauseCount is set to {MAX_CLAUSES}");
            return Err(Failure::bad_request("too_many_clauses", reason).in_search_phase());
        }
        Ok(())
    }
}

fn with_boost(query: Query, boost: f32) -> Query {
    match boost {
        1.0 => query,
        // As in Lucene, it then only filters, so that no function adds to its score.
        0.0 => Query::Boost(Query::Constant(query.into()).into(), 0.0),
        _ => Query::Boost(query.into(), boost),
    }
}

/// OpenSearch drops a `bool` that requires such a query, and so highlights none of its words.
fn is_match_none(query: &Query) -> bool {
    match query {
        Query::Constant(inner) | Query::Boost(inner, _) => is_match_none(inner),
        Query::FunctionScore(scored) => is_match_none(&scored.query),
        _ => *query == Query::None,
    }
}

/// Settles how many of the `should` clauses must match. If nothing else is required, at least one must.
fn require_optional(mut bool: Bool, rule: Option<&str>) -> Result<Query> {
    let by_rule = rule.map_or(Ok(0), |rule| minimum_should_match::required(rule, bool.should.len()))?;
    let only_optional = bool.must.is_empty() && bool.filter.is_empty() && !bool.should.is_empty();
    let minimum_should_match = by_rule.max(usize::from(only_optional));
    if minimum_should_match > bool.should.len() {
        // Nothing can match, but the clauses stay, since OpenSearch highlights their words all the same.
        bool.filter.push(Query::None);
    }
    Ok(Query::Bool(Bool { minimum_should_match: minimum_should_match.min(bool.should.len()), ..bool }))
}

fn boost(name: &str, json: Json) -> Result<f32> {
    let boost = json.as_f64().or_else(|| json.as_str()?.parse().ok()).map(|boost| boost as f32);
    let boost = boost.filter(|boost| boost.is_finite() && boost.is_sign_positive());
    boost.ok_or_else(|| json::expected(name, "a finite number that is not negative", &json))
}

fn fraction(name: &str, json: Json) -> Result<f32> {
    let fraction = json::number(name, json.clone())? as f32;
    Some(fraction).filter(|it| (0.0..=1.0).contains(it)).ok_or_else(|| json::expected(name, "from 0 to 1", &json))
}

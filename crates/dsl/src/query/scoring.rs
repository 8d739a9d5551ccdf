//! The queries that reshape the scores of others.

use super::{Compiler, boost, fraction, geo};
use crate::date_math::{DateReader, End};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::params::parse_duration;
use crate::sort::kind_with_doc_values;
use epochal_model::{
    BoostMode, Curve, Decay, DistanceMode, FieldKind, Function, FunctionScore, Modifier, Origin, Query, ScoreMode,
    ValueFactor, WeightedFunction,
};
use epochal_source::parse_point;
use serde_json::Value as Json;

/// Every function is worked out for every candidate.
const MAX_FUNCTIONS: usize = 128;
/// Each holds a copy of the score inside it, so that they double a query when they nest.
pub(super) const MAX_MIN_SCORES: usize = 4;

const MODIFIERS: &[(&str, Modifier)] = &[
    ("none", Modifier::None),
    ("log", Modifier::Log10 { plus: 0 }),
    ("log1p", Modifier::Log10 { plus: 1 }),
    ("log2p", Modifier::Log10 { plus: 2 }),
    ("ln", Modifier::Ln { plus: 0 }),
    ("ln1p", Modifier::Ln { plus: 1 }),
    ("ln2p", Modifier::Ln { plus: 2 }),
    ("square", Modifier::Square),
    ("sqrt", Modifier::SquareRoot),
    ("reciprocal", Modifier::Reciprocal),
];
const SCORE_MODES: &[(&str, ScoreMode)] = &[
    ("multiply", ScoreMode::Multiply),
    ("sum", ScoreMode::Sum),
    ("avg", ScoreMode::Average),
    ("first", ScoreMode::First),
    ("max", ScoreMode::Max),
    ("min", ScoreMode::Min),
];
const BOOST_MODES: &[(&str, BoostMode)] = &[
    ("multiply", BoostMode::Multiply),
    ("replace", BoostMode::Replace),
    ("sum", BoostMode::Sum),
    ("avg", BoostMode::Average),
    ("max", BoostMode::Max),
    ("min", BoostMode::Min),
];
const CURVES: [(&str, Curve); 3] = [("gauss", Curve::Gauss), ("exp", Curve::Exponential), ("linear", Curve::Linear)];
const DISTANCE_MODES: &[(&str, DistanceMode)] = &[
    ("min", DistanceMode::Min),
    ("max", DistanceMode::Max),
    ("avg", DistanceMode::Average),
    ("sum", DistanceMode::Sum),
];

/// Reads an option that is a distance from the origin of a decay.
type ReadDistance = fn(&str, Json) -> Result<f64>;

impl Compiler<'_> {
    pub(super) fn dis_max(&mut self, options: &mut Object) -> Result<Query> {
        let queries = json::one_or_many(options.require("queries")?).into_iter().map(|query| self.query(query));
        Ok(Query::Best(queries.collect::<Result<_>>()?, options.read("tie_breaker", fraction)?.unwrap_or(0.0)))
    }

    pub(super) fn boosting(&mut self, options: &mut Object) -> Result<Query> {
        self.require_documents("boosting")?;
        let query = self.query(options.require("positive")?)?;
        let filter = self.inner(options.require("negative")?, self.scoring && self.parts.is_for_statistics)?;
        let weight = boost("negative_boost", options.require("negative_boost")?)?;
        let functions = vec![WeightedFunction { filter, function: Function::Constant(1.0), weight }];
        Ok(if self.scoring {
            FunctionScore { functions, is_boosted_whole: true, ..FunctionScore::of(query) }.into()
        } else {
            query
        })
    }

    pub(super) fn function_score(&mut self, options: &mut Object) -> Result<Query> {
        let min_score = options.read("min_score", json::number)?.map(|min| min as f32);
        if self.within.is_some() {
            min_score.map_or(Ok(()), |_| self.require_documents("min_score"))?;
        }
        self.min_scores += usize::from(min_score.is_some());
        if self.min_scores > MAX_MIN_SCORES {
            return Err(Failure::illegal(format!("at most {MAX_MIN_SCORES} parts of a query may have a [min_score]")));
        }
        // With a minimum, scores decide what matches even in a filter.
        let is_scored = self.scoring || min_score.is_some();
        let outer = std::mem::replace(&mut self.scoring, is_scored);
        let query = options.take("query").map_or(Ok(Query::All), |query| self.query(query));
        self.scoring = outer;
        let query = query?;

        let functions = self.functions(options)?;
        let score_mode = options.choice("score_mode", SCORE_MODES)?.unwrap_or(ScoreMode::Multiply);
        let is_alone = matches!(&functions[..], [only] if only.filter == Query::All);
        let scored = FunctionScore {
            query,
            functions,
            // OpenSearch takes the value of a lone function as it is, even for an average.
            score_mode: if is_alone { ScoreMode::First } else { score_mode },
            max_factor: options.read("max_boost", boost)?.unwrap_or(f32::MAX),
            boost_mode: options.choice("boost_mode", BOOST_MODES)?.unwrap_or(BoostMode::Multiply),
            is_boosted_whole: false,
            min_score,
        };
        Ok(if is_scored { scored.into() } else { scored.query })
    }

    fn functions(&mut self, options: &mut Object) -> Result<Vec<WeightedFunction>> {
        let mut functions = Vec::from_iter(self.weighted_function(options, Query::All)?);
        if let Some(listed) = options.read("functions", json::array)? {
            if !functions.is_empty() {
                return Err(Failure::malformed("[function_score] takes either [functions] or one function, not both"));
            }
            for function in listed {
                let mut function = Object::new("functions", function)?;
                // OpenSearch takes a list of one, which Searchkick sends.
                let filter = function.take("filter").map(|filter| match filter {
                    Json::Array(mut list) if list.len() == 1 => list.remove(0),
                    filter => filter,
                });
                let filter = filter.map_or(Ok(Query::All), |filter| self.inner(filter, false))?;
                let weighted = self.weighted_function(&mut function, filter)?;
                function.finish()?;
                functions.push(weighted.ok_or_else(|| Failure::malformed("an entry of [functions] has no function"))?);
            }
        }
        Ok(functions)
    }

    /// `None` if the options have neither a function nor a weight.
    fn weighted_function(&mut self, options: &mut Object, filter: Query) -> Result<Option<WeightedFunction>> {
        let mut found = Vec::new();
        if let Some(factor) = options.take("field_value_factor") {
            found.push(self.value_factor(Object::new("field_value_factor", factor)?)?);
        }
        if let Some(random) = options.take("random_score") {
            found.push(self.random(Object::new("random_score", random)?)?);
        }
        if let Some(script) = options.take("script_score") {
            let mut script = Object::new("script_score", script)?;
            found.push(self.score_function(&mut script)?);
            script.finish()?;
        }
        for (name, curve) in CURVES {
            if let Some(decay) = options.take(name) {
                found.push(self.decay(name, curve, decay)?);
            }
        }
        let weight = options.read("weight", boost)?;
        let function = match &found[..] {
            [] if weight.is_none() => return Ok(None),
            [] => Function::Constant(1.0),
            [function] => function.clone(),
            _ => {
                return Err(Failure::malformed(
                    "each function of a [function_score] needs its own entry in [functions]",
                ));
            }
        };
        self.functions += 1;
        if self.functions > MAX_FUNCTIONS {
            return Err(Failure::illegal(format!("a query is limited to {MAX_FUNCTIONS} score [functions]")));
        }
        let kind = |id| self.schema.field(id).kind;
        let function = match function {
            _ if self.within.is_none() => function,
            Function::Value(id, factor) => Function::ValueOfObject(id, kind(id), factor),
            Function::Decay(id, decay) => Function::DecayOfObject(id, kind(id), decay),
            Function::Constant(_) => function,
            _ => {
                return Err(Failure::against_mapping(
                    "only a weight, a [field_value_factor] or a decay is supported inside [nested]",
                ));
            }
        };
        Ok(Some(WeightedFunction { filter, function, weight: weight.unwrap_or(1.0) }))
    }

    fn value_factor(&self, mut options: Object) -> Result<Function> {
        // Searchkick sends this.
        options.drop_default("modifier", Json::Null);
        let name = json::string("field", options.require("field")?)?;
        let factor = ValueFactor {
            missing: options.read("missing", json::number)?,
            scale: options.read("factor", json::number)?.unwrap_or(1.0) as f32,
            modifier: options.choice("modifier", MODIFIERS)?.unwrap_or(Modifier::None),
        };
        options.finish()?;
        match self.schema.find(&name).filter(|_| self.is_in_scope(&name)) {
            None if factor.missing.is_some() => Ok(Function::Constant(epochal_search::of_value(&factor, None))),
            Some((field, mapped)) if kind_with_doc_values(mapped)? != FieldKind::Keyword => {
                Ok(Function::Value(field, factor))
            }
            _ => Err(Failure::against_mapping(format!("[field_value_factor] needs [{name}] to be mapped as a number"))),
        }
    }

    fn random(&mut self, mut options: Object) -> Result<Function> {
        // Without one, the epoch decides, so that all parts and pages of a snapshot are shuffled alike.
        let seed = options.read("seed", json::string)?;
        self.parts.is_shuffled |= seed.is_none();
        let seed = seed.unwrap_or_else(|| format!("epoch {}", self.meter.epoch));
        // FNV-1a, since every gateway must make the same of it.
        let seed = seed
            .bytes()
            .fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
        let name = options.read("field", json::string)?.filter(|name| name != "_seq_no");
        options.finish()?;
        let Some(name) = name else { return Ok(Function::Random(None, seed)) };
        let unfit =
            || Failure::against_mapping(format!("[random_score] needs [_seq_no] or a mapped field, not [{name}]"));
        let (field, mapped) = self.schema.find(&name).filter(|_| self.is_in_scope(&name)).ok_or_else(unfit)?;
        kind_with_doc_values(mapped).map(|_| Function::Random(Some(field), seed))
    }

    pub(super) fn decay(&self, kind: &'static str, curve: Curve, body: Json) -> Result<Function> {
        let mut body = Object::new(kind, body)?;
        let mode = body.choice("multi_value_mode", DISTANCE_MODES)?.unwrap_or(DistanceMode::Min);
        let (name, options) = body.only()?;
        let mut options = Object::new(kind, options)?;
        let unfit =
            || Failure::against_mapping(format!("[{kind}] needs [{name}] to be mapped as a number, a date or a point"));
        let (field, mapped) = self.schema.find(&name).filter(|_| self.is_in_scope(&name)).ok_or_else(unfit)?;
        let (origin, distance): (Origin, ReadDistance) = match mapped.kind {
            FieldKind::GeoPoint if mapped.doc_values => {
                (Origin::Point(parse_point(&options.require("origin")?)?), geo::metres)
            }
            _ if matches!(kind_with_doc_values(mapped)?, FieldKind::Keyword | FieldKind::Boolean) => {
                return Err(unfit());
            }
            FieldKind::Date => {
                let dates = DateReader::in_utc(mapped.date_format(), self.meter);
                let end = if curve == Curve::Reciprocal { End::Last } else { End::First };
                let origin = dates.read(&options.take("origin").unwrap_or("now".into()), end)?;
                (Origin::Number(origin as f64), milliseconds)
            }
            _ => (Origin::Number(json::number("origin", options.require("origin")?)?), json::number),
        };
        let decay = Decay {
            curve,
            origin,
            offset: options.read("offset", distance)?.unwrap_or(0.0),
            scale: distance("scale", options.require("scale")?)?,
            decay: options.read("decay", json::number)?.unwrap_or(0.5),
            mode,
        };
        options.finish()?;
        if !(decay.scale > 0.0 && decay.offset >= 0.0 && 0.0 < decay.decay && decay.decay < 1.0) {
            return Err(Failure::illegal(format!(
                "[{kind}] needs a [scale] above 0, an [offset] that is not negative, and a [decay] between 0 and 1"
            )));
        }
        Ok(Function::Decay(field, decay))
    }
}

fn milliseconds(name: &str, json: Json) -> Result<f64> {
    Ok(parse_duration(name, &json::string(name, json)?)?.as_millis() as f64)
}

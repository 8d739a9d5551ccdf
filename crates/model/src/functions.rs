//! Functions of a document's values that change its score.

use crate::{FieldId, FieldKind, GeoPoint, Query, ScriptUse};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A query whose scores are changed by some functions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionScore {
    /// What matches.
    pub query: Query,
    /// With none, the query's score stays as it is.
    pub functions: Vec<WeightedFunction>,
    /// How those that apply to a document make one *factor*. Where none applies, that is 1.
    pub score_mode: ScoreMode,
    /// The factor is limited to this.
    pub max_factor: f32,
    /// How the factor and the query's score make the new score.
    pub boost_mode: BoostMode,
    /// Whether a boost around it multiplies the new score. Otherwise that applies to the query's score alone.
    pub is_boosted_whole: bool,
    /// A document whose new score is lower does not match.
    pub min_score: Option<f32>,
}

impl FunctionScore {
    /// One that changes nothing yet.
    pub fn of(query: Query) -> FunctionScore {
        FunctionScore {
            query,
            functions: Vec::new(),
            score_mode: ScoreMode::Multiply,
            max_factor: f32::MAX,
            boost_mode: BoostMode::Multiply,
            is_boosted_whole: false,
            min_score: None,
        }
    }

    /// Whether a script is given the query's score. The new score may then fall as that rises.
    pub fn reads_score(&self) -> bool {
        self.functions.iter().any(|it| matches!(&it.function, Function::Script(it) if it.script.reads_score))
    }

    /// The same functions over another query.
    pub fn with_query(&self, query: Query) -> FunctionScore {
        FunctionScore { query, functions: self.functions.clone(), ..*self }
    }
}

impl From<FunctionScore> for Query {
    fn from(scored: FunctionScore) -> Query {
        Query::FunctionScore(Box::new(scored))
    }
}

/// One of the functions of a [`FunctionScore`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeightedFunction {
    /// The documents that it applies to.
    pub filter: Query,
    /// Its value for each.
    pub function: Function,
    /// What that is multiplied by. It is not negative.
    pub weight: f32,
}

/// A number for each document. It is 0 where it would be negative or undefined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    /// The same for all.
    Constant(f64),
    /// Of the lowest number in a field with `doc_values`.
    Value(FieldId, ValueFactor),
    /// Of how far the numbers in such a field are from an origin. It is 1 for a document that has none.
    Decay(FieldId, Decay),
    /// From 0 to 1, by a hash of a seed and of the lowest value in a field, or else of the `_seq_no`.
    Random(Option<FieldId>, u64),
    /// Of one of a field's [features](crate::feature). It is 0 for a document without it.
    Feature(FieldId, Feature),
    /// [`Function::Value`] for a nested object, whose record does not say what kind its numbers are. Likewise.
    ValueOfObject(FieldId, FieldKind, ValueFactor),
    /// The same for [`Function::Decay`].
    DecayOfObject(FieldId, FieldKind, Decay),
    /// Of any fields, and of the query's score.
    Script(Arc<ScriptUse>),
    /// The [score](crate::Space::score) of a vector, or 0 without one. No group is sent it.
    Similarity(Arc<crate::Target>),
    /// By ascending seq, and 0 for other versions. With them comes the highest. The engine makes it of a function of vectors.
    Listed(Arc<[(crate::Seq, f64)]>, f64),
}

impl Function {
    /// Whether it needs vectors, which only partitions have.
    pub fn reads_vectors(&self) -> bool {
        matches!(self, Function::Similarity(_)) || matches!(self, Function::Script(it) if it.script.reads_vectors.0)
    }

    /// The field that it reads.
    pub fn field(&self) -> Option<FieldId> {
        match *self {
            Function::Constant(_) | Function::Script(_) | Function::Listed(..) => None,
            Function::Similarity(ref target) => Some(target.field),
            Function::Value(field, _) | Function::Decay(field, _) | Function::Feature(field, _) => Some(field),
            Function::ValueOfObject(field, ..) | Function::DecayOfObject(field, ..) => Some(field),
            Function::Random(field, _) => field,
        }
    }
}

/// What `rank_feature` makes of a feature.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feature {
    /// The [`base`](crate::feature::base) of its name.
    pub base: i64,
    /// How the score rises with it.
    pub rise: Rise,
}

/// See [`Feature::rise`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rise {
    /// As the value does.
    Linear,
    /// As the logarithm of the value plus this, which is at least 1.
    Logarithm(f32),
    /// Towards 1.
    Sigmoid {
        /// The value that scores a half. If it is `None`, the engine takes about the geometric mean of all documents'
        /// values, and the function's filter must be the feature's term.
        pivot: Option<f32>,
        /// How steep it is there. With 1 it is OpenSearch's `saturation`.
        exponent: f32,
    },
}

/// What `field_value_factor` makes of a number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueFactor {
    /// Stands in for a number that the document lacks.
    pub missing: Option<f64>,
    /// First the number is multiplied by this,
    pub scale: f32,
    /// and then modified.
    pub modifier: Modifier,
}

/// The curve of a [`ValueFactor`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Modifier {
    None,
    Log10 { plus: u8 },
    Ln { plus: u8 },
    Square,
    SquareRoot,
    Reciprocal,
}

/// Is 1 up to `offset` from the origin, and has fallen to `decay` at `scale` beyond that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decay {
    /// The way in which it falls.
    pub curve: Curve,
    /// What the distances are from.
    pub origin: Origin,
    /// Not negative.
    pub offset: f64,
    /// Above 0.
    pub scale: f64,
    /// Between 0 and 1.
    pub decay: f64,
    /// What stands for the distances of several values.
    pub mode: DistanceMode,
}

/// See [`Decay::origin`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// For a date, this and the distances are in milliseconds.
    Number(f64),
    /// The distances are in metres.
    Point(GeoPoint),
}

/// The shape of a [`Decay`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Curve {
    Gauss,
    Exponential,
    Linear,
    /// It is a half at `scale`, whatever the `decay`.
    Reciprocal,
}

/// How the distances of a document's several values make one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum DistanceMode {
    Min,
    Max,
    Average,
    Sum,
}

impl DistanceMode {
    /// `None` if there are no distances.
    pub fn reduce(self, distances: impl ExactSizeIterator<Item = f64>) -> Option<f64> {
        let count = distances.len() as f64;
        match self {
            DistanceMode::Min => distances.reduce(f64::min),
            DistanceMode::Max => distances.reduce(f64::max),
            DistanceMode::Average => distances.reduce(|a, b| a + b).map(|sum| sum / count),
            DistanceMode::Sum => distances.reduce(|a, b| a + b),
        }
    }
}

/// See [`FunctionScore::score_mode`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum ScoreMode {
    Multiply,
    /// It is 1 if all that apply have the weight 0.
    Sum,
    /// That sum, over the sum of the weights.
    Average,
    First,
    Max,
    Min,
}

/// See [`FunctionScore::boost_mode`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum BoostMode {
    Multiply,
    Replace,
    Sum,
    Average,
    Max,
    Min,
}

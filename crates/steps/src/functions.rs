//! The arithmetic of score functions: their values, and upper bounds of those.
//!
//! One routine combines the functions of a document whose filters are all decided, of one that still waits for probes, and
//! of all the documents whose values are in some range. So a bound is the very score wherever nothing is unknown.

use crate::condition::{Condition, ListId, Truth};
use crate::score::times;
use epochal_model::{
    BoostMode, ColumnId, Curve, Decay, Feature, FieldKind, Function, GeoPoint, Modifier, Origin, Rise, ScoreMode,
    ValueFactor, feature, number, recursive,
};
use epochal_store::Bounds;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A logarithm or an exponential may be a last bit off, and so need not be monotonic. This covers that.
const ROUNDING: f64 = 1.0 + 1e-12;

/// What is known of a column that has not been looked at.
pub const ANY_VALUE: Bounds = Bounds { min: i64::MIN, max: i64::MAX, missing: true };

/// The functions of a [`FunctionScore`](epochal_model::FunctionScore), as a group needs to know them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Functions {
    pub clauses: Vec<Clause>,
    pub score_mode: ScoreMode,
    pub boost_mode: BoostMode,
    pub max_factor: f32,
    /// No document in question has a higher factor.
    pub highest: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clause {
    #[serde(deserialize_with = "recursive")]
    pub filter: Condition,
    pub function: Function,
    /// That of its field, if it has one.
    pub kind: Option<FieldKind>,
    pub weight: f32,
}

impl Functions {
    /// Those that multiply every score alike.
    pub fn boost(weight: f32) -> Functions {
        let clauses = vec![Clause { filter: Condition::TRUE, function: Function::Constant(1.0), kind: None, weight }];
        Functions {
            clauses,
            score_mode: ScoreMode::First,
            boost_mode: BoostMode::Multiply,
            max_factor: f32::MAX,
            highest: weight.into(),
        }
    }

    /// The factor, given each clause's truth and value. It is an upper bound if a truth is undecided or a value is one.
    pub fn factor(&self, known: impl Iterator<Item = (Truth, f64)>) -> f64 {
        let clauses = self.clauses.iter().zip(known).filter(|(_, (truth, _))| *truth != Truth::No);
        let clauses = clauses.map(|(clause, (truth, value))| (truth == Truth::Yes, value, f64::from(clause.weight)));
        let factor = match self.score_mode {
            ScoreMode::Multiply => clauses.fold(1.0, |product, (applies, value, weight)| {
                times(product, if applies { times(value, weight) } else { times(value, weight).max(1.0) })
            }),
            ScoreMode::Sum | ScoreMode::Average => self.total(clauses),
            ScoreMode::First | ScoreMode::Max | ScoreMode::Min => self.choice(clauses),
        };
        factor.min(self.max_factor.into())
    }

    fn total(&self, clauses: impl Iterator<Item = (bool, f64, f64)>) -> f64 {
        let mut sum = 0.0;
        let mut weights = 0.0;
        let mut highest: f64 = 0.0;
        let mut is_decided = true;
        for (applies, value, weight) in clauses {
            sum += times(value, weight);
            weights += if applies { weight } else { 0.0 };
            highest = highest.max(value);
            is_decided &= applies;
        }
        let total = match self.score_mode {
            ScoreMode::Average if !is_decided => highest * ROUNDING,
            ScoreMode::Average if weights > 0.0 => sum / weights,
            _ => sum,
        };
        if weights > 0.0 { total } else { total.max(1.0) }
    }

    fn choice(&self, clauses: impl Iterator<Item = (bool, f64, f64)>) -> f64 {
        let mut chosen: Option<f64> = None;
        // Of those that may yet turn out to be chosen in its place.
        let mut rival: f64 = 0.0;
        for (applies, value, weight) in clauses {
            let value = times(value, weight);
            match (self.score_mode, chosen) {
                (ScoreMode::First, Some(_)) => break,
                _ if !applies => rival = rival.max(value),
                (_, None) => chosen = Some(value),
                (ScoreMode::Max, Some(other)) => chosen = Some(value.max(other)),
                (_, Some(other)) => chosen = Some(value.min(other)),
            }
        }
        match chosen {
            Some(chosen) if self.score_mode == ScoreMode::Min => chosen,
            _ => chosen.unwrap_or(1.0).max(rival),
        }
    }

    /// The new score. It never falls when the score or the factor rises.
    #[inline]
    pub fn apply(&self, score: f64, factor: f64) -> f64 {
        match self.boost_mode {
            BoostMode::Multiply => times(score, factor),
            BoostMode::Replace => factor,
            BoostMode::Sum => score + factor,
            BoostMode::Average => (score + factor) / 2.0,
            BoostMode::Max => score.max(factor),
            BoostMode::Min => score.min(factor),
        }
    }

    /// The highest factor of any document whose values are within these bounds.
    pub fn bound(&self, of_column: &impl Fn(ColumnId) -> Bounds) -> f64 {
        self.factor(self.clauses.iter().map(|clause| {
            let truth = match &clause.filter {
                filter if *filter == Condition::TRUE => Truth::Yes,
                filter if *filter == Condition::FALSE => Truth::No,
                _ => Truth::Undecided,
            };
            (truth, clause.bound(of_column))
        }))
    }

    /// See [`Condition::given`].
    pub fn given(&self, known: &impl Fn(ListId) -> Option<bool>) -> Functions {
        let clauses = self.clauses.iter().map(|clause| Clause {
            filter: clause.filter.given(known),
            function: clause.function.clone(),
            ..*clause
        });
        Functions { clauses: clauses.collect(), ..*self }
    }

    /// The columns whose values decide how high the factor can be.
    pub fn bounding_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.clauses.iter().filter_map(|clause| match clause.function {
            Function::Value(field, _) | Function::Decay(field, _) => Some(field.column()),
            Function::Feature(field, feature) => (feature.base == 0).then_some(field.column()),
            Function::Constant(_) | Function::Random(..) | Function::Script(_) => None,
            Function::ValueOfObject(..) | Function::DecayOfObject(..) => None,
            Function::Similarity(_) | Function::Listed(..) => None,
        })
    }

    pub fn column_reads(&self) -> usize {
        self.clauses.iter().map(|it| it.filter.column_reads() + usize::from(it.function.field().is_some())).sum()
    }
}

impl Clause {
    pub fn decode(&self, encoded: i64) -> f64 {
        self.kind.map_or(encoded as f64, |kind| number::decode(kind, encoded))
    }

    /// How far one of its field's values is from an origin.
    pub fn distance(&self, origin: Origin, encoded: i64) -> f64 {
        match origin {
            Origin::Number(origin) => (self.decode(encoded) - origin).abs(),
            Origin::Point(origin) => origin.distance_to(GeoPoint::decode(encoded)),
        }
    }

    fn bound(&self, of_column: &impl Fn(ColumnId) -> Bounds) -> f64 {
        // The least and the greatest encoded numbers are no floats at all.
        let ends = |Bounds { min, max, .. }| {
            (min <= max).then(|| (self.decode(min).max(f64::MIN), self.decode(max).min(f64::MAX)))
        };
        match &self.function {
            Function::Constant(value) => usable(*value),
            Function::Random(..) | Function::DecayOfObject(..) => 1.0,
            Function::Listed(_, highest) => *highest,
            Function::ValueOfObject(..) | Function::Script(_) | Function::Similarity(_) => usable(f64::INFINITY),
            Function::Feature(field, feature) => {
                let highest = of_column(field.column()).max.min(feature.base + i64::from(feature::MAX_CODE));
                of_feature(feature, &[highest]) * ROUNDING
            }
            Function::Value(field, factor) => {
                let bounds = of_column(field.column());
                let of_values = ends(bounds).map_or(0.0, |(low, high)| match factor.modifier {
                    Modifier::Reciprocal if low <= 0.0 && 0.0 <= high => usable(f64::INFINITY),
                    _ => of_value(factor, Some(low)).max(of_value(factor, Some(high))) * ROUNDING,
                });
                of_values.max(if bounds.missing { of_value(factor, None) } else { 0.0 })
            }
            Function::Decay(field, decay) => {
                let bounds = of_column(field.column());
                let Some((low, high)) = ends(bounds).filter(|_| !bounds.missing) else { return 1.0 };
                let nearest = match decay.origin {
                    Origin::Number(origin) => (low - origin).max(origin - high).max(0.0),
                    Origin::Point(origin) => origin.least_distance_to(bounds.min..=bounds.max),
                };
                (of_distances(decay, [nearest].into_iter()) * ROUNDING).min(1.0)
            }
        }
    }
}

/// Finite, and 0 in place of what is negative or undefined.
pub fn usable(value: f64) -> f64 {
    if value > 0.0 { value.min(f32::MAX.into()) } else { 0.0 }
}

/// What `field_value_factor` is for a document that has this number.
pub fn of_value(factor: &ValueFactor, value: Option<f64>) -> f64 {
    let Some(value) = value.or(factor.missing) else { return 0.0 };
    let value = value * f64::from(factor.scale);
    usable(match factor.modifier {
        Modifier::None => value,
        Modifier::Log10 { plus } => libm::log10(value + f64::from(plus)),
        Modifier::Ln { plus: 0 } => libm::log(value),
        Modifier::Ln { plus } => libm::log1p(value + f64::from(plus - 1)),
        Modifier::Square => value * value,
        Modifier::SquareRoot => value.sqrt(),
        Modifier::Reciprocal => 1.0 / value,
    })
}

/// What `rank_feature` is for a document that has these numbers.
pub fn of_feature(Feature { base, rise }: &Feature, numbers: &[i64]) -> f64 {
    let Some(code) = numbers.iter().filter_map(|&number| feature::code_in(number, *base)).max() else { return 0.0 };
    let value = f64::from(feature::value(code));
    usable(match *rise {
        Rise::Linear => value,
        Rise::Logarithm(plus) => libm::log(f64::from(plus) + value),
        Rise::Sigmoid { pivot, exponent } => {
            let ratio = f64::from(pivot.unwrap_or(1.0)) / value;
            1.0 / (1.0 + if exponent == 1.0 { ratio } else { libm::pow(ratio, exponent.into()) })
        }
    })
}

/// What a decay is for a document whose values are so far from the origin.
pub fn of_distances(decay: &Decay, distances: impl ExactSizeIterator<Item = f64>) -> f64 {
    let distance = decay.mode.reduce(distances.map(|distance| (distance - decay.offset).max(0.0)));
    let scales = distance.unwrap_or(0.0) / decay.scale;
    usable(match decay.curve {
        Curve::Gauss => libm::exp(libm::log(decay.decay) * scales * scales),
        Curve::Exponential => libm::exp(libm::log(decay.decay) * scales),
        Curve::Linear => 1.0 - (1.0 - decay.decay) * scales,
        Curve::Reciprocal => 1.0 / (1.0 + scales),
    })
}

/// From 0 to 1, in steps that a score can tell apart.
pub fn random(seed: u64, value: &[u8]) -> f64 {
    let bits = f32::MANTISSA_DIGITS;
    (xxh3_64_with_seed(value, seed) >> (u64::BITS - bits)) as f64 / f64::from(1u32 << bits)
}

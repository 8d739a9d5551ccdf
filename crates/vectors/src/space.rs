//! How close two vectors are, exactly.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

/// A sum is kept in so many parts, whatever the processor. They are doubles, which no product of floats can overflow.
const LANES: usize = 16;
/// As for any other score.
const MAX_SCORE: f64 = 1e30;

/// OpenSearch's `space_type`. In each, the *closeness* of two vectors is a number that rises with their score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    /// Minus the square of the distance.
    #[default]
    L2,
    /// The cosine of the angle.
    Cosine,
    /// The inner product.
    InnerProduct,
    /// Minus the sum of the differences.
    L1,
    /// Minus the greatest difference.
    LInf,
}

impl Space {
    /// By their names in OpenSearch.
    pub const NAMES: [(&str, Space); 5] = [
        ("l2", Space::L2),
        ("cosinesimil", Space::Cosine),
        ("innerproduct", Space::InnerProduct),
        ("l1", Space::L1),
        ("linf", Space::LInf),
    ];

    /// Whether an [`Estimator`](crate::Estimator) can bound it.
    pub fn has_bounds(self) -> bool {
        !matches!(self, Space::L1 | Space::LInf)
    }

    /// That by which vectors are divided into cells. By their products, all would go to the longest centroid.
    pub(crate) fn of_cells(self) -> Space {
        if self == Space::Cosine { self } else { Space::L2 }
    }

    /// Fails with the reason, unless a vector can be compared with those of a dimension.
    pub fn check(self, vector: &[f32], dimension: usize) -> Result<(), String> {
        if vector.len() != dimension {
            Err(format!("Vector dimension mismatch. Expected: {dimension}, Given: {}", vector.len()))
        } else if let Some(place) = vector.iter().position(|value| !value.is_finite()) {
            Err(format!("the value at place {place} of the vector is not a finite float"))
        } else if self == Space::Cosine && vector.iter().all(|&value| value == 0.0) {
            Err("zero vector is not supported when space type is [cosinesimil]".into())
        } else {
            Ok(())
        }
    }

    /// For finite vectors of one dimension. The cosine with a zero vector is 0.
    pub fn closeness(self, a: &[f32], b: &[f32]) -> f64 {
        closeness(self, a, b)
    }

    /// OpenSearch's score for a closeness.
    pub fn score(self, closeness: f64) -> f32 {
        let score = match self {
            Space::Cosine => (1.0 + closeness.clamp(-1.0, 1.0)) / 2.0,
            Space::InnerProduct if closeness >= 0.0 => 1.0 + closeness,
            _ => 1.0 / (1.0 - closeness.min(0.0)),
        };
        score.min(MAX_SCORE) as f32
    }

    /// The closeness of vectors with these lengths and this cosine. It [has bounds](Self::has_bounds).
    #[inline(always)]
    pub(crate) fn of_cosine(self, cosine: f64, a: f64, b: f64) -> f64 {
        match self {
            Space::Cosine => cosine,
            Space::InnerProduct => a * b * cosine,
            _ => 2.0 * a * b * cosine - a * a - b * b,
        }
    }
}

pub(crate) fn length(vector: &[f32]) -> f64 {
    closeness(Space::InnerProduct, vector, vector).sqrt()
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn closeness(space: Space, a: &[f32], b: &[f32]) -> f64 {
    let add = |sum: f64, term: f64| sum + term;
    match space {
        Space::L2 => -fold(a, b, |a, b| (a - b) * (a - b), add),
        Space::InnerProduct => fold(a, b, |a, b| a * b, add),
        Space::L1 => -fold(a, b, |a, b| (a - b).abs(), add),
        Space::LInf => -fold(a, b, |a, b| (a - b).abs(), f64::max),
        Space::Cosine => {
            let lengths = (fold(a, a, |a, b| a * b, add) * fold(b, b, |a, b| a * b, add)).sqrt();
            if lengths == 0.0 { 0.0 } else { fold(a, b, |a, b| a * b, add) / lengths }
        }
    }
}

#[inline(always)]
fn fold(a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64, join: impl Fn(f64, f64) -> f64) -> f64 {
    let mut lanes = [0.0; LANES];
    let ((a, rest_of_a), (b, rest_of_b)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] = join(lanes[lane], term(a[lane].into(), b[lane].into()));
        }
    }
    for ((lane, &a), &b) in lanes.iter_mut().zip(rest_of_a).zip(rest_of_b) {
        *lane = join(*lane, term(a.into(), b.into()));
    }
    lanes.into_iter().fold(0.0, join)
}

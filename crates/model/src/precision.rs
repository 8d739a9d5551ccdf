//! How a field rounds fractions, and so where its buckets begin.

use crate::{Field, FieldKind};
use serde::{Deserialize, Serialize};

/// How a field rounds its values, and the bounds that they are compared with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Precision {
    /// That of a `float`.
    Single,
    /// That of a `double`.
    Double,
    /// That of a `scaled_float` with this factor.
    Scaled(f64),
    /// That of a `half_float`.
    Half,
}

impl Precision {
    /// `None` for a field that holds no fractions.
    pub fn of(field: &Field) -> Option<Precision> {
        match field.kind {
            FieldKind::Float if field.variety() == Some(crate::Variety::HalfFloat) => Some(Precision::Half),
            FieldKind::Float => Some(Precision::Single),
            FieldKind::Double => Some(field.scaling_factor().map_or(Precision::Double, Precision::Scaled)),
            _ => None,
        }
    }

    /// What the field holds for a number. A `scaled_float` is rounded as Java rounds, and kept as the nearest double.
    #[inline]
    pub fn round(self, number: f64) -> f64 {
        match self {
            Precision::Single => f64::from(number as f32),
            Precision::Scaled(factor) if number.is_finite() => {
                let product = number * factor;
                let whole = product.floor() + f64::from(product - product.floor() >= 0.5);
                (whole as i64) as f64 / factor
            }
            Precision::Half => {
                let single = f64::from(number as f32);
                // There are ten bits after the first, and none below 2 to the power of -24.
                let power = f64::from_bits(single.abs().to_bits() >> 52 << 52).clamp(1.0 / 16_384.0, 65_536.0);
                let rounded = (single / power * 1024.0).round_ties_even() * power / 1024.0;
                if rounded.abs() > 65_504.0 { rounded * f64::INFINITY } else { rounded }
            }
            Precision::Double | Precision::Scaled(_) => number,
        }
    }
}

/// How many widths after the offset a value's bucket starts.
///
/// With a precision, that is the bucket for which a `range` query from its start up to the next finds the value.
/// Division alone can miss it by one: the `float` for 4.2 is a little less than 42 times 0.1.
#[inline]
pub fn histogram_bucket(width: f64, offset: f64, precision: Option<Precision>, value: f64) -> f64 {
    let bucket = ((value - offset) / width).floor();
    let Some(precision) = precision else { return bucket };
    let start = |bucket: f64| precision.round(bucket * width + offset);
    match start(bucket) {
        own if value < own => bucket - 1.0,
        // Buckets that are finer than the field share their starts, and a value then stays in the nearest.
        own if own < value && start(bucket + 1.0) <= value => bucket + 1.0,
        _ => bucket,
    }
}

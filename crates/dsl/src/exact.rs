//! Compares numbers of different types, without rounding either.

use epochal_model::{FieldKind, number};
use serde_json::Value as Json;

/// A whole number or a double.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exact {
    /// The nearest double, encoded.
    nearest: i64,
    /// Rounded down. It tells apart the whole numbers that share a double.
    whole: i128,
}

impl Exact {
    fn of_whole(whole: i128) -> Exact {
        Exact { nearest: number::from_f64(whole as f64), whole }
    }

    /// Of an encoded number.
    pub fn decode(kind: FieldKind, encoded: i64) -> Exact {
        match kind {
            FieldKind::Float | FieldKind::Double => {
                Exact { nearest: encoded, whole: number::to_f64(encoded).floor() as i128 }
            }
            FieldKind::UnsignedLong => Exact::of_whole(number::to_u64(encoded).into()),
            _ => Exact::of_whole(encoded.into()),
        }
    }

    /// Reads a number, or a string that spells one.
    pub fn parse(json: &Json) -> Option<Exact> {
        let text = epochal_source::parse_keyword(json).ok()?;
        text.parse().ok().map(Exact::of_whole).or_else(|| {
            let double = text.parse::<f64>().ok().filter(|it| !it.is_nan())?;
            Some(Exact::decode(FieldKind::Double, number::from_f64(double)))
        })
    }

    /// A number of a kind, such that no other of that kind lies between it and this.
    pub fn encode_near(self, kind: FieldKind) -> i64 {
        match kind {
            FieldKind::Float | FieldKind::Double => self.nearest,
            FieldKind::UnsignedLong => number::from_u64(self.whole.clamp(0, u64::MAX.into()) as u64),
            _ => self.whole.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
        }
    }
}

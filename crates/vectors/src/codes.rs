//! A vector in a few bytes, and what those tell of its closeness to a query.
//!
//! The error of a code falls with the root of its bits. So the fewer dimensions there are, the more bits each gets:
//!
//! ```text
//! up to 32 dimensions   code = value:f32*                        the vector itself
//! up to 255             code = length:f32 step:f32 value:i8*     its direction, in steps
//! more                  code = length:f32 factor:f32 signs:u64*  the signs of its direction, after a rotation
//! ```
//!
//! The last is RaBitQ (Gao and Long, 2024). With `x` the direction, `s` its signs and `q` that of a query, `<s, q> / <s, x>` is an
//! unbiased estimate of their cosine, whose error is known. The factor is `1 / <s, x>`.

use crate::rotation::rotate;
use crate::space::{Space, length};
use crate::{floats, put_floats};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

const MAX_DIMENSION_OF_FLOATS: usize = 32;
const MAX_DIMENSION_OF_STEPS: usize = 255;
const HEADER_BYTES: usize = 2 * size_of::<f32>();
/// A query has so many bits for each dimension. The step that suits a normal distribution best is given in its deviations.
const PLANES: usize = 4;
const STEP_OF_A_QUERY: f32 = 0.3352;
/// Times the dimension, the variance of an estimate at right angles, which is π/2 - 1, and what the query's steps add to any.
const VARIANCE_OF_SIGNS: f32 = 0.571;
const VARIANCE_OF_A_QUERY: f32 = 0.018;
/// A bound is so many standard errors above its estimate. One in 44 is then too low, and few of those by enough to matter.
const STANDARD_ERRORS: f32 = 2.0;
/// Likewise in steps, whose errors are 0.29 of one.
const ERROR_IN_STEPS: f32 = 1.0;

/// The code of a finite vector.
pub fn code(vector: &[f32]) -> Vec<u8> {
    let mut code = Vec::new();
    if vector.len() <= MAX_DIMENSION_OF_FLOATS {
        put_floats(vector, &mut code);
        return code;
    }
    let (length, direction) = direction_of(vector);
    let length = length.min(f32::MAX.into()) as f32;
    if vector.len() <= MAX_DIMENSION_OF_STEPS {
        let step = direction.iter().fold(f32::MIN_POSITIVE, |most, value| most.max(value.abs())) / f32::from(i8::MAX);
        put_floats(&[length, step], &mut code);
        code.extend(direction.iter().map(|value| (value / step).round_ties_even() as i8 as u8));
    } else {
        let sum: f32 = direction.iter().map(|value| value.abs()).sum();
        put_floats(&[length, if sum == 0.0 { 0.0 } else { 1.0 / sum }], &mut code);
        code.extend(direction.as_chunks().0.iter().flat_map(|values| bits(values, |it| it > 0.0).to_le_bytes()));
    }
    code
}

/// Its length, and itself at a length of 1, rotated if its code is to have signs.
fn direction_of(vector: &[f32]) -> (f64, Vec<f32>) {
    let length = length(vector);
    let inverse = if length == 0.0 { 0.0 } else { 1.0 / length };
    let mut direction = Vec::from_iter(vector.iter().map(|&value| (f64::from(value) * inverse) as f32));
    if vector.len() > MAX_DIMENSION_OF_STEPS {
        direction.resize(vector.len().next_multiple_of(64), 0.0);
        rotate(&mut direction);
    }
    (length, direction)
}

fn bits<T: Copy>(values: &[T; 64], is_set: impl Fn(T) -> bool) -> u64 {
    values.iter().enumerate().fold(0, |bits, (place, &value)| bits | u64::from(is_set(value)) << place)
}

/// A query, made ready to be compared with codes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimator {
    space: Space,
    length: f64,
    form: QueryForm,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum QueryForm {
    Floats(Vec<f32>),
    /// Its direction, times [`i16::MAX`].
    Steps(Vec<i16>),
    /// For each 64 dimensions of its direction, each bit of their levels. With them comes what a level is worth.
    Planes(Vec<[u64; PLANES]>, f32),
}

impl Estimator {
    /// For a finite query, in a space that [has bounds](Space::has_bounds).
    pub fn new(space: Space, query: &[f32]) -> Estimator {
        let (length, direction) = direction_of(query);
        let form = match query.len() {
            ..=MAX_DIMENSION_OF_FLOATS => QueryForm::Floats(query.into()),
            dimension if dimension <= MAX_DIMENSION_OF_STEPS => QueryForm::Steps(
                direction.iter().map(|it| (it * f32::from(i16::MAX)).round_ties_even() as i16).collect(),
            ),
            _ => {
                let (steps, middle) =
                    ((direction.len() as f32).sqrt() / STEP_OF_A_QUERY, f32::from(1_u8 << (PLANES - 1)));
                let level = |value: &f32| (value * steps + middle).clamp(0.0, 2.0 * middle - 1.0) as u8;
                let levels = Vec::from_iter(direction.iter().map(level));
                let planes = |levels| std::array::from_fn(|plane| bits(levels, |level: u8| level >> plane & 1 == 1));
                let product: f32 =
                    levels.iter().zip(&direction).map(|(&it, value)| (f32::from(it) + 0.5 - middle) * value).sum();
                let worth = if product > 0.0 { 1.0 / product } else { 0.0 };
                QueryForm::Planes(levels.as_chunks().0.iter().map(planes).collect(), worth)
            }
        };
        Estimator { space, length, form }
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        match &self.form {
            QueryForm::Floats(query) => size_of_val(&query[..]),
            QueryForm::Steps(query) => size_of_val(&query[..]),
            QueryForm::Planes(planes, _) => size_of_val(&planes[..]),
        }
    }

    /// Appends, for each of some codes that follow one another, a closeness which its vector is unlikely to exceed.
    pub fn append_bounds(&self, codes: &[u8], out: &mut Vec<f64>) {
        match &self.form {
            QueryForm::Floats(query) => {
                let mut vector = [0.0; MAX_DIMENSION_OF_FLOATS];
                out.extend(codes.chunks_exact(size_of_val(&query[..])).map(|code| {
                    vector.iter_mut().zip(floats(code)).for_each(|(to, from)| *to = from);
                    self.space.closeness(query, &vector[..query.len()])
                }));
            }
            QueryForm::Steps(query) => by_steps(self, query, codes, out),
            QueryForm::Planes(planes, worth) => by_signs(self, planes, *worth, codes, out),
        }
    }
}

#[inline(always)]
fn split(code: &[u8]) -> (f32, f32, &[u8]) {
    let ([a, b, c, d, e, f, g, h], rest) = code.split_first_chunk::<HEADER_BYTES>().expect("a code has a header");
    (f32::from_le_bytes([*a, *b, *c, *d]), f32::from_le_bytes([*e, *f, *g, *h]), rest)
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn by_steps(estimator: &Estimator, query: &[i16], codes: &[u8], out: &mut Vec<f64>) {
    for code in codes.chunks_exact(HEADER_BYTES + query.len()) {
        let (length, step, values) = split(code);
        let product: i32 = values.iter().zip(query).map(|(&value, &own)| i32::from(value as i8) * i32::from(own)).sum();
        let cosine = step * (product as f32 / f32::from(i16::MAX) + ERROR_IN_STEPS);
        out.push(estimator.space.of_cosine(cosine.into(), estimator.length, length.into()));
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2"))]
fn by_signs(estimator: &Estimator, planes: &[[u64; PLANES]], worth: f32, codes: &[u8], out: &mut Vec<f64>) {
    let dimension = 64 * planes.len();
    let (at_right_angles, scale) = ((((1 << PLANES) - 1) * dimension / 2) as i32, 1.0 / dimension as f32);
    for code in codes.chunks_exact(HEADER_BYTES + dimension / 8) {
        let (length, factor, signs) = split(code);
        let mut differing = [0_u64; PLANES];
        for (&signs, planes) in signs.as_chunks().0.iter().zip(planes) {
            for plane in 0..PLANES {
                differing[plane] += u64::from((u64::from_le_bytes(signs) ^ planes[plane]).count_ones());
            }
        }
        let against: u64 = (0..PLANES).map(|plane| differing[plane] << plane).sum();
        let cosine = (at_right_angles - against as i32) as f32 * worth * factor;
        let variance = (VARIANCE_OF_SIGNS * (1.0 - cosine * cosine).max(0.0) + VARIANCE_OF_A_QUERY) * scale;
        let bound = cosine + STANDARD_ERRORS * variance.sqrt();
        out.push(estimator.space.of_cosine(bound.into(), estimator.length, length.into()));
    }
}

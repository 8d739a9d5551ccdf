//! A vector in a few bytes, and what those tell of its closeness to a query.
//!
//! The error of a code falls with the root of its bits. So the fewer dimensions there are, the more bits each gets:
//!
//! ```text
//! up to 32 dimensions   code = value:f32*                                   the vector itself
//! up to 255             code = length:f32 step:f32 value:i8*                its direction, in steps
//! more                  code = length:f32 along:i16 across:u16 signs:u64*   its direction, beside that of its cell
//! ```
//!
//! The last is RaBitQ (Gao and Long, 2024). Let the rotated direction be `a c + r`, where `c` is that of its cell's centroid and `r`
//! is at right angles to that. With `s` the signs of `r`, and `f = <r, r> / <s, r>`, the cosine with a query `q` is about
//! `(a - f <s, c>) <q, c> + f <s, q>`. The two factors are `along` and `across`. The error is in proportion to the length of `r`,
//! and to that of the query's part at right angles to `c`. So the nearer both are to the centroid, the less it is.

use crate::point::{
    HEADER_BYTES, MAX_DIMENSION_OF_FLOATS, MAX_DIMENSION_OF_STEPS, Point, product, put_steps, split_steps,
};
use crate::space::Space;
use crate::{floats, put_floats};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use std::f32::consts::FRAC_2_PI;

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
/// What 1 is stored as: in `along`, and in `across` times the root of the dimension.
const UNIT: f32 = 16_384.0;
/// A sum is kept in so many parts, whatever the processor.
const LANES: usize = 16;
/// The bounds of so many codes are worked out together.
const AT_ONCE: usize = 32;

impl Point {
    /// Those of the code of a vector with so many dimensions.
    pub fn code_bytes(dimension: usize) -> usize {
        match dimension {
            ..=MAX_DIMENSION_OF_FLOATS => dimension * size_of::<f32>(),
            _ if dimension <= MAX_DIMENSION_OF_STEPS => HEADER_BYTES + dimension,
            _ => HEADER_BYTES + dimension.next_multiple_of(64) / 8,
        }
    }

    /// Its code in the cell with this centroid, or in the [first](crate::Cell::FIRST).
    pub fn code(&self, centroid: Option<&[u8]>) -> Vec<u8> {
        let mut code = Vec::new();
        if self.has_floats() {
            put_floats(&self.values, &mut code);
        } else if !self.has_signs() {
            put_steps(self.length, &self.values, &mut code);
        } else {
            put_signs(self, centroid, &mut code);
        }
        code
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn put_signs(point: &Point, centroid: Option<&[u8]>, out: &mut Vec<u8>) {
    let mut center = vec![0.0; point.values.len()];
    if let Some((_, step, values)) = centroid.map(split_steps) {
        center.iter_mut().zip(values).for_each(|(to, &value)| *to = step * f32::from(value as i8));
    }
    let share = |part: f32, whole: f32| if whole > 0.0 { part / whole } else { 0.0 };
    let square = sum(&center, &center, |a, b| a * b);
    let parallel = share(sum(&point.values, &center, |a, b| a * b), square);
    let mut rest = point.values.clone();
    rest.iter_mut().zip(&center).for_each(|(value, center)| *value -= parallel * center);
    let across = share(sum(&rest, &rest, |a, b| a * b), sum(&rest, &rest, |a, _| a.abs()));
    let along = parallel - across * share(sum(&rest, &center, |a, b| if a > 0.0 { b } else { -b }), square);

    put_floats(&[point.length.min(f32::MAX.into()) as f32], out);
    out.extend(((along * UNIT).round_ties_even() as i16).to_le_bytes());
    out.extend(((across * (rest.len() as f32).sqrt() * UNIT).round_ties_even() as u16).to_le_bytes());
    for values in rest.as_chunks().0 {
        out.extend(bits(values, |it| it > 0.0).to_le_bytes());
    }
}

/// The lengths are a multiple of 64.
#[inline(always)]
fn sum(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for lane in 0..LANES {
            lanes[lane] += term(a[lane], b[lane]);
        }
    }
    lanes.into_iter().sum()
}

#[inline(always)]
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
    /// For a query in a space that [has bounds](Space::has_bounds).
    pub fn new(space: Space, query: &Point) -> Estimator {
        let form = if query.has_floats() {
            QueryForm::Floats(query.values.clone())
        } else if !query.has_signs() {
            QueryForm::Steps(query.steps.clone())
        } else {
            let direction = &query.values;
            let (steps, middle) = ((direction.len() as f32).sqrt() / STEP_OF_A_QUERY, f32::from(1_u8 << (PLANES - 1)));
            let level = |value: &f32| (value * steps + middle).clamp(0.0, 2.0 * middle - 1.0) as u8;
            let levels = Vec::from_iter(direction.iter().map(level));
            let planes = |levels| std::array::from_fn(|plane| bits(levels, |level: u8| level >> plane & 1 == 1));
            let product: f32 =
                levels.iter().zip(direction).map(|(&it, value)| (f32::from(it) + 0.5 - middle) * value).sum();
            let worth = if product > 0.0 { 1.0 / product } else { 0.0 };
            QueryForm::Planes(levels.as_chunks().0.iter().map(planes).collect(), worth)
        };
        Estimator { space, length: query.length, form }
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        match &self.form {
            QueryForm::Floats(query) => size_of_val(&query[..]),
            QueryForm::Steps(query) => size_of_val(&query[..]),
            QueryForm::Planes(planes, _) => size_of_val(&planes[..]),
        }
    }

    /// Appends, for each of some codes that follow one another, a closeness which its vector is unlikely to exceed. They are of a
    /// cell whose centroid has this [cosine](Point::append_closeness) with the query, which for the first cell is 0. An infinite
    /// one stands for a cell whose codes do not speak for their documents, and gives the highest bound.
    pub fn append_bounds(&self, cosine: f32, codes: &[u8], out: &mut Vec<f64>) {
        let first = out.len();
        match &self.form {
            QueryForm::Floats(query) => {
                let mut vector = [0.0; MAX_DIMENSION_OF_FLOATS];
                out.extend(codes.chunks_exact(size_of_val(&query[..])).map(|code| {
                    vector.iter_mut().zip(floats(code)).for_each(|(to, from)| *to = from);
                    self.space.closeness(query, &vector[..query.len()])
                }));
            }
            QueryForm::Steps(query) => by_steps(self, query, codes, out),
            QueryForm::Planes(planes, worth) => by_signs(self, (planes, *worth), cosine, codes, out),
        }
        if cosine == f32::INFINITY {
            out[first..].fill(f64::MAX);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn by_steps(estimator: &Estimator, query: &[i16], codes: &[u8], out: &mut Vec<f64>) {
    for code in codes.chunks_exact(HEADER_BYTES + query.len()) {
        let (length, step, values) = split_steps(code);
        let cosine = step * (product(query, values) + ERROR_IN_STEPS);
        out.push(estimator.space.of_cosine(cosine.into(), estimator.length, length.into()));
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2"))]
fn by_signs(estimator: &Estimator, query: (&[[u64; PLANES]], f32), cosine: f32, codes: &[u8], out: &mut Vec<f64>) {
    let (planes, worth) = query;
    let dimension = 64 * planes.len();
    let at_right_angles = (((1 << PLANES) - 1) * dimension / 2) as i32;
    // The length of `r` is about `f` times the root of 2/π times the dimension.
    let variance = FRAC_2_PI * (VARIANCE_OF_SIGNS * (1.0 - cosine * cosine).max(0.0) + VARIANCE_OF_A_QUERY);
    let scale = 1.0 / (UNIT * (dimension as f32).sqrt());
    let (margin, worth, cosine) = (STANDARD_ERRORS * variance.sqrt() * scale, worth * scale, cosine / UNIT);
    let bound = |header: u64, against: u64| {
        let (along, across) = (f32::from((header >> 32) as i16), f32::from((header >> 48) as u16));
        let bound = along * cosine + across * ((at_right_angles - against as i32) as f32 * worth + margin);
        (f64::from(bound), f64::from(f32::from_bits(header as u32)))
    };
    for codes in codes.chunks(AT_ONCE * (HEADER_BYTES + dimension / 8)) {
        let (mut headers, mut against) = ([0; AT_ONCE], [0; AT_ONCE]);
        let (words, width) = (codes.as_chunks::<8>().0, 1 + planes.len());
        match planes.len() {
            // With a known width, a whole piece goes through each instruction together.
            6 if words.len() == AT_ONCE * width => count_in_step::<7>(words, planes, &mut headers, &mut against),
            _ => {
                for ((code, header), against) in words.chunks_exact(width).zip(&mut headers).zip(&mut against) {
                    let mut differing = [0_u64; PLANES];
                    for (&signs, planes) in code[1..].iter().zip(planes) {
                        for plane in 0..PLANES {
                            differing[plane] += u64::from((u64::from_le_bytes(signs) ^ planes[plane]).count_ones());
                        }
                    }
                    (*header, *against) =
                        (u64::from_le_bytes(code[0]), (0..PLANES).map(|plane| differing[plane] << plane).sum());
                }
            }
        }
        let mut closeness = [0.0; AT_ONCE];
        let mut fill = |space: Space| {
            for place in 0..AT_ONCE {
                let (cosine, length) = bound(headers[place], against[place]);
                closeness[place] = space.of_cosine(cosine, estimator.length, length);
            }
        };
        match estimator.space {
            Space::Cosine => fill(Space::Cosine),
            other => fill(other),
        }
        out.extend_from_slice(&closeness[..words.len() / width]);
    }
}

/// For a piece of codes with so many words, their headers, and how far their signs are from the query's levels.
#[inline(always)]
fn count_in_step<const WIDTH: usize>(
    words: &[[u8; 8]],
    planes: &[[u64; PLANES]],
    headers: &mut [u64; AT_ONCE],
    against: &mut [u64; AT_ONCE],
) {
    let (codes, planes) = (&words.as_chunks::<WIDTH>().0[..AT_ONCE], &planes[..WIDTH - 1]);
    for place in 0..AT_ONCE {
        let mut differing = [0_u64; PLANES];
        for word in 1..WIDTH {
            for plane in 0..PLANES {
                differing[plane] +=
                    u64::from((u64::from_le_bytes(codes[place][word]) ^ planes[word - 1][plane]).count_ones());
            }
        }
        headers[place] = u64::from_le_bytes(codes[place][0]);
        against[place] = (0..PLANES).map(|plane| differing[plane] << plane).sum();
    }
}

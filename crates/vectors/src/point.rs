//! A vector that is ready to be coded, and to be compared with centroids.
//!
//! ```text
//! up to 32 dimensions   centroid = value:f32*
//! more                  centroid = length:f32 step:f32 value:i8*     its direction in steps, rotated as a point's is
//! ```

use crate::rotation::rotate;
use crate::space::{Space, length};
use crate::{floats, put_floats};
use multiversion::multiversion;

pub(crate) const MAX_DIMENSION_OF_FLOATS: usize = 32;
pub(crate) const MAX_DIMENSION_OF_STEPS: usize = 255;
pub(crate) const HEADER_BYTES: usize = 2 * size_of::<f32>();

/// A finite vector, as its length and its direction.
#[derive(Clone, Debug)]
pub struct Point {
    pub(crate) length: f64,
    /// Of length 1 or 0, and rotated if its code is to have signs. If that has floats, it is the vector as it was given.
    pub(crate) values: Vec<f32>,
    /// The direction, times [`i16::MAX`]. It is empty if the code has floats.
    pub(crate) steps: Vec<i16>,
}

impl Point {
    /// For a finite vector.
    pub fn new(vector: &[f32]) -> Point {
        let length = length(vector);
        if vector.len() <= MAX_DIMENSION_OF_FLOATS {
            return Point { length, values: vector.into(), steps: Vec::new() };
        }
        let mut values = scaled(vector.iter().map(|&value| value.into()), length);
        if vector.len() > MAX_DIMENSION_OF_STEPS {
            values.resize(vector.len().next_multiple_of(64), 0.0);
            rotate(&mut values);
        }
        Point { length, steps: in_steps(&values), values }
    }

    pub(crate) fn has_floats(&self) -> bool {
        self.steps.is_empty()
    }

    pub(crate) fn has_signs(&self) -> bool {
        self.values.len() > MAX_DIMENSION_OF_STEPS
    }

    /// Those of a centroid that it can be compared with.
    pub(crate) fn centroid_bytes(&self) -> usize {
        if self.has_floats() { size_of_val(&self.values[..]) } else { HEADER_BYTES + self.values.len() }
    }

    /// Appends the centroid that is just here.
    pub(crate) fn put_centroid(&self, out: &mut Vec<u8>) {
        if self.has_floats() { put_floats(&self.values, out) } else { put_steps(self.length, &self.values, out) }
    }

    /// Adds it to a sum. Under a cosine only its direction counts.
    pub(crate) fn add_to(&self, space: Space, sum: &mut [f64]) {
        let weight = match (space == Space::Cosine, self.has_floats()) {
            (true, true) if self.length > 0.0 => 1.0 / self.length,
            (false, false) => self.length,
            _ => 1.0,
        };
        add(sum, &self.values, weight);
    }

    /// Appends the centroid of so many points like this one, which have this sum.
    pub(crate) fn put_mean(&self, sum: &[f64], points: usize, out: &mut Vec<u8>) {
        if self.has_floats() {
            return put_floats(&scaled(sum.iter().copied(), points as f64), out);
        }
        let length = sum.iter().map(|it| it * it).sum::<f64>().sqrt();
        put_steps(length / points as f64, &scaled(sum.iter().copied(), length), out);
    }

    /// Appends its closeness to each of some centroids that follow one another, and the cosine that codes go by.
    pub fn append_closeness(&self, space: Space, centroids: &[u8], out: &mut Vec<(f64, f32)>) {
        if !self.has_floats() {
            return to_steps(self, space, centroids, out);
        }
        let mut centroid = [0.0; MAX_DIMENSION_OF_FLOATS];
        out.extend(centroids.chunks_exact(self.centroid_bytes()).map(|bytes| {
            centroid.iter_mut().zip(floats(bytes)).for_each(|(to, from)| *to = from);
            (space.closeness(&self.values, &centroid[..self.values.len()]), 0.0)
        }));
    }
}

fn scaled(values: impl Iterator<Item = f64>, divisor: f64) -> Vec<f32> {
    let inverse = if divisor == 0.0 { 0.0 } else { 1.0 / divisor };
    values.map(|value| ((value * inverse) as f32).clamp(f32::MIN, f32::MAX)).collect()
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn in_steps(direction: &[f32]) -> Vec<i16> {
    let mut steps = vec![0; direction.len()];
    for (step, value) in steps.iter_mut().zip(direction) {
        *step = (value * f32::from(i16::MAX)).round_ties_even() as i16;
    }
    steps
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add(sum: &mut [f64], values: &[f32], weight: f64) {
    sum.iter_mut().zip(values).for_each(|(sum, &value)| *sum += f64::from(value) * weight);
}

pub(crate) fn put_steps(length: f64, direction: &[f32], out: &mut Vec<u8>) {
    let step = direction.iter().fold(f32::MIN_POSITIVE, |most, value| most.max(value.abs())) / f32::from(i8::MAX);
    put_floats(&[length.min(f32::MAX.into()) as f32, step], out);
    out.extend(direction.iter().map(|value| (value / step).round_ties_even() as i8 as u8));
}

/// The length, the step and the values.
#[inline(always)]
pub(crate) fn split_steps(bytes: &[u8]) -> (f32, f32, &[u8]) {
    let ([a, b, c, d, e, f, g, h], rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("it has a header");
    (f32::from_le_bytes([*a, *b, *c, *d]), f32::from_le_bytes([*e, *f, *g, *h]), rest)
}

/// The cosine of a direction with some values, in the steps of those.
#[inline(always)]
pub(crate) fn product(steps: &[i16], values: &[u8]) -> f32 {
    let terms = values.iter().zip(steps).map(|(&value, &own)| i32::from(value as i8).wrapping_mul(own.into()));
    terms.fold(0, i32::wrapping_add) as f32 / f32::from(i16::MAX)
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn to_steps(point: &Point, space: Space, centroids: &[u8], out: &mut Vec<(f64, f32)>) {
    for centroid in centroids.chunks_exact(point.centroid_bytes()) {
        let (length, step, values) = split_steps(centroid);
        let cosine = step * product(&point.steps, values);
        out.push((space.of_cosine(cosine.into(), point.length, length.into()), cosine));
    }
}

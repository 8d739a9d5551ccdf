//! The arithmetic of vectors.
//!
//! A [`Space`] says how close two vectors are. A [`Codebook`] divides a field's vectors into [`Cell`]s, and [`Rings`] tell which of
//! those a search reads. A vector's [code](Point::code) is a few bytes that stand for it in its cell, and an [`Estimator`] tells from
//! those how close it may be to a query. A [`Training`] makes new cells.
//!
//! ```
//! use epochal_vectors::{Estimator, Point, Space};
//!
//! let vector = Vec::from_iter((0..384).map(|place| (place as f32).sin()));
//! let query = Vec::from_iter((0..384).map(|place| (place as f32 + 0.5).sin()));
//! let mut bounds = Vec::new();
//! Estimator::new(Space::Cosine, &Point::new(&query)).append_bounds(0.0, &Point::new(&vector).code(None), &mut bounds);
//! assert!((0.0..0.15).contains(&(bounds[0] - Space::Cosine.closeness(&query, &vector))));
//! ```
//!
//! Codes enter feeds, and bounds decide answers, so all results are the same to the bit on every processor. They come of
//! additions, multiplications, divisions and square roots alone, which IEEE 754 defines exactly, in an order that the source
//! fixes. Wider instructions are chosen at run time, and only do more of those at once.

mod codebook;
mod codes;
mod homes;
mod point;
mod rings;
mod rotation;
mod space;
#[cfg(test)]
mod tests;
mod training;

pub use codebook::{Cell, Codebook, Region};
pub use codes::Estimator;
pub use point::Point;
pub use rings::Rings;
pub use space::Space;
pub use training::{MIN_CELL_SIZE, Policy, Training};

/// The floats that are stored as these bytes.
pub fn floats(bytes: &[u8]) -> impl ExactSizeIterator<Item = f32> {
    bytes.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))
}

/// Appends the bytes that some floats are stored as.
pub fn put_floats(floats: &[f32], out: &mut Vec<u8>) {
    out.extend(floats.iter().flat_map(|float| float.to_le_bytes()));
}

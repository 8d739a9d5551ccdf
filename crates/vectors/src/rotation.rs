//! A fixed rotation that spreads any vector evenly over its dimensions, as a random one would.

use multiversion::multiversion;
use std::f32::consts::FRAC_1_SQRT_2;

/// Each flips some signs, and takes a Hadamard transform of as many dimensions as that can have, at one end or the other.
const ROUNDS: u64 = 3;

/// The length is a multiple of 64.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn rotate(values: &mut [f32]) {
    let (len, span) = (values.len(), 1 << values.len().ilog2());
    let scale = 1.0 / (span as f32).sqrt();
    for round in 0..ROUNDS {
        for (values, word) in values.as_chunks_mut::<32>().0.iter_mut().zip(round << 32..) {
            let signs = scramble(word);
            for (bit, value) in values.iter_mut().enumerate() {
                *value = f32::from_bits(value.to_bits() ^ (signs >> bit << 31));
            }
        }
        let transformed = if round % 2 == 0 { &mut values[..span] } else { &mut values[len - span..] };
        for eight in transformed.as_chunks_mut::<8>().0 {
            for half in [1, 2, 4] {
                let old = *eight;
                *eight = std::array::from_fn(|at| {
                    if at & half == 0 { old[at] + old[at ^ half] } else { old[at ^ half] - old[at] }
                });
            }
        }
        for half in (3..span.ilog2()).map(|power| 1 << power) {
            transformed.chunks_exact_mut(2 * half).for_each(butterfly);
        }
        transformed.iter_mut().for_each(|value| *value *= scale);
        if span < len {
            butterfly(values);
            values.iter_mut().for_each(|value| *value *= FRAC_1_SQRT_2);
        }
    }
}

/// Replaces the halves with their sum and their difference.
#[inline(always)]
fn butterfly(values: &mut [f32]) {
    let (left, right) = values.split_at_mut(values.len() / 2);
    left.iter_mut().zip(right).for_each(|(a, b)| (*a, *b) = (*a + *b, *a - *b));
}

#[inline(always)]
fn scramble(number: u64) -> u32 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

//! A bound on the depth of the trees that nodes send each other.

use serde::{Deserialize, Deserializer, de};
use std::cell::Cell;

/// Decodes a field through which a type contains itself, so that evaluating it cannot overflow the stack.
pub fn recursive<'de, T: Deserialize<'de>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    /// Above anything that a query within the gateway's own limit compiles to.
    const MAX_DEPTH: u32 = 400;
    thread_local!(static DEPTH: Cell<u32> = const { Cell::new(0) });

    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(de::Error::custom("a search step is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let value = T::deserialize(deserializer);
    DEPTH.set(depth);
    value
}

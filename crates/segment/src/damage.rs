//! What happens when stored bytes are not what was written.
//!
//! Reads are many and tiny, and none can do anything about damage, so they do not return errors. The one that meets it
//! unwinds the stack, without a panic's message, up to the nearest [`Damage::catch`]. No code runs on with a wrong value,
//! so none can loop on it, or leave it in a cache.

use crate::codec::damaged;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

#[cfg(not(panic = "unwind"))]
compile_error!("the store abandons a read of damaged bytes by unwinding");

/// Some of a store's bytes are not what was written.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damage(String);

impl Damage {
    pub fn new(what: String) -> Damage {
        Damage(what)
    }

    pub fn raise(self) -> ! {
        resume_unwind(Box::new(self))
    }

    /// Runs a read that is cut short if it meets damage. Unlike `Store::read` it lets later reads go on, which only a
    /// salvage wants.
    pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, Damage> {
        // What the work leaves half done belongs to a store that is never used again, or whose rows are only listed.
        catch_unwind(AssertUnwindSafe(work)).map_err(|cause| *cause.downcast().unwrap_or_else(|bug| resume_unwind(bug)))
    }
}

/// The checksum of a small thing in memory. Any one bit that flips changes it, and that of two things together is the
/// XOR of theirs.
#[inline]
pub fn parity(number: u64) -> u8 {
    let number = number ^ number >> 32;
    let number = number ^ number >> 16;
    (number ^ number >> 8) as u8
}

/// A word with a spare bit, which is set if that makes its number of ones even. One flipped bit then shows by itself.
#[inline]
pub fn evened(word: u64, spare_bit: u32) -> u64 {
    debug_assert_eq!(word >> spare_bit & 1, 0);
    word | u64::from(word.count_ones() % 2) << spare_bit
}

#[inline]
pub fn is_even(word: u64) -> bool {
    word.count_ones().is_multiple_of(2)
}

/// What a word was before it was [`evened`].
#[inline]
pub fn unevened(word: u64, spare_bit: u32, what: &'static str) -> u64 {
    ensure_intact(is_even(word), what);
    word & !(1 << spare_bit)
}

#[inline]
pub fn parity_of_text(text: &[u8]) -> u8 {
    text.iter().fold(parity(text.len() as u64), |parity, byte| parity ^ byte)
}

/// Abandons the read unless something in memory is still as it was put there.
#[inline]
pub fn ensure_intact(is_intact: bool, what: &'static str) {
    #[cold]
    fn fail(what: &str) -> ! {
        Damage(format!("{what} has changed in memory")).raise()
    }
    if !is_intact {
        fail(what);
    }
}

impl From<Damage> for io::Error {
    fn from(Damage(what): Damage) -> io::Error {
        damaged(what)
    }
}

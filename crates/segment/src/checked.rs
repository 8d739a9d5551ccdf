//! Small things in memory that notice when one of their bits flips, and then abandon the read as [damage](crate::damage).

use crate::damage::{ensure_intact, parity};
use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

/// A value with a byte of [`parity`].
#[derive(Clone, Copy)]
pub struct Checked<T> {
    value: T,
    parity: u8,
}

impl<T: Hash> Checked<T> {
    #[inline]
    pub fn new(value: T) -> Checked<T> {
        Checked { parity: parity_of(&value), value }
    }

    #[inline]
    pub fn get(&self) -> &T {
        ensure_intact(parity_of(&self.value) == self.parity, std::any::type_name::<T>());
        &self.value
    }

    pub fn update(&mut self, change: impl FnOnce(&mut T)) {
        self.get();
        change(&mut self.value);
        self.parity = parity_of(&self.value);
    }

    /// For what no answer depends on, such as starting a cache miss.
    #[inline]
    pub fn unchecked(&self) -> &T {
        &self.value
    }

    /// For tests of damage.
    pub fn tamper(&mut self) -> &mut T {
        &mut self.value
    }
}

impl<T: Hash + Default> Default for Checked<T> {
    fn default() -> Checked<T> {
        Checked::new(T::default())
    }
}

#[inline]
fn parity_of(value: &impl Hash) -> u8 {
    let mut all = Xor(0);
    value.hash(&mut all);
    parity(all.finish())
}

struct Xor(u64);

impl Hasher for Xor {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        self.0 = words.iter().fold(self.0, |all, word| all ^ u64::from_le_bytes(*word));
        self.0 = rest.iter().fold(self.0, |all, &byte| all ^ u64::from(byte));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// Bits that change while they are read. Each is kept twice in one word, so that no reader sees half of a change.
#[derive(Default)]
pub struct Mirrored(AtomicU64);

impl Mirrored {
    pub const BITS: u32 = u32::BITS;

    #[inline]
    pub fn load(&self) -> u32 {
        let word = self.0.load(Acquire);
        ensure_intact(word as u32 == (word >> Self::BITS) as u32, "the record of which rows are dead");
        word as u32
    }

    #[inline]
    pub fn contains(&self, place: u32) -> bool {
        self.load() >> (place % Self::BITS) & 1 == 1
    }

    #[inline]
    pub fn set(&self, bits: u32) {
        self.0.fetch_or(twice(bits), Release);
    }

    #[inline]
    pub fn clear(&self, bits: u32) {
        self.0.fetch_and(!twice(bits), Release);
    }

    /// For tests of damage.
    pub fn flip(&self, place: u32) {
        self.0.fetch_xor(1 << (place % Self::BITS), Release);
    }
}

/// Bits that are only ever cleared, while they are read. With one bit of parity, they take half the memory of [`Mirrored`] ones.
pub struct Dwindling(AtomicU64);

impl Dwindling {
    pub const BITS: u32 = u64::BITS - 1;

    pub fn new(bits: u64) -> Dwindling {
        Dwindling(with_parity(bits).into())
    }

    #[inline]
    pub fn contains(&self, place: u32) -> bool {
        let word = self.0.load(Acquire);
        ensure_intact(word.count_ones().is_multiple_of(2), "the record of which rows are dead");
        word >> place & 1 == 1
    }

    /// A bit that has flipped stays noticeable.
    #[inline]
    pub fn clear(&self, bits: u64) {
        let _ = self.0.fetch_update(Release, Acquire, |word| Some(word ^ with_parity(word & bits)));
    }

    #[cfg(test)]
    pub fn flip(&self, place: u32) {
        self.0.fetch_xor(1 << place, Release);
    }
}

#[inline]
fn with_parity(bits: u64) -> u64 {
    let bits = bits & u64::MAX >> 1;
    bits | u64::from(bits.count_ones()) << Dwindling::BITS
}

#[inline]
fn twice(bits: u32) -> u64 {
    u64::from(bits) << Mirrored::BITS | u64::from(bits)
}

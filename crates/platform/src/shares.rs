//! Divides something scarce among the API keys, so that none of them can take all of it.
//!
//! A key may hold a multiple of what is still free, like a port of a switch with shared buffers (Choudhury and Hahne's
//! dynamic thresholds). Nothing is set aside for a key that is idle, and nothing has to be taken back from one that is
//! greedy, since some is always left.

use parking_lot::Mutex;
use std::collections::BTreeMap;

/// So a key that is alone can have three quarters, and two greedy ones still leave a sixteenth or more.
const MAX_HELD_FOR_EACH_FREE: usize = 3;

/// So many connections, bytes, threads or places in a line, and who holds them.
pub struct Shares {
    has_rivals: bool,
    /// What is free, and what each key holds.
    held: Mutex<(usize, BTreeMap<Option<usize>, usize>)>,
}

/// A part of some [`Shares`], returned when this is dropped.
pub struct Share<'a> {
    shares: &'a Shares,
    key: Option<usize>,
    amount: usize,
}

impl Shares {
    /// If there is only one key, it can have everything. So can a client that has no number.
    pub const fn new(capacity: usize, keys: usize) -> Shares {
        Shares { has_rivals: keys > 1, held: Mutex::new((capacity, BTreeMap::new())) }
    }

    /// A share of nothing, which can grow.
    pub fn open(&self, key: impl Into<Option<usize>>) -> Share<'_> {
        Share { shares: self, key: key.into().filter(|_| self.has_rivals), amount: 0 }
    }

    /// A share of so much, if the key may have it.
    pub fn take(&self, key: impl Into<Option<usize>>, amount: usize) -> Option<Share<'_>> {
        let mut share = self.open(key);
        share.grow(amount).then_some(share)
    }
}

impl Share<'_> {
    /// Adds to it, and tells whether the key may have that much more.
    #[must_use]
    pub fn grow(&mut self, more: usize) -> bool {
        if more == 0 {
            return true;
        }
        let (free, by_key) = &mut *self.shares.held.lock();
        let held = by_key.entry(self.key).or_default();
        // A key that has nothing may take the very last one.
        if more > *free || self.key.is_some() && *held + more > (MAX_HELD_FOR_EACH_FREE * (*free - more)).max(1) {
            return false;
        }
        (*free, *held) = (*free - more, *held + more);
        self.amount += more;
        true
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        if self.amount > 0 {
            let (free, by_key) = &mut *self.shares.held.lock();
            *free += self.amount;
            by_key.entry(self.key).and_modify(|held| *held -= self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(shares: &Shares, key: usize) -> Vec<Share<'_>> {
        std::iter::from_fn(|| shares.take(key, 1)).collect()
    }

    #[test]
    fn each_greedy_key_leaves_some_for_the_next() {
        let shares = Shares::new(1024, 3);
        let taken = [0, 1, 2].map(|key| take_all(&shares, key));
        assert_eq!(taken.each_ref().map(Vec::len), [768, 192, 48]);
        drop(taken);
        assert_eq!(take_all(&shares, 2).len(), 768);
    }

    #[test]
    fn busy_keys_end_up_with_equal_shares() {
        let shares = Shares::new(700, 2);
        let mut taken = [0, 1].map(|key| take_all(&shares, key));
        for key in [0, 1].repeat(1000) {
            taken[key].pop();
            taken[key].extend(take_all(&shares, key));
        }
        assert!(taken.iter().all(|held| held.len().abs_diff(300) <= 3), "{:?}", taken.each_ref().map(Vec::len));
    }

    #[test]
    fn the_only_key_can_have_everything() {
        assert_eq!(take_all(&Shares::new(1024, 1), 0).len(), 1024);
    }
}

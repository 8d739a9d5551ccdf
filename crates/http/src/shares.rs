//! Divides something scarce among the API keys, so that none of them can take all of it.
//!
//! A key may hold a multiple of what is still free, like a port of a switch with shared buffers (Choudhury and Hahne's
//! dynamic thresholds). Nothing is set aside for a key that is idle, and nothing has to be taken back from one that is
//! greedy, since some is always left.

use crate::access::KeyId;
use parking_lot::Mutex;

/// So a key that is alone can have three quarters, and two greedy ones still leave a sixteenth or more.
const MAX_HELD_FOR_EACH_FREE: usize = 3;

/// So many connections, or bytes, and who holds them.
pub struct Shares {
    capacity: usize,
    held: Mutex<Held>,
}

struct Held {
    by_all: usize,
    by_key: Vec<usize>,
}

/// A part of some [`Shares`], returned when this is dropped.
pub struct Share<'a> {
    shares: &'a Shares,
    key: KeyId,
    amount: usize,
}

impl Shares {
    /// If there is only one key, it can have everything.
    pub fn new(capacity: usize, keys: usize) -> Shares {
        Shares { capacity, held: Mutex::new(Held { by_all: 0, by_key: vec![0; keys] }) }
    }

    /// A share of nothing, which can grow.
    pub fn open(&self, key: KeyId) -> Share<'_> {
        Share { shares: self, key, amount: 0 }
    }

    /// A share of so much, if the key may have it.
    pub fn take(&self, key: KeyId, amount: usize) -> Option<Share<'_>> {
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
        let mut held = self.shares.held.lock();
        let Some(free) = (self.shares.capacity - held.by_all).checked_sub(more) else { return false };
        let has_rivals = held.by_key.len() > 1;
        if has_rivals && held.by_key[self.key.0] + more > MAX_HELD_FOR_EACH_FREE * free {
            return false;
        }
        held.by_all += more;
        held.by_key[self.key.0] += more;
        self.amount += more;
        true
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        if self.amount > 0 {
            let mut held = self.shares.held.lock();
            held.by_all -= self.amount;
            held.by_key[self.key.0] -= self.amount;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(shares: &Shares, key: usize) -> Vec<Share<'_>> {
        std::iter::from_fn(|| shares.take(KeyId(key), 1)).collect()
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

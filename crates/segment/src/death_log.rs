//! The offsets that have died in recent epochs: all of a run's, or those of one of its terms.

use crate::Grant;
use crate::damage::{evened, unevened};
use crate::interner::stable_hash;
use epochal_model::{Epoch, Headed};
use std::collections::VecDeque;
use std::ops::Range;

const FIRST_CAPACITY: usize = 8;

/// What a feed calls a term when it tells whose posting of it has died. A few terms share one, and so hear of each other's dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TermTag(u32);

impl TermTag {
    pub const BYTES: usize = 3;

    #[inline(always)]
    pub fn of(term: Headed<'_>) -> TermTag {
        TermTag((stable_hash(term.bytes, term.head) >> (64 - 8 * Self::BYTES)) as u32)
    }

    #[inline(always)]
    pub fn from_bytes([low, middle, high]: [u8; Self::BYTES]) -> TermTag {
        TermTag(u32::from_le_bytes([low, middle, high, 0]))
    }

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [low, middle, high, _] = self.0.to_le_bytes();
        [low, middle, high]
    }
}

pub struct DeathLog {
    /// Oldest first.
    deaths: VecDeque<Death>,
    /// It has every death after this epoch.
    complete_after: Epoch,
    /// What their epochs count from.
    origin: Epoch,
    grant: Grant,
}

/// A bit of parity, above an epoch, above an offset.
#[derive(Clone, Copy)]
struct Death(u64);

impl Death {
    const PARITY_BIT: u32 = 63;
    const EPOCHS: u64 = 1 << (Self::PARITY_BIT - u32::BITS);

    fn verified(self) -> u64 {
        unevened(self.0, Self::PARITY_BIT, "a log of deaths")
    }
}

impl DeathLog {
    /// One that will be told of all deaths after an epoch. The grant grows with it.
    pub fn new(after: Epoch, grant: Grant) -> DeathLog {
        DeathLog { deaths: VecDeque::new(), complete_after: after, origin: after, grant }
    }

    pub fn complete_after(&self) -> Epoch {
        self.complete_after
    }

    /// Takes note of a death in the newest epoch. The oldest gives way if it has `most`, or there is no more memory.
    #[inline]
    pub fn push(&mut self, epoch: Epoch, offset: u32, most: usize) {
        if epoch.0 - self.origin.0 >= Death::EPOCHS {
            self.forget_through(epoch, 0);
            self.origin = epoch;
        }
        if self.deaths.len() == self.deaths.capacity() && !self.grow(most) {
            let oldest = self.deaths.pop_front().map_or(epoch, |death| self.epoch_of(death));
            self.complete_after = self.complete_after.max(oldest);
        }
        if self.complete_after < epoch {
            let death = (epoch.0 - self.origin.0) << u32::BITS | u64::from(offset);
            self.deaths.push_back(Death(evened(death, Death::PARITY_BIT)));
        }
    }

    /// Forgets the deaths up to an epoch, except that it keeps the last so many.
    pub fn forget_through(&mut self, epoch: Epoch, kept: usize) {
        let Some(most) = self.deaths.len().checked_sub(kept) else { return };
        let last = self.deaths.drain(..self.count_through(epoch).min(most)).next_back();
        if let Some(last) = last {
            self.complete_after = self.complete_after.max(self.epoch_of(last));
        }
        let (len, capacity) = (self.deaths.len(), self.deaths.capacity());
        if 4 * len.max(FIRST_CAPACITY) < capacity {
            self.deaths.shrink_to(2 * len);
            self.grant.shrink((capacity - self.deaths.capacity()) * size_of::<Death>());
        }
    }

    /// Where those after one epoch and up to another are, unless it lacks some.
    pub fn between(&self, after: Epoch, through: Epoch) -> Option<Range<usize>> {
        (self.complete_after <= after).then(|| self.count_through(after)..self.count_through(through))
    }

    pub fn offsets(&self, places: Range<usize>) -> Vec<u32> {
        self.deaths.range(places).map(|death| death.verified() as u32).collect()
    }

    /// Nearly all epochs that are asked about are recent, so it goes back from the end.
    fn count_through(&self, epoch: Epoch) -> usize {
        let len = self.deaths.len();
        len - crate::codec::gallop(0, len, |back| self.epoch_of(self.deaths[len - 1 - back]) > epoch)
    }

    fn epoch_of(&self, death: Death) -> Epoch {
        Epoch(self.origin.0 + (death.verified() >> u32::BITS))
    }

    /// Tells whether it has made room for more, when it is full.
    fn grow(&mut self, most: usize) -> bool {
        let len = self.deaths.len();
        let more = len.max(FIRST_CAPACITY).min(most.saturating_sub(len));
        let is_granted = more > 0 && self.grant.grow(more * size_of::<Death>());
        self.deaths.reserve_exact(if is_granted { more } else { 0 });
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Allowance;

    #[test]
    fn it_gives_all_deaths_of_some_epochs_or_refuses() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut answers = 0;
        for (bytes, most) in [(0, 100), (200, 100), (1 << 20, 20), (1 << 20, 1000)] {
            let allowance = Allowance::new(bytes);
            let mut log = DeathLog::new(Epoch(5), allowance.empty_grant());
            let (mut all, mut epochs) = (Vec::new(), vec![5]);
            for _ in 0..2000 {
                let epoch = epochs[epochs.len() - 1] + if rng.u8(..50) == 0 { Death::EPOCHS / 2 } else { 1 };
                epochs.push(epoch);
                for offset in Vec::from_iter((0..rng.u32(..40) >> rng.u8(..6)).map(|_| rng.u32(..))) {
                    log.push(Epoch(epoch), offset, most);
                    all.push((epoch, offset));
                }
                let mut recent = || epochs[epochs.len().saturating_sub(rng.usize(1..20))];
                let [a, b, forgotten] = [recent(), recent(), recent()];
                if epoch.is_multiple_of(64) {
                    log.forget_through(Epoch(forgotten), rng.usize(..10));
                }
                assert!(log.deaths.capacity() <= most.min(bytes / size_of::<Death>()));
                let Some(places) = log.between(Epoch(a.min(b)), Epoch(a.max(b))) else { continue };
                let expected = all.iter().filter(|(epoch, _)| (a.min(b) + 1..=a.max(b)).contains(epoch));
                assert_eq!(log.offsets(places.clone()), Vec::from_iter(expected.map(|death| death.1)));
                answers += usize::from(!places.is_empty());
            }
            drop(log);
            assert!(allowance.grant(bytes).is_some());
        }
        assert!(answers > 1000);
    }

    #[test]
    fn a_flipped_death_is_not_served() {
        let mut log = DeathLog::new(Epoch(1), Allowance::new(1000).empty_grant());
        log.push(Epoch(2), 7, 100);
        log.deaths[0].0 ^= 2;
        assert!(crate::Damage::catch(|| log.offsets(0..1)).is_err());
    }
}

//! What searches have counted in one long list, for later ones that count the same.
//!
//! A posting never changes, so its part in a count changes only when it dies. A *tally* has the counts of one epoch, and the
//! list's [live postings](super::live_postings) tell it who has died since. A later search counts just those, and subtracts.
//!
//! Each is of one *stretch* of the list, which is a range of its places. So a search that is cut into ranges can keep and use them too.

use super::{Allowance, Grant};
use crate::checked::Checked;
use epochal_model::Epoch;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// A stretch has no more than so many, and beyond the first they take no more memory than its live postings.
const MAX_TALLIES: usize = 16;
/// A tally is dropped once one of so many of its stretch's postings has died since it was last used,
const POSTINGS_PER_DEATH: usize = 256;
/// but so many deaths are never too many, and so many always are.
const FEW_DEATHS: usize = 128;
const MAX_DEATHS: usize = 2048;
/// So many new tallies have to be turned away before one that is in use gives way.
const MAX_CREDIT: u8 = 8;

/// The counts of a stretch's postings that were alive at an epoch.
#[derive(Hash)]
pub struct Tally {
    /// Stands for what was counted, and under what condition.
    pub key: Arc<[u8]>,
    pub places: Range<usize>,
    pub epoch: Epoch,
    pub matches: u32,
    pub counts: Vec<u32>,
}

/// A tally, and the places of the postings that have died since, ascending.
pub type Recalled = (Arc<Checked<Tally>>, Vec<u32>);

/// One list's, by the ends of their stretches.
#[derive(Default)]
pub struct Tallies(BTreeMap<(usize, usize), OfStretch>);

#[derive(Default)]
struct OfStretch(Vec<Kept>);

struct Kept {
    tally: Arc<Checked<Tally>>,
    /// The places of those that died after its epoch, and up to that of the live postings.
    died: Checked<Vec<u32>>,
    credit: u8,
    _grant: Grant,
}

impl Tallies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that a tally has, if there is one that an epoch can use, and that would outlast so many more deaths.
    pub fn matches(&self, key: &[u8], places: &Range<usize>, epoch: Epoch, deaths: usize) -> Option<u32> {
        let of_stretch = self.0.get(&(places.start, places.end))?;
        let tally = of_stretch.0[of_stretch.place_of(key)?].tally.unchecked();
        (tally.epoch <= epoch && deaths <= max_deaths(places.len())).then_some(tally.matches)
    }

    /// For a search at an epoch, after which some postings were killed. Their places ascend.
    pub fn recall(
        &mut self,
        key: &[u8],
        places: &Range<usize>,
        epoch: Epoch,
        killed_later: &[usize],
    ) -> Option<Recalled> {
        let recalled = self.0.get_mut(&(places.start, places.end))?.recall(key, epoch, killed_later)?;
        (recalled.0.get().places == *places).then_some(recalled)
    }

    /// Keeps one, if there is room.
    pub fn offer(&mut self, tally: Tally, killed_later: &[usize], allowance: &Arc<Allowance>) {
        let Range { start, end } = tally.places;
        self.0.entry((start, end)).or_default().offer(tally, within(killed_later, start..end), allowance);
        self.0.retain(|_, of_stretch| !of_stretch.0.is_empty());
    }

    /// Takes note of the next deaths. Their places ascend.
    pub fn follow(&mut self, places: &[usize]) {
        self.0.retain(|&(start, end), of_stretch| {
            of_stretch.follow(within(places, start..end), end - start);
            !of_stretch.0.is_empty()
        });
    }
}

impl OfStretch {
    /// A key that has flipped into another is noticed when its tally is read.
    fn place_of(&self, key: &[u8]) -> Option<usize> {
        self.0.iter().position(|kept| *kept.tally.unchecked().key == *key)
    }

    fn recall(&mut self, key: &[u8], epoch: Epoch, killed_later: &[usize]) -> Option<Recalled> {
        let place = self.place_of(key).filter(|&place| self.0[place].tally.get().epoch <= epoch)?;
        let kept = &mut self.0[place];
        kept.credit = MAX_CREDIT.min(kept.credit + 2);
        let mut died = kept.died.get().clone();
        died.retain(|&place| killed_later.binary_search(&(place as usize)).is_err());
        died.sort_unstable();
        Some((kept.tally.clone(), died))
    }

    fn offer(&mut self, tally: Tally, killed_later: &[usize], allowance: &Arc<Allowance>) {
        let postings = tally.places.len();
        let bytes =
            size_of::<Kept>() + tally.key.len() + size_of::<u32>() * (tally.counts.len() + max_deaths(postings));
        let mut credit = 0;
        if let Some(place) = self.place_of(&tally.key) {
            if self.0[place].tally.unchecked().epoch >= tally.epoch {
                return;
            }
            credit = self.0.remove(place).credit;
        } else if self.0.len() >= (postings / 8 / bytes).clamp(1, MAX_TALLIES) {
            // Of equals, it is the oldest.
            let least_used = (0..self.0.len()).min_by_key(|&place| self.0[place].credit).expect("there is one");
            match self.0[least_used].credit.checked_sub(1) {
                Some(less) => return self.0[least_used].credit = less,
                None => drop(self.0.remove(least_used)),
            }
        }
        let died = Checked::new(killed_later.iter().map(|&place| place as u32).collect());
        let tally = Arc::new(Checked::new(tally));
        self.0.extend(allowance.grant(bytes).map(|_grant| Kept { tally, died, credit, _grant }));
    }

    fn follow(&mut self, places: &[usize], postings: usize) {
        if places.is_empty() {
            return;
        }
        self.0.retain(|kept| kept.died.unchecked().len() + places.len() <= max_deaths(postings));
        for Kept { died, .. } in &mut self.0 {
            *died = Checked::new(died.get().iter().copied().chain(places.iter().map(|&place| place as u32)).collect());
        }
    }
}

fn within(ascending: &[usize], range: Range<usize>) -> &[usize] {
    let [start, end] = [range.start, range.end].map(|bound| ascending.partition_point(|&place| place < bound));
    &ascending[start..end]
}

fn max_deaths(postings: usize) -> usize {
    (postings / POSTINGS_PER_DEATH).clamp(FEW_DEATHS, MAX_DEATHS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACES: Range<usize> = 0..1000;

    fn tally(key: u8, epoch: u64) -> Tally {
        Tally { key: [key].into(), places: PLACES, epoch: Epoch(epoch), matches: 7, counts: vec![3, 4] }
    }

    fn kept(tallies: &mut Tallies) -> &mut [Kept] {
        &mut tallies.0.get_mut(&(PLACES.start, PLACES.end)).unwrap().0
    }

    #[test]
    fn a_tally_serves_its_own_epoch_and_later_ones_with_just_their_deaths() {
        let mut tallies = Tallies::default();
        tallies.offer(tally(0, 5), &[9], &Allowance::new(1 << 20));
        tallies.follow(&[2, 4]);
        let mut died = |epoch, later: &[usize]| tallies.recall(&[0], &PLACES, Epoch(epoch), later).map(|it| it.1);
        assert_eq!([died(4, &[]), died(6, &[4]), died(7, &[])], [None, Some(vec![2, 9]), Some(vec![2, 4, 9])]);
        kept(&mut tallies)[0].died.tamper()[0] ^= 1;
        assert!(crate::Damage::catch(|| tallies.recall(&[0], &PLACES, Epoch(7), &[])).is_err());
    }

    #[test]
    fn each_stretch_has_only_its_own_deaths_and_outlives_the_others() {
        let (mut tallies, allowance) = (Tallies::default(), Allowance::new(1 << 20));
        for places in [0..1000, 1000..2000] {
            tallies.offer(Tally { places, ..tally(0, 1) }, &[999, 1000], &allowance);
        }
        tallies.follow(&[0, 1999, 2000]);
        let died = |tallies: &mut Tallies| {
            [0..1000, 1000..2000, 0..2000].map(|places| tallies.recall(&[0], &places, Epoch(2), &[]).map(|it| it.1))
        };
        assert_eq!(died(&mut tallies), [Some(vec![0, 999]), Some(vec![1000, 1999]), None]);
        tallies.follow(&Vec::from_iter(1..=FEW_DEATHS));
        assert_eq!(died(&mut tallies), [None, Some(vec![1000, 1999]), None]);
        let expected =
            [FEW_DEATHS, FEW_DEATHS + 1].map(|deaths| tallies.matches(&[0], &(1000..2000), Epoch(2), deaths));
        assert_eq!(expected, [Some(7), None]);
    }

    #[test]
    fn tallies_take_only_the_memory_that_is_allowed_and_one_in_use_stays() {
        let (mut tallies, allowance) = (Tallies::default(), Allowance::new(1 << 20));
        tallies.offer(tally(0, 1), &[], &Allowance::new(100));
        assert!(tallies.is_empty());
        for key in 0..100 {
            tallies.offer(tally(key, 1), &[], &allowance);
            assert!(tallies.recall(&[0], &PLACES, Epoch(1), &[]).is_some() && kept(&mut tallies).len() == 1);
        }
        tallies.follow(&Vec::from_iter(0..=FEW_DEATHS));
        assert!(tallies.is_empty() && allowance.grant(1 << 20).is_some());
    }
}

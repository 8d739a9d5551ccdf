//! A bit for each posting of a long list, which tells whether it passes a test that needs its seq: to be alive at one
//! epoch, or to be in the copy of a filter.
//!
//! Searches fill them in, a superblock at a time. One that wants few of its postings would lose by finding out about all, so
//! that waits until the searches of that superblock have together spent a good part of what it takes.

use crate::checked::Checked;
use crate::codec::prefetch;
use crate::mask::Entry;
use crate::tuning::counting::{POSTINGS_PER_BLOCK_DECODED, SPENT_BEFORE_LEARNING};
use crate::{BLOCK, Grant, Mask, Masks, SUPERBLOCK};

const POSTINGS: usize = SUPERBLOCK * BLOCK;
const KNOWN_BYTES: usize = size_of::<[Mask; SUPERBLOCK]>();
const MASKS_PER_LINE: usize = 64 / size_of::<Mask>();
const SUPERBLOCKS_AHEAD: usize = 4;

pub struct LearntMasks {
    superblocks: Vec<Superblock>,
    postings: usize,
    /// The first superblock that is known.
    first_known: Checked<Option<usize>>,
    /// How many are.
    known: usize,
    grant: Grant,
}

#[derive(Clone)]
enum Superblock {
    /// With the [cost](cost_of_asking) of what searches have asked about it.
    Unknown(u32),
    Known(Checked<Box<[Mask; SUPERBLOCK]>>),
}

/// What the masks tell of some postings.
#[derive(Default)]
pub struct Told {
    pub passing: Masks,
    /// These must be tested,
    pub unknown: Masks,
    /// and about these whole superblocks, whose answers the masks are then to [learn](LearntMasks::learn).
    pub to_learn: Masks,
}

/// What it takes to test some postings, in those of a dense stretch.
pub fn cost_of_asking(postings: &[Entry]) -> usize {
    postings.iter().map(|(_, mask)| POSTINGS_PER_BLOCK_DECODED + mask.count_ones() as usize).sum()
}

impl LearntMasks {
    /// The grant is for what it learns.
    pub fn new(postings: usize, grant: Grant) -> LearntMasks {
        let superblocks = vec![Superblock::Unknown(0); postings.div_ceil(POSTINGS)];
        LearntMasks { superblocks, postings, first_known: Checked::new(None), known: 0, grant }
    }

    /// What those of so many postings take before that.
    pub fn first_bytes(postings: usize) -> usize {
        postings.div_ceil(POSTINGS) * size_of::<Superblock>()
    }

    pub fn clear(&mut self) {
        self.grant.shrink(std::mem::take(&mut self.known) * KNOWN_BYTES);
        self.superblocks.fill(Superblock::Unknown(0));
        self.first_known = Checked::new(None);
    }

    pub fn knows_most(&self) -> bool {
        2 * self.known > self.superblocks.len()
    }

    /// It knows nothing of earlier blocks.
    pub fn first_known_block(&self) -> Option<usize> {
        self.first_known.get().map(|superblock| superblock * SUPERBLOCK)
    }

    /// The `doubtful` postings fail by the masks, but may pass for this search, as those do that have died after its epoch.
    pub fn sift(&mut self, wanted: &Masks, doubtful: &Masks) -> Told {
        let mut told = Told { passing: Masks::like(wanted), ..Told::default() };
        let mut ahead = wanted.by_superblock();
        ahead.by_ref().take(SUPERBLOCKS_AHEAD).for_each(|(number, _)| self.prefetch(number));
        for (number, entries) in wanted.by_superblock() {
            ahead.next().inspect(|&(number, _)| self.prefetch(number));
            let blocks = entries.iter().map(|&(block, mask)| (block as usize, mask));
            match &mut self.superblocks[number] {
                Superblock::Known(masks) => {
                    let masks = masks.get();
                    blocks.for_each(|(block, mask)| told.passing.push(block, mask & masks[block % SUPERBLOCK]));
                }
                Superblock::Unknown(spent) => {
                    *spent = spent.saturating_add(cost_of_asking(entries) as u32);
                    let all = number * POSTINGS..self.postings.min((number + 1) * POSTINGS);
                    let cost_of_all = all.len() + POSTINGS_PER_BLOCK_DECODED * all.len().div_ceil(BLOCK);
                    let is_due = *spent as f32 >= SPENT_BEFORE_LEARNING * cost_of_all as f32;
                    match is_due && self.grant.has_room_for(KNOWN_BYTES) {
                        true => told.to_learn.add_places(all),
                        false => blocks.for_each(|(block, mask)| told.unknown.push(block, mask)),
                    }
                }
            }
        }
        told.unknown = told.unknown | ((doubtful & wanted) - &told.to_learn);
        told
    }

    /// Takes in which postings of some whole superblocks pass.
    pub fn learn(&mut self, asked: &Masks, passing: &Masks) {
        let mut mask_of = passing.finder();
        for (number, _) in asked.by_superblock() {
            if matches!(self.superblocks[number], Superblock::Known(_)) || !self.grant.grow(KNOWN_BYTES) {
                continue;
            }
            let masks = std::array::from_fn(|block| mask_of(number * SUPERBLOCK + block));
            self.superblocks[number] = Superblock::Known(Checked::new(masks.into()));
            self.known += 1;
            self.first_known = Checked::new(Some(self.first_known.get().map_or(number, |first| first.min(number))));
        }
    }

    /// Takes note that the postings at some ascending places no longer pass.
    pub fn remove(&mut self, places: &[usize]) {
        let mut ahead = places.iter().map(|place| place / POSTINGS);
        for places in places.chunk_by(|a, b| a / POSTINGS == b / POSTINGS) {
            ahead.nth(places.len()).inspect(|&number| self.prefetch(number));
            let Superblock::Known(masks) = &mut self.superblocks[places[0] / POSTINGS] else { continue };
            masks.update(|masks| places.iter().for_each(|at| masks[at / BLOCK % SUPERBLOCK] &= !(1 << (at % BLOCK))));
        }
    }

    #[inline]
    fn prefetch(&self, superblock: usize) {
        if let Superblock::Known(masks) = &self.superblocks[superblock] {
            (0..SUPERBLOCK).step_by(MASKS_PER_LINE).for_each(|block| prefetch(&masks.unchecked()[..], block));
        }
    }
}

/// Those of so many superblocks, of which there is memory for so many.
#[cfg(test)]
fn with_room(superblocks: usize, room: usize) -> LearntMasks {
    LearntMasks::new(superblocks * POSTINGS, crate::Allowance::new(room * KNOWN_BYTES * 3 / 2).empty_grant())
}

#[test]
fn nothing_is_learnt_beyond_the_allowance() {
    let (mut masks, all) = (with_room(3, 2), Masks::at(0..3 * POSTINGS));
    for _ in 0..2 {
        masks.learn(&all, &all);
        let Told { passing, unknown, to_learn } = masks.sift(&all, &Masks::NONE);
        assert_eq!([passing.len(), unknown.len(), to_learn.len()], [2 * POSTINGS, POSTINGS, 0]);
        masks.clear();
    }
}

#[test]
fn a_flipped_bit_is_not_served() {
    let (mut masks, all) = (with_room(1, 1), Masks::at(0..POSTINGS));
    masks.learn(&all, &all);
    let Superblock::Known(known) = &mut masks.superblocks[0] else { panic!("it has been learnt") };
    known.tamper()[3] ^= 2;
    assert!(crate::Damage::catch(|| masks.sift(&all, &Masks::NONE)).is_err());
    assert!(crate::Damage::catch(|| masks.remove(&[9])).is_err());
}

#[test]
fn a_superblock_is_learnt_once_its_searches_have_spent_enough() {
    let mut masks = with_room(2, 2);
    let few = Masks::at(POSTINGS..POSTINGS + BLOCK);
    let asks = (1..100).find(|_| !masks.sift(&few, &Masks::NONE).to_learn.is_empty());
    assert_eq!(asks, Some((SPENT_BEFORE_LEARNING * SUPERBLOCK as f32) as i32));
    assert_eq!(masks.sift(&Masks::at(0..POSTINGS), &Masks::NONE).to_learn, Masks::at(0..POSTINGS));
}

//! Finds the postings of a word's list that may score well, by its [impacts](Impacts). It works those out as it needs them, from the
//! list's frequencies and the codes of its texts' lengths.

use super::{Numbers, Sieve, Snapshot};
use crate::{BLOCK, Mask, Masks, SUPERBLOCK};
use epochal_segment::{Impact, Impacts, Repeat};
use std::sync::Arc;

/// The postings in each superblock but the last.
const POSTINGS: usize = SUPERBLOCK * BLOCK;

/// One list's impacts, with all that it takes to work out more of them.
pub struct ListImpacts<'a> {
    sieve: Sieve<'a>,
    lengths: Numbers<'a>,
    known: Arc<Impacts>,
}

/// What the impacts have told of some postings.
pub struct Sifted {
    /// These are short enough for their frequencies.
    pub champions: Masks,
    /// Nothing has been told of these. No others are short enough.
    pub untold: Masks,
}

impl<'a> ListImpacts<'a> {
    /// `None` unless the list has codes for the lengths of its term's field, and there is room.
    pub fn new(snapshot: &Snapshot, sieve: Sieve<'a>) -> Option<ListImpacts<'a>> {
        let list = sieve.postings.whole_list().filter(|_| sieve.has_codes())?;
        let lengths = sieve.part.numbers(sieve.field?.column());
        let lengths = lengths.filter(|&it| !it.is_multi_valued() && sieve.has_codes_of(it))?;
        let known = sieve.part.run?.header.impacts.find_or_add(&list, &snapshot.allowance_for_copies)?;
        Some(ListImpacts { sieve, lengths, known })
    }

    /// Gives the impact of each superblock of a list that some search has [sifted](Self::sift).
    pub fn known(sieve: &Sieve<'a>) -> impl Fn(usize) -> Option<Impact> + use<> {
        let list = sieve.postings.whole_list().filter(|_| sieve.has_codes());
        let known = list.zip(sieve.part.run).and_then(|(list, run)| run.header.impacts.find(&list));
        move |superblock| known.as_ref()?.impact(superblock)
    }

    /// Drops postings whose lengths are at least those that are given for their frequencies. Those must not descend.
    pub fn sift(&self, too_long: Impact, wanted: &Masks) -> Sifted {
        let mut unknown = Masks::NONE;
        for (superblock, _) in wanted.by_superblock() {
            match self.known.impact(superblock) {
                Some(impact) if impact.is_anywhere_below(too_long) => self.known.prefetch_champions(superblock),
                Some(_) => {}
                None => unknown
                    .add_places(superblock * POSTINGS..self.sieve.postings.len().min((superblock + 1) * POSTINGS)),
            }
        }
        if !unknown.is_empty() {
            self.work_out(unknown);
        }

        let mut sifted = Sifted { champions: Masks::NONE, untold: Masks::NONE };
        for (superblock, entries) in wanted.by_superblock() {
            if self.known.impact(superblock).is_some_and(|it| !it.is_anywhere_below(too_long)) {
                continue;
            }
            let Some(champions) = self.known.champions(superblock).filter(|it| !it.rest.is_anywhere_below(too_long))
            else {
                entries.iter().for_each(|&(block, mask)| sifted.untold.push(block as usize, mask));
                continue;
            };
            let (mut places, mut rest) = (champions.shorter_than(too_long).peekable(), entries);
            while let Some(first) = places.peek().map(|place| place / BLOCK) {
                let own = std::iter::from_fn(|| places.next_if(|place| place / BLOCK == first));
                let (block, mask) =
                    (superblock * SUPERBLOCK + first, own.fold(0, |mask: Mask, at| mask | 1 << (at % BLOCK)));
                rest = &rest[rest.partition_point(|entry| (entry.0 as usize) < block)..];
                let wanted = rest.first().filter(|entry| entry.0 as usize == block).map_or(0, |entry| entry.1);
                sifted.champions.push(block, mask & wanted);
            }
        }
        sifted
    }

    /// Takes all the postings of some superblocks.
    fn work_out(&self, all: Masks) {
        let ListImpacts { sieve, lengths, known } = self;
        let superblocks = Vec::from_iter(all.by_superblock().map(|(superblock, _)| superblock));
        let repeating = sieve.has(None, 2, all).possible;
        let (mut places, mut codes) = (Vec::new(), Vec::new());
        repeating.append_places(&mut places);
        sieve.append_codes(*lengths, &repeating, &mut codes);
        let decode = lengths.decoder().expect("a column with codes has an encoding");
        let clamp = |length: i64| length.clamp(0, i64::from(Impact::NO_POSTING) - 1) as u8;
        let twice = |(&place, code): (&u32, u32)| {
            let length = decode(code).map_or(0, |it| clamp(*it.start()));
            Repeat { place: (place as usize % POSTINGS) as u16, times: 2, length }
        };
        let mut repeats = Vec::from_iter(places.iter().zip(codes).map(twice));
        let mut level = repeating.clone();
        for times in 3..=Impact::FREQUENCIES as u8 {
            level = sieve.has(None, times.into(), level).possible;
            level.each_among(&repeating, |place| repeats[place].times = times);
        }

        let mut start = 0;
        for superblock in superblocks {
            let end = start + places[start..].partition_point(|&place| place as usize / POSTINGS == superblock);
            sieve.postings.each_superblock_bounds(*lengths, superblock..superblock + 1, |_, bounds| {
                known.put(superblock, if bounds.missing { 0 } else { clamp(bounds.min) }, &mut repeats[start..end]);
            });
            start = end;
        }
    }
}

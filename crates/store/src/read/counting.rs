//! Counts a superblock's postings by their places, without making a seq or finding a row for each.

use super::part::Kind;
use super::{Numbers, Snapshot, Superblock};
use crate::mask::{Masks, Verdict};
use crate::rank::ones;
use crate::segment::{LeftBehind, LiveView, RUN};
use crate::tuning::counting::MAX_TAKEN_BACK;
use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_model::Seq;

/// With fewer of a superblock's postings wanted than this, it is not worth finding out about the others for later searches.
const MIN_WANTED_TO_REMEMBER: usize = SUPERBLOCK * BLOCK / 8;
/// With fewer than this, it is not even worth bringing up to date what earlier searches have found.
const MIN_WANTED_TO_RECALL: usize = SUPERBLOCK * BLOCK / 64;

/// Tells which of one list's postings in one part are alive, for a search that will ask about all of its superblocks.
/// What it finds is [kept](crate::segment::LiveView) for later ones.
pub struct Liveness<'a> {
    snapshot: &'a Snapshot,
    /// Set once a superblock has been worth it.
    known: Option<Option<LiveView<'a>>>,
}

impl<'a> Liveness<'a> {
    /// It must be given only superblocks of this snapshot, and of one list.
    pub fn new(snapshot: &'a Snapshot) -> Liveness<'a> {
        Liveness { snapshot, known: None }
    }

    /// As [`Superblock::alive`].
    pub fn alive(&mut self, superblock: &mut Superblock<'a>, wanted: Masks) -> Masks {
        // The last superblock may be short.
        let weight = wanted.len() * SUPERBLOCK / superblock.blocks().len();
        if self.known.is_none() && weight >= MIN_WANTED_TO_RECALL {
            self.known = Some(self.recall(superblock));
        }
        let Some(Some(known)) = &mut self.known else { return superblock.alive(wanted) };
        Liveness::ask(known, superblock, wanted, weight).unwrap_or_else(|LeftBehind| {
            self.known = Some(None);
            superblock.alive(wanted)
        })
    }

    fn ask(
        known: &mut LiveView,
        superblock: &mut Superblock<'a>,
        wanted: Masks,
        weight: usize,
    ) -> Result<Masks, LeftBehind> {
        Ok(match known.get(superblock.number)? {
            Some(Verdict { certain, possible }) if certain == possible => certain & wanted,
            Some(Verdict { certain, possible }) => (certain & wanted) | superblock.alive((possible - certain) & wanted),
            None if weight < MIN_WANTED_TO_REMEMBER => superblock.alive(wanted),
            None => {
                let all = superblock.select(superblock.blocks(), &(0..Seq::MAX));
                let alive = superblock.alive(all);
                known.put(superblock.number, alive)?;
                alive & wanted
            }
        })
    }

    fn recall(&self, superblock: &Superblock<'a>) -> Option<LiveView<'a>> {
        let Snapshot { epoch, ref allowance, .. } = *self.snapshot;
        let Kind::Segment(segment, _) = superblock.part.kind else { return None };
        // An epoch that the live docs serve sees all the deletes that the segment was opened with, which are in no log.
        let is_served = segment.live_docs.as_ref().is_some_and(|live_docs| live_docs.serves(epoch));
        let list =
            superblock.postings.whole_list().filter(|list| is_served && !list.rows.is_vast() && list.len > BLOCK)?;
        segment.live_postings.of(list, epoch, allowance)
    }
}

impl<'a> Superblock<'a> {
    /// The postings whose rows are alive.
    pub fn alive(&mut self, wanted: Masks) -> Masks {
        let (alive, doubtful) = self.look_up_in_bitmap(&wanted).unwrap_or((Masks::NONE, wanted));
        if doubtful.is_empty() {
            return alive;
        }
        let mut seqs = Vec::new();
        let mut rows = Vec::new();
        self.append_seqs(&doubtful, &mut seqs);
        self.part.rows(&seqs, &mut rows);
        alive | doubtful.filter(rows.iter().map(Option::is_some))
    }

    /// Whether the list has a column's codes beside its postings.
    pub fn has_codes_of(&self, numbers: Numbers<'a>) -> bool {
        self.codes(numbers).is_some()
    }

    /// Adds one to the count of each posting's [code](Self::append_codes) in a column. The list must have those.
    pub fn count_codes(&mut self, numbers: Numbers<'a>, wanted: &Masks, counts: &mut [u32]) {
        let (payload, slice) = self.codes(numbers).expect("the list has these codes");
        self.each_block(&payload, slice, wanted, |place, codes| match slice.bytes_per_block {
            BLOCK => count(codes, wanted.0[place], counts, |[code]| code.into()),
            _ => count(codes, wanted.0[place], counts, |code| u16::from_le_bytes(code).into()),
        });
    }

    /// The postings that are sure to be alive, and those whose rows must tell. `None` if no bitmap serves the snapshot.
    fn look_up_in_bitmap(&mut self, wanted: &Masks) -> Option<(Masks, Masks)> {
        let part = self.part;
        self.postings.base()?;
        part.with_live_bitmap(|bitmap| {
            self.prefetch_undecoded(wanted);
            let mut alive = Masks::NONE;
            let mut doubtful = Masks::NONE;
            let mut ahead = wanted.blocks();
            let mut prefetch_next = |this: &mut Self| {
                let Some((place, mask)) = ahead.next() else { return };
                runs(this.decode(place), mask).for_each(|(offsets, wanted, _)| bitmap.prefetch_run(offsets, wanted));
            };
            prefetch_next(self);
            for (place, mask) in wanted.blocks() {
                prefetch_next(self);
                for (offsets, wanted, start) in runs(self.decode(place), mask) {
                    let fates = bitmap.look_up(offsets, wanted);
                    alive.0[place] |= Mask::from(fates.alive) << start;
                    doubtful.0[place] |= Mask::from(fates.doubtful) << start;
                }
            }
            (alive, doubtful)
        })
    }
}

/// The halves of a block, each with its share of a mask, and its first place.
#[inline]
fn runs<T>(items: &[T; BLOCK], mask: Mask) -> impl Iterator<Item = (&[T; RUN], u64, usize)> {
    items.as_chunks().0.iter().zip([0, RUN]).map(move |(run, start)| (run, (mask >> start) as u64, start))
}

#[inline]
fn count<const WIDTH: usize>(codes: &[u8], wanted: Mask, counts: &mut [u32], decode: impl Fn([u8; WIDTH]) -> usize) {
    let codes = codes.as_chunks().0.try_into().expect("each posting of a block has a code");
    for (codes, wanted, _) in runs(codes, wanted) {
        let code_at = |place: u32| decode(codes[place as usize % RUN]);
        if wanted.count_zeros() <= MAX_TAKEN_BACK {
            codes.iter().for_each(|&code| counts[decode(code)] += 1);
            ones(!wanted).for_each(|place| counts[code_at(place)] -= 1);
        } else {
            ones(wanted).for_each(|place| counts[code_at(place)] += 1);
        }
    }
}

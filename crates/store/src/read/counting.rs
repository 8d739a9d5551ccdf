//! Counts a superblock's postings by their places, without making a seq or finding a row for each.

use super::{Numbers, Superblock};
use crate::mask::Masks;
use crate::rank::ones;
use crate::segment::RUN;
use crate::{BLOCK, Mask};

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
        self.postings.payload().is_some_and(|payload| payload.codes(self.number, numbers.key()).is_some())
    }

    /// Adds one to the count of each posting's [code](Self::append_codes) in a column. The list must have those.
    pub fn count_codes(&mut self, numbers: Numbers<'a>, wanted: &Masks, counts: &mut [u32]) {
        let payload = self.postings.payload().expect("a list with codes has a payload");
        let slice = payload.codes(self.number, numbers.key()).expect("the list has these codes");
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
        ones(wanted).for_each(|place| counts[decode(codes[place as usize % RUN])] += 1);
    }
}

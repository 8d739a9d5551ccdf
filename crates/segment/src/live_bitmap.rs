//! That part of the [`live_docs`](super::live_docs) which is enough for those who count rows and do not read them.
//!
//! One cache line tells of 504 seqs, so a scan of a long list meets few lines. A row's bit is cleared as it dies, so a bit
//! that is set needs no second look. Deletes that some snapshots do not see yet are rare in a large table, so there is just
//! one more bit for 32 seqs, which says that the deletes must be asked about their dead rows.

use crate::checked::{Dwindling, Mirrored};
use crate::codec::prefetch;
use crate::rank::{WORD_SPAN, ones};
use crate::tuning::counting::MAX_PICKED;

/// The offsets that one word covers.
const LIVE_SPAN: u32 = Dwindling::BITS;
/// Those that one word of doubts covers.
const DOUBT_SPAN: u32 = Mirrored::BITS * WORD_SPAN;
/// So many offsets are looked up at a time, each with a bit in a word.
pub const RUN: usize = u64::BITS as usize;
const WORDS_PER_LINE: usize = 8;

pub struct LiveBitmap {
    /// A bit for each offset that has a row which has not died. The last word stands for all seqs outside the segment.
    words: Vec<Dwindling>,
    /// A bit for each word of the live docs that may have a doubtful row. One thread changes these at a time.
    doubts: Vec<Mirrored>,
}

/// What the bitmap tells of a run of offsets. Those in neither set are gone, or never had a row.
pub struct Fates {
    pub alive: u64,
    /// These may have died so lately that a snapshot does not see it.
    pub doubtful: u64,
}

impl LiveBitmap {
    /// The offsets that one line of the cache covers.
    pub const LINE_SPAN: usize = WORDS_PER_LINE * LIVE_SPAN as usize;

    pub fn new(present: impl Iterator<Item = u32>) -> LiveBitmap {
        let (mut words, mut pending, mut filled) = (Vec::new(), 0u128, 0);
        for bits in present {
            pending |= u128::from(bits) << filled;
            filled += WORD_SPAN;
            if filled >= LIVE_SPAN {
                words.push(Dwindling::new(pending as u64));
                (pending, filled) = (pending >> LIVE_SPAN, filled - LIVE_SPAN);
            }
        }
        words.extend([pending as u64, 0].map(Dwindling::new));
        words.shrink_to_fit();
        let doubts =
            (0..=words.len() * LIVE_SPAN as usize / DOUBT_SPAN as usize).map(|_| Mirrored::default()).collect();
        LiveBitmap { words, doubts }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + size_of_val(&self.doubts[..])
    }

    /// Tells of the `wanted` places of a run of offsets, of which the segment's first is `start`.
    #[inline]
    pub fn look_up(&self, offsets: &[u32; RUN], start: u32, wanted: u64) -> Fates {
        // With these in registers, the loops need not read them again after each atomic load.
        let words = &self.words[..];
        let doubts = &self.doubts[..];
        let last = words.len().checked_sub(1).expect("there is a word for the seqs outside");
        let word_of = |offset: u32| last.min((offset / LIVE_SPAN) as usize);
        let is_alive = |offset: u32| {
            let offset = offset.wrapping_sub(start);
            u64::from(words[word_of(offset)].contains(offset % LIVE_SPAN))
        };
        let is_doubted = |offset: u32| {
            let offset = offset.wrapping_sub(start);
            u64::from(doubts.get((offset / DOUBT_SPAN) as usize).is_some_and(|it| it.contains(offset / WORD_SPAN)))
        };

        let alive = match wanted.count_ones() > MAX_PICKED {
            true => wanted & offsets.iter().rfold(0, |bits, &offset| 2 * bits + is_alive(offset)),
            false => pick(offsets, wanted, is_alive),
        };
        // Second, because a doubt is raised before the row's own bit is cleared.
        Fates { alive, doubtful: pick(offsets, wanted & !alive, is_doubted) }
    }

    /// Starts loading what the `wanted` places of a run will need. Their offsets ascend.
    #[inline]
    pub fn prefetch_run(&self, offsets: &[u32; RUN], start: u32, wanted: u64) {
        let Some(last) = wanted.checked_ilog2() else { return };
        let word_at = |place: u32| (offsets[place as usize % RUN].saturating_sub(start) / LIVE_SPAN) as usize;
        let words = word_at(wanted.trailing_zeros())..word_at(last) + WORDS_PER_LINE;
        let doubt_at = |word: usize| word * LIVE_SPAN as usize / DOUBT_SPAN as usize;
        let doubts = (doubt_at(words.start)..doubt_at(words.end) + WORDS_PER_LINE).step_by(WORDS_PER_LINE);
        // Only the dead need those.
        if doubts.len() <= wanted.count_ones() as usize / 2 {
            doubts.for_each(|word| prefetch(&self.doubts, word));
        }
        if words.len() / WORDS_PER_LINE < wanted.count_ones() as usize {
            words.step_by(WORDS_PER_LINE).for_each(|word| prefetch(&self.words, word));
        } else {
            ones(wanted).for_each(|place| prefetch(&self.words, word_at(place)));
        }
    }

    /// As [`contains`](Self::contains), for any offset.
    #[inline(always)]
    pub fn has(&self, offset: u32) -> bool {
        self.words[((offset / LIVE_SPAN) as usize).min(self.words.len() - 1)].contains(offset % LIVE_SPAN)
    }

    /// Whether an offset within the segment has a row that has not died.
    #[inline]
    pub fn contains(&self, offset: u32) -> bool {
        self.words[(offset / LIVE_SPAN) as usize].contains(offset % LIVE_SPAN)
    }

    /// Clears some bits, which count from an offset.
    pub fn remove(&self, offset: u32, bits: u32) {
        let (place, bits) = ((offset / LIVE_SPAN) as usize, u128::from(bits) << (offset % LIVE_SPAN));
        self.words[place].clear(bits as u64);
        if bits >> LIVE_SPAN != 0 {
            self.words[place + 1].clear((bits >> LIVE_SPAN) as u64);
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, offset: u32) {
        prefetch(&self.words, (offset / LIVE_SPAN) as usize);
    }

    /// Says whether an offset's word of the live docs has a doubtful row.
    pub fn set_doubt(&self, offset: u32, has_doubt: bool) {
        let (doubts, bit) = (&self.doubts[(offset / DOUBT_SPAN) as usize], 1 << (offset % DOUBT_SPAN / WORD_SPAN));
        match (doubts.load() & bit != 0, has_doubt) {
            (false, true) => doubts.set(bit),
            (true, false) => doubts.clear(bit),
            _ => {}
        }
    }

    #[cfg(test)]
    pub fn flip(&self, offset: u32) {
        self.words[(offset / LIVE_SPAN) as usize].flip(offset % LIVE_SPAN);
    }
}

/// The `wanted` places whose offsets have a `bit` of 1.
#[inline]
fn pick(offsets: &[u32; RUN], wanted: u64, bit: impl Fn(u32) -> u64) -> u64 {
    ones(wanted).fold(0, |bits, place| bits | bit(offsets[place as usize % RUN]) << place)
}

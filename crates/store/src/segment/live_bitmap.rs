//! A summary of the [`live_docs`](super::live_docs) in a quarter of their size, for those who count rows and do not read them.
//!
//! One cache line tells of 512 seqs, so a scan of a long list meets few lines. A row's bit is cleared as it dies, so a bit
//! that is set needs no second look. Deletes that some snapshots do not see yet are rare in a large table, so there is just
//! one more bit for each word, which says that the live docs must be asked about its dead rows.

use crate::codec::{prefetch, prefetch_among_many};
use crate::rank::ones;
use crate::tuning::counting::MAX_PICKED;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// The offsets that one word covers.
pub const LIVE_SPAN: u32 = u64::BITS;
/// So many offsets are looked up at a time, each with a bit in a word.
pub const RUN: usize = u64::BITS as usize;
const WORDS_PER_LINE: usize = 8;

pub struct LiveBitmap {
    /// A bit for each offset that has a row which has not died. The last word stands for all seqs outside the segment.
    words: Vec<AtomicU64>,
    /// A bit for each word that may have a doubtful row. One thread changes these at a time.
    doubts: Vec<AtomicU64>,
}

/// What the bitmap tells of a run of offsets. Those in neither set are gone, or never had a row.
pub struct Fates {
    pub alive: u64,
    /// These may have died so lately that a snapshot does not see it.
    pub doubtful: u64,
}

impl LiveBitmap {
    pub fn new(present: impl Iterator<Item = u64>) -> LiveBitmap {
        let words: Vec<AtomicU64> = present.chain([0]).map(AtomicU64::new).collect();
        let doubts = (0..words.len().div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        LiveBitmap { words, doubts }
    }

    /// Tells of the `wanted` places of a run.
    #[inline]
    pub fn look_up(&self, offsets: &[u32; RUN], wanted: u64) -> Fates {
        // With these in registers, the loops need not read them again after each atomic load.
        let words = &self.words[..];
        let doubts = &self.doubts[..];
        let last = words.len().checked_sub(1).expect("there is a word for the seqs outside");
        let word_of = |offset: u32| last.min((offset / LIVE_SPAN) as usize);
        let is_alive = |offset: u32| words[word_of(offset)].load(Acquire) >> (offset % LIVE_SPAN) & 1;
        let is_doubted = |offset: u32| doubts[word_of(offset) / 64].load(Acquire) >> (word_of(offset) % 64) & 1;

        let alive = match wanted.count_ones() > MAX_PICKED {
            true => wanted & offsets.iter().rfold(0, |bits, &offset| 2 * bits + is_alive(offset)),
            false => pick(offsets, wanted, is_alive),
        };
        // Second, because a doubt is raised before the row's own bit is cleared.
        Fates { alive, doubtful: pick(offsets, wanted & !alive, is_doubted) }
    }

    /// Starts loading what the `wanted` places of a run will need. Their offsets ascend.
    #[inline]
    pub fn prefetch_run(&self, offsets: &[u32; RUN], wanted: u64) {
        let Some(last) = wanted.checked_ilog2() else { return };
        let word_at = |place: u32| (offsets[place as usize % RUN] / LIVE_SPAN) as usize;
        let words = word_at(wanted.trailing_zeros())..word_at(last) + WORDS_PER_LINE;
        if words.len() / WORDS_PER_LINE < wanted.count_ones() as usize {
            words.step_by(WORDS_PER_LINE).for_each(|word| prefetch_among_many(&self.words, word));
        } else {
            ones(wanted).for_each(|place| prefetch_among_many(&self.words, word_at(place)));
        }
    }

    /// Clears some bits, which count from an offset and stay within its word.
    pub fn remove(&self, offset: u32, bits: u32) {
        self.words[(offset / LIVE_SPAN) as usize].fetch_and(!(u64::from(bits) << (offset % LIVE_SPAN)), Release);
    }

    pub fn prefetch(&self, offset: u32) {
        prefetch(&self.words, (offset / LIVE_SPAN) as usize);
    }

    /// Says whether the word of an offset has a doubtful row.
    pub fn set_doubt(&self, offset: u32, has_doubt: bool) {
        let place = (offset / LIVE_SPAN) as usize;
        let bit = 1 << (place % 64);
        let doubts = self.doubts[place / 64].load(Relaxed);
        if (doubts & bit != 0) != has_doubt {
            self.doubts[place / 64].store(doubts ^ bit, Release);
        }
    }
}

/// The `wanted` places whose offsets have a `bit` of 1.
#[inline]
fn pick(offsets: &[u32; RUN], wanted: u64, bit: impl Fn(u32) -> u64) -> u64 {
    ones(wanted).fold(0, |bits, place| bits | bit(offsets[place as usize % RUN]) << place)
}

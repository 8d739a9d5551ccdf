//! A summary of a [`census`](super::census) in a quarter of its size, for those who count rows and do not read them.
//!
//! One cache line tells of 512 seqs, so a scan of a long list meets few lines. Deaths that some snapshots do not see yet
//! are rare in a large table, so there is just one more bit for each word, which says that the census must be asked.

use crate::codec::{prefetch, read_ahead};
use crate::rank::ones;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// The offsets that one word covers.
pub const LIVE_SPAN: u32 = u64::BITS;
/// With doubts in more than one of so many words, it is quicker to ask the census about every seq.
const MIN_WORDS_PER_DOUBT: usize = 8;

pub struct LiveBitmap {
    /// A bit for each offset that has a row which is not gone. The last word stands for all seqs outside the segment.
    words: Vec<AtomicU64>,
    /// A bit for each word that may have a doubtful row. One thread changes these at a time.
    doubts: Vec<AtomicU64>,
    doubt_count: AtomicUsize,
}

impl LiveBitmap {
    pub fn new(present: impl Iterator<Item = u64>) -> LiveBitmap {
        let words: Vec<AtomicU64> = present.chain([0]).map(AtomicU64::new).collect();
        let doubts = (0..words.len().div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        LiveBitmap { words, doubts, doubt_count: 0.into() }
    }

    pub fn has_few_doubts(&self) -> bool {
        self.doubt_count.load(Relaxed) * MIN_WORDS_PER_DOUBT <= self.words.len()
    }

    /// Replaces `out` with whether each seq has a row that is not gone. Returns the places where that may be too hopeful.
    pub fn look_up(&self, base: u64, seqs: &[u64], out: &mut Vec<bool>) -> Vec<usize> {
        let words = &self.words[..];
        let doubts = &self.doubts[..];
        let place_of = move |seq: u64| (seq.wrapping_sub(base) / u64::from(LIVE_SPAN)) as usize;
        let mut open = Vec::new();
        out.clear();
        out.reserve(seqs.len());
        for run in read_ahead(seqs, words, place_of) {
            let mut doubted = 0;
            out.extend(seqs[run.clone()].iter().map(|&seq| {
                let place = place_of(seq).min(words.len() - 1);
                // First, because a doubt is lifted only after the row's own bit has been cleared.
                doubted = doubted << 1 | doubts[place / 64].load(Acquire) >> (place % 64) & 1;
                words[place].load(Acquire) >> (seq.wrapping_sub(base) % u64::from(LIVE_SPAN)) & 1 == 1
            }));
            open.extend(ones(doubted.reverse_bits() >> (64 - run.len())).map(|place| run.start + place as usize));
        }
        open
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
            let count = self.doubt_count.load(Relaxed);
            self.doubt_count.store(if has_doubt { count + 1 } else { count - 1 }, Relaxed);
        }
    }
}

//! What one cache miss can tell about a seq: its row, and nearly always whether that is alive.
//!
//! [`Deletes`](crate::deletes::Deletes) are exact for every epoch, but they go by row, and a recent one takes another
//! look to find its epoch. Yet nearly all snapshots are fresh. So `LiveDocs` keeps a copy of the rank words in memory,
//! and beside each of them two bits an offset: the row is *doubtful* if it has died at all, and *gone* if that was a
//! while ago. Only rows that are doubtful and not gone need the exact answer.

use super::live_bitmap::LiveBitmap;
use crate::RowId;
use crate::checked::{Checked, Mirrored};
use crate::codec::{gallop, prefetch, read_ahead};
use crate::damage::{evened, unevened};
use crate::deletes::RowSet;
use crate::rank::{self, WORD_SPAN, ones};
use epochal_model::{Epoch, Seq};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A row is gone so many epochs after its deletion. Live docs are of no use to a snapshot that is further behind.
const DOUBTFUL_EPOCHS: u64 = 64;
/// How many seqs ahead a kill starts its cache misses.
const AHEAD: usize = 24;
/// No segment has so many rows that their count takes this bit.
const PARITY_BIT: u32 = 63;

/// An epoch, and the offsets that it killed.
type Kills = (Epoch, Vec<u32>);

pub struct LiveDocs {
    base: Seq,
    words: Vec<Word>,
    live: LiveBitmap,
    /// The epoch by which all rows that are gone had died. It rises before their bits are set.
    gone_by: AtomicU64,
    /// Those of recent epochs, oldest first.
    recent: Mutex<VecDeque<Checked<Kills>>>,
    /// The offsets whose deletes were taken over since the last kill. They are treated as that of the next.
    inherited: Mutex<Vec<u32>>,
}

struct Word {
    /// See [`RankWords`](crate::rank::RankWords). It has a bit of parity too.
    ranks: u64,
    doubtful: Mirrored,
    gone: Mirrored,
}

impl Word {
    fn new(ranks: u64) -> Word {
        Word { ranks: evened(ranks, PARITY_BIT), doubtful: Mirrored::default(), gone: Mirrored::default() }
    }

    #[inline]
    fn ranks(&self) -> u64 {
        unevened(self.ranks, PARITY_BIT, "the set of a segment's rows")
    }
}

impl LiveDocs {
    pub fn new(base: Seq, rank_words: impl Iterator<Item = u64>) -> LiveDocs {
        // The last word stands for all seqs outside the segment.
        let words: Vec<Word> = rank_words.chain([0]).map(Word::new).collect();
        let live = LiveBitmap::new(words.iter().map(|word| word.ranks() as u32));
        LiveDocs { base, words, live, gone_by: 0.into(), recent: Mutex::default(), inherited: Mutex::default() }
    }

    /// Replaces `out` with `make(row, is_alive)` for each seq, taking the doubtful to be alive. Returns the places and rows
    /// of those, or `None` if the epoch is too old for the live docs.
    #[inline]
    pub fn look_up<T>(
        &self,
        seqs: &[Seq],
        epoch: Epoch,
        make: impl Fn(RowId, bool) -> T,
        out: &mut Vec<T>,
    ) -> Option<Vec<(usize, RowId)>> {
        if !self.serves(epoch) {
            return None;
        }
        out.clear();
        out.reserve(seqs.len());
        // With these in registers, the loop need not read them again after each atomic load.
        let base = self.base;
        let words = &self.words[..];
        let mut doubtful = Vec::new();
        let word_of = move |seq: Seq| {
            let offset = seq.wrapping_sub(base);
            (&words[place(offset, words)], offset as u32 % WORD_SPAN)
        };
        for run in self.read_ahead(seqs) {
            // Deletes cannot be predicted, so there is no branch on them, nor on doubts until the run is over.
            let mut doubts = 0;
            out.extend(seqs[run.clone()].iter().map(|&seq| {
                let (word, bit) = word_of(seq);
                let ranks = word.ranks();
                let standing = ranks as u32 & !word.gone.load();
                doubts = doubts << 1 | u64::from((standing & word.doubtful.load()) >> bit & 1 == 1);
                make(rank::rows_before(ranks, bit), standing >> bit & 1 == 1)
            }));
            for place in ones(doubts).map(|back| run.end - 1 - back as usize) {
                let (word, bit) = word_of(seqs[place]);
                doubtful.push((place, rank::rows_before(word.ranks(), bit)));
            }
        }
        self.serves(epoch).then_some(doubtful)
    }

    /// What `look` finds in the live bitmap, unless the epoch is too old for that.
    #[inline]
    pub fn with_live_bitmap<T>(&self, epoch: Epoch, look: impl FnOnce(&LiveBitmap) -> T) -> Option<T> {
        let found = self.serves(epoch).then(|| look(&self.live))?;
        self.serves(epoch).then_some(found)
    }

    /// Whether all the rows that were seen to be gone had died by an epoch.
    pub fn serves(&self, epoch: Epoch) -> bool {
        self.gone_by.load(Relaxed) <= epoch.0
    }

    /// Visits the rows of seqs that are known to have one, dead or alive.
    #[inline]
    pub fn each_row(&self, seqs: &[Seq], mut each: impl FnMut(RowId)) {
        for run in self.read_ahead(seqs) {
            for offset in seqs[run].iter().map(|seq| (seq - self.base) as u32) {
                each(rank::rows_before(self.words[(offset / WORD_SPAN) as usize].ranks(), offset % WORD_SPAN));
            }
        }
    }

    #[inline]
    fn read_ahead(&self, seqs: &[Seq]) -> impl Iterator<Item = Range<usize>> {
        let base = self.base;
        read_ahead(seqs, &self.words, move |seq| (seq.wrapping_sub(base) / u64::from(WORD_SPAN)) as usize)
    }

    /// Takes note of an epoch's kills, and returns their rows.
    pub fn kill(&self, seqs: &[Seq], epoch: Epoch) -> Vec<RowId> {
        let mut recent = self.recent.lock();
        while recent.front().is_some_and(|oldest| oldest.unchecked().0.0 + DOUBTFUL_EPOCHS <= epoch.0) {
            let oldest = recent.pop_front().expect("it has a front");
            let (died, offsets) = oldest.get();
            self.gone_by.fetch_max(died.0, Relaxed);
            for offsets in offsets.chunks(AHEAD) {
                offsets.iter().for_each(|&offset| prefetch(&self.words, (offset / WORD_SPAN) as usize));
                for &offset in offsets {
                    self.mark_gone((offset / WORD_SPAN) as usize, 1 << (offset % WORD_SPAN));
                    self.live.set_doubt(offset, self.has_doubt_near(offset));
                }
            }
        }
        let mut offsets = std::mem::take(&mut *self.inherited.lock());
        let mut rows = Vec::with_capacity(seqs.len());
        offsets.reserve(seqs.len());
        for seqs in seqs.chunks(AHEAD) {
            for &seq in seqs {
                prefetch(&self.words, self.place(seq));
                self.live.prefetch(seq.wrapping_sub(self.base) as u32);
            }
            for &seq in seqs {
                let offset = seq.wrapping_sub(self.base) as u32;
                if let Some(row) = rank::row_in_word(self.words[self.place(seq)].ranks(), offset) {
                    self.mark_doubtful(offset);
                    offsets.push(offset);
                    rows.push(row);
                }
            }
        }
        recent.push_back(Checked::new((epoch, offsets)));
        rows
    }

    /// Takes note of a row that died no later than the next kill.
    pub fn doubt(&self, row: RowId) {
        let offset = rank::offset_of(self.words.len() - 1, |place| self.words[place].ranks(), row);
        self.mark_doubtful(offset);
        self.inherited.lock().push(offset);
    }

    /// Takes note of the rows that were dead at a checkpoint, given those that it was told of before.
    pub fn settle(&self, dead: &RowSet, known: &RowSet, epoch: Epoch) {
        self.gone_by.fetch_max(epoch.0, Relaxed);
        // Few rows die between two checkpoints, so this goes from one of those to the next.
        let mut word = 0;
        for row in dead.difference(known) {
            let first_row = |word: usize| rank::rows_before(self.words[word].ranks(), 0);
            word = gallop(word + 1, self.words.len() - 1, |later| first_row(later) <= row) - 1;
            let bit = ones(self.words[word].ranks() & u64::from(u32::MAX)).nth((row - first_row(word)) as usize);
            let Some(bit) = bit else { break };
            // As a rule it has been gone for some time.
            if !self.words[word].gone.contains(bit) {
                self.live.remove(word as u32 * WORD_SPAN, 1 << bit);
                self.mark_gone(word, 1 << bit);
            }
        }
    }

    fn mark_doubtful(&self, offset: u32) {
        self.words[(offset / WORD_SPAN) as usize].doubtful.set(1 << (offset % WORD_SPAN));
        self.live.set_doubt(offset, true);
        self.live.remove(offset, 1);
    }

    fn mark_gone(&self, word: usize, bits: u32) {
        self.words[word].gone.set(bits);
    }

    /// Whether a row is doubtful and not gone, in an offset's word.
    fn has_doubt_near(&self, offset: u32) -> bool {
        let word = &self.words[(offset / WORD_SPAN) as usize];
        word.doubtful.load() & !word.gone.load() != 0
    }

    #[inline]
    fn place(&self, seq: Seq) -> usize {
        place(seq.wrapping_sub(self.base), &self.words)
    }
}

#[inline]
fn place(offset: u64, words: &[Word]) -> usize {
    (offset / u64::from(WORD_SPAN)).min(words.len() as u64 - 1) as usize
}

#[test]
fn a_delete_is_doubtful_for_a_while_and_then_only_fresh_snapshots_are_served() {
    let mut ranks = rank::RankWords::default();
    [0, 5, 100].into_iter().for_each(|offset| ranks.push(offset));
    let live_docs = LiveDocs::new(1000, ranks.words.into_iter());
    let living = |epoch, exactly_dead: &[RowId]| {
        let seqs = [999, 1000, 1001, 1005, 1100, 5000];
        let mut rows = Vec::new();
        let make = |row, is_alive: bool| is_alive.then_some(row);
        let doubtful = live_docs.look_up(&seqs, Epoch(epoch), make, &mut rows)?;
        doubtful.iter().filter(|(_, row)| exactly_dead.contains(row)).for_each(|&(place, _)| rows[place] = None);
        Some(rows.into_iter().flatten().collect::<Vec<_>>())
    };
    assert_eq!(live_docs.kill(&[1001, 1005], Epoch(10)), [1]);
    live_docs.doubt(2);
    assert_eq!(living(9, &[]), Some(vec![0, 1, 2]));
    assert_eq!(living(10, &[0, 1, 2]), Some(vec![0]), "only the doubtful are asked about");

    live_docs.kill(&[], Epoch(10 + DOUBTFUL_EPOCHS));
    assert_eq!((living(9, &[]), living(10, &[])), (None, Some(vec![0, 2])));

    live_docs.kill(&[], Epoch(10 + 2 * DOUBTFUL_EPOCHS));
    assert_eq!((living(10, &[]), living(10 + DOUBTFUL_EPOCHS, &[])), (None, Some(vec![0])));
}

#[test]
fn a_flipped_bit_neither_kills_a_row_nor_gives_it_anothers_number() {
    let flips: [fn(&mut LiveDocs); 3] =
        [|it| it.words[0].ranks ^= 1 << 32, |it| it.words[0].gone.flip(0), |it| it.live.flip(0)];
    for flip in flips {
        let mut live_docs = LiveDocs::new(0, [1].into_iter());
        flip(&mut live_docs);
        let read = || {
            live_docs.look_up(&[0], Epoch(1), |row, _| row, &mut Vec::new());
            live_docs.with_live_bitmap(Epoch(1), |bitmap| bitmap.look_up(&[0; super::RUN], 1).alive)
        };
        assert!(crate::Damage::catch(read).is_err());
    }
}

//! What memory can tell about a seq without a lock: its row, and nearly always whether that is alive.
//!
//! [`Deletes`](crate::deletes::Deletes) are exact for every epoch, but they go by row, and a recent one takes another
//! look to find its epoch. Yet nearly all snapshots are fresh. So `LiveDocs` keeps a copy of the rank words, and a
//! [`LiveBitmap`]. A row is *doubtful* if it has died lately, and *gone* if that was a while ago. Only the dead rows near a
//! doubtful one need the exact answer.

use super::live_bitmap::{LiveBitmap, RUN};
use crate::checked::Checked;
use crate::codec::{gallop, prefetch, read_ahead};
use crate::damage::{evened, unevened};
use crate::deletes::RowSet;
use crate::rank::{self, WORD_SPAN, ones};
use crate::{RowId, mask};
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
    doubts: Mutex<Doubts>,
}

/// The doubtful rows. No reader looks at this.
struct Doubts {
    /// Those of recent epochs, oldest first.
    recent: VecDeque<Checked<Kills>>,
    /// The offsets whose deletes were taken over since the last kill. They are treated as that of the next.
    inherited: Vec<u32>,
    /// How many each word has, under a bit of parity.
    counts: Vec<u8>,
}

impl Doubts {
    /// Changes the count of an offset's word, and gives the new one.
    #[inline]
    fn count(&mut self, offset: u32, change: i64) -> u64 {
        const PARITY_BIT: u32 = u8::BITS - 1;
        let stored = &mut self.counts[(offset / WORD_SPAN) as usize];
        let count = unevened((*stored).into(), PARITY_BIT, "a count of dead rows").wrapping_add_signed(change);
        *stored = evened(count, PARITY_BIT) as u8;
        count
    }
}

/// See [`RankWords`](crate::rank::RankWords). It has a bit of parity too.
struct Word {
    ranks: u64,
}

impl Word {
    fn new(ranks: u64) -> Word {
        Word { ranks: evened(ranks, PARITY_BIT) }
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
        let doubts = Doubts { recent: VecDeque::new(), inherited: Vec::new(), counts: vec![0; words.len()] };
        LiveDocs { base, words, live, gone_by: 0.into(), doubts: doubts.into() }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + self.live.heap_bytes() + self.doubts.lock().counts.len()
    }

    /// Replaces `out` with `make(row, is_alive)` for each seq, taking any that may be doubtful to be alive. Returns the places
    /// and rows of those, or `None` if the epoch is too old for the live docs.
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
        let words = &self.words[..];
        let row_at = |offset: u32| rank::rows_before(words[place(offset.into(), words)].ranks(), offset % WORD_SPAN);
        let mut runs = seqs.chunks(RUN).map(|seqs| {
            let mut offsets = [0; RUN];
            for (offset, seq) in offsets.iter_mut().zip(seqs) {
                *offset = seq.wrapping_sub(self.base).min(u32::MAX.into()) as u32;
                prefetch(words, (*offset / WORD_SPAN) as usize);
            }
            self.live.prefetch_run(&offsets, mask::first(seqs.len()) as u64);
            (offsets, seqs.len())
        });
        let mut doubtful = Vec::new();
        let mut next = runs.next();
        while let Some((offsets, len)) = std::mem::replace(&mut next, runs.next()) {
            let fates = self.live.look_up(&offsets, mask::first(len) as u64);
            let mut standing = fates.alive;
            for at in ones(fates.doubtful).map(|at| at as usize) {
                if let Some(row) = rank::row_in_word(words[place(offsets[at].into(), words)].ranks(), offsets[at]) {
                    doubtful.push((out.len() + at, row));
                    standing |= 1 << at;
                }
            }
            out.extend((0..len).map(|at| make(row_at(offsets[at]), standing >> at & 1 == 1)));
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

    /// Takes note of an epoch's kills, and returns their rows. It shows the offsets of those that had been alive.
    pub fn kill(&self, seqs: &[Seq], epoch: Epoch, died: impl FnOnce(&[u32])) -> Vec<RowId> {
        let doubts = &mut *self.doubts.lock();
        while doubts.recent.front().is_some_and(|oldest| oldest.unchecked().0.0 + DOUBTFUL_EPOCHS <= epoch.0) {
            let oldest = doubts.recent.pop_front().expect("it has a front");
            let (died, offsets) = oldest.get();
            self.gone_by.fetch_max(died.0, Relaxed);
            for offsets in offsets.chunks(AHEAD) {
                offsets.iter().for_each(|&offset| prefetch(&doubts.counts, (offset / WORD_SPAN) as usize));
                offsets.iter().for_each(|&offset| self.live.set_doubt(offset, doubts.count(offset, -1) > 0));
            }
        }
        let mut offsets = std::mem::take(&mut doubts.inherited);
        let mut rows = Vec::with_capacity(seqs.len());
        let inherited = offsets.len();
        offsets.reserve(seqs.len());
        for seqs in seqs.chunks(AHEAD) {
            for &seq in seqs {
                prefetch(&self.words, self.place(seq));
                prefetch(&doubts.counts, self.place(seq));
                self.live.prefetch(seq.wrapping_sub(self.base) as u32);
            }
            for &seq in seqs {
                let offset = seq.wrapping_sub(self.base) as u32;
                if let Some(row) = rank::row_in_word(self.words[self.place(seq)].ranks(), offset) {
                    offsets.extend(self.mark_doubtful(offset, doubts));
                    rows.push(row);
                }
            }
        }
        died(&offsets[inherited..]);
        doubts.recent.push_back(Checked::new((epoch, offsets)));
        rows
    }

    /// Takes note of a row that died no later than the next kill.
    pub fn doubt(&self, row: RowId) {
        let offset = rank::offset_of(self.words.len() - 1, |place| self.words[place].ranks(), row);
        let doubts = &mut *self.doubts.lock();
        let doubtful = self.mark_doubtful(offset, doubts);
        doubts.inherited.extend(doubtful);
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
            let offset = word as u32 * WORD_SPAN + bit;
            if self.live.contains(offset) {
                self.live.remove(offset, 1);
            }
        }
    }

    /// Gives the offset back, unless its row had died before. Only a first deletion counts.
    fn mark_doubtful(&self, offset: u32, doubts: &mut Doubts) -> Option<u32> {
        self.live.contains(offset).then(|| {
            doubts.count(offset, 1);
            self.live.set_doubt(offset, true);
            self.live.remove(offset, 1);
            offset
        })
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
    assert_eq!(live_docs.kill(&[1001, 1005], Epoch(10), |died| assert_eq!(died, [5])), [1]);
    live_docs.doubt(2);
    assert_eq!(living(9, &[]), Some(vec![0, 1, 2]));
    assert_eq!(living(10, &[0, 1, 2]), Some(vec![0]), "only the doubtful are asked about");

    live_docs.kill(&[1005], Epoch(10 + DOUBTFUL_EPOCHS), |died| assert!(died.is_empty()));
    assert_eq!((living(9, &[]), living(10, &[])), (None, Some(vec![0, 2])));

    live_docs.kill(&[], Epoch(10 + 2 * DOUBTFUL_EPOCHS), |_| ());
    assert_eq!((living(10, &[]), living(10 + DOUBTFUL_EPOCHS, &[])), (None, Some(vec![0])));
}

#[test]
fn a_flipped_bit_neither_kills_a_row_nor_gives_it_anothers_number() {
    let flips: [fn(&mut LiveDocs); 2] = [|it| it.words[0].ranks ^= 1 << 32, |it| it.live.flip(0)];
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

#[test]
fn a_flipped_count_of_doubtful_rows_is_noticed_by_the_next_kill() {
    let mut live_docs = LiveDocs::new(0, [1].into_iter());
    live_docs.doubts.get_mut().counts[0] ^= 1;
    assert!(crate::Damage::catch(|| live_docs.kill(&[0], Epoch(2), |_| ())).is_err());
}

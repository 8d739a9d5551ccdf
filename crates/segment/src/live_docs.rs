//! What memory can tell about a seq without a lock: its row, and nearly always whether that is alive.
//!
//! [`Deletes`](crate::deletes::Deletes) are exact for every epoch, but they go by row, and a recent one takes another
//! look to find its epoch. Yet nearly all snapshots are fresh. So `LiveDocs` keeps a [`LiveBitmap`], beside the segment's
//! ranks. A row is *doubtful* if it has died lately, and *gone* if that was a while ago. Only the dead rows near a
//! doubtful one need the exact answer.

use super::live_bitmap::{LiveBitmap, RUN};
use super::{lines::Lines, ranks::Ranks};
use crate::checked::Checked;
use crate::codec::gallop;
use crate::rank::{self, WORD_SPAN, ones};
use crate::{RowId, mask};
use epochal_model::{Epoch, Seq};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A row is gone so many epochs after its deletion. Live docs are of no use to a snapshot that is further behind.
const DOUBTFUL_EPOCHS: u64 = 64;
/// Or up to so many later. Each time that some go, all that stay are gone through.
const EPOCHS_AT_ONCE: u64 = 16;
/// How many seqs ahead a kill starts its cache misses.
const AHEAD: usize = 24;

/// An epoch, and the offsets that it killed.
type Kills = (Epoch, Vec<u32>);

pub struct LiveDocs {
    base: Seq,
    /// The highest that has a row.
    last_offset: u32,
    ranks: Ranks,
    file: Lines,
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
    /// The word that had the last of the inherited. They mostly ascend.
    last_word: usize,
}

impl LiveDocs {
    /// `None` if the ranks are sparse, or there are no rows.
    pub fn new(base: Seq, ranks: Ranks, file: &Lines) -> Option<LiveDocs> {
        let last_word = ranks.len_in_words().checked_sub(1)?;
        let last_offset = last_word as u32 * WORD_SPAN + (ranks.word(file, last_word) as u32).ilog2();
        let live = LiveBitmap::new(ranks.words(file)?.map(|word| word as u32));
        let doubts = Doubts { recent: VecDeque::new(), inherited: Vec::new(), last_word: 0 };
        Some(LiveDocs { base, last_offset, ranks, file: file.clone(), live, gone_by: 0.into(), doubts: doubts.into() })
    }

    pub fn heap_bytes(&self) -> usize {
        self.live.heap_bytes()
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
        let mut runs = seqs.chunks(RUN).map(|seqs| {
            let mut offsets = [0; RUN];
            for (offset, seq) in offsets.iter_mut().zip(seqs) {
                *offset = seq.wrapping_sub(self.base).min(u32::MAX.into()) as u32;
                self.prefetch_rank(*offset);
            }
            self.live.prefetch_run(&offsets, 0, mask::first(seqs.len()) as u64);
            (offsets, seqs.len())
        });
        let (mut doubtful, mut ranker) = (Vec::new(), self.ranks.ranker(&self.file));
        let mut next = runs.next();
        while let Some((offsets, len)) = std::mem::replace(&mut next, runs.next()) {
            let fates = self.live.look_up(&offsets, 0, mask::first(len) as u64);
            let mut standing = fates.alive;
            for at in ones(fates.doubtful).map(|at| at as usize) {
                if let Some(row) = self.row(offsets[at].into()) {
                    doubtful.push((out.len() + at, row));
                    standing |= 1 << at;
                }
            }
            let mut row = |at: usize| ranker.rows_before(offsets[at].min(self.last_offset).into());
            out.extend((0..len).map(|at| make(row(at), standing >> at & 1 == 1)));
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

    /// Its bitmap, in which a row's bit is set only if it is alive at every epoch.
    #[inline]
    pub fn bitmap(&self) -> &LiveBitmap {
        &self.live
    }

    /// Takes note of an epoch's kills, and returns their rows. It shows the offsets of those that had been alive.
    pub fn kill(&self, seqs: &[Seq], epoch: Epoch, died: impl FnOnce(&[u32])) -> Vec<RowId> {
        let doubts = &mut *self.doubts.lock();
        if doubts.recent.front().is_some_and(|it| it.unchecked().0.0 + DOUBTFUL_EPOCHS + EPOCHS_AT_ONCE <= epoch.0) {
            self.end_doubts(doubts, epoch.0 - DOUBTFUL_EPOCHS);
        }
        let mut offsets = std::mem::take(&mut doubts.inherited);
        let mut rows = Vec::with_capacity(seqs.len());
        let inherited = offsets.len();
        offsets.reserve(seqs.len());
        for seqs in seqs.chunks(AHEAD) {
            for &seq in seqs {
                let offset = seq.wrapping_sub(self.base) as u32;
                self.prefetch_rank(offset);
                self.live.prefetch(offset);
            }
            for &seq in seqs {
                let offset = seq.wrapping_sub(self.base);
                if let Some(row) = self.row(offset) {
                    offsets.extend(self.mark_doubtful(offset as u32));
                    rows.push(row);
                }
            }
        }
        died(&offsets[inherited..]);
        doubts.recent.push_back(Checked::new((epoch, offsets)));
        rows
    }

    /// Lets the rows go that had died by an epoch. A count for each word would spare it the others, but take a fifth of the live docs.
    fn end_doubts(&self, Doubts { recent, inherited, .. }: &mut Doubts, died_by: u64) {
        let ended = Vec::from_iter(recent.drain(..recent.partition_point(|it| it.unchecked().0.0 <= died_by)));
        let word_of = |&offset: &u32| (offset / WORD_SPAN) as usize;
        let mut doubted = vec![0_u64; word_of(&self.last_offset) / 64 + 1];
        for word in recent.iter().flat_map(|it| &it.get().1).chain(&*inherited).map(word_of) {
            doubted[word / 64] |= 1 << (word % 64);
        }
        // First, since a word's doubt ends with the first of its rows that is come to.
        ended.iter().for_each(|it| _ = self.gone_by.fetch_max(it.get().0.0, Relaxed));
        for (_, offsets) in ended.iter().map(Checked::get) {
            let settled =
                offsets.iter().filter(|offset| doubted[word_of(offset) / 64] >> (word_of(offset) % 64) & 1 == 0);
            settled.for_each(|&offset| self.live.set_doubt(offset, false));
        }
    }

    /// Takes note of a row that died no later than the next kill.
    pub fn doubt(&self, row: RowId) {
        let doubts = &mut *self.doubts.lock();
        let offset = self.offset_of(row, &mut doubts.last_word).expect("the row is in the segment");
        doubts.inherited.extend(self.mark_doubtful(offset));
    }

    /// Takes note of some ascending rows that were dead at a checkpoint.
    pub fn settle(&self, dead: impl Iterator<Item = RowId>, epoch: Epoch) {
        self.gone_by.fetch_max(epoch.0, Relaxed);
        let mut word = 0;
        for row in dead {
            let Some(offset) = self.offset_of(row, &mut word) else { break };
            if self.live.contains(offset) {
                self.live.remove(offset, 1);
            }
        }
    }

    /// Gives the offset back, unless its row had died before. Only a first deletion counts.
    fn mark_doubtful(&self, offset: u32) -> Option<u32> {
        self.live.contains(offset).then(|| {
            self.live.set_doubt(offset, true);
            self.live.remove(offset, 1);
            offset
        })
    }

    /// That of a row, which is looked for from a word on, unless it is before that. The word becomes the row's.
    fn offset_of(&self, row: RowId, word: &mut usize) -> Option<u32> {
        let first_row = |word: usize| self.rank(word as u32 * WORD_SPAN).0;
        let from = if first_row(*word) <= row { *word } else { 0 };
        *word = gallop(from + 1, self.ranks.len_in_words(), |later| first_row(later) <= row) - 1;
        let bits = self.ranks.word(&self.file, *word);
        let bit = ones(bits & u64::from(u32::MAX)).nth((row - rank::rows_before(bits, 0)) as usize)?;
        Some(*word as u32 * WORD_SPAN + bit)
    }

    #[inline]
    fn row(&self, offset: u64) -> Option<RowId> {
        (offset <= self.last_offset.into()).then(|| self.ranks.row(&self.file, offset))?
    }

    /// An offset beyond the segment has that of the last.
    #[inline(always)]
    fn rank(&self, offset: u32) -> (RowId, bool) {
        self.ranks.rank(&self.file, offset.min(self.last_offset).into())
    }

    #[inline(always)]
    fn prefetch_rank(&self, offset: u32) {
        self.file.prefetch_line(self.ranks.position(offset.min(self.last_offset).into()));
    }
}

#[cfg(test)]
fn live_docs_of(base: Seq, offsets: &[u32]) -> LiveDocs {
    let (ranks, file) = Ranks::of(offsets);
    LiveDocs::new(base, ranks, &file).unwrap()
}

#[test]
fn a_delete_is_doubtful_for_a_while_and_then_only_fresh_snapshots_are_served() {
    const LATER: u64 = DOUBTFUL_EPOCHS + EPOCHS_AT_ONCE;
    let live_docs = live_docs_of(1000, &[0, 5, 100]);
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

    live_docs.kill(&[1005], Epoch(10 + LATER), |died| assert!(died.is_empty()));
    assert_eq!((living(9, &[]), living(10, &[])), (None, Some(vec![0, 2])));

    live_docs.kill(&[], Epoch(10 + 2 * LATER), |_| ());
    assert_eq!((living(10, &[]), living(10 + LATER, &[])), (None, Some(vec![0])));
}

#[test]
fn a_flipped_bit_neither_kills_a_row_nor_gives_it_anothers_number() {
    let flip_rank = |it: &mut LiveDocs| {
        let mut stored = it.file.stored().to_vec();
        stored[56] ^= 1;
        it.file = Lines::new("ranks", stored.into());
    };
    let flips: [fn(&mut LiveDocs); 2] = [flip_rank, |it| it.live.flip(0)];
    for flip in flips {
        let mut live_docs = live_docs_of(0, &[0]);
        flip(&mut live_docs);
        let read = || {
            live_docs.look_up(&[0], Epoch(1), |row, _| row, &mut Vec::new());
            live_docs.with_live_bitmap(Epoch(1), |bitmap| bitmap.look_up(&[0; super::RUN], 0, 1).alive)
        };
        assert!(crate::Damage::catch(read).is_err());
    }
}

#[test]
fn a_flipped_offset_of_a_doubtful_row_is_noticed_before_any_doubt_ends() {
    for flipped in 0..2 {
        let mut live_docs = live_docs_of(0, &[0, 1, 32]);
        [(0, 1), (1, 50)].into_iter().for_each(|(seq, epoch)| _ = live_docs.kill(&[seq], Epoch(epoch), |_| ()));
        live_docs.doubts.get_mut().recent[flipped].tamper().1[0] ^= 32;
        assert!(crate::Damage::catch(|| live_docs.kill(&[], Epoch(100), |_| ())).is_err());
    }
}

#[test]
fn every_epoch_that_is_served_finds_the_rows_that_died_after_it_doubtful() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (live_docs, mut deaths) = (live_docs_of(0, &Vec::from_iter(0..3000)), vec![u64::MAX; 3000]);
    let seqs = Vec::from_iter(0..3000);
    for epoch in 100..600 {
        let killed = rng.u64(..3000);
        live_docs.kill(&[killed], Epoch(epoch), |_| ());
        deaths[killed as usize] = deaths[killed as usize].min(epoch);
        let (read, mut alive) = (epoch - DOUBTFUL_EPOCHS, Vec::new());
        let doubtful = live_docs.look_up(&seqs, Epoch(read), |_, is_alive| is_alive, &mut alive).unwrap();
        doubtful.iter().for_each(|&(place, _)| alive[place] = deaths[place] > read);
        assert!(alive.into_iter().eq(deaths.iter().map(|&death| death > read)));
        let recent = epoch - DOUBTFUL_EPOCHS - EPOCHS_AT_ONCE..u64::MAX;
        assert!(
            doubtful.iter().all(|(place, _)| deaths[place / 32 * 32..].iter().take(32).any(|it| recent.contains(it)))
        );
    }
}

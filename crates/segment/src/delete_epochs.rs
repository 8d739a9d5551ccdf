//! The epochs at which rows died, for as long as some reader may be at an earlier one.
//!
//! A table of hundreds of millions of rows has a few million such deletes, so an epoch for every row would be nearly all
//! waste. They are listed for each run of rows instead, and forgotten once every [`Hold`] has passed them.

use crate::damage::{evened, unevened};
use crate::{RowId, codec::prefetch};
use epochal_model::Epoch;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

const RUN_ROWS: u32 = 512;
/// Of a bitmap of one run.
pub const RUN_WORDS: usize = (RUN_ROWS / u64::BITS) as usize;

/// While a clone of it lives, its part can be read at this epoch and all later ones.
#[derive(Clone)]
pub struct Hold {
    _from: Arc<Epoch>,
}

#[derive(Default)]
pub struct DeleteEpochs {
    runs: Vec<Run>,
    holds: Mutex<Vec<Weak<Epoch>>>,
}

#[derive(Default)]
struct Run {
    /// The epoch of its last delete. Nearly every reader is past that, and so needs neither the list nor its lock. It has a
    /// bit of parity, as a [`Delete`] has.
    latest: AtomicU64,
    /// Oldest first.
    deletes: Mutex<Vec<Delete>>,
}

/// A bit of parity, above an epoch, above a row's place in its run.
#[derive(Clone, Copy)]
struct Delete(u64);

impl Delete {
    const PARITY_BIT: u32 = 63;

    fn new(row: RowId, epoch: Epoch) -> Delete {
        assert!(epoch.0 < 1 << 54, "there are fewer than 2^54 epochs");
        Delete(evened(epoch.0 * u64::from(RUN_ROWS) + u64::from(row % RUN_ROWS), Self::PARITY_BIT))
    }

    fn verified(self) -> u64 {
        unevened(self.0, Self::PARITY_BIT, "the epoch of a delete")
    }

    fn is_of(self, row: RowId) -> bool {
        self.verified() % u64::from(RUN_ROWS) == u64::from(row % RUN_ROWS)
    }

    fn epoch(self) -> Epoch {
        Epoch(self.verified() / u64::from(RUN_ROWS))
    }
}

impl Run {
    #[inline]
    fn latest(&self) -> Epoch {
        Epoch(unevened(self.latest.load(Relaxed), Delete::PARITY_BIT, "the epoch of a delete"))
    }
}

impl DeleteEpochs {
    pub fn grow(&mut self, rows: u32) {
        self.runs.resize_with(rows.div_ceil(RUN_ROWS) as usize, Run::default);
    }

    /// That leaves out the deletes themselves.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.runs[..])
    }

    /// For a row that had not died before.
    #[inline]
    pub fn insert(&self, row: RowId, epoch: Epoch) {
        let run = self.run(row);
        let mut deletes = run.deletes.lock();
        // Only those that a merge hands over come out of order.
        let latest = run.latest();
        let place = if latest <= epoch { deletes.len() } else { deletes.partition_point(|it| it.epoch() <= epoch) };
        deletes.insert(place, Delete::new(row, epoch));
        run.latest.store(evened(latest.max(epoch).0, Delete::PARITY_BIT), Relaxed);
    }

    /// When a dead row died. If that is forgotten, it is as good as the beginning of time.
    pub fn get(&self, row: RowId) -> Epoch {
        self.run(row).deletes.lock().iter().rfind(|delete| delete.is_of(row)).map_or(Epoch(0), |delete| delete.epoch())
    }

    /// The same for many rows that ascend, all of which are dead by now. It walks each run's list once.
    pub fn getter(&self) -> impl FnMut(RowId) -> Epoch {
        let (mut run, mut epochs) = (None, [Epoch(0); RUN_ROWS as usize]);
        move |row| {
            if run.replace(row / RUN_ROWS) != Some(row / RUN_ROWS) {
                epochs.fill(Epoch(0));
                for delete in self.run(row).deletes.lock().iter() {
                    epochs[(delete.0 % u64::from(RUN_ROWS)) as usize] = delete.epoch();
                }
            }
            epochs[(row % RUN_ROWS) as usize]
        }
    }

    /// Whether a dead row had died by an epoch.
    #[inline]
    pub fn is_by(&self, row: RowId, epoch: Epoch) -> bool {
        let run = self.run(row);
        let is_later = |delete: &&Delete| delete.epoch() > epoch;
        run.latest() <= epoch || !run.deletes.lock().iter().rev().take_while(is_later).any(|it| it.is_of(row))
    }

    /// A bit for each row of this one's run that died after an epoch. To ask row by row would walk the list each time.
    pub fn run_after(&self, row: RowId, epoch: Epoch) -> [u64; RUN_WORDS] {
        let mut later = [0; RUN_WORDS];
        for delete in self.run(row).deletes.lock().iter().filter(|delete| delete.epoch() > epoch) {
            let place = delete.0 % u64::from(RUN_ROWS);
            later[place as usize / 64] |= 1 << (place % 64);
        }
        later
    }

    #[inline]
    pub fn prefetch(&self, row: RowId) {
        prefetch(&self.runs, (row / RUN_ROWS) as usize);
    }

    /// Starts the second cache miss of an insert. Otherwise its unlocking would wait for that.
    #[inline]
    pub fn prefetch_end(&self, row: RowId) {
        self.run(row).deletes.try_lock().inspect(|deletes| prefetch(deletes, deletes.len()));
    }

    /// Starts the second cache miss of [`is_by`](Self::is_by), for those of some rows that will have one. In a memtable, most do.
    #[inline]
    pub fn prefetch_later(&self, rows: impl Iterator<Item = RowId>, epoch: Epoch) {
        let mut last = None;
        for run in rows.filter(|row| last.replace(row / RUN_ROWS) != Some(row / RUN_ROWS)).map(|row| self.run(row)) {
            if let Some(deletes) = (run.latest() > epoch).then(|| run.deletes.try_lock()).flatten() {
                prefetch(&deletes, deletes.len().saturating_sub(1));
            }
        }
    }

    /// For a walk through the runs that has come to this row's.
    #[inline]
    pub fn prefetch_ahead(&self, row: RowId) {
        const AHEAD: usize = 8;
        let later = self.runs.get((row / RUN_ROWS) as usize + AHEAD);
        later.and_then(|run| run.deletes.try_lock()).inspect(|deletes| prefetch(deletes, 0));
    }

    /// Nothing after this epoch may have been forgotten yet.
    pub fn hold(&self, from: Epoch) -> Hold {
        let from = Arc::new(from);
        self.holds.lock().push(Arc::downgrade(&from));
        Hold { _from: from }
    }

    /// Forgets the deletes that all readers see.
    pub fn forget(&self) {
        let Some(oldest) = self.oldest_hold() else { return };
        for (run, first) in self.runs.iter().zip((0..).step_by(RUN_ROWS as usize)) {
            self.prefetch_ahead(first);
            let mut deletes = run.deletes.lock();
            deletes.retain(|delete| delete.epoch() > oldest);
            if deletes.len() * 4 < deletes.capacity() {
                deletes.shrink_to_fit();
            }
        }
    }

    /// For tests of damage.
    pub fn flip(&self, row: RowId) {
        self.run(row).deletes.lock()[0].0 ^= 1 << 20;
    }

    /// For tests of damage.
    pub fn flip_latest(&self, row: RowId) {
        self.run(row).latest.fetch_xor(2, Relaxed);
    }

    fn oldest_hold(&self) -> Option<Epoch> {
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.iter().filter_map(|hold| Some(*hold.upgrade()?)).min()
    }

    #[inline]
    fn run(&self, row: RowId) -> &Run {
        &self.runs[(row / RUN_ROWS) as usize]
    }
}

#[test]
fn an_epoch_is_kept_until_no_hold_is_before_it() {
    const FAR: u64 = 1 << 32;
    let mut epochs = DeleteEpochs::default();
    epochs.grow(1000);
    epochs.insert(600, Epoch(FAR + 5));
    epochs.insert(601, Epoch(FAR));
    let old = epochs.hold(Epoch(FAR - 1));
    let _new = epochs.hold(Epoch(FAR));
    epochs.forget();
    assert!(!epochs.is_by(601, Epoch(FAR - 1)) && epochs.is_by(601, Epoch(FAR)));

    drop(old);
    epochs.forget();
    assert_eq!([600, 601].map(|row| epochs.get(row)), [Epoch(FAR + 5), Epoch(0)]);
    assert_eq!([88, 600, 601].map(epochs.getter()), [Epoch(0), Epoch(FAR + 5), Epoch(0)]);
    assert!(epochs.is_by(601, Epoch(FAR)) && !epochs.is_by(600, Epoch(FAR + 4)));
}

#[test]
fn a_delete_is_later_than_a_pin_however_many_epochs_lie_between() {
    let mut epochs = DeleteEpochs::default();
    epochs.grow(64);
    let _pin = epochs.hold(Epoch(7));
    (30..54).for_each(|bits| epochs.insert(bits, Epoch(1 << bits)));
    epochs.forget();
    assert!((30..54).all(|row| !epochs.is_by(row, Epoch(7))));
    assert_eq!(epochs.run_after(0, Epoch(7))[0].count_ones(), 24);
}

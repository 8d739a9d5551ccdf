//! What pins keep.
//!
//! Until its generation is flushed, a pinned epoch is read like any other. The flush then leaves a [`PinnedSnapshot`], which all
//! pins of that generation share: the tables as they were before, with the new segments in place of the memtables.
//! So a pin forces no flush, and adds nothing to the parts that fresh snapshots have.
//!
//! A segment knows nothing of epochs, and a pinned snapshot makes up for that in three ways. Its segments' deletes are saved with
//! their epochs. Rows that came after the pin are dead, and lists end before them. And counts are taken back by [`Rewinds`].

use crate::checkpoint::{Checkpoint, Settled};
use crate::runs::Listing;
use crate::store::Table;
use crate::{Key, RowId};
use bytes::Bytes;
use epochal_model::{Epoch, IndexId, Seq};
use epochal_segment::delete_epochs::Hold;
use epochal_segment::deletes::RowSet;
use epochal_segment::{Rewinds, Segment, SortedRun};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Every table, at the pinned epochs of one generation.
pub struct PinnedSnapshot {
    /// The generation's last epoch.
    pub epoch: Epoch,
    /// Ascending. Some may have ended.
    pub pins: Vec<Epoch>,
    /// The checkpoint before the generation. A table that has been dropped since is there without any segment.
    pub base: Arc<Checkpoint>,
    pub young: BTreeMap<IndexId, Vec<Arc<Young>>>,
}

/// A segment that was flushed from a generation with pins. It has every row that one of them can see.
pub struct Young {
    pub segment: Arc<Segment>,
    /// Its own.
    pub run: Arc<SortedRun>,
    /// For each pin, how many of the rows had been born.
    pub born: Vec<RowId>,
    pub rewinds: Rewinds,
    hold: Hold,
}

impl Young {
    pub fn new(
        segment: Arc<Segment>,
        run: Arc<SortedRun>,
        born: Vec<RowId>,
        rewinds: Rewinds,
        pins: &[Epoch],
    ) -> Young {
        Young { hold: segment.deletes.epochs.hold(pins[0]), segment, run, born, rewinds }
    }
}

/// Takes a pinned table back from the end of its generation to the pin.
#[derive(Clone, Default)]
pub struct Rewind {
    young: Vec<Arc<Young>>,
    pin: usize,
    /// The seq of the first row that came after the pin, if one did.
    pub unborn: Option<Seq>,
}

impl Rewind {
    /// What to add to the sum of the segments' counts.
    #[inline]
    pub fn of(&self, key: Key<'_>) -> i64 {
        self.young.iter().map(|young| young.rewinds.at(key, self.pin)).fold(0, i64::wrapping_add)
    }
}

impl PinnedSnapshot {
    /// The same without these tables, if it has any of them. Their files can then go.
    pub fn without(&self, dropped: &[IndexId]) -> Option<PinnedSnapshot> {
        let has = |index: &&IndexId| self.base.tables.contains_key(index) || self.young.contains_key(index);
        let mut dropped = dropped.iter().filter(has).peekable();
        dropped.peek()?;
        let (mut base, mut young) = (Checkpoint::clone(&self.base), self.young.clone());
        for index in dropped {
            base.tables.insert(*index, Vec::new());
            young.remove(index);
        }
        Some(PinnedSnapshot { epoch: self.epoch, pins: self.pins.clone(), base: Arc::new(base), young })
    }

    /// An index at one of the pins, unless it has been dropped. A read that is under way must not take it for empty then.
    pub fn table(&self, index: IndexId, epoch: Epoch) -> Option<Arc<Table>> {
        let pin = self.pins.binary_search(&epoch).ok()?;
        let young = self.young.get(&index).cloned().unwrap_or_default();
        let mut segments = match self.base.tables.get(&index) {
            Some(segments) if segments.is_empty() => return None,
            segments => segments.cloned().unwrap_or_default(),
        };
        segments.extend(young.iter().map(|young| Settled {
            segment: young.segment.clone(),
            dead: Arc::new(RowSet::of_range(young.born[pin]..young.segment.rows.len())),
            // Nothing is merged or saved from here.
            later_deaths: None,
            dead_share: 0.0,
            overrun: Arc::default(),
            lists: Listing::new(young.run.clone(), &young.segment),
            sweep: None,
            _hold: young.hold.clone(),
        }));
        let unborn = young.iter().find(|young| young.born[pin] < young.segment.rows.len());
        let unborn = unborn.map(|young| young.segment.rows.seq(young.born[pin]));
        Some(Arc::new(Table { rewind: Rewind { young, pin, unborn }, ..Table::new(segments, Vec::new()) }))
    }

    /// Whether any of its pins is among these.
    pub fn is_pinned(&self, open: &BTreeSet<Epoch>) -> bool {
        self.pins.iter().any(|pin| open.contains(pin))
    }

    /// Each segment, with the deletes that were settled before the generation, if it is not young.
    pub fn segments(&self) -> impl Iterator<Item = (&Arc<Segment>, Option<&RowSet>)> {
        let old = self.base.tables.values().flatten().map(|settled| (&settled.segment, Some(&*settled.dead)));
        old.chain(self.young.values().flatten().map(|young| (&young.segment, None)))
    }

    /// The names and contents of its files, but for its record.
    pub fn files(&self) -> impl Iterator<Item = (String, Bytes)> {
        let young = self.young.values().flatten().flat_map(|young| {
            let rewinds = (Rewinds::file_name(young.segment.id), young.rewinds.file().clone());
            young.run.files().chain([young.segment.file(), rewinds])
        });
        self.base.files().chain(young)
    }
}

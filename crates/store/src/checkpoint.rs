//! Checkpoints, and the files that record them.
//!
//! | File | Contents |
//! | --- | --- |
//! | `manifest` | a [`Manifest`]: the last checkpoint, and the pins that it has reached |
//! | `pin-E` | a [`PinnedRecord`], for the pins of the generation that ended with epoch E |
//! | `N.rows`, `N.terms` | segment N, which the checkpoint and any number of pinned snapshots may share |
//! | `N.rewinds` | segment N's counts at those pins |
//!
//! The first two are written by `Dir::save`, with its version and checksum. Replacing the manifest is the only step
//! that changes what the store would open as. All that it names is durable before, and nothing is removed until after.
//! A pin's record is replaced only to take out tables that nobody reads any more, so it suits the old manifest as well.

use crate::RowId;
use crate::pinned::{PinnedSnapshot, Young};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_model::{Epoch, Era, IndexId, LogTime, Seq};
use epochal_platform::{Dir, is_damage};
use epochal_segment::codec::damaged;
use epochal_segment::damage::Damage;
use epochal_segment::delete_epochs::Hold;
use epochal_segment::deletes::RowSet;
use epochal_segment::{Rewinds, Segment, Soundness};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{io, sync::Arc};

const MANIFEST: &str = "manifest";

/// Every table at one epoch.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub time: LogTime,
    pub era: Era,
    pub tables: BTreeMap<IndexId, Vec<Settled>>,
}

/// A segment, with the rows that were dead at a checkpoint.
#[derive(Clone)]
pub struct Settled {
    pub segment: Arc<Segment>,
    pub dead: Arc<RowSet>,
    /// Their share of its bytes.
    pub dead_share: f64,
    /// If a merge of it was given up for want of room, how many times its estimate that had come to.
    pub overrun: Arc<Mutex<Option<f64>>>,
    pub _hold: Hold,
}

impl Settled {
    /// A segment at its first checkpoint, or at one that has been read from the disk.
    pub fn new(segment: Arc<Segment>, dead: Arc<RowSet>, epoch: Epoch) -> Settled {
        dead.seal();
        segment.settle(&dead, &RowSet::default(), epoch);
        let (dead_share, overrun) = (segment.share_of(&dead), Arc::default());
        Settled { _hold: segment.deletes.epochs.hold(epoch), segment, dead, dead_share, overrun }
    }

    /// Moves on to a later checkpoint.
    pub fn advance(&mut self, dead: RowSet, epoch: Epoch) {
        dead.seal();
        self.segment.settle(&dead, &self.dead, epoch);
        if dead.len() != self.dead.len() {
            self.dead_share = self.segment.share_of(&dead);
        }
        self.dead = Arc::new(dead);
        self._hold = self.segment.deletes.epochs.hold(epoch);
        self.segment.deletes.epochs.forget();
    }
}

/// By their last epochs. A pin's is the first that does not end before it.
pub type PinnedSnapshots = BTreeMap<Epoch, Arc<PinnedSnapshot>>;

#[derive(Serialize, Deserialize)]
struct Manifest {
    checkpoint: Record,
    pins: BTreeSet<Epoch>,
    pinned_snapshots: Vec<Epoch>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    epoch: Epoch,
    time: LogTime,
    tables: BTreeMap<IndexId, Vec<(SegmentName, Arc<RowSet>)>>,
    era: Since<10, Era>,
}

#[derive(Serialize, Deserialize)]
struct SegmentName {
    id: u64,
    /// These tell the right files from others that are just as intact.
    checksums: [u64; 2],
}

#[derive(Serialize, Deserialize)]
struct PinnedRecord {
    epoch: Epoch,
    pins: Vec<Epoch>,
    base: Record,
    young: BTreeMap<IndexId, Vec<YoungRecord>>,
    /// For each of [`PinnedSnapshot::segments`], the generation's deletes up to its last pin. Each is the row's distance from
    /// the one before, and the place of the first pin that does not see it.
    deletes: Vec<Vec<(u32, u32)>>,
}

#[derive(Serialize, Deserialize)]
struct YoungRecord {
    segment: SegmentName,
    born: Vec<RowId>,
    rewinds_checksum: u64,
}

/// A copy of a store at its last checkpoint, pins included. Its bytes stay readable for as long as it is held.
#[derive(Clone, Default)]
pub struct Export {
    epoch: Epoch,
    files: Arc<[(String, Bytes)]>,
    space: Space,
}

/// What a store's files take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// The bytes of the checkpoint.
    pub current_bytes: u64,
    /// The bytes that are kept only for pins.
    pub pinned_bytes: u64,
}

impl Export {
    /// The epoch of the checkpoint.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Names and contents. Written to an empty directory, they make a store. The last one commits it, so it must
    /// appear whole, and only once the others are durable. At epoch 0 there are none.
    pub fn files(&self) -> &[(String, Bytes)] {
        &self.files
    }

    /// What the files take.
    pub fn space(&self) -> Space {
        self.space
    }

    /// Has the next [`save`] write that record again.
    pub(crate) fn without_record_of(&self, pinned: &PinnedSnapshot) -> Export {
        let name = pinned_name(pinned.epoch);
        Export { files: self.files.iter().filter(|(own, _)| *own != name).cloned().collect(), ..*self }
    }

    /// Removes the files of this export that its successor does not have.
    pub(crate) fn retire(&self, dir: &Dir, successor: &Export) -> io::Result<()> {
        successor.remove_others(dir, self.files.iter().map(|(name, _)| name))
    }

    fn new(
        dir: &Dir,
        checkpoint: &Checkpoint,
        pinned_snapshots: &PinnedSnapshots,
        before: &Export,
    ) -> io::Result<Export> {
        let bytes = |files: &BTreeMap<String, Bytes>| files.values().map(|bytes| bytes.len() as u64).sum::<u64>();
        let mut files: BTreeMap<_, _> =
            checkpoint.tables.values().flatten().flat_map(|it| it.segment.files()).collect();
        let current_bytes = bytes(&files);
        for pinned in pinned_snapshots.values() {
            files.extend(pinned.segments().flat_map(|(segment, _)| segment.files()).chain(pinned.rewinds_files()));
            let name = pinned_name(pinned.epoch);
            let record = before.file(&name).map_or_else(|| dir.map(&name), Ok)?;
            files.insert(name, record);
        }
        let pinned_bytes = bytes(&files) - current_bytes;
        let manifest = dir.map(MANIFEST)?;
        let space = Space { current_bytes: current_bytes + manifest.len() as u64, pinned_bytes };
        let files = files.into_iter().chain([(MANIFEST.to_owned(), manifest)]).collect();
        Ok(Export { epoch: checkpoint.epoch, files, space })
    }

    fn file(&self, name: &str) -> Option<Bytes> {
        self.files.iter().find(|(own, _)| own == name).map(|(_, bytes)| bytes.clone())
    }

    fn remove_others<'a>(&self, dir: &Dir, names: impl Iterator<Item = &'a String>) -> io::Result<()> {
        let own: BTreeSet<&String> = self.files.iter().map(|(name, _)| name).collect();
        names.filter(|name| !own.contains(name)).try_for_each(|name| dir.remove(name))
    }
}

/// Makes a checkpoint and some pins what the store opens as, in place of `before`. Their segments have been synced.
pub fn save(
    dir: &Dir,
    checkpoint: &Checkpoint,
    (pins, pinned_snapshots): (BTreeSet<Epoch>, &PinnedSnapshots),
    before: &Export,
) -> io::Result<Export> {
    dir.sync()?;
    for pinned in pinned_snapshots.values().filter(|pinned| before.file(&pinned_name(pinned.epoch)).is_none()) {
        dir.save(&pinned_name(pinned.epoch), &PinnedRecord::of(pinned))?;
    }
    dir.save(
        MANIFEST,
        &Manifest {
            checkpoint: Record::of(checkpoint),
            pins,
            pinned_snapshots: pinned_snapshots.keys().copied().collect(),
        },
    )?;
    Export::new(dir, checkpoint, pinned_snapshots, before)
}

#[derive(Default)]
pub struct Loaded {
    pub checkpoint: Arc<Checkpoint>,
    pub pins: BTreeSet<Epoch>,
    pub pinned_snapshots: PinnedSnapshots,
    pub export: Export,
    pub next_segment: u64,
}

/// Opens all that the manifest names, and removes everything else.
pub fn load(dir: &Dir) -> io::Result<Loaded> {
    // An earlier process may have died before its last manifest was durable, and we are about to rely on it.
    dir.sync()?;
    let mut loaded = Loaded::default();
    if let Some(manifest) = dir.load::<Manifest>(MANIFEST)? {
        let mut opener = Opener { dir, opened: BTreeMap::new() };
        loaded.checkpoint = opener.checkpoint(manifest.checkpoint)?;
        loaded.pins = manifest.pins;
        for epoch in manifest.pinned_snapshots {
            let name = pinned_name(epoch);
            let record = dir.load::<PinnedRecord>(&name)?.filter(|record| record.epoch == epoch);
            let record = record.ok_or_else(|| damaged(format!("{name} is missing, or of another epoch")))?;
            loaded.pinned_snapshots.insert(epoch, opener.pinned_snapshot(record)?);
        }
        loaded.export = Export::new(dir, &loaded.checkpoint, &loaded.pinned_snapshots, &Export::default())?;
        loaded.next_segment = opener.opened.last_key_value().map_or(0, |(id, _)| id + 1);
    }
    loaded.export.remove_others(dir, dir.list()?.iter())?;
    Ok(loaded)
}

/// Whether a directory has files of a store, but not the manifest. Opening it would remove them. Blocks.
pub fn lacks_manifest(dir: &Dir) -> io::Result<bool> {
    let names = dir.list()?;
    Ok(!names.is_empty() && !names.iter().any(|name| name == MANIFEST))
}

/// The epoch of the checkpoint in a store's directory, if there is one. It changes nothing.
pub fn checkpoint_in(dir: &Dir) -> io::Result<Option<Epoch>> {
    Ok(dir.load::<Manifest>(MANIFEST)?.map(|manifest| manifest.checkpoint.epoch))
}

/// What is wrong with a checkpoint that has been salvaged.
#[derive(Default)]
pub struct Flaws {
    /// The first thing that was found.
    pub cause: Option<String>,
    /// Where segments are left out: each index lacks the rows from that seq up to its next part.
    pub gaps: Vec<(IndexId, Seq)>,
}

/// Opens those of the checkpoint's segments that are sound enough, if there is a manifest. It changes nothing.
pub fn salvage(dir: &Dir, soundness: Soundness) -> io::Result<Option<(Checkpoint, Flaws)>> {
    let Some(manifest) = dir.load::<Manifest>(MANIFEST)? else { return Ok(None) };
    let Record { epoch, time, tables, era: Since(era) } = manifest.checkpoint;
    let mut checkpoint = Checkpoint { epoch, time, era, tables: BTreeMap::new() };
    let mut flaws = Flaws::default();
    for (index, records) in tables {
        let table = checkpoint.tables.entry(index).or_default();
        for (name, dead) in records {
            let settle = |open: &dyn Fn() -> io::Result<Arc<Segment>>| {
                Damage::catch(|| io::Result::Ok(Settled::new(open()?, dead.clone(), epoch)))?
            };
            let opened = settle(&|| name.open(dir, Soundness::Whole)).or_else(|error| {
                flaws.cause.get_or_insert_with(|| error.to_string());
                if soundness == Soundness::Whole {
                    return Err(error);
                }
                settle(&|| name.open(dir, soundness)).or_else(|_| settle(&|| name.open_rows_alone(dir)))
            });
            match opened {
                Ok(settled) => table.push(settled),
                Err(error) if is_damage(&error) => {
                    flaws.gaps.push((index, table.last().map_or(0, |last| last.segment.rows.seqs().end)));
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(Some((checkpoint, flaws)))
}

fn pinned_name(epoch: Epoch) -> String {
    format!("pin-{epoch}")
}

impl SegmentName {
    fn of(segment: &Segment) -> SegmentName {
        SegmentName { id: segment.id, checksums: segment.checksums() }
    }

    /// This comes first, because a file's footer is believed, and opening the segment already follows it.
    fn check(&self, dir: &Dir) -> io::Result<()> {
        self.check_files(dir, &self.checksums)
    }

    fn check_files(&self, dir: &Dir, checksums: &[u64]) -> io::Result<()> {
        let is_right = Segment::is_saved_with(dir, self.id, checksums)?;
        if is_right { Ok(()) } else { Err(damaged(format!("segment {} is not the one that was saved", self.id))) }
    }

    fn open(&self, dir: &Dir, soundness: Soundness) -> io::Result<Arc<Segment>> {
        self.check(dir)?;
        Segment::open(dir, self.id, soundness).map(Arc::new)
    }

    fn open_rows_alone(&self, dir: &Dir) -> io::Result<Arc<Segment>> {
        self.check_files(dir, &self.checksums[..1])?;
        Segment::open_rows_alone(dir, self.id).map(Arc::new)
    }
}

impl Record {
    fn of(checkpoint: &Checkpoint) -> Record {
        let record = |Settled { segment, dead, .. }: &Settled| (SegmentName::of(segment), dead.clone());
        let tables = checkpoint.tables.iter().map(|(&index, segments)| (index, segments.iter().map(record).collect()));
        Record { epoch: checkpoint.epoch, time: checkpoint.time, tables: tables.collect(), era: Since(checkpoint.era) }
    }
}

impl PinnedRecord {
    fn of(pinned: &PinnedSnapshot) -> PinnedRecord {
        let record = |young: &Arc<Young>| YoungRecord {
            segment: SegmentName::of(&young.segment),
            born: young.born.clone(),
            rewinds_checksum: young.rewinds.checksum(),
        };
        let deletes = pinned.segments().map(|(segment, settled)| {
            let mut deletes = Vec::new();
            let mut last = 0;
            for row in segment.deletes.unsettled(settled.unwrap_or(&RowSet::default())) {
                let pin = pinned.pins.partition_point(|&pin| !segment.deletes.is_dead(row, pin));
                if pin < pinned.pins.len() {
                    deletes.push((row - std::mem::replace(&mut last, row), pin as u32));
                }
            }
            deletes
        });
        PinnedRecord {
            epoch: pinned.epoch,
            pins: pinned.pins.clone(),
            base: Record::of(&pinned.base),
            young: pinned.young.iter().map(|(&index, young)| (index, young.iter().map(record).collect())).collect(),
            deletes: deletes.collect(),
        }
    }
}

/// Opens each segment once, however many records name it.
struct Opener<'a> {
    dir: &'a Dir,
    opened: BTreeMap<u64, Arc<Segment>>,
}

impl Opener<'_> {
    fn segment(&mut self, name: SegmentName) -> io::Result<Arc<Segment>> {
        match self.opened.entry(name.id) {
            Entry::Occupied(entry) => name.check(self.dir).map(|()| entry.get().clone()),
            Entry::Vacant(entry) => Ok(entry.insert(name.open(self.dir, Soundness::Whole)?).clone()),
        }
    }

    fn checkpoint(&mut self, Record { epoch, time, tables, era: Since(era) }: Record) -> io::Result<Arc<Checkpoint>> {
        let mut checkpoint = Checkpoint { epoch, time, era, tables: BTreeMap::new() };
        for (index, records) in tables {
            let table = checkpoint.tables.entry(index).or_default();
            for (name, dead) in records {
                table.push(Settled::new(self.segment(name)?, dead, epoch));
            }
        }
        Ok(Arc::new(checkpoint))
    }

    fn pinned_snapshot(
        &mut self,
        PinnedRecord { epoch, pins, base, young, deletes }: PinnedRecord,
    ) -> io::Result<Arc<PinnedSnapshot>> {
        let mut pinned = PinnedSnapshot { epoch, pins, base: self.checkpoint(base)?, young: BTreeMap::new() };
        for (index, records) in young {
            for YoungRecord { segment, born, rewinds_checksum } in records {
                let segment = self.segment(segment)?;
                let rewinds = Rewinds::open(self.dir, segment.id)?;
                if rewinds.checksum() != rewinds_checksum {
                    return Err(damaged(format!("segment {}'s rewinds are not those that were saved", segment.id)));
                }
                // This keeps the pins from its live docs, which take no row for unborn.
                segment.settle(&RowSet::default(), &RowSet::default(), epoch);
                pinned.young.entry(index).or_default().push(Arc::new(Young::new(segment, born, rewinds, &pinned.pins)));
            }
        }
        for ((segment, _), deletes) in pinned.segments().zip(deletes) {
            let mut row = 0;
            for (distance, pin) in deletes {
                row += distance;
                segment.inherit_delete(row, pinned.pins[pin as usize]);
            }
        }
        Ok(Arc::new(pinned))
    }
}

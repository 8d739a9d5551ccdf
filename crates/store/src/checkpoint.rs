//! Checkpoints, and the files that record them.
//!
//! | File | Contents |
//! | --- | --- |
//! | `manifest` | a [`Manifest`]: the last checkpoint, and the epochs of the pinned ones |
//! | `pin-E` | a [`Record`] of the checkpoint at epoch E |
//! | `N.rows`, `N.terms` | segment N, which any number of checkpoints may share |
//!
//! The first two are written by `Dir::save`, with its version and checksum. Replacing the manifest is the only step
//! that changes what the store would open as. All that it names is durable before, and nothing is removed until after.

use crate::codec::damaged;
use crate::deaths::RowSet;
use crate::segment::Segment;
use bytes::Bytes;
use epochal_model::{Epoch, IndexId, LogTime};
use epochal_platform::Dir;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{io, sync::Arc};

const MANIFEST: &str = "manifest";

/// Every table at one epoch.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub time: LogTime,
    pub tables: BTreeMap<IndexId, Vec<Settled>>,
}

/// A segment, with the rows that were dead at a checkpoint.
#[derive(Clone)]
pub struct Settled {
    pub segment: Arc<Segment>,
    pub dead: Arc<RowSet>,
}

pub type Pins = BTreeMap<Epoch, Arc<Checkpoint>>;

#[derive(Serialize, Deserialize)]
struct Manifest {
    checkpoint: Record,
    pins: Vec<Epoch>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    epoch: Epoch,
    time: LogTime,
    tables: BTreeMap<IndexId, Vec<SegmentRecord>>,
}

#[derive(Serialize, Deserialize)]
struct SegmentRecord {
    id: u64,
    /// These tell the right files from others that are just as intact.
    checksums: [u64; 2],
    dead: Arc<RowSet>,
}

/// A copy of a store at its last checkpoint, pins included. Its bytes stay readable for as long as it is held.
#[derive(Clone, Default)]
pub struct Export {
    epoch: Epoch,
    files: Arc<[(String, Bytes)]>,
    pins: Vec<Epoch>,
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

    /// Whether these are the pins that it has.
    pub(crate) fn has_pins(&self, pins: &Pins) -> bool {
        self.pins.iter().eq(pins.keys())
    }

    /// Removes the files of this export that its successor does not have.
    pub(crate) fn retire(&self, dir: &Dir, successor: &Export) -> io::Result<()> {
        successor.remove_others(dir, self.files.iter().map(|(name, _)| name))
    }

    fn new(dir: &Dir, checkpoint: &Checkpoint, pins: &Pins) -> io::Result<Export> {
        let checkpoints = pins.values().map(Arc::as_ref).chain([checkpoint]);
        let segments = checkpoints.flat_map(|checkpoint| checkpoint.tables.values().flatten());
        let segments: BTreeMap<_, _> = segments.map(|settled| (settled.segment.id, &settled.segment)).collect();
        let mut files: Vec<_> = segments.values().flat_map(|segment| segment.files()).collect();
        for name in pins.keys().map(pin_name).chain([MANIFEST.to_owned()]) {
            let bytes = dir.map(&name)?;
            files.push((name, bytes));
        }
        Ok(Export { epoch: checkpoint.epoch, files: files.into(), pins: pins.keys().copied().collect() })
    }

    fn remove_others<'a>(&self, dir: &Dir, names: impl Iterator<Item = &'a String>) -> io::Result<()> {
        let own: BTreeSet<&String> = self.files.iter().map(|(name, _)| name).collect();
        names.filter(|name| !own.contains(name)).try_for_each(|name| dir.remove(name))
    }
}

/// Makes a checkpoint and some pins what the store opens as, in place of `before`. Their segments have been synced.
pub fn save(dir: &Dir, checkpoint: &Checkpoint, pins: &Pins, before: &Export) -> io::Result<Export> {
    dir.sync()?;
    for (epoch, pin) in pins.iter().filter(|(epoch, _)| !before.pins.contains(epoch)) {
        dir.save(&pin_name(epoch), &Record::of(pin))?;
    }
    dir.save(MANIFEST, &Manifest { checkpoint: Record::of(checkpoint), pins: pins.keys().copied().collect() })?;
    Export::new(dir, checkpoint, pins)
}

#[derive(Default)]
pub struct Loaded {
    pub checkpoint: Arc<Checkpoint>,
    pub pins: Pins,
    pub export: Export,
    pub next_segment: u64,
}

/// Opens all that the manifest names, and removes everything else.
pub fn load(dir: &Dir) -> io::Result<Loaded> {
    // An earlier process may have died before its last manifest was durable, and we are about to rely on it.
    dir.sync()?;
    let mut loaded = Loaded::default();
    if let Some(manifest) = dir.load::<Manifest>(MANIFEST)? {
        let mut segments = BTreeMap::new();
        loaded.checkpoint = manifest.checkpoint.open(dir, &mut segments)?;
        for epoch in manifest.pins {
            let name = pin_name(&epoch);
            let record = dir.load::<Record>(&name)?.filter(|record| record.epoch == epoch);
            let record = record.ok_or_else(|| damaged(format!("{name} is missing, or of another epoch")))?;
            loaded.pins.insert(epoch, record.open(dir, &mut segments)?);
        }
        loaded.export = Export::new(dir, &loaded.checkpoint, &loaded.pins)?;
        loaded.next_segment = segments.last_key_value().map_or(0, |(id, _)| id + 1);
    }
    loaded.export.remove_others(dir, dir.list()?.iter())?;
    Ok(loaded)
}

fn pin_name(epoch: &Epoch) -> String {
    format!("pin-{epoch}")
}

impl Record {
    fn of(checkpoint: &Checkpoint) -> Record {
        let record = |Settled { segment, dead }: &Settled| SegmentRecord {
            id: segment.id,
            checksums: segment.checksums(),
            dead: dead.clone(),
        };
        let tables = checkpoint.tables.iter().map(|(&index, segments)| (index, segments.iter().map(record).collect()));
        Record { epoch: checkpoint.epoch, time: checkpoint.time, tables: tables.collect() }
    }

    fn open(self, dir: &Dir, opened: &mut BTreeMap<u64, Arc<Segment>>) -> io::Result<Arc<Checkpoint>> {
        let mut checkpoint = Checkpoint { epoch: self.epoch, time: self.time, tables: BTreeMap::new() };
        for (index, records) in self.tables {
            for SegmentRecord { id, checksums, dead } in records {
                let segment = match opened.entry(id) {
                    Entry::Occupied(entry) => entry.get().clone(),
                    Entry::Vacant(entry) => entry.insert(Arc::new(Segment::open(dir, id)?)).clone(),
                };
                if segment.checksums() != checksums {
                    return Err(damaged(format!("segment {id} is not the one that epoch {} had", self.epoch)));
                }
                segment.settle(&dead, self.epoch);
                checkpoint.tables.entry(index).or_default().push(Settled { segment, dead });
            }
        }
        Ok(Arc::new(checkpoint))
    }
}

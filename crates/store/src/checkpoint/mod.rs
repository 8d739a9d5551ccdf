//! Checkpoints, and the files that record them.
//!
//! | File | Contents |
//! | --- | --- |
//! | `manifest` | a [`Manifest`]: the last checkpoint, and the pins that it has reached |
//! | `pin-E` | a [`PinnedRecord`], for the pins of the generation that ended with epoch E |
//! | `N.rows` | segment N, which the checkpoint and any number of pinned snapshots may share |
//! | `N.terms` | a slab of lists: segment N's own, or one of a run's |
//! | `N.header` | what the slabs of a run of several segments have in common |
//! | `N.rewinds` | segment N's counts at those pins |
//! | `*.spare` | a partition's [second copies](spare) of what a salvage cannot do without |
//!
//! The first two are written by `Dir::save`, with its version and checksum. Replacing the manifest is the only step
//! that changes what the store would open as. All that it names is durable before, and nothing is removed until after.
//! A pin's record is replaced only to take out tables that nobody reads any more, so it suits the old manifest as well.

mod dead_file;
mod opener;
mod spare;

pub use spare::keep_spares;

use crate::pinned::PinnedSnapshot;
use crate::runs::{self, Listing};
use bytes::Bytes;
use dead_file::{DeadFile, DeadFileRecord, LaterDeaths};
use epochal_compat::Since;
use epochal_model::{Epoch, Era, IndexId, LogTime, Seq};
use epochal_platform::Dir;
use epochal_segment::codec::damaged;
use epochal_segment::delete_epochs::Hold;
use epochal_segment::deletes::RowSet;
use epochal_segment::{Segment, SortedRun, Soundness};
use opener::{Opener, PinnedRecord, Record};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

const MANIFEST: &str = "manifest";

/// Every table at one epoch.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub time: LogTime,
    pub era: Era,
    pub tables: BTreeMap<IndexId, Vec<Settled>>,
    /// Set if some of its dead rows are saved apart from the manifest. A pin's record has them all in any case.
    pub dead_file: Option<DeadFile>,
}

impl Checkpoint {
    /// Those of all tables, sweeps included.
    pub fn runs(&self) -> impl Iterator<Item = &SortedRun> {
        self.tables.values().flat_map(|table| runs::all_runs(table)).map(|(run, ..)| &**run)
    }

    /// The names and contents of the files of its segments and runs.
    pub fn files(&self) -> impl Iterator<Item = (String, Bytes)> {
        self.tables.values().flatten().map(|it| it.segment.file()).chain(self.runs().flat_map(SortedRun::files))
    }
}

/// A segment, with the rows that were dead at a checkpoint, and where its lists were.
#[derive(Clone)]
pub struct Settled {
    pub segment: Arc<Segment>,
    pub dead: Arc<RowSet>,
    /// Those that the checkpoint's [file](dead_file) lacks, if that has any of the segment.
    pub later_deaths: Option<LaterDeaths>,
    /// Their share of its bytes.
    pub dead_share: f64,
    /// If a merge of it was given up for want of room, how many times its estimate that had come to.
    pub overrun: Arc<Mutex<Option<f64>>>,
    pub lists: Listing,
    /// The run that has taken over the first of those, while it is being written.
    pub sweep: Option<Listing>,
    pub _hold: Hold,
}

impl Settled {
    /// A segment at its first checkpoint, or at one that has been read from the disk.
    pub fn new(segment: Arc<Segment>, run: Arc<SortedRun>, dead: Arc<RowSet>, epoch: Epoch) -> Settled {
        dead.seal();
        segment.settle(&dead, &RowSet::default(), epoch);
        let (dead_share, overrun) = (segment.share_of(&dead), Arc::default());
        let (lists, _hold) = (Listing::new(run, &segment), segment.deletes.epochs.hold(epoch));
        Settled { segment, dead, later_deaths: None, dead_share, overrun, lists, sweep: None, _hold }
    }

    /// Moves on to a later checkpoint.
    pub fn advance(&mut self, dead: RowSet, epoch: Epoch) {
        dead.seal();
        self.segment.settle(&dead, &self.dead, epoch);
        if dead.len() != self.dead.len() {
            self.dead_share = self.segment.share_of(&dead);
            self.later_deaths.iter_mut().for_each(|later| later.add(dead.difference(&self.dead)));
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
    /// The record then has no dead rows for the segments that this has.
    dead_file: Since<10, Option<DeadFileRecord>>,
}

impl Manifest {
    /// That of a directory, if it has one, with all dead rows in its record.
    fn load(dir: &Dir) -> io::Result<Option<Manifest>> {
        let Some(mut manifest) = dir.load::<Manifest>(MANIFEST)? else { return Ok(None) };
        if let Since(Some(dead_file)) = &manifest.dead_file {
            manifest.checkpoint.take_dead_rows(dead_file.read(dir, &dead_file.file.name())?);
        }
        Ok(Some(manifest))
    }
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
        let mut files: BTreeMap<_, _> = checkpoint.files().collect();
        if let Some(name) = checkpoint.dead_file.as_ref().map(DeadFile::name) {
            files.insert(name.clone(), before.file(&name).map_or_else(|| dir.map(&name), Ok)?);
        }
        let current_bytes = bytes(&files);
        for pinned in pinned_snapshots.values() {
            files.extend(pinned.files());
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
    let dead_file = DeadFileRecord::of(checkpoint);
    dir.save(
        MANIFEST,
        &Manifest {
            checkpoint: Record::of(checkpoint, dead_file.as_ref()),
            pins,
            pinned_snapshots: pinned_snapshots.keys().copied().collect(),
            dead_file: Since(dead_file),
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

/// Opens all that the manifest names, and removes everything else but the spares, if it is to have those.
pub fn load(dir: &Dir, has_spares: bool) -> io::Result<Loaded> {
    // An earlier process may have died before its last manifest was durable, and we are about to rely on it.
    dir.sync()?;
    let mut loaded = Loaded::default();
    if let Some(manifest) = Manifest::load(dir)? {
        let mut opener = Opener::new(dir);
        let dead_file = manifest.dead_file.0.map(|it| it.file);
        loaded.checkpoint = Arc::new(Checkpoint { dead_file, ..opener.checkpoint(manifest.checkpoint)? });
        loaded.pins = manifest.pins;
        for epoch in manifest.pinned_snapshots {
            let name = pinned_name(epoch);
            let record = dir.load::<PinnedRecord>(&name)?.filter(|record| record.epoch == epoch);
            let record = record.ok_or_else(|| damaged(format!("{name} is missing, or of another epoch")))?;
            loaded.pinned_snapshots.insert(epoch, opener.pinned_snapshot(record)?);
        }
        loaded.export = Export::new(dir, &loaded.checkpoint, &loaded.pinned_snapshots, &Export::default())?;
        loaded.next_segment = opener.next_id().max(dead_file.map_or(0, |it| it.id + 1));
        opener.headers().for_each(|header| header.live_postings.log_after(loaded.checkpoint.epoch));
        let runs = loaded.checkpoint.tables.values().flat_map(|table| runs::all_runs(table));
        runs.for_each(|(run, _, segments)| runs::weigh(run, segments));
    }
    let has_spares = has_spares && !loaded.export.files.is_empty();
    loaded.export.remove_others(dir, dir.list()?.iter().filter(|name| !(has_spares && spare::is_spare(name))))?;
    if has_spares {
        keep_spares(dir, loaded.checkpoint.dead_file, None)?;
    }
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

/// Opens those of the checkpoint's segments that are sound enough, if there is a manifest or its spare. It changes nothing.
pub fn salvage(dir: &Dir, soundness: Soundness) -> io::Result<Option<(Checkpoint, Flaws)>> {
    let Some((manifest, cause)) = Manifest::salvage(dir)? else { return Ok(None) };
    let mut opener = Opener::new(dir);
    let (checkpoint, mut flaws) = opener.salvage(manifest.checkpoint, soundness)?;
    flaws.cause = cause.or(flaws.cause);
    checkpoint.runs().for_each(|run| run.header.live_postings.log_after(checkpoint.epoch));
    Ok(Some((checkpoint, flaws)))
}

fn pinned_name(epoch: Epoch) -> String {
    format!("pin-{epoch}")
}

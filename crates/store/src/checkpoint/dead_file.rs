//! Keeps a large store's dead rows out of its manifest.
//!
//! They take a bit for every row, which is 50 MB in a group of 400 million, and each flush and each slab saves a manifest. So they are in
//! a file `N.dead`, and the manifest lists only the rows that have died since that was written, until those take an eighth as much.

use super::{Checkpoint, Settled};
use crate::RowId;
use crate::tuning::checkpoints::{MAX_SHARE_IN_MANIFEST, MIN_DEAD_FILE_BYTES};
use epochal_platform::Dir;
use epochal_segment::checked::Checked;
use epochal_segment::codec::damaged;
use epochal_segment::deletes::RowSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{io, sync::Arc};

/// What the file holds, by the numbers of the segments.
type Contents = BTreeMap<u64, Arc<RowSet>>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct DeadFile {
    pub id: u64,
    checksum: u64,
}

/// For a segment that is in the file, the rows that died at each later flush. Each is its distance from the one before.
#[derive(Clone, Default)]
pub struct LaterDeaths(Vec<Arc<Checked<Vec<RowId>>>>);

/// What a manifest says of the file.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct DeadFileRecord {
    pub file: DeadFile,
    /// For each segment whose dead rows are in it, how many it has in all, and its [`LaterDeaths`].
    segments: BTreeMap<u64, (u32, Vec<Vec<RowId>>)>,
}

impl DeadFile {
    pub fn name(&self) -> String {
        format!("{:08}.dead", self.id)
    }
}

fn checksum_of(dir: &Dir, name: &str) -> io::Result<u64> {
    Ok(dir.map(name)?.last_chunk().map_or(0, |&bytes| u64::from_le_bytes(bytes)))
}

impl LaterDeaths {
    /// Takes those of another flush, which ascend.
    pub fn add(&mut self, rows: impl Iterator<Item = RowId>) {
        let distances = rows.scan(0, |last, row| Some(row - std::mem::replace(last, row)));
        self.0.push(Checked::new(distances.collect()).into());
    }
}

impl Checkpoint {
    /// Writes a new file if one is due, or does without any. `new_id` gives a number that no file has, unless the cluster's version
    /// allows none.
    pub fn file_dead_rows(&mut self, dir: &Dir, new_id: Option<impl FnOnce() -> u64>) -> io::Result<()> {
        let all = || self.tables.values().flatten();
        let bytes: usize = all().map(|it| bytes_when_saved(&it.dead)).sum();
        let in_manifest = |it: &Settled| match it.later_deaths.as_ref().filter(|_| self.dead_file.is_some()) {
            Some(LaterDeaths(flushes)) => flushes.iter().map(|rows| 1 + 2 * rows.unchecked().len()).sum(),
            None => bytes_when_saved(&it.dead),
        };
        let Some(new_id) = new_id.filter(|_| bytes > dir.limit(MIN_DEAD_FILE_BYTES)) else {
            all().filter(|it| it.later_deaths.is_some()).for_each(|it| it.dead.verify());
            self.dead_file = None;
            self.tables.values_mut().flatten().for_each(|it| it.later_deaths = None);
            return Ok(());
        };
        if all().map(in_manifest).sum::<usize>() as f64 > MAX_SHARE_IN_MANIFEST * bytes as f64 {
            all().for_each(|it| it.dead.verify());
            let file = DeadFile { id: new_id(), checksum: 0 };
            dir.save(&file.name(), &Contents::from_iter(all().map(|it| (it.segment.id, it.dead.clone()))))?;
            self.dead_file = Some(DeadFile { checksum: checksum_of(dir, &file.name())?, ..file });
            self.tables.values_mut().flatten().for_each(|it| it.later_deaths = Some(LaterDeaths::default()));
        }
        Ok(())
    }
}

/// About. A word with no dead row takes one.
fn bytes_when_saved(dead: &RowSet) -> usize {
    dead.heap_bytes().min(dead.heap_bytes() / 9 + 5 * dead.len() as usize)
}

impl DeadFileRecord {
    pub fn of(checkpoint: &Checkpoint) -> Option<DeadFileRecord> {
        let of_segment = |it: &Settled| {
            let LaterDeaths(flushes) = it.later_deaths.as_ref()?;
            Some((it.segment.id, (it.dead.len(), flushes.iter().map(|rows| rows.get().clone()).collect())))
        };
        let file = checkpoint.dead_file?;
        Some(DeadFileRecord { file, segments: checkpoint.tables.values().flatten().filter_map(of_segment).collect() })
    }

    pub fn has(&self, segment: u64) -> bool {
        self.segments.contains_key(&segment)
    }

    /// The dead rows of each segment that it has, from the file of this name.
    pub fn read(&self, dir: &Dir, name: &str) -> io::Result<Contents> {
        let wrong = || damaged(format!("{name} is missing, or is not the file that was saved"));
        let mut filed = dir.load::<Contents>(name)?.ok_or_else(wrong)?;
        if checksum_of(dir, name)? != self.file.checksum {
            return Err(wrong());
        }
        let of_segment = |(&id, (len, flushes)): (&u64, &(u32, Vec<Vec<RowId>>))| {
            let mut dead = Arc::unwrap_or_clone(filed.remove(&id).ok_or_else(wrong)?);
            for distances in flushes {
                let mut row: RowId = 0;
                for &distance in distances {
                    row = row.checked_add(distance).ok_or_else(wrong)?;
                    dead.insert(row);
                }
            }
            if dead.len() == *len { Ok((id, Arc::new(dead))) } else { Err(wrong()) }
        };
        self.segments.iter().map(of_segment).collect()
    }
}

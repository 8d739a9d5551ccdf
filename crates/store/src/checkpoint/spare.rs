//! Second copies of the manifest and of its file of dead rows, which only a salvage reads.
//!
//! A replica that loses either is copied anew. Where no sound replica is left, those few bytes would cost all of a partition's documents.
//! The spares are no part of an export. Each commit writes them after its manifest, and before it removes any file.

use super::dead_file::DeadFile;
use super::{MANIFEST, Manifest};
use epochal_platform::{Dir, is_damage};
use std::io;

const SPARE_MANIFEST: &str = "manifest.spare";
const SPARE_DEAD_FILE: &str = "dead.spare";

pub fn is_spare(name: &str) -> bool {
    [SPARE_MANIFEST, SPARE_DEAD_FILE].contains(&name)
}

/// Brings the spares up to date with a manifest that names this file of dead rows. The last one named `former`, if that is known.
pub fn keep_spares(dir: &Dir, dead_file: Option<DeadFile>, former: Option<Option<DeadFile>>) -> io::Result<()> {
    match dead_file {
        _ if former == Some(dead_file) => {}
        Some(file) => copy(dir, &file.name(), SPARE_DEAD_FILE)?,
        None => remove(dir, SPARE_DEAD_FILE)?,
    }
    copy(dir, MANIFEST, SPARE_MANIFEST)
}

/// A full disk does without. An outdated spare must not stay, since the numbers of its segments may be given to others.
fn copy(dir: &Dir, name: &str, spare: &str) -> io::Result<()> {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    match dir.copy_saved(name, spare) {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge) => {
            dir.remove_draft(spare)?;
            remove(dir, spare)
        }
        copied => copied,
    }
}

fn remove(dir: &Dir, name: &str) -> io::Result<()> {
    match dir.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

impl Manifest {
    /// Like [`Manifest::load`], with the spare of each file that is damaged or missing. It also tells what was wrong.
    pub(super) fn salvage(dir: &Dir) -> io::Result<Option<(Manifest, Option<String>)>> {
        let mut cause = None;
        let mut manifest = match dir.load::<Manifest>(MANIFEST) {
            Ok(Some(manifest)) => manifest,
            Err(error) if !is_damage(&error) => return Err(error),
            lost => {
                let Ok(Some(spare)) = dir.load::<Manifest>(SPARE_MANIFEST) else { return lost.map(|_| None) };
                cause = Some(lost.err().map_or("the store's manifest is missing".into(), |error| error.to_string()));
                spare
            }
        };
        if let Some(record) = &manifest.dead_file.0 {
            let dead = match record.read(dir, &record.file.name()) {
                Err(error) if is_damage(&error) => {
                    cause.get_or_insert(error.to_string());
                    record.read(dir, SPARE_DEAD_FILE).map_err(|_| error)?
                }
                read => read?,
            };
            manifest.checkpoint.take_dead_rows(dead);
        }
        Ok(Some((manifest, cause)))
    }
}

//! What can happen to a stopped node's data directory.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Syncs the copy, so that writing it out does not slow the nodes down later.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, &copy)?;
        File::open(copy)?.sync_all()?;
    }
    Ok(())
}

/// Some bytes of a file that have been inverted.
pub struct Corruption {
    pub file: PathBuf,
    offset: u64,
    bytes: Vec<u8>,
}

impl Corruption {
    /// In the middle of the largest file under `dir`, not counting any zeros that pad its end.
    pub fn inflict(dir: &Path) -> Result<Corruption> {
        let file = files(dir)?.into_iter().max_by_key(|file| file.metadata().map_or(0, |metadata| metadata.len()));
        let file = file.with_context(|| format!("{} has no files", dir.display()))?;
        let contents = fs::read(&file)?;
        let offset = contents.iter().rposition(|&byte| byte != 0).context("there is nothing to corrupt")? / 2;
        let bytes: Vec<u8> = contents[offset..].iter().take(16).map(|byte| !byte).collect();
        File::options().write(true).open(&file)?.write_all_at(&bytes, offset as u64)?;
        Ok(Corruption { file, offset: offset as u64, bytes })
    }

    pub fn remains(&self) -> bool {
        let mut found = vec![0; self.bytes.len()];
        File::open(&self.file).and_then(|file| file.read_exact_at(&mut found, self.offset)).is_ok()
            && found == self.bytes
    }
}

pub fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).with_context(|| format!("listing {}", dir.display()))? {
        match entry?.path() {
            path if path.is_dir() => found.extend(files(&path)?),
            path => found.push(path),
        }
    }
    Ok(found)
}

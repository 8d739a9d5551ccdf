//! Ways to spoil a stopped node's data directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fastrand::Rng;

pub fn empty(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)?;
    Ok(fs::create_dir(dir)?)
}

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips a byte in, or cuts the end off, each of three files. Says what it did.
pub fn corrupt(dir: &Path, rng: &mut Rng) -> Result<String> {
    let mut files = files_with_content(dir)?;
    files.sort();
    rng.shuffle(&mut files);
    let mut done = String::new();
    for file in files.iter().take(3) {
        let mut bytes = fs::read(file)?;
        let at = rng.usize(..bytes.len());
        let how = if rng.u8(..4) == 0 {
            bytes.truncate(at);
            "cut"
        } else {
            bytes[at] ^= 0x55;
            "flipped"
        };
        fs::write(file, bytes)?;
        done += &format!(", {} {how} at {at}", file.strip_prefix(dir)?.display());
    }
    Ok(done)
}

fn files_with_content(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(files_with_content(&path)?);
        } else if path.metadata()?.len() > 0 {
            files.push(path);
        }
    }
    Ok(files)
}

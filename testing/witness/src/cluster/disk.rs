//! Ways to spoil a node's data directory.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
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

/// One bit that was flipped in place, under the node that has the file open.
pub struct Flip {
    /// Held open, to tell it from a later file of the same name.
    file: File,
    offset: u64,
    byte: u8,
}

impl Flip {
    /// Every file is as likely as any other. `None` if the node removed one just then.
    pub fn anywhere_in(dir: &Path, rng: &mut Rng) -> Option<Flip> {
        let path = rng.choice(files_with_content(dir).ok()?)?;
        let file = File::options().read(true).write(true).open(path).ok()?;
        let offset = rng.u64(..=file.metadata().ok()?.len().checked_sub(1)?);
        let byte = byte_at(&file, offset)? ^ (1 << rng.u8(..8));
        file.write_all_at(&[byte], offset).ok()?;
        Some(Flip { file, offset, byte })
    }

    pub fn remains(&self) -> bool {
        let is_linked = self.file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        is_linked && byte_at(&self.file, self.offset) == Some(self.byte)
    }
}

fn byte_at(file: &File, offset: u64) -> Option<u8> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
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

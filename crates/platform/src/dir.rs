//! Directories and files. All of a node's disk access goes through a [`Dir`], so that it can be simulated.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::Envelope;
use crate::system::{Disk, File};

const SAVED: Envelope = Envelope { magic: *b"EPOCHVAL", version: 1 };
/// Files are written in aligned steps of one huge page. Linux then caches and maps them in such pages, which spares
/// random reads most of their TLB misses. A step is also the most that a log's sync can queue behind.
const STEP_BYTES: usize = 2 << 20;

/// Runs `work`, and puts `path` in its error.
fn naming<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    work().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

/// The value in a file that [`Dir::save`] wrote, for a process that does not hold its directory.
pub fn decode_saved<T: DeserializeOwned>(file: &[u8]) -> io::Result<T> {
    decode_value(SAVED.open(file)?)
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let value = epochal_compat::decode(bytes);
    value.map_err(|error| io::Error::new(error.kind(), format!("the value cannot be decoded: {error}")))
}

/// A directory. Its calls block, so make them inside [`Host::blocking`](crate::Host::blocking) or
/// [`Host::background`](crate::Host::background). Errors name the file.
#[derive(Clone)]
pub struct Dir {
    disk: Arc<dyn Disk>,
    path: Arc<Path>,
    /// Where files are opened that are not here.
    fallback: Option<Arc<Path>>,
}

impl Dir {
    pub(crate) fn new(disk: Arc<dyn Disk>, path: &Path) -> Dir {
        Dir { disk, path: path.into(), fallback: None }
    }

    /// This directory, in which another's files can be read too, unless it has its own of the same names.
    pub fn over(&self, other: &Dir) -> Dir {
        Dir { fallback: Some(other.path.clone()), ..self.clone() }
    }

    /// Runs `work` on the path of a file, and names the file in its error.
    pub(crate) fn at<T>(&self, name: &str, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.path.join(name);
        naming(&path, || work(&path))
    }

    /// See [`Host::limit`](crate::Host::limit).
    pub fn limit(&self, usual: usize) -> usize {
        self.disk.limit(usual)
    }

    pub(crate) fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.at(name, |path| self.open_at(path))
    }

    fn open_at(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.disk.open(path).or_else(|error| match self.fallback.as_ref().zip(path.file_name()) {
            Some((fallback, name)) if error.kind() == io::ErrorKind::NotFound => self.disk.open(&fallback.join(name)),
            _ => Err(error),
        })
    }

    /// A directory in this one, durably created if need be.
    pub fn subdir(&self, name: &str) -> io::Result<Dir> {
        self.at(name, |path| self.disk.create_dir(path))?;
        self.sync()?;
        Ok(Dir::new(self.disk.clone(), &self.path.join(name)))
    }

    /// A directory in this one, which is not made if it is missing.
    pub fn existing_subdir(&self, name: &str) -> Dir {
        Dir::new(self.disk.clone(), &self.path.join(name))
    }

    /// A real directory in which nothing can be changed through this. It takes no lock, so a node may be changing it.
    pub fn glance(path: &Path) -> io::Result<Dir> {
        Ok(Dir::new(Arc::new(crate::real::ReadOnlyDisk::unlocked(path)?), path))
    }

    /// Removes a directory in this one, if it is there, with all that is in it. A crash may leave any part of it.
    pub fn remove_subdir(&self, name: &str) -> io::Result<()> {
        self.at(name, |path| self.disk.remove_dir(path))
    }

    /// The names of the files, sorted. Directories are left out.
    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = naming(&self.path, || self.disk.list(&self.path))?;
        names.sort_unstable();
        Ok(names)
    }

    /// The names of the directories, sorted.
    pub fn list_subdirs(&self) -> io::Result<Vec<String>> {
        let mut names = naming(&self.path, || self.disk.list_subdirs(&self.path))?;
        names.sort_unstable();
        Ok(names)
    }

    /// Starts an empty file, in place of any of that name. It is durable after [`FileWriter::sync`] and [`Dir::sync`].
    pub fn create(&self, name: &str) -> io::Result<FileWriter> {
        self.at(name, |path| {
            let file = self.disk.create(path)?;
            Ok(FileWriter { file, path: path.into(), written: 0, step: Vec::new(), failure: None })
        })
    }

    /// A whole file.
    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.at(name, |path| {
            let file = self.open_at(path)?;
            file.read_at(0, file.len()? as usize)
        })
    }

    /// Exactly `len` bytes of a file.
    pub fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.at(name, |path| {
            let file = self.open_at(path)?;
            let size = file.len()?;
            if offset.saturating_add(len as u64) > size {
                let cause = format!("wanted {len} bytes at offset {offset}, but the file has only {size}");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, cause));
            }
            file.read_at(offset, len)
        })
    }

    /// Up to `max_len` bytes of the file that has this name now, from the disk itself. They are what a start after a
    /// power cut would find, which neither a file that is open nor the page cache can tell.
    pub fn read_uncached(&self, name: &str, offset: u64, max_len: usize) -> io::Result<Vec<u8>> {
        let file = self.open(name)?;
        self.at(name, |_| match file.len()?.saturating_sub(offset).min(max_len as u64) {
            0 => Ok(Vec::new()),
            len => file.read_uncached(offset, len as usize),
        })
    }

    /// A file's length.
    pub fn len(&self, name: &str) -> io::Result<u64> {
        self.at(name, |path| self.open_at(path)?.len())
    }

    /// The room that is left on the disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        naming(&self.path, || self.disk.free_bytes(&self.path))
    }

    /// Whether syncs of logs have lately had to queue, because the disk is being sent all that it can take.
    pub fn is_congested(&self) -> bool {
        self.disk.is_congested()
    }

    /// The size of the disk that it is on.
    pub fn total_bytes(&self) -> io::Result<u64> {
        naming(&self.path, || self.disk.total_bytes(&self.path))
    }

    /// Maps a finished file into memory. The bytes stay valid after the file is removed or replaced. Those that
    /// the disk can no longer give read as zeros.
    pub fn map(&self, name: &str) -> io::Result<Bytes> {
        self.at(name, |path| self.open_at(path)?.map())
    }

    /// The same for a file that is read here and there for a long time. It is brought into memory at once, and what the
    /// system evicts later comes back a page at a time, without reading ahead.
    pub fn map_resident(&self, name: &str) -> io::Result<Bytes> {
        self.at(name, |path| self.open_at(path)?.map_resident(true))
    }

    /// Likewise, but nothing is read from the disk until it is touched.
    pub fn map_on_demand(&self, name: &str) -> io::Result<Bytes> {
        self.at(name, |path| self.open_at(path)?.map_resident(false))
    }

    /// Renames a file atomically, replacing any that is called `to`.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.at(from, |path| self.disk.rename(path, &self.path.join(to)))
    }

    /// Moves a file to another directory. Whenever the power fails, it is in one of the two.
    pub fn move_to(&self, name: &str, other: &Dir) -> io::Result<()> {
        self.at(name, |path| self.disk.rename(path, &other.path.join(name)))
    }

    /// Removes a file.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        self.at(name, |path| self.disk.remove(path))
    }

    /// Durably removes every file. A crash on the way may leave any of them.
    pub fn clear(&self) -> io::Result<()> {
        self.clear_except(&BTreeSet::new())
    }

    /// Like [`Dir::clear`], but keeps some files.
    pub fn clear_except(&self, kept: &BTreeSet<String>) -> io::Result<()> {
        for name in self.list()?.iter().filter(|&name| !kept.contains(name)) {
            self.remove(name)?;
        }
        self.sync()
    }

    /// Makes earlier creations, renames and removals durable.
    pub fn sync(&self) -> io::Result<()> {
        naming(&self.path, || self.disk.sync_dir(&self.path))
    }

    /// Stores a value atomically and durably. A crash may leave `<name>.new` behind.
    pub fn save<T: Serialize>(&self, name: &str, value: &T) -> io::Result<()> {
        self.replace(name, &SAVED.wrap(epochal_compat::encode(value)))
    }

    /// The value last saved under this name, if any.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let bytes = match self.read(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        // The last process may have died between its rename and its sync. Nobody must act on a value that a power cut
        // could still take back.
        self.sync()?;
        self.at(name, |_| decode_saved(&bytes).map(Some))
    }

    /// Checks that a value which has been saved is still there, and intact.
    pub fn verify_saved(&self, name: &str) -> io::Result<()> {
        let bytes = self.read_uncached(name, 0, usize::MAX)?;
        self.at(name, |_| SAVED.open(&bytes).map(drop))
    }

    /// Saves a value that has been saved under another name too, unless it is there already.
    pub fn copy_saved(&self, name: &str, to: &str) -> io::Result<()> {
        let bytes = self.read(name)?;
        if self.read(to).is_ok_and(|present| present == bytes) { Ok(()) } else { self.replace(to, &bytes) }
    }

    /// Removes what an interrupted [`Dir::save`] has left behind, if anything. Nobody may be saving under that name.
    pub fn remove_draft(&self, name: &str) -> io::Result<()> {
        match self.remove(&draft_of(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Writes a whole file atomically and durably.
    pub(crate) fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = draft_of(name);
        let mut file = self.create(&draft)?;
        file.write_all(bytes)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync()
    }
}

fn draft_of(name: &str) -> String {
    format!("{name}.new")
}

/// Appends to a new file, and sends it to the disk in steps instead of in one burst at the end. After an error, all
/// further writing and syncing fails.
pub struct FileWriter {
    file: Box<dyn File>,
    path: Box<Path>,
    written: u64,
    /// The bytes after those written.
    step: Vec<u8>,
    failure: Option<io::ErrorKind>,
}

impl FileWriter {
    /// So many of the bytes that it has been given may not take their room on the disk yet.
    pub const MAX_BUFFERED_BYTES: u64 = STEP_BYTES as u64;

    /// Makes everything written so far durable. The file's name also needs [`Dir::sync`].
    pub fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        self.attempt(|this| this.file.sync())
    }

    /// Ends the writing, so that the file can be read. It still has to be synced.
    pub fn finish(&mut self) -> io::Result<()> {
        self.flush()?;
        self.step = Vec::new();
        Ok(())
    }

    /// A failed sync may have dropped the pages that it could not write, so a retry's success would mean nothing.
    fn attempt(&mut self, work: impl FnOnce(&FileWriter) -> io::Result<()>) -> io::Result<()> {
        let done = naming(&self.path, || match self.failure {
            Some(kind) => Err(io::Error::new(kind, "an earlier write failed")),
            None => work(self),
        });
        done.inspect_err(|error| self.failure = Some(error.kind()))
    }

    /// The number of bytes written so far.
    pub fn position(&self) -> u64 {
        self.written + self.step.len() as u64
    }
}

impl Write for FileWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.step.len() == STEP_BYTES || self.failure.is_some() {
            let start = self.written;
            self.flush()?;
            self.attempt(|this| this.file.send_step(start..this.written))?;
        }
        let taken = bytes.len().min(STEP_BYTES - self.step.len());
        self.step.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.step.is_empty() {
            self.attempt(|this| this.file.write_at(this.written, &this.step))?;
            self.written += self.step.len() as u64;
            self.step.clear();
        }
        Ok(())
    }
}

//! One process's access to its machine's drive.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::drive::{Change, Directory, Inode};
use super::process::SimProcess;
use crate::system::{Disk, File};

#[derive(Clone)]
pub struct SimDisk(pub Arc<SimProcess>);

impl SimDisk {
    /// Comes before every change. It is where a process may crash, and it puts the change in the trace.
    fn begin(&self, what: &[u8]) -> io::Result<()> {
        self.0.begin_disk_operation()?;
        self.0.hardware.fate.trace(self.0.hardware.id as u64, what);
        Ok(())
    }

    fn begin_sync(&self) -> io::Result<()> {
        self.begin(b"sync")?;
        if self.0.hardware.drive.lock().syncs_failing { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }

    fn check_space(&self, bytes: usize) -> io::Result<()> {
        let drive = self.0.hardware.drive.lock();
        if drive.full || drive.room() < bytes as u64 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// Runs `work` on the directory that holds `path`, with the name that it has there.
    fn in_parent<T>(&self, path: &Path, work: impl FnOnce(&mut Directory, String) -> io::Result<T>) -> io::Result<T> {
        self.0.check_alive()?;
        work(self.0.hardware.drive.lock().dir(path.parent().unwrap_or(path))?, file_name(path))
    }
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

impl Disk for SimDisk {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.begin(path.as_os_str().as_encoded_bytes())?;
        let is_new = self.0.hardware.drive.lock().dir(path).is_err();
        if is_new {
            self.check_space(0)?;
        }
        self.0.hardware.drive.lock().create_dir(path);
        Ok(())
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        let dirs = self.0.hardware.drive.lock().dirs_under(path);
        for dir in dirs.iter().rev() {
            self.list(dir)?.iter().try_for_each(|name| self.remove(&dir.join(name)))?;
            self.0.hardware.drive.lock().remove_dir(dir);
        }
        Ok(())
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.begin_sync()?;
        self.0.hardware.drive.lock().dir(path).map(Directory::sync)
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.check_alive()?;
        Ok(self.0.hardware.drive.lock().dir(path)?.names())
    }

    fn list_subdirs(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.check_alive()?;
        let dirs = self.0.hardware.drive.lock().dirs_under(path);
        Ok(dirs.iter().filter(|dir| dir.parent() == Some(path)).map(|dir| file_name(dir)).collect())
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.begin(path.as_os_str().as_encoded_bytes())?;
        self.check_space(0)?;
        self.in_parent(path, |dir, name| {
            dir.change(Change { unlink: Some(name.clone()), link: None });
            dir.change(Change { unlink: None, link: Some((name, Inode::default())) });
            Ok(())
        })?;
        self.open(path)
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SimFile { disk: self.clone(), inode: self.in_parent(path, |dir, name| dir.file(&name))? }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.begin(to.as_os_str().as_encoded_bytes())?;
        if from.parent() != to.parent() {
            // Both directories change in one step of the file system's journal.
            let file = self.in_parent(from, |dir, name| dir.file(&name))?;
            self.in_parent(to, |dir, name| {
                dir.change(Change { link: Some((name, file)), unlink: None });
                dir.sync();
                Ok(())
            })?;
            return self.in_parent(from, |dir, name| {
                dir.change(Change { link: None, unlink: Some(name) });
                dir.sync();
                Ok(())
            });
        }
        self.in_parent(from, |dir, name| {
            dir.change(Change { link: Some((file_name(to), dir.file(&name)?)), unlink: Some(name) });
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.begin(path.as_os_str().as_encoded_bytes())?;
        self.in_parent(path, |dir, name| {
            dir.file(&name)?;
            dir.change(Change { unlink: Some(name), link: None });
            Ok(())
        })
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        let drive = self.0.hardware.drive.lock();
        Ok(if drive.nearly_full { 0 } else { drive.room() })
    }

    fn total_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(self.0.hardware.drive.lock().total_bytes())
    }

    fn limit(&self, usual: usize) -> usize {
        (usual / *self.0.hardware.fate.shrinkage.lock()).max(1)
    }
}

struct SimFile {
    disk: SimDisk,
    inode: Inode,
}

impl SimFile {
    fn bytes(&self) -> io::Result<Arc<Vec<u8>>> {
        self.disk.0.check_alive()?;
        Ok(self.inode.lock().share())
    }

    fn write(&self, offset: u64, bytes: &[u8], room_needed: usize) -> io::Result<()> {
        self.disk.begin(bytes)?;
        let space = self.disk.check_space(room_needed);
        let fitting = if space.is_ok() { bytes.len() } else { self.disk.0.hardware.fate.below(bytes.len().max(1)) };
        let start = offset as usize;
        let end = offset as usize + fitting;
        let mut content = self.inode.lock();
        let file = content.dirty_from(start);
        file.resize(file.len().max(end), 0);
        file[start..end].copy_from_slice(&bytes[..fitting]);
        space
    }
}

impl File for SimFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.bytes()?.len() as u64)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let range = offset as usize..offset as usize + len;
        self.bytes()?.get(range).map(<[u8]>::to_vec).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn read_uncached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = self.read_at(offset, len)?;
        let bad = self.inode.lock().bad_on_platter.and_then(|at| bytes.get_mut(at.checked_sub(offset as usize)?));
        bad.into_iter().for_each(|byte| *byte ^= 1);
        Ok(bytes)
    }

    fn map(&self) -> io::Result<Bytes> {
        self.disk.0.check_alive()?;
        Ok(Bytes::from_owner(self.inode.lock().map()))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(offset, bytes, bytes.len())
    }

    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(offset, bytes, 0)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.disk.begin(&len.to_le_bytes())?;
        self.inode.lock().dirty_from(len as usize).resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.begin_sync()?;
        self.inode.lock().sync();
        Ok(())
    }
}

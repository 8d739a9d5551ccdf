//! Real files, in a data directory that is locked against other processes.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use std::{fs, io};

use bytes::Bytes;

use super::bus_errors::Cover;
use super::congestion;
use super::maps::Permit;
use super::reaper::{self, Use};
use super::writeback::{self, Writeback};
use crate::system::{Disk, File};

pub(crate) struct RealDisk {
    _locked_dir: fs::File,
}

impl RealDisk {
    pub fn lock(path: &Path) -> io::Result<RealDisk> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|dir| !dir.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        writeback::start();
        RealDisk::lock_existing(&path)
    }

    fn lock_existing(path: &Path) -> io::Result<RealDisk> {
        let dir = fs::File::open(path)?;
        match dir.try_lock() {
            Ok(()) => Ok(RealDisk { _locked_dir: dir }),
            Err(fs::TryLockError::WouldBlock) => {
                Err(io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it"))
            }
            Err(fs::TryLockError::Error(error)) => Err(error),
        }
    }
}

fn names_in(dir: &Path, is_wanted: impl Fn(&fs::FileType) -> bool) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if is_wanted(&entry.file_type()?) {
            names.extend(entry.file_name().into_string());
        }
    }
    Ok(names)
}

impl Disk for RealDisk {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })?;
        super::close_to_others(path);
        Ok(())
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) })
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        names_in(path, fs::FileType::is_file)
    }

    fn list_subdirs(&self, path: &Path) -> io::Result<Vec<String>> {
        names_in(path, |kind| kind.is_dir() || kind.is_symlink())
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        // Truncating in place would take the pages from under anyone who has the old file mapped.
        match reaper::remove(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let file = fs::File::create_new(path)?;
                Ok(Box::new(RealFile::new(Use::of(&file)?, file)))
            }
        }
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let (file, in_use) = reaper::open(path)?;
        Ok(Box::new(RealFile::new(in_use, file)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        reaper::remove(path)
    }

    fn free_bytes(&self, path: &Path) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(path)?;
        Ok(usage.f_bavail.saturating_mul(usage.f_frsize))
    }

    fn total_bytes(&self, path: &Path) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(path)?;
        Ok(usage.f_blocks.saturating_mul(usage.f_frsize))
    }

    fn is_congested(&self) -> bool {
        congestion::DISK.lock().has_lately_been_found(Instant::now())
    }
}

/// A data directory that is only looked at. Whatever would change it fails, and a missing directory is an empty one.
pub(crate) struct ReadOnlyDisk(RealDisk);

impl ReadOnlyDisk {
    pub fn lock(path: &Path) -> io::Result<ReadOnlyDisk> {
        RealDisk::lock_existing(path).map(ReadOnlyDisk)
    }

    pub fn unlocked(path: &Path) -> io::Result<ReadOnlyDisk> {
        fs::File::open(path).map(|dir| ReadOnlyDisk(RealDisk { _locked_dir: dir }))
    }
}

impl Disk for ReadOnlyDisk {
    fn create_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        if path.try_exists()? { self.0.list(path) } else { Ok(Vec::new()) }
    }

    fn list_subdirs(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_subdirs(path)
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let file = fs::File::open(path)?;
        Ok(Box::new(RealFile::new(Use::of(&file)?, file)))
    }

    fn create(&self, _: &Path) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_dir(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn free_bytes(&self, path: &Path) -> io::Result<u64> {
        self.0.free_bytes(path)
    }

    fn total_bytes(&self, path: &Path) -> io::Result<u64> {
        self.0.total_bytes(path)
    }
}

/// Takes those pages of a file out of the page cache that are on the disk and not mapped.
pub(super) fn uncache(_file: &fs::File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}

struct RealFile {
    file: fs::File,
    in_use: Arc<Use>,
    writeback: OnceLock<Writeback>,
}

struct Map {
    /// Dropped before the map.
    _cover: Cover,
    map: memmap2::Mmap,
    /// Dropped after the map.
    _in_use: Arc<Use>,
    _permit: Permit,
}

impl AsRef<[u8]> for Map {
    fn as_ref(&self) -> &[u8] {
        &self.map
    }
}

impl RealFile {
    fn new(in_use: Arc<Use>, file: fs::File) -> RealFile {
        RealFile { file, in_use, writeback: OnceLock::new() }
    }

    /// Reads whole blocks into aligned memory, as direct I/O demands.
    #[cfg(target_os = "linux")]
    fn read_blocks(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        const BLOCK_BYTES: usize = 4096;

        let skipped = (offset % BLOCK_BYTES as u64) as usize;
        let wanted = skipped + len;
        let mut buffer = vec![0; wanted.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES];
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut buffer[start..][..wanted.next_multiple_of(BLOCK_BYTES)];
        let mut filled = 0;
        while filled < wanted {
            match self.file.read_at(&mut blocks[filled..], offset - skipped as u64 + filled as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => filled += bytes,
            }
        }
        buffer.truncate(start + wanted);
        buffer.drain(..start + skipped);
        Ok(buffer)
    }

    #[allow(unsafe_code)]
    fn new_map(&self, permit: Permit) -> io::Result<Map> {
        // SAFETY: the mapped bytes never change. Only finished files are mapped, `create` makes a new file rather than
        // reuse one, a removed file is cut only when no `Use` of it is left, and the directory's lock keeps other nodes
        // out.
        let map = unsafe { memmap2::Mmap::map(&self.file) }?;
        // Only a hint, so that what is read back from the disk is cached in huge pages too.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::HugePage);
        Ok(Map { _cover: Cover::of(&map), map, _in_use: self.in_use.clone(), _permit: permit })
    }
}

impl File for RealFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_uncached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        use rustix::fs::{OFlags, fcntl_setfl};
        use rustix::io::Errno;

        let direct = fcntl_setfl(&self.file, OFlags::DIRECT).map_err(io::Error::from);
        let read = match direct.and_then(|()| self.read_blocks(offset, len)) {
            // Not every file system can do that.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                fcntl_setfl(&self.file, OFlags::empty())?;
                self.read_at(offset, len)
            }
            read => read,
        };
        // A sector that cannot be read is lost like one that reads wrong.
        read.map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => io::Error::new(io::ErrorKind::InvalidData, error),
            _ => error,
        })
    }

    fn map(&self) -> io::Result<Bytes> {
        let len = self.len()?;
        let Some(permit) = Permit::for_file(len) else { return self.read_at(0, len as usize).map(Bytes::from) };
        self.new_map(permit).map(Bytes::from_owner)
    }

    #[cfg(target_os = "linux")]
    fn map_resident(&self, at_once: bool) -> io::Result<Bytes> {
        use crate::huge_pages::{HUGE_PAGE_BYTES, for_a_file};
        use memmap2::Advice;
        /// Nothing else can be mapped while one step is read.
        const STEP_BYTES: usize = 16 << 20;

        let len = self.len()?;
        let Some(permit) = Permit::for_file(len) else { return self.read_at(0, len as usize).map(Bytes::from) };
        // These are only hints. If a page cannot be read, whoever touches it finds out.
        let owner = self.new_map(permit)?;
        let map = &owner.map;
        let step_bytes = if at_once { STEP_BYTES } else { HUGE_PAGE_BYTES };
        for (step, start) in map.chunks(step_bytes).zip((0..).step_by(step_bytes)) {
            // Only now can what is in memory be mapped in huge pages.
            if at_once || crate::paging::missing_bytes(step) == 0 {
                let populate = || _ = map.advise_range(Advice::PopulateRead, start, step.len());
                if step.len() < HUGE_PAGE_BYTES { populate() } else { for_a_file(populate) }
            }
        }
        // The huge pages that it has stay. But to read one back for a few bytes would evict another, and so on without
        // end.
        let _ = map.advise(Advice::NoHugePage);
        let _ = map.advise(Advice::Random);
        Ok(Bytes::from_owner(owner))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        reaper::count_written(bytes.len());
        self.file.write_all_at(bytes, offset)
    }

    fn uncache(&self) {
        // Only what has been sent can leave. The next step or sync tells of a failure.
        let _ = self.writeback.get().map(Writeback::finish);
        uncache(&self.file);
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.writeback.get().map_or(Ok(()), Writeback::finish)?;
        self.file.sync_data()
    }

    fn sync_log(&self) -> io::Result<()> {
        let took = congestion::time_on_the_disk(|| self.sync())?;
        congestion::DISK.lock().note_sync_of_a_log(took, Instant::now());
        Ok(())
    }

    fn send_step(&self, bytes: Range<u64>) -> io::Result<()> {
        let writeback = match self.writeback.get() {
            Some(writeback) => writeback,
            None => Writeback::of(&self.file).map(|new| self.writeback.get_or_init(|| new))?,
        };
        writeback.add(bytes)
    }
}

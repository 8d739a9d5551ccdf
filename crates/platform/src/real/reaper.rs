//! Gives the space of large files back a little at a time.
//!
//! A file system frees a removed file all at once, when its last user lets go. If it also discards the blocks, every
//! sync on the disk queues behind that. So a large file that is removed is kept open, and once nobody has it open or
//! mapped, a thread cuts it down step by step. That thread frees at least as fast as the process writes, so the disk
//! gets no fuller while files wait for it.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::{fs, io, path::Path, thread, time::Duration};

use parking_lot::Mutex;

use super::disk::uncache;
use super::turns::Turns;
use crate::paging::is_memory_tight;

/// One huge page.
const STEP_BYTES: u64 = 2 << 20;
const PAUSE: Duration = Duration::from_millis(30);
/// A step also takes this fraction of all that waits, so that a vast index is gone in minutes.
const BACKLOG_STEPS: u64 = 1024;

/// A device and an inode.
type FileId = (u64, u64);

/// For the whole process, since maps can outlive the disk that they came from.
static USES: Mutex<BTreeMap<FileId, Weak<Use>>> = Mutex::new(BTreeMap::new());
/// The bytes written since the last step.
static WRITTEN: AtomicU64 = AtomicU64::new(0);
static REAPER: LazyLock<Sender<fs::File>> = LazyLock::new(|| {
    let (sender, files) = mpsc::channel();
    // Without the thread, sending fails, which closes the file and frees it at once.
    let _ = thread::Builder::new().name("reaper".into()).spawn(move || {
        super::pinning::unpin();
        reap(&files)
    });
    sender
});

/// Shared by all who have one file open or mapped.
pub struct Use {
    id: FileId,
    removed: OnceLock<fs::File>,
}

impl Use {
    pub fn of(file: &fs::File) -> io::Result<Arc<Use>> {
        let id = id_of(file.metadata()?);
        let mut uses = USES.lock();
        Ok(uses.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let first = Arc::new(Use { id, removed: OnceLock::new() });
            uses.insert(id, Arc::downgrade(&first));
            first
        }))
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let mut uses = USES.lock();
        if uses.get(&self.id).is_some_and(|it| it.strong_count() == 0) {
            uses.remove(&self.id);
        }
        drop(uses);
        if let Some(file) = self.removed.take() {
            let _ = REAPER.send(file);
        }
    }
}

fn id_of(file: fs::Metadata) -> FileId {
    (file.dev(), file.ino())
}

/// Opens a file, which then stays whole for as long as its [`Use`] is held.
pub fn open(path: &Path) -> io::Result<(fs::File, Arc<Use>)> {
    loop {
        let file = fs::File::options().read(true).write(true).open(path)?;
        let in_use = Use::of(&file)?;
        // If it lost its name just now, it may be with the reaper already.
        if id_of(fs::metadata(path)?) == in_use.id {
            return Ok((file, in_use));
        }
    }
}

pub fn remove(path: &Path) -> io::Result<()> {
    let is_large = fs::metadata(path).is_ok_and(|it| it.len() > STEP_BYTES);
    let large = if is_large { open(path).ok() } else { None };
    fs::remove_file(path)?;
    // A file that somebody has given a second name is theirs.
    if let Some((file, in_use)) = large.filter(|(file, _)| file.metadata().is_ok_and(|it| it.nlink() == 0)) {
        // Otherwise a power cut could bring the name back, with only a part of the file behind it.
        fs::File::open(path.parent().unwrap_or(path))?.sync_all()?;
        let _ = in_use.removed.set(file);
    }
    Ok(())
}

pub fn count_written(bytes: usize) {
    WRITTEN.fetch_add(bytes as u64, Relaxed);
}

fn reap(files: &Receiver<fs::File>) {
    let with_length = |file: fs::File| {
        // Its memory need not wait for its turn, and would be taken from files that are in use meanwhile.
        if is_memory_tight() {
            uncache(&file);
        }
        (file.metadata().map_or(0, |it| it.len()), file)
    };
    let mut turns = Turns::new();
    while let Ok(first) = files.recv() {
        WRITTEN.store(0, Relaxed);
        let mut waiting = VecDeque::from([with_length(first)]);
        let mut allowed = 0;
        while !waiting.is_empty() {
            let backlog: u64 = waiting.iter().map(|(length, _)| length).sum();
            allowed += STEP_BYTES + WRITTEN.swap(0, Relaxed) + backlog / BACKLOG_STEPS;
            while let Some((length, file)) = waiting.front_mut().filter(|_| allowed >= STEP_BYTES) {
                let kept = length.saturating_sub(allowed).next_multiple_of(STEP_BYTES);
                allowed -= std::mem::replace(length, kept) - kept;
                if turns.take(|| file.set_len(kept)).is_err() || kept == 0 {
                    waiting.pop_front();
                }
            }
            thread::sleep(PAUSE);
            waiting.extend(files.try_iter().map(with_length));
        }
    }
}

#[test]
fn a_removed_file_is_cut_down_only_when_it_has_no_user_and_no_other_name() {
    let dir = tempfile::tempdir().unwrap();
    let [used, linked, unused] = ["used", "linked", "unused"].map(|name| {
        let path = dir.path().join(name);
        let length = 3 * STEP_BYTES;
        let onlooker = fs::File::create_new(&path).unwrap();
        onlooker.set_len(length).unwrap();
        (path, move || onlooker.metadata().unwrap().len() < length)
    });
    let wait_for = |is_cut: &dyn Fn() -> bool| {
        assert!((0..5000).any(|_| {
            thread::sleep(Duration::from_millis(2));
            is_cut()
        }))
    };
    let user = open(&used.0).unwrap();
    fs::hard_link(&linked.0, dir.path().join("backup")).unwrap();
    [&used.0, &linked.0, &unused.0].into_iter().for_each(|path| remove(path).unwrap());
    // Files take their turns in order.
    wait_for(&unused.1);
    assert!(!used.1() && !linked.1());
    drop(user);
    wait_for(&used.1);
}

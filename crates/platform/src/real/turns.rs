//! Has the nodes that share a disk take *turns* at writing segments and at freeing files.
//!
//! A log's sync goes through the disk's queue three times, and waits each time for all that is in it. With turns that is one
//! node's step, however many nodes there are. A turn is a lock on a folder that they have in common. It only saves time, so a node
//! does without if the lock is not to be had, as when its holder is frozen.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

/// A blocking lock could not be given up on.
const TRY_EVERY: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_millis(500);

static COMMON_FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Has this process take turns at the disk with all others that name the same folder. Call it before there is a host.
pub fn share_disk_through(folder: PathBuf) {
    COMMON_FOLDER.get_or_init(|| folder);
}

/// One thread's place among those that take turns.
pub(super) struct Turns {
    folder: Option<fs::File>,
    /// Whether it has had no turn since it last gave up on one.
    has_given_up: bool,
    last_ended: Option<Instant>,
}

impl Turns {
    pub fn new() -> Turns {
        Turns::at(COMMON_FOLDER.get().map(PathBuf::as_path))
    }

    fn at(folder: Option<&Path>) -> Turns {
        Turns { folder: folder.and_then(|it| fs::File::open(it).ok()), has_given_up: false, last_ended: None }
    }

    pub fn take<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let Some(folder) = &self.folder else { return work() };
        // Each of those that are waiting has a try first.
        thread::sleep(self.last_ended.map_or(Duration::ZERO, |ended| TRY_EVERY.saturating_sub(ended.elapsed())));
        let deadline = Instant::now() + if self.has_given_up { Duration::ZERO } else { TIMEOUT };
        self.has_given_up = loop {
            match folder.try_lock() {
                Err(fs::TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(TRY_EVERY),
                locked => break locked.is_err(),
            }
        };
        let done = work();
        let _ = folder.unlock();
        self.last_ended = Some(Instant::now());
        done
    }
}

#[test]
fn a_turn_keeps_others_out_but_one_that_never_ends_is_waited_for_only_once() {
    let folder = tempfile::tempdir().unwrap();
    let (mut turns, neighbour) = (Turns::at(Some(folder.path())), fs::File::open(folder.path()).unwrap());
    assert!(turns.take(|| neighbour.try_lock()).is_err());

    neighbour.try_lock().unwrap();
    let began = Instant::now();
    assert!(turns.take(|| began.elapsed()) >= TIMEOUT && turns.has_given_up);

    neighbour.unlock().unwrap();
    assert!(turns.take(|| neighbour.try_lock()).is_err() && !turns.has_given_up);
}

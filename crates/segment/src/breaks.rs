//! What a flush or a merge does between its buffers.
//!
//! At full speed a job takes a whole core for seconds, and whenever a few of them coincide on a machine, searches queue.
//! So a flush rests, in proportion to the time that it has worked, unless it is falling behind. A merge runs on spare cores
//! instead, and stops if there are too few.

use epochal_platform::{FileWriter, Host};
use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, time::Duration};

/// Shorter rests would cost more in waking than they are worth.
const MIN_WORK: Duration = Duration::from_millis(1);
/// A job that was held up, by the disk or by other threads, has had its rest.
const MAX_REST: Duration = Duration::from_millis(20);
/// A log's sync may have to queue behind so many others.
const MAX_UNSYNCED_FILES: usize = 16;

/// Where a job rests, and learns that it must stop.
pub struct Breaks<'a> {
    host: &'a Host,
    closed: &'a AtomicBool,
    /// How many times as long as it has worked the job can afford to rest just now.
    leisure: &'a dyn Fn() -> u32,
    find_room: &'a dyn Fn(u64) -> io::Result<()>,
    resumed: Cell<Duration>,
    /// The files that are whole and yet to be synced, if the job syncs them together.
    unsynced: Option<RefCell<Vec<FileWriter>>>,
}

impl<'a> Breaks<'a> {
    /// The kind of error of a job that [is starved](Host::is_starved), and is to be begun again.
    pub const STARVED: io::ErrorKind = io::ErrorKind::ResourceBusy;

    pub fn new(host: &'a Host, closed: &'a AtomicBool, leisure: &'a dyn Fn() -> u32) -> Breaks<'a> {
        Breaks { host, closed, leisure, find_room: &|_| Ok(()), resumed: Cell::new(host.now()), unsynced: None }
    }

    /// Has the job ask before it writes any bytes, and stop if that fails.
    pub fn asking_for_room(self, find_room: &'a dyn Fn(u64) -> io::Result<()>) -> Breaks<'a> {
        Breaks { find_room, ..self }
    }

    /// Has the job sync its small files many at a time. They are then durable only after [`Breaks::sync_the_rest`].
    pub fn syncing_together(self) -> Breaks<'a> {
        Breaks { unsynced: Some(RefCell::default()), ..self }
    }

    /// Is given a file that is whole.
    pub(crate) fn sync(&self, mut file: FileWriter) -> io::Result<()> {
        // A large one takes long to write in any case, and is sent to the disk in turns.
        let is_small = file.position() <= FileWriter::MAX_BUFFERED_BYTES;
        let Some(unsynced) = self.unsynced.as_ref().filter(|_| is_small) else { return file.sync() };
        file.finish()?;
        unsynced.borrow_mut().push(file);
        if unsynced.borrow().len() < MAX_UNSYNCED_FILES { Ok(()) } else { self.sync_the_rest() }
    }

    /// Makes all files durable that the job has written.
    pub fn sync_the_rest(&self) -> io::Result<()> {
        self.host.sync_together(self.unsynced.as_ref().map(RefCell::take).unwrap_or_default())
    }

    pub(crate) fn find_room(&self, bytes: usize) -> io::Result<()> {
        (self.find_room)(bytes as u64)
    }

    /// Fails if the store may no longer write, or with [`Breaks::STARVED`].
    pub fn take(&self) -> io::Result<()> {
        if self.host.is_starved() {
            return Err(Breaks::STARVED.into());
        }
        let worked = self.host.now().saturating_sub(self.resumed.get());
        if worked >= MIN_WORK {
            let rest = (worked * (self.leisure)()).min(MAX_REST);
            if !rest.is_zero() {
                // Together, a node's jobs then take about as much of a core as one of them would.
                let others = self.host.background_jobs().saturating_sub(1);
                self.host.rest(rest + others * (rest + worked.min(MAX_REST)));
            }
            self.resumed.set(self.host.now());
        }
        check_open(self.closed)
    }
}

/// Fails if the store may no longer write.
pub fn check_open(closed: &AtomicBool) -> io::Result<()> {
    if closed.load(Relaxed) { Err(io::Error::other("the store is closed")) } else { Ok(()) }
}

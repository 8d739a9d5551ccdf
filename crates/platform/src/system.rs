//! The traits that the real world and the simulated one both implement.
//!
//! They are as close to system calls as they can be, so that the simulator runs nearly all of the production code.

use std::any::Any;
use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::AbortHandle;

/// A running process: its scheduler, clock and sockets.
pub(crate) trait Process: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle;
    /// Starts a job that may block. It runs to its end whether or not anyone waits for it.
    fn start_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>);
    /// Holds up the job that calls it.
    fn rest(&self, time: Duration);
    /// See [`Host::is_starved`](crate::Host::is_starved).
    fn is_starved(&self) -> bool;
    /// Hears of a panic that was caught so that the process could carry on.
    fn caught_panic(&self, panic: Box<dyn Any + Send>);
    /// See [`Host::fail_point`](crate::Host::fail_point).
    fn fail_point(&self, _place: &dyn Display, _number: u64) -> io::Result<()> {
        Ok(())
    }
    /// See [`Host::take_time`](crate::Host::take_time).
    fn computing_time(&self) -> Duration {
        Duration::ZERO
    }
    fn now(&self) -> Duration;
    /// For how long the calling thread has kept a core busy. In a simulation, work takes no time.
    fn thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    fn wall_clock(&self) -> Duration;
    fn random(&self) -> u64;
    /// See [`Host::expose`](crate::Host::expose).
    fn expose(&self, bytes: Bytes) -> Bytes {
        bytes
    }
    /// See [`Host::parallelism`](crate::Host::parallelism).
    fn parallelism(&self) -> usize;
    /// Runs the job once for each number below `count`, in any order and on any threads, and waits for all.
    fn run_in_parallel(&self, count: usize, job: &(dyn Fn(usize) + Sync));
    /// Likewise for a job that waits for the disk, and so is best run for all numbers at once.
    fn wait_in_parallel(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.run_in_parallel(count, job);
    }
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>>;
    /// Makes a connection and drops it, without any handshake that would need the other process to run.
    fn reach<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<()>>;
}

#[derive(Clone, Copy)]
pub(crate) enum Priority {
    Normal,
    Low,
    /// Only on cores that nothing else wants.
    Idle,
    /// Normal, for long work.
    Steady,
}

pub(crate) trait Listener: Send {
    fn port(&self) -> io::Result<u16>;
    /// The next connection, and where it comes from.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, String)>>;
}

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A file system. Changes to a directory are durable only after [`Disk::sync_dir`].
pub(crate) trait Disk: Send + Sync {
    /// Succeeds if the directory is already there.
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    fn sync_dir(&self, path: &Path) -> io::Result<()>;
    /// The names of a directory's files, in any order.
    fn list(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Likewise of the directories in it.
    fn list_subdirs(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Makes an empty file. Whoever has an earlier file of that name open or mapped still sees the earlier one.
    fn create(&self, path: &Path) -> io::Result<Box<dyn File>>;
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// With all that is in it. Succeeds if the directory is not there.
    fn remove_dir(&self, path: &Path) -> io::Result<()>;
    /// The room that is left for files in a directory.
    fn free_bytes(&self, path: &Path) -> io::Result<u64>;
    fn total_bytes(&self, path: &Path) -> io::Result<u64>;
    /// See [`Dir::is_congested`](crate::Dir::is_congested).
    fn is_congested(&self) -> bool {
        false
    }
    /// See [`Host::limit`](crate::Host::limit).
    fn limit(&self, usual: usize) -> usize {
        usual
    }
}

/// An open file. Changes to it are durable only after [`File::sync`].
pub(crate) trait File: Send + Sync {
    fn len(&self) -> io::Result<u64>;
    /// Exactly `len` bytes, or `UnexpectedEof`.
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    /// The same, from the disk itself and not from the page cache. The file is good for nothing else afterwards.
    fn read_uncached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.read_at(offset, len)
    }
    /// The whole file, which must never change again.
    fn map(&self) -> io::Result<Bytes>;
    /// See [`Dir::map_resident`](crate::Dir::map_resident).
    fn map_resident(&self, _at_once: bool) -> io::Result<Bytes> {
        self.map()
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// The same for bytes that the file has already, which takes no room on the disk.
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }
    /// A hint that it will not be read soon, and so need not stay in memory.
    fn uncache(&self) {}
    fn truncate(&self, len: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// The same for a log, which somebody waits for.
    fn sync_log(&self) -> io::Result<()> {
        self.sync()
    }
    /// Has a step of a large file go to the disk soon, so that its sync is no burst. It waits if earlier ones are still queuing.
    fn send_step(&self, _bytes: Range<u64>) -> io::Result<()> {
        self.sync()
    }
}

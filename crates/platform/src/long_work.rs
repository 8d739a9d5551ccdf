//! Keeps long work from holding up the workers, which also carry heartbeats and epochs.

use std::cell::Cell;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::real::pool_size;

/// So many bytes are scanned in about a millisecond.
const LONG_BYTES: usize = 512 << 10;
/// Copying or hashing is about this many times as fast as scanning.
const COPYING_SPEEDUP: usize = 8;
const MAX_TURNS: usize = 16;
/// One of several clients may have so many times what is still free, of the turns and of the places in their line.
const MAX_HELD_FOR_EACH_FREE: usize = 3;

/// Any number that tells a client from the others. `None` if clients cannot be told apart.
type Client = Option<usize>;

/// The threads that have a turn, or wait for one.
static CONTENDERS: Mutex<Places> = Mutex::new(Places(Vec::new()));
static TURNS: Mutex<Places> = Mutex::new(Places(Vec::new()));
static TURN_ENDED: Condvar = Condvar::new();

thread_local!(static HAS_TURN: Cell<bool> = const { Cell::new(false) });

/// Runs work that is like scanning so many bytes. If that is long, it is done [`off_the_workers`].
#[inline]
pub fn in_proportion_to<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes > LONG_BYTES { off_the_workers(work) } else { work() }
}

/// Like [`in_proportion_to`], for work that only copies or hashes the bytes.
#[inline]
pub fn copying<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    in_proportion_to(bytes / COPYING_SPEEDUP, work)
}

/// Like [`in_proportion_to`], for work that a small request can make very long. It waits for one of a few turns, for at
/// most what `patience` gives. `None` if it got none, or if so many wait that the workers could run out of threads.
/// A client that has a number always leaves some of both to the others.
#[inline]
pub fn in_turn<T>(
    bytes: usize,
    client: Client,
    patience: impl FnOnce() -> Duration,
    work: impl FnOnce() -> T,
) -> Option<T> {
    if bytes <= LONG_BYTES || HAS_TURN.get() {
        return Some(work());
    }
    let contender = Contender::join(client)?;
    off_the_workers(|| contender.wait(patience()).then(work))
}

/// Who has each of some places.
struct Places(Vec<Client>);

impl Places {
    fn has_room(&self, client: Client, capacity: usize) -> bool {
        let free = capacity.saturating_sub(self.0.len());
        let held = self.0.iter().filter(|&&holder| holder.is_some() && holder == client).count();
        held < MAX_HELD_FOR_EACH_FREE * free
    }

    fn take(&mut self, client: Client, capacity: usize) -> bool {
        let has_room = self.has_room(client, capacity);
        self.0.extend(has_room.then_some(client));
        has_room
    }

    fn leave(&mut self, client: Client) {
        let place = self.0.iter().position(|&holder| holder == client);
        self.0.swap_remove(place.expect("it was taken"));
    }
}

/// A thread's place in the line for turns, and then its turn.
struct Contender(Client);

impl Contender {
    fn join(client: Client) -> Option<Contender> {
        let has_joined = CONTENDERS.lock().take(client, pool_size() / 2);
        has_joined.then(|| Contender(client))
    }

    fn wait(&self, patience: Duration) -> bool {
        let mut turns = TURNS.lock();
        TURN_ENDED.wait_while_for(&mut turns, |turns| !turns.has_room(self.0, MAX_TURNS), patience);
        HAS_TURN.set(turns.take(self.0, MAX_TURNS));
        HAS_TURN.get()
    }
}

impl Drop for Contender {
    fn drop(&mut self) {
        CONTENDERS.lock().leave(self.0);
        if HAS_TURN.take() {
            TURNS.lock().leave(self.0);
            // The first in line may be of a client that has its share.
            TURN_ENDED.notify_all();
        }
    }
}

/// Hands this worker's other tasks to another thread, and then does the work. It may borrow, unlike a job. In a
/// simulation, where work takes no time, it is simply done.
#[cold]
pub fn off_the_workers<T>(work: impl FnOnce() -> T) -> T {
    if has_other_threads() { tokio::task::block_in_place(work) } else { work() }
}

fn has_other_threads() -> bool {
    Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread)
}

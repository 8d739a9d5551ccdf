//! Keeps long work from holding up the workers, which also carry heartbeats and epochs.

use std::cell::Cell;
use std::{sync::LazyLock, time::Duration};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::{Share, Shares, real::pool_size};

/// So many bytes are scanned in about a millisecond.
const LONG_BYTES: usize = 512 << 10;
/// Copying or hashing is about this many times as fast as scanning.
const COPYING_SPEEDUP: usize = 8;
const MAX_TURNS: usize = 16;

/// The threads that have a turn, or wait for one.
static CONTENDERS: LazyLock<Shares> = LazyLock::new(|| Shares::new(pool_size() / 2, usize::MAX));
static TURNS: Shares = Shares::new(MAX_TURNS, usize::MAX);
static WAITING: Mutex<()> = Mutex::new(());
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
/// most what `max_wait` gives. `None` if it got none, or if so many wait that the workers could run out of threads.
/// A client that has a number always leaves some of both to the others.
#[inline]
pub fn in_turn<T>(
    bytes: usize,
    client: Option<usize>,
    max_wait: impl FnOnce() -> Duration,
    work: impl FnOnce() -> T,
) -> Option<T> {
    if bytes <= LONG_BYTES || HAS_TURN.get() {
        return Some(work());
    }
    let _place = CONTENDERS.take(client, 1)?;
    off_the_workers(|| {
        let (mut turn, max_wait) = (Slot(None), max_wait());
        let has_none = |_: &mut ()| {
            turn.0 = TURNS.take(client, 1);
            turn.0.is_none()
        };
        TURN_ENDED.wait_while_for(&mut WAITING.lock(), has_none, max_wait);
        HAS_TURN.set(turn.0.is_some());
        HAS_TURN.get().then(work)
    })
}

struct Slot(Option<Share<'static>>);

impl Drop for Slot {
    fn drop(&mut self) {
        if HAS_TURN.take() {
            drop((self.0.take(), WAITING.lock()));
            // The first in line may be of a client that has its share.
            TURN_ENDED.notify_all();
        }
    }
}

/// Hands this worker's other tasks to another thread, and then does the work. It may borrow, unlike a job. In a
/// simulation, where work takes no time, it is simply done.
#[cold]
pub fn off_the_workers<T>(work: impl FnOnce() -> T) -> T {
    crate::rpc::send_now();
    crate::real::leave_core_of_worker();
    if has_other_threads() { tokio::task::block_in_place(work) } else { work() }
}

fn has_other_threads() -> bool {
    Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread)
}

//! Has a task write the frames that it has queued itself, as soon as it waits.
//!
//! The runtime wakes another thread whenever a task has woken two others, and that one wakes a third. So if each connection's own task
//! did the writing, a request that calls several peers would rouse most of a node's workers for a system call each. On a
//! virtual machine that costs more than the calls do.

use super::connection::Outbox;
use std::cell::{Cell, RefCell};
use std::sync::Arc;

/// Any more peers are written to by their connections' tasks, side by side.
const MAX_PEERS: usize = 16;

thread_local! {
    /// Whether this thread is running a task, and will write when that waits.
    static WILL_WRITE: Cell<bool> = const { Cell::new(false) };
    static FILLED: RefCell<Vec<Arc<Outbox>>> = const { RefCell::new(Vec::new()) };
}

/// Without this, all writing is left to the connections' tasks.
pub fn begin_poll() {
    WILL_WRITE.set(true);
}

/// A worker that has other tasks waiting leaves the writing to the connections' tasks after all. Its fellows have been woken in any
/// case, and by the time that those run, more frames have gathered.
pub fn end_poll(is_worker_busy: impl FnOnce() -> bool) {
    if FILLED.with_borrow(|filled| !filled.is_empty()) && is_worker_busy() {
        FILLED.with_borrow_mut(|filled| filled.drain(..).for_each(|outbox| outbox.wake()));
    }
    send_now();
}

/// Writes what the running task has queued. Whatever else it queues before it waits is left to the connections' tasks.
pub fn send_now() {
    WILL_WRITE.set(false);
    FILLED.with_borrow_mut(|filled| filled.drain(..).for_each(|outbox| outbox.send()));
}

/// Tells whether this thread will see to an outbox.
pub(super) fn send_soon(outbox: &Arc<Outbox>) -> bool {
    WILL_WRITE.get()
        && FILLED.with_borrow_mut(|filled| {
            let is_known = filled.iter().any(|other| Arc::ptr_eq(other, outbox));
            let fits = filled.len() < MAX_PEERS;
            filled.extend((fits && !is_known).then(|| outbox.clone()));
            is_known || fits
        })
}

//! Bounds the memory of what searches leave for each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Grants that grow leave one part in so many to those that do not.
const PARTS_PER_RESERVE: usize = 4;

/// The memory that some caches share.
pub struct Allowance {
    left: AtomicUsize,
    reserve: usize,
}

/// Some of that, until it is dropped.
pub struct Grant {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Allowance {
    pub fn new(bytes: usize) -> Arc<Allowance> {
        Arc::new(Allowance { left: bytes.into(), reserve: bytes / PARTS_PER_RESERVE })
    }

    pub fn grant(self: &Arc<Allowance>, bytes: usize) -> Option<Grant> {
        self.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).ok()?;
        Some(Grant { allowance: self.clone(), bytes })
    }

    /// One that has yet to [grow](Grant::grow).
    pub fn empty_grant(self: &Arc<Allowance>) -> Grant {
        Grant { allowance: self.clone(), bytes: 0 }
    }
}

impl Grant {
    /// Whether it could [grow](Self::grow) by so much now.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.allowance.left.load(Relaxed) >= self.allowance.reserve + bytes
    }

    /// Tells whether there was enough. What grows would in time take all, so it has to leave a reserve.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let less = |left: usize| left.checked_sub(bytes).filter(|&left| left >= self.allowance.reserve);
        self.allowance.left.fetch_update(Relaxed, Relaxed, less).map(|_| self.bytes += bytes).is_ok()
    }

    /// The same for one that is bounded by itself, and so may use the reserve.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let left = |left: usize| (left + self.bytes).checked_sub(bytes);
        self.allowance.left.fetch_update(Relaxed, Relaxed, left).map(|_| self.bytes = bytes).is_ok()
    }

    pub fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.allowance.left.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.shrink(self.bytes);
    }
}

#[test]
fn a_grant_that_grows_leaves_a_reserve_to_the_others() {
    let allowance = Allowance::new(100);
    let mut growing = allowance.empty_grant();
    assert!(growing.grow(75) && !growing.has_room_for(1) && !growing.grow(1));
    assert!(allowance.grant(26).is_none() && allowance.grant(25).is_some());
    growing.shrink(5);
    assert!(growing.has_room_for(5) && allowance.grant(30).is_some());
    drop(growing);
    assert!(allowance.grant(100).is_some());
}

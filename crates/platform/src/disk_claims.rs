//! Shares a disk's free room among the jobs and writes that can wait for it, so that together they leave what others need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// The room that one process's jobs have been promised.
#[derive(Default)]
pub struct DiskClaims {
    claimed: AtomicU64,
    kept_free: AtomicU64,
    /// What new writes may yet take. `None` until the disk has been looked at.
    for_writes: Mutex<Option<u64>>,
    under_way: AtomicU64,
    for_spare_logs: Mutex<Option<u64>>,
    tight_below: AtomicU64,
}

/// Room for one job, until this is dropped.
pub struct DiskClaim(Arc<DiskClaims>, u64);

/// Room for one write, which a measurement of the disk does not show until this is dropped.
pub struct WriteClaim(Arc<DiskClaims>, u64);

impl DiskClaims {
    /// From now on, claims must leave so many bytes.
    pub fn keep_free(&self, bytes: u64) {
        self.kept_free.store(bytes, Relaxed);
    }

    /// From now on, writes may take so many bytes in all, those included that are still under way.
    pub fn allow_writes(&self, bytes: u64) {
        let mut left = self.for_writes.lock();
        *left = Some(bytes.saturating_sub(self.under_way.load(Relaxed)));
    }

    /// What writes may yet take.
    pub fn left_for_writes(&self) -> u64 {
        self.for_writes.lock().unwrap_or(u64::MAX)
    }

    /// Takes so many bytes from what writes are allowed, if that many are left.
    pub fn admit_write(self: &Arc<Self>, bytes: u64) -> Option<WriteClaim> {
        let mut left = self.for_writes.lock();
        if let Some(left) = &mut *left {
            *left = left.checked_sub(bytes)?;
        }
        self.under_way.fetch_add(bytes, Relaxed);
        Some(WriteClaim(self.clone(), bytes))
    }

    /// From now on, logs that are kept only for other nodes' sake may take so many bytes in all, or with `None` any number.
    pub fn limit_spare_logs(&self, bytes: Option<u64>) {
        *self.for_spare_logs.lock() = bytes;
    }

    /// That limit.
    pub fn for_spare_logs(&self) -> Option<u64> {
        *self.for_spare_logs.lock()
    }

    /// From now on, the disk counts as nearly full with fewer bytes free than this.
    pub fn set_tight_below(&self, bytes: u64) {
        self.tight_below.store(bytes, Relaxed);
    }

    /// How many of the bytes that are free could be taken before the disk is nearly full.
    pub fn room_until_tight(&self, free_bytes: u64) -> u64 {
        free_bytes.saturating_sub(self.tight_below.load(Relaxed))
    }

    /// All that is claimed, whether or not it has been written yet.
    pub fn bytes(&self) -> u64 {
        self.claimed.load(Relaxed)
    }

    /// How many of the bytes that are free could be claimed.
    pub fn spare(&self, free_bytes: u64) -> u64 {
        free_bytes.saturating_sub(self.bytes() + self.kept_free.load(Relaxed))
    }

    /// Claims so many of the bytes that are free, if they can be spared.
    pub fn claim(self: &Arc<Self>, bytes: u64, free_bytes: u64) -> Option<DiskClaim> {
        let claim = DiskClaim(self.clone(), bytes);
        let before = self.claimed.fetch_add(bytes, Relaxed);
        (before + bytes + self.kept_free.load(Relaxed) <= free_bytes).then_some(claim)
    }
}

impl Drop for DiskClaim {
    fn drop(&mut self) {
        self.0.claimed.fetch_sub(self.1, Relaxed);
    }
}

impl Drop for WriteClaim {
    fn drop(&mut self) {
        self.0.under_way.fetch_sub(self.1, Relaxed);
    }
}

#[test]
fn claims_do_not_share_room_nor_take_what_is_kept_free() {
    let claims = Arc::new(DiskClaims::default());
    claims.keep_free(30);
    let first = claims.claim(40, 100);
    assert!(first.is_some() && claims.claim(40, 100).is_none());
    drop(first);
    assert!(claims.claim(70, 100).is_some() && claims.claim(71, 100).is_none());
}

#[test]
fn a_write_counts_against_each_new_allowance_for_as_long_as_it_is_under_way() {
    let claims = Arc::new(DiskClaims::default());
    claims.allow_writes(100);
    let first = claims.admit_write(60);
    claims.allow_writes(100);
    assert!(first.is_some() && claims.admit_write(60).is_none());
    drop(first);
    assert!(claims.admit_write(60).is_none(), "the disk has not been measured since");
    claims.allow_writes(100);
    assert!(claims.admit_write(60).is_some());
}

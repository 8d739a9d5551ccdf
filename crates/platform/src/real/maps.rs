//! Keeps the process within the number of memory maps that the system allows.
//!
//! Thousands of small indexes make hundreds of thousands of small files, and Linux allows 65,530 maps by default. So
//! once half of them are in use, small files are read into memory instead. What counts as small grows as the maps run
//! out, which leaves them to the files that need them most.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

const DEFAULT_MAX_MAPS: usize = 65_530;
/// A smaller file would take a whole page if it were mapped.
const PAGE_BYTES: u64 = 4096;
/// The size from which files are mapped doubles so many times over the second half of the maps.
const DOUBLINGS: usize = 24;

static IN_USE: AtomicUsize = AtomicUsize::new(0);
static MAPPED_BYTES: AtomicU64 = AtomicU64::new(0);
static MAX_MAPS: LazyLock<usize> = LazyLock::new(|| {
    let setting = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok();
    setting.and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT_MAX_MAPS)
});

/// The size of all the files that the process has mapped.
pub fn mapped_bytes() -> u64 {
    MAPPED_BYTES.load(Relaxed)
}

/// Leave to map one file of so many bytes, until this is dropped.
pub struct Permit(u64);

impl Permit {
    /// `None` if a file of this size is to be read instead.
    pub fn for_file(bytes: u64) -> Option<Permit> {
        (bytes >= min_mapped_bytes(IN_USE.load(Relaxed), *MAX_MAPS)).then(|| {
            IN_USE.fetch_add(1, Relaxed);
            MAPPED_BYTES.fetch_add(bytes, Relaxed);
            Permit(bytes)
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        IN_USE.fetch_sub(1, Relaxed);
        MAPPED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

fn min_mapped_bytes(in_use: usize, max_maps: usize) -> u64 {
    let half = (max_maps / 2).max(1);
    in_use.checked_sub(half).map_or(0, |beyond| PAGE_BYTES << (beyond * DOUBLINGS / half).min(DOUBLINGS))
}

#[test]
fn files_of_any_likely_size_leave_maps_for_the_allocator_and_the_threads() {
    let mapped = |bytes| (0..).take_while(|&in_use| bytes >= min_mapped_bytes(in_use, DEFAULT_MAX_MAPS)).count();
    assert_eq!(mapped(100), DEFAULT_MAX_MAPS / 2);
    assert!(mapped(1 << 20) > mapped(100));
    assert!(mapped(2 << 30) < DEFAULT_MAX_MAPS - 4000);
}

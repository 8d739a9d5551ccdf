//! The system allocator, less its `realloc`. glibc's locks the arena that a block first came from,
//! which is often the main thread's, and the clients then spend half of their time queueing for it.
//! mimalloc is no way out, as it takes 1.6 MB for each of up to 12,000 clients.

use std::alloc::{GlobalAlloc, Layout, System};

pub struct CopyOnGrowth;

// SAFETY: both methods pass their arguments to `System` unchanged. The provided `realloc` is built on them.
unsafe impl GlobalAlloc for CopyOnGrowth {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

/// glibc grows an arena by a page at a time, holding its lock and that of the whole address space. In a surge the
/// clients queue for those for seconds. Call this before there are threads.
pub fn grow_in_large_steps() {
    // SAFETY: `mallopt` only sets the allocator's parameters.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        // Setting any parameter stops this one from rising by itself to the same value.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

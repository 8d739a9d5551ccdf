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

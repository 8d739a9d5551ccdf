//! The allocator: mimalloc, behind a small stack of freed blocks for each thread and size.
//!
//! mimalloc hands out every block of a page before it reuses one that was freed. Requests allocate and free the same
//! few sizes over and over, and so kept walking into memory that had long left the cache. The block that was freed
//! last is still in it.

#![allow(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{cell::Cell, ptr};

/// Every block that can be kept has this alignment, and room for a link.
const GRAIN: usize = 16;
const LARGEST: usize = 256 << 10;
const CLASSES: usize = class_of(LARGEST).0 + 1;
/// A stack takes no more blocks once it holds this much.
const STACK_BYTES: usize = 32 << 10;
const MIN_BLOCKS: usize = 3;
/// With this many, no two stacks begin in the same set of the cache.
const MAX_BLOCKS: usize = 199;

/// For `#[global_allocator]`.
pub struct Allocator;

struct Stacks([Stack; CLASSES]);

/// Freed blocks of one size. They are not linked to each other, since many were last used on another core, and to follow a
/// link would mean waiting for that.
#[repr(C)]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCKS],
}

/// See [`large_block_bytes`].
static LARGE_BLOCK_BYTES: AtomicUsize = AtomicUsize::new(0);

/// How often [`ask_threads_to_tidy`] has been called.
static TIDYINGS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static TIDIED: Cell<usize> = const { Cell::new(0) };
    static STACKS: Stacks = const { Stacks([const { Stack::empty() }; CLASSES]) };
}

/// Has each thread give back what it keeps for itself, when it next needs a new block. No other thread can: not its
/// stacks, nor the pages of its own that others have emptied.
pub fn ask_threads_to_tidy() {
    TIDYINGS.fetch_add(1, Relaxed);
}

/// The bytes in use of the blocks that are too large to be kept, such as memtables'. They come and go seldom enough to count.
pub fn large_block_bytes() -> usize {
    LARGE_BLOCK_BYTES.load(Relaxed)
}

/// Takes note that a block has changed its size. One that does not exist has none.
#[inline]
fn count_if_large(before: usize, after: usize) {
    if before.max(after) > LARGEST {
        let counted = |size| if size > LARGEST { size } else { 0 };
        LARGE_BLOCK_BYTES.fetch_add(counted(after).wrapping_sub(counted(before)), Relaxed);
    }
}

#[inline]
fn tidy_if_asked() {
    #[cold]
    fn tidy(asked: usize) {
        TIDIED.set(asked);
        let _ = STACKS.try_with(Stacks::empty);
        // Not forced, so that the system calls which give the pages back are left to whoever asked.
        // SAFETY: any thread may call this at any time.
        unsafe { libmimalloc_sys::mi_collect(false) };
    }
    let asked = TIDYINGS.load(Relaxed);
    if TIDIED.get() != asked {
        tidy(asked);
    }
}

/// A size's class, and the size of that class's blocks. There are two classes to each doubling.
#[inline]
const fn class_of(size: usize) -> (usize, usize) {
    if size <= 2 * GRAIN {
        return if size <= GRAIN { (0, GRAIN) } else { (1, 2 * GRAIN) };
    }
    let step = (size - 1).ilog2() as usize - 1;
    let steps = ((size - 1) >> step) + 1;
    (2 * (step - GRAIN.ilog2() as usize) + steps - 1, steps << step)
}

/// The class of the blocks that serve a layout, if they are kept, and the layout that mimalloc knows them by.
#[inline]
fn classify(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > LARGEST || layout.align() > GRAIN {
        return (None, layout);
    }
    let (class, size) = class_of(layout.size());
    // SAFETY: the alignment is a power of two, and the size is small.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, GRAIN) })
}

impl Stack {
    const fn empty() -> Stack {
        Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; MAX_BLOCKS] }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.len.get().wrapping_sub(1);
        let block = self.blocks.get(top)?.get();
        self.len.set(top);
        Some(block)
    }

    /// Takes a block of this stack's size that nobody uses any more, if there is room for it.
    #[inline]
    unsafe fn push(&self, block: *mut u8, size: usize) -> bool {
        let len = self.len.get();
        let has_room = len < MAX_BLOCKS && (len < MIN_BLOCKS || len * size < STACK_BYTES);
        if has_room {
            self.blocks[len].set(block);
            self.len.set(len + 1);
        }
        has_room
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.empty();
    }
}

impl Stacks {
    fn empty(&self) {
        for block in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: every block came from mimalloc, which needs no size to free it.
            unsafe { libmimalloc_sys::mi_free(block.cast()) };
        }
    }
}

// SAFETY: every block comes from mimalloc, with at least the size and alignment of any layout in its class. It is in
// one stack, or with one owner, or back with mimalloc. While a thread is ending, its stacks are bypassed.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = classify(layout);
        let kept = class.and_then(|class| STACKS.try_with(|stacks| stacks.0[class].pop()).ok()?);
        kept.unwrap_or_else(|| {
            tidy_if_asked();
            count_if_large(0, layout.size());
            unsafe { MiMalloc.alloc(layout) }
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = classify(layout);
        let keep = |class: usize| STACKS.try_with(|stacks| unsafe { stacks.0[class].push(block, layout.size()) });
        if class.map(keep) != Some(Ok(true)) {
            count_if_large(layout.size(), 0);
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (classify(old).0, classify(new).0) {
                (None, None) => {
                    count_if_large(old.size(), size);
                    MiMalloc.realloc(block, old, size)
                }
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn each_class_has_one_size_that_is_large_enough() {
    let mut sizes = [0; CLASSES];
    for wanted in 1..=LARGEST {
        let (class, size) = class_of(wanted);
        assert!(size >= wanted && size % GRAIN == 0 && [0, size].contains(&sizes[class]), "{wanted}");
        sizes[class] = size;
    }
}

#[test]
fn a_thread_that_is_asked_to_tidy_keeps_no_blocks() {
    let allocate = |bytes| drop(std::hint::black_box(Vec::<u8>::with_capacity(bytes)));
    let kept = || STACKS.with(|stacks| stacks.0[CLASSES - 1].len.get());
    allocate(LARGEST);
    assert_eq!(kept(), 1);
    ask_threads_to_tidy();
    allocate(LARGEST + 1);
    assert_eq!(kept(), 0);
}

//! Notices when the mapped files that a process reads no longer fit in memory.
//!
//! While they fit, a read of one never waits, and no hint to the system is worth its call. Once they do not, readers ask the
//! disk for all that they will need at once, and wait for it off the workers. Nothing but speed depends on any of this, and a
//! simulation never finds memory short.

use crate::long_work::off_the_workers;
use crate::real::{mapped_bytes, pool_size};
use rustix::param::page_size;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// Memory is short if between two looks the process waited for the disk so often,
const MIN_FAULTS: u64 = 100;
/// and the machine read back so many pages that it had evicted. A start reads many, but for the first time.
const MIN_REFAULTS: u64 = 256;
/// It is then taken to stay so for so many looks, since reading ahead hides most waits.
const SHORT_FOR_LOOKS: u32 = 30;
/// Of a machine's memory. That leaves room for a merge, and for the data to grow while it is being rewritten.
const MAX_AMPLE_SHARE: f64 = 0.7;
/// A merge needs most of the rest.
const MAX_UNCROWDED_SHARE: f64 = 0.8;
/// Files of more than so many times the memory will not fit, however little garbage they have.
const MAX_FILES_THAT_MAY_FIT: f64 = 1.25;
/// A file is looked at so much at a time.
const STEP_BYTES: usize = 4 << 20;

static IS_SHORT: AtomicBool = AtomicBool::new(false);
static TOTAL_BYTES: AtomicU64 = AtomicU64::new(MemoryUse::UNLIMITED.total_bytes);
static USED_BYTES: AtomicU64 = AtomicU64::new(MemoryUse::UNLIMITED.used_bytes);
static READERS_ASIDE: AtomicUsize = AtomicUsize::new(0);

/// The memory of a machine, or of a container that has a limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MemoryUse {
    /// All that there is.
    pub total_bytes: u64,
    /// What heaps and mapped files take.
    pub used_bytes: u64,
}

impl MemoryUse {
    /// What is assumed where nobody has said.
    pub const UNLIMITED: MemoryUse = MemoryUse { total_bytes: u64::MAX, used_bytes: 0 };

    /// As it was last [noted](Self::note).
    pub fn now() -> MemoryUse {
        MemoryUse { total_bytes: TOTAL_BYTES.load(Relaxed), used_bytes: USED_BYTES.load(Relaxed) }
    }

    /// Makes it known to the whole process.
    pub fn note(self) {
        TOTAL_BYTES.store(self.total_bytes, Relaxed);
        USED_BYTES.store(self.used_bytes, Relaxed);
    }

    /// The share that is used.
    pub fn share(self) -> f64 {
        self.used_bytes as f64 / self.total_bytes as f64
    }

    /// Whether the process has mapped far more than would fit.
    pub fn is_outgrown(self) -> bool {
        mapped_bytes() as f64 > MAX_FILES_THAT_MAY_FIT * self.total_bytes as f64
    }
}

/// Whether the process has lately had to read back pages that were evicted.
#[inline]
pub fn is_memory_short() -> bool {
    IS_SHORT.load(Relaxed)
}

/// Whether that is so, or the machine is nearly full. Files should then be small, even if that makes them slower to read.
pub fn is_memory_tight() -> bool {
    MemoryUse::now().share() > MAX_AMPLE_SHARE || is_memory_short()
}

/// Whether it is fuller still, so that it is worth some work to free memory.
pub fn is_memory_crowded() -> bool {
    MemoryUse::now().share() > MAX_UNCROWDED_SHARE || is_memory_short()
}

/// Runs work that reads mapped files. If it may have to wait for them, it is done [`off_the_workers`], as far as there are
/// threads to spare.
#[inline]
pub fn reading_files<T>(work: impl FnOnce() -> T) -> T {
    struct Aside;
    impl Drop for Aside {
        fn drop(&mut self) {
            READERS_ASIDE.fetch_sub(1, Relaxed);
        }
    }

    if !is_memory_short() {
        return work();
    }
    let (others, _aside) = (READERS_ASIDE.fetch_add(1, Relaxed), Aside);
    if others < pool_size() / 4 { off_the_workers(work) } else { work() }
}

/// Starts reading part of a mapped file from the disk, unless it is in memory.
pub fn will_need(bytes: &[u8]) {
    /// Linux reads no more than its read-ahead for one call, and that is seldom less than this.
    const READ_AHEAD_BYTES: usize = 128 << 10;
    bytes.chunks(READ_AHEAD_BYTES).for_each(|step| advise(step, libc::MADV_WILLNEED));
}

/// Has a mapped file that is no longer wanted be the first to leave memory. Gives the bytes that it takes there.
pub fn release(file: &[u8]) -> usize {
    let release_step = |step: &[u8]| {
        #[cfg(target_os = "linux")]
        advise(step, libc::MADV_COLD);
        step.len().saturating_sub(missing_bytes(step))
    };
    file.chunks(STEP_BYTES).map(release_step).sum()
}

/// Runs work that reads all of some mapped bytes, once. If they were mostly not in memory, they are the first to leave it again.
pub fn reading_once<T>(bytes: &[u8], work: impl FnOnce() -> T) -> T {
    let missing = if is_memory_tight() { missing_bytes(bytes) } else { 0 };
    if missing > 0 {
        will_need(bytes);
    }
    let result = work();
    if missing > bytes.len() / 2 {
        release(bytes);
    }
    result
}

/// Reads what is not in memory of a mapped file, and takes that from `room`, until none is left.
pub fn bring_back(file: &[u8], room: &mut usize) {
    for step in file.chunks(STEP_BYTES) {
        let missing = if *room > 0 { missing_bytes(step) } else { return };
        if missing > 0 {
            *room = room.saturating_sub(missing);
            will_need(step);
            #[cfg(target_os = "linux")]
            advise(step, libc::MADV_POPULATE_READ);
        }
    }
}

/// Where the first page of some bytes starts, and how far it is from there to their end.
fn pages_of(bytes: &[u8]) -> (*mut libc::c_void, usize) {
    let before = bytes.as_ptr().addr() % page_size();
    (bytes.as_ptr().wrapping_sub(before).cast_mut().cast(), before + bytes.len())
}

#[allow(unsafe_code)]
fn advise(bytes: &[u8], advice: libc::c_int) {
    let (start, len) = pages_of(bytes);
    // SAFETY: none of this module's advice changes what memory holds, and the pages are those of a slice that is borrowed.
    unsafe { libc::madvise(start, len, advice) };
}

/// Those of its pages that are not in memory, as far as the system says.
#[allow(unsafe_code)]
pub(crate) fn missing_bytes(bytes: &[u8]) -> usize {
    let (start, len) = pages_of(bytes);
    let mut pages = vec![1_u8; len.div_ceil(page_size())];
    // SAFETY: it writes one byte for each page of the range, and there is room for those.
    unsafe { libc::mincore(start, len, pages.as_mut_ptr().cast()) };
    pages.iter().filter(|&&page| page & 1 == 0).count() * page_size()
}

/// Keeps [`is_memory_short`] up to date.
#[derive(Default)]
pub struct Watch {
    faults: u64,
    /// Unless the last look had no cause to count them.
    refaults: Option<u64>,
    looks_left: u32,
}

impl Watch {
    /// To be called about once a second.
    pub fn look(&mut self) {
        let is_short = self.judge(major_faults().unwrap_or(0), refaults);
        if is_short && !IS_SHORT.swap(true, Relaxed) {
            tracing::warn!("memory is short: searches are reading the data from the disk, and will be slower");
        } else if !is_short && IS_SHORT.swap(false, Relaxed) {
            tracing::info!("memory is no longer short");
        }
    }

    fn judge(&mut self, faults: u64, refaults: impl FnOnce() -> Option<u64>) -> bool {
        let has_waited = faults >= std::mem::replace(&mut self.faults, faults) + MIN_FAULTS;
        let before = std::mem::replace(&mut self.refaults, has_waited.then(refaults).flatten());
        let is_short = before.zip(self.refaults).is_some_and(|(before, now)| now >= before + MIN_REFAULTS);
        self.looks_left = if is_short { SHORT_FOR_LOOKS } else { self.looks_left.saturating_sub(1) };
        self.looks_left > 0
    }
}

#[allow(unsafe_code)]
fn major_faults() -> Option<u64> {
    let mut usage = std::mem::MaybeUninit::<libc::rusage>::uninit();
    // SAFETY: the call fills the structure in if it succeeds, and only then is that read.
    unsafe {
        (libc::getrusage(libc::RUSAGE_SELF, usage.as_mut_ptr()) == 0).then(|| usage.assume_init().ru_majflt as u64)
    }
}

/// Only Linux says. Before 5.9 it had one count for files and swap.
fn refaults() -> Option<u64> {
    let counts = std::fs::read_to_string("/proc/vmstat").ok()?;
    let names = ["workingset_refault_file ", "workingset_refault "];
    counts.lines().find_map(|line| names.iter().find_map(|name| line.strip_prefix(name)))?.parse().ok()
}

#[test]
fn memory_is_short_only_if_the_process_waits_for_pages_that_had_been_evicted() {
    let judge = |faults: u64, refaults: u64| {
        let mut watch = Watch::default();
        let verdicts = (1..60).map(|look| watch.judge(faults * look.min(5), || Some(refaults * look.min(5))));
        verdicts.filter(|&is_short| is_short).count()
    };
    assert_eq!([judge(5000, 0), judge(3, 5000), judge(5000, 5000)], [0, 0, 3 + SHORT_FOR_LOOKS as usize]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_is_brought_back_as_far_as_there_is_room() {
    // Pages that were never written are not in memory, whatever the file system.
    let directory = tempfile::tempdir().unwrap();
    std::fs::File::create(directory.path().join("file")).unwrap().set_len(4 * STEP_BYTES as u64).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _within = runtime.enter();
    let file = crate::Host::real(directory.path()).unwrap().dir().map_on_demand("file").unwrap();
    assert_eq!(release(&file), 0);
    let mut room = STEP_BYTES + 1;
    bring_back(&file, &mut room);
    assert_eq!((room, release(&file)), (0, 2 * STEP_BYTES));
}

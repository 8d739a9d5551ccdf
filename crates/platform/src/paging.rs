//! Notices when the mapped files that a process reads no longer fit in memory.
//!
//! While they fit, a read of one never waits, and no hint to the system is worth its call. Once many reads do, readers ask the
//! disk for all that they will need at once, and wait for it off the workers. Nothing but speed depends on any of this, and a
//! simulation never finds memory short.

use crate::real::{PAGE_WAITERS, mapped_bytes};
use rustix::param::page_size;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::sync::oneshot;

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
/// A hint takes about a microsecond, and a wait a hundred. But a hint takes a core, so it is given only if less than this share of
/// the files is in memory.
const MAX_RESIDENT_IF_FAR_SHORT: f64 = 0.75;
/// A file is looked at so much at a time.
const STEP_BYTES: usize = crate::huge_pages::HUGE_PAGE_BYTES;
/// While memory is short, one read in so many looks whether its pages are there. It is a prime, since reads come in patterns.
const SAMPLED_ONE_IN: u32 = 61;
/// A hint takes about a twentieth as long as the wait that it may spare.
const MIN_MISSES_IN_64: u32 = 4;
/// A longer read is a merge's, which is worth a hint in any case.
const LONG_READ_BYTES: usize = 512 << 10;

static IS_SHORT: AtomicBool = AtomicBool::new(false);
static IS_FAR_SHORT: AtomicBool = AtomicBool::new(false);
static TOTAL_BYTES: AtomicU64 = AtomicU64::new(MemoryUse::UNLIMITED.total_bytes);
static USED_BYTES: AtomicU64 = AtomicU64::new(MemoryUse::UNLIMITED.used_bytes);
static MISSES: Misses = Misses(AtomicU64::new(0));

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

/// Whether so much is missing that any read may well have to wait.
#[inline(always)]
pub fn is_memory_far_short() -> bool {
    IS_FAR_SHORT.load(Relaxed)
}

/// Whether memory is short, or the machine is nearly full. Files should then be small, even if that makes them slower to read.
pub fn is_memory_tight() -> bool {
    MemoryUse::now().share() > MAX_AMPLE_SHARE || is_memory_short()
}

/// Whether it is fuller still, so that it is worth some work to free memory.
pub fn is_memory_crowded() -> bool {
    MemoryUse::now().share() > MAX_UNCROWDED_SHARE || is_memory_short()
}

/// Whether memory is so short that many reads find their pages missing. If few do, to guard against that costs more than to wait.
#[inline]
pub fn are_misses_common() -> bool {
    is_memory_short() && MISSES.are_common()
}

/// Like [`will_need`], but only if that is likely to be worth its call. For while memory is short.
pub fn may_need(bytes: &[u8]) {
    thread_local!(static CALLS: Cell<u32> = const { Cell::new(0) });
    let is_long = bytes.len() > LONG_READ_BYTES;
    if !is_long && !bytes.is_empty() && CALLS.replace(CALLS.get().wrapping_add(1)).is_multiple_of(SAMPLED_ONE_IN) {
        MISSES.observe(missing_bytes(bytes) > 0);
    }
    if is_long || MISSES.are_common() {
        will_need(bytes);
    }
}

/// A bit for each of the last 64 reads that were sampled, which is set if it found a page missing.
struct Misses(AtomicU64);

impl Misses {
    fn observe(&self, is_miss: bool) {
        self.0.store(self.0.load(Relaxed) << 1 | u64::from(is_miss), Relaxed);
    }

    fn are_common(&self) -> bool {
        self.0.load(Relaxed).count_ones() >= MIN_MISSES_IN_64
    }
}

/// Runs work that is likely to wait for pages of mapped files, on one of a few threads that do nothing else. For while
/// [misses are common](are_misses_common).
///
/// In any other pool, it would add threads that the rest of that pool's work then goes round. The allocator keeps many
/// megabytes for each of those, which makes memory shorter still.
pub async fn waiting_for_pages<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, output) = oneshot::channel();
    // Work that nobody waits for any more must not lengthen the queue.
    PAGE_WAITERS.spawn_blocking(move || !done.is_closed() && done.send(work()).is_ok());
    output.await.expect("the work has panicked")
}

/// Starts reading part of a mapped file from the disk, unless it is in memory.
pub fn will_need(bytes: &[u8]) {
    /// Linux reads no more than its read-ahead for one call, and that is seldom less than this.
    const READ_AHEAD_BYTES: usize = 128 << 10;
    bytes.chunks(READ_AHEAD_BYTES).for_each(|step| advise(step, libc::MADV_WILLNEED));
}

/// The same for a few bytes, unless this thread has just asked for their pages.
#[cold]
pub fn will_soon_read(bytes: &[u8]) {
    const REMEMBERED: usize = 16;
    thread_local!(static ASKED: [Cell<usize>; REMEMBERED] = const { [const { Cell::new(0) }; REMEMBERED] });
    let pages = bytes.as_ptr().addr() / page_size()..bytes.as_ptr_range().end.addr().div_ceil(page_size());
    if ASKED.with(|asked| pages.filter(|&page| asked[page % REMEMBERED].replace(page) != page).count() > 0) {
        will_need(bytes);
    }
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
            read_back(step, missing >= step.len());
        }
    }
}

/// A step that is missing altogether comes back as a huge page, which spares random reads most of their TLB misses.
#[cfg(target_os = "linux")]
fn read_back(bytes: &[u8], is_all_missing: bool) {
    if is_all_missing {
        advise(bytes, libc::MADV_HUGEPAGE);
        crate::huge_pages::for_a_file(|| advise(&bytes[..1], libc::MADV_POPULATE_READ));
    }
    will_need(bytes);
    // That leaves it as `Dir::map_resident` had.
    [libc::MADV_POPULATE_READ, libc::MADV_NOHUGEPAGE, libc::MADV_RANDOM].into_iter().for_each(|it| advise(bytes, it));
}

#[cfg(not(target_os = "linux"))]
fn read_back(bytes: &[u8], _: bool) {
    will_need(bytes);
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
        let is_far_short = |resident: u64| (resident as f64) < MAX_RESIDENT_IF_FAR_SHORT * mapped_bytes() as f64;
        IS_FAR_SHORT.store(is_short && resident_file_bytes().is_some_and(is_far_short), Relaxed);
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

/// Only Linux says.
fn resident_file_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(2)?.parse().ok()?;
    Some(pages * page_size() as u64)
}

/// Likewise. Before 5.9 it had one count for files and swap.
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

#[test]
fn misses_are_common_only_while_many_of_the_latest_reads_have_one() {
    let misses = Misses(AtomicU64::new(0));
    let are_common_at = |one_in: u32| {
        (1..=100_u32).for_each(|read| misses.observe(read.is_multiple_of(one_in)));
        misses.are_common()
    };
    assert_eq!([50, 10, 50].map(are_common_at), [false, true, false]);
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

//! A memory budget: how an operator writes it, and how the allocator is kept to it.

use epochal_platform::huge_pages;
use epochal_platform::paging::{self, MemoryUse};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::str::FromStr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Below this, what every node needs leaves no room for the shares.
const MIN_MEBIBYTES: usize = 768;
const MIN_BYTES_FOR_HUGE_PAGES: usize = 2 << 30;
const CHECK_EVERY: Duration = Duration::from_millis(100);
const LOOK_AT_MACHINE_EVERY: Duration = Duration::from_secs(5);
/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// A whole number of mebibytes, written like `768M` or `8G`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Memory(usize);

impl Memory {
    pub fn bytes(self) -> usize {
        self.0 << 20
    }
}

impl FromStr for Memory {
    type Err = String;

    fn from_str(text: &str) -> Result<Memory, String> {
        let number = |unit| text.to_ascii_uppercase().strip_suffix(unit)?.parse::<u32>().ok().map(|n| n as usize);
        match number('M').or(number('G').map(|gibibytes| gibibytes << 10)) {
            Some(mebibytes) if mebibytes >= MIN_MEBIBYTES => Ok(Memory(mebibytes)),
            Some(_) => Err(format!("a node needs at least {MIN_MEBIBYTES}M")),
            None => Err(format!("`{text}` is not a size such as 768M or 8G")),
        }
    }
}

impl TryFrom<String> for Memory {
    type Error = String;

    fn try_from(text: String) -> Result<Memory, String> {
        text.parse()
    }
}

impl From<Memory> for String {
    fn from(Memory(mebibytes): Memory) -> String {
        format!("{mebibytes}M")
    }
}

/// Turns huge pages off for good in a small node, except for its code. Call it before [`keep_freed_pages`].
///
/// Such a node would give them up in its first surge anyway, but only after clearing them had taken a quarter of its
/// cores' time, just when requests were waiting.
pub fn spare_a_small_node_huge_pages(budget: usize) {
    if budget < MIN_BYTES_FOR_HUGE_PAGES {
        huge_pages::forbid();
    }
}

/// Stops the allocator from giving freed pages back of its own accord. Call it before any thread is started.
///
/// A node frees a memtable every few seconds and soon needs as much again. The allocator would give those pages back
/// from whichever thread is serving a request, and in pieces so small that they break the huge pages up.
pub fn keep_freed_pages() {
    set_purge_delay(usual_purge_delay());
}

/// In milliseconds.
fn usual_purge_delay() -> i32 {
    // Nodes that do without huge pages are many to a machine, and one can use what another has freed.
    // The allocator has a value for "never", but with that it would not give pages back when told to either.
    if huge_pages::are_allowed() { i32::MAX } else { 30_000 }
}

#[allow(unsafe_code)]
fn set_purge_delay(millis: i32) {
    // SAFETY: one thread at a time sets it. It is one aligned word, which the others read afresh for each page that they
    // free, and either value suits them.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, millis.into()) };
}

/// Looks after the allocator for ever, and tells `report` how much memory the process has.
pub fn give_back_freed_pages(budget: usize, report: impl Fn(usize)) -> ! {
    let purge_policy = PurgePolicy::new(budget);
    let mut peaks = Peaks::default();
    let mut looked = Instant::now();
    let mut looked_at_machine = None::<Instant>;
    let (mut paging, mut looked_at_paging) = (paging::Watch::default(), Instant::now());
    loop {
        let bytes = anonymous_bytes().unwrap_or(0);
        report(bytes);
        purge_policy.meet(bytes);
        peaks.note_large_blocks(epochal_allocator::large_block_bytes());
        if looked_at_paging.elapsed() >= Duration::from_secs(1) {
            looked_at_paging = Instant::now();
            paging.look();
        }
        if looked_at_machine.is_none_or(|looked| looked.elapsed() >= LOOK_AT_MACHINE_EVERY) {
            looked_at_machine = Some(Instant::now());
            memory_use(|path| std::fs::read_to_string(path).ok()).unwrap_or(MemoryUse::UNLIMITED).note();
            // A freed page that is kept would push out one that searches read, which costs far more than it saves.
            if paging::is_memory_short() {
                epochal_allocator::ask_threads_to_tidy();
            }
            if paging::is_memory_crowded() {
                collect();
            }
        }
        if looked.elapsed() >= Peaks::LOOK_EVERY {
            looked = Instant::now();
            if peaks.has_passed_one(bytes) {
                collect();
            }
        }
        // For a node that holds next to nothing, looking this often would be a third of all that it does.
        std::thread::sleep(if bytes < budget / 64 { 10 * CHECK_EVERY } else { CHECK_EVERY });
    }
}

/// By Linux's account, which `read` gives the files of. Where control groups set limits, the lowest counts.
fn memory_use(read: impl Fn(&Path) -> Option<String>) -> Option<MemoryUse> {
    let meminfo = read(Path::new("/proc/meminfo"))?;
    let used_bytes = (bytes_of(&meminfo, "AnonPages:")? + bytes_of(&meminfo, "Mapped:")?) as u64;
    let machine = MemoryUse { total_bytes: bytes_of(&meminfo, "MemTotal:")? as u64, used_bytes };

    let groups = read(Path::new("/proc/self/cgroup")).unwrap_or_default();
    let versions = [
        ("::/", "/sys/fs/cgroup", "memory.max", ["anon ", "file_mapped "]),
        (":memory:/", "/sys/fs/cgroup/memory", "memory.limit_in_bytes", ["total_rss ", "total_mapped_file "]),
    ];
    let mut limits = vec![machine];
    for (marker, root, limit, labels) in versions {
        let Some((_, own)) = groups.lines().find_map(|line| line.split_once(marker)) else { continue };
        limits.extend(Path::new(own).ancestors().filter_map(|group| {
            let group = Path::new(root).join(group);
            let total_bytes = read(&group.join(limit))?.trim().parse().ok().filter(|&it| it < machine.total_bytes)?;
            let counts = read(&group.join("memory.stat"))?;
            let count = |label| counts.lines().find_map(|line| line.strip_prefix(label))?.parse::<u64>().ok();
            Some(MemoryUse { total_bytes, used_bytes: labels.into_iter().map(count).sum::<Option<u64>>()? })
        }));
    }
    limits.into_iter().min_by_key(|memory| memory.total_bytes)
}

/// Gives back every page that is free.
#[allow(unsafe_code)]
fn collect() {
    // SAFETY: any thread may call this at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// Notices when a node has stopped growing, at a size well above its usual one, as after a bulk load. To give pages
/// back just then, and not again under steady traffic, leaves most huge pages whole.
#[derive(Default)]
struct Peaks {
    /// The size at the last look.
    last: usize,
    /// Where it levelled out after pages were last given back.
    usual: usize,
    is_levelling_out: bool,
    /// The most that large blocks have taken since the last look, and since pages were last given back.
    large_lately: usize,
    large_at_most: usize,
}

impl Peaks {
    const LOOK_EVERY: Duration = Duration::from_secs(30);

    fn note_large_blocks(&mut self, bytes: usize) {
        self.large_lately = self.large_lately.max(bytes);
        self.large_at_most = self.large_at_most.max(bytes);
    }

    fn has_passed_one(&mut self, bytes: usize) -> bool {
        // A long load makes its own size the usual one, and its end shows only in what is in use.
        let large = std::mem::take(&mut self.large_lately);
        if self.large_at_most - large > bytes / 8 && self.large_at_most > large + large / 2 {
            *self = Peaks { is_levelling_out: true, ..Peaks::default() };
            return true;
        }
        let last = std::mem::replace(&mut self.last, bytes);
        if bytes > last + last / 20 {
            return false;
        }
        if std::mem::take(&mut self.is_levelling_out) {
            self.usual = bytes;
        } else if bytes > self.usual + self.usual / 2 {
            self.last = 0;
            self.is_levelling_out = true;
        }
        self.is_levelling_out
    }
}

/// The allocator spends memory on speed in two ways, and both end while the process has more than half of its budget.
///
/// It keeps freed pages. And it asks for huge pages, so that touching one byte makes 2 MiB resident, and the kernel
/// fills the holes in again where parts of one were given back.
struct PurgePolicy {
    budget: usize,
    usual_purge_delay: i32,
}

impl PurgePolicy {
    fn new(budget: usize) -> PurgePolicy {
        PurgePolicy { budget, usual_purge_delay: usual_purge_delay() }
    }

    /// Past this, threads give up what they keep for themselves. That is as much in a small node as in a large one, and
    /// a thread gives it up only when it next runs, so a small node has to ask early.
    fn tidying_mark(&self) -> usize {
        const KEPT_BY_THREADS_BYTES: usize = 512 << 20;
        self.budget - KEPT_BY_THREADS_BYTES.clamp(self.budget / 6, self.budget / 2)
    }

    /// Past this, pages are given back the moment that they are freed. Between two looks, large requests can free some
    /// hundred megabytes in pieces that the next ones cannot use, which a node this near its budget has no room for.
    fn purging_mark(&self) -> usize {
        const FREED_BETWEEN_LOOKS_BYTES: usize = 704 << 20;
        self.budget.saturating_sub(FREED_BETWEEN_LOOKS_BYTES).max(self.budget / 4)
    }

    fn purge_delay(&self, bytes: usize) -> i32 {
        if bytes > self.purging_mark() { 0 } else { self.usual_purge_delay }
    }

    fn meet(&self, bytes: usize) {
        set_purge_delay(self.purge_delay(bytes));
        // This slows down the threads that do the work, so it comes last.
        if bytes > self.tidying_mark() {
            epochal_allocator::ask_threads_to_tidy();
        }
        if bytes > self.budget / 2 {
            huge_pages::allow_for_the_heap(false);
            collect();
        } else if bytes < self.budget / 3 {
            huge_pages::allow_for_the_heap(true);
        }
    }
}

/// What is resident, other than files. Only Linux says.
fn anonymous_bytes() -> Option<usize> {
    // To open and read `status` instead would be a quarter of all that an idle node does.
    static COUNTS: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 128];
    let len = COUNTS.as_ref()?.read_at(&mut line, 0).ok()?;
    let mut pages = str::from_utf8(&line[..len]).ok()?.split(' ').skip(1).map(|count| count.parse::<usize>().ok());
    let (resident, of_files) = (pages.next()??, pages.next()??);
    Some(resident.saturating_sub(of_files) * rustix::param::page_size())
}

fn bytes_of(listing: &str, label: &str) -> Option<usize> {
    let kibibytes = listing.lines().find_map(|line| line.strip_prefix(label))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<usize>().ok()? << 10)
}

#[cfg(target_os = "linux")]
#[test]
fn the_memory_of_the_process_is_what_its_status_says() {
    let touched = std::hint::black_box(vec![1_u8; 256 << 20]);
    let status = || bytes_of(&std::fs::read_to_string("/proc/self/status").unwrap(), "RssAnon:").unwrap();
    // Other tests allocate meanwhile.
    let agrees = |_| anonymous_bytes().unwrap().abs_diff(status()) < touched.len() / 64;
    assert!((0..100).any(agrees));
}

#[test]
fn a_size_needs_a_unit_and_must_be_enough() {
    assert_eq!("2g".parse::<Memory>().map(Memory::bytes), Ok(2 << 30));
    assert_eq!("768M".parse::<Memory>().map(String::from), Ok("768M".into()));
    assert!(["512", "100M", "1.5G", "G"].iter().all(|text| text.parse::<Memory>().is_err()));
}

#[test]
fn a_node_that_is_short_of_memory_does_without_huge_pages_until_it_has_plenty() {
    let were_allowed = huge_pages::are_allowed();
    let purge_policy = PurgePolicy::new(600);
    let allowed = [250, 350, 250, 150].map(|bytes| {
        purge_policy.meet(bytes);
        huge_pages::are_allowed()
    });
    assert_eq!(allowed, [were_allowed, false, false, were_allowed]);
}

#[test]
fn only_a_node_that_is_near_its_budget_gives_pages_back_at_once() {
    let is_prompt = |budget: usize, mebibytes: usize| PurgePolicy::new(budget << 20).purge_delay(mebibytes << 20) == 0;
    assert!(is_prompt(1024, 400) && is_prompt(8192, 7600));
    assert!(!is_prompt(1024, 200) && !is_prompt(8192, 6000));
}

#[test]
fn pages_are_given_back_once_after_each_peak() {
    let mut peaks = Peaks::default();
    let load_then_traffic = [100, 270, 272, 120, 170, 172, 180, 188, 196];
    let surge_then_traffic = [400, 400, 190, 191, 192];
    let sizes = load_then_traffic.into_iter().chain(surge_then_traffic);
    assert_eq!(Vec::from_iter(sizes.filter(|&bytes| peaks.has_passed_one(bytes))), [272, 400]);
}

#[test]
fn pages_are_given_back_at_the_end_of_a_load_that_lasted_long_enough_to_seem_usual() {
    let mut peaks = Peaks::default();
    let load = [(2000, 900), (3000, 1300), (3000, 1200), (2900, 1300), (3000, 1100), (3001, 1300)];
    let traffic = [(3002, 500), (900, 450), (1000, 520), (1000, 480), (1000, 500)];
    let is_given_back = |&(bytes, large): &(usize, usize)| {
        peaks.note_large_blocks(large);
        peaks.has_passed_one(bytes)
    };
    assert_eq!(Vec::from_iter(load.into_iter().chain(traffic).filter(is_given_back)), [(3000, 1200), (3002, 500)]);
}

#[test]
fn a_machine_is_crowded_by_what_is_mapped_and_not_by_what_is_merely_cached() {
    let meminfo = |mapped| format!("MemTotal: 1000 kB\nCached: 880 kB\nAnonPages:   100 kB\nMapped:  {mapped} kB\n");
    let share = |mapped| memory_use(|path| path.ends_with("meminfo").then(|| meminfo(mapped))).map(MemoryUse::share);
    assert_eq!([600, 750].map(share), [Some(0.7), Some(0.85)]);
}

#[test]
fn a_container_has_the_memory_of_its_lowest_limit() {
    let of = |groups: &str| {
        let contents = |path: &Path| match path.to_str()? {
            "/proc/meminfo" => Some("MemTotal: 1000 kB\nAnonPages: 1 kB\nMapped: 1 kB\n"),
            "/proc/self/cgroup" => Some(groups),
            "/sys/fs/cgroup/pod/node/memory.max" => Some("max\n"),
            "/sys/fs/cgroup/pod/memory.max" | "/sys/fs/cgroup/memory/memory.limit_in_bytes" => Some("900\n"),
            "/sys/fs/cgroup/pod/memory.stat" => Some("anon 100\nanon_thp 7\nfile 790\nfile_mapped 500\n"),
            "/sys/fs/cgroup/memory/memory.stat" => Some("total_rss_huge 7\ntotal_rss 200\ntotal_mapped_file 500\n"),
            _ => None,
        };
        memory_use(|path| contents(path).map(String::from)).map(|it| (it.total_bytes, it.used_bytes)).unwrap()
    };
    assert_eq!(
        ["0::/pod/node", "4:memory:/docker/1\n0::/", "0::/"].map(of),
        [(900, 600), (900, 700), (1_024_000, 2048)]
    );
}

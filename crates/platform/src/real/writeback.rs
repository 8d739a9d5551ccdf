//! Sends large files to the disk a step at a time, while their writers go on.
//!
//! Left to the kernel, a segment would go all at once, and the logs' syncs would queue behind it. So one thread sends the steps
//! of all files, in its [turns](super::turns). Flushes go first, and merges rest while the disk is
//! [congested](super::congestion). Nothing here makes a file durable. It only leaves its last sync little to do.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Instant;
use std::{fs, io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::turns::Turns;
use super::{congestion, process::IS_LOWERED};

/// A writer may be so many steps ahead of the disk.
const MAX_UNSENT: usize = 8;
/// While a flush waits for the disk, applying may soon wait for the flush. So a turn then takes up to so many of its steps.
const STEPS_IF_AWAITED: usize = 4;

/// Oldest first. A step leaves only once it has been sent.
static STEPS: Mutex<VecDeque<Step>> = Mutex::new(VecDeque::new());
static ARRIVED: Condvar = Condvar::new();
static SENT: Condvar = Condvar::new();
static HAS_THREAD: LazyLock<bool> =
    LazyLock::new(|| thread::Builder::new().name("writeback".into()).spawn(send_steps).is_ok());

/// Starts the thread, which would otherwise take its low priority from the first merge.
pub(super) fn start() {
    LazyLock::force(&HAS_THREAD);
}

/// A file that is being sent.
pub(super) struct Writeback(Arc<Target>);

struct Target {
    file: fs::File,
    /// Whether its writer has a low priority, as a merge does.
    gives_way: bool,
    /// The kernel tells of a failure only once, so the file's own sync would not.
    failure: OnceLock<io::Error>,
}

struct Step {
    target: Arc<Target>,
    bytes: Range<u64>,
    is_awaited: bool,
}

impl Writeback {
    pub fn of(file: &fs::File) -> io::Result<Writeback> {
        let target = Target { file: file.try_clone()?, gives_way: IS_LOWERED.get(), failure: OnceLock::new() };
        Ok(Writeback(Arc::new(target)))
    }

    /// Takes the bytes that have just been appended.
    pub fn add(&self, bytes: Range<u64>) -> io::Result<()> {
        if !*HAS_THREAD {
            return send(&self.0.file, bytes);
        }
        STEPS.lock().push_back(Step { target: self.0.clone(), bytes, is_awaited: false });
        ARRIVED.notify_one();
        self.wait_for_all_but(MAX_UNSENT)
    }

    pub fn finish(&self) -> io::Result<()> {
        self.wait_for_all_but(0)
    }

    fn wait_for_all_but(&self, unsent: usize) -> io::Result<()> {
        SENT.wait_while(&mut STEPS.lock(), |steps| {
            let is_own = |step: &Step| Arc::ptr_eq(&step.target, &self.0);
            let must_wait = steps.iter().filter(|step| is_own(step)).count() > unsent;
            steps.iter_mut().filter(|step| is_own(step)).for_each(|step| step.is_awaited = must_wait);
            must_wait
        });
        self.0.failure.get().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }
}

/// A file that has been given up need not be sent.
impl Drop for Writeback {
    fn drop(&mut self) {
        STEPS.lock().retain(|step| !Arc::ptr_eq(&step.target, &self.0));
    }
}

fn send_steps() {
    super::pinning::unpin();
    let (mut turns, mut steps, mut rest_ends) = (Turns::new(), STEPS.lock(), Instant::now());
    loop {
        let began = Instant::now();
        let Some((target, bytes)) = choose(&steps, began < rest_ends) else {
            match steps.is_empty() {
                true => ARRIVED.wait(&mut steps),
                false => _ = ARRIVED.wait_until(&mut steps, rest_ends),
            }
            continue;
        };
        if let Err(error) = MutexGuard::unlocked(&mut steps, || turns.take(|| send(&target.file, bytes.clone()))) {
            target.failure.get_or_init(|| error);
        }
        steps.retain(|step| !Arc::ptr_eq(&step.target, &target) || step.bytes.end > bytes.end);
        SENT.notify_all();
        if target.gives_way {
            // A node with more stores has as much more to merge.
            let waiting = steps.iter().filter(|step| step.target.gives_way && step.is_awaited);
            let merges = BTreeSet::from_iter(waiting.map(|step| Arc::as_ptr(&step.target))).len().max(1);
            let now = Instant::now();
            rest_ends = now + congestion::DISK.lock().rest_after(now - began, now) / merges as u32;
        }
        // To close a removed file frees it, which is slow.
        MutexGuard::unlocked(&mut steps, || drop(target));
    }
}

/// What to send in the next turn.
fn choose(steps: &VecDeque<Step>, do_merges_rest: bool) -> Option<(Arc<Target>, Range<u64>)> {
    let Some(first) = steps.iter().find(|step| !step.target.gives_way) else {
        return steps.front().filter(|_| !do_merges_rest).map(|step| (step.target.clone(), step.bytes.clone()));
    };
    let own = steps.iter().filter(|step| Arc::ptr_eq(&step.target, &first.target));
    let last = own.take(if first.is_awaited { STEPS_IF_AWAITED } else { 1 }).last()?;
    Some((first.target.clone(), first.bytes.start..last.bytes.end))
}

/// Unlike a sync, this neither writes the file's length nor empties the disk's own cache.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn send(file: &fs::File, Range { start, end }: Range<u64>) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes only integers, and the file is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, (end - start) as _, flags) } == 0 {
        return Ok(());
    }
    // Some sandboxes lack the call.
    let error = io::Error::last_os_error();
    if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) { file.sync_data() } else { Err(error) }
}

#[cfg(not(target_os = "linux"))]
fn send(file: &fs::File, _: Range<u64>) -> io::Result<()> {
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_goes_before_merges_and_takes_a_longer_turn_only_while_it_waits() {
        let target = |gives_way| Target { file: tempfile::tempfile().unwrap(), gives_way, failure: OnceLock::new() };
        let [merge, flush] = [true, false].map(target).map(Arc::new);
        let next = |targets: &[&Arc<Target>], is_awaited, do_merges_rest| {
            let step = |at| targets.iter().map(move |&it| Step { target: it.clone(), bytes: at..at + 1, is_awaited });
            choose(&(0..9).flat_map(step).collect(), do_merges_rest).map(|(target, bytes)| (target.gives_way, bytes))
        };
        assert_eq!(next(&[&merge, &flush], false, false), Some((false, 0..1)));
        assert_eq!(next(&[&merge, &flush], true, true), Some((false, 0..4)));
        assert_eq!([next(&[&merge], true, false), next(&[&merge], true, true)], [Some((true, 0..1)), None]);
    }

    #[test]
    fn a_step_that_fails_behind_its_writer_fails_the_file() {
        let (_reader, pipe) = io::pipe().unwrap();
        let writeback = Writeback::of(&std::os::fd::OwnedFd::from(pipe).into()).unwrap();
        let _ = writeback.add(0..1);
        assert!(writeback.finish().is_err() && writeback.finish().is_err() && writeback.add(1..2).is_err());
    }
}

//! Keeps each worker on a core of its own.
//!
//! Workers sleep and wake thousands of times a second. On a busy machine Linux then puts them behind one another while other cores
//! idle, and moves them away from what they have in the caches. All other threads stay free to move, and so fill the gaps.
//! journal/request-path/pinned-workers.md has the figures.

use std::cell::Cell;
use std::sync::OnceLock;

static CORES: OnceLock<Vec<usize>> = OnceLock::new();

thread_local!(static PINNED_TO: Cell<Option<usize>> = const { Cell::new(None) });

/// Has the workers take these cores in turn. Call it before there is a runtime. It fails with one that this process may not use.
pub fn pin_workers_to(of_workers: Vec<usize>) -> Result<(), usize> {
    let all = allowed_cores();
    of_workers.iter().find(|core| !all.contains(core)).map_or(Ok(()), |&core| Err(core))?;
    if !of_workers.is_empty() {
        CORES.get_or_init(|| of_workers);
    }
    Ok(())
}

/// Is called before a thread runs a task. Threads take over from one another as a worker, when one leaves for long work.
pub(crate) fn take_core_of_worker(worker: impl FnOnce() -> Option<usize>) {
    let Some(of_workers) = CORES.get() else { return };
    let Some(core) = worker().map(|worker| of_workers[worker % of_workers.len()]) else { return };
    // An operator may have moved the process to other cores since it started.
    if PINNED_TO.replace(Some(core)) != Some(core) && allowed_cores().contains(&core) {
        confine(&[core]);
    }
}

/// Lets this thread run anywhere. Every new one must call it, since it has the cores of the thread that started it.
pub(crate) fn unpin() {
    if CORES.get().is_some() {
        PINNED_TO.set(None);
        confine(&allowed_cores());
    }
}

/// The same, for a thread that may be a worker.
pub(crate) fn leave_core_of_worker() {
    if PINNED_TO.get().is_some() {
        unpin();
    }
}

/// The cores that the process may run on, as its first thread has them. There are none where the system does not tell.
pub fn allowed_cores() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(set) = rustix::thread::sched_getaffinity(Some(rustix::process::getpid())) {
        return (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
    }
    Vec::new()
}

/// If that fails, the thread stays where the system has put it.
#[allow(unused_variables, reason = "only Linux has this")]
fn confine(cores: &[usize]) {
    #[cfg(target_os = "linux")]
    {
        let mut set = rustix::thread::CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        let _ = rustix::thread::sched_setaffinity(None, &set);
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn only_workers_are_pinned_and_only_while_they_are_workers() {
    let cores_of_thread = || rustix::thread::sched_getaffinity(None).unwrap().count() as usize;
    let all = allowed_cores();
    assert_eq!(pin_workers_to(vec![all[0], 1 << 20]), Err(1 << 20));
    pin_workers_to(all.clone()).unwrap();
    let runtime = crate::runtime_within(crate::Host::USUAL_MEMORY).worker_threads(2).build().unwrap();
    let task = async move {
        let (at_first, aside) = (cores_of_thread(), crate::off_the_workers(cores_of_thread));
        tokio::task::yield_now().await;
        let again = cores_of_thread();
        [at_first, aside, again, super::threads::JOBS.spawn_blocking(cores_of_thread).await.unwrap()]
    };
    assert_eq!(runtime.block_on(runtime.spawn(task)).unwrap(), [1, all.len(), 1, all.len()]);
}

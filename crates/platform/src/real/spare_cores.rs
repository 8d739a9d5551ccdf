//! Runs long work only on cores that nothing else wants.
//!
//! A niced thread keeps its whole core however many requests wait for the others, since Linux wakes a thread on an idle core or
//! else beside its peers. A thread of the policy `SCHED_IDLE` counts as an idle core, and is put off it at once.
//!
//! On a full machine such a thread gets next to nothing, and it needs a privilege to take its priority back. So it finds out when it
//! is *starved*, and its job must then stop and begin again. For a while afterwards, such jobs are only niced.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::congestion::scheduling_times;
use super::uptime;

/// A thread is starved once it has waited for a core so many times as long as it has run, and for so long beyond that. What it loses by
/// beginning again is then small beside what it has lost by waiting.
const WAITS_FOR_A_RUN: u32 = 3;
const MIN_WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const NICED_FOR: Duration = Duration::from_secs(30);

/// In seconds of uptime. A starved thread must hold no lock.
static NICED_UNTIL: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Ordinary,
    Idle { next_look: Duration },
    Starved,
}

thread_local!(static STATE: Cell<State> = const { Cell::new(State::Ordinary) });

/// Confines a new thread to spare cores, unless the machine has lately had none, or the thread could not tell.
pub(super) fn confine() {
    if uptime().as_secs() >= NICED_UNTIL.load(Relaxed) && scheduling_times().is_some() && choose_idle_policy() {
        STATE.set(State::Idle { next_look: uptime() + MIN_WAIT });
    }
}

pub(super) fn is_confined() -> bool {
    STATE.get() != State::Ordinary
}

pub(super) fn is_starved() -> bool {
    if let State::Idle { next_look } = STATE.get()
        && let now = uptime()
        && now >= next_look
    {
        STATE.set(State::Idle { next_look: now + LOOK_EVERY });
        if scheduling_times().is_some_and(|(ran, waited)| waited > WAITS_FOR_A_RUN * ran + MIN_WAIT) {
            NICED_UNTIL.store((now + NICED_FOR).as_secs(), Relaxed);
            STATE.set(State::Starved);
        }
    }
    STATE.get() == State::Starved
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn choose_idle_policy() -> bool {
    // SAFETY: the parameters are plain integers, for which zero is valid, and the call only reads them.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) == 0 }
}

/// Gives a thread of any process an ordinary share again, which takes a privilege. Tells whether it has one now.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn release(thread: u32) -> bool {
    let thread = thread as libc::pid_t;
    // SAFETY: as above.
    unsafe {
        libc::sched_getscheduler(thread) != libc::SCHED_IDLE
            || libc::sched_setscheduler(thread, libc::SCHED_OTHER, &std::mem::zeroed()) == 0
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn release(_: u32) -> bool {
    true
}

#[cfg(not(target_os = "linux"))]
fn choose_idle_policy() -> bool {
    false
}

/// The rivals are of the same policy, so that it is starved even where the tests themselves run by that.
#[cfg(target_os = "linux")]
#[test]
fn a_thread_finds_out_that_it_is_starved_and_the_next_is_not_confined() {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    let compute = || {
        sched_setaffinity(None, &core).unwrap();
        confine();
        assert!(is_confined() && !is_starved());
        while !is_starved() && NICED_UNTIL.load(Relaxed) == 0 {}
        is_starved()
    };
    let starved = std::thread::scope(|scope| [(); 16].map(|()| scope.spawn(compute)).map(|it| it.join().unwrap()));
    assert!(starved.contains(&true));
    confine();
    assert!(!is_confined() && !is_starved());
}

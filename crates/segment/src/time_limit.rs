//! Cuts short a read that takes too long.
//!
//! A reader works on some rows at a time, and can pause between those. But one row may have a million values, and a search
//! may read them once for each of its clauses. So the values of arrays and the steps of scripts are counted here, and once
//! time is up the read is abandoned as one that meets damage is: by unwinding.
//! It leaves the store as it was, since it only reads.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;
use tokio::time::Instant;

/// They take a fraction of a millisecond. Most reads meet fewer, and so never look at the clock.
const VALUES_BETWEEN_LOOKS: usize = 16 << 10;

#[derive(Clone, Copy)]
enum Limit {
    None,
    /// It counts from the first look at the clock.
    After(Duration),
    At(Instant),
}

thread_local! {
    static LIMIT: Cell<Limit> = const { Cell::new(Limit::None) };
    static VALUES_SINCE_LOOK: Cell<usize> = const { Cell::new(0) };
}

/// A read was abandoned, since it had not ended in the time that it was given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OutOfTime;

/// Runs work that reads snapshots, and abandons it if it is still reading arrays after so long.
pub fn read_within<T>(time: Duration, work: impl FnOnce() -> T) -> Result<T, OutOfTime> {
    let outer = LIMIT.replace(Limit::After(time));
    VALUES_SINCE_LOOK.set(0);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    LIMIT.set(outer);
    outcome.map_err(|cause| *cause.downcast().unwrap_or_else(|other| resume_unwind(other)))
}

/// Is told that so many values of one row have been read.
#[inline]
pub fn count_values(values: usize) {
    if values > 1 {
        VALUES_SINCE_LOOK.set(VALUES_SINCE_LOOK.get() + values);
        if VALUES_SINCE_LOOK.get() >= VALUES_BETWEEN_LOOKS {
            look_at_the_clock();
        }
    }
}

#[cold]
fn look_at_the_clock() {
    VALUES_SINCE_LOOK.set(0);
    match LIMIT.get() {
        Limit::After(time) => LIMIT.set(Limit::At(Instant::now() + time)),
        Limit::At(end) if Instant::now() >= end => resume_unwind(Box::new(OutOfTime)),
        Limit::At(_) | Limit::None => {}
    }
}

#[test]
fn only_work_that_has_a_limit_and_passes_it_is_abandoned() {
    let read_arrays = |arrays| (0..arrays).for_each(|_: u64| count_values(1000));
    assert_eq!(read_within(Duration::from_millis(1), || read_arrays(u64::MAX)), Err(OutOfTime));
    assert_eq!(read_within(Duration::from_secs(3600), || read_arrays(1000)), Ok(()));
    read_arrays(1000);
}

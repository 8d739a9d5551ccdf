//! Keeps a panic over one client's input from stopping anything else.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Gives `None` if the work panics, which the panic hook has then reported. The caller must not rely on anything that the
/// work may have left half changed.
///
/// A read that meets damage or runs out of time also unwinds, but without a message. That says nothing of the input, so
/// it goes on to whoever waits for it.
#[inline]
pub fn unless_it_panics<T>(work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(outcome) => Some(outcome),
        Err(cause) if cause.is::<String>() || cause.is::<&str>() => None,
        Err(cause) => resume_unwind(cause),
    }
}

#[test]
fn only_a_panic_is_caught_and_no_other_unwinding() {
    struct Damage;
    assert_eq!(unless_it_panics(|| 1), Some(1));
    assert_eq!(unless_it_panics(|| panic!("a bug")), None::<()>);
    assert_eq!(unless_it_panics(|| Vec::<u8>::new()[1]), None);
    assert!(catch_unwind(|| unless_it_panics(|| resume_unwind(Box::new(Damage)))).is_err_and(|it| it.is::<Damage>()));
}

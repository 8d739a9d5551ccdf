//! Charges what collectors hold to their step's account.

use epochal_model::{Account, Error};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::task::Poll;

/// What is collected is copied when it is merged, and when it is sent.
const COPIES: usize = 2;

/// The memory of one pass. A collector cannot fail in the middle of a scan, so a refusal is kept here. Nothing more is
/// collected then, and the pass ends with it.
pub struct Memory<'a> {
    account: &'a Account,
    refusal: OnceLock<Error>,
}

impl<'a> Memory<'a> {
    pub fn new(account: &'a Account) -> Memory<'a> {
        Memory { account, refusal: OnceLock::new() }
    }

    pub fn meter(&self) -> Meter<'_> {
        Meter { memory: self, account: self.account.part() }
    }

    /// Fails if some collector has been refused, and so has left something out.
    pub fn check(&self) -> Result<(), Error> {
        self.refusal.get().cloned().map_or(Ok(()), Err)
    }

    /// Ends the work at its first wait after a refusal.
    pub async fn watch(&self, work: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
        let mut work = pin!(work);
        poll_fn(|cx| match work.as_mut().poll(cx) {
            Poll::Pending if self.refusal.get().is_some() => Poll::Ready(self.check()),
            progress => progress,
        })
        .await
    }
}

/// One collector's part of the memory.
pub struct Meter<'a> {
    memory: &'a Memory<'a>,
    account: Account,
}

impl Meter<'_> {
    /// Whether this or any other collector of the pass has been refused.
    pub fn is_refused(&self) -> bool {
        self.memory.refusal.get().is_some()
    }

    /// The collector holds so many bytes more.
    pub fn add(&self, bytes: usize) {
        self.note(self.account.charge(bytes.saturating_mul(COPIES)));
    }

    /// The collector holds so many bytes in all.
    pub fn set(&self, bytes: usize) {
        self.note(self.account.resize(bytes.saturating_mul(COPIES)));
    }

    /// Ends the pass, if this is a failure.
    pub fn note(&self, outcome: Result<(), Error>) {
        if let Err(refusal) = outcome {
            self.memory.refusal.get_or_init(|| refusal);
        }
    }
}

/// A collector's results outlive it, so the step stays charged for them.
impl Drop for Meter<'_> {
    fn drop(&mut self) {
        self.memory.account.absorb(&self.account);
    }
}

//! Keeps a node from serving until the cluster has taken it in.
//!
//! A gateway needs no registration to read or to write. But a node that is refused may be a replaced machine, or one of a copy
//! that was given the original's seeds, and its clients then mean another cluster than the one that it would reach.

use super::Client;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::watch;

/// What has come of this process's attempts to register.
#[derive(Default)]
pub(super) struct Admittance {
    /// Every request looks at this, so it takes no lock.
    is_admitted: AtomicBool,
    /// Sent anew after each change of the above.
    refusal: watch::Sender<Option<Arc<str>>>,
}

impl Client {
    /// Lets the node serve.
    pub fn admit(&self) {
        self.admittance.is_admitted.store(true, Relaxed);
        self.admittance.refusal.send_replace(None);
    }

    /// Keeps the node from serving, unless it gets to register after all.
    pub fn refuse(&self, reason: &str) {
        self.admittance.is_admitted.store(false, Relaxed);
        self.admittance.refusal.send_replace(Some(reason.into()));
    }

    /// Whether the node may serve.
    pub fn is_admitted(&self) -> bool {
        self.admittance.is_admitted.load(Relaxed)
    }

    /// Waits until it may.
    pub async fn until_admitted(&self) {
        let _ = self.admittance.refusal.subscribe().wait_for(|_| self.is_admitted()).await;
    }

    /// Why it may not, if that is more than a matter of waiting for the leader's answer.
    pub fn refusal(&self) -> Option<Arc<str>> {
        if self.is_admitted() { None } else { self.admittance.refusal.borrow().clone() }
    }
}

//! Lets a replica get its [seat](crate::seating) back as long as it can call both of its peers, whoever else cannot call whom.
//!
//! It takes both of the others to give a seat back, and the link between them may be the one that is down. Or their name for the seat
//! may still lead to a machine that was replaced. So they ask the replica to *collect* a second copy of each of their envelopes, and it
//! hands those on. Raft takes no harm from a second copy, or a late one.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::wire::{Collect, Envelope};

/// A replica collects for so long after it was last asked to. Its peers ask with every envelope.
const ERRAND: Duration = Duration::from_secs(2);
const MAX_WAIT: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Raft repeats whatever matters.
const MAX_ENVELOPES: usize = 32;

/// Both sides of it.
#[derive(Default)]
pub struct Courier {
    boxes: [Mailbox; 3],
    /// When a peer last asked this replica to collect.
    asked_at: watch::Sender<Option<Instant>>,
}

/// What waits for one peer to collect it.
#[derive(Default)]
struct Mailbox {
    contents: Mutex<Contents>,
    filled: Notify,
}

#[derive(Default)]
struct Contents {
    /// Each with the replica that it is for.
    envelopes: VecDeque<(usize, Envelope)>,
    opened_at: Option<Instant>,
}

impl Courier {
    pub fn note_request(&self) {
        self.asked_at.send_replace(Some(Instant::now()));
    }

    pub fn is_collecting(&self, peer: usize) -> bool {
        self.boxes[peer].contents.lock().opened_at.is_some_and(|at| at.elapsed() < 2 * MAX_WAIT)
    }

    pub fn leave_for(&self, peer: usize, to: usize, envelope: Envelope) {
        let envelopes = &mut self.boxes[peer].contents.lock().envelopes;
        envelopes.drain(..envelopes.len().saturating_sub(MAX_ENVELOPES - 1));
        envelopes.push_back((to, envelope));
        self.boxes[peer].filled.notify_one();
    }

    /// Waits a moment if there is nothing yet.
    pub async fn hand_out(&self, Collect { from }: Collect) -> Vec<(usize, Envelope)> {
        let Some(mailbox) = self.boxes.get(from) else { return Vec::new() };
        mailbox.contents.lock().opened_at = Some(Instant::now());
        let _ = timeout(MAX_WAIT, mailbox.filled.notified()).await;
        std::mem::take(&mut mailbox.contents.lock().envelopes).into()
    }
}

impl Context {
    /// Collects from one peer whenever either asks for that. `deliver` takes what is for this replica.
    pub async fn collect_from(&self, peer: usize, deliver: impl Fn(Envelope)) -> Infallible {
        let Context { rpc, config, courier, .. } = self;
        let mut asked_at = courier.asked_at.subscribe();
        loop {
            let _ = asked_at.wait_for(|at| at.is_some_and(|at| at.elapsed() < ERRAND)).await;
            let call = rpc.call(&config.peers[peer], &Collect { from: config.me });
            let Ok(Ok(envelopes)) = timeout(ERRAND, call).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            for (to, envelope) in envelopes {
                match self.is_other(to) {
                    true => drop(rpc.call(&config.peers[to], &envelope)),
                    false => deliver(envelope),
                }
            }
        }
    }
}

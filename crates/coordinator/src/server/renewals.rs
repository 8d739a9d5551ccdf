//! Holds renewals of pins while there is no leader to record them, so that a search need not wait for an election.
//!
//! A gateway that has left a renewal with a majority of the members may answer as if it had been recorded. Each of them
//! keeps it on disk, and has the next leader record it.
//!
//! A leader that is only slow must not expire the pin meanwhile. So a pin that passes its deadline is at first only
//! *overdue*. A member that knows so holds no new renewal of it, and it expires once a majority know so and hold none.
//! Any two majorities share a member. That one may have lost its disk, so a member that starts also takes over what its peers hold.

use super::Coordinator;
use crate::messages::{Answer, ConfirmExpiry, HoldRenewal, LeaderReply, LeaderRequest, Operation, ReadRenewals};
use crate::state::State;
use crate::tuning::client::CALM_RETRY;
use crate::{Pin, majority};
use epochal_compat::ClusterVersion;
use epochal_platform::{Dir, is_damage, rpc::Peer};
use futures::future::{join_all, join4, ready};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);
const FILE: &str = "renewals";

#[derive(Default)]
pub(super) struct Renewals {
    held: Mutex<HeldRenewals>,
    /// Those who are to be told once what is held now is on disk.
    waiting: Mutex<Vec<oneshot::Sender<()>>>,
    arrived: Notify,
    changed: Notify,
}

/// The longest keep-alive that each pin has been promised, and how often it has been promised one.
#[derive(Clone, Default, Serialize, Deserialize)]
struct HeldRenewals(BTreeMap<Pin, (Duration, u64)>);

impl HeldRenewals {
    /// Nothing scrubs the file, so it is there only for as long as it is needed.
    fn save(&self, dir: &Dir) -> io::Result<()> {
        if !self.0.is_empty() {
            return dir.save(FILE, self);
        }
        dir.remove_draft(FILE)?;
        match dir.remove(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| dir.sync()),
        }
    }
}

impl Renewals {
    fn hold(&self, pin: Pin, keep_alive: Duration) {
        let mut held = self.held.lock();
        let (longest, promises) = held.0.entry(pin).or_default();
        *longest = keep_alive.max(*longest);
        *promises += 1;
        self.arrived.notify_one();
    }

    /// A promise that was made while the leader was being asked counts from later, so it stays.
    fn release(&self, pin: Pin, recorded: (Duration, u64)) {
        let mut held = self.held.lock();
        if held.0.get(&pin) == Some(&recorded) {
            held.0.remove(&pin);
            self.changed.notify_one();
        }
    }
}

impl Coordinator {
    pub(super) async fn hold_renewal(self: Arc<Self>, HoldRenewal { pin, keep_alive }: HoldRenewal) -> bool {
        {
            let state = self.ledger.state.lock();
            // An earlier process may have confirmed the pin's expiry, at an epoch that this one has yet to replay.
            if !self.has_log(&state) || state.is_overdue(pin) {
                return false;
            }
            self.renewals.hold(pin, keep_alive);
        }
        let (saved, when_saved) = oneshot::channel();
        self.renewals.waiting.lock().push(saved);
        self.renewals.changed.notify_one();
        when_saved.await.is_ok()
    }

    fn has_log(&self, state: &State) -> bool {
        self.incarnation.get().is_some_and(|&incarnation| state.has_registered(incarnation))
    }

    async fn confirm_expiry(self: Arc<Self>, ConfirmExpiry(epoch): ConfirmExpiry) -> bool {
        self.ledger.wait_until(|progress| progress.sealed >= epoch).await;
        if self.ledger.state.lock().sealed < epoch {
            return false;
        }
        // Other pins may be held and become overdue meanwhile, but only by a later time. If they counted, busy clients
        // could keep every pin from expiring.
        let mut awaited = self.overdue_among_held();
        let passed_on = async {
            while !awaited.is_empty() {
                sleep(POLL).await;
                awaited = &awaited & &self.overdue_among_held();
            }
        };
        timeout(TIMEOUT, passed_on).await.is_ok()
    }

    fn overdue_among_held(&self) -> BTreeSet<Pin> {
        let state = self.ledger.state.lock();
        self.renewals.held.lock().0.keys().copied().filter(|&pin| state.is_overdue(pin)).collect()
    }

    pub(super) async fn keep_renewals(self: Arc<Self>) {
        for (pin, (keep_alive, _)) in self.load_renewals().await.0 {
            self.renewals.hold(pin, keep_alive);
        }
        self.renewals.changed.notify_one();
        self.rpc.serve_with(&self, async |this, ReadRenewals| {
            Vec::from_iter(this.renewals.held.lock().0.iter().map(|(&pin, &(keep_alive, _))| (pin, keep_alive)))
        });
        let confirm = async {
            let peers = self.members.iter().enumerate().filter(|&(seat, _)| seat != self.me);
            join_all(Vec::from_iter(peers.map(|(_, peer)| self.take_over_renewals(peer)))).await;
            // Only now does it know all that it holds.
            self.rpc.serve_with(&self, Self::confirm_expiry);
        };
        join4(confirm, self.save_renewals(), self.pass_renewals_on(), self.expire_overdue_pins()).await;
    }

    /// It asks for as long as this member recovers, which takes several answers of the same peer unless its seat is vacant.
    async fn take_over_renewals(&self, peer: &Peer) {
        while !self.has_log(&self.ledger.state.lock()) {
            if self.rpc.cluster_version() >= ClusterVersion::V10
                && let Ok(Ok(held)) = timeout(TIMEOUT, self.rpc.call(peer, &ReadRenewals)).await
            {
                held.into_iter().for_each(|(pin, keep_alive)| self.renewals.hold(pin, keep_alive));
                return self.renewals.changed.notify_one();
            }
            sleep(POLL).await;
        }
    }

    async fn load_renewals(&self) -> HeldRenewals {
        loop {
            let dir = self.host.dir();
            match self.host.blocking(move || dir.load(FILE)).await {
                Ok(held) => return held.unwrap_or_default(),
                // As with any disk that has lost state, another member has them too.
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "the renewals of pins that this member held are lost");
                    return HeldRenewals::default();
                }
                Err(error) => tracing::warn!(%error, "cannot read the renewals of pins that this member holds"),
            }
            sleep(TIMEOUT).await;
        }
    }

    async fn expire_overdue_pins(&self) {
        loop {
            sleep(CALM_RETRY).await;
            let (epoch, time) = {
                let state = self.ledger.state.lock();
                if self.leader() != Some(self.me) || !state.has_overdue_pins() {
                    continue;
                }
                (state.sealed, state.time())
            };
            let request = ConfirmExpiry(epoch);
            let replies = self.members.iter().map(|member| timeout(TIMEOUT, self.rpc.call(member, &request)));
            let confirmations =
                replies.collect::<FuturesUnordered<_>>().filter(|reply| ready(matches!(reply, Ok(Ok(true)))));
            let needed = majority(self.members.len());
            if confirmations.take(needed).count().await == needed {
                self.sealer.expire_pins(time);
            }
        }
    }

    async fn save_renewals(&self) {
        loop {
            self.renewals.changed.notified().await;
            let waiting = std::mem::take(&mut *self.renewals.waiting.lock());
            let (dir, held) = (self.host.dir(), self.renewals.held.lock().clone());
            if self.host.blocking(move || held.save(&dir)).await.is_ok() {
                for saved in waiting {
                    let _ = saved.send(());
                }
            } else {
                drop(waiting);
                sleep(TIMEOUT).await;
                self.renewals.changed.notify_one();
            }
        }
    }

    async fn pass_renewals_on(&self) {
        let pass_on = async |(pin, promised @ (keep_alive, _))| {
            let request = LeaderRequest::of(Operation::Renewal(pin, keep_alive));
            // This member may be the one that cannot reach the leader, so it asks them all.
            let replies = self.members.iter().map(|member| timeout(TIMEOUT, self.rpc.call(member, &request)));
            let is_recorded = |reply| matches!(reply, Ok(Ok(LeaderReply { answer: Answer::Renewed(_), .. })));
            if replies.collect::<FuturesUnordered<_>>().any(|reply| ready(is_recorded(reply))).await {
                self.renewals.release(pin, promised);
            } else {
                self.renewals.arrived.notify_one();
            }
        };
        loop {
            self.renewals.arrived.notified().await;
            let held = self.renewals.held.lock().clone();
            join_all(held.0.into_iter().map(pass_on).collect::<Vec<_>>()).await;
            sleep(CALM_RETRY).await;
        }
    }
}

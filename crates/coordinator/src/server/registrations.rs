//! What the leader looks into, and adds, before a registration goes into the log.
//!
//! A member takes part before it has registered, so it has its [stamp](stamps) looked at sooner. A replica has its last
//! epoch looked at later, once it has been opened.

use super::Coordinator;
use crate::messages::{Answer, CheckHistory, CheckStamp, History, StampCheck};
use crate::proposal::{Admission, Registration};
use crate::state::{Command, stamps};
use crate::tuning::client::RETRY;
use crate::{Pin, Seat, Stamp, twins};
use epochal_compat::ClusterVersion;
use epochal_model::Epoch;
use epochal_platform::rpc::{Address, Rpc};
use futures::stream::{FuturesUnordered, StreamExt};
use std::{sync::Arc, time::Duration};

/// A node that moves or is replaced waits this long, if nothing at all comes back from its former address.
const NAMESAKE_TIMEOUT: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) async fn register(&self, mut registration: Registration) -> Answer {
        if let Some(reason) = self.running_objection(&registration).await {
            return Answer::Admission(Admission::Refused(reason));
        }
        let has_stamps = || self.ledger.state.lock().roster.cluster_version >= ClusterVersion::V10;
        if has_stamps() {
            registration.random.0 = Some(self.host.random());
        } else if registration.stamp.0.take().is_some() {
            // Only a copy that has been upgraded can have given it that.
            let refusal = Admission::Refused(stamps::of_another_history(&registration.member.name));
            return if self.still_leads().await && !has_stamps() {
                Answer::Admission(refusal)
            } else {
                Answer::NotTaken
            };
        }
        self.commit(Command::Register(registration)).await
    }

    pub(super) async fn check_stamp(self: Arc<Self>, CheckStamp(name, stamp): CheckStamp) -> StampCheck {
        let is_known = || self.ledger.state.lock().stamps.0.may_have_given(&name, stamp);
        match self.leader() {
            _ if is_known() => StampCheck::Known,
            None => StampCheck::NoLeader,
            Some(leader) if leader == self.me && self.still_leads().await && !is_known() => StampCheck::Foreign,
            Some(_) => StampCheck::AskTheLeader,
        }
    }

    pub(super) async fn check_history(self: Arc<Self>, CheckHistory(epoch, era): CheckHistory) -> Option<History> {
        let is_ours = || {
            let state = self.ledger.state.lock();
            epoch <= state.sealed && state.eras.0.may_have(epoch, era)
        };
        if is_ours() {
            return Some(History::Ours);
        }
        if self.leader() != Some(self.me) || !self.still_leads().await {
            return None;
        }
        // The histories differ in this epoch. Had the log lost the replica's, a majority of some set would not take ours.
        let disputed = epoch.min(self.ledger.state.lock().sealed.next());
        let has_gone_on = self.ledger.wait_until(|progress| progress.watermark >= disputed).await.is_some();
        Some(match (is_ours(), has_gone_on) {
            (true, _) => History::Ours,
            (false, true) => History::Foreign,
            (false, false) => History::InDoubt,
        })
    }

    /// Commits a command that has no effect. A leader that has been deposed lacks what its successor has committed.
    async fn still_leads(&self) -> bool {
        let no_pin = Pin { epoch: Epoch(0), token: 0 };
        matches!(self.commit(Command::Renew(no_pin, Duration::ZERO)).await, Answer::Renewed(_))
    }

    /// Why a registration is refused, for what runs elsewhere.
    async fn running_objection(&self, registration: &Registration) -> Option<String> {
        let name = &registration.member.name;
        match tokio::join!(biased; self.running_twin(registration), self.running_namesake(registration)) {
            (Some(address), _) => Some(format!(
                "this is a copy of the cluster that is running at {address}, which has nodes of an older build, or silent ones \
                 that may have it; upgrade and start those, or start all nodes of the copy where they cannot reach them"
            )),
            (_, Some(address)) => Some(format!("{name} is running at {address}; to replace it, stop that one first")),
            (None, None) => None,
        }
    }

    /// A node that came in at a new address would use the nodes of a [twin](crate::twins).
    async fn running_twin(&self, Registration { member, .. }: &Registration) -> Option<Address> {
        let roster = self.ledger.state.lock().roster.clone();
        if roster.members().any(|(_, known)| known.address == member.address) {
            return None;
        }
        twins::running_twin(&self.rpc, &roster).await.map(|member| member.address().clone())
    }

    /// Where another process is that a registration would oust. A machine that was given up may come back with any disk,
    /// and at any address, so only its successor's being alive tells it from a replacement.
    async fn running_namesake(&self, registration @ Registration { member, .. }: &Registration) -> Option<Address> {
        let roster = self.ledger.state.lock().roster.clone();
        // The log's own reasons say more.
        let is_allowed = roster.objection(registration).is_none();
        let node = roster.find(&member.name).filter(|&node| is_allowed && !roster.is_removed(node))?;
        let holder = Some(roster.peer(node)).filter(|holder| **holder.address() != *member.address)?;
        let is_running = tokio::time::timeout(NAMESAKE_TIMEOUT, self.rpc.finds_running(holder)).await.ok()?;
        is_running.then(|| holder.address().clone())
    }
}

/// Returns unless the leader finds that this member's directory has been in a copy of the cluster. Its log might be the best, and
/// take the place of this cluster's. Tells whether a peer knows its stamp. If none can say, its log is held against those of peers
/// that take part, and failing those it is for the peers to miss their own stamps in it.
pub(super) async fn clear_directory(rpc: Rpc, seat: Seat) -> bool {
    let Some((name, stamp)) = Stamp::in_receipt(&seat.receipt) else { return false };
    let request = CheckStamp(name, stamp);
    let ask = async |peer: usize| loop {
        match rpc.call(&seat.peers[peer], &request).await {
            Ok(StampCheck::AskTheLeader) | Err(_) => tokio::time::sleep(RETRY).await,
            Ok(verdict) => return verdict,
        }
    };
    let peers = (0..seat.peers.len()).filter(|&peer| peer != seat.me);
    let verdict = FuturesUnordered::from_iter(peers.map(ask)).next().await;
    if verdict == Some(StampCheck::Foreign) {
        tracing::error!("this member takes no part: {}", stamps::of_another_history(&request.0));
        std::future::pending().await
    }
    verdict == Some(StampCheck::Known)
}

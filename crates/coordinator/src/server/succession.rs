//! Keeps a member that has been replaced, but still runs, out of every majority that makes a read fresh.
//!
//! It may have its successor's name and address, and know nothing of it. So each answer has the members' [`Incarnations`], and
//! a gateway counts none that another shows to be over. A successor gives no watermark until both of its peers can show that.
//! It does not wait for one whose seat is vacant, so a member is never counted together with a peer that it knows to have no vote.

use super::Coordinator;
use crate::messages::{Incarnations, ReadOverview};
use crate::state::State;
use crate::{Incarnation, Joined};
use epochal_compat::{ClusterVersion, Since};
use epochal_consensus::Seating;
use futures::future::join_all;
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RETRY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(3);

impl Coordinator {
    /// Tells the member that its process has registered, with a directory that `is_new` or not. Until then it gives nobody a
    /// watermark: its own log cannot say how much had been sealed before the restart, and nor can a leader that may have been deposed.
    pub fn rejoined(self: &Arc<Self>, &Joined { incarnation, sealed, cluster_version, .. }: &Joined, is_new: bool) {
        self.latest_incarnation.store(incarnation.number, SeqCst);
        if self.incarnation.set(incarnation).is_err() {
            return;
        }
        self.consensus.admit();
        let this = self.clone();
        let rejoin = move || this.ledger.progress.send_modify(|progress| progress.rejoined_at = Some(sealed));
        if !is_new || incarnation.number == 1 || cluster_version < ClusterVersion::V9 {
            return rejoin();
        }
        let this = self.clone();
        let succeed = async move {
            let peers = (0..this.members.len()).filter(|&seat| seat != this.me);
            join_all(Vec::from_iter(peers.map(|seat| this.until_known_to(seat, incarnation)))).await;
            rejoin();
        };
        self.host.spawn(succeed).detach();
    }

    async fn until_known_to(&self, seat: usize, own: Incarnation) {
        while self.consensus.seating() != Seating::Vacant(seat) {
            let reply = timeout(PATIENCE, self.rpc.call(&self.members[seat], &ReadOverview(u64::MAX))).await;
            if matches!(reply, Ok(Ok(overview)) if overview.incarnations.0.0[self.me] >= own.number) {
                return;
            }
            sleep(RETRY).await;
        }
    }

    pub(super) fn incarnations(&self, state: &State) -> Since<9, Incarnations> {
        let mut numbers = Incarnations::default();
        if state.roster.cluster_version >= ClusterVersion::V9 {
            for (&seat, node) in state.roster.seats.range(..numbers.0.len()) {
                numbers.0[seat] = state.incarnations[usize::from(node.0)];
            }
            self.consensus.seating().excluded().into_iter().for_each(|seat| numbers.0[seat] = u64::MAX);
            numbers.0[self.me] = self.latest_incarnation.load(SeqCst);
        }
        Since(numbers)
    }
}

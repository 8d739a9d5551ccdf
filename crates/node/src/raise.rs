//! Raises a cluster from version 6 to version 7, the oldest that this build serves.
//!
//! A node that finds the cluster at version 6 registers as one that supports [6 and 7](Supported::WHILE_RAISING), but
//! starts no replica, and its gateway gets no view. Once every node has registered for version 7, any of them orders the
//! upgrade finished, and each registers again as what it is.
//!
//! The coordinator's log thus holds only the commands of an ordinary upgrade, which members of the last release apply alike.

use crate::Node;
use epochal_compat::Supported;
use epochal_coordinator::Joined;
use epochal_model::Order;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Begins an incarnation by calling `register`, and first raises the cluster if that is needed.
    pub(crate) async fn join<F: Future<Output = Result<Joined, String>>>(
        &self,
        register: impl Fn(Supported) -> F,
    ) -> Result<Joined, String> {
        let (versions, goal) = (self.host.versions(), Supported::WHILE_RAISING.newest);
        let may_be_too_old = *self.cluster_version.lock() < goal;
        let refusal = match register(versions).await {
            Err(refusal) if may_be_too_old => refusal,
            outcome => return outcome,
        };
        match register(Supported::WHILE_RAISING).await {
            Ok(joined) => self.rpc.set_cluster(joined.cluster),
            // Of the two refusals, the true reason is in the one that was not for the version.
            Err(other) => {
                self.client.overviews(TIMEOUT).await;
                let roster = self.client.roster();
                return Err(if roster.version > 0 && roster.cluster_version < goal { other } else { refusal });
            }
        }
        self.raise().await;
        register(versions).await
    }

    async fn raise(&self) {
        let goal = Supported::WHILE_RAISING.newest;
        let mut last_logged = String::new();
        loop {
            self.client.overviews(TIMEOUT).await;
            let roster = self.client.roster();
            if roster.cluster_version >= goal {
                return;
            }
            match roster.check_all_support(goal) {
                // The order names its roster, so a late copy cannot finish the next upgrade.
                Ok(()) => {
                    let _ =
                        self.client.order(Order::FinishUpgrade, Some(roster.version), Instant::now() + TIMEOUT).await;
                }
                Err(obstacle) if obstacle != last_logged => {
                    tracing::warn!(
                        "this node serves nothing until all nodes have started on this build: {obstacle}. \
                         Only the old build can remove a node"
                    );
                    last_logged = obstacle;
                }
                Err(_) => {}
            }
            sleep(POLL).await;
        }
    }
}

//! Keeps the stamp in the directory, which tells the cluster from its copies, since those have the same identity.

use crate::Node;
use epochal_compat::ClusterVersion;
use epochal_coordinator::Incarnation;
use std::{convert::Infallible, io, time::Duration};
use tokio::time::{Instant, sleep};

pub(crate) const STAMP_FILE: &str = "stamp";
/// So long after the disks of a running cluster were copied, its members can tell the copy's log from their own.
const RENEW_EVERY: Duration = Duration::from_secs(3);

impl Node {
    /// The replicas do not wait for this, so it makes no start slower, and a full disk stops none. A directory with an earlier
    /// stamp passes for an older copy.
    pub(crate) async fn keep_stamp(&self, incarnation: Incarnation) -> Infallible {
        let _ = self.save_stamp().await;
        let _ = self.client.rosters().wait_for(|roster| roster.cluster_version >= ClusterVersion::V10).await;
        loop {
            // Any node but a member is refused before it does anything. And if the log has lost its end, it must get to report that.
            let has_one = self.provenance.lock().await.stamp.is_some();
            if has_one && self.coordinator.is_none() {
                break;
            }
            if has_one {
                sleep(RENEW_EVERY).await;
            }
            match self.client.renew_stamp(incarnation, Instant::now() + RENEW_EVERY).await {
                None => sleep(RENEW_EVERY).await,
                stamp => {
                    self.provenance.lock().await.stamp = stamp;
                    let _ = self.save_stamp().await;
                }
            }
        }
        std::future::pending().await
    }

    pub(crate) async fn save_stamp(&self) -> io::Result<()> {
        let (dir, provenance) = (self.host.dir(), self.provenance.clone().lock_owned().await);
        self.host.blocking(move || dir.save(STAMP_FILE, &*provenance)).await
    }
}

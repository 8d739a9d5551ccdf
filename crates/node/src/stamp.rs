//! Keeps the stamp in the directory, which tells the cluster from its copies, since those have the same identity.

use crate::Node;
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
        // Any other node is refused before it does anything. And if the log has lost its end, they must get to report that.
        while self.coordinator.is_some() {
            sleep(RENEW_EVERY).await;
            if let Some(stamp) = self.client.renew_stamp(incarnation, Instant::now() + RENEW_EVERY).await {
                *self.stamp.lock().await = Some(stamp);
                let _ = self.save_stamp().await;
            }
        }
        std::future::pending().await
    }

    pub(crate) async fn save_stamp(&self) -> io::Result<()> {
        let (dir, stamp) = (self.host.dir(), self.stamp.clone().lock_owned().await);
        self.host.blocking(move || dir.save(STAMP_FILE, &*stamp)).await
    }
}

//! Keeps a replica from serving another history than the cluster's, such as that of a copy of the cluster.
//!
//! A replica that has been opened shows the coordinator its last epoch, and that epoch's era. Until the answer has come, it does nothing.

use crate::context::Context;
use crate::replica::Replica;
use crate::{group, partition};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_coordinator::{History, Joined};
use epochal_model::{Epoch, Era, ReplicaSet};
use epochal_platform::{Host, Wal};
use std::{io, time::Duration};
use tokio::time::sleep;

const ASK_AGAIN: Duration = Duration::from_millis(200);

/// The last epoch on a replica's disk.
#[derive(Clone, Copy)]
pub(super) struct LastEpoch(Epoch, Era);

impl LastEpoch {
    /// `None` if the replica is empty, or the cluster keeps no eras yet.
    pub async fn of(replica: &Replica, set: ReplicaSet, joined: Joined) -> io::Result<Option<LastEpoch>> {
        let epoch = replica.logged_at_start;
        if epoch == joined.origin || joined.cluster_version < ClusterVersion::V10 {
            return Ok(None);
        }
        if epoch == replica.store.checkpoint() {
            return Ok(Some(LastEpoch(epoch, replica.store.era_of_checkpoint())));
        }
        // A record that cannot be read stops the replica as it is applied.
        Ok(LastEpoch::of_record(set, &replica.records(epoch).await?))
    }

    /// For a log whose store could not be opened. Its last intact record counts.
    pub async fn of_log(host: &Host, log: Wal, set: ReplicaSet, joined: Joined) -> Option<LastEpoch> {
        if joined.cluster_version < ClusterVersion::V10 {
            return None;
        }
        host.blocking(move || log.range().rev().find_map(|it| LastEpoch::of_record(set, &log.read(it, 1).ok()?))).await
    }

    fn of_record(set: ReplicaSet, records: &[Bytes]) -> Option<LastEpoch> {
        let head_of = if matches!(set, ReplicaSet::Group(_)) { group::head_of } else { partition::head_of };
        head_of(records.first()?).map(|head| LastEpoch(head.epoch, head.era.0))
    }

    pub async fn check(self, context: &Context) -> History {
        context.coordinator.check_history(self.0, self.1).await
    }

    /// For one that is in doubt. Lets the replica go on once it proves to be the cluster's, and returns only if it does not.
    pub async fn until_disowned(self, context: &Context, replica: &Replica) {
        loop {
            sleep(ASK_AGAIN).await;
            match self.check(context).await {
                History::Ours => break,
                History::Foreign => return,
                History::InDoubt => {}
            }
        }
        replica.progress.send_modify(|progress| progress.is_in_doubt = false);
        std::future::pending().await
    }
}

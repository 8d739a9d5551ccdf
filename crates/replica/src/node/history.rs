//! Keeps a replica from serving another history than the cluster's, such as that of a copy of the cluster.
//!
//! A replica that has been opened shows the coordinator its last epoch, and that epoch's era. Until the answer has come, it does nothing.
//! An epoch from before cluster version 10 has no era, so such a replica also holds its last [records] against the cluster's.

mod records;

use crate::context::Context;
use crate::replica::Replica;
use epochal_compat::ClusterVersion;
use epochal_coordinator::{History, Joined};
use epochal_model::{Epoch, Era, NodeId, ReplicaSet};
use epochal_platform::{Host, Wal};
use records::Mark;
use std::{io, time::Duration};
use tokio::time::sleep;

const ASK_AGAIN: Duration = Duration::from_millis(200);

/// Whose history a replica holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    Ours,
    Foreign,
    /// It cannot be told yet.
    InDoubt,
    /// Nobody has the records any more that could tell. It would soon have been left behind in any case.
    TooOld,
}

/// The last epoch on a replica's disk.
pub(super) struct LastEpoch {
    set: ReplicaSet,
    node: NodeId,
    epoch: Epoch,
    era: Era,
    /// Those of the last few epochs, up to this one.
    marks: Vec<Mark>,
    /// Whether the coordinator can be asked about eras.
    has_eras: bool,
}

impl LastEpoch {
    /// `None` if the replica is empty.
    pub async fn of(replica: &Replica, set: ReplicaSet, joined: Joined) -> io::Result<Option<LastEpoch>> {
        let epoch = replica.logged_at_start;
        if epoch == joined.origin {
            return Ok(None);
        }
        let log = replica.log.clone();
        let logged = replica.host.blocking(move || LastEpoch::at(&log, epoch, set, joined)).await;
        if epoch != replica.store.checkpoint() {
            // A record that cannot be decoded stops the replica as it is applied.
            return logged;
        }
        let (era, (_, time)) = (replica.store.era_of_checkpoint(), replica.store.applied());
        Ok(logged.ok().flatten().or(Some(LastEpoch::new(set, joined, epoch, era, vec![Mark::of_time(time)]))))
    }

    /// For a log whose store could not be opened. Its last intact record counts.
    pub async fn of_log(host: &Host, log: Wal, set: ReplicaSet, joined: Joined) -> Option<LastEpoch> {
        host.blocking(move || log.range().rev().find_map(|it| LastEpoch::at(&log, Epoch(it), set, joined).ok()?)).await
    }

    /// Blocks.
    fn at(log: &Wal, epoch: Epoch, set: ReplicaSet, joined: Joined) -> io::Result<Option<LastEpoch>> {
        let Some((head, mark)) = log.read(epoch.0, 1)?.first().and_then(|it| Mark::of_record(set, it)) else {
            return Ok(None);
        };
        let mut marks = if head.era.0 == Era::default() { records::marks_before(log, epoch, set) } else { Vec::new() };
        marks.push(mark);
        Ok(Some(LastEpoch::new(set, joined, epoch, head.era.0, marks)))
    }

    fn new(set: ReplicaSet, joined: Joined, epoch: Epoch, era: Era, marks: Vec<Mark>) -> LastEpoch {
        let has_eras = joined.cluster_version >= ClusterVersion::V10;
        LastEpoch { set, node: joined.incarnation.node, epoch, era, marks, has_eras }
    }

    pub async fn check(&self, context: &Context) -> Finding {
        if self.has_eras {
            match context.coordinator.check_history(self.epoch, self.era).await {
                History::Ours => {}
                History::Foreign => return Finding::Foreign,
                History::InDoubt => return Finding::InDoubt,
            }
        }
        if self.era == Era::default() { self.compare_records(context).await } else { Finding::Ours }
    }

    /// For one that is in doubt. Returns once it no longer is.
    pub async fn settle(&self, context: &Context) -> Finding {
        loop {
            sleep(ASK_AGAIN).await;
            match self.check(context).await {
                Finding::InDoubt => {}
                finding => return finding,
            }
        }
    }
}

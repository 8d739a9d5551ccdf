//! Changes the number of groups, with no regard for the faults that are going on. The cluster does the rest.

use crate::coverage::{self, Landmark};
use crate::operator::await_settled;
use crate::repartitioning::is_repartitioned;
use crate::workload::Workload;
use crate::{Cluster, Simulation};
use epochal_model::{Error, Status};
use std::time::Duration;
use tokio::time::timeout;

impl Cluster {
    /// Asks for so many new groups. `None` if the gateway does not answer.
    pub async fn regroup(&self, gateway: usize, count: u16) -> Option<Result<(), Error>> {
        tracing::info!("the operator asks for {count} groups");
        let asked = self.run_on(gateway, move |gateway| async move { gateway.regroup(count).await })?;
        timeout(Duration::from_secs(6), asked).await.ok()?.ok()
    }

    /// Waits until every index is searched in the newest groups, and no others are wanted.
    pub async fn await_regrouped(&self, gateway: usize) -> Status {
        self.await_status(gateway, is_regrouped).await
    }
}

/// A gateway that cannot read lists no shards, and no indexes on their way either.
fn is_regrouped(status: &Status) -> bool {
    !status.shards.is_empty() && status.regrouping.is_empty() && status.wanted_groups.is_none()
}

pub(crate) async fn keep_regrouping(Simulation { cluster, dice, .. }: &Simulation, workload: &Workload<'_>) {
    while cluster.shape.regroups() && workload.doze().await {
        dice.pause(0..15).await;
        // It is refused while the last change is under way.
        cluster.regroup(workload.gateway(), dice.within(1..7) as u16).await;
    }
}

/// With no pin open, the old groups and partitions must go, and leave no file behind.
pub(crate) async fn await_retirement(simulation: &Simulation) {
    let cluster = &simulation.cluster;
    let is_over = |status: &Status| is_regrouped(status) && status.groupings.len() == 1;
    let is_over = |status: &Status| is_over(status) && is_repartitioned(status) && status.partitionings.len() == 1;
    cluster.await_status(cluster.shape.gateways()[0], is_over).await;
    await_settled(simulation).await;
    coverage::note(Landmark::GroupsDeleted);
    if cluster.shape.repartitions() {
        coverage::note(Landmark::PartitionsDeleted);
    }
}

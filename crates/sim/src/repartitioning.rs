//! Changes the number of partitions, with no regard for the faults that are going on. The cluster does the rest.

use crate::workload::Workload;
use crate::{Cluster, Simulation};
use epochal_model::{Error, Status};
use std::time::Duration;
use tokio::time::timeout;

impl Cluster {
    /// Asks for so many new partitions. `None` if the gateway does not answer.
    pub async fn repartition(&self, gateway: usize, count: u16) -> Option<Result<(), Error>> {
        tracing::info!("the operator asks for {count} partitions");
        let asked = self.run_on(gateway, move |gateway| async move { gateway.repartition(count).await })?;
        timeout(Duration::from_secs(6), asked).await.ok()?.ok()
    }

    /// Waits until the newest partitions take the writes, and no others are wanted.
    pub async fn await_repartitioned(&self, gateway: usize) -> Status {
        self.await_status(gateway, is_repartitioned).await
    }
}

pub(crate) fn is_repartitioned(status: &Status) -> bool {
    !status.is_repartitioning && status.wanted_partitions.is_none()
}

pub(crate) async fn keep_repartitioning(Simulation { cluster, dice, .. }: &Simulation, workload: &Workload<'_>) {
    while cluster.shape.repartitions() && workload.doze().await {
        dice.pause(0..15).await;
        // It is refused while the last change is under way.
        cluster.repartition(workload.gateway(), dice.within(1..6) as u16).await;
    }
}

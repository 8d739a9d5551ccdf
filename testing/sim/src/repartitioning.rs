//! Changes the number of partitions, with no regard for the faults that are going on. The cluster does the rest.

use crate::listing::MAIN_INDEX;
use crate::workload::Workload;
use crate::{Cluster, Simulation};
use epochal_gateway::{ReadOptions, Reader};
use epochal_model::{Document, Error, Status};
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

/// A backup must read just the documents that a search has found. A row that should be dead shows in no other way,
/// since a get takes the newest, and a search asks only for living versions.
pub(crate) async fn check_scan(cluster: &Cluster, gateway: usize, found: &[Document]) {
    let options = ReadOptions { min_epoch: None, pin: None, timeout: Duration::from_secs(60) };
    let read = cluster.run_on(gateway, move |gateway| async move { gateway.read(options, scan_main_index).await });
    let mut scanned = read.expect("it serves").await.expect("it lives").expect("a healed cluster is backed up").value;
    let mut found = found.to_vec();
    [&mut scanned, &mut found].into_iter().for_each(|documents| documents.sort_by_key(|document| document.seq));
    assert!(scanned == found, "a backup reads {} documents, which are not the {} found", scanned.len(), found.len());
}

async fn scan_main_index(reader: Reader) -> Result<Vec<Document>, Error> {
    let index = reader.index(MAIN_INDEX)?;
    let mut documents = Vec::new();
    for partition in reader.partitions()?.ids() {
        let mut next = Some(0);
        while let Some(from) = next {
            let page = reader.scan(&index, partition, from).await?;
            documents.extend(page.documents);
            next = page.next;
        }
    }
    Ok(documents)
}

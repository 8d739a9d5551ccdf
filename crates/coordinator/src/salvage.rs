//! Reads what is left of the coordinator's state from stopped members' disks.

use crate::Catalog;
use crate::server::ledger::Ledger;
use epochal_model::{Epoch, IndexId, Layout};
use epochal_platform::Host;
use std::{io, sync::Arc};

/// The state at the end of the best log that has survived. The cluster may have gone further.
pub struct Remains {
    /// The epoch at which the cluster was empty.
    pub origin: Epoch,
    /// The last epoch in that log.
    pub sealed: Epoch,
    /// The partitions, and the epochs that they own.
    pub layout: Layout,
    /// The last index that was made, whether or not it has been deleted since.
    pub last_index: IndexId,
    /// The indexes and aliases.
    pub catalog: Arc<Catalog>,
}

impl Remains {
    /// `None` if none of the disks has the log of a cluster that was laid out.
    pub async fn read(hosts: &[Host]) -> io::Result<Option<Remains>> {
        let ledger = Arc::new(Ledger::default());
        epochal_consensus::salvage(hosts, ledger.clone()).await?;
        let state = ledger.state.lock();
        Ok(state.founding.zip(state.roster.layout.as_ref()).map(|(founding, layout)| Remains {
            origin: founding.size.origin,
            sealed: state.sealed,
            layout: layout.clone(),
            last_index: IndexId(state.last_index),
            catalog: state.catalog.clone(),
        }))
    }
}

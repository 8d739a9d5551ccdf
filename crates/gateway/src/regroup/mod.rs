//! Changes the number of groups or of partitions when the nodes can no longer share them evenly.
//!
//! [`Grouping`](epochal_model::Grouping) and [`Partitioning`](epochal_model::Partitioning) tell how that works. The
//! gateway that tends hot terms does this too, and as there, no harm comes of two doing it or none: each step is one
//! proposal, and the coordinator knows what is unfinished.
//!
//! - [`watch`] decides when to begin.
//! - [`fill`] has [`reissue`] write each index's documents into the new groups, and has its searches switched to them.
//! - [`transfer`] has the documents sent to the new partitions.
//! - [`duty_cycle`] keeps both from taking too much time, and [`disk_pace`] from taking too much room.

mod disk_pace;
mod duty_cycle;
mod fill;
mod reissue;
mod transfer;
mod watch;

pub(crate) use disk_pace::DiskPace;

use crate::{Gateway, deadline, no_majority};
use epochal_coordinator::Intent;
use epochal_model::Error;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(5);

impl Gateway {
    /// Begins to share all indexes among so many new groups. It is refused while an earlier change is under way.
    pub async fn regroup(&self, count: u16) -> Result<(), Error> {
        let after = self.0.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.newest().groups;
        self.0.decide(Intent::Regroup { after, count }, deadline(TIMEOUT)).await.map(drop)
    }

    /// Begins to share all documents among so many new partitions. It is refused while an earlier change is under way.
    pub async fn repartition(&self, count: u16) -> Result<(), Error> {
        let after = self.0.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.partitions();
        self.0.decide(Intent::Repartition { after, count }, deadline(TIMEOUT)).await.map(drop)
    }

    pub(crate) async fn tend_sets(&self) {
        futures::future::join3(watch::run(self), fill::run(self), transfer::run(self)).await;
    }
}

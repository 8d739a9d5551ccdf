//! Refuses writes while the disks are nearly full.

use crate::{Shared, punctual};
use epochal_model::Error;
use std::pin::pin;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// When the last finished refresh of the roster began. Writes that arrive together share one, so that a flood of them
/// does not become a flood of calls to the coordinator.
pub(super) type LastRefresh = Mutex<Option<Instant>>;

impl Shared {
    /// A gateway hears of a new roster only after a while, so it asks the coordinator before it refuses a write.
    pub(super) async fn check_space(&self, deadline: Instant) -> Result<(), Error> {
        if self.coordinator.roster().write_block().is_none() {
            return Ok(());
        }
        let arrived = Instant::now();
        let mut rosters = self.coordinator.rosters();
        let confirm = async {
            tokio::select! {
                biased;
                _ = rosters.wait_for(|roster| roster.write_block().is_none()) => {}
                () = self.refresh_roster_after(arrived) => {}
            }
        };
        punctual::by(deadline, pin!(confirm)).await;
        self.coordinator.roster().write_block().map_or(Ok(()), Err)
    }

    async fn refresh_roster_after(&self, arrived: Instant) {
        let mut last_refresh = self.queue.last_refresh.lock().await;
        if last_refresh.is_none_or(|began| began <= arrived) {
            let began = Instant::now();
            self.coordinator.refresh_roster().await;
            *last_refresh = Some(began);
        }
    }
}

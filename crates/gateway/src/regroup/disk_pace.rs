//! Keeps reissues within the room that the disks can spare for them.
//!
//! What a document takes in logs and memtables is known only afterwards. So where room is scarce, batches begin with one
//! document, and grow only while the nodes report that the last took little of it.

use crate::Gateway;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// No batch takes as much.
const AMPLE_BYTES: u64 = 256 << 20;
/// Nor do reissues take more in a second.
const FASTEST_FILLING: f64 = 1e9;
/// A node that is this near its reserve looks at its disk at least so often, beside the time that filling it would take.
const BETWEEN_MEASUREMENTS: Duration = Duration::from_millis(60);
/// A batch is to take one part in so many of the room.
const PARTS: u64 = 4;

#[derive(Default)]
pub(crate) struct DiskPace {
    /// The room at the last look, when that was, and the batch that followed.
    last: Option<(u64, Instant, usize)>,
    grace: Option<GracePeriod>,
}

/// A change of the sets keeps everything twice, and frees nothing until it ends. So it waits for the disks of one zone only as
/// long as the cluster waits for a dead node. Then those may fill, as they may with clients' writes.
#[derive(Default)]
pub(super) struct GracePeriod(Option<Instant>);

impl GracePeriod {
    /// Takes note of a lack of room.
    pub fn has_run_out(&mut self, gateway: &Gateway) -> bool {
        self.0.get_or_insert_with(Instant::now).elapsed() > gateway.0.coordinator.roster().policy.rebuild_after
    }

    pub fn renew(&mut self) {
        self.0 = None;
    }
}

impl DiskPace {
    pub fn for_regrouping() -> DiskPace {
        DiskPace { last: None, grace: Some(GracePeriod::default()) }
    }

    async fn room(&mut self, gateway: &Gateway) -> Option<u64> {
        if let Some(room) = gateway.spare_room(false).await {
            self.grace.iter_mut().for_each(GracePeriod::renew);
            return Some(room);
        }
        self.grace.as_mut()?.has_run_out(gateway).then_some(())?;
        // The other zones are looked at again within a second.
        Some(gateway.spare_room(true).await?.min(AMPLE_BYTES + FASTEST_FILLING as u64))
    }

    /// How many of so many documents may be reissued next. `None` if there is no room.
    pub async fn allow(&mut self, gateway: &Gateway, wanted: usize) -> Option<usize> {
        if let Some((room, seen, _)) = self.last {
            if room as f64 - FASTEST_FILLING * seen.elapsed().as_secs_f64() > AMPLE_BYTES as f64 {
                return Some(wanted);
            } else if room <= AMPLE_BYTES {
                sleep(BETWEEN_MEASUREMENTS + Duration::from_secs_f64(room as f64 / FASTEST_FILLING)).await;
            }
        }
        let room = self.room(gateway).await?;
        let batch = match self.last {
            _ if room > AMPLE_BYTES => wanted,
            None => 1,
            Some((before, _, batch)) => {
                let fitting = (batch as u64 * room / PARTS).checked_div(before.saturating_sub(room));
                fitting.map_or(usize::MAX, |it| it as usize).clamp(1, wanted.min(2 * batch))
            }
        };
        self.last = Some((room, Instant::now(), batch));
        Some(batch)
    }
}

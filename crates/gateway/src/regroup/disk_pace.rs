//! Keeps a conversion within the room that the disks can spare for it.
//!
//! What a document takes in logs and memtables is known only afterwards. So where room is scarce, batches begin with one
//! document, and grow only while the nodes report that the last took little of it.

use crate::Gateway;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// No batch takes as much.
const AMPLE_BYTES: u64 = 256 << 20;
/// Nor does a conversion take more in a second.
const FASTEST_FILLING: f64 = 1e9;
/// A node that is this near its reserve looks at its disk at least so often, beside the time that filling it would take.
const BETWEEN_MEASUREMENTS: Duration = Duration::from_millis(60);
/// A batch is to take one part in so many of the room.
const PARTS: u64 = 4;

#[derive(Default)]
pub(super) struct DiskPace {
    /// The room at the last look, when that was, and the batch that followed.
    last: Option<(u64, Instant, usize)>,
}

impl DiskPace {
    /// How many of so many documents may be reissued next. `None` if there is no room.
    pub async fn allow(&mut self, gateway: &Gateway, wanted: usize) -> Option<usize> {
        if let Some((room, seen, _)) = self.last {
            if room as f64 - FASTEST_FILLING * seen.elapsed().as_secs_f64() > AMPLE_BYTES as f64 {
                return Some(wanted);
            } else if room <= AMPLE_BYTES {
                sleep(BETWEEN_MEASUREMENTS + Duration::from_secs_f64(room as f64 / FASTEST_FILLING)).await;
            }
        }
        let room = gateway.room_for_converting().await?;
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

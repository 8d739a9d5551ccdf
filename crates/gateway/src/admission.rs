//! Bounds the reads that a gateway has in hand, so that past its capacity it refuses some and completes the rest.

use epochal_model::{Error, ErrorKind};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough to keep every replica busy. More would only lengthen their queues, which writes must get through too.
const MOST_RUNNING: usize = 96;
const MOST_ADMITTED: usize = 1024;

pub(crate) struct Turns {
    admitted: Semaphore,
    running: Semaphore,
}

impl Default for Turns {
    fn default() -> Turns {
        Turns { admitted: Semaphore::new(MOST_ADMITTED), running: Semaphore::new(MOST_RUNNING) }
    }
}

impl Turns {
    /// Waits for a read's turn, which lasts for as long as the permits are held. Refuses if too many are waiting.
    pub async fn take(&self) -> Result<[SemaphorePermit<'_>; 2], Error> {
        let overloaded = || ErrorKind::Overloaded.because(format!("{MOST_ADMITTED} reads are waiting at this gateway"));
        let admitted = self.admitted.try_acquire().map_err(|_| overloaded())?;
        Ok([admitted, self.running.acquire().await.map_err(|_| overloaded())?])
    }
}

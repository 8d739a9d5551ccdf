//! Keeps a great wave of reads from crowding out everything else on their gateway's node.
//!
//! A round wakes all of its reads at once, and one whose replicas are on this node may run to its end without a pause. Each
//! link of the chain that applies an epoch would wait for the whole wave. So once a wave has taken long, the rest of its reads
//! wait here, where the runtime does not see them, and start a few at a time.

use crate::tuning::waves::{LONG_WAVE, STARTS_PER_WORKER};
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) struct Starts(Semaphore);

impl Starts {
    pub fn new(workers: usize) -> Starts {
        Starts(Semaphore::new(workers * STARTS_PER_WORKER))
    }

    /// Waits until a read may start, whose wave set out so long ago. It keeps any permit until it first waits again.
    pub async fn wait(&self, age_of_wave: Duration) -> Option<SemaphorePermit<'_>> {
        if age_of_wave < LONG_WAVE && self.0.available_permits() > 0 {
            return None;
        }
        let permit = self.0.acquire().await.ok();
        // Otherwise each would find a permit free, since the last has ended.
        tokio::task::yield_now().await;
        permit
    }
}

#[test]
fn other_tasks_wait_for_few_reads_of_a_long_wave() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let reads_ahead = |age_of_wave| {
        epochal_platform::sim::World::run(0, async move |world| {
            let host = world.machine("gateway").boot();
            let shared = Arc::new((Starts::new(1), AtomicUsize::new(0)));
            for shared in vec![shared.clone(); 500] {
                let read = async move {
                    let _permit = shared.0.wait(age_of_wave).await;
                    shared.1.fetch_add(1, Relaxed);
                };
                host.spawn(read).detach();
            }
            let (tell, told) = tokio::sync::oneshot::channel();
            let _other = host.spawn(async move { tell.send(shared.1.load(Relaxed)).unwrap() });
            told.await.unwrap()
        })
    };
    assert_eq!(reads_ahead(Duration::ZERO), 500);
    assert!(reads_ahead(LONG_WAVE) <= 2 * STARTS_PER_WORKER);
}

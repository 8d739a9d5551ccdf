//! Tracks the blocking jobs that use a replica's files.
//!
//! A job runs to its end even if the task that started it is dropped, so the files must not be reopened or removed
//! before all have finished.

use epochal_platform::Host;
use std::sync::Arc;
use tokio::sync::RwLock;

/// The jobs that use one set of files.
pub(crate) struct Jobs {
    host: Host,
    /// Shared by every job that is running.
    running: Arc<RwLock<()>>,
}

impl Jobs {
    pub fn new(host: &Host) -> Jobs {
        Jobs { host: host.clone(), running: Arc::default() }
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let running = self.running.clone().read_owned().await;
        self.host.blocking(move || (job(), running).0).await
    }

    /// Waits out the jobs that were left running, so that the files can be opened again or removed.
    pub async fn finish(&self) {
        drop(self.running.write().await);
    }
}

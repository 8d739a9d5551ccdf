//! Keeps a group's steps out of the way while it applies an epoch.
//!
//! Applying takes the memtable's lock again and again, and so does every step. Side by side they mostly wait for each
//! other, and a step that waits for a lock keeps its thread from every other request. One that waits here does not.
//! No answer depends on this.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Pause(watch::Sender<bool>);

impl Pause {
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.send_replace(true);
        let done = work();
        self.0.send_replace(false);
        done
    }

    pub async fn wait_out(&self) {
        if *self.0.borrow() {
            let _ = self.0.subscribe().wait_for(|is_paused| !is_paused).await;
        }
    }
}

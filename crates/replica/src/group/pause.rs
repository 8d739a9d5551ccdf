//! Keeps a group's steps out of the way while it applies an epoch.
//!
//! Applying takes the memtable's lock again and again, and so does every step. Side by side they mostly wait for each
//! other, and a step that waits for a lock keeps its thread from every other request. One that waits here does not.
//! No answer depends on this.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Pause(watch::Sender<bool>);

/// The pause lasts until this is dropped.
pub(crate) struct Paused<'a>(&'a Pause);

impl Drop for Paused<'_> {
    fn drop(&mut self) {
        self.0.0.send_replace(false);
    }
}

impl Pause {
    pub fn begin(&self) -> Paused<'_> {
        self.0.send_replace(true);
        Paused(self)
    }

    pub fn is_on(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn wait_out(&self) {
        let _ = self.0.subscribe().wait_for(|is_paused| !is_paused).await;
    }
}

//! Renews a pin by its use.
//!
//! A search that is answered tells its client that the pin will last another keep-alive, so the coordinator must have
//! agreed by then. It adds [`PIN_GRACE`] to each renewal, which therefore stands for the uses that follow soon after.
//! A pin in steady use is renewed ahead of need, and its searches never wait for the leader. Nor does the first use of an
//! idle one wait out an election, since the members then hold its renewal.

use crate::{Gateway, Pin, Shared};
use epochal_coordinator::PIN_GRACE;
use epochal_model::{Error, ErrorKind};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// How long a renewal stands for later uses. The rest of the grace allows for clocks whose rates differ.
const SHARED_FOR: Duration = PIN_GRACE.saturating_sub(Duration::from_millis(100));
/// The next renewal is asked for this long after the last, which leaves it time for an election.
const AHEAD: Duration = Duration::from_millis(400);

/// One that the coordinator has granted.
pub(crate) struct Renewal {
    asked: Duration,
    keep_alive: Duration,
    has_successor: bool,
}

impl Gateway {
    /// Renews a pin that has just been used, again and again, for work that may take longer than its keep-alive.
    pub async fn keep_open(&self, pin: Pin, keep_alive: Duration) -> Infallible {
        let max_wait = AHEAD.max(keep_alive / 4);
        let mut next = Instant::now() + AHEAD;
        loop {
            sleep_until(next).await;
            // So often that the grace covers the rest, since work that times out is dropped, and cannot renew as it ends.
            next = Instant::now() + AHEAD;
            // If it has gone, its next use says so.
            let _ = Box::pin(self.0.renew(pin, keep_alive, Instant::now() + max_wait)).await;
        }
    }
}

impl Shared {
    /// Makes sure that a pin lasts this long from now, and tells whether it is still open.
    pub(crate) async fn renew(self: &Arc<Self>, pin: Pin, keep_alive: Duration, by: Instant) -> Result<bool, Error> {
        let now = self.host.now();
        let is_shared = |last: &&mut Renewal| now < last.asked + SHARED_FOR && last.keep_alive >= keep_alive;
        if let Some(last) = self.renewals.lock().get_mut(&pin).filter(is_shared) {
            if now >= last.asked + AHEAD && !std::mem::replace(&mut last.has_successor, true) {
                let this = self.clone();
                let by = Instant::now() + SHARED_FOR;
                self.host.spawn(async move { drop(this.ask_to_renew(pin, keep_alive, by).await) }).detach();
            }
            return Ok(true);
        }
        self.ask_to_renew(pin, keep_alive, by).await
    }

    /// A keep-alive counts from the end of a use. Only a slow one has used up the grace of its first renewal.
    pub(crate) fn renew_after_use(self: &Arc<Self>, pin: Pin, keep_alive: Duration, began: Instant) {
        if began.elapsed() > SHARED_FOR - AHEAD {
            let (this, by) = (self.clone(), Instant::now() + super::HOUSEKEEPING_TIMEOUT);
            self.host.spawn(async move { drop(this.renew(pin, keep_alive, by).await) }).detach();
        }
    }

    async fn ask_to_renew(&self, pin: Pin, keep_alive: Duration, by: Instant) -> Result<bool, Error> {
        let asked = self.host.now();
        let no_leader = |_| ErrorKind::Unavailable.because("the coordinator has no leader to renew the point in time");
        let open = self.coordinator.renew(pin, keep_alive, by).await.map_err(no_leader)?;
        let mut renewals = self.renewals.lock();
        renewals.retain(|_, last| asked < last.asked + SHARED_FOR);
        if open {
            renewals.insert(pin, Renewal { asked, keep_alive, has_successor: false });
        }
        Ok(open)
    }
}

//! Keeps a retry that was sent in time from being sealed after its key has expired, which would apply it again.
//!
//! A key outlasts the ten minutes for retries by [`KEY_SLACK`], but a request may wait for far longer. So it is proposed
//! only soon after its arrival, unless the coordinator has said by then that it does not know the key.

use crate::write::retries::Retry;
use crate::{Gateway, Shared, proposal_deadline};
use epochal_compat::Since;
use epochal_coordinator::{Decision, Intent, KEY_SLACK, KeyUse, Outcome, PROPOSAL_TTL, Proposal, RETRY_TIME, Verdict};
use epochal_model::{Error, ErrorKind, IdempotencyKey, KeyLife, LogTime};
use epochal_platform::Task;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A proposal that is made within this time is sealed within the slack, or never.
const SOON: Duration = KEY_SLACK.saturating_sub(PROPOSAL_TTL);
/// Few requests take longer, and so need their keys looked up.
const LOOK_UP_AFTER: Duration = Duration::from_secs(5);
const LOOK_UP_AGAIN: Duration = Duration::from_secs(1);

pub(crate) fn too_late() -> Error {
    let reason = "not applied: it has waited for so long that an earlier attempt with its key may have been forgotten";
    ErrorKind::Unavailable.because(reason)
}

/// The key of one try at a write.
#[derive(Clone)]
pub(crate) struct Keyed {
    pub key: IdempotencyKey,
    pub window: Arc<RetryWindow>,
    /// Set if the key has been looked up, and found to have a result.
    pub applied: Option<Box<Retry>>,
}

impl Keyed {
    pub fn begin(gateway: &Gateway, key: IdempotencyKey, timeout: Duration) -> Keyed {
        let window = RetryWindow::begin(gateway, key, timeout);
        Keyed { key: window.key, window, applied: None }
    }
}

/// A request's key, and for how long it may be proposed.
pub(crate) struct RetryWindow {
    pub key: IdempotencyKey,
    /// By the host's clock, which runs no slower than log time.
    arrived: Duration,
    /// By log time, which stands still while nothing is sealed.
    until: Arc<Mutex<LogTime>>,
    _looking_up: Option<Task>,
}

impl RetryWindow {
    pub fn begin(Gateway(gateway, arrived, ..): &Gateway, key: IdempotencyKey, timeout: Duration) -> Arc<RetryWindow> {
        if matches!(key.life.0, KeyLife::OfStep { .. }) {
            return RetryWindow::endless(key);
        }
        // Log time is read first: it cannot have gained more since the arrival than the clock then has.
        let time = gateway.watermarks.last_time();
        let now = gateway.host.now();
        let arrived = arrived.unwrap_or(now);
        let age = now.saturating_sub(arrived);
        let until = Arc::new(Mutex::new(LogTime((time + SOON).0.saturating_sub(age.as_millis() as u64))));
        let look_up = || {
            let window = RetryWindow { key, arrived, until: until.clone(), _looking_up: None };
            gateway.host.spawn(window.look_up(gateway.clone(), LOOK_UP_AFTER.saturating_sub(age)))
        };
        let _looking_up = (age.saturating_add(timeout) > SOON).then(look_up);
        Arc::new(RetryWindow { key, arrived, until, _looking_up })
    }

    /// For what follows a bookmark. The coordinator refuses that by itself once the bookmark is gone.
    pub fn endless(key: IdempotencyKey) -> Arc<RetryWindow> {
        RetryWindow::until(key, LogTime(u64::MAX))
    }

    /// For a key that cannot have been used and forgotten by this time.
    pub fn until(key: IdempotencyKey, time: LogTime) -> Arc<RetryWindow> {
        let until = Arc::new(Mutex::new(time));
        Arc::new(RetryWindow { key, arrived: Duration::ZERO, until, _looking_up: None })
    }

    /// Whether a proposal may be made at this log time, which the gateway has already heard of.
    pub fn lasts(&self, gateway: &Shared, time: LogTime) -> bool {
        gateway.host.now() <= self.arrived + SOON || time <= *self.until.lock()
    }

    async fn look_up(self, gateway: Arc<Shared>, mut pause: Duration) {
        loop {
            sleep(std::mem::replace(&mut pause, LOOK_UP_AGAIN)).await;
            let Ok(view) = gateway.watermarks.good_enough().await else { continue };
            if !self.lasts(&gateway, view.time) {
                return;
            }
            let proposal = Proposal {
                needed_by: Default::default(),
                key: Since(Some(Box::new(KeyUse::UnlessClaimed(self.key)))),
                ..Proposal::new(gateway.new_id(), proposal_deadline(view.time), Intent::Nothing)
            };
            match gateway.coordinator.propose(proposal, Instant::now() + PROPOSAL_TTL).await {
                // If another copy claims the key from now on, that is remembered for long enough.
                Ok(Verdict::Decided(Decision { outcome: Ok(Outcome::Done), .. })) => {
                    *self.until.lock() = view.time + RETRY_TIME;
                    return;
                }
                Ok(Verdict::Decided(_)) => return,
                _ => {}
            }
        }
    }
}

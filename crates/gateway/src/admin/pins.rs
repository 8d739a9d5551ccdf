//! Opens and closes pins.

use super::outcome_unknown;
use crate::read::HOUSEKEEPING_TIMEOUT;
use crate::{Gateway, Pin, PinInfo, Shared, deadline, no_majority};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{Intent, Outcome, UNCLAIMED_PIN_LIFE};
use epochal_model::{Application, Error, ErrorKind, IndexId, WallTime};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// So many openings of pins that have timed out may wait for the end of an outage, in order to be undone.
pub(crate) const MAX_REFUSED_OPENINGS: usize = 32;

/// For whom and for what a client's pin is opened.
#[derive(Default)]
pub struct PinPurpose {
    /// The one whose share it counts against.
    pub application: Application,
    /// Stands for its API key, which has a share of its own in the default application. An admin has none.
    pub owner: Option<u64>,
    /// Whether it is that of a write by a query.
    pub chooses_writes: bool,
}

/// A pin whose id its client has not been sent. It is closed if this is dropped.
pub struct UntoldPin(Option<(Gateway, Pin)>);

impl UntoldPin {
    /// Leaves it open.
    pub fn hand_out(mut self) {
        self.0 = None;
    }
}

impl Drop for UntoldPin {
    fn drop(&mut self) {
        if let Some((gateway, pin)) = &self.0 {
            drop(gateway.begin_to_close(*pin));
        }
    }
}

impl Gateway {
    /// Pins a fresh epoch for searches of an index, and with it what `now` means to them.
    pub async fn open_pin(
        &self,
        index: &str,
        now: WallTime,
        keep_alive: Duration,
        timeout: Duration,
    ) -> Result<Pin, Error> {
        self.open_pin_for(PinPurpose::default(), Some((index, Vec::new())), now, keep_alive, timeout).await
    }

    /// The same for any purpose. A scroll's other indexes stay readable even if they are deleted. Without any, it is for whichever there
    /// are in that epoch, and outlives them.
    pub async fn open_pin_for(
        &self,
        PinPurpose { application, owner, chooses_writes }: PinPurpose,
        indexes: Option<(&str, Vec<IndexId>)>,
        now: WallTime,
        keep_alive: Duration,
        timeout: Duration,
    ) -> Result<Pin, Error> {
        let (began, by) = (Instant::now(), deadline(timeout));
        let has_share = !application.may_be(Application::named(Application::DEFAULT_NAME));
        let holder = Since(has_share.then_some(application));
        let is_at_11 = self.0.coordinator.roster().cluster_version >= ClusterVersion::V11;
        let owner = Since(owner.filter(|_| is_at_11 && !has_share));
        let token = Pin::token(crate::slices::token(self.0.host.random()), chooses_writes);
        let intent = match indexes {
            Some((index, others)) => {
                let others = Since(Some(others));
                Intent::OpenPointInTime { index: index.into(), keep_alive, token, now, others, holder, owner }
            }
            None => Intent::OpenScroll { keep_alive, token, now, holder, owner },
        };
        let pin = self.open_clients_pin(intent, keep_alive, by).await?;
        if keep_alive <= UNCLAIMED_PIN_LIFE {
            return Ok(pin);
        }
        match self.before_handing_out(pin, self.0.renew(pin, keep_alive, by)).await {
            // Unless it has lapsed, somebody has closed it or deleted its index, as they might have a moment later.
            Ok(is_open) if is_open || began.elapsed() < UNCLAIMED_PIN_LIFE => Ok(pin),
            _ => {
                self.abandon_pin(pin, Duration::ZERO).await;
                Err(not_pinned())
            }
        }
    }

    /// The opening is a task of its own, which closes the pin if the request has timed out or been dropped meanwhile. An
    /// impatient client would otherwise leave one with each retry.
    async fn open_clients_pin(&self, intent: Intent, keep_alive: Duration, by: Instant) -> Result<Pin, Error> {
        let (this, (mut done, when_done)) = (self.clone(), oneshot::channel());
        let undone_by = (by + HOUSEKEEPING_TIMEOUT).max(deadline(keep_alive));
        let open = async move {
            let mut opening =
                pin!(async { this.0.open_pin(intent, undone_by).await.map(|pin| (pin, this.untold(pin))) });
            tokio::select! {
                biased;
                opened = &mut opening => drop(done.send(opened)),
                () = done.closed() => {
                    // The first openings of an outage are the ones that may have been sealed, so they wait for its end.
                    let permit = this.0.refused_openings.try_acquire();
                    drop(timeout_at(if permit.is_ok() { undone_by } else { by + HOUSEKEEPING_TIMEOUT }, opening).await);
                }
            }
        };
        self.0.host.spawn(open).detach();
        let (pin, untold) = timeout_at(by, when_done).await.ok().and_then(Result::ok).ok_or_else(not_pinned)??;
        untold.hand_out();
        Ok(pin)
    }

    /// Has the coordinator keep a text for as long as a client's pin is open. Tells whether it could take it.
    pub async fn attach(&self, pin: Pin, text: Arc<str>, timeout: Duration) -> Result<bool, Error> {
        match self.0.decide(Intent::Attach(pin, text), deadline(timeout)).await.map_err(|error| error.kind) {
            Ok(_) | Err(ErrorKind::PinMissing) => Ok(true),
            Err(ErrorKind::Overloaded) => Ok(false),
            Err(_) => Err(not_pinned()),
        }
    }

    /// The text of this length that has been [attached](Self::attach) to a pin, if that is still open.
    pub async fn attachment(&self, pin: Pin, bytes: usize, timeout: Duration) -> Result<Option<Arc<str>>, Error> {
        let read = async {
            let view = self.0.watermarks.fresh().await?;
            if view.catalog.pin(pin).is_none() {
                return Ok(None);
            }
            Ok(self.0.coordinator.attachment(pin, bytes, view.epoch).await)
        };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }

    /// Closes a client's pin, even if the request has no time left to wait for that. If it fails, the pin expires.
    pub async fn abandon_pin(&self, pin: Pin, timeout: Duration) {
        let _ = timeout_at(deadline(timeout), self.begin_to_close(pin)).await;
    }

    fn begin_to_close(&self, pin: Pin) -> oneshot::Receiver<Result<Vec<bool>, Error>> {
        let (this, (done, when_done)) = (self.clone(), oneshot::channel());
        let close = async move { drop(done.send(this.close_pins(vec![pin], HOUSEKEEPING_TIMEOUT).await)) };
        self.0.host.spawn(close).detach();
        when_done
    }

    /// Does work that comes before a client learns of its new pin. If the request is dropped meanwhile, as it is when
    /// the client hangs up, the pin is closed, since nobody has its id.
    pub async fn before_handing_out<T>(&self, pin: Pin, work: impl Future<Output = T>) -> T {
        let untold = self.untold(pin);
        let outcome = work.await;
        untold.hand_out();
        outcome
    }

    /// Guards a new pin in the same way for as long as this is kept.
    pub fn untold(&self, pin: Pin) -> UntoldPin {
        UntoldPin(Some((self.clone(), pin)))
    }

    /// Ends pins that [`Gateway::open_pin`] made, and no others. It tells whether each was open.
    pub async fn close_pins(&self, pins: Vec<Pin>, timeout: Duration) -> Result<Vec<bool>, Error> {
        match self.0.decide(Intent::ClosePointsInTime(pins), deadline(timeout)).await? {
            Outcome::Closed(were_open) => Ok(were_open),
            _ => Err(outcome_unknown()),
        }
    }

    /// The clients' open pins.
    pub async fn pins(&self, timeout: Duration) -> Result<Vec<PinInfo>, Error> {
        let by = deadline(timeout);
        let view = timeout_at(by, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        Ok(view.catalog.pins.iter().filter(|info| info.is_clients() && info.pin.epoch <= view.epoch).copied().collect())
    }
}

impl Shared {
    /// Pins a fresh epoch for a backup, or for one slow read of this gateway.
    pub(crate) async fn open_own_pin(&self, keep_alive: Duration, by: Instant) -> Result<Pin, Error> {
        self.open_pin(Intent::OpenPin { index: None, keep_alive, token: self.host.random() }, by).await
    }

    pub(crate) async fn open_pin(&self, intent: Intent, by: Instant) -> Result<Pin, Error> {
        match self.decide(intent, by).await {
            Ok(Outcome::Opened(pin)) => Ok(pin),
            Err(error) if error.kind != ErrorKind::OutcomeUnknown => Err(error),
            // A pin that nobody knows of changes no answer, and expires by itself.
            _ => Err(not_pinned()),
        }
    }
}

fn not_pinned() -> Error {
    ErrorKind::Unavailable.because("no epoch could be pinned in time")
}

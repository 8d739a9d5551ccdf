//! What `now` means to a read that has no point in time.
//!
//! Equal requests at one epoch get equal answers, so it is the time of day that was sealed with the epoch, and never
//! anything else. But it must also be a time that the gateway's clock showed while the read ran. So a read that asks for
//! it mostly has a new epoch sealed, a *tick*, and starts again. A tick has its gateway's time if the leader's clock
//! disagrees. Other reads never wait.
//!
//! While no epoch can be had, no answer has both an equal `now` and a true one, so the read is refused. That holds on the
//! minority side too: a stale answer may miss the latest writes, but not find an offer that has ended.

use crate::{Shared, deadline};
use epochal_coordinator::{Intent, Limits, MAX_LEAD_OF_TICK, Outcome};
use epochal_model::{Epoch, Error, ErrorKind, WallTime};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// Writes have stalled if a tick takes longer, and reads then no longer queue up for it.
const TICK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(20);

/// What time it was at an instant, and what time it is.
///
/// The wall clock is read last. A pause between the two clocks then makes the instant seem later, and never earlier.
pub(super) fn then_and_now(instant: Instant, wall_time: impl FnOnce() -> WallTime) -> (WallTime, WallTime) {
    let age = instant.elapsed();
    let present = wall_time();
    (WallTime(present.0 - age.as_millis() as i64), present)
}

/// A confirmed epoch that a gateway had sealed for its time of day.
#[derive(Clone, Copy)]
pub(super) struct Tick {
    /// It was sealed after this.
    pub asked: Instant,
    pub epoch: Epoch,
    pub time_of_day: Option<WallTime>,
}

/// A gateway has one under way at a time, for all of its reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    last: Option<Tick>,
    under_way_since: Option<Instant>,
}

impl Shared {
    /// Waits for a tick that is later than an epoch whose time would not do.
    pub(super) async fn tick(self: &Arc<Self>, after: Epoch, deadline: Instant) -> Result<Tick, Error> {
        let mut changes = self.ticks.subscribe();
        loop {
            let Ticks { last, under_way_since } = *changes.borrow_and_update();
            if let Some(tick) = last.filter(|tick| tick.epoch > after) {
                return Ok(tick);
            }
            let overdue = under_way_since.unwrap_or_else(|| self.begin_tick()) + TICK_TIMEOUT;
            // A read with a long timeout may wait for a slow tick, but not for one that was overdue when it came.
            let patience = if overdue < Instant::now() { overdue } else { deadline };
            if timeout_at(patience, changes.changed()).await.is_err() {
                return Err(ErrorKind::Unavailable.because(
                    "[now] takes a new epoch, and writes are stalled; a search that gives a date needs none",
                ));
            }
        }
    }

    /// Waits for this gateway's clock to reach a time of day, if that is from one which is only a little ahead.
    pub(super) async fn wait_until(&self, time_of_day: Option<WallTime>) {
        let lead = time_of_day.map_or(0, |time| time.0.saturating_sub(self.wall_time().0));
        if (1..=MAX_LEAD_OF_TICK.as_millis() as i64).contains(&lead) {
            sleep(Duration::from_millis(lead as u64)).await;
        }
    }

    /// Unless another read has just done so.
    fn begin_tick(self: &Arc<Self>) -> Instant {
        let since = Instant::now();
        let begin =
            |ticks: &mut Ticks| ticks.under_way_since.is_none() && ticks.under_way_since.replace(since).is_none();
        if self.ticks.send_if_modified(begin) {
            self.host.spawn(self.clone().see_tick_through()).detach();
        }
        since
    }

    async fn see_tick_through(self: Arc<Self>) {
        loop {
            let asked = Instant::now();
            let tick = self.propose(Intent::Tick(self.wall_time()), Limits::Enforced, None, deadline(TICK_TIMEOUT));
            if let Ok(decision) = tick.await
                && let Ok(Outcome::Ticked(time_of_day)) = decision.outcome
            {
                let last = Some(Tick { asked, epoch: decision.epoch, time_of_day });
                self.ticks.send_replace(Ticks { last, under_way_since: None });
                return;
            }
            sleep(RETRY).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_between_reading_the_two_clocks_does_not_backdate_a_read() {
    let began = Instant::now();
    let wall_time_and_pause = || {
        let _ = futures::FutureExt::now_or_never(tokio::time::advance(Duration::from_millis(500)));
        WallTime(1000)
    };
    assert_eq!(then_and_now(began, wall_time_and_pause), (WallTime(1000), WallTime(1000)));
    assert_eq!(began.elapsed(), Duration::from_millis(500));
}

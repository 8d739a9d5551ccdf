//! What `now` means to a read that has no point in time.
//!
//! Equal requests at one epoch get equal answers, so it is the time of day that was sealed with the epoch, and never
//! anything else. But it must also keep up with the gateway's clock, and an idle cluster keeps an epoch for a second. So a
//! read that asks for it and finds its epoch's too far off has a new epoch sealed, a *tick*, and starts again. A tick has its
//! gateway's time if the leader's clock disagrees. Other reads never wait.
//!
//! While no epoch can be had, no answer has both an equal `now` and a true one, so the read is refused. That holds on the
//! minority side too: a stale answer may miss the latest writes, but not find an offer that has ended.

use crate::{Shared, deadline};
use epochal_coordinator::{Intent, Limits, MAX_LAG_OF_NOW, Outcome, SealedTime, is_near};
use epochal_model::{Epoch, Error, ErrorKind, WallTime};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// Writes have stalled if a tick takes longer, and reads then no longer queue up for it.
const TICK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(20);

/// Whether an epoch's time of day will do for a read, given when that arrived, how long ago it chose the epoch, and what
/// time it is by its gateway's clock.
///
/// A time from before its arrival must be before no write, and near that choice, since old writes are forgotten.
pub(super) fn will_do(of_epoch: SealedTime, asked: WallTime, since_chosen: Duration, present: WallTime) -> bool {
    // The clock may have been set back since.
    let age = Duration::from_millis(present.0.saturating_sub(asked.0).max(0) as u64);
    let lag = if of_epoch.may_precede_a_write { age } else { age.max(since_chosen.min(age) + MAX_LAG_OF_NOW) };
    is_near(of_epoch.time, present, lag)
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

#[test]
fn an_epochs_time_will_do_only_if_it_is_near_the_gateways() {
    let offsets = [-86_400_000, -900, -100, 3100, 3900, 86_400_000].map(WallTime);
    let offsets = offsets.map(|time| SealedTime { time, may_precede_a_write: false });
    let judge =
        |asked, seconds| offsets.map(|it| will_do(it, WallTime(asked), Duration::from_secs(seconds), WallTime(3000)));
    assert_eq!(judge(0, 3), [false, false, true, true, false, false]);
    assert_eq!(judge(0, 2), [false, false, false, true, false, false]);
    assert_eq!(judge(86_400_000, 3), [false, false, false, true, false, false]);
}

#[test]
fn a_time_that_may_precede_a_write_will_do_only_from_the_reads_arrival_on() {
    let judge = |time| will_do(SealedTime::unchecked(WallTime(time)), WallTime(0), Duration::ZERO, WallTime(10));
    assert_eq!([-1, 0, 160, 161].map(judge), [false, true, true, false]);
}

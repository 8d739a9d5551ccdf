//! Reads the members' wall clocks, so that one which is wrong can be outvoted.

use super::Client;
use crate::messages::ReadClock;
use crate::tuning::client::CALM_RETRY;
use epochal_model::WallTime;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Clocks that differ by no more agree.
const AGREEMENT_MILLIS: i64 = 1000;
/// For the last member, if the others disagree.
const MAX_WAIT: Duration = Duration::from_secs(1);

impl Client {
    /// The median of the members' clocks. It asks until a majority has answered, and waits for the rest only if those
    /// disagree. Should none come, it takes the clock that is nearest to what was last agreed on, or else to the caller's `own`,
    /// which may be one of those very clocks.
    pub async fn time_of_day(&self, own: WallTime) -> WallTime {
        let began = Instant::now();
        let passed = || began.elapsed().as_millis() as i64;
        // Each answer is taken back to the moment at which `own` was read.
        let ask = |member| async move {
            loop {
                match self.rpc.call(member, &ReadClock).await {
                    Ok(WallTime(time)) => return time - passed(),
                    Err(_) => sleep(CALM_RETRY).await,
                }
            }
        };
        let mut answers: FuturesUnordered<_> = self.members.iter().map(ask).collect();
        let mut times: Vec<i64> = answers.by_ref().take(self.majority()).collect().await;
        let is_agreed = |time: i64, all: &[i64]| {
            all.iter().filter(|other| (time - **other).abs() <= AGREEMENT_MILLIS).count() >= self.majority()
        };
        if !is_agreed(times[0], &times) {
            times.extend(timeout(MAX_WAIT, answers.next()).await.ok().flatten());
        }
        let last = *self.agreed_time.lock();
        let expected = last.map_or(own.0, |(time, at)| time + at.elapsed().as_millis() as i64 - passed());
        times.sort();
        let time = match times.len() == self.members.len() {
            true => times[times.len() / 2],
            false => times.iter().copied().min_by_key(|time| (time - expected).abs()).expect("a majority has answered"),
        };
        if is_agreed(time, &times) {
            *self.agreed_time.lock() = Some((time, began));
        }
        WallTime(time + passed())
    }
}

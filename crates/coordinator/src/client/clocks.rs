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
    /// disagree. The caller's own clock stands in for a member that has not answered.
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
        if times.iter().any(|time| (time - times[0]).abs() > AGREEMENT_MILLIS) {
            times.extend(timeout(MAX_WAIT, answers.next()).await.ok().flatten());
        }
        times.resize(self.members.len(), own.0);
        times.sort();
        WallTime(times[times.len() / 2] + passed())
    }
}

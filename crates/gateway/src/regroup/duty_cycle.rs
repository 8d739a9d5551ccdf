//! Holds the filling of new sets to a third of the time of the replicas that do it.
//!
//! A round takes some work, and much waiting for its epoch: in a large cluster nearly all of it is waiting. To rest in
//! proportion to both would leave such a cluster idle, and take days. So now and then a round is a *probe*, with next to
//! no work in it, and only what the others take beyond that counts.

use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// From the beginning of a round to that of the next is at least this many times its work.
const SPACING: u32 = 3;
const ROUNDS_FOR_A_PROBE: u32 = 16;
/// A write waits no longer than this, unless the cluster is busy. Then the excess counts as work, and rounds are fewer.
const MAX_WAITING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct DutyCycle {
    rounds: u32,
    waiting: Duration,
}

impl DutyCycle {
    /// Whether the next round is to do as little as it can.
    pub fn wants_probe(&self) -> bool {
        self.rounds % ROUNDS_FOR_A_PROBE == 1
    }

    /// Ends a round, and returns when the next may begin. That is no sooner than `min_spacing` after this one did.
    pub async fn rest(&mut self, began: Instant, min_spacing: Duration) {
        let took = began.elapsed();
        if self.wants_probe() {
            self.waiting = (self.waiting + took.min(MAX_WAITING)) / 2;
        } else {
            sleep_until(began + min_spacing.max(SPACING * took.saturating_sub(self.waiting))).await;
        }
        self.rounds += 1;
    }
}

#[test]
fn work_takes_a_third_of_the_time_however_long_the_waiting_unless_that_is_too_long() {
    epochal_platform::sim::World::run(0, |_| async {
        let millis_for_a_round = async |waiting: u64, work: u64| {
            let mut duty_cycle = DutyCycle::default();
            let mut last = Duration::ZERO;
            for _ in 0..10 * ROUNDS_FOR_A_PROBE {
                let began = Instant::now();
                tokio::time::sleep(Duration::from_millis(waiting + if duty_cycle.wants_probe() { 0 } else { work }))
                    .await;
                duty_cycle.rest(began, Duration::ZERO).await;
                last = began.elapsed();
            }
            last.as_millis()
        };
        assert!((60..65).contains(&millis_for_a_round(10, 20).await));
        assert!((100..105).contains(&millis_for_a_round(80, 20).await));
        assert!((660..670).contains(&millis_for_a_round(300, 20).await));
    });
}

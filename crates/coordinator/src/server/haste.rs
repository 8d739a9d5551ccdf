//! Finds out whether the writers are only waiting for the pause between epochs.
//!
//! A pause gathers requests that come at their own rate. But clients that each send a request once the last is answered, such as
//! the buyers of one item, bring no more however long it is: it sets their rate. The two look alike at any one pause. So while
//! epochs are small and quick, the leader tries both the usual pause and a *hasty* one, and keeps the hasty one only if far
//! more requests then come.

use crate::tuning::pace::{LONGEST_STINT, MIN_GAIN_BY_HASTE, SHORTEST_STINT, TRIAL};
use std::time::Duration;

pub(super) struct Haste {
    is_favoured: bool,
    /// For how long the favourite is used before the other has a trial. It doubles each time that the favourite wins.
    stint: Duration,
    of_favourite: Throughput,
    of_trial: Throughput,
}

#[derive(Clone, Copy, Default)]
struct Throughput {
    requests: u32,
    time: Duration,
}

impl Default for Haste {
    fn default() -> Haste {
        Haste::favouring(true, SHORTEST_STINT)
    }
}

impl Haste {
    fn favouring(is_favoured: bool, stint: Duration) -> Haste {
        Haste { is_favoured, stint, of_favourite: Throughput::default(), of_trial: Throughput::default() }
    }

    fn is_trying(&self) -> bool {
        self.of_favourite.time >= self.stint
    }

    /// Whether the next pause is to be hasty.
    pub fn is_due(&self) -> bool {
        self.is_favoured != self.is_trying()
    }

    /// Takes note of the requests that the last pause has gathered.
    pub fn observe(&mut self, elapsed: Duration, requests: u32) {
        let tally = if self.is_trying() { &mut self.of_trial } else { &mut self.of_favourite };
        *tally = Throughput { requests: tally.requests + requests, time: tally.time + elapsed };
        if self.of_trial.time < TRIAL {
            return;
        }
        let (hasty, usual) =
            if self.is_favoured { (self.of_favourite, self.of_trial) } else { (self.of_trial, self.of_favourite) };
        let rate = |tally: Throughput| f64::from(tally.requests) / tally.time.as_secs_f64();
        let has_won = rate(hasty) > MIN_GAIN_BY_HASTE * rate(usual);
        let stint = if has_won == self.is_favoured { LONGEST_STINT.min(2 * self.stint) } else { SHORTEST_STINT };
        *self = Haste::favouring(has_won, stint);
    }
}

#[test]
fn pauses_are_hasty_only_while_that_brings_more_requests() {
    let mut haste = Haste::default();
    // The share of a minute that is spent in haste, given the requests that a pause of so many milliseconds gathers.
    let mut share_with = |gathered: fn(u32) -> u32| {
        let mut spent = [0, 0];
        while spent[0] + spent[1] < 60_000 {
            let millis = if haste.is_due() { 2 } else { 20 };
            spent[usize::from(haste.is_due())] += millis;
            haste.observe(Duration::from_millis(millis.into()), gathered(millis));
        }
        f64::from(spent[1]) / 60_000.0
    };
    for _ in 0..2 {
        assert!(share_with(|millis| 4 * millis) < 0.1, "these come at their own rate");
        assert!(share_with(|millis| (4 * millis).min(32)) > 0.9, "these are 32 clients that wait for their answers");
    }
}

//! What a gateway's rounds tell of the cluster as a whole.
//!
//! A request's own time cannot tell a busy cluster from a slow gateway. The *transit* of epochs, from their sealing to the watermark, can:
//! each round brings both numbers, however long it took. Every gateway sees the same transit, so they all give way together.
//!
//! The cluster is *starved* of cores when both epochs and rounds are slow. Slow disks or a lost majority of some set hold up only the
//! epochs, and a slow gateway only its rounds.

use crate::tuning::pressure::{
    CREEP, DOUBT, FEWEST_EPOCHS, IDLE_EPOCH, LATE, LATE_IN_A_TIMEOUT, LONGEST_LOOK, MEMORY, SLOW_ROUND,
    SLOW_ROUND_IN_A_TIMEOUT, SPELL, STALL, UNLOADED_FADING, UNLOADED_MEMORY,
};
use epochal_coordinator::MAX_EPOCHS_UNDER_WAY;
use epochal_model::Epoch;
use std::time::Duration;

/// What one round has found.
#[derive(Clone, Copy, Default)]
pub(crate) struct Round {
    pub sealed: Epoch,
    pub watermark: Epoch,
    pub took: Duration,
}

#[derive(Default)]
pub(super) struct Pressure {
    /// With when it ended.
    last: Option<(Round, Duration)>,
    has_risen: Duration,
    /// Fading sums of the time for which each epoch was under way, and of the epochs.
    under_way: Duration,
    epochs: f64,
    /// It creeps up, so that a network which has become slower is no longer taken for a lack of cores.
    quickest_round: Duration,
    starved_until: Duration,
    /// The transit however few the writes are, as on slow disks.
    pub unloaded: Duration,
}

/// How the cluster has fared since the round before.
pub(super) struct Look {
    /// A stall of any length is only one look, and counts as the longest.
    pub length: Duration,
    /// Above one, it was starved.
    pub starvation: f64,
    pub has_risen: bool,
}

impl Pressure {
    /// Takes note of a round. Most writes have lately come with so long a timeout.
    pub fn observe(&mut self, round: Round, timeout: Duration, now: Duration) -> Option<Look> {
        let Some((last, ended)) = self.last.replace((round, now)) else {
            (self.has_risen, self.quickest_round) = (now, round.took);
            return None;
        };
        let (length, has_risen) = (now.saturating_sub(ended).min(LONGEST_LOOK), round.watermark > last.watermark);
        if has_risen {
            self.has_risen = now;
        }
        let kept = 1.0 / (1.0 + length.div_duration_f64(MEMORY));
        let under_way = round.sealed.0.saturating_sub(round.watermark.0).min(MAX_EPOCHS_UNDER_WAY);
        self.under_way = self.under_way.mul_f64(kept) + length * under_way as u32;
        self.epochs = kept * self.epochs + round.sealed.0.saturating_sub(last.sealed.0) as f64;
        self.quickest_round = round.took.min(self.quickest_round + length.mul_f64(CREEP));

        let late = LATE.min(timeout.mul_f64(LATE_IN_A_TIMEOUT));
        let slow = SLOW_ROUND.min(timeout.mul_f64(SLOW_ROUND_IN_A_TIMEOUT)) + 2 * self.quickest_round;
        // One slow round is a hiccup, and only casts a doubt.
        let by_rounds = round.took.min(last.took).div_duration_f64(slow);
        let doubt = if round.took > slow { DOUBT } else { 0.0 };
        let starvation = self.transit(now).div_duration_f64(late).min(by_rounds).max(doubt);
        if starvation > 1.0 {
            self.starved_until = now + SPELL;
        }
        Some(Look { length, starvation, has_risen })
    }

    /// By Little's law. A watermark that stands for longer than in an idle cluster counts too, as a starved leader seals nothing.
    pub fn transit(&self, now: Duration) -> Duration {
        self.under_way.div_f64(self.epochs.max(FEWEST_EPOCHS)).max(now.saturating_sub(self.has_risen + IDLE_EPOCH))
    }

    /// Learns from a look in which this gateway's writes were too few to have lengthened the transit, and forgets while some are refused.
    pub fn learn_unloaded(&mut self, look: &Look, are_few: bool, are_refused: bool, now: Duration) {
        if are_refused {
            self.unloaded = self.unloaded.mul_f64(1.0 - look.length.div_duration_f64(UNLOADED_FADING));
        } else if are_few && !self.is_stalled(now) {
            let weight = look.length.div_duration_f64(UNLOADED_MEMORY);
            self.unloaded = self.unloaded.mul_f64(1.0 - weight) + self.transit(now).mul_f64(weight);
        }
    }

    /// Whether it has been in the last moments.
    pub fn is_starved(&self, now: Duration) -> bool {
        now < self.starved_until
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        let is_awaited = self.last.is_some_and(|(round, _)| round.sealed > round.watermark);
        now > self.has_risen + if is_awaited { STALL } else { IDLE_EPOCH }
    }

    /// Whether epochs go on, but too slowly for writes with so short a timeout.
    pub fn is_too_slow_for(&self, timeout: Duration, now: Duration) -> bool {
        now < self.has_risen + timeout / 2 && self.transit(now) > timeout.mul_f64(LATE_IN_A_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An epoch is sealed in each period. Gives the transit that the gateway finds, and whether it takes the cluster for starved.
    fn judge(period: u32, transit: u32, round: u32) -> (u128, bool) {
        let (mut pressure, milli) = (Pressure::default(), Duration::from_millis(1));
        let (mut time, mut transits) = (10_000, Vec::new());
        for took in [1].into_iter().chain([round; 30]) {
            time += took + 17;
            let [watermark, sealed] = [time - transit, time].map(|time| Epoch((time / period).into()));
            pressure.observe(Round { sealed, watermark, took: took * milli }, Duration::from_secs(5), time * milli);
            transits.push(pressure.transit(time * milli).as_millis());
        }
        (transits[11..].iter().sum::<u128>() / 20, pressure.is_starved(time * milli))
    }

    #[test]
    fn a_slow_gateway_finds_the_same_transit_as_a_quick_one() {
        for round in [5, 50, 300, 450] {
            let (transit, is_starved) = judge(50, 100, round);
            assert!((80..125).contains(&transit) && !is_starved, "{transit} ms by rounds of {round}");
        }
    }

    #[test]
    fn a_cluster_is_starved_only_if_its_epochs_and_its_rounds_are_slow() {
        assert_eq!([5, 150].map(|round| judge(300, 900, round).1), [false, true]);
        assert!(judge(100_000, 0, 150).1, "nothing is sealed");
        assert!(!judge(1100, 20, 150).1, "the cluster is idle");
    }
}

//! How many requests of one kind a gateway may keep in hand however slow they are.
//!
//! It is generous, since requests may be slow by their nature. But where hundreds of nodes have few cores, a few at each gateway keep every
//! process runnable, and no epoch gets through. So the share is a congestion window. It begins the smaller the more gateways there are, grows
//! only while it is used, and falls while the cluster is [starved](super::pressure), to less than one request if need be.

use crate::admission::{Work, pressure::Look};
use crate::tuning::share::{
    EASY, EASY_GAIN, FEW_GATEWAYS, GAIN, HEADROOM, LEAST_CEILING, LEAST_INITIAL, LEAST_OF_A_CLUSTER, MOST, MOST_READS,
    MOST_WRITES, WORST_STARVATION,
};

pub(super) struct Share {
    work: Work,
    /// That of an idle gateway.
    initial: f64,
    least: f64,
    most: f64,
    present: f64,
}

impl Share {
    pub fn among(work: Work, gateways: usize) -> Share {
        let gateways = gateways.max(1) as f64;
        // What each request costs grows with the cluster too.
        let initial = (MOST * (FEW_GATEWAYS / gateways).powi(2)).clamp(LEAST_INITIAL, MOST);
        let most = (if work == Work::Read { MOST_READS } else { MOST_WRITES } / gateways).clamp(LEAST_CEILING, MOST);
        Share { work, initial, least: LEAST_OF_A_CLUSTER / gateways, most, present: initial }
    }

    pub fn divide_among(&mut self, gateways: usize) {
        *self = Share { present: self.present, ..Share::among(self.work, gateways) };
    }

    pub fn requests(&self) -> f64 {
        self.present
    }

    /// So many have lately been in hand.
    pub fn steer(&mut self, &Look { length, starvation, .. }: &Look, in_hand: f64) {
        let gain = if starvation < EASY { EASY_GAIN } else { GAIN };
        let growth = gain * (1.0 - starvation.min(WORST_STARVATION)) * length.as_secs_f64();
        let factor = if growth < 0.0 { 1.0 / (1.0 - growth) } else { 1.0 + growth };
        self.present =
            (self.present * factor).max(self.least).min((HEADROOM * in_hand).max(self.initial).min(self.most));
    }
}

//! Where a search's time went.
//!
//! Steps run side by side, and their times cannot be added up. So only the *critical path* is counted: the chain of
//! steps, each waiting for the one before, that ended last.

use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};

/// What a search may be doing or waiting for, in about the order in which it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Learning the epoch to read at.
    Watermark,
    /// Waiting for a turn at the gateway.
    GatewayQueue,
    /// Waiting for replicas that were slow, behind or busy, before the one that answered was asked.
    Retries,
    /// On the way to a group or back, or unread in a socket.
    Network,
    /// Waiting for the replica to reach the epoch.
    Epoch,
    /// Waiting for a core at the replica, or for its disk.
    ReplicaQueue,
    /// Waiting while the replica applies a later epoch. Only one of the last release does that, during an upgrade.
    Paused,
    /// Running at the replica, with those of its waits for pages and for the kernel that are too brief to measure.
    Working,
    /// Waiting for probes of other groups, except as below.
    Probes,
    /// The part of that which the probes spent waiting at those groups.
    ProbeQueue,
    /// Waiting for documents.
    Fetch,
    /// All the rest, which is the gateway's own work and its waiting for a core.
    Gateway,
}

impl Phase {
    /// In order.
    pub const ALL: [Phase; 12] = {
        use Phase::*;
        [
            Watermark,
            GatewayQueue,
            Retries,
            Network,
            Epoch,
            ReplicaQueue,
            Paused,
            Working,
            Probes,
            ProbeQueue,
            Fetch,
            Gateway,
        ]
    };

    /// What profiles, metrics and logs call it.
    pub fn name(self) -> &'static str {
        match self {
            Phase::Watermark => "watermark",
            Phase::GatewayQueue => "gateway_queue",
            Phase::Retries => "retries",
            Phase::Network => "network",
            Phase::Epoch => "epoch",
            Phase::ReplicaQueue => "replica_queue",
            Phase::Paused => "paused",
            Phase::Working => "working",
            Phase::Probes => "probes",
            Phase::ProbeQueue => "probe_queue",
            Phase::Fetch => "fetch",
            Phase::Gateway => "gateway",
        }
    }
}

/// The time in each [`Phase`], to the microsecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing([u32; Phase::ALL.len()]);

impl Timing {
    /// The time in one phase.
    pub fn of(&self, phase: Phase) -> Duration {
        Duration::from_micros(self.0[phase as usize].into())
    }

    /// The time in all.
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.iter().copied().map(u64::from).sum())
    }

    /// Adds to one phase.
    pub fn add(&mut self, phase: Phase, time: Duration) {
        let micros = &mut self.0[phase as usize];
        *micros = micros.saturating_add(time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// This, and after it another.
    pub fn then(self, next: Timing) -> Timing {
        Timing(std::array::from_fn(|phase| self.0[phase].saturating_add(next.0[phase])))
    }

    /// Puts down to a phase as much of `total` as the others do not explain.
    pub fn fill(mut self, phase: Phase, total: Duration) -> Timing {
        self.add(phase, total.saturating_sub(self.total()));
        self
    }

    /// Takes note that so much of the work was really a wait at the replica.
    pub fn count_as_waiting(&mut self, stalls: Duration) {
        let stalls = stalls.min(self.of(Phase::Working));
        self.0[Phase::Working as usize] -= stalls.as_micros() as u32;
        self.add(Phase::ReplicaQueue, stalls);
    }

    /// How long a step waited for each of its turns on a core. It has one for about every millisecond of work.
    pub fn line_for_a_turn(&self) -> Duration {
        self.of(Phase::ReplicaQueue) / (1 + self.of(Phase::Working).as_millis() as u32)
    }

    /// A probe's timing, as the pass that waited for it sees it.
    pub fn of_probe(self) -> Timing {
        let mut seen = Timing::default();
        seen.add(Phase::ProbeQueue, self.of(Phase::Epoch) + self.of(Phase::ReplicaQueue) + self.of(Phase::Paused));
        seen.fill(Phase::Probes, self.total())
    }
}

/// The phases that took a tenth of a millisecond or more, in milliseconds.
impl fmt::Display for Timing {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let shown = Phase::ALL.into_iter().filter(|&phase| self.of(phase) >= Duration::from_micros(100));
        for (place, phase) in shown.enumerate() {
            let separator = if place == 0 { "" } else { ", " };
            write!(out, "{separator}{} {:.1}", phase.name(), self.of(phase).as_secs_f64() * 1e3)?;
        }
        Ok(())
    }
}

#[test]
fn a_probes_waiting_is_told_apart_from_the_rest_of_its_time() {
    let mut probe = Timing::default();
    for (phase, millis) in [(Phase::ReplicaQueue, 7), (Phase::Paused, 1), (Phase::Working, 2)] {
        probe.add(phase, Duration::from_millis(millis));
    }
    let probe = probe.fill(Phase::Network, Duration::from_millis(13));
    assert_eq!(probe.to_string(), "network 3.0, replica_queue 7.0, paused 1.0, working 2.0");
    assert_eq!(probe.of_probe().to_string(), "probes 5.0, probe_queue 8.0");
}

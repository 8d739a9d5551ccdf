//! What a node knows of each other node, and from that, how long a call to it would take beyond the usual.
//!
//! A call's *delay* is what its round trip would have been, had it been little work. A node's *excess* is how much longer its delays
//! are than those of all calls of their kind, so where all are slow, none has any. Its *line* is how long its last few steps have
//! waited there. Both fade while there is no news, so a node that is avoided is tried again, the less often the worse it turns out.

use crate::tuning::routing::{
    EXCESS, LINE, MARGINS_IN_A_DELAY, MAX_DELAY, MAX_LINE, MIN_MARGIN, Memory, REFUSAL_LASTS,
};
use epochal_model::{NodeId, ReplicaSet};
use smallvec::SmallVec;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const CALLS_IN_THE_USUAL: u32 = 256;

#[derive(Default)]
pub(super) struct Estimates {
    nodes: BTreeMap<NodeId, Estimate>,
    /// The mean delay of the calls to other nodes' partitions, and of those to their groups.
    usual: [Option<Duration>; 2],
}

#[derive(Default)]
struct Estimate {
    excess: FadingMean,
    line: FadingMean,
    /// When it last refused a step, and did not merely decline it.
    refused: Option<Instant>,
    /// Its replicas that are asked last, and until when.
    shunned: SmallVec<[(ReplicaSet, Instant); 1]>,
}

/// In seconds, and as of when.
#[derive(Default)]
struct FadingMean(Option<(f32, Instant)>);

impl FadingMean {
    fn get(&self, memory: Memory, now: Instant) -> f32 {
        self.0.map_or(0.0, |(mean, at)| mean * (-(now - at).div_duration_f32(memory.time)).exp())
    }

    fn add(&mut self, seconds: f32, memory: Memory, now: Instant) {
        let mean = self.get(memory, now);
        self.0 = Some((mean + (seconds - mean) / memory.calls, now));
    }
}

fn kind_of(set: ReplicaSet) -> usize {
    usize::from(matches!(set, ReplicaSet::Group(_)))
}

impl Estimates {
    pub fn note_delay(&mut self, set: ReplicaSet, node: NodeId, is_own: bool, delay: Duration, now: Instant) {
        let (delay, usual) = (delay.min(MAX_DELAY), &mut self.usual[kind_of(set)]);
        if !is_own {
            *usual = Some((usual.unwrap_or(delay) * (CALLS_IN_THE_USUAL - 1) + delay) / CALLS_IN_THE_USUAL);
        }
        let excess = delay.as_secs_f32() - usual.unwrap_or_default().as_secs_f32();
        self.nodes.entry(node).or_default().excess.add(excess, EXCESS, now);
    }

    /// Is told how long a step has waited for each of its turns.
    pub fn note_line(&mut self, node: NodeId, wait: Duration, now: Instant) {
        self.nodes.entry(node).or_default().line.add(wait.min(MAX_DELAY).as_secs_f32(), LINE, now);
    }

    /// Is told how long a node says that its line is.
    pub fn set_line(&mut self, node: NodeId, wait: Duration, now: Instant) {
        self.nodes.entry(node).or_default().line = FadingMean(Some((wait.min(MAX_LINE).as_secs_f32(), now)));
    }

    pub fn note_refusal(&mut self, node: NodeId, now: Instant) {
        self.nodes.entry(node).or_default().refused = Some(now);
    }

    pub fn is_refusing(&self, node: NodeId, now: Instant) -> bool {
        self.nodes.get(&node).and_then(|it| it.refused).is_some_and(|at| now < at + REFUSAL_LASTS)
    }

    pub fn line(&self, node: NodeId, now: Instant) -> Duration {
        Duration::from_secs_f32(self.nodes.get(&node).map_or(0.0, |it| it.line.get(LINE, now)))
    }

    /// How much longer than usual a call is expected to take. The unit is the *margin*, the least that is worth leaving a zone for.
    pub fn lateness(&self, set: ReplicaSet, node: NodeId, now: Instant) -> f32 {
        let Some(Estimate { excess, line, .. }) = self.nodes.get(&node) else { return 0.0 };
        let line = if matches!(set, ReplicaSet::Group(_)) { line.get(LINE, now) } else { 0.0 };
        let margin = MIN_MARGIN.max(self.usual[kind_of(set)].unwrap_or_default() / MARGINS_IN_A_DELAY);
        excess.get(EXCESS, now).max(line) / margin.as_secs_f32()
    }

    pub fn shun(&mut self, set: ReplicaSet, node: NodeId, now: Instant, time: Duration) {
        let shunned = &mut self.nodes.entry(node).or_default().shunned;
        shunned.retain(|&mut (other, until)| other != set && now < until);
        shunned.push((set, now + time));
    }

    pub fn is_shunned(&self, set: ReplicaSet, node: NodeId) -> bool {
        let holds = |&(other, until): &(ReplicaSet, Instant)| other == set && Instant::now() < until;
        self.nodes.get(&node).is_some_and(|it| it.shunned.iter().any(holds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: ReplicaSet = ReplicaSet::Group(epochal_model::GroupId(0));
    const MILLI: Duration = Duration::from_millis(1);

    /// Twenty nodes are called in turn for five seconds.
    fn after_calls(of_first: u32, of_others: u32, began: Instant) -> (Estimates, Instant) {
        let mut estimates = Estimates::default();
        for call in 1..=5000 {
            let delay = MILLI * if call % 20 == 0 { of_first } else { of_others };
            estimates.note_delay(GROUP, NodeId((call % 20) as _), false, delay, began + call * MILLI);
        }
        (estimates, began + 5000 * MILLI)
    }

    #[test]
    fn a_node_is_late_by_what_it_takes_beyond_the_others() {
        let lateness = |of_first, of_others| {
            let (estimates, now) = after_calls(of_first, of_others, Instant::now());
            estimates.lateness(GROUP, NodeId(0), now).round()
        };
        assert_eq!([lateness(1, 3), lateness(3, 3), lateness(9, 9), lateness(6, 3)], [0.0, 0.0, 0.0, 2.0]);
    }

    #[test]
    fn one_stall_makes_no_node_late_and_bad_news_fades() {
        let (mut estimates, now) = after_calls(3, 3, Instant::now());
        estimates.note_delay(GROUP, NodeId(0), false, 10_000 * MILLI, now);
        estimates.set_line(NodeId(1), 50 * MILLI, now);
        let is_late = |node, after| estimates.lateness(GROUP, NodeId(node), now + after * MILLI) > 1.0;
        assert_eq!([is_late(0, 0), is_late(1, 50), is_late(1, 1000)], [false, true, false]);
    }
}

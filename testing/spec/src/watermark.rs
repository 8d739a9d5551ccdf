//! Two partitions feed one group, and the coordinator works the watermark out from what their replicas report.
//!
//! A replica applies an epoch and syncs it side by side, and a partition feeds the group from what it has applied. So a
//! group can have an epoch on disk that no partition has, and the other way round.

use crate::{Epoch, THREE, assert_breaks, assert_holds, require, second_highest};
use stateright::{Model, Property, Representative};

const ON_MAJORITIES: &str = "a majority of every set has the watermark's epoch on disk";
const WHOLE: &str = "no group has an epoch without some partition's part";

const SEALED: Epoch = 2;
const PARTITIONS: [usize; 2] = [0, 1];
const GROUP: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Replica::durable` is the lower of what is applied and what is logged.
    ReportAfterSync,
    /// `QuorumTracker::held_by_majority` takes the second-highest report.
    CountMajorities,
    /// `QuorumTracker::watermark` takes the minimum over partitions as well as groups.
    CountEverySet,
    /// `Feeds::fetch` waits for every partition, even one with nothing to say.
    AwaitEveryFeed,
}

#[derive(Debug)]
struct Watermark {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sets: [[Replica; 3]; 3],
    /// Reports are taken to arrive at once. A delay could only keep this lower.
    watermark: Epoch,
    missed_a_feed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    applied: Epoch,
    logged: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Apply { set: usize, replica: usize },
    Sync { set: usize, replica: usize },
    Crash { set: usize, replica: usize },
}

impl Watermark {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn quorum_epoch(&self, state: &State) -> Epoch {
        let report =
            |replica: Replica| if self.has(Safeguard::ReportAfterSync) { replica.logged } else { replica.applied };
        let held = state.sets.map(|set| match set.map(report) {
            reports if self.has(Safeguard::CountMajorities) => second_highest(reports),
            [a, b, c] => a.max(b).max(c),
        });
        if self.has(Safeguard::CountEverySet) { held.into_iter().fold(SEALED, Epoch::min) } else { held[GROUP] }
    }
}

impl Model for Watermark {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for (set, replica) in THREE.into_iter().flat_map(|set| THREE.map(|replica| (set, replica))) {
            steps.extend([Step::Apply { set, replica }, Step::Sync { set, replica }, Step::Crash { set, replica }]);
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Apply { set, replica } => {
                let epoch = last.sets[set][replica].applied + 1;
                require(epoch <= SEALED)?;
                if set == GROUP {
                    let fed = PARTITIONS.map(|partition| last.sets[partition].iter().any(|from| from.applied >= epoch));
                    state.missed_a_feed |= fed.contains(&false);
                    require(!(state.missed_a_feed && self.has(Safeguard::AwaitEveryFeed)))?;
                }
                state.sets[set][replica].applied = epoch;
            }
            Step::Sync { set, replica } => {
                let replica = &mut state.sets[set][replica];
                require(replica.logged < replica.applied)?;
                replica.logged += 1;
            }
            Step::Crash { set, replica } => {
                let replica = &mut state.sets[set][replica];
                require(replica.logged < replica.applied)?;
                replica.applied = replica.logged;
            }
        }
        state.watermark = last.watermark.max(self.quorum_epoch(&state));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ON_MAJORITIES, |_, state| {
                state.sets.iter().all(|set| set.iter().filter(|replica| replica.logged >= state.watermark).count() >= 2)
            }),
            Property::<Self>::always(WHOLE, |_, state| !state.missed_a_feed),
            Property::<Self>::sometimes("the watermark moves while a whole zone is frozen", |_, state| {
                state.watermark == SEALED && state.sets.iter().all(|set| set.contains(&Replica::default()))
            }),
        ]
    }
}

impl Representative for State {
    fn representative(&self) -> State {
        let mut state = *self;
        state.sets.iter_mut().for_each(|set| set.sort());
        state.sets[..GROUP].sort();
        state
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Watermark { without: None }.checker().symmetry());
}

#[test]
fn a_report_before_the_sync_shows_what_a_power_cut_would_take() {
    assert_breaks(Watermark { without: Some(Safeguard::ReportAfterSync) }, ON_MAJORITIES);
}

#[test]
fn the_fastest_replica_shows_what_only_it_has() {
    assert_breaks(Watermark { without: Some(Safeguard::CountMajorities) }, ON_MAJORITIES);
}

#[test]
fn postings_become_visible_before_their_documents_are_durable() {
    assert_breaks(Watermark { without: Some(Safeguard::CountEverySet) }, ON_MAJORITIES);
}

#[test]
fn silence_is_taken_for_an_empty_feed() {
    assert_breaks(Watermark { without: Some(Safeguard::AwaitEveryFeed) }, WHOLE);
}

//! One replica of a partition is handed over, while a gateway and a member of the coordinator go by the old roster.
//!
//! The promise is that of the sets which never move: whatever has been relied on is in two zones, so that any one
//! disk or zone can be lost next. The hand-over may come at any moment, even before the new node has anything, since
//! waiting for it to catch up is only a matter of speed.

use crate::{Epoch, assert_breaks, assert_holds, require, second_highest};
use stateright::{Model, Property};

const VISIBLE: &str = "every visible epoch is in two zones";
const SEALED: &str = "a sealed slice is in two zones";

const LAST_EPOCH: Epoch = 3;
const MAX_QUORUM_LEAD: Epoch = 1;

/// The old and the new node of one zone, and the nodes of the other two.
const NODES: [usize; 4] = [OLD, NEW, 2, 3];
const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Roster::hand_over` puts the new node in the old one's place, so the two never count together.
    OneForEachZone,
    /// `Coordinator` trusts its quorum epoch only up to `MAX_QUORUM_LEAD` epochs beyond its log.
    QuorumNearLog,
    /// `State::write` turns away a batch that was staged by a roster from before the hand-over.
    RefuseOldRoster,
    /// `Move::is_over` keeps the old node until the watermark is beyond all that it may have been counted for.
    KeepOldNode,
}

#[derive(Debug)]
struct Moving {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    watermark: Epoch,
    /// The last epoch sealed before the hand-over.
    handed_over: Option<Epoch>,
    old_is_deleted: bool,
    /// What each node has logged and reported. A report outlives the files.
    logged: [Epoch; 4],
    staged: [bool; 4],
    batch_epoch: Option<Epoch>,
    gateway_knows: bool,
    /// How far the member that is behind has applied the log, and whether that takes in the hand-over.
    member_sealed: Epoch,
    member_knows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stage(usize),
    Seal { with_batch: bool },
    Log(usize),
    HandOver,
    GatewayLearns,
    MemberApplies,
    CountReports { by_member_behind: bool },
    DeleteOld,
}

impl State {
    fn keeps_files(&self, node: usize) -> bool {
        node != OLD || !self.old_is_deleted
    }

    fn zones_with(&self, has: impl Fn(usize) -> bool) -> usize {
        let has = |node| self.keeps_files(node) && has(node);
        [has(OLD) || has(NEW), has(2), has(3)].into_iter().filter(|&has| has).count()
    }
}

/// The nodes that count in the old roster, or in the new.
fn holders(knows: bool) -> [usize; 3] {
    [if knows { NEW } else { OLD }, 2, 3]
}

impl Moving {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn quorum_epoch(&self, state: &State, sealed: Epoch, knows: bool) -> Epoch {
        let mut quorum_epoch = second_highest(holders(knows).map(|node| state.logged[node]));
        if !self.has(Safeguard::OneForEachZone) {
            quorum_epoch = quorum_epoch.max(state.logged[OLD].min(state.logged[NEW]));
        }
        if self.has(Safeguard::QuorumNearLog) { quorum_epoch.min(sealed + MAX_QUORUM_LEAD) } else { quorum_epoch }
    }
}

impl Model for Moving {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend(NODES.map(|node| [Stage(node), Log(node)]).as_flattened());
        steps.extend(
            [false, true].map(|it| [Seal { with_batch: it }, CountReports { by_member_behind: it }]).as_flattened(),
        );
        steps.extend([HandOver, GatewayLearns, MemberApplies, DeleteOld]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let is_handed_over = last.handed_over.is_some();
        match step {
            Step::Stage(node) => state.staged[node] |= last.keeps_files(node),
            Step::Seal { with_batch } => {
                require(last.sealed < LAST_EPOCH)?;
                state.sealed += 1;
                if with_batch {
                    require(holders(last.gateway_knows).into_iter().filter(|&node| last.staged[node]).count() >= 2)?;
                    require(last.gateway_knows == is_handed_over || !self.has(Safeguard::RefuseOldRoster))?;
                    require(state.batch_epoch.replace(state.sealed).is_none())?;
                }
            }
            Step::Log(node) => {
                require(last.keeps_files(node) && last.logged[node] < last.sealed)?;
                state.logged[node] += 1;
            }
            Step::HandOver => state.handed_over = last.handed_over.or(Some(last.sealed)),
            Step::GatewayLearns => state.gateway_knows = is_handed_over,
            Step::MemberApplies if !last.member_knows && last.handed_over == Some(last.member_sealed) => {
                state.member_knows = true;
            }
            Step::MemberApplies => state.member_sealed = last.sealed.min(last.member_sealed + 1),
            Step::CountReports { by_member_behind } => {
                let (sealed, knows) = if by_member_behind {
                    (last.member_sealed, last.member_knows)
                } else {
                    (last.sealed, is_handed_over)
                };
                state.watermark = last.watermark.max(self.quorum_epoch(last, sealed, knows));
            }
            Step::DeleteOld => {
                require(last.watermark > last.handed_over? + MAX_QUORUM_LEAD || !self.has(Safeguard::KeepOldNode))?;
                state.old_is_deleted = true;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(VISIBLE, |_, state| {
                state.zones_with(|node| state.logged[node] >= state.watermark) >= 2
            }),
            Property::<Self>::always(SEALED, |_, state| {
                let has_it = |epoch| state.zones_with(|node| state.staged[node] || state.logged[node] >= epoch) >= 2;
                state.batch_epoch.is_none_or(has_it)
            }),
            Property::<Self>::sometimes("a move ends while a member and a zone know nothing of it", |_, state| {
                state.old_is_deleted && state.batch_epoch.is_some() && !state.member_knows && state.logged[3] == 0
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Moving { without: None }.checker());
}

#[test]
fn two_nodes_of_one_zone_pass_for_a_majority() {
    assert_breaks(Moving { without: Some(Safeguard::OneForEachZone) }, VISIBLE);
}

#[test]
fn trap_7_a_member_that_is_behind_counts_a_node_that_is_about_to_leave() {
    assert_breaks(Moving { without: Some(Safeguard::QuorumNearLog) }, VISIBLE);
}

#[test]
fn trap_3_a_slice_is_sealed_on_the_word_of_a_node_that_has_left() {
    assert_breaks(Moving { without: Some(Safeguard::RefuseOldRoster) }, SEALED);
}

#[test]
fn trap_6_the_old_node_leaves_with_one_of_only_two_copies() {
    assert_breaks(Moving { without: Some(Safeguard::KeepOldNode) }, VISIBLE);
}

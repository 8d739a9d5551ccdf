//! A source with a continuous backup in each of two repositories, and a follower of each, whose operators order promotions at any time.
//!
//! The backups may begin new streams, or lose the right to write, and the repositories may lose segments. A segment stands for
//! all of the source's writes up to its own. Each step is one call to a store, or one entry of a coordinator's log.

use crate::{assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const ONE_SUCCESSOR: &str = "no two clusters take writes after planned promotions, and those lose nothing";
const KEEPS_THE_SAVED: &str = "a forced promotion has all that its repository could restore when it was ordered";
const GETS_FENCED: &str = "after a forced promotion, a source that can read comes to be fenced";
const NO_DEAD_END: &str = "a planned promotion fences only a source that has just saved to the follower's stream";
const FORCE_ENDS: &str = "a follower that has claimed by force can always take a step towards its promotion";

const MAX_WRITES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Replication::successor`, and `Opened::is_for_a_rival`.
    FenceNamesItsSuccessor,
    /// `Tail::outlook`: a missing segment is the end only if the repository has no later snapshot.
    LooksBeyondAHole,
    /// `fence::watch`: the look for a claim needs no right to write.
    WatchOnlyReads,
    /// `Claim::holds`: a planned claim names a stream.
    PlannedClaimAwaitsASave,
    /// `forced_successor_path`: a planned claim that arrives late replaces no forced one.
    ForcedClaimHasItsOwnFile,
    /// `Progress::fall_back`
    FallsBack,
}

#[derive(Debug)]
struct Promotion {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Segment {
    stream: u8,
    writes: u8,
    /// The successor, if the source was fenced.
    last_for: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Claim {
    Planned { stream: u8 },
    Forced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Order {
    #[default]
    Follow,
    Promote,
    /// With the writes that the repository had by then.
    Force(u8),
}

/// A repository, with its backup and its follower. A hole in a log looks like a new stream to a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Side {
    /// The one that the backup writes.
    stream: u8,
    is_denied: bool,
    saved: Segment,
    /// All that the follower has yet to replay.
    is_damaged: bool,
    claim: Option<Claim>,
    replayed: Segment,
    order: Order,
    is_promoted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    writes: u8,
    fenced_for: Option<usize>,
    is_fenced_in_vain: bool,
    sides: [Side; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write,
    Save,
    BeginStream,
    Deny,
    Damage,
    /// A paused gateway writes a planned claim.
    ClaimLate,
    Look,
    Replay,
    Reload,
    Plan,
    Force,
    Claim,
    Promote,
}

impl Promotion {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

impl Model for Promotion {
    type State = State;
    type Action = (Step, usize);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<(Step, usize)>) {
        use Step::*;
        let all = [Write, Save, BeginStream, Deny, Look, Replay, Reload, Plan, Force, Claim, Promote];
        steps.extend(all.into_iter().flat_map(|step| [(step, 0), (step, 1)]));
        // The sides are alike, and these do not reach across them.
        steps.extend([(Damage, 0), (ClaimLate, 0)]);
    }

    fn next_state(&self, last: &State, (step, own): (Step, usize)) -> Option<State> {
        let mut state = *last;
        let side = &mut state.sides[own];
        let is_on_stream = side.saved.stream == side.replayed.stream;
        let seems_at_end = side.replayed == side.saved || !is_on_stream && !self.has(Safeguard::LooksBeyondAHole);
        require(
            !side.is_promoted
                || matches!(
                    step,
                    Step::Write | Step::Save | Step::BeginStream | Step::Deny | Step::Look | Step::ClaimLate
                ),
        )?;
        match step {
            Step::Write => state.writes += u8::from(last.fenced_for.is_none() && last.writes < MAX_WRITES),
            Step::Save if !side.is_denied => {
                side.saved = Segment { stream: side.stream, writes: last.writes, last_for: last.fenced_for }
            }
            Step::BeginStream => side.stream = 1,
            Step::Deny => side.is_denied = true,
            Step::Damage => side.is_damaged = true,
            Step::ClaimLate if side.is_promoted && !self.has(Safeguard::ForcedClaimHasItsOwnFile) => {
                side.claim = Some(Claim::Planned { stream: side.replayed.stream })
            }
            Step::Replay | Step::Reload if side.is_damaged => return None,
            Step::Look if last.fenced_for.is_none() && (!side.is_denied || self.has(Safeguard::WatchOnlyReads)) => {
                let is_in_vain =
                    matches!(side.claim?, Claim::Planned { stream } if side.is_denied || stream != side.stream);
                require(!is_in_vain || !self.has(Safeguard::PlannedClaimAwaitsASave))?;
                (state.fenced_for, state.is_fenced_in_vain) = (Some(own), is_in_vain);
            }
            Step::Replay if is_on_stream => side.replayed = side.saved,
            Step::Reload if !is_on_stream => side.replayed = side.saved,
            Step::Plan if side.order == Order::Follow => side.order = Order::Promote,
            Step::Force if !matches!(side.order, Order::Force(_)) => side.order = Order::Force(side.saved.writes),
            Step::Claim => match side.order {
                Order::Promote if seems_at_end => side.claim = Some(Claim::Planned { stream: side.replayed.stream }),
                Order::Force(_) => side.claim = Some(Claim::Forced),
                _ => return None,
            },
            Step::Promote => {
                let is_own = |successor| successor == own || !self.has(Safeguard::FenceNamesItsSuccessor);
                side.is_promoted = match side.order {
                    Order::Follow => false,
                    Order::Promote => side.claim.is_some() && side.replayed.last_for.is_some_and(is_own),
                    Order::Force(_) => {
                        side.claim == Some(Claim::Forced)
                            && (seems_at_end || side.is_damaged && self.has(Safeguard::FallsBack))
                    }
                };
            }
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_SUCCESSOR, |_, state| {
                let planned =
                    Vec::from_iter(state.sides.iter().filter(|it| it.is_promoted && it.order == Order::Promote));
                planned.len() < 2
                    && planned.iter().all(|it| state.fenced_for.is_some() && it.replayed.writes == state.writes)
            }),
            Property::<Self>::always(KEEPS_THE_SAVED, |_, state| {
                state
                    .sides
                    .iter()
                    .all(|it| !matches!(it.order, Order::Force(saved) if it.is_promoted && !it.is_damaged && it.replayed.writes < saved))
            }),
            Property::<Self>::always(GETS_FENCED, |model, state| {
                let looks = |own| model.next_state(state, (Step::Look, own)).is_some();
                state.fenced_for.is_some() || (0..2).all(|own| !state.sides[own].is_promoted || looks(own))
            }),
            Property::<Self>::always(FORCE_ENDS, |model, state| {
                let (side, steps) = (state.sides[0], [Step::Replay, Step::Reload, Step::Promote]);
                side.claim != Some(Claim::Forced)
                    || side.is_promoted
                    || steps.into_iter().any(|step| model.next_state(state, (step, 0)).is_some())
            }),
            Property::<Self>::always(NO_DEAD_END, |_, state| !state.is_fenced_in_vain),
            Property::<Self>::sometimes(
                "a planned promotion ends in a new stream, beside another's claim",
                |_, state| {
                    let [one, other] = state.sides;
                    one.is_promoted && one.order == Order::Promote && one.replayed.stream == 1 && other.claim.is_some()
                },
            ),
        ]
    }
}

#[test]
fn holds() {
    assert_holds(Promotion { without: None }.checker());
}

#[test]
fn a_fence_that_names_nobody_promotes_a_follower_of_each_repository() {
    assert_breaks(Promotion { without: Some(Safeguard::FenceNamesItsSuccessor) }, ONE_SUCCESSOR);
}

#[test]
fn a_follower_that_takes_a_hole_for_the_end_leaves_saved_writes_out() {
    assert_breaks(Promotion { without: Some(Safeguard::LooksBeyondAHole) }, KEEPS_THE_SAVED);
}

#[test]
fn a_source_that_looks_only_while_it_can_write_is_never_fenced() {
    assert_breaks(Promotion { without: Some(Safeguard::WatchOnlyReads) }, GETS_FENCED);
}

#[test]
fn a_late_planned_claim_in_the_place_of_a_forced_one_leaves_the_source_unfenced() {
    assert_breaks(Promotion { without: Some(Safeguard::ForcedClaimHasItsOwnFile) }, GETS_FENCED);
}

#[test]
fn a_follower_that_insists_on_damaged_segments_is_never_promoted() {
    assert_breaks(Promotion { without: Some(Safeguard::FallsBack) }, FORCE_ENDS);
}

#[test]
fn a_source_that_stops_for_any_claim_leaves_nobody_to_take_writes() {
    assert_breaks(Promotion { without: Some(Safeguard::PlannedClaimAwaitsASave) }, NO_DEAD_END);
}

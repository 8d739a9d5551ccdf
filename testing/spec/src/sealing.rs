//! One batch, from its staging on one partition to its gateway's answer.
//!
//! The gateway stages the slice on two replicas, and proposes the batch as often as it likes. Any attempt may be turned
//! away, be judged much later, or have its verdict lost. Meanwhile replicas restart and lose their disks, any number of
//! times. The only limit is that a disk is not lost while another replica is still making up for a loss.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property, Representative};

const SLICE_EXISTS: &str = "a sealed slice is on some disk";
const SEALED_ONCE: &str = "a batch is sealed at most once";
const REFUSAL_IS_FINAL: &str = "a refused batch is never sealed";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Batch::stage_slice` waits for two replicas.
    StageOnMajority,
    /// `State::write` refuses a batch if one of its stagers has registered again.
    CheckIncarnations,
    /// `Replica::durable` is `None` until the replica holds all that was sealed before it registered.
    CatchUpFirst,
    /// `State::judge` answers a repeated proposal with its first decision.
    RememberDecisions,
    /// `State::judge` refuses a proposal after its deadline, when its decision and its slices may be gone.
    RefuseAfterDeadline,
    /// `Staging::release` keeps an unsealed slice until its deadline.
    KeepUntilDeadline,
    /// `Client::ask_leader` says "never sealed" only if it has heard back from every attempt.
    AccountForAttempts,
}

#[derive(Debug)]
struct Sealing {
    without: Option<Safeguard>,
}

/// The attempts that can be under way at once.
const ATTEMPTS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; 3],
    gateway: Gateway,
    attempts: [Option<Attempt>; ATTEMPTS.len()],
    times_sealed: u8,
    past_deadline: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    phase: Phase,
    staged: bool,
    /// Its log has the epoch in which the batch was sealed.
    logged: bool,
    /// It has lost its disk, and has not served since.
    rebuilding: bool,
    /// Its word to the gateway that it has staged the slice.
    word: Option<Word>,
    /// Which attempts name its present incarnation as a stager.
    named_by: [bool; ATTEMPTS.len()],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Serving,
    /// Restarted, which the coordinator does not know yet.
    Unregistered,
    /// Registered after the batch was sealed.
    CatchingUp,
}

/// Incarnations are only ever compared with the present one, so the model needs no numbers for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    OfPresentIncarnation,
    OfEarlierIncarnation,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Gateway {
    #[default]
    Staging,
    Proposing {
        lost_an_attempt: bool,
    },
    Decided,
    /// It said 503, or began again under a new id.
    Refused,
    /// It said that the outcome is unknown.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Attempt {
    /// The gateway is listening for its verdict.
    awaited: bool,
    names_an_earlier_incarnation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stage(usize),
    Propose(usize),
    TurnAway(usize),
    LoseConnection(usize),
    Judge(usize),
    TimeOut,
    PassDeadline,
    Log(usize),
    DropSlice(usize),
    Restart(usize),
    LoseDisk(usize),
    Register(usize),
}

impl Sealing {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn quorum(&self) -> usize {
        if self.has(Safeguard::StageOnMajority) { 2 } else { 1 }
    }

    fn judge(&self, state: &mut State, attempt: Attempt) {
        let remembered = state.times_sealed > 0 && !state.past_deadline && self.has(Safeguard::RememberDecisions);
        let next = if state.past_deadline && self.has(Safeguard::RefuseAfterDeadline) {
            self.give_up(state)
        } else if remembered {
            Gateway::Decided
        } else if attempt.names_an_earlier_incarnation && self.has(Safeguard::CheckIncarnations) {
            Gateway::Staging
        } else {
            state.times_sealed = (state.times_sealed + 1).min(2);
            Gateway::Decided
        };
        if attempt.awaited {
            state.end_proposing(next);
        }
    }

    fn give_up(&self, state: &State) -> Gateway {
        let in_doubt = state.gateway == Gateway::Proposing { lost_an_attempt: true }
            || state.attempts.iter().flatten().any(|attempt| attempt.awaited);
        if in_doubt && self.has(Safeguard::AccountForAttempts) { Gateway::Unknown } else { Gateway::Refused }
    }
}

impl State {
    fn count(&self, test: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| test(replica)).count()
    }

    fn has_slice(&self) -> bool {
        self.count(|replica| replica.staged || replica.logged) > 0
    }

    fn is_proposing(&self) -> bool {
        matches!(self.gateway, Gateway::Staging | Gateway::Proposing { .. })
    }

    fn take_attempt(&mut self, slot: usize) -> Option<Attempt> {
        self.replicas.iter_mut().for_each(|replica| replica.named_by[slot] = false);
        self.attempts[slot].take()
    }

    /// The gateway forgets its stagers and stops listening, but its attempts travel on.
    fn end_proposing(&mut self, next: Gateway) {
        self.gateway = next;
        self.replicas.iter_mut().for_each(|replica| replica.word = None);
        self.attempts.iter_mut().flatten().for_each(|attempt| attempt.awaited = false);
    }
}

impl Model for Sealing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([TimeOut, PassDeadline]);
        steps.extend(ATTEMPTS.map(|a| [Propose(a), TurnAway(a), LoseConnection(a), Judge(a)]).as_flattened());
        steps.extend(
            THREE.map(|r| [Stage(r), Log(r), DropSlice(r), Restart(r), LoseDisk(r), Register(r)]).as_flattened(),
        );
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let sealed = last.times_sealed > 0;
        let stagers = last.count(|replica| replica.word.is_some());
        match step {
            Step::Stage(r) => {
                let replica = &mut state.replicas[r];
                require(replica.phase != Phase::Unregistered && last.is_proposing())?;
                replica.staged = true;
                if replica.phase == Phase::Serving && stagers < self.quorum() {
                    replica.word.get_or_insert(Word::OfPresentIncarnation);
                }
            }
            Step::Propose(slot) => {
                require(stagers == self.quorum() && last.attempts[slot].is_none())?;
                if last.gateway == Gateway::Staging {
                    state.gateway = Gateway::Proposing { lost_an_attempt: false };
                }
                let names_an_earlier_incarnation =
                    last.count(|replica| replica.word == Some(Word::OfEarlierIncarnation)) > 0;
                state.attempts[slot] = Some(Attempt { awaited: true, names_an_earlier_incarnation });
                for replica in &mut state.replicas {
                    replica.named_by[slot] = replica.word == Some(Word::OfPresentIncarnation);
                }
            }
            Step::TurnAway(slot) => drop(state.take_attempt(slot)?),
            Step::LoseConnection(slot) => {
                state.attempts[slot].as_mut().filter(|attempt| attempt.awaited)?.awaited = false;
                state.gateway = Gateway::Proposing { lost_an_attempt: true };
            }
            Step::Judge(slot) => {
                let attempt = state.take_attempt(slot)?;
                self.judge(&mut state, attempt);
            }
            Step::TimeOut => {
                require(last.is_proposing())?;
                state.end_proposing(self.give_up(last));
            }
            Step::PassDeadline => state.past_deadline = true,
            Step::Log(r) => {
                let replica = &mut state.replicas[r];
                require(replica.phase != Phase::Unregistered && sealed && last.has_slice())?;
                replica.logged = true;
                replica.phase = Phase::Serving;
                replica.rebuilding = false;
            }
            Step::DropSlice(r) => {
                // The deadline is compared with the time of an epoch that the watermark covers.
                let settled = last.past_deadline && (!sealed || last.count(|replica| replica.logged) >= 2);
                require(settled || !(sealed || self.has(Safeguard::KeepUntilDeadline)))?;
                state.replicas[r].staged = false;
            }
            Step::Restart(r) => state.replicas[r].phase = Phase::Unregistered,
            Step::LoseDisk(r) => {
                require(THREE.iter().all(|&other| other == r || !last.replicas[other].rebuilding))?;
                let replica = &mut state.replicas[r];
                *replica =
                    Replica { phase: Phase::Unregistered, staged: false, logged: false, rebuilding: true, ..*replica };
            }
            Step::Register(r) => {
                let replica = &mut state.replicas[r];
                require(replica.phase == Phase::Unregistered)?;
                let behind = sealed && !replica.logged && self.has(Safeguard::CatchUpFirst);
                replica.phase = if behind { Phase::CatchingUp } else { Phase::Serving };
                replica.rebuilding &= behind;
                replica.word = replica.word.and(Some(Word::OfEarlierIncarnation));
                for (attempt, named) in state.attempts.iter_mut().zip(std::mem::take(&mut replica.named_by)) {
                    attempt.iter_mut().for_each(|attempt| attempt.names_an_earlier_incarnation |= named);
                }
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SLICE_EXISTS, |_, state| state.times_sealed == 0 || state.has_slice()),
            Property::<Self>::always(SEALED_ONCE, |_, state| state.times_sealed <= 1),
            Property::<Self>::always(REFUSAL_IS_FINAL, |_, state| {
                state.gateway != Gateway::Refused || state.times_sealed == 0
            }),
            Property::<Self>::sometimes("a batch in doubt is applied, and its slices collected", |_, state| {
                state.gateway == Gateway::Unknown && state.count(|replica| replica.logged && !replica.staged) == 3
            }),
        ]
    }
}

impl Representative for State {
    fn representative(&self) -> State {
        let mut state = *self;
        state.replicas.sort();
        state
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Sealing { without: None }.checker().symmetry());
}

#[test]
fn a_slice_staged_once_is_lost_with_one_disk() {
    assert_breaks(Sealing { without: Some(Safeguard::StageOnMajority) }, SLICE_EXISTS);
}

#[test]
fn stagers_wiped_in_turn_leave_a_sealed_slice_nowhere() {
    assert_breaks(Sealing { without: Some(Safeguard::CheckIncarnations) }, SLICE_EXISTS);
}

#[test]
fn a_rebuilt_stager_that_counts_too_soon_lets_the_last_copy_go() {
    assert_breaks(Sealing { without: Some(Safeguard::CatchUpFirst) }, SLICE_EXISTS);
}

#[test]
fn a_resubmitted_batch_is_applied_twice() {
    assert_breaks(Sealing { without: Some(Safeguard::RememberDecisions) }, SEALED_ONCE);
}

#[test]
fn a_late_attempt_outlives_the_memory_of_the_first() {
    assert_breaks(Sealing { without: Some(Safeguard::RefuseAfterDeadline) }, SEALED_ONCE);
}

#[test]
fn a_slice_dropped_early_can_still_be_sealed() {
    assert_breaks(Sealing { without: Some(Safeguard::KeepUntilDeadline) }, SLICE_EXISTS);
}

#[test]
fn an_unanswered_attempt_is_sealed_after_a_refusal() {
    assert_breaks(Sealing { without: Some(Safeguard::AccountForAttempts) }, REFUSAL_IS_FINAL);
}

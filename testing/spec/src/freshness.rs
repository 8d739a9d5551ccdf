//! Two gateways read the watermark from three members, which hear of it at different times and restart at will.
//!
//! One gateway shows epochs to clients, by answering reads and acknowledging writes. A read at the other must see all
//! that was shown before it arrived. More gateways would add nothing: the promise is about pairs of requests, and all
//! that a third could do is raise a member's watermark, which may happen at any time anyway.

use crate::{Epoch, THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property, Representative};

const FRESH: &str = "a read sees every epoch shown before it arrived";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Watermarks::ask_majority` waits for two members.
    AskMajority,
    /// `Watermarks::round` has two members hold the highest answer before any client sees it.
    WriteBack,
    /// `Watermarks::fresh_or_stale` waits for a round that begins after the read has arrived.
    WaitForNextRound,
    /// `Progress::remembers_all` keeps a restarted member silent until its watermark is back where it may have been.
    SilentAfterRestart,
    /// `Coordinator::rejoined` learns where that is from a committed registration, not from some log that may lag.
    RejoinThroughLog,
}

#[derive(Debug)]
struct Freshness {
    last_epoch: Epoch,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Gateway {
    Earlier,
    Later,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    members: [Member; 3],
    /// By gateway.
    rounds: [Option<Round>; 2],
    /// The highest epoch that any client has been given.
    shown: Epoch,
    /// Waiting at the later gateway.
    read: Option<Read>,
    went_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    watermark: Epoch,
    standing: Standing,
    /// By gateway: whether it has answered the present question.
    answered: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Answering,
    Unregistered,
    SilentUntil(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Round {
    /// The lowest and the highest answer so far.
    Asking(Option<(Epoch, Epoch)>),
    /// Waiting for two members to hold this.
    Confirming(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Read {
    must_see: Epoch,
    served_by_this_round: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Seal,
    /// From replicas' reports, a gateway's request or the horizon. None of them is ever above what is sealed.
    Learn(usize),
    Restart(usize),
    Rejoin(usize, Epoch),
    ReadArrives,
    BeginRound(Gateway),
    /// The earlier gateway has a write in this epoch to acknowledge.
    Confirm(Epoch),
    Answer(usize, Gateway),
    Conclude(Gateway),
}

impl Freshness {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn has_enough_answers(&self, state: &State, gateway: Gateway) -> bool {
        let answers = state.members.iter().filter(|member| member.answered[gateway as usize]).count();
        answers >= if self.has(Safeguard::AskMajority) { 2 } else { 1 }
    }
}

impl Model for Freshness {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Seal, Step::ReadArrives]);
        steps.extend((1..=state.sealed).map(Step::Confirm));
        for gateway in [Gateway::Earlier, Gateway::Later] {
            steps.extend([Step::BeginRound(gateway), Step::Conclude(gateway)]);
            steps.extend(THREE.map(|member| Step::Answer(member, gateway)));
        }
        for member in THREE {
            steps.extend([Step::Learn(member), Step::Restart(member)]);
            steps.extend((0..=state.sealed).map(|epoch| Step::Rejoin(member, epoch)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Seal => state.sealed = self.last_epoch.min(last.sealed + 1),
            Step::Learn(m) => state.members[m].watermark = last.sealed.min(last.members[m].watermark + 1),
            Step::Restart(m) => {
                let silent = self.has(Safeguard::SilentAfterRestart);
                let standing = if silent { Standing::Unregistered } else { Standing::Answering };
                state.members[m] = Member { watermark: 0, standing, ..last.members[m] };
            }
            Step::Rejoin(m, epoch) => {
                require(last.members[m].standing == Standing::Unregistered)?;
                require(epoch == last.sealed || !self.has(Safeguard::RejoinThroughLog))?;
                state.members[m].standing = Standing::SilentUntil(epoch);
            }
            Step::ReadArrives => {
                let served_by_this_round = !self.has(Safeguard::WaitForNextRound);
                state.read.get_or_insert(Read { must_see: last.shown, served_by_this_round });
            }
            Step::BeginRound(gateway) => {
                require(state.rounds[gateway as usize].replace(Round::Asking(None)).is_none())?;
                if let (Gateway::Later, Some(read)) = (gateway, &mut state.read) {
                    read.served_by_this_round = true;
                }
            }
            Step::Confirm(epoch) => {
                require(state.rounds[Gateway::Earlier as usize].replace(Round::Confirming(epoch)).is_none())?;
            }
            Step::Answer(m, gateway) => {
                let Member { watermark, standing, answered } = &mut state.members[m];
                require(*standing == Standing::Answering && !self.has_enough_answers(last, gateway))?;
                answered[gateway as usize] = true;
                match state.rounds[gateway as usize].as_mut()? {
                    Round::Confirming(epoch) => require(watermark >= epoch)?,
                    Round::Asking(answers) => {
                        let (lowest, highest) = answers.unwrap_or((*watermark, *watermark));
                        *answers = Some((lowest.min(*watermark), highest.max(*watermark)));
                    }
                }
            }
            Step::Conclude(gateway) => {
                require(self.has_enough_answers(last, gateway))?;
                state.members.iter_mut().for_each(|member| member.answered[gateway as usize] = false);
                match state.rounds[gateway as usize].take()? {
                    Round::Asking(None) => return None,
                    Round::Asking(Some((lowest, highest))) if lowest < highest && self.has(Safeguard::WriteBack) => {
                        state.rounds[gateway as usize] = Some(Round::Confirming(highest));
                    }
                    Round::Asking(Some((_, epoch))) | Round::Confirming(epoch) => {
                        state.shown = last.shown.max(epoch);
                        let served = state.read.take_if(|read| gateway == Gateway::Later && read.served_by_this_round);
                        state.went_back |= served.is_some_and(|read| epoch < read.must_see);
                    }
                }
            }
        }
        for member in &mut state.members {
            if matches!(member.standing, Standing::SilentUntil(epoch) if member.watermark >= epoch) {
                member.standing = Standing::Answering;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FRESH, |_, state| !state.went_back),
            Property::<Self>::sometimes("an epoch is shown that every member has forgotten", |model, state| {
                state.shown == model.last_epoch && state.members.iter().all(|member| member.watermark == 0)
            }),
        ]
    }
}

impl Representative for State {
    fn representative(&self) -> State {
        let mut state = *self;
        state.members.sort();
        state
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Freshness { last_epoch: 2, without: None }.checker().symmetry());
}

#[test]
fn one_member_alone_may_be_behind() {
    assert_breaks(Freshness { last_epoch: 1, without: Some(Safeguard::AskMajority) }, FRESH);
}

#[test]
fn an_epoch_that_one_member_holds_is_shown_and_then_missed() {
    assert_breaks(Freshness { last_epoch: 1, without: Some(Safeguard::WriteBack) }, FRESH);
}

#[test]
fn a_read_joins_a_round_that_already_has_its_answers() {
    assert_breaks(Freshness { last_epoch: 1, without: Some(Safeguard::WaitForNextRound) }, FRESH);
}

#[test]
fn a_restarted_member_goes_back_on_its_word() {
    assert_breaks(Freshness { last_epoch: 1, without: Some(Safeguard::SilentAfterRestart) }, FRESH);
}

#[test]
fn a_restarted_member_cannot_learn_the_sealed_epoch_by_asking() {
    assert_breaks(Freshness { last_epoch: 1, without: Some(Safeguard::RejoinThroughLog) }, FRESH);
}

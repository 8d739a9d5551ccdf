//! One batch of two requests with different timeouts, and the write that a client sends once it has been told to give up on one.
//!
//! The gateway sends copies of the proposal to either of two members, which have clocks of their own. Any copy, reply or process may
//! be held up for any time, and the lead changes hands. The gateway may give up early, and may be told to stop. Time passes in ticks.
//! A member's clock may miss one, which stands for a rate that is up to 1% slow.
//!
//! A change of a definition is a batch of one request, and so is each instalment of a bulk, which is answered only after them all.

use crate::{assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const IN_ORDER: &str = "a write never takes effect after one that was sent after its answer";
const REFUSAL_IS_FINAL: &str = "a request that was left out as late is never applied by that batch";

/// When each request's time is up.
const SEAL_BY: [i8; 2] = [2, 3];
const REQUESTS: [usize; 2] = [0, 1];
/// What each member's clock shows at the start.
const ORIGINS: [i8; 2] = [2, 0];
const MEMBERS: [usize; 2] = [0, 1];
const ELECTIONS: u8 = 2;
const COPIES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Sealer::reading` is of `Host::now`, and not of log time.
    ClockRunsInAStall,
    /// `Lifetime::by` goes only by a reading of the leader's own clock.
    NameTheClock,
    /// `SLOWEST_RATE` is less than one.
    AllowForDrift,
    /// `Sealer::run` judges lifetimes as it seals, and not only `Sealer::submit` as they arrive.
    JudgeWhenSealing,
    /// `Ends::leave_out_late` withdraws the requests of a batch one by one.
    EachRequestsOwnEnd,
    /// `Consensus::propose_in` takes the epoch only in the term in which that was done.
    StayInTheTerm,
    /// `Gateway::attempt` waits for the request's end, though it has given up.
    WaitForTheEnd,
    /// `Lifetimes::end_all` counts the copies that are on their way.
    OutlastSentCopies,
    /// `State::judge` answers a repeated proposal with its first decision.
    RememberDecisions,
}

#[derive(Debug)]
struct Lifetimes {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    now: i8,
    /// The ticks that each member's clock has missed.
    missed: [i8; 2],
    leader: usize,
    term: u8,
    reply: Option<Reading>,
    /// As of the start, were the clock to keep time.
    known: Option<Reading>,
    copies: [Option<Attempt>; COPIES as usize],
    sent: u8,
    latest_end: i8,
    last_call: Option<i8>,
    /// What a member has taken for an epoch, and has yet to put in its log.
    draft: Option<Draft>,
    is_decided: bool,
    requests: [Request; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Reading {
    member: usize,
    shown: i8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Attempt {
    clock: usize,
    ends: [i8; 2],
    /// The member at which it waits, and which requests were alive when it came.
    queued: Option<(usize, [bool; 2])>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Draft {
    member: usize,
    term: u8,
    alive: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Request {
    is_given_up: bool,
    /// The log has a write that was sent after that.
    is_followed: bool,
    is_left_out: bool,
    is_applied: bool,
    is_out_of_order: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    TickWithout(usize),
    Reply(usize),
    Receive,
    Send,
    Arrive(usize, usize),
    Take(usize),
    Append,
    Elect,
    Stop,
    GiveUp(usize),
    SealLaterWrite,
}

impl Lifetimes {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn alive(&self, state: &State, copy: Attempt, member: usize) -> Option<[bool; 2]> {
        require(copy.clock == member || !self.has(Safeguard::NameTheClock))?;
        let ends = if self.has(Safeguard::EachRequestsOwnEnd) { copy.ends } else { [copy.ends[1]; 2] };
        Some(ends.map(|end| state.clock(member) < end)).filter(|alive| alive.contains(&true))
    }
}

impl State {
    fn clock(&self, member: usize) -> i8 {
        ORIGINS[member] + self.now - self.missed[member]
    }

    fn end(&self, request: usize) -> i8 {
        SEAL_BY[request].min(self.last_call.unwrap_or(i8::MAX))
    }
}

impl Model for Lifetimes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, Receive, Send, Append, Elect, Stop, SealLaterWrite]);
        steps.extend(MEMBERS.map(|m| [TickWithout(m), Reply(m), Arrive(0, m), Arrive(1, m)]).as_flattened());
        steps.extend([Take(0), Take(1)]);
        steps.extend(REQUESTS.map(GiveUp));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Tick | Step::TickWithout(_) => {
                require(last.now < SEAL_BY[1])?;
                state.now += 1;
                if let Step::TickWithout(member) = step {
                    require(last.missed == [0; 2] || !self.has(Safeguard::ClockRunsInAStall))?;
                    state.missed[member] += 1;
                }
            }
            Step::Reply(member) => {
                require(last.reply.is_none() && last.sent < COPIES)?;
                state.reply = Some(Reading { member, shown: last.clock(member) });
            }
            Step::Receive => state.known = state.reply.take().map(|it| Reading { shown: it.shown - last.now, ..it }),
            Step::Send => {
                let known = last.known.filter(|_| last.sent < COPIES && last.now < last.end(1))?;
                let drift = i8::from(self.has(Safeguard::AllowForDrift));
                let ends = REQUESTS.map(|request| known.shown + last.end(request) - drift);
                state.copies[usize::from(last.sent)] = Some(Attempt { clock: known.member, ends, queued: None });
                (state.sent, state.latest_end) = (last.sent + 1, last.end(1));
                if state.sent == COPIES {
                    (state.known, state.reply) = (None, None);
                }
            }
            Step::Arrive(place, member) => {
                let copy = last.copies[place].filter(|copy| copy.queued.is_none())?;
                state.copies[place] = Some(Attempt { queued: Some((member, self.alive(last, copy, member)?)), ..copy });
            }
            Step::Take(place) => {
                let copy = state.copies[place].take().filter(|_| last.draft.is_none())?;
                let (member, on_arrival) = copy.queued?;
                let alive =
                    if self.has(Safeguard::JudgeWhenSealing) { self.alive(last, copy, member)? } else { on_arrival };
                // One that has been deposed may not know it, and has an older term.
                let term = last.term.checked_sub(u8::from(member != last.leader))?;
                state.draft = Some(Draft { member, term, alive });
            }
            Step::Append => {
                let Draft { member, term, alive } = state.draft.take()?;
                let is_taken = member == last.leader && (term == last.term || !self.has(Safeguard::StayInTheTerm));
                if is_taken && !(last.is_decided && self.has(Safeguard::RememberDecisions)) {
                    state.is_decided = true;
                    for (request, is_alive) in state.requests.iter_mut().zip(alive) {
                        request.is_applied |= is_alive;
                        request.is_left_out |= !request.is_applied;
                        request.is_out_of_order |= is_alive && request.is_followed;
                    }
                }
            }
            Step::Elect => {
                require(last.term < ELECTIONS)?;
                (state.leader, state.term) = (1 - last.leader, last.term + 1);
            }
            Step::Stop => {
                require(last.last_call.is_none())?;
                let sent = if self.has(Safeguard::OutlastSentCopies) { last.latest_end } else { 0 };
                state.last_call = Some(sent.max(last.now + 1).min(SEAL_BY[1]));
            }
            Step::GiveUp(request) => {
                require(last.now >= last.end(request) || !self.has(Safeguard::WaitForTheEnd))?;
                state.requests[request].is_given_up = true;
            }
            Step::SealLaterWrite => {
                // A member makes one epoch at a time.
                require(last.draft.is_none_or(|draft| draft.member != last.leader))?;
                state.requests.iter_mut().for_each(|request| request.is_followed = request.is_given_up);
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IN_ORDER, |_, state| !state.requests.iter().any(|it| it.is_out_of_order)),
            Property::<Self>::always(REFUSAL_IS_FINAL, |_, state| {
                !state.requests.iter().any(|it| it.is_left_out && it.is_applied)
            }),
            Property::<Self>::sometimes("a request is applied without the other, by a new leader", |_, state| {
                state.term > 0 && state.requests[0].is_left_out && state.requests[1].is_applied
            }),
            Property::<Self>::sometimes("a request of unknown outcome is applied, and then followed", |_, state| {
                state.requests[0].is_applied && state.requests[0].is_followed
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Lifetimes { without: None }.checker());
}

#[test]
fn by_log_time_a_proposal_outlasts_its_request_in_a_stall() {
    assert_breaks(Lifetimes { without: Some(Safeguard::ClockRunsInAStall) }, IN_ORDER);
}

#[test]
fn a_new_leader_judges_by_its_predecessors_clock() {
    assert_breaks(Lifetimes { without: Some(Safeguard::NameTheClock) }, IN_ORDER);
}

#[test]
fn a_slow_clock_prolongs_a_life() {
    assert_breaks(Lifetimes { without: Some(Safeguard::AllowForDrift) }, IN_ORDER);
}

#[test]
fn a_proposal_that_came_in_time_waits_at_the_leader_while_a_later_one_passes() {
    assert_breaks(Lifetimes { without: Some(Safeguard::JudgeWhenSealing) }, IN_ORDER);
}

#[test]
fn a_request_lives_as_long_as_the_most_patient_of_its_batch() {
    assert_breaks(Lifetimes { without: Some(Safeguard::EachRequestsOwnEnd) }, IN_ORDER);
}

#[test]
fn a_frozen_leader_logs_its_draft_when_it_is_elected_again() {
    assert_breaks(Lifetimes { without: Some(Safeguard::StayInTheTerm) }, IN_ORDER);
}

#[test]
fn a_gateway_that_gives_up_early_leaves_a_live_proposal() {
    assert_breaks(Lifetimes { without: Some(Safeguard::WaitForTheEnd) }, IN_ORDER);
}

#[test]
fn so_does_one_that_stops_without_regard_to_what_it_has_sent() {
    assert_breaks(Lifetimes { without: Some(Safeguard::OutlastSentCopies) }, IN_ORDER);
}

#[test]
fn a_second_copy_applies_what_the_first_left_out() {
    assert_breaks(Lifetimes { without: Some(Safeguard::RememberDecisions) }, REFUSAL_IS_FINAL);
}

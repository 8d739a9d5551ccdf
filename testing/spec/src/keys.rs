//! One idempotency key, used by several requests through different gateways, as log time passes.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const APPLIED_ONCE: &str = "a key is applied once while it is remembered";
const RESULT_FOUND: &str = "a retry finds the result of its own request";

/// In ticks of log time.
const KEY_TTL: u8 = 2;
const END_OF_TIME: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `State::use_key` runs as the batch is sealed, and not when a gateway looks.
    DecideWhenSealing,
    /// `State::use_key` compares the bodies.
    CompareBodies,
    /// `State::forget_expired` goes by log time, which no wall clock can push forward.
    ExpireByLogTime,
    /// `Batch::proposal` leaves out the keys of requests that have already been refused.
    WithdrawKeys,
    /// `KeptResults::add` keeps results for twice as long as the coordinator keeps keys.
    ResultsOutliveKeys,
}

#[derive(Debug)]
struct Keys {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    now: u8,
    /// What the coordinator remembers.
    key: Option<Use>,
    requests: [Request; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Use {
    body: u8,
    at: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Request {
    #[default]
    Unsent,
    /// `seen` is what the coordinator remembered when it was sent.
    Sent {
        body: u8,
        seen: Option<Use>,
    },
    Applied(Use),
    /// Recognised as a retry at this time. Its gateway is fetching the result of that use of the key.
    Repeating {
        body: u8,
        of: Use,
        since: u8,
    },
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send {
        request: usize,
        body: u8,
    },
    Seal(usize),
    /// The request timed out and was refused, but the rest of its batch is sealed.
    SealWithdrawn(usize),
    Answer(usize),
    Tick,
    ClockJumps,
}

impl Keys {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn has_result(&self, state: &State, of: Use) -> bool {
        let ttl = if self.has(Safeguard::ResultsOutliveKeys) { 2 * KEY_TTL } else { KEY_TTL };
        state.requests.contains(&Request::Applied(of)) && state.now <= of.at + ttl
    }
}

impl Model for Keys {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::ClockJumps]);
        for request in THREE {
            steps.extend([0, 1].map(|body| Step::Send { request, body }));
            steps.extend([Step::Seal(request), Step::SealWithdrawn(request), Step::Answer(request)]);
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let now = last.now;
        match step {
            Step::Send { request, body } => {
                require(last.requests[request] == Request::Unsent)?;
                state.requests[request] = Request::Sent { body, seen: last.key };
            }
            Step::Seal(request) => {
                let Request::Sent { body, seen } = last.requests[request] else { return None };
                state.requests[request] = match if self.has(Safeguard::DecideWhenSealing) { last.key } else { seen } {
                    None => Request::Applied(*state.key.insert(Use { body, at: now })),
                    Some(of) if of.body != body && self.has(Safeguard::CompareBodies) => Request::Over,
                    Some(of) => Request::Repeating { body, of, since: now },
                };
            }
            Step::SealWithdrawn(request) => {
                let Request::Sent { body, .. } = last.requests[request] else { return None };
                state.requests[request] = Request::Over;
                if !self.has(Safeguard::WithdrawKeys) {
                    state.key.get_or_insert(Use { body, at: now });
                }
            }
            Step::Answer(request) => {
                require(matches!(last.requests[request], Request::Repeating { .. }))?;
                state.requests[request] = Request::Over;
            }
            Step::Tick => {
                // A request's timeout is taken to be shorter than a key's time to live.
                let overdue = |request: &Request| matches!(*request, Request::Repeating { since, .. } if since < now);
                require(now < END_OF_TIME && !last.requests.iter().any(overdue))?;
                state.now += 1;
                state.key = last.key.filter(|key| state.now <= key.at + KEY_TTL);
            }
            Step::ClockJumps => {
                require(!self.has(Safeguard::ExpireByLogTime))?;
                state.key = None;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(APPLIED_ONCE, |_, state| {
                [(0, 1), (0, 2), (1, 2)].into_iter().all(|(a, b)| match (state.requests[a], state.requests[b]) {
                    (Request::Applied(a), Request::Applied(b)) => a.at.abs_diff(b.at) > KEY_TTL,
                    _ => true,
                })
            }),
            Property::<Self>::always(RESULT_FOUND, |model, state| {
                state.requests.iter().all(|request| match *request {
                    Request::Repeating { body, of, .. } => of.body == body && model.has_result(state, of),
                    _ => true,
                })
            }),
            Property::<Self>::sometimes("a retry is answered after its key has expired", |_, state| {
                state.key.is_none() && matches!(state.requests[0], Request::Repeating { .. })
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Keys { without: None }.checker());
}

#[test]
fn two_gateways_both_find_a_key_unused() {
    assert_breaks(Keys { without: Some(Safeguard::DecideWhenSealing) }, APPLIED_ONCE);
}

#[test]
fn another_body_is_given_the_first_ones_result() {
    assert_breaks(Keys { without: Some(Safeguard::CompareBodies) }, RESULT_FOUND);
}

#[test]
fn a_jumping_clock_expires_a_key_early() {
    assert_breaks(Keys { without: Some(Safeguard::ExpireByLogTime) }, APPLIED_ONCE);
}

#[test]
fn a_refused_request_uses_up_its_key() {
    assert_breaks(Keys { without: Some(Safeguard::WithdrawKeys) }, RESULT_FOUND);
}

#[test]
fn a_result_expires_while_a_retry_fetches_it() {
    assert_breaks(Keys { without: Some(Safeguard::ResultsOutliveKeys) }, RESULT_FOUND);
}

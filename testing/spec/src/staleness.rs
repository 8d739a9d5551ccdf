//! A gateway that may be cut off at any moment answers reads from its last view, for as long as its own clock allows.
//!
//! Time passes in ticks. The gateway's clock may miss one, which stands for a rate that is up to 1% slow.

use crate::{assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const RECENT: &str = "a stale answer's epoch was the newest one within the bound";

/// The five seconds, in ticks.
const BOUND: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `View::asked` is when the round began, not when its answers came.
    TimeFromSending,
    /// `Host::now` runs on while the machine is suspended.
    CountSuspension,
    /// `MAX_STALENESS` is a little less than what is promised.
    AllowForDrift,
    /// `Gateway::read_newest` looks at the clock again when the answer is ready.
    LookAgain,
}

#[derive(Debug)]
struct Staleness {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    round: Option<View>,
    latest: Option<View>,
    /// What a read under way is using.
    reading: Option<View>,
    has_drifted: bool,
    answered_too_late: bool,
}

/// Ages stop growing once they are past the bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct View {
    age_by_clock: u8,
    epoch: Standing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Standing {
    #[default]
    NotYetAnswered,
    Newest,
    OvertakenFor(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Ask,
    MembersAnswer,
    Receive,
    WatermarkMoves,
    BeginRead,
    Reply,
    Tick,
    TickMissedByDrift,
    TickWhileSuspended,
}

impl Staleness {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_recent(&self, view: &View) -> bool {
        view.age_by_clock + u8::from(self.has(Safeguard::AllowForDrift)) <= BOUND
    }
}

impl State {
    fn views(&mut self) -> impl Iterator<Item = &mut View> {
        [&mut self.round, &mut self.latest, &mut self.reading].into_iter().flatten()
    }

    fn tick(&mut self, clock_sees_it: bool) {
        for view in self.views() {
            view.age_by_clock = (view.age_by_clock + u8::from(clock_sees_it)).min(BOUND + 1);
            if let Standing::OvertakenFor(ticks) = &mut view.epoch {
                *ticks = (*ticks + 1).min(BOUND + 1);
            }
        }
    }
}

impl Model for Staleness {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Ask, MembersAnswer, Receive, WatermarkMoves, BeginRead, Reply]);
        steps.extend([Tick, TickMissedByDrift, TickWhileSuspended]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Ask => require(state.round.replace(View::default()).is_none())?,
            Step::MembersAnswer => {
                state.round.as_mut().filter(|view| view.epoch == Standing::NotYetAnswered)?.epoch = Standing::Newest;
            }
            Step::Receive => {
                let view = state.round.take().filter(|view| view.epoch != Standing::NotYetAnswered)?;
                let age_by_clock = if self.has(Safeguard::TimeFromSending) { view.age_by_clock } else { 0 };
                state.latest = Some(View { age_by_clock, ..view });
            }
            Step::WatermarkMoves => {
                let newest = state.views().filter(|view| view.epoch == Standing::Newest);
                newest.for_each(|view| view.epoch = Standing::OvertakenFor(0));
            }
            Step::BeginRead => state.reading = Some(last.latest.filter(|view| self.is_recent(view))?),
            Step::Reply => {
                let view =
                    state.reading.take().filter(|view| self.is_recent(view) || !self.has(Safeguard::LookAgain))?;
                state.answered_too_late |= view.epoch == Standing::OvertakenFor(BOUND + 1);
            }
            Step::Tick => state.tick(true),
            Step::TickMissedByDrift => {
                require(!last.has_drifted)?;
                state.has_drifted = true;
                state.tick(false);
            }
            Step::TickWhileSuspended => state.tick(self.has(Safeguard::CountSuspension)),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RECENT, |_, state| !state.answered_too_late),
            Property::<Self>::sometimes("a read may be answered right at the bound", |model, state| {
                state.reading.is_some_and(|view| model.is_recent(&view) && view.epoch == Standing::OvertakenFor(BOUND))
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Staleness { without: None }.checker());
}

#[test]
fn a_delayed_answer_looks_new() {
    assert_breaks(Staleness { without: Some(Safeguard::TimeFromSending) }, RECENT);
}

#[test]
fn a_suspended_gateway_wakes_with_an_old_view() {
    assert_breaks(Staleness { without: Some(Safeguard::CountSuspension) }, RECENT);
}

#[test]
fn a_slow_clock_stretches_the_bound() {
    assert_breaks(Staleness { without: Some(Safeguard::AllowForDrift) }, RECENT);
}

#[test]
fn a_slow_read_outlasts_its_view() {
    assert_breaks(Staleness { without: Some(Safeguard::LookAgain) }, RECENT);
}

//! One replica set before a poison epoch, and a replica of another set, the *returner*, that restarts meanwhile.
//!
//! The returner owes all that was sealed, which nobody may ever hold. A member of the coordinator lets it count with
//! the epoch before, the *ceiling*, if all three replicas say that they have never reported the poison epoch. A member
//! that has restarted lowers its own debt by the same rule, and so is just another returner.
//!
//! Whether applying the epoch fails is open each time: the fault may be one node's, or be fixed. One replica may lose
//! its disk. The member may be behind with the log, and keeps each report for as long as no other replaces it.
//! That two replicas have failed only prompts the member to look for this proof, and is no part of it.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const NOT_HIDDEN: &str = "nothing counts without the epoch, if that was visible when it registered";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Standstill::ceiling` needs all three replicas, since one may have forgotten.
    AllThree,
    /// `Keeper::note_unapplied` says nothing of an epoch that was in the log at the start.
    NotIfLoggedBefore,
    /// `Keeper::clear_suspicion` removes the note before the epoch is reported.
    ClearBeforeReport,
    /// `Standstill::ceiling` takes only reports that were made after the last registration that the member knows.
    RecentReports,
    /// `Server::weigh_standstill` tells no incarnation whose registration the member has yet to apply.
    KnownIncarnation,
}

#[derive(Debug)]
struct Standstill {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; 3],
    is_disk_lost: bool,
    returner: Returner,
    /// The member has applied the returner's registration.
    member_knows: bool,
    /// Each replica's last report to reach the member.
    heard: [Report; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    is_logged: bool,
    was_logged_at_start: bool,
    is_applied: bool,
    /// The file `unapplied` names the epoch.
    has_note: bool,
    /// In any incarnation, to any member.
    has_reported: bool,
    in_flight: Option<Report>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Report {
    #[default]
    MayHaveHad,
    NeverHad {
        /// A receipt had told the replica of the returner's registration.
        knows: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Returner {
    #[default]
    Away,
    Owing {
        was_visible: bool,
    },
    Excused {
        was_visible: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Log(usize),
    Apply(usize),
    Fail(usize),
    Restart(usize),
    LoseDisk(usize),
    Send(usize),
    Deliver(usize),
    Register,
    ApplyRegistration,
    Excuse,
}

impl Standstill {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn has_ceiling(&self, state: &State) -> bool {
        let is_witness = |report: &&Report| match **report {
            Report::NeverHad { knows } => knows == state.member_knows || !self.has(Safeguard::RecentReports),
            Report::MayHaveHad => false,
        };
        let needed = if self.has(Safeguard::AllThree) { 3 } else { 2 };
        state.heard.iter().filter(is_witness).count() >= needed
    }
}

impl Replica {
    fn restart(&mut self) {
        self.was_logged_at_start = self.is_logged;
        self.is_applied = false;
    }

    fn report(&self, knows: bool) -> Report {
        let never_had = !self.is_logged || self.has_note && !self.is_applied;
        if never_had { Report::NeverHad { knows } } else { Report::MayHaveHad }
    }
}

impl Model for Standstill {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Register, ApplyRegistration, Excuse]);
        for r in THREE {
            steps.extend([Log(r), Apply(r), Fail(r), Restart(r), Send(r), Deliver(r)]);
        }
        // The replicas are alike, so it does not matter which.
        steps.push(LoseDisk(0));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Log(r) => state.replicas[r].is_logged = true,
            Step::Apply(r) => {
                let replica = &mut state.replicas[r];
                require(replica.is_logged)?;
                replica.is_applied = true;
                replica.has_note &= !self.has(Safeguard::ClearBeforeReport);
                replica.has_reported = true;
            }
            Step::Fail(r) => {
                let replica = &mut state.replicas[r];
                require(replica.is_logged && !replica.is_applied)?;
                replica.has_note |= !replica.was_logged_at_start || !self.has(Safeguard::NotIfLoggedBefore);
            }
            Step::Restart(r) => state.replicas[r].restart(),
            Step::LoseDisk(r) => {
                require(!last.is_disk_lost)?;
                state.is_disk_lost = true;
                state.replicas[r].is_logged = false;
                state.replicas[r].has_note = false;
                state.replicas[r].restart();
            }
            Step::Send(r) => {
                state.replicas[r].in_flight = Some(last.replicas[r].report(last.member_knows));
                // Only one replica's reports are slow on the way, or there would be too many states.
                if r != 1 {
                    return self.next_state(&state, Step::Deliver(r));
                }
            }
            Step::Deliver(r) => state.heard[r] = state.replicas[r].in_flight.take()?,
            Step::Register => {
                require(last.returner == Returner::Away)?;
                let was_visible = last.replicas.iter().filter(|replica| replica.has_reported).count() >= 2;
                state.returner = Returner::Owing { was_visible };
            }
            Step::ApplyRegistration => state.member_knows = last.returner != Returner::Away,
            Step::Excuse => {
                let Returner::Owing { was_visible } = last.returner else { return None };
                require(last.member_knows || !self.has(Safeguard::KnownIncarnation))?;
                require(self.has_ceiling(last))?;
                // Nothing that follows matters.
                state = State { returner: Returner::Excused { was_visible }, ..State::default() };
            }
        }
        require(!matches!(last.returner, Returner::Excused { .. }))?;
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_HIDDEN, |_, state| state.returner != Returner::Excused { was_visible: true }),
            Property::<Self>::sometimes("the returner counts before a poison epoch", |_, state| {
                state.returner == Returner::Excused { was_visible: false }
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Standstill { without: None }.checker());
}

#[test]
fn a_laggard_and_an_empty_disk_deny_an_epoch_that_was_visible() {
    assert_breaks(Standstill { without: Some(Safeguard::AllThree) }, NOT_HIDDEN);
}

#[test]
fn replicas_that_cannot_replay_an_epoch_deny_that_they_reported_it() {
    assert_breaks(Standstill { without: Some(Safeguard::NotIfLoggedBefore) }, NOT_HIDDEN);
}

#[test]
fn a_note_outlives_the_fix() {
    assert_breaks(Standstill { without: Some(Safeguard::ClearBeforeReport) }, NOT_HIDDEN);
}

#[test]
fn a_member_that_no_longer_hears_the_set_believes_in_a_standstill_that_is_over() {
    assert_breaks(Standstill { without: Some(Safeguard::RecentReports) }, NOT_HIDDEN);
}

#[test]
fn so_does_a_member_that_is_behind_with_the_log() {
    assert_breaks(Standstill { without: Some(Safeguard::KnownIncarnation) }, NOT_HIDDEN);
}

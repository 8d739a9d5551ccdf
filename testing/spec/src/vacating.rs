//! The coordinator's members, as two of them vacate the third's seat, give it back, and restart with old or empty disks.
//!
//! An election, an append and a recovery are each one step, as in `restarting`. Every entry stands for a write too.
//! One disk at a time goes back, and the vacant seat's is no exception. `vetting` adds the disks of copies, and machines that were replaced.

use crate::log::{Disk, Entry, Log, Seating};
use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const NOT_LOST: &str = "whoever can be elected has every committed entry";

const LAST_TERM: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Seating::after`: a seat is suspended before it is vacated.
    SuspendedOnTheWayOut,
    /// And again before it votes.
    SuspendedOnTheWayBack,
    /// `Replica::reseat`: a leader changes a seat only once it has committed an entry of its own term.
    OwnTermFirst,
    /// `recovery::hear_all_but_vacant`: the better of two logs must have the vacancy, and not just the member's own.
    BetterLogDecides,
    /// `Seating::heeds`: a seat that does not vote commits nothing.
    AcknowledgementsIgnored,
    /// `Replica::is_seating_overruled`: only an operator has one survivor give the seat back without the other.
    NoStandIn,
}

#[derive(Debug)]
struct Vacating {
    without: Option<Safeguard>,
    /// A design that has not been built: other nodes note that a survivor has stood a vacancy down, and are asked by any recovery from one peer.
    witnesses: Option<Witnesses>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Witnesses {
    /// Most of three further nodes, of which none loses its disk.
    Apart,
    /// The members' own machines, as in a cluster of three. One of the two that have noted it is the vacant seat, which is not asked.
    OnTheMembers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Following,
    /// With the length of the log that it has committed.
    Leading(u8),
    Recovering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    role: Role,
    disk: Disk,
    /// Its disk has gone back, and it has not recovered since. No member can see this.
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    members: [Member; 3],
    /// One member's disk as it once was.
    copy: (usize, Disk),
    /// The member that has overruled a vacancy, and its log then.
    witnessed: Option<(usize, Log)>,
    committed: Log,
    is_forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect {
        leader: usize,
        voter: usize,
    },
    Append {
        leader: usize,
        follower: usize,
        len: u8,
        is_acknowledged: bool,
    },
    Reseat(usize, Seating),
    /// A leader that has never restarted has the vacant seat vote again at once.
    Overrule(usize),
    CopyDisk(usize),
    Restart(usize),
    RestartFromCopy(usize),
    RestartEmpty(usize),
    RecoverFromBoth(usize),
    RecoverFromOne {
        member: usize,
        peer: usize,
    },
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    THREE.into_iter().flat_map(|one| THREE.map(|other| (one, other))).filter(|(one, other)| one != other)
}

impl State {
    fn takes_part(&self, member: usize) -> bool {
        self.members[member].role != Role::Recovering
    }

    fn can_elect(&self, leader: usize, voter: usize) -> bool {
        let [ours, theirs] = [leader, voter].map(|member| self.members[member].disk.log);
        [leader, voter].iter().all(|&member| self.takes_part(member) && ours.lets_vote(member))
            && ours.position() >= theirs.position()
    }
}

impl Vacating {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn may_change(&self, state: &State, leader: usize, from: Seating, to: Seating) -> bool {
        use Seating::*;
        match (from, to) {
            (Full, Suspended(seat)) => usize::from(seat) != leader,
            (Full, Vacant(seat)) => usize::from(seat) != leader && !self.has(Safeguard::SuspendedOnTheWayOut),
            (Suspended(seat), _) => to == Full || to == Vacant(seat),
            (Vacant(seat), _) => {
                let next = if self.has(Safeguard::SuspendedOnTheWayBack) { Suspended(seat) } else { Full };
                to == next && state.takes_part(seat.into())
            }
            (Full, Full) => false,
        }
    }
}

impl Model for Vacating {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        Vec::from_iter(self.next_state(&State::default(), Step::Elect { leader: 0, voter: 1 }))
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for m in THREE {
            steps.extend([CopyDisk(m), Restart(m), RestartFromCopy(m), RestartEmpty(m), RecoverFromBoth(m)]);
            steps.extend([Reseat(m, Seating::Full), Overrule(m)]);
        }
        for (m, peer) in pairs() {
            steps.extend([Elect { leader: m, voter: peer }, RecoverFromOne { member: m, peer }]);
            if matches!(state.members[m].role, Role::Leading(_)) {
                steps.extend([Seating::Suspended, Seating::Vacant].map(|seating| Reseat(m, seating(peer as u8))));
                for len in 1..=state.members[m].disk.log.len {
                    let append = |is_acknowledged| Append { leader: m, follower: peer, len, is_acknowledged };
                    steps.extend([false, true].map(append));
                }
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let members = &mut state.members;
        let disk = |member: usize| last.members[member].disk;
        match step {
            Step::Elect { leader, voter } => {
                let term = disk(leader).term.max(disk(voter).term) + 1;
                require(term <= LAST_TERM && last.can_elect(leader, voter))?;
                let log = disk(leader).log;
                members[leader].disk = Disk { term, log: log.with(Entry { term, ..log.last() })? };
                members[leader].role = Role::Leading(0);
                members[voter].disk.term = term;
                members[voter].role = Role::Following;
            }
            Step::Append { leader, follower, len, is_acknowledged } => {
                let Role::Leading(committed) = members[leader].role else { return None };
                let (Disk { term, log }, theirs) = (disk(leader), disk(follower));
                let sent = log.prefix(len).filter(|sent| sent.last().term == term)?;
                require(last.takes_part(follower) && theirs.term <= term)?;
                members[follower].disk = Disk { term, log: if theirs.log.contains(&sent) { theirs.log } else { sent } };
                members[follower].role = Role::Following;
                if is_acknowledged {
                    require(log.lets_vote(follower) || !self.has(Safeguard::AcknowledgementsIgnored))?;
                    members[leader].role = Role::Leading(committed.max(len));
                    if !last.committed.contains(&sent) {
                        state.is_forked |= !sent.contains(&last.committed);
                        state.committed = sent;
                    }
                }
            }
            Step::Reseat(leader, seating) => {
                let Role::Leading(committed) = members[leader].role else { return None };
                let Disk { term, log } = disk(leader);
                let present = log.last().seating;
                let is_settled = match self.has(Safeguard::OwnTermFirst) {
                    true => committed == log.len,
                    false => log.contains(&last.committed) && last.committed.last().seating == present,
                };
                require(is_settled && self.may_change(last, leader, present, seating))?;
                members[leader].disk.log = log.with(Entry { term, seating, ..log.last() })?;
            }
            Step::Overrule(leader) => {
                let Disk { term, log } = disk(leader);
                let Seating::Vacant(seat) = log.last().seating else { return None };
                let is_settled = term == 1 && members[leader].role == Role::Leading(log.len);
                let may_overrule = !self.has(Safeguard::NoStandIn) || self.witnesses.is_some();
                require(may_overrule && is_settled && last.takes_part(seat.into()))?;
                members[leader].disk.log = log.with(Entry { term, seating: Seating::Full, ..log.last() })?;
                state.witnessed = self.witnesses.map(|_| (leader, members[leader].disk.log));
            }
            Step::CopyDisk(m) => state.copy = (m, disk(m)),
            Step::Restart(m) => members[m].role = Role::Recovering,
            Step::RestartFromCopy(m) | Step::RestartEmpty(m) => {
                require(THREE.iter().all(|&other| other == m || !members[other].has_forgotten))?;
                let is_empty = step == Step::RestartEmpty(m);
                require(is_empty || last.copy.0 == m)?;
                let disk = if is_empty { Disk::default() } else { last.copy.1 };
                members[m] = Member { role: Role::Recovering, disk, has_forgotten: true };
                state.witnessed.take_if(|(it, _)| *it == m && self.witnesses == Some(Witnesses::OnTheMembers));
            }
            Step::RecoverFromBoth(m) => {
                require(!last.takes_part(m))?;
                members[m] = Member { disk: disk(0).best_of(disk(1)).best_of(disk(2)), ..Member::default() };
            }
            Step::RecoverFromOne { member, peer } => {
                let best = disk(member).best_of(disk(peer));
                let witness = if self.has(Safeguard::BetterLogDecides) { best } else { disk(member) };
                require(!last.takes_part(member) && witness.log.has_vacated(3 - member - peer))?;
                require(last.witnessed.is_none_or(|(_, overruled)| best.log.contains(&overruled)))?;
                members[member] = Member { disk: best, ..Member::default() };
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_LOST, |_, state| {
                let has_all = |leader: usize| state.members[leader].disk.log.contains(&state.committed);
                !state.is_forked && pairs().all(|(leader, voter)| !state.can_elect(leader, voter) || has_all(leader))
            }),
            Property::<Self>::always("somebody can be elected if all take part", |_, state| {
                THREE.iter().any(|&member| !state.takes_part(member))
                    || pairs().any(|(leader, voter)| state.can_elect(leader, voter))
            }),
            Property::<Self>::sometimes("a lost disk has one peer to recover from", |_, state| {
                state.members[1].has_forgotten && state.members[0].disk.log.has_vacated(2)
            }),
            Property::<Self>::sometimes("a vacant seat votes again", |_, state| {
                let was_vacant = state.committed.entries().iter().any(|entry| entry.seating == Seating::Vacant(2));
                was_vacant && state.committed.lets_vote(2)
            }),
        ]
    }
}

#[test]
fn holds() {
    assert_holds(Vacating { without: None, witnesses: None }.checker().threads(2));
}

#[test]
fn breaks_without_any_one_safeguard() {
    use Safeguard::*;
    let on_the_way = [SuspendedOnTheWayOut, SuspendedOnTheWayBack, OwnTermFirst];
    for safeguard in on_the_way.into_iter().chain([BetterLogDecides, AcknowledgementsIgnored, NoStandIn]) {
        assert_breaks(Vacating { without: Some(safeguard), witnesses: None }, NOT_LOST);
    }
}

#[test]
fn a_vacant_seat_could_stand_in_before_witnesses_but_not_in_a_cluster_of_three() {
    assert_holds(Vacating { without: None, witnesses: Some(Witnesses::Apart) }.checker().threads(2));
    assert_breaks(Vacating { without: None, witnesses: Some(Witnesses::OnTheMembers) }, NOT_LOST);
}

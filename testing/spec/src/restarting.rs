//! The coordinator's members, as they elect leaders, commit one write, restart, and go back to older copies of their disks.
//!
//! An election, an append and a recovery are each one step here, so the fence is taken on trust. A disk does not go back
//! while another member is still making up for that.
//!
//! A member that restarts while a peer is down has to wait, unless that peer's seat was [vacated](crate::vacating) first. The
//! model reaches two states that the two who are left cannot tell apart. In one all is well, and in the other the third member
//! alone has an acknowledged write.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const NOT_LOST: &str = "whatever is committed after the write was acknowledged follows it";

const LAST_TERM: u8 = 2;

/// Whom a member must hear from before it takes part again.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Restarting {
    /// As in `consensus::recovery`.
    BothPeers,
    /// It trusts its disk, as Raft does.
    Nobody,
    /// A peer that has not restarted, and still leads in the term that the disk ends with.
    ItsLeader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    members: [Member; 3],
    write: Write,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Write {
    #[default]
    Unsent,
    Proposed,
    Acknowledged,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    role: Role,
    disk: Disk,
    /// What the disk may go back to.
    copy: Disk,
    /// It has done so, and has not recovered since. No member can see this.
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Following,
    Leading,
    Recovering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    term: u8,
    log: Log,
}

/// The better of two logs is the greater. A leader opens its term with an entry, and may then add the write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    last_term: u8,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect {
        leader: usize,
        voter: usize,
    },
    Propose(usize),
    /// The follower takes the leader's log, which commits it.
    Append {
        leader: usize,
        follower: usize,
    },
    CopyDisk(usize),
    Restart(usize),
    RestartFromCopy(usize),
    Recover(usize),
}

impl State {
    /// Member 0 leads, and all have the same log.
    fn first() -> State {
        let mut state = State::default();
        state.members[0].role = Role::Leading;
        state
    }

    /// Member 1 has restarted, and neither it nor member 0 has any sign that something has happened.
    fn looks_like_a_mere_restart(&self) -> bool {
        let seen = |member: &Member| (member.role, member.disk);
        let [leader, restarted, _] = self.members.each_ref().map(seen);
        (leader, restarted) == ((Role::Leading, Disk::default()), (Role::Recovering, Disk::default()))
    }
}

impl Model for Restarting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::first()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for m in THREE {
            steps.extend([Propose(m), CopyDisk(m), Restart(m), RestartFromCopy(m), Recover(m)]);
            for peer in THREE.into_iter().filter(|&peer| peer != m) {
                steps.extend([Elect { leader: m, voter: peer }, Append { leader: m, follower: peer }]);
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let members = &mut state.members;
        let taking_part = |m: usize| Some(last.members[m].disk).filter(|_| last.members[m].role != Role::Recovering);
        let leading = |m: usize| Some(last.members[m].disk).filter(|_| last.members[m].role == Role::Leading);
        match step {
            Step::Elect { leader, voter } => {
                let (ours, theirs) = (taking_part(leader)?, taking_part(voter)?);
                let term = ours.term.max(theirs.term) + 1;
                require(term <= LAST_TERM && ours.log >= theirs.log)?;
                members[leader].role = Role::Leading;
                members[leader].disk = Disk { term, log: Log { last_term: term, ..ours.log } };
                members[voter].role = Role::Following;
                members[voter].disk.term = term;
            }
            Step::Propose(leader) => {
                leading(leader).filter(|_| last.write == Write::Unsent)?;
                members[leader].disk.log.has_write = true;
                state.write = Write::Proposed;
            }
            Step::Append { leader, follower } => {
                let (ours, theirs) = (leading(leader)?, taking_part(follower)?);
                require(ours.term >= theirs.term)?;
                members[follower].role = Role::Following;
                members[follower].disk = ours;
                state.write = match last.write {
                    Write::Proposed if ours.log.has_write => Write::Acknowledged,
                    Write::Acknowledged if !ours.log.has_write => Write::Lost,
                    write => write,
                };
            }
            Step::CopyDisk(m) => members[m].copy = members[m].disk,
            Step::Restart(m) => members[m].role = Role::Recovering,
            Step::RestartFromCopy(m) => {
                require(THREE.iter().all(|&other| other == m || !members[other].has_forgotten))?;
                members[m] =
                    Member { role: Role::Recovering, disk: members[m].copy, has_forgotten: true, ..members[m] };
            }
            Step::Recover(m) => {
                require(members[m].role == Role::Recovering)?;
                let own = members[m].disk;
                let disks = match self {
                    Restarting::BothPeers => last.members.map(|member| member.disk).into(),
                    Restarting::Nobody => vec![own],
                    Restarting::ItsLeader => {
                        vec![own, THREE.into_iter().filter_map(leading).find(|theirs| theirs.term == own.term)?]
                    }
                };
                let (term, log) = (disks.iter().map(|it| it.term).max()?, disks.iter().map(|it| it.log).max()?);
                members[m] =
                    Member { role: Role::Following, disk: Disk { term, log }, has_forgotten: false, ..members[m] };
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_LOST, |_, state| state.write != Write::Lost),
            Property::<Self>::sometimes("what looks like a mere restart is one", |_, state| {
                state.looks_like_a_mere_restart() && state.write == Write::Unsent && !state.members[1].has_forgotten
            }),
            Property::<Self>::sometimes("what looks like a mere restart hides an acknowledged write", |_, state| {
                state.looks_like_a_mere_restart() && state.write == Write::Acknowledged
            }),
        ]
    }
}

#[test]
fn holds_if_a_member_hears_from_both_peers_and_one_peer_cannot_tell_it_enough() {
    assert_holds(Restarting::BothPeers.checker());
}

#[test]
fn a_member_that_trusts_its_disk_loses_a_write() {
    assert_breaks(Restarting::Nobody, NOT_LOST);
}

#[test]
fn a_member_that_trusts_its_disk_and_its_leader_loses_a_write() {
    assert_breaks(Restarting::ItsLeader, NOT_LOST);
}

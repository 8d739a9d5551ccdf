//! The coordinator's members, with vacant seats, a replaced machine that still runs, stamps, and a disk from a copy of the cluster.
//!
//! A member whose stamp no peer knows cannot tell whether its own disk is a copy's, or the peer's is a replaced machine's. This shows
//! what it may do then, for `consensus::recovery::vetting`. Any stamp may be missing, as all are at cluster version 9.
//!
//! An election, an append and a recovery are each one step, as in `vacating`. Lists of tenures are those of `succession`, and are
//! always synced. Vetting hears its two peers at different times. Seat 2 has two machines, and a call to it may reach either.
//!
//! A history has either a replaced machine or a copy's disk, since each counts as the one disk that is lost. A copy's disk comes while the peers that vote take part,
//! and have committed something since the copying. They go on running while it is vetted. It has no other vacancy than they have.

use crate::log::{Disk, Entry, Log, Seating};
use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const KEPT: &str = "no member's disk loses a committed entry, unless a fault takes it";
const NOT_LOST: &str = "whoever can be elected has every committed entry";
const NOT_KEPT_OUT: &str = "a member with a sound disk neither refuses itself nor is taken for a copy's";

const LAST_TERM: u8 = 2;
/// The processes are the members in seats 0 and 1, and these two for seat 2.
const MACHINES: [usize; 2] = [2, 3];
const PROCESSES: [usize; 4] = [0, 1, 2, 3];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `vetting::stand_in`: a log that may be a copy's gives way to that of two peers that take part.
    StandIn,
    /// The same: only if both have the same list of tenures.
    TenuresAgree,
    /// The same: only if each has a vote by the other's log. Release 0.10 took the word of one peer that had the other's seat vacant.
    BothVote,
    /// `vetting::is_disputed_by`: beside such a peer, a log is shown only if it has all that the peer has applied.
    Dispute,
    /// The same: what the peer has not applied does not count.
    OnlyApplied,
    /// The assumption that a replaced machine which still answers is the only older disk.
    OneOlderDisk,
}

#[derive(Debug)]
struct Vetting {
    without: Option<Safeguard>,
    max_restarts: u8,
    max_claims: u8,
    max_entries: u8,
}

/// A number, and which process has claimed it. That is zero for a founder, and otherwise for nobody.
type Tenures = [(u8, u8); 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Off,
    /// It shows nobody its disk.
    Vetting,
    /// With the log that stands in for its own.
    Recovering(Option<Log>),
    Following,
    Leading,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    role: Role,
    disk: Disk,
    known: Tenures,
    /// How many entries it has applied.
    applied: u8,
    /// How many had been committed when it was given the stamp that it started with.
    stamp: u8,
    /// A fault has taken its disk, and it has not recovered since. No member can see this.
    has_forgotten: bool,
}

/// What a peer that takes part has told the member that is being vetted.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Report {
    peer: usize,
    log: Log,
    known: Tenures,
    applied: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    processes: [Process; 4],
    /// Whom a first report is for.
    heard: Option<(usize, Report)>,
    committed: Log,
    restarts: u8,
    claims: u8,
    has_had_a_copy: bool,
    is_forked: bool,
    has_given_up: bool,
    is_kept_out: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect {
        leader: usize,
        voter: usize,
    },
    /// An entry with this seating, which may be the present one.
    Propose(usize, Seating),
    Append {
        leader: usize,
        follower: usize,
        is_acknowledged: bool,
    },
    Greet {
        from: usize,
        to: usize,
    },
    /// The second machine starts, with an empty disk.
    Replace,
    Restart(usize, Start),
    Hear {
        member: usize,
        peer: usize,
    },
    /// A peer knows the stamp, or does not take part.
    Show(usize),
    Recover {
        member: usize,
        peer: usize,
        other: Option<usize>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    Stamped,
    Unstamped,
    /// With its disk as it was before any claim, and up to this entry. `vacating` has the older disks that the guarantees allow.
    Older(u8),
    FromCopy {
        has_vacancy: bool,
    },
}

fn seat_of(process: usize) -> usize {
    process.min(2)
}

/// The seat of neither.
fn third(one: usize, other: usize) -> usize {
    3 - seat_of(one) - seat_of(other)
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    let all = PROCESSES.into_iter().flat_map(|one| PROCESSES.map(|other| (one, other)));
    all.filter(|&(one, other)| seat_of(one) != seat_of(other))
}

fn merge(one: Tenures, other: Tenures) -> Tenures {
    let follows = |it: Tenures, earlier: Tenures| THREE.iter().all(|&s| it[s] == earlier[s] || it[s].0 > earlier[s].0);
    let void = |seat: usize| if one[seat] == other[seat] { one[seat] } else { (one[seat].0.max(other[seat].0) + 1, 0) };
    [(one, other), (other, one)]
        .into_iter()
        .find(|&(it, earlier)| follows(it, earlier))
        .map_or(THREE.map(void), |it| it.0)
}

impl Process {
    fn takes_part(&self) -> bool {
        matches!(self.role, Role::Following | Role::Leading)
    }

    fn is_a_copys(&self) -> bool {
        self.disk.log.last().is_foreign
    }

    fn shown(&self) -> Option<Disk> {
        match self.role {
            Role::Off | Role::Vetting => None,
            Role::Recovering(Some(log)) => Some(Disk { log, ..self.disk }),
            _ => Some(self.disk),
        }
    }

    fn learn(&mut self, seat: usize, told: Tenures) {
        let known = merge(self.known, told);
        if self.takes_part() && known[seat] != self.known[seat] {
            self.role = Role::Recovering(None);
        }
        self.known = known;
    }
}

impl State {
    fn work_together(&self, one: usize, other: usize) -> bool {
        let [one, other] = [one, other].map(|it| self.processes[it]);
        one.takes_part() && other.takes_part() && one.known == other.known
    }

    fn can_elect(&self, leader: usize, voter: usize) -> bool {
        let [ours, theirs] = [leader, voter].map(|it| self.processes[it].disk.log);
        self.work_together(leader, voter)
            && [leader, voter].iter().all(|&it| ours.lets_vote(seat_of(it)))
            && ours.position() >= theirs.position()
    }

    fn overwrite(&mut self, process: usize, disk: Disk) {
        let before = std::mem::replace(&mut self.processes[process].disk, disk).log;
        let held = |log: Log| log.entries().iter().zip(self.committed.entries()).take_while(|(a, b)| a == b).count();
        self.has_given_up |= held(disk.log) < held(before);
    }

    fn is_replaced(&self) -> bool {
        self.processes[3].role != Role::Off
    }

    fn begin_recovery(&mut self, member: usize, stand_in: Option<Log>) {
        self.processes[member].role = Role::Recovering(stand_in);
        self.heard.take_if(|(it, _)| *it == member);
    }
}

impl Vetting {
    /// `RESTARTS`, `CLAIMS` and `ENTRIES` set wider bounds.
    fn new(without: Option<Safeguard>) -> Self {
        let bound = |name, least| std::env::var(name).map_or(least, |it| it.parse().expect("a bound is a number"));
        Self {
            without,
            max_restarts: bound("RESTARTS", 1),
            max_claims: bound("CLAIMS", 2),
            max_entries: bound("ENTRIES", 4),
        }
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn restart(&self, state: &mut State, process: usize, start: Start) -> Option<()> {
        let (it, seat) = (state.processes[process], seat_of(process));
        require(it.role != Role::Off && !state.processes.iter().any(Process::is_a_copys))?;
        let may_forget = !state.processes.iter().any(|it| it.has_forgotten);
        let started = Process { role: Role::Vetting, applied: 0, stamp: 0, ..it };
        state.processes[process] = match start {
            Start::Stamped => Process { stamp: it.applied.max(it.stamp), ..started },
            Start::Unstamped => started,
            Start::Older(len) => {
                let log = it.disk.log.prefix(len).filter(|_| may_forget && !self.has(Safeguard::OneOlderDisk))?;
                Process {
                    disk: Disk { term: log.last().term, log },
                    known: Tenures::default(),
                    has_forgotten: true,
                    ..started
                }
            }
            Start::FromCopy { has_vacancy } => {
                let others = Vec::from_iter(THREE.into_iter().filter(|&other| other != seat));
                let voters = Vec::from_iter(others.into_iter().filter(|&other| !state.committed.has_vacated(other)));
                let is_current = |&voter: &usize| state.processes[voter].applied == state.committed.len;
                require(
                    may_forget && !state.is_replaced() && state.committed.len > 1 && voters.iter().all(is_current),
                )?;
                require(state.work_together(voters[0], voters[voters.len() - 1]))?;
                let seating = if has_vacancy { state.committed.last().seating } else { Seating::Full };
                let log = state.committed.prefix(1)?.with(Entry { term: LAST_TERM, seating, is_foreign: true })?;
                let known = [(1, u8::MAX); 3];
                state.has_had_a_copy = true;
                Process { disk: Disk { term: LAST_TERM, log }, known, has_forgotten: true, ..started }
            }
        };
        state.heard.take_if(|(member, _)| *member == process);
        state.restarts += 1;
        Some(())
    }

    fn is_disputed_by(&self, member: usize, own: Log, report: Report) -> bool {
        let counted = if self.has(Safeguard::OnlyApplied) { report.applied } else { report.log.len };
        self.has(Safeguard::Dispute)
            && !report.log.lets_vote(third(member, report.peer))
            && own.position() >= report.log.position()
            && report.log.prefix(counted).is_some_and(|applied| !own.contains(&applied))
    }

    fn hear(&self, state: &mut State, member: usize, peer: usize) -> Option<()> {
        let (it, Process { disk: Disk { log, .. }, known, applied, .. }) =
            (state.processes[member], state.processes[peer]);
        require(it.role == Role::Vetting && state.processes[peer].takes_part())?;
        let (own, report, third) = (it.disk.log, Report { peer, log, known, applied }, third(member, peer));
        let first = state.heard.filter(|&(it, first)| it == member && seat_of(first.peer) == third).map(|it| it.1);
        let reports = Vec::from_iter(first.into_iter().chain([report]));
        let best = reports.iter().map(|it| it.log).max_by_key(Log::position)?;
        let can_harm = reports.iter().any(|it| own.position() >= it.log.position());
        let is_current = first.is_none_or(|first| first.known == known) || !self.has(Safeguard::TenuresAgree);
        let stand_in = Some(best).filter(|_| can_harm && is_current && self.has(Safeguard::StandIn));

        if log.has_vacated(third) && !self.has(Safeguard::BothVote) {
            state.begin_recovery(member, stand_in);
        } else if self.is_disputed_by(member, own, report) {
            state.is_kept_out |= !it.has_forgotten;
        } else if !log.lets_vote(third) && std::cmp::max_by_key(own, log, Log::position).has_vacated(third) {
            state.begin_recovery(member, None);
        } else if let Some(first) = first {
            let both_vote = log.lets_vote(third) && first.log.lets_vote(seat_of(peer));
            state.begin_recovery(member, stand_in.filter(|_| both_vote));
        } else {
            state.heard = Some((member, report));
        }
        Some(())
    }

    fn recover(&self, state: &mut State, member: usize, peers: &[usize]) -> Option<()> {
        let it = state.processes[member];
        require(matches!(it.role, Role::Recovering(_)))?;
        let (mut best, mut known) = (it.shown()?, it.known);
        for &peer in peers {
            best = best.best_of(state.processes[peer].shown()?);
            known = merge(known, state.processes[peer].known);
        }
        require(peers.len() == 2 || best.log.has_vacated(third(member, peers[0])))?;
        // An empty disk believes only the machine that last held a seat.
        let is_holder = |&peer: &usize| state.processes[peer].known[seat_of(peer)] == known[seat_of(peer)];
        require(it.disk.term > 0 || peers.iter().all(is_holder))?;
        state.claims += 1;
        known[seat_of(member)] = (known[seat_of(member)].0 + 2, member as u8 + 1);
        for &process in peers.iter().chain([&member]) {
            state.processes[process].learn(seat_of(process), known);
        }
        // It refuses a log that lacks its stamp, or what it has applied.
        if best.log.contains(&state.committed.prefix(it.stamp.max(it.applied))?) {
            state.overwrite(member, best);
            state.processes[member] =
                Process { role: Role::Following, stamp: 0, has_forgotten: false, ..state.processes[member] };
        } else {
            state.is_kept_out |= !it.has_forgotten;
        }
        Some(())
    }

    fn propose(state: &mut State, leader: usize, seating: Seating) -> Option<()> {
        use Seating::*;
        let Process { role, disk: Disk { term, log }, applied, .. } = state.processes[leader];
        let is_heard = |seat: u8| {
            pairs().any(|(a, b)| a == leader && seat_of(b) == usize::from(seat) && state.work_together(a, b))
        };
        let may_change = match (log.last().seating, seating) {
            // One write will do, since every other entry stands for one too.
            (present, _) if present == seating => log.entries().windows(2).all(|pair| pair[0] != pair[1]),
            (Full, Suspended(seat)) => usize::from(seat) != seat_of(leader),
            (Suspended(seat), _) => seating == Vacant(seat) || seating == Full && is_heard(seat),
            (Vacant(seat), _) => seating == Suspended(seat) && is_heard(seat),
            (Full, _) => false,
        };
        require(role == Role::Leading && applied == log.len && may_change)?;
        state.processes[leader].disk.log = log.with(Entry { term, seating, ..log.last() })?;
        Some(())
    }

    fn append(state: &mut State, leader: usize, follower: usize, is_acknowledged: bool) -> Option<()> {
        let [Process { role, disk, .. }, theirs] = [leader, follower].map(|it| state.processes[it]);
        require(role == Role::Leading && state.work_together(leader, follower) && theirs.disk.term <= disk.term)?;
        state.overwrite(follower, disk);
        state.processes[follower].role = Role::Following;
        if is_acknowledged {
            require(disk.log.lets_vote(seat_of(follower)))?;
            [leader, follower].into_iter().for_each(|it| state.processes[it].applied = disk.log.len);
            if !state.committed.contains(&disk.log) {
                state.is_forked |= !disk.log.contains(&state.committed);
                state.committed = disk.log;
            }
        }
        Some(())
    }
}

impl Model for Vetting {
    type State = State;
    type Action = Step;

    /// Seats 0 and 1 are alike, so only one of them need be the first to lead.
    fn init_states(&self) -> Vec<State> {
        let log = Log::default().with(Entry { term: 1, ..Entry::default() }).expect("it has room");
        let founder = Process { role: Role::Following, disk: Disk { term: 1, log }, applied: 1, ..Process::default() };
        let founded =
            State { processes: [founder, founder, founder, Process::default()], committed: log, ..State::default() };
        let led_by = |leader: usize| {
            let mut state = founded;
            state.processes[leader].role = Role::Leading;
            state
        };
        vec![led_by(1), led_by(2)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use {Start::*, Step::*};
        steps.push(Replace);
        for it in PROCESSES {
            let copies = [false, true].map(|has_vacancy| FromCopy { has_vacancy });
            let older = (0..state.processes[it].disk.log.len).map(Older);
            steps.extend([Stamped, Unstamped].into_iter().chain(copies).chain(older).map(|start| Restart(it, start)));
            steps.extend([Show(it), Propose(it, Seating::Full)]);
            let seatings =
                THREE.into_iter().flat_map(|seat| [Seating::Suspended, Seating::Vacant].map(|it| it(seat as u8)));
            steps.extend(seatings.map(|seating| Propose(it, seating)));
        }
        for (member, peer) in pairs() {
            steps.extend([
                Elect { leader: member, voter: peer },
                Greet { from: member, to: peer },
                Hear { member, peer },
            ]);
            steps.extend([false, true].map(|is_acknowledged| Append {
                leader: member,
                follower: peer,
                is_acknowledged,
            }));
            let others = PROCESSES.into_iter().filter(|&other| other > peer && seat_of(other) == third(member, peer));
            steps.extend(others.map(Some).chain([None]).map(|other| Recover { member, peer, other }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let processes = &mut state.processes;
        match step {
            Step::Elect { leader, voter } => {
                let Disk { term, log } = processes[leader].disk;
                let term = term.max(processes[voter].disk.term) + 1;
                require(term <= LAST_TERM && last.can_elect(leader, voter))?;
                processes[leader].disk = Disk { term, log: log.with(Entry { term, ..log.last() })? };
                (processes[leader].role, processes[voter].role) = (Role::Leading, Role::Following);
                processes[voter].disk.term = term;
            }
            Step::Propose(leader, seating) => Self::propose(&mut state, leader, seating)?,
            Step::Append { leader, follower, is_acknowledged } => {
                Self::append(&mut state, leader, follower, is_acknowledged)?
            }
            Step::Greet { from, to } => {
                require(processes[from].takes_part() && processes[to].takes_part())?;
                processes[to].learn(seat_of(to), last.processes[from].known);
            }
            Step::Replace => {
                require(!last.is_replaced() && !last.has_had_a_copy && !processes.iter().any(|it| it.has_forgotten))?;
                processes[MACHINES[1]] =
                    Process { role: Role::Recovering(None), has_forgotten: true, ..Process::default() };
            }
            Step::Restart(process, start) => self.restart(&mut state, process, start)?,
            Step::Hear { member, peer } => self.hear(&mut state, member, peer)?,
            Step::Show(member) => {
                require(processes[member].role == Role::Vetting && !processes[member].is_a_copys())?;
                state.begin_recovery(member, None);
            }
            Step::Recover { member, peer, other } => {
                self.recover(&mut state, member, &Vec::from_iter([peer].into_iter().chain(other)))?
            }
        }
        let is_short = state.processes.iter().all(|it| it.disk.log.len <= self.max_entries);
        (state != *last && state.restarts <= self.max_restarts && state.claims <= self.max_claims && is_short)
            .then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| !state.has_given_up),
            Property::<Self>::always(NOT_LOST, |_, state| {
                let has_all = |leader: usize| state.processes[leader].disk.log.contains(&state.committed);
                !state.is_forked && pairs().all(|(leader, voter)| !state.can_elect(leader, voter) || has_all(leader))
            }),
            Property::<Self>::always(NOT_KEPT_OUT, |_, state| !state.is_kept_out),
            Property::<Self>::sometimes("a copy's log has given way", |_, state| {
                state.processes.iter().any(|it| it.is_a_copys() && matches!(it.role, Role::Recovering(Some(_))))
            }),
            Property::<Self>::sometimes(
                "a member restarts with entries that the replaced machine lacks",
                |_, state| {
                    let [_, survivor, old, _] = state.processes;
                    let has_more =
                        survivor.disk.log.contains(&state.committed) && old.disk.log.len < state.committed.len;
                    survivor.role == Role::Vetting && old.takes_part() && old.disk.log.has_vacated(0) && has_more
                },
            ),
        ]
    }
}

#[test]
fn holds() {
    assert_holds(Vetting::new(None).checker().threads(4));
}

#[test]
fn a_member_that_takes_one_peers_word_gives_up_its_log_for_a_replaced_machines() {
    assert_breaks(Vetting::new(Some(Safeguard::BothVote)), KEPT);
    assert_breaks(Vetting::new(Some(Safeguard::BothVote)), NOT_KEPT_OUT);
}

#[test]
fn so_does_one_that_takes_the_word_of_two_with_other_tenures() {
    assert_breaks(Vetting::new(Some(Safeguard::TenuresAgree)), KEPT);
}

#[test]
fn a_copys_log_that_is_shown_is_taken_for_the_best() {
    for safeguard in [Safeguard::StandIn, Safeguard::Dispute] {
        assert_breaks(Vetting::new(Some(safeguard)), NOT_LOST);
    }
}

#[test]
fn what_a_replaced_leader_could_not_commit_keeps_a_sound_member_out() {
    assert_breaks(Vetting::new(Some(Safeguard::OnlyApplied)), NOT_KEPT_OUT);
}

/// The member and the replaced machine are then just as they were before the replacement, so no rule could tell.
#[test]
fn an_older_disk_beside_a_replaced_machine_is_a_second_loss() {
    assert_breaks(Vetting::new(Some(Safeguard::OneOlderDisk)), NOT_LOST);
}

//! The coordinator's members, with vacant seats, a replaced machine that still runs, stamps, and a disk from a copy of the cluster.
//!
//! A member whose stamp no peer knows cannot tell whether its own disk is a copy's, or the peer's is a replaced machine's. This shows
//! what it may do then, for `consensus::recovery::vetting`. Any stamp may be missing, as all are at cluster version 9.
//!
//! An election, an append and a recovery are each one step, as in `vacating`. Lists of tenures are those of `succession`, and are
//! always synced. Vetting hears its two peers at different times. Seat 2 has two machines, and a call to it may reach either.
//!
//! A history has either a replaced machine or a copy's disk, since each counts as the one disk that is lost. The copy was made at any entry, and has
//! gone on in a later term, with any seat vacant. Each other member has either been away since the copying, or has got a newer stamp.

use crate::log::{Disk, Entry, Log, Seating};
use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const KEPT: &str = "no member's disk loses a committed entry, unless a fault takes it";
const NOT_LOST: &str = "whoever can be elected has every committed entry";
const NOT_KEPT_OUT: &str = "a member with a sound disk neither refuses itself nor is taken for a copy's";
const NOT_TURNED_OUT: &str = "a member that has run all along is not offered a copy's log";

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
    /// `strangers::is_vacancy_in_doubt`, in vetting: a vacancy spares no peer if the other survivor knows nothing of it, unless its log is proven.
    VacancyInVetting,
    /// The same in a recovery.
    VacancyInRecovery,
    /// `strangers::is_strange_to`: a log is not shown if it has gone on with processes that neither of the other disks knows of.
    Strangers,
    /// The assumption that a replaced machine which still answers is the only older disk.
    OneOlderDisk,
}

/// What counts as the one disk that is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stray {
    Machine,
    Copy,
    /// At cluster version 9. The copy is then known only if all of its members have run, and its log is of a later term than the others have seen.
    CopyWithoutStamps,
    /// Any stamp may be missing, and the copy's term may be the original's. But the peers that vote take part when its disk comes, and
    /// nobody restarts afterwards. It has no other vacancy than they have.
    CopyBesideVoters,
}

#[derive(Debug)]
struct Vetting {
    without: Option<Safeguard>,
    stray: Stray,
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
    /// The list that it last took part with.
    ballot: Tenures,
    /// The latest word of the first peer that it has heard while it is vetted.
    heard: Option<Report>,
    /// It has started, and no peer has known its stamp.
    is_unproven: bool,
    /// How many entries it has applied.
    applied: u8,
    /// How many had been committed when it was given the stamp that it started with.
    stamp: u8,
    /// A fault has taken its disk, and it has not recovered since. No member can see this.
    has_forgotten: bool,
}

/// What a member that is being vetted has made of a peer's answer.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Report {
    seat: usize,
    word: Word,
    /// Whether its own log is strange to that peer's disk.
    is_stranger: bool,
    /// It is, and lacks what that peer has applied.
    is_refuted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Word {
    TakesNoPart {
        is_third_vacant: bool,
    },
    Counts(Log, Tenures),
    Agrees,
    /// A dispute, or a log that lacks the member's stamp. It stands until that peer says otherwise.
    Objects,
    Suffices,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    processes: [Process; 4],
    committed: Log,
    restarts: u8,
    claims: u8,
    has_had_a_copy: bool,
    is_forked: bool,
    has_given_up: bool,
    is_kept_out: bool,
    is_turned_out: bool,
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
    /// A peer knows the stamp.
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
    /// The copy was made after so many entries, and its log ends with this seating.
    FromCopy(u8, Seating),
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

    /// As another member that is being vetted sees it.
    fn surveyed(self) -> Process {
        Process { disk: self.shown().unwrap_or(self.disk), ..self }
    }

    fn learn(&mut self, seat: usize, told: Tenures) {
        let known = merge(self.known, told);
        if self.takes_part() && known[seat] != self.known[seat] {
            self.role = Role::Recovering(None);
        }
        self.known = known;
        if self.takes_part() {
            self.ballot = known;
        }
    }

    /// Whether its log has gone on with another process in a seat than the disk there knows of.
    fn has_worked_with_another(&self, seat: usize, other: &Process) -> bool {
        other.disk.term > 0
            && self.disk.log.position() >= other.disk.log.position()
            && self.ballot[seat] != other.ballot[seat]
    }

    fn is_strange_to(&self, seat: usize, other: &Process) -> bool {
        self.has_worked_with_another(seat, other)
            && (self.disk.log.last().term > other.disk.term || !self.disk.log.contains(&other.disk.log))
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
        let it = &mut self.processes[member];
        (it.role, it.heard) = (Role::Recovering(stand_in), None);
        it.is_unproven &= stand_in.is_none();
    }

    /// Whether the member may not believe a vacancy of the third seat, which the better of its log and the peer's has.
    fn is_vacancy_in_doubt(&self, member: usize, peer: usize) -> bool {
        let is_in_doubt = |holder: usize, partner: usize| {
            let (log, seat, disk) =
                (self.processes[holder].surveyed(), seat_of(partner), &self.processes[partner].surveyed());
            log.is_strange_to(seat, disk)
                || log.has_worked_with_another(seat, disk) && !disk.disk.log.has_vacated(third(member, peer))
        };
        self.processes[member].is_unproven && is_in_doubt(member, peer)
            || !self.processes[peer].takes_part() && is_in_doubt(peer, member)
    }

    fn has_had_no_fault(&self) -> bool {
        !self.is_replaced() && !self.processes.iter().any(|it| it.has_forgotten)
    }
}

impl Vetting {
    /// `RESTARTS`, `CLAIMS` and `ENTRIES` set wider bounds.
    fn new(without: Option<Safeguard>, stray: Stray) -> Self {
        let bound = |name, least| std::env::var(name).map_or(least, |it| it.parse().expect("a bound is a number"));
        Self {
            without,
            stray,
            max_restarts: bound("RESTARTS", if stray == Stray::Machine { 1 } else { 2 }),
            max_claims: bound("CLAIMS", 2),
            max_entries: bound("ENTRIES", 4),
        }
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn restart(&self, state: &mut State, process: usize, start: Start) -> Option<()> {
        let it = state.processes[process];
        require(it.role != Role::Off && (it.role != Role::Vetting || matches!(start, Start::FromCopy(..))))?;
        require(self.stray != Stray::CopyBesideVoters || !state.processes.iter().any(Process::is_a_copys))?;
        let may_forget = !state.processes.iter().any(|it| it.has_forgotten);
        let started = Process { role: Role::Vetting, heard: None, is_unproven: true, applied: 0, stamp: 0, ..it };
        state.processes[process] = match start {
            Start::Stamped if self.stray != Stray::CopyWithoutStamps => {
                Process { stamp: it.applied.max(it.stamp), ..started }
            }
            Start::Unstamped if self.stray != Stray::Copy => started,
            Start::Older(len) => {
                let log = it.disk.log.prefix(len).filter(|_| may_forget && !self.has(Safeguard::OneOlderDisk))?;
                let (disk, known) = (Disk { term: log.last().term, log }, Tenures::default());
                Process { disk, known, ballot: known, has_forgotten: true, ..started }
            }
            Start::FromCopy(1, seating) if self.stray == Stray::CopyBesideVoters => {
                let votes = |&other: &usize| other != process && !state.committed.has_vacated(other);
                let voters = Vec::from_iter(THREE.into_iter().filter(votes));
                require(may_forget && voters.iter().all(|&it| state.processes[it].applied == state.committed.len))?;
                require(state.work_together(voters[0], voters[voters.len() - 1]))?;
                require(seating == Seating::Full || seating == state.committed.last().seating)?;
                let log = state.committed.prefix(1)?.with(Entry { term: LAST_TERM, seating, is_foreign: true })?;
                let (disk, known) = (Disk { term: LAST_TERM, log }, [(1, u8::MAX); 3]);
                Process { disk, known, ballot: known, has_forgotten: true, ..started }
            }
            Start::FromCopy(len, seating) if matches!(self.stray, Stray::Copy | Stray::CopyWithoutStamps) => {
                let copied =
                    state.committed.prefix(len).filter(|_| len < state.committed.len && !state.has_had_a_copy)?;
                let term = if self.stray == Stray::Copy { copied.last().term } else { LAST_TERM } + 1;
                let can_tell = |other: &Process| {
                    let was_away = other.disk.term < term && other.disk.log.len <= len;
                    was_away || other.applied.max(other.stamp) > len || self.stray == Stray::CopyWithoutStamps
                };
                require(THREE.iter().all(|&other| other == process || can_tell(&state.processes[other])))?;
                require(seating != Seating::Vacant(process as u8))?;
                let log = copied.with(Entry { term, seating, is_foreign: true })?;
                // Its members are new processes, but for one whose seat has been vacant all along.
                let is_new = |seat: usize| !(copied.has_vacated(seat) && log.has_vacated(seat));
                require(self.stray == Stray::Copy || THREE.into_iter().all(is_new))?;
                let known = THREE.map(|seat| if is_new(seat) { (1, u8::MAX) } else { it.known[seat] });
                state.has_had_a_copy = true;
                let stamp = if self.stray == Stray::Copy { len } else { 0 };
                Process { disk: Disk { term, log }, known, ballot: known, stamp, has_forgotten: true, ..started }
            }
            _ => return None,
        };
        state.restarts += 1;
        Some(())
    }

    fn is_disputed_by(&self, own: Log, peer: &Process) -> bool {
        let log = peer.disk.log;
        let counted = if self.has(Safeguard::OnlyApplied) { peer.applied } else { log.len };
        self.has(Safeguard::Dispute)
            && own.position() >= log.position()
            && log.prefix(counted).is_some_and(|applied| !own.contains(&applied))
    }

    fn word_of(&self, state: &State, member: usize, peer: usize) -> Option<Word> {
        let (it, other, third) = (state.processes[member], state.processes[peer], third(member, peer));
        require(other.role != Role::Off)?;
        let (own, log) = (it.disk.log, other.surveyed().disk.log);
        let is_vacant = std::cmp::max_by_key(log, own, Log::position).has_vacated(third)
            && !(self.has(Safeguard::VacancyInVetting) && state.is_vacancy_in_doubt(member, peer));
        let lacks_stamp = log.position() > own.position() && !log.contains(&state.committed.prefix(it.stamp)?);
        Some(match (other.takes_part(), log.lets_vote(third)) {
            // `vetting::objection_to`. Within these bounds, the tenures give such a log away too.
            (false, _) if lacks_stamp => Word::Objects,
            (true, true) => Word::Counts(log, other.known),
            (true, false) if self.is_disputed_by(own, &other) => Word::Objects,
            (_, false) if is_vacant => Word::Suffices,
            (true, false) => Word::Agrees,
            (false, _) => Word::TakesNoPart { is_third_vacant: is_vacant },
        })
    }

    /// The other peer may be slow, so a member that need not hear it may go on at once. A later step may still hear it first.
    fn hear(&self, state: &mut State, member: usize, peer: usize) -> Option<()> {
        let (it, other, seat) = (state.processes[member], state.processes[peer], seat_of(peer));
        require(it.role == Role::Vetting)?;
        let word = self.word_of(state, member, peer)?;
        let is_stranger = self.has(Safeguard::Strangers) && it.is_strange_to(seat, &other.surveyed());
        let is_refuted = is_stranger && other.takes_part() && self.is_disputed_by(it.disk.log, &other);
        let (report, first) =
            (Report { seat, word, is_stranger, is_refuted }, it.heard.filter(|first| first.seat != seat));
        let stand_in = |logs: &[Log]| {
            let can_harm = logs.iter().any(|log| it.disk.log.position() >= log.position());
            logs.iter().copied().max_by_key(Log::position).filter(|_| can_harm && self.has(Safeguard::StandIn))
        };
        let is_awaited =
            matches!(word, Word::TakesNoPart { is_third_vacant } if is_third_vacant || it.stamp == 0 && !is_stranger);
        match (first.map(|first| first.word), word) {
            _ if other.takes_part()
                && other.disk.log.has_vacated(third(member, peer))
                && !self.has(Safeguard::BothVote) =>
            {
                state.begin_recovery(member, stand_in(&[other.disk.log]))
            }
            (_, Word::Suffices) => state.begin_recovery(member, None),
            (_, Word::Objects) => {
                state.is_kept_out |= !it.has_forgotten && !other.is_a_copys();
                state.processes[member].heard = Some(report);
            }
            (Some(Word::Objects), _) => {}
            (Some(Word::Counts(first, known)), Word::Counts(log, same))
                if known == same || !self.has(Safeguard::TenuresAgree) =>
            {
                let has_other_peers =
                    THREE.iter().any(|&seat| seat != seat_of(member) && known[seat] != it.ballot[seat]);
                state.begin_recovery(member, stand_in(&[first, log]).filter(|_| has_other_peers))
            }
            _ if first.is_some_and(|first| first.is_stranger && is_stranger || first.is_refuted || is_refuted) => {
                state.is_kept_out |= state.has_had_no_fault()
            }
            _ if first.is_some() || is_awaited => state.begin_recovery(member, None),
            _ => state.processes[member].heard = Some(report),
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
        if peers.len() == 1 && self.has(Safeguard::VacancyInRecovery) && state.is_vacancy_in_doubt(member, peers[0]) {
            // Until the vacancy is committed, a restart may have to wait for that seat anyway.
            state.is_kept_out |= state.has_had_no_fault() && state.committed.contains(&best.log);
            return Some(());
        }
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
            let it = &mut state.processes[member];
            (it.role, it.ballot, it.is_unproven, it.has_forgotten) = (Role::Following, it.known, false, false);
        } else {
            state.is_kept_out |= !it.has_forgotten && !best.log.last().is_foreign;
            state.is_turned_out |= it.applied > 0 && best.log.last().is_foreign;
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
            let ends = [Seating::Full, Seating::Vacant(0), Seating::Vacant(1), Seating::Vacant(2)];
            let copies = (1..state.committed.len).flat_map(|len| ends.map(|seating| FromCopy(len, seating)));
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
                require(self.stray == Stray::Machine && last.has_had_no_fault())?;
                processes[MACHINES[1]] =
                    Process { role: Role::Recovering(None), has_forgotten: true, ..Process::default() };
            }
            Step::Restart(process, start) => self.restart(&mut state, process, start)?,
            Step::Hear { member, peer } => self.hear(&mut state, member, peer)?,
            Step::Show(member) => {
                let it = processes[member];
                let is_known = it.stamp > 0 && processes.iter().any(|peer| peer.applied >= it.stamp);
                require(it.role == Role::Vetting && is_known && !it.is_a_copys())?;
                processes[member].is_unproven = false;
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
            Property::<Self>::always(NOT_TURNED_OUT, |_, state| !state.is_turned_out),
            match self.stray {
                Stray::Machine => Property::<Self>::sometimes(
                    "a member restarts with entries that the replaced machine lacks",
                    |_, state| {
                        let [_, survivor, old, _] = state.processes;
                        let has_more =
                            survivor.disk.log.contains(&state.committed) && old.disk.log.len < state.committed.len;
                        survivor.role == Role::Vetting && old.takes_part() && old.disk.log.has_vacated(0) && has_more
                    },
                ),
                _ => Property::<Self>::sometimes("a copy's log has given way", |_, state| {
                    state.processes.iter().any(|it| it.is_a_copys() && matches!(it.role, Role::Recovering(Some(_))))
                }),
            },
        ]
    }
}

#[test]
fn holds_beside_a_replaced_machine() {
    assert_holds(Vetting::new(None, Stray::Machine).checker().threads(4));
}

#[test]
fn holds_with_a_copys_disk() {
    assert_holds(Vetting::new(None, Stray::Copy).checker().threads(4));
}

#[test]
fn holds_without_stamps_for_a_copy_of_a_later_term() {
    assert_holds(Vetting::new(None, Stray::CopyWithoutStamps).checker().threads(4));
}

#[test]
fn holds_with_any_stamps_and_term_beside_voters_that_run_on() {
    assert_holds(Vetting::new(None, Stray::CopyBesideVoters).checker().threads(4));
}

#[test]
fn a_member_that_takes_one_peers_word_gives_up_its_log_for_a_replaced_machines() {
    assert_breaks(Vetting::new(Some(Safeguard::BothVote), Stray::Machine), KEPT);
    assert_breaks(Vetting::new(Some(Safeguard::BothVote), Stray::Machine), NOT_KEPT_OUT);
}

#[test]
fn so_does_one_that_takes_the_word_of_two_with_other_tenures() {
    assert_breaks(Vetting::new(Some(Safeguard::TenuresAgree), Stray::Machine), KEPT);
}

#[test]
fn a_copys_log_that_is_shown_is_taken_for_the_best() {
    for safeguard in [Safeguard::StandIn, Safeguard::Strangers] {
        assert_breaks(Vetting::new(Some(safeguard), Stray::CopyWithoutStamps), NOT_LOST);
    }
}

#[test]
fn so_is_one_that_a_running_peer_could_have_disputed() {
    assert_breaks(Vetting::new(Some(Safeguard::Dispute), Stray::Copy), NOT_TURNED_OUT);
}

#[test]
fn so_is_one_whose_vacancy_is_believed() {
    for safeguard in [Safeguard::VacancyInVetting, Safeguard::VacancyInRecovery] {
        assert_breaks(Vetting::new(Some(safeguard), Stray::Copy), NOT_LOST);
    }
}

#[test]
fn what_a_replaced_leader_could_not_commit_keeps_a_sound_member_out() {
    assert_breaks(Vetting::new(Some(Safeguard::OnlyApplied), Stray::Machine), NOT_KEPT_OUT);
}

/// The member and the replaced machine are then just as they were before the replacement, so no rule could tell.
#[test]
fn an_older_disk_beside_a_replaced_machine_is_a_second_loss() {
    assert_breaks(Vetting::new(Some(Safeguard::OneOlderDisk), Stray::Machine), NOT_LOST);
}

//! One seat of the coordinator, for which two machines run at once. A call to its address may reach either, at any time.
//!
//! `restarting` and `vacating` take it on trust that a seat has one process at a time, which has recovered since the last one
//! decided anything. This shows it, for `consensus::tenure`. Two processes that *work together* stand for a commit, an election
//! and a fresh read alike. That seat or another may be vacated and given back, in one step each. Nobody gives way to a machine
//! that still runs. No clock plays a part.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const SUCCEEDS: &str = "no machine works with a peer while it lacks what the other machine has decided";
const GOES_ON: &str = "once either machine is turned off, all three members come to work together";
const SURVIVORS_GO_ON: &str = "beside a vacant seat, the other two come to work together without it";
const ONE_LINK_WILL_DO: &str = "a member that has only been cut off gets its vote back if it reaches either peer";
const DEAD_OUST_NOBODY: &str = "a late fence parts no three members that work together";

/// The processes are the members in seats 0 and 1, and these two for seat 2.
const MACHINES: [usize; 2] = [2, 3];
const PROCESSES: [usize; 4] = [0, 1, 2, 3];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Ballot::tenures`: they are on a member's disk before it vouches for anything.
    Saved,
    /// `Context::claim`: a claim is on its member's disk before anybody hears of it.
    ClaimsAreSaved,
    /// `Tenures::merge`: where neither list follows from the other, the seats on which they differ go to nobody.
    ForksAreVoid,
    /// `Links::admit`: a list counts in an envelope as in a fence, also for its sender's own seat.
    OwnWordCounts,
    /// `Holders::grant`: a fence tells nothing unless its list follows from the member's.
    LateFencesTellNothing,
    /// `Tenures::is_suspect`: a claim is not taken for later than one of the other build, if its list has other news too.
    OldClaimsAreSuspect,
    /// `Tenure::is_marked`: this build's claims are known by a mark, and not only by their numbers.
    Marks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    /// Release 0.9 saves no claim.
    Upgrade,
    /// Nor does it read those that were saved.
    GoingBack,
}

#[derive(Debug)]
struct Succession {
    without: Option<Safeguard>,
    /// The seat that may be vacated.
    absent: usize,
    /// The processes whose disks take claims, but fail whenever they answer a peer. They may forget what they have granted.
    failing: &'static [usize],
    /// Member 0 may make its first claim with a fast clock, and forget it as it changes builds.
    change: Option<Change>,
    max_restarts: u8,
    max_claims: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Tenure {
    number: u8,
    /// Zero for a founder, and otherwise for nobody.
    nonce: u8,
    /// This build has claimed it.
    is_marked: bool,
}

type Tenures = [Tenure; 3];

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Fence {
    from: usize,
    told: Tenures,
}

/// How far a log has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Seating {
    #[default]
    Full,
    Vacant,
    GivenBack,
}

/// Recovery fences each of two peers, and then surveys each.
const CALLS: u8 = 4;
/// As in `Holders::claim`. It is a margin: no history of up to five claims needs it.
const STRIDE: u8 = 16;
const FAST_CLOCK: u8 = 6 * STRIDE;
const USUAL_FORKS: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    own: Option<Tenure>,
    known: Tenures,
    disk: Tenures,
    seating: Seating,
    calls_made: u8,
    /// Whether the recovery that is under way leaves out the absent seat.
    has_one_peer: bool,
    /// For each peer of a machine, whether the other machine has worked with it since this one surveyed it.
    has_missed: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct State {
    processes: [Process; 4],
    /// That of the last process that died while it recovered.
    late_fence: Option<Fence>,
    restarts: u8,
    claims: u8,
    is_old_claim_to_come: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The next step of a recovery, while seat 2's address leads to this machine.
    Recover {
        process: usize,
        machine: usize,
        has_one_peer: bool,
    },
    Greet {
        from: usize,
        to: usize,
    },
    Work(usize, usize),
    /// The two others vacate the absent seat, or give it back.
    Reseat {
        machine: usize,
    },
    Restart(usize),
    LateFence(usize),
}

fn seat_of(process: usize) -> usize {
    process.min(2)
}

fn peers_of(process: usize, machine: usize) -> [usize; 2] {
    if MACHINES.contains(&process) { [0, 1] } else { [1 - process, machine] }
}

fn follows(later: Tenures, earlier: Tenures) -> bool {
    THREE.iter().all(|&seat| later[seat] == earlier[seat] || later[seat].number > earlier[seat].number)
}

fn is_suspect(later: Tenures, earlier: Tenures, has_marks: bool) -> bool {
    let is_by_the_clock = |it: Tenure| it.number % STRIDE > if it.nonce == 0 { USUAL_FORKS } else { 0 };
    let may_be_forgotten = |(it, earlier): (Tenure, Tenure)| {
        let is_of_another_build = match (it.nonce, earlier.nonce) {
            (_, 0) => false,
            (0, _) => it.number - earlier.number > USUAL_FORKS,
            _ => it.is_marked != earlier.is_marked,
        };
        earlier.number > 0 && (is_by_the_clock(it) != is_by_the_clock(earlier) || has_marks && is_of_another_build)
    };
    let news = || later.into_iter().zip(earlier).filter(|(it, earlier)| it != earlier);
    news().count() > 1 && news().any(may_be_forgotten)
}

impl Process {
    fn give_up(&mut self) {
        (self.own, self.calls_made, self.has_one_peer) = (None, 0, false);
    }
}

impl State {
    /// Whether `whom` takes part, under the tenure that `process` has for the latest.
    fn counts(&self, process: usize, whom: usize) -> bool {
        let Process { own, calls_made, .. } = self.processes[whom];
        calls_made == CALLS && own == Some(self.processes[process].known[seat_of(whom)])
    }

    fn hear_each_other(&self, one: usize, other: usize) -> bool {
        self.counts(one, other) && self.counts(other, one) && self.processes[one].known == self.processes[other].known
    }

    /// By the best of these processes' logs.
    fn seating(&self, processes: &[usize]) -> Seating {
        processes.iter().map(|&it| self.processes[it].seating).max().unwrap_or_default()
    }

    /// Two processes come to have the same log.
    fn decide(&mut self, pair: [usize; 2], seating: Seating) {
        for [process, peer] in [pair, [pair[1], pair[0]]] {
            let it = &mut self.processes[process];
            (it.disk, it.seating) = (it.known, seating);
            if let Some(place) = MACHINES.iter().position(|&machine| machine == process) {
                self.processes[MACHINES[1 - place]].has_missed[peer] = true;
            }
        }
    }
}

impl Succession {
    /// `RESTARTS` and `CLAIMS` set wider bounds.
    fn new(without: Option<Safeguard>, absent: usize) -> Self {
        let bound = |name, least| std::env::var(name).map_or(least, |it| it.parse().expect("a bound is a number"));
        Self {
            without,
            absent,
            failing: &PROCESSES,
            change: None,
            max_restarts: bound("RESTARTS", 2),
            max_claims: bound("CLAIMS", 3),
        }
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// The process for the absent seat, and the other two.
    fn sides(&self, machine: usize) -> (usize, [usize; 2]) {
        let absent = [0, 1, machine][self.absent];
        (absent, peers_of(absent, machine))
    }

    /// That will do for a gateway. To decide anything, they must also hear each other.
    fn work_together(&self, state: &State, one: usize, other: usize) -> bool {
        let votes = |it| seat_of(it) != self.absent || state.seating(&[one, other]) != Seating::Vacant;
        state.counts(one, other) && state.counts(other, one) && votes(one) && votes(other)
    }

    fn is_whole_with(&self, state: &State, machine: usize) -> bool {
        [(0, 1), (0, machine), (1, machine)].iter().all(|&(one, other)| self.work_together(state, one, other))
    }

    fn learn(&self, state: &mut State, process: usize, told: Tenures) {
        let it = &mut state.processes[process];
        let is_later = follows(told, it.known)
            && !(is_suspect(told, it.known, self.has(Safeguard::Marks)) && self.has(Safeguard::OldClaimsAreSuspect));
        let is_void = !is_later && !follows(it.known, told) && self.has(Safeguard::ForksAreVoid);
        it.known = THREE.map(|seat| {
            let (told, known) = (told[seat], it.known[seat]);
            let later = if told.number > known.number { told } else { known };
            if is_void && told != known { Tenure { number: later.number + 1, ..Tenure::default() } } else { later }
        });
        if it.own != Some(it.known[seat_of(process)]) {
            it.give_up();
        }
    }

    fn fence(&self, state: &mut State, process: usize, told: Tenures) {
        if follows(told, state.processes[process].known) || !self.has(Safeguard::LateFencesTellNothing) {
            self.learn(state, process, told);
        }
        self.answer(state, process);
    }

    /// The list that a peer is told, or has been granted.
    fn answer(&self, state: &mut State, process: usize) -> Tenures {
        let it = &mut state.processes[process];
        if !self.failing.contains(&process) {
            it.disk = it.known;
        }
        it.known
    }

    fn recover(&self, state: &mut State, process: usize, machine: usize, has_one_peer: bool) -> Option<()> {
        let Process { own, calls_made, .. } = state.processes[process];
        let (me, mut both) = (seat_of(process), peers_of(process, machine));
        require(calls_made < CALLS && !(has_one_peer && me == self.absent))?;
        if has_one_peer && seat_of(both[0]) == self.absent {
            both.reverse();
        }
        let peers = &both[..if has_one_peer { 1 } else { 2 }];
        if own.is_none() {
            require(!has_one_peer || state.seating(&[process, peers[0]]) == Seating::Vacant)?;
            for &peer in peers {
                let report = self.answer(state, peer);
                self.learn(state, process, report);
            }
            state.claims += 1;
            let it = &mut state.processes[process];
            let is_forgotten = process == 0 && std::mem::take(&mut state.is_old_claim_to_come);
            // A claim of 0.9 may have any number, so here it has one that this build might have chosen.
            let number = if is_forgotten { FAST_CLOCK } else { (it.known[me].number + 1).next_multiple_of(STRIDE) };
            let is_old =
                process == 0 && self.change == Some(if is_forgotten { Change::Upgrade } else { Change::GoingBack });
            it.known[me] = Tenure { number, nonce: state.claims, is_marked: !is_old };
            if !is_forgotten && self.has(Safeguard::ClaimsAreSaved) {
                it.disk = it.known;
            }
            (it.own, it.has_one_peer) = (Some(it.known[me]), has_one_peer);
            return Some(());
        }
        let it = &mut state.processes[process];
        // A recovery that turns from two peers to one, or back, makes both rounds anew with the claim that it has.
        if std::mem::replace(&mut it.has_one_peer, has_one_peer) != has_one_peer {
            it.calls_made = 0;
            return Some(());
        }
        it.calls_made += 2 / peers.len() as u8;
        let turn = usize::from(calls_made % 2);
        if calls_made < 2 {
            self.fence(state, peers[turn], state.processes[process].known);
        } else {
            self.survey(state, process, peers[turn], turn);
        }
        Some(())
    }

    fn survey(&self, state: &mut State, process: usize, peer: usize, turn: usize) {
        let (report, seating) = (self.answer(state, peer), state.seating(&[process, peer]));
        self.learn(state, process, report);
        let it = &mut state.processes[process];
        if Some(report[seat_of(process)]) != it.own || it.has_one_peer && seating != Seating::Vacant {
            it.calls_made = 0;
        } else {
            (it.seating, it.has_missed[turn]) = (seating, false);
            // Either survivor has all that was committed with the vacant seat.
            if it.has_one_peer {
                it.has_missed = [false; 2];
            }
            if it.calls_made == CALLS {
                it.disk = it.known;
            }
        }
    }

    fn greet(&self, state: &mut State, from: usize, to: usize) {
        if [from, to].iter().all(|&it| state.processes[it].calls_made == CALLS) {
            let mut told = state.processes[from].known;
            if !self.has(Safeguard::OwnWordCounts) {
                told[seat_of(from)] = state.processes[to].known[seat_of(from)];
            }
            self.learn(state, to, told);
        }
    }

    fn reseat(&self, state: &mut State, machine: usize) -> Option<()> {
        let (absent, survivors) = self.sides(machine);
        require(state.hear_each_other(survivors[0], survivors[1]))?;
        let next = match state.seating(&survivors) {
            Seating::Full => Seating::Vacant,
            _ => require(survivors.iter().any(|&it| state.hear_each_other(it, absent))).map(|()| Seating::GivenBack)?,
        };
        state.decide(survivors, next);
        Some(())
    }

    /// Whether the ends of each link come to work together, if there are no other links and no more faults.
    fn settles(&self, mut state: State, machine: usize, links: &[[usize; 2]]) -> bool {
        let reaches = |one, other| links.contains(&[one, other]) || links.contains(&[other, one]);
        (0..8 * CALLS).any(|round| {
            for process in [0, 1, machine] {
                let peers = peers_of(process, machine);
                // At first they keep in step, so that their claims cross. Random pauses end that.
                for _ in 0..if round < CALLS { 1 } else { 1 + CALLS } {
                    self.recover(&mut state, process, machine, !peers.iter().all(|&peer| reaches(process, peer)));
                }
                let reached = peers.into_iter().filter(|&peer| reaches(process, peer));
                reached.for_each(|peer| self.greet(&mut state, process, peer));
            }
            let all_hear = links.iter().all(|&[one, other]| state.hear_each_other(one, other));
            if all_hear && links.len() > 1 && state.seating(&PROCESSES) != Seating::Full {
                self.reseat(&mut state, machine);
            }
            all_hear && links.iter().all(|&[one, other]| self.work_together(&state, one, other))
        })
    }
}

impl Model for Succession {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founder = Process { own: Some(Tenure::default()), calls_made: CALLS, ..Process::default() };
        let processes = [founder, founder, founder, Process::default()];
        vec![State { processes, late_fence: None, restarts: 0, claims: 0, is_old_claim_to_come: self.change.is_some() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for process in PROCESSES {
            steps.extend([Restart(process), LateFence(process)]);
            for machine in MACHINES.into_iter().filter(|&it| it == process || !MACHINES.contains(&process)) {
                steps.extend([false, true].map(|has_one_peer| Recover { process, machine, has_one_peer }));
            }
            let peers = PROCESSES.into_iter().filter(|&to| seat_of(to) != seat_of(process));
            steps.extend(peers.map(|to| Greet { from: process, to }));
        }
        steps.extend(MACHINES.into_iter().flat_map(|machine| [Work(0, machine), Work(1, machine), Reseat { machine }]));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Recover { process, machine, has_one_peer } => {
                require(!has_one_peer || last.seating(&PROCESSES) != Seating::Full)?;
                self.recover(&mut state, process, machine, has_one_peer)?;
            }
            Step::Greet { from, to } => self.greet(&mut state, from, to),
            Step::Work(one, other) => {
                require(self.work_together(last, one, other) && last.hear_each_other(one, other))?;
                state.decide([one, other], last.seating(&[one, other]));
            }
            Step::Reseat { machine } => self.reseat(&mut state, machine)?,
            Step::Restart(process) => {
                let it = &mut state.processes[process];
                if it.own.is_some() && it.calls_made < 2 {
                    state.late_fence = Some(Fence { from: seat_of(process), told: it.known });
                }
                it.give_up();
                it.known = if self.has(Safeguard::Saved) { it.disk } else { Tenures::default() };
                state.restarts += 1;
            }
            Step::LateFence(process) => {
                self.fence(&mut state, process, last.late_fence.filter(|fence| fence.from != seat_of(process))?.told)
            }
        }
        (state != *last && state.restarts <= self.max_restarts && state.claims <= self.max_claims).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SUCCEEDS, |model, state| {
                let works = |machine| [0, 1].iter().any(|&peer| model.work_together(state, machine, peer));
                MACHINES.into_iter().all(|it| !works(it) || state.processes[it].has_missed == [false; 2])
            }),
            Property::<Self>::always(GOES_ON, |model, &state| {
                MACHINES.iter().all(|&it| model.settles(state, it, &[[0, 1], [0, it], [1, it]]))
            }),
            Property::<Self>::always(SURVIVORS_GO_ON, |model, &state| {
                state.seating(&PROCESSES) != Seating::Vacant
                    || MACHINES.iter().all(|&it| model.settles(state, it, &[model.sides(it).1]))
            }),
            Property::<Self>::always(ONE_LINK_WILL_DO, |model, &state| {
                MACHINES.iter().all(|&machine| {
                    let (absent, survivors) = model.sides(machine);
                    state.seating(&PROCESSES) != Seating::Vacant
                        || !state.hear_each_other(survivors[0], survivors[1])
                        || !survivors.iter().all(|&it| state.counts(it, absent))
                        || survivors.iter().all(|&it| model.settles(state, machine, &[survivors, [it, absent]]))
                })
            }),
            Property::<Self>::always(DEAD_OUST_NOBODY, |model, state| {
                let mut afterwards =
                    PROCESSES.into_iter().filter_map(|it| model.next_state(state, Step::LateFence(it)));
                let whole = MACHINES.into_iter().find(|&machine| model.is_whole_with(state, machine));
                // One that died after the living had recovered is a successor, however briefly it ran.
                let is_late = state.late_fence.is_some_and(|fence| {
                    THREE.iter().all(|&seat| fence.told[seat].number <= state.processes[0].known[seat].number)
                });
                whole.filter(|_| is_late).is_none_or(|machine| afterwards.all(|it| model.is_whole_with(&it, machine)))
            }),
            Property::<Self>::sometimes("the old machine has got its seat back after a vacancy", |model, state| {
                let Process { calls_made, seating, .. } = state.processes[3];
                calls_made == CALLS && seating == Seating::Vacant && model.is_whole_with(state, 2)
            }),
        ]
    }
}

#[test]
fn holds_though_every_grant_may_be_forgotten() {
    for absent in [1, 2] {
        assert_holds(Succession::new(None, absent).checker().threads(4));
    }
}

#[test]
fn holds_where_grants_are_saved() {
    assert_holds(Succession { failing: &[], ..Succession::new(None, 1) }.checker().threads(4));
}

/// Member 0 restarts twice beside a vacant seat, and the old machine remembers its first claim.
/// The search needs a fourth claim and minutes to find this history.
fn assert_two_restarts_hide_no_fork(without: Option<Safeguard>, change: Option<Change>) {
    use Step::*;
    let model = Succession { change, max_restarts: 2, max_claims: 4, ..Succession::new(without, 1) };
    let recover = |process, machine, has_one_peer, calls| vec![Recover { process, machine, has_one_peer }; calls];
    let history = [
        vec![Reseat { machine: 2 }],
        recover(3, 3, true, 3),
        vec![Greet { from: 0, to: 1 }, Restart(0)],
        recover(0, 2, true, 1),
        vec![Greet { from: 1, to: 2 }],
        recover(2, 2, true, 3),
        vec![Restart(0)],
        recover(0, 3, true, 2),
        recover(0, 2, false, 4),
        recover(0, 3, false, 1),
        vec![Reseat { machine: 3 }, Work(1, 3), Greet { from: 2, to: 1 }],
    ];
    let mut state = model.init_states()[0];
    for step in history.concat() {
        // A fork that is noticed rules the last steps out.
        state = model.next_state(&state, step).unwrap_or(state);
        assert!((model.property(SUCCEEDS).condition)(&model, &state), "a fork is hidden after {step:?}");
    }
    assert_eq!((state.restarts, state.claims), (2, 4));
}

#[test]
fn two_restarts_beside_a_vacant_seat_hide_no_fork() {
    for change in [None, Some(Change::Upgrade), Some(Change::GoingBack)] {
        assert_two_restarts_hide_no_fork(None, change);
    }
}

#[test]
#[should_panic(expected = "a fork is hidden")]
fn a_claim_that_its_own_member_forgets_hides_a_fork() {
    assert_two_restarts_hide_no_fork(Some(Safeguard::ClaimsAreSaved), None);
}

#[test]
#[should_panic(expected = "a fork is hidden")]
fn so_does_one_that_it_forgot_before_it_was_upgraded() {
    assert_two_restarts_hide_no_fork(Some(Safeguard::OldClaimsAreSuspect), Some(Change::Upgrade));
}

#[test]
#[should_panic(expected = "a fork is hidden")]
fn and_one_that_it_forgot_by_going_back() {
    assert_two_restarts_hide_no_fork(Some(Safeguard::OldClaimsAreSuspect), Some(Change::GoingBack));
}

#[test]
#[should_panic(expected = "a fork is hidden")]
fn the_number_of_such_a_claim_does_not_always_give_it_away() {
    assert_two_restarts_hide_no_fork(Some(Safeguard::Marks), Some(Change::Upgrade));
}

#[test]
fn holds_for_a_member_that_changes_builds_after_a_claim_by_a_fast_clock() {
    for change in [Change::Upgrade, Change::GoingBack].map(Some) {
        assert_holds(Succession { change, ..Succession::new(None, 1) }.checker().threads(4));
    }
}

#[test]
fn members_that_restart_forget_the_successor_and_go_back_to_the_old_machine() {
    assert_breaks(Succession::new(Some(Safeguard::Saved), 1), SUCCEEDS);
}

#[test]
fn a_claim_that_the_peers_had_forgotten_comes_back() {
    assert_breaks(Succession::new(Some(Safeguard::ForksAreVoid), 1), SUCCEEDS);
}

#[test]
fn a_member_that_has_missed_the_claim_of_the_one_peer_in_reach_stays_out() {
    assert_breaks(Succession::new(Some(Safeguard::OwnWordCounts), 1), ONE_LINK_WILL_DO);
}

#[test]
fn a_dead_process_ousts_a_living_one() {
    assert_breaks(Succession::new(Some(Safeguard::LateFencesTellNothing), 1), DEAD_OUST_NOBODY);
}

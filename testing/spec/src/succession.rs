//! One seat of the coordinator, for which two machines run at once. A call to its address may reach either, at any time.
//!
//! `restarting` and `vacating` take it on trust that a seat has one process at a time, which has recovered since the last one
//! decided anything. This shows it, for `consensus::tenure`. Two processes that *work together* stand for a commit, an election
//! and a fresh read alike. Every seat votes here, and nobody gives way to a machine that still runs.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const SUCCEEDS: &str = "no machine works with a peer unless it has surveyed both since the other machine did";
const GOES_ON: &str = "once either machine is turned off, all three members come to work together";
const DEAD_OUST_NOBODY: &str = "a late fence parts no three members that work together";

const MAX_RESTARTS: u8 = 2;
const MAX_CLAIMS: u8 = 3;

/// The processes are the members in seats 0 and 1, and these two for seat 2.
const MACHINES: [usize; 2] = [2, 3];
const PROCESSES: [usize; 4] = [0, 1, 2, 3];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Ballot::tenures`: they are on a member's disk before it vouches for anything.
    Saved,
    /// `Holders::learn`: a peer's word for its own tenure counts only in a fence, which its surveys follow.
    OwnWordOnlyInAClaim,
    /// `Holders::doubt`: a process recovers again if a peer has done so without hearing of its tenure.
    ForgottenRecovers,
    /// `Holders::remember`: of two claims with one number, the first stays.
    FirstClaimStays,
    /// `Holders::doubt`: a process that hears of a successor recovers again.
    OustedRecovers,
}

#[derive(Debug)]
struct Succession {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Tenure {
    number: u8,
    nonce: u8,
}

type Tenures = [Tenure; 3];

/// What a fence, a report or an envelope says.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Word {
    from: usize,
    told: Tenures,
    is_claim: bool,
}

/// Recovery fences each of two peers, and then surveys each.
const CALLS: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    own: Option<Tenure>,
    known: Tenures,
    disk: Tenures,
    calls_made: u8,
    /// For each peer of a machine, whether the other machine has worked with it since this one surveyed it.
    has_missed: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct State {
    processes: [Process; 4],
    /// That of the last process that died while it recovered.
    late_fence: Option<Word>,
    restarts: u8,
    claims: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The next step of a recovery, while seat 2's address leads to this machine.
    Recover {
        process: usize,
        machine: usize,
    },
    Greet {
        from: usize,
        to: usize,
    },
    Work {
        machine: usize,
        peer: usize,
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

impl State {
    fn word_of(&self, process: usize) -> Word {
        Word { from: seat_of(process), told: self.processes[process].known, is_claim: false }
    }

    fn work_together(&self, one: usize, other: usize) -> bool {
        let knows = |it: usize, whom: usize| Some(self.processes[it].known[seat_of(whom)]) == self.processes[whom].own;
        [one, other].iter().all(|&it| self.processes[it].calls_made == CALLS) && knows(one, other) && knows(other, one)
    }

    fn is_whole_with(&self, machine: usize) -> bool {
        self.work_together(0, 1) && self.work_together(0, machine) && self.work_together(1, machine)
    }
}

impl Succession {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn learn(&self, state: &mut State, process: usize, Word { from, told, is_claim }: Word) {
        let (me, it) = (seat_of(process), &mut state.processes[process]);
        let is_news = THREE.map(|seat| match self.has(Safeguard::FirstClaimStays) {
            true => told[seat].number > it.known[seat].number,
            false => told[seat].number >= it.known[seat].number && told[seat] != it.known[seat],
        });
        if is_claim && !is_news[from] && told[from] != it.known[from] {
            return;
        }
        if let Some(own) = it.own.filter(|&own| told[me] != own)
            && (told[me].number >= own.number && self.has(Safeguard::OustedRecovers)
                || is_news[from] && self.has(Safeguard::ForgottenRecovers))
        {
            (it.own, it.calls_made) = (None, 0);
        }
        let is_believed = |seat| seat != from || is_claim || !self.has(Safeguard::OwnWordOnlyInAClaim);
        it.known = THREE.map(|seat| if is_news[seat] && is_believed(seat) { told[seat] } else { it.known[seat] });
    }

    fn recover(&self, state: &mut State, process: usize, machine: usize) {
        let Process { own, calls_made, .. } = state.processes[process];
        let (me, peers) = (seat_of(process), peers_of(process, machine));
        if own.is_none() {
            peers.iter().for_each(|&peer| self.learn(state, process, state.word_of(peer)));
            state.claims += 1;
            let it = &mut state.processes[process];
            it.known[me] = Tenure { number: it.known[me].number + 1, nonce: state.claims };
            it.own = Some(it.known[me]);
        } else if calls_made < CALLS {
            let turn = usize::from(calls_made % 2);
            state.processes[process].calls_made += 1;
            if calls_made < 2 {
                return self.learn(state, peers[turn], Word { is_claim: true, ..state.word_of(process) });
            }
            let report = state.word_of(peers[turn]);
            self.learn(state, process, report);
            let it = &mut state.processes[process];
            it.has_missed[turn] = false;
            if Some(report.told[me]) != own {
                it.calls_made = 0;
            } else if it.calls_made == CALLS {
                it.disk = it.known;
            }
        }
    }

    fn greet(&self, state: &mut State, from: usize, to: usize) {
        if [from, to].iter().all(|&it| state.processes[it].calls_made == CALLS) {
            let (word, Process { own, known, .. }) = (state.word_of(from), state.processes[to]);
            self.learn(state, to, word);
            // An envelope that is meant for another tenure can only cast doubt.
            if Some(word.told[seat_of(to)]) != own {
                state.processes[to].known = known;
            }
        }
    }

    fn settles_with(&self, mut state: State, machine: usize) -> bool {
        (0..8 * CALLS).any(|_| {
            for process in [0, 1, machine] {
                self.recover(&mut state, process, machine);
                peers_of(process, machine).iter().for_each(|&peer| self.greet(&mut state, process, peer));
            }
            state.is_whole_with(machine)
        })
    }
}

impl Model for Succession {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founder = Process { own: Some(Tenure::default()), calls_made: CALLS, ..Process::default() };
        let processes = [founder, founder, founder, Process::default()];
        vec![State { processes, late_fence: None, restarts: 0, claims: 0 }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for process in PROCESSES {
            steps.extend([Restart(process), LateFence(process)]);
            steps.extend(MACHINES.map(|machine| Recover { process, machine }));
            let peers = PROCESSES.into_iter().filter(|&to| seat_of(to) != seat_of(process));
            steps.extend(peers.map(|to| Greet { from: process, to }));
        }
        steps.extend(MACHINES.into_iter().flat_map(|machine| [0, 1].map(|peer| Work { machine, peer })));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Recover { process, machine } => self.recover(&mut state, process, machine),
            Step::Greet { from, to } => self.greet(&mut state, from, to),
            Step::Work { machine, peer } => {
                require(last.work_together(machine, peer))?;
                let other = MACHINES.into_iter().find(|&other| other != machine)?;
                state.processes[other].has_missed[peer] = true;
                state.processes[peer].disk = last.processes[peer].known;
            }
            Step::Restart(process) => {
                let Process { own, disk, calls_made, has_missed, .. } = last.processes[process];
                if own.is_some() && calls_made < 2 {
                    state.late_fence = Some(Word { is_claim: true, ..last.word_of(process) });
                }
                let known = if self.has(Safeguard::Saved) { disk } else { Tenures::default() };
                state.processes[process] = Process { own: None, known, disk, calls_made: 0, has_missed };
                state.restarts += 1;
            }
            Step::LateFence(process) => {
                self.learn(&mut state, process, last.late_fence.filter(|fence| fence.from != seat_of(process))?)
            }
        }
        (state != *last && state.restarts <= MAX_RESTARTS && state.claims <= MAX_CLAIMS).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SUCCEEDS, |_, state| {
                let works = |machine| state.work_together(machine, 0) || state.work_together(machine, 1);
                MACHINES.into_iter().all(|it| !works(it) || state.processes[it].has_missed == [false; 2])
            }),
            Property::<Self>::always(GOES_ON, |model, &state| MACHINES.iter().all(|&it| model.settles_with(state, it))),
            Property::<Self>::always(DEAD_OUST_NOBODY, |model, state| {
                let mut afterwards =
                    PROCESSES.into_iter().filter_map(|it| model.next_state(state, Step::LateFence(it)));
                let whole = MACHINES.into_iter().find(|&machine| state.is_whole_with(machine));
                // One that died after the living had recovered is a successor, however briefly it ran.
                let is_late = state.late_fence.is_some_and(|fence| {
                    THREE.iter().all(|&seat| fence.told[seat].number <= state.processes[0].known[seat].number)
                });
                whole.filter(|_| is_late).is_none_or(|machine| afterwards.all(|it| it.is_whole_with(machine)))
            }),
            Property::<Self>::sometimes("the old machine has got its seat back", |_, state| {
                state.processes[3].calls_made == CALLS && state.is_whole_with(2)
            }),
        ]
    }
}

#[test]
fn holds() {
    assert_holds(Succession { without: None }.checker().threads(2));
}

#[test]
fn members_that_restart_forget_the_successor_and_go_back_to_the_old_machine() {
    assert_breaks(Succession { without: Some(Safeguard::Saved) }, SUCCEEDS);
}

#[test]
fn a_claim_that_both_peers_had_forgotten_comes_back() {
    assert_breaks(Succession { without: Some(Safeguard::OwnWordOnlyInAClaim) }, SUCCEEDS);
}

#[test]
fn a_machine_that_both_peers_have_forgotten_stays_out_for_good() {
    assert_breaks(Succession { without: Some(Safeguard::ForgottenRecovers) }, GOES_ON);
}

#[test]
fn a_dead_process_shuts_out_a_living_one() {
    assert_breaks(Succession { without: Some(Safeguard::FirstClaimStays) }, DEAD_OUST_NOBODY);
}

#[test]
fn a_machine_whose_successor_has_died_stays_out_for_good() {
    assert_breaks(Succession { without: Some(Safeguard::OustedRecovers) }, GOES_ON);
}

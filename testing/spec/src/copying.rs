//! A cluster's disks are copied, and both clusters run. May a process of the one ever work with a process of the other?
//!
//! Nothing on a disk can tell them apart, so the model has no disks, and it covers a member that has read no roster, a copy
//! of a running cluster, and any order of starting. It has two processes, of any roles. The address on record of either may lead to
//! the other, and each decides by what it has found at its seeds.
//!
//! The seeds of one seat at a time are *muddled*: they may lead to either cluster's member, as when an address is reused or a name
//! server is late. With two such seats the clusters would have a majority in common, and so be one.

use crate::{THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const APART: &str = "no process works with one of the other cluster";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Seeds::shares_with` wants the same member in two seats.
    Majority,
    /// A member is known by its `Token`, and not by its name or its address, which its copy may have too.
    Tokens,
    /// `Seeds::accept` remembers only the members that a process has worked with, and not all that it has found.
    RememberOnlyProven,
    /// A silent seed counts only where the two lists are spelt alike but for one seat, as they are after a member has moved.
    SilenceOnlyAfterAMove,
}

#[derive(Debug)]
struct Copying {
    without: Option<Safeguard>,
    /// Whether the second process is of the original too, like the first.
    is_one_cluster: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct State {
    /// In how many seats, from the first on, the two processes' seeds are spelt alike.
    alike: usize,
    muddled: usize,
    processes: [[Seat; 3]; 2],
}

/// What a process knows of one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Seat {
    found: Finding,
    /// Whether it remembers the member of the original, and that of the copy.
    known: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Finding {
    #[default]
    Unknown,
    Nobody,
    MemberOf(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// A process connects to a seed. Any member may be down or cut off at any time.
    Look(usize, usize, Finding),
    /// It works with the member that it has found, and remembers that one's token.
    Remember(usize, usize),
    /// The mistake is put right, and another is made.
    Muddle(usize),
}

impl Copying {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn cluster_of(&self, process: usize) -> usize {
        if self.is_one_cluster { 0 } else { process }
    }

    fn work_together(&self, &State { alike, processes: [one, other], .. }: &State) -> bool {
        let has_met = |seat: Seat, cluster| seat.known[cluster] || seat.found == Finding::MemberOf(cluster);
        let have_met = |seat: usize, ours, theirs| has_met(one[seat], ours) && has_met(other[seat], theirs);
        let is_shared = |seat: usize| {
            let passes_for_one = !self.has(Safeguard::Tokens) && seat < alike && have_met(seat, 0, 1);
            have_met(seat, 0, 0) || have_met(seat, 1, 1) || passes_for_one
        };
        let is_silent = |seat: usize| {
            let counts = alike == 2 || !self.has(Safeguard::SilenceOnlyAfterAMove);
            counts && seat < alike && [one[seat].found, other[seat].found] == [Finding::Nobody; 2]
        };
        let needed = if self.has(Safeguard::Majority) { 2 } else { 1 };
        let seats = THREE.into_iter().filter(|&seat| is_shared(seat) || is_silent(seat));
        THREE.into_iter().any(is_shared) && seats.count() >= needed
    }
}

impl Model for Copying {
    type State = State;
    type Action = Step;

    /// A copy has addresses of its own, perhaps but for one, or else the very same names on another network.
    fn init_states(&self) -> Vec<State> {
        let spellings: &[usize] = if self.is_one_cluster { &[2] } else { &[1, 3] };
        spellings.iter().map(|&alike| State { alike, muddled: 0, processes: Default::default() }).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for (process, seat) in [0, 1].into_iter().flat_map(|process| THREE.map(|seat| (process, seat))) {
            let findings = [Finding::Nobody, Finding::MemberOf(0), Finding::MemberOf(1)];
            steps.extend(findings.map(|finding| Step::Look(process, seat, finding)));
            steps.push(Step::Remember(process, seat));
        }
        steps.push(Step::Muddle(1));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let is_astray = |process, finding| finding == Finding::MemberOf(1 - self.cluster_of(process));
        match step {
            Step::Look(process, seat, finding) => {
                require(!is_astray(process, finding) || seat == last.muddled && !self.is_one_cluster)?;
                state.processes[process][seat].found = finding;
            }
            Step::Remember(process, seat) => {
                let Seat { found: Finding::MemberOf(cluster), known } = &mut state.processes[process][seat] else {
                    return None;
                };
                // That a member of the other cluster is not worked with is the promise itself, for that pair.
                require(!self.has(Safeguard::RememberOnlyProven) || *cluster == self.cluster_of(process))?;
                known[*cluster] = true;
            }
            Step::Muddle(seat) => {
                // A link to a member that was turned down tries again and again.
                require((0..2).all(|process| !is_astray(process, last.processes[process][last.muddled].found)))?;
                state.muddled = seat;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if !self.is_one_cluster {
            return vec![Property::<Self>::always(APART, |model, state| !model.work_together(state))];
        }
        vec![
            Property::<Self>::always("two that find the same two members work together", |model, state| {
                let is_found = |&seat: &usize| state.processes.iter().all(|it| it[seat].found == Finding::MemberOf(0));
                THREE.into_iter().filter(is_found).count() < 2 || model.work_together(state)
            }),
            Property::<Self>::sometimes("they do with one seed out of date and one member down", |model, state| {
                let [one, _] = state.processes;
                one[1..] == [Seat { found: Finding::Nobody, known: [false; 2] }; 2] && model.work_together(state)
            }),
            Property::<Self>::sometimes("they go on when all the members are down", |model, state| {
                state.processes.as_flattened().iter().all(|it| it.found == Finding::Nobody)
                    && model.work_together(state)
            }),
        ]
    }
}

fn copy_without(safeguard: Safeguard) -> Copying {
    Copying { without: Some(safeguard), is_one_cluster: false }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Copying { without: None, is_one_cluster: false }.checker());
}

#[test]
fn a_cluster_does_not_take_itself_for_its_copy() {
    assert_holds(Copying { without: None, is_one_cluster: true }.checker());
}

#[test]
fn one_reused_address_joins_two_clusters() {
    assert_breaks(copy_without(Safeguard::Majority), APART);
}

#[test]
fn a_copy_with_the_same_names_passes_for_the_original() {
    assert_breaks(copy_without(Safeguard::Tokens), APART);
}

#[test]
fn two_mistakes_at_different_times_add_up() {
    assert_breaks(copy_without(Safeguard::RememberOnlyProven), APART);
}

#[test]
fn a_member_that_is_down_in_both_clusters_makes_up_the_majority() {
    assert_breaks(copy_without(Safeguard::SilenceOnlyAfterAMove), APART);
}

//! A keyed write that takes several tries, whose source is cut off from its follower at any step. Its client then retries there.
//!
//! Each try claims a key of its own as it is sealed. Its writes are in two partitions, which alone know what came of them.
//! If no try is left, a failure that would have called for another is the final answer.

use crate::{assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const NOT_TWICE: &str = "a successor does not apply what its source has";
const NOT_LOST: &str = "a successor applies what its source had not decided";
const FINAL: &str = "a successor does not apply what its source has finally refused";

const TRIES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Gateway::key_page`.
    FruitlessTriesStayBehind,
    /// `Gateway::fruitless_tries` adds up the partitions' shares.
    AllWritesMustHaveFailed,
    /// `Keys::find_inherited_try`.
    SuccessorLooksForEveryTry,
    /// `Try::attempt` tells the partitions which tries can follow.
    FinalTryIsNeverFruitless,
}

#[derive(Debug)]
struct Inheriting {
    without: Option<Safeguard>,
}

/// For each try that has been sealed, whether each partition has applied its write. The follower has all of them.
type State = Vec<[bool; 2]>;

impl Inheriting {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn successor_refuses(&self, tries: &State) -> bool {
        let passes = |(applied, number): (&[bool; 2], usize)| match self.has(Safeguard::AllWritesMustHaveFailed) {
            _ if !self.has(Safeguard::FruitlessTriesStayBehind) => true,
            _ if number == TRIES && self.has(Safeguard::FinalTryIsNeverFruitless) => true,
            true => applied.contains(&true),
            false => !applied.contains(&false),
        };
        tries.iter().zip(1..).take(if self.has(Safeguard::SuccessorLooksForEveryTry) { TRIES } else { 2 }).any(passes)
    }
}

fn is_applied(tries: &State) -> bool {
    tries.as_flattened().contains(&true)
}

fn is_refused(tries: &State) -> bool {
    tries.len() == TRIES && !is_applied(tries)
}

fn is_decided(tries: &State) -> bool {
    is_applied(tries) || is_refused(tries)
}

impl Model for Inheriting {
    type State = State;
    type Action = [bool; 2];

    fn init_states(&self) -> Vec<State> {
        vec![Vec::new()]
    }

    fn actions(&self, _: &State, results: &mut Vec<[bool; 2]>) {
        results.extend([[false, false], [false, true], [true, false], [true, true]]);
    }

    fn next_state(&self, tries: &State, applied: [bool; 2]) -> Option<State> {
        require(!is_decided(tries))?;
        Some([&tries[..], &[applied]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_TWICE, |model, tries| !is_applied(tries) || model.successor_refuses(tries)),
            Property::<Self>::always(FINAL, |model, tries| !is_refused(tries) || model.successor_refuses(tries)),
            Property::<Self>::always(NOT_LOST, |model, tries| is_decided(tries) || !model.successor_refuses(tries)),
            Property::<Self>::sometimes("the last try applies it", |_, tries| {
                tries.len() == TRIES && is_applied(tries)
            }),
            Property::<Self>::sometimes("the last try refuses it", |_, tries| is_refused(tries)),
        ]
    }
}

#[test]
fn holds() {
    assert_holds(Inheriting { without: None }.checker());
}

#[test]
fn the_key_of_a_fruitless_try_keeps_its_write_from_being_applied() {
    assert_breaks(Inheriting { without: Some(Safeguard::FruitlessTriesStayBehind) }, NOT_LOST);
}

#[test]
fn a_final_try_that_is_taken_for_fruitless_lets_a_successor_apply_a_refused_write() {
    assert_breaks(Inheriting { without: Some(Safeguard::FinalTryIsNeverFruitless) }, FINAL);
}

#[test]
fn one_partition_cannot_tell_that_a_try_was_fruitless() {
    assert_breaks(Inheriting { without: Some(Safeguard::AllWritesMustHaveFailed) }, NOT_TWICE);
}

#[test]
fn a_successor_that_looks_only_for_the_second_try_applies_a_later_one_again() {
    assert_breaks(Inheriting { without: Some(Safeguard::SuccessorLooksForEveryTry) }, NOT_TWICE);
}

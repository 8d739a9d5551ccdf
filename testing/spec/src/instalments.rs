//! Two copies of a keyed bulk in instalments, while its stored script is replaced and its index is deleted and made anew.
//!
//! Either copy may stop for good at any step. Keys do not expire here, which [`keys`](crate::keys) sees to.

use crate::{assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const APPLIED_ONCE: &str = "no item is applied twice";
const TRUE_ANSWER: &str = "an answer calls just those items applied that are";
const ONE_INDEX: &str = "all items are applied in one index";

const ITEMS: usize = 4;
/// A set of items, as bits.
type Items = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `cut::cut` is given the sizes of the body's lines, and no script's.
    CutByTheRequest,
    /// `Run::refuse` keeps a refusal under the instalment's key.
    KeepRefusals,
    /// `Aims::aim` has items expect the very index that their name has reached.
    AimAtTheIndex,
    /// `Run::send_the_rest` lets one instalment at a time try a name that has reached no index.
    TryANameAlone,
}

#[derive(Debug)]
struct Instalments {
    without: Option<Safeguard>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// How often the index has been made anew.
    index: u8,
    has_longer_script: bool,
    /// By the instalments' keys. The last is that of the second one's rest.
    kept: [Option<Kept>; 4],
    /// The indexes that each item has been applied in.
    applied: [Vec<u8>; ITEMS],
    copies: [Option<Attempt>; 2],
}

/// What became of an instalment.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Kept {
    /// Of its last item there may have been no room.
    Applied {
        index: u8,
        has_rest: bool,
    },
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Attempt {
    /// The items under each key. The first instalment is for another index, and so is left out.
    cut: [Items; 4],
    /// Each instalment that is under way, with the index that it expects.
    sent: [Option<Option<u8>>; 4],
    decided: [bool; 4],
    reached: Option<u8>,
    called_applied: Items,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin(usize),
    Send {
        copy: usize,
        key: usize,
    },
    Seal {
        copy: usize,
        key: usize,
        lacks_room: bool,
    },
    /// Its gateway finds that the instalment can never fit.
    Refuse {
        copy: usize,
        key: usize,
    },
    ReplaceScript,
    RemakeIndex,
}

const REST: usize = 3;

impl Instalments {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

impl Attempt {
    fn is_due(&self, key: usize) -> bool {
        self.cut[key] != 0 && !self.decided[key]
    }

    fn learn(&mut self, key: usize, kept: Kept) {
        (self.sent[key], self.decided[key]) = (None, true);
        if let Kept::Applied { index, has_rest } = kept {
            let rest = if has_rest { 1 << self.cut[key].ilog2() } else { 0 };
            self.cut[REST] |= rest;
            self.called_applied |= self.cut[key] & !rest;
            self.reached.get_or_insert(index);
        }
    }
}

impl Model for Instalments {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::ReplaceScript, Step::RemakeIndex, Step::Begin(0), Step::Begin(1)]);
        for (copy, key) in (0..2).flat_map(|copy| (0..=REST).map(move |key| (copy, key))) {
            steps.extend([Step::Send { copy, key }, Step::Refuse { copy, key }]);
            steps.extend([false, true].map(|lacks_room| Step::Seal { copy, key, lacks_room }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::ReplaceScript => state.has_longer_script = true,
            Step::RemakeIndex => state.index = 1,
            Step::Begin(copy) => {
                require(last.copies[copy].is_none())?;
                let is_shifted = last.has_longer_script && !self.has(Safeguard::CutByTheRequest);
                let cut = if is_shifted { [0b0011, 0b0100, 0b1000, 0] } else { [0b0001, 0b0110, 0b1000, 0] };
                state.copies[copy] = Some(Attempt { cut, ..Attempt::default() });
            }
            Step::Send { copy, key } => {
                let copy = state.copies[copy].as_mut()?;
                // A rest goes before all that has not been sent.
                let next = [REST, 0, 1, 2].into_iter().find(|&key| copy.is_due(key) && copy.sent[key].is_none());
                let is_tried = copy.reached.is_none() && copy.sent.iter().any(Option::is_some);
                require(next == Some(key) && !(is_tried && self.has(Safeguard::TryANameAlone)))?;
                copy.sent[key] = Some(copy.reached.filter(|_| self.has(Safeguard::AimAtTheIndex)));
            }
            Step::Seal { copy, key, lacks_room } => {
                let copy = state.copies[copy].as_mut()?;
                let expected = copy.sent[key]?;
                require(!lacks_room || key == 1 && copy.cut[key].count_ones() > 1)?;
                let kept = match last.kept[key] {
                    Some(kept) => kept,
                    None if expected.is_some_and(|index| index != last.index) => Kept::Refused,
                    None => {
                        let items = (0..ITEMS).filter(|item| copy.cut[key] & 1 << item != 0);
                        let count = copy.cut[key].count_ones() as usize - usize::from(lacks_room);
                        items.take(count).for_each(|item| state.applied[item].push(last.index));
                        Kept::Applied { index: last.index, has_rest: lacks_room }
                    }
                };
                state.kept[key] = Some(kept);
                copy.learn(key, kept);
            }
            Step::Refuse { copy, key } => {
                let copy = state.copies[copy].as_mut().filter(|copy| copy.sent[key].is_some())?;
                let is_kept = self.has(Safeguard::KeepRefusals);
                copy.learn(key, if is_kept { *state.kept[key].get_or_insert(Kept::Refused) } else { Kept::Refused });
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn answers(state: &State) -> impl Iterator<Item = Items> {
            let is_done = |copy: &&Attempt| !(0..=REST).any(|key| copy.is_due(key));
            state.copies.iter().flatten().filter(is_done).map(|copy| copy.called_applied)
        }
        vec![
            Property::<Self>::always(APPLIED_ONCE, |_, state| state.applied.iter().all(|indexes| indexes.len() <= 1)),
            Property::<Self>::always(TRUE_ANSWER, |_, state| {
                let applied: Items =
                    (0..ITEMS).filter(|&item| !state.applied[item].is_empty()).map(|item| 1 << item).sum();
                answers(state).all(|called_applied| called_applied == applied)
            }),
            Property::<Self>::always(ONE_INDEX, |_, state| {
                !(0..2).all(|index| state.applied.iter().any(|indexes| indexes.contains(&index)))
            }),
            Property::<Self>::sometimes("both copies see a rest through", |_, state| {
                state.kept[REST].is_some() && answers(state).filter(|&items| items == 0b1111).count() == 2
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Instalments { without: None }.checker());
}

#[test]
fn a_longer_script_shifts_the_instalments() {
    assert_breaks(Instalments { without: Some(Safeguard::CutByTheRequest) }, APPLIED_ONCE);
}

#[test]
fn another_copy_applies_what_one_has_refused() {
    assert_breaks(Instalments { without: Some(Safeguard::KeepRefusals) }, TRUE_ANSWER);
}

#[test]
fn the_rest_fills_a_later_index_of_the_same_name() {
    assert_breaks(Instalments { without: Some(Safeguard::AimAtTheIndex) }, ONE_INDEX);
}

#[test]
fn an_instalment_is_sent_before_an_earlier_one_has_reached_the_index() {
    assert_breaks(Instalments { without: Some(Safeguard::TryANameAlone) }, ONE_INDEX);
}

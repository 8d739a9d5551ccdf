//! A gateway learns the watermark and the catalog from members that apply the log at their own pace.
//!
//! A gateway that pairs a new watermark with old metadata, or an old one with new, answers wrongly though every replica
//! is right. A term never changes its group, so the metadata here is the catalog: one index is created, deleted, and at
//! last dropped from the catalog.

use crate::{Epoch, THREE, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const RESOLVES: &str = "a gateway finds an index exactly if it exists at the epoch read";

const CREATED: Epoch = 1;
const DELETED: Epoch = 2;
/// Its head carries the horizon past the deletion.
const DROPPED: Epoch = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// An epoch is used only with a catalog that covers it. Here the member holds its answer back; in the code it
    /// answers at once, and the gateway waits until some member's catalog reaches that far.
    AnswerWithinLog,
    /// `Ledger::apply` raises the watermark to the horizon, so that no epoch is given whose indexes are dropped.
    RaiseToHorizon,
    /// `Watermarks::hear` keeps the newer catalog, whichever answer comes last.
    KeepNewestCatalog,
    /// `Catalog::indexes_at` knows when each index was created and deleted.
    ResolveAtEpoch,
}

#[derive(Debug)]
struct Catalog {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    members: [View; 3],
    /// On their way to the gateway, by member.
    answers: [Option<View>; 3],
    heard: View,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct View {
    watermark: Epoch,
    /// The last epoch that the catalog reflects.
    catalog: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Apply(usize),
    /// Reports do not go through the log, so they may overtake it.
    LearnWatermark(usize),
    Answer(usize),
    Hear(usize),
}

impl Catalog {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn finds_index(&self, View { watermark, catalog }: View) -> bool {
        let epoch = if self.has(Safeguard::ResolveAtEpoch) { watermark } else { catalog };
        let listed = (CREATED..DROPPED).contains(&catalog);
        listed && CREATED <= epoch && (catalog < DELETED || epoch < DELETED)
    }
}

impl Model for Catalog {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend(THREE.map(|m| [Apply(m), LearnWatermark(m), Answer(m), Hear(m)]).as_flattened());
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Apply(m) => {
                let member = &mut state.members[m];
                member.catalog = DROPPED.min(member.catalog + 1);
                if member.catalog == DROPPED && self.has(Safeguard::RaiseToHorizon) {
                    member.watermark = member.watermark.max(DELETED);
                }
            }
            Step::LearnWatermark(m) => state.members[m].watermark = DROPPED.min(last.members[m].watermark + 1),
            Step::Answer(m) => {
                let member = last.members[m];
                require(member.watermark <= member.catalog || !self.has(Safeguard::AnswerWithinLog))?;
                require(state.answers[m].replace(member).is_none())?;
            }
            Step::Hear(m) => {
                let answer = state.answers[m].take()?;
                state.heard.watermark = last.heard.watermark.max(answer.watermark);
                if answer.catalog > last.heard.catalog || !self.has(Safeguard::KeepNewestCatalog) {
                    state.heard.catalog = answer.catalog;
                }
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RESOLVES, |model, state| {
                model.finds_index(state.heard) == (CREATED..DELETED).contains(&state.heard.watermark)
            }),
            Property::<Self>::sometimes("an index is read whose deletion is sealed", |model, state| {
                state.heard.catalog == DELETED && model.finds_index(state.heard)
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Catalog { without: None }.checker());
}

#[test]
fn trap_7_a_new_watermark_comes_with_an_old_catalog() {
    assert_breaks(Catalog { without: Some(Safeguard::AnswerWithinLog) }, RESOLVES);
}

#[test]
fn an_old_watermark_comes_with_a_catalog_that_has_forgotten_its_index() {
    assert_breaks(Catalog { without: Some(Safeguard::RaiseToHorizon) }, RESOLVES);
}

#[test]
fn a_late_answer_brings_an_old_catalog_back() {
    assert_breaks(Catalog { without: Some(Safeguard::KeepNewestCatalog) }, RESOLVES);
}

#[test]
fn an_index_is_seen_before_the_watermark_covers_it() {
    assert_breaks(Catalog { without: Some(Safeguard::ResolveAtEpoch) }, RESOLVES);
}

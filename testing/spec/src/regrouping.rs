//! New groups take the place of old ones, while documents are written and older epochs are read.
//!
//! There are two documents, in two partitions, and an epoch writes at most one, so a version is named by its epoch. A
//! reissue is a write like any other. Each grouping is one replica set, taken as a whole: `watermark` and `rejoining`
//! cover what goes on inside it, and `catalog` that a gateway's catalog is no older than the epoch that it reads.

use crate::{Epoch, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const EXACT: &str = "the groups that an epoch is searched in have just its versions";
const FED: &str = "the new groups can get every epoch that they need";

const LAST: Epoch = 6;
/// How far beyond its own log a member goes by its roster.
const MAX_QUORUM_LEAD: Epoch = 1;
const DOCUMENTS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Roster::add_groups` puts the origin beyond the epochs that a member may count without knowing of the groups.
    HeadStart,
    /// `QuorumTracker` waits for the new groups from their origin on.
    CountNewGroups,
    /// `Indexers` writes to the old groups until the switch.
    WriteToBoth,
    /// `fill` looks for old versions only at epochs from `Regrouping::since` on.
    LookAfterTheBeginning,
    /// And asks for the switch only when it has found none in any partition.
    LookEverywhere,
    /// `Catalog::former_places` has the epochs before the switch searched in the old groups.
    KeepFormerPlaces,
    /// `State::retire_unreadable_groups` waits for the horizon.
    RetireBelowHorizon,
    /// And for the pins.
    RetireUnpinned,
}

#[derive(Debug)]
struct Regrouping {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    watermark: Epoch,
    horizon: Epoch,
    pin: Option<Epoch>,
    /// By epoch, each document's live version.
    versions: [[Option<Epoch>; 2]; LAST as usize + 1],
    /// The epoch that added the new groups.
    added: Option<Epoch>,
    /// The last epoch that they have.
    held: Epoch,
    /// The partitions in which the gateway has found no old version.
    is_clear: [bool; 2],
    switched: Option<Epoch>,
    is_retired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write(usize),
    Delete(usize),
    OpenPin,
    ClosePin,
    AddGroups,
    Feed,
    RaiseWatermark,
    /// By a member that is behind with the log, and knows nothing of the new groups.
    RaiseWatermarkUnawares,
    RaiseHorizon,
    Look(usize, Epoch),
    RestartGateway,
    Switch,
    Retire,
}

impl Regrouping {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn origin(&self, state: &State) -> Option<Epoch> {
        Some(state.added? + if self.has(Safeguard::HeadStart) { MAX_QUORUM_LEAD } else { 0 })
    }

    /// The first epoch whose versions the new groups get.
    fn since(&self, state: &State) -> Epoch {
        self.origin(state).map_or(Epoch::MAX, |origin| origin + 1)
    }

    fn is_exact(&self, state: &State, epoch: Epoch) -> bool {
        let mut versions = state.versions[usize::from(epoch)].into_iter().flatten();
        let since = self.since(state);
        if state.switched.is_some_and(|switched| epoch >= switched || !self.has(Safeguard::KeepFormerPlaces)) {
            return versions.all(|version| version >= since);
        }
        !state.is_retired && versions.all(|version| version < since || self.has(Safeguard::WriteToBoth))
    }
}

impl State {
    fn seal(&mut self) -> Option<&mut [Option<Epoch>; 2]> {
        require(self.sealed < LAST)?;
        self.sealed += 1;
        let epoch = usize::from(self.sealed);
        self.versions[epoch] = self.versions[epoch - 1];
        Some(&mut self.versions[epoch])
    }
}

impl Model for Regrouping {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([OpenPin, ClosePin, AddGroups, Feed, RaiseWatermark, RaiseWatermarkUnawares, RaiseHorizon]);
        steps.extend([RestartGateway, Switch, Retire]);
        for document in DOCUMENTS {
            steps.extend([Write(document), Delete(document)]);
            steps.extend((state.horizon..=state.watermark).map(|epoch| Look(document, epoch)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Write(document) => state.seal()?[document] = Some(last.sealed + 1),
            Step::Delete(document) => state.seal()?[document].take().map(drop)?,
            Step::OpenPin => require(state.pin.replace(last.sealed).is_none())?,
            Step::ClosePin => state.pin = None,
            Step::AddGroups => {
                state.seal()?;
                require(state.added.replace(state.sealed).is_none())?;
                state.held = self.origin(&state)?;
            }
            Step::Feed => {
                require(last.added.is_some() && (last.horizon..last.sealed).contains(&last.held))?;
                state.held += 1;
            }
            Step::RaiseWatermark => {
                let waits = last.added.is_some() && self.has(Safeguard::CountNewGroups);
                require(last.watermark < if waits { last.sealed.min(last.held) } else { last.sealed })?;
                state.watermark += 1;
            }
            Step::RaiseWatermarkUnawares => {
                require(last.watermark < last.sealed.min(last.added? + MAX_QUORUM_LEAD))?;
                state.watermark += 1;
            }
            Step::RaiseHorizon => state.horizon = last.watermark.min(last.horizon + 1),
            Step::Look(document, epoch) => {
                let since = self.since(last);
                require(since <= last.sealed && (epoch >= since || !self.has(Safeguard::LookAfterTheBeginning)))?;
                state.is_clear[document] |= last.versions[usize::from(epoch)][document].is_none_or(|it| it >= since);
            }
            Step::RestartGateway => state.is_clear = [false; 2],
            Step::Switch => {
                let [first, second] = last.is_clear;
                require(first && (second || !self.has(Safeguard::LookEverywhere)))?;
                state.seal()?;
                require(state.switched.replace(state.sealed).is_none())?;
            }
            Step::Retire => {
                let switched = last.switched?;
                require(last.horizon >= switched || !self.has(Safeguard::RetireBelowHorizon))?;
                require(last.pin.is_none_or(|pin| pin >= switched) || !self.has(Safeguard::RetireUnpinned))?;
                state.is_retired = true;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACT, |model, state| {
                (state.horizon..=state.watermark).chain(state.pin).all(|epoch| model.is_exact(state, epoch))
            }),
            Property::<Self>::always(FED, |_, state| state.added.is_none() || state.held >= state.horizon),
            Property::<Self>::sometimes("an older document is searched once the old groups are gone", |_, state| {
                state.is_retired
                    && state.versions[1][0].is_some()
                    && state.versions[usize::from(state.watermark)][0].is_some()
            }),
            Property::<Self>::sometimes("only a pin keeps the old groups", |_, state| {
                state
                    .switched
                    .is_some_and(|switched| state.horizon >= switched && state.pin.is_some_and(|it| it < switched))
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Regrouping { without: None }.checker());
}

#[test]
fn a_member_that_is_behind_lets_the_horizon_pass_the_new_groups_by() {
    assert_breaks(Regrouping { without: Some(Safeguard::HeadStart) }, FED);
}

#[test]
fn groups_that_do_not_count_are_left_behind_with_no_peer_to_copy() {
    assert_breaks(Regrouping { without: Some(Safeguard::CountNewGroups) }, FED);
}

#[test]
fn a_new_version_is_missing_where_it_is_searched() {
    assert_breaks(Regrouping { without: Some(Safeguard::WriteToBoth) }, EXACT);
}

#[test]
fn a_look_at_an_early_epoch_misses_a_write_that_was_not_visible_yet() {
    assert_breaks(Regrouping { without: Some(Safeguard::LookAfterTheBeginning) }, EXACT);
}

#[test]
fn one_partition_is_left_out() {
    assert_breaks(Regrouping { without: Some(Safeguard::LookEverywhere) }, EXACT);
}

#[test]
fn an_earlier_epoch_is_searched_in_groups_that_were_not_full_then() {
    assert_breaks(Regrouping { without: Some(Safeguard::KeepFormerPlaces) }, EXACT);
}

#[test]
fn groups_are_deleted_under_a_recent_read() {
    assert_breaks(Regrouping { without: Some(Safeguard::RetireBelowHorizon) }, EXACT);
}

#[test]
fn groups_are_deleted_under_a_pin() {
    assert_breaks(Regrouping { without: Some(Safeguard::RetireUnpinned) }, EXACT);
}

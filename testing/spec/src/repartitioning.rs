//! New partitions take the place of old ones, while documents are written and older epochs are read.
//!
//! There are two documents, and an epoch writes at most one, so a version's seq is its epoch. A delete is a write like
//! any other, since it leaves a tombstone. Each partitioning is one replica set, taken as a whole: `watermark` and
//! `rejoining` cover what goes on inside it, and `regrouping` how new sets come to count from their origin on.
//!
//! The gateway that writes and the group that pulls feeds each go by a roster that may be any amount too old.

use crate::{Epoch, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const EXACT: &str = "the partitions that own an epoch have just its versions";
const INDEXED: &str = "the group gets every version";
const FED: &str = "the new partitions and the group can get every epoch that they need";

const LAST: Epoch = 5;
const DOCUMENTS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Packer` names the rows below the cursor that an epoch kills.
    SendKills,
    /// `State::transfer` keeps a cursor that has caught up at the index's next seq.
    FollowNewRows,
    /// And switches only when every cursor has caught up.
    SwitchWhenCaughtUp,
    /// `State::write` turns a batch away that was sliced for other partitions.
    CheckSlicing,
    /// `Feeds` takes no feed for an epoch that its partition does not own.
    CheckFeeds,
    /// `Reader::partitions` goes by the epoch that is read.
    ReadOwnersOfTheEpoch,
    /// `State::retire_unreadable_partitions` waits for the horizon.
    RetireBelowHorizon,
    /// And for the pins.
    RetireUnpinned,
}

#[derive(Debug)]
struct Repartitioning {
    without: Option<Safeguard>,
}

/// The living rows of a store, as a bit for each seq.
type Rows = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    horizon: Epoch,
    pin: Option<Epoch>,
    /// Each document's latest version, as its writers were told.
    latest: [Option<Epoch>; 2],
    /// By epoch: what there should be, and what the old and the new partitions have once they have applied it.
    truth: [Rows; LAST as usize + 1],
    old: [Rows; LAST as usize + 1],
    new: [Rows; LAST as usize + 1],
    /// The new partitions have been sent the rows below this seq. There is none before they are added.
    cursor: Option<Epoch>,
    has_caught_up: bool,
    /// The first epoch that the new partitions own.
    since: Option<Epoch>,
    is_retired: bool,
    /// The last epoch that the new partitions and the group have, which is the watermark.
    held: Epoch,
    writer_knows: bool,
    group_knows: bool,
    group_lacks_a_version: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// An epoch, which may write to a document, and may move the cursor by so many seqs.
    Seal(Option<usize>, Epoch),
    AddPartitions,
    OpenPin,
    ClosePin,
    Feed,
    RaiseHorizon,
    TellWriter,
    TellGroup,
    Retire,
}

fn row(seq: Epoch) -> Rows {
    1 << seq
}

/// All the rows that there can be below a seq.
fn below(seq: Epoch) -> Rows {
    row(seq) - 1
}

impl State {
    fn is_owned_by_new(&self, epoch: Epoch) -> bool {
        self.since.is_some_and(|since| since <= epoch)
    }
}

impl Repartitioning {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn seal(&self, state: &mut State, document: Option<usize>, stride: Epoch) -> Option<()> {
        require(state.sealed < LAST)?;
        state.sealed += 1;
        let epoch = usize::from(state.sealed);
        for history in [&mut state.truth, &mut state.old, &mut state.new] {
            history[epoch] = history[epoch - 1];
        }
        if let Some(document) = document {
            require(state.writer_knows == state.since.is_some() || !self.has(Safeguard::CheckSlicing))?;
            let killed = state.latest[document].replace(state.sealed).map_or(0, row);
            let sliced_for = if state.writer_knows { &mut state.new } else { &mut state.old };
            for rows in [&mut state.truth[epoch], &mut sliced_for[epoch]] {
                *rows = *rows & !killed | row(state.sealed);
            }
        }
        match state.cursor.filter(|_| state.since.is_none()) {
            Some(from) => self.transfer(state, from, stride),
            None => require(stride == 0)?,
        }
        Some(())
    }

    /// Another index may be behind while this one has caught up, so the longest stride puts the switch off.
    fn transfer(&self, state: &mut State, from: Epoch, stride: Epoch) {
        let epoch = usize::from(state.sealed);
        let next_seq = state.sealed + 1;
        let until = match state.has_caught_up {
            true if self.has(Safeguard::FollowNewRows) => next_seq,
            true => from,
            false => next_seq.min(from + stride),
        };
        if self.has(Safeguard::SendKills) {
            state.new[epoch] &= state.old[epoch];
        }
        state.new[epoch] |= state.old[epoch] & below(until) & !below(from);
        state.cursor = Some(until);
        state.has_caught_up |= until == next_seq;
        if stride < LAST && (state.has_caught_up || !self.has(Safeguard::SwitchWhenCaughtUp)) {
            state.since = Some(next_seq);
        }
    }

    fn is_exact(&self, state: &State, epoch: Epoch) -> bool {
        let deciding = if self.has(Safeguard::ReadOwnersOfTheEpoch) { epoch } else { Epoch::MAX };
        let rows = match state.is_owned_by_new(deciding) {
            true => Some(&state.new),
            false => (!state.is_retired).then_some(&state.old),
        };
        rows.is_some_and(|rows| rows[usize::from(epoch)] == state.truth[usize::from(epoch)])
    }
}

impl Model for Repartitioning {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([AddPartitions, OpenPin, ClosePin, Feed, RaiseHorizon, TellWriter, TellGroup, Retire]);
        for stride in [0, 2, LAST] {
            steps.extend(DOCUMENTS.map(Some).into_iter().chain([None]).map(|document| Seal(document, stride)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Seal(document, stride) => self.seal(&mut state, document, stride)?,
            Step::AddPartitions => require(state.cursor.replace(0).is_none())?,
            Step::OpenPin => require(state.pin.replace(last.sealed).is_none())?,
            Step::ClosePin => state.pin = None,
            Step::Feed => {
                require(last.held < last.sealed)?;
                state.held += 1;
                if last.is_owned_by_new(state.held) && !last.group_knows {
                    // The old partitions' feed is empty.
                    require(!self.has(Safeguard::CheckFeeds))?;
                    state.group_lacks_a_version |= last.truth[usize::from(state.held)] & row(state.held) != 0;
                }
            }
            Step::RaiseHorizon => state.horizon = last.held.min(last.horizon + 1),
            Step::TellWriter => state.writer_knows = last.since.is_some(),
            Step::TellGroup => state.group_knows = last.since.is_some(),
            Step::Retire => {
                let since = last.since?;
                require(since <= last.horizon || !self.has(Safeguard::RetireBelowHorizon))?;
                require(last.pin.is_none_or(|pin| since <= pin) || !self.has(Safeguard::RetireUnpinned))?;
                state.is_retired = true;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACT, |model, state| {
                (state.horizon..=state.held).chain(state.pin).all(|epoch| model.is_exact(state, epoch))
            }),
            Property::<Self>::always(INDEXED, |_, state| !state.group_lacks_a_version),
            Property::<Self>::always(FED, |_, state| !state.is_retired || state.is_owned_by_new(state.held + 1)),
            Property::<Self>::sometimes("an older version is read once the old partitions are gone", |_, state| {
                state.is_retired && state.latest[0] == Some(1) && state.latest[1] == Some(state.held)
            }),
            Property::<Self>::sometimes("only a pin keeps the old partitions", |_, state| {
                state.is_owned_by_new(state.horizon) && state.pin.is_some_and(|pin| !state.is_owned_by_new(pin))
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Repartitioning { without: None }.checker());
}

#[test]
fn a_replaced_version_lives_on_in_the_new_partitions() {
    assert_breaks(Repartitioning { without: Some(Safeguard::SendKills) }, EXACT);
}

#[test]
fn a_write_is_lost_while_another_index_is_transferred() {
    assert_breaks(Repartitioning { without: Some(Safeguard::FollowNewRows) }, EXACT);
}

#[test]
fn the_last_rows_are_left_behind() {
    assert_breaks(Repartitioning { without: Some(Safeguard::SwitchWhenCaughtUp) }, EXACT);
}

#[test]
fn a_write_goes_to_partitions_that_nobody_reads_any_more() {
    assert_breaks(Repartitioning { without: Some(Safeguard::CheckSlicing) }, EXACT);
}

#[test]
fn a_group_takes_the_silence_of_the_old_partitions_for_an_empty_epoch() {
    assert_breaks(Repartitioning { without: Some(Safeguard::CheckFeeds) }, INDEXED);
}

#[test]
fn an_earlier_epoch_is_read_from_partitions_that_were_not_full_then() {
    assert_breaks(Repartitioning { without: Some(Safeguard::ReadOwnersOfTheEpoch) }, EXACT);
}

#[test]
fn the_last_parcel_is_deleted_before_it_has_been_fetched() {
    assert_breaks(Repartitioning { without: Some(Safeguard::RetireBelowHorizon) }, FED);
}

#[test]
fn partitions_are_deleted_under_a_pin() {
    assert_breaks(Repartitioning { without: Some(Safeguard::RetireUnpinned) }, EXACT);
}

//! Pins, the horizon and checkpoints: which epochs a replica can still answer at.
//!
//! The coordinator seals epochs that open and close pins, move the horizon, and delete the one index. Two replicas
//! apply them at their own pace, fold old epochs into checkpoints, restart, and copy each other. A read may be delayed
//! for any time, so the promises are checked for every epoch that has ever been visible.

use crate::{Epoch, assert_breaks, assert_holds, require};
use stateright::{Model, Property};

const EXACT: &str = "an answer shows the epoch that was asked for";
const PINS_KEPT: &str = "no replica collects an epoch with an open pin";
const WATERMARK_KEPT: &str = "no replica collects the watermark's epoch";

const LAST_EPOCH: Epoch = 4;
const EPOCHS: usize = LAST_EPOCH as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Store::snapshot` refuses an epoch that it has not applied.
    RefuseAhead,
    /// `Store::snapshot` refuses an epoch below its checkpoint, unless it is pinned.
    RefuseCollected,
    /// `State::open_pin` pins the epoch being sealed, which no replica can have collected, and not the watermark's.
    PinAtSealing,
    /// `Horizon` follows the watermark, not the sealed epochs.
    HorizonBelowWatermark,
    /// A store's checkpoint does not pass the horizon.
    CheckpointBelowHorizon,
    /// `Store::export` includes what pins keep.
    CopyPins,
    /// A store lets go of a dropped index with the checkpoint that covers the drop, and not as it applies it.
    DropAtCheckpoint,
}

#[derive(Debug)]
struct Collection {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    watermark: Epoch,
    /// By epoch.
    heads: [Head; EPOCHS],
    /// The epoch of the open pin. There is one at a time.
    pin: Option<Epoch>,
    deleted: Option<Epoch>,
    dropped: Option<Epoch>,
    replicas: [Replica; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Head {
    horizon: Epoch,
    pinned: Option<Epoch>,
    unpinned: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    applied: Epoch,
    checkpoint: Epoch,
    /// The pin that it has heard of. Once the checkpoint has passed it, it stands for a checkpoint that is kept.
    pin: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Intent {
    Write,
    OpenPin,
    /// By request, or by expiry.
    ClosePin,
    DeleteIndex,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Seal {
        intent: Intent,
        horizon: Epoch,
    },
    RaiseWatermark,
    Apply(usize),
    Checkpoint(usize),
    Restart(usize),
    /// From the other replica.
    Copy(usize),
}

#[derive(PartialEq)]
enum Reply {
    Behind,
    Collected,
    Contents { of: Epoch, has_table: bool },
}

impl Collection {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn seal(&self, state: &mut State, intent: Intent, horizon: Epoch) -> Option<()> {
        let limit = if self.has(Safeguard::HorizonBelowWatermark) { state.watermark } else { state.sealed };
        require(state.sealed < LAST_EPOCH && (state.head(state.sealed).horizon..=limit).contains(&horizon))?;
        state.sealed += 1;
        let mut head = Head { horizon, ..Head::default() };
        match intent {
            Intent::Write => {}
            Intent::OpenPin => {
                // Otherwise the gateway names an epoch that was fresh when it looked, however long ago that was.
                let epoch = if self.has(Safeguard::PinAtSealing) { state.sealed } else { 0 };
                require(state.pin.replace(epoch).is_none())?;
                head.pinned = state.pin;
            }
            Intent::ClosePin => head.unpinned = Some(state.pin.take()?),
            Intent::DeleteIndex => require(state.deleted.replace(state.sealed).is_none())?,
        }
        state.heads[usize::from(state.sealed)] = head;
        if state.deleted.is_some_and(|deleted| deleted <= horizon && state.pin.is_none_or(|pin| pin >= deleted)) {
            state.dropped.get_or_insert(state.sealed);
        }
        Some(())
    }

    fn reply(&self, state: &State, replica: Replica, epoch: Epoch) -> Reply {
        if epoch > replica.applied && self.has(Safeguard::RefuseAhead) {
            return Reply::Behind;
        }
        if epoch < replica.checkpoint && replica.pin == Some(epoch) {
            return Reply::Contents { of: epoch, has_table: true };
        }
        if epoch < replica.checkpoint && self.has(Safeguard::RefuseCollected) {
            return Reply::Collected;
        }
        let drops_through = if self.has(Safeguard::DropAtCheckpoint) { replica.checkpoint } else { replica.applied };
        let has_table = state.dropped.is_none_or(|dropped| dropped > drops_through);
        Reply::Contents { of: epoch.clamp(replica.checkpoint, replica.applied), has_table }
    }

    fn is_collected(&self, state: &State, epoch: Epoch) -> bool {
        state.replicas.iter().any(|&replica| self.reply(state, replica, epoch) == Reply::Collected)
    }
}

impl State {
    fn head(&self, epoch: Epoch) -> Head {
        self.heads[usize::from(epoch)]
    }
}

impl Replica {
    /// What its files hold.
    fn on_disk(self) -> Replica {
        Replica { applied: self.checkpoint, pin: self.pin.filter(|&pin| pin <= self.checkpoint), ..self }
    }
}

impl Model for Collection {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::RaiseWatermark);
        for intent in [Intent::Write, Intent::OpenPin, Intent::ClosePin, Intent::DeleteIndex] {
            steps.extend((0..=state.sealed).map(|horizon| Step::Seal { intent, horizon }));
        }
        steps.extend(
            [0, 1].map(|r| [Step::Apply(r), Step::Checkpoint(r), Step::Restart(r), Step::Copy(r)]).as_flattened(),
        );
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Seal { intent, horizon } => self.seal(&mut state, intent, horizon)?,
            Step::RaiseWatermark => state.watermark = last.sealed.min(last.watermark + 1),
            Step::Apply(r) => {
                let replica = &mut state.replicas[r];
                require(replica.applied < last.sealed)?;
                replica.applied += 1;
                let head = last.head(replica.applied);
                let can_keep = head.pinned.filter(|&pin| pin >= replica.checkpoint);
                replica.pin = can_keep.or(replica.pin.filter(|&pin| head.unpinned != Some(pin)));
            }
            Step::Checkpoint(r) => {
                let Replica { applied, checkpoint, .. } = &mut state.replicas[r];
                let limit =
                    if self.has(Safeguard::CheckpointBelowHorizon) { last.head(*applied).horizon } else { *applied };
                require(*checkpoint < limit)?;
                *checkpoint += 1;
            }
            Step::Restart(r) => state.replicas[r] = last.replicas[r].on_disk(),
            Step::Copy(r) => {
                let export = last.replicas[1 - r].on_disk();
                state.replicas[r] = Replica { pin: export.pin.filter(|_| self.has(Safeguard::CopyPins)), ..export };
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACT, |model, state| {
                let is_exact = |replica, epoch| match model.reply(state, replica, epoch) {
                    Reply::Contents { of, has_table } => {
                        of == epoch && (has_table || state.deleted.is_some_and(|deleted| deleted <= epoch))
                    }
                    Reply::Behind | Reply::Collected => true,
                };
                state.replicas.iter().all(|&replica| (0..=state.watermark).all(|epoch| is_exact(replica, epoch)))
            }),
            Property::<Self>::always(PINS_KEPT, |model, state| {
                state.pin.is_none_or(|pin| !model.is_collected(state, pin))
            }),
            Property::<Self>::always(WATERMARK_KEPT, |model, state| !model.is_collected(state, state.watermark)),
            Property::<Self>::sometimes("a pinned epoch outlives the one after it", |model, state| {
                state.pin.is_some_and(|pin| model.is_collected(state, pin + 1))
            }),
        ]
    }
}

#[test]
fn holds_with_every_safeguard() {
    assert_holds(Collection { without: None }.checker());
}

#[test]
fn a_lagging_replica_answers_short() {
    assert_breaks(Collection { without: Some(Safeguard::RefuseAhead) }, EXACT);
}

#[test]
fn a_slow_read_sees_later_writes() {
    assert_breaks(Collection { without: Some(Safeguard::RefuseCollected) }, EXACT);
}

#[test]
fn an_epoch_is_collected_while_its_pin_is_on_the_way() {
    assert_breaks(Collection { without: Some(Safeguard::PinAtSealing) }, PINS_KEPT);
}

#[test]
fn a_horizon_ahead_of_the_watermark_leaves_nothing_to_read() {
    assert_breaks(Collection { without: Some(Safeguard::HorizonBelowWatermark) }, WATERMARK_KEPT);
}

#[test]
fn a_fast_replica_collects_what_is_still_the_newest_visible_epoch() {
    assert_breaks(Collection { without: Some(Safeguard::CheckpointBelowHorizon) }, WATERMARK_KEPT);
}

#[test]
fn a_rebuilt_replica_lacks_the_pinned_versions() {
    assert_breaks(Collection { without: Some(Safeguard::CopyPins) }, PINS_KEPT);
}

#[test]
fn a_slow_read_finds_a_deleted_index_empty() {
    assert_breaks(Collection { without: Some(Safeguard::DropAtCheckpoint) }, EXACT);
}

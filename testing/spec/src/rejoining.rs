//! One replica set, as its replicas fall behind, restart, lose or roll back their disks, and catch up again.
//!
//! The next epoch's record comes from upstream while the horizon has not passed it, or from a peer's log. Failing
//! both, the replica closes and copies a peer's checkpoint. Restarts are unlimited, and all three together are a power
//! cut. A disk is not lost while another replica is still making up for a loss.
//!
//! Every report counts at once and for ever, even that of an earlier incarnation, as it does with a member of the
//! coordinator that has not yet applied the registration.

use crate::{Epoch, THREE, assert_breaks, assert_holds, require, second_highest};
use stateright::{Model, Property, Representative};

const DURABLE: &str = "two replicas hold the watermark's epoch, or one does while another rebuilds";
const NEVER_STUCK: &str = "until all have caught up, some replica can make progress";

const LAST_EPOCH: Epoch = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `Replica::durable` is `None` until the replica holds all that was sealed before it registered.
    CatchUpFirst,
    /// `Horizon` follows the watermark, so upstream forgets only what a majority has.
    HorizonBelowWatermark,
    /// `StagingLog` keeps a slice on disk until the horizon has passed it, and not just until it is applied.
    KeepSlices,
    /// `Keeper::trim_log` removes only what the checkpoint covers.
    TrimBelowCheckpoint,
    /// A replica answers `ReadSlice` even while its store is closed for a copy.
    LendSlicesWhileClosed,
}

#[derive(Debug)]
struct Rejoining {
    kind: Kind,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// Besides the sealed epoch, it needs the slice, which two of its replicas have staged.
    Partition,
    /// The partitions' feeds are all that it needs.
    Group,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    sealed: Epoch,
    horizon: Epoch,
    replicas: [Replica; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    mode: Mode,
    applied: Epoch,
    disk: Disk,
    /// What it must hold before it counts, or 0 once it does.
    owed: Epoch,
    /// The highest that it has ever reported.
    reported: Epoch,
    /// It has lost its disk, and has not counted since.
    rebuilding: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    checkpoint: Epoch,
    /// The log holds the epochs after `trimmed`, up to `logged`.
    trimmed: Epoch,
    logged: Epoch,
    /// By epoch.
    slices: [bool; LAST_EPOCH as usize + 1],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mode {
    #[default]
    Open,
    LeftBehind,
    /// It has cleared its store and log, and is fetching this checkpoint.
    Copying(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The other two have staged the slice.
    Seal {
        missed_by: usize,
    },
    RaiseHorizon,
    Checkpoint(usize),
    TrimLog(usize),
    DropSlice(usize, Epoch),
    Restart(usize),
    /// The replica returns with an older copy of its disk, which at epoch 0 is an empty one.
    RollBack(usize, Epoch),
    CatchUp(usize, CatchUp),
}

/// The steps by which a replica makes progress.
#[derive(Clone, Copy, Debug, PartialEq)]
enum CatchUp {
    FromUpstream,
    FromPeer(usize),
    Sync,
    /// This peer says that the next record is collected.
    Close(usize),
    BeginCopy(usize),
    FinishCopy,
}

impl Rejoining {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn catch_up_steps() -> impl Iterator<Item = (usize, CatchUp)> {
        use CatchUp::*;
        THREE.into_iter().flat_map(|r| {
            let with_peers = [(r + 1) % 3, (r + 2) % 3].map(|peer| [FromPeer(peer), Close(peer), BeginCopy(peer)]);
            [FromUpstream, Sync, FinishCopy]
                .into_iter()
                .chain(with_peers.into_iter().flatten())
                .map(move |step| (r, step))
        })
    }

    fn catch_up(&self, state: &State, r: usize, step: CatchUp) -> Option<Replica> {
        let mut replica = state.replicas[r];
        let next = replica.applied + 1;
        let open = |peer: usize| Some(state.replicas[peer]).filter(|peer| peer.mode == Mode::Open);
        match (replica.mode, step) {
            (Mode::Open, CatchUp::FromUpstream) => {
                require(state.horizon < next && next <= state.sealed)?;
                // A slice leaves memory when it is applied. From then on a peer must wait for the log.
                let lends = |from: &Replica| {
                    let answers = from.mode == Mode::Open || self.has(Safeguard::LendSlicesWhileClosed);
                    answers && from.applied < next && from.disk.slices[usize::from(next)]
                };
                require(self.kind == Kind::Group || state.replicas.iter().any(lends))?;
                replica.applied = next;
            }
            (Mode::Open, CatchUp::FromPeer(peer)) => {
                require(open(peer)?.disk.has_record(next))?;
                replica.applied = next;
            }
            (Mode::Open, CatchUp::Sync) => {
                require(replica.disk.logged < replica.applied)?;
                replica.disk.logged += 1;
            }
            (Mode::Open, CatchUp::Close(peer)) => {
                let disk = open(peer)?.disk;
                require(!disk.has_record(next) && next <= disk.checkpoint)?;
                replica.mode = Mode::LeftBehind;
            }
            (Mode::LeftBehind, CatchUp::BeginCopy(peer)) => {
                replica.mode = Mode::Copying(open(peer).filter(Replica::counts)?.disk.checkpoint);
                replica.reset_to(0);
            }
            (Mode::Copying(checkpoint), CatchUp::FinishCopy) => {
                replica.mode = Mode::Open;
                replica.reset_to(checkpoint);
            }
            _ => return None,
        }
        Some(replica)
    }

    fn restart(&self, replica: &mut Replica, sealed: Epoch) {
        let Disk { checkpoint, trimmed, logged, .. } = replica.disk;
        // The log is of use only if it joins up with the checkpoint.
        if (trimmed..=logged).contains(&checkpoint) {
            replica.applied = logged;
        } else {
            replica.reset_to(checkpoint);
        }
        replica.mode = Mode::Open;
        replica.owed = if self.has(Safeguard::CatchUpFirst) { sealed } else { 0 };
    }
}

impl State {
    fn watermark(&self) -> Epoch {
        second_highest(self.replicas.map(|replica| replica.reported))
    }
}

impl Replica {
    fn counts(&self) -> bool {
        self.mode == Mode::Open && self.disk.logged >= self.owed
    }

    fn report(&mut self) {
        if self.counts() {
            self.reported = self.reported.max(self.disk.logged);
            self.owed = 0;
            self.rebuilding = false;
        }
    }

    fn reset_to(&mut self, checkpoint: Epoch) {
        self.applied = checkpoint;
        self.disk = Disk { checkpoint, trimmed: checkpoint, logged: checkpoint, ..self.disk };
    }
}

impl Disk {
    fn has_record(&self, epoch: Epoch) -> bool {
        self.trimmed < epoch && epoch <= self.logged
    }

    /// How far a restart would get without help.
    fn holds(&self) -> Epoch {
        if self.trimmed <= self.checkpoint { self.logged.max(self.checkpoint) } else { self.checkpoint }
    }
}

impl Model for Rejoining {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::RaiseHorizon);
        steps.extend(Self::catch_up_steps().map(|(r, step)| Step::CatchUp(r, step)));
        for r in THREE {
            steps.extend([Step::Seal { missed_by: r }, Step::Checkpoint(r), Step::TrimLog(r), Step::Restart(r)]);
            steps.extend((0..=LAST_EPOCH).flat_map(|epoch| [Step::DropSlice(r, epoch), Step::RollBack(r, epoch)]));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Seal { missed_by } => {
                require(last.sealed < LAST_EPOCH)?;
                state.sealed += 1;
                for r in THREE.into_iter().filter(|&r| r != missed_by && self.kind == Kind::Partition) {
                    require(last.replicas[r].counts())?;
                    state.replicas[r].disk.slices[usize::from(state.sealed)] = true;
                }
            }
            Step::RaiseHorizon => {
                let limit = if self.has(Safeguard::HorizonBelowWatermark) { last.watermark() } else { last.sealed };
                require(last.horizon < limit)?;
                state.horizon += 1;
                // Upstream no longer has this epoch, so its slices are of no use, whenever they really go.
                state.replicas.iter_mut().for_each(|replica| replica.disk.slices[usize::from(state.horizon)] = false);
            }
            Step::Checkpoint(r) => {
                let Replica { mode, applied, disk, .. } = &mut state.replicas[r];
                require(*mode == Mode::Open && disk.checkpoint < last.horizon.min(*applied))?;
                disk.checkpoint += 1;
            }
            Step::TrimLog(r) => {
                let disk = &mut state.replicas[r].disk;
                require(disk.trimmed < disk.logged)?;
                require(disk.trimmed < disk.checkpoint || !self.has(Safeguard::TrimBelowCheckpoint))?;
                disk.trimmed += 1;
            }
            Step::DropSlice(r, epoch) => {
                require(!self.has(Safeguard::KeepSlices) && epoch <= last.replicas[r].applied)?;
                state.replicas[r].disk.slices[usize::from(epoch)] = false;
            }
            Step::Restart(r) => self.restart(&mut state.replicas[r], last.sealed),
            Step::RollBack(r, epoch) => {
                require(THREE.iter().all(|&other| other == r || !last.replicas[other].rebuilding))?;
                let replica = &mut state.replicas[r];
                let old = last.replicas[r].disk;
                require(epoch <= old.logged)?;
                let checkpoint = old.checkpoint.min(epoch);
                let trimmed = old.trimmed.min(epoch);
                replica.disk = Disk { checkpoint, trimmed, logged: epoch, ..Disk::default() };
                replica.rebuilding = true;
                self.restart(replica, last.sealed);
            }
            Step::CatchUp(r, step) => state.replicas[r] = self.catch_up(last, r, step)?,
        }
        state.replicas.iter_mut().for_each(Replica::report);
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DURABLE, |_, state| {
                let holders = state.replicas.iter().filter(|replica| replica.disk.holds() >= state.watermark()).count();
                holders >= 2 || (holders == 1 && state.replicas.iter().any(|replica| replica.rebuilding))
            }),
            Property::<Self>::always(NEVER_STUCK, |model, state| {
                state.replicas.iter().all(|replica| replica.counts() && replica.disk.logged == state.sealed)
                    || Self::catch_up_steps().any(|(r, step)| model.catch_up(state, r, step).is_some())
            }),
            Property::<Self>::sometimes("a laggard and a wiped replica both copy the third", |_, state| {
                state.replicas.iter().filter(|replica| replica.mode == Mode::Copying(LAST_EPOCH)).count() == 2
            }),
        ]
    }
}

impl Representative for State {
    fn representative(&self) -> State {
        let mut state = *self;
        state.replicas.sort();
        state
    }
}

fn partition_without(safeguard: Safeguard) -> Rejoining {
    Rejoining { kind: Kind::Partition, without: Some(safeguard) }
}

#[test]
fn holds_for_a_partition_with_every_safeguard() {
    assert_holds(Rejoining { kind: Kind::Partition, without: None }.checker().symmetry());
}

#[test]
fn holds_for_a_group_with_every_safeguard() {
    assert_holds(Rejoining { kind: Kind::Group, without: None }.checker().symmetry());
}

#[test]
fn a_rolled_back_replica_passes_for_a_whole_one() {
    assert_breaks(partition_without(Safeguard::CatchUpFirst), DURABLE);
}

#[test]
fn upstream_forgets_an_epoch_that_no_replica_has() {
    assert_breaks(partition_without(Safeguard::HorizonBelowWatermark), NEVER_STUCK);
}

#[test]
fn a_power_cut_finds_a_slice_neither_staged_nor_logged() {
    assert_breaks(partition_without(Safeguard::KeepSlices), NEVER_STUCK);
}

#[test]
fn a_log_trimmed_early_leaves_a_gap() {
    assert_breaks(partition_without(Safeguard::TrimBelowCheckpoint), DURABLE);
}

#[test]
fn a_laggard_holds_the_slice_that_its_only_donor_needs_to_catch_up() {
    assert_breaks(partition_without(Safeguard::LendSlicesWhileClosed), NEVER_STUCK);
}

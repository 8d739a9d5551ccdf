//! One member's copy of the replicated state, and its watermark, which is not replicated through the log.

use crate::messages::{Answer, Follow, Followed};
use crate::roster::{Change, TAKING_BACK};
use crate::state::{Command, State, eras::Overlap};
use crate::{Leftover, Roster, Seat, Stamp, Verdict};
use bytes::Bytes;
use epochal_compat::Supported;
use epochal_consensus::{StateMachine, Tenure};
use epochal_model::Epoch;
use epochal_platform::rpc::{Address, Peer, Rpc};
use parking_lot::Mutex;
use std::{io, time::Duration};
use tokio::{sync::watch, time::timeout};

/// How long a request may wait here for something to happen, before it is told to ask again.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// So many nodes of a silent member's zone are asked whether that still runs.
const MAX_NEIGHBOURS: usize = 3;

/// The state, and a way to wait for it to change.
#[derive(Default)]
pub(crate) struct Ledger {
    pub state: Mutex<State>,
    pub progress: watch::Sender<Reached>,
    pub versions: Supported,
}

/// The epochs that this member has reached.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Reached {
    pub sealed: Epoch,
    /// Some other member too knows that this is sealed, if there are any.
    shared: Epoch,
    /// It may be ahead of `sealed`, on a member that is behind with the log and has been told of it by a gateway.
    pub watermark: Epoch,
    /// The watermark, or what it will be once its [notice](super::notice) is up.
    pub announced: Epoch,
    /// What the replicas' reports add up to.
    quorum_epoch: Epoch,
    /// The last epoch sealed before this process had registered and got its seat, or a tighter bound on the watermark of then.
    pub rejoined_at: Option<Epoch>,
    /// The process's hold on its seat, and the last epoch that may have been sealed before that began.
    pub tenure: Tenure,
    inherited: Epoch,
    /// The latest epoch that any node is known to have seen.
    pub seen_elsewhere: Epoch,
    /// What that was when the watermark got to `rejoined_at`, or is until then.
    seen_by_rejoining: Epoch,
    /// A replica has another epoch of this number than the log has. So the log had lost that, and has sealed it again.
    pub forked_by: Option<Epoch>,
}

pub(crate) enum Applied {
    Answer(Answer),
    Verdicts(Vec<Verdict>),
}

impl Reached {
    /// How many sealed epochs the replicas have yet to finish.
    pub fn epochs_under_way(&self) -> u64 {
        self.sealed.0.saturating_sub(self.announced.0)
    }

    /// A restart forgets the watermarks given out before it. None of them was above `rejoined_at`, unless the log itself
    /// has lost its end. It then never gets as far as the other nodes have been.
    pub fn remembers_all(&self) -> bool {
        self.has_watermark_back() && self.sealed >= self.seen_by_rejoining && self.forked_by.is_none()
    }

    /// Whether a leader may add to its log. If others are ahead, it has been deposed, or has lost epochs that must not be
    /// given out again. After a restart it cannot tell before a majority of every set has reported.
    pub fn may_seal(&self) -> bool {
        let is_whole = self.sealed >= self.seen_elsewhere && self.forked_by.is_none();
        is_whole && (self.has_watermark_back() || self.quorum_epoch >= self.sealed)
    }

    /// Reports that add up to no more than this tell the member nothing new.
    pub fn accounted_for(&self) -> Epoch {
        if self.has_watermark_back() { self.announced } else { self.quorum_epoch }
    }

    /// A gateway may have slept through epochs that the log has lost, so its word for `rejoined_at` is not enough. The
    /// replicas must bear that out. A later epoch will do, since some member has compared that with their reports.
    fn has_watermark_back(&self) -> bool {
        self.rejoined_at.is_some_and(|epoch| self.watermark > epoch || self.watermark.min(self.quorum_epoch) >= epoch)
    }
}

impl Ledger {
    fn advance(&self, sealed: Epoch, watermark: Epoch) {
        self.change_progress(|progress| {
            progress.sealed = progress.sealed.max(sealed);
            progress.watermark = progress.watermark.max(watermark);
        });
    }

    /// Takes note of the last epoch that was sealed before this process registered.
    pub fn rejoin_at(&self, sealed: Epoch) {
        self.progress.send_modify(|progress| progress.rejoined_at = Some(sealed.max(progress.inherited)));
    }

    /// Takes note that the watermark had never been above an epoch, at some time after this process registered.
    pub fn learn_ceiling(&self, ceiling: Epoch) {
        self.change_progress(|progress| progress.rejoined_at = progress.rejoined_at.min(Some(ceiling)));
    }

    /// Takes note that a replica has got to an epoch.
    pub fn learn_seen(&self, epoch: Epoch) {
        self.change_progress(|progress| progress.seen_elsewhere = progress.seen_elsewhere.max(epoch));
    }

    /// Takes note that a replica has another epoch of this number.
    pub fn learn_fork(&self, epoch: Epoch) {
        self.change_progress(|progress| progress.forked_by = progress.forked_by.or(Some(epoch)));
    }

    pub fn raise_quorum_epoch(&self, quorum_epoch: Epoch) {
        self.change_progress(|progress| progress.quorum_epoch = progress.quorum_epoch.max(quorum_epoch));
    }

    /// Replicas can have an epoch that only the leader knows to be sealed. If that became the watermark and the leader
    /// stopped just then, every read would wait for its catalog. So the quorum's epoch counts only as far as the log, and
    /// as far as another member knows that too. It counts for nothing while some node is beyond the log, since that
    /// node's history may be another.
    fn change_progress(&self, change: impl FnOnce(&mut Reached)) {
        self.progress.send_if_modified(|progress| {
            let before = *progress;
            change(progress);
            progress.seen_elsewhere = progress.seen_elsewhere.max(progress.watermark);
            progress.announced = progress.announced.max(progress.watermark);
            if progress.sealed >= progress.seen_elsewhere {
                progress.announced = progress.announced.max(progress.quorum_epoch.min(progress.shared));
            }
            if !before.has_watermark_back() {
                progress.seen_by_rejoining = progress.seen_elsewhere;
            }
            assert!(progress.sealed >= before.sealed, "no epoch is unsealed");
            assert!(progress.watermark >= before.watermark, "the watermark never falls");
            *progress != before
        });
    }

    pub fn raise_watermark(&self, watermark: Epoch) {
        self.advance(Epoch(0), watermark);
    }

    pub async fn wait_until(&self, condition: impl Fn(&Reached) -> bool) -> Option<()> {
        if condition(&self.progress.borrow()) {
            return Some(());
        }
        let mut progress = self.progress.subscribe();
        timeout(MAX_WAIT, progress.wait_for(condition)).await.ok().map(drop)
    }
}

impl StateMachine for Ledger {
    type Command = Command;
    type Output = Applied;

    fn apply(&self, command: Command) -> Applied {
        let mut state = self.state.lock();
        let applied = match command {
            Command::Register(registration) => Applied::Answer(Answer::Admission(state.register(registration))),
            Command::Renew(pin, keep_alive) => Applied::Answer(Answer::Renewed(state.renew(pin, keep_alive))),
            Command::Change(Change::OrderFor(version, _)) if version < state.roster.version => {
                Applied::Answer(Answer::Outdated(state.roster.clone()))
            }
            Command::Change(change) => Applied::Answer(Answer::Changed(state.change(change))),
            Command::RenewStamp(of, random) => Applied::Answer(Answer::Stamped(state.renew_stamp(of, random))),
            Command::Seal(seal) => Applied::Verdicts(state.seal(seal)),
        };
        self.advance(state.sealed, state.horizon);
        applied
    }

    /// No command seals more than one epoch.
    fn note_unshared(&self, commands: u64) {
        self.change_progress(|at| at.shared = at.shared.max(Epoch(at.sealed.0.saturating_sub(commands))));
    }

    /// Another machine may have given out watermarks from this seat even after this process had registered.
    fn note_tenure(&self, tenure: Tenure) {
        self.change_progress(|at| {
            if std::mem::replace(&mut at.tenure, tenure) != tenure {
                at.inherited = at.sealed;
                at.rejoined_at = at.rejoined_at.map(|epoch| epoch.max(at.sealed));
            }
        });
    }

    fn neighbours(&self, seat: usize) -> Vec<Peer> {
        let roster = self.state.lock().roster.clone();
        let Some(&holder) = roster.seats.get(&seat) else { return Vec::new() };
        let zone = &roster.member(holder).zone;
        let others = roster.members().filter(|&(node, it)| node != holder && it.zone == *zone && !roster.is_lost(node));
        others.take(MAX_NEIGHBOURS).map(|(node, _)| roster.peer(node).clone()).collect()
    }

    /// A member takes part before it registers. So one that went back just as an upgrade was finished gets here.
    fn check(&self) -> io::Result<()> {
        let state = self.state.lock();
        let version = state.founding.map(|_| state.roster.cluster_version);
        let checked = version.map_or(Ok(()), |version| self.versions.check("the coordinator's log", version));
        checked.map_err(|reason| io::Error::new(io::ErrorKind::Unsupported, reason))
    }

    /// A member that took itself for a majority would fork the log, and so could two that had one seat.
    fn objection(
        seat: &Seat,
        address: &str,
        snapshot: &[Bytes],
        commands: impl Iterator<Item = Command>,
    ) -> Option<String> {
        let state = State::registered_by(snapshot, commands)?;
        // The member's own snapshot had none when it started, but it may have adopted a peer's.
        if let Some(reason) = Leftover::objection("another member of the coordinator", &state.leftovers()) {
            return Some(reason);
        }
        let (founded, given) = (state.founding?.copies, seat.peers.len());
        if founded != given {
            return Some(format!(
                "this directory's cluster was founded with {founded} seeds, and the node was given {given}"
            ));
        }
        // The log of a copy may be the longer. To adopt it would lose all that was written here since the copying.
        if let Some((name, stamp)) = Stamp::in_receipt(&seat.receipt).filter(|_| seat.absent.is_none())
            && !state.stamps.0.may_have_given(&name, stamp)
        {
            return Some(format!(
                "the best of the members' logs lacks the last registration of {name}. So one member's directory has been in a \
                 copy of this cluster, or two are older copies. Put the right ones back. If the one that was in the copy has \
                 none, stop it and move its directory aside. Delete nothing, since any of them may hold the only whole log"
            ));
        }
        let successor = state.roster.successor(seat.me, address).filter(|_| !seat.takes_back)?;
        Some(format!("this member of the coordinator has been replaced by the node at {successor}. {TAKING_BACK}"))
    }

    fn successor(
        seat: usize,
        address: &str,
        is_empty: bool,
        snapshot: &[Bytes],
        commands: impl Iterator<Item = Command>,
    ) -> Option<Address> {
        let roster = State::registered_by(snapshot, commands)?.roster;
        let &node = roster.seats.get(&seat)?;
        let has_moved = is_empty && roster.has_moved_from(node, &address.into());
        roster.successor(seat, address).or(has_moved.then(|| roster.peer(node).address())).cloned()
    }

    /// Only the snapshot is sure to have been committed, so any other address in the log leaves it in doubt.
    fn changes_hands(
        seat: usize,
        address: &str,
        snapshot: &[Bytes],
        mut commands: impl Iterator<Item = Command>,
    ) -> bool {
        let is_anothers =
            |roster: &Roster| roster.seats.get(&seat).is_some_and(|&it| roster.member(it).address != address);
        State::registered_by(snapshot, std::iter::empty()).is_some_and(|state| is_anothers(&state.roster))
            || commands
                .any(|it| matches!(it, Command::Register(it) if it.seat == Some(seat) && it.member.address != address))
    }

    fn is_held_at(seat: usize, address: &str, snapshot: &[Bytes], commands: impl Iterator<Item = Command>) -> bool {
        let Some(State { roster, .. }) = State::registered_by(snapshot, commands) else { return false };
        roster.seats.get(&seat).is_some_and(|&node| roster.member(node).address == address)
    }

    /// Epochs are sealed at least once a second, so they stand for all commands. Their eras tell what is too old for our log.
    async fn has_all_applied_by(
        (rpc, peer): (&Rpc, &Peer),
        own_snapshot: &[Bytes],
        snapshot: &[Bytes],
        commands: impl Iterator<Item = Command> + Send,
        shared: Option<usize>,
    ) -> bool {
        let first = match Overlap::of(own_snapshot, snapshot, commands, shared) {
            Overlap::Whole => return true,
            Overlap::Before(epoch) => epoch,
            Overlap::Unknown => return false,
        };
        matches!(rpc.call(peer, &Follow { first, most: 1 }).await, Ok(Followed::Epochs(sealed)) if sealed.is_empty())
    }

    fn snapshot(&self) -> Vec<Bytes> {
        self.state.lock().snapshot()
    }

    fn restore(&self, snapshot: &[Bytes]) -> io::Result<()> {
        let restored = State::restore(snapshot)?;
        let mut state = self.state.lock();
        *state = restored;
        self.advance(state.sealed, state.horizon);
        Ok(())
    }
}

#[test]
fn a_quorums_epoch_is_announced_only_as_far_as_two_members_know_the_log() {
    let ledger = Ledger::default();
    ledger.advance(Epoch(4), Epoch(0));
    ledger.note_unshared(0);
    ledger.raise_quorum_epoch(Epoch(5));
    assert_eq!(ledger.progress.borrow().announced, Epoch(4));
    ledger.advance(Epoch(6), Epoch(0));
    ledger.note_unshared(2);
    assert_eq!(ledger.progress.borrow().announced, Epoch(4));
    ledger.note_unshared(0);
    assert_eq!(ledger.progress.borrow().announced, Epoch(5));
    ledger.raise_watermark(Epoch(7));
    assert_eq!(ledger.progress.borrow().announced, Epoch(7));
}

#[test]
fn an_epoch_is_not_announced_on_the_reports_of_replicas_that_are_beyond_the_log() {
    let ledger = Ledger::default();
    ledger.advance(Epoch(23), Epoch(22));
    ledger.note_unshared(0);
    ledger.learn_seen(Epoch(24));
    ledger.raise_quorum_epoch(Epoch(23));
    assert_eq!(ledger.progress.borrow().announced, Epoch(22));
    ledger.advance(Epoch(24), Epoch(0));
    assert_eq!(ledger.progress.borrow().announced, Epoch(23));
}

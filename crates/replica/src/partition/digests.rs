//! Keeps a partition's replica from passing on a result that it alone has come to.
//!
//! Applying an epoch is meant to be deterministic. Bad memory, or a build that cuts words differently, would break
//! that without failing any checksum. So each replica tells its peers a hash of each epoch's output, its *digest*, and
//! an epoch is *confirmed* once one peer has the same. Until then its feeds and results go to nobody, and it stays out
//! of the checkpoint. That adds no wait for a third replica: the watermark needs two in any case. Reads wait for it too, but
//! must go on when both peers are down, and then rely on a [second look](super::second_look).
//!
//! A replica that finds no peer on its side first applies the epoch again, from its checkpoint and its log. Only if it
//! gets the same once more does it accept a [`Verdict`].

use crate::context::Context;
use crate::home::Verdict;
use crate::keeper::lineage::Lineage;
use crate::messages::{Digest, DigestReport, ReadDigests};
use crate::replica::Replica;
use epochal_model::{Epoch, NodeId, PartitionId, ReplicaSet};
use epochal_routes::messages::Refusal;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{future::pending, ops::Range, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Far more epochs than there are above the horizon.
const KEPT: usize = 8192;
const MAX_DIGESTS_IN_REPLY: usize = 256;
/// A replica that hears from no peer must still flush, once it has this many epochs too many in memory.
const MAX_EPOCHS_HELD_BACK: u64 = 1024;
/// How long a request waits for a digest that is still to come.
const DIGEST_WAIT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);
/// Reads wait so long for a peer's digest. Some peer has it, or their epoch would be above the watermark.
const READ_TIMEOUT: Duration = Duration::from_millis(250);
/// How long two replicas that differ wait for the third. They take turns, so that one of them goes on serving.
const TIE_TIMEOUT: Duration = Duration::from_secs(1);

impl DigestReport {
    fn of(&self, epoch: Epoch) -> Option<Digest> {
        self.digests.get(epoch.0.checked_sub(self.first.0)? as usize).copied()
    }

    fn end(&self) -> Epoch {
        Epoch(self.first.0 + self.digests.len() as u64)
    }
}

/// An epoch about which a peer differs, and all that the replica had worked out, to compare with its next try.
pub(crate) struct Doubt {
    pub epoch: Epoch,
    own: DigestReport,
}

/// Why a replica cannot go on as it is.
pub(crate) enum Divergence {
    /// A peer got something else out of an epoch, and none got the same.
    Doubted(Doubt),
    Judged(Verdict),
}

/// A replica's own digests, and what it has heard of its peers'.
pub(crate) struct Digests(watch::Sender<State>);

struct State {
    own: DigestReport,
    /// By the peer's place in the replica set.
    heard: BTreeMap<usize, DigestReport>,
    /// The places of the peers that have yet to reply, or that had more to tell than fitted.
    awaited: BTreeSet<usize>,
    has_peers: bool,
    /// The epochs from `first_confirmed` up to this one are confirmed.
    unconfirmed: Epoch,
    /// Of earlier epochs some were passed over, since a peer had forgotten them. The horizon is past those.
    first_confirmed: Epoch,
    /// Epochs that are still to be applied, and whose records are first-hand.
    first_hand: BTreeSet<Epoch>,
    /// The unconfirmed epoch for which reads last had to wait, and since when.
    read_since: Option<(Epoch, Instant)>,
    /// Its digests from before it last began again over a doubt.
    earlier: Option<DigestReport>,
}

impl Digests {
    pub fn new(checkpoint: Epoch, lineage: Lineage, has_peers: bool, earlier_doubt: Option<Doubt>) -> Digests {
        let first = checkpoint.next();
        Digests(watch::Sender::new(State {
            own: DigestReport { lineage, first, digests: VecDeque::new() },
            heard: BTreeMap::new(),
            awaited: BTreeSet::new(),
            has_peers,
            unconfirmed: first,
            first_confirmed: first,
            first_hand: BTreeSet::new(),
            read_since: None,
            earlier: earlier_doubt.map(|doubt| doubt.own),
        }))
    }

    pub fn note_first_hand(&self, epoch: Epoch) {
        self.0.send_if_modified(|state| {
            state.first_hand.insert(epoch);
            false
        });
    }

    pub fn record(&self, epoch: Epoch, input: u64, output: u64) {
        self.0.send_modify(|state| {
            assert_eq!(epoch, state.own.end(), "epochs are applied in order");
            let is_first_hand = state.first_hand.remove(&epoch);
            state.own.digests.push_back(Digest { input, output, is_first_hand });
            if state.own.digests.len() > KEPT {
                state.own.digests.pop_front();
                state.own.first = state.own.first.next();
            }
            state.confirm();
        });
    }

    pub(super) fn hear(&self, place: usize, report: DigestReport) {
        self.0.send_modify(|state| {
            if report.digests.len() < MAX_DIGESTS_IN_REPLY {
                state.awaited.remove(&place);
            } else {
                state.awaited.insert(place);
            }
            state.heard.insert(place, report);
            state.confirm();
        });
    }

    fn stop_awaiting(&self, place: usize) {
        self.0.send_if_modified(|state| {
            let was_awaited = state.awaited.remove(&place);
            state.confirm();
            was_awaited
        });
    }

    /// Waits until an epoch is confirmed, and gives the first that is not.
    pub async fn await_confirmed(&self, epoch: Epoch, max_wait: Duration) -> Result<Epoch, Refusal> {
        timeout(max_wait, self.until(|state| state.unconfirmed > epoch)).await.map_err(|_| Refusal::Behind)?;
        let state = self.0.borrow();
        if epoch < state.first_confirmed { Err(Refusal::Collected) } else { Ok(state.unconfirmed) }
    }

    /// The epochs that are confirmed, since the last that was passed over.
    pub fn confirmed(&self) -> Range<Epoch> {
        let state = self.0.borrow();
        state.first_confirmed..state.unconfirmed
    }

    /// Waits until an epoch that has been applied is confirmed or disputed, or no peer has been heard for long.
    pub async fn await_peers(&self, epoch: Epoch) -> Result<(), Refusal> {
        loop {
            let unconfirmed = self.confirmed().end;
            if unconfirmed > epoch {
                return Ok(());
            }
            let mut since = Instant::now();
            self.0.send_if_modified(|state| {
                state.read_since = state.read_since.filter(|&(wanted, _)| wanted == unconfirmed);
                since = state.read_since.get_or_insert((unconfirmed, since)).1;
                false
            });
            let news = self.until(|state| state.unconfirmed > unconfirmed || state.doubt().is_some());
            let is_alone = timeout_at(since + READ_TIMEOUT, news).await.is_err();
            self.check_undisputed(epoch)?;
            if is_alone {
                return Ok(());
            }
        }
    }

    /// Refuses an epoch if a peer is known to differ about it or an earlier one, and none to agree.
    fn check_undisputed(&self, epoch: Epoch) -> Result<(), Refusal> {
        let doubt = self.0.borrow().doubt();
        if doubt.is_some_and(|doubted| doubted <= epoch) { Err(Refusal::Behind) } else { Ok(()) }
    }

    /// The horizon to give the store, so that it checkpoints only what is confirmed.
    pub fn hold_back(&self, horizon: Epoch) -> Epoch {
        let confirmed = self.0.borrow().unconfirmed.0 - 1;
        Epoch(confirmed.clamp(horizon.0.saturating_sub(MAX_EPOCHS_HELD_BACK), horizon.0))
    }

    /// Tells a peer this replica's digests, once it has the first that is asked for.
    pub async fn report(&self, ReadDigests { first, .. }: ReadDigests) -> Result<DigestReport, Refusal> {
        timeout(DIGEST_WAIT, self.until(|state| state.own.end() > first)).await.map_err(|_| Refusal::Behind)?;
        let own = &self.0.borrow().own;
        let first = first.max(own.first);
        let digests = own.digests.range((first.0 - own.first.0) as usize..).take(MAX_DIGESTS_IN_REPLY);
        Ok(DigestReport { lineage: own.lineage.clone(), first, digests: digests.copied().collect() })
    }

    async fn until(&self, condition: impl Fn(&State) -> bool) {
        let _ = self.0.subscribe().wait_for(condition).await;
    }

    /// Has epochs confirmed, until there is one about which this replica cannot go on as it is.
    pub async fn compare(
        &self,
        context: &Context,
        partition: PartitionId,
        me: NodeId,
        replica: &Replica,
    ) -> Divergence {
        let replicas = context.coordinator.roster().replicas(ReplicaSet::Partition(partition)).to_vec();
        self.0.send_modify(|state| state.awaited.extend(0..replicas.len()));
        let listeners = (0..replicas.len()).map(|place| self.listen(context, partition, me, place));
        let turn = replicas.iter().position(|&node| node == me).unwrap_or(0) as u32;
        tokio::select! {
            biased;
            _ = join_all(listeners.collect::<Vec<_>>()) => pending().await,
            divergence = self.judge(replica, TIE_TIMEOUT * (1 + turn)) => divergence,
        }
    }

    /// Keeps a request waiting at one peer, so that its digest is on the way as soon as it has one.
    async fn listen(&self, context: &Context, partition: PartitionId, me: NodeId, place: usize) {
        loop {
            let roster = context.coordinator.roster();
            // A partition that has been retired is about to be closed.
            let Some(&node) = roster.replicas(ReplicaSet::Partition(partition)).get(place) else { return };
            if node == me {
                self.stop_awaiting(place);
                sleep(DIGEST_WAIT).await;
                continue;
            }
            let request = ReadDigests { partition, first: self.0.borrow().unconfirmed };
            let Ok(Ok(Ok(report))) = timeout(2 * DIGEST_WAIT, context.rpc.call(roster.peer(node), &request)).await
            else {
                self.stop_awaiting(place);
                sleep(RETRY).await;
                continue;
            };
            let end = report.end();
            self.hear(place, report);
            self.until(|state| state.unconfirmed >= end || state.doubt().is_some()).await;
            // A peer that differs may think better of it.
            if self.0.borrow().doubt().is_some() {
                sleep(RETRY).await;
            }
        }
    }

    /// Waits for a difference that the third replica does not settle in this one's favour.
    async fn judge(&self, replica: &Replica, tie_timeout: Duration) -> Divergence {
        loop {
            self.until(|state| state.doubt().is_some()).await;
            let Some(epoch) = self.0.borrow().doubt() else { continue };
            let is_settled = |state: &State| state.doubt() != Some(epoch);
            let is_alone = |state: &State| state.dissenters(epoch).count() > 1;
            let _ = timeout(tie_timeout, self.until(|state| is_settled(state) || is_alone(state))).await;
            if is_settled(&self.0.borrow()) {
                continue;
            }
            // The fault may have been a passing one. Applying the epoch again shows that, unless it is in the
            // checkpoint.
            if !self.0.borrow().is_reproduced(epoch) && replica.store.checkpoint() < epoch {
                return Divergence::Doubted(Doubt { epoch, own: self.0.borrow().own.clone() });
            }
            if let Some(verdict) = self.0.borrow().verdict(epoch) {
                return Divergence::Judged(verdict);
            }
            tracing::warn!("a peer has another result for epoch {}, and only the third replica can decide", epoch);
            sleep(tie_timeout).await;
        }
    }
}

impl State {
    fn confirm(&mut self) {
        while self.unconfirmed < self.own.end() {
            let epoch = self.unconfirmed;
            let own = self.own.of(epoch).map(|digest| digest.output);
            let agrees = |peer: &DigestReport| peer.of(epoch).is_some_and(|theirs| Some(theirs.output) == own);
            if self.has_peers && !self.heard.values().any(agrees) {
                if !self.may_pass_over(epoch) {
                    return;
                }
                self.first_confirmed = epoch.next();
            }
            self.unconfirmed = epoch.next();
            assert!(self.first_confirmed <= self.unconfirmed, "the confirmed epochs are one range");
        }
    }

    /// Whether a peer has forgotten an epoch that none has confirmed, and there is no more to be learnt about it.
    fn may_pass_over(&self, epoch: Epoch) -> bool {
        let is_forgotten = self.own.first > epoch || self.heard.values().any(|peer| peer.first > epoch);
        let has_yet_to_tell = |place| self.heard.get(place).is_none_or(|peer| peer.end() <= epoch);
        let is_worth_applying_again = self.doubt().is_some() && !self.is_reproduced(epoch);
        is_forgotten && !self.awaited.iter().any(has_yet_to_tell) && !is_worth_applying_again
    }

    fn is_reproduced(&self, epoch: Epoch) -> bool {
        let output = |report: &DigestReport| Some(report.of(epoch)?.output);
        self.earlier.as_ref().and_then(output) == output(&self.own)
    }

    /// The peers that have another output for an epoch, with their digests.
    fn dissenters(&self, epoch: Epoch) -> impl Iterator<Item = (&Lineage, Digest)> {
        let own = self.own.of(epoch);
        let digests = self.heard.values().filter_map(move |peer| Some((&peer.lineage, peer.of(epoch)?)));
        digests.filter(move |(_, theirs)| own.is_some_and(|own| own.output != theirs.output))
    }

    /// The first epoch that is not confirmed, if a peer differs about it.
    fn doubt(&self) -> Option<Epoch> {
        self.dissenters(self.unconfirmed).next().map(|_| self.unconfirmed)
    }

    /// There is one if two peers agree against this replica. They outvote it only if they are two witnesses: if one did
    /// not get from the other a part of its store, or a record, that this replica has from elsewhere.
    fn verdict(&self, epoch: Epoch) -> Option<Verdict> {
        let own = self.own.of(epoch)?;
        let mut dissenters = self.dissenters(epoch);
        let (one_lineage, one) = dissenters.next()?;
        let (other_lineage, other) = dissenters.find(|(_, other)| other.output == one.output)?;
        let may_share_a_record = one.input != own.input && !(one.is_first_hand && other.is_first_hand);
        let is_one_witness = may_share_a_record || self.own.lineage.lacks_what_is_shared_by(one_lineage, other_lineage);
        Some(if is_one_witness { Verdict::Disputed(epoch) } else { Verdict::Outvoted(epoch) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica that was opened at a checkpoint, and has applied epochs with these inputs and outputs since.
    fn replica(lineage: Lineage, checkpoint: u64, epochs: &[(u64, u64)]) -> Digests {
        let digests = Digests::new(Epoch(checkpoint), lineage, true, None);
        for (&(input, output), epoch) in epochs.iter().zip(checkpoint + 1..) {
            digests.record(Epoch(epoch), input, output);
        }
        digests
    }

    fn lineage(node: u16) -> Lineage {
        Lineage::default().continued_by(NodeId(node))
    }

    fn after_hearing<'a>(own: &'a Digests, peers: &[&Digests]) -> watch::Ref<'a, State> {
        peers.iter().enumerate().for_each(|(place, peer)| own.hear(place, peer.0.borrow().own.clone()));
        own.0.borrow()
    }

    #[test]
    fn one_peer_confirms_an_epoch_whatever_the_other_says() {
        let own = replica(lineage(0), 0, &[(1, 1), (2, 2), (3, 3)]);
        let wrong = replica(lineage(1), 0, &[(1, 1), (2, 9)]);
        let behind = replica(lineage(2), 0, &[(1, 1), (2, 2)]);
        assert_eq!(after_hearing(&own, &[&wrong]).unconfirmed, Epoch(2));
        assert_eq!([1, 2].map(|epoch| own.check_undisputed(Epoch(epoch))), [Ok(()), Err(Refusal::Behind)]);
        assert_eq!(own.hold_back(Epoch(3)), Epoch(1));
        assert_eq!(after_hearing(&own, &[&wrong, &behind]).unconfirmed, Epoch(3));
        assert_eq!(own.check_undisputed(Epoch(3)), Ok(()));
    }

    #[tokio::test]
    async fn what_a_peer_has_forgotten_is_passed_over_and_given_to_nobody() {
        let own = replica(lineage(0), 0, &[(1, 1), (2, 2)]);
        drop(after_hearing(&own, &[&replica(lineage(1), 1, &[(2, 2)])]));
        assert_eq!(own.await_confirmed(Epoch(1), Duration::ZERO).await, Err(Refusal::Collected));
        assert_eq!(own.await_confirmed(Epoch(2), Duration::ZERO).await, Ok(Epoch(3)));
    }

    #[test]
    fn what_one_peer_has_forgotten_is_still_compared_with_the_other() {
        let own = replica(lineage(0), 0, &[(1, 1), (2, 2)]);
        own.0.send_modify(|state| state.awaited.extend([0, 1]));
        let forgetful = replica(lineage(1), 2, &[]);
        assert_eq!(after_hearing(&own, &[&forgetful]).unconfirmed, Epoch(1));
        let other = replica(lineage(2), 0, &[(1, 1), (2, 9)]);
        assert_eq!(after_hearing(&own, &[&forgetful, &other]).doubt(), Some(Epoch(2)));
    }

    #[test]
    fn only_two_independent_peers_outvote_a_replica() {
        let verdict = |peers: &[&Digests]| after_hearing(&replica(lineage(0), 5, &[(1, 1)]), peers).verdict(Epoch(6));
        let peer = |lineage, digest| replica(lineage, 5, &[digest]);
        let one = peer(lineage(1), (1, 9));
        assert_eq!(verdict(&[&one]), None);
        assert_eq!(verdict(&[&one, &peer(lineage(2), (1, 8))]), None);
        assert_eq!(verdict(&[&one, &peer(lineage(2), (1, 9))]), Some(Verdict::Outvoted(Epoch(6))));

        let copied = lineage(1).through(Epoch(3)).continued_by(NodeId(2));
        assert_eq!(verdict(&[&one, &peer(copied, (1, 9))]), Some(Verdict::Disputed(Epoch(6))));
    }

    #[test]
    fn peers_with_another_record_are_two_witnesses_only_if_neither_borrowed_it() {
        let verdict = |first_hand: [bool; 2]| {
            let peers = [0, 1].map(|place| {
                let peer = replica(lineage(1 + place as u16), 0, &[]);
                if first_hand[place] {
                    peer.note_first_hand(Epoch(1));
                }
                peer.record(Epoch(1), 9, 9);
                peer
            });
            after_hearing(&replica(lineage(0), 0, &[(1, 1)]), &peers.each_ref()).verdict(Epoch(1))
        };
        assert_eq!(verdict([true, true]), Some(Verdict::Outvoted(Epoch(1))));
        assert_eq!(verdict([true, false]), Some(Verdict::Disputed(Epoch(1))));
    }
}

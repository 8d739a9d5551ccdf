//! Notices that a set has lost an epoch for good.
//!
//! Two replicas had each acknowledged epoch. If both have lost their disks and the third was behind, then once upstream
//! has forgotten that epoch, nobody has it. The set cannot go wrong, since no replica counts or answers before it holds
//! all that was sealed. But it would look as if it were catching up for ever, so those that are furthest on say why
//! not.

use crate::keeper::Keeper;
use crate::messages::Lacks;
use epochal_model::{Epoch, ReplicaSet};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::timeout;

/// How long neither upstream nor a peer may supply an epoch before the peers are asked whether they have it at all.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(3);

impl Keeper<'_> {
    /// Sets or clears the replica's `gap`, given an epoch that upstream no longer has.
    pub(super) async fn look_for_gap(&self, epoch: Epoch) {
        let set = self.set;
        let ask = |peer| timeout(GAP_TIMEOUT, self.context.rpc.call(&peer, &Lacks { set, epoch }));
        let lenders = self.context.lenders(set, self.incarnation.node);
        let replies = join_all(lenders.into_iter().map(ask).collect::<Vec<_>>()).await;
        let gap = is_lost(replies.iter().map(|reply| matches!(reply, Ok(Ok(Ok(true)))))).then(|| describe(set, epoch));
        let before = std::mem::replace(&mut *self.replica.gap.lock(), gap.clone());
        if let (None, Some(gap)) = (before, gap) {
            tracing::error!("{gap}");
        }
    }
}

/// Given whether each peer says that it lacks the epoch. One that is down may yet bring it. A set that has just been
/// retired has no peers, and has lost nothing.
fn is_lost(mut lacks: impl ExactSizeIterator<Item = bool>) -> bool {
    lacks.len() > 0 && lacks.all(|lacks| lacks)
}

fn describe(set: ReplicaSet, epoch: Epoch) -> String {
    let loss = match set {
        ReplicaSet::Partition(_) => "Its writes from that epoch on may be lost, though acknowledged",
        ReplicaSet::Group(_) => "Its postings can be made again from the documents",
    };
    format!(
        "no replica of {set} has epoch {epoch}: two have lost their disks, and the third was behind. {loss}. \
         Put either disk back, or go on with `epochal salvage`"
    )
}

#[test]
fn an_epoch_is_lost_only_if_there_are_peers_and_all_of_them_lack_it() {
    let cases: [&[bool]; 3] = [&[true, true], &[true, false], &[]];
    assert_eq!(cases.map(|lacks| is_lost(lacks.iter().copied())), [true, false, false]);
}

//! Notices a replica that has come to another result than its peers.
//!
//! Applying an epoch is meant to be deterministic. Bad memory, or a build that cuts words differently, would break
//! that without failing any checksum on disk or on the wire. So replicas compare a hash of each epoch's output.

use crate::context::Context;
use crate::messages::ReadDigests;
use bytes::Bytes;
use epochal_model::{Epoch, NodeId, ReplicaSet};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const COMPARE_EVERY: Duration = Duration::from_secs(2);
/// More epochs than can be sealed between two comparisons.
const KEPT: usize = 1024;

pub(crate) type ByEpoch = BTreeMap<Epoch, u64>;

/// The hashes of the epochs applied last.
#[derive(Default)]
pub(crate) struct Digests(Mutex<ByEpoch>);

impl Digests {
    pub fn record<'a>(&self, epoch: Epoch, output: impl IntoIterator<Item = &'a Bytes>) {
        let digest = output.into_iter().fold(0, |digest, bytes| xxh3_64_with_seed(bytes, digest));
        let mut digests = self.0.lock();
        digests.insert(epoch, digest);
        if digests.len() > KEPT {
            digests.pop_first();
        }
    }

    pub fn since(&self, first: Epoch) -> ByEpoch {
        self.0.lock().range(first..).map(|(&epoch, &digest)| (epoch, digest)).collect()
    }

    /// Returns an epoch on which both peers agree against this replica, if there ever is one.
    pub async fn until_outvoted(&self, context: &Context, set: ReplicaSet, me: NodeId) -> Epoch {
        let mut first = Epoch(0);
        loop {
            sleep(COMPARE_EVERY).await;
            let ask = |peer| timeout(COMPARE_EVERY, context.rpc.call_bulk(&peer, &ReadDigests { set, first }));
            let replies = join_all(context.peers(set, me).into_iter().map(ask).collect::<Vec<_>>()).await;
            let [Ok(Ok(Ok(one))), Ok(Ok(Ok(other)))] = &replies[..] else { continue };
            let last = |digests: &ByEpoch| digests.keys().next_back().copied();
            let held_by_all = last(&self.0.lock()).min(last(one)).min(last(other));
            if let Some(epoch) = self.outvoted_by(one, other) {
                return epoch;
            }
            first = held_by_all.unwrap_or(first);
        }
    }

    fn outvoted_by(&self, one: &ByEpoch, other: &ByEpoch) -> Option<Epoch> {
        let outvoted = |(epoch, own): &(&Epoch, &u64)| {
            one.get(epoch).is_some_and(|theirs| theirs != *own && other.get(epoch) == Some(theirs))
        };
        self.0.lock().iter().find(outvoted).map(|(&epoch, _)| epoch)
    }
}

#[test]
fn only_a_replica_that_differs_from_both_peers_is_outvoted() {
    let replica = |outputs: &[&'static str]| {
        let digests = Digests::default();
        outputs.iter().zip(1..).for_each(|(&output, epoch)| digests.record(Epoch(epoch), [&Bytes::from(output)]));
        digests
    };
    let (right, behind, wrong) = (replica(&["a", "b", "c"]), replica(&["a"]), replica(&["a", "B", "c"]));
    assert_eq!(wrong.outvoted_by(&right.since(Epoch(0)), &right.since(Epoch(0))), Some(Epoch(2)));
    assert_eq!(right.outvoted_by(&wrong.since(Epoch(0)), &right.since(Epoch(0))), None);
    assert_eq!(right.outvoted_by(&wrong.since(Epoch(0)), &behind.since(Epoch(0))), None);
}

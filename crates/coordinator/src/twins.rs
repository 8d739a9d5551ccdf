//! Keeps a copy of a cluster from its *twin*, the original, while that still has builds of cluster version 9.
//!
//! Later builds prove which of the two they are of, when they introduce themselves (`platform/rpc/seeds.rs`). These cannot, so
//! their addresses are all that there is to go by. This file goes when version 9 does.

use crate::messages::ReadOverview;
use crate::tuning::client::PROBE_TIMEOUT;
use crate::{Roster, majority};
use epochal_compat::ClusterVersion;
use epochal_platform::rpc::{Peer, Rpc};
use futures::future::join_all;
use tokio::time::timeout;

/// Whether a member is at none of this node's seeds, and its roster lacks a majority of them. `None` if it cannot tell yet.
pub(crate) async fn is_of_a_twin(rpc: &Rpc, member: &Peer) -> Option<bool> {
    let seeds = rpc.seeds();
    let is_seed = |address: &str| seeds.iter().any(|seed| **seed == *address);
    let judge = async {
        let (met, is_ours) = rpc.meet(member).await?;
        // The former address of one of our own may still lead to it, but it introduces itself by the new one.
        if is_seed(&met.address) {
            return Some(false);
        }
        // An unrelated cluster may have the address by now. A twin has our number, and a node that has none yet is of neither.
        if met.cluster.zip(rpc.cluster()).is_some_and(|(theirs, ours)| theirs != ours) {
            return Some(false);
        }
        if met.affiliation.0.is_some() {
            return (is_ours || met.cluster.is_some()).then_some(!is_ours);
        }
        let roster = rpc.call(member, &ReadOverview(0)).await.ok()?.roster.filter(|it| it.layout.is_some())?;
        Some(roster.members().filter(|(_, node)| is_seed(&node.address)).count() < majority(seeds.len()))
    };
    timeout(PROBE_TIMEOUT, judge).await.ok()?
}

/// Where the roster leads to a twin's members, whose old builds would answer for this cluster's nodes. It takes a majority of
/// them, since one alone may be our own, and have been cut off while the others moved.
pub(crate) async fn running_twin<'a>(rpc: &Rpc, roster: &'a Roster) -> Option<&'a Peer> {
    roster.check_all_support(ClusterVersion::V10).err()?;
    let seeds = rpc.seeds();
    let listed = roster.seats.values().map(|&node| roster.peer(node));
    let elsewhere = Vec::from_iter(listed.filter(|peer| !seeds.contains(peer.address())));
    let verdicts = join_all(Vec::from_iter(elsewhere.iter().map(|peer| is_of_a_twin(rpc, peer)))).await;
    let mut twins = elsewhere.into_iter().zip(verdicts).filter(|&(_, verdict)| verdict == Some(true));
    let (twin, _) = twins.nth(majority(seeds.len()) - 1)?;
    may_lead_to_an_old_build(rpc, roster).await.then_some(twin)
}

/// The roster itself tells only which builds ran when the disks were copied. A silent node may come back with its old one, unless the
/// twin's upgrade is finished.
async fn may_lead_to_an_old_build(rpc: &Rpc, roster: &Roster) -> bool {
    let meet = async |node| {
        let met = timeout(PROBE_TIMEOUT, rpc.meet(roster.peer(node))).await.ok().flatten();
        (node, met.map(|(met, _)| met))
    };
    let mut met = join_all(Vec::from_iter(roster.members().map(|(node, _)| meet(node)))).await;
    met.retain(|(_, met)| {
        met.as_ref()
            .is_none_or(|it| it.address != **rpc.address() && it.cluster.is_none_or(|it| Some(it) == rpc.cluster()))
    });
    let is_finished =
        met.iter().any(|(_, it)| it.as_ref().and_then(|it| it.cluster_version) >= Some(ClusterVersion::V10));
    met.iter().any(|(node, met)| match met {
        Some(met) => met.affiliation.0.is_none(),
        None => !is_finished && roster.versions(*node).newest < ClusterVersion::V10,
    })
}

//! Tells a member of this cluster from one of its *twin*: the cluster from whose disks this one's were copied.
//!
//! Both have the same id and the same names, and the copy's roster has the original's addresses until each of its nodes has
//! registered. But the original's roster has none of the copy's.

use crate::messages::ReadOverview;
use crate::tuning::client::PROBE_TIMEOUT;
use epochal_platform::rpc::{Peer, Rpc};
use tokio::time::timeout;

/// Whether a member knows neither this node's address nor any of its seeds. `None` if it cannot tell yet.
pub(crate) async fn is_of_a_twin(rpc: &Rpc, seeds: &[String], member: &Peer) -> Option<bool> {
    let overview = timeout(PROBE_TIMEOUT, rpc.call(member, &ReadOverview(0))).await.ok()?.ok()?;
    let roster = overview.roster.filter(|roster| roster.layout.is_some())?;
    if roster.members().any(|(_, node)| *node.address == **rpc.address() || seeds.contains(&node.address)) {
        return Some(false);
    }
    // The old address of one of our own may still lead to it, but it introduces itself by the new one.
    timeout(PROBE_TIMEOUT, rpc.finds_running(member)).await.ok()?.then_some(true)
}

//! Asks a node how it is doing, from a process that is not in the cluster.

use epochal_gateway::ReadHealth;
use epochal_model::NodeState;
use epochal_platform::Host;
use epochal_platform::rpc::{Peer, Rpc};
use std::{io, time::Duration};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(5);

/// The state of the node at an address.
pub async fn state_of(host: &Host, address: &str) -> io::Result<NodeState> {
    let rpc = Rpc::bind(host, "127.0.0.1:0", "127.0.0.1:0").await?;
    let health = timeout(TIMEOUT, rpc.call(&Peer::anyone_at(address), &ReadHealth)).await?;
    Ok(health.map_err(io::Error::other)?.state)
}

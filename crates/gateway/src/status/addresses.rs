//! Where clients reach the gateways, for those clients that replace their list with the cluster's own.

use super::TIMEOUT;
use crate::Gateway;
use epochal_model::{Member, NodeState, Status};
use epochal_platform::requests;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, future::ready, pin::pin, sync::Arc, time::Duration};
use tokio::time::timeout;

/// Python's client gives each gateway 100 ms to list the nodes, and fails its own request if none does.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(40);

requests! {
    401 => ReadHttpAddress -> String,
}

#[derive(Serialize, Deserialize)]
struct ReadHttpAddress;

/// Each node with whether it answers, and by their names the addresses of the gateways that do.
pub type Nodes = (Vec<(Member, bool)>, Arc<BTreeMap<String, String>>);

impl Gateway {
    /// The nodes. If one is slow to answer, a client that `is_hasty` gets those of the last survey, less any that has
    /// fallen silent since.
    pub async fn nodes(&self, is_hasty: bool) -> Nodes {
        let mut survey = pin!(join(self.shared_status(), self.http_addresses()));
        let (status, addresses) = match timeout(CLIENT_TIMEOUT, &mut survey).await {
            Ok(heard) => heard,
            Err(_) => match self.last_nodes().filter(|_| is_hasty) {
                Some(nodes) => return nodes,
                None => survey.await,
            },
        };
        (members_of(&status), addresses)
    }

    /// `None` if a node may have come or come back since, or most have gone.
    fn last_nodes(&self) -> Option<Nodes> {
        let (status, addresses, roster) =
            (self.0.statuses.last()?, self.0.http_addresses.last()?, self.0.coordinator.roster());
        let mut members = members_of(&status);
        for ((node, _), (member, answers)) in roster.members().zip(&mut members) {
            let was_heard = *answers && (!member.roles.gateway || addresses.contains_key(&member.name));
            if !was_heard && self.0.rpc.is_responsive(roster.peer(node)) {
                return None;
            }
            *answers &= !self.0.rpc.has_long_been_silent(roster.peer(node));
        }
        (status.roster_version == roster.version && self.is_connected()).then_some((members, addresses))
    }

    /// Tells other gateways from now on where clients reach this one, as `host:port`. It may be called only once.
    pub fn publish_http_address(&self, address: String) {
        self.0.rpc.serve(move |ReadHttpAddress| ready(address.clone()));
    }

    /// Those of the gateways that answer, by their names.
    async fn http_addresses(&self) -> Arc<BTreeMap<String, String>> {
        let gateway = self.0.clone();
        let gather = async move {
            let roster = gateway.coordinator.roster();
            let asked = roster.members().filter(|(_, member)| member.roles.gateway).map(|(node, member)| {
                let reply = timeout(
                    gateway.rpc.timeout_for(roster.peer(node), TIMEOUT),
                    gateway.rpc.call(roster.peer(node), &ReadHttpAddress),
                );
                async move { Some((member.name.clone(), reply.await.ok()?.ok()?)) }
            });
            join_all(asked.collect::<Vec<_>>()).await.into_iter().flatten().collect()
        };
        self.0.http_addresses.lasting_answer(&self.0.host, gather).await
    }
}

fn members_of(status: &Status) -> Vec<(Member, bool)> {
    status.nodes.iter().map(|node| (node.member.clone(), node.state != NodeState::Unreachable)).collect()
}

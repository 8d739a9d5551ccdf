//! Where clients reach the gateways, for those clients that replace their list with the cluster's own.

use super::PATIENCE;
use crate::Gateway;
use epochal_platform::requests;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, future::ready, sync::Arc};
use tokio::time::timeout;

requests! {
    401 => ReadHttpAddress -> String,
}

#[derive(Serialize, Deserialize)]
struct ReadHttpAddress;

impl Gateway {
    /// Tells other gateways from now on where clients reach this one, as `host:port`. It may be called only once.
    pub fn publish_http_address(&self, address: String) {
        self.0.rpc.serve(move |ReadHttpAddress| ready(address.clone()));
    }

    /// Those of the gateways that answer, by their names.
    pub async fn http_addresses(&self) -> Arc<BTreeMap<String, String>> {
        let gateway = self.0.clone();
        let gather = async move {
            let roster = gateway.coordinator.roster();
            let asked = roster.members().filter(|(_, member)| member.roles.gateway).map(|(node, member)| {
                let reply = timeout(PATIENCE, gateway.rpc.call(roster.peer(node), &ReadHttpAddress));
                async move { Some((member.name.clone(), reply.await.ok()?.ok()?)) }
            });
            join_all(asked.collect::<Vec<_>>()).await.into_iter().flatten().collect()
        };
        self.0.http_addresses.lasting_answer(&self.0.host, gather).await
    }
}

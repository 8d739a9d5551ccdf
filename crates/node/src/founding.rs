//! Founds a cluster by an order to its running members.
//!
//! A flag that founds one can be left in a node's settings, and then founds another once the disks are lost. An order is kept nowhere.

use crate::Node;
use epochal_coordinator::Founding;
use epochal_model::Size;
use epochal_platform::rpc::{Peer, Rpc};
use epochal_platform::{Host, requests};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const POLL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(5);

requests! {
    420 => Found -> Option<u64>,
}

/// Has a member found a cluster, unless it knows of one, which it then names. Builds of cluster version 9 refuse it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Found(pub Size);

impl Node {
    pub(crate) fn found(&self, size: Size) -> Option<u64> {
        let cluster = self.rpc.cluster();
        // A directory that has been in a cluster founds no other, whatever it is told.
        if let (None, Some(coordinator)) = (cluster, &self.coordinator) {
            let copies = self.client.members().len();
            self.client.found(Founding { cluster: self.host.random().max(1), size, copies });
            coordinator.found();
        }
        cluster
    }
}

/// Has the members at these seeds found a cluster, unless they have one, and gives its number. It waits for as long as that takes,
/// and now and then tells `report` what for.
pub async fn found(host: &Host, seeds: &[String], size: Size, report: impl Fn(String)) -> io::Result<u64> {
    let rpc = Rpc::bind(host, "127.0.0.1:0", "127.0.0.1:0").await?;
    rpc.introduce_as("founder", None, seeds.len());
    let members = Vec::from_iter(seeds.iter().enumerate().map(|(seat, seed)| Peer::member(seat, seed)));
    let mut reported = Instant::now();
    loop {
        let ask = async |member| match timeout(TIMEOUT, rpc.call(member, &Found(size))).await {
            Ok(Ok(cluster)) => Ok(cluster),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(format!("{member} is silent")),
        };
        let answers = join_all(members.iter().map(ask)).await;
        if let Some(cluster) = answers.iter().flatten().flatten().next().copied().or(rpc.cluster()) {
            return Ok(cluster);
        }
        if reported.elapsed() > TIMEOUT {
            let failure = answers.into_iter().find_map(Result::err);
            report(failure.unwrap_or_else(|| "the members answer, and their logs say why they do not go on".into()));
            reported = Instant::now();
        }
        sleep(POLL).await;
    }
}

//! Founds a cluster by an order to its running members.
//!
//! A flag that founds one can be left in a node's settings, and then founds another once the disks are lost. An order is kept nowhere.

use crate::Node;
use epochal_coordinator::Founding;
use epochal_model::Size;
use epochal_platform::rpc::{Error, Peer, Rpc, cluster_uuid};
use epochal_platform::{Host, requests};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const POLL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(5);

requests! {
    420 => Found -> Option<u64>,
    421 => ReadCluster -> Option<u64>,
}

/// Has a member found a cluster, unless it knows of one, which it then names. Builds of cluster version 9 refuse it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Found(pub Size);

/// Asks which cluster a member is of, or has only heard of from a peer. Builds before cluster version 11 refuse it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadCluster;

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

/// Has the members at these seeds found a cluster, unless they have one, and gives its number once most of them have joined it.
/// It waits for as long as that takes, and now and then tells `report` what for.
pub async fn found(host: &Host, seeds: &[String], size: Size, report: impl Fn(String)) -> io::Result<u64> {
    let rpc = Rpc::bind(host, "127.0.0.1:0", "127.0.0.1:0").await?;
    rpc.introduce_as("founder", None, seeds.len());
    let members = Vec::from_iter(seeds.iter().enumerate().map(|(seat, seed)| Peer::member(seat, seed)));
    let mut reported = Instant::now();
    loop {
        let heard = join_all(members.iter().map(|member| heard_by(&rpc, member))).await;
        // This comes second, so that a cluster which is just being founded is seen to have a member.
        let met = join_all(members.iter().map(|member| rpc.meet(member))).await;
        let cluster_of = |seat: usize| {
            let (member, _) = met[seat].as_ref()?;
            member.cluster.filter(|_| (member.seat, member.seats) == (Some(seat), seeds.len()))
        };
        let joined = Vec::from_iter((0..seeds.len()).filter_map(cluster_of));
        let has_a_majority = |cluster: &&u64| joined.iter().filter(|it| it == cluster).count() > seeds.len() / 2;
        if let Some(&cluster) = joined.iter().find(has_a_majority) {
            return Ok(cluster);
        }
        let obstacle = match (Result::<Vec<_>, _>::from_iter(heard), joined.first()) {
            (Err(failure), _) => failure,
            (_, Some(&cluster)) => {
                format!("only one of the seeds has a directory of cluster {}", cluster_uuid(cluster))
            }
            (Ok(heard), None) => {
                if met.iter().all(Option::is_some) {
                    check_none_remembers(&members, &heard)?;
                    join_all(members.iter().map(|member| timeout(TIMEOUT, rpc.call(member, &Found(size))))).await;
                }
                "the members answer, and their logs say why they do not go on".into()
            }
        };
        if reported.elapsed() > TIMEOUT {
            report(obstacle);
            reported = Instant::now();
        }
        sleep(POLL).await;
    }
}

/// The cluster that a member knows of, as far as its build can say.
async fn heard_by(rpc: &Rpc, member: &Peer) -> Result<Option<u64>, String> {
    match timeout(TIMEOUT, rpc.call(member, &ReadCluster)).await {
        Ok(Ok(cluster)) => Ok(cluster),
        Ok(Err(Error::Refused(_))) => Ok(None),
        Ok(Err(error)) => Err(error.to_string()),
        Err(_) => Err(format!("{member} is silent")),
    }
}

/// A process that has heard of a cluster has its roster and epochs in memory, and joins no other.
fn check_none_remembers(members: &[Peer], heard: &[Option<u64>]) -> io::Result<()> {
    let Some(&cluster) = heard.iter().flatten().next() else { return Ok(()) };
    let waiting = members.iter().zip(heard).filter(|(_, cluster)| cluster.is_some());
    Err(io::Error::other(format!(
        "nothing was founded. No seed has a directory of cluster {}, but {} met it before it was gone, and would join no other. \
         Restart every node that was started beside it, and give this command again",
        cluster_uuid(cluster),
        Vec::from_iter(waiting.map(|(member, _)| member.to_string())).join(" and ")
    )))
}

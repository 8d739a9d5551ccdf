//! Somebody who adds and removes nodes, with no regard for the faults that are going on.

use crate::coverage::{self, Landmark};
use crate::{Cluster, Simulation};
use epochal_model::{Error, ErrorKind, Order, ReplicaSet, Roles, Status};
use std::num::NonZeroU32;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Time for a node to take four replicas and to give them back, one after another, while few epochs are sealed.
const SETTLING: Duration = Duration::from_secs(120);

impl Cluster {
    /// The cluster as a gateway sees it, if that one answers.
    pub async fn status(&self, gateway: usize) -> Option<Status> {
        let status = self.run_on(gateway, |gateway| async move { gateway.status().await })?;
        timeout(Duration::from_secs(1), status).await.ok()?.ok()
    }

    /// Has a node drained. It is switched off once it has been removed. `None` if the gateway does not answer.
    pub async fn remove(&self, gateway: usize, node: usize) -> Option<Result<(), Error>> {
        self.dismiss(node);
        let outcome = self.order(gateway, Order::Remove(vec![self.shape.members[node].name.clone()])).await;
        if matches!(&outcome, Some(Err(error)) if error.kind != ErrorKind::OutcomeUnknown) {
            self.retain(node);
        }
        outcome
    }

    /// Sets the delay after which a silent node's replicas are rebuilt elsewhere.
    pub async fn rebuild_after(&self, delay: Duration) {
        let order = Order::Set { rebuild_after: Some(delay), copy_rate: NonZeroU32::new(1) };
        self.order(self.shape.gateways()[0], order).await.expect("it serves").expect("it takes a policy");
    }

    /// Gives an order. `None` if the gateway does not answer.
    pub async fn order(&self, gateway: usize, order: Order) -> Option<Result<(), Error>> {
        tracing::info!("the operator orders {order:?}");
        let patience = Duration::from_secs(1);
        let given = self.run_on(gateway, |gateway| async move { gateway.order(order, patience).await })?;
        let outcome = timeout(2 * patience, given).await.ok()?.ok()?;
        tracing::info!("node {gateway} answers the order with {outcome:?}");
        Some(outcome)
    }

    /// Waits until a gateway's status meets a condition. Panics if it does not in good time.
    pub async fn await_status(&self, gateway: usize, condition: impl Fn(&Status) -> bool) -> Status {
        let deadline = Instant::now() + SETTLING;
        loop {
            match self.status(gateway).await {
                Some(status) if condition(&status) => return status,
                status => assert!(Instant::now() < deadline, "still waiting after {SETTLING:?}: {status:#?}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Switches a node on, or has one drained. The order may be refused, or lost.
pub(crate) async fn change_something(Simulation { cluster, dice, .. }: &Simulation) {
    let node = *dice.pick(&cluster.shape.having(|roles| !roles.gateway && !roles.coordinator));
    if cluster.is_off(node) {
        cluster.switch_on(node);
    } else {
        cluster.remove(*dice.pick(&cluster.shape.gateways()), node).await;
    }
}

/// Without faults, every move must end and leave each zone even, with no files but those of the replicas that count.
pub(crate) async fn await_settled(Simulation { cluster, .. }: &Simulation) {
    let is_settled = |status: &Status| status.moves.is_empty() && status.nodes.iter().all(|it| !it.lost && !it.leaving);
    cluster.await_status(cluster.shape.gateways()[0], is_settled).await;
    // Nodes hear of the last change when they next check in.
    sleep(Duration::from_secs(4)).await;
    cluster.await_serving().await;
    let Status { nodes, partitionings, groupings, .. } =
        cluster.await_status(cluster.shape.gateways()[0], is_settled).await;
    let partitions =
        if cluster.shape.repartitions() { partitionings[0].count.into() } else { cluster.shape.partitions() };
    let groups = if cluster.shape.regroups() { groupings[0].count.into() } else { cluster.shape.sets(|it| it.terms) };

    for zone in ["a", "b", "c"] {
        let assert_even = |role: fn(Roles) -> bool, kind: fn(&&ReplicaSet) -> bool, sets: usize| {
            let able = nodes.iter().filter(|node| node.member.zone == zone && role(node.member.roles));
            let loads = Vec::from_iter(able.map(|node| node.holds.iter().filter(kind).count()));
            let is_even = loads.iter().all(|load| loads.iter().all(|other| *load <= other + 1));
            assert!(is_even && loads.iter().sum::<usize>() == sets, "zone {zone}: {nodes:#?}");
        };
        assert_even(|roles| roles.documents, |set| matches!(set, ReplicaSet::Partition(_)), partitions);
        assert_even(|roles| roles.terms, |set| matches!(set, ReplicaSet::Group(_)), groups);
    }
    for (node, member) in cluster.shape.members.iter().enumerate() {
        let holds = nodes.iter().filter(|it| it.member.name == member.name).flat_map(|it| &it.holds);
        let kept = Vec::from_iter(holds.map(ToString::to_string).chain(["coordinator".into()]));
        let is_kept = |name: &std::ffi::OsStr| kept.iter().any(|it| **it == *name);
        let stray = cluster.disk(node).names().into_keys().find(|path| !path.iter().nth(1).is_none_or(is_kept));
        assert_eq!(stray, None, "{} keeps files of a replica that has moved away", member.name);
    }
    coverage::note(Landmark::Settled);
}

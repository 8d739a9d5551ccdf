//! Somebody who upgrades the cluster, with second thoughts, and with no regard for the faults that are going on.

use crate::{Cluster, Simulation};
use epochal_compat::{ClusterVersion, Supported};
use epochal_model::{Error, Order};
use futures::future::join;

/// What the nodes of [`Shape::of_previous_build`](crate::Shape::of_previous_build) support.
pub const PREVIOUS_BUILD: Supported = Supported { newest: Supported::BUILD.oldest, ..Supported::BUILD };

impl Cluster {
    /// Orders that the cluster version be raised. `None` if the gateway does not answer.
    pub async fn finish_upgrade(&self, gateway: usize) -> Option<Result<(), Error>> {
        self.order(gateway, Order::FinishUpgrade).await
    }
}

impl Simulation {
    /// Like [`Simulation::random_script`], while a cluster of the previous build is upgraded.
    pub async fn upgrade_under_faults(&self) {
        join(self.random_script(), self.upgrade()).await;
        let Simulation { cluster, .. } = self;
        cluster.lift_all();
        cluster.await_serving().await;
        let gateway = cluster.shape.gateways()[0];
        cluster.finish_upgrade(gateway).await.expect("it serves").expect("every node has the new build");
        cluster.await_status(gateway, |status| status.cluster_version == Some(ClusterVersion::NEWEST)).await;
    }

    /// Leaves every node with the new build. The orders to finish may all be refused, or lost.
    async fn upgrade(&self) {
        let Simulation { cluster, dice, .. } = self;
        let mut old = Vec::from_iter(cluster.shape.nodes());
        let longest_pause = 30_000 / old.len();
        while !old.is_empty() {
            dice.pause(0..longest_pause).await;
            let node = old.swap_remove(dice.within(0..old.len()));
            cluster.install(node, Supported::BUILD);
            if dice.one_in(4) {
                dice.pause(0..longest_pause).await;
                cluster.install(node, PREVIOUS_BUILD);
                old.push(node);
            }
        }
        for _ in 0..8 {
            dice.pause(0..3000).await;
            let finish = cluster.finish_upgrade(*dice.pick(&cluster.shape.gateways()));
            if dice.one_in(2) {
                finish.await;
            } else {
                join(finish, self.go_back_for_a_moment()).await;
            }
        }
    }

    /// The node either keeps the upgrade from being finished, or is refused.
    async fn go_back_for_a_moment(&self) {
        let Simulation { cluster, dice, .. } = self;
        let node = dice.within(cluster.shape.nodes());
        dice.pause(0..10).await;
        cluster.install(node, PREVIOUS_BUILD);
        dice.pause(0..3000).await;
        cluster.install(node, Supported::BUILD);
    }
}

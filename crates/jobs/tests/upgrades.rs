//! Jobs in a cluster whose upgrade is not finished.

use crate::changes::shape;
use crate::rig::{SECOND, for_seeds};
use epochal_sim::Condition;

#[test]
fn a_write_by_a_query_is_resumed_before_the_upgrade_is_finished() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 100).await;
        rig.send(0, "POST /shop/_delete_by_query?q=*&scroll_size=10&requests_per_second=10&timeout=2s", None, "").await;
        rig.cluster.hold(&[0], &[Condition::Down], SECOND).await;
        rig.until("all are deleted", async || rig.get("/shop/_count").await["count"] == 0).await;
    });
}

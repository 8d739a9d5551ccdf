//! The work that does not survive in a cluster of version 7, or its upgrade. Both tests are of open bugs.

use crate::changes::shape;
use crate::rig::{SECOND, for_seeds};
use epochal_sim::Condition;
use serde_json::json;

#[test]
#[should_panic(expected = "it is still not so that all are deleted")]
fn a_write_by_a_query_is_resumed_before_the_upgrade_is_finished() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 100).await;
        rig.send(0, "POST /shop/_delete_by_query?q=*&scroll_size=10&requests_per_second=10&timeout=2s", None, "").await;
        rig.cluster.hold(&[0], &[Condition::Down], SECOND).await;
        rig.until("all are deleted", async || rig.get("/shop/_count").await["count"] == 0).await;
    });
}

/// These are the requests of that release's `restore` and `import --from`.
#[test]
#[should_panic(expected = "is not an alias")]
fn a_restore_of_version_7_goes_on_after_the_upgrade_is_finished() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        let alias = format!("~~~{}", "=@$~".repeat(10));
        rig.must("PUT /shop", json!({"aliases": {&alias: {}}})).await;
        let line = format!("PUT /{alias}/_doc/1?require_alias=true");
        assert_eq!(rig.insist(&line, "{}").await.0, 201);
        rig.upgrade().await;
        rig.must("PUT /other", "").await;
        rig.must(&line, "{}").await;
    });
}

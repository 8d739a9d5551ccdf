//! A restore gives back all of the templates and stored scripts, or changes none.

use super::*;

const RESTORE: &str = "POST /_snapshot/vault/nightly/_restore?wait_for_completion=true";

#[test]
fn a_stored_script_that_no_longer_compiles_is_restored() {
    for_seeds(1, shape, async |rig| {
        add_plain_vault(rig).await;
        let store = |gateway: epochal_gateway::Gateway| async move {
            gateway.store_script("old".into(), Some("1 +".into()), None, 9 * SECOND).await
        };
        rig.cluster.run_on(0, store).unwrap().await.unwrap().unwrap();
        run(rig, "PUT /_snapshot/vault/nightly", json!({})).await.unwrap();
        rig.must("DELETE /_scripts/old", "").await;
        rig.must(RESTORE, json!({"indices": "shop*", "include_global_state": true})).await;
        assert_eq!(rig.get("/_scripts/old").await["script"]["source"], "1 +");
    });
}

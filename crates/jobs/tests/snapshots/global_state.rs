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

async fn put_template(rig: &Rig<'_>, name: &str, pattern: &str, priority: u64) {
    rig.must(&format!("PUT /_index_template/{name}"), json!({"index_patterns": [pattern], "priority": priority})).await;
}

/// Gives the templates that it has saved.
async fn save_templates(rig: &Rig<'_>) -> Json {
    add_plain_vault(rig).await;
    rig.load("shop", 1).await;
    put_template(rig, "a", "a*", 1).await;
    put_template(rig, "b", "b*", 1).await;
    run(rig, "PUT /_snapshot/vault/nightly", json!({})).await.unwrap();
    rig.must("DELETE /shop", "").await;
    rig.get("/_index_template").await
}

#[test]
fn a_restore_whose_template_clashes_replaces_none() {
    for shape in [shape, || shape().of_previous_build()] {
        for_seeds(1, shape, async |rig| {
            save_templates(rig).await;
            let body = json!({"indices": "shop*", "include_global_state": true});
            let task = rig.must("POST /_snapshot/vault/nightly/_restore?requests_per_second=0.05", &body).await;
            put_template(rig, "a", "a*", 7).await;
            rig.must("DELETE /_index_template/b", "").await;
            put_template(rig, "renamed", "b*", 1).await;
            let present = rig.get("/_index_template").await;
            assert!(rig.end_of(&task).await["error"].to_string().contains("[renamed]"));
            assert_eq!(rig.get("/_index_template").await, present);
            assert_eq!(rig.insist("GET /shop", "").await.0, 404);
            // One that begins now is refused before it has loaded anything.
            assert_eq!(rig.insist("POST /_snapshot/vault/nightly/_restore", &body.to_string()).await.0, 400);
        });
    }
}

#[test]
fn templates_that_have_changed_places_are_restored() {
    for_seeds(1, shape, async |rig| {
        let saved = save_templates(rig).await;
        for (name, pattern) in [("a", "c*"), ("b", "a*"), ("a", "b*")] {
            put_template(rig, name, pattern, 1).await;
        }
        rig.must(RESTORE, json!({"indices": "shop*", "include_global_state": true})).await;
        assert_eq!(rig.get("/_index_template").await, saved);
    });
}

#[test]
fn a_template_with_an_option_that_was_not_read_before_version_9_is_restored_and_used() {
    for_seeds(1, shape, async |rig| {
        add_plain_vault(rig).await;
        let mappings = json!({"properties": {"title": {"type": "text"}}});
        rig.must("PUT /_template/old", json!({"index_patterns": ["old*"], "mappings": mappings})).await;
        // As an earlier release would have stored it.
        let store = |gateway: epochal_gateway::Gateway| async move {
            let mut template = (*gateway.templates(9 * SECOND).await.unwrap()[0]).clone();
            template.definition = template.definition.replace(r#""text""#, r#""text","index_prefixes":true"#);
            gateway.put_template(template, false, Default::default(), 9 * SECOND).await
        };
        rig.cluster.run_on(0, store).unwrap().await.unwrap().unwrap();
        let saved = rig.get("/_template").await;
        run(rig, "PUT /_snapshot/vault/nightly", json!({})).await.unwrap();
        rig.must("DELETE /_template/old", "").await;
        rig.must(RESTORE, json!({"indices": "shop*", "include_global_state": true})).await;
        assert_eq!(rig.get("/_template").await, saved);
        rig.must("PUT /old", "").await;
        assert_eq!(rig.get("/old").await["old"]["mappings"], mappings);
    });
}

#[test]
fn the_deepest_template_is_restored_from_a_snapshot_and_from_the_log() {
    with_backup(async |rig| {
        let deep = format!(r#"{{"index_patterns":"a*","_meta":{}1{}}}"#, r#"{"a":"#.repeat(126), "}".repeat(126));
        rig.must("PUT /_index_template/deep", deep).await;
        let taken = run(rig, "PUT /_snapshot/vault/nightly", json!({})).await.unwrap();
        rig.bucket.fail(1000);
        let epoch = rig.must("PUT /shop/_doc/1", json!({})).await["_epoch"].take();
        rig.must("DELETE /_index_template/deep", "").await;
        rig.bucket.fail(0);
        await_listing(rig).await;
        for epoch in [&taken["snapshot"]["epoch"], &epoch] {
            rig.must(RESTORE, json!({"indices": "-*", "include_global_state": true, "epoch": epoch})).await;
            rig.must("DELETE /_index_template/deep", "").await;
        }
    });
}

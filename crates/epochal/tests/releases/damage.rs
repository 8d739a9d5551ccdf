//! This build mends what the bugs of earlier releases have left behind, and does not set them off while it runs beside one.

use crate::harness::{Client, Cluster, epochal, wait_until};
use crate::{release, run};
use serde_json::{Value, json};
use std::process::Command;

fn cluster_of(commit: &str, flags: impl FnOnce(&Cluster) -> Vec<String>) -> Cluster {
    let cluster = Cluster::unstarted();
    let flags = [flags(&cluster), vec![format!("--port={}", cluster.ports.first)]].concat();
    let arguments = Vec::from_iter(["cluster", "up"].into_iter().chain(flags.iter().map(String::as_str)));
    run(Command::new(release(commit)), &cluster, &arguments);
    cluster
}

fn with_snapshots(cluster: &Cluster) -> Vec<String> {
    std::fs::create_dir(cluster.snapshots()).unwrap();
    vec![format!("--snapshot-folder={}", cluster.snapshots().display())]
}

#[test]
fn a_cluster_that_a_script_has_stopped_goes_on() {
    let cluster = cluster_of("bb576157", |_| Vec::new());
    let client = cluster.client(0);
    let fields = json!({"cart": {"type": "flat_object"}, "bought": {"type": "flat_object"}, "kinds": {"type": "long"}});
    client.put("/carts", json!({"mappings": {"properties": fields}})).ok();
    let cart = json!({"cart": {"chair": 4, "table": 1}, "bought": {}});
    client.put("/carts/_doc/1", cart.clone()).ok();
    let script = "for (def e : new ArrayList(ctx._source.cart.entrySet())) { ctx._source.cart.remove(e.getKey()); \
                  ctx._source.bought.put(e.getKey(), e.getValue()) } \
                  int n = 0; for (def name : ctx._source.bought.keySet()) { n++ } ctx._source.kinds = n";
    let succeeds = |path, body: Value| client.try_send("POST", path, body.to_string()).is_ok_and(|it| it.status < 300);
    assert!(!succeeds("/carts/_update/1?timeout=3s", json!({"script": script})));
    assert!(!succeeds("/carts/_doc/2?timeout=3s", json!({})), "the release has not stopped");

    cluster.down();
    cluster.up();
    client.put("/carts/_doc/3", json!({})).expect(201);
    (0..3).for_each(|node| assert_eq!(cluster.client(node).get("/carts/_source/1").ok(), cart));
}

#[test]
fn a_keyed_refusal_of_a_newer_kind_stops_no_member_of_the_older_build() {
    let cluster = cluster_of("b2e1ba4", |_| Vec::new());
    run(epochal(), &cluster, &["cluster", "restart", "a1"]);
    let has_come_to_lead = (0..40).any(|_| {
        let leader = cluster.nodes().swap_remove(cluster.leader(0)).name;
        cluster.client(0).with_header("Idempotency-Key", &leader).delete("/_scripts/ranking").expect(404);
        if leader != "a1" {
            run(Command::new(release("b2e1ba4")), &cluster, &["cluster", "restart", &leader]);
        }
        leader == "a1"
    });
    assert!(has_come_to_lead);
    (0..3).for_each(|node| drop(cluster.client(node).post("/shop/_doc", json!({})).expect(201)));
    cluster.assert_no_errors_are_logged();
}

/// Has the release save a cluster that `spoil` has written to, in a backup and in a snapshot. Both must bring it back.
fn assert_restored_after(spoil: impl FnOnce(&Client)) {
    let old = cluster_of("bb576157", with_snapshots);
    let client = old.client(0);
    client.put("/orders/_doc/1", json!({"total": 120})).ok();
    spoil(&client);
    let held = |cluster: &Cluster| ["shop", "orders"].map(|it| cluster.client(0).get(&format!("/{it}/_source/1")).text);
    client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault"}})).ok();
    client.put("/_snapshot/vault/last?wait_for_completion=true", json!({})).ok();
    let backup = old.dir.path().join("backup");
    run(Command::new(release("bb576157")), &old, &["backup", backup.to_str().unwrap()]);

    assert_eq!(held(&Cluster::restored_from(&old, Some("last"))), held(&old));
    let new = Cluster::start(3);
    run(epochal(), &new, &["restore", backup.to_str().unwrap()]);
    assert_eq!(held(&new), held(&old));
}

#[test]
fn what_was_saved_with_a_key_that_the_json_library_reserves_is_restored() {
    let document = r#"{"attributes":{"$serde_json::private::RawValue":"red"}}"#;
    assert_restored_after(|client| {
        client.put("/shop", json!({"mappings": {"properties": {"attributes": {"type": "flat_object"}}}})).ok();
        client.send("PUT", "/shop/_doc/1", document).expect(201);
    });
}

#[test]
fn what_was_saved_without_a_similarity_that_a_field_names_is_restored() {
    assert_restored_after(|client| {
        let mappings = json!({"properties": {"title": {"type": "text", "similarity": "flat"}}});
        client.put("/shop", json!({"settings": {"similarity.flat.type": "boolean"}, "mappings": mappings})).ok();
        client.put("/shop/_doc/1", json!({"title": "oak table"})).ok();
        client.put("/shop/_settings", json!({"similarity.flat.type": null})).ok();
    });
}

#[test]
fn a_template_that_was_saved_without_its_filters_keeps_them_in_its_own_cluster() {
    let cluster = cluster_of("bb576157", |_| Vec::new());
    let aliases = json!({"anns": {"filter": {"term": {"seller": "ann"}}}});
    let client = cluster.client(0);
    client.put("/_index_template/shops", json!({"index_patterns": "shop*", "template": {"aliases": aliases}})).ok();
    client.put("/_template/stalls", json!({"index_patterns": "stall*", "aliases": aliases})).ok();
    client.put("/shop/_doc/1", json!({"seller": "ann"})).ok();
    let backup = cluster.dir.path().join("backup");
    run(Command::new(release("bb576157")), &cluster, &["backup", backup.to_str().unwrap()]);
    client.delete("/shop").ok();
    cluster.down();
    cluster.up();

    let templates = || ["/_index_template", "/_template"].map(|path| cluster.client(0).get(path).text);
    run(epochal(), &cluster, &["restore", backup.to_str().unwrap()]);
    cluster.client(0).get("/shop/_doc/1").ok();
    assert!(templates().iter().all(|it| it.contains("filter")), "{:?}", templates());
}

#[test]
fn a_snapshot_that_lacks_the_filters_of_a_template_does_not_take_them_from_its_own_cluster() {
    let cluster = cluster_of("bb576157", with_snapshots);
    let aliases = json!({"anns": {"filter": {"term": {"seller": "ann"}}}});
    let client = cluster.client(0);
    let put_stalls = |order: u64| {
        client.put("/_template/stalls", json!({"index_patterns": "stall*", "order": order, "aliases": aliases})).ok()
    };
    client.put("/_index_template/shops", json!({"index_patterns": "shop*", "template": {"aliases": aliases}})).ok();
    put_stalls(1);
    client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault"}})).ok();
    client.put("/_snapshot/vault/all?wait_for_completion=true", json!({})).ok();
    cluster.down();
    cluster.up();

    put_stalls(2);
    client.post("/_snapshot/vault/all/_restore?wait_for_completion=true", json!({"include_global_state": true})).ok();
    assert_eq!(client.get("/_template/stalls").ok()["stalls"]["order"], 1);
    for index in ["shop", "stall"] {
        client.put(&format!("/{index}/_doc/1"), json!({"seller": "bob"})).ok();
        assert_eq!(client.get(&format!("/{index}/_alias")).ok()[index]["aliases"], aliases);
    }
}

#[test]
fn a_continuous_backup_that_the_release_has_cancelled_is_started_anew() {
    let cluster = cluster_of("bb576157", with_snapshots);
    let is_running = || cluster.client(1).get("/_tasks").ok().to_string().contains("snapshot/continuous");
    run(epochal(), &cluster, &["cluster", "restart", "a1"]);
    let vault = json!({"type": "fs", "settings": {"location": "vault", "continuous": true}});
    cluster.client(0).put("/_snapshot/vault", vault).ok();
    assert!(is_running());
    run(Command::new(release("bb576157")), &cluster, &["cluster", "restart", "a1"]);
    cluster.client(1).send("POST", "/_tasks/_cancel", "").ok();
    wait_until("the task has ended", || !is_running());

    run(epochal(), &cluster, &["cluster", "restart", "a1"]);
    wait_until("another task runs", is_running);
}

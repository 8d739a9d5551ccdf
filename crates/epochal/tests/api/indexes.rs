//! Indexes, and what the cluster says about itself.

use super::*;
use epochal_compat::ClusterVersion;

#[test]
fn an_index_is_created_described_and_deleted() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"seller": {"properties": {"name": {"type": "keyword", "doc_values": false}}}});
    let settings = json!({"index": {"number_of_shards": 3, "number_of_replicas": 2, "refresh_interval": "1s"}});
    let created = client.put("/shop", json!({"settings": settings, "mappings": {"properties": properties}})).ok();
    assert_eq!(created, json!({"acknowledged": true, "shards_acknowledged": true, "index": "shop"}));
    refused(client.put("/shop", json!({})), 400, "resource_already_exists_exception", "shop");

    assert_eq!(client.send("HEAD", "/shop", "").status, 200);
    assert_eq!(client.get("/shop").ok()["shop"]["mappings"]["properties"], properties);
    assert_eq!(client.get("/_mapping").ok()["shop"]["mappings"]["properties"], properties);
    assert_eq!(client.get("/shop/_settings").ok()["shop"]["settings"]["index"]["number_of_shards"], "3");
    assert_eq!(client.send("POST", "/shop/_refresh", "").ok()["_shards"]["failed"], 0);

    client.put("/shop/_doc/1", json!({"seller": {"name": "Ada"}})).ok();
    client.delete("/shop").ok();
    assert_eq!(client.send("HEAD", "/shop", "").status, 404);
    for reply in [client.delete("/shop"), client.get("/shop/_search"), client.delete("/shop/_doc/1")] {
        refused(reply, 404, "index_not_found_exception", "shop");
    }

    client.send("PUT", "/shop", "").ok();
    assert_eq!(count(&client), 0);
    assert_eq!(client.get("/shop/_settings").ok()["shop"]["settings"]["index"]["number_of_shards"], "240");
}

#[test]
fn indexes_keep_their_own_mappings_and_documents() {
    let (_server, client) = shop();
    client.put("/notes", json!({"mappings": {"properties": {"price": {"type": "text"}}}})).ok();
    let lines = [
        json!({"index": {"_index": "shop", "_id": "1"}}),
        json!({"price": 5}),
        json!({"index": {"_index": "notes", "_id": "1"}}),
        json!({"price": "on request"}),
    ];
    assert_eq!(client.post_lines("/_bulk", lines).ok()["errors"], false);
    assert_eq!(ids(&client.post("/notes/_search", json!({"query": {"match": {"price": "request"}}})).ok()), ["1"]);
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 5}));
}

#[test]
fn a_bad_definition_creates_nothing() {
    let server = Server::start();
    let client = server.client();
    refused(client.put("/Shop", json!({})), 400, "invalid_index_name_exception", "lowercase");
    let unsupported = json!({"mappings": {"properties": {"at": {"type": "percolator"}}}});
    refused(client.put("/shop", unsupported), 400, "mapper_parsing_exception", "percolator");
    let analysis = json!({"settings": {"analysis": {"analyzer": {"mine": {"type": "thai"}}}}});
    refused(client.put("/shop", analysis), 400, "illegal_argument_exception", "thai");
    refused(client.put("/shop", json!({"aliases": {"shop": {}}})), 400, "invalid_alias_name_exception", "shop");
    assert_eq!(client.get("/_mapping").ok(), json!({}));
}

#[test]
fn the_cluster_describes_itself() {
    let (_server, client) = shop();
    assert_eq!(client.get("/").ok()["version"]["distribution"], "opensearch");
    let epoch = client.put("/shop/_doc/1", json!({"title": "oak table"})).ok()["_epoch"].as_u64();

    let status = client.get("/_epochal/status").ok();
    let node = &status["nodes"][0];
    assert_eq!(
        (&status["available"], &status["leader"], &node["state"]),
        (&json!(true), &node["name"], &json!("serving"))
    );
    assert_eq!(node["roles"], json!(["gateway", "coordinator", "documents", "terms"]));
    assert!(status["watermark"].as_u64() >= epoch && node["durable_epoch"].as_u64() >= epoch, "{status}");
    let shards = status["shards"].as_array().unwrap();
    assert_eq!(shards.len(), 240);
    assert!(shards.iter().map(|shard| shard["postings_written"].as_u64().unwrap()).sum::<u64>() >= 2);

    assert_eq!(client.get("/_cluster/health/shop?wait_for_status=green").ok()["status"], "green");
    let missing = client.get("/_cluster/health/nothing?wait_for_status=yellow&timeout=100ms").expect(408);
    assert_eq!((&missing["status"], &missing["timed_out"]), (&json!("red"), &json!(true)));
}

#[test]
fn the_settings_of_several_indexes_change_together_or_not_at_all() {
    for version in [ClusterVersion::V9, ClusterVersion::NEWEST] {
        let server = Server::start_at(version);
        let client = server.client();
        client.put("/blank", json!({})).ok();
        client.put("/used/_doc/1", json!({"title": "tables"})).ok();
        let before = client.get("/_settings").ok();
        let change = json!({"max_result_window": 5, "analysis": {"analyzer": {"default": {"type": "english"}}}});
        refused(client.put("/_settings", change), 400, "illegal_argument_exception", "[analysis]");
        assert_eq!(client.get("/_settings").ok(), before);

        client.put("/_settings", json!({"max_result_window": 5})).ok();
        assert_eq!(client.get("/_settings").text.matches("max_result_window").count(), 2);
    }
}

#[test]
fn the_retry_of_a_change_of_settings_names_the_index_that_was_missing() {
    let (_server, client) = shop();
    let keyed = client.with_header("Idempotency-Key", "once");
    let change = || keyed.put("/shop,late/_settings", json!({"max_result_window": 50})).expect(404);
    let first = change();
    assert_eq!(first["error"]["index"], "late");
    client.put("/late", json!({})).ok();
    assert_eq!(change(), first);
    client.delete("/shop").ok();
    assert_eq!(change(), first);
}

#[test]
fn an_index_that_is_read_only_cannot_be_deleted_unless_its_block_allows_that() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    client.put("/shop/_block/read_only", json!({})).ok();
    let removal = json!({"actions": [{"remove_index": {"index": "shop"}}]});
    for reply in [client.delete("/shop"), client.post("/_aliases", removal)] {
        refused(reply, 403, "cluster_block_exception", "read_only");
    }
    assert_eq!(count(&client), 1);
    client.put("/shop/_settings", json!({"blocks": {"read_only": false, "read_only_allow_delete": true}})).ok();
    client.delete("/shop").ok();
}

//! Index templates.

use super::*;

fn template(pattern: &str, priority: u32, kind: &str) -> Value {
    let mappings = json!({"properties": {"price": {"type": kind}, "seller": {"properties": {"id": {"type": kind}}}}});
    let parts =
        json!({"settings": {"index": {"number_of_shards": "16"}}, "mappings": mappings, "aliases": {"all": {}}});
    json!({"index_patterns": [pattern], "priority": priority, "composed_of": [], "template": parts})
}

fn price_type(client: &Client, index: &str) -> Value {
    client.put(&format!("/{index}/_doc/1"), json!({"price": 1})).ok();
    client.get(&format!("/{index}/_mapping")).ok()[index]["mappings"]["properties"]["price"]["type"].take()
}

#[test]
fn the_template_of_the_highest_priority_shapes_an_index_that_a_write_creates() {
    let server = Server::start();
    let client = server.client();
    let legacy = json!({"index_patterns": "s*", "order": 9, "mappings": {"properties": {"price": {"type": "float"}}}});
    client.put("/_template/old", legacy).ok();
    client.put("/_index_template/shops", template("shop-*", 1, "integer")).ok();
    client.put("/_index_template/german", template("*-de", 2, "double")).ok();
    let types = ["shop-fr", "shop-de", "stall", "other"].map(|index| price_type(&client, index));
    assert_eq!(types, ["integer", "double", "float", "long"]);
    assert_eq!(client.get("/all/_count").ok()["count"], 2);

    let listed = client.get("/_index_template/sh*").ok();
    assert_eq!(
        listed["index_templates"],
        json!([{"name": "shops", "index_template": template("shop-*", 1, "integer")}])
    );
    client.delete("/_index_template/shops").ok();
    assert_eq!(client.send("HEAD", "/_index_template/shops", "").status, 404);
    assert_eq!(price_type(&client, "shop-it"), "float");
}

#[test]
fn a_request_to_create_an_index_overrides_its_template() {
    let server = Server::start();
    let client = server.client();
    client.put("/_index_template/shops", template("shop*", 0, "integer")).ok();
    let own = json!({"price": {"type": "long"}, "seller": {"properties": {"name": {"type": "text"}}}});
    client.put("/shop", json!({"mappings": {"properties": own}})).ok();
    let shop = client.get("/shop").ok()["shop"].take();
    let seller = json!({"properties": {"id": {"type": "integer"}, "name": {"type": "text"}}});
    assert_eq!(shop["mappings"]["properties"], json!({"price": {"type": "long"}, "seller": seller}));
    assert_eq!((&shop["aliases"], &shop["settings"]["index"]["number_of_shards"]), (&json!({"all": {}}), &json!("16")));
    client.put("/shop2?ignore_templates", json!({})).ok();
    assert_eq!(client.get("/shop2/_mapping").ok()["shop2"]["mappings"], json!({}));
}

#[test]
fn a_template_that_is_bad_or_ambiguous_is_refused() {
    let server = Server::start();
    let client = server.client();
    client.put("/_index_template/shops", template("shop*", 0, "integer")).ok();
    refused(
        client.put("/_index_template/b", template("*-de", 0, "long")),
        400,
        "illegal_argument_exception",
        "overlap",
    );
    refused(client.put("/_index_template/b", template("b", 0, "colour")), 400, "mapper_parsing_exception", "colour");
    let again = client.put("/_index_template/shops?create=true", template("shop*", 0, "long"));
    refused(again, 400, "illegal_argument_exception", "already exists");
    refused(client.delete("/_template/shops"), 404, "index_template_missing_exception", "shops");
}

#[test]
fn a_bulk_creates_indexes_from_a_large_template_a_few_at_a_time() {
    let server = Server::start();
    let client = server.client();
    let mappings = json!({"_meta": {"note": "x".repeat(16_000)}, "properties": {"price": {"type": "float"}}});
    client.put("/_template/large", json!({"index_patterns": "shop-*", "mappings": mappings})).ok();
    let epoch = || client.get("/_count").ok()["epoch"].as_u64().unwrap();
    let before = epoch();
    let lines =
        (0..60).flat_map(|number| [json!({"index": {"_index": format!("shop-{number}")}}), json!({"price": 1})]);
    assert_eq!(client.post_lines("/_bulk?timeout=25s", lines).ok()["errors"], false);
    assert!(epoch() - before >= 20, "no more than three of them fit in one round");
    assert_eq!(client.get("/shop-*/_count").ok()["count"], 60);
    assert_eq!(price_type(&client, "shop-59"), "float");
}

#[test]
fn an_index_that_cannot_be_created_fails_only_the_writes_to_it() {
    let (_server, client) = shop();
    let template = json!({"index_patterns": ["logs-*"], "template": {"aliases": {"logs": {"is_write_index": true}}}});
    client.put("/_index_template/logs", template).ok();
    client.put("/logs-1", json!({})).ok();
    let lines = ["shop", "logs-2"].into_iter().flat_map(|index| [json!({"index": {"_index": index}}), json!({})]);
    let items = client.post_lines("/_bulk", lines).ok()["items"].take();
    assert_eq!([0, 1].map(|place| &items[place]["index"]["status"]), [201, 400]);

    // Each deletion has the batches that are under way aimed again.
    std::thread::scope(|scope| {
        let deleter = scope.spawn(|| {
            for _ in 0..40 {
                client.put("/logs-2?ignore_templates=true", json!({})).ok();
                client.delete("/logs-2").ok();
            }
        });
        let deleter = std::sync::Arc::new(deleter);
        for index in ["logs-2", "logs-2", "shop", "shop"] {
            let (client, deleter) = (&client, deleter.clone());
            scope.spawn(move || {
                while !deleter.is_finished() {
                    let reply = client.put(&format!("/{index}/_doc/1"), json!({}));
                    assert!(index != "shop" || reply.status != 400, "{}", reply.text);
                }
            });
        }
    });
}

#[test]
fn the_alias_of_a_template_keeps_its_filter_in_a_new_index_and_in_a_backup() {
    let server = Server::start();
    let client = server.client();
    let aliases = json!({"anns": {"filter": {"term": {"seller": "ann"}}}});
    client.put("/_template/old", json!({"index_patterns": ["old-*"], "aliases": aliases})).ok();
    client.put("/_index_template/new", json!({"index_patterns": ["new-*"], "template": {"aliases": aliases}})).ok();
    for index in ["old-1", "new-1"] {
        client.put(&format!("/{index}"), json!({})).ok();
        assert_eq!(client.get(&format!("/{index}/_alias")).ok()[index]["aliases"], aliases);
    }
    let id = client.send("POST", "/_epochal/backup", "").ok()["id"].take();
    let saved = client.get(&format!("/_epochal/backup/{}", id.as_str().unwrap())).ok()["templates"].take();
    assert_eq!([&saved[0]["definition"]["aliases"], &saved[1]["definition"]["template"]["aliases"]], [&aliases; 2]);
}

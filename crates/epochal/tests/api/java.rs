//! Requests as Java's high-level client words them, with every default spelt out.

use super::*;

const AGENT: &str = "Apache-HttpAsyncClient/4.1.5 (Java/17.0.15)";

fn shop() -> (Server, Client) {
    let server = Server::start();
    let client = server.client().with_header("User-Agent", AGENT);
    let fields = json!({"tag": {"type": "keyword"}, "price": {"type": "double"}, "listed": {"type": "date"}});
    let aliases = json!({"live": {"is_write_index": null}});
    client.put("/shop", json!({"mappings": {"properties": fields}, "aliases": aliases})).ok();
    client.put("/shop/_doc/1", json!({"tag": "a@", "title": "oak table", "price": 1, "listed": "2024-03-05"})).ok();
    client.put("/shop/_doc/2", json!({"tag": "abc", "title": "oak chair"})).ok();
    (server, client)
}

#[test]
fn a_failed_search_of_several_has_only_its_error_and_its_status() {
    let (_server, client) = shop();
    let lines = [json!({"index": "missing"}), json!({}), json!({"index": "shop"}), json!({})];
    let answers = client.post_lines("/_msearch", lines).ok()["responses"].take();
    assert_eq!(Vec::from_iter(answers[0].as_object().unwrap().keys()), ["error", "status"]);
    assert!(answers[1]["epoch"].is_u64());
}

#[test]
fn creations_and_conditions_are_obeyed_in_its_spelling() {
    let (_server, client) = shop();
    client.put("/shop/_create/3?version=-4", json!({})).expect(201);
    client.put("/shop/_create/3?version=-4", json!({})).expect(409);
    client.put("/shop/_doc/3?version=-4", json!({})).expect(400);
    client.post("/shop/_update/4?doc_as_upsert=true", json!({"doc": {}, "doc_as_upsert": true})).expect(201);
    client.post("/shop/_update/5?doc_as_upsert=true", json!({"doc": {}})).expect(400);

    let seq = client.get("/shop/_doc/1").ok()["_seq_no"].take();
    let patch = |price| json!({"doc": {"price": price}, "if_seq_no": seq, "if_primary_term": 1});
    client.post("/shop/_update/1", patch(2)).expect(200);
    client.post("/shop/_update/1", patch(3)).expect(409);
    let lines = [json!({"create": {"_id": "6", "version": -4}}), json!({}), json!({"update": {"_id": "1"}}), patch(4)];
    let items = client.post_lines("/shop/_bulk", lines).ok()["items"].take();
    assert_eq!((&items[0]["create"]["status"], &items[1]["update"]["status"]), (&json!(201), &json!(409)));
}

#[test]
fn reads_take_the_defaults_that_it_spells_out() {
    let (_server, client) = shop();
    let wanted = json!({
        "_index": "shop", "_id": "1", "routing": null, "stored_fields": null, "version": -3, "version_type": "internal",
        "_source": null,
    });
    assert_eq!(client.post("/_mget", json!({"docs": [wanted]})).ok()["docs"][0]["_source"]["tag"], "a@");
    let open = |index| {
        let body =
            json!({"keep_alive": "1m", "indices": [index], "expand_wildcards": ["open"], "ignore_throttled": true});
        client.post("/shop/_search/point_in_time?keep_alive=1m", body).status
    };
    assert_eq!(["shop", "other"].map(open), [200, 400]);
    assert!(client.get("/_search/point_in_time/_all").ok()["pits"][0]["creation_time"].as_u64() > Some(0));

    let count = |query| client.post("/shop/_count", json!({"query": query})).ok()["count"].take();
    let regexp = |bits| count(json!({"regexp": {"tag": {"value": "a@", "flags_value": bits}}}));
    assert_eq!([255, 8, 0].map(regexp), [2, 2, 1]);
    let simple =
        |bits| count(json!({"simple_query_string": {"query": "oak+table", "fields": ["title"], "flags": bits}}));
    assert_eq!([-1, 1, 4].map(simple), [1, 1, 2]);

    let histograms = |order| {
        let by_price = json!({"histogram": {"field": "price", "interval": 1, "order": {"_key": order}}});
        let by_day =
            json!({"date_histogram": {"field": "listed", "calendar_interval": "day", "order": {"_key": order}}});
        client.post("/shop/_search", json!({"aggs": {"by_price": by_price, "by_day": by_day}})).status
    };
    assert_eq!(["asc", "desc"].map(histograms), [200, 400]);
}

#[test]
fn an_error_that_names_an_index_has_a_uuid_too() {
    let (_server, client) = shop();
    let bulk = client.post_lines("/shop/_bulk", [json!({"create": {"_id": "1"}}), json!({})]).ok();
    let missing = client.get("/missing/_doc/1").expect(404);
    for error in [&bulk["items"][0]["create"]["error"], &missing["error"], &missing["error"]["root_cause"][0]] {
        assert!(error["index"].is_string() && error["index_uuid"] == "_na_", "{error}");
    }
}

#[test]
fn a_task_is_rethrottled_and_cancelled_in_its_spelling() {
    let (_server, client) = shop();
    let path =
        "/shop/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001&conflicts=proceed";
    let [task, other] = [(); 2].map(|()| client.send("POST", path, "").ok()["task"].as_str().unwrap().to_owned());
    let path = format!("/_update_by_query/{task}/_rethrottle?requests_per_second=0.002&group_by=none");
    assert_eq!(client.send("POST", &path, "").ok()["tasks"].as_array().unwrap().len(), 1);
    client.send("POST", &format!("/_tasks/_cancel?task_id={task}&wait_for_completion=true"), "").ok();
    assert_eq!([task, other].map(|it| client.get(&format!("/_tasks/{it}")).ok()["completed"].take()), [true, false]);
}

#[test]
fn the_error_of_a_keyed_request_has_a_uuid_before_an_upgrade_is_finished() {
    let server = Server::start_at(epochal_compat::ClusterVersion::V9);
    let client = server.client().with_header("User-Agent", AGENT);
    client.put("/shop/_doc/1", json!({})).ok();
    for (path, status) in [("/shop/_create/1", 409), ("/shop", 400)] {
        let answer = client.with_header("Idempotency-Key", path).put(path, json!({})).expect(status);
        assert_eq!(answer["error"]["index_uuid"], "_na_", "{answer}");
    }
}

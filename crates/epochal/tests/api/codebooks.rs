//! An index divides its vectors by nearness, and follows them, with no request for that.

use super::*;
use crate::harness::wait_until;

const DIMENSION: usize = 256;
/// More than an index has before it gets cells.
const LISTINGS: usize = 6000;

/// Those with the same number modulo 40 lie together.
fn picture(id: usize) -> Vec<u64> {
    let digit =
        |seed: usize, place: usize| epochal_model::Filing::hash_of(&(seed * DIMENSION + place).to_le_bytes()) % 10;
    (0..DIMENSION).map(|place| 3 * digit(id % 40, place) + digit(100 + id, place)).collect()
}

fn bulk(client: &Client, lines: impl Iterator<Item = Value>) {
    for lines in Vec::from_iter(lines).chunks(1000) {
        assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines.to_vec()).ok()["errors"], false);
    }
}

fn store(client: &Client, ids: std::ops::Range<usize>) {
    let listing = |id: usize| json!({"picture": picture(id), "price": id % 1000, "kind": (id % 40).to_string()});
    bulk(client, ids.flat_map(|id| [json!({"index": {"_id": id}}), listing(id)]));
}

fn state(client: &Client) -> Value {
    client.get("/shop/_codebooks").ok()["fields"]["picture"].take()
}

#[test]
fn cells_come_with_the_vectors_and_go_with_them_and_change_no_version_and_no_pinned_answer() {
    let mut server = Server::start();
    let client = server.client();
    let properties = json!({"picture": {"type": "knn_vector", "dimension": DIMENSION}, "kind": {"type": "keyword"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    store(&client, 0..1000);
    assert_eq!(state(&client), json!({"vectors": 1000, "cells": 0, "longest_cell": 1000, "backlog": 0}));
    let pin =
        |client: &Client| client.post("/shop/_search/point_in_time?keep_alive=1h", json!({})).ok()["pit_id"].take();
    let filters = [json!({"match_all": {}}), json!({"range": {"price": {"lt": 500}}}), json!({"term": {"kind": "7"}})];
    let answers = |client: &Client, pit: &Value| {
        let answer = |(id, filter): (usize, &Value)| {
            let knn = json!({"knn": {"picture": {"vector": picture(id), "k": 10, "filter": filter}}});
            let search = json!({"query": knn, "pit": {"id": pit}, "_source": false, "version": true});
            client.post("/_search", search).ok()["hits"]["hits"].take()
        };
        Vec::from_iter([7, 47, 207].into_iter().flat_map(|id| filters.iter().map(move |it| (id, it))).map(answer))
    };
    let (early, first_version) = (pin(&client), client.get("/shop/_doc/7").ok()["_seq_no"].take());
    let early_answers = answers(&client, &early);

    store(&client, 1000..LISTINGS);
    wait_until("the vectors are in cells", || matches!(state(&client), it if it["cells"] != 0 && it["backlog"] == 0));
    assert!(state(&client)["longest_cell"].as_u64() < Some(2000) && state(&client)["vectors"] == LISTINGS);
    let late = pin(&client);
    let late_answers = answers(&client, &late);
    assert!(late_answers.iter().all(|hits| hits[0]["_score"] == 1.0 && hits[9]["_version"] == 1));
    assert_eq!(client.get("/shop/_doc/7").ok()["_seq_no"], first_version);
    // A script's vector has passed no gateway.
    client
        .post(
            "/shop/_update/0",
            json!({"script": {"source": "ctx._source.picture = params.to", "params": {"to": picture(9999)}}}),
        )
        .ok();
    let nearest = json!({"query": {"knn": {"picture": {"vector": picture(9999), "k": 1}}}});
    assert_eq!(ids(&client.post("/shop/_search", nearest.clone()).ok()), ["0"]);

    bulk(&client, (1..LISTINGS).map(|id| json!({"delete": {"_id": id}})));
    wait_until("there are no cells", || {
        state(&client) == json!({"vectors": 1, "cells": 0, "longest_cell": 1, "backlog": 0})
    });
    server.restart();
    let client = server.client();
    assert_eq!(ids(&client.post("/shop/_search", nearest).ok()), ["0"]);
    assert_eq!([answers(&client, &late), answers(&client, &early)], [late_answers, early_answers]);
}

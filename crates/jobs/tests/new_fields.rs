//! A field gets its type from a document that is stored, whatever else happens to a write on its way.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds};
use epochal_sim::{Condition, Shape};
use futures::future::{join, join_all};
use serde_json::{Value as Json, json};
use tokio::time::sleep;

async fn type_of(rig: &Rig<'_>, field: &str) -> Json {
    rig.get("/shop/_mapping").await["shop"]["mappings"]["properties"][field]["type"].take()
}

/// The rival leaves at many moments, so that some fall between the rehearsal of the write and its epoch.
#[test]
fn a_write_that_loses_a_race_for_its_document_maps_nothing() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", 30).await;
        let mut losses = [0; 2];
        for id in 0..30 {
            let (created, patched) = (format!("created{id}"), format!("patched{id}"));
            let (create, patch) = (format!("PUT /shop/_create/new-{id}"), format!("POST /shop/_update/{id}"));
            let races = [
                (&created, &create, json!({&created: 2}), create.clone(), "{}"),
                (&patched, &patch, json!({"doc": {&patched: 2}}), format!("DELETE /shop/_doc/{id}"), ""),
            ];
            for ((field, line, body, rival, rivals_body), losses) in races.into_iter().zip(&mut losses) {
                let send = async |node, after: u32, line, body| {
                    sleep(SECOND * after / 1000).await;
                    rig.send(node, line, None, body).await.unwrap()
                };
                let body = body.to_string();
                let ((status, answer), _) = join(send(0, 15, line, &body[..]), send(1, id, &rival, rivals_body)).await;
                assert!([200, 201, 404, 409].contains(&status), "{answer}");
                assert_eq!(type_of(rig, field).await.is_null(), status >= 400, "{field}: {answer}");
                *losses += u32::from(status >= 400);
            }
        }
        assert!(losses.iter().all(|&count| count > 0), "{losses:?}");
    });
}

#[test]
fn a_request_that_is_refused_as_a_whole_maps_nothing() {
    let shape = || Shape::new(["gc dt"; 3]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let stopped = rig.cluster.impose(&rig.cluster.shape.having(|roles| roles.documents), &[Condition::Frozen]);
        assert_eq!(rig.send(0, "POST /shop/_doc", None, r#"{"weight": 2}"#).await.unwrap().0, 503);
        rig.cluster.lift(stopped);
        rig.must("POST /shop/_doc", json!({"weight": 2.5})).await;
        assert_eq!(type_of(rig, "weight").await, "float");
    });
}

#[test]
fn a_document_that_never_rests_still_takes_a_new_field_after_a_few_tries() {
    let shape = || Shape::new(["g gcdt", "gcdt", "gcdt"]);
    for_seeds(1, shape, async |rig| {
        const BYTES: usize = 200_000;
        rig.load("shop", 1).await;
        let count = async |node| loop {
            rig.send(node, "POST /shop/_update/0", None, r#"{"script": "ctx._source.n += 1"}"#).await.unwrap();
        };
        let bring_fields = async {
            for (field, is_upsert, tries) in [("weight", false, 3), ("height", true, 1)] {
                let (sent, patch) =
                    (rig.cluster.bytes_sent(&[0]), json!({"doc": {field: 2}, "doc_as_upsert": is_upsert}));
                let [update, index] = [json!({"update": {"_id": 0}}), json!({"index": {}})];
                let bulk = format!("{update}\n{patch}\n{index}\n{{\"n\": [{}0]}}\n", "0,".repeat(BYTES / 2));
                assert_eq!(rig.send(0, "POST /shop/_bulk", None, &bulk).await.unwrap().1["errors"], false);
                let staged = (rig.cluster.bytes_sent(&[0]) - sent) / (3 * BYTES);
                assert!(staged <= tries, "it has been staged {staged} times");
                assert_eq!(rig.get(&format!("/shop/_count?q={field}:2")).await["count"], 1);
            }
        };
        tokio::select! {
            biased;
            _ = join_all([1, 1, 2, 2, 3, 3].map(count)) => {}
            () = bring_fields => {}
        }
    });
}

#[test]
fn of_the_writes_whose_condition_fails_only_a_specimen_of_import_maps_its_fields() {
    for_seeds(1, shape, async |rig| {
        for (id, mapped) in [("7".into(), Json::Null), (format!("import-{:032x}", 7), json!("long"))] {
            let line = format!("PUT /shop/_doc/{id}?if_seq_no=0&if_primary_term=1");
            assert_eq!(rig.insist(&line, r#"{"weight": 2}"#).await.0, 409);
            assert_eq!(type_of(rig, "weight").await, mapped);
        }
    });
}

#[test]
fn an_update_by_a_query_keeps_the_fractions_of_a_new_field() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"dynamic": false}})).await;
        for (id, price) in [json!(10), json!(10), json!(10), json!(2.5)].into_iter().enumerate() {
            rig.must(&format!("PUT /shop/_doc/{id}"), json!({"price": price})).await;
        }
        rig.must("PUT /shop/_mapping", json!({"dynamic": true})).await;
        for (field, body) in [("price", json!({})), ("was", json!({"script": "ctx._source.was = ctx._source.price"}))] {
            assert_eq!(rig.must("POST /shop/_update_by_query?scroll_size=2", body).await["updated"], 4);
            let answer = rig.must("POST /shop/_search", json!({"aggs": {"sum": {"sum": {"field": field}}}})).await;
            assert_eq!(answer["aggregations"]["sum"]["value"], 32.5, "{field}");
        }
    });
}

/// Sends a new field beside a text that is too costly to index.
fn assert_too_costly_maps_nothing(id: &str) {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"properties": {"text": {"type": "text"}}}})).await;
        rig.must("PUT /shop/_doc/old", json!({"text": "oak"})).await;
        let text = String::from_iter((0..900_000).map(|number| format!("w{number} ")));
        let (status, answer) =
            rig.insist(&format!("PUT /shop/_doc/{id}"), &json!({"weight": 2, "text": text}).to_string()).await;
        assert_eq!(status, 400, "{answer}");
        assert!(type_of(rig, "weight").await.is_null(), "its field has been mapped");
    });
}

#[test]
fn a_new_document_that_is_too_costly_maps_nothing() {
    assert_too_costly_maps_nothing("new");
}

#[test]
#[should_panic(expected = "its field has been mapped")]
fn an_edit_that_is_too_costly_maps_nothing() {
    assert_too_costly_maps_nothing("old");
}

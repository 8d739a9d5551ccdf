//! A field gets its type from a document that is stored, whatever else happens to a write on its way.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds};
use epochal_sim::{Condition, Shape};
use futures::future::{join, join_all};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use tokio::time::sleep;

async fn type_of(rig: &Rig<'_>, field: &str) -> Json {
    rig.get("/shop/_mapping").await["shop"]["mappings"]["properties"][field]["type"].take()
}

/// The rival leaves at many moments, so that some fall between the rehearsal of the write and its epoch.
#[test]
fn a_write_that_loses_a_race_for_its_document_maps_nothing() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", 30).await;
        let mut losses = [0; 3];
        for id in 0..30 {
            let (created, patched) = (format!("created{id}"), format!("patched{id}"));
            let (create, patch) = (format!("PUT /shop/_create/new-{id}"), format!("POST /shop/_update/{id}"));
            let (routed, index) = (format!("routed{id}"), format!("PUT /shop/_doc/routed-{id}"));
            let races = [
                (&routed, &index, json!({&routed: 2}), format!("{index}?routing=oak"), "{}"),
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

fn words(count: usize) -> String {
    String::from_iter((0..count).map(|number| format!("w{number} ")))
}

fn item(verb: &str, id: impl ToString, body: Json) -> String {
    format!("{}\n{body}\n", json!({verb: {"_id": id.to_string()}}))
}

/// Tells whether the item of a bulk that has brought a field was stored.
async fn assert_mapped_just_if_stored(rig: &Rig<'_>, field: &str, item: &Json) -> bool {
    let is_stored = item.as_object().unwrap().values().all(|it| it["error"].is_null());
    assert_eq!(!type_of(rig, field).await.is_null(), is_stored, "{field}: {item}");
    is_stored
}

#[test]
fn a_write_that_is_too_costly_maps_nothing() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"properties": {"text": {"type": "text"}}}})).await;
        rig.must("PUT /shop/_doc/old", json!({"text": "oak"})).await;
        let source = json!({"weight": 2, "text": words(900_000)});
        let patch = json!({"doc": source});
        for (path, body) in [("_doc/new", &source), ("_doc/old", &source), ("_update/old", &patch)] {
            let (status, answer) = rig.insist(&format!("POST /shop/{path}"), &body.to_string()).await;
            assert_eq!(status, 400, "{answer}");
            assert!(type_of(rig, "weight").await.is_null(), "{path} has mapped its field");
        }
    });
}

#[test]
fn an_edit_of_an_outgrown_document_maps_its_field_just_if_it_is_stored() {
    let shape = || Shape::new(["gcdt"; 3]).with_sets(1).with_memory(2 << 30);
    for_seeds(1, shape, async |rig| {
        let mapping = |views| {
            let fields = Json::from_iter((0..views).map(|view| (format!("v{view}"), json!({"type": "text"}))));
            json!({"properties": {"text": {"type": "text", "fields": fields}}})
        };
        rig.must("PUT /shop", json!({"mappings": mapping(0)})).await;
        for (id, dashes) in [("far", 2_000_000), ("near", 1_000_000)] {
            rig.must(&format!("PUT /shop/_doc/{id}"), json!({"text": "-".repeat(dashes)})).await;
        }
        rig.must("PUT /shop/_mapping", mapping(150)).await;
        for (id, body, expected, mapped) in [
            ("far", json!({"doc": {"weight": 2}}), 400, Json::Null),
            ("far", json!({"script": "ctx._source.weight = 2"}), 400, Json::Null),
            ("near", json!({"doc": {"weight": 2.5}}), 200, json!("float")),
        ] {
            let (status, answer) = rig.insist(&format!("POST /shop/_update/{id}?timeout=1m"), &body.to_string()).await;
            assert_eq!((status, type_of(rig, "weight").await), (expected, mapped), "{body}: {answer}");
        }
    });
}

#[test]
fn a_lone_script_adds_a_field_to_a_large_document_on_the_smallest_nodes() {
    let shape = || Shape::new(["gcdt"; 3]).with_sets(1).with_memory(768 << 20);
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop/_doc/1?timeout=1m", json!({"text": "-".repeat(4_800_000)})).await;
        rig.must("POST /shop/_update/1?timeout=1m", json!({"script": "ctx._source.weight = 2"})).await;
        assert_eq!(rig.get("/shop/_count?q=weight:2").await["count"], 1);
    });
}

/// The patches of a large document use up all that their request is granted.
#[test]
fn an_item_that_gets_a_429_for_its_cost_maps_nothing() {
    let shape = || Shape::new(["gcdt"; 3]).with_sets(1);
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop/_doc/large", json!({"n": -1, "text": words(100_000)})).await;
        let mut bulk = String::from_iter((0..40).map(|n| item("update", "large", json!({"doc": {"n": n}}))));
        bulk += &item("index", "small", json!({"weight": 2}));
        bulk += &item("update", "large", json!({"doc": {"height": 2}}));
        let items = rig.must("POST /shop/_bulk?timeout=1m&atomic=true", bulk).await["items"].take();
        assert_eq!(items[39]["update"]["status"], 429);
        assert_mapped_just_if_stored(rig, "weight", &items[40]).await;
        assert!(!assert_mapped_just_if_stored(rig, "height", &items[41]).await);
    });
}

#[test]
fn a_bulk_is_taken_whole_though_hundreds_of_its_documents_bring_fields() {
    for_seeds(1, shape, async |rig| {
        let document = |id: usize| item("create", id, json!({"text": words(50), format!("f{}", id / 4): id}));
        let answer = rig.must("POST /shop/_bulk", String::from_iter((0..3000).map(document))).await;
        assert_eq!(answer["errors"], false);
    });
}

#[test]
fn a_write_that_is_overtaken_again_and_again_neither_fails_for_that_nor_leaves_a_field() {
    let shape = || Shape::new(["g gcdt", "gcdt", "gcdt"]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let count = async |node| loop {
            rig.send(node, "POST /shop/_update/0", None, r#"{"script": "ctx._source.n += 1"}"#).await.unwrap();
        };
        let bring_field = async |number| {
            let field = format!("f{number}");
            // Every other one is sure to add its field. The rest may fail for one that no rehearsal has foreseen,
            // but not with a 429, which their keys would keep.
            let modulus = 1 + number % 2;
            let script =
                format!("if (ctx._source.n % {modulus} == 0) {{ ctx._source.{field} = 2 }} else {{ ctx.op = 'noop' }}");
            let body = json!({"script": script, "upsert": {"unused": 1}}).to_string();
            let (status, answer) = rig.send(0, "POST /shop/_update/0", Some(&field), &body).await.unwrap();
            assert!(status == 200 || (status, modulus) == (409, 2), "{answer}");
            assert_eq!(type_of(rig, &field).await.is_null(), answer["result"] != "updated", "{field}: {answer}");
        };
        let bring_fields = async {
            for number in 0..20 {
                bring_field(number).await;
            }
            join_all((20..60).map(bring_field)).await;
        };
        tokio::select! {
            biased;
            _ = join_all([1, 2, 3].map(count)) => {}
            () = bring_fields => {}
        }
    });
}

/// It is stopped as it stages its writes, for less time than the coordinator remembers rivals, and for more.
#[test]
fn an_item_of_a_large_bulk_that_loses_its_document_maps_nothing() {
    let shape = || Shape::new(["g gcdt", "gcdt", "gcdt"]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        for (field, rivals, stall) in [("weight", 2100, SECOND), ("height", 1, 9 * SECOND)] {
            let creates = |ids: std::ops::Range<usize>, body: Json| {
                String::from_iter(ids.map(|id| item("create", format!("{field}{id}"), body.clone())))
            };
            let bulk = creates(0..1, json!({field: 2})) + &creates(1..2100, json!({"n": 1}));
            let sent = rig.cluster.bytes_sent(&[0]);
            let overtake = async {
                while rig.cluster.bytes_sent(&[0]) < sent + bulk.len() / 2 {
                    sleep(SECOND / 1000).await;
                }
                let frozen = rig.cluster.impose(&[0], &[Condition::Frozen]);
                rig.send(1, "POST /shop/_bulk", None, &creates(0..rivals, json!({}))).await.unwrap();
                sleep(stall).await;
                rig.cluster.lift(frozen);
            };
            let (answer, ()) = join(rig.send(0, "POST /shop/_bulk?timeout=1m", None, &bulk), overtake).await;
            assert!(!assert_mapped_just_if_stored(rig, field, &answer.unwrap().1["items"][0]).await);
        }
    });
}

#[test]
fn a_request_with_many_fields_for_several_indexes_maps_none_if_it_is_refused() {
    let shape = || Shape::new(["gc dt"; 3]);
    for_seeds(1, shape, async |rig| {
        let source = Json::from_iter((0..400).map(|number| (format!("{number:f>200}"), json!(2))));
        let mut bulk = String::new();
        for index in ["shop", "other"] {
            rig.load(index, 1).await;
            bulk += &format!("{}\n{source}\n", json!({"index": {"_index": index}}));
        }
        let stopped = rig.cluster.impose(&rig.cluster.shape.having(|roles| roles.documents), &[Condition::Frozen]);
        assert!([429, 503].contains(&rig.send(0, "POST /_bulk", None, &bulk).await.unwrap().0));
        rig.cluster.lift(stopped);
        rig.must("POST /shop/_doc", json!({})).await;
        assert!(type_of(rig, &format!("{:f>200}", 0)).await.is_null());
        assert_eq!(rig.must("POST /_bulk", bulk).await["errors"], false);
    });
}

#[test]
fn a_patch_that_is_refused_for_an_old_value_maps_nothing() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let state = json!({"type": "keyword", "fields": {"number": {"type": "integer"}}});
        rig.must("PUT /shop/_mapping", json!({"properties": {"state": state}})).await;
        assert_eq!(rig.insist("POST /shop/_update/0", r#"{"doc": {"weight": 2}}"#).await.0, 400);
        assert!(type_of(rig, "weight").await.is_null());
    });
}

#[test]
fn a_patch_that_brings_a_field_is_judged_together_with_its_document() {
    for shape in [shape(), shape().of_previous_build()] {
        for_seeds(
            1,
            || shape.clone(),
            async |rig| {
                rig.must("PUT /shop", json!({"mappings": {"properties": {"at": {"type": "geo_point"}}}})).await;
                rig.must("PUT /shop/_doc/1", json!({"at": {"lat": 1, "lon": 2}})).await;
                rig.must("POST /shop/_update/1", json!({"doc": {"at": {"lat": 5}, "moved": true}})).await;
            },
        );
    }
}

#[test]
fn a_bulk_is_taken_whole_though_each_document_has_all_earlier_fields_and_a_new_one() {
    for_seeds(1, shape, async |rig| {
        let document = |id| item("index", id, Json::from_iter((0..=id).map(|it| (format!("a{it}"), json!(it)))));
        assert_eq!(rig.must("POST /shop/_bulk", String::from_iter((0..900).map(document))).await["errors"], false);
    });
}

/// Its gateway is so far away that no rival waits for as long as a try takes.
#[test]
fn a_bulk_brings_its_field_by_another_document_if_the_first_never_rests() {
    let shape = || Shape::new(["g gcdt", "gcdt", "gcdt"]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 2).await;
        let far = rig.cluster.impose(&[0], &[Condition::SlowNetwork(SECOND / 8)]);
        let edit = async {
            loop {
                rig.send(1, "PUT /shop/_doc/0", None, "{}").await.unwrap();
            }
        };
        let bulk = [0, 1].map(|id| item("update", id, json!({"script": "ctx._source.weight = 2"}))).concat();
        tokio::select! {
            biased;
            () = edit => {}
            answer = rig.send(0, "POST /shop/_bulk?timeout=1m", None, &bulk) => assert_eq!(answer.unwrap().1["errors"], false),
        }
        rig.cluster.lift(far);
    });
}

#[test]
fn a_later_item_does_not_choose_another_type_because_the_first_document_never_rests() {
    let shape = || Shape::new(["g gcdt", "gcdt", "gcdt"]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        let far = rig.cluster.impose(&[0], &[Condition::SlowNetwork(SECOND / 8)]);
        let edit = async {
            loop {
                rig.send(1, "PUT /shop/_doc/0", None, "{}").await.unwrap();
            }
        };
        let send = async {
            for first in ["size = 2.5", "size = 'XL'", "size = ['cm': 2]"] {
                let update = |(id, change)| item("update", id, json!({"script": format!("ctx._source.{change}")}));
                let bulk = [(0, first), (1, "size = 2"), (2, "n++")].map(update).concat();
                let answer = rig.send(0, "POST /shop/_bulk?timeout=1m", None, &bulk).await.unwrap().1;
                let statuses = [0, 1, 2].map(|item| answer["items"][item]["update"]["status"].clone());
                assert_eq!(statuses, [429, 429, 200], "{answer}");
                assert!(type_of(rig, "size").await.is_null());
            }
        };
        tokio::select! {
            biased;
            () = edit => {}
            () = send => {}
        }
        rig.cluster.lift(far);
    });
}

#[test]
fn hundreds_of_clients_at_once_each_bring_another_field() {
    let shape = || Shape::new(["gcdt"; 3]);
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop/_doc/0", json!({"n": 0})).await;
        let by_script = |field| ("_update/0", json!({"script": format!("ctx._source.{field} = ++ctx._source.n")}));
        let by_document = |field: String| ("_doc", json!({field: 1}));
        for (prefix, request) in [("s", &by_script as &dyn Fn(String) -> _), ("d", &by_document)] {
            let send = async |client: usize| {
                let field = format!("{prefix}{client}");
                let ((path, body), key) = (request(field.clone()), client.is_multiple_of(2).then_some(&field[..]));
                let (status, answer) =
                    rig.send(client % 3, &format!("POST /shop/{path}"), key, &body.to_string()).await.unwrap();
                assert!(status < 300, "{field}: {answer}");
                assert_eq!(rig.get(&format!("/shop/_count?q={field}:*")).await["count"], 1, "{field}");
            };
            join_all((0..200).map(send)).await;
        }
        assert_eq!(rig.get("/shop/_doc/0").await["_source"]["n"], 200);
    });
}

#[test]
fn scripts_patches_and_failures_that_each_bring_another_field_get_nobody_refused() {
    let shape = || Shape::new(["gcdt"; 3]);
    for_seeds(2, shape, async |rig| {
        for id in 0..2 {
            rig.must(&format!("PUT /shop/_doc/{id}"), json!({"n": 0, "price": 1})).await;
        }
        let send = async |client: usize| {
            for number in (client..420).step_by(100) {
                let (field, update) = (format!("f{number}"), format!("_update/{}", number % 2));
                let script = |rest| json!({"script": format!("ctx._source.{field} = 1; {rest}")});
                let (path, body, failure) = match number % 7 {
                    0..3 => (update, script("ctx._source.n++"), None),
                    3 => (update, json!({"doc": {&field: 1}}), None),
                    4 => ("_doc".into(), json!({&field: 1}), None),
                    5 => (format!("_create/c{}", number / 21), json!({&field: 1}), Some(409)),
                    _ => (update, script("if (ctx._source.n % 2 == 0) { ctx._source.price = 'free' }"), Some(400)),
                };
                let line = format!("POST /shop/{path}");
                let (status, answer) = rig.send(number % 3, &line, Some(&field), &body.to_string()).await.unwrap();
                assert!(status < 300 || Some(status) == failure, "{field}: {answer}");
                let mapping = rig.get("/shop/_mapping").await;
                assert_eq!(
                    mapping["shop"]["mappings"]["properties"].get(&field).is_some(),
                    status < 300,
                    "{field}: {answer}"
                );
            }
        };
        join_all((0..100).map(send)).await;
    });
}

#[test]
fn nobody_is_refused_for_the_turn_of_a_request_that_has_given_up() {
    let shape = || Shape::new(["gcdt"; 3]);
    for_seeds(2, shape, async |rig| {
        rig.must("PUT /shop/_doc/0", json!({"n": 0})).await;
        let send = async |client: usize| {
            for number in 0..30 {
                let millis = if client < 3 { 5000 } else { 10 + rig.below(100) };
                let line = format!("POST /shop/_update/0?timeout={millis}ms");
                let body = json!({"script": format!("ctx._source.f{client}_{number} = 1")}).to_string();
                let (status, answer) =
                    rig.send(if client < 3 { 0 } else { 1 + client % 2 }, &line, None, &body).await.unwrap();
                assert!(status == 200 || client >= 3, "{answer}");
            }
        };
        join_all((0..9).map(send)).await;
    });
}

#[test]
fn second_copies_of_some_requests_get_no_other_writer_of_their_document_refused() {
    let shape = || Shape::new(["gcdt"; 3]);
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop/_doc/0", json!({"n": 0})).await;
        let send = async |client: usize| {
            let field = format!("f{}", client % 200);
            let body = json!({"script": format!("ctx._source.{field} = ++ctx._source.n")}).to_string();
            let (status, answer) = rig.send(client % 3, "POST /shop/_update/0", Some(&field), &body).await.unwrap();
            assert_eq!(status, 200, "{answer}");
        };
        join_all((0..210).map(send)).await;
        assert_eq!(rig.get("/shop/_doc/0").await["_source"]["n"], 200);
    });
}

/// Each script's field depends on all that were applied before it.
#[test]
fn no_field_comes_from_a_copy_or_a_failure_among_many_writers_of_one_document() {
    let shape = || Shape::new(["gcdt"; 3]);
    for_seeds(4, shape, async |rig| {
        rig.must("PUT /shop/_doc/0", json!({"n": 0, "price": 0})).await;
        let send = async |client: usize| {
            let number = if client < 4 { 0 } else { client };
            let script = format!(
                "ctx._source.n++; ctx._source['f{number}_' + ctx._source.n] = 1;
                 if ({number} % 7 == 1 && ctx._source.n > 1) {{ ctx._source.price = 'free' }}"
            );
            let millis = if number % 5 == 4 { 1 + rig.below(300) } else { 60_000 };
            let (line, body) = (format!("POST /shop/_update/0?timeout={millis}ms"), json!({"script": script}));
            sleep(SECOND * rig.below(60) as u32 / 1000).await;
            let sent = rig.send(client % 3, &line, Some(&format!("key{number}")), &body.to_string()).await.unwrap();
            assert!(sent.0 == 200 || number % 5 == 4 || (number % 7, sent.0) == (1, 400), "{number}: {sent:?}");
        };
        join_all((0..60).map(send)).await;
        sleep(5 * SECOND).await;
        let source = rig.get("/shop/_doc/0").await["_source"].take();
        let names = |object: &Json| BTreeSet::from_iter(object.as_object().unwrap().keys().cloned());
        assert_eq!(names(&rig.get("/shop/_mapping").await["shop"]["mappings"]["properties"]), names(&source));
        assert_eq!(names(&source).iter().filter(|name| name.starts_with("f0_")).count(), 1);
    });
}

#[test]
fn a_template_without_a_type_gives_the_options_of_texts_to_its_texts_alone() {
    for_seeds(1, shape, async |rig| {
        let prefixes = json!({"min_chars": 1, "max_chars": 3});
        let options =
            json!({"norms": false, "index_options": "docs", "index_phrases": true, "index_prefixes": prefixes});
        let typed = |kind: &str| {
            let mut definition = options.clone();
            definition["type"] = kind.into();
            definition
        };
        for (index, mapping) in [("untyped", options.clone()), ("dynamic", typed("{dynamic_type}"))] {
            let templates = json!([{"all": {"match": "*", "mapping": mapping}}]);
            rig.must(&format!("PUT /{index}"), json!({"mappings": {"dynamic_templates": templates}})).await;
            rig.must(&format!("POST /{index}/_doc"), json!({"n": 1, "part": {"name": "leg"}})).await;
            let mapped = rig.get(&format!("/{index}/_mapping")).await[index]["mappings"]["properties"].take();
            assert_eq!(mapped, json!({"n": {"type": "long"}, "part": {"properties": {"name": typed("text")}}}));
        }
    });
}

/// The definitions are those of OpenSearch 3.9.
#[test]
fn a_template_suits_its_definition_to_a_date_an_object_and_an_array() {
    for_seeds(1, shape, async |rig| {
        let date = json!({"type": "date", "format": "yyyy-dd-MM"});
        let with = |field: Json| json!({"type": "keyword", "fields": {"day": field}});
        let cases = [
            ("date", json!({"type": "date"}), json!("2024-01-02"), date.clone()),
            ("date", with(json!({"type": "date"})), json!("2024-01-02"), with(date)),
            (
                "*",
                json!({"store": true}),
                json!({"n": 1}),
                json!({"properties": {"n": {"type": "long", "store": true}}}),
            ),
            ("object", json!({"type": "geo_point"}), json!([13.4, 52.5]), json!({"type": "geo_point"})),
            ("object", json!({"enabled": false}), json!([1]), json!({"type": "long"})),
        ];
        let mut mapped = Vec::new();
        for (detected, mapping, value, _) in &cases {
            let templates = json!([{"all": {"match_mapping_type": detected, "mapping": mapping}}]);
            let mappings = json!({"dynamic_templates": templates, "dynamic_date_formats": ["yyyy-dd-MM"]});
            rig.must("PUT /shop", json!({"mappings": mappings})).await;
            rig.insist("POST /shop/_doc", &json!({"it": value}).to_string()).await;
            mapped.push(rig.get("/shop/_mapping").await["shop"]["mappings"]["properties"]["it"].take());
            rig.must("DELETE /shop", "").await;
        }
        assert_eq!(mapped, cases.map(|(.., expected)| expected));
    });
}

/// Sends a write that brings a field and its rival, which leaves at many moments. `race` gives the write's URL and body, and the
/// rival's, once it has prepared their index.
fn assert_a_loser_maps_nothing(race: impl AsyncFn(&Rig<'_>) -> [(&'static str, String); 2]) {
    for_seeds(1, shape, async |rig| {
        let mut outcomes = BTreeSet::new();
        for after in (0..60).step_by(3) {
            let [write, rival] = race(rig).await;
            let send = async |node, after: u32, (line, body): (&str, String)| {
                sleep(SECOND * after / 1000).await;
                rig.send(node, line, None, &body).await.unwrap()
            };
            let ((status, answer), _) = join(send(0, 30, write), send(1, after, rival)).await;
            assert_eq!(type_of(rig, "weight").await.is_null(), status >= 400, "after {after} ms: {answer}");
            outcomes.insert(status >= 400);
            rig.must("DELETE /shop", "").await;
        }
        assert_eq!(outcomes.len(), 2);
    });
}

#[test]
fn a_write_that_no_longer_fits_a_mapping_which_has_just_changed_maps_nothing() {
    let number = json!({"type": "long"});
    let properties = json!({"title": {"type": "keyword"}, "extra": {"dynamic": false}, "offers": {"type": "nested"}});
    for (line, change) in [
        ("PUT /shop/_mapping", json!({"properties": {"title": {"type": "keyword", "fields": {"n": number}}}})),
        ("PUT /shop/_mapping", json!({"properties": {"extra": {"properties": {"size": number}}}})),
        ("PUT /shop/_settings", json!({"mapping.nested_objects.limit": 1})),
    ] {
        assert_a_loser_maps_nothing(async |rig| {
            rig.must("PUT /shop", json!({"mappings": {"properties": properties}})).await;
            let document = json!({"weight": 2, "title": "oak", "extra": {"size": "large"}, "offers": [{}, {}]});
            [("PUT /shop/_doc/1", document.to_string()), (line, change.to_string())]
        });
    }
}

#[test]
fn a_patch_whose_document_has_just_got_its_last_nested_objects_maps_nothing() {
    assert_a_loser_maps_nothing(async |rig| {
        let properties = json!({"offers": {"type": "nested"}, "bids": {"type": "nested"}});
        let settings = json!({"mapping.nested_objects.limit": 10});
        rig.must("PUT /shop", json!({"settings": settings, "mappings": {"properties": properties}})).await;
        rig.must("PUT /shop/_doc/1", json!({"offers": []})).await;
        let patch = json!({"doc": {"weight": 2, "bids": [{}]}, "doc_as_upsert": true});
        [patch, json!({"doc": {"offers": vec![json!({}); 10]}})].map(|body| ("POST /shop/_update/1", body.to_string()))
    });
}

#[test]
fn a_patch_whose_document_a_small_script_has_just_filled_up_maps_nothing() {
    assert_a_loser_maps_nothing(async |rig| {
        let picture = json!({"type": "object", "enabled": false});
        rig.must("PUT /shop", json!({"mappings": {"properties": {"a": picture, "b": picture}}})).await;
        rig.must("PUT /shop/_doc/1", json!({})).await;
        let patch = json!({"doc": {"weight": 2, "b": "x".repeat(70_000)}, "doc_as_upsert": true});
        let script = "def s = 'x'; for (int i = 0; i < 16; i++) { s += s } \
                      ctx._source.a = []; for (int i = 0; i < 255; i++) { ctx._source.a.add(s) }";
        [patch, json!({"script": script})].map(|body| ("POST /shop/_update/1?timeout=1m", body.to_string()))
    });
}

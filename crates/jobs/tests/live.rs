//! A reindex with a switch, while sellers edit, nodes fail, and the partitions and groups change.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, for_seeds_within, text};
use crate::sellers::{Sellers, reshape};
use epochal_sim::Condition;
use futures::future::{join, join_all, join3};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use tokio::time::{Instant, sleep};

const DOCUMENTS: usize = 150;

async fn start(rig: &Rig<'_>, to: usize, rate: &str, deletes_source: bool) -> Json {
    let kind = ["long", "double"][to % 2];
    let dest = json!({"index": format!("shop-{to}"), "mappings": {"properties": {"n": {"type": kind}}}});
    let body = json!({"source": {"index": "shop"}, "dest": dest, "delete_source": deletes_source});
    rig.must(&format!("POST /_reindex/_switch?wait_for_completion=false&requests_per_second={rate}"), body).await
}

#[test]
fn no_write_is_lost_or_refused_and_no_deleted_document_comes_back() {
    for_seeds(3, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let sellers = Sellers::default();
        let reindex = async {
            for to in 1..=3 {
                let deletes_source = to != 2;
                let done = rig.wait_for(&start(rig, to, ["-1", "10"][rig.below(2)], deletes_source).await).await;
                assert_eq!(done["switched"], true, "{done}");
                let aliased = rig.get("/_alias/shop").await;
                assert_eq!(Vec::from_iter(aliased.as_object().unwrap().keys()), [&format!("shop-{to}")]);
                let is_misplaced = |(&(epoch, _), (result, _)): (&(u64, u64), &(Json, u64))| {
                    (text(&result["_index"]) == format!("shop-{to}")) != (Some(epoch) > done["_epoch"].as_u64())
                };
                assert_eq!(sellers.acknowledged.borrow().iter().find(|&it| is_misplaced(it)), None, "{done}");
            }
            sleep(SECOND).await;
            sellers.must_stop.set(true);
        };
        // Half of the documents are never edited, so only the scan finds them.
        rig.under_faults(join3(sellers.edit(rig, "shop", DOCUMENTS / 2), reshape(rig, &sellers), reindex)).await;
        sellers.assert_made(DOCUMENTS, &(u64::MAX, rig.contents("shop").await.1));
        let acknowledged = sellers.acknowledged.take().into_values();
        for (id, last) in BTreeMap::from_iter(acknowledged.map(|(result, _)| (text(&result["_id"]), result))) {
            let (status, found) = rig.insist(&format!("GET /shop/_doc/{id}"), "").await;
            let stamp = |it: &Json| [it["_seq_no"].as_u64(), it["_epoch"].as_u64()];
            assert!(status == 404 || stamp(&found) == stamp(&last), "{found} was written as {last}");
        }
    });
}

#[test]
fn without_faults_every_first_attempt_at_a_write_succeeds_and_the_first_switch_does() {
    for_seeds(4, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let sellers = Sellers::default();
        let reindex = async {
            let done = start(rig, 1, "-1", true).await;
            rig.wait_for(&done).await;
            sellers.must_stop.set(true);
            rig.get(&format!("/_tasks/{}", text(&done["task"]))).await["task"]["status"]["failed_switches"].take()
        };
        let edit = async |gateway| {
            while !sellers.must_stop.get() {
                let (status, answer) = rig.send(gateway, "PUT /shop/_doc/1?timeout=1s", None, "{}").await.unwrap();
                assert_eq!(status, 200, "{answer}");
            }
        };
        assert_eq!(join(reindex, join3(edit(0), edit(1), edit(2))).await.0, 0);
    });
}

/// Each small patch puts all of a large document in the log of changes, and the task's gateway is far away.
#[test]
fn a_switch_ends_though_edits_come_faster_than_it_can_follow_them() {
    let shape = || epochal_sim::Shape::new(["gcdt g", "gcdt", "gcdt"]).with_sets(1).with_memory(768 << 20);
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"dynamic": false}})).await;
        rig.must("PUT /shop/_doc/1", json!({"photo": "A".repeat(100_000)})).await;
        rig.shunned.set(Some(1));
        let _far = rig.cluster.impose(&[1], &[Condition::SlowNetwork(SECOND / 20)]);
        let body = json!({"source": {"index": "shop"}, "dest": {"index": "shop-1"}, "delete_source": true});
        let line = "POST /_reindex/_switch?wait_for_completion=false";
        let (_, task) = rig.send(1, line, None, &body.to_string()).await.unwrap();
        let edit = async {
            for n in 0..2000 {
                let patch = json!({"doc": {"n": n}}).to_string();
                let (answer, ()) = join(rig.send(0, "POST /shop/_update/1", None, &patch), sleep(SECOND / 20)).await;
                assert_eq!(answer.unwrap().0, 200);
            }
        };
        tokio::select! {
            biased;
            done = rig.wait_for(&task) => assert_eq!(done["switched"], true, "{done}"),
            () = edit => panic!("it has not ended: {}", rig.get("/_tasks?detailed").await),
        }
    });
}

/// Each takes all of the share that is kept for large slices, so that the next finds no room for seconds.
const HUGE_PHOTO_BYTES: usize = 3_000_000;

/// Switches `shop` while small patches of large documents keep the one partition at the rate that its memory allows.
fn switch_beside_a_flood(of_index: &str, clients: usize, photo_bytes: usize, cancels: bool) {
    let shape = || epochal_sim::Shape::new(["gcdt"; 3]).with_sets(1).with_memory(768 << 20);
    for_seeds(1, shape, async |rig| {
        for index in ["shop", "other"] {
            rig.must(&format!("PUT /{index}"), json!({"mappings": {"dynamic": false}})).await;
            rig.must(&format!("PUT /{index}/_doc/edited"), json!({"photo": "A".repeat(30_000)})).await;
        }
        for id in 0..5 {
            rig.must(&format!("PUT /shop/_doc/{id}"), json!({"photo": "A".repeat(photo_bytes)})).await;
        }
        let edit = async |client| {
            for n in 0.. {
                let patch = json!({"doc": {"n": [client, n]}}).to_string();
                rig.send(0, &format!("POST /{of_index}/_update/edited"), None, &patch).await;
                sleep(SECOND / 20).await;
            }
        };
        let switch = async {
            sleep(5 * SECOND).await;
            let body = json!({"source": {"index": "shop"}, "dest": {"index": "shop-1"}, "delete_source": true});
            let line = "POST /_reindex/_switch?wait_for_completion=false";
            let (_, task) = rig.send(1, line, None, &body.to_string()).await.unwrap();
            if cancels {
                sleep(20 * SECOND).await;
                let began = Instant::now();
                rig.send(2, "PUT /shop/_doc/late", None, "{}").await;
                assert!(of_index == "shop" || began.elapsed() < SECOND, "{:?}", began.elapsed());
                rig.must("POST /_tasks/_cancel", "").await;
            }
            let done = rig.wait_for(&task).await;
            assert!(done["switched"] == !cancels && (cancels || done["created"] == 6), "{done}");
        };
        tokio::select! {
            biased;
            () = switch => {}
            () = sleep(90 * SECOND) => panic!("it has not ended: {}", rig.get("/_tasks?detailed").await),
            _ = join_all((0..clients).map(edit)) => unreachable!(),
        }
    });
}

#[test]
fn a_switch_ends_though_small_edits_leave_no_room_for_its_large_documents() {
    switch_beside_a_flood("shop", 30, 100_000, false);
}

#[test]
fn a_switch_of_large_documents_ends_though_another_index_takes_the_room() {
    switch_beside_a_flood("other", 30, 100_000, false);
}

#[test]
fn a_switch_of_large_documents_ends_though_edits_take_all_of_the_rate_even_when_slowed() {
    switch_beside_a_flood("shop", 100, 100_000, false);
}

#[test]
fn a_switch_does_not_slow_its_source_if_another_index_takes_the_room() {
    switch_beside_a_flood("other", 30, HUGE_PHOTO_BYTES, true);
}

/// So many clients take all of the rate even when they are slowed down.
#[test]
fn a_switch_that_finds_no_room_can_be_cancelled() {
    switch_beside_a_flood("shop", 100, HUGE_PHOTO_BYTES, true);
}

#[test]
fn a_switch_ends_though_small_edits_of_another_index_leave_no_room_for_large_slices() {
    switch_beside_a_flood("other", 100, 30_000, false);
}

/// Begins a slow switch of `shop` to `shop-1`, and returns once that has copied something.
async fn start_slowly(rig: &Rig<'_>) -> Json {
    let task = start(rig, 1, "1", true).await;
    rig.until("it has copied something", async || !rig.contents("shop-1").await.1.is_empty()).await;
    task
}

async fn finish(rig: &Rig<'_>, task: &Json) {
    rig.must(&format!("POST /_reindex/{}/_rethrottle?requests_per_second=-1", text(&task["task"])), "").await;
    assert_eq!(rig.wait_for(task).await["switched"], true);
}

#[test]
fn the_destination_refuses_writes_and_aliases_for_just_as_long_as_the_task_runs() {
    for cancels in [false, true] {
        for_seeds(1, shape, async |rig| {
            rig.load("shop", DOCUMENTS).await;
            let task = start_slowly(rig).await;
            let requests = [
                ("PUT /shop-1/_doc/new", "{}", 403),
                ("PUT /shop-1/_alias/early", "", 400),
                ("PUT /shop-1/_mapping", r#"{"dynamic": false}"#, 400),
                ("POST /shop-1/_close", "", 400),
            ];
            for (line, body, status) in requests {
                assert_eq!(rig.insist(line, body).await.0, status, "{line}");
            }
            if cancels {
                rig.must(&format!("POST /_tasks/{}/_cancel", text(&task["task"])), "").await;
                rig.end_of(&task).await;
            } else {
                finish(rig, &task).await;
            }
            for (line, body, _) in requests {
                rig.must(line, body).await;
            }
        });
    }
}

#[test]
fn the_versions_of_deletes_from_before_and_during_the_task_outlast_the_switch() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /shop/_settings", json!({"changes": "after"})).await;
        let path = |id, version| format!("/shop/_doc/{id}?version_type=external&version={version}");
        let delete = async |id, version| rig.insist(&format!("DELETE {}", path(id, version)), "").await.0;
        assert_eq!([delete("1", 9).await, delete("early", 9).await], [200, 404]);
        let task = start_slowly(rig).await;
        assert_eq!([delete("2", 3).await, delete("2", 9).await, delete("late", 9).await], [200, 404, 404]);
        let feed = rig.get("/shop/_changes").await;
        assert_eq!(Vec::from_iter(feed["changes"].as_array().unwrap().iter().map(|it| text(&it["_id"]))), ["1", "2"]);
        finish(rig, &task).await;
        for id in ["1", "early", "2", "late"] {
            assert_eq!(rig.insist(&format!("PUT {}", path(id, 5)), "{}").await.0, 409, "{id}");
        }
    });
}

#[test]
fn the_versions_of_deletes_last_for_gc_deletes_also_through_a_switch() {
    let shape = || epochal_sim::Shape::new(["gcdt"; 3]).with_sets(1);
    for_seeds_within(3600 * SECOND, 1, shape, async |rig| {
        rig.load("shop", 2).await;
        let path = |id, version| format!("/shop/_doc/{id}?version_type=external&version={version}");
        rig.must(&format!("DELETE {}", path(0, 9)), "").await;
        rig.must("PUT /shop/_settings", json!({"gc_deletes": "13m"})).await;
        rig.must(&format!("DELETE {}", path(1, 9)), "").await;
        let replay_after = async |minutes: u32, id| {
            sleep(60 * minutes * SECOND).await;
            rig.insist(&format!("PUT {}", path(id, 5)), "{}").await.0
        };
        assert_eq!([replay_after(13, 0).await, replay_after(0, 1).await], [201, 409]);
        rig.wait_for(&start(rig, 1, "-1", true).await).await;
        assert_eq!([replay_after(13, 1).await, replay_after(2, 1).await], [409, 201]);
    });
}

#[test]
fn a_change_of_the_sources_definition_is_carried_over_or_refused() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let task = start_slowly(rig).await;
        assert_eq!(rig.insist("PUT /shop/_mapping", r#"{"properties": {"sku": {"type": "keyword"}}}"#).await.0, 400);
        rig.must("PUT /shop/_mapping", json!({"properties": {"state": {"type": "keyword"}}})).await;
        // Only the second version is copied, which would make a date of the field.
        let line = |note| format!("{}\n{}\n", json!({"index": {"_id": 1}}), json!({"of": {"note": note}}));
        rig.must("POST /shop/_bulk", line("soon") + &line("2030-01-01")).await;
        rig.must("PUT /shop/_settings", json!({"changes": "both", "blocks.write": true})).await;
        finish(rig, &task).await;
        let copy = rig.get("/shop-1").await["shop-1"].take();
        assert_eq!(copy["mappings"]["properties"]["of"]["properties"]["note"]["type"], "text");
        assert_eq!(copy["settings"]["index"]["changes"], "both");
        assert_eq!(rig.insist("PUT /shop/_doc/1", "{}").await.0, 403);

        // A block from before a task holds on too, whoever has made the destination.
        rig.must("PUT /shop-3", "").await;
        for copy in ["shop-2", "shop-3"] {
            rig.must("POST /_reindex/_switch", json!({"source": {"index": "shop"}, "dest": {"index": copy}})).await;
            assert_eq!(rig.insist("PUT /shop/_doc/1", "{}").await.0, 403);
        }
    });
}

#[test]
fn a_switch_waits_for_a_task_that_writes_to_its_source() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let line = "POST /shop/_update_by_query?wait_for_completion=false&scroll_size=10&requests_per_second=10";
        let update = rig.must(line, json!({"script": "ctx._source.state = 'new'"})).await;
        let task = start(rig, 1, "-1", true).await;
        assert_eq!(rig.wait_for(&update).await["updated"], DOCUMENTS);
        let end = rig.end_of(&task).await;
        assert_eq!(
            (&end["response"]["switched"], &end["task"]["status"]["failed_switches"]),
            (&json!(true), &json!(0))
        );
        assert_eq!(rig.get("/shop/_count?q=state:new").await["count"], DOCUMENTS);
    });
}

#[test]
fn a_seeded_random_score_is_the_same_after_a_switch() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("POST /shop/_update_by_query?q=n:[50+TO+99]", "").await;
        let search = json!({"size": DOCUMENTS, "query": {"function_score": {"random_score": {"seed": 7}}}});
        let scores = async || {
            let hits = rig.must("POST /shop/_search", &search).await["hits"]["hits"].take();
            Vec::from_iter(hits.as_array().unwrap().iter().map(|hit| (text(&hit["_id"]), hit["_score"].clone())))
        };
        let before = scores().await;
        for to in 1..=2 {
            rig.wait_for(&start(rig, to, "-1", true).await).await;
            assert_eq!(scores().await, before);
        }
    });
}

#[test]
fn the_feed_of_a_copy_gives_the_seq_nos_that_its_documents_have() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /shop/_settings", json!({"changes": "after"})).await;
        rig.must("POST /shop/_update_by_query", "").await;
        rig.wait_for(&start(rig, 1, "-1", true).await).await;
        rig.must("PUT /shop/_doc/new", "{}").await;
        let stamp = |it: &Json| (text(&it["_id"]), it["_seq_no"].as_u64());
        let (mut fed, mut page) = (Vec::new(), json!({"cursor": "0", "has_more": true}));
        while page["has_more"] == true {
            page = rig.get(&format!("/shop/_changes?size=40&after={}", text(&page["cursor"]))).await;
            fed.extend(page["changes"].as_array().unwrap().iter().map(stamp));
        }
        let found = rig.must("POST /shop/_search", json!({"size": 1000, "seq_no_primary_term": true})).await;
        assert_eq!(fed.len(), DOCUMENTS + 1);
        assert_eq!(BTreeMap::from_iter(fed), found["hits"]["hits"].as_array().unwrap().iter().map(stamp).collect());
    });
}

#[test]
fn a_pause_of_the_feed_ends_its_cursors_though_a_task_follows_the_index() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        start_slowly(rig).await;
        let mut cursors = Vec::new();
        for changes in ["both", "none", "both"] {
            rig.must("PUT /shop/_settings", json!({"changes": changes})).await;
            rig.must("PUT /shop/_doc/1", json!({"state": changes})).await;
            cursors.push(rig.insist("GET /shop/_changes", "").await.1["cursor"].take());
        }
        assert_eq!(rig.insist(&format!("GET /shop/_changes?after={}", text(&cursors[0])), "").await.0, 410);
        let oldest = rig.get("/shop/_changes").await["changes"].take();
        assert_eq!((&oldest[0]["_old_source"], &oldest[1]), (&json!({"state": "none"}), &Json::Null));
    });
}

#[test]
fn what_a_switch_defines_anew_is_replaced_whole() {
    for_seeds(1, shape, async |rig| {
        let (keyword, color) = (json!({"type": "keyword"}), json!({"properties": {"color": {"type": "keyword"}}}));
        let analysis = |analyzer| json!({"analysis": {"analyzer": {"own": analyzer}}});
        let properties = json!({
            "off": {"type": "object", "enabled": false}, "nested": color, "flat": color,
            "path": {"type": "nested", "properties": {"kept": keyword, "changed": keyword}},
        });
        let settings = analysis(json!({"tokenizer": "standard", "filter": ["lowercase"]}));
        rig.must("PUT /shop", json!({"settings": settings, "mappings": {"properties": properties}})).await;
        let mut properties = json!({
            "off": color, "nested": {"type": "nested", "properties": {"size": keyword}}, "flat": {"type": "flat_object"},
            "path": {"properties": {"changed": {"type": "long"}}},
        });
        let settings = analysis(json!({"tokenizer": "whitespace"}));
        let dest = json!({"index": "shop-1", "settings": settings, "mappings": {"properties": properties}});
        let body = json!({"source": {"index": "shop"}, "dest": dest, "delete_source": true});
        rig.must("POST /_reindex/_switch", body).await;
        let copy = rig.get("/shop-1").await["shop-1"].take();
        properties["path"] = json!({"type": "nested", "properties": {"kept": keyword, "changed": {"type": "long"}}});
        assert_eq!(copy["mappings"]["properties"], properties);
        assert_eq!(copy["settings"]["index"]["analysis"], settings["analysis"]);
    });
}

#[test]
fn a_throttled_switch_goes_on_following() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /shop/_settings", json!({"changes_retention": "10s"})).await;
        let task = start(rig, 1, "0.001", true).await;
        sleep(5 * SECOND).await;
        let copied = rig.contents("shop-1").await.1.len();
        rig.must("PUT /shop/_doc/new", "{}").await;
        sleep(20 * SECOND).await;
        assert_eq!(rig.contents("shop-1").await.1.len(), copied + 1);
        finish(rig, &task).await;
    });
}

#[test]
fn a_switch_that_is_refused_for_a_rival_leaves_no_index() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /made-by-hand", "").await;
        start_slowly(rig).await;
        for (dest, status) in [("shop-2", 404), ("made-by-hand", 200)] {
            let body = json!({"source": {"index": "shop"}, "dest": {"index": dest}, "delete_source": true});
            assert_eq!(rig.insist("POST /_reindex/_switch", &body.to_string()).await.0, 400);
            assert_eq!(rig.insist(&format!("GET /{dest}"), "").await.0, status);
        }
    });
}

#[test]
fn a_switch_keeps_the_fractions_of_a_field_that_only_the_copy_maps() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"dynamic": false}})).await;
        let line = |id| format!("{}\n{}\n", json!({"index": {"_id": id}}), json!({"price": 10}));
        rig.must("POST /shop/_bulk", String::from_iter((0..DOCUMENTS).map(line))).await;
        rig.must("PUT /shop/_doc/last", json!({"price": 2.5})).await;
        let dest = json!({"index": "shop-1", "mappings": {"dynamic": true}});
        let body = json!({"source": {"index": "shop"}, "dest": dest, "delete_source": true});
        let edit = async {
            for id in 0..20 {
                rig.must(&format!("DELETE /shop/_doc/{id}"), "").await;
                rig.must(&format!("PUT /shop/_doc/new-{id}"), json!({"price": 11})).await;
            }
        };
        join(rig.must("POST /_reindex/_switch?requests_per_second=10", body), edit).await;
        let answer = rig.must("POST /shop/_search", json!({"aggs": {"sum": {"sum": {"field": "price"}}}})).await;
        assert_eq!(answer["aggregations"]["sum"]["value"], 1522.5);
    });
}

/// Does some work again and again, while `shop` is switched a number of times.
async fn beside_switches(rig: &Rig<'_>, work: impl AsyncFn()) {
    rig.load("shop", 1).await;
    let switches = async {
        for to in 1..=20 {
            assert_eq!(rig.wait_for(&start(rig, to, "-1", to % 3 > 0).await).await["switched"], true);
        }
    };
    tokio::select! {
        biased;
        () = switches => {}
        () = async { loop { work().await } } => {}
    }
}

#[test]
fn a_setting_that_is_put_through_an_alias_at_its_switch_holds() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        for to in 1..=10 {
            let (task, copy) = (start(rig, to, "100", to % 3 > 0).await, format!("shop-{to}"));
            rig.until("it has begun", async || !rig.contents(&copy).await.1.is_empty()).await;
            let put_until_switched = async |name: &str| {
                for value in (10_000 * to..).map(|number| number.to_string()) {
                    rig.must("PUT /shop/_settings", json!({name: value})).await;
                    if let Some(shown) = rig.get("/shop/_settings").await.get(&copy) {
                        return assert_eq!(shown["settings"]["index"][name], value);
                    }
                }
            };
            join(put_until_switched("max_result_window"), put_until_switched("priority")).await;
            rig.wait_for(&task).await;
        }
    });
}

#[test]
fn a_delete_by_a_query_that_meets_a_switch_deletes_or_fails() {
    for_seeds(1, shape, async |rig| {
        beside_switches(rig, async || {
            rig.must("PUT /shop/_doc/0", "{}").await;
            let (status, answer) =
                rig.send(0, "POST /shop/_delete_by_query?q=*&conflicts=proceed", None, "").await.unwrap();
            assert!(status != 200 || answer["deleted"] == 1, "{answer}");
        })
        .await
    });
}

#[test]
fn two_copies_of_a_keyed_switch_that_arrive_together_both_succeed() {
    for_seeds(8, shape, async |rig| {
        rig.load("shop", 1).await;
        let dest = json!({"index": "shop-1", "mappings": {"properties": {"n": {"type": "double"}}}});
        let body = json!({"source": {"index": "shop"}, "dest": dest, "delete_source": true}).to_string();
        let send = async |node| rig.send(node, "POST /_reindex/_switch", Some("key"), &body).await.unwrap().1;
        // Whichever has made the index is held up, in one seed or another, so that the other comes first to their bookmark.
        let hold_up = async {
            while rig.send(2, "GET /shop-1", None, "").await.unwrap().0 == 404 {}
            rig.cluster.hold(&[rig.below(2)], &[Condition::Frozen], SECOND / 2).await;
        };
        let (first, second, ()) = join3(send(0), send(1), hold_up).await;
        assert!(first["switched"] == true && first == second, "{first} and {second}");
    });
}

#[test]
fn the_deletes_that_emptied_a_destination_are_forgotten() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        rig.load("copy", 600).await;
        rig.must("POST /copy/_delete_by_query?q=*", "").await;
        let external = |version| format!("version_type=external&version={version}");
        rig.insist(&format!("DELETE /shop/_doc/1?{}", external(9)), "").await;
        let body = json!({"source": {"index": "shop"}, "dest": {"index": "copy"}, "delete_source": true});
        rig.must("POST /_reindex/_switch", body).await;
        assert_eq!(rig.insist(&format!("PUT /shop/_doc/1?{}", external(5)), "{}").await.0, 409);
        rig.must(&format!("PUT /shop/_doc/2?{}", external(1)), "{}").await;
        let line = |id| format!("{}\n{{}}\n", json!({"create": {"_id": id}}));
        rig.must("POST /shop/_bulk", String::from_iter((3..600).map(line))).await;
        assert_eq!(Vec::from_iter(rig.contents("shop").await.1.into_values().map(|(version, _)| version)), [1; 599]);
    });
}

#[test]
fn a_reindex_goes_on_reading_the_source_that_a_switch_deletes() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let body = json!({"source": {"index": "shop", "size": 10}, "dest": {"index": "archive"}});
        let copy = rig.must("POST /_reindex?wait_for_completion=false&requests_per_second=5", body).await;
        assert_eq!(rig.wait_for(&start(rig, 1, "-1", true).await).await["switched"], true);
        assert!(rig.contents("archive").await.1.len() < DOCUMENTS / 2);
        assert_eq!(rig.wait_for(&copy).await["created"], DOCUMENTS);
    });
}

/// Under steady edits, the scan would otherwise hardly gain on the ends of the partitions.
#[test]
fn the_scan_does_not_read_the_documents_that_have_been_followed() {
    let shape = || epochal_sim::Shape::new(["gc dt"; 3]);
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 20).await;
        let task = start(rig, 1, "0.001", true).await;
        sleep(SECOND).await;
        let edits = format!("{{\"index\": {{}}}}\n{{\"n\": [{}0]}}\n", "0,".repeat(2000)).repeat(500);
        assert_eq!(rig.must("POST /shop/_bulk", &edits).await["errors"], false);
        rig.until("they have been followed", async || rig.get("/shop-1/_count").await["count"].as_u64() > Some(500))
            .await;
        let sent = || rig.cluster.bytes_sent(&rig.cluster.shape.having(|roles| roles.documents));
        let before = sent();
        finish(rig, &task).await;
        assert!(sent() - before < edits.len() / 2, "{} bytes", sent() - before);
    });
}

#[test]
fn a_switch_begins_again_once_full_disks_have_had_its_changes_dropped() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /shop/_settings", json!({"changes": "after"})).await;
        let body = json!({"source": {"index": "shop"}, "dest": {"index": "copy"}, "delete_source": true}).to_string();
        let line = "POST /_reindex/_switch?wait_for_completion=false&requests_per_second=1";
        let task = rig.send(0, line, None, &body).await.unwrap().1;
        rig.until("it has copied something", async || !rig.contents("copy").await.1.is_empty()).await;
        let copied = rig.contents("copy").await.1.into_keys().next().unwrap();
        // Nobody follows this delete before the disks fill.
        rig.cluster.strike(0).kill();
        rig.must(&format!("DELETE /shop/_doc/{copied}"), "").await;
        let expected = rig.contents("shop").await.1;
        rig.cluster.hold(&[0, 1, 2], &[Condition::DiskNearlyFull], 30 * SECOND).await;
        finish(rig, &task).await;
        assert_eq!(rig.contents("copy").await.1, expected);
        // The source may have forgotten the delete by now, so the first copies must have gone in any case.
        let feed = rig.get("/copy/_changes").await["changes"].take();
        assert_eq!((&feed[0]["result"], &feed[0]["_version"]), (&json!("deleted"), &json!(0)));
    });
}

#[test]
fn the_retry_of_a_switch_takes_the_first_copys_index_only_if_the_source_is_as_it_was() {
    let view = json!({"properties": {"state": {"type": "keyword", "fields": {"words": {"type": "text"}}}}});
    for (change, status) in [(json!({"dynamic": "true"}), 200), (json!({"dynamic": "strict"}), 400), (view, 400)] {
        for_seeds(1, shape, async |rig| {
            rig.load("shop", 1).await;
            let body =
                json!({"source": {"index": "shop"}, "dest": {"index": "copy"}, "delete_source": true}).to_string();
            let send = async |node| rig.send(node, "POST /_reindex/_switch", Some("key"), &body).await;
            let slow = rig.cluster.impose(&[0], &[Condition::SlowNetwork(SECOND / 10)]);
            let kill = async {
                while rig.send(2, "GET /copy", None, "").await.unwrap().0 != 200 {}
                rig.cluster.strike(0).kill();
            };
            assert_eq!(join(send(0), kill).await.0, None);
            rig.cluster.lift(slow);
            rig.must("PUT /shop/_mapping", &change).await;
            assert_eq!(send(1).await.unwrap().0, status);
        });
    }
}

#[test]
fn a_switch_does_not_undo_a_multi_field_that_is_mapped_as_it_begins() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let body = json!({"source": {"index": "shop"}, "dest": {"index": "copy"}, "delete_source": true}).to_string();
        let slow = rig.cluster.impose(&[0], &[Condition::SlowNetwork(SECOND / 10)]);
        let remap = async {
            while rig.send(2, "GET /copy", None, "").await.unwrap().0 != 200 {}
            let frozen = rig.cluster.impose(&[0], &[Condition::Frozen]);
            rig.shunned.set(Some(0));
            let state = json!({"type": "keyword", "fields": {"words": {"type": "text"}}});
            rig.must("PUT /shop/_mapping", json!({"properties": {"state": state}})).await;
            [slow, frozen].map(|it| rig.cluster.lift(it))
        };
        let (status, answer) = join(rig.send(0, "POST /_reindex/_switch", None, &body), remap).await.0.unwrap();
        assert!(status == 400 && answer.to_string().contains("would undo"), "{answer}");
    });
}

//! Writes by a query and scrolls, while nodes fail.

use crate::rig::{Rig, SECOND, for_seeds, text};
use epochal_sim::{Condition, Shape};
use futures::future::{join, join4};
use serde_json::json;
use tokio::time::sleep;

const DOCUMENTS: usize = 120;

fn shape() -> Shape {
    Shape::new(["gcdt"; 3]).with_sets(2)
}

async fn assert_versions(rig: &Rig<'_>, index: &str, version: u64) {
    let versions = Vec::from_iter(rig.contents(index).await.1.into_values().map(|(version, _)| version));
    assert_eq!(versions, [version; DOCUMENTS], "in {index}");
}

async fn assert_no_pins(rig: &Rig<'_>) {
    rig.until("no pin is open", async || rig.get("/_search/point_in_time/_all").await["pits"] == json!([])).await;
}

#[test]
fn tasks_are_resumed_and_apply_each_write_once_and_a_scroll_misses_nothing() {
    for_seeds(6, shape, async |rig| {
        for index in ["copied", "updated", "deleted"] {
            rig.load(index, DOCUMENTS).await;
        }
        let options = "wait_for_completion=false&requests_per_second=4";
        let run = async |line: String, body| rig.wait_for(&rig.must(&line, body).await).await;
        let copy = json!({"source": {"index": "copied", "size": 3}, "dest": {"index": "copy"}});
        let scroll = async {
            let mut page = rig.get("/updated/_search?scroll=1m&size=7&sort=_doc").await;
            let mut ids = Vec::new();
            while let hits @ [_, ..] = &page["hits"]["hits"].as_array().unwrap()[..] {
                ids.extend(hits.iter().map(|hit| text(&hit["_id"]).parse::<usize>().unwrap()));
                sleep(SECOND).await;
                page = rig.must("POST /_search/scroll", json!({"scroll_id": page["_scroll_id"]})).await;
            }
            ids.sort();
            assert_eq!(ids, Vec::from_iter(0..DOCUMENTS));
        };
        let all = join4(
            run(format!("POST /_reindex?{options}"), copy),
            run(format!("POST /updated/_update_by_query?scroll_size=2&{options}"), json!({})),
            run(format!("POST /deleted/_delete_by_query?q=*&scroll_size=1&{options}"), json!({})),
            scroll,
        );
        let (copied, updated, deleted, ()) = rig.under_faults(all).await;
        assert_eq!([&copied["created"], &updated["updated"], &deleted["deleted"]], [DOCUMENTS; 3]);
        assert_versions(rig, "copy", 1).await;
        assert_versions(rig, "updated", 2).await;
        assert!(rig.contents("deleted").await.1.is_empty());
        assert_no_pins(rig).await;
    });
}

#[test]
fn a_task_that_is_cancelled_under_faults_counts_just_what_it_did() {
    for_seeds(6, shape, async |rig| {
        rig.load("shop", 4 * DOCUMENTS).await;
        let mut deleted = 0;
        let rounds = async {
            for _ in 0..8 {
                let task =
                    rig.must("POST /shop/_delete_by_query?q=*&scroll_size=1&wait_for_completion=false", "").await;
                sleep(SECOND * rig.below(1500) as u32 / 1000).await;
                rig.must(&format!("POST /_tasks/{}/_cancel", text(&task["task"])), "").await;
                deleted += rig.wait_for(&task).await["deleted"].as_u64().unwrap() as usize;
                assert_eq!(rig.contents("shop").await.1.len(), 4 * DOCUMENTS - deleted);
            }
        };
        rig.under_faults(rounds).await;
    });
}

/// Either the client's retries or the runners resume it.
#[test]
fn a_keyed_request_whose_client_waits_is_applied_once_at_either_cluster_version() {
    for shape in [shape, || shape().of_previous_build()] {
        for_seeds(4, shape, async |rig| {
            rig.load("shop", DOCUMENTS).await;
            let line = "POST /shop/_update_by_query?scroll_size=2&requests_per_second=5&timeout=7s";
            assert_eq!(rig.under_faults(rig.must(line, "")).await["updated"], DOCUMENTS);
            assert_versions(rig, "shop", 2).await;
            assert_no_pins(rig).await;
        });
    }
}

/// Kills the first gateway some milliseconds from now, and does some work before its tasks are resumed.
async fn interrupt(rig: &Rig<'_>, after_ms: u32, work: impl Future<Output = ()>) {
    sleep(SECOND * after_ms / 1000).await;
    let down = rig.cluster.impose(&[0], &[Condition::Down]);
    work.await;
    rig.cluster.lift(down);
    rig.cluster.await_serving().await;
    sleep(SECOND).await;
}

#[test]
fn a_resumed_task_leaves_alone_the_index_that_has_taken_the_name_of_its_own() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        for line in ["POST /shop/_delete_by_query", "POST /shop/_update_by_query"] {
            let line = format!("{line}?q=*&wait_for_completion=false&scroll_size=50");
            let task = rig.send(0, &line, None, "").await.unwrap().1;
            interrupt(rig, 0, async {
                rig.must("DELETE /shop", "").await;
                rig.load("shop", DOCUMENTS).await;
            })
            .await;
            rig.end_of(&task).await;
            assert_versions(rig, "shop", 1).await;
        }
    });
}

/// The gateway is killed at many moments of a step, so that some fall between a batch and its bookmark.
#[test]
fn a_step_that_is_taken_again_has_the_time_and_the_stored_script_of_the_first_try() {
    for_seeds(1, shape, async |rig| {
        let store = async |source: &str| {
            rig.must("PUT /_scripts/stamp", json!({"script": {"lang": "painless", "source": source}})).await;
        };
        for round in 0..8 {
            let index = format!("shop-{round}");
            rig.load(&index, DOCUMENTS).await;
            store("if ((ctx._source.n + ctx._now) % 3 == 0) { ctx.op = 'noop' } else { ctx._source.n = ctx._now }")
                .await;
            let line = format!("POST /{index}/_update_by_query?scroll_size=2");
            let send = async |node| rig.send(node, &line, Some(&index), r#"{"script": {"id": "stamp"}}"#).await;
            let (first, ()) = join(send(0), interrupt(rig, 400 + 7 * round, store("ctx._source.n = -1"))).await;
            assert_eq!(first, None);
            let (status, answer) = send(1).await.unwrap();
            assert_eq!((status, &answer["updated"]), (200, &json!(DOCUMENTS / 3 * 2)), "{answer}");
            let mut written = Vec::from_iter(rig.contents(&index).await.1.into_values().filter(|it| it.0 > 1));
            written.dedup();
            assert!(matches!(&written[..], [(2, source)] if source["n"] != -1), "{written:?}");
        }
    });
}

#[test]
fn closing_points_in_time_leaves_that_of_a_task() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let line = "POST /shop/_update_by_query?wait_for_completion=false&scroll_size=10&requests_per_second=10";
        let task = rig.must(line, "").await;
        let listed = rig.get("/_search/point_in_time/_all").await["pits"][0]["pit_id"].take();
        rig.must("DELETE /_search/point_in_time/_all", "").await;
        rig.must("DELETE /_search/point_in_time", json!({"pit_id": [listed]})).await;
        assert_eq!(rig.wait_for(&task).await["updated"], DOCUMENTS);
        assert_no_pins(rig).await;
    });
}

#[test]
fn a_request_outlasts_a_wait_longer_than_its_pin_and_its_key() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let line = "POST /shop/_update_by_query?scroll_size=80&requests_per_second=0.1&timeout=15m";
        let (status, answer) = rig.send(0, line, None, "").await.unwrap();
        assert_eq!((status, &answer["updated"]), (200, &json!(DOCUMENTS)), "{answer}");
    });
}

#[test]
fn a_request_that_has_only_passed_over_documents_is_a_task() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let update = rig.must("POST /shop/_update_by_query?scroll_size=1", json!({"script": "ctx.op = 'noop'"}));
        let cancel =
            rig.until("it is listed", async || rig.must("POST /_tasks/_cancel", "").await["nodes"] != json!({}));
        assert_eq!(join(update, cancel).await.0["canceled"], "by user request");
    });
}

#[test]
fn a_size_of_zero_is_refused() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let copy = r#"{"source": {"index": "shop", "size": 0}, "dest": {"index": "copy"}}"#;
        for (path, body) in [
            ("shop/_delete_by_query?q=*", r#"{"size": 0}"#),
            ("shop/_update_by_query?scroll_size=0", ""),
            ("_reindex", copy),
        ] {
            assert_eq!(rig.insist(&format!("POST /{path}"), body).await.0, 400, "{path}");
        }
        assert_versions(rig, "shop", 1).await;
    });
}

#[test]
fn a_reindex_makes_its_destination_only_if_its_script_writes_there() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        rig.must("PUT /shop/_doc/last", json!({"n": -1})).await;
        for (script, size, status, is_made) in [
            ("if (ctx._id == 'last') { ctx._source.a.b = 1 }", 1000, 400, false),
            ("ctx._index = 'part-' + ctx._source.n % 2", 50, 200, false),
            ("if (ctx._id != 'last') { ctx.op = 'noop' }", 10, 200, true),
        ] {
            let body = json!({"source": {"index": "shop", "size": size}, "dest": {"index": "copy"}, "script": script});
            assert_eq!(rig.insist("POST /_reindex", &body.to_string()).await.0, status, "{script}");
            assert_eq!(rig.insist("GET /copy/_count", "").await.1["count"], json!(is_made.then_some(1)), "{script}");
        }
        let body = json!({"source": {"index": "shop"}, "dest": {"index": "BAD"}, "script": "ctx.op = 'noop'"});
        assert_eq!(rig.insist("POST /_reindex", &body.to_string()).await.0, 400);
    });
}

#[test]
fn a_gateway_that_is_cut_off_from_the_replicas_leaves_its_task_to_another() {
    let shape = || Shape::new(["g c dt"; 3]);
    for_seeds(2, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        let line = "POST /shop/_update_by_query?wait_for_completion=false&scroll_size=20&requests_per_second=20";
        let (_, task) = rig.send(0, line, None, "").await.unwrap();
        sleep(SECOND * rig.below(3000) as u32 / 1000).await;
        rig.shunned.set(Some(0));
        let _cut = rig.cluster.impose(&[0], &Condition::apart_from(&rig.cluster.shape.having(|roles| roles.documents)));
        let done = tokio::time::timeout(30 * SECOND, rig.wait_for(&task)).await.expect("another gateway resumes it");
        assert_eq!(done["updated"], DOCUMENTS);
        assert_versions(rig, "shop", 2).await;
    });
}

//! Writes by a query and scrolls, while nodes fail.

use crate::rig::{Rig, SECOND, for_seeds, text};
use epochal_sim::Shape;
use futures::future::join4;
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

/// The client's retries resume it before the upgrade, and either they or the runners after.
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

#[test]
fn before_the_upgrade_a_request_outlasts_its_client_but_is_no_task() {
    for_seeds(
        1,
        || shape().of_previous_build(),
        async |rig| {
            rig.load("shop", DOCUMENTS).await;
            let (status, refusal) = rig.insist("POST /shop/_update_by_query?wait_for_completion=false", "").await;
            assert!(status == 400 && refusal.to_string().contains("cluster version 8"), "{refusal}");
            let line = "POST /shop/_delete_by_query?q=*&scroll_size=10&requests_per_second=20&timeout=2s";
            assert_eq!(rig.send(0, line, None, "").await.unwrap().0, 500);
            assert_eq!(rig.get("/_tasks").await, json!({"nodes": {}}));
            rig.until("all are deleted", async || rig.contents("shop").await.1.is_empty()).await;
        },
    );
}

//! Late copies of requests that have an `Idempotency-Key`.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, text};
use epochal_sim::Condition;
use futures::future::{join, join_all};
use serde_json::{Value as Json, json};
use std::time::Duration;
use tokio::time::sleep;

async fn slow_task(rig: &Rig<'_>) -> String {
    let line = "POST /shop/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.01";
    text(&rig.must(&format!("{line}&conflicts=proceed"), "").await["task"])
}

async fn keyed(rig: &Rig<'_>, node: usize, line: &str) -> (u16, Json) {
    rig.send(node, line, Some(line), "").await.unwrap()
}

#[test]
fn a_late_copy_cancels_no_later_task() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 9).await;
        let earlier = slow_task(rig).await;
        let first = keyed(rig, 0, "POST /_tasks/_cancel").await;
        let later = slow_task(rig).await;
        assert_eq!(keyed(rig, 1, "POST /_tasks/_cancel").await, first);
        for (task, is_cancelled) in [(earlier, true), (later, false)] {
            assert_eq!(rig.get(&format!("/_tasks/{task}")).await["task"]["cancelled"], is_cancelled);
        }
    });
}

#[test]
fn a_late_copy_undoes_no_later_rate() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 9).await;
        let task = slow_task(rig).await;
        for rate in [0.25, 0.125, 0.25] {
            let line = format!("POST /_update_by_query/{task}/_rethrottle?requests_per_second={rate}");
            assert_eq!(keyed(rig, 0, &line).await.0, 200);
        }
        assert_eq!(rig.get(&format!("/_tasks/{task}")).await["task"]["status"]["requests_per_second"], 0.125);
    });
}

#[test]
fn a_late_copy_closes_no_later_point_in_time() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let open = async || rig.must("POST /shop/_search/point_in_time?keep_alive=5m", "").await["pit_id"].take();
        open().await;
        let first = keyed(rig, 0, "DELETE /_search/point_in_time/_all").await;
        let later = open().await;
        assert_eq!(keyed(rig, 1, "DELETE /_search/point_in_time/_all").await, first);
        let left = rig.get("/_search/point_in_time/_all").await["pits"].take();
        assert_eq!((&left[0]["pit_id"], &left[1]), (&later, &Json::Null));
    });
}

#[test]
fn a_keyed_write_from_before_the_upgrade_fails_in_the_same_words_after_it() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        let errors = async |key: &str| {
            let (_, mut single) = rig.send(0, "PUT /shop/_create/0", Some(key), "{}").await.unwrap();
            let lines = "{\"create\": {\"_id\": 0}}\n{}\n";
            let (_, mut bulk) = rig.send(0, "POST /shop/_bulk", Some(&key.repeat(2)), lines).await.unwrap();
            [single["error"].take(), bulk["items"][0]["create"]["error"].take()]
        };
        let first = errors("early").await;
        assert!(first.iter().all(|it| it["index"] == "shop" && it["index_uuid"] == "_na_"), "{first:?}");
        rig.upgrade().await;
        assert!(errors("late").await.iter().all(|it| it["index_uuid"] == "_na_"));
        assert_eq!(errors("early").await, first);
    });
}

/// Each client updates the document of its number through gateway 0. They begin a little apart, so that the stall finds
/// one at every point before its first batch.
async fn stall_until_pins_have_ended(rig: &Rig<'_>, (apart, length): (Duration, Duration), update: impl AsyncFn(u32)) {
    const CLIENTS: u32 = 80;
    rig.load("shop", CLIENTS as usize).await;
    let client = async |id: u32| {
        sleep(apart * id).await;
        update(id).await;
    };
    let stall = async {
        sleep(apart * CLIENTS).await;
        rig.cluster.hold(&[0], &[Condition::Frozen], length).await;
    };
    join(join_all((0..CLIENTS).map(client)), stall).await;
    assert!(rig.contents("shop").await.1.values().all(|(version, _)| *version == 2));
}

#[test]
fn a_request_by_a_query_whose_gateway_stalls_until_its_pin_has_ended_is_applied_by_a_retry() {
    for_seeds(1, shape, async |rig| {
        let update = async |id| {
            let line = format!("POST /shop/_update_by_query?q=n:{id}");
            keyed(rig, 0, &line).await;
            let (status, answer) = keyed(rig, 1, &line).await;
            assert_eq!((status, &answer["updated"]), (200, &json!(1)), "{answer}");
        };
        stall_until_pins_have_ended(rig, (SECOND / 1000, 66 * SECOND), update).await;
    });
}

/// A stored script is looked up after the pin has been opened.
#[test]
fn a_task_whose_gateway_stalls_as_it_begins_does_its_work() {
    for_seeds(4, shape, async |rig| {
        rig.must("PUT /_scripts/add", json!({"script": {"lang": "painless", "source": "ctx._source.n += 100"}})).await;
        let update = async |id: u32| {
            let line = format!("POST /shop/_update_by_query?q=n:{id}&wait_for_completion=false");
            let send = async |node| {
                let key = Some(&line[..]).filter(|_| id % 2 == 1);
                rig.send(node, &line, key, r#"{"script": {"id": "add"}}"#).await.unwrap()
            };
            let (status, mut task) = send(0).await;
            let is_unknown = task["error"]["type"] == "outcome_unknown_exception";
            assert!(matches!(status, 200 | 503) || is_unknown && status == [500, 504][id as usize % 2], "{task}");
            // It was refused, or may yet take effect. Once it has, its document no longer matches.
            if status >= 500 {
                sleep(30 * SECOND).await;
                task = send(1).await.1;
            }
            assert!(rig.wait_for(&task).await["updated"] == 1 || is_unknown);
        };
        stall_until_pins_have_ended(rig, (SECOND / 300, 80 * SECOND), update).await;
    });
}

/// Its first page has no batch, since it looks ahead for fractions. The copy comes at many moments around that.
#[test]
fn an_early_copy_does_not_fail_a_request_by_a_query() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 6).await;
        for round in 0..40 {
            let (source, dest) = (json!({"index": "shop", "size": 4}), format!("copy-{round}"));
            let body = json!({"source": source, "dest": {"index": dest}, "script": "ctx._source.n += 1"}).to_string();
            let send = async |(node, after): (usize, u32)| {
                sleep(SECOND * after / 400).await;
                let (status, answer) = rig.send(node, "POST /_reindex", Some(&dest), &body).await.unwrap();
                assert_eq!((status, &answer["created"]), (200, &json!(6)), "{answer}");
            };
            join_all([(0, 0), (1, round)].map(send)).await;
            rig.must(&format!("DELETE /{dest}"), "").await;
        }
    });
}

//! Late copies of requests that have an `Idempotency-Key`.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, text};
use epochal_sim::Condition;
use futures::future::{join, join_all};
use serde_json::{Value as Json, json};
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

/// The last release gives no `index_uuid`.
#[test]
fn a_keyed_write_from_before_the_upgrade_fails_in_the_words_of_the_last_release() {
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
        assert!(first.iter().all(|it| it["index"] == "shop" && it["index_uuid"].is_null()), "{first:?}");
        rig.upgrade().await;
        assert!(errors("late").await.iter().all(|it| it["index_uuid"] == "_na_"));
        assert_eq!(errors("early").await, first);
    });
}

/// The requests begin a little apart, so that the stall finds one at every point before its first batch.
#[test]
fn a_request_by_a_query_whose_gateway_stalls_until_its_pin_has_ended_is_applied_by_a_retry() {
    for_seeds(1, shape, async |rig| {
        const CLIENTS: u32 = 80;
        rig.load("shop", CLIENTS as usize).await;
        let client = async |id: u32| {
            sleep(SECOND * id / 1000).await;
            let line = format!("POST /shop/_update_by_query?q=n:{id}");
            keyed(rig, 0, &line).await;
            let (status, answer) = keyed(rig, 1, &line).await;
            assert_eq!((status, &answer["updated"]), (200, &json!(1)), "{answer}");
        };
        let stall = async {
            sleep(SECOND * CLIENTS / 1000).await;
            rig.cluster.hold(&[0], &[Condition::Frozen], 66 * SECOND).await;
        };
        join(join_all((0..CLIENTS).map(client)), stall).await;
        assert!(rig.contents("shop").await.1.values().all(|(version, _)| *version == 2));
    });
}

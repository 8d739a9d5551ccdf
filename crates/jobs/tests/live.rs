//! A reindex with a switch, while sellers edit, nodes fail, and the partitions and groups change.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, text};
use crate::sellers::{Sellers, reshape};
use futures::future::{join, join3};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use tokio::time::sleep;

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

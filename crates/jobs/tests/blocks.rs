//! Each copy of a keyed `_block` or `_close` names the indexes that were changed.

use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds};
use epochal_sim::{Condition, Shape};
use futures::future::join;
use serde_json::json;
use std::collections::BTreeSet;
use tokio::time::sleep;

async fn send(rig: &Rig<'_>, node: usize, after: u32, line: &str) -> serde_json::Value {
    sleep(SECOND * after / 1000).await;
    let (status, answer) = rig.send(node, line, Some(line), "").await.unwrap();
    assert_eq!(status, 200, "{answer}");
    answer
}

#[test]
fn two_copies_that_race_with_their_alias_both_name_the_index_that_is_blocked() {
    for_seeds(
        1,
        || Shape::new(["g gcdt", "gcdt", "gcdt"]),
        async |rig| {
            // The earlier copy is slow, so that the later one comes at each of its steps.
            let slow = rig.cluster.impose(&[0], &[Condition::SlowNetwork(SECOND / 20)]);
            let mut winners = BTreeSet::new();
            for round in 0..60 {
                let [alias, old, new] = ["live", "old", "new"].map(|name| format!("{name}-{round}"));
                rig.must(&format!("PUT /{old}"), json!({"aliases": {&alias: {}}})).await;
                rig.must(&format!("PUT /{new}"), "").await;
                let actions =
                    json!([{"remove": {"index": old, "alias": alias}}, {"add": {"index": new, "alias": alias}}]);
                let (line, switch) = (format!("PUT /{alias}/_block/write"), json!({"actions": actions}));
                let later = async {
                    sleep(SECOND * round / 100).await;
                    rig.send(1, "POST /_aliases", None, &switch.to_string()).await.unwrap();
                    send(rig, 1, 0, &line).await
                };
                let (one, other) = join(send(rig, 0, 0, &line), later).await;
                let is_old = rig.insist(&format!("PUT /{old}/_doc/1"), "{}").await.0 == 403;
                assert_eq!(one["indices"], json!([{"name": if is_old { old } else { new }, "blocked": true}]));
                assert_eq!(one, other);
                winners.insert(is_old);
            }
            assert_eq!(winners.len(), 2);
            rig.cluster.lift(slow);
        },
    );
}

#[test]
fn a_retry_gives_the_long_names_of_indexes_that_are_long_gone() {
    for_seeds(1, shape, async |rig| {
        for number in 0..9 {
            let kind = if number == 4 { "spared" } else { "shop" };
            rig.must(&format!("PUT /{kind}-{number}-{}", "x".repeat(200)), "").await;
        }
        let line = "POST /shop-*/_close";
        let first = send(rig, 0, 0, line).await;
        assert_eq!(first["indices"].as_object().unwrap().len(), 8);
        rig.must("DELETE /shop-*", "").await;
        rig.must("PUT /shop-new", "").await;
        assert_eq!(send(rig, 1, 500_000, line).await, first);
    });
}

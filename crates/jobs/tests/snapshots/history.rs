//! Each epoch and each time that a continuous backup lists is restored as it was, even if the backup was held up.

use super::*;
use epochal_sim::Condition;

/// All that a restore must bring back, with an epoch that has it.
pub async fn everything(rig: &Rig<'_>) -> (u64, Json) {
    let mut indexes = rig.get("/shop,old*,brief*").await;
    for (name, index) in indexes.as_object_mut().unwrap() {
        index["settings"] = index["settings"]["index"]["max_result_window"].take();
        index["documents"] = json!(rig.contents(name).await.1);
        index["sized"] = rig.get(&format!("/{name}/_count?q=size:7")).await["count"].take();
    }
    let (templates, script) = (rig.get("/_index_template").await, rig.insist("GET /_scripts/price", "").await.1);
    (rig.contents("shop").await.0, json!([indexes, templates, script]))
}

/// Puts all of that back from a repository, and gives the epoch that was restored, or else the error.
pub async fn restore_everything(rig: &Rig<'_>, from: &str, mut body: Json) -> Result<u64, Json> {
    for path in ["/shop", "/old", "/brief", "/_scripts/price", "/_index_template/logs"] {
        rig.insist(&format!("DELETE {path}"), "").await;
    }
    (body["indices"], body["include_global_state"]) = ("shop,old*,brief*".into(), true.into());
    let line = format!("POST /_snapshot/{from}/_restore?wait_for_completion=true");
    let answer = rig.send(rig.any_gateway(), &line, None, &body.to_string()).await.unwrap().1;
    answer["snapshot"]["epoch"].as_u64().ok_or(answer)
}

/// Requests that change each kind of definition, and documents between them.
pub fn changes() -> Vec<(&'static str, Json)> {
    let script = |source: &str| json!({"script": {"lang": "painless", "source": source}});
    let title = |name: &str| json!({"title": {"type": "text", "analyzer": "standard", "search_analyzer": name}});
    vec![
        ("PUT /old/_doc/new", json!({"n": 1})),
        ("PUT /brief", json!({"mappings": {"dynamic": false, "properties": title("simple")}})),
        ("PUT /brief/_doc/1", json!({"size": 7})),
        ("PUT /_scripts/price", script("1")),
        ("PUT /brief/_mapping", json!({"properties": {"size": {"type": "long"}}})),
        ("PUT /brief/_doc/2", json!({"size": 7})),
        ("PUT /_index_template/logs", json!({"index_patterns": ["logs-*"]})),
        ("PUT /brief/_mapping", json!({"dynamic": "strict", "properties": title("keyword")})),
        ("PUT /shop/_alias/live", json!({})),
        ("PUT /shop/_doc/wider", json!({"part": {"colour": "red"}})),
        ("PUT /shop/_settings", json!({"max_result_window": 20_000})),
        ("PUT /_scripts/price", script("2")),
        ("DELETE /old", Json::Null),
        ("DELETE /brief", Json::Null),
        ("PUT /old/_doc/again", json!({"size": 7})),
        ("DELETE /_index_template/logs", Json::Null),
    ]
}

#[test]
fn each_epoch_of_an_outage_is_restored_with_its_own_indexes_and_definitions() {
    let changes = changes();
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        rig.load("old", 1).await;
        add_hourly_vault(rig).await;
        rig.bucket.fail(1000);
        let mut states = Vec::new();
        for (line, body) in &changes {
            rig.must(line, body).await;
            states.push(everything(rig).await);
        }
        sleep(40 * SECOND).await;
        rig.bucket.fail(0);
        await_coverage(rig, rig.contents("shop").await.0).await;
        for ((epoch, state), (line, _)) in states.into_iter().zip(&changes) {
            assert_eq!(restore_everything(rig, "vault", json!({"epoch": epoch})).await, Ok(epoch));
            assert_eq!(everything(rig).await.1, state, "after {line}");
        }
        remove_vault(rig).await;
    });
}

#[test]
fn epochs_whose_changes_went_with_a_deleted_index_are_neither_listed_nor_restored() {
    with_backup(async |rig| {
        rig.bucket.fail(1000);
        rig.must("PUT /brief", json!({"settings": {"changes": "after", "changes_retention": "5s"}})).await;
        let epoch = rig.must("PUT /brief/_doc/1", json!({})).await["_epoch"].as_u64().unwrap();
        rig.must("DELETE /brief", "").await;
        sleep(epochal_model::Schema::USUAL_CHANGES_RETENTION + 40 * SECOND).await;
        rig.bucket.fail(0);
        sleep(10 * SECOND).await;
        await_listing(rig).await;
        assert!(!is_listed(rig, epoch).await);
        assert_eq!(restore(rig, Err(epoch)).await.unwrap().1, rig.contents("shop").await.1);
        assert_eq!(
            rig.insist("POST /_snapshot/vault/_restore", &json!({"epoch": epoch, "indices": "b*"}).to_string()).await.0,
            400
        );
    });
}

#[test]
fn a_time_in_an_outage_gives_the_writes_of_that_time() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", 1).await;
        add_vault_at_gateway_0(rig).await;
        rig.bucket.fail(1000);
        let mut moments = Vec::new();
        for id in 0..4 {
            rig.must(&format!("PUT /shop/_doc/{id}"), json!({})).await;
            sleep(3 * SECOND).await;
            moments.push((rig.true_time().await, rig.contents("shop").await.1));
            sleep(SECOND).await;
        }
        rig.bucket.fail(0);
        await_coverage(rig, rig.contents("shop").await.0).await;
        for (time, contents) in moments {
            rig.must("DELETE /shop", "").await;
            run(rig, "POST /_snapshot/vault/_restore", json!({"time": time, "indices": "shop"})).await.unwrap();
            assert_eq!(rig.contents("shop").await.1, contents);
        }
        remove_vault(rig).await;
    });
}

#[test]
fn a_replay_that_is_taken_over_writes_each_change_under_its_own_mapping() {
    for_seeds(2, shape, async |rig| {
        rig.must("PUT /shop", json!({"mappings": {"dynamic": false}})).await;
        add_hourly_vault(rig).await;
        let mapping = json!({"properties": {"size": {"type": "long"}}});
        let size = || json!({"size": 7});
        for (path, body) in [("_doc/1", size()), ("_mapping", mapping), ("_doc/2", size()), ("_doc/3", size())] {
            rig.must(&format!("PUT /shop/{path}"), body).await;
            await_coverage(rig, rig.contents("shop").await.0).await;
        }
        add_plain_vault(rig).await;
        let pages = rig.bucket.paths("changes").await;
        let last = pages.iter().rfind(|path| !path.as_ref().contains("definitions")).unwrap();
        let trap = rig.bucket.trap(&format!("GET {last}"), 0);
        let body = as_copy().to_string();
        let task = rig.send(0, "POST /_snapshot/vault/_restore", None, &body).await.unwrap().1;
        let _held = trap.await.unwrap();
        sleep(3 * SECOND).await;
        rig.cluster.hold(&[0], &[Condition::Down], SECOND).await;
        rig.wait_for(&task).await;
        assert_eq!(rig.get("/copy/_count?q=size:7").await["count"], 2);
    });
}

#[test]
fn a_change_that_is_undone_at_once_is_restored() {
    for shape in [shape, || shape().of_previous_build()] {
        for_seeds(1, shape, async |rig| {
            rig.load("shop", 1).await;
            add_hourly_vault(rig).await;
            for path in ["/shop/_alias/brief", "/brief"] {
                // Both changes come before the next segment.
                let held = rig.bucket.trap("PUT log", 0).await.unwrap();
                rig.bucket.disarm();
                rig.must(&format!("PUT {path}"), "").await;
                let epoch = rig.contents("shop").await.0;
                rig.must(&format!("DELETE {path}"), "").await;
                held.send(Ok(())).unwrap();
                sleep(10 * SECOND).await;
                await_listing(rig).await;

                rig.must("DELETE /shop", "").await;
                let body = json!({"epoch": epoch, "indices": "shop,brief*"}).to_string();
                let (status, _) = rig.insist("POST /_snapshot/vault/_restore?wait_for_completion=true", &body).await;
                assert_eq!([status == 200, is_listed(rig, epoch).await], [true; 2], "{path}");
                rig.must(&format!("DELETE {path}"), "").await;
            }
            remove_vault(rig).await;
        });
    }
}

#[test]
fn the_epoch_of_a_snapshot_without_the_global_state_is_restored_with_it() {
    for_seeds(1, shape, async |rig| {
        add_hourly_vault(rig).await;
        rig.must("PUT /_index_template/logs", json!({"index_patterns": ["logs-*"]})).await;
        let taken = run(rig, "PUT /_snapshot/vault/bare", json!({"include_global_state": false})).await.unwrap();
        let epoch = taken["snapshot"]["epoch"].as_u64().unwrap();
        await_coverage(rig, epoch).await;
        rig.must("DELETE /_index_template/logs", "").await;
        let body = json!({"epoch": epoch, "indices": "-*", "include_global_state": true});
        run(rig, "POST /_snapshot/vault/_restore", body).await.unwrap();
        rig.get("/_index_template/logs").await;
        remove_vault(rig).await;
    });
}

//! Deletions that meet another store than the one for which they were decided on.

use super::*;
use object_store::memory::InMemory;
use object_store::path::Path;

async fn state_of(rig: &Rig<'_>, names: &str) -> Vec<String> {
    let all = rig.get(&format!("/_snapshot/vault/{names}")).await;
    all["snapshots"].as_array().unwrap().iter().map(|it| text(&it["state"])).collect()
}

/// Rolls the store back while the first deletion of a sweep is on its way, and lets the sweep end.
async fn roll_back_during_sweep(rig: &Rig<'_>, name: &str, image: InMemory) {
    let sweep = rig.bucket.trap(&format!("DELETE {}", rig.bucket.paths("objects").await[0]), 0);
    let deletion = rig.must(&format!("DELETE /_snapshot/vault/{name}?wait_for_completion=false"), "").await;
    let on_its_way = sweep.await.unwrap();
    rig.bucket.swap(image.into());
    on_its_way.send(Ok(())).unwrap();
    rig.end_of(&deletion).await;
    rig.bucket.disarm();
}

/// Looks at the store as one late deletion would leave it.
async fn without<T>(rig: &Rig<'_>, path: &Path, look: impl Future<Output = T>) -> T {
    let whole = rig.bucket.swap(rig.bucket.files().fork().into());
    rig.bucket.files().delete(path).await.unwrap();
    (look.await, rig.bucket.swap(whole)).0
}

/// Gives the epoch, or else the error.
async fn try_to_restore(rig: &Rig<'_>, from: &str, epoch: Option<u64>) -> Result<u64, String> {
    let (line, mut body) = (format!("POST /_snapshot/{from}/_restore?wait_for_completion=true"), as_copy());
    epoch.inspect(|&epoch| body["epoch"] = epoch.into());
    let answer = rig.send(0, &line, None, &body.to_string()).await.unwrap().1;
    rig.insist("DELETE /copy", "").await;
    answer["snapshot"]["epoch"].as_u64().ok_or(answer.to_string())
}

#[test]
fn a_sweep_stops_for_what_a_rollback_brings_back_and_what_it_has_hit_is_listed_as_failed() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        add_plain_vault(rig).await;
        take(rig, "nightly").await;
        let objects = rig.bucket.paths("objects").await.len();
        roll_back_during_sweep(rig, "nightly", rig.bucket.files().fork()).await;
        let (listed, left) = (rig.get("/_snapshot/vault/nightly").await, rig.bucket.paths("objects").await.len());
        assert_eq!(
            (&listed["snapshots"][0]["state"], 2 * left > objects),
            (&json!("FAILED"), true),
            "{left}/{objects}"
        );
        assert!(text(&listed["snapshots"][0]["reason"]).contains("is missing"));
        take(rig, "next").await;
        rig.must("DELETE /_snapshot/vault/nightly", "").await;
        assert_eq!(state_of(rig, "_all").await, ["SUCCESS"]);
        assert_is_current(rig, "next").await;
    });
}

#[test]
fn whichever_object_is_lost_just_those_snapshots_are_successes_that_can_be_restored() {
    with_plain_vault(async |rig| {
        let names = ["deleted", "parent", "child"];
        for name in names {
            rig.must(&format!("PUT /shop/_doc/{name}"), json!({})).await;
            take(rig, name).await;
        }
        rig.must("DELETE /_snapshot/vault/deleted", "").await;
        for path in rig.bucket.paths("objects").await {
            let look = async {
                let together = state_of(rig, "_all").await;
                for (name, state) in names[1..].iter().zip(together) {
                    let restored = try_to_restore(rig, &format!("vault/{name}"), None).await;
                    assert_eq!(state == "SUCCESS", restored.is_ok(), "{name} without {path}: {restored:?}");
                    assert_eq!(state_of(rig, name).await, [state]);
                }
            };
            without(rig, &path, look).await;
        }
    });
}

#[test]
fn whichever_object_is_lost_the_listed_epochs_are_restored_and_no_older_one_passes_for_the_last() {
    with_backup(async |rig| {
        for round in 0..4 {
            rig.must(&format!("PUT /shop/_doc/{round}"), json!({format!("f{}", round / 2): 1})).await;
            await_listing(rig).await;
            if round == 1 {
                run(rig, "PUT /_snapshot/vault/by-hand", json!({})).await.unwrap();
            }
        }
        let last = rig.contents("shop").await.0;
        sleep(15 * SECOND).await;
        add_plain_vault(rig).await;
        await_no_task(rig).await;
        for path in [rig.bucket.paths("objects").await, rig.bucket.paths("changes").await].concat() {
            let look = async {
                for range in rig.get("/_snapshot/vault/_continuous").await["covered"].as_array().unwrap() {
                    for epoch in ["from_epoch", "to_epoch"].map(|end| range[end].as_u64().unwrap()) {
                        assert_eq!(try_to_restore(rig, "vault", Some(epoch)).await, Ok(epoch), "without {path}");
                    }
                }
                let restored = try_to_restore(rig, "vault", None).await;
                assert!(!restored.is_ok_and(|epoch| epoch < last), "without {path}");
            };
            without(rig, &path, look).await;
        }
    });
}

#[test]
fn a_restore_of_the_last_epoch_fails_if_the_very_last_segment_has_lost_its_changes() {
    with_backup(async |rig| {
        rig.must("PUT /shop/_doc/last", json!({})).await;
        await_listing(rig).await;
        add_plain_vault(rig).await;
        await_no_task(rig).await;
        let changes =
            rig.bucket.paths("changes").await.into_iter().rfind(|it| !it.as_ref().contains("definitions")).unwrap();
        let after = changes.as_ref().split('/').nth(2);
        for path in rig.bucket.paths("log").await.iter().filter(|it| it.filename() > after).chain([&changes]) {
            rig.bucket.files().delete(path).await.unwrap();
        }
        assert!(try_to_restore(rig, "vault", None).await.unwrap_err().contains("give the [epoch]"));
    });
}

#[test]
fn a_snapshot_that_fails_while_its_store_shows_only_some_files_deletes_no_object_of_another() {
    with_plain_vault(async |rig| {
        take(rig, "nightly").await;
        let whole = rig.bucket.files().fork();
        let unseen = [rig.bucket.paths("snapshots").await, rig.bucket.paths("anchors").await].concat();
        for path in &unseen {
            rig.bucket.files().delete(path).await.unwrap();
        }
        rig.bucket.limit_objects(Some(rig.bucket.paths("objects").await.len() + 3));
        let task = rig.must("PUT /_snapshot/vault/failing", "").await;
        assert!(rig.end_of(&task).await["error"].to_string().contains("it is full"));
        for path in &unseen {
            let bytes = whole.get(path).await.unwrap().bytes().await.unwrap();
            rig.bucket.files().put(path, bytes.into()).await.unwrap();
        }
        assert_is_current(rig, "nightly").await;
    });
}

#[test]
fn repositories_that_lie_in_the_folders_of_another_neither_harm_it_nor_are_swept_by_it() {
    with_backup(async |rig| {
        let folders = ["snapshots", "anchors", "objects", "log", "changes"];
        for folder in folders {
            rig.must(&format!("PUT /_snapshot/{folder}"), vault(json!({"base_path": folder}))).await;
            run(rig, &format!("PUT /_snapshot/{folder}/inner"), json!({})).await.unwrap();
        }
        try_to_restore(rig, "vault", None).await.unwrap();
        assert_eq!(rig.must("DELETE /_snapshot/vault/*", "").await, json!({"acknowledged": true}));
        for folder in folders {
            try_to_restore(rig, &format!("{folder}/inner"), None).await.unwrap();
        }
    });
}

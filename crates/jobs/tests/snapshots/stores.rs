//! Stores that fail in ways which look like answers, stores that are replaced or shared, and gateways that wake up late.

use super::*;
use epochal_sim::Condition;
use object_store::Error;

const NIGHTLY: &str = "/_snapshot/vault/nightly";

async fn await_last_epoch(rig: &Rig<'_>) {
    let (epoch, contents) = rig.contents("shop").await;
    let last = async || {
        let covered = rig.get("/_snapshot/vault/_continuous").await["covered"].take();
        covered.as_array()?.last()?["to_epoch"].as_u64()
    };
    rig.until("the backup has come so far", async || last().await >= Some(epoch)).await;
    assert_eq!(restore(rig, Err(last().await.unwrap())).await.unwrap().1, contents);
}

#[test]
fn a_conflict_on_any_upload_is_not_taken_for_success() {
    with_plain_vault(async |rig| {
        for skipped in 0.. {
            let trap = rig.bucket.trap("PUT ", skipped);
            let conflict = Error::AlreadyExists { path: String::new(), source: "the connection was lost".into() };
            let take = async { (run(rig, &format!("PUT {NIGHTLY}"), json!({})).await, rig.bucket.disarm()).0 };
            let (taken, sprung) = join(take, async { trap.await.map(|call| call.send(Err(conflict))) }).await;
            if taken.is_some() {
                assert_is_current(rig, "nightly").await;
            }
            rig.must("DELETE /_snapshot/vault/*", "").await;
            if sprung.is_err() {
                break;
            }
        }
    });
}

#[test]
fn a_cleanup_deletes_nothing_after_a_failed_listing_nor_any_file_of_another() {
    with_plain_vault(async |rig| {
        take(rig, "nightly").await;
        rig.bucket.lose_listings(&["snapshots", "anchors"]);
        assert_eq!(rig.insist("POST /_snapshot/vault/_cleanup", "").await.0, 500);
        rig.bucket.lose_listings(&[]);

        let strays = ["snapshots/.DS_Store", "snapshots/._nightly.json", "objects/inner/repository.json"];
        for path in strays {
            rig.bucket.files().put(&path.into(), "?".into()).await.unwrap();
        }
        assert_eq!(rig.must("POST /_snapshot/vault/_cleanup", "").await["results"]["deleted_blobs"], 0);
        assert_is_current(rig, "nightly").await;
    });
}

#[test]
fn a_store_that_is_away_is_not_set_up_anew_and_its_log_gets_no_hole() {
    with_backup(async |rig| {
        let mounted = rig.bucket.swap(Default::default());
        let definition = vault(json!({"continuous": true}));
        let again = rig.send(0, "PUT /_snapshot/vault", None, &definition.to_string()).await.unwrap();
        rig.must("PUT /_snapshot/other", vault(json!({}))).await;
        rig.must("PUT /shop/_doc/meanwhile", json!({})).await;
        sleep(10 * SECOND).await;
        rig.bucket.swap(mounted);
        rig.must("PUT /shop/_doc/later", json!({})).await;
        await_last_epoch(rig).await;
        assert!(again.1.to_string().contains("register it again"), "{again:?}");
    });
}

#[test]
fn a_backup_goes_on_from_a_new_snapshot_if_its_store_is_rolled_back_or_its_snapshots_are_deleted() {
    with_backup(async |rig| {
        let image = rig.bucket.files().fork();
        rig.must("PUT /shop/_doc/meanwhile", json!({})).await;
        await_last_epoch(rig).await;
        rig.bucket.swap(image.into());
        rig.must("PUT /shop/_doc/later", json!({})).await;
        await_last_epoch(rig).await;
        rig.must("DELETE /_snapshot/vault/*", "").await;
        await_last_epoch(rig).await;
    });
}

#[test]
fn no_epoch_behind_a_hole_in_the_log_is_listed() {
    with_backup(async |rig| {
        sleep(60 * SECOND).await;
        let epoch = rig.contents("shop").await.0;
        await_coverage(rig, epoch).await;
        add_plain_vault(rig).await;
        let segments = rig.bucket.paths("log").await;
        rig.bucket.files().delete(&segments[segments.len() / 2]).await.unwrap();
        assert!(!is_listed(rig, epoch).await);
    });
}

#[test]
fn a_restore_of_the_last_epoch_fails_if_it_needs_a_segment_that_is_lost_or_damaged() {
    with_backup(async |rig| {
        sleep(60 * SECOND).await;
        add_plain_vault(rig).await;
        sleep(10 * SECOND).await;
        let segments = rig.bucket.paths("log").await;
        let assert_fails_for = async |path: &object_store::path::Path| {
            let (status, answer) =
                rig.send(0, "POST /_snapshot/vault/_restore", None, r#"{"indices": "-*"}"#).await.unwrap();
            assert!(status == 500 && answer.to_string().contains(path.as_ref()), "{answer}");
        };
        let (middle, last) = (&segments[segments.len() / 2], &segments[segments.len() - 1]);
        rig.bucket.files().put(last, "?".into()).await.unwrap();
        assert_fails_for(last).await;
        for path in [middle, last] {
            rig.bucket.files().delete(path).await.unwrap();
        }
        assert_fails_for(middle).await;
    });
}

#[test]
fn a_backup_goes_on_after_its_segments_are_damaged_and_lets_them_expire() {
    with_backup(async |rig| {
        let mounted = rig.bucket.swap(Default::default());
        sleep(10 * SECOND).await;
        rig.bucket.swap(mounted);
        let segments = rig.bucket.paths("log").await;
        for path in &segments {
            rig.bucket.files().put(path, "?".into()).await.unwrap();
        }
        rig.must("PUT /shop/_doc/later", json!({})).await;
        await_last_epoch(rig).await;
        rig.must(
            "PUT /_snapshot/vault",
            vault(json!({"continuous": true, "snapshot_interval": "2s", "retention": "1s"})),
        )
        .await;
        rig.until("they have expired", async || !rig.bucket.paths("log").await.contains(&segments[0])).await;
    });
}

#[test]
fn a_cancel_of_all_tasks_spares_the_continuous_backup() {
    for_seeds(1, shape, async |rig| {
        add_hourly_vault(rig).await;
        rig.must("POST /_tasks/_cancel?wait_for_completion=true", "").await;
        rig.load("shop", 3).await;
        await_last_epoch(rig).await;
        remove_vault(rig).await;
    });
}

#[test]
fn a_definition_without_a_task_gets_exactly_one() {
    for_seeds(2, shape, async |rig| {
        rig.load("shop", 3).await;
        add_plain_vault(rig).await;
        // This is what a gateway leaves that dies in the middle of the request.
        let define = |gateway: epochal_gateway::Gateway| async move {
            let mut definition: Json = gateway.repositories(SECOND).await.unwrap()["vault"].parse().unwrap();
            (definition["is_continuous"], definition["run"]) = (true.into(), 7.into());
            gateway.set_repository("vault".into(), Some(definition.to_string().into()), None, 9 * SECOND).await
        };
        rig.cluster.run_on(0, define).unwrap().await.unwrap().unwrap();
        rig.until("it is running", async || rig.get("/_snapshot/vault/_continuous").await["running"] == true).await;
        await_coverage(rig, 0).await;
        sleep(20 * SECOND).await;
        assert_eq!(rig.get("/_tasks?group_by=none&actions=*continuous").await["tasks"].as_array().unwrap().len(), 1);
        remove_vault(rig).await;
    });
}

/// Freezes the gateway of a task at one of its calls to the store, until another has ended the task and more has happened.
/// Tells whether the task has made so many calls.
async fn with_pause(rig: &Rig<'_>, line: &str, call: (&str, usize), meanwhile: impl AsyncFn()) -> bool {
    let mut trap = rig.bucket.trap(call.0, call.1);
    let task = rig.send(0, line, None, "").await.unwrap().1;
    let held = tokio::select! {
        biased;
        held = &mut trap => held.unwrap(),
        _ = rig.end_of(&task) => return (rig.bucket.disarm(), false).1,
    };
    rig.bucket.disarm();
    let frozen = rig.cluster.impose(&[0], &[Condition::Frozen]);
    rig.shunned.set(Some(0));
    rig.wait_for(&task).await;
    meanwhile().await;
    rig.shunned.set(None);
    rig.cluster.lift(frozen);
    held.send(Ok(())).unwrap();
    rig.cluster.await_serving().await;
    sleep(10 * SECOND).await;
    true
}

#[test]
fn a_deletion_that_is_paused_at_any_call_spares_a_newer_snapshot_of_its_name() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        add_plain_vault(rig).await;
        take(rig, "nightly").await;
        let (line, mut skipped) = (format!("DELETE {NIGHTLY}?wait_for_completion=false"), 0);
        while with_pause(rig, &line, ("DELETE ", skipped), async || _ = take(rig, "nightly").await).await {
            rig.must("POST /_snapshot/vault/_cleanup", "").await;
            assert_is_current(rig, "nightly").await;
            skipped += 1;
        }
        assert!(skipped > 2);
        assert_eq!(rig.bucket.paths("").await, ["repository.json".into()]);
    });
}

#[test]
fn a_snapshot_that_is_deleted_as_it_ends_does_not_come_back() {
    with_plain_vault(async |rig| {
        let manifest = rig.bucket.trap("PUT snapshots/nightly.json", 0);
        let creation = rig.must(&format!("PUT {NIGHTLY}"), "").await;
        let definitions = rig.bucket.first_object().await;
        let manifest = manifest.await.unwrap();
        let sweep = rig.bucket.trap(&format!("DELETE {definitions}"), 0);
        let deletion = rig.must(&format!("DELETE {NIGHTLY}?wait_for_completion=false"), "").await;
        let sweep = sweep.await.unwrap();
        for (call, task) in [(manifest, creation), (sweep, deletion)] {
            call.send(Ok(())).unwrap();
            rig.end_of(&task).await;
        }
        assert_eq!(rig.get("/_snapshot/vault/_all").await["snapshots"], json!([]));
    });
}

#[test]
fn a_paused_restore_and_its_successor_undo_no_script_that_a_client_has_stored() {
    for_seeds(3, shape, async |rig| {
        let script = |source: &str| json!({"script": {"lang": "painless", "source": source}});
        let paths = Vec::from_iter((10..40).map(|number| format!("/_scripts/{number}")));
        add_plain_vault(rig).await;
        for path in &paths {
            rig.must(&format!("PUT {path}"), script("1")).await;
        }
        run(rig, &format!("PUT {NIGHTLY}"), json!({})).await.unwrap();
        for path in &paths {
            rig.must(&format!("DELETE {path}"), "").await;
        }
        let body = json!({"indices": "-*", "include_global_state": true}).to_string();
        let task = rig.send(0, &format!("POST {NIGHTLY}/_restore"), None, &body).await.unwrap().1;
        rig.shunned.set(Some(0));
        while rig.insist("GET /_scripts/10", "").await.0 != 200 {}
        let frozen = rig.cluster.impose(&[0], &[Condition::Frozen]);
        rig.must("PUT /_scripts/10", script("2")).await;
        rig.wait_for(&task).await;
        for path in &paths[1..] {
            assert_eq!(rig.get(path).await["script"]["source"], "1");
            rig.must(&format!("PUT {path}"), script("2")).await;
        }
        rig.cluster.lift(frozen);
        sleep(20 * SECOND).await;
        for path in &paths {
            assert_eq!(rig.get(path).await["script"]["source"], "2", "{path}");
        }
    });
}

#[test]
fn a_store_that_has_lost_its_anchors_or_its_manifests_keeps_its_snapshots() {
    for folder in ["anchors", "snapshots"] {
        with_plain_vault(async |rig| {
            take(rig, "nightly").await;
            for path in rig.bucket.paths(folder).await {
                rig.bucket.files().delete(&path).await.unwrap();
            }
            assert_eq!(rig.must("POST /_snapshot/vault/_cleanup", "").await["results"]["deleted_blobs"], 0);
            assert_eq!(rig.get(NIGHTLY).await["snapshots"][0]["state"], "SUCCESS");
            assert_is_current(rig, "nightly").await;
            rig.must(&format!("DELETE {NIGHTLY}"), "").await;
            assert_eq!(rig.bucket.paths("").await, ["repository.json".into()]);
        });
    }
}

async fn stop_backup(rig: &Rig<'_>) {
    add_plain_vault(rig).await;
    await_no_task(rig).await;
}

#[test]
fn a_hole_at_the_only_snapshot_of_the_newest_stream_brings_back_no_older_stream() {
    with_backup(async |rig| {
        stop_backup(rig).await;
        let older = rig.bucket.paths("log").await.len();
        rig.must("PUT /shop/_doc/between", json!({})).await;
        rig.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
        await_last_epoch(rig).await;
        let of_snapshot = rig.contents("shop").await.1;
        let doomed = rig.bucket.paths("log").await.split_off(older);
        rig.must("PUT /shop/_doc/later", json!({})).await;
        await_listing(rig).await;
        stop_backup(rig).await;
        for path in doomed {
            rig.bucket.files().delete(&path).await.unwrap();
        }
        let line = "POST /_snapshot/vault/_restore?wait_for_completion=true";
        let (status, answer) = rig.send(0, line, None, &as_copy().to_string()).await.unwrap();
        assert!(status == 500 && answer.to_string().contains("[continuous-"), "{answer}");

        // With no trace of the log, the snapshot is the last that was saved.
        for path in rig.bucket.paths("log").await.split_off(older) {
            rig.bucket.files().delete(&path).await.unwrap();
        }
        rig.must(line, as_copy()).await;
        assert_eq!(rig.contents("copy").await.1, of_snapshot);
    });
}

#[test]
fn no_epoch_behind_any_damaged_segment_is_listed() {
    with_backup(async |rig| {
        sleep(60 * SECOND).await;
        let epoch = rig.contents("shop").await.0;
        let segments = rig.bucket.paths("log").await;
        await_coverage(rig, epoch).await;
        stop_backup(rig).await;
        for path in &segments[segments.len() - 8..] {
            let sound = rig.bucket.swap(rig.bucket.files().fork().into());
            rig.bucket.files().put(path, "?".into()).await.unwrap();
            assert!(!is_listed(rig, epoch).await, "{path}");
            rig.bucket.swap(sound);
        }
    });
}

#[test]
fn a_snapshot_that_fills_its_store_gives_the_room_back() {
    with_plain_vault(async |rig| {
        rig.bucket.limit_objects(Some(3));
        let task = rig.must(&format!("PUT {NIGHTLY}"), "").await;
        assert!(rig.end_of(&task).await["error"].to_string().contains("it is full"));
        assert_eq!(rig.bucket.paths("objects").await, []);
        assert!(text(&rig.get(NIGHTLY).await["snapshots"][0]["reason"]).contains("it is full"));
    });
}

#[test]
fn an_epoch_that_only_another_cluster_has_saved_needs_the_name_of_a_snapshot() {
    with_backup(async |rig| {
        for _ in 0..300 {
            rig.must("PUT /shop/_doc/1", json!({})).await;
        }
        let mut body = as_copy();
        body["epoch"] = rig.contents("shop").await.0.into();
        await_listing(rig).await;
        let ask = async |other: &Rig| {
            other.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
            let has_a_log = async || other.get("/_snapshot/vault/_continuous").await["covered"][1].is_object();
            other.until("it has a log of its own", has_a_log).await;
            let (status, answer) = other.insist("POST /_snapshot/vault/_restore", &body.to_string()).await;
            assert!(status == 400 && answer.to_string().contains("several clusters"), "{answer}");
            remove_vault(other).await;
        };
        rig.with_neighbour(ask).await;
    });
}

//! Backups and restores go on, and say so, whatever their pace and whatever happens around them.

use super::*;
use crate::rig::for_seeds_within;
use epochal_gateway::{JobAnswer, JobChange, JobInfo, JobStep, Work};
use epochal_model::Fill;
use epochal_sim::Condition;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::collections::BTreeSet;

async fn write(rig: &Rig<'_>, index: &str) -> u64 {
    rig.must(&format!("POST /{index}/_doc"), json!({})).await["_epoch"].as_u64().unwrap()
}

async fn saved_epoch(rig: &Rig<'_>) -> Option<u64> {
    status_of_backup(rig).await["saved_epoch"].as_u64()
}

#[test]
fn a_gateway_that_cannot_reach_the_store_leaves_the_backup_to_one_that_can() {
    for_seeds(2, shape, async |rig| {
        add_vault_at_gateway_0(rig).await;
        rig.bucket.cut_off(0);
        rig.shunned.set(Some(0));
        await_coverage(rig, write(rig, "shop").await).await;
        remove_vault(rig).await;
    });
}

#[test]
fn a_short_retention_of_a_feed_tears_no_gap_and_holds_again_once_the_changes_are_saved() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"settings": {"changes": "after", "changes_retention": "5s"}})).await;
        add_hourly_vault(rig).await;
        rig.bucket.fail(1000);
        let epoch = write(rig, "shop").await;
        sleep(30 * SECOND).await;
        rig.bucket.fail(0);
        await_coverage(rig, epoch).await;
        assert_eq!(restore(rig, Err(epoch)).await.unwrap().1.len(), 1);
        rig.until("the feed has expired", async || rig.insist("GET /shop/_changes?after=0", "").await.0 == 410).await;
        remove_vault(rig).await;
    });
}

#[test]
fn the_backup_goes_on_while_idle_indexes_are_deleted() {
    for_seeds(1, shape, async |rig| {
        const IDLE: usize = 60;
        write(rig, "busy").await;
        for number in 0..IDLE {
            rig.must(&format!("PUT /idle{number}"), "").await;
        }
        add_hourly_vault(rig).await;
        rig.bucket.slow_down(SECOND / 2);
        let epoch = write(rig, "busy").await;
        for number in 0..IDLE {
            rig.must(&format!("DELETE /idle{number}"), "").await;
            sleep(SECOND / 3).await;
        }
        assert!(saved_epoch(rig).await >= Some(epoch));
        remove_vault(rig).await;
    });
}

#[test]
fn the_retention_spares_what_a_slow_restore_is_reading() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        rig.must(
            "PUT /_snapshot/vault",
            vault(json!({"continuous": true, "snapshot_interval": "10s", "retention": "15s"})),
        )
        .await;
        await_coverage(rig, 0).await;
        await_coverage(rig, write(rig, "shop").await).await;
        run(rig, "POST /_snapshot/vault/_restore?requests_per_second=0.02", as_copy()).await.unwrap();
        assert_eq!(rig.contents("copy").await.1, rig.contents("shop").await.1);
        remove_vault(rig).await;
    });
}

#[test]
fn a_restore_keeps_its_indexes_while_it_waits_for_longer_than_their_lease() {
    for_seeds_within(2 * Fill::LEASE, 1, shape, async |rig| {
        rig.load("shop", 1).await;
        add_plain_vault(rig).await;
        take(rig, "nightly").await;
        let rate = 1.0 / (Fill::LEASE + 120 * SECOND).as_secs_f64();
        let task =
            rig.must(&format!("POST /_snapshot/vault/nightly/_restore?requests_per_second={rate}"), as_copy()).await;
        sleep(Fill::LEASE).await;
        rig.wait_for(&task).await;
        assert_eq!(rig.contents("copy").await.1, rig.contents("shop").await.1);
    });
}

#[test]
fn a_snapshot_is_listed_as_running_at_each_of_its_uploads() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        add_plain_vault(rig).await;
        for skipped in 1..5 {
            let (trap, name) = (rig.bucket.trap("PUT ", skipped), skipped.to_string());
            let look = async {
                let _held = trap.await.unwrap();
                assert_eq!(rig.get(&format!("/_snapshot/vault/{name}")).await["snapshots"][0]["state"], "IN_PROGRESS");
            };
            join(take(rig, &name), look).await;
        }
    });
}

#[test]
fn the_backup_keeps_up_while_its_gateway_turns_writes_away() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        add_vault_at_gateway_0(rig).await;
        let gateway = rig.cluster.run_on(0, std::future::ready).unwrap().await.unwrap();
        let slow = rig.cluster.impose(&[0, 1, 2], &[Condition::SlowDisk(SECOND / 4)]);
        let (began, mut writes, mut refusals) = (Instant::now(), FuturesUnordered::new(), 0);
        let flood = async {
            // As the HTTP server would, for clients that take every place as soon as it is free. They change
            // nothing, since the simulation's pages are too small for so many changes.
            while began.elapsed() < 40 * SECOND {
                match gateway.admit(Work::Write) {
                    Ok(()) => writes.push(rig.send(0, "PUT /shop/_create/0", None, "{}")),
                    Err(_) => refusals += 1,
                }
                while let Some(Some(_)) = writes.next().now_or_never() {}
                sleep(SECOND / 1000).await;
            }
        };
        let watch = async {
            let mut saved = BTreeSet::new();
            while began.elapsed() < 40 * SECOND {
                saved.extend(saved_epoch(rig).await);
                rig.send(1, "POST /shop/_doc", None, "{}").await;
            }
            saved.len()
        };
        let segments = join(flood, watch).await.1;
        println!("{segments} segments, beside {refusals} refusals");
        assert!(refusals > 10_000 && segments > 15);
        rig.cluster.lift(slow);
        writes.count().await;
        remove_vault(rig).await;
    });
}

#[test]
fn a_late_copy_of_a_keyed_request_undoes_no_later_definition() {
    for_seeds(1, shape, async |rig| {
        let plain = vault(json!({})).to_string();
        let send_all = async || {
            for (line, body) in
                [("PUT /_snapshot/vault", &*plain), ("DELETE /_snapshot/vault", ""), ("DELETE /_snapshot/*", "")]
            {
                assert_eq!(rig.send(1, line, Some(&line.replace(' ', "")), body).await.unwrap().0, 200, "{line}");
            }
        };
        rig.load("shop", 1).await;
        send_all().await;
        add_hourly_vault(rig).await;
        send_all().await;
        await_coverage(rig, write(rig, "shop").await).await;
        remove_vault(rig).await;
    });
}

#[test]
fn the_restore_of_an_epoch_outlasts_the_deletion_of_a_clients_snapshot() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        add_hourly_vault(rig).await;
        run(rig, "PUT /_snapshot/vault/own", json!({})).await.unwrap();
        await_coverage(rig, write(rig, "shop").await).await;
        let task = rig.must("POST /_snapshot/vault/_restore?requests_per_second=1", as_copy()).await;
        rig.must("DELETE /_snapshot/vault/own", "").await;
        rig.wait_for(&task).await;
        assert_eq!(rig.contents("copy").await.1, rig.contents("shop").await.1);
        remove_vault(rig).await;
    });
}

#[test]
fn large_documents_are_restored_into_small_nodes() {
    for_seeds(
        1,
        || Shape::new(["gcdt"; 3]).with_sets(1).with_memory(768 << 20),
        async |rig| {
            add_plain_vault(rig).await;
            rig.must("PUT /shop", json!({"mappings": {"dynamic": false}})).await;
            for id in 0..12 {
                rig.must(&format!("PUT /shop/_doc/{id}?timeout=60s"), json!({"text": "x".repeat(5_000_000)})).await;
            }
            take(rig, "large").await;
            run(rig, "POST /_snapshot/vault/large/_restore", as_copy()).await.unwrap();
            assert_eq!(rig.get("/copy/_count").await["count"], 12);
        },
    );
}

#[test]
fn a_snapshot_cannot_be_deleted_while_it_is_restored() {
    with_plain_vault(async |rig| {
        take(rig, "nightly").await;
        let task = rig.must("POST /_snapshot/vault/nightly/_restore?requests_per_second=0.05", as_copy()).await;
        let (status, refusal) = rig.send(1, "DELETE /_snapshot/vault/*", None, "").await.unwrap();
        assert_eq!((status, text(&refusal["error"]["type"])), (503, "concurrent_snapshot_execution_exception".into()));
        rig.wait_for(&task).await;
        assert_eq!(rig.contents("copy").await.1, rig.contents("shop").await.1);
        rig.must("DELETE /_snapshot/vault/nightly", "").await;
    });
}

#[test]
fn a_snapshot_counts_no_document_of_an_index_that_a_restore_still_hides() {
    with_plain_vault(async |rig| {
        take(rig, "nightly").await;
        let task = rig.must("POST /_snapshot/vault/nightly/_restore?requests_per_second=0.05", as_copy()).await;
        let path = format!("/_tasks/{}", text(&task["task"]));
        rig.until("it has loaded some", async || rig.get(&path).await["task"]["status"]["created"] != 0).await;
        let taken = run(rig, "PUT /_snapshot/vault/meanwhile", json!({})).await.unwrap()["snapshot"].take();
        assert_eq!(taken["documents"], 3);
        rig.wait_for(&task).await;
    });
}

#[test]
fn an_idle_backup_has_a_lag_until_it_lists_something() {
    with_plain_vault(async |rig| {
        rig.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
        let has_no_lag = async || status_of_backup(rig).await["covered_time_in_millis"].as_u64() > Some(0);
        rig.until("it has no lag", has_no_lag).await;
        assert_ne!(rig.get("/_snapshot/vault/_continuous").await["covered"], json!([]));
        remove_vault(rig).await;
    });
}

#[test]
fn one_disk_that_is_short_of_space_tears_no_gap() {
    for settings in [json!({}), json!({"changes": "after"})] {
        for_seeds(1, shape, async |rig| {
            rig.must("PUT /shop", json!({"settings": settings, "mappings": {"dynamic": false}})).await;
            add_hourly_vault(rig).await;
            let tight = rig.cluster.impose(&[0], &[epochal_sim::Condition::DiskRoom(3_000_000)]);
            for _ in 0..60 {
                let noise = String::from_iter((0..4000).map(|_| char::from(b'a' + rig.below(26) as u8)));
                rig.must("PUT /shop/_doc/1", json!({"noise": noise})).await;
                sleep(SECOND / 2).await;
            }
            await_coverage(rig, rig.contents("shop").await.0).await;
            // What is saved still gives way.
            assert_ne!(rig.insist("GET /shop/_changes?after=0", "").await.0, 200);
            rig.cluster.lift(tight);
            remove_vault(rig).await;
        });
    }
}

#[test]
fn a_continuous_backup_whose_task_has_ended_is_started_anew_each_time() {
    with_backup(async |rig| {
        let mut ended = BTreeSet::new();
        for _ in 0..2 {
            // No request can end it, so this takes a last step in its runner's name.
            let end = rig.cluster.run_on(0, |gateway| async move {
                let mut jobs = gateway.jobs(None, SECOND).await.unwrap();
                jobs.retain(|job| job.kind == epochal_jobs::CONTINUOUS_BACKUP && job.answer.is_none());
                let [JobInfo { id, run: Some(run), .. }] = jobs[..] else { panic!("not one backup runs: {jobs:?}") };
                let (_, key) = gateway.request_of_job(id, SECOND).await.unwrap().unwrap();
                let mut bookmark =
                    gateway.change_job(id, JobChange::Hold(run), SECOND).await.unwrap().bookmark.unwrap();
                bookmark.step += 100;
                let answer = Some(JobAnswer { status: 200, body: "{}".into() });
                let step = JobStep { run, bookmark, new: None, progress: None, answer, effect: None };
                assert!(gateway.keep_step(step, key, SECOND).await.unwrap().job.unwrap().answer.is_some());
                id
            });
            assert!(ended.insert(end.unwrap().await.unwrap()));
            let has_base = async || rig.get("/_snapshot/vault/_continuous").await["covered"][ended.len()].is_object();
            rig.until("another task has begun a stream", has_base).await;
        }
        let epoch = write(rig, "shop").await;
        rig.until("it has caught up", async || is_listed(rig, epoch).await).await;
        assert_eq!(restore(rig, Err(epoch)).await.unwrap().1, rig.contents("shop").await.1);
    });
}

/// The changes are dropped with the task, and the gateway would take their absence for calm.
#[test]
fn a_gateway_that_was_held_up_saves_no_segment_once_its_backup_has_ended() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        add_vault_at_gateway_0(rig).await;
        sleep(10 * SECOND).await;
        let held = rig.bucket.trap("GET log", 0).await.unwrap();
        rig.bucket.disarm();
        rig.shunned.set(Some(0));
        let frozen = rig.cluster.impose(&[0], &[epochal_sim::Condition::Frozen]);
        rig.must("DELETE /_snapshot/vault", "").await;
        let unsaved = write(rig, "shop").await;
        await_no_task(rig).await;
        rig.cluster.lift(frozen);
        drop(held);
        sleep(20 * SECOND).await;
        add_plain_vault(rig).await;
        let covered = rig.get("/_snapshot/vault/_continuous").await["covered"].take();
        assert!(covered.as_array().unwrap().iter().all(|it| it["to_epoch"].as_u64() < Some(unsaved)), "{covered}");
    });
}

//! Each kind of call, for each kind of file, fails for good in each way, behind the real client of S3. Within a minute the job has
//! gone on, or its status names the file. Once the store works again, all is as it should be.

use super::followers::{REPLICATION, await_sync, lift_fence, promote, status, try_once};
use super::*;
use crate::bucket::{Fault, Spoiled};
use crate::s3;

const MINUTE: std::time::Duration = SECOND.saturating_mul(60);

const WRITES_OF_A_BACKUP: &str = "PUT log,PUT changes,PUT followers,PUT objects,PUT snapshots,PUT anchors,PUT sources";
const READS_OF_A_BACKUP: &str =
    "GET log,GET objects,GET snapshots,GET successors,GET repository.json,LIST snapshots,LIST objects,DELETE snapshots";
const CALLS_OF_A_FOLLOWER: &str = "GET log,GET changes,GET followers,GET repository.json";
const CALLS_OF_A_LOAD: &str = "GET objects,GET snapshots,GET log,GET followers";
const CALLS_OF_A_RESTORE: &str = "GET objects,GET snapshots,GET log,GET changes";

fn behind_s3(mut settings: Json) -> Json {
    settings["bucket"] = s3::NAME.into();
    json!({"type": "s3", "settings": settings})
}

async fn begin_backup(rig: &Rig<'_>, interval: &str) {
    rig.load("shop", 3).await;
    rig.must("PUT /_snapshot/vault", behind_s3(json!({"continuous": true, "snapshot_interval": interval}))).await;
    rig.until("it has a beacon", async || !rig.bucket.paths("sources").await.is_empty()).await;
}

/// It brings a key, a document and a field, so its segment has every kind of object.
async fn write(rig: &Rig<'_>) -> u64 {
    rig.must("PUT /shop/_doc/new", json!({"colour": "red"})).await["_epoch"].as_u64().unwrap()
}

/// `look` tells whether the job has gone on, and what its status says.
async fn assert_is_not_silent(call: &str, fault: Fault, look: impl AsyncFn() -> (bool, Json)) {
    let (began, kind) = (Instant::now(), call.split_once(' ').unwrap().1);
    loop {
        let (has_gone_on, error) = look().await;
        // What a store takes and does not keep is missed by whichever check comes first.
        let is_of_a_check = call.starts_with("PUT") && matches!(fault, Fault::Missing | Fault::Damaged);
        if has_gone_on || error.as_str().is_some_and(|it| it.contains(&format!("[{kind}")) || is_of_a_check) {
            return;
        }
        assert!(began.elapsed() < MINUTE, "a minute after {call} has become {fault:?}, the job says {error}");
        sleep(SECOND / 4).await;
    }
}

async fn manifests(rig: &Rig<'_>) -> usize {
    rig.bucket.paths("snapshots").await.iter().filter(|it| it.extension() == Some("json")).count()
}

fn back_up(calls: &'static str, fault: Fault) {
    for call in calls.split(',') {
        for_seeds(1, shape, async |rig| {
            begin_backup(rig, "5s").await;
            rig.bucket.spoil(Some(Spoiled { call, fault, first_caller: 0 }));
            let (epoch, before) = (write(rig).await, manifests(rig).await);
            let look = async || {
                let mut status = status_of_backup(rig).await;
                // The first may have begun before the fault.
                let has_snapshot = manifests(rig).await > before + 1;
                (has_snapshot && status["saved_epoch"].as_u64() >= Some(epoch), status["error"].take())
            };
            assert_is_not_silent(call, fault, look).await;
            rig.bucket.spoil(None);
            remove_vault(rig).await;
        });
    }
}

fn follow(calls: &'static str, fault: Fault, has_loaded: bool) {
    for call in calls.split(',') {
        for_seeds(1, shape, async |source| {
            begin_backup(source, "1h").await;
            let story = async |follower: &Rig| {
                follower.must("PUT /_snapshot/vault", behind_s3(json!({}))).await;
                let spoil = || source.bucket.spoil(Some(Spoiled { call, fault, first_caller: follower.first_caller }));
                if !has_loaded {
                    spoil();
                }
                follower.must(&format!("PUT {REPLICATION}/_start"), json!({"leader_alias": "vault"})).await;
                if has_loaded {
                    await_sync(source, follower).await;
                    spoil();
                }
                let epoch = write(source).await;
                let look = async || {
                    let mut status = status(follower).await;
                    (status["syncing_details"]["follower_checkpoint"].as_u64() >= Some(epoch), status["reason"].take())
                };
                assert_is_not_silent(call, fault, look).await;
                source.bucket.spoil(None);
                assert!(promote(follower, false).await.1);
                assert_eq!(follower.contents("shop").await.1.len(), 4);
            };
            source.with_successor(story).await;
            lift_fence(source).await;
        });
    }
}

fn restore(fault: Fault) {
    for call in CALLS_OF_A_RESTORE.split(',') {
        for_seeds(1, shape, async |rig| {
            begin_backup(rig, "1h").await;
            await_coverage(rig, write(rig).await).await;
            rig.must("PUT /_snapshot/vault", behind_s3(json!({}))).await;
            await_no_task(rig).await;
            let line = "POST /_snapshot/vault/_restore";
            let task = text(&try_once(rig, line, None, &as_copy().to_string()).await.1["task"]);
            rig.bucket.spoil(Some(Spoiled { call, fault, first_caller: 0 }));
            let look = async || {
                let state = rig.get(&format!("/_tasks/{task}")).await;
                let error = [&state["error"]["reason"], &state["task"]["status"]["error"]];
                (
                    state["response"].is_object(),
                    error.into_iter().find(|it| it.is_string()).cloned().unwrap_or_default(),
                )
            };
            assert_is_not_silent(call, fault, look).await;
            rig.bucket.spoil(None);
            await_no_task(rig).await;
            let (status, copy) = rig.insist("GET /copy/_count", "").await;
            assert!(status == 404 || copy["count"] == 4, "{copy}");
        });
    }
}

macro_rules! for_each_fault {
    ($($name:ident: $fault:expr,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn a_backup_that_writes_goes_on_or_says_why_not() {
                back_up(WRITES_OF_A_BACKUP, $fault);
            }

            #[test]
            fn a_backup_that_reads_goes_on_or_says_why_not() {
                back_up(READS_OF_A_BACKUP, $fault);
            }

            #[test]
            fn a_follower_goes_on_or_says_why_not() {
                follow(CALLS_OF_A_FOLLOWER, $fault, true);
            }

            #[test]
            fn a_load_goes_on_or_says_why_not() {
                follow(CALLS_OF_A_LOAD, $fault, false);
            }

            #[test]
            fn a_restore_ends_or_says_why_not() {
                restore($fault);
            }
        }
    )*};
}

for_each_fault! {
    missing: Fault::Missing,
    damaged: Fault::Damaged,
    denied: Fault::Denied,
    slow: Fault::Slow,
}

#[test]
fn a_backup_begins_though_the_first_answer_to_every_upload_of_a_segment_is_lost() {
    for_seeds(1, shape, async |rig| {
        rig.bucket.spoil(Some(Spoiled { call: "PUT log", fault: Fault::FirstAnswerLost, first_caller: 0 }));
        begin_backup(rig, "1h").await;
        await_coverage(rig, write(rig).await).await;
        remove_vault(rig).await;
    });
}

#[test]
fn a_beacon_that_is_lost_damaged_or_put_back_is_lit_again() {
    for_seeds(1, shape, async |rig| {
        begin_backup(rig, "10s").await;
        let (path, files) = (rig.bucket.paths("sources").await.remove(0), rig.bucket.files());
        let read = async || files.get(&path).await.ok()?.bytes().await.ok();
        let first = read().await.unwrap();
        rig.until("there is a later one", async || read().await.unwrap() != first).await;
        rig.must("PUT /_snapshot/vault", behind_s3(json!({"continuous": true}))).await;
        sleep(20 * SECOND).await;
        let last = read().await;
        for late in [Some(first.clone()), Some("?".into()), None] {
            match late {
                Some(bytes) => drop(files.put(&path, bytes.into()).await.unwrap()),
                None => files.delete(&path).await.unwrap(),
            }
            rig.until("it is lit again", async || read().await == last).await;
        }
        remove_vault(rig).await;
    });
}

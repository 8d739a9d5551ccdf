//! Snapshots, a continuous backup and restores, while sellers edit, nodes and the store fail, and the cluster changes.

mod accepted;
mod chaos;
mod clocks;
mod deletes;
mod followers;
mod global_state;
mod history;
mod lasting;
mod pins;
mod promotions;
mod retention;
mod stops;
mod stores;
mod sweeps;

use crate::bucket::Bucket;
use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, text};
use crate::sellers::{Contents, Sellers, reshape};
use epochal_sim::Shape;
use futures::future::{join, join3};
use object_store::ObjectStoreExt;
use serde_json::{Value as Json, json};
use std::cell::Cell;
use tokio::time::{Instant, sleep};

const DOCUMENTS: usize = 60;

/// The definition of a repository in the bucket.
fn vault(mut settings: Json) -> Json {
    settings["bucket"] = Bucket::NAME.into();
    json!({"type": "s3", "settings": settings})
}

async fn add_vault(rig: &Rig<'_>) {
    rig.must("PUT /_snapshot/vault", vault(json!({"continuous": true, "snapshot_interval": "30s"}))).await;
    await_coverage(rig, 0).await;
}

/// With no second snapshot before the story's end.
async fn add_hourly_vault(rig: &Rig<'_>) {
    rig.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
    await_coverage(rig, 0).await;
}

/// The same, so that this gateway runs the backup.
async fn add_vault_at_gateway_0(rig: &Rig<'_>) {
    rig.send(0, "PUT /_snapshot/vault", None, &vault(json!({"continuous": true})).to_string()).await.unwrap();
    await_coverage(rig, 0).await;
}

/// Plays a story on a cluster whose `shop` has three documents and an hourly backup.
fn with_backup(story: impl AsyncFn(&Rig)) {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        add_hourly_vault(rig).await;
        story(rig).await;
        remove_vault(rig).await;
    });
}

/// The same, with a repository that is empty.
fn with_plain_vault(story: impl AsyncFn(&Rig)) {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        add_plain_vault(rig).await;
        story(rig).await;
    });
}

fn as_copy() -> Json {
    json!({"indices": "shop", "rename_pattern": "shop", "rename_replacement": "copy"})
}

/// Waits until the present epoch is listed, be there gaps before it or not.
async fn await_listing(rig: &Rig<'_>) {
    let last = rig.contents("shop").await.0;
    rig.until("the backup goes on", async || is_listed(rig, last).await).await;
}

async fn is_listed(rig: &Rig<'_>, epoch: u64) -> bool {
    let covered = rig.get("/_snapshot/vault/_continuous").await["covered"].take();
    covered
        .as_array()
        .unwrap()
        .iter()
        .any(|it| (it["from_epoch"].as_u64()..=it["to_epoch"].as_u64()).contains(&Some(epoch)))
}

/// Nobody resumes a task once the story has ended.
async fn remove_vault(rig: &Rig<'_>) {
    rig.insist("DELETE /_snapshot/vault", "").await;
    await_no_task(rig).await;
}

async fn status_of_backup(rig: &Rig<'_>) -> Json {
    rig.get("/_tasks?group_by=none&detailed&actions=*continuous").await["tasks"][0]["status"].clone()
}

async fn await_no_task(rig: &Rig<'_>) {
    rig.until("no task runs", async || rig.get("/_tasks").await == json!({"nodes": {}})).await;
}

async fn await_coverage(rig: &Rig<'_>, epoch: u64) {
    let is_covered = async || {
        let covered = rig.get("/_snapshot/vault/_continuous").await["covered"].take();
        assert!(covered[1].is_null(), "the backup has a gap: {covered}");
        covered[0]["to_epoch"].as_u64() >= Some(epoch)
    };
    rig.until("the epoch is covered", is_covered).await;
}

/// The response of a task, unless it has failed, which only a failing store may cause.
async fn run(rig: &Rig<'_>, line: &str, body: Json) -> Option<Json> {
    let (status, answer) = rig.insist(line, &body.to_string()).await;
    let mut end = if status == 200 { rig.end_of(&answer).await } else { answer };
    let error = end["error"].take();
    assert!(error.is_null() || error.to_string().contains("the connection was lost"), "{line}: {error}");
    error.is_null().then(|| end["response"].take())
}

/// Restores a snapshot or an epoch under another name, and watches that no part of it shows before the whole.
async fn restore(rig: &Rig<'_>, from: Result<&str, u64>) -> Option<(u64, Contents)> {
    let mut body = as_copy();
    let snapshot =
        from.map(|name| format!("/{name}")).map_err(|epoch| body["epoch"] = epoch.into()).unwrap_or_default();
    let (line, has_ended) = (format!("POST /_snapshot/vault{snapshot}/_restore"), Cell::new(false));
    let watch = async {
        let mut first_seen = None;
        loop {
            let is_last = has_ended.get();
            let (status, answer) = rig.insist("GET /copy/_count", "").await;
            assert!(status != 400 || !is_last, "a hidden index is left: {answer}");
            if status == 200 {
                let contents = rig.contents("copy").await.1;
                assert_eq!(*first_seen.get_or_insert(contents.clone()), contents);
            }
            if is_last {
                return first_seen;
            }
            sleep(SECOND / 10).await;
        }
    };
    let (done, contents) = join(async { (run(rig, &line, body).await, has_ended.set(true)).0 }, watch).await;
    assert_eq!(done.is_some(), contents.is_some(), "{line}");
    let epoch = done?["snapshot"]["epoch"].as_u64().unwrap();
    assert!(from.err().is_none_or(|wanted| wanted == epoch));
    rig.must("DELETE /copy", "").await;
    Some((epoch, contents?))
}

#[test]
fn each_snapshot_and_each_epoch_of_the_log_is_restored_exactly() {
    for_seeds(3, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        add_vault(rig).await;
        let sellers = Sellers::default();
        let operate = async {
            let mut restored = Vec::new();
            for round in 0..3 {
                let (before, name) = (rig.contents("shop").await.0, round.to_string());
                let taken = run(rig, &format!("PUT /_snapshot/vault/{name}"), json!({})).await.unwrap();
                assert!(taken["snapshot"]["epoch"].as_u64() >= Some(before), "{taken}");
                let delete_parent = async {
                    if round > 0 {
                        let line = format!("DELETE /_snapshot/vault/{}?wait_for_completion=false", round - 1);
                        run(rig, &line, json!({})).await.unwrap();
                    }
                };
                restored.push(join(restore(rig, Ok(&name)), delete_parent).await.0.unwrap());
                assert_eq!(taken["snapshot"]["epoch"], restored[2 * round].0);
                let now = rig.contents("shop").await.0;
                await_coverage(rig, now).await;
                restored.push(restore(rig, Err(now - rig.below((now - before) as usize) as u64)).await.unwrap());
            }
            sellers.must_stop.set(true);
            restored
        };
        // Half of the documents are never edited, so snapshots share them.
        let all = join3(sellers.edit(rig, "shop", DOCUMENTS / 2), reshape(rig, &sellers), operate);
        rig.under_faults(all).await.2.iter().for_each(|restored| sellers.assert_made(DOCUMENTS, restored));
        remove_vault(rig).await;
    });
}

#[test]
fn a_failing_store_leaves_nothing_that_only_seems_whole_and_no_gap_in_the_log() {
    for_seeds(3, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        add_vault(rig).await;
        let (sellers, mut taken, mut restored) = (Sellers::default(), Vec::new(), Vec::new());
        let operate = async {
            for failures_in_1000 in [2, 10, 1000, 30, 5] {
                rig.bucket.fail(failures_in_1000);
                let done = run(rig, &format!("PUT /_snapshot/vault/{failures_in_1000}"), json!({})).await;
                taken.extend(done.map(|done| text(&done["snapshot"]["snapshot"])));
                if let Some(name) = taken.last() {
                    restored.extend(restore(rig, Ok(name)).await);
                }
                sleep(SECOND * failures_in_1000 / 40).await;
            }
            sellers.must_stop.set(true);
        };
        rig.under_faults(join(sellers.edit(rig, "shop", DOCUMENTS / 2), operate)).await;
        rig.bucket.fail(0);

        let last = rig.contents("shop").await.0;
        await_coverage(rig, last).await;
        restored.push(restore(rig, Err(last)).await.unwrap());
        let listed = rig.get("/_snapshot/vault/_all").await;
        for whole in listed["snapshots"].as_array().unwrap().iter().filter(|it| it["state"] == "SUCCESS") {
            taken.retain(|name| whole["snapshot"] != **name);
            restored.push(restore(rig, Ok(&text(&whole["snapshot"]))).await.unwrap());
        }
        assert_eq!(taken, [""; 0], "these were said to be taken");
        restored.iter().for_each(|restored| sellers.assert_made(DOCUMENTS, restored));
        remove_vault(rig).await;
    });
}

#[test]
fn changes_that_are_saved_are_kept_only_for_an_index_that_has_a_feed() {
    for_seeds(2, shape, async |rig| {
        add_vault(rig).await;
        rig.must("PUT /followed", json!({"settings": {"changes": "after"}})).await;
        let is_kept = async |index: &str| {
            rig.must(&format!("PUT /{index}/_doc/first"), json!({})).await;
            sleep(45 * SECOND).await;
            rig.must(&format!("PUT /{index}/_settings"), json!({"changes": "after"})).await;
            rig.insist(&format!("GET /{index}/_changes?after=0"), "").await.0 != 410
        };
        let is_over = Cell::new(false);
        let edit = async |gateway| {
            while !is_over.get() {
                rig.send(gateway, "PUT /busy/_doc/1", None, "{}").await;
            }
        };
        let look = async { (join3(is_kept("followed"), is_kept("idle"), is_kept("busy")).await, is_over.set(true)).0 };
        assert_eq!(join(look, join3(edit(0), edit(1), edit(2))).await.0, (true, false, false));
        remove_vault(rig).await;
    });
}

async fn add_plain_vault(rig: &Rig<'_>) {
    rig.must("PUT /_snapshot/vault", vault(json!({}))).await;
}

/// Gives how many bytes of documents it has added.
async fn take(rig: &Rig<'_>, name: &str) -> u64 {
    let taken = run(rig, &format!("PUT /_snapshot/vault/{name}"), json!({"indices": "shop"})).await.unwrap();
    taken["snapshot"]["added_in_bytes"].as_u64().unwrap()
}

async fn assert_is_current(rig: &Rig<'_>, name: &str) {
    assert_eq!(restore(rig, Ok(name)).await.unwrap().1, rig.contents("shop").await.1);
}

#[test]
fn documents_that_have_only_moved_are_not_uploaded_again_unless_their_objects_are_lost() {
    for_seeds(3, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        add_plain_vault(rig).await;
        assert!(take(rig, "first").await > 0);
        // The simulation's pages are tiny, and the next snapshot joins their objects.
        take(rig, "first-joined").await;
        rig.cluster.regroup(0, 2).await.unwrap().unwrap();
        rig.cluster.await_regrouped(0).await;
        assert_eq!(take(rig, "reissued").await, 0);
        rig.must("PUT /shop/_doc/7", json!({"n": -7})).await;
        rig.must("DELETE /shop/_doc/8", "").await;
        assert!(take(rig, "edited").await > 0);
        assert_is_current(rig, "edited").await;
        take(rig, "edited-joined").await;

        rig.cluster.repartition(0, 2).await.unwrap().unwrap();
        rig.cluster.await_repartitioned(0).await;
        assert_eq!([take(rig, "repartitioned").await, take(rig, "again").await], [0, 0]);
        rig.must("DELETE /_snapshot/vault/first*,reissued,edited*,repartitioned", "").await;
        assert_is_current(rig, "again").await;

        rig.bucket.damage().await;
        take(rig, "mended").await;
        assert_is_current(rig, "mended").await;
    });
}

#[test]
fn a_snapshot_keeps_its_pin_while_a_slow_store_lets_it_begin() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 1).await;
        add_plain_vault(rig).await;
        rig.bucket.slow_down(15 * SECOND);
        let task = rig.must("PUT /_snapshot/vault/slow", "").await;
        rig.bucket.slow_down(Default::default());
        rig.wait_for(&task).await;
        assert_is_current(rig, "slow").await;
    });
}

#[test]
fn a_replay_keeps_to_its_rate() {
    for_seeds(1, shape, async |rig| {
        add_hourly_vault(rig).await;
        rig.load("shop", DOCUMENTS).await;
        let (epoch, contents) = rig.contents("shop").await;
        await_coverage(rig, epoch).await;
        let renaming = json!({"indices": "shop", "rename_pattern": "shop", "rename_replacement": "copy"});
        let began = Instant::now();
        run(rig, "POST /_snapshot/vault/_restore?requests_per_second=2", renaming).await.unwrap();
        assert!(began.elapsed() >= SECOND * DOCUMENTS as u32 / 2, "it took {:?}", began.elapsed());
        assert_eq!(rig.contents("copy").await.1, contents);
        remove_vault(rig).await;
    });
}

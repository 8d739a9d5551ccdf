//! The versions of deleted documents pass through a snapshot, so that no late write with an external version brings one back.

use super::followers::{REPLICATION, await_sync, follow, lift_fence, promote, status};
use super::*;
use crate::rig::for_seeds_within;
use std::cell::RefCell;
use std::collections::BTreeMap;

/// `emptied` never has a document at rest, and `routed` takes no delete without a routing.
const INDEXES: [&str; 3] = ["feed", "emptied", "routed"];
const IDS: usize = 300;

/// A connector that sends external versions. For each document it knows the last of them, and whether that was a delete.
#[derive(Clone, Default)]
struct Feed(RefCell<BTreeMap<IndexAndId, (u64, bool)>>);

type IndexAndId = (&'static str, usize);

impl Feed {
    async fn begin(rig: &Rig<'_>, settings: Json) -> Feed {
        for index in INDEXES {
            let mappings = json!({"_routing": {"required": index == "routed"}, "dynamic": false});
            rig.must(&format!("PUT /{index}"), json!({"settings": settings, "mappings": mappings})).await;
        }
        let feed = Feed::default();
        feed.send(rig).await;
        // The documents that have this field are loaded in a pass of their own.
        rig.must("PUT /feed/_mapping", json!({"properties": {"late": {"type": "long"}}})).await;
        feed.send(rig).await;
        feed
    }

    /// Writes and deletes some documents, and deletes some that there have never been.
    async fn send(&self, rig: &Rig<'_>) {
        let mut bulk = String::new();
        for index in INDEXES {
            for id in (0..IDS).filter(|_| rig.below(3) == 0) {
                let mut known = self.0.borrow_mut();
                let (version, is_deleted) = known.entry((index, id)).or_default();
                for deletes in [rig.below(2) == 0, index == "emptied" || rig.below(2) == 0] {
                    (*version, *is_deleted) = (*version + 1 + rig.below(9) as u64, deletes);
                    bulk += &item(index, id, *version, deletes);
                }
            }
        }
        for item in rig.must("POST /_bulk", bulk).await["items"].as_array().unwrap() {
            assert!(item.as_object().unwrap().values().all(|it| it["error"].is_null()), "{item}");
        }
    }

    /// Each last version is refused, and the next is taken. The indexes' names begin with `prefix`.
    async fn assert_kept(&self, rig: &Rig<'_>, prefix: &str) {
        let known = self.0.borrow().clone();
        for step in [0, 1] {
            let items =
                known.iter().map(|((index, id), it)| item(&format!("{prefix}{index}"), *id, it.0 + step, false));
            let answer = rig.must("POST /_bulk", String::from_iter(items)).await;
            for (place, (key, (_, is_deleted))) in known.iter().enumerate() {
                let (done, wanted) = (&answer["items"][place]["index"], [409, 200 + u16::from(*is_deleted)]);
                assert_eq!(done["status"], wanted[step as usize], "{key:?}: {done}");
            }
        }
    }
}

fn item(index: &str, id: usize, version: u64, deletes: bool) -> String {
    let mut head = json!({"_index": index, "_id": id, "version": version, "version_type": "external"});
    if index.ends_with("routed") {
        head["routing"] = "seller".into();
    }
    match deletes {
        true => format!("{}\n", json!({"delete": head})),
        false => format!("{}\n{}\n", json!({"index": head}), json!({"late": id})),
    }
}

/// Does some work under faults, while the numbers of partitions and groups keep changing.
async fn in_upheaval<T>(rig: &Rig<'_>, work: impl Future<Output = T>) -> T {
    let sellers = Sellers::default();
    let work = async { (work.await, sellers.must_stop.set(true)).0 };
    rig.under_faults(join(work, reshape(rig, &sellers))).await.0
}

#[test]
fn a_follower_that_is_promoted_at_once_has_the_versions_of_earlier_deletes() {
    for is_forced in [false, true] {
        for_seeds(2, shape, async |source| {
            let feed = Feed::begin(source, json!({})).await;
            in_upheaval(source, add_hourly_vault(source)).await;
            feed.send(source).await;
            source
                .with_successor(async |follower| {
                    follow(follower, json!({})).await;
                    in_upheaval(follower, await_sync(source, follower)).await;
                    promote(follower, is_forced).await;
                    feed.assert_kept(follower, "").await;
                })
                .await;
            source.until("it is fenced", async || status(source).await["status"] == "FENCED").await;
            lift_fence(source).await;
        });
    }
}

#[test]
fn a_follower_that_loads_anew_after_the_order_has_the_versions_of_the_deletes_that_it_has_missed() {
    for_seeds(2, shape, async |source| {
        let feed = Feed::begin(source, json!({})).await;
        add_vault(source).await;
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                await_sync(source, follower).await;
                follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
                let read = source.bucket.paths("changes").await;
                feed.send(source).await;
                sleep(45 * SECOND).await;
                for path in source.bucket.paths("changes").await.iter().filter(|it| !read.contains(it)) {
                    source.bucket.files().delete(path).await.unwrap();
                }
                assert!(promote(follower, false).await.1);
                feed.assert_kept(follower, "").await;
            })
            .await;
        lift_fence(source).await;
    });
}

#[test]
fn the_versions_of_deletes_last_for_gc_deletes_from_one_follower_to_the_next() {
    for_seeds_within(3600 * SECOND, 1, shape, async |first| {
        let feed = Feed::begin(first, json!({"gc_deletes": "1h"})).await;
        sleep(12 * 60 * SECOND).await;
        let story = async |second: &Rig, third: &Rig| {
            for (source, follower) in [(first, second), (second, third)] {
                source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
                let has_snapshot = async || status_of_backup(source).await["covered_time_in_millis"].as_i64() > Some(0);
                source.until("it has a snapshot", has_snapshot).await;
                follow(follower, json!({})).await;
                promote(follower, false).await;
                remove_vault(source).await;
            }
            sleep(12 * 60 * SECOND).await;
            feed.assert_kept(third, "").await;
        };
        first
            .with_successor(async |second| second.with_successor(async |third| story(second, third).await).await)
            .await;
        lift_fence(first).await;
    });
}

#[test]
fn a_restore_of_a_snapshot_or_of_an_epoch_has_the_versions_of_earlier_deletes() {
    for_seeds(3, shape, async |rig| {
        let feed = Feed::begin(rig, json!({})).await;
        add_hourly_vault(rig).await;
        let operate = async {
            feed.send(rig).await;
            run(rig, "PUT /_snapshot/vault/parent", json!({})).await.unwrap();
            feed.send(rig).await;
            run(rig, "PUT /_snapshot/vault/child", json!({})).await.unwrap();
            run(rig, "DELETE /_snapshot/vault/parent?wait_for_completion=false", json!({})).await.unwrap();
            let in_child = feed.clone();
            feed.send(rig).await;
            let (epoch, at_epoch) = (rig.contents("feed").await.0, feed.clone());
            feed.send(rig).await;
            await_coverage(rig, epoch).await;
            let renamed = |prefix| json!({"indices": INDEXES, "rename_pattern": "(.+)", "rename_replacement": format!("{prefix}$1")});
            run(rig, "POST /_snapshot/vault/child/_restore", renamed("child-")).await.unwrap();
            let mut body = renamed("epoch-");
            body["epoch"] = epoch.into();
            run(rig, "POST /_snapshot/vault/_restore", body).await.unwrap();
            (in_child, at_epoch)
        };
        let (in_child, at_epoch) = in_upheaval(rig, operate).await;
        in_child.assert_kept(rig, "child-").await;
        at_epoch.assert_kept(rig, "epoch-").await;
        remove_vault(rig).await;
    });
}

//! Whose place a follower takes, when it may, and what it inherits.

use super::followers::{COUNT_UP, REPLICATION, await_sync, everything, follow, lift_fence, promote, status, try_once};
use super::*;
use crate::rig::for_seeds_within;
use futures::future::join_all;

const MINUTE: std::time::Duration = SECOND.saturating_mul(60);

async fn stop(follower: &Rig<'_>, timeout: &str, body: Json) -> (u16, Json) {
    try_once(follower, &format!("POST {REPLICATION}/_stop?timeout={timeout}"), None, &body.to_string()).await
}

async fn takes_writes(rig: &Rig<'_>) -> bool {
    try_once(rig, "PUT /probe/_doc/1", None, "{}").await.0 < 300
}

/// Plays a story on a follower that has caught up with an hourly backup, and that the story promotes.
async fn with_follower(source: &Rig<'_>, story: impl AsyncFn(&Rig)) {
    add_hourly_vault(source).await;
    let story = async |follower: &Rig| {
        follow(follower, json!({})).await;
        await_sync(source, follower).await;
        story(follower).await;
    };
    source.with_successor(story).await;
    lift_fence(source).await;
}

#[test]
fn of_two_followers_that_are_promoted_at_once_one_wins_and_the_other_follows_on() {
    for repository in ["vault", "other"] {
        for_seeds(2, shape, async |source| {
            source.load("shop", 3).await;
            source.must("PUT /_snapshot/other", vault(json!({"continuous": true, "base_path": "other"}))).await;
            let story = async |first: &Rig, second: &Rig| {
                second.must("PUT /_snapshot/other", vault(json!({"base_path": "other"}))).await;
                add_plain_vault(second).await;
                second.must(&format!("PUT {REPLICATION}/_start"), json!({"leader_alias": repository})).await;
                await_sync(source, second).await;
                let answers = join_all([first, second].map(|it| stop(it, "1m", json!({})))).await;
                let [winner, loser] = match (answers[0].0, answers[1].0) {
                    (200, 409) => [first, second],
                    (409, 200) => [second, first],
                    _ => panic!("{answers:?}"),
                };
                assert_eq!([takes_writes(winner).await, takes_writes(loser).await], [true, false]);
                assert_eq!(status(loser).await["status"], "SYNCING");
                assert_eq!(stop(loser, "1m", json!({})).await.0, 409);
                assert!(!promote(loser, true).await.1, "it lacks the winner's writes");
                source.must("DELETE /_snapshot/other", "").await;
            };
            with_follower(source, async |first| first.with_successor(async |second| story(first, second).await).await)
                .await;
        });
    }
}

#[test]
fn a_forced_follower_first_loads_the_snapshot_beyond_any_hole() {
    for hole in ["a new stream", "a lost segment", "a damaged segment"] {
        for_seeds(1, shape, async |source| {
            source.load("shop", 3).await;
            with_follower(source, async |follower| {
                follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
                if hole == "a new stream" {
                    remove_vault(source).await;
                }
                source
                    .must("PUT /_snapshot/vault", vault(json!({"continuous": true, "snapshot_interval": "20s"})))
                    .await;
                sleep(12 * SECOND).await;
                let (path, files) =
                    (source.bucket.paths("log").await.into_iter().max().unwrap(), source.bucket.files());
                source.load("later", 3).await;
                sleep(40 * SECOND).await;
                match hole {
                    "a lost segment" => files.delete(&path).await.unwrap(),
                    "a damaged segment" => drop(files.put(&path, "?".into()).await.unwrap()),
                    _ => {}
                }
                source.bucket.cut_off_all(source.cluster.shape.nodes());
                promote(follower, true).await;
                source.bucket.cut_off_all(0..0);
                assert_eq!(follower.contents("later").await.1.len(), 3, "after {hole}");
                source.until("it is fenced", async || status(source).await["status"] == "FENCED").await;
            })
            .await;
        });
    }
}

/// Gives what the source has after a write with a key, a new field and a delete, once its backup has saved that.
async fn save_a_change(source: &Rig<'_>, name: &str) -> Json {
    source.must(&format!("PUT /shop/_doc/{name}"), json!({"late": 1, name: "oak"})).await;
    source.must(&format!("DELETE /shop/_doc/{name}-sold?version=9&version_type=external"), "").await;
    assert!(try_once(source, "POST /shop/_update/count", Some(name), COUNT_UP).await.0 < 300);
    await_coverage(source, source.contents("shop").await.0).await;
    everything(source).await
}

#[test]
fn a_forced_promotion_falls_back_to_the_last_whole_sync_point() {
    for place in ["changes", "followers", "a snapshot", "a round that is taken over"] {
        for_seeds(2, shape, async |source| {
            source.must("PUT /shop", json!({"mappings": {"dynamic": false}, "aliases": {"live": {}}})).await;
            source.must("PUT /shop/_doc/early?routing=r", json!({"late": 1, "size": 7})).await;
            source.must("PUT /shop/_mapping", json!({"dynamic": true})).await;
            source.load("old", 20).await;
            for name in ["kept", "lost"] {
                source.must(&format!("PUT /shop/_doc/{name}-sold"), json!({})).await;
            }
            with_follower(source, async |follower| {
                let (pause, resume) = (format!("POST {REPLICATION}/_pause"), format!("POST {REPLICATION}/_resume"));
                follower.must(&pause, "").await;
                let whole = save_a_change(source, "kept").await;
                if place.starts_with("a ") {
                    follower.must(&resume, "").await;
                    await_sync(source, follower).await;
                    follower.must(&pause, "").await;
                }
                let folder = match place {
                    "a snapshot" => "objects",
                    "followers" => place,
                    _ => "changes",
                };
                let before = source.bucket.paths(folder).await;
                if place == "a snapshot" {
                    remove_vault(source).await;
                    source.must("DELETE /old/_doc/1", "").await;
                    add_vault_anew(source).await;
                } else {
                    // All of these share a segment.
                    let held = source.bucket.trap("PUT log", 0).await.unwrap();
                    source.bucket.disarm();
                    source.must("PUT /shop/_doc/lost", json!({"lost": "oak"})).await;
                    source.must("DELETE /old", "").await;
                    held.send(Ok(())).unwrap();
                }
                assert!(try_once(source, "POST /shop/_update/count", Some("lost"), COUNT_UP).await.0 < 300);
                await_listing(source).await;
                source.bucket.cut_off_all(source.cluster.shape.nodes());
                if place == "a round that is taken over" {
                    interrupt_a_round(follower).await;
                }
                let mut later = source.bucket.paths(folder).await;
                later.retain(|it| !before.contains(it) && !it.as_ref().contains("definitions"));
                for path in later.iter().filter(|it| it.filename() != Some("anchor")) {
                    source.bucket.files().put(path, "?".into()).await.unwrap();
                }
                assert!(!follower.under_faults(promote(follower, true)).await.1);
                source.bucket.cut_off_all(0..0);
                let found = everything(follower).await;
                assert!(found == whole, "after damage to {place}, it has\n{found}\nand not\n{whole}");
                let retry = async |key| try_once(follower, "POST /shop/_update/count", Some(key), COUNT_UP).await.0;
                assert_eq!([retry("kept").await, retry("lost").await], [409, 200]);
                let late = follower.insist("PUT /shop/_doc/kept-sold?version=9&version_type=external", "{}").await;
                assert_eq!(late.0, 409);
                let has_taken_a_snapshot =
                    follower.get("/_snapshot/vault/sync-point-*").await["snapshots"] != json!([]);
                assert_eq!(has_taken_a_snapshot, place.starts_with("a "));
                source.until("it is fenced", async || status(source).await["status"] == "FENCED").await;
            })
            .await;
        });
    }
}

async fn add_vault_anew(source: &Rig<'_>) {
    source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
    source
        .until("it has a snapshot", async || {
            status_of_backup(source).await["covered_time_in_millis"].as_i64() > Some(0)
        })
        .await;
}

/// Leaves a paused follower within the round that deletes or closes `old`, with no gateway that has read its objects.
async fn interrupt_a_round(follower: &Rig<'_>) {
    follower.must(&format!("POST {REPLICATION}/_resume"), "").await;
    let has_deleted = |gateway: epochal_gateway::Gateway| async move {
        let options = epochal_gateway::ReadOptions { min_epoch: None, pin: None, timeout: MINUTE };
        let look = |reader: epochal_gateway::Reader| async move { Ok(reader.open_index("old").is_err()) };
        while !gateway.at_present().read(options, look).await.unwrap().value {}
    };
    follower.cluster.run_on(0, has_deleted).unwrap().await.unwrap();
    follower.bucket.cut_off_all(0..usize::MAX);
    let nodes = Vec::from_iter(follower.cluster.shape.nodes());
    follower.cluster.hold(&nodes, &[epochal_sim::Condition::Down], SECOND).await;
    follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
    follower.bucket.cut_off_all(0..follower.first_caller);
}

#[test]
fn a_point_in_time_is_not_refused_for_an_index_that_is_closed_only_beyond_the_sync_point() {
    for_seeds(1, shape, async |source| {
        source.load("old", 3).await;
        with_follower(source, async |follower| {
            let pit = follower.must("POST /old/_search/point_in_time?keep_alive=10m&min_epoch=0", "").await;
            let search = json!({"pit": {"id": pit["pit_id"]}}).to_string();
            follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
            source.must("POST /old/_close", "").await;
            sleep(3 * SECOND).await;
            interrupt_a_round(follower).await;
            assert_eq!(follower.insist("POST /_search", &search).await.0, 200);
            source.bucket.cut_off_all(0..0);
            promote(follower, false).await;
            assert_eq!(follower.insist("POST /_search", &search).await.0, 400);
            follower.must("DELETE /_search/point_in_time/_all", "").await;
        })
        .await;
    });
}

#[test]
fn a_source_whose_fence_was_lifted_is_backed_up_and_followed_in_the_same_repository() {
    for is_forced in [true, false] {
        for_seeds(1, shape, async |source| {
            source.load("shop", 3).await;
            let story = async |first: &Rig, second: &Rig| {
                for follower in [first, second] {
                    add_vault_anew(source).await;
                    sleep(10 * SECOND).await;
                    assert!(takes_writes(source).await);
                    follow(follower, json!({})).await;
                    await_sync(source, follower).await;
                    promote(follower, is_forced).await;
                    source.until("it is fenced", async || status(source).await["status"] == "FENCED").await;
                    lift_fence(source).await;
                }
            };
            source
                .with_successor(async |first| first.with_successor(async |second| story(first, second).await).await)
                .await;
        });
    }
}

#[test]
fn a_planned_promotion_fences_no_source_before_its_follower_can_go_on() {
    for obstacle in ["a lost segment", "lost changes", "a new stream"] {
        for_seeds(1, shape, async |source| {
            source.load("shop", 3).await;
            with_follower(source, async |follower| {
                if obstacle == "a new stream" {
                    // The claim is made while the source has no backup, and the follower then cannot load its next snapshot.
                    remove_vault(source).await;
                    assert_eq!(stop(follower, "10s", json!({})).await.0, 500);
                    source.bucket.cut_off_all(follower.first_caller..usize::MAX);
                    source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
                } else {
                    follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
                    sleep(6 * SECOND).await;
                    let folder = if obstacle == "a lost segment" { "log" } else { "changes" };
                    let before = source.bucket.paths(folder).await;
                    source.must("PUT /shop/_doc/1", json!({})).await;
                    sleep(2 * SECOND).await;
                    let lost = source.bucket.paths(folder).await.into_iter().find(|it| !before.contains(it)).unwrap();
                    sleep(11 * SECOND).await;
                    source.bucket.files().delete(&lost).await.unwrap();
                }
                assert_eq!(stop(follower, "30s", json!({})).await.0, 500);
                assert!(takes_writes(source).await, "beside {obstacle}");
                assert!(text(&status(follower).await["reason"]).len() > 10);

                source.bucket.cut_off_all(0..0);
                source
                    .must("PUT /_snapshot/vault", vault(json!({"continuous": true, "snapshot_interval": "20s"})))
                    .await;
                assert!(promote(follower, false).await.1);
                assert_eq!(follower.contents("probe").await.1.len(), 1);
            })
            .await;
        });
    }
}

#[test]
fn a_key_passes_on_for_just_as_long_as_its_source_would_keep_it() {
    for_seeds_within(60 * MINUTE, 1, shape, async |source| {
        source.load("shop", 14).await;
        let by_query = "POST /shop/_update_by_query?scroll_size=1&requests_per_second=0.017&wait_for_completion=false";
        let (mark, count_up) = (r#"{"script": "ctx._source.state = 'new'"}"#, "POST /counts/_update/1");
        with_follower(source, async |follower| {
            follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
            assert_eq!(try_once(source, count_up, Some("old"), COUNT_UP).await.0, 201);
            let (_, task) = try_once(source, by_query, Some("long"), mark).await;
            sleep(4 * MINUTE).await;
            assert_eq!(try_once(source, count_up, Some("recent"), COUNT_UP).await.0, 200);
            sleep(8 * MINUTE).await;
            assert_eq!(source.get(&format!("/_tasks/{}", text(&task["task"]))).await["completed"], false);
            promote(follower, false).await;
            let retry = async |line, key, body| try_once(follower, line, Some(key), body).await.0;
            assert_eq!([retry(count_up, "old", COUNT_UP).await, retry(count_up, "recent", COUNT_UP).await], [200, 409]);
            sleep(9 * MINUTE).await;
            assert_eq!([retry(by_query, "long", mark).await, retry(count_up, "recent", COUNT_UP).await], [409, 200]);
        })
        .await;
    });
}

#[test]
fn a_write_by_a_query_that_a_fence_meets_is_applied_once() {
    for_seeds(3, shape, async |source| {
        source.load("shop", 12).await;
        source.must("POST /shop/_update_by_query", json!({"script": "ctx._source.n = 0"})).await;
        with_follower(source, async |follower| {
            let is_over = &Cell::new(false);
            let count_up = async |id: usize| {
                let body = json!({"script": "ctx._source.n += 1", "query": {"ids": {"values": [id]}}}).to_string();
                let (mut count, mut clusters) = (0, [source, follower]);
                while !is_over.get() {
                    let key = format!("{id}-{count}");
                    while try_once(clusters[0], "POST /shop/_update_by_query?timeout=2s", Some(&key), &body).await.0
                        >= 429
                    {
                        clusters.reverse();
                        sleep(SECOND / 10).await;
                    }
                    count += 1;
                }
                count
            };
            let operate = async {
                promote(follower, false).await;
                is_over.set(true);
            };
            for (id, count) in join(join_all((0..12).map(count_up)), operate).await.0.into_iter().enumerate() {
                assert_eq!(follower.get(&format!("/shop/_source/{id}")).await["n"], count);
            }
        })
        .await;
    });
}

/// An epoch has room for only a few of these scripts. The others wait in line for their second tries, and some give up.
#[test]
fn a_write_whose_first_try_had_no_room_is_applied_once_by_a_successor() {
    const CLIENTS: usize = 24;
    const BULKS: usize = 9;
    for_seeds(1, shape, async |source| {
        source.must("PUT /shop/_doc/1", json!({"n": 0})).await;
        source.must("PUT /shop/_doc/2", json!({"n": 0})).await;
        with_follower(source, async |follower| {
            let body = json!({"script": "String s = 'x'; for (int i = 0; i < 24; i++) s += s; ctx._source.n += 1"});
            let send = async |rig: &Rig, client: usize, timeout: &str| {
                let request = format!("POST /shop/_update/1?timeout={timeout}");
                try_once(rig, &request, Some(&format!("client {client}")), &body.to_string()).await
            };
            // Only one item of these comes to nothing.
            let bulk = format!("{{\"index\":{{}}}}\n{{}}\n{{\"update\":{{\"_id\":\"2\"}}}}\n{body}\n");
            let send_bulks = async |rig: &Rig, timeout: &str| {
                let request = format!("POST /shop/_bulk?timeout={timeout}");
                let send = async |number| try_once(rig, &request, Some(&format!("bulk {number}")), &bulk).await;
                join_all((0..BULKS).map(send)).await;
            };
            send_bulks(source, "100ms").await;
            let impatiently = async |client| send(source, client, &format!("{}ms", 40 + 4 * client)).await;
            let first = join_all((0..CLIENTS).map(impatiently)).await;
            let has_left_the_line = |(_, answer): &(u16, Json)| answer.to_string().contains("still busy with earlier");
            assert!(first.iter().any(has_left_the_line), "{first:?}");
            promote(follower, false).await;
            for (client, (first, _)) in first.into_iter().enumerate() {
                let retried = send(follower, client, "1m").await.0;
                assert!(matches!((first, retried), (200, 409) | (429, 200) | (500.., 200 | 409)), "{first}, {retried}");
            }
            assert_eq!(follower.get("/shop/_source/1").await["n"], CLIENTS);
            send_bulks(follower, "1m").await;
            assert_eq!(follower.get("/shop/_count").await["count"], 2 + BULKS);
        })
        .await;
    });
}

#[test]
fn no_seq_of_a_lost_write_comes_again_in_any_index_of_any_later_successor() {
    for_seeds(1, shape, async |first| {
        let write = async |rig: &Rig, index: &str| {
            let seq = rig.must(&format!("PUT /{index}/_doc/1"), json!({})).await["_seq_no"].as_u64().unwrap();
            rig.must(&format!("DELETE /{index}"), "").await;
            seq
        };
        let story = async |second: &Rig, third: &Rig| {
            for (source, follower) in [(first, second), (second, third)] {
                source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
                follow(follower, json!({})).await;
                await_sync(source, follower).await;
                remove_vault(source).await;
                let lost = write(source, "new").await;
                promote(follower, true).await;
                assert!(write(follower, "new").await > lost + 1_000_000);
            }
        };
        first
            .with_successor(async |second| second.with_successor(async |third| story(second, third).await).await)
            .await;
    });
}

//! The feed of changes, while nodes fail and the partitions and groups change.

use crate::rig::{Rig, SECOND, for_seeds, text};
use crate::sellers::{Contents, Sellers, reshape};
use epochal_sim::{Condition, Shape};
use futures::future::{join, join5};
use serde_json::{Value as Json, json};
use tokio::time::sleep;

const DOCUMENTS: usize = 40;

pub fn shape() -> Shape {
    Shape::new(["gcdt"; 3]).with_sets(3).with_ordered_partitions().with_ordered_groups()
}

fn number(json: &Json) -> u64 {
    json.as_u64().unwrap()
}

/// All changes after an epoch, until the sellers have stopped and the reader has caught up.
async fn follow(rig: &Rig<'_>, sellers: &Sellers, is_over: impl Fn() -> bool, after: u64, slice: &str) -> Vec<Json> {
    let (mut after, mut complete) = (after.to_string(), after);
    let mut changes = Vec::new();
    loop {
        let is_last = is_over() && sellers.must_stop.get();
        let page =
            rig.get(&format!("/shop/_changes?after={after}&slice={slice}&wait=1s&size={}", 1 + rig.below(30))).await;
        for change in page["changes"].as_array().unwrap() {
            assert!(number(&change["_epoch"]) > complete, "epoch {complete} was said to be complete before {change}");
            changes.push(change.clone());
        }
        assert!((complete..=number(&page["epoch"])).contains(&number(&page["complete_epoch"])), "{page}");
        (after, complete) = (text(&page["cursor"]), number(&page["complete_epoch"]));
        if is_last && page["has_more"] == false {
            return changes;
        }
        sleep(SECOND * rig.below(100) as u32 / 1000).await;
    }
}

fn apply(copy: &mut Contents, change: &Json) {
    let old = match change["result"] == "deleted" {
        true => copy.remove(&text(&change["_id"])),
        false => copy.insert(text(&change["_id"]), (number(&change["_version"]), change["_source"].clone())),
    };
    assert_eq!(old.is_none(), change["result"] == "created", "{change}");
    assert_eq!(old.map_or(Json::Null, |(_, source)| source), change["_old_source"]);
}

#[test]
fn a_scan_and_then_the_changes_equal_the_index_at_every_epoch() {
    for_seeds(3, shape, async |rig| {
        rig.load("shop", DOCUMENTS).await;
        // Its volumes are short, but none expires under a reader that waits out a fault.
        rig.must("PUT /shop/_settings", json!({"index.changes": "both", "changes_retention": "40s"})).await;
        let (start, mut copy) = rig.contents("shop").await;
        let (sellers, have_stopped) = (Sellers::default(), std::cell::Cell::new(false));
        let edit = async {
            sellers.edit(rig, "shop", 2 * DOCUMENTS).await;
            have_stopped.set(true);
        };
        let sample = async {
            let mut samples = Vec::new();
            for _ in 0..30 {
                sleep(2 * SECOND).await;
                samples.push(rig.contents("shop").await);
            }
            sellers.must_stop.set(true);
            samples
        };
        let [whole, half] = ["0/1", "1/2"].map(|slice| follow(rig, &sellers, || have_stopped.get(), start, slice));
        let ((), (), samples, whole, half) =
            rig.under_faults(join5(edit, reshape(rig, &sellers), sample, whole, half)).await;

        let places = whole.iter().map(|change| (number(&change["_epoch"]), number(&change["_seq_no"])));
        assert_eq!(Vec::from_iter(places), Vec::from_iter(sellers.acknowledged.borrow().keys().copied()));
        let is_in_half = |change: &&Json| epochal_model::ChangeSlice { id: 1, count: 2 }.has(&text(&change["_id"]));
        assert_eq!(half, Vec::from_iter(whole.iter().filter(is_in_half).cloned()));
        let mut changes = whole.iter().peekable();
        for (epoch, contents) in samples {
            std::iter::from_fn(|| changes.next_if(|it| number(&it["_epoch"]) <= epoch))
                .for_each(|it| apply(&mut copy, it));
            assert_eq!(copy, contents, "at epoch {epoch}");
        }
    });
}

#[test]
fn a_reader_that_falls_behind_is_told_so_but_not_one_of_an_idle_index() {
    for_seeds(2, shape, async |rig| {
        rig.must("PUT /shop", json!({"settings": {"changes": "after", "changes_retention": "10s"}})).await;
        let first = rig.must("PUT /shop/_doc/1", json!({})).await;
        let page = rig.get("/shop/_changes?after=0").await;
        assert_eq!(page["changes"][0]["_epoch"], first["_epoch"]);
        sleep(60 * SECOND).await;
        rig.must("PUT /shop/_doc/2", json!({})).await;
        let next = rig.get(&format!("/shop/_changes?after={}", text(&page["cursor"]))).await;
        assert_eq!(next["changes"][0]["_id"], "2");
        let (status, refusal) = rig.insist("GET /shop/_changes?after=0", "").await;
        assert_eq!((status, &refusal["error"]["type"]), (410, &json!("changes_expired_exception")));
        assert_eq!(rig.get("/shop/_changes").await["changes"], next["changes"]);

        // A pause in the recording must not pass for a time without changes.
        for images in ["none", "after"] {
            rig.must("PUT /shop/_doc/3", json!({})).await;
            rig.must("PUT /shop/_settings", json!({"changes": images})).await;
        }
        assert_eq!(rig.insist(&format!("GET /shop/_changes?after={}", text(&next["cursor"])), "").await.0, 410);
    });
}

#[test]
fn changes_give_way_before_they_fill_a_disk() {
    for_seeds(1, shape, async |rig| {
        let definition =
            json!({"settings": {"changes": "after", "changes_retention": "1d"}, "mappings": {"dynamic": false}});
        rig.must("PUT /shop", definition).await;
        let noise = String::from_iter((0..50_000).map(|_| char::from(b'a' + rig.below(26) as u8)));
        for _ in 0..20 {
            rig.must("PUT /shop/_doc/1", json!({"noise": noise})).await;
        }
        sleep(60 * SECOND).await;
        assert_eq!(rig.get("/shop/_changes?after=0&size=1").await["changes"][0]["_version"], 1);
        let tight = rig.cluster.impose(&[0], &[Condition::DiskRoom(500_000)]);
        rig.until("the changes are gone", async || rig.insist("GET /shop/_changes?after=0", "").await.0 == 410).await;
        rig.cluster.lift(tight);
    });
}

#[test]
fn the_log_for_an_absent_peer_gives_way_before_changes_do() {
    // Logs are kept for as long as real ones.
    let shape = || Shape::new(["gc dt"; 3]).with_sets(1).with_memory(768 << 20);
    // The room runs short at each moment between two looks at the disk.
    for phase in 0..5 {
        for_seeds(1, shape, async |rig| {
            let settings = json!({"changes": "after", "changes_retention": "1d"});
            rig.must("PUT /shop", json!({"settings": settings, "mappings": {"dynamic": false}})).await;
            rig.must("PUT /sessions", json!({"mappings": {"dynamic": false}})).await;
            for _ in 0..24 {
                let noise = String::from_iter((0..500_000).map(|_| char::from(b'a' + rig.below(26) as u8)));
                rig.must("PUT /shop/_doc/1", json!({"noise": noise})).await;
            }
            let away = rig.cluster.impose(&[5], &[Condition::Frozen]);
            for _ in 0..180 {
                rig.must("PUT /sessions/_doc/1", json!({"pad": "x".repeat(512 << 10)})).await;
                sleep(SECOND).await;
            }
            sleep(30 * SECOND + phase * SECOND / 2).await;
            let tight = rig.cluster.impose(&[1, 3], &[Condition::DiskRoom(12 << 20)]);
            sleep(30 * SECOND).await;
            assert_eq!(rig.insist("GET /shop/_changes?after=0&size=1", "").await.0, 200, "in phase {phase}");
            rig.cluster.lift(tight);
            rig.cluster.lift(away);
        });
    }
}

#[test]
fn an_epoch_at_which_the_name_meant_another_index_is_refused() {
    for_seeds(1, shape, async |rig| {
        let definition = json!({"settings": {"changes": "after"}, "aliases": {"shop": {}}});
        let status =
            async |name: &str, after: u64| rig.insist(&format!("GET /{name}/_changes?after={after}"), "").await.0;
        rig.must("PUT /shop-1", &definition).await;
        rig.must("PUT /shop-2", json!({"settings": {"changes": "after"}})).await;
        let before = number(&rig.must("PUT /shop/_doc/1", json!({})).await["_epoch"]);
        assert_eq!(status("shop", before).await, 200);
        let switch = json!({"source": {"index": "shop"}, "dest": {"index": "shop-2"}});
        let switched = number(&rig.must("POST /_reindex/_switch", switch).await["_epoch"]);
        rig.must("DELETE /shop-1", "").await;
        rig.must("PUT /shop-1", json!({"settings": {"changes": "after"}})).await;
        // The second time, the catalog has forgotten what the names stood for.
        for _ in 0..2 {
            assert_eq!([status("shop", before).await, status("shop-1", before).await], [410; 2]);
            assert_eq!([status("shop", switched).await, status("shop", 0).await], [200; 2]);
            sleep(60 * SECOND).await;
        }
    });
}

#[test]
fn a_read_that_is_held_up_while_its_changes_expire_leaves_none_out() {
    let shape = || Shape::new(["gcdt", "gcdt", "gcdt"]).with_sets(2);
    for_seeds(1, shape, async |rig| {
        const CHANGES: usize = 600;
        let settings = json!({"changes": "after", "changes_retention": "10s"});
        let line = |id| format!("{}\n{}\n", json!({"index": {"_id": id}}), json!({"text": "oak ".repeat(150)}));
        let mut refused = 0;
        for round in 0..12 {
            rig.must(&format!("PUT /shop-{round}"), json!({"settings": settings, "mappings": {"dynamic": false}}))
                .await;
            rig.must(&format!("POST /shop-{round}/_bulk"), String::from_iter((0..CHANGES).map(line))).await;
            rig.must(&format!("POST /shop-{round}/_search/point_in_time?keep_alive=2m"), "").await;
            let read = format!("GET /shop-{round}/_changes?after=0&size=100000&timeout=150s");
            let freeze = async {
                sleep(SECOND * round / 1000).await;
                rig.cluster.hold(&[0], &[Condition::Frozen], 65 * SECOND).await;
            };
            let (status, page) = join(rig.send(0, &read, None, ""), freeze).await.0.unwrap();
            match status {
                200 => assert_eq!(page["changes"].as_array().unwrap().len(), CHANGES),
                _ => refused += usize::from(status == 410),
            }
            rig.cluster.await_serving().await;
        }
        assert!(refused > 0, "no read was held up");
    });
}

#[test]
fn an_alias_that_is_put_again_keeps_its_feed_unless_it_was_gone_in_between() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop-1", json!({"settings": {"changes": "after"}, "aliases": {"kept": {}, "gone": {}}})).await;
        let epoch = number(&rig.must("PUT /shop-1/_doc/1", json!({})).await["_epoch"]);
        rig.must("DELETE /shop-1/_alias/gone", "").await;
        for (alias, status) in [("kept", 200), ("gone", 410)].repeat(2) {
            rig.must(&format!("PUT /shop-1/_alias/{alias}"), "").await;
            for _ in 0..60 {
                join(rig.must("PUT /shop-1/_doc/1", "{}"), sleep(SECOND)).await;
            }
            assert_eq!(rig.insist(&format!("GET /{alias}/_changes?after={epoch}"), "").await.0, status);
        }
    });
}

#[test]
fn a_reader_is_not_told_that_an_index_records_no_changes_while_that_is_being_deleted() {
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /shop", json!({"settings": {"changes": "after"}})).await;
        // The deletion is sealed long before it is visible.
        let slow = rig.cluster.impose(&[0, 1, 2], &[Condition::SlowDisk(SECOND / 20)]);
        let read = async |gateway| loop {
            match rig.send(gateway, "GET /shop/_changes?after=now", None, "").await.unwrap() {
                (200, _) => sleep(SECOND / 200).await,
                (status, answer) => break assert_eq!(status, 404, "{answer}"),
            }
        };
        join(futures::future::join_all([0, 1, 2].map(read)), rig.must("DELETE /shop", "")).await;
        rig.cluster.lift(slow);
    });
}

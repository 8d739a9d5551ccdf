//! A second cluster follows the first one's continuous backup, and takes its place.
//!
//! The source is its follower's twin: each answer is held to what the source acknowledged by that epoch, or to the source's own.

use super::history::changes;
use super::*;
use crate::rig::for_seeds_within;
use futures::future::{join_all, join4};
use std::cell::RefCell;
use std::collections::BTreeMap;

pub const REPLICATION: &str = "/_plugins/_replication/_all";
/// All that a search can tell of its hits. They all tie.
const WHOLE_HITS: &str = r#"{"size": 1000, "version": true, "seq_no_primary_term": true}"#;
pub const COUNT_UP: &str = r#"{"script": {"source": "ctx._source.n += 1"}, "upsert": {"n": 1}}"#;

pub async fn follow(follower: &Rig<'_>, body: Json) {
    add_plain_vault(follower).await;
    let start =
        Json::from_iter(body.as_object().unwrap().clone().into_iter().chain([("leader_alias".into(), "vault".into())]));
    follower.must(&format!("PUT {REPLICATION}/_start"), start).await;
}

pub async fn status(rig: &Rig<'_>) -> Json {
    rig.get(&format!("{REPLICATION}/_status")).await
}

pub async fn present_epoch(rig: &Rig<'_>) -> u64 {
    rig.get("/_count?min_epoch=0").await["epoch"].as_u64().unwrap()
}

pub async fn await_sync(source: &Rig<'_>, follower: &Rig<'_>) {
    follower.get(&format!("/_count?min_epoch={}", present_epoch(source).await)).await;
}

pub async fn promote(follower: &Rig<'_>, is_forced: bool) -> (u64, bool) {
    let done = follower.must(&format!("POST {REPLICATION}/_stop"), json!({"force": is_forced})).await;
    assert_eq!(status(follower).await["promoted"], json!({"epoch": done["epoch"], "lossless": done["lossless"]}));
    (done["epoch"].as_u64().unwrap(), done["lossless"] == true)
}

/// The simulation ends with writes to the first cluster.
pub async fn lift_fence(source: &Rig<'_>) {
    remove_vault(source).await;
    source.must(&format!("POST {REPLICATION}/_stop"), json!({"force": true})).await;
}

/// One attempt, at a gateway that is up.
pub async fn try_once(rig: &Rig<'_>, line: &str, key: Option<&str>, body: &str) -> (u16, Json) {
    loop {
        match rig.send(rig.any_gateway(), line, key, body).await {
            Some(answer) => return answer,
            None => sleep(SECOND / 10).await,
        }
    }
}

async fn refusal(rig: &Rig<'_>, line: &str, body: &str) -> String {
    let (status, answer) = try_once(rig, line, None, body).await;
    format!("{status} {}", answer["error"]["reason"])
}

fn contents_of(answer: &Json) -> (u64, Contents) {
    let entry = |hit: &Json| (text(&hit["_id"]), (hit["_version"].as_u64().unwrap(), hit["_source"].clone()));
    (
        answer["epoch"].as_u64().unwrap(),
        answer["hits"]["hits"].as_array().unwrap_or_else(|| panic!("{answer}")).iter().map(entry).collect(),
    )
}

/// All that clients can see of a cluster whose writes are at rest, but for the epoch of the answers.
pub async fn everything(rig: &Rig<'_>) -> Json {
    let mut indexes = rig.get("/*?min_epoch=0&expand_wildcards=all").await;
    for (name, index) in indexes.as_object_mut().unwrap() {
        index["settings"]["index"]
            .as_object_mut()
            .unwrap()
            .retain(|key, _| !["uuid", "creation_date"].contains(&&**key));
        let ask = async |what: &str, body: &str| {
            let (status, mut answer) = rig.insist(&format!("POST /{name}/{what}?min_epoch=0"), body).await;
            answer.as_object_mut().unwrap().retain(|key, _| !["epoch", "stale", "took"].contains(&&**key));
            json!([status, answer])
        };
        let hits = ask("_search", WHOLE_HITS).await;
        let ids = hits[1]["hits"]["hits"].as_array().into_iter().flatten().map(|hit| &hit["_id"]).chain([&Json::Null]);
        let ids = json!({"ids": Vec::from_iter(ids.map(|id| id.as_str().unwrap_or("none")))}).to_string();
        let nearest = json!({"query": {"knn": {"picture": {"vector": [1, 2, 3], "k": 3}}}}).to_string();
        let scripted =
            json!({"query": {"script_score": {"query": {"match_all": {}}, "script": {"id": "price"}}}}).to_string();
        index["answers"] = json!([
            ask("_mget", &ids).await,
            ask("_search", r#"{"query": {"query_string": {"query": "size:7 OR title:oak OR late:1"}}}"#).await,
            ask("_search", &nearest).await,
            ask("_search", &scripted).await,
            hits,
        ]);
    }
    json!([
        indexes,
        rig.get("/_index_template?min_epoch=0").await,
        rig.insist("GET /_scripts/price?min_epoch=0", "").await.1
    ])
}

pub async fn assert_alike(source: &Rig<'_>, follower: &Rig<'_>, after: &str) {
    await_sync(source, follower).await;
    let (wanted, found) = join(everything(source), everything(follower)).await;
    assert!(wanted == found, "after {after}, the source has\n{wanted}\nand the follower\n{found}");
}

/// Reads two indexes at once, as a client that keeps its session does, until the sellers stop.
async fn sample(follower: &Rig<'_>, sellers: &Sellers) -> Vec<[(u64, Contents); 2]> {
    let searches = ["shop", "old"].map(|index| format!("{}\n{WHOLE_HITS}\n", json!({"index": index}))).concat();
    let (mut samples, mut seen) = (Vec::new(), 0);
    while !sellers.must_stop.get() {
        let answers = follower.must(&format!("POST /_msearch?min_epoch={seen}"), &searches).await["responses"].take();
        if !answers.as_array().unwrap().iter().any(|answer| answer["status"] == 429 || answer["status"] == 503) {
            let both = [0, 1].map(|place| contents_of(&answers[place]));
            assert!(
                seen <= both[0].0 && both[0].0 == both[1].0 && answers[0]["stale"] == true,
                "after {seen}: {answers}"
            );
            seen = both[0].0;
            samples.push(both);
        }
        sleep(SECOND * follower.below(300) as u32 / 1000).await;
    }
    samples
}

#[test]
fn each_answer_of_a_follower_is_one_epoch_of_its_source_whatever_fails() {
    for_seeds(2, shape, async |source| {
        source.load("shop", DOCUMENTS).await;
        source.load("old", DOCUMENTS).await;
        add_vault(source).await;
        source
            .with_successor(async |follower| {
                let (shop, old) = (Sellers::default(), Sellers::default());
                follower.under_faults(follow(follower, json!({}))).await;
                let operate = async {
                    for (failures_in_1000, round) in [0, 20, 1000, 5].into_iter().zip(0..) {
                        source.bucket.fail(failures_in_1000);
                        sleep(SECOND * (5 + source.below(15) as u32)).await;
                        if round == 1 {
                            let dest =
                                json!({"index": "shop-2", "mappings": {"properties": {"n": {"type": "double"}}}});
                            let body = json!({"source": {"index": "shop"}, "dest": dest, "delete_source": true});
                            source
                                .wait_for(&source.must("POST /_reindex/_switch?wait_for_completion=false", body).await)
                                .await;
                        }
                    }
                    source.bucket.fail(0);
                    await_sync(source, follower).await;
                    [&shop, &old].into_iter().for_each(|sellers| sellers.must_stop.set(true));
                };
                let edit = join3(
                    shop.edit(source, "shop", DOCUMENTS / 2),
                    old.edit(source, "old", DOCUMENTS),
                    reshape(source, &shop),
                );
                let work = join4(sample(follower, &shop), edit, reshape(follower, &shop), operate);
                let samples = source.under_faults(follower.under_faults(work)).await.0;
                assert!(std::collections::BTreeSet::from_iter(samples.iter().map(|it| it[0].0)).len() > 3);
                for [of_shop, of_old] in &samples {
                    shop.assert_made(DOCUMENTS, of_shop);
                    old.assert_made(DOCUMENTS, of_old);
                }
                assert_alike(source, follower, "the faults").await;
                assert!(follower.under_faults(promote(follower, false)).await.1);
                assert_eq!(everything(source).await, everything(follower).await);
            })
            .await;
        lift_fence(source).await;
    });
}

/// Requests for a source, of which some are refused, as it may lack what they need.
fn more_changes() -> Vec<(&'static str, Json)> {
    let picture = json!({"type": "knn_vector", "dimension": 3, "space_type": "l2"});
    let parts = json!({"type": "nested", "properties": {"n": {"type": "long"}}});
    let mapping =
        json!({"dynamic": false, "properties": {"picture": picture, "parts": parts, "title": {"type": "text"}}});
    let switch = |to: &str| json!({"source": {"index": "old"}, "dest": {"index": to}, "delete_source": true});
    let mut all = vec![
        (
            "PUT /rich",
            json!({"settings": {"knn": true}, "mappings": mapping, "aliases": {"oaks": {"filter": {"term": {"title": "oak"}}}}}),
        ),
        ("PUT /rich/_doc/1", json!({"picture": [1, 2, 4], "title": "oak oak table", "late": "no number", "size": 7})),
        (
            "PUT /rich/_doc/2?routing=x",
            json!({"picture": [0.5, 2, 3], "title": "oak", "late": 1, "parts": [{"n": 1}, {"n": 2}]}),
        ),
        ("PUT /rich/_mapping", json!({"properties": {"late": {"type": "long"}}})),
        ("PUT /rich/_settings", json!({"mapping.nested_objects.limit": 1})),
        ("PUT /rich/_doc/3", json!({"picture": [9, 9, 9], "late": 1, "size": 7})),
        ("PUT /rich/_mapping", json!({"dynamic": true})),
        ("PUT /rich/_doc/4", json!({"size": 7, "title": "pine"})),
        ("POST /rich/_update/3", json!({"doc": {"title": "oak chair"}})),
        ("PUT /rich/_block/write", Json::Null),
        ("PUT /rich/_settings", json!({"blocks.write": null})),
        ("POST /rich/_close", Json::Null),
        ("POST /rich/_open", Json::Null),
        ("DELETE /rich/_doc/1", Json::Null),
        ("POST /_reindex/_switch", switch("old-2")),
        ("PUT /rich/_settings", json!({"blocks.read_only": true})),
        ("PUT /rich/_settings", json!({"blocks.read_only": null})),
        ("DELETE /rich/_alias/oaks", Json::Null),
        ("DELETE /old-2", Json::Null),
        ("DELETE /rich", Json::Null),
    ];
    all.extend(changes());
    all
}

async fn change(source: &Rig<'_>, (line, body): &(&str, Json)) {
    source.insist(line, &if body.is_null() { String::new() } else { body.to_string() }).await;
}

/// Any number of the changes may come before its snapshot, or share a segment, or a round.
#[test]
fn a_follower_has_the_very_definitions_and_answers_of_its_source() {
    let changes = more_changes();
    for_seeds_within(3600 * SECOND, 6, shape, async |source| {
        source.load("shop", 5).await;
        source.load("old", 5).await;
        let (early, late) = changes.split_at(source.below(14));
        for early in early {
            change(source, early).await;
        }
        add_hourly_vault(source).await;
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                assert_alike(source, follower, "the load").await;
                let shuffled = Vec::from_iter((0..40).map(|_| changes[source.below(changes.len())].clone()));
                let mut rest = &[late, &shuffled].concat()[..];
                while !rest.is_empty() {
                    let (some, is_paused);
                    ((some, rest), is_paused) =
                        (rest.split_at(rest.len().min(1 + source.below(8))), source.below(2) == 0);
                    follower
                        .must(&format!("POST {REPLICATION}/{}", if is_paused { "_pause" } else { "_resume" }), "")
                        .await;
                    let before = present_epoch(follower).await;
                    for next in some {
                        change(source, next).await;
                        sleep(SECOND * source.below(3) as u32 / 2).await;
                    }
                    assert!(!is_paused || present_epoch(follower).await == before);
                    follower.must(&format!("POST {REPLICATION}/_resume"), "").await;
                    assert_alike(source, follower, &format!("{some:?}")).await;
                }
                promote(follower, false).await;
            })
            .await;
        lift_fence(source).await;
    });
}

/// An index for each rule, at the root and in an object, has a document with fields that it ignored, and then gets that rule.
async fn tighten(source: &Rig<'_>, prefix: &str) {
    for rule in ["strict", "strict_allow_templates", "false_allow_templates", "true"] {
        for (place, kind) in [("root", "object"), ("inner", "object"), ("nested", "nested")] {
            let index = format!("{prefix}-{rule}-{place}");
            let mapping = |of_root: &str, of_seller: &str, name: &str| {
                let seller = json!({"type": kind, "dynamic": of_seller, "properties": {"id": {"type": "long"}}});
                json!({"dynamic": of_root, "properties": {"seller": seller, name: {"type": "text"}}})
            };
            source.must(&format!("PUT /{index}"), json!({"mappings": mapping("false", "false", "note")})).await;
            let document = json!({"title": "oak", "size": 7, "seller": {"id": 1, "name": "Ann"}});
            source.must(&format!("PUT /{index}/_doc/1"), document).await;
            let (of_root, of_seller) = if place == "root" { (rule, "false") } else { ("false", rule) };
            source.must(&format!("PUT /{index}/_mapping"), mapping(of_root, of_seller, "title")).await;
            source.must(&format!("PUT /{index}/_doc/2"), json!({"title": "oak"})).await;
            source.insist(&format!("POST /{index}/_update/1"), r#"{"doc": {"note": "old"}}"#).await;
        }
    }
}

#[test]
fn a_follower_takes_documents_from_before_their_index_refused_unknown_fields() {
    for_seeds(2, shape, async |source| {
        tighten(source, "loaded").await;
        add_hourly_vault(source).await;
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                assert_alike(source, follower, "the load").await;
                tighten(source, "replayed").await;
                assert_alike(source, follower, "the replay").await;
                promote(follower, false).await;
                assert_eq!(follower.insist("PUT /loaded-strict-root/_doc/3", r#"{"size": 7}"#).await.0, 400);
            })
            .await;
        lift_fence(source).await;
    });
}

#[test]
fn a_follower_whose_stream_breaks_loads_again_and_answers_meanwhile() {
    for_seeds_within(3600 * SECOND, 2, shape, async |source| {
        source.load("shop", DOCUMENTS).await;
        source.load("old", DOCUMENTS).await;
        add_vault(source).await;
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                let (shop, old) = (Sellers::default(), Sellers::default());
                let operate = async {
                    let mut pinned = Vec::new();
                    for loses_the_end in [true, false] {
                        await_sync(source, follower).await;
                        follower.must(&format!("POST {REPLICATION}/_pause"), "").await;
                        let pit = follower.must("POST /shop/_search/point_in_time?keep_alive=1h&min_epoch=0", "").await;
                        let search = json!({"pit": {"id": pit["pit_id"]}, "version": true, "size": 1000});
                        pinned.push((contents_of(&follower.must("POST /_search", &search).await), search));
                        sleep(10 * SECOND).await;
                        // The source begins a new stream for the one, and knows nothing of the other.
                        let after = format!("{:020}", present_epoch(follower).await);
                        let all = source.bucket.paths(if loses_the_end { "log" } else { "changes" }).await;
                        let mut unread = Vec::from_iter(all.iter().filter(|path| {
                            path.parts().nth(2).is_some_and(|part| (&*after.."9").contains(&part.as_ref()))
                        }));
                        unread.truncate(if loses_the_end { usize::MAX } else { unread.len().div_ceil(2) });
                        // It may have read the first of them ahead.
                        for path in unread.into_iter().skip(usize::from(loses_the_end) * 2) {
                            source.bucket.files().delete(path).await.unwrap();
                        }
                        follower.must(&format!("POST {REPLICATION}/_resume"), "").await;
                        follower
                            .until("it loads again", async || status(follower).await["status"] == "BOOTSTRAPPING")
                            .await;
                        let (answered, _) = try_once(follower, "GET /shop/_count?min_epoch=0", None, "").await;
                        assert_eq!(answered, 200);
                    }
                    await_sync(source, follower).await;
                    sleep(20 * SECOND).await;
                    for (first, search) in pinned {
                        assert_eq!(contents_of(&follower.must("POST /_search", search).await), first);
                    }
                    follower.must("DELETE /_search/point_in_time/_all", "").await;
                    shop.must_stop.set(true);
                };
                let samples = join3(sample(follower, &shop), shop.edit(source, "shop", DOCUMENTS), operate).await.0;
                assert!(std::collections::BTreeSet::from_iter(samples.iter().map(|it| it[0].0)).len() > 3);
                for [of_shop, of_old] in &samples {
                    shop.assert_made(DOCUMENTS, of_shop);
                    old.assert_made(DOCUMENTS, of_old);
                }
                assert_alike(source, follower, "two new loads").await;
                promote(follower, false).await;
            })
            .await;
        lift_fence(source).await;
    });
}

/// Adds to counters, and sends each request to one cluster after another until one gives it a final answer. In the end it sends
/// a third of them again, to the last cluster. Gives how many requests it has made, and the longest that one took.
async fn count_up(clusters: &RefCell<Vec<&Rig<'_>>>, name: &str, is_over: &Cell<bool>) -> (u64, std::time::Duration) {
    let (line, mut longest, mut sent) = (format!("POST /shop/_update/{name}"), Default::default(), Vec::new());
    let send = async |key: &str| {
        for turn in 0.. {
            let cluster = *clusters.borrow().iter().cycle().nth(turn).unwrap();
            match try_once(cluster, &line, Some(key), COUNT_UP).await {
                (200 | 201, _) => return,
                (409, answer) if answer["error"]["type"] == "already_applied_exception" => return,
                (429 | 503 | 504, _) => sleep(SECOND / 10).await,
                other => panic!("{other:?}"),
            }
        }
    };
    while !is_over.get() {
        let (began, key) = (Instant::now(), format!("{name}-{}", sent.len()));
        send(&key).await;
        longest = began.elapsed().max(longest);
        sent.push(key);
    }
    let last = *clusters.borrow().last().unwrap();
    for key in sent.iter().step_by(3) {
        let (status, answer) = try_once(last, &line, Some(key), COUNT_UP).await;
        assert!(status < 300 || answer["error"]["type"] == "already_applied_exception", "{answer}");
    }
    (sent.len() as u64, longest)
}

#[test]
fn a_planned_switch_and_its_return_lose_nothing_and_apply_no_retry_twice() {
    for_seeds(2, shape, async |first| {
        first.load("shop", DOCUMENTS).await;
        let story = async |second: &Rig, third: &Rig| {
            let (is_over, names, clusters) = (Cell::new(false), ["ann", "bob", "eve"], RefCell::new(vec![first]));
            let operate = async {
                for (source, follower) in [(first, second), (second, third)] {
                    // Some keys are older than the backup. Both clusters back up to one repository.
                    sleep(3 * SECOND).await;
                    source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
                    follow(follower, json!({})).await;
                    clusters.borrow_mut().push(follower);
                    await_sync(source, follower).await;
                    assert_eq!(try_once(follower, "POST /shop/_update/ann", Some("ann-0"), COUNT_UP).await.0, 503);
                    let (epoch, is_lossless) = promote(follower, false).await;
                    assert!(refusal(source, "GET /shop/_count", "").await.contains("is fenced"));
                    let pit = source.must("POST /shop/_search/point_in_time?keep_alive=1s&min_epoch=0", "").await;
                    for answer in [
                        source.must("POST /_search", json!({"pit": {"id": pit["pit_id"]}})).await,
                        source.get("/shop/_count?min_epoch=0").await,
                    ] {
                        assert_eq!(answer["stale"], true);
                    }
                    assert!(is_lossless && status(source).await["fenced_epoch"].as_u64().unwrap() <= epoch);
                    // A client keeps its session.
                    let answer = follower.get(&format!("/shop/_count?min_epoch={epoch}")).await;
                    assert!(answer["stale"] == false && answer["epoch"].as_u64() > Some(epoch), "{answer}");
                    remove_vault(source).await;
                }
                sleep(3 * SECOND).await;
                is_over.set(true);
            };
            let counters = join_all(names.map(|name| count_up(&clusters, name, &is_over)));
            for (name, (count, longest)) in names.into_iter().zip(join(counters, operate).await.0) {
                assert_eq!(third.get(&format!("/shop/_source/{name}")).await["n"], count);
                assert!(longest < 10 * SECOND, "a write took {longest:?}");
            }
        };
        first
            .with_successor(async |second| second.with_successor(async |third| story(second, third).await).await)
            .await;
        lift_fence(first).await;
    });
}

#[test]
fn a_forced_promotion_keeps_just_the_epoch_that_it_names_and_fences_the_source_once_that_is_back() {
    for_seeds_within(3600 * SECOND, 3, shape, async |source| {
        source.load("shop", DOCUMENTS).await;
        add_vault(source).await;
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                let sellers = Sellers::default();
                let lose_region = async {
                    await_sync(source, follower).await;
                    sleep(SECOND * source.below(3000) as u32 / 1000).await;
                    source.bucket.cut_off_all(source.cluster.shape.nodes());
                    sleep(3 * SECOND).await;
                    let (answered, _) =
                        try_once(follower, &format!("POST {REPLICATION}/_stop?timeout=10s"), None, "").await;
                    assert!(answered == 500 && status(follower).await["status"] == "PROMOTING");
                    let promoted = follower.under_faults(promote(follower, true)).await;
                    sellers.must_stop.set(true);
                    promoted
                };
                let (epoch, is_lossless) = join(lose_region, sellers.edit(source, "shop", DOCUMENTS)).await.0;
                sellers.assert_made(DOCUMENTS, &(epoch, follower.contents("shop").await.1));
                let (last_epoch, last_seq) = *sellers.acknowledged.borrow().last_key_value().unwrap().0;
                assert!(!is_lossless && last_epoch > epoch);

                // No new version passes for one that was lost, and the store bears the leap.
                let mut expected = follower.contents("shop").await.1;
                for id in (0..DOCUMENTS).step_by(2) {
                    let done = follower.must(&format!("PUT /shop/_doc/{id}"), json!({"state": "later"})).await;
                    assert!(
                        done["_seq_no"].as_u64() > Some(last_seq + 1_000_000)
                            && done["_epoch"].as_u64() > Some(last_epoch)
                    );
                    expected.insert(id.to_string(), (done["_version"].as_u64().unwrap(), json!({"state": "later"})));
                    sleep(SECOND).await;
                }
                assert_eq!(follower.contents("shop").await.1, expected);
                follower.cluster.regroup(0, 2).await.unwrap().unwrap();
                follower.cluster.await_regrouped(0).await;
                follower.cluster.repartition(0, 2).await.unwrap().unwrap();
                follower.cluster.await_repartitioned(0).await;
                assert_eq!(follower.contents("shop").await.1, expected);
            })
            .await;

        // It may be away for so long that it has to begin another stream.
        sleep(SECOND * 700 * source.below(2) as u32).await;
        source.bucket.cut_off_all(0..0);
        source.until("it is fenced", async || status(source).await["status"] == "FENCED").await;
        for line in ["PUT /shop/_doc/1", "PUT /new", "PUT /shop/_alias/live", "POST /shop/_update_by_query"] {
            assert_eq!(try_once(source, line, None, "{}").await.0, 503, "{line}");
        }
        let lift = format!("POST {REPLICATION}/_stop");
        assert_eq!(source.insist(&lift, r#"{"force": true}"#).await.0, 400);
        remove_vault(source).await;
        assert_eq!(source.insist(&lift, "").await.0, 400);
        source.must(&lift, json!({"force": true})).await;
        source.must("PUT /shop/_doc/1", json!({})).await;
    });
}

#[test]
fn only_an_empty_cluster_whose_epochs_are_ahead_can_follow() {
    with_backup(async |source| {
        let start = format!("PUT {REPLICATION}/_start");
        let from_vault = r#"{"leader_alias": "vault"}"#;
        assert!(refusal(source, &start, from_vault).await.contains("without indexes"));
        source
            .with_neighbour(async |rig| {
                add_plain_vault(rig).await;
                assert!(refusal(rig, &start, from_vault).await.contains("--after-epoch 1000000000000"));
                assert!(refusal(rig, "PUT /_plugins/_replication/shop/_start", from_vault).await.starts_with("400"));
                assert!(refusal(rig, &format!("POST {REPLICATION}/_stop"), "").await.contains("not a follower"));
            })
            .await;
    });
}

#[test]
fn a_follower_refuses_writes_and_reads_that_do_not_allow_for_it_and_pins_its_sources_epochs() {
    with_backup(async |source| {
        source
            .with_successor(async |follower| {
                follow(follower, json!({})).await;
                await_sync(source, follower).await;
                let pit = follower.must("POST /shop/_search/point_in_time?keep_alive=10m&min_epoch=0", "").await;
                let scroll = follower.get("/shop/_search?scroll=10m&size=2&min_epoch=0").await;
                let refused = BTreeMap::from([
                    ("GET /shop/_search", ""),
                    ("GET /shop/_doc/1?min_epoch=999999&timeout=1s", ""),
                    ("PUT /shop/_doc/1", "{}"),
                    ("POST /_bulk", "{\"index\": {\"_index\": \"new\"}}\n{}\n"),
                    ("DELETE /shop", ""),
                    ("PUT /shop/_mapping", r#"{"properties": {"new": {"type": "long"}}}"#),
                    ("PUT /_index_template/all", r#"{"index_patterns": ["*"]}"#),
                    ("POST /shop/_delete_by_query", r#"{"query": {"match_all": {}}}"#),
                    ("POST /_snapshot/vault/_restore", ""),
                ]);
                for (line, body) in refused {
                    assert_eq!(try_once(follower, line, None, body).await.0, 503, "{line}");
                }
                let continuous = vault(json!({"continuous": true, "base_path": "other"})).to_string();
                assert!(refusal(follower, "PUT /_snapshot/other", &continuous).await.starts_with("400"));

                follower.must("PUT /_snapshot/vault/own?wait_for_completion=true", "").await;
                let before = source.contents("shop").await.1;
                source.must("POST /shop/_delete_by_query", json!({"query": {"match_all": {}}})).await;
                follower.must(&format!("POST {REPLICATION}/_resume"), json!({"allow_stale_reads": true})).await;
                sleep(30 * SECOND).await;
                assert_eq!(follower.contents("shop").await.1, Contents::new());
                let pinned =
                    follower.must("POST /_search", json!({"pit": {"id": pit["pit_id"]}, "version": true})).await;
                assert_eq!((json!(contents_of(&pinned).0), contents_of(&pinned).1), (pit["epoch"].clone(), before));
                let rest = follower.must("POST /_search/scroll", json!({"scroll_id": scroll["_scroll_id"]})).await;
                assert_eq!((&rest["epoch"], &rest["stale"]), (&scroll["epoch"], &json!(true)));
                assert!(
                    pit["epoch"].as_u64() < Some(present_epoch(source).await) && rest["hits"]["hits"][0].is_object()
                );
                follower.must("DELETE /_search/point_in_time/_all", "").await;
                promote(follower, false).await;
            })
            .await;
        lift_fence(source).await;
    });
}

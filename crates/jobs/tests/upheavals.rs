//! Every kind of task, while the names, scripts, mappings and blocks that it uses change under it.
//!
//! The task begins on a node that is only a gateway. That is frozen, cut off or killed just after some one of its calls, and
//! an [`Upheaval`] comes meanwhile. The task must end. It may fail only if an upheaval has given it a reason, and whatever
//! it has done must be done once, to the index that was meant, and be counted.

mod world;

use crate::bucket::Bucket;
use crate::rig::{Rig, SECOND, for_seeds};
use crate::sellers::Contents;
use epochal_sim::{Condition, Shape};
use futures::future::join;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use tokio::sync::Mutex;
use tokio::time::sleep;
use world::{DESTINATION, DOCUMENTS, Generation, SOURCE, Upheaval, World};

const RUNNER: usize = 1;
const MATCHES: u64 = DOCUMENTS * 2 / 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Delete,
    Update,
    Reindex,
    Switch,
    Snapshot,
    Restore,
    DeleteSnapshot,
    Backup,
}

macro_rules! stories {
    ($($name:ident: $kind:ident,)*) => {$(
        #[test]
        fn $name() {
            let shape = || Shape::new(["gcdt g", "gcdt", "gcdt"]).with_sets(2);
            for_seeds(6, shape, async |rig| play(rig, Kind::$kind).await);
        }
    )*};
}

stories! {
    a_delete_by_a_query_deletes_only_its_own_matches: Delete,
    an_update_by_a_query_runs_one_script_once_on_its_own_matches: Update,
    a_reindex_copies_one_index_to_one_index: Reindex,
    a_switch_undoes_nothing_that_was_acknowledged: Switch,
    a_snapshot_holds_one_whole_index: Snapshot,
    a_restore_fills_only_its_own_index: Restore,
    deleting_a_snapshot_leaves_the_others_whole: DeleteSnapshot,
    a_continuous_backup_comes_to_cover_the_present: Backup,
}

async fn play(rig: &Rig<'_>, kind: Kind) {
    rig.shunned.set(Some(RUNNER));
    let world = &World::new(rig, kind).await;
    let (line, body) = prepare(world).await;
    let (waits, rate) = (rig.below(4) == 0, ["-1", "-1", "8", "1.5"][rig.below(4)]);
    rig.bucket.slow_down(SECOND * [0, 10, 200][rig.below(3)] / 1000);
    let line = if kind == Kind::Backup {
        line
    } else {
        format!("{line}wait_for_completion={waits}&requests_per_second={rate}")
    };
    rig.until("the runner serves", async || matches!(rig.send(RUNNER, "GET /_tasks", None, "").await, Some((200, _))))
        .await;

    // An index is made and loaded in two requests, and a retry must not begin in between.
    let upheaval_under_way = Mutex::new(());
    let client = async {
        let mut node = RUNNER;
        let answer = loop {
            match rig.send(node, &line, Some("task"), &body).await {
                Some((status, answer)) if status < 429 || answer.to_string().contains("stopped part") => break answer,
                unanswered => println!("the client has got {unanswered:?}"),
            }
            sleep(SECOND).await;
            drop(upheaval_under_way.lock().await);
            node = rig.any_gateway();
        };
        world.note_answer(&answer);
        answer
    };
    let disturb = async {
        for round in 0..=rig.below(3) {
            // A retry may be running on a node that is not paused.
            if round > 0 {
                rig.until("the request is answered", async || world.is_answered()).await;
            }
            pause_for(world, async {
                let _alone = upheaval_under_way.lock().await;
                for _ in 0..=rig.below(2) {
                    world.suffer(Upheaval::draw(rig)).await;
                }
            })
            .await;
        }
    };
    let (answer, ()) = join(client, disturb).await;

    let others = "/_tasks?actions=indices:*,*/create,*/restore,*/delete";
    rig.until("every task has ended", async || rig.get(others).await == json!({"nodes": {}})).await;
    let mut end = if answer["task"].is_string() { rig.end_of(&answer).await } else { answer };
    let end = if end["response"].is_object() { end["response"].take() } else { end };
    println!("it has ended with {end}");
    let has_succeeded = [&end["error"], &end["canceled"], &end["failures"][0]].iter().all(|it| it.is_null());
    assert!(has_succeeded || world.has_excuse(), "nothing has given it a reason to fail");
    world.check_definitions_and_lift_blocks().await;
    check_documents(world, &end, has_succeeded).await;
    check_repository(world, has_succeeded).await;

    rig.insist("DELETE /_snapshot/vault", "").await;
    rig.until("no task runs", async || rig.get("/_tasks").await == json!({"nodes": {}})).await;
    rig.until("no pin is open", async || rig.get("/_search/point_in_time/_all").await["pits"] == json!([])).await;
}

/// Gives the request, whose line is to be followed by more parameters.
async fn prepare(world: &World<'_>) -> (String, String) {
    let World { rig, kind, .. } = *world;
    let vault =
        |continuous: bool| json!({"type": "s3", "settings": {"bucket": Bucket::NAME, "continuous": continuous}});
    if matches!(kind, Kind::Snapshot | Kind::Restore | Kind::DeleteSnapshot) {
        rig.must("PUT /_snapshot/vault", vault(false)).await;
        for name in ["first", "second"] {
            rig.must(&format!("PUT /_snapshot/vault/{name}?wait_for_completion=true"), json!({"indices": SOURCE}))
                .await;
        }
    }
    let query = json!({"term": {"state": "old"}});
    let by_query = |verb| format!("POST /{SOURCE}/_{verb}_by_query?scroll_size=3&conflicts=proceed&");
    let (line, body) = match kind {
        Kind::Delete => (by_query("delete"), json!({"query": query})),
        Kind::Update => (by_query("update"), json!({"query": query, "script": {"id": "stamp"}})),
        Kind::Reindex => {
            let source = json!({"index": SOURCE, "size": 3, "query": query});
            (
                "POST /_reindex?".into(),
                json!({"source": source, "dest": {"index": DESTINATION}, "script": {"id": "stamp"}}),
            )
        }
        Kind::Switch => {
            let (source, dest) = (json!({"index": SOURCE}), json!({"index": DESTINATION}));
            (
                "POST /_reindex/_switch?".into(),
                json!({"source": source, "dest": dest, "delete_source": rig.below(2) == 0}),
            )
        }
        Kind::Snapshot => ("PUT /_snapshot/vault/third?".into(), json!({"indices": SOURCE})),
        Kind::Restore => {
            let body = json!({"rename_pattern": ".+", "rename_replacement": DESTINATION, "include_aliases": false});
            ("POST /_snapshot/vault/second/_restore?".into(), body)
        }
        Kind::DeleteSnapshot => return ("DELETE /_snapshot/vault/first?".into(), String::new()),
        Kind::Backup => ("PUT /_snapshot/vault".into(), vault(true)),
    };
    (line, body.to_string())
}

/// Stops the runner just after one of its next calls, for less than its lease, for more, or for more than a pin's life.
async fn pause_for(world: &World<'_>, meanwhile: impl Future<Output = ()>) {
    let rig = world.rig;
    for _ in 0..=rig.below([12, 30, 70][rig.below(3)]) {
        let sent = rig.cluster.bytes_sent(&[RUNNER]);
        while rig.cluster.bytes_sent(&[RUNNER]) == sent {
            sleep(SECOND / 1000).await;
        }
    }
    let conditions = match rig.below(4) {
        0 => vec![Condition::Down],
        1 => Condition::apart_from(&rig.cluster.shape.except(&[RUNNER])).into(),
        _ => vec![Condition::Frozen],
    };
    let length = [SECOND / 100, SECOND / 100, SECOND, 5 * SECOND, 7 * SECOND, 70 * SECOND][rig.below(6)];
    println!("the runner is {conditions:?} for {length:?}");
    if world.is_answered() {
        join(rig.cluster.hold(&[RUNNER], &conditions, length), meanwhile).await;
    } else {
        let imposed = rig.cluster.impose(&[RUNNER], &conditions);
        join(sleep(length), meanwhile).await;
        rig.cluster.lift(imposed);
    }
}

/// Compares every index with what clients have put there. The differences must be the task's work.
async fn check_documents(world: &World<'_>, end: &Json, has_succeeded: bool) {
    let kind = world.kind;
    let (name, counter) = match kind {
        Kind::Delete => (SOURCE, "deleted"),
        Kind::Update => (SOURCE, "updated"),
        Kind::Reindex => (DESTINATION, "created"),
        _ => ("", ""),
    };
    let generations = world.generations(end["switched"] == true);
    let (mut touched, mut stamps) = (BTreeSet::new(), BTreeSet::new());
    let (mut seen, mut unseen) = (0, 0);
    for generation in &generations {
        let is_meant = generation.name == name && generation.may_be_meant;
        let Some(found) = world.contents(&generation.alias()).await else {
            assert!(generation.may_be_gone, "{generation:?} has been lost");
            unseen += if is_meant { MATCHES } else { 0 };
            continue;
        };
        let expected = &generation.documents;
        unseen += expected.values().filter(|source| is_meant && source["state"] == "edited").count() as u64;
        for id in BTreeSet::from_iter(found.keys().chain(expected.keys())) {
            let (found, expected) = (found.get(id), expected.get(id));
            if found.map(|(_, source)| source) == expected {
                continue;
            }
            let is_match = expected.is_some_and(|it| it["state"] == "old") && generation.name == SOURCE;
            let is_its_work = match (kind, found) {
                (Kind::Delete, None) => is_match,
                (Kind::Update, Some((2, source))) => is_match && source["generation"] == generation.number,
                (Kind::Reindex, Some((1, source))) => expected.is_none() && source["state"] == "old",
                _ => false,
            };
            assert!(is_meant && is_its_work, "[{id}] of {} is {found:?}, and not {expected:?}", generation.alias());
            stamps.extend(found.map(|(_, it)| ["generation", "script", "runs", "at"].map(|key| it[key].as_u64())));
            touched.insert(generation.number);
            seen += 1;
        }
    }
    assert!(touched.len() <= 1 && stamps.len() <= 1, "it has written {stamps:?} to the generations {touched:?}");
    if let Some(&[generation, script, runs, _]) = stamps.first() {
        assert!(generations[generation.unwrap() as usize].may_be_meant, "it has read a later index");
        assert!(world.may_mean_script(script.unwrap()) && runs == Some(1), "{stamps:?}");
    }
    if let Some(counted) = end[counter].as_u64() {
        assert!((seen..=seen + unseen).contains(&counted), "it has written {seen} documents");
        let handled = counted + end["version_conflicts"].as_u64().unwrap();
        assert!(!has_succeeded || end["total"] == handled && handled >= MATCHES - 1, "it has passed over some matches");
    }
}

async fn check_repository(world: &World<'_>, has_succeeded: bool) {
    let World { rig, kind, .. } = *world;
    let restore = async |path: &str, mut body: Json| {
        (body["rename_pattern"], body["rename_replacement"]) = (".+".into(), "restored".into());
        body["include_aliases"] = false.into();
        rig.must(&format!("POST /_snapshot/{path}/_restore?wait_for_completion=true"), body).await;
        world.lift_blocks("restored").await;
        world.contents("restored").await.unwrap()
    };
    let generations = world.generations(false);
    match kind {
        Kind::Snapshot if has_succeeded => {
            let restored = restore("vault/third", json!({})).await;
            let is_it = |it: &Generation| it.name == SOURCE && it.may_be_meant && it.is_whole_in(&restored);
            assert!(generations.iter().any(is_it), "{restored:?}");
        }
        Kind::Snapshot | Kind::DeleteSnapshot => {
            assert!(generations[0].is_whole_in(&restore("vault/second", json!({})).await));
        }
        Kind::Restore if !world.has_lost_destination() => {
            let is_whole = |restored: Contents| generations[0].is_whole_in(&restored);
            assert_eq!(world.contents(DESTINATION).await.map(is_whole), has_succeeded.then_some(true));
        }
        Kind::Backup => {
            let Some(index) = world.index_of(SOURCE).await else { return };
            world.lift_blocks(&index).await;
            let is_covered = async |epoch| {
                let covered = rig.get("/_snapshot/vault/_continuous").await["covered"].take();
                covered.as_array().unwrap().last().is_some_and(|it| it["to_epoch"].as_u64() >= Some(epoch))
            };
            rig.until("the backup has begun", async || is_covered(0).await).await;
            let (epoch, present) = rig.contents(SOURCE).await;
            rig.until("the present is covered", async || is_covered(epoch).await).await;
            assert_eq!(restore("vault", json!({"indices": index, "epoch": epoch})).await, present);
        }
        _ => {}
    }
}

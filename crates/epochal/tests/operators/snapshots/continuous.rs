use super::*;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

fn covered(client: &Client) -> Value {
    client.get("/_snapshot/vault/_continuous").ok()["covered"][0].clone()
}

pub fn wait_until_covered(client: &Client, epoch: u64) {
    wait_until("the backup covers the epoch", || covered(client)["to_epoch"].as_u64() >= Some(epoch));
}

pub fn restore_at(client: &Client, key: &str, moment: impl Into<Value>, name: &str) -> BTreeMap<String, Value> {
    let mut body = renamed(name);
    body[key] = moment.into();
    client.post(&format!("/_snapshot/vault/_restore?{WAIT}"), body).ok();
    contents(client, name)
}

#[test]
fn a_bad_bulk_is_undone_by_its_epoch_or_by_a_time() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    load(client, 0..3000);
    add_vault(client, json!({"continuous": true}));
    wait_until_covered(client, 1);
    write(client, 2500..3500);
    delete(client, 0..100);
    wait_until_covered(client, write(client, 50..60));
    let (time, then) = (covered(client)["to_time"].take(), contents(client, "shop"));

    bulk(client, [json!({"index": {"_id": "new", "routing": "r"}}), json!({"colour": "red"})]);
    let before = contents(client, "shop");
    let bad = bulk(
        client,
        (100..2000).flat_map(|id| [json!({"update": {"_id": id.to_string()}}), json!({"doc": {"title": ""}})]),
    );
    let after = contents(client, "shop");
    wait_until_covered(client, delete(client, 200..300));
    assert!(restore_at(client, "epoch", bad - 1, "before") == before);
    assert!(restore_at(client, "epoch", bad, "after") == after);
    assert!(restore_at(client, "time", time, "then") == then);
    assert_eq!(client.get("/before/_count?q=colour:red").ok()["count"], 1);
    for moment in [json!({"epoch": 1}), json!({"epoch": 1u64 << 40}), json!({"time": "2001-01-01T00:00:00Z"})] {
        assert!(reason(&client.post("/_snapshot/vault/_restore", moment).expect(400)).contains("covers epochs"));
    }

    // An index that is newer than the snapshot is all in the log.
    wait_until_covered(client, write(client, 0..1));
    let body = json!({"indices": "then", "rename_pattern": "^", "rename_replacement": "again-"});
    client.post(&format!("/_snapshot/vault/_restore?{WAIT}"), body).ok();
    assert!(contents(client, "again-then") == then);
    add_vault(client, json!({}));
    wait_until("the job ends", || client.get("/_tasks?group_by=none").ok()["tasks"] == json!([]));
}

#[test]
fn a_new_cluster_gets_one_epoch_of_a_destroyed_one_with_all_but_its_last_seconds() {
    let folder = TempDir::new().unwrap();
    let cluster = Cluster::start_with(&["--snapshot-folder", folder.path().to_str().unwrap()]);
    let client = &cluster.client(2);
    load(client, 0..2000);
    add_vault(&cluster.client(0), json!({"continuous": true}));
    wait_until_covered(client, 1);

    // Each bulk gives every twentieth document its own number, so the whole index follows from the last one's.
    let bulk_of = |round: u64| {
        let lines = (round % 20..2000)
            .step_by(20)
            .flat_map(|id| [json!({"index": {"_id": id.to_string()}}), json!({"round": round})]);
        String::from_iter(lines.map(|line| format!("{line}\n")))
    };
    let is_destroyed = AtomicBool::new(false);
    let (acknowledged, destroyed) = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut acknowledged = Vec::new();
            while !is_destroyed.load(Relaxed) {
                let round = acknowledged.len() as u64;
                let keyed = client.with_header("idempotency-key", &round.to_string());
                if let Some(reply) =
                    keyed.try_send("POST", "/shop/_bulk", bulk_of(round)).ok().filter(|it| it.status == 200)
                {
                    acknowledged.push((reply.ok()["items"][0]["index"]["_epoch"].as_u64().unwrap(), Instant::now()));
                }
            }
            acknowledged
        });
        // Another gateway takes the backup over.
        cluster.kill(0);
        let until = Instant::now() + Duration::from_secs(15);
        wait_until("it has run for a while", || Instant::now() > until);
        let destroyed = Instant::now();
        (1..3).for_each(|node| cluster.kill(node));
        is_destroyed.store(true, Relaxed);
        (writer.join().unwrap(), destroyed)
    });

    let Single { client, .. } = &Single::with_vault(folder.path(), json!({"readonly": true}));
    let epoch = client.post(&format!("/_snapshot/vault/_restore?{WAIT}"), json!({})).ok()["snapshot"]["epoch"]
        .as_u64()
        .unwrap();
    let documents = contents(client, "shop");
    let rounds = documents.values().filter_map(|it| it[2]["round"].as_u64()).max().unwrap() + 1;
    // The very last bulk may have been applied without an answer.
    assert_eq!(acknowledged.iter().filter(|it| it.0 <= epoch).count(), acknowledged.len().min(rounds as usize));
    let lost = acknowledged.get(rounds as usize).map_or(Duration::ZERO, |it| destroyed.saturating_duration_since(it.1));
    println!("{rounds} bulks were restored, and the last {lost:?} were lost");
    assert!(lost < Duration::from_secs(10) && documents.len() == 2000);
    for id in 0..2000 {
        let last = (0..rounds).rfind(|round| round % 20 == id % 20);
        assert_eq!(documents[&id.to_string()][2]["round"].as_u64(), last, "{id}");
    }
}

#[test]
fn the_retention_drops_old_epochs_and_an_outage_of_the_store_loses_none() {
    let folder = TempDir::new().unwrap();
    let settings = json!({"continuous": true, "retention": "3s", "snapshot_interval": "2s"});
    let Single { client, .. } = &Single::with_vault(folder.path(), settings);
    load(client, 0..500);
    take(client, "own");
    let old = write(client, 0..10);
    wait_until("old epochs are dropped", || {
        write(client, 0..10);
        covered(client)["from_epoch"].as_u64() > Some(old)
    });
    assert_eq!(client.get("/_snapshot/vault/own").ok()["snapshots"][0]["state"], "SUCCESS");

    add_vault(client, json!({"continuous": true}));
    let (mark, moved) = (folder.path().join("vault/repository.json"), folder.path().join("moved"));
    std::fs::rename(&mark, &moved).unwrap();
    let (epoch, expected) = (write(client, 400..600), contents(client, "shop"));
    wait_until("the task says what is wrong", || {
        client.get("/_tasks?detailed").ok().to_string().contains("repository.json")
    });
    write(client, 0..600);
    std::fs::rename(moved, mark).unwrap();
    wait_until_covered(client, epoch);
    assert!(restore_at(client, "epoch", epoch, "copy") == expected);
}

#[test]
fn a_change_keeps_the_mapping_of_its_time_even_in_a_segment_of_many_pages() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({"continuous": true}));
    client.put("/shop", json!({"mappings": {"dynamic": false}})).ok();
    wait_until_covered(client, write(client, 0..1));
    // While the store is away, all of this gathers for one segment.
    let (mark, moved) = (folder.path().join("vault/repository.json"), folder.path().join("moved"));
    std::fs::rename(&mark, &moved).unwrap();
    let large = |id: u64| [json!({"index": {"_id": id.to_string()}}), json!({"notes": format!("{id:1000}")})];
    (0..12).for_each(|round| _ = bulk(client, (1000 * round..1000 * (round + 1)).flat_map(large)));
    client.put("/shop/_doc/early", json!({"price": "free"})).expect(201);
    client.put("/shop/_mapping", json!({"properties": {"price": {"type": "long"}}})).ok();
    let epoch = bulk(client, [json!({"index": {"_id": "late"}}), json!({"price": 5})]);
    std::fs::rename(moved, mark).unwrap();
    wait_until_covered(client, epoch);
    assert!(restore_at(client, "epoch", epoch, "copy") == contents(client, "shop"));
    assert_eq!(client.post("/copy/_count", json!({"query": {"exists": {"field": "price"}}})).ok()["count"], 1);
}

#[test]
fn a_log_is_replayed_across_changes_of_what_a_mapping_rests_on() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    let title = |name: &str| json!({"title": {"type": "text", "analyzer": "standard", "search_analyzer": name}});
    let mut properties = title("old");
    properties["part"] =
        json!({"properties": {"n": {"type": "keyword", "fields": {"n": {"type": "long", "coerce": true}}}}});
    properties["number"] = json!({"type": "long"});
    let mappings = json!({"_source": {"excludes": ["part"]}, "properties": properties});
    let settings = json!({"analysis.analyzer.old.tokenizer": "letter", "mapping.coerce": false});
    client.put("/shop", json!({"settings": settings, "mappings": mappings})).ok();
    client.put("/shop/_doc/part", json!({"part": {"n": "7"}})).ok();
    add_vault(client, json!({"continuous": true}));
    wait_until_covered(client, 1);
    wait_until_covered(client, write(client, 0..3));

    client.put("/shop/_mapping", json!({"_source": {"excludes": []}, "properties": title("simple")})).ok();
    client.put("/shop/_settings", json!({"analysis.analyzer.old.tokenizer": null})).ok();
    client.put("/shop/_settings", json!({"mapping": {"ignore_malformed": true, "coerce": true}})).ok();
    let last = write(client, 3..6);
    wait_until_covered(client, last);
    let last = covered(client)["to_epoch"].take();
    assert_eq!(restore_at(client, "epoch", last, "copy"), contents(client, "shop"));
    let mapping = |name: &str| client.get(&format!("/{name}/_mapping")).ok()[name].take();
    assert_eq!(mapping("copy"), mapping("shop"));
    assert_eq!(client.get("/copy/_count?q=part.n.n:7").ok()["count"], 1);
}

#[test]
fn the_retention_spares_the_backup_of_another_cluster_and_the_snapshots_of_clients() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({"continuous": true}));
    wait_until_covered(client, 1);
    let (epoch, expected) = (write(client, 0..10), contents(client, "shop"));
    wait_until_covered(client, epoch);
    let names = || {
        let all = client.get("/_snapshot/vault/_all").ok()["snapshots"].take();
        Vec::from_iter(all.as_array().unwrap().iter().map(|it| it["snapshot"].as_str().unwrap().to_owned()))
    };
    let Single { client: other, .. } = &Single::with_vault(folder.path(), json!({}));
    take(other, "continuous-by-hand");
    let kept = names();
    add_vault(other, json!({"continuous": true}));
    wait_until("the other cluster has a snapshot", || names().len() == 3);
    let doomed = names().remove(2);
    add_vault(other, json!({"continuous": true, "retention": "1s", "snapshot_interval": "1s"}));
    wait_until("that has expired", || !names().contains(&doomed));
    assert_eq!(names().get(..2), Some(&kept[..]));
    let mut body = renamed("copy");
    body["epoch"] = epoch.into();
    client.post(&format!("/_snapshot/vault/{}/_restore?{WAIT}", kept[0]), body).ok();
    assert_eq!(contents(client, "copy"), expected);
}

#[test]
fn the_lag_grows_while_the_store_is_away_and_is_zero_without_a_backup() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({"continuous": true}));
    let lag = || -> f64 {
        let text = client.get("/metrics/gateway").text;
        text.lines().find_map(|it| it.strip_prefix("epochal_continuous_backup_lag_seconds ")).unwrap().parse().unwrap()
    };
    wait_until_covered(client, 1);
    let (mark, moved) = (folder.path().join("vault/repository.json"), folder.path().join("moved"));
    std::fs::rename(&mark, &moved).unwrap();
    wait_until("it lags", || lag() > 7.0);
    std::fs::rename(moved, mark).unwrap();
    wait_until("it has caught up", || lag() < 7.0);
    add_vault(client, json!({}));
    wait_until("there is no lag", || lag() == 0.0);
}

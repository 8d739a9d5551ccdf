//! Snapshots and continuous backups, in folders and in a real S3-compatible server.

mod clones;
mod closed;
mod continuous;
mod definitions;
mod every_kind;
mod java;
mod s3;

use crate::harness::{Client, Cluster, Ports, Stopping, assert_refused, epochal, files, stdout, wait_until};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use tempfile::TempDir;

const WAIT: &str = "wait_for_completion=true&timeout=120s";

/// One process with every role.
struct Single {
    _process: Stopping,
    client: Client,
    home: (Ports, TempDir),
}

impl Single {
    fn start(flag: &str, path: &Path) -> Single {
        Single::start_in(TempDir::new().unwrap(), flag, path)
    }

    fn start_in(dir: TempDir, flag: &str, path: &Path) -> Single {
        let (ports, mut command) = (Ports::claim(), epochal());
        command.args(["serve", "--threads", "2", "--port", &ports.first.to_string(), "--dir"]).arg(dir.path());
        let process = Stopping(command.arg(flag).arg(path).stderr(Stdio::null()).spawn().unwrap());
        let client = Client::new(&format!("http://127.0.0.1:{}", ports.first));
        wait_until("it serves", || client.try_send("GET", "/_epochal/ready", "").is_ok_and(|it| it.status == 200));
        Single { _process: process, client, home: (ports, dir) }
    }

    /// With the repository `vault` in a folder.
    fn with_vault(folder: &Path, settings: Value) -> Single {
        let single = Single::start("--snapshot-folder", folder);
        add_vault(&single.client, settings);
        single
    }
}

fn add_vault(client: &Client, mut settings: Value) {
    settings["location"] = "vault".into();
    client.put("/_snapshot/vault", json!({"type": "fs", "settings": settings})).ok();
}

/// Gives the epoch.
fn bulk(client: &Client, lines: impl IntoIterator<Item = Value>) -> u64 {
    let answer = client.post_lines("/shop/_bulk?timeout=60s", lines).ok();
    assert_eq!(answer["errors"], false);
    answer["items"][0].as_object().unwrap().values().next().unwrap()["_epoch"].as_u64().unwrap()
}

fn write(client: &Client, ids: impl IntoIterator<Item = u64>) -> u64 {
    let listing =
        |id| json!({"number": id, "title": format!("oak {} \"é\"\n{}", fastrand::u64(..), fastrand::u64(..))});
    bulk(client, ids.into_iter().flat_map(|id| [json!({"index": {"_id": id.to_string()}}), listing(id)]))
}

fn load(client: &Client, ids: Range<u64>) {
    ids.clone().step_by(2000).for_each(|from| _ = write(client, from..ids.end.min(from + 2000)));
}

fn delete(client: &Client, ids: impl IntoIterator<Item = u64>) -> u64 {
    bulk(client, ids.into_iter().map(|id| json!({"delete": {"_id": id.to_string()}})))
}

/// Each document's version, routing and source, as the postings find them.
fn contents(client: &Client, index: &str) -> BTreeMap<String, Value> {
    let mut all = BTreeMap::new();
    let first = json!({"size": 5000, "version": true});
    let mut page = client.post(&format!("/{index}/_search?scroll=1m&timeout=60s"), first).ok();
    while let Some(hits) = page["hits"]["hits"].as_array().filter(|hits| !hits.is_empty()) {
        let entry = |hit: &Value| {
            (hit["_id"].as_str().unwrap().into(), json!([hit["_version"], hit["_routing"], hit["_source"]]))
        };
        all.extend(hits.iter().map(entry));
        page =
            client.post("/_search/scroll?timeout=60s", json!({"scroll": "1m", "scroll_id": page["_scroll_id"]})).ok();
    }
    all
}

fn take(client: &Client, name: &str) -> Value {
    let snapshot = client.put(&format!("/_snapshot/vault/{name}?{WAIT}"), json!({})).ok()["snapshot"].take();
    assert_eq!(snapshot["state"], "SUCCESS");
    snapshot
}

fn renamed(name: &str) -> Value {
    json!({"indices": "shop", "rename_pattern": ".+", "rename_replacement": name, "include_aliases": false})
}

fn restore(client: &Client, snapshot: &str, name: &str) -> BTreeMap<String, Value> {
    client.post(&format!("/_snapshot/vault/{snapshot}/_restore?{WAIT}"), renamed(name)).ok();
    contents(client, name)
}

fn bytes_in(folder: &Path) -> usize {
    files(folder).values().map(Vec::len).sum()
}

fn reason(answer: &Value) -> &str {
    answer["error"]["reason"].as_str().unwrap()
}

fn wait_for(client: &Client, accepted: &Value) -> Value {
    let path = format!("/_tasks/{}", accepted["task"].as_str().unwrap());
    wait_until("the task ends", || {
        client.try_send("GET", &path, "").is_ok_and(|it| it.status == 200 && it.ok()["completed"] == true)
    });
    client.get(&path).ok()
}

#[test]
fn a_snapshot_adds_only_what_has_changed_and_outlives_those_before_it() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    load(client, 0..30_000);
    let (first, before) = (take(client, "first"), contents(client, "shop"));
    let size = bytes_in(folder.path());
    write(client, (0..30_000).step_by(125));
    delete(client, (1..30_000).step_by(500));
    let (second, after) = (take(client, "second"), contents(client, "shop"));
    let added = bytes_in(folder.path()) - size;
    println!("1% of the documents added {added} bytes to {size}");
    assert!(added * 20 <= size, "{added} bytes were added to {size}");
    assert_eq!([&first["documents"], &second["documents"]], [30_000, 29_940]);
    assert!(restore(client, "first", "one") == before);
    client.delete("/one").ok();

    assert!(reason(&client.put("/_snapshot/vault/first", json!({})).expect(400)).contains("already exists"));
    let table = client.get("/_cat/snapshots/vault?format=json&h=id,status").ok();
    assert_eq!(table, json!([{"id": "first", "status": "SUCCESS"}, {"id": "second", "status": "SUCCESS"}]));
    client.delete("/_snapshot/vault/first").ok();
    client.get("/_snapshot/vault/first").expect(404);
    assert!(restore(client, "second", "two") == after);
    client.delete("/two").ok();

    // Most of the old objects are now too empty to keep, and their spans are joined.
    delete(client, (0..30_000).filter(|id| id % 10 != 0 && id % 500 != 1));
    take(client, "third");
    client.delete("/_snapshot/vault/second").ok();
    assert!(bytes_in(folder.path()) < size / 5);
    assert!(restore(client, "third", "three") == contents(client, "shop"));
    client.delete("/_snapshot/vault/*").ok();
    assert_eq!(files(folder.path()).len(), 1);
}

#[test]
fn another_cluster_gets_the_definitions_and_what_each_document_was_mapped_by() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    let mappings = json!({"dynamic": false, "properties": {"title": {"type": "text", "analyzer": "english"}}});
    client.put("/shop", json!({"mappings": mappings, "aliases": {"live": {}}})).ok();
    client.put("/empty", json!({})).ok();
    client.put("/shop/_doc/early?routing=r", json!({"title": "tables", "price": "free"})).expect(201);
    client.put("/shop/_mapping", json!({"dynamic": "strict", "properties": {"price": {"type": "long"}}})).ok();
    client.put("/shop/_doc/late?version=70&version_type=external", json!({"title": "chairs", "price": 5})).expect(201);
    client.put("/_index_template/logs", json!({"index_patterns": ["logs-*"]})).ok();
    client.put("/_scripts/one", json!({"script": {"lang": "painless", "source": "1"}})).ok();
    take(client, "all");
    let taken = client.post("/_snapshot/vault/all/_restore", json!({})).expect(400);
    assert!(reason(&taken).contains("rename_pattern"));

    let Single { client: other, .. } = &Single::with_vault(folder.path(), json!({"readonly": true}));
    let done = other.post(&format!("/_snapshot/vault/all/_restore?{WAIT}"), json!({"include_global_state": true})).ok();
    assert_eq!(done["snapshot"]["indices"], json!(["empty", "shop"]));
    assert_eq!(contents(other, "live"), contents(client, "live"));
    for path in ["/_mapping", "/_alias", "/_index_template", "/_scripts/one"] {
        let [ours, theirs] = [client, other].map(|it| it.get(path).ok());
        // An index that never named its rule for unknown fields may name the usual one.
        assert_eq!(
            ours.to_string().len(),
            theirs.to_string().replace(r#""dynamic":"true""#, "").len(),
            "{ours} {theirs}"
        );
    }
    let count = |query| other.post("/shop/_count", json!({"query": query})).ok()["count"].take();
    assert_eq!([count(json!({"exists": {"field": "price"}})), count(json!({"match": {"title": "table"}}))], [1, 1]);
    other.put("/shop/_doc/new", json!({"unknown": 1})).expect(400);
    assert!(reason(&other.delete("/_snapshot/vault/all").expect(400)).contains("readonly"));
}

#[test]
fn a_restored_index_is_hidden_until_it_is_whole_and_a_cancelled_one_is_deleted() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    load(client, 0..3000);
    take(client, "all");
    // At this rate it stands still once it has loaded some documents.
    let start = |name| {
        let accepted = client.post("/_snapshot/vault/all/_restore?requests_per_second=0.1", renamed(name)).ok();
        let task = format!("/_tasks/{}", accepted["task"].as_str().unwrap());
        wait_until("it has loaded some", || client.get(&task).ok()["task"]["status"]["created"].as_u64() > Some(0));
        (accepted, task)
    };
    let (accepted, task) = start("copy");
    for refused in [
        client.get("/copy/_count"),
        client.get("/copy/_doc/1"),
        client.get("/copy/_changes"),
        client.delete("/copy/_doc/1"),
        client.put("/copy/_doc/x", json!({})),
    ] {
        let status = refused.status;
        assert!(reason(&refused.expect(status)).contains("being restored"));
    }
    assert_eq!(client.get("/*/_count").ok()["count"], 3000);
    assert_eq!(take(client, "meanwhile")["indices"], json!(["shop"]));
    client.send("POST", &format!("{task}/_cancel"), "").ok();
    assert!(reason(&wait_for(client, &accepted)).contains("no index was restored"));
    client.get("/copy").expect(404);

    let accepted = client.post("/_snapshot/vault/all/_restore", renamed("copy")).ok();
    wait_until("it appears", || {
        let count = client.get("/*/_count").ok()["count"].take();
        assert!(count == 3000 || count == 6000, "{count}");
        count == 6000
    });
    assert_eq!(wait_for(client, &accepted)["response"]["snapshot"]["indices"], json!(["copy"]));
}

#[test]
fn damage_fails_a_restore_and_is_not_handed_on_to_the_next_snapshot() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    load(client, 0..8000);
    take(client, "first");
    let flip = |path: PathBuf| {
        let mut bytes = std::fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    let (largest, _) = files(folder.path()).into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    flip(folder.path().join(largest));
    let failure = client.post(&format!("/_snapshot/vault/first/_restore?{WAIT}"), renamed("copy")).expect(500);
    assert!(reason(&failure).contains("is damaged"), "{failure}");
    client.get("/copy").expect(404);
    take(client, "second");

    flip(folder.path().join("vault/snapshots/first.json"));
    assert_eq!(client.get("/_snapshot/vault/first").ok()["snapshots"][0]["state"], "FAILED");
    assert!(reason(&client.post("/_snapshot/vault/_cleanup", json!({})).expect(500)).contains("is damaged"));
    client.delete("/_snapshot/vault/first").ok();
    assert!(restore(client, "second", "copy") == contents(client, "shop"));
}

#[test]
fn a_store_that_stops_taking_objects_leaves_a_failed_snapshot() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    load(client, 0..2000);
    client.put("/later/_doc/1", json!({})).expect(201);
    // It waits for four seconds between the indexes.
    let accepted = client.put("/_snapshot/vault/all?requests_per_second=500", json!({})).ok();
    assert_eq!(client.get("/_snapshot/vault/_current").ok()["snapshots"][0]["state"], "IN_PROGRESS");
    let objects = folder.path().join("vault/objects");
    std::fs::rename(&objects, folder.path().join("moved")).unwrap();
    std::fs::write(&objects, "no folder").unwrap();
    assert!(reason(&wait_for(client, &accepted)).contains("has failed"));
    assert_eq!(client.get("/_snapshot/vault/all").ok()["snapshots"][0]["state"], "FAILED");
    client.post("/_snapshot/vault/all/_restore", renamed("copy")).expect(404);
    assert!(client.get("/metrics/gateway").text.contains("epochal_snapshot_failures_total 1\n"));
}

#[test]
fn a_request_reaches_only_the_folders_and_the_stores_in_the_settings() {
    let folder = TempDir::new().unwrap();
    let [allowed, outside] = ["allowed", "outside"].map(|name| folder.path().join(name));
    [&allowed, &outside].into_iter().for_each(|it| std::fs::create_dir(it).unwrap());
    std::os::unix::fs::symlink(&outside, allowed.join("link")).unwrap();
    let Single { client, .. } = &Single::with_vault(&allowed, json!({}));
    for (kind, settings, cure) in [
        ("fs", json!({"location": outside.join("new")}), "--snapshot-folder"),
        ("fs", json!({"location": "../outside"}), "--snapshot-folder"),
        ("fs", json!({"location": "link/new"}), "--snapshot-folder"),
        ("fs", json!({"location": "new", "speed": 1}), "speed"),
        ("s3", json!({"bucket": "shop"}), "no keys"),
        ("s3", json!({"bucket": "shop", "secret_key": "k"}), "--s3-clients"),
        ("s3", json!({"bucket": "shop", "endpoint": "x"}), "--s3-clients"),
        ("s3", json!({"bucket": "../shop"}), "not the name of a bucket"),
        ("azure", json!({}), "[fs] or [s3]"),
    ] {
        let refusal = client.put("/_snapshot/other", json!({"type": kind, "settings": settings})).expect(400);
        assert!(reason(&refusal).contains(cure), "{refusal}");
    }
    assert_eq!(outside.read_dir().unwrap().count(), 0);
    client.put("/_snapshot/vault/..%2Fx", json!({})).expect(400);
    client.put("/_snapshot/other/x", json!({})).expect(404);
    assert_eq!(client.get("/_snapshot").ok(), json!({"vault": {"type": "fs", "settings": {"location": "vault"}}}));
    client.delete("/_snapshot/vault").ok();
    client.get("/_snapshot/vault").expect(404);
}

#[test]
fn the_commands_take_and_restore_snapshots() {
    let folder = TempDir::new().unwrap();
    let single = Single::with_vault(folder.path(), json!({}));
    let url = format!("http://127.0.0.1:{}", single.home.0.first);
    let run =
        |line: &str| epochal().args(line.split(' ')).args(["--repository", "vault", "--url", &url]).output().unwrap();
    load(&single.client, 0..100);
    assert!(stdout(run("backup --snapshot first")).contains("as first: 100 documents"));
    assert!(stdout(run("backup")).contains("added 0 bytes"));
    assert!(stdout(run("restore --snapshot first --index shop --as copy")).contains(": copy."));
    assert_eq!(contents(&single.client, "copy"), contents(&single.client, "shop"));
    assert_refused(run("restore --snapshot first"), "an index or an alias of that name exists");
    assert_refused(run("restore --epoch 5"), "covers nothing");
}

#[test]
fn a_snapshot_and_a_restore_outlive_their_gateways() {
    let folder = TempDir::new().unwrap();
    let cluster = Cluster::start_with(&["--partitions", "3", "--snapshot-folder", folder.path().to_str().unwrap()]);
    let client = &cluster.client(2);
    add_vault(client, json!({}));
    load(client, 0..9000);
    let before = contents(client, "shop");
    let outlive = |node, method, path: &str, body: Value| {
        let accepted =
            cluster.client(node).send(method, &format!("{path}?requests_per_second=1500"), body.to_string()).ok();
        let task = format!("/_tasks/{}", accepted["task"].as_str().unwrap());
        wait_until("it is under way", || client.get(&task).ok()["task"]["status"]["created"].as_u64() > Some(0));
        cluster.kill(node);
        write(client, 0..500);
        assert_eq!(client.get(&task).ok()["completed"], false);
        assert_eq!(wait_for(client, &accepted)["error"], Value::Null);
        cluster.start_node(node);
        cluster.wait_serving(node);
    };
    outlive(0, "PUT", "/_snapshot/vault/all", json!({}));
    outlive(1, "POST", "/_snapshot/vault/all/_restore", renamed("copy"));
    assert!(contents(client, "copy") == before);
}

#[test]
fn a_snapshot_is_restored_with_the_settings_that_its_mappings_rest_on() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    super::restorable::create_with_mapping_settings(client);
    take(client, "all");
    let renaming = json!({"rename_pattern": "$", "rename_replacement": "-2"});
    client.post(&format!("/_snapshot/vault/all/_restore?{WAIT}"), renaming).ok();
    for name in ["wide", "lowered", "shop"] {
        let [old, new] = [name.to_owned(), format!("{name}-2")].map(|name| {
            let index = &client.get(&format!("/{name}")).ok()[&name];
            json!([index["mappings"], index["settings"]["index"]["mapping"], contents(client, &name)])
        });
        assert_eq!(old, new);
    }
}

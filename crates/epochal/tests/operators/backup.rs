use super::complaint;
use super::observe::Metrics;
use super::proxy::{Fate, through};
use crate::harness::{Client, Cluster, Server, epochal, stdout, wait_until};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Output;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, Once};

const IDS: u64 = 12_000;
const WORDS: [&str; 5] = ["oak", "pine", "teak", "brass", "wool"];

fn run(command: &str, dir: &Path, url: &str) -> Output {
    epochal().arg(command).arg(dir).args(["--url", url]).output().unwrap()
}

/// Every acknowledged write to `shop`, by id, epoch and version. A deletion has no source.
#[derive(Default)]
struct History(Mutex<BTreeMap<(String, u64, u64), Option<Value>>>);

impl History {
    fn write(&self, client: &Client, ids: impl Iterator<Item = u64>) {
        let listing = |id| {
            let title = format!("{} {}", WORDS[fastrand::usize(..WORDS.len())], fastrand::u32(..));
            (fastrand::u8(..8) > 0).then(|| json!({"number": id, "title": title, "notes": "é\n\"".repeat(100)}))
        };
        let writes: Vec<(String, Option<Value>)> = ids.map(|id| (format!("#{id}"), listing(id))).collect();
        let lines = writes.iter().flat_map(|(id, source)| match source {
            Some(source) => vec![json!({"index": {"_id": id}}), source.clone()],
            None => vec![json!({"delete": {"_id": id}})],
        });
        let answer = client.post_lines("/shop/_bulk?timeout=25s", lines).ok();
        assert_eq!(answer["errors"], false);
        for (item, (id, source)) in answer["items"].as_array().unwrap().iter().zip(writes) {
            let number = |name| item[if source.is_some() { "index" } else { "delete" }][name].as_u64().unwrap();
            self.0.lock().unwrap().insert((id, number("_epoch"), number("_version")), source);
        }
    }

    fn len(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    fn wait_for_more(&self) {
        let before = self.len();
        wait_until("more is written", || self.len() > before + 1000);
    }

    fn at(&self, epoch: u64) -> BTreeMap<String, Value> {
        let writes = self.0.lock().unwrap();
        let last: BTreeMap<_, _> =
            writes.iter().filter(|(key, _)| key.1 <= epoch).map(|(key, it)| (&key.0, it)).collect();
        last.into_iter().filter_map(|(id, source)| Some((id.clone(), source.clone()?))).collect()
    }
}

/// All that a query finds in `shop`, by way of the postings.
fn find(client: &Client, query: Value) -> BTreeMap<String, Value> {
    let mut found = BTreeMap::new();
    let mut after = json!([-1]);
    loop {
        let search = json!({"query": query, "sort": ["number"], "search_after": after, "size": 3000});
        let answer = client.post("/shop/_search?timeout=25s", search).ok();
        let hits = answer["hits"]["hits"].as_array().unwrap();
        let Some(last) = hits.last() else { return found };
        after = last["sort"].clone();
        found.extend(hits.iter().map(|hit| (hit["_id"].as_str().unwrap().into(), hit["_source"].clone())));
    }
}

/// Ends the writers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_backup_taken_under_load_and_restored_equals_the_collection_at_its_epoch() {
    let cluster = Cluster::start(6);
    let dir = tempfile::tempdir().unwrap();
    let client = cluster.client(0);
    let history = History::default();
    let properties = json!({"number": {"type": "long"}, "title": {"type": "text"}});
    let mappings = json!({"dynamic": false, "properties": properties});
    client.put("/shop", json!({"settings": {"number_of_shards": 24}, "mappings": mappings})).ok();
    client.put("/shop/_alias/live", json!({"is_write_index": true})).ok();
    client.put("/empty", json!({})).ok();
    let analysis = json!({"analyzer": {"folded": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]}}});
    let mappings = json!({"dynamic": false, "properties": {"name": {"type": "text", "analyzer": "folded"}}});
    client.put("/m%C3%B6bel", json!({"settings": {"analysis": analysis}, "mappings": mappings})).ok();
    let source = "{\r\n\"name\": \"Café\", \"price\": 1.10\n}";
    client.send("PUT", "/m%C3%B6bel/_doc/1?routing=r&version=41&version_type=external", source).ok();
    client.put("/m%C3%B6bel/_mapping", json!({"dynamic": "strict"})).ok();
    (0..IDS).step_by(1000).for_each(|first| history.write(&client, first..first + 1000));
    let paths = ["/shop", "/empty", "/m%C3%B6bel"];
    let definitions = paths.map(|path| definition(&client, path));

    // In the middle of the backup, all that it reads is taken away: by edits, a deletion, collection and a crash.
    let upheaval = Once::new();
    let pages = AtomicUsize::new(0);
    let stopped = AtomicBool::new(false);
    let decide = |path: &str| {
        if !path.contains("from=") {
            return Fate::Pass;
        }
        let page = pages.fetch_add(1, Relaxed);
        if !path.contains("from=0&") || path.contains("bel/") {
            upheaval.call_once(|| {
                client.delete("/m%C3%B6bel").ok();
                client.put("/later", json!({"aliases": {"next": {}}})).ok();
                client.delete("/shop/_alias/live").ok();
                history.wait_for_more();
                cluster.kill(3);
                wait_until("the checkpoint has passed the backup's epoch", || {
                    Metrics::of(&client).all("store_pinned_bytes", "partition").iter().all(|&bytes| bytes > 0.0)
                });
            });
        }
        if page % 4 == 3 { Fate::HangUp } else { Fate::Pass }
    };
    let said = std::thread::scope(|scope| {
        let _stop = Stop(&stopped);
        for gateway in [1, 2] {
            let client = cluster.client(gateway);
            let history = &history;
            let stopped = &stopped;
            scope.spawn(move || {
                while !stopped.load(Relaxed) {
                    history.write(&client, (0..20).map(|_| fastrand::u64(..IDS)));
                }
            });
        }
        history.wait_for_more();
        stdout(through(&client, decide, |url| run("backup", dir.path(), url)))
    });
    assert!(upheaval.is_completed() && pages.load(Relaxed) > 12, "{pages:?} pages");
    assert_eq!(Metrics::of(&client).one("pins"), 0.0);
    drop(cluster);

    let epoch: u64 = said.split([' ', ':']).nth(3).unwrap().parse().expect(&said);
    let expected = history.at(epoch);
    assert!(expected != history.at(u64::MAX));
    let check = |client: &Client| {
        stdout(run("restore", dir.path(), &client.url));
        assert!(find(client, json!({"match_all": {}})) == expected);
        let oak = expected.iter().filter(|(_, source)| source["title"].as_str().unwrap().starts_with("oak "));
        assert!(find(client, json!({"match": {"title": "oak"}})).iter().eq(oak));
        assert_eq!(paths.map(|path| definition(client, path)), definitions);
        assert_eq!(client.get("/m%C3%B6bel/_source/1?routing=r").text, source.replace(['\r', '\n'], " "));
        let found = client.post("/m%C3%B6bel/_search?version", json!({"query": {"match": {"name": "cafe"}}})).ok();
        assert_eq!(found["hits"]["hits"][0]["_version"], 41);
        assert_eq!(client.get("/live/_count").ok()["count"], expected.len());
        client.get("/later").expect(404);
    };
    check(&Cluster::start(3).client(0));
    check(&Server::start().client());
}

/// Without what belongs to the cluster.
fn definition(client: &Client, path: &str) -> Value {
    let mut definition = client.get(path).ok().as_object().unwrap().values().next().unwrap().clone();
    let settings = definition["settings"]["index"].as_object_mut().unwrap();
    settings.retain(|name, _| !["uuid", "number_of_replicas", "creation_date"].contains(&name.as_str()));
    definition
}

#[test]
fn a_damaged_backup_is_refused_before_anything_is_restored() {
    let server = Server::start();
    let dir = tempfile::tempdir().unwrap();
    let client = server.client();
    let dir = dir.path();
    client.put("/shop", json!({"mappings": {"dynamic": false}})).ok();
    History::default().write(&client, 0..100);
    stdout(run("backup", dir, &client.url));
    assert!(complaint(run("backup", dir, &client.url)).contains("is not empty"));
    assert!(complaint(run("restore", dir, &client.url)).contains("already has"));
    client.delete("/shop").ok();

    let files: Vec<_> = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert_eq!(files.len(), 3);
    for file in files {
        let whole = std::fs::read(&file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 2]), Some(&[]), None] {
            damaged.map_or_else(|| std::fs::remove_file(&file), |bytes| std::fs::write(&file, bytes)).unwrap();
            let complaint = complaint(run("restore", dir, &client.url));
            assert!(complaint.contains("is damaged") || complaint.contains("unfinished one"), "{complaint}");
            client.get("/shop").expect(404);
        }
        std::fs::write(&file, whole).unwrap();
    }
    assert!(stdout(epochal().args(["restore", "--check"]).arg(dir).output().unwrap()).contains("is whole"));
    stdout(run("restore", dir, &client.url));
}

#[test]
fn a_field_that_was_ignored_when_a_document_was_written_is_ignored_in_the_restored_one() {
    let server = Server::start();
    let dir = tempfile::tempdir().unwrap();
    let client = server.client();
    let map = |properties: Value| client.put("/shop/_mapping", json!({"properties": properties})).ok();
    let write = |id: &str, source: Value| client.put(&format!("/shop/_doc/{id}"), source).ok();
    client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"title": {"type": "text"}}}})).ok();
    write("unfit", json!({"size": "large"}));
    write("fit", json!({"size": 3}));
    write("no-object", json!({"maker": "Ann"}));
    write("too-deep", json!({"size.wide": null}));
    write("bare", json!({"other": 1}));
    map(json!({"size": {"type": "integer"}}));
    write("sized", json!({"title": "Oak", "size": 3}));
    map(json!({"maker": {"type": "object"}}));
    map(json!({"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}));
    write("last", json!({"title": "Oak", "size": 3}));

    let answers = || {
        let queries = [json!({"match_all": {}}), json!({"term": {"size": 3}}), json!({"term": {"title.raw": "Oak"}})];
        let found = queries.map(|query| {
            let answer = client.post("/shop/_search", json!({"query": query})).ok();
            let hits = answer["hits"]["hits"].as_array().unwrap().iter();
            BTreeMap::from_iter(hits.map(|hit| (hit["_id"].to_string(), hit["_source"].clone())))
        });
        (found, definition(&client, "/shop"))
    };
    let before = answers();
    assert_eq!(before.0.each_ref().map(BTreeMap::len), [7, 2, 1]);
    stdout(run("backup", dir.path(), &client.url));
    client.delete("/shop").ok();
    stdout(run("restore", dir.path(), &client.url));
    assert_eq!(answers(), before);
}

#[test]
fn without_a_pin_a_backup_reads_only_while_the_watermark_stands() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    client.put("/shop/_doc/1?timeout=20s", json!({"title": "oak"})).ok();
    let read_at = |epoch: u64, rest: &str| client.get(&format!("/_epochal/backup/at-{epoch}{rest}"));
    // An idle cluster's watermark stands for a second at a time.
    let mut epoch = 0;
    wait_until("a description and all pages are read at one epoch", || {
        epoch = client.get("/shop/_count").ok()["epoch"].as_u64().unwrap();
        let description = read_at(epoch, "");
        if description.status != 200 {
            return false;
        }
        let description = description.ok();
        assert_eq!(description["indexes"]["shop"]["documents"], 1);
        let mut partitions = 0..description["partitions"].as_u64().unwrap();
        partitions.all(|partition| read_at(epoch, &format!("/shop/{partition}")).status == 200)
    });
    client.put("/shop/_doc/2?timeout=20s", json!({"title": "pine"})).ok();
    assert_eq!([read_at(epoch, "").status, read_at(epoch, "/shop/0").status], [404, 404]);
    client.delete(&format!("/_epochal/backup/at-{epoch}")).ok();
}

#[test]
fn templates_are_restored_unless_the_cluster_has_others_of_their_names() {
    let dir = tempfile::tempdir().unwrap();
    let old_server = Server::start();
    let old = old_server.client();
    old.put("/shop-1/_doc/1", json!({"price": 5})).ok();
    let analysis = json!({"filter": {"starts": {"type": "edge_ngram", "max_gram": 5, "preserve_original": true}}});
    let template = json!({
        "settings": {"number_of_shards": 24, "analysis": analysis},
        "mappings": {"properties": {"price": {"type": "keyword"}}},
        "aliases": {"all": {}},
    });
    old.put("/_index_template/shop", json!({"index_patterns": "shop-*", "priority": 3, "template": template})).ok();
    old.put("/_template/shop", json!({"index_patterns": "log-*", "mappings": {"dynamic": "strict"}})).ok();
    stdout(run("backup", dir.path(), &old.url));

    let new_server = Server::start();
    let new = new_server.client();
    new.put("/_template/shop", json!({"index_patterns": "other-*"})).ok();
    assert!(complaint(run("restore", dir.path(), &new.url)).contains("another _template called shop"));
    assert_eq!(new.get("/_index_template").ok(), json!({"index_templates": []}));
    new.delete("/_template/shop").ok();
    stdout(run("restore", dir.path(), &new.url));
    // The second time, the same templates are there already.
    new.delete("/shop-1").ok();
    stdout(run("restore", dir.path(), &new.url));

    for path in ["/_index_template", "/_template"] {
        assert_eq!(new.get(path).ok(), old.get(path).ok());
    }
    new.put("/shop-2/_doc/1", json!({"price": 5})).ok();
    let type_of_price = |index| definition(&new, index)["mappings"]["properties"]["price"]["type"].clone();
    assert_eq!([type_of_price("/shop-1"), type_of_price("/shop-2")], ["long", "keyword"]);
}

#[test]
fn no_command_takes_a_url_for_a_local_path() {
    let dir = tempfile::tempdir().unwrap();
    for command in [
        "backup URL",
        "restore URL --check",
        "salvage URL data",
        "salvage backup data URL",
        "import shop URL",
        "import --from http://127.0.0.1:0/shop --save-definition URL",
        "secrets --dir URL",
        "node --dir URL",
        "status --dir URL",
        "cluster down --dir URL",
    ] {
        let arguments = command.replace("URL", "tape://bucket/monday");
        let said = complaint(epochal().current_dir(&dir).args(arguments.split(' ')).output().unwrap());
        assert!(said.contains("tape://bucket/monday") && said.contains("only a local path"), "{command}: {said}");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    std::fs::write(dir.path().join("node.toml"), "dir = 'tape://bucket/data'").unwrap();
    let said = complaint(epochal().current_dir(&dir).args(["node", "--config", "node.toml"]).output().unwrap());
    assert!(said.contains("only a local path"), "{said}");
}

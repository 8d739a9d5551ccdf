//! `epochal salvage`, on directories that are themselves damaged.

use crate::harness::{
    Client, Ports, Stopping, assert_refused, checkpoint_of, copy_files, epochal, files, groups_in, stdout, wait_until,
};
use flate2::read::MultiGzDecoder;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use tempfile::TempDir;

const DOCUMENTS: u64 = 1800;

/// Leaves a directory with an index, and with what some requests have written to it.
fn run_server(data: &Path, requests: impl FnOnce(&Client)) {
    let ports = Ports::claim();
    let mut serve = epochal();
    serve.args(["serve", "--threads", "2", "--memory", "768M", "--port", &ports.first.to_string(), "--dir"]).arg(data);
    let _server = Stopping(serve.stderr(Stdio::null()).spawn().unwrap());
    let client = Client::new(&format!("http://127.0.0.1:{}", ports.first));
    wait_until("it serves", || client.try_send("GET", "/_search", "").is_ok_and(|reply| reply.status == 200));
    client.put("/shop", json!({"mappings": {"dynamic": false}})).ok();
    requests(&client);
}

/// Leaves a directory that has most of the documents in segments, and all of them in its log.
fn fill(data: &Path, at_last: impl FnOnce(&Client)) {
    run_server(data, |client| {
        let write = |first: u64| {
            let text = |id: u64| String::from_iter((0..1000).map(|n| format!("{:x} ", (id + 1) * n * 7919 % 999_983)));
            let lines = (first..first + 50).flat_map(|id| [json!({"index": {"_id": id}}), json!({"text": text(id)})]);
            assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines).ok()["errors"], false);
        };
        (0..DOCUMENTS - 100).step_by(50).for_each(write);
        wait_until("there is a checkpoint", || data.join("partition-0/store/manifest").exists());
        (DOCUMENTS - 100..DOCUMENTS).step_by(50).for_each(write);
        at_last(client);
    });
}

fn largest(dir: &Path, extension: &str) -> PathBuf {
    let of_kind = files(dir).into_iter().filter(|(path, _)| path.extension().is_some_and(|it| it == extension));
    of_kind.max_by_key(|(_, bytes)| bytes.len()).unwrap().0
}

/// Flips a bit so many hundredths into a file.
fn flip(path: &Path, percent: usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.len() * percent / 100;
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Leaves a log that cannot stand in for the checkpoint, as one that has been trimmed cannot.
fn lose_first_writes(data: &Path) {
    let path = data.join(format!("partition-0/log/{:020}.log", 1));
    let Ok(mut bytes) = fs::read(&path) else { return };
    let first = bytes.windows(6).position(|window| window == br#""text""#).unwrap();
    bytes[first] ^= 1;
    fs::write(path, bytes).unwrap();
    fs::remove_dir_all(data.join("partition-0/staging")).unwrap();
}

fn salvage(to: &Path, from: &[&Path], flags: &[&str]) -> Output {
    let before = Vec::from_iter(from.iter().map(|dir| files(dir)));
    let output = epochal().arg("salvage").arg(to).args(from).args(flags).output().unwrap();
    assert!(from.iter().map(|dir| files(dir)).eq(before), "a salvage has changed what it read");
    output
}

/// How many documents are saved, and whether that is said to be all that was written.
fn saved(from: &[&Path]) -> (u64, bool) {
    let to = TempDir::new().unwrap();
    stdout(salvage(to.path(), from, &["--accept-loss"]));
    let manifest: Value = serde_json::from_slice(&fs::read(to.path().join("manifest.json")).unwrap()).unwrap();
    (manifest["indexes"]["shop"]["documents"].as_u64().unwrap(), manifest["epoch"].as_u64().unwrap() > DOCUMENTS / 50)
}

#[test]
fn a_salvage_changes_nothing_and_keeps_what_any_directory_has_whole() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    fill(&data, |_| ());
    let copy = || {
        let copy = TempDir::new().unwrap();
        copy_files(&data, copy.path());
        copy
    };
    // A later one may have been cut off by the stop.
    let segment = |copy: &TempDir| copy.path().join("partition-0/store/00000000.rows");
    let log = |copy: &TempDir, of: &str| largest(&copy.path().join(of).join("log"), "log");

    let no_manifest = copy();
    fs::remove_file(no_manifest.path().join("partition-0/store/manifest")).unwrap();
    assert_refused(salvage(&dir.path().join("unused"), &[no_manifest.path()], &[]), "nothing was written");
    assert_eq!(saved(&[no_manifest.path()]), (DOCUMENTS, true));

    // The checkpoint covers this record.
    let bad_log = copy();
    flip(&log(&bad_log, "partition-0"), 1);
    assert_eq!(saved(&[bad_log.path()]), (DOCUMENTS, true));

    // This one is needed, and the one after it is kept all the same, even if its slice is no longer staged.
    flip(&log(&bad_log, "partition-0"), 96);
    fs::remove_dir_all(bad_log.path().join("partition-0/staging")).unwrap();
    let (documents, _) = saved(&[bad_log.path()]);
    assert!((DOCUMENTS - 50..DOCUMENTS).contains(&documents), "{documents}");

    // Every copy is damaged in the same segment, in its log, and in the coordinator's, but each at another place.
    let copies = [20, 40, 60].map(|percent| {
        let copy = copy();
        lose_first_writes(copy.path());
        for file in [segment(&copy), log(&copy, "partition-0"), log(&copy, "coordinator")] {
            flip(&file, percent);
        }
        copy
    });
    assert_eq!(saved(&copies.each_ref().map(TempDir::path)), (DOCUMENTS, true));

    // One has lost the segment altogether, and what the other cannot read of it is nowhere.
    let [gone, flipped] = [copy(), copy()];
    fs::remove_file(segment(&gone)).unwrap();
    flip(&segment(&flipped), 50);
    assert_eq!(saved(&[gone.path(), flipped.path()]), (DOCUMENTS, true), "the log goes back to the beginning");
    [&gone, &flipped].into_iter().for_each(|copy| lose_first_writes(copy.path()));
    let (documents, is_whole) = saved(&[gone.path(), flipped.path()]);
    assert!((DOCUMENTS - 10..DOCUMENTS).contains(&documents) && !is_whole, "{documents}");

    // The file of a segment's terms has no document.
    let no_terms = copy();
    fs::remove_file(segment(&no_terms).with_extension("terms")).unwrap();
    lose_first_writes(no_terms.path());
    assert_eq!(saved(&[no_terms.path()]).0, DOCUMENTS);
}

/// To apply an edit takes the row that it changes, so a bad line stops that in every copy.
#[test]
fn an_edit_of_a_damaged_row_does_not_cost_its_whole_segment() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    fill(&data, |client| {
        let edits = (1..DOCUMENTS).flat_map(|id| [json!({"update": {"_id": id}}), json!({"doc": {"seen": true}})]);
        for lines in Vec::from_iter(edits).chunks(100).chain([&[json!({"delete": {"_id": 0}})][..]]) {
            assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines.to_vec()).ok()["errors"], false);
        }
    });
    lose_first_writes(&data);
    let copies = [20, 40, 60].map(|percent| {
        let copy = TempDir::new().unwrap();
        copy_files(&data, copy.path());
        for (path, bytes) in files(&copy.path().join("partition-0/store")) {
            // The stop may have left one that was only just begun.
            if path.extension().is_some_and(|it| it == "rows") && !bytes.is_empty() {
                flip(&path, percent);
            }
        }
        copy
    });
    assert_eq!(saved(&copies.each_ref().map(TempDir::path)).0, DOCUMENTS - 1);

    // Nor does it cost any edit, and neither do rows that are whole, but cannot be looked up.
    let without_terms = TempDir::new().unwrap();
    copy_files(&data, without_terms.path());
    fs::remove_file(without_terms.path().join("partition-0/store/00000000.terms")).unwrap();
    let expected = salvaged(&[&data]).0;
    for from in [&copies.each_ref().map(TempDir::path)[..], &[without_terms.path()]] {
        let (documents, set_aside, _) = salvaged(from);
        assert_eq!((documents == expected, set_aside.len()), (true, 0), "from {} copies", from.len());
    }
}

#[test]
fn documents_that_are_edited_in_the_log_are_kept_though_each_copy_lacks_another_segment() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    fill(&data, |client| {
        // The third is begun only once the manifest names the second.
        let mut words = (0..).map(|n| format!("{n:x} "));
        let mut ids = DOCUMENTS..;
        wait_until("there are two segments", || {
            let path = format!("/shop/_doc/more-{}?timeout=60s", ids.next().unwrap());
            client.put(&path, json!({"text": String::from_iter(words.by_ref().take(10_000))})).ok();
            data.join("partition-0/store/00000002.rows").exists()
        });
        let more = (DOCUMENTS..ids.start).map(|id| format!("more-{id}"));
        for id in (0..DOCUMENTS).step_by(50).map(|id| id.to_string()).chain(more.step_by(10)) {
            client.post(&format!("/shop/_update/{id}?timeout=60s"), json!({"doc": {"seen": true}})).ok();
        }
    });
    lose_first_writes(&data);
    let copies = ["00000000.rows", "00000001.rows"].map(|name| {
        let copy = TempDir::new().unwrap();
        copy_files(&data, copy.path());
        fs::remove_file(copy.path().join("partition-0/store").join(name)).unwrap();
        copy
    });
    let (documents, set_aside, _) = salvaged(&copies.each_ref().map(TempDir::path));
    assert!(documents == salvaged(&[&data]).0 && set_aside.is_empty());
}

#[test]
fn a_directory_without_its_identity_is_salvaged_only_with_its_own_cluster() {
    let dirs = [1, 3].map(|count| {
        let dir = TempDir::new().unwrap();
        run_server(dir.path(), |client| {
            (0..count).for_each(|id| _ = client.put(&format!("/shop/_doc/{id}"), json!({})).ok())
        });
        dir
    });
    let (own, foreign) = (dirs[0].path(), dirs[1].path());
    let nameless = TempDir::new().unwrap();
    copy_files(own, nameless.path());
    for dir in [foreign, nameless.path()] {
        ["identity", "identity-spare"].iter().for_each(|name| fs::remove_file(dir.join(name)).unwrap());
    }
    assert_eq!(saved(&[nameless.path(), own]).0, 1);

    let to = TempDir::new().unwrap();
    assert_refused(salvage(to.path(), &[foreign, own], &["--accept-loss"]), "so leave");
    fs::remove_dir_all(foreign.join("coordinator")).unwrap();
    assert_refused(salvage(to.path(), &[foreign, own], &["--accept-loss"]), "so leave");
}

fn spoil_pianos(data: &Path, part: &str) {
    for (path, mut bytes) in files(&data.join("partition-0").join(part)) {
        for at in Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"piano"))) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
}

/// Has the records that speak of pianos be nowhere. On a slow machine, a checkpoint could have all that they had.
fn lose_pianos(data: &Path) {
    ["store", "staging"].iter().for_each(|part| fs::remove_dir_all(data.join("partition-0").join(part)).unwrap());
    spoil_pianos(data, "log");
}

/// The sources by id, the lines that are set aside, and those that would undo doubtful writes.
fn salvaged(from: &[&Path]) -> (Value, Vec<Value>, Vec<Value>) {
    let to = TempDir::new().unwrap();
    stdout(salvage(to.path(), from, &["--accept-loss"]));
    let documents = documents(to.path());
    let by_id = documents.iter().map(|line| (line["_id"].as_str().unwrap(), line["_source"].clone()));
    (Value::from_iter(by_id), list(to.path(), "set-aside.ndjson"), list(to.path(), "doubtful.ndjson"))
}

fn documents(backup: &Path) -> Vec<Value> {
    let file = fs::File::open(backup.join("0-0.ndjson.gz")).unwrap();
    parse_lines(&std::io::read_to_string(MultiGzDecoder::new(file)).unwrap())
}

fn list(backup: &Path, name: &str) -> Vec<Value> {
    parse_lines(&fs::read_to_string(backup.join(name)).unwrap_or_default())
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// Writes that are refused because of the pianos, among others that are not.
fn write_over_pianos(client: &Client) {
    let bulk = |lines: &[Value]| client.post_lines("/shop/_bulk?timeout=60s", lines.to_vec()).ok();
    let write = |id: &str, routing: Option<&str>, title: &str| {
        let target = routing.map_or(json!({"_id": id}), |routing| json!({"_id": id, "routing": routing}));
        [json!({"index": target}), json!({"title": title})]
    };
    bulk(&["kept", "deleted", "replaced"].map(|id| write(id, None, "spoon")).concat());
    bulk(&write("moved", Some("other"), "spoon"));
    let pianos = ["refused", "kept", "rerouted", "twice"].map(|id| write(id, Some("seller"), "piano"));
    bulk(&[pianos.concat(), vec![json!({"delete": {"_id": "moved", "routing": "other"}})]].concat());
    let deletes = ["kept", "deleted"].map(|id| json!({"delete": {"_id": id}}));
    let writes =
        [write("refused", None, "never"), write("rerouted", Some("other"), "never"), write("replaced", None, "fork")];
    let twice = [write("twice", Some("other"), "never"), write("twice", Some("seller"), "knife")];
    let answer = bulk(&[writes.concat(), deletes.to_vec(), twice.concat()].concat());
    let status = |item: &Value| item.as_object().unwrap().values().next().unwrap()["status"].clone();
    assert_eq!(
        Vec::from_iter(answer["items"].as_array().unwrap().iter().map(status)),
        [409, 409, 200, 404, 200, 409, 200]
    );
    assert_eq!(
        bulk(&[write("rerouted", Some("seller"), "ladle"), write("moved", None, "cup")].concat())["errors"],
        false
    );
}

fn titles(lines: &[Value]) -> Vec<&str> {
    lines.iter().filter_map(|line| line["title"].as_str()).collect()
}

#[test]
fn a_salvage_applies_no_write_that_the_groups_logs_show_was_refused() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    run_server(&data, write_over_pianos);
    lose_pianos(&data);

    let (documents, set_aside, doubtful) = salvaged(&[&data]);
    assert_eq!(
        documents,
        json!({"kept": {"title": "spoon"}, "replaced": {"title": "fork"}, "rerouted": {"title": "ladle"}, "moved": {"title": "cup"}})
    );
    assert_eq!((titles(&set_aside), doubtful.len()), (vec!["never", "knife"], 0));

    // Nothing else can tell. But no write is thrown away, and none passes for certain.
    groups_in(&data).iter().for_each(|group| fs::remove_dir_all(group).unwrap());
    let (documents, set_aside, doubtful) = salvaged(&[&data]);
    assert_eq!(
        (&documents["replaced"], titles(&set_aside)),
        (&json!({"title": "fork"}), vec!["knife", "ladle", "cup"])
    );
    let named = Vec::from_iter(doubtful.iter().filter_map(|line| line.as_object()?.values().next()?["_id"].as_str()));
    assert_eq!(named, ["deleted", "kept", "refused", "replaced", "rerouted", "twice"]);
    assert_eq!(titles(&doubtful), ["spoon"; 3]);
}

#[test]
fn a_salvage_applies_no_write_that_the_groups_checkpoints_show_was_refused() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    run_server(&data, |client| {
        write_over_pianos(client);
        let written = client.get("/_epochal/status").ok()["watermark"].as_u64();
        client.put("/words", json!({"mappings": {"properties": {"text": {"type": "text"}}}})).ok();
        let mut words = (0..).map(|n| format!("{n:x} "));
        wait_until("the groups' checkpoints have all of that", || {
            let text = String::from_iter(words.by_ref().take(10_000));
            client.put("/words/_doc/1?timeout=60s", json!({"text": text})).ok();
            groups_in(&data).iter().all(|group| checkpoint_of(group) >= written)
        });
    });
    lose_pianos(&data);
    groups_in(&data).iter().for_each(|group| fs::remove_dir_all(group.join("log")).unwrap());

    let documents = salvaged(&[&data]).0;
    assert_eq!(documents["refused"], Value::Null);
    assert_eq!([&documents["kept"], &documents["deleted"]], [&json!({"title": "spoon"}), &Value::Null]);
    assert_eq!(documents["replaced"], json!({"title": "fork"}));
}

/// What a salvage prints, the documents that it saves, and the ids of those whose versions it calls estimates.
fn numbered(from: &[&Path]) -> (String, Vec<Value>, Vec<Value>) {
    let to = TempDir::new().unwrap();
    let report = stdout(salvage(to.path(), from, &["--accept-loss"]));
    let estimated = list(to.path(), "estimated-versions.ndjson").iter().map(|line| line["_id"].clone()).collect();
    (report, documents(to.path()), estimated)
}

#[test]
fn a_salvage_counts_lost_writes_in_a_version_and_lists_those_that_it_cannot_be_sure_of() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    let mut first_lost = 0;
    run_server(&data, |client| {
        let write = |path: &str, title: &str| client.put(&format!("/shop/_doc/{path}"), json!({"title": title})).ok();
        for id in ["earlier", "earlier", "spared", "counted", "numbered", "patched"] {
            write(id, "spoon");
        }
        first_lost = write("counted", "piano")["_epoch"].as_u64().unwrap();
        write("numbered?version=50&version_type=external", "piano");
        assert_eq!(write("counted", "fork")["_version"], 3);
        write("spared", "fork");
        write("numbered?version=70&version_type=external", "fork");
        // This one will be set aside.
        client.post("/shop/_update/patched", json!({"doc": {"price": 9}})).ok();
        assert_eq!(write("patched", "fork")["_version"], 3);
    });
    lose_pianos(&data);

    let versions = |documents: &[Value]| {
        Value::from_iter(documents.iter().map(|it| (it["_id"].as_str().unwrap(), it["_version"].clone())))
    };
    let (report, documents, estimated) = numbered(&[&data]);
    assert!(report.contains(&format!("acknowledged through epoch {} is left", first_lost - 1)), "{report}");
    assert_eq!(versions(&documents), json!({"earlier": 2, "counted": 3, "spared": 2, "numbered": 70, "patched": 3}));
    assert_eq!(estimated, ["counted"]);

    groups_in(&data).iter().for_each(|group| fs::remove_dir_all(group).unwrap());
    let (report, documents, estimated) = numbered(&[&data]);
    // An external version is a condition, so now that write is set aside too.
    assert_eq!(documents.iter().find(|it| it["_id"] == "numbered").unwrap()["_source"]["title"], "spoon");
    assert_eq!(versions(&documents), json!({"earlier": 2, "counted": 2, "spared": 2, "numbered": 1, "patched": 2}));
    assert_eq!(estimated, ["counted", "patched", "spared"]);
    assert!(report.contains("3 documents may have been acknowledged with another `_version`"), "{report}");
}

#[test]
fn every_salvaged_document_has_the_version_of_its_source_unless_it_is_listed() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    // By the `write` in a source.
    let mut acknowledged = Vec::new();
    run_server(&data, |client| {
        let mut random = fastrand::Rng::with_seed(44);
        for bulk in 0..60 {
            let title = if [25, 26, 40].contains(&bulk) { "piano" } else { "spoon" };
            let lines = (0..40).flat_map(|place| {
                let (id, source) = (random.u32(..300), json!({"title": title, "write": 40 * bulk + place}));
                let external = json!({"_id": id, "version": random.u32(1..40), "version_type": "external"});
                match random.u8(..10) {
                    0 => vec![json!({"delete": {"_id": id}})],
                    1 => vec![json!({"index": external}), source],
                    2 => vec![json!({"create": {"_id": id}}), source],
                    3 | 4 => {
                        vec![json!({"update": {"_id": id}}), json!({"doc": source, "doc_as_upsert": random.bool()})]
                    }
                    _ => vec![json!({"index": {"_id": id}}), source],
                }
            });
            let answer = client.post_lines("/shop/_bulk?timeout=60s", lines).ok();
            let results =
                answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap().values());
            acknowledged.extend(results.map(|result| result["_version"].clone()));
        }
    });
    lose_pianos(&data);

    // Gives the percentages of the documents that are certain, and that are right.
    let check = || {
        let (_, documents, estimated) = numbered(&[&data]);
        let is_right = |it: &&Value| it["_version"] == acknowledged[it["_source"]["write"].as_u64().unwrap() as usize];
        let certain = Vec::from_iter(documents.iter().filter(|it| !estimated.contains(&it["_id"])));
        assert_eq!(certain.iter().find(|it| !is_right(it)), None);
        [certain.len(), documents.iter().filter(is_right).count()].map(|count| count * 100 / documents.len())
    };
    let [certain, right] = check();
    println!("With the groups, {certain}% are certain and {right}% are right.");
    assert!(certain > 25 && right > 80);
    groups_in(&data).iter().for_each(|group| fs::remove_dir_all(group).unwrap());
    let [certain, right] = check();
    println!("Without them, {certain}% are certain and {right}% are right.");
}

#[test]
fn a_write_that_a_salvage_finds_costlier_than_it_was_is_not_thrown_away() {
    const COUNT: usize = 40;
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    run_server(&data, |client| {
        client.put("/shop/_mapping", json!({"properties": {"text": {"type": "text"}}})).ok();
        let write = |ids: std::ops::Range<usize>, text: &str| {
            let lines = ids.flat_map(|id| [json!({"index": {"_id": id}}), json!({"text": text})]);
            assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines).ok()["errors"], false);
        };
        let long = String::from_iter((0..20_000).map(|n| format!("{n:x} ")));
        for text in [&long, "piano"] {
            (0..COUNT).for_each(|id| write(id..id + 1, text));
        }
        write(0..COUNT, "fork");
    });
    lose_pianos(&data);

    let (documents, set_aside, _) = salvaged(&[&data]);
    let forks = |sources: Vec<&Value>| sources.iter().filter(|source| source["text"] == "fork").count();
    let applied = forks(documents.as_object().unwrap().values().collect());
    assert!(applied < COUNT, "the long texts are too cheap to replace");
    assert_eq!(applied + forks(set_aside.iter().collect()), COUNT);
}

#[test]
fn after_a_record_that_no_log_has_a_salvage_keeps_every_write_and_invents_no_document() {
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    let write = |action: &str, id: &str, body: Value| [json!({action: {"_id": id}}), body];
    let patch = |id: &str| write("update", id, json!({"doc": {"price": 9}}));
    let like_a_gateways = "AsGatewaysMakeThem-0";
    let mut made_up = String::new();
    run_server(&data, |client| {
        let bulk = |writes: &[[Value; 2]]| client.post_lines("/shop/_bulk?timeout=60s", writes.concat()).ok();
        let first = bulk(&["patched", "guarded", "replaced"].map(|id| write("index", id, json!({"title": "spoon"}))));
        let old_seq = &first["items"][1]["index"]["_seq_no"];
        let lost = ["patched", "guarded", "taken", "upserted", like_a_gateways];
        bulk(&lost.map(|id| write("index", id, json!({"title": "piano"}))));
        let later = bulk(&[
            patch("patched"),
            [json!({"index": {"_id": "guarded", "if_seq_no": old_seq, "if_primary_term": 1}}), json!({"late": 1})],
            write("create", "taken", json!({"late": 1})),
            write("update", "upserted", json!({"doc": {"price": 9}, "upsert": {"late": 1}})),
            write("index", "replaced", json!({"title": "fork"})),
            patch("replaced"),
            write("create", like_a_gateways, json!({"late": 1})),
            [json!({"index": {}}), json!({"title": "knife"})],
        ]);
        made_up += later["items"][7]["index"]["_id"].as_str().unwrap();
        bulk(&[patch("replaced")]);
    });
    // On a slow machine, a checkpoint could have all that the record had.
    fs::remove_dir_all(data.join("partition-0/store")).unwrap();
    let whole = salvaged(&[&data]);
    assert_eq!((&whole.0["patched"], whole.1.len()), (&json!({"title": "piano", "price": 9}), 0));

    // The record is made again from its staged slice.
    spoil_pianos(&data, "log");
    assert_eq!(salvaged(&[&data]), whole);

    spoil_pianos(&data, "staging");
    let (witnessed, acknowledged, _) = salvaged(&[&data]);
    groups_in(&data).iter().for_each(|group| fs::remove_dir_all(group).unwrap());
    let (documents, set_aside, _) = salvaged(&[&data]);
    let expected = json!({
        "patched": {"title": "spoon"},
        "guarded": {"title": "spoon"},
        "replaced": {"title": "fork", "price": 9},
        made_up: {"title": "knife"},
    });
    assert_eq!([&witnessed, &documents], [&expected; 2]);
    assert_eq!(set_aside.len(), 10);
    let first =
        [json!({"update": {"_index": "shop", "_id": "patched"}}), json!({"doc": {"price": 9}, "detect_noop": true})];
    assert_eq!(set_aside[..2], first);
    // The groups spare the operator the three that were refused, and no other.
    assert_eq!(acknowledged, [&first[..], &set_aside[6..8]].concat());
}

#[test]
fn copies_that_lack_different_segments_of_two_indexes_lose_no_edit_and_list_each_version_that_they_reset() {
    const SMALL: usize = 2000;
    let dir = TempDir::new().unwrap();
    let (data, manifest) = (dir.path().join("data"), "partition-0/store/manifest");
    let segment = |data: &Path, number: usize| data.join(format!("partition-0/store/{number:08}.rows"));
    let mut first_manifest = None;
    // Segment 1 is the zoo's. Segment 0 has the first versions of the small documents, and 2 the second ones of some.
    run_server(&data, |client| {
        let lines = (0..SMALL).flat_map(|id| [json!({"index": {"_id": id}}), json!({"writes": 1})]);
        let of_zoo = [json!({"index": {"_index": "zoo"}}), json!({})];
        client.post_lines("/shop/_bulk?timeout=60s", lines.chain(of_zoo)).ok();
        let (mut words, mut ids) = ((0..).map(|n| format!("{n:x} ")), 0..SMALL);
        wait_until("the manifest names segment 2", || {
            if let Some(id) = ids.next() {
                let large = json!({"writes": 1, "text": String::from_iter(words.by_ref().take(10_000))});
                let lines = [json!({"index": {"_id": id}}), json!({"writes": 2}), json!({"index": {}}), large];
                client.post_lines("/shop/_bulk?timeout=60s", lines).ok();
            }
            first_manifest = first_manifest.take().or(fs::read(data.join(manifest)).ok());
            segment(&data, 3).exists()
        });
        let edit = |id| [json!({"update": {"_id": id}}), json!({"script": "ctx._source.writes++"})];
        client.post_lines("/shop/_bulk?timeout=60s", (0..SMALL).step_by(7).flat_map(edit)).ok();
    });
    lose_first_writes(&data);
    let without = |numbers: &[usize]| {
        let copy = TempDir::new().unwrap();
        copy_files(&data, copy.path());
        numbers.iter().for_each(|&number| fs::remove_file(segment(copy.path(), number)).unwrap());
        copy
    };

    let behind = without(&[0]);
    fs::write(behind.path().join(manifest), first_manifest.unwrap()).unwrap();
    let (_, documents, estimated) = numbered(&[without(&[2]).path(), behind.path()]);
    let is_reset = |it: &&Value| it["_version"] != it["_source"]["writes"] && !estimated.contains(&it["_id"]);
    let reset = documents.iter().filter(is_reset).count();

    // They are equals for the shop, and the second is the better for the zoo.
    let (documents, set_aside, _) = salvaged(&[without(&[0, 1]).path(), without(&[2]).path()]);
    assert_eq!((reset, documents == salvaged(&[&data]).0, set_aside.len()), (0, true, 0));
}

#[test]
fn a_partition_that_lacks_the_copies_of_a_switch_gives_the_documents_of_its_source() {
    let dir = TempDir::new().unwrap();
    let [data, earlier, behind] = ["data", "earlier", "behind"].map(|name| dir.path().join(name));
    let logged = || files(&data.join("partition-0/log")).pop_first().unwrap();
    run_server(&data, |client| {
        client.put("/shop/_doc/1", json!({"title": "piano"})).ok();
        copy_files(&data.join("partition-0/log"), &earlier.join("log"));
        let switch = json!({"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": true});
        client.post("/_reindex/_switch?timeout=60s", switch).ok();
        // So that the log drops the source.
        (0..200).for_each(|_| _ = client.put("/zoo/_doc/1", json!({})).ok());
    });
    ["store", "staging"].iter().for_each(|part| fs::remove_dir_all(data.join("partition-0").join(part)).unwrap());
    copy_files(&data, &behind);
    fs::remove_dir_all(behind.join("partition-0/log")).unwrap();
    copy_files(&earlier, &behind.join("partition-0"));
    let (path, mut log) = logged();
    let copied = log.windows(5).rposition(|it| it == b"piano").unwrap();
    log[copied] ^= 1;
    fs::write(path, log).unwrap();

    for from in [behind, data] {
        let to = TempDir::new().unwrap();
        let report = stdout(salvage(to.path(), &[&from], &["--accept-loss"]));
        assert!(report.contains("[deleted-1-shop]"), "{report}");
        assert_eq!(documents(to.path())[0]["_source"], json!({"title": "piano"}));
    }
}

#[test]
fn an_index_that_no_log_names_is_saved_under_another_name() {
    let dir = TempDir::new().unwrap();
    let [data, earlier, to] = ["data", "earlier", "to"].map(|name| dir.path().join(name));
    run_server(&data, |client| {
        copy_files(&data.join("coordinator"), &earlier);
        client.put("/later", json!({"mappings": {"dynamic": false}})).ok();
        client.put("/later/_doc/1", json!({"title": "piano"})).ok();
        let mut words = (0..).map(|n| format!("{n:x} "));
        wait_until("there is a checkpoint", || {
            client
                .post("/later/_doc?timeout=60s", json!({"text": String::from_iter(words.by_ref().take(50_000))}))
                .ok();
            data.join("partition-0/store/manifest").exists()
        });
    });
    fs::remove_dir_all(data.join("coordinator")).unwrap();
    copy_files(&earlier, &data.join("coordinator"));
    files(&data.join("partition-0/log")).keys().for_each(|path| fs::remove_file(path).unwrap());
    let report = stdout(salvage(&to, &[&data], &["--accept-loss"]));
    assert!(report.contains("[nameless-2-index]"), "{report}");
    assert_eq!(documents(&to)[0]["_source"], json!({"title": "piano"}));
}

#[test]
fn a_copy_without_its_manifest_hides_no_row_of_another() {
    let dir = TempDir::new().unwrap();
    let [data, other] = ["data", "other"].map(|name| dir.path().join(name));
    fill(&data, |client| _ = client.post("/shop/_update/1", json!({"doc": {"seen": true}})).ok());
    lose_first_writes(&data);
    copy_files(&data, &other);
    fs::remove_file(data.join("partition-0/store/00000000.terms")).unwrap();
    flip(&other.join("partition-0/store/manifest"), 30);
    assert_eq!(saved(&[&other]).0, DOCUMENTS, "it has a spare");
    flip(&other.join("partition-0/store/manifest.spare"), 30);
    assert_eq!(saved(&[&data, &other]).0, DOCUMENTS);
}

/// The copy without a checkpoint cannot replay the patches, and so gives other seqs to the documents between them.
#[test]
fn a_replay_that_passes_over_writes_neither_hides_a_document_nor_repeats_one() {
    let dir = TempDir::new().unwrap();
    let [data, other] = ["data", "other"].map(|name| dir.path().join(name));
    run_server(&data, |client| {
        client.put("/shop/_doc/patched", json!({"text": ""})).ok();
        let (mut random, mut ids) = (fastrand::Rng::with_seed(1), 0..);
        wait_until("there is a checkpoint", || {
            let lines = ids.by_ref().take(50).flat_map(|id| {
                let text = String::from_iter((0..4000).map(|_| random.alphanumeric()));
                let patch = [json!({"update": {"_id": "patched"}}), json!({"doc": {"last": id}})];
                [patch, [json!({"index": {"_id": id}}), json!({"words": text})]].concat()
            });
            assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines).ok()["errors"], false);
            data.join("partition-0/store/manifest").exists()
        });
    });
    lose_first_writes(&data);
    copy_files(&data, &other);
    for name in ["manifest", "manifest.spare"] {
        fs::write(other.join("partition-0/store").join(name), "").unwrap();
    }
    let segment = data.join("partition-0/store/00000000.rows");
    (5..95).step_by(3).for_each(|percent| flip(&segment, percent));
    fs::remove_file(segment.with_extension("terms")).unwrap();

    let ids = |from: &[&Path]| {
        let to = TempDir::new().unwrap();
        stdout(salvage(to.path(), from, &["--accept-loss"]));
        Vec::from_iter(documents(to.path()).iter().map(|it| it["_id"].to_string()))
    };
    let (of_both, of_either) = (ids(&[&data, &other]), [ids(&[&data]), ids(&[&other])].concat());
    let distinct = BTreeSet::from_iter(&of_both);
    let lost = of_either.iter().filter(|id| !distinct.contains(id)).count();
    assert_eq!((lost, of_both.len() - distinct.len()), (0, 0));
}

#[test]
fn the_results_of_keyed_writes_are_not_taken_for_a_deleted_index() {
    let data = TempDir::new().unwrap();
    let (data, mut count) = (data.path(), 0);
    run_server(data, |client| {
        let mut words = (0..).map(|n| format!("{n:x} "));
        wait_until("there is a checkpoint", || {
            let keyed = client.with_header("Idempotency-Key", &count.to_string());
            keyed.post("/shop/_doc?timeout=60s", json!({"text": String::from_iter(words.by_ref().take(50_000))})).ok();
            count += 1;
            data.join("partition-0/store/manifest").exists()
        });
        client.put("/shop/_doc/last", json!({})).ok();
    });
    files(&data.join("partition-0/log")).keys().for_each(|path| fs::remove_file(path).unwrap());
    fs::remove_dir_all(data.join("partition-0/staging")).unwrap();
    assert!((1..=count).contains(&saved(&[data]).0));
}

#[test]
fn a_document_is_saved_with_its_vector_or_not_at_all() {
    const DIMENSION: u64 = 2000;
    let listing = |id: u64, price: u64| {
        let picture = Vec::from_iter((0..DIMENSION).map(|place| ((id + 1) * place * 7919 % 999_983) as f64));
        json!({"text": "oak", "picture": picture, "price": price})
    };
    let dir = TempDir::new().unwrap();
    let data = dir.path().join("data");
    run_server(&data, |client| {
        client
            .put("/shop/_mapping", json!({"properties": {"picture": {"type": "knn_vector", "dimension": DIMENSION}}}))
            .ok();
        let bulk = |lines: &[Value]| {
            assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines.to_vec()).ok()["errors"], false)
        };
        let puts = (0..DOCUMENTS).flat_map(|id| [json!({"index": {"_id": id}}), listing(id, 1)]);
        Vec::from_iter(puts).chunks(100).for_each(bulk);
        wait_until("there is a checkpoint", || data.join("partition-0/store/manifest").exists());
        bulk(&Vec::from_iter(
            (0..DOCUMENTS).flat_map(|id| [json!({"update": {"_id": id}}), json!({"doc": {"price": 2}})]),
        ));
    });
    let all = Value::from_iter((0..DOCUMENTS).map(|id| (id.to_string(), listing(id, 2))));
    assert!(salvaged(&[&data]).0 == all);

    // The largest file is one of vectors.
    let copies = [30, 60].map(|percent| {
        let copy = TempDir::new().unwrap();
        copy_files(&data, copy.path());
        lose_first_writes(copy.path());
        flip(&largest(&copy.path().join("partition-0/store"), "rows"), percent);
        copy
    });
    assert!(salvaged(&copies.each_ref().map(TempDir::path)).0 == all);
    let some = salvaged(&[copies[0].path()]).0;
    let some = some.as_object().unwrap();
    assert!((DOCUMENTS - 100..DOCUMENTS).contains(&(some.len() as u64)), "{}", some.len());
    assert!(some.iter().all(|(id, source)| all[id] == *source));
}

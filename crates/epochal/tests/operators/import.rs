use super::complaint;
use super::proxy::{Fate, through};
use crate::harness::{Client, Server, epochal, stdout};
use flate2::{Compression, write::GzEncoder};
use serde_json::{Value, json};
use std::io::{Seek, Write};
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Once, OnceLock};

fn shop(server: &Server) -> Client {
    let properties = json!({"sku": {"type": "keyword"}, "title": {"type": "text"}, "price": {"type": "integer"}});
    server.client().put("/shop", json!({"mappings": {"properties": properties}})).ok();
    server.client()
}

fn import(url: &str, text: impl AsRef<[u8]>, options: &[&str]) -> Output {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(text.as_ref()).unwrap();
    epochal().args(["import", "shop", "--url", url]).arg(file.path()).args(options).output().unwrap()
}

#[test]
fn bad_lines_are_named_by_number_and_the_rest_is_loaded() {
    let server = Server::start();
    let client = shop(&server);
    let too_long = format!(r#"{{"sku": "f", "title": "{}"}}"#, "x".repeat(18 << 20));
    let lines = [
        r#"{"sku": "a", "price": 1}"#,
        r#"{"sku": "b", "price": "#,
        "",
        r#"{"sku": "c", "price": "cheap"}"#,
        r#"{"price": 5}"#,
        &too_long,
        r#"{"sku": "a/é", "price": 7}"#,
    ];
    let output = import(&client.url, lines.join("\r\n"), &["--id-field", "sku"]);
    assert_eq!(String::from_utf8_lossy(&output.stdout), "Imported 2 documents into shop.\n");
    let complaint = complaint(output);
    let mut named: Vec<_> = complaint.lines().filter_map(|line| line.strip_prefix("line ")?.split_once(':')).collect();
    named.sort();
    assert!(matches!(named[..], [("2", _), ("4", why), ("5", _), ("6", _)] if why.contains("price")), "{complaint}");
    assert_eq!(client.get("/shop/_count").ok()["count"], 2);
    assert_eq!(client.get("/shop/_source/a%2F%C3%A9").text, lines[6]);
}

#[test]
fn every_line_is_applied_once_whatever_becomes_of_the_answers() {
    const LINES: usize = 30_000;
    let server = Server::start();
    let client = shop(&server);
    let attempts = AtomicUsize::new(0);
    let decide = |path: &str| match path.contains("_bulk").then(|| attempts.fetch_add(1, Relaxed) % 6) {
        Some(0) => Fate::Refuse(429),
        Some(1) => Fate::Refuse(503),
        Some(2) => Fate::TimeOut,
        Some(3) => Fate::HangUp,
        _ => Fate::Pass,
    };
    // These have no ids, and all batches are alike: a repeat would be counted, and so would one that was taken for one.
    let text = format!("{}\n", json!({"title": "oak table ".repeat(20)})).repeat(LINES);
    stdout(through(&client, decide, |url| import(url, &text, &[])));
    assert!(attempts.load(Relaxed) > 24);
    assert_eq!(client.get("/shop/_count").ok()["count"], LINES);
}

#[test]
fn the_last_line_with_an_id_wins_in_gzip_on_standard_input() {
    let server = Server::start();
    let client = shop(&server);
    let mut gzip = GzEncoder::new(tempfile::tempfile().unwrap(), Compression::fast());
    for line in 0..40_000 {
        let source = json!({"title": "oak table ".repeat(20), "price": line / 1000});
        writeln!(gzip, "{}", json!({"_id": line % 1000, "_source": source})).unwrap();
    }
    let mut file = gzip.finish().unwrap();
    file.rewind().unwrap();
    stdout(epochal().args(["import", "shop", "-", "--url", &client.url]).stdin(file).output().unwrap());
    assert_eq!(client.post("/shop/_count", json!({"query": {"term": {"price": 39}}})).ok()["count"], 1000);
}

#[test]
fn a_mistake_about_the_whole_file_stops_it_at_once() {
    let server = Server::start();
    let client = shop(&server);
    assert!(complaint(import("http://127.0.0.1:1", "{}", &[])).contains("127.0.0.1:1"));
    assert!(complaint(import(&client.url, "{\"index\": {}}\n{\"price\": 1}\n", &[])).contains("line 1 is an action"));
    assert_eq!(client.get("/shop/_count").ok()["count"], 0);
    let mut command = epochal();
    let mut command = command
        .args(["import", "Shop", "-", "--url", &client.url])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    command.stdin.take().unwrap().write_all(b"{}\n{}\n").unwrap();
    assert_eq!(complaint(command.wait_with_output().unwrap()).matches("must be lowercase").count(), 1);
}

#[test]
fn an_array_and_csv_are_loaded_with_their_own_ids() {
    let server = Server::start();
    let client = shop(&server);
    let array = "\u{feff}[\n {\"_id\": 1,\n  \"price\": 5},\n {\"_id\": 2, \"price\": \"cheap\"}\n]\n";
    assert!(complaint(import(&client.url, array, &[])).starts_with("item 2: "));
    assert_eq!(client.get("/shop/_source/1").text, r#"{"price":5}"#);

    let csv = "_id,sku,title,weight\r\n007,12,\"Oak, oiled\",3\r\n008,13,,2.5\r\n";
    stdout(import(&client.url, csv, &["--format", "csv"]));
    assert_eq!(client.get("/shop/_source/007").text, r#"{"sku":"12","title":"Oak, oiled","weight":3}"#);
    assert_eq!(client.post("/shop/_count", json!({"query": {"term": {"weight": 2.5}}})).ok()["count"], 1);
}

#[test]
fn it_stops_if_all_of_the_first_documents_fail() {
    let server = Server::start();
    let client = shop(&server);
    let text = "{\"price\": \"cheap\"}\n".repeat(5000) + "{}";
    let early = complaint(import(&client.url, &text, &[]));
    assert!(early.lines().count() == 101 && early.contains("the first 100 documents all failed"), "{early}");
    assert!(complaint(import(&client.url, &text, &["--keep-going"])).contains("left out: 5000"));
    assert_eq!(client.get("/shop/_count").ok()["count"], 1);
}

fn copy(from: &str, to: &Client, options: &[&str]) -> Output {
    epochal().args(["import", "--from", from, "--url", &to.url]).args(options).output().unwrap()
}

/// Another Epochal stands in for OpenSearch here. `testing/clients` copies from the real one.
fn stocked_source(server: &Server) -> Client {
    let source = server.client();
    let analysis = json!({"analyzer": {"folded": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]}}});
    let mappings = json!({"dynamic": false, "properties": {"title": {"type": "text", "analyzer": "folded"}}});
    let aliases = json!({"live": {"is_write_index": true}});
    source.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": mappings, "aliases": aliases})).ok();
    let lines = (0..250).flat_map(|id| [json!({"index": {"_id": id}}), json!({"title": "Café", "ignored": id})]);
    source.post_lines("/shop/_bulk", lines).ok();
    source.send("PUT", "/shop/_doc/odd?routing=r&version=41&version_type=external", "{\n\"price\": 1.10}").ok();
    source.put("/shop/_mapping", json!({"dynamic": "strict"})).ok();
    source
}

#[test]
fn an_index_is_copied_as_it_was_when_the_copy_began() {
    let servers = [Server::start(), Server::start()];
    let source = stocked_source(&servers[0]);
    let target = servers[1].client();
    let edit_meanwhile = |path: &str| {
        if path.starts_with("/_search/scroll") {
            source.post("/shop/_delete_by_query", json!({"query": {"match_all": {}}})).ok();
        }
        Fate::Pass
    };
    let output = through(&source, edit_meanwhile, |url| copy(&format!("{url}/live"), &target, &["--page-size", "60"]));
    assert_eq!(stdout(output), "Imported 251 documents into shop.\n");

    assert_eq!(target.get("/shop").ok(), source.get("/shop").ok());
    assert_eq!(target.post("/live/_count", json!({"query": {"match": {"title": "cafe"}}})).ok()["count"], 250);
    assert_eq!(target.get("/shop/_doc/odd?routing=r").ok()["_version"], 41);
    assert_eq!(target.get("/shop/_source/odd?routing=r").text, r#"{ "price": 1.10}"#);
    assert_eq!(source.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
    assert!(complaint(copy(&source.url, &target, &["shop"])).contains("already has shop"));
}

#[test]
fn a_copy_replaces_nothing_that_a_client_writes_meanwhile() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/shop/_doc/1?version=5&version_type=external", json!({"price": 1})).ok();
    let write_first = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            target.put("/shop/_doc/1", json!({"price": 2})).ok();
        }
        Fate::Pass
    };
    let from = format!("{}/shop", source.url);
    let copy = |url: &str| epochal().args(["import", "--from", &from, "--url", url]).output().unwrap();
    let copied = through(&target, write_first, copy);
    assert_eq!(target.get("/shop/_source/1").ok(), json!({"price": 2}));
    assert!(complaint(copied).contains("document already exists"));
}

#[test]
fn a_copy_that_loses_a_page_fails_and_gives_the_index_no_alias() {
    let servers = [Server::start(), Server::start()];
    let source = stocked_source(&servers[0]);
    let target = servers[1].client();
    let lose_pages = |path: &str| if path.starts_with("/_search/scroll") { Fate::HangUp } else { Fate::Pass };
    let output = through(&source, lose_pages, |url| {
        copy(&url.replace("//", "//me:hunter2@"), &target, &["shop", "--page-size", "120"])
    });
    let complaint = complaint(output);
    assert!(complaint.contains("the copy is unfinished") && !complaint.contains("hunter2"), "{complaint}");
    assert_eq!(target.get("/live/_count").status, 404);

    // It lacks the source's rules for unknown fields, so nothing may pass it for a whole index.
    for options in [&["shop"][..], &["shop", "--documents-only"]] {
        let refusal = super::complaint(copy(&source.url, &target, options));
        assert!(refusal.contains("shop is unfinished") && !refusal.contains("--documents-only"), "{refusal}");
    }
    target.put("/shop/_doc/new", json!({"colour": "red"})).expect(400);
    target.delete("/shop").ok();
    stdout(copy(&source.url, &target, &["shop"]));
    assert_eq!(target.get("/shop/_count").ok()["count"], 251);
}

#[test]
fn a_quote_that_is_never_closed_costs_one_row_and_is_reported() {
    let server = Server::start();
    let client = shop(&server);
    let csv = "sku,title\n1,Oak table\n2,\"12 inch pizza\n3,Chair\n4,\"Sofa, red\"\n5,\"Lamp\n6,Desk\n";
    let complaint = complaint(import(&client.url, csv, &["--format", "csv"]));
    assert!(complaint.starts_with("line 3: ") && complaint.contains("line 6: "), "{complaint}");
    assert_eq!(client.get("/shop/_count").ok()["count"], 4);
}

#[test]
fn a_line_whose_routing_is_too_long_or_would_replace_its_twin_is_reported() {
    let server = Server::start();
    let client = shop(&server);
    let line = |id: usize, routing: &str| json!({"_id": id, "_routing": routing, "_source": {"sku": routing}});
    let mut lines = Vec::from_iter((0..200).map(|id| json!({"_id": id, "_source": {}})));
    // The first twin is in an earlier bulk, and the second in the same.
    lines.extend([line(7, "r"), line(199, "r"), line(200, &"r".repeat(600)), line(201, "r"), line(201, "r")]);
    let complaint = complaint(import(&client.url, String::from_iter(lines.iter().map(|it| format!("{it}\n"))), &[]));
    let mut named = Vec::from_iter(complaint.lines().filter_map(|line| line.strip_prefix("line ")?.get(..3)));
    named.sort();
    assert_eq!(named, ["201", "202", "203"], "{complaint}");
    assert_eq!(client.get("/shop/_count").ok()["count"], 201);
    assert_eq!(client.get("/shop/_source/7").text, "{}");
}

#[test]
fn documents_alone_are_copied_with_their_versions_and_replace_what_has_a_higher_one() {
    let servers = [Server::start(), Server::start()];
    let source = stocked_source(&servers[0]);
    let target = servers[1].client();
    target.put("/shop/_doc/1?version=9&version_type=external", json!({})).ok();
    for _ in 0..2 {
        stdout(copy(&source.url, &target, &["shop", "--documents-only"]));
        assert_eq!(target.get("/shop/_doc/odd?routing=r").ok()["_version"], 41);
        assert_eq!(target.get("/shop/_source/1").ok(), source.get("/shop/_source/1").ok());
    }
    assert_eq!(target.get("/shop/_doc/1").ok()["_version"], 11);
}

#[test]
fn a_copy_or_a_restore_is_complete_although_a_client_deletes_what_it_has_brought() {
    let servers = [Server::start(), Server::start()];
    let source = stocked_source(&servers[0]);
    let target = servers[1].client();
    let dir = tempfile::tempdir().unwrap();
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let delete_one = |path: &str| {
        if path.contains("/_count") {
            target.delete("/shop/_doc/1").ok();
        }
        Fate::Pass
    };
    let documents_only = ["import", "shop", "--from", &source.url, "--documents-only"];
    for command in [&["restore", dir.path().to_str().unwrap()][..], &documents_only[..4], &documents_only] {
        if command == documents_only {
            target.put("/shop", json!({"aliases": {"live": {}}})).ok();
        }
        let output = through(&target, delete_one, |url| epochal().args(command).args(["--url", url]).output().unwrap());
        let notes = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && notes.contains("shop has 250 of 251 documents"), "{notes}");
        assert_eq!(target.get("/live/_count").ok()["count"], 250);
        assert_eq!(target.get("/_epochal/fills").ok()["fills"], json!([]));
        target.delete("/shop").ok();
    }
}

#[test]
fn a_copy_or_a_restore_that_lacks_a_document_fails_and_gives_no_aliases() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    source.put("/shop", json!({"aliases": {"live": {}}})).ok();
    source.put("/shop/_doc/1", json!({"price": 1})).ok();
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let error = json!({"type": "mapper_parsing_exception", "reason": "it does not fit"});
    let refusal = json!({"errors": true, "items": [{"index": {"_id": "1", "status": 400, "error": error}}]});
    let refuse = |path: &str| {
        let has_documents = path.starts_with("/shop/_bulk") || path.starts_with("/_epochal/restore/");
        if has_documents { Fate::Answer(refusal.to_string()) } else { Fate::Pass }
    };
    for (command, expected) in [
        (&["restore", dir.path().to_str().unwrap()][..], "shop has 0 documents, where the backup has 1"),
        (&["import", "shop", "--from", &source.url], "shop lacks some documents"),
    ] {
        let output = through(&target, refuse, |url| epochal().args(command).args(["--url", url]).output().unwrap());
        let complaint = complaint(output);
        assert!(complaint.contains(expected), "{complaint}");
        assert_eq!(target.get("/live/_count").status, 404);
        target.delete("/shop").ok();
    }
}

#[test]
fn documents_alone_spare_one_that_a_client_updates_to_what_it_is() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/shop/_doc/1", json!({"price": 2})).ok();
    target.put("/shop/_doc/1", json!({"price": 1})).ok();
    target.put("/shop/_doc/2", json!({"price": 1})).ok();
    let update = |id| target.post(&format!("/shop/_update/{id}"), json!({"doc": {"price": 1}})).ok()["result"].take();
    let results = OnceLock::new();
    let write = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            results.get_or_init(|| [update(1), update(1)]);
        }
        Fate::Pass
    };
    let output = through(&target, write, |url| copy(&source.url, &Client::new(url), &["shop", "--documents-only"]));
    assert_eq!(target.get("/shop/_source/1").ok(), json!({"price": 1}));
    assert!(complaint(output).contains("left out: 1"));
    assert_eq!(results.into_inner().unwrap(), ["updated", "noop"]);
    assert_eq!(target.get("/_epochal/fills").ok()["fills"], json!([]));
    assert_eq!(update(2), "noop");
}

#[test]
fn an_item_is_sent_again_for_its_status_and_never_for_its_words() {
    let server = Server::start();
    let client = shop(&server);
    for (status, kind, reason, count) in [
        (400, "mapper_parsing_exception", "failed to parse [send smaller bulks]", 0),
        (429, "rejected_execution_exception", "no room", 1),
        (429, "cluster_block_exception", "not yet", 2),
    ] {
        let refusal = json!({"items": [{"index": {"status": status, "error": {"type": kind, "reason": reason}}}]});
        let bulks = std::sync::atomic::AtomicUsize::new(0);
        let refuse = |path: &str| match path.starts_with("/shop/_bulk") && bulks.fetch_add(1, Relaxed) < 4 {
            true => Fate::Answer(refusal.to_string()),
            false => Fate::Pass,
        };
        let output = through(&client, refuse, |url| import(url, "{\"price\": 1}\n", &[]));
        assert_eq!((output.status.success(), bulks.into_inner()), if status == 429 { (true, 5) } else { (false, 1) });
        assert_eq!(client.get("/shop/_count").ok()["count"], count);
    }
}

#[test]
fn a_copy_bypasses_the_default_search_pipeline_of_its_source() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/shop/_doc/1", json!({"public": true})).ok();
    source.put("/shop/_doc/2", json!({"public": false})).ok();
    target.put("/shop", json!({})).ok();
    let with_pipeline = |path: &str| {
        if path.starts_with("/shop?") {
            let mut definition = source.get(path).ok();
            definition["shop"]["settings"]["index.search.default_pipeline"] = "only-public".into();
            Fate::Answer(definition.to_string())
        } else if path.starts_with("/shop/_search") {
            let filter = if path.contains("search_pipeline=_none") { "" } else { "&q=public:true" };
            Fate::Answer(source.get(&format!("/shop/_search?version=true{filter}")).ok().to_string())
        } else {
            Fate::Pass
        }
    };
    stdout(through(&source, with_pipeline, |url| copy(url, &target, &["shop", "--documents-only"])));
    assert_eq!(target.get("/shop/_count").ok()["count"], 2);
}

#[test]
fn documents_alone_go_to_no_index_that_takes_the_name_meanwhile() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/shop/_doc/1", json!({"price": 2})).ok();
    target.put("/meant", json!({"aliases": {"live": {}}})).ok();
    target.put("/other/_doc/1", json!({"price": 1})).ok();
    let copy_while = |change: &(dyn Fn() + Sync)| {
        let once = Once::new();
        let decide = |path: &str| {
            if path.starts_with("/live/_bulk") {
                once.call_once(change);
            }
            Fate::Pass
        };
        let from = format!("{}/shop", source.url);
        through(&target, decide, |url| copy(&from, &Client::new(url), &["live", "--documents-only"]))
    };
    let switch = json!([{"remove": {"index": "meant", "alias": "live"}}, {"add": {"index": "other", "alias": "live"}}]);
    stdout(copy_while(&|| drop(target.post("/_aliases", json!({"actions": switch})).ok())));
    assert_eq!(["meant", "other"].map(|it| target.get(&format!("/{it}/_source/1")).ok()["price"].take()), [2, 1]);

    assert!(complaint(copy_while(&|| drop(target.delete("/other").ok()))).contains("was deleted meanwhile"));
    assert_eq!(target.get("/live").status, 404);
}

#[test]
fn a_twin_is_found_in_the_index_that_takes_an_aliases_writes() {
    let server = Server::start();
    let client = server.client();
    for (index, id, takes_writes) in [("new", 1, true), ("old", 2, false)] {
        client.put(&format!("/{index}"), json!({"aliases": {"shop": {"is_write_index": takes_writes}}})).ok();
        client.put(&format!("/{index}/_doc/{id}"), json!({})).ok();
    }
    let lines = [1, 2].map(|id| format!("{}\n", json!({"_id": id, "_routing": "r", "_source": {"sku": "a"}})));
    let complaint = complaint(import(&client.url, lines.concat(), &[]));
    assert!(complaint.contains("line 1:") && !complaint.contains("line 2:"), "{complaint}");
    assert_eq!(client.get("/new/_source/1").text, "{}");
}

#[test]
fn a_version_or_a_routing_that_is_null_is_none() {
    let server = Server::start();
    stdout(import(&shop(&server).url, r#"{"_id": 1, "_version": null, "_routing": null, "_source": {}}"#, &[]));
}

#[test]
fn the_first_document_that_has_a_field_decides_its_type() {
    const FIELDS: usize = 12;
    let server = Server::start();
    let client = server.client();
    // Each field comes in a bulk's length after the last, with a fraction in its first document only.
    let line = |id: usize| {
        let (newest, is_first) = (id / 3000, id.is_multiple_of(3000));
        let price = if is_first { json!(9.5) } else { json!(10) };
        format!("{}\n", json!({"_id": id, format!("price{newest}"): price, "title": "oak table ".repeat(20)}))
    };
    stdout(import(&client.url, String::from_iter((0..FIELDS * 3000).map(line)), &[]));
    let fields = client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"].take();
    let types = Vec::from_iter((0..FIELDS).map(|number| &fields[format!("price{number}")]["type"]));
    assert_eq!(types, ["float"; FIELDS]);
    assert_eq!(client.get("/shop/_count").ok()["count"], FIELDS * 3000);
}

#[test]
fn a_cell_keeps_its_spelling_in_a_keyword_however_that_is_mapped() {
    let keyword = json!({"type": "keyword"});
    let size = |field: &Value| json!({"properties": {"shoe": {"properties": {"size": field}}}});
    let by_name = json!({"dynamic_templates": [{"sizes": {"match": "size", "mapping": keyword}}]});
    let template = |mappings: &Value| json!({"index_patterns": ["shop"], "template": {"mappings": mappings}});
    let setups = [
        vec![("/_index_template/shop", template(&size(&keyword)))],
        vec![("/_index_template/shop", template(&by_name))],
        vec![
            ("/shop-10", json!({"mappings": size(&keyword), "aliases": {"shop": {"is_write_index": true}}})),
            ("/shop-9", json!({"mappings": size(&json!({"type": "float"})), "aliases": {"shop": {}}})),
        ],
    ];
    for setup in setups {
        let server = Server::start();
        let client = server.client();
        setup.iter().for_each(|(path, body)| drop(client.put(path, body.clone()).ok()));
        stdout(import(&client.url, "_id,shoe.size\n1,7\n2,7.50\n", &["--format", "csv"]));
        let count = |query: Value| client.post("/shop/_count", json!({"query": query})).ok()["count"].take();
        assert_eq!(["7", "7.50"].map(|size| count(json!({"term": {"shoe.size": size}}))), [1, 1], "{setup:?}");
        assert_eq!(count(json!({"match_all": {}})), 2);
    }
}

#[test]
fn a_fraction_is_not_cut_off_because_the_first_rows_had_none() {
    let server = Server::start();
    let csv = format!("price\n{}10.0\n9.99\n", "10\n".repeat(1000));
    stdout(import(&server.client().url, csv, &["--format", "csv"]));
    let count = |price| server.client().get(&format!("/shop/_count?q=price:{price}")).ok()["count"].take();
    assert_eq!(["9", "9.99", "10"].map(count), [0, 1, 1001]);
}

#[test]
fn a_later_import_does_not_cut_off_the_fraction_that_the_first_refused() {
    let server = Server::start();
    let client = server.client();
    let all = format!("price\n{}9.99\n", "10\n".repeat(1000));
    stdout(import(&client.url, "price\n10\n", &["--format", "csv"]));
    for csv in [&all, &all, "price\n9.99\n"] {
        assert!(complaint(import(&client.url, csv, &["--format", "csv"])).contains("its [price] has a fraction"));
    }
    assert_eq!(client.get("/shop/_count?q=price:9").ok()["count"], 0);
}

#[test]
fn a_fraction_that_is_sent_as_a_string_is_not_cut_off_either() {
    let server = Server::start();
    let client = server.client();
    let mapped = json!({"properties": {"price": {"type": "long"}}});
    let by_template = json!({"dynamic_templates": [{"prices": {"match": "price", "mapping": {"type": "long"}}}]});
    let late = format!("name,price,unused\n{}lamp,7,\n1.5,9.99,\n1.5,8,\n", "lamp,,\n".repeat(1000));
    for (mappings, csv, options, loaded) in [
        (&mapped, "name, price\nlamp, 9.99\nlamp, 8\n", &[][..], 1),
        (&mapped, "name,price\nlamp,9.99\nlamp,8\n", &["--id-field", "price"], 1),
        (&by_template, "name,price\nlamp,9.99\nlamp,8\n", &["--id-field", "price"], 1),
        (&mapped, "name,price\nlamp,9007199254740993.5\nlamp,8\n", &[], 1),
        (&by_template, &late, &[], 1002),
        (&by_template, "name,price\nlamp,n/a\nlamp,9.99\nlamp,8\n", &[], 2),
        (&by_template, "name,price\nlamp,ask\nlamp,9.99\nlamp,8\n", &[], 1),
    ] {
        client.put("/shop", json!({"mappings": mappings})).ok();
        let complaint = complaint(import(&client.url, csv, &[&["--format", "csv"], options].concat()));
        assert!(complaint.contains("its [price] has a fraction"), "{complaint}");
        assert_eq!(client.get("/shop/_count").ok()["count"], loaded);
        assert!(!client.get("/shop/_mapping").text.contains("unused"));
        client.delete("/shop").ok();
    }
}

#[test]
fn no_row_of_csv_is_an_action_of_a_bulk() {
    let server = Server::start();
    let client = server.client();
    let csv = "title,update.version,index.parent\noak,1,a\n,2,\n,,b\n";
    assert_eq!(stdout(import(&client.url, csv, &["--format", "csv"])), "Imported 3 documents into shop.\n");
    assert_eq!(client.get("/shop/_count?q=update.version:2").ok()["count"], 1);
}

#[test]
fn a_source_is_refreshed_before_it_is_copied_or_else_is_not_copied() {
    let servers = [Server::start(), Server::start()];
    let source = stocked_source(&servers[0]);
    let target = servers[1].client();
    // This write stands for one that only a refresh brings to light.
    let write_at_refresh = |path: &str| {
        if path == "/shop/_refresh" {
            source.put("/shop/_doc/late", json!({})).ok();
        }
        Fate::Pass
    };
    stdout(through(&source, write_at_refresh, |url| copy(url, &target, &["shop"])));
    target.get("/shop/_doc/late").ok();

    target.delete("/shop").ok();
    let forbid_refresh = |path: &str| if path.ends_with("/_refresh") { Fate::Refuse(403) } else { Fate::Pass };
    assert!(complaint(through(&source, forbid_refresh, |url| copy(url, &target, &["shop"]))).contains("--no-refresh"));
    stdout(through(&source, forbid_refresh, |url| copy(url, &target, &["shop", "--no-refresh"])));
}

#[test]
fn a_source_that_replicates_segments_is_read_from_its_primaries() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/shop/_doc/1", json!({})).ok();
    let settings = json!({"index.replication.type": "SEGMENT"});
    let definition = json!({"shop": {"aliases": {}, "mappings": {}, "settings": settings}});
    let hits = json!({"total": {"value": 0}, "hits": []});
    let of_a_replica = json!({"timed_out": false, "_shards": {"total": 1, "successful": 1}, "hits": hits});
    let with_a_lagging_replica = |path: &str| match path.split_once('?') {
        Some(("/shop", _)) => Fate::Answer(definition.to_string()),
        Some(("/shop/_search", rest)) if !rest.contains("preference=_primary") => {
            Fate::Answer(of_a_replica.to_string())
        }
        _ => Fate::Pass,
    };
    stdout(through(&source, with_a_lagging_replica, |url| copy(url, &target, &["shop"])));
    target.get("/shop/_doc/1").ok();
}

/// Epochal has no alias with a filter, so here an index of that name has what one would show.
#[test]
fn an_alias_with_a_filter_is_copied_as_it_shows_its_index() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    for (index, seller) in [("orders", "ann"), ("orders", "bob"), ("ann", "ann")] {
        source.put(&format!("/{index}/_doc/{seller}"), json!({"seller": seller})).ok();
    }
    let alias = json!({"filter": {"term": {"seller": "ann"}}});
    let definition = json!({"orders": {"aliases": {"ann": alias}, "mappings": {}, "settings": {}}}).to_string();
    let as_alias = |path: &str| if path.starts_with("/ann?") { Fate::Answer(definition.clone()) } else { Fate::Pass };
    let copy = |options: &[&str]| through(&source, as_alias, |url| copy(&format!("{url}/ann"), &target, options));
    assert!(complaint(copy(&["--skip-unsupported"])).contains("shows only part of orders"));
    target.put("/anns", json!({})).ok();
    assert_eq!(stdout(copy(&["anns", "--documents-only"])), "Imported 1 documents into anns.\n");
}

/// Here too an index has what OpenSearch would show by that pattern.
#[test]
fn a_pattern_that_fits_only_an_alias_with_a_filter_does_not_pass_for_its_index() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    for (index, seller) in [("orders", "ann"), ("orders", "bob"), ("ann", "ann")] {
        source.put(&format!("/{index}/_doc/{seller}"), json!({"seller": seller})).ok();
    }
    let aliases = json!({"ann": {"filter": {"term": {"seller": "ann"}}}, "live": {}});
    let definition = json!({"orders": {"aliases": aliases, "mappings": {}, "settings": {}}}).to_string();
    let define =
        |path: &str| if path.contains("flat_settings") { Fate::Answer(definition.clone()) } else { Fate::Pass };
    let copy =
        |name, options: &[&str]| through(&source, define, |url| copy(&format!("{url}/{name}"), &target, options));
    for name in ["an*", "ann,ann", "ann"] {
        for options in [&["--skip-unsupported"][..], &["--skip-unsupported", "--check"], &["--documents-only"]] {
            assert!(complaint(copy(name, options)).contains("only part of orders"), "{name} {options:?}");
        }
    }
    assert_eq!(stdout(copy("orders", &["--skip-unsupported"])), "Imported 2 documents into orders.\n");
    stdout(copy("live", &["--skip-unsupported", "--check"]));
}

#[test]
fn an_action_of_a_bulk_is_known_whatever_its_options() {
    let server = Server::start();
    let client = shop(&server);
    for action in [
        json!({"index": {"_id": "1", "routing": "ann"}}),
        json!({"create": {"version": 3, "version_type": "external", "pipeline": "clean", "require_alias": false}}),
        json!({"update": {"_id": "1", "retry_on_conflict": 3, "if_seq_no": 1, "if_primary_term": 1}}),
    ] {
        assert!(complaint(import(&client.url, format!("{action}\n{{}}\n"), &[])).contains("line 1 is an action"));
    }
    assert_eq!(client.get("/shop/_count").ok()["count"], 0);
}

#[test]
fn columns_with_dots_make_objects() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"place": {"type": "geo_point"}, "parts": {"type": "nested"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let csv = "seller.name,place.lat,item.sku,seller.home.zip,place.lon,parts.count,seller.rank,seller.home\n\
               ann,1.5,007,01067,2.5,4,1,\n\
               ,,8,,,,2,\n\
               bob,,9,10115,,,3,here\n";
    let complaint = complaint(import(&client.url, csv, &["--format", "csv", "--id-field", "item.sku"]));
    assert!(complaint.starts_with("line 4: it has both [seller.home] and [seller.home.zip]"), "{complaint}");
    let whole = json!({
        "seller": {"name": "ann", "home": {"zip": "01067"}, "rank": 1},
        "place": {"lat": 1.5, "lon": 2.5},
        "item": {"sku": "007"},
        "parts": {"count": 4},
    });
    assert_eq!(client.get("/shop/_source/007").text, whole.to_string());
    assert_eq!(client.get("/shop/_source/8").text, r#"{"seller":{"rank":2},"item":{"sku":"8"}}"#);

    client.post("/shop/_update/007", json!({"doc": {"seller": {"name": "eve"}}})).ok();
    assert_eq!(client.get("/shop/_count?q=seller.name:ann").ok()["count"], 0);
}

#[test]
fn a_line_that_is_sent_again_in_a_smaller_bulk_does_not_replace_a_later_one() {
    let server = Server::start();
    let client = shop(&server);
    let bulks = AtomicUsize::new(0);
    // The first item is over the budget, of which enough is left for the second.
    let take_the_second = |path: &str| {
        if !path.starts_with("/shop/_bulk") || bulks.fetch_add(1, Relaxed) > 0 {
            return Fate::Pass;
        }
        client.put("/shop/_doc/1", json!({"price": 2})).ok();
        let error = json!({"type": "rejected_execution_exception", "reason": "not applied"});
        Fate::Answer(
            json!({"items": [{"index": {"status": 429, "error": error}}, {"index": {"status": 201}}]}).to_string(),
        )
    };
    let lines = "{\"_id\": 1, \"price\": 1}\n{\"_id\": 1, \"price\": 2}\n";
    let output = through(&client, take_the_second, |url| import(url, lines, &[]));
    assert_eq!(stdout(output), "Imported 2 documents into shop.\n");
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 2}));
}

#[test]
fn fields_that_are_left_out_of_the_source_are_lost_only_by_who_says_so() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    source.put("/lean/_doc/1", json!({"title": "table"})).ok();
    for (filter, named) in [("excludes", "description"), ("includes", "title")] {
        target.put("/made", json!({})).ok();
        let mappings = json!({"_source": {filter: [named]}});
        let definition = json!({"lean": {"aliases": {}, "mappings": mappings, "settings": {}}}).to_string();
        let as_lean =
            |path: &str| if path.starts_with("/lean?") { Fate::Answer(definition.clone()) } else { Fate::Pass };
        let copy = |options: &[&str]| through(&source, as_lean, |url| copy(&format!("{url}/lean"), &target, options));
        let ways = [&["--skip-unsupported"][..], &["--skip-unsupported", "--check"], &["made", "--documents-only"]];
        for options in ways {
            let complaint = complaint(copy(options));
            assert!(complaint.contains(named) && complaint.contains("--partial-source"), "{complaint}");
        }
        assert_eq!(target.get("/_count").ok()["count"], 0);
        for options in ways {
            stdout(copy(&[options, &["--partial-source"]].concat()));
        }
        assert_eq!(target.get("/_count").ok()["count"], 2);
        target.delete("/lean").ok();
        target.delete("/made").ok();
    }
}

#[test]
fn a_copy_brings_back_what_was_deleted_before_it_began_and_nothing_that_was_deleted_since() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    for id in ["before", "since", "twice", "absent"] {
        source.put(&format!("/shop/_doc/{id}?version=5&version_type=external"), json!({"price": 1})).ok();
    }
    for id in ["before", "since", "twice"] {
        target.put(&format!("/shop/_doc/{id}"), json!({"price": 0})).ok();
    }
    target.delete("/shop/_doc/before").ok();
    target.delete("/shop/_doc/twice").ok();
    let (before_bulks, before_replacement) = (Once::new(), Once::new());
    let has_looked = AtomicBool::new(false);
    let delete = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            before_bulks.call_once(|| {
                target.delete("/shop/_doc/since").ok();
                target.delete("/shop/_doc/absent").expect(404);
            });
            if has_looked.load(Relaxed) {
                before_replacement.call_once(|| drop(target.delete("/shop/_doc/twice").expect(404)));
            }
        }
        has_looked.fetch_or(path.contains("/_mget"), Relaxed);
        Fate::Pass
    };
    let output = through(&target, delete, |url| copy(&source.url, &Client::new(url), &["shop", "--documents-only"]));
    for id in ["since", "twice", "absent"] {
        assert_eq!(target.get(&format!("/shop/_doc/{id}")).status, 404, "{id}");
    }
    assert_eq!(target.get("/shop/_doc/before").ok()["_version"], 5);
    assert!(complaint(output).contains("left out: 3"));
}

#[test]
fn documents_alone_replace_nothing_that_a_client_writes_meanwhile() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let versioned = |id: &str, number: u64| format!("/shop/_doc/{id}?version={number}&version_type=external");
    for id in ["higher", "lower", "deleted", "edited", "edited-late", "untouched"] {
        source.put(&versioned(id, 5), json!({"price": 1})).ok();
    }
    for id in ["edited", "edited-late", "untouched"] {
        target.put(&format!("/shop/_doc/{id}"), json!({"price": 0})).ok();
    }
    // The first is before any bulk, and the second between a document's lookup and its replacement.
    let (before_bulks, before_replacement) = (Once::new(), Once::new());
    let has_looked = AtomicBool::new(false);
    let write = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            before_bulks.call_once(|| {
                target.put(&versioned("higher", 6), json!({"price": 2})).ok();
                target.put("/shop/_doc/lower", json!({"price": 2})).ok();
                target.put("/shop/_doc/edited", json!({"price": 2})).ok();
                target.delete(&versioned("deleted", 6)).expect(404);
            });
            if has_looked.load(Relaxed) {
                before_replacement.call_once(|| drop(target.put("/shop/_doc/edited-late", json!({"price": 2})).ok()));
            }
        }
        has_looked.fetch_or(path.contains("/_mget"), Relaxed);
        Fate::Pass
    };
    let output = through(&target, write, |url| copy(&source.url, &Client::new(url), &["shop", "--documents-only"]));
    for id in ["higher", "lower", "edited", "edited-late"] {
        assert_eq!(target.get(&format!("/shop/_source/{id}")).ok(), json!({"price": 2}), "{id}");
    }
    target.get("/shop/_doc/deleted").expect(404);
    let untouched = target.get("/shop/_doc/untouched").ok();
    assert_eq!((&untouched["_source"], &untouched["_version"]), (&json!({"price": 1}), &json!(5)));
    assert!(complaint(output).contains("left out: 5"));
}

//! Small requests that make much: each is held to its account and to its timeout.

use super::overload::cramped_shop;
use super::*;
use crate::harness::wait_until;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

#[track_caller]
fn never_fits(reply: Reply) {
    refused(reply, 400, "illegal_argument_exception", "--memory");
}

fn empty_histograms(searches: usize) -> impl Iterator<Item = Value> {
    let histogram = json!({"field": "price", "interval": 1, "extended_bounds": {"min": 0, "max": 65_000}});
    let search = [json!({}), json!({"size": 0, "aggs": {"a": {"histogram": histogram}}})];
    std::iter::repeat_n(search, searches).flatten()
}

#[test]
fn a_request_whose_parts_could_never_fit_together_is_refused_whole() {
    let (_cluster, client) = cramped_shop();
    client.put("/shop/_doc/long?timeout=30s", json!({"title": "a ".repeat(30_000)})).ok();

    let tree = format!(r#"{{"query":{{"terms":{{"price":[{}0]}}}}}}"#, r#"{"":0},"#.repeat(200_000));
    never_fits(client.send("POST", "/shop/_search?timeout=30s", tree));

    client.post_lines("/shop/_msearch?timeout=30s", empty_histograms(1)).ok();
    never_fits(client.post_lines("/shop/_msearch?timeout=30s", empty_histograms(20)));

    let highlighted = |tag: String| {
        let highlight = json!({"fields": {"title": {}}, "number_of_fragments": 0, "pre_tags": tag, "post_tags": tag});
        client.post("/shop/_search?timeout=30s", json!({"query": {"match": {"title": "a"}}, "highlight": highlight}))
    };
    highlighted("*".into()).ok();
    never_fits(highlighted("\u{1}".repeat(256)));

    never_fits(client.post("/shop/_mget?timeout=30s", json!({"ids": vec!["long"; 2000]})));
    never_fits(client.post(&format!("/{}/_mget?timeout=30s", "x".repeat(20_000)), json!({"ids": vec!["1"; 10_000]})));

    let is_too_large = |reply| refused(reply, 413, "content_too_long_exception", "--memory");
    is_too_large(client.send("POST", "/shop/_bulk?timeout=30s", "{\"index\":{}}\n{}\n".repeat(400_000)));
    let piped = format!("/shop/_bulk?timeout=30s&pipeline={}", "p".repeat(20_000));
    is_too_large(client.send("POST", &piped, "{\"index\":{}}\n{}\n".repeat(10_000)));

    // A document that adds a field is analyzed on the gateway, here once for each of 500 fields.
    let copies = Value::from_iter((0..500).map(|n| (format!("f{n}"), json!({"type": "text"}))));
    client.put("/wide", json!({"mappings": {"properties": {"title": {"type": "text", "fields": copies}}}})).ok();
    client.put("/wide/_settings", json!({"mapping.document_cost.limit": 320_000_000})).ok();
    let title: String = (0..30_000).map(|n| format!("w{n} ")).collect();
    never_fits(client.put("/wide/_doc/1?timeout=30s", json!({"new": 1, "title": title})));

    assert_eq!(count(&client), 1);
    assert_still_serves(&client);
}

#[test]
fn buckets_and_sort_values_are_charged_for_where_they_are_collected() {
    let (_cluster, client) = cramped_shop();
    client.put("/skus", json!({"mappings": {"properties": {"sku": {"type": "keyword", "index": false}}}})).ok();
    let items = (0..300).flat_map(|n| [json!({"index": {}}), json!({"sku": format!("{n}{}", "x".repeat(10_000))})]);
    client.post_lines("/skus/_bulk?timeout=30s", items).ok();
    let facets = |count| {
        let aggs =
            Value::from_iter((0..count).map(|n| (format!("a{n}"), json!({"terms": {"field": "sku", "size": 1}}))));
        client.post("/skus/_search?timeout=30s", json!({"size": 0, "aggs": aggs}))
    };
    facets(1).ok();
    never_fits(facets(64));
    // The other steps of that search outlast its refusal, and until they end the node may have no room for this one's.
    let mut sorted = None;
    crate::harness::wait_until("there is room", || {
        let reply = client.post("/skus/_search?timeout=30s", json!({"size": 300, "sort": vec!["sku"; 32]}));
        sorted.insert(reply).status != 429
    });
    never_fits(sorted.unwrap());
    assert_still_serves(&client);
}

#[test]
fn passes_that_wait_for_their_turns_are_charged_for() {
    let (_cluster, client) = cramped_shop();
    client.put("/shop/_doc/0", json!({"title": "oak"})).ok();
    // Each list of ids drives a pass in each group, and each pass carries all the lists.
    let ids = json!({"ids": {"values": Vec::from_iter((0..1000).map(|id| id.to_string()))}});
    let search = |clauses| json!({"query": {"bool": {"should": vec![&ids; clauses]}}, "aggs": {"a": {"terms": {"field": "tags"}}}});
    assert_eq!(hits(&client.post("/shop/_search?timeout=30s", search(2)).ok()).len(), 1);
    never_fits(client.post("/shop/_search?timeout=30s", search(100)));
}

#[test]
fn profiles_are_charged_for_the_shards_that_they_list() {
    let (_cluster, client) = cramped_shop();
    client.put("/shop/_doc/0", json!({"tags": "oak"})).ok();
    let searches = |profile: bool| {
        let search = json!({"query": {"prefix": {"tags": "o"}}, "profile": profile});
        client.post_lines("/shop/_msearch?timeout=30s", std::iter::repeat_n([json!({}), search], 400).flatten())
    };
    searches(false).ok();
    never_fits(searches(true));
}

#[test]
fn a_phrase_finds_its_matches_among_several_pages_of_candidates() {
    let (_cluster, client) = cramped_shop();
    let title = |n: usize| if n.is_multiple_of(3) { "elm ash" } else { "ash elm" };
    let items = (0..9000).flat_map(|n| [json!({"index": {}}), json!({"title": title(n)})]);
    client.post_lines("/shop/_bulk?timeout=30s", items).ok();
    let counted =
        client.post("/shop/_count?timeout=30s", json!({"query": {"match_phrase": {"title": "elm ash"}}})).ok();
    assert_eq!(counted["count"], 3000);
}

#[test]
fn checking_a_long_phrase_stops_at_the_timeout() {
    let (_cluster, client) = cramped_shop();
    for id in 0..4 {
        client.put(&format!("/shop/_doc/long{id}?timeout=30s"), json!({"title": "a ".repeat(1_000_000)})).ok();
    }
    // To check them all takes four thousand million comparisons.
    let search = json!({"_source": false, "query": {"match_phrase": {"title": "a ".repeat(1000)}}});
    let began = Instant::now();
    refused(client.post("/shop/_search?timeout=1s", search), 429, "rejected_execution_exception", "own work");
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
}

#[test]
fn a_step_over_huge_arrays_stops_at_the_timeout_and_a_cheaper_one_is_exact() {
    let (_cluster, client) = cramped_shop();
    for id in 0..16 {
        client.put(&format!("/shop/_doc/{id}?timeout=30s"), json!({"price": Vec::from_iter(0..100_000)})).ok();
    }
    let count_where = |clauses: u64, timeout: &str| {
        let range = |n| json!({"range": {"price": {"gte": 2 * n, "lte": 2 * n + 1}}});
        let filter =
            json!({"bool": {"should": Vec::from_iter((0..clauses).map(range)), "minimum_should_match": clauses}});
        client.post(&format!("/shop/_count?timeout={timeout}"), json!({"query": {"bool": {"filter": filter}}}))
    };
    // Each reads 1,600 million values, from rows so few that no pause comes between them. Only two at a time may
    // run on a replica, so if they went on, the last count would not get its turn.
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| refused(count_where(1000, "500ms"), 429, "rejected_execution_exception", "own work"));
        }
    });
    // This one is sent as a short step, is abandoned, and is sent again as a long one.
    assert_eq!(count_where(20, "5s").ok()["count"], 16);
    assert_still_serves(&client);
}

#[test]
fn unread_answers_hold_their_memory_but_leave_most_of_it_to_bulks() {
    let (_cluster, client) = cramped_shop();
    client.send("PUT", "/shop/_doc/1?timeout=30s", format!("{{{}}}", " ".repeat(500_000))).ok();
    for id in 0..21 {
        client.send("PUT", &format!("/pages/_doc/{id}?timeout=30s"), format!("{{{}}}", " ".repeat(500_000))).ok();
    }
    let mget = json!({"ids": vec!["1"; 20]}).to_string();
    let head = "POST /shop/_mget?timeout=30s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json";
    let mut unread = Vec::new();
    loop {
        assert!(unread.len() < 20, "200 MB of answers are waiting");
        let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
        write!(stream, "{head}\r\nContent-Length: {}\r\n\r\n{mget}", mget.len()).unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        if status.ends_with(b"429") {
            break;
        }
        assert!(status.ends_with(b"200"));
        unread.push(stream);
    }

    assert_eq!(client.get("/pages/_search?size=21&scroll=1h&timeout=30s").status, 429);
    wait_until("the refused scroll is closed", || client.get("/_search/point_in_time/_all").ok()["pits"] == json!([]));

    // Each item is charged about 1 KB, and one request may have 74 MB.
    let bulk = |items| {
        let body = "{\"delete\":{\"_id\":\"x\"}}\n".repeat(items) + "{\"index\":{}}\n{}\n";
        client.send("POST", "/shop/_bulk?timeout=30s", body)
    };
    refused(bulk(70_000), 429, "rejected_execution_exception", "MB");
    assert_still_serves(&client);
    assert_eq!(count(&client), 2);
    bulk(35_000).ok();

    drop(unread);
    wait_until("there is room again", || bulk(70_000).status == 200);
    assert_eq!(count(&client), 4);
    client.send("POST", "/shop/_mget?timeout=30s", mget).ok();
}

#[test]
fn a_write_is_answered_though_its_answer_cannot_be_laid_out() {
    let (_cluster, client) = cramped_shop();
    client.put("/deep", json!({"mappings": {"dynamic": false}})).ok();
    let source = format!(r#"{{"a":{}{}0{}}}"#, "[".repeat(90), "0,".repeat(300_000), "]".repeat(90));
    client.send("PUT", "/deep/_doc/1?timeout=30s", source).ok();
    let reply = client.post("/deep/_update/1?timeout=30s&pretty&_source=true", json!({"doc": {"b": 1}}));
    assert!(reply.text.len() < 1 << 20);
    assert_eq!(reply.ok()["_version"], 2);
}

#[test]
fn highlighting_ends_at_the_timeout_and_holds_nobody_up() {
    let (_server, client) = shop();
    let lines = (0..200).flat_map(|_| [json!({"index": {}}), json!({"title": "oak tables ".repeat(1000)})]);
    client.post_lines("/shop/_bulk?timeout=30s", lines).ok();
    // This would compare 400,000 words with each of 1,000 others, which takes minutes.
    let near = |n| json!({"fuzzy": {"title": {"value": format!("table{n}"), "fuzziness": 2, "max_expansions": 1}}});
    let should: Vec<_> = (0..1000).map(near).chain([json!({"match": {"title": "oak"}})]).collect();
    let search = json!({"size": 200, "query": {"bool": {"should": should}}, "highlight": {"fields": {"title": {}}}});
    std::thread::scope(|scope| {
        let slow = scope.spawn(|| {
            let began = Instant::now();
            (client.post("/shop/_search?timeout=2s", search).status, began.elapsed())
        });
        while !slow.is_finished() {
            assert_still_serves(&client);
        }
        let (status, time) = slow.join().unwrap();
        assert!(status == 429 && time < Duration::from_secs(5), "{status} after {time:?}");
    });
}

#[test]
fn what_an_analyzer_makes_of_the_prefixes_in_a_query_string_is_charged_for() {
    let (_cluster, client) = cramped_shop();
    let analysis = json!({
        "char_filter": {"swell": {"type": "mapping", "mappings": [format!("w => {}", "w".repeat(10_000))]}},
        "analyzer": {
            "once": {"char_filter": ["swell"], "tokenizer": "keyword"},
            "twice": {"char_filter": ["swell", "swell"], "tokenizer": "keyword"},
        },
    });
    let mappings = json!({"properties": {"title": {"type": "text"}}});
    client.put("/swollen", json!({"settings": {"analysis": analysis}, "mappings": mappings})).ok();
    let search = |analyzer: &str, text: String| {
        let query = json!({"simple_query_string": {"query": text, "fields": ["title"], "analyzer": analyzer}});
        client.post("/swollen/_validate/query?explain&timeout=30s", json!({"query": query})).ok()["explanations"][0]
            .take()
    };
    assert_eq!(search("once", "w*".into())["valid"], true);
    for verdict in [search("twice", "w*".into()), search("once", "wwwwwwww* ".repeat(1000))] {
        let error = verdict["error"].as_str().unwrap_or_default();
        assert!(error.contains("too costly") || error.contains("--memory"), "{verdict}");
    }
}

/// As the restore of a backup with those rules does. Analyzers that are added to the index get them too.
fn create_with_the_rules_of_version_7(client: &Client) {
    let filter = json!({"type": "pattern_replace", "pattern": "a"});
    let analysis =
        json!({"filter": {"first": filter}, "analyzer": {"first": {"tokenizer": "keyword", "filter": ["first"]}}});
    let mappings = json!({"properties": {"title": {"type": "text", "analyzer": "first"}}});
    let definition = json!({"settings": {"analysis": analysis}, "mappings": mappings});
    client.with_header("Epochal-Restoring", "true").put("/older", definition).ok();
}

/// Only the rules of version 7 take so long. Java's classes need no folding.
#[test]
fn patterns_whose_case_would_take_seconds_to_ignore_are_refused() {
    let server = Server::start();
    let client = server.client();
    create_with_the_rules_of_version_7(&client);
    let analyze = |patterns: Vec<String>| {
        let filter = |(number, pattern)| (format!("f{number}"), json!({"type": "pattern_replace", "pattern": pattern}));
        let filters = serde_json::Map::from_iter((0..).zip(patterns).map(filter));
        let mine = json!({"tokenizer": "keyword", "filter": Vec::from_iter(filters.keys())});
        client.put("/older/_settings?timeout=30s", json!({"analysis": {"filter": filters, "analyzer": {"mine": mine}}}))
    };
    analyze(vec![r"(?i)[^\p{L}\d]+|[\s\S]x|".to_owned() + &"[^a]".repeat(20)]).ok();
    let wide = [r"\p{Any}", r"[\x00-\x{10ffff}]", "[[^a]b&&c]", r"[a\D]"];
    for class in wide {
        let reply = analyze(vec![format!("(?i:{})", class.repeat(40))]);
        assert!(reply.status == 400 && reply.text.contains("ignore case"), "{class}: {}", reply.text);
    }
    let together = analyze(Vec::from_iter((0..16).map(|number| format!("(?i){}{number}", wide[0].repeat(3)))));
    assert!(together.status == 400 && together.text.contains("ignore case"), "{}", together.text);
}

#[test]
fn the_limit_on_ignoring_case_spares_cheap_classes_and_backups() {
    let server = Server::start();
    let client = server.client();
    let with = |pattern: String| {
        let filter = json!({"type": "pattern_replace", "pattern": pattern});
        json!({"settings": {"analysis": {"filter": {"mine": filter}}}})
    };
    create_with_the_rules_of_version_7(&client);
    client.put("/older/_settings?timeout=60s", with(format!("(?i){}", r"\S\W[\s\S]".repeat(20)))).ok();

    let mut costly = with(format!("(?i){}", r"\p{Any}".repeat(33)));
    let reply = client.put("/older/_settings?timeout=60s", costly.clone());
    assert!(reply.status == 400 && reply.text.contains("ignore case"), "{}", reply.text);
    let restoring = client.with_header("Epochal-Restoring", "true");
    restoring.put("/old?timeout=5m", costly.clone()).ok();
    costly["index_patterns"] = "old-*".into();
    restoring.put("/_template/old?timeout=5m", costly).ok();
}

#[test]
fn a_status_that_is_sent_in_batches_is_whole_though_a_later_one_has_no_shards() {
    let (cluster, client) = cramped_shop();
    for number in 0..120 {
        client.put(&format!("/{number}{}?timeout=30s", "x".repeat(240)), json!({})).ok();
    }
    const ALL: usize = 121 * 240;
    let shards_in = |status: &str| status.matches(r#""postings_written""#).count();
    // An answer to HTTP/1.0 has no chunks, and ends with its connection.
    let ask = || {
        let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
        write!(stream, "GET /_epochal/status?timeout=30s HTTP/1.0\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let read = |mut stream: TcpStream| {
        let mut text = String::new();
        stream.read_to_string(&mut text).unwrap();
        text
    };
    let mut unread = Vec::new();
    wait_until("a status with every shard is sent in batches", || {
        unread.push(ask());
        let text = read(ask());
        !text.contains("content-length") && shards_in(&text) == ALL
    });
    let mut slow = None;
    wait_until("another is begun", || {
        unread.push(ask());
        let (stream, mut head) = (ask(), [0; 512]);
        let length = stream.peek(&mut head).unwrap();
        slow = Some(stream);
        length == head.len() && !String::from_utf8_lossy(&head).contains("content-length")
    });
    (1..3).for_each(|node| cluster.kill(node));
    wait_until("a status has no shards", || client.get("/_epochal/status").ok()["shards"] == json!([]));
    assert_eq!(shards_in(&read(slow.unwrap())), ALL);
}

#[test]
fn descriptions_of_many_indexes_that_nobody_reads_stay_within_the_accounts() {
    let (_cluster, client) = cramped_shop();
    let field = |number| (format!("{number}{}", "f".repeat(200)), json!({"type": "keyword"}));
    for number in 0..120 {
        let mappings = json!({"properties": serde_json::Map::from_iter((0..100).map(field))});
        client.put(&format!("/{number}{}?timeout=30s", "x".repeat(240)), json!({"mappings": mappings})).ok();
    }
    let mut names =
        Vec::from_iter((0..120).map(|number| format!("{number}{}", "x".repeat(240))).chain(["shop".into()]));
    names.sort();
    let shards_of = |name| (0..240).map(move |shard| json!([name, shard]));
    let all_shards = Vec::from_iter(names.iter().flat_map(shards_of));
    let held_bytes = || {
        let metrics = client.get("/metrics/gateway").text;
        let gauge = metrics.lines().find_map(|line| line.strip_prefix("epochal_request_memory_bytes "));
        gauge.unwrap().parse::<f64>().unwrap() as usize
    };
    for (path, statuses) in [("/_epochal/status", &["200"][..]), ("/_mapping", &["200", "429"])] {
        let ask_and_leave_unread = |_| {
            let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
            write!(stream, "GET {path}?timeout=30s HTTP/1.1\r\n\r\n").unwrap();
            let mut head = [0; "HTTP/1.1 200".len()];
            stream.read_exact(&mut head).unwrap();
            assert!(statuses.iter().any(|status| head.ends_with(status.as_bytes())), "{path}: {head:?}");
            stream
        };
        let _unread = Vec::from_iter((0..50).map(ask_and_leave_unread));
        assert!(held_bytes() < 85 << 20, "{path}: {} bytes", held_bytes());
        // It lacks the shards of a group that was slow to answer, whatever the memory.
        wait_until("the status has every shard, beside the answers that are unread", || {
            let status = client.get("/_epochal/status").ok();
            let shards = status["shards"].as_array().unwrap().iter();
            shards.map(|it| json!([it["index"], it["shard"]])).eq(all_shards.iter().cloned())
        });
    }
}

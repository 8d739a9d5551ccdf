//! Bad input gets an error that names its cause, changes nothing, and stops nothing.

use super::*;

#[test]
fn what_is_not_supported_is_refused_by_name() {
    let (_server, client) = shop();
    for (method, path, body, cause) in [
        ("GET", "/_cat/recovery", "", "/_cat/recovery"),
        ("PUT", "/shop/_mapping", r#"{"_size":{"enabled":true}}"#, "[_size]"),
        ("GET", "/shop,other/_doc/1", "", "several indexes"),
        ("GET", "/shop*/_search?expand_wildcards=frozen", "", "[frozen]"),
        ("PUT", "/*/_mapping", "{}", "several indexes"),
        ("GET", "/shop/_search?df=title", "", "[df]"),
        ("GET", "/shop/_search?scroll=soon", "", "[scroll]"),
        ("GET", "/shop/_search?min_epoch=soon", "", "[min_epoch]"),
        ("GET", "/shop/_search?timeout=5", "", "[timeout]"),
        ("POST", "/shop/_search", r#"{"collapse":{}}"#, "[collapse]"),
        ("POST", "/shop/_search", r#"{"query":{"span_term":{"tags":"a*"}}}"#, "[span_term]"),
        ("POST", "/shop/_search", r#"{"query":{"term":{"price":"cheap"}}}"#, "cheap"),
        ("POST", "/shop/_search", r#"{"aggs":{"a":{"rare_terms":{"field":"price"}}}}"#, "[rare_terms]"),
        ("POST", "/shop/_search", r#"{"size":1,"size":2}"#, "duplicate field [size]"),
        ("POST", "/shop/_search", r#"{"query":"#, "EOF"),
        ("POST", "/shop/_search", "[]", "an object"),
        ("POST", "/_search", r#"{"pit":{"id":"mine"}}"#, "[mine]"),
        ("POST", "/shop/_count", r#"{"size":1}"#, "[size]"),
        ("POST", "/shop/_mget", r#"{"docs":[{"_id":"1","parent":"r"}]}"#, "[parent]"),
        ("PUT", "/shop/_doc/1?pipeline=p", "{}", "pipeline with id [p]"),
        ("PUT", "/shop/_doc/1?version=7", "{}", "internal versioning"),
        ("PUT", "/shop/_doc/1?refresh=soon", "{}", "[refresh]"),
        ("PUT", "/shop/_doc/1?if_seq_no=1", "{}", "if_primary_term"),
        ("PUT", "/shop/_doc/1", "", "body is required"),
        ("PUT", &format!("/shop/_doc/{}", "a".repeat(513)), "{}", "512"),
        ("POST", "/shop/_bulk", "{\"index\":{}}\n{}", "newline"),
        ("POST", "/shop/_bulk", "{\"index\":{}}\n{}\n{\"upsert\":{}}\n{}\n", "line [3]"),
        ("POST", "/_bulk", "{\"index\":{}}\n{}\n", "index is missing"),
    ] {
        let reply = client.send(method, path, body);
        let named = reply.json["error"]["reason"].as_str().is_some_and(|reason| reason.contains(cause));
        assert!(reply.status == 400 && named, "{method} {path} {body}: {}", reply.text);
    }
    assert_eq!(count(&client), 0);
}

#[test]
fn a_bad_document_leaves_the_old_one() {
    let (mut server, client) = shop();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    let put = |body: &[u8]| client.send("PUT", "/shop/_doc/1", body);
    let bottomless = format!(r#"{{"tags":{}{}}}"#, "[".repeat(100_000), "]".repeat(100_000));
    for body in [&b"{\"price\":"[..], b"7", b"{} {}", b"{\"title\":\"\xff\"}", bottomless.as_bytes()] {
        refused(put(body), 400, "mapper_parsing_exception", "");
    }
    refused(put(br#"{"price":"cheap"}"#), 400, "mapper_parsing_exception", "[price]");
    refused(put(br#"{"price":3000000000}"#), 400, "mapper_parsing_exception", "[price]");
    client.put("/shop/_mapping", json!({"dynamic": "strict"})).ok();
    refused(put(br#"{"colour":"red"}"#), 400, "strict_dynamic_mapping_exception", "[colour]");
    let huge_keyword = client.put("/shop/_doc/1", json!({"tags": "a".repeat(40_000)}));
    assert!(huge_keyword.status == 400 && huge_keyword.text.contains("[tags]"), "{}", huge_keyword.text);
    for patch in [r#"{"price":{}}"#, &bottomless] {
        refused(
            client.send("POST", "/shop/_update/1", format!(r#"{{"doc":{patch}}}"#)),
            400,
            "mapper_parsing_exception",
            "",
        );
    }

    // The bad writes are in the log, and are met again here.
    server.restart();
    let client = server.client();
    let kept = client.get("/shop/_doc/1").ok();
    assert_eq!((&kept["_source"], &kept["_version"]), (&json!({"price": 1}), &json!(1)));
    assert_still_serves(&client);
}

#[test]
fn queries_are_answered_up_to_their_limits_and_refused_beyond() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"title": "w0 w1", "tags": "t0"})).ok();
    let nested = |depth| {
        let open = r#"{"bool":{"boost":1.1,"should":{"term":{"title":"w1"}},"must":"#.repeat(depth);
        client.send(
            "POST",
            "/shop/_search",
            format!(r#"{{"query":{open}{{"term":{{"tags":"t0"}}}}{}}}"#, "}}".repeat(depth)),
        )
    };
    assert_eq!(ids(&nested(30).ok()), ["1"]);
    refused(nested(31), 400, "illegal_argument_exception", "nested too deeply");
    refused(nested(50_000), 400, "json_parse_exception", "nested too deeply");

    let search = |query| client.post("/shop/_search?timeout=25s", json!({"query": query}));
    let list = |prefix, count| (0..count).map(|n| format!("{prefix}{n}")).collect::<Vec<_>>();
    assert_eq!(ids(&search(json!({"match": {"title": list("w", 1024).join(" ")}})).ok()), ["1"]);
    refused(search(json!({"match": {"title": list("w", 1025).join(" ")}})), 400, "too_many_clauses", "1024");
    assert_eq!(ids(&search(json!({"terms": {"tags": list("t", 65_536)}})).ok()), ["1"]);
    refused(search(json!({"terms": {"tags": list("t", 65_537)}})), 400, "query_shard_exception", "65536");
    assert_still_serves(&client);
}

#[test]
fn a_large_document_is_stored_whole() {
    let (_server, client) = shop();
    let document = json!({"title": (0..300_000).map(|n| format!("word{} ", n % 50_000)).collect::<String>()});
    client.put("/shop/_doc/1?timeout=25s", document.clone()).ok();
    let answer = client.post("/shop/_search", json!({"query": {"match": {"title": "word49999"}}})).ok();
    assert!(hits(&answer)[0]["_source"] == document);
}

#[test]
fn a_time_zone_cannot_be_a_rule_that_never_settles() {
    let (_server, client) = shop();
    let bounds = json!({"min": 1_710_054_000_000_u64, "max": 1_710_054_000_000_u64});
    let histogram = json!({"field": "made", "time_zone": "AAA0BBB5,M3.2.0,365", "fixed_interval": "1000d", "extended_bounds": bounds});
    let refusal = client.post("/shop/_search", json!({"aggs": {"a": {"date_histogram": histogram}}}));
    assert!(refusal.status == 400 && refusal.text.contains("[time_zone]"), "{}", refusal.text);
}

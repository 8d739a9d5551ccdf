//! Which indexes and documents a list of names stands for, with patterns and exclusions.

use super::*;

const ILLEGAL: &str = "illegal_argument_exception";

/// Four indexes, each with the documents `b`, `g` and `r`. An alias with a filter finds one of those.
fn colours() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let only = |colour: &str| json!({"filter": {"ids": {"values": [colour]}}});
    for (index, aliases) in [
        ("f-1", json!({"f-mixed": only("r"), "g-one": only("g"), "g-two": only("b")})),
        ("i2", json!({"f-mixed": only("r"), "f-green": only("g")})),
        ("i3", json!({"f-mixed": only("r")})),
        ("i4", json!({"f-plain": {}, "f-blue": only("b")})),
    ] {
        client.put(&format!("/{index}"), json!({"aliases": aliases})).ok();
        let lines = ["b", "g", "r"].into_iter().flat_map(|id| [json!({"index": {"_id": id}}), json!({})]);
        client.post_lines(&format!("/{index}/_bulk"), lines).ok();
    }
    (server, client)
}

/// Such as `i2:gr i3:r`.
fn summary(hits: &[Value]) -> String {
    let mut found = std::collections::BTreeMap::<_, std::collections::BTreeSet<_>>::new();
    for hit in hits {
        found.entry(hit["_index"].as_str().unwrap()).or_default().insert(hit["_id"].as_str().unwrap());
    }
    Vec::from_iter(found.into_iter().map(|(index, ids)| format!("{index}:{}", String::from_iter(ids)))).join(" ")
}

fn found(client: &Client, names: &str) -> String {
    summary(hits(&client.get(&format!("/{names}/_search?size=20")).ok()))
}

#[test]
fn exclusions_find_what_opensearchs_do() {
    let (_server, client) = colours();
    // These are the answers of OpenSearch 3.9.
    for (names, wanted) in [
        ("f-*", "f-1:bgr i2:gr i3:r i4:bgr"),
        ("f-*,-f-mixed", "f-1:bgr i2:g i3:bgr i4:bgr"),
        ("f-*,-f-mix*", "i4:bgr"),
        ("f-*,-f-plain", "f-1:bgr i2:gr i3:r i4:b"),
        ("f-*,-i2", "f-1:bgr i3:r i4:bgr"),
        ("f-mixed,g-*,-f-mixed", "f-1:bg"),
        ("f-green,g-*,-i2", "f-1:bg i2:g"),
        ("g-*,-g-one", "f-1:b"),
        ("g-*,-g-one,-g-two", "f-1:bgr"),
        ("g-*,-g-o*", ""),
        ("g-*,-f-1,g-two", "f-1:bg"),
        ("i*,-f-mixed", "i2:bgr i3:bgr i4:bgr"),
    ] {
        assert_eq!(found(&client, names), wanted, "{names}");
        let described = client.get(&format!("/{names}/_mapping")).ok();
        assert_eq!(described.as_object().unwrap().len(), wanted.split_whitespace().count(), "{names}");

        let (mut page, mut scrolled) = (client.get(&format!("/{names}/_search?size=2&scroll=1m")).ok(), Vec::new());
        while !hits(&page).is_empty() {
            scrolled.extend_from_slice(hits(&page));
            page = client.post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
        }
        assert_eq!(summary(&scrolled), wanted, "{names}");
    }
}

#[test]
fn a_write_by_a_query_refuses_an_exclusion_that_would_not_spare_its_index() {
    let (_server, client) = colours();
    let all = || json!({"query": {"match_all": {}}});
    for names in ["f-*,-f-mixed", "f-*,-f-plain", "i*,-f-green", "g-*,-g-one,-g-two", "f-green,g-*,-i2"] {
        for verb in ["_delete_by_query", "_update_by_query"] {
            refused(client.post(&format!("/{names}/{verb}"), all()), 400, ILLEGAL, "does not spare");
        }
    }
    assert_eq!(found(&client, "*"), "f-1:bgr i2:bgr i3:bgr i4:bgr");
    client.post("/g-*,-g-one/_delete_by_query", all()).ok();
    client.post("/i*,-i2,-f-pl*/_delete_by_query", all()).ok();
    assert_eq!(found(&client, "*"), "f-1:gr i2:bgr i4:bgr");
}

#[test]
fn no_request_that_deletes_or_changes_passes_over_what_looks_like_an_exclusion() {
    let (_server, client) = colours();
    for names in [
        "i2,i3,-i3*",
        "i2,i3,-i3",
        "i*,%20-i3*",
        "i*,-%20i3*",
        "i*,-i3*%20",
        "i*,--i3*",
        "i*,+-i3*",
        "i*,-+i3*",
        "-i3*,i*",
    ] {
        for (method, path, body) in [
            ("DELETE", "", ""),
            ("POST", "/_delete_by_query", r#"{"query":{"match_all":{}}}"#),
            ("POST", "/_update_by_query", ""),
            ("POST", "/_close", ""),
            ("PUT", "/_block/write", ""),
            ("PUT", "/_settings", r#"{"blocks.write":true}"#),
        ] {
            let reply = client.send(method, &format!("/{names}{path}?ignore_unavailable=true"), body);
            refused(reply, 400, ILLEGAL, "would spare nothing");
        }
    }
    let unexpanded = client.send("POST", "/x*,f-mixed,-i3*/_delete_by_query?q=*&expand_wildcards=none", "");
    refused(unexpanded, 400, ILLEGAL, "would spare nothing");
    let only_closed = client.send("POST", "/x*,f-mixed,-i3*/_delete_by_query?q=*&expand_wildcards=closed", "");
    refused(only_closed, 400, ILLEGAL, "does not spare");
    client.send("POST", "/i*,-i3*/_open?expand_wildcards=closed", "").ok();
    assert_eq!(found(&client, "*"), "f-1:bgr i2:bgr i3:bgr i4:bgr");
    assert_eq!(found(&client, "i2,i3,-i3*"), "i2:bgr i3:bgr");
    client.put("/i3/_doc/r", json!({})).ok();
}

#[test]
fn indexes_are_deleted_by_a_list_or_a_pattern_all_or_none() {
    let (_server, client) = colours();
    let left = || client.get("/_cat/indices?h=index&s=index").text.replace('\n', " ");
    refused(client.delete("/i2,i9"), 404, "index_not_found_exception", "[i9]");
    refused(client.delete("/i2,f-plain"), 400, ILLEGAL, "matches an alias");
    refused(client.delete("/i*,-f-plain?ignore_unavailable=true"), 400, ILLEGAL, "matches an alias");
    refused(client.delete("/i*,-f-pl*"), 400, ILLEGAL, "does not spare");
    refused(client.delete("/g-*?allow_no_indices=false"), 404, "index_not_found_exception", "[g-*]");
    assert_eq!(left(), "f-1 i2 i3 i4 ");

    // Its aliases fit the pattern too, and count for nothing.
    client.delete("/f-*").ok();
    assert_eq!(left(), "i2 i3 i4 ");
    for (names, rest) in [("i*,-i4", "i4 "), ("new-*", "i4 ")] {
        let keyed = client.with_header("Idempotency-Key", names);
        keyed.delete(&format!("/{names}")).ok();
        assert_eq!(left(), rest);
    }
    for (names, made) in [("i*,-i4", "i2"), ("new-*", "new-1")] {
        client.put(&format!("/{made}"), json!({})).ok();
        client.with_header("Idempotency-Key", names).delete(&format!("/{names}")).ok();
    }
    assert_eq!(left(), "i2 i4 new-1 ");
    client.delete("/i2,i9,new-1?ignore_unavailable=true").ok();
    assert_eq!(left(), "i4 ");
}

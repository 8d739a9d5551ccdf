//! The less usual ways in which a request can say something. Each is read as OpenSearch reads it, or refused.

use super::*;

#[test]
fn date_math_in_a_name_is_refused_wherever_it_would_find_nothing() {
    let (_server, client) = shop();
    let name = "%3Clogs-%7Bnow%2Fd%7D%3E";
    for reply in [
        client.get("/shop,%3Clogs-%7Bnow%2Fd%7D*%3E/_count"),
        client.get(&format!("/{name}/_search?ignore_unavailable=true")),
        client.post(&format!("/*,-{name}/_delete_by_query?ignore_unavailable=true&q=*"), json!({})),
        client.get(&format!("/{name}/_doc/1")),
        client.delete(&format!("/{name}/_doc/1")),
        client.delete(&format!("/{name}?ignore_unavailable=true")),
    ] {
        refused(reply, 400, "illegal_argument_exception", "date math");
    }
}

#[test]
fn no_condition_of_a_write_is_dropped_in_silence() {
    let (_server, client) = shop();
    let conditional = client.with_header("If-Match", "7");
    for reply in [conditional.put("/shop/_doc/1", json!({})), conditional.get("/shop/_doc/1")] {
        refused(reply, 400, "illegal_argument_exception", "If-Match");
    }
    for header in ["If-None-Match", "If-Unmodified-Since", "If-Modified-Since", "If-Range", "Content-Range"] {
        let conditional = client.with_header(header, "7");
        let bulk = conditional.post_lines("/shop/_bulk", [json!({"index": {}}), json!({})]);
        for reply in [conditional.put("/shop/_doc/1", json!({})), bulk, conditional.delete("/shop")] {
            refused(reply, 400, "illegal_argument_exception", header);
        }
    }
    // A cache may ask whether an answer has changed, and is always given it whole.
    client.with_header("If-None-Match", "\"7\"").get("/shop/_count").ok();
    refused(client.with_header("If-None-Match", "*").get("/shop/_doc/1"), 400, "illegal_argument_exception", "If-None");
    assert_eq!(count(&client), 0);
    for path in ["/shop/_doc", "/shop/_update_by_query"] {
        let write = |copies| client.post(&format!("{path}?wait_for_active_shards={copies}"), json!({}));
        refused(write("zz"), 400, "illegal_argument_exception", "wait_for_active_shards");
        let warned = ["1", "all", "7"].map(write).map(|reply| (reply.header("Warning").is_some(), reply.ok()).0);
        assert_eq!(warned, [false, false, true], "{path}");
    }
}

#[test]
fn a_bulk_may_quote_its_numbers_and_flags_and_begin_with_a_byte_order_mark() {
    let (_server, client) = shop();
    let lines = r#"{"index": {"_id": "a", "version": "9007199254740993", "version_type": "external", "require_alias": "false"}}
        {}
        {"delete": {"_id": "b", "version": 5.0, "version_type": "external", "if_seq_no": null}}
        {"update": {"_id": "c", "retry_on_conflict": "3"}}
        {"doc": {}, "doc_as_upsert": "true"}"#;
    let items = client.send("POST", "/shop/_bulk", format!("\u{feff}{lines}\n")).ok()["items"].take();
    let versions = [&items[0]["index"], &items[1]["delete"], &items[2]["update"]].map(|item| &item["_version"]);
    assert_eq!(versions, [9007199254740993u64, 5, 1]);
    let fraction = json!({"delete": {"_id": "a", "version": 5.5, "version_type": "external"}});
    refused(client.post_lines("/shop/_bulk", [fraction]), 400, "illegal_argument_exception", "[5.5]");
}

#[test]
fn a_table_is_json_for_whoever_accepts_just_that() {
    let (_server, client) = shop();
    let table = |accepted, more| client.with_header("Accept", accepted).get(&format!("/_cat/indices?h=index{more}"));
    assert_eq!(table("application/json", "").ok(), json!([{"index": "shop"}]));
    assert_eq!([table("application/json", "&format=text").text, table("*/*", "").text], ["shop\n"; 2]);
}

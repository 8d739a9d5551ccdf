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
    assert_eq!(count(&client), 0);
    for path in ["/shop/_doc", "/shop/_update_by_query"] {
        let write = |copies| client.post(&format!("{path}?wait_for_active_shards={copies}"), json!({}));
        refused(write("zz"), 400, "illegal_argument_exception", "wait_for_active_shards");
        let warned = ["1", "all", "7"].map(write).map(|reply| (reply.header("Warning").is_some(), reply.ok()).0);
        assert_eq!(warned, [false, false, true], "{path}");
    }
}

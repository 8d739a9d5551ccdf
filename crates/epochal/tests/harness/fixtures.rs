//! The small data directories in `tests/formats`, one for each cluster version.

use super::Server;
use epochal_compat::ClusterVersion;
use serde_json::{Value, json};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// These are in segments, and the others only in the logs.
pub const FLUSHED: Range<u64> = 0..300;
pub const LOGGED: Range<u64> = 300..320;
/// One of each.
pub const DELETED: [u64; 2] = [7, 301];

pub fn fixture(name: impl std::fmt::Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/{name}"))
}

pub fn listing(number: u64) -> Value {
    let colour = ["red", "green", "blue"][number as usize % 3];
    json!({"title": format!("{colour} lamp number {number}"), "colour": colour, "price": number})
}

/// Takes a server of this build on such a directory, and the version that it must be at.
pub fn search_write_and_upgrade(mut server: Server, version: ClusterVersion) {
    let client = server.client();
    let cluster_version = || client.get("/_epochal/status").ok()["cluster_version"].take();
    assert_eq!(cluster_version(), version.0);
    let red_prices = || {
        let search = json!({"query": {"match": {"title": "red"}}, "sort": ["price"], "size": 500});
        let found = client.post("/current/_search", search).ok();
        Vec::from_iter(
            found["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_source"]["price"].as_u64().unwrap()),
        )
    };
    let expected = Vec::from_iter((FLUSHED.start..LOGGED.end).step_by(3));
    assert_eq!(red_prices(), expected);
    assert_eq!(client.get("/shop/_count").ok()["count"], LOGGED.end - DELETED.len() as u64);
    assert_eq!(client.get("/shop/_doc/5").ok()["_source"], listing(5));
    for number in DELETED {
        client.get(&format!("/shop/_doc/{number}")).expect(404);
    }

    assert_eq!(client.put("/shop/_doc/0", listing(1)).ok()["_version"], 2);
    assert_eq!(red_prices(), expected[1..]);

    client.send("POST", "/_epochal/upgrade/finish", "").ok();
    client.put("/shop/_doc/3", listing(1)).ok();
    server.restart();
    assert_eq!(cluster_version(), ClusterVersion::NEWEST.0);
    assert_eq!(red_prices(), expected[2..]);
}

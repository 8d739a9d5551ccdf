//! Times what a gateway and a replica do with one listing: `cargo bench -p epochal-source`.

#![expect(clippy::disallowed_methods, reason = "a benchmark runs in real time")]

use epochal_model::SourceFilter;
use epochal_source::{Analysis, Discovery, Projection, merge, parse_mapping};
use serde_json::{Value, json};
use std::hint::black_box;
use std::time::Instant;

fn main() {
    let schema = parse_mapping(&json!({"properties": {
        "title": {"type": "text"}, "tags": {"type": "keyword", "doc_values": false},
        "category": {"type": "keyword"}, "seller": {"type": "keyword", "doc_values": false},
        "price": {"type": "integer"}, "rank": {"type": "integer"}, "listed_at": {"type": "long"},
        "rev": {"type": "integer", "index": false, "doc_values": false}}}))
    .unwrap();
    // Enough different listings that the branch predictor cannot learn them.
    let listings: Vec<Vec<u8>> = (1..=4096).map(listing).collect();
    println!("{} bytes a listing", listings.iter().map(Vec::len).sum::<usize>() / listings.len());

    let mut analysis = Analysis::default();
    time("analysis", &listings, |source| analysis.read(&schema, source).unwrap());
    let mut discovery = Discovery::new(&schema);
    time("glance", &listings, |source| discovery.read(source).unwrap());
    let patches = vec![br#"{"price":1234,"rev":8}"#.to_vec(); 4096];
    time("glance at a patch", &patches, |patch| discovery.read(patch).unwrap());
    time("merge", &listings, |source| drop(black_box(merge(source, br#"{"price":1234,"rev":8}"#))));

    let filter = SourceFilter::Paths { includes: ["title", "price", "rev"].map(String::from).into(), excludes: vec![] };
    let mut out = Vec::new();
    time("projection", &listings, |source| {
        out.clear();
        Projection::new(&filter).apply(source, &mut out);
    });
    time("serde_json tree", &listings, |source| drop(black_box(serde_json::from_slice::<Value>(source))));
}

fn listing(seed: u64) -> Vec<u8> {
    let mut state = seed;
    let mut below = |limit: u64| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % limit
    };
    let mut word =
        |longest: u64| (0..4 + below(longest - 3)).map(|_| char::from(b'a' + below(26) as u8)).collect::<String>();
    let title = (0..18).map(|_| word(10)).collect::<Vec<_>>().join(" ");
    let tags: Vec<String> = (0..13).map(|_| word(18)).collect();
    let listing = json!({
        "title": title, "tags": tags, "category": format!("c{}", below(500)), "seller": format!("s{}", below(500_000)),
        "price": below(50_000), "rank": below(1_000_000), "listed_at": 1_700_000_000_000 + below(1 << 30), "rev": 7,
    });
    listing.to_string().into_bytes()
}

/// Prints the best of many passes, as the others have been disturbed.
fn time(name: &str, listings: &[Vec<u8>], mut job: impl FnMut(&[u8])) {
    let pass = |_| {
        let start = Instant::now();
        listings.iter().for_each(|source| job(black_box(source)));
        start.elapsed() / listings.len() as u32
    };
    println!("{name}: {:?}", (0..100).map(pass).min().unwrap());
}

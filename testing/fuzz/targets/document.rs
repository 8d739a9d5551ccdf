//! Our own JSON reader, as documents meet it. An input is a source, and on a second line a partial update.
//!
//! What is accepted must stay JSON when it is filtered or updated.

#![no_main]

use epochal_model::{Schema, SourceFilter};
use epochal_source::{Analysis, Discovery, Projection, merge, parse_mapping};
use serde::de::IgnoredAny;
use std::sync::LazyLock;

static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let mappings = include_str!("../../../crates/epochal/tests/api/recorded/mappings.json");
    parse_mapping(&serde_json::from_str(mappings).unwrap()).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.splitn(2, |&byte| byte == b'\n');
    let source = lines.next().unwrap_or_default();
    let patch = lines.next().unwrap_or_default();
    let mut discovery = Discovery::new(&SCHEMA);
    if discovery.read(source).is_ok() {
        discovery.finish();
    }
    if Analysis::default().read(&SCHEMA, source).is_err() {
        return;
    }
    assert_json(source);

    let paths = |paths: &[&str]| paths.iter().map(|&path| path.into()).collect();
    let filter = SourceFilter::Paths { includes: paths(&["t*", "seller.*"]), excludes: paths(&["*.name"]) };
    let mut filtered = Vec::new();
    Projection::new(&filter).apply(source, &mut filtered);
    assert_json(&filtered);

    if let Ok(Some(merged)) = merge(source, patch) {
        assert_json(&merged);
        let _ = Analysis::default().read(&SCHEMA, &merged);
    }
});

fn assert_json(bytes: &[u8]) {
    serde_json::from_slice::<IgnoredAny>(bytes).unwrap();
}

//! Painless. An input is a script, and after a zero byte the document that it edits.
//!
//! It must end within its cost, come out the same twice, and store only JSON.

#![no_main]

use epochal_model::cost::CostMeter;
use epochal_script::{Context, Edit, update};

libfuzzer_sys::fuzz_target!(|input: &str| {
    let (script, source) = input.split_once('\0').unwrap_or((input, r#"{"stock":3,"tags":["a","é"],"price":1.10}"#));
    let run = || {
        let meter = CostMeter::new(2_000_000);
        let context = Context { source: source.as_bytes(), version: Some(1), ..Context::default() };
        let edited = update(script, br#"{"n":2,"list":[1,"a"]}"#, context, &meter);
        (edited.map(|edited| edited.edit), meter.spent())
    };
    let outcome = run();
    assert_eq!(outcome, run());
    let is_json = |text: &[u8]| serde_json::from_slice::<serde::de::IgnoredAny>(text).is_ok();
    if let (Ok(Edit::Store(edited)), true) = (outcome.0, is_json(source.as_bytes())) {
        assert!(is_json(&edited));
    }
});

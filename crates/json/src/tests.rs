use super::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const RESERVED: &str = "$serde_json::private::RawValue";

/// It fails if any crate of the build turns on `raw_value` or `arbitrary_precision`.
#[test]
fn no_key_means_anything_to_serde_json() {
    for key in [RESERVED, "$serde_json::private::Number"] {
        let (value, text) = (json!([{key: "1"}]), format!(r#"[{{"{key}":"1"}}]"#));
        assert_eq!(text.parse::<Value>().unwrap(), value);
        assert_eq!(from_str::<Raw>(&text).unwrap().get(), text);
    }
}

#[derive(Debug, PartialEq, serde::Deserialize)]
enum Verb {
    Stop,
    Go(Parts),
}

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Parts {
    by_number: BTreeMap<u64, Option<String>>,
    pair: (i128, bool),
    any: Value,
}

#[test]
fn every_small_change_of_a_text_is_read_as_serde_json_reads_it() {
    let text =
        br#"["Stop", {"Go": {"by_number": {"1": null, "20": "a\n"}, "pair": [-3, true], "x": [], "any": {"a": 1.5}}}]"#;
    assert!(from_slice::<Vec<Verb>>(text).is_ok());
    for at in 0..text.len() {
        for (removed, inserted) in b"{}[],:\" 1n\\\x0c\xff".chunks(1).flat_map(|it| [(0, it), (1, it), (1, &[][..])]) {
            let changed = [&text[..at], inserted, &text[at + removed..]].concat();
            let (own, theirs) = (from_slice::<Vec<Verb>>(&changed), serde_json::from_slice::<Vec<Verb>>(&changed));
            assert_eq!(own.ok(), theirs.ok(), "{}", String::from_utf8_lossy(&changed));
        }
    }
}

#[test]
fn an_error_has_its_position_in_the_whole_text() {
    for text in ["[1,\n 2, \"x\"]", "[1,\n 2, }"] {
        let (own, theirs) = (from_str::<Vec<u8>>(text), serde_json::from_str::<Vec<u8>>(text));
        assert_eq!(own.unwrap_err().to_string(), theirs.unwrap_err().to_string());
    }
}

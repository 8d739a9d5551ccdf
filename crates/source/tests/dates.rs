//! Dates are read and written in each format as OpenSearch does.
//!
//! Each line of `dates.jsonl` has a format, a value, and what OpenSearch 3.9 made of it unless it refused it: the key of its bucket,
//! the last millisecond that a `term` query for it matches, and the bucket's `key_as_string`.

use epochal_model::Field;
use epochal_source::{key_as_string, parse_mapping, parse_term};
use proptest::prelude::*;
use serde_json::json;

fn field(format: &str) -> Option<Field> {
    parse_mapping(&json!({"properties": {"at": {"type": "date", "format": format}}})).ok()?.fields.pop()
}

fn read(field: &Field, value: &str) -> Option<(i64, i64, String)> {
    let (first, last) = parse_term(field, &value.into()).ok()??.into_inner();
    Some((first, last, key_as_string(field, first)?))
}

#[test]
fn each_format_is_that_of_opensearch() {
    let differences = include_str!("dates.jsonl").lines().filter_map(|line| {
        let (format, value, expected): (String, String, _) = serde_json::from_str(line).unwrap();
        let found = read(&field(&format).expect(line), &value);
        (found != expected).then(|| format!("{line}, but here {found:?}\n"))
    });
    let differences = String::from_iter(differences);
    assert!(differences.is_empty(), "{differences}");
}

/// OpenSearch stores these times too, but cannot search for them.
#[test]
fn a_clock_of_twelve_hours_starts_at_twelve() {
    let field = field("h:mm a").unwrap();
    for (time, minutes) in [("12:08 AM", 8), ("7:00 AM", 420), ("12:08 PM", 728), ("11:59 PM", 1439)] {
        assert_eq!(read(&field, time), Some((minutes * 60_000, minutes * 60_000 + 59_999, time.into())));
    }
}

#[test]
fn a_format_that_would_be_misread_is_refused() {
    for format in ["", "yyyy||", "YYYY-ww", "week_date", "yyyy]", "[yyyy", "yyyy'T", "hh:mm", "ss.fff", "SSSSSSSSSS"] {
        assert_eq!(field(format), None, "{format}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn no_format_or_value_causes_a_panic(
        format in "(y{1,4}|M{1,4}|d|DDD|EEE|H|h a|S{1,9}|XXX|VV|\\[d\\]|'é'|[-' é\\[\\]]){1,4}|epoch_second",
        value in "([0-9]{1,10}|[-+.:é Z]|May|Mon|PM){0,5}",
        millis: i64,
    ) {
        if let Some(field) = field(&format) {
            read(&field, &value);
            read(&field, &key_as_string(&field, millis).unwrap());
        }
    }
}

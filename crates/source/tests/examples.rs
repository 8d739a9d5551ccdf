//! What is accepted and refused, case by case.

use epochal_model::{ErrorKind, FieldKind, FieldKind::*, Schema, number};
use epochal_source::*;
use serde_json::{Value, json};
use std::ops::Bound::{Excluded, Included, Unbounded};

fn schema() -> Schema {
    let mut properties =
        json!({"object": {"properties": {"inner": {"type": "long", "index": false, "doc_values": false}}}});
    for name in ["text", "keyword", "integer", "long", "float", "double", "date", "boolean"] {
        properties[name] = json!({"type": name});
    }
    parse_mapping(&json!({"dynamic": "strict", "properties": properties})).unwrap()
}

/// How a value of a document comes back in a hit's `sort`, or as a date's `key_as_string`.
fn stored(field: &str, value: &str) -> Option<String> {
    let schema = schema();
    let mut analysis = Analysis::default();
    let kind = schema.find(field).unwrap().1.kind;
    analysis.read(&schema, format!(r#"{{"{field}": {value}}}"#).as_bytes()).ok()?;
    let render = |(_, covered)| match covered {
        Covered::Number(number) => key_as_string(kind, number).unwrap_or(render_sort_value(kind, number).to_string()),
        Covered::Keyword(bytes) => String::from_utf8(bytes.into()).unwrap(),
    };
    Some(analysis.covered().map(render).collect::<Vec<_>>().join(" "))
}

#[test]
fn values_are_coerced_as_in_opensearch() {
    for (field, value, expected) in [
        ("integer", r#"[" 5 ", "1e2", -1.9, "", null, [5]]"#, "-1 5 5 100"),
        ("long", "[9223372036854775807, 9007199254740993.5]", "9007199254740993 9223372036854775807"),
        ("float", r#"[0.1, "16777217", -0, -0.0]"#, "-0.0 0.0 0.1 16777216.0"),
        ("double", "16777217", "16777217.0"),
        ("boolean", r#"["true", ""]"#, "false true"),
        ("keyword", r#"[1.50, 1e2, true, "\u00e9"]"#, "1.50 1e2 true é"),
        ("date", "2024", "2024-01-01T00:00:00.000Z"),
        ("date", "20245", "1970-01-01T00:00:20.245Z"),
        ("date", "-1.5", "1969-12-31T23:59:59.998Z"),
        ("date", "9223372036854775807", "+292278994-08-17T07:12:55.807Z"),
        ("date", r#""-0005""#, "-0005-01-01T00:00:00.000Z"),
        ("date", r#""2024-03T10""#, "2024-03-01T10:00:00.000Z"),
        ("date", r#""2024-03-05T10:00+0130""#, "2024-03-05T08:30:00.000Z"),
        ("date", r#""2024-02-29T23:00:00,1239-01:00""#, "2024-03-01T00:00:00.123Z"),
    ] {
        assert_eq!(stored(field, value).as_deref(), Some(expected), "{field} {value}");
    }
    for (field, values) in [
        ("integer", json!([2147483648_i64, 2147483647.5, true, "five", {}])),
        ("long", json!([9223372036854775808_u64, 1e30])),
        ("float", json!([1e39, "NaN", "inf"])),
        ("boolean", json!([1, "True"])),
        ("date", json!(["", "1e3", "2024-02-30", "2024-03-05Z", "2024-03-05T24:00:00", "2024-03-05 10:00", "20é4"])),
    ] {
        values
            .as_array()
            .unwrap()
            .iter()
            .for_each(|value| assert_eq!(stored(field, &value.to_string()), None, "{value}"));
    }
}

#[test]
fn a_bad_document_is_told_the_cause() {
    let deep = format!(r#"{{"long": {}"#, "[".repeat(1_000_000));
    let immense = json!({"keyword": "k".repeat(32_767)}).to_string();
    let long_number = json!({"long": "9".repeat(1_000_000)}).to_string();
    for (source, cause) in [
        (&b""[..], "must be a JSON object"),
        (b"[{}]", "must be a JSON object"),
        (b"{} {}", "after the document's end"),
        (b"{\"text\": \"\xff\"}", "invalid UTF-8 at byte 10"),
        (br#"{"\ud800": "text"}"#, "invalid escape"),
        (br#"{"text": "\ud800\ud8"}"#, "invalid escape"),
        (br#"{"long": 1, "\u006cong": 2}"#, "duplicate field [long]"),
        (br#"{"_id": "1"}"#, "[_id] is a metadata field"),
        (br#"{"": 1}"#, "is empty"),
        (br#"{"long.x": 1}"#, "not an object"),
        (br#"{"object": [1]}"#, "[object] is mapped as an object"),
        (br#"{"object.inner": "x"}"#, "field [object.inner] of type [long]"),
        (deep.as_bytes(), "depth limit"),
        (immense.as_bytes(), "32767 bytes"),
        (long_number.as_bytes(), "out of range for a long"),
    ] {
        let error = Analysis::default().read(&schema(), source).unwrap_err();
        assert!(error.kind == ErrorKind::BadDocument && error.reason.contains(cause), "{error} lacks {cause}");
        assert!(error.reason.len() < 300);
    }
    assert!(merge(b"{}", deep.as_bytes()).unwrap_err().reason.contains("depth limit"));

    let error = Analysis::default().read(&schema(), br#"{"object": {"colour": 1}}"#).unwrap_err();
    assert!(error.kind == ErrorKind::UnmappedField && error.reason.contains("[object.colour]"));
}

#[test]
fn a_merge_keeps_the_text_of_what_it_does_not_change() {
    let source = br#"{"a": 1.50, "b": {"c": [ 1, "\u0041" ], "d": 1}, "e": [{"x": 1, "y": 2}]}"#;
    assert_eq!(merge(source, br#"{"e":[{"y":2,"x":1}],"b":{"c":[1,"A"]},"a":1.50}"#), Ok(None));
    let merged = merge(source, br#"{"z": null, "b": {"d": 1.0}, "a": 1.50, "y": 0}"#).unwrap().unwrap();
    let expected = r#"{"a":1.50,"b":{"c":[ 1, "\u0041" ],"d":1.0},"e":[{"x": 1, "y": 2}],"z":null,"y":0}"#;
    assert_eq!(str::from_utf8(&merged), Ok(expected));
}

#[test]
fn bounds_round_as_in_opensearch() {
    let millis = |date: &str| parse_number(Date, &date.into()).unwrap().unwrap();
    let float = |value: f32| number::from_f64(value.into());
    let day = json!("2024-03-05");
    let start = millis("2024-03-05T00");
    let end = millis("2024-03-05T23:59:59.999");
    assert_eq!(parse_term(Date, &day), Ok(Some(start..=end)));
    assert_eq!(parse_range(Date, Excluded(&day), Unbounded), Ok(Some(end + 1..=i64::MAX)));
    assert_eq!(parse_range(Date, Unbounded, Excluded(&day)), Ok(Some(i64::MIN..=start - 1)));
    assert_eq!(parse_term(Date, &json!("2024-03")), parse_term(Date, &json!("2024-03-01")));
    assert!(parse_term(Date, &json!("now-1d")).unwrap_err().reason.contains("date math"));

    assert_eq!(parse_term(Integer, &json!(1.5)), Ok(None));
    assert_eq!(parse_term(Integer, &json!("2.0")), Ok(Some(2..=2)));
    assert!(parse_term(Integer, &json!(1e12)).is_err());
    assert_eq!(parse_range(Long, Excluded(&json!(-1.5)), Excluded(&json!(2.5))), Ok(Some(-1..=2)));
    assert_eq!(parse_range(Long, Included(&json!(-1.5)), Excluded(&json!(2))), Ok(Some(-1..=1)));
    assert_eq!(parse_range(Long, Excluded(&json!(i64::MAX)), Unbounded), Ok(None));
    assert_eq!(parse_term(Float, &json!(0.1)), Ok(Some(float(0.1)..=float(0.1))));
}

#[test]
fn sort_values_are_read_back_exactly() {
    let floats = [0.1, -3e38, 1e-45, f32::INFINITY, f32::NEG_INFINITY].map(|float| number::from_f64(float.into()));
    let cases: [(FieldKind, &[i64]); 5] =
        [(Float, &floats), (Double, &floats), (Integer, &[i64::MIN]), (Date, &[2024, i64::MAX]), (Boolean, &[0, 1])];
    for (kind, numbers) in cases {
        numbers
            .iter()
            .for_each(|&number| assert_eq!(parse_number(kind, &render_sort_value(kind, number)), Ok(Some(number))));
    }
}

#[test]
fn a_mapping_is_rendered_nested_and_without_defaults() {
    let given = json!({"dynamic": false, "properties": {
        "title": {"type": "text", "analyzer": "english", "fields": {"raw": {"type": "keyword", "ignore_above": 256}}},
        "shop.name": {"type": "keyword", "doc_values": "false", "index": true},
        "shop": {"type": "object", "properties": {"more": {"type": "object"}, "id": {"type": "long", "index": false}}}}});
    let rendered = json!({"dynamic": "false", "properties": {
        "shop": {"properties": {
            "id": {"type": "long", "index": false},
            "more": {"type": "object"},
            "name": {"type": "keyword", "doc_values": false}}},
        "title": {"type": "text", "analyzer": "english", "fields": {"raw": {"type": "keyword", "ignore_above": 256}}}}});
    for mapping in [&given, &rendered] {
        assert_eq!(render_mapping(&parse_mapping(mapping).unwrap()).to_string(), rendered.to_string());
    }
}

#[test]
fn an_unsupported_mapping_is_refused_by_name() {
    let field = |definition: Value| json!({"properties": {"f": definition}});
    let wide =
        |count| json!({"properties": Value::from_iter((0..count).map(|n| (format!("f{n}"), json!({"type": "long"}))))});
    assert!(parse_mapping(&wide(1000)).is_ok());
    for (mapping, cause) in [
        (wide(1001), "[1000]"),
        (json!({"dynamic": "runtime"}), "[runtime]"),
        (json!({"dynamic_templates": [{"all": {"match_pattern": "glob"}}]}), "[match_pattern]"),
        (json!({"_source": {"mode": "synthetic"}}), "[_source]"),
        (json!({"properties": {"_id": {"type": "long"}}}), "metadata"),
        (json!({"properties": {"a..b": {"type": "long"}}}), "empty"),
        (json!({"properties": {"a": {"type": "long"}, "a.b": {"type": "long"}}}), "both a field and an object"),
        (json!({"properties": {["a"; 21].join("."): {"type": "long"}}}), "depth"),
        (field(json!({})), "no type"),
        (field(json!({"type": "nested", "include_in_root": true})), "[include_in_root]"),
        (field(json!({"type": "text", "analyzer": "thai"})), "[analyzer]"),
        (field(json!({"type": "text", "doc_values": true})), "[doc_values]"),
        (field(json!({"type": "date", "format": "YYYY-ww"})), "[format]"),
        (field(json!({"type": "long", "ignore_above": 5})), "[ignore_above]"),
        (field(json!({"type": "long", "index": "no"})), "true or false"),
        (field(json!({"type": "keyword", "enabled": false})), "[enabled]"),
        (field(json!({"type": "long", "null_value": "none"})), "[null_value]"),
        (field(json!({"type": "text", "null_value": "none"})), "[null_value]"),
        (field(json!({"type": "object", "dynamic": "runtime"})), "[dynamic]"),
    ] {
        let error = parse_mapping(&mapping).unwrap_err();
        assert!(error.reason.contains(cause), "{error} lacks {cause}");
    }
}

#[test]
fn a_replaced_source_keeps_only_fields_that_are_certainly_unchanged() {
    let keyword = json!({"type": "keyword"});
    let properties =
        json!({"k": keyword, "t": {"type": "text", "fields": {"raw": keyword}}, "o": {"properties": {"k": keyword}}});
    let schema = parse_mapping(&json!({"properties": properties})).unwrap();
    for (old, new, kept, terms_read) in [
        (r#"{"t": "a b" , "k": ["x"]}"#, r#"{"k": ["x", "y"], "t": "a b"}"#, "t t.raw", 1),
        (r#"{"k": ["x"], "t": "a b"}"#, r#"{"k": ["x"] }"#, "k", 3),
        (r#"{"k": 123}"#, r#"{"k": 12}"#, "", 1),
        (r#"{"o": {"k": "x"}, "o.k": "y"}"#, r#"{"o.k": "y"}"#, "", 2),
    ] {
        let mut before = Analysis::default();
        let mut after = Analysis::default();
        after.read(&schema, new.as_bytes()).unwrap();
        before.read_again(&schema, schema.extent(), old.as_bytes(), Some((new.as_bytes(), &after))).unwrap();
        let names: Vec<_> = schema.iter().filter(|&(id, _)| before.kept(id)).map(|(_, it)| &*it.name).collect();
        assert_eq!((&*names.join(" "), before.terms().count()), (kept, terms_read), "{old} replaced by {new}");
    }
}

#[test]
fn filtering_takes_time_in_proportion_to_the_source_whatever_its_keys_and_the_patterns_are() {
    let members = Vec::from_iter((0..100_000).map(|n| format!(r#""k{n}":0"#))).join(",");
    let long = "a.".repeat(500_000) + "a";
    let source = format!(r#"{{"{long}":{{{members},"z":1}}}}"#);
    // The last crosses several words of states.
    for pattern in ["*".repeat(1_000_000) + "z", "*.z".into(), "*a".repeat(100) + "*z"] {
        let filter = epochal_model::SourceFilter::Paths { includes: vec![pattern], excludes: vec!["*y".into()] };
        let mut out = Vec::new();
        epochal_source::Projection::new(&filter).apply(source.as_bytes(), &mut out);
        assert!(out == format!(r#"{{"{long}":{{"z":1}}}}"#).as_bytes());
    }
}

#[test]
fn a_patch_pays_for_each_level_at_which_its_values_are_passed_over() {
    let cost = |depth| {
        let nested = format!(r#"{}"{}"{}"#, r#"{"a":"#.repeat(depth), "x".repeat(10_000), "}".repeat(depth));
        let meter = epochal_model::cost::CostMeter::unlimited();
        assert_eq!(epochal_source::merge_metered(nested.as_bytes(), nested.as_bytes(), &meter), Ok(None));
        meter.spent()
    };
    assert!(cost(90) - cost(1) >= 89 * 10_000);
}

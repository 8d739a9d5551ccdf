//! Each function that reads JSON in place, against a slow and obvious twin that works on a tree.

use epochal_json::Raw;
use epochal_model::cost::CostMeter;
use epochal_model::{ColumnId, FieldKind, Schema, SourceFilter, Term, length};
use epochal_source::{Analysis, Covered, Projection, merge, merge_metered, parse_keyword, parse_mapping, words};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// A value may have half of a surrogate pair, which a tree cannot hold. A key may not.
fn is_valid_at_version_7(value: Raw) -> bool {
    let text = value.get();
    match text.as_bytes()[0] {
        b'{' => epochal_json::from_str::<BTreeMap<String, Raw>>(text)
            .is_ok_and(|members| members.into_values().all(is_valid_at_version_7)),
        b'[' => {
            epochal_json::from_str::<Vec<Raw>>(text).is_ok_and(|items| items.into_iter().all(is_valid_at_version_7))
        }
        b'"' => true,
        _ => serde_json::from_str::<Value>(text).is_ok(),
    }
}

/// Few keys and few scalars, so that two objects often overlap.
fn object() -> impl Strategy<Value = Value> {
    let scalars = json!([null, true, 0, 7, -12, 7.0, 2.5, "7", "", "Oak oak", "é\"\\\n]}😀", "more than eight bytes"]);
    let members = |value| {
        let key = select(&["a", "b", "ab", "o", "o.a", "é\""][..]).prop_map(String::from);
        vec((key, value), 0..4).prop_map(|members| Value::Object(Map::from_iter(members)))
    };
    let scalar = select(scalars.as_array().unwrap().clone());
    let nested =
        move |inner: BoxedStrategy<Value>| prop_oneof![vec(inner.clone(), 0..3).prop_map(Value::from), members(inner)];
    members(scalar.prop_recursive(3, 12, 3, nested).boxed())
}

/// An object and one way to write it: compact, or with spaces and needless escapes.
fn written_object() -> impl Strategy<Value = (Value, Vec<u8>)> {
    (object(), any::<bool>()).prop_map(|(value, compact)| {
        let loose =
            || format!(" {value:#}\n").replace('é', "\\u00E9").replace('😀', "\\ud83d\\ude00").replace(':', " :");
        let text = if compact { value.to_string() } else { loose() };
        (value, text.into_bytes())
    })
}

fn schema() -> Schema {
    parse_mapping(&json!({"dynamic": false, "properties": {
        "a": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 7}}},
        "o": {"properties": {"a": {"type": "keyword", "doc_values": false}, "b": {"type": "long"}}}}}))
    .unwrap()
}

/// Compares text, since trees are equal whatever the order of their keys.
fn compact(bytes: &[u8]) -> String {
    serde_json::from_slice::<Value>(bytes).unwrap().to_string()
}

fn merge_trees(source: &mut Value, patch: &Value) {
    match (source, patch) {
        (Value::Object(source), Value::Object(patch)) => {
            patch.iter().for_each(|(key, value)| merge_trees(source.entry(key).or_insert(Value::Null), value));
        }
        (source, _) if source == patch => {}
        (source, _) => *source = patch.clone(),
    }
}

fn glob(pattern: &[u8], text: &[u8]) -> bool {
    match pattern {
        [] => text.is_empty(),
        [b'*', rest @ ..] => (0..=text.len()).any(|skip| glob(rest, &text[skip..])),
        [first, rest @ ..] => text.first() == Some(first) && glob(rest, &text[1..]),
    }
}

/// What is left of a value, and whether that is anything.
fn filter_tree(value: &Value, path: &str, includes: &[String], excludes: &[String]) -> (Value, bool) {
    let covers = |patterns: &[String], path: &str| {
        patterns.iter().flat_map(|p| [p.clone(), format!("{p}.*")]).any(|p| glob(p.as_bytes(), path.as_bytes()))
    };
    let included = |path: &str| includes.is_empty() || covers(includes, path);
    match value {
        Value::Object(members) => {
            let kept = Map::from_iter(members.iter().filter_map(|(key, value)| {
                let path = if path.is_empty() { key.clone() } else { format!("{path}.{key}") };
                let inside = format!("{path}.");
                let at_risk = excludes.iter().any(|p| {
                    p.starts_with(&inside) || p.split_once('*').is_some_and(|(head, _)| inside.starts_with(head))
                });
                let (left, any) = filter_tree(value, &path, includes, excludes);
                let left = if included(&path) && !at_risk { value.clone() } else { left };
                ((any || included(&path)) && !covers(excludes, &path)).then(|| (key.clone(), left))
            }));
            (kept.clone().into(), !kept.is_empty())
        }
        Value::Array(elements) => {
            let filtered = elements.iter().map(|element| filter_tree(element, path, includes, excludes));
            let kept: Vec<Value> = filtered.filter_map(|(left, any)| any.then_some(left)).collect();
            (kept.clone().into(), !kept.is_empty())
        }
        scalar => (scalar.clone(), included(path)),
    }
}

/// Lists the scalars under their paths, or fails if a field holds an object or an object is a scalar.
fn flatten(schema: &Schema, value: &Value, path: &str, out: &mut Vec<(String, String)>) -> Option<()> {
    let is_field = schema.fields.iter().any(|field| field.path == path);
    let is_object = path.is_empty() || schema.objects.iter().any(|object| object == path);
    match value {
        Value::Null => Some(()),
        Value::Array(elements) => elements.iter().try_for_each(|element| flatten(schema, element, path, out)),
        Value::Object(members) if is_object => members
            .iter()
            .try_for_each(|(key, value)| flatten(schema, value, format!("{path}.{key}").trim_start_matches('.'), out)),
        _ if is_field || is_object => {
            out.push((path.into(), parse_keyword(value).ok().filter(|_| is_field)?.into()));
            Some(())
        }
        _ => Some(()),
    }
}

#[derive(Debug, Default, PartialEq)]
struct Findings {
    terms: BTreeMap<Term, u32>,
    covered: Vec<(ColumnId, Result<i64, Vec<u8>>)>,
    lengths: Vec<(u16, u32)>,
}

fn analyze_tree(schema: &Schema, source: &Value) -> Option<Findings> {
    let mut scalars = Vec::new();
    flatten(schema, source, "", &mut scalars)?;
    let mut findings = Findings::default();
    for (id, field) in schema.iter() {
        let values = scalars.iter().filter(|(path, _)| *path == field.path).map(|(_, text)| text);
        let mut terms = Vec::new();
        let mut covered = Vec::new();
        match field.kind {
            FieldKind::Text => {
                values.clone().for_each(|text| words(text, |word| terms.push(word.to_owned())));
                covered.extend(values.take(1).map(|_| Ok(length::encode(terms.len() as u32).into())));
            }
            FieldKind::Keyword => {
                let fits = |text: &&String| text.encode_utf16().count() <= field.ignore_above.unwrap_or(99) as usize;
                terms.extend(BTreeSet::from_iter(values.filter(fits).cloned()));
                covered
                    .extend(terms.iter().map(|text| if field.doc_values { Err(text.clone().into()) } else { Ok(0) }));
                covered.dedup();
            }
            _ => {
                for text in values.filter(|text| !text.is_empty()) {
                    covered.push(Ok(text.parse::<f64>().ok()? as i64));
                }
                covered.sort();
            }
        }
        terms.iter().for_each(|term| *findings.terms.entry(Term::new(id, term.as_bytes())).or_default() += 1);
        findings.covered.extend(covered.into_iter().map(|value| (id.column(), value)));
        findings.lengths.extend((!terms.is_empty()).then_some((id.0, terms.len() as u32)));
    }
    Some(findings)
}

fn findings(analysis: &Analysis) -> Findings {
    let owned = |value| match value {
        Covered::Number(number) => Ok(number),
        Covered::Keyword(bytes) => Err(bytes.to_vec()),
    };
    let terms: BTreeMap<_, _> = analysis.terms().map(|(term, frequency)| (Term::from_bytes(term), frequency)).collect();
    assert_eq!(terms.len(), analysis.terms().count());
    Findings {
        terms,
        covered: analysis.covered().map(|(column, value)| (column, owned(value))).collect(),
        lengths: analysis.lengths().map(|(id, length)| (id.0, length)).collect(),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn analysis_matches_its_twin_whatever_was_read_before(sources in vec(written_object(), 3)) {
        let schema = schema();
        let mut analysis = Analysis::default();
        for (tree, text) in sources {
            let found = analysis.read(&schema, &text).ok().map(|()| findings(&analysis));
            prop_assert_eq!(found, analyze_tree(&schema, &tree));
        }
    }

    #[test]
    fn merging_matches_its_twin((source, source_text) in written_object(), (patch, patch_text) in written_object()) {
        let mut expected = source.clone();
        merge_trees(&mut expected, &patch);
        let merged = merge(&source_text, &patch_text).unwrap();
        prop_assert_eq!(merged.as_deref().map(compact), (expected != source).then(|| expected.to_string()));
        prop_assert_eq!(merge(&merged.unwrap_or(source_text), patch.to_string().as_bytes()), Ok(None));
    }

    #[test]
    fn projection_matches_its_twin(
        (source, text) in written_object(),
        includes in vec("[abo*]{1,2}(\\.[abo*]){0,2}", 0..3),
        excludes in vec("[abo*]{1,2}(\\.[abo*]){0,2}", 0..2),
    ) {
        let expected = filter_tree(&source, "", &includes, &excludes).0;
        let mut out = b"before".to_vec();
        Projection::new(&SourceFilter::Paths { includes, excludes }).apply(&text, &mut out);
        prop_assert_eq!(compact(out.strip_prefix(b"before").unwrap()), expected.to_string());
    }

    #[test]
    fn a_few_plain_names_keep_just_what_the_general_filter_keeps(
        members in vec((r"[ab]{0,2}(\.|\\u002e|\\u0061)?[ab]?", written_object(), r#"-?[1-9][0-9]{0,18}(\.5e3)?|true|null|"[a\],}]{0,20}(\\")?"|\["[a\]]{0,3}"\]|"#, "[ \n]{0,2}"), 0..6),
        includes in vec("[ab]{0,2}", 1..4),
    ) {
        let member = |(key, (_, object), value, space): &(String, (Value, Vec<u8>), String, String)| {
            let value = if value.is_empty() { str::from_utf8(object).unwrap() } else { value };
            (format!(r#"{space}"{key}"{space}:{space}{value}{space}"#), format!(r#""{key}":{}"#, value.trim_ascii()))
        };
        let (written, kept): (Vec<String>, Vec<String>) = members.iter().map(member).unzip();
        let text = format!("{{{}}}", written.join(","));
        let project = |excludes| {
            let mut out = Vec::new();
            Projection::new(&SourceFilter::Paths { includes: includes.clone(), excludes }).apply(text.as_bytes(), &mut out);
            String::from_utf8(out).unwrap()
        };
        let is_named = |key: &str| {
            let key: String = serde_json::from_str(&format!(r#""{key}""#)).unwrap();
            includes.iter().any(|name| key.split('.').next() == Some(name))
        };
        let expected = members.iter().zip(kept).filter_map(|((key, ..), kept)| is_named(key).then_some(kept));
        prop_assert_eq!(project(Vec::new()), format!("{{{}}}", Vec::from_iter(expected).join(",")));
        prop_assert_eq!(project(Vec::new()), project(vec!["absent".into()]));
    }

    #[test]
    fn damaged_text_is_accepted_only_if_it_is_still_json(
        (_, mut text) in written_object(),
        damage in vec((any::<Index>(), 0..2_usize, proptest::option::of(select(&b"{}[]\",:\\u0e-. \t\x01\xff"[..]))), 1..3),
    ) {
        for (at, removed, inserted) in damage {
            let at = at.index(text.len());
            text.splice(at..at + removed, inserted);
        }
        let is_json = epochal_json::from_slice::<Raw>(&text).is_ok_and(|it| it.get().starts_with('{') && is_valid_at_version_7(it));
        let meter = CostMeter::unlimited();
        match merge_metered(b"{}", &text, &meter) {
            Ok(_) => prop_assert!(is_json),
            Err(error) => prop_assert!(!is_json || error.reason.contains("duplicate"), "{error}"),
        }
        prop_assert!(Analysis::default().read_metered(&schema(), &text, &meter).is_err() || is_json);

        // What should only ever be given a valid source must still survive another.
        let _ = merge(&text, br#"{"a": {"b": [1]}, "o": [{}]}"#);
        let filter = SourceFilter::Paths { includes: vec!["*.a".into()], excludes: vec![] };
        Projection::new(&filter).apply(&text, &mut Vec::new());
    }
}

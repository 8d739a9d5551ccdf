//! Every code point, in several contexts, and every short run of the kinds of character, gives the words that OpenSearch gives.
//!
//! `code_points.json` has checksums of OpenSearch's words. `testing/differential/code_points.py` records them, and says where
//! the difference is if this fails. A new compiler can cause that too, as lower case is the standard library's.

use epochal_model::{AnalysisRules, Schema};
use epochal_source::{Analyzer, parse_analyzers};
use serde_json::Value;

#[test]
fn every_code_point_is_analyzed_as_opensearch_does() {
    let record: Value = include_str!("code_points.json").parse().unwrap();
    let schema =
        Schema { analyzers: parse_analyzers(&record["analysis"], AnalysisRules::V8).unwrap(), ..Schema::default() };
    for case in record["cases"].as_array().unwrap() {
        let analyzer = Analyzer::named(&schema, case["analyzer"].as_str().unwrap()).unwrap();
        let mut checksum = crc32fast::Hasher::new();
        let add = |text: String| {
            analyzer.tokens(&text, |token| {
                checksum.update(token.word.as_bytes());
                checksum.update(b" ");
            });
        };
        match (case["context"].as_str(), case["characters"].as_str()) {
            (Some(context), _) => ('\0'..=char::MAX).map(|it| context.replace('?', &it.to_string())).for_each(add),
            (_, Some(characters)) => runs(characters, case["length"].as_u64().unwrap()).into_iter().for_each(add),
            _ => panic!("{case} has no texts"),
        }
        assert_eq!(checksum.finalize(), case["crc32"], "{case}");
    }
}

/// Every text of one length that can be made of some characters.
fn runs(characters: &str, length: u64) -> Vec<String> {
    let lengthen = |texts: Vec<String>, _| {
        texts.iter().flat_map(|text| characters.chars().map(move |last| format!("{text}{last}"))).collect()
    };
    (0..length).fold(vec![String::new()], lengthen)
}

//! Every tokenizer, filter and analyzer gives the tokens that OpenSearch gives, and none can be made to panic or run away.
//!
//! `analyzers.jsonl` has requests to `_analyze`, each with OpenSearch's tokens. `testing/differential/analyzers.py` records it.
//! `stages.jsonl` has the same for generated patterns and `word_delimiter` filters, from `stages.py`.

use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, ErrorKind, FieldId, Schema, length};
use epochal_source::{Analysis, Covered, inspect_analysis, parse_analyzers, parse_mapping_with};
use proptest::prelude::*;
use serde_json::{Value as Json, json};

fn cases() -> impl Iterator<Item = (Json, Vec<String>)> {
    include_str!("analyzers.jsonl").lines().map(|line| serde_json::from_str(line).unwrap())
}

fn tokens(request: &Json) -> Vec<Json> {
    let answer =
        inspect_analysis(None, request, AnalysisRules::V8).unwrap_or_else(|error| panic!("{request}: {error}"));
    answer["tokens"].as_array().unwrap().clone()
}

/// With one text, `title`.
fn schema_with(analyzer: Json) -> Schema {
    let analyzers = parse_analyzers(&json!({"analyzer": {"mine": analyzer}}), AnalysisRules::V8).unwrap();
    parse_mapping_with(analyzers, &json!({"properties": {"title": {"type": "text", "analyzer": "mine"}}})).unwrap()
}

#[test]
fn tokens_are_those_of_opensearch() {
    let shown = |token: &Json| {
        let [word, kind] = ["token", "type"].map(|key| token[key].as_str().unwrap());
        let length = token["positionLength"].as_u64().unwrap_or(1);
        format!("{word}|{}+{length}|{}-{}|{kind}", token["position"], token["start_offset"], token["end_offset"])
    };
    let generated = include_str!("stages.jsonl").lines().map(|line| serde_json::from_str(line).unwrap());
    let differences = cases().chain(generated).filter_map(|(request, expected)| {
        let found = Vec::from_iter(tokens(&request).iter().map(shown));
        (found != expected).then(|| format!("{request}\n  OpenSearch {expected:?}\n  Epochal    {found:?}\n"))
    });
    let differences = String::from_iter(differences);
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn patterns_mean_what_they_do_in_java_or_are_refused() {
    let without = |pattern: &str, text: &str| {
        let filter = json!({"type": "pattern_replace", "pattern": pattern});
        json!({"tokenizer": "keyword", "char_filter": [filter], "text": text})
    };
    for (pattern, text, left) in [
        ("[^A-Z0-9--]", "KT-40/B", "KT-40B"),
        (r"(?U)\W", "Tür 80", "Tür80"),
        (r"\.0+$", "12.00\n", "12\n"),
        (r"(?<![a-z])0+(?=\d)", "a007 007 0", "a07 7 0"),
        ("(?i)ü|t", "TÜR", "ÜR"),
        (r"(\s*-?)+", "KT - 40", "KT40"),
        (&format!("(?i){}", r"\p{all}".repeat(40)), "oak", "oak"),
    ] {
        assert_eq!(tokens(&without(pattern, text))[0]["token"], left, "{pattern}");
    }
    for (pattern, fault) in [("a++a", "possessive"), ("(?<=b+)a", "look-behind"), ("(|a)+", "empty first")] {
        let reason = inspect_analysis(None, &without(pattern, "aa"), AnalysisRules::V8).unwrap_err().reason;
        assert!(reason.contains(fault), "{reason}");
    }
}

#[test]
fn words_that_share_a_position_count_in_the_mean_length_but_not_in_the_documents() {
    let schema = schema_with(json!({"tokenizer": "standard", "filter": {"type": "edge_ngram", "max_gram": 9}}));
    let mut analysis = Analysis::default();
    analysis.read(&schema, br#"{"title": ["oak chair", "ash"]}"#).unwrap();
    assert_eq!(Vec::from_iter(analysis.lengths()), [(FieldId(0), 11)]);
    assert_eq!(analysis.covered().next().unwrap().1, Covered::Number(length::encode(3).into()));
}

#[test]
fn whatever_multiplies_a_text_stops_at_what_the_write_can_pay() {
    const LIMIT: u64 = 2_000_000;
    let wide = json!({"type": "ngram", "max_gram": 1024});
    let shingles = json!({"type": "shingle", "max_shingle_size": 16});
    let tenfold = json!({"type": "mapping", "mappings": ["a => aaaaaaaaaa"]});
    let doubling = json!({"type": "pattern_replace", "pattern": ".+", "replacement": "$0$0$0$0$0$0$0$0"});
    // Each search for a match reads to the end of the text.
    let quadratic = json!({"type": "pattern", "pattern": ".*!|a"});
    for (analyzer, text) in [
        (json!({"tokenizer": wide}), "a".repeat(2000)),
        (json!({"tokenizer": "keyword", "filter": vec![wide.clone(); 16]}), "a".repeat(30)),
        (json!({"tokenizer": "standard", "filter": vec![shingles; 16]}), "a b c d e f g".into()),
        (json!({"tokenizer": "standard", "filter": vec!["keyword_repeat"; 16]}), "a".into()),
        (json!({"tokenizer": "standard", "char_filter": vec![tenfold; 16]}), "a".into()),
        (json!({"tokenizer": "standard", "filter": vec![doubling; 16]}), "a".into()),
        (json!({"tokenizer": "path_hierarchy"}), "/".repeat(10_000)),
        (json!({"tokenizer": quadratic}), "a".repeat(10_000)),
        (json!({"tokenizer": {"type": "pattern", "pattern": r"(a|aa)+\b\B"}}), "a".repeat(10_000)),
    ] {
        let meter = CostMeter::new(LIMIT);
        let source = json!({"title": text}).to_string();
        let outcome = Analysis::default().read_metered(&schema_with(analyzer.clone()), source.as_bytes(), &meter);
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::BadDocument, "{analyzer}");
        assert!((LIMIT..2 * LIMIT).contains(&meter.spent()), "{analyzer} cost {}", meter.spent());
    }
}

/// Any tokenizer of the cases, between any of their filters.
fn mixtures() -> impl Strategy<Value = Json> {
    let all = |key: &str| Vec::from_iter(cases().filter_map(|(request, _)| request.get(key).cloned()));
    let some = |key: &str, most| {
        let stages = all(key).into_iter().flat_map(|stages| stages.as_array().unwrap().clone());
        let stages = Vec::from_iter(stages.filter(|stage| stage.get("synonyms").is_none()));
        prop::collection::vec(prop::sample::select(stages), 0..most)
    };
    let custom = (some("char_filter", 3), prop::sample::select(all("tokenizer")), some("filter", 4))
        .prop_map(|(before, tokenizer, after)| json!({"char_filter": before, "tokenizer": tokenizer, "filter": after}));
    prop_oneof![3 => custom, 1 => prop::sample::select(all("analyzer")).prop_map(|name| json!({"analyzer": name}))]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn positions_never_fall_and_offsets_stay_in_order(
        mut request in mixtures(),
        text in "(oak|of|é|𐐀|東|ﾋﾞ|es|aux|<b>|<p|<!--|<!\\[CDATA\\[|<style>|&amp;|&#|[-/,'\" =>;2]){0,12}",
    ) {
        request["text"] = text.as_str().into();
        let tokens = tokens(&request);
        prop_assert!(tokens.is_sorted_by_key(|token| token["position"].as_u64()));
        prop_assert!(tokens.iter().all(|token| token["start_offset"].as_u64() <= token["end_offset"].as_u64()));
    }
}

#[test]
fn synonyms_that_a_text_does_not_have_change_none_of_the_words_that_it_is_searched_by() {
    let same = json!({"type": "synonym_graph", "synonyms": ["sofa, couch"]});
    let replace = |pattern| json!({"type": "pattern_replace", "pattern": pattern});
    for filters in [
        json!([same, replace(r"\W")]),
        json!([same, replace(r"^0+(?=\d)")]),
        json!([same, {"type": "keyword_marker", "keywords_pattern": r"(?=r)\w+"}, "porter_stem"]),
        json!([{"type": "keyword_marker", "keywords": ["running"]}, same, "porter_stem"]),
        json!([{"type": "keyword_marker", "keywords_pattern": "r.*"}, same, "porter_stem"]),
        json!([{"type": "stemmer_override", "rules": ["shoes => shoes"]}, same, "porter_stem"]),
    ] {
        let schema = schema_with(json!({"tokenizer": "whitespace", "filter": filters}));
        let (analyzer, text) = (epochal_source::Analyzer::named(&schema, "mine").unwrap(), "café 007 running shoes");
        let mut indexed = Vec::new();
        analyzer.tokens(text, |token| indexed.push(token.word.to_owned()));
        let searched = analyzer.stretches(text, 9).unwrap().into_iter().flatten().flatten().flatten();
        assert_eq!(Vec::from_iter(searched), indexed, "{filters}");
    }
}

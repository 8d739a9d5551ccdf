use super::*;
use crate::fixture::{field, schema};
use serde_json::json;
use std::ops::Bound;

fn compile(schema: &Schema, query: Json, meter: Meter) -> Result<Query> {
    compile_with_parts(schema, query, meter, &mut Parts::default())
}

fn compiled(query: Json) -> Query {
    compile(&schema(), query, Meter::unlimited()).unwrap()
}

fn word(word: &str) -> Query {
    Query::Term(field("title"), word.into())
}

fn any(should: Vec<Query>, minimum_should_match: usize) -> Query {
    Query::Bool(Bool { should, minimum_should_match, ..Bool::default() })
}

/// With a look-up for each field, this would take a quarter of an hour.
#[test]
fn exists_is_compiled_for_the_widest_mapping() {
    let field = |number| epochal_model::Field::new(&format!("a{number:05}"), epochal_model::FieldKind::Long);
    let wide = Schema { fields: (0..60_000).map(field).collect(), ..Schema::default() };
    let query = json!({"bool": {"filter": vec![json!({"exists": {"field": "a59999"}}); 50]}});
    let deadline = epochal_platform::Deadline::after(std::time::Duration::from_secs(120));
    assert!(compile(&wide, query, Meter { deadline, ..Meter::unlimited() }).is_ok());
}

#[test]
fn match_cuts_text_into_words_and_term_does_not() {
    assert_eq!(compiled(json!({"match": {"title": "Oak!"}})), word("oak"));
    assert_eq!(compiled(json!({"term": {"title": "Oak!"}})), word("Oak!"));
    assert_eq!(compiled(json!({"match": {"title": "oak table"}})), any(vec![word("oak"), word("table")], 1));
    assert_eq!(
        compiled(json!({"match": {"title": {"query": "oak table", "operator": "AND"}}})),
        Query::Bool(Bool { must: vec![word("oak"), word("table")], ..Bool::default() })
    );
    assert_eq!(
        compiled(json!({"match": {"title": {"query": "a b c", "minimum_should_match": "-1"}}})),
        any(vec![word("a"), word("b"), word("c")], 2)
    );
    assert_eq!(compiled(json!({"match": {"title": "?"}})), NO_CHOICE);
    assert_eq!(compiled(json!({"match": {"title": {"query": "?", "zero_terms_query": "all"}}})), Query::All);
}

#[test]
fn bool_has_opensearchs_defaults() {
    let oak = json!({"term": {"title": "oak"}});
    let oaks = || vec![word("oak")];
    assert_eq!(compiled(json!({"bool": {"minimum_should_match": 1}})), Query::All);
    assert_eq!(compiled(json!({"bool": {"should": oak, "minimum_should_match": 0}})), any(oaks(), 1));
    let Query::Bool(too_many) = compiled(json!({"bool": {"should": oak, "minimum_should_match": 2}})) else { panic!() };
    assert_eq!(too_many.filter, [Query::None]);
    assert_eq!(compiled(json!({"bool": {"must_not": oak}})), Query::Bool(Bool { must_not: oaks(), ..Bool::default() }));
    assert_eq!(
        compiled(json!({"bool": {"filter": [oak], "should": [oak]}})),
        Query::Bool(Bool { filter: oaks(), should: oaks(), ..Bool::default() })
    );
}

#[test]
fn what_shapes_a_score_is_left_out_of_filters() {
    let boosted = json!({"term": {"tags": {"value": "sale", "boost": 2}}});
    let sale = Query::Term(field("tags"), "sale".into());
    let constant = Query::Constant(Box::new(sale));
    assert_eq!(compiled(boosted.clone()), Query::Boost(Box::new(constant.clone()), 2.0));
    assert_eq!(compiled(json!({"constant_score": {"filter": boosted}})), constant);
}

#[test]
fn values_are_read_by_their_fields_type() {
    let price = field("price");
    assert_eq!(compiled(json!({"match": {"price": "7"}})), Query::Numbers(price, vec![7]));
    assert_eq!(compiled(json!({"terms": {"price": [9, 1.5, 7, 9]}})), Query::Numbers(price, vec![7, 9]));
    assert_eq!(compiled(json!({"range": {"price": {"gt": 1, "lte": 5}}})), Query::NumberRange(price, 2, 5));
    assert_eq!(
        compiled(json!({"range": {"price": {"from": 1, "to": 5, "include_upper": false}}})),
        Query::NumberRange(price, 1, 4)
    );
    assert_eq!(
        compiled(json!({"range": {"tags": {"gte": "a", "lt": null}}})),
        Query::TermRange(field("tags"), Bound::Included("a".into()), Bound::Unbounded)
    );
    assert_eq!(compiled(json!({"terms": {"_id": [2, "1"]}})), Query::Ids(["1".into(), "2".into()].into()));
}

#[test]
fn an_object_exists_if_a_field_in_it_does() {
    let either = any(vec![Query::Exists(field("seller.city")), Query::Exists(field("seller.name"))], 1);
    assert_eq!(compiled(json!({"exists": {"field": "seller"}})), Query::Constant(Box::new(either)));
}

#[test]
fn an_unmapped_field_matches_nothing() {
    assert_eq!(compiled(json!({"match": {"nothing": "a"}})), NO_CHOICE);
    for query in [
        json!({"term": {"nothing": "a"}}),
        json!({"terms": {"nothing": ["a"]}}),
        json!({"range": {"nothing": {"gt": 1}}}),
        json!({"exists": {"field": "sell"}}),
    ] {
        assert_eq!(compiled(query), Query::None);
    }
}

/// As OpenSearch 3.9's highlights show.
#[test]
fn a_bool_loses_its_words_only_to_what_opensearch_takes_for_match_none() {
    let none = json!({"match_none": {}});
    for (required, is_dropped) in [
        (json!({"match_none": {"boost": 2}}), true),
        (json!({"term": {"nothing": "a"}}), true),
        (json!({"constant_score": {"filter": none}}), true),
        (json!({"bool": {"should": [none, none]}}), true),
        (json!({"bool": {"should": none, "must": {"match_all": {}}, "minimum_should_match": 1}}), false),
        (json!({"dis_max": {"queries": [none]}}), false),
        (json!({"match": {"title": "?"}}), false),
        (json!({"range": {"price": {"gt": 5, "lt": 2}}}), false),
        (json!({"terms": {"price": [1.5]}}), false),
    ] {
        let query = compiled(json!({"bool": {"must": [{"match": {"title": "oak"}}, required]}}));
        assert_eq!(query == Query::None, is_dropped, "{required}");
    }
}

#[test]
fn a_query_string_matches_the_same_in_a_filter() {
    let query = json!({"simple_query_string": {"query": "a-b", "fields": ["title^2"], "minimum_should_match": 2}});
    assert_eq!(compile_filter(&schema(), None, query.clone(), Meter::unlimited()).unwrap(), compiled(query));
}

#[test]
fn a_bad_query_names_its_fault() {
    let nested = (0..=MAX_DEPTH).fold(json!({"match_all": {}}), |inner, _| json!({"bool": {"must": inner}}));
    for (query, fault) in [
        (json!({"span_term": {"title": "a"}}), "[span_term]"),
        (json!({"wildcard": {"price": "1*"}}), "[price]"),
        (json!({"wildcard": {"title": "?".repeat(128)}}), "127 characters"),
        (json!({"match_phrase_prefix": {"tags": "a"}}), "[tags]"),
        (json!({"simple_query_string": {"query": "a + b | ".repeat(40)}}), "nested too deeply"),
        (
            json!({"simple_query_string": {"query": "(".repeat(16_000) + "a" + &")".repeat(15_000)}}),
            "nested too deeply",
        ),
        (json!({"simple_query_string": {"query": "a", "fields": ["price"]}}), "[price]"),
        (json!({"query_string": {"query": "(".repeat(30_000)}}), "nested too deeply"),
        (json!({"query_string": {"query": "a".repeat(32_001)}}), "32000 characters"),
        (json!({"query_string": {"query": "(a"}}), "never closed"),
        (json!({"query_string": {"query": "a AND"}}), "should follow"),
        (json!({"query_string": {"query": "/a/"}}), "regular expressions"),
        (json!({"match": {"title": {"query": "a", "fuzziness": 3}}}), "[fuzziness]"),
        (json!({"match": {"price": {"query": 1, "fuzziness": 1}}}), "[price]"),
        (json!({"match": {"title": {"query": "abc ".repeat(90), "fuzziness": 1}}}), "[max_expansions]"),
        (json!({"match": {"title": {"query": "a", "analyzer": "thai"}}}), "[thai]"),
        (json!({"match_phrase": {"title": {"query": "a ".repeat(65), "slop": 1}}}), "[slop]"),
        (
            json!({"multi_match": {"query": "a", "fields": ["title"], "type": "cross_fields", "fuzziness": 1}}),
            "cross_fields",
        ),
        (json!({"multi_match": {"query": "a", "fields": ["title^much"]}}), "[title^much]"),
        (json!({"prefix": {"price": "1"}}), "[price]"),
        (json!({"function_score": {"script_score": {}}}), "[script]"),
        (json!({"function_score": {"field_value_factor": {"field": "tags"}}}), "[tags]"),
        (json!({"function_score": {"functions": [{"gauss": {"price": {"origin": 1, "scale": 0}}}]}}), "[scale]"),
        (json!({"match": {"title": "a", "tags": "b"}}), "[title, tags]"),
        (json!({"match": {"title": {"query": "a", "operator": "xor"}}}), "xor"),
        (json!({"term": {"tags": ["a"]}}), "[tags]"),
        (json!({"term": {"price": "cheap"}}), "cheap"),
        (json!({"term": {"rev": 1}}), "[rev]"),
        (json!({"term": {"_index": "shop"}}), "[_index]"),
        (json!({"terms": {"tags": {"index": "other"}}}), "lookup"),
        (json!({"range": {"price": {"gt": 1, "gte": 2}}}), "[gte]"),
        (json!({"range": {"listed": {"gt": 1, "time_zone": "Atlantis"}}}), "[time_zone]"),
        (json!({"match_all": {"boost": -1}}), "[boost]"),
        (json!({"bool": {"name": "a"}}), "[name]"),
        (json!({}), "exactly one key"),
        (json!({"match": {"title": "a ".repeat(MAX_CLAUSES + 1)}}), "too many clauses"),
        (json!({"bool": {"should": vec![json!({"bool": {}}); MAX_CLAUSES + 1]}}), "too many clauses"),
        (nested, "nested too deeply"),
    ] {
        let reason = compile(&schema(), query, Meter::unlimited()).expect_err(fault).reason;
        assert!(reason.contains(fault), "{reason}");
    }
    compiled(json!({"bool": {"must": {"match": {"title": "a ".repeat(MAX_CLAUSES)}}}}));
}

#[test]
fn exists_does_not_take_a_field_that_is_only_stored_for_missing() {
    let url = epochal_model::Field::new("image.url", epochal_model::FieldKind::Keyword);
    let unindexed = |name, stored| epochal_model::Field {
        indexed: false,
        doc_values: false,
        stored,
        ..epochal_model::Field::new(name, epochal_model::FieldKind::Keyword)
    };
    let schema = Schema {
        fields: [unindexed("file.data", true), unindexed("note", false), unindexed("image.data", true), url].into(),
        ..Schema::default()
    };
    let exists = |field| compile(&schema, json!({"exists": {"field": field}}), Meter::unlimited());
    assert!(exists("note").is_ok());
    assert_eq!(exists("image").unwrap(), exists("image.url").unwrap());
    assert!(compile(&schema, json!({"query_string": {"query": "NOT file:*"}}), Meter::unlimited()).is_err());
    for field in ["file.data", "file"] {
        assert!(format!("{:?}", exists(field)).contains("[file.data]"), "{field}");
    }
}

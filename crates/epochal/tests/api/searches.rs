//! Searches, compared with what OpenSearch answered for the same documents.
//!
//! `recorded/searches.ndjson` holds one search a line, and `recorded/answers.ndjson` OpenSearch's answer to each.
//! After adding a search, start the benchmark's OpenSearch peer and run this module with `RECORD_FROM` set to its URL.

use super::*;
use epochal_compat::ClusterVersion;
use std::fs;

const RECORDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/api/recorded");
const ANSWERS: &str = "answers.ndjson";

fn read_lines(folder: &str, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(format!("{folder}/{name}")).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn load_furniture(client: &Client, shards: u32) {
    load(client, RECORDED, "furniture", shards);
}

/// A document's id is its field `n`.
fn load(client: &Client, folder: &str, index: &str, shards: u32) {
    let read = |name| fs::read_to_string(format!("{folder}/{name}")).ok().map(|text| text.parse::<Value>().unwrap());
    let mut settings = read("settings.json").unwrap_or(json!({}));
    settings["number_of_shards"] = shards.into();
    client.put(&format!("/{index}"), json!({"settings": settings, "mappings": read("mappings.json").unwrap()})).ok();
    let documents = read_lines(folder, "documents.ndjson").into_iter();
    let lines = documents.flat_map(|document| [json!({"index": {"_id": document["n"]}}), document]);
    assert_eq!(client.post_lines(&format!("/{index}/_bulk?refresh=true"), lines).ok()["errors"], false);
}

/// The part of an answer that both servers promise. They break ties differently, so unsorted hits are put by id.
fn ask(client: &Client, index: &str, search: &Value) -> Value {
    let mut search = search.clone();
    for (key, default) in [("size", json!(50)), ("_source", json!(false))] {
        search.as_object_mut().unwrap().entry(key).or_insert(default);
    }
    let target = if search.get("pit").is_some() { String::new() } else { format!("/{index}") };
    let Reply { status, json: mut answer, .. } = client.post(&format!("{target}/_search?typed_keys"), search.clone());
    if status != 200 {
        return json!({"status": status});
    }
    let hits = answer["hits"]["hits"].as_array_mut().unwrap();
    hits.iter_mut().for_each(|hit| assert_eq!(hit.as_object_mut().unwrap().shift_remove("_index").unwrap(), index));
    if search.get("sort").is_none() {
        assert!(hits.is_sorted_by(|a, b| a["_score"].as_f64() >= b["_score"].as_f64()), "{search}");
        hits.sort_by_key(|hit| hit["_id"].to_string());
    }
    answer.as_object_mut().unwrap().retain(|key, _| key == "hits" || key == "aggregations");
    answer
}

/// Equal, but for the last digits of fractions.
fn agree(a: &Value, b: &Value) -> bool {
    match (a, b) {
        (Value::Array(a), Value::Array(b)) => a.len() == b.len() && a.iter().zip(b).all(|(a, b)| agree(a, b)),
        (Value::Object(a), Value::Object(b)) => {
            a.len() == b.len() && a.iter().all(|(key, a)| b.get(key).is_some_and(|b| agree(a, b)))
        }
        _ => match (a.as_f64(), b.as_f64()) {
            (Some(x), Some(y)) if a.is_f64() && b.is_f64() => (x - y).abs() <= 1e-4 * y.abs(),
            _ => a == b,
        },
    }
}

#[test]
fn answers_are_opensearchs() {
    compare_with_record(RECORDED, "furniture");
}

/// These need fields with formats, dates at which the clocks change, stop words and numbers that overflow.
#[test]
fn corners_of_queries_and_dates_are_opensearchs() {
    compare_with_record(&format!("{RECORDED}/corners"), "queries-and-dates");
}

#[test]
fn prefixes_patterns_fuzzy_words_and_ranges_are_normalized_as_in_opensearch() {
    compare_with_record(&format!("{RECORDED}/normalizing"), "normalizing");
}

/// Otherwise an old and a new gateway would differ, and a scroll that meets both would lose hits.
#[test]
fn an_epoch_from_before_an_upgrade_is_searched_as_the_last_release_did() {
    compare_through_an_upgrade("normalizing");
}

#[test]
fn flat_keys_empty_ranges_and_price_bands_are_opensearchs_through_an_upgrade() {
    record("RECORD_FROM", &format!("{RECORDED}/edges"), "edges", ANSWERS);
    compare_through_an_upgrade("edges");
}

#[test]
fn each_bucket_of_prices_holds_what_its_filter_finds() {
    let server = Server::start();
    let client = server.client();
    let others = json!({"double": {"type": "double"}, "cents": {"type": "scaled_float", "scaling_factor": 100}});
    client.put("/shop", json!({"mappings": {"properties": {"price": {"type": "float", "fields": others}}}})).ok();
    let prices = Vec::from_iter((-20..50).map(|tenths| f64::from(tenths) / 10.0).chain([0.99, 1.98, 1.99, 2.97, 4.99]));
    let lines = prices.iter().flat_map(|price| [json!({"index": {}}), json!({"price": price})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);

    for field in ["price", "price.double", "price.cents"] {
        let ends = [-9.0, -0.3, 0.7, 1.994, 4.2, 4.99, 9.0];
        let ranges = Vec::from_iter(ends.windows(2).map(|ends| json!({"from": ends[0], "to": ends[1]})));
        let histograms = [(0.1, 0.0), (0.99, 0.0), (1.0, 0.99)]
            .map(|(interval, offset)| json!({"histogram": {"field": field, "interval": interval, "offset": offset}}));
        for mut facet in histograms.into_iter().chain([json!({"range": {"field": field, "ranges": ranges}})]) {
            facet["aggs"] = json!({"inside": {"value_count": {"field": field}}});
            let answer = client.post("/shop/_search", json!({"size": 0, "aggs": {"facet": facet}})).ok();
            let buckets = answer["aggregations"]["facet"]["buckets"].as_array().unwrap();
            let mut total = 0;
            for (place, bucket) in buckets.iter().enumerate() {
                let from = bucket.get("from").unwrap_or(&bucket["key"]);
                let to = bucket.get("to").or(buckets.get(place + 1).map(|next| &next["key"]));
                let filter = json!({"query": {"range": {field: {"gte": from, "lt": to}}}});
                let found = client.post("/shop/_count", filter).ok()["count"].take();
                assert_eq!([&bucket["doc_count"], &bucket["inside"]["value"]], [&found; 2], "{bucket} of {facet}");
                total += found.as_u64().unwrap();
            }
            assert_eq!(total, prices.len() as u64, "{facet}");
        }
    }
}

fn compare_through_an_upgrade(index: &str) {
    let folder = &format!("{RECORDED}/{index}");
    let mut server = Server::start_at(ClusterVersion::V9);
    load(&server.client(), folder, index, 240);
    let pit = server.client().send("POST", &format!("/{index}/_search/point_in_time?keep_alive=10m"), "").ok();
    compare(&server.client(), folder, index, ANSWERS, None);

    server.upgrade();
    // Any write makes an epoch of the new version.
    server.client().put("/another", json!({})).ok();
    compare(&server.client(), folder, index, ANSWERS, Some(&pit["pit_id"]));
    compare(&server.client(), folder, index, ANSWERS, None);
}

#[test]
fn a_preference_for_some_shards_is_refused() {
    let server = Server::start();
    let client = server.client();
    load_furniture(&client, 240);
    for path in ["_search?", "_search?scroll=1m&", "_count?", "_doc/1?", "_explain/1?q=oak&"] {
        client.get(&format!("/furniture/{path}preference=_local")).ok();
        let part = client.get(&format!("/furniture/{path}preference=_shards:0"));
        refused(part, 400, "illegal_argument_exception", "[_shards]");
    }
    let part = client.post_lines("/furniture/_msearch", [json!({"preference": "_shards:0"}), json!({})]);
    refused(part, 400, "illegal_argument_exception", "[_shards]");
}

#[test]
fn a_search_of_several_indexes_goes_by_the_mapping_and_settings_of_each() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"variants": {"type": "nested"}, "place": {"type": "geo_point"}});
    for index in ["/shop-1", "/shop-2"] {
        client
            .put(index, json!({"mappings": {"properties": properties}, "settings": {"max_result_window": 20_000}}))
            .ok();
        client
            .put(&format!("{index}/_doc/1"), json!({"variants": [{"colour": "red"}], "place": [2, 48], "sales": 1}))
            .ok();
    }
    for query in [
        json!({"nested": {"path": "variants", "query": {"term": {"variants.colour": "red"}}, "inner_hits": {}}}),
        json!({"geo_distance": {"distance": "10km", "place": [2, 48]}}),
        json!({"terms_set": {"sales": {"terms": [1], "minimum_should_match_field": "sales"}}}),
        json!({"function_score": {"field_value_factor": {"field": "sales"}}}),
        json!({"function_score": {"gauss": {"sales": {"origin": 0, "scale": 10}}}}),
    ] {
        let search = json!({"query": query, "post_filter": {"geo_distance": {"distance": "1km", "place": [2, 48]}}});
        assert_eq!(hits(&client.post("/shop-*/_search", search).ok()).len(), 2, "{query}");
        assert_eq!(client.post("/shop-*/_count", json!({"query": query})).ok()["count"], 2, "{query}");
    }
    assert_eq!(hits(&client.get("/shop-*/_search?size=15000").ok()).len(), 2);
    for (page, max_score) in [("from=1&size=0", json!(null)), ("from=5&size=1", json!(1.0))] {
        assert_eq!(client.get(&format!("/shop-*/_search?{page}")).ok()["hits"]["max_score"], max_score, "{page}");
    }
}

fn compare_with_record(folder: &str, index: &str) {
    record("RECORD_FROM", folder, index, ANSWERS);
    let server = Server::start();
    load(&server.client(), folder, index, 240);
    compare(&server.client(), folder, index, ANSWERS, None);
}

/// Writes a file of answers, if an environment variable names a server to ask.
fn record(variable: &str, folder: &str, index: &str, file: &str) {
    let Ok(url) = std::env::var(variable) else { return };
    let other = Client::new(&url);
    other.delete(&format!("/{index}"));
    // With more shards OpenSearch's scores would come from each shard's own statistics.
    load(&other, folder, index, 1);
    let searches = read_lines(folder, "searches.ndjson");
    let answers: String = searches.iter().map(|search| format!("{}\n", ask(&other, index, search))).collect();
    fs::write(format!("{folder}/{file}"), answers).unwrap();
}

fn compare(client: &Client, folder: &str, index: &str, file: &str, pit: Option<&Value>) {
    let (searches, expected) = (read_lines(folder, "searches.ndjson"), read_lines(folder, file));
    assert_eq!(searches.len(), expected.len(), "record the answers again");
    let differences = searches.into_iter().zip(expected).filter_map(|(mut search, expected)| {
        if let Some(id) = pit {
            search["pit"] = json!({"id": id});
        }
        let answer = ask(client, index, &search);
        (!agree(&answer, &expected)).then(|| format!("{search}\n   Epochal: {answer}\nOpenSearch: {expected}\n\n"))
    });
    let differences: String = differences.collect();
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn further_searches_are_limited_and_a_value_with_many_hits_takes_few() {
    let server = Server::start();
    let client = server.client();
    let variant =
        |n: u32| [json!({"index": {}}), json!({"n": n, "product": n.saturating_sub(1100) / 2, "sizes": [1, 2]})];
    assert_eq!(client.post_lines("/shop/_bulk", (0..1200).flat_map(variant)).ok()["errors"], false);

    let search = json!({"sort": ["n"], "from": 1, "size": 2, "collapse": {"field": "product"}, "profile": true});
    let answer = client.post("/shop/_search", search).ok();
    let firsts = answer["hits"]["hits"].as_array().unwrap().iter().map(|hit| &hit["_source"]["n"]);
    assert_eq!(Vec::from_iter(firsts), [1102, 1104]);
    assert_eq!(answer["hits"]["total"]["value"], 1200);
    assert_eq!(answer["profile"]["plans"].as_array().unwrap().len(), 2);
    let by_sizes = client.post("/shop/_search", json!({"collapse": {"field": "sizes"}}));
    refused(by_sizes, 400, "illegal_argument_exception", "several values");

    let each = json!({"terms": {"field": "n", "size": 1200}, "aggs": {"b": {"max": {"field": "product"}}}});
    let answer = client.post("/shop/_search", json!({"aggs": {"a": each}, "profile": true})).ok();
    assert_eq!(answer["aggregations"]["a"]["buckets"][1199]["b"]["value"], 49.0);
    assert_eq!(answer["profile"]["plans"].as_array().unwrap().len(), 1);
    let each = json!({"terms": {"field": "n", "size": 1200}, "aggs": {"b": {"top_hits": {}}}});
    let too_many = client.post("/shop/_search", json!({"aggs": {"a": each}}));
    refused(too_many, 400, "too_many_buckets_exception", "1024 further searches");

    let inner = Value::from_iter((0..5).map(|name| (name.to_string(), json!({"max": {"field": "n"}}))));
    let empty = json!({"field": "nothing", "interval": 1, "extended_bounds": {"min": 0, "max": 60_000}});
    let too_many = client.post("/shop/_search?timeout=1m", json!({"aggs": {"a": {"histogram": empty, "aggs": inner}}}));
    refused(too_many, 400, "too_many_buckets_exception", "262144 aggregations");
}

#[test]
fn a_page_past_the_end_has_the_best_score_and_seeks_none_if_nothing_matches() {
    let server = Server::start();
    let client = server.client();
    client.post_lines("/shop/_bulk", [json!({"index": {}}), json!({"title": "oak"})]).ok();
    let search = |word: &str, from: u32, counts: Value| {
        let query = json!({"match": {"title": word}});
        let body = json!({"query": query, "from": from, "track_total_hits": counts, "profile": true});
        let answer = client.post("/shop/_search", body).ok();
        (answer["hits"]["max_score"].as_f64(), answer["profile"]["steps"].as_u64())
    };
    let best = search("oak", 0, json!(true)).0;
    assert!(best.is_some());
    for counts in [json!(true), json!(false), json!(0), json!(1)] {
        assert_eq!((search("oak", 10, counts.clone()).0, search("ash", 10, counts).0), (best, None));
    }
    assert_eq!(search("ash", 10, json!(true)), search("ash", 0, json!(true)));
}

#[test]
fn a_buckets_top_hits_are_right_whether_or_not_they_are_among_the_best_of_all_matches() {
    let server = Server::start();
    let client = server.client();
    // The first hundreds have many of two rooms, and just one of the third.
    let room = |n: u64| if n == 5 || n >= 1000 { 2 } else { n % 2 };
    let listing = |n: u64| [json!({"index": {}}), json!({"n": n, "room": room(n)})];
    assert_eq!(client.post_lines("/shop/_bulk", (0..1500).flat_map(listing)).ok()["errors"], false);

    let top = |order: &str| json!({"top_hits": {"from": 1, "size": 2, "sort": [{"n": order}]}});
    let rooms = json!({"terms": {"field": "room"}, "aggs": {"first": top("asc"), "last": top("desc")}});
    let answer = client.post("/shop/_search", json!({"aggs": {"rooms": rooms}})).ok();
    let buckets = answer["aggregations"]["rooms"]["buckets"].as_array().unwrap();
    assert_eq!(buckets.len(), 3);
    for bucket in buckets {
        let mut all = Vec::from_iter((0..1500).filter(|&n| bucket["key"] == room(n)));
        for name in ["first", "last"] {
            let found = bucket[name]["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_source"]["n"].clone());
            assert_eq!(Vec::from_iter(found), all[1..3]);
            assert_eq!(bucket[name]["hits"]["total"]["value"], all.len());
            all.reverse();
        }
    }
}

#[test]
fn a_phrase_with_a_slop_matches_no_short_text_whose_words_are_too_far_apart() {
    let server = Server::start();
    let client = server.client();
    // Only the long one has positions.
    let titles = ["table of oak".to_owned(), format!("oak dining table {}", "and more ".repeat(40))];
    let lines = titles.into_iter().flat_map(|title| [json!({"index": {}}), json!({"title": title})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
    for (slop, matches) in [(0, 0), (1, 1), (3, 2)] {
        let search = json!({"query": {"match_phrase": {"title": {"query": "oak table", "slop": slop}}}});
        assert_eq!(client.post("/shop/_search", search).ok()["hits"]["total"]["value"], matches);
    }
}

#[test]
fn a_text_that_repeats_a_required_phrase_comes_first_beside_another_phrase() {
    let server = Server::start();
    let client = server.client();
    let title = |n: usize| {
        let end = if n == 0 { "pine chair" } else { "" };
        format!("{}{}{end}", "oak table ".repeat(if n == 500 { 5 } else { 1 }), "and more ".repeat(40))
    };
    let lines = (0..1000).flat_map(|n| [json!({"index": {"_id": n}}), json!({"title": title(n)})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
    let phrase = |text: &str| json!({"match_phrase": {"title": text}});
    for (occurrence, other) in [("should", "and more"), ("must_not", "pine chair")] {
        let query = json!({"bool": {"must": phrase("oak table"), occurrence: phrase(other)}});
        let answer = client.post("/shop/_search", json!({"size": 3, "query": query})).ok();
        assert_eq!(answer["hits"]["hits"][0]["_id"], "500", "{occurrence}");
    }
}

#[test]
fn paging_with_search_after_visits_every_hit_once() {
    let server = Server::start();
    let client = server.client();
    load_furniture(&client, 240);
    let query = json!({"bool": {"must": {"match_all": {}}, "should": {"match": {"title": "oak table"}}}});
    let unpinned = client.post("/furniture/_search", json!({"sort": ["price", "_shard_doc"], "search_after": [1, 1]}));
    refused(unpinned, 400, "action_request_validation_exception", "point in time");
    let pit = json!({"id": client.send("POST", "/furniture/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"]});
    for field in ["_score", "tags", "price", "sold", "weight", "rating", "listed", "used"] {
        for order in ["asc", "desc"] {
            let sort = json!([{field: order}, "_shard_doc"]);
            let mut search =
                json!({"query": query, "sort": sort, "size": 50, "track_scores": order == "asc", "pit": pit});
            let whole = client.post("/_search", search.clone()).ok();
            search["size"] = json!(3);
            let mut paged = Vec::new();
            while paged.len() <= hits(&whole).len() {
                let page = client.post("/_search", search.clone()).ok();
                let Some(last) = hits(&page).last() else { break };
                search["search_after"] = last["sort"].clone();
                paged.extend_from_slice(hits(&page));
            }
            assert_eq!(paged, hits(&whole), "{sort}");
        }
    }
}

#[test]
fn the_total_stops_at_ten_thousand_unless_asked() {
    let (_server, client) = shop();
    let lines = (0..10_001).flat_map(|price| [json!({"index": {"_id": price}}), json!({"price": price})]);
    assert_eq!(client.post_lines("/shop/_bulk?timeout=25s", lines).ok()["errors"], false);
    let total = |url| client.get(url).ok()["hits"]["total"].take();
    assert_eq!(total("/shop/_search"), json!({"value": 10_000, "relation": "gte"}));
    assert_eq!(total("/shop/_search?track_total_hits=true"), json!({"value": 10_001, "relation": "eq"}));
    assert_eq!(count(&client), 10_001);
    assert_eq!(client.post("/shop/_count", json!({"query": {"range": {"price": {"lt": 7}}}})).ok()["count"], 7);
    assert_eq!(ids(&client.get("/shop/_search?from=9998&size=2&sort=price:desc").ok()), ["2", "1"]);
    refused(client.get("/shop/_search?from=9999&size=2"), 400, "illegal_argument_exception", "Result window");
}

#[test]
fn a_phrase_is_not_found_in_a_field_that_was_copied_only_after_the_document_was_written() {
    let (_server, client) = shop();
    let properties = json!({"all": {"type": "text"}, "title": {"type": "text", "copy_to": "all"}});
    client.put("/copies", json!({"mappings": {"dynamic": false, "properties": properties}})).ok();
    let document = json!({"title": "table of oak", "note": "oak table"});
    client.put("/copies/_doc/before", document.clone()).ok();
    client.put("/copies/_mapping", json!({"properties": {"note": {"type": "text", "copy_to": "all"}}})).ok();
    client.put("/copies/_doc/after", document).ok();

    let answer = client.post("/copies/_search", json!({"query": {"match_phrase": {"all": "oak table"}}})).ok();
    assert_eq!(Vec::from_iter(hits(&answer).iter().map(|hit| &hit["_id"])), ["after"]);
}

#[test]
fn a_new_index_keeps_a_word_of_all_its_texts_in_one_shard_and_an_older_one_still_finds_it() {
    let mut server = Server::start_at(epochal_compat::ClusterVersion::V9);
    let (texts, words) = (["title", "brand", "description"], ["oak", "elm", "ash", "yew"]);
    let write = |client: &Client, index: &str, id: usize| {
        let document = Value::from_iter(texts.map(|text| (text, format!("{} {}", words[id % 4], words[id / 4 % 4]))));
        client.put(&format!("/{index}/_doc/{id}"), document).ok();
    };
    (0..16).for_each(|id| write(&server.client(), "old", id));
    server.upgrade();
    let client = server.client();
    (8..16).for_each(|id| write(&client, "old", id));
    (0..16).for_each(|id| write(&client, "new", id));
    let shards_read = |index: &str| {
        words.map(|word| {
            let body = json!({"query": {"multi_match": {"query": word, "fields": texts}}, "profile": true});
            let answer = client.post(&format!("/{index}/_search"), body).ok();
            assert_eq!(answer["hits"]["total"]["value"], 7, "{word} in {index}");
            answer["profile"]["shards"].as_array().unwrap().len()
        })
    };
    assert_eq!((shards_read("old"), shards_read("new")), ([3; 4], [1; 4]));
}

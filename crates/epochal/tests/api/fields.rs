//! Fields that are copied, scaled, or have a format.

use super::analysis::found;
use super::*;

/// Checks that the mapping is shown as it was given.
fn shop_with(mappings: Value) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": mappings})).ok();
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"], mappings);
    (server, client)
}

#[test]
fn fields_shows_a_flat_object_and_its_keys() {
    let (_server, client) = shop();
    let flat = json!({"type": "flat_object"});
    client.put("/shop/_mapping", json!({"properties": {"specs": flat, "offer.terms": flat, "unused": flat}})).ok();
    let specs = json!({"legs": 4, "top": {"woods": ["oak", "elm", "oak"]}});
    let offers = json!([{"terms": {"days": 1}}, {"terms": [{"days": 2}, null]}]);
    client.put("/shop/_doc/1", json!({"specs": specs, "offer": offers, "tags": "new"})).ok();
    let shown = |names: Value| hits(&client.post("/shop/_search", json!({"fields": names})).ok())[0]["fields"].clone();
    assert_eq!(
        shown(json!(["*"])),
        json!({"specs": [specs], "offer.terms": [{"days": 1}, {"days": 2}], "tags": ["new"]})
    );
    let keys = json!({"specs.legs": ["4"], "specs.top.woods": ["oak", "elm", "oak"]});
    assert_eq!(shown(json!(["specs.legs", "specs.top.woods", "specs.colour"])), keys);
    client.put("/shop/_doc/1", json!({"offer.terms": {"days": 3}})).ok();
    assert_eq!(shown(json!(["offer.terms"])), json!({"offer.terms": [{"days": 3}]}));
    assert_eq!(shown(json!(["specs"])), Value::Null);
}

#[test]
fn a_target_has_the_values_of_all_its_sources_through_every_edit() {
    let (_server, client) = shop_with(json!({"properties": {
        "title": {"type": "text", "copy_to": ["all"]},
        "maker": {"properties": {"name": {"type": "keyword", "copy_to": ["all"]}}},
        "all": {"type": "text", "copy_to": ["further"], "fields": {"raw": {"type": "keyword"}}},
        "further": {"type": "text"},
    }}));
    let source = json!({"title": "Oak table", "maker": {"name": "Joiner"}, "all": "own", "note": "a"});
    client.put("/shop/_doc/1", source.clone()).ok();
    assert_eq!(client.get("/shop/_source/1").ok(), source);
    let with = |words: &str| found(&client, json!({"match": {"all": {"query": words, "operator": "and"}}}));
    assert_eq!(with("oak joiner own"), "1");
    assert_eq!(found(&client, json!({"term": {"all.raw": "Oak table"}})), "1");
    assert_eq!(found(&client, json!({"match": {"further": "own"}})), "1");
    assert_eq!(found(&client, json!({"match": {"further": "oak"}})), "");
    assert_eq!(found(&client, json!({"match_phrase": {"all": "oak table"}})), "1");
    assert_eq!(found(&client, json!({"match_phrase": {"all": "table joiner"}})), "");
    let search = json!({"query": {"match": {"all": "oak"}}, "highlight": {"fields": {"all": {}}}});
    let answer = client.post("/shop/_search", search).ok();
    assert_eq!(hits(&answer)[0]["highlight"], json!({"all": ["<em>Oak</em> table"]}));

    // Each patch leaves the other members exactly as they were written.
    for (patch, kept, gone) in [
        (json!({"note": "b"}), "oak joiner own", "pine"),
        (json!({"title": "Pine table"}), "pine joiner own", "oak"),
        (json!({"all": null}), "pine joiner", "own"),
        (json!({"maker": {"name": "Carver"}}), "pine carver", "joiner"),
    ] {
        client.post("/shop/_update/1", json!({"doc": patch})).ok();
        assert_eq!([with(kept), with(gone)], ["1", ""], "{patch}");
        // The only document has the mean length, so this is its rarity alone. A posting or a length that stayed would change it.
        let answer = client.post("/shop/_search", json!({"query": {"match": {"all": "table"}}})).ok();
        let score = hits(&answer)[0]["_score"].as_f64().unwrap();
        assert!((score - (4.0_f64 / 3.0).ln() / 2.2).abs() < 1e-6, "{score} after {patch}");
    }
}

#[test]
fn a_target_that_is_not_mapped_is_like_any_unknown_field() {
    let properties = json!({"title": {"type": "text", "copy_to": ["search.all"]}});
    let (_server, client) = shop_with(json!({"properties": properties}));
    client.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    assert_eq!(found(&client, json!({"match": {"search.all": "oak"}})), "1");

    client.put("/strict", json!({"mappings": {"dynamic": "strict", "properties": properties}})).ok();
    let write = client.put("/strict/_doc/1", json!({"title": "oak"}));
    refused(write, 400, "strict_dynamic_mapping_exception", "search.all");
}

#[test]
fn a_scaled_float_is_rounded_for_all_but_its_source() {
    let (_server, client) =
        shop_with(json!({"properties": {"price": {"type": "scaled_float", "scaling_factor": 100.0}}}));
    for (id, price) in [(1, json!(19.99)), (2, json!("19.994")), (3, json!(19.996))] {
        client.put(&format!("/shop/_doc/{id}"), json!({"price": price})).ok();
    }
    assert_eq!(found(&client, json!({"term": {"price": 19.991}})), "1 2");
    assert_eq!(found(&client, json!({"range": {"price": {"lte": 19.99}}})), "1 2");
    for (bound, hits) in [("gte", "1 2 3"), ("gt", "3"), ("lte", "1 2"), ("lt", "")] {
        for near in [19.986, 19.99, 19.994] {
            assert_eq!(found(&client, json!({"range": {"price": {bound: near}}})), hits, "{bound} {near}");
        }
    }
    let search = json!({"sort": [{"price": "desc"}], "aggs": {"least": {"min": {"field": "price"}}}});
    let answer = client.post("/shop/_search", search).ok();
    assert_eq!([&hits(&answer)[0]["sort"][0], &hits(&answer)[0]["_source"]["price"]], [20.0, 19.996]);
    assert_eq!(answer["aggregations"]["least"]["value"], 19.99);
    let unscaled = json!({"properties": {"weight": {"type": "scaled_float"}}});
    refused(client.put("/shop/_mapping", unscaled), 400, "mapper_parsing_exception", "scaling_factor");
}

#[test]
fn dates_are_read_and_shown_in_their_format() {
    let (_server, client) =
        shop_with(json!({"properties": {"at": {"type": "date", "format": "dd.MM.yyyy[ HH:mm]||epoch_second"}}}));
    client.put("/shop/_doc/1", json!({"at": "05.03.2024 07:08", "sold": "2024/03/05"})).ok();
    client.put("/shop/_doc/2", json!({"at": 1_709_700_000})).ok();
    refused(client.put("/shop/_doc/3", json!({"at": "2024-03-05"})), 400, "mapper_parsing_exception", "dd.MM.yyyy");
    assert_eq!(found(&client, json!({"term": {"at": "05.03.2024"}})), "1");
    assert_eq!(found(&client, json!({"range": {"at": {"gt": "05.03.2024"}}})), "2");
    assert_eq!(found(&client, json!({"range": {"at": {"lte": "2024-03-05", "format": "strict_date"}}})), "1");
    assert_eq!(found(&client, json!({"range": {"sold": {"gte": "2024/03/05 00:00:00"}}})), "1");
    let fields = json!(["sold", {"field": "at", "format": "basic_date"}]);
    let answer = client.post("/shop/_search", json!({"query": {"ids": {"values": ["1"]}}, "fields": fields})).ok();
    assert_eq!(hits(&answer)[0]["fields"], json!({"at": ["20240305"], "sold": ["2024/03/05 00:00:00"]}));

    let aggregations = json!({
        "each": {"terms": {"field": "at"}},
        "days": {"date_histogram": {"field": "at", "calendar_interval": "day"}},
        "first": {"min": {"field": "at"}},
        "later": {"range": {"field": "at", "ranges": [{"from": "06.03.2024"}]}},
    });
    let answer = client.post("/shop/_search", json!({"aggs": aggregations})).ok()["aggregations"].take();
    assert_eq!(answer["each"]["buckets"][0]["key_as_string"], "05.03.2024 07:08");
    assert_eq!(answer["days"]["buckets"][1]["key_as_string"], "06.03.2024 00:00");
    assert_eq!(answer["first"]["value_as_string"], "05.03.2024 07:08");
    assert_eq!(answer["later"]["buckets"][0]["doc_count"], 1);
}

#[test]
fn a_lenient_point_wraps_round_the_world() {
    let server = Server::start();
    let mappings = json!({"mappings": {"properties": {"at": {"type": "geo_point", "ignore_malformed": true}}}});
    let client = server.client();
    client.put("/new", mappings).ok();
    let near = json!({"query": {"geo_distance": {"distance": "20km", "at": [13.4, 52.5]}}});
    let beyond_the_pole = json!([-166.6, 127.5]);
    for at in [json!([373.4, 52.5]), json!("52.5,-346.6"), beyond_the_pole, json!({"geohash": "u33d8v"})] {
        client.put("/new/_doc/1", json!({"at": at})).ok();
        assert_eq!(client.post("/new/_count", near.clone()).ok()["count"], 1, "{at}");
    }
}

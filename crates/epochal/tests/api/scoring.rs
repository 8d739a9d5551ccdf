//! Points, score functions, `rescore` and `explain`. `testing/differential` compares their numbers with OpenSearch's.

use super::*;

fn stocked_shop() -> (Server, Client) {
    let (server, client) = shop();
    for (id, title, price) in [("a", "oak table", 10), ("b", "table of oak", 30), ("c", "elm table", 20)] {
        client.put(&format!("/shop/_doc/{id}"), json!({"title": title, "price": price, "tags": id})).ok();
    }
    (server, client)
}

#[test]
fn a_point_is_found_however_it_was_written() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"place": {"type": "geo_point"}}})).ok();
    let spellings = [
        json!({"lat": 57.64911, "lon": "10.40744"}),
        json!([10.40744, 57.64911, 12]),
        json!("57.64911, 10.40744"),
        json!("POINT (10.40744 57.64911)"),
        json!({"type": "Point", "coordinates": [10.40744, 57.64911]}),
        json!(["u4pruydqqvj", null, [0, 0]]),
    ];
    for (id, place) in spellings.into_iter().chain([json!([179.5, 0]), json!(null)]).enumerate() {
        client.put(&format!("/shop/_doc/{id}"), json!({"place": place})).ok();
    }
    let search = |body| client.post("/shop/_search", body).ok();
    let near = json!({"geo_distance": {"distance": "1m", "place": "57.64911,10.40744"}});
    assert_eq!(ids(&search(json!({"query": near}))), ["5", "4", "3", "2", "1", "0"]);
    let pacific = json!({"geo_bounding_box": {"place": {"top_left": [170, 5], "bottom_right": [-170, -5]}}});
    assert_eq!(ids(&search(json!({"query": pacific}))), ["6"]);

    let sorted = search(json!({"sort": {"_geo_distance": {"place": [-179.5, 0], "unit": "km"}}}));
    assert_eq!(hits(&sorted)[0]["sort"][0].as_f64().unwrap().round(), 111.0);
    assert_eq!(hits(&sorted)[7]["sort"], json!(["Infinity"]));

    for place in [json!([0, 91]), json!({"lat": 1}), json!("nowhere!"), json!(5), json!([1, "2"])] {
        refused(client.put("/shop/_doc/9", json!({"place": place})), 400, "mapper_parsing_exception", "[place]");
    }
    refused(
        client.post("/shop/_search", json!({"sort": "place"})),
        400,
        "illegal_argument_exception",
        "[_geo_distance]",
    );
}

#[test]
fn a_point_of_a_nested_object_stays_with_its_other_values() {
    let (_server, client) = shop();
    let stores = json!({"type": "nested", "properties": {"at": {"type": "geo_point"}, "stock": {"type": "integer"}}});
    client.put("/shop/_mapping", json!({"properties": {"stores": stores}})).ok();
    for (id, near, far) in [("a", 0, 5), ("b", 5, 0)] {
        let stores = json!([{"at": {"lat": 1, "lon": 1}, "stock": near}, {"at": [50, 50], "stock": far}]);
        client.put(&format!("/shop/_doc/{id}"), json!({"stores": stores})).ok();
    }
    let near = json!({"geo_distance": {"distance": "1km", "stores.at": [1, 1]}});
    let in_stock = json!({"bool": {"filter": [near, {"range": {"stores.stock": {"gt": 0}}}]}});
    let search = |query| client.post("/shop/_search", json!({"query": query})).ok();
    assert_eq!(ids(&search(json!({"nested": {"path": "stores", "query": in_stock}}))), ["b"]);
    assert_eq!(hits(&search(near)).len(), 0);
}

#[test]
fn a_random_order_goes_by_its_seed_and_its_field() {
    let (_server, client) = shop();
    for id in 0..10 {
        client.put(&format!("/shop/_doc/{id}"), json!({"price": id})).ok();
    }
    let order = |seed: Value| {
        let query = json!({"function_score": {"random_score": {"seed": seed, "field": "price"}}});
        ids(&client.post("/shop/_search", json!({"query": query})).ok()).join(" ")
    };
    let first = order(json!(7));
    client.put("/shop/_doc/3", json!({"price": 3, "title": "edited"})).ok();
    assert_eq!(order(json!("7")), first);
    assert_ne!(order(json!(8)), first);
}

#[test]
fn rescoring_reorders_only_its_window() {
    let (_server, client) = stocked_shop();
    let by_price = json!({"function_score": {"field_value_factor": {"field": "price"}}});
    let search = |window: u32| {
        let rescore = json!({"window_size": window, "query": {"rescore_query": by_price}});
        json!({"query": {"match": {"title": "oak table"}}, "rescore": rescore})
    };
    let order = |window| ids(&client.post("/shop/_search", search(window)).ok()).concat();
    assert_eq!([order(1), order(2), order(3)], ["abc", "bac", "bca"]);
    refused(client.post("/shop/_search?sort=price", search(2)), 400, "illegal_argument_exception", "[rescore]");
}

#[test]
fn a_named_query_in_a_rescorer_is_shown_where_it_matches() {
    let (_server, client) = stocked_shop();
    let rescore = json!({"query": {"rescore_query": {"ids": {"values": ["b"], "_name": "chosen"}}}});
    let answer = client.post("/shop/_search", json!({"rescore": rescore})).ok();
    assert_eq!((ids(&answer)[0], &hits(&answer)[0]["matched_queries"]), ("b", &json!(["chosen"])));
    assert_eq!(hits(&answer)[1].get("matched_queries"), None);
}

#[test]
fn an_explanation_adds_up_to_the_score_and_names_the_clause_that_fails() {
    let (_server, client) = stocked_shop();
    let words = json!({"bool": {
        "must": {"match": {"title": "oak"}},
        "should": {"match_phrase": {"title": {"query": "oak table", "boost": 2}}},
    }});
    let query = json!({"function_score": {"query": words, "field_value_factor": {"field": "price"}}});
    let answer = client.post("/shop/_search?explain", json!({"query": query})).ok();
    let value = |part: &Value| part["value"].as_f64().unwrap();
    for hit in hits(&answer) {
        let whole = &hit["_explanation"];
        let [sum, factor] = &whole["details"].as_array().unwrap()[..] else { panic!("{whole}") };
        assert_eq!((&whole["value"], value(factor)), (&hit["_score"], hit["_source"]["price"].as_f64().unwrap()));
        assert!((value(sum) * value(factor) / value(whole) - 1.0).abs() < 1e-6);
        let clauses = sum["details"].as_array().unwrap();
        assert_eq!(clauses.len(), if hit["_id"] == "a" { 2 } else { 1 });
        assert!((clauses.iter().map(value).sum::<f64>() / value(sum) - 1.0).abs() < 1e-6);
    }

    let explain = |id: &str| client.post(&format!("/shop/_explain/{id}"), json!({"query": words}));
    assert_eq!(explain("a").ok()["explanation"]["details"][1]["description"], "weight(title:\"oak table\")^2");
    let miss = explain("c").ok();
    assert_eq!(miss["matched"], false);
    assert_eq!(miss["explanation"]["details"][0]["description"], "no match on weight(title:oak)");
    assert_eq!(explain("z").expect(404)["matched"], false);
}

//! A search of several indexes gives what one index with the same documents does.

use super::*;

/// Loads each part into an index of its own, and all of them into `whole`. A mapping is the definitions of its fields.
fn load(client: &Client, whole: Value, parts: &[(Value, Vec<Value>)]) {
    let create = |name: &str, fields: &Value| {
        let mut properties = json!({"sku": {"type": "keyword"}});
        for (field, kind) in fields.as_object().unwrap() {
            properties[field] = if kind.is_object() { kind.clone() } else { json!({"type": kind}) };
        }
        client.delete(&format!("/{name}?ignore_unavailable=true")).ok();
        client.put(&format!("/{name}"), json!({"mappings": {"properties": properties}})).ok();
    };
    create("whole", &whole);
    for (number, (fields, documents)) in parts.iter().enumerate() {
        let name = format!("part{number}");
        create(&name, fields);
        for index in ["whole", &name] {
            let lines = documents.iter().cloned().enumerate().flat_map(|(place, mut document)| {
                document["sku"] = format!("{place}-{number}").into();
                [json!({"index": {"_id": document["sku"]}}), document]
            });
            assert_eq!(client.post_lines(&format!("/{index}/_bulk?timeout=60s"), lines).ok()["errors"], false);
        }
    }
}

#[track_caller]
fn assert_same_facet(client: &Client, facet: Value) {
    let [whole, parts] = ["whole", "part*"].map(|names| {
        let search = json!({"size": 0, "aggs": {"a": facet}});
        client.post(&format!("/{names}/_search?typed_keys=true&timeout=60s"), search).ok()["aggregations"].take()
    });
    assert_eq!(parts, whole, "{facet}");
}

#[test]
fn dates_are_shown_in_the_format_of_the_first_index() {
    let server = Server::start();
    let client = server.client();
    let second = (json!({"day": {"type": "date", "format": "dd/MM/yyyy"}}), vec![json!({"day": "05/01/2024"})]);
    for first in [json!({"day": "date"}), json!({"day": {"type": "date", "format": "yyyy-MM-dd"}})] {
        let format = first["day"]["format"].as_str().unwrap_or("strict_date_optional_time");
        let whole = json!({"day": {"type": "date", "format": format!("{format}||dd/MM/yyyy")}});
        load(&client, whole, &[(first, vec![json!({"day": "2024-01-02"})]), second.clone()]);
        let range = json!({"date_range": {"field": "day", "ranges": [{"to": "2024-01-04"}]}});
        for facet in [
            json!({"terms": {"field": "day"}}),
            json!({"date_histogram": {"field": "day", "calendar_interval": "day", "keyed": true}}),
            json!({"stats": {"field": "day"}}),
            json!({"terms": {"field": "sku"}, "aggs": {"last": {"max": {"field": "day"}}, "early": range}}),
        ] {
            assert_same_facet(&client, facet);
        }
    }
}

#[test]
fn a_boost_for_an_index_that_is_not_there_is_refused() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    client.put("/other", json!({})).ok();
    client.put("/_all/_alias/both", json!({})).ok();
    let search =
        |name: &str, options| client.post(&format!("/shop/_search?{options}"), json!({"indices_boost": [{name: 2}]}));
    refused(search("shpo", ""), 404, "index_not_found_exception", "[shpo]");
    refused(search("shpo", "scroll=1m"), 404, "index_not_found_exception", "[shpo]");
    refused(search("shpo*", "allow_no_indices=false"), 404, "index_not_found_exception", "[shpo*]");
    refused(search("<shop-{now/d}>", "ignore_unavailable=true"), 400, "illegal_argument_exception", "date math");
    refused(search("shop,other", ""), 400, "illegal_argument_exception", "[shop,other]");
    for (name, options, score) in [
        ("shpo", "ignore_unavailable=true", 1.0),
        ("shpo*", "", 1.0),
        ("other", "", 1.0),
        ("both", "", 2.0),
        ("_all", "", 2.0),
    ] {
        assert_eq!(hits(&search(name, options).ok())[0]["_score"], score, "{name}");
    }
}

#[test]
fn a_name_that_cannot_be_read_fails_only_its_own_item_of_an_mget() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    let docs = ["<shop-{now/d}>", "sh*", "shop"].map(|index| json!({"_index": index, "_id": "1"}));
    let docs = client.post("/_mget", json!({"docs": docs})).ok()["docs"].take();
    assert_eq!([0, 1].map(|place| &docs[place]["error"]["type"]), ["illegal_argument_exception"; 2]);
    assert_eq!(docs[2]["found"], true);
}

#[test]
fn pages_have_each_hit_once_whatever_types_the_indexes_give_the_sort_field() {
    let server = Server::start();
    let client = server.client();
    let part = |kind: &str, prices: Value| {
        let prices = prices.as_array().unwrap().iter().chain([&Value::Null; 2]);
        let fields = if kind.is_empty() { json!({}) } else { json!({"price": kind, "tag": "keyword"}) };
        let tags = [json!((!kind.is_empty()).then_some("new")), Value::Null].into_iter().cycle();
        (fields, Vec::from_iter(prices.zip(tags).map(|(price, tag)| json!({"price": price, "tag": tag}))))
    };
    for (whole, parts) in [
        (
            "long",
            [part("integer", json!([1, 3, i32::MAX, i32::MIN])), part("long", json!([3, 1_i64 << 40, -(1_i64 << 40)]))],
        ),
        ("long", [part("long", json!([i64::MAX, 1, i64::MIN])), part("long", json!([1, 2, 3, 4, i64::MAX, i64::MIN]))]),
        ("double", [part("long", json!([9, 9, 10, -3])), part("float", json!([9, 9.1, 9.5, -2.5, 1e30, -1e30]))]),
        ("double", [part("unsigned_long", json!([0, 7, u64::MAX])), part("integer", json!([-1, 7]))]),
        ("float", [part("float", json!([0.5, 0.5, 1.1])), part("", json!([]))]),
        ("keyword", [part("", json!([])), part("keyword", json!(["a", "a", "b"]))]),
    ] {
        load(&client, json!({"price": whole, "tag": "keyword"}), &parts);
        for (order, missing) in [("asc", "_last"), ("asc", "_first"), ("desc", "_last"), ("desc", "_first")] {
            let key = |name: &str| json!({name: {"order": order, "missing": missing, "unmapped_type": "long"}});
            let mut search = json!({"sort": [key("price"), key("tag"), key("sku")], "size": 50});
            let expected = client.post("/whole/_search", search.clone()).ok();
            search["size"] = 1.into();
            for id in ids(&expected) {
                let page = client.post("/part*/_search", search.clone()).ok();
                assert_eq!(ids(&page), [id], "{search} in {parts:?}");
                search["search_after"] = hits(&page)[0]["sort"].clone();
            }
            assert!(hits(&client.post("/part*/_search", search).ok()).is_empty());
        }
    }
}

#[test]
fn facets_have_one_kind_of_key_whatever_types_the_indexes_give_the_field() {
    let server = Server::start();
    let client = server.client();
    let day = json!({"type": "date", "format": "dd.MM.yyyy"});
    let fields = json!({"price": "float", "stars": "integer", "hash": "unsigned_long", "host": "ip", "day": day, "code": "keyword"});
    let first = [(9.5, 0), (9.75, 0), (9.0, 5)].into_iter().zip(1_u64 << 63..).map(|((price, stars), hash)| {
        json!({"price": price, "stars": stars, "hash": hash, "host": "10.0.0.1", "day": "31.01.2024", "code": 7})
    });
    let second = (0..3).map(|n| json!({"price": 9, "hash": u64::MAX - n, "host": "9.0.0.1", "code": 7}));
    let others = json!({"price": "long", "hash": "unsigned_long", "host": "ip", "code": "long"});
    let mut parts = [(fields.clone(), first.collect()), (others, second.collect())];
    for _ in 0..2 {
        load(&client, fields.clone(), &parts);
        for facet in [
            json!({"terms": {"field": "price"}, "aggs": {"b": {"max": {"field": "stars"}}}}),
            json!({"terms": {"field": "stars", "missing": 0}, "aggs": {"b": {"sum": {"field": "price"}}}}),
            json!({"terms": {"field": "hash"}}),
            json!({"cardinality": {"field": "hash"}}),
            json!({"terms": {"field": "host", "size": 1}, "aggs": {"b": {"min": {"field": "price"}}}}),
            json!({"terms": {"field": "day", "missing": "31.01.2024"}}),
            json!({"date_range": {"field": "day", "ranges": [{"from": "01.01.2024"}]}}),
            json!({"stats": {"field": "day"}}),
            json!({"avg": {"field": "day", "missing": "29.01.2024"}}),
        ] {
            assert_same_facet(&client, facet);
        }
        parts.reverse();
    }
    let mixed = client.post("/part*/_search", json!({"aggs": {"a": {"terms": {"field": "code"}}}}));
    refused(mixed, 400, "illegal_argument_exception", "keywords in one index");
}

/// Brands of 4, 4, 2 and 1 listings, of which one has no prices.
fn load_brands(client: &Client) {
    let fields = json!({"brand": "keyword", "price": "integer"});
    let listing = |(price, brand): (usize, char)| json!({"brand": brand, "price": (brand != 'a').then_some(price)});
    let parts = ["abcabc", "bcdbc"].map(|brands| (fields.clone(), brands.char_indices().map(listing).collect()));
    load(client, fields.clone(), &parts);
}

#[test]
fn the_others_of_a_facet_leave_out_rare_values() {
    let server = Server::start();
    load_brands(&server.client());
    let mut facet = json!({"terms": {"field": "brand", "size": 1, "min_doc_count": 3}});
    assert_same_facet(&server.client(), facet.clone());
    facet["aggs"] = json!({"b": {"terms": {"field": "price", "size": 1}, "aggs": {"c": {"avg": {"field": "price"}}}}});
    assert_same_facet(&server.client(), facet);
}

#[test]
fn buckets_go_by_any_metric_as_in_one_index_also_where_it_has_no_value() {
    let server = Server::start();
    load_brands(&server.client());
    let mut inner = json!({"filter": {"filter": {"range": {"price": {"gte": 3}}}}});
    for metric in ["min", "max", "avg", "sum", "stats", "cardinality", "value_count"] {
        inner[metric] = json!({metric: {"field": "price"}});
    }
    for path in ["min", "max", "avg", "sum", "stats.min", "stats.max", "cardinality", "value_count", "filter"] {
        for direction in ["asc", "desc"] {
            let terms = json!({"field": "brand", "size": 2, "order": {path: direction}});
            assert_same_facet(&server.client(), json!({"terms": terms, "aggs": inner}));
        }
    }
}

#[test]
fn only_the_buckets_that_are_shown_count_against_the_limits() {
    let server = Server::start();
    let fields = json!({"brand": "keyword", "model": "integer", "title": "text"});
    let listing = |n| json!({"brand": format!("b{n}"), "model": Vec::from_iter(0..70), "title": "oak table"});
    load(
        &server.client(),
        fields.clone(),
        &[0..1200, 900..902].map(|some| (fields.clone(), some.map(listing).collect())),
    );
    for inner in [
        json!({"cardinality": {"field": "model"}}),
        json!({"terms": {"field": "model", "size": 3}}),
        json!({"filter": {"match": {"title": "oak"}}}),
    ] {
        assert_same_facet(&server.client(), json!({"terms": {"field": "brand", "size": 5}, "aggs": {"b": inner}}));
    }
}

#[test]
fn histograms_have_the_empty_buckets_between_the_indexes_and_can_be_keyed() {
    let server = Server::start();
    let fields = json!({"price": "double", "sold": "date", "brand": "keyword",
        "offers": {"type": "nested", "properties": {"price": {"type": "double"}}}});
    let part = |month: u32| {
        let sale = |day: u32| {
            let price = f64::from(month * 10 + day) / 10.0;
            json!({"price": price, "sold": format!("2025-0{month}-0{day}"), "brand": day * month % 4, "offers": {"price": price}})
        };
        (fields.clone(), [1, 2, 5].map(sale).into())
    };
    load(&server.client(), fields.clone(), &[1, 3, 4].map(part));
    let inner = json!({"mean": {"avg": {"field": "price"}}, "brands": {"terms": {"field": "brand"}},
        "cheap": {"range": {"field": "price", "ranges": [{"to": 2}]}}});
    for keyed in [false, true] {
        let prices = |field| json!({"field": field, "interval": 0.3, "offset": 0.1, "keyed": keyed});
        let days = json!({"field": "sold", "calendar_interval": "day", "offset": "-3d", "time_zone": "Europe/Paris", "keyed": keyed});
        for histogram in
            [json!({"histogram": prices("price"), "aggs": inner}), json!({"date_histogram": days, "aggs": inner})]
        {
            assert_same_facet(&server.client(), json!({"terms": {"field": "brand"}, "aggs": {"b": histogram}}));
            assert_same_facet(&server.client(), histogram);
        }
        let of_offers = json!({"histogram": prices("offers.price"), "aggs": {"c": {"reverse_nested": {}}}});
        assert_same_facet(&server.client(), json!({"nested": {"path": "offers"}, "aggs": {"b": of_offers}}));
    }
}

#[test]
fn an_index_of_doubles_rounds_no_key_of_another() {
    let server = Server::start();
    let client = server.client();
    let orders = [1, 2, 2].map(|last| json!({"order": (1_i64 << 62) + last}));
    let parts = [(json!({"order": "double"}), vec![json!({})]), (json!({"order": "long"}), orders.into())];
    load(&client, json!({"order": "long"}), &parts);
    assert_same_facet(&client, json!({"terms": {"field": "order"}}));

    client.put("/part0/_doc/half", json!({"order": 0.5})).ok();
    let found = client.post("/part*/_search", json!({"aggs": {"a": {"terms": {"field": "order"}}}})).ok();
    assert_eq!(found["aggregations"]["a"]["buckets"][0], json!({"key": (1_i64 << 62) + 2, "doc_count": 2}));
}

/// The scores are OpenSearch 3.9's. Each comment says what the second index adds to the statistics.
#[test]
fn under_dfs_an_index_that_cannot_match_adds_what_it_does_in_opensearch() {
    let server = Server::start();
    let client = server.client();
    let fields = json!({"title": "text"});
    let part = |titles: &[&str]| (fields.clone(), titles.iter().map(|title| json!({"title": title})).collect());
    let parts = [part(&["oak table big", "pine lamp"]), part(&["oak chair", "red chair", "tall red lamp"])];
    load(&client, fields.clone(), &parts);
    let words = |kind: &str, text: &str| json!({kind: {"title": text}});
    let fuzzy =
        |text: &str, edits: u8| json!({"match": {"title": {"query": text, "fuzziness": edits, "operator": "and"}}});
    let phrase = words("match_phrase", "table big");
    for (query, score) in [
        // Its documents, and those of them with the words before the prefix.
        (words("match_phrase_prefix", "oak tab"), 0.93269),
        // Its documents, by the negative side.
        (json!({"boosting": {"positive": phrase, "negative": words("match", "red"), "negative_boost": 0.5}}), 1.14334),
        // Nothing, in each of these.
        (phrase, 0.58248),
        (fuzzy("oak tabel", 1), 0.52423),
        (fuzzy("big", 0), 0.29124),
        (json!({"bool": {"must": words("match", "oak"), "filter": fuzzy("tabel", 1)}}), 0.29124),
    ] {
        let answer = client.post("/part*/_search?search_type=dfs_query_then_fetch", json!({"query": query})).ok();
        let found = answer["hits"]["max_score"].as_f64().unwrap();
        assert!((found - score).abs() < 1e-4, "{query} scores {found}");
    }
}

#[test]
fn dfs_query_then_fetch_scores_as_one_index_does() {
    let server = Server::start();
    let client = server.client();
    let fields = json!({"title": "text", "parts": {"type": "nested", "properties": {"name": {"type": "text"}}}});
    let part = |titles: &[&str]| {
        (fields.clone(), titles.iter().map(|title| json!({"title": title, "parts": {"name": title}})).collect())
    };
    let first = part(&["oak table", "oak chair", "old oak chair", "oak lamp", "red cable"]);
    load(&client, fields.clone(), &[first, part(&["oak table", "pine table and a pine chair", "cable"])]);
    let scores = |answer: &Value| {
        let score =
            |hit: &Value| (hit["_id"].as_str().unwrap().to_owned(), format!("{:.4}", hit["_score"].as_f64().unwrap()));
        std::collections::BTreeMap::from_iter(hits(answer).iter().map(score))
    };
    let oak = json!({"match": {"title": "oak table"}});
    let phrase = json!({"match_phrase": {"title": "oak table"}});
    for search in [
        json!({"query": oak}),
        json!({"query": phrase}),
        json!({"query": {"match_phrase_prefix": {"title": "oak ta"}}}),
        json!({"query": {"fuzzy": {"title": "sable"}}}),
        json!({"query": {"nested": {"path": "parts", "query": {"match": {"parts.name": "oak chair"}}}}}),
        json!({"query": oak, "min_score": 0.5}),
        json!({"query": oak, "rescore": {"query": {"rescore_query": {"match": {"title": "chair"}}}}}),
    ] {
        let wanted = scores(&client.post("/whole/_search", search.clone()).ok());
        let answer = client.post("/part*/_search?search_type=dfs_query_then_fetch", search.clone()).ok();
        assert_eq!(scores(&answer), wanted, "{search}");
        assert_ne!(scores(&client.post("/part*/_search", search.clone()).ok()), wanted, "{search}");
    }

    let search = json!({"query": oak, "explain": true});
    let wanted = scores(&client.post("/whole/_search", search.clone()).ok());
    let lines = [json!({}), search.clone(), json!({"search_type": "query_then_fetch"}), search.clone()];
    let answers = client.post_lines("/part*/_msearch?search_type=dfs_query_then_fetch", lines).ok()["responses"].take();
    assert_eq!([0, 1].map(|place| scores(&answers[place]) == wanted), [true, false]);
    assert!(hits(&answers[0]).iter().all(|hit| hit["_explanation"]["value"] == hit["_score"]));
    let filled =
        client.post("/part*/_search/template?search_type=dfs_query_then_fetch", json!({"source": search})).ok();
    assert_eq!(scores(&filled), wanted);

    // The statistics are of all documents, whatever an alias finds of them.
    client.put("/part*/_alias/tables", json!({"filter": {"match": {"title": "table"}}})).ok();
    let some = scores(&client.post("/tables/_search?search_type=dfs_query_then_fetch", search).ok());
    assert!(some.len() == 3 && some.iter().all(|(id, score)| wanted[id] == *score), "{some:?}");

    let search = json!({"query": oak, "sort": "_doc", "track_scores": true, "size": 2});
    let mut page = client.post("/part*/_search?search_type=dfs_query_then_fetch&scroll=1m", search).ok();
    let mut scrolled = std::collections::BTreeMap::new();
    while !hits(&page).is_empty() {
        scrolled.extend(scores(&page));
        page = client.post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
    }
    assert_eq!(scrolled, wanted);
    refused(client.get("/part*/_search?search_type=count"), 400, "illegal_argument_exception", "[count]");
}

//! A flash sale on a real cluster, seen through HTTP alone.

use crate::harness::{Client, Cluster, wait_until};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const LISTINGS: usize = 6000;
/// The rest are written once, so only a reissue can move their postings.
const EDITED: usize = 3000;
const PAGE: usize = 25;

/// What the cluster should hold, by id.
#[derive(Clone, Default)]
struct Shop(BTreeMap<usize, Listing>);

#[derive(Clone)]
struct Listing {
    tag: Option<&'static str>,
    /// What its last write was told.
    receipt: Value,
}

#[test]
fn a_hot_tag_is_split_outlives_its_sweeper_and_goes_home_with_every_answer_right() {
    let cluster = Cluster::start(6);
    // The first gateway in the roster is the one that splits and sweeps.
    let first = cluster.client(0).get("/_epochal/status").ok()["nodes"][0]["name"].clone();
    let sweeper = cluster.nodes().iter().position(|node| first == *node.name).unwrap();
    let client = &cluster.client((sweeper + 1) % 6);
    let [text, keyword, integer] = ["text", "keyword", "integer"].map(|kind| json!({"type": kind}));
    let properties = json!({"title": text, "tag": keyword, "brand": keyword, "price": integer});
    client
        .put(
            "/shop",
            json!({"settings": {"number_of_shards": 16}, "mappings": {"dynamic": false, "properties": properties}}),
        )
        .ok();

    let mut shop = Shop::default();
    shop.write(client, 0..LISTINGS, |id| is_never_rewritten(id).then_some("sale"));
    let mut pins = vec![shop.pin(client)];
    let check = |shop: &Shop, pins: &[(Value, Shop)], client: &Client| {
        shop.check(client, None);
        pins.iter().for_each(|(pin, then)| then.check(client, Some(pin)));
    };
    check(&shop, &pins, client);
    assert_eq!(split_of_sale(client), None);
    let untouched = client.get(&format!("/shop/_doc/{EDITED}?routing=stall")).ok();

    wait_until("the tag is split", || {
        shop.write(client, 0..EDITED, |_| Some("sale"));
        shop.check(client, None);
        split_of_sale(client).is_some_and(|split| split["pieces"].as_array().unwrap().len() > 1)
    });
    cluster.kill(sweeper);
    pins.push(shop.pin(client));
    shop.write(client, 0..EDITED / 2, |id| (id % 2 == 0).then_some("sale"));
    wait_until("the old placement is empty", || {
        check(&shop, &pins, client);
        split_of_sale(client).is_some_and(|split| split["emptying"] == json!([]))
    });
    pins.push(shop.pin(client));
    cluster.up();

    // Heat fades as other things are written.
    (0..2).for_each(|_| shop.write(client, 0..EDITED, |_| None));
    wait_until("the tag is home", || {
        shop.write(client, 0..EDITED, |_| Some("new"));
        shop.check(client, None);
        split_of_sale(client).is_none()
    });
    (0..6).for_each(|gateway| check(&shop, &pins, &cluster.client(gateway)));

    let now = client.get(&format!("/shop/_doc/{EDITED}?routing=stall")).ok();
    for key in ["_version", "_seq_no", "_epoch", "_routing", "_source"] {
        assert!(now[key] == untouched[key] && !now[key].is_null(), "{now} was {untouched}");
    }
    let guarded = format!("/shop/_doc/{EDITED}?routing=stall&if_seq_no={}&if_primary_term=1", untouched["_seq_no"]);
    assert_eq!(client.put(&guarded, source(EDITED, None)).ok()["_version"], 2);
    client.put(&guarded, source(EDITED, None)).expect(409);
}

#[test]
fn an_index_can_keep_its_hot_terms_whole() {
    let cluster = Cluster::start(6);
    let client = &cluster.client(0);
    for (index, splits) in [("/whole", false), ("/shop", true)] {
        client.put(index, json!({"settings": {"number_of_shards": 16, "index.split_hot_terms": splits}})).ok();
    }
    assert_eq!(client.get("/whole/_settings").ok()["whole"]["settings"]["index"]["split_hot_terms"], "false");
    // The one that is to stay whole is hot first, and is looked at first.
    let mut split_terms = Value::Null;
    wait_until("the tag is split", || {
        for path in ["/whole/_bulk", "/shop/_bulk"] {
            client.post_lines(path, (0..3000).flat_map(|_| [json!({"index": {}}), json!({"tag": "sale"})])).ok();
        }
        split_terms = client.get("/_epochal/status").ok()["split_terms"].take();
        split_terms.as_array().unwrap().iter().any(|split| split["index"] == "shop")
    });
    assert!(split_terms.as_array().unwrap().iter().all(|split| split["index"] == "shop"), "{split_terms}");
}

#[test]
fn a_common_filter_comes_to_need_no_probes() {
    let cluster = Cluster::start(6);
    let client = &cluster.client(0);
    let definition = |filter| {
        let mappings = json!({"properties": {"title": {"type": "text"}, "tag": {"type": "keyword"}}});
        json!({"settings": {"common_filters": [filter]}, "mappings": mappings})
    };
    for filter in ["vintage", "title:oak", "colour:red"] {
        client.put("/shop", definition(filter)).expect(400);
    }
    client.put("/shop", definition("tag:vintage")).ok();
    for (title, tag) in [("oak", "vintage"), ("oak", "new"), ("elm", "vintage"), ("ash", "vintage")] {
        client.post("/shop/_doc", json!({"title": title, "tag": tag})).ok();
    }
    let query = json!({"bool": {"must": {"match": {"title": "oak"}}, "filter": {"term": {"tag": "vintage"}}}});
    wait_until("the tag has settled, and the search takes one step", || {
        let answer = client.post("/shop/_search", json!({"query": query, "profile": true})).ok();
        assert_eq!(answer["hits"]["total"]["value"], 1);
        answer["profile"]["steps"] == 1 && answer["profile"]["postings_moved"] == 0 && {
            let status = client.get("/_epochal/status").ok();
            status["split_terms"][0]["term"] == "vintage" && status["split_terms"][0]["emptying"] == json!([])
        }
    });
}

#[test]
fn a_reissue_changes_no_random_score() {
    let cluster = Cluster::start(6);
    let client = &cluster.client(0);
    client.put("/shop", json!({"settings": {"number_of_shards": 16}})).ok();
    let write = |count, is_old| {
        let lines = (0..count).flat_map(|_| [json!({"index": {}}), json!({"tag": "sale", "old": is_old})]);
        client.post_lines("/shop/_bulk?timeout=25s", lines).ok();
    };
    let old = json!({"query": {"term": {"old": true}}, "random_score": {"seed": 42}, "boost_mode": "replace"});
    let search =
        json!({"query": {"function_score": old}, "sort": ["_score", "_doc"], "seq_no_primary_term": true, "size": 50});
    let shuffle = || client.post("/shop/_search", search.clone()).ok()["hits"]["hits"].as_array().unwrap().clone();
    let scores = |hits: &[Value]| Vec::from_iter(hits.iter().map(|hit| [hit["_id"].clone(), hit["sort"][0].clone()]));
    write(50, true);
    let first = scores(&shuffle());
    wait_until("some have been reissued", || {
        write(3000, false);
        let hits = shuffle();
        assert_eq!(scores(&hits), first);
        hits.iter().any(|hit| hit["sort"][1] != hit["_seq_no"])
    });
}

#[test]
fn a_reissue_moves_no_hit_among_its_ties() {
    let cluster = Cluster::start(6);
    let client = &cluster.client(0);
    client.put("/shop", json!({"settings": {"number_of_shards": 16}})).ok();
    let write = |documents: Vec<Value>| {
        let lines = documents.into_iter().flat_map(|document| [json!({"index": {}}), document]);
        client.post_lines("/shop/_bulk?timeout=25s", lines).ok();
    };
    // Only every other one has the hot term, so only those are reissued.
    let listing =
        |n: usize| json!({"tag": (["sale", "new"][n % 2]), "title": "oak table", "rank": n % 3, "seller": n / 2});
    write((0..60).map(listing).collect());

    let old = json!({"match": {"title": "oak"}});
    let hits = |mut search: Value, from: usize| {
        search["from"] = from.into();
        client.post("/shop/_search?timeout=25s", search).ok()["hits"]["hits"].as_array().unwrap().clone()
    };
    let second_pages = || {
        let searches = [
            json!({"query": old}),
            json!({"query": old, "sort": ["rank"]}),
            json!({"query": old, "sort": ["rank"], "track_scores": true}),
            json!({"query": old, "sort": [{"unmapped": {"unmapped_type": "long"}}]}),
            json!({"query": {"match_phrase": {"title": "oak table"}}}),
            json!({"query": old, "collapse": {"field": "seller"}}),
            json!({"query": old, "rescore": {"window_size": 30, "query": {"rescore_query": old}}}),
        ];
        searches.map(|search| Vec::from_iter(hits(search, 10).iter().map(|hit| hit["_id"].clone())))
    };
    let first = second_pages();
    wait_until("some have been reissued", || {
        write(vec![json!({"tag": "sale"}); 3000]);
        let versions = hits(json!({"query": old, "sort": ["_doc"], "seq_no_primary_term": true, "size": 60}), 0);
        assert_eq!(second_pages(), first);
        versions.iter().any(|hit| hit["sort"][0] != hit["_seq_no"])
    });
}

fn split_of_sale(client: &Client) -> Option<Value> {
    let mut splits = Vec::new();
    wait_until("the status is complete", || {
        let status = client.get("/_epochal/status").ok();
        splits = status["split_terms"].as_array().unwrap().clone();
        status["shards"] != json!([])
    });
    splits.into_iter().find(|split| split["field"] == "tag" && split["term"] == "sale")
}

/// Every title has four words, and no two prices are the same.
fn source(id: usize, tag: Option<&str>) -> Value {
    let word =
        |place| if tag == Some("sale") && place < bargains(id) { "bargain".into() } else { format!("w{id}x{place}") };
    // Those that must be reissued are too large for one epoch to take them all.
    let photo = "x".repeat(if is_never_rewritten(id) { 400_000 } else { 0 });
    let title = Vec::from_iter((0..4).map(word)).join(" ");
    json!({"title": title, "tag": tag, "brand": brand(id), "price": price(id), "photo": photo})
}

/// It is on sale from the start, and is never edited.
fn is_never_rewritten(id: usize) -> bool {
    id >= EDITED && id.is_multiple_of(300)
}

fn bargains(id: usize) -> usize {
    1 + usize::from(id.is_multiple_of(1000))
}

fn brand(id: usize) -> String {
    format!("b{:03}", id % 499)
}

fn price(id: usize) -> usize {
    id * 7 % LISTINGS
}

impl Shop {
    fn write(&mut self, client: &Client, ids: std::ops::Range<usize>, tag: impl Fn(usize) -> Option<&'static str>) {
        let lines = ids.clone().flat_map(|id| {
            let mut action = json!({"_id": id.to_string()});
            if id >= EDITED {
                action["routing"] = "stall".into();
            }
            [json!({"index": action}), source(id, tag(id))]
        });
        let reply = client.post_lines("/shop/_bulk", lines).ok();
        assert_eq!(reply["errors"], false);
        for (id, item) in ids.zip(reply["items"].as_array().unwrap()) {
            self.0.insert(id, Listing { tag: tag(id), receipt: item["index"].clone() });
        }
    }

    fn pin(&self, client: &Client) -> (Value, Shop) {
        let opened = client.send("POST", "/shop/_search/point_in_time?keep_alive=10m", "").ok();
        (json!({"id": opened["pit_id"]}), self.clone())
    }

    fn check(&self, client: &Client, pin: Option<&Value>) {
        let mut on_sale = Vec::from_iter(self.0.iter().filter(|(_, listing)| listing.tag == Some("sale")));
        on_sale.sort_by_key(|&(&id, _)| price(id));
        let search = |mut body: Value| {
            body["track_total_hits"] = true.into();
            body["_source"] = false.into();
            pin.inspect(|&pin| body["pit"] = pin.clone());
            let found = client.post(if pin.is_some() { "/_search" } else { "/shop/_search" }, body).ok();
            assert_eq!(found["hits"]["total"]["value"], on_sale.len());
            found
        };
        let hits = |found: &Value| found["hits"]["hits"].as_array().unwrap().clone();
        let sale = json!({"term": {"tag": "sale"}});

        let mut brands = BTreeMap::<String, usize>::new();
        on_sale.iter().for_each(|&(&id, _)| *brands.entry(brand(id)).or_default() += 1);
        let buckets = Value::from_iter(brands.iter().map(|(brand, count)| json!({"key": brand, "doc_count": count})));
        let mut body = json!({
            "query": {"bool": {"filter": sale}}, "sort": ["price"], "size": PAGE, "version": true, "seq_no_primary_term": true,
            "aggs": {"brands": {"terms": {"field": "brand", "size": 500, "order": {"_key": "asc"}}}},
        });
        for page in on_sale.chunks(PAGE).take(2) {
            let found = search(body.clone());
            let stamp = |of: &Value| ["_id", "_version", "_seq_no"].map(|key| of[key].clone());
            let right = Vec::from_iter(page.iter().map(|(_, listing)| stamp(&listing.receipt)));
            assert_eq!(Vec::from_iter(hits(&found).iter().map(stamp)), right);
            assert_eq!(found["aggregations"]["brands"]["buckets"], buckets);
            body["search_after"] = hits(&found)[page.len() - 1]["sort"].clone();
        }

        // The word is as hot as the tag, and its rarity must be added up from its pieces.
        let all = self.0.len() as f64;
        let holders = on_sale.len() as f64;
        let rarity = f64::ln(1.0 + (all - holders + 0.5) / (holders + 0.5));
        let mut frequencies = Vec::from_iter(on_sale.iter().map(|&(&id, _)| bargains(id) as f64));
        frequencies.sort_by(|a, b| b.total_cmp(a));
        let best = hits(&search(json!({"query": {"bool": {"must": {"match": {"title": "bargain"}}, "filter": sale}}})));
        assert_eq!(best.len(), 10);
        for (hit, frequency) in best.iter().zip(frequencies) {
            let right = rarity * frequency / (frequency + 1.2);
            assert!((hit["_score"].as_f64().unwrap() / right - 1.0).abs() < 1e-4, "{hit} should score {right}");
        }
    }
}

#[test]
fn a_reissue_changes_no_completion() {
    let cluster = Cluster::start(6);
    let client = &cluster.client(0);
    let mappings = json!({"properties": {"name": {"type": "completion"}}});
    client.put("/shop", json!({"settings": {"number_of_shards": 16}, "mappings": mappings})).ok();
    let write = |documents: Vec<Value>| {
        let lines = documents.into_iter().flat_map(|document| [json!({"index": {}}), document]);
        client.post_lines("/shop/_bulk?timeout=25s", lines).ok();
    };
    // Only every other one has the hot term, and it shares its name with one that has not.
    write(
        (0..60)
            .map(|n| json!({"tag": (["sale", "new"][n % 2]), "name": format!("lamp {}", n / 2), "old": true}))
            .collect(),
    );
    let suggest = json!({"s": {"prefix": "lam", "completion": {"field": "name"}}});
    let search = json!({"query": {"term": {"old": true}}, "sort": ["_doc"], "seq_no_primary_term": true, "size": 60, "suggest": suggest});
    let first = client.post("/shop/_search", search.clone()).ok();
    wait_until("some have been reissued", || {
        write(vec![json!({"tag": "sale"}); 3000]);
        let answer = client.post("/shop/_search?timeout=25s", search.clone()).ok();
        assert_eq!(answer["suggest"], first["suggest"]);
        answer["hits"]["hits"].as_array().unwrap().iter().any(|hit| hit["sort"][0] != hit["_seq_no"])
    });
}

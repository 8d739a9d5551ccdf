//! A marketplace's searches, dressed as shop software sends them. The oracle knows none of these queries, so their hits
//! are not checked here. `testing/differential` compares them with OpenSearch's.

use crate::market::{Market, Search};
use crate::random::Random;
use crate::wire;
use crate::workload::Shop;
use serde_json::{Map, Value, json};

const SUGGESTIONS: usize = 10;
/// A search box waits for so many letters of a word.
const MIN_TYPED: usize = 2;

/// The body of the `n`th search, which has at least one word.
pub fn search_body(market: &Market, shop: &Shop, search: &Search, n: u64) -> String {
    let mut random = Random::keyed(&[market.workload.seed, n]);
    let mut words: Vec<String> = search.words.iter().map(|&word| wire::text(market, &[word])).collect();
    let text = words.join(" ");
    let operator = if search.any_word { "or" } else { "and" };
    let matching = json!({"match": {"title": {"query": text, "operator": operator}}});
    let filtered = |must: Value, should: Vec<Value>| {
        let clauses = format!("{{{}}}", wire::filter_clauses(market, search).join(","));
        let mut clauses: Map<String, Value> = serde_json::from_str(&clauses).expect("the clauses are JSON");
        clauses.insert("must".into(), must);
        clauses.insert("should".into(), should.into());
        json!({"bool": clauses})
    };

    let mix = &market.workload.searches;
    let mut body = json!({"size": mix.page, "from": search.from, "track_total_hits": mix.count_up_to,
                          "_source": ["title", "price", "rev"]});
    let weights = [shop.typo, shop.as_you_type, shop.phrase_boost, shop.popularity_boost, shop.filtered_facets];
    match random.weighted(&weights) {
        0 => {
            let place = random.below(words.len() as u64) as usize;
            misspell(&mut words[place], &mut random);
            let options = json!({"query": words.join(" "), "operator": "and", "fuzziness": "AUTO",
                                 "prefix_length": shop.prefix_length, "max_expansions": shop.max_expansions});
            body["query"] = filtered(json!({"match": {"title": options}}), Vec::new());
        }
        1 => {
            words.truncate(1 + random.below(words.len() as u64) as usize);
            let last = words.last_mut().expect("one is left");
            last.truncate(MIN_TYPED + random.below((last.len() - MIN_TYPED + 1) as u64) as usize);
            let query = json!({"match_bool_prefix": {"title": {"query": words.join(" "), "operator": "and"}}});
            body = json!({"size": SUGGESTIONS, "track_total_hits": false, "_source": ["title"], "query": query});
        }
        2 => body["query"] = filtered(matching, vec![json!({"match_phrase": {"title": {"query": text, "boost": 2}}})]),
        3 => {
            let functions = json!([{"field_value_factor": {"field": "rank", "modifier": "log2p"}},
                                   {"filter": {"term": {"tags": "sale"}}, "weight": 1.2}]);
            body["query"] =
                json!({"function_score": {"query": filtered(matching, Vec::new()), "functions": functions}});
        }
        _ => {
            // The shopper has chosen a price. That narrows the hits and the other facet, but not its own.
            let (low, high) = search.price.unwrap_or((1000, 5000));
            let chosen = json!({"range": {"price": {"gte": low, "lte": high}}});
            let unpriced = Search { price: None, ..search.clone() };
            let plain: Value = serde_json::from_str(&wire::search_body(market, &unpriced)).expect("a body is JSON");
            let bands = json!([{"to": 1000}, {"from": 1000, "to": 5000}, {"from": 5000, "to": 20000}, {"from": 20000}]);
            let categories = json!({"terms": {"field": "category", "size": wire::FACET_SIZE}});
            body = plain;
            body["aggs"] = json!({"categories": {"filter": chosen, "aggs": {"values": categories}},
                                  "prices": {"range": {"field": "price", "ranges": bands}}});
            body["post_filter"] = chosen;
        }
    }
    body.to_string()
}

/// Drops, doubles, replaces or swaps a letter other than the first.
fn misspell(word: &mut String, random: &mut Random) {
    let at = 1 + random.below(word.len() as u64 - 2) as usize;
    let letter = word.remove(at);
    match random.below(4) {
        0 => {}
        1 => word.insert_str(at, &format!("{letter}{letter}")),
        2 => word.insert(at, char::from(b'a' + random.below(26) as u8)),
        _ => word.insert(at + 1, letter),
    }
}

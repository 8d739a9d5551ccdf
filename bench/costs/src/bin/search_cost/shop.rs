//! The searches dressed as shop software sends them, as the engine takes them.

use crate::searches;
use anyhow::{Result, anyhow};
use epochal_dsl::query::{Parts, compile_with_parts};
use epochal_dsl::{json_tree, meter::Meter};
use epochal_model::{Aggregation, Arithmetic, Bool, Branch, Fork, Index, Query, Search};
use referee::market::{self, Market, Sort};
use referee::workload::Shop;
use serde_json::Value as Json;

/// The kind of a search that has some word, and what the API has the engine run for it.
pub fn dress(market: &Market, index: &Index, shop: &Shop, number: u64) -> Result<(&'static str, Vec<Search>)> {
    let search = market.search(number);
    let (dressed, dress) = referee::shop::dress_as(market, shop, None, search.clone(), number);
    let text = referee::shop::body(market, &dressed, dress.as_ref());
    let body: Json = serde_json::from_str(&text)?;
    let compile = |query: &Json| {
        let json = json_tree::build(query.to_string().as_bytes(), Meter::unlimited());
        let query =
            json.and_then(|it| compile_with_parts(&index.schema, it, Meter::unlimited(), &mut Parts::default()));
        query.map_err(|failure| anyhow!("{failure:?}"))
    };
    let query = compile(&body["query"])?;
    let like = |sort, facet| searches::translate(market, index, &market::Search { sort, facet, ..search.clone() });
    if body["post_filter"].is_null() {
        let kinds = [("fuzziness", "typo"), ("match_phrase", "phrase boost"), ("function_score", "popularity boost")];
        let page = Search { query, ..like(Sort::Score, false) };
        return Ok(match kinds.into_iter().find(|(key, _)| text.contains(key)) {
            Some((_, kind)) => (kind, vec![page]),
            None => {
                let size = body["size"].as_u64().unwrap_or(0) as usize;
                ("as you type", vec![Search { from: 0, size, count_up_to: 0, ..page }])
            }
        });
    }
    let (chosen, plain) = (compile(&body["post_filter"])?, like(search.sort, true));
    let band =
        |it: &Json| (it["from"].as_f64().unwrap_or(f64::NEG_INFINITY), it["to"].as_f64().unwrap_or(f64::INFINITY));
    let bands = body["aggs"]["prices"]["range"]["ranges"].as_array().into_iter().flatten().map(band).collect();
    let price = index.schema.find("price").expect("the benchmark's mapping has it").0;
    let categories = Branch { fork: Fork::Filters(vec![chosen.clone()]), inner: plain.aggregations.clone() };
    let aggregations =
        vec![Aggregation::Tree(categories.into()), Aggregation::Numbers(price, Arithmetic::Ranges(bands))];
    let narrowed = Query::Bool(Bool { must: vec![query.clone()], filter: vec![chosen], ..Bool::default() });
    let hits = Search { query: narrowed, aggregations: Vec::new(), ..plain.clone() };
    Ok(("filtered facets", vec![hits, Search { query, size: 0, count_up_to: 0, aggregations, ..plain }]))
}

//! Compares sampled answers with the oracle's.
//!
//! A page is right if its hits are distinct, each is a true match at the epoch, and each has the
//! sort key that belongs at its place. That allows any order among ties, across pages too.

use super::oracle::{Collection, Expected, Ranking, field_key, matches, shape};
use super::{Check, EXACT};
use crate::history::Sample;
use crate::market::Sort;
use crate::wire::{self, FACET_SIZE};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::HashSet;

/// Without `with_scores`, neither the scores nor the order that they give are compared.
pub fn check(collection: &Collection, samples: &[Sample], with_scores: bool) -> Check {
    let mut samples: Vec<&Sample> = samples.iter().collect();
    samples.sort_by_key(|sample| sample.epoch);
    let mut check = Check::new(EXACT);
    for (sample, expected) in samples.iter().zip(collection.answer(&samples)) {
        let problem = compare(collection, sample, &expected, with_scores).err();
        check.expect(problem.is_none(), || {
            format!(
                "at epoch {}: {:#}\n      search: {}\n      answer: {}\n      expected: {} in all, (key, id) {:?}",
                sample.epoch,
                problem.expect("it failed"),
                wire::search_body(collection.market, &sample.search),
                String::from_utf8_lossy(&sample.answer),
                expected.most.total,
                expected.most.top.get(sample.search.from..).unwrap_or_default(),
            )
        });
    }
    check
}

fn compare(collection: &Collection, sample: &Sample, expected: &Expected, with_scores: bool) -> Result<()> {
    let answer: Value = serde_json::from_slice(&sample.answer)?;
    page(collection, sample, expected, answer["hits"]["hits"].as_array().context("no hits")?, with_scores)?;
    total(expected, &answer["hits"]["total"], collection.market.workload.searches.count_up_to)?;
    if sample.search.facet {
        facets(expected, &answer["aggregations"]["categories"])?;
    }
    Ok(())
}

fn page(
    collection: &Collection,
    sample: &Sample,
    expected: &Expected,
    hits: &[Value],
    with_scores: bool,
) -> Result<()> {
    let Expected { least, most, scorer } = expected;
    let search = &sample.search;
    let length = |ranking: &Ranking| ranking.top.len().saturating_sub(search.from);
    ensure!((length(least)..=length(most)).contains(&hits.len()), "{} hits, not {}", hits.len(), length(most));
    let mut ids = HashSet::new();
    let mut previous = f64::MIN;
    for (hit, place) in hits.iter().zip(search.from..) {
        let id: u64 = hit["_id"].as_str().and_then(|id| id.parse().ok()).context("a hit has a foreign _id")?;
        ensure!(ids.insert(id), "{id} is returned twice");
        let rev = collection.at(id, sample.epoch).with_context(|| format!("{id} does not exist"))?;
        let listing = collection.market.listing(id, rev).expect("it is live");
        let source = &hit["_source"];
        ensure!(source["rev"] == rev, "{id} has rev {}, not {rev}", source["rev"]);
        let title = wire::text(collection.market, &listing.title);
        ensure!(source["title"] == title, "{id} at rev {rev} has the title {title:?}");
        ensure!(source["price"] == listing.price, "{id} at rev {rev} has the price {}", listing.price);
        ensure!(matches(search, &listing), "{id} at rev {rev} does not match");

        let (key, value, tolerance) = match field_key(search.sort, &listing) {
            Some(key) => (key as f64, &hit["sort"][0], 0.0),
            None if with_scores => (scorer.key(&shape(search, &listing)), &hit["_score"], scorer.tolerance),
            None => continue,
        };
        let sign = if search.sort == Sort::PriceAsc { 1.0 } else { -1.0 };
        let reported = sign * value.as_f64().with_context(|| format!("{id} has no sort value or score"))?;
        let slack = key.abs() * tolerance;
        ensure!((reported - key).abs() <= slack, "{id} is sorted by {value}, not {}", key.abs());
        ensure!(reported >= std::mem::replace(&mut previous, reported), "{id} is out of order");
        let best = most.top[place];
        let worst = least.top.get(place).map_or(f64::MAX, |entry| entry.0);
        let fits = (best.0 - 2.0 * slack..=worst + 2.0 * slack).contains(&key);
        ensure!(fits, "{id} ({}) is at place {place}, where {} ({}) belongs", key.abs(), best.1, best.0.abs());
    }
    Ok(())
}

/// Exactly `limit` matches may be reported either way.
fn total(Expected { least, most, .. }: &Expected, total: &Value, limit: u64) -> Result<()> {
    let right = match (total["relation"].as_str(), total["value"].as_u64()) {
        (Some("eq"), Some(value)) => (least.total..=most.total.min(limit)).contains(&value),
        (Some("gte"), Some(value)) => value == limit && most.total >= limit,
        _ => false,
    };
    ensure!(right, "the total is {total}, but {} match", most.total);
    Ok(())
}

fn facets(Expected { least, most, .. }: &Expected, facets: &Value) -> Result<()> {
    let buckets = facets["buckets"].as_array().context("no facets")?;
    let mut left = least.categories.clone();
    let mut previous = u64::MAX;
    let mut shown = HashSet::new();
    let mut sum = facets["sum_other_doc_count"].as_u64().context("no sum of others")?;
    for bucket in buckets {
        let category = bucket["key"].as_str().and_then(|key| key.strip_prefix('c')?.parse().ok());
        let (category, count): (u32, u64) = category.zip(bucket["doc_count"].as_u64()).context("a bad bucket")?;
        let low = left.remove(&category).unwrap_or(0);
        let high = most.categories.get(&category).copied().unwrap_or(0);
        ensure!((low.max(1)..=high).contains(&count), "c{category} has {high} matches, not {count}");
        ensure!(shown.insert(category) && count <= previous, "c{category} is out of order");
        previous = count;
        sum += count;
    }
    ensure!(buckets.len() <= FACET_SIZE, "too many facets");
    let cutoff = if buckets.len() < FACET_SIZE { 0 } else { previous };
    let missing = left.iter().find(|&(_, &count)| count > cutoff);
    ensure!(missing.is_none(), "the facets lack (category, count) {missing:?}");
    ensure!((least.total..=most.total).contains(&sum), "the facets add up to {sum}, not {}", most.total);
    Ok(())
}

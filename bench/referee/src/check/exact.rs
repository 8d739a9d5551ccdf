//! Compares sampled answers with the oracle's.
//!
//! A page is right if its hits are distinct, each is a true match at the epoch, and each has the
//! sort key that belongs at its place. That allows any order among ties, across pages too.

use super::oracle::{Collection, Ranking, field_key, matches, shape};
use super::{Check, EXACT, shop};
use crate::history::Sample;
use crate::market::{Listing, Sort};
use crate::shop::{Facet, PRICE_BANDS, body};
use crate::wire::{self, FACET_SIZE};
use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use serde_json::Value;
use std::collections::HashSet;

/// What either oracle says of a sample.
struct Truth<'a> {
    least: &'a Ranking,
    most: &'a Ranking,
    /// The sort key of a listing that may be a hit.
    key: &'a dyn Fn(&Listing) -> Option<f64>,
    /// That of scores, which is relative. Without one, they are not compared.
    tolerance: Option<f64>,
}

/// Without `with_scores`, neither the scores nor the order that they give are compared.
pub fn check(collection: &Collection, samples: &[Sample], with_scores: bool) -> Check {
    let mut samples: Vec<&Sample> = samples.iter().collect();
    samples.sort_by_key(|sample| sample.epoch);
    let (dressed, plain): (Vec<_>, Vec<_>) = samples.into_iter().partition(|sample| sample.dress.is_some());
    let mut check = Check::new(EXACT);
    for (sample, expected) in plain.iter().zip(collection.answer(&plain)) {
        let (search, scorer) = (&sample.search, &expected.scorer);
        let key = |listing: &Listing| {
            let key =
                || field_key(search.sort, listing).map_or_else(|| scorer.key(&shape(search, listing)), |it| it as f64);
            matches(search, listing).then(key)
        };
        let tolerance = with_scores.then_some(scorer.tolerance);
        judge(
            collection,
            sample,
            &Truth { least: &expected.least, most: &expected.most, key: &key, tolerance },
            &mut check,
        );
    }
    for (sample, expected) in dressed.iter().zip(shop::answer(collection, &dressed)) {
        let Some(shop::Expected { least, most, meaning }) = &expected else { continue };
        let key =
            |it: &Listing| meaning.key(it).filter(|_| meaning.dress.choices_for(None).all(|choice| choice.admits(it)));
        let tolerance = with_scores.then_some(meaning.tolerance);
        judge(collection, sample, &Truth { least, most, key: &key, tolerance }, &mut check);
    }
    check
}

fn judge(collection: &Collection, sample: &Sample, truth: &Truth, check: &mut Check) {
    let problem = compare(collection, sample, truth).err();
    check.expect(problem.is_none(), || {
        format!(
            "at epoch {}: {:#}\n      search: {}\n      answer: {}\n      expected: {} in all, (key, id) {:?}",
            sample.epoch,
            problem.expect("it failed"),
            body(collection.market, &sample.search, sample.dress.as_ref()),
            String::from_utf8_lossy(&sample.answer),
            truth.most.total,
            truth.most.top.get(sample.search.from..).unwrap_or_default(),
        )
    });
}

fn compare(collection: &Collection, sample: &Sample, truth: &Truth) -> Result<()> {
    let answer: Value = serde_json::from_slice(&sample.answer)?;
    page(collection, sample, truth, answer["hits"]["hits"].as_array().context("no hits")?)?;
    let (count_up_to, facets) = match &sample.dress {
        Some(dress) => (dress.count_up_to, dress.facets),
        None if sample.search.facet => {
            (Some(collection.market.workload.searches.count_up_to), &[Facet::Categories][..])
        }
        None => (Some(collection.market.workload.searches.count_up_to), &[][..]),
    };
    count_up_to.map_or(Ok(()), |limit| total(truth, &answer["hits"]["total"], limit))?;
    for (place, &facet) in facets.iter().enumerate() {
        let none = HashMap::default();
        let counts = [truth.least, truth.most].map(|ranking| ranking.facets.get(place).unwrap_or(&none));
        let mut aggregation = &answer["aggregations"][facet.name()];
        if sample.dress.as_ref().is_some_and(|dress| dress.choices_for(Some(facet)).next().is_some()) {
            add_up(counts, aggregation["doc_count"].as_u64().context("a filter has no count")?)
                .context(facet.name())?;
            aggregation = &aggregation["values"];
        }
        let buckets = aggregation["buckets"].as_array().context("no facets")?;
        match facet {
            Facet::Prices => bands(counts, buckets),
            _ => terms(counts, facet.letter(), buckets, &aggregation["sum_other_doc_count"]),
        }
        .context(facet.name())?;
    }
    Ok(())
}

fn page(collection: &Collection, sample: &Sample, truth: &Truth, hits: &[Value]) -> Result<()> {
    let Truth { least, most, .. } = truth;
    let (search, dress) = (&sample.search, sample.dress.as_ref());
    let length = |ranking: &Ranking| ranking.top.len().saturating_sub(search.from);
    ensure!((length(least)..=length(most)).contains(&hits.len()), "{} hits, not {}", hits.len(), length(most));
    let (mut ids, mut sellers) = (HashSet::new(), HashSet::new());
    let mut previous = f64::MIN;
    for (hit, place) in hits.iter().zip(search.from..) {
        let id: u64 = hit["_id"].as_str().and_then(|id| id.parse().ok()).context("a hit has a foreign _id")?;
        ensure!(ids.insert(id), "{id} is returned twice");
        let rev = collection.at(id, sample.epoch).with_context(|| format!("{id} does not exist"))?;
        let listing = collection.market.listing(id, rev).expect("it is live");
        let source = &hit["_source"];
        // A suggestion is only a title.
        if dress.is_none_or(|dress| !dress.is_unfinished) {
            ensure!(source["rev"] == rev, "{id} has rev {}, not {rev}", source["rev"]);
            ensure!(source["price"] == listing.price, "{id} at rev {rev} has the price {}", listing.price);
        }
        let title = wire::text(collection.market, &listing.title);
        ensure!(source["title"] == title, "{id} at rev {rev} has the title {title:?}");
        let key = (truth.key)(&listing).with_context(|| format!("{id} at rev {rev} does not match"))?;
        let is_repeated = dress.is_some_and(|dress| dress.collapses) && !sellers.insert(listing.seller);
        ensure!(!is_repeated, "{id} is not the first hit of s{}", listing.seller);

        let (value, tolerance) = match (search.sort, truth.tolerance) {
            (Sort::Score, Some(tolerance)) => (&hit["_score"], tolerance),
            (Sort::Score, None) => continue,
            _ => (&hit["sort"][0], 0.0),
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
fn total(Truth { least, most, .. }: &Truth, total: &Value, limit: u64) -> Result<()> {
    let right = match (total["relation"].as_str(), total["value"].as_u64()) {
        (Some("eq"), Some(value)) => (least.total..=most.total.min(limit)).contains(&value),
        (Some("gte"), Some(value)) => value == limit && most.total >= limit,
        _ => false,
    };
    ensure!(right, "the total is {total}, but {} match", most.total);
    Ok(())
}

/// The least and the most matches that have each value of a facet.
type Counts<'a> = [&'a HashMap<u32, u64>; 2];

fn terms(counts @ [least, most]: Counts, letter: char, buckets: &[Value], others: &Value) -> Result<()> {
    let mut previous = u64::MAX;
    let mut shown = HashSet::new();
    let mut sum = others.as_u64().context("no sum of others")?;
    for bucket in buckets {
        let value = bucket["key"].as_str().and_then(|key| key.strip_prefix(letter)?.parse().ok());
        let (value, count): (u32, u64) = value.zip(bucket["doc_count"].as_u64()).context("a bad bucket")?;
        let [low, high] = [least, most].map(|counts| counts.get(&value).copied().unwrap_or(0));
        ensure!((low.max(1)..=high).contains(&count), "{letter}{value} has {high} matches, not {count}");
        ensure!(shown.insert(value) && count <= previous, "{letter}{value} is out of order");
        previous = count;
        sum += count;
    }
    ensure!(buckets.len() <= FACET_SIZE, "too many facets");
    let cutoff = if buckets.len() < FACET_SIZE { 0 } else { previous };
    let missing = least.iter().find(|&(value, &count)| count > cutoff && !shown.contains(value));
    ensure!(missing.is_none(), "the facets lack (value, count) {missing:?}");
    add_up(counts, sum)
}

fn bands(counts: Counts, buckets: &[Value]) -> Result<()> {
    ensure!(buckets.len() == PRICE_BANDS.len() + 1, "{} bands", buckets.len());
    for (bucket, band) in buckets.iter().zip(0..) {
        let [low, high] = counts.map(|counts| counts.get(&band).copied().unwrap_or(0));
        let count = bucket["doc_count"].as_u64().context("a bad bucket")?;
        ensure!((low..=high).contains(&count), "band {band} has {high} matches, not {count}");
    }
    Ok(())
}

fn add_up(counts: Counts, sum: u64) -> Result<()> {
    let [least, most] = counts.map(|counts| counts.values().sum::<u64>());
    ensure!((least..=most).contains(&sum), "the facets add up to {sum}, not {most}");
    Ok(())
}

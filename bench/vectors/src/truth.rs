//! The filters that are tried, and the true neighbours under each.

use crate::corpus::{Corpus, PRICES, product};
use rayon::prelude::*;
use serde_json::{Value as Json, json};

pub const K: usize = 10;
/// So many listings are compared with every query while they are in the cache.
const BLOCK: usize = 256;
/// Products that are this near count as equal, since the order of their sums differs.
const ROUNDING: f32 = 2e-6;

#[derive(Clone, Copy, PartialEq)]
pub enum Filter {
    None,
    /// One listing in so many has such a price.
    Price(u32),
    OwnCategory,
    OtherCategory,
}

impl Filter {
    pub const ALL: [Filter; 6] = [
        Filter::None,
        Filter::Price(10),
        Filter::Price(100),
        Filter::Price(1000),
        Filter::OwnCategory,
        Filter::OtherCategory,
    ];

    pub fn name(self) -> String {
        match self {
            Filter::None => "no filter".into(),
            Filter::Price(one_in) => format!("price, 1 in {one_in}"),
            Filter::OwnCategory => "own category".into(),
            Filter::OtherCategory => "other category".into(),
        }
    }

    /// What it comes to for one query.
    pub fn of(self, corpus: &Corpus, query: usize) -> Test {
        match self {
            Filter::None => Test::All,
            Filter::Price(one_in) => {
                let low = fastrand::Rng::with_seed(query as u64).u32(..PRICES - PRICES / one_in);
                Test::Prices(low, low + PRICES / one_in)
            }
            Filter::OwnCategory => Test::Category(corpus.queries[query].category),
            Filter::OtherCategory => Test::Category(corpus.queries[(query + 241) % corpus.queries.len()].category),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Test {
    All,
    Prices(u32, u32),
    Category(u16),
}

impl Test {
    pub fn passes(self, price: u32, category: u16) -> bool {
        match self {
            Test::All => true,
            Test::Prices(low, end) => (low..end).contains(&price),
            Test::Category(wanted) => category == wanted,
        }
    }

    pub fn json(self) -> Option<Json> {
        match self {
            Test::All => None,
            Test::Prices(low, end) => Some(json!({"range": {"price": {"gte": low, "lt": end}}})),
            Test::Category(category) => Some(json!({"term": {"category": format!("c{category}")}})),
        }
    }
}

/// For each query and each of the [filters](Filter::ALL), the best products, descending.
pub struct Truth(Vec<[Vec<f32>; Filter::ALL.len()]>);

pub fn keep_best(best: &mut Vec<f32>, product: f32) {
    if best.get(K - 1).is_none_or(|&last| product > last) {
        best.insert(best.partition_point(|&other| other > product), product);
        best.truncate(K);
    }
}

impl Truth {
    /// It is kept beside the corpus's data, if that has any.
    pub fn new(corpus: &Corpus) -> Truth {
        let file = corpus.data.as_ref().map(|dir| dir.join(format!("truth-{}.json", corpus.listings)));
        let kept = file.as_ref().and_then(|file| serde_json::from_slice(&std::fs::read(file).ok()?).ok());
        kept.map(Truth).unwrap_or_else(|| {
            let truth = Truth::by_brute_force(corpus);
            file.inspect(|file| _ = std::fs::write(file, json!(truth.0).to_string()));
            truth
        })
    }

    fn by_brute_force(corpus: &Corpus) -> Truth {
        let tests = Vec::from_iter((0..corpus.queries.len()).map(|query| Filter::ALL.map(|it| it.of(corpus, query))));
        let none = || Truth(vec![Default::default(); tests.len()]);
        let add = |mut truth: Truth, first: usize| {
            let listings = first..corpus.listings.min(first + BLOCK);
            let block = Vec::from_iter(listings.map(|it| (corpus.vector(it), corpus.price(it), corpus.category(it))));
            for ((query, tests), best) in corpus.queries.iter().zip(&tests).zip(&mut truth.0) {
                let products = Vec::from_iter(block.iter().map(|(vector, ..)| product(&query.vector, vector)));
                for (test, best) in tests.iter().zip(best) {
                    let least = best.get(K - 1).map_or(f32::MIN, |&last| last);
                    let better = products.iter().zip(&block).filter(|(product, _)| **product > least);
                    better.filter(|(_, it)| test.passes(it.1, it.2)).for_each(|(&product, _)| keep_best(best, product));
                }
            }
            truth
        };
        let join = |mut all: Truth, other: Truth| {
            for (all, other) in all.0.iter_mut().flatten().zip(other.0.iter().flatten()) {
                other.iter().for_each(|&product| keep_best(all, product));
            }
            all
        };
        (0..corpus.listings).into_par_iter().step_by(BLOCK).with_min_len(256).fold(none, add).reduce(none, join)
    }

    /// The share of the true neighbours that are among some products, or that tie with one of those.
    pub fn recall(&self, query: usize, filter: usize, products: &[f32]) -> f64 {
        let best = &self.0[query][filter];
        let Some(last) = best.last() else { return 1.0 };
        products.iter().filter(|&&product| product >= last - ROUNDING).count() as f64 / best.len() as f64
    }
}

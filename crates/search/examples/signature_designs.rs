//! Counts the candidates that several designs of a signature would let through, without building any of them.
//!
//! `cargo run --release -p epochal-search --example signature_designs -- <sample> <listings> <searches>`
//!
//! It takes the main job's searches for all of their words, evaluates them on a sample of the listings, and scales that up.
//! A search stops when it has counted 1,000 matches, unless it has a facet. Searches with a topic's tag are left out.

use rayon::prelude::*;
use referee::market::{Listing, Market, Search, Word};
use referee::workload::Workload;
use std::collections::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// The bits that a word of some class sets in a posting whose term has some class. None, if it is left out.
type Draws = fn(u32, u32) -> u32;

/// A class is the logarithm of how many listings in 16,384 have a term.
const DESIGNS: [(&str, u32, Draws); 16] = [
    ("plain, 62 bits", 62, |_, _| 3),
    ("plain, 126 bits", 126, |_, _| 6),
    ("weighted, 1 to 6", 62, |word, _| [1, 2, 3, 4, 4, 5, 5, 6][word.min(7) as usize]),
    ("weighted, 1 to 5", 62, |word, _| [1, 2, 2, 3, 3, 4, 4, 5][word.min(7) as usize]),
    ("1 bit, and 5 from 1 in 2,048", 62, |word, _| if word >= 4 { 5 } else { 1 }),
    ("2 bits, and 5 from 1 in 2,048", 62, |word, _| if word >= 4 { 5 } else { 2 }),
    ("2 bits, and 5 from 1 in 1,024", 62, |word, _| if word >= 5 { 5 } else { 2 }),
    ("2 bits, and 4 from 1 in 2,048", 62, |word, _| if word >= 4 { 4 } else { 2 }),
    ("1 bit, and 5 from 1 in 4,096", 62, |word, _| if word >= 3 { 5 } else { 1 }),
    ("ranked, 3", 62, |word, own| if word >= own { 3 } else { 0 }),
    ("ranked, 4", 62, |word, own| if word >= own { 4 } else { 0 }),
    ("ranked, 4, and 1 for rarer words", 62, |word, own| if word >= own { 4 } else { 1 }),
    ("ranked, 4, classes of 8 times", 62, |word, own| if word / 3 >= own / 3 { 4 } else { 0 }),
    ("ranked, 3, 46 bits", 46, |word, own| if word >= own { 3 } else { 0 }),
    ("ranked, 3, 30 bits", 30, |word, own| if word >= own { 3 } else { 0 }),
    ("exact", 0, |_, _| 0),
];

fn main() -> anyhow::Result<()> {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [sample, listings, searches] = arguments[..] else { anyhow::bail!("expected <sample> <listings> <searches>") };
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/referee/workloads/peak.toml");
    let market = Market { workload: Workload::read(path.as_ref())? };
    let trimmed = |mut listing: Listing| {
        listing.tags = listing.tags.iter().copied().filter(|&tag| tag < 5).collect();
        listing.title.sort_unstable();
        listing.title.dedup();
        listing
    };
    let all: Vec<Listing> = (0..sample).into_par_iter().filter_map(|id| market.listing(id, 0).map(trimmed)).collect();
    let mut words = HashMap::<Word, Vec<u32>>::new();
    let mut categories = HashMap::<u32, Vec<u32>>::new();
    for (id, listing) in (0..).zip(&all) {
        listing
            .title
            .iter()
            .filter(|&&word| word < 1_000_000)
            .for_each(|&word| words.entry(word).or_default().push(id));
        categories.entry(listing.category).or_default().push(id);
    }
    let class_of = |postings: usize| (postings as u64 * 16_384 / sample).checked_ilog2().map_or(0, |log| log + 1);
    let list = |word: &Word| words.get(word).map_or(&[][..], Vec::as_slice);
    let classes: Vec<u32> = (0..1_000_000).map(|word| class_of(list(&word).len())).collect();
    let class = |word: Word| classes.get(word as usize).copied().unwrap_or(0);
    let scale = listings as f64 / sample as f64;

    let candidates = |search: &Search| {
        let rarest = *search.words.iter().min_by_key(|word| list(word).len()).expect("it has words");
        let (driver, others) = match search.category.map(|it| &categories[&it][..]) {
            Some(category) if category.len() * 2 < list(&rarest).len() => (category, search.words.clone()),
            _ => (list(&rarest), search.words.iter().copied().filter(|&word| word != rarest).collect()),
        };
        let own = class_of(driver.len());
        let mut passed = [0.0; DESIGNS.len()];
        for listing in driver.iter().map(|&id| &all[id as usize]).filter(|it| !others.is_empty() && passes(search, it))
        {
            for (passed, (_, width, draws)) in passed.iter_mut().zip(DESIGNS) {
                let bits = |&word: &Word| bits(word, width, draws(class(word), own));
                let signature = listing.title.iter().map(bits).fold(0, |all, bits| all | bits);
                let has = |word| if width == 0 { listing.title.contains(word) } else { bits(word) & !signature == 0 };
                *passed += scale * f64::from(others.iter().all(has));
            }
        }
        let share = if search.facet { 1.0 } else { (1000.0 / passed[DESIGNS.len() - 1]).min(1.0) };
        passed.map(|passed| passed * share)
    };
    println!("| Design | Candidates, without a facet | With one |\n| --- | --: | --: |");
    let searches: Vec<Search> = (0..searches).map(|number| market.search(number)).collect();
    let is_counted =
        |search: &&Search| !search.words.is_empty() && !search.any_word && search.tags.iter().all(|&it| it < 5);
    let counts: Vec<_> = searches.par_iter().filter(is_counted).map(|it| (it.facet, candidates(it))).collect();
    for (place, (name, ..)) in DESIGNS.iter().enumerate() {
        let [without, with] = [false, true].map(|facet| {
            counts.iter().filter(|it| it.0 == facet).map(|it| it.1[place]).sum::<f64>() / searches.len() as f64
        });
        println!("| {name} | {without:.0} | {with:.0} |");
    }
    Ok(())
}

fn passes(search: &Search, listing: &Listing) -> bool {
    search.category.is_none_or(|category| category == listing.category)
        && search.price.is_none_or(|(low, high)| (low..=high).contains(&listing.price))
        && search.tags.iter().all(|tag| listing.tags.contains(tag))
        && search.without_tag.is_none_or(|tag| !listing.tags.contains(&tag))
}

fn bits(word: Word, width: u32, draws: u32) -> u128 {
    let hash = xxh3_64(&word.to_le_bytes());
    (0..draws).fold(0, |bits, draw| bits | 1 << (((hash >> (10 * draw) & 1023) as u32 * width) >> 10))
}

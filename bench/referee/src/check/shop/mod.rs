//! The oracle for a shop's searches. Each is at its own epoch, and all share two passes over the generator.
//!
//! The first pass counts every word (`census`). That gives the words that each typo stands for (`typos`), and all weights.
//! So the second can score each match as it meets it (`meaning`), and keep only the best.

mod census;
mod meaning;
mod typos;

pub use meaning::Meaning;

use super::oracle::{Collection, Ranking, samples_at};
use crate::history::Sample;
use crate::market::{Listing, Market, Text, Word};
use crate::shop::MIN_TYPED;
use foldhash::HashMap;
use std::ops::Range;

/// What an answer should be. The two rankings differ only by listings that were deleted at an unknown epoch.
pub struct Expected<'a> {
    pub least: Ranking,
    pub most: Ranking,
    pub meaning: Meaning<'a>,
}

/// Takes dressed samples, sorted by epoch. One gets `None` if a typo's words depend on a delete at an unknown epoch.
pub fn answer<'a>(collection: &Collection<'a>, samples: &[&'a Sample]) -> Vec<Option<Expected<'a>>> {
    if samples.is_empty() {
        return Vec::new();
    }
    let meanings = Meaning::of_all(collection, samples);
    let pass = Pass::new(collection.market, &meanings);
    let [surely, maybe] = collection.fold_versions(
        || [(); 2].map(|_| vec![Matches::default(); samples.len()]),
        |matches, id, version| {
            for (matches, epochs) in matches.iter_mut().zip([version.surely, version.maybe]) {
                pass.count(id, version.rev, samples_at(samples, epochs), matches);
            }
        },
        |sums, others| {
            for (sums, others) in sums.iter_mut().zip(&others) {
                sums.iter_mut().zip(others).zip(&meanings).for_each(|((sum, other), it)| sum.merge(other, it.depth()));
            }
        },
    );
    let expected = |((least, mut most), meaning): ((Matches, Matches), Meaning<'a>)| {
        most.merge(&least, meaning.depth());
        meaning.is_certain.then(|| Expected { least: least.ranking(), most: most.ranking(), meaning })
    };
    surely.into_iter().zip(maybe).zip(meanings).map(expected).collect()
}

/// What the second pass gathers for one search.
#[derive(Clone, Default)]
struct Matches {
    hits: u64,
    /// The key and the id, sorted, each with what its hits are collapsed by.
    best: Vec<(f64, u64, u64)>,
    facets: Vec<HashMap<u32, u64>>,
}

impl Matches {
    fn add(&mut self, meaning: &Meaning, id: u64, listing: &Listing, key: f64) {
        let dress = meaning.dress;
        if dress.choices_for(None).all(|choice| choice.admits(listing)) {
            self.hits += 1;
            self.rank((key, id, if dress.collapses { listing.seller.into() } else { id }), meaning.depth());
        }
        self.facets.resize_with(dress.facets.len(), HashMap::default);
        for (&facet, counts) in dress.facets.iter().zip(&mut self.facets) {
            if dress.choices_for(Some(facet)).all(|choice| choice.admits(listing)) {
                *counts.entry(facet.value(listing)).or_default() += 1;
            }
        }
    }

    fn rank(&mut self, entry @ (key, _, group): (f64, u64, u64), depth: usize) {
        let is_beaten = |other: &(f64, u64, u64)| other.0 <= key;
        if self.best.get(depth - 1).is_some_and(is_beaten) || self.best.iter().any(|it| it.2 == group && is_beaten(it))
        {
            return;
        }
        self.best.retain(|other| other.2 != group);
        self.best.insert(self.best.partition_point(is_beaten), entry);
        self.best.truncate(depth);
    }

    fn merge(&mut self, other: &Matches, depth: usize) {
        self.hits += other.hits;
        other.best.iter().for_each(|&entry| self.rank(entry, depth));
        self.facets.resize_with(self.facets.len().max(other.facets.len()), HashMap::default);
        for (sums, counts) in self.facets.iter_mut().zip(&other.facets) {
            counts.iter().for_each(|(&value, count)| *sums.entry(value).or_default() += count);
        }
    }

    fn ranking(self) -> Ranking {
        let top = self.best.iter().map(|&(key, id, _)| (key, id)).collect();
        Ranking { total: self.hits, top, facets: self.facets }
    }
}

/// The searches, indexed so that a listing meets only those that it may match.
struct Pass<'a> {
    market: &'a Market,
    meanings: &'a [Meaning<'a>],
    by_word: HashMap<(Text, Word), Vec<usize>>,
    /// Those that are only an unfinished word, by its first letters.
    by_beginning: HashMap<&'a str, Vec<usize>>,
    wordless: Vec<usize>,
}

impl<'a> Pass<'a> {
    fn new(market: &'a Market, meanings: &'a [Meaning<'a>]) -> Self {
        let (by_word, by_beginning) = Default::default();
        let mut pass = Pass { market, meanings, by_word, by_beginning, wordless: Vec::new() };
        for (n, meaning) in meanings.iter().enumerate() {
            match &meaning.dress.words[..] {
                [] => pass.wordless.push(n),
                [word] if meaning.dress.is_unfinished => {
                    pass.by_beginning.entry(&word[..MIN_TYPED]).or_default().push(n)
                }
                _ => meaning.driving_words().for_each(|word| pass.by_word.entry(word).or_default().push(n)),
            }
        }
        pass
    }

    /// Counts one version of a listing for the searches at which it is live.
    fn count(&self, id: u64, rev: u32, live: Range<usize>, matches: &mut [Matches]) {
        let Some(listing) = (!live.is_empty()).then(|| self.market.listing(id, rev)).flatten() else { return };
        let (mut candidates, mut spelling) = (self.wordless.clone(), String::new());
        for text in Text::ALL {
            for &word in listing.text(text) {
                candidates.extend(self.by_word.get(&(text, word)).into_iter().flatten());
                spelling.clear();
                self.market.spell_word(word, &mut spelling);
                let begun = spelling.get(..MIN_TYPED).and_then(|it| self.by_beginning.get(it)).into_iter().flatten();
                candidates.extend(begun.filter(|&&n| spelling.starts_with(&self.meanings[n].dress.words[0])));
            }
        }
        candidates.retain(|n| live.contains(n));
        candidates.sort_unstable();
        candidates.dedup();
        for n in candidates {
            if let Some(key) = self.meanings[n].key(&listing) {
                matches[n].add(&self.meanings[n], id, &listing, key);
            }
        }
    }
}

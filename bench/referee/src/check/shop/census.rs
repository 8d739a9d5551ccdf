//! How many listings have each word, at the epoch of each sample.
//!
//! Most versions are live throughout, and are counted once for all samples. The few others are made again afterwards, when it
//! is known which sample wants which words.

use crate::check::oracle::{Collection, samples_at};
use crate::history::Sample;
use crate::market::{EditKind, Market, Text, WORDS, Word};
use foldhash::HashMap;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Relaxed};

/// Each thread counts so many of the commonest words for itself, lest all wait for the same counters.
const COMMON: usize = 1 << 14;

/// The least and the most that something can be, since some deletes have unknown epochs.
pub type Span = [u64; 2];

/// What is counted of a text.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Counted {
    Holders(Word),
    Listings,
    Words,
}

pub struct Census<'a> {
    market: &'a Market,
    /// By text, among the versions that are live at every sample.
    steady: Vec<Counts>,
    /// The other versions, each with the samples at which it is surely live, and those at which it may be.
    passing: Vec<(u64, u32, [Range<usize>; 2])>,
    /// By word, whether any version has it.
    is_used: Vec<AtomicBool>,
}

struct Counts {
    holders: Vec<AtomicU32>,
    listings: u64,
    words: u64,
}

/// One thread's share of the first pass.
struct Share {
    common: [Vec<u32>; Text::ALL.len()],
    totals: [[u64; 2]; Text::ALL.len()],
    passing: Vec<(u64, u32, [Range<usize>; 2])>,
}

fn distinct(words: &[Word]) -> impl Iterator<Item = Word> {
    words.iter().enumerate().filter(|&(place, word)| !words[..place].contains(word)).map(|(_, &word)| word)
}

impl<'a> Census<'a> {
    pub fn take(collection: &Collection<'a>, samples: &[&Sample]) -> Self {
        let market = collection.market;
        let texts = if market.workload.corpus.details { &Text::ALL[..] } else { &Text::ALL[..1] };
        let holders = Vec::from_iter(texts.iter().map(|_| Vec::from_iter((0..WORDS).map(|_| AtomicU32::new(0)))));
        let is_used = Vec::from_iter((0..WORDS).map(|_| AtomicBool::new(false)));
        let all = collection.fold_versions(
            || Share { common: Text::ALL.map(|_| vec![0; COMMON]), totals: Default::default(), passing: Vec::new() },
            |share, id, version| {
                let live = [version.surely, version.maybe].map(|epochs| samples_at(samples, epochs));
                if live.iter().all(Range::is_empty) {
                    return;
                }
                let listing = market.listing_for(id, version.rev, EditKind::Title).expect("it is live");
                let is_steady = live[0].len() == samples.len();
                for &text in texts {
                    for word in distinct(listing.text(text)).map(|word| word as usize) {
                        if !is_used[word].load(Relaxed) {
                            is_used[word].store(true, Relaxed);
                        }
                        match share.common[text as usize].get_mut(word) {
                            _ if !is_steady => {}
                            Some(count) => *count += 1,
                            None => _ = holders[text as usize][word].fetch_add(1, Relaxed),
                        }
                    }
                    let [listings, words] = &mut share.totals[text as usize];
                    *listings += u64::from(is_steady);
                    *words += u64::from(is_steady) * listing.text(text).len() as u64;
                }
                share.passing.extend((!is_steady).then_some((id, version.rev, live)));
            },
            |sum, other| {
                sum.common.iter_mut().flatten().zip(other.common.iter().flatten()).for_each(|(sum, it)| *sum += it);
                sum.totals.iter_mut().flatten().zip(other.totals.iter().flatten()).for_each(|(sum, it)| *sum += it);
                sum.passing.extend(other.passing);
            },
        );
        let counts = |((holders, common), [listings, words]): ((Vec<AtomicU32>, Vec<u32>), [u64; 2])| {
            holders.iter().zip(common).for_each(|(holders, count)| holders.store(count, Relaxed));
            Counts { holders, listings, words }
        };
        let steady = holders.into_iter().zip(all.common).zip(all.totals).map(counts).collect();
        Census { market, steady, passing: all.passing, is_used }
    }

    /// Those that any text has at any sample.
    pub fn words(&self) -> impl ParallelIterator<Item = Word> {
        (0..WORDS).into_par_iter().filter(|&word| self.is_used[word as usize].load(Relaxed))
    }

    /// Counts each of some things at a sample. The samples must ascend.
    pub fn count(&self, wanted: &[(usize, Text, Counted)]) -> Vec<Span> {
        let mut places = HashMap::<(Text, Counted), Vec<usize>>::default();
        for (place, &(_, text, counted)) in wanted.iter().enumerate() {
            places.entry((text, counted)).or_default().push(place);
        }
        // Each is the difference from the previous place that counts the same.
        let steps = Vec::from_iter(wanted.iter().map(|_| [AtomicI64::new(0), AtomicI64::new(0)]));
        self.passing.par_iter().for_each(|(id, rev, live)| {
            let listing = self.market.listing_for(*id, *rev, EditKind::Title).expect("it is live");
            for text in Text::ALL {
                let words = listing.text(text);
                let totals = [(Counted::Listings, 1), (Counted::Words, words.len() as i64)];
                for (counted, amount) in distinct(words).map(|word| (Counted::Holders(word), 1)).chain(totals) {
                    let Some(places) = places.get(&(text, counted)) else { continue };
                    for (kind, live) in live.iter().enumerate().filter(|(_, live)| !live.is_empty()) {
                        for (sample, step) in [(live.start, amount), (live.end, -amount)] {
                            if let Some(&place) = places.get(places.partition_point(|&it| wanted[it].0 < sample)) {
                                steps[place][kind].fetch_add(step, Relaxed);
                            }
                        }
                    }
                }
            }
        });
        let mut counts = vec![[0; 2]; wanted.len()];
        for ((text, counted), places) in places {
            let steady = &self.steady[text as usize];
            let mut surely = match counted {
                Counted::Holders(word) => steady.holders[word as usize].load(Relaxed).into(),
                Counted::Listings => steady.listings as i64,
                Counted::Words => steady.words as i64,
            };
            let mut maybe = 0;
            for place in places {
                surely += steps[place][0].load(Relaxed);
                maybe += steps[place][1].load(Relaxed);
                counts[place] = [surely as u64, (surely + maybe) as u64];
            }
        }
        counts
    }
}

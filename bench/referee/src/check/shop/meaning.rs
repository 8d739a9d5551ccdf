//! What a dressed search matches at its epoch, and how it scores.

use super::census::{Census, Counted, Span};
use super::typos::{self, Typed};
use crate::check::oracle::{Collection, SCORE_TOLERANCE, field_key, passes_filters, rarity, saturation};
use crate::history::Sample;
use crate::market::{Listing, Market, Search, Text, Word};
use crate::shop::{Dress, PHRASE_BOOST, PROMOTED};
use foldhash::HashMap;

pub struct Meaning<'a> {
    market: &'a Market,
    search: &'a Search,
    pub dress: &'a Dress,
    texts: Vec<InText>,
    /// Relative. Wider if deletes at unknown epochs leave the statistics in doubt.
    pub tolerance: f64,
    /// Whether they leave no doubt about the words that typos stand for.
    pub is_certain: bool,
}

struct InText {
    text: Text,
    boost: f64,
    mean_length: f64,
    /// One for each typed word that is finished.
    clauses: Vec<Clause>,
}

/// The words that a typed one stands for in a text.
struct Clause {
    /// Ascending, with their weights. Each is taken to be as common as the commonest.
    words: Vec<(Word, f64)>,
    postings: u64,
}

fn finished(dress: &Dress) -> impl Iterator<Item = Typed<'_>> {
    dress.words[..dress.words.len() - usize::from(dress.is_unfinished)].iter().map(|word| (&word[..], dress.fuzziness))
}

impl<'a> Meaning<'a> {
    pub(super) fn of_all(collection: &Collection<'a>, samples: &[&'a Sample]) -> Vec<Meaning<'a>> {
        let dress = |sample: &&'a Sample| sample.dress.as_ref().expect("these samples are dressed");
        let census = Census::take(collection, samples);
        let typed = Vec::from_iter(foldhash::HashSet::from_iter(samples.iter().map(dress).flat_map(finished)));
        let near = typos::near(collection.market, &typed, census.words());
        let near: HashMap<Typed, Vec<(Word, f64)>> = typed.into_iter().zip(near).collect();

        let mut wanted = Vec::new();
        for (n, dress) in samples.iter().map(dress).enumerate() {
            for &(text, _) in dress.texts {
                let holders = finished(dress).flat_map(|typed| &near[&typed]).map(|&(word, _)| Counted::Holders(word));
                wanted.extend([Counted::Listings, Counted::Words].into_iter().chain(holders).map(|it| (n, text, it)));
            }
        }
        let mut counts = census.count(&wanted).into_iter();
        let meaning = |sample: &&'a Sample| {
            let mut meaning = Meaning {
                market: collection.market,
                search: &sample.search,
                dress: dress(sample),
                texts: Vec::new(),
                tolerance: SCORE_TOLERANCE,
                is_certain: true,
            };
            for &(text, boost) in meaning.dress.texts {
                meaning.weigh(text, boost, &near, &mut counts);
            }
            meaning
        };
        samples.iter().map(meaning).collect()
    }

    /// Takes a text's counts in the order in which they were asked for.
    fn weigh(
        &mut self,
        text: Text,
        boost: f64,
        near: &HashMap<Typed<'a>, Vec<(Word, f64)>>,
        counts: &mut impl Iterator<Item = Span>,
    ) {
        let [listings, words] = [(); 2].map(|_| counts.next().expect("it was asked for"));
        let doubt = |[least, most]: Span| (most - least) as f64 / least.max(1) as f64;
        self.tolerance += doubt(listings) + doubt(words);
        let mut clauses = Vec::new();
        for typed in finished(self.dress) {
            let mut held = Vec::from_iter(near[&typed].iter().zip(counts.by_ref()).filter(|(_, [_, most])| *most > 0));
            held.truncate(typed.1.map_or(1, |fuzziness| fuzziness.max_expansions));
            self.is_certain &= typed.1.is_none() || held.iter().all(|(_, [least, _])| *least > 0);
            let [least, most] = [0, 1].map(|bound| held.iter().map(|(_, span)| span[bound]).max().unwrap_or(0));
            self.tolerance += rarity(listings[1], least) / rarity(listings[0], most.min(listings[0])) - 1.0;
            let weight = rarity(listings[1], most);
            let mut words = Vec::from_iter(held.iter().map(|&(&(word, likeness), _)| (word, likeness * weight)));
            words.sort_unstable_by_key(|&(word, _)| word);
            clauses.push(Clause { words, postings: held.iter().map(|(_, [_, most])| most).sum() });
        }
        self.texts.push(InText { text, boost, mean_length: words[1] as f64 / listings[1] as f64, clauses });
    }

    /// The page, and all hits before it.
    pub(super) fn depth(&self) -> usize {
        self.search.from + self.dress.size
    }

    /// Every match has one of these, if the search has a finished word.
    pub(super) fn driving_words(&self) -> impl Iterator<Item = (Text, Word)> {
        self.texts.iter().flat_map(move |InText { text, clauses, .. }| {
            let fewest = clauses.iter().map(|clause| clause.postings).min();
            let driving = clauses.iter().filter(move |clause| self.search.any_word || Some(clause.postings) == fewest);
            driving.flat_map(|clause| &clause.words).map(|&(word, _)| (*text, word))
        })
    }

    /// Lower keys come first. `None` unless it matches the query, which the shopper's choices are no part of.
    pub fn key(&self, listing: &Listing) -> Option<f64> {
        passes_filters(self.search, listing).then_some(())?;
        let score = if self.dress.words.is_empty() { 1.0 } else { self.score(listing)? };
        Some(field_key(self.search.sort, listing).map_or(-score, |key| key as f64))
    }

    fn score(&self, listing: &Listing) -> Option<f64> {
        let of_words = self.texts.iter().filter_map(|it| Some(it.boost * self.of_words(it, listing.text(it.text))?));
        let mut score = of_words.reduce(|a, b| if self.dress.is_unfinished { a + b } else { a.max(b) })?;
        if self.dress.boosts_phrase {
            let of_phrase = self.texts.iter().map(|it| it.boost * it.of_phrase(listing.text(it.text)));
            score += PHRASE_BOOST * of_phrase.fold(0.0, f64::max);
        }
        if self.dress.boosts_popularity {
            let promoted = self.market.workload.corpus.hot_tags.iter().position(|(tag, _)| tag == PROMOTED.0);
            let is_promoted = promoted.is_some_and(|tag| listing.tags.contains(&(tag as Word)));
            score *= (f64::from(listing.rank) + 2.0).log10() * if is_promoted { PROMOTED.1 } else { 1.0 };
        }
        Some(score)
    }

    fn of_words(&self, in_text: &InText, text: &[Word]) -> Option<f64> {
        let mut scores = in_text.clauses.iter().map(|clause| {
            let of_word = |(place, word): (usize, &Word)| {
                let (_, weight) = clause.words[clause.words.binary_search_by_key(word, |it| it.0).ok()?];
                let count = text.iter().filter(|&other| other == word).count();
                (!text[..place].contains(word)).then(|| weight * in_text.saturation(count, text))
            };
            text.iter().enumerate().filter_map(of_word).reduce(|a, b| a + b)
        });
        let score = match self.search.any_word {
            true => scores.flatten().reduce(|a, b| a + b)?,
            false => scores.try_fold(0.0, |sum, score| Some(sum + score?))?,
        };
        let Some(beginning) = self.dress.words.last().filter(|_| self.dress.is_unfinished) else { return Some(score) };
        let mut spelling = String::new();
        let is_begun = |&word: &Word| {
            spelling.clear();
            self.market.spell_word(word, &mut spelling);
            spelling.starts_with(beginning)
        };
        text.iter().any(is_begun).then_some(score + 1.0)
    }
}

impl InText {
    fn of_phrase(&self, text: &[Word]) -> f64 {
        let words = || self.clauses.iter().map(|clause| clause.words.first());
        let is_phrase =
            |found: &&[Word]| words().zip(*found).all(|(word, found)| word.is_some_and(|it| it.0 == *found));
        let count = text.windows(self.clauses.len()).filter(is_phrase).count();
        words().flatten().map(|(_, weight)| weight).sum::<f64>() * self.saturation(count, text)
    }

    fn saturation(&self, count: usize, text: &[Word]) -> f64 {
        // Lucene keeps a length in one byte: of what exceeds 24, only the four highest bits.
        let excess = text.len().saturating_sub(24);
        let lost = excess % (1 << excess.max(8).ilog2().saturating_sub(3));
        saturation(count, text.len() - lost, self.mean_length)
    }
}

//! Phrases. Postings have no positions, so they only find the candidates, whose documents then decide.

use super::compile::field;
use super::rewrite::bare_search;
use super::{Groups, Searcher};
use crate::score::Bm25;
use crate::slop::windows;
use epochal_model::{
    Account, Bool, Error, ErrorKind, FieldId, Hit, Query, Reading, Seq, SortBy, Stretch, Weight, length,
};
use epochal_source::{Analyzer, texts};
use foldhash::HashMap;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::Range;

/// The most documents that one phrase may have read. The versions that have it go with every later step.
const MAX_CANDIDATES: usize = 100_000;
/// So many are asked for first, since a step that asks for many more is set aside as expensive.
const USUAL_CANDIDATES: usize = 500;
/// The rest come in pages, since each group would otherwise make a hit of every one.
const CANDIDATES_IN_A_PAGE: usize = 8 << 10;
/// How many are read and checked at a time, between which the gateway's thread is free for others.
const DOCUMENTS_AT_ONCE: usize = 512;
/// How many such reads are under way at a time.
const READS_AT_ONCE: usize = 6;
/// Comparing so many words takes about a millisecond, as does analyzing an eighth as many bytes.
const COMPARISONS_BETWEEN_PAUSES: usize = 512 << 10;
const COMPARISONS_FOR_A_BYTE: usize = 8;
/// A text has a word, and so a [`Word`], for every two of its bytes at most. Their buffer grows by doubling. With a slop,
/// each word also has the places that it can fill.
const MEMORY_FOR_A_BYTE: usize = size_of::<Word>() + size_of::<u64>() / 2;
const MEMORY_FOR_AN_ADDED_WORD: usize = 2 * size_of::<(usize, u32)>();
/// A version that has the phrase stays in the query, and is copied into the steps that are under way.
const MEMORY_FOR_A_MATCH: usize = 256;

/// A word's number among those of the phrase. In a text, `None` is any other word or a gap.
type Word = Option<u32>;

/// A query for the documents that have the phrase, of those that match the `context`. With a `slop`, every reading must be
/// one word or a gap.
pub(super) async fn find(
    searcher: &Searcher<'_, impl Groups>,
    id: FieldId,
    stretches: &[Stretch],
    slop: u32,
    context: &[&Query],
) -> Result<Query, Error> {
    let Searcher { groups, index, .. } = *searcher;
    let field = field(index, id)?;
    let has_words = with_words(id, stretches);
    let filter = context.iter().copied().chain([&has_words]).cloned().collect();
    let query = Query::Bool(Bool { filter, ..Bool::default() });
    let account = groups.account().part();
    let (candidates, weight) = try_join(candidates(searcher, query, &account), weigh(searcher, id, stretches)).await?;
    let Some(weight) = weight else { return Ok(Query::None) };
    if candidates.len() > MAX_CANDIDATES {
        return Err(ErrorKind::IllegalArgument.because(format!(
            "more than {MAX_CANDIDATES} documents have all the words of a phrase in [{}], and each would have to be \
             read; add a word or a filter",
            field.name
        )));
    }

    let analyzer = Analyzer::of_documents(&index.schema, field);
    let paths = index.schema.paths_into(field);
    let phrase = Phrase::new(stretches);
    let check = async |hits: &[Hit]| {
        let sources = groups.sources(hits, &paths).await?;
        let account = groups.account().part();
        let sizes = || sources.iter().map(|(_, source)| source.len());
        account.charge(sizes().sum::<usize>() + MEMORY_FOR_A_BYTE * sizes().max().unwrap_or(0))?;

        let mut scores: Vec<(Seq, f32)> = Vec::new();
        let mut yielder = Yielder { groups, comparisons: 0 };
        for (hit, (written, source)) in hits.iter().zip(&sources) {
            yielder.spend(COMPARISONS_FOR_A_BYTE * source.len()).await?;
            // The field's texts one after another, and where each is.
            let mut words = Words::default();
            let mut places = Vec::new();
            let mut length = 0;
            let mut tokens: usize = 0;
            let extent = index.schema.extent_at(*written).unwrap_or(index.schema.extent());
            texts(&index.schema, extent, source, id, |text| {
                let start = words.first.len();
                analyzer.tokens(text, |token| {
                    let position = start + token.position as usize;
                    length += u32::from(position >= words.first.len());
                    words.add(position, phrase.numbers.get(token.word).copied());
                    tokens += 1;
                });
                places.push(start..words.first.len());
            })?;
            words.others.sort_unstable();
            // N-grams and shingles make more words than were allowed for.
            let excess = tokens.saturating_sub(source.len() / 2);
            let scratch = account.part();
            scratch.charge(MEMORY_FOR_AN_ADDED_WORD * excess)?;
            yielder.spend(2 * COMPARISONS_FOR_A_BYTE * excess).await?;
            let mut frequency = 0.0;
            for place in places {
                frequency += match slop {
                    0 => phrase.frequency(&words, place, &mut yielder).await? as f32,
                    _ => phrase.sloppy_frequency(&words, place, slop as usize, &mut yielder).await?,
                };
            }
            if frequency > 0.0 {
                scores.push((hit.seq, Bm25::of_weight(weight, frequency, length::encode(length))));
            }
        }
        groups.account().charge(MEMORY_FOR_A_MATCH * scores.len())?;
        Ok::<_, Error>(scores)
    };
    let checks: Vec<_> = candidates.chunks(DOCUMENTS_AT_ONCE).map(check).collect();
    let mut scores: Vec<(Seq, f32)> = stream::iter(checks).buffered(READS_AT_ONCE).try_concat().await?;
    scores.reverse();
    Ok(Query::Bool(Bool { must: vec![Query::Versions(scores)], filter: vec![has_words], ..Bool::default() }))
}

/// The matches, newest first, unless there are more than [`MAX_CANDIDATES`].
async fn candidates(searcher: &Searcher<'_, impl Groups>, query: Query, account: &Account) -> Result<Vec<Hit>, Error> {
    let mut search = bare_search(query, SortBy::Seq, USUAL_CANDIDATES);
    let mut candidates: Vec<Hit> = Vec::new();
    loop {
        let below = candidates.last().map_or(Seq::MAX, |hit| hit.seq);
        let page = searcher.run(&search, 0..below).await?.hits;
        let is_last = page.len() < search.size;
        // Their buffer grows by doubling.
        account.charge(2 * size_of_val(&page[..]))?;
        candidates.extend(page.into_iter().map(|hit| Hit { sort: Default::default(), ..hit }));
        if is_last || candidates.len() > MAX_CANDIDATES {
            return Ok(candidates);
        }
        search.size = CANDIDATES_IN_A_PAGE;
    }
}

/// The words of some texts, by position.
#[derive(Default)]
struct Words {
    first: Vec<Word>,
    /// Where a position has several of the phrase's words, the rest of them.
    others: Vec<(usize, u32)>,
}

impl Words {
    fn add(&mut self, position: usize, word: Word) {
        self.first.resize(position + 1, None);
        match self.first[position] {
            None => self.first[position] = word,
            Some(_) => self.others.extend(word.map(|word| (position, word))),
        }
    }

    fn has(&self, position: usize, word: u32) -> bool {
        self.first[position].is_some_and(|first| first == word || self.others.binary_search(&(position, word)).is_ok())
    }
}

/// A phrase whose words are numbers, which are quick to compare.
struct Phrase<'a> {
    numbers: HashMap<&'a str, u32>,
    stretches: Vec<Vec<Vec<Word>>>,
    /// The most that it takes to tell whether an occurrence begins at some word.
    comparisons: usize,
}

impl<'a> Phrase<'a> {
    fn new(stretches: &'a [Stretch]) -> Phrase<'a> {
        let words = stretches.iter().flatten().flatten().flatten();
        let numbers: HashMap<&str, u32> = words.map(String::as_str).zip(0..).collect();
        let numbered = |reading: &Reading| reading.iter().map(|word| word.as_deref().map(|it| numbers[it])).collect();

        // Readings of different lengths leave several places at which the next stretch may begin.
        let mut places = 1;
        let mut comparisons = 0;
        for stretch in stretches {
            let lengths = || stretch.iter().map(Vec::len);
            comparisons += places * lengths().sum::<usize>();
            places += lengths().max().unwrap_or(0) - lengths().min().unwrap_or(0);
        }
        let stretches = stretches.iter().map(|stretch| stretch.iter().map(numbered).collect()).collect();
        Phrase { numbers, stretches, comparisons: comparisons.max(1) }
    }

    async fn frequency(
        &self,
        words: &Words,
        text: Range<usize>,
        yielder: &mut Yielder<'_, impl Groups>,
    ) -> Result<u32, Error> {
        let starts_at_once = COMPARISONS_BETWEEN_PAUSES.div_ceil(self.comparisons);
        let mut frequency = 0;
        let has = |position, word: &u32| position < text.end && words.has(position, *word);
        for first in text.clone().step_by(starts_at_once) {
            let starts = first..text.end.min(first + starts_at_once);
            yielder.spend(starts.len() * self.comparisons).await?;
            frequency += occurrences(&self.stretches, has, starts).count() as u32;
        }
        Ok(frequency)
    }

    async fn sloppy_frequency(
        &self,
        words: &Words,
        text: Range<usize>,
        slop: usize,
        yielder: &mut Yielder<'_, impl Groups>,
    ) -> Result<f32, Error> {
        let mut fills = HashMap::<u32, u64>::default();
        let mut places = Vec::new();
        for (place, stretch) in self.stretches.iter().enumerate().filter(|(_, stretch)| stretch[0][0].is_some()) {
            stretch.iter().flatten().flatten().for_each(|&word| *fills.entry(word).or_default() |= 1 << place);
            places.push(place);
        }
        let start = text.start;
        let [first, beyond] =
            [start, text.end].map(|end| words.others.partition_point(|&(position, _)| position < end));
        let mut text: Vec<u64> = words.first[text].iter().map(|word| word.map_or(0, |word| fills[&word])).collect();
        words.others[first..beyond].iter().for_each(|(position, word)| text[position - start] |= fills[word]);
        yielder.spend(self.comparisons + places.len() * text.len()).await?;
        let mut frequency = 0.0;
        for window in windows(&text, places.into_iter()) {
            yielder.spend(self.stretches.len().pow(2)).await?;
            if window.moves <= slop {
                frequency += 1.0 / (1.0 + window.moves as f32);
            }
        }
        Ok(frequency)
    }
}

/// Gives way now and then, since a client can make a check as long as it likes.
struct Yielder<'a, G> {
    groups: &'a G,
    /// Since the last pause.
    comparisons: usize,
}

impl<G: Groups> Yielder<'_, G> {
    async fn spend(&mut self, comparisons: usize) -> Result<(), Error> {
        self.comparisons += comparisons;
        if self.comparisons >= COMPARISONS_BETWEEN_PAUSES {
            self.comparisons = 0;
            self.groups.give_way().await?;
        }
        Ok(())
    }
}

/// Where a text has a phrase that begins at one of `starts`, given whether it `has` a word at a position. A gap in the
/// phrase stands for any word. As in Lucene, each reading of the first stretch makes an occurrence of its own, which ends
/// as soon as it can.
pub fn occurrences<'a, W>(
    stretches: &'a [Vec<Vec<Option<W>>>],
    has: impl Fn(usize, &W) -> bool + Copy + 'a,
    starts: Range<usize>,
) -> impl Iterator<Item = Range<usize>> + 'a {
    let fits = move |reading: &[Option<W>], at: usize| {
        (at..).zip(reading).all(|(at, word)| word.as_ref().is_none_or(|word| has(at, word)))
    };
    let ends_from = move |stretch: &'a [Vec<Option<W>>], at: usize| {
        stretch.iter().filter(move |reading| fits(reading, at)).map(move |reading| at + reading.len())
    };
    let beginnings = starts.flat_map(move |start| {
        stretches.iter().take(1).flat_map(move |first| ends_from(first, start)).map(move |end| start..end)
    });
    let mut ends = Vec::new();
    let mut next_ends = Vec::new();
    beginnings.filter_map(move |beginning| {
        ends.clear();
        ends.push(beginning.end);
        for stretch in &stretches[1..] {
            next_ends.extend(ends.drain(..).flat_map(|at| ends_from(stretch, at)));
            if next_ends.is_empty() {
                return None;
            }
            next_ends.sort_unstable();
            next_ends.dedup();
            std::mem::swap(&mut ends, &mut next_ends);
        }
        Some(beginning.start..ends[0])
    })
}

/// The documents that have all the words of some reading, in any order.
fn with_words(field: FieldId, stretches: &[Stretch]) -> Query {
    let all = |filter| Query::Bool(Bool { filter, ..Bool::default() });
    let reading = |words: &Reading| all(words.iter().flatten().map(|word| Query::Term(field, word.clone())).collect());
    let stretch = |stretch: &Stretch| {
        Query::Bool(Bool { should: stretch.iter().map(reading).collect(), minimum_should_match: 1, ..Bool::default() })
    };
    all(stretches.iter().map(stretch).collect())
}

/// A phrase is as rare as its words together. Lucene counts a word twice if it is there twice, except in the kind of
/// query that it makes when a synonym is itself a phrase.
async fn weigh(
    searcher: &Searcher<'_, impl Groups>,
    field: FieldId,
    stretches: &[Stretch],
) -> Result<Option<Weight>, Error> {
    let mut words: Vec<&String> = stretches.iter().flatten().flatten().flatten().collect();
    if stretches.iter().any(|stretch| stretch.len() > 1 && stretch.iter().any(|reading| reading.len() > 1)) {
        words.sort_unstable();
        words.dedup();
    }
    let weights = try_join_all(words.into_iter().map(|word| searcher.weigh(field, std::slice::from_ref(word)))).await?;
    let rarity = weights.iter().flatten().map(|weight| f64::from(weight.rarity)).sum::<f64>() as f32;
    Ok(weights.into_iter().flatten().next().map(|weight| Weight { rarity, ..weight }))
}

//! Finds a phrase in a document's text.

use super::Groups;
use super::check::{COMPARISONS_BETWEEN_PAUSES, COMPARISONS_FOR_A_BYTE, Texts, Yielder};
use crate::phrase::{occurrences, with_words};
use crate::score::Bm25;
use crate::slop::{FilledPlace, filled_places, windows};
use epochal_model::{
    Account, Bool, Error, FieldId, PhraseBound, Query, Reading, Stretch, WeighedPhrase, Weight, length,
};
use foldhash::HashMap;
use std::ops::Range;

/// A text has a word, and so a [`Word`], for every two of its bytes at most. Their buffer grows by doubling. With a slop,
/// each word also has the places that it can fill.
pub const MEMORY_FOR_A_BYTE: usize = size_of::<Word>() + size_of::<u64>() / 2;
const MEMORY_FOR_AN_ADDED_WORD: usize = 2 * size_of::<(usize, u32)>();
/// Covers the rounding of boosts that are multiplied in another order.
const ROUNDING: f32 = 1.0 + 1e-4;

/// A word's number among those of the phrase. In a text, `None` is any other word or a gap.
type Word = Option<u32>;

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

    /// Those of the `others` that are in a text.
    fn others_in(&self, text: &Range<usize>) -> &[(usize, u32)] {
        let [first, beyond] = [text.start, text.end].map(|end| self.others.partition_point(|it| it.0 < end));
        &self.others[first..beyond]
    }

    /// Each word of a text that its position has had before.
    fn repeats(&self, text: &Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        let alike = self.others_in(text).chunk_by(|a, b| a == b);
        alike.flat_map(|it| it.iter().copied().skip(usize::from(self.first[it[0].0] != Some(it[0].1))))
    }
}

/// A phrase whose words are numbers, which are quick to compare.
pub struct Phrase {
    numbers: HashMap<String, u32>,
    stretches: Vec<Vec<Vec<Word>>>,
    origins: Vec<u32>,
    lone_prefixes: Option<(FieldId, Vec<String>)>,
    slop: u32,
    filled: Vec<FilledPlace>,
    weight: Weight,
    /// Whether an occurrence counts as often as its position has its first word.
    counts_repeats: bool,
    /// The most that it takes to tell whether an occurrence begins at some word.
    comparisons: usize,
}

impl Phrase {
    pub fn new(
        WeighedPhrase { stretches, slop, shares_positions, weight, origins, lone_prefixes, .. }: &WeighedPhrase,
    ) -> Phrase {
        let words = stretches.iter().flatten().flatten().flatten();
        let numbers: HashMap<String, u32> = words.cloned().zip(0..).collect();
        let numbered = |reading: &Reading| reading.iter().map(|word| word.as_deref().map(|it| numbers[it])).collect();

        // Readings of different lengths leave several places at which the next stretch may begin.
        let mut places = 1;
        let mut comparisons = 0;
        for stretch in stretches {
            let lengths = || stretch.iter().map(Vec::len);
            comparisons += places * lengths().sum::<usize>();
            places += lengths().max().unwrap_or(0) - lengths().min().unwrap_or(0);
        }
        let filled = filled_places(stretches.iter().map(|it| it.iter().flatten().flatten()), shares_positions.0);
        let stretches = stretches.iter().map(|stretch| stretch.iter().map(numbered).collect()).collect();
        let (origins, comparisons) = (origins.0.clone(), comparisons.max(1));
        Phrase {
            numbers,
            stretches,
            origins,
            lone_prefixes: lone_prefixes.0.clone(),
            slop: *slop,
            filled,
            weight: *weight,
            counts_repeats: false,
            comparisons,
        }
    }

    /// The same in the prefixes of a `search_as_you_type`, where Lucene counts a word once for each shingle that it begins.
    pub fn among_prefixes(self) -> Phrase {
        Phrase { counts_repeats: true, ..self }
    }

    /// Its score in a document, if it is there.
    pub async fn score(
        &self,
        texts: &Texts<'_>,
        account: &Account,
        yielder: &mut Yielder<'_, impl Groups>,
    ) -> Result<Option<f32>, Error> {
        // The field's texts one after another, and where each is.
        let mut words = Words::default();
        let mut places = Vec::new();
        let mut length = 0;
        let mut tokens: usize = 0;
        texts.each(|text| {
            let start = words.first.len();
            texts.each_word(text, |word, position| {
                let position = start + position;
                length += u32::from(position >= words.first.len());
                words.add(position, self.numbers.get(word).copied());
                tokens += 1;
            });
            places.push(start..words.first.len());
        })?;
        words.others.sort_unstable();
        let mut lone = 0;
        if let Some((field, prefixes)) = &self.lone_prefixes {
            let texts = texts.as_in(*field);
            texts.each(|text| {
                texts.each_word(text, |word, _| lone += prefixes.iter().filter(|it| *it == word).count())
            })?;
        }
        // N-grams and shingles make more words than were allowed for.
        let excess = tokens.saturating_sub(texts.source.len() / 2);
        let scratch = account.part();
        scratch.charge(MEMORY_FOR_AN_ADDED_WORD * excess)?;
        yielder.spend(2 * COMPARISONS_FOR_A_BYTE * excess).await?;
        let mut frequency = lone as f32;
        for place in places {
            frequency += match self.slop {
                0 => self.frequency(&words, place, yielder).await? as f32,
                slop => self.sloppy_frequency(&words, place, slop as usize, yielder).await?,
            };
        }
        Ok((frequency > 0.0).then(|| Bm25::of_weight(self.weight, frequency, length::encode(length))))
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
            frequency += occurrences(&self.stretches, &self.origins, has, starts).count() as u32;
        }
        for (start, first) in Vec::from_iter(words.repeats(&text).take_while(|_| self.counts_repeats)) {
            yielder.spend(self.comparisons).await?;
            let has = |position, word: &u32| if position == start { *word == first } else { has(position, word) };
            frequency += occurrences(&self.stretches, &self.origins, has, start..start + 1).count() as u32;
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
        for (place, stretch) in self.stretches.iter().enumerate().filter(|(_, stretch)| stretch[0][0].is_some()) {
            stretch.iter().flatten().flatten().for_each(|&word| *fills.entry(word).or_default() |= 1 << place);
        }
        let (start, others) = (text.start, words.others_in(&text));
        let mut text: Vec<u64> = words.first[text].iter().map(|word| word.map_or(0, |word| fills[&word])).collect();
        others.iter().for_each(|(position, word)| text[position - start] |= fills[word]);
        yielder.spend(self.comparisons + self.filled.len() * text.len()).await?;
        let mut frequency = 0.0;
        for window in windows(&text, &self.filled) {
            yielder.spend(self.stretches.len().pow(2)).await?;
            if window.moves <= slop {
                frequency += 1.0 / (1.0 + window.moves as f32);
            }
        }
        Ok(frequency)
    }
}

/// The words by whose frequencies a phrase's is bounded, and its other stretches. `None` if it has no such bound.
pub fn bounding_words(stretches: &[Stretch], slop: u32) -> Option<(Vec<String>, Vec<Stretch>)> {
    let only_word = |stretch: &Stretch| match &stretch[..] {
        [reading] if reading.len() == 1 => reading[0].clone(),
        _ => None,
    };
    let words: Vec<String> = stretches.iter().filter_map(only_word).collect();
    // Otherwise several occurrences may share the place of one of those words.
    let is_bounded = match slop {
        0 => only_word(&stretches[0]).is_some() && stretches.iter().flatten().all(|reading| reading.len() == 1),
        _ => words.len() == stretches.iter().flatten().flatten().flatten().count(),
    };
    is_bounded.then(|| (words, stretches.iter().filter(|stretch| only_word(stretch).is_none()).cloned().collect()))
}

/// A query for the documents [with its words](with_words), with scores that the phrase's are never above.
pub fn upper_bound(field: FieldId, stretches: &[Stretch], slop: u32, weight: Weight) -> Query {
    let Some((words, others)) = bounding_words(stretches, slop) else {
        return Query::Boost(Query::Constant(with_words(field, stretches).into()).into(), weight.rarity * ROUNDING);
    };
    let must = vec![Query::PhraseBound(PhraseBound { field, words, weight, has_slop: slop > 0 })];
    Query::Bool(Bool { must, filter: vec![with_words(field, &others)], ..Bool::default() })
}

/// Whether a synonym in it is itself a phrase. Lucene then makes a query of spans, which it weighs by other rules.
pub fn is_of_spans(stretches: &[Stretch]) -> bool {
    stretches.iter().any(|stretch| stretch.len() > 1 && stretch.iter().any(|reading| reading.len() > 1))
}

/// The words whose rarities add up to a phrase's. Lucene counts a word twice if it is there twice, except among spans.
pub fn weighed_words(stretches: &[Stretch]) -> Vec<&String> {
    let mut words: Vec<&String> = stretches.iter().flatten().flatten().flatten().collect();
    if is_of_spans(stretches) {
        words.sort_unstable();
        words.dedup();
    }
    words
}

//! Finds a phrase by the positions of its words.

use crate::condition::Condition;
use crate::place::Place;
use crate::slop::{FilledPlace, filled_places, windows};
use epochal_compat::Since;
use epochal_model::{Bool, FieldId, Index, Position, Query, Reading, Stretch, Term, WeighedPhrase};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Further words would rule few more candidates out.
const MAX_FIXED_WORDS: usize = 8;

/// What makes a list that of a phrase. Such a list has no terms and is in no group. A version's frequency in it is that of
/// the phrase, as the bits of an `f32`, since an occurrence with a slop counts as less than one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhraseList {
    pub phrase: Arc<NumberedPhrase>,
    /// Whether a version has the words at all.
    pub has_words: Condition,
}

/// A phrase whose words are places in a list.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct NumberedPhrase {
    pub field: FieldId,
    /// They are distinct.
    pub words: Vec<(Term, Place)>,
    stretches: Vec<Vec<Vec<Option<u32>>>>,
    slop: u32,
    shares_positions: Since<9, bool>,
    origins: Since<11, Vec<u32>>,
    /// See [`WeighedPhrase::lone_prefixes`].
    pub lone_prefixes: Since<11, Vec<(Term, Place)>>,
}

impl NumberedPhrase {
    pub fn new(
        index: &Index,
        WeighedPhrase { field, stretches, slop, shares_positions, origins, lone_prefixes, .. }: &WeighedPhrase,
    ) -> NumberedPhrase {
        let mut numbers = BTreeMap::from_iter(stretches.iter().flatten().flatten().flatten().map(|word| (word, 0)));
        numbers.values_mut().zip(0..).for_each(|(number, place)| *number = place);
        let numbered = |reading: &Reading| reading.iter().map(|word| word.as_ref().map(|it| numbers[it])).collect();
        let terms = numbers.keys().map(|word| Term::new(*field, word.as_bytes()));
        let placed = |term: Term| (term.clone(), Place::of(index, &term));
        let lone =
            lone_prefixes.0.iter().flat_map(|(field, all)| all.iter().map(|it| Term::new(*field, it.as_bytes())));
        NumberedPhrase {
            field: *field,
            words: terms.map(placed).collect(),
            stretches: stretches.iter().map(|stretch| stretch.iter().map(numbered).collect()).collect(),
            slop: *slop,
            shares_positions: *shares_positions,
            origins: origins.clone(),
            lone_prefixes: Since(lone.map(placed).collect()),
        }
    }

    /// The words that every occurrence of the phrase has in the same place, each after how far into it that is.
    pub fn fixed_words(&self) -> impl Iterator<Item = (u32, u32)> {
        let is_one_long = |stretch: &&Vec<Vec<_>>| self.slop == 0 && stretch.iter().all(|reading| reading.len() == 1);
        let leading = self.stretches.iter().take(MAX_FIXED_WORDS).take_while(is_one_long);
        (0..).zip(leading).filter(|(_, stretch)| stretch.len() == 1).filter_map(|(at, it)| Some((at, it[0][0]?)))
    }

    /// Whether it occurs wherever those are.
    pub fn is_all_fixed(&self) -> bool {
        self.fixed_words().count() == self.stretches.len()
    }
}

/// Finds one phrase in text after text.
pub struct Matcher<'a> {
    phrase: &'a NumberedPhrase,
    /// By word, the places that it can fill.
    fills: Vec<u64>,
    places: Vec<FilledPlace>,
    /// By word, how far into a reading of the first stretch it is, wherever it is the first word of one.
    leads: Vec<Vec<u32>>,
    /// Whether any one of some words fills each place, and just one the first.
    is_plain: bool,
    comparisons: usize,
    starts: Vec<usize>,
    text: Vec<u64>,
    /// About how many comparisons it has made.
    pub work: usize,
}

impl<'a> Matcher<'a> {
    pub fn new(phrase: &'a NumberedPhrase) -> Matcher<'a> {
        let mut fills = vec![0; phrase.words.len()];
        let places =
            filled_places(phrase.stretches.iter().map(|it| it.iter().flatten().flatten()), phrase.shares_positions.0);
        for (place, stretch) in phrase.stretches.iter().enumerate().take(u64::BITS as usize) {
            let words = stretch.iter().flatten().flatten().map(|&word| word as usize);
            words.for_each(|word| fills.get_mut(word).into_iter().for_each(|fills| *fills |= 1 << place));
        }
        let mut leads = vec![Vec::new(); phrase.words.len()];
        for reading in phrase.stretches.iter().take(1).flatten() {
            let first = (0..).zip(reading).find_map(|(offset, word)| Some((offset, (*word)? as usize)));
            first.into_iter().for_each(|(offset, word)| leads.get_mut(word).into_iter().for_each(|it| it.push(offset)));
        }
        let comparisons = phrase.stretches.iter().flatten().map(Vec::len).sum();
        let is_one_word = |reading: &Vec<Option<u32>>| matches!(reading[..], [Some(_)]);
        let is_plain = places.len() == phrase.stretches.len()
            && phrase.stretches.first().is_some_and(|first| first.len() == 1)
            && phrase.stretches.iter().flatten().all(is_one_word);
        Matcher { phrase, fills, places, leads, is_plain, comparisons, starts: Vec::new(), text: Vec::new(), work: 0 }
    }

    /// Its frequency in a text that has its words in just these positions, which ascend.
    pub fn frequency(&mut self, words: &[(Position, u32)]) -> f32 {
        if self.phrase.slop == 0 && self.is_plain {
            return self.without_gaps(words) as f32;
        }
        let values = words.chunk_by(|a, b| a.0.value() == b.0.value());
        match self.phrase.slop {
            // An empty `sum` is -0.0, whose bits would pass for a frequency.
            slop @ 1.. if self.places.len() > 1 => values.fold(0.0, |sum, it| sum + self.with_slop(it, slop as usize)),
            _ => values.map(|words| self.in_a_row(words)).sum::<usize>() as f32,
        }
    }

    /// The Shift-And algorithm: bit *n* says that the first *n* + 1 places fit the words up to a position.
    fn without_gaps(&mut self, words: &[(Position, u32)]) -> u32 {
        self.work += words.len();
        let last = self.phrase.stretches.len() - 1;
        let (mut fitting, mut next, mut count) = (0_u64, 0, 0);
        for here in words.chunk_by(|a, b| a.0 == b.0) {
            let before = if here[0].0.0 == next { fitting } else { 0 };
            fitting = (before << 1 | 1) & here.iter().fold(0, |fills, &(_, word)| fills | self.fills[word as usize]);
            next = here[0].0.0.wrapping_add(1);
            count += (fitting >> last & 1) as u32;
        }
        count
    }

    fn in_a_row(&mut self, words: &[(Position, u32)]) -> usize {
        self.starts.clear();
        for &(position, word) in words {
            let offsets = self.leads[word as usize].iter().filter(|&&offset| offset <= position.in_value());
            self.starts.extend(offsets.map(|offset| (position.0 - offset) as usize));
        }
        self.starts.sort_unstable();
        self.starts.dedup();
        self.work += words.len() + self.starts.len() * self.comparisons;
        let has = |position: usize, word: &u32| words.binary_search(&(Position(position as u32), *word)).is_ok();
        occurrences(&self.phrase.stretches, &self.phrase.origins.0, has, self.starts.iter().copied()).count()
    }

    fn with_slop(&mut self, words: &[(Position, u32)], slop: usize) -> f32 {
        let place = |position: Position| (position.0 - words[0].0.0) as usize;
        self.text.clear();
        self.text.resize(place(words[words.len() - 1].0) + 1, 0);
        words.iter().for_each(|&(position, word)| self.text[place(position)] |= self.fills[word as usize]);
        self.work += self.places.len() * (self.text.len() + self.places.len() * words.len());
        let near_enough = windows(&self.text, &self.places).filter(|window| window.moves <= slop);
        near_enough.fold(0.0, |frequency, window| frequency + 1.0 / (1.0 + window.moves as f32))
    }
}

/// Where a text has a phrase that begins at one of `starts`, given whether it `has` a word at a position. A gap in the
/// phrase stands for any word. As in Lucene, each reading of the first stretch makes an occurrence of its own, which ends
/// as soon as it can, unless their [`origins`](WeighedPhrase::origins) are the same.
pub fn occurrences<'a, W>(
    stretches: &'a [Vec<Vec<Option<W>>>],
    origins: &'a [u32],
    has: impl Fn(usize, &W) -> bool + Copy + 'a,
    starts: impl Iterator<Item = usize> + 'a,
) -> impl Iterator<Item = Range<usize>> + 'a {
    let fits = move |reading: &[Option<W>], at: usize| {
        (at..).zip(reading).all(|(at, word)| word.as_ref().is_none_or(|word| has(at, word)))
    };
    let ends_from = move |stretch: &'a [Vec<Option<W>>], at: usize| {
        stretch.iter().filter(move |reading| fits(reading, at)).map(move |reading| at + reading.len())
    };
    let beginnings = starts.flat_map(move |start| {
        let fitting = stretches.iter().take(1).flatten().enumerate().filter(move |(_, reading)| fits(reading, start));
        let mut last = None;
        let is_new = move |(place, _): &(usize, _)| {
            origins.get(*place).is_none_or(|it| *it != WeighedPhrase::COUNTED_APART && last.replace(it) != Some(it))
        };
        fitting.filter(is_new).map(move |(_, reading)| start..start + reading.len())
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
pub fn with_words(field: FieldId, stretches: &[Stretch]) -> Query {
    let all = |filter| Query::Bool(Bool { filter, ..Bool::default() });
    let term = |word: &String| Query::Term(field, word.clone());
    // Lone words that share a group become one list.
    let reading = |words: &Reading| match &words[..] {
        [Some(word)] => term(word),
        _ => all(words.iter().flatten().map(term).collect()),
    };
    let stretch = |stretch: &Stretch| {
        Query::Bool(Bool { should: stretch.iter().map(reading).collect(), minimum_should_match: 1, ..Bool::default() })
    };
    all(stretches.iter().map(stretch).collect())
}

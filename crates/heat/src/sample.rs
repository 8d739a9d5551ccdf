//! Counts the work that some writes or searches caused, by term and by the shard that the term hashes to.
//!
//! It takes no account of splits, so a sample stays true when placements change.

use crate::common_words::SignedWords;
use epochal_compat::Since;
use epochal_model::{FieldId, FieldKind, GroupId, Index, Query, Signature, SignedWord, Term};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A term is named in a sample if its work is at least this share of a mean shard's.
const NAMED: f64 = 0.02;
/// A counter that has more terms than this drops the lesser half.
const MAX_TERMS: usize = 1 << 13;
/// A filter that is used often is among the first so many of any second.
const MAX_FILTERS: usize = 256;
/// In bytes. Longer terms are never split, since a split travels with every epoch.
const MAX_TERM_BYTES: usize = 48;
/// A smaller sample is no evidence of a sudden change.
const MIN_FOR_NEWCOMER: u64 = 200;

/// A group is busy if it has kept one step waiting for every so many lists that a mean group reads.
const LISTS_FOR_A_DELAY: u64 = 50;

/// Some of an index's traffic.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// How many versions were written, or lists read.
    pub events: u64,
    /// The postings of all terms.
    pub(crate) by_home: Vec<u64>,
    /// Those of them that are of words.
    pub(crate) words: u64,
    /// The postings of the terms that have many.
    pub(crate) terms: BTreeMap<Term, u64>,
    /// How many steps each group has kept waiting.
    pub(crate) delays: BTreeMap<GroupId, u64>,
    pub(crate) signed: SignedWords,
    /// How many searches have named each keyword that no column has.
    pub(crate) filters: Since<8, BTreeMap<Term, u64>>,
    /// Those of the written postings in `by_home` that are of covering lists.
    pub(crate) covering_by_home: Since<8, Vec<u64>>,
}

/// Makes a [`Sample`], in bounded memory.
#[derive(Default)]
pub struct Counter {
    events: u64,
    by_home: Vec<u64>,
    words: u64,
    terms: HashMap<Term, u64>,
    delays: BTreeMap<GroupId, u64>,
    signed: SignedWords,
    filters: BTreeMap<Term, u64>,
    covering_by_home: Vec<u64>,
}

impl Counter {
    /// Counts a version written or a list read.
    pub fn event(&mut self) {
        self.events += 1;
    }

    /// Counts a version written, given the length of each of its fields, and its terms.
    pub fn version<'a>(
        &mut self,
        index: &Index,
        lengths: impl Iterator<Item = (FieldId, u32)>,
        terms: impl Iterator<Item = &'a [u8]>,
    ) {
        self.event();
        let is_signed = |&(field, length): &(FieldId, u32)| {
            index.schema.field(field).kind == FieldKind::Text && length as usize <= Signature::MAX_WORDS
        };
        let signed: Vec<FieldId> = lengths.filter(is_signed).map(|(field, _)| field).collect();
        let mut words = Vec::new();
        self.covering_by_home.resize(index.shards as usize, 0);
        for term in terms {
            self.add(index, term, 1);
            if is_covering(index, term) {
                self.covering_by_home[index.shard_of(term) as usize] += 1;
            }
            if Term::field_of(term).is_some_and(|field| signed.binary_search(&field).is_ok()) {
                words.push(SignedWord::new(term).hash());
            }
        }
        self.signed.add(words.into_iter());
    }

    /// Counts a search's use of one of its [`keywords_without_columns`].
    pub fn filter(&mut self, term: Term) {
        if term.as_bytes().len() <= MAX_TERM_BYTES
            && (self.filters.len() < MAX_FILTERS || self.filters.contains_key(&term))
        {
            *self.filters.entry(term).or_default() += 1;
        }
    }

    /// Counts a step that had to wait for a core.
    pub fn delay(&mut self, group: GroupId) {
        *self.delays.entry(group).or_default() += 1;
    }

    /// Counts some postings of a term.
    pub fn add(&mut self, index: &Index, term: &[u8], postings: u64) {
        self.by_home.resize(index.shards as usize, 0);
        self.by_home[index.shard_of(term) as usize] += postings;
        self.words += if is_word(index, term) { postings } else { 0 };
        if term.len() <= MAX_TERM_BYTES {
            *self.terms.entry(Term::from_bytes(term)).or_default() += postings;
        }
        if self.terms.len() > MAX_TERMS {
            let mut counts: Vec<u64> = self.terms.values().copied().collect();
            let median = *counts.select_nth_unstable(MAX_TERMS / 2).1;
            self.terms.retain(|_, count| *count > median);
        }
    }

    /// All that was counted.
    pub fn finish(self) -> Sample {
        let Counter { events, by_home, words, terms, delays, signed, filters, covering_by_home } = self;
        let (filters, covering_by_home) = (Since(filters), Since(covering_by_home));
        let mut sample =
            Sample { events, by_home, words, terms: BTreeMap::new(), delays, signed, filters, covering_by_home };
        let least = NAMED * sample.mean();
        sample.terms.extend(terms.into_iter().filter(|&(_, count)| count as f64 >= least));
        sample
    }
}

impl Sample {
    /// The postings of a mean shard.
    pub(crate) fn mean(&self) -> f64 {
        self.by_home.iter().sum::<u64>() as f64 / self.by_home.len().max(1) as f64
    }

    /// A term's postings, as a share of a mean shard's.
    pub(crate) fn share(&self, term: &Term) -> f64 {
        self.terms.get(term).map_or(0.0, |&count| count as f64 / self.mean())
    }

    /// The groups whose machines are short of cores for their searches.
    pub(crate) fn busy_groups(&self, index: &Index) -> impl Iterator<Item = GroupId> {
        let least = self.events / u64::from(index.groups.count) / LISTS_FOR_A_DELAY;
        self.delays.iter().filter(move |&(_, &delays)| delays > least).map(|(&group, _)| group)
    }

    /// Whether some term is hot here that was far from it in an earlier sample.
    pub(crate) fn has_newcomer_to(&self, earlier: &Sample) -> bool {
        self.events >= MIN_FOR_NEWCOMER
            && self.terms.keys().any(|term| self.share(term) > 2.0 * earlier.share(term) + 0.5)
    }

    /// Adds a newer sample, having first halved this one if it is full.
    pub(crate) fn absorb(&mut self, newer: Sample, full: u64) {
        if self.events >= full {
            self.events /= 2;
            self.words /= 2;
            self.by_home
                .iter_mut()
                .chain(&mut self.covering_by_home.0)
                .chain(self.terms.values_mut())
                .chain(self.delays.values_mut())
                .for_each(|count| *count /= 2);
        }
        self.events += newer.events;
        self.words += newer.words;
        for (sums, counts) in
            [(&mut self.by_home, newer.by_home), (&mut self.covering_by_home.0, newer.covering_by_home.0)]
        {
            sums.resize(sums.len().max(counts.len()), 0);
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        }
        newer.terms.into_iter().for_each(|(term, count)| *self.terms.entry(term).or_default() += count);
        newer.delays.into_iter().for_each(|(group, count)| *self.delays.entry(group).or_default() += count);
        let least = NAMED / 4.0 * self.mean();
        self.terms.retain(|_, count| *count as f64 >= least);
    }
}

/// Visits the keywords that a query tests one by one, and that no list can tell of unless they have marks.
pub fn keywords_without_columns(index: &Index, query: &Query, visit: &mut impl FnMut(Term)) {
    let (id, value) = match query {
        Query::Term(id, value) => (id, value),
        Query::Terms(id, values) if values.len() == 1 => (id, &values[0]),
        Query::Constant(inner) | Query::Boost(inner, _) => return keywords_without_columns(index, inner, visit),
        Query::FunctionScore(scored) => return keywords_without_columns(index, &scored.query, visit),
        Query::Bool(clauses) => {
            let clauses = [&clauses.must, &clauses.filter, &clauses.should, &clauses.must_not].into_iter().flatten();
            return clauses.for_each(|clause| keywords_without_columns(index, clause, visit));
        }
        _ => return,
    };
    if index.schema.fields.get(usize::from(id.0)).is_some_and(|it| it.kind == FieldKind::Keyword && !it.doc_values) {
        visit(Term::new(*id, value.as_bytes()));
    }
}

/// Whether a term's postings keep values and other words beside them, as a word's and a category's do.
pub(crate) fn is_covering(index: &Index, term: &[u8]) -> bool {
    let field = Term::field_of(term).and_then(|field| index.schema.fields.get(usize::from(field.0)));
    field.is_some_and(|field| field.kind == FieldKind::Text || field.kind == FieldKind::Keyword && field.doc_values)
}

/// Whether a term is of a text, and not a keyword.
pub(crate) fn is_word(index: &Index, term: &[u8]) -> bool {
    index.is_word(term)
}

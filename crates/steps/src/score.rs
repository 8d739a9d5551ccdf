//! How well a match scores.
//!
//! Paging depends on a document getting the very same score from every plan. So a [`Score`] is never rearranged:
//! what is learnt about it only drops zeros from its sums, which are always added in order, in double precision.
//! Every operation is monotonic even after rounding, so bounds that are computed in the same way are safe.

use crate::condition::{Condition, ListId};
use crate::functions::{ANY_VALUE, Functions};
use crate::nested::{READS_FOR_A_RECORD, highest_score};
use epochal_compat::Since;
use epochal_model::{ColumnId, FieldId, Nested, Seq, Similarity, Weight, length, recursive};
use epochal_store::Bounds;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Keeps a product finite, even in a sum with many others.
const MAX_PRODUCT: f64 = 1e30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Score {
    Constant(f32),
    /// Zero for a document without the term.
    Term(Bm25),
    Sum(#[serde(deserialize_with = "recursive")] Vec<Score>),
    /// Zero for a document that does not meet the condition.
    When(Condition, #[serde(deserialize_with = "recursive")] Box<Score>),
    /// Several terms of one field and one weight, scored as one term with the sum of their frequencies.
    Pooled(Vec<Bm25>),
    /// The highest, and this share of the others.
    Best(#[serde(deserialize_with = "recursive")] Vec<Score>, f32),
    Combined(#[serde(deserialize_with = "recursive")] Box<Score>, Box<Functions>),
    /// By ascending seq, and zero for other versions. With it comes the highest.
    Listed(Arc<[(Seq, f32)]>, f32),
    Phrase(PhraseScore),
    /// That of the objects in the row's record, times the boost. With it comes a bound, which rounding may not pass.
    Nested {
        nested: Arc<Nested>,
        boost: f32,
        highest: f32,
    },
}

/// The score of a phrase, or until that is known the highest that it can have, by the frequencies of its words.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhraseScore {
    /// Each has the weight of the phrase.
    pub terms: Vec<Bm25>,
    pub has_slop: bool,
    /// It comes last, as in [`Score::listed`], so that this is the very score if every occurrence that may be there is.
    pub boost: f32,
    /// That of the [phrase's own list](crate::phrase::PhraseList). With this, there may be no `terms` to bound it by.
    pub whole: Since<8, Option<Bm25>>,
}

impl PhraseScore {
    pub fn highest_without_terms(&self) -> f64 {
        self.whole.0.as_ref().map_or(0.0, |whole| f64::from(whole.weight * self.boost))
    }
}

/// A product in which zero beats even the infinite bound of a term that is not weighed yet.
pub fn times(a: f64, b: f64) -> f64 {
    if a == 0.0 || b == 0.0 { 0.0 } else { (a * b).min(MAX_PRODUCT) }
}

/// The value of a [`Score::Best`], written so that it never falls when a part rises.
pub fn blend(highest: f64, sum: f64, others: f32) -> f64 {
    // A share is at most the whole, so it needs no cap. A sum or an average may well be above that of a product.
    let share = |score: f64, share: f64| if share == 0.0 { 0.0 } else { score * share };
    share(highest, 1.0 - f64::from(others)) + share(sum, others.into())
}

/// One term's BM25 score, by Lucene's formula.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bm25 {
    pub list: ListId,
    pub field: FieldId,
    /// Otherwise it is a keyword, whose frequency and length are both 1.
    pub is_text: bool,
    /// The boost, until [`Score::weigh`] multiplies it by the term's IDF.
    pub weight: f32,
    /// Set by [`Score::weigh`].
    pub mean_length: Option<f32>,
    /// That of its field.
    pub similarity: Since<8, Similarity>,
}

/// A field's totals over the live documents that have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldStatistics {
    pub documents: u64,
    pub length: u64,
}

impl Score {
    pub const ZERO: Score = Score::Constant(0.0);

    pub fn sum(parts: impl IntoIterator<Item = Score>) -> Score {
        let mut parts: Vec<Score> = parts.into_iter().filter(|part| *part != Score::ZERO).collect();
        match parts.len() {
            0 => Score::ZERO,
            1 => parts.remove(0),
            _ => Score::Sum(parts),
        }
    }

    pub fn pooled(mut terms: Vec<Bm25>) -> Score {
        match terms.len() {
            0 => Score::ZERO,
            1 => Score::Term(terms.remove(0)),
            _ => Score::Pooled(terms),
        }
    }

    pub fn best(parts: impl IntoIterator<Item = Score>, others: f32) -> Score {
        let parts: Vec<Score> = parts.into_iter().filter(|part| *part != Score::ZERO).collect();
        if parts.is_empty() { Score::ZERO } else { Score::Best(parts, others) }
    }

    pub fn listed(scores: &[(Seq, f32)], boost: f32) -> Score {
        let scores: Arc<[(Seq, f32)]> = scores.iter().map(|&(seq, score)| (seq, score * boost)).collect();
        let highest = scores.iter().map(|&(_, score)| score).fold(0.0, f32::max);
        Score::Listed(scores, highest)
    }

    /// Scores are cut to their bound, so that is rounded up.
    pub fn nested(nested: Arc<Nested>, boost: f32) -> Score {
        let exact = times(highest_score(&nested), boost.into());
        let nearest = exact as f32;
        let highest = if f64::from(nearest) < exact { nearest.next_up() } else { nearest };
        Score::Nested { nested, boost, highest }
    }

    pub fn with_functions(self, mut functions: Functions) -> Score {
        functions.highest = functions.bound(&|_| ANY_VALUE);
        Score::Combined(self.into(), functions.into())
    }

    /// This score for documents that meet the condition, and zero for the others.
    pub fn when(self, condition: Condition) -> Score {
        match &self {
            _ if condition == Condition::FALSE => Score::ZERO,
            _ if condition == Condition::TRUE || self == Score::ZERO => self,
            Score::Term(term) if condition == Condition::In(term.list) => self,
            _ => Score::When(condition, Box::new(self)),
        }
    }

    /// See [`Condition::given`].
    pub fn given(&self, known: &impl Fn(ListId) -> Option<bool>) -> Score {
        match self {
            Score::Term(term) if known(term.list) == Some(false) => Score::ZERO,
            Score::Phrase(phrase) if phrase.terms.iter().any(|term| known(term.list) == Some(false)) => Score::ZERO,
            Score::Term(_) | Score::Constant(_) | Score::Listed(..) | Score::Phrase(_) | Score::Nested { .. } => {
                self.clone()
            }
            Score::Pooled(terms) => {
                Score::pooled(terms.iter().filter(|term| known(term.list) != Some(false)).cloned().collect())
            }
            Score::Best(parts, others) => Score::best(parts.iter().map(|part| part.given(known)), *others),
            Score::Combined(inner, functions) => inner.given(known).with_functions(functions.given(known)),
            Score::Sum(parts) => Score::sum(parts.iter().map(|part| part.given(known))),
            Score::When(condition, inner) => inner.given(known).when(condition.given(known)),
        }
    }

    /// Completes the terms that lack their statistics, if those are given: how many documents have the term, and its
    /// field's totals.
    pub fn weigh(&mut self, statistics: &impl Fn(&Bm25) -> Option<(u64, FieldStatistics)>) {
        match self {
            Score::Term(term) if term.mean_length.is_none() => {
                let Some((holders, field)) = statistics(term) else { return };
                *term = term.weighed(field.weight(holders, term.similarity.0));
            }
            Score::Term(_)
            | Score::Constant(_)
            | Score::Pooled(_)
            | Score::Listed(..)
            | Score::Phrase(_)
            | Score::Nested { .. } => {}
            Score::Sum(parts) | Score::Best(parts, _) => parts.iter_mut().for_each(|part| part.weigh(statistics)),
            Score::When(_, inner) | Score::Combined(inner, _) => inner.weigh(statistics),
        }
    }

    /// Whether every term has its statistics.
    pub fn is_weighed(&self) -> bool {
        let mut is_weighed = true;
        self.for_each_term(&mut |term| is_weighed &= term.mean_length.is_some());
        is_weighed
    }

    /// The highest possible score, given the highest of each term.
    pub fn bound(&self, of_term: &impl Fn(&Bm25) -> f32) -> f64 {
        match self {
            Score::Constant(score) => f64::from(*score),
            Score::Term(term) => f64::from(of_term(term)),
            Score::Sum(parts) => parts.iter().fold(0.0, |sum, part| sum + part.bound(of_term)),
            Score::When(_, inner) => inner.bound(of_term),
            // Only a term that is absent scores nothing. Two that are present may have any frequency between them.
            Score::Pooled(terms) => f64::from(terms.iter().fold(0.0, |sum, term| match of_term(term) {
                0.0 => sum,
                alone if sum == 0.0 => alone,
                _ => term.weight,
            })),
            Score::Best(parts, others) => {
                let bounds = parts.iter().map(|part| part.bound(of_term));
                let (highest, sum) = bounds.fold((0.0, 0.0), |(highest, sum), part| (part.max(highest), sum + part));
                blend(highest, sum, *others)
            }
            Score::Combined(inner, functions) => functions.apply(inner.bound(of_term), functions.highest),
            Score::Phrase(phrase) if phrase.terms.is_empty() => phrase.highest_without_terms(),
            Score::Phrase(PhraseScore { terms, has_slop, boost, .. }) => {
                let lowest = terms.iter().map(of_term).reduce(f32::min).unwrap_or(0.0);
                // With a slop, it may have more occurrences than any of its words.
                f64::from(if *has_slop && lowest > 0.0 { terms[0].weight } else { lowest } * boost)
            }
            Score::Listed(_, highest) | Score::Nested { highest, .. } => f64::from(*highest),
        }
    }

    /// Whether it is never more than its constants and the scores of its terms come to.
    pub fn is_bounded_by_sum(&self) -> bool {
        match self {
            Score::Constant(_) | Score::Term(_) | Score::Pooled(_) | Score::Listed(..) | Score::Nested { .. } => true,
            Score::Sum(parts) | Score::Best(parts, _) => parts.iter().all(Score::is_bounded_by_sum),
            Score::When(_, inner) => inner.is_bounded_by_sum(),
            Score::Phrase(phrase) => phrase.boost <= 1.0 && !phrase.has_slop && !phrase.terms.is_empty(),
            Score::Combined(inner, _) => matches!(**inner, Score::Constant(_)),
        }
    }

    /// Makes its bounds those of the documents whose values are within these. Tells whether any has changed.
    pub fn narrow(&mut self, of_column: &impl Fn(ColumnId) -> Bounds) -> bool {
        match self {
            Score::Constant(_) | Score::Term(_) | Score::Pooled(_) | Score::Listed(..) | Score::Phrase(_) => false,
            Score::Nested { .. } => false,
            Score::Sum(parts) | Score::Best(parts, _) => {
                parts.iter_mut().fold(false, |any, it| any | it.narrow(of_column))
            }
            Score::When(_, inner) => inner.narrow(of_column),
            Score::Combined(inner, functions) => {
                let highest = functions.bound(of_column);
                inner.narrow(of_column) | (std::mem::replace(&mut functions.highest, highest) != highest)
            }
        }
    }

    pub fn for_each_term<'a>(&'a self, each: &mut impl FnMut(&'a Bm25)) {
        match self {
            Score::Constant(_) | Score::Listed(..) | Score::Nested { .. } => {}
            Score::Term(term) => each(term),
            Score::Pooled(terms) | Score::Phrase(PhraseScore { terms, .. }) => terms.iter().for_each(each),
            Score::Sum(parts) | Score::Best(parts, _) => parts.iter().for_each(|part| part.for_each_term(each)),
            Score::When(_, inner) | Score::Combined(inner, _) => inner.for_each_term(each),
        }
    }

    /// How many times computing it may read a row's values, lengths aside.
    pub fn column_reads(&self) -> usize {
        match self {
            Score::Constant(_) | Score::Listed(..) | Score::Term(_) | Score::Pooled(_) | Score::Phrase(_) => 0,
            Score::Nested { .. } => READS_FOR_A_RECORD,
            Score::Sum(parts) | Score::Best(parts, _) => parts.iter().map(Score::column_reads).sum(),
            Score::When(condition, inner) => condition.column_reads() + inner.column_reads(),
            Score::Combined(inner, functions) => functions.column_reads() + inner.column_reads(),
        }
    }

    /// Adds the lists that must be probed to compute this.
    pub fn probed_lists(&self, out: &mut Vec<ListId>) {
        match self {
            Score::Constant(_) | Score::Listed(..) | Score::Nested { .. } => {}
            Score::Term(term) => out.push(term.list),
            Score::Pooled(terms) => out.extend(terms.iter().map(|term| term.list)),
            Score::Phrase(phrase) => out.extend(phrase.terms.iter().chain(&phrase.whole.0).map(|term| term.list)),
            Score::Sum(parts) | Score::Best(parts, _) => parts.iter().for_each(|part| part.probed_lists(out)),
            Score::Combined(inner, functions) => {
                functions.clauses.iter().for_each(|clause| clause.filter.probed_lists(out));
                inner.probed_lists(out);
            }
            Score::When(condition, inner) => {
                condition.probed_lists(out);
                inner.probed_lists(out);
            }
        }
    }
}

impl FieldStatistics {
    /// That of a word which so many documents have.
    pub fn weight(&self, holders: u64, similarity: Similarity) -> Weight {
        let holders = holders as f64;
        let documents = self.documents.max(1) as f64;
        Weight {
            // The platform's own logarithm may round differently from one machine to the next.
            rarity: similarity.rarity(libm::log(1.0 + (documents - holders + 0.5) / (holders + 0.5)) as f32),
            mean_length: (self.length.max(1) as f64 / documents) as f32,
            similarity: Since(similarity),
        }
    }
}

impl Bm25 {
    pub fn weighed(&self, Weight { rarity, mean_length, .. }: Weight) -> Bm25 {
        Bm25 { weight: self.weight * rarity, mean_length: Some(mean_length), ..*self }
    }

    /// The score of something that has no list, in a text whose length has this code.
    pub fn of_weight(Weight { rarity, mean_length, similarity }: Weight, frequency: f32, length_code: u8) -> f32 {
        rarity
            - rarity
                / (1.0 + similarity.0.counted(frequency) * similarity.0.norm(length::decode(length_code), mean_length))
    }

    /// The length normalization: what each occurrence is worth in a field whose length has this one-byte code.
    #[inline]
    pub fn norm(&self, length_code: i64) -> f32 {
        let length = if self.is_text { length::decode(length_code.clamp(0, 255) as u8) } else { 1 };
        self.similarity.0.norm(length, self.mean_length.unwrap_or(1.0))
    }

    #[inline]
    pub fn score(&self, frequency: u32, norm: f32) -> f32 {
        self.score_at(frequency as f32, norm)
    }

    /// The same for a frequency that need not be whole.
    #[inline]
    pub fn score_at(&self, frequency: f32, norm: f32) -> f32 {
        self.weight - self.weight / (1.0 + self.similarity.0.counted(frequency) * norm)
    }

    /// The highest score that any document can have.
    pub fn max_score(&self) -> f32 {
        match self.mean_length {
            None => f32::INFINITY,
            Some(_) if self.is_text => self.weight,
            Some(_) => self.score(1, self.norm(1)),
        }
    }
}

//! How well a match scores.
//!
//! Paging depends on a document getting the very same score from every plan. So a [`Score`] is never rearranged:
//! what is learnt about it only drops zeros from its sums, which are always added in order, in double precision.
//! Every operation is monotonic even after rounding, so bounds that are computed in the same way are safe.

use crate::condition::{Condition, ListId};
use crate::step::{List, nested};
use epochal_model::{FieldId, length};
use serde::{Deserialize, Serialize};

const K1: f32 = 1.2;
const B: f32 = 0.75;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Score {
    Constant(f32),
    /// Zero for a document without the term.
    Term(Bm25),
    Sum(#[serde(deserialize_with = "nested")] Vec<Score>),
    /// Zero for a document that does not meet the condition.
    When(Condition, #[serde(deserialize_with = "nested")] Box<Score>),
}

/// One term's share of a score, by Lucene's formula.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bm25 {
    pub list: ListId,
    pub field: FieldId,
    /// Otherwise it is a keyword, whose frequency and length are both 1.
    pub is_text: bool,
    /// The boost, until [`Score::weigh`] multiplies it by the term's rarity.
    pub weight: f32,
    /// Set by [`Score::weigh`].
    pub mean_length: Option<f32>,
    /// Likewise. No document that has the term has a lower length code.
    pub shortest: u8,
    /// Whether the documents that repeat the term are seen to elsewhere, so that bounds may leave them out.
    pub is_clipped: bool,
}

/// A field's totals over the live documents that have it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FieldStatistics {
    pub documents: u64,
    pub length: u64,
    /// No row in the group that says this has a lower length code.
    pub shortest: u8,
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
            Score::Term(_) | Score::Constant(_) => self.clone(),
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
                let (holders, documents) = (holders as f64, field.documents.max(1) as f64);
                // The platform's own logarithm may round differently from one machine to the next.
                term.weight *= libm::log(1.0 + (documents - holders + 0.5) / (holders + 0.5)) as f32;
                term.mean_length = Some((field.length.max(1) as f64 / documents) as f32);
                term.shortest = field.shortest;
            }
            Score::Term(_) | Score::Constant(_) => {}
            Score::Sum(parts) => parts.iter_mut().for_each(|part| part.weigh(statistics)),
            Score::When(_, inner) => inner.weigh(statistics),
        }
    }

    /// See [`Bm25::is_clipped`].
    pub fn clip(&mut self, is_clipped: &impl Fn(ListId) -> bool) {
        match self {
            Score::Constant(_) => {}
            Score::Term(term) => term.is_clipped = is_clipped(term.list),
            Score::Sum(parts) => parts.iter_mut().for_each(|part| part.clip(is_clipped)),
            Score::When(_, inner) => inner.clip(is_clipped),
        }
    }

    /// The fields whose totals it takes to weigh the terms of the lists that are being measured.
    pub fn fields_to_measure(&self, lists: &[List]) -> Vec<FieldId> {
        let mut fields = Vec::new();
        self.for_each_term(&mut |term| {
            if !fields.contains(&term.field) && lists.iter().any(|list| list.id == term.list && list.measure) {
                fields.push(term.field);
            }
        });
        fields
    }

    /// The highest possible score, given the highest share of each term.
    pub fn bound(&self, share: &impl Fn(&Bm25) -> f32) -> f64 {
        match self {
            Score::Constant(score) => f64::from(*score),
            Score::Term(term) => f64::from(share(term)),
            Score::Sum(parts) => parts.iter().fold(0.0, |sum, part| sum + part.bound(share)),
            Score::When(_, inner) => inner.bound(share),
        }
    }

    /// Whether part of the score depends on a condition.
    pub fn is_conditional(&self) -> bool {
        match self {
            Score::Constant(_) | Score::Term(_) => false,
            Score::Sum(parts) => parts.iter().any(Score::is_conditional),
            Score::When(..) => true,
        }
    }

    pub fn for_each_term<'a>(&'a self, each: &mut impl FnMut(&'a Bm25)) {
        match self {
            Score::Constant(_) => {}
            Score::Term(term) => each(term),
            Score::Sum(parts) => parts.iter().for_each(|part| part.for_each_term(each)),
            Score::When(_, inner) => inner.for_each_term(each),
        }
    }

    /// Adds the lists that must be probed to compute this.
    pub fn probed_lists(&self, out: &mut Vec<ListId>) {
        match self {
            Score::Constant(_) => {}
            Score::Term(term) => out.push(term.list),
            Score::Sum(parts) => parts.iter().for_each(|part| part.probed_lists(out)),
            Score::When(condition, inner) => {
                condition.probed_lists(out);
                inner.probed_lists(out);
            }
        }
    }
}

impl Bm25 {
    /// What each occurrence is worth in a field whose length has this one-byte code.
    pub fn density(&self, length_code: i64) -> f32 {
        let length = if self.is_text { length::decode(length_code.clamp(0, 255) as u8) } else { 1 };
        1.0 / (K1 * (1.0 - B + B * length as f32 / self.mean_length.unwrap_or(1.0)))
    }

    pub fn share(&self, frequency: u32, density: f32) -> f32 {
        self.weight - self.weight / (1.0 + frequency as f32 * density)
    }

    /// The highest share that any document can have.
    pub fn best_share(&self) -> f32 {
        self.best_share_at(0)
    }

    /// The same, among documents whose length code is at least this.
    pub fn best_share_at(&self, length_code: i64) -> f32 {
        match self.mean_length {
            None => f32::INFINITY,
            Some(_) if self.is_text && !self.is_clipped => self.weight,
            Some(_) => self.share(1, self.density(length_code.max(self.shortest.into()))),
        }
    }
}

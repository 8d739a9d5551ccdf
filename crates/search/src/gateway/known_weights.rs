//! The weights that a search has learnt while it was being rewritten, so that no later phase of it asks for them again.
//!
//! A phrase that boosts a `match` has the very same words. They would be measured for the phrase, for the candidates, and
//! for each batch of those.

use epochal_model::{Bool, FieldId, Query, Weight};
use foldhash::HashMap;
use parking_lot::Mutex;

/// They are exact at the search's epoch. `None` is the weight of a word that no document has.
#[derive(Default)]
pub struct KnownWeights(Mutex<HashMap<FieldId, HashMap<String, Option<Weight>>>>);

impl KnownWeights {
    /// The weights of those of some words that have any, if all are known.
    pub fn of(&self, field: FieldId, words: &[&String]) -> Option<Vec<Weight>> {
        let all = self.0.lock();
        let of_field = all.get(&field)?;
        let each: Option<Vec<_>> = words.iter().map(|&word| of_field.get(word).copied()).collect();
        Some(each?.into_iter().flatten().collect())
    }

    pub fn add<'w>(&self, field: FieldId, weights: impl Iterator<Item = (&'w str, Option<Weight>)>) {
        self.0.lock().entry(field).or_default().extend(weights.map(|(word, weight)| (word.to_owned(), weight)));
    }

    /// Gives the scored words of a query their weights.
    pub fn apply(&self, query: &mut Query) {
        match query {
            Query::Term(field, word) => {
                if let Some(&[weight]) = self.of(*field, &[word]).as_deref() {
                    *query = Query::Weighed(*field, vec![std::mem::take(word)], weight);
                }
            }
            Query::Boost(inner, _) => self.apply(inner),
            Query::FunctionScore(scored) => self.apply(&mut scored.query),
            Query::Best(options, _) => options.iter_mut().for_each(|option| self.apply(option)),
            Query::Bool(Bool { must, should, .. }) => {
                must.iter_mut().chain(should).for_each(|clause| self.apply(clause))
            }
            _ => {}
        }
    }
}

//! Finds the words that a fuzzy one stands for.
//!
//! A large dictionary has thousands of words within two edits of a short one, and to find them all takes many times as long
//! as to find those within one. But only the likest few are wanted, and among equals the first. So the walk for two edits
//! stops as soon as it has enough, and is often not needed at all.

use super::compile::field;
use super::expand::TermRange;
use super::{Groups, Searcher};
use crate::spelling::Speller;
use epochal_model::{Bool, Error, Fuzzy, Query};

impl<G: Groups> Searcher<'_, G> {
    /// Weighs the nearest words alike, as Lucene does. Otherwise a misprint would beat the word for being rarer.
    pub(super) async fn respell(&self, fuzzy: &Fuzzy) -> Result<Query, Error> {
        field(self.index, fuzzy.field)?;
        let nearest = self.nearest_words(fuzzy).await?;
        let words: Vec<String> = nearest.iter().map(|(word, _)| word.clone()).collect();
        let Some(weight) = self.weigh(fuzzy.field, &words).await? else { return Ok(Query::None) };
        let option = |(word, likeness): (String, f32)| {
            let weight = self.pooled_weight(fuzzy.field, &word).unwrap_or(weight);
            Query::Boost(Query::Weighed(fuzzy.field, vec![word], weight).into(), likeness.max(0.0))
        };
        let should = nearest.into_iter().map(option).collect();
        Ok(Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }))
    }

    /// The likest first, each with its likeness.
    pub(super) async fn nearest_words(&self, fuzzy: &Fuzzy) -> Result<Vec<(String, f32)>, Error> {
        let length = fuzzy.word.chars().count();
        let mut speller = Speller::new(fuzzy);
        let mut likeness_of = |word: &str| {
            speller.edits(word).map_or(f32::NEG_INFINITY, |edits| likeness(edits, length.min(word.chars().count())))
        };

        let mut words = self.words_in(&TermRange::near(&Fuzzy { edits: fuzzy.edits.min(1), ..fuzzy.clone() })).await?;
        let best_of_others = likeness(2, length);
        let unrivalled = words.iter().filter(|word| likeness_of(word) > best_of_others).count();
        if fuzzy.edits > 1 && unrivalled < fuzzy.max_words {
            let is_next_best = |word: &str| likeness_of(word) == best_of_others;
            words.extend(
                self.first_words_in(&TermRange::near(fuzzy), fuzzy.max_words - unrivalled, is_next_best).await?,
            );
        }

        let mut nearest = Vec::from_iter(words.into_iter().map(|word| (likeness_of(&word), word)));
        nearest.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        nearest.dedup();
        Ok(nearest.into_iter().take(fuzzy.max_words).map(|(likeness, word)| (word, likeness)).collect())
    }
}

/// Of two words that are so many edits apart, of which the shorter has so many characters.
fn likeness(edits: usize, length: usize) -> f32 {
    if edits == 0 { 1.0 } else { 1.0 - edits as f32 / length as f32 }
}

//! Finds the words that a fuzzy one stands for.
//!
//! As a rule the groups' [word lists](super::word_lists) tell. Until a group has one, its dictionaries are walked.
//! A large dictionary has thousands of words within two edits of a short one, and to find them all takes many times as long
//! as to find those within one. But only the likest few are wanted, and among equals the first. So the walk for two edits
//! stops as soon as it has enough, and is often not needed at all.

use super::compile::field;
use super::expand::TermRange;
use super::{Groups, Searcher};
use crate::spelling::{Speller, likeness};
use epochal_model::{Bool, Error, FieldId, Fuzzy, Query, Term, Weight};

impl<G: Groups> Searcher<'_, G> {
    /// Weighs the nearest words alike, as Lucene does. Otherwise a misprint would beat the word for being rarer.
    pub(super) async fn respell(&self, fuzzy: &Fuzzy) -> Result<Query, Error> {
        field(self.index, fuzzy.field)?;
        let nearest = self.nearest_words(fuzzy).await?;
        let words = || nearest.iter().map(|(word, _)| word);
        let weight = match self.learnt_weight(fuzzy.field, words()) {
            None => self.weigh(fuzzy.field, &Vec::from_iter(words().cloned())).await?,
            known => known,
        };
        let Some(weight) = weight else { return Ok(Query::None) };
        let option = |(word, likeness): (String, f32)| {
            let weight = self.pooled_weight(fuzzy.field, &word).unwrap_or(weight);
            Query::Boost(Query::Weighed(fuzzy.field, vec![word], weight).into(), likeness.max(0.0))
        };
        let should = nearest.into_iter().map(option).collect();
        Ok(Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }))
    }

    /// That of the commonest of some words, if their frequencies came with them.
    fn learnt_weight<'w>(&self, field: FieldId, words: impl Iterator<Item = &'w String>) -> Option<Weight> {
        let learnt = self.learnt.lock();
        let totals = *learnt.totals.get(&field).filter(|_| !self.is_nested(field))?;
        let weight =
            |word: &String| Some(self.weight(field, word, learnt.holders(&Term::new(field, word.as_bytes()))?, totals));
        words.map(weight).collect::<Option<Vec<_>>>()?.into_iter().min_by(|a, b| a.rarity.total_cmp(&b.rarity))
    }

    /// The likest first, each with its likeness.
    pub(super) async fn nearest_words(&self, fuzzy: &Fuzzy) -> Result<Vec<(String, f32)>, Error> {
        if let Some(nearest) = self.nearest_by_word_lists(fuzzy).await? {
            return Ok(nearest);
        }
        let _turn = self.walking.lock().await;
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

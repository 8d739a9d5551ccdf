//! Finds the words that the unfinished last word of a phrase stands for.
//!
//! As a rule those are the first few of the dictionary. In a `search_as_you_type`, and with `index_prefixes`, OpenSearch indexes
//! each prefix as a term, which so stands for all of its words. Here the dictionary gives those too, and nothing more is indexed.

use super::expand::TermRange;
use super::{Groups, Searcher};
use epochal_model::{Error, FieldOption, LoosePhrase, Variety};
use std::collections::BTreeSet;

impl<G: Groups> Searcher<'_, G> {
    /// Whether the phrase's last word is unfinished, and stands for any number of words.
    pub(super) fn takes_all_completions(&self, LoosePhrase { field, places, slop, completions }: &LoosePhrase) -> bool {
        let field = self.index.schema.field(*field);
        let is_indexed = |prefix: &String| {
            let length = prefix.encode_utf16().count();
            let covers = |min: u8, max: u8| (min.into()..=max.into()).contains(&length);
            field.options.iter().any(|it| matches!(*it, FieldOption::IndexPrefixes(min, max) if covers(min, max)))
        };
        let has_prefixes = match field.variety() {
            Some(Variety::SearchAsYouType(_)) => places.len() > 1 && !places.iter().any(Vec::is_empty),
            Some(Variety::Shingles(_)) => true,
            _ => places.last().is_some_and(|prefixes| prefixes.iter().all(is_indexed)),
        };
        completions.is_some() && *slop == 0 && has_prefixes
    }

    /// The first so many words for the last place, in order.
    pub(super) async fn first_completions(&self, loose: &LoosePhrase, max: usize) -> Result<Vec<String>, Error> {
        let mut words = BTreeSet::new();
        for prefix in loose.places.last().into_iter().flatten() {
            words.extend(self.first_words_in(&TermRange::beginning_with(loose.field, prefix), max, |_| true).await?);
        }
        Ok(words.into_iter().take(max).collect())
    }

    /// Words for the last place, in order, among which are all that end the phrase in some document.
    pub(super) async fn all_completions(&self, loose: &LoosePhrase) -> Result<Vec<String>, Error> {
        let schema = &self.index.schema;
        let field = schema.field(loose.field);
        // Of the many words that a letter begins, few follow the word before, and the dictionary of pairs has just those.
        let (dictionary, leads) = match (&schema.shingle_fields(field)[..], &loose.places[..]) {
            (&[words, pairs, ..], [.., before, _])
                if words == loose.field && epochal_source::Analyzer::of_documents(schema, field).adds_no_words() =>
            {
                (pairs, Vec::from_iter(before.iter().map(|word| format!("{word} "))))
            }
            _ => (loose.field, vec![String::new()]),
        };
        let mut words = BTreeSet::new();
        for lead in &leads {
            for prefix in loose.places.last().into_iter().flatten() {
                let terms = self.words_in(&TermRange::beginning_with(dictionary, &format!("{lead}{prefix}"))).await?;
                words.extend(terms.into_iter().map(|mut term| term.split_off(lead.len())));
            }
        }
        Ok(words.into_iter().collect())
    }
}

//! Weighs a word alike in several fields. Otherwise it would score best in the field where it is most out of place.

use super::compile::field;
use super::{Groups, Searcher};
use crate::condition::ListId;
use crate::place::Place;
use crate::score::FieldStatistics;
use crate::step::{Reply, Request, Terms, unexpected};
use epochal_model::{Error, FieldId, Query, Term};
use futures::future::try_join_all;
use std::cmp::Reverse;

/// A word of a field, with its boost.
type Boosted = (FieldId, String, f32);

impl<G: Groups> Searcher<'_, G> {
    pub(super) async fn blend(&self, words: &[Boosted], others: f32) -> Result<Query, Error> {
        let option = |((field, word, boost), holders, totals): (&Boosted, _, _)| {
            let weight = self.weight(*field, word, holders, totals);
            Query::Boost(Query::Weighed(*field, vec![word.clone()], weight).into(), *boost)
        };
        Ok(Query::Best(self.blended_statistics(words).await?.into_iter().map(option).collect(), others))
    }

    /// Those of the words that any document has, each with how many are taken to have it, and with its field's totals.
    /// As in OpenSearch, each is taken to be as common as the commonest, and by one more for each step that it is rarer.
    pub(super) async fn blended_statistics<'w>(
        &self,
        words: &'w [Boosted],
    ) -> Result<Vec<(&'w Boosted, u64, FieldStatistics)>, Error> {
        let statistics = try_join_all(words.iter().map(|(field, word, _)| self.statistics_of(*field, word))).await?;
        let mut found: Vec<_> = words.iter().zip(statistics).filter(|(_, (holders, _))| *holders > 0).collect();
        found.sort_by_key(|(_, (holders, _))| Reverse(*holders));
        let ceiling = found.iter().map(|(_, (_, totals))| totals.length).min().unwrap_or(0);
        let commonest = found.first().map_or(0, |(_, (holders, _))| ceiling.min(*holders));

        let mut blended = Vec::new();
        for (steps, alike) in (0..).zip(found.chunk_by(|a, b| a.1.0 == b.1.0)) {
            blended.extend(
                alike.iter().map(|&(word, (_, totals))| (word, totals.documents.min(commonest + steps), totals)),
            );
        }
        Ok(blended)
    }

    /// How many documents or nested objects have a word, and its field's totals.
    pub(super) async fn statistics_of(&self, id: FieldId, word: &str) -> Result<(u64, FieldStatistics), Error> {
        field(self.index, id)?;
        let term = Term::new(id, word.as_bytes());
        self.count_of(id, if self.is_nested(id) { Term::objects_with(term.as_bytes()) } else { term }).await
    }

    /// The value of a feature whose code is the mean of all documents' codes.
    pub(super) async fn typical_value(&self, id: FieldId, name: &str) -> Result<f32, Error> {
        if self.groups.hides_documents() {
            let reason =
                "[rank_feature] without a [pivot] tells of all documents, so it is refused to an API key with a filter";
            return Err(epochal_model::ErrorKind::Forbidden.because(reason));
        }
        let term = Term::new(id, name.as_bytes());
        let codes = self.count_of(id, Term::objects_with(term.as_bytes()));
        let ((sum, _), (holders, _)) = futures::future::try_join(codes, self.count_of(id, term)).await?;
        Ok(sum.checked_div(holders).map_or(1.0, |mean| epochal_model::feature::value(mean as u16)))
    }

    async fn count_of(&self, id: FieldId, term: Term) -> Result<(u64, FieldStatistics), Error> {
        let measure = async |group| {
            let lists = vec![(ListId(0), Terms::from_iter([term.clone()]))];
            let Reply::Measured { lists, fields } =
                self.ask(group, Request::Measure { lists, fields: vec![id] }).await?
            else {
                return Err(unexpected(group));
            };
            let (list, (_, totals)) = lists.first().zip(fields.first()).ok_or_else(|| unexpected(group))?;
            Ok((list.postings(), *totals))
        };
        let pieces = try_join_all(Place::of(self.index, &term).groups().into_iter().map(measure)).await?;
        Ok((pieces.iter().map(|(holders, _)| holders).sum(), pieces[0].1))
    }
}

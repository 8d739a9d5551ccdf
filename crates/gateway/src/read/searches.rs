//! What a read asks of an index's groups.

use super::groups::IndexAtEpoch;
use super::sight::within;
use super::{Reader, metering};
use epochal_model::{Error, Found, Fuzzy, Hit, Index, Query, Search, Seq, Term};
use epochal_search::{PooledStatistics, Profile, Spelling, Watched};
use futures::future::BoxFuture;
use parking_lot::Mutex;

impl Reader {
    /// The best matches, without their documents.
    pub fn search<'a>(&'a self, index: &'a Index, search: &'a Search) -> BoxFuture<'a, Result<Found, Error>> {
        Box::pin(async move {
            let unmasked = self.unmasked(index);
            let index = unmasked.as_deref().unwrap_or(index);
            let filters = self.filters_for(index, &search.query).await?;
            let search = &*within(&filters, search);
            self.check_revealed(index)?;
            self.gateway.work.note_filters(index, &search.query);
            let groups = IndexAtEpoch::new(self, index, Some(search)).bounded_by(&filters);
            let found = epochal_search::search(&groups, self.gateway.lengths.estimates(), index, search);
            let found = self.attempt.timeline.run(found).await;
            self.keep(found.map_err(|error| self.without_secrets(error))?)
        })
    }

    /// The same, adding what it cost to a profile.
    pub fn profile<'a>(
        &'a self,
        index: &'a Index,
        search: &'a Search,
        profile: &'a Mutex<Profile>,
    ) -> BoxFuture<'a, Result<Found, Error>> {
        Box::pin(async move {
            self.require_all_documents("[profile]")?;
            let unmasked = self.unmasked(index);
            let index = unmasked.as_deref().unwrap_or(index);
            let filters = self.filters_for(index, &search.query).await?;
            let search = &*within(&filters, search);
            self.check_revealed(index)?;
            let groups = IndexAtEpoch::new(self, index, Some(search)).bounded_by(&filters);
            let groups = Watched { groups, index, profile };
            self.keep(epochal_search::search(&groups, self.gateway.lengths.estimates(), index, search).await?)
        })
    }

    /// A query that means the same at this epoch, and has no phrases or fuzzy words left to look up.
    pub fn rewrite<'a>(
        &'a self,
        index: &'a Index,
        query: &'a Query,
        profile: Option<&'a Mutex<Profile>>,
    ) -> BoxFuture<'a, Result<Query, Error>> {
        Box::pin(async move {
            let unmasked = self.unmasked(index);
            let index = unmasked.as_deref().unwrap_or(index);
            let (filters, mut query) = (&self.filters_for(index, query).await?, query.clone());
            let groups = IndexAtEpoch::new(self, index, None).bounded_by(filters);
            let estimates = self.gateway.lengths.estimates();
            query.keep_neighbours_within(filters);
            let query = &query;
            let rewritten = match profile {
                None => epochal_search::rewrite(&groups, estimates, index, query, filters).await,
                Some(profile) => {
                    epochal_search::rewrite(&Watched { groups, index, profile }, estimates, index, query, filters).await
                }
            };
            rewritten.map_err(|error| self.without_secrets(error))
        })
    }

    /// An index's share of the statistics by which some queries score. Like those of any score, they are of all its documents.
    pub fn scoring_statistics<'a>(
        &'a self,
        index: &'a Index,
        queries: &'a [&'a Query],
    ) -> BoxFuture<'a, Result<PooledStatistics, Error>> {
        Box::pin(async move {
            self.check_revealed(index)?;
            let groups = IndexAtEpoch::new(self, index, None);
            let share =
                epochal_search::scoring_statistics(&groups, self.gateway.lengths.estimates(), index, queries).await?;
            self.account().charge(share.bytes()).map(|()| share)
        })
    }

    /// The same reader, but its searches score by these statistics.
    pub fn scoring_by(&self, statistics: PooledStatistics) -> Reader {
        Reader { pooled: Some(statistics.into()), ..self.clone() }
    }

    /// The words that a fuzzy one could stand for, and how common each is.
    pub fn spellings<'a>(&'a self, index: &'a Index, fuzzy: &'a Fuzzy) -> BoxFuture<'a, Result<Vec<Spelling>, Error>> {
        Box::pin(async move {
            self.require_all_documents("a correction of spelling")?;
            let groups = IndexAtEpoch::new(self, index, None);
            let spellings = epochal_search::spellings(&groups, self.gateway.lengths.estimates(), index, fuzzy).await?;
            self.account().charge(spellings.iter().map(|it| size_of::<Spelling>() + it.word.len()).sum())?;
            Ok(spellings)
        })
    }

    /// How common each of some words of a field is.
    pub fn frequencies<'a>(
        &'a self,
        index: &'a Index,
        field: epochal_model::FieldId,
        words: &'a [String],
        wanted: epochal_search::Frequency,
    ) -> BoxFuture<'a, Result<Vec<u64>, Error>> {
        Box::pin(async move {
            self.require_all_documents("the frequency of a word")?;
            epochal_search::frequencies(
                &IndexAtEpoch::new(self, index, None),
                self.gateway.lengths.estimates(),
                index,
                field,
                words,
                wanted,
            )
            .await
        })
    }

    /// Those of some words that any document has. That may be a hidden one, so they are only to be searched for.
    pub fn words_in_use<'a>(
        &'a self,
        index: &'a Index,
        field: epochal_model::FieldId,
        words: Vec<String>,
    ) -> BoxFuture<'a, Result<Vec<String>, Error>> {
        Box::pin(async move {
            let (groups, wanted) = (IndexAtEpoch::new(self, index, None), epochal_search::Frequency::OfDocuments);
            let counts =
                epochal_search::frequencies(&groups, self.gateway.lengths.estimates(), index, field, &words, wanted)
                    .await?;
            Ok(words.into_iter().zip(counts).filter(|(_, count)| *count > 0).map(|(word, _)| word).collect())
        })
    }

    /// How many words a field has in all documents together.
    pub fn field_length<'a>(
        &'a self,
        index: &'a Index,
        field: epochal_model::FieldId,
    ) -> BoxFuture<'a, Result<u64, Error>> {
        Box::pin(async move {
            self.require_all_documents("the length of a field")?;
            epochal_search::field_length(
                &IndexAtEpoch::new(self, index, None),
                self.gateway.lengths.estimates(),
                index,
                field,
            )
            .await
        })
    }

    fn keep(&self, found: Found) -> Result<Found, Error> {
        self.account().charge(metering::bytes_of(&found)).map(|()| found)
    }

    pub(crate) async fn holders(&self, index: &Index, term: &Term, below: Seq, most: usize) -> Result<Vec<Hit>, Error> {
        let groups = IndexAtEpoch::new(self, index, None);
        epochal_search::holders(&groups, self.gateway.lengths.estimates(), index, term, below, most).await
    }
}

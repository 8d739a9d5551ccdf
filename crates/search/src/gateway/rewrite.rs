//! Replaces the queries that postings cannot answer by themselves with ones that they can.
//!
//! A fuzzy word or a pattern becomes the words that it stands for, synonyms get a weight to share, and a [`phrase`] becomes the
//! versions that have it. All of it is read at the search's epoch, so the new query means just what the old one did.

use super::compile::field;
use super::expand::TermRange;
use super::{Groups, Searcher, phrase};
use crate::spelling::Speller;
use epochal_model::{Bool, Error, FieldId, Fuzzy, LoosePhrase, Query, Search, SortBy, SortKey, Stretch, Term, Weight};
use futures::future::{BoxFuture, FutureExt, try_join_all};

/// How many clauses are rewritten at a time.
const CLAUSES_AT_ONCE: usize = 6;

/// Whether a query can be compiled as it is.
pub fn is_plain(query: &Query) -> bool {
    match query {
        Query::Synonyms(..) | Query::Fuzzy(_) | Query::Phrase(..) => false,
        Query::Wildcard(_) | Query::LoosePhrase(_) | Query::Blended(..) => false,
        Query::Constant(inner) | Query::Boost(inner, _) | Query::Scaled(inner, _) => is_plain(inner),
        Query::Best(options, _) => options.iter().all(is_plain),
        Query::Bool(Bool { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().all(is_plain)
        }
        _ => true,
    }
}

/// A search for some matches alone, by one key.
pub fn bare_search(query: Query, by: SortBy, size: usize) -> Search {
    let sort = vec![SortKey { by, descending: true, missing_first: false }];
    Search { query, sort, after: None, from: 0, size, count_up_to: 0, aggregations: Vec::new() }
}

impl<G: Groups> Searcher<'_, G> {
    /// The result need only be right about documents that match all of the `context`: the clauses that are required
    /// around the query. That spares a phrase most of its candidates.
    pub(super) fn rewrite<'a>(
        &'a self,
        query: &'a Query,
        context: &'a [&'a Query],
    ) -> BoxFuture<'a, Result<Query, Error>> {
        let rewritten = async move {
            Ok(match query {
                Query::Synonyms(field, words) => match self.weigh(*field, words).await? {
                    Some(weight) => Query::Weighed(*field, words.clone(), weight),
                    None => Query::None,
                },
                Query::Fuzzy(fuzzy) => self.respell(fuzzy).await?,
                Query::Phrase(field, stretches) => phrase::find(self, *field, stretches, 0, context).await?,
                Query::LoosePhrase(loose) => self.complete(loose, context).await?,
                Query::Wildcard(wildcard) => {
                    field(self.index, wildcard.field)?;
                    Query::Terms(wildcard.field, self.words_in(&TermRange::like(wildcard)).await?)
                }
                Query::Blended(words, others) => self.blend(words, *others).await?,
                Query::Constant(inner) => Query::Constant(self.rewrite(inner, context).await?.into()),
                Query::Boost(inner, factor) => Query::Boost(self.rewrite(inner, context).await?.into(), *factor),
                Query::Scaled(inner, factor) => Query::Scaled(self.rewrite(inner, context).await?.into(), *factor),
                Query::Best(options, others) => Query::Best(self.each(options, context).await?, *others),
                Query::Bool(clauses) => {
                    let required = clauses.must.iter().chain(&clauses.filter).filter(|clause| is_plain(clause));
                    let context: Vec<&Query> = context.iter().copied().chain(required).collect();
                    let (must, filter, should, must_not) = futures::future::try_join4(
                        self.each(&clauses.must, &context),
                        self.each(&clauses.filter, &context),
                        self.each(&clauses.should, &context),
                        self.each(&clauses.must_not, &context),
                    )
                    .await?;
                    Query::Bool(Bool { must, filter, should, must_not, ..*clauses })
                }
                plain => plain.clone(),
            })
        };
        rewritten.boxed()
    }

    async fn each(&self, queries: &[Query], context: &[&Query]) -> Result<Vec<Query>, Error> {
        let mut rewritten = Vec::with_capacity(queries.len());
        for some in queries.chunks(CLAUSES_AT_ONCE) {
            rewritten.extend(try_join_all(some.iter().map(|query| self.rewrite(query, context))).await?);
        }
        Ok(rewritten)
    }

    /// Finishes the last word of a phrase, if need be, and then finds it.
    async fn complete(&self, loose: &LoosePhrase, context: &[&Query]) -> Result<Query, Error> {
        let LoosePhrase { field: id, slop, .. } = *loose;
        field(self.index, id)?;
        let mut places = loose.places.clone();
        let last = places.last_mut().expect("a phrase has a word");
        if let Some(max) = loose.completions {
            for prefix in std::mem::take(last) {
                last.extend(self.words_in(&TermRange::beginning_with(id, &prefix, Some(max))).await?);
            }
            last.sort_unstable();
            last.dedup();
            last.truncate(max);
        }
        if last.is_empty() {
            return Ok(Query::None);
        }
        if let [words] = &places[..] {
            let should = words.iter().map(|word| Query::Term(id, word.clone())).collect();
            return Ok(Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }));
        }
        let stretch = |words: Vec<String>| -> Stretch {
            if words.is_empty() { vec![vec![None]] } else { words.into_iter().map(|word| vec![Some(word)]).collect() }
        };
        phrase::find(self, id, &Vec::from_iter(places.into_iter().map(stretch)), slop, context).await
    }

    /// The weight of the commonest of some words, unless no document has any.
    pub(super) async fn weigh(&self, field: FieldId, words: &[String]) -> Result<Option<Weight>, Error> {
        let should = words.iter().map(|word| Query::Term(field, word.clone())).collect();
        let any = Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() });
        let search = bare_search(any, SortBy::Score, 1);
        let mut query = self.compile(&search).await?;
        let lists = query.driving_lists();
        self.measure(&mut query, lists).await?;
        let mut weights = Vec::new();
        query.score.for_each_term(&mut |term| {
            weights.extend(term.mean_length.map(|mean_length| Weight { rarity: term.weight, mean_length }));
        });
        Ok(weights.into_iter().min_by(|a, b| a.rarity.total_cmp(&b.rarity)))
    }

    /// Weighs the nearest words alike, as Lucene does. Otherwise a misprint would beat the word for being rarer.
    async fn respell(&self, fuzzy: &Fuzzy) -> Result<Query, Error> {
        field(self.index, fuzzy.field)?;
        let terms = self.expand(&TermRange::near(fuzzy)).await?;
        let mut speller = Speller::new(fuzzy);
        let with_likeness = |term: &Term| {
            let word = str::from_utf8(term.field_and_value()?.1).ok()?;
            let (edits, length) = (speller.edits(word)?, word.chars().count().min(fuzzy.word.chars().count()));
            Some((word.to_owned(), if edits == 0 { 1.0 } else { 1.0 - edits as f32 / length as f32 }))
        };
        let mut nearest: Vec<(String, f32)> = terms.iter().filter_map(with_likeness).collect();
        nearest.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        // A term that is split comes from each of its groups.
        nearest.dedup();
        nearest.truncate(fuzzy.max_words);

        let words: Vec<String> = nearest.iter().map(|(word, _)| word.clone()).collect();
        let Some(weight) = self.weigh(fuzzy.field, &words).await? else { return Ok(Query::None) };
        let option = |(word, likeness): (String, f32)| {
            Query::Boost(Query::Weighed(fuzzy.field, vec![word], weight).into(), likeness.max(0.0))
        };
        let should = nearest.into_iter().map(option).collect();
        Ok(Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }))
    }
}

//! Statistics that are added up over several indexes, so that their scores can be compared: OpenSearch's `dfs_query_then_fetch`.
//!
//! Each index first [gathers](Searcher::gather) how common the words are that its own queries score. The sums then
//! [take the place](Searcher::weight) of its own. As in Lucene, an index adds nothing for a word that it does not look for,
//! and a word that it weighs as another, such as a misspelling, it also counts as that other.

use super::compile::{field, similarity};
use super::{Groups, Searcher};
use crate::score::FieldStatistics;
use epochal_model::{Bool, BoostMode, Error, FieldId, Query, Weight};
use futures::future::{BoxFuture, FutureExt, try_join};
use std::collections::BTreeMap;

/// What a word takes beside its letters.
const WORD_BYTES: usize = 96;

/// How common some words are in one index or in several, by the names of their fields.
#[derive(Default)]
pub struct PooledStatistics(BTreeMap<String, OfField>);

#[derive(Default)]
struct OfField {
    totals: FieldStatistics,
    holders: BTreeMap<String, u64>,
}

impl PooledStatistics {
    /// Adds those of another index.
    pub fn add(&mut self, other: PooledStatistics) {
        for (name, OfField { totals, holders }) in other.0 {
            let sum = self.0.entry(name).or_default();
            sum.totals.documents += totals.documents;
            sum.totals.length += totals.length;
            holders.into_iter().for_each(|(word, count)| *sum.holders.entry(word).or_default() += count);
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.0.values().flat_map(|field| field.holders.keys()).map(|word| WORD_BYTES + word.len()).sum()
    }
}

/// The words that some queries score, each with how many documents are taken to have it, unless that is how many do.
type Gathered = BTreeMap<FieldId, BTreeMap<String, Option<u64>>>;

impl<G: Groups> Searcher<'_, G> {
    /// The weight of a word, given this index's own statistics.
    pub(super) fn weight(&self, id: FieldId, word: &str, holders: u64, totals: FieldStatistics) -> Weight {
        self.pooled_weight(id, word).unwrap_or_else(|| totals.weight(holders, similarity(self.index, id)))
    }

    /// `None` unless the search goes by the statistics of several indexes, and one of them has the word.
    pub(super) fn pooled_weight(&self, id: FieldId, word: &str) -> Option<Weight> {
        self.pooled_weight_among(id, id, word)
    }

    /// The same, as if the documents that have the word were some of those of another field.
    pub(super) fn pooled_weight_among(&self, among: FieldId, id: FieldId, word: &str) -> Option<Weight> {
        let of = |id| self.groups.pooled_statistics()?.0.get(&self.index.schema.field(id).name);
        Some(of(among)?.totals.weight(*of(id)?.holders.get(word)?, similarity(self.index, among)))
    }

    /// This index's share of the statistics by which some queries score.
    pub(super) async fn gather(&self, queries: &[&Query]) -> Result<PooledStatistics, Error> {
        let mut gathered = Gathered::new();
        for query in queries {
            self.gather_into(query, &mut gathered).await?;
        }
        let mut statistics = PooledStatistics::default();
        for (id, words) in gathered {
            let open = Vec::from_iter(words.iter().filter(|(_, count)| count.is_none()).map(|(word, _)| word.clone()));
            let (counts, (_, totals)) = try_join(self.count_holders(id, &open), self.statistics_of(id, "")).await?;
            let mut holders = BTreeMap::from_iter(open.into_iter().zip(counts));
            holders.extend(words.into_iter().filter_map(|(word, count)| Some((word, count?))));
            holders.retain(|_, count| *count > 0);
            statistics.0.insert(self.index.schema.field(id).name.clone(), OfField { totals, holders });
        }
        Ok(statistics)
    }

    /// If a word is counted in two ways, the later one holds for both.
    fn gather_into<'a>(&'a self, query: &'a Query, gathered: &'a mut Gathered) -> BoxFuture<'a, Result<(), Error>> {
        let gather = async move {
            let (id, words): (FieldId, Vec<String>) = match query {
                Query::Term(id, word) => (*id, vec![word.clone()]),
                Query::Synonyms(id, words) => (*id, words.clone()),
                Query::Phrase(id, stretches) => {
                    (*id, stretches.iter().flatten().flatten().flatten().cloned().collect())
                }
                Query::LoosePhrase(loose) if loose.completions.is_none() => (loose.field, loose.places.concat()),
                Query::LoosePhrase(loose) => return self.gather_into(&self.completed(loose).await?, gathered).await,
                Query::PhrasePrefix(phrase) => {
                    return self.gather_into(&self.words_weighing(phrase).await?, gathered).await;
                }
                Query::Fuzzy(fuzzy) if field(self.index, fuzzy.field)?.indexed => {
                    (fuzzy.field, self.nearest_words(fuzzy).await?.into_iter().map(|(word, _)| word).collect())
                }
                Query::Blended(words, _) => {
                    words.iter().for_each(|(id, ..)| _ = gathered.entry(*id).or_default());
                    for ((id, word, _), holders, _) in self.blended_statistics(words).await? {
                        gathered.entry(*id).or_default().insert(word.clone(), Some(holders));
                    }
                    return Ok(());
                }
                _ => {
                    for part in scored_parts(query) {
                        self.gather_into(part, gathered).await?;
                    }
                    return Ok(());
                }
            };
            if field(self.index, id)?.indexed && !words.is_empty() {
                let taken = match query {
                    Query::Fuzzy(_) => self.count_holders(id, &words).await?.into_iter().max(),
                    _ => None,
                };
                gathered.entry(id).or_default().extend(words.into_iter().map(|word| (word, taken)));
            }
            Ok(())
        };
        gather.boxed()
    }
}

/// The queries just inside one whose scores go into its own.
fn scored_parts(query: &Query) -> Vec<&Query> {
    match query {
        _ if matches_nothing(query) => Vec::new(),
        Query::Bool(clauses) => clauses.must.iter().chain(&clauses.should).collect(),
        Query::Best(options, _) => options.iter().collect(),
        Query::Boost(inner, _) => vec![inner],
        Query::Delegated(both) => vec![&both.run],
        Query::Nested(nested) if nested.score_mode.is_some() => vec![&nested.query],
        Query::FunctionScore(scored)
            if scored.boost_mode != BoostMode::Replace || scored.functions.is_empty() || scored.reads_score() =>
        {
            vec![&scored.query]
        }
        _ => Vec::new(),
    }
}

/// Whether that is clear without a look at the index, as it is of a filter on another `_index`.
fn matches_nothing(query: &Query) -> bool {
    match query {
        Query::None => true,
        Query::Constant(inner) | Query::Boost(inner, _) => matches_nothing(inner),
        Query::Best(options, _) => options.iter().all(matches_nothing),
        Query::Bool(Bool { must, filter, should, minimum_should_match, .. }) => {
            must.iter().chain(filter).any(matches_nothing)
                || *minimum_should_match > 0 && should.iter().all(matches_nothing)
        }
        _ => false,
    }
}

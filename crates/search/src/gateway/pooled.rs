//! Statistics that are added up over several indexes, so that their scores can be compared: OpenSearch's `dfs_query_then_fetch`.
//!
//! Each index first [gathers](Searcher::gather) how common the words are that its own queries score. The sums then
//! [take the place](Searcher::weight) of its own. As in Lucene, an index adds nothing for a word that it does not look for,
//! and a word that it weighs as another, such as a misspelling, it also counts as that other. Nor does it add anything for a
//! part of the query that its dictionary rules out, as that of a required fuzzy word without a spelling does.

use super::compile::{field, similarity};
use super::phrase::is_of_spans;
use super::{Groups, Searcher};
use crate::score::FieldStatistics;
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, BoostMode, Error, FieldId, Fuzzy, LoosePhrase, Query, Weight};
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

/// What a part of a query wants to know about a field.
struct Wanted {
    field: FieldId,
    /// Each with how many documents are taken to have it, unless that is how many do.
    words: Vec<(String, Option<u64>)>,
    /// Whether the field's totals count even if no document has one of the words. For a plain phrase they do not.
    counts_anyway: bool,
}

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
        let mut by_field = BTreeMap::<FieldId, (BTreeMap<String, Option<u64>>, bool)>::new();
        for query in queries {
            for wanted in self.wanted_by(query, true).await?.into_iter().flatten() {
                let (words, counts_anyway) = by_field.entry(wanted.field).or_default();
                // If a word is counted in two ways, the later one holds for both.
                words.extend(wanted.words);
                *counts_anyway |= wanted.counts_anyway;
            }
        }
        let mut statistics = PooledStatistics::default();
        for (id, (words, counts_anyway)) in by_field {
            let open = Vec::from_iter(words.iter().filter(|(_, count)| count.is_none()).map(|(word, _)| word.clone()));
            let (counts, (_, totals)) = try_join(self.count_holders(id, &open), self.statistics_of(id, "")).await?;
            let mut holders = BTreeMap::from_iter(open.into_iter().zip(counts));
            holders.extend(words.into_iter().filter_map(|(word, count)| Some((word, count?))));
            holders.retain(|_, count| *count > 0);
            if counts_anyway || !holders.is_empty() {
                statistics.0.insert(self.index.schema.field(id).name.clone(), OfField { totals, holders });
            }
        }
        Ok(statistics)
    }

    /// Whether a `min_score` wants its words in every kind of clause, also where the hit's score does not depend on them.
    fn pools_for_min_scores(&self) -> bool {
        self.groups.cluster_version() >= ClusterVersion::V11
    }

    /// `None` if the query is ruled out in this index, as Lucene's rewriting would find.
    fn wanted_by<'a>(&'a self, query: &'a Query, is_scored: bool) -> BoxFuture<'a, Result<Option<Vec<Wanted>>, Error>> {
        let of_words = move |id: FieldId, words: Vec<&String>, counts_anyway| {
            let words = words.into_iter().map(|word| (word.clone(), None)).collect();
            let is_wanted = is_scored && field(self.index, id)?.indexed;
            Ok(Some(Vec::from_iter(is_wanted.then_some(Wanted { field: id, words, counts_anyway }))))
        };
        let wanted = async move {
            match query {
                Query::None => Ok(None),
                Query::Term(id, word) => of_words(*id, vec![word], true),
                Query::Synonyms(id, words) => of_words(*id, words.iter().collect(), true),
                Query::Phrase(id, stretches) => {
                    of_words(*id, stretches.iter().flatten().flatten().flatten().collect(), is_of_spans(stretches))
                }
                Query::LoosePhrase(LoosePhrase { field, places, completions: None, .. }) => {
                    of_words(*field, places.iter().flatten().collect(), false)
                }
                Query::LoosePhrase(loose) => match (self.completed(loose).await?, loose.places.split_last()) {
                    // The words before a prefix count even in an index that has no word to finish it.
                    (Query::None, Some((_, earlier @ [_, ..]))) => {
                        let is_one_place = earlier.iter().filter(|words| !words.is_empty()).count() == 1;
                        of_words(loose.field, earlier.iter().flatten().collect(), is_one_place)
                    }
                    (completed, _) => self.wanted_by(&completed, is_scored).await,
                },
                Query::PhrasePrefix(phrase) if is_scored => {
                    let words = self.wanted_by(&self.words_weighing(phrase).await?, is_scored).await?;
                    Ok(Some(words.into_iter().chain(of_words(phrase.field, Vec::new(), true)?).flatten().collect()))
                }
                Query::Fuzzy(fuzzy) if field(self.index, fuzzy.field)?.indexed => {
                    Ok(self.wanted_by_fuzzy(fuzzy).await?.map(|wanted| Vec::from_iter(is_scored.then_some(wanted))))
                }
                Query::Blended(words, _) if is_scored => {
                    let wanted = |field, words| Wanted { field, words, counts_anyway: true };
                    let held = self.blended_statistics(words).await?.into_iter();
                    let held = held.map(|((id, word, _), holders, _)| wanted(*id, vec![(word.clone(), Some(holders))]));
                    Ok(Some(words.iter().map(|(id, ..)| wanted(*id, Vec::new())).chain(held).collect()))
                }
                Query::Bool(Bool { must, filter, should, must_not, minimum_should_match }) => {
                    let parts = [
                        (must, must.len(), is_scored),
                        (filter, filter.len(), false),
                        (should, *minimum_should_match, is_scored),
                        (if self.pools_for_min_scores() { must_not } else { &Vec::new() }, 0, false),
                    ];
                    let mut all = Vec::new();
                    for (clauses, needed, is_scored) in parts {
                        let Some(wanted) = self.wanted_by_some(clauses, needed, is_scored).await? else {
                            return Ok(None);
                        };
                        all.extend(wanted);
                    }
                    Ok(Some(all))
                }
                Query::Best(options, _) => self.wanted_by_some(options, 1, is_scored).await,
                Query::Constant(inner) => self.wanted_by(inner, false).await,
                Query::Boost(inner, factor) => self.wanted_by(inner, is_scored && *factor != 0.0).await,
                Query::Nearest(nearest) => Ok(Some(self.wanted_by(&nearest.filter, false).await?.unwrap_or_default())),
                Query::Delegated(both) => self.wanted_by(&both.run, is_scored).await,
                Query::Nested(nested) => {
                    let is_scored = is_scored && nested.score_mode.is_some();
                    Ok(Some(self.wanted_by(&nested.query, is_scored).await?.unwrap_or_default()))
                }
                Query::FunctionScore(scored) => {
                    let is_scored = is_scored || scored.min_score.is_some() && self.pools_for_min_scores();
                    let is_replaced = scored.boost_mode == BoostMode::Replace
                        && !scored.functions.is_empty()
                        && !scored.reads_score();
                    let mut all = self.wanted_by(&scored.query, is_scored && !is_replaced).await?.unwrap_or_default();
                    // Lucene weighs the negative side of a `boosting` too, though only its matches matter.
                    let is_boosting = scored.is_boosted_whole && scored.boost_mode == BoostMode::Multiply;
                    for function in &scored.functions {
                        all.extend(
                            self.wanted_by(&function.filter, is_scored && is_boosting).await?.unwrap_or_default(),
                        );
                    }
                    Ok(Some(all))
                }
                _ => Ok(Some(Vec::new())),
            }
        };
        wanted.boxed()
    }

    /// The same for clauses of which so many must match.
    async fn wanted_by_some(
        &self,
        clauses: &[Query],
        needed: usize,
        is_scored: bool,
    ) -> Result<Option<Vec<Wanted>>, Error> {
        let mut possible = Vec::new();
        for clause in clauses {
            possible.extend(self.wanted_by(clause, is_scored).await?);
        }
        Ok((possible.len() >= needed).then(|| possible.into_iter().flatten().collect()))
    }

    /// Its spellings that score at all, each as common as the commonest of any. `None` if the index has none.
    async fn wanted_by_fuzzy(&self, fuzzy: &Fuzzy) -> Result<Option<Wanted>, Error> {
        let (words, likenesses): (Vec<String>, Vec<f32>) = match fuzzy.edits {
            0 => (vec![fuzzy.word.clone()], vec![1.0]),
            _ => self.nearest_words(fuzzy).await?.into_iter().unzip(),
        };
        let most = self.count_holders(fuzzy.field, &words).await?.into_iter().max().filter(|&most| most > 0);
        let scoring = words.into_iter().zip(likenesses).filter(|&(_, likeness)| likeness > 0.0);
        let words = scoring.map(|(word, _)| (word, most)).collect();
        Ok(most.map(|_| Wanted { field: fuzzy.field, words, counts_anyway: false }))
    }
}

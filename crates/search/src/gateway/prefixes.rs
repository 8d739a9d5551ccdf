//! Finds the words that the unfinished last word of a phrase stands for.
//!
//! As a rule those are the first few of the dictionary. In a `search_as_you_type`, and with `index_prefixes`, OpenSearch indexes
//! each prefix as a term, which so stands for all of its words. Here the dictionary gives those too, since a phrase is
//! found in one field. Where the prefixes are indexed, they say how rare the phrase is.

use super::compile::{field, similarity};
use super::expand::TermRange;
use super::rewrite::Setting;
use super::{Groups, Searcher};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{
    Bool, Error, Field, FieldId, Formula, LoosePhrase, PhrasePrefix, Query, Schema, Similarity, Stretch, Variety,
    Weight,
};
use epochal_source::Analyzer;
use futures::future::try_join_all;
use std::collections::BTreeSet;

impl<G: Groups> Searcher<'_, G> {
    /// Whether the phrase's last word is unfinished, and stands for any number of words.
    pub(super) fn takes_all_completions(&self, LoosePhrase { field, places, slop, completions }: &LoosePhrase) -> bool {
        let field = self.index.schema.field(*field);
        let is_indexed = |prefix: &String| has_index_prefixes_for(field, prefix);
        let has_prefixes = match field.variety() {
            // Only a prefix that is too long to be indexed comes here.
            Some(Variety::Shingles(_)) if self.index.schema.prefix_field(field).is_some() => false,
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

    /// Words for some prefixes, in order, among which are all that follow one of those `before` in some document.
    pub(super) async fn all_completions(
        &self,
        id: FieldId,
        before: &[String],
        prefixes: &[String],
    ) -> Result<Vec<String>, Error> {
        let schema = &self.index.schema;
        let field = schema.field(id);
        // Of the many words that a letter begins, few follow the word before, and the dictionary of pairs has just those.
        let (dictionary, leads) = match schema.shingle_fields(field)[..] {
            [words, pairs, ..]
                if words == id && !before.is_empty() && Analyzer::of_documents(schema, field).adds_no_words() =>
            {
                (pairs, Vec::from_iter(before.iter().map(|word| format!("{word} "))))
            }
            _ => (id, vec![String::new()]),
        };
        let mut words = BTreeSet::new();
        for lead in &leads {
            for prefix in prefixes {
                let terms = self.words_in(&TermRange::beginning_with(dictionary, &format!("{lead}{prefix}"))).await?;
                words.extend(terms.into_iter().map(|mut term| term.split_off(lead.len())));
            }
        }
        Ok(words.into_iter().collect())
    }

    /// Finishes the last words of a phrase, and then finds it.
    pub(super) async fn finish(&self, phrase: &PhrasePrefix, setting: Setting<'_>) -> Result<Query, Error> {
        let id = phrase.field;
        let prefixes = self.index.schema.prefix_field(field(self.index, id)?);
        let is_indexed = |prefix: &str| prefixes.is_some() && Variety::is_indexed_prefix(prefix);
        let (found, filter, completions) = match prefixes.and_then(|prefixes| at_any_end(phrase, prefixes)) {
            Some((earlier, whole)) => (earlier, vec![whole], Vec::new()),
            None => {
                let completions = self.completions_of_each(phrase).await?;
                let Some(finished) = phrase.finished(completions.clone()) else { return Ok(Query::None) };
                (finished, Vec::new(), completions)
            }
        };
        let Some(weight) = self.weigh_phrase(id, &found).await? else { return Ok(Query::None) };

        let earlier = phrase.stretches.iter().rev().skip(1).flatten().flatten();
        let mut words = BTreeSet::from_iter(earlier.chain(phrase.endings().flat_map(|it| it.0)).flatten());
        words.extend(phrase.endings().zip(&completions).filter(|((_, it), _)| !is_indexed(it)).flat_map(|it| it.1));
        let mut weights = self.weigh_each(id, words.into_iter()).await?;
        for prefix in BTreeSet::from_iter(phrase.endings().map(|it| it.1).filter(|it| is_indexed(it))) {
            // As in Lucene, its documents count as a share of those of the phrase's own field.
            let (holders, _) = self.statistics_of(prefixes.unwrap_or(id), prefix).await?;
            let (_, totals) = self.statistics_of(id, prefix).await?;
            let pooled = self.pooled_weight_among(id, prefixes.unwrap_or(id), prefix);
            weights.extend((holders > 0).then(|| pooled.unwrap_or(totals.weight(holders, similarity(self.index, id)))));
        }
        let rarity = weights.iter().map(|it| f64::from(it.rarity)).sum::<f64>().max(0.0);
        let is_weighed = weight.similarity.0.formula != Formula::Boolean && weight.rarity > 0.0;
        let factor = if is_weighed { (rarity / f64::from(weight.rarity)) as f32 } else { 1.0 };
        let field = self.index.schema.field(id);
        let may_be_misplaced = filter.is_empty() && may_misplace_shingles(&self.index.schema, field);
        let misplaced = prefixes.filter(|_| may_be_misplaced).and_then(|it| by_prefixes(phrase, &found, it, weight));
        let schema = &self.index.schema;
        let complete_prefixes =
            prefixes.filter(|&it| Analyzer::of_documents(schema, schema.field(it)).has_every_shingle());
        let completed = phrase
            .completed(&completions, complete_prefixes)
            .filter(|_| self.groups.cluster_version() >= ClusterVersion::V11);
        let finished = completed.map_or(Query::Phrase(id, found), |it| Query::Completed(it.into()));
        let must = vec![Query::Boost(finished.into(), factor)];
        let mut query = Query::Bool(Bool { must, filter, ..Bool::default() });
        if let Some(misplaced) = misplaced {
            query = Query::Best(vec![query, Query::Boost(misplaced.into(), factor)], 0.0);
        }
        self.rewrite(&query, setting).await
    }

    /// A query of all the terms whose statistics go into a phrase's score.
    pub(super) async fn words_weighing(&self, phrase: &PhrasePrefix) -> Result<Query, Error> {
        let prefixes = self.index.schema.prefix_field(field(self.index, phrase.field)?);
        let finished = phrase.finished(self.completions_of_each(phrase).await?);
        let mut parts = vec![Query::Phrase(phrase.field, finished.unwrap_or_else(|| phrase.stretches.clone()))];
        parts.extend(prefixes.map(|id| Query::Synonyms(id, phrase.endings().map(|it| it.1.clone()).collect())));
        Ok(Query::Best(parts, 0.0))
    }

    async fn completions_of_each(&self, phrase: &PhrasePrefix) -> Result<Vec<Vec<String>>, Error> {
        let each = phrase.endings().map(|(whole, prefix)| self.completions(phrase, whole, prefix));
        try_join_all(Vec::from_iter(each)).await
    }

    /// The words for one of a phrase's prefixes, which follows the `whole` words of its reading.
    async fn completions(
        &self,
        phrase: &PhrasePrefix,
        whole: &[Option<String>],
        prefix: &String,
    ) -> Result<Vec<String>, Error> {
        let field = self.index.schema.field(phrase.field);
        let takes_all =
            field.search_box().is_some() && Variety::is_indexed_prefix(prefix) || has_index_prefixes_for(field, prefix);
        if !takes_all {
            let range = TermRange::beginning_with(phrase.field, prefix);
            return self.first_words_in(&range, phrase.completions, |_| true).await;
        }
        let before: Option<Vec<String>> = match whole.last() {
            Some(word) => word.clone().map(|word| vec![word]),
            None => phrase.stretches.iter().nth_back(1).and_then(|it| it.iter().map(|it| it.last()?.clone()).collect()),
        };
        self.all_completions(phrase.field, &before.unwrap_or_default(), std::slice::from_ref(prefix)).await
    }
}

fn has_index_prefixes_for(field: &Field, prefix: &str) -> bool {
    let length = prefix.encode_utf16().count();
    field.index_prefixes().is_some_and(|(min, max)| (min.into()..=max.into()).contains(&length))
}

/// If a phrase of shingles ends in a gap, the end of a text fills that too, and there only the field of the `prefixes` has
/// the last shingle. This gives the earlier ones, by which the phrase is scored, and all of it in that field.
fn at_any_end(phrase: &PhrasePrefix, prefixes: FieldId) -> Option<(Vec<Stretch>, Query)> {
    let is_a_row = phrase.stretches.iter().flatten().all(|reading| reading.len() == 1);
    let (_, earlier) = phrase.stretches.split_last().filter(|_| is_a_row)?;
    phrase.endings().find(|(_, prefix)| prefix.ends_with(' '))?;
    let end = earlier.iter().rposition(|stretch| stretch.iter().flatten().any(Option::is_some))?;
    Some((earlier[..=end].to_vec(), in_prefixes(phrase, prefixes)))
}

/// Whether it is a field of Lucene's shingles in which words may share a position.
fn may_misplace_shingles(schema: &Schema, field: &Field) -> bool {
    let analyzer = Analyzer::of_documents(schema, field);
    matches!(field.variety(), Some(Variety::Shingles(_))) && analyzer.has_every_shingle() && !analyzer.adds_no_words()
}

/// Where a text ends in words that share positions, such as a synonym of several, Lucene puts its last shingles too early. The
/// field of the `prefixes` has them in their places. This finds a phrase without gaps there, given its `finished` stretches. It
/// scores as one occurrence does, and so never above the phrase in its own field.
fn by_prefixes(phrase: &PhrasePrefix, finished: &[Stretch], prefixes: FieldId, weight: Weight) -> Option<Query> {
    let is_whole = |shingle: &Option<String>| shingle.as_ref().is_some_and(|it| !it.split(' ').any(str::is_empty));
    let has_several = finished.len() > 1 || finished.iter().flatten().any(|reading| reading.len() > 1);
    let are_indexed = phrase.endings().all(|(_, prefix)| Variety::is_indexed_prefix(prefix));
    (has_several && are_indexed && phrase.stretches.iter().flatten().flatten().all(is_whole)).then_some(())?;

    let firsts = |stretch: &Stretch| BTreeSet::from_iter(stretch.iter().filter_map(|reading| reading.first()?.clone()));
    let once =
        Weight { similarity: Since(Similarity { ignores_repeats: Since(true), ..weight.similarity.0 }), ..weight };
    let scored = firsts(&finished[0]).into_iter().map(|shingle| Query::Weighed(phrase.field, vec![shingle], once));
    // A prefix tells only of the beginning of a long shingle.
    let mut filter =
        Vec::from_iter(finished[1..].iter().map(|it| Query::Terms(phrase.field, firsts(it).into_iter().collect())));
    filter.push(in_prefixes(phrase, prefixes));
    Some(Query::Bool(Bool { must: vec![Query::Best(scored.collect(), 0.0)], filter, ..Bool::default() }))
}

/// The same phrase in the field of the `prefixes`.
fn in_prefixes(phrase: &PhrasePrefix, prefixes: FieldId) -> Query {
    let mut stretches = phrase.stretches.clone();
    for shingle in stretches.iter_mut().flatten().flatten().flatten() {
        *shingle = shingle.chars().take(Variety::MAX_PREFIX_CHARS).collect();
    }
    stretches.iter_mut().for_each(Vec::dedup);
    Query::Phrase(prefixes, stretches)
}

//! Phrases. Postings have no positions, so they only find the candidates, whose documents then decide.

use super::compile::field;
use super::rewrite::bare_search;
use super::{Groups, Searcher};
use crate::score::Bm25;
use epochal_model::{Bool, Error, ErrorKind, FieldId, Hit, Query, Reading, Seq, SortBy, Stretch, Weight, length};
use epochal_source::{Analyzer, texts};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::Range;

/// The most documents that one phrase may have read. The versions that have it go with every later step.
const MAX_CANDIDATES: usize = 100_000;
/// So many are asked for first, since a step that asks for the most is set aside as expensive.
const USUAL_CANDIDATES: usize = 500;
/// How many are read and checked at a time, between which the gateway's thread is free for others.
const DOCUMENTS_AT_ONCE: usize = 512;
/// How many such reads are under way at a time.
const READS_AT_ONCE: usize = 6;

/// A query for the documents that have the phrase, of those that match the `context`.
pub(super) async fn find(
    searcher: &Searcher<'_, impl Groups>,
    id: FieldId,
    stretches: &[Stretch],
    context: &[&Query],
) -> Result<Query, Error> {
    let Searcher { groups, index, .. } = *searcher;
    let field = field(index, id)?;
    let has_words = with_words(id, stretches);
    let filter = context.iter().copied().chain([&has_words]).cloned().collect();
    let candidates = async {
        let mut search = bare_search(Query::Bool(Bool { filter, ..Bool::default() }), SortBy::Seq, USUAL_CANDIDATES);
        let found = searcher.run(&search, 0..Seq::MAX).await?;
        if found.hits.len() < search.size {
            return Ok(found);
        }
        search.size = MAX_CANDIDATES + 1;
        searcher.run(&search, 0..Seq::MAX).await
    };
    let (found, weight) = try_join(candidates, weigh(searcher, id, stretches)).await?;
    let Some(weight) = weight else { return Ok(Query::None) };
    if found.hits.len() > MAX_CANDIDATES {
        return Err(ErrorKind::IllegalArgument.because(format!(
            "more than {MAX_CANDIDATES} documents have all the words of a phrase in [{}], and each would have to be \
             read; add a word or a filter",
            field.name
        )));
    }

    let analyzer = Analyzer::of_documents(&index.schema, field);
    let check = async |hits: &[Hit]| {
        let mut scores: Vec<(Seq, f32)> = Vec::new();
        for (hit, source) in hits.iter().zip(groups.sources(hits, &field.path).await?) {
            let (mut frequency, mut words) = (0, 0);
            texts(&index.schema, &source, id, |text| {
                let mut reading = Reading::new();
                analyzer.tokens(text, |token| {
                    reading.resize(token.position as usize, None);
                    reading.push(Some(token.word.to_owned()));
                    words += 1;
                });
                frequency += occurrences(stretches, &reading).count() as u32;
            })?;
            scores
                .extend((frequency > 0).then(|| (hit.seq, Bm25::of_weight(weight, frequency, length::encode(words)))));
        }
        Ok::<_, Error>(scores)
    };
    let checks: Vec<_> = found.hits.chunks(DOCUMENTS_AT_ONCE).map(check).collect();
    let mut scores: Vec<(Seq, f32)> = stream::iter(checks).buffered(READS_AT_ONCE).try_concat().await?;
    scores.reverse();
    Ok(Query::Bool(Bool { must: vec![Query::Versions(scores)], filter: vec![has_words], ..Bool::default() }))
}

/// Where a text has a phrase. A gap in the phrase stands for any word. As in Lucene, each reading of the first stretch
/// makes an occurrence of its own, which ends as soon as it can.
pub fn occurrences<'a>(
    stretches: &'a [Stretch],
    text: &'a [Option<String>],
) -> impl Iterator<Item = Range<usize>> + 'a {
    let fits = |reading: &Reading, at: usize| {
        (at..).zip(reading).all(|(at, word)| word.is_none() || text.get(at) == Some(word))
    };
    let ends_from = move |stretch: &'a Stretch, at: usize| {
        stretch.iter().filter(move |reading| fits(reading, at)).map(move |reading| at + reading.len())
    };
    let beginnings = (0..text.len()).flat_map(move |start| {
        stretches.iter().take(1).flat_map(move |first| ends_from(first, start)).map(move |end| start..end)
    });
    beginnings.filter_map(move |beginning| {
        let mut ends = vec![beginning.end];
        for stretch in &stretches[1..] {
            ends = ends.iter().flat_map(|&at| ends_from(stretch, at)).collect();
            ends.sort_unstable();
            ends.dedup();
        }
        Some(beginning.start..*ends.first()?)
    })
}

/// The documents that have all the words of some reading, in any order.
fn with_words(field: FieldId, stretches: &[Stretch]) -> Query {
    let all = |filter| Query::Bool(Bool { filter, ..Bool::default() });
    let reading = |words: &Reading| all(words.iter().flatten().map(|word| Query::Term(field, word.clone())).collect());
    let stretch = |stretch: &Stretch| {
        Query::Bool(Bool { should: stretch.iter().map(reading).collect(), minimum_should_match: 1, ..Bool::default() })
    };
    all(stretches.iter().map(stretch).collect())
}

/// A phrase is as rare as its words together. Lucene counts a word twice if it is there twice, except in the kind of
/// query that it makes when a synonym is itself a phrase.
async fn weigh(
    searcher: &Searcher<'_, impl Groups>,
    field: FieldId,
    stretches: &[Stretch],
) -> Result<Option<Weight>, Error> {
    let mut words: Vec<&String> = stretches.iter().flatten().flatten().flatten().collect();
    if stretches.iter().any(|stretch| stretch.len() > 1 && stretch.iter().any(|reading| reading.len() > 1)) {
        words.sort_unstable();
        words.dedup();
    }
    let weights = try_join_all(words.into_iter().map(|word| searcher.weigh(field, std::slice::from_ref(word)))).await?;
    let rarity = weights.iter().flatten().map(|weight| f64::from(weight.rarity)).sum::<f64>() as f32;
    Ok(weights.into_iter().flatten().next().map(|weight| Weight { rarity, ..weight }))
}

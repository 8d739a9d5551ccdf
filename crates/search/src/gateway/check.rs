//! What only a document's text can decide: a phrase in a version without positions, and a prefix that has too many words
//! to look up. Postings find the candidates, whose documents are then read.

use super::compile::field;
use super::expand::TermRange;
use super::phrase::{self, MEMORY_FOR_A_BYTE, Phrase};
use super::positions::Wording;
use super::rewrite::bare_search;
use super::{Groups, Searcher};
use epochal_model::{
    Account, Bool, Epoch, Error, ErrorKind, FieldId, Hit, Index, LoosePhrase, Query, Schema, Seq, SortBy, Stretch,
    Weight,
};
use epochal_source::{Analyzer, texts};
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::{Bound, RangeBounds};

/// The most candidates of a check that needs them all at once. The versions that pass go with every later step.
pub const MAX_CANDIDATES: usize = 100_000;
/// After the first few they come in pages, since each group would otherwise make a hit of every one.
pub const CANDIDATES_IN_A_PAGE: usize = 8 << 10;
/// How many are read and checked at a time, between which the gateway's thread is free for others.
const DOCUMENTS_AT_ONCE: usize = 512;
/// How many such reads are under way at a time.
const READS_AT_ONCE: usize = 6;
/// Comparing so many words takes about a millisecond, as does analyzing an eighth as many bytes.
pub const COMPARISONS_BETWEEN_PAUSES: usize = 512 << 10;
pub const COMPARISONS_FOR_A_BYTE: usize = 8;
/// A version that passes stays in the query, and is copied into the steps that are under way.
const MEMORY_FOR_A_MATCH: usize = 256;
/// A trial is given up if its documents have more than so many bytes each, and so many together.
const TRIED_BYTES_FOR_A_DOCUMENT: usize = 4 << 10;
const MIN_TRIED_BYTES: usize = 1 << 20;
/// So many of a wide range's words are looked up, for a count that they may settle by themselves.
const SAMPLED_WORDS: usize = 256;

pub struct Check {
    field: FieldId,
    test: Test,
    /// Matches every document that passes.
    candidates: Query,
    /// So does this, with at least the score that it has.
    pub upper_bound: Query,
}

enum Test {
    /// A phrase that has no word which any document has.
    Never,
    Phrase(Phrase),
    Range(Bound<String>, Bound<String>),
}

impl Check {
    /// For a phrase whose words are all finished, or a range of a text's words.
    pub(super) async fn new(searcher: &Searcher<'_, impl Groups>, query: &Query) -> Result<Check, Error> {
        match query {
            Query::TermRange(field, from, to) => {
                let test = Test::Range(from.clone(), to.clone());
                Ok(Check { field: *field, test, candidates: Query::All, upper_bound: Query::All })
            }
            _ => Check::of_phrase(searcher, Wording::of(query).expect("no other query takes a check")).await,
        }
    }

    async fn of_phrase(searcher: &Searcher<'_, impl Groups>, wording: Wording) -> Result<Check, Error> {
        let id = wording.field;
        let may_have_positions = !field(searcher.index, id)?.is_of_any_prefixes();
        let Some(weight) = searcher.weigh_phrase(id, &wording.stretches).await? else {
            return Ok(Check { field: id, test: Test::Never, candidates: Query::None, upper_bound: Query::None });
        };
        let without_positions = |query| {
            let filter = Vec::from_iter(may_have_positions.then_some(Query::WithoutPositions));
            Query::Bool(Bool { must: vec![query], filter, ..Bool::default() })
        };
        let weighed = wording.weighed(weight);
        let (phrase, stretches, slop) = (Phrase::new(&weighed), &weighed.stretches, weighed.slop);
        Ok(Check {
            field: id,
            test: Test::Phrase(if may_have_positions { phrase } else { phrase.among_prefixes() }),
            candidates: without_positions(crate::phrase::with_words(id, stretches)),
            upper_bound: without_positions(phrase::upper_bound(id, stretches, slop, weight)),
        })
    }

    /// A query for some of the documents that pass, with their scores. It takes no reading.
    pub(super) async fn lower_bound(&self, searcher: &Searcher<'_, impl Groups>) -> Result<Query, Error> {
        let Test::Range(from, to) = &self.test else { return Ok(Query::None) };
        let range = TermRange::new(self.field, from, to).or_former();
        let sampled = SAMPLED_WORDS.min(searcher.groups.limits().expanded_terms as usize);
        Ok(Query::Terms(self.field, searcher.first_words_in(&range, sampled, |_| true).await?.into()))
    }

    /// A query for the documents that pass, of those that match the `context`. `None` if over `max` would have to be read.
    pub(super) async fn of_all_candidates(
        &self,
        searcher: &Searcher<'_, impl Groups>,
        context: &[&Query],
        max: usize,
    ) -> Result<Option<Query>, Error> {
        let filter = context.iter().copied().chain([&self.candidates]).cloned().collect();
        let first_reads = searcher.groups.limits().first_reads.max(1) as usize;
        let mut search = bare_search(Query::Bool(Bool { filter, ..Bool::default() }), SortBy::Seq, first_reads);
        let account = searcher.groups.account().part();
        let mut candidates: Vec<Hit> = Vec::new();
        while candidates.len() <= max {
            let below = candidates.last().map_or(Seq::MAX, |hit| hit.seq);
            let page = searcher.run(&search, 0..below).await?.hits;
            let is_last = page.len() < search.size;
            // Their buffer grows by doubling.
            account.charge(2 * size_of_val(&page[..]))?;
            candidates.extend(page.into_iter().map(|hit| Hit { sort: Default::default(), ..hit }));
            if is_last && candidates.len() <= max {
                let mut passing =
                    read(searcher, std::slice::from_ref(self), (&candidates, false), searcher.groups.account()).await?;
                return Ok(Some(self.passed_by(passing.remove(0))));
            }
            search.size = CANDIDATES_IN_A_PAGE;
        }
        Ok(None)
    }

    pub fn too_many_candidates(&self, index: &Index) -> Error {
        let name = &index.schema.field(self.field).name;
        let what = match self.test {
            Test::Range(..) => format!(
                "a range or prefix on [{name}] covers too many terms, and over {MAX_CANDIDATES} documents pass the clauses around it"
            ),
            _ => format!(
                "more than {MAX_CANDIDATES} documents without positions have all the words of a phrase in [{name}]"
            ),
        };
        ErrorKind::IllegalArgument.because(format!(
            "{what}; each would have to be read, to aggregate or exclude the matches; add a word or a filter"
        ))
    }

    pub fn is_of_a_range(&self) -> bool {
        matches!(self.test, Test::Range(..))
    }

    /// A query for the versions that have passed, with their scores.
    pub fn passed_by(&self, mut scores: Vec<(Seq, f32)>) -> Query {
        scores.sort_unstable_by_key(|&(seq, _)| seq);
        // The candidates give it a list to drive by.
        let filter = vec![self.candidates.clone()];
        Query::Bool(Bool { must: vec![Query::Versions(scores)], filter, ..Bool::default() })
    }

    /// A document's score, if it passes.
    async fn score(
        &self,
        texts: &Texts<'_>,
        account: &Account,
        yielder: &mut Yielder<'_, impl Groups>,
    ) -> Result<Option<f32>, Error> {
        yielder.spend(COMPARISONS_FOR_A_BYTE * texts.source.len()).await?;
        match &self.test {
            Test::Never => Ok(None),
            Test::Phrase(phrase) => phrase.score(texts, account, yielder).await,
            Test::Range(from, to) => {
                let range = (from.as_ref().map(String::as_str), to.as_ref().map(String::as_str));
                let mut has_word = false;
                let mut tokens: usize = 0;
                texts.each(|text| {
                    texts.each_word(text, |word, _| {
                        has_word |= RangeBounds::<str>::contains(&range, word);
                        tokens += 1;
                    })
                })?;
                yielder.spend(2 * COMPARISONS_FOR_A_BYTE * tokens.saturating_sub(texts.source.len() / 2)).await?;
                Ok(has_word.then_some(1.0))
            }
        }
    }
}

/// For each check, those of some hits that pass, with their scores. They are charged to the account. Each document is
/// fetched once for all. If they are only read on trial, long ones are over its budget.
pub(super) async fn read(
    searcher: &Searcher<'_, impl Groups>,
    checks: &[Check],
    (hits, is_trial): (&[Hit], bool),
    account: &Account,
) -> Result<Vec<Vec<(Seq, f32)>>, Error> {
    let schema = &searcher.index.schema;
    let possible = checks.iter().filter(|check| !matches!(check.test, Test::Never));
    let mut paths = Vec::from_iter(possible.flat_map(|check| schema.paths_into(schema.field(check.field))));
    paths.sort_unstable();
    paths.dedup();
    let reads = hits.chunks(DOCUMENTS_AT_ONCE).filter(|_| !paths.is_empty());
    let reads: Vec<_> = reads.map(|hits| read_some(searcher, checks, &paths, (hits, is_trial), account)).collect();
    let (mut reads, mut passing) = (stream::iter(reads).buffered(READS_AT_ONCE), vec![Vec::new(); checks.len()]);
    while let Some(some) = reads.try_next().await? {
        passing.iter_mut().zip(some).for_each(|(all, more)| all.extend(more));
    }
    Ok(passing)
}

async fn read_some(
    searcher: &Searcher<'_, impl Groups>,
    checks: &[Check],
    paths: &[String],
    (hits, is_trial): (&[Hit], bool),
    for_matches: &Account,
) -> Result<Vec<Vec<(Seq, f32)>>, Error> {
    let (groups, schema) = (searcher.groups, &searcher.index.schema);
    let max_bytes = if is_trial { MIN_TRIED_BYTES.max(TRIED_BYTES_FOR_A_DOCUMENT * hits.len()) } else { usize::MAX };
    let sources = groups.sources(hits, paths, max_bytes).await?;
    let account = groups.account().part();
    let sizes = || sources.iter().map(|(_, source)| source.len());
    account.charge(sizes().sum::<usize>() + MEMORY_FOR_A_BYTE * sizes().max().unwrap_or(0))?;

    let mut passing = Vec::with_capacity(checks.len());
    let mut yielder = Yielder { groups, comparisons: 0 };
    for check in checks {
        let analyzer = Analyzer::of_documents(schema, schema.field(check.field));
        let mut scores = Vec::new();
        for (hit, (written, source)) in hits.iter().zip(&sources) {
            let texts = Texts { schema, field: check.field, analyzer, source, written: *written };
            scores.extend(check.score(&texts, &account, &mut yielder).await?.map(|score| (hit.seq, score)));
        }
        for_matches.charge(MEMORY_FOR_A_MATCH * scores.len())?;
        passing.push(scores);
    }
    Ok(passing)
}

impl<G: Groups> Searcher<'_, G> {
    /// A phrase is as rare as its words together. `None` if no document has any.
    pub(super) async fn weigh_phrase(&self, field: FieldId, stretches: &[Stretch]) -> Result<Option<Weight>, Error> {
        let weights = self.weigh_each(field, phrase::weighed_words(stretches).into_iter()).await?;
        let rarity = weights.iter().map(|it| f64::from(it.rarity)).sum::<f64>() as f32;
        let is_boolean = |weight: &Weight| weight.similarity.0.formula == epochal_model::Formula::Boolean;
        Ok(weights.first().map(|&first| if is_boolean(&first) { first } else { Weight { rarity, ..first } }))
    }
}

pub fn stretches_of(loose: &LoosePhrase) -> Vec<Stretch> {
    let stretch = |words: &Vec<String>| match &words[..] {
        [] => vec![vec![None]],
        _ => words.iter().map(|word| vec![Some(word.clone())]).collect(),
    };
    loose.places.iter().map(stretch).collect()
}

/// One field of one document.
pub struct Texts<'a> {
    schema: &'a Schema,
    field: FieldId,
    analyzer: Analyzer<'a>,
    pub source: &'a [u8],
    written: Epoch,
}

impl Texts<'_> {
    /// The same texts, with the words that one of their field's multi-fields has for them.
    pub fn as_in(&self, field: FieldId) -> Self {
        Texts { analyzer: Analyzer::of_documents(self.schema, self.schema.field(field)), ..*self }
    }

    /// Visits them, by the mapping that the document was written under.
    pub fn each(&self, each: impl FnMut(&str)) -> Result<(), Error> {
        let extent = self.schema.extent_at(self.written).unwrap_or(self.schema.extent());
        texts(self.schema, extent, self.source, self.field, each)
    }

    /// Visits the words of one, each with its position.
    pub fn each_word(&self, text: &str, mut each: impl FnMut(&str, usize)) {
        if !self.analyzer.is_standard() {
            return self.analyzer.tokens(text, |token| each(token.word, token.position as usize));
        }
        let mut positions = 0..;
        epochal_source::words(text, |word| each(word, positions.next().expect("they have no end")));
    }
}

/// Gives way now and then, since a client can make a check as long as it likes.
pub struct Yielder<'a, G> {
    groups: &'a G,
    /// Since the last pause.
    comparisons: usize,
}

impl<G: Groups> Yielder<'_, G> {
    pub async fn spend(&mut self, comparisons: usize) -> Result<(), Error> {
        self.comparisons += comparisons;
        if self.comparisons >= COMPARISONS_BETWEEN_PAUSES {
            self.comparisons = 0;
            self.groups.give_way().await?;
        }
        Ok(())
    }
}

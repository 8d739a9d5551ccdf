//! Replaces the queries that postings cannot answer by themselves with ones that they can.
//!
//! A fuzzy word or a pattern becomes the words that it stands for, and synonyms get a weight to share. A phrase in a version
//! without positions, or a prefix of too many words, takes a [`Check`] of documents. Where it can, that is left to [`two_phase`](super::two_phase), and
//! otherwise it becomes the versions that pass. All of it is read at the search's epoch, so the new query means just what
//! the old one did.

use super::check::{Check, MAX_CANDIDATES};
use super::compile::field;
use super::expand::{MAX_TERMS, TermRange, word_of};
use super::{Groups, Searcher};
use epochal_model::{
    Bool, Error, Feature, FieldId, FieldKind, Function, Index, LoosePhrase, Query, Rise, Search, SortBy, SortKey,
    Symbol, Weight,
};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use std::ops::Bound;

/// How many clauses are rewritten at a time.
const CLAUSES_AT_ONCE: usize = 6;
/// A range of a text is checked in documents if its terms would fill more than so many steps.
const MAX_STEPS_OF_TERMS: usize = 8;
/// A lone prefix that stands for all of its words is scored as one word, unless they are more than this. It then scores 1.
const MAX_SCORED_COMPLETIONS: usize = 256;
/// Likewise for any other lone prefix, each of whose words is a clause. OpenSearch refuses more.
const MAX_CLAUSES_OF_A_PREFIX: usize = 1024;

/// Whether a query can be compiled as it is.
fn is_plain(index: &Index, query: &Query) -> bool {
    holds_throughout(query, &|part| is_plain_itself(index, part))
}

/// Whether it would also gain nothing by rewriting. A range of keywords may have lists to drive by.
pub fn is_best_as_it_is(index: &Index, query: &Query) -> bool {
    holds_throughout(query, &|part| is_plain_itself(index, part) && !matches!(part, Query::TermRange(..)))
}

fn is_plain_itself(index: &Index, part: &Query) -> bool {
    match part {
        _ if super::scripts::is_scripted(part) || super::vectors::are_needed_by(part) => false,
        Query::Synonyms(..) | Query::Phrase(..) | Query::Completed(_) | Query::Script(_) => false,
        Query::PhrasePrefix(_) | Query::Delegated(_) | Query::Nearest(_) => false,
        Query::Fuzzy(fuzzy) => has_only_a_column(index, fuzzy.field),
        Query::Wildcard(_) | Query::LoosePhrase(_) | Query::Blended(..) | Query::Nested(_) => false,
        Query::FunctionScore(scored) => !scored.functions.iter().any(|it| lacks_pivot(&it.function)),
        Query::TermRange(id, ..) => !is_text(index, *id),
        Query::All | Query::None | Query::Term(..) | Query::Terms(..) | Query::Ids(_) | Query::Slots(..) => true,
        Query::Numbers(..) | Query::NumberRange(..) | Query::Within(..) | Query::Exists(_) => true,
        Query::Bool(_) | Query::Constant(_) | Query::Boost(..) | Query::Best(..) => true,
        Query::Weighed(..) | Query::Versions(_) | Query::Surveyed(_) => true,
        Query::PhraseBound(_) | Query::WeighedPhrase(_) | Query::WithoutPositions => true,
    }
}

fn lacks_pivot(function: &Function) -> bool {
    matches!(function, Function::Feature(_, Feature { rise: Rise::Sigmoid { pivot: None, .. }, .. }))
}

/// Whether it can also be taken out of its place. What a `min_score` matches depends on the boosts around it.
pub fn can_be_context(index: &Index, query: &Query) -> bool {
    is_plain(index, query) && !has_min_score(query)
}

fn has_min_score(query: &Query) -> bool {
    !holds_throughout(query, &|part| !matches!(part, Query::FunctionScore(it) if it.min_score.is_some()))
}

/// Whether something is true of a query and of every query inside it.
pub fn holds_throughout(query: &Query, holds: &impl Fn(&Query) -> bool) -> bool {
    let within = |part| holds_throughout(part, holds);
    let holds_within = match query {
        Query::Constant(inner) | Query::Boost(inner, _) => within(inner),
        Query::FunctionScore(scored) => within(&scored.query) && scored.functions.iter().all(|it| within(&it.filter)),
        Query::Best(options, _) => options.iter().all(within),
        Query::Bool(Bool { must, filter, should, must_not, .. }) => {
            [must, filter, should, must_not].into_iter().flatten().all(within)
        }
        _ => true,
    };
    holds_within && holds(query)
}

pub fn is_text(index: &Index, id: FieldId) -> bool {
    field(index, id).is_ok_and(|field| field.kind == FieldKind::Text)
}

fn has_only_a_column(index: &Index, id: FieldId) -> bool {
    field(index, id).is_ok_and(|field| !field.indexed)
}

/// Whether it is a keyword without a column, so that a range of it must be spelt out as terms.
fn lacks_a_column(index: &Index, id: FieldId) -> bool {
    field(index, id).is_ok_and(|field| field.kind == FieldKind::Keyword && !field.doc_values)
}

/// A search for some matches alone, by one key.
pub fn bare_search(query: Query, by: SortBy, size: usize) -> Search {
    let sort = vec![SortKey::new(by, true)];
    Search { query, sort, after: None, from: 0, size, count_up_to: 0, aggregations: Vec::new() }
}

/// Where a part of a query stands in the whole.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    /// The clauses that are required around it. Its rewriting need only be right about documents that match them all,
    /// which spares a phrase most of its candidates.
    pub context: &'a [&'a Query],
    is_scored: bool,
    /// Whether it is inside a nested query.
    is_of_objects: bool,
    /// Whether a check may be left for later here,
    defers: bool,
    /// and in a clause below this that only adds to the score.
    defers_optional: bool,
    /// Whether that is only the last resort.
    reads_first: bool,
    /// Whether a range of a text that may be deferred is left to [`wide_ranges`](super::wide_ranges), however few its terms.
    pub leaves_ranges: bool,
}

impl Setting<'_> {
    /// That of a search's whole query.
    pub fn of(search: &Search) -> Setting<'static> {
        // Each part of a search decides what may be deferred, so a new one does not compile until it has been weighed here.
        let Search { query: _, sort: _, after: _, from: _, size: _, count_up_to: _, aggregations: _ } = search;
        let scores = || search.sort.iter().filter(|key| key.by == SortBy::Score && search.size > 0);
        // An upper bound of a score says nothing of its place if the lowest come first.
        let defers_optional = scores().all(|key| key.descending);
        let is_scored = scores().next().is_some();
        let defers = defers_optional && search.aggregations.is_empty();
        // Bounds cannot tell which documents come before a score, so all of those would be read.
        let reads_first = is_scored && search.after.is_some();
        Setting {
            context: &[],
            is_scored,
            is_of_objects: false,
            defers,
            defers_optional,
            reads_first,
            leaves_ranges: defers && !reads_first,
        }
    }

    /// That of a query which several searches will share. Most of those count, and have no use for optional clauses.
    pub const SHARED: Setting<'static> = Setting {
        context: &[],
        is_scored: true,
        is_of_objects: false,
        defers: false,
        defers_optional: true,
        reads_first: false,
        leaves_ranges: false,
    };

    /// That of a query inside a nested one. No document is read for it, and the clauses outside say nothing of an object.
    pub const OF_OBJECTS: Setting<'static> = Setting { is_of_objects: true, defers_optional: false, ..Setting::SHARED };

    fn unscored(self) -> Self {
        Setting { is_scored: false, ..self }
    }

    /// For a clause by matching which a document may lose its match or some of its score.
    fn adverse(self) -> Self {
        Setting { is_scored: false, defers: false, defers_optional: false, ..self }
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// What a range stands for if it is a prefix that `index_prefixes` has made a term of. A longer prefix beside other
    /// clauses keeps its check, but only the documents with its first characters are candidates.
    fn by_indexed_prefix(&self, range: &Query, setting: Setting<'_>) -> Option<Query> {
        let Query::TermRange(id, Bound::Included(prefix), _) = range else { return None };
        let (prefixes, lengths) = self.index.schema.word_prefixes(field(self.index, *id).ok()?)?;
        (*range == Query::beginning_with(*id, prefix.clone())).then_some(())?;
        let head = Query::Terms(prefixes, [prefix.chars().take(*lengths.end()).collect()].into());
        match prefix.chars().count() {
            length if lengths.contains(&length) => Some(head),
            length
                if length > *lengths.end()
                    && setting.leaves_ranges
                    && setting.defers
                    && !setting.context.is_empty() =>
            {
                Some(Query::Bool(Bool { must: vec![range.clone()], filter: vec![head], ..Bool::default() }))
            }
            _ => None,
        }
    }

    /// Whether it is a text whose lists alone tell which documents have a word.
    fn has_words_in_lists(&self, id: FieldId) -> bool {
        field(self.index, id).is_ok_and(|field| field.kind == FieldKind::Text && field.indexed) && !self.is_nested(id)
    }

    /// What a lone `*` matches. It takes no look at the dictionary, and so has no limit on its words.
    async fn with_any_term(&self, id: FieldId) -> Result<Query, Error> {
        field(self.index, id)?;
        if !is_text(self.index, id) {
            return Ok(Query::Exists(id));
        }
        // An empty text exists too. A text's column has its length.
        let all_words = Query::TermRange(id, Bound::Unbounded, Bound::Unbounded);
        Ok(self.leave_to_records(&all_words).await?.unwrap_or(Query::NumberRange(id, 1, i64::MAX)))
    }

    /// The result is [plain](is_plain) but for its nested queries, and the checks that are deferred.
    pub(super) fn rewrite<'a>(&'a self, query: &'a Query, setting: Setting<'a>) -> BoxFuture<'a, Result<Query, Error>> {
        let avoids_dictionary = setting.is_of_objects && self.groups.hides_documents();
        let rewritten = async move {
            Ok(match query {
                Query::Synonyms(field, words) => match self.weigh(*field, words).await? {
                    Some(weight) => Query::Weighed(*field, words.clone(), weight),
                    None => Query::None,
                },
                Query::Fuzzy(fuzzy) if !has_only_a_column(self.index, fuzzy.field) => self.respell(fuzzy).await?,
                Query::Phrase(..) | Query::Completed(_) => self.rewrite_phrase(query, setting).await?,
                Query::LoosePhrase(loose) => self.complete(loose, setting).await?,
                Query::PhrasePrefix(phrase) => self.finish(phrase, setting).await?,
                Query::Delegated(both) => self.rewrite(&both.run, setting).await?,
                // The records of its own documents can answer these, so the terms of hidden ones need cost it no memory.
                Query::Wildcard(_) if avoids_dictionary => query.clone(),
                Query::TermRange(id, ..) if avoids_dictionary && lacks_a_column(self.index, *id) => {
                    self.check_or_defer(query, setting).await?
                }
                Query::TermRange(id, from, to) => match self.by_indexed_prefix(query, setting) {
                    Some(indexed) => indexed,
                    None if setting.leaves_ranges && setting.defers && self.has_words_in_lists(*id) => query.clone(),
                    None => match self.survey(*id, query).await? {
                        Some(surveyed) => surveyed,
                        None if is_text(self.index, *id) => self.list_range(*id, from, to, setting).await?,
                        None => query.clone(),
                    },
                },
                Query::Wildcard(wildcard) if wildcard.symbols == [Symbol::Any] && wildcard.automaton.is_none() => {
                    self.with_any_term(wildcard.field).await?
                }
                Query::Wildcard(wildcard) => match self.survey(wildcard.field, query).await? {
                    Some(surveyed) => surveyed,
                    None => Query::Terms(wildcard.field, self.words_in(&TermRange::like(wildcard)).await?.into()),
                },
                Query::Blended(words, others) => self.blend(words, *others).await?,
                Query::Nested(nested) => self.rewrite_nested(nested, setting.is_scored).await?,
                Query::Constant(inner) => Query::Constant(self.rewrite(inner, setting.unscored()).await?.into()),
                Query::Boost(inner, factor) => Query::Boost(self.rewrite(inner, setting).await?.into(), *factor),
                Query::FunctionScore(scored) => {
                    let inner = match scored.min_score {
                        min if scored.reads_score() => {
                            Setting { is_scored: setting.is_scored || min.is_some(), ..setting.adverse() }
                        }
                        Some(_) => Setting { is_scored: true, defers_optional: setting.defers, ..setting },
                        None => setting,
                    };
                    let mut rewritten = scored.with_query(self.rewrite(&scored.query, inner).await?);
                    if !inner.is_scored {
                        // It may still have to keep a boost around it from a `min_score` inside.
                        let is_needed = scored.is_boosted_whole && has_min_score(&rewritten.query);
                        rewritten.functions.clear();
                        return Ok(if is_needed { rewritten.into() } else { rewritten.query });
                    }
                    let required = Some(&rewritten.query).filter(|query| can_be_context(self.index, query));
                    let context: Vec<&Query> = setting.context.iter().copied().chain(required).collect();
                    for function in &mut rewritten.functions {
                        if let Function::Feature(id, Feature { rise: Rise::Sigmoid { pivot: pivot @ None, .. }, .. }) =
                            &mut function.function
                            && let Query::Term(_, name) = &function.filter
                        {
                            *pivot = Some(self.typical_value(*id, name).await?);
                        }
                        function.filter =
                            self.rewrite(&function.filter, Setting { context: &context, ..setting }.adverse()).await?;
                    }
                    rewritten.into()
                }
                Query::Best(options, others) => Query::Best(self.each(options, setting).await?, *others),
                Query::Bool(clauses) => self.rewrite_clauses(clauses, setting).await?,
                plain => plain.clone(),
            })
        };
        rewritten.boxed()
    }

    async fn rewrite_clauses(&self, clauses: &Bool, setting: Setting<'_>) -> Result<Query, Error> {
        let required = clauses.must.iter().chain(&clauses.filter).filter(|clause| can_be_context(self.index, clause));
        let context: Vec<&Query> = setting.context.iter().copied().chain(required).collect();
        let setting = Setting { context: &context, ..setting };
        let should = match clauses.minimum_should_match {
            0 if !setting.is_scored => self.each(&[], setting),
            0 => self.each(&clauses.should, Setting { defers: setting.defers_optional, ..setting }),
            _ => self.each(&clauses.should, setting),
        };
        let (must, filter, should, must_not) = futures::future::try_join4(
            self.each(&clauses.must, setting),
            self.each(&clauses.filter, setting.unscored()),
            should,
            self.each(&clauses.must_not, setting.adverse()),
        )
        .await?;
        Ok(Query::Bool(Bool { must, filter, should, must_not, ..*clauses }))
    }

    async fn each(&self, queries: &[Query], setting: Setting<'_>) -> Result<Vec<Query>, Error> {
        let mut rewritten = Vec::with_capacity(queries.len());
        for some in queries.chunks(CLAUSES_AT_ONCE) {
            rewritten.extend(try_join_all(some.iter().map(|query| self.rewrite(query, setting))).await?);
        }
        Ok(rewritten)
    }

    pub(super) async fn check_or_defer(&self, query: &Query, setting: Setting<'_>) -> Result<Query, Error> {
        if let Some(for_records) = self.leave_to_records(query).await? {
            return Ok(for_records);
        }
        if setting.defers && !setting.reads_first {
            return Ok(query.clone());
        }
        let check = Check::new(self, query).await?;
        let max = if setting.defers { MAX_CANDIDATES } else { self.refusing_above(MAX_CANDIDATES) };
        match check.of_all_candidates(self, setting.context, max).await? {
            Some(versions) => Ok(versions),
            None if setting.defers => Ok(query.clone()),
            None => Err(check.too_many_candidates(self.index)),
        }
    }

    /// The words of a text in a range, unless they are so many that it is better to look for them in documents.
    async fn list_range(
        &self,
        id: FieldId,
        from: &Bound<String>,
        to: &Bound<String>,
        setting: Setting<'_>,
    ) -> Result<Query, Error> {
        let range = TermRange::new(id, from, to);
        let range = if setting.defers { range.or_former() } else { range };
        let in_a_step = self.groups.limits().expanded_terms as usize;
        match self.words_up_to(&range, (MAX_STEPS_OF_TERMS * in_a_step).min(MAX_TERMS)).await? {
            Some(words) => Ok(Query::Terms(id, words.into())),
            None => self.check_or_defer(&Query::TermRange(id, from.clone(), to.clone()), setting).await,
        }
    }

    /// Finishes the last word of a phrase, if need be, and then finds it.
    async fn complete(&self, loose: &LoosePhrase, setting: Setting<'_>) -> Result<Query, Error> {
        match self.completed(loose).await? {
            phrase @ Query::LoosePhrase(_) => self.rewrite_phrase(&phrase, setting).await,
            any @ Query::Bool(_) if self.is_nested(loose.field) => {
                self.rewrite_for_objects(&any, setting.is_scored).await
            }
            any @ Query::Bool(_) => Ok(any),
            other => self.rewrite(&other, setting).await,
        }
    }

    /// What a phrase stands for once its last word is finished. It has yet to be rewritten.
    pub(super) async fn completed(&self, loose: &LoosePhrase) -> Result<Query, Error> {
        let id = loose.field;
        field(self.index, id)?;
        let mut places = loose.places.clone();
        let last = places.last_mut().expect("a phrase has a word");
        if let Some(max) = loose.completions {
            let (takes_all, is_lone) = (self.takes_all_completions(loose), loose.places.len() == 1);
            let max = if takes_all && is_lone { max.max(MAX_SCORED_COMPLETIONS) } else { max };
            let prefixes = std::mem::replace(last, self.first_completions(loose, max + usize::from(takes_all)).await?);
            if takes_all && is_lone {
                let ranges = prefixes.into_iter().map(|prefix| Query::beginning_with(id, prefix)).collect();
                return Ok(if last.len() > max { Query::Best(ranges, 0.0) } else { Query::Synonyms(id, last.clone()) });
            } else if last.len() > max {
                let before = loose.places.iter().nth_back(1).map_or(&[][..], Vec::as_slice);
                *last = self.all_completions(id, before, &prefixes).await?;
            }
        }
        if last.is_empty() {
            return Ok(Query::None);
        }
        if let [words] = &places[..] {
            if words.len() > MAX_CLAUSES_OF_A_PREFIX {
                return Ok(Query::Terms(id, words.clone().into()));
            }
            let should = words.iter().map(|word| Query::Term(id, word.clone())).collect();
            return Ok(Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }));
        }
        Ok(Query::LoosePhrase(LoosePhrase { places, completions: None, ..*loose }))
    }

    /// The weight of the commonest of some words, unless no document has any.
    pub(super) async fn weigh(&self, field: FieldId, words: &[String]) -> Result<Option<Weight>, Error> {
        let weights = self.weigh_each(field, words.iter()).await?;
        Ok(weights.into_iter().min_by(|a, b| a.rarity.total_cmp(&b.rarity)))
    }

    /// The weights of those of some words that any document has, in their order.
    pub(super) async fn weigh_each(
        &self,
        field: FieldId,
        words: impl Iterator<Item = &String>,
    ) -> Result<Vec<Weight>, Error> {
        if self.is_nested(field) {
            return self.weigh_in_objects(field, words.collect()).await;
        }
        let words = Vec::from_iter(words);
        if let Some(weights) = self.known_weights.of(field, &words) {
            return Ok(weights);
        }
        let should = words.iter().map(|&word| Query::Term(field, word.clone())).collect();
        let any = Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() });
        let mut query = self.compile(&bare_search(any, SortBy::Score, 1)).await?;
        let lists = query.driving_lists();
        self.measure(&mut query, lists).await?;
        let (mut weights, mut held) = (Vec::new(), Vec::new());
        query.score.for_each_term(&mut |term| {
            let Some(mean_length) = term.mean_length else { return };
            weights.push(Weight { rarity: term.weight, mean_length, similarity: term.similarity });
            held.push(word_of(&query.list(term.list).terms[0]).unwrap_or_default());
        });
        let absent = words.iter().map(|word| (word.as_str(), None));
        self.known_weights.add(field, absent.chain(held.into_iter().zip(weights.iter().copied().map(Some))));
        Ok(weights)
    }
}

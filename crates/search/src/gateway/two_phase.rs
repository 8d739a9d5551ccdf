//! Answers a search with [`Check`]s by reading only as many documents as its page and its count need.
//!
//! With each check replaced by its upper bound, the query matches every document that it did, and none scores less. So:
//!
//! 1. That *approximation* gives candidates, the best first.
//! 2. Their documents are read, a batch at a time, and the exact query is run among just those versions.
//! 3. The page is final once its last hit comes before the next candidate, whose place can only get worse.
//!
//! If checks decide what matches, the count is of those that match whatever the checks say, and then of the others, by reading,
//! until it reaches its limit.
//!
//! A prefix of some thousands of words can be answered either way. Reading is quicker if it is common among the candidates,
//! which nothing tells beforehand. So for a small page that is given a *trial*, and the words are listed if it drags on.

use super::check::{CANDIDATES_IN_A_PAGE, Check};
use super::rewrite::{Setting, bare_search, is_text};
use super::{Groups, Searcher};
use crate::order::{TopHits, compare_hits, compare_values};
use crate::shortcut::Shortcut;
use epochal_model::{Bool, Error, ErrorKind, Found, Hit, Index, Query, Search, Seq, SortBy, SortKey, Total};
use futures::future::{BoxFuture, FutureExt, try_join_all};

/// The most documents that one search may read, which takes some seconds.
const MAX_READS: usize = 1_000_000;
/// A trial ends at so many times the first reads, which take about as long as a list of thousands of terms.
const TRIAL_READS: usize = 9;
/// Each page of candidates takes a search of the whole index, so they grow quickly.
const PAGE_GROWTH: usize = 8;
/// How many checks are prepared at a time.
const CHECKS_AT_ONCE: usize = 6;

/// Answers a search that needs rewriting. Boxed, lest every search's future be larger, and its type deeper.
pub(super) fn search<'a>(
    searcher: &'a Searcher<'_, impl Groups>,
    search: &'a Search,
) -> BoxFuture<'a, Result<Found, Error>> {
    rewrite_and_run(searcher, search).boxed()
}

async fn rewrite_and_run(searcher: &Searcher<'_, impl Groups>, search: &Search) -> Result<Found, Error> {
    searcher.look_up_typos(&search.query).await?;
    let mut setting = Setting::of(search);
    loop {
        let rewritten = Search { query: searcher.rewrite(&search.query, setting).await?, ..search.clone() };
        match attempt(searcher, &rewritten, setting.tries_reading).await {
            Ok(found) => return Ok(found),
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::TooManyReads { was_trial: true }) => setting.tries_reading = false,
            Err(Stop::TooManyReads { was_trial: false }) => {
                return Err(ErrorKind::IllegalArgument.because(format!(
                    "more than {MAX_READS} documents would have to be read for the search's phrases and short \
                     prefixes; lower [track_total_hits], or add a word or a filter"
                )));
            }
        }
    }
}

enum Stop {
    Failed(Error),
    TooManyReads { was_trial: bool },
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

/// Answers a search that has been rewritten.
async fn attempt(searcher: &Searcher<'_, impl Groups>, search: &Search, tries_reading: bool) -> Result<Found, Stop> {
    let mut deferred = Vec::new();
    let mut decides_matches = false;
    replace_checks(searcher.index, &search.query, true, &mut |query, is_decisive| {
        deferred.push(query);
        decides_matches |= is_decisive;
        Query::None
    });
    if deferred.is_empty() {
        return Ok(searcher.run(search, 0..Seq::MAX).await?);
    }
    Shortcut::TwoPhases.note();
    let is_trial = tries_reading && deferred.iter().any(|query| matches!(query, Query::TermRange(..)));
    let mut checks = Vec::new();
    for some in deferred.chunks(CHECKS_AT_ONCE) {
        checks.extend(try_join_all(Vec::from_iter(some.iter().map(|query| Check::new(searcher, query)))).await?);
    }
    let approximation = with_checks_as(searcher.index, &search.query, checks.iter().map(|it| it.upper_bound.clone()));
    let mut phases = Phases { searcher, search, checks, approximation, decides_matches, is_trial, reads: 0 };

    let (mut found, is_counted) = phases.page().await?;
    if !is_counted {
        found.total = phases.count().await?;
    }
    Ok(found)
}

struct Phases<'a, G> {
    searcher: &'a Searcher<'a, G>,
    search: &'a Search,
    /// In the order in which [`replace_checks`] meets them.
    checks: Vec<Check>,
    approximation: Query,
    /// Otherwise the checks only add to scores.
    decides_matches: bool,
    /// Whether some range may have few enough terms to be listed instead.
    is_trial: bool,
    reads: usize,
}

impl<G: Groups> Phases<'_, G> {
    /// Also tells whether the total is right.
    async fn page(&mut self) -> Result<(Found, bool), Stop> {
        let search = self.search;
        let depth = if search.size == 0 { 0 } else { search.from.saturating_add(search.size) };
        let mut next_page = self.first_candidates(depth);
        let mut batch_len = next_page.size;
        let starts_at_top = next_page.after.is_none();
        let mut page = self.searcher.run(&next_page, 0..Seq::MAX).await?;
        let mut found =
            Found { hits: Vec::new(), max_score: None, aggregations: std::mem::take(&mut page.aggregations), ..page };

        let account = self.searcher.groups.account().part();
        let mut top = TopHits::new(&search.sort, depth);
        let mut matches = 0;
        let mut examined = 0;
        let is_exhausted = loop {
            let batch = &page.hits[examined..page.hits.len().min(examined + batch_len)];
            let Some(last) = batch.last() else { break depth > 0 };
            examined += batch.len();
            batch_len = batch_len.saturating_mul(2);
            // A hit that comes before `after` has no place, but its score may be the best.
            let exact = self.among(batch, if search.after.is_some() { batch.len() } else { depth }).await?;
            matches += count_of(exact.total);
            found.max_score = found.max_score.into_iter().chain(exact.max_score).reduce(f32::max);
            let is_wanted =
                |hit: &Hit| search.after.as_ref().is_none_or(|it| compare_values(&search.sort, &hit.sort, it).is_gt());
            top.add(exact.hits.into_iter().filter(is_wanted));
            account.resize(top.bytes() + page.hits.iter().map(Hit::bytes).sum::<usize>())?;

            let is_at_end = examined == page.hits.len();
            if is_at_end && page.hits.len() < next_page.size {
                break true;
            } else if top.last().is_some_and(|hit| compare_hits(&search.sort, hit, last).is_le()) {
                break false;
            } else if self.is_trial && self.is_behind(matches, depth) {
                return Err(Stop::TooManyReads { was_trial: true });
            } else if is_at_end {
                next_page.after = Some(last.sort.to_vec());
                next_page.size = next_page.size.saturating_mul(PAGE_GROWTH).min(CANDIDATES_IN_A_PAGE);
                next_page.count_up_to = 0;
                next_page.aggregations.clear();
                page = self.searcher.run(&next_page, 0..Seq::MAX).await?;
                examined = 0;
            }
        };

        found.hits = top.into_hits().into_iter().skip(search.from).collect();
        found.max_score = found.max_score.filter(|_| !found.hits.is_empty());
        if !self.decides_matches {
            return Ok((found, true));
        }
        found.total = total(matches, search.count_up_to);
        Ok((found, matches > search.count_up_to || is_exhausted && starts_at_top))
    }

    fn max_reads_in_trial(&self) -> usize {
        TRIAL_READS * self.searcher.groups.limits().first_reads as usize
    }

    /// Whether matches come too seldom for a trial to fill the page.
    fn is_behind(&self, matches: u64, depth: usize) -> bool {
        self.decides_matches && (matches as usize).saturating_mul(self.max_reads_in_trial()) < depth * self.reads
    }

    fn first_candidates(&self, depth: usize) -> Search {
        let search = self.search;
        let mut sort = search.sort.clone();
        let mut after = search.after.clone().filter(|_| sort.iter().all(|key| key.by != SortBy::Score));
        // Ties fall this way in any case, but only a key can say where among them a page ended.
        if !sort.iter().any(|key| key.by.is_unique()) {
            sort.push(SortKey::new(SortBy::Seq, true));
            after.iter_mut().for_each(|values| values.push(None));
        }
        let first_reads = self.searcher.groups.limits().first_reads as usize;
        Search {
            query: self.approximation.clone(),
            sort,
            after,
            from: 0,
            size: if depth == 0 { 0 } else { first_reads.max(depth) },
            count_up_to: if self.decides_matches { 0 } else { search.count_up_to },
            aggregations: search.aggregations.clone(),
        }
    }

    async fn count(&mut self) -> Result<Total, Stop> {
        let limit = self.search.count_up_to;
        let mut lower_bounds = Vec::new();
        for check in &self.checks {
            lower_bounds.push(check.lower_bound(self.searcher).await?);
        }
        let certain = with_checks_as(self.searcher.index, &self.search.query, lower_bounds.into_iter());
        let counting = Search { count_up_to: limit, ..bare_search(certain.clone(), SortBy::Seq, 0) };
        let mut matches = match self.searcher.run(&counting, 0..Seq::MAX).await?.total {
            Total::Exactly(matches) => matches,
            more => return Ok(more),
        };

        let doubtful = Bool { filter: vec![self.approximation.clone()], must_not: vec![certain], ..Bool::default() };
        let first_reads = self.searcher.groups.limits().first_reads.max(1) as usize;
        let mut next_page = bare_search(Query::Bool(doubtful), SortBy::Seq, first_reads);
        let mut below = Seq::MAX;
        loop {
            let page = self.searcher.run(&next_page, 0..below).await?.hits;
            let Some(last) = page.last() else { return Ok(total(matches, limit)) };
            matches += count_of(self.among(&page, 0).await?.total);
            if matches > limit || page.len() < next_page.size {
                return Ok(total(matches, limit));
            }
            below = last.seq;
            next_page.size = next_page.size.saturating_mul(PAGE_GROWTH).min(CANDIDATES_IN_A_PAGE);
        }
    }

    /// Reads some candidates, and gives the best so many of them by the exact query, and how many match.
    async fn among(&mut self, candidates: &[Hit], size: usize) -> Result<Found, Stop> {
        self.reads += candidates.len() * self.checks.len();
        if self.reads > if self.is_trial { self.max_reads_in_trial() } else { self.searcher.refusing_above(MAX_READS) }
        {
            return Err(Stop::TooManyReads { was_trial: self.is_trial });
        }
        let account = self.searcher.groups.account().part();
        let mut outcomes = Vec::new();
        for check in &self.checks {
            outcomes.push(check.of_hits(self.searcher, candidates, &account).await?);
        }
        let mut versions = Vec::from_iter(candidates.iter().map(|hit| (hit.seq, 0.0)));
        versions.sort_by_key(|&(seq, _)| seq);
        let seqs = versions[0].0..versions[versions.len() - 1].0 + 1;

        let must = vec![with_checks_as(self.searcher.index, &self.search.query, outcomes.into_iter())];
        let query = Query::Bool(Bool { must, filter: vec![Query::Versions(versions)], ..Bool::default() });
        let count_up_to = if self.decides_matches { candidates.len() as u64 } else { 0 };
        let search = Search { sort: self.search.sort.clone(), count_up_to, ..bare_search(query, SortBy::Seq, size) };
        Ok(self.searcher.run(&search, seqs).await?)
    }
}

fn count_of((Total::Exactly(count) | Total::MoreThan(count)): Total) -> u64 {
    count
}

fn total(matches: u64, limit: u64) -> Total {
    if matches > limit { Total::MoreThan(limit) } else { Total::Exactly(matches) }
}

/// The query with these in place of its checks.
fn with_checks_as(index: &Index, query: &Query, mut replacements: impl Iterator<Item = Query> + Send) -> Query {
    replace_checks(index, query, true, &mut |_, _| replacements.next().expect("there is one for each check"))
}

/// Replaces the checks that rewriting has deferred. With each comes whether it can decide that a document matches.
fn replace_checks<'q>(
    index: &Index,
    query: &'q Query,
    is_decisive: bool,
    replace: &mut (dyn FnMut(&'q Query, bool) -> Query + Send),
) -> Query {
    let mut within = |query: &'q Query, is_decisive| replace_checks(index, query, is_decisive, replace);
    match query {
        Query::Phrase(..) | Query::LoosePhrase(_) => replace(query, is_decisive),
        Query::TermRange(field, ..) if is_text(index, *field) => replace(query, is_decisive),
        Query::Constant(inner) => Query::Constant(within(inner, is_decisive).into()),
        Query::Boost(inner, factor) => Query::Boost(within(inner, is_decisive).into(), *factor),
        Query::FunctionScore(scored) if scored.min_score.is_some() && is_decisive => {
            // Even an optional clause can lift a document over the minimum.
            let mut decisive = |query, _| replace(query, true);
            scored.with_query(replace_checks(index, &scored.query, true, &mut decisive)).into()
        }
        Query::FunctionScore(scored) => scored.with_query(within(&scored.query, is_decisive)).into(),
        Query::Best(options, others) => {
            Query::Best(options.iter().map(|it| within(it, is_decisive)).collect(), *others)
        }
        Query::Bool(clauses) => {
            let needs_should = clauses.minimum_should_match > 0;
            Query::Bool(Bool {
                must: clauses.must.iter().map(|it| within(it, is_decisive)).collect(),
                filter: clauses.filter.iter().map(|it| within(it, is_decisive)).collect(),
                should: clauses.should.iter().map(|it| within(it, is_decisive && needs_should)).collect(),
                must_not: clauses.must_not.clone(),
                ..*clauses
            })
        }
        plain => plain.clone(),
    }
}

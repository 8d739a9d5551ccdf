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

use super::check::{self, CANDIDATES_IN_A_PAGE, Check};
use super::rewrite::{Setting, bare_search, is_text};
use super::wide_ranges::Settled;
use super::{Groups, Searcher};
use crate::order::{TopHits, compare_hits, compare_values, is_led_by_score};
use crate::shortcut::Shortcut;
use epochal_model::{
    Account, Bool, Error, ErrorKind, Found, Hit, Index, Query, Search, Seq, SortBy, SortKey, Total, Value, number,
};
use futures::future::{BoxFuture, FutureExt, try_join_all};

/// The most documents that one search may read, which takes some seconds.
const MAX_READS: usize = 1_000_000;
/// The first batch has so many candidates for each hit. Later ones go by the share that has passed, and so much more.
const FIRST_READS_PER_HIT: usize = 10;
const SPARE_READS: f64 = 1.3;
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
    let mut rewritten = Search { query: searcher.rewrite(&search.query, setting).await?, ..search.clone() };
    searcher.known_weights.apply(&mut rewritten.query);
    if std::mem::take(&mut setting.leaves_ranges) {
        match searcher.settle_ranges(&rewritten).boxed().await? {
            Some(Settled::Found(found)) => return Ok(found),
            Some(Settled::Left(query)) => rewritten.query = searcher.rewrite(&query, setting).await?,
            None => {}
        }
    }
    attempt(searcher, &rewritten, None).boxed().await.map_err(|stop| match stop {
        Stop::Failed(error) => error,
        Stop::TooManyReads => ErrorKind::IllegalArgument.because(format!(
            "more than {MAX_READS} documents would have to be read for the search's phrases and short \
             prefixes; lower [track_total_hits], or add a word or a filter"
        )),
    })
}

/// Answers a search that has been rewritten, unless it seems that over so many documents would have to be read.
pub(super) async fn trial(
    searcher: &Searcher<'_, impl Groups>,
    search: &Search,
    reads: usize,
) -> Result<Option<Found>, Error> {
    match attempt(searcher, search, Some(reads)).boxed().await {
        Ok(found) => Ok(Some(found)),
        Err(Stop::TooManyReads) => Ok(None),
        Err(Stop::Failed(error)) => Err(error),
    }
}

enum Stop {
    Failed(Error),
    TooManyReads,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

/// Answers a search that has been rewritten.
async fn attempt(searcher: &Searcher<'_, impl Groups>, search: &Search, trial: Option<usize>) -> Result<Found, Stop> {
    let mut deferred = Vec::new();
    let mut decides_matches = false;
    let without_checks = replace_checks(searcher.index, &search.query, true, &mut |query, is_decisive| {
        deferred.push(query);
        decides_matches |= is_decisive;
        Query::None
    });
    if deferred.is_empty() {
        return Ok(searcher.run(search, 0..Seq::MAX).await?);
    }
    Shortcut::TwoPhases.note();
    let mut checks = Vec::new();
    for some in deferred.chunks(CHECKS_AT_ONCE) {
        checks.extend(try_join_all(Vec::from_iter(some.iter().map(|query| Check::new(searcher, query)))).await?);
    }
    let approximation = with_checks_as(searcher.index, &search.query, checks.iter().map(|it| it.upper_bound.clone()));
    let needs_a_check = is_empty(&without_checks);
    let mut phases =
        Phases { searcher, search, checks, approximation, decides_matches, needs_a_check, trial, reads: 0 };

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
    /// Whether every match passes some check.
    needs_a_check: bool,
    /// How many documents are worth reading, if there is another way.
    trial: Option<usize>,
    reads: usize,
}

impl<G: Groups> Phases<'_, G> {
    /// Also tells whether the total is right.
    async fn page(&mut self) -> Result<(Found, bool), Stop> {
        let search = self.search;
        let depth = if search.size == 0 { 0 } else { search.from.saturating_add(search.size) };
        let mut next_page = self.first_candidates(depth);
        let starts_at_top = next_page.after.is_none();
        let mut page = self.searcher.run(&next_page, 0..Seq::MAX).await?;
        let mut found =
            Found { hits: Vec::new(), max_score: None, aggregations: std::mem::take(&mut page.aggregations), ..page };

        let account = self.searcher.groups.account().part();
        let mut top = TopHits::new(&search.sort, depth);
        let (mut matches, mut passed) = (0, 0);
        // Of the page, so many have been read, and so many of those have been scored.
        let (mut read, mut scored) = (0, 0);
        let mut verdicts = self.no_verdicts();
        let is_exhausted = loop {
            let is_last_page = page.hits.len() < next_page.size;
            let (left, wanted) = (page.hits.len() - read, self.reads_wanted(depth, passed));
            let likely = self.reads + if is_last_page { wanted.min(left) } else { wanted };
            if self.reads > 0 && self.trial.is_some_and(|most| likely > most) {
                return Err(Stop::TooManyReads);
            }
            // A few more cost less than another round would.
            let batch = &page.hits[read..][..if left <= 2 * wanted { left } else { wanted }];
            let Some(last) = batch.last() else { break depth > 0 };
            passed += self.read(batch, &mut verdicts).await?;
            read += batch.len();
            let is_at_end = read == page.hits.len();
            if passed < depth && !is_at_end {
                continue;
            }

            let batch = &page.hits[std::mem::replace(&mut scored, read)..read];
            // A hit that comes before `after` has no place, but its score may be the best.
            let size = if search.after.is_some() { batch.len() } else { depth };
            let exact = self.among(batch, std::mem::replace(&mut verdicts, self.no_verdicts()), size).await?;
            matches += count_of(exact.total);
            found.max_score = found.max_score.into_iter().chain(exact.max_score).reduce(f32::max);
            let is_wanted =
                |hit: &Hit| search.after.as_ref().is_none_or(|it| compare_values(&search.sort, &hit.sort, it).is_gt());
            top.add(exact.hits.into_iter().filter(is_wanted));
            account.resize(top.bytes() + page.hits.iter().map(Hit::bytes).sum::<usize>())?;

            if is_at_end && is_last_page {
                break true;
            } else if top.last().is_some_and(|hit| compare_hits(&search.sort, hit, last).is_le()) {
                break false;
            } else if is_at_end {
                if self.trial.is_some_and(|most| self.reads + self.reads_wanted(depth, passed) > most) {
                    return Err(Stop::TooManyReads);
                }
                next_page.after = Some(last.sort.to_vec());
                next_page.size = next_page.size.saturating_mul(PAGE_GROWTH).min(CANDIDATES_IN_A_PAGE);
                next_page.count_up_to = 0;
                next_page.aggregations.clear();
                page = self.searcher.run(&next_page, 0..Seq::MAX).await?;
                (read, scored) = (0, 0);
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

    /// How many more candidates are likely to fill the page, once so many have passed some check.
    fn reads_wanted(&self, depth: usize, passed: usize) -> usize {
        let first = depth.saturating_mul(FIRST_READS_PER_HIT).min(self.searcher.groups.limits().first_reads as usize);
        match depth.saturating_sub(passed) {
            _ if self.reads == 0 => first.max(depth).max(1),
            // Enough have passed, but their scores have fallen short of their bounds.
            0 => self.reads,
            missing => (SPARE_READS * (missing * self.reads) as f64 / (passed + 1) as f64) as usize + depth,
        }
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
            let mut verdicts = self.no_verdicts();
            self.read(&page, &mut verdicts).await?;
            matches += count_of(self.among(&page, verdicts, 0).await?.total);
            if matches > limit || page.len() < next_page.size {
                return Ok(total(matches, limit));
            }
            below = last.seq;
            next_page.size = next_page.size.saturating_mul(PAGE_GROWTH).min(CANDIDATES_IN_A_PAGE);
        }
    }

    fn no_verdicts(&self) -> Verdicts {
        Verdicts { passing: vec![Vec::new(); self.checks.len()], account: self.searcher.groups.account().part() }
    }

    /// Reads some candidates for all checks, and tells how many pass any.
    async fn read(&mut self, candidates: &[Hit], verdicts: &mut Verdicts) -> Result<usize, Stop> {
        self.reads += candidates.len();
        let most = self.trial.map_or(self.searcher.refusing_above(MAX_READS) / self.checks.len(), |most| 2 * most);
        if self.reads > most {
            return Err(Stop::TooManyReads);
        }
        let wanted = (candidates, self.trial.is_some());
        let passing = check::read(self.searcher, &self.checks, wanted, &verdicts.account).await?;
        let passed = passing_any(&passing).len();
        verdicts.passing.iter_mut().zip(passing).for_each(|(all, more)| all.extend(more));
        Ok(passed)
    }

    /// The best so many of some candidates by the exact query, and how many match. They have been read.
    async fn among(&self, candidates: &[Hit], verdicts: Verdicts, size: usize) -> Result<Found, Stop> {
        let (search, passed) = (self.search, passing_any(&verdicts.passing));
        let may_match = |hit: &&Hit| !self.needs_a_check || passed.binary_search(&hit.seq).is_ok();
        let candidates = Vec::from_iter(candidates.iter().filter(may_match));
        if candidates.is_empty() || self.needs_a_check && matches!(&self.checks[..], [only] if only.is_of_a_range()) {
            // A range scores just its bound, so they are the hits that the exact query would give, and in that order.
            Shortcut::UnscoredReads.note();
            let without_added_key =
                |hit: &&Hit| Hit { sort: hit.sort.iter().take(search.sort.len()).cloned().collect(), ..**hit };
            let hits = Vec::from_iter(candidates.iter().take(size).map(without_added_key));
            let (total, max_score) = (Total::Exactly(candidates.len() as u64), best_score(search, &hits));
            return Ok(Found { total, hits, max_score, aggregations: Vec::new() });
        }
        let mut versions = Vec::from_iter(candidates.iter().map(|hit| (hit.seq, 0.0)));
        versions.sort_by_key(|&(seq, _)| seq);
        let seqs = versions[0].0..versions[versions.len() - 1].0 + 1;

        let outcomes = self.checks.iter().zip(verdicts.passing).map(|(check, passing)| check.passed_by(passing));
        let must = vec![with_checks_as(self.searcher.index, &search.query, outcomes)];
        let query = Query::Bool(Bool { must, filter: vec![Query::Versions(versions)], ..Bool::default() });
        let count_up_to = if self.decides_matches { candidates.len() as u64 } else { 0 };
        let search = Search { sort: search.sort.clone(), count_up_to, ..bare_search(query, SortBy::Seq, size) };
        Ok(self.searcher.run(&search, seqs).await?)
    }
}

/// For each check, the candidates that have passed it, with their scores.
struct Verdicts {
    passing: Vec<Vec<(Seq, f32)>>,
    account: Account,
}

/// Ascending.
fn passing_any(passing: &[Vec<(Seq, f32)>]) -> Vec<Seq> {
    let mut seqs = Vec::from_iter(passing.iter().flatten().map(|&(seq, _)| seq));
    seqs.sort_unstable();
    seqs.dedup();
    seqs
}

/// Whether its shape alone shows that a query has no match.
fn is_empty(query: &Query) -> bool {
    match query {
        Query::None => true,
        Query::Constant(inner) | Query::Boost(inner, _) => is_empty(inner),
        Query::FunctionScore(scored) => is_empty(&scored.query),
        Query::Best(options, _) => options.iter().all(is_empty),
        Query::Bool(Bool { must, filter, should, minimum_should_match, .. }) => {
            must.iter().chain(filter).any(is_empty)
                || should.iter().filter(|it| !is_empty(it)).count() < *minimum_should_match
        }
        _ => false,
    }
}

/// See [`Found::max_score`]. The hits begin with the very best.
pub(super) fn best_score(search: &Search, hits: &[Hit]) -> Option<f32> {
    match hits.first()?.sort.first()? {
        &Some(Value::Number(score)) if is_led_by_score(&search.sort) => Some(number::to_f64(score) as f32),
        _ => None,
    }
}

fn count_of((Total::Exactly(count) | Total::MoreThan(count)): Total) -> u64 {
    count
}

pub(super) fn total(matches: u64, limit: u64) -> Total {
    if matches > limit { Total::MoreThan(limit) } else { Total::Exactly(matches) }
}

/// The checks that rewriting has deferred.
pub(super) fn checks_of<'q>(index: &Index, query: &'q Query) -> Vec<&'q Query> {
    let mut checks = Vec::new();
    replace_checks(index, query, true, &mut |check, _| {
        checks.push(check);
        Query::None
    });
    checks
}

/// The query with these in place of its checks.
pub(super) fn with_checks_as(
    index: &Index,
    query: &Query,
    mut replacements: impl Iterator<Item = Query> + Send,
) -> Query {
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
        Query::Phrase(..) | Query::LoosePhrase(_) | Query::Completed(_) => replace(query, is_decisive),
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

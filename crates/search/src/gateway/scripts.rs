//! Answers a search that has scripts, and decides whether a script's failure is that of the search.
//!
//! A pass tests its clauses in any order, and on dead versions too. So a script may fail for a candidate that another
//! clause rules out, as `exists` does for a script that reads that field. Such a failure must not count. A pass also skips
//! matches that cannot reach the page, and a failure for one of those must count, or the plan would decide the answer.
//!
//! Each script is therefore first tried among just the documents that reach it. If none fails there, the search is run, and
//! passes over the failures.

use super::rewrite::{bare_search, holds_throughout};
use super::{Groups, Searcher, nested, two_phase};
use crate::order;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{
    Bool, BoostMode, Error, ErrorKind, Found, Function, FunctionScore, Hit, OnFailure, Query, ScoreMode, ScriptUse,
    Search, Seq, SortBy, SortKey, WeightedFunction,
};
use futures::future::{BoxFuture, FutureExt};
use std::sync::Arc;

/// A script's score is bounded by the cap of a product, which is above this. A page of such scores lets a pass skip matches.
const LEAST_BOUND: f32 = 1e29;

/// Whether a query has a script at its top.
pub fn is_scripted(query: &Query) -> bool {
    match query {
        Query::FunctionScore(scored) => scored.functions.iter().any(|it| matches!(it.function, Function::Script(_))),
        _ => matches!(query, Query::Script(_)),
    }
}

/// Whether a query has a script that may fail its search.
pub fn are_in(query: &Query) -> bool {
    let may_fail = |it: &WeightedFunction| matches!(&it.function, Function::Script(script) if !script.is_harmless);
    !holds_throughout(query, &|part| match part {
        Query::FunctionScore(scored) => !scored.functions.iter().any(may_fail),
        Query::Script(script) => script.is_harmless,
        _ => true,
    })
}

/// What a filter without vectors matches, but for the documents that would fail a search for it alone. This fails no search.
pub fn without_failures(filter: Query, version: ClusterVersion) -> Query {
    if !are_in(&filter) {
        return filter;
    }
    let mut must_not = Vec::new();
    find_failing(&filter, false, 1.0, &mut Vec::new(), &mut must_not);
    harmless(&Query::Bool(Bool { filter: vec![filter], must_not, ..Bool::default() }), version)
}

/// A copy whose scripts pass over their failures.
pub(super) fn harmless(query: &Query, version: ClusterVersion) -> Query {
    with_scripts(query, &|it| it.harmless(Since(version >= ClusterVersion::V11)))
}

/// Boxed, lest every search's future be larger, and its type deeper.
pub(super) fn search<'a>(
    searcher: &'a Searcher<'_, impl Groups>,
    search: &'a Search,
) -> BoxFuture<'a, Result<Found, Error>> {
    answer(searcher, search).boxed()
}

async fn run(searcher: &Searcher<'_, impl Groups>, search: &Search, on_failure: OnFailure) -> Result<Found, Error> {
    run_with(searcher, search, on_failure, on_failure).await
}

async fn run_with(
    searcher: &Searcher<'_, impl Groups>,
    search: &Search,
    in_query: OnFailure,
    in_sort: OnFailure,
) -> Result<Found, Error> {
    let mut search = Search { query: afresh(&search.query, in_query, OnFailure::Match), ..search.clone() };
    for key in &mut search.sort {
        if let SortBy::Script(script) = &mut key.by {
            *script = script.again(in_sort);
        }
    }
    run_as_it_is(searcher, &search).await
}

async fn run_as_it_is(searcher: &Searcher<'_, impl Groups>, search: &Search) -> Result<Found, Error> {
    match nested::has_levels(search) {
        true => searcher.search_with_levels(search).await,
        false => two_phase::search(searcher, search).await,
    }
}

async fn answer(searcher: &Searcher<'_, impl Groups>, search: &Search) -> Result<Found, Error> {
    if runs_on_every_match(search) || is_later_page_of_an_epoch(search) {
        match run(searcher, search, OnFailure::Stop).await {
            Err(error) if error.kind == ErrorKind::Script => {}
            Ok(found) if found.max_score >= Some(LEAST_BOUND) => {}
            outcome => return outcome,
        }
    }
    let mut suspects = Vec::new();
    let is_scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
    find_failing(&search.query, is_scored, 1.0, &mut Vec::new(), &mut suspects);
    let mut keys = Vec::new();
    for (place, key) in search.sort.iter().enumerate().filter(|_| search.size > 0) {
        if let SortBy::Script(script) = &key.by {
            let (must, filter) = (vec![search.query.clone()], vec![Query::Script(script.again(OnFailure::Match))]);
            keys.push((place, Query::Bool(Bool { must, filter, ..Bool::default() })));
        }
    }
    let tie_breaker = if matches!(keys[..], [(1.., _)]) { keys.pop() } else { None };
    suspects.extend(keys.into_iter().map(|(_, failing)| failing));
    for failing in suspects {
        let newest = bare_search(failing, SortBy::Seq, 1);
        if let Some(hit) = run(searcher, &newest, OnFailure::PassOver).await?.hits.first() {
            return Err(failure_for(searcher, &newest.query, hit.seq).await);
        }
    }
    match tie_breaker {
        Some((place, failing)) => break_ties(searcher, search, place, failing).await,
        None => run(searcher, search, OnFailure::PassOver).await,
    }
}

/// Runs a search whose order has one script, after other keys. That counts only for the matches which those keys put no later
/// than the page's last hit. No plan can skip any of them, so the search needs no trial unless it meets a failure.
async fn break_ties(
    searcher: &Searcher<'_, impl Groups>,
    search: &Search,
    place: usize,
    failing: Query,
) -> Result<Found, Error> {
    match run_with(searcher, search, OnFailure::PassOver, OnFailure::Stop).await {
        Err(error) if error.kind == ErrorKind::Script => {}
        outcome => return outcome,
    }
    let page = run(searcher, search, OnFailure::PassOver).await?;
    let (sort, after) = (search.sort[..place].to_vec(), search.after.as_ref().map(|after| after[..place].to_vec()));
    let trial = Search { sort, after, ..bare_search(failing, SortBy::Seq, 1) };
    let first = run(searcher, &trial, OnFailure::PassOver).await?;
    let last = page.hits.get(search.size - 1);
    let is_needed =
        |hit: &&Hit| last.is_none_or(|last| order::compare_values(&trial.sort, &hit.sort, &last.sort).is_le());
    // The trial leaves out those that tie with the page before. Such a hit has no value.
    match first.hits.iter().find(is_needed).or(page.hits.iter().find(|hit| hit.sort[place].is_none())) {
        Some(hit) => Err(failure_for(searcher, &trial.query, hit.seq).await),
        None => Ok(page),
    }
}

/// Only a scroll or a point in time can go on after a seq. Its first page has tried the scripts at this very epoch, and to do so
/// for each page would take a time that grows with the square of the matches.
fn is_later_page_of_an_epoch(Search { sort, after, .. }: &Search) -> bool {
    sort.iter().zip(after.iter().flatten()).any(|(key, value)| key.by == SortBy::Seq && value.is_some())
}

/// Whether a search has one script, which alone gives the first key of its order. Nothing bounds that key, so no plan can skip
/// a match, and a search that succeeds has met every failure.
fn runs_on_every_match(Search { query, sort, .. }: &Search) -> bool {
    let is_script = |key: &SortKey| matches!(key.by, SortBy::Script(_));
    let gives_the_score = |scored: &FunctionScore| {
        matches!(
            scored.functions[..],
            [WeightedFunction { filter: Query::All, function: Function::Script(_), weight: 1.0 }]
        ) && (scored.boost_mode, scored.max_factor) == (BoostMode::Replace, f32::MAX)
            && !are_in(&scored.query)
    };
    match query {
        _ if sort.iter().skip(1).any(is_script) => false,
        _ if sort.first().is_some_and(is_script) => !are_in(query),
        Query::FunctionScore(scored) => order::is_led_by_score(sort) && gives_the_score(scored),
        _ => false,
    }
}

/// What a script says as it fails for a version that a query of failures has found.
async fn failure_for(searcher: &Searcher<'_, impl Groups>, failing: &Query, seq: Seq) -> Error {
    let stopping = afresh(failing, OnFailure::PassOver, OnFailure::Stop);
    let search = bare_search(all_of(vec![Query::Versions(vec![(seq, 0.0)]), stopping]), SortBy::Seq, 1);
    let outcome = run_as_it_is(searcher, &search).await;
    outcome.err().unwrap_or_else(|| ErrorKind::Script.because("a script has failed for a document"))
}

fn all_of(filter: Vec<Query>) -> Query {
    Query::Bool(Bool { filter, ..Bool::default() })
}

fn without(query: &Query) -> Query {
    Query::Bool(Bool { must_not: vec![query.clone()], ..Bool::default() })
}

fn boosted(query: &Query, boost: f32) -> Query {
    if boost == 1.0 { query.clone() } else { Query::Boost(query.clone().into(), boost) }
}

/// A copy whose scripts have not run yet. One that looks for failures gets `for_suspect`.
fn afresh(query: &Query, on_failure: OnFailure, for_suspect: OnFailure) -> Query {
    with_scripts(query, &|it| match it.on_failure {
        _ if it.is_harmless => it.harmless(it.is_limited_by_document),
        OnFailure::Match => it.again(for_suspect),
        _ => it.again(on_failure),
    })
}

fn with_scripts(query: &Query, again: &impl Fn(&ScriptUse) -> Arc<ScriptUse>) -> Query {
    let each = |queries: &[Query]| queries.iter().map(|query| with_scripts(query, again)).collect();
    match query {
        Query::Script(script) => Query::Script(again(script)),
        Query::Constant(inner) => Query::Constant(with_scripts(inner, again).into()),
        Query::Boost(inner, factor) => Query::Boost(with_scripts(inner, again).into(), *factor),
        Query::Best(options, others) => Query::Best(each(options), *others),
        Query::Bool(it) => Query::Bool(Bool {
            must: each(&it.must),
            filter: each(&it.filter),
            should: each(&it.should),
            must_not: each(&it.must_not),
            ..*it
        }),
        Query::FunctionScore(scored) => {
            let mut scored = scored.with_query(with_scripts(&scored.query, again));
            for WeightedFunction { filter, function, .. } in &mut scored.functions {
                *filter = with_scripts(filter, again);
                if let Function::Script(script) = function {
                    *script = again(script);
                }
            }
            scored.into()
        }
        other => other.clone(),
    }
}

/// Adds, for each script, a query of the documents that it fails for, among those that match the `context`.
/// The `boost` is the product of those around the query. It is part of the scores that a script and a `min_score` see.
fn find_failing(query: &Query, is_scored: bool, boost: f32, context: &mut Vec<Query>, out: &mut Vec<Query>) {
    let depth = context.len();
    match query {
        _ if !are_in(query) => {}
        // It goes first, so that the scripts of the context are run only where it has failed.
        Query::Script(script) => {
            out.push(all_of([&[Query::Script(script.again(OnFailure::Match))][..], context].concat()))
        }
        Query::Constant(inner) => find_failing(inner, false, 1.0, context, out),
        Query::Boost(inner, factor) => {
            find_failing(inner, is_scored, (boost * factor.abs()).min(f32::MAX), context, out)
        }
        Query::Best(options, _) if !is_scored => find_deciding(options, 1, boost, context, out),
        Query::Best(options, _) => {
            options.iter().for_each(|option| find_failing(option, is_scored, boost, context, out))
        }
        Query::Bool(Bool { must, filter, should, must_not, minimum_should_match }) => {
            let any = Bool { should: should.clone(), minimum_should_match: *minimum_should_match, ..Bool::default() };
            let required = must
                .iter()
                .map(|it| boosted(it, boost))
                .chain(filter.iter().cloned())
                .chain(must_not.iter().map(without));
            let any = boosted(&Query::Bool(any), boost);
            context.extend(required.chain([any.clone()]).filter(|clause| !are_in(clause)));
            // Each with how it is scored, and with what it lets through.
            let filters = filter.iter().map(|it| (it, false, 1.0, it.clone()));
            let scored = must.iter().map(|it| (it, is_scored, boost, boosted(it, boost)));
            let barred = must_not.iter().map(|it| (it, false, 1.0, without(it)));
            let scripted = Vec::from_iter(filters.chain(scored).chain(barred).filter(|it| are_in(it.0)));
            for (place, &(clause, is_scored, boost, ref passing)) in scripted.iter().enumerate() {
                // A later script guards it only where that does not fail, or two that fail alike would excuse each other.
                let later = scripted[place + 1..].iter().map(|it| &it.3).chain(are_in(&any).then_some(&any));
                let earlier = context.len();
                context.extend(later.map(|clause| whatever(clause, true, &unless_failing)));
                find_failing(clause, is_scored, boost, context, out);
                context.truncate(earlier);
                context.push(passing.clone());
            }
            if is_scored {
                should.iter().for_each(|it| find_failing(it, true, boost, context, out));
            } else if *minimum_should_match > 0 {
                find_deciding(should, *minimum_should_match, boost, context, out);
            }
        }
        Query::FunctionScore(scored) => {
            let is_scored = is_scored || scored.min_score.is_some();
            let boost = if scored.is_boosted_whole { 1.0 } else { boost };
            find_failing(&scored.query, is_scored, boost, context, out);
            context.push(boosted(&scored.query, boost));
            let mut earlier = None;
            for WeightedFunction { filter, function, .. } in scored.functions.iter().filter(|_| is_scored) {
                context.extend(earlier.replace(filter).filter(|_| scored.score_mode == ScoreMode::First).map(without));
                find_failing(filter, false, 1.0, context, out);
                let Function::Script(script) = function else { continue };
                let function = Function::Script(script.again(OnFailure::Match));
                let failing = FunctionScore {
                    functions: vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }],
                    score_mode: ScoreMode::First,
                    boost_mode: BoostMode::Replace,
                    min_score: Some(1.0),
                    ..FunctionScore::of(boosted(&scored.query, boost))
                };
                out.push(all_of([context, &[filter.clone(), failing.into()][..]].concat()));
            }
        }
        _ => {}
    }
    context.truncate(depth);
}

/// The same for options of which so many must match, and none is scored. A plan may stop as soon as it has enough, so a
/// script counts only where the earlier options, and what is known of the rest without their scripts, are not enough.
fn find_deciding(options: &[Query], needed: usize, boost: f32, context: &mut Vec<Query>, out: &mut Vec<Query>) {
    let mut should = Vec::from_iter(options.iter().map(|option| boosted(&whatever(option, false, &unknown), boost)));
    for (place, option) in options.iter().enumerate().filter(|(_, option)| are_in(option)) {
        let enough = Bool { should: should.clone(), minimum_should_match: needed, ..Bool::default() };
        context.push(without(&Query::Bool(enough)));
        find_failing(option, false, boost, context, out);
        context.pop();
        should[place] = boosted(option, boost);
    }
}

/// What a query matches whatever its scripts say, or else all that it could. `of_filter` tells that of a script that filters.
fn whatever(query: &Query, is_widest: bool, of_filter: &impl Fn(&ScriptUse, bool) -> Query) -> Query {
    let each =
        |queries: &[Query], is_widest| queries.iter().map(|query| whatever(query, is_widest, of_filter)).collect();
    match query {
        _ if !are_in(query) => query.clone(),
        Query::Constant(inner) => Query::Constant(whatever(inner, is_widest, of_filter).into()),
        Query::Boost(inner, factor) => Query::Boost(whatever(inner, is_widest, of_filter).into(), *factor),
        Query::Best(options, others) => Query::Best(each(options, is_widest), *others),
        Query::Bool(it) => Query::Bool(Bool {
            must: each(&it.must, is_widest),
            filter: each(&it.filter, is_widest),
            should: each(&it.should, is_widest),
            must_not: each(&it.must_not, !is_widest),
            ..*it
        }),
        Query::FunctionScore(scored) if scored.min_score.is_none() => whatever(&scored.query, is_widest, of_filter),
        Query::Script(script) => of_filter(script, is_widest),
        _ if is_widest => Query::All,
        _ => Query::None,
    }
}

fn unknown(_: &ScriptUse, is_widest: bool) -> Query {
    if is_widest { Query::All } else { Query::None }
}

fn unless_failing(script: &ScriptUse, is_widest: bool) -> Query {
    let ways = [OnFailure::PassOver].into_iter().chain(is_widest.then_some(OnFailure::Match));
    Query::Best(ways.map(|way| Query::Script(script.again(way))).collect(), 0.0)
}

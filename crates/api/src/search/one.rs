//! A search of one index: its page of hits, its aggregations and its suggestions.

use super::aggregations::Aggregations;
use super::answer::Answer;
use super::body::{Outer, SearchBody};
use super::collapse::Collapse;
use super::narrowing::Narrower;
use super::page::Page;
use super::plan::Plan;
use super::profile::Searcher;
use super::rescore::Rescorer;
use super::{extras, lookups};
use crate::names::Resolved;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::sort;
use epochal_gateway::Reader;
use epochal_model::{Bool, Found, Query, Search};
use epochal_suggest::{Corpus, Suggestions};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join};

/// An ordinary search takes just a [`Plan`] and a [`Page`], and the rest is for its options. It may be run more than once for
/// a request, so it must have no effect but its result.
pub fn run_on<'a>(reader: &'a Reader, body: &'a SearchBody, index: Resolved) -> BoxFuture<'a, Result<Answer>> {
    // Boxed, so that all callers share one copy of its code.
    Box::pin(find_answer(reader, body, index))
}

async fn find_answer(reader: &Reader, body: &SearchBody, resolved: Resolved) -> Result<Answer> {
    let reader = &*resolved.narrow(reader);
    let index = resolved.index;
    if body.explain {
        reader.require_all_documents("[explain]")?;
    }
    let meter = meter_of(reader);
    let plan_account = meter.account.part();
    let for_plan = meter.on(&plan_account);
    let compile =
        |meter: Meter| Ok((Plan::new(body, &index.schema, meter)?, Aggregations::of(body, &index.schema, meter)?));
    let (Plan { mut search, post_filter, fuser, order, mut parts }, mut aggregations) =
        lookups::compile(reader, &index, for_plan, compile).await?;
    search.aggregations = aggregations.requests();
    if let Some(boost) = lookups::boost_of(reader, &index, &body.indices_boost)? {
        search.query = Query::Boost(search.query.into(), boost);
    }
    let total_as_number = body.total_as_number;
    let searcher = Searcher { reader, index: &index, profile: body.profile.then(Default::default), total_as_number };

    let fused = match fuser {
        Some(fuser) => {
            Some(Box::pin(fuser.run(&searcher, post_filter.as_ref(), search.count_up_to)).await.map(Box::new)?)
        }
        None => None,
    };
    // The hits and the aggregations then take a search each, and its typos and phrases need be looked up only once.
    let is_searched_twice = (post_filter.is_some() || fused.is_some()) && !search.aggregations.is_empty();
    let needs_rewriting = is_searched_twice && fused.is_none();
    let rewritten = if needs_rewriting { Some(Box::pin(searcher.rewrite(&search.query)).await?) } else { None };
    let query = fused.as_ref().map(|fused| &fused.counted).or(rewritten.as_ref()).unwrap_or(&search.query);
    let for_hits = match &fused {
        Some(fused) => Some(fused.candidates.clone()),
        None => post_filter
            .map(|filter| Query::Bool(Bool { must: vec![query.clone()], filter: vec![filter], ..Bool::default() })),
    };
    let filtered = for_hits.map(|query| Search { query, aggregations: Vec::new(), ..search.clone() });
    let for_hits = filtered.as_ref().unwrap_or(&search);
    let collapse = body.collapse.clone().map(|options| Collapse::parse(&index.schema, options, for_plan).map(Box::new));
    let mut collapse = collapse.transpose()?;
    if collapse.as_ref().is_some_and(|collapse| collapse.has_inner_hits()) && !parts.inner_hits.is_empty() {
        return Err(Failure::illegal("[inner_hits] cannot be in both [collapse] and a [nested] query"));
    }
    let rescorers = Rescorer::parse_all(&index.schema, &body.rescore, for_plan, &mut parts)?;
    let outer = || Outer { query: search.query.clone(), parts: parts.clone(), rescorers: rescorers.clone() };
    if !rescorers.is_empty() && (!sort::is_by_score_alone(&search.sort) || collapse.is_some()) {
        return Err(Failure::illegal("[rescore] cannot be used with [sort], [collapse] or a scroll").in_search_phase());
    }
    let page = Page::new(&searcher, body, &search.query, for_hits, &rescorers, for_plan)?;
    let hits = async {
        let Some(collapse) = &mut collapse else {
            let known = fused.as_ref().and_then(|fused| fused.answer(for_hits));
            return if let Some(found) = known { Ok(found) } else { page.find().await };
        };
        let search = async {
            collapse.search(&Narrower::new(&searcher, &index, body, &for_hits.query, outer())?, for_hits).await
        };
        Box::pin(search).await
    };
    let mut found = if is_searched_twice {
        let counts = Search { query: query.clone(), size: 0, count_up_to: 0, ..search.clone() };
        let counted = async { Ok(searcher.search(&counts).await?) };
        let (found, counted) = Box::pin(try_join(hits, counted)).await?;
        Found { aggregations: counted.aggregations, ..found }
    } else {
        hits.await?
    };
    found.total = fused.as_ref().map_or(found.total, |fused| fused.total);
    let results = std::mem::take(&mut found.aggregations);
    if aggregations.need_more_searches() {
        let finish = async {
            let narrower = Narrower::new(&searcher, &index, body, query, outer())?;
            aggregations.finish_with(results, &narrower).await
        };
        Box::pin(finish).await?;
    } else {
        aggregations.finish(results, meter)?;
    }
    let mut hits = page.complete(found, order, parts).await?;
    hits.collapsed = collapse.map(|collapse| collapse.shown.into());
    let suggestions = match body.suggest.clone() {
        None => Suggestions::default(),
        Some(suggesters) => {
            let describe = |hits| extras::of_completions(&searcher, body, hits).boxed();
            Suggestions::find(Corpus { reader, index: &index, meter }, suggesters, &describe).boxed().await?
        }
    };
    meter.account.charge(searcher.room_for_profile())?;
    Ok(Answer { aggregations, suggestions, profile: searcher.take_profile(), ..Answer::of(hits) })
}

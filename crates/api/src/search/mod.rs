//! Searches: `_search`, `_count` and `_msearch`.
//!
//! A search is read in two steps. [`SearchBody`] checks all that does not depend on the index. The rest has to wait
//! for the epoch, which decides the mapping, and becomes a [`Plan`]. [`run_on`] makes that, and all the reads that the
//! answer takes.

mod aggregations;
mod answer;
mod body;
mod collapse;
pub mod explain;
mod extras;
mod fields;
#[cfg(test)]
#[path = "../../../dsl/src/fixture.rs"]
mod fixture;
mod highlight;
mod inner_hits;
mod lookups;
mod narrowing;
mod profile;
mod rescore;
mod scripts;
pub mod scroll;
mod several;
mod terminate;

pub mod validate;

use crate::names::{self, Resolved, Selection};
use crate::reply::{Reply, needs_bare_errors};
use crate::request::{Request, meter_of};
use answer::Answer;
use body::{Outer, Plan, pools_statistics};
use collapse::Collapse;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_dsl::lookups::Lookups;
use epochal_dsl::meter::Meter;
use epochal_dsl::params::check_preference;
use epochal_dsl::render::{emit, separated};
use epochal_dsl::{mustache, sort, url_query};
use epochal_gateway::{PinUse, Read, ReadOptions, Reader};
use epochal_model::{Bool, Document, Error, ErrorKind, Found, Index, Query, Search, SourceFilter};
use epochal_platform::in_proportion_to;
use epochal_suggest::{Corpus, Suggestions};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use highlight::Highlighter;
use narrowing::Narrower;
use profile::Searcher;
use rescore::Rescorer;
use std::sync::Arc;

pub use body::SearchBody;
pub use scroll::Scroll;

const MAX_SEARCHES: usize = 1024;
/// How many searches of one `_msearch` run at once.
const CONCURRENT_SEARCHES: usize = 8;

/// How a request gives its searches.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Plain,
    Template,
}

impl Form {
    fn read(self, given: Object, meter: Meter) -> Result<Object> {
        match self {
            Form::Plain => Ok(given),
            Form::Template => Object::new("search", mustache::search_of(given, meter)?),
        }
    }
}

pub fn render_template(request: Request<'_>) -> Result<Reply> {
    request.params.finish()?;
    let search = mustache::search_of(request.search_object("template")?, request.meter())?;
    Ok(Reply::ok(&serde_json::json!({"template_output": search})))
}

pub async fn search(mut request: Request<'_>, index: Option<&str>, form: Form) -> Result<Reply> {
    if form == Form::Plain
        && let Some(keep_alive) = request.params.take("scroll")
    {
        return Box::pin(scroll::begin(request, index, &keep_alive)).await;
    }
    let before = request.account.charged();
    let given = form.read(request.search_object("search")?, request.meter())?;
    let mut body = SearchBody::parse(given, index, &mut request.params)?;
    body.bytes = request.account.charged() - before;
    let typed_keys = take_common_params(&mut request, std::slice::from_mut(&mut body))?;
    Ok(Reply::of_read(read_one(&mut request, &body).await?, |answer, snapshot| {
        let mut out = vec![b'{'];
        let took_ms = request.deadline.took_ms();
        in_proportion_to(request.account.total(), || answer.write_members(&mut out, &body, took_ms, typed_keys));
        emit!(&mut out, snapshot, "}");
        Reply::new(200, out)
    }))
}

pub async fn count(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let before = request.account.charged();
    let mut given = request.search_object("count")?;
    url_query::move_into_vacant(&mut given, &mut request.params)?;
    let mut body = SearchBody::parse_count(given, index)?;
    body.bytes = request.account.charged() - before;
    body.selection = Selection::from_params(&mut request.params)?;
    body.terminate_after = request.params.number("terminate_after")?.unwrap_or(0);
    request.params.ignore(&["routing"]);
    Ok(Reply::of_read(read_one(&mut request, &body).await?, |answer, snapshot| {
        let mut out = vec![b'{'];
        answer.write_count(&mut out);
        emit!(&mut out, snapshot, "}");
        Reply::new(200, out)
    }))
}

/// How many documents an index has. It is boxed, lest each crate that polls it compile a whole search.
pub fn count_documents(reader: &Reader, index: Arc<Index>) -> BoxFuture<'_, Result<u64>> {
    Box::pin(async move {
        let body = SearchBody::parse_count(Object::empty("count"), Some(&index.name))?;
        Ok(run_on(reader, &body, Resolved::whole(index)).await?.total().0)
    })
}

/// How many some names find, each with the filter of its alias.
pub fn count_named<'a>(request: &'a mut Request<'_>, names: &'a str) -> BoxFuture<'a, Result<Read<u64>>> {
    Box::pin(async move {
        let mut body = SearchBody::parse_count(Object::empty("count"), Some(names))?;
        body.selection = Selection::from_params(&mut request.params)?;
        request.object("count")?.finish()?;
        Ok(read_one(request, &body).await?.transpose()?.map(|answer| answer.total().0))
    })
}

async fn read_one(request: &mut Request<'_>, body: &SearchBody) -> Result<Read<Result<Answer>>> {
    if let Some(timeout) = body.timeout {
        request.deadline.set(timeout);
    }
    let options = request.read_options(body.pit())?;
    request.params.finish()?;
    Ok(request.read(options, |reader| async move { own_fault(run(&reader, body).await) }).await?)
}

pub async fn multi_search(mut request: Request<'_>, index: Option<&str>, form: Form) -> Result<Reply> {
    json::check_size(&request.body)?;
    let selection = Selection::from_params(&mut request.params)?;
    let pools = request.params.take("search_type").map_or(Ok(false), |name| pools_statistics(&name))?;
    let mut searches = in_proportion_to(request.body.len() * 10, || {
        parse_searches(&request.body, index, (selection, pools), form, request.meter())
    })?;
    let typed_keys = take_common_params(&mut request, searches.iter_mut().flatten())?;
    let searches = &searches;
    let pits = || searches.iter().flatten().filter_map(SearchBody::pit);
    request.params.ignore(&["max_concurrent_searches"]);
    if let Some(timeout) = searches.iter().flatten().filter_map(|body| body.timeout).min() {
        request.deadline.set(timeout);
    }
    let longest = pits().max_by_key(|pit| pit.keep_alive);
    let mut options = request.read_options(longest)?;
    request.params.finish()?;
    // A search that gives no keep-alive means the one that the pin was opened with, which may be longer still.
    let as_opened = pits().find(|pit| pit.keep_alive.is_none());
    let as_opened = as_opened.filter(|_| longest.is_some_and(|pit| pit.keep_alive.is_some()));
    if as_opened.is_some() {
        request.read(ReadOptions { pin: as_opened, ..options }, |_| async { Ok(()) }).await?;
        options.timeout = request.deadline.left();
    }

    let run_all = |reader: Reader| async move {
        let reader = &reader;
        // Boxed when its turn comes, since a search's future is large.
        let start = |place: usize| {
            Box::pin(async move {
                // A search that finds no index waits for nothing, so a thousand would keep their worker to the end.
                if place >= CONCURRENT_SEARCHES {
                    tokio::task::yield_now().await;
                }
                match &searches[place] {
                    Ok(body) => own_fault(run(reader, body).await.map(|answer| (answer, body))),
                    Err(failure) => Ok(Err(failure.clone())),
                }
            })
        };
        let searches = (0..searches.len()).map(start);
        Ok::<_, Error>(Ok(stream::iter(searches).buffered(CONCURRENT_SEARCHES).try_collect::<Vec<_>>().await?))
    };
    let read = request.read(options, run_all).await?;
    if as_opened.is_some() {
        // It counts from the end too. The answers are good whatever comes of this, so they keep half of the time.
        let options = ReadOptions { min_epoch: None, pin: as_opened, timeout: request.deadline.left() / 2 };
        let _ = request.read(options, |_| async { Ok(()) }).await;
    }
    Ok(Reply::of_read(read, |answers, snapshot| {
        let mut out = Vec::new();
        let took_ms = request.deadline.took_ms();
        emit!(&mut out, r#"{"took":"#, took_ms, r#","responses":["#);
        let meter = request.meter();
        let in_time = answers.iter().take_while(|_| meter.check_time().is_ok());
        let write = |out: &mut Vec<u8>, answer: &Result<(Answer, &SearchBody)>| {
            out.push(b'{');
            match answer {
                Ok((answer, body)) => answer.write_members(out, body, took_ms, typed_keys),
                Err(failure) => failure.write_error(out),
            }
            if answer.is_ok() || !needs_bare_errors(request.headers) {
                emit!(out, snapshot);
            }
            emit!(out, r#","status":"#, answer.as_ref().map_or_else(|failure| failure.status, |_| 200), "}");
        };
        in_proportion_to(request.account.total(), || separated(&mut out, in_time, write));
        emit!(&mut out, "]", snapshot, "}");
        meter.check_time().map_or_else(Reply::from, |()| Reply::new(200, out))
    }))
}

/// Ways to say how OpenSearch should go about a search. Results are never partial here, and a
/// `routing` reaches every document, as it does in an index of one shard.
const HARMLESS_OPTIONS: &[&str] = &[
    "allow_partial_search_results",
    "batched_reduce_size",
    "ccs_minimize_roundtrips",
    "max_concurrent_shard_requests",
    "pre_filter_shard_size",
    "request_cache",
    "routing",
];

/// Returns `typed_keys`.
fn take_common_params<'a>(
    request: &mut Request<'_>,
    bodies: impl IntoIterator<Item = &'a mut SearchBody>,
) -> Result<bool> {
    request.params.ignore(HARMLESS_OPTIONS);
    request.params.take_preference()?;
    if request.params.flag("rest_total_hits_as_int")? == Some(true) {
        bodies.into_iter().try_for_each(SearchBody::show_total_as_number)?;
    }
    Ok(request.params.flag("typed_keys")?.unwrap_or(false))
}

/// At least one, and all under the same point in time or under none. As in OpenSearch, a malformed search fails them all, and
/// one that cannot be run, or whose template cannot be filled in, fails alone.
fn parse_searches(
    text: &[u8],
    default_index: Option<&str>,
    (selection, pools): (Selection, bool),
    form: Form,
    meter: Meter,
) -> Result<Vec<Result<SearchBody>>> {
    let object = |name, line: &[u8]| match line {
        [] => Ok(Object::empty(name)),
        line => Object::new(name, json::parse_search(line, meter)?),
    };
    let mut bodies = Vec::new();
    let mut lines = json::lines("msearch", text)?;
    while let Some((number, header_line)) = lines.next() {
        let line = match lines.next() {
            Some((_, line)) if !(header_line.is_empty() && line.is_empty()) => line,
            _ if header_line.is_empty() => continue,
            _ => return Err(Failure::illegal(format!("the header on line [{number}] has no search after it"))),
        };
        if bodies.len() == MAX_SEARCHES {
            return Err(Failure::illegal(format!("[msearch] is limited to {MAX_SEARCHES} searches")));
        }
        let mut header = object("msearch header", header_line)?;
        let index = header.read("index", json::strings)?.map(|names| names.join(",")).filter(|name| !name.is_empty());
        header.ignore(HARMLESS_OPTIONS);
        header.take("preference").as_ref().and_then(|it| it.as_str()).map_or(Ok(()), check_preference)?;
        let selection = selection.overridden_by(&mut header)?;
        header.drop_default("search_type", serde_json::Value::Null);
        let pools = header.read("search_type", json::string)?.map_or(Ok(pools), |name| pools_statistics(&name))?;
        header.finish()?;
        let index = index.as_deref().or(default_index);
        meter.spend(size_of::<SearchBody>() + index.map_or(0, str::len))?;
        let before = meter.account.charged();
        let parsed = form.read(object("search", line)?, meter).and_then(|it| SearchBody::parse_without_url(it, index));
        bodies.push(match own_fault(parsed)? {
            Err(failure) if form == Form::Plain && !failure.is_in_search_phase() => return Err(failure),
            parsed => parsed.map(|mut body| {
                (body.bytes, body.selection, body.pools_statistics) =
                    (meter.account.charged() - before, selection, pools);
                body
            }),
        });
    }
    if bodies.is_empty() {
        return Err(Failure::invalid("no requests added"));
    }
    let mut pins = bodies.iter().flatten().map(|body| body.pit().map(|pit| pit.pin));
    if pins.next().is_some_and(|first| pins.any(|pin| pin != first)) {
        return Err(Failure::illegal(
            "the searches of one [msearch] share an epoch, so all need the same [pit] or none",
        ));
    }
    Ok(bodies)
}

/// What a search looks in.
#[derive(Clone)]
pub enum Target {
    Index(String),
    Pit(PinUse),
}

impl SearchBody {
    fn indexes(&self, reader: &Reader) -> Result<Vec<Arc<Index>>> {
        for (name, _) in &self.indices_boost {
            self.selection.check_known(reader, name)?;
        }
        match &self.target {
            Target::Index(name) => reader.open_index(name).map(|index| vec![index]).or_else(|_| {
                let mut indexes = self.selection.select_open(reader, name)?;
                if let Some((left_out, after)) = &self.leaves_out {
                    indexes.retain(|index| !(index.name == *left_out && reader.is_newer(index.id, *after)));
                }
                if self.changes_matches {
                    names::check_exclusions_spare(reader, &indexes, &self.selection.parts_that_count(name))?;
                }
                Ok(indexes)
            }),
            Target::Pit(_) => {
                let index = reader
                    .pinned_index()
                    .ok_or_else(|| ErrorKind::PinMissing.because("the point in time has ended"))?;
                reader.check_open(&index)?;
                Ok(vec![index])
            }
        }
    }

    /// What it searches of one of its indexes.
    fn resolve(&self, reader: &Reader, index: Arc<Index>) -> Result<Resolved> {
        match &self.target {
            Target::Index(expression) => self.selection.resolve(reader, index, expression),
            Target::Pit(_) => Ok(Resolved::whole(index)),
        }
    }

    /// What it searches.
    fn resolve_all(&self, reader: &Reader) -> Result<Vec<Resolved>> {
        self.indexes(reader)?.into_iter().map(|index| self.resolve(reader, index)).collect()
    }
}

async fn run(reader: &Reader, body: &SearchBody) -> Result<Answer> {
    match <[_; 1]>::try_from(body.resolve_all(reader)?) {
        indexes if body.terminate_after > 0 => terminate::run(reader, body, indexes.ok()).await,
        Ok([index]) => run_on(reader, body, index).await,
        // Boxed, lest every search's future be twice as large.
        Err(indexes) => Box::pin(several::run(reader, body, indexes)).await,
    }
}

/// Answers a search of one index. An ordinary one takes just `body.plan`, `searcher.search` and [`fetch`], and the rest
/// is for its options. It may be run more than once for a request, so it must have no effect but its result.
fn run_on<'a>(reader: &'a Reader, body: &'a SearchBody, index: Resolved) -> BoxFuture<'a, Result<Answer>> {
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
    let Plan { mut search, post_filter, order, mut aggregations, mut parts } =
        plan(reader, body, &index, for_plan).await?;
    if let Some(boost) = several::boost_of(reader, &index, &body.indices_boost)? {
        search.query = Query::Boost(search.query.into(), boost);
    }
    let marked = body.outer.as_ref().map_or(&search.query, |outer| &outer.query);
    let highlighter =
        body.highlight.clone().map(|options| Highlighter::parse(&index.schema, marked, options, for_plan));
    let highlighter = highlighter.transpose()?;
    let total_as_number = body.total_as_number;
    let searcher = Searcher { reader, index: &index, profile: body.profile.then(Default::default), total_as_number };

    // The hits and the aggregations then take a search each, and its typos and phrases need be looked up only once.
    let is_searched_twice = post_filter.is_some() && !search.aggregations.is_empty();
    let rewritten = if is_searched_twice { Some(Box::pin(searcher.rewrite(&search.query)).await?) } else { None };
    let query = rewritten.as_ref().unwrap_or(&search.query);
    let filtered = post_filter.map(|filter| {
        let query = Query::Bool(Bool { must: vec![query.clone()], filter: vec![filter], ..Bool::default() });
        Search { query, aggregations: Vec::new(), ..search.clone() }
    });
    let for_hits = filtered.as_ref().unwrap_or(&search);
    let collapse = body.collapse.clone().map(|options| Collapse::parse(&index.schema, options, for_plan).map(Box::new));
    let mut collapse = collapse.transpose()?;
    if collapse.as_ref().is_some_and(|collapse| collapse.has_inner_hits()) && !parts.inner_hits.is_empty() {
        return Err(Failure::illegal("[inner_hits] cannot be in both [collapse] and a [nested] query"));
    }
    let rescorers = match &body.outer {
        Some(outer) if sort::is_by_score_alone(&search.sort) => outer.rescorers.clone(),
        _ => Rescorer::parse_all(&index.schema, &body.rescore, for_plan, &mut parts)?,
    };
    let outer = || Outer { query: search.query.clone(), parts: parts.clone(), rescorers: rescorers.clone() };
    if !rescorers.is_empty() && (!sort::is_by_score_alone(&search.sort) || collapse.is_some()) {
        return Err(Failure::illegal("[rescore] cannot be used with [sort], [collapse] or a scroll").in_search_phase());
    }
    let mut found = match &mut collapse {
        None if !rescorers.is_empty() && search.size > 0 => {
            Box::pin(rescore::search(&searcher, for_hits, &rescorers)).await?
        }
        None => searcher.search(for_hits).await?,
        Some(collapse) => {
            let search = async {
                collapse.search(&Narrower::new(&searcher, &index, body, &for_hits.query, outer())?, for_hits).await
            };
            Box::pin(search).await?
        }
    };
    if is_searched_twice {
        let counts = Search { query: query.clone(), size: 0, count_up_to: 0, ..search.clone() };
        found.aggregations = searcher.search(&counts).await?.aggregations;
    }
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
    found.max_score = found.max_score.or(order.equal_score().filter(|_| !found.hits.is_empty()));
    let is_led_by_score = search.sort.first() == Some(&sort::BEST_FIRST);
    let may_be_past_the_end = search.size > 0 && (search.from > 0 || body.has_search_after());
    if is_led_by_score && body.has_search_after() {
        found.max_score = found.hits.first().map(rescore::score_of);
    } else if (body.track_scores || is_led_by_score)
        && found.max_score.is_none()
        && (may_be_past_the_end || body.track_scores && !found.hits.is_empty())
    {
        // The best match need not be on a page that is empty, or is sorted by something else.
        let query = for_hits.query.clone();
        let sort = vec![sort::BEST_FIRST];
        let aggregations = Vec::new();
        let best = Search { query, sort, after: None, from: 0, size: 1, count_up_to: 0, aggregations };
        found.max_score = searcher.search(&best).await?.max_score;
    }
    let mut documents = fetch(&searcher, &found, &body.source).await?;
    let highlights = match highlighter {
        None => Vec::new(),
        Some(highlighter) if body.source == SourceFilter::All => {
            Box::pin(highlighter.apply_to_all(reader, &reader.all_visible(&index, &documents)?)).await?
        }
        Some(highlighter) => {
            let texts = fetch(&searcher, &found, &highlighter.source()).await?;
            Box::pin(highlighter.apply_to_all(reader, &reader.all_visible(&index, &texts)?)).await?
        }
    };
    let mut extras = match parts.named.is_empty() && parts.inner_hits.is_empty() && body.fields.is_empty() {
        true => Vec::new(),
        false => Box::pin(extras::of_hits(&searcher, body, parts, &found, &documents)).await?,
    };
    let suggestions = match body.suggest.clone() {
        None => Suggestions::default(),
        Some(suggesters) => {
            let describe = |hits| extras::of_completions(&searcher, body, hits).boxed();
            Suggestions::find(Corpus { reader, index: &index, meter }, suggesters, &describe).boxed().await?
        }
    };
    if body.explain && !found.hits.is_empty() {
        Box::pin(explain::of_hits(&searcher, &search.query, &rescorers, &found.hits, &mut extras)).await?;
    }
    if !body.chooses_writes {
        documents.iter_mut().for_each(|document| epochal_source::hide_source(&index.schema, document));
    }
    meter.account.charge(searcher.room_for_profile())?;
    let profile = searcher.into_profile();
    let answer = Answer {
        indexes: vec![index],
        origins: Vec::new(),
        several: None,
        terminated_early: None,
        order,
        aggregations,
        found,
        total_as_number,
        documents,
        highlights,
        extras,
        collapse,
        suggestions,
        profile,
    };
    meter.account.charge(answer.room_for_hits())?;
    Ok(answer)
}

/// Compiles a search, with whatever it has to look up first.
async fn plan(reader: &Reader, body: &SearchBody, index: &Index, meter: Meter<'_>) -> Result<Plan> {
    let lookups = Lookups::default();
    let make_plan = || body.plan(&index.schema, Meter { lookups: Some(&lookups), ..meter });
    let plan = make_plan()?;
    if lookups.wanted().is_none() {
        return Ok(plan);
    }
    lookups::answer(reader, index, &lookups).boxed().await?;
    make_plan()
}

async fn fetch(searcher: &Searcher<'_>, found: &Found, filter: &SourceFilter) -> Result<Vec<Document>> {
    Ok(if found.hits.is_empty() {
        Vec::new()
    } else {
        searcher.reader.fetch(searcher.index, &found.hits, filter).await?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn indexes(text: &str) -> Result<Vec<String>> {
        let name = |body: SearchBody| match body.target {
            Target::Index(name) => name,
            Target::Pit(_) => "pit".into(),
        };
        Ok(parse_searches(text.as_bytes(), Some("a"), (Selection::default(), false), Form::Plain, Meter::unlimited())?
            .into_iter()
            .flatten()
            .map(name)
            .collect())
    }

    #[test]
    fn a_header_may_be_blank_or_name_another_index() {
        assert_eq!(indexes("\n{}\n{\"index\":[\"b\"]}\n{}\n{}\n{}\n\n").unwrap(), ["a", "b", "a"]);
    }

    #[test]
    fn a_bad_msearch_names_its_fault() {
        for (text, fault) in
            [("", "no requests"), ("{}\n", "no search after it"), ("{\"route\":\"r\"}\n{}\n", "[route]")]
        {
            assert!(indexes(text).unwrap_err().reason.contains(fault), "{text}");
        }
    }
}

//! `_msearch`: several searches at one epoch.

use super::answer::Answer;
use super::body::SearchBody;
use super::body::pools_statistics;
use super::options::{Form, HARMLESS_OPTIONS, take_common_params};
use super::single::run;
use crate::names::Selection;
use crate::reply::{Reply, needs_bare_errors};
use crate::request::Request;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::params::check_preference;
use epochal_dsl::render::{emit, separated};
use epochal_gateway::{ReadOptions, Reader};
use epochal_model::Error;
use epochal_platform::in_proportion_to;
use futures::{StreamExt, TryStreamExt, stream};

const MAX_SEARCHES: usize = 1024;
/// How many searches of one `_msearch` run at once.
const CONCURRENT_SEARCHES: usize = 8;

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::body::Target;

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

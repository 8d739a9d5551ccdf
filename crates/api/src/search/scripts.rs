//! The scripts that a gateway runs on fetched documents: `script_fields`, and the sorts that need an id, a source or a score.

use super::profile::Searcher;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::{Quoted, emit};
use epochal_dsl::sort::{BEST_FIRST, NEWEST_FIRST};
use epochal_gateway::{Reading, Subject, Visible};
use epochal_model::{Document, Error, ErrorKind, Found, Hit, Search, SortBy, SortKey, SourceFilter, Value, number};
use epochal_platform::in_proportion_to;
use epochal_search::{TopHits, compare_values};
use serde_json::Value as Json;

/// As in OpenSearch.
const MAX_FIELDS: usize = 32;
/// The most documents that a sort may read, which takes some seconds.
const MAX_READS: usize = 1_000_000;
const MAX_PAGE: usize = 32 << 10;
/// It fetches so many at a time, unless they have more bytes.
const DOCUMENTS_AT_ONCE: usize = 2 << 10;
const MAX_FETCHED_BYTES: usize = 16 << 20;
/// What a document is reckoned to take, in bytes scanned.
const WORK_FOR_A_DOCUMENT: usize = 4 << 10;
/// A task gives way to others after 128 steps, which then is about a millisecond of scripts.
const COST_OF_A_STEP: u64 = 8 << 10;
const MAX_STEPS: u64 = 128;

/// Lets other tasks run if this one has worked for long, counting scripts that have cost so much.
pub async fn give_way_after(cost: u64) {
    for _ in 0..=MAX_STEPS.min(cost / COST_OF_A_STEP) {
        tokio::task::consume_budget().await;
    }
}

/// A document with what its client may see of it. Its doc values are taken from `source`.
fn subject<'a>(document: &'a Document, visible: &'a Visible, source: &'a [u8]) -> Subject<'a> {
    let shown = Some(visible.source()).filter(|it| !it.is_empty()).unwrap_or(b"{}");
    Subject { source: document.source.as_ref().map(|_| (document.epoch, source)), stored: Some((&document.id, shown)) }
}

/// Adds the `script_fields` to the JSON of each hit's `fields`. The documents are given whole, and as their client may see them.
pub async fn add_fields(
    fields: Json,
    searcher: &Searcher<'_>,
    (documents, visible): (&[Document], &[Visible]),
    shown: &mut [Option<String>],
) -> Result<()> {
    let (schema, meter) = (&searcher.index.schema, meter_of(searcher.reader));
    let fields = json::members("script_fields", fields)?;
    if fields.len() > MAX_FIELDS {
        return Err(Failure::illegal(format!("a search is limited to {MAX_FIELDS} [script_fields]")));
    }
    for (name, options) in fields {
        let mut options = Object::new("script_fields", options)?;
        let script = epochal_dsl::script::of_search(options.require("script")?, &["doc"], schema, meter)?;
        let ignores_failure = options.read("ignore_failure", json::flag)?.unwrap_or(false);
        options.finish()?;
        let mut reading = Reading::new(script, schema, searcher.reader)?;
        for ((document, visible), shown) in documents.iter().zip(visible).zip(&mut *shown) {
            give_way_after(reading.cost()).await;
            let subject = subject(document, visible, visible.indexed());
            let values = match reading.run(searcher.reader, subject, |runner, of| runner.json(of))? {
                Err(_) if ignores_failure && !reading.is_exhausted() => continue,
                values => values?,
            };
            meter.spend(2 * (name.len() + values.len()))?;
            let mut out = shown.take().map_or(Vec::new(), String::into_bytes);
            let opening = if out.pop().is_some() { "," } else { "{" };
            emit!(&mut out, opening, Quoted(&name), ":", &values[..], "}");
            *shown = String::from_utf8(out).ok();
        }
    }
    Ok(())
}

/// Whether no group can work out a key.
pub fn needs_documents(key: &SortKey) -> bool {
    matches!(&key.by, SortBy::Script(it) if it.script.reads_documents || it.script.reads_score || it.script.reads_vectors.0)
}

/// Answers a search with such keys. It reads the matches in the order of the keys before those, until no later one can
/// reach the page. So a script that only breaks ties is run on few documents.
pub async fn search(searcher: &Searcher<'_>, search: &Search) -> std::result::Result<Found, Error> {
    let (meter, sort) = (meter_of(searcher.reader), &search.sort);
    let leading = sort.iter().take_while(|key| !needs_documents(key)).count();
    let (mut readings, mut filter, mut reads_score) = (Vec::new(), SourceFilter::Nothing, false);
    let mut keys = Vec::from_iter(sort[..leading].iter().cloned().chain([NEWEST_FIRST]));
    for key in &sort[leading..] {
        let (SortBy::Script(script), true) = (&key.by, needs_documents(key)) else {
            keys.push(key.clone());
            readings.push(None);
            continue;
        };
        if script.script.reads_source || !script.script.fields.is_empty() {
            filter = SourceFilter::All;
        }
        reads_score |= script.script.reads_score;
        readings
            .push(Some((Reading::new(script.script.clone(), &searcher.index.schema, searcher.reader)?, script.result)));
    }
    keys.extend(reads_score.then_some(BEST_FIRST));

    let depth = if search.size == 0 { 0 } else { search.from + search.size };
    let after = search.after.as_ref().filter(|_| leading > 0).map(|after| {
        let values = after[..leading].iter().cloned().chain([Some(Value::Number(i64::MAX))]);
        values.chain(std::iter::repeat(None)).take(keys.len()).collect()
    });
    let size = if leading == 0 && depth > 0 { MAX_PAGE / 4 } else { MAX_PAGE.min(4 * depth) };
    let mut next = Search { sort: keys, after, from: 0, size, ..search.clone() };
    let mut found = searcher.search_by_groups(&next).await?;
    let (mut page, mut top, mut reads) = (std::mem::take(&mut found.hits), TopHits::new(sort, depth), 0);
    let (held, mut at_once) = (meter.account.part(), DOCUMENTS_AT_ONCE);
    while let Some(last) = page.last() {
        reads += page.len();
        if reads > MAX_READS {
            let reason = format!(
                "a sort by a script of [_id], [_source] or [_score] may read at most {MAX_READS} documents; add a filter"
            );
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        let mut unread = &page[..];
        while !unread.is_empty() {
            let hits = &unread[..at_once.min(unread.len())];
            let fetched = meter.account.part_up_to(if hits.len() > 1 { MAX_FETCHED_BYTES } else { usize::MAX });
            let documents = match searcher.reader.fetch_for(&fetched, searcher.index, hits, &filter).await {
                Err(error) if error.kind == ErrorKind::OverBudget && hits.len() > 1 => {
                    at_once = hits.len().div_ceil(4);
                    continue;
                }
                documents => documents?,
            };
            unread = &unread[hits.len()..];
            let visible = searcher.reader.all_visible(searcher.index, &documents)?;
            let complete = |(hit, document): (&Hit, (&Document, &Visible))| {
                let score = if let (true, Some(Some(Value::Number(it)))) = (reads_score, hit.sort.last()) {
                    number::to_f64(*it)
                } else {
                    0.0
                };
                let (mut values, mut carried) = (hit.sort[..leading].to_vec(), hit.sort[leading + 1..].iter());
                // Any key may sort by the doc values that its mapping has.
                let subject = subject(document.0, document.1, document.0.source.as_deref().unwrap_or_default());
                for reading in &mut readings {
                    values.push(match reading {
                        Some((reading, result)) => Some(
                            reading
                                .run(searcher.reader, subject, |runner, of| runner.sort_value(of, score, *result))??,
                        ),
                        None => carried.next().cloned().flatten(),
                    });
                }
                held.charge(values.iter().flatten().map(Value::bytes).sum())?;
                Ok(Hit { sort: values.into_iter().collect(), ..*hit })
            };
            let work = || {
                hits.iter()
                    .zip(documents.iter().zip(&visible))
                    .map(complete)
                    .collect::<std::result::Result<Vec<_>, Error>>()
            };
            let hits = in_proportion_to(WORK_FOR_A_DOCUMENT * hits.len() * (sort.len() - leading), work)?;
            top.add(
                hits.into_iter()
                    .filter(|hit| search.after.as_ref().is_none_or(|it| compare_values(sort, &hit.sort, it).is_gt())),
            );
            held.resize(top.bytes())?;
            meter.check_time().map_err(Failure::into_error)?;
        }
        if page.len() < next.size
            || top.last().is_some_and(|hit| compare_values(&sort[..leading], &hit.sort, &last.sort).is_lt())
        {
            break;
        }
        (next.after, next.size, next.count_up_to) = (Some(last.sort.to_vec()), MAX_PAGE.min(8 * next.size), 0);
        next.aggregations.clear();
        page = searcher.search_by_groups(&next).await?.hits;
    }
    found.hits = top.into_hits().into_iter().skip(search.from).collect();
    Ok(found)
}

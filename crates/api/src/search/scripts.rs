//! The scripts that a gateway runs on fetched documents: `script_fields`, and the sorts that need an id, a source or a score.

use super::profile::Searcher;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit};
use epochal_dsl::sort::{BEST_FIRST, NEWEST_FIRST};
use epochal_gateway::Visible;
use epochal_model::{
    ColumnId, Document, Error, ErrorKind, Field, FieldId, Found, Hit, Schema, Search, SearchScript, SortBy, SortKey,
    SourceFilter, Value, number,
};
use epochal_platform::in_proportion_to;
use epochal_script::{DocValues, Runner};
use epochal_search::{TopHits, compare_values};
use epochal_source::{Analysis, Covered};
use serde_json::Value as Json;
use std::sync::Arc;

/// As in OpenSearch.
const MAX_FIELDS: usize = 32;
/// The most documents that a sort may read, which takes some seconds.
const MAX_READS: usize = 1_000_000;
const MAX_PAGE: usize = 32 << 10;
const DOCUMENTS_AT_ONCE: usize = 2 << 10;
/// What a document is reckoned to take, in bytes scanned.
const WORK_FOR_A_DOCUMENT: usize = 4 << 10;
/// Likewise finding the doc values in a byte of its source.
const WORK_FOR_A_BYTE: usize = 16;
/// A task gives way to others after 128 steps, which then is about a millisecond of scripts.
const COST_OF_A_STEP: u64 = 8 << 10;
const MAX_STEPS: u64 = 128;

/// Makes one run of a script, on a document of so many bytes. Unless it is brief, it is begun again
/// off the workers, with the most memory that it may take charged. The inner error is the script's own.
pub fn run_once<T>(
    runner: &mut Runner,
    source_bytes: usize,
    meter: Meter,
    mut run: impl FnMut(&mut Runner) -> std::result::Result<T, Error>,
) -> Result<std::result::Result<T, Error>> {
    meter.check_time()?;
    if let Some(outcome) = runner.briefly(&mut run) {
        return Ok(outcome);
    }
    let (scratch, max_cost) = (meter.account.part(), runner.max_cost(source_bytes) as usize);
    meter.in_turn(max_cost, || meter.on(&scratch).spend(max_cost).map(|()| run(runner)))?
}

/// Lets other tasks run if this one has worked for long, counting scripts that have cost so much.
pub async fn give_way_after(cost: u64) {
    for _ in 0..=MAX_STEPS.min(cost / COST_OF_A_STEP) {
        tokio::task::consume_budget().await;
    }
}

/// One script, with what it takes to find the doc values in a source.
struct Reading {
    runner: Runner,
    /// With only the fields that it can reach, if there are any.
    schema: Option<Schema>,
    analysis: Analysis,
}

/// A document's id, what its client may see of its source, and its doc values.
struct Fetched<'a> {
    id: &'a str,
    visible: &'a Visible,
    analysis: &'a Analysis,
    /// The fields that it was written with, and the JSON that has their values.
    fields: &'a [Field],
    source: &'a [u8],
    vector: Vec<f32>,
}

impl Reading {
    fn new(script: Arc<SearchScript>, schema: &Schema, meter: Meter) -> std::result::Result<Reading, Error> {
        let mut ids = Vec::from_iter(
            script.fields.iter().filter(|field| field.kind.is_some() || field.is_vector.0).map(|field| field.id),
        );
        ids.sort_unstable();
        meter.account.charge(if ids.is_empty() { 0 } else { schema.weight() })?;
        let schema = (!ids.is_empty()).then(|| schema.with_only(|id| ids.binary_search(&id).is_ok()));
        Ok(Reading { runner: Runner::new(script)?, schema, analysis: Analysis::default() })
    }

    /// It takes the doc values from `source`. The inner error is the script's own.
    fn run<T>(
        &mut self,
        (document, visible): (&Document, &Visible),
        source: &[u8],
        meter: Meter,
        run: impl Fn(&mut Runner, &mut Fetched) -> std::result::Result<T, Error>,
    ) -> Result<std::result::Result<T, Error>> {
        let mut fields = &[][..];
        if let Some(schema) = self.schema.as_ref().filter(|_| document.source.is_some()) {
            let extent = schema.extent_at(document.epoch).unwrap_or(schema.extent());
            fields = &schema.fields[..extent.fields];
            meter
                .in_turn(WORK_FOR_A_BYTE * source.len(), || self.analysis.read_again(schema, extent, source, None))??;
        }
        let vector = Vec::new();
        let mut fetched = Fetched { id: &document.id, visible, analysis: &self.analysis, fields, source, vector };
        run_once(&mut self.runner, document.bytes(), meter, |runner| run(runner, &mut fetched))
    }
}

impl Fetched<'_> {
    fn cells(&self, column: ColumnId) -> impl Iterator<Item = Covered<'_>> {
        self.analysis.covered().filter(move |(own, _)| *own == column).map(|(_, cell)| cell)
    }
}

impl DocValues for Fetched<'_> {
    fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
        self.cells(field.column()).for_each(|cell| {
            if let Covered::Number(number) = cell {
                each(number)
            }
        });
    }

    fn keywords(&mut self, field: FieldId, each: &mut dyn FnMut(&[u8])) {
        self.cells(field.column()).for_each(|cell| {
            if let Covered::Keyword(keyword) = cell {
                each(keyword)
            }
        });
    }

    fn vector(&mut self, FieldId(place): FieldId) -> Option<&[f32]> {
        let field = self.fields.get(usize::from(place));
        self.vector =
            field.and_then(|field| epochal_source::vectors::find(self.source, field).pop()).unwrap_or_default();
        Some(&self.vector)
    }

    fn stored(&self) -> Option<(&str, &[u8])> {
        Some((self.id, Some(self.visible.source()).filter(|it| !it.is_empty()).unwrap_or(b"{}")))
    }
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
        let mut reading = Reading::new(script, schema, meter)?;
        for ((document, visible), shown) in documents.iter().zip(visible).zip(&mut *shown) {
            give_way_after(reading.runner.cost() + (WORK_FOR_A_BYTE * document.bytes()) as u64).await;
            let values =
                match reading.run((document, visible), visible.indexed(), meter, |runner, of| runner.json(of))? {
                    Err(_) if ignores_failure && !reading.runner.is_exhausted() => continue,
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
        readings.push(Some((Reading::new(script.script.clone(), &searcher.index.schema, meter)?, script.result)));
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
    let held = meter.account.part();
    while let Some(last) = page.last() {
        reads += page.len();
        if reads > MAX_READS {
            let reason = format!(
                "a sort by a script of [_id], [_source] or [_score] may read at most {MAX_READS} documents; add a filter"
            );
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        for hits in page.chunks(DOCUMENTS_AT_ONCE) {
            let documents = searcher.reader.fetch(searcher.index, hits, &filter).await?;
            let visible = searcher.reader.all_visible(searcher.index, &documents)?;
            let complete = |(hit, document): (&Hit, (&Document, &Visible))| {
                let score = if let (true, Some(Some(Value::Number(it)))) = (reads_score, hit.sort.last()) {
                    number::to_f64(*it)
                } else {
                    0.0
                };
                let (mut values, mut carried) = (hit.sort[..leading].to_vec(), hit.sort[leading + 1..].iter());
                // Any key may sort by the doc values that its mapping has.
                let whole = document.0.source.as_deref().unwrap_or_default();
                for reading in &mut readings {
                    values.push(match reading {
                        Some((reading, result)) => {
                            let value =
                                reading.run(document, whole, meter, |runner, of| runner.sort_value(of, score, *result));
                            Some(value.map_err(Failure::into_error)??)
                        }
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

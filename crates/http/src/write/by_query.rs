//! `_delete_by_query`: scrolls through the matches of one epoch, and deletes each unless it has changed since.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::manage::selection::Selection;
use crate::reply::{Quoted, Reply, emit, separated};
use crate::request::Request;
use crate::search::{Scroll, SearchBody};
use epochal_model::{Action, Document, Epoch, ErrorKind, Expect, Extras, Write, WriteOutcome};
use serde_json::json;
use std::time::Duration;

/// It does the work of many requests, so it has longer than the others unless the client says.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const DEFAULT_BATCH: u64 = 1000;
const MAX_BATCH: u64 = 10_000;
/// Each batch renews the pin. If the client goes, this is for how long it stays.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
const PAUSE_WHEN_OVERLOADED: Duration = Duration::from_millis(250);

struct Deletion {
    search: SearchBody,
    max_docs: u64,
    proceeds_on_conflicts: bool,
}

/// What has been done so far.
#[derive(Default)]
struct Tally {
    total: u64,
    deleted: u64,
    batches: u64,
    conflicts: u64,
    retries: u64,
    /// The ids and errors of the batch that ended it.
    failures: Vec<(String, String, Failure)>,
    /// Of the last batch.
    epoch: Option<Epoch>,
}

pub async fn delete(mut request: Request<'_>, index: &str) -> Result<Reply> {
    request.deadline.set(DEFAULT_TIMEOUT);
    let deletion = Deletion::parse(&mut request, index)?;
    let mut tally = Tally::default();
    let Some(mut scroll) = Scroll::open(&request, &deletion.search, KEEP_ALIVE).await? else {
        return Ok(tally.into_reply(&request));
    };
    let outcome = deletion.run(&request, &mut scroll, &mut tally).await;
    scroll.close(&request).await;
    match outcome {
        Ok(()) => Ok(tally.into_reply(&request)),
        Err(failure) if tally.deleted == 0 => Err(failure),
        // Any other status would tell the client that nothing was done.
        Err(failure) => Err(ErrorKind::OutcomeUnknown
            .because(format!("stopped after deleting at least {}; send it again: {}", tally.deleted, failure.reason))
            .into()),
    }
}

impl Deletion {
    fn parse(request: &mut Request<'_>, index: &str) -> Result<Deletion> {
        if request.headers.contains_key("idempotency-key") {
            return Err(Failure::illegal("[Idempotency-Key] is not supported here, since this is several writes"));
        }
        let before = request.account.charged();
        let mut body = request.object("delete_by_query")?;
        let bytes = request.account.charged() - before;
        let params = &mut request.params;
        for name in ["conflicts", "max_docs"] {
            if let Some(value) = params.take(name) {
                body.set(name, value.into());
            }
        }
        let query = body.take("query").ok_or_else(|| Failure::invalid("query is missing"))?;
        let proceeds_on_conflicts = body.choice("conflicts", &[("abort", false), ("proceed", true)])?.unwrap_or(false);
        let max_docs = body.read("max_docs", json::count)?.unwrap_or(u64::MAX);
        // Java's client sends the size of a batch as `size`.
        let batch = params.number("scroll_size")?.or(body.read("size", json::count)?).unwrap_or(DEFAULT_BATCH);
        body.ignore(&["_source"]);
        body.finish()?;

        let selection = Selection::from_params(params)?;
        params.allow("wait_for_completion", &["true"])?;
        if params.take("requests_per_second").is_some_and(|rate| !rate.starts_with('-')) {
            request.warnings.add("[requests_per_second] has no effect: deletes give way by themselves in an overload");
        }
        params.ignore(&["preference", "refresh", "request_cache", "scroll", "slices", "wait_for_active_shards"]);
        params.finish()?;

        let mut search = Object::new("search", json!({"sort": "_doc", "_source": false}))?;
        search.set("query", query);
        search.set("size", batch.min(max_docs).clamp(1, MAX_BATCH).into());
        let mut search = SearchBody::parse_without_url(search, Some(index))?;
        search.bytes = bytes;
        search.selection = selection;
        Ok(Deletion { search, max_docs, proceeds_on_conflicts })
    }

    async fn run(&self, request: &Request<'_>, scroll: &mut Scroll, tally: &mut Tally) -> Result<()> {
        while tally.deleted < self.max_docs && tally.failures.is_empty() {
            match self.delete_batch(request, scroll, tally).await {
                Ok(true) => {}
                Ok(false) => break,
                // The client can wait by itself, as long as there is nothing to leave half done.
                Err(failure) if failure.status == 429 && tally.deleted > 0 => {
                    tally.retries += 1;
                    tokio::time::sleep(PAUSE_WHEN_OVERLOADED.min(request.deadline.left())).await;
                    request.meter().check_time().map_err(|_| failure)?;
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }

    /// Tells whether there was one. If it fails, the scroll stays where it was.
    async fn delete_batch(&self, request: &Request<'_>, scroll: &mut Scroll, tally: &mut Tally) -> Result<bool> {
        let account = request.account.part();
        let mut advanced = scroll.clone();
        let page = advanced.next(request, &account, &self.search, None).await?.value;
        tally.total = page.total().0.min(self.max_docs);
        if page.documents.is_empty() {
            return Ok(false);
        }
        let index = &page.indexes[0].name;
        let room = usize::try_from(self.max_docs - tally.deleted).unwrap_or(usize::MAX);
        let writes = page.documents.into_iter().take(room).map(|document| deletion_of(index, document)).collect();
        let outcomes = request.gateway.write_for(&account, writes, None, request.deadline.left()).await?;
        *scroll = advanced;

        tally.batches += 1;
        for WriteOutcome { id, epoch, result, .. } in outcomes {
            tally.epoch = Some(epoch);
            let Err(error) = result else {
                tally.deleted += 1;
                continue;
            };
            let is_conflict = error.kind == ErrorKind::VersionConflict;
            tally.conflicts += u64::from(is_conflict);
            if !(is_conflict && self.proceeds_on_conflicts) {
                request.account.overdraw(4 * (index.len() + id.len() + error.reason.len()));
                tally.failures.push((index.clone(), id, error.into()));
            }
        }
        Ok(true)
    }
}

fn deletion_of(index: &str, Document { id, seq, routing, .. }: Document) -> Write {
    Write {
        index: index.into(),
        expect: Expect::Index,
        id: Some(id),
        action: Action::Delete,
        if_seq: Some(seq),
        extras: routing.map(|routing| Box::new(Extras { routing: Some(routing), ..Extras::default() })),
    }
}

impl Tally {
    fn into_reply(self, request: &Request<'_>) -> Reply {
        let summary = json!({
            "took": request.deadline.took_ms(),
            "timed_out": false,
            "total": self.total,
            "deleted": self.deleted,
            "batches": self.batches,
            "version_conflicts": self.conflicts,
            "noops": 0,
            "retries": {"bulk": self.retries, "search": 0},
            "throttled_millis": 0,
            "requests_per_second": -1.0,
            "throttled_until_millis": 0,
        });
        let status = self.failures.iter().map(|(.., failure)| failure.status).max().unwrap_or(200);
        Reply::new(status, summary.to_string().into_bytes()).extended(|out| {
            if let Some(epoch) = self.epoch {
                emit!(out, r#","_epoch":"#, epoch.0);
            }
            emit!(out, r#","failures":["#);
            separated(out, &self.failures, |out, (index, id, failure)| {
                emit!(out, r#"{"index":"#, Quoted(index), r#","id":"#, Quoted(id), r#","cause":"#);
                failure.write_cause(out);
                emit!(out, r#","status":"#, failure.status, "}");
            });
            emit!(out, "]");
        })
    }
}

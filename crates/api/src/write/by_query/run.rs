//! Takes a job through its matches, a page at each step.
//!
//! With an `Idempotency-Key`, the coordinator keeps a bookmark of the last step, and each batch has a key of its own. A
//! copy of the request goes on from the bookmark, at the same pin. So it makes the same batches, and is given the results
//! of any that have been applied. Whatever it writes is bound to the bookmark, and is refused once that has moved or gone.
//!
//! Until a batch has been applied, the request may have been refused, and so a copy starts over at a new pin.
//! The coordinator closes each pin that a bookmark has named.

use super::{Destination, Job, Task};
use crate::reply::Reply;
use crate::request::Request;
use crate::search::{Scroll, SearchBody};
use epochal_compat::Since;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_gateway::{Bookmark, Pin, ReadOptions, Reader};
use epochal_model::cost::is_too_costly;
use epochal_model::{
    Change, Epoch, Error, ErrorKind, Expect, IdempotencyKey, Index, IndexId, Provenance, Quota, Write, WriteOutcome,
    Written,
};
use epochal_platform::in_proportion_to;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::VecDeque;
use std::time::Duration;

/// The pin is renewed while the request runs. If the client goes, this is for how long it stays.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
const PAUSE_WHEN_OVERLOADED: Duration = Duration::from_millis(250);
/// The answer to a request with a key is kept in the coordinator's memory, so it lists no more than these.
const MAX_KEPT_FAILURES: usize = 10;

#[derive(Serialize, Deserialize)]
enum Stage {
    New,
    Running(Box<Progress>),
    Ended { status: u16, body: String },
}

#[derive(Serialize, Deserialize)]
struct Progress {
    scroll: Scroll,
    /// Of a copy. It stays the same, whatever its name comes to mean.
    destination: Option<(String, IndexId)>,
    /// It falls below what was asked for while the documents are too large for that.
    page_size: usize,
    counts: Counts,
}

/// What has been done so far.
#[derive(Default, Serialize, Deserialize)]
struct Counts {
    total: u64,
    created: u64,
    updated: u64,
    deleted: u64,
    batches: u64,
    conflicts: u64,
    retries: u64,
    /// The indexes, ids and errors of the batch that ended it.
    failures: Vec<(String, String, Error)>,
    /// Of the last batch.
    epoch: Option<Epoch>,
}

struct Run<'a> {
    job: &'a Job,
    request: &'a Request<'a>,
    key: Option<IdempotencyKey>,
    /// The last one, if there is a key.
    bookmark: Bookmark,
    /// Set once it, or an earlier copy, may have written something.
    has_effect: bool,
    /// The one that it has opened, unless a bookmark may name it.
    own_pin: Option<Pin>,
}

impl Job {
    pub(super) async fn run(&self, request: &Request<'_>) -> Result<Reply> {
        let (key, bookmark) = (request.key_of_whole()?, Bookmark::default());
        let mut run = Run { job: self, request, key, bookmark, has_effect: false, own_pin: None };
        let outcome = run.all_steps().await;
        run.close_own_pin().await;
        outcome.map_err(|failure| run.truthful(failure))
    }
}

impl Run<'_> {
    async fn all_steps(&mut self) -> Result<Reply> {
        let mut stage = Stage::New;
        let mut step = 0;
        let mut lost_pin = None;
        loop {
            if let Some(key) = self.key {
                stage = self.keep(key, step, &stage).await?;
                step = self.bookmark.step;
            }
            let unused_pin = match &stage {
                Stage::Running(progress) if progress.counts.batches == 0 => Some(progress.scroll.pin()),
                _ => None,
            };
            let next = match stage {
                Stage::New => self.begin().await,
                Stage::Running(progress) => holding(self.request, progress.scroll.pin(), self.advance(progress)).await,
                Stage::Ended { status, body } => return Ok(Reply::new(status, body.into_bytes())),
            };
            stage = match next {
                // The bookmark stays, for a gateway that can cut the batch as the first one did.
                Err(failure) if failure.is_key_reused() => {
                    let reason = "another copy of this request wrote a batch that is too large for this gateway";
                    return Err(ErrorKind::OutcomeUnknown.because(reason).into());
                }
                // This gateway has stalled. If a batch was applied after all, the old bookmark stands, and fails again.
                Err(failure)
                    if self.key.is_some()
                        && failure.is_pin_missing()
                        && unused_pin.is_some()
                        && unused_pin != lost_pin =>
                {
                    lost_pin = unused_pin;
                    Stage::New
                }
                Err(failure) if self.key.is_some() && failure.is_final() => ended(self.truthful(failure).into()),
                next => next?,
            };
            step += 1;
        }
    }

    /// Has a bookmark kept, and gives the stage that holds, which may be another copy's.
    async fn keep(&mut self, key: IdempotencyKey, step: u64, stage: &Stage) -> Result<Stage> {
        let Run { request, .. } = *self;
        let encode = |stage: &Stage| serde_json::to_vec(stage).expect("plain values serialize");
        let decode = |kept: &Bookmark| serde_json::from_slice::<Stage>(&kept.state).map_err(|_| Failure::panic());
        let pin = if let Stage::Running(progress) = stage { Some(progress.scroll.pin()) } else { None };
        let starts_over = step > 0 && matches!(stage, Stage::New);
        let own = Bookmark { began: self.bookmark.began, step, starts_over, pin, state: encode(stage) };
        let kept = request.gateway.bookmark(own.clone(), key, request.deadline.left()).await;
        if kept.as_ref().err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
            self.own_pin.take_if(|own| Some(*own) == pin);
        }
        let mut kept = kept?;
        if let Stage::Running(earlier) = decode(&kept)?
            && (step, earlier.counts.batches) == (0, 0)
        {
            let state = encode(&Stage::New);
            let anew = Bookmark { began: kept.began, step: kept.step + 1, starts_over: true, pin: None, state };
            kept = request.gateway.bookmark(anew, key, request.deadline.left()).await?;
        }
        let stage = decode(&kept)?;
        self.has_effect |= matches!(stage, Stage::Running(_)) && kept != own;
        self.bookmark = kept;
        Ok(stage)
    }

    async fn close_own_pin(&mut self) {
        if let Some(pin) = self.own_pin.take() {
            self.request.gateway.abandon_pin(pin, self.request.deadline.left()).await;
        }
    }

    /// Any other kind of failure would tell the client that nothing was done.
    fn truthful(&self, failure: Failure) -> Failure {
        if !self.has_effect {
            return failure;
        }
        let reason = format!("stopped part of the way through: {}", failure.reason);
        Failure::from(ErrorKind::OutcomeUnknown.because(reason)).for_request(self.key.is_some())
    }

    async fn begin(&mut self) -> Result<Stage> {
        self.close_own_pin().await;
        let search = &self.job.search;
        let mut first = search.with_size(1);
        if let (Task::Copy(destination), Some(_)) = (&self.job.task, self.key) {
            // An earlier copy of this request may have made it, with a name or an alias that fits the source.
            first.leaves_out = Some((destination.index.clone(), self.bookmark.began));
        }
        let (mut scroll, has_work) = loop {
            let account = self.request.account.part();
            let Some(begun) = Scroll::begin(self.request, &account, &first, KEEP_ALIVE).await? else {
                return Ok(self.end(Counts::default()));
            };
            match (begun.has_ended, !begun.page.value.documents.is_empty() && self.job.max_docs > 0) {
                (false, has_work) => break (begun.scroll, has_work),
                (true, false) => return Ok(self.end(Counts::default())),
                // Its matches cannot be read, but those of a later epoch may.
                (true, true) => {}
            }
        };
        self.own_pin = Some(scroll.pin());
        scroll.rewind();
        let destination = match &self.job.task {
            Task::Copy(destination) => {
                match holding(self.request, scroll.pin(), self.find(destination, &scroll, &first, has_work)).await? {
                    None => return Ok(self.end(Counts::default())),
                    found => found,
                }
            }
            Task::Delete | Task::Update(_) => None,
        };
        // Reading that page again could only fail, if the pin has ended since.
        if !has_work {
            return Ok(self.end(Counts::default()));
        }
        let progress = Progress { scroll, destination, page_size: search.size(), counts: Counts::default() };
        Ok(Stage::Running(progress.into()))
    }

    /// A destination that is missing is created, unless there is nothing to copy.
    async fn find(
        &self,
        destination: &Destination,
        scroll: &Scroll,
        search: &SearchBody,
        has_work: bool,
    ) -> Result<Option<(String, IndexId)>> {
        let Run { request, .. } = *self;
        let key = self.key.map(|key| self.bookmark.bind(key, key));
        let look_up = |expect| request.gateway.destination(&destination.index, expect, key, request.deadline.left());
        let found = match look_up(if destination.needs_alias { Expect::Alias } else { Expect::Index }).await {
            Err(error) if error.kind == ErrorKind::IndexNotFound && !destination.needs_alias => {
                if !has_work {
                    return Ok(None);
                }
                look_up(Expect::Nothing).await
            }
            found => found,
        };
        let (name, id) = found.map_err(|error| Failure::from(error).about(&destination.index))?;
        if scroll.indexes(request, search).await?.iter().any(|source| source.id == id) {
            return Err(Failure::invalid(&format!("reindex cannot write into an index its reading from [{name}]")));
        }
        Ok(Some((name, id)))
    }

    async fn advance(&mut self, mut progress: Box<Progress>) -> Result<Stage> {
        let has_more = loop {
            let batches = progress.counts.batches;
            let failure = match self.write_page(&mut progress).await {
                Ok(has_more) => break has_more,
                // Reading the page again would repeat some of its writes.
                Err(failure) if progress.counts.batches > batches => return Err(failure),
                Err(failure) => failure,
            };
            // A copy at a gateway with less memory may have written a shorter page, which halving comes to.
            let is_too_large = (failure.is_over_budget() || failure.is_key_reused()) && progress.page_size > 1;
            if !is_too_large {
                self.wait_out(failure, &mut progress).await?;
            }
            // Copies of a request must cut the same pages, whatever load each of them meets.
            if is_too_large || self.key.is_none() {
                progress.page_size = progress.page_size.div_ceil(2);
            }
        };
        let Counts { failures, .. } = &progress.counts;
        if !has_more || !failures.is_empty() || progress.counts.written() >= self.job.max_docs {
            return Ok(self.end(progress.counts));
        }
        progress.page_size = self.job.search.size().min(progress.page_size + progress.page_size.div_ceil(8));
        Ok(Stage::Running(progress))
    }

    /// Pauses if a failure is an overload. The client can wait by itself, as long as there is nothing to leave half done.
    async fn wait_out(&self, failure: Failure, progress: &mut Progress) -> Result<()> {
        if failure.status != 429 || !self.has_effect {
            return Err(failure);
        }
        progress.counts.retries += 1;
        tokio::time::sleep(PAUSE_WHEN_OVERLOADED.min(self.request.deadline.left())).await;
        self.request.meter().check_time().map_err(|_| failure)
    }

    /// Tells whether there was one. If it fails, the scroll stays where it was.
    async fn write_page(&mut self, progress: &mut Progress) -> Result<bool> {
        let Run { job, request, .. } = *self;
        let account = request.account.part();
        let search = job.search.with_size(progress.page_size);
        let mut advanced = progress.scroll.clone();
        let page = advanced.next(request, &account, &search, None).await?.value;
        progress.counts.total = page.total().0.min(job.max_docs);
        if page.documents.is_empty() {
            return Ok(false);
        }
        let index = progress.destination.clone().unwrap_or_else(|| (page.indexes[0].name.clone(), page.indexes[0].id));
        let meter = request.meter().on(&account);
        let bytes = account.charged() + job.task.added_bytes() * page.documents.len();
        let writes = page.documents.into_iter().map(|document| {
            let written = document.epoch;
            Ok((job.task.write(&index, page.indexes[0].id, document, meter)?, written))
        });
        let mut left = in_proportion_to(bytes, || writes.collect::<Result<VecDeque<_>>>())?;
        // Others' writes wait while a batch is applied. It is the page that shrinks, so that copies cut the same batches.
        let size: usize = left.iter().map(|(write, _)| write.action.bytes() + write.option_bytes()).sum();
        if left.len() > 1 && size > Quota::Body.of(request.gateway.memory()) {
            return Err(ErrorKind::OverBudget.because("a batch may be no larger than a bulk").into());
        }

        let first_batch = progress.counts.batches;
        let mut at_once = left.len();
        while !left.is_empty() && progress.counts.written() < job.max_docs && progress.counts.failures.is_empty() {
            let room = usize::try_from(job.max_docs - progress.counts.written()).unwrap_or(usize::MAX);
            let batch = Vec::from_iter(left.iter().take(at_once.min(room)).map(|(write, _)| write.clone()));
            let (count, key) = (batch.len(), self.key_of(&batch, progress));
            let (timeout, mut was_decided) = (request.deadline.left(), false);
            let written = request.gateway.write_noting(&account, batch, key, timeout, &mut was_decided).await;
            // A copy does not start over after any try at a batch, even one that has changed nothing.
            self.has_effect |= key.is_some() && was_decided;
            let outcomes = match written {
                Ok(outcomes) => outcomes,
                Err(error) if progress.counts.batches == first_batch => return Err(error.into()),
                Err(error) if error.kind == ErrorKind::OverBudget && count > 1 => {
                    at_once = count / 2;
                    continue;
                }
                Err(error) => {
                    self.wait_out(error.into(), progress).await?;
                    continue;
                }
            };
            progress.counts.batches += 1;
            self.has_effect |= outcomes.iter().any(|outcome| outcome.result.is_ok());
            let mut unpaid = Vec::new();
            for ((mut write, written), outcome) in left.drain(..count).zip(outcomes) {
                match &outcome.result {
                    Err(error)
                        if is_too_costly(error) && self.vouch_for(&mut write, &page.indexes[0], written).await? =>
                    {
                        unpaid.push((write, written));
                    }
                    Err(Error { kind: ErrorKind::NoRoom, .. }) if count > 1 => unpaid.push((write, written)),
                    _ => self.count(&index.0, outcome, &mut progress.counts),
                }
            }
            // The next batch is as large as what this epoch could pay for.
            at_once = if unpaid.is_empty() { 2 * count } else { (count - unpaid.len()).max(1) };
            unpaid.into_iter().rev().for_each(|write| left.push_front(write));
        }
        progress.scroll = advanced;
        Ok(true)
    }

    /// For a document that is too costly for a new one, as it may have become since its index accepted it. Tells
    /// whether it is worth another try.
    async fn vouch_for(&self, write: &mut Write, source: &Index, written: Epoch) -> Result<bool> {
        let has_been_vouched_for = write.extras.as_ref().is_some_and(|extras| extras.provenance.0.is_some());
        if has_been_vouched_for || !matches!(self.job.task, Task::Copy(_)) {
            return Ok(false);
        }
        let name = &write.index;
        let options = ReadOptions { min_epoch: None, pin: None, timeout: self.request.deadline.left() };
        let look_up = |reader: Reader| async move { reader.index(name) };
        let destination = self.request.gateway.read(options, look_up).await?.value;
        let shared = destination.schema.fields_shared_with(&source.schema);
        let extent = source.schema.extent_at(written).unwrap_or(source.schema.extent());
        let had = |name: &str| source.schema.find(name).is_some_and(|(id, _)| usize::from(id.0) < extent.fields);
        let indexed =
            shared.iter().copied().filter(|id| had(&destination.schema.fields[usize::from(id.0)].name)).collect();
        write.extras.get_or_insert_default().provenance = Since(Some(Provenance::Copy { shared, indexed }));
        Ok(true)
    }

    /// A copy that has had to cut its batches otherwise is refused at the first that differs.
    fn key_of(&self, batch: &[Write], progress: &Progress) -> Option<IdempotencyKey> {
        let name = json!([self.key?.key.to_string(), progress.scroll.pin().token, progress.counts.batches]);
        let ids = Vec::from_iter(batch.iter().flat_map(|write| &write.id).map(String::as_bytes));
        Some(self.bookmark.bind(self.key?, IdempotencyKey::new(name.to_string().as_bytes(), &ids)))
    }

    fn count(&self, index: &str, WriteOutcome { id, epoch, result, .. }: WriteOutcome, counts: &mut Counts) {
        counts.epoch = Some(epoch);
        match result {
            Ok(Written { change: Change::Created, .. }) => counts.created += 1,
            Ok(Written { change: Change::Deleted, .. }) => counts.deleted += 1,
            Ok(_) => counts.updated += 1,
            Err(mut error) => {
                // A match whose index has been deleted has changed, like one that was deleted by itself.
                if error.kind == ErrorKind::IndexNotFound && !matches!(self.job.task, Task::Copy(_)) {
                    error.kind = ErrorKind::VersionConflict;
                }
                let is_conflict = error.kind == ErrorKind::VersionConflict;
                counts.conflicts += u64::from(is_conflict);
                if !(is_conflict && self.job.proceeds_on_conflicts) {
                    self.request.account.overdraw(4 * (index.len() + id.len() + error.reason.len()));
                    counts.failures.push((index.into(), id, error));
                }
            }
        }
    }

    fn end(&self, counts: Counts) -> Stage {
        let mut summary = json!({
            "took": self.request.deadline.took_ms(),
            "timed_out": false,
            "total": counts.total,
            "deleted": counts.deleted,
            "batches": counts.batches,
            "version_conflicts": counts.conflicts,
            "noops": 0,
            "retries": {"bulk": counts.retries, "search": 0},
            "throttled_millis": 0,
            "requests_per_second": -1.0,
            "throttled_until_millis": 0,
        });
        if matches!(self.job.task, Task::Copy(_)) {
            summary["created"] = counts.created.into();
        }
        if !matches!(self.job.task, Task::Delete) {
            summary["updated"] = counts.updated.into();
        }
        let has_written = counts.written() > 0;
        let mut failures =
            Vec::from_iter(counts.failures.into_iter().map(|(index, id, it)| (index, id, Failure::from(it))));
        // A 409 is known to leave the work half done. Any other refusal would say that nothing was.
        let half_done = failures.iter().find(|(.., failure)| has_written && failure.status != 409);
        let half_done = half_done.map(|(.., failure)| self.truthful(failure.clone()));
        let status = failures.iter().map(|(.., failure)| failure).chain(&half_done).map(|it| it.status).max();
        if self.key.is_some() {
            failures.truncate(MAX_KEPT_FAILURES);
        }
        ended(Reply::new(status.unwrap_or(200), summary.to_string().into_bytes()).extended(|out| {
            if let Some(epoch) = counts.epoch {
                emit!(out, r#","_epoch":"#, epoch.0);
            }
            if let Some(failure) = &half_done {
                emit!(out, r#","status":"#, failure.status, ",");
                failure.write_error(out);
            }
            emit!(out, r#","failures":["#);
            separated(out, &failures, |out, (index, id, failure)| {
                emit!(out, r#"{"index":"#, Quoted(index), r#","id":"#, Quoted(id), r#","cause":"#);
                failure.write_cause(out);
                emit!(out, r#","status":"#, failure.status, "}");
            });
            emit!(out, "]");
        }))
    }
}

impl Counts {
    fn written(&self) -> u64 {
        self.created + self.updated + self.deleted
    }
}

/// One page may take many times the keep-alive to write.
async fn holding<T>(request: &Request<'_>, pin: Pin, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = work => done,
        never = request.gateway.keep_open(pin, KEEP_ALIVE) => match never {},
    }
}

fn ended(reply: Reply) -> Stage {
    let (status, body) = reply.into_parts();
    Stage::Ended { status, body: String::from_utf8(body).expect("JSON is UTF-8") }
}

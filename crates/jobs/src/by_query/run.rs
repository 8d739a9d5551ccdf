//! Takes a write by a query through its matches, a page at each step.
//!
//! A step that is taken again reads the same page at the same pin. So it makes the same batches, and is given the results
//! of any that have been applied.

use super::{ByQuery, Destination, Plan, Task};
use crate::fractions::{NewNumbers, Seen};
use crate::{Job, Stage, Step};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::shared::Scroll;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_gateway::{Gateway, JobEffect, Pin, RoutedAlias, is_too_long_a_page};
use epochal_model::cost::is_too_costly;
use epochal_model::{
    Account, Change, Epoch, Error, ErrorKind, Expect, IdempotencyKey, Index, IndexId, Quota, Write, WriteOutcome,
    Written,
};
use epochal_platform::in_proportion_to;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// The pin is renewed while a step runs. If the gateway goes before it has kept a bookmark, this is for how long it stays.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// An answer that is kept in the coordinator's memory lists no more than these.
const MAX_KEPT_FAILURES: usize = 10;
/// Stands for a destination that is missing. No index has this number.
const NOT_MADE: IndexId = IndexId(0);

/// It fixes all that a step depends on: the scroll has the epoch, and so the mappings, and the time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    scroll: Scroll,
    /// The indexes that the request's names meant when it began.
    #[serde(default)]
    sources: Vec<IndexId>,
    /// The source of its script at that time, if that is a stored one.
    #[serde(default)]
    stored_script: Option<String>,
    #[serde(default)]
    made_at_ms: u64,
    /// Of a copy. It stays the same, whatever its name comes to mean. A copy with a script
    /// makes a missing one only once it has something to write there.
    destination: Option<(String, IndexId)>,
    /// Set if that name is an alias with a routing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    routed: Option<RoutedAlias>,
    /// It falls below what was asked for while the documents are too large for that.
    page_size: usize,
    counts: Counts,
    #[serde(default)]
    look_ahead: LookAhead,
    #[serde(default)]
    fractions: Seen,
}

impl Progress {
    /// A write as it is sent. It passes the destination's alias by, which may have moved since.
    fn aim(&self, write: &Write) -> Write {
        let mut aimed = write.clone();
        let given = write.extras.as_ref().and_then(|extras| extras.routing.as_ref());
        // The alias refuses one that has another routing.
        if let (Some(RoutedAlias { index, routing }), Expect::Same(_)) = (&self.routed, write.expect)
            && given.is_none_or(|given| given == routing)
        {
            aimed.index.clone_from(index);
            aimed.extras.get_or_insert_default().routing = Some(routing.clone());
        }
        aimed
    }
}

/// A request looks through the rest of its matches for [fractions](crate::fractions) once, when it first needs to.
#[derive(Clone, Default, Serialize, Deserialize)]
enum LookAhead {
    #[default]
    NotNeeded,
    /// With the number of writes that it has seen.
    At(Scroll, u64),
    Done,
}

/// What has been done so far.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Counts {
    total: u64,
    created: u64,
    updated: u64,
    deleted: u64,
    batches: u64,
    conflicts: u64,
    #[serde(default)]
    noops: u64,
    retries: u64,
    /// The indexes, ids and errors of the batch that ended it.
    failures: Vec<(String, String, Error)>,
    /// Of the last batch.
    epoch: Option<Epoch>,
}

impl<const VERB: usize> Job for ByQuery<VERB> {
    const KIND: &'static str =
        ["indices:data/write/delete/byquery", "indices:data/write/update/byquery", "indices:data/write/reindex"][VERB];
    const REPLAYS: bool = true;
    const MAY_BE_UNRECORDED: bool = true;

    type Context = ();
    type Cursor = Progress;

    fn parse((): &(), request: &mut Request<'_>) -> Result<Self> {
        super::parse(VERB, request).map(ByQuery)
    }

    fn description(&self) -> String {
        let Plan { source, task, .. } = &self.0;
        match task {
            Task::Delete => format!("delete-by-query [{source}]"),
            Task::Update => format!("update-by-query [{source}]"),
            Task::Copy(destination) => format!("reindex from [{source}] to [{}]", destination.index),
        }
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        // Its bookmark is gone with its pin, and to start over would write some documents twice.
        if step.has_run_as_a_task() {
            return Err(indexes_changed());
        }
        Run { job: &self.0, step }.begin().await
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        let (gateway, pin) = (step.gateway().clone(), progress.scroll.pin());
        // The pin of a task does not expire, and the task's client knows that its matches have been chosen.
        let is_unused = step.key.is_some() && !step.is_on_record() && Self::may_start_over(progress);
        let may_start_over = is_unused && self.0.lost.as_ref().and_then(Self::pin) != Some(pin);
        match holding(&gateway, pin, Run { job: &self.0, step }.advance(progress)).await {
            // This gateway has stalled. If a batch was applied after all, the old bookmark stands, and fails again.
            Err(failure) if failure.is_pin_missing() && may_start_over => {
                self.0.lost = Some(progress.clone());
                Ok(Some(Stage::New))
            }
            outcome => outcome,
        }
    }

    fn cancel(&self, step: &Step, progress: &Progress) -> Option<Stage<Progress>> {
        Some(self.0.end(step, progress.counts.clone(), true))
    }

    fn progress(&self, progress: &Progress) -> Json {
        progress.counts.to_json()
    }

    fn pin(progress: &Progress) -> Option<Pin> {
        Some(progress.scroll.pin())
    }

    fn may_start_over(progress: &Progress) -> bool {
        progress.counts.batches == 0
    }

    fn made_at_ms(progress: &Progress) -> u64 {
        progress.made_at_ms
    }
}

/// What some matches come to.
struct Page {
    /// The scroll behind them.
    advanced: Scroll,
    /// Of the whole request.
    total: u64,
    /// Their index, unless there are none.
    source: Option<Arc<Index>>,
    matches: usize,
    /// Each with the epoch of its match.
    writes: VecDeque<(Write, Epoch)>,
}

struct Run<'a> {
    job: &'a Plan,
    step: &'a mut Step,
}

impl Run<'_> {
    async fn begin(&mut self) -> Result<Stage<Progress>> {
        let search = &self.job.search;
        let mut first = search.with_size(1);
        if let (Task::Copy(destination), Some(first_seen)) = (&self.job.task, self.step.first_seen()) {
            // An earlier copy of this request may have made it, with a name or an alias that fits the source.
            first.leaves_out = Some((destination.index.clone(), first_seen));
        }
        let (scroll, indexes, has_work) = loop {
            let request = self.step.request();
            let account = request.account.part();
            let Some(begun) = Scroll::begin(&request, &account, &first, (KEEP_ALIVE, None)).await? else {
                return Ok(self.end(Counts::default()));
            };
            let has_work = !begun.page.value.hits.documents.is_empty() && self.job.max_docs > 0;
            let mut scroll = begun.scroll;
            drop(request);
            self.step.note_pin(scroll.pin());
            scroll.rewind();
            if !has_work && !matches!(self.job.task, Task::Copy(_)) {
                return Ok(self.end(Counts::default()));
            }
            match scroll.indexes(&self.step.request(), &first).await {
                // This gateway has stalled, or the index has gone. Nothing rests on that pin yet.
                Err(failure) if failure.is_pin_missing() => {}
                indexes => break (scroll, indexes?, has_work),
            }
        };
        let sources = Vec::from_iter(indexes.iter().map(|index| index.id));
        let may_wait = self.job.script.is_some();
        let (destination, routed) = match (&self.job.task, &self.job.lost) {
            (_, Some(lost)) if lost.sources != sources => return Err(indexes_changed()),
            (_, Some(lost)) => (lost.destination.clone(), lost.routed.clone()),
            (Task::Copy(destination), None) => {
                let found = self.find(destination, &sources, has_work && !may_wait);
                holding(self.step.gateway(), scroll.pin(), found).await?
            }
            (Task::Delete | Task::Update, None) => (None, None),
        };
        // Reading that page again could only fail, if the pin has ended since.
        if !has_work {
            return Ok(self.end(Counts::default()));
        }
        let counts = Counts { total: scroll.total().min(self.job.max_docs), ..Counts::default() };
        let (stored_script, page_size, made_at_ms) = (self.stored_script().await?, search.size(), 0);
        let (look_ahead, fractions) = Default::default();
        let mut progress = Progress {
            scroll,
            sources,
            stored_script,
            made_at_ms,
            destination,
            routed,
            page_size,
            counts,
            look_ahead,
            fractions,
        };
        if let Some(Destination { index, .. }) = self.job.missing_destination(&progress) {
            epochal_model::check_index_name(index).map_err(|error| Failure::from(error).about(index))?;
            let (account, pin) = (self.step.request().account.part(), progress.scroll.pin());
            // The first step meets any failure again.
            let try_out = async {
                let Ok(page) = self.read_page(&progress, &account).await else { return Ok(false) };
                self.make_destination_for(&page, &mut progress).await
            };
            holding(self.step.gateway(), pin, try_out).await?;
        }
        self.announce(&progress);
        Ok(Stage::Running(progress))
    }

    /// Has a switch of the indexes that it writes to wait, from the bookmark on that puts it on record.
    fn announce(&mut self, progress: &Progress) {
        let written = match self.job.task {
            Task::Copy(_) => progress.destination.iter().map(|&(_, id)| id).collect(),
            Task::Delete | Task::Update => progress.sources.clone(),
        };
        self.step.ask_for(JobEffect::WriteTo(written));
    }

    async fn stored_script(&self) -> Result<Option<String>> {
        let (Some(script), request) = (&self.job.script, self.step.request()) else { return Ok(None) };
        script.look_up(request.gateway, request.meter().on(&request.account.part()), self.step.time_left()).await
    }

    /// Tells whether the page is the first that needs it.
    async fn make_destination_for(&self, page: &Page, progress: &mut Progress) -> Result<bool> {
        let is_needed = page.writes.iter().any(|(write, _)| write.expect == Expect::Same(NOT_MADE));
        let Some(destination) = self.job.missing_destination(progress).filter(|_| is_needed) else { return Ok(false) };
        (progress.destination, progress.routed) = self.find(destination, &progress.sources, true).await?;
        Ok(true)
    }

    /// A destination that is missing is created if it `is_needed`.
    async fn find(
        &self,
        destination: &Destination,
        sources: &[IndexId],
        is_needed: bool,
    ) -> Result<(Option<(String, IndexId)>, Option<RoutedAlias>)> {
        let request = &self.step.request();
        let key = self.step.key.map(|key| self.step.bookmark.bind(key, key));
        let look_up = |expect| request.gateway.destination(&destination.index, expect, key, request.deadline.left());
        let found = match look_up(if destination.needs_alias { Expect::Alias } else { Expect::Index }).await {
            Err(error) if error.kind == ErrorKind::IndexNotFound && !destination.needs_alias => {
                if !is_needed {
                    return Ok((None, None));
                }
                look_up(Expect::Nothing).await
            }
            found => found,
        };
        let ((name, id), routed) = found.map_err(|error| Failure::from(error).about(&destination.index))?;
        if sources.contains(&id) {
            return Err(Failure::invalid(&format!("reindex cannot write into an index its reading from [{name}]")));
        }
        Ok((Some((name, id)), routed))
    }

    async fn advance(&mut self, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        let has_more = loop {
            let batches = progress.counts.batches;
            let failure = match self.write_page(progress).await {
                Ok(has_more) => break has_more,
                // Reading the page again would repeat some of its writes.
                Err(failure) if progress.counts.batches > batches => return Err(failure),
                Err(failure) => failure,
            };
            // A copy at a gateway with less memory may have written a shorter page, which halving comes to.
            let is_too_large = (failure.is_over_budget() || failure.is_key_reused()) && progress.page_size > 1;
            if !is_too_large {
                self.wait_out(failure, progress).await?;
            }
            // Copies of a request must cut the same pages, whatever load each of them meets.
            if is_too_large || self.step.key.is_none() {
                progress.page_size = progress.page_size.div_ceil(2);
            }
        };
        let Counts { failures, .. } = &progress.counts;
        if !has_more || !failures.is_empty() || progress.counts.written() >= self.job.max_docs {
            return Ok(Some(self.end(progress.counts.clone())));
        }
        progress.page_size = self.job.search.size().min(progress.page_size + progress.page_size.div_ceil(8));
        progress.made_at_ms = self.step.took_ms();
        self.announce(progress);
        Ok(None)
    }

    async fn wait_out(&mut self, failure: Failure, progress: &mut Progress) -> Result<()> {
        self.step.wait_out(failure).await?;
        progress.counts.retries += 1;
        Ok(())
    }

    async fn read_page(&self, progress: &Progress, account: &Account) -> Result<Page> {
        let (job, request) = (self.job, &self.step.request());
        let search = job.search.with_size(progress.page_size);
        let is_ahead = matches!(progress.look_ahead, LookAhead::At(..));
        let mut advanced =
            if let LookAhead::At(ahead, _) = &progress.look_ahead { ahead } else { &progress.scroll }.clone();
        let page = advanced.next(request, account, &search, None).await?.value;
        let total = page.hits.total().0.min(job.max_docs);
        if page.hits.documents.is_empty() {
            return Ok(Page { advanced, total, source: None, matches: 0, writes: VecDeque::new() });
        }
        let unmade = job.missing_destination(progress).map(|destination| (destination.index.clone(), NOT_MADE));
        let index = progress.destination.clone().or(unmade);
        let index = index.unwrap_or_else(|| (page.hits.indexes[0].name.clone(), page.hits.indexes[0].id));
        let mut meter = request.meter().on(account);
        if job.script.is_some() {
            // A request keeps the rules that it began with, though an upgrade is finished meanwhile.
            meter.cluster_version = advanced.cluster_version(request).await?;
        }
        let script = match &job.script {
            Some(script) => Some(script.at(progress.scroll.now(), progress.stored_script.clone(), meter)?),
            None => None,
        };
        // Nothing tells beforehand how long a script takes.
        let (bytes, matches) =
            (if script.is_some() { usize::MAX } else { account.charged() }, page.hits.documents.len());
        let writes = page.hits.documents.into_iter().map(|document| {
            let written = document.epoch;
            let write = match &script {
                Some(script) => match job.task.write_edited(script, &index, &page.hits.indexes[0], document, meter) {
                    // The pages before this one are still to be written.
                    Err(failure) if is_ahead && failure.is_final() && !failure.is_over_budget() => None,
                    write => write?,
                },
                None => Some(job.task.write(&index, document)),
            };
            Ok(write.map(|write| (write, written)))
        });
        let writes = in_proportion_to(bytes, || writes.filter_map(Result::transpose).collect::<Result<_>>())?;
        Ok(Page { advanced, total, source: Some(page.hits.indexes[0].clone()), matches, writes })
    }

    /// Tells whether there may be another. If it fails, the scroll stays where it was.
    async fn write_page(&mut self, progress: &mut Progress) -> Result<bool> {
        let (job, request) = (self.job, &self.step.request());
        let account = request.account.part();
        let page = self.read_page(progress, &account).await?;
        // A cursor must name the destination before anything is written to it.
        if self.make_destination_for(&page, progress).await? {
            return Ok(true);
        }
        let Page { advanced, total, source, matches, writes: mut left } = page;
        progress.counts.total = total;
        let Some(source) = source else {
            return Ok(matches!(std::mem::replace(&mut progress.look_ahead, LookAhead::Done), LookAhead::At(..)));
        };
        let index = progress.destination.as_ref().map_or(&source.name, |(name, _)| name).clone();
        let noops = (matches - left.len()) as u64;
        // Others' writes wait while a batch is applied. It is the page that shrinks, so that copies cut the same batches.
        let size: usize = left.iter().map(|(write, _)| write.action.bytes() + write.option_bytes()).sum();
        if left.len() > 1
            && (size > Quota::Body.of(request.gateway.memory())
                || is_too_long_a_page(left.len(), size, job.search.size())
                    && advanced.cluster_version(request).await? >= ClusterVersion::V11)
        {
            return Err(ErrorKind::OverBudget.because("a batch may be no larger than a bulk").into());
        }
        if !matches!(job.task, Task::Delete) {
            let writes = Vec::from_iter(left.iter().map(|(write, _)| write));
            let (new, original) = (NewNumbers::of(self.step, &account, writes).await?, &source.schema);
            let is_in_doubt =
                new.are_in_doubt((job.script.is_none() && progress.sources.len() == 1).then_some(original));
            if job.looks_ahead(progress, (&advanced, left.len() as u64), &new, is_in_doubt) {
                return Ok(true);
            }
            let writes = Vec::from_iter(left.iter_mut().map(|(write, _)| write));
            match &progress.sources[..] {
                sources @ [_, _, ..] if matches!(job.task, Task::Copy(_)) => {
                    progress.fractions.tell_of_several(self.step, new, sources, writes).await?
                }
                _ => progress.fractions.tell(new, original, writes.into_iter()),
            }
            // A name that the script has chosen is looked up only as its write is resolved.
            let sources = Arc::<[IndexId]>::from(&progress.sources[..]);
            for (write, _) in left.iter_mut().filter(|(write, _)| !matches!(write.expect, Expect::Same(_))) {
                write.extras.get_or_insert_default().copied_from = Some(sources.clone());
            }
        }

        let first_batch = progress.counts.batches;
        let mut at_once = left.len();
        while !left.is_empty() && progress.counts.written() < job.max_docs && progress.counts.failures.is_empty() {
            let room = usize::try_from(job.max_docs - progress.counts.written()).unwrap_or(usize::MAX);
            let batch = Vec::from_iter(left.iter().take(at_once.min(room)).map(|(write, _)| progress.aim(write)));
            let (count, key) = (batch.len(), self.key_of(&batch, progress));
            let (timeout, mut was_decided) = (self.step.time_left(), false);
            let written = self.step.gateway().write_noting(&account, batch, key, timeout, &mut was_decided).await;
            // A copy does not start over after any try at a batch, even one that has changed nothing.
            if key.is_some() && was_decided || written.iter().flatten().any(|outcome| outcome.result.is_ok()) {
                self.step.note_effect();
            }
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
            self.step.count(count);
            let (mut unpaid, gateway, timeout) = (Vec::new(), self.step.gateway().clone(), self.step.time_left());
            for ((mut write, written), outcome) in left.drain(..count).zip(outcomes) {
                match &outcome.result {
                    Err(error)
                        if is_too_costly(error)
                            && job.script.is_none()
                            && matches!(job.task, Task::Copy(_))
                            && gateway.vouch_for(&mut write, &source, written, timeout).await? =>
                    {
                        unpaid.push((write, written));
                    }
                    Err(Error { kind: ErrorKind::NoRoom, .. }) if count > 1 => unpaid.push((write, written)),
                    _ => self.count(&index, outcome, &mut progress.counts),
                }
            }
            // The next batch is as large as what this epoch could pay for.
            at_once = if unpaid.is_empty() { 2 * count } else { (count - unpaid.len()).max(1) };
            unpaid.into_iter().rev().for_each(|write| left.push_front(write));
        }
        progress.counts.noops += noops;
        progress.scroll = advanced;
        Ok(!progress.scroll.is_finished())
    }

    /// A copy that has had to cut its batches otherwise is refused at the first that differs.
    fn key_of(&self, batch: &[Write], progress: &Progress) -> Option<IdempotencyKey> {
        let name =
            |key: u128| json!([key.to_string(), progress.scroll.pin().token, progress.counts.batches]).to_string();
        let ids = Vec::from_iter(batch.iter().flat_map(|write| &write.id).map(String::as_bytes));
        self.step.key_of_batch(name, &ids)
    }

    fn count(&self, index: &str, WriteOutcome { id, epoch, result, aliased, .. }: WriteOutcome, counts: &mut Counts) {
        counts.epoch = Some(epoch);
        match result {
            Ok(Written { change: Change::Created, .. }) => counts.created += 1,
            Ok(Written { change: Change::Deleted, .. }) => counts.deleted += 1,
            Ok(_) => counts.updated += 1,
            Err(mut error) => {
                // A match whose index has been deleted has changed, like one that was deleted by itself. But if the name
                // has become an alias, as by a switch, the match may live on in a copy.
                if error.kind == ErrorKind::IndexNotFound
                    && aliased.is_none()
                    && !matches!(self.job.task, Task::Copy(_))
                {
                    error.kind = ErrorKind::VersionConflict;
                }
                let is_conflict = error.kind == ErrorKind::VersionConflict;
                counts.conflicts += u64::from(is_conflict);
                if !(is_conflict && self.job.proceeds_on_conflicts) {
                    self.step.request().account.overdraw(4 * (index.len() + id.len() + error.reason.len()));
                    counts.failures.push((index.into(), id, error));
                }
            }
        }
    }

    fn end(&self, counts: Counts) -> Stage<Progress> {
        self.job.end(self.step, counts, false)
    }
}

impl Plan {
    fn missing_destination(&self, progress: &Progress) -> Option<&Destination> {
        let Task::Copy(destination) = &self.task else { return None };
        progress.destination.is_none().then_some(destination)
    }

    /// Whether a page is only looked at for now. It is given by the scroll behind it and the number of its writes.
    fn looks_ahead(
        &self,
        progress: &mut Progress,
        (behind, writes): (&Scroll, u64),
        new: &NewNumbers,
        is_in_doubt: bool,
    ) -> bool {
        let (seen, is_first) = match progress.look_ahead {
            LookAhead::NotNeeded if is_in_doubt => (progress.counts.written() + writes, true),
            LookAhead::At(_, seen) => (seen + writes, false),
            LookAhead::NotNeeded | LookAhead::Done => return false,
        };
        progress.fractions.note(new);
        let is_last = behind.is_finished() || seen >= self.max_docs && !self.proceeds_on_conflicts;
        progress.look_ahead = if is_last { LookAhead::Done } else { LookAhead::At(behind.clone(), seen) };
        !(is_first && is_last)
    }

    fn end(&self, step: &Step, counts: Counts, is_cancelled: bool) -> Stage<Progress> {
        let mut summary = json!({"took": step.took_ms(), "timed_out": false});
        let is_shown = |name: &str| match self.task {
            Task::Delete => !matches!(name, "created" | "updated"),
            Task::Update => name != "created",
            Task::Copy(_) => true,
        };
        for (name, count) in step.with_pace(counts.to_json()).as_object().into_iter().flatten() {
            if is_shown(name) {
                summary[name] = count.clone();
            }
        }
        summary["throttled_until_millis"] = 0.into();
        if is_cancelled {
            summary["canceled"] = "by user request".into();
        }
        let has_written = counts.written() > 0;
        let mut failures =
            Vec::from_iter(counts.failures.into_iter().map(|(index, id, it)| (index, id, Failure::from(it))));
        // A 409 is known to leave the work half done. Any other refusal would say that nothing was.
        let half_done = failures.iter().find(|(.., failure)| has_written && failure.status != 409);
        let half_done = half_done.map(|(.., failure)| step.truthful(failure.clone()));
        let status = failures.iter().map(|(.., failure)| failure).chain(&half_done).map(|it| it.status).max();
        if step.key.is_some() {
            failures.truncate(MAX_KEPT_FAILURES);
        }
        Stage::ended(Reply::new(status.unwrap_or(200), summary.to_string().into_bytes()).extended(|out| {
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
    fn to_json(&self) -> Json {
        json!({
            "total": self.total,
            "updated": self.updated,
            "created": self.created,
            "deleted": self.deleted,
            "batches": self.batches,
            "version_conflicts": self.conflicts,
            "noops": self.noops,
            "retries": {"bulk": self.retries, "search": 0},
        })
    }

    fn written(&self) -> u64 {
        self.created + self.updated + self.deleted
    }
}

fn indexes_changed() -> Failure {
    let reason = "the request's point in time has ended, and its names may no longer mean the indexes that it read";
    ErrorKind::PinMissing.because(reason).into()
}

/// One page may take many times the keep-alive to write.
async fn holding<T>(gateway: &Gateway, pin: Pin, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = work => done,
        never = gateway.keep_open(pin, KEEP_ALIVE) => match never {},
    }
}

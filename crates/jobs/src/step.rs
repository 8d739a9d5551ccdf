//! What a job has to work with, and the one policy for its pace and its retries.

use bytes::Bytes;
use epochal_api::request::{Deadline, Request};
use epochal_api::warnings::Warnings;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::params::Params;
use epochal_gateway::applier::{Applier, Source};
use epochal_gateway::{Bookmark, Gateway, JobEffect, JobInfo, JobRequest, Pin, ReadOptions, Work};
use epochal_model::{Account, Application, Epoch, Error, ErrorKind, IdempotencyKey};
use epochal_platform::Backoff;
use hyper::{HeaderMap, Method, Uri};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// A job gives up once it has made no progress for so long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(10 * 60);
const BACKOFF: Backoff = Backoff(Duration::from_millis(50), Duration::from_secs(2));
/// However low its rate, a step waits no longer, as in OpenSearch.
const LONGEST_WAIT: Duration = Duration::from_secs(60 * 60);

/// A request that owns its parts, so that it can outlive its client.
pub(crate) struct Sent {
    pub gateway: Gateway,
    pub account: Account,
    pub deadline: Deadline,
    pub request: Arc<JobRequest>,
    line: (Method, Uri),
    owner: u64,
    application: Application,
    headers: HeaderMap,
    warnings: Warnings,
}

impl Sent {
    pub fn new(
        gateway: Gateway,
        request: Arc<JobRequest>,
        (owner, application): (u64, Application),
        account: Account,
        deadline: Deadline,
    ) -> Result<Sent> {
        let line = request.method.parse().ok().zip(request.path.parse().ok()).ok_or_else(Failure::panic)?;
        let (gateway, (headers, warnings)) = (gateway.for_job(), Default::default());
        Ok(Sent { gateway, account, deadline, request, line, owner, application, headers, warnings })
    }

    /// As it arrived.
    pub fn whole(&self) -> Result<Request<'_>> {
        Ok(Request { params: Params::parse(&self.request.parameters)?, body: self.request.body.clone(), ..self.bare() })
    }

    fn bare(&self) -> Request<'_> {
        Request {
            gateway: &self.gateway,
            headers: &self.headers,
            line: (&self.line.0, &self.line.1),
            owner: self.owner,
            application: self.application,
            is_admin: false,
            params: Params::default(),
            body: Bytes::new(),
            account: &self.account,
            deadline: &self.deadline,
            warnings: &self.warnings,
        }
    }

    /// A key for a request that came with none.
    pub fn random_key(&self) -> IdempotencyKey {
        let random = [(); 2].map(|()| self.gateway.host().random().to_le_bytes());
        IdempotencyKey::new(random.as_flattened(), &[]).of(self.owner).of_application(self.application)
    }
}

/// What others may learn of a run, and what it learns from the coordinator.
#[derive(Clone, Default)]
pub(crate) struct News {
    /// Whether it waits out failures, and so no longer ends with its client's `timeout`.
    pub is_retrying: bool,
    pub job: Option<JobInfo>,
    /// That of its last bookmark, if it is on record.
    pub step: u64,
    /// Whether it lets its lease run out.
    pub lets_go: bool,
}

/// A job's surroundings during a step.
pub struct Step {
    pub(crate) sent: Sent,
    /// The client's, or else one that was made up when the job went on after its first step.
    pub(crate) key: Option<IdempotencyKey>,
    pub(crate) has_clients_key: bool,
    /// The last one, if there is a key.
    pub(crate) bookmark: Bookmark,
    /// Set once it, or an earlier copy, may have written something.
    pub(crate) has_effect: bool,
    /// Whether its last step has left more to do.
    pub(crate) has_advanced: bool,
    /// The one that it has opened, unless a bookmark may name it.
    pub(crate) own_pin: Option<Pin>,
    /// What is to be done when the next cursor is kept.
    pub(crate) wanted: Option<JobEffect>,
    /// What this gateway then does.
    pub(crate) deeds: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    /// As of the last bookmark.
    pub(crate) effect: Option<std::result::Result<Epoch, Error>>,
    pub(crate) news: watch::Sender<News>,
    /// Until it has a record, which has the present one.
    rate: Option<f32>,
    /// When the last step began, and how many documents it handled.
    last: (Instant, u64),
    is_within_rate: bool,
    /// Since when every try at its present step has failed.
    pub(crate) stuck_since: Option<Instant>,
    throttled: Duration,
    backoff: Backoff,
    /// When this run began, and for how long others had run the job before.
    began: (Instant, Duration),
    /// For how long the job had run when it came on record.
    head_start: Duration,
}

/// The member of a job's progress that has its [`Times`]. Clients are not shown it.
pub(crate) const TIMES: &str = "times";

/// What the next run needs to keep a job's `took` and its rate.
#[derive(Default, Serialize, Deserialize)]
struct Times {
    head_start_ms: u64,
    /// When the last step began, by [`Step::took_ms`], and how many documents it handled.
    last: (u64, u64),
}

impl Step {
    pub(crate) fn new(sent: Sent, key: Option<IdempotencyKey>, rate: Option<f32>) -> Step {
        let age = Duration::from_millis(sent.deadline.took_ms());
        Step {
            sent,
            key,
            has_clients_key: key.is_some(),
            bookmark: Bookmark::default(),
            has_effect: false,
            has_advanced: false,
            own_pin: None,
            wanted: None,
            deeds: Mutex::default(),
            effect: None,
            news: watch::Sender::default(),
            rate,
            last: (Instant::now(), 0),
            is_within_rate: true,
            stuck_since: None,
            throttled: Duration::ZERO,
            backoff: BACKOFF,
            began: (Instant::now(), age),
            head_start: Duration::ZERO,
        }
    }

    /// Goes on with the times of earlier runs.
    pub(crate) fn inherit(&mut self, job: &JobInfo) {
        let progress: Json = serde_json::from_str(&job.progress).unwrap_or_default();
        self.throttled = Duration::from_millis(progress["throttled_millis"].as_u64().unwrap_or(0));
        let Times { head_start_ms, last: (began_ms, documents) } =
            Times::deserialize(&progress[TIMES]).unwrap_or_default();
        self.head_start = Duration::from_millis(head_start_ms);
        let (now, took) = (Instant::now(), Duration::from_millis(self.took_ms()).max(job.age + self.head_start));
        self.began = (now, took);
        if documents > 0 {
            let ago = took.saturating_sub(Duration::from_millis(began_ms));
            self.last = (now.checked_sub(ago).unwrap_or(now), documents);
        }
    }

    /// A job's progress as its record keeps it, for clients and for the run that [inherits](Self::inherit) it.
    pub(crate) fn for_record(&self, progress: Json) -> String {
        let mut progress = self.with_pace(progress);
        if self.gateway().known_cluster_version() >= ClusterVersion::V11 {
            let head_start_ms = if self.is_on_record() { self.head_start.as_millis() as u64 } else { self.took_ms() };
            let began_ms = self.took_ms().saturating_sub(self.last.0.elapsed().as_millis() as u64);
            progress[TIMES] = json!(Times { head_start_ms, last: (began_ms, self.last.1) });
        }
        progress.to_string()
    }

    /// The gateway that runs it.
    pub fn gateway(&self) -> &Gateway {
        &self.sent.gateway
    }

    /// A request without parameters or a body, which has the job's sender, account and deadline.
    pub fn request(&self) -> Request<'_> {
        self.sent.bare()
    }

    /// The timeout for whatever it calls.
    pub fn time_left(&self) -> Duration {
        self.sent.deadline.left()
    }

    /// For a read of the present.
    pub fn fresh(&self) -> ReadOptions {
        ReadOptions { min_epoch: None, pin: None, timeout: self.time_left() }
    }

    /// The `took` of its answer.
    pub fn took_ms(&self) -> u64 {
        (self.began.0.elapsed() + self.began.1).as_millis() as u64
    }

    /// The epoch in which the request was first seen, if it has a key.
    pub fn first_seen(&self) -> Option<Epoch> {
        self.key.map(|_| self.bookmark.began)
    }

    /// The key for a batch of writes, given a name that no other batch of the job has, and what the batch holds. A batch
    /// with this key is applied once, and only until the step has ended.
    pub fn key_of_batch(&self, name: impl FnOnce(u128) -> String, contents: &[&[u8]]) -> Option<IdempotencyKey> {
        let key = self.key?;
        Some(self.bookmark.bind(key, IdempotencyKey::new(name(key.key).as_bytes(), contents)))
    }

    /// A key that no batch has had. It only keeps a batch from being applied after the step has ended.
    pub fn fresh_key(&self) -> Option<IdempotencyKey> {
        self.key_of_batch(|_| self.sent.random_key().key.to_string(), &[])
    }

    /// What it applies another's changes with.
    pub fn applier<'a>(&'a self, source: Source<'a>) -> Applier<'a> {
        let (Sent { gateway, account, .. }, deadline) = (&self.sent, Instant::now() + self.time_left());
        let (fresh_key, is_cancelled) = (Box::new(|| self.fresh_key()), Box::new(|| self.is_cancelled()));
        Applier { gateway, account, source, deadline, fresh_key, is_cancelled }
    }

    /// Has something done in the very epoch in which the cursor of this step is kept, and only then.
    pub fn ask_for(&mut self, effect: JobEffect) {
        self.wanted = Some(effect);
    }

    /// Has this gateway do something if the cursor of this step is kept, and not another run's.
    pub fn once_kept(&self, deed: impl FnOnce() + Send + 'static) {
        self.deeds.lock().push(Box::new(deed));
    }

    pub(crate) fn do_deeds(&mut self, is_kept: bool) {
        self.deeds.get_mut().drain(..).filter(|_| is_kept).for_each(|deed| deed());
    }

    /// The epoch of the last thing that it has [asked for](Self::ask_for), or why that failed.
    pub fn effect(&self) -> std::result::Result<Epoch, Error> {
        self.effect.clone().unwrap_or_else(|| Err(ErrorKind::IllegalArgument.because("the job has asked for nothing")))
    }

    /// Takes note that it has opened a pin, which is closed unless a cursor comes to name it.
    pub fn note_pin(&mut self, pin: Pin) {
        self.own_pin = Some(pin);
    }

    /// Takes note that something may have been written. From then on the job waits out failures, and its time for retries is new.
    pub fn note_effect(&mut self) {
        self.has_effect = true;
        self.keep_retrying();
    }

    /// Waits for something that this gateway lacks. Meanwhile another that [is fit](crate::Job::is_fit) may take the job over.
    pub async fn without_lease<T>(&mut self, wait: impl Future<Output = T>) -> T {
        self.news.send_modify(|news| news.lets_go = true);
        let outcome = wait.await;
        self.news.send_modify(|news| news.lets_go = false);
        self.keep_retrying();
        outcome
    }

    /// Counts documents against `requests_per_second`.
    pub fn count(&mut self, documents: usize) {
        self.last.1 += documents as u64;
    }

    /// Whether the present step has counted any.
    pub(crate) fn has_counted(&self) -> bool {
        self.last.1 > 0
    }

    /// The most documents a second.
    pub fn rate(&self) -> Option<f32> {
        self.news.borrow().job.as_ref().map_or(self.rate, |job| job.rate)
    }

    /// Whether it is a task, which clients may have been told of.
    pub(crate) fn is_on_record(&self) -> bool {
        self.news.borrow().job.is_some()
    }

    /// Whether a cursor has been kept since it came on record. A request may get there just as a copy has it start over.
    pub(crate) fn has_run_as_a_task(&self) -> bool {
        self.news.borrow().job.as_ref().is_some_and(|job| !job.progress.is_empty())
    }

    /// Whether another run has ended it, as one may while this gateway is held up.
    pub async fn has_ended(&self) -> Result<bool> {
        let Some(id) = self.news.borrow().job.as_ref().map(|job| job.id) else { return Ok(false) };
        Ok(self.gateway().jobs(Some(id), self.time_left()).await?.pop().is_none_or(|job| job.answer.is_some()))
    }

    /// Whether it has been asked to stop. A step that waits for long should look.
    pub fn is_cancelled(&self) -> bool {
        self.news.borrow().job.as_ref().is_some_and(|job| job.is_cancelled)
    }

    /// Adds to a status or an answer what OpenSearch's say of the pace.
    pub fn with_pace(&self, mut object: Json) -> Json {
        let wait = self.next_turn().saturating_duration_since(Instant::now());
        object["throttled_millis"] = json!(self.throttled.as_millis() as u64);
        object["requests_per_second"] = json!(self.rate().unwrap_or(-1.0));
        object["throttled_until_millis"] = json!(wait.as_millis() as u64);
        object
    }

    /// Any other kind of failure would tell the client that nothing was done.
    pub fn truthful(&self, failure: Failure) -> Failure {
        if !self.has_effect {
            return failure;
        }
        let reason = format!("stopped part of the way through: {}", failure.reason);
        Failure::from(ErrorKind::OutcomeUnknown.because(reason)).for_request(self.has_clients_key)
    }

    /// Pauses if a failure may pass, and otherwise gives it back. The client can wait by itself, as long as there is
    /// nothing to leave half done.
    pub async fn wait_out(&mut self, failure: Failure) -> Result<()> {
        // Only a key makes it safe to send again what may have been applied, and only its result makes the counts right.
        let may_pass = match failure.status {
            429 | 503 => !self.is_cancelled(),
            _ => failure.is_outcome_unknown() && self.key.is_some(),
        };
        if may_pass { self.pause_after(failure).await } else { Err(failure) }
    }

    pub(crate) async fn pause_after(&mut self, failure: Failure) -> Result<()> {
        if !self.is_retrying() || self.time_left() <= self.backoff.0 {
            return Err(failure);
        }
        tracing::debug!("a job will try again: {}", failure.reason);
        sleep(self.backoff.pause()).await;
        Ok(())
    }

    pub(crate) fn is_retrying(&self) -> bool {
        self.news.borrow().is_retrying
    }

    pub(crate) fn keep_retrying(&mut self) {
        self.sent.deadline = Deadline::at(self.sent.deadline.now);
        self.sent.deadline.set(TIMEOUT);
        self.backoff = BACKOFF;
        self.news.send_if_modified(|news| !std::mem::replace(&mut news.is_retrying, true));
    }

    /// Whether the present step may handle documents that count against the rate.
    pub fn is_within_rate(&self) -> bool {
        self.is_within_rate
    }

    /// Waits until the next step is within the rate, but no longer than `longest`. Then waits until the gateway has room for
    /// it beside its clients' requests.
    pub(crate) async fn take_turn(&mut self, longest: Option<Duration>, work: Option<Work>) {
        let (mut news, end) = (self.news.subscribe(), Instant::now() + longest.unwrap_or(LONGEST_WAIT));
        while Instant::now() < self.next_turn().min(end) && !self.is_cancelled() {
            let began = Instant::now();
            let _ = timeout_at(self.next_turn().min(end), news.changed()).await;
            self.throttled += began.elapsed();
        }
        if self.is_retrying() {
            self.keep_retrying();
            while let Some(Err(overloaded)) = work.map(|work| self.gateway().admit(work))
                && self.wait_out(overloaded.into()).await.is_ok()
            {}
            self.keep_retrying();
        }
        self.is_within_rate = Instant::now() >= self.next_turn() || self.is_cancelled();
        if self.is_within_rate {
            self.last = (Instant::now(), 0);
        }
    }

    fn next_turn(&self) -> Instant {
        let seconds = self.rate().map_or(0.0, |rate| self.last.1 as f64 / f64::from(rate));
        self.last.0 + Duration::from_secs_f64(seconds.min(LONGEST_WAIT.as_secs_f64()))
    }

    pub(crate) async fn close_own_pin(&mut self) {
        if let Some(pin) = self.own_pin.take() {
            self.gateway().abandon_pin(pin, self.time_left()).await;
        }
    }
}

//! Takes one job through its steps.
//!
//! Most writes by a query are small, so a job begins as a plain request. It is refused, or ends, within its client's
//! `timeout`, and leaves nothing in the coordinator unless it has an `Idempotency-Key`. If it goes on after its first step,
//! or its client does not wait, it gets a key and a record.
//!
//! With a key, the coordinator keeps a bookmark of the last step, and each batch has a key of its own. Whoever resumes the
//! job goes on from the bookmark, and whatever it writes is refused once that has moved or gone.

use crate::step::{News, TIMEOUT};
use crate::{Delays, Job, Stage, Step};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{
    Bookmark, Gateway, JOB_LEASE, JobAnswer, JobChange, JobEffect, JobId, JobState, JobStep, NewJob, RunId,
};
use epochal_model::ErrorKind;
use epochal_platform::Task;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const HEARTBEAT: Duration = Duration::from_secs(1);
/// A gateway that has not heard from the replicas in this time leaves jobs to others.
pub(crate) const LOOK_FOR_REPLICAS: Duration = Duration::from_secs(3);
/// How often a run whose client waits looks at the job, while another has the lease.
const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// A change of the lease has a bookmark refused once. So many refusals mean that a batch stands in its way.
const MAX_REFUSALS: u32 = 3;
/// Only a record keeps a bookmark and its pin from expiring. So a job that has none keeps its bookmark anew while it waits.
const RENEWAL: Duration = Duration::from_secs(15);

pub(crate) struct Run<J> {
    pub job: J,
    pub step: Step,
    pub id: RunId,
    /// Until the coordinator has been offered it.
    pub new: Option<NewJob>,
    /// Whether a client waits for the answer.
    pub is_awaited: bool,
    pub heartbeat: Option<Task>,
}

/// What is to be kept next.
struct Next<Cursor> {
    stage: Stage<Cursor>,
    /// That of the last cursor, which an ended stage no longer has.
    progress: Option<String>,
    /// If so, it is not kept if a batch has followed the last bookmark.
    is_provisional: bool,
}

impl<J: Job> Run<J> {
    /// Runs a job from its beginning, or from wherever an earlier copy of its request has left it.
    pub async fn begin(mut self) -> Result<JobAnswer> {
        let outcome = async {
            let first = Next { stage: Stage::New, progress: None, is_provisional: false };
            let stage = if self.step.key.is_some() { self.keep(0, first).await? } else { Stage::New };
            self.all_steps(stage).await
        };
        let outcome = outcome.await;
        self.step.close_own_pin().await;
        outcome.map_err(|failure| self.step.truthful(failure))
    }

    /// Runs a job whose lease it has just been given.
    pub async fn resume(mut self, state: JobState) -> Result<JobAnswer> {
        self.step.note_effect();
        let stage = self.settle(state).await?;
        self.all_steps(stage).await
    }

    async fn all_steps(&mut self, mut stage: Stage<J::Cursor>) -> Result<JobAnswer> {
        let mut refusals = 0;
        loop {
            let is_new = matches!(stage, Stage::New);
            let next = match stage {
                Stage::New => self.begin_job().await?,
                Stage::Running(cursor) => self.advance(cursor, refusals).await?,
                Stage::Ended { status, body } => return Ok(JobAnswer { status, body }),
            };
            let number = self.step.key.map_or(0, |_| self.step.bookmark.step + 1);
            if self.wants_record(&next.stage) && self.step.key.is_none() {
                self.step.key = Some(self.step.sent.random_key());
            }
            let kept = if self.step.key.is_some() { self.keep(number, next).await } else { Ok(next.stage) };
            // This gateway has stalled since it opened the pin. Nothing rests on that yet, nor on a key that it has made up.
            if is_new && kept.as_ref().is_err_and(Failure::is_pin_missing) {
                (stage, self.step.key) = (Stage::New, self.step.key.filter(|_| number > 0));
                continue;
            }
            stage = kept?;
            self.step.do_deeds(self.step.key.is_none());
            // An earlier run has applied a batch of this step, which the counts must not leave out.
            refusals = if self.step.bookmark.step >= number { 0 } else { refusals + 1 };
        }
    }

    fn wants_record(&self, stage: &Stage<J::Cursor>) -> bool {
        let must = self.new.as_ref().is_some_and(|new| new.must_be_recorded);
        match stage {
            Stage::New => false,
            Stage::Running(cursor) => must || self.step.has_advanced || !J::may_start_over(cursor),
            Stage::Ended { .. } => must,
        }
    }

    async fn begin_job(&mut self) -> Result<Next<J::Cursor>> {
        self.step.close_own_pin().await;
        let begun = self.job.begin(&mut self.step).await;
        if J::CHANGES_INDEXES && begun.as_ref().is_err_and(Failure::is_final) {
            // Its look at the indexes may have been the first to show a fence, beyond which they have changed.
            self.step.gateway().known_replication().check_takes_writes()?;
        }
        let stage = match begun {
            Err(failure) if self.step.key.is_some() && failure.is_final() => {
                self.new = None;
                Stage::ended(self.step.truthful(failure).into())
            }
            stage => stage?,
        };
        let progress = if let Stage::Running(cursor) = &stage { Some(self.progress(cursor)) } else { None };
        Ok(Next { stage, progress, is_provisional: false })
    }

    /// `refusals` counts the bookmarks in a row that it has offered in place of this one.
    async fn advance(&mut self, standing: J::Cursor, refusals: u32) -> Result<Next<J::Cursor>> {
        let of_job = J::longest_pause(&standing);
        let is_unlisted = self.step.key.is_some() && !self.step.is_on_record();
        self.step.take_turn(of_job.or(is_unlisted.then_some(RENEWAL)), J::GIVES_WAY_TO).await;
        if of_job.is_none() && !self.step.is_within_rate() {
            return Ok(Next { stage: Stage::Running(standing), progress: None, is_provisional: J::REPLAYS });
        }
        if let Some(stage) = self.cancelled(&standing).filter(|_| refusals == 0) {
            return Ok(Next { stage, progress: Some(self.progress(&standing)), is_provisional: J::REPLAYS });
        }
        let mut lacks_batch = false;
        let (stage, cursor) = loop {
            let mut cursor = standing.clone();
            let failure = match self.job.advance(&mut self.step, &mut cursor).await {
                Ok(stage) => {
                    self.step.has_advanced = stage.is_none();
                    // Only a batch's key can tell that an earlier try went otherwise. Without one, the coordinator must.
                    lacks_batch = J::REPLAYS && !self.step.has_counted();
                    if lacks_batch && refusals >= MAX_REFUSALS {
                        return self.give_up_step(&standing);
                    }
                    break (stage, cursor);
                }
                Err(failure) => failure,
            };
            // Nothing rests on a delay, and the next try may depend on it.
            self.step.wanted.take_if(|effect| !matches!(effect, JobEffect::SlowWrites(..)));
            if failure.is_key_reused() {
                return self.give_up_step(&standing);
            }
            // A bookmark renews the time for retries, even one that has made no progress.
            let is_stuck = !J::REPLAYS && self.step.stuck_since.get_or_insert_with(Instant::now).elapsed() > TIMEOUT;
            let waited =
                if self.step.key.is_some() && !is_stuck { self.step.wait_out(failure).await } else { Err(failure) };
            match waited {
                Ok(()) if J::REPLAYS => {}
                // To keep the same cursor under a new number turns away whatever this try has left on its way.
                Ok(()) => {
                    let progress = Some(self.progress(&standing));
                    return Ok(Next { stage: Stage::Running(standing), progress, is_provisional: false });
                }
                // A retry of the request goes on from the bookmark.
                Err(failure) if !failure.is_final() && !self.step.is_on_record() => return Err(failure),
                Err(failure) => {
                    let cancelled = self.cancelled(&cursor).filter(|_| !failure.is_final());
                    break (Some(cancelled.unwrap_or_else(|| self.job.fail(&self.step, &cursor, failure))), cursor);
                }
            }
        };
        self.step.stuck_since = None;
        let progress = Some(self.progress(if let Some(Stage::Running(next)) = &stage { next } else { &cursor }));
        let is_provisional = lacks_batch || matches!(stage, Some(Stage::New));
        Ok(Next { stage: stage.unwrap_or(Stage::Running(cursor)), progress, is_provisional })
    }

    /// For a step that does not come to the batch which an earlier try has applied. The bookmark stays, for a gateway that
    /// can cut the batch as the first one did, until the task is cancelled or has waited too long for one.
    fn give_up_step(&mut self, standing: &J::Cursor) -> Result<Next<J::Cursor>> {
        self.step.wanted = None;
        let reason = "another copy of this request wrote a batch that this gateway cannot repeat";
        let failure = Failure::from(ErrorKind::OutcomeUnknown.because(reason));
        let idle = Duration::from_millis(self.step.took_ms().saturating_sub(J::made_at_ms(standing)));
        if !(self.step.is_cancelled() || self.step.is_on_record() && idle > TIMEOUT) {
            return Err(failure);
        }
        let (stage, progress) = (self.job.fail(&self.step, standing, failure), Some(self.progress(standing)));
        Ok(Next { stage, progress, is_provisional: false })
    }

    fn cancelled(&self, cursor: &J::Cursor) -> Option<Stage<J::Cursor>> {
        self.step.is_cancelled().then(|| self.job.cancel(&self.step, cursor))?
    }

    fn progress(&self, cursor: &J::Cursor) -> String {
        self.step.for_record(self.job.progress(cursor))
    }

    /// Has a bookmark kept, and gives the stage that holds, which may be another run's.
    async fn keep(&mut self, number: u64, next: Next<J::Cursor>) -> Result<Stage<J::Cursor>> {
        let is_first = number == 0 && matches!(next.stage, Stage::New);
        let mut state = self.propose(number, next).await?;
        // Until a batch has been applied, the request may have been refused, and so a copy of it starts over.
        if is_first
            && state.job.is_none()
            && matches!(self.note(&state)?, Stage::Running(earlier) if J::may_start_over(&earlier))
        {
            let anew = Next { stage: Stage::New, progress: None, is_provisional: true };
            state = self.propose(self.step.bookmark.step + 1, anew).await?;
        }
        self.settle(state).await
    }

    /// Sees to it that this run may go on from a state, by waiting for the lease if another has it.
    async fn settle(&mut self, mut state: JobState) -> Result<Stage<J::Cursor>> {
        loop {
            let stage = self.note(&state)?;
            if !state.is_taken && matches!(stage, Stage::Running(_)) {
                self.step.note_effect();
            }
            let Some(job) = state.job.as_ref().filter(|job| job.answer.is_none()) else { return Ok(stage) };
            self.step.keep_retrying();
            if job.run != Some(self.id) {
                self.heartbeat = None;
                if !self.is_awaited || self.step.news.receiver_count() == 0 {
                    return Err(ErrorKind::OutcomeUnknown.because("another gateway has taken the task over").into());
                }
                sleep(LOOK_AGAIN).await;
                let hold = self.step.gateway().change_job(job.id, JobChange::Hold(self.id), JOB_LEASE).await;
                state = hold.unwrap_or(state);
                continue;
            }
            if self.heartbeat.is_none() {
                self.step.inherit(job);
                let beat = heartbeat(
                    self.step.gateway().clone(),
                    job.id,
                    self.id,
                    self.step.news.clone(),
                    Delays::of_this_job(),
                );
                self.heartbeat = Some(self.step.gateway().host().spawn(beat));
            }
            // A gateway that had not heard of the upgrade may have ended the request, but not its record.
            if state.is_taken || J::REPLAYS && !matches!(stage, Stage::Ended { .. }) {
                return Ok(stage);
            }
            let again = Next { stage, progress: None, is_provisional: false };
            state = self.propose(self.step.bookmark.step + 1, again).await?;
        }
    }

    async fn propose(&mut self, number: u64, next: Next<J::Cursor>) -> Result<JobState> {
        let Next { stage, progress, is_provisional } = next;
        let key = self.step.key.expect("only a request with a key has bookmarks");
        let pin = if let Stage::Running(cursor) = &stage { J::pin(cursor) } else { None };
        let state = serde_json::to_vec(&stage).expect("a cursor serializes");
        let began = self.step.bookmark.began;
        let bookmark = Bookmark { began, step: number, starts_over: is_provisional, pin, state };
        let new = self.new.clone().filter(|_| self.wants_record(&stage));
        let answer = if let Stage::Ended { status, body } = stage { Some(JobAnswer { status, body }) } else { None };
        let step = JobStep { run: self.id, bookmark, new, progress, answer, effect: self.step.wanted.take() };
        loop {
            // A key that was made up has no earlier attempts, however long ago its request arrived.
            let gateway = self.step.gateway().clone();
            let gateway = if self.step.has_clients_key { gateway } else { gateway.for_request(Duration::ZERO) };
            let kept = gateway.keep_step(step.clone(), key, self.step.time_left()).await;
            if kept.as_ref().err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
                self.step.own_pin.take_if(|own| Some(*own) == pin);
            }
            match kept.map_err(Failure::from) {
                Ok(state) => {
                    self.new.take_if(|_| step.new.is_some());
                    // An earlier try may have been taken.
                    let is_own = |kept: &Bookmark| (kept.step, &kept.state) == (number, &step.bookmark.state);
                    self.step.do_deeds(state.is_taken || state.bookmark.as_ref().is_some_and(is_own));
                    return Ok(state);
                }
                Err(failure) if failure.is_final() => return Err(failure),
                Err(failure) => self.step.pause_after(failure).await?,
            }
        }
    }

    /// Takes note of what the coordinator has said, and gives the stage in it.
    fn note(&mut self, JobState { bookmark, job, .. }: &JobState) -> Result<Stage<J::Cursor>> {
        self.step.effect = job.as_ref().and_then(|job| job.effect.clone());
        if job.is_some() {
            let step = bookmark.as_ref().map_or(0, |bookmark| bookmark.step);
            self.step.news.send_modify(|news| (news.job, news.step) = (job.clone(), step));
        }
        if let Some(JobAnswer { status, body }) = job.as_ref().and_then(|job| job.answer.clone()) {
            return Ok(Stage::Ended { status, body });
        }
        let forgotten = || ErrorKind::OutcomeUnknown.because("the task has ended, and its answer has been forgotten");
        self.step.bookmark = bookmark.clone().ok_or_else(forgotten)?;
        serde_json::from_slice(&self.step.bookmark.state).map_err(|_| Failure::panic())
    }
}

/// Keeps the lease during a long step or a wait, and learns of operators' orders. It lets the lease run out while the job
/// stands still and its gateway is cut off from the replicas.
async fn heartbeat(gateway: Gateway, job: JobId, run: RunId, news: watch::Sender<News>, delays: Delays) {
    let is_cut_off = AtomicBool::new(false);
    let beat = async {
        loop {
            sleep(HEARTBEAT).await;
            let lets_go = news.borrow().lets_go || is_cut_off.load(Relaxed);
            let delay = delays.oldest().filter(|_| gateway.known_cluster_version() >= ClusterVersion::V11);
            let hold = delay.map_or(JobChange::Hold(run), |reason| JobChange::HoldDelayed(run, reason));
            if !lets_go && let Ok(JobState { job: Some(job), .. }) = gateway.change_job(job, hold, JOB_LEASE).await {
                news.send_modify(|news| news.job = Some(job));
            }
        }
    };
    let look_out = async {
        loop {
            let step = news.borrow().step;
            sleep(LOOK_FOR_REPLICAS).await;
            let stands_still = news.borrow().step == step;
            is_cut_off.store(stands_still && !gateway.reaches_replicas(LOOK_FOR_REPLICAS).await, Relaxed);
        }
    };
    futures::future::join(beat, look_out).await;
}

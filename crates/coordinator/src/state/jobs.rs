//! The record of jobs. A job's cursor is a [bookmark](super::receipts), which also sees to it that nothing is applied
//! twice. The record adds what another gateway needs to go on unasked: the request, its key, and a lease.
//!
//! No answer depends on the lease. It only keeps two gateways from doing the same work.

use super::{Draft, State};
use crate::catalog::{LATEST, Limits};
use crate::job::{
    Followed, JOB_LEASE, JobAnswer, JobChange, JobEffect, JobId, JobInfo, JobRequest, JobState, JobStep, NewJob, RunId,
};
use crate::proposal::{Bookmark, Intent, Outcome};
use epochal_compat::Since;
use epochal_model::{AliasChange, Epoch, Error, ErrorKind, IdempotencyKey, IndexId, LogTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// One application may have half of the places and of the bytes that are free.
const MAX_RUNNING: usize = 200;
const MAX_REQUEST_BYTES: usize = 32 << 20;
/// Of the jobs that have ended, the latest are remembered.
const MAX_ENDED: usize = 1000;
const MAX_ANSWER_BYTES: usize = 4 << 20;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Jobs {
    last: u64,
    running: BTreeMap<JobId, Job>,
    /// In the order in which they ended.
    ended: VecDeque<Job>,
}

#[derive(Serialize, Deserialize)]
struct Job {
    info: JobInfo,
    key: IdempotencyKey,
    /// Tells apart the uses of its key.
    began: Epoch,
    recorded: LogTime,
    lease: LogTime,
    /// Until it ends.
    request: Option<Arc<JobRequest>>,
    follows: Option<Followed>,
    writes_to: Since<9, Vec<IndexId>>,
    /// It needs no change up to this epoch.
    released: Since<9, Epoch>,
}

impl PartialEq for Job {
    fn eq(&self, other: &Job) -> bool {
        self.info.id == other.info.id
    }
}

impl Job {
    fn info(&self, now: LogTime) -> JobInfo {
        if self.info.answer.is_some() {
            return self.info.clone();
        }
        let age = std::time::Duration::from_millis(now.0 - self.recorded.0);
        JobInfo { age, run: self.info.run.filter(|_| now <= self.lease), ..self.info.clone() }
    }

    /// Its source and its destination, if it is a live reindex.
    fn copies(&self) -> Option<(IndexId, IndexId)> {
        let Some(Followed::Copied(source, destination)) = self.follows else { return None };
        Some((source, destination))
    }

    fn hold(&mut self, run: RunId, now: LogTime, delay: Option<String>) {
        if self.lease_to(run, now) {
            self.info.delay = Since(delay);
        }
    }

    /// Tells whether the run has the lease now.
    fn lease_to(&mut self, run: RunId, now: LogTime) -> bool {
        if self.info.run == Some(run) || self.lease < now {
            (self.info.run, self.lease) = (Some(run), now + JOB_LEASE);
        }
        self.info.run == Some(run)
    }
}

impl Jobs {
    fn all(&self) -> impl Iterator<Item = &Job> {
        self.running.values().chain(self.ended.iter().rev())
    }

    fn has_room_for(&self, new: &NewJob, key: IdempotencyKey) -> bool {
        let weight = |job: &Job| if job.key.application == key.application { 2 } else { 1 };
        let bytes = |job: &Job| job.request.as_ref().map_or(0, |request| request.body.len());
        let taken: usize = self.running.values().map(|job| weight(job) * bytes(job)).sum();
        self.running.values().map(weight).sum::<usize>() < MAX_RUNNING
            && taken + 2 * new.request.body.len() <= MAX_REQUEST_BYTES
    }

    fn remember(&mut self, ended: Job) {
        self.ended.push_back(ended);
        let bytes = |job: &Job| job.info.answer.as_ref().map_or(0, |answer| answer.body.len());
        while self.ended.len() > MAX_ENDED || self.ended.iter().map(bytes).sum::<usize>() > MAX_ANSWER_BYTES {
            self.ended.pop_front();
        }
    }
}

impl State {
    /// One job whether or not it has ended, or else all that are running.
    pub fn jobs(&self, only: Option<JobId>) -> Vec<JobInfo> {
        let is_wanted = |job: &&Job| only.map_or(job.info.answer.is_none(), |id| id == job.info.id);
        self.jobs.0.all().filter(is_wanted).map(|job| job.info(self.time())).collect()
    }

    /// Those that are still running, each with what it follows.
    pub fn jobs_begun_before(&self, epoch: Epoch) -> impl Iterator<Item = (JobId, Option<&Followed>)> {
        self.jobs.0.running.values().filter(move |job| job.began < epoch).map(|job| (job.info.id, job.follows.as_ref()))
    }

    /// What it takes to resume a job that is running.
    pub fn request_of_job(&self, id: JobId) -> Option<(Arc<JobRequest>, IdempotencyKey)> {
        let job = self.jobs.0.running.get(&id)?;
        Some((job.request.clone()?, job.key))
    }

    pub(super) fn keep_step(
        &mut self,
        key: IdempotencyKey,
        step: JobStep,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let JobStep { run, bookmark, new, progress, answer, effect } = step;
        let now = self.time();
        let former = self.bookmark_of(key).cloned();
        let mut id = former.as_ref().and_then(|former| self.job_of(key, former));
        if id.and_then(|id| self.jobs.0.running.get_mut(&id)).is_some_and(|job| !job.lease_to(run, now)) {
            return Ok(self.state_of_job(id, former, false));
        }
        let is_lost =
            |pin| !self.pin_deadlines.contains_key(&pin) && former.as_ref().and_then(|it| it.pin) != Some(pin);
        let has_lost_its_pin = bookmark.pin.is_some_and(is_lost);
        let new = match new.filter(|_| id.is_none()) {
            // It can still begin again, as long as no client has been told of it.
            Some(NewJob { must_be_recorded: true, .. }) if has_lost_its_pin => {
                return Err(ErrorKind::PinMissing.because("the request's point in time has expired"));
            }
            Some(new) if self.jobs.0.has_room_for(&new, key) => Some(new),
            Some(NewJob { must_be_recorded: true, .. }) => {
                if let Some(JobEffect::CopyToNew(_, destination)) = effect {
                    self.discard_if_unused(destination, draft);
                }
                let reason = "there is no room for another task with a request of this size; wait for some to end";
                return Err(ErrorKind::Overloaded.because(reason));
            }
            _ => None,
        };
        let kept = match self.carry_out_once(key, Intent::Bookmark(bookmark), Limits::Enforced, draft)? {
            Outcome::Bookmarked(kept) => kept,
            other => return Ok(other),
        };
        let is_taken = former.as_ref().is_none_or(|former| former.step < kept.step);
        let is_decided = matches!(effect, Some(JobEffect::Switch(_) | JobEffect::Reveal(..)))
            || answer.as_ref().is_some_and(JobAnswer::is_final);
        if is_taken && is_decided {
            self.confirm_key(key);
        }
        if let Some(new) = new {
            id = Some(self.record_job(new, key, kept.began, run));
        }
        if let Some((id, effect)) = id.filter(|id| is_taken && self.jobs.0.running.contains_key(id)).zip(effect) {
            let outcome = self.take_effect(id, effect, draft).map(|()| self.sealed);
            self.jobs.0.running.entry(id).and_modify(|job| job.info.effect = Some(outcome));
        }
        if let Some(job) = id.filter(|_| is_taken).and_then(|id| self.jobs.0.running.get_mut(&id)) {
            job.info.progress = progress.unwrap_or(std::mem::take(&mut job.info.progress));
            if answer.is_some() {
                job.info = JobInfo { answer, run: None, delay: Since(None), ..job.info(now) };
                let id = job.info.id;
                self.end_job(id);
            }
            // A bookmark alone closes only a client's pin.
            if let Some(pin) = former.and_then(|former| former.pin).filter(|&pin| Some(pin) != kept.pin) {
                self.close_pin(pin);
            }
        }
        Ok(self.state_of_job(id, Some(kept), is_taken))
    }

    pub(super) fn change_job(&mut self, id: JobId, change: JobChange) -> Outcome {
        let now = self.time();
        let mut bookmark = None;
        if let Some(job) = self.jobs.0.running.get_mut(&id) {
            match change {
                JobChange::Hold(run) => job.hold(run, now, None),
                JobChange::HoldDelayed(run, reason) => job.hold(run, now, Some(reason)),
                JobChange::Cancel => job.info.is_cancelled = true,
                JobChange::Rethrottle(rate) => job.info.rate = rate,
            }
            let key = job.key;
            bookmark = self.bookmark_of(key).cloned();
        }
        self.state_of_job(Some(id), bookmark, false)
    }

    /// The API keys that began those which are running.
    pub(super) fn owners_of_jobs(&self) -> BTreeSet<u64> {
        self.jobs.0.running.values().filter_map(|job| job.key.owner.0).collect()
    }

    pub(super) fn cancel_jobs_of(&mut self, owner: u64) {
        for job in self.jobs.0.running.values_mut().filter(|job| job.key.owner.0 == Some(owner)) {
            job.info.is_cancelled = true;
        }
    }

    /// A job's bookmark and pin last for as long as it does, even while no gateway runs it.
    pub(super) fn prolong_jobs(&mut self) {
        for key in Vec::from_iter(self.jobs.0.running.values().map(|job| job.key)) {
            self.prolong_receipt(key);
        }
    }

    pub(super) fn is_followed_by_job(&self, index: IndexId) -> bool {
        self.followers(index).next().is_some()
    }

    pub(super) fn has_follower_of_all(&self) -> bool {
        self.jobs.0.running.values().any(|job| matches!(job.follows, Some(Followed::All)))
    }

    /// The epoch after which a continuous backup may have yet to save changes.
    pub(super) fn saved_by_backups(&self) -> Option<Epoch> {
        let backups = self.jobs.0.running.values().filter(|job| matches!(job.follows, Some(Followed::All)));
        backups.map(|job| job.released.0).min()
    }

    pub(super) fn followers(&self, index: IndexId) -> impl Iterator<Item = JobId> {
        self.following(index).map(|job| job.info.id)
    }

    /// The epoch after which a job may have yet to read an index's changes.
    pub(super) fn read_by_followers(&self, index: IndexId) -> Option<Epoch> {
        self.following(index).map(|job| job.released.0).min()
    }

    fn following(&self, index: IndexId) -> impl Iterator<Item = &Job> {
        let follows = move |job: &&Job| match job.follows {
            Some(Followed::Copied(source, _)) => source == index,
            Some(Followed::All) => true,
            None => false,
        };
        self.jobs.0.running.values().filter(follows)
    }

    /// The destination of each live reindex, by its source.
    pub(super) fn mirrors(&self) -> BTreeMap<IndexId, IndexId> {
        self.jobs.0.running.values().filter_map(Job::copies).collect()
    }

    /// A write by a query keeps to the index that it has read, so a switch would leave it half done.
    fn check_writers(&self, index: IndexId) -> Result<(), Error> {
        match self.jobs.0.running.values().find(|job| job.writes_to.0.contains(&index)) {
            Some(job) => Err(ErrorKind::VersionConflict.because(job.info.description.clone())),
            None => Ok(()),
        }
    }

    fn take_effect(&mut self, id: JobId, effect: JobEffect, draft: &mut Draft) -> Result<(), Error> {
        self.check_effect(&effect)?;
        match effect {
            JobEffect::Replicate(effect) => self.replicate((id, self.jobs.0.running[&id].info.started), effect, draft),
            JobEffect::Follow(followed) => {
                // One that lags would write old versions over what clients have written since the other's switch.
                let ends = |followed: &Followed| match *followed {
                    Followed::Copied(source, destination) => vec![source, destination],
                    Followed::All => Vec::new(),
                };
                let is_rival = |job: &Job| {
                    job.info.id != id && job.follows.iter().flat_map(ends).any(|it| ends(&followed).contains(&it))
                };
                if self.jobs.0.running.values().any(is_rival) {
                    let reason = "another reindex with a switch is using one of these indexes; see GET /_tasks";
                    return Err(ErrorKind::IllegalArgument.because(reason));
                }
                self.jobs.0.running.entry(id).and_modify(|job| job.follows = Some(followed));
                // Any change to the catalog has the change logs looked at.
                self.edit_catalog();
                Ok(())
            }
            JobEffect::CopyToNew(source, destination) => self
                .take_effect(id, JobEffect::Follow(Followed::Copied(source, destination)), draft)
                .inspect_err(|_| self.discard_if_unused(destination, draft)),
            JobEffect::HoldWrites(..) | JobEffect::SlowWrites(..) => Ok(()),
            JobEffect::Switch(switch) => {
                self.check_writers(switch.source)?;
                self.switch(switch, draft)?;
                // The destination takes clients' writes from now on, however long the job takes to end.
                self.jobs.0.running.entry(id).and_modify(|job| job.follows = None);
                Ok(())
            }
            JobEffect::WriteTo(indexes) => {
                self.jobs.0.running.entry(id).and_modify(|job| job.writes_to = Since(indexes));
                Ok(())
            }
            JobEffect::CheckWriters(index) => self.check_writers(index),
            JobEffect::CarryFields(after) => {
                if let Some((source, destination)) = self.jobs.0.running.get(&id).and_then(Job::copies) {
                    self.carry_fields(source, destination, after, draft);
                }
                Ok(())
            }
            JobEffect::Reveal(finish, saved) => self.reveal(finish, &saved),
            JobEffect::Release(through) => {
                self.jobs.0.running.entry(id).and_modify(|job| job.released = Since(through));
                self.release_changes(id, through);
                Ok(())
            }
        }
    }

    fn discard_if_unused(&mut self, index: IndexId, draft: &Draft) {
        let is_used = self.next_seqs.get(&index).is_some_and(|&next| next > self.first_seq())
            || draft.shares.iter().any(|share| share.index == index)
            || self.catalog.aliases_at(LATEST).any(|(_, aliased)| aliased == index)
            || self.mirrors().into_iter().any(|(source, mirror)| source == index || mirror == index)
            || self.check_writers(index).is_err();
        if !is_used && let Ok(name) = self.name_of(index) {
            // One that has been made read-only stays.
            let _ = self.change_aliases(vec![AliasChange::DeleteIndex(name)]);
        }
    }

    fn job_of(&self, key: IdempotencyKey, bookmark: &Bookmark) -> Option<JobId> {
        let is_it = |job: &&Job| {
            (job.began, job.key.key, job.key.body) == (bookmark.began, key.key, key.body)
                && self.keys.added.0.may_be_one(job.key.application.0, key.application.0)
        };
        self.jobs.0.all().find(is_it).map(|job| job.info.id)
    }

    fn record_job(&mut self, new: NewJob, key: IdempotencyKey, began: Epoch, run: RunId) -> JobId {
        let NewJob { kind, description, started, rate, request, .. } = new;
        let now = self.time();
        self.jobs.0.last += 1;
        let id = JobId(self.jobs.0.last);
        let (age, progress) = Default::default();
        let (is_cancelled, run, answer) = (self.is_revoked(key), Some(run), None);
        let info = JobInfo {
            id,
            kind,
            description,
            started,
            rate,
            age,
            is_cancelled,
            run,
            progress,
            answer,
            effect: None,
            delay: Since(None),
        };
        let job = Job {
            info,
            key,
            began,
            recorded: now,
            lease: now + JOB_LEASE,
            request: Some(request),
            follows: None,
            writes_to: Since::default(),
            released: Since::default(),
        };
        self.jobs.0.running.insert(id, job);
        self.count_jobs();
        id
    }

    fn end_job(&mut self, id: JobId) {
        if let Some(job) = self.jobs.0.running.remove(&id) {
            self.jobs.0.remember(Job { request: None, writes_to: Since::default(), ..job });
        }
        self.count_jobs();
    }

    fn count_jobs(&mut self) {
        self.edit_catalog().running_jobs = Since(self.jobs.0.running.len());
    }

    fn state_of_job(&self, id: Option<JobId>, bookmark: Option<Bookmark>, is_taken: bool) -> Outcome {
        let job = id.and_then(|id| self.jobs(Some(id)).pop());
        Outcome::Job(Box::new(JobState { bookmark, is_taken, job }))
    }
}

//! What gateways and the coordinator say to each other of jobs, the requests that go on after their clients have left.

use crate::Bookmark;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_model::{Epoch, Error, FillChange, IndexId, IndexTemplate, StoredScripts, WallTime};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// For so long after its runner was last heard of, nobody else may take a job.
pub const JOB_LEASE: Duration = Duration::from_secs(4);

/// Counts a cluster's jobs from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// Names one run of a job on one gateway. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// The request that began a job. A gateway that resumes the job parses it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRequest {
    /// Its method.
    pub method: String,
    /// The path of its URL.
    pub path: String,
    /// Those of the URL's parameters that are for the job's kind.
    pub parameters: String,
    /// Its body.
    pub body: Bytes,
}

/// A job that is to be put on record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewJob {
    /// Names the code that runs it.
    pub kind: String,
    /// For operators.
    pub description: String,
    /// When its request arrived.
    pub started: WallTime,
    /// The most documents a second.
    pub rate: Option<f32>,
    /// What began it.
    pub request: Arc<JobRequest>,
    /// Whether the step fails if there is no room for the job. Otherwise the job goes on without a record.
    pub must_be_recorded: bool,
}

/// The reply to the request that began a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobAnswer {
    /// Its HTTP status.
    pub status: u16,
    /// Its JSON.
    pub body: String,
}

impl JobAnswer {
    /// Whether a client is done with the request, and does not try again.
    pub(crate) fn is_final(&self) -> bool {
        self.status < 429
    }
}

/// A step of a request. It is proposed under the request's key, like a plain [`Bookmark`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStep {
    /// Who has made it.
    pub run: RunId,
    /// The cursor.
    pub bookmark: Bookmark,
    /// Set until the request is on record as a job, if it should be.
    pub new: Option<NewJob>,
    /// Its progress, as JSON for operators. `None` leaves that as it was.
    pub progress: Option<String>,
    /// Set if this ends it.
    pub answer: Option<JobAnswer>,
    /// What is to be done in the same epoch, if the bookmark is taken and the job is on record.
    pub effect: Option<JobEffect>,
}

/// Something that a job must do just once, or must know the epoch of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobEffect {
    /// Record the changes after this epoch, until the job ends or follows others.
    Follow(Followed),
    /// Have the leader keep an index's writes waiting, for up to so long.
    HoldWrites(IndexId, Duration),
    /// Have a copy take the place of its source.
    Switch(Switch),
    /// It needs no change up to this epoch any more, so drop those that nobody else follows.
    Release(Epoch),
    /// It writes to these indexes, so none of them may be switched until it ends.
    WriteTo(Vec<IndexId>),
    /// Nothing, but it fails while another job writes to this index.
    CheckWriters(IndexId),
    /// Give its destination the fields that its source has gained after this epoch.
    CarryFields(Epoch),
    /// [Follow](JobEffect::Follow) the first index to copy it to the second, which the job has made. If the job is refused,
    /// delete that again, unless somebody has come to use it.
    CopyToNew(IndexId, IndexId),
    /// Finish a restore's fills, and have its templates and scripts replace their namesakes.
    Reveal(FillChange, Arc<GlobalState>),
    /// Has each batch for the source of a live reindex wait so long, for a while. Beyond a second, bulks are rationed instead.
    SlowWrites(IndexId, Duration),
    /// From cluster version 10.
    Replicate(crate::ReplicationEffect),
}

/// What a backup holds beside its indexes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GlobalState {
    /// Of both kinds.
    pub templates: Vec<Arc<IndexTemplate>>,
    /// The stored ones.
    pub scripts: StoredScripts,
}

/// The indexes whose changes a job reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Followed {
    /// The first, which it copies to the second. No other job may be copying either, or to either.
    Copied(IndexId, IndexId),
    /// All that there are or come to be.
    All,
}

/// Moves all of one index's aliases to another, and has the first refuse writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Switch {
    /// The index that has them. It must be followed.
    pub source: IndexId,
    /// The one that gets them.
    pub destination: IndexId,
    /// The source must not have been written to after this epoch.
    pub copied_through: Epoch,
    /// Whether the source is deleted, and its name becomes one more alias.
    pub deletes_source: bool,
}

/// A change to a job that is on record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobChange {
    /// Give this run the lease, unless another has it.
    Hold(RunId),
    /// Ask its runner to stop.
    Cancel,
    /// Give it another rate, or none.
    Rethrottle(Option<f32>),
    /// Like [`JobChange::Hold`], with a [delay](JobInfo::delay). From cluster version 11.
    HoldDelayed(RunId, String),
}

/// A job, as operators see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobInfo {
    /// Its number.
    pub id: JobId,
    /// See [`NewJob`].
    pub kind: String,
    /// Likewise.
    pub description: String,
    /// Likewise.
    pub started: WallTime,
    /// Likewise.
    pub rate: Option<f32>,
    /// For how long it has run, in log time.
    pub age: Duration,
    /// Whether it has been asked to stop.
    pub is_cancelled: bool,
    /// Who has the lease.
    pub run: Option<RunId>,
    /// See [`JobStep::progress`].
    pub progress: String,
    /// Set once it has ended.
    pub answer: Option<JobAnswer>,
    /// The epoch of its last [effect](JobStep::effect), or why that failed.
    pub effect: Option<Result<Epoch, Error>>,
    /// What its present step has long been waiting for.
    pub delay: Since<11, Option<String>>,
}

/// Where a request stands after a step or a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobState {
    /// The one that holds, unless the request has ended and its key has expired.
    pub bookmark: Option<Bookmark>,
    /// Whether that is the one which was proposed.
    pub is_taken: bool,
    /// Unless it is not on record.
    pub job: Option<JobInfo>,
}

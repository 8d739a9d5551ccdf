//! What gateways and the coordinator say to each other of replication between clusters.
//!
//! A *follower* replays the continuous backup of another cluster, its *source*. While it replays, its own epochs hold a mixture
//! of the source's. So clients read only its [`SyncPoint`]s.

use crate::{GlobalState, JobId};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_model::{Alias, Epoch, Error, ErrorKind, Fill, IndexId, LogTime, Schema, Seq, Sharding, WallTime};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// After a forced promotion, no new version may get the `_seq_no` of a write that was lost. This is 13 days' at the highest rate.
pub(crate) const SEQ_LEAP: Seq = 1 << 36;

/// A cluster's part in replication. An ordinary one has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replication {
    /// Set if it is a follower, or has been.
    pub following: Option<Following>,
    /// The last epoch that may have clients' writes, if a follower has taken its place.
    pub fenced: Option<Epoch>,
    /// The name in that follower's claim, unless the fence is older than this field, or its claim could not be read.
    /// It stays when the fence is lifted.
    pub successor: Since<11, Option<u64>>,
    /// Where a new index's seqs begin. It is above that of any write which a forced promotion has lost.
    pub least_seq: Since<11, Seq>,
}

/// The state of a follower.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Following {
    /// The only one that may change its indexes.
    pub job: JobId,
    /// The one that has the source's backup.
    pub repository: String,
    /// When it began.
    pub started: WallTime,
    /// The operator's last.
    pub order: FollowerOrder,
    /// Whether it answers reads that give no `min_epoch`.
    pub allows_stale_reads: bool,
    /// The last two at most, the oldest first. Each keeps its epoch readable, like a pin.
    pub points: Vec<SyncPoint>,
    /// The highest number that any of its indexes has had.
    pub last_index: u32,
    /// Set once it has ended.
    pub promotion: Option<Promotion>,
    /// Whether a planned promotion may go without the deletes that a snapshot of cluster version 10 lacks.
    pub forgets_deletes: Since<11, bool>,
    /// Its sync points up to this epoch are of a source at cluster version 10, and so are searched by the rules of that.
    pub old_rules_through: Since<11, Epoch>,
}

/// One of a follower's epochs, at which it holds exactly what its source did at one of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncPoint {
    /// The follower's.
    pub epoch: Epoch,
    /// The source's, which is the one that clients are told.
    pub source_epoch: Epoch,
    /// When the source was at that, by its own clocks.
    pub time: WallTime,
}

/// The end of following.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    /// The first epoch that may have clients' writes.
    pub epoch: Epoch,
    /// The last of the source's that it has.
    pub source_epoch: Epoch,
    /// Whether the source had been fenced by then, so that it has no later write.
    pub is_lossless: bool,
}

/// What a follower is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowerOrder {
    /// Replay.
    Follow,
    /// Stay where it is.
    Pause,
    /// Have the source fenced, and take its place once it has all of its writes.
    Promote,
    /// The same, without waiting for the source.
    Force,
}

/// What is asked for outside of a job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReplicationChange {
    /// Gives a follower an order, and perhaps another [`Following::allows_stale_reads`].
    Order(FollowerOrder, Option<bool>),
    /// Has a fenced source take writes again.
    LiftFence,
    /// Orders a planned promotion that [forgets deletes](Following::forgets_deletes). From cluster version 11, like the next.
    PromoteWithoutDeletes,
    /// A gateway has found a claim that the backup's job may never see. See [`Replication::successor`].
    Fence(Option<u64>),
}

/// What the job of a follower or of a continuous backup asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationEffect {
    /// Makes an empty cluster a follower.
    Begin {
        /// See [`Following::repository`].
        repository: String,
        /// See [`Following::allows_stale_reads`].
        allows_stale_reads: bool,
    },
    /// Prepares for the source's next changes.
    Adopt(Box<Adoption>),
    /// Adopts the rest, and makes this epoch the sync point of the source's epoch and time.
    Reach(Box<Adoption>, Epoch, WallTime),
    /// Makes the last sync point the beginning of the cluster's own history. See [`Promotion::is_lossless`].
    Promote(bool),
    /// Has the source take no more writes.
    Fence,
    /// The same, for this [successor](Replication::successor). From cluster version 11, like the next.
    FenceFor(u64),
    /// Takes back the order for a planned promotion, since another follower has the source's place.
    Withdraw,
}

/// All that is defined at one epoch. Unlike the JSON of a backup, it gives a follower the very same mappings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blueprint {
    /// By their numbers.
    pub indexes: BTreeMap<IndexId, IndexBlueprint>,
    /// The templates and the stored scripts.
    pub global: GlobalState,
}

/// An index, but for where its postings are, which each cluster decides for itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexBlueprint {
    /// Its name.
    pub name: String,
    /// How it spreads its terms.
    pub sharding: Sharding,
    /// Its [`Schema::growth`] is in the epochs of its own cluster, and is not adopted.
    pub schema: Schema,
    /// In ascending order.
    pub aliases: Vec<Alias>,
    /// Set if a restore or a copy has not completed it. It has no token.
    pub fill: Option<Fill>,
}

/// How a follower is to change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Adoption {
    /// Indexes to delete.
    pub deleted: Vec<IndexId>,
    /// Those to make or redefine. A new one has a higher number than any before it, and a mapping loses no field.
    pub indexes: BTreeMap<IndexId, IndexBlueprint>,
    /// If set, it replaces all templates and stored scripts.
    pub global: Option<GlobalState>,
    /// For some indexes, the least seq for a new version. No copy may have a `_seq_no` above its own seq.
    pub seqs: BTreeMap<IndexId, Seq>,
    /// Some of the source's [`KeyPage::records`].
    pub keys: Bytes,
    /// A log time that the source has reached, by which its keys expire.
    pub source_time: Since<11, Option<LogTime>>,
    /// The source's [`Replication::least_seq`].
    pub least_seq: Since<11, Seq>,
    /// Whether the source was at cluster version 10.
    pub has_old_rules: Since<11, bool>,
}

/// Some of a cluster's idempotency keys, for its follower.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyPage {
    /// Records of one length, which may be joined.
    pub records: Bytes,
    /// The number of the key at which the next page begins, if there is one.
    pub next: Option<u64>,
    /// For each index, a seq above those of all of its versions.
    pub seqs: BTreeMap<IndexId, Seq>,
}

impl Replication {
    /// [`Replication::least_seq`], also where an earlier release has forced the promotion.
    pub fn first_seq(&self) -> Seq {
        let has_lost_writes = self.following.as_ref().and_then(|it| it.promotion).is_some_and(|it| !it.is_lossless);
        self.least_seq.0.max(if has_lost_writes { SEQ_LEAP } else { 0 })
    }

    /// The successor that has been given up, if it takes writes again.
    pub fn lifted_successor(&self) -> Option<u64> {
        self.successor.0.filter(|_| self.fenced.is_none())
    }

    /// Set if it was a follower at an epoch, or has become one since.
    #[inline]
    pub fn following_at(&self, epoch: Epoch) -> Option<&Following> {
        self.following.as_ref().filter(|it| it.promotion.is_none_or(|promotion| epoch < promotion.epoch))
    }

    /// Set if it is a follower now.
    #[inline]
    pub fn follower(&self) -> Option<&Following> {
        self.following_at(Epoch(u64::MAX))
    }

    /// Refuses a client's change. The status is one at which clients try again, since another cluster may take it soon.
    pub fn check_takes_writes(&self) -> Result<(), Error> {
        let reason = match (self.fenced, self.follower()) {
            (Some(_), _) => "this cluster is fenced, because its follower has taken its place; send writes there",
            (None, Some(_)) => "this cluster is a follower, and takes no writes until it is promoted",
            (None, None) => return Ok(()),
        };
        Err(ErrorKind::Unavailable.because(format!("not applied: {reason}")))
    }
}

impl Following {
    /// The age of its last sync point, or else for how long it has been loading.
    pub fn lag(&self, now: WallTime) -> Duration {
        let since = self.points.last().map_or(self.started, |point| point.time);
        Duration::from_millis(now.0.saturating_sub(since.0).max(0) as u64)
    }

    /// The newest that a read at an epoch may use.
    pub fn point_at(&self, epoch: Epoch) -> Option<SyncPoint> {
        self.points.iter().rfind(|point| point.epoch <= epoch).copied()
    }
}

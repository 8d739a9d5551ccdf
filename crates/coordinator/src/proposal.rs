//! What the coordinator is asked to decide, and what it decides.

use crate::{Footprint, Grounds, Growth, JobChange, JobId, JobState, JobStep, Limits, Pin, Roster, Target};
use epochal_compat::{ClusterVersion, Since, Supported};
use epochal_model::{
    Alias, AliasChange, Application, Epoch, EpochHead, Error, Fill, FillChange, Grouping, IdempotencyKey, Index,
    IndexId, IndexTemplate, KeyLife, LogTime, MappingChange, Member, NodeId, PartitionId, Partitioning, ReplicaSet,
    Schema, Seq, SettingsChange, Sharding, Size, TemplateKind, Term, WallTime, WordHash,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{ops::Range, sync::Arc, time::Duration};

/// How far ahead a proposal's deadline is set. Staged slices and past decisions are kept for this long. Its copies [die](crate::Allowed) sooner.
pub const PROPOSAL_TTL: Duration = Duration::from_secs(30);

/// The hidden index in which partitions keep the results of requests that have an idempotency key.
pub const RESULTS: IndexId = IndexId(0);

/// Names a proposal, however often and through whichever member it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProposalId {
    /// Drawn at random each time a gateway starts.
    pub gateway: u64,
    /// Counts that gateway's proposals.
    pub number: u64,
}

/// Something to happen in the next epoch. It is decided at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// Its name.
    pub id: ProposalId,
    /// It is not sealed after this, so whatever is kept on its behalf can then be dropped.
    pub deadline: LogTime,
    /// What is asked.
    pub intent: Intent,
    /// For an index, a mapping or a template.
    pub limits: Since<7, Limits>,
    /// How it depends on a client's idempotency key. A [`Batch`] has its own keys.
    pub key: Since<7, Option<Box<KeyUse>>>,
    /// The limited API key whose writes need this index or these fields.
    pub needed_by: Since<9, Option<Arc<epochal_model::ApiKey>>>,
}

impl Proposal {
    /// An ordinary one.
    pub fn new(id: ProposalId, deadline: LogTime, intent: Intent) -> Proposal {
        Proposal { id, deadline, intent, limits: Since::default(), key: Since(None), needed_by: Since(None) }
    }
}

/// How a [`Proposal`] depends on an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeyUse {
    /// It is the request itself. If the key has been claimed, it only learns what came of that.
    Claim(IdempotencyKey),
    /// It prepares for a write of documents, and is needless if that has been applied.
    UnlessClaimed(IdempotencyKey),
}

/// How far a request of many steps has come. Only gateways read its state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The epoch in which step 0 was kept, which the coordinator fills in. It tells the uses of a key apart.
    pub began: Epoch,
    /// It replaces only one of an earlier step.
    pub step: u64,
    /// If so, it does not replace one that a batch has followed.
    pub starts_over: bool,
    /// The pin that the request reads. From the first batch on, it lasts as long as the bookmark. It is closed when this
    /// is turned down or replaced, unless the one that stands has it too.
    pub pin: Option<Pin>,
    /// What it takes to go on, or to answer.
    pub state: Vec<u8>,
}

impl Bookmark {
    /// Makes a key fit for a write that follows this bookmark of a request.
    pub fn bind(&self, request: IdempotencyKey, key: IdempotencyKey) -> IdempotencyKey {
        let life = KeyLife::OfStep { request: request.with_body(), began: self.began, step: self.step };
        IdempotencyKey { life: Since(life), application: request.application, owner: request.owner, ..key }
    }
}

/// What a [`Proposal`] asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Intent {
    /// Apply staged writes.
    Write(Batch),
    /// Make an index, given its name, sharding, mapping and aliases.
    CreateIndex(String, Sharding, Schema, Vec<Alias>),
    /// Delete an index, and close its pins.
    DeleteIndex(String),
    /// Add to a mapping.
    Remap(Target, MappingChange),
    /// Make all of these changes, or none.
    ChangeAliases(Vec<AliasChange>),
    /// Share a term's postings out over these shards, from the versions of this epoch on.
    PlaceTerm(IndexId, Term, Vec<u32>),
    /// Give a term that searches often filter on a mark, likewise.
    MarkFilter(IndexId, Term),
    /// Have just these words set more bits of a signature, likewise.
    SetCommonWords(IndexId, BTreeSet<WordHash>),
    /// Forget a term's old placements. The sender has seen an epoch at which no version below this seq had the term.
    SettleTerm(IndexId, Term, Seq),
    /// Add empty groups, and soon write every index to them as well.
    Regroup {
        /// The newest groups that the sender knows of.
        after: Grouping,
        /// How many are to succeed them.
        count: u16,
    },
    /// Search an index in its new groups. The sender has seen that no version is alive which they lack.
    SwitchGroups(IndexId, Grouping),
    /// Pin the epoch that this is sealed in. A follower pins its last [sync point](crate::SyncPoint) instead.
    OpenPin {
        /// The index of a client's point in time. A backup's pin has none, nor has a gateway's own.
        index: Option<String>,
        /// How long it outlives its last use.
        keep_alive: Duration,
        /// Drawn at random for this pin alone, since whoever knows it can use the pin and end it.
        token: u64,
    },
    /// End those of these pins that are clients' points in time.
    ClosePointsInTime(Vec<Pin>),
    /// End a pin of any kind.
    ClosePin(Pin),
    /// Refuse clients new pins for the next [`PIN_REFUSAL`](crate::PIN_REFUSAL): the old versions press on this set's
    /// space.
    RefusePins(ReplicaSet),
    /// Add empty partitions, and soon begin to transfer the documents to them.
    Repartition {
        /// The newest partitions that the sender knows of.
        after: Partitioning,
        /// How many are to succeed them.
        count: u16,
    },
    /// Transfer some older rows to the new partitions, or just tell where the next stride would begin.
    AdvanceTransfer(Option<Stride>),
    /// Keep an index template.
    PutTemplate {
        /// The template.
        template: Arc<IndexTemplate>,
        /// Whether to refuse it if there is one of its kind and name, and not to replace that.
        must_be_new: bool,
    },
    /// Forget the index templates of these names.
    DeleteTemplates(TemplateKind, Vec<String>),
    /// A client's [`Intent::OpenPin`].
    OpenPointInTime {
        /// Its index.
        index: String,
        /// How long it outlives its last use.
        keep_alive: Duration,
        /// Drawn at random for this pin alone.
        token: u64,
        /// What `now` is to mean under it.
        now: WallTime,
        /// The other indexes that it keeps readable if they are deleted. Without a list, it keeps them all.
        others: Since<9, Option<Vec<IndexId>>>,
        /// See [`PinInfo::holder`](crate::PinInfo::holder).
        holder: Since<9, Option<epochal_model::Application>>,
        /// See [`PinInfo::owner`](crate::PinInfo::owner).
        owner: Since<11, Option<u64>>,
    },
    /// Change the settings of all of these indexes that still exist, or of none.
    ChangeSettings(Vec<IndexId>, SettingsChange),
    /// Do nothing, and fail so, unless the proposal's key has another outcome.
    Refuse(Error),
    /// Keep this under the proposal's key.
    Bookmark(Bookmark),
    /// Add to all of these mappings, or to none.
    RemapAll(Vec<(Target, MappingChange)>),
    /// Change nothing, but be given a verdict, as on a key.
    Nothing,
    /// No longer proposed.
    Tick(WallTime),
    /// Keep a text for as long as a client's pin is open, if there is room. A pin has only one.
    Attach(Pin, Arc<str>),
    /// Make an index for a restore or a copy, given its name, sharding and mapping.
    CreateToFill(String, Sharding, Schema, Box<Fill>),
    /// Begin, advance or end fills.
    ChangeFills(FillChange),
    /// No longer proposed.
    AdvanceConversion(IndexId, Seq),
    /// Like [`Intent::Bookmark`], for a request that is or may become a job.
    KeepStep(Box<JobStep>),
    /// Hold, cancel or rethrottle a job.
    ChangeJob(JobId, JobChange),
    /// Drop these volumes of change logs, and all before them, as a disk needs their room.
    /// If the flag is set, the need is not urgent, and those are spared that a job has yet to read.
    DropVolumes(Vec<IndexId>, Since<9, bool>),
    /// Like [`Intent::OpenPointInTime`], for a scroll of whichever indexes there are in its epoch.
    OpenScroll {
        /// How long it outlives its last use.
        keep_alive: Duration,
        /// Drawn at random for this pin alone.
        token: u64,
        /// What `now` is to mean under it.
        now: WallTime,
        /// See [`PinInfo::holder`](crate::PinInfo::holder).
        holder: Since<9, Option<epochal_model::Application>>,
        /// See [`PinInfo::owner`](crate::PinInfo::owner).
        owner: Since<11, Option<u64>>,
    },
    /// Keeps a script under an id, or without a source forgets it.
    /// If the flag is set, it is refused where it would replace another script.
    StoreScript(String, Option<Arc<str>>, Since<9, bool>),
    /// Add or replace the API key of this name, or with `None` revoke it.
    ChangeKey(String, Option<Arc<epochal_model::ApiKey>>),
    /// Keeps a repository's definition under a name, or without one forgets it.
    SetRepository(String, Option<Arc<str>>),
    /// Like [`Intent::PlaceTerm`], but it gives the term no mark.
    PlaceUnmarked(IndexId, Term, Vec<u32>),
    /// Notes that an export of these indexes has begun whose slices go by the id.
    SliceById(Vec<IndexId>),
    /// Gives an order to a follower, or to a fenced source.
    ChangeReplication(crate::ReplicationChange),
    /// Like [`Intent::OpenPin`] without an index, but even a follower pins the epoch that this is sealed in.
    PinPresent(Duration, u64),
}

/// As many older rows as one epoch should transfer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stride {
    /// Their index.
    pub index: IndexId,
    /// Its cursor.
    pub from: Seq,
    /// The seq after them, unless they are all that the index has left.
    pub until: Option<Seq>,
    /// The epoch at which their size was measured.
    pub measured: Epoch,
}

/// Write requests that a gateway has staged under the proposal's id. They are numbered from 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// How many there are.
    pub requests: u32,
    /// What the names in them were taken for.
    pub targets: Vec<Target>,
    /// How many writes each partition holds for each index.
    pub shares: Vec<Share>,
    /// The sum of its requests' [allowances](epochal_model::cost), at all partitions, with their draws if those are foreseen.
    pub allowance: u64,
    /// The replicas whose word it is that the slices are on disk.
    pub stagers: Vec<Incarnation>,
    /// The version of the roster by which they were chosen.
    pub roster: u64,
    /// The requests that have an idempotency key.
    pub keys: Vec<(u32, IdempotencyKey)>,
    /// Requests whose clients have already been told that they failed.
    pub withdrawn: Vec<u32>,
    /// Set if it is the second try of a single write, which may make many times the work that its allowance says.
    pub second_try: Since<7, Option<Sender>>,
    /// Set if the gateway has refused some of their writes for what its catalog lacked.
    pub grounds: Since<7, Option<Grounds>>,
    /// What their writes may change.
    pub footprint: Since<9, Option<Footprint>>,
    /// Set if it brings new fields. It is then one request, or several that were rehearsed together.
    pub growth: Since<9, Option<Box<Growth>>>,
    /// Stands for them in this and all of their later batches, even if those bring no field.
    pub contestant: Since<9, Option<u128>>,
    /// The requests that the leader has withdrawn, since their time was up, ascending. Each gets a [`Repeat::Refused`] of the kind
    /// [`TimedOut`](epochal_model::ErrorKind::TimedOut).
    pub late: Since<11, Vec<u32>>,
}

/// Who wants a write. Neither waits for what the other has cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sender {
    /// Clients are not told apart.
    AnyClient,
    /// The cluster itself, which reissues a document.
    Cluster,
}

/// A number of writes to one index in one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    /// The index.
    pub index: IndexId,
    /// The partition.
    pub partition: PartitionId,
    /// How many.
    pub writes: u32,
}

/// One incarnation of a node, from a registration to the next. What it said in an earlier incarnation may not be on its
/// disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The node.
    pub node: NodeId,
    /// Counts its registrations.
    pub number: u64,
}

/// The answer to a [`Proposal`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// It is in an epoch, now or from an earlier attempt.
    Decided(Decision),
    /// Not sealed, because a stager has restarted since. The batch may be staged and proposed again.
    StagerRestarted,
    /// Not sealed, because a stager may have handed its replica over. Likewise, by this roster.
    StagerMoved(Arc<Roster>),
    /// The deadline has passed, and with it the memory of any earlier attempt.
    Expired,
}

/// How a proposal was decided. Clients may hear of it once the watermark covers the epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    /// Where it was decided.
    pub epoch: Epoch,
    /// What came of it.
    pub outcome: Result<Outcome, Error>,
}

/// What came of an [`Intent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// It was done, and there is no more to say.
    Done,
    /// The batch is applied, but for these requests.
    Written(Vec<(u32, Repeat)>),
    /// Nothing was done, as a [`Target`] or the partitions have changed. An alias may change back, so this is
    /// remembered like any decision, lest a delayed copy of the proposal be applied after all.
    Outdated,
    /// The pin that was opened.
    Opened(Pin),
    /// Whether each pin was open.
    Closed(Vec<bool>),
    /// The index in which the next [`Stride`] is wanted, if one is now, with the seqs from its cursor to its newest.
    Untransferred(Option<(IndexId, Range<Seq>)>),
    /// Nothing was done, as the key was claimed by a write in this epoch, for this application.
    Needless(Epoch, Since<8, Application>),
    /// The latest bookmark under the key.
    Bookmarked(Bookmark),
    /// No longer given.
    Ticked(Option<WallTime>),
    /// Where a job stands.
    Job(Box<JobState>),
    /// Nothing was done, as the batch's [read set](crate::ReadSet) of this epoch may not hold. It may be proposed again under
    /// the same id, with that of a later epoch.
    Overtaken(Epoch),
    /// The indexes that a keyed request has closed or blocked. From cluster version 11.
    Changed(Vec<String>),
}

/// Why a request was left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Repeat {
    /// The same request was applied in this epoch, and its results are kept for this application.
    Of(Epoch, Since<8, Application>),
    /// The key cannot be used, or the request is [late](Batch::late).
    Refused(Error),
}

/// An epoch whose contents are fixed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealed {
    /// Its place in history. It comes first, so that it can be read without the rest.
    pub fingerprints: Since<7, Fingerprints>,
    /// Whose it is, for a replica that has nothing else to tell it.
    pub cluster: Since<7, Option<u64>>,
    /// Its number, time and housekeeping.
    pub head: EpochHead,
    /// Its writes, in order.
    pub batches: Vec<SealedBatch>,
    /// The indexes written to, as they are at the end of the epoch, so that applying the epoch takes no other
    /// knowledge.
    pub indexes: Vec<Arc<Index>>,
    /// The names for the new versions.
    pub allotments: Vec<Allotment>,
    /// The partitions that own it.
    pub partitions: Partitioning,
    /// What they send to new partitions, while there are any to fill.
    pub transfer: Option<Transfer>,
}

/// A hash of how an epoch, and each before it, was sealed. A coordinator that has lost its last epochs may seal others
/// under the same numbers, and only this tells them apart.
pub type Fingerprint = u64;

/// Ties an epoch to the one before. Those of the oldest releases have no fingerprint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprints {
    /// That of the epoch before.
    pub previous: Option<Fingerprint>,
    /// Its own.
    pub own: Option<Fingerprint>,
}

/// The rows that one epoch sends to new partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// The new partitions.
    pub to: Partitioning,
    /// For each index that is written to or has its cursor moved, the seqs from where that was to where it is now.
    pub seqs: Vec<(IndexId, Range<Seq>)>,
    /// Whether some are of earlier epochs, and so may be any amount of work.
    pub has_older_rows: bool,
}

/// A [`Batch`] in an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedBatch {
    /// What its slices are staged under.
    pub id: ProposalId,
    /// Who has a slice.
    pub partitions: Vec<PartitionId>,
    /// Requests to pass over.
    pub skipped: Vec<u32>,
}

/// Where a partition starts numbering its new versions of an index. Higher partitions get higher numbers, so a
/// group that takes their feeds in order sees the numbers ascend.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Allotment {
    /// The index.
    pub index: IndexId,
    /// The partition.
    pub partition: PartitionId,
    /// Its first number. There is one for each of its writes.
    pub first: Seq,
}

/// An operator's wish for a new cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Founding {
    /// A random name that keeps its nodes and disks apart from any other cluster's.
    pub cluster: u64,
    /// Its nodes and sets.
    pub size: Size,
    /// Replicas of everything.
    pub copies: usize,
}

/// A node announces a new incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub member: Member,
    /// Its place among the coordinator's members, if it is one.
    pub seat: Option<usize>,
    /// Whether its directory has not been in the cluster before.
    pub new: bool,
    /// The number of the incarnation that this one ends. A delayed request from an old incarnation names a wrong one,
    /// and so cannot end the present incarnation.
    pub replaces: u64,
    pub founding: Option<Founding>,
    pub versions: Supported,
    /// An operator's word that it has moved, with its directory, to the address of a machine that it had replaced.
    pub takes_back: Since<9, bool>,
    /// That of the last registration which its directory knows of.
    pub stamp: Since<10, Option<crate::Stamp>>,
    /// Drawn by the leader, for the stamp of this one.
    pub random: Since<10, Option<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Admission {
    Joined(Joined),
    /// Ask again, to replace this incarnation.
    Replace(u64),
    NotFounded,
    Refused(String),
}

/// A node's place in the cluster, for one incarnation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Joined {
    /// The cluster's name.
    pub cluster: u64,
    /// The epoch that an empty replica is at.
    pub origin: Epoch,
    /// This incarnation.
    pub incarnation: Incarnation,
    /// The last epoch sealed before it began. Earlier incarnations promised nothing beyond this, so once the node holds
    /// this epoch it has made up for whatever it forgot.
    pub sealed: Epoch,
    /// The version of the roster then. Earlier incarnations knew no later one.
    pub roster: u64,
    /// The cluster version then.
    pub cluster_version: ClusterVersion,
    /// To be kept in the directory, and shown at the next registration.
    pub stamp: Since<10, Option<crate::Stamp>>,
}

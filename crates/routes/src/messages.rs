//! The requests that gateways send to replicas. Each has a number on the wire, and a type of reply. `node/mod.rs` in
//! `epochal-replica` has their handlers.

use crate::timing::Timing;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::{Incarnation, ProposalId};
use epochal_heat::Sample;
use epochal_model::cost::{Grant, is_too_far_outgrown};
use epochal_model::{
    Action, ChangePosition, ChangeSlice, Document, DocumentChange, Epoch, Error, ErrorKind, Extras, FieldId, GroupId,
    Index, IndexId, KeyTag, LogTime, NodeId, PartitionId, ReplicaSet, Seq, SourceFilter, Target, Usage, Written,
};
use epochal_platform::requests;
use epochal_search::{Answer, Step};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

requests! {
    300 => Stage -> Result<Incarnation, Refusal>,
    319 => Unstage -> (),
    320 => Restage -> Result<Incarnation, Refusal>,
    303 => ReadResults -> Result<Vec<ItemResult>, Refusal>,
    304 => ReadKeptResults -> Result<Option<Kept>, Refusal>,
    312 => ListFruitless -> Result<Vec<(Epoch, Fruitless)>, Refusal>,
    305 => Fetch -> Result<Vec<Option<Document>>, Refusal>,
    306 => RunStep -> Result<StepReply, Refusal>,
    307 => CountWritten -> Result<Vec<u64>, Refusal>,
    330 => SampleWrites -> Result<(Sample, Seq), Refusal>,
    390 => ReadUsage -> Vec<(ReplicaSet, Usage)>,
    391 => Scan -> Result<Page, Refusal>,
    392 => ReadChanges -> Result<ChangeBlocks, Refusal>,
    395 => ListOld -> Result<OldDocuments, Refusal>,
    396 => MeasureRows -> Result<Measurement, Refusal>,
    398 => FetchVectors -> Result<Vec<Option<Bytes>>, Refusal>,
    389 => ReadRevisions -> Result<Revisions, Refusal>,
    399 => CompareVectors -> Result<Vec<Option<f64>>, Refusal>,
}

/// Stands for a [`Stage`] of a slice that the replica still holds.
#[derive(Serialize, Deserialize)]
pub struct Restage {
    /// Whose slice.
    pub partition: PartitionId,
    /// Which batch.
    pub batch: ProposalId,
}

/// Tells a replica that a batch has not been sealed and never will be, so that it can drop its slice.
#[derive(Serialize, Deserialize)]
pub struct Unstage {
    /// Whose slice.
    pub partition: PartitionId,
    /// Which batch.
    pub batch: ProposalId,
}

/// Why a replica gives no answer. It never gives a short one instead.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refusal {
    /// It has not got that far, or is out of action. Another replica may have.
    Behind,
    /// It no longer keeps that, which means that the horizon has passed it.
    Collected,
    /// It has so many steps of searches waiting that this one would have waited about so long. Or the slice has a costly
    /// request, which has to wait at least so long.
    Busy(Duration),
}

impl Refusal {
    /// It is in action, but its memory allows no such slice just now. The previous build could not read a new variant.
    pub const NO_ROOM: Refusal = Refusal::Busy(Duration::MAX);
    /// Likewise, but it is its disk or the groups' that the slice would overfill.
    pub const DISK_FULL: Refusal = Refusal::Busy(Duration::from_secs(u64::MAX));
    /// Likewise, but the slice would overfill a disk that is needed only because some node is out of action.
    pub const DISK_NEEDED: Refusal = Refusal::Busy(Duration::from_secs(u64::MAX - 1));
}

/// A slice of this size may be kept waiting for seconds, while smaller ones pass it.
pub const LARGE_SLICE_BYTES: usize = 64 << 10;

/// One partition's part of a batch.
#[derive(Serialize, Deserialize)]
pub struct Slice<I = Item> {
    /// In order. Requests with nothing for this partition are left out.
    pub requests: Vec<SliceRequest<I>>,
}

/// One partition's part of a client's request.
#[derive(Serialize, Deserialize)]
pub struct SliceRequest<I = Item> {
    /// The request's place in the batch.
    pub number: u32,
    /// For a request that has an idempotency key.
    pub keep: Option<Keep>,
    /// What it may spend here.
    pub grant: Grant,
    /// In order.
    pub items: Vec<I>,
}

/// Has a partition keep a request's results for its retries.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Keep {
    /// The idempotency key, under which they are kept.
    pub key: u128,
    /// What the gateway made the missing ids from.
    pub id_seed: u128,
    /// Set if another try may follow.
    pub attempt: Since<11, Option<Attempt>>,
}

/// A try of a keyed request. If it is *fruitless*, its gateway goes on to another, and so it has decided nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// The key that it claims.
    pub key: KeyTag,
    /// How many of its writes are tried, from the first on. Any others are refusals.
    pub writes: u32,
    /// The earliest kind of try that can follow it.
    pub next: NextTry,
}

/// The kinds of try that follow a first, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NextTry {
    /// The first once more, for a lone write that was unforeseen or overtaken.
    FirstAgain,
    /// For writes that could not be paid for.
    Second,
    /// For a document that is too far outgrown.
    Last,
}

/// Some writes of an attempt that have failed in a way which calls for another try. If all have, the attempt is fruitless.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fruitless {
    /// Whose they are.
    pub attempt: Attempt,
    /// How many.
    pub writes: u32,
}

impl Attempt {
    /// Given the results of its writes in one partition.
    pub fn fruitless(self, results: &[ItemResult]) -> Option<Fruitless> {
        use ErrorKind::{NoRoom, OverBudget, Overtaken, Unforeseen};
        let calls_for_another = |error: &Error| match self {
            Attempt { next: NextTry::Last, .. } => is_too_far_outgrown(error),
            Attempt { writes: 1, next, .. } if matches!(error.kind, Overtaken | Unforeseen) => {
                next == NextTry::FirstAgain
            }
            Attempt { writes: 1, .. } => matches!(error.kind, NoRoom | OverBudget),
            _ => error.kind == NoRoom,
        };
        let tried = || results.iter().filter(|it| it.position < self.writes);
        let have_failed = tried().all(|it| it.result.as_ref().is_err_and(calls_for_another));
        have_failed.then(|| Fruitless { attempt: self, writes: tried().count() as u32 }).filter(|it| it.writes > 0)
    }
}

/// What a partition keeps of a request, so that a retry is given the same answer.
#[derive(Default, Serialize, Deserialize)]
pub struct Kept<R = Vec<ItemResult>> {
    /// As in [`Keep`].
    pub id_seed: u128,
    /// Those of the request's items in this partition.
    pub results: R,
    /// Set where it is stored, if those call for another try.
    pub fruitless: Since<11, Option<Fruitless>>,
}

/// One write, with its names resolved.
#[derive(Serialize, Deserialize)]
pub struct Item<S = String, B = Bytes> {
    /// Its place in the request.
    pub position: u32,
    /// The index. A write that is refused has none, and gives [`RESULTS`](epochal_coordinator::RESULTS).
    pub index: IndexId,
    /// The document.
    pub id: S,
    /// What to do.
    pub action: Action<B>,
    /// Go ahead only if this is the present version.
    pub if_seq: Option<Seq>,
    /// The rest of the write.
    pub extras: Option<Box<Extras>>,
    /// The index's name, if the write was sent to an alias. A retry is told the same, wherever that leads by then.
    pub aliased: Option<S>,
}

/// An [`Item`] that is read where it lies in an encoded slice.
pub type ItemRef<'a> = Item<&'a str, &'a [u8]>;

impl Default for Slice {
    fn default() -> Slice {
        Slice { requests: Vec::new() }
    }
}

impl Slice {
    /// The form in which it is staged.
    pub fn encode(&self) -> Bytes {
        crate::encode(self)
    }
}

/// What became of an [`Item`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ItemResult {
    /// The request's place in the batch.
    pub request: u32,
    /// The item's place in the request.
    pub position: u32,
    /// Its result.
    pub result: Result<Written, Error>,
    /// As in the item.
    pub aliased: Option<String>,
    /// Its document's source, if it asked for that.
    pub shown: Option<Bytes>,
}

/// Asks a partition's replica to sync a slice, which has no effect until it is sealed. The reply says who did.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stage {
    /// The partition.
    pub partition: PartitionId,
    /// The batch.
    pub batch: ProposalId,
    /// The batch's deadline.
    pub deadline: LogTime,
    /// An encoded [`Slice`].
    pub slice: Bytes,
    /// Set if it is part of a heavy bulk, which makes small slices too where the partitions are many.
    pub is_of_a_load: Since<10, bool>,
}

impl Stage {
    /// Whether it may be kept waiting while others pass it.
    pub fn is_large(&self) -> bool {
        self.is_of_a_load.0 || self.slice.len() >= LARGE_SLICE_BYTES
    }
}

/// Asks for the results of a recent batch.
#[derive(Serialize, Deserialize)]
pub struct ReadResults {
    /// The partition.
    pub partition: PartitionId,
    /// Where the batch was sealed.
    pub epoch: Epoch,
    /// The batch.
    pub batch: ProposalId,
}

/// Asks for the results of a request that had an idempotency key.
#[derive(Serialize, Deserialize)]
pub struct ReadKeptResults {
    /// The partition.
    pub partition: PartitionId,
    /// Where the request was applied.
    pub epoch: Epoch,
    /// Where its retry was recognised. The partition owns this epoch, and may have been sent the results before it.
    pub retried: Epoch,
    /// The key.
    pub key: u128,
}

/// Asks for a partition's share of the [fruitless](Attempt) tries whose results it still keeps. From cluster version 11.
#[derive(Serialize, Deserialize)]
pub struct ListFruitless {
    /// The partition.
    pub partition: PartitionId,
    /// Only those of later epochs are wanted.
    pub after: Option<Epoch>,
    /// The partition owns this epoch, and tells at least of all up to there.
    pub epoch: Epoch,
}

/// Asks for documents as they are at an epoch. If they are large, the reply has only the first one or more.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The documents.
    pub wanted: Vec<Wanted>,
    /// What to return of each.
    pub filter: SourceFilter,
}

/// Some versions that are alive in a partition at an epoch.
#[derive(Serialize, Deserialize)]
pub struct LivingVersions {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The versions.
    pub seqs: Vec<Seq>,
}

/// Asks how close the nearest vector of each is to a target, if it has one. The reply may stop short. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub struct CompareVectors(pub LivingVersions, pub Arc<Target>);

/// Asks for the vectors that each has in a field, as they are stored. Likewise.
#[derive(Serialize, Deserialize)]
pub struct FetchVectors(pub LivingVersions, pub FieldId);

/// Asks for the revisions that a field's codebook is made of at an epoch. Likewise.
#[derive(Serialize, Deserialize)]
pub struct ReadRevisions {
    /// That of the codebook's id.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The field.
    pub field: FieldId,
    /// The first that is wanted.
    pub from: Seq,
}

/// The answer to that.
#[derive(Default, Serialize, Deserialize)]
pub struct Revisions {
    /// The seq of the last, if there is any.
    pub newest: Option<Seq>,
    /// The first few of those that are wanted.
    pub some: Vec<StoredRevision>,
}

/// One [`Revision`](epochal_model::Revision).
#[derive(Serialize, Deserialize)]
pub struct StoredRevision {
    /// That of its row.
    pub seq: Seq,
    /// When it was written.
    pub epoch: Epoch,
    /// As it was sent.
    pub encoded: Bytes,
}

/// Asks for a partition's documents as they are at an epoch, a page at a time.
#[derive(Serialize, Deserialize)]
pub struct Scan {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The first version that is wanted.
    pub from: Seq,
    /// For a page that is smaller than usual.
    pub max_bytes: Since<8, Option<usize>>,
    /// The first version that is not wanted.
    pub below: Since<8, Option<Seq>>,
    /// Set for a live reindex or a snapshot, which wants nothing that was written after this epoch. It also gets the deletes whose
    /// versions are still remembered, as documents without a source.
    pub to_mirror: Since<9, Option<Epoch>>,
}

/// Asks for a partition's part of one volume of a change log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadChanges {
    /// The partition.
    pub partition: PartitionId,
    /// The table.
    pub volume: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The first change that is wanted.
    pub from: ChangePosition,
    /// Of which documents.
    pub slice: ChangeSlice,
    /// Of the blocks that are read.
    pub max_bytes: usize,
    /// Whether the first block is read however large it is.
    pub takes_any_block: bool,
}

/// The changes in some blocks, in order.
#[derive(Serialize, Deserialize)]
pub struct ChangeBlocks {
    /// Those that were asked for.
    pub changes: Vec<DocumentChange>,
    /// Of the blocks.
    pub bytes: usize,
    /// The first seq and the epoch of the next block, if there is one.
    pub next: Option<(Seq, Epoch)>,
}

/// Some documents, in the order of their versions.
#[derive(Serialize, Deserialize)]
pub struct Page {
    /// There may be none, even if more pages follow.
    pub documents: Vec<Document>,
    /// Where the next page starts, if there is one.
    pub next: Option<Seq>,
}

/// Asks which of a partition's documents have not been written since some seq.
#[derive(Serialize, Deserialize)]
pub struct ListOld {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The versions that are of interest.
    pub seqs: std::ops::Range<Seq>,
    /// How many are wanted at most.
    pub max_ids: usize,
}

/// The first of those documents.
#[derive(Serialize, Deserialize)]
pub struct OldDocuments {
    /// There may be none, even if more follow.
    pub ids: Vec<String>,
    /// No such document is below this seq, not even one of `ids`. Without it, there is none at all.
    pub next: Option<Seq>,
}

/// Asks how many of the rows from some seq on one epoch should transfer.
#[derive(Serialize, Deserialize)]
pub struct MeasureRows {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The first version that counts.
    pub from: Seq,
    /// The size that is wanted.
    pub max_bytes: usize,
}

/// What a partition can afford to transfer.
#[derive(Serialize, Deserialize)]
pub struct Measurement {
    /// The seq after those rows, unless they are all that there are.
    pub until: Option<Seq>,
    /// How long it needs before there is memory for any more.
    pub backlog: Duration,
    /// The size of those rows.
    pub bytes: Since<8, Option<usize>>,
}

/// Asks a node what its open replicas take up.
#[derive(Serialize, Deserialize)]
pub struct ReadUsage;

/// Names a document.
#[derive(Serialize, Deserialize)]
pub enum Wanted {
    /// By its id.
    Id(String),
    /// By its version.
    Seq(Seq),
    /// By its id, or else the delete whose version is still remembered. Only that has no source: an empty object stands
    /// for one that is filtered out. A fetch has either no others, or only those.
    IdOrDelete(String),
}

/// Asks a group to take one step of a search.
#[derive(Serialize, Deserialize)]
pub struct RunStep {
    /// The group.
    pub group: GroupId,
    /// The index.
    pub index: IndexId,
    /// The snapshot.
    pub epoch: Epoch,
    /// The step.
    pub step: Step,
    /// How long its search has left, after which the step is given up.
    pub time_left: Duration,
    /// Whether it is part of an expensive search, and should give way to other requests.
    pub is_long: bool,
    /// When the replica may decline it.
    pub insistence: Insistence,
    /// Nodes that its gateway has found silent, and that a pass should ask last.
    pub silent_nodes: Vec<NodeId>,
    /// Whose work it is.
    pub origin: Since<7, Origin>,
    /// Whether it is one range of a dear pass. [`Routes::run_step`](crate::Routes::run_step) sets this.
    pub is_range: Since<10, bool>,
}

/// Where a step comes from. The numbers are digests, which are only ever compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// Of its gateway, and of its API key if there are several.
    pub client: u32,
    /// Of its client, its index, and what its search has in common with others that cost about the same.
    pub shape: u32,
}

/// When a replica is to take a step on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Insistence {
    /// If it can begin soon. Otherwise another replica will be asked.
    UnlessBusy,
    /// Unless its queue has been long for a while, and its origin has much of the work. Then the search is refused.
    UnlessOverloaded,
    /// However long its queue is.
    Always,
}

/// What came of a step.
#[derive(Serialize, Deserialize)]
pub struct StepReply {
    /// The answer, or why the search fails.
    pub answer: Result<Answer, Error>,
    /// Where its time went.
    pub timing: Timing,
    /// For how long it ran, together with all the steps that it asked for.
    pub work: Duration,
}

/// Asks how many postings have been written to each of some shards.
#[derive(Serialize, Deserialize)]
pub struct CountWritten {
    /// The group that stores them.
    pub group: GroupId,
    /// The shards.
    pub shards: Vec<(IndexId, u32)>,
}

/// Asks for the terms of the newest versions, and for the seq above them.
#[derive(Serialize, Deserialize)]
pub struct SampleWrites {
    /// The partition.
    pub partition: PartitionId,
    /// The index.
    pub index: Arc<Index>,
    /// Older versions are left out.
    pub since: Seq,
}

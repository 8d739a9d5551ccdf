//! The requests that replicas send to each other. Their numbers on the wire are shared with [`epochal_routes::messages`].
//! `node/mod.rs` has their handlers.

use crate::keeper::lineage::Lineage;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::{ProposalId, Report, Roster};
use epochal_model::{Epoch, EpochHead, GroupId, IndexId, PartitionId, Partitioning, ReplicaSet};
use epochal_platform::requests;
use epochal_routes::messages::Refusal;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};

requests! {
    301 => ReadSlice -> Result<Bytes, Refusal>,
    302 => ReadFeed -> Result<Vec<Feed>, Refusal>,
    352 => ReadRelayed -> Result<Vec<Bytes>, Refusal>,
    353 => PassOn -> Result<PassedOn, Refusal>,
    308 => ReadLog -> Result<Vec<Bytes>, Refusal>,
    309 => BeginCopy -> Result<CopyOffer, Refusal>,
    310 => ReadCopy -> Result<Bytes, Refusal>,
    311 => ReadDigests -> Result<DigestReport, Refusal>,
    314 => VerifyStore -> Result<(), Refusal>,
    370 => ReadLogged -> Result<Epoch, Refusal>,
    375 => Lacks -> Result<bool, Refusal>,
    397 => ReadParcels -> Result<Vec<Parcel>, Refusal>,
}

/// Asks an old partition for a new one's parcels from an epoch on, and waits a while for the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadParcels {
    pub partition: PartitionId,
    pub to: PartitionId,
    pub first: Epoch,
}

/// What one epoch of one old partition changes in one new partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel<B = Bytes> {
    /// Rows and kills, as `partition/transfer.rs` encodes them.
    pub entries: B,
    /// Their hash.
    pub checksum: u64,
}

/// Asks a peer for a slice that this replica missed.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSlice {
    pub partition: PartitionId,
    pub batch: ProposalId,
}

/// Asks a partition for some groups' feeds from an epoch on, and waits a while for the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadFeed {
    pub partition: PartitionId,
    pub groups: Vec<GroupId>,
    pub first: Epoch,
    /// Without one, the answer is empty if the first is [large](crate::keeper::large).
    pub has_turn: Since<7, bool>,
}

/// What an epoch changes in those groups. There is one for every epoch, since silence would not prove completeness.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub head: EpochHead,
    /// Those that own the epoch. Their feeds together are all of it, and another partition's is none of it.
    pub partitions: Partitioning,
    pub by_group: Vec<GroupChanges>,
}

/// Some changes to one group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GroupChanges<B = Bytes> {
    /// As a store applies them.
    pub by_index: Vec<(IndexId, B)>,
    /// The sum of their hashes. It is what partitions confirm to each other, and goes with the changes all the way.
    pub checksum: u64,
}

/// What an epoch changes in one group: the changes of all partitions, in their order.
#[derive(Serialize, Deserialize)]
pub struct GroupRecord<B = Bytes> {
    /// The epoch.
    pub head: EpochHead,
    /// All of its feeds.
    pub changes: GroupChanges<B>,
    /// Whose it is, for a replica that has nothing else to tell it.
    pub cluster: Since<7, Option<u64>>,
}

/// Asks a relay for a group's records from an epoch on, and waits a while for the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRelayed {
    pub group: GroupId,
    pub first: Epoch,
}

/// Asks a relay to pass a report on to the coordinator's members.
#[derive(Serialize, Deserialize)]
pub(crate) struct PassOn(pub Report);

/// What the relay has heard from them.
#[derive(Serialize, Deserialize)]
pub(crate) struct PassedOn {
    pub sealed: Epoch,
    /// Only if it is newer.
    pub roster: Option<Arc<Roster>>,
}

/// Asks a peer for its records from an epoch on.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLog {
    pub set: ReplicaSet,
    pub first: Epoch,
    /// Without one, the answer is empty if the first is [large](crate::keeper::large).
    pub has_turn: Since<7, bool>,
}

/// Asks a peer what came of its epochs from one on, and waits a while for the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadDigests {
    pub partition: PartitionId,
    pub first: Epoch,
}

/// What one replica made of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// Of the record.
    pub input: u64,
    /// Of the documents and the feeds.
    pub output: u64,
    /// Whether it is known to have put the record together itself, with nothing borrowed from a peer.
    pub is_first_hand: bool,
}

/// One replica's digests of some consecutive epochs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DigestReport {
    pub lineage: Lineage,
    /// If this is later than what was asked for, the replica has forgotten the epochs between.
    pub first: Epoch,
    pub digests: VecDeque<Digest>,
}

/// Asks a peer how far its own disk could bring it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLogged(pub ReplicaSet);

/// Asks a peer whether it is certain that it cannot supply an epoch, from its log or in a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lacks {
    pub set: ReplicaSet,
    pub epoch: Epoch,
}

/// Asks a peer to hold its checkpoint, and its log from there on, for copying.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginCopy {
    pub set: ReplicaSet,
    /// The peer refuses unless the two reach this epoch.
    pub through: Epoch,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CopyOffer {
    pub id: u64,
    pub epoch: Epoch,
    pub lineage: Lineage,
    pub files: Vec<OfferedFile>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct OfferedFile {
    pub name: String,
    pub length: usize,
    /// Every file of a store ends with its checksum.
    checksum: Option<[u8; 8]>,
}

impl OfferedFile {
    pub fn of(name: &str, bytes: &[u8]) -> OfferedFile {
        OfferedFile { name: name.to_owned(), length: bytes.len(), checksum: bytes.last_chunk().copied() }
    }
}

/// Asks a peer to check every byte of its store. If it finds damage, it refuses, and mends itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyStore(pub ReplicaSet);

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadCopy {
    pub set: ReplicaSet,
    pub id: u64,
    pub file: usize,
    pub offset: usize,
}

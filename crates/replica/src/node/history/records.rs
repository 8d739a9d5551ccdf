//! Judges a replica whose last epoch has no era, with only such calls as a node of cluster version 9 answers too.
//!
//! The coordinator has the epochs above the horizon, and a peer's log may reach further back. A replica lends its log only once it
//! has been judged itself, so every proof goes back to the coordinator. What neither can confirm is not used.
//!
//! A partition's fingerprint stands for all of its history. A group has none, so it compares the log times and the checksums of as
//! many epochs as a peer lends at once.

use super::{Finding, LastEpoch};
use crate::context::Context;
use crate::keeper::LENDER_TIMEOUT;
use crate::messages::{GroupRecord, ReadLog};
use crate::partition::Record;
use crate::replica::LOG_READ_BYTES;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::Sealed;
use epochal_model::{Epoch, EpochHead, LogTime, ReplicaSet};
use epochal_platform::Wal;
use epochal_routes::{decode, messages::Refusal};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A group that agrees with the coordinator waits no longer for what a peer can add.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// An idle cluster seals an epoch a second.
const TIME_TO_GO_ON: Duration = Duration::from_secs(3);
const ASK_FOR_WATERMARK: Duration = Duration::from_millis(100);

/// What is known of one epoch, and differs between two histories.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    time: Option<LogTime>,
    /// A partition's fingerprint, or the checksum of a group's changes.
    hash: Option<u64>,
}

impl Mark {
    pub fn of_time(time: LogTime) -> Mark {
        Mark { time: Some(time), hash: None }
    }

    pub fn of_record(set: ReplicaSet, record: &[u8]) -> Option<(EpochHead, Mark)> {
        let (head, hash) = match set {
            ReplicaSet::Group(_) => decode(record).map(|it: GroupRecord<&[u8]>| (it.head, Some(it.changes.checksum))),
            _ => decode(record).map(|it: Record<&[u8]>| (it.sealed.head, it.sealed.fingerprints.0.own)),
        }
        .ok()?;
        let time = Some(head.time);
        Some((head, Mark { time, hash }))
    }

    fn agrees_with(self, other: Mark) -> bool {
        self.time.zip(other.time).is_none_or(|(a, b)| a == b) && self.hash.zip(other.hash).is_none_or(|(a, b)| a == b)
    }
}

/// The marks of a group's epochs that fit into one loan with the last. Blocks.
pub(super) fn marks_before(log: &Wal, last: Epoch, set: ReplicaSet) -> Vec<Mark> {
    if let ReplicaSet::Partition(_) = set {
        return Vec::new();
    }
    let mut bytes = 0;
    let fits = |&epoch: &u64| {
        log.record_len(epoch).is_some_and(|len| {
            bytes += len;
            bytes <= LOG_READ_BYTES
        })
    };
    let first = (0..=last.0).rev().take_while(fits).last().unwrap_or(last.0);
    let count = (last.0 - first) as usize;
    let records = log.read(first, 2 * LOG_READ_BYTES).unwrap_or_default();
    let marks = Vec::from_iter(records.iter().take(count).map_while(|it| Some(Mark::of_record(set, it)?.1)));
    if marks.len() == count { marks } else { Vec::new() }
}

impl LastEpoch {
    pub(super) async fn compare_records(&self, context: &Context) -> Finding {
        let sealed = *context.coordinator.sealed().borrow();
        if self.epoch > sealed {
            return dispute(context, sealed.next()).await;
        }
        match self.agrees(context).await {
            Ok(true) => Finding::Ours,
            Ok(false) => dispute(context, self.epoch).await,
            Err(Refusal::Collected) => Finding::TooOld,
            Err(Refusal::Behind | Refusal::Busy(_)) => Finding::InDoubt,
        }
    }

    async fn agrees(&self, context: &Context) -> Result<bool, Refusal> {
        let own = self.marks[self.marks.len() - 1];
        let is_partition = matches!(self.set, ReplicaSet::Partition(_));
        let seal_of = async |epoch| context.coordinator.follow(epoch).await?.into_iter().next();
        if let Some(sealed) = seal_of(self.epoch).await {
            let hash = sealed.fingerprints.0.own.filter(|_| is_partition);
            let by_peers = async || timeout(PEER_TIMEOUT, self.agrees_with_a_peer(context)).await;
            return Ok(own.agrees_with(Mark { time: Some(sealed.head.time), hash })
                && (is_partition || by_peers().await != Ok(Ok(false))));
        }
        // A replica that ends at the horizon may be the only one that has got so far, and must not wait for a peer.
        match (seal_of(self.epoch.next()).await, self.agrees_with_a_peer(context).await) {
            (_, Ok(agrees)) => Ok(agrees),
            (Some(next), _) if is_partition => {
                Ok(own.agrees_with(Mark { time: None, hash: next.fingerprints.0.previous }))
            }
            _ if context.lenders(self.set, self.node).is_empty() => Ok(true),
            (Some(next), _) => self.agrees_with_a_partition(context, own, &next).await,
            (None, refusal) => refusal,
        }
    }

    /// It is refused unless the peer has the last epoch, or contradicts an earlier one.
    async fn agrees_with_a_peer(&self, context: &Context) -> Result<bool, Refusal> {
        let mut marks = &self.marks[..];
        while !marks.is_empty() {
            let records = match self.borrow(context, self.set, Epoch(self.epoch.0 + 1 - marks.len() as u64)).await {
                Err(Refusal::Collected) if marks.len() > 1 => {
                    marks = &marks[marks.len() / 2..];
                    continue;
                }
                records => records?,
            };
            for (own, record) in marks.iter().zip(&records) {
                if !own.agrees_with(Mark::of_record(self.set, record).ok_or(Refusal::Behind)?.1) {
                    return Ok(false);
                }
            }
            marks = &marks[records.len().min(marks.len())..];
        }
        Ok(true)
    }

    /// The coordinator has forgotten the horizon's epoch, but a partition's log has its time.
    async fn agrees_with_a_partition(&self, context: &Context, own: Mark, next: &Sealed) -> Result<bool, Refusal> {
        let set = ReplicaSet::Partition(next.partitions.deal(0));
        match self.borrow(context, set, self.epoch).await {
            Ok(records) => Ok(Mark::of_record(set, &records[0]).ok_or(Refusal::Behind)?.1.time == own.time),
            Err(Refusal::Collected) => Ok(own.time <= Some(next.head.time)),
            Err(refusal) => Err(refusal),
        }
    }

    /// At least one record of another node's.
    async fn borrow(&self, context: &Context, set: ReplicaSet, first: Epoch) -> Result<Vec<Bytes>, Refusal> {
        let request = ReadLog { set, first, has_turn: Since(true) };
        let records = context.ask_peers(set, self.node, &request, Some(LENDER_TIMEOUT)).await?;
        if records.is_empty() { Err(Refusal::Behind) } else { Ok(records) }
    }
}

/// The histories differ in this epoch. Had the coordinator lost the replica's, a majority of some set would not take the other.
async fn dispute(context: &Context, epoch: Epoch) -> Finding {
    let gone_on = async {
        while !context
            .coordinator
            .overviews(PEER_TIMEOUT)
            .await
            .iter()
            .flatten()
            .any(|it| it.progress.watermark >= epoch)
        {
            sleep(ASK_FOR_WATERMARK).await;
        }
    };
    timeout(TIME_TO_GO_ON, gone_on).await.map_or(Finding::InDoubt, |()| Finding::Foreign)
}

//! Keeps room on the disks for all that will be made of a slice, before that is staged. Once it is sealed, it cannot be
//! refused.
//!
//! While there is plenty of room, a slice's size is guide enough. But a mapping with many fields, or a patch of a large
//! document, makes many times that. So on a tight disk a dry run first measures each slice's *footprint*.

use super::dry_run::{Estimate, Remembered, dry_run};
use super::{Budget, sort_by_index};
use crate::context::Context;
use crate::replica::Replica;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::cost::{self, ALLOWANCE_PER_BYTE};
use epochal_model::{EpochHead, Index, IndexId, NodeId, Recording};
use epochal_platform::WriteClaim;
use epochal_routes::decode;
use epochal_routes::messages::{ItemRef, Refusal, Slice, Stage};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, sync::Arc, time::Duration};
use tokio::time::timeout;

/// A slice is staged, logged and flushed, and its feeds are logged and flushed too, before any of that is let go of. The
/// postings of words that all differ are larger than their text.
const COPIES_ON_DISK: u64 = 6;
/// Those of them that are for the feeds.
const COPIES_IN_GROUPS: u64 = 3;
/// Feeds are logged, and then flushed. A segment of terms that all differ is up to three times as large as they were.
const COPIES_OF_FEEDS: u64 = 4;
/// Enough for what a dozen of the costliest requests make, beyond what their size allows them. Those take turns.
const PLENTY: u64 = 1 << 30;
/// A dry run that costs no more than this does not wait for its turn.
const BRIEF: u64 = 8_000_000;
const TIMEOUT: Duration = Duration::from_secs(1);

/// The room that is kept for a slice: on this node's disk, and on those of the groups.
pub(super) type Room = [WriteClaim; 2];

#[derive(Default)]
pub(super) struct Footprints {
    known: Remembered<Estimate>,
    /// A long dry run takes as much memory as an epoch.
    turn: tokio::sync::Mutex<()>,
}

impl Footprints {
    pub async fn claim(
        &self,
        context: &Context,
        replica: &Arc<Replica>,
        me: NodeId,
        stage: &Stage,
    ) -> Result<Room, Refusal> {
        let (own, groups) = (context.host.disk_claims(), &context.claims_on_groups);
        let bytes = stage.slice.len() as u64;
        let (mut on_own, mut on_groups) = (COPIES_ON_DISK * bytes, COPIES_IN_GROUPS * bytes);
        let roster = context.coordinator.roster();
        let is_tight = own.left_for_writes().min(groups.left_for_writes()) < PLENTY + ALLOWANCE_PER_BYTE * bytes;
        if is_tight && replica.ready().is_ok() && on_own <= own.left_for_writes() {
            let Estimate { documents, feeds, .. } = self.find(context, replica, stage).await?;
            // Any two replicas can have a slice sealed, so each gets up to half as much again as it has let in.
            let with_others = |bytes: u64| bytes * 3 / 2;
            on_groups = with_others(COPIES_OF_FEEDS * feeds);
            let on_own_groups = if roster.member(me).roles.terms { on_groups } else { 0 };
            on_own = on_own.max(with_others(2 * bytes + documents) + on_own_groups);
        }
        let claim = || Some([own.admit_write(on_own)?, groups.admit_write(on_groups)?]);
        // A claim that is dropped is given back only at the next look at the disk.
        let fits_groups = on_groups <= groups.left_for_writes();
        let lacks_a_node = on_own <= own.left_for_writes() && context.groups_lack_a_node.load(Relaxed);
        fits_groups.then(claim).flatten().ok_or(if lacks_a_node { Refusal::DISK_NEEDED } else { Refusal::DISK_FULL })
    }

    async fn find(&self, context: &Context, replica: &Arc<Replica>, stage: &Stage) -> Result<Estimate, Refusal> {
        if let Some(footprint) = self.known.get(stage.batch) {
            return Ok(footprint);
        }
        let slice = stage.slice.clone();
        let ids = replica.jobs.run(move || indexes_of(&slice)).await.map_err(|_| Refusal::Behind)?;
        let indexes = context.coordinator.indexes(ids, TIMEOUT).await.ok_or(Refusal::Behind)?;
        let measure_for = async |max_cost| {
            let (owned, indexes, stage) = (replica.clone(), indexes.clone(), stage.clone());
            let job = move || owned.host.catch_panic(|| measure(&owned, &indexes, &stage, max_cost));
            replica.jobs.run(job).await.map_err(|_| Refusal::Behind)
        };
        let mut footprint = measure_for(BRIEF).await?;
        if footprint.is_none() {
            let _turn = timeout(TIMEOUT, self.turn.lock()).await.map_err(|_| Refusal::NO_ROOM)?;
            footprint = measure_for(u64::MAX).await?;
        }
        let footprint = footprint.ok_or(Refusal::Behind)?;
        self.known.insert(stage.batch, footprint);
        Ok(footprint)
    }
}

fn indexes_of(slice: &[u8]) -> io::Result<BTreeSet<IndexId>> {
    let Slice::<ItemRef> { requests } = decode(slice)?;
    Ok(requests.iter().flat_map(|request| &request.items).map(|item| item.index).collect())
}

/// As if the slice had an epoch to itself, just now. `None` if that costs more than `max_cost`. Blocks.
fn measure(replica: &Replica, indexes: &[Arc<Index>], stage: &Stage, max_cost: u64) -> io::Result<Option<Estimate>> {
    let Slice::<ItemRef> { requests } = decode(&stage.slice)?;
    let mut budget = Budget::new(cost::reserve(1), max_cost);
    let writes = sort_by_index(&requests, |grant| budget.admit(grant));
    let epoch = replica.progress.borrow().applied.next();
    // Only the coordinator knows which indexes a job follows.
    let recording =
        |index: &Index| Recording { volume: index.id, keeps_old: index.schema.wanted_changes() == Some(true) };
    // The newest rules take the most documents, and may hold by the time that the slice is sealed.
    let head = EpochHead {
        epoch,
        time: stage.deadline,
        cluster_version: Since(ClusterVersion::NEWEST),
        recorded: Since(indexes.iter().map(|index| (index.id, recording(index))).collect()),
        ..EpochHead::default()
    };
    let footprint = dry_run(replica, (indexes.iter(), &head), &writes, &mut budget)?;
    Ok((!budget.has_given_up()).then_some(footprint))
}

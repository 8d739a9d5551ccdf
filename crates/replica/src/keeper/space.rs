//! Bounds a replica's disk use. It trims the log, has new pins refused when the open ones keep too much, and has
//! change logs cut short.
//!
//! The log before the checkpoint is *spare*: it only saves some peer a copy. So it gives way when the disk is getting full.
//! What is kept for a peer that is *away*, and may never come for it, gives way sooner than what a peer is reading or copying.

use crate::context::Context;
use crate::keeper::Keeper;
use crate::messages::ReadLogged;
use crate::replica::Replica;
use epochal_compat::Since;
use epochal_coordinator::{Intent, PIN_REFUSAL, PROPOSAL_TTL, Proposal, ProposalId};
use epochal_model::{Epoch, ReplicaSet, TableUsage, Usage};
use epochal_platform::paging::is_memory_tight;
use epochal_store::Space;
use futures::future::join_all;
use std::{collections::VecDeque, io, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const TRIM_EVERY: Duration = Duration::from_secs(1);
/// For a peer that may lack it, the log always reaches this far behind the checkpoint.
const LOG_KEPT: Duration = Duration::from_secs(20);
/// It reaches this far for one that is away, while the disk has ample room. A whole copy costs the set far more.
const SECONDS_KEPT_FOR_AN_ABSENCE: usize = 600;
/// Once there is no such room, that log is gone within this time, and the disk has been looked at again.
const TIME_TO_GIVE_WAY: Duration = Duration::from_secs(5);
/// The log reaches this far for a borrower, whose copy would start again for ever if it outlasted the log.
const LOG_KEPT_FOR_A_BORROWER: Duration = Duration::from_secs(3600);

/// Pins may keep so many times the bytes of the checkpoint. One pin, however old, keeps about as many.
const MAX_PINNED: u64 = 2;
/// They may always keep this much, if the disk has the room.
const PINNED_ALLOWANCE_BYTES: u64 = 256 << 20;

impl Keeper<'_> {
    pub async fn trim_log(&self) -> io::Result<()> {
        let Replica { host, store, log, loans, .. } = self.replica;
        let mut checkpoints = VecDeque::new();
        let mut last = None;
        let kept_for_an_absence = LOG_KEPT.max(Duration::from_secs(host.limit(SECONDS_KEPT_FOR_AN_ABSENCE) as u64));
        // Once a peer has lost its place in the log, it needs a copy however much more is kept.
        let mut has_left_a_peer_behind = false;
        loop {
            let now = host.now();
            let checkpoint = store.checkpoint();
            if last.replace(checkpoint) != Some(checkpoint) {
                checkpoints.push_back((now, checkpoint));
            }
            let is_in_question = has_left_a_peer_behind || !checkpoints.is_empty();
            let logged = if is_in_question { self.logged_by_peers().await } else { None };
            has_left_a_peer_behind &= logged.is_none_or(|logged| logged.0 < log.range().start.saturating_sub(1));
            let borrowed = loans.oldest_epoch(now);
            let spare_bytes = log.trimmable_bytes(checkpoint.next().0);
            let must_give_way = self.is_too_much(spare_bytes);
            let is_overdue = checkpoints.front().is_some_and(|&(taken, _)| now >= taken + LOG_KEPT);
            let awaits_peer = is_overdue && !has_left_a_peer_behind && self.has_ample_room_for(spare_bytes).await?;
            if awaits_peer && spare_bytes > 0 {
                *self.context.absence_counts_until.lock() = host.now() + TIME_TO_GIVE_WAY;
            }
            let needless = |&(taken, checkpoint): &(Duration, Epoch)| match borrowed {
                _ if must_give_way => true,
                Some(borrowed) if checkpoint >= borrowed => now >= taken + LOG_KEPT_FOR_A_BORROWER,
                _ if logged >= Some(checkpoint) => true,
                _ => now >= taken + if awaits_peer { kept_for_an_absence } else { LOG_KEPT },
            };
            let count = checkpoints.iter().take_while(|sample| needless(sample)).count();
            if let Some((taken, checkpoint)) = checkpoints.drain(..count).next_back() {
                assert!(checkpoint <= store.checkpoint(), "the log reaches back to the checkpoint");
                let is_lacked = logged < Some(checkpoint) && !has_left_a_peer_behind;
                if (is_lacked && spare_bytes > 0) || borrowed.is_some_and(|borrowed| borrowed <= checkpoint) {
                    let why = if awaits_peer && !must_give_way { "it is too old" } else { "the disk has no room" };
                    let (set, seconds) = (self.set, (now - taken).as_secs());
                    tracing::warn!(spare_bytes, seconds, "{set}: drops log that a peer may still need, since {why}");
                }
                has_left_a_peer_behind |= is_lacked;
                let log = log.clone();
                self.replica.jobs.run(move || log.trim(checkpoint.next().0)).await?;
            }
            if is_memory_tight() {
                let log = log.clone();
                self.replica.jobs.run(move || log.uncache()).await;
            }
            sleep(TRIM_EVERY).await;
        }
    }

    /// What so many bytes come to, if each of the node's replicas has as many.
    fn for_all_replicas(&self, bytes: u64) -> u64 {
        bytes * self.context.coordinator.roster().sets_of(self.incarnation.node).len() as u64
    }

    fn is_too_much(&self, spare_bytes: u64) -> bool {
        let limit = self.context.host.disk_claims().for_spare_logs();
        limit.is_some_and(|limit| self.for_all_replicas(spare_bytes) > limit)
    }

    /// Logs for peers that are away take no more than they leave free, stay a quarter of their size short of making the disk
    /// nearly full, and take nothing that pins or change logs are about to need.
    async fn has_ample_room_for(&self, spare_bytes: u64) -> io::Result<bool> {
        let Context { host, room_wanted_until, .. } = self.context;
        let dir = host.dir();
        let free_bytes = host.blocking(move || dir.free_bytes()).await?;
        let allowed = free_bytes.min(host.disk_claims().room_until_tight(free_bytes).saturating_mul(4));
        Ok(self.for_all_replicas(spare_bytes) <= allowed && host.now() >= *room_wanted_until.lock())
    }

    /// The epoch through which no peer needs anybody's log, if they all say, and none is about to be added.
    async fn logged_by_peers(&self) -> Option<Epoch> {
        if self.context.coordinator.roster().moves_of(self.set).next().is_some() {
            return None;
        }
        let ask = |peer| timeout(TRIM_EVERY, self.context.rpc.call(&peer, &ReadLogged(self.set)));
        let peers = self.context.peers(self.set, self.incarnation.node);
        let replies = join_all(peers.into_iter().map(ask).collect::<Vec<_>>()).await;
        replies.into_iter().try_fold(Epoch(u64::MAX), |least, reply| Some(least.min(reply.ok()?.ok()?.ok()?)))
    }

    /// Has the coordinator refuse new pins for as long as those that are open press on this replica's space.
    pub async fn guard_space(&self) -> io::Result<()> {
        let Replica { host, store, .. } = self.replica;
        let pause = PIN_REFUSAL / 4;
        loop {
            sleep(pause).await;
            let space = store.export().space();
            let dir = host.dir();
            let Usage { tables: mut volumes, merge_bytes, .. } = store.usage();
            volumes.retain(|table| table.index.is_volume());
            if space.pinned_bytes == 0 && volumes.is_empty() {
                continue;
            }
            let free_bytes = host.blocking(move || dir.free_bytes()).await?;
            let propose = async |intent| {
                let id = ProposalId { gateway: host.random(), number: 0 };
                let proposal = Proposal::new(id, store.applied().1 + PROPOSAL_TTL, intent);
                let _ = self.context.coordinator.propose(proposal, Instant::now() + pause).await;
            };
            let is_short_with = |free_bytes| {
                self.volumes_to_drop(&volumes, free_bytes) != [0, 0]
                    || (space.pinned_bytes > 0 && is_pressed(space, merge_bytes, free_bytes))
            };
            if is_short_with(free_bytes / 4 * 3) {
                *self.context.room_wanted_until.lock() = host.now() + 2 * pause + TRIM_EVERY;
            }
            // The log for a peer that is away goes first. If room is wanted, nobody puts this time off again.
            if host.now() < *self.context.absence_counts_until.lock() {
                continue;
            }
            let [urgent, spare] = self.volumes_to_drop(&volumes, free_bytes);
            if urgent.max(spare) > 0 {
                tracing::warn!(
                    "{}: the disk has no room for all changes, so the oldest go before their time",
                    self.set
                );
            }
            let oldest = |count: usize| volumes[..count].iter().map(|table| table.index).collect();
            if urgent > 0 {
                propose(Intent::DropVolumes(oldest(urgent), Since(false))).await;
            }
            if spare > urgent {
                propose(Intent::DropVolumes(oldest(spare), Since(true))).await;
            }
            if space.pinned_bytes > 0 && is_pressed(space, merge_bytes, free_bytes) {
                tracing::warn!("{}: pins keep {} bytes, so new ones are refused", self.set, space.pinned_bytes);
                propose(Intent::RefusePins(self.set)).await;
            }
        }
    }

    /// A node's change logs take at most half as much as is free, and give way like spare logs before writes are refused.
    /// It gives how many volumes are too many by each of these two rules.
    fn volumes_to_drop(&self, oldest_first: &[TableUsage], free_bytes: u64) -> [usize; 2] {
        let sets = self.context.coordinator.roster().sets_of(self.incarnation.node);
        let partitions = sets.iter().filter(|set| matches!(set, ReplicaSet::Partition(_))).count() as u64;
        let count = |is_too_much: &dyn Fn(u64) -> bool| {
            let mut bytes: u64 = oldest_first.iter().map(|table| table.bytes).sum();
            oldest_first.iter().take_while(|table| (is_too_much(bytes), bytes -= table.bytes).0).count()
        };
        [count(&|bytes| 2 * bytes * partitions > free_bytes), count(&|bytes| self.is_too_much(bytes))]
    }
}

/// Another pin may come to keep as much as the checkpoint has now, and a merge needs as much again. But on a tight disk, a
/// large store leaves pinned segments alone, so there a pin keeps little but the sources of the merges that are under way.
fn is_pressed(Space { current_bytes, pinned_bytes }: Space, merge_bytes: u64, free_bytes: u64) -> bool {
    let needed = (2 * current_bytes).min(PINNED_ALLOWANCE_BYTES + 2 * merge_bytes);
    pinned_bytes > PINNED_ALLOWANCE_BYTES.max((MAX_PINNED * current_bytes).min(free_bytes)) || free_bytes < needed
}

#[test]
fn a_large_store_refuses_pins_only_once_they_keep_more_than_is_free_or_merges_lack_room() {
    let is_pressed = |pinned: u64, free: u64| {
        is_pressed(Space { current_bytes: 16 << 30, pinned_bytes: pinned << 30 }, 2 << 30, free << 30)
    };
    assert_eq!([is_pressed(1, 6), is_pressed(1, 4), is_pressed(7, 6), is_pressed(33, 99)], [false, true, true, true]);
}

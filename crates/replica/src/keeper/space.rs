//! Bounds a replica's disk use. It trims the log, has new pins refused when the open ones keep too much, and has
//! change logs cut short.
//!
//! The log before the checkpoint is *spare*: it only saves some peer a copy. So it gives way when the disk is getting full.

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
/// For a peer that may lack it, the log reaches this far behind the checkpoint, so that a short absence does not cost
/// a whole copy.
const LOG_KEPT: Duration = Duration::from_secs(20);
/// Not even a borrower makes it reach further than this.
const MAX_LOG_AGE: Duration = Duration::from_secs(600);
/// Unless a replica is being moved. That copy is throttled, and would start again for ever if it outlasted the log.
const LOG_KEPT_FOR_A_MOVE: Duration = Duration::from_secs(3600);

/// Pins may keep so many times the bytes of the checkpoint. One pin, however old, keeps about as many.
const MAX_PINNED: u64 = 2;
/// They may always keep this much, if the disk has the room.
const PINNED_ALLOWANCE_BYTES: u64 = 256 << 20;

impl Keeper<'_> {
    pub async fn trim_log(&self) -> io::Result<()> {
        let Replica { host, store, log, loans, .. } = self.replica;
        let mut checkpoints = VecDeque::new();
        let mut last = None;
        loop {
            let now = host.now();
            let checkpoint = store.checkpoint();
            if last.replace(checkpoint) != Some(checkpoint) {
                checkpoints.push_back((now, checkpoint));
            }
            let logged = if checkpoints.is_empty() { None } else { self.logged_by_peers().await };
            let borrowed = loans.oldest_epoch(now);
            let longest = if self.is_moving() { LOG_KEPT_FOR_A_MOVE } else { MAX_LOG_AGE };
            let must_give_way = self.is_too_much(log.trimmable_bytes(checkpoint.next().0));
            if must_give_way && borrowed.is_some_and(|borrowed| borrowed <= checkpoint) {
                tracing::warn!("{}: the disk has no room to keep the log for a peer that is behind", self.set);
            }
            let needless = |&(taken, checkpoint): &(Duration, Epoch)| match borrowed {
                _ if must_give_way => true,
                Some(borrowed) if checkpoint >= borrowed => now >= taken + longest,
                _ => logged >= Some(checkpoint) || now >= taken + LOG_KEPT,
            };
            let count = checkpoints.iter().take_while(|sample| needless(sample)).count();
            if let Some((_, checkpoint)) = checkpoints.drain(..count).next_back() {
                assert!(checkpoint <= store.checkpoint(), "the log reaches back to the checkpoint");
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

    fn is_too_much(&self, spare_bytes: u64) -> bool {
        let replicas = || self.context.coordinator.roster().sets_of(self.incarnation.node).len() as u64;
        self.context.host.disk_claims().for_spare_logs().is_some_and(|for_all| spare_bytes * replicas() > for_all)
    }

    fn is_moving(&self) -> bool {
        self.context.coordinator.roster().moves_of(self.set).next().is_some()
    }

    /// The epoch through which no peer needs anybody's log, if they all say, and none is about to be added.
    async fn logged_by_peers(&self) -> Option<Epoch> {
        if self.is_moving() {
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

//! Watches the node's disk, and tells the coordinator while less than a reserve is free, or would be with a replica
//! that is being moved here. Writes may take all but a part of that reserve, which leaves them the node's *headroom*.

use crate::Node;
use epochal_coordinator::{Headroom, Joined, Room, Roster, SpaceReport};
use epochal_model::{DiskSpace, NodeId, NodeState, ReplicaSet, Usage};
use futures::future::join;
use std::{io, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// For logs, deletes, and the writes that are under way when the news spreads: one part in so many of the disk, within
/// these bounds, but no more than an eighth of a small one.
const PARTS_FOR_SLACK: u64 = 32;
const MIN_SLACK_BYTES: u64 = 1 << 30;
const MAX_SLACK_BYTES: u64 = 2 << 30;
/// Logs that are kept for a laggard go when the reserve is this near. Any sooner, and a machine whose disk is two thirds full
/// could not keep its log for as long as it takes to copy it.
const MAX_MARGIN_FOR_LOGS_BYTES: u64 = 512 << 20;
/// The disk is looked at again before it could have come down to its reserve at this rate, in bytes a second.
const FASTEST_FILLING: f64 = 1e9;
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// After its disk has failed, a node takes no replica for this long.
const DISTRUST: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    pub(crate) async fn watch_space(self: Arc<Self>, joined: Joined) {
        let (headroom, measured) = watch::channel(0);
        join(self.watch_disk(joined, headroom), self.share_headroom(joined.incarnation.node, measured)).await;
    }

    /// Tells the coordinator this node's headroom, and its partitions their share of the groups'.
    async fn share_headroom(&self, node: NodeId, mut measured: watch::Receiver<u64>) {
        let _ = measured.changed().await;
        let mut of_groups = Headroom { bytes: u64::MAX, lacks_a_node: false };
        loop {
            let own = *measured.borrow();
            let roster = self.client.roster();
            if let Some(layout) = &roster.layout {
                of_groups = self.client.share_headroom(node, own, TIMEOUT).await.unwrap_or(of_groups);
                let partitions = layout.partitions();
                let held = partitions.ids().filter(|&id| layout.replicas(ReplicaSet::Partition(id)).contains(&node));
                // One that is being moved here is sent slices too.
                let bytes = of_groups.bytes / u64::from(partitions.count) * held.count().max(1) as u64;
                self.replicas.allow_feeds(Headroom { bytes, ..of_groups });
            }
            // What a partition goes by has waited for three pauses: a look at a disk, the telling and the asking.
            sleep(pause_for(own.min(of_groups.bytes) / 4)).await;
        }
    }

    async fn watch_disk(&self, joined: Joined, headroom: watch::Sender<u64>) {
        let node = joined.incarnation.node;
        let mut is_short = None;
        let mut is_exhausted = false;
        let mut declined_bytes = 0;
        let mut report = SpaceReport::default();
        loop {
            let Ok((space, slack_bytes, memtable_bytes)) = self.measure_disk().await else {
                sleep(MAX_PAUSE).await;
                continue;
            };
            *self.disk.lock() = Some(space);
            let DiskSpace { free_bytes, reserve_bytes } = space;
            self.host.disk_claims().keep_free(memtable_bytes);
            // Logs that are kept for a laggard go before writes would be refused. Short ones stay, or no replica could
            // be copied from a full disk.
            let tight_below = reserve_bytes + slack_bytes.min(MAX_MARGIN_FOR_LOGS_BYTES);
            let is_tight = free_bytes < tight_below;
            self.host.disk_claims().set_tight_below(tight_below);
            self.host.disk_claims().limit_spare_logs(is_tight.then_some(slack_bytes / 8));
            // Merges that have yet to begin can wait for room. Flushes cannot, nor can the logs of empty epochs.
            let last_reserve = slack_bytes / 2 + memtable_bytes + self.host.disk_claims().bytes();
            // A flood can take more than that before the gateways have heard, so partitions keep count themselves.
            let for_writes = free_bytes.saturating_sub(last_reserve - slack_bytes / 4);
            self.host.disk_claims().allow_writes(for_writes);
            headroom.send_replace(for_writes);
            is_exhausted = free_bytes < last_reserve + if is_exhausted { slack_bytes / 8 } else { 0 };
            // Replicas that are closed count for nothing in the reserve. The margin keeps writes from flickering.
            let has_room = free_bytes >= reserve_bytes + slack_bytes / 4;
            *self.with_room.lock() = has_room.then_some(node);
            let mut may_block_writes = true;
            let roster = self.client.roster();
            // An older roster may lack what an earlier process reported.
            let is_current = roster.layout.is_some() && roster.version >= joined.roster;
            if is_current && is_member(&roster, node) && self.retirement.lock().is_none() {
                let on_record = roster.space_report(node);
                let was_short = is_short.unwrap_or(on_record.room() >= Room::Short);
                let has_recovered = || has_room && self.replicas.health().0 == NodeState::Serving;
                let is_short = *is_short.insert(if was_short { !has_recovered() } else { free_bytes < reserve_bytes });
                match (was_short, is_short) {
                    (false, true) => tracing::warn!(free_bytes, reserve_bytes, "the disk is short of space"),
                    (true, false) => tracing::info!(free_bytes, reserve_bytes, "the disk has space again"),
                    _ => {}
                }

                let fits = self.has_room_for_arrival(space, &mut declined_bytes) && !self.has_lately_failed();
                let room = match (is_short, fits) {
                    (true, _) if is_exhausted => Room::Exhausted,
                    (true, _) => Room::Short,
                    (false, false) => Room::NotForAReplica,
                    (false, true) => Room::Enough,
                };
                // A report that is not on record may yet arrive, so it too has to be superseded.
                report = report.max(on_record).updated(room);
                if report != on_record {
                    self.client.tell_of_space(node, report, Instant::now() + TIMEOUT).await;
                }
                may_block_writes = is_short || on_record.room() >= Room::Short;
            }

            // The nearer the reserve, the sooner the next look. It is soon too while writes may be waiting for its news.
            let spare_bytes = if may_block_writes { 0 } else { free_bytes.saturating_sub(reserve_bytes) };
            sleep(pause_for(spare_bytes)).await;
        }
    }

    /// Whether the replica that is being moved here leaves the reserve free. One that did not is remembered, with a
    /// margin for its merges, or the move would be begun and called off again and again.
    fn has_room_for_arrival(
        &self,
        DiskSpace { free_bytes, reserve_bytes }: DiskSpace,
        declined_bytes: &mut u64,
    ) -> bool {
        let Some((copied, total)) = self.replicas.copied().filter(|_| *declined_bytes == 0) else {
            if free_bytes >= reserve_bytes + 2 * *declined_bytes {
                *declined_bytes = 0;
            }
            return *declined_bytes == 0;
        };
        let fits = free_bytes >= reserve_bytes + total.saturating_sub(copied);
        if !fits {
            tracing::warn!(free_bytes, reserve_bytes, "the disk has no room for a replica of {total} bytes");
            *declined_bytes = total;
        }
        fits
    }

    /// A node whose disk fails is never lost, so a replica could wait for it for ever.
    fn has_lately_failed(&self) -> bool {
        let failure = self.failure.lock();
        failure.as_ref().is_some_and(|(_, until)| self.host.now() < until.saturating_add(DISTRUST))
    }

    /// Whether writes may still be refused on this node's account, though its disk has room again.
    pub(crate) fn has_yet_to_tell_of_room(&self) -> bool {
        let roster = self.client.roster();
        self.with_room.lock().is_some_and(|node| is_member(&roster, node) && roster.is_short_of_space(node))
    }

    /// Also gives the part of the reserve that does not depend on the data, and the part that is for memtables.
    async fn measure_disk(&self) -> io::Result<(DiskSpace, u64, u64)> {
        let dir = self.host.dir();
        let replicas = self.replicas.clone();
        let measure = move || {
            let total_bytes = dir.total_bytes()?;
            let slack_bytes =
                (total_bytes / PARTS_FOR_SLACK).clamp(MIN_SLACK_BYTES, MAX_SLACK_BYTES).min(total_bytes / 8);
            let usage = replicas.usage();
            let reserve_bytes = slack_bytes + usage.iter().map(needs).sum::<u64>();
            let memtable_bytes = usage.iter().map(|(_, usage)| usage.memtable_bytes).sum();
            Ok((DiskSpace { free_bytes: dir.free_bytes()?, reserve_bytes }, slack_bytes, memtable_bytes))
        };
        self.host.blocking(measure).await
    }
}

fn pause_for(spare_bytes: u64) -> Duration {
    Duration::from_secs_f64(spare_bytes as f64 / FASTEST_FILLING).clamp(MIN_PAUSE, MAX_PAUSE)
}

/// What a replica may write though no more documents come: its memtables, and merges.
fn needs((_, usage): &(ReplicaSet, Usage)) -> u64 {
    usage.memtable_bytes + usage.merge_bytes
}

fn is_member(roster: &Roster, node: NodeId) -> bool {
    roster.members().any(|(member, _)| member == node)
}

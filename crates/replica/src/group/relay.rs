//! Stands between many term nodes and the rest of the cluster.
//!
//! Left to themselves, T groups would each pull a feed from P partitions and report to three members, for every epoch.
//! So where groups are many they are dealt out to the partitions, whose nodes *relay* for them: each pulls the feeds
//! of all its groups at once, and passes their reports on in bundles. An epoch then takes P x P + 2 T calls in a zone,
//! not (P + 3) x T, and the coordinator hears from P nodes.
//!
//! A relay decides nothing and promises nothing. A group turns to another zone's as it would to any other replica of
//! the partition, and to the partitions themselves for what a relay no longer has.

use crate::context::Context;
use crate::group::feeds::{EpochFeeds, Feeds};
use crate::messages::{PassOn, PassedOn, ReadRelayed};
use bytes::Bytes;
use epochal_coordinator::{Report, Roster, majority};
use epochal_model::{Epoch, GroupId, Grouping, Layout, NodeId, PartitionId, ReplicaSet};
use epochal_platform::{Host, rpc::Peer};
use epochal_routes::messages::Refusal;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Notify, watch};
use tokio::time::{error::Elapsed, sleep, timeout};

/// Among fewer groups nearly every version has a row in each. Their feeds are then so large that to send them twice costs more than
/// the calls do. See journal/writes/where-an-edit-waits.md.
const MIN_GROUPS: usize = 32;
const RECORD_WAIT: Duration = Duration::from_secs(2);
/// A pull that is given up begins again from nothing, so each may take twice as long as the last, up to this.
const MAX_PULL_WAIT: Duration = Duration::from_secs(256);
const RECORD_BYTES: usize = 4 << 20;
/// The groups get an epoch at the same moment, so their reports come close together.
const BUNDLE_WAIT: Duration = Duration::from_millis(2);
const MEMBER_TIMEOUT: Duration = Duration::from_millis(100);

/// The partition whose nodes relay for a group. With few groups, or on nodes that hold documents, the extra step would
/// cost more than it saves.
pub(crate) fn relay_of(host: &Host, roster: &Roster, group: GroupId) -> Option<PartitionId> {
    let layout = roster.layout.as_ref()?;
    let apart = layout.replicas(ReplicaSet::Group(group)).iter().all(|&node| !roster.member(node).roles.documents);
    let Seat { groups, partition, .. } = seat_of(layout, group)?;
    let are_many = usize::from(groups.count) >= host.limit(MIN_GROUPS) && groups.count >= 2 * layout.partitions().count;
    (apart && are_many).then_some(partition)
}

/// Where a group has been dealt. Each grouping is dealt out by itself.
struct Seat {
    groups: Grouping,
    partition: PartitionId,
    /// How many were dealt to that partition before.
    place: usize,
}

fn seat_of(layout: &Layout, group: GroupId) -> Option<Seat> {
    let groups = layout.grouping_of(ReplicaSet::Group(group))?.groups;
    let number = groups.place_of(group)?;
    let partitions = layout.partitions();
    Some(Seat { groups, partition: partitions.deal(number), place: number / usize::from(partitions.count) })
}

/// One node's relaying. It costs nothing until a group asks.
pub(crate) struct Relay {
    context: Arc<Context>,
    /// By their partition, and the first of their groups.
    blocks: Mutex<BTreeMap<(PartitionId, GroupId), Arc<Block>>>,
    /// By member.
    bundles: Vec<Arc<Bundle>>,
}

/// The groups that are dealt to one partition.
struct Block {
    /// Held by the request that pulls the next epoch for all.
    puller: tokio::sync::Mutex<Puller>,
    /// Consecutive epochs, down to the horizon.
    recent: watch::Sender<VecDeque<EpochFeeds>>,
}

struct Puller {
    feeds: Feeds,
    /// How long the next pull may take.
    max_wait: Duration,
}

/// The reports that wait to be sent to one member. Replicas repeat themselves, so one that is lost is not sent again.
#[derive(Default)]
struct Bundle {
    reports: Mutex<BTreeMap<(ReplicaSet, NodeId), Report>>,
    arrived: Notify,
    /// Set while the member does not take them. That it is being pinged proves nothing: whoever waits for an epoch to
    /// be confirmed does that, just when the epoch's reports come.
    is_stuck: AtomicBool,
}

impl Relay {
    pub fn start(context: &Arc<Context>) -> Arc<Relay> {
        let bundles = context.coordinator.members().iter().map(|member| {
            let bundle = Arc::new(Bundle::default());
            context.host.spawn(bundle.clone().send_to(member.clone(), context.clone())).detach();
            bundle
        });
        Arc::new(Relay { context: context.clone(), blocks: Mutex::default(), bundles: bundles.collect() })
    }

    pub async fn read(self: Arc<Self>, ReadRelayed { group, first }: ReadRelayed) -> Result<Vec<Bytes>, Refusal> {
        let (block, place) = self.block_of(group).ok_or(Refusal::Behind)?;
        block.reach(&self.context, first).await.map_err(|_| Refusal::Behind)?;
        let recent = block.recent.borrow();
        let start = recent.binary_search_by_key(&first, |pulled| pulled.head.epoch).or(Err(Refusal::Collected))?;
        let mut room = self.context.host.limit(RECORD_BYTES);
        let records = recent.range(start..).map_while(|pulled| {
            let record = pulled.records.get(place).filter(|_| room > 0)?;
            room = room.saturating_sub(record.len());
            Some(record.clone())
        });
        Some(records.collect::<Vec<_>>()).filter(|records| !records.is_empty()).ok_or(Refusal::Collected)
    }

    fn block_of(&self, group: GroupId) -> Option<(Arc<Block>, usize)> {
        let roster = self.context.coordinator.roster();
        let layout = roster.layout.as_ref()?;
        let Seat { groups, partition, place } = seat_of(layout, group)?;
        let partitions = layout.partitions();
        let first_dealt = partitions.place_of(partition)?;
        let dealt = || groups.ids().skip(first_dealt).step_by(partitions.count.into());
        let new = || {
            let puller = Puller { feeds: Feeds::new(dealt().collect()), max_wait: RECORD_WAIT }.into();
            Arc::new(Block { puller, recent: watch::Sender::default() })
        };
        let mut blocks = self.blocks.lock();
        blocks.retain(|&(partition, first), _| {
            partitions.place_of(partition).is_some() && !layout.is_retired(ReplicaSet::Group(first))
        });
        Some((blocks.entry((partition, dealt().next()?)).or_insert_with(new).clone(), place))
    }

    pub async fn pass_on(self: Arc<Self>, PassOn(report): PassOn) -> Result<PassedOn, Refusal> {
        for bundle in &self.bundles {
            bundle.reports.lock().insert((report.set, report.from.node), report);
            bundle.arrived.notify_one();
        }
        if self.bundles.iter().filter(|bundle| !bundle.is_stuck.load(Relaxed)).count() < majority(self.bundles.len()) {
            // If every relay refuses, all of their groups keep trying.
            sleep(MEMBER_TIMEOUT).await;
            return Err(Refusal::Behind);
        }
        let coordinator = &self.context.coordinator;
        let roster = Some(coordinator.roster()).filter(|roster| roster.version > report.roster);
        Ok(PassedOn { sealed: *coordinator.sealed().borrow(), roster })
    }
}

impl Block {
    /// Returns once `recent` has got as far as an epoch, or the partitions no longer have that one.
    async fn reach(&self, context: &Context, epoch: Epoch) -> Result<(), Elapsed> {
        let next = |recent: &VecDeque<EpochFeeds>| recent.back().map_or(epoch, |last| last.head.epoch.next());
        let pull = async {
            let mut puller = timeout(RECORD_WAIT, self.puller.lock()).await?;
            loop {
                let first = next(&self.recent.borrow());
                if first > epoch {
                    return Ok(());
                }
                let pulled = timeout(puller.max_wait, puller.feeds.pull(context, first, false)).await;
                puller.max_wait = if pulled.is_ok() { RECORD_WAIT } else { MAX_PULL_WAIT.min(2 * puller.max_wait) };
                // Large records are left to the groups, since all of theirs would be kept here at once.
                match pulled?.ok() {
                    Some(pulled) => self.recent.send_modify(|recent| {
                        recent.extend(pulled);
                        let horizon = recent.back().map(|last| last.head.horizon);
                        recent.drain(..recent.partition_point(|old| Some(old.head.epoch) <= horizon));
                    }),
                    None if first == epoch => return Ok(()),
                    // Nobody has asked for a long time.
                    None => self.recent.send_modify(VecDeque::clear),
                }
            }
        };
        let mut recent = self.recent.subscribe();
        tokio::select! {
            biased;
            _ = recent.wait_for(|recent| next(recent) > epoch) => Ok(()),
            pulled = pull => pulled,
        }
    }
}

impl Bundle {
    async fn send_to(self: Arc<Self>, member: Peer, context: Arc<Context>) {
        loop {
            self.arrived.notified().await;
            sleep(BUNDLE_WAIT).await;
            let reports = Vec::from_iter(std::mem::take(&mut *self.reports.lock()).into_values());
            if reports.is_empty() {
                continue;
            }
            let mut sent = std::pin::pin!(context.coordinator.pass_on(&member, reports));
            let is_taken = match timeout(MEMBER_TIMEOUT, &mut sent).await {
                Ok(is_taken) => is_taken,
                Err(_) => {
                    self.is_stuck.store(true, Relaxed);
                    sent.await
                }
            };
            self.is_stuck.store(!is_taken, Relaxed);
        }
    }
}

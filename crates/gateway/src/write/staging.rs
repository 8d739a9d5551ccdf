//! Has a batch's slices synced by their partitions.

use epochal_coordinator::{Client, Incarnation, Roster, majority};
use epochal_model::{NodeId, PartitionId, ReplicaSet};
use epochal_platform::Backoff;
use epochal_platform::rpc::{Call, Peer, Request, Rpc};
use epochal_routes::messages::{LARGE_SLICE_BYTES, Refusal, Restage, Stage};
use futures::future::{Shared, join_all};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{Instant, sleep};

const STAGE_AGAIN: Duration = Duration::from_millis(25);
/// If one replica has no room and the others have made no majority in this time, one of them is silent, catching up or
/// about to refuse as well. There is no telling which.
const TIME_FOR_THE_OTHERS: Duration = Duration::from_millis(100);

/// News that a slice has been put off.
pub(crate) enum Deferral {
    /// A replica finds a request in it costly. With the earliest time of its turn, if no majority will take it sooner.
    Costly(PartitionId, Option<Instant>),
    /// A replica has no room for it, and the others do not make up for that.
    NoRoom,
    /// No majority has room for it, and some replica says that it is the disks that lack it.
    DisksFull(Lack),
}

/// Why the disks that are in action have no room for a slice.
#[derive(Clone, Copy)]
pub(crate) enum Lack {
    /// A majority of some set has too little.
    Room,
    /// Perhaps only one has, but another node is out.
    Node,
}

/// The last copy of each large slice that a batch has sent to each node. When the batch has to be staged anew, as at every
/// hand-over, those that have arrived or are on their way are not sent again.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<(PartitionId, NodeId), Upload>>);

type Upload = Shared<Call<Stage>>;

impl Uploads {
    fn send(&self, rpc: &Rpc, roster: &Roster, node: NodeId, stage: &Stage) -> Upload {
        let call = send(rpc, roster.peer(node), stage.slice.len(), stage).shared();
        if stage.slice.len() >= LARGE_SLICE_BYTES {
            self.0.lock().insert((stage.partition, node), call.clone());
        }
        call
    }

    fn to(&self, node: NodeId, stage: &Stage) -> Option<Upload> {
        self.0.lock().get(&(stage.partition, node)).cloned()
    }
}

/// Waits for a majority of each partition, however long that takes, and says who they were.
pub(crate) async fn stage_all(
    rpc: &Rpc,
    coordinator: &Client,
    roster: &Roster,
    stages: &[Stage],
    uploads: &Uploads,
    deferrals: &UnboundedSender<Deferral>,
) -> Vec<Incarnation> {
    let staged = stages.iter().map(|stage| stage_slice(rpc, coordinator, roster, stage, uploads, deferrals));
    let mut stagers = join_all(staged.collect::<Vec<_>>()).await.concat();
    stagers.sort();
    stagers.dedup();
    stagers
}

/// Sends a slice of this size, or a word about it that must not overtake it.
pub(super) fn send<R: Request>(rpc: &Rpc, to: &Peer, slice_bytes: usize, request: &R) -> Call<R> {
    if slice_bytes < LARGE_SLICE_BYTES { rpc.call_bulk(to, request) } else { rpc.upload(to, request) }
}

async fn stage_slice(
    rpc: &Rpc,
    coordinator: &Client,
    roster: &Roster,
    stage: &Stage,
    uploads: &Uploads,
    deferrals: &UnboundedSender<Deferral>,
) -> Vec<Incarnation> {
    let set = ReplicaSet::Partition(stage.partition);
    let replicas = roster.replicas(set);
    let needed = majority(replicas.len());
    // They could not keep up if they had to fetch every slice.
    let bystanders = roster.moves_of(set).map(|it| it.bystander()).filter(|&node| uploads.to(node, stage).is_none());
    bystanders.for_each(|node| drop(uploads.send(rpc, roster, node, stage)));
    let began = Instant::now();
    let deferring = &Mutex::new(BTreeSet::new());
    let full = &Mutex::new(BTreeSet::new());
    // While one replica is silent, it takes only one more to leave a slice without its majority.
    let is_out = &|node| deferring.lock().contains(&node) || !rpc.is_responsive(coordinator.roster().peer(node));
    let stage_on = |node: NodeId| async move {
        if let Some(upload) = uploads.to(node, stage) {
            // Its answer is no proof any more: the node may have restarted since, or given the partition away and got it back.
            let _ = upload.await;
            let restage = Restage { partition: stage.partition, batch: stage.batch };
            if let Ok(Ok(stager)) = rpc.call_bulk(coordinator.roster().peer(node), &restage).await {
                return stager;
            }
        }
        let mut backoff = Backoff(STAGE_AGAIN, 8 * STAGE_AGAIN);
        loop {
            let call = uploads.send(rpc, &coordinator.roster(), node, stage);
            let (asked, mut pause) = (Instant::now(), backoff.pause());
            match call.await {
                Ok(Ok(stager)) => {
                    deferring.lock().remove(&node);
                    return stager;
                }
                Ok(Err(refusal @ Refusal::Busy(wait))) => {
                    deferring.lock().insert(node);
                    let is_decisive = deferring.lock().len() + needed > replicas.len();
                    full.lock().extend((refusal == Refusal::DISK_FULL).then_some(node));
                    if ![Refusal::NO_ROOM, Refusal::DISK_FULL, Refusal::DISK_NEEDED].contains(&refusal) {
                        // The answer may have lain unread for seconds, while the request stood in line.
                        let turn = asked + wait;
                        let _ = deferrals.send(Deferral::Costly(stage.partition, is_decisive.then_some(turn)));
                        let wait = turn.saturating_duration_since(Instant::now());
                        // If it asked less often as it waited, each turn would go to a newcomer.
                        pause = wait.max(if stage.slice.len() < LARGE_SLICE_BYTES { STAGE_AGAIN } else { pause });
                    } else if refusal == Refusal::NO_ROOM {
                        if is_decisive || began.elapsed() >= TIME_FOR_THE_OTHERS {
                            let _ = deferrals.send(Deferral::NoRoom);
                        }
                    } else if replicas.iter().filter(|&&node| is_out(node)).count() + needed > replicas.len() {
                        let lack = if full.lock().len() + needed > replicas.len() { Lack::Room } else { Lack::Node };
                        let _ = deferrals.send(Deferral::DisksFull(lack));
                    }
                }
                _ => {}
            }
            sleep(pause).await;
        }
    };
    let attempts: FuturesUnordered<_> = replicas.iter().copied().map(stage_on).collect();
    attempts.take(needed).collect().await
}

//! The replicas of one node: opening them, repairing them, and handing each its requests.

use crate::context::Context;
use crate::copy::copy;
use crate::group::{self, Feeds};
use crate::keeper::{Halt, Keeper};
use crate::messages::*;
use crate::partition::{Partition, SealedEpochs};
use crate::replica::{Home, Replica};
use crate::routes::Routes;
use crate::staging::Staging;
use epochal_coordinator::{Client, Joined};
use epochal_model::{Epoch, NodeState, PartitionId, ReplicaSet};
use epochal_platform::rpc::Rpc;
use epochal_platform::{Host, is_damage};
use futures::future::join_all;
use parking_lot::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tokio::sync::watch;

const COPY_RETRY: Duration = Duration::from_millis(500);
/// A replica this far behind the sealed epochs is no longer shown as serving.
const FAR_BEHIND: u64 = 100;

/// The replicas of one node.
pub struct Replicas {
    context: Context,
    slots: RwLock<BTreeMap<ReplicaSet, Slot>>,
    /// Whether a life has begun, so that `slots` lists every replica that the node should have.
    placed: AtomicBool,
}

#[derive(Clone)]
enum Slot {
    Closed(NodeState),
    Partition(Arc<Partition>),
    Group(Arc<Replica>),
}

/// Why a life of the node's replicas has ended.
#[derive(Clone, Debug)]
pub enum Stopped {
    /// The disk failed, so nothing that this life promised can be relied on. A new life may try again.
    Disk(String),
    /// Another process has registered under this node's name.
    Superseded,
}

impl Replicas {
    /// Starts answering requests, with refusals until [`Replicas::live`] has opened the replicas.
    pub fn new(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>, routes: &Arc<Routes>) -> Arc<Replicas> {
        let context =
            Context { host: host.clone(), rpc: rpc.clone(), coordinator: coordinator.clone(), routes: routes.clone() };
        let this = Arc::new(Replicas { context, slots: RwLock::default(), placed: AtomicBool::new(false) });
        rpc.serve_with(&this, |this, r: Stage| async move { this.partition(r.partition)?.stage(r).await });
        rpc.serve_with(&this, |this, r: ReadFeed| async move { this.partition(r.partition)?.read_feed(r).await });
        rpc.serve_with(&this, |this, r: ReadResults| async move { this.partition(r.partition)?.read_results(r).await });
        rpc.serve_with(&this, |this, r: Fetch| async move { this.partition(r.partition)?.fetch(r).await });
        rpc.serve_with(&this, |this, r: ReadKeptResults| async move {
            this.partition(r.partition)?.read_kept_results(r).await
        });
        rpc.serve_with(&this, |this, r: ReadSlice| async move {
            this.partition(r.partition)?.staging.slice(r.batch).ok_or(Refusal::Behind)
        });
        rpc.serve_with(&this, |this, r: RunStep| async move {
            group::run_step(&*this.replica(ReplicaSet::Group(r.group))?, r).await
        });
        rpc.serve_with(&this, |this, r: CountWritten| async move {
            group::count_written(&*this.replica(ReplicaSet::Group(r.group))?, r)
        });
        rpc.serve_with(&this, |this, r: ReadLog| async move { this.replica(r.set)?.read_log(r).await });
        rpc.serve_with(&this, |this, r: BeginCopy| async move { this.replica(r.0)?.begin_copy(r) });
        rpc.serve_with(&this, |this, r: ReadCopy| async move { this.replica(r.set)?.read_copy(r) });
        this
    }

    fn partition(&self, id: PartitionId) -> Result<Arc<Partition>, Refusal> {
        match self.slots.read().get(&ReplicaSet::Partition(id)) {
            Some(Slot::Partition(partition)) => Ok(partition.clone()),
            _ => Err(Refusal::Behind),
        }
    }

    fn replica(&self, set: ReplicaSet) -> Result<Arc<Replica>, Refusal> {
        self.slots.read().get(&set).and_then(Slot::replica).cloned().ok_or(Refusal::Behind)
    }

    /// How the replica that is worst off is doing, and the epoch through which all are durable, if there are any.
    pub fn health(&self) -> (NodeState, Option<Epoch>) {
        if !self.placed.load(SeqCst) {
            return (NodeState::CatchingUp, Some(Epoch(0)));
        }
        let (slots, sealed) = (self.slots.read(), *self.context.coordinator.sealed().borrow());
        let state = |slot: &Slot| match (slot, slot.replica().and_then(|replica| replica.durable())) {
            (Slot::Closed(state), _) => state.clone(),
            (_, Some(durable)) if durable.0 + FAR_BEHIND > sealed.0 => NodeState::Serving,
            _ => NodeState::CatchingUp,
        };
        let logged = |slot: &Slot| slot.replica().map_or(Epoch(0), |replica| replica.progress.borrow().logged);
        (slots.values().map(state).max().unwrap_or(NodeState::Serving), slots.values().map(logged).min())
    }

    /// Runs the replicas of these sets for one life of the node. When it returns, they are all closed.
    pub async fn live(self: &Arc<Self>, joined: Joined, sets: &[ReplicaSet]) -> Stopped {
        let stopped = watch::Sender::new(None);
        let tasks = sets.iter().map(|&set| {
            self.set_slot(set, Slot::Closed(NodeState::CatchingUp));
            let (this, stopped) = (self.clone(), stopped.clone());
            let (finish, finished) = tokio::sync::oneshot::channel::<()>();
            let life = async move {
                let why = this.keep_repaired(set, joined, &stopped).await;
                stopped.send_if_modified(|first| first.is_none() && first.replace(why).is_none());
                drop(finish);
            };
            (self.context.host.spawn(life), finished)
        });
        let (_tasks, finished): (Vec<_>, Vec<_>) = tasks.unzip();
        self.placed.store(true, SeqCst);
        let why = wait_for_stop(&stopped).await;
        join_all(finished).await;
        why
    }

    async fn keep_repaired(
        &self,
        set: ReplicaSet,
        joined: Joined,
        stopped: &watch::Sender<Option<Stopped>>,
    ) -> Stopped {
        let failed = |error: io::Error| Stopped::Disk(format!("{set}: {error}"));
        let host = self.context.host.clone();
        let home = match self.context.host.blocking(move || Home::make(&host, set)).await {
            Ok(home) => home,
            Err(error) => return failed(error),
        };
        loop {
            let state = match Replica::open(&self.context.host, &home, set, joined.sealed).await.map(Arc::new) {
                Ok(replica) => {
                    let halt = tokio::select! {
                        biased;
                        why = wait_for_stop(stopped) => Err(why),
                        halt = self.keep(set, &home, &replica, joined) => Ok(halt),
                    };
                    self.set_slot(set, Slot::Closed(NodeState::CatchingUp));
                    replica.close().await;
                    match halt {
                        Ok(Halt::LeftBehind) => NodeState::CatchingUp,
                        Ok(Halt::Superseded) => return Stopped::Superseded,
                        Ok(Halt::Disk(error)) => return failed(error),
                        Err(why) => return why,
                    }
                }
                Err(error) if is_damage(&error) => {
                    tracing::error!("{set} is damaged, and must be copied from a peer: {error}");
                    NodeState::Failed(format!("{set} is damaged, and is being copied from a peer: {error}"))
                }
                Err(error) => return failed(error),
            };
            self.set_slot(set, Slot::Closed(state));
            if let Err(why) = self.copy_from_any_peer(set, &home, joined, stopped).await {
                return why;
            }
        }
    }

    async fn copy_from_any_peer(
        &self,
        set: ReplicaSet,
        home: &Home,
        joined: Joined,
        stopped: &watch::Sender<Option<Stopped>>,
    ) -> Result<(), Stopped> {
        loop {
            for peer in self.context.peers(set, joined.incarnation.node) {
                if copy(&self.context, set, home, &peer).await.map_err(|e| Stopped::Disk(format!("{set}: {e}")))? {
                    return Ok(());
                }
            }
            if let Ok(why) = tokio::time::timeout(COPY_RETRY, wait_for_stop(stopped)).await {
                return Err(why);
            }
        }
    }

    async fn keep(&self, set: ReplicaSet, home: &Home, replica: &Arc<Replica>, joined: Joined) -> Halt {
        let (context, incarnation) = (&self.context, joined.incarnation);
        match set {
            ReplicaSet::Group(id) => {
                self.set_slot(set, Slot::Group(replica.clone()));
                let partitions = context.coordinator.laid_out().await.layout.as_ref().map_or(0, |l| l.partitions.len());
                let owned = replica.clone();
                let apply = Arc::new(move |record: &[u8]| group::apply(&owned, record));
                Keeper { context, incarnation, set, replica, apply }.run(Feeds::new(context, id, partitions)).await
            }
            ReplicaSet::Partition(id) => {
                let dir = home.staging.clone();
                let (staging, staging_log) = match replica.blocking(move || Staging::open(&dir)).await {
                    Ok(opened) => opened,
                    Err(error) => return error.into(),
                };
                let partition = &Arc::new(Partition::new(id, replica.clone(), staging, incarnation));
                self.set_slot(set, Slot::Partition(partition.clone()));
                let owned = partition.clone();
                let apply = Arc::new(move |record: &[u8]| owned.apply(record));
                let keeper = Keeper { context, incarnation, set, replica, apply };
                tokio::select! {
                    biased;
                    Err(error) = staging_log.run(replica, &partition.staging) => error.into(),
                    halt = keeper.run(SealedEpochs { context, partition }) => halt,
                }
            }
        }
    }

    fn set_slot(&self, set: ReplicaSet, slot: Slot) {
        self.slots.write().insert(set, slot);
    }
}

impl Slot {
    fn replica(&self) -> Option<&Arc<Replica>> {
        match self {
            Slot::Closed(_) => None,
            Slot::Partition(partition) => Some(&partition.replica),
            Slot::Group(replica) => Some(replica),
        }
    }
}

async fn wait_for_stop(stopped: &watch::Sender<Option<Stopped>>) -> Stopped {
    let mut stopped = stopped.subscribe();
    loop {
        if let Some(why) = stopped.borrow_and_update().clone() {
            return why;
        }
        let _ = stopped.changed().await;
    }
}

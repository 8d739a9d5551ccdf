//! All the replicas of one node: which they are ([`tenancy`]), how each is run ([`supervisor`]), how it gets its
//! requests, and their [`reports`] to the coordinator.

mod history;
mod reports;
mod supervisor;
mod tenancy;

pub use supervisor::Stopped;

use crate::context::Context;
use crate::group;
use crate::group::relay::Relay;
use crate::group::scheduler::{Class, Scheduler};
use crate::messages::*;
use crate::node::supervisor::{Slot, Supervisor};
use crate::node::tenancy::{Supervisors, Tenancy};
use crate::partition::Partition;
use crate::replica::{Replica, refusal_for};
use bytes::Bytes;
use epochal_coordinator::{Client, Headroom, Joined};
use epochal_model::{CatchUp, Epoch, NodeState, PartitionId, Pool, Quota, ReplicaSet, Usage};
use epochal_platform::{Host, rpc::Rpc};
use epochal_routes::Routes;
use epochal_routes::messages::*;
use epochal_search::FilterCache;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

/// A replica this far behind the sealed epochs is no longer shown as serving.
const FAR_BEHIND: u64 = 100;

/// The replicas of one node.
pub struct Replicas {
    context: Arc<Context>,
    supervisors: Arc<Supervisors>,
    pool: Arc<Pool>,
    scheduler: Scheduler,
    filters: FilterCache,
}

impl Replicas {
    /// Starts answering requests, with refusals until [`Replicas::live`] has opened the replicas.
    pub fn new(
        host: &Host,
        rpc: &Rpc,
        coordinator: &Arc<Client>,
        routes: &Arc<Routes>,
        pool: &Arc<Pool>,
    ) -> Arc<Replicas> {
        let context = Context {
            host: host.clone(),
            rpc: rpc.clone(),
            coordinator: coordinator.clone(),
            routes: routes.clone(),
            pool: pool.clone(),
            progressed: Default::default(),
            catch_up_throttle: Default::default(),
            suspect_turn: Default::default(),
            blame: Default::default(),
            large_records: Default::default(),
            write_throttle: Arc::new(crate::partition::WriteThrottle::new(Quota::Recent.of(host.memory()))),
            commons: Default::default(),
            claims_on_groups: Default::default(),
            groups_lack_a_node: Default::default(),
            silent_peers: Default::default(),
            room_wanted_until: Default::default(),
            absence_counts_until: Default::default(),
            lenders_at_work: Default::default(),
        };
        let scheduler = Scheduler::new(host.workers());
        let filters = FilterCache::new(Quota::Filters.of(host.memory()));
        let this = Arc::new(Replicas {
            context: Arc::new(context),
            pool: pool.clone(),
            supervisors: Arc::default(),
            scheduler,
            filters,
        });
        this.serve_partitions(rpc);
        this.serve_groups(rpc);
        this.serve_peers(rpc);
        rpc.serve_with(&this, |this, ReadUsage| async move { this.usage() });
        let relay = Relay::start(&this.context);
        rpc.serve_with(&relay, Relay::read);
        rpc.serve_with(&relay, Relay::pass_on);
        this
    }

    /// Says that the process is about to end because it was asked to, and not of what it is applying. Blocks.
    pub fn prepare_to_exit(&self) {
        self.context.blame.waive();
    }

    /// From now on, the feeds of what is staged here may take so many bytes in the groups.
    pub fn allow_feeds(&self, Headroom { bytes, lacks_a_node }: Headroom) {
        self.context.groups_lack_a_node.store(lacks_a_node, Relaxed);
        self.context.claims_on_groups.allow_writes(bytes);
    }

    fn serve_partitions(self: &Arc<Self>, rpc: &Rpc) {
        rpc.serve_with(
            self,
            |this, r: Stage| async move { this.partition(r.partition)?.stage(&this.context, r).await },
        );
        rpc.serve_with(
            self,
            |this, r: Restage| async move { this.partition(r.partition)?.restage(&this.context, r).await },
        );
        rpc.serve_with(self, |this, r: ReadFeed| async move {
            this.partition(r.partition)?.read_feed(&this.context, r).await
        });
        rpc.serve_with(self, |this, r: ReadResults| async move { this.partition(r.partition)?.read_results(r).await });
        rpc.serve_with(self, |this, r: ReadKeptResults| async move {
            this.partition(r.partition)?.read_kept_results(r).await
        });
        rpc.serve_with(
            self,
            |this, r: ListFruitless| async move { this.partition(r.partition)?.list_fruitless(r).await },
        );
        rpc.serve_with(self, |this, r: Fetch| async move { this.partition(r.partition)?.fetch(r).await });
        rpc.serve_with(self, |this, r: CompareVectors| async move {
            this.partition(r.0.partition)?.compare_vectors(r).await
        });
        rpc.serve_with(
            self,
            |this, r: FetchVectors| async move { this.partition(r.0.partition)?.fetch_vectors(r).await },
        );
        rpc.serve_with(self, |this, r: ReadRevisions| async move { this.partition(r.partition)?.revisions(r).await });
        rpc.serve_with(self, |this, r: ReadChanges| async move { this.partition(r.partition)?.read_changes(r).await });
        rpc.serve_with(self, |this, r: Scan| async move { this.partition(r.partition)?.scan(r).await });
        rpc.serve_with(
            self,
            |this, r: SampleWrites| async move { this.partition(r.partition)?.sample_writes(r).await },
        );
        rpc.serve_with(self, |this, r: ListOld| async move { this.partition(r.partition)?.list_old(r).await });
        rpc.serve_with(self, |this, r: MeasureRows| async move { this.partition(r.partition)?.measure_rows(r).await });
        rpc.serve_with(self, |this, r: ReadParcels| async move { this.partition(r.partition)?.read_parcels(r).await });
        rpc.serve_with(
            self,
            |this, r: ReadDigests| async move { this.partition(r.partition)?.digests.report(r).await },
        );
        // Slices are there even while the rest of the partition is closed.
        rpc.serve_with(self, |this, r: Unstage| async move { this.unstage(r) });
        rpc.serve_with(self, |this, r: ReadSlice| async move { this.slice(r) });
    }

    fn serve_groups(self: &Arc<Self>, rpc: &Rpc) {
        rpc.serve_with(self, |this, r: RunStep| async move {
            let replica = this.replica(ReplicaSet::Group(r.group))?;
            group::run_step(&this.context.routes, &this.scheduler, &this.filters, &this.pool, &replica, r).await
        });
        rpc.serve_with(self, |this, r: CountWritten| async move {
            group::count_written(&*this.replica(ReplicaSet::Group(r.group))?, r)
        });
    }

    /// What a replica of either kind asks of its peers, in order to catch up.
    fn serve_peers(self: &Arc<Self>, rpc: &Rpc) {
        rpc.serve_with(self, |this, r: ReadLog| async move { this.supervisor(r.set)?.read_log(r).await });
        rpc.serve_with(self, |this, r: ReadLogged| async move { Ok(this.replica(r.0)?.progress.borrow().logged) });
        rpc.serve_with(self, |this, r: Lacks| async move { Ok(this.supervisor(r.set)?.lacks(r.epoch)) });
        rpc.serve_with(self, |this, r: BeginCopy| async move { this.replica(r.set)?.begin_copy(r).await });
        rpc.serve_with(self, |this, r: VerifyStore| async move {
            this.replica(r.0)?.store.verify().await.map_err(refusal_for)
        });
        rpc.serve_with(self, |this, r: ReadCopy| async move {
            let chunk = this.replica(r.set)?.read_copy(r)?;
            // A borrower asks for nothing in order to learn how long a search would wait here.
            if chunk.is_empty() {
                drop(this.scheduler.acquire(Class::Pass, Instant::now()).await);
            }
            Ok(chunk)
        });
    }

    fn supervisor(&self, set: ReplicaSet) -> Result<Arc<Supervisor>, Refusal> {
        self.find(set, |supervisor| Some(supervisor.clone()))
    }

    fn find<T>(&self, set: ReplicaSet, take: impl FnOnce(&Arc<Supervisor>) -> Option<T>) -> Result<T, Refusal> {
        self.supervisors.read().as_ref().and_then(|supervisors| take(supervisors.get(&set)?)).ok_or(Refusal::Behind)
    }

    fn partition(&self, id: PartitionId) -> Result<Arc<Partition>, Refusal> {
        self.find(ReplicaSet::Partition(id), |supervisor| match &*supervisor.slot.read() {
            Slot::Partition(partition) => Some(partition.clone()),
            _ => None,
        })
    }

    fn replica(&self, set: ReplicaSet) -> Result<Arc<Replica>, Refusal> {
        self.find(set, |supervisor| supervisor.slot.read().replica().cloned())
    }

    fn unstage(&self, Unstage { partition, batch }: Unstage) {
        if let Ok(staging) = self.find(ReplicaSet::Partition(partition), |supervisor| supervisor.staging.read().clone())
        {
            staging.unstage(batch);
        }
    }

    fn slice(&self, ReadSlice { partition, batch }: ReadSlice) -> Result<Bytes, Refusal> {
        self.find(ReplicaSet::Partition(partition), |supervisor| supervisor.staging.read().as_ref()?.slice(batch))
    }

    /// What the open replicas take up.
    pub fn usage(&self) -> Vec<(ReplicaSet, Usage)> {
        let sets: Vec<ReplicaSet> =
            self.supervisors.read().iter().flat_map(|supervisors| supervisors.keys()).copied().collect();
        sets.into_iter().filter_map(|set| Some((set, self.replica(set).ok()?.store.usage()))).collect()
    }

    /// How the replica that is worst off is doing, and the epoch through which all are durable, if there are any.
    pub fn health(&self) -> (NodeState, Option<Epoch>) {
        let Some(supervisors) = &*self.supervisors.read() else { return (NodeState::CatchingUp, Some(Epoch(0))) };
        // Nothing relies on one that is still arriving.
        let slots: Vec<Slot> = supervisors
            .values()
            .filter(|supervisor| !supervisor.is_arriving())
            .map(|supervisor| supervisor.slot.read().clone())
            .collect();
        let sealed = *self.context.coordinator.sealed().borrow();
        let state = |slot: &Slot| match (slot, slot.replica().and_then(|replica| replica.durable())) {
            (Slot::Closed(state), _) => state.clone(),
            (_, Some(durable)) if durable.0 + FAR_BEHIND > sealed.0 => NodeState::Serving,
            _ => NodeState::CatchingUp,
        };
        let logged = |slot: &Slot| slot.replica().map_or(Epoch(0), |replica| replica.progress.borrow().logged);
        let counted = supervisors.iter().filter(|(_, supervisor)| !supervisor.is_arriving());
        let poisoned =
            counted.filter_map(|(&set, supervisor)| supervisor.poison.get()?.describe(set)).map(NodeState::Failed);
        let gaps = slots.iter().filter_map(|slot| slot.replica()?.gap.lock().clone()).map(NodeState::Failed);
        let worst = slots.iter().map(state).chain(gaps).chain(poisoned).max();
        (worst.unwrap_or(NodeState::Serving), slots.iter().map(logged).min())
    }

    /// What its replicas have yet to do, if any are being copied or are far behind.
    pub fn catch_up(&self) -> Option<CatchUp> {
        let sealed = *self.context.coordinator.sealed().borrow();
        self.supervisors
            .read()
            .as_ref()?
            .values()
            .filter_map(|supervisor| supervisor.backlog(sealed))
            .reduce(CatchUp::beside)
    }

    /// The bytes that have arrived of a replica that is being moved here, and those in all.
    pub fn copied(&self) -> Option<(u64, u64)> {
        *self.supervisors.read().as_ref()?.values().find(|supervisor| supervisor.is_arriving())?.copied.lock()
    }

    /// Runs the replicas that the roster gives the node, for one incarnation. When it returns, they are all closed.
    pub async fn live(&self, joined: Joined) -> Stopped {
        Tenancy::new(&self.context, &self.supervisors, joined).run().await
    }
}

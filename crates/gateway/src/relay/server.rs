//! What a document node does for the gateways whose relay it is.

use super::{FetchPage, ReadAllResults, ReadHeld, ReadView, StageAll};
use crate::read::joint_fetch::{self, JointFetches};
use crate::watermark::{View, Watermarks};
use crate::write::staging::{Uploads, stage_all};
use epochal_coordinator::{Client, Incarnation, Watermark};
use epochal_model::{Document, Epoch, Pool, ReplicaSet};
use epochal_platform::{Host, rpc::Rpc};
use epochal_routes::messages::{ItemResult, ReadResults};
use epochal_routes::{Hedge, Routes};
use futures::future::join_all;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// By then the gateway has long been doing the work itself.
const MAX_WORK: Duration = Duration::from_secs(1);
/// Slices leave this far apart, so that those of many gateways share a packet and a sync.
const STAGING_GAP: Duration = Duration::from_millis(20);
/// What the replicas hold only grows, so an old answer costs no more than a stale read from a slightly older epoch.
const HELD_KEPT: Duration = Duration::from_millis(300);

struct Server {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    routes: Arc<Routes>,
    pool: Arc<Pool>,
    joint_fetches: Arc<JointFetches>,
    /// Its rounds begin when a gateway first asks.
    watermarks: OnceLock<Arc<Watermarks>>,
    /// The highest epoch that has been confirmed for a batch. Whoever holds the lock asks the members for all.
    confirmed: tokio::sync::Mutex<Epoch>,
    /// What the replicas within reach were last found to hold, and when.
    held: tokio::sync::Mutex<Option<(Instant, Option<Epoch>)>>,
    /// When the latest slices leave, or left.
    slices_leave: Mutex<Instant>,
}

/// Has a node answer the gateways that choose it as their relay. That costs nothing until one does.
pub fn serve_as_relay(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>, routes: &Arc<Routes>, pool: &Arc<Pool>) {
    let server = Arc::new(Server {
        host: host.clone(),
        rpc: rpc.clone(),
        coordinator: coordinator.clone(),
        routes: routes.clone(),
        pool: pool.clone(),
        joint_fetches: JointFetches::new(host, routes),
        watermarks: OnceLock::new(),
        confirmed: Default::default(),
        held: Default::default(),
        slices_leave: Mutex::new(Instant::now()),
    });
    rpc.serve_with(&server, |server, request| within_limit(server.read_view(request)));
    rpc.serve_with(&server, |server, ReadHeld| within_limit(server.read_held()));
    rpc.serve_with(&server, |server, request| within_limit(server.fetch_page(request)));
    rpc.serve_with(&server, |server, request| within_limit(server.stage_all(request)));
    rpc.serve_with(&server, |server, request| within_limit(server.read_all_results(request)));
}

async fn within_limit<T>(work: impl Future<Output = Option<T>>) -> Option<T> {
    timeout(MAX_WORK, work).await.ok()?
}

impl Server {
    fn watermarks(&self) -> &Watermarks {
        let start = || Watermarks::start(&self.host, &self.rpc, &self.coordinator, &self.routes, None);
        self.watermarks.get_or_init(start)
    }

    async fn read_view(self: Arc<Self>, asker: ReadView) -> Option<Watermark> {
        let View { epoch, sealed, time, catalog, .. } = self.watermarks().fresh().await.ok()?;
        let catalog = Some(catalog).filter(|catalog| catalog.version > asker.catalog);
        // A gateway that is told of no epoch that its catalog covers asks the members, which send only what has changed.
        let (catalog, sealed) =
            if catalog.as_ref().is_some_and(|it| it.is_large()) { (None, Epoch(0)) } else { (catalog, sealed) };
        Some(Watermark {
            withholds_catalog: Default::default(),
            tenures: Default::default(),
            epoch,
            sealed,
            time,
            roster: Some(self.coordinator.roster()).filter(|roster| roster.version > asker.roster),
            catalog,
            announced: Default::default(),
            omitted: Default::default(),
            times_of_day: Default::default(),
            expired: Default::default(),
        })
    }

    /// That takes a call to every replica of the zone, and all gateways want to know at once, just when calls are slow.
    async fn read_held(self: Arc<Self>) -> Option<Option<Epoch>> {
        let mut last = self.held.lock().await;
        if let Some((_, held)) = last.filter(|(learnt, _)| learnt.elapsed() < HELD_KEPT) {
            return Some(held);
        }
        let held = self.watermarks().held_within_reach().await;
        *last = Some((Instant::now(), held));
        Some(held)
    }

    async fn fetch_page(self: Arc<Self>, page: FetchPage) -> Option<Vec<Option<Document>>> {
        let FetchPage { index, epoch, filter, versions } = page;
        let leaves = self.watermarks().waves.next_fetches();
        let found = joint_fetch::fetch(&self.joint_fetches, (index, epoch, &filter), versions, leaves).await;
        // The reply is a copy. If there is no room for one, the gateway asks the partitions.
        self.pool.open().charge(found.iter().flatten().map(Document::bytes).sum()).ok().map(|()| found)
    }

    async fn stage_all(self: Arc<Self>, request: StageAll) -> Option<Vec<Incarnation>> {
        let roster = Some(self.coordinator.roster()).filter(|roster| roster.version == request.roster)?;
        sleep_until(self.next_departure()).await;
        let (deferrals, mut deferred) = tokio::sync::mpsc::unbounded_channel();
        let uploads = Uploads::default();
        let staging = stage_all(&self.rpc, &self.coordinator, &roster, &request.stages, &uploads, &deferrals);
        tokio::select! {
            biased;
            stagers = staging => Some(stagers),
            // The gateway then asks the partitions, and hears of it from them.
            _ = deferred.recv() => None,
        }
    }

    fn next_departure(&self) -> Instant {
        let mut leave = self.slices_leave.lock();
        let now = Instant::now();
        if *leave <= now {
            *leave = now.max(*leave + STAGING_GAP);
        }
        *leave
    }

    /// The batches of one epoch all go on when it is confirmed, so their calls share packets.
    async fn read_all_results(self: Arc<Self>, request: ReadAllResults) -> Option<Vec<ItemResult>> {
        let ReadAllResults { epoch, batch, partitions } = request;
        {
            let mut confirmed = self.confirmed.lock().await;
            if *confirmed < epoch {
                self.watermarks().confirm(epoch).await;
                *confirmed = epoch;
            }
        }
        let read = async |partition| {
            let request = ReadResults { partition, epoch, batch };
            self.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Late).await
        };
        let results = join_all(Vec::from_iter(partitions.into_iter().map(read))).await;
        Some(results.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }
}

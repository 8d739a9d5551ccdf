//! One process of a cluster: its roles put together, on a real host or a simulated one.
//!
//! A process goes through one or more *incarnations*. Each begins by registering with the coordinator, which from then
//! on disregards whatever earlier incarnations promised. The node then catches up, and only then counts or answers. An
//! incarnation ends when the disk fails, and the next begins a moment later, so a node recovers by itself once there is
//! room. Before it comes to that, [`space`] has the cluster refuse writes.

mod founding;
mod leftovers;
mod probe;
mod space;
mod stamp;

pub use founding::found;
pub use probe::state_of;

pub use leftovers::{Leftovers, check_directory};

use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{Client, Coordinator, Provenance, Remains, Seat};
use epochal_events::{Event, emit};
use epochal_gateway::{Gateway, Health, ReadHealth, serve_as_relay};
use epochal_model::{DiskSpace, Member, NodeId, NodeState, Pool, Roles, Size};
use epochal_platform::paging::is_memory_short;
use epochal_platform::rpc::Rpc;
use epochal_platform::{Host, is_damage};
use epochal_replica::{Replicas, Stopped, distrust_replicas};
use epochal_routes::Routes;
use founding::{Found, ReadCluster};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use stamp::STAMP_FILE;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{convert::Infallible, io, time::Duration};
use tokio::time::{sleep, timeout};

/// Without a spare, the loss of one small file would let any cluster take all the others for its own.
const IDENTITY_FILES: [&str; 2] = ["identity", "identity-spare"];
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// After so many failed writes, a new incarnation is tried anyway, as it may free some room, or have something to lend.
const MAX_DISK_PROBES: usize = 10;
const VERIFY_IDENTITY_EVERY: Duration = Duration::from_secs(10);
const TRACK_PEERS: Duration = Duration::from_millis(500);

/// How to run a node.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who it is.
    pub member: Member,
    /// Where it listens for other nodes, which may differ from the address that they reach it at.
    pub listen: String,
    /// The addresses of the coordinator's one or three members, in the same order on every node.
    pub seeds: Vec<String>,
    /// For a cluster's first start only: found it.
    pub found: Option<Size>,
    /// An operator's override for a coordinator: start without waiting for this seed. It vouches that the data
    /// directory is not an older copy.
    pub without: Option<AbsentSeed>,
    /// An operator's word that the node which replaced this machine is gone for good, or has brought its disk here.
    pub takes_back: bool,
}

/// A seed that a coordinator is to do without.
#[derive(Clone, Debug)]
pub struct AbsentSeed {
    /// As it is among the seeds.
    pub seed: String,
    /// An operator's word that it will never run again with its disk. A member whose seat is vacant then votes again.
    pub is_lost_for_good: bool,
}

/// A running node. It runs for as long as its process does.
pub struct Node {
    host: Host,
    rpc: Rpc,
    member: Member,
    client: Arc<Client>,
    coordinator: Option<Arc<Coordinator>>,
    replicas: Arc<Replicas>,
    gateway: Option<Gateway>,
    pool: Arc<Pool>,
    /// The newest that it knows the cluster to have reached.
    cluster_version: Mutex<ClusterVersion>,
    /// The lock is held while this is saved, so that no two writes of the file meet.
    provenance: Arc<tokio::sync::Mutex<Provenance>>,
    /// Set while the replicas in its directory, if there are any, may be another cluster's.
    is_nameless: AtomicBool,
    /// Why the last incarnation ended, and until when that explains the node's state.
    failure: Mutex<Option<(String, Duration)>>,
    /// Why there will be no other incarnation, or none while another process has its place.
    retirement: Mutex<Option<String>>,
    /// As it was last measured.
    disk: Mutex<Option<DiskSpace>>,
    /// Its number in the roster, unless its disk has been found without room to spare.
    with_room: Mutex<Option<NodeId>>,
}

/// Whose data directory this is, so that it is never mistaken for another node's or another cluster's.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Identity {
    /// The files may be of this version, so an older build must not open them. It comes first in every version.
    version: ClusterVersion,
    cluster: u64,
    name: String,
}

impl Node {
    /// Returns once the node listens. It serves when it has registered and caught up.
    pub fn start(host: &Host, config: Config) -> BoxFuture<'_, io::Result<Arc<Node>>> {
        // Boxed, so that the roles' tasks are compiled here, side by side with `http`, and not afterwards in the program.
        Box::pin(Node::assemble(host, config))
    }

    async fn assemble(host: &Host, config: Config) -> io::Result<Arc<Node>> {
        let Config { member, listen, seeds, found, without, takes_back } = config;
        let seat = check_seeds(&member, &seeds)?;
        let absent = without.as_ref().map(|it| place_of_absent(&it.seed, &seeds)).transpose()?;
        let dir = host.dir();
        host.blocking(move || check_directory(&dir)).await?;
        let identity = read_identity(host, &member.name).await?;
        let cluster = match &identity {
            Some(identity) => Some(identity.cluster),
            None if seat.is_some() => cluster_in_log(host).await,
            None => None,
        };
        let provenance = if identity.is_some() { load_unless_damaged(host, STAMP_FILE).await? } else { None };
        let provenance: Provenance = provenance.unwrap_or_default();
        let rpc = Rpc::bind(host, &listen, &member.address).await?;
        rpc.introduce_as(&member.name, seat, seeds.len());
        let token = host.random();
        rpc.set_seeds(token, &seeds);
        if let Some(cluster) = cluster {
            rpc.set_cluster(cluster);
        }
        if let Some(identity) = &identity {
            rpc.require_version(identity.version);
        }

        let client = Client::new(&rpc, &seeds);
        client.answer_as(token);
        let routes = Routes::new(host, &rpc, &client, &member.zone);
        let pool = Pool::new(host.memory());
        if member.roles.documents {
            serve_as_relay(host, &rpc, &client, &routes, &pool);
        }
        let coordinator = seat.map(|me| {
            let seat = Seat {
                peers: client.members().to_vec(),
                me,
                may_found: false,
                absent,
                is_absent_for_good: without.is_some_and(|it| it.is_lost_for_good),
                receipt: provenance.stamp.map_or_else(Vec::new, |stamp| stamp.receipt(&member.name)),
                takes_back: takes_back && identity.is_some(),
                vacate_after: epochal_coordinator::VACATE_AFTER,
            };
            Coordinator::start(host, &rpc, seat, &seeds)
        });
        let node = Arc::new(Node {
            coordinator,
            replicas: Replicas::new(host, &rpc, &client, &routes, &pool),
            gateway: member.roles.gateway.then(|| Gateway::start(host, &rpc, &client, &routes, &pool)),
            cluster_version: Mutex::new(identity.as_ref().map_or(ClusterVersion::FIRST, |identity| identity.version)),
            provenance: Arc::new(provenance.into()),
            is_nameless: cluster.is_none().into(),
            failure: Mutex::default(),
            retirement: Mutex::default(),
            disk: Mutex::default(),
            with_room: Mutex::default(),
            host: host.clone(),
            rpc: rpc.clone(),
            member,
            client,
            pool,
        });
        rpc.serve_with(&node, |node, ReadHealth| async move { node.health() });
        rpc.serve_before_joining::<ReadHealth>();
        if seat.is_some() {
            rpc.serve_with(&node, |node, Found(size)| async move { node.found(size) });
            rpc.serve_before_joining::<Found>();
            rpc.serve_with(&node, |node, ReadCluster| async move { node.rpc.cluster() });
            rpc.serve_before_joining::<ReadCluster>();
        }
        if let Some(size) = found {
            node.found(size);
        }
        host.spawn(node.clone().run_incarnations(seat, identity.is_some(), takes_back)).detach();
        let client = node.client.clone();
        host.spawn(async move { client.find_members().await }).detach();
        if seat.is_some() {
            host.spawn(node.clone().track_peers()).detach();
        }
        Ok(node)
    }

    /// Its gateway, if it has that role.
    pub fn gateway(&self) -> Option<Gateway> {
        self.gateway.clone()
    }

    /// The memory that its gateway's requests and its replicas' steps share.
    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    /// Has another member lead the coordinator, if this one does.
    pub async fn hand_over(&self) {
        if let Some(coordinator) = &self.coordinator {
            coordinator.hand_over().await;
        }
    }

    /// Says that the process is about to end because it was asked to. It is no longer ready from then on. Blocks.
    pub fn prepare_to_exit(&self) {
        self.host.begin_draining();
        self.replicas.prepare_to_exit();
    }

    /// How it is doing.
    pub fn health(&self) -> Health {
        let (replicas, durable) = self.replicas.health();
        let coordinator = self.coordinator.as_ref().map(|coordinator| coordinator.state());
        let gateway = self.gateway.as_ref().filter(|gateway| !gateway.is_connected()).map(|_| NodeState::CatchingUp);
        let failure = self.failure.lock().clone().filter(|(_, until)| self.host.now() < *until);
        let failure = failure.map(|(reason, _)| NodeState::Failed(reason));
        let space = self.has_yet_to_tell_of_room().then_some(NodeState::CatchingUp);
        let contact = self.client.goes_unheard().then_some(NodeState::CatchingUp);
        let worst = match [coordinator, gateway, failure, space, contact].into_iter().flatten().fold(replicas, Ord::max)
        {
            NodeState::Serving if self.host.is_draining() => {
                let is_understood = *self.cluster_version.lock() >= ClusterVersion::V11;
                if is_understood { NodeState::Draining } else { NodeState::CatchingUp }
            }
            worst => worst,
        };
        Health {
            // Whatever ailed the replicas of its last incarnation, nothing will mend it now.
            state: self.retirement.lock().clone().map_or(worst, NodeState::Failed),
            durable,
            catch_up: self.replicas.catch_up(),
            calls_served: self.rpc.calls_served(),
            damage_found: self.host.damage_found(),
            copied: self.replicas.copied(),
            disk: *self.disk.lock(),
            short_of_memory: Since(is_memory_short()),
        }
    }

    /// Goes through one incarnation after another, until the node is refused or removed.
    async fn run_incarnations(self: Arc<Self>, seat: Option<usize>, mut has_identity: bool, mut takes_back: bool) {
        let Roles { coordinator, documents, terms, .. } = self.member.roles;
        let mut watching_space = None;
        let reason = loop {
            let (new, provenance) = (!has_identity, self.provenance.lock().await.clone());
            let joined =
                match self.client.register(&self.member, seat, new, takes_back, provenance, self.host.versions()).await
                {
                    Ok(joined) => joined,
                    Err(reason) => break reason,
                };
            tracing::info!(incarnation = joined.incarnation.number, sealed = joined.sealed.0, "registered");
            self.rpc.set_cluster(joined.cluster);
            *self.provenance.lock().await =
                Provenance { stamp: joined.stamp.0, address: Some(self.member.address.clone()) };
            takes_back = false;
            if let Some(coordinator) = &self.coordinator {
                coordinator.rejoined(&joined);
            }
            if coordinator || documents || terms {
                watching_space.get_or_insert_with(|| {
                    // The replicas may be ready before the disk has been measured.
                    *self.with_room.lock() = Some(joined.incarnation.node);
                    self.host.spawn(self.clone().watch_space(joined))
                });
            }

            // The directory names its cluster and version before any replica writes to it.
            let cluster = joined.cluster;
            let has_risen = self.learn_version(joined.cluster_version);
            let saved = if has_identity && !has_risen { Ok(()) } else { self.save_identity(cluster).await };
            has_identity |= saved.is_ok();
            let stopped = match saved {
                Ok(()) => tokio::select! {
                    biased;
                    reason = self.client.wrong_number_of_seeds() => break reason,
                    stopped = self.replicas.live(joined) => stopped,
                    never = self.keep_identity(cluster) => match never {},
                    never = self.keep_stamp(joined.incarnation) => match never {},
                },
                Err(error) => Stopped::Disk(error.to_string()),
            };
            match stopped {
                Stopped::Disk(reason) => self.wait_for_disk(reason, cluster).await,
                Stopped::Superseded => {
                    self.retire(format!("another process has registered as {}", self.member.name));
                    self.client.until_called_again(&self.member).await;
                    *self.retirement.lock() = None;
                    *self.failure.lock() = None;
                }
                Stopped::Foreign(set) => {
                    break format!(
                        "its {set} holds epochs that this cluster has never had. So the directory has served in a copy of this \
                         cluster or in its original, or else the members of the coordinator have gone back to older disks. \
                         Keep it for `epochal salvage`, or empty it to have it join this cluster"
                    );
                }
                // Its gateway goes on, since a load balancer may still be sending it requests.
                Stopped::Removed => {
                    return self.retire("it has been removed from the cluster, and can be stopped".into());
                }
            }
        };
        self.client.refuse(&reason);
        self.retire(reason);
    }

    fn retire(&self, reason: String) {
        *self.retirement.lock() = Some(reason.clone());
        self.fail(reason, Duration::MAX);
    }

    async fn save_identity(&self, cluster: u64) -> io::Result<()> {
        // The identity vouches for all that is in the directory.
        if self.is_nameless.load(Relaxed) {
            let dir = self.host.dir();
            self.host.blocking(move || distrust_replicas(&dir, cluster)).await?;
            self.is_nameless.store(false, Relaxed);
        }
        let name = self.member.name.clone();
        let identity = Identity { version: *self.cluster_version.lock(), cluster, name };
        // Another cluster's stamp must not be left beside this one's identity.
        self.save_stamp().await?;
        write_identity(&self.host, identity).await
    }

    /// Tells whether that is news.
    fn learn_version(&self, version: ClusterVersion) -> bool {
        let mut known = self.cluster_version.lock();
        let has_risen = version > *known;
        if has_risen {
            tracing::info!("the cluster is at version {version}");
            *known = version;
        }
        has_risen
    }

    /// Scrubs the identity, and has it follow the cluster version. Until it does, an older build is turned away later:
    /// by its peers, and by each value that it cannot read.
    async fn keep_identity(&self, cluster: u64) -> Infallible {
        let mut rosters = self.client.rosters();
        loop {
            let risen = rosters.wait_for(|roster| self.learn_version(roster.cluster_version));
            if timeout(VERIFY_IDENTITY_EVERY, risen).await.is_ok() {
                while self.save_identity(cluster).await.is_err() {
                    sleep(VERIFY_IDENTITY_EVERY).await;
                }
            }
            let dir = self.host.dir();
            let verify = move || {
                for file in IDENTITY_FILES {
                    // It is saved so seldom that a draft would lie there for ever. If this fails, the next round tries
                    // again.
                    let _ = dir.remove_draft(file);
                }
                IDENTITY_FILES.iter().chain([&STAMP_FILE]).try_for_each(|file| dir.verify_saved(file))
            };
            if let Err(error) = self.host.blocking(verify).await {
                tracing::error!("the identity will be written anew: {error}");
                // The disk may have had no room for the spare so far.
                if error.kind() != io::ErrorKind::NotFound {
                    self.host.count_damage();
                }
                // If this fails, the next round tries again.
                let _ = self.save_identity(cluster).await;
            }
        }
    }

    /// An incarnation begins by checking every file, which is in vain while the disk takes not even a small write.
    async fn wait_for_disk(&self, reason: String, cluster: u64) {
        self.fail(reason, Duration::MAX);
        for _ in 0..MAX_DISK_PROBES {
            sleep(RESTART_PAUSE).await;
            if self.save_identity(cluster).await.is_ok() {
                break;
            }
        }
        if let Some((_, until)) = &mut *self.failure.lock() {
            *until = self.host.now() + 2 * RESTART_PAUSE;
        }
    }

    /// A member that is replaced at another address cannot take part before both of its peers know of that.
    async fn track_peers(self: Arc<Self>) {
        loop {
            sleep(TRACK_PEERS).await;
            for (seat, address) in self.coordinator.iter().flat_map(|coordinator| coordinator.successors()) {
                self.client.learn_successor(seat, &address);
            }
            self.client.refresh_roster().await;
            if !self.client.has_current_roster() {
                // These bring even an old one, which may know where a member is whose seed does not answer.
                self.client.overviews(TRACK_PEERS).await;
            }
        }
    }

    fn fail(&self, reason: String, until: Duration) {
        tracing::error!("this node no longer counts as a replica: {reason}");
        emit(Event::DiskFailed);
        *self.failure.lock() = Some((reason, until));
    }
}

/// The node's place among the coordinator's members, if it is one.
fn check_seeds(member: &Member, seeds: &[String]) -> io::Result<Option<usize>> {
    let Member { address, roles, .. } = member;
    let seat = seeds.iter().position(|seed| seed == address);
    let problem = match (seeds, seat) {
        ([a, b, c], _) if a == b || b == c || a == c => "the seeds must differ".into(),
        ([_] | [_, _, _], None) if roles.coordinator => format!("a coordinator's address, {address}, must be a seed"),
        ([_] | [_, _, _], Some(_)) if !roles.coordinator => format!("{address} is a seed, so it must be a coordinator"),
        ([_] | [_, _, _], _) => return Ok(seat),
        _ => format!("there must be 3 seeds, or 1 for development, and not {}", seeds.len()),
    };
    Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
}

fn place_of_absent(absent: &str, seeds: &[String]) -> io::Result<usize> {
    let unknown = || io::Error::new(io::ErrorKind::InvalidInput, format!("{absent} is not one of the seeds"));
    seeds.iter().position(|seed| seed == absent).ok_or_else(unknown)
}

/// The cluster that a data directory has been in, if it says. One that this build cannot read is an error.
pub async fn cluster_of(host: &Host) -> io::Result<Option<u64>> {
    Ok(load_identities(host).await?.into_iter().flatten().next().map(|identity| identity.cluster))
}

/// The same, without disturbing a node that may be running there. `None` if it cannot be read.
pub fn cluster_in(data_dir: &Path) -> Option<u64> {
    identity_in(data_dir).map(|identity| identity.cluster)
}

/// The name of the node that a data directory of any version belongs to. `None` if it cannot be read.
pub fn node_in(data_dir: &Path) -> Option<String> {
    identity_in(data_dir).map(|identity| identity.name)
}

fn identity_in(data_dir: &Path) -> Option<Identity> {
    IDENTITY_FILES.iter().find_map(|file| {
        let bytes = std::fs::read(data_dir.join(file)).ok()?;
        epochal_platform::decode_saved(&bytes).ok()
    })
}

async fn read_identity(host: &Host, name: &str) -> io::Result<Option<Identity>> {
    let [first, spare] = load_identities(host).await?;
    let is_whole = first == spare;
    let Some(identity) = first.or(spare) else { return Ok(None) };
    if identity.name != name {
        let problem = format!("the data directory belongs to {}, not to {name}; empty it to rebuild", identity.name);
        return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
    }
    if !is_whole {
        // A full disk must not keep the node from starting. If this fails, the scrub tries again.
        let _ = write_identity(host, identity.clone()).await;
    }
    Ok(Some(identity))
}

/// A directory without an identity need not be a new one. A member's log names its cluster too.
async fn cluster_in_log(host: &Host) -> Option<u64> {
    // Whatever is wrong with the log, the member will find that too.
    let remains = Remains::read(std::slice::from_ref(host)).await.ok()??;
    // No epoch is sealed before the founding is committed.
    (remains.sealed > remains.origin).then_some(remains.cluster)
}

/// The spare goes first, so that it never names an older version.
async fn write_identity(host: &Host, identity: Identity) -> io::Result<()> {
    let dir = host.dir();
    host.blocking(move || IDENTITY_FILES.iter().rev().try_for_each(|file| dir.save(file, &identity))).await
}

async fn load_identities(host: &Host) -> io::Result<[Option<Identity>; 2]> {
    let [first, spare] = IDENTITY_FILES;
    Ok([load_identity(host, first).await?, load_identity(host, spare).await?])
}

async fn load_identity(host: &Host, file: &'static str) -> io::Result<Option<Identity>> {
    let Some(identity) = load_unless_damaged::<Identity>(host, file).await? else { return Ok(None) };
    let checked = host.versions().check("the data directory", identity.version);
    checked.map(|()| Some(identity)).map_err(|problem| io::Error::new(io::ErrorKind::Unsupported, problem))
}

async fn load_unless_damaged<T: DeserializeOwned + Send + 'static>(
    host: &Host,
    file: &'static str,
) -> io::Result<Option<T>> {
    let dir = host.dir();
    match host.blocking(move || dir.load(file)).await {
        Err(error) if is_damage(&error) => {
            tracing::warn!("the identity will be written anew: {error}");
            host.count_damage();
            Ok(None)
        }
        loaded => loaded,
    }
}

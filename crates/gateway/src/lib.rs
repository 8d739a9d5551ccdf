//! Carries clients' reads and writes through the cluster. It keeps nothing on disk, and knows no HTTP.
//!
//! - A write is staged on the partitions, proposed to the coordinator, and acknowledged once the watermark covers the
//!   epoch that it was sealed in.
//! - A read learns the watermark, and then asks groups and partitions about that one epoch.
//!
//! Every call answers within its timeout.

mod admin;
mod admission;
pub mod applier;
mod codebooks;
mod heat;
mod jobs;
mod lengths;
mod patterns;
mod punctual;
mod read;
mod regroup;
mod relay;
mod replication;
mod repositories;
mod slices;
mod stalls;
mod status;
mod stored_scripts;
mod tuning;
mod watermark;
mod waves;
mod write;

pub use admin::{PinPurpose, Remapped, Terms, UntoldPin};
pub use admission::Work;
pub use codebooks::CodebookState;
pub use epochal_coordinator::{
    Adoption, Blueprint, FollowerOrder, Following, IndexBlueprint, Promotion, Replication, ReplicationChange,
    ReplicationEffect,
};
pub use epochal_coordinator::{Bookmark, KEY_TTL, Limits, MAX_ALIASES, Pin, PinInfo};
pub use epochal_coordinator::{
    Followed, GlobalState, JOB_LEASE, JobAnswer, JobChange, JobEffect, JobId, JobInfo, JobRequest, JobState, JobStep,
    NewJob, RunId, Switch,
};
pub use epochal_coordinator::{FormerIndex, RecentHistory, Revision};
pub use epochal_routes::{Phase, Timing};
pub use epochal_search::{
    Frequency, PooledStatistics, Profile, Speller, Spelling, filled_places, has_vectors, is_decided_by_rows,
    matches_object, occurrences, rank_objects, windows,
};
pub use read::changes::{ChangePage, WantedChanges};
pub use read::scripts::{Reading, Subject, run_once};
pub use read::timeline::{RoundTrips, SearchTimes, TimeSums};
pub use read::visible::Visible;
pub use read::{Expiry, PinUse, Read, ReadOptions, Reader};
pub use relay::serve_as_relay;
pub use repositories::Present;
pub use stalls::Unready;
pub use status::{Health, Queues, ReadHealth, ReplicaUsage, Survey};
pub use watermark::speculation::Guesses;
pub use write::{Bulk, BulkOutcome, MAX_BYTES_OF_ONE_EPOCH, RoutedAlias, WAIT_OF_A_MIRROR, is_too_long_a_page};

use admission::{starts::Starts, turns::Turns};
use epochal_coordinator::{Client, PROPOSAL_TTL, ProposalId};
use epochal_model::{Error, ErrorKind, LogTime, Pool, WallTime};
use epochal_platform::{Host, rpc::Rpc};
use epochal_routes::Routes;
use parking_lot::Mutex;
use read::joint_fetch::JointFetches;
use read::renewal::Renewal;
use relay::Relay;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;
use watermark::Watermarks;

/// A node's gateway. Clones share it. One that is [for a request](Gateway::for_request) knows when that arrived.
#[derive(Clone)]
pub struct Gateway(
    Arc<Shared>,
    Option<Duration>,
    Option<read::sight::Sight>,
    Option<Arc<epochal_model::IdempotencyKey>>,
    replication::Caller,
);

struct Shared {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    routes: Arc<Routes>,
    relay: Arc<Relay>,
    watermarks: Arc<Watermarks>,
    queue: write::Queue,
    refused_openings: tokio::sync::Semaphore,
    lengths: Arc<lengths::Lengths>,
    codebooks: codebooks::Codebooks,
    work: Arc<heat::Work>,
    admission: Arc<admission::Admission>,
    turns: Arc<Turns>,
    starts: Starts,
    stalls: stalls::Stalls,
    joint_fetches: Arc<JointFetches>,
    pool: Arc<Pool>,
    recorder: Arc<read::timeline::Recorder>,
    health: Mutex<read::overdue::Health>,
    /// The last renewal of each pin that is in use.
    renewals: Mutex<BTreeMap<Pin, Renewal>>,
    adding_patterns: tokio::sync::Mutex<()>,
    restoring: tokio::sync::Mutex<()>,
    statuses: Survey<epochal_model::Status>,
    kept_status: parking_lot::Mutex<Arc<epochal_model::Status>>,
    usages: Survey<Vec<ReplicaUsage>>,
    http_addresses: Survey<BTreeMap<String, String>>,
    name: u64,
    ids_made: AtomicU64,
}

impl Gateway {
    /// Starts a gateway, which runs for as long as its process does.
    pub fn start(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>, routes: &Arc<Routes>, pool: &Arc<Pool>) -> Gateway {
        let relay = Relay::new(host, rpc, coordinator);
        let name = host.random();
        let shared = Arc::new(Shared {
            host: host.clone(),
            rpc: rpc.clone(),
            coordinator: coordinator.clone(),
            routes: routes.clone(),
            watermarks: Watermarks::start(host, rpc, coordinator, routes, Some(relay.clone())),
            relay,
            refused_openings: tokio::sync::Semaphore::new(admin::MAX_REFUSED_OPENINGS),
            queue: write::Queue::new(host.memory()),
            lengths: lengths::Lengths::start(rpc, name),
            codebooks: Default::default(),
            work: heat::Work::start(rpc),
            admission: admission::Admission::new(host),
            turns: Turns::new(),
            starts: Starts::new(host.workers()),
            stalls: Default::default(),
            joint_fetches: JointFetches::new(host, routes),
            pool: pool.clone(),
            recorder: Arc::default(),
            health: Mutex::default(),
            renewals: Mutex::default(),
            adding_patterns: Default::default(),
            restoring: Default::default(),
            statuses: Survey::default(),
            kept_status: Default::default(),
            usages: Survey::default(),
            http_addresses: Survey::default(),
            name,
            ids_made: AtomicU64::new(0),
        });
        let gateway = Gateway(shared, None, None, None, replication::Caller::Client);
        gateway.0.watermarks.report_to(&gateway.0.admission);
        host.spawn(gateway.0.admission.clone().follow(coordinator.rosters())).detach();
        host.spawn(gateway.at_present().tend_hot_terms()).detach();
        host.spawn(stalls::watch(gateway.0.clone())).detach();
        write::start_forming_batches(&gateway.0);
        host.spawn(gateway.0.clone().share_lengths()).detach();
        gateway
    }

    /// For a request that reached this machine so long ago. A key is judged as of then, and otherwise as of the call.
    pub fn for_request(&self, age: Duration) -> Gateway {
        Gateway(self.0.clone(), Some(self.0.host.now().saturating_sub(age)), self.2.clone(), self.3.clone(), self.4)
    }

    /// Refuses a request if the cluster is overloaded, or has refused this node. It is cheap, and meant to be asked before anything else is done.
    pub fn admit(&self, work: Work) -> Result<(), Error> {
        self.admit_within(work, Duration::MAX)
    }

    /// The same for one that has only so much time.
    pub fn admit_within(&self, work: Work, time: Duration) -> Result<(), Error> {
        if let Some(reason) = self.0.coordinator.refusal() {
            return Err(ErrorKind::Unavailable.because(format!("the cluster has not let this node in: {reason}")));
        }
        self.0.admission.admit(work, time)
    }

    /// For a gateway that is to stop. From the moment that this gives, any request may be dropped and said to have an unknown outcome,
    /// since none of this process's proposals is sealed after it. That is `by`, unless one that is on its way lives for longer: for five
    /// seconds at most, if it is no large definition. What a call itself returns needs no such care.
    pub fn end_proposals(&self, by: Instant) -> Instant {
        self.0.coordinator.end_proposals(by)
    }

    /// The node's memory budget, in bytes.
    pub fn memory(&self) -> usize {
        self.0.host.memory()
    }

    /// The memory that its requests share.
    pub fn pool(&self) -> &Arc<Pool> {
        &self.0.pool
    }

    /// Where the time of its searches has gone.
    pub fn search_times(&self) -> SearchTimes {
        *self.0.recorder.times.lock()
    }

    /// How its speculative reads have ended.
    pub fn guesses(&self) -> Guesses {
        self.0.watermarks.guesses()
    }

    /// The number that tells its cluster from all others, once it has joined.
    pub fn cluster(&self) -> Option<u64> {
        self.0.rpc.cluster()
    }

    /// How many replicas there are of everything.
    pub fn copies(&self) -> usize {
        self.0.coordinator.members().len()
    }

    /// Whether it has lately been in touch with a majority of the coordinator.
    pub fn is_connected(&self) -> bool {
        self.0.watermarks.is_connected()
    }
}

impl Shared {
    fn wall_time(&self) -> WallTime {
        WallTime(self.host.wall_clock().as_millis() as i64)
    }

    /// Unique in the cluster, for all time.
    fn new_id(&self) -> ProposalId {
        ProposalId { gateway: self.name, number: self.ids_made.fetch_add(1, Relaxed) }
    }
}

fn proposal_deadline(now: LogTime) -> LogTime {
    now + PROPOSAL_TTL
}

/// A little before the timeout, so that the error too arrives within it.
fn deadline(timeout: Duration) -> Instant {
    let timeout = timeout.min(Duration::from_secs(24 * 3600));
    Instant::now() + timeout - (timeout / 20).min(Duration::from_millis(100))
}

fn no_majority() -> Error {
    ErrorKind::Unavailable.because("no majority of the coordinator is in reach of this gateway; try another")
}

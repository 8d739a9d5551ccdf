//! A cluster whose state machine is a list of command ids.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use epochal_consensus::{Config, Consensus, Obstacle, ProposeError, Seating, Standing, StateMachine, VACATE_AFTER};
use epochal_platform::Host;
use epochal_platform::rpc::{Peer, Rpc};
use epochal_platform::sim::{Machine, World};
use parking_lot::Mutex;
use tokio::time::sleep;

pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

const NAMES: [&str; 3] = ["a", "b", "c"];

/// Commands weigh enough for a snapshot to be due after a few hundred.
static PADDING: [u8; 2000] = [7; 2000];

/// Enough commands for the first of them to have left every log.
pub const PAST_A_SNAPSHOT: usize = 800;

pub struct Ledger {
    /// The longest sequence that any replica has ever applied.
    history: Arc<Mutex<Vec<u64>>>,
    applied: Mutex<Vec<u64>>,
    restores: AtomicU64,
}

impl StateMachine for Ledger {
    type Command = (u64, Bytes);
    /// The command's id, and its place in the history.
    type Output = (u64, usize);

    fn apply(&self, (id, _): Self::Command) -> Self::Output {
        let mut history = self.history.lock();
        let mut applied = self.applied.lock();
        let place = applied.len();
        if place == history.len() {
            history.push(id);
        }
        assert_eq!(history[place], id, "two replicas applied different commands at place {place}");
        applied.push(id);
        (id, place)
    }

    fn snapshot(&self) -> Vec<Bytes> {
        postcard::to_stdvec(&*self.applied.lock()).unwrap().chunks(64).map(Bytes::copy_from_slice).collect()
    }

    fn restore(&self, snapshot: &[Bytes]) -> io::Result<()> {
        let ids: Vec<u64> = postcard::from_bytes(&snapshot.concat()).unwrap();
        assert!(self.history.lock().starts_with(&ids), "a snapshot is not a part of the history");
        assert!(ids.starts_with(&self.applied.lock()), "a snapshot moved the machine backwards");
        *self.applied.lock() = ids;
        self.restores.fetch_add(1, Relaxed);
        Ok(())
    }
}

#[derive(Clone)]
struct Process {
    host: Host,
    rpc: Rpc,
    consensus: Consensus<Ledger>,
    ledger: Arc<Ledger>,
}

pub struct Cluster {
    pub world: World,
    pub machines: Vec<Machine>,
    /// Whether every process numbers its tenure from its start.
    pub has_version_9: bool,
    vacate_after: Duration,
    processes: Mutex<Vec<Option<Process>>>,
    history: Arc<Mutex<Vec<u64>>>,
    next_id: AtomicU64,
}

impl Cluster {
    /// Machines on which nothing runs yet.
    pub fn new(world: World, replicas: usize) -> Self {
        let machines = NAMES[..replicas].iter().map(|name| world.machine(name)).collect();
        Self {
            world,
            machines,
            has_version_9: false,
            vacate_after: VACATE_AFTER,
            processes: Mutex::new(vec![None; replicas]),
            history: Default::default(),
            next_id: Default::default(),
        }
    }

    /// A running cluster that has committed a few commands.
    pub async fn found(world: World, replicas: usize) -> Self {
        Self::found_vacating_after(world, replicas, VACATE_AFTER).await
    }

    pub async fn found_vacating_after(world: World, replicas: usize, vacate_after: Duration) -> Self {
        let cluster = Self { vacate_after, ..Self::new(world, replicas) };
        for replica in 0..replicas {
            cluster.start_with(replica, replica == 0).await;
        }
        cluster.commit(5).await;
        cluster.converge().await;
        cluster
    }

    /// Starts a replica, in place of any that is running, without leave to found a cluster.
    pub async fn start(&self, replica: usize) {
        self.start_with(replica, false).await;
    }

    pub async fn start_with(&self, me: usize, may_found: bool) {
        self.boot(me, may_found, None, false).await;
    }

    pub async fn start_without(&self, me: usize, absent: usize) {
        self.boot(me, false, Some(absent), false).await;
    }

    pub async fn start_without_for_good(&self, me: usize, lost: usize) {
        self.boot(me, false, Some(lost), true).await;
    }

    async fn boot(&self, me: usize, may_found: bool, absent: Option<usize>, is_absent_for_good: bool) {
        let peers = Vec::from_iter(self.machines.iter().map(|it| Peer::anyone_at(&format!("{}:1", it.name()))));
        let host = self.machines[me].boot();
        let rpc = Rpc::bind(&host, peers[me].address(), peers[me].address()).await.unwrap();
        // So tenures are numbered from some start on, as after an upgrade.
        if host.random().is_multiple_of(4) || self.has_version_9 {
            rpc.require_version(epochal_compat::ClusterVersion::V9);
        }
        let ledger = Arc::new(Ledger {
            history: self.history.clone(),
            applied: Default::default(),
            restores: Default::default(),
        });
        let config = Config {
            peers,
            me,
            may_found,
            absent,
            is_absent_for_good,
            receipt: Vec::new(),
            takes_back: false,
            vacate_after: self.vacate_after,
        };
        let consensus = Consensus::start(&host, &rpc, config, ledger.clone());
        self.processes.lock()[me] = Some(Process { host, rpc, consensus, ledger });
    }

    /// For the processes that are running.
    pub fn reach_version_10(&self) {
        self.processes
            .lock()
            .iter()
            .flatten()
            .for_each(|it| it.rpc.require_version(epochal_compat::ClusterVersion::V10));
    }

    fn process(&self, replica: usize) -> Process {
        self.processes.lock()[replica].clone().expect("the replica has been started")
    }

    pub fn host(&self, replica: usize) -> Host {
        self.process(replica).host
    }

    /// `None` if it is not running.
    pub fn standing(&self, replica: usize) -> Option<Standing> {
        self.machines[replica].is_running().then(|| self.process(replica).consensus.standing().borrow().clone())
    }

    pub fn obstacle(&self, replica: usize) -> Option<Obstacle> {
        self.process(replica).consensus.obstacle()
    }

    pub fn seating(&self, replica: usize) -> Seating {
        self.process(replica).consensus.seating()
    }

    pub fn step_down(&self, replica: usize) {
        self.process(replica).consensus.step_down();
    }

    pub fn leads(&self, replica: usize) -> bool {
        self.standing(replica) == Some(Standing::Leading)
    }

    pub fn takes_part(&self, replica: usize) -> bool {
        matches!(self.standing(replica), Some(Standing::Leading | Standing::Following(_) | Standing::Returning(_)))
    }

    pub fn has_failed(&self, replica: usize) -> bool {
        matches!(self.standing(replica), Some(Standing::Failed(_)))
    }

    /// How many commands the replica's machine holds.
    pub fn applied(&self, replica: usize) -> usize {
        self.process(replica).ledger.applied.lock().len()
    }

    pub fn restores(&self, replica: usize) -> u64 {
        self.process(replica).ledger.restores.load(Relaxed)
    }

    /// Stops every replica, and tells how many commands can be salvaged from their disks.
    pub async fn salvage(&self) -> usize {
        let hosts = Vec::from_iter(self.machines.iter().map(Machine::boot));
        let ledger = Arc::new(Ledger {
            history: self.history.clone(),
            applied: Default::default(),
            restores: Default::default(),
        });
        epochal_consensus::salvage(&hosts, ledger.clone()).await.unwrap();
        ledger.applied.lock().len()
    }

    pub fn history(&self) -> Vec<u64> {
        self.history.lock().clone()
    }

    /// Holds back what one replica sends to another.
    pub fn cut(&self, from: usize, to: usize) {
        self.world.cut(NAMES[from], NAMES[to]);
    }

    pub fn separate(&self, one: usize, other: usize) {
        self.cut(one, other);
        self.cut(other, one);
    }

    /// Proposes a new command, and returns its id with the outcome. An acknowledgement is checked against the history.
    pub fn propose(&self, replica: usize) -> impl Future<Output = (u64, Result<(), ProposeError>)> + use<> {
        let id = self.next_id.fetch_add(1, Relaxed);
        let history = self.history.clone();
        let outcome = self.process(replica).consensus.propose((id, Bytes::from_static(&PADDING)));
        async move {
            let check = |(answered, place): (u64, usize)| assert_eq!((answered, history.lock()[place]), (id, id));
            (id, outcome.await.map(check))
        }
    }

    /// Waits for a replica that believes it leads.
    pub async fn leader(&self) -> usize {
        let find = || (0..self.machines.len()).find(|replica| self.leads(*replica));
        self.until("a leader is elected", || find().is_some()).await;
        find().unwrap()
    }

    /// The leader, and then its followers in the order in which they would succeed it.
    pub async fn line(&self) -> [usize; 3] {
        let leader = self.leader().await;
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    /// Commits this many commands, eight at a time, none of which may fail.
    pub async fn commit(&self, count: usize) {
        let leader = self.leader().await;
        for done in (0..count).step_by(8) {
            let proposals: Vec<_> = (done..count.min(done + 8)).map(|_| self.propose(leader)).collect();
            for proposal in proposals {
                assert_eq!(proposal.await.1, Ok(()));
            }
        }
    }

    /// Waits until all follow one leader and hold the whole history, so that nothing ever applied has been lost.
    pub async fn converge(&self) {
        let replicas = || 0..self.machines.len();
        let follow = |leader| {
            self.leads(leader)
                && replicas()
                    .all(|other| other == leader || self.standing(other) == Some(Standing::Following(Some(leader))))
        };
        let is_complete = |replica| self.applied(replica) == self.history.lock().len();
        self.until("the replicas converge", || replicas().any(follow) && replicas().all(is_complete)).await;
    }

    /// Returns how long the condition took to come true.
    pub async fn until(&self, what: &str, condition: impl Fn() -> bool) -> Duration {
        let start = self.world.elapsed();
        while !condition() {
            assert!(self.world.elapsed() - start < 30 * SECOND, "never: {what}; {:?}", self.standings());
            sleep(MILLISECOND).await;
        }
        self.world.elapsed() - start
    }

    /// Asserts that the condition holds throughout a span of simulated time.
    pub async fn holds(&self, span: Duration, what: &str, condition: impl Fn() -> bool) {
        let end = self.world.elapsed() + span;
        while self.world.elapsed() < end {
            assert!(condition(), "not always: {what}; {:?}", self.standings());
            sleep(5 * MILLISECOND).await;
        }
    }

    fn standings(&self) -> Vec<Option<Standing>> {
        (0..self.machines.len()).map(|replica| self.standing(replica)).collect()
    }
}

/// Runs a test on a founded cluster, once for each of several seeds.
pub fn check(replicas: usize, test: impl AsyncFn(Cluster)) {
    for seed in 0..10 {
        World::run(seed, async |world| test(Cluster::found(world, replicas).await).await);
    }
}

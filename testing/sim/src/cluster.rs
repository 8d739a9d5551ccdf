//! The nodes, each on a machine of its own, and what can be done to them.

mod successor;

use crate::Shape;
use crate::coverage::{self, Landmark};
use crate::timeline::{Timeline, Trouble};
use epochal_compat::Supported;
use epochal_gateway::Gateway;
use epochal_model::{Member, NodeState};
use epochal_node::{Config, Node};
use epochal_platform::Host;
use epochal_platform::sim::{DiskCopy, Machine, World};
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use successor::Successor;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

const POLL: Duration = Duration::from_millis(100);
/// A node says that it serves before its peers have all noticed: they drop a silent connection only after 3.5 s.
const CONVALESCENCE: Duration = Duration::from_secs(4);
/// How long a cluster without faults may take until every node serves.
const RECOVERY: Duration = Duration::from_secs(30);
/// A member that keeps moving comes back to its first address after so many.
const ADDRESSES: u16 = 3;
/// How the names of a second cluster's machines begin.
pub(crate) const NEIGHBOURS: &str = "other-";

/// A fault that lasts until it is lifted.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    /// The process is killed, and is not started again.
    Down,
    /// The process does not run.
    Frozen,
    /// Each disk job takes up to this much longer.
    SlowDisk(Duration),
    /// All that it sends or receives takes this much longer.
    SlowNetwork(Duration),
    /// Each stretch of a search's step takes this long, and so does each record after which a lagging replica may rest.
    SlowSteps(Duration),
    /// Writes fail.
    DiskFull,
    /// The disk has little room left.
    DiskNearlyFull,
    /// The disk has only this many more bytes for the node's files, and those that it frees.
    DiskRoom(u64),
    /// Syncs fail.
    SyncsFailing,
    /// Nothing that it sends reaches these nodes.
    Mute(Vec<usize>),
    /// Nothing that these nodes send reaches it.
    Deaf(Vec<usize>),
    /// Another node has its address, for all that these nodes know. Connections that are open stay as they are.
    AddressTaken {
        /// Which.
        by: usize,
        /// Those that are led there.
        misled: Vec<usize>,
    },
    /// Whenever it starts, it is given these nodes as its seeds.
    Seeds(Vec<usize>),
    /// Nothing is wrong yet, but it does not count as well: it has been set up to crash, or has a corrupt file.
    Doomed,
}

impl Condition {
    /// Cut off from these nodes in both directions.
    pub fn apart_from(nodes: &[usize]) -> [Condition; 2] {
        [Condition::Mute(nodes.to_vec()), Condition::Deaf(nodes.to_vec())]
    }
}

/// Names conditions that are in force.
#[must_use = "conditions last until they are lifted"]
pub struct Imposed(u64);

/// The nodes of a [`Shape`]. One that is not kept [`Condition::Down`] is started again soon after it dies.
pub struct Cluster {
    /// Which nodes there are.
    pub shape: Shape,
    pub(crate) world: World,
    machines: Vec<Machine>,
    state: Mutex<State>,
    timeline: Mutex<Timeline>,
}

#[derive(Default)]
struct State {
    processes: BTreeMap<usize, Process>,
    conditions: BTreeMap<u64, Vec<(usize, Condition)>>,
    impositions: u64,
    has_served: bool,
    /// When each node last had a fault.
    harmed: BTreeMap<usize, Duration>,
    /// Nodes whose disks have been tampered with, and that have not served since.
    forgetful: BTreeSet<usize>,
    /// Nodes that are not part of the cluster: spares, and those that have been removed.
    off: BTreeSet<usize>,
    /// For each node, the operator's orders to remove it that have not been refused. Without one it may not leave.
    dismissals: BTreeMap<usize, usize>,
    /// The builds that have been installed since the founding.
    builds: BTreeMap<usize, Supported>,
    last_install: Option<Duration>,
    /// Misdirections between this cluster's machines and others: who asks, for which, and which is reached.
    wiring: Vec<[String; 3]>,
    /// How often each node has changed its address.
    relocations: BTreeMap<usize, u16>,
    successor: Option<Successor>,
}

#[derive(Clone)]
struct Process {
    host: Host,
    node: Arc<OnceLock<Arc<Node>>>,
    /// Where the members were when it started.
    seeds: Vec<String>,
}

impl Cluster {
    pub(crate) fn found(world: &World, shape: Shape) -> Cluster {
        tracing::info!(
            "founding {:?}",
            Vec::from_iter(shape.members.iter().map(|member| (&member.name, member.roles)))
        );
        let machines = shape.members.iter().map(|member| world.machine(&member.name)).collect();
        let cluster =
            Cluster { shape, world: world.clone(), machines, state: Default::default(), timeline: Default::default() };
        cluster.state.lock().off.extend(&cluster.shape.spares);
        for node in cluster.shape.except(&cluster.shape.spares) {
            cluster.boot(node);
            cluster.harm(node);
        }
        cluster
    }

    /// Founds another cluster of this shape on machines of its own, and plays a script on it. Nothing checks its history, and
    /// any change of one cluster's faults heals the links that are cut in the other.
    pub async fn with_neighbour(&self, epochs_ahead: u64, script: impl AsyncFnOnce(&Cluster)) {
        let mut shape = self.shape.clone();
        shape.origin.0 += epochs_ahead;
        for member in &mut shape.members {
            member.name.insert_str(0, NEIGHBOURS);
            member.address.insert_str(0, NEIGHBOURS);
        }
        let neighbour = Cluster::found(&self.world, shape);
        tokio::select! {
            biased;
            () = async { neighbour.await_serving().await; script(&neighbour).await } => {}
            never = neighbour.supervise() => match never {},
        }
        neighbour.machines.iter().for_each(Machine::kill);
    }

    fn boot(&self, node: usize) {
        let process = self.boot_on(self.machines[node].clone(), node);
        self.state.lock().processes.insert(node, process);
    }

    fn boot_on(&self, machine: Machine, node: usize) -> Process {
        let members = &self.shape.members;
        let wrong_seeds = self.conditions_of(node).into_iter().find_map(|condition| match condition {
            Condition::Seeds(seeds) => Some(seeds),
            _ => None,
        });
        // Operators may leave the flag in their scripts, and that must do no harm even to an empty disk.
        let may_found = !self.state.lock().has_served || self.world.below(2) == 0;
        // With other seeds too, it would be an order for another cluster.
        let found = (may_found && members[node].roles.coordinator && wrong_seeds.is_none()).then(|| self.shape.size());
        let seeds = wrong_seeds.unwrap_or_else(|| self.shape.coordinators());
        let seeds = seeds.into_iter().map(|seed| self.address_of(seed)).collect();
        let config = Config {
            member: Member { address: self.address_of(node), ..members[node].clone() },
            listen: self.address_of(node),
            seeds,
            found,
            without: None,
            takes_back: false,
        };
        let build = self.state.lock().builds.get(&node).copied();
        let host = machine.boot().with_versions(build.unwrap_or(self.shape.versions));
        let host = host.with_memory(self.shape.memory.unwrap_or(Host::USUAL_MEMORY));
        let process = Process { host, node: Arc::default(), seeds: self.seeds() };
        let Process { host, node, .. } = process.clone();
        let start = async move {
            match Node::start(&host, config).await {
                Ok(started) => drop(node.set(started)),
                Err(error) => {
                    tracing::warn!("the process exits: {error}");
                    machine.kill();
                }
            }
        };
        process.host.spawn(start).detach();
        process
    }

    fn address_of(&self, node: usize) -> String {
        let relocations = self.state.lock().relocations.get(&node).copied().unwrap_or(0);
        format!("{}:{}", self.machines[node].name(), 9300 + relocations % ADDRESSES)
    }

    fn seeds(&self) -> Vec<String> {
        self.shape.coordinators().into_iter().map(|member| self.address_of(member)).collect()
    }

    /// Moves members to other addresses with their disks. As the manual says for a vacant seat, the `others` get the new seeds
    /// at once. So does any node that would be left with fewer than two right ones, and the rest at their next start.
    pub fn relocate(&self, members: &[usize], others: &[usize]) {
        tracing::info!("nodes {members:?} move to other addresses");
        members.iter().for_each(|&member| *self.state.lock().relocations.entry(member).or_default() += 1);
        let seeds = self.seeds();
        let is_astray = |it: Process| it.seeds.iter().zip(&seeds).filter(|(given, right)| given == right).count() < 2;
        for node in self.shape.nodes() {
            if members.contains(&node) || others.contains(&node) || self.process(node).is_some_and(is_astray) {
                self.strike(node).kill();
            }
        }
    }

    /// Restarts a node if it has old seeds, and does not serve.
    pub(crate) fn correct_seeds(&self, node: usize) {
        if self.process(node).is_some_and(|it| it.seeds != self.seeds()) && self.state_of(node) != NodeState::Serving {
            tracing::info!("node {node} is given the new seeds");
            self.strike(node).kill();
        }
    }

    /// Restarts dead processes, and notes when nodes have got over their faults.
    pub(crate) async fn supervise(&self) -> Infallible {
        loop {
            sleep(POLL).await;
            self.shape.nodes().filter(|&node| self.has_left(node)).for_each(|node| self.switch_off(node));
            if self.shape.nodes().any(|node| !self.machines[node].is_running() && !self.is_kept_down(node)) {
                self.enforce();
            }
            let now = self.world.elapsed();
            for node in self.shape.nodes() {
                if !self.timeline().holds(Trouble::Out, node) || !self.conditions_of(node).is_empty() {
                    continue;
                }
                if self.does_its_part(node) {
                    let mut state = self.state.lock();
                    state.has_served |= !state.off.contains(&node);
                    state.forgetful.remove(&node);
                    self.timeline().set(Trouble::Out, node, now < state.harmed[&node] + CONVALESCENCE, now);
                }
            }
        }
    }

    /// All that some nodes have ever sent to others.
    pub fn bytes_sent(&self, nodes: &[usize]) -> usize {
        nodes.iter().map(|&node| self.machines[node].bytes_sent()).sum()
    }

    /// Whether a node is a spare, or has been removed.
    pub fn is_off(&self, node: usize) -> bool {
        self.state.lock().off.contains(&node)
    }

    /// Adds a node to the cluster, with an empty disk.
    pub fn switch_on(&self, node: usize) {
        tracing::info!("node {node} is added");
        self.machines[node].wipe();
        self.state.lock().off.remove(&node);
        self.enforce();
    }

    /// Restarts a node as a build that supports these versions.
    pub fn install(&self, node: usize, build: Supported) {
        tracing::info!("node {node} gets a build that supports {build}");
        self.state.lock().builds.insert(node, build);
        self.state.lock().last_install = Some(self.world.elapsed());
        self.strike(node).kill();
    }

    /// Tells a node that it is about to be stopped. It runs on until it is killed.
    pub fn begin_draining(&self, node: usize) {
        self.harm(node);
        self.process(node).expect("it runs").host.begin_draining();
    }

    /// Lets a node leave.
    pub(crate) fn dismiss(&self, node: usize) {
        *self.state.lock().dismissals.entry(node).or_default() += 1;
    }

    /// Takes back one such leave.
    pub(crate) fn retain(&self, node: usize) {
        *self.state.lock().dismissals.entry(node).or_default() -= 1;
    }

    fn has_left(&self, node: usize) -> bool {
        matches!(self.state_of(node), NodeState::Failed(reason) if reason.contains("has been removed"))
    }

    fn switch_off(&self, node: usize) {
        let is_dismissed = self.state.lock().dismissals.get(&node).is_some_and(|&orders| orders > 0);
        assert!(is_dismissed, "node {node} was removed, though nobody asked for that");
        tracing::info!("node {node} has left, and is switched off");
        coverage::note(Landmark::NodeRemoved);
        self.state.lock().off.insert(node);
        self.machines[node].wipe();
    }

    fn is_kept_down(&self, node: usize) -> bool {
        self.is_off(node) || self.has(node, &Condition::Down)
    }

    fn does_its_part(&self, node: usize) -> bool {
        self.is_off(node) || self.state_of(node) == NodeState::Serving && self.machines[node].rotten_files().is_empty()
    }

    /// Puts each of some nodes in some conditions.
    pub fn impose(&self, nodes: &[usize], conditions: &[Condition]) -> Imposed {
        let mut state = self.state.lock();
        state.impositions += 1;
        let number = state.impositions;
        tracing::info!("fault {number} begins: nodes {nodes:?} are {conditions:?}");
        let pairs = nodes.iter().flat_map(|&node| conditions.iter().map(move |condition| (node, condition.clone())));
        state.conditions.insert(number, pairs.collect());
        drop(state);
        nodes.iter().for_each(|&node| self.harm(node));
        self.enforce();
        Imposed(number)
    }

    /// Ends conditions.
    pub fn lift(&self, Imposed(number): Imposed) {
        tracing::info!("fault {number} ends");
        let lifted = self.state.lock().conditions.remove(&number);
        lifted.into_iter().flatten().for_each(|(node, _)| self.harm(node));
        self.enforce();
    }

    pub(crate) fn lift_all(&self) {
        let numbers = Vec::from_iter(self.state.lock().conditions.keys().copied());
        numbers.into_iter().for_each(|number| self.lift(Imposed(number)));
    }

    /// Imposes conditions for a while.
    pub async fn hold(&self, nodes: &[usize], conditions: &[Condition], length: Duration) {
        let imposed = self.impose(nodes, conditions);
        sleep(length).await;
        self.lift(imposed);
    }

    /// Runs a node with these seeds for as long as `meanwhile` takes, and then starts it again with the right ones.
    pub async fn with_seeds(&self, node: usize, seeds: &[usize], meanwhile: impl Future<Output = ()>) {
        self.strike(node).kill();
        let imposed = self.impose(&[node], &[Condition::Seeds(seeds.to_vec())]);
        meanwhile.await;
        self.strike(node).kill();
        self.lift(imposed);
    }

    pub(crate) fn set_wiring(&self, wiring: Vec<[String; 3]>) {
        self.state.lock().wiring = wiring;
        self.enforce();
    }

    /// Makes the machines and the network match the conditions in force.
    fn enforce(&self) {
        let mut cuts = BTreeSet::new();
        let mut misdirections = Vec::new();
        for (node, machine) in self.machines.iter().enumerate() {
            let mut disk_delay = Default::default();
            let mut network_delay = Default::default();
            let mut step_time = Default::default();
            let mut disk_room = Default::default();
            for condition in self.conditions_of(node) {
                match condition {
                    Condition::SlowDisk(delay) => disk_delay = delay,
                    Condition::SlowNetwork(delay) => network_delay = delay,
                    Condition::SlowSteps(time) => step_time = time,
                    Condition::DiskRoom(bytes) => disk_room = Some(bytes),
                    Condition::Mute(others) => cuts.extend(others.into_iter().map(|other| (node, other))),
                    Condition::Deaf(others) => cuts.extend(others.into_iter().map(|other| (other, node))),
                    Condition::AddressTaken { by, misled } => {
                        misdirections.extend(misled.into_iter().map(|asker| [asker, node, by]))
                    }
                    _ => {}
                }
            }
            machine.set_disk_delay(disk_delay);
            machine.set_network_delay(network_delay);
            machine.set_computing_time(step_time);
            machine.set_disk_full(self.has(node, &Condition::DiskFull));
            machine.set_disk_nearly_full(self.has(node, &Condition::DiskNearlyFull));
            machine.set_disk_room(disk_room);
            let is_cramped = disk_room.is_some() || self.has(node, &Condition::DiskNearlyFull);
            self.timeline().set(Trouble::ShortOfSpace, node, is_cramped, self.world.elapsed());
            machine.set_syncs_failing(self.has(node, &Condition::SyncsFailing));
            if self.is_kept_down(node) {
                machine.kill();
            } else if !machine.is_running() {
                self.harm(node);
                self.boot(node);
            }
            let frozen = self.has(node, &Condition::Frozen);
            if frozen {
                machine.freeze()
            } else {
                machine.thaw()
            }
            self.timeline().set(Trouble::Frozen, node, frozen, self.world.elapsed());
        }

        cuts.retain(|(from, to)| from != to);
        self.world.heal();
        cuts.iter().for_each(|&(from, to)| self.world.cut(self.machines[from].name(), self.machines[to].name()));
        let successor = self.enforce_successor();
        self.state.lock().wiring.iter().for_each(|[asker, named, reached]| self.world.misdirect(asker, named, reached));
        for [asker, named, reached] in misdirections.into_iter().map(|it| it.map(|node| self.machines[node].name())) {
            self.world.misdirect(asker, named, reached);
        }
        for node in self.shape.gateways() {
            for (from, to) in self.shape.coordinators().into_iter().flat_map(|member| [(node, member), (member, node)])
            {
                let is_cut = cuts.contains(&(from, to)) && !successor.as_ref().is_some_and(|it| it.links(from, to));
                self.timeline().set(Trouble::Unheard(to), from, is_cut, self.world.elapsed());
            }
        }
    }

    pub(crate) fn conditions_of(&self, node: usize) -> Vec<Condition> {
        let state = self.state.lock();
        state.conditions.values().flatten().filter(|(of, _)| *of == node).map(|(_, it)| it.clone()).collect()
    }

    fn has(&self, node: usize, condition: &Condition) -> bool {
        self.state.lock().conditions.values().flatten().any(|(of, it)| (*of, it) == (node, condition))
    }

    fn harm(&self, node: usize) {
        let now = self.world.elapsed();
        self.state.lock().harmed.insert(node, now);
        self.timeline().set(Trouble::Out, node, true, now);
    }

    /// Has a node's wall clock jump, to be this far ahead of the true time.
    pub fn set_wall_clock_lead(&self, node: usize, lead: Duration) {
        self.machines[node].set_wall_clock_lead(lead);
    }

    /// Has a node's wall clock jump to a time, and then move by `rate` seconds a second. The node still counts as well.
    pub fn set_wall_clock(&self, node: usize, time: Duration, rate: i64) {
        self.machines[node].set_wall_clock(time, rate);
    }

    /// A node's machine, in order to kill it, cut its power or set it up to crash. The node counts as out of action.
    pub fn strike(&self, node: usize) -> &Machine {
        self.harm(node);
        &self.machines[node]
    }

    /// Whether the promises allow this node to lose its disk now. They do if all others that have are in its zone, so
    /// that no two are replicas of the same thing.
    pub fn may_forget(&self, node: usize) -> bool {
        let zone = self.shape.zone_of(node);
        self.state.lock().forgetful.iter().all(|other| zone.contains(other))
    }

    /// Like [`Cluster::strike`], in order to wipe, roll back or corrupt the disk. The process must be killed as well,
    /// unless bits are flipped under it: then it counts as well again only once they are all gone.
    pub fn tamper(&self, node: usize) -> &Machine {
        assert!(self.may_forget(node), "two replicas of one thing would have lost their disks");
        tracing::info!("node {node} loses what was on its disk");
        self.state.lock().forgetful.insert(node);
        self.strike(node)
    }

    /// What is on a node's disk.
    pub fn disk(&self, node: usize) -> DiskCopy {
        self.machines[node].copy_disk()
    }

    /// What a node says of itself.
    pub fn state_of(&self, node: usize) -> NodeState {
        let process = self.process(node);
        process.as_ref().and_then(|it| it.node.get()).map_or(NodeState::Unreachable, |node| node.health().state)
    }

    fn process(&self, node: usize) -> Option<Process> {
        self.state.lock().processes.get(&node).filter(|_| self.machines[node].is_running()).cloned()
    }

    /// Waits until a node says that it serves, and tells whether it came to that in good time.
    pub async fn comes_to_serve(&self, node: usize) -> bool {
        within(RECOVERY, || !self.state.lock().forgetful.contains(&node) && self.does_its_part(node)).await
    }

    /// Waits until every node has got over its faults, and tells whether they did in good time.
    pub(crate) async fn recovers(&self) -> bool {
        let is_well = |node| !self.timeline().holds(Trouble::Out, node) && self.does_its_part(node);
        let mut began = self.world.elapsed();
        while !within(began + RECOVERY - self.world.elapsed(), || self.shape.nodes().all(is_well)).await {
            // An operator who restarts a node meanwhile starts the clock anew.
            let Some(restarted) = self.state.lock().last_install.filter(|&at| at > began) else { return false };
            began = restarted;
        }
        true
    }

    /// Like [`Cluster::await_serving`]. But a member that has both lost its disk and moved is put back at an earlier address, if the
    /// cluster has not recovered and its status advises that.
    pub(crate) async fn await_serving_as_advised(&self) {
        for _ in 1..ADDRESSES {
            if self.recovers().await {
                return;
            }
            let obstacles = self.status(self.shape.gateways()[0]).await.map(|it| it.obstacles).unwrap_or_default();
            let is_advised = |&member: &usize| {
                let obstacle = format!("member at {} is a replacement at a new address", self.address_of(member));
                let state = self.state.lock();
                state.forgetful.contains(&member)
                    && state.relocations.contains_key(&member)
                    && obstacles.iter().any(|it| it.contains(&obstacle))
            };
            let members = self.shape.coordinators();
            let member = members.iter().copied().find(is_advised).unwrap_or_else(|| self.fail_to_recover());
            self.relocate(&[member], &members);
        }
        self.await_serving().await;
    }

    /// Waits until every node has got over its faults. Panics if one does not.
    pub async fn await_serving(&self) {
        if !self.recovers().await {
            self.fail_to_recover();
        }
    }

    fn fail_to_recover(&self) -> ! {
        let state = |node: usize| (self.machines[node].name(), self.state_of(node), self.machines[node].rotten_files());
        panic!("no recovery within {RECOVERY:?}: {:?}", Vec::from_iter(self.shape.nodes().map(state)))
    }

    /// The node that leads the coordinator, as far as this gateway can tell.
    pub async fn leader(&self, gateway: usize) -> Option<usize> {
        let name = self.status(gateway).await?.leader?;
        self.machines.iter().position(|machine| machine.name() == name)
    }

    /// Starts a call as a task of a gateway's process, so that it freezes and dies with it. `None` if it is not up.
    pub fn run_on<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        node: usize,
        call: impl FnOnce(Gateway) -> F,
    ) -> Option<oneshot::Receiver<T>> {
        let process = self.process(node)?;
        let call = call(process.node.get()?.gateway()?);
        let (reply, replied) = oneshot::channel();
        process.host.spawn(async move { drop(reply.send(call.await)) }).detach();
        Some(replied)
    }

    pub(crate) fn timeline(&self) -> MutexGuard<'_, Timeline> {
        self.timeline.lock()
    }
}

/// Tells whether a condition came true in time.
async fn within(limit: Duration, condition: impl Fn() -> bool) -> bool {
    let wait = async {
        while !condition() {
            sleep(POLL).await;
        }
    };
    timeout(limit, wait).await.is_ok()
}

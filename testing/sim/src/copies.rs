//! Somebody copies the cluster's disks, and starts the copy beside it.
//!
//! The copy's nodes start in any order, and some of them late, so their addresses on record lead to the original. It has addresses
//! of its own, or the same names on another network. For a while, one node's address may also lead to the wrong cluster, in either
//! direction. The original's history shows if the copy has changed it. The copy must hold what was copied and its own writes,
//! and no more, and in the end it must serve.

use crate::client::{DEFAULT_TIMEOUT, everything};
use crate::cluster::NEIGHBOURS;
use crate::history::{Answer, Lookup, Question};
use crate::listing::{Edit, Item, Listing, MAIN_INDEX, Request};
use crate::workload::{Workload, is_failure};
use crate::{Condition, Simulation};
use epochal_model::{Member, NodeState, Seq};
use epochal_node::{Config, Node};
use epochal_platform::Host;
use epochal_platform::sim::Machine;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

const RECOVERY: Duration = Duration::from_secs(30);
/// How the ids begin that the copy's client writes.
const OWN: &str = "copy-";

type Process = (Host, Arc<OnceLock<Arc<Node>>>);

struct CopiedCluster<'a> {
    simulation: &'a Simulation,
    machines: Vec<Machine>,
    has_same_names: bool,
    processes: RefCell<BTreeMap<usize, Process>>,
}

/// What the copy's client has learnt.
#[derive(Default)]
struct Record {
    writes: usize,
    acknowledged: BTreeSet<String>,
    /// The documents that it did not write, as its first read found them.
    copied: Option<BTreeMap<String, (Seq, Listing)>>,
}

/// Returns when the copy has served, and has been stopped.
pub(crate) async fn run_a_copy(simulation @ Simulation { cluster, dice, .. }: &Simulation, workload: &Workload<'_>) {
    dice.pause(0..10_000).await;
    let nodes = cluster.shape.except(&[]);
    let machine = |member: &Member| cluster.world.machine(&format!("{NEIGHBOURS}{}", member.name));
    let machines = cluster.shape.members.iter().map(machine).collect();
    let copy = CopiedCluster { simulation, machines, has_same_names: dice.one_in(3), processes: RefCell::default() };
    let stopped = dice.one_in(2).then(|| cluster.impose(&nodes, &[Condition::Down]));
    tracing::info!(is_running = stopped.is_none(), copy.has_same_names, "the cluster's disks are copied");
    nodes.iter().for_each(|&node| copy.machines[node].restore_disk(&cluster.disk(node)));
    copy.wire(None);

    let original = async {
        if let Some(stopped) = stopped {
            dice.pause(0..6000).await;
            cluster.lift(stopped);
        }
    };
    let mut record = Record::default();
    let client = async {
        loop {
            workload.stir();
            copy.write_and_read(&mut record).await;
            dice.pause(0..300).await;
        }
    };
    tokio::select! {
        biased;
        _ = futures::future::join3(original, copy.start_in_any_order(), copy.muddle()) => {}
        never = client => never,
    }

    let serves = async {
        while nodes.iter().any(|&node| copy.state_of(node) != NodeState::Serving)
            || !copy.write_and_read(&mut record).await
        {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let states = || Vec::from_iter(nodes.iter().map(|&node| copy.state_of(node)));
    assert!(timeout(RECOVERY, serves).await.is_ok(), "the copy does not serve: {:?}", states());
    tracing::info!("the copy is stopped");
    copy.machines.iter().for_each(Machine::kill);
    cluster.set_wiring(Vec::new());
}

impl CopiedCluster<'_> {
    async fn start_in_any_order(&self) {
        let Simulation { cluster, dice, .. } = self.simulation;
        let start = async |node| {
            dice.pause(dice.pick(&[0..50, 0..3000, 0..3000, 8000..15_000]).clone()).await;
            self.boot(node);
            if dice.one_in(4) {
                dice.pause(0..3000).await;
                self.machines[node].kill();
                dice.pause(0..5000).await;
                self.boot(node);
            }
        };
        futures::future::join_all(cluster.shape.nodes().map(start)).await;
    }

    /// One node's address leads to its namesake in the other cluster.
    async fn muddle(&self) {
        let Simulation { cluster, dice, .. } = self.simulation;
        if dice.one_in(3) {
            return;
        }
        let (node, misleads_the_original) = (dice.within(cluster.shape.nodes()), dice.one_in(2));
        dice.pause(dice.pick(&[0..1, 0..8000]).clone()).await;
        tracing::info!(misleads_the_original, "the address of node {node} leads to the wrong cluster");
        self.wire(Some((node, misleads_the_original)));
        // Connections that are open would stay as they are.
        let harmed = misleads_the_original.then(|| {
            cluster.strike(node).kill();
            cluster.impose(&[node], &[if dice.one_in(2) { Condition::Down } else { Condition::Doomed }])
        });
        dice.pause(3000..15_000).await;
        self.wire(None);
        harmed.into_iter().for_each(|it| cluster.lift(it));
    }

    fn wire(&self, muddle: Option<(usize, bool)>) {
        let cluster = &self.simulation.cluster;
        let names = |node: usize| [cluster.shape.members[node].name.as_str(), self.machines[node].name()];
        let mut wiring = Vec::new();
        for ([original_asker, asker], node) in
            cluster.shape.nodes().flat_map(|asker| cluster.shape.nodes().map(move |node| (names(asker), node)))
        {
            let [original, copy] = names(node);
            let named = if self.has_same_names { original } else { copy };
            wiring.push([asker, named, if muddle == Some((node, false)) { original } else { copy }]);
            wiring.extend((muddle == Some((node, true))).then_some([original_asker, original, copy]));
        }
        cluster.set_wiring(wiring.into_iter().map(|it| it.map(String::from)).collect());
    }

    fn boot(&self, node: usize) {
        let shape = &self.simulation.cluster.shape;
        let prefix = if self.has_same_names { "" } else { NEIGHBOURS };
        let address = |node: usize| format!("{prefix}{}", shape.members[node].address);
        let config = Config {
            member: Member { address: address(node), ..shape.members[node].clone() },
            listen: address(node),
            seeds: shape.coordinators().into_iter().map(address).collect(),
            found: None,
            without: None,
            takes_back: false,
        };
        let (host, started) = (self.machines[node].boot(), Arc::<OnceLock<_>>::default());
        self.processes.borrow_mut().insert(node, (host.clone(), started.clone()));
        let process = host.clone();
        host.spawn(async move { drop(started.set(Node::start(&process, config).await.expect("it starts"))) }).detach();
    }

    fn state_of(&self, node: usize) -> NodeState {
        let processes = self.processes.borrow();
        processes.get(&node).and_then(|(_, it)| it.get()).map_or(NodeState::Unreachable, |it| it.health().state)
    }

    /// Tells whether both were answered.
    async fn write_and_read(&self, record: &mut Record) -> bool {
        record.writes += 1;
        let id = format!("{OWN}{}", record.writes);
        let edit = Edit::Index(self.simulation.client().draw_listing());
        let parts = vec![vec![Item { id: Some(id.clone()), edit, if_seq: None }]];
        let request = Request { number: 0, key: None, misuses_key: false, parts, aside: None };
        let is_written = self.ask(Question::Write(Arc::new(request))).await.is_some();
        record.acknowledged.extend(is_written.then_some(id));

        let lookup = Arc::new(Lookup { index: MAIN_INDEX.into(), ids: Vec::new(), search: Some(everything()) });
        let Some(Answer::Read(read)) = self.ask(Question::Read { lookup, min_epoch: None, pin: None }).await else {
            return false;
        };
        let (_, documents) = read.value.found.expect("it has searched");
        let (own, copied): (BTreeMap<_, _>, BTreeMap<_, _>) = documents
            .into_iter()
            .map(|it| (it.id, (it.seq, Listing::parse(&it.source))))
            .partition(|(id, _)| id.starts_with(OWN));
        let lost = Vec::from_iter(record.acknowledged.iter().filter(|id| !own.contains_key(*id)));
        assert!(lost.is_empty(), "the copy has lost its writes {lost:?}");
        assert!(*record.copied.get_or_insert_with(|| copied.clone()) == copied, "the copy shows the original's writes");
        is_written
    }

    /// Asks any gateway. `None` if it is not up, or cannot answer.
    async fn ask(&self, question: Question) -> Option<Answer> {
        let Simulation { cluster, dice, .. } = self.simulation;
        let (host, node) = self.processes.borrow().get(dice.pick(&cluster.shape.gateways()))?.clone();
        let (gateway, (reply, replied)) = (node.get()?.gateway()?, oneshot::channel());
        let allowed = DEFAULT_TIMEOUT / 5;
        host.spawn(async move { drop(reply.send(question.put_to(gateway, allowed).await)) }).detach();
        let answer = timeout(2 * allowed, replied).await.ok()?.ok()?;
        answer.inspect_err(|error| assert!(is_failure(error), "the copy's error makes no sense: {error:?}")).ok()
    }
}

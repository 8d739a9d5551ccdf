//! What befalls the cluster during a random run.
//!
//! Each seed picks a few kinds of fault and keeps to them, which meets rare combinations more often than an even mix
//! would. One to three *lanes* then draw faults independently. A single lane lets the cluster recover after each, so
//! those seeds test that it stays available; the others test that it stays right.
//!
//! In a third of the seeds, addresses and seeds are also mixed up between those faults. The time that this takes is added to
//! the run, so there are no fewer of the others.

mod replacement;

use crate::dice::Dice;
use crate::operator::change_something;
use crate::workload::Workload;
use crate::{Cluster, Condition, Simulation};
use epochal_model::NodeState;
use epochal_platform::sim::DiskCopy;
use futures::future::{join, join_all};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// No fault begins after this. It is long enough for a replica's log to be trimmed past a node that is away.
const LENGTH: Duration = Duration::from_secs(50);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    KillGateway,
    PowerCut,
    Blackout,
    StallThenPowerCut,
    CrashInDiskWork,
    Freeze,
    Slowness,
    Cut,
    Flicker,
    Noise,
    LoseDisk,
    Rot,
    RotInUse,
    RotWhileLending,
    FlipInMemory,
    LoseDisksInTurn,
    FailingDisk,
    FillingDisks,
    TwoZonesDown,
    LongAbsence,
}

const FAULTS: [Fault; 21] = {
    use Fault::*;
    [
        Kill,
        KillGateway,
        PowerCut,
        Blackout,
        StallThenPowerCut,
        CrashInDiskWork,
        Freeze,
        Slowness,
        Cut,
        Flicker,
        Noise,
        LoseDisk,
        Rot,
        RotInUse,
        RotWhileLending,
        FlipInMemory,
        LoseDisksInTurn,
        FailingDisk,
        FillingDisks,
        TwoZonesDown,
        LongAbsence,
    ]
};

struct Nemesis<'a> {
    cluster: &'a Cluster,
    dice: &'a Dice,
    workload: &'a Workload<'a>,
    /// Earlier states of each node's disk.
    backups: RefCell<Vec<Vec<DiskCopy>>>,
}

/// Now and then, machines lose power before the cluster has formed.
pub(crate) async fn disturb_founding(Simulation { cluster, dice, .. }: &Simulation) {
    for _ in 0..*dice.pick(&[0, 0, 0, 1, 5]) {
        dice.pause(0..400).await;
        let node = dice.within(cluster.shape.nodes());
        tracing::info!("node {node} loses power during the founding");
        cluster.strike(node).power_cut();
    }
}

/// Returns when the last fault has ended.
pub(crate) async fn befall(simulation @ Simulation { cluster, dice, .. }: &Simulation, workload: &Workload<'_>) {
    let is_changing = !cluster.shape.spares.is_empty();
    if is_changing {
        cluster.rebuild_after(dice.millis(10_000..20_000)).await;
    }
    let nemesis =
        Nemesis { cluster, dice, workload, backups: RefCell::new(vec![Vec::new(); cluster.shape.nodes().len()]) };
    let kinds = Vec::from_iter((0..dice.within(2..8)).map(|_| *dice.pick(&FAULTS)));
    let lanes = dice.within(1..4);
    let mixes_up = dice.one_in(3);
    let lane = async |_| {
        let mut end = Instant::now() + LENGTH;
        while Instant::now() < end {
            if mixes_up && dice.one_in(2) {
                let began = Instant::now();
                nemesis.mix_up().await;
                if lanes == 1 {
                    cluster.await_serving().await;
                }
                end += began.elapsed();
            }
            dice.pause(0..3000).await;
            if is_changing {
                change_something(simulation).await;
                // So that the fault finds a move at its start, about its hand-over, or near its end.
                workload.stir();
                dice.pause(dice.pick(&[0..50, 50..1000, 50..1000, 1000..9000]).clone()).await;
            }
            nemesis.inflict(*dice.pick(&kinds)).await;
            if lanes == 1 {
                cluster.await_serving().await;
            }
        }
    };
    // Other faults mostly keep a seat from being vacated.
    let replaces_alone = lanes == 1 || cluster.shape.replaces && dice.one_in(2);
    // Otherwise no fault would find the cluster recovered.
    let rearrange = async |is_alone: bool| {
        if cluster.shape.relocates && is_alone == (lanes == 1) {
            nemesis.relocate_beside_a_vacancy().await;
        }
        if cluster.shape.replaces && is_alone == replaces_alone {
            nemesis.replace_a_living_node().await;
        }
        if cluster.shape.is_copied && is_alone == (lanes == 1) {
            crate::copies::run_a_copy(simulation, workload).await;
        }
    };
    let all = async {
        rearrange(true).await;
        join(join_all((0..lanes).map(lane)), rearrange(false)).await;
    };
    tokio::select! {
        biased;
        () = all => {}
        never = replacement::meddle_with_clocks(cluster, dice), if cluster.shape.replaces => match never {},
    }
}

impl Nemesis<'_> {
    async fn inflict(&self, fault: Fault) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &self.cluster.shape;
        let node = self.victim().await;
        let victims = if dice.one_in(3) { shape.zone_of(node) } else { vec![node] };
        shape.nodes().for_each(|node| self.backups.borrow_mut()[node].push(cluster.disk(node)));
        self.catch_clients_at_work().await;
        tracing::info!("{fault:?} befalls node {node}");
        match fault {
            Fault::Kill => self.hold(&victims, &[Condition::Down]).await,
            Fault::KillGateway => self.hold(&[*dice.pick(&shape.gateways())], &[Condition::Down]).await,
            Fault::PowerCut => self.cut_power(&victims).await,
            Fault::Blackout => self.black_out(node).await,
            Fault::StallThenPowerCut => self.stall_then_cut_power().await,
            Fault::CrashInDiskWork => self.crash_in_disk_work(node).await,
            Fault::Freeze => self.hold(&victims, &[Condition::Frozen]).await,
            Fault::Slowness => {
                let slow = [Condition::SlowDisk(dice.millis(5..1500)), Condition::SlowNetwork(dice.millis(5..400))];
                self.hold(&victims, self.some_of(&slow)).await;
            }
            Fault::Cut => {
                let mut others = shape.except(&victims);
                if dice.one_in(3) {
                    others.retain(|_| dice.one_in(2));
                }
                self.hold(&victims, self.some_of(&Condition::apart_from(&others))).await;
            }
            Fault::Flicker => self.flicker().await,
            Fault::Noise => self.make_noise().await,
            Fault::LoseDisk => self.lose_disk(node),
            Fault::Rot => self.rot(node).await,
            Fault::RotInUse => self.rot_in_use(node).await,
            Fault::RotWhileLending => self.rot_while_lending(node).await,
            Fault::FlipInMemory => self.flip_in_memory(node).await,
            Fault::LoseDisksInTurn => self.lose_disks_in_turn().await,
            Fault::FailingDisk => {
                self.hold(&victims, self.some_of(&[Condition::DiskFull, Condition::SyncsFailing])).await
            }
            Fault::FillingDisks => self.fill_disks(victims).await,
            Fault::TwoZonesDown => {
                let mut down = shape.except(&shape.zone_of(node));
                let spare_coordinators = dice.one_in(2);
                down.retain(|other| !(spare_coordinators && shape.coordinators().contains(other)));
                self.hold(&down, &[dice.pick(&[Condition::Down, Condition::Frozen]).clone()]).await;
            }
            Fault::LongAbsence => {
                let away = [Condition::Down, Condition::Frozen, Condition::Deaf(shape.except(&[node]))];
                cluster.hold(&[node], &[dice.pick(&away).clone()], dice.millis(25_000..55_000)).await;
            }
        }
    }

    /// A member is away until its seat is vacant, or nearly so. Any of the three move meanwhile, and it may lose its disk.
    async fn relocate_beside_a_vacancy(&self) {
        let Nemesis { cluster, dice, .. } = self;
        let members = cluster.shape.coordinators();
        let absent = *dice.pick(&members);
        let survivors = Vec::from_iter(members.iter().copied().filter(|&member| member != absent));
        let victims = if dice.one_in(2) { cluster.shape.zone_of(absent) } else { vec![absent] };
        let outages = [Condition::Down, Condition::Frozen, Condition::Deaf(cluster.shape.except(&victims))];
        members.iter().for_each(|&node| self.backups.borrow_mut()[node].push(cluster.disk(node)));
        let away = cluster.impose(&victims, &[dice.pick(&outages).clone()]);
        dice.pause(dice.pick(&[2000..9000, 29_000..36_000]).clone()).await;
        for _ in 0..dice.within(1..4) {
            self.catch_clients_at_work().await;
            let first = *dice.pick(&members);
            let movers = Vec::from_iter(members.iter().copied().filter(|&it| it == first || dice.one_in(4)));
            cluster.relocate(&movers, &survivors);
            if dice.one_in(6) {
                self.lose_disk(absent);
            }
            dice.pause(dice.pick(&[0..2000, 2000..8000]).clone()).await;
        }
        cluster.lift(away);
        // A member with old seeds finds its peers only while those have a leader.
        dice.pause(5000..10_000).await;
        cluster.correct_seeds(absent);
    }

    /// A node starts again with wrong seeds; or it does while another has its address, or the two have each other's.
    async fn mix_up(&self) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &cluster.shape;
        let node = self.victim().await;
        let mut members = shape.coordinators();
        self.catch_clients_at_work().await;
        if dice.one_in(3) {
            match dice.one_in(2) {
                true => members.swap(dice.within(0..2), 2),
                false => members = vec![if members.contains(&node) { node } else { *dice.pick(&members) }],
            }
            tracing::info!("node {node} is given the seeds {members:?}");
            return cluster.with_seeds(node, &members, self.hold(&[], &[])).await;
        }
        // One that has the same roles can answer for it.
        let mut others = shape.having(|roles| roles == shape.members[node].roles || dice.one_in(4));
        others.retain(|&other| other != node);
        let Some(&other) = others.get(dice.within(0..others.len().max(1))) else { return };
        let misled = Vec::from_iter(shape.nodes().filter(|_| !dice.one_in(3)));
        let swap = [(node, other), (other, node)];
        let taken = swap[..dice.within(1..3)].iter().map(|&(node, by)| {
            cluster.strike(node).kill();
            cluster.impose(&[node], &[Condition::AddressTaken { by, misled: misled.clone() }])
        });
        let taken = Vec::from_iter(taken);
        self.hold(&[], &[]).await;
        taken.into_iter().for_each(|it| cluster.lift(it));
    }

    /// Any node, and the coordinator's leader more often than others.
    async fn victim(&self) -> usize {
        let shape = &self.cluster.shape;
        let dice = self.dice;
        let leader = if dice.one_in(3) { self.cluster.leader(*dice.pick(&shape.gateways())).await } else { None };
        leader.unwrap_or_else(|| dice.within(shape.nodes()))
    }

    /// One of two conditions, or both.
    fn some_of<'c>(&self, pair: &'c [Condition; 2]) -> &'c [Condition] {
        &pair[self.dice.pick(&[0..1, 1..2, 0..2]).clone()]
    }

    async fn catch_clients_at_work(&self) {
        self.workload.stir();
        self.dice.pause(0..60).await;
    }

    async fn hold(&self, nodes: &[usize], conditions: &[Condition]) {
        let imposed = self.cluster.impose(nodes, conditions);
        self.dice.pause(self.dice.pick(&[0..30, 30..1000, 1000..6000, 6000..12_000]).clone()).await;
        self.catch_clients_at_work().await;
        self.cluster.lift(imposed);
    }

    async fn cut_power(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.cluster.strike(node).power_cut());
        self.hold(nodes, &[Condition::Down]).await;
    }

    /// Every node loses power, perhaps while the disks are slow, and one may lose its disk besides.
    async fn black_out(&self, unlucky: usize) {
        let all = self.cluster.shape.except(&[]);
        let slow = self.cluster.impose(&all, &[Condition::SlowDisk(self.dice.millis(0..60))]);
        self.catch_clients_at_work().await;
        self.dice.pause(0..200).await;
        all.iter().for_each(|&node| self.cluster.strike(node).power_cut());
        if self.dice.one_in(2) {
            self.lose_disk(unlucky);
        }
        let down = self.cluster.impose(&all, &[Condition::Down]);
        self.cluster.lift(slow);
        self.dice.pause(0..1000).await;
        self.cluster.lift(down);
    }

    /// Disks stall for longer than the coordinator remembers epochs, and then lose all that was waiting for them.
    async fn stall_then_cut_power(&self) {
        let nodes = self.cluster.shape.having(|roles| !roles.coordinator);
        let stalled = self.cluster.impose(&nodes, &[Condition::SlowDisk(Duration::from_secs(30))]);
        self.dice.pause(0..12_000).await;
        self.cluster.lift(stalled);
        self.cut_power(&nodes).await;
    }

    /// Several times in a row, so that some crashes fall into the recovery from the one before.
    async fn crash_in_disk_work(&self, node: usize) {
        for _ in 0..self.dice.within(1..4) {
            self.cluster.strike(node).crash_after(self.dice.within(0..60) as u64);
            let doomed = self.cluster.impose(&[node], &[Condition::Doomed]);
            let _ = timeout(Duration::from_secs(10), self.cluster.strike(node).stopped()).await;
            let machine = self.cluster.strike(node);
            if self.dice.one_in(2) {
                machine.power_cut()
            } else {
                machine.kill()
            }
            self.cluster.lift(doomed);
        }
    }

    /// Links come and go too fast for connections to break, so messages overtake each other by whole seconds.
    /// Meanwhile members of the coordinator restart, and have to rebuild their watermarks from what little they hear.
    async fn flicker(&self) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &self.cluster.shape;
        let odds = dice.within(2..6);
        for _ in 0..dice.within(3..12) {
            let mute = |node| {
                let others = Vec::from_iter(shape.nodes().filter(|_| dice.one_in(odds)));
                cluster.impose(&[node], &[Condition::Mute(others)])
            };
            let cuts = Vec::from_iter(shape.nodes().map(mute));
            self.catch_clients_at_work().await;
            if dice.one_in(4) {
                cluster.strike(*dice.pick(&shape.coordinators())).kill();
            }
            dice.pause(0..500).await;
            cuts.into_iter().for_each(|cut| cluster.lift(cut));
        }
    }

    /// No node is to blame for these, so no request may fail because of them.
    async fn make_noise(&self) {
        for _ in 0..self.dice.within(1..30) {
            if self.dice.one_in(2) {
                self.cluster.world.reset_connection()
            } else {
                self.cluster.world.corrupt_transit()
            }
            self.dice.pause(0..10).await;
        }
    }

    /// One zone's or everybody's. A node keeps 2 MiB and more in reserve, so the clients' writes may take it into that,
    /// or it is there at once, or so deep that merges have to wait and logs fail.
    async fn fill_disks(&self, victims: Vec<usize>) {
        let nodes = if self.dice.one_in(3) { victims } else { self.cluster.shape.except(&[]) };
        let bytes = self.dice.pick(&[2_100_000..2_400_000, 100_000..2_000_000, 0..50_000]).clone();
        let room = Condition::DiskRoom(self.dice.within(bytes) as u64);
        self.hold(&nodes, &[if self.dice.one_in(4) { Condition::DiskNearlyFull } else { room }]).await;
    }

    fn lose_disk(&self, node: usize) {
        if self.cluster.is_off(node) || !self.cluster.may_forget(node) {
            return;
        }
        let machine = self.cluster.tamper(node);
        match self.dice.within(0..3) {
            0 => machine.wipe(),
            1 => machine.restore_disk(self.dice.pick(&self.backups.borrow()[node])),
            _ => {
                machine.kill();
                let file = machine.corrupt_disk();
                tracing::info!("corrupted {file:?}");
            }
        }
    }

    /// Files go bad under a running process, which must not pass the damage on to its peers.
    async fn rot(&self, node: usize) {
        if !self.cluster.may_forget(node) {
            return;
        }
        let doomed = self.cluster.impose(&[node], &[Condition::Doomed]);
        for _ in 0..self.dice.within(1..8) {
            let file = self.cluster.tamper(node).corrupt_disk();
            tracing::info!("corrupted {file:?}");
        }
        self.dice.pause(0..15_000).await;
        self.cluster.strike(node).kill();
        self.cluster.lift(doomed);
    }

    /// Bits flip under a process that goes on running, also in what it has mapped. It must answer nothing from them,
    /// and mend itself. Most are aimed at segments, which are read most and would otherwise be few among the files.
    async fn rot_in_use(&self, node: usize) {
        let Nemesis { cluster, dice, .. } = self;
        if !cluster.may_forget(node) {
            return;
        }
        let doomed = cluster.impose(&[node], &[Condition::Doomed]);
        for _ in 0..dice.within(1..4) {
            let kind = *dice.pick(&["", "", ".rows", ".terms"]);
            for _ in 0..*dice.pick(&[1, 4, 30]) {
                let file = cluster.tamper(node).flip_bit(|path| path.ends_with(kind));
                tracing::info!("flipped a bit of {file:?}");
            }
            self.catch_clients_at_work().await;
            dice.pause(0..2000).await;
        }
        // Until its last flipped bit is gone, the node still does not count as well.
        cluster.lift(doomed);
    }

    /// A node returns from a long absence just as segments go bad in another zone. Its own stores are sound, so it must
    /// never be without one, and never come to have a damaged one.
    async fn rot_while_lending(&self, node: usize) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &self.cluster.shape;
        let away = cluster.impose(&[node], &[Condition::Down]);
        dice.pause(35_000..55_000).await;
        let zone = shape.zone_of(*dice.pick(&shape.except(&shape.zone_of(node))));
        // Replicas that move away or are retired are deleted with good reason.
        if !cluster.may_forget(zone[0]) || !shape.spares.is_empty() || shape.changes_sets() {
            return cluster.lift(away);
        }
        let stores = || {
            let dirs = cluster.disk(node).names().into_iter();
            let stores = dirs.filter(|(dir, files)| dir.ends_with("store") && files.contains(&"manifest".into()));
            BTreeSet::from_iter(stores.map(|(dir, _)| dir))
        };
        let before = stores();
        let slow = cluster.impose(&[node], &[Condition::SlowNetwork(dice.millis(5..30))]);
        let doomed = cluster.impose(&zone, &[Condition::Doomed]);
        cluster.lift(away);
        for &lender in &zone {
            let file = cluster.tamper(lender).flip_bit(|path| path.contains("/store/0"));
            tracing::info!("flipped a bit of {file:?}");
        }
        // While the other zone is doomed, no fault tampers with this one. One may still take the room on its disk.
        for _ in (0..200).take_while(|_| cluster.conditions_of(node).len() == 1) {
            let is_damaged = matches!(cluster.state_of(node), NodeState::Failed(why) if why.contains("is damaged"));
            assert!(!is_damaged, "node {node} has taken over a peer's damage");
            assert!(stores().is_superset(&before), "node {node} has deleted a store before it had another");
            sleep(Duration::from_millis(25)).await;
        }
        cluster.lift(doomed);
        cluster.lift(slow);
    }

    /// One bit of some postings flips where no checksum of a disk or a connection covers it.
    async fn flip_in_memory(&self, node: usize) {
        self.cluster.strike(node).spoil_memory(1);
        self.hold(&[node], &[Condition::Doomed]).await;
        self.cluster.strike(node).spoil_memory(0);
    }

    /// Each zone loses its disks as soon as the one before serves again, while a gateway is held up in mid-write.
    async fn lose_disks_in_turn(&self) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &self.cluster.shape;
        let gateway = *dice.pick(&shape.gateways());
        let mut members = shape.coordinators();
        members.retain(|_| !shape.coordinators().contains(&gateway));
        let held = cluster.impose(&[gateway], &[Condition::Mute(members)]);
        self.catch_clients_at_work().await;
        for member in shape.coordinators() {
            let mut nodes = shape.zone_of(member);
            nodes.retain(|&node| node != gateway);
            nodes.iter().for_each(|&node| self.lose_disk(node));
            let serving = join_all(nodes.iter().map(|&node| cluster.comes_to_serve(node)));
            let _ = join(timeout(Duration::from_secs(5), serving), sleep(Duration::from_millis(100))).await;
        }
        cluster.lift(held);
    }
}

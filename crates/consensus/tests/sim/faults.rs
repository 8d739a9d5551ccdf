//! Random faults under load. Set `SEEDS`, say to `100..2000`, to run others than the usual few.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_consensus::{ProposeError, Seating, VACATE_AFTER};
use epochal_platform::sim::{DiskCopy, World};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{interval, sleep};

use crate::cluster::{Cluster, MILLISECOND};

fn seeds() -> std::ops::Range<u64> {
    std::env::var("SEEDS").map_or(0..30, |seeds| {
        let (from, to) = seeds.split_once("..").expect("SEEDS is a range");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

#[test]
fn random_faults_lose_nothing_and_reorder_nothing() {
    let seeds = seeds();
    let acknowledged: usize = seeds.clone().map(|seed| run(seed).0).sum();
    println!("{acknowledged} commands were acknowledged");
    assert!(acknowledged > 500 * seeds.count(), "the faults left too little to check");
}

#[test]
fn nor_do_they_while_seats_are_vacated_and_given_back() {
    let mut beside_a_vacancy = 0;
    for seed in seeds() {
        run_with(seed, 600 * MILLISECOND, async |saboteur| beside_a_vacancy += saboteur.run_with_absences().await);
    }
    println!("{beside_a_vacancy} recoveries needed one peer only");
    assert!(beside_a_vacancy > 2 * seeds().count(), "the faults left too little to check");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(1), run(1));
}

/// Returns the number of commands acknowledged, and the world's digest.
fn run(seed: u64) -> (usize, u64) {
    run_with(seed, VACATE_AFTER, async |saboteur| saboteur.run().await)
}

fn run_with(seed: u64, vacate_after: Duration, sabotage: impl AsyncFnOnce(Saboteur)) -> (usize, u64) {
    World::run(seed, async |world| {
        let cluster = Cluster::found_vacating_after(world, 3, vacate_after).await;
        let mut outcomes = Vec::new();
        tokio::select! {
            biased;
            () = sabotage(Saboteur::new(&cluster)) => {}
            () = propose_everywhere(&cluster, &mut outcomes) => {}
        }

        repair(&cluster).await;
        cluster.converge().await;
        let history = cluster.history();
        let applied = BTreeSet::from_iter(&history);
        assert_eq!(applied.len(), history.len(), "a command was applied twice");
        for (id, outcome) in &outcomes {
            match outcome {
                Ok(()) => assert!(applied.contains(id), "command {id} was acknowledged and lost"),
                Err(ProposeError::NotLeader) => assert!(!applied.contains(id), "command {id} was refused and applied"),
                Err(ProposeError::Unknown) => {}
            }
        }
        (outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count(), cluster.world.digest())
    })
}

/// Proposes to every replica, so that a deposed leader gets its share.
async fn propose_everywhere(cluster: &Cluster, outcomes: &mut Vec<(u64, Result<(), ProposeError>)>) {
    let mut ticks = interval(5 * MILLISECOND);
    let mut waiting = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(outcome) = waiting.next() => outcomes.push(outcome),
            _ = ticks.tick() => waiting.extend((0..3).map(|replica| cluster.propose(replica))),
        }
    }
}

/// Ends every fault, and starts what has stopped.
async fn repair(cluster: &Cluster) {
    cluster.world.heal();
    for (replica, machine) in cluster.machines.iter().enumerate() {
        machine.thaw();
        machine.crash_after(u64::MAX);
        machine.set_disk_full(false);
        machine.set_syncs_failing(false);
        machine.set_disk_delay(Duration::ZERO);
        machine.set_network_delay(Duration::ZERO);
        if !machine.is_running() {
            cluster.start(replica).await;
        }
    }
}

struct Saboteur<'a> {
    cluster: &'a Cluster,
    old_disks: Vec<DiskCopy>,
    /// The replica whose disk has gone bad, until it is seen to have recovered. Only one may be in that state.
    bad_disk: Option<usize>,
}

impl<'a> Saboteur<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            old_disks: cluster.machines.iter().map(|machine| machine.copy_disk()).collect(),
            bad_disk: None,
        }
    }

    async fn run(mut self) {
        let world = &self.cluster.world;
        for _ in 0..30 {
            // Faults come in bursts, close enough together to land inside each other's recoveries and elections.
            for _ in 0..=world.below(4) {
                self.strike().await;
                sleep(world.below([10, 100, 700][world.below(3) as usize]) as u32 * MILLISECOND).await;
            }
            if world.below(3) > 0 {
                repair(self.cluster).await;
                sleep(world.below(1500) as u32 * MILLISECOND).await;
            }
        }
    }

    /// Cuts one replica after another off, with faults as its seat goes, while it is vacant, and as it comes back. Returns
    /// how often a replica was seen to recover beside a vacant seat.
    async fn run_with_absences(mut self) -> usize {
        let cluster = self.cluster;
        let world = &cluster.world;
        let pause = async |most: u64| sleep(world.below(most) as u32 * MILLISECOND).await;
        let mut recoveries = 0;
        for _ in 0..12 {
            let absent = world.below(3) as usize;
            let survivors = [(absent + 1) % 3, (absent + 2) % 3];
            survivors.iter().for_each(|&survivor| cluster.separate(absent, survivor));
            pause(2500).await;
            let restarted = survivors[world.below(2) as usize];
            if cluster.seating(restarted) == Seating::Vacant(absent) {
                self.old_disks[restarted] = cluster.machines[restarted].copy_disk();
                cluster.start(restarted).await;
                pause(3000).await;
                recoveries += usize::from(cluster.takes_part(restarted));
            }
            for most in [2000, 100] {
                for _ in 0..world.below(4) {
                    self.strike().await;
                    pause(most).await;
                }
                repair(cluster).await;
                pause(400).await;
            }
        }
        recoveries
    }

    async fn strike(&mut self) {
        let cluster = self.cluster;
        let world = &self.cluster.world;
        let leader = (0..3).find(|replica| cluster.leads(*replica)).filter(|_| world.below(3) == 0);
        let replica = leader.unwrap_or(world.below(3) as usize);
        let machine = &cluster.machines[replica];
        let other = (replica + 1 + world.below(2) as usize) % 3;
        self.bad_disk.take_if(|replica| cluster.takes_part(*replica));
        match world.below(18) {
            0 => machine.kill(),
            1 => machine.power_cut(),
            2 => cluster.machines.iter().for_each(|machine| machine.power_cut()),
            3 => machine.crash_after(world.below(20)),
            4 => cluster.start(replica).await,
            5 => machine.freeze(),
            6 => cluster.cut(replica, other),
            7 => cluster.separate(replica, other),
            8 => world.reset_connection(),
            9 => machine.set_network_delay(world.below(200) as u32 * MILLISECOND),
            10 => machine.set_disk_delay(world.below(500) as u32 * MILLISECOND),
            11 => machine.set_disk_full(true),
            12 => machine.set_syncs_failing(true),
            13 => self.old_disks[replica] = machine.copy_disk(),
            _ if *self.bad_disk.get_or_insert(replica) != replica => {}
            kind => {
                machine.kill();
                match kind {
                    14 => machine.wipe(),
                    15 => drop(machine.corrupt_disk()),
                    _ => machine.restore_disk(&self.old_disks[replica]),
                }
                cluster.start(replica).await;
            }
        }
    }
}

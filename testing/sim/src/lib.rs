//! Runs a whole cluster of production nodes on one thread, under faults drawn from a seed, and checks every answer.
//!
//! A run has four parts:
//!
//! 1. A cluster of some [`Shape`] is founded.
//! 2. A script plays: the random one of [`run_seed`], or a test's own through [`Simulation::run`]. [`Client`]s write
//!    the same few documents and read them, while terms are split and [`Condition`]s and crashes befall the nodes.
//! 3. All faults end, and the cluster must recover by itself.
//! 4. The true history is rebuilt, and everything that any client was told is held against it.
//!
//! A broken promise is a panic. To see how it came about, replay the seed with its logs:
//!
//! ```text
//! cargo run --release -p epochal-sim -- --seeds 0..10000
//! cargo run --release -p epochal-sim -- --seeds 17 --log
//! ```

mod cells;
mod check;
mod client;
mod cluster;
mod copies;
mod coverage;
mod dice;
mod expired_keys;
mod faults;
mod healing;
mod history;
mod listing;
mod migration;
mod operator;
mod reference;
mod regrouping;
mod repartitioning;
mod shape;
mod splits;
mod sweep;
mod tight_disks;
mod timeline;
mod upgrade;
mod workload;

pub use cells::CellHistory;
pub use client::Client;
pub use cluster::{Cluster, Condition, Imposed};
pub use coverage::{Coverage, Landmark};
pub use shape::Shape;
pub use sweep::{Sweep, sweep};
pub use upgrade::PREVIOUS_BUILD;

use coverage::Observer;
use dice::Dice;
use epochal_model::Member;
use epochal_model::WallTime;
use epochal_platform::sim::World;
use history::History;
use parking_lot::Mutex;
use std::env;
use std::sync::Arc;
use std::time::Duration;

/// A cluster, and the record of its clients.
pub struct Simulation {
    /// The nodes, and the means to harm them.
    pub cluster: Cluster,
    dice: Dice,
    history: Arc<Mutex<History>>,
    observer: Observer,
}

/// What is left of a run that kept every promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// A hash of every byte written to a disk or the network, and of when it was.
    pub digest: u64,
    /// The simulated time that it took.
    pub length: Duration,
    /// What it came across.
    pub coverage: Coverage,
}

/// From this seed on, nodes are also added, removed and rebuilt elsewhere while the faults go on.
pub const FIRST_CHANGING_SEED: u64 = 1_000_000_000;
/// From this one on, the number of groups changes too.
pub const FIRST_REGROUPING_SEED: u64 = 2_000_000_000;
/// From this one on, the number of partitions changes, with or without all of that.
pub const FIRST_REPARTITIONING_SEED: u64 = 3_000_000_000;
/// From this one on, members of the coordinator change their addresses beside a vacant seat.
pub const FIRST_RELOCATING_SEED: u64 = 4_000_000_000;
/// From this one on, documents of very uneven size come and go on disks that stay tight.
pub const FIRST_TIGHT_SEED: u64 = 5_000_000_000;
/// From this one on, a node that has been replaced still runs, members' disks fill, and wall clocks jump and run backwards.
pub const FIRST_REPLACING_SEED: u64 = 6_000_000_000;
/// From this one on, the cluster's disks are copied, and the copy runs beside it.
pub const FIRST_COPYING_SEED: u64 = 7_000_000_000;

/// Runs the shape, workload and faults that a seed stands for. Panics if a promise is broken.
pub fn run_seed(seed: u64, log: bool) -> Report {
    let draw = match seed {
        ..FIRST_CHANGING_SEED => Shape::draw,
        FIRST_CHANGING_SEED..FIRST_REGROUPING_SEED => Shape::draw_changing,
        FIRST_REGROUPING_SEED..FIRST_REPARTITIONING_SEED => Shape::draw_regrouping,
        FIRST_REPARTITIONING_SEED..FIRST_RELOCATING_SEED => Shape::draw_repartitioning,
        FIRST_RELOCATING_SEED..FIRST_TIGHT_SEED => Shape::draw_relocating,
        FIRST_TIGHT_SEED..FIRST_REPLACING_SEED => {
            return Simulation::play(seed, log, Shape::draw_for_tight_disks, tight_disks::play);
        }
        FIRST_REPLACING_SEED..FIRST_COPYING_SEED => Shape::draw_replacing,
        FIRST_COPYING_SEED.. => Shape::draw_copied,
    };
    Simulation::play(seed, log, draw, Simulation::random_script)
}

impl Simulation {
    /// The script of [`run_seed`]: a workload, and faults that befall it.
    pub async fn random_script(&self) {
        let workload = workload::Workload::new(self);
        let faults = async {
            faults::befall(self, &workload).await;
            workload.finish();
        };
        futures::future::join(workload.run(), faults).await;
    }

    /// Plays a script on a new cluster, then heals it and checks the history. Panics if a promise is broken.
    ///
    /// The environment's `SEED_OFFSET` is added to the seed, so that `testing/sim/stories` can try a story on other
    /// seeds than the few that its test names. With `STORY_LOG` set, the run is logged.
    pub fn run(seed: u64, shape: Shape, script: impl AsyncFnOnce(&Simulation)) -> Report {
        let offset: u64 = env::var("SEED_OFFSET").map_or(0, |text| text.parse().expect("SEED_OFFSET is a number"));
        let seed = seed + offset;
        println!("seed {seed}");
        Self::play(seed, env::var_os("STORY_LOG").is_some(), |_| shape, script)
    }

    /// Says that this story sends more than the cluster can do, so that a refusal is a proper answer.
    pub fn expect_overload(&self) {
        self.history.lock().is_overload = true;
    }

    fn play(seed: u64, log: bool, shape: impl FnOnce(&Dice) -> Shape, script: impl AsyncFnOnce(&Simulation)) -> Report {
        World::run(seed, |world| async move {
            let (observer, _watching) = Observer::start(&world, log);
            let dice = Dice(world.clone());
            // Small files, memtables and tails, so that a few hundred writes roll them over many times.
            let shrinkage = *dice.pick(&[512, 4096, 16384]);
            let shape = shape(&dice);
            world.shrink_limits(if shape.memory.is_some() { 1 } else { shrinkage });
            let cluster = Cluster::found(&world, shape);
            let simulation = Simulation { cluster, dice, history: Arc::default(), observer };
            let run = async {
                faults::disturb_founding(&simulation).await;
                simulation.cluster.await_serving().await;
                simulation.client().create_main_index().await;
                script(&simulation).await;
                healing::recover(&simulation).await
            };
            let witnesses = tokio::select! {
                biased;
                witnesses = run => witnesses,
                never = simulation.cluster.supervise() => match never {},
            };
            check::check(&simulation, &witnesses);
            Report { digest: world.digest(), length: world.elapsed(), coverage: simulation.coverage() }
        })
    }

    /// A new client, whose calls will be checked.
    pub fn client(&self) -> Client<'_> {
        Client::new(self)
    }

    /// What every node's wall clock shows, unless it has been set.
    pub fn wall_time(&self) -> WallTime {
        WallTime(self.dice.0.elapsed().as_millis() as i64)
    }

    /// What the run has come across so far.
    pub fn coverage(&self) -> Coverage {
        self.observer.coverage()
    }

    /// For each step that was overdue since the last call, the node that sent it and the one that was silent.
    pub fn take_overdue_steps(&self) -> Vec<[usize; 2]> {
        let node = |address: String| {
            let machine = address.split(':').next();
            let is_it = |member: &Member| Some(&*member.name) == machine;
            self.cluster.shape.members.iter().position(is_it).expect("a node has its machine's name")
        };
        self.observer.overdue_steps.lock().drain(..).map(|link| link.map(node)).collect()
    }
}

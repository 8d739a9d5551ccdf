//! A world of machines on one thread, in which everything that happens follows from a seed.
//!
//! Time is tokio's paused clock: it stands still while any task can run, and then jumps to the next timer. Faults
//! happen only when the test asks for them, on a [`Machine`] or on the [`World`].
//!
//! ```
//! use epochal_platform::sim::World;
//!
//! World::run(7, |world| async move {
//!     let machine = world.machine("a");
//!     machine.boot().dir().save("greeting", &"hello").unwrap();
//!     machine.power_cut();
//!     assert_eq!(machine.boot().dir().load("greeting").unwrap(), Some("hello".to_string()));
//! });
//! ```

mod disk;
mod drive;
mod fate;
mod machine;
mod map;
mod network;
mod process;
mod socket;

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

pub use self::drive::DiskCopy;
use self::fate::Fate;
pub use self::machine::{FailPoint, Machine, Mishap};
use self::network::Network;

/// Turns a run in which everything waits for ever into a failure, not a hang.
const TIME_LIMIT: Duration = Duration::from_secs(30 * 24 * 3600);

/// The machines and the network between them.
#[derive(Clone)]
pub struct World {
    fate: Arc<Fate>,
    network: Arc<Network>,
    machines: Arc<Mutex<BTreeMap<String, Machine>>>,
}

impl World {
    /// Runs `test` in a new world. It belongs to no machine, so it outlives their faults. A panic in any task of any
    /// machine ends the run with that panic.
    pub fn run<T, F: Future<Output = T>>(seed: u64, test: impl FnOnce(World) -> F) -> T {
        let _name_seed = NameSeedOnPanic(seed);
        runtime(seed).block_on(async {
            let fate = Arc::new(Fate::new(seed));
            let network = Arc::new(Network::new(fate.clone()));
            let test = test(World { fate: fate.clone(), network, machines: Arc::default() });
            let outcome = tokio::select! {
                biased;
                panic = fate.panicked() => resume_unwind(panic),
                outcome = tokio::time::timeout(TIME_LIMIT, test) => outcome,
            };
            if let Some(panic) = fate.take_panic() {
                resume_unwind(panic);
            }
            outcome.expect("the test waits for something that never happens")
        })
    }

    /// The machine of this name, made on first use with an empty disk. Its addresses are `name:port`.
    pub fn machine(&self, name: &str) -> Machine {
        let new = || Machine::new(name, self.fate.clone(), self.network.clone());
        self.machines.lock().entry(name.to_string()).or_insert_with(new).clone()
    }

    /// Divides the size of log files, and every other [`Host::limit`](crate::Host::limit), by a factor.
    pub fn shrink_limits(&self, factor: usize) {
        *self.fate.shrinkage.lock() = factor;
    }

    /// Holds back what machine `from` sends to machine `to`, in that direction only. No new connections are made
    /// between them.
    pub fn cut(&self, from: &str, to: &str) {
        self.network.cut(self.machine(from).id(), self.machine(to).id());
    }

    /// Leads the new connections that machine `asker` makes to machine `named` to `reached` instead, as an address does
    /// that has changed hands.
    pub fn misdirect(&self, asker: &str, named: &str, reached: &str) {
        self.network.misdirect(self.machine(asker).id(), self.machine(named).id(), self.machine(reached).id());
    }

    /// Ends every cut and misdirection. Bytes held back arrive, on the connections that have lasted.
    pub fn heal(&self) {
        self.network.heal();
    }

    /// Resets a random connection, if there is one, and loses its bytes in transit.
    pub fn reset_connection(&self) {
        self.network.reset_any();
    }

    /// Flips a byte in the next write to the network.
    pub fn corrupt_transit(&self) {
        self.network.corrupt_next_write();
    }

    /// A random number, for the test's own choices.
    pub fn random(&self) -> u64 {
        self.fate.random()
    }

    /// A random number below `limit`, which must not be zero.
    pub fn below(&self, limit: u64) -> u64 {
        self.fate.below(limit as usize) as u64
    }

    /// True time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.fate.elapsed()
    }

    /// A hash of every write to a disk or the network so far, and of its time. Replays must agree on it.
    pub fn digest(&self) -> u64 {
        self.fate.digest()
    }
}

#[allow(unexpected_cfgs, reason = "`tokio_unstable` is set in .cargo/config.toml")]
fn runtime(seed: u64) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    crate::polls::watch(&mut builder);
    // Tokio draws on its own generator, for instance to order the waiters of a watch channel.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    #[cfg(not(tokio_unstable))]
    eprintln!("seed {seed} may not replay exactly: add `--cfg tokio_unstable` to RUSTFLAGS");
    builder.build().expect("a runtime with only timers needs nothing from the system")
}

struct NameSeedOnPanic(u64);

impl Drop for NameSeedOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the simulation failed with seed {}", self.0);
        }
    }
}

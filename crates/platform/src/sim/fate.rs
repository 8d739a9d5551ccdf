//! What all parts of a run share: its randomness, its trace and its first panic.

use std::any::Any;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Panic = Box<dyn Any + Send>;

pub struct Fate {
    /// What limits are divided by.
    pub shrinkage: Mutex<usize>,
    began: Instant,
    dice: Mutex<fastrand::Rng>,
    digest: Mutex<u64>,
    panic: Mutex<Option<Panic>>,
    failed: Notify,
}

impl Fate {
    pub fn new(seed: u64) -> Fate {
        let dice = Mutex::new(fastrand::Rng::with_seed(seed));
        Fate {
            shrinkage: Mutex::new(1),
            began: Instant::now(),
            dice,
            digest: Default::default(),
            panic: Default::default(),
            failed: Default::default(),
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn random(&self) -> u64 {
        self.dice.lock().u64(..)
    }

    pub fn below(&self, limit: usize) -> usize {
        self.dice.lock().u64(..limit as u64) as usize
    }

    pub fn one_in(&self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    /// Up to `limit` milliseconds, which is as fine as tokio's timers go.
    pub fn millis(&self, limit: usize) -> Duration {
        Duration::from_millis(self.below(limit + 1) as u64)
    }

    /// How long a packet or a short disk job takes: mostly next to nothing, with a tail.
    pub fn latency(&self) -> Duration {
        match self.below(200) {
            0 => self.millis(20),
            1..20 => self.millis(4),
            _ => self.millis(1),
        }
    }

    /// Changes one byte, of which there must be some.
    pub fn flip(&self, bytes: &mut [u8]) {
        bytes[self.below(bytes.len())] ^= 1 << self.below(8);
    }

    /// Adds an event to the digest: now, these bytes went to that place.
    pub fn trace(&self, place: u64, bytes: &[u8]) {
        let mut digest = self.digest.lock();
        let moment = (self.elapsed().as_millis() as u64).rotate_left(32);
        *digest = xxh3_64_with_seed(bytes, *digest ^ moment ^ place);
    }

    pub fn digest(&self) -> u64 {
        *self.digest.lock()
    }

    /// Fails the run.
    pub fn fail(&self, panic: Panic) {
        self.panic.lock().get_or_insert(panic);
        self.failed.notify_one();
    }

    pub fn take_panic(&self) -> Option<Panic> {
        self.panic.lock().take()
    }

    pub async fn panicked(&self) -> Panic {
        self.failed.notified().await;
        self.take_panic().expect("a failure stores its panic first")
    }
}

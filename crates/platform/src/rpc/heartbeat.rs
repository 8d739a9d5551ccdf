//! Lets a caller tell a request that is much work from one that is stuck.
//!
//! A ping cannot do that, since one thread may answer it while the handler's has no core or waits for the disk. So the
//! handler itself sends *beats* as it gets on. One that ends within a few milliseconds sends none.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::link::Link;
use super::server::{CALLER, Caller};

const FIRST_BEAT: Duration = Duration::from_millis(3);

/// When a request that began at one time, and had a beat at another, has its next. They get rarer, so that there are few.
fn next_beat(began: Instant, last: Instant) -> Instant {
    last + FIRST_BEAT.max((last - began) / 2)
}

/// The handler's end.
pub struct Heartbeat {
    began: Instant,
    next: Mutex<Instant>,
}

impl Heartbeat {
    /// For a request that arrived at this time.
    pub fn new(began: Instant) -> Heartbeat {
        Heartbeat { began, next: Mutex::new(next_beat(began, began)) }
    }

    /// Sends a beat to the caller of the handler that is running, if one is due.
    pub fn beat(&self) {
        let (mut next, now) = (self.next.lock(), Instant::now());
        if *next <= now {
            *next = next_beat(self.began, now);
            // A process sends itself none.
            let _ = CALLER.try_with(Caller::report_progress);
        }
    }

    /// Sends each beat as it is due, for a handler that waits for something which a second copy would wait for too.
    pub async fn keep_beating(&self) -> Infallible {
        loop {
            let next = *self.next.lock();
            sleep_until(next).await;
            self.beat();
        }
    }
}

/// The caller's end.
pub struct Pulse {
    pub(super) link: Arc<Link>,
    pub(super) call: u64,
}

impl Pulse {
    /// When the next beat or else the reply would be here if the network took no time, for a call that was sent at this time.
    pub fn due(&self, sent: Instant) -> Instant {
        next_beat(sent, self.link.last_beat(self.call).unwrap_or(sent))
    }
}

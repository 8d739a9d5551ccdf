//! Slows writes down to what the memory can hold.
//!
//! All that is made from a write stays in memory until the horizon has passed it, and a replica cannot put off
//! applying what is sealed, since the horizon moves only with new epochs. So the one way to bound that memory is to
//! bound the rate at which slices are staged.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A little more than the time from a write's arrival until the horizon passes it.
const HELD_FOR: Duration = Duration::from_secs(7);
/// How far ahead of the rate slices may get. Small ones may go further, so a bulk load does not hold them up.
const LEAD_OF_LARGE: Duration = Duration::from_millis(500);
const LEAD_OF_SMALL: Duration = Duration::from_secs(3);
const LARGE_BYTES: usize = 64 << 10;
/// Gateways ask again, so this bounds the slices that wait.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Pace {
    /// What may be held at once.
    most_bytes: usize,
    /// When all that has been charged would have come in, at the rate.
    paid_until: Mutex<Instant>,
}

impl Pace {
    pub fn new(most_bytes: usize) -> Pace {
        Pace { most_bytes, paid_until: Mutex::new(Instant::now()) }
    }

    /// Waits until a slice may come in, and charges for it. False if that is too long from now.
    pub async fn admit(&self, bytes: usize) -> bool {
        let (lead, now) = (if bytes < LARGE_BYTES { LEAD_OF_SMALL } else { LEAD_OF_LARGE }, Instant::now());
        let wait = self.paid_until.lock().saturating_duration_since(now + lead);
        if wait > LONGEST_WAIT {
            return false;
        }
        self.charge(bytes);
        if !wait.is_zero() {
            sleep_until(now + wait).await;
        }
        true
    }

    /// Counts bytes that will be held. A small patch can make many, so those of applying count as well.
    pub fn charge(&self, bytes: usize) {
        let (mut paid_until, now) = (self.paid_until.lock(), Instant::now());
        let time = HELD_FOR.mul_f64(bytes as f64 / self.most_bytes as f64);
        *paid_until = (paid_until.max(now) + time).min(now + HELD_FOR);
    }
}

#[test]
fn a_bulk_load_gets_its_rate_and_small_writes_do_not_wait() {
    epochal_platform::sim::World::run(0, |_| async {
        let (pace, began, mut slices) = (Pace::new(70 << 20), Instant::now(), 0);
        while began.elapsed() < 10 * HELD_FOR {
            slices += u32::from(pace.admit(1 << 20).await);
            pace.charge(4 << 20);
            let asked = Instant::now();
            assert!(pace.admit(100).await && asked.elapsed().is_zero());
        }
        assert!((138..=145).contains(&slices), "{slices}");
        pace.charge(100 << 20);
        assert!(!pace.admit(100).await);
    });
}

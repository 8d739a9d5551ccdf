//! Slows writes down to what the memory can hold.
//!
//! All that is made from a write stays in memory until the horizon has passed it, and a replica cannot put off
//! applying what is sealed, since the horizon moves only with new epochs. So the one way to bound that memory is to
//! bound the rate at which slices are staged.
//!
//! There are three accounts, so that whoever makes the bytes is the one who waits: for small slices, for large ones, and
//! for [`costly`](super::costly) ones of any size.

use crate::messages::LARGE_SLICE_BYTES;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A little more than the time from a write's arrival until the horizon passes it.
pub(super) const HELD_FOR: Duration = Duration::from_secs(7);
/// How far ahead of the rate slices may get. Small ones may go further, so a bulk load does not hold them up.
const LEAD_OF_LARGE: Duration = Duration::from_millis(500);
const LEAD_OF_SMALL: Duration = Duration::from_secs(3);
/// The most that large slices, and the epochs that apply them, count against small ones, however many there are. The
/// rest is for large slices to wait out, so no more come in meanwhile.
const MAX_AGAINST_SMALL: Duration = Duration::from_secs(1);
/// Likewise, the most that costly requests count against large slices.
const MAX_AGAINST_LARGE: Duration = Duration::from_secs(2);
/// Costly requests get one part in so many of the rate, and of the partition's time.
const COSTLY_SHARE: u32 = 2;
/// Beyond this they are *in debt*. For as long again they still come in, but one at a time. So those that wait keep the
/// debt standing, and do not all get in together when it ends.
const LEAD_OF_COSTLY: Duration = Duration::from_secs(1);
/// A costly slice that has come in keeps out the next until it has been applied, or for this long.
const MAX_TURN: Duration = Duration::from_millis(500);
/// Gateways ask again, so this bounds the slices that wait.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct WriteThrottle {
    /// What may be held at once.
    max_bytes: usize,
    paid_until: Mutex<PaidUntil>,
}

/// When all that counts against each kind of slice would have come in, at the rate.
#[derive(Clone, Copy)]
struct PaidUntil {
    large: Instant,
    small: Instant,
    costly: Instant,
    turn: Instant,
}

impl WriteThrottle {
    pub fn new(max_bytes: usize) -> WriteThrottle {
        let now = Instant::now();
        WriteThrottle {
            max_bytes,
            paid_until: Mutex::new(PaidUntil { large: now, small: now, costly: now, turn: now }),
        }
    }

    /// Waits until a slice may come in, and charges for it. False if that is too long from now.
    pub async fn admit(&self, bytes: usize) -> bool {
        let PaidUntil { large, small, .. } = *self.paid_until.lock();
        let now = Instant::now();
        let (paid_until, lead) =
            if bytes < LARGE_SLICE_BYTES { (small, LEAD_OF_SMALL) } else { (large, LEAD_OF_LARGE) };
        let wait = paid_until.saturating_duration_since(now + lead);
        if wait > MAX_WAIT {
            return false;
        }
        self.charge(bytes, bytes);
        if !wait.is_zero() {
            sleep_until(now + wait).await;
        }
        true
    }

    /// What costly requests have yet to wait out, beyond their lead.
    pub fn debt(&self) -> Duration {
        self.paid_until.lock().costly.saturating_duration_since(Instant::now() + LEAD_OF_COSTLY)
    }

    /// Whether all that costly requests have made is paid for.
    pub fn is_settled(&self) -> bool {
        self.paid_until.lock().costly <= Instant::now()
    }

    /// Lets a costly slice in, or tells the least that it has to wait.
    pub fn take_turn(&self) -> Result<(), Duration> {
        let wait = self.debt().saturating_sub(LEAD_OF_COSTLY);
        let mut paid_until = self.paid_until.lock();
        let now = Instant::now();
        if !wait.is_zero() || now < paid_until.turn {
            return Err(wait);
        }
        paid_until.turn = now + MAX_TURN;
        Ok(())
    }

    /// Does some applying. A turn that has been taken does not run out meanwhile.
    pub fn keeping_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let taken = Some(self.paid_until.lock().turn).filter(|&turn| turn > Instant::now());
        let Some(taken) = taken else { return work() };
        let prolonged = taken + HELD_FOR;
        self.paid_until.lock().turn = prolonged;
        let outcome = work();
        let mut paid_until = self.paid_until.lock();
        if paid_until.turn == prolonged {
            paid_until.turn = taken;
        }
        outcome
    }

    /// Counts the time that an epoch's excess took, and the bytes that came of it.
    pub fn charge_costly(&self, took: Duration, bytes: usize) {
        let mut paid_until = self.paid_until.lock();
        let PaidUntil { large, small, costly, .. } = *paid_until;
        let now = Instant::now();
        let time = self.time_for(bytes);
        let after = |paid_until: Instant, time, most| (paid_until.max(now) + time).min(now + most).max(paid_until);
        *paid_until = PaidUntil {
            large: after(large, time, MAX_AGAINST_LARGE),
            small: after(small, time, MAX_AGAINST_SMALL),
            costly: after(costly, COSTLY_SHARE * time.max(took), HELD_FOR),
            turn: now,
        };
    }

    fn time_for(&self, bytes: usize) -> Duration {
        HELD_FOR.mul_f64(bytes as f64 / self.max_bytes as f64)
    }

    /// Counts bytes that will be held. A small patch can make many, so those of applying count as well.
    /// `slice_bytes` is the size of the largest slice that they come from.
    pub fn charge(&self, bytes: usize, slice_bytes: usize) {
        let mut paid_until = self.paid_until.lock();
        let now = Instant::now();
        let time = self.time_for(bytes);
        let after = |paid_until: Instant, time| (paid_until.max(now) + time).min(now + HELD_FOR);
        paid_until.large = after(paid_until.large, time);
        // No one request, however much it makes, is to keep other clients' small writes waiting.
        paid_until.small = if slice_bytes < LARGE_SLICE_BYTES {
            after(paid_until.small, time.min(LEAD_OF_SMALL))
        } else {
            after(paid_until.small, time).min(now + MAX_AGAINST_SMALL).max(paid_until.small)
        };
    }
}

#[test]
fn a_bulk_load_gets_its_rate_and_small_writes_do_not_wait() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        let began = Instant::now();
        let mut slices = 0;
        while began.elapsed() < 10 * HELD_FOR {
            slices += u32::from(throttle.admit(1 << 20).await);
            throttle.charge(4 << 20, 1 << 20);
            let asked = Instant::now();
            assert!(throttle.admit(100).await && asked.elapsed().is_zero());
        }
        assert!((138..=145).contains(&slices), "{slices}");
        throttle.charge(100 << 20, 100);
        assert!(throttle.admit(100).await);
        throttle.charge(100 << 20, 100);
        assert!(!throttle.admit(100).await);
    });
}

#[test]
fn huge_bulks_are_paid_off_by_large_slices_alone() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        let began = Instant::now();
        assert!(throttle.admit(25 << 20).await);
        (0..10).for_each(|_| throttle.charge(100 << 20, 25 << 20));
        assert!(throttle.admit(100).await && began.elapsed().is_zero());
        assert!(!throttle.admit(1 << 20).await);
    });
}

#[test]
fn costly_slices_come_in_one_at_a_time_and_pay_for_their_time_alone() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        assert_eq!([throttle.take_turn(), throttle.take_turn()], [Ok(()), Err(Duration::ZERO)]);
        throttle.keeping_turn(|| throttle.charge_costly(Duration::from_secs(2), 0));
        let wait = throttle.take_turn().unwrap_err();
        assert_eq!(wait, Duration::from_secs(2));
        let asked = Instant::now();
        assert!(throttle.admit(100).await && throttle.admit(1 << 20).await && asked.elapsed().is_zero());
        tokio::time::sleep(wait).await;
        assert!(throttle.take_turn().is_ok() && !throttle.debt().is_zero());
    });
}

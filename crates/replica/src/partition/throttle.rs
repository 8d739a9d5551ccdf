//! Slows writes down to what the memory can hold.
//!
//! All that is made from a write stays in memory until the horizon has passed it, and a replica cannot put off
//! applying what is sealed, since the horizon moves only with new epochs. So the one way to bound that memory is to
//! bound the rate at which slices are staged.
//!
//! The rate is safe whatever is written. Most writes take far less memory than it allows for, so while the node measures that
//! it has memory to spare, ordinary slices may *hurry*. Memory stops growing as soon as they stop doing so. They also hurry, though
//! less, where the groups have nodes of their own, since most of that memory is then theirs.
//!
//! There are three accounts, so that whoever makes the bytes is the one who waits: for small slices, for large ones, and
//! for [`costly`](super::costly) ones of any size. Costly writes are often all to one document, so on a small node their
//! partition *borrows* some of the rate that the others leave. Small slices go first, but a quarter of the rate is *kept* for large
//! ones, as the leader keeps a quarter of each epoch for the oldest batches.

use epochal_coordinator::ProposalId;
use epochal_platform::TokenBucket;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A little more than the time from a write's arrival until the horizon passes it.
pub(super) const HELD_FOR: Duration = Duration::from_secs(7);
/// How many times the rate slices get while there is memory to spare.
pub(crate) const HURRY: u32 = 4;
/// How far ahead of the rate slices may get. Small ones may go further, so a bulk load does not hold them up.
const LEAD_OF_LARGE: Duration = Duration::from_millis(500);
const LEAD_OF_SMALL: Duration = Duration::from_secs(3);
/// The most that large slices, and the epochs that apply them, count against small ones, however many there are. The
/// rest is for large slices to wait out, so no more come in meanwhile.
const MAX_AGAINST_SMALL: Duration = Duration::from_secs(1);
/// Large slices get one part in so many of the rate, however many small ones there are.
const KEPT_SHARE: u32 = 4;
/// The most that costly requests count against large slices.
const MAX_AGAINST_LARGE: Duration = Duration::from_secs(2);
/// Costly requests get one part in so many of the partition's time, and of the rate unless that is to spare.
const COSTLY_SHARE: u32 = 2;
/// It is to spare while all slices together are no further ahead of it than this, so that none has to wait.
const LEAD_TO_SPARE: Duration = Duration::from_millis(400);
/// A partition borrows until it may hold so much. More of such writes would begin to delay others.
const MAX_BY_BORROWING: usize = 48 << 20;
/// Beyond this they are *in debt*. For as long again they still come in, but by turns. So those that wait keep the debt
/// standing, and do not all get in together when it ends.
const LEAD_OF_COSTLY: Duration = Duration::from_secs(1);
/// About what a large document costs for each byte that its new version takes.
const COST_OF_A_BYTE: u64 = 16;
/// A costly slice that has come in keeps out the next until it has been applied, or for this long.
const MAX_TURN: Duration = Duration::from_millis(500);
/// Gateways ask again, so this bounds the slices that wait.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct WriteThrottle {
    /// What may be held at once.
    max_bytes: usize,
    /// How many times the rate ordinary slices get.
    haste: AtomicU32,
    accounts: Mutex<Accounts>,
    /// The costly slices that have come in together and are not yet applied: what each is expected to owe, and when it came.
    sharing: Mutex<BTreeMap<ProposalId, (Duration, Instant)>>,
    /// That of the whole node, which holds nothing up but is charged for everything.
    pub node: Option<Arc<WriteThrottle>>,
}

/// What counts against each kind of slice.
#[derive(Clone, Copy)]
struct Accounts {
    large: TokenBucket,
    small: TokenBucket,
    costly: TokenBucket,
    /// Only large slices count here, at their share of the rate.
    kept: TokenBucket,
    /// When the present costly slice's turn ends.
    turn: Instant,
}

impl WriteThrottle {
    pub fn new(max_bytes: usize) -> WriteThrottle {
        let [large, small, costly, kept] = [TokenBucket(Instant::now()); 4];
        WriteThrottle {
            max_bytes,
            haste: AtomicU32::new(1),
            accounts: Mutex::new(Accounts { large, small, costly, kept, turn: Instant::now() }),
            sharing: Mutex::default(),
            node: None,
        }
    }

    /// Says how many times the rate ordinary slices get from now on.
    pub fn hurry(&self, times: u32) {
        self.haste.store(times, Relaxed);
    }

    /// Waits until a slice may come in, and charges for it. False if that is too long from now.
    pub async fn admit(&self, bytes: usize, is_large: bool) -> bool {
        let Accounts { large, small, kept, .. } = *self.accounts.lock();
        let wait =
            if is_large { large.wait(LEAD_OF_LARGE).min(kept.wait(LEAD_OF_LARGE)) } else { small.wait(LEAD_OF_SMALL) };
        if wait > MAX_WAIT {
            return false;
        }
        self.charge(bytes, is_large);
        if !wait.is_zero() {
            sleep(wait).await;
        }
        true
    }

    /// What costly requests have yet to wait out, beyond their lead.
    pub fn debt(&self) -> Duration {
        self.accounts.lock().costly.wait(LEAD_OF_COSTLY)
    }

    /// Whether all that costly requests have made is paid for.
    pub fn is_settled(&self) -> bool {
        self.accounts.lock().costly.wait(Duration::ZERO).is_zero()
    }

    /// Lets a costly slice in beside others, if what they are all expected to owe would keep nobody waiting. Without that
    /// foresight, a burst would be in before its first had made a debt, and later ones would wait too long for it.
    pub fn share_turn(&self, batch: ProposalId, excess: u64) -> bool {
        let time = self.time_for_costly((excess / COST_OF_A_BYTE) as usize).max(Duration::from_nanos(excess));
        let (expected, now) = (COSTLY_SHARE * time, Instant::now());
        let owed = self.accounts.lock().costly.wait(Duration::ZERO);
        let mut sharing = self.sharing.lock();
        // One that is never sealed must not keep its share.
        sharing.retain(|&other, &mut (_, came)| other != batch && now < came + LEAD_OF_COSTLY);
        let of_others: Duration = sharing.values().map(|&(expected, _)| expected).sum();
        let fits = owed + of_others + expected <= 2 * LEAD_OF_COSTLY;
        sharing.extend(fits.then_some((batch, (expected, now))));
        fits
    }

    /// Takes note that these batches have been applied and charged for.
    pub fn end_sharing(&self, batches: impl Iterator<Item = ProposalId>) {
        let mut sharing = self.sharing.lock();
        batches.for_each(|batch| _ = sharing.remove(&batch));
    }

    /// Lets a costly slice in by itself, or tells the least that it has to wait.
    pub fn take_turn(&self) -> Result<(), Duration> {
        let wait = self.debt().saturating_sub(LEAD_OF_COSTLY);
        let mut accounts = self.accounts.lock();
        let now = Instant::now();
        if !wait.is_zero() || now < accounts.turn {
            return Err(wait);
        }
        accounts.turn = now + MAX_TURN;
        Ok(())
    }

    /// Does some applying. A turn that has been taken does not run out meanwhile.
    pub fn keeping_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let taken = Some(self.accounts.lock().turn).filter(|&turn| turn > Instant::now());
        let Some(taken) = taken else { return work() };
        let prolonged = taken + HELD_FOR;
        self.accounts.lock().turn = prolonged;
        let outcome = work();
        let mut accounts = self.accounts.lock();
        if accounts.turn == prolonged {
            accounts.turn = taken;
        }
        outcome
    }

    /// Counts the time that an epoch's excess took, and the bytes that came of it.
    pub fn charge_costly(&self, took: Duration, bytes: usize) {
        let time = self.time_for_costly(bytes);
        self.node.iter().for_each(|node| node.charge(bytes, true));
        let mut accounts = self.accounts.lock();
        let spare = time.min(LEAD_TO_SPARE.saturating_sub(accounts.large.wait(Duration::ZERO)));
        let of_rate = spare + COSTLY_SHARE * (time - spare);
        accounts.large.charge(time, MAX_AGAINST_LARGE);
        accounts.small.charge(time, MAX_AGAINST_SMALL);
        accounts.costly.charge(of_rate.max(COSTLY_SHARE * took), HELD_FOR);
        accounts.turn = Instant::now();
    }

    fn time_for(&self, bytes: usize) -> Duration {
        HELD_FOR.mul_f64(bytes as f64 / self.max_bytes as f64)
    }

    fn time_for_costly(&self, bytes: usize) -> Duration {
        let lender = self.node.as_ref().filter(|node| node.accounts.lock().large.wait(LEAD_TO_SPARE).is_zero());
        let max_bytes = lender.map_or(0, |node| node.max_bytes.min(MAX_BY_BORROWING)).max(self.max_bytes);
        HELD_FOR.mul_f64(bytes as f64 / max_bytes as f64)
    }

    /// Counts bytes that will be held. A small patch can make many, so those of applying count as well.
    pub fn charge(&self, bytes: usize, are_of_large: bool) {
        self.node.iter().for_each(|node| node.charge(bytes, are_of_large));
        let Accounts { large, small, kept, .. } = &mut *self.accounts.lock();
        let time = self.time_for(bytes) / self.haste.load(Relaxed);
        large.charge(time, HELD_FOR);
        if !are_of_large {
            return small.charge(time.min(LEAD_OF_SMALL), HELD_FOR);
        }
        // Small slices have to make room for the kept share. Beyond that, no request is to keep them waiting, however much it makes.
        let of_share = time.min(HELD_FOR.saturating_sub(kept.wait(Duration::ZERO)) / KEPT_SHARE);
        kept.charge(KEPT_SHARE * time, HELD_FOR);
        small.charge(of_share, HELD_FOR);
        small.charge(time - of_share, MAX_AGAINST_SMALL);
    }
}

#[test]
fn large_slices_keep_a_quarter_of_the_rate_beside_a_flood_of_small_ones() {
    epochal_platform::sim::World::run(0, |_| async {
        // The rate is 10 MB a second.
        let throttle = WriteThrottle::new(70 << 20);
        let end = Instant::now() + Duration::from_secs(100);
        let flood = async |bytes, is_large| {
            let mut admitted = 0;
            while Instant::now() < end {
                admitted += if throttle.admit(bytes, is_large).await { bytes } else { 0 };
                sleep(Duration::from_millis(1)).await;
            }
            admitted >> 20
        };
        let (small, large) = futures::future::join(flood(60_000, false), flood(1 << 20, true)).await;
        assert!(small.abs_diff(750) < 40 && large.abs_diff(250) < 20, "{small} and {large} MB");
    });
}

#[test]
fn a_bulk_load_gets_its_rate_and_small_writes_do_not_wait() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        let began = Instant::now();
        let mut slices = 0;
        while began.elapsed() < 10 * HELD_FOR {
            slices += u32::from(throttle.admit(1 << 20, true).await);
            throttle.charge(4 << 20, true);
            let asked = Instant::now();
            assert!(throttle.admit(100, false).await && asked.elapsed().is_zero());
        }
        assert!((138..=145).contains(&slices), "{slices}");
        throttle.charge(100 << 20, false);
        assert!(throttle.admit(100, false).await);
        throttle.charge(100 << 20, false);
        assert!(!throttle.admit(100, false).await);
    });
}

#[test]
fn a_load_hurries_only_for_as_long_as_it_may() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        for (times, expected) in [(1, 1000), (HURRY, 4000), (1, 1000)] {
            throttle.hurry(times);
            let (began, mut megabytes) = (Instant::now(), 0_u32);
            while began.elapsed() < Duration::from_secs(100) {
                megabytes += u32::from(throttle.admit(1 << 20, true).await);
            }
            assert!(megabytes.abs_diff(expected) < 30, "{megabytes}");
        }
    });
}

#[test]
fn huge_bulks_are_paid_off_by_large_slices_alone() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        let began = Instant::now();
        assert!(throttle.admit(25 << 20, true).await);
        (0..10).for_each(|_| throttle.charge(100 << 20, true));
        assert!(throttle.admit(100, false).await && began.elapsed().is_zero());
        assert!(!throttle.admit(1 << 20, true).await);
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
        assert!(throttle.admit(100, false).await && throttle.admit(1 << 20, true).await && asked.elapsed().is_zero());
        tokio::time::sleep(wait).await;
        assert!(throttle.take_turn().is_ok() && !throttle.debt().is_zero());
    });
}

#[test]
fn costly_slices_get_the_whole_rate_only_while_it_is_to_spare() {
    // The rate is 10 MB a second.
    for (has_load, expected) in [(false, 1000), (true, 500)] {
        epochal_platform::sim::World::run(0, |_| async move {
            let throttle = WriteThrottle::new(70 << 20);
            let end = Instant::now() + Duration::from_secs(100);
            let costly = async {
                let mut megabytes = 0_u64;
                while Instant::now() < end {
                    if throttle.take_turn().is_ok() {
                        throttle.charge_costly(Duration::ZERO, 1 << 20);
                        megabytes += 1;
                    }
                    let asked = Instant::now();
                    assert!(throttle.admit(100, false).await && asked.elapsed().is_zero());
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                megabytes
            };
            let load = async {
                while has_load && Instant::now() < end {
                    throttle.admit(1 << 20, true).await;
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            let (megabytes, ()) = futures::future::join(costly, load).await;
            assert!(megabytes.abs_diff(expected) < 30, "{megabytes}");
        });
    }
}

#[test]
fn a_turn_is_shared_by_as_many_as_would_make_no_wait_until_they_are_applied_or_given_up() {
    epochal_platform::sim::World::run(0, |_| async {
        let throttle = WriteThrottle::new(70 << 20);
        let batch = |number| ProposalId { gateway: 1, number };
        let burst = |first| (first..).take_while(|&it| throttle.share_turn(batch(it), COST_OF_A_BYTE << 20)).count();
        assert_eq!(burst(0), 10);
        throttle.end_sharing((0..3).map(batch));
        assert_eq!(burst(100), 3);
        tokio::time::sleep(LEAD_OF_COSTLY).await;
        throttle.charge_costly(Duration::from_millis(500), 0);
        assert_eq!(burst(200), 5);
    });
}

#[test]
fn costly_slices_borrow_only_what_the_other_partitions_of_a_small_node_leave() {
    // Each of four partitions has 1 MB a second.
    for busy in [1, 2, 4] {
        epochal_platform::sim::World::run(0, |_| async move {
            let node = Arc::new(WriteThrottle::new(28 << 20));
            let partition = |_| WriteThrottle { node: Some(node.clone()), ..WriteThrottle::new(7 << 20) };
            let (partitions, mut bytes) = (Vec::from_iter((0..busy).map(partition)), 0_usize);
            for _ in 0..10_000 {
                for throttle in partitions.iter().filter(|it| it.take_turn().is_ok()) {
                    throttle.charge_costly(Duration::ZERO, 128 << 10);
                    bytes += 128 << 10;
                }
                sleep(Duration::from_millis(10)).await;
            }
            assert!((380..430).contains(&(bytes >> 20)), "{} MB at {busy}", bytes >> 20);
        });
    }
}

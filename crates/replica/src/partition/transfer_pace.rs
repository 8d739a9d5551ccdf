//! Holds a [transfer](super::transfer) to what the memory can hold beside the clients' writes.
//!
//! Parcels stay in memory until the horizon has passed them, as all that a write makes does. But they are not charged to
//! the [throttle](super::throttle), since no write is to wait for a transfer. It is the transfer that gives way: it gets
//! what the writes leave, but never so little that they could run away from its cursor.

use super::throttle::HELD_FOR;
use epochal_platform::TokenBucket;
use std::time::Duration;
use tokio::time::Instant;

/// However much the writes take, the transfer has this share of the memory for them, on top.
const MIN_SHARE: f64 = 0.25;
/// Every row that is written has to be sent too, so the transfer may always be this many times as fast as that.
const LEAD_OVER_WRITES: f64 = 2.0;
/// A stride is at most what may be sent in this time.
const LONGEST_STRIDE: Duration = Duration::from_secs(2);
const LEAD: Duration = Duration::from_millis(500);

pub(super) struct TransferPace {
    /// What the partition's writes may hold at once.
    max_bytes: f64,
    /// What they hold, and how much of that is rows. Both fade with time, from what they were at `counted`.
    held: f64,
    rows: f64,
    counted: Instant,
    /// How many times a parcel counts.
    copies: f64,
    sent: TokenBucket,
}

impl TransferPace {
    pub fn new(max_bytes: usize) -> TransferPace {
        let (counted, sent) = (Instant::now(), TokenBucket(Instant::now()));
        TransferPace { max_bytes: max_bytes as f64, held: 0.0, rows: 0.0, counted, copies: 2.0, sent }
    }

    /// Takes note of what an epoch's writes hold, and of the rows among that.
    pub fn count_writes(&mut self, held: usize, rows: usize) {
        let left = self.left_of_counts();
        self.held = self.held * left + held as f64;
        self.rows = self.rows * left + rows as f64;
        self.counted = Instant::now();
    }

    /// Takes note of an epoch's parcels, which count so many times.
    pub fn charge(&mut self, bytes: usize, copies: u16) {
        self.copies = copies.into();
        let time = (bytes as f64 / self.bytes_a_second()).min(HELD_FOR.as_secs_f64());
        self.sent.charge(Duration::from_secs_f64(time), HELD_FOR);
    }

    /// How long the next stride is to wait.
    pub fn backlog(&self) -> Duration {
        self.sent.wait(LEAD)
    }

    /// The most bytes for one stride.
    pub fn max_stride(&self) -> usize {
        (self.bytes_a_second() * LONGEST_STRIDE.as_secs_f64()) as usize
    }

    fn bytes_a_second(&self) -> f64 {
        let left = self.left_of_counts();
        let spare = (self.max_bytes - self.held * left).max(MIN_SHARE * self.max_bytes);
        (spare / self.copies).max(LEAD_OVER_WRITES * self.rows * left) / HELD_FOR.as_secs_f64()
    }

    /// At a steady rate, counts that fade so come to what is written in `HELD_FOR`.
    fn left_of_counts(&self) -> f64 {
        (-self.counted.elapsed().div_duration_f64(HELD_FOR)).exp()
    }
}

#[test]
fn a_transfer_gets_what_the_writes_leave_but_stays_ahead_of_them() {
    epochal_platform::sim::World::run(0, |_| async {
        // The memory allows 8,000 bytes a second.
        let rate_beside = async |held: usize, rows: usize| {
            let mut pace = TransferPace::new(56_000);
            for _ in 0..1000 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                pace.count_writes(held / 10, rows / 10);
            }
            (pace.bytes_a_second() / 500.0).round() * 500.0
        };
        assert_eq!(rate_beside(0, 0).await, 4000.0);
        assert_eq!(rate_beside(4000, 500).await, 2000.0);
        assert_eq!(rate_beside(8000, 0).await, 1000.0);
        assert_eq!(rate_beside(8000, 4000).await, 8000.0);
    });
}

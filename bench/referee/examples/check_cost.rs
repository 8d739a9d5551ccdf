//! What it costs to check a long run at the peak, without a cluster: makes up a history, and times the checks.
//!
//!     cargo run --release -p referee --example check_cost -- [SECONDS [WORKLOAD [LISTINGS]]]
//!
//! The sampled answers are empty, so the oracle does all of its work and then finds them wrong.

use rayon::prelude::*;
use referee::check;
use referee::history::{Ask, Bulk, History, Outcome, Read, SECOND, Sample, Snapshot, Trip, Write};
use referee::market::Market;
use referee::read_back::thin_out;
use referee::state::State;
use referee::stats::Stats;
use referee::workload::Workload;
use std::hint::black_box;
use std::time::Instant;

const SEARCHES_A_SECOND: u64 = 25_000;
const BULKS_A_SECOND: u64 = 6000;
const EPOCH: u64 = SECOND / 200;
const SAMPLES: u64 = 2160;

fn main() -> anyhow::Result<()> {
    let seconds: u64 = std::env::args().nth(1).map_or(Ok(1800), |text| text.parse())?;
    let mut workload = match std::env::args().nth(2) {
        Some(path) => Workload::read(path.as_ref())?,
        None => toml::from_str(include_str!("../workloads/peak.toml"))?,
    };
    workload.listings = std::env::args().nth(3).map_or(Ok(workload.listings), |text| text.parse())?;
    let market = Market { workload };
    let state = State::new(&market, 0);
    let history = timed("making it up", || make_up(&market, &state, seconds));
    println!("{} searches, {} edits", history.reads.len(), history.writes().count());
    timed("latencies", || Stats::of(&history, 0..history.end, history.end));
    timed("choosing what to read back", || thin_out(history.writes().map(|write| write.id).collect(), 500_000));
    timed("epochs", || check::during_traffic(&history, &[]));
    timed("writes and exact answers", || check::after_read_back(&market, &history));
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}

fn make_up(market: &Market, state: &State, seconds: u64) -> History {
    let trip = |due| Trip { node: 0, due, sent: due, done: due + 2 * EPOCH, scheduled: true };
    let read = |n: u64| {
        let due = n * SECOND / SEARCHES_A_SECOND;
        let result = Ok(Snapshot { epoch: due / EPOCH, stale: false });
        Read { trip: trip(due), session: n as u32 % 1500, ask: Ask::Fresh, result }
    };
    let bulk = |n: u64| {
        let due = n * SECOND / BULKS_A_SECOND;
        let outcome = Outcome::Acknowledged(due / EPOCH + 1);
        let writes: Vec<_> = (0..10).map(|_| Write { outcome, ..state.claim(market) }).collect();
        writes.iter().for_each(|write| state.release(write.id, write.after));
        Bulk { trip: trip(due), writes, dropped: 0 }
    };
    let end = seconds * SECOND;
    let sample = |n| {
        let (search, dress) = referee::shop::dress(market, market.search(n), n);
        Sample { search, dress, epoch: n * end / SAMPLES / EPOCH, answer: Vec::new() }
    };
    History {
        end,
        reads: (0..seconds * SEARCHES_A_SECOND).into_par_iter().map(read).collect(),
        bulks: (0..seconds * BULKS_A_SECOND).map(bulk).collect(),
        samples: (0..SAMPLES).map(sample).collect(),
        ..History::default()
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    println!("{what}: {:.1} s", start.elapsed().as_secs_f64());
    result
}

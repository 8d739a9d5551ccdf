//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// When a backlog counts as an overload.
pub mod backlog {
    use std::time::Duration;

    /// A period also lasts until some work gets done, so a stall of any length is only one.
    pub const PERIOD: Duration = Duration::from_millis(100);
    /// The backlog is looked at after each run of so many periods above the limit, and compared with the run before.
    pub const RUN: u32 = 5;
    /// Reads that take less than so many times their target are still of use, and a machine whose host takes its cores for a
    /// while makes them so. Such a backlog is given so many runs.
    pub const MILD: usize = 3;
    pub const RUNS_IF_MILD: u32 = 10;
    /// A backlog that shrinks to this share in one run will go by itself.
    pub const DRAINING: f64 = 0.95;
    /// After so many periods above the limit, a backlog of so much work that has grown by such a factor in them needs
    /// no more proof. To wait for that would let in more than can be done before it times out.
    pub const SHORT_RUN: u32 = 3;
    pub const MAX_WORK: Duration = Duration::from_secs(1);
    pub const SURGING: f64 = 1.25;
    /// In an overload, a write is let in only if it would take no more than this of its time, since some take longer than the mean.
    pub const PART_OF_A_TIMEOUT: f64 = 0.6;
    /// But no timeout lowers its limit to less than this, or one hasty client could keep an overload from ending.
    pub const LEAST_PART_OF_THE_LIMIT: f64 = 0.25;
    pub const RATE_MEMORY: Duration = Duration::from_secs(1);
    pub const RECOVERY: Duration = Duration::from_secs(1);
}

/// How many requests are no overload, however slow they are. See journal/bugs/v11-l3-many-gateways-let-in-too-much.md.
pub mod share {
    use std::time::Duration;

    /// While the watermark is prompt, the gateways share so many of each kind, within these bounds for each.
    pub const OF_A_CLUSTER: f64 = 1024.0;
    pub const MOST: f64 = 64.0;
    pub const USUAL_LEAST: f64 = 8.0;
    /// While it is late, that falls to these for the whole cluster.
    pub const LEAST_READS: f64 = 64.0;
    pub const LEAST_WRITES: f64 = 192.0;
    /// It is late if a sealed epoch takes so long to be visible, or if it stands for longer than in an idle cluster.
    pub const LATE: Duration = Duration::from_millis(500);
    pub const SILENT: Duration = Duration::from_millis(1600);
    /// A share falls by about half in the one time, and doubles in about the other.
    pub const HALVING: Duration = Duration::from_millis(700);
    pub const DOUBLING: Duration = Duration::from_secs(5);
}

/// How much time a write must have left to be sealed.
pub mod margin {
    /// So many times the longest that answering has taken in so many epochs, leaving out as many as a stall holds up.
    pub const FACTOR: f64 = 1.25;
    pub const EPOCHS: usize = 10;
    pub const OUTLIERS: usize = 3;
    pub const LEAST: std::time::Duration = std::time::Duration::from_millis(100);
}

/// When writes that miss their target are let in all the same. See journal/overload/refusing-only-where-it-helps.md.
pub mod patience {
    use std::time::Duration;

    /// Their latency is taken over so long a time in which they were held to the limit.
    pub const LOOK: Duration = Duration::from_secs(2);
    /// Writes that wait for one another stay within so many times their target.
    pub const MARGIN: f64 = 1.05;
    /// A limit that can fall no further does not rise by itself either, unless they are well within the target.
    pub const MARGIN_AT_THE_LEAST: f64 = 0.8;
    /// So many looks in a row within that are proof that refusing helps, which holds for so long.
    pub const LOOKS_FOR_PROOF: u32 = 2;
    pub const PROOF_HOLDS: Duration = Duration::from_secs(20);
    /// So long may writes take. They get room for more than that, or their rate could not rise again.
    pub const TOLERABLE: Duration = Duration::from_secs(1);
    pub const ROOM: Duration = Duration::from_millis(1500);
    /// They keep it for so long after they were last slow.
    pub const MEMORY: Duration = Duration::from_secs(60);
}

/// How long reads wait for one another, in order to share their calls.
pub mod waves {
    use std::time::Duration;

    /// Up to this many fetches a second, no read waits for another. That is 300 reads of four partitions.
    pub const CALM_FETCHES: f64 = 1200.0;
    /// The gap between waves grows by this for each fetch a second above that.
    pub const GAP_PER_FETCH: Duration = Duration::from_nanos(1250);
    /// But it is no longer than so many rounds of the watermark take.
    pub const GAP_IN_ROUNDS: u32 = 4;
    /// So many reads in a wave can afford a call to the third member.
    pub const FULL_WAVE: f64 = 6.0;
    /// With twelve nodes on one machine, 2 ms in place of 5 took a sixth off the median search while cores were spare. Between
    /// machines, 3 ms in place of 2 saves packets. See journal/request-path/one-request-path.md.
    pub const MAX_GAP: Duration = Duration::from_millis(3);
    /// The reads of a wave that have not started after this long line up, and so many for each worker start at a time.
    pub const LONG_WAVE: Duration = Duration::from_millis(2);
    pub const STARTS_PER_WORKER: usize = 2;
    /// The rate of reads is taken over about this long.
    pub const RATE_SPAN: Duration = Duration::from_millis(250);
}

/// How writes are batched.
pub mod batches {
    /// A batch this large gains nothing by growing, and small requests should not wait behind it.
    pub const FULL_BATCH_BYTES: usize = 512 << 10;
    /// While this many smaller batches are on their way to being sealed, the next one grows.
    pub const SMALL_BATCHES_AT_ONCE: usize = 3;
    /// Where epochs are closer together, there is only one.
    pub const MIN_PERIOD_TO_OVERLAP: std::time::Duration = std::time::Duration::from_millis(15);
    /// A gateway that had run out of requests sends its next batch sooner, by this share of the time between epochs.
    pub const SLACK_IF_QUIET: f64 = 0.15;
    /// A batch is timed by so many before it.
    pub const STAGINGS_REMEMBERED: usize = 16;
    /// In haste, it waits at most so long for the last one to be answered, and then so long for those clients' next requests.
    pub const WAIT_FOR_ANSWERS: std::time::Duration = std::time::Duration::from_millis(20);
    pub const WAIT_FOR_CLIENTS: std::time::Duration = std::time::Duration::from_millis(1);
}

/// How fast documents are reissued after a term has been placed.
pub mod sweeping {
    use std::time::Duration;

    /// With few other writes, that is at most 5,000 documents a second.
    pub const MIN_BATCH: usize = 250;
    pub const MAX_BATCH: usize = 5000;
    /// Among many other writes, each batch takes long. They are then made larger, until reissues are this share of all.
    pub const SHARE_OF_WRITES: f64 = 0.04;
    pub const BETWEEN_BATCHES: Duration = Duration::from_millis(50);
    /// A sweep may last for minutes, and its pauses between batches are too short to see. So it rests after each spell,
    /// and a node that stays busy through a rest is known to have other work.
    pub const SPELL: Duration = Duration::from_secs(3);
    pub const REST: Duration = Duration::from_secs(1);
}

//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// When a backlog counts as an overload. See journal/overload/one-rule-of-admission.md.
pub mod backlog {
    use std::time::Duration;

    /// A period also lasts until some work gets done, but a stall of any length counts only as the longest, or within a run as one run.
    pub const PERIOD: Duration = Duration::from_millis(100);
    pub const LONGEST_PERIOD: Duration = Duration::from_millis(200);
    /// The backlog is looked at after each run of so long above the limit, and compared with the run before.
    pub const RUN: Duration = Duration::from_millis(500);
    /// Reads that take less than so many times their target, or than a hiccup, are still of use, and a machine whose host takes its
    /// cores for a while makes them so. Such a backlog is given so many runs.
    pub const MILD: usize = 3;
    pub const HICCUP: Duration = Duration::from_millis(500);
    pub const RUNS_IF_MILD: u32 = 10;
    /// A backlog that shrinks to this share in one run will go by itself.
    pub const DRAINING: f64 = 0.95;
    /// After so long above the limit, a backlog of so much work that has grown by such a factor needs
    /// no more proof. To wait for that would let in more than can be done before it times out.
    pub const SHORT_RUN: Duration = Duration::from_millis(300);
    pub const MAX_WORK: Duration = Duration::from_secs(1);
    pub const SURGING: f64 = 1.25;
    pub const RATE_MEMORY: Duration = Duration::from_secs(1);
    pub const RECOVERY: Duration = Duration::from_secs(1);
    pub const NEARLY_FULL: f64 = 0.75;
    /// Half of so many is no queue, however low the limit has fallen.
    pub const FEW: usize = 8;
    /// In an overload, what has waited in line for longer is refused.
    pub const MAX_QUEUEING: Duration = Duration::from_millis(500);
    /// More reads than finish in this time would only lengthen the replicas' queues, until they refused some.
    pub const TURN_OF_A_READ: Duration = Duration::from_millis(40);
    /// While epochs are prompt, a burst of writes may have the square of the share under way, divided by this.
    pub const BURST_DIVISOR: f64 = 4.0;
    /// So many are under way for each of a gateway's share, since they come in waves.
    pub const TURNS_FOR_A_SHARE: f64 = 1.5;
}

/// How long requests may take in an overload.
pub mod targets {
    use std::time::Duration;

    pub const READ: Duration = Duration::from_millis(75);
    pub const WRITE: Duration = Duration::from_millis(500);
    /// Writes may take so long while epochs are prompt, since they are then not waiting for one another.
    pub const SLOW_WRITE: Duration = Duration::from_millis(1500);
    /// They lose that between half of this transit and all of it, or of this part of their timeout.
    pub const QUEUING: Duration = Duration::from_millis(240);
    pub const QUEUING_IN_A_TIMEOUT: f64 = 0.33;
    /// Where epochs are slow however few the writes are, it is so many times their transit.
    pub const QUEUING_IN_TRANSITS: u32 = 3;
    /// With less time than this, writes have less room in proportion, down to that for the other. It goes by about so many of them.
    pub const AMPLE_TIMEOUT: Duration = Duration::from_secs(2);
    pub const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
    pub const TIMEOUTS_REMEMBERED: u32 = 8;
    /// In an overload, a write needs the time of so many transits to be let in, and of so many to be sealed.
    pub const TRANSITS_TO_ENTER: f64 = 2.5;
    pub const TRANSITS_TO_BE_SEALED: f64 = 1.6;
}

/// How many requests are no overload, however slow they are.
pub mod share {
    /// So many at each of up to so many gateways. More of those begin with fewer, but with at least the last.
    pub const MOST: f64 = 64.0;
    pub const FEW_GATEWAYS: f64 = 16.0;
    pub const LEAST_INITIAL: f64 = 1.5;
    /// It grows to so many times what is in hand, up to its part of these for the whole cluster, or the last if that is more.
    pub const HEADROOM: f64 = 4.0;
    pub const MOST_READS: f64 = 2048.0;
    pub const MOST_WRITES: f64 = 1024.0;
    pub const LEAST_CEILING: f64 = 8.0;
    /// In a starved cluster it falls to this for all gateways together.
    pub const LEAST_OF_A_CLUSTER: f64 = 12.0;
    /// Its logarithm changes by so much a second for each unit by which the starvation differs from one, up to the worst.
    pub const GAIN: f64 = 1.5;
    pub const WORST_STARVATION: f64 = 4.0;
    /// Where that is below the one, the gain is the other.
    pub const EASY: f64 = 0.15;
    pub const EASY_GAIN: f64 = 4.0;
}

/// How a gateway judges the cluster as a whole.
pub mod pressure {
    use std::time::Duration;

    /// A transit is late from this on, or from this part of the writes' usual timeout.
    pub const LATE: Duration = Duration::from_millis(350);
    pub const LATE_IN_A_TIMEOUT: f64 = 0.2;
    /// Likewise a round is slow, beyond twice the quickest.
    pub const SLOW_ROUND: Duration = Duration::from_millis(30);
    pub const SLOW_ROUND_IN_A_TIMEOUT: f64 = 0.02;
    /// The quickest round grows by this part of the time that passes.
    pub const CREEP: f64 = 0.001;
    /// The starvation that one slow round stands for. It slows a share's growth.
    pub const DOUBT: f64 = 0.8;
    /// A cluster counts as starved for so long after it was seen to be.
    pub const SPELL: Duration = Duration::from_secs(2);
    /// The transit is taken over about so long, and over no fewer epochs.
    pub const MEMORY: Duration = Duration::from_millis(300);
    pub const FEWEST_EPOCHS: f64 = 0.5;
    /// That beside few writes is taken over about the one time, and fades in an overload over the other.
    pub const UNLOADED_MEMORY: Duration = Duration::from_secs(2);
    pub const UNLOADED_FADING: Duration = Duration::from_secs(20);
    pub const LONGEST_LOOK: Duration = Duration::from_millis(500);
    /// With epochs under way, a watermark that has stood for so long has stalled.
    pub const STALL: Duration = Duration::from_millis(700);
    /// The watermark of an idle cluster is seen to rise at least so often.
    pub const IDLE_EPOCH: Duration = Duration::from_millis(1600);
}

/// How much time a write must have left to be sealed.
pub mod margin {
    /// So many times the longest that answering has taken in so many epochs, leaving out as many as a stall holds up.
    pub const FACTOR: f64 = 1.25;
    pub const EPOCHS: usize = 10;
    pub const OUTLIERS: usize = 3;
    /// Each counts for so long after it was answered.
    pub const MEMORY: std::time::Duration = std::time::Duration::from_secs(8);
    pub const LEAST: std::time::Duration = std::time::Duration::from_millis(100);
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

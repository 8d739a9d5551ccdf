//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// How often the leader seals an epoch, and how much it puts in one.
pub mod pace {
    use std::time::Duration;

    pub const MIN_PAUSE: Duration = Duration::from_millis(3);
    /// Every group takes a feed from every partition, so an epoch's messages go with the square of the data nodes. The
    /// pause is at least this for each pair of them.
    pub const PAUSE_PER_PAIR: Duration = Duration::from_micros(20);
    pub const MAX_CALM_PAUSE: Duration = Duration::from_millis(50);
    /// In a busy epoch every gateway also stages a slice on every partition. The pause is then at least this for each.
    pub const PAUSE_PER_SLICE: Duration = Duration::from_micros(100);
    /// A data node's syncs and calls go with the slices that it stages, and take about a quarter of this for each.
    pub const PAUSE_PER_SLICE_OF_A_NODE: Duration = Duration::from_micros(1700);
    /// An edit whose batch misses an epoch waits for two pauses, and should still be acknowledged within 250 ms.
    pub const MAX_PAUSE: Duration = Duration::from_millis(70);
    /// A large cluster draws its pause out only while that and an epoch's mean transit take no longer together.
    /// With its staging and the notice, an edit takes a fifth longer, and the slowest in a hundred take 1.6 times that.
    pub const MAX_PAUSE_AND_TRANSIT: Duration = Duration::from_millis(115);
    /// A pause is drawn out by half for a gateway that is late, but by no more than this, since it may have died.
    pub const MAX_WAIT_FOR_REGULARS: Duration = Duration::from_millis(15);
    /// The requests a second at which the pause is longest.
    pub const BUSY_RATE: f64 = 3000.0;
    pub const BUSY_RATE_IF_CROWDED: f64 = 500.0;
    /// Haste is considered from so many requests a second, if those average no more writes than this, and epochs take no longer.
    /// A client that sends bulks can make them larger instead.
    pub const MIN_RATE_FOR_HASTE: f64 = 200.0;
    pub const MAX_WRITES_FOR_HASTE: u64 = 4;
    pub const MAX_TRANSIT_FOR_HASTE: Duration = Duration::from_millis(15);
    /// A hasty pause is one part in so many of an epoch's transit.
    pub const HASTY_PAUSES_IN_A_TRANSIT: u32 = 4;
    /// It must bring so many times the requests, since all those epochs cost CPU.
    pub const MIN_GAIN_BY_HASTE: f64 = 1.2;
    /// How long the other kind of pause is tried for, and the bounds of the time between trials.
    pub const TRIAL: Duration = Duration::from_millis(100);
    pub const SHORTEST_STINT: Duration = Duration::from_millis(800);
    pub const LONGEST_STINT: Duration = Duration::from_millis(3200);
    /// With so many epochs on their way, the replicas are the bottleneck, and sealing goes at their pace.
    pub const QUEUING_EPOCHS: u64 = 2;
    /// An epoch then holds what they apply in about this time. No write is acknowledged while they work on one.
    pub const MAX_EPOCH_WORK: Duration = Duration::from_millis(200);
    /// An epoch that takes longer than this to reach the watermark calls for no longer a pause.
    pub const MAX_TRANSIT: Duration = Duration::from_millis(50);
    pub const MAX_TRANSIT_BESIDE_BULKS: Duration = Duration::from_millis(30);
}

/// How long bulks may keep other writes waiting.
pub mod budget {
    use std::time::Duration;

    /// What they may add to the time that the quickest epochs take, while edits arrive. With 60 ms, a load beside the main job is half
    /// as fast again, but the edits miss their limit. See `journal/overload/one-budget.md`.
    pub const MAX_DELAY_OF_EDITS: Duration = Duration::from_millis(40);
    /// The first edit after a load's quiet spell may wait so long.
    pub const MAX_TRANSIT_OF_A_LOAD: Duration = Duration::from_millis(500);
}

/// How soon a node asks another member.
pub mod client {
    use std::time::Duration;

    /// How long a request for the leader may go unanswered before another member is asked as well, besides the leader's
    /// pause.
    pub const HEDGE: Duration = Duration::from_millis(80);
    /// For one epoch in so many, a node asks all members at once, to see whether the leader is still the first to answer.
    pub const EPOCHS_BETWEEN_RACES: u64 = 8;
    /// A proposal of this size may have to wait out a rest, and copies of it would fill the links meanwhile. So each byte
    /// adds to the time before the next, up to a bound.
    pub const LARGE_PROPOSAL_BYTES: usize = 16 << 10;
    pub const HEDGE_FOR_A_BYTE: Duration = Duration::from_micros(4);
    pub const MAX_HEDGE_FOR_SIZE: Duration = Duration::from_secs(1);
    /// How long a search waits for the leader to renew its pin, before it has the members hold the renewal.
    pub const RENEWAL_TIMEOUT: Duration = Duration::from_millis(30);
    pub const RETRY: Duration = Duration::from_millis(20);
    /// Attempts after which an election would be over, so that asking often no longer helps.
    pub const EAGER_ATTEMPTS: usize = 40;
    pub const CALM_RETRY: Duration = Duration::from_millis(250);
    /// How long a member may take to answer at one address, before it is looked for at another.
    pub const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
}

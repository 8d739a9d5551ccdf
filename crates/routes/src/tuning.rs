//! Values that were fitted by measurement, and that another machine or load might want otherwise. A bad one makes requests
//! slow, and never an answer wrong.

/// When a second replica is asked.
pub mod hedging {
    use std::time::Duration;

    /// How long a replica that was slow or behind is asked last.
    pub const SHUN: Duration = Duration::from_millis(300);
    /// How many times as long a small request waits for a busy replica as for a silent one.
    pub const ROUNDS_FOR_THE_BUSY: u32 = 4;
    /// When all replicas are slow, second copies only make them slower. So each small request earns one credit, and a
    /// hedge costs this many unless it wins.
    pub const HEDGE_COST: u32 = 20;
    pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
    pub const MAX_HEDGE_DELAY: Duration = Duration::from_millis(50);
    /// About one fetch in so many is late enough for a second copy, and one step in so many. Credits allow one in so many.
    pub const LATE_FETCHES_ONE_IN: u32 = 12;
    pub const LATE_STEPS_ONE_IN: u32 = 20;
    pub const STRAGGLER_COST: u32 = 10;
    /// Timers are no finer than half of this.
    pub const MIN_STRAGGLING: Duration = Duration::from_millis(2);
}

/// When searches go to another zone than their own, since its replica is slow.
pub mod routing {
    use std::time::Duration;

    /// Its delay must be so many times another's, and longer by this much again.
    pub const SLOWER: u32 = 2;
    pub const NEGLIGIBLE_DELAY: Duration = Duration::from_millis(3);
    /// A call that waited for a frozen node says little of the next.
    pub const MAX_DELAY: Duration = Duration::from_millis(20);
    pub const DELAY_KEPT: Duration = Duration::from_secs(10);
    /// One call in so many still goes to it, to see if it has recovered. One that is late soon has a second copy.
    pub const TRIED_ONE_IN: u32 = 32;
    /// A node loses calls once its delay exceeds the usual one by a margin, and all of them at so many margins. The
    /// margin is this part of the usual delay, and at least so long.
    pub const MARGINS_TO_LOSE_ALL: f64 = 3.0;
    pub const MARGINS_IN_A_DELAY: u32 = 4;
    pub const MIN_MARGIN: Duration = Duration::from_millis(1);
}

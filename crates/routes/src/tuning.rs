//! Values that were fitted by measurement, and that another machine or load might want otherwise. A bad one makes requests
//! slow, and never an answer wrong.

/// When a second replica is asked.
pub mod hedging {
    use std::time::Duration;

    /// How long a replica that was slow or behind is asked last.
    pub const SHUN: Duration = Duration::from_millis(300);
    /// How many times as long a small request waits for a busy replica as for a silent one.
    pub const ROUNDS_FOR_THE_BUSY: u32 = 4;
    /// Each small request earns one credit, and a second copy costs this many.
    pub const HEDGE_COST: u32 = 10;
    pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
    pub const MAX_HEDGE_DELAY: Duration = Duration::from_millis(50);
    /// About one fetch in so many is late enough for a second copy, and one step in so many.
    /// journal/request-path/the-rig-and-the-tail.md has trials of others.
    pub const LATE_FETCHES_ONE_IN: u32 = 12;
    pub const LATE_STEPS_ONE_IN: u32 = 20;
    /// Timers are no finer than half of this.
    pub const MIN_LATENESS: Duration = Duration::from_millis(2);
    /// A pass that has run for so long assures its caller, and gets no second copy for being late.
    pub const DEAR: Duration = Duration::from_millis(2);
    /// It gets one after so long all the same, since it may have got stuck on a node that still answers pings.
    pub const ASSURED_FOR: Duration = Duration::from_secs(2);
}

/// When searches go to another zone than their own, since its replica is slow.
pub mod routing {
    use std::{ops::Range, time::Duration};

    /// Over about how many calls a mean is taken, and in what time it fades to a third.
    #[derive(Clone, Copy)]
    pub struct Memory {
        pub calls: f32,
        pub time: Duration,
    }

    /// A node that is 10 ms late is then tried two or three times a second.
    pub const EXCESS: Memory = Memory { calls: 32.0, time: Duration::from_secs(2) };
    pub const LINE: Memory = Memory { calls: 3.0, time: Duration::from_millis(150) };
    /// A call that waited for a frozen node says little of the next.
    pub const MAX_DELAY: Duration = Duration::from_millis(20);
    pub const MAX_LINE: Duration = Duration::from_millis(100);
    /// Only steps of less work count.
    pub const MAX_TELLING_WORK: Duration = Duration::from_millis(6);
    /// A replica is spare while its line is shorter than this.
    pub const SHORT_LINE: Duration = Duration::from_millis(3);
    /// A step that one replica has refused goes to each of the others, unless that has refused one within this time too.
    pub const REFUSAL_LASTS: Duration = Duration::from_millis(20);
    /// A busy replica is often late with a ping, but not so late.
    pub const OUT_AFTER: Duration = Duration::from_millis(200);
    /// In margins. So a node begins to lose calls when it is late by the one, and has lost all at the other.
    pub const HANDICAP: Range<f32> = 1.0..3.0;
    /// The margin is this part of the usual delay, and at least so long.
    pub const MARGINS_IN_A_DELAY: u32 = 4;
    pub const MIN_MARGIN: Duration = Duration::from_millis(1);
}

//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them. The prices in `epochal-edits` were fitted too, but they are rules, which
//! every replica must share.

/// When a replica is too busy for another step of a search.
pub mod scheduler {
    use std::time::Duration;

    /// A worker always has a second step at hand, so it does not idle while a slot changes hands.
    pub const SLOTS_PER_WORKER: usize = 2;
    /// Where memory is far short, steps mostly wait, off the workers. There are then so many times the slots.
    pub const WAITING_FOR_THE_DISK: usize = 4;
    /// How much later a pass is due for each moment that it has run.
    pub const SLOWDOWN: u32 = 4;
    /// A pass that no other step waits for yields its worker at one pause in so many, which is about every millisecond.
    pub const PAUSES_PER_YIELD: u32 = 4;
    /// How much earlier a brief step is due. It is more than [`OVERLOADED`], so passes are refused before they delay
    /// one.
    pub const HEAD_START: Duration = Duration::from_millis(100);
    /// Some round trips to another zone.
    pub const BUSY: Duration = Duration::from_millis(8);
    pub const OVERLOADED: Duration = Duration::from_millis(40);
    /// Such a line is looked at after each span. One whose shortest wait has fallen to this share since the last drains by itself.
    pub const SPAN: Duration = Duration::from_millis(500);
    pub const DRAINING: f64 = 0.95;
    /// Any other is an overload after two spans if the wait has stayed above this, and otherwise after so many.
    /// A gateway takes longer to find an overload, and then refuses searches whichever groups they need.
    pub const LONG_WAIT: Duration = Duration::from_millis(150);
    pub const SPANS_IF_MILD: u32 = 4;
    /// A few clients that each wait for their last answer make a line of at most so many steps. It stands, but never grows.
    pub const SHORT_LINE: usize = 8;
    /// A line of so much work is an overload at once. Much more, and those at its end would time out half done.
    pub const MAX_QUEUED_WORK: Duration = Duration::from_secs(1);
    /// The overload is over once nothing has been refused for this long, or so many more steps have found a short line than a long one.
    pub const CALM_STEPS: u32 = 64;
    pub const RECOVERY: Duration = Duration::from_secs(1);
    /// A step is meant to pause twenty times as often.
    pub const SLOW_STRETCH: Duration = Duration::from_millis(5);
    /// Ordinary searches of hundreds of millions of listings have a slow stretch every second, and need all of the
    /// workers.
    pub const COSTLY_STRETCH: Duration = Duration::from_millis(50);
    /// A burst of lesser stretches does as much harm as one that is slow or costly. So those of over a tenth of its length
    /// count as one, once they have taken so much of a span: of one worker's time if slow, and of all workers' if costly.
    pub const BURST_SPAN: Duration = Duration::from_millis(200);
    pub const BURST: Duration = Duration::from_millis(50);
    /// One costly search is seldom alone, so for this long after a slow stretch others are expected.
    pub const SLOW_SPELL: Duration = Duration::from_secs(1);
    /// Of the work that counts against a client, or against a shape of search.
    pub const HALF_LIFE: Duration = Duration::from_secs(1);
    /// Whoever has less is forgotten.
    pub const NEGLIGIBLE_WORK: Duration = Duration::from_micros(100);
    /// But a cheap pass is less than that, so what passes took is kept for so long in any case.
    pub const HALF_LIVES_OF_A_PROOF: u32 = 8;
    /// Light clients may have one of so many parts of the work, and light shapes another. The rest is left to the line, so
    /// that it moves.
    pub const LIGHT_PARTS: u32 = 3;
    /// A shape is cheap if so many of its passes take no longer than one of those that make most of the work.
    pub const CHEAP_PASSES_IN_A_USUAL_ONE: u32 = 4;
    /// To find who is light takes a sort of all their loads.
    pub const BAR_LASTS: Duration = Duration::from_millis(20);
    /// A spared step that has run for so long is not cheap after all, and takes its place in line.
    pub const MAX_SPARED_WORK: Duration = Duration::from_millis(20);
    /// Then another step has a turn, if one is waiting.
    pub const MAX_SPARED_IN_A_ROW: u32 = 3;
}

/// How long a read waits for an epoch that the replica is about to have.
pub mod reading {
    use std::time::Duration;

    /// The watermark moves when two replicas of three hold an epoch, so the third is often asked a moment too early.
    pub const BRIEF_WAIT: Duration = Duration::from_millis(12);
}

/// Where an epoch is applied.
pub mod applying {
    /// Larger records are applied on a thread of their own, so that searches need not wait.
    pub const INLINE_BYTES: usize = 24 << 10;
    /// So are those that turn out to cost more than this, which is a few milliseconds.
    pub const INLINE_COST: u64 = 8_000_000;
    /// A group applies a record of up to this much on the worker that fetched it. That is about ten milliseconds' work.
    pub const GROUP_INLINE_BYTES: usize = 512 << 10;
}

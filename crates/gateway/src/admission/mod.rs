//! Decides which requests a gateway takes on, so that past its capacity it refuses some and completes the rest.
//!
//! Reads and writes each have a [`Backlog`]. They use the same cores, but writes travel in batches and get what they
//! ask for, so it is reads that pile up when there is too much of either. A write is therefore refused whenever a read
//! would be, which cuts both by the same share, unless writes are no more frequent than before the trouble began.
//! That goes for the reads that groups refuse too, once those [`Refusals`] are widespread.

mod backlog;
mod patience;
mod refusals;
mod share;
pub mod starts;
pub mod turns;

use crate::admission::backlog::Backlog;
use crate::admission::refusals::Refusals;
use crate::admission::share::Promptness;
use epochal_coordinator::Roster;
use epochal_model::{Epoch, Error, ErrorKind, Quota};
use epochal_platform::Host;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

/// How long each kind may take during an overload.
const READ_TARGET: Duration = Duration::from_millis(75);
const WRITE_TARGET: Duration = Duration::from_millis(500);
const MAX_QUEUEING: Duration = Duration::from_millis(500);
/// About what a small request holds while it waits.
const REQUEST_BYTES: usize = 32 << 10;
const USUAL_MEMORY: Duration = Duration::from_secs(20);
/// How much of their usual rate writes may save up, or owe.
const USUAL_BURST: Duration = Duration::from_secs(1);

/// The kinds of request that are refused in an overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A search, or a fetch of documents.
    Read,
    /// Any number of writes.
    Write,
}

pub(crate) struct Admission {
    host: Host,
    door: Mutex<Door>,
}

/// A request's place in its backlog.
pub(crate) struct Ticket {
    admission: Arc<Admission>,
    work: Work,
    outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Unfinished,
    Finished,
    Lapsed(Epoch),
    RefusedByGroup { by_most: bool },
}

impl Admission {
    pub fn new(host: &Host) -> Arc<Admission> {
        Arc::new(Admission { host: host.clone(), door: Mutex::new(Door::new(host.now())) })
    }

    /// Keeps the backlogs told of how many gateways there are.
    pub async fn follow(self: Arc<Self>, mut rosters: watch::Receiver<Arc<Roster>>) {
        loop {
            let gateways = rosters.borrow_and_update().members().filter(|(_, member)| member.roles.gateway).count();
            self.door.lock().share_among(gateways);
            if rosters.changed().await.is_err() {
                return;
            }
        }
    }

    /// Takes note of what a round has found.
    pub fn observe_round(&self, watermark: Epoch, sealed: Epoch) {
        self.door.lock().promptness.observe(watermark, sealed, self.host.now());
    }

    pub fn admit(&self, work: Work, time: Duration) -> Result<(), Error> {
        let mut door = self.door.lock();
        if door.admits(work, time, self.host.now()) { Ok(()) } else { Err(overloaded()) }
    }

    /// The refusal for a write that has waited in vain, if that was behind too many others.
    pub fn overload_of_writes(&self) -> Option<Error> {
        self.door.lock().has_a_queue_of_writes(self.host.now()).then(overloaded)
    }

    /// How many such requests are in hand, and whether more are being refused.
    pub fn load(&self, work: Work) -> (usize, bool) {
        let mut door = self.door.lock();
        (door.backlog(work).in_hand(), door.backlog(work).is_shedding(self.host.now()))
    }

    /// Fails only if memory would run short, which takes a long stall or a flood.
    pub fn enter(self: &Arc<Self>, work: Work) -> Result<Ticket, Error> {
        let mut door = self.door.lock();
        let most = Quota::Requests.of(self.host.memory()) / REQUEST_BYTES;
        let backlog = door.backlog(work);
        if backlog.in_hand() >= most {
            return Err(ErrorKind::Overloaded.because(format!("{most} such requests are waiting at this gateway")));
        }
        backlog.enter();
        Ok(Ticket { admission: self.clone(), work, outcome: Outcome::Unfinished })
    }
}

fn overloaded() -> Error {
    ErrorKind::Overloaded.because("the cluster is being sent more than it can do; slow down")
}

impl Ticket {
    /// Waits in a queue. What piled up before an overload was recognised is refused as it comes out, so that it does
    /// not keep the replicas busy until it times out.
    pub async fn queue<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let Admission { host, door } = &*self.admission;
        let began = host.now();
        let reached = wait.await;
        let now = host.now();
        let is_too_late = now > began + MAX_QUEUEING && door.lock().backlog(self.work).is_shedding(now);
        if is_too_late { Err(overloaded()) } else { Ok(reached) }
    }

    /// Whether more such requests are in hand than can be finished in good time.
    pub fn is_in_backlog(&self) -> bool {
        self.admission.door.lock().backlog(self.work).is_standing()
    }

    /// How many such requests finish in a second.
    fn finishing_rate(&self) -> f64 {
        self.admission.door.lock().backlog(self.work).finishing_rate()
    }

    /// Takes note that a group has refused a step of this read, and whether most groups are refusing some.
    pub fn note_refusal(&mut self, by_most: bool) {
        self.outcome = Outcome::RefusedByGroup { by_most };
    }

    /// For a write that has run out of time, given the newest epoch that is known.
    pub fn lapse(mut self, epoch: Epoch) {
        self.outcome = Outcome::Lapsed(epoch);
    }

    /// Counts the request as work that got done, unless a group refused it.
    pub fn finish(mut self) {
        if self.outcome == Outcome::Unfinished {
            self.outcome = Outcome::Finished;
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut door = self.admission.door.lock();
        let now = self.admission.host.now();
        match self.outcome {
            Outcome::Unfinished => door.backlog(self.work).leave(),
            Outcome::Lapsed(epoch) => door.backlog(self.work).lapse(epoch, now),
            Outcome::Finished => door.finish(self.work, now),
            Outcome::RefusedByGroup { by_most } => door.end_refused_read(by_most, now),
        }
    }
}

struct Door {
    reads: Backlog,
    writes: Backlog,
    refusals: Refusals,
    promptness: Promptness,
    /// Writes a second while reads were not piling up.
    usual_writes: f64,
    /// How many more writes that rate allows now.
    allowance: f64,
    last_write: Duration,
}

impl Door {
    fn new(now: Duration) -> Door {
        let reads = Backlog::new(READ_TARGET, now);
        let writes = Backlog::new(WRITE_TARGET, now).may_surge();
        let (refusals, promptness) = Default::default();
        Door { reads, writes, refusals, promptness, usual_writes: 0.0, allowance: 0.0, last_write: now }
    }

    fn share_among(&mut self, gateways: usize) {
        self.reads.share_among(gateways);
        self.writes.share_among(gateways);
    }

    fn backlog(&mut self, work: Work) -> &mut Backlog {
        match work {
            Work::Read => &mut self.reads,
            Work::Write => &mut self.writes,
        }
    }

    fn finish(&mut self, work: Work, now: Duration) {
        self.backlog(work).finish(now);
        // Writes can starve reads altogether. If it is the other way round, a majority is missing.
        self.reads.see_progress(now);
        if work == Work::Read {
            self.refusals.note_read(false, now);
        }
    }

    /// Writes pile up in a stall too, which is an outage.
    fn has_a_queue_of_writes(&self, now: Duration) -> bool {
        self.writes.is_standing()
            || self.writes.is_shedding(now)
            || self.writes.is_long() && !self.promptness.is_late(now)
    }

    /// A flood at a few groups is no reason to refuse writes, however many of the reads it is.
    fn end_refused_read(&mut self, by_most_groups: bool, now: Duration) {
        self.reads.leave();
        self.refusals.note_read(by_most_groups, now);
    }

    fn admits(&mut self, work: Work, time: Duration, now: Duration) -> bool {
        let is_late = self.promptness.is_late(now);
        self.reads.steer(is_late, now);
        self.writes.steer(is_late, now);
        match work {
            Work::Read => !self.reads.refuses(now),
            Work::Write => {
                let is_usual = self.is_usual_write(now);
                // The count of refusals outlives a flood by a second, but with no read in hand there is none to make room for.
                let is_over_share = self.refusals.refuses_write(now) && self.reads.in_hand() > 0;
                let admitted =
                    !self.writes.refuses_within(time, now) && (is_usual || !(is_over_share || self.reads.refuses(now)));
                if admitted {
                    self.allowance -= 1.0;
                    self.refusals.note_write();
                }
                admitted
            }
        }
    }

    fn is_usual_write(&mut self, now: Duration) -> bool {
        let gap = now - std::mem::replace(&mut self.last_write, now);
        if !self.reads.is_standing() && !self.reads.is_shedding(now) && !self.refusals.are_widespread(now) {
            let kept = 1.0 / (1.0 + gap.div_duration_f64(USUAL_MEMORY));
            self.usual_writes = kept * (self.usual_writes + 1.0 / USUAL_MEMORY.as_secs_f64());
            self.allowance = 0.0;
        }
        let most = 2.0 + self.usual_writes * USUAL_BURST.as_secs_f64();
        self.allowance = (self.allowance + self.usual_writes * gap.as_secs_f64()).clamp(-most, most);
        self.allowance >= 1.0
    }
}

#[cfg(test)]
mod tests;

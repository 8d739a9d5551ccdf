//! Decides which requests a gateway takes on, so that past its capacity it refuses some and completes the rest.
//!
//! Reads and writes each have a [`Backlog`], whose room goes by the [`Pressure`] on the whole cluster. They use the same cores, but writes travel in batches and get what they
//! ask for, so it is reads that pile up when there is too much of either. A write is therefore refused whenever a read
//! would be, which cuts both by the same share, unless writes are no more frequent than before the trouble began.
//! That goes for the reads that groups refuse too, once those [`Refusals`] are widespread.

mod backlog;
mod pressure;
mod refusals;
mod share;
pub mod starts;
pub mod turns;

use crate::admission::backlog::{Backlog, Place, Room};
use crate::admission::pressure::Pressure;
use crate::admission::refusals::Refusals;
use crate::tuning::targets::{self, AMPLE_TIMEOUT, SHORTEST_TIMEOUT, TIMEOUTS_REMEMBERED};
use epochal_coordinator::Roster;
use epochal_model::{Error, ErrorKind, Quota};
use epochal_platform::Host;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{oneshot, watch};

pub(crate) use pressure::Round;

/// Nothing is charged for the replies to a short read while they are in transit.
const MEMORY_FOR_A_TURN: usize = 8 << 20;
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
    turn: Turn,
    outcome: Outcome,
}

enum Turn {
    None,
    Awaited(Place, oneshot::Receiver<()>),
    Taken,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Unfinished,
    Finished,
    RefusedByGroup { by_most: bool },
}

impl Admission {
    pub fn new(host: &Host) -> Arc<Admission> {
        Arc::new(Admission { host: host.clone(), door: Mutex::new(Door::new(host.memory(), host.now())) })
    }

    /// Keeps the backlogs told of how many gateways there are.
    pub async fn follow(self: Arc<Self>, mut rosters: watch::Receiver<Arc<Roster>>) {
        loop {
            let gateways = rosters.borrow_and_update().members().filter(|(_, member)| member.roles.gateway).count();
            self.door.lock().share_among(gateways, self.host.now());
            if rosters.changed().await.is_err() {
                return;
            }
        }
    }

    /// Takes note of what a round has found.
    pub fn observe_round(&self, round: Round) {
        self.door.lock().observe(round, self.host.now());
    }

    pub fn admit(&self, work: Work, time: Duration) -> Result<(), Error> {
        let mut door = self.door.lock();
        if door.admits(work, time, self.host.now()) { Ok(()) } else { Err(overloaded()) }
    }

    /// The refusal for a write that has waited in vain, if that was behind too many others.
    pub fn overload_of_writes(&self) -> Option<Error> {
        self.door.lock().has_a_queue_of_writes(self.host.now()).then(overloaded)
    }

    /// How much of its time a write must keep for what follows its sealing, given what the last ones have needed. Times vary more in an overload.
    pub fn margin(&self, usual: Duration) -> Duration {
        let door = self.door.lock();
        let transit = door.transit_in_overload(self.host.now()).or(door.writes.is_standing().then_some(usual));
        transit.map_or(usual, |transit| usual.max(transit).mul_f64(targets::TRANSITS_TO_BE_SEALED))
    }

    /// How many such requests are in hand, how many of those have their turn, and whether more are being refused.
    pub fn load(&self, work: Work) -> (usize, usize, bool) {
        let mut door = self.door.lock();
        let backlog = door.backlog(work);
        (backlog.in_hand(), backlog.running(), backlog.is_shedding(self.host.now()))
    }

    /// Fails only if memory would run short, which takes a long stall or a flood.
    pub fn enter(self: &Arc<Self>, work: Work) -> Result<Ticket, Error> {
        let mut door = self.door.lock();
        let most = Quota::Requests.of(self.host.memory()) / REQUEST_BYTES;
        let backlog = door.backlog(work);
        if backlog.in_hand() >= most {
            return Err(ErrorKind::Overloaded.because(format!("{most} such requests are waiting at this gateway")));
        }
        backlog.enter(self.host.now());
        Ok(Ticket { admission: self.clone(), work, turn: Turn::None, outcome: Outcome::Unfinished })
    }
}

fn overloaded() -> Error {
    ErrorKind::Overloaded.because("the cluster is being sent more than it can do; slow down")
}

impl Ticket {
    /// Waits in line. What piled up before an overload was recognised is refused, so that it does not keep the replicas busy until it times out.
    pub async fn take_turn(&mut self) -> Result<(), Error> {
        let Admission { host, door } = &*self.admission;
        let place = door.lock().backlog(self.work).take_turn(host.now());
        if let Some((place, called)) = place {
            self.turn = Turn::Awaited(place, called);
        }
        if let Turn::Awaited(_, called) = &mut self.turn {
            called.await.map_err(|_| overloaded())?;
        }
        self.turn = Turn::Taken;
        Ok(())
    }

    /// Whether more such requests are in hand than can be finished in good time.
    pub fn is_in_backlog(&self) -> bool {
        self.admission.door.lock().backlog(self.work).is_standing()
    }

    /// Takes note that a group has refused a step of this read, and whether most groups are refusing some.
    pub fn note_refusal(&mut self, by_most: bool) {
        self.outcome = Outcome::RefusedByGroup { by_most };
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
        let had_turn = match &mut self.turn {
            Turn::None => false,
            Turn::Awaited(place, called) => {
                door.backlog(self.work).leave_line(*place);
                called.try_recv().is_ok()
            }
            Turn::Taken => true,
        };
        match self.outcome {
            Outcome::Unfinished => door.backlog(self.work).leave(now),
            Outcome::Finished => door.finish(self.work, now),
            Outcome::RefusedByGroup { by_most } => door.end_refused_read(by_most, now),
        }
        if had_turn {
            door.backlog(self.work).end_turn();
        }
    }
}

struct Door {
    reads: Backlog,
    writes: Backlog,
    refusals: Refusals,
    pressure: Pressure,
    /// What most writes have lately come with.
    usual_timeout: Duration,
    /// Writes a second while reads were not piling up.
    usual_writes: f64,
    /// How many more writes that rate allows now.
    allowance: f64,
    last_write: Duration,
}

impl Door {
    fn new(memory: usize, now: Duration) -> Door {
        let pressure = Pressure::default();
        let [reads, writes] = rooms(&pressure, AMPLE_TIMEOUT, now);
        Door {
            reads: Backlog::new(Work::Read, reads, memory / MEMORY_FOR_A_TURN, now),
            writes: Backlog::new(Work::Write, writes, usize::MAX, now),
            refusals: Refusals::default(),
            pressure,
            usual_timeout: AMPLE_TIMEOUT,
            usual_writes: 0.0,
            allowance: 0.0,
            last_write: now,
        }
    }

    fn share_among(&mut self, gateways: usize, now: Duration) {
        self.reads.share.divide_among(gateways);
        self.writes.share.divide_among(gateways);
        self.revise_rooms(now);
    }

    fn observe(&mut self, round: Round, now: Duration) {
        let Some(look) = self.pressure.observe(round, self.usual_timeout, now) else { return };
        self.pressure.learn_unloaded(&look, self.writes.has_few(), self.writes.is_shedding(now), now);
        self.reads.steer(&look, now);
        self.writes.steer(&look, now);
        self.revise_rooms(now);
        // Requests that all time out while epochs go on are in no stall.
        if look.has_risen {
            self.writes.see_progress(now);
        }
        if look.has_risen && self.pressure.is_starved(now) {
            self.reads.see_progress(now);
        }
    }

    fn revise_rooms(&mut self, now: Duration) {
        let [reads, writes] = rooms(&self.pressure, self.usual_timeout, now);
        self.reads.allow(reads);
        self.writes.allow(writes);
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
        let is_busy = self.writes.is_long() || self.reads.is_shedding(now);
        self.writes.is_standing()
            || self.writes.is_shedding(now)
            || self.usual_timeout < targets::WRITE * 2 && self.pressure.is_too_slow_for(self.usual_timeout, now)
            || (is_busy || self.is_starved_by_requests(now)) && !self.pressure.is_stalled(now)
    }

    /// A network that comes and goes slows both epochs and rounds too. So it takes requests in hand to blame the clients.
    fn is_starved_by_requests(&self, now: Duration) -> bool {
        let piles_up = |backlog: &Backlog| backlog.is_long() || backlog.is_shedding(now);
        self.pressure.is_starved(now) && (piles_up(&self.reads) || piles_up(&self.writes))
    }

    /// The transit of epochs, if writes are being refused or the cluster is starved.
    fn transit_in_overload(&self, now: Duration) -> Option<Duration> {
        let is_overloaded = self.writes.is_shedding(now) || self.pressure.is_starved(now);
        // A longer one was a stall, and says nothing of the next.
        is_overloaded.then(|| self.pressure.transit(now).min(targets::WRITE))
    }

    /// A flood at a few groups is no reason to refuse writes, however many of the reads it is.
    fn end_refused_read(&mut self, by_most_groups: bool, now: Duration) {
        self.reads.leave(now);
        self.refusals.note_read(by_most_groups, now);
    }

    fn admits(&mut self, work: Work, time: Duration, now: Duration) -> bool {
        match work {
            Work::Read => !self.reads.refuses(now),
            Work::Write => {
                let others = self.usual_timeout * (TIMEOUTS_REMEMBERED - 1);
                self.usual_timeout = (others + time.clamp(SHORTEST_TIMEOUT, AMPLE_TIMEOUT)) / TIMEOUTS_REMEMBERED;
                let is_usual = self.is_usual_write(now);
                // The count of refusals outlives a flood by a second, but with no read in hand there is none to make room for.
                let is_over_share = self.refusals.refuses_write(now) && self.reads.in_hand() > 0;
                let is_overload = self.writes.is_shedding(now) || self.is_starved_by_requests(now);
                let transit = self.transit_in_overload(now).filter(|_| is_overload);
                let has_time = transit.is_none_or(|it| it.mul_f64(targets::TRANSITS_TO_ENTER) < time);
                let admitted =
                    has_time && !self.writes.refuses(now) && (is_usual || !(is_over_share || self.reads.refuses(now)));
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

/// For reads, and for writes that have so long a timeout.
fn rooms(pressure: &Pressure, timeout: Duration, now: Duration) -> [Room; 2] {
    let is_starved = pressure.is_starved(now);
    let queuing = targets::QUEUING.max(targets::QUEUING_IN_TRANSITS * pressure.unloaded);
    let is_ample = timeout > AMPLE_TIMEOUT * 3 / 4;
    let queuing = if is_ample { queuing } else { queuing.min(timeout.mul_f64(targets::QUEUING_IN_A_TIMEOUT)) };
    let ease = (2.0 - 2.0 * pressure.transit(now).div_duration_f64(queuing)).clamp(0.0, 1.0);
    let part = timeout.div_duration_f64(AMPLE_TIMEOUT);
    let target = (targets::WRITE + (targets::SLOW_WRITE - targets::WRITE).mul_f64(ease)).mul_f64(part);
    [
        Room { target: targets::READ, part: 1.0, ease: 0.0, is_starved },
        Room { target, part, ease: if is_ample { ease } else { 0.0 }, is_starved },
    ]
}

#[cfg(test)]
mod slow_writes;
#[cfg(test)]
mod tests;

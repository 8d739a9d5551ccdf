//! Shares a node's workers out among the steps of searches, and keeps those from crowding out everything else.
//!
//! Applying an epoch is a chain of short tasks, and so are feeds, reports and heartbeats. If every step were a runnable
//! task, each link of such a chain would wait behind all of them. So a step runs only while it has one of a few
//! [`Slot`]s, and the others wait here, where the runtime does not see them.
//!
//! Waiting steps go in the order in which they are *due*:
//!
//! - A brief step, such as a probe, is due before it arrives, since some pass is waiting for it.
//! - A pass is due when it arrives, and later by a multiple of the time that it has run. So cheap passes overtake
//!   a long one, but only those that come soon after it: it is slowed by at most that multiple, and never starved.
//!
//! How overdue the first in line is tells how long a new step would wait. Above [`BUSY`] the step is better off at
//! another replica. Above [`OVERLOADED`], in a line that [stands](overload), it is refused, as in CoDel, before any work has gone into it.
//!
//! That is for those who make the work. A step whose origin is light, by the [`shares`], is *spared* so long a line:
//! it is taken on, and goes ahead of the others. But a flood can pass for light by ever new shapes. So light clients go
//! before light shapes, as cheap shapes do, and the spared never have all the turns.

mod overload;
mod shares;

use crate::group::scheduler::overload::Overload;
use crate::group::scheduler::shares::Shares;
use crate::tuning::scheduler::{
    BURST, BURST_SPAN, BUSY, COSTLY_STRETCH, HEAD_START, MAX_QUEUED_WORK, MAX_SPARED_IN_A_ROW, MAX_SPARED_WORK,
    OVERLOADED, PAUSES_PER_YIELD, SHORT_LINE, SLOTS_PER_WORKER, SLOW_SPELL, SLOW_STRETCH, SLOWDOWN,
    WAITING_FOR_THE_DISK,
};
use epochal_platform::{TimeTaken, paging::is_memory_far_short};
use epochal_routes::messages::{Insistence, Origin};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::Instant;

/// The mean work of a step is over about so many.
const STEPS_REMEMBERED: u32 = 64;

/// The two kinds of step, and the three lines for those of either kind that are spared.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    Brief,
    Pass,
    LightClient,
    CheapShape,
    LightShape,
}

/// In the order in which they go.
const SPARED: [Class; 3] = [Class::LightClient, Class::CheapShape, Class::LightShape];

impl Class {
    pub fn is_spared(self) -> bool {
        SPARED.contains(&self)
    }
}

pub(crate) struct Scheduler(Mutex<State>);

struct State {
    workers: usize,
    taken_slots: usize,
    /// By [`Class`].
    queues: [BTreeMap<Place, oneshot::Sender<()>>; 5],
    mean_work: [Duration; 5],
    shares: Shares,
    /// How many spared steps have been called since any other was.
    spared_in_a_row: u32,
    arrivals: u64,
    overload: Overload,
    slow_until: Option<Instant>,
    nearly_slow: Burst,
    /// Until then, some workers are kept free of steps.
    costly_until: Option<Instant>,
    nearly_costly: Burst,
}

/// What some stretches have taken in this [`BURST_SPAN`], and when that began.
#[derive(Default)]
struct Burst(Option<(Duration, Instant)>);

impl Burst {
    /// Gives the new sum.
    fn add(&mut self, stretch: Duration, now: Instant) -> Duration {
        self.0.take_if(|(_, began)| now > *began + BURST_SPAN);
        let (sum, _) = self.0.get_or_insert((Duration::ZERO, now));
        *sum += stretch;
        *sum
    }
}

/// When a step is due, before any head start, and a number that breaks ties.
type Place = (Instant, u64);

/// A step that has been taken on. Its work counts against its origin when this is dropped, however it has ended.
pub(crate) struct Admitted<'a> {
    scheduler: &'a Scheduler,
    class: Class,
    origin: Origin,
    expected: Duration,
    /// That of its origin, with its line, if it was spared.
    light_load: Option<(Class, Duration)>,
    /// For how long it has run here.
    pub ran: Duration,
}

/// The right to run.
pub(crate) struct Slot<'a> {
    scheduler: &'a Scheduler,
    /// How often its step has paused with it.
    pauses: u32,
}

/// A place in line. It is given up if this is dropped.
struct Waiter<'a> {
    scheduler: &'a Scheduler,
    class: Class,
    place: Place,
    called: oneshot::Receiver<()>,
}

impl Scheduler {
    pub fn new(workers: usize) -> Scheduler {
        Scheduler(Mutex::new(State {
            workers,
            mean_work: Default::default(),
            shares: Shares::default(),
            spared_in_a_row: 0,
            taken_slots: 0,
            queues: Default::default(),
            arrivals: 0,
            overload: Overload::default(),
            slow_until: None,
            nearly_slow: Burst::default(),
            costly_until: None,
            nearly_costly: Burst::default(),
        }))
    }

    /// Decides whether a new step is taken on. If not, it gives the time that the step would have waited.
    pub fn admit(
        &self,
        class: Class,
        insistence: Insistence,
        origin: Origin,
        now: Instant,
    ) -> Result<Admitted<'_>, Duration> {
        let mut state = self.0.lock();
        let mut wait = state.expected_wait(class, now);
        let queued_work = state.queued_work(class);
        let is_overloaded = queued_work > MAX_QUEUED_WORK || state.overload.holds(now);
        if is_overloaded {
            // In a flood, very many steps can line up before the first of them is overdue.
            wait = wait.max(queued_work);
        }
        let is_declined = match insistence {
            Insistence::UnlessBusy => wait > BUSY,
            Insistence::UnlessOverloaded => is_overloaded && wait > OVERLOADED,
            Insistence::Always => false,
        };
        if is_overloaded {
            state.overload.note_arrival(wait, now);
        }
        let expected = state.shares.expect(origin, state.mean_work[class as usize]);
        let is_long = wait.max(queued_work) > OVERLOADED;
        let light_load = is_long.then(|| state.shares.light_load(origin, expected, now)).flatten();
        if is_declined && light_load.is_none() {
            return Err(wait);
        }
        state.shares.open(origin, expected, now);
        Ok(Admitted { scheduler: self, class, origin, expected, light_load, ran: Duration::ZERO })
    }

    /// Is told for how long a step ran in all.
    pub fn note_work(&self, class: Class, ran: Duration) {
        let mean = &mut self.0.lock().mean_work[class as usize];
        *mean = (*mean * (STEPS_REMEMBERED - 1) + ran) / STEPS_REMEMBERED;
    }

    /// Runs a step up to its next pause, and takes note if that was slow. Time that the kernel gave to other threads does not
    /// count, or every busy machine would seem to have slow steps. It adds any such time, or any wait for pages, to `stalls`.
    pub fn watch<T>(&self, stalls: &mut Duration, work: impl FnOnce() -> T) -> T {
        let (output, stretch) = TimeTaken::of(SLOW_STRETCH / 10, work);
        if let Some(TimeTaken { own_time, cpu_time, stalled }) = stretch {
            *stalls += stalled;
            self.note_stretch(own_time);
            self.note_cpu_time(cpu_time);
        }
        output
    }

    /// Is told for how long a step ran without a pause.
    fn note_stretch(&self, stretch: Duration) {
        if stretch > SLOW_STRETCH / 10 {
            let (mut state, now) = (self.0.lock(), Instant::now());
            if state.nearly_slow.add(stretch, now) > BURST || stretch > SLOW_STRETCH {
                state.slow_until = Some(now + SLOW_SPELL);
            }
        }
    }

    /// Is told how much of a core's time a stretch took. A slow one may only have been waiting for the disk.
    fn note_cpu_time(&self, time: Duration) {
        if time > COSTLY_STRETCH / 10 {
            let (mut state, now) = (self.0.lock(), Instant::now());
            if state.nearly_costly.add(time, now) > BURST * state.workers as u32 || time > COSTLY_STRETCH {
                state.costly_until = Some(now + SLOW_SPELL);
            }
        }
    }

    /// Whether steps have lately gone for long without a pause.
    fn are_steps_slow(&self, now: Instant) -> bool {
        self.0.lock().slow_until.is_some_and(|until| now < until)
    }

    /// Waits for a slot.
    pub async fn acquire(&self, class: Class, due: Instant) -> Slot<'_> {
        let waiter = {
            let mut state = self.0.lock();
            let is_free = state.taken_slots < state.slots();
            state.taken_slots += usize::from(is_free);
            (!is_free).then(|| self.enqueue(&mut state, class, due))
        };
        if let Some(waiter) = waiter {
            return waiter.wait().await;
        }
        let slot = Slot { scheduler: self, pauses: 0 };
        if self.are_steps_slow(Instant::now()) {
            // Steps that end without a pause would each find a slot free, and run one after another ahead of all else:
            // in the task that reads their connection, or else in the runtime's queue. This way the next ones wait in line.
            yield_now().await;
        }
        slot
    }

    fn enqueue(&self, state: &mut State, class: Class, due: Instant) -> Waiter<'_> {
        let (call, called) = oneshot::channel();
        state.arrivals += 1;
        let place = (due, state.arrivals);
        state.queues[class as usize].insert(place, call);
        Waiter { scheduler: self, class, place, called }
    }
}

/// When a pass is due again, after running for so long.
pub(crate) fn postpone(due: Instant, ran: Duration) -> Instant {
    due + SLOWDOWN * ran
}

impl State {
    fn first_due(&self, class: Class) -> Option<Instant> {
        self.queues[class as usize].first_key_value().map(|(&(due, _), _)| due)
    }

    fn first_spared(&self) -> Option<Class> {
        SPARED.into_iter().find(|&class| self.first_due(class).is_some())
    }

    fn expected_wait(&self, class: Class, now: Instant) -> Duration {
        let overdue = |class| self.first_due(class).map_or(Duration::ZERO, |due| now - due);
        match class {
            Class::Brief => overdue(Class::Brief).max(overdue(Class::Pass).saturating_sub(HEAD_START)),
            Class::Pass => overdue(Class::Brief).max(overdue(Class::Pass)),
            Class::LightClient | Class::CheapShape | Class::LightShape => overdue(class),
        }
    }

    /// About how long the steps that are ahead of a new one will take.
    fn queued_work(&self, class: Class) -> Duration {
        let of = |class: Class| self.mean_work[class as usize] * self.queues[class as usize].len() as u32;
        let passes = if class == Class::Pass { of(Class::Pass) } else { Duration::ZERO };
        (of(Class::Brief) + passes) / self.workers as u32
    }

    /// If every worker had a costly step in hand, each link of the chain that applies an epoch would wait for one.
    fn slots(&mut self) -> usize {
        self.costly_until.take_if(|until| *until <= Instant::now());
        let slots =
            if self.costly_until.is_some() { (self.workers * 2 / 3).max(1) } else { self.workers * SLOTS_PER_WORKER };
        if is_memory_far_short() { slots * WAITING_FOR_THE_DISK } else { slots }
    }

    /// Takes a slot back, and gives those that are free to the first in line.
    fn hand_on(&mut self) {
        assert!(self.taken_slots > 0, "a slot is given back once");
        self.taken_slots -= 1;
        while self.taken_slots < self.slots() {
            let other = match (self.first_due(Class::Brief), self.first_due(Class::Pass)) {
                (None, None) => None,
                (Some(brief), Some(pass)) if pass + HEAD_START < brief => Some(Class::Pass),
                (Some(_), _) => Some(Class::Brief),
                (None, Some(_)) => Some(Class::Pass),
            };
            let spared = self.first_spared().filter(|_| self.spared_in_a_row < MAX_SPARED_IN_A_ROW || other.is_none());
            let Some(class) = spared.or(other) else {
                return self.overload.note_short_line();
            };
            self.spared_in_a_row = if spared.is_some() { self.spared_in_a_row.saturating_add(1) } else { 0 };
            self.watch_for_overload(Instant::now());
            let (_, call) = self.queues[class as usize].pop_first().expect("it has a first");
            call.send(()).expect("a waiter leaves the queue before it stops listening");
            self.taken_slots += 1;
        }
    }

    fn watch_for_overload(&mut self, now: Instant) {
        let waiting: usize = self.queues.iter().map(BTreeMap::len).sum();
        match self.expected_wait(Class::Pass, now) {
            wait if waiting > SHORT_LINE && wait > OVERLOADED => self.overload.note_long_line(wait, now),
            _ => self.overload.note_short_line(),
        }
    }
}

impl Admitted<'_> {
    /// The line in which it waits, and when it is due there. Of those that are spared, the lightest go first.
    pub fn place(&self, due: Instant) -> (Class, Instant) {
        match self.light_load {
            Some((line, load)) if self.ran < MAX_SPARED_WORK => (line, due + load),
            _ => (self.class, due),
        }
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.scheduler.0.lock().shares.close(self.origin, self.class, self.expected, self.ran);
    }
}

impl<'a> Slot<'a> {
    /// Lets other tasks run, and the steps that are due before a pass is.
    ///
    /// A task that yields goes on only once its worker has run out of others, or has run many. So a pass that yielded at
    /// every pause would get a small part of a busy worker, however long it had waited. Its first pause always yields,
    /// since until then it holds up the requests behind it on its connection.
    pub async fn give_way(mut self, due: Instant) -> Slot<'a> {
        let scheduler = self.scheduler;
        let waiter = {
            let mut state = scheduler.0.lock();
            let is_first = state.taken_slots <= state.slots()
                && state.first_spared().is_none()
                && state.first_due(Class::Brief).is_none()
                && state.first_due(Class::Pass).is_none_or(|first| due <= first);
            (!is_first).then(|| scheduler.enqueue(&mut state, Class::Pass, due))
        };
        let Some(waiter) = waiter else {
            if self.pauses.is_multiple_of(PAUSES_PER_YIELD) {
                yield_now().await;
            }
            self.pauses += 1;
            return self;
        };
        drop(self);
        waiter.wait().await
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.scheduler.0.lock().hand_on();
    }
}

impl<'a> Waiter<'a> {
    async fn wait(mut self) -> Slot<'a> {
        (&mut self.called).await.expect("the scheduler outlives its waiters");
        let slot = Slot { scheduler: self.scheduler, pauses: 0 };
        // A worker that goes from one step straight to the next would seldom look at its sockets and timers.
        yield_now().await;
        slot
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if self.called.is_terminated() {
            return;
        }
        let mut state = self.scheduler.0.lock();
        if state.queues[self.class as usize].remove(&self.place).is_none() {
            // It was called, and never came for its slot.
            state.hand_on();
        }
    }
}

#[cfg(test)]
mod tests;

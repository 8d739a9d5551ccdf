//! A simulated process: tasks that can be frozen or killed together, and a clock of their own.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::machine::{FailPoint, Hardware, Mishap};
use super::socket;
use crate::system::{Listener, Priority, Process, Stream};

pub struct SimProcess {
    pub(super) hardware: Arc<Hardware>,
    this: Weak<SimProcess>,
    clock_origin: Duration,
    /// How far this clock moves in a true millisecond.
    clock_nanos_per_milli: u64,
    state: Mutex<State>,
    killed: Notify,
}

#[derive(Default)]
struct State {
    dead: bool,
    frozen: bool,
    /// By order of spawning.
    tasks: BTreeMap<u64, AbortHandle>,
    next_task: u64,
    /// Tasks that were woken during a freeze.
    held: Vec<Waker>,
    disk_operations_left: Option<u64>,
}

impl SimProcess {
    pub(super) fn new(hardware: Arc<Hardware>) -> Arc<SimProcess> {
        Arc::new_cyclic(|this| SimProcess {
            this: this.clone(),
            clock_origin: hardware.fate.millis(1_000_000_000),
            clock_nanos_per_milli: 990_000 + hardware.fate.below(20_001) as u64,
            hardware,
            state: Mutex::default(),
            killed: Notify::new(),
        })
    }

    fn this(&self) -> Arc<SimProcess> {
        self.this.upgrade().expect("a process is only ever held in an Arc")
    }

    pub fn is_alive(&self) -> bool {
        !self.state.lock().dead
    }

    pub fn check_alive(&self) -> io::Result<()> {
        if self.is_alive() { Ok(()) } else { Err(io::Error::other("the process has been killed")) }
    }

    pub async fn ended(&self) {
        if self.is_alive() {
            self.killed.notified().await;
        }
    }

    pub fn kill(&self) {
        let last = std::mem::replace(&mut *self.state.lock(), State { dead: true, ..State::default() });
        self.hardware.network.close_all(self.hardware.id);
        last.tasks.values().for_each(AbortHandle::abort);
        self.killed.notify_waiters();
    }

    pub fn set_frozen(&self, frozen: bool) {
        let mut state = self.state.lock();
        state.frozen = frozen;
        // Which task runs first after a thaw is a race worth exploring.
        while !frozen && !state.held.is_empty() {
            let next = self.hardware.fate.below(state.held.len());
            state.held.swap_remove(next).wake();
        }
    }

    pub fn crash_after(&self, disk_operations: u64) {
        self.state.lock().disk_operations_left = Some(disk_operations);
    }

    /// Comes before each change to the disk. A job cannot be stopped half-way, so the rest of one that crashes here
    /// runs on with a disk that only gives errors, and no task is left to see its result.
    pub fn begin_disk_operation(&self) -> io::Result<()> {
        let left = self.state.lock().disk_operations_left;
        match left {
            Some(0) => self.kill(),
            Some(left) => self.crash_after(left - 1),
            None => {}
        }
        self.check_alive()
    }

    fn poll_task(&self, task: &mut BoxFuture<'static, ()>, cx: &mut Context) -> Poll<()> {
        let mut state = self.state.lock();
        if state.dead {
            return Poll::Ready(());
        }
        if state.frozen {
            state.held.push(cx.waker().clone());
            return Poll::Pending;
        }
        drop(state);
        let _running = self.hardware.span.enter();
        catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(cx))).unwrap_or_else(|panic| {
            self.caught_panic(panic);
            Poll::Ready(())
        })
    }
}

/// A task's entry in its process, which goes when the task ends or is aborted.
struct Registration {
    process: Arc<SimProcess>,
    id: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let _handle = self.process.state.lock().tasks.remove(&self.id);
    }
}

impl Process for SimProcess {
    #[expect(clippy::disallowed_methods, reason = "this is what `Host::spawn` does in a simulation")]
    fn spawn(&self, mut task: BoxFuture<'static, ()>) -> AbortHandle {
        let mut state = self.state.lock();
        state.next_task += 1;
        let id = state.next_task;
        drop(state);
        let registration = Registration { process: self.this(), id };
        let handle = tokio::spawn(poll_fn(move |cx| {
            let Registration { process, .. } = &registration;
            process.poll_task(&mut task, cx)
        }));
        self.state.lock().tasks.insert(id, handle.abort_handle());
        handle.abort_handle()
    }

    /// Machines differ in this, so that replicas' digests compare what one thread makes with what several do.
    fn parallelism(&self) -> usize {
        1 + self.hardware.id % 2
    }

    fn run_in_parallel(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..count).rev().for_each(job);
    }

    fn start_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>) {
        let fate = &self.hardware.fate;
        let slowness = self.hardware.drive.lock().delay / 2;
        let work = match priority {
            Priority::Normal => fate.latency(),
            Priority::Low | Priority::Idle | Priority::Steady => fate.millis(50),
        };
        let delay = work + slowness + fate.millis(slowness.as_millis() as usize);
        let hardware = self.hardware.clone();
        self.spawn(Box::pin(async move {
            tokio::time::sleep(delay).await;
            hardware.starvation.lock().is_on_spare_cores = matches!(priority, Priority::Idle);
            job();
            hardware.starvation.lock().is_on_spare_cores = false;
        }));
    }

    /// A job runs all at once, after a delay that stands for all the time that it takes.
    fn rest(&self, _: Duration) {}

    fn is_starved(&self) -> bool {
        let mut starvation = self.hardware.starvation.lock();
        let Some(looks) = starvation.looks_left.filter(|_| starvation.is_on_spare_cores) else { return false };
        starvation.looks_left = looks.checked_sub(1);
        looks == 0
    }

    fn caught_panic(&self, panic: Box<dyn Any + Send>) {
        if !panic.is::<Mishap>() {
            self.hardware.fate.fail(panic);
        }
    }

    fn computing_time(&self) -> Duration {
        *self.hardware.computing_time.lock()
    }

    fn fail_point(&self, place: &dyn Display, number: u64) -> io::Result<()> {
        let is_here = |at: &FailPoint| at.number == number && place.to_string() == at.place;
        let Some(FailPoint { mishap, .. }) = self.hardware.fail_point.lock().clone().filter(is_here) else {
            return Ok(());
        };
        match mishap {
            Mishap::Error => {}
            Mishap::Panic => resume_unwind(Box::new(mishap)),
            Mishap::Death => self.kill(),
        }
        Err(io::Error::other("a fail point"))
    }

    fn now(&self) -> Duration {
        let millis = self.hardware.fate.elapsed().as_millis() as u64;
        self.clock_origin + Duration::from_nanos(millis * self.clock_nanos_per_milli)
    }

    fn wall_clock(&self) -> Duration {
        self.hardware.wall_clock.lock().read_at(self.hardware.fate.elapsed())
    }

    fn random(&self) -> u64 {
        self.hardware.fate.random()
    }

    fn expose(&self, bytes: Bytes) -> Bytes {
        let mut bad_bit = self.hardware.bad_bit.lock();
        if bad_bit.buffers_left == 0 || bytes.is_empty() {
            return bytes;
        }
        bad_bit.buffers_left -= 1;
        let mut spoilt = bytes.to_vec();
        spoilt[bad_bit.place / 8 % bytes.len()] ^= 1 << (bad_bit.place % 8);
        spoilt.into()
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move { socket::listen(self.this(), address) })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(socket::connect(self.this(), address))
    }

    fn reach<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { self.connect(address).await.map(drop) })
    }
}

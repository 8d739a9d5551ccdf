//! Runs the steps of searches.
//!
//! A pass may take milliseconds, and wait for other groups. It runs as an ordinary task that pauses often, so it ends
//! with its search's timeout, and holds up no other work for long. It keeps its snapshot throughout, but has a slot of
//! the [`scheduler`] only while it has something to do. What it runs from one pause to the next is a *stretch*.
//!
//! The search itself is [`epochal_search::answer`]. [`Running`] is its way to the other groups.

use crate::group::scheduler::{self, Admitted, Class, Scheduler, Slot};
use crate::replica::{Replica, refusal_for};
use epochal_compat::ClusterVersion;
use epochal_events::{Event, emit};
use epochal_model::{Account, Error, ErrorKind, GroupId, IndexId, Pool, ReplicaSet};
use epochal_platform::paging::is_memory_far_short;
use epochal_platform::{Deadline, off_the_workers, rpc::assure_caller};
use epochal_routes::messages::{Insistence, Refusal, RunStep, StepReply};
use epochal_routes::{DEAR, Hedge, Routes};
use epochal_routes::{Phase, Timing};
use epochal_search::{Answer, FilterCache, Peers, Step};
use epochal_store::{OutOfTime, read_within};
use futures::FutureExt;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// A step that goes so long without a pause is costlier than it looked.
const MAX_SHORT_STRETCH: Duration = Duration::from_millis(50);

pub(crate) async fn run_step(
    routes: &Routes,
    scheduler: &Scheduler,
    filters: &FilterCache,
    pool: &Arc<Pool>,
    replica: &Replica,
    request: RunStep,
) -> Result<StepReply, Refusal> {
    let arrived = Instant::now();
    let class = if request.step.is_pass() { Class::Pass } else { Class::Brief };
    let admitted = scheduler.admit(class, request.insistence, request.origin.0, arrived).map_err(Refusal::Busy)?;

    let running = Running {
        routes,
        scheduler,
        filters,
        replica,
        request: &request,
        deadline: Deadline::after(request.time_left),
        account: pool.open_for_step(request.is_long),
        is_long: AtomicBool::new(request.is_long),
        is_collected: AtomicBool::new(false),
        has_assured: AtomicBool::new(request.is_range.0),
        ranges: AtomicUsize::new(0),
        has_sent_a_range_away: AtomicBool::new(false),
        state: Mutex::new(State::new(admitted, arrived)),
    };
    let mut stalls = Duration::ZERO;
    // By the time of this refusal, the gateway has given up too.
    let answer = timeout_at(running.deadline.instant(), running.run(&mut stalls)).await.map_err(|_| Refusal::Behind)?;
    if running.is_collected.load(Relaxed) {
        return Err(Refusal::Collected);
    }
    let mut state = running.state.lock();
    state.end(Phase::Working);
    // Its callers then send their steps to its peers, while this replica pages or other work takes its cores.
    state.timing.count_as_waiting(stalls);
    if state.slot.is_some() {
        scheduler.note_work(class, state.admitted.ran);
    }
    Ok(StepReply { answer: answer?, timing: state.timing, work: state.admitted.ran + state.others_ran })
}

/// Runs a stretch that will wait for the disk. Each that leaves the workers takes a thread, for which the allocator keeps memory.
fn aside_if_few_are<T>(stretch: impl FnOnce() -> T) -> T {
    static THREADS: Semaphore = Semaphore::const_new(16);
    match THREADS.try_acquire() {
        Ok(_thread) => off_the_workers(stretch),
        Err(_) => stretch(),
    }
}

/// One step on its way.
struct Running<'a> {
    routes: &'a Routes,
    scheduler: &'a Scheduler,
    filters: &'a FilterCache,
    replica: &'a Replica,
    request: &'a RunStep,
    deadline: Deadline,
    account: Account,
    /// Whether it runs off the workers. The gateway may say so, or it may turn out on the way.
    is_long: AtomicBool,
    /// Set when another group says that the epoch has been collected.
    is_collected: AtomicBool,
    /// Whether its caller knows that it is dear, and so sends no second copy.
    has_assured: AtomicBool,
    /// How many ranges it has dealt out among the replicas.
    ranges: AtomicUsize,
    has_sent_a_range_away: AtomicBool,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    slot: Option<Slot<'a>>,
    /// Its place in the scheduler's line.
    due: Instant,
    /// It has the work that was done here. The timing has that of the step's ranges too.
    admitted: Admitted<'a>,
    /// For how long the steps that it asked for have run, all together.
    others_ran: Duration,
    /// The steps that it is waiting for.
    asked: usize,
    timing: Timing,
    phase_began: Instant,
}

impl<'a> State<'a> {
    fn new(admitted: Admitted<'a>, now: Instant) -> Self {
        State {
            slot: None,
            due: now,
            admitted,
            others_ran: Duration::ZERO,
            asked: 0,
            timing: Timing::default(),
            phase_began: now,
        }
    }

    /// Puts the time since the last phase down to this one, and tells how long that was.
    fn end(&mut self, phase: Phase) -> Duration {
        let now = Instant::now();
        let lasted = now - std::mem::replace(&mut self.phase_began, now);
        self.timing.add(phase, lasted);
        match phase {
            Phase::Working => {
                self.admitted.ran += lasted;
                self.due = scheduler::postpone(self.due, lasted);
            }
            // It keeps its place in line, but is no more overdue for having waited for something else.
            Phase::Epoch => self.due += lasted,
            _ => {}
        }
        lasted
    }

    /// Likewise for the time spent waiting for other steps, of which this is the timing of the last.
    fn end_asking(&mut self, last: Timing) {
        let now = Instant::now();
        let lasted = now - std::mem::replace(&mut self.phase_began, now);
        self.timing = self.timing.then(last.fill(Phase::Probes, lasted));
        self.due += lasted;
    }
}

impl Running<'_> {
    async fn run(&self, stalls: &mut Duration) -> Result<Result<Answer, Error>, Refusal> {
        let Running { replica, request, .. } = *self;
        if replica.progress.borrow().applied < request.epoch {
            replica.reach_soon(request.epoch).await?;
            self.state.lock().end(Phase::Epoch);
        }
        replica.ready()?;
        let spread = async {
            if !request.step.is_a_look_up() {
                replica.host.spread().await;
            }
        };
        self.resume(spread).await;
        let snapshot = replica.snapshot(request.index, request.epoch).await?;

        let mut step = pin!(epochal_search::answer(&snapshot, request.group, &request.step, self));
        // Each stretch of the step's work is a read of the store, which damage or huge arrays may cut short.
        let mut advance = |cx: &mut Context| {
            let time = if self.is_long() { self.deadline.left() } else { MAX_SHORT_STRETCH };
            let stretch = || read_within(time, || replica.store.read(|| step.as_mut().poll(cx)));
            match replica.host.count_as_step(stretch) {
                Ok(Ok(Poll::Ready(answer))) => Poll::Ready(Ok(answer)),
                Ok(Ok(Poll::Pending)) => {
                    // Parts of a step run side by side. One may have left a slot here that another, or its probe, is waiting for.
                    self.state.lock().slot = None;
                    Poll::Pending
                }
                Ok(Err(damage)) => Poll::Ready(Err(refusal_for(damage))),
                Err(OutOfTime) if self.deadline.has_passed() => Poll::Ready(Err(Refusal::Behind)),
                // As if it needed too much memory, so the gateway sends it again as a long step.
                Err(OutOfTime) => Poll::Ready(Ok(Err(ErrorKind::OverBudget.because("a short step took too long")))),
            }
        };
        let waits_for_the_disk = is_memory_far_short();
        if waits_for_the_disk {
            tokio::task::yield_now().await;
        }
        let while_short = poll_fn(|cx| match self.is_long() {
            true => Poll::Ready(None),
            false if waits_for_the_disk => aside_if_few_are(|| self.scheduler.watch(stalls, || advance(cx))).map(Some),
            false => self.scheduler.watch(stalls, || advance(cx)).map(Some),
        });
        if let Some(answer) = while_short.await {
            return answer;
        }
        // A handler first runs in the task that reads its connection, which also brings the calls for the watermark.
        tokio::task::yield_now().await;
        // No turn is held while the step waits for another group, which may be waiting for this one.
        loop {
            let turn = replica.steps_aside.acquire().await;
            if let Poll::Ready(answer) = poll_fn(|cx| Poll::Ready(off_the_workers(|| advance(cx)))).await {
                return answer;
            }
            drop(turn);
            futures::pending!();
        }
    }

    fn is_long(&self) -> bool {
        self.is_long.load(Relaxed)
    }

    fn assure_caller(&self) {
        if !self.has_assured.swap(true, Relaxed) {
            assure_caller();
        }
    }

    /// Waits until the step may run: for a slot, and for whatever must come after that.
    async fn resume(&self, with_slot: impl Future<Output = ()>) {
        let (slot, (class, due)) = {
            let mut state = self.state.lock();
            (state.slot.take(), state.admitted.place(state.due))
        };
        let slot = match slot {
            // It runs off the workers, and might keep a slot for long without pausing.
            _ if self.is_long() => None,
            Some(slot) if class.is_spared() => tokio::task::yield_now().map(|()| Some(slot)).await,
            Some(slot) => Some(slot.give_way(due).await),
            None => Some(self.scheduler.acquire(class, due).await),
        };
        with_slot.await;
        self.state.lock().end(Phase::ReplicaQueue);
        self.replica.host.take_time().await;
        self.state.lock().slot = slot;
    }

    async fn send(&self, group: GroupId, step: Step) -> StepReply {
        let RunStep { epoch, is_long, .. } = *self.request;
        let is_range = step.is_pass();
        let hedge = if is_range {
            self.assure_caller();
            let earlier = self.ranges.fetch_add(1, Relaxed);
            // Each replica in turn gives half of its workers, which leaves the others to cheap searches.
            Hedge::Range(earlier / self.replica.host.workers().div_ceil(2))
        } else if is_long {
            Hedge::IfSilent
        } else {
            Hedge::Soon
        };
        // To refuse one range would waste the others.
        let insistence = if is_range { Insistence::Always } else { Insistence::UnlessOverloaded };
        let silent_nodes = self.request.silent_nodes.clone();
        silent_nodes.iter().for_each(|&node| self.routes.shun(ReplicaSet::Group(group), node));
        let time_left = self.deadline.left();
        let mut request = RunStep { group, step, time_left, insistence, silent_nodes, ..*self.request };
        let leaves = || self.has_sent_a_range_away.store(true, Relaxed);
        let reply = self.routes.run_step_noting(&mut request, hedge, leaves).await.unwrap_or_else(|| {
            self.is_collected.store(true, Relaxed);
            let error = ErrorKind::Unavailable.because(format!("group {} has collected epoch {epoch}", group.0));
            StepReply { answer: Err(error), timing: Timing::default(), work: Duration::ZERO }
        });
        StepReply { timing: if is_range { reply.timing } else { reply.timing.of_probe() }, ..reply }
    }
}

impl Peers for Running<'_> {
    /// A pass asks for several steps at once, and goes on only when it has all their answers.
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        emit(Event::GroupProbed);
        {
            let mut state = self.state.lock();
            if state.asked == 0 {
                state.end(Phase::Working);
                state.slot = None;
            }
            state.asked += 1;
        }
        let StepReply { answer, timing, work } = self.send(group, step).await;
        let is_last = {
            let mut state = self.state.lock();
            state.asked -= 1;
            state.others_ran += work;
            if state.asked == 0 || answer.is_err() {
                state.end_asking(timing);
            }
            state.asked == 0
        };
        if is_last && answer.is_ok() {
            self.resume(async {}).await;
        }
        answer
    }

    fn account(&self) -> &Account {
        &self.account
    }

    fn index(&self) -> IndexId {
        self.request.index
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.routes.cluster_version()
    }

    fn filters(&self) -> &FilterCache {
        self.filters
    }

    fn has_kept_its_ranges(&self) -> bool {
        !self.has_sent_a_range_away.load(Relaxed)
    }

    async fn pause(&self) {
        let (stretch, ran) = {
            let mut state = self.state.lock();
            (state.end(Phase::Working), state.admitted.ran)
        };
        if ran > DEAR {
            self.assure_caller();
        }
        if stretch > MAX_SHORT_STRETCH {
            self.is_long.store(true, Relaxed);
        }
        if self.is_long() {
            self.state.lock().slot = None;
            tokio::task::yield_now().await;
        }
        self.resume(async {}).await;
    }
}

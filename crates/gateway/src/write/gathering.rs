//! Gathers small requests into batches.
//!
//! The leader paces bulks for the sake of edits, and a batch waits as a whole. So each of the two kinds has a queue of its own.

use crate::Shared;
use crate::tuning::batches::{FULL_BATCH_BYTES, SMALL_BATCHES_AT_ONCE};
use crate::write::batch::BatchTask;
use crate::write::timing::Timing;
use crate::write::{Queue, Request, portion_of};
use epochal_model::cost::MAX_COST_OF_AN_EDIT;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// The requests of one kind that wait for a batch.
#[derive(Default)]
pub(super) struct Gathering {
    requests: Mutex<VecDeque<Request>>,
    arrived: Notify,
    pub timing: Timing,
}

impl Queue {
    pub(super) fn gathering_for(&self, request: &Request) -> &Gathering {
        if request.is_an_edit() { &self.edits } else { &self.bulks }
    }
}

impl Request {
    pub(super) fn is_an_edit(&self) -> bool {
        portion_of(self.writes.len(), self.size.bytes).usual_cost() <= MAX_COST_OF_AN_EDIT
    }
}

impl Gathering {
    pub fn add(&self, request: Request) {
        self.requests.lock().push_back(request);
        self.arrived.notify_one();
    }

    /// The first requests, if there are any, and if `must_be_full` only if they fill a batch.
    fn take(&self, must_be_full: bool) -> Option<Vec<Request>> {
        let mut requests = self.requests.lock();
        let mut bytes = 0;
        let fills = requests.iter().position(|request| {
            bytes += request.size.bytes;
            bytes >= FULL_BATCH_BYTES
        });
        let count = fills.map(|last| last + 1).or((!must_be_full).then_some(requests.len()))?;
        (count > 0).then(|| requests.drain(..count).collect())
    }
}

pub(crate) fn start_forming_batches(gateway: &Arc<Shared>) {
    for queue in [&gateway.queue.edits, &gateway.queue.bulks] {
        gateway.host.spawn(form_batches(gateway.clone(), queue.clone())).detach();
    }
}

/// Turns a queue into batches. A full one leaves at once. One that is not full needs a *turn*, which it holds until it is sealed or
/// the next is due. So the longer epochs take, the more requests a batch holds. Its [`Timing`] has it gather for as much of that
/// time as it can.
async fn form_batches(gateway: Arc<Shared>, queue: Arc<Gathering>) {
    let coordinator = &gateway.coordinator;
    let mut turns = Arc::new(Semaphore::new(1));
    let mut turn = None;
    // The turns that have lapsed, of batches that may still be on their way.
    let mut lapsed = Vec::<Arc<Semaphore>>::new();
    let (mut is_on_time, mut lapses) = (true, None);
    loop {
        while let Some(requests) = queue.take(true) {
            gateway.host.spawn(BatchTask::run(gateway.clone(), requests, None)).detach();
        }
        if let Some(requests) = turn.as_ref().and_then(|_| queue.take(false)) {
            lapses = queue.timing.later_departure(coordinator.next_seal(), Instant::now(), is_on_time);
            let round = queue.timing.begin_round();
            gateway.host.spawn(run_round(gateway.clone(), queue.clone(), round, requests, turn.take())).detach();
        }
        // A turn that is left has found no request.
        is_on_time = turn.is_none();
        tokio::select! {
            biased;
            granted = next_turn(&gateway, &queue, &turns), if turn.is_none() => turn = granted,
            Some(()) = OptionFuture::from(lapses.map(sleep_until)), if turn.is_none() => {
                lapses = None;
                lapsed.retain(|turn| turn.available_permits() == 0);
                if lapsed.len() + 1 < SMALL_BATCHES_AT_ONCE && !coordinator.is_hasty() {
                    lapsed.push(std::mem::replace(&mut turns, Arc::new(Semaphore::new(1))));
                }
            }
            () = queue.arrived.notified() => {}
        }
    }
}

async fn run_round(
    gateway: Arc<Shared>,
    queue: Arc<Gathering>,
    round: u64,
    requests: Vec<Request>,
    turn: Option<OwnedSemaphorePermit>,
) {
    let clients = requests.len();
    BatchTask::run(gateway.clone(), requests, turn).await;
    let waiting = queue.requests.lock().len();
    queue.timing.end_round(round, waiting + clients);
    if gateway.coordinator.is_hasty() {
        queue.arrived.notify_one();
    }
}

async fn next_turn(gateway: &Shared, queue: &Gathering, turns: &Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
    let turn = turns.clone().acquire_owned().await.ok();
    let waiting = queue.requests.lock().len();
    let departure = match gateway.coordinator.is_hasty() {
        true => queue.timing.departure_in_haste(waiting),
        false => queue.timing.departure(gateway.coordinator.next_seal()),
    };
    if let Some(departure) = departure.filter(|&departure| departure > Instant::now()) {
        sleep_until(departure).await;
    }
    turn
}

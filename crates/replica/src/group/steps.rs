//! Runs the steps of searches.
//!
//! A pass may take milliseconds, and wait for other groups. It runs as an ordinary task that pauses often, so it ends
//! with its search's timeout, and holds up no other work for long. It keeps its snapshot throughout.

use crate::messages::{Refusal, RunStep};
use crate::replica::Replica;
use crate::routes::{Hedge, Routes};
use epochal_model::{Error, ErrorKind, GroupId, ReplicaSet};
use epochal_platform::{Deadline, off_the_workers};
use epochal_search::{Answer, Peers, Step};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use tokio::time::timeout_at;

pub(crate) async fn run_step(
    routes: &Routes,
    replica: &Replica,
    request: RunStep,
) -> Result<Result<Answer, Error>, Refusal> {
    let deadline = Deadline::after(request.time_left);
    replica.host.spread().await;
    replica.pause.wait_out().await;
    let snapshot = replica.snapshot(request.index, request.epoch).await?;

    let peers = Surroundings { routes, replica, request: &request, deadline, is_collected: AtomicBool::new(false) };
    let mut step = pin!(epochal_search::answer(&snapshot, request.group, &request.step, &peers));
    // Each stretch of the step's work is a read of the store, which damage may cut short.
    let mut advance = |cx: &mut Context| match replica.store.read(|| step.as_mut().poll(cx)) {
        Ok(progress) => progress.map(Ok),
        Err(damage) => Poll::Ready(Err(Refusal::from(damage))),
    };
    let run = async {
        if !request.is_long {
            return poll_fn(advance).await;
        }
        // No turn is held while the step waits for another group, which may be waiting for this one.
        loop {
            let turn = replica.steps_aside.acquire().await;
            if let Poll::Ready(answer) = poll_fn(|cx| Poll::Ready(off_the_workers(|| advance(cx)))).await {
                return answer;
            }
            drop(turn);
            futures::pending!();
        }
    };
    // By the time of this refusal, the gateway has given up too.
    let answer = timeout_at(deadline.instant(), run).await.map_err(|_| Refusal::Behind)?;
    if peers.is_collected.load(Relaxed) { Err(Refusal::Collected) } else { answer }
}

struct Surroundings<'a> {
    routes: &'a Routes,
    replica: &'a Replica,
    request: &'a RunStep,
    deadline: Deadline,
    /// Set when another group says that the epoch has been collected.
    is_collected: AtomicBool,
}

impl Peers for Surroundings<'_> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        tracing::trace!("a pass asks another group");
        let RunStep { index, epoch, is_long, .. } = *self.request;
        let hedge = if is_long || step.is_pass() { Hedge::IfSilent } else { Hedge::Soon };
        let silent_nodes = self.request.silent_nodes.clone();
        silent_nodes.iter().for_each(|&node| self.routes.shun(ReplicaSet::Group(group), node));
        let request = RunStep { group, index, epoch, step, time_left: self.deadline.left(), is_long, silent_nodes };
        self.routes.ask(ReplicaSet::Group(group), &request, hedge).await.unwrap_or_else(|| {
            self.is_collected.store(true, Relaxed);
            Err(ErrorKind::Unavailable.because(format!("group {} has collected epoch {epoch}", group.0)))
        })
    }

    async fn pause(&self) {
        tokio::task::yield_now().await;
        self.replica.pause.wait_out().await;
    }
}

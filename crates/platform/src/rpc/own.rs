//! The calls that a process makes to itself.
//!
//! The caller runs the handler until it first waits, just as a connection would. So a search whose replicas are all on its
//! gateway's node is one task, which stays on one core and wakes no other.
//!
//! The reply is handed over as it is. The request is copied through its encoding, so that a handler never sees the parts of
//! a request that are not sent.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::coop;

use super::frame::{self, HEADER_BYTES, Header, Kind};
use super::server::{TIME_SLICE, not_served};
use super::{Error, IfDropped, Request, Rpc, body};
use crate::{Task, copying};

/// The runtime makes a task yield once it has used so many units of its budget.
const BUDGET: u32 = 128;

thread_local!(static IS_IN_OWN_CALL: Cell<bool> = const { Cell::new(false) });

tokio::task_local! {
    /// Is set once the running handler has [assured](super::assure_caller) its caller.
    pub static IS_ASSURED: Arc<AtomicBool>;
}

pub type Handler<R> = Box<dyn Fn(R) -> BoxFuture<'static, <R as Request>::Reply> + Send + Sync>;

/// Whether this is a handler that its caller is running.
pub fn is_in_own_call() -> bool {
    IS_IN_OWN_CALL.get()
}

/// How such a call stands.
pub enum Outcome<T> {
    Known(Option<Result<T, Error>>),
    Awaited { reply: oneshot::Receiver<T>, is_assured: Arc<AtomicBool>, _cancelled_with_it: Option<Task> },
}

impl<T> Outcome<T> {
    pub fn poll(&mut self, cx: &mut Context) -> Poll<Result<T, Error>> {
        match self {
            Outcome::Known(outcome) => Poll::Ready(outcome.take().expect("a call is not polled after its end")),
            Outcome::Awaited { reply, .. } => reply.poll_unpin(cx).map_err(|_| unanswered()),
        }
    }
}

fn unanswered() -> Error {
    Error::Lost("this node: the handler panicked, or the process is stopping".into())
}

pub fn call<R: Request>(rpc: &Rpc, request: &R, if_dropped: IfDropped) -> Outcome<R::Reply> {
    let host = &rpc.0.host;
    rpc.0.calls_served.fetch_add(1, Relaxed);
    let refuse = |cause| Outcome::Known(Some(Err(Error::Refused(format!("{}: {cause}", rpc.address()).into()))));
    let handler = rpc.0.handlers.read().get(&R::METHOD).map(|handlers| handlers.own.clone());
    let Some(handler) = handler.as_ref().and_then(|handler| handler.downcast_ref::<Handler<R>>()) else {
        return refuse(not_served(R::METHOD));
    };
    let decode = |frame: &mut Vec<u8>| copying(frame.len(), || body::decode(&frame[HEADER_BYTES..]));
    let request = match frame::encode(rpc.versions().oldest, Header::new(Kind::Request, 0), request, decode) {
        Ok(Ok(copy)) => copy,
        Ok(Err(cause)) | Err(cause) => return refuse(cause),
    };
    let (began, was_in_own_call) = (host.now(), IS_IN_OWN_CALL.replace(true));
    let is_assured = Arc::<AtomicBool>::default();
    let started = catch_unwind(AssertUnwindSafe(|| {
        let mut work = Box::pin(IS_ASSURED.scope(is_assured.clone(), handler(request)));
        // A caller that makes very many calls must not keep its worker for all of them.
        (coop::has_budget_remaining().then(|| work.as_mut().now_or_never()).flatten(), work)
    }));
    IS_IN_OWN_CALL.set(was_in_own_call);
    use_up_budget(host.now() - began);
    match started {
        Ok((Some(reply), _)) => Outcome::Known(Some(Ok(reply))),
        Ok((None, work)) => {
            let (caller, reply) = oneshot::channel();
            let process = host.process.clone();
            let finish = AssertUnwindSafe(work).catch_unwind().map(move |ended| match ended {
                Ok(reply) => drop(caller.send(reply)),
                Err(panic) => process.caught_panic(panic),
            });
            let mut task = Some(host.spawn(finish));
            task.take_if(|_| if_dropped == IfDropped::GoesOn).into_iter().for_each(Task::detach);
            Outcome::Awaited { reply, is_assured, _cancelled_with_it: task }
        }
        Err(panic) => {
            host.process.caught_panic(panic);
            Outcome::Known(Some(Err(unanswered())))
        }
    }
}

/// Charges the task for a handler's time, so that it has no budget left after a connection's time slice.
fn use_up_budget(time: Duration) {
    for _ in 0..=time.as_nanos() as u64 / (TIME_SLICE / BUDGET).as_nanos() as u64 {
        let Poll::Ready(unit) = coop::poll_proceed(&mut Context::from_waker(Waker::noop())) else { return };
        unit.made_progress();
    }
}

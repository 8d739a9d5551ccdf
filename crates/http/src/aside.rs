//! Runs large requests off the workers.
//!
//! Most work is in proportion to what a request holds, so its account tells which requests are slow, wherever in them
//! the time goes: in parsing, in planning a search, or in writing the reply.

use epochal_api::request::Deadline;
use epochal_model::Account;
use epochal_platform::{copying, off_the_workers};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Each takes a thread from the pool that also replaces the workers.
const MAX_AT_ONCE: usize = 16;

/// The turns of a gateway's large requests.
pub struct Aside(Semaphore);

impl Default for Aside {
    fn default() -> Aside {
        Aside(Semaphore::new(MAX_AT_ONCE))
    }
}

impl Aside {
    /// Drives a request. While its account is large, each stretch between two waits takes a turn on another thread.
    pub async fn run<F: Future>(&self, account: &Account, deadline: &Deadline, work: Pin<&mut Option<F>>) -> F::Output {
        let mut request = Running { account, work };
        loop {
            let while_small =
                poll_fn(|cx| if account.is_large() { Poll::Ready(None) } else { request.poll(cx).map(Some) });
            if let Some(output) = while_small.await {
                return output;
            }
            // A request that is out of time needs no turn to say so. The box keeps every other request's future small.
            let mut turn = Some(Box::pin(timeout(deadline.left(), self.0.acquire())).await);
            let one_stretch = poll_fn(|cx| match turn.take() {
                Some(_turn) => off_the_workers(|| request.poll(cx).map(Some)),
                None => Poll::Ready(None),
            });
            if let Some(output) = one_stretch.await {
                return output;
            }
        }
    }

    /// Does one stretch of other work in a turn. `None` if the time runs out first.
    pub async fn take_turn<T>(&self, deadline: &Deadline, stretch: impl FnOnce() -> T) -> Option<T> {
        let turn = timeout(deadline.left(), self.0.acquire()).await.ok().filter(|_| !deadline.left().is_zero());
        turn.map(|_turn| off_the_workers(stretch))
    }
}

/// If its client goes, it is dropped off the workers too, since freeing a tree takes nearly as long as building it.
struct Running<'a, F> {
    account: &'a Account,
    work: Pin<&'a mut Option<F>>,
}

impl<F: Future> Running<'_, F> {
    fn poll(&mut self, cx: &mut Context) -> Poll<F::Output> {
        self.work.as_mut().as_pin_mut().expect("it is there until this is dropped").poll(cx)
    }
}

impl<F> Drop for Running<'_, F> {
    fn drop(&mut self) {
        copying(self.account.total(), || self.work.set(None));
    }
}

#[test]
fn a_large_request_leaves_the_only_worker_to_others() {
    use std::{pin::pin, sync::mpsc, time::Duration};
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap();
    let request = runtime.spawn(async {
        let account = Account::unlimited();
        let work = async {
            account.charge(100 << 20).unwrap();
            tokio::task::yield_now().await;
            let (heartbeat, heard) = mpsc::channel();
            tokio::spawn(async move { heartbeat.send(()) });
            heard.recv_timeout(Duration::from_secs(30))
        };
        Aside::default().run(&account, &Deadline::start(Duration::ZERO), pin!(Some(work))).await
    });
    assert_eq!(runtime.block_on(request).unwrap(), Ok(()));
}

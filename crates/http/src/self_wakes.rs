//! Keeps a connection's task from waking other threads for nothing.
//!
//! hyper hands a request's body to its handler through a channel, so the task wakes itself. The runtime takes that for a sign of too
//! much work, and wakes another thread, which wakes a third. Here such a future is polled again on the spot.

use futures::task::AtomicWaker;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

/// A future that keeps waking itself wants to let others run.
const MAX_POLLS: usize = 3;

const ASLEEP: u8 = 0;
const RUNNING: u8 = 1;
const WOKEN_WHILE_RUNNING: u8 = 2;

#[derive(Default)]
struct Relay {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.compare_exchange(RUNNING, WOKEN_WHILE_RUNNING, SeqCst, SeqCst) == Err(ASLEEP) {
            self.task.wake();
        }
    }
}

/// Runs a future, and polls it again at once if it was woken while it ran.
pub async fn absorbing_self_wakes<T>(mut future: Pin<&mut impl Future<Output = T>>) -> T {
    let relay = Arc::<Relay>::default();
    let waker = Waker::from(relay.clone());
    let poll = |cx: &mut Context| {
        relay.task.register(cx.waker());
        for _ in 0..MAX_POLLS {
            relay.state.store(RUNNING, SeqCst);
            let polled = future.as_mut().poll(&mut Context::from_waker(&waker));
            if relay.state.swap(ASLEEP, SeqCst) == RUNNING || polled.is_ready() {
                return polled;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    };
    poll_fn(poll).await
}

#[test]
fn a_few_wakes_of_its_own_stay_inside_and_all_others_reach_the_task() {
    use std::pin::pin;

    #[derive(Default)]
    struct Wakes(AtomicU8);
    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }
    let wakes_of_the_task = |own_wakes: usize| {
        let (wakes, (sender, receiver)) = (Arc::<Wakes>::default(), tokio::sync::oneshot::channel());
        let mut left = own_wakes;
        let restless = poll_fn(|cx| match left.checked_sub(1) {
            Some(fewer) => {
                left = fewer;
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            None => Poll::Ready(()),
        });
        let future = pin!(futures::future::join(restless, receiver));
        let (mut task, waker) = (pin!(absorbing_self_wakes(future)), Waker::from(wakes.clone()));
        assert!(task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        let before = wakes.0.load(SeqCst);
        sender.send(()).unwrap();
        assert!(task.poll(&mut Context::from_waker(&waker)).is_ready());
        [before, wakes.0.load(SeqCst)]
    };
    assert_eq!([0, 2, MAX_POLLS].map(wakes_of_the_task), [[0, 1], [0, 1], [1, 2]]);
}

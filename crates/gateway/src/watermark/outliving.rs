//! A future that is run to its end, whether or not anybody waits for it.

use epochal_platform::Host;
use futures::FutureExt;
use futures::future::BoxFuture;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

/// It becomes a task only if it is dropped before its end. To spawn several at once would wake other threads.
pub(super) struct Outliving<T: 'static> {
    host: Host,
    work: Option<BoxFuture<'static, T>>,
}

impl<T> Outliving<T> {
    pub fn new(host: &Host, work: impl Future<Output = T> + Send + 'static) -> Self {
        Outliving { host: host.clone(), work: Some(work.boxed()) }
    }
}

impl<T> Future for Outliving<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<T> {
        let output = ready!(self.work.as_mut().expect("it is not polled after its end").poll_unpin(cx));
        self.work = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for Outliving<T> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take().filter(|_| !std::thread::panicking()) {
            self.host.spawn(work.map(drop)).detach();
        }
    }
}

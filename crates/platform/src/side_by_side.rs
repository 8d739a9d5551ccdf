//! A few futures that run side by side, and end one by one.

use futures::Stream;
use std::pin::Pin;
use std::task::{Context, Poll};

/// Like `FuturesUnordered`, for so few that all can be polled whenever one is woken.
///
/// That type wakes its own task each time it has polled all of its futures, as it does at first. The runtime takes this for a
/// sign of too much work, and wakes another thread.
pub struct SideBySide<F>(Vec<Pin<Box<F>>>);

impl<F> Default for SideBySide<F> {
    fn default() -> Self {
        SideBySide(Vec::new())
    }
}

impl<F> SideBySide<F> {
    /// Adds one, which begins when this is next polled.
    pub fn push(&mut self, future: F) {
        self.0.push(Box::pin(future));
    }

    /// How many have yet to end.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether all have ended.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Drops all but so many of those that were added last.
    pub fn keep_newest(&mut self, count: usize) {
        self.0.drain(..self.0.len().saturating_sub(count));
    }
}

impl<F: Future> Stream for SideBySide<F> {
    type Item = F::Output;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<F::Output>> {
        for place in 0..self.0.len() {
            if let Poll::Ready(output) = self.0[place].as_mut().poll(cx) {
                self.0.remove(place);
                return Poll::Ready(Some(output));
            }
        }
        if self.0.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    }
}

//! Tells a peer whose process stands still from one whose machine or zone is lost.
//!
//! The first is likely to wake, and can stand in for another member only if it still has its seat then. So it keeps that for longer.

use futures::future::{BoxFuture, FutureExt};
use std::task::{Context as Waker, Poll};

use crate::context::Context;

/// What is known of one silent peer.
#[derive(Default)]
pub struct Stall {
    pub is_frozen: bool,
    probe: Option<BoxFuture<'static, bool>>,
}

impl Stall {
    /// Looks at the peer again, unless that is under way. The answer comes within a third of the time after which a seat is vacated.
    pub fn look(&mut self, context: &Context, peer: usize) {
        self.probe.get_or_insert_with(|| {
            let (rpc, peer) = (context.rpc.clone(), context.config.peers[peer].clone());
            let max_wait = context.config.vacate_after / 6;
            async move {
                let pause = tokio::time::sleep(max_wait);
                let is_frozen = rpc.finds_frozen(&peer, max_wait).await;
                pause.await;
                is_frozen
            }
            .boxed()
        });
    }

    pub fn poll(&mut self, waker: &mut Waker) {
        if let Some(Poll::Ready(is_frozen)) = self.probe.as_mut().map(|probe| probe.poll_unpin(waker)) {
            *self = Stall { is_frozen, probe: None };
        }
    }
}

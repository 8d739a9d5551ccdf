//! Tells a peer whose process stands still from one whose machine or zone is lost.
//!
//! The first is likely to wake, and can stand in for another member only if it still has its seat then. So it keeps that for longer.
//! It takes another node of its zone to show that. A zone that is frozen whole is as good as lost, and until its seat is vacant no member can restart.

use futures::future::{BoxFuture, FutureExt, join_all, join3};
use std::task::{Context as Waker, Poll};
use tokio::time::{sleep, timeout};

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
            let neighbours = (context.neighbours)(peer);
            let (rpc, peer) = (context.rpc.clone(), context.config.peers[peer].clone());
            let max_wait = context.config.vacate_after / 3;
            async move {
                let is_frozen = async { !neighbours.is_empty() && rpc.finds_frozen(&peer, max_wait / 2).await };
                let meetings = Vec::from_iter(neighbours.iter().map(|node| timeout(max_wait, rpc.finds_running(node))));
                let (is_frozen, running, ()) = join3(is_frozen, join_all(meetings), sleep(max_wait / 2)).await;
                is_frozen && running.contains(&Ok(true))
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

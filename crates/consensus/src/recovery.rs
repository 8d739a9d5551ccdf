//! How a replica that cannot trust its disk learns what it may have promised.
//!
//! An older copy of a disk looks like any other, so this runs after every start. It takes two rounds, and each needs
//! an answer from *both* peers. An answer is the reply to a call made in this life, so none can be left from another.
//!
//! 1. **Fence.** The peer refuses any message of our earlier lives that is still on its way, and forgets what they
//!    acknowledged. From here on, nothing more can be decided on their word.
//! 2. **Survey.** Whatever *was* decided on their word took a second replica, which had synced it before the first
//!    round ended. So every term in which we voted is at most the highest of the three, and every committed entry is
//!    in the best of the three logs, by the same argument that puts it in a new leader's.
//!
//! We adopt that term and that log, and count our vote in that term as spent.
//!
//! One round would not do. A leader can commit on its followers' word before its own sync ends. We could then hear
//! from the other follower before it has the entry, and from the leader after a power cut has taken it.

use std::time::Duration;

use epochal_platform::rpc::Request;
use futures::future::join_all;
use tokio::time::sleep;
use tracing::{debug, info};

use crate::image::{Ballot, Image};
use crate::life::Context;
use crate::wire::{Fence, Survey, raft_id};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Returns the image to take part with, given the one on our disk. Waits for as long as a peer is out of reach.
pub async fn recover(context: &Context, own: &Image) -> Image {
    let config = &context.config;
    // Whatever the operator says, an empty disk is known to have forgotten.
    let absent = config.absent.filter(|_| own.ballot.term > 0);
    let peers: Vec<usize> = context.others().filter(|&peer| Some(peer) != absent).collect();
    ask(context, &peers, &Fence { from: config.me, address: context.rpc.address().to_string() }).await;
    loop {
        let reports = ask(context, &peers, &Survey { last: own.last() }).await;
        let highest_term = reports.iter().map(|report| report.term).fold(own.ballot.term, u64::max);
        if highest_term == 0 {
            if !config.may_found {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // Founding is no more than saving an empty log in term 1, which the others then adopt like any other.
            // So it has either happened or not, and two replicas that both do it agree.
            info!("no coordinator replica has any state: founding a cluster");
        }
        let better = reports.into_iter().filter_map(|report| report.better).max_by_key(Image::last);
        let mut image = better.unwrap_or_else(|| own.clone());
        image.ballot = Ballot { term: highest_term.max(1), vote: raft_id(config.me) };
        return image;
    }
}

async fn ask<R: Request<Reply = Option<T>>, T>(context: &Context, peers: &[usize], request: &R) -> Vec<T> {
    let ask = |peer: usize| async move {
        let address = &context.config.peers[peer];
        loop {
            match context.rpc.call_bulk(address, request).await {
                Ok(Some(answer)) => return answer,
                Ok(None) => debug!(%address, "recovery waits for a peer to read its disk"),
                Err(error) => debug!(%address, %error, "recovery waits for a peer"),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    join_all(peers.iter().copied().map(ask)).await
}

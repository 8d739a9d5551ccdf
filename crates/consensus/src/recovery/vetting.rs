//! Keeps the log of a copy of the cluster from being taken for the best, unless a peer has vouched for the disk.
//!
//! Peers that take part have forgotten nothing. So two of them have all that is committed, and so has one by whose log the other's
//! seat is vacant. Our own log then adds nothing. If anybody might prefer it to one of theirs, we go into recovery with the better of
//! theirs instead. Nobody is shown ours meanwhile, since our claim can make a peer recover too.

use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{sleep, timeout};

use super::{PAUSE_AFTER_SURVEY, RETRY_PAUSE, SILENCE};
use crate::context::{Context, Obstacle};
use crate::image::{Image, Position};
use crate::seating::Seating;
use crate::wire::{Report, Survey};

/// What is to stand in for our own image. `None` if that may be needed, or can do no harm.
pub async fn vet(context: &Context, own: &Image) -> Option<Image> {
    let ask = |peer: usize, pause: Duration| async move {
        sleep(pause).await;
        loop {
            match context.rpc.call_bulk(&context.config.peers[peer], &Survey { last: Position::default() }).await {
                Ok(report) => return (peer, report),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    };
    let mut calls: FuturesUnordered<_> = context.others().map(|peer| ask(peer, Duration::ZERO)).collect();
    let mut reports = BTreeMap::<usize, Report>::new();
    while reports.len() < 2 {
        let Ok(answer) = timeout(SILENCE, calls.next()).await else {
            let peers = Vec::from_iter(context.others().filter(|peer| !reports.contains_key(peer)));
            context.obstacle.send_replace(Some(Obstacle::Silent { peers, has_state: own.ballot.term > 0 }));
            continue;
        };
        let (peer, report) = answer?;
        let report = report.filter(|it| it.takes_part.0 && it.lost_peer.0.is_none())?;
        let (seating, _) = report.better.as_ref()?.seating();
        reports.insert(peer, report);
        match seating {
            Seating::Vacant(seat) if seat == context.third(peer) => break,
            // Our log may be alone in having the vacancy.
            Seating::Suspended(seat) if seat == context.third(peer) => return None,
            _ => calls.push(ask(peer, 2 * PAUSE_AFTER_SURVEY)),
        }
    }
    // A machine that was replaced may believe that it takes part.
    let known = reports.values().next()?.holders().known;
    let are_current =
        reports.iter().all(|(&peer, it)| it.holders().known == known && it.holders().own == Some(known.0[peer]));
    if !are_current || reports.values().all(|it| it.last > own.last()) {
        return None;
    }
    let mut image = reports.into_values().filter_map(|it| it.better).max_by_key(Image::last)?;
    image.ballot = own.ballot;
    Some(image)
}

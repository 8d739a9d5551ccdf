//! How a replica that cannot trust its disk learns what it may have promised.
//!
//! An older copy of a disk looks like any other, so this runs after every start. It takes two rounds, and each needs
//! an answer from *both* peers. An answer is the reply to a call made in this incarnation, so none can be left from
//! another.
//!
//! 1. **Fence.** The peer refuses any message of our earlier incarnations that is still on its way, and forgets what they
//!    acknowledged. From here on, nothing more can be decided on their word.
//! 2. **Survey.** Whatever *was* decided on their word took a second replica, which had synced it before the first
//!    round ended. So every term in which we voted is at most the highest of the three, and every committed entry is
//!    in the best of the three logs, by the same argument that puts it in a new leader's.
//!
//! We adopt that term and that log, and count our vote in that term as spent.
//!
//! One round would not do. A leader can commit on its followers' word before its own sync ends. We could then hear
//! from the other follower before it has the entry, and from the leader after a power cut has taken it.
//!
//! Both rounds must be answered by one machine, and not by one that has been replaced, which old settings can lead to.
//! It knows nothing of what its successor has decided with us. A successor takes part only once both of its peers have
//! it in their logs, so one of those can still tell. One that has its predecessor's address is known by its
//! [tenure](crate::tenure), which the same two rounds claim.
//!
//! One peer is enough if the better of its log and ours has the other's [seat](crate::seating) vacant. Our own log alone
//! does not show that, since the seat may have been given back after an older copy was made. Nor does a log that may be a
//! [copy's](strangers), if the other disk knows nothing of that vacancy. If we or that peer have no vote,
//! an operator's word to it that the other is lost for good goes for us too. An empty disk there would tell us no more.
//!
//! All this assumes that only one disk has forgotten. An older copy cannot be recognised, but an empty disk can, and
//! if two are empty then nobody goes on. A damaged disk counts as empty, and is left as it is until recovery is over.

mod strangers;
pub mod vetting;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_compat::Since;
use epochal_platform::rpc::{Address, Peer, Request};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info};

use crate::context::{Context, Obstacle, Standing};
use crate::image::{Ballot, Image};
use crate::machine::StateMachine;
use crate::seating::Seating;
use crate::tenure::{Holders, Tenure, Tenures};
use crate::wire::{Fence, Knock, Report, Survey, raft_id};
use strangers::is_vacancy_in_doubt;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A survey carries the survivor's whole image, so it is not repeated eagerly.
const PAUSE_AFTER_SURVEY: Duration = Duration::from_secs(1);
/// A log that lacks a vacancy seldom gains one while we take no part.
const PAUSE_WITHOUT_VACANCY: Duration = Duration::from_secs(5);
/// Replicas that are started together hear from each other sooner than this.
const SILENCE: Duration = Duration::from_secs(1);

/// What a replica has learnt from its peers.
pub struct Recovered {
    /// What it takes part with.
    pub image: Image,
    pub tenure: Tenure,
    /// The last index of the better of the peers' own logs.
    pub peers_last: u64,
}

/// Recovers, given the image on our disk, which `is_proven` not to be a copy's or may be one. Waits for as long as there is an [`Obstacle`].
pub async fn recover<S: StateMachine>(context: &Context, own: &Image, is_proven: bool, is_damaged: bool) -> Recovered {
    let config = &context.config;
    // Whatever the operator says, an empty disk is known to have forgotten.
    let absent = context.absent().filter(|_| own.ballot.term > 0);
    let mut successors = BTreeMap::new();
    // A machine that answers for a vacant seat, and is not the one that had it, is as good as silent.
    let mut impostor = None;
    loop {
        let Heard { surveyed, reports, mut image, tenure } = match impostor {
            Some(_) => hear(context, own, &successors, impostor).await,
            None => tokio::select! {
                biased;
                heard = hear(context, own, &successors, absent) => heard,
                heard = hear_all_but_vacant(context, own, is_proven, &successors) => heard,
            },
        };
        let is_vacant = |peer| image.seating().0 == Seating::Vacant(peer);
        if let Some(peer) = impostor.take()
            && (!is_vacant(peer) || finds_vacancy_in_doubt(context, own, is_proven, &successors, peer).await)
        {
            continue;
        }
        let can_do_without = |&peer: &usize| is_vacant(peer) && surveyed.len() > 1;

        // Even an empty disk there will not do: it would hide what the successor has, and so count as a second loss.
        let unvouched = surveyed.iter().filter(|(peer, _)| !reports[peer].takes_back.0);
        let replaced = BTreeMap::from_iter(unvouched.filter_map(|(&peer, address)| {
            let is_empty = reports[&peer].term == 0;
            let successor = S::successor(peer, address, is_empty, &image.snapshot().state, image.commands())?;
            Some((peer, Peer::member(peer, &successor)))
        }));
        impostor = replaced.keys().copied().find(can_do_without);
        if impostor.is_some() {
            continue;
        }
        if let Some((&peer, successor)) = replaced.first_key_value() {
            let (successor, has_state) = (successor.address().clone(), own.ballot.term > 0);
            context.obstacle.send_replace(Some(Obstacle::Replaced { peer, successor, has_state }));
            if successors.contains_key(&peer) {
                sleep(PAUSE_AFTER_SURVEY).await;
            }
            successors.extend(replaced);
            continue;
        }
        if let Some(survivor) = sole_survivor(&reports) {
            context.obstacle.send_replace(Some(Obstacle::SoleSurvivor(survivor)));
            sleep(PAUSE_AFTER_SURVEY).await;
            continue;
        }
        // A replaced machine lacks what its successor has decided with us, and we are known to have forgotten that.
        let known = context.holders().known;
        let is_holder = |peer: usize| reports[&peer].holders().own.unwrap_or_default() == known.0[peer];
        if let Some(&peer) = surveyed.keys().find(|&&peer| own.ballot.term == 0 && !is_holder(peer)) {
            impostor = Some(peer).filter(can_do_without);
            context.obstacle.send_replace(Some(Obstacle::NotTheHolder(peer)));
            // At a founding it has only yet to make its claim, and there is no log that would make a survey costly.
            sleep(if image.last().index == 0 { RETRY_PAUSE } else { PAUSE_AFTER_SURVEY }).await;
            continue;
        }
        let highest_term = reports.values().map(|report| report.term).fold(0, u64::max);
        if highest_term == 0 {
            if !context.may_found.load(Relaxed) || is_damaged {
                context.obstacle.send_replace(Some(Obstacle::NotFounded));
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // Founding is no more than saving an empty log in term 1, which the others then adopt like any other.
            // So it has either happened or not, and two replicas that both do it agree.
            info!("no coordinator replica has any state: founding a cluster");
        }
        image.ballot = Ballot { term: highest_term.max(1), vote: raft_id(config.me), tenures: Since(known) };
        let peers_last = surveyed.keys().map(|peer| reports[peer].last).max().map_or(0, |last| last.index);
        let is_successors =
            |(peer, address): &(usize, Address)| successors.get(peer).is_some_and(|it| it.address() == address);
        context.successors.send_replace(surveyed.into_iter().filter(is_successors).collect());
        return Recovered { image, tenure, peers_last };
    }
}

/// The outcome of both rounds.
struct Heard {
    /// Where each peer answered.
    surveyed: BTreeMap<usize, Address>,
    /// Ours too.
    reports: BTreeMap<usize, Report>,
    /// The one with the best log.
    image: Image,
    /// Every peer has it for ours.
    tenure: Tenure,
}

/// Makes both rounds, with every peer but `absent`.
async fn hear(context: &Context, own: &Image, successors: &BTreeMap<usize, Peer>, absent: Option<usize>) -> Heard {
    let (me, survey) = (context.config.me, Survey { last: own.last() });
    let learn = |reports: &BTreeMap<usize, Report>| {
        for report in reports.values() {
            context.learn(report.holders().known);
            if report.awaits_courier.0 == Some(me) {
                context.courier.note_request();
            }
        }
    };
    let fence = |tenures| Fence { from: me, address: context.rpc.address().to_string(), tenures: Since(tenures) };
    let mut has_fenced = false;
    loop {
        let Holders { known, own: Some(tenure) } = context.holders() else {
            // A claim must wait for both peers, but either may as well stop relying on our disk at once.
            if !std::mem::replace(&mut has_fenced, true) {
                ask(context, own, successors, absent, &fence(Tenures::default())).await;
            }
            let (_, reports) = ask(context, own, successors, absent, &Survey::BRIEF).await;
            learn(&reports);
            let is_numbered = context.has_tenures();
            if is_numbered
                && let (_, answers) = ask(context, own, successors, absent, &Knock { from: me }).await
                && let Some((peer, _)) = answers.into_iter().find(|&(_, is_taken)| is_taken)
            {
                context.obstacle.send_replace(Some(Obstacle::SeatTaken(peer)));
                sleep(PAUSE_AFTER_SURVEY).await;
                continue;
            }
            let nonce = is_numbered.then(|| context.host.random() as u32);
            if let Err(error) = context.claim(nonce).await {
                context.publish(Standing::Failed(error.to_string()));
                sleep(PAUSE_AFTER_SURVEY).await;
            }
            continue;
        };
        let (fenced, _) = ask(context, own, successors, absent, &fence(known)).await;
        let (surveyed, mut reports) = ask(context, own, successors, absent, &survey).await;
        learn(&reports);
        if context.holders().own != Some(tenure) {
            // Two claims that cross undo each other, and would cross again after equal pauses.
            sleep(RETRY_PAUSE * (context.host.random() % 8) as u32).await;
        } else if fenced == surveyed && reports.values().all(|report| report.holders().known.0[me] == tenure) {
            reports.insert(me, survey.answer(own));
            let better = reports.values_mut().filter_map(|report| report.better.take()).max_by_key(Image::last);
            return Heard { surveyed, reports, image: better.unwrap_or_else(|| own.clone()), tenure };
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Returns only if one peer has been found silent, and the other shows that we can do without it.
async fn hear_all_but_vacant(
    context: &Context,
    own: &Image,
    is_proven: bool,
    successors: &BTreeMap<usize, Peer>,
) -> Heard {
    // The peer that is found silent first may be the other survivor, so neither attempt may wait for the other.
    let attempts = context.others().map(|peer| hear_without_vacant(context, own, is_proven, successors, peer));
    match FuturesUnordered::from_iter(attempts).next().await {
        Some(heard) => heard,
        None => std::future::pending().await,
    }
}

/// The same, if it is this peer.
async fn hear_without_vacant(
    context: &Context,
    own: &Image,
    is_proven: bool,
    successors: &BTreeMap<usize, Peer>,
    peer: usize,
) -> Heard {
    let is_lost = |reports: &BTreeMap<usize, Report>| {
        own.ballot.term > 0 && reports.values().any(|it| it.term > 0 && it.lost_peer.0 == Some(peer))
    };
    let is_spared = |seating: Seating, reports: &BTreeMap<usize, Report>| {
        seating == Seating::Vacant(peer) || is_lost(reports) && seating.excluded().is_some_and(|seat| seat != peer)
    };
    loop {
        // A peer that answers is heard in any case, since its disk may be the second that is empty.
        await_silence(context, peer).await;
        let silent_at = Instant::now();
        // A claim can cost a running member its tenure, which only a vacancy would let it get back.
        let (_, reports) = ask(context, own, successors, Some(peer), &Survey { last: own.last() }).await;
        let seating = reports.values().find_map(|it| it.better.as_ref()).unwrap_or(own).seating();
        if !is_spared(seating.0, &reports) {
            sleep(PAUSE_WITHOUT_VACANCY).await;
            continue;
        }
        if !is_lost(&reports) && finds_vacancy_in_doubt(context, own, is_proven, successors, peer).await {
            continue;
        }
        let heard = hear(context, own, successors, Some(peer)).await;
        if is_spared(heard.image.seating().0, &heard.reports) {
            if silent_at.elapsed() > SILENCE {
                await_silence(context, peer).await;
            }
            return heard;
        }
        drop(heard);
        sleep(PAUSE_WITHOUT_VACANCY).await;
    }
}

/// Whether the better of our log and a peer's has the third seat vacant, and may be a copy's. One that takes part is not.
/// The report must be the answer to [`Survey::WHOLE`].
fn doubts_vacancy(context: &Context, own: &Image, is_proven: bool, peer: usize, report: &Report) -> bool {
    let is_in_doubt = |log: &Image, survivor| {
        log.seating().0 == Seating::Vacant(context.third(peer)) && is_vacancy_in_doubt(log, survivor)
    };
    report.better.as_ref().is_some_and(|theirs| {
        !is_proven && is_in_doubt(own, (peer, theirs))
            || !report.takes_part.0 && is_in_doubt(theirs, (context.config.me, own))
    })
}

/// Asks the other survivor whether that is so for this seat. If it is, that is the obstacle, and a pause has passed.
async fn finds_vacancy_in_doubt(
    context: &Context,
    own: &Image,
    is_proven: bool,
    successors: &BTreeMap<usize, Peer>,
    vacant: usize,
) -> bool {
    let survivor = context.third(vacant);
    let (_, reports) = ask(context, own, successors, Some(vacant), &Survey::WHOLE).await;
    let is_in_doubt = doubts_vacancy(context, own, is_proven, survivor, &reports[&survivor]);
    drop(reports);
    if is_in_doubt {
        context.obstacle.send_replace(Some(Obstacle::DoubtfulVacancy(survivor)));
        sleep(PAUSE_AFTER_SURVEY).await;
    }
    is_in_doubt
}

/// Returns when some round next finds that it waits for this peer alone.
async fn await_silence(context: &Context, peer: usize) {
    let mut obstacles = context.obstacle.subscribe();
    loop {
        let _ = obstacles.changed().await;
        if matches!(&*obstacles.borrow_and_update(), Some(Obstacle::Silent { peers, .. }) if *peers == [peer]) {
            return;
        }
    }
}

/// A founder is alone with its state too, but its log is empty: the first entry takes a leader, and so a second disk.
fn sole_survivor(reports: &BTreeMap<usize, Report>) -> Option<usize> {
    let empty_disks = reports.values().filter(|report| report.term == 0).count();
    let (&survivor, _) = reports.iter().filter(|(_, it)| it.last.index > 0).max_by_key(|(_, it)| it.term)?;
    (empty_disks > 1).then_some(survivor)
}

/// Where each peer answered, and what, however long that takes. A peer's successor is tried before its usual address.
async fn ask<R: Request<Reply = Option<T>>, T>(
    context: &Context,
    own: &Image,
    successors: &BTreeMap<usize, Peer>,
    absent: Option<usize>,
    request: &R,
) -> (BTreeMap<usize, Address>, BTreeMap<usize, T>) {
    let has_state = own.ballot.term > 0;
    let mut silent: Vec<usize> = context.others().filter(|&peer| Some(peer) != absent).collect();
    let ask = |peer: usize| async move {
        loop {
            for place in successors.get(&peer).into_iter().chain([&context.config.peers[peer]]) {
                let address = context.rpc.resolve(place).address().clone();
                match context.rpc.call_bulk(place, request).await {
                    // An alias that has moved meanwhile leaves it open who has answered.
                    Ok(Some(_)) if *context.rpc.resolve(place).address() != address => {}
                    Ok(Some(answer)) => return (peer, address, answer),
                    Ok(None) => debug!(%address, "recovery waits for a peer to read its disk"),
                    Err(error) => debug!(%address, %error, "recovery waits for a peer"),
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let mut calls: FuturesUnordered<_> = silent.iter().copied().map(ask).collect();
    let (mut addresses, mut answers) = (BTreeMap::new(), BTreeMap::new());
    loop {
        match timeout(SILENCE, calls.next()).await {
            Ok(Some((peer, address, answer))) => {
                addresses.insert(peer, address);
                silent.retain(|&other| other != peer);
                answers.insert(peer, answer);
            }
            Ok(None) => return (addresses, answers),
            Err(_) => {
                context.obstacle.send_replace(Some(Obstacle::Silent { peers: silent.clone(), has_state }));
            }
        }
    }
}

//! Keeps the log of a copy of the cluster from being taken for the best, unless a peer has vouched for the disk.
//!
//! Meanwhile nobody can recover by our answers, and we make no claim, which could have a peer recover too. Only a peer that is being
//! vetted itself is shown our log.
//!
//! **A log gives way only to two peers that could decide without us:** both take part, they have the same [tenures](crate::tenure), and
//! each has a vote by the other's log. Neither is then a machine that was replaced, so between them they have all that is committed.
//!
//! **One peer's word is never enough,** though its log has the third seat vacant. It may have been replaced since, and then believes
//! that it takes part. Our log may be the only one with what its successor has committed, so we keep it. We show it too if it has all that
//! the peer has applied. Otherwise it may be a copy's, and we wait.
//!
//! A peer that takes no part has applied nothing, so then it is our [receipt](crate::Config::receipt) that tells. We let nobody recover until
//! we have seen the logs that they would choose from, and the better ones have it.
//!
//! Nor is a log shown that is [strange](super::strangers) to both of the other disks, or whose vacancy is in doubt while that seat is silent.
//!
//! `testing/spec/src/vetting.rs` is the model.

use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::strangers::is_strange_to;
use super::{PAUSE_AFTER_SURVEY, RETRY_PAUSE, SILENCE, doubts_vacancy};
use crate::context::{Config, Context, Obstacle};
use crate::image::Image;
use crate::machine::StateMachine;
use crate::seating::Seating;
use crate::wire::{Report, Survey};

/// The latest from one peer.
enum Word {
    Silence,
    TakesNoPart {
        /// Whether the better of its log and ours has the other peer's seat vacant. Its own does not bear that out.
        is_third_vacant: bool,
    },
    /// The better of its log and ours has the other peer's seat vacant, and that is in doubt.
    DoubtfulVacancy,
    /// It takes no part, and its log would win, though that lacks our receipt. It holds what the state machine says of that.
    LacksReceipt(String),
    /// It takes part, and the other peer has a vote by its log.
    Counts(Box<Report>),
    /// It takes part without the other peer, and our log does no harm to its own.
    Agrees,
    /// The same, but ours might take the place of entries that it has applied.
    Disputes,
    /// We can recover from it alone, so the other peer is not waited for.
    Suffices,
}

/// What a peer's disk says of our log.
#[derive(Clone, Copy, PartialEq)]
enum Likeness {
    Plausible,
    Strange,
    /// It is strange, and might take the place of entries that the peer has applied.
    Refuted,
}

/// What is to stand in for our own image. `None` if that may be needed, or can do no harm.
pub async fn vet<S: StateMachine>(context: &Context, own: &Image) -> Option<Image> {
    let ask = async |peer: usize, pause: Duration| {
        sleep(pause).await;
        let report = context.rpc.call_bulk(&context.config.peers[peer], &Survey::WHOLE).await;
        let Ok(report) = report else { return (peer, Word::Silence, Likeness::Plausible) };
        let likeness = compare::<S>(context, own, peer, report.as_ref()).await;
        (peer, hear::<S>(context, own, peer, report).await, likeness)
    };
    let mut calls: FuturesUnordered<_> = context.others().map(|peer| ask(peer, Duration::ZERO)).collect();
    let (began, mut words, mut likenesses) = (Instant::now(), BTreeMap::new(), BTreeMap::new());
    let outcome = loop {
        if let Ok(answer) = timeout(SILENCE, calls.next()).await {
            let (peer, word, likeness) = answer?;
            calls.push(ask(peer, if matches!(word, Word::Silence) { RETRY_PAUSE } else { 2 * PAUSE_AFTER_SURVEY }));
            // A dispute stands until that peer says otherwise.
            if !matches!((&word, words.get(&peer)), (Word::Silence, Some(Word::Disputes))) {
                words.insert(peer, word);
                likenesses.insert(peer, likeness);
            }
        }
        let find = |is_it: fn(&Word) -> bool| words.iter().find(|(_, word)| is_it(word)).map(|(&peer, _)| peer);
        let is_silent = |peer: &usize| words.get(peer).is_none_or(|word| matches!(word, Word::Silence));
        let (silent, is_late) = (Vec::from_iter(context.others().filter(is_silent)), began.elapsed() >= SILENCE);
        let strangers = likenesses.values().filter(|&&it| it != Likeness::Plausible).count();
        // A peer that takes no part may be waiting for us. But the other is given a moment, since it may be the one that votes.
        let is_awaited = (words.len() == 2 || is_late)
            && (find(|it| matches!(it, Word::TakesNoPart { is_third_vacant: true })).is_some()
                || find(|it| matches!(it, Word::TakesNoPart { .. })).is_some()
                    && context.config.receipt.is_empty()
                    && strangers == 0);
        let objection = words.values().find_map(|it| if let Word::LacksReceipt(it) = it { Some(it) } else { None });
        let refuter = likenesses.iter().find(|&(_, &it)| it == Likeness::Refuted).map(|(&peer, _)| peer);
        let obstacle = match (find(|it| matches!(it, Word::Disputes)).or(refuter), objection) {
            _ if find(|it| matches!(it, Word::Suffices)).is_some() => break None,
            _ if let Some(reports) = reports_of_a_majority(&words) => break stand_in(context, own, reports),
            (Some(peer), _) => Obstacle::Disputed(peer),
            (None, Some(objection)) => Obstacle::Objection(objection.clone()),
            _ if strangers == 2 => Obstacle::Stranger,
            _ if silent.is_empty() || is_awaited => break None,
            _ if let Some(peer) = find(|it| matches!(it, Word::DoubtfulVacancy)) => Obstacle::DoubtfulVacancy(peer),
            _ => Obstacle::Silent { peers: silent, has_state: own.ballot.term > 0 },
        };
        context.obstacle.send_replace(is_late.then_some(obstacle));
    };
    context.obstacle.send_if_modified(|it| it.take_if(|it| !matches!(it, Obstacle::Silent { .. })).is_some());
    outcome
}

async fn compare<S: StateMachine>(context: &Context, own: &Image, peer: usize, report: Option<&Report>) -> Likeness {
    let Some(Report { better: Some(theirs), takes_part, .. }) = report else { return Likeness::Plausible };
    match is_strange_to(own, (peer, theirs)) {
        false => Likeness::Plausible,
        true if takes_part.0 && is_disputed_by::<S>(context, own, peer, theirs).await => Likeness::Refuted,
        true => Likeness::Strange,
    }
}

async fn hear<S: StateMachine>(context: &Context, own: &Image, peer: usize, report: Option<Report>) -> Word {
    let third = context.third(peer);
    let theirs = report.as_ref().and_then(|it| it.better.as_ref());
    let best = theirs.filter(|it| it.last() > own.last()).unwrap_or(own);
    let is_in_doubt = report.as_ref().is_some_and(|it| doubts_vacancy(context, own, false, peer, it));
    let is_vacant = best.seating().0 == Seating::Vacant(third) && !is_in_doubt;
    let is_waiting = report.as_ref().is_some_and(|it| !it.takes_part.0 && it.lost_peer.0.is_none());
    if let Some(objection) = theirs.filter(|_| is_waiting).and_then(|it| objection_to::<S>(context, own, it)) {
        return Word::LacksReceipt(objection);
    }
    match (&report, theirs) {
        (Some(report), _) if report.lost_peer.0.is_some() => Word::Suffices,
        (Some(it), Some(theirs)) if it.takes_part.0 => match theirs.seating().0.excluded() == Some(third) {
            false => report.map_or(Word::Silence, |it| Word::Counts(it.into())),
            true if is_disputed_by::<S>(context, own, peer, theirs).await => Word::Disputes,
            true if is_vacant => Word::Suffices,
            true => Word::Agrees,
        },
        (_, Some(theirs)) if is_vacant && theirs.seating().0.excluded() == Some(third) => Word::Suffices,
        _ if is_in_doubt => Word::DoubtfulVacancy,
        // It has yet to read its disk.
        (None, _) => Word::Silence,
        _ => Word::TakesNoPart { is_third_vacant: is_vacant },
    }
}

/// Within one history, a log that is better than ours has every committed entry of ours.
fn objection_to<S: StateMachine>(context: &Context, own: &Image, theirs: &Image) -> Option<String> {
    let objection = |config: &Config, log: &Image| {
        S::objection(config, context.rpc.address(), &log.snapshot().state, log.commands())
    };
    if theirs.last() <= own.last() || context.config.receipt.is_empty() {
        return None;
    }
    // Any other objection is for the recovery to raise.
    let without_receipt = Config { receipt: Vec::new(), ..context.config.clone() };
    objection(&context.config, theirs)
        .filter(|_| objection(&without_receipt, theirs).is_none() && objection(&context.config, own).is_none())
}

/// A leader that was cut off ends with entries that were never committed, so only those that the peer has applied count.
async fn is_disputed_by<S: StateMachine>(context: &Context, own: &Image, peer: usize, theirs: &Image) -> bool {
    if theirs.last() > own.last() {
        return false;
    }
    let (peer, shared) = ((&context.rpc, &context.config.peers[peer]), theirs.commands_shared_with(own));
    debug!(peer = %peer.1, ?shared, own = ?own.last(), theirs = ?theirs.last(), "comparing the logs");
    !S::has_all_applied_by(peer, &own.snapshot().state, &theirs.snapshot().state, theirs.commands(), shared).await
}

/// Those of both peers, if they could decide without us.
fn reports_of_a_majority(words: &BTreeMap<usize, Word>) -> Option<[&Report; 2]> {
    let reports =
        words.iter().filter_map(|(&peer, it)| if let Word::Counts(it) = it { Some((peer, it)) } else { None });
    let reports: [_; 2] = Vec::from_iter(reports).try_into().ok()?;
    let known = reports[0].1.holders().known;
    let are_current =
        reports.iter().all(|(peer, it)| it.holders().known == known && it.holders().own == Some(known.0[*peer]));
    are_current.then(|| reports.map(|(_, report)| &**report))
}

/// The better of their logs, if anybody might prefer ours to one of theirs. One that was written with these very peers is no copy's.
fn stand_in(context: &Context, own: &Image, reports: [&Report; 2]) -> Option<Image> {
    let (saved, known) = (own.ballot.tenures.0, reports[0].holders().known);
    if reports.iter().all(|it| it.last > own.last()) || context.others().all(|peer| saved.0[peer] == known.0[peer]) {
        return None;
    }
    let mut image = reports.into_iter().filter_map(|it| it.better.as_ref()).max_by_key(|it| it.last())?.clone();
    image.ballot = own.ballot;
    Some(image)
}

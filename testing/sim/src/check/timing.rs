//! The promises about when: which epoch an answer may have, how soon it comes, and when it may be an error.

use crate::Cluster;
use crate::client::DEFAULT_TIMEOUT;
use crate::coverage::{self, Landmark};
use crate::history::{Answer, Call, History, Question};
use crate::listing::MAIN_INDEX;
use crate::timeline::{Timeline, Trouble};
use crate::workload::is_failure;
use epochal_model::{Error, ErrorKind, IndexId, Term};
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_STALENESS: Duration = Duration::from_secs(5);
/// A replica's word that pins press on it holds for 10 s, and log time runs a little slow.
const MAX_PIN_REFUSAL: Duration = Duration::from_secs(12);
/// A term is not placed again while so many of its placements are yet to be emptied.
const MAX_UNSETTLED: usize = 4;

pub(super) fn check(history: &History, cluster: &Cluster) {
    let timeline = cluster.timeline();
    for (number, call) in history.calls.iter().enumerate() {
        let deadline = call.sent + call.timeout;
        let span = call.sent..=call.reply.as_ref().map_or(deadline, |(at, _)| *at);
        let out = timeline.ever(Trouble::Out, &span);
        let Some((finished, result)) = &call.reply else {
            promise!(out.contains(&call.gateway), number, call, "a gateway without faults gave no answer");
            continue;
        };
        let was_frozen = timeline.ever(Trouble::Frozen, &span).contains(&call.gateway);
        promise!(*finished <= deadline || was_frozen, number, call, "an answer came after its timeout");

        let is_stale = matches!(result, Ok(Answer::Read(read)) if read.stale);
        let failed = result.as_ref().is_err_and(is_failure);
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::DisksFull) {
            let is_write = matches!(call.question, Question::Write(_) | Question::WriteAside(_));
            promise!(is_write, number, call, "something other than a write was refused for want of room");
            let cramped = lately_cramped(&timeline, call, *finished);
            let zones = BTreeSet::from_iter(cramped.iter().map(|&node| &cluster.shape.members[node].zone));
            promise!(zones.len() > 1, number, call, "a write was refused, though disks had room");
            coverage::note(Landmark::DisksFull);
        }
        // Cuts that take turns can let the gateway reach one member now and another later, which is a majority.
        let is_beyond_reach = |&member: &usize| !timeline.allows_exchange(call.gateway, member, &span);
        if cluster.shape.coordinators().into_iter().filter(is_beyond_reach).count() >= 2 {
            promise!(failed || is_stale, number, call, "the minority side answered as if it were not");
            coverage::note(Landmark::MinorityCall);
        }
        if call.timeout >= DEFAULT_TIMEOUT && is_spared(cluster, call.gateway, &out) {
            promise!(
                !failed && !is_stale,
                number,
                call,
                "a call was not served, with only nodes {out:?} out of action"
            );
            if !out.is_empty() {
                coverage::note(Landmark::ServedDespiteFault);
            }
        }

        match result {
            Ok(answer) => check_epoch(history, number, call, answer, *finished),
            Err(error) if history.is_overload && error.kind == ErrorKind::Overloaded && may_be_shed(call) => {}
            Err(error) if error.kind == ErrorKind::Overloaded && may_lack_room_for_pin(&timeline, call, *finished) => {}
            Err(error) => {
                promise!(failed || is_expected(history, call, error), number, call, "an error makes no sense")
            }
        }
    }
}

/// Whether the nodes that are out of action are all in one zone, and a gateway is not among them.
fn is_spared(cluster: &Cluster, gateway: usize, out: &BTreeSet<usize>) -> bool {
    let zone = out.first().map(|&node| cluster.shape.zone_of(node)).unwrap_or_default();
    !out.contains(&gateway) && out.iter().all(|node| zone.contains(node))
}

/// The nodes whose disks may still be taken for full. A calm spell is enough for the cluster to learn that they have room.
fn lately_cramped(timeline: &Timeline, call: &Call, finished: Duration) -> BTreeSet<usize> {
    timeline.ever(Trouble::ShortOfSpace, &(timeline.start_of_last_calm(MAX_PIN_REFUSAL, call.sent)..=finished))
}

/// New pins are refused while the open ones press on any one replica's space, and for a while in log time, which any
/// fault may hold up.
fn may_lack_room_for_pin(timeline: &Timeline, call: &Call, finished: Duration) -> bool {
    let was_cramped = !lately_cramped(timeline, call, finished).is_empty();
    let was_calm = timeline.ever(Trouble::Out, &(call.sent.saturating_sub(MAX_PIN_REFUSAL)..=finished)).is_empty();
    matches!(call.question, Question::OpenPin(..)) && was_cramped && !was_calm
}

/// Pins and changes to indexes are never refused for overload.
fn may_be_shed(call: &Call) -> bool {
    matches!(call.question, Question::Read { .. } | Question::Write(_))
}

/// How many placements of a term may have been unsettled before a call was answered: those that the last fresh read before
/// it showed, and those that may have taken effect since.
fn placements_before(history: &History, call: &Call, index: IndexId, term: &Term) -> usize {
    let shown = history.calls.iter().rev().find_map(|other| match (&other.question, &other.reply) {
        (Question::Read { pin: None, .. }, Some((answered, Ok(Answer::Read(read)))))
            if *answered < call.sent && !read.stale && read.value.index.id == index =>
        {
            Some((other.sent, read.value.index.split(term).map_or(0, |split| split.unsettled())))
        }
        _ => None,
    });
    let (since, unsettled) = shown.unwrap_or_default();
    let may_count = |other: &&Call| match &other.reply {
        Some((_, Err(error))) => error.kind == ErrorKind::OutcomeUnknown,
        Some((answered, Ok(_))) => *answered >= since,
        None => true,
    };
    let places_it = |other: &&Call| matches!(&other.question, Question::PlaceTerm(_, placed, _) if placed == term);
    let is_earlier = |other: &&Call| call.reply.as_ref().is_some_and(|(answered, _)| other.sent < *answered);
    unsettled + history.calls.iter().filter(is_earlier).filter(places_it).filter(may_count).count()
}

/// Whether these errors were right is checked along with the pins, the keys and the side index.
fn is_expected(history: &History, call: &Call, error: &Error) -> bool {
    match (&call.question, error.kind) {
        (Question::Read { pin: Some(_), .. }, ErrorKind::PinMissing) => true,
        (Question::Read { lookup, .. }, ErrorKind::IndexNotFound) => lookup.index != MAIN_INDEX,
        (Question::Write(request), ErrorKind::KeyReused) => request.misuses_key,
        (Question::PlaceTerm(index, term, _), ErrorKind::IllegalArgument) => {
            placements_before(history, call, *index, term) >= MAX_UNSETTLED
        }
        _ => false,
    }
}

fn check_epoch(history: &History, number: usize, call: &Call, answer: &Answer, finished: Duration) {
    match (&call.question, answer) {
        (Question::Read { min_epoch, pin: None, .. }, Answer::Read(read)) => {
            promise!(
                min_epoch.is_none_or(|least| read.epoch >= least),
                number,
                call,
                "a read went back in its session"
            );
            if read.stale {
                promise!(min_epoch.is_some(), number, call, "a stale answer was given unasked");
                let least = history.shown_before(finished.saturating_sub(MAX_STALENESS));
                promise!(read.epoch >= least, number, call, "a read is too stale: epoch {least} is 5 s old");
                coverage::note(Landmark::StaleRead);
            } else {
                promise!(read.epoch >= call.shown, number, call, "a read is not fresh: it is at epoch {}", read.epoch);
                coverage::note(Landmark::FreshRead);
            }
        }
        (_, Answer::Opened(pin)) => promise!(pin.epoch >= call.shown, number, call, "a new pin is not fresh"),
        _ => {}
    }
}

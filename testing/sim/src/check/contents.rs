//! Rebuilds the true history from the witnesses, replays it on the reference, and compares every result with that.
//!
//! The witnesses are the cluster's own account, but it cannot cheat with them: they must agree with what each writer
//! was told, and with what every read along the way saw.

use crate::coverage::{self, Landmark};
use crate::history::{Answer, Call, History, Question, Seen};
use crate::listing::{Listing, MAIN_INDEX, Request};
use crate::reference::{Reference, Reissue, Reissues, Seals};
use epochal_model::{Document, Epoch, ErrorKind, Split, Written};
use std::collections::BTreeMap;

/// By request and part.
type Witnesses<'a> = BTreeMap<(usize, usize), &'a Document>;
/// By request and part: each item's id and result.
type Results = BTreeMap<(usize, usize), Vec<(String, Result<Written, ErrorKind>)>>;

pub(super) fn check(history: &History, documents: &[Document], reissues: &Reissues, seals: &Seals) {
    let mut witnesses = Witnesses::new();
    for document in documents {
        if let Some(part) = Listing::parse(&document.source).witnesses {
            let twin = witnesses.insert(part, document);
            assert!(document.version == 1 && twin.is_none(), "a request was applied twice: {document:?}");
        }
    }
    let mut attempts = vec![Vec::new(); history.requests.len()];
    for (number, call) in history.calls.iter().enumerate() {
        if let Question::Write(request) = &call.question {
            attempts[request.number].push((number, call));
        }
    }
    let requests = || history.requests.iter().zip(&attempts);
    requests().for_each(|(request, attempts)| check_fate(request, attempts, &witnesses));
    let results = replay(history, &witnesses, reissues, seals);
    requests().for_each(|(request, attempts)| check_results(request, attempts, &results));
}

/// Whether a request was applied, and when, must agree with what its client was told.
fn check_fate(request: &Request, attempts: &[(usize, &Call)], witnesses: &Witnesses) {
    let epochs =
        Vec::from_iter((0..request.parts.len()).map(|part| Some(witnesses.get(&(request.number, part))?.epoch)));
    assert!(epochs.iter().all(|epoch| *epoch == epochs[0]), "a bulk was torn, over epochs {epochs:?}: {request:?}");
    let applied = epochs[0];
    assert!(applied.is_none() || !request.misuses_key, "a key was used for a second request: {request:?}");

    for &(number, call) in attempts {
        if let Some(Answer::Written(outcomes)) = call.answer() {
            promise!(applied.is_some(), number, call, "an acknowledged write was lost");
            promise!(outcomes.iter().all(|it| Some(it.epoch) == applied), number, call, "a write is in {applied:?}");
        }
    }
    let is_refused = |call: &Call| call.error().is_some_and(|error| error.kind != ErrorKind::OutcomeUnknown);
    let Some(&(number, first)) = attempts.iter().find(|(_, call)| !is_refused(call)) else {
        assert!(applied.is_none(), "a refused write was applied in {applied:?}: {attempts:?}");
        return coverage::note(Landmark::WriteRefused);
    };
    promise!(applied.is_none_or(|epoch| epoch > first.shown), number, first, "a write went into visible {applied:?}");
    match (first.answer(), applied) {
        (Some(_), _) => coverage::note(Landmark::WriteAcknowledged),
        (None, Some(_)) => coverage::note(Landmark::UnknownApplied),
        (None, None) => coverage::note(Landmark::UnknownDropped),
    }
}

/// Applies the parts and the reissues in their true order, and checks each read as its epoch goes by.
fn replay(history: &History, witnesses: &Witnesses, reissues: &Reissues, seals: &Seals) -> Results {
    let mut parts = Vec::from_iter(witnesses);
    parts.sort_by_key(|(_, witness)| (witness.epoch, witness.seq));
    let mut newest_groups = 0;
    let reads = history.calls.iter().enumerate().filter_map(|(number, call)| match (&call.question, call.answer()?) {
        (Question::Read { lookup, pin, .. }, Answer::Read(read)) if lookup.index == MAIN_INDEX => {
            note_splits(&read.value, pin.is_some());
            note_groups(&read.value, pin.is_some(), &mut newest_groups);
            Some((number, lookup, read))
        }
        _ => None,
    });
    let mut reads = Vec::from_iter(reads);
    reads.sort_by_key(|(.., read)| read.epoch);
    let mut reads = reads.into_iter().peekable();
    let mut check_reads_before = |epoch: Epoch, reference: &Reference| {
        while let Some((number, lookup, read)) = reads.next_if(|(.., read)| read.epoch < epoch) {
            if let Err(difference) = reference.compare(lookup, &read.value) {
                panic!("a wrong answer at epoch {}: {difference}\ncall {number}: {lookup:?}", read.epoch);
            }
        }
    };

    let mut reference = Reference::default();
    let mut results = Results::new();
    let mut reissues = reissues.iter().peekable();
    let mut advance_to = |(epoch, seq), reference: &mut Reference| {
        while let Some(Reissue { epoch, seq, id }) = reissues.next_if(|it| (it.epoch, it.seq) < (epoch, seq)) {
            check_reads_before(*epoch, reference);
            reference.reissue(id, *seq);
        }
        check_reads_before(epoch, reference);
    };
    for (&(request, part), witness) in parts {
        advance_to((witness.epoch, witness.seq), &mut reference);
        assert!(witness.seq >= reference.next_seq, "seqs do not ascend with the order of the writes: {witness:?}");
        // A partition numbers the versions that one request makes consecutively.
        reference.next_seq = witness.seq;
        let apply = |item: &crate::listing::Item| {
            let id = item.id.as_ref().unwrap_or(&witness.id);
            (id.clone(), reference.apply(id, item, seals[&witness.epoch]))
        };
        results.insert((request, part), history.requests[request].parts[part].iter().map(apply).collect());
    }
    advance_to((Epoch(u64::MAX), 0), &mut reference);
    results
}

fn note_splits(Seen { index, found, .. }: &Seen, is_pinned: bool) {
    let spans_groups = |split: &Split| {
        split.shards().any(|shard| index.group_of_shard(shard) != index.group_of_shard(split.newest().pieces[0]))
    };
    for split in index.splits.iter().filter(|split| found.is_some() && spans_groups(split)).take(1) {
        coverage::note(Landmark::SplitRead);
        if is_pinned && split.unsettled() > 0 {
            coverage::note(Landmark::PinnedSplitRead);
        }
    }
}

/// `newest` is the first of the newest groups that any earlier read was made in.
fn note_groups(Seen { index, found, .. }: &Seen, is_pinned: bool, newest: &mut u16) {
    *newest = index.groups.first.max(*newest);
    if found.is_none() {
        return;
    }
    if index.regrouping.is_some() {
        coverage::note(Landmark::ReadWhileRegrouping);
    }
    if index.groups.first > 0 {
        coverage::note(Landmark::ReadInNewGroups);
    }
    if is_pinned && index.groups.first < *newest {
        coverage::note(Landmark::ReadInFormerGroups);
    }
}

fn check_results(request: &Request, attempts: &[(usize, &Call)], results: &Results) {
    let mut first = None;
    for &(number, call) in attempts {
        let Some(Answer::Written(outcomes)) = call.answer() else { continue };
        let right = Vec::from_iter((0..request.parts.len()).flat_map(|part| results[&(request.number, part)].clone()));
        let told =
            Vec::from_iter(outcomes.iter().map(|it| (it.id.clone(), it.result.clone().map_err(|error| error.kind))));
        promise!(told.starts_with(&right), number, call, "the results should be {right:?}");
        promise!(told.len() == request.writes().len(), number, call, "each item has one result");
        if let Some(first) = first.replace(outcomes) {
            promise!(first == outcomes, number, call, "an earlier attempt with this key got {first:?}");
            coverage::note(Landmark::KeyRepeated);
        }
    }
}

//! The promise about unknown outcomes: no write takes effect after one that was sent after its answer.

use crate::history::{Call, History, Question};
use crate::listing::Listing;
use epochal_model::{Document, Epoch, ErrorKind};
use std::{collections::BTreeMap, time::Duration};

/// It holds for the writes that were sent `from` then on.
pub(super) fn check(history: &History, documents: &[Document], from: Duration) {
    let witnessed = documents.iter().filter_map(|it| Some((Listing::parse(&it.source).witnesses?.0, it.epoch)));
    let epochs: BTreeMap<usize, Epoch> = witnessed.collect();
    // By request, the attempts that may have applied it.
    let mut attempts = BTreeMap::<usize, Vec<(usize, &Call)>>::new();
    for (number, call) in history.calls.iter().enumerate() {
        let is_refused = call.error().is_some_and(|error| error.kind != ErrorKind::OutcomeUnknown);
        if let Question::Write(request) = &call.question
            && epochs.contains_key(&request.number)
            && !is_refused
        {
            attempts.entry(request.number).or_default().push((number, call));
        }
    }
    // For each moment, the lowest epoch of the requests that were first sent after it, and that call.
    let mut later = Vec::from_iter(attempts.iter().map(|(request, its)| (its[0].1.sent, (epochs[request], its[0].0))));
    later.sort();
    for place in (1..later.len()).rev() {
        later[place - 1].1 = later[place - 1].1.min(later[place].1);
    }
    for (request, attempts) in attempts.iter().filter(|(_, attempts)| attempts[0].1.sent >= from) {
        // A gateway that dies gives no answer.
        let answers = attempts.iter().map(|&(number, call)| Some((call.reply.as_ref()?.0, number)));
        let Some((answered, number)) = answers.collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max()) else {
            continue;
        };
        let Some(&(_, (epoch, other))) = later.get(later.partition_point(|&(sent, _)| sent < answered)) else {
            continue;
        };
        let (own, call) = (epochs[request], &history.calls[number]);
        promise!(own < epoch, number, call, "a write took effect in {own}, and the later call {other} in {epoch}");
    }
}

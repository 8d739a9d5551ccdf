//! The group's side of a search: one step against one snapshot.

mod aggregate;
mod columns;
mod contest;
mod filter;
mod gather;
mod harvest;
mod judge;
mod lead;
mod list;
mod rest;
mod scan;
mod sieve;
mod visit;

use crate::score::FieldStatistics;
use crate::spelling::Speller;
use crate::step::{Answer, List, Reply, Request, Statistics, Step};
use epochal_model::{Error, FieldId, Fuzzy, Term};
use epochal_store::Snapshot;
use std::ops::Bound;

/// How many terms can be passed over for their spelling in the time that it takes to keep one.
const PASSED_FOR_ONE: usize = 16;

/// Does one step of a search. It keeps no state, and its work is bounded by a budget that the step carries.
///
/// Replicas of a group may get different distances on the same budget, but the search's result is the same.
pub fn answer(snapshot: &Snapshot, step: &Step) -> Result<Answer, Error> {
    Ok(Answer(match &step.0 {
        Request::Measure { lists, fields } => Reply::Measured(measure(snapshot, lists, fields)),
        Request::Expand { from, to, near, budget } => expand(snapshot, from, to, near.as_ref(), *budget as usize),
        Request::Collect { lists, fields, allowance } => {
            Reply::Collected(measure(snapshot, lists, fields), gather::hand_over(snapshot, lists, allowance))
        }
        Request::Probe { lists, seqs } => Reply::Probed(gather::among(snapshot, lists, &seqs.unpack()?)),
        Request::Visit(request) => visit::visit(snapshot, request)?,
    }))
}

fn count(snapshot: &Snapshot, term: &Term) -> u64 {
    snapshot.count(term.as_bytes()).try_into().unwrap_or(0)
}

fn measure(snapshot: &Snapshot, lists: &[List], fields: &[FieldId]) -> Statistics {
    let counts = |list: &List| (list.id, list.terms.iter().map(|term| count(snapshot, term)).collect());
    Statistics {
        lists: lists.iter().filter(|list| list.measure).map(counts).collect(),
        fields: fields.iter().map(|&field| (field, field_statistics(snapshot, field))).collect(),
    }
}

fn field_statistics(snapshot: &Snapshot, field: FieldId) -> FieldStatistics {
    // A garbled step may name a field that cannot have a column.
    let lengths = snapshot.parts().filter(|_| field.0 < u16::MAX).filter_map(|part| part.numbers(field.column()));
    FieldStatistics {
        shortest: lengths.map(|lengths| lengths.bounds().min.clamp(0, 255) as u8).min().unwrap_or(0),
        documents: count(snapshot, &Term::field_documents(field)),
        length: count(snapshot, &Term::field_length(field)),
    }
}

fn expand(snapshot: &Snapshot, from: &Bound<Term>, to: &Bound<Term>, near: Option<&Fuzzy>, budget: usize) -> Reply {
    let budget = budget.max(1);
    let mut speller = near.map(|fuzzy| (Term::prefix(fuzzy.field).1, Speller::new(fuzzy)));
    let mut is_wanted = |term: &[u8]| {
        let Some((prefix, speller)) = &mut speller else { return true };
        term.get(*prefix..).and_then(|word| str::from_utf8(word).ok()).is_none_or(|word| speller.edits(word).is_some())
    };
    // Where each part ran out of looks, if it did.
    let (mut terms, mut stops) = (Vec::new(), Vec::new());
    for part in snapshot.parts() {
        let (enough, mut looks) = (terms.len() + budget, budget * PASSED_FOR_ONE);
        part.terms(from.as_ref().map(Term::as_bytes), to.as_ref().map(Term::as_bytes), |term| {
            looks -= 1;
            terms.extend(is_wanted(term).then(|| Term::from_bytes(term)));
            stops.extend((looks == 0).then(|| Term::from_bytes(term)));
            terms.len() < enough && looks > 0
        });
    }
    // The first terms of all are among the first of each part.
    terms.sort();
    terms.dedup();
    terms.truncate(budget);
    let resume_after = stops.into_iter().chain(terms.get(budget - 1).cloned()).min();
    terms.retain(|term| resume_after.as_ref().is_none_or(|last| term <= last) && count(snapshot, term) > 0);
    Reply::Expanded { terms, resume_after }
}

//! What a group's dictionary tells without any posting being read: document frequencies, and ranges of terms.

use crate::condition::ListId;
use crate::score::FieldStatistics;
use crate::spelling::Speller;
use crate::step::{ListStatistics, Reply};
use epochal_model::{FieldId, Fuzzy, GroupId, Term, Wildcard};
use epochal_store::Snapshot;
use std::ops::Bound;

/// How many terms can be passed over for their spelling in the time that it takes to keep one.
const PASSED_FOR_ONE: usize = 16;

fn count(snapshot: &Snapshot, term: &Term) -> u64 {
    snapshot.count(term.as_bytes()).try_into().unwrap_or(0)
}

pub fn measure(snapshot: &Snapshot, group: GroupId, list: ListId, terms: &[Term]) -> ListStatistics {
    ListStatistics { list, group, documents: terms.iter().map(|term| count(snapshot, term)).collect() }
}

/// Every group has the totals of the whole index.
pub fn field_statistics(snapshot: &Snapshot, field: FieldId) -> FieldStatistics {
    FieldStatistics {
        documents: count(snapshot, &Term::field_documents(field)),
        length: count(snapshot, &Term::field_length(field)),
    }
}

pub fn expand(
    snapshot: &Snapshot,
    from: &Bound<Term>,
    to: &Bound<Term>,
    near: Option<&Fuzzy>,
    like: Option<&Wildcard>,
    budget: usize,
) -> Reply {
    let budget = budget.max(1);
    let field = near.map(|fuzzy| fuzzy.field).or(like.map(|wildcard| wildcard.field));
    let prefix = field.map(|field| Term::prefix(field).1);
    let mut speller = near.map(Speller::new);
    let fits = like.map(Wildcard::matcher);
    let mut is_wanted = |term: &[u8]| {
        let Some(word) = prefix.and_then(|prefix| str::from_utf8(term.get(prefix..)?).ok()) else { return true };
        speller.as_mut().is_none_or(|speller| speller.edits(word).is_some())
            && fits.as_ref().is_none_or(|fits| fits(word))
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

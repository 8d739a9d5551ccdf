//! Lists that are given by a range or a pattern, whose terms each group finds for itself.

use super::dictionary::{self, Bounds};
use crate::step::{Expansion, Reply};
use epochal_model::{Term, Wildcard};
use epochal_store::{Part, Postings, Snapshot, TermSet};
use std::sync::LazyLock;

/// Stands for the terms of a list that several have been united in. It is of no field, so that list tells of no other word.
pub static SEVERAL_TERMS: LazyLock<Term> = LazyLock::new(Term::every_document);

/// Lists that between them have the group's postings of a pattern's terms. `None` if to find them would take more than so
/// many looks at a term.
pub fn lists<'a>(
    snapshot: &'a Snapshot,
    pattern: &Expansion,
    mut looks: usize,
) -> Option<Vec<(Part<'a>, Postings<'a>, &'a Term)>> {
    let Bounds { prefix, start, letters } = Bounds::of(pattern);
    let fits = pattern.like.as_ref().map(Wildcard::matcher);
    let set = TermSet {
        name: &epochal_compat::encode(&(pattern.field, &pattern.from, &pattern.to, &pattern.like)),
        prefix: prefix.as_bytes(),
        start: &start,
        end: pattern.to.as_ref().map(Term::as_bytes),
        letters,
        has: &|word| fits.as_ref().is_none_or(|fits| str::from_utf8(word).is_ok_and(fits)),
    };
    let mut lists = Vec::new();
    for part in snapshot.parts() {
        let of_part = snapshot.lists_of(part, &set, &mut looks)?;
        lists.extend(of_part.map(|(postings, term)| (part, postings, term.unwrap_or(&SEVERAL_TERMS))));
    }
    Some(lists)
}

/// A pattern's terms if they are within its budget, and about how many postings they have.
pub fn survey(snapshot: &Snapshot, pattern: &Expansion) -> Reply {
    // This walk ends as soon as the terms are too many.
    let briefly = Expansion { looks: pattern.looks / snapshot.parts().len().max(1) as u32, ..pattern.clone() };
    let (terms, postings) = match dictionary::expand(snapshot, &briefly) {
        Reply::Expanded { terms, resume_after: None } => {
            let lists = terms.iter().flat_map(|term| snapshot.postings(term.as_bytes()));
            let postings = lists.filter_map(|(_, postings)| Some(postings?.len() as u64)).sum();
            (Some(terms), Some(postings))
        }
        _ => {
            let lists = lists(snapshot, pattern, pattern.looks as usize);
            (None, lists.map(|lists| lists.iter().map(|(_, postings, _)| postings.len() as u64).sum()))
        }
    };
    Reply::Surveyed { terms, postings }
}

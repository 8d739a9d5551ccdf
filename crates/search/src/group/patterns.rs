//! Lists that are given by a range or a pattern, whose terms each group finds for itself.

use super::dictionary::{self, Bounds};
use crate::step::{Expansion, Reply};
use epochal_model::{Term, Wildcard};
use epochal_store::{MAX_MERGED_POSTINGS, Part, Postings, Snapshot, TermSet};
use std::sync::LazyLock;

const OFFSET_BYTES: usize = size_of::<u32>();

/// Stands for the terms of a list that several have been united in. It is of no field, so that list tells of no other word.
pub static SEVERAL_TERMS: LazyLock<Term> = LazyLock::new(Term::every_document);

pub type Lists<'a> = Vec<(Part<'a>, Postings<'a>, &'a Term)>;

/// Lists that between them have the group's postings of a pattern's terms. `None` if to find them would take more than so
/// many looks at a term.
pub fn lists<'a>(snapshot: &'a Snapshot, pattern: &Expansion, mut looks: usize) -> Option<Lists<'a>> {
    lists_in(snapshot, pattern, snapshot.parts().filter(|part| !part.seqs().is_empty()), &mut looks)
}

/// The same, in some of the parts. It counts the looks down.
pub fn lists_in<'a>(
    snapshot: &'a Snapshot,
    pattern: &Expansion,
    parts: impl Iterator<Item = Part<'a>>,
    looks: &mut usize,
) -> Option<Lists<'a>> {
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
    for part in parts {
        let of_part = snapshot.lists_of(part, &set, looks)?;
        lists.extend(of_part.map(|(postings, term)| (part, postings, term.unwrap_or(&SEVERAL_TERMS))));
    }
    Some(lists)
}

/// A pattern's terms if they are within its budget, and about how many postings they have.
pub fn survey(snapshot: &Snapshot, pattern: &Expansion) -> Reply {
    // This walk ends as soon as the terms are too many.
    let briefly = Expansion { looks: pattern.looks / snapshot.parts().len().max(1) as u32, ..pattern.clone() };
    if let Reply::Expanded { terms, resume_after: None } = dictionary::expand(snapshot, &briefly) {
        let lists = terms.iter().flat_map(|term| snapshot.postings(term.as_bytes()));
        let postings = lists.filter_map(|(_, postings)| Some(postings?.len() as u64)).sum();
        // They may yet be merged, if other groups have too many terms.
        let bytes = OFFSET_BYTES * (MAX_MERGED_POSTINGS * terms.len() * snapshot.parts().len()).min(postings as usize);
        return Reply::Surveyed { terms: Some(terms), postings: Some(postings), bytes: bytes as u64 };
    }
    let lists = lists(snapshot, pattern, pattern.looks as usize);
    let merged = lists.iter().flatten().filter(|(.., term)| **term == *SEVERAL_TERMS);
    let bytes = merged.map(|(_, postings, _)| (OFFSET_BYTES * postings.len()) as u64).sum();
    let postings = lists.map(|lists| lists.iter().map(|(_, postings, _)| postings.len() as u64).sum());
    Reply::Surveyed { terms: None, postings, bytes }
}

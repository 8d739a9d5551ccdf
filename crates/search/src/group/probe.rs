//! Looks candidates up in a list.

use super::dictionary;
use crate::packing::PackedFrequencies;
use crate::step::{ProbedList, Reply};
use epochal_model::{GroupId, Seq};
use epochal_store::{Part, Postings, Snapshot};

/// A list's postings in a snapshot.
pub struct ListReader<'a> {
    is_scored: bool,
    /// Those of each term in each part that has any, the newest part first.
    pub postings: Vec<(Part<'a>, Postings<'a>)>,
}

impl<'a> ListReader<'a> {
    pub fn new(snapshot: &'a Snapshot, list: &ProbedList) -> ListReader<'a> {
        let found = list.terms.iter().flat_map(|term| snapshot.postings(term.as_bytes()));
        let mut postings: Vec<_> = found.filter_map(|(part, postings)| Some((part, postings?))).collect();
        postings.sort_by_key(|(part, _)| std::cmp::Reverse(part.seqs().start));
        ListReader { is_scored: list.is_scored, postings }
    }

    /// The frequency of each of some ascending seqs, dead or alive. It is at most 1 unless the list is scored.
    pub fn probe(&self, seqs: &[Seq]) -> Vec<u32> {
        let (Some(&first), Some(&last)) = (seqs.first(), seqs.last()) else { return Vec::new() };
        let reached = self.postings.iter().filter(|(part, _)| part.seqs().start <= last && first < part.seqs().end);
        reached.clone().for_each(|(_, postings)| postings.prefetch());
        if self.is_scored {
            let mut frequencies = vec![0; seqs.len()];
            reached.for_each(|(_, postings)| postings.probe(seqs, &mut frequencies));
            return frequencies;
        }
        let mut are_present = vec![false; seqs.len()];
        reached.for_each(|(_, postings)| postings.contains(seqs, &mut are_present));
        are_present.into_iter().map(u32::from).collect()
    }
}

pub fn answer(snapshot: &Snapshot, group: GroupId, lists: &[ProbedList], seqs: &[Seq]) -> Reply {
    let probe = |list| PackedFrequencies::new(&ListReader::new(snapshot, list).probe(seqs));
    let measure = |list: &ProbedList| dictionary::measure(snapshot, group, list.id, &list.terms);
    Reply::Probed {
        frequencies: lists.iter().map(probe).collect(),
        statistics: lists.iter().filter(|list| list.measure).map(measure).collect(),
    }
}

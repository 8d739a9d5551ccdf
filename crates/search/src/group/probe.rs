//! Looks candidates up in a list.

use super::dictionary;
use crate::condition::ListId;
use crate::packing::PackedFrequencies;
use crate::step::{Probe, ProbedList, Reply};
use epochal_model::{Error, GroupId, Seq, Term};
use epochal_store::{BLOCK, Part, Postings, Snapshot};
use std::ops::Range;

/// So many seqs are walked through in the time that it takes to look one posting up among them.
const SEQS_PER_LOOKUP: usize = 16;

/// A list's postings in a snapshot.
pub struct ListReader<'a> {
    is_scored: bool,
    /// Those of each term in each part that has any, the newest part first.
    pub postings: Vec<(Part<'a>, Postings<'a>, &'a Term)>,
}

impl<'a> ListReader<'a> {
    pub fn new(snapshot: &'a Snapshot, list: &'a ProbedList) -> ListReader<'a> {
        let of_term = |term: &'a Term| {
            snapshot.postings(term.as_bytes()).filter_map(move |(part, postings)| Some((part, postings?, term)))
        };
        let mut postings: Vec<_> = list.terms.iter().flat_map(of_term).collect();
        postings.sort_by_key(|(part, ..)| std::cmp::Reverse(part.seqs().start));
        ListReader { is_scored: list.is_scored, postings }
    }

    /// A range that covers its postings.
    pub fn seqs(&self) -> Range<Seq> {
        let parts = self.postings.iter().map(|(part, ..)| part.seqs());
        parts.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0)
    }

    /// The frequency of each of some ascending seqs, dead or alive. It is at most 1 unless the list is scored.
    pub fn probe(&self, seqs: &[Seq]) -> Vec<u32> {
        if !self.is_scored {
            return self.contains(seqs).into_iter().map(u32::from).collect();
        }
        let mut frequencies = vec![0; seqs.len()];
        self.reached_by(seqs).for_each(|postings| postings.probe(seqs, &mut frequencies));
        frequencies
    }

    /// Whether each is in the list.
    fn contains(&self, seqs: &[Seq]) -> Vec<bool> {
        let mut are_present = vec![false; seqs.len()];
        for postings in self.reached_by(seqs) {
            // A prefix has thousands of such lists, and each would otherwise take a walk through all the seqs.
            if postings.len() <= BLOCK.min(seqs.len() / SEQS_PER_LOOKUP) {
                postings.find_last(|seq| {
                    let first = seqs.partition_point(|&other| other < seq);
                    let equal = seqs[first..].iter().take_while(|&&other| other == seq).count();
                    are_present[first..first + equal].fill(true);
                    None::<()>
                });
            } else {
                postings.contains(seqs, &mut are_present);
            }
        }
        are_present
    }

    /// The postings that may have some of the seqs. It starts loading them.
    fn reached_by(&self, seqs: &[Seq]) -> impl Iterator<Item = &Postings<'a>> {
        let ends = seqs.first().copied().zip(seqs.last().copied());
        let is_reached =
            move |part: &Part| ends.is_some_and(|(first, last)| part.seqs().start <= last && first < part.seqs().end);
        let reached = self.postings.iter().filter(move |(part, ..)| is_reached(part)).map(|(_, postings, _)| postings);
        reached.clone().for_each(Postings::prefetch);
        reached
    }
}

pub fn answer(snapshot: &Snapshot, group: GroupId, probes: &[Probe]) -> Result<Reply, Error> {
    let mut frequencies = Vec::new();
    let mut statistics = Vec::new();
    // Several probes may name a list, and to find its postings costs as much as to look up dozens of seqs.
    let mut readers: Vec<(ListId, ListReader)> = Vec::new();
    for Probe { lists, seqs } in probes {
        let seqs = seqs.unpack()?;
        for list in lists {
            let found = match readers.iter().position(|(id, _)| *id == list.id) {
                _ if seqs.is_empty() => Vec::new(),
                Some(known) => readers[known].1.probe(&seqs),
                None => {
                    readers.push((list.id, ListReader::new(snapshot, list)));
                    readers[readers.len() - 1].1.probe(&seqs)
                }
            };
            frequencies.push(PackedFrequencies::new(&found));
            statistics.extend(list.measure.then(|| dictionary::measure(snapshot, group, list.id, &list.terms)));
        }
    }
    Ok(Reply::Probed { frequencies, statistics })
}

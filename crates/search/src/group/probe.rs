//! Looks candidates up in a list.

use super::dictionary;
use super::patterns::{self, SEVERAL_TERMS};
use crate::condition::ListId;
use crate::packing::PackedFrequencies;
use crate::step::{Probe, ProbedList, Reply};
use epochal_model::{Error, GroupId, Seq, Term};
use epochal_store::{BLOCK, ExcerptWriter, Excerpts, Part, Postings, Snapshot, count_values};
use std::ops::Range;

/// If a part has so many lists of one block, they are united. Each would otherwise be opened, or take a walk through all seqs.
const MIN_UNITED: usize = 4;

/// A list's postings in a snapshot.
pub struct ListReader<'a> {
    is_scored: bool,
    /// Those of each term in each part that has any, the newest part first.
    pub postings: Vec<(Part<'a>, Postings<'a>, &'a Term)>,
}

impl<'a> ListReader<'a> {
    pub fn new(snapshot: &'a Snapshot, list: &'a ProbedList) -> ListReader<'a> {
        let mut reader = ListReader::apart(snapshot, list);
        if list.terms.len() >= MIN_UNITED && !list.is_scored {
            reader.postings = with_short_lists_united(snapshot, &reader.postings);
        }
        reader
    }

    /// One that unites no lists, so that their postings keep their attachments.
    pub fn apart(snapshot: &'a Snapshot, list: &'a ProbedList) -> ListReader<'a> {
        let of_term = |term: &'a Term| {
            snapshot.postings(term.as_bytes()).filter_map(move |(part, postings)| Some((part, postings?, term)))
        };
        let mut postings = match &list.pattern.0 {
            Some(pattern) => patterns::lists(snapshot, pattern, usize::MAX).expect("there is no limit to the looks"),
            None => list.terms.iter().flat_map(of_term).collect(),
        };
        postings.sort_by_key(|(part, ..)| std::cmp::Reverse((part.seqs().start, part.id())));
        ListReader { is_scored: list.is_scored, postings }
    }

    /// How many postings it has, dead or alive.
    pub fn len(&self) -> usize {
        self.postings.iter().map(|(_, postings, _)| postings.len()).sum()
    }

    /// Whether the parts of any two of its lists overlap. Otherwise no version is in two.
    pub fn shares_parts(&self) -> bool {
        self.postings.windows(2).any(|pair| pair[0].0.seqs().start < pair[1].0.seqs().end)
    }

    /// A range that covers its postings.
    pub fn seqs(&self) -> Range<Seq> {
        let parts = self.postings.iter().map(|(part, ..)| part.seqs());
        parts.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0)
    }

    /// Its postings in a range, unless they are more than so many or some version may be among them twice.
    pub fn excerpts(&self, seqs: &Range<Seq>, most: usize) -> Option<Excerpts> {
        (!self.shares_parts()).then_some(())?;
        let shares = Vec::from_iter(self.postings.iter().rev().map(|(_, list, _)| (list, list.places_in(seqs))));
        (shares.iter().map(|(_, places)| places.len()).sum::<usize>() <= most).then_some(())?;
        let (mut writer, mut all) = (ExcerptWriter::default(), Excerpts::default());
        shares.into_iter().for_each(|(list, places)| list.excerpt(places, &mut writer));
        all.push(writer.finish()).map(|_| all)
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
        self.reached_by(seqs).for_each(|postings| postings.contains(seqs, &mut are_present));
        are_present
    }

    /// The postings that may have some of the seqs. It starts loading them.
    fn reached_by(&self, seqs: &[Seq]) -> impl Iterator<Item = &Postings<'a>> {
        let ends = seqs.first().copied().zip(seqs.last().copied());
        let is_reached =
            move |part: &Part| ends.is_some_and(|(first, last)| part.seqs().start <= last && first < part.seqs().end);
        let reached = self.postings.iter().filter(move |(part, ..)| is_reached(part)).map(|(_, postings, _)| postings);
        reached.clone().for_each(Postings::prefetch);
        // A pattern may have thousands of lists in one part.
        reached.inspect(|_| count_values(seqs.len()))
    }
}

type Lists<'a> = [(Part<'a>, Postings<'a>, &'a Term)];

fn with_short_lists_united<'a>(snapshot: &'a Snapshot, all: &Lists<'a>) -> Vec<(Part<'a>, Postings<'a>, &'a Term)> {
    let mut fewer = Vec::new();
    for lists in all.chunk_by(|a, b| a.0.id() == b.0.id()) {
        let part = lists[0].0;
        let short = || lists.iter().map(|&(_, postings, _)| postings).filter(|postings| postings.len() <= BLOCK);
        let united = (short().count() >= MIN_UNITED).then(|| snapshot.unite(part, short())).flatten();
        fewer.extend(lists.iter().filter(|(_, postings, _)| united.is_none() || postings.len() > BLOCK));
        fewer.extend(united.map(|united| (part, united, &*SEVERAL_TERMS)));
    }
    fewer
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

//! Candidates, and what is known about them, stored by column.

use crate::condition::ListId;
use epochal_model::{ColumnId, Seq};
use epochal_store::RowId;
use smallvec::SmallVec;
use std::hint::select_unpredictable;
use std::ops::Range;

/// Versions that may match.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Batch {
    /// Ascending.
    pub seqs: Vec<Seq>,
    /// For each list consulted so far, the candidates' frequencies: 0 if absent, and at most 1 unless it is scored.
    pub evidence: Vec<(ListId, Values<u32>)>,
    /// The candidates' rows, once they have been looked up in one part of the store. They never leave the step.
    pub rows: Option<Vec<RowId>>,
    pub notes: Notes,
}

/// What the columns beside the driver's postings told about the candidates. It never leaves the step either.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Notes {
    /// The places among the condition's clauses of those that all candidates pass.
    pub passed: SmallVec<[usize; 2]>,
    /// If known, the only seqs that may enter the page, ascending.
    pub hopefuls: Option<Vec<Seq>>,
    /// For some columns of keywords, one more than each candidate's ordinal, or 0 if it has none.
    pub ordinals: Vec<(ColumnId, Vec<u32>)>,
}

impl Notes {
    pub fn ordinals(&self, column: ColumnId) -> Option<&[u32]> {
        self.ordinals.iter().find(|(id, _)| *id == column).map(|(_, ordinals)| &ordinals[..])
    }
}

/// A value for each candidate of a batch. Often it is the same for all, and then it costs nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum Values<T> {
    Same(T),
    Each(Vec<T>),
}

impl Batch {
    pub fn len(&self) -> usize {
        self.seqs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.seqs.is_empty()
    }

    pub fn frequencies(&self, list: ListId) -> Option<&Values<u32>> {
        self.evidence.iter().find(|(id, _)| *id == list).map(|(_, frequencies)| frequencies)
    }

    /// Drops the candidates that are not marked.
    pub fn retain(&mut self, keep: &[bool]) {
        let kept = keep.iter().map(|&keep| u32::from(keep)).sum::<u32>() as usize;
        if kept == keep.len() {
            return;
        }
        // If few are kept, it pays to find them once and to visit no others.
        let places = (2 * kept < keep.len()).then(|| marked(keep, kept));
        let keep = places.as_deref().map_or(Keep::Flags(keep), Keep::Places);
        keep.apply(&mut self.seqs);
        for (_, frequencies) in &mut self.evidence {
            if let Values::Each(frequencies) = frequencies {
                keep.apply(frequencies);
            }
        }
        self.rows.iter_mut().for_each(|rows| keep.apply(rows));
        self.notes.ordinals.iter_mut().for_each(|(_, ordinals)| keep.apply(ordinals));
    }

    /// Those of a few ascending seqs that are candidates.
    pub fn only(&self, seqs: &[Seq]) -> Batch {
        let places: Vec<usize> = seqs.iter().filter_map(|seq| self.seqs.binary_search(seq).ok()).collect();
        self.pick(&places)
    }

    /// The candidates at some places, in that order.
    pub fn pick(&self, places: &[usize]) -> Batch {
        let pick = |values: &Vec<u32>| places.iter().map(|&place| values[place]).collect();
        Batch {
            seqs: places.iter().map(|&place| self.seqs[place]).collect(),
            evidence: self.evidence_by(pick),
            rows: self.rows.as_ref().map(pick),
            notes: Notes::default(),
        }
    }

    /// Joins batches that have no candidate in common, and have been through the same lists.
    pub fn gather(batches: impl IntoIterator<Item = Batch>) -> Batch {
        let all = Batch::concat(batches.into_iter().filter(|batch| !batch.is_empty()).collect());
        let mut places: Vec<usize> = (0..all.len()).collect();
        // The stable sort merges runs that are in order already.
        places.sort_by_key(|&place| all.seqs[place]);
        all.pick(&places)
    }

    /// The places of the candidates within a range.
    pub fn places(&self, range: Range<Seq>) -> Range<usize> {
        let place = |bound: Seq| match self.seqs[..] {
            [first, ..] if bound <= first => 0,
            [.., last] if last < bound => self.len(),
            _ => self.seqs.partition_point(|&seq| seq < bound),
        };
        place(range.start)..place(range.end.max(range.start))
    }

    /// A copy of some candidates.
    pub fn slice(&self, places: Range<usize>) -> Batch {
        let evidence = self.evidence_by(|each| each[places.clone()].to_vec());
        Batch { seqs: self.seqs[places].to_vec(), evidence, ..Batch::default() }
    }

    /// The candidates that are in either of two batches from the same list. Frequencies are lost.
    pub fn union(self, other: Batch) -> Batch {
        let (ours, theirs) = (&self.notes, &other.notes);
        let passed = ours.passed.iter().copied().filter(|clause| theirs.passed.contains(clause)).collect();
        let hopefuls = ours.hopefuls.as_ref().zip(theirs.hopefuls.as_ref());
        let hopefuls = hopefuls.map(|(ours, theirs)| merged([ours, theirs], [ours, theirs]));
        let ordinals = ours.ordinals.iter().filter_map(|(column, ordinals)| {
            Some((*column, merged([&self.seqs, &other.seqs], [ordinals, theirs.ordinals(*column)?])))
        });
        let notes = Notes { passed, hopefuls, ordinals: ordinals.collect() };
        let evidence = self.evidence.iter().map(|&(list, _)| (list, Values::Same(1))).collect();
        Batch { seqs: merged([&self.seqs, &other.seqs], [&self.seqs, &other.seqs]), evidence, rows: None, notes }
    }

    /// Puts batches that have been through the same lists one after another.
    pub fn concat(mut batches: Vec<Batch>) -> Batch {
        if batches.len() <= 1 {
            return batches
                .pop()
                .map(|Batch { seqs, evidence, .. }| Batch { seqs, evidence, ..Batch::default() })
                .unwrap_or_default();
        }
        let mut seqs = Vec::with_capacity(batches.iter().map(Batch::len).sum());
        batches.iter().for_each(|batch| seqs.extend_from_slice(&batch.seqs));
        let evidence = batches[0].evidence.iter().enumerate().map(|(place, (list, first))| {
            if matches!(first, Values::Same(_)) && batches.iter().all(|batch| batch.evidence[place].1 == *first) {
                return (*list, first.clone());
            }
            let mut each = Vec::with_capacity(seqs.len());
            for batch in &batches {
                match &batch.evidence[place].1 {
                    Values::Same(frequency) => each.resize(each.len() + batch.len(), *frequency),
                    Values::Each(frequencies) => each.extend_from_slice(frequencies),
                }
            }
            (*list, Values::Each(each))
        });
        Batch { evidence: evidence.collect(), seqs, ..Batch::default() }
    }

    fn evidence_by(&self, choose: impl Fn(&Vec<u32>) -> Vec<u32>) -> Vec<(ListId, Values<u32>)> {
        let chosen = |frequencies: &Values<u32>| match frequencies {
            Values::Same(frequency) => Values::Same(*frequency),
            Values::Each(each) => Values::Each(choose(each)),
        };
        self.evidence.iter().map(|(list, frequencies)| (*list, chosen(frequencies))).collect()
    }
}

/// The values of two ascending lists of seqs, in the order of their union.
fn merged<T: Copy>([a, b]: [&[Seq]; 2], [of_a, of_b]: [&[T]; 2]) -> Vec<T> {
    let (mut values, mut i, mut j) = (Vec::with_capacity(a.len() + b.len()), 0, 0);
    while i < a.len() && j < b.len() {
        values.push(select_unpredictable(a[i] <= b[j], of_a[i], of_b[j]));
        (i, j) = (i + usize::from(a[i] <= b[j]), j + usize::from(b[j] <= a[i]));
    }
    values.extend_from_slice(&of_a[i..]);
    values.extend_from_slice(&of_b[j..]);
    values
}

/// Some of a batch's candidates.
#[derive(Clone, Copy)]
enum Keep<'a> {
    Flags(&'a [bool]),
    Places(&'a [u32]),
}

impl Keep<'_> {
    fn apply<T: Copy>(self, values: &mut Vec<T>) {
        match self {
            Keep::Flags(flags) => compact(values, flags),
            Keep::Places(places) => *values = places.iter().map(|&place| values[place as usize]).collect(),
        }
    }
}

/// The places of the flags that are set, of which there are so many.
fn marked(flags: &[bool], count: usize) -> Vec<u32> {
    let mut places = Vec::with_capacity(count);
    for (flags, first) in flags.chunks(64).zip((0..).step_by(64)) {
        let (eights, rest) = flags.as_chunks::<8>();
        // The product gathers the lowest bits of eight bytes in its top byte.
        let byte =
            |eight: &[bool; 8]| u64::from_le_bytes(eight.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        let word = rest.iter().rfold(0, |word, &flag| word << 1 | u64::from(flag));
        let mut word = eights.iter().rfold(word, |word, eight| word << 8 | byte(eight));
        places.extend((0..word.count_ones()).map(|_| {
            let place = first + word.trailing_zeros();
            word &= word - 1;
            place
        }));
    }
    places
}

/// Like `Vec::retain`, but without a branch, which would be mispredicted half of the time.
pub fn compact<T: Copy>(values: &mut Vec<T>, keep: &[bool]) {
    let (slice, mut kept) = (&mut values[..keep.len()], 0);
    for (place, &keep) in keep.iter().enumerate() {
        slice[kept] = slice[place];
        kept += usize::from(keep);
    }
    values.truncate(kept);
}

impl<T: Copy> Values<T> {
    pub fn get(&self, place: usize) -> T {
        match self {
            Values::Same(value) => *value,
            Values::Each(values) => values[place],
        }
    }

    pub fn into_vec(self, len: usize) -> Vec<T> {
        match self {
            Values::Same(value) => vec![value; len],
            Values::Each(values) => values,
        }
    }

    pub fn map<U>(&self, f: impl Fn(T) -> U) -> Values<U> {
        match self {
            Values::Same(value) => Values::Same(f(*value)),
            Values::Each(values) => Values::Each(values.iter().map(|&value| f(value)).collect()),
        }
    }

    pub fn zip<U: Copy, V>(&self, other: &Values<U>, f: impl Fn(T, U) -> V) -> Values<V> {
        match (self, other) {
            (_, Values::Same(theirs)) => self.map(|ours| f(ours, *theirs)),
            (Values::Same(ours), _) => other.map(|theirs| f(*ours, theirs)),
            (Values::Each(ours), Values::Each(theirs)) => {
                Values::Each(ours.iter().zip(theirs).map(|(&ours, &theirs)| f(ours, theirs)).collect())
            }
        }
    }
}

//! Counting the values of a column over matches.

use super::sieve::Bystanders;
use crate::arithmetic::Summary;
use crate::batch::Batch;
use crate::buckets::Buckets;
use crate::step::Counted;
use epochal_model::{Arithmetic, FieldKind, number};
use epochal_store::{Keywords, Numbering, Numbers, Part, Renumbering, RowId, Snapshot};

/// Ordinals are counted in an array once there is a match for so many of its places. Until then they are gathered.
const PLACES_PER_MATCH: usize = 16;

/// One aggregation's counts in one step.
pub struct Counter<'a> {
    counted: &'a Counted,
    /// The matches that have just the required keyword.
    with_required: u64,
    /// A bucket's key for each match that is in it.
    numbers: Vec<i64>,
    buckets: Buckets,
    /// Keywords are counted by their numbers in the whole snapshot, and spelled only at the end.
    numbered: Option<(Numbering<'a>, Ordinals<'a>)>,
    /// Those that have no such number are counted by their ordinals, for as long as the part stays the same.
    current: Option<Current<'a>>,
}

struct Current<'a> {
    part: Part<'a>,
    renumbering: Option<Renumbering<'a>>,
    unnumbered: Ordinals<'a>,
}

/// How often each of some keywords occurs.
struct Ordinals<'a> {
    keywords: Keywords<'a>,
    /// By ordinal.
    counts: Vec<u32>,
    /// Each occurrence, while `counts` is empty.
    occurrences: Vec<u32>,
}

impl<'a> Counter<'a> {
    pub fn new(snapshot: &'a Snapshot, counted: &'a Counted) -> Counter<'a> {
        let numbered = snapshot.numbering(counted.column).map(|it| (it, Ordinals::new(it.keywords)));
        Counter { counted, with_required: 0, numbers: Vec::new(), buckets: Buckets::default(), numbered, current: None }
    }

    /// Whether [`add`](Self::add) can do without the batch's rows.
    pub fn is_noted(&self, part: Part, batch: &Batch) -> bool {
        is_foregone(self.counted, part) || batch.notes.ordinals(self.counted.column).is_some()
    }

    /// Counts matches of one part. A document that has a value twice counts once.
    pub fn add(&mut self, part: Part<'a>, batch: &Batch) {
        let rows = batch.rows.as_deref().unwrap_or_default();
        if is_foregone(self.counted, part) {
            self.with_required += batch.len() as u64;
        } else if let Some(keywords) = part.keywords(self.counted.column) {
            match batch.notes.ordinals(self.counted.column) {
                Some(codes) => self.add_keywords(part, keywords, codes),
                None => {
                    let mut codes = Vec::with_capacity(rows.len());
                    keywords.ordinals().each_distinct(rows, |ordinal| codes.push(ordinal as u32 + 1));
                    self.add_keywords(part, keywords, &codes);
                }
            }
        } else if let Some(numbers) = part.numbers(self.counted.column) {
            match &self.counted.arithmetic {
                None => numbers.each_distinct(rows, |number| self.numbers.push(number)),
                Some((kind, arithmetic)) => self.calculate(*kind, arithmetic, numbers, rows),
            }
        }
    }

    /// The same for matches whose keywords have been noted, unless they are foregone.
    pub fn add_bystanders(&mut self, part: Part<'a>, bystanders: &Bystanders) {
        let codes = bystanders.ordinals.iter().find(|(column, _)| *column == self.counted.column);
        match codes.zip(part.keywords(self.counted.column)) {
            Some(((_, codes), keywords)) => self.add_keywords(part, keywords, codes),
            None => self.with_required += bystanders.len as u64,
        }
    }

    fn calculate(&mut self, kind: FieldKind, arithmetic: &Arithmetic, numbers: Numbers, rows: &[RowId]) {
        let mut keys: Vec<(usize, i64)> = Vec::new();
        numbers.each(rows, |place, encoded| {
            let value = number::decode(kind, encoded);
            // Adding zero makes a negative zero positive.
            let mut count_in = |key: f64| keys.push((place, number::from_f64(key + 0.0)));
            match arithmetic {
                Arithmetic::Ranges(ranges) => {
                    let holding = (0..).zip(ranges).filter(|(_, (from, to))| *from <= value && value < *to);
                    holding.for_each(|(key, _)| count_in(f64::from(key)));
                }
                Arithmetic::Histogram { width, offset } => count_in(((value - offset) / width).floor()),
                Arithmetic::Stats => {
                    self.buckets.summary.get_or_insert_with(Box::<Summary>::default).add(kind, encoded)
                }
            }
        });
        if numbers.is_multi_valued() {
            keys.sort_unstable();
            keys.dedup();
        }
        self.numbers.extend(keys.into_iter().map(|(_, key)| key));
    }

    pub fn finish(mut self) -> Buckets {
        self.leave_part();
        if let Some((_, numbered)) = self.numbered {
            self.buckets.merge(numbered.into_buckets());
        }
        if let Some(keyword) = self.counted.required.as_ref().filter(|_| self.with_required > 0) {
            let spell = |keyword: &String, key: &mut Vec<u8>| key.extend(keyword.as_bytes());
            self.buckets.merge(Buckets::of_keywords([(keyword, self.with_required)], spell));
        }
        if !self.numbers.is_empty() {
            self.buckets.merge(Buckets::of_numbers(tally(&mut self.numbers)));
        }
        self.buckets
    }

    /// Counts *codes*: one more than an ordinal of the part's, or 0 for no keyword.
    fn add_keywords(&mut self, part: Part<'a>, keywords: Keywords<'a>, codes: &[u32]) {
        if self.current.as_ref().is_some_and(|current| current.part.seqs() != part.seqs()) {
            self.leave_part();
        }
        let Current { renumbering, unnumbered, .. } = self.current.get_or_insert_with(|| {
            let renumbering = self.numbered.as_ref().and_then(|(numbering, _)| numbering.renumber(part));
            Current { part, renumbering, unnumbered: Ordinals::new(keywords) }
        });
        let ordinals = codes.iter().filter_map(|code| code.checked_sub(1));
        let Some((renumbering, (_, numbered))) = renumbering.as_ref().zip(self.numbered.as_mut()) else {
            return unnumbered.add(codes.len(), ordinals);
        };
        let mut others = Vec::new();
        let renumber = |ordinal| renumbering.get(ordinal).ok_or_else(|| others.push(ordinal)).ok();
        numbered.add(codes.len(), ordinals.filter_map(renumber));
        unnumbered.add(others.len(), others.into_iter());
    }

    fn leave_part(&mut self) {
        if let Some(current) = self.current.take() {
            self.buckets.merge(current.unnumbered.into_buckets());
        }
    }
}

/// Whether every match in the part has the required keyword and no other.
pub fn is_foregone(counted: &Counted, part: Part) -> bool {
    counted.required.is_some() && part.keywords(counted.column).is_some_and(|it| !it.ordinals().is_multi_valued())
}

/// How often each value occurs, in ascending order.
fn tally<T: Copy + Ord>(values: &mut [T]) -> impl Iterator<Item = (T, u64)> {
    values.sort_unstable();
    values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u64))
}

impl<'a> Ordinals<'a> {
    fn new(keywords: Keywords<'a>) -> Ordinals<'a> {
        Ordinals { keywords, counts: Vec::new(), occurrences: Vec::new() }
    }

    /// Counts about so many ordinals.
    fn add(&mut self, about: usize, ordinals: impl Iterator<Item = u32>) {
        if self.counts.is_empty() {
            let distinct = self.keywords.distinct();
            if distinct > PLACES_PER_MATCH * (self.occurrences.len() + about) {
                return self.occurrences.extend(ordinals);
            }
            self.counts = vec![0; distinct];
        }
        let counts = &mut self.counts[..];
        std::mem::take(&mut self.occurrences).into_iter().chain(ordinals).for_each(|it| counts[it as usize] += 1);
    }

    fn into_buckets(mut self) -> Buckets {
        let counts = (0..).zip(self.counts.into_iter().map(u64::from)).chain(tally(&mut self.occurrences));
        let counts = counts.filter(|&(_, count)| count > 0);
        Buckets::of_keywords(counts, |ordinal, key| self.keywords.keyword(ordinal, key))
    }
}

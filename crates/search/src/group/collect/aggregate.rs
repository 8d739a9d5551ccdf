//! Counting the values of a column over matches.

use super::Collector;
use crate::arithmetic::Summary;
use crate::buckets::Buckets;
use crate::group::candidates::Candidates;
use crate::step::{Counted, PassResults};
use epochal_model::{Arithmetic, ColumnId, FieldKind, number};
use epochal_store::{Keywords, Numbering, Numbers, Part, RowId, Snapshot};

/// Ordinals are counted in an array once there is a match for so many of its places. Until then they are gathered.
const PLACES_PER_MATCH: usize = 16;
/// Numbers are gathered and sorted so many at a time, which bounds their memory and the time between pauses.
const MAX_UNCOUNTED_NUMBERS: usize = 32 << 10;

/// One aggregation's counts in one pass.
pub struct Aggregator<'a> {
    counted: &'a Counted,
    /// The matches that have just the required keyword.
    with_required: u64,
    /// A bucket's key for each match that is in it.
    numbers: Vec<i64>,
    buckets: Buckets,
    /// Keywords are counted by ordinal for as long as the part stays the same.
    current: Option<Ordinals<'a>>,
    /// Then they are added up by their numbers in the whole snapshot, if they have any, and spelled only at the end.
    numbering: Option<Numbering<'a>>,
    numbered: Vec<u64>,
}

/// Counts of *codes*: one more than an ordinal, or 0 for no keyword.
struct Ordinals<'a> {
    part: Part<'a>,
    keywords: Keywords<'a>,
    /// By code.
    counts: Vec<u32>,
    /// Each occurrence, while `counts` is empty.
    codes: Vec<u32>,
}

impl<'a> Aggregator<'a> {
    pub fn new(snapshot: &'a Snapshot, counted: &'a Counted) -> Aggregator<'a> {
        let (numbers, buckets, current, numbered) = Default::default();
        let numbering = snapshot.numbering(counted.column);
        Aggregator { counted, with_required: 0, numbers, buckets, current, numbering, numbered }
    }

    /// The column whose ordinals would spare it the rows of a part.
    pub fn wanted_column(&self, part: Part<'a>) -> Option<ColumnId> {
        part.keywords(self.counted.column).filter(|_| !is_foregone(self.counted, part)).map(|_| self.counted.column)
    }

    pub fn needs_rows(&self, candidates: &Candidates<'a>) -> bool {
        let Counted { column, .. } = *self.counted;
        let has_ordinals = candidates.part.keywords(column).is_some() && candidates.codes_of(column).is_some();
        !has_ordinals && !is_foregone(self.counted, candidates.part)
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

    fn count_numbers(&mut self) {
        self.buckets.merge(Buckets::of_numbers(run_lengths(&mut self.numbers)));
        self.numbers.clear();
    }

    fn ordinals(&mut self, part: Part<'a>, keywords: Keywords<'a>) -> &mut Ordinals<'a> {
        if self.current.as_ref().is_some_and(|current| current.part.seqs() != part.seqs()) {
            self.leave_part();
        }
        self.current.get_or_insert(Ordinals { part, keywords, counts: Vec::new(), codes: Vec::new() })
    }

    fn leave_part(&mut self) {
        let Some(Ordinals { part, keywords, counts, mut codes }) = self.current.take() else { return };
        let renumbering = self.numbering.and_then(|numbering| numbering.renumber(part));
        self.numbered.resize(self.numbering.map_or(0, |numbering| numbering.keywords.distinct()), 0);
        let counts = (0..).zip(counts.into_iter().map(u64::from)).chain(run_lengths(&mut codes));
        let mut unnumbered = Vec::new();
        counts.filter(|&(code, count)| code > 0 && count > 0).for_each(|(code, count)| {
            match renumbering.as_ref().and_then(|renumbering| renumbering.get(code - 1)) {
                Some(number) => self.numbered[number as usize] += count,
                None => unnumbered.push((code - 1, count)),
            }
        });
        self.buckets.merge(spelled(unnumbered, keywords));
    }
}

impl<'a> Collector<'a> for Aggregator<'a> {
    /// A document that has a value twice counts once.
    fn collect(&mut self, matches: &Candidates<'a>) {
        let Candidates { part, ref rows, .. } = *matches;
        if is_foregone(self.counted, part) {
            self.with_required += matches.len() as u64;
        } else if let Some(keywords) = part.keywords(self.counted.column) {
            match matches.codes_of(self.counted.column) {
                Some(codes) => self.ordinals(part, keywords).add(codes),
                None => {
                    let mut codes = Vec::with_capacity(rows.len());
                    keywords.ordinals().each_distinct(rows, |ordinal| codes.push(ordinal as u32 + 1));
                    self.ordinals(part, keywords).add(&codes);
                }
            }
        } else if let Some(numbers) = part.numbers(self.counted.column) {
            match &self.counted.arithmetic {
                None => numbers.each_distinct(rows, |number| self.numbers.push(number)),
                Some((kind, arithmetic)) => self.calculate(*kind, arithmetic, numbers, rows),
            }
        }
        if self.numbers.len() > MAX_UNCOUNTED_NUMBERS {
            self.count_numbers();
        }
    }

    fn finish(mut self, results: &mut PassResults) {
        self.leave_part();
        if let Some(numbering) = self.numbering {
            self.buckets.merge(spelled(
                (0..).zip(std::mem::take(&mut self.numbered)).filter(|&(_, count)| count > 0),
                numbering.keywords,
            ));
        }
        if let Some(keyword) = self.counted.required.as_ref().filter(|_| self.with_required > 0) {
            let spell = |keyword: &String, key: &mut Vec<u8>| key.extend(keyword.as_bytes());
            self.buckets.merge(Buckets::of_keywords([(keyword, self.with_required)], spell));
        }
        self.count_numbers();
        results.buckets.push(self.buckets);
    }
}

/// The buckets of some counts by ordinal.
fn spelled(counts: impl IntoIterator<Item = (u32, u64)>, keywords: Keywords) -> Buckets {
    Buckets::of_keywords(counts, |ordinal, key| keywords.keyword(ordinal, key))
}

/// Whether every match in the part has the required keyword and no other.
fn is_foregone(counted: &Counted, part: Part) -> bool {
    counted.required.is_some() && part.keywords(counted.column).is_some_and(|it| !it.ordinals().is_multi_valued())
}

/// How often each value occurs, in ascending order.
fn run_lengths<T: Copy + Ord>(values: &mut [T]) -> impl Iterator<Item = (T, u64)> {
    values.sort_unstable();
    values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u64))
}

impl Ordinals<'_> {
    fn add(&mut self, codes: &[u32]) {
        if self.counts.is_empty() {
            let distinct = self.keywords.distinct();
            if distinct > PLACES_PER_MATCH * (self.codes.len() + codes.len()) {
                return self.codes.extend(codes);
            }
            self.counts = vec![0; distinct + 1];
        }
        let counts = &mut self.counts[..];
        std::mem::take(&mut self.codes).iter().chain(codes).for_each(|&code| counts[code as usize] += 1);
    }
}

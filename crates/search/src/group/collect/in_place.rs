//! Counts one list's matches by their codes, without making candidates of them.
//!
//! That serves facets of keywords and of a few ranges, alone or under filters on columns. All their counts are in one array,
//! which can be kept as a [tally](crate::group::tallies). Each other aggregation is left to the rows by itself.

use crate::condition::Condition;
use crate::group::prefilter::Prefilter;
use crate::group::window::DriverList;
use crate::step::Counted;
use epochal_model::{Arithmetic, ColumnId, FieldKind, number};
use epochal_store::{Bounds, Keywords, Masks, Numbers, Part, Sieve};
use std::ops::RangeInclusive;

/// More ranges than this are cheaper to count by the rows.
const MAX_RANGES_BY_CODES: usize = 16;

/// No account is charged for their values.
const MAX_COLUMNS_READ_AHEAD: usize = 16;

/// What one aggregation counts in one part.
pub enum Facet<'a> {
    /// All of its matches together.
    Matches,
    /// Those that have each code: one more than an ordinal, or 0 for no keyword.
    Keywords(Keywords<'a>),
    Ranges(Numbers<'a>, Vec<RangeInclusive<i64>>),
}

/// Some facets of the matches that pass a filter.
pub struct Branch<'a> {
    /// Among the pass's aggregations.
    pub aggregation: usize,
    /// For a tree, the place of one of its root's conditions, and the clauses of that.
    pub filter: Option<(u32, Clauses)>,
    pub facets: Vec<Facet<'a>>,
}

/// A bit for each of some clauses among the [`Filters`].
pub type Clauses = u64;

/// The clauses of all aggregations' filters. Facets that are counted under each other's choices have few between them, so each
/// is tested once for a window.
#[derive(Default)]
pub struct Filters<'a> {
    clauses: Vec<(&'a Condition, Prefilter<'a>)>,
    /// For each, the matches of the window at hand that pass it, once they have been wanted.
    passing: Vec<Option<Masks>>,
}

/// Some aggregations that a list's codes cannot count, and that are given the same of its matches as candidates.
pub struct ByRows {
    /// Among the pass's, ascending.
    pub aggregations: Vec<usize>,
    /// Set if they are all trees under one filter, which the codes decide.
    pub filter: Option<Clauses>,
    /// Those that they read, if they are several.
    pub columns: Vec<ColumnId>,
}

/// What has been counted in one of the driver's lists.
pub struct ListCounts<'a> {
    pub source: usize,
    pub part: Part<'a>,
    pub filters: Filters<'a>,
    pub branches: Vec<Branch<'a>>,
    pub by_rows: Vec<ByRows>,
    pub matches: u32,
    /// Those of each facet in turn.
    pub counts: Vec<u32>,
}

impl<'a> Facet<'a> {
    /// `None` unless the list has codes that tell the buckets.
    pub fn of(sieve: &Sieve<'a>, column: ColumnId, arithmetic: Option<(FieldKind, &Arithmetic)>) -> Option<Facet<'a>> {
        if let Some(keywords) = sieve.part.keywords(column) {
            return sieve.can_count(keywords.ordinals()).then_some(Facet::Keywords(keywords));
        }
        let (kind, Arithmetic::Ranges(ranges)) = arithmetic? else { return None };
        let numbers = sieve.part.numbers(column).filter(|&it| !it.is_multi_valued() && sieve.has_codes_of(it))?;
        let encoded = ranges.iter().map(|&range| encoded_range(kind, numbers.bounds(), range));
        (ranges.len() <= MAX_RANGES_BY_CODES).then(|| Facet::Ranges(numbers, encoded.collect()))
    }

    /// How many counts it has.
    pub fn width(&self) -> usize {
        match self {
            Facet::Matches => 1,
            Facet::Keywords(keywords) => keywords.distinct() + 1,
            Facet::Ranges(_, ranges) => ranges.len(),
        }
    }
}

impl ByRows {
    pub const NONE: ByRows = ByRows { aggregations: Vec::new(), filter: None, columns: Vec::new() };

    /// Takes all of the pass's aggregations. A tree that has yet to be filtered reads its columns for fewer matches.
    pub fn choose_columns(&mut self, counted: &[Counted]) {
        for counted in self.aggregations.iter().map(|&place| &counted[place]) {
            match &counted.tree.0 {
                Some(tree) if tree.filter().is_some() && self.filter.is_none() => {}
                Some(tree) => self.columns.extend(tree.columns()),
                None => self.columns.push(counted.column),
            }
        }
        self.columns.sort_unstable();
        self.columns.dedup();
        self.columns.truncate(MAX_COLUMNS_READ_AHEAD);
    }
}

impl<'a> Filters<'a> {
    /// `None` unless the list's codes decide the filter.
    pub fn add(&mut self, filter: &'a Condition, sieve: &Sieve<'a>) -> Option<Clauses> {
        filter.clauses().iter().try_fold(0, |all, clause| {
            let place = self.clauses.iter().position(|(known, _)| *known == clause).or_else(|| {
                (self.clauses.len() < Clauses::BITS as usize).then_some(())?;
                self.clauses.push((clause, Prefilter::of_columns(clause, sieve)?));
                Some(self.clauses.len() - 1)
            })?;
            Some(all | 1 << place)
        })
    }

    /// Those of the window's matches that pass some clauses.
    pub fn passing(&mut self, list: &DriverList<'a>, matches: &Masks, clauses: Clauses) -> Masks {
        let mut left = matches.clone();
        for (place, (_, clause)) in self.clauses.iter().enumerate().filter(|(place, _)| clauses >> place & 1 == 1) {
            left = left & &*self.passing[place].get_or_insert_with(|| clause.passing(list, matches.clone()));
        }
        left
    }

    fn begin_window(&mut self) {
        self.passing.clear();
        self.passing.resize(self.clauses.len(), None);
    }
}

impl Branch<'_> {
    pub fn width(&self) -> usize {
        self.facets.iter().map(Facet::width).sum()
    }
}

impl<'a> ListCounts<'a> {
    pub fn add(&mut self, list: &DriverList<'a>, matches: &Masks) {
        self.matches += matches.len() as u32;
        self.filters.begin_window();
        let (sieve, mut rest) = (&list.sieve, &mut self.counts[..]);
        for Branch { filter, facets, .. } in &self.branches {
            let passing = filter.map(|(_, clauses)| self.filters.passing(list, matches, clauses));
            let matches = passing.as_ref().unwrap_or(matches);
            for facet in facets {
                let counts = rest.split_off_mut(..facet.width()).expect("each facet has its counts");
                match facet {
                    Facet::Matches => counts[0] += matches.len() as u32,
                    Facet::Keywords(keywords) => sieve.count_codes(keywords.ordinals(), matches, counts),
                    Facet::Ranges(numbers, ranges) => sieve.count_within(*numbers, ranges, matches, counts),
                }
            }
        }
    }
}

/// The counts that are not zero, each after its place. Most of a wide facet's are.
pub fn without_zeros(counts: &[u32]) -> impl Iterator<Item = (u32, u32)> {
    const AT_ONCE: usize = 32;
    let chunks = (0u32..).step_by(AT_ONCE).zip(counts.chunks(AT_ONCE));
    chunks.flat_map(|(first, chunk)| {
        let mut places = (0..).zip(chunk).fold(0u32, |bits, (place, &count)| bits | u32::from(count > 0) << place);
        std::iter::from_fn(move || {
            let place = Some(places.trailing_zeros()).filter(|_| places != 0)?;
            places &= places - 1;
            Some((first + place, chunk[place as usize]))
        })
    })
}

/// The encoded numbers within some bounds whose values are from one up to another, which is not included.
fn encoded_range(kind: FieldKind, bounds: Bounds, (from, to): (f64, f64)) -> RangeInclusive<i64> {
    let first_not_below = |value: f64| {
        let mut numbers = i128::from(bounds.min)..i128::from(bounds.max) + 1;
        while !numbers.is_empty() {
            let middle = numbers.start + (numbers.end - numbers.start) / 2;
            if number::decode(kind, middle as i64) < value { numbers.start = middle + 1 } else { numbers.end = middle }
        }
        numbers.start
    };
    let (first, end) = (first_not_below(from), first_not_below(to));
    if first < end { first as i64..=(end - 1) as i64 } else { RangeInclusive::new(1, 0) }
}

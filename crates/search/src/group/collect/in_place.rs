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
    /// For a tree, one of its root's conditions, after its place among those.
    pub filter: Option<(u32, Prefilter<'a>)>,
    pub facets: Vec<Facet<'a>>,
}

/// Some aggregations that a list's codes cannot count, and that are given the same of its matches as candidates.
pub struct ByRows<'a> {
    /// Among the pass's, ascending.
    pub aggregations: Vec<usize>,
    /// Set if they are all trees under one filter, which the codes decide.
    pub filter: Option<(&'a Condition, Prefilter<'a>)>,
    /// Those that they read, if they are several.
    pub columns: Vec<ColumnId>,
}

/// What has been counted in one of the driver's lists.
pub struct ListCounts<'a> {
    pub source: usize,
    pub part: Part<'a>,
    pub branches: Vec<Branch<'a>>,
    pub by_rows: Vec<ByRows<'a>>,
    pub matches: u32,
    /// Those of each facet in turn.
    pub counts: Vec<u32>,
}

impl<'a> Facet<'a> {
    /// `None` unless the list has codes that tell the buckets.
    pub fn of(sieve: &Sieve<'a>, column: ColumnId, arithmetic: Option<(FieldKind, &Arithmetic)>) -> Option<Facet<'a>> {
        if let Some(keywords) = sieve.part.keywords(column) {
            return sieve.has_codes_of(keywords.ordinals()).then_some(Facet::Keywords(keywords));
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

impl<'a> ByRows<'a> {
    pub const NONE: ByRows<'a> = ByRows { aggregations: Vec::new(), filter: None, columns: Vec::new() };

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

impl Branch<'_> {
    pub fn width(&self) -> usize {
        self.facets.iter().map(Facet::width).sum()
    }
}

impl<'a> ListCounts<'a> {
    pub fn add(&mut self, list: &DriverList<'a>, matches: &Masks) {
        self.matches += matches.len() as u32;
        let (sieve, mut rest) = (&list.sieve, &mut self.counts[..]);
        for Branch { filter, facets, .. } in &self.branches {
            let passing = filter.as_ref().map(|(_, filter)| filter.passing(list, matches.clone()));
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

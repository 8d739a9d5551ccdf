//! Columns that are still growing, in a memtable.

use crate::checked::Checked;
use crate::codec::{gallop, prefetch};
use crate::damage::{ensure_intact, evened, parity, unevened};
use crate::{RowId, interner::Interner};
use epochal_model::ColumnId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Names a column. Whatever its kind, it holds numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ColumnKey {
    Numbers(ColumnId),
    /// The numbers are ordinals in the column's own list of keywords.
    Keywords(ColumnId),
    /// The log time after which the row may be dropped.
    Expiry,
    /// The signature that the row's postings in this column's field are to carry. A segment has it only in those.
    Signatures(ColumnId),
}

/// What is known of the numbers that some rows have in a column.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    /// None is lower. It is above `max` if there are none.
    pub min: i64,
    /// None is higher.
    pub max: i64,
    /// Whether some row may have no number.
    pub missing: bool,
}

impl Bounds {
    /// Of no rows.
    pub const EMPTY: Bounds = Bounds { min: i64::MAX, max: i64::MIN, missing: false };

    #[inline]
    pub fn include(&mut self, value: i64) {
        self.min = self.min.min(value);
        self.max = self.max.max(value);
    }

    /// Those of the rows of both.
    #[inline]
    pub fn union(self, other: Bounds) -> Bounds {
        Bounds { min: self.min.min(other.min), max: self.max.max(other.max), missing: self.missing | other.missing }
    }
}

/// What can be told of a column without reading its rows. Searches choose their shortcuts by it.
#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Shape {
    pub bounds: Bounds,
    pub is_multi_valued: bool,
    /// How many keywords have an ordinal.
    pub keywords: u32,
}

/// A column is sparse once it has more rows than this for each value, not counting the first few.
const MAX_ROWS_FOR_A_VALUE: usize = 16;
const FEW_ROWS: usize = 256;
const ROWS_PER_SKIP: usize = 256;
const MIN_VALUES_PER_SKIP: usize = 2;
/// How many rows ahead a gather starts its cache misses.
const AHEAD: usize = 48;

/// A row, or the place of a value, under a bit of parity.
#[derive(Clone, Copy, PartialEq)]
struct Place(u32);

impl Place {
    const PARITY_BIT: u32 = 31;

    #[inline]
    fn new(number: u32) -> Place {
        Place(evened(number.into(), Self::PARITY_BIT) as u32)
    }

    #[inline]
    fn get(&self) -> u32 {
        unevened(self.0.into(), Self::PARITY_BIT, "the record of whose a column's values are") as u32
    }
}

/// The values of one column, by row. It starts without spare room, since a node may hold a million that have one value each.
pub struct Column {
    pub key: ColumnKey,
    pub keywords: Interner<(), 4>,
    pub values: Vec<i64>,
    /// One for each value.
    parities: Vec<u8>,
    /// Where each row's values start. It stays empty for as long as row `n` has just value `n`.
    starts: Vec<Place>,
    /// In its place, the row of each value of a sparse column. A thousand rare fields would otherwise cost every row 4 KB.
    owners: Vec<Place>,
    /// Where those of each [`ROWS_PER_SKIP`] rows start, for as many rows as keeps these far fewer than the values.
    skips: Vec<Place>,
    bounds: Bounds,
    rows_with_values: u32,
    /// How many of the values only fill gaps.
    fillers: usize,
    /// In a memtable, each shape that it has had, after the number of rows that there were when it took that shape.
    shapes: Vec<Checked<(u32, Shape)>>,
}

impl Column {
    pub fn new(key: ColumnKey) -> Column {
        let keywords = Interner::default();
        let values = Vec::new();
        let starts = Vec::new();
        Column {
            key,
            keywords,
            values,
            parities: Vec::new(),
            starts,
            owners: Vec::new(),
            skips: Vec::new(),
            bounds: Bounds::EMPTY,
            rows_with_values: 0,
            fillers: 0,
            shapes: Vec::new(),
        }
    }

    /// Adds a value to the last row that has any, or to a later one.
    #[inline]
    pub fn push(&mut self, row: RowId, value: i64) {
        let row = row as usize;
        let len = self.values.len();
        if !self.owners.is_empty() || row > FEW_ROWS + MAX_ROWS_FOR_A_VALUE * len {
            self.push_owner(row as RowId);
        } else if self.starts.is_empty() && row == len {
            self.rows_with_values += 1;
        } else {
            if self.starts.is_empty() {
                self.starts.extend((0..len as u32).map(Place::new));
            }
            self.rows_with_values += u32::from(row >= self.starts.len());
            self.starts.resize(row + 1, Place::new(len as u32));
        }
        self.values.push(value);
        self.parities.push(parity(value as u64));
        self.bounds.include(value);
    }

    /// Gives a value that is as good as none to the rows before this one that have none, for as long as those are under half
    /// of all. A row's value then takes one cache miss to find, and not two.
    #[inline]
    pub fn fill_until(&mut self, row: RowId, filler: i64) {
        let gap = (row as usize).saturating_sub(self.values.len());
        let is_regular = self.starts.is_empty() && self.owners.is_empty();
        if gap > 0 && is_regular && 2 * (self.fillers + gap) <= FEW_ROWS + row as usize {
            self.fillers += gap;
            self.extend(self.values.len() as RowId, std::iter::repeat_n(filler, gap));
        }
    }

    fn push_owner(&mut self, row: RowId) {
        if self.owners.is_empty() {
            let rows = if self.starts.is_empty() { self.values.len() } else { self.starts.len() } as RowId;
            self.owners = (0..rows).flat_map(|row| std::iter::repeat_n(Place::new(row), self.of(row).len())).collect();
            self.starts = Vec::new();
        }
        self.rows_with_values += u32::from(self.owners.last() != Some(&Place::new(row)));
        self.owners.push(Place::new(row));
        for skip in self.skips.len()..(row as usize / ROWS_PER_SKIP + 1).min(self.owners.len() / MIN_VALUES_PER_SKIP) {
            let start = self.owners.partition_point(|owner| (owner.get() as usize) < skip * ROWS_PER_SKIP);
            self.skips.push(Place::new(start as u32));
        }
    }

    /// Adds one value to each row from `first` on, none of which has any yet.
    pub fn extend(&mut self, first: RowId, values: impl Iterator<Item = i64>) {
        if !self.starts.is_empty() || !self.owners.is_empty() || first as usize != self.values.len() {
            return values.zip(first..).for_each(|(value, row)| self.push(row, value));
        }
        let mut bounds = self.bounds;
        self.values.extend(values);
        self.values[first as usize..].iter().for_each(|&value| bounds.include(value));
        self.parities.extend(self.values[first as usize..].iter().map(|&value| parity(value as u64)));
        self.bounds = bounds;
        self.rows_with_values = self.values.len() as u32;
    }

    #[inline]
    pub fn of(&self, row: RowId) -> &[i64] {
        self.verified(self.places(row))
    }

    /// The values of some rows, if row `n` has just value `n` up to the last of those.
    pub fn singles(&self, rows: Range<RowId>) -> Option<&[i64]> {
        let is_regular = self.starts.is_empty() && self.owners.is_empty() && rows.end as usize <= self.values.len();
        is_regular.then(|| self.verified(rows.start as usize..rows.end as usize))
    }

    #[inline]
    fn verified(&self, places: Range<usize>) -> &[i64] {
        let values = &self.values[places.clone()];
        let is_intact = values.iter().zip(&self.parities[places]).all(|(&value, &own)| parity(value as u64) == own);
        ensure_intact(is_intact, "a column's value");
        values
    }

    #[inline]
    fn places(&self, row: RowId) -> Range<usize> {
        if !self.owners.is_empty() {
            return self.sparse_places(row);
        }
        let row = row as usize;
        let len = self.values.len();
        if self.starts.is_empty() {
            return row.min(len)..(row + 1).min(len);
        }
        let start = |row: usize| self.starts.get(row).map_or(len, |start| start.get() as usize);
        start(row)..start(row + 1)
    }

    /// Visits the values of some rows, whose cache misses overlap.
    #[inline]
    pub fn gather(&self, rows: &[RowId]) -> impl Iterator<Item = &[i64]> {
        // If some rows have no value, it takes one miss to learn where the other will be.
        let load_start = |&row: &RowId| prefetch(&self.starts, row as usize);
        let load_values = |&row: &RowId| {
            let start = self.starts.get(row as usize).map_or(row, Place::get);
            prefetch(&self.values, start as usize);
            prefetch(&self.parities, start as usize);
        };
        let has_starts = !self.starts.is_empty();
        rows.iter().take(2 * AHEAD).filter(|_| has_starts).for_each(load_start);
        rows.iter().take(AHEAD).for_each(load_values);
        rows.iter().enumerate().map(move |(place, &row)| {
            rows.get(place + 2 * AHEAD).filter(|_| has_starts).map(load_start);
            rows.get(place + AHEAD).map(load_values);
            self.of(row)
        })
    }

    fn sparse_places(&self, row: RowId) -> Range<usize> {
        let skip = row as usize / ROWS_PER_SKIP;
        let first = self.skips.get(skip).or(self.skips.last()).map_or(0, |first| first.get() as usize);
        let end = self.skips.get(skip + 1).map_or(self.owners.len(), |end| end.get() as usize);
        let start = first + self.owners[first..end].partition_point(|owner| owner.get() < row);
        let len = self.owners[start..end].iter().take_while(|owner| owner.get() == row).count();
        start..start + len
    }

    /// The rows right after this one that a sparse column has no value for. To ask about each would take a search.
    #[inline]
    pub fn gap_after(&self, row: RowId) -> Range<RowId> {
        if self.owners.is_empty() {
            return 0..0;
        }
        let next = self.owners.partition_point(|owner| owner.get() <= row);
        row + 1..self.owners.get(next).map_or(RowId::MAX, Place::get)
    }

    /// The bounds, given how many rows there are.
    pub fn bounds(&self, rows: u32) -> Bounds {
        Bounds { missing: self.rows_with_values < rows, ..self.bounds }
    }

    pub fn is_multi_valued(&self) -> bool {
        self.values.len() > self.rows_with_values as usize
    }

    fn shape(&self, rows: u32) -> Shape {
        Shape {
            bounds: self.bounds(rows),
            is_multi_valued: self.is_multi_valued(),
            keywords: self.keywords.len() as u32,
        }
    }

    /// Remembers its shape, now that there are so many rows.
    pub fn note_shape(&mut self, rows: u32) {
        let shape = self.shape(rows);
        if self.shape_at(rows) != Some(shape) {
            self.shapes.push(Checked::new((rows, shape)));
        }
    }

    /// Abandons the read if what the next shape will be made from has changed since the last was noted.
    pub fn verify_shape(&self, rows: u32) {
        ensure_intact(self.shape_at(rows) == Some(self.shape(rows)), "a column's bounds");
    }

    /// Its shape when there were so many rows, unless it came later.
    pub fn shape_at(&self, rows: u32) -> Option<Shape> {
        // The writer wants the last, and snapshots are mostly fresh.
        let len = self.shapes.len();
        let later = gallop(0, len, |back| self.shapes[len - 1 - back].get().0 > rows);
        self.shapes[..len - later].last().map(|since| since.get().1)
    }

    /// For tests of damage.
    pub fn flip_start(&mut self) {
        self.starts[1].0 ^= 1;
    }

    /// For tests of damage.
    pub fn flip_bound(&mut self) {
        self.shapes[0].tamper().1.bounds.max ^= 8;
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.values[..])
            + self.parities.len()
            + size_of_val(&self.starts[..])
            + size_of_val(&self.owners[..])
            + size_of_val(&self.skips[..])
            + size_of_val(&self.shapes[..])
            + self.keywords.bytes()
    }
}

#[test]
fn a_sparse_column_finds_values_that_came_in_bursts() {
    let (mut column, mut pushed) = (Column::new(ColumnKey::Expiry), vec![Vec::new(); 100_000]);
    for burst in [9000..9010, 20_400..21_000, 21_247..21_249, 99_000..99_003] {
        for row in burst.flat_map(|row| std::iter::repeat_n(row, row % 3)) {
            pushed[row].push(column.values.len() as i64);
            column.push(row as RowId, column.values.len() as i64);
        }
        pushed.iter().zip(0..).for_each(|(values, row)| assert_eq!(column.of(row), values));
    }
}

#[test]
fn a_column_that_turns_sparse_keeps_its_values_and_stays_small() {
    for rows in [&[0, 1, 2, 90_000, 90_000, 90_001][..], &[1, 1, 7, 5000], &[70_000]] {
        let mut column = Column::new(ColumnKey::Expiry);
        rows.iter().zip(0..).for_each(|(&row, value)| column.push(row, value));
        for row in 0..100_000 {
            let pushed = rows.iter().zip(0..).filter(|&(&owner, _)| owner == row).map(|(_, value)| value);
            assert_eq!(column.of(row), Vec::from_iter(pushed));
        }
        assert_eq!(column.is_multi_valued(), rows.len() > 1);
        assert!(column.bytes() < 100, "{}", column.bytes());
    }
}

#[test]
fn a_column_of_one_value_takes_little_memory() {
    let mut column = Column::new(ColumnKey::Expiry);
    column.push(0, 7);
    column.note_shape(1);
    let of_shapes = column.shapes.capacity() * size_of_val(&column.shapes[0]);
    let of_values = column.values.capacity() * size_of::<i64>() + column.parities.capacity();
    assert!(size_of::<Column>() + of_shapes + of_values < 640, "{of_shapes} and {of_values}");
}

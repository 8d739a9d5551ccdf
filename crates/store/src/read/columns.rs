//! Gathering columns.

use super::members::{Share, each_share};
use super::part::Kind;
use crate::memtable::Memtable;
use crate::{Key, RowId};
use epochal_segment::column::{Bounds, Column, ColumnKey, Shape};
use epochal_segment::time_limit::count_values;
use epochal_segment::{Cells, Encoding, Layout, Members, Overflow, RowArray, SourceColumn};
use std::cell::Cell;
use std::ops::{Range, RangeInclusive};

/// One part's numbers in one column. A segment keeps a row's columns together, so that after one gather the same
/// rows' other columns are in the cache.
#[derive(Clone, Copy)]
pub struct Numbers<'a>(Of<'a>);

#[derive(Clone, Copy)]
enum Of<'a> {
    Segment(Cells<'a>),
    /// With the column of their header, which has no values.
    Segments(&'a Members, Cells<'a>),
    /// With the column's place, and its shape at the snapshot's epoch.
    Memtable(&'a Memtable, usize, Shape),
}

impl<'a> Numbers<'a> {
    pub(super) fn new(part: Kind<'a>, key: ColumnKey) -> Option<Numbers<'a>> {
        Some(Numbers(match part {
            Kind::Segment(segment, _) => Of::Segment(segment.rows.column(key)?),
            Kind::Segments(members) => Of::Segments(members, members.header.rows.column(key)?),
            Kind::Memtable(memtable, extent) => {
                let contents = memtable.read();
                let place = contents.column(key)?;
                Of::Memtable(memtable, place, contents.column_at(place).shape_at(extent.rows)?)
            }
        }))
    }

    pub(super) fn of_segment(cells: Cells<'a>) -> Numbers<'a> {
        Numbers(Of::Segment(cells))
    }

    /// The bounds of the whole part.
    pub fn bounds(&self) -> Bounds {
        match self.0 {
            Of::Segment(cells) | Of::Segments(_, cells) => cells.layout.bounds,
            Of::Memtable(.., shape) => shape.bounds,
        }
    }

    /// A range that has the same of its numbers as this one, and whose ends are closer to them. Prices may go in steps of 50.
    pub fn tighten(&self, range: &RangeInclusive<i64>) -> RangeInclusive<i64> {
        let Bounds { min, max, .. } = self.bounds();
        let low = min.max(*range.start());
        let high = max.min(*range.end());
        match self.layout() {
            Some(layout) if low <= high && layout.list().is_none() => {
                let step = layout.divisor.max(1);
                let first = min.wrapping_add_unsigned(low.abs_diff(min).next_multiple_of(step));
                first..=min.wrapping_add_unsigned(high.abs_diff(min) / step * step)
            }
            _ => low..=high,
        }
    }

    /// The same, but it ends just before the next number that there could be, as a code does.
    pub(super) fn snap(&self, range: &RangeInclusive<i64>) -> RangeInclusive<i64> {
        let tight = self.tighten(range);
        let step = self.layout().filter(|it| it.list().is_none()).map_or(1, |it| it.divisor.max(1));
        if tight.is_empty() { tight } else { *tight.start()..=tight.end().saturating_add_unsigned(step - 1) }
    }

    /// Whether a row may have several numbers. If not, [`lowest`](Self::lowest) tells everything.
    pub fn is_multi_valued(&self) -> bool {
        match self.0 {
            Of::Segment(cells) | Of::Segments(_, cells) => cells.layout.list().is_some(),
            Of::Memtable(.., shape) => shape.is_multi_valued,
        }
    }

    /// Replaces `out` with each row's first number.
    pub fn lowest(&self, rows: &[RowId], out: &mut Vec<Option<i64>>) {
        self.pick(rows, out, false);
    }

    /// Whether it is the same column as another of its part.
    pub fn is(&self, other: &Numbers) -> bool {
        match (self.0, other.0) {
            (Of::Segment(ours), Of::Segment(theirs)) | (Of::Segments(_, ours), Of::Segments(_, theirs)) => {
                std::ptr::eq(ours.layout, theirs.layout)
            }
            (Of::Memtable(_, ours, _), Of::Memtable(_, theirs, _)) => ours == theirs,
            _ => false,
        }
    }

    /// Each row's number in those of some columns of one run that have no more, with the column. A record is loaded and
    /// verified once for all of them.
    pub fn of_several(
        columns: impl Iterator<Item = Numbers<'a>>,
        rows: &[RowId],
    ) -> Vec<(Numbers<'a>, Vec<Option<i64>>)> {
        let columns = Vec::from_iter(columns.filter(|it| !it.is_multi_valued()));
        let Some(Of::Segments(members, _)) = columns.first().map(|it| it.0) else {
            return Numbers::of_one_segment(columns.iter().filter_map(Numbers::in_segment).collect(), rows);
        };
        let mut read = Vec::from_iter(columns.into_iter().map(|it| (it, Vec::with_capacity(rows.len()))));
        read.sort_unstable_by_key(|(numbers, _)| numbers.key());
        read.dedup_by_key(|(numbers, _)| numbers.key());
        each_share(members, read[0].0.key(), rows, |Share { place, first, rows, .. }| {
            let segment = &members.all()[place].segment.rows;
            let own = Numbers::of_one_segment(read.iter().filter_map(|it| segment.column(it.0.key())).collect(), rows);
            for (numbers, values) in &mut read {
                let translation = members.translation(place, numbers.key());
                match own.iter().find(|(own, _)| own.key() == numbers.key()) {
                    Some((_, own)) if translation.changes_nothing() => values.extend_from_slice(own),
                    Some((_, own)) => values.extend(own.iter().map(|value| value.map(|value| translation.of(value)))),
                    None => {}
                }
                values.resize(first + rows.len(), None);
            }
        });
        read
    }

    fn of_one_segment(mut cells: Vec<Cells<'a>>, rows: &[RowId]) -> Vec<(Numbers<'a>, Vec<Option<i64>>)> {
        const RECORDS_AHEAD: usize = 16;
        cells.sort_unstable_by_key(|cells| (cells.layout.field.first_bit(), cells.layout.key));
        cells.dedup_by_key(|cells| cells.layout.key);
        let mut read = Vec::new();
        cells.retain(|&cells| {
            let mut values = Vec::new();
            let is_copied = append_copied(cells, rows, &mut values);
            read.extend(is_copied.then_some((Numbers(Of::Segment(cells)), values)));
            !is_copied
        });
        let Some(first) = cells.first() else { return read };
        ROWS_READ.set(ROWS_READ.get() + (rows.len() * cells.len()) as u64);
        let mut values = Vec::from_iter(cells.iter().map(|_| Vec::with_capacity(rows.len())));
        let mut window = first.window();
        rows.iter().take(RECORDS_AHEAD).for_each(|&row| first.prefetch_record(row));
        for (place, &row) in rows.iter().enumerate() {
            rows.get(place + RECORDS_AHEAD).into_iter().for_each(|&ahead| first.prefetch_record(ahead));
            cells.iter().zip(&mut values).for_each(|(cells, values)| values.push(cells.single(&mut window, row)));
        }
        cells.into_iter().map(|cells| Numbers(Of::Segment(cells))).zip(values).chain(read).collect()
    }

    /// Whether [`places_near`](Self::places_near) may rule any row out.
    pub(super) fn may_be_copied(&self) -> bool {
        match self.0 {
            Of::Segment(cells) => cells.may_be_copied(),
            Of::Segments(members, all) => {
                let largest = members.all().iter().map(|member| &member.segment.rows).max_by_key(|rows| rows.len());
                largest.and_then(|rows| rows.column(all.layout.key)).is_some_and(|cells| cells.may_be_copied())
            }
            Of::Memtable(..) => false,
        }
    }

    /// The places of some rows, among which are all whose values are in a range. `None` if no copy in memory tells.
    pub(super) fn places_near(&self, rows: &[RowId], values: &RangeInclusive<i64>) -> Option<Vec<u32>> {
        let Of::Segments(members, all) = self.0 else { return self.in_segment()?.places_near(rows, values) };
        let (mut places, mut is_told) = (Vec::new(), false);
        each_share(members, all.layout.key, rows, |Share { first, rows, numbers, translation, .. }| {
            let cells = numbers.and_then(|it| it.in_segment()).filter(|_| translation.changes_nothing());
            let near = cells.and_then(|cells| cells.places_near(rows, values));
            is_told |= near.is_some();
            match near {
                Some(near) => places.extend(near.into_iter().map(|place| first as u32 + place)),
                None => places.extend(first as u32..(first + rows.len()) as u32),
            }
        });
        is_told.then_some(places)
    }

    /// Replaces `out` with each row's last number.
    pub fn highest(&self, rows: &[RowId], out: &mut Vec<Option<i64>>) {
        self.pick(rows, out, true);
    }

    /// Visits every number of these rows in order, with its row's place among them.
    pub fn each(&self, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        match self.0 {
            Of::Segment(_) => self.each_in_segment(rows, each),
            Of::Segments(members, all) => each_share(members, all.layout.key, rows, |share| {
                let Share { first, rows, numbers, translation, .. } = share;
                let each = |place, value| each(first + place, translation.of(value));
                numbers.inspect(|numbers| numbers.each_in_segment(rows, each));
            }),
            Of::Memtable(memtable, column, _) => {
                let contents = memtable.read();
                let column = contents.column_at(column);
                for (place, values) in column.gather(rows).enumerate() {
                    values.iter().for_each(|&value| each(place, value));
                    count_values(values.len());
                }
            }
        }
    }

    #[inline]
    fn each_in_segment(&self, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        let Of::Segment(cells) = self.0 else { return };
        if let Some(list) = cells.layout.list() {
            return cells.each_listed(list, counted(rows), each);
        }
        let mut window = cells.window();
        for (place, row) in prefetched(cells, rows).enumerate() {
            cells.single(&mut window, row).into_iter().for_each(|value| each(place, value));
        }
    }

    /// Shows all the numbers of each of these rows at once, with its place among them. It is quicker for rows that have dozens.
    #[inline]
    pub fn each_array(&self, rows: &[RowId], mut each: impl FnMut(usize, RowArray)) {
        match self.0 {
            Of::Segment(cells) => each_array_in(cells, rows, each),
            Of::Segments(members, all) => each_share(members, all.layout.key, rows, |share| {
                let Share { first, rows, numbers, translation, .. } = share;
                match numbers.and_then(|numbers| numbers.in_segment()) {
                    Some(cells) if translation.changes_nothing() => {
                        each_array_in(cells, rows, |place, array| each(first + place, array));
                    }
                    Some(cells) => {
                        each_value_in(cells, rows, |value| translation.of(value), |at, it| each(first + at, it))
                    }
                    None => (0..rows.len()).for_each(|place| each(first + place, plain(&[]))),
                }
            }),
            Of::Memtable(memtable, column, _) => {
                let contents = memtable.read();
                contents.column_at(column).gather(rows).enumerate().for_each(|(place, it)| each(place, plain(it)));
            }
        }
    }

    /// Visits each of these rows' numbers, but only once for a row that has it twice.
    pub fn each_distinct(&self, rows: &[RowId], mut each: impl FnMut(i64)) {
        match self.0 {
            Of::Segment(cells) if cells.layout.list().is_none() => {
                let mut window = cells.window();
                prefetched(cells, rows).filter_map(|row| cells.single(&mut window, row)).for_each(each);
            }
            _ => {
                let mut previous = None;
                self.each(rows, |place, value| {
                    if previous.replace((place, value)) != Some((place, value)) {
                        each(value);
                    }
                });
            }
        }
    }

    /// Turns its [codes](crate::Sieve::append_codes) back into values, as far as that can be done: for each, the range
    /// that the value is in, unless the row has none.
    pub fn decoder(&self) -> Option<impl Fn(u32) -> Option<RangeInclusive<i64>> + use<'a>> {
        let encoding = self.encoding()?;
        let bounds = self.bounds();
        Some(move |code| (code > 0).then(|| encoding.values(bounds, code)))
    }

    /// Whether those codes have one byte.
    pub fn has_codes_of_a_byte(&self) -> bool {
        self.encoding().is_some_and(|encoding| encoding.width() == 1)
    }

    /// The codes that values in a range can have.
    pub fn possible_codes(&self, values: &RangeInclusive<i64>) -> Option<Range<u32>> {
        Some(self.encoding()?.codes(self.bounds(), &self.snap(values)).possible)
    }

    /// How long lists have its values beside their postings, if they do.
    pub(super) fn encoding(&self) -> Option<&'a Encoding> {
        self.layout()?.encoding.as_ref()
    }

    /// What the part's lists go by, unless it is a memtable.
    #[inline]
    pub(super) fn layout(&self) -> Option<&'a Layout> {
        let (Of::Segment(cells) | Of::Segments(_, cells)) = self.0 else { return None };
        Some(cells.layout)
    }

    /// The column, if the part is one segment.
    #[inline]
    pub(super) fn in_segment(&self) -> Option<Cells<'a>> {
        let Of::Segment(cells) = self.0 else { return None };
        Some(cells)
    }

    /// The memtable and the column's place there, if the part is one.
    #[inline]
    pub(super) fn in_memtable(&self) -> Option<(&'a Memtable, usize)> {
        let Of::Memtable(memtable, place, _) = self.0 else { return None };
        Some((memtable, place))
    }

    pub(super) fn key(&self) -> ColumnKey {
        self.either(|cells| cells.layout.key, |column| column.key)
    }

    fn pick(&self, rows: &[RowId], out: &mut Vec<Option<i64>>, last: bool) {
        out.clear();
        match self.0 {
            Of::Segment(cells) if cells.layout.list().is_none() => append_singles(cells, rows, out),
            Of::Segments(members, all) if all.layout.list().is_none() => {
                out.reserve(rows.len());
                each_share(members, all.layout.key, rows, |Share { first, rows, numbers, translation, .. }| {
                    numbers.and_then(|it| it.in_segment()).inspect(|&cells| append_singles(cells, rows, out));
                    out.resize(first + rows.len(), None);
                    if !translation.changes_nothing() {
                        out[first..].iter_mut().flatten().for_each(|value| *value = translation.of(*value));
                    }
                });
            }
            Of::Segment(_) | Of::Segments(..) => {
                out.resize(rows.len(), None);
                self.each(rows, |place, value| out[place] = out[place].filter(|_| !last).or(Some(value)));
            }
            Of::Memtable(memtable, column, _) => {
                let contents = memtable.read();
                let column = contents.column_at(column);
                let values = column.gather(rows);
                out.extend(values.map(|values| if last { values.last() } else { values.first() }.copied()));
            }
        }
    }

    fn either<T>(&self, segment: impl FnOnce(Cells<'a>) -> T, memtable: impl FnOnce(&Column) -> T) -> T {
        match self.0 {
            Of::Segment(cells) | Of::Segments(_, cells) => segment(cells),
            Of::Memtable(table, place, _) => memtable(table.read().column_at(place)),
        }
    }
}

fn plain(values: &[i64]) -> RowArray<'_> {
    count_values(values.len());
    RowArray::Plain(values)
}

#[inline]
fn each_array_in(cells: Cells<'_>, rows: &[RowId], each: impl FnMut(usize, RowArray)) {
    match &cells.layout.overflow {
        Overflow::Positions(strings) => cells.each_text(strings, counted(rows), each),
        Overflow::List(list) if list.width > 0 => cells.each_array(list, counted(rows), each),
        _ => each_value_in(cells, rows, |value| value, each),
    }
}

/// The same, by way of each value.
fn each_value_in(cells: Cells<'_>, rows: &[RowId], change: impl Fn(i64) -> i64, mut each: impl FnMut(usize, RowArray)) {
    let (mut window, mut values) = (cells.window(), Vec::new());
    for (place, row) in prefetched(cells, rows).enumerate() {
        values.clear();
        cells.each_value(&mut window, row, |value| values.push(change(value)));
        each(place, plain(&values));
    }
}

thread_local!(static ROWS_READ: Cell<u64> = const { Cell::new(0) });

/// How many times this thread has gathered one column of one row of a segment.
pub fn rows_read() -> u64 {
    ROWS_READ.get()
}

fn counted(rows: &[RowId]) -> &[RowId] {
    ROWS_READ.set(ROWS_READ.get() + rows.len() as u64);
    rows
}

fn prefetched(cells: Cells<'_>, rows: &[RowId]) -> impl Iterator<Item = RowId> {
    cells.prefetched(counted(rows))
}

/// Appends each row's number in a column that has no more.
#[inline]
fn append_singles(cells: Cells<'_>, rows: &[RowId], out: &mut Vec<Option<i64>>) {
    if !append_copied(cells, rows, out) {
        let mut window = cells.window();
        out.extend(prefetched(cells, rows).map(|row| cells.single(&mut window, row)));
    }
}

/// Appends each row's number in a column that has no more, and tells so, if its copy in memory has them all.
fn append_copied(cells: Cells<'_>, rows: &[RowId], out: &mut Vec<Option<i64>>) -> bool {
    cells.append_copied(rows, out).map(|()| counted(rows)).is_some()
}

/// One part's keywords in one column. The part numbers them, so that rows can be compared and counted by ordinal.
#[derive(Clone, Copy)]
pub struct Keywords<'a>(pub(super) Numbers<'a>);

impl<'a> Keywords<'a> {
    /// The rows' ordinals, in the order in which their keywords were written.
    pub fn ordinals(&self) -> Numbers<'a> {
        self.0
    }

    /// A number above every ordinal of the snapshot's rows.
    pub fn distinct(&self) -> usize {
        match (self.0.0, self.apart()) {
            (_, Some((_, firsts))) => firsts[firsts.len() - 1] as usize,
            (Of::Segment(cells) | Of::Segments(_, cells), _) => cells.distinct(),
            (Of::Memtable(.., shape), _) => shape.keywords as usize,
        }
    }

    /// Whether ordinals sort as their keywords do.
    pub fn is_sorted(&self) -> bool {
        self.sorted().is_some()
    }

    /// Whether no keyword has two. In a part of several segments, a column with very many keywords has one for each segment, and those
    /// differ from one snapshot to the next.
    pub fn have_one_ordinal_each(&self) -> bool {
        self.apart().is_none()
    }

    /// A keyword's ordinal, unless no row here has it. They must [have one each](Self::have_one_ordinal_each).
    pub fn ordinal(&self, keyword: &[u8]) -> Option<u32> {
        assert!(self.have_one_ordinal_each(), "a keyword may have several ordinals");
        let in_memtable =
            |column: &Column| column.keywords.find(Key::new(keyword)).filter(|&it| (it as usize) < self.distinct());
        self.0.either(|cells| cells.ordinal(keyword), in_memtable)
    }

    /// All those of some ascending keywords.
    pub fn ordinals_of<'k>(&self, keywords: impl ExactSizeIterator<Item = &'k [u8]> + Clone) -> Vec<u32> {
        if let Some((members, firsts)) = self.apart() {
            let own = members.all().iter().map(|member| member.segment.rows.column(self.0.key()));
            let of_member = |(cells, first): (Option<Cells<'a>>, &'a u32)| {
                let own = cells.map(|cells| Keywords(Numbers::of_segment(cells)).ordinals_in_one(keywords.clone()));
                own.into_iter().flatten().map(move |ordinal| first + ordinal)
            };
            return own.zip(firsts).flat_map(of_member).collect();
        }
        self.ordinals_in_one(keywords)
    }

    fn ordinals_in_one<'k>(&self, keywords: impl ExactSizeIterator<Item = &'k [u8]>) -> Vec<u32> {
        match self.sorted().filter(|cells| cells.distinct() < keywords.len().saturating_pow(2)) {
            Some(cells) => cells.ordinals_of_many(keywords),
            None => keywords.filter_map(|keyword| self.ordinal(keyword)).collect(),
        }
    }

    /// That of one, given its ordinal in another part. Large runs mostly have the same keywords of a facet.
    pub fn ordinal_like(&self, keyword: &[u8], likely: Option<u32>) -> Option<u32> {
        let is_it = |&ordinal: &u32| self.sorted().is_some_and(|cells| cells.has_keyword(ordinal, keyword));
        likely.filter(is_it).or_else(|| self.ordinal(keyword))
    }

    /// Appends an ordinal's keyword.
    pub fn keyword(&self, ordinal: u32, out: &mut Vec<u8>) {
        match (self.0.0, self.apart()) {
            (_, Some((members, firsts))) => {
                let place = firsts.partition_point(|&first| first <= ordinal) - 1;
                let cells = members.all()[place].segment.rows.column(self.0.key()).expect("it has keywords");
                cells.append_keyword(ordinal - firsts[place], out);
            }
            (Of::Segment(cells) | Of::Segments(_, cells), _) => cells.append_keyword(ordinal, out),
            (Of::Memtable(table, place, _), _) => {
                out.extend_from_slice(table.read().column_at(place).keywords.text(ordinal))
            }
        }
    }

    /// The column that has all of them in order, if there is one.
    #[inline]
    fn sorted(&self) -> Option<Cells<'a>> {
        let (Of::Segment(cells) | Of::Segments(_, cells)) = self.0.0 else { return None };
        (cells.distinct() > 0).then_some(cells)
    }

    /// If each of the part's segments numbers them for itself, those, and [where their ordinals begin](Members::first_ordinals).
    #[inline]
    fn apart(&self) -> Option<(&'a Members, &'a [u32])> {
        let Of::Segments(members, all) = self.0.0 else { return None };
        Some((members, (all.distinct() == 0).then(|| members.first_ordinals(all.layout.key))??))
    }
}

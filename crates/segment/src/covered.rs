//! The exact values that a *covering* list has beside its postings, so that a search of it reads no row.
//!
//! Each posting has a *record* in the list's [payload](super::payload), with a [`Field`] for each covered column. In a short
//! list, that holds what a row's field does. A long list has [codes](super::codes), which decide nearly all tests, so its
//! record holds only the *remainder*: the value's distance from the lowest of its code, over the column's divisor.
//! An exact code leaves none, and a column without codes leaves all.

use super::codes::Encoding;
use super::lines::{Buffer, MAX_BUFFERED};
use super::payload::{Payload, Stride};
use super::rows::{Field, Layout, Overflow};
use crate::codec::u64_at;
use crate::column::{Bounds, ColumnKey};
use crate::tuning::covering::MAX_REMAINDER_BITS;
use crate::{BLOCK, Mask, Masks};
use epochal_model::ColumnId;
use std::ops::RangeInclusive;

/// How many postings ahead the cache misses of a value are started.
const AHEAD: usize = 24;
/// To go through so many records in a row takes as long as to find one by its place.
const IN_A_ROW_FOR_ONE: usize = 6;
/// The records of half a block are read at a time.
const HALF: usize = BLOCK / 2;

/// The columns that a segment's covering lists are to have: what every hit needs, and those with codes while they fit.
pub fn choose<'a>(columns: impl Iterator<Item = &'a Layout>) -> Vec<ColumnKey> {
    let mut bits_left = MAX_REMAINDER_BITS;
    let mut is_chosen = |layout: &Layout| match layout.key {
        _ if layout.list().is_some() => false,
        ColumnKey::Numbers(ColumnId::SLOT | ColumnId::SEQ_NO | ColumnId::MARKS) => true,
        _ if layout.encoding.is_none() => false,
        _ => bits_left.checked_sub(remainder_bits(layout)).map(|left| bits_left = left).is_some(),
    };
    columns.filter(|layout| is_chosen(layout)).map(|layout| layout.key).collect()
}

/// What the records of a segment's covering lists hold.
#[derive(Default)]
pub struct Covered {
    pub short: RecordLayout,
    pub long: RecordLayout,
}

#[derive(Default)]
pub struct RecordLayout {
    pub fields: Vec<(ColumnKey, Field)>,
    pub bits: usize,
}

impl Covered {
    pub fn new<'a>(columns: impl Iterator<Item = &'a Layout> + Clone) -> Covered {
        // A long list has planes for those.
        let unmarked = columns.clone().filter(|layout| layout.key != ColumnKey::Numbers(ColumnId::MARKS));
        Covered { short: RecordLayout::new(columns, whole_bits), long: RecordLayout::new(unmarked, remainder_bits) }
    }

    #[inline]
    pub fn record(&self, is_long: bool) -> &RecordLayout {
        if is_long { &self.long } else { &self.short }
    }
}

impl RecordLayout {
    fn new<'a>(columns: impl Iterator<Item = &'a Layout>, bits: fn(&Layout) -> u32) -> RecordLayout {
        let mut record_bits = 0;
        let fields = Vec::from_iter(columns.map(|layout| (layout.key, Field::append(&mut record_bits, bits(layout)))));
        // Records follow each other without a gap, provided that one load gets any field wherever it begins.
        let are_narrow = fields.iter().all(|(_, field)| field.mask.leading_zeros() >= 7);
        RecordLayout { fields, bits: if are_narrow { record_bits } else { record_bits.next_multiple_of(8) } }
    }
}

/// Whether a field of all ones only says that the row must be read. That suits the few versions that were reissued.
fn leaves_outliers_in_rows(layout: &Layout) -> bool {
    layout.key == ColumnKey::Numbers(ColumnId::SEQ_NO) && matches!(layout.overflow, Overflow::Outliers(_))
}

fn whole_bits(layout: &Layout) -> u32 {
    bits_of(if leaves_outliers_in_rows(layout) { layout.field.mask } else { layout.field_from(layout.bounds.max) })
}

fn remainder_bits(layout: &Layout) -> u32 {
    match &layout.encoding {
        None => whole_bits(layout),
        Some(encoding) => bits_of(encoding.widest(layout.bounds) / layout.divisor),
    }
}

fn bits_of(highest: u64) -> u32 {
    u64::BITS - highest.leading_zeros()
}

/// One column's exact values in one list.
#[derive(Clone, Copy)]
pub struct ListValues<'a> {
    payload: Payload<'a>,
    layout: &'a Layout,
    codes: Option<Stride>,
    /// Unless the codes say all, or all rows have the same value.
    records: Option<(Stride, Field)>,
}

impl<'a> ListValues<'a> {
    /// `None` unless the list covers the column.
    pub fn new(payload: Payload<'a>, layout: &'a Layout) -> Option<ListValues<'a>> {
        let codes = payload.code_stride(layout.key);
        let is_constant = layout.list().is_none() && layout.field.width == 0;
        if is_constant || codes.is_some() && matches!(layout.encoding, Some(Encoding::Exact { .. })) {
            return Some(ListValues { payload, layout, codes, records: None });
        }
        let stride = payload.record_stride()?;
        let fields = &payload.rows.covered.record(payload.contents.is_long).fields;
        let &(_, field) = fields.iter().find(|(key, _)| *key == layout.key)?;
        Some(ListValues { payload, layout, codes, records: (field.width > 0).then_some((stride, field)) })
    }

    /// Those of some postings whose values are in a range, or if `takes_missing` have none. It goes through their blocks' records
    /// in a row. `None` if the postings are too few for that, or the records do not have the whole values.
    pub fn within(&self, values: &RangeInclusive<i64>, takes_missing: bool, wanted: &Masks) -> Option<Masks> {
        let ListValues { payload: Payload { file, postings, .. }, layout, codes, records } = *self;
        let (stride, field) = records.filter(|_| codes.is_none() && !leaves_outliers_in_rows(layout))?;
        let is_dense = IN_A_ROW_FOR_ONE * wanted.len() >= postings.min(BLOCK * wanted.blocks().len());
        if !is_dense || HALF * stride.bits / 8 > MAX_BUFFERED {
            return None;
        }
        let Bounds { min, max, missing } = layout.bounds;
        let (low, high) = (min.max(*values.start()), max.min(*values.end()));
        let fields = (low <= high)
            .then(|| (layout.field_from(low), high.abs_diff(min) / layout.divisor + u64::from(missing)))
            .and_then(|(first, last)| Some((first, last.checked_sub(first)?)));
        let (first, span) = fields.unwrap_or_default();
        let (takes_any, takes_zero) = (fields.is_some(), takes_missing && missing);
        let (mut passing, mut buffer) = (Masks::like(wanted), Buffer::EMPTY);
        for (block, mask) in wanted.blocks() {
            let mut passed = 0;
            for start in (block * BLOCK..postings.min((block + 1) * BLOCK)).step_by(HALF) {
                // So many records take whole bytes.
                let (at, len) = (stride.first_bit(start as u32) / 8, HALF.min(postings - start));
                let bytes = file.read_with(at..at + (len * stride.bits).div_ceil(8), &mut buffer);
                let bits = (0..len).rev().fold(0, |bits: u64, place| {
                    let bit = place * stride.bits + field.first_bit();
                    let own = u64_at(bytes, bit / 8) >> (bit % 8) & field.mask;
                    2 * bits + u64::from(takes_any & (own.wrapping_sub(first) <= span) | takes_zero & (own == 0))
                });
                passed |= Mask::from(bits) << (start % BLOCK);
            }
            passing.push(block, mask & passed);
        }
        Some(passing)
    }

    /// Appends the values at some places in the list. Where only the row has one, `in_row` is told which of the places that is.
    pub fn append(&self, places: &[u32], out: &mut Vec<Option<i64>>, mut in_row: impl FnMut(usize)) {
        let ListValues { payload: Payload { file, .. }, layout, codes, records } = *self;
        let prefetch = |&place: &u32| {
            codes.inspect(|codes| file.prefetch(codes.first_bit(place) / 8, 1));
            records.inspect(|(records, field)| file.prefetch((records.first_bit(place) + field.first_bit()) / 8, 1));
        };
        let mut ahead = places.iter();
        ahead.by_ref().take(AHEAD).for_each(prefetch);
        let outlier = records.filter(|_| leaves_outliers_in_rows(layout)).map(|(_, field)| field.mask);
        let (mut code_window, mut record_window) = (file.window(), file.window());
        out.extend(places.iter().enumerate().map(|(number, &place)| {
            ahead.next().map(prefetch);
            let recorded = records.map_or(0, |(records, field)| {
                let bit = records.first_bit(place) + field.first_bit();
                record_window.number(bit / 8, (bit % 8 + field.mask.count_ones() as usize).div_ceil(8)) >> (bit % 8)
                    & field.mask
            });
            let Some((codes, encoding)) = codes.zip(layout.encoding.as_ref()) else {
                if Some(recorded) == outlier {
                    in_row(number);
                }
                return layout.value(recorded);
            };
            let code = codes.code_in(code_window.number(codes.first_bit(place) / 8, codes.bits / 8));
            let lowest = (code > 0).then(|| *encoding.values(layout.bounds, code).start())?;
            Some(lowest.wrapping_add_unsigned(recorded.wrapping_mul(layout.divisor)))
        }));
    }
}

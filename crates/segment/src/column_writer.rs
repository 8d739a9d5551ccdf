//! Writes one column of the file that [`rows`](super::rows) describes.
//!
//! The sources' rows are gone through twice, a [`Batch`] at a time, and all columns take their turns at each batch. The first time
//! finds each column's bounds, and the second sets its fields. So a record is verified twice, however many columns it has.

use super::file::{Array, Format, Output};
use super::outliers::{OutliersWriter, Widths};
use super::packed_positions::PositionPacker;
use super::rows::{Batch, Field, Layout, Overflow};
use super::rows_writer::{each_batch, greatest_common_divisor};
use super::stream::Stream;
use super::strings::{Strings, StringsWriter};
use super::{Input, SourceColumn};
use crate::RowId;
use crate::codec::put_fixed;
use crate::column::{Bounds, ColumnKey};
use std::io;

/// In the place of an ordinal that no row has.
const UNUSED: u32 = u32::MAX;

pub struct ColumnWriter<C> {
    pub layout: Layout,
    /// The column in each input that has it.
    sources: Vec<Option<C>>,
    /// For keywords, each input's ordinals as they will be. Until those are known, any but [`UNUSED`].
    ordinals: Vec<Vec<u32>>,
    /// How many values the rows have, and whether any has several.
    total: usize,
    is_multi_valued: bool,
    /// What its highest field will be.
    highest: u64,
    pub outliers: Option<OutliersWriter>,
    /// How many values of the list belong to the rows whose fields have been written.
    listed: u64,
}

impl<C: SourceColumn> ColumnWriter<C> {
    pub fn new(key: ColumnKey, sources: Vec<Option<C>>) -> ColumnWriter<C> {
        let layout = Layout {
            key,
            bounds: Bounds::EMPTY,
            field: Field::default(),
            divisor: 0,
            overflow: Overflow::Nothing,
            keywords: Array::default(),
            bounded: false,
            encoding: None,
        };
        let of_keywords = sources.iter().filter(|_| matches!(key, ColumnKey::Keywords(_)));
        let ordinals = of_keywords.map(|source| vec![UNUSED; source.as_ref().map_or(0, C::distinct)]).collect();
        ColumnWriter {
            layout,
            sources,
            ordinals,
            total: 0,
            is_multi_valued: false,
            highest: 0,
            outliers: None,
            listed: 0,
        }
    }

    fn packs_positions(&self, format: Format) -> bool {
        format >= Format::V5 && matches!(self.layout.key, ColumnKey::Numbers(id) if id.is_of_positions())
    }

    /// Takes note of the values of the next batch.
    pub fn survey(&mut self, batch: &mut Batch, format: Format, values: &mut Vec<i64>) {
        if self.packs_positions(format) {
            return;
        }
        let Layout { bounds, divisor, .. } = &mut self.layout;
        let Some(source) = &self.sources[batch.input] else { return bounds.missing = true };
        let mut ordinals = self.ordinals.get_mut(batch.input);
        values.clear();
        if source.append_singles(batch, values) {
            match ordinals {
                Some(ordinals) => values.iter().for_each(|&ordinal| ordinals[ordinal as usize] = 0),
                None => {
                    let some = if self.total > 0 { bounds.min } else { values[0] };
                    let widen = |(min, max): (i64, i64), &value: &i64| (min.min(value), max.max(value));
                    (bounds.min, bounds.max) = values.iter().fold((bounds.min, bounds.max), widen);
                    let distances = values.iter().map(|value| value.abs_diff(some));
                    if *divisor != 1
                        && bounds.min < bounds.max
                        && !Divisor::new(*divisor).divides_all(distances.clone())
                    {
                        *divisor = distances.fold(*divisor, greatest_common_divisor);
                    }
                }
            }
            self.total += values.len();
            return;
        }
        let (before, mut last, mut valued) = (self.total, usize::MAX, 0);
        source.each_in(batch, |place, value| {
            if let Some(ordinals) = &mut ordinals {
                ordinals[value as usize] = 0;
            } else {
                if *divisor != 1 && self.total > 0 {
                    *divisor = greatest_common_divisor(value.abs_diff(bounds.min), *divisor);
                }
                bounds.include(value);
            }
            valued += usize::from(std::mem::replace(&mut last, place) != place);
            self.total += 1;
        });
        bounds.missing |= valued < batch.rows.len();
        self.is_multi_valued |= self.total - before > valued;
    }

    /// Once it has surveyed all, chooses the layout but for its field, and writes all that comes before the records. There is no
    /// column if no row has a value.
    pub fn begin<S>(mut self, out: &mut Output<'_>, inputs: &[Input<'_, S>]) -> io::Result<Option<ColumnWriter<C>>> {
        if self.packs_positions(out.format) {
            let strings = self.write_positions(out, inputs)?;
            let (bounds, overflow) = (Bounds { min: 0, max: 0, missing: true }, Overflow::Positions(strings));
            self.layout = Layout { bounds, divisor: 1, overflow, ..self.layout };
            return Ok((!strings.are_empty()).then_some(self));
        } else if self.total == 0 {
            return Ok(None);
        } else if let ColumnKey::Keywords(_) = self.layout.key {
            self.layout.keywords = self.write_keywords(out)?;
            self.layout.bounds = Bounds { min: 0, max: self.layout.keywords.len as i64 - 2, ..self.layout.bounds };
        }
        let (bounds, divisor) = (self.layout.bounds, self.layout.divisor.max(1));
        match (bounds.max.abs_diff(bounds.min) / divisor).checked_add(bounds.missing.into()) {
            Some(highest) if !self.is_multi_valued => (self.layout.divisor, self.highest) = (divisor, highest),
            _ => {
                let list = Array { start: out.position(), len: self.total, width: self.layout.value_width() };
                each_batch(inputs, |batch| {
                    let put = |_, value: i64| put_fixed(&mut out.buffer, value.abs_diff(bounds.min), list.width);
                    self.each_value(batch, put);
                    out.drain()
                })?;
                (self.layout.overflow, self.layout.divisor, self.highest) =
                    (Overflow::List(list), 1, self.total as u64);
            }
        }
        Ok(Some(self))
    }

    /// The values of some rows of each input.
    pub fn sample(&self, sampled: &[Vec<RowId>]) -> Vec<i64> {
        let mut values = Vec::new();
        for (input, (source, rows)) in self.sources.iter().zip(sampled).enumerate() {
            let stored = |value: i64| self.ordinals.get(input).map_or(value, |it| it[value as usize].into());
            source.iter().for_each(|source| source.each(rows, |_, value| values.push(stored(value))));
        }
        values
    }

    pub fn widths(&self, sampled: &[Vec<RowId>]) -> Widths {
        if !matches!(self.layout.overflow, Overflow::Nothing) {
            return Widths::fixed(self.highest);
        }
        let fields = Vec::from_iter(self.sample(sampled).into_iter().map(|value| self.layout.field_from(value)));
        Widths::of_sample(self.highest, &fields, sampled.iter().map(Vec::len).sum())
    }

    /// Copies the texts that are packed, and packs the others.
    fn write_positions<S>(&self, out: &mut Output<'_>, inputs: &[Input<'_, S>]) -> io::Result<Strings> {
        let (mut writer, mut packer) = (StringsWriter::new(out), PositionPacker::default());
        let (mut numbers, mut starts) = (Vec::new(), Vec::new());
        each_batch(inputs, |batch| {
            if let Some((file, strings)) = self.sources[batch.input].as_ref().and_then(C::packed_positions) {
                let mut stream = Stream::new(file);
                return batch.rows.iter().map(|&row| strings.range(file, row)).try_for_each(|range| {
                    writer.add(out, |out| out.extend_from_slice(&stream.read(range.clone())[..range.len()]))
                });
            }
            numbers.clear();
            starts.clear();
            self.each_value(batch, |place, number| {
                starts.resize(place + 1, numbers.len());
                numbers.push(number);
            });
            starts.resize(batch.rows.len() + 1, numbers.len());
            starts.windows(2).try_for_each(|ends| writer.add(out, |out| packer.put(&numbers[ends[0]..ends[1]], out)))
        })?;
        writer.finish(out)
    }

    /// Writes the keywords that are still in use, in order, and numbers them.
    fn write_keywords(&mut self, out: &mut Output<'_>) -> io::Result<Array> {
        let (mut used, mut text) = (Vec::new(), Vec::new());
        for ((source, ordinals), input) in self.sources.iter().zip(&self.ordinals).zip(0_u32..) {
            let Some(source) = source else { continue };
            for (_, ordinal) in ordinals.iter().zip(0..).filter(|&(&mark, _)| mark != UNUSED) {
                let start = text.len();
                source.append_keyword(ordinal, &mut text);
                used.push((start..text.len(), input, ordinal));
            }
        }
        let mut used: Vec<_> = used.into_iter().map(|(keyword, input, old)| (&text[keyword], input, old)).collect();
        used.sort_unstable();
        let mut positions = vec![out.position() as u64];
        for (same, ordinal) in used.chunk_by(|a, b| a.0 == b.0).zip(0..) {
            same.iter().for_each(|&(_, input, old)| self.ordinals[input as usize][old as usize] = ordinal);
            out.buffer.extend_from_slice(same[0].0);
            positions.push(out.position() as u64);
            out.drain()?;
        }
        out.array(out.position() as u64, positions)
    }

    /// Visits the values of a batch as they will be stored, each with the place of its row.
    #[inline(always)]
    fn each_value(&self, batch: &mut Batch, mut each: impl FnMut(usize, i64)) {
        match (&self.sources[batch.input], self.ordinals.get(batch.input)) {
            (None, _) => {}
            (Some(source), None) => source.each_in(batch, each),
            (Some(source), Some(ordinals)) => {
                source.each_in(batch, |place, old| each(place, ordinals[old as usize].into()))
            }
        }
    }

    /// Sets its field in the records of the next batch.
    pub fn fill(&mut self, batch: &mut Batch, records: &mut Records<'_>, values: &mut Vec<i64>) {
        let Layout { bounds: Bounds { min, missing, .. }, field, divisor, .. } = self.layout;
        if self.layout.list().is_some() {
            let mut counts = vec![0; batch.rows.len()];
            self.each_value(batch, |place, _| counts[place] += 1);
            for (place, count) in counts.into_iter().enumerate() {
                records.set(place, field, self.listed);
                self.listed += count;
            }
            return;
        }
        let (divisor, first_row, mut outliers) = (Divisor::new(divisor), records.first_row, self.outliers.take());
        let mut field_of = |place: usize, value: i64| {
            let whole = divisor.quotient(value.wrapping_sub(min) as u64).wrapping_add(missing.into());
            if let Some(outliers) = outliers.as_mut().filter(|_| whole >= field.mask) {
                outliers.add(first_row + place as RowId, whole);
            }
            whole.min(field.mask)
        };
        values.clear();
        if self.sources[batch.input].as_ref().is_some_and(|source| source.append_singles(batch, values)) {
            if let Some(ordinals) = self.ordinals.get(batch.input) {
                values.iter_mut().for_each(|value| *value = ordinals[*value as usize].into());
            }
            records.set_all(field, values.iter().enumerate().map(|(place, &value)| field_of(place, value)));
        } else {
            self.each_value(batch, |place, value| records.set(place, field, field_of(place, value)));
        }
        self.outliers = outliers;
    }

    /// Sets it in the record that follows those of all rows.
    pub fn fill_last(&self, records: &mut Records<'_>) {
        records.set(0, self.layout.field, self.listed);
    }
}

/// Divides its multiples by a shift and a multiplication (Granlund and Montgomery, 1994), since a division takes longer than all else
/// that is done with a value.
#[derive(Clone, Copy)]
struct Divisor {
    shift: u32,
    /// That of its odd part, modulo 2⁶⁴.
    inverse: u64,
    highest_quotient: u64,
}

impl Divisor {
    /// Only 0 is a multiple of 0.
    fn new(divisor: u64) -> Divisor {
        let shift = divisor.trailing_zeros() % u64::BITS;
        let odd = divisor >> shift | 1;
        // Each step of Newton's doubles the bits that are right, which are three at first.
        let inverse = (0..5).fold(odd, |it, _| it.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(it))));
        Divisor { shift, inverse, highest_quotient: u64::MAX.checked_div(divisor).unwrap_or(0) }
    }

    /// For any other number it gives more than the highest quotient.
    #[inline(always)]
    fn quotient(self, multiple: u64) -> u64 {
        multiple.wrapping_mul(self.inverse).rotate_right(self.shift)
    }

    fn divides_all(self, numbers: impl Iterator<Item = u64>) -> bool {
        numbers.map(|number| self.quotient(number)).fold(0, u64::max) <= self.highest_quotient
    }
}

/// Records at the end of a buffer, whose fields are zero until they are set.
pub struct Records<'a> {
    buffer: &'a mut Vec<u8>,
    first_row: RowId,
    first_bit: usize,
    record_bits: usize,
}

impl<'a> Records<'a> {
    /// A field is set by way of a whole word, so the buffer has one more until the records are dropped.
    pub fn append(buffer: &'a mut Vec<u8>, first_row: RowId, len: usize, record_bits: usize) -> Records<'a> {
        let bits_before = first_row as usize * record_bits;
        let first_bit = 8 * buffer.len() - (bits_before.next_multiple_of(8) - bits_before);
        buffer.resize((first_bit + len * record_bits).div_ceil(8) + size_of::<u64>(), 0);
        Records { buffer, first_row, first_bit, record_bits }
    }

    #[inline]
    fn set(&mut self, place: usize, field: Field, value: u64) {
        add_bits(self.buffer, self.first_bit + place * self.record_bits + field.first_bit(), value);
    }

    /// The same for each record in turn.
    #[inline]
    pub fn set_all(&mut self, field: Field, values: impl Iterator<Item = u64>) {
        let (bytes, record_bits, mut bit) =
            (&mut self.buffer[..], self.record_bits, self.first_bit + field.first_bit());
        for value in values {
            add_bits(bytes, bit, value);
            bit += record_bits;
        }
    }
}

#[inline(always)]
fn add_bits(bytes: &mut [u8], bit: usize, value: u64) {
    let word = bytes[bit / 8..].first_chunk_mut().expect("there is a word to spare");
    *word = (u64::from_le_bytes(*word) | value << (bit % 8)).to_le_bytes();
}

impl Drop for Records<'_> {
    fn drop(&mut self) {
        self.buffer.truncate(self.buffer.len() - size_of::<u64>());
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_divisor_divides_as_the_processor_does(bits: [u64; 2], shifts in [0..=64_u32, 0..=64], is_multiple: bool) {
        let [divisor, number] = [0, 1].map(|at| bits[at].unbounded_shr(shifts[at]));
        let number = if is_multiple { number - number.checked_rem(divisor).unwrap_or(number) } else { number };
        assert_eq!(Divisor::new(divisor).divides_all([number].into_iter()), number.is_multiple_of(divisor));
        assert!(!is_multiple || Divisor::new(divisor).quotient(number) == number.checked_div(divisor).unwrap_or(0));
    }
}

//! Reads a column for postings that have no codes: from a memtable's [column cache](crate::memtable::column_cache) as far as
//! that goes, and otherwise from the rows.

use super::{Numbers, Sieve};
use crate::memtable::column_cache::Address;
use crate::memtable::sliced_block::{SlicedBlock, ValueTest};
use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_segment::mask::Masks;

/// So many rows are read in the time that a cached block takes to give up its values.
const ROWS_PER_CACHED_BLOCK: usize = 12;

impl<'a> Sieve<'a> {
    /// Shows each posting's value, in any order, in a column where no row has several.
    pub(super) fn each_value(&self, numbers: Numbers<'a>, wanted: &Masks, mut each: impl FnMut(Option<i64>)) {
        let (any, mut rest) = (ValueTest::Within(i64::MIN..=i64::MAX), wanted.clone());
        if wanted.has_over(ROWS_PER_CACHED_BLOCK * wanted.blocks().len()) {
            rest = self.each_cached(numbers, rest, &any, |_, wanted, cached| cached.each_value(wanted, &mut each));
        }
        if !rest.is_empty() {
            self.read_rows(numbers, &rest).into_iter().for_each(each);
        }
    }

    /// The postings whose value passes a test, or if `or_missing` have none, in a column where no row has several.
    pub(super) fn test_rows(&self, numbers: Numbers<'a>, wanted: Masks, test: &ValueTest, or_missing: bool) -> Masks {
        let mut passing = Masks::NONE;
        let rest = self.each_cached(numbers, wanted, test, |block, wanted, cached| {
            let (by_value, missing) = cached.test(test, wanted);
            passing.push(block, by_value | if or_missing { missing } else { 0 });
        });
        if rest.is_empty() {
            return passing;
        }
        let values = self.read_rows(numbers, &rest).into_iter();
        passing | rest.filter(values.map(|value| value.map_or(or_missing, |it| test.passes(it))))
    }

    /// Shows, each with its wanted postings, those blocks that have been cached or now are. Returns the wanted postings of
    /// the others.
    fn each_cached(
        &self,
        numbers: Numbers<'a>,
        wanted: Masks,
        test: &ValueTest,
        mut each: impl FnMut(usize, Mask, &SlicedBlock),
    ) -> Masks {
        // The last block of the list may yet grow.
        let full = self.postings.len() / BLOCK;
        let in_memtable = self.postings.term_in_memtable().zip(numbers.in_memtable());
        let Some((term, (memtable, column))) = in_memtable.filter(|_| wanted.span().start < full) else {
            return wanted;
        };
        let mut rest = Masks::NONE;
        for entries in wanted.entries().chunk_by(|a, b| a.0 as usize / SUPERBLOCK == b.0 as usize / SUPERBLOCK) {
            let blocks = || entries.iter().map(|&(block, mask)| (block as usize, mask));
            let address = Address { term, column: column as u32, superblock: entries[0].0 / SUPERBLOCK as u32 };
            let Some(superblock) = memtable.column_cache.superblock(address) else {
                blocks().for_each(|(block, mask)| rest.push(block, mask));
                continue;
            };
            let mut due = Masks::NONE;
            for (block, mask) in blocks().filter(|&(block, _)| block < full) {
                match superblock.get(block % SUPERBLOCK) {
                    Some(cached) => cached.prefetch(test),
                    None if memtable.column_cache.is_due(&superblock, block % SUPERBLOCK, mask.count_ones()) => {
                        due.push(block, Mask::MAX);
                    }
                    None => {}
                }
            }
            if !due.is_empty() {
                let values = self.read_rows(numbers, &due);
                for ((block, _), values) in due.blocks().zip(values.as_chunks().0) {
                    memtable.column_cache.keep(&superblock, block % SUPERBLOCK, values);
                }
            }
            for (block, mask) in blocks() {
                match superblock.get(block % SUPERBLOCK) {
                    Some(cached) => each(block, mask, cached),
                    None => rest.push(block, mask),
                }
            }
        }
        rest
    }
}

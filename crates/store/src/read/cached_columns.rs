//! Reads a column for postings that have no codes: from a memtable's [column cache](crate::memtable::column_cache) as far as
//! that goes, and otherwise from the rows.

use super::{Numbers, Sieve};
use crate::memtable::column_cache::{Address, CachedBlock};
use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_segment::codec::prefetch;
use epochal_segment::mask::{self, Masks};
use epochal_segment::tuning::counting::FEW_POSTINGS;

const VALUES_IN_A_LINE: usize = 8;

impl<'a> Sieve<'a> {
    /// The postings whose value passes a test, in a column where no row has several.
    #[inline]
    pub(super) fn test_rows(&self, numbers: Numbers<'a>, wanted: Masks, passes: impl Fn(Option<i64>) -> bool) -> Masks {
        let mut passing = Masks::NONE;
        let rest = self.each_cached(numbers, wanted, &mut |block, wanted, CachedBlock { present, values }| {
            let by_value = if wanted.count_ones() > FEW_POSTINGS {
                mask::passing(values, |value| passes(Some(value)))
            } else {
                mask::places(wanted).fold(0, |passing, at| passing | Mask::from(passes(Some(values[at]))) << at)
            };
            passing.push(block, wanted & (by_value & present | if passes(None) { !present } else { 0 }));
        });
        if rest.is_empty() {
            return passing;
        }
        passing | rest.filter(self.read_rows(numbers, &rest).into_iter().map(passes))
    }

    /// Shows, each with its wanted postings, those blocks that have been cached or now are. Returns the wanted postings of
    /// the others.
    fn each_cached(
        &self,
        numbers: Numbers<'a>,
        wanted: Masks,
        each: &mut dyn FnMut(usize, Mask, &CachedBlock),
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
                    Some(cached) => load(cached.unchecked(), mask),
                    None if memtable.column_cache.is_due(&superblock, block % SUPERBLOCK, mask.count_ones()) => {
                        due.push(block, Mask::MAX);
                    }
                    None => {}
                }
            }
            if !due.is_empty() {
                let values = self.read_rows(numbers, &due);
                for ((block, _), values) in due.blocks().zip(values.as_chunks().0) {
                    superblock.set(block % SUPERBLOCK, values);
                }
            }
            for (block, mask) in blocks() {
                match superblock.get(block % SUPERBLOCK) {
                    Some(cached) => each(block, mask, cached.get()),
                    None => rest.push(block, mask),
                }
            }
        }
        rest
    }
}

/// Starts loading the values of the wanted postings.
#[inline]
fn load(block: &CachedBlock, wanted: Mask) {
    prefetch(std::slice::from_ref(&block.present), 0);
    let is_wanted = |&first: &usize| (wanted >> first) as u8 != 0;
    (0..BLOCK).step_by(VALUES_IN_A_LINE).filter(is_wanted).for_each(|first| prefetch(&block.values, first));
}

//! Which of a segment's columns searches have read. A merge gives those its codes first.

use epochal_model::ColumnId;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const WORDS: usize = 4;

/// It is a hint, and is not stored. Columns whose numbers lie far apart may share a bit.
#[derive(Default)]
pub struct SearchedColumns([AtomicU64; WORDS]);

impl SearchedColumns {
    #[inline]
    pub fn add(&self, column: ColumnId) {
        // Only the first search writes, so that cores do not take the line from each other. Positions and the like have no codes.
        if !self.contains(column) && column < ColumnId::HAS_POSITIONS {
            let (word, bit) = self.place_of(column);
            word.fetch_or(bit, Relaxed);
        }
    }

    #[inline]
    pub fn contains(&self, column: ColumnId) -> bool {
        let (word, bit) = self.place_of(column);
        word.load(Relaxed) & bit != 0
    }

    #[inline]
    fn place_of(&self, column: ColumnId) -> (&AtomicU64, u64) {
        (&self.0[usize::from(column.0) / 64 % WORDS], 1 << (column.0 % 64))
    }
}

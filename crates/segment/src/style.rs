//! How much a segment's lists repeat of what is known elsewhere, for the sake of speed.
//!
//! Readers go by what each list has, and know nothing of styles. `journal/storage/lean-segments.md` says what each part saves.

use crate::tuning::covering::{MIN_LONG_COVERING_POSTINGS, MIN_LONG_POSTINGS};
use crate::{BLOCK, SUPERBLOCK};
use epochal_platform::Dir;

/// In a lean segment, a word that is in fewer than one of so many rows has no features. Even among hundreds of millions it
/// has only some hundred postings, which one round of probes settles.
const MAX_ROWS_PER_FEATURED_POSTING: usize = 1 << 20;
/// A segment in which that is fewer postings cannot tell such a word from a far commoner one.
const MIN_TELLING_POSTINGS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// Covering lists have exact [values](super::covered), so that a search of one reads no row.
    Full,
    /// They leave those to the rows, and short lists and rare words have less. The rest is [packed](super::packing) closer. That is
    /// for a machine that is filling.
    Lean,
}

impl Style {
    /// A shorter list has no bounds, unless it has codes.
    pub(super) fn min_bounded_postings(self, dir: &Dir) -> usize {
        dir.limit(if self == Style::Lean { SUPERBLOCK * BLOCK } else { MIN_LONG_POSTINGS })
    }

    /// A shorter covering list has no codes or planes.
    pub(super) fn min_long_covering_postings(self, dir: &Dir) -> usize {
        dir.limit(if self == Style::Lean { MIN_LONG_POSTINGS } else { MIN_LONG_COVERING_POSTINGS })
    }

    /// A shorter list has no features, in a segment of so many rows. It is at most a block.
    pub(super) fn min_featured_postings(self, rows: u32, dir: &Dir) -> usize {
        let postings = rows as usize / dir.limit(MAX_ROWS_PER_FEATURED_POSTING);
        if self == Style::Lean && postings >= dir.limit(MIN_TELLING_POSTINGS) { postings.min(BLOCK) } else { 0 }
    }

    /// A list counts as so many times shorter than it is, when it is judged worth a [map](super::map).
    pub(super) fn discount_for_maps(self) -> usize {
        if self == Style::Lean { 4 } else { 1 }
    }
}

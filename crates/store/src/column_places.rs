//! Finds a column among those of some rows, which may have thousands between them.

use epochal_segment::column::ColumnKey;
use std::collections::BTreeMap;

/// So many are found sooner by looking at each.
const FEW: usize = 64;

/// The places of all but the first few.
#[derive(Default)]
pub struct ColumnPlaces(BTreeMap<ColumnKey, usize>);

impl ColumnPlaces {
    /// The place of a key among these. If it has none, it is given the next, where the caller must add its column.
    #[inline]
    pub fn find_or_note(&mut self, keys: impl ExactSizeIterator<Item = ColumnKey>, key: ColumnKey) -> Option<usize> {
        let next = keys.len();
        let place = keys.take(FEW).position(|own| own == key);
        place.or_else(|| (next >= FEW).then(|| *self.0.entry(key).or_insert(next)).filter(|&place| place != next))
    }
}

//! Finds a column among those of some rows, which may have thousands between them.

use epochal_segment::column::ColumnKey;
use std::collections::BTreeMap;

/// So many are found sooner by looking at each.
const FEW: usize = 64;

/// The places of all but the first few.
#[derive(Default)]
pub struct ColumnPlaces {
    by_key: BTreeMap<ColumnKey, usize>,
    /// The one of those that was last looked for, since the values of an array come one after another.
    last: Option<(ColumnKey, usize)>,
}

impl ColumnPlaces {
    /// The place of a key among these. If it has none, it is given the next, where the caller must add its column.
    #[inline]
    pub fn find_or_note(&mut self, keys: impl ExactSizeIterator<Item = ColumnKey>, key: ColumnKey) -> Option<usize> {
        let next = keys.len();
        if let Some((_, place)) = self.last.filter(|&(last, _)| last == key) {
            return Some(place);
        }
        let place = keys.take(FEW).position(|own| own == key);
        if place.is_some() || next < FEW {
            return place;
        }
        let place = *self.by_key.entry(key).or_insert(next);
        self.last = Some((key, place));
        (place != next).then_some(place)
    }
}

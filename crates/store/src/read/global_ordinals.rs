//! Global ordinals: one set of numbers for a column's keywords, in all parts of a snapshot.
//!
//! Each part has its own ordinals, so a facet would have to spell every bucket in every part, and merge them by their
//! bytes. Instead the run with the most keywords lends its ordinals to the others, which remember theirs in it.

use super::part::Kind;
use super::{Keywords, Part, Snapshot};
use epochal_model::ColumnId;
use epochal_segment::Header;
use epochal_segment::column::ColumnKey;
use epochal_segment::damage::{evened, unevened};
use epochal_segment::ordinal_maps::Table;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// With more keywords than this, parts have few in common, and an array of counts is too long for a short search.
const MAX_KEYWORDS: usize = 1 << 13;
/// These stand in a [`Table`] for a keyword that has not been looked up, and for one that the lender lacks.
const UNKNOWN: u16 = (1 << PARITY_BIT) - 1;
const ABSENT: u16 = UNKNOWN - 1;
const PARITY_BIT: u32 = 15;

/// Ordinals for most of a snapshot's keywords in one column. They sort as the keywords do.
#[derive(Clone, Copy)]
pub struct GlobalOrdinals<'a> {
    lender: &'a Arc<Header>,
    /// The keywords that have a number, and what it is.
    pub keywords: Keywords<'a>,
    column: ColumnId,
}

/// From one part's ordinals to the [`GlobalOrdinals`].
pub struct OrdinalMap<'a> {
    from: Keywords<'a>,
    to: Keywords<'a>,
    table: Table,
}

impl Snapshot {
    /// Global ordinals for a column, unless no run has keywords in it, or one has very many.
    pub fn global_ordinals(&self, column: ColumnId) -> Option<GlobalOrdinals<'_>> {
        let offers = self.parts().filter_map(|part| {
            Some(GlobalOrdinals { lender: &part.run?.header, keywords: part.keywords(column)?, column })
        });
        // Of equals, the oldest lasts longest.
        let fullest = offers.min_by_key(|offer| std::cmp::Reverse(offer.keywords.distinct()));
        fullest.filter(|it| it.keywords.distinct() <= MAX_KEYWORDS && it.keywords.is_sorted())
    }
}

impl<'a> GlobalOrdinals<'a> {
    /// `None` unless the part has lists, and keywords in the column that have [one ordinal each](Keywords::have_one_ordinal_each).
    pub fn map_from(&self, part: Part<'a>) -> Option<OrdinalMap<'a>> {
        let from = part.keywords(self.column).filter(Keywords::have_one_ordinal_each)?;
        let key = ColumnKey::Keywords(self.column);
        let len = from.distinct().min(MAX_KEYWORDS);
        let mut known = match part.kind {
            Kind::Memtable(memtable, _) => memtable.ordinal_maps.0.lock(),
            _ => part.run?.header.ordinal_maps.0.lock(),
        };
        // The weak reference keeps a later run from taking a former lender's address.
        let fits =
            |(lender, table): &&(Weak<_>, Table)| lender.as_ptr() == Arc::as_ptr(self.lender) && table.len() >= len;
        let table = known.get(&key).filter(fits).map(|(_, table)| table.clone()).unwrap_or_else(|| {
            // A memtable's keywords go on growing.
            let table: Table = (0..len.next_power_of_two()).map(|_| entry(UNKNOWN).into()).collect();
            known.insert(key, (Arc::downgrade(self.lender), table.clone()));
            table
        });
        Some(OrdinalMap { from, to: self.keywords, table })
    }
}

impl OrdinalMap<'_> {
    /// The number of the keyword that has this ordinal in the part. Some have none.
    #[inline]
    pub fn get(&self, ordinal: u32) -> Option<u32> {
        let place = self.table.get(ordinal as usize)?;
        match unevened(place.load(Relaxed).into(), PARITY_BIT, "a global ordinal") as u16 {
            number @ ..ABSENT => Some(number.into()),
            ABSENT => None,
            _ => self.look_up(ordinal, place),
        }
    }

    #[cold]
    fn look_up(&self, ordinal: u32, place: &AtomicU16) -> Option<u32> {
        let mut keyword = Vec::new();
        self.from.keyword(ordinal, &mut keyword);
        let number = self.to.ordinal(&keyword);
        place.store(entry(number.map_or(ABSENT, |number| number as u16)), Relaxed);
        number
    }
}

fn entry(number: u16) -> u16 {
    evened(number.into(), PARITY_BIT) as u16
}

#[cfg(test)]
impl OrdinalMap<'_> {
    pub(super) fn flip(&self, ordinal: usize) {
        self.table[ordinal].fetch_xor(1, Relaxed);
    }
}

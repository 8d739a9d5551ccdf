//! Bounds the bytes that the placements of hot terms take.
//!
//! An index's splits travel with every epoch that writes to it, and each gateway fetches all of them, with the former
//! ones, whenever the catalog changes. Clients choose the terms and the number of indexes. No answer depends on a
//! term's being placed or settled, so either can wait.

use super::Catalog;
use epochal_model::{Error, ErrorKind, IndexId, MAX_COMMON_WORDS, Placement, Split, Term};
use std::sync::Arc;

/// Listings need about a tenth of this.
const MAX_BYTES_IN_AN_INDEX: usize = 16 << 10;
const MAX_BYTES_IN_ALL_INDEXES: usize = 128 << 10;
/// Each settlement keeps a copy of its index's splits, until the horizon has passed it and no pin needs it.
const MAX_FORMER_BYTES: usize = 1 << 20;
/// Each takes about a byte.
const MAX_COMMON_WORDS_IN_ALL_INDEXES: usize = 64 << 10;

impl Catalog {
    /// Refuses to give an index so many common words, if that would pass a limit.
    pub(crate) fn check_room_for_words(&self, id: IndexId, words: usize) -> Result<(), Error> {
        let others = self.entries.iter().filter(|entry| entry.index.id != id);
        let in_others: usize = others.map(|entry| entry.index.common_words.words().count()).sum();
        check(words, MAX_COMMON_WORDS, "an index's common words")?;
        check(in_others + words, MAX_COMMON_WORDS_IN_ALL_INDEXES, "the common words of all indexes")
    }

    /// Refuses a placement that would pass a limit, unless it sends the term home, which is how room is made.
    pub(crate) fn check_room_to_place(&self, id: IndexId, term: &Term, placement: &Placement) -> Result<(), Error> {
        let Some(index) = self.current().find(|index| index.id == id) else { return Ok(()) };
        let home = index.shard_of(term.as_bytes());
        if placement.pieces == [home] {
            return Ok(());
        }
        let new_split = if index.split(term).is_none() { Split::whole(term.clone(), home).bytes() } else { 0 };
        let added = new_split + placement.bytes();
        let in_all_indexes: usize = self.entries.iter().map(|entry| bytes_of(&entry.index.splits)).sum();
        check(bytes_of(&index.splits) + added, MAX_BYTES_IN_AN_INDEX, "an index's placements")?;
        check(in_all_indexes + added, MAX_BYTES_IN_ALL_INDEXES, "the placements of all indexes")
    }

    /// Refuses a settlement while earlier ones have left too much behind.
    pub(crate) fn check_room_to_settle(&self) -> Result<(), Error> {
        let former = self.entries.iter().flat_map(|entry| &entry.former_places);
        check(former.map(|places| bytes_of(&places.splits)).sum(), MAX_FORMER_BYTES, "former placements")
    }
}

fn bytes_of(splits: &[Arc<Split>]) -> usize {
    splits.iter().map(|split| split.bytes()).sum()
}

fn check(bytes: usize, max_bytes: usize, what: &str) -> Result<(), Error> {
    if bytes > max_bytes {
        return Err(ErrorKind::OverBudget.because(format!("{what} may take at most {} KB", max_bytes >> 10)));
    }
    Ok(())
}

//! The segments whose lists are in one [run](super::sorted_run), as that sees them.
//!
//! It numbers their rows one after another. Numbers mean the same in all of them. Keywords get the ordinals of the run's header, if that
//! has a dictionary for their column. Otherwise each segment's ordinals follow those of the one before, so a keyword may have several.

use super::sorted_run::Header;
use super::{Cells, Segment, SourceColumn};
use crate::RowId;
use crate::column::ColumnKey;
use crate::damage::{evened, unevened};
use crate::deletes::RowSet;
use epochal_model::{Epoch, Seq};
use std::ops::Range;
use std::sync::Arc;

const PARITY_BIT: u32 = 31;

/// The header's ordinal for each of one segment's keywords, under a bit of parity, in those columns where the two differ.
#[derive(Default)]
pub struct Ordinals(Vec<(ColumnKey, Box<[u32]>)>);

/// What one segment's values in a column become in the run.
#[derive(Clone, Copy)]
pub enum Translation<'a> {
    Shifted(i64),
    Listed(&'a [u32]),
}

pub struct Member {
    pub segment: Arc<Segment>,
    /// Its settled deletes.
    pub dead: Arc<RowSet>,
    /// The run's number for its first row.
    pub first_row: RowId,
    ordinals: Arc<Ordinals>,
}

pub struct Members {
    pub header: Arc<Header>,
    /// Those that have any rows.
    all: Vec<Member>,
    /// Where the seqs of each end, and its rows. Searches bisect these.
    seq_ends: Vec<Seq>,
    row_ends: Vec<RowId>,
    /// For the keywords that the header lacks, the first ordinal of each member, and then the number of all.
    first_ordinals: Vec<(ColumnKey, Vec<u32>)>,
    /// The postings of rows that had died by this epoch may have no row.
    pub whole_since: Epoch,
}

impl Ordinals {
    /// The header has all the keywords of the segments that it was made from, and so of all that are made from those.
    pub fn new(header: &Header, segment: &Segment) -> Ordinals {
        let table_of = |all: Cells<'_>| {
            let own = segment.rows.column(all.layout.key).filter(|own| own.distinct() < all.distinct())?;
            let keywords = own.keywords();
            let ordinals = all.ordinals_of_many(keywords.iter().map(Vec::as_slice));
            assert_eq!(ordinals.len(), keywords.len(), "a header has its segments' keywords");
            Some((all.layout.key, ordinals.into_iter().map(|it| evened(it.into(), PARITY_BIT) as u32).collect()))
        };
        let columns = header.rows.columns().filter(|all| !header.is_own && all.distinct() > 0);
        Ordinals(columns.filter_map(table_of).collect())
    }
}

impl Translation<'_> {
    #[inline(always)]
    pub fn of(self, value: i64) -> i64 {
        match self {
            Translation::Shifted(by) => value.wrapping_add(by),
            Translation::Listed(all) => unevened(all[value as usize].into(), PARITY_BIT, "a keyword's ordinal") as i64,
        }
    }

    pub fn changes_nothing(self) -> bool {
        matches!(self, Translation::Shifted(0))
    }
}

impl Members {
    /// From each segment in turn, with its settled deletes.
    pub fn new(
        header: Arc<Header>,
        segments: impl Iterator<Item = (Arc<Segment>, Arc<RowSet>, Arc<Ordinals>)>,
    ) -> Members {
        let (mut all, mut row_ends, mut whole_since) = (Vec::new(), Vec::new(), Epoch(0));
        for (segment, dead, ordinals) in segments {
            whole_since = whole_since.max(segment.whole_since);
            if segment.rows.len() > 0 {
                let first_row = row_ends.last().copied().unwrap_or(0);
                row_ends.push(first_row + segment.rows.len());
                all.push(Member { segment, dead, first_row, ordinals });
            }
        }
        let firsts = |key| {
            let ends = all.iter().scan(0, |end, member| {
                *end += member.segment.rows.column(key).map_or(0, |own| own.distinct() as u32);
                Some(*end)
            });
            (key, [0].into_iter().chain(ends).collect())
        };
        let keys = header.rows.columns().filter(|it| it.distinct() == 0).map(|it| it.layout.key);
        let first_ordinals = keys.filter(|key| matches!(key, ColumnKey::Keywords(_))).map(firsts).collect();
        let seq_ends = all.iter().map(|member| member.segment.rows.seqs().end).collect();
        Members { header, all, seq_ends, row_ends, first_ordinals, whole_since }
    }

    #[inline]
    pub fn all(&self) -> &[Member] {
        &self.all
    }

    /// How many rows were alive at the checkpoint.
    pub fn living(&self) -> u32 {
        self.all.iter().map(|member| member.segment.rows.len() - member.dead.len()).sum()
    }

    /// The place of the only one that could have a seq, and all the seqs of which that is true. There must be some member.
    #[inline]
    pub fn around_seq(&self, seq: Seq) -> (usize, Range<Seq>) {
        let ends = &self.seq_ends[..self.seq_ends.len() - 1];
        let place = ends.partition_point(|&end| end <= seq);
        (place, place.checked_sub(1).map_or(0, |before| ends[before])..ends.get(place).copied().unwrap_or(Seq::MAX))
    }

    /// Cuts seqs into the stretches that [could be](Self::around_seq) in one member, each with the place of that.
    #[inline]
    pub fn by_seqs<'s>(&self, seqs: &'s [Seq]) -> impl Iterator<Item = (usize, &'s [Seq])> {
        stretches(seqs, |seq| self.around_seq(seq))
    }

    /// The same for some of the run's rows.
    #[inline]
    pub fn by_rows<'r>(&self, rows: &'r [RowId]) -> impl Iterator<Item = (usize, &'r [RowId])> {
        stretches(rows, |row| {
            let place = self.row_ends.partition_point(|&end| end <= row);
            (place, self.all[place].first_row..self.row_ends[place])
        })
    }

    /// What the values of the member at a place become.
    #[inline]
    pub fn translation(&self, place: usize, key: ColumnKey) -> Translation<'_> {
        if !matches!(key, ColumnKey::Keywords(_)) {
            return Translation::Shifted(0);
        }
        let Ordinals(tables) = &*self.all[place].ordinals;
        match tables.binary_search_by_key(&key, |table| table.0) {
            Ok(found) => Translation::Listed(&tables[found].1),
            Err(_) => Translation::Shifted(self.first_ordinals(key).map_or(0, |firsts| firsts[place].into())),
        }
    }

    /// If each member numbers a column's keywords for itself, the first ordinal of each, and then the number of all.
    #[inline]
    pub fn first_ordinals(&self, key: ColumnKey) -> Option<&[u32]> {
        let place = self.first_ordinals.binary_search_by_key(&key, |firsts| firsts.0).ok()?;
        Some(&self.first_ordinals[place].1)
    }
}

/// Cuts items where they leave the range that `around` gives for the first.
#[inline]
fn stretches<T: Copy + PartialOrd>(
    mut rest: &[T],
    around: impl Fn(T) -> (usize, Range<T>),
) -> impl Iterator<Item = (usize, &[T])> {
    std::iter::from_fn(move || {
        let (place, range) = around(*rest.first()?);
        let stretch;
        (stretch, rest) = rest.split_at(1 + rest[1..].iter().take_while(|item| range.contains(item)).count());
        Some((place, stretch))
    })
}

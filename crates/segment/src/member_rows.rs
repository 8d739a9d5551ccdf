//! The rows of one block of a run's postings, which may lie in several of its [members](super::members).
//!
//! Each gives its own fields, which then become those of the run's header. Postings are named by their offsets until a column is
//! read, since most lists need no row.

use super::block_rows::{BlockRows, prefetch_record};
use super::members::{Members, Translation};
use super::rows::Layout;
use crate::{BLOCK, RowId};
use epochal_model::Seq;
use std::ops::Range;

pub struct MemberRows<'a> {
    members: &'a Members,
    /// For each member, once it has been read.
    readers: Vec<Option<BlockRows<'a>>>,
    /// The block's postings, and then those of the next.
    seqs: Vec<Seq>,
    len: usize,
    /// Unless they are yet to be found, the members that have the block's rows, each with the places of its postings.
    shares: Vec<(usize, Range<usize>)>,
    /// Each in its own member.
    rows: Vec<RowId>,
    fields: [u64; BLOCK],
}

impl<'a> MemberRows<'a> {
    pub fn new(members: &'a Members) -> MemberRows<'a> {
        let readers = members.all().iter().map(|_| None).collect();
        MemberRows { members, readers, seqs: Vec::new(), len: 0, shares: Vec::new(), rows: Vec::new(), fields: [0; _] }
    }

    /// Turns to the first block of these postings. The others are likely to be next.
    #[inline]
    pub fn seek(&mut self, offsets: &[u32]) {
        let base = self.members.header.rows.seqs().start;
        self.seqs.clear();
        self.seqs.extend(offsets.iter().take(2 * BLOCK).map(|&offset| base + Seq::from(offset)));
        self.len = offsets.len().min(BLOCK);
        self.shares.clear();
    }

    /// Starts loading what leads to a posting's row.
    #[inline]
    pub fn prefetch(&self, offset: u32) {
        let seq = self.members.header.rows.seqs().start + Seq::from(offset);
        self.members.all()[self.members.around_seq(seq).0].segment.rows.prefetch_rank(seq);
    }

    /// What each row has in the field of one of the header's columns that has no `list`.
    pub fn fields(&mut self, layout: &Layout) -> &[u64] {
        if layout.field.width == 0 {
            return &[0; BLOCK][..self.len];
        }
        self.find_rows();
        for (place, postings) in &self.shares {
            let out = &mut self.fields[postings.clone()];
            let Some(cells) = self.members.all()[*place].segment.rows.column(layout.key) else {
                out.fill(0);
                continue;
            };
            let own = cells.layout;
            let fields = self.readers[*place].as_mut().expect("it has been turned to").fields(own);
            let fields = out.iter_mut().zip(fields);
            match self.members.translation(*place, layout.key) {
                Translation::Shifted(0) => {
                    let (least, lowest) = (u64::from(own.bounds.missing), layout.field_from(own.bounds.min));
                    let step = own.divisor / layout.divisor;
                    let widened = |field: u64| field.wrapping_sub(least).wrapping_mul(step).wrapping_add(lowest);
                    fields.for_each(|(out, &field)| *out = if field < least { 0 } else { widened(field) });
                }
                translation => {
                    let ordinal = |value| translation.of(value) as u64 + u64::from(layout.bounds.missing);
                    fields.for_each(|(out, &field)| *out = own.value(field).map_or(0, ordinal));
                }
            }
        }
        &self.fields[..self.len]
    }

    /// Visits the rows' values in a column of numbers. Tells whether some row has none.
    pub fn each_value(&mut self, layout: &Layout, mut each: impl FnMut(i64)) -> bool {
        self.find_rows();
        let mut is_any_missing = false;
        for (place, postings) in &self.shares {
            let cells = self.members.all()[*place].segment.rows.column(layout.key);
            is_any_missing |= cells.is_none_or(|cells| cells.each_value_of(&self.rows[postings.clone()], &mut each));
        }
        is_any_missing
    }

    fn find_rows(&mut self) {
        /// A reader starts the cache misses of its own rows, which is too late only for its first few.
        const FEW_ROWS: usize = 24;
        if !self.shares.is_empty() {
            return;
        }
        let (all, (block, next)) = (self.members.all(), self.seqs.split_at(self.len));
        let load_ranks = |seqs| {
            for (place, seqs) in self.members.by_seqs(seqs) {
                seqs.iter().for_each(|&seq| all[place].segment.rows.prefetch_rank(seq));
            }
        };
        load_ranks(block);
        self.rows.clear();
        for (place, seqs) in self.members.by_seqs(block) {
            let (segment, start) = (&*all[place].segment.rows, self.rows.len());
            self.rows.extend(seqs.iter().map(|&seq| segment.row_near(seq)));
            self.rows[start..].iter().take(FEW_ROWS).for_each(|&row| prefetch_record(segment, row));
            self.readers[place].get_or_insert_with(|| BlockRows::new(segment)).seek(&self.rows[start..]);
            self.shares.push((place, start..self.rows.len()));
        }
        load_ranks(next);
    }
}

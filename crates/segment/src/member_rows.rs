//! The rows of one block of a run's postings, which may lie in several of its [members](super::members).
//!
//! Each gives its own fields, which then become those of the run's header. Postings are named by their offsets until a column is
//! read, since most lists need no row.

use super::block_rows::{BlockRows, prefetch_record};
use super::members::{Members, Translation};
use super::rows::{Layout, Rows};
use crate::{BLOCK, RowId};
use epochal_model::Seq;
use std::hint::select_unpredictable;
use std::ops::Range;

pub struct MemberRows<'a> {
    members: &'a Members,
    /// For each member, once it has been read.
    readers: Vec<Option<Reader<'a>>>,
    /// The block's postings, and then those of the next.
    seqs: Vec<Seq>,
    len: usize,
    /// Unless they are yet to be found, the members that have the block's rows, each with the places of its postings.
    shares: Vec<(usize, Range<usize>)>,
    /// Each in its own member.
    rows: Vec<RowId>,
    fields: [u64; BLOCK],
}

struct Reader<'a> {
    rows: BlockRows<'a>,
    /// By the place of a column in the header, once that has been read.
    conversions: Vec<Option<Conversion<'a>>>,
}

/// How a member's fields in a column become the header's.
#[derive(Clone, Copy)]
enum Conversion<'a> {
    /// It has no such column.
    Absent,
    /// Its `least` field with a value becomes the `lowest`, and each one above is a `step` higher.
    Widened {
        own: &'a Layout,
        least: u64,
        lowest: u64,
        step: u64,
    },
    Translated(&'a Layout, Translation<'a>),
}

impl<'a> Conversion<'a> {
    fn new(member: &'a Rows, translation: Translation<'a>, layout: &Layout) -> Conversion<'a> {
        let Some(own) = member.column(layout.key).map(|cells| cells.layout) else { return Conversion::Absent };
        if !translation.changes_nothing() {
            return Conversion::Translated(own, translation);
        }
        let (least, lowest) = (u64::from(own.bounds.missing), layout.field_from(own.bounds.min));
        Conversion::Widened { own, least, lowest, step: own.divisor / layout.divisor }
    }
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

    /// Brings together the postings of each member, by a counting sort.
    pub fn arrange(&self, postings: &mut Vec<(u32, u32)>) {
        let base = self.members.header.rows.seqs().start;
        let homes = Vec::from_iter(postings.iter().map(|it| self.members.around_seq(base + Seq::from(it.0)).0));
        let mut starts = vec![0; self.readers.len()];
        homes.iter().for_each(|&home| starts[home] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut arranged = vec![(0, 0); postings.len()];
        for (&posting, home) in postings.iter().zip(homes) {
            arranged[starts[home]] = posting;
            starts[home] += 1;
        }
        *postings = arranged;
    }

    /// What each row has in the field of the header's column at a place, which has no `list`.
    pub fn fields(&mut self, column: usize, layout: &Layout) -> &[u64] {
        if layout.field.width == 0 {
            return &[0; BLOCK][..self.len];
        }
        self.find_rows();
        let members = self.members;
        for &(place, ref postings) in &self.shares {
            let out = &mut self.fields[postings.clone()];
            let Reader { rows, conversions } = self.readers[place].as_mut().expect("it has been turned to");
            conversions.resize(conversions.len().max(column + 1), None);
            let member = &members.all()[place].segment.rows;
            let conversion = || Conversion::new(member, members.translation(place, layout.key), layout);
            match *conversions[column].get_or_insert_with(conversion) {
                Conversion::Absent => out.fill(0),
                Conversion::Widened { own, least, lowest, step } => {
                    for (out, &field) in out.iter_mut().zip(rows.fields(own)) {
                        let widened = field.wrapping_sub(least).wrapping_mul(step).wrapping_add(lowest);
                        *out = select_unpredictable(field < least, 0, widened);
                    }
                }
                Conversion::Translated(own, translation) => {
                    let ordinal = |value| translation.of(value) as u64 + u64::from(layout.bounds.missing);
                    let fields = out.iter_mut().zip(rows.fields(own));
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
            segment.rows_near(seqs, |row| self.rows.push(row));
            self.rows[start..].iter().take(FEW_ROWS).for_each(|&row| prefetch_record(segment, row));
            let reader = || Reader { rows: BlockRows::new(segment), conversions: Vec::new() };
            self.readers[place].get_or_insert_with(reader).rows.seek(&self.rows[start..]);
            self.shares.push((place, start..self.rows.len()));
        }
        load_ranks(next);
    }
}

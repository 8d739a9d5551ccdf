//! Reads the rows of a part that has several segments, by asking each about its share.
//!
//! A search's few candidates lie in many segments. So where they are few, the cache misses of all are started before any is asked.

use super::part::Kind;
use super::{Numbers, Part};
use crate::RowId;
use epochal_model::Seq;
use epochal_segment::column::ColumnKey;
use epochal_segment::rank::ones;
use epochal_segment::{Cells, Fates, Member, Members, RUN, Translation};
use smallvec::SmallVec;

/// With more, each segment has enough to overlap its own cache misses.
const FEW: usize = 256;

impl<'a> Part<'a> {
    /// One of its segments, without any lists.
    #[inline]
    pub(super) fn member(&self, Member { segment, dead, .. }: &'a Member) -> Part<'a> {
        Part { kind: Kind::Segment(segment, dead), run: None, ..*self }
    }

    /// Replaces `out` with what `ask` makes of each segment's share of some seqs, or with the default if it has no segment.
    pub(super) fn ask_members<T: Clone + Default>(
        &self,
        members: &'a Members,
        (seqs, needs_ranks): (&[Seq], bool),
        out: &mut Vec<T>,
        ask: impl Fn(&'a Member, &[Seq], &mut Vec<T>),
    ) {
        out.clear();
        if members.all().is_empty() {
            return out.resize(seqs.len(), T::default());
        }
        let shares = SmallVec::<[_; 16]>::from_iter(members.by_seqs(seqs).map(|(at, seqs)| (&members.all()[at], seqs)));
        if let [(only, seqs)] = shares[..] {
            return ask(only, seqs, out);
        }
        for &(Member { segment, .. }, seqs) in shares.iter().filter(|_| seqs.len() <= FEW) {
            let start = segment.rows.seqs().start;
            seqs.iter().filter(|_| needs_ranks).for_each(|&seq| segment.rows.prefetch_rank(seq));
            if let Some(live_docs) = &segment.live_docs {
                seqs.iter().for_each(|seq| live_docs.bitmap().prefetch(seq.wrapping_sub(start) as u32));
            }
        }
        let mut of_one = Vec::new();
        out.reserve(seqs.len());
        for (member, seqs) in shares {
            ask(member, seqs, &mut of_one);
            out.append(&mut of_one);
        }
    }

    /// What the live bitmaps tell of the `wanted` places of a run of its offsets. Where none serves, all are doubtful.
    #[inline]
    pub(super) fn look_up_in_members(&self, members: &'a Members, offsets: &[u32; RUN], wanted: u64) -> Fates {
        let mut all = Fates { alive: 0, doubtful: 0 };
        each_share_of_run(members, offsets, wanted, |member, start, wanted| {
            let fates = self.member(member).with_live_bitmap(|bitmap| bitmap.look_up(offsets, start, wanted));
            let Fates { alive, doubtful } = fates.unwrap_or(Fates { alive: 0, doubtful: wanted });
            all = Fates { alive: all.alive | alive, doubtful: all.doubtful | doubtful };
        });
        all
    }
}

/// Starts loading what [`Part::look_up_in_members`] will need.
#[inline]
pub(super) fn prefetch_in_members(members: &Members, offsets: &[u32; RUN], wanted: u64) {
    each_share_of_run(members, offsets, wanted, |member, start, wanted| {
        member.segment.live_docs.iter().for_each(|live_docs| live_docs.bitmap().prefetch_run(offsets, start, wanted));
    });
}

/// Visits each segment that could have some of the `wanted` places of a run of offsets, with its own first offset and those places.
#[inline(always)]
fn each_share_of_run<'a>(
    members: &'a Members,
    offsets: &[u32; RUN],
    mut wanted: u64,
    mut each: impl FnMut(&'a Member, u32, u64),
) {
    let base = members.header.rows.seqs().start;
    let seq_at = |place: u32| base + Seq::from(offsets[place as usize % RUN]);
    while wanted != 0 {
        let (place, seqs) = members.around_seq(seq_at(wanted.trailing_zeros()));
        let beyond = || ones(wanted).find(|&place| seq_at(place) >= seqs.end).map_or(0, |first| u64::MAX << first);
        let later = if seq_at(wanted.ilog2()) < seqs.end { 0 } else { beyond() };
        let member = &members.all()[place];
        each(member, (member.segment.rows.seqs().start - base) as u32, wanted & !later);
        wanted &= later;
    }
}

/// Visits the rows of some postings. One whose row has been left out of its segment gets some other.
#[inline]
pub(super) fn each_row_in_members(members: &Members, seqs: &[Seq], mut each: impl FnMut(RowId)) {
    const AT_ONCE: usize = 64;
    let load = |seqs: &[Seq]| {
        for (place, seqs) in members.by_seqs(seqs) {
            seqs.iter().for_each(|&seq| members.all()[place].segment.rows.prefetch_rank(seq));
        }
    };
    let mut ahead = seqs.chunks(AT_ONCE);
    ahead.next().map(load);
    for seqs in seqs.chunks(AT_ONCE) {
        ahead.next().map(load);
        for (place, seqs) in members.by_seqs(seqs) {
            let Member { segment, first_row, .. } = &members.all()[place];
            segment.rows.rows_near(seqs, |row| each(first_row + row));
        }
    }
}

/// One segment's share of some rows, in one column.
pub(super) struct Share<'a, 'r> {
    /// That of the segment.
    pub place: usize,
    /// The place of the first among all.
    pub first: usize,
    /// By the segment's own numbers.
    pub rows: &'r [RowId],
    /// Unless none of the segment's rows has any value.
    pub numbers: Option<Numbers<'a>>,
    pub translation: Translation<'a>,
}

/// Visits them in the order of the rows.
pub(super) fn each_share<'a>(
    members: &'a Members,
    key: ColumnKey,
    rows: &[RowId],
    mut each: impl FnMut(Share<'a, '_>),
) {
    let mut own = SmallVec::<[RowId; 64]>::with_capacity(rows.len());
    let mut shares = SmallVec::<[(usize, usize, Option<Cells>); 16]>::new();
    for (place, rows) in members.by_rows(rows) {
        let Member { segment, first_row, .. } = &members.all()[place];
        own.extend(rows.iter().map(|row| row - first_row));
        shares.push((place, own.len(), segment.rows.column(key)));
    }
    let mut first = 0;
    for &(_, end, cells) in shares.iter().filter(|_| shares.len() > 1 && rows.len() <= FEW) {
        let rows = &own[std::mem::replace(&mut first, end)..end];
        cells.filter(|cells| cells.layout.field.width > 0).inspect(|it| rows.iter().for_each(|&row| it.prefetch(row)));
    }
    let mut first = 0;
    for (place, end, cells) in shares {
        let (numbers, translation) = (cells.map(Numbers::of_segment), members.translation(place, key));
        each(Share { place, first, rows: &own[first..end], numbers, translation });
        first = end;
    }
}

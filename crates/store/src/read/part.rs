//! One part of a snapshot.

use super::members::each_row_in_members;
use super::{Keywords, Numbers, Postings};
use crate::memtable::{Contents, Extent, Memtable};
use epochal_model::{ColumnId, Epoch, Seq};
use epochal_segment::column::{Bounds, ColumnKey};
use epochal_segment::deletes::RowSet;
use epochal_segment::rank::ones;
use epochal_segment::{Key, RowId, mask};
use epochal_segment::{List, LiveBitmap, Member, Members, RUN, Segment, SortedRun};
use std::hint::select_unpredictable;
use std::ops::Range;

/// The rows of a snapshot in one range of seqs.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub(super) kind: Kind<'a>,
    /// The one that has its lists, unless it is a memtable, or has only rows.
    pub(super) run: Option<&'a SortedRun>,
    pub(super) id: u32,
    pub(super) epoch: Epoch,
    /// Under a pin, a segment may have rows that are too new. They are those from this seq on.
    pub(super) unborn: Seq,
}

#[derive(Clone, Copy)]
pub(super) enum Kind<'a> {
    /// With its settled deletes.
    Segment(&'a Segment, &'a RowSet),
    /// Those of a run that is no segment's own.
    Segments(&'a Members),
    Memtable(&'a Memtable, Extent),
}

impl<'a> Part<'a> {
    /// Tells it from the other parts of its snapshot.
    #[inline]
    pub fn id(&self) -> u32 {
        self.id
    }

    /// A range that covers its rows. It is empty if the part only carries counts.
    #[inline]
    pub fn seqs(&self) -> Range<Seq> {
        match self.kind {
            Kind::Segment(segment, _) => segment.rows.seqs(),
            Kind::Segments(members) => members.header.rows.seqs(),
            Kind::Memtable(memtable, extent) => memtable.base..memtable.base + Seq::from(extent.span),
        }
    }

    /// Its rows, if it is so vast that its postings hold those, and not offsets.
    #[inline]
    pub(super) fn vast_rows(&self) -> Option<&'a epochal_segment::Rows> {
        let Kind::Segment(segment, _) = self.kind else { return None };
        segment.rows.is_vast().then_some(&segment.rows)
    }

    /// Whether it has yet to be flushed. Its lists then have nothing beside their postings.
    pub fn is_memtable(&self) -> bool {
        matches!(self.kind, Kind::Memtable(..))
    }

    /// Whether its rows are merged apart from its lists, so that a dead posting may have lost its row. That one's values may then be read as
    /// those of some other.
    pub fn may_lack_rows(&self) -> bool {
        matches!(self.kind, Kind::Segments(_))
    }

    /// A term's postings, if it has any here. They include dead rows, but none born after the snapshot.
    pub fn postings(&self, key: Key<'_>) -> Option<Postings<'a>> {
        match self.kind {
            Kind::Memtable(memtable, extent) => Postings::of_memtable(memtable, extent, key),
            _ => self.postings_of(self.run?.list(key)?),
        }
    }

    /// Those of one of its run's lists.
    #[inline]
    pub(super) fn postings_of(&self, list: List<'a>) -> Option<Postings<'a>> {
        let has_no_rows = matches!(self.kind, Kind::Segments(members) if members.all().is_empty());
        Postings::of_segment(list, self.unborn).filter(|_| !has_no_rows)
    }

    /// Replaces `out` with the row of each seq, where it is in this part and alive.
    pub fn rows(&self, seqs: &[Seq], out: &mut Vec<Option<RowId>>) {
        if self.ask_live_docs(seqs, |row, is_alive| select_unpredictable(is_alive, Some(row), None), out) {
            return;
        }
        out.clear();
        match self.kind {
            Kind::Segment(segment, dead) => {
                segment.rows.find_all(seqs, out);
                segment.deletes.sift(dead, self.epoch, out);
            }
            Kind::Segments(members) => self.ask_members(members, (seqs, true), out, |member, seqs, out| {
                self.member(member).rows(seqs, out);
                out.iter_mut().for_each(|row| *row = row.map(|row| member.first_row + row));
            }),
            Kind::Memtable(memtable, _) => {
                let contents = memtable.read();
                self.rows_in(&contents, seqs, out);
                contents.deletes.sift(&RowSet::default(), self.epoch, out);
            }
        }
    }

    /// Replaces `out` with whether each of some ascending seqs is in this part and alive. In a large segment, this takes
    /// under half of the time of [`rows`](Self::rows).
    pub fn alive(&self, seqs: &[Seq], out: &mut Vec<bool>) {
        if let Kind::Segments(members) = self.kind {
            return self.ask_members(members, (seqs, false), out, |it, seqs, out| self.member(it).alive(seqs, out));
        }
        out.clear();
        let doubtful = self.with_live_bitmap(|bitmap| {
            let base = self.seqs().start;
            let mut runs = seqs.chunks(RUN).map(|seqs| {
                let mut offsets = [0; RUN];
                let offset_of = |seq: &Seq| seq.wrapping_sub(base).min(u32::MAX.into()) as u32;
                offsets.iter_mut().zip(seqs).for_each(|(offset, seq)| *offset = offset_of(seq));
                let wanted = mask::first(seqs.len()) as u64;
                bitmap.prefetch_run(&offsets, 0, wanted);
                (offsets, wanted)
            });
            let mut doubtful = Vec::new();
            let mut next = runs.next();
            while let Some((offsets, wanted)) = std::mem::replace(&mut next, runs.next()) {
                let fates = bitmap.look_up(&offsets, 0, wanted);
                doubtful.extend(ones(fates.doubtful).map(|place| out.len() + place as usize));
                out.extend((0..wanted.count_ones()).map(|place| fates.alive >> place & 1 == 1));
            }
            doubtful
        });
        let doubtful = doubtful.unwrap_or_else(|| (0..seqs.len()).collect());
        out.resize(seqs.len(), false);
        if doubtful.is_empty() {
            return;
        }
        let mut rows = Vec::new();
        self.rows(&doubtful.iter().map(|&place| seqs[place]).collect::<Vec<_>>(), &mut rows);
        doubtful.into_iter().zip(rows).for_each(|(place, row)| out[place] = row.is_some());
    }

    /// A column of numbers, unless no row here has any in it.
    pub fn numbers(&self, column: ColumnId) -> Option<Numbers<'a>> {
        self.note_search_of(column);
        Numbers::new(self.kind, ColumnKey::Numbers(column))
    }

    /// The seqs of each of its segments, or else its own, with their bounds in a column of numbers if they have any.
    pub fn bounds_by_segment(self, column: ColumnId) -> impl Iterator<Item = (Range<Seq>, Option<Bounds>)> + use<'a> {
        let members = if let Kind::Segments(members) = self.kind { Some(members.all()) } else { None };
        let parts =
            members.into_iter().flatten().map(move |it| self.member(it)).chain(members.is_none().then_some(self));
        parts.map(move |part| (part.seqs(), part.numbers(column).map(|numbers| numbers.bounds())))
    }

    /// A column of keywords, unless no row here has any in it.
    pub fn keywords(&self, column: ColumnId) -> Option<Keywords<'a>> {
        self.note_search_of(column);
        Numbers::new(self.kind, ColumnKey::Keywords(column)).map(Keywords)
    }

    /// Has later merges prefer a column, when they choose those that lists have codes for.
    #[inline]
    fn note_search_of(&self, column: ColumnId) {
        // A merge asks all of its segments, so one of a run's will do.
        match self.kind {
            Kind::Segment(segment, _) => segment.searched.add(column),
            Kind::Segments(members) => members.all().last().into_iter().for_each(|it| it.segment.searched.add(column)),
            Kind::Memtable(..) => {}
        }
    }

    /// Appends the values at some places of one of its lists, in any order, in a column where no row has several.
    pub fn append_values(
        &self,
        postings: &Postings<'a>,
        numbers: Numbers<'a>,
        places: &[u32],
        out: &mut Vec<Option<i64>>,
    ) {
        let in_rows = |places: &[u32]| {
            let mut seqs = Vec::new();
            postings.append_seqs(places, &mut seqs);
            self.values_in_rows(numbers, &seqs)
        };
        let Some(values) = postings.values(numbers) else { return out.extend(in_rows(places)) };
        let start = out.len();
        let mut outliers = Vec::new();
        values.append(places, out, |outlier| outliers.push(outlier));
        if !outliers.is_empty() {
            let values = in_rows(&Vec::from_iter(outliers.iter().map(|&outlier| places[outlier])));
            outliers.into_iter().zip(values).for_each(|(outlier, value)| out[start + outlier] = value);
        }
    }

    /// The first value of each of some postings' rows.
    pub(super) fn values_in_rows(&self, numbers: Numbers<'a>, seqs: &[Seq]) -> Vec<Option<i64>> {
        let mut rows = Vec::with_capacity(seqs.len());
        self.each_row(seqs, |row| rows.push(row));
        let mut values = Vec::new();
        numbers.lowest(&rows, &mut values);
        values
    }

    /// Appends a row's blob.
    pub fn blob(&self, row: RowId, out: &mut Vec<u8>) {
        match self.kind {
            Kind::Segment(segment, _) => segment.rows.blob(row, out),
            Kind::Segments(members) => {
                let place = members.by_rows(&[row]).next().expect("it is in some segment").0;
                let Member { segment, first_row, .. } = &members.all()[place];
                segment.rows.blob(row - first_row, out);
            }
            Kind::Memtable(memtable, _) => memtable.append_blob(row, out),
        }
    }

    /// Each of some rows, once the cache misses of its blob and of the next few have been started.
    pub fn loading_blobs(self, rows: &[RowId]) -> impl Iterator<Item = RowId> {
        const AHEAD: usize = 8;
        rows.iter().enumerate().map(move |(place, &row)| {
            if let Kind::Segment(segment, _) = self.kind {
                rows.get(place + 2 * AHEAD).inspect(|&&row| segment.rows.prefetch_record(row));
                rows.get(place + AHEAD).inspect(|&&row| segment.rows.prefetch_blob(row));
            }
            row
        })
    }

    pub(super) fn row(&self, seq: Seq) -> Option<RowId> {
        match self.kind {
            Kind::Segment(segment, dead) => {
                segment.rows.find(seq).filter(|&row| !dead.contains(row) && !segment.deletes.is_dead(row, self.epoch))
            }
            Kind::Segments(_) => unreachable!("its segments are asked one by one"),
            Kind::Memtable(memtable, _) => {
                let contents = memtable.read();
                self.row_in(&contents, seq).filter(|&row| !contents.deletes.is_dead(row, self.epoch))
            }
        }
    }

    /// Visits the rows of some postings, dead or alive.
    #[inline]
    pub(super) fn each_row(&self, seqs: &[Seq], mut each: impl FnMut(RowId)) {
        let mut rows = Vec::new();
        match self.kind {
            Kind::Segment(segment, _) => return segment.rows.each_row_near(seqs, each),
            Kind::Segments(members) => return each_row_in_members(members, seqs, each),
            Kind::Memtable(memtable, _) => self.rows_in(&memtable.read(), seqs, &mut rows),
        }
        rows.into_iter().for_each(|row| each(row.expect("every posting has a row")));
    }

    /// What `look` finds in its live bitmap, if it has one that serves the snapshot's epoch.
    #[inline]
    pub(super) fn with_live_bitmap<T>(&self, look: impl FnOnce(&LiveBitmap) -> T) -> Option<T> {
        let Kind::Segment(Segment { live_docs: Some(live_docs), .. }, _) = self.kind else { return None };
        live_docs.with_live_bitmap(self.epoch, look)
    }

    fn ask_live_docs<T>(&self, seqs: &[Seq], make: impl Fn(RowId, bool) -> T, out: &mut Vec<T>) -> bool {
        let Kind::Segment(Segment { live_docs: Some(live_docs), deletes, .. }, dead) = self.kind else { return false };
        let Some(doubtful) = live_docs.look_up(seqs, self.epoch, &make, out) else { return false };
        doubtful.iter().for_each(|&(_, row)| deletes.prefetch_with_epoch(dead, row));
        for (place, row) in doubtful {
            out[place] = make(row, !(dead.contains(row) | deletes.is_dead(row, self.epoch)));
        }
        true
    }

    fn rows_in(&self, contents: &Contents, seqs: &[Seq], out: &mut Vec<Option<RowId>>) {
        let base = self.seqs().start;
        for seqs in seqs.chunks(64) {
            seqs.iter().for_each(|seq| contents.ranks.prefetch(seq.wrapping_sub(base) as u32));
            out.extend(seqs.iter().map(|&seq| self.row_in(contents, seq)));
        }
    }

    /// A row of this memtable that the snapshot has seen born.
    #[inline]
    fn row_in(&self, contents: &Contents, seq: Seq) -> Option<RowId> {
        let seqs = self.seqs();
        contents.ranks.row(seqs.contains(&seq).then(|| (seq - seqs.start) as u32)?)
    }
}

//! Writes a segment or a slab from other parts. A flush and a merge differ only in their [`Source`] and [`SourceTerms`].
//!
//! The sources' seqs ascend and do not overlap, so rows and postings are simply concatenated. Nothing is held in
//! memory but one compressed list, the distinct keywords, and a few bytes for each row and term.

use super::blobs::Codebook;
use super::block_rows::{BlockRows, ListRows};
use super::dictionary::DictionaryWriter;
use super::file::{Format, Soundness};
use super::lines::Lines;
use super::member_rows::MemberRows;
use super::merged_terms::RunTerms;
use super::strings::Strings;
use super::{
    Batch, Members, Segment, Slab, SortedRun, Style, file::Output, list_writer::ListWriter, rows::Rows, rows_writer,
};
use crate::column::{Column, ColumnKey};
use crate::{Breaks, RowId, deletes::RowSet, rank::ones, vocabulary};
use epochal_model::{Head, Seq};
use epochal_platform::{Dir, paging::is_memory_short};
use std::io;

/// A part that no longer grows.
pub trait Source {
    /// Each row's offset.
    fn offsets(&self) -> impl Iterator<Item = u64>;
    fn column_keys(&self) -> impl Iterator<Item = ColumnKey>;
    fn source_column(&self, key: ColumnKey) -> Option<impl SourceColumn>;
    /// Whether searches are known to read a column.
    fn is_searched(&self, _key: ColumnKey) -> bool {
        false
    }
    fn has_blobs(&self) -> bool;
    fn append_blob(&self, row: RowId, out: &mut Vec<u8>);
    /// Its rows, if their blobs are stored with this codebook.
    fn stored_blobs(&self, _codebook: Option<&Codebook>) -> Option<&Rows> {
        None
    }
    /// What it adds to the record of which words the numbers in features stand for. A segment keeps these bytes as they are.
    fn vocabulary_changes(&self) -> Vec<u8> {
        Vec::new()
    }
}

pub trait SourceColumn {
    /// Visits the values of some rows, each with the place of its row.
    fn each(&self, rows: &[RowId], each: impl FnMut(usize, i64));
    /// The same for those of a batch.
    fn each_in(&self, batch: &mut Batch, each: impl FnMut(usize, i64)) {
        self.each(&batch.rows, each);
    }
    /// Appends the values of a batch, if each row has just one, and that is quicker. Tells whether it has.
    fn append_singles(&self, batch: &mut Batch, out: &mut Vec<i64>) -> bool;
    /// Where its rows' texts are, if it is one of positions that are packed already.
    fn packed_positions(&self) -> Option<(&Lines, Strings)> {
        None
    }
    /// The number of keywords.
    fn distinct(&self) -> usize;
    fn append_keyword(&self, ordinal: u32, out: &mut Vec<u8>);
}

impl SourceColumn for &Column {
    #[inline(always)]
    fn each(&self, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        let mut gap = 0..0;
        for (place, &row) in rows.iter().enumerate() {
            if !gap.contains(&row) {
                self.of(row).iter().for_each(|&value| each(place, value));
                gap = self.gap_after(row);
            }
        }
    }

    fn append_singles(&self, Batch { rows, .. }: &mut Batch, out: &mut Vec<i64>) -> bool {
        let first = rows[0];
        let Some(values) = self.singles(first..rows[rows.len() - 1] + 1) else { return false };
        out.extend(rows.iter().map(|&row| values[(row - first) as usize]));
        true
    }

    fn distinct(&self) -> usize {
        self.keywords.len()
    }

    fn append_keyword(&self, ordinal: u32, out: &mut Vec<u8>) {
        out.extend_from_slice(self.keywords.text(ordinal));
    }
}

/// A cursor over terms in order, which starts before the first.
pub trait SourceTerms {
    /// Moves to the next term, if there is one, and gives its head.
    fn advance(&mut self) -> Option<Head>;
    fn term(&self) -> &[u8];
    fn net(&self) -> i64;
    /// Offers its postings to a list. It `is_alone` if no other source has the term.
    fn offer(&mut self, base: Seq, is_alone: bool, list: &mut ListWriter<'_>) -> io::Result<()>;
}

/// A source, and what to take from it.
pub struct Input<'a, S> {
    pub source: &'a S,
    /// The oldest that can hold it.
    pub format: Format,
    pub base: Seq,
    pub rows: u32,
    pub dropped: &'a RowSet,
    /// Whether its [changes](Source::vocabulary_changes) are taken. Where it is cut into pieces, only the first takes them.
    pub has_vocabulary: bool,
}

impl<S> Input<'_, S> {
    pub fn kept(&self) -> impl Iterator<Item = RowId> {
        self.dropped.others(0..self.rows)
    }

    pub fn kept_len(&self) -> u32 {
        self.rows - self.dropped.len()
    }
}

/// Writes and syncs a segment's rows, but not their directory. There is at least one input. Blobs are likely to resemble those of
/// the `relative`.
pub fn build_rows<S: Source>(
    dir: &Dir,
    id: u64,
    inputs: &[Input<'_, S>],
    relative: Option<&Segment>,
    style: Style,
    breaks: &Breaks,
) -> io::Result<Segment> {
    let usual_codebook = relative.and_then(|it| it.rows.codebook());
    let format = inputs.iter().map(|input| input.format).max().unwrap_or_default();
    let style = if format >= Format::V4 { style } else { Style::Full };
    let vocabulary_changes =
        vocabulary::fold(inputs.iter().filter(|it| it.has_vocabulary).map(|it| it.source.vocabulary_changes()));
    let out = Output::create(dir, &Segment::file_name(id), format, breaks)?;
    rows_writer::write(dir, out, inputs, usual_codebook, style, &vocabulary_changes)?;
    Segment::open(dir, id, soundness())
}

/// Likewise its own run, from the terms of its sources, each with the seq that their offsets count from.
pub fn build_own_run<T: SourceTerms>(
    dir: &Dir,
    segment: &Segment,
    terms: impl Iterator<Item = (Seq, T)>,
    breaks: &Breaks,
) -> io::Result<SortedRun> {
    segment.rows.will_need_columns();
    let rows = ListRows::Own(BlockRows::new(&segment.rows).into());
    write_terms(list_writer(dir, segment.id, rows, breaks)?, terms, usize::MAX)?;
    SortedRun::open_own(dir, segment, soundness())
}

/// Likewise a sweep's next slab, which ends once it has about so many bytes. Also gives the next term, unless there is none.
pub fn build_slab(
    dir: &Dir,
    id: u64,
    members: &Members,
    sources: &[&SortedRun],
    bytes: usize,
    breaks: &Breaks,
) -> io::Result<(Slab, Option<Box<[u8]>>)> {
    let rows = ListRows::Members(members, MemberRows::new(members).into());
    let next = write_terms(list_writer(dir, id, rows, breaks)?, terms_of(sources.iter().copied()), bytes)?;
    Ok((Slab::open(dir, id, &members.header, (sources[0].from(), members.living()), soundness())?, next))
}

/// Those of some runs, as a merge takes them.
pub fn terms_of<'a>(runs: impl Iterator<Item = &'a SortedRun>) -> impl Iterator<Item = (Seq, impl SourceTerms)> {
    runs.filter_map(|run| Some((run.header.rows.seqs().start, RunTerms::new(run)?)))
}

fn soundness() -> Soundness {
    if is_memory_short() { Soundness::WholeOnDisk } else { Soundness::Whole }
}

fn list_writer<'a>(dir: &Dir, id: u64, rows: ListRows<'a>, breaks: &'a Breaks) -> io::Result<ListWriter<'a>> {
    let (format, style) = (rows.header().format, rows.header().style());
    Ok(ListWriter::new(
        rows,
        DictionaryWriter::new(Output::create(dir, &Slab::file_name(id), format, breaks)?),
        style,
        dir,
    ))
}

/// Writes at least one term, and stops once it has written so many bytes. It then gives the next term.
fn write_terms<T: SourceTerms>(
    mut list: ListWriter<'_>,
    terms: impl Iterator<Item = (Seq, T)>,
    max_bytes: usize,
) -> io::Result<Option<Box<[u8]>>> {
    const ENDED: u128 = u128::MAX;
    let (bases, mut cursors): (Vec<Seq>, Vec<T>) = terms.unzip();
    assert!(cursors.len() <= u64::BITS as usize, "a merge has few sources");
    let mut is_full = false;
    // Each head is numbered with the place of its cursor, and one that has ended is above all.
    let next_head =
        |place: usize, terms: &mut _| SourceTerms::advance(terms).map_or(ENDED, |it| it.numbered(place as u32));
    let mut heads = Vec::from_iter(cursors.iter_mut().enumerate().map(|(place, terms)| next_head(place, terms)));
    // There are too few inputs for a heap to pay.
    while let Some(lowest) = heads.iter().copied().min().filter(|&lowest| lowest != ENDED) {
        let (head, _) = Head::split(lowest);
        let mut sources = heads.iter().rfold(0, |sources, &it| sources << 1 | u64::from(it >> 32 == lowest >> 32));
        if is_full {
            let next = ones(sources).map(|place| cursors[place as usize].term()).min().map(Box::from);
            return list.finish().map(|()| next);
        } else if head.is_whole() {
            list.begin(head, &[]);
        } else {
            let term_at = |place: u32| cursors[place as usize].term();
            let term = ones(sources).map(term_at).min().expect("one has that head");
            sources = ones(sources).filter(|&place| term_at(place) == term).fold(0, |all, place| all | 1 << place);
            list.begin(head, term);
        }
        let mut net: i64 = 0;
        for place in ones(sources).map(|place| place as usize) {
            let terms = &mut cursors[place];
            net = net.wrapping_add(terms.net());
            terms.offer(bases[place], sources.is_power_of_two(), &mut list)?;
            heads[place] = next_head(place, terms);
        }
        list.end(net)?;
        is_full = list.bytes() >= max_bytes;
    }
    list.finish().map(|()| None)
}

//! Writes a segment from other parts. A flush and a merge differ only in their [`Source`].
//!
//! The sources' seqs ascend and do not overlap, so rows and postings are simply concatenated. Nothing is held in
//! memory but one compressed list, the distinct keywords, and a few bytes for each row and term.

use super::blobs::Codebook;
use super::dictionary::{Dictionary, DictionaryWriter};
use super::file::{Format, Soundness};
use super::{Segment, Style, file::Output, file_names, list_writer::ListWriter, rows::Rows, rows_writer};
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
    fn source_terms(&self) -> impl SourceTerms;
}

pub trait SourceColumn {
    /// Visits the values of some rows, each with the place of its row.
    fn each(&self, rows: &[RowId], each: impl FnMut(usize, i64));
    /// Appends the values of some ascending rows that lie close together, if each has just one, and it is quicker than
    /// [`each`](Self::each). Tells whether it has. There is at least one row.
    fn append_singles(&self, rows: &[RowId], out: &mut Vec<i64>) -> bool;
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

    fn append_singles(&self, rows: &[RowId], out: &mut Vec<i64>) -> bool {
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
}

impl<S> Input<'_, S> {
    pub fn kept(&self) -> impl Iterator<Item = RowId> {
        self.dropped.others(0..self.rows)
    }

    pub fn kept_len(&self) -> u32 {
        self.rows - self.dropped.len()
    }
}

/// Writes and syncs a segment's files, but not their directory. There is at least one input. Blobs are likely
/// to resemble those of the `relative`. If it `is_cold`, its lists are kept out of memory.
pub fn build<S: Source>(
    dir: &Dir,
    id: u64,
    inputs: &[Input<'_, S>],
    relative: Option<&Segment>,
    style: Style,
    is_cold: bool,
    breaks: &Breaks,
) -> io::Result<Segment> {
    let [rows_name, terms_name] = file_names(id);
    let soundness =
        |is_cold: bool| if is_cold || is_memory_short() { Soundness::WholeOnDisk } else { Soundness::Whole };
    let usual_codebook = relative.and_then(|it| it.rows.codebook());
    let format = inputs.iter().map(|input| input.format).max().unwrap_or_default();
    let style = if format >= Format::V4 { style } else { Style::Full };
    let vocabulary_changes = vocabulary::fold(inputs.iter().map(|input| input.source.vocabulary_changes()));
    rows_writer::write(
        dir,
        Output::create(dir, &rows_name, format, breaks)?,
        inputs,
        usual_codebook,
        style,
        &vocabulary_changes,
    )?;
    let rows = Rows::open(dir, &rows_name, soundness(false))?;
    rows.will_need_columns();
    let mut dictionary = DictionaryWriter::new(Output::create(dir, &terms_name, format, breaks)?);
    dictionary.out.file.is_uncached = is_cold;
    write_terms(ListWriter::new(&rows, dictionary, style, dir), inputs)?;
    Ok(Segment::new(id, rows, Dictionary::open(dir, &terms_name, soundness(is_cold))?).weighed())
}

fn write_terms<S: Source>(mut list: ListWriter<'_>, inputs: &[Input<'_, S>]) -> io::Result<()> {
    const ENDED: u128 = u128::MAX;
    assert!(inputs.len() <= u64::BITS as usize, "a merge has few sources");
    let mut cursors = Vec::from_iter(inputs.iter().map(|input| input.source.source_terms()));
    // Each head is numbered with the place of its cursor, and one that has ended is above all.
    let next_head =
        |place: usize, terms: &mut _| SourceTerms::advance(terms).map_or(ENDED, |it| it.numbered(place as u32));
    let mut heads = Vec::from_iter(cursors.iter_mut().enumerate().map(|(place, terms)| next_head(place, terms)));
    // There are too few inputs for a heap to pay.
    while let Some(lowest) = heads.iter().copied().min().filter(|&lowest| lowest != ENDED) {
        let (head, _) = Head::split(lowest);
        let mut sources = heads.iter().rfold(0, |sources, &it| sources << 1 | u64::from(it >> 32 == lowest >> 32));
        if head.is_whole() {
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
            terms.offer(inputs[place].base, sources.is_power_of_two(), &mut list)?;
            heads[place] = next_head(place, terms);
        }
        list.end(net)?;
    }
    list.finish()
}

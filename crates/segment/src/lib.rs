//! Segments: the immutable parts, which are read in place from two mapped files.
//!
//! `N.rows` is written first. It maps seqs to rows, and has the rows' columns ([`rows`]) and blobs ([`blobs`]).
//! `N.terms` is written with its help, and has the dictionary ([`dictionary`]) and the postings ([`list`], [`payload`]). Both are
//! framed as [`mod@file`] describes, and read only through [`lines`], which verifies each read.
//!
//! Only `epochal-store` uses this crate. The public modules are what its memtables share with segments: columns, ranks, deletes,
//! masks and the checks against damage. Nothing here knows of tables, checkpoints or snapshots, or decides when to write.

#![allow(
    missing_docs,
    clippy::len_without_is_empty,
    reason = "these are the store's internals, and it has the interface"
)]

pub mod checked;
pub mod codec;
pub mod column;
pub mod companions;
pub mod damage;
pub mod delete_epochs;
pub mod deletes;
pub mod interner;
pub mod letters;
pub mod mask;
pub mod ordinal_maps;
pub mod rank;
pub mod time_limit;
pub mod trie;
pub mod tuning;
pub mod vocabulary;

mod arrays;
mod blobs;
mod block;
mod block_rows;
mod breaks;
mod build;
mod codes;
mod covered;
mod dictionary;
mod extremes;
mod features;
mod field_copies;
mod file;
mod footprint;
mod items;
mod lines;
mod list;
mod list_encoder;
mod list_writer;
mod live_bitmap;
mod live_docs;
mod live_postings;
mod map;
mod merged_terms;
mod outliers;
mod packing;
mod payload;
mod payload_writer;
mod ranks;
mod rewinds;
mod row_finder;
mod rows;
mod rows_writer;
mod stream;
mod style;
mod tallies;
mod term_run;
mod weights;

pub use arrays::RowArray;
pub use block::{Decoded, Finder};
pub use breaks::{Breaks, check_open};
pub use build::{Input, Source, SourceColumn, SourceTerms, build};
pub use codes::{CodeRanges, Encoding};
pub use covered::ListValues;
pub use damage::Damage;
pub use dictionary::{Cursor as DictionaryCursor, Entry as Located};
pub use extremes::Extremes;
pub use features::{CHUNK, Feature, FeatureWriter, Features};
pub use file::{Format, Soundness, check_file, copy_stored};
pub use footprint::Footprint;
pub use interner::Key;
pub use items::{each_item, mask_in};
pub use lines::CONTENT_BYTES;
pub use list::{List, ListBounds};
pub use list_writer::ListWriter;
pub use live_bitmap::{LiveBitmap, RUN};
pub use live_postings::{Allowance, Grant, LeftBehind, LiveView};
pub use mask::{Mask, Masks};
pub use payload::{Payload, Stride};
pub use rewinds::Rewinds;
pub use rows::Cells;
pub use style::Style;
pub use tallies::{Recalled, Tally};
pub use term_run::Run;

use crate::column::ColumnKey;
use crate::deletes::{Deletes, RowSet};
use crate::vocabulary::Vocabulary;
use crate::{letters::TermsInMemory, ordinal_maps::OrdinalMaps};
use blobs::Codebook;
use bytes::Bytes;
use dictionary::{Dictionary, LOOKUP_STEPS};
use epochal_model::{Epoch, Seq};
use epochal_platform::Dir;
use live_docs::LiveDocs;
use live_postings::LivePostings;
use merged_terms::SegmentTerms;
use rows::Rows;
use std::io;
use std::sync::{Arc, OnceLock};
use weights::Weights;

/// A row's place in its part. It ascends with the row's seq.
pub type RowId = u32;

/// The postings in each block of a list but the last.
pub const BLOCK: usize = 128;
/// The blocks in each *superblock* of a list but the last. A long list has bounds for each, and is laid out by them.
pub const SUPERBLOCK: usize = 32;

/// The most seqs whose offsets fit in postings. See [`Rows::is_vast`].
const SPAN: u64 = u32::MAX as u64;

/// Where memory is short, so much of a list is read when it is opened. Of a longer one, a search needs only parts.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

/// Live docs take nearly half of a byte for each seq, and one partition of many has few of those. Nor do they save much on a row that is
/// read for its blob.
const MAX_SEQS_PER_LIVE_BLOB: u64 = 6;

pub struct Segment {
    pub id: u64,
    pub rows: Rows,
    pub deletes: Deletes,
    /// Unless the rows are far apart.
    pub live_docs: Option<LiveDocs>,
    pub live_postings: LivePostings,
    pub ordinal_maps: OrdinalMaps,
    pub terms_in_memory: TermsInMemory,
    /// What the numbers in its features stand for. It serves the older segments of the table too. A salvage has none.
    pub vocabulary: OnceLock<Arc<Vocabulary>>,
    dictionary: Dictionary,
    weights: Weights,
}

impl Segment {
    pub fn open(dir: &Dir, id: u64, soundness: Soundness) -> io::Result<Segment> {
        let [rows, terms] = file_names(id);
        let segment = Segment::new(id, Rows::open(dir, &rows, soundness)?, Dictionary::open(dir, &terms, soundness)?);
        // A salvage merges nothing, and must not fail for damage that it can do without reading.
        Ok(if soundness == Soundness::InPart { segment } else { segment.weighed() })
    }

    /// For a salvage that has lost the other file. The rows can be listed, but not found by their terms.
    pub fn open_rows_alone(dir: &Dir, id: u64) -> io::Result<Segment> {
        let [rows, terms] = file_names(id);
        Ok(Segment::new(id, Rows::open(dir, &rows, Soundness::InPart)?, Dictionary::lost(&terms)))
    }

    /// Whether a segment's files end with these [`Segment::checksums`], or with the first of them.
    pub fn is_saved_with(dir: &Dir, id: u64, checksums: &[u64]) -> io::Result<bool> {
        let ends_with = |(name, checksum): (&String, &u64)| Ok(dir.map(name)?.ends_with(&checksum.to_le_bytes()));
        file_names(id)
            .iter()
            .zip(checksums)
            .map(ends_with)
            .try_fold(true, |all, this: io::Result<bool>| Ok(all & this?))
    }

    fn new(id: u64, rows: Rows, dictionary: Dictionary) -> Segment {
        let mut deletes = Deletes::default();
        deletes.grow(rows.len());
        let is_sparse = rows.seqs().end - rows.seqs().start > MAX_SEQS_PER_LIVE_BLOB * u64::from(rows.len());
        let words = rows.rank_words().filter(|_| !(is_sparse && rows.has_blobs()));
        let live_docs = words.map(|words| LiveDocs::new(rows.seqs().start, words));
        Segment {
            id,
            live_postings: LivePostings::default(),
            ordinal_maps: OrdinalMaps::default(),
            terms_in_memory: TermsInMemory::default(),
            vocabulary: OnceLock::new(),
            rows,
            deletes,
            live_docs,
            dictionary,
            weights: Weights::default(),
        }
    }

    fn weighed(self) -> Segment {
        Segment { weights: Weights::sample(&self.rows, &self.dictionary), ..self }
    }

    /// About what share of its bytes, other than debts, are of these rows.
    pub fn share_of(&self, rows: &RowSet) -> f64 {
        self.weights.share_of(rows, self.rows.len())
    }

    /// The names and contents of its files.
    pub fn files(&self) -> [(String, Bytes); 2] {
        let [rows, terms] = file_names(self.id);
        [(rows, self.rows.file.stored().clone()), (terms, self.dictionary.file.stored().clone())]
    }

    pub fn bytes(&self) -> u64 {
        (self.rows.file.stored().len() + self.dictionary.file.stored().len()) as u64
    }

    /// What it keeps in the heap for its rows and seqs, however little it is read or edited.
    pub fn heap_bytes(&self) -> usize {
        self.deletes.heap_bytes() + self.live_docs.as_ref().map_or(0, LiveDocs::heap_bytes)
    }

    /// See [`Dictionary::debt_bytes`].
    pub fn debt_bytes(&self) -> u64 {
        self.dictionary.debt_bytes()
    }

    /// The checksums that its files end with.
    pub fn checksums(&self) -> [u64; 2] {
        [self.rows.checksum, self.dictionary.checksum]
    }

    /// Kills those of these rows that are here.
    pub fn kill(&self, seqs: &[Seq], epoch: Epoch) {
        let rows = match &self.live_docs {
            Some(live_docs) => live_docs.kill(seqs, epoch, |died| self.live_postings.kill(died, epoch, &self.rows)),
            None => seqs.iter().filter_map(|&seq| self.rows.find(seq)).collect(),
        };
        self.deletes.kill_all(&rows, epoch);
    }

    /// Takes over a delete from a part that this segment replaces.
    pub fn inherit_delete(&self, row: RowId, epoch: Epoch) {
        self.deletes.kill(row, epoch);
        self.live_postings.inherit_delete(epoch);
        self.live_docs.iter().for_each(|live_docs| live_docs.doubt(row));
    }

    /// Must be told of each checkpoint's dead rows before that is read. It has been told of the `known`.
    pub fn settle(&self, dead: &RowSet, known: &RowSet, epoch: Epoch) {
        self.live_docs.iter().for_each(|live_docs| live_docs.settle(dead, known, epoch));
    }

    /// Starts the first cache miss of a lookup, which is the only one if the term is absent.
    pub fn prefetch(&self, key: Key<'_>) {
        self.dictionary.prefetch(key, 0);
    }

    /// Drops the keys that are certainly not here, and brings what the others' lookups will read into the cache.
    pub fn sift<T>(&self, keys: &mut Vec<(T, Key<'_>)>) {
        keys.iter().for_each(|&(_, key)| self.dictionary.prefetch(key, 0));
        keys.retain(|&(_, key)| self.dictionary.may_have(key));
        (1..LOOKUP_STEPS).for_each(|step| keys.iter().for_each(|&(_, key)| self.dictionary.prefetch(key, step)));
    }

    /// Brings what a lookup will read in each of these segments into the cache, with their misses overlapping.
    pub fn warm<'a>(segments: impl Iterator<Item = &'a Segment> + Clone, key: Key<'_>) {
        for step in 0..LOOKUP_STEPS {
            segments.clone().for_each(|segment| segment.dictionary.prefetch(key, step));
        }
    }

    pub fn locate(&self, key: Key<'_>) -> Option<Located> {
        self.dictionary.find(key)
    }

    /// For tests of damage.
    pub fn flip_head(&self) {
        self.dictionary.flip_head();
    }

    pub fn list_at(&self, located: Located) -> Option<List<'_>> {
        self.dictionary.file.will_need(located.start..located.end.min(located.start + MAX_READ_AHEAD_BYTES));
        List::new(&self.rows, &self.dictionary.file, located)
    }

    pub fn list(&self, key: Key<'_>) -> Option<List<'_>> {
        self.list_at(self.locate(key)?)
    }

    /// A cursor on the first term that is not below this one, if there is any.
    pub fn terms_from(&self, start: &[u8]) -> Option<DictionaryCursor<'_>> {
        let mut cursor = self.dictionary.cursor();
        (cursor.advance() && cursor.seek(start)).then_some(cursor)
    }
}

pub fn file_names(id: u64) -> [String; 2] {
    ["rows", "terms"].map(|kind| format!("{id:08}.{kind}"))
}

impl Source for Segment {
    fn offsets(&self) -> impl Iterator<Item = u64> {
        self.rows.offsets()
    }

    fn column_keys(&self) -> impl Iterator<Item = ColumnKey> {
        self.rows.columns().map(|cells| cells.layout.key)
    }

    fn source_column(&self, key: ColumnKey) -> Option<impl SourceColumn> {
        self.rows.column(key)
    }

    fn has_blobs(&self) -> bool {
        self.rows.has_blobs()
    }

    fn append_blob(&self, row: RowId, out: &mut Vec<u8>) {
        self.rows.blob(row, out);
    }

    fn stored_blobs(&self, codebook: Option<&Codebook>) -> Option<&Rows> {
        (self.rows.codebook().map(Arc::as_ref) == codebook).then_some(&self.rows)
    }

    fn vocabulary_changes(&self) -> Vec<u8> {
        self.rows.vocabulary_changes()
    }

    fn source_terms(&self) -> impl SourceTerms {
        SegmentTerms::new(self)
    }
}

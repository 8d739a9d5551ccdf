//! The newest rows of a table, in memory and readable as of any epoch.
//!
//! Everything here only grows, so the state at an epoch is a prefix, which an [`Extent`] describes. What lies beyond
//! is invisible, and the writer is free to let readers in when it is halfway through an epoch. What sums up a
//! whole column is no prefix, so each column remembers the [shapes](epochal_segment::column::Shape) that it has had.
//!
//! All that it holds gets a checksum as it comes in. Reads verify it, and so does the
//! flush, which would otherwise give a flipped bit a good checksum, and a place in every later copy of the replica.

mod attachments;
pub mod column_cache;
mod dictionary;
mod flush;
mod frozen_terms;
pub mod sliced_block;
pub mod sorted_terms;
mod stripes;
mod terms;
#[cfg(test)]
mod tests;
mod wide_row;

use epochal_segment::companions::Texts;
pub use stripes::{MIN_TERMS_PER_STRIPE, TermId};
pub use terms::{Selection, is_repeated, offset};
pub use wide_row::WideRow;

use crate::RowId;
use crate::changes::Changes;
use crate::column_places::ColumnPlaces;
use crate::threads::Threads;
use attachments::Attachments;
use bytes::Bytes;
use column_cache::ColumnCache;
use epochal_model::{Epoch, FieldId, Seq, Signature};
use epochal_segment::checked::Checked;
use epochal_segment::codec::enlarged;
use epochal_segment::column::{Column, ColumnKey};
use epochal_segment::damage::ensure_intact;
use epochal_segment::deletes::Deletes;
use epochal_segment::ordinal_maps::OrdinalMaps;
use epochal_segment::rank::RankWords;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use sorted_terms::SortedTerms;
use std::{ops::Range, sync::Arc};
use stripes::Stripes;
use terms::FREQUENCY_BITS;
use xxhash_rust::xxh3::xxh3_64;

/// The seqs that one memtable can cover.
pub const SPAN: u64 = (1 << (u32::BITS - FREQUENCY_BITS)) - 1;

pub struct Memtable {
    pub base: Seq,
    pub ordinal_maps: OrdinalMaps,
    pub column_cache: ColumnCache,
    sorted_terms: SortedTerms,
    pub terms: Stripes,
    contents: RwLock<Contents>,
}

/// All of a memtable but its terms.
#[derive(Default)]
pub struct Contents {
    pub ranks: RankWords,
    pub deletes: Deletes,
    pub texts: Texts,
    attachments: Vec<Attachments>,
    columns: Vec<Column>,
    places: ColumnPlaces,
    /// If it has one, it has no other row, and never gets any. Its columns have the places after those above.
    wide_row: Option<Arc<WideRow>>,
    /// Slices of the changes, by row. Those past the end are empty.
    blobs: Vec<Blob>,
    blob_bytes: usize,
    /// How many rows the memtable before had.
    usual_rows: usize,
    /// The extent after each epoch that changed it.
    extents: Vec<Checked<(Epoch, Extent)>>,
}

#[derive(Clone, Default)]
pub struct Blob {
    bytes: Bytes,
    checksum: u64,
}

impl Blob {
    /// It is the copy that is verified, so that nothing can change after that.
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&self.bytes);
        ensure_intact(self.bytes.is_empty() || xxh3_64(&out[start..]) == self.checksum, "a row's blob");
    }
}

/// What one memtable takes of some changes.
pub struct Portion<'a> {
    pub changes: &'a Changes<'a>,
    pub rows: Range<u32>,
    pub counts: bool,
}

/// How much of a memtable there was at some epoch.
#[derive(Clone, Copy, Default, Hash)]
pub struct Extent {
    /// One more than the last row's offset.
    pub span: u32,
    pub rows: u32,
}

impl Memtable {
    /// The one before it, if any, tells how large it is likely to grow.
    pub fn new(base: Seq, stripes: usize, previous: Option<&Memtable>) -> Memtable {
        let contents = previous.map(|previous| previous.read().successor()).unwrap_or_default();
        Memtable {
            base,
            ordinal_maps: OrdinalMaps::default(),
            column_cache: ColumnCache::default(),
            sorted_terms: SortedTerms::default(),
            terms: Stripes::new(stripes, previous.map(|previous| &previous.terms)),
            contents: RwLock::new(contents),
        }
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Contents> {
        read(&self.contents)
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.read().bytes() + self.terms.bytes()
    }

    /// A huge one is copied after the lock is released. For another, to count the reference would take longer than to copy it.
    pub fn append_blob(&self, row: RowId, out: &mut Vec<u8>) {
        const MAX_BYTES_UNDER_THE_LOCK: usize = 4 << 10;
        let contents = self.read();
        let Some(blob) = contents.blobs.get(row as usize) else { return };
        if blob.bytes.len() <= MAX_BYTES_UNDER_THE_LOCK {
            return blob.append_to(out);
        }
        let blob = blob.clone();
        drop(contents);
        blob.append_to(out);
    }

    pub fn has_wide_row(&self) -> bool {
        self.read().wide_row.is_some()
    }

    /// Adds some of the rows of each of one epoch's changes, which must be within the span, and the counts where asked to. A
    /// wide row must come alone, to an empty memtable. Returns the memory that this took.
    pub fn insert(&self, epoch: Epoch, portions: &[Portion<'_>], threads: Threads<'_>) -> usize {
        let bytes_before = self.bytes();
        let mut selections = Vec::with_capacity(portions.len());
        for &Portion { changes, ref rows, counts } in portions {
            self.insert_rows(epoch, changes, rows.clone());
            let Changes { terms, seqs, .. } = changes;
            selections.push(Selection { terms, epoch, seqs, rows: rows.clone(), base: self.base, counts });
        }
        self.terms.insert(&selections, threads);

        let bytes = self.bytes();
        self.column_cache.follow(bytes);
        // A column that turns sparse shrinks.
        bytes.saturating_sub(bytes_before)
    }

    fn insert_rows(&self, epoch: Epoch, changes: &Changes<'_>, rows: Range<u32>) {
        if let Some(last) = rows.clone().next_back() {
            self.make_room(rows.len());
            renew(&self.contents, |it| it.texts.enlarged(&changes.texts, rows.clone()), |it| &mut it.texts.bytes);
            let mut contents = write(&self.contents);
            contents.insert_rows(self.base, changes, rows.clone());
            if let Some((_, row)) = changes.wide_row_from(rows.start as usize).filter(|it| it.0 <= last as usize) {
                contents.widen(row.clone());
            }
            // No snapshot of this epoch is taken until all of it has been inserted.
            contents.extents.pop_if(|last| last.get().0 == epoch);
            let span = (changes.seqs[last as usize] - self.base) as u32 + 1;
            let extent = Extent { span, rows: contents.ranks.rows };
            contents.extents.push(Checked::new((epoch, extent)));
        }
    }

    /// Enlarges the columns that so many more rows would be likely to outgrow.
    fn make_room(&self, rows: usize) {
        let columns = self.read().columns.len();
        for place in 0..columns {
            // A column that few rows have so far will not get many.
            let with_room = |values: &Vec<i64>| enlarged(values, rows.min(values.len()));
            renew(&self.contents, |it| with_room(&it.columns[place].values), |it| &mut it.columns[place].values);
        }
    }

    /// Kills those of these rows that are here. None of the seqs is below the base.
    pub fn kill(&self, seqs: &[Seq], epoch: Epoch) {
        let contents = self.read();
        seqs.iter().for_each(|seq| contents.ranks.prefetch((seq - self.base) as u32));
        let rows = seqs.iter().filter_map(|seq| contents.ranks.row(u32::try_from(seq - self.base).ok()?));
        contents.deletes.kill_all(&Vec::from_iter(rows), epoch);
    }
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.try_read().unwrap_or_else(|| spin(|| lock.try_read()).unwrap_or_else(|| lock.read()))
}

fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    spin(|| lock.try_write()).unwrap_or_else(|| lock.write())
}

/// Replaces a piece of what a lock guards with a larger copy, if one is made. To grow it in place would keep readers
/// waiting. Only the writer changes it, so the copy stays true.
fn renew<T, Piece>(lock: &RwLock<T>, copy: impl Fn(&T) -> Option<Piece>, piece: impl Fn(&mut T) -> &mut Piece) {
    let Some(new) = copy(&read(lock)) else { return };
    let _freed_after_unlocking = std::mem::replace(piece(&mut write(lock)), new);
}

/// Tries a lock for some tens of microseconds, which is as a rule enough. On a busy machine a thread that sleeps takes far
/// longer to get its core back, and a writer that sleeps keeps all new readers out meanwhile.
fn spin<Guard>(try_lock: impl Fn() -> Option<Guard>) -> Option<Guard> {
    (0..256).find_map(|_| {
        try_lock().or_else(|| {
            (0..4).for_each(|_| std::hint::spin_loop());
            None
        })
    })
}

impl Contents {
    /// Empty, with room for as much as these. Growing would copy them while readers wait.
    fn successor(&self) -> Contents {
        let blobs = Vec::with_capacity(self.blobs.len() * 5 / 4);
        Contents { blobs, texts: self.texts.successor(), usual_rows: self.ranks.rows as usize, ..Contents::default() }
    }

    pub fn extent(&self, epoch: Epoch) -> Extent {
        let later = self.extents.partition_point(|after| after.get().0 <= epoch);
        self.extents[..later].last().map(|after| after.get().1).unwrap_or_default()
    }

    /// The place of a column, which never changes.
    pub fn column(&self, key: ColumnKey) -> Option<usize> {
        let place_in = |columns: &[Column]| columns.iter().position(|column| column.key == key);
        // The other rows of a wide row's changes may have left an empty column with the same key.
        place_in(self.shared_columns()).map(|place| self.columns.len() + place).or_else(|| place_in(&self.columns))
    }

    #[inline]
    pub fn column_at(&self, place: usize) -> &Column {
        self.columns.get(place).unwrap_or_else(|| &self.shared_columns()[place - self.columns.len()])
    }

    fn all_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().chain(self.shared_columns())
    }

    #[inline]
    fn shared_columns(&self) -> &[Column] {
        self.wide_row.as_ref().map_or(&[], |row| &row.columns)
    }

    pub fn attachments(&self, field: FieldId) -> Option<&Attachments> {
        self.attachments.iter().find(|it| it.field == field)
    }

    /// Starts loading a row's columns, and the front of its blob.
    pub fn prefetch_row(&self, row: RowId) {
        self.columns.iter().for_each(|column| epochal_segment::codec::prefetch(&column.values, row as usize));
        let blob = self.blobs.get(row as usize).map_or(&[][..], |blob| &blob.bytes);
        (0..blob.len()).step_by(64).take(8).for_each(|line| epochal_segment::codec::prefetch(blob, line));
    }

    fn insert_rows(&mut self, base: Seq, changes: &Changes<'_>, rows: Range<u32>) {
        let first = self.ranks.rows;
        self.columns.iter().for_each(|column| column.verify_shape(first));
        for row in rows.clone() {
            if let Some(blob) = changes.blobs.get(row as usize) {
                self.blobs.resize(self.ranks.rows as usize, Blob::default());
                self.blobs.push(Blob { bytes: blob.clone(), checksum: xxh3_64(blob) });
                self.blob_bytes += blob.len();
            }
            self.ranks.push((changes.seqs[row as usize] - base) as u32);
        }
        self.deletes.grow(self.ranks.rows);
        self.texts.extend(first, &changes.texts, rows.clone());
        for new in &changes.attachments {
            let place = self.attachments.iter().position(|it| it.field == new.field).unwrap_or_else(|| {
                self.attachments.push(Attachments::new(new));
                self.attachments.len() - 1
            });
            self.attachments[place].extend(new, &rows, &changes.seqs, base);
        }
        for change in &changes.columns {
            let known = self.places.find_or_note(self.columns.iter().map(|column| column.key), change.key);
            let place = known.unwrap_or(self.columns.len());
            self.columns.extend(known.is_none().then(|| Column::new(change.key)));
            ensure_intact(self.columns.get(place).is_some_and(|it| it.key == change.key), "the place of a column");
            let column = &mut self.columns[place];
            if column.values.is_empty() && change.rows.is_none() {
                column.values.reserve(self.usual_rows * 5 / 4);
            }
            let ordinals = column.keywords.intern_all(&change.keywords);
            let own = |&value: &i64| if ordinals.is_empty() { value } else { ordinals[value as usize].into() };
            let has_signatures = matches!(change.key, ColumnKey::Signatures(_));
            if has_signatures {
                column.fill_until(first, Signature::FULL.0 as i64);
            }
            match &change.rows {
                None => column.extend(first, change.values[rows.start as usize..rows.end as usize].iter().map(own)),
                Some(owners) => {
                    for (row, value) in owners.iter().zip(&change.values).filter(|(row, _)| rows.contains(row)) {
                        if has_signatures {
                            column.fill_until(first + row - rows.start, Signature::FULL.0 as i64);
                        }
                        column.push(first + row - rows.start, own(value));
                    }
                }
            }
        }
        // Also those that got nothing, since they now have gaps.
        self.columns.iter_mut().for_each(|column| column.note_shape(self.ranks.rows));
    }

    /// Gives the only row the rest of its values.
    fn widen(&mut self, row: Arc<WideRow>) {
        assert_eq!(self.ranks.rows, 1, "a wide row has a memtable to itself");
        if let Some(blob) = &row.blob {
            self.blobs = vec![blob.clone()];
            self.blob_bytes = blob.bytes.len();
        }
        self.wide_row = Some(row);
    }

    /// What is shared counts in full, so that every store lets go of it soon.
    fn bytes(&self) -> usize {
        let rows = size_of_val(&self.ranks.words[..]) + size_of::<u32>() * self.ranks.rows as usize;
        let columns: usize = self.all_columns().map(Column::bytes).sum();
        let blobs = size_of_val(&self.blobs[..]) + self.blob_bytes;
        let attachments: usize = self.attachments.iter().map(Attachments::bytes).sum();
        rows + columns + blobs + attachments + self.texts.memory() + size_of_val(&self.extents[..])
    }
}

//! The columns of some changes, while they are being written.

use super::{CONSTANT, ONE_FOR_EACH_ROW, SPARSE};
use crate::RowId;
use epochal_segment::codec::{prefetch_for_appending, put_signed, put_varint};
use epochal_segment::column::ColumnKey;
use epochal_segment::interner::{Interner, Key};

/// A column is written as sparse if some value comes after more rows than this for each earlier one, not counting the
/// first few. Replicas must agree on that.
const MAX_ROWS_FOR_A_VALUE: usize = 16;
const FEW_ROWS: usize = 256;

/// One column. Unlike a memtable's, it is only ever appended to, and lasts too briefly to need parity.
pub struct ColumnWriter {
    pub key: ColumnKey,
    keywords: Interner<()>,
    values: Vec<i64>,
    /// The row of each value. It stays empty for as long as row `n` has just value `n`.
    owners: Vec<RowId>,
}

impl ColumnWriter {
    pub fn new(key: ColumnKey, room: usize) -> ColumnWriter {
        ColumnWriter { key, keywords: Interner::default(), values: Vec::with_capacity(room), owners: Vec::new() }
    }

    /// Adds a value to the last row that has any, or to a later one.
    #[inline(always)]
    pub fn push(&mut self, row: RowId, value: i64) {
        if !self.owners.is_empty() || row as usize != self.values.len() {
            self.push_owner(row);
        }
        prefetch_for_appending(&self.values);
        self.values.push(value);
    }

    fn push_owner(&mut self, row: RowId) {
        if self.owners.is_empty() {
            self.owners.reserve(self.values.capacity());
            self.owners.extend(0..self.values.len() as RowId);
        }
        self.owners.push(row);
    }

    /// Tells whether the keyword is new to the column.
    #[inline]
    pub fn push_keyword(&mut self, row: RowId, keyword: Key<'_>) -> bool {
        let known = self.keywords.len();
        let ordinal = self.keywords.intern(keyword);
        self.push(row, ordinal.into());
        self.keywords.len() > known
    }

    pub fn put(&self, out: &mut Vec<u8>, rows: usize) {
        let ColumnWriter { key, keywords, values, owners } = self;
        let (min, max) = values.iter().fold((i64::MAX, i64::MIN), |(min, max), &it| (min.min(it), max.max(it)));
        let is_regular = owners.is_empty() && values.len() == rows;
        let is_constant = is_regular && min == max;
        let is_far = |(earlier, &row): (usize, &RowId)| row as usize > FEW_ROWS + MAX_ROWS_FOR_A_VALUE * earlier;
        let is_sparse = owners.iter().enumerate().any(is_far);
        let (kind, id) = match key {
            ColumnKey::Numbers(id) => (0, id.0),
            ColumnKey::Keywords(id) => (1, id.0),
            ColumnKey::Expiry => (2, 0),
            ColumnKey::Signatures(id) => (3, id.0),
        };
        let flags = [(is_sparse, SPARSE), (is_constant, CONSTANT), (is_regular, ONE_FOR_EACH_ROW)];
        put_varint(out, flags.iter().fold(u64::from(id) << 4 | kind, |all, &(is, flag)| all | (u64::from(is) * flag)));
        if let ColumnKey::Keywords(_) = key {
            put_varint(out, keywords.len() as u64);
            for keyword in (0..keywords.len() as u32).map(|ordinal| keywords.text(ordinal)) {
                put_varint(out, keyword.len() as u64);
                out.extend_from_slice(keyword);
            }
        }
        if is_sparse {
            put_varint(out, owners.len() as u64);
            let mut last = 0;
            owners.iter().for_each(|&row| put_varint(out, (row - std::mem::replace(&mut last, row)).into()));
        } else if !is_regular {
            let mut counts = vec![0_u32; rows];
            counts[..values.len() - owners.len()].fill(1);
            owners.iter().for_each(|&row| counts[row as usize] += 1);
            counts.into_iter().for_each(|count| put_varint(out, count.into()));
        }
        put_signed(out, min);
        if is_constant {
            return;
        }
        if max.abs_diff(min) < 0x80 {
            // Each varint is one byte, and so many are written at once.
            out.extend(values.iter().map(|value| value.wrapping_sub(min) as u8));
        } else {
            super::varints::put_all(out, values.iter().map(|value| value.abs_diff(min)));
        }
    }
}

//! The values of a [wide row](crate::ChangeWriter::finish_as_wide_row), which the stores of a node share.

use super::{Blob, Contents};
use crate::changes::Changes;
use bytes::Bytes;
use epochal_model::Seq;
use epochal_segment::column::Column;
use std::io;

/// Its columns have it as their first and only row, so it needs a memtable to itself.
pub struct WideRow {
    pub seq: Seq,
    pub(super) columns: Vec<Column>,
    pub(super) blob: Option<Blob>,
    /// Clients choose these, so a hash of them would not do to tell two rows apart.
    encoded: Bytes,
}

impl WideRow {
    pub fn decode(bytes: &Bytes) -> io::Result<WideRow> {
        // A slice would keep the whole of its record.
        let bytes = &Bytes::copy_from_slice(bytes);
        let changes = Changes::decode_wide_row(bytes)?;
        let seq = changes.seqs[0];
        let mut contents = Contents::default();
        contents.insert_rows(seq, &changes, 0..1);
        Ok(WideRow { seq, columns: contents.columns, blob: contents.blobs.pop(), encoded: bytes.clone() })
    }

    pub fn is_from(&self, bytes: &Bytes) -> bool {
        self.encoded == bytes
    }
}

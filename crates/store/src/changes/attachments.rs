//! The bytes that a row gives to its posting in a field.

use super::{put_seqs, read_seqs};
use epochal_model::{FieldId, Seq};
use epochal_segment::codec::{Reader, put_varint};

/// Those of some changes in one field.
pub struct FieldAttachments {
    pub field: FieldId,
    pub each_bytes: u16,
    /// The places of the rows that have one, ascending.
    pub rows: Vec<Seq>,
    pub bytes: Vec<u8>,
}

pub fn add(all: &mut Vec<FieldAttachments>, field: FieldId, row: Seq, bytes: &[u8]) {
    let place = all.iter().position(|it| it.field == field).unwrap_or_else(|| {
        let each_bytes = bytes.len().try_into().expect("an attachment is short");
        all.push(FieldAttachments { field, each_bytes, rows: Vec::new(), bytes: Vec::new() });
        all.len() - 1
    });
    let own = &mut all[place];
    assert!(bytes.len() == own.each_bytes.into() && own.rows.last() < Some(&row), "a row has one, like the others");
    own.rows.push(row);
    own.bytes.extend_from_slice(bytes);
}

pub fn put(all: &[FieldAttachments], out: &mut Vec<u8>) {
    for FieldAttachments { field, each_bytes, rows, bytes } in all {
        put_varint(out, field.0.into());
        put_varint(out, (*each_bytes).into());
        put_seqs(out, rows);
        out.extend_from_slice(bytes);
    }
}

/// Takes all that is left of changes with so many rows.
pub fn read(reader: &mut Reader<'_>, rows: u32) -> Option<Vec<FieldAttachments>> {
    let mut all = Vec::new();
    while !reader.0.is_empty() {
        let field = FieldId(reader.varint()?.try_into().ok()?);
        let each_bytes: u16 = reader.varint()?.try_into().ok().filter(|&bytes| bytes > 0)?;
        let are_rows = |own: &Vec<Seq>| own.is_sorted_by(|a, b| a < b) && own.last() < Some(&rows.into());
        let rows = read_seqs(reader).filter(are_rows)?;
        let bytes = reader.bytes(rows.len() * usize::from(each_bytes))?.to_vec();
        all.push(FieldAttachments { field, each_bytes, rows, bytes });
    }
    Some(all)
}

//! The bytes that a row gives to its postings in a field.

use super::{put_seqs, read_seqs};
use epochal_model::{FieldId, Seq, Term};
use epochal_segment::codec::{Reader, put_varint};
use xxhash_rust::xxh3::xxh3_64;

/// Those of some changes in one field.
pub struct FieldAttachments {
    pub field: FieldId,
    pub each_bytes: u16,
    /// For each, the place of its row, which never falls, and the [tag](tag_of) of its term.
    pub rows: Vec<Seq>,
    pub tags: Vec<u32>,
    pub bytes: Vec<u8>,
}

/// Tells the terms of one row apart.
pub fn tag_of(term: &[u8]) -> u32 {
    xxh3_64(term) as u32
}

pub fn add(all: &mut Vec<FieldAttachments>, term: &[u8], row: Seq, bytes: &[u8]) {
    let field = Term::field_of(term).expect("only the terms of fields have attachments");
    let place = all.iter().position(|it| it.field == field).unwrap_or_else(|| {
        let each_bytes = bytes.len().try_into().expect("an attachment is short");
        all.push(FieldAttachments { field, each_bytes, rows: Vec::new(), tags: Vec::new(), bytes: Vec::new() });
        all.len() - 1
    });
    let own = &mut all[place];
    assert!(bytes.len() == own.each_bytes.into() && own.rows.last() <= Some(&row), "it is as long as the others");
    own.rows.push(row);
    own.tags.push(tag_of(term));
    own.bytes.extend_from_slice(bytes);
}

pub fn put(all: &[FieldAttachments], out: &mut Vec<u8>) {
    for FieldAttachments { field, each_bytes, rows, tags, bytes } in all {
        put_varint(out, field.0.into());
        put_varint(out, (*each_bytes).into());
        put_seqs(out, rows);
        out.extend(tags.iter().flat_map(|tag| tag.to_le_bytes()));
        out.extend_from_slice(bytes);
    }
}

/// Takes all that is left of changes with so many rows.
pub fn read(reader: &mut Reader<'_>, rows: u32) -> Option<Vec<FieldAttachments>> {
    let mut all = Vec::new();
    while !reader.0.is_empty() {
        let field = FieldId(reader.varint()?.try_into().ok()?);
        let each_bytes: u16 = reader.varint()?.try_into().ok().filter(|&bytes| bytes > 0)?;
        let are_rows = |own: &Vec<Seq>| own.is_sorted() && own.last() < Some(&rows.into());
        let rows = read_seqs(reader).filter(are_rows)?;
        let tags = reader
            .bytes(size_of::<u32>() * rows.len())?
            .as_chunks()
            .0
            .iter()
            .map(|&tag| u32::from_le_bytes(tag))
            .collect();
        let bytes = reader.bytes(rows.len() * usize::from(each_bytes))?.to_vec();
        all.push(FieldAttachments { field, each_bytes, rows, tags, bytes });
    }
    Some(all)
}

//! Where the bytes of segments go. It is found by walking their dictionaries, which takes seconds for a large table.

use super::Segment;
use super::lines::{CONTENT_BYTES, LINE_BYTES};
use epochal_model::{FieldId, Term};
use std::collections::BTreeMap;

/// Bytes, by what they are for, and by the field if they are of some terms' lists.
#[derive(Default)]
pub struct Footprint(pub BTreeMap<(Option<FieldId>, &'static str), u64>);

impl Footprint {
    pub fn add(&mut self, segment: &Segment) {
        let mut left = segment.bytes();
        let mut note = |field, (purpose, bytes): (&'static str, usize)| {
            *self.0.entry((field, purpose)).or_default() += bytes as u64;
            left -= bytes as u64;
        };
        let lines = segment.bytes() as usize / LINE_BYTES;
        note(None, ("checksums", lines * (LINE_BYTES - CONTENT_BYTES)));
        segment.rows.footprint().into_iter().for_each(|item| note(None, item));
        let mut cursor = segment.dictionary.cursor();
        while cursor.advance() {
            let field = Term::field_of(&cursor.term);
            segment.list_at(cursor.entry).iter().flat_map(|list| list.footprint()).for_each(|item| note(field, item));
        }
        *self.0.entry((None, "dictionaries")).or_default() += left;
    }
}

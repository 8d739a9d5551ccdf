//! The keys of a group's dictionary.

use crate::FieldId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::fmt;

/// A key that has a posting list, a count at each epoch, or both.
///
/// A word or keyword is its field's prefix and then its bytes, so that one field's terms are contiguous and in order.
/// The count of such a term is its document frequency.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(SmallVec<[u8; 24]>);

const ID: u8 = 0;
const EVERY_DOCUMENT: u8 = 1;
const FIELD_DOCUMENTS: u8 = 2;
const FIELD_LENGTH: u8 = 3;
const POSTINGS_WRITTEN: u8 = 4;
const OBJECTS_WITH: u8 = 5;
const FIRST_FIELD: u8 = 8;
/// Fields that one byte cannot number follow this byte with two more.
const WIDE_FIELD: u8 = u8::MAX;

impl Term {
    /// A word of a text field, or a value of a keyword field.
    pub fn new(field: FieldId, value: &[u8]) -> Term {
        let (prefix, len) = Term::prefix(field);
        let mut term = Term::from_bytes(&prefix[..len]);
        term.0.extend_from_slice(value);
        term
    }

    /// What a field's terms begin with: so many of these bytes.
    #[inline]
    pub fn prefix(field: FieldId) -> ([u8; 3], usize) {
        let [high, low] = field.0.to_be_bytes();
        if field.0 < u16::from(WIDE_FIELD - FIRST_FIELD) {
            ([FIRST_FIELD + low, 0, 0], 1)
        } else {
            ([WIDE_FIELD, high, low], 3)
        }
    }

    /// Undoes [`Term::new`]. Other terms have no field.
    pub fn field_and_value(&self) -> Option<(FieldId, &[u8])> {
        Term::split(self.as_bytes())
    }

    /// The field of a term that is given as [`Term::as_bytes`], if it has one.
    #[inline]
    pub fn field_of(term: &[u8]) -> Option<FieldId> {
        Term::split(term).map(|(field, _)| field)
    }

    #[inline]
    pub(crate) fn split(term: &[u8]) -> Option<(FieldId, &[u8])> {
        match *term {
            [WIDE_FIELD, high, low, ref value @ ..] => Some((FieldId(u16::from_be_bytes([high, low])), value)),
            [tag, ref value @ ..] if (FIRST_FIELD..WIDE_FIELD).contains(&tag) => {
                Some((FieldId((tag - FIRST_FIELD).into()), value))
            }
            _ => None,
        }
    }

    /// A document's id.
    pub fn id(id: &str) -> Term {
        Term::tagged(ID, id.as_bytes())
    }

    /// The term that all documents have. It is cut into pieces: a document's posting is in the group of its id.
    #[inline]
    pub fn every_document() -> Term {
        Term::tagged(EVERY_DOCUMENT, &[])
    }

    /// Counts, in every group alike, the index's documents that have a term in this field, or for a field of nested
    /// objects, the objects.
    pub fn field_documents(field: FieldId) -> Term {
        Term::tagged(FIELD_DOCUMENTS, &field.0.to_be_bytes())
    }

    /// Counts, in every group alike, this field's words (or distinct keywords) summed over the index's documents.
    pub fn field_length(field: FieldId) -> Term {
        Term::tagged(FIELD_LENGTH, &field.0.to_be_bytes())
    }

    /// Counts, in the group of its own home shard, the nested objects that have a term, given as [`Term::as_bytes`].
    pub fn objects_with(term: &[u8]) -> Term {
        Term::tagged(OBJECTS_WITH, term)
    }

    /// Counts, in the shard's group, the postings ever added to it or removed from it.
    pub fn postings_written(shard: u32) -> Term {
        Term::tagged(POSTINGS_WRITTEN, &shard.to_be_bytes())
    }

    /// A term that was read from a dictionary.
    pub fn from_bytes(bytes: &[u8]) -> Term {
        Term(SmallVec::from_slice(bytes))
    }

    /// The key as it is stored and hashed.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    fn tagged(tag: u8, rest: &[u8]) -> Term {
        let mut bytes = SmallVec::new();
        bytes.push(tag);
        bytes.extend_from_slice(rest);
        Term(bytes)
    }
}

impl fmt::Debug for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}

#[test]
fn no_fields_prefix_begins_anothers() {
    let prefixes: Vec<Term> = (0..1000).map(|field| Term::new(FieldId(field), b"")).collect();
    assert!(prefixes.is_sorted_by(|a, b| a < b && !b.as_bytes().starts_with(a.as_bytes())));
}

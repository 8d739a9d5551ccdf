//! Finds the fields that have some path, among thousands.
//!
//! A member of a document is charged about a nanosecond for each field of the mapping, and to compare two paths takes ten. So a wide
//! mapping's paths are hashed once for each document, which is far less than making a table would be, and the hashes are scanned.

use epochal_model::{Field, FieldId};
use foldhash::fast::FixedState;
use std::hash::BuildHasher;

/// Up to so many, the paths are compared themselves.
const FEW_FIELDS: usize = 256;

/// A byte for each field, once some path has been looked for. It must always be given the same fields.
#[derive(Default)]
pub struct PathHashes(Vec<u8>);

impl PathHashes {
    /// Visits the fields with this path, in order.
    #[inline]
    pub fn each_at<'a>(&mut self, fields: &'a [Field], path: &str, mut each: impl FnMut(FieldId, &'a Field)) {
        let mut try_place = |place: usize| {
            let field = &fields[place];
            // The last byte rules out most paths of the same length without a call.
            if field.path.as_bytes().last() == path.as_bytes().last() && field.path == path {
                each(FieldId(place as u16), field);
            }
        };
        if fields.len() <= FEW_FIELDS {
            return (0..fields.len()).for_each(try_place);
        }
        if self.0.is_empty() {
            self.0.extend(fields.iter().map(|field| hash(&field.path)));
        }
        memchr::memchr_iter(hash(path), &self.0).for_each(&mut try_place);
    }

    /// The first of them.
    #[inline]
    pub fn find<'a>(&mut self, fields: &'a [Field], path: &str) -> Option<&'a Field> {
        if fields.len() <= FEW_FIELDS {
            return fields.iter().find(|field| field.path == path);
        }
        let mut first = None;
        self.each_at(fields, path, |_, field| first = first.or(Some(field)));
        first
    }
}

fn hash(path: &str) -> u8 {
    (FixedState::default().hash_one(path) >> 56) as u8
}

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
            if has_path(field, path) {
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
            return fields.iter().find(|field| has_path(field, path));
        }
        let mut first = None;
        self.each_at(fields, path, |_, field| first = first.or(Some(field)));
        first
    }
}

#[inline]
fn has_path(field: &Field, path: &str) -> bool {
    #[cfg(test)]
    tests::COMPARISONS.set(tests::COMPARISONS.get() + 1);
    // The last byte rules out most paths of the same length without a call.
    field.path.as_bytes().last() == path.as_bytes().last() && field.path == path
}

fn hash(path: &str) -> u8 {
    (FixedState::default().hash_one(path) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use crate::{Discovery, field_values};
    use epochal_model::{Field, FieldKind, Schema};
    use serde_json::Value as Json;
    use std::cell::Cell;

    thread_local!(pub static COMPARISONS: Cell<usize> = const { Cell::new(0) });

    /// A reader that went through the fields by itself would count none.
    #[test]
    fn a_member_is_compared_with_few_of_a_wide_mappings_paths() {
        const FIELDS: usize = 9000;
        const MEMBERS: usize = 100;
        let name = |n| format!("attribute_{}_size", 1000 + n);
        let fields = Vec::from_iter((0..FIELDS).map(|n| Field::new(&name(n), FieldKind::Long)));
        let schema = Schema { fields, ..Schema::default() };
        let listing = Json::from_iter((0..MEMBERS).map(|n| (name(n * FIELDS / MEMBERS), n))).to_string();
        let check = |reader| {
            let count = COMPARISONS.take();
            assert!((MEMBERS..MEMBERS * FIELDS / 100).contains(&count), "{reader} compared {count} paths");
        };

        let values = field_values(&schema, listing.as_bytes(), &[true; FIELDS]);
        assert_eq!(values.as_object().unwrap().len(), MEMBERS);
        check("the walk over a document");
        Discovery::new(&schema).read(listing.as_bytes()).unwrap();
        check("the search for new fields");
    }
}

//! Searches inside a `flat_object`, whose terms are each a key and then a value.

use epochal_model::{Field, FieldId, Query, Schema};
use std::ops::Bound;

/// The `flat_object` that a name is, or lies inside.
pub fn owner<'a>(schema: &'a Schema, name: &str) -> Option<(FieldId, &'a Field)> {
    let is_inside =
        |field: &Field| name.strip_prefix(&field.name).is_some_and(|it| it.is_empty() || it.starts_with('.'));
    schema.iter().find(|(_, field)| field.flat && is_inside(field))
}

/// A name inside a `flat_object`, or that of the whole.
#[derive(Clone, Copy)]
pub struct Key<'a> {
    field: FieldId,
    /// Empty, or beginning with a dot.
    rest: &'a str,
}

impl<'a> Key<'a> {
    /// The key that a name stands for, if it lies inside a flat object.
    pub fn find(schema: &Schema, name: &'a str) -> Option<Key<'a>> {
        owner(schema, name).map(|(field, owner)| Key { field, rest: &name[owner.name.len()..] })
    }

    /// The field that has the key's terms.
    pub fn field(self) -> FieldId {
        self.field
    }

    /// The term of one of its values.
    pub fn term(self, value: &str) -> String {
        epochal_source::flat_term(self.rest, value)
    }

    /// Matches its values between two bounds.
    pub fn range(self, lower: Bound<String>, upper: Bound<String>) -> Query {
        let within = |bound: Bound<String>, end| match bound {
            Bound::Unbounded => end,
            bound => bound.map(|value| self.term(&value)),
        };
        let first = Bound::Included(self.term(""));
        let beyond = Bound::Excluded(format!("{}\u{1}", self.rest));
        Query::TermRange(self.field, within(lower, first), within(upper, beyond))
    }

    /// As in OpenSearch, the values of the keys below it count only for the whole.
    pub fn exists(self) -> Query {
        if self.rest.is_empty() { Query::Exists(self.field) } else { self.range(Bound::Unbounded, Bound::Unbounded) }
    }
}

//! Nested objects: those, such as a listing's variants, whose values are searched object by object.
//!
//! Their fields have postings and columns as any others do, which mix the values of all of a document's objects. That
//! finds the documents that may match. Each row also has a record of the objects one by one, and that decides.

use crate::{FieldId, FieldKind, Query, Schema, recursive};
use serde::{Deserialize, Serialize};

/// A place in [`Schema::nested`]. Where it is optional, `None` stands for the document itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NestedId(pub u16);

impl Schema {
    /// OpenSearch's `index.mapping.nested_fields.limit`.
    pub const MAX_NESTED: usize = 50;

    /// The setting that lowers [`Schema::MAX_NESTED_OBJECTS`].
    pub const NESTED_OBJECTS_LIMIT: &str = "mapping.nested_objects.limit";
    /// In one document.
    pub const MAX_NESTED_OBJECTS: usize = 10_000;

    /// How many nested objects a new version of a document may have.
    pub fn max_nested_objects(&self) -> usize {
        let given = self.settings.get(Schema::NESTED_OBJECTS_LIMIT).and_then(|limit| limit.parse().ok());
        given.map_or(Schema::MAX_NESTED_OBJECTS, |limit: usize| limit.min(Schema::MAX_NESTED_OBJECTS))
    }

    /// The nested objects that have just this dotted path.
    pub fn find_nested(&self, path: &str) -> Option<NestedId> {
        self.nested.iter().position(|nested| nested == path).map(|place| NestedId(place as u16))
    }

    /// Their dotted path.
    pub fn nested_path(&self, id: NestedId) -> &str {
        &self.nested[usize::from(id.0)]
    }

    /// The innermost nested objects that a field or an object lies inside.
    #[inline]
    pub fn nested_around(&self, name: &str) -> Option<NestedId> {
        let around = (0..).zip(&self.nested).filter(|(_, path)| lies_inside(name, path));
        around.max_by_key(|(_, path)| path.len()).map(|(place, _)| NestedId(place))
    }

    /// Whether some objects lie inside others, at any depth.
    pub fn is_nested_in(&self, inner: NestedId, outer: Option<NestedId>) -> bool {
        outer.is_none_or(|outer| lies_inside(self.nested_path(inner), self.nested_path(outer)))
    }
}

/// Whether a dotted name is below an object's path.
fn lies_inside(name: &str, path: &str) -> bool {
    name.strip_prefix(path).is_some_and(|rest| rest.starts_with('.'))
}

/// Matches what has an object that matches a query by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nested {
    /// Which objects.
    pub path: NestedId,
    /// It names only their own fields, and no ids. BM25 takes each object for a document.
    #[serde(deserialize_with = "recursive")]
    pub query: Query,
    /// What is made of the scores of the objects that match. Without it, the score is 0.
    pub score_mode: Option<Reduction>,
}

/// A way to make one value of several.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Reduction {
    Min,
    Max,
    Sum,
    Mean,
}

/// One step of a way down to some objects: of those inside the objects so far, the ones that match a filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NestedLevel {
    /// Which objects.
    pub path: NestedId,
    /// As [`Nested::query`].
    #[serde(deserialize_with = "recursive")]
    pub filter: Query,
}

/// Sorts by the values that some of a document's objects have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectSort {
    /// The way to those objects.
    pub levels: Vec<NestedLevel>,
    /// One of their fields, with `doc_values`.
    pub field: FieldId,
    /// Its type. The mean of whole numbers is rounded to one.
    pub kind: FieldKind,
    /// Keywords have only a lowest and a highest.
    pub reduction: Reduction,
}

#[test]
fn a_name_belongs_to_the_innermost_nested_objects_around_it() {
    let schema = Schema { nested: vec!["offers.prices".into(), "offers".into()], ..Schema::default() };
    let around = |name| schema.nested_around(name).map(|id| schema.nested_path(id));
    assert_eq!(around("offers.prices.net"), Some("offers.prices"));
    assert_eq!(around("offers.prices"), Some("offers"));
    assert_eq!(around("offers.seller.name"), Some("offers"));
    assert_eq!(around("offers_left"), None);
}

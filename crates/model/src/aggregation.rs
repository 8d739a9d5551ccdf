//! What a search can work out over all of its matches.

use crate::{
    FieldId, FieldKind, NestedId, NestedLevel, Precision, Query, SearchScript, TermsAggregation, TermsResult, Value,
    recursive,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A question about a field with `doc_values`. A match counts once in a bucket, however many of its values are in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregation {
    /// A bucket for each value.
    Terms(TermsAggregation),
    /// Something that only numbers have.
    Numbers(FieldId, Arithmetic),
    /// How many different values there are.
    Distinct(FieldId),
    /// One of the others, over the nested objects that this way leads to, as if they were the matches. With no other, it
    /// counts them, in one bucket of [`Aggregated::Counts`].
    Objects(Vec<NestedLevel>, #[serde(deserialize_with = "recursive")] Option<Box<Aggregation>>),
    /// Buckets with aggregations inside them.
    Tree(#[serde(deserialize_with = "recursive")] Box<Branch>),
    /// One of the first three, over what a script gives in place of its field.
    Scripted(Arc<ScriptedValues>, #[serde(deserialize_with = "recursive")] Box<Aggregation>),
}

/// The values that a script gives for each match.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptedValues {
    /// It may give a value, a list of them, or null.
    pub script: Arc<SearchScript>,
    /// If set, it runs for each value of this field, which is its `_value`.
    pub field: Option<(FieldId, FieldKind)>,
    /// What the values are taken for: keywords, longs or doubles.
    pub kind: FieldKind,
}

/// Some buckets, and what to work out in each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    /// Which buckets a match is in.
    pub fork: Fork,
    /// None is an [`Aggregation::Objects`], or has a script.
    pub inner: Vec<Aggregation>,
}

/// A way to put documents or nested objects in buckets. Keys that are not values are encoded as doubles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fork {
    /// A bucket for each value of a field, or for each of these, which ascend.
    Values(FieldId, Option<Vec<Value>>),
    /// The buckets of some ranges, intervals or a histogram.
    Numbers(FieldId, Arithmetic),
    /// A bucket for each query, whose key is its place here. Columns or records must be enough to decide them.
    Filters(Vec<Query>),
    /// One bucket, with the key 0. It has the objects with this path that are inside them or around them, or the documents.
    Move(Option<NestedId>),
}

/// One bucket of a [`Branch`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subtree {
    /// See [`Fork`].
    pub key: Value,
    /// How many documents or objects are in it.
    pub count: u64,
    /// One for each of the aggregations inside it.
    #[serde(deserialize_with = "recursive")]
    pub inner: Vec<Aggregated>,
}

impl Aggregation {
    /// If it is a tree, the way to the objects that it is of, and its root.
    pub fn branch(&self) -> Option<(&[NestedLevel], &Branch)> {
        match self {
            Aggregation::Tree(branch) => Some((&[], branch)),
            Aggregation::Objects(levels, Some(inner)) => Some((levels, inner.branch()?.1)),
            _ => None,
        }
    }

    /// The field that it is about, unless it only counts objects, is a tree, or has a script.
    pub fn field(&self) -> Option<FieldId> {
        match self {
            Aggregation::Terms(TermsAggregation { field, .. })
            | Aggregation::Numbers(field, _)
            | Aggregation::Distinct(field) => Some(*field),
            Aggregation::Objects(_, inner) => inner.as_ref()?.field(),
            Aggregation::Tree(_) | Aggregation::Scripted(..) => None,
        }
    }
}

/// What to do with numbers. As in OpenSearch, they are taken as doubles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Arithmetic {
    /// A bucket for each pair, from the first number up to but not including the second. Its key is its place here.
    Ranges(Vec<(f64, f64)>),
    /// Buckets of one width. A bucket's key is how many widths after the offset it starts.
    Histogram {
        /// Above zero.
        width: f64,
        /// Where one of the buckets starts.
        offset: f64,
    },
    /// See [`Stats`].
    Stats,
    /// A bucket from each of these, which ascend, up to the next. The last has no end. Its key is its place here.
    Intervals(Vec<f64>),
    /// A bucket for each number, which is its key. It counts values, so a match that has one twice counts twice.
    Frequencies,
    /// A histogram whose buckets' starts are rounded. See [`histogram_bucket`](crate::histogram_bucket).
    RoundedHistogram {
        /// Above zero.
        width: f64,
        /// Where one of the buckets starts.
        offset: f64,
        /// That of the field.
        precision: Precision,
    },
}

/// The answer to an [`Aggregation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregated {
    /// To [`Aggregation::Terms`].
    Terms(TermsResult),
    /// To ranges and histograms: the key and the count of each bucket that is not empty, by ascending key.
    Counts(Vec<(f64, u64)>),
    /// `None` if no match has a value.
    Stats(Option<Stats>),
    /// To [`Aggregation::Distinct`].
    Distinct(u64),
    /// To [`Aggregation::Tree`]: the buckets that are not empty, by ascending key. `None` if all of them together would be
    /// too large, which may differ from one replica to another.
    Tree(Option<Vec<Subtree>>),
}

impl Aggregated {
    /// About how much memory its buckets take.
    pub fn bytes(&self) -> usize {
        match self {
            Aggregated::Terms(terms) => terms.buckets.iter().map(|it| it.value.bytes() + size_of_val(&it.count)).sum(),
            Aggregated::Counts(counts) => size_of_val(&counts[..]),
            Aggregated::Stats(_) | Aggregated::Distinct(_) => 0,
            Aggregated::Tree(subtrees) => {
                let of_inner = |inner: &Aggregated| size_of::<Aggregated>() + inner.bytes();
                let of_subtree =
                    |it: &Subtree| size_of::<Subtree>() + it.key.bytes() + it.inner.iter().map(of_inner).sum::<usize>();
                subtrees.iter().flatten().map(of_subtree).sum()
            }
        }
    }
}

/// A summary of all the values that the matches have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// How many there are.
    pub count: u64,
    /// The lowest.
    pub min: f64,
    /// The highest.
    pub max: f64,
    /// Their sum, which does not depend on the order in which they were found.
    pub sum: f64,
}

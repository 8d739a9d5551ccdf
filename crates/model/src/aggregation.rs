//! What a search can work out over all of its matches.

use crate::{FieldId, NestedLevel, Precision, TermsAggregation, TermsResult, recursive};
use serde::{Deserialize, Serialize};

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
}

impl Aggregation {
    /// The field that it is about, unless it only counts objects.
    pub fn field(&self) -> Option<FieldId> {
        match self {
            Aggregation::Terms(TermsAggregation { field, .. })
            | Aggregation::Numbers(field, _)
            | Aggregation::Distinct(field) => Some(*field),
            Aggregation::Objects(_, inner) => inner.as_ref()?.field(),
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
    /// A histogram whose buckets' starts are rounded. See [`histogram_bucket`](crate::histogram_bucket). From version 8.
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
}

impl Aggregated {
    /// About how much memory its buckets take.
    pub fn bytes(&self) -> usize {
        match self {
            Aggregated::Terms(terms) => terms.buckets.iter().map(|it| it.value.bytes() + size_of_val(&it.count)).sum(),
            Aggregated::Counts(counts) => size_of_val(&counts[..]),
            Aggregated::Stats(_) | Aggregated::Distinct(_) => 0,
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

//! Searches and their answers. Field names are already resolved, and text is already cut into words.

use crate::{FieldId, Seq, Slot};
use serde::{Deserialize, Serialize};
use std::ops::Bound;

/// Which documents match, and how well.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Every document, with score 1.
    All,
    /// No document.
    None,
    /// A word of a text field or a value of a keyword field, scored by BM25 (by 1 if the field is not indexed).
    Term(FieldId, String),
    /// Any of these words or keywords, with score 1.
    Terms(FieldId, Vec<String>),
    /// A word or keyword between these bounds, by bytes, with score 1.
    TermRange(FieldId, Bound<String>, Bound<String>),
    /// Any of these encoded [`number`](crate::number)s, with score 1.
    Numbers(FieldId, Vec<i64>),
    /// An encoded number between these two, both included, with score 1.
    NumberRange(FieldId, i64, i64),
    /// The field has a value, with score 1.
    Exists(FieldId),
    /// Any of these documents, with score 1.
    Ids(Vec<String>),
    /// A combination.
    Bool(Bool),
    /// What the query matches, with score 1.
    Constant(Box<Query>),
    /// The query, with its score multiplied by a factor that is not negative.
    Boost(Box<Query>, f32),
}

/// A combination of queries, scored by the sum of the `must` and `should` clauses that match.
/// No defaults are implied: with no clauses at all, it matches every document with score 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bool {
    /// All must match.
    pub must: Vec<Query>,
    /// All must match, and none is scored.
    pub filter: Vec<Query>,
    /// At least `minimum_should_match` must match.
    pub should: Vec<Query>,
    /// None may match.
    pub must_not: Vec<Query>,
    /// See `should`.
    pub minimum_should_match: usize,
}

/// A request for the best matches of a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// What to match.
    pub query: Query,
    /// The order of the hits. Never empty. What it leaves tied goes by [`Seq`], the newest version first.
    pub sort: Vec<SortKey>,
    /// Only hits that sort strictly after these values, one for each key. Totals and aggregations ignore it.
    pub after: Option<Vec<Option<Value>>>,
    /// Hits to skip.
    pub from: usize,
    /// Hits to return.
    pub size: usize,
    /// The total is exact up to and including this.
    pub count_up_to: u64,
    /// Counts over all matches.
    pub aggregations: Vec<TermsAggregation>,
}

/// One level of a sort order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    /// What is compared.
    pub by: SortBy,
    /// Whether the highest comes first.
    pub descending: bool,
    /// Whether documents without a value come first. Otherwise they come last, whatever the direction.
    pub missing_first: bool,
}

/// What a [`SortKey`] compares.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortBy {
    /// The score, as a [`Value::Number`] encoded by [`number::from_f64`](crate::number::from_f64) from an `f32`.
    Score,
    /// The version's [`Seq`], which no two hits share.
    Seq,
    /// A field with `doc_values`.
    Field(FieldId, SortMode),
}

/// Which of a field's several values stands for the document.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortMode {
    /// The lowest.
    Min,
    /// The highest.
    Max,
}

/// A value that is sorted or counted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// An encoded [`number`](crate::number).
    Number(i64),
    /// A keyword.
    Keyword(String),
}

/// Counts the matches that have each value of a field with `doc_values`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermsAggregation {
    /// The field.
    pub field: FieldId,
    /// The most buckets to return.
    pub size: usize,
    /// Smaller buckets are left out. At least 1.
    pub min_count: u64,
    /// Which buckets come first.
    pub order: BucketOrder,
}

/// The order of an aggregation's buckets. Equal counts go by ascending value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BucketOrder {
    /// The largest first.
    CountDescending,
    /// The smallest first.
    CountAscending,
    /// The lowest value first.
    ValueAscending,
    /// The highest value first.
    ValueDescending,
}

/// The answer to a [`Search`], before its documents are fetched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// How many documents match.
    pub total: Total,
    /// The page.
    pub hits: Vec<Hit>,
    /// The best score of any match, if the first sort key is the descending score and the page is not empty.
    pub max_score: Option<f32>,
    /// One for each aggregation asked for.
    pub aggregations: Vec<TermsResult>,
}

/// A count of matches.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Total {
    /// Just so many.
    Exactly(u64),
    /// More than this, which is the search's `count_up_to`.
    MoreThan(u64),
}

/// A matching version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// The version.
    pub seq: Seq,
    /// Where its document is.
    pub slot: Slot,
    /// Its value for each sort key.
    pub sort: Vec<Option<Value>>,
}

/// The answer to a [`TermsAggregation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermsResult {
    /// The first buckets.
    pub buckets: Vec<Bucket>,
    /// The sum of the counts of all the others.
    pub others: u64,
}

/// How many matches have a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    /// The value.
    pub value: Value,
    /// The matches.
    pub count: u64,
}

/// Which parts of a document's source to return.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum SourceFilter {
    /// All of it, byte for byte.
    #[default]
    All,
    /// None of it.
    Nothing,
    /// Chosen by dotted paths, in which `*` stands for any characters.
    Paths {
        /// What to keep. Empty means everything.
        includes: Vec<String>,
        /// What to leave out of that.
        excludes: Vec<String>,
    },
}

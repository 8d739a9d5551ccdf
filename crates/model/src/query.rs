//! Searches and their answers. Field names are already resolved, and text is already cut into words.

use crate::{
    Aggregated, Aggregation, Area, DistanceSort, FieldId, FunctionScore, GroupId, Nested, ObjectSort, ScriptUse, Seq,
    Slot, Stretch, Wildcard, recursive,
};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Bound;
use std::sync::Arc;

/// Which documents match, and how well.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Every document, with score 1.
    All,
    /// No document.
    None,
    /// A word of a text field, a keyword, or `true` or `false`, scored by BM25 (by 1 if the field is not indexed).
    Term(FieldId, String),
    /// Any of these words or keywords, with score 1. A list may be long, so its copies share it.
    Terms(FieldId, Arc<[String]>),
    /// A word or keyword between these bounds, by bytes, with score 1.
    TermRange(FieldId, Bound<String>, Bound<String>),
    /// Any of these encoded [`number`](crate::number)s, with score 1.
    Numbers(FieldId, Vec<i64>),
    /// An encoded number between these two, both included, with score 1.
    NumberRange(FieldId, i64, i64),
    /// A point in this area, with score 1.
    Within(FieldId, Area),
    /// The field has a value, with score 1.
    Exists(FieldId),
    /// Any of these documents, with score 1.
    Ids(Arc<[String]>),
    /// A combination.
    Bool(#[serde(deserialize_with = "recursive")] Bool),
    /// What the query matches, with score 1.
    Constant(#[serde(deserialize_with = "recursive")] Box<Query>),
    /// The query, with its score multiplied by a factor that is not negative.
    Boost(#[serde(deserialize_with = "recursive")] Box<Query>, f32),
    /// Any of the queries, scored by the best, and by this share of the others, from 0 to 1.
    Best(#[serde(deserialize_with = "recursive")] Vec<Query>, f32),
    /// A query with its scores changed by functions.
    FunctionScore(#[serde(deserialize_with = "recursive")] Box<FunctionScore>),
    /// Any of these words, scored as if they were one word, as common as the commonest of them. One that is given twice
    /// counts twice.
    Synonyms(FieldId, Vec<String>),
    /// Words that are spelled nearly as one is.
    Fuzzy(Fuzzy),
    /// One reading of each stretch, in a row in one value of a text field. Scored by BM25, as if it were a word that is
    /// as rare as all of its words together. It neither begins nor ends with a gap.
    Phrase(FieldId, Vec<Stretch>),
    /// Any of these words, scored as one word of this weight. It is what the engine makes of the above.
    Weighed(FieldId, Vec<String>, Weight),
    /// These versions, ascending, each with its score. Likewise.
    Versions(Vec<(Seq, f32)>),
    /// Any word or keyword that fits a pattern, with score 1.
    Wildcard(Wildcard),
    /// A phrase whose words may be out of place, or whose last is unfinished.
    LoosePhrase(LoosePhrase),
    /// Like [`Query::Best`] of some words, each in its field and with its boost, but all weighed as the commonest is.
    Blended(Vec<(FieldId, String, f32)>, f32),
    /// What postings can tell of a phrase. The engine makes it, to choose which documents to read.
    PhraseBound(PhraseBound),
    /// See [`Nested`].
    Nested(Arc<Nested>),
    /// What the engine makes of a phrase, to find it by positions: those in the records of nested objects, or those
    /// in rows. It matches no version without them.
    WeighedPhrase(Box<WeighedPhrase>),
    /// The versions that have no [positions](crate::PositionCode), with score 1. The engine makes it.
    WithoutPositions,
    /// A script that says so, with score 1.
    Script(Arc<ScriptUse>),
    /// What the engine makes of a range or a pattern that has too many terms to name.
    Surveyed(Box<Surveyed>),
    /// The documents whose ids have a slot between these two, both included, with score 1. No group is sent it.
    Slots(Slot, Slot),
    /// A phrase whose last word is unfinished, and whose readings may have several words. No group is sent it.
    PhrasePrefix(Box<PhrasePrefix>),
    /// A query that another one answers. No group is sent it.
    Delegated(Box<Delegated>),
    /// A `knn`. No group is sent it.
    Nearest(Box<crate::Nearest>),
    /// What the engine makes of a [`PhrasePrefix`] of one stretch, from cluster version 11. No group is sent it.
    Completed(Box<Completed>),
}

/// A query on one field of a `search_as_you_type` that is answered by another, as in OpenSearch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delegated {
    /// As it is in the field that the client named, for highlights.
    #[serde(deserialize_with = "recursive")]
    pub asked: Query,
    /// What matches and scores.
    #[serde(deserialize_with = "recursive")]
    pub run: Query,
}

/// Found as a [`Query::Phrase`] is, but each reading of the last stretch ends in a prefix. It is as rare as its distinct
/// words together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhrasePrefix {
    /// A text.
    pub field: FieldId,
    /// They neither begin nor end with a gap.
    pub stretches: Vec<Stretch>,
    /// How many words each prefix stands for, which are the first that begin with it. One that is
    /// [indexed](crate::Schema::prefix_field) stands for all of them, and counts as one word.
    pub completions: usize,
}

/// A phrase of one stretch, whose readings are the completions of unfinished ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Completed {
    /// A text.
    pub field: FieldId,
    /// Its readings.
    pub stretch: Stretch,
    /// See [`WeighedPhrase::origins`].
    pub origins: Vec<u32>,
    /// See [`WeighedPhrase::lone_prefixes`].
    pub lone_prefixes: Option<(FieldId, Vec<String>)>,
}

impl PhrasePrefix {
    /// The same as [`finished`](Self::finished) gives, if that would count an occurrence once for each of its completions. In
    /// Lucene, only those of a lone prefix count apart, and such a one counts in the field of the `prefixes` if that has it.
    pub fn completed(&self, completions: &[Vec<String>], prefixes: Option<FieldId>) -> Option<Completed> {
        let is_apart = |(whole, prefix): &(&[Option<String>], &String)| {
            prefixes.is_some() && whole.is_empty() && crate::Variety::is_indexed_prefix(prefix)
        };
        let lone = Vec::from_iter(self.endings().filter(is_apart).map(|(_, prefix)| prefix.clone()));
        let lone_prefixes = prefixes.zip(Some(lone).filter(|lone| !lone.is_empty()));
        let each = || self.endings().zip(completions);
        let longer = || each().filter(|((whole, _), _)| self.stretches.len() == 1 && !whole.is_empty());
        longer().find(|(_, words)| words.len() > 1 || lone_prefixes.is_some())?;
        let (mut stretch, mut origins) = (Stretch::new(), Vec::new());
        for (ending @ (whole, _), words) in each() {
            let first = stretch.len();
            for word in words {
                let origin = if whole.is_empty() { stretch.len() } else { first } as u32;
                origins.push(if is_apart(&ending) { WeighedPhrase::COUNTED_APART } else { origin });
                stretch.push([whole, &[Some(word.clone())]].concat());
            }
        }
        Some(Completed { field: self.field, stretch, origins, lone_prefixes })
    }

    /// The readings of its last stretch, each as its whole words and its prefix.
    pub fn endings(&self) -> impl Iterator<Item = (&[Option<String>], &String)> {
        self.stretches.last().into_iter().flatten().filter_map(|reading| {
            let end = reading.iter().rposition(Option::is_some)?;
            Some((&reading[..end], reading[end].as_ref()?))
        })
    }

    /// The finished phrase, given the words for each of those prefixes. `None` if they have none.
    pub fn finished(&self, completions: impl IntoIterator<Item = Vec<String>>) -> Option<Vec<Stretch>> {
        let mut last = Stretch::new();
        for ((whole, _), words) in self.endings().zip(completions) {
            last.extend(words.into_iter().map(|word| [whole, &[Some(word)]].concat()));
        }
        let (_, earlier) = self.stretches.split_last().filter(|_| !last.is_empty())?;
        last.sort_unstable();
        // As in Lucene, each reading of the first stretch makes an occurrence, even if another is alike.
        if !earlier.is_empty() {
            last.dedup();
        }
        Some([earlier, &[last]].concat())
    }
}

impl Query {
    /// Any word or keyword that has a prefix, with score 1.
    pub fn beginning_with(field: FieldId, prefix: String) -> Query {
        // The first string that is above all of them has the next character in place of the last that has a next.
        let next = |(at, last): (usize, char)| Some(format!("{}{}", &prefix[..at], (last..=char::MAX).nth(1)?));
        let end = prefix.char_indices().rev().find_map(next).map_or(Bound::Unbounded, Bound::Excluded);
        Query::TermRange(field, Bound::Included(prefix), end)
    }
}

/// A range or a pattern whose terms each group is to find for itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surveyed {
    /// A [`Query::TermRange`] or a [`Query::Wildcard`].
    #[serde(deserialize_with = "recursive")]
    pub query: Query,
    /// How many postings each group has of those terms, dead or alive.
    pub postings: Vec<(GroupId, u64)>,
}

/// A phrase with all that it takes to find it in a text, and to score it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeighedPhrase {
    /// A text.
    pub field: FieldId,
    /// As in a [`Query::Phrase`].
    pub stretches: Vec<Stretch>,
    /// As in a [`LoosePhrase`]. Unless it is 0, every reading is one word or a gap.
    pub slop: u32,
    /// Whether a slop lets different words of it be at one position.
    pub shares_positions: Since<9, bool>,
    /// That of its words together.
    pub weight: Weight,
    /// A number for each reading of the first stretch, or none at all. Neighbours with the same number complete one unfinished
    /// reading, and make one occurrence where several of them begin.
    pub origins: Since<11, Vec<u32>>,
    /// A [field of prefixes](crate::Schema::prefix_field), and terms of it whose frequencies are added to the phrase's. Each stands for a
    /// reading of one unfinished word, which Lucene counts once for each shingle that it begins.
    pub lone_prefixes: Since<11, Option<(FieldId, Vec<String>)>>,
}

impl WeighedPhrase {
    /// The origin of a reading that completes one of the `lone_prefixes`. It makes no occurrence of its own.
    pub const COUNTED_APART: u32 = u32::MAX;
}

/// Matches the documents that have all of some words of a phrase, with the highest score that the phrase can have in each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhraseBound {
    /// A text.
    pub field: FieldId,
    /// Each has a place of its own in the phrase. With a slop, they are all that it has.
    pub words: Vec<String>,
    /// The phrase's.
    pub weight: Weight,
    /// Whether the words may be out of place.
    pub has_slop: bool,
}

/// Scored as a [`Query::Phrase`] is, but an occurrence that takes *n* moves counts as 1 / (1 + *n*) of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoosePhrase {
    /// A text.
    pub field: FieldId,
    /// For each place, the words that may fill it, or none for a gap. At most [`LoosePhrase::MAX_PLACES`], of which
    /// neither the first nor the last is a gap.
    pub places: Vec<Vec<String>>,
    /// How many moves of a word by one place it may take to make the phrase.
    pub slop: u32,
    /// If set, the words of the last place stand for the first so many that begin with them.
    pub completions: Option<usize>,
}

impl LoosePhrase {
    /// The places that a word can fill are the bits of one number.
    pub const MAX_PLACES: usize = 64;
}

/// What BM25 needs to know of the whole collection.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    /// The inverse document frequency.
    pub rarity: f32,
    /// Of the field.
    pub mean_length: f32,
    /// Likewise.
    pub similarity: Since<8, crate::Similarity>,
}

/// Stands for the likest words that documents have, and among equals the first. *Likeness* is 1 less the edits for
/// each character of the shorter word. Each word scores as if it were the commonest of them, times its likeness.
///
/// In a keyword that has only `doc_values`, it matches every value that is near enough, with score 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fuzzy {
    /// A text or a keyword.
    pub field: FieldId,
    /// Before cluster version 11, it has at most [`Fuzzy::MAX_CHARS`] characters.
    pub word: String,
    /// How many characters may be added, removed or replaced.
    pub edits: u8,
    /// Whether swapping two neighbours is one edit, rather than two.
    pub swaps: bool,
    /// How many of the first characters must be as they are. At most all.
    pub fixed: usize,
    /// How many words it may stand for.
    pub max_words: usize,
}

impl Fuzzy {
    /// No word of a text is longer.
    pub const MAX_CHARS: usize = 255;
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
    pub aggregations: Vec<Aggregation>,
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
    /// The number that clients are shown for no value, which is at that end of the field's range. A document without a
    /// value ties with one that has this, since `search_after` could not tell which of the two it follows.
    pub stand_in: Since<7, Option<i64>>,
}

impl SortKey {
    /// Documents without a value come last.
    pub const fn new(by: SortBy, descending: bool) -> SortKey {
        SortKey { by, descending, missing_first: false, stand_in: Since(None) }
    }
}

/// What a [`SortKey`] compares.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortBy {
    /// The score, as a [`Value::Number`] encoded by [`number::from_f64`](crate::number::from_f64) from an `f32`.
    Score,
    /// A distance, as a [`Value::Number`] encoded by [`number::from_f64`](crate::number::from_f64).
    Distance(DistanceSort),
    /// The version's [`Seq`], which no two hits share.
    Seq,
    /// A field with `doc_values`.
    Field(FieldId, SortMode),
    /// A field of some nested objects.
    Objects(Arc<ObjectSort>),
    /// The `_seq_no` that clients see: the seq, or after a reissue that of the version which a client wrote. So it is
    /// never above the seq, and no two hits share it.
    SeqNo,
    /// What a script gives: a keyword, or a number encoded as a double is.
    Script(Arc<ScriptUse>),
    /// A bound of a closeness, encoded as a double is. The engine makes it.
    Nearness(Arc<crate::Nearness>),
}

impl SortBy {
    /// Whether it leaves no hits tied.
    pub fn is_unique(&self) -> bool {
        matches!(self, SortBy::Seq | SortBy::SeqNo)
    }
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

impl Value {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Value>() + if let Value::Keyword(keyword) = self { keyword.len() } else { 0 }
    }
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
    pub aggregations: Vec<Aggregated>,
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
    /// Its value for each sort key. With one key and the one that breaks its ties, a hit takes no allocation.
    pub sort: SmallVec<[Option<Value>; 2]>,
}

impl Hit {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Hit>() + self.sort.iter().flatten().map(Value::bytes).sum::<usize>()
    }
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

impl SourceFilter {
    /// About how much memory its patterns take.
    pub fn bytes(&self) -> usize {
        let SourceFilter::Paths { includes, excludes } = self else { return 0 };
        includes.iter().chain(excludes).map(|pattern| 2 * size_of::<String>() + pattern.len()).sum()
    }

    /// Applying it to a source is about as much work as so many scans of that.
    pub fn scans(&self) -> usize {
        const PATTERN_BYTES_FOR_A_SCAN: usize = 512;
        1 + self.bytes() / PATTERN_BYTES_FOR_A_SCAN
    }
}

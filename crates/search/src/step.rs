//! What gateways and groups say to each other.

use crate::buckets::Buckets;
use crate::condition::{Condition, ListId, Predicate};
use crate::packing::{PackedBatch, PackedSeqs};
use crate::score::{FieldStatistics, Score};
use epochal_model::{
    Aggregation, Arithmetic, ColumnId, FieldId, FieldKind, Fuzzy, Hit, Schema, Seq, SortKey, Term, Value,
};
use serde::{Deserialize, Deserializer, Serialize, de};
use smallvec::SmallVec;
use std::cell::Cell;
use std::ops::{Bound, Range};
use std::sync::Arc;

/// One request to one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step(pub(crate) Request);

impl Step {
    /// A rough guess at how many ordinary steps this one is worth. Its budget of postings does not cover the work for
    /// each term and each hit, and the guess grows faster than they do, so as to tell an expensive search early.
    pub fn effort(&self) -> u32 {
        self.effort_with(self.0.lists())
    }

    /// The same, if it were to consult other lists.
    pub(crate) fn effort_with(&self, lists: &[List]) -> u32 {
        let (mut scored, mut depth) = (0, 0);
        if let Request::Visit(visit) = &self.0 {
            visit.task.score.for_each_term(&mut |_| scored += 1);
            depth = visit.task.depth;
        }
        let terms: usize = lists.iter().map(|list| list.terms.len()).sum();
        1 + [terms / 16, scored / 8, depth / 128].iter().map(|&size| size.min(1000).pow(2) as u32).sum::<u32>()
    }
}

/// The reply to a [`Step`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer(pub(crate) Reply);

/// The terms of a list: a document is in the list if it has any of them.
pub type Terms = SmallVec<[Term; 1]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The statistics of these lists and fields.
    Measure {
        lists: Vec<List>,
        fields: Vec<FieldId>,
    },
    /// The first terms between these bounds that some document has.
    Expand {
        from: Bound<Term>,
        to: Bound<Term>,
        /// If set, only those that are spelled nearly so.
        near: Option<Fuzzy>,
        budget: u32,
    },
    Visit(Visit),
    /// The same as `Measure`, and the postings of short lists too.
    Collect {
        lists: Vec<List>,
        fields: Vec<FieldId>,
        allowance: Allowance,
    },
    /// The postings that each of these lists has among some seqs.
    Probe {
        lists: Vec<List>,
        seqs: PackedSeqs,
    },
}

impl Request {
    pub fn lists(&self) -> &[List] {
        match self {
            Request::Measure { lists, .. } | Request::Collect { lists, .. } | Request::Probe { lists, .. } => lists,
            Request::Visit(visit) => &visit.lists,
            Request::Expand { .. } => &[],
        }
    }
}

/// Which postings a group is to hand over. Dead ones count too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allowance {
    pub range: Range<Seq>,
    /// The lists that are wanted, and those whose repeaters are wanted failing that.
    pub whole: Vec<ListId>,
    pub repeaters: Vec<ListId>,
    /// The most for one list, for the repeaters of one, and for all.
    pub longest: u32,
    pub most_repeaters: u32,
    pub budget: u32,
}

/// All that one group has within the range: of a list's postings, or of those of the documents that repeat its word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handed {
    pub list: ListId,
    pub repeaters: bool,
    pub postings: PackedBatch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Measured(Statistics),
    Expanded {
        terms: Vec<Term>,
        resume_after: Option<Term>,
    },
    Visited {
        outcome: Outcome,
        rest: Option<Rest>,
        statistics: Statistics,
        /// For each of the visit's lists, how many postings were read from it or looked for in it.
        work: SmallVec<[u64; 4]>,
    },
    /// The driver is longer than [`Drive::longest`], so nothing was done.
    Declined(Statistics),
    Collected(Statistics, Vec<Handed>),
    Probed(Vec<PackedBatch>),
}

impl Reply {
    /// How many postings leave the group with it.
    pub fn postings_moved(&self) -> usize {
        match self {
            Reply::Visited { outcome: Outcome::Onward(batch), .. } => batch.len(),
            Reply::Collected(_, handed) => handed.iter().map(|handed| handed.postings.len()).sum(),
            Reply::Probed(found) => found.iter().map(PackedBatch::len).sum(),
            _ => 0,
        }
    }
}

/// The part of a drive's range that it did not get to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rest {
    pub range: Range<Seq>,
    /// Ascending seqs that would cut it into about a step's work each.
    pub cuts: Vec<Seq>,
}

/// What a group says of the lists that it was asked to measure. It is exact at the search's epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// For each term of each list, how many documents have it.
    pub lists: Vec<(ListId, SmallVec<[u64; 1]>)>,
    /// The totals of the fields in which those lists are scored.
    pub fields: Vec<(FieldId, FieldStatistics)>,
}

impl Statistics {
    /// A list's live postings. A document counts once for each of the terms that it has.
    pub fn length(&self, list: ListId) -> Option<u64> {
        let (_, counts) = self.lists.iter().find(|(id, _)| *id == list)?;
        Some(counts.iter().copied().fold(0, u64::saturating_add))
    }

    /// Completes the terms of a score that these statistics are about.
    pub fn weigh(&self, score: &mut Score) {
        let totals = |field| self.fields.iter().find(|(id, _)| *id == field).map(|(_, totals)| *totals);
        score.weigh(&|term| self.length(term.list).zip(totals(term.field)));
    }
}

/// One stop on a trip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub task: Arc<Task>,
    pub progress: Progress,
    pub source: Source,
    /// The lists to consult here, in this order.
    pub lists: Vec<List>,
    /// Whether this is the last stop, which harvests the matches.
    pub last: bool,
}

/// What all the visits of a trip have in common. A scored term is weighed at the first that measures its list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub condition: Condition,
    pub score: Score,
    pub sort: Vec<SortKey>,
    pub after: Option<Vec<Option<Value>>>,
    /// How many of the best hits are wanted: the page and all before it.
    pub depth: usize,
    /// What is counted over all matches.
    pub aggregations: Vec<Counted>,
}

/// An aggregation, as a group needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted {
    pub column: ColumnId,
    /// What to do with its numbers, which are of this kind. Otherwise each value has a bucket.
    pub arithmetic: Option<(FieldKind, Arithmetic)>,
    /// A keyword that every match has in the column. Where no row has two, that tells the buckets.
    pub required: Option<String>,
}

impl Counted {
    pub fn new(schema: &Schema, aggregation: &Aggregation, condition: &Condition) -> Counted {
        let arithmetic = match aggregation {
            Aggregation::Terms(_) => None,
            Aggregation::Numbers(field, arithmetic) => Some((schema.field(*field).kind, arithmetic.clone())),
        };
        let column = aggregation.field().column();
        let required = condition.clauses().iter().find_map(|clause| match clause {
            Condition::Column { column: tested, predicate, .. } if *tested == column => match &**predicate {
                Predicate::Keywords(keywords) if keywords.len() == 1 => Some(keywords[0].clone()),
                _ => None,
            },
            _ => None,
        });
        Counted { column, arithmetic, required }
    }
}

/// How far the search had come when the trip began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// How many more matches must be counted. Past that, only the page matters.
    pub uncounted: u64,
    /// The hit to beat, once the page is full.
    pub bar: Option<Hit>,
    /// The harvest is to name its matches if there are fewer than this.
    pub name_below: usize,
}

/// Where a visit's candidates come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Drive(Drive),
    Carried(PackedBatch),
}

/// Takes candidates from one of the visit's lists, the newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drive {
    /// The driver is the shortest of this many of the first lists. Any that is not measured counts as empty.
    pub rivals: usize,
    /// If set, a longer driver is declined, since another group may have a shorter one.
    pub longest: Option<u64>,
    pub range: Range<Seq>,
    /// About how many postings to read.
    pub budget: u32,
    /// That of the steps which go on where this one stops.
    pub later_budget: u32,
    /// Matches of earlier passes, which are not candidates.
    pub skip: PackedSeqs,
}

/// A list, as its group needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub id: ListId,
    pub terms: Terms,
    /// Whether frequencies matter, and not only presence.
    pub scored: bool,
    /// Whether its [`Statistics`] are wanted.
    pub measure: bool,
    /// If set, the postings of this term are read in place of the list's, of which they are a part.
    pub narrowed_to: Option<Term>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// The candidates for the next stop.
    Onward(PackedBatch),
    Harvest(Harvest),
}

/// What one trip adds to the result.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Harvest {
    /// The number of matches. It may fall short once it has reached [`Progress::uncounted`].
    pub count: u64,
    /// The best matches that clear the bar, in order.
    pub hits: Vec<Hit>,
    /// The best score that was seen, if scores lead the order.
    pub max_score: Option<f32>,
    /// For each aggregation, every value that a match has.
    pub buckets: Vec<Buckets>,
    /// All the matches. See [`Progress::name_below`].
    pub matches: Option<PackedSeqs>,
}

/// Decodes a field through which a type contains itself, so that evaluating it cannot overflow the stack.
pub fn nested<'de, T: Deserialize<'de>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    /// Above anything that a query within the gateway's own limit compiles to.
    const MAX_DEPTH: u32 = 400;
    thread_local!(static DEPTH: Cell<u32> = const { Cell::new(0) });

    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(de::Error::custom("a search step is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let value = T::deserialize(deserializer);
    DEPTH.set(depth);
    value
}

//! The order of hits: exactly, and as one number that is cheap to compute and to bound.

use epochal_model::{Hit, Seq, SortBy, SortKey, Value, number};
use foldhash::{HashSet, HashSetExt};
use std::cmp::Ordering;

/// A document's first sort value, such that a higher merit always comes earlier. Equal merits mean equal values,
/// except for keywords, of which only the first bytes count.
pub type Merit = i128;

pub fn number_merit(key: &SortKey, number: Option<i64>) -> Merit {
    match number {
        Some(number) => directed(key, number.into()),
        None if key.missing_first => Merit::MAX,
        None => Merit::MIN,
    }
}

pub fn keyword_merit(key: &SortKey, keyword: &[u8]) -> Merit {
    let mut prefix = [0; 16];
    prefix[1..].iter_mut().zip(keyword).for_each(|(to, from)| *to = *from);
    directed(key, Merit::from_be_bytes(prefix))
}

pub fn value_merit(key: &SortKey, value: &Option<Value>) -> Merit {
    match value {
        Some(Value::Keyword(keyword)) => keyword_merit(key, keyword.as_bytes()),
        Some(Value::Number(number)) => number_merit(key, Some(*number)),
        None => number_merit(key, None),
    }
}

fn directed(key: &SortKey, merit: Merit) -> Merit {
    if key.descending { merit } else { -merit }
}

/// A score as a sort value.
pub fn score_number(score: f64) -> i64 {
    number::from_f64(f64::from(score as f32))
}

/// Whether the best scores come first, so that a bound on the score is a bound on the merit.
pub fn is_led_by_score(sort: &[SortKey]) -> bool {
    matches!(sort, [SortKey { by: SortBy::Score, descending: true, .. }, ..])
}

/// Whether hits that tie on the first key go by seq, the newest first.
pub fn ties_go_by_seq(sort: &[SortKey]) -> bool {
    matches!(sort, [_] | [_, SortKey { by: SortBy::Seq, descending: true, .. }, ..])
}

/// `Less` if `a` comes first.
pub fn compare_values(sort: &[SortKey], a: &[Option<Value>], b: &[Option<Value>]) -> Ordering {
    let by_key = sort.iter().zip(a.iter().zip(b)).map(|(key, pair)| match pair {
        (Some(a), Some(b)) if key.descending => b.cmp(a),
        (Some(a), Some(b)) => a.cmp(b),
        (a, b) if key.missing_first => a.is_some().cmp(&b.is_some()),
        (a, b) => b.is_some().cmp(&a.is_some()),
    });
    by_key.into_iter().find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// `Less` if `a` comes first.
pub fn compare_hits(sort: &[SortKey], a: &Hit, b: &Hit) -> Ordering {
    compare_values(sort, &a.sort, &b.sort).then(b.seq.cmp(&a.seq))
}

/// The least that a candidate needs to enter the page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bar {
    pub merit: Merit,
    /// The oldest version that may enter with just that merit.
    pub seq: Seq,
}

impl Bar {
    /// Lets everything pass.
    pub const NONE: Bar = Bar { merit: Merit::MIN, seq: 0 };

    /// What it takes to come before this hit.
    pub fn of(sort: &[SortKey], hit: &Hit) -> Bar {
        let (Some(key), Some(value)) = (sort.first(), hit.sort.first()) else { return Bar::NONE };
        let settled_by_seq = ties_go_by_seq(sort) && !matches!(value, Some(Value::Keyword(_)));
        Bar { merit: value_merit(key, value), seq: if settled_by_seq { hit.seq.saturating_add(1) } else { 0 } }
    }

    pub fn admits(self, merit: Merit, seq: Seq) -> bool {
        (merit, seq) >= (self.merit, self.seq)
    }
}

/// The best hits so far.
pub struct Page<'a> {
    sort: &'a [SortKey],
    depth: usize,
    hits: Vec<Hit>,
    /// How many of the first hits are in order. The others came later.
    settled: usize,
    /// Whether a document may come again with other sort values.
    has_revisions: bool,
}

impl<'a> Page<'a> {
    /// A page of up to this depth is sorted after every change.
    const SHALLOW: usize = 128;

    pub fn new(sort: &'a [SortKey], depth: usize) -> Page<'a> {
        Page { sort, depth, hits: Vec::new(), settled: 0, has_revisions: false }
    }

    /// A page on which a document that comes with different sort values keeps the best of them.
    pub fn with_revisions(sort: &'a [SortKey], depth: usize) -> Page<'a> {
        Page { has_revisions: true, ..Page::new(sort, depth) }
    }

    /// Takes in more hits. One that is here already, as when two passes found it, is kept once.
    pub fn merge(&mut self, hits: impl IntoIterator<Item = Hit>) {
        self.hits.extend(hits);
        // Sorting a deep page for every few hits would take quadratic time, and a bar that lags is merely lenient.
        if self.hits.len() - self.settled > self.depth.saturating_sub(Page::SHALLOW) / 2
            && self.hits.len() >= self.depth
        {
            self.settle();
        }
    }

    /// A hit that is known to have a full page at or before it.
    pub fn bar(&self) -> Option<&Hit> {
        self.hits[..self.settled].get(self.depth.checked_sub(1)?)
    }

    /// In order.
    pub fn into_hits(mut self) -> Vec<Hit> {
        self.settle();
        self.hits
    }

    fn settle(&mut self) {
        self.hits.sort_by(|a, b| compare_hits(self.sort, a, b));
        if self.has_revisions {
            let mut seen = HashSet::with_capacity(self.hits.len());
            self.hits.retain(|hit| seen.insert(hit.seq));
        } else {
            self.hits.dedup_by_key(|hit| hit.seq);
        }
        self.hits.truncate(self.depth);
        self.settled = self.hits.len();
    }
}

//! The order of hits: exactly, and by a normalized key that is cheap to compute and to bound.

use epochal_model::{Hit, Seq, SortBy, SortKey, Value, number};
use foldhash::{HashSet, HashSetExt};
use std::cmp::{Ordering, Reverse};

/// Hits that are in more sorted runs than this are first sorted by their normalized keys.
const MAX_RUNS_MERGED: usize = 64;

/// A document's first sort value, as a number that is higher for those that come earlier. Equal keys mean equal values,
/// except for keywords, of which only the first bytes count.
pub type NormalizedKey = i128;

#[inline]
pub fn number_key(by: &SortKey, number: Option<i64>) -> NormalizedKey {
    match number.or(by.stand_in.0) {
        Some(number) => directed(by, number.into()),
        None if by.missing_first => NormalizedKey::MAX,
        None => NormalizedKey::MIN,
    }
}

#[inline]
pub fn score_key(by: &SortKey, score: f64) -> NormalizedKey {
    number_key(by, Some(score_number(score)))
}

#[inline]
pub fn seq_key(by: &SortKey, seq: Seq) -> NormalizedKey {
    number_key(by, Some(seq.try_into().unwrap_or(i64::MAX)))
}

pub fn keyword_key(by: &SortKey, keyword: &[u8]) -> NormalizedKey {
    let mut prefix = [0; 16];
    prefix[1..].iter_mut().zip(keyword).for_each(|(to, from)| *to = *from);
    directed(by, NormalizedKey::from_be_bytes(prefix))
}

pub fn value_key(by: &SortKey, value: &Option<Value>) -> NormalizedKey {
    match value {
        Some(Value::Keyword(keyword)) => keyword_key(by, keyword.as_bytes()),
        Some(Value::Number(number)) => number_key(by, Some(*number)),
        None => number_key(by, None),
    }
}

#[inline]
fn directed(by: &SortKey, key: NormalizedKey) -> NormalizedKey {
    if by.descending { key } else { -key }
}

/// A score as a sort value.
#[inline]
pub fn score_number(score: f64) -> i64 {
    number::from_f64(f64::from(score as f32))
}

/// Whether the best scores come first, so that a bound on the score is a bound on the key.
pub fn is_led_by_score(sort: &[SortKey]) -> bool {
    matches!(sort, [SortKey { by: SortBy::Score, descending: true, .. }, ..])
}

/// Whether hits that tie on the first value go by seq or by `_seq_no`, the newest first.
pub fn ties_go_by_seq(sort: &[SortKey]) -> bool {
    matches!(sort, [_] | [_, SortKey { by: SortBy::Seq | SortBy::SeqNo, descending: true, .. }, ..])
}

/// Whether it is by `_seq_no`. A posting's seq is then only an upper bound of its place among them.
pub fn ties_go_by_seq_no(sort: &[SortKey]) -> bool {
    matches!(sort, [_, SortKey { by: SortBy::SeqNo, descending: true, .. }, ..])
}

/// `Less` if `a` comes first.
pub fn compare_values(sort: &[SortKey], a: &[Option<Value>], b: &[Option<Value>]) -> Ordering {
    let by_key = sort.iter().zip(a.iter().zip(b)).map(|(key, pair)| match pair {
        (Some(a), Some(b)) if key.descending => b.cmp(a),
        (Some(a), Some(b)) => a.cmp(b),
        (a, b) => value_key(key, b).cmp(&value_key(key, a)),
    });
    by_key.into_iter().find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// `Less` if `a` comes first.
pub fn compare_hits(sort: &[SortKey], a: &Hit, b: &Hit) -> Ordering {
    compare_values(sort, &a.sort, &b.sort).then(b.seq.cmp(&a.seq))
}

/// The least that a match needs to be competitive, that is, to have a chance of a place in the top k.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Threshold {
    pub key: NormalizedKey,
    /// No older version is competitive with just that key.
    pub seq: Seq,
}

impl Threshold {
    /// Admits everything.
    pub const NONE: Threshold = Threshold { key: NormalizedKey::MIN, seq: 0 };

    /// What it takes to come before this hit.
    pub fn of(sort: &[SortKey], hit: &Hit) -> Threshold {
        let (Some(by), Some(value)) = (sort.first(), hit.sort.first()) else { return Threshold::NONE };
        let is_settled_by_seq = ties_go_by_seq(sort) && !matches!(value, Some(Value::Keyword(_)));
        let seq = match hit.sort.get(1) {
            Some(&Some(Value::Number(seq_no))) if ties_go_by_seq_no(sort) => seq_no as Seq,
            _ => hit.seq,
        };
        Threshold { key: value_key(by, value), seq: if is_settled_by_seq { seq.saturating_add(1) } else { 0 } }
    }

    #[inline]
    pub fn admits(self, key: NormalizedKey, seq: Seq) -> bool {
        (key, seq) >= (self.key, self.seq)
    }

    /// The lowest key that is competitive for some version up to `newest`.
    #[inline]
    pub fn least_key(self, newest: Seq) -> NormalizedKey {
        self.key.saturating_add((newest < self.seq).into())
    }
}

/// The best hits so far. A document that comes again keeps the best of its sort values.
pub struct TopHits<'a> {
    sort: &'a [SortKey],
    depth: usize,
    hits: Vec<Hit>,
    bytes: usize,
    is_settled: bool,
}

impl<'a> TopHits<'a> {
    /// For the first so many.
    pub fn new(sort: &'a [SortKey], depth: usize) -> TopHits<'a> {
        TopHits { sort, depth, hits: Vec::new(), bytes: 0, is_settled: true }
    }

    /// Takes some more.
    pub fn add(&mut self, hits: impl IntoIterator<Item = Hit>) {
        let before = self.hits.len();
        self.hits.extend(hits.into_iter().inspect(|hit| self.bytes += hit.bytes()));
        self.is_settled &= self.hits.len() == before;
        if self.hits.len() / 4 > self.depth {
            self.settle();
        }
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The last of the top k, if there are so many.
    pub fn last(&mut self) -> Option<&Hit> {
        self.settle();
        self.hits.get(self.depth.checked_sub(1)?)
    }

    /// In order.
    pub fn into_hits(mut self) -> Vec<Hit> {
        self.settle();
        self.hits
    }

    fn settle(&mut self) {
        if std::mem::replace(&mut self.is_settled, true) {
            return;
        }
        let mut ends_of_runs = self.hits.windows(2).filter(|pair| compare_hits(self.sort, &pair[0], &pair[1]).is_gt());
        if ends_of_runs.nth(MAX_RUNS_MERGED).is_some() {
            // That leaves few out of order, if any, and moves each hit only once.
            let key = |hit: &Hit, place: usize| Some(value_key(self.sort.get(place)?, hit.sort.get(place)?));
            self.hits
                .sort_by_cached_key(|hit| Reverse((key(hit, 0).unwrap_or(0), key(hit, 1).unwrap_or(hit.seq.into()))));
        }
        self.hits.sort_by(|a, b| compare_hits(self.sort, a, b));
        // In an order by nearness, each posting is a hit of its own.
        if !matches!(self.sort.first(), Some(SortKey { by: SortBy::Nearness(_), .. })) {
            let mut seen = HashSet::with_capacity(self.hits.len());
            self.hits.retain(|hit| seen.insert(hit.seq));
        }
        self.hits.truncate(self.depth);
        self.bytes = self.hits.iter().map(Hit::bytes).sum();
    }
}

//! How many matches have each value of a column.
//!
//! A facet may have thousands of values in every part and every step, of which the client gets a few. So they stay
//! bytes in one sorted buffer, which merges without hashing or allocating, and only those few become [`Value`]s.

use crate::arithmetic::Summary;
use crate::tree::Tally;
use epochal_compat::Since;
use epochal_model::{
    Aggregated, Aggregation, Arithmetic, Branch, Bucket, BucketOrder, TermsAggregation, TermsResult, Value, number,
};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// A key is one of these, and then bytes that sort as the value does.
const NUMBER: u8 = 0;
const KEYWORD: u8 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Buckets {
    /// One after another, ascending.
    keys: Vec<u8>,
    /// The length of each key, and its count.
    counts: Vec<(usize, u64)>,
    /// What statistics have in place of those.
    pub summary: Option<Box<Summary>>,
    /// And what a tree has.
    pub tally: Since<8, Option<Box<Tally>>>,
}

impl Buckets {
    /// From distinct numbers, which ascend.
    pub fn of_numbers(counts: impl IntoIterator<Item = (i64, u64)>) -> Buckets {
        let mut buckets = Buckets::default();
        for (number, count) in counts {
            buckets.push(count, |key| key.extend([NUMBER].into_iter().chain((number ^ i64::MIN).to_be_bytes())));
        }
        buckets
    }

    /// From keywords in any order, each of which `spell` appends to a buffer. Those that are the same are added up.
    pub fn of_keywords<K>(
        counts: impl IntoIterator<Item = (K, u64)>,
        mut spell: impl FnMut(K, &mut Vec<u8>),
    ) -> Buckets {
        let mut buckets = Buckets::default();
        for (keyword, count) in counts {
            buckets.push(count, |key| {
                key.push(KEYWORD);
                spell(keyword, key);
            });
        }
        if buckets.iter().is_sorted_by(|a, b| a.0 < b.0) {
            return buckets;
        }
        let mut entries: Vec<_> = buckets.iter().collect();
        entries.sort_unstable();
        let mut sorted = Buckets::default();
        for same in entries.chunk_by(|a, b| a.0 == b.0) {
            sorted.copy((same[0].0, same.iter().map(|entry| entry.1).fold(0, u64::saturating_add)));
        }
        sorted
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.keys.len() + size_of_val(&self.counts[..]) + self.tally.0.as_deref().map_or(0, Tally::bytes)
    }

    pub fn merge(&mut self, other: Buckets) {
        if let Some(theirs) = other.tally.0 {
            return self.tally.0.get_or_insert_with(|| theirs.emptied().into()).merge(*theirs);
        }
        if let Some(theirs) = other.summary {
            return self.summary.get_or_insert_default().merge(*theirs);
        }
        if other.counts.is_empty() {
            return;
        }
        if self.counts.is_empty() && self.summary.is_none() {
            *self = other;
            return;
        }
        let mut sum = Buckets {
            keys: Vec::with_capacity(self.keys.len()),
            counts: Vec::with_capacity(self.counts.len()),
            summary: self.summary.take(),
            tally: Since(None),
        };
        let mut theirs = other.iter().peekable();
        for (key, mut count) in self.iter() {
            while let Some(&entry) = theirs.peek() {
                match entry.0.cmp(key) {
                    Ordering::Less => sum.copy(entry),
                    Ordering::Equal => {
                        count = count.saturating_add(entry.1);
                        theirs.next();
                        break;
                    }
                    Ordering::Greater => break,
                }
                theirs.next();
            }
            sum.copy((key, count));
        }
        theirs.for_each(|entry| sum.copy(entry));
        *self = sum;
    }

    pub fn result(&self, aggregation: &Aggregation) -> Aggregated {
        let keyed = |(key, count)| match value(key) {
            Value::Number(key) => Some((number::to_f64(key), count)),
            Value::Keyword(_) => None,
        };
        match aggregation {
            Aggregation::Terms(terms) => Aggregated::Terms(self.first(terms)),
            Aggregation::Distinct(_) => Aggregated::Distinct(self.counts.len() as u64),
            Aggregation::Numbers(_, Arithmetic::Stats) => {
                Aggregated::Stats(self.summary.as_deref().and_then(Summary::stats))
            }
            Aggregation::Tree(branch) => self.of_tree(0, branch),
            Aggregation::Scripted(_, inner) => self.result(inner),
            Aggregation::Objects(levels, Some(inner)) => match &**inner {
                Aggregation::Tree(branch) => self.of_tree(2 * levels.len(), branch),
                inner => self.result(inner),
            },
            Aggregation::Numbers(..) | Aggregation::Objects(_, None) => {
                Aggregated::Counts(self.iter().filter_map(keyed).collect())
            }
        }
    }

    fn of_tree(&self, first: usize, branch: &Branch) -> Aggregated {
        self.tally.0.as_ref().map_or(Aggregated::Tree(Some(Vec::new())), |tally| tally.result(first, branch))
    }

    /// The buckets that the aggregation asks for.
    fn first(&self, aggregation: &TermsAggregation) -> TermsResult {
        let all = self.iter().map(|(_, count)| count).fold(0, u64::saturating_add);
        let mut entries: Vec<_> =
            self.iter().enumerate().filter(|(_, (_, count))| *count >= aggregation.min_count).collect();
        let order =
            |&(a_place, (_, a)): &(usize, (&[u8], u64)), &(b_place, (_, b)): &(usize, (&[u8], u64))| match aggregation
                .order
            {
                BucketOrder::CountDescending => (b, a_place).cmp(&(a, b_place)),
                BucketOrder::CountAscending => (a, a_place).cmp(&(b, b_place)),
                BucketOrder::ValueAscending => a_place.cmp(&b_place),
                BucketOrder::ValueDescending => b_place.cmp(&a_place),
            };
        if entries.len() > aggregation.size {
            entries.select_nth_unstable_by(aggregation.size, order);
            entries.truncate(aggregation.size);
        }
        entries.sort_unstable_by(order);
        let buckets: Vec<_> =
            entries.into_iter().map(|(_, (key, count))| Bucket { value: value(key), count }).collect();
        let others = buckets.iter().fold(all, |others, bucket| others.saturating_sub(bucket.count));
        TermsResult { buckets, others }
    }

    fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut keys = &self.keys[..];
        self.counts.iter().map_while(move |&(len, count)| Some((keys.split_off(..len)?, count)))
    }

    fn push(&mut self, count: u64, write_key: impl FnOnce(&mut Vec<u8>)) {
        let start = self.keys.len();
        write_key(&mut self.keys);
        self.counts.push((self.keys.len() - start, count));
    }

    fn copy(&mut self, (key, count): (&[u8], u64)) {
        self.push(count, |keys| keys.extend_from_slice(key));
    }
}

fn value(key: &[u8]) -> Value {
    let bytes = key.get(1..).unwrap_or_default();
    match (key.first(), bytes.try_into()) {
        (Some(&NUMBER), Ok(bytes)) => Value::Number(i64::from_be_bytes(bytes) ^ i64::MIN),
        _ => Value::Keyword(String::from_utf8_lossy(bytes).into()),
    }
}

//! Searches by looking at every document. It shares no code with the engine or the analyzer.

use epochal_model::{
    Bucket, BucketOrder, FieldId, FieldKind, Found, Hit, Query, Schema, Search, Seq, Slot, SortBy, SortMode,
    TermsAggregation, TermsResult, Total, Value, length, number,
};
use std::cell::RefCell;
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

/// A document's values, by field. Those of a text field are its words.
pub type Fields = Vec<Vec<Value>>;

/// The live documents, by id.
pub type Collection = BTreeMap<String, (Seq, Arc<Fields>)>;

pub fn search(schema: &Schema, collection: &Collection, search: &Search) -> Found {
    let naive = Naive { schema, collection, statistics: RefCell::default() };
    let matches: Vec<_> = (collection.iter())
        .filter_map(|(id, (seq, fields))| Some((id, *seq, &**fields, naive.score(&search.query, 1.0, id, fields)?)))
        .collect();

    let hit = |&(id, seq, fields, score): &(&String, Seq, &Fields, f64)| {
        let values = search.sort.iter().map(|key| match key.by {
            SortBy::Score => Some(Value::Number(number::from_f64(f64::from(score as f32)))),
            SortBy::Seq => Some(Value::Number(seq as i64)),
            SortBy::Field(field, SortMode::Min) => fields[usize::from(field.0)].iter().min().cloned(),
            SortBy::Field(field, SortMode::Max) => fields[usize::from(field.0)].iter().max().cloned(),
        });
        Hit { seq, slot: Slot::of(id), sort: values.collect() }
    };
    let mut hits: Vec<Hit> = matches.iter().map(hit).collect();
    hits.retain(|hit| search.after.as_ref().is_none_or(|after| compare(search, &hit.sort, after).is_gt()));
    hits.sort_by(|a, b| compare(search, &a.sort, &b.sort).then(b.seq.cmp(&a.seq)));
    let hits: Vec<Hit> = hits.into_iter().skip(search.from).take(search.size).collect();

    let has_max_score = search.sort[0].by == SortBy::Score && search.sort[0].descending && !hits.is_empty();
    let count = matches.len() as u64;
    Found {
        total: if count > search.count_up_to { Total::MoreThan(search.count_up_to) } else { Total::Exactly(count) },
        hits,
        max_score: matches.iter().map(|found| found.3 as f32).reduce(f32::max).filter(|_| has_max_score),
        aggregations: search.aggregations.iter().map(|it| aggregate(it, matches.iter().map(|found| found.2))).collect(),
    }
}

fn compare(search: &Search, a: &[Option<Value>], b: &[Option<Value>]) -> Ordering {
    for (key, (a, b)) in search.sort.iter().zip(a.iter().zip(b)) {
        let order = match (a, b) {
            _ if a == b => continue,
            (None, _) | (_, None) if a.is_none() == key.missing_first => Ordering::Less,
            (None, _) | (_, None) => Ordering::Greater,
            _ if key.descending => b.cmp(a),
            _ => a.cmp(b),
        };
        return order;
    }
    Ordering::Equal
}

fn aggregate<'a>(aggregation: &TermsAggregation, matches: impl Iterator<Item = &'a Fields>) -> TermsResult {
    let mut counts: BTreeMap<&Value, u64> = BTreeMap::new();
    for fields in matches {
        for value in BTreeSet::from_iter(&fields[usize::from(aggregation.field.0)]) {
            *counts.entry(value).or_default() += 1;
        }
    }
    let mut buckets: Vec<_> = counts.iter().map(|(&value, &count)| Bucket { value: value.clone(), count }).collect();
    match aggregation.order {
        BucketOrder::CountDescending => buckets.sort_by_key(|bucket| Reverse(bucket.count)),
        BucketOrder::CountAscending => buckets.sort_by_key(|bucket| bucket.count),
        BucketOrder::ValueAscending => {}
        BucketOrder::ValueDescending => buckets.reverse(),
    }
    buckets.retain(|bucket| bucket.count >= aggregation.min_count);
    buckets.truncate(aggregation.size);
    let others = counts.values().sum::<u64>() - buckets.iter().map(|bucket| bucket.count).sum::<u64>();
    TermsResult { buckets, others }
}

struct Naive<'a> {
    schema: &'a Schema,
    collection: &'a Collection,
    /// Each scored term's rarity and its field's mean length.
    statistics: RefCell<BTreeMap<(FieldId, &'a str), [f32; 2]>>,
}

impl<'a> Naive<'a> {
    /// `None` if the document does not match.
    fn score(&self, query: &'a Query, boost: f32, id: &String, fields: &Fields) -> Option<f64> {
        let values = |field: &FieldId| fields[usize::from(field.0)].iter();
        let words =
            |field| values(field).filter_map(|value| if let Value::Keyword(it) = value { Some(it) } else { None });
        let numbers =
            |field| values(field).filter_map(|value| if let Value::Number(it) = value { Some(it) } else { None });
        let matches = match query {
            Query::All => true,
            Query::None => false,
            Query::Term(field, word) if self.schema.field(*field).indexed => {
                let frequency = words(field).filter(|other| *other == word).count();
                return (frequency > 0).then(|| self.bm25(*field, word, boost, frequency, values(field).len()).into());
            }
            Query::Term(field, word) => words(field).any(|other| other == word),
            Query::Terms(field, wanted) => words(field).any(|word| wanted.contains(word)),
            Query::TermRange(field, from, to) => words(field).any(|word| (from.as_ref(), to.as_ref()).contains(&word)),
            Query::Numbers(field, wanted) => numbers(field).any(|number| wanted.contains(number)),
            Query::NumberRange(field, low, high) => numbers(field).any(|number| (low..=high).contains(&number)),
            Query::Exists(field) => values(field).len() > 0,
            Query::Ids(ids) => ids.contains(id),
            Query::Constant(inner) => self.score(inner, boost, id, fields).is_some(),
            Query::Boost(inner, factor) => return self.score(inner, boost * factor, id, fields),
            Query::Bool(clauses) => {
                let scores = |queries: &'a [Query]| queries.iter().map(|query| self.score(query, boost, id, fields));
                let must: Vec<f64> = scores(&clauses.must).collect::<Option<_>>()?;
                let should: Vec<f64> = scores(&clauses.should).flatten().collect();
                let matches = should.len() >= clauses.minimum_should_match
                    && scores(&clauses.filter).all(|score| score.is_some())
                    && scores(&clauses.must_not).all(|score| score.is_none());
                return matches.then(|| must.iter().chain(&should).fold(0.0, |sum, score| sum + score));
            }
        };
        matches.then_some(boost.into())
    }

    /// With Lucene's own roundings, so that the engine's scores can be compared exactly.
    fn bm25(&self, field: FieldId, word: &'a str, boost: f32, frequency: usize, words: usize) -> f32 {
        let is_text = self.schema.field(field).kind == FieldKind::Text;
        let [rarity, mean] = *self.statistics.borrow_mut().entry((field, word)).or_insert_with(|| {
            let (mut documents, mut holders, mut total) = (0.0, 0.0, 0.0);
            for values in self.collection.values().map(|(_, fields)| &fields[usize::from(field.0)]) {
                documents += f64::from(!values.is_empty());
                holders += f64::from(values.iter().any(|value| matches!(value, Value::Keyword(it) if it == word)));
                total += if is_text { values.len() } else { BTreeSet::from_iter(values).len() } as f64;
            }
            [libm::log(1.0 + (documents - holders + 0.5) / (holders + 0.5)) as f32, (total / documents) as f32]
        });
        let (frequency, words) =
            if is_text { (frequency, length::decode(length::encode(words as u32))) } else { (1, 1) };
        let inverse_norm = 1.0 / (1.2 * (0.25 + 0.75 * words as f32 / mean));
        boost * rarity - boost * rarity / (1.0 + frequency as f32 * inverse_norm)
    }
}

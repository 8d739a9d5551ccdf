//! Searches by looking at every document. It shares no code with the engine or the analyzer.

use super::scripts;
use epochal_model::{
    Aggregated, Aggregation, Arithmetic, BoostMode, Bucket, BucketOrder, Curve, DistanceMode, FieldId, FieldKind,
    Formula, Found, Function, FunctionScore, Fuzzy, GeoPoint, Hit, LoosePhrase, Modifier, Origin, Query, Reading,
    Reduction, Schema, ScoreMode, Search, Seq, Similarity, Slot, SortBy, SortMode, Stats, Stretch, Symbol,
    TermsAggregation, TermsResult, Total, Value, WeightedFunction, length, number,
};
use std::cell::RefCell;
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

/// A document's values, by field, and then likewise those of each of its nested objects. Those of a text field are its words.
pub type Fields = Vec<Vec<Value>>;

/// The live documents, by id.
pub type Collection = BTreeMap<String, (Seq, Arc<Fields>)>;

pub fn search(schema: &Schema, collection: &Collection, seq_nos: &BTreeMap<Seq, Seq>, search: &Search) -> Found {
    let naive = Naive {
        schema,
        collection,
        seq_nos,
        similarities: schema.fields.iter().map(|field| schema.similarity(field)).collect(),
        statistics: RefCell::default(),
        spellings: RefCell::default(),
        dictionaries: RefCell::default(),
    };
    let matches: Vec<_> = (collection.iter())
        .filter_map(|(id, (seq, fields))| Some((id, *seq, &**fields, naive.score(&search.query, 1.0, id, fields)?)))
        .collect();

    let hit = |&(id, seq, fields, score): &(&String, Seq, &Fields, f64)| {
        let values = search.sort.iter().map(|key| match key.by {
            SortBy::Score => Some(Value::Number(number::from_f64(f64::from(score as f32)))),
            SortBy::Nearness(_) => unreachable!("only the engine makes it"),
            SortBy::Distance(sort) => {
                let mut points = numbers_of(fields, sort.field);
                points.sort_unstable();
                sort.value(&points).map(|distance| Value::Number(number::from_f64(distance)))
            }
            SortBy::Seq => Some(Value::Number(seq as i64)),
            SortBy::SeqNo => Some(Value::Number(naive.seq_no(id) as i64)),
            SortBy::Field(field, SortMode::Min) => fields[usize::from(field.0)].iter().min().cloned(),
            SortBy::Field(field, SortMode::Max) => fields[usize::from(field.0)].iter().max().cloned(),
            SortBy::Script(ref script) => Some(Value::Number(number::from_f64(run(script, fields, 0.0)))),
            SortBy::Objects(ref sort) => {
                let chosen =
                    naive.objects(fields).filter(|it| naive.score(&sort.levels[0].filter, 1.0, id, it).is_some());
                let values = chosen.flat_map(|object| &object[usize::from(sort.field.0)]);
                if sort.reduction == Reduction::Min { values.min() } else { values.max() }.cloned()
            }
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
        let [a, b] = [a, b].map(|value| value.clone().or(key.stand_in.0.map(Value::Number)));
        let order = match (&a, &b) {
            _ if a == b => continue,
            (None, _) | (_, None) if a.is_none() == key.missing_first => Ordering::Less,
            (None, _) | (_, None) => Ordering::Greater,
            _ if key.descending => b.cmp(&a),
            _ => a.cmp(&b),
        };
        return order;
    }
    Ordering::Equal
}

fn aggregate<'a>(aggregation: &Aggregation, matches: impl Iterator<Item = &'a Fields>) -> Aggregated {
    let (field, arithmetic) = match aggregation {
        Aggregation::Scripted(..) => unreachable!("no random search has one"),
        Aggregation::Terms(terms) => return Aggregated::Terms(count_terms(terms, matches)),
        Aggregation::Distinct(field) => {
            let values = BTreeSet::from_iter(matches.flat_map(|fields| &fields[usize::from(field.0)]));
            return Aggregated::Distinct(values.len() as u64);
        }
        Aggregation::Numbers(field, arithmetic) => (*field, arithmetic),
        Aggregation::Tree(_) => unreachable!("each bucket is a search of its own"),
        Aggregation::Objects(..) => unreachable!("no random search has one"),
    };
    let documents: Vec<Vec<i64>> = matches.map(|fields| numbers_of(fields, field)).collect();
    let all = || documents.iter().flatten().copied();
    let count = |key: f64, holds: &dyn Fn(f64) -> bool| {
        let count = documents.iter().filter(|numbers| numbers.iter().any(|&number| holds(number as f64))).count();
        (count > 0).then_some((key, count as u64))
    };
    match arithmetic {
        Arithmetic::Ranges(ranges) => {
            let each = |(key, &(from, to)): (usize, &(f64, f64))| count(key as f64, &|it| (from..to).contains(&it));
            Aggregated::Counts(ranges.iter().enumerate().filter_map(each).collect())
        }
        Arithmetic::Histogram { width, offset } | Arithmetic::RoundedHistogram { width, offset, .. } => {
            let key_of = |number: f64| ((number - offset) / width).floor();
            let mut keys: Vec<f64> = BTreeSet::from_iter(all()).into_iter().map(|it| key_of(it as f64)).collect();
            keys.dedup();
            Aggregated::Counts(keys.into_iter().filter_map(|key| count(key, &|it| key_of(it) == key)).collect())
        }
        Arithmetic::Intervals(starts) => {
            let ends = starts.iter().skip(1).chain([&f64::INFINITY]);
            let each = |(key, (&from, &to)): (usize, (&f64, &f64))| count(key as f64, &|it| (from..to).contains(&it));
            Aggregated::Counts(starts.iter().zip(ends).enumerate().filter_map(each).collect())
        }
        Arithmetic::Frequencies => {
            let mut values = Vec::from_iter(all().map(|number| number as f64));
            values.sort_by(f64::total_cmp);
            Aggregated::Counts(values.chunk_by(f64::eq).map(|run| (run[0], run.len() as u64)).collect())
        }
        Arithmetic::Stats => Aggregated::Stats(all().min().zip(all().max()).map(|(min, max)| Stats {
            count: all().count() as u64,
            min: min as f64,
            max: max as f64,
            sum: all().map(i128::from).sum::<i128>() as f64,
        })),
    }
}

fn numbers_of(fields: &[Vec<Value>], field: FieldId) -> Vec<i64> {
    let number = |value: &Value| if let Value::Number(number) = value { Some(*number) } else { None };
    fields[usize::from(field.0)].iter().filter_map(number).collect()
}

fn count_terms<'a>(aggregation: &TermsAggregation, matches: impl Iterator<Item = &'a Fields>) -> TermsResult {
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

type Statistics<'a> = BTreeMap<(FieldId, &'a str), [f64; 3]>;
type Spellings<'a> = Vec<(&'a str, f32)>;

struct Naive<'a> {
    schema: &'a Schema,
    collection: &'a Collection,
    /// Those of the versions that were reissued, by their seqs.
    seq_nos: &'a BTreeMap<Seq, Seq>,
    /// By field.
    similarities: Vec<Similarity>,
    /// Each scored term's [counts](Naive::counts).
    statistics: RefCell<Statistics<'a>>,
    /// The words that each fuzzy one stands for, with their likeness.
    spellings: RefCell<Vec<(&'a Fuzzy, Spellings<'a>)>>,
    dictionaries: RefCell<BTreeMap<FieldId, BTreeSet<&'a str>>>,
}

impl<'a> Naive<'a> {
    fn seq_no(&self, id: &str) -> Seq {
        let seq = self.collection[id].0;
        self.seq_nos.get(&seq).copied().unwrap_or(seq)
    }

    fn objects<'f>(&self, fields: &'f [Vec<Value>]) -> impl Iterator<Item = &'f [Vec<Value>]> + use<'f> {
        fields.chunks(self.schema.fields.len()).skip(1)
    }

    /// A field's values in each document, and in each nested object.
    fn column(&self, field: FieldId) -> impl Iterator<Item = &'a Vec<Value>> + use<'a> {
        let width = self.schema.fields.len();
        self.collection.values().flat_map(move |(_, fields)| fields.iter().skip(field.0.into()).step_by(width))
    }

    /// `None` if the document does not match.
    fn score(&self, query: &'a Query, boost: f32, id: &String, fields: &[Vec<Value>]) -> Option<f64> {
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
                return self.bm25(*field, self.statistics(*field, word)?, boost, frequency, fields).map(f64::from);
            }
            Query::Term(field, word) => words(field).any(|other| other == word),
            Query::Terms(field, wanted) => words(field).any(|word| wanted.contains(word)),
            Query::TermRange(field, from, to) => words(field).any(|word| (from.as_ref(), to.as_ref()).contains(&word)),
            Query::Numbers(field, wanted) => numbers(field).any(|number| wanted.contains(number)),
            Query::NumberRange(field, low, high) => numbers(field).any(|number| (low..=high).contains(&number)),
            Query::Within(field, area) => numbers(field).any(|&point| area.contains(point)),
            Query::Exists(field) => values(field).len() > 0,
            Query::Ids(ids) => ids.contains(id),
            Query::Slots(first, last) => (first.0..=last.0).contains(&Slot::of(id).0),
            Query::Constant(inner) => self.score(inner, 1.0, id, fields).is_some(),
            Query::Boost(inner, factor) => return self.score(inner, boost * factor, id, fields),
            Query::Best(options, others) => {
                let scores: Vec<f64> =
                    options.iter().filter_map(|query| self.score(query, boost, id, fields)).collect();
                let best = scores.iter().copied().reduce(f64::max)?;
                let others = f64::from(*others);
                return Some(best * (1.0 - others) + scores.iter().fold(0.0, |sum, score| sum + score) * others);
            }
            Query::FunctionScore(scored) => {
                let (first, last) = if scored.is_boosted_whole { (1.0, boost) } else { (boost, 1.0) };
                let score = self.score(&scored.query, first, id, fields)?;
                let applying = scored.functions.iter().filter(|it| self.score(&it.filter, 1.0, id, fields).is_some());
                let score = combine(scored, score, &applying.collect::<Vec<_>>(), self.seq_no(id), fields);
                let score = if last == 1.0 { score } else { (score * f64::from(last)).min(1e30) };
                return Some(score).filter(|&score| scored.min_score.is_none_or(|min| score as f32 >= min));
            }
            Query::Synonyms(field, wanted) => {
                let times = |word| self.counted(*field, words(field).filter(|other| *other == word).count() as f32);
                let commonest = self.commonest(*field, wanted.iter().map(String::as_str))?;
                return self.formula(*field, commonest, boost, wanted.iter().map(times).sum(), fields).map(f64::from);
            }
            Query::Fuzzy(fuzzy) => {
                let spellings = self.spellings(fuzzy);
                let commonest = self.commonest(fuzzy.field, spellings.iter().map(|&(word, _)| word))?;
                let scores = spellings.iter().filter_map(|&(word, likeness)| {
                    let frequency = words(&fuzzy.field).filter(|other| *other == word).count();
                    self.bm25(fuzzy.field, commonest, boost * likeness.max(0.0), frequency, fields)
                });
                return scores.map(f64::from).reduce(|sum, score| sum + score);
            }
            Query::Phrase(field, stretches) => {
                let text: Vec<&String> = words(field).collect();
                let times = |first: &Reading| {
                    let phrase = [&[vec![first.clone()]], &stretches[1..]].concat();
                    (0..text.len()).filter(|&start| begins_with(&text[start..], &phrase)).count()
                };
                let frequency = stretches[0].iter().map(times).sum();
                let mut words: Vec<&String> = stretches.iter().flatten().flatten().flatten().collect();
                if stretches.iter().any(|stretch| stretch.len() > 1 && stretch.iter().any(|reading| reading.len() > 1))
                {
                    words = Vec::from_iter(BTreeSet::from_iter(words));
                }
                let each: Vec<[f32; 2]> = words.iter().filter_map(|word| self.statistics(*field, word)).collect();
                let together = self.together(*field, &each)?;
                return self.bm25(*field, together, 1.0, frequency, fields).map(|score| f64::from(score * boost));
            }
            Query::Wildcard(wildcard) => words(&wildcard.field).any(|word| fits(word.as_bytes(), &wildcard.symbols)),
            Query::LoosePhrase(loose) if loose.slop > 0 => return self.sloppy_phrase(loose, boost, fields),
            Query::LoosePhrase(loose) => return self.loose_phrase(loose, boost, fields),
            Query::Nearest(_) => unreachable!("the simulation of jobs has the twin of vectors"),
            Query::PhrasePrefix(_) | Query::Completed(_) | Query::Delegated(_) => {
                unreachable!("these are held to OpenSearch's answers")
            }
            Query::Blended(wanted, others) => {
                let counts: Vec<[f64; 3]> = wanted.iter().map(|(field, word, _)| self.counts(*field, word)).collect();
                let held = || counts.iter().filter(|counts| counts[1] > 0.0);
                let ceiling = held().map(|counts| counts[2]).reduce(f64::min)?;
                let commonest = held().map(|counts| counts[1]).reduce(f64::max)?.min(ceiling);
                let score =
                    |((field, word, factor), &[documents, holders, total]): (&(FieldId, String, f32), &[f64; 3])| {
                        let steps =
                            BTreeSet::from_iter(held().filter(|it| it[1] > holders).map(|it| it[1] as u64)).len();
                        let statistics =
                            self.weigh(*field, [documents, (commonest + steps as f64).min(documents), total])?;
                        let frequency =
                            fields[usize::from(field.0)].iter().filter(|it| **it == Value::Keyword(word.clone()));
                        self.bm25(*field, statistics, boost * factor, frequency.count(), fields).map(f64::from)
                    };
                let scores: Vec<f64> = wanted.iter().zip(&counts).filter_map(score).collect();
                let best = scores.iter().copied().reduce(f64::max)?;
                let others = f64::from(*others);
                return Some(best * (1.0 - others) + scores.iter().sum::<f64>() * others);
            }
            Query::WithoutPositions
            | Query::Surveyed(_)
            | Query::Weighed(..)
            | Query::Versions(_)
            | Query::PhraseBound(_)
            | Query::WeighedPhrase(_) => {
                unreachable!("only the engine makes these")
            }
            Query::Script(script) => run(script, fields, 0.0) == 1.0,
            Query::Nested(nested) => {
                let scores = || self.objects(fields).filter_map(|object| self.score(&nested.query, 1.0, id, object));
                let sum = scores().reduce(|sum, score| sum + score)?;
                let score = match nested.score_mode {
                    None => 0.0,
                    Some(Reduction::Min) => scores().reduce(f64::min)?,
                    Some(Reduction::Max) => scores().reduce(f64::max)?,
                    Some(Reduction::Sum) => sum,
                    Some(Reduction::Mean) => sum / scores().count() as f64,
                };
                return Some(score * f64::from(boost));
            }
            Query::Bool(clauses) => {
                let scores = |queries: &'a [Query]| queries.iter().map(|query| self.score(query, boost, id, fields));
                // A boost does not reach a clause that is not scored, where it could decide a `min_score`.
                let passes = |query| self.score(query, 1.0, id, fields).is_some();
                let must: Vec<f64> = scores(&clauses.must).collect::<Option<_>>()?;
                let should: Vec<f64> = scores(&clauses.should).flatten().collect();
                let matches = should.len() >= clauses.minimum_should_match
                    && clauses.filter.iter().all(passes)
                    && !clauses.must_not.iter().any(passes);
                return matches.then(|| must.iter().chain(&should).fold(0.0, |sum, score| sum + score));
            }
        };
        matches.then_some(boost.into())
    }

    /// `None` if no document has the word.
    fn statistics(&self, field: FieldId, word: &'a str) -> Option<[f32; 2]> {
        self.weigh(field, self.counts(field, word))
    }

    /// A word's rarity and its field's mean length.
    fn weigh(&self, field: FieldId, [documents, holders, total]: [f64; 3]) -> Option<[f32; 2]> {
        let Similarity { formula, k1, .. } = self.similarities[usize::from(field.0)];
        let usual = libm::log(1.0 + (documents - holders + 0.5) / (holders + 0.5)) as f32;
        let rarity = match formula {
            Formula::Bm25 => usual,
            Formula::LegacyBm25 => usual * (1.0 + k1),
            Formula::Boolean => 1.0,
        };
        (holders > 0.0).then_some([rarity, (total / documents) as f32])
    }

    /// One whose words all differ. Only Lucene's own steps define its score, so these are they.
    fn sloppy_phrase(&self, loose: &'a LoosePhrase, boost: f32, fields: &[Vec<Value>]) -> Option<f64> {
        let (field, text) = (loose.field, &fields[usize::from(loose.field.0)]);
        // For each word, where the phrase would begin by each of its occurrences.
        let origins = |(place, words): (i64, &Vec<String>)| {
            let own = (0..).zip(text).filter(|(_, value)| matches!(value, Value::Keyword(it) if words.contains(it)));
            VecDeque::from_iter(own.map(|(at, _): (i64, _)| at - place))
        };
        let mut queues = Vec::from_iter((0..).zip(&loose.places).map(origins));
        let mut frequency = 0.0;
        while let Some(mut fronts) = queues.iter().map(|it| it.front().copied()).collect::<Option<Vec<_>>>() {
            let hindmost = queues.iter_mut().min_by_key(|it| it[0])?;
            fronts.sort_unstable();
            let nearest = hindmost.drain(..hindmost.partition_point(|&it| it <= fronts[1])).next_back()?;
            let moves = fronts.last()? - nearest;
            frequency += if moves <= loose.slop.into() { 1.0 / (1.0 + moves as f32) } else { 0.0 };
        }
        let each = Vec::from_iter(loose.places.iter().flatten().filter_map(|word| self.statistics(field, word)));
        let score = self.formula(field, self.together(field, &each)?, 1.0, self.counted(field, frequency), fields)?;
        Some(f64::from(score * boost))
    }

    /// One with a prefix, and without a slop.
    fn loose_phrase(&self, loose: &'a LoosePhrase, boost: f32, fields: &[Vec<Value>]) -> Option<f64> {
        let LoosePhrase { field, ref places, slop: 0, completions: Some(max) } = *loose else { unreachable!() };
        let word = |value: &'a Value| if let Value::Keyword(word) = value { Some(word.as_str()) } else { None };
        let all = self.column(field).flatten();
        let mut dictionaries = self.dictionaries.borrow_mut();
        let dictionary = dictionaries.entry(field).or_insert_with(|| all.filter_map(word).collect());
        let mut places: Vec<Vec<&str>> =
            places.iter().map(|words| words.iter().map(String::as_str).collect()).collect();
        let prefix = places.pop()?[0];
        places
            .push(dictionary.range(prefix..).copied().take_while(|word| word.starts_with(prefix)).take(max).collect());

        let fills =
            |(value, words): (&Value, &Vec<&str>)| matches!(value, Value::Keyword(it) if words.contains(&&**it));
        let runs = fields[usize::from(field.0)].windows(places.len());
        let frequency = runs.filter(|run| run.iter().zip(&places).all(fills)).count();
        let each: Vec<[f32; 2]> = places.iter().flatten().filter_map(|word| self.statistics(field, word)).collect();
        let together = self.together(field, &each)?;
        self.bm25(field, together, 1.0, frequency, fields).map(|score| f64::from(score * boost))
    }

    /// How many documents have the field, how many have the word, and how many words they have in all.
    fn counts(&self, field: FieldId, word: &'a str) -> [f64; 3] {
        let is_text = self.schema.field(field).kind == FieldKind::Text;
        *self.statistics.borrow_mut().entry((field, word)).or_insert_with(|| {
            let mut documents = 0.0;
            let mut holders = 0.0;
            let mut total = 0.0;
            for values in self.column(field) {
                documents += f64::from(!values.is_empty());
                holders += f64::from(values.iter().any(|value| matches!(value, Value::Keyword(it) if it == word)));
                total += if is_text { values.len() } else { BTreeSet::from_iter(values).len() } as f64;
            }
            [documents, holders, total]
        })
    }

    /// The weight of a phrase, from those of its words.
    fn together(&self, field: FieldId, each: &[[f32; 2]]) -> Option<[f32; 2]> {
        let is_boolean = self.similarities[usize::from(field.0)].formula == Formula::Boolean;
        Some([
            if is_boolean { 1.0 } else { each.iter().map(|it| f64::from(it[0])).sum::<f64>() as f32 },
            each.first()?[1],
        ])
    }

    fn commonest(&self, field: FieldId, words: impl Iterator<Item = &'a str>) -> Option<[f32; 2]> {
        words.filter_map(|word| self.statistics(field, word)).min_by(|a, b| a[0].total_cmp(&b[0]))
    }

    fn spellings(&self, fuzzy: &'a Fuzzy) -> Spellings<'a> {
        let mut known = self.spellings.borrow_mut();
        if let Some((_, spellings)) = known.iter().find(|(other, _)| *other == fuzzy) {
            return spellings.clone();
        }
        let all = self.column(fuzzy.field).flatten();
        let (fixed, rest) = fuzzy.word.split_at(fuzzy.fixed);
        let with_likeness = |value: &'a Value| {
            let Value::Keyword(word) = value else { return None };
            let other = word.strip_prefix(fixed)?.as_bytes();
            let edits = (0..=fuzzy.edits).find(|&edits| is_within(rest.as_bytes(), other, edits, fuzzy.swaps))?;
            Some((word.as_str(), 1.0 - f32::from(edits) / word.len().min(fuzzy.word.len()) as f32))
        };
        let mut spellings: Spellings = BTreeSet::from_iter(all).into_iter().filter_map(with_likeness).collect();
        spellings.sort_by(|a, b| b.1.total_cmp(&a.1));
        spellings.truncate(fuzzy.max_words);
        known.push((fuzzy, spellings.clone()));
        spellings
    }

    fn counted(&self, field: FieldId, frequency: f32) -> f32 {
        if self.similarities[usize::from(field.0)].ignores_repeats.0 { frequency.min(1.0) } else { frequency }
    }

    fn bm25(
        &self,
        field: FieldId,
        weight: [f32; 2],
        boost: f32,
        frequency: usize,
        fields: &[Vec<Value>],
    ) -> Option<f32> {
        self.formula(field, weight, boost, self.counted(field, frequency as f32), fields)
    }

    /// With Lucene's own roundings, so that the engine's scores can be compared exactly. `None` at no frequency.
    fn formula(
        &self,
        field: FieldId,
        [rarity, mean]: [f32; 2],
        boost: f32,
        frequency: f32,
        fields: &[Vec<Value>],
    ) -> Option<f32> {
        let (counted, words) = match self.schema.field(field).kind {
            FieldKind::Text => (frequency, length::decode(length::encode(fields[usize::from(field.0)].len() as u32))),
            _ => (1.0, 1),
        };
        let Similarity { k1, b, has_norms, .. } = self.similarities[usize::from(field.0)];
        let words = if has_norms { words } else { 1 };
        let inverse_norm = 1.0 / (k1 * (1.0 - b + b * words as f32 / mean));
        (frequency > 0.0).then(|| boost * rarity - boost * rarity / (1.0 + counted * inverse_norm))
    }
}

fn fits(word: &[u8], symbols: &[Symbol]) -> bool {
    match (word, symbols) {
        (_, []) => word.is_empty(),
        (_, [Symbol::Any, rest @ ..]) => (0..=word.len()).any(|skipped| fits(&word[skipped..], rest)),
        ([], _) => false,
        ([first, word @ ..], [symbol, rest @ ..]) => {
            [Symbol::One, Symbol::Just(char::from(*first))].contains(symbol) && fits(word, rest)
        }
    }
}

fn is_within(a: &[u8], b: &[u8], edits: u8, swaps: bool) -> bool {
    let after_one = |from_a: usize, from_b: usize| {
        edits > 0 && a.get(from_a..).zip(b.get(from_b..)).is_some_and(|(a, b)| is_within(a, b, edits - 1, swaps))
    };
    match (a, b) {
        ([], []) => true,
        ([x, a @ ..], [y, b @ ..]) if x == y => is_within(a, b, edits, swaps),
        ([w, x, ..], [y, z, ..]) if swaps && (w, x) == (z, y) && after_one(2, 2) => true,
        _ => after_one(1, 1) || after_one(1, 0) || after_one(0, 1),
    }
}

fn begins_with(text: &[&String], stretches: &[Stretch]) -> bool {
    let Some((stretch, later)) = stretches.split_first() else { return true };
    stretch.iter().any(|reading| {
        text.split_at_checked(reading.len()).is_some_and(|(here, rest)| {
            reading.iter().zip(here).all(|(wanted, word)| wanted.as_ref().is_none_or(|wanted| wanted == *word))
                && begins_with(rest, later)
        })
    })
}

fn combine(scored: &FunctionScore, score: f64, applying: &[&WeightedFunction], seq: Seq, fields: &[Vec<Value>]) -> f64 {
    let times = |a: f64, b: f64| (a * b).min(1e30);
    let mut values = applying.iter().map(|it| times(value_of(&it.function, score, seq, fields), it.weight.into()));
    let weights: f64 = applying.iter().map(|it| f64::from(it.weight)).sum();
    let factor = match scored.score_mode {
        ScoreMode::Multiply => values.reduce(times),
        ScoreMode::Sum => (weights > 0.0).then(|| values.sum()),
        ScoreMode::Average => (weights > 0.0).then(|| values.sum::<f64>() / weights),
        ScoreMode::First => values.next(),
        ScoreMode::Max => values.reduce(f64::max),
        ScoreMode::Min => values.reduce(f64::min),
    };
    let factor = factor.unwrap_or(1.0).min(scored.max_factor.into());
    match scored.boost_mode {
        _ if scored.functions.is_empty() => score,
        BoostMode::Multiply => times(score, factor),
        BoostMode::Replace => factor,
        BoostMode::Sum => score + factor,
        BoostMode::Average => (score + factor) / 2.0,
        BoostMode::Max => score.max(factor),
        BoostMode::Min => score.min(factor),
    }
}

fn run(script: &epochal_model::ScriptUse, fields: &[Vec<Value>], score: f64) -> f64 {
    scripts::meaning(script)(numbers_of(fields, scripts::NUMBERS).into_iter().min(), f64::from(score as f32))
}

fn value_of(function: &Function, score: f64, seq: Seq, fields: &[Vec<Value>]) -> f64 {
    let random = |seed, bytes: &[u8]| (xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed) >> 40) as f64 / 16_777_216.0;
    let value = match *function {
        Function::Constant(value) => value,
        Function::Value(field, factor) => {
            let number = numbers_of(fields, field).into_iter().min().map(|number| number as f64).or(factor.missing);
            let number = number.unwrap_or(f64::NAN) * f64::from(factor.scale);
            match factor.modifier {
                Modifier::None => number,
                Modifier::Log10 { plus } => libm::log10(number + f64::from(plus)),
                Modifier::Square => number * number,
                Modifier::Reciprocal => 1.0 / number,
                other => unreachable!("{other:?} is left to the comparison with OpenSearch"),
            }
        }
        Function::Decay(field, decay) => {
            let mut numbers = numbers_of(fields, field);
            numbers.sort_unstable();
            let distance = |number: i64| match decay.origin {
                Origin::Number(origin) => (number as f64 - origin).abs(),
                Origin::Point(origin) => origin.distance_to(GeoPoint::decode(number)),
            };
            let distances = numbers.iter().map(|&it| (distance(it) - decay.offset).max(0.0));
            let distance = match decay.mode {
                _ if numbers.is_empty() => 0.0,
                DistanceMode::Min => distances.fold(f64::INFINITY, f64::min),
                DistanceMode::Max => distances.fold(0.0, f64::max),
                DistanceMode::Average => distances.sum::<f64>() / numbers.len() as f64,
                DistanceMode::Sum => distances.sum(),
            };
            let scales = distance / decay.scale;
            match decay.curve {
                Curve::Gauss => libm::exp(libm::log(decay.decay) * scales * scales),
                Curve::Exponential => libm::exp(libm::log(decay.decay) * scales),
                Curve::Reciprocal => unreachable!("these tests have no such curve"),
                Curve::Linear => 1.0 - (1.0 - decay.decay) * scales,
            }
        }
        Function::Feature(..) | Function::ValueOfObject(..) | Function::DecayOfObject(..) => {
            unreachable!("these tests have no features or objects")
        }
        Function::Similarity(_) | Function::Listed(..) => unreachable!("these tests have no vectors"),
        Function::Script(ref script) => run(script, fields, score),
        Function::Random(None, seed) => random(seed, &seq.to_le_bytes()),
        Function::Random(Some(field), seed) => match fields[usize::from(field.0)].iter().min() {
            Some(Value::Number(number)) => random(seed, &number.to_le_bytes()),
            Some(Value::Keyword(keyword)) => random(seed, keyword.as_bytes()),
            None => random(seed, &[]),
        },
    };
    if value > 0.0 { value.min(f32::MAX.into()) } else { 0.0 }
}

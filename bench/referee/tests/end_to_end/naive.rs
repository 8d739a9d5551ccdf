//! The stand-in's searches, by brute force over JSON.

use crate::stand_in::{Quirk, Versions, at, list};
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// The score of a document that matches.
type Scorer<'a> = Box<dyn Fn(&Value) -> Option<f64> + 'a>;

pub fn search(versions: &Versions, epoch: u64, body: &Value, quirk: Quirk) -> Value {
    let index = Index { versions, epoch, quirk };
    let (query, chosen) = (index.compile(&body["query"]), index.compile(&body["post_filter"]));
    let sort = body["sort"][0].as_object().and_then(|sort| sort.iter().next());
    let value = |doc: &Value| query(doc).map(|score| sort.map_or(score, |(field, _)| doc[field].as_f64().unwrap()));
    let matches: Vec<_> = index.live(epoch).filter_map(|(id, doc)| Some((id, doc, value(doc)?))).collect();
    let mut found: Vec<_> = matches.iter().copied().filter(|found| chosen(found.1).is_some()).collect();

    let counted = if quirk == Quirk::FiltersFacetsByPostFilter { &found } else { &matches };
    let aggregations = index.aggregate(&body["aggs"], &Vec::from_iter(counted.iter().map(|found| found.1)));
    let number = |name: &str, default| body[name].as_u64().unwrap_or(default) as usize;
    let limit = number("track_total_hits", 10_000);
    let count = if quirk == Quirk::CountsBeforePostFilter { matches.len() } else { found.len() };
    let total = json!({"value": count.min(limit), "relation": if count > limit { "gte" } else { "eq" }});

    found.sort_by(|a, b| b.2.total_cmp(&a.2));
    if sort.is_some_and(|(_, order)| order == "asc") {
        found.reverse();
    }
    let mut seen = BTreeSet::new();
    match body["collapse"]["field"].as_str() {
        Some(field) if quirk == Quirk::CollapsesRuns => found.dedup_by_key(|found| &found.1[field]),
        Some(field) => found.retain(|found| seen.insert(found.1[field].as_str())),
        None => {}
    }
    let hits = found.iter().skip(number("from", 0)).take(number("size", 10)).map(|&(id, doc, value)| {
        let source = if quirk == Quirk::ReturnsNewestSource { &versions[id].last().unwrap().1 } else { doc };
        json!({"_id": id, "_source": source, "_score": value, "sort": [value]})
    });
    json!({"timed_out": false, "_shards": {"failed": 0}, "hits": {"total": total, "hits": hits.collect::<Vec<_>>()},
           "aggregations": aggregations})
}

fn words(text: &Value) -> impl Iterator<Item = &str> {
    text.as_str().unwrap_or("").split_ascii_whitespace()
}

fn only_member(object: &Value) -> (&str, &Value) {
    object.as_object().unwrap().iter().next().map(|(name, value)| (name.as_str(), value)).unwrap()
}

/// Whether two words are at most so many edits apart.
fn are_near(a: &[u8], b: &[u8], edits: usize, swaps: bool) -> bool {
    let after = |i, j| edits > 0 && a.get(i..).zip(b.get(j..)).is_some_and(|(a, b)| are_near(a, b, edits - 1, swaps));
    match (a, b) {
        ([], []) => true,
        ([x, a @ ..], [y, b @ ..]) if x == y => are_near(a, b, edits, swaps),
        ([w, x, ..], [y, z, ..]) if swaps && (w, x) == (z, y) && after(2, 2) => true,
        _ => after(1, 1) || after(1, 0) || after(0, 1),
    }
}

#[derive(Clone, Copy)]
struct Index<'a> {
    versions: &'a Versions,
    epoch: u64,
    quirk: Quirk,
}

impl<'a> Index<'a> {
    fn live(self, epoch: u64) -> impl Iterator<Item = (&'a String, &'a Value)> {
        self.versions.keys().filter_map(move |id| Some((id, &at(self.versions, id, epoch)?.1)))
    }

    fn compile(self, query: &'a Value) -> Scorer<'a> {
        let (kind, clause) = if query.is_null() { ("match_all", query) } else { only_member(query) };
        match kind {
            "match_all" => Box::new(|_| Some(1.0)),
            "bool" => {
                let each = |part| Vec::from_iter(list(&clause[part]).iter().map(|query| self.compile(query)));
                let [must, filter, should, must_not] = ["must", "filter", "should", "must_not"].map(each);
                Box::new(move |doc| {
                    let passes =
                        filter.iter().all(|it| it(doc).is_some()) && must_not.iter().all(|it| it(doc).is_none());
                    let required: f64 = passes.then(|| must.iter().map(|it| it(doc)).sum::<Option<f64>>())??;
                    Some(required + should.iter().filter_map(|it| it(doc)).sum::<f64>())
                })
            }
            "term" => {
                let (field, wanted) = only_member(clause);
                Box::new(move |doc| (doc[field] == *wanted || list(&doc[field]).contains(wanted)).then_some(0.0))
            }
            "range" => {
                let (field, ends) = only_member(clause);
                let range = ends["gte"].as_u64()..=ends["lte"].as_u64();
                Box::new(move |doc| range.contains(&doc[field].as_u64()).then_some(0.0))
            }
            "function_score" => {
                let [by_value, by_filter] = list(&clause["functions"]) else { panic!("unknown functions") };
                let (inner, filter) = (self.compile(&clause["query"]), self.compile(&by_filter["filter"]));
                let field = by_value["field_value_factor"]["field"].as_str().unwrap();
                Box::new(move |doc| {
                    let applies = filter(doc).is_some() || self.quirk == Quirk::IgnoresFunctionFilters;
                    let weight = by_filter["weight"].as_f64().filter(|_| applies).unwrap_or(1.0);
                    Some(inner(doc)? * (2.0 + doc[field].as_f64()?).log10() * weight)
                })
            }
            "multi_match" => {
                let kind = clause["type"].as_str().unwrap();
                let in_field = |name: &'a Value| {
                    let (field, boost) = name.as_str().unwrap().split_once('^').unwrap();
                    (self.in_text(kind, field, clause), boost.parse::<f64>().unwrap())
                };
                let fields = Vec::from_iter(list(&clause["fields"]).iter().map(in_field));
                let adds = kind == "bool_prefix" || self.quirk == Quirk::AddsUpFields;
                Box::new(move |doc| {
                    let scores = fields.iter().filter_map(|(scorer, boost)| Some(scorer(doc)? * boost));
                    scores.reduce(|a, b| if adds { a + b } else { a.max(b) })
                })
            }
            _ => {
                let (field, options) = only_member(clause);
                self.in_text(kind, field, options)
            }
        }
    }

    fn in_text(self, kind: &str, field: &'a str, options: &'a Value) -> Scorer<'a> {
        let texts: Vec<&Value> = match self.quirk {
            Quirk::ScoresWithDeadVersions => {
                self.versions.values().flatten().filter_map(|it| it.1.get(field)).collect()
            }
            _ => self.live(self.epoch).filter_map(|(_, doc)| doc.get(field)).collect(),
        };
        let count = texts.len() as f64;
        let mean_length = texts.iter().map(|text| words(text).count()).sum::<usize>() as f64 / count;
        let weight = |word: &str| {
            let holders = texts.iter().filter(|text| words(text).any(|other| other == word)).count() as f64;
            ((count + 1.0) / (holders + 0.5)).ln()
        };
        let boost = options["boost"].as_f64().unwrap_or(1.0);
        let bm25 = move |weight: f64, frequency: usize, length: usize| {
            let stored = match length {
                _ if self.quirk == Quirk::KeepsExactLengths => length,
                ..40 => length,
                40..56 => length / 2 * 2,
                56..88 => length / 4 * 4,
                _ => length / 8 * 8,
            };
            let damping = 0.3 + 0.9 * stored as f64 / mean_length;
            (frequency > 0).then(|| boost * weight * (1.0 - damping / (frequency as f64 + damping)))
        };

        let mut typed = Vec::from_iter(words(&options["query"]));
        if kind.ends_with("phrase") {
            let weight = typed.iter().map(|word| weight(word)).sum();
            return Box::new(move |doc| {
                let text = Vec::from_iter(words(&doc[field]));
                let is_phrase = |found: &&[&str]| match self.quirk {
                    Quirk::TakesPhrasesInAnyOrder => typed.iter().all(|word| found.contains(word)),
                    _ => *found == typed,
                };
                bm25(weight, text.windows(typed.len()).filter(is_phrase).count(), text.len())
            });
        }
        let prefix = typed.pop_if(|_| kind.ends_with("bool_prefix"));
        let clause = |word: &'a str| {
            let spellings = match options["fuzziness"].is_null() {
                true => vec![(word, 1.0)],
                false => self.spellings(field, word, options),
            };
            let weights = Vec::from_iter(spellings.iter().map(|&(word, _)| weight(word)));
            let least = weights.iter().copied().fold(f64::MAX, f64::min);
            let weighed = |((word, likeness), own): ((&'a str, f64), f64)| {
                (word, likeness * if self.quirk == Quirk::WeighsSpellingsApart { own } else { least })
            };
            Vec::from_iter(spellings.into_iter().zip(weights).map(weighed))
        };
        let clauses = Vec::from_iter(typed.into_iter().map(clause));
        Box::new(move |doc| {
            let text = Vec::from_iter(words(&doc[field]));
            let score =
                |&(word, weight): &(&str, f64)| bm25(weight, text.iter().filter(|&&it| it == word).count(), text.len());
            let is_begun = |word: &&str, prefix| {
                word.starts_with(prefix) && (self.quirk != Quirk::NeedsAnotherLetter || *word != prefix)
            };
            let of_prefix = prefix.map(|prefix| text.iter().any(|word| is_begun(word, prefix)).then_some(1.0));
            let scores = clauses.iter().map(|it| it.iter().filter_map(score).reduce(|a, b| a + b)).chain(of_prefix);
            if options["operator"] == "and" { scores.sum() } else { scores.flatten().reduce(|a, b| a + b) }
        })
    }

    fn spellings(self, field: &str, typed: &str, options: &Value) -> Vec<(&'a str, f64)> {
        let at = |epoch| BTreeSet::from_iter(self.live(epoch).flat_map(|(_, doc)| words(&doc[field])));
        let dictionary = match self.quirk {
            Quirk::MissesNewWords => &at(self.epoch) & &at(self.epoch - 1),
            Quirk::KeepsDeadWords => &at(self.epoch) | &at(self.epoch - 1),
            Quirk::SpellsByNewestWords => at(u64::MAX),
            _ => at(self.epoch),
        };
        let most_edits = [0, 0, 0, 1, 1, 1, 2][typed.len().min(6)];
        let fixed = &typed[..options["prefix_length"].as_u64().unwrap_or(0) as usize];
        let with_likeness = |word: &'a str| {
            let swaps = self.quirk != Quirk::CountsSwapsTwice;
            let edits = (0..=most_edits).find(|&edits| are_near(typed.as_bytes(), word.as_bytes(), edits, swaps))?;
            word.starts_with(fixed).then(|| (word, 1.0 - edits as f64 / word.len().min(typed.len()) as f64))
        };
        let mut near = Vec::from_iter(dictionary.into_iter().filter_map(with_likeness));
        if self.quirk == Quirk::CutsExpansionsWrongly {
            near.reverse();
        }
        near.sort_by(|a, b| b.1.total_cmp(&a.1));
        near.truncate(options["max_expansions"].as_u64().unwrap_or(50) as usize);
        near
    }

    fn aggregate(self, aggregations: &'a Value, docs: &[&'a Value]) -> Value {
        let one = |wanted: &'a Value| {
            if let Some(filter) = wanted.get("filter").map(|filter| self.compile(filter)) {
                let passing = Vec::from_iter(docs.iter().copied().filter(|doc| filter(doc).is_some()));
                let mut bucket = self.aggregate(&wanted["aggs"], &passing);
                bucket["doc_count"] = passing.len().into();
                return bucket;
            }
            let (kind, options) = only_member(wanted);
            let values = || docs.iter().map(|doc| &doc[options["field"].as_str().unwrap()]);
            if kind == "range" {
                let bucket = |ends: &Value| {
                    let from = ends["from"].as_u64().filter(|_| self.quirk != Quirk::IgnoresLowerEnds);
                    let range = from..ends["to"].as_u64().or(Some(u64::MAX));
                    json!({"doc_count": values().filter(|value| range.contains(&value.as_u64())).count()})
                };
                return json!({"buckets": Value::from_iter(list(&options["ranges"]).iter().map(bucket))});
            }
            let mut counts = BTreeMap::new();
            values().for_each(|value| *counts.entry(value.as_str()).or_insert(0) += 1);
            let mut counts: Vec<(_, usize)> = counts.into_iter().collect();
            counts.sort_by_key(|bucket| std::cmp::Reverse(bucket.1));
            let buckets: Vec<_> = counts.iter().take(10).map(|(key, n)| json!({"key": key, "doc_count": n})).collect();
            let others: usize = counts.iter().skip(10).map(|bucket| bucket.1).sum();
            json!({"buckets": buckets, "sum_other_doc_count": others})
        };
        let named = aggregations.as_object().into_iter().flatten();
        Map::from_iter(named.map(|(name, wanted)| (name.clone(), one(wanted)))).into()
    }
}

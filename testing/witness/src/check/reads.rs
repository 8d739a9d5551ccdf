//! Holds every answer to the reference at the answer's epoch.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::collection::{Collection, Live};
use super::evaluate::{distinct_keywords, evaluate, only_entry, values};
use super::{Report, answers, elements};
use crate::history::History;
use crate::op::{Op, Read};

pub fn check(history: &History, collection: &Collection, report: &mut Report) {
    let mut rankings = Rankings::default();
    let mut cases = Vec::new();
    for (line, call) in history.calls() {
        let Op::Read { index, read, .. } = &call.op else { continue };
        let Some(epoch) = call.reply().and_then(|reply| reply.epoch_header) else { continue };
        let body = call.json();
        if !body["error"].is_null() {
            continue;
        }
        let mut check_document = |id, answer| {
            report.judge_result("exact document", line, document(id, collection.document(index, id, epoch), answer));
        };
        let searches = match read {
            Read::Get(id) => {
                check_document(id, &body);
                continue;
            }
            Read::MultiGet(ids) => {
                ids.iter().enumerate().for_each(|(position, id)| check_document(id, &body["docs"][position]));
                continue;
            }
            Read::Count(query) => {
                let count = evaluate(query, &collection.snapshot(index, epoch)).iter().flatten().count();
                report.judge("exact count", line, body["count"] == count, || format!("{count} match, not {body}"));
                continue;
            }
            Read::Search(search) => std::slice::from_ref(search),
            Read::MultiSearch(searches) => searches,
        };
        for (position, search) in searches.iter().enumerate() {
            let answer = answers::parts(read, &body).get(position).unwrap_or(&Value::Null);
            cases.push(Case { line, index, epoch, search, answer: answer.to_string() });
            rankings.compare(line, (index, epoch), search, answer, report);
        }
    }
    // Brute force over a large index takes a while.
    let threads = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let share =
            |first| Vec::from_iter(cases.iter().skip(first).step_by(threads).map(|case| case.judge(collection)));
        let workers = Vec::from_iter((0..threads).map(|first| scope.spawn(move || share(first))));
        for (line, result) in workers.into_iter().flat_map(|worker| worker.join().expect("a check does not panic")) {
            report.judge_result("exact search", line, result);
        }
    });
}

struct Case<'a> {
    line: usize,
    index: &'a str,
    epoch: u64,
    search: &'a Value,
    answer: String,
}

impl Case<'_> {
    fn judge(&self, collection: &Collection) -> (usize, Result<()>) {
        let answer = serde_json::from_str(&self.answer).unwrap_or_default();
        (self.line, exact_search(self.search, &collection.snapshot(self.index, self.epoch), &answer))
    }
}

fn document(id: &str, expected: Option<Live>, answer: &Value) -> Result<()> {
    ensure!(answer["_id"] == id && answer["found"] == expected.is_some(), "{id}: `found` is wrong in {answer}");
    let Some(doc) = expected else { return Ok(()) };
    ensure!(answer["_epoch"] == doc.version.epoch, "{id} was made in epoch {}, not {answer}", doc.version.epoch);
    same_version(&doc, doc.source, answer)
}

fn same_version(doc: &Live, source: &Value, answer: &Value) -> Result<()> {
    let same = answer["_source"] == *source
        && answer["_version"] == doc.version.number
        && doc.version.seq_no.is_none_or(|seq_no| answer["_seq_no"] == seq_no);
    ensure!(same, "expected version {}, {source}, not {answer}", doc.version.number);
    Ok(())
}

struct Match<'a> {
    doc: Live<'a>,
    score: f64,
    /// A value for each field of the sort, null where the document has none.
    key: Vec<Value>,
}

fn exact_search(search: &Value, docs: &[Live], answer: &Value) -> Result<()> {
    let sort = elements(&search["sort"]);
    let scored = docs.iter().zip(evaluate(&search["query"], docs));
    let mut matches: Vec<_> =
        scored.filter_map(|(&doc, score)| Some(Match { doc, score: score?, key: sort_key(&doc, sort) })).collect();
    total(search, matches.len(), &answer["hits"]["total"])?;
    facet(&search["aggs"]["facet"]["terms"], &matches, &answer["aggregations"]["facet"])?;

    if let Some(after) = search["search_after"].as_array() {
        matches.retain(|candidate| compare_keys(&candidate.key, after, sort).is_gt());
    }
    matches
        .sort_by(|a, b| if sort.is_empty() { b.score.total_cmp(&a.score) } else { compare_keys(&a.key, &b.key, sort) });
    let [from, size] = ["from", "size"].map(|name| search[name].as_u64().unwrap_or(0) as usize);
    let page = matches.iter().skip(from).take(size);
    let hits = elements(&answer["hits"]["hits"]);
    ensure!(hits.len() == page.len(), "{} hits instead of {}", hits.len(), page.len());
    let mut seen = HashSet::new();
    // Any document may stand in a place if it ties with the one that the reference put there.
    for (hit, due) in hits.iter().zip(page) {
        let found = matches.iter().find(|m| hit["_id"] == m.doc.id).with_context(|| format!("no match: {hit}"))?;
        ensure!(seen.insert(found.doc.id), "twice: {hit}");
        same_version(&found.doc, &filtered(found.doc.source, &search["_source"]), hit)?;
        if sort.is_empty() {
            ensure!(close(hit["_score"].as_f64(), found.score), "the score is {}: {hit}", found.score);
            ensure!(close(Some(found.score), due.score), "{} belongs in the place of {hit}", due.doc.id);
        } else {
            ensure!(found.key == due.key, "{} belongs in the place of {hit}", due.doc.id);
            let shown = |(at, value): (usize, &Value)| value.is_null() || compare(value, &hit["sort"][at]).is_eq();
            ensure!(found.key.iter().enumerate().all(shown), "wrong sort values: {hit}");
        }
    }
    Ok(())
}

fn close(score: Option<f64>, expected: f64) -> bool {
    score.is_some_and(|score| (score - expected).abs() <= 1e-4 * expected.abs())
}

fn filtered(source: &Value, wanted: &Value) -> Value {
    let fields = source.as_object().into_iter().flatten();
    let kept = fields.filter(|(name, _)| wanted.is_null() || elements(wanted).iter().any(|field| field == *name));
    kept.map(|(name, value)| (name.clone(), value.clone())).collect()
}

fn total(search: &Value, matches: usize, answer: &Value) -> Result<()> {
    let limit = search["track_total_hits"].as_u64().unwrap_or(10_000) as usize;
    let expected = json!({"value": matches.min(limit), "relation": if matches > limit { "gte" } else { "eq" }});
    ensure!(*answer == expected, "the total is {expected}, not {answer}");
    Ok(())
}

fn facet(terms: &Value, matches: &[Match], answer: &Value) -> Result<()> {
    let Some((field, size)) = terms["field"].as_str().zip(terms["size"].as_u64()) else { return Ok(()) };
    let mut counts = BTreeMap::<_, u64>::new();
    for keyword in matches.iter().flat_map(|m| distinct_keywords(&m.doc, field)) {
        *counts.entry(keyword).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(keyword, count)| (Reverse(count), keyword));
    let (top, others) = counts.split_at(counts.len().min(size as usize));
    let expected = json!({
        "doc_count_error_upper_bound": 0,
        "sum_other_doc_count": others.iter().map(|(_, count)| count).sum::<u64>(),
        "buckets": top.iter().map(|(key, count)| json!({"key": key, "doc_count": count})).collect::<Vec<_>>(),
    });
    ensure!(*answer == expected, "the facet is {expected}, not {answer}");
    Ok(())
}

/// Of several values, a document sorts by the one that puts it first.
fn sort_key(doc: &Live, sort: &[Value]) -> Vec<Value> {
    let value = |(field, order)| values(doc, field).iter().min_by(|a, b| compare_in_order(a, b, order)).cloned();
    sort.iter().map(only_entry).map(value).map(Option::unwrap_or_default).collect()
}

fn compare_keys(a: &[Value], b: &[Value], sort: &[Value]) -> Ordering {
    let mut orderings = a.iter().zip(b).zip(sort).map(|((a, b), key)| compare_in_order(a, b, only_entry(key).1));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// Missing values come last in either direction.
fn compare_in_order(a: &Value, b: &Value, order: &Value) -> Ordering {
    a.is_null().cmp(&b.is_null()).then_with(|| if order == "desc" { compare(b, a) } else { compare(a, b) })
}

fn compare(a: &Value, b: &Value) -> Ordering {
    a.as_f64().partial_cmp(&b.as_f64()).unwrap_or(Ordering::Equal).then_with(|| a.as_str().cmp(&b.as_str()))
}

/// For each index, epoch and ranking, who was seen in each place, and on which line. Pages of any size must agree.
#[derive(Default)]
struct Rankings(HashMap<String, HashMap<u64, (Value, usize)>>);

impl Rankings {
    fn compare(&mut self, line: usize, snapshot: (&str, u64), search: &Value, answer: &Value, report: &mut Report) {
        let ranking = format!("{snapshot:?} {} {} {}", search["query"], search["sort"], search["search_after"]);
        let places = self.0.entry(ranking).or_default();
        for (hit, place) in elements(&answer["hits"]["hits"]).iter().zip(search["from"].as_u64().unwrap_or(0)..) {
            if let Some((other, other_line)) = places.insert(place, (hit["_id"].clone(), line)) {
                let explain = || format!("{} is in place {place}, but {other} on line {other_line}", hit["_id"]);
                report.judge("one tie order", line, other == hit["_id"], explain);
            }
        }
    }
}

//! Works out which writes took effect, and in which epoch, from their answers, their retries and their receipts.

use std::collections::{BTreeMap, HashMap};

use serde_json::Value;

use super::{Report, elements};
use crate::history::{Call, History, Time};
use crate::op::{Op, Read, Write};

/// A write that the cluster decided.
pub struct Decision<'a> {
    pub line: usize,
    pub write: &'a Write,
    pub epoch: u64,
    /// When the first attempt that may have taken effect was sent.
    pub sent: Time,
    /// One for each action, unless only the receipt tells of the write.
    pub results: Option<Vec<Value>>,
}

pub fn decisions<'a>(history: &'a History, report: &mut Report) -> Vec<Decision<'a>> {
    let receipts = receipts_seen(history);
    let mut keyed = BTreeMap::<_, (_, Vec<_>)>::new();
    let mut decisions = Vec::new();
    for (line, call) in history.calls() {
        let Op::Write(write) = &call.op else { continue };
        if let Some(key) = &write.key {
            keyed.entry(key).or_insert((write, Vec::new())).1.push((line, call));
        } else if call.decided() {
            decisions.extend(answered(line, call, write, call.sent, report));
        } else {
            let epoch = write.receipt().and_then(|receipt| receipts.get(receipt.id.as_ref()?)).copied();
            if call.refused() {
                report.judge("refused write never appears", line, epoch.is_none(), || format!("it is in {epoch:?}"));
            } else {
                decisions.extend(epoch.map(|epoch| Decision { line, write, epoch, sent: call.sent, results: None }));
            }
        }
    }
    decisions.extend(keyed.values().filter_map(|(write, attempts)| retried(write, attempts, report)));
    decisions
}

fn retried<'a>(write: &'a Write, attempts: &[(usize, &Call)], report: &mut Report) -> Option<Decision<'a>> {
    let (open_line, open) = attempts.iter().filter(|(_, call)| !call.refused()).min_by_key(|(_, call)| call.sent)?;
    let mut answers = attempts.iter().filter(|(_, call)| call.decided());
    let first = answers.next();
    report.judge("retry learns the outcome", *open_line, first.is_some(), || "no retry was ever decided".into());
    let &(line, call) = first?;
    let decision = answered(line, call, write, open.sent, report)?;
    for &(retry_line, retry) in answers {
        let results = retry.status().map(|status| write.results(status, retry.json()));
        let explain = || format!("line {line} got {}, and this {}", call.json(), retry.json());
        report.judge("same key, same result", retry_line, results == decision.results, explain);
    }
    Some(decision)
}

fn answered<'a>(line: usize, call: &Call, write: &'a Write, sent: Time, report: &mut Report) -> Option<Decision<'a>> {
    let results = write.results(call.status()?, call.json());
    let epoch = results.first().and_then(|result| result["_epoch"].as_u64());
    let shared = results.len() == write.actions.len() && results.iter().all(|r| r["_epoch"].as_u64() == epoch);
    report.judge("one epoch for a write", line, epoch.is_some() && shared, || call.json().to_string());

    let mut last_versions = HashMap::new();
    for result in &results {
        if let Some(version) = result["_version"].as_u64()
            && let Some(last) = last_versions.insert(result["_id"].as_str(), version)
        {
            report.judge("bulk items in order", line, last <= version, || format!("{result} follows version {last}"));
        }
    }
    Some(Decision { line, write, epoch: epoch.filter(|_| shared)?, sent, results: Some(results) })
}

/// The `_epoch` of each document that a `_mget` found. Only receipts are looked up, and those are written once.
fn receipts_seen(history: &History) -> HashMap<String, u64> {
    let mut seen = HashMap::new();
    for (_, call) in history.calls().filter(|(_, call)| matches!(call.op, Op::Read { read: Read::MultiGet(_), .. })) {
        let body = call.json();
        let found = |doc: &Value| Some((doc["_id"].as_str()?.to_owned(), doc["_epoch"].as_u64()?));
        seen.extend(elements(&body["docs"]).iter().filter_map(found));
    }
    seen
}

//! The reference: every version of every document, from replaying the decided writes one at a time.
//!
//! As in OpenSearch, each change raises `_version` by exactly one. So a write that was lost, applied twice, or applied
//! although refused leaves a gap or a repeat, even if it is overwritten before anybody reads it.

use std::collections::{BTreeMap, HashMap};

use serde_json::Value;

use super::Report;
use super::writes::Decision;
use crate::op::{Action, Verb};

#[derive(Clone, Default)]
pub struct Version {
    pub epoch: u64,
    pub number: u64,
    /// Unknown if the write's answer was lost.
    pub seq_no: Option<u64>,
    /// `None` once deleted.
    pub source: Option<Value>,
}

/// A document that exists at some epoch.
#[derive(Clone, Copy)]
pub struct Live<'a> {
    pub id: &'a str,
    pub version: &'a Version,
    pub source: &'a Value,
}

#[derive(Default)]
pub struct Collection {
    /// By index and then by id, oldest first.
    indexes: HashMap<String, BTreeMap<String, Vec<Version>>>,
}

/// One action of a decided write.
struct Step<'a> {
    line: usize,
    epoch: u64,
    action: &'a Action,
    result: Option<&'a Value>,
}

impl Collection {
    pub fn replay(decisions: &[Decision], report: &mut Report) -> Self {
        let mut documents = BTreeMap::<_, Vec<_>>::new();
        let mut seq_nos = HashMap::new();
        for &Decision { line, write, epoch, ref results, .. } in decisions {
            for (position, action) in write.actions.iter().enumerate() {
                let step = Step { line, epoch, action, result: results.as_ref().map(|results| &results[position]) };
                if let Some(seq_no) = step.claimed_version().and(step.seq_no()) {
                    let other = seq_nos.insert((&action.index, seq_no), line);
                    report.judge("unique _seq_no", line, other.is_none(), || format!("{seq_no}, as on line {other:?}"));
                }
                let id = action.id.as_deref().or_else(|| step.result?["_id"].as_str()).unwrap_or_default();
                documents.entry((&action.index, id)).or_default().push(step);
            }
        }
        let mut collection = Self::default();
        for ((index, id), mut steps) in documents {
            steps.sort_by_key(|step| (step.epoch, step.claimed_version()));
            let mut versions = vec![Version::default()];
            for steps in steps.chunk_by(|a, b| a.epoch == b.epoch) {
                replay_epoch(&mut versions, steps, report);
            }
            collection.indexes.entry(index.clone()).or_default().insert(id.into(), versions);
        }
        collection
    }

    pub fn document(&self, index: &str, id: &str, epoch: u64) -> Option<Live<'_>> {
        let (id, versions) = self.indexes.get(index)?.get_key_value(id)?;
        live(id, versions, epoch)
    }

    pub fn snapshot(&self, index: &str, epoch: u64) -> Vec<Live<'_>> {
        self.indexes.get(index).into_iter().flatten().filter_map(|(id, versions)| live(id, versions, epoch)).collect()
    }
}

fn live<'a>(id: &'a str, versions: &'a [Version], epoch: u64) -> Option<Live<'a>> {
    let version = &versions[versions.partition_point(|version| version.epoch <= epoch) - 1];
    Some(Live { id, version, source: version.source.as_ref()? })
}

/// Applies one epoch's steps on one document. They come sorted by the version that they claim.
fn replay_epoch(versions: &mut Vec<Version>, steps: &[Step], report: &mut Report) {
    let start = versions.len() - 1;
    let newest = |versions: &[Version]| versions[versions.len() - 1].clone();
    let mut unanswered = steps.iter().filter(|step| step.result.is_none());
    for (step, number) in steps.iter().filter_map(|step| Some((step, step.claimed_version()?))) {
        // An unanswered write fills the gap in the versions, if there is one, and otherwise came last.
        if number > newest(versions).number + 1
            && let Some(filler) = unanswered.next()
        {
            versions.push(filler.after(&newest(versions)));
        }
        let before = newest(versions);
        let explain = || format!("{} follows version {} of epoch {}", step.shown(), before.number, before.epoch);
        report.judge("versions in sequence", step.line, number == before.number + 1, explain);
        report.judge(step.check(), step.line, step.fits(&before), explain);
        // Taking the server's number keeps one fault from being reported again for every later write.
        versions.push(Version { number, ..step.after(&before) });
    }
    for step in unanswered {
        versions.push(step.after(&newest(versions)));
    }
    for step in steps.iter().filter(|step| step.result.is_some() && step.claimed_version().is_none()) {
        let fits = versions[start..].iter().any(|version| step.fits(version));
        report.judge(step.check(), step.line, fits, || format!("{} fits no version of its epoch", step.shown()));
    }
}

impl Step<'_> {
    /// The version that the result says it made.
    fn claimed_version(&self) -> Option<u64> {
        self.result.filter(|result| result["result"] != "noop")?["_version"].as_u64()
    }

    fn seq_no(&self) -> Option<u64> {
        self.result?["_seq_no"].as_u64()
    }

    fn check(&self) -> &'static str {
        if self.action.if_seq_no.is_some() { "compare and swap" } else { "write result" }
    }

    fn shown(&self) -> String {
        self.result.map(Value::to_string).unwrap_or_default()
    }

    fn after(&self, before: &Version) -> Version {
        let source = match (self.action.verb, &before.source) {
            (Verb::Delete, _) => None,
            (Verb::Update | Verb::Upsert, Some(old)) => {
                let fields = [old, &self.action.doc].into_iter().filter_map(Value::as_object).flatten();
                Some(fields.map(|(name, value)| (name.clone(), value.clone())).collect())
            }
            _ => Some(self.action.doc.clone()),
        };
        Version { epoch: self.epoch, number: before.number + 1, seq_no: self.seq_no(), source }
    }

    /// Whether the result is the one due if the action met `before`.
    fn fits(&self, before: &Version) -> bool {
        let Some(result) = self.result else { return true };
        let exists = before.source.is_some();
        let condition_holds = self
            .action
            .if_seq_no
            .is_none_or(|wanted| exists && before.seq_no.map_or(result["status"] != 409, |seq_no| seq_no == wanted));
        let (status, outcome) = match self.action.verb {
            _ if self.action.doc["price"].is_string() => (400, None),
            Verb::Update if !exists => (404, None),
            _ if !condition_holds => (409, None),
            Verb::Create if exists => (409, None),
            Verb::Delete if exists => (200, Some("deleted")),
            Verb::Delete => (404, Some("not_found")),
            Verb::Update | Verb::Upsert if self.after(before).source == before.source => (200, Some("noop")),
            _ if exists => (200, Some("updated")),
            _ => (201, Some("created")),
        };
        let version_kept = outcome != Some("noop") || result["_version"] == before.number;
        result["status"] == status && result["result"].as_str() == outcome && version_kept
    }
}

//! Finds out what the cluster holds once the traffic has stopped.

use crate::history::{Failure, History, Stored};
use crate::target::{Target, concurrently};
use crate::wire;
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

const IDS_IN_A_REQUEST: usize = 500;

/// Fills in `history.stored` for every listing with a failed write, and about `sample` others.
pub fn after_run(target: &Target, history: &mut History, sample: usize) -> Result<()> {
    let doubtful = history.bulks.iter().filter(|bulk| bulk.writes.iter().any(|write| write.is_unknown()));
    await_nodes(target, doubtful.clone().map(|bulk| bulk.trip.node).collect());
    if !target.options.peer && doubtful.clone().next().is_some() {
        await_a_later_write(target)?;
    }
    let failed = history.writes().filter(|write| write.failure().is_some()).map(|write| write.id);
    let ids = thin_out(history.writes().map(|write| write.id).collect(), sample).into_iter().chain(failed);
    // Such a bulk may yet take effect. So its listings are read in one request, which is one snapshot.
    let mut requests: Vec<Vec<u64>> = Vec::new();
    for ids in doubtful.map(|bulk| bulk.writes.iter().map(|write| write.id)) {
        match requests.last_mut().filter(|last| last.len() + ids.len() <= IDS_IN_A_REQUEST) {
            Some(last) => last.extend(ids),
            None => requests.push(ids.collect()),
        }
    }
    let mut stored = fetch_each(target, requests.par_iter().map(Vec::as_slice))?;
    stored.extend(fetch(target, ids.filter(|id| !stored.contains_key(id)).collect())?);
    history.stored = stored;
    Ok(())
}

/// At most `most` distinct ids, evenly spread.
pub fn thin_out(mut ids: Vec<u64>, most: usize) -> Vec<u64> {
    ids.par_sort_unstable();
    ids.dedup();
    let count = most.min(ids.len());
    (0..count).map(|n| ids[n * ids.len() / count]).collect()
}

/// A node that is frozen or cut off may yet apply the writes that it holds. Gives those
/// nodes time to come back, or to turn out dead, and then a moment to finish.
fn await_nodes(target: &Target, nodes: BTreeSet<usize>) {
    let start = Instant::now();
    let probe = target.request("POST", "/_mget", r#"{"ids":["0"]}"#);
    let settled = |node: usize| match target.nodes[node].call(&probe, target.timeout()) {
        Ok(response) => response.status == 200,
        Err(failure) => failure == Failure::Connect,
    };
    let wait_for = &|node| {
        while start.elapsed() < target.patience() && !settled(node) {
            std::thread::sleep(Duration::from_millis(250));
        }
    };
    std::thread::scope(|scope| nodes.iter().for_each(|&node| _ = scope.spawn(move || wait_for(node))));
    if !nodes.is_empty() {
        std::thread::sleep(target.timeout() / 3);
    }
}

/// A write of unknown outcome may be sealed, and not yet visible. Once a later one is acknowledged, it is visible or never will be.
/// This one deletes an id that no listing has, which a cluster takes even with full disks.
fn await_a_later_write(target: &Target) -> Result<()> {
    let request = target.request("POST", "/_bulk", "{\"delete\":{\"_id\":\"referee\"}}\n");
    let wire::BulkAnswer { items } =
        target.insist(&request).context("writes of unknown outcome may yet take effect")?;
    ensure!(matches!(&items[..], [item] if item.result.error.is_none()), "the write before the read-back has failed");
    Ok(())
}

#[derive(Deserialize)]
struct Found {
    docs: Vec<Doc>,
}

#[derive(Deserialize)]
struct Doc {
    /// Missing if the peer could not read this document's shard.
    found: Option<bool>,
    _epoch: Option<u64>,
    _source: Option<Value>,
}

pub fn fetch(target: &Target, mut ids: Vec<u64>) -> Result<HashMap<u64, Stored>> {
    ids.par_sort_unstable();
    ids.dedup();
    fetch_each(target, ids.par_chunks(IDS_IN_A_REQUEST))
}

fn fetch_each<'a>(target: &Target, requests: impl ParallelIterator<Item = &'a [u64]>) -> Result<HashMap<u64, Stored>> {
    let parts = concurrently(16, requests, |ids| {
        let body = json!({"ids": ids.iter().map(u64::to_string).collect::<Vec<_>>()}).to_string();
        let start = Instant::now();
        loop {
            let Found { docs } = target.insist(&target.request("POST", "/_mget", body.as_str()))?;
            if docs.len() == ids.len() && docs.iter().all(|doc| doc.found.is_some()) {
                return Ok(ids.iter().zip(docs).map(|(&id, doc)| (id, examine(target, id, doc))).collect::<Vec<_>>());
            }
            ensure!(start.elapsed() < target.patience(), "_mget keeps failing for some listings");
            std::thread::sleep(Duration::from_millis(250));
        }
    })?;
    Ok(parts.into_iter().flatten().collect())
}

fn examine(target: &Target, id: u64, doc: Doc) -> Stored {
    if doc.found == Some(false) {
        return Stored { live: None, epoch: None, damaged: None };
    }
    let source = doc._source.unwrap_or_default();
    let rev = source["rev"].as_u64().unwrap_or(0) as u32;
    let expected = wire::document(&target.market, id, rev).and_then(|text| serde_json::from_str::<Value>(&text).ok());
    Stored {
        live: Some(rev),
        epoch: doc._epoch,
        damaged: (expected.as_ref() != Some(&source)).then(|| source.to_string()),
    }
}

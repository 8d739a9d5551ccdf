//! `load`: creates the index and fills it with revision 0 of every listing.

use crate::ageing::Ageing;
use crate::http::Request;
use crate::state::State;
use crate::target::{Target, concurrently};
use crate::wire::{self, BulkAnswer};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::{Map, Value, json};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[arg(long, default_value_t = 240)]
    shards: u32,
    /// Copies besides the first, as in `number_of_replicas`.
    #[arg(long, default_value_t = 2)]
    replicas: u32,
    /// More index settings, as a JSON object.
    #[arg(long, default_value = "{}")]
    settings: String,
    /// More options of the title's mapping, as a JSON object, such as {"index_phrases": true}.
    #[arg(long)]
    title_options: Option<String>,
    // Off, since it destroys data. Give it to load a test cluster again. There is no gain to measure, and no journal
    // entry.
    /// Delete the index first, if it exists.
    #[arg(long)]
    replace: bool,
    /// Listings in one request.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    batch: u64,
    /// Requests in flight.
    #[arg(long, default_value_t = 16)]
    clients: usize,
    /// Share the load among this many referees. Each ends once all listings are in.
    #[arg(long, default_value_t = 1, conflicts_with = "replace", value_parser = clap::value_parser!(u64).range(1..))]
    parts: u64,
    /// Which of them this is. Part 0 creates the index, and the others wait for it.
    #[arg(long, default_value_t = 0)]
    part: u64,
    /// Spread the listings over so many seqs, as hours of edits would, by sending writes that fail among them.
    #[arg(long, default_value_t = 0)]
    seqs: u64,
}

pub fn load(target: &Target, options: &Options) -> Result<bool> {
    ensure!(options.part < options.parts, "--part must be less than --parts");
    if options.part == 0 {
        create_index(target, options)?;
    } else {
        wait_for_index(target)?;
    }
    State::mark_in_use(&target.options.state)?;
    let listings = target.market.workload.listings;
    target.describe_in_results();
    let start = Instant::now();
    let next_batch = AtomicU64::new(options.part);
    let loaded = AtomicU64::new(0);
    let reported_s = AtomicU64::new(0);
    let ageing = Ageing::new(listings, options.seqs);
    let bulks = ageing.seqs.div_ceil(options.batch).saturating_sub(options.part).div_ceil(options.parts);
    concurrently(options.clients, (0..bulks).into_par_iter(), |_| {
        let first = next_batch.fetch_add(options.parts, Relaxed) * options.batch;
        let end = ageing.seqs.min(first + options.batch);
        let ids = Vec::from_iter(ageing.place(first)..ageing.place(end));
        let len = ids.len() as u64;
        send(target, ids, first + len..end)?;
        let loaded = loaded.fetch_add(len, Relaxed) + len;
        let now_s = start.elapsed().as_secs() / 5 * 5;
        if reported_s.fetch_max(now_s, Relaxed) < now_s {
            eprintln!("{now_s} s: {loaded} of {} listings", listings / options.parts);
        }
        Ok(())
    })?;
    target.refresh()?;
    let sent = Instant::now();
    let mut count: Value = target.insist(&target.request("GET", "/_count", ""))?;
    while options.parts > 1 && count["count"] != listings && sent.elapsed() < target.patience() {
        std::thread::sleep(Duration::from_secs(1));
        count = target.insist(&target.request("GET", "/_count", ""))?;
    }
    let seconds = start.elapsed().as_secs_f64();

    if count["count"] != listings {
        println!("BROKEN: {listings} listings were acknowledged, but _count answers {count}");
        return Ok(false);
    }
    let epoch = count["epoch"].as_u64().or(target.options.peer.then_some(0));
    let epoch = epoch.context("_count has no epoch; a server without epochs needs --peer")?;
    State::new(&target.market, epoch).save(&target.options.state)?;
    println!("loaded {listings} listings in {seconds:.1} s: {:.0} listings/s", listings as f64 / seconds);
    results::set("listings_loaded_per_second", (listings as f64 / seconds).round());
    Ok(true)
}

fn create_index(target: &Target, options: &Options) -> Result<()> {
    let mut settings: Map<String, Value> = serde_json::from_str(&options.settings).context("--settings")?;
    settings.insert("number_of_shards".into(), json!(options.shards));
    settings.insert("number_of_replicas".into(), json!(options.replicas));
    if options.replace {
        // If this fails, other than for want of an index, so does the creation.
        let _ = target.next_node().call(&target.request("DELETE", "", ""), target.patience());
    }
    let mut mappings = wire::mappings(&target.market);
    if let Some(more) = &options.title_options {
        let mut title: Map<String, Value> = serde_json::from_str(more).context("--title-options")?;
        title.insert("type".into(), "text".into());
        mappings = mappings.replacen(r#"{"type": "text"}"#, &Value::Object(title).to_string(), 1);
    }
    let body = format!(r#"{{"settings":{},"mappings":{mappings}}}"#, Value::Object(settings));
    target
        .insist::<Value>(&target.request("PUT", "", body))
        .context("creating the index (--replace deletes an old one)")?;
    if target.options.peer {
        let path =
            format!("/_cluster/health/{}?wait_for_no_initializing_shards=true&timeout=50s", target.options.index);
        target.insist::<Value>(&Request::new("GET", path, ""))?;
    }
    Ok(())
}

/// A write that came first would create the index, with guessed mappings.
fn wait_for_index(target: &Target) -> Result<()> {
    let start = Instant::now();
    let request = target.request("GET", "/_count", "");
    while !target.next_node().call(&request, target.timeout()).is_ok_and(|response| response.status == 200) {
        ensure!(start.elapsed() < target.patience(), "part 0 has not created the index, and --patience has run out");
        std::thread::sleep(Duration::from_millis(250));
    }
    Ok(())
}

/// Indexes the listings, sending again those that the server had no room for. Each of the `gaps` takes a seq, and leaves nothing.
fn send(target: &Target, mut ids: Vec<u64>, mut gaps: Range<u64>) -> Result<()> {
    let start = Instant::now();
    loop {
        let document = |id| wire::document(&target.market, id, 0).expect("revision 0 exists");
        let lines = ids.iter().map(|&id| format!("{{\"index\":{{\"_id\":\"{id}\"}}}}\n{}\n", document(id)));
        let writes = ids.len() + gaps.clone().count();
        let failing = gaps.by_ref().map(|gap| format!("{{\"update\":{{\"_id\":\"gap-{gap}\"}}}}\n{{\"doc\":{{}}}}\n"));
        let body = lines.chain(failing).collect::<String>();
        let answer: BulkAnswer = target.insist(&target.request("POST", "/_bulk?timeout=50s", body))?;
        ensure!(answer.items.len() == writes, "{} results for {writes} writes", answer.items.len());
        for (id, item) in std::mem::take(&mut ids).into_iter().zip(answer.items) {
            let status = item.result.status;
            if !matches!(status, 200 | 201) {
                let retry = (status == 429 || status >= 500) && start.elapsed() < target.patience();
                ensure!(retry, "listing {id}: {status} {}", item.result.error.unwrap_or_default());
                ids.push(id);
            }
        }
        if ids.is_empty() {
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}

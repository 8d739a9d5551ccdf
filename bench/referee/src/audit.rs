//! `audit`: compares a quiet index with the state file. Needs no epochs.

use crate::check::{self, Check, exact, oracle::Collection};
use crate::history::{History, Sample};
use crate::target::{Target, concurrently};
use crate::{read_back, shop};
use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[arg(long, default_value_t = 2000)]
    searches: u64,
    /// Listings to read back, among the written ones and again among all.
    #[arg(long, default_value_t = 50_000)]
    read_back: usize,
}

pub fn audit(target: &mut Target, options: &Options) -> Result<bool> {
    ensure!(options.searches > 0, "--searches 0 would check nothing");
    let state = target.resume()?;
    let target = &*target;
    let market = &target.market;
    target.refresh()?;
    let with_scores = !target.options.peer || {
        let stats: Value = target.insist(&target.request("GET", "/_stats/docs", ""))?;
        stats["_all"]["total"]["docs"]["deleted"] == 0
    };
    if !with_scores {
        println!("scores and their order are not compared: the peer counts its deleted documents in BM25");
    }
    let first = state.header.next_search.load(Relaxed);
    let samples = concurrently(8, (first..first + options.searches).into_par_iter(), |n| ask(target, n))?;
    let history = History { earlier: state.written(), ..History::default() };
    let answers = exact::check(&Collection::new(market, &history), &samples, with_scores);

    let written: HashMap<_, _> = history.earlier.iter().copied().collect();
    let listings = market.workload.listings;
    let spread = options.read_back as u64;
    let mut ids = read_back::thin_out(written.keys().copied().collect(), options.read_back);
    ids.extend((0..spread).map(|n| n * listings / spread));
    let mut kept = Check::new(check::KEPT);
    for (id, stored) in read_back::fetch(target, ids)? {
        let live = written.get(&id).copied().unwrap_or(Some(0));
        kept.expect(stored.live == live && stored.damaged.is_none(), || format!("{id} should be {live:?}: {stored:?}"));
    }
    let violations = answers.violations + kept.violations;
    println!("{answers}\n{kept}");
    println!("{}", json!({"violations": violations, "compared": answers.examined, "scores": with_scores}));
    Ok(violations == 0)
}

fn ask(target: &Target, n: u64) -> Result<Sample> {
    let (search, dress) = shop::dress(&target.market, target.market.search(n), n);
    let mut request = target.request("POST", "/_search", shop::body(&target.market, &search, dress.as_ref()));
    if target.options.peer {
        // By default the peer scores, and picks its top categories, shard by shard.
        let every_category =
            format!(r#""terms":{{"shard_size":{},"field""#, target.market.workload.corpus.categories.max(10));
        request.body = request.body.replace(r#""terms":{"field""#, &every_category);
        request = request.with("search_type=dfs_query_then_fetch&allow_partial_search_results=false");
    }
    Ok(Sample { search, dress, epoch: 0, answer: serde_json::to_vec(&target.insist::<Value>(&request)?)? })
}

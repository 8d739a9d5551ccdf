//! `profiles`: the workload's searches, one at a time, each with what the server says that it cost.

use crate::shop;
use crate::target::Target;
use anyhow::{Context, Result};
use serde_json::{Value, json};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// How many to send.
    #[arg(long, default_value_t = 1000)]
    searches: u64,
    /// The number of the first. The default is far beyond those that a run sends.
    #[arg(long, default_value_t = 1 << 45)]
    first: u64,
}

/// Prints a line of JSON for each search. It needs no state file, and so can go on beside a run.
pub fn profiles(target: &Target, options: &Options) -> Result<bool> {
    let mut failed = 0;
    for number in (options.first..).take(options.searches as usize) {
        let body = shop::body(&target.market, &target.market.search(number), None);
        let request = target.request("POST", "/_search", format!(r#"{{"profile":true,{}"#, &body[1..]));
        let response = target.next_node().call(&request, target.timeout()).ok();
        let mut answer: Value = response.and_then(|it| serde_json::from_slice(&it.body).ok()).unwrap_or_default();
        let Some(profile) = answer.get_mut("profile").and_then(Value::as_object_mut) else {
            failed += 1;
            continue;
        };
        profile.remove("shards");
        let search: Value = serde_json::from_str(&body).context("a search of the workload")?;
        let (total, hits) = (&answer["hits"]["total"]["value"], answer["hits"]["hits"].as_array().map(Vec::len));
        println!("{}", json!({"search": search, "total": total, "hits": hits, "profile": answer["profile"]}));
    }
    eprintln!("{failed} searches had no profile");
    Ok(failed == 0)
}

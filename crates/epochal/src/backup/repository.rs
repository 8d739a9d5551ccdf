//! `epochal backup` and `epochal restore` with `--repository`. The cluster does the work, and these show its progress.

use crate::client::{Gateways, Target, new_key, segment};
use crate::tasks;
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::io::{Write, stdout};

/// What to restore from a repository.
#[derive(clap::Args)]
pub struct Wanted {
    /// The snapshot [default: the repository's continuous backup]
    #[arg(long, value_name = "NAME", requires = "repository")]
    snapshot: Option<String>,
    /// The epoch, if the continuous backup covers it [default: the snapshot's, or else the last one]
    #[arg(long, requires = "repository")]
    epoch: Option<u64>,
    /// Likewise a time, such as 2027-01-08T13:00:00Z
    #[arg(long, requires = "repository", conflicts_with = "epoch")]
    time: Option<String>,
}

/// Which indexes to restore.
#[derive(clap::Args)]
pub struct Choice {
    /// Only these indexes, separated by commas, and no templates or stored scripts
    #[arg(long, value_name = "NAMES")]
    pub index: Option<String>,
    /// Another name for the one index, which then gets no aliases
    #[arg(long = "as", value_name = "NAME", requires = "index")]
    pub new_name: Option<String>,
}

pub fn back_up(target: &Target, repository: &str, name: Option<&str>) -> Result<()> {
    let name = name.map_or_else(|| jiff::Timestamp::now().strftime("%Y-%m-%d-%H%M%S").to_string(), String::from);
    let path = format!("/_snapshot/{}/{}", segment(repository), segment(&name));
    let done = see_through(&mut target.connect()?, &path, &json!({}))?;
    let [epoch, documents, added] = ["epoch", "documents", "added_in_bytes"].map(|key| &done[key]);
    Ok(writeln!(stdout(), "Backed up epoch {epoch} as {name}: {documents} documents, which added {added} bytes.")?)
}

pub fn restore(
    target: &Target,
    repository: &str,
    Wanted { snapshot, epoch, time }: &Wanted,
    Choice { index, new_name }: &Choice,
) -> Result<()> {
    let body = [
        ("epoch", json!(epoch)),
        ("time", json!(time)),
        ("indices", json!(index)),
        ("rename_pattern", json!(new_name.as_ref().map(|_| ".+"))),
        ("rename_replacement", json!(new_name.as_ref().map(|name| name.replace('\\', r"\\").replace('$', r"\$")))),
        ("include_aliases", json!(new_name.is_none())),
        ("include_global_state", json!(index.is_none())),
    ];
    let body = Value::from_iter(body.into_iter().filter(|(_, value)| !value.is_null()));
    let snapshot = snapshot.as_ref().map(|name| format!("/{}", segment(name))).unwrap_or_default();
    let path = format!("/_snapshot/{}{snapshot}/_restore", segment(repository));
    let mut gateways = target.connect()?;
    gateways.add_header(epochal_snapshots::ONLY_ADDS_HEADER, "true");
    let done = see_through(&mut gateways, &path, &body)?;
    let names = Vec::from_iter(done["indices"].as_array().into_iter().flatten().filter_map(Value::as_str));
    Ok(writeln!(
        stdout(),
        "Restored epoch {}: {}.",
        done["epoch"],
        if names.is_empty() { "no index".into() } else { names.join(", ") }
    )?)
}

/// Gives the `snapshot` of the task's answer.
fn see_through(gateways: &mut Gateways, path: &str, body: &Value) -> Result<Value> {
    let accepted = gateways.insist("POST", path, Some(&new_key()?), body.to_string().as_bytes())?;
    let accepted: Value = serde_json::from_slice(&accepted)?;
    let task = accepted["task"].as_str().context("the gateway has named no task")?;
    Ok(tasks::succeed(gateways, task)?["snapshot"].take())
}

//! How evenly the nodes share the data, once nothing is being moved, repartitioned or regrouped.

use anyhow::{Context, Result, anyhow, bail};
use referee::http::{Node, Request};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct Status {
    partitions: Partitions,
    groups: Groups,
}

#[derive(Deserialize)]
struct Partitions {
    partitionings: Vec<Sets>,
    wanted: Option<u16>,
    repartitioning: bool,
}

#[derive(Deserialize)]
struct Groups {
    groupings: Vec<Sets>,
    wanted: Option<u16>,
    regrouping: Vec<String>,
}

/// A partitioning or a grouping.
#[derive(Clone, Copy, Deserialize)]
pub struct Sets {
    first: u16,
    pub count: u16,
}

/// Waits until the partitions and the groups in use suit the nodes, and gives them.
pub fn await_sets(gateway: &Node, deadline: Instant) -> Result<[Sets; 2]> {
    while Instant::now() < deadline {
        let Status { partitions, groups } = serde_json::from_str(&get(gateway, "/_epochal/status")?)?;
        let is_repartitioned = partitions.wanted.is_none() && !partitions.repartitioning;
        if is_repartitioned && groups.wanted.is_none() && groups.regrouping.is_empty() {
            let newest = partitions.partitionings.last().zip(groups.groupings.last());
            return newest.map(|(&partitions, &groups)| [partitions, groups]).context("the cluster has no layout");
        }
        sleep(POLL);
    }
    bail!("the partitions or the groups are still changing")
}

/// The least and the most that a node holds, over the mean. It counts the live bytes of segments, and not older
/// partitions and groups, which only a point in time still needs.
pub fn extremes(gateway: &Node, [partitions, groups]: [Sets; 2], nodes: &[&str]) -> Result<[f64; 2]> {
    let mut bytes = BTreeMap::from_iter(nodes.iter().map(|&node| (node, 0.0)));
    for line in get(gateway, "/metrics")?.lines() {
        let Some((name, rest)) = line.split_once('{') else { continue };
        let sign = match name {
            "epochal_store_segment_bytes" => 1.0,
            "epochal_store_garbage_bytes" => -1.0,
            _ => continue,
        };
        let label = |name: &str| rest.split_once(&format!("{name}=\""))?.1.split('"').next();
        let (set, node) = label("set").zip(label("node")).context("a store's metric lacks a label")?;
        let (kind, number) = set.split_once('-').context("a set has no number")?;
        let newest = if kind == "group" { groups } else { partitions };
        let is_in_use = number.parse::<u16>()? >= newest.first;
        if let Some(held) = bytes.get_mut(node).filter(|_| is_in_use) {
            *held += sign * rest.rsplit(' ').next().unwrap_or_default().parse::<f64>()?;
        }
    }
    let mean = bytes.values().sum::<f64>() / bytes.len() as f64;
    Ok([f64::min, f64::max].map(|pick| bytes.values().copied().reduce(pick).unwrap_or(0.0) / mean))
}

fn get(gateway: &Node, path: &str) -> Result<String> {
    let response =
        gateway.call(&Request::new("GET", path, ""), PATIENCE).map_err(|failure| anyhow!("{path}: {failure:?}"))?;
    Ok(String::from_utf8(response.body)?)
}

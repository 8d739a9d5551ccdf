//! What the cluster says about itself: `/`, `/_cluster/health` and `/_epochal/status`.

use super::{describe_progress, role_names, state_name};
use epochal_api::names::Selection;
use epochal_api::reply::Reply;
use epochal_api::request::{Request, nodes_unheard};
use epochal_api::shared::Batches;
use epochal_dsl::failure::Result;
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_gateway::Gateway;
use epochal_model::{CatchUp, MoveStatus, NodeState, NodeStatus, ShardStatus, SplitStatus, Status};
use epochal_platform::in_proportion_to;
use serde_json::{Value as Json, json};
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub const CLUSTER_NAME: &str = "epochal";
/// Of OpenSearch.
pub const API_VERSION: &str = "3.0.0";
/// The text of a shard in the status, without the name of its index.
const SHARD_BYTES: usize = 90;
/// A connection buffers up to 16 batches.
const SHARDS_IN_A_BATCH: usize = 32;
const PAUSE_BETWEEN_HEALTH_CHECKS: Duration = Duration::from_millis(50);

/// Clients choose their dialect by the version here, so it is that of the API, and Epochal's own is beside it.
pub fn greet(request: Request<'_>, node_name: &str) -> Result<Reply> {
    request.finish_without_body()?;
    Ok(Reply::ok(&json!({
        "name": node_name,
        "cluster_name": CLUSTER_NAME,
        "cluster_uuid": request.gateway.cluster().map_or("_na_".into(), epochal_platform::rpc::cluster_uuid),
        "version": {
            "distribution": "opensearch",
            "number": API_VERSION,
            "build_type": "epochal",
            "build_hash": "unknown",
            "build_date": "unknown",
            "build_snapshot": false,
            "lucene_version": "10.1.0",
            "minimum_wire_compatibility_version": "3.0.0",
            "minimum_index_compatibility_version": "3.0.0",
            "epochal": env!("CARGO_PKG_VERSION"),
        },
        "tagline": "Every search reads one epoch",
    })))
}

pub async fn status(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    let status = request.deadline.hear_nodes(request.gateway.shared_status()).await?;
    let summary = Reply::ok(&json!({
        "watermark": status.watermark,
        "leader": status.leader,
        "roster_version": status.roster_version,
        "cluster_version": status.cluster_version,
        "next_version": status.next_version,
        "available": status.available,
        "vacant_seat": status.vacant_seat,
        "evacuated_zone": status.evacuated_zone,
        "sets_sharing_a_zone": status.sets_sharing_a_zone,
        "obstacles": status.obstacles,
        "write_block": status.write_block,
        "replication": describe_replication(&request),
        "progress": status.progress.as_ref().map(describe_progress),
        "nodes": status.nodes.iter().map(describe_node).collect::<Json>(),
        "moves": status.moves.iter().map(describe_move).collect::<Json>(),
        "partitions": {
            "partitionings": status.partitionings,
            "wanted": status.wanted_partitions,
            "repartitioning": status.is_repartitioning,
            "obstacle": status.repartitioning_obstacle,
        },
        "groups": {
            "groupings": status.groupings,
            "wanted": status.wanted_groups,
            "regrouping": status.regrouping,
            "obstacle": status.regrouping_obstacle,
        },
        "policy": {"rebuild_after_ms": status.policy.rebuild_after.as_millis() as u64, "copy_rate": status.policy.copy_rate},
        "split_terms": status.split_terms.iter().map(describe_split).collect::<Json>(),
    }));
    let bytes = status.shards.iter().map(|shard| SHARD_BYTES + shard.index.len()).sum();
    // An operator must get all of it even from a gateway that has no room.
    if bytes > 0 && request.account.charge(bytes).is_err() {
        request.gateway.keep_status(status);
        return Ok(summary.followed_by(batches_of_shards(request.gateway.clone())));
    }
    // There may be a hundred thousand shards, and a tree of them would take many times as much as their text.
    let extend = |out: &mut Vec<u8>| {
        out.reserve(bytes);
        emit!(out, ",");
        write_shards(out, &status.shards);
    };
    Ok(in_proportion_to(bytes, || summary.extended(extend)))
}

/// Each is read from the one status that the gateway keeps for this. So a client that is slow keeps none alive.
fn batches_of_shards(gateway: Gateway) -> Batches {
    let mut sent: Option<(String, u32)> = None;
    Batches::new(std::iter::from_fn(move || {
        let status = gateway.kept_status();
        let is_sent = |it: &ShardStatus| sent.as_ref().is_some_and(|last| (&it.index, it.shard) <= (&last.0, last.1));
        let rest = &status.shards[status.shards.partition_point(is_sent)..];
        let batch = &rest[..rest.len().min(SHARDS_IN_A_BATCH)];
        // The first is never empty, since only a status with shards is kept.
        sent = Some(batch.last().map(|last| (last.index.clone(), last.shard))?);
        let mut out = b"{".to_vec();
        write_shards(&mut out, batch);
        out.push(b'}');
        Some(out)
    }))
}

fn write_shards(out: &mut Vec<u8>, shards: &[ShardStatus]) {
    emit!(out, r#""shards":["#);
    separated(out, shards, write_shard);
    emit!(out, "]");
}

fn write_shard(out: &mut Vec<u8>, ShardStatus { index, shard, postings_written, postings_read }: &ShardStatus) {
    emit!(out, r#"{"index":"#, Quoted(index), r#","shard":"#, *shard);
    emit!(out, r#","postings_written":"#, *postings_written, r#","postings_read":"#, *postings_read, "}");
}

fn describe_split(SplitStatus { index, field, term, pieces, emptying, is_reissuing }: &SplitStatus) -> Json {
    json!({"index": index, "field": field, "term": term, "pieces": pieces, "emptying": emptying, "reissuing": is_reissuing})
}

/// Null, unless this cluster is a follower or is fenced.
fn describe_replication(request: &Request<'_>) -> Json {
    let replication = request.gateway.known_replication();
    match (replication.fenced, replication.follower()) {
        (Some(epoch), _) => json!({"role": "fenced", "epoch": epoch}),
        (None, Some(following)) => json!({
            "role": "follower",
            "repository": following.repository,
            "epoch": following.points.last().map(|point| point.source_epoch),
            "lag_ms": following.lag(request.deadline.now).as_millis() as u64,
        }),
        (None, None) => Json::Null,
    }
}

fn describe_move(MoveStatus { set, from, to, handed_over, copied }: &MoveStatus) -> Json {
    let (copied_bytes, total_bytes) = copied.unzip();
    json!({
        "set": set.to_string(),
        "from": from,
        "to": to,
        "handed_over": handed_over,
        "copied_bytes": copied_bytes,
        "total_bytes": total_bytes,
    })
}

fn describe_node(status: &NodeStatus) -> Json {
    let NodeStatus { member, state, durable_epoch, damage_found, holds, leaving, lost, short_of_space, disk, .. } =
        status;
    let catch_up = status.catch_up.map(|CatchUp { epochs, bytes, time_left }| {
        json!({"epochs": epochs, "bytes": bytes, "seconds_left": time_left.map(|left| left.as_secs() + 1)})
    });
    let mut node = json!({
        "name": member.name,
        "zone": member.zone,
        "roles": role_names(member.roles),
        "versions": status.versions,
        "state": state_name(state),
        "durable_epoch": durable_epoch,
        "catch_up": catch_up,
        "damage_found": damage_found,
        "holds": holds.iter().map(ToString::to_string).collect::<Json>(),
        "leaving": leaving,
        "lost": lost,
        "short_of_space": short_of_space,
        "short_of_memory": status.short_of_memory,
        "disk": disk.map(|disk| json!({"free_bytes": disk.free_bytes, "reserve_bytes": disk.reserve_bytes})),
    });
    if let NodeState::Failed(reason) = state {
        node["reason"] = json!(reason);
    }
    node
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Health {
    /// Something lacks a majority.
    Red,
    /// Everything has a majority, but some node is not serving, a set has two copies in one zone, or writes are refused for want of space.
    Yellow,
    Green,
}

impl Health {
    pub fn of(status: &Status, indexes: Option<&[String]>) -> Health {
        if !status.available || (indexes.is_some() && shards(status, indexes) == 0) {
            Health::Red
        } else if status.write_block.is_none()
            && status.sets_sharing_a_zone == 0
            && status.nodes.iter().all(|node| node.state == NodeState::Serving)
        {
            Health::Green
        } else {
            Health::Yellow
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Health::Red => "red",
            Health::Yellow => "yellow",
            Health::Green => "green",
        }
    }

    fn parse(name: &str) -> Option<Health> {
        [Health::Red, Health::Yellow, Health::Green].into_iter().find(|health| health.name() == name)
    }
}

pub async fn health(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let params = &mut request.params;
    let mut wanted = params.parsed("wait_for_status", &"green, yellow or red", Health::parse)?.unwrap_or(Health::Red);
    if params.flag("wait_for_no_initializing_shards")? == Some(true) {
        wanted = Health::Green;
    }
    let must_be_still = params.flag("wait_for_no_relocating_shards")? == Some(true);
    params.allow("level", &["cluster"])?;
    let nodes = params.parsed("wait_for_nodes", &"a number, perhaps after >=, <=, > or <", parse_node_count)?;
    // Every shard is active whenever there is a majority.
    if params.take("wait_for_active_shards").is_some_and(|count| count != "0") && wanted == Health::Red {
        wanted = Health::Yellow;
    }
    params.ignore(&["expand_wildcards", "wait_for_events"]);
    params.ignore(&["local", "cluster_manager_timeout", "master_timeout"]);
    let options = request.read_options(None)?;
    request.finish_without_body()?;

    let mut heard = None;
    let mut indexes = index.map(|name| vec![name.to_owned()]);
    let wait = async {
        loop {
            let status = heard.insert(request.gateway.shared_status().await);
            // It may be an alias, a list or a pattern.
            if let Some(name) = index.filter(|_| status.available && shards(status, indexes.as_deref()) == 0) {
                let select = |reader| async move { Ok(Selection::default().select(&reader, name)) };
                let follows = request.gateway.known_replication().follower().is_some();
                let read = match follows {
                    true => request.gateway.for_job().read(options, select).await.ok(),
                    false => request.read(options, select).await.ok(),
                };
                let selected = read.and_then(|read| read.value.ok()).into_iter().flatten();
                let names = Vec::from_iter(selected.map(|index| index.name.clone()));
                // While a follower loads anew, only its sync point has them, and that is as well as the cluster is.
                let is_kept = follows && !names.is_empty() && shards(status, Some(&names)) == 0;
                indexes = (!is_kept).then_some(names);
            }
            let running = status.nodes.iter().filter(|node| node.state != NodeState::Unreachable).count();
            let has_nodes = nodes.as_ref().is_none_or(|wanted| wanted.contains(&running));
            if has_nodes
                && Health::of(status, indexes.as_deref()) >= wanted
                && (!must_be_still || status.moves.is_empty())
            {
                break;
            }
            sleep(PAUSE_BETWEEN_HEALTH_CHECKS).await;
        }
    };
    let timed_out = timeout(request.deadline.left(), wait).await.is_err();
    let status = heard.ok_or_else(nodes_unheard)?;
    let body = describe_health(&status, indexes.as_deref(), request.gateway.copies(), timed_out);
    Ok(Reply::new(if timed_out { 408 } else { 200 }, body.to_string().into_bytes()))
}

/// Such as `3`, `>=3` or `ge(3)`.
fn parse_node_count(text: &str) -> Option<std::ops::Range<usize>> {
    let (sign, digits) = text.split_at(text.find(|it: char| it.is_ascii_digit())?);
    let count = usize::from(digits.trim_end_matches(')').parse::<u16>().ok()?);
    Some(match sign {
        "" => count..count + 1,
        ">=" | "ge(" => count..usize::MAX,
        ">" | "gt(" => count + 1..usize::MAX,
        "<=" | "le(" => 0..count + 1,
        "<" | "lt(" => 0..count,
        _ => return None,
    })
}

/// Replicas are not reported one by one, so their counts go by the share of the data nodes in each state.
pub fn describe_health(status: &Status, indexes: Option<&[String]>, copies: usize, timed_out: bool) -> Json {
    let is_running = |node: &&NodeStatus| node.state != NodeState::Unreachable;
    let data_nodes = || status.nodes.iter().filter(|node| node.member.roles.documents || node.member.roles.terms);
    let share =
        |state| data_nodes().filter(|node| node.state == state).count() as f64 / data_nodes().count().max(1) as f64;
    let replicas = shards(status, indexes) * copies;
    let [active, initializing] =
        [NodeState::Serving, NodeState::CatchingUp].map(|state| (replicas as f64 * share(state)) as usize);
    json!({
        "cluster_name": CLUSTER_NAME,
        "status": Health::of(status, indexes).name(),
        "timed_out": timed_out,
        "number_of_nodes": status.nodes.iter().filter(is_running).count(),
        "number_of_data_nodes": data_nodes().filter(is_running).count(),
        "discovered_master": status.leader.is_some(),
        "discovered_cluster_manager": status.leader.is_some(),
        "active_primary_shards": shards(status, indexes),
        "active_shards": active,
        "relocating_shards": status.moves.len(),
        "initializing_shards": initializing,
        "unassigned_shards": replicas.saturating_sub(active + initializing),
        "delayed_unassigned_shards": 0,
        "number_of_pending_tasks": 0,
        "number_of_in_flight_fetch": 0,
        "task_max_waiting_in_queue_millis": 0,
        "active_shards_percent_as_number": 100.0 * share(NodeState::Serving),
    })
}

fn shards(status: &Status, indexes: Option<&[String]>) -> usize {
    // They are in the order of their indexes' names.
    let of_index = |name: &String| {
        status.shards.partition_point(|it| it.index <= *name) - status.shards.partition_point(|it| it.index < *name)
    };
    indexes.map_or(status.shards.len(), |names| names.iter().map(of_index).sum())
}

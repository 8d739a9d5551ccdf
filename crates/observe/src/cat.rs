//! `_cat`: tables for people, or with `format=json` for scripts. An empty cell is something that nobody answered for.

use super::cluster::{Health, describe_health};
use super::{Census, role_names, state_name};
use epochal_api::names::{self, Selection};
use epochal_api::reply::Reply;
use epochal_api::request::{Request, meter_of};
use epochal_api::shared::{Cell, Table, indexes};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_gateway::{Read, Reader, ReplicaUsage};
use epochal_model::{Index, NodeState, NodeStatus, ReplicaSet, TableUsage};
use futures::future::join;
use serde_json::Value as Json;
use std::{collections::BTreeMap, future::ready, sync::Arc};
use tokio::time::timeout;

pub async fn indices(mut request: Request<'_>, name: Option<&str>, census: &Census) -> Result<Reply> {
    let heads = ["health", "status", "index", "uuid", "pri", "rep", "docs.count", "store.size", "garbage.size"];
    let mut table = Table::new(heads, &mut request)?;
    let Request { gateway, account, deadline, .. } = request;
    let read = read_indexes(request, name).await?;
    let indexes = match &read.value {
        Ok(indexes) => indexes,
        Err(missing) => return Ok(Reply::from(missing.clone()).no_newer_than(&read)),
    };
    account.charge(indexes.len() * ROW_BYTES)?;
    let ids = Vec::from_iter(indexes.iter().map(|index| index.id));
    let counts = timeout(deadline.left(), census.count(gateway, &ids));
    let (heard, counts) =
        join(deadline.hear_nodes(join(gateway.shared_status(), gateway.shared_usage())), counts).await;
    let (status, usage) = heard?;
    let counts = counts.unwrap_or_default();
    let mut by_index = BTreeMap::<_, Vec<_>>::new();
    for table in usage.iter().flat_map(|it| &it.usage.tables) {
        by_index.entry(table.index).or_default().push(table);
    }
    for index in indexes {
        let tables = || by_index.get(&index.id).into_iter().flatten().copied();
        let size = |of: fn(&TableUsage) -> u64| Cell::Size(tables().map(of).sum());
        table.rows.push([
            Health::of(&status, None).name().into(),
            if index.schema.is_closed() { "close" } else { "open" }.into(),
            index.name.as_str().into(),
            Cell::Number(index.id.0.into()),
            Cell::Number(index.shards.into()),
            Cell::Number(gateway.copies() as u64 - 1),
            counts.get(&index.id).copied().flatten().map_or(Cell::Unknown, Cell::Number),
            size(|table| table.bytes),
            size(|table| table.garbage_bytes),
        ]);
    }
    Ok(table.finish().no_newer_than(&read))
}

pub async fn count(mut request: Request<'_>, name: Option<&str>, census: &Census) -> Result<Reply> {
    let mut table = Table::new(["epoch", "timestamp", "count"], &mut request)?;
    let count = super::stats::count(&mut request, name, census).await?;
    let (now, time) = time_of_day();
    table.rows.push([Cell::Number(now), Cell::Text(time), Cell::Number(count.value)]);
    Ok(table.finish().no_newer_than(&count))
}

/// There are none.
pub fn plugins(mut request: Request<'_>) -> Result<Reply> {
    let table = Table::new(["name", "component", "version"], &mut request)?;
    request.finish_without_body().map(|()| table.finish())
}

/// OpenSearch's `epoch`, which is the time in seconds since 1970, and its `timestamp`.
fn time_of_day() -> (u64, String) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    (now, format!("{:02}:{:02}:{:02}", now / 3600 % 24, now / 60 % 60, now % 60))
}

pub async fn nodes(mut request: Request<'_>) -> Result<Reply> {
    let heads = ["name", "zone", "address", "node.roles", "cluster_manager", "state", "lag", "store.size"];
    let mut table = Table::new(heads, &mut request)?;
    request.finish_without_body()?;
    let (status, usage) =
        request.deadline.hear_nodes(join(request.gateway.shared_status(), request.gateway.shared_usage())).await?;
    let mut nodes = Vec::from_iter(&status.nodes);
    nodes.sort_by_key(|it| (&it.member.zone, it.member.name.len(), &it.member.name));
    for NodeStatus { member, state, .. } in nodes {
        let lag = status.progress.as_ref().and_then(|progress| {
            let replicas = progress.sets.iter().flat_map(|set| &set.replicas).filter(|(node, _)| *node == member.name);
            Some(progress.lag(replicas.map(|(_, durable)| *durable).min()??))
        });
        let stored = usage.iter().filter(|it| it.node == member.name).map(|ReplicaUsage { usage, .. }| {
            usage.tables.iter().map(|table| table.bytes).sum::<u64>() + usage.pinned_bytes
        });
        table.rows.push([
            member.name.as_str().into(),
            member.zone.as_str().into(),
            member.address.as_str().into(),
            Cell::Text(role_names(member.roles).join(",")),
            if status.leader.as_ref() == Some(&member.name) { "*" } else { "-" }.into(),
            state_name(state).into(),
            lag.map_or(Cell::Unknown, Cell::Number),
            stored.reduce(|a, b| a + b).map_or(Cell::Unknown, Cell::Size),
        ]);
    }
    Ok(table.finish())
}

pub async fn health(mut request: Request<'_>) -> Result<Reply> {
    /// With their names in `_cluster/health`.
    const COLUMNS: [(&str, &str); 11] = [
        ("cluster", "cluster_name"),
        ("status", "status"),
        ("node.total", "number_of_nodes"),
        ("node.data", "number_of_data_nodes"),
        ("discovered_cluster_manager", "discovered_cluster_manager"),
        ("shards", "active_shards"),
        ("pri", "active_primary_shards"),
        ("relo", "relocating_shards"),
        ("init", "initializing_shards"),
        ("unassign", "unassigned_shards"),
        ("pending_tasks", "number_of_pending_tasks"),
    ];
    let status = request.deadline.hear_nodes(request.gateway.shared_status()).await?;
    let health = describe_health(&status, None, request.gateway.copies(), false);
    let cell = |value: &Json| Cell::Text(value.as_str().map_or_else(|| value.to_string(), String::from));
    let (now, time) = time_of_day();
    let percent = format!("{:.1}%", health["active_shards_percent_as_number"].as_f64().unwrap_or_default());
    let mut row = vec![("epoch", Cell::Number(now)), ("timestamp", Cell::Text(time))];
    row.extend(COLUMNS.map(|(head, key)| (head, cell(&health[key]))));
    row.extend([("max_task_wait_time", "-".into()), ("active_shards_percent", Cell::Text(percent))]);

    let mut table = Table::<15>::new(std::array::from_fn(|column| row[column].0), &mut request)?;
    if request.params.flag("ts")? == Some(false) {
        table.shown.retain(|&column| !matches!(row[column].0, "epoch" | "timestamp"));
    }
    request.finish_without_body()?;
    table.rows.push(std::array::from_fn(|column| std::mem::replace(&mut row[column].1, Cell::Unknown)));
    Ok(table.finish())
}

pub async fn aliases(mut request: Request<'_>, names: Option<&str>) -> Result<Reply> {
    const MAX_NAMES: usize = 1024;
    let heads = ["alias", "index", "filter", "routing.index", "routing.search", "is_write_index"];
    let table = Table::new(heads, &mut request)?;
    let names = names.unwrap_or("*");
    if names::patterns(names).count() > MAX_NAMES {
        return Err(Failure::illegal(format!("a list of aliases has at most {MAX_NAMES} parts")));
    }
    let selection = Selection::from_params(&mut request.params)?;
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let lay_out = |reader: &Reader| {
        let (indexes, chosen) = (selection.select(reader, "*")?, epochal_api::names::choose_aliases(reader, names)?);
        let (bytes, meter) = (ROW_BYTES * chosen.values().map(Vec::len).sum::<usize>(), meter_of(reader));
        meter.spend(bytes)?;
        meter.in_turn(bytes, || {
            let mut table = table.clone();
            for index in &indexes {
                for alias in chosen.get(&index.id).into_iter().flatten() {
                    let takes_writes = alias.takes_writes.map_or("-".into(), |it| it.to_string());
                    table.rows.push(
                        [
                            alias.name.as_str(),
                            &index.name,
                            alias.filter.0.as_ref().map_or("-", |_| "*"),
                            alias.index_routing.0.as_deref().unwrap_or("-"),
                            alias.search_routing.0.as_deref().unwrap_or("-"),
                            &takes_writes,
                        ]
                        .map(Cell::from),
                    );
                }
            }
            table.rows.sort();
            table.finish()
        })
    };
    let read = request.read(options, |reader| ready(own_fault(lay_out(&reader)))).await?;
    let snapshot = Read { value: (), epoch: read.epoch, stale: read.stale, expiry: read.expiry };
    Ok(read.value.unwrap_or_else(Reply::from).no_newer_than(&snapshot))
}

/// About what a row takes, with its cells and their text.
const ROW_BYTES: usize = 1536;

/// A row for each replica of each term shard.
pub async fn shards(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    let heads = ["index", "shard", "set", "state", "node", "zone", "lag"];
    let mut table = Table::new(heads, &mut request)?;
    let Request { gateway, account, deadline, .. } = request;
    let read = read_indexes(request, name).await?;
    let indexes = match &read.value {
        Ok(indexes) => indexes,
        Err(missing) => return Ok(Reply::from(missing.clone()).no_newer_than(&read)),
    };
    let rows = gateway.copies() * indexes.iter().map(|index| index.shards as usize).sum::<usize>();
    account.charge(rows * ROW_BYTES)?;
    let status = deadline.hear_nodes(gateway.shared_status()).await?;
    let unknown = || epochal_model::ErrorKind::Unavailable.because("no member of the coordinator answered in time");
    let progress = status.progress.as_ref().ok_or_else(unknown)?;
    let nodes: BTreeMap<&String, &NodeStatus> = status.nodes.iter().map(|node| (&node.member.name, node)).collect();
    let sets: BTreeMap<ReplicaSet, _> = progress.sets.iter().map(|set| (set.set, &set.replicas)).collect();
    for (index, shard) in indexes.iter().flat_map(|index| (0..index.shards).map(move |shard| (index, shard))) {
        let set = ReplicaSet::Group(index.group_of_shard(shard));
        for (name, durable) in sets.get(&set).copied().into_iter().flatten() {
            let node = nodes.get(name);
            let state = match node.map(|node| &node.state) {
                Some(NodeState::Serving | NodeState::Draining) => "STARTED",
                Some(NodeState::CatchingUp) => "INITIALIZING",
                _ => "UNASSIGNED",
            };
            table.rows.push([
                index.name.as_str().into(),
                Cell::Number(shard.into()),
                Cell::Text(set.to_string()),
                state.into(),
                name.as_str().into(),
                node.map_or(Cell::Unknown, |node| node.member.zone.as_str().into()),
                durable.map_or(Cell::Unknown, |durable| Cell::Number(progress.lag(durable))),
            ]);
        }
    }
    Ok(table.finish().no_newer_than(&read))
}

async fn read_indexes(mut request: Request<'_>, name: Option<&str>) -> Result<Read<Result<Vec<Arc<Index>>>>> {
    let mut read = indexes::read_as(&mut request, name, |all| all, |_, index| index.clone()).await?;
    if let Ok(indexes) = &mut read.value {
        indexes.sort_by(|a, b| a.name.cmp(&b.name));
    }
    Ok(read)
}

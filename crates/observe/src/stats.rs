//! `_stats` and its kin, in the shapes that OpenSearch's tools read. Only what is known here is told, so whatever would
//! count Lucene's or Java's doings is left out, or is 0 where a client requires it.
use super::Census;
use super::cluster::{API_VERSION, CLUSTER_NAME, Health};
use epochal_api::reply::{Reply, transposed};
use epochal_api::request::Request;
use epochal_api::shared::indexes;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Read;
use epochal_model::{ErrorKind, Index, NodeState, Pattern, TableUsage};
use futures::future::join;
use serde_json::{Map, Value as Json, json};
use std::collections::BTreeMap;

/// Of one index or node, as a tree of JSON and as text.
const ENTRY_BYTES: usize = 12 << 10;
/// What segments take of Java's heap. Its client requires each.
const HEAP_PARTS: [&str; 10] = [
    "",
    "terms_",
    "stored_fields_",
    "term_vectors_",
    "norms_",
    "points_",
    "doc_values_",
    "index_writer_",
    "version_map_",
    "fixed_bit_set_",
];
const OPTIONS: [&str; 7] = [
    "level",
    "fields",
    "groups",
    "completion_fields",
    "fielddata_fields",
    "include_segment_file_sizes",
    "include_unloaded_segments",
];

/// Of all copies together.
#[derive(Clone, Copy, Default)]
struct Size {
    bytes: u64,
    segments: u64,
}

impl Size {
    fn add(self, table: &TableUsage) -> Size {
        Size { bytes: self.bytes + table.bytes, segments: self.segments + table.segments }
    }

    fn describe(self, documents: Option<u64>, copies: u64) -> Json {
        let mut parts = json!({
            "store": {"size_in_bytes": self.bytes / copies, "reserved_in_bytes": 0},
            "segments": {"count": self.segments / copies, "max_unsafe_auto_id_timestamp": -1, "file_sizes": {}},
        });
        for part in HEAP_PARTS {
            parts["segments"][format!("{part}memory_in_bytes")] = 0.into();
        }
        if let Some(count) = documents {
            parts["docs"] = json!({"count": count, "deleted": 0});
        }
        parts
    }
}

/// Each of the named indexes, with its documents and its size.
async fn measure(
    request: &mut Request<'_>,
    expression: Option<&str>,
    census: &Census,
) -> Result<Read<Vec<(std::sync::Arc<Index>, u64, Size)>>> {
    let read = transposed(indexes::read(request, expression, |_, index| index.clone()).await?)?;
    let indexes = &read.value;
    request.account.charge(indexes.len() * ENTRY_BYTES)?;
    let ids = Vec::from_iter(indexes.iter().map(|index| index.id));
    let (counts, usage) =
        request.deadline.hear_nodes(join(census.count(request.gateway, &ids), request.gateway.shared_usage())).await?;
    let mut sizes = BTreeMap::<_, Size>::new();
    for table in usage.iter().flat_map(|it| &it.usage.tables) {
        let size = sizes.entry(table.index).or_default();
        *size = size.add(table);
    }
    let measured = |index: std::sync::Arc<Index>| {
        let uncounted =
            || ErrorKind::Unavailable.because(format!("the documents of [{}] could not be counted", index.name));
        let (count, size) =
            (counts.get(&index.id).copied().flatten().ok_or_else(uncounted)?, sizes.get(&index.id).copied());
        Ok((index, count, size.unwrap_or_default()))
    };
    transposed(read.map(|indexes| indexes.into_iter().map(measured).collect::<Result<_>>()))
}

fn sum(all: &[(std::sync::Arc<Index>, u64, Size)]) -> (u64, Size) {
    let size =
        Size { bytes: all.iter().map(|it| it.2.bytes).sum(), segments: all.iter().map(|it| it.2.segments).sum() };
    (all.iter().map(|it| it.1).sum(), size)
}

/// `[/{index}]/_stats[/{metrics}]`
pub async fn of_indexes(
    mut request: Request<'_>,
    expression: Option<&str>,
    metrics: Option<&str>,
    census: &Census,
) -> Result<Reply> {
    let level = request.params.take("level").unwrap_or_default().into_owned();
    request.params.ignore(&OPTIONS);
    request.params.ignore(&["forbid_closed_indices"]);
    let read = measure(&mut request, expression, census).await?;
    let (all, copies) = (&read.value, request.gateway.copies() as u64);
    let is_wanted =
        |part: &str| metrics.is_none_or(|list| list.split(',').take(64).any(|it| it == part || it == "_all"));
    let describe = |(documents, size): (u64, Size)| {
        let mut both = [size.describe(Some(documents), copies), size.describe(Some(documents * copies), 1)];
        both.iter_mut().filter_map(Json::as_object_mut).for_each(|parts| parts.retain(|part, _| is_wanted(part)));
        json!({"primaries": both[0], "total": both[1]})
    };
    let shards: u64 = all.iter().map(|(index, ..)| u64::from(index.shards) * copies).sum();
    let mut answer =
        json!({"_shards": {"total": shards, "successful": shards, "failed": 0}, "_all": describe(sum(all))});
    if level != "cluster" {
        let each = all.iter().map(|(index, documents, size)| {
            let mut own = describe((*documents, *size));
            own["uuid"] = index.id.0.to_string().into();
            // A shard holds terms, and has no documents or files of its own.
            own.as_object_mut()
                .into_iter()
                .for_each(|it| it.extend((level == "shards").then(|| ("shards".into(), json!({})))));
            (index.name.clone(), own)
        });
        answer["indices"] = each.collect();
    }
    Ok(Reply::ok(&answer).no_newer_than(&read))
}

/// `/_nodes[/{names}]/stats[/{metrics}]`. All that is known is always told.
pub async fn of_nodes(mut request: Request<'_>, names: &str, own_name: &str) -> Result<Reply> {
    request.params.ignore(&OPTIONS);
    request.finish_without_body()?;
    let patterns = super::nodes::patterns(names, own_name)?;
    let (status, usage) =
        request.deadline.hear_nodes(join(request.gateway.shared_status(), request.gateway.shared_usage())).await?;
    request.account.charge(status.nodes.len() * ENTRY_BYTES)?;
    let mut nodes = Map::new();
    for node in status.nodes.iter().filter(|it| it.state != NodeState::Unreachable) {
        let name = &node.member.name;
        if !patterns.iter().any(|pattern| pattern.fits(name)) {
            continue;
        }
        let mut stats = super::nodes::describe_member(&node.member);
        stats.as_object_mut().into_iter().for_each(|it| {
            it.retain(|key, _| !["version", "build_type", "build_hash", "plugins", "modules"].contains(&key.as_str()))
        });
        let tables = usage.iter().filter(|it| it.node == *name).flat_map(|it| &it.usage.tables);
        stats["timestamp"] = request.deadline.now.0.into();
        stats["indices"] = tables.fold(Size::default(), Size::add).describe(None, 1);
        if let Some(disk) = &node.disk {
            let space = json!({"free_in_bytes": disk.free_bytes, "available_in_bytes": disk.free_bytes});
            stats["fs"] = json!({"total": space, "data": [space]});
        }
        // Tools go through these without asking whether there are any. There is no garbage collector.
        let never = json!({"collection_count": 0, "collection_time_in_millis": 0});
        stats["jvm"] = json!({"gc": {"collectors": {"young": never, "old": never}}, "mem": {"pools": {}}});
        (stats["thread_pool"], stats["breakers"]) = (json!({}), json!({}));
        nodes.insert(name.clone(), stats);
    }
    let counts = json!({"total": nodes.len(), "successful": nodes.len(), "failed": 0});
    Ok(Reply::ok(&json!({"_nodes": counts, "cluster_name": CLUSTER_NAME, "nodes": nodes})))
}

/// `/_cluster/stats`
pub async fn of_cluster(mut request: Request<'_>, census: &Census) -> Result<Reply> {
    let all = measure(&mut request, None, census).await?;
    let status = request.deadline.hear_nodes(request.gateway.shared_status()).await?;
    let (documents, size) = sum(&all.value);
    let mut indices = size.describe(Some(documents), 1);
    indices["count"] = all.value.len().into();
    let running = || status.nodes.iter().filter(|it| it.state != NodeState::Unreachable).map(|it| it.member.roles);
    let count = json!({
        "total": running().count(),
        "data": running().filter(|it| it.documents || it.terms).count(),
        "cluster_manager": running().filter(|it| it.coordinator).count(),
    });
    Ok(Reply::ok(&json!({
        "cluster_name": CLUSTER_NAME,
        "timestamp": request.deadline.now.0,
        "status": Health::of(&status, None).name(),
        "indices": indices,
        "nodes": {"count": count, "versions": [API_VERSION], "plugins": []},
    }))
    .no_newer_than(&all))
}

/// The documents of some indexes together.
pub async fn count(request: &mut Request<'_>, expression: Option<&str>, census: &Census) -> Result<Read<u64>> {
    match expression {
        Some(names) => Box::pin(epochal_api::shared::count_named(request, names)).await,
        None => Ok(measure(request, None, census).await?.map(|all| sum(&all).0)),
    }
}

/// `GET /_cluster/settings`. A cluster has none of OpenSearch's.
pub fn cluster_settings(mut request: Request<'_>) -> Result<Reply> {
    request.params.ignore(&["flat_settings", "include_defaults", "cluster_manager_timeout", "master_timeout"]);
    request.finish_without_body()?;
    Ok(Reply::ok(&json!({"persistent": {}, "transient": {}})))
}

/// `[/{index}]/_mapping/field/{names}`
pub async fn fields(mut request: Request<'_>, expression: Option<&str>, names: &str) -> Result<Reply> {
    if names.split(',').count() > 64 {
        return Err(Failure::illegal("a list of fields has at most 64 parts"));
    }
    let patterns = Vec::from_iter(names.split(',').map(Pattern::new));
    let describe = |index: &Index, _: &[&epochal_model::Alias]| {
        let mapping = epochal_source::render_mapping(&index.schema);
        let named = index.schema.fields.iter().filter(|field| patterns.iter().any(|pattern| pattern.fits(&field.name)));
        let shown = named.filter_map(|field| {
            let mut definition = &mapping;
            for part in field.name.split('.') {
                definition = definition.get("properties").or(definition.get("fields"))?.get(part)?;
            }
            Some((
                field.name.clone(),
                json!({"full_name": field.name, "mapping": {field.name.rsplit('.').next()?: definition}}),
            ))
        });
        Some(json!({"mappings": Json::from_iter(shown)}))
    };
    Ok(Reply::of_read(
        indexes::descriptions(&mut request, expression, epochal_api::names::Selection::sparing_closed, None, describe)
            .await?,
        |text, _| Reply::new(200, text),
    ))
}

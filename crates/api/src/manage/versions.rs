//! Keeps out of a definition whatever a node of an earlier release could not read, for as long as nodes can go back.
//!
//! Templates, settings and filters are kept as text, so the coordinator cannot tell what they need from their encoding.

use super::definition::Draft;
use super::settings::{ASKED, Flat, is_in};
use crate::request::Request;
use epochal_compat::{ClusterVersion, Supported};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::{json, numerals, pipeline, query};
use epochal_model::{Alias, Schema};
use serde_json::Value as Json;

/// The families of settings that not every supported version has, with the first that does.
const LATER_SETTINGS: [(&str, ClusterVersion); 5] = [
    (ASKED, ClusterVersion::V11),
    (Schema::VECTOR_SPACE, ClusterVersion::V11),
    ("knn", ClusterVersion::V10),
    (pipeline::DEFAULT_SETTING, ClusterVersion::V10),
    (Schema::DOCUMENT_COST_LIMIT, ClusterVersion::V10),
];

pub async fn check_draft(request: &Request<'_>, draft: &Draft) -> Result<()> {
    check_settings(request, &draft.settings).await?;
    if let Some(mappings) = &draft.mappings {
        check_mappings(request, mappings).await?;
    }
    check_aliases(request, &draft.aliases).await
}

pub async fn check_settings(request: &Request<'_>, settings: &Flat) -> Result<()> {
    // Every release takes `index.knn` where it is off.
    let is_idle = |name: &str, value: &Json| value.is_null() || name == "knn" && json::as_flag(value) == Some(false);
    for (name, _) in settings.iter().filter(|(name, value)| !is_idle(name, value)) {
        if let Some(&(_, version)) = LATER_SETTINGS.iter().find(|(family, _)| is_in(&[family], name)) {
            require(request, version, &format!("[index.{name}]")).await?;
        }
    }
    Ok(())
}

pub async fn check_mappings(request: &Request<'_>, mappings: &Json) -> Result<()> {
    fn has_vectors(mappings: &Json) -> bool {
        mappings["type"] == "knn_vector" || super::idle_options::definitions_in(mappings).any(has_vectors)
    }
    if has_vectors(mappings) { require(request, ClusterVersion::V10, "[knn_vector]").await } else { Ok(()) }
}

pub async fn check_aliases(request: &Request<'_>, aliases: impl IntoIterator<Item = &Alias>) -> Result<()> {
    if request.gateway.known_cluster_version() == ClusterVersion::NEWEST {
        return Ok(());
    }
    let filtered = aliases.into_iter().filter_map(|alias| Some((&alias.name, alias.filter.0.as_deref()?)));
    for (name, filter) in Vec::from_iter(filtered) {
        request.meter().check_time()?;
        require(request, first_to_read(filter), &format!("the filter of the alias [{name}]")).await?;
    }
    Ok(())
}

/// The first version whose parser has no fault with a filter that the newest lacks.
fn first_to_read(filter: &str) -> ClusterVersion {
    let fault = |cluster_version| {
        let meter = Meter { cluster_version, ..Meter::unlimited() };
        Some(query::compile_filter(&Schema::default(), None, numerals::read(filter)?, meter).err()?.reason)
    };
    let newest = fault(ClusterVersion::NEWEST);
    let mut earlier = (Supported::BUILD.oldest.0..ClusterVersion::NEWEST.0).map(ClusterVersion);
    earlier.find(|&it| fault(it).is_none_or(|fault| Some(fault) == newest)).unwrap_or(ClusterVersion::NEWEST)
}

async fn require(request: &Request<'_>, version: ClusterVersion, what: &str) -> Result<()> {
    match request.gateway.is_at(version, request.deadline.left()).await? {
        true => Ok(()),
        false => Err(Failure::illegal(format!("{what} needs cluster version {version}, so finish the upgrade first"))),
    }
}

//! Keeps vectors out of a cluster until all of its nodes know them.

use super::settings::{Flat, is_in};
use crate::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::{json, pipeline};
use serde_json::Value as Json;

/// Templates and settings are kept as text, which an older build could not read when it came to use them.
pub async fn check_version(request: &Request<'_>, settings: &Flat, mappings: Option<&Json>) -> Result<()> {
    let is_for_vectors = |(name, value): (&String, &Json)| {
        is_in(&["knn", pipeline::DEFAULT_SETTING], name) && !value.is_null() && json::as_flag(value) != Some(false)
    };
    if (settings.iter().any(is_for_vectors) || mappings.is_some_and(has_vectors))
        && !request.gateway.is_at(ClusterVersion::V10, request.deadline.left()).await?
    {
        return Err(Failure::illegal(
            "[knn_vector], [index.knn] and a default search pipeline need cluster version 10, so finish the upgrade first",
        ));
    }
    Ok(())
}

fn has_vectors(mappings: &Json) -> bool {
    mappings["type"] == "knn_vector" || super::idle_options::definitions_in(mappings).any(has_vectors)
}

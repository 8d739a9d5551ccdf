//! What operators look at: the status, metrics, tables, probes and the console.
//!
//! Only a gateway's own requests are counted as they pass. All else is asked of the nodes when somebody looks, so a
//! node needs no HTTP port to be seen, and one that is frozen is reported by the others.

mod cat;
mod cluster;
mod codebooks;
mod console;
mod counts;
mod metrics;
mod nodes;
mod round_trips;
mod route;
mod stats;
mod traffic;

pub use route::Observatory;
pub use traffic::Traffic;

use counts::Census;
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::Result;
use epochal_gateway::Unready;
use epochal_model::{NodeState, Progress, Roles};
use serde_json::{Value as Json, json};

/// Says only that the process answers. It depends on no other node, so a restart is the cure if it fails.
pub(crate) fn live(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    Ok(Reply::ok(&json!({"live": true})))
}

/// Whether to send clients here. A stalled watermark does not count against it: searches go on, and the other gateways
/// would do no better.
pub(crate) fn ready(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    let reason = match request.gateway.check_readiness() {
        Err(Unready::Draining) => "this node is stopping",
        Err(Unready::CutOff) => "no majority of the coordinator is in reach",
        Err(Unready::Stalling) => "this gateway keeps stalling, while others do not",
        Ok(()) => return Ok(Reply::ok(&json!({"ready": true}))),
    };
    Ok(Reply::new(503, json!({"ready": false, "reason": reason}).to_string().into_bytes()))
}

/// The `progress` of `/_epochal/status`.
pub(crate) fn describe_progress(progress: &Progress) -> Json {
    let sets = progress.sets.iter().map(|set| {
        let replicas = set.replicas.iter().map(|(node, durable)| json!({"node": node, "durable_epoch": durable}));
        json!({"name": set.set.to_string(), "durable_epoch": set.durable, "replicas": replicas.collect::<Json>()})
    });
    json!({
        "sealed": progress.sealed,
        "watermark_age_ms": progress.watermark_age.as_millis() as u64,
        "held_by": progress.holding_back().map(|set| set.set.to_string()).collect::<Json>(),
        "poison_epoch": progress.poison_epoch,
        "pins": progress.pins.len(),
        "replica_sets": sets.collect::<Json>(),
    })
}

pub(crate) fn role_names(has: Roles) -> Vec<&'static str> {
    let roles = [
        ("gateway", has.gateway),
        ("coordinator", has.coordinator),
        ("documents", has.documents),
        ("terms", has.terms),
    ];
    roles.into_iter().filter_map(|(role, has)| has.then_some(role)).collect()
}

pub(crate) fn state_name(state: &NodeState) -> &'static str {
    match state {
        NodeState::Serving => "serving",
        NodeState::CatchingUp => "catching_up",
        NodeState::Failed(_) => "failed",
        NodeState::Unreachable => "unreachable",
        NodeState::Draining => "draining",
    }
}

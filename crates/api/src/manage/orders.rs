//! An operator's orders. Each is answered once it is recorded, and `/_epochal/status` shows how it goes on.

use crate::reply::Reply;
use crate::request::Request;
use epochal_dsl::failure::Result;
use epochal_model::Order;
use serde_json::json;

/// `names` are separated by commas.
pub async fn remove_nodes(request: Request<'_>, names: &str) -> Result<Reply> {
    give(request, Order::Remove(names.split(',').map(String::from).collect())).await
}

pub async fn set_policy(mut request: Request<'_>) -> Result<Reply> {
    let rebuild_after = request.params.duration("rebuild_after")?;
    let copy_rate = request.params.parsed("copy_rate", &"megabytes a second, from 1 up", |rate| rate.parse().ok())?;
    give(request, Order::Set { rebuild_after, copy_rate }).await
}

pub async fn finish_upgrade(request: Request<'_>) -> Result<Reply> {
    give(request, Order::FinishUpgrade).await
}

pub async fn evacuate(request: Request<'_>, zone: &str) -> Result<Reply> {
    give(request, Order::Evacuate(zone.into())).await
}

pub async fn end_evacuation(request: Request<'_>, zone: &str) -> Result<Reply> {
    give(request, Order::EndEvacuation(zone.into())).await
}

async fn give(mut request: Request<'_>, order: Order) -> Result<Reply> {
    let roster_version = request.params.number("if_roster_version")?;
    request.finish_without_body()?;
    request.gateway.order_for(roster_version, order, request.deadline.left()).await?;
    Ok(Reply::ok(&json!({"acknowledged": true, "roster_version": request.gateway.roster_version()})))
}

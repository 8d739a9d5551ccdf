//! The repositories of snapshots, as the catalog has them, and the time by which their contents are dated.

use crate::{Gateway, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::Intent;
use epochal_model::{Epoch, Error, IdempotencyKey, LogTime, WallTime};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout_at;

/// The present, by each of the cluster's measures.
#[derive(Clone, Copy)]
pub struct Present {
    /// A fresh one.
    pub epoch: Epoch,
    /// What ages are measured by.
    pub log_time: LogTime,
    /// By most of the members' clocks. Until the cluster has version 10, it is by this gateway's alone.
    pub time: WallTime,
}

impl Gateway {
    /// It takes a round of calls to the members.
    pub async fn present(&self, timeout: Duration) -> Result<Present, Error> {
        let ask = async {
            let view = self.0.watermarks.fresh().await?;
            let mut time = self.0.wall_time();
            if self.0.coordinator.roster().cluster_version >= ClusterVersion::V10 {
                time = self.0.coordinator.time_of_day(time).await;
            }
            Ok(Present { epoch: view.epoch, log_time: view.time, time })
        };
        timeout_at(deadline(timeout), ask).await.map_err(|_| no_majority())?
    }

    /// By this gateway's roster, which may be behind.
    pub fn known_cluster_version(&self) -> ClusterVersion {
        self.0.coordinator.roster().cluster_version
    }

    /// By their seats, as the last roster that it has seen has them.
    pub fn known_addresses_of_members(&self) -> Vec<String> {
        let roster = self.0.coordinator.roster();
        roster.seats.values().map(|&node| roster.member(node).address.clone()).collect()
    }

    /// Keeps a repository's definition, or without one forgets it.
    pub async fn set_repository(
        &self,
        name: String,
        definition: Option<Arc<str>>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::SetRepository(name, definition), key, timeout).await
    }

    /// Whether the last catalog that it has seen has any.
    pub fn has_repositories(&self) -> bool {
        self.0.watermarks.last_view().is_some_and(|view| !view.catalog.repositories.0.is_empty())
    }

    /// The definitions by name, with every change that has been acknowledged, and none that is not confirmed.
    pub async fn repositories(&self, timeout: Duration) -> Result<Arc<BTreeMap<String, Arc<str>>>, Error> {
        let deadline = deadline(timeout);
        let view = timeout_at(deadline, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let confirmed = self.0.watermarks.confirm(view.catalog.repositories_changed.0);
        timeout_at(deadline, confirmed).await.map_err(|_| no_majority())?;
        Ok(view.catalog.repositories.0.clone())
    }
}

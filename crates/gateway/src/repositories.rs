//! The repositories of snapshots, as the catalog has them.

use crate::{Gateway, deadline, no_majority};
use epochal_coordinator::Intent;
use epochal_model::{Error, IdempotencyKey};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout_at;

impl Gateway {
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

//! The scripts that clients keep in the catalog, under ids of their own.

use crate::{Gateway, deadline, no_majority};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::Intent;
use epochal_model::{Error, ErrorKind, IdempotencyKey, StoredScripts};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

impl Gateway {
    /// Keeps a script, or without a source forgets it.
    pub async fn store_script(
        &self,
        id: String,
        source: Option<Arc<str>>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let by = deadline(timeout);
        if !self.0.is_at(ClusterVersion::V8, by).await? {
            return Err(too_early());
        }
        self.change(Intent::StoreScript(id, source, Since(false)), key, by.saturating_duration_since(Instant::now()))
            .await
    }

    /// Keeps a script, unless another has its id.
    pub async fn create_script(
        &self,
        id: String,
        source: Arc<str>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let by = deadline(timeout);
        let left = || by.saturating_duration_since(Instant::now());
        if self.0.is_at(ClusterVersion::V9, by).await? {
            return self.change(Intent::StoreScript(id, Some(source), Since(true)), key, left()).await;
        }
        // An older coordinator takes no condition.
        let view = timeout_at(by, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        timeout_at(by, self.0.watermarks.confirm(view.catalog.scripts_changed.0)).await.map_err(|_| no_majority())?;
        match view.catalog.check_replaces_no_script(&id, &source) {
            Ok(()) => self.store_script(id, Some(source), key, left()).await,
            Err(taken) => self.refuse(taken, key, left()).await,
        }
    }

    /// The stored scripts, with every change that has been acknowledged, and none that is not confirmed.
    pub async fn stored_scripts(&self, timeout: Duration) -> Result<Arc<StoredScripts>, Error> {
        let deadline = deadline(timeout);
        let view = timeout_at(deadline, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let confirmed = self.0.watermarks.confirm(view.catalog.scripts_changed.0);
        timeout_at(deadline, confirmed).await.map_err(|_| no_majority())?;
        Ok(view.catalog.scripts.0.clone())
    }
}

pub(crate) fn too_early() -> Error {
    ErrorKind::IllegalArgument.because("a [script] needs cluster version 8; finish the upgrade first")
}

//! The scripts that clients keep in the catalog, under ids of their own.

use crate::{Gateway, deadline, no_majority};
use epochal_compat::Since;
use epochal_coordinator::Intent;
use epochal_model::{Error, IdempotencyKey, StoredScripts};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout_at;

impl Gateway {
    /// Keeps a script, or without a source forgets it.
    pub async fn store_script(
        &self,
        id: String,
        source: Option<Arc<str>>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::StoreScript(id, source, Since(false)), key, timeout).await
    }

    /// Keeps a script, unless another has its id.
    pub async fn create_script(
        &self,
        id: String,
        source: Arc<str>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::StoreScript(id, Some(source), Since(true)), key, timeout).await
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

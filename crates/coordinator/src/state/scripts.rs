//! Keeps the stored scripts. It is gateways that compile them, and put their text in writes and searches.

use super::State;
use crate::Catalog;
use crate::proposal::Outcome;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Error, ErrorKind};
use std::sync::Arc;

/// Of all together. They go to every gateway with each change of the catalog.
const MAX_BYTES: usize = 512 << 10;
const BYTES_FOR_EACH: usize = 64;

impl Catalog {
    /// Refuses a script whose id stands for another.
    pub fn check_replaces_no_script(&self, id: &str, source: &str) -> Result<(), Error> {
        if self.scripts.0.get(id).is_some_and(|old| **old != *source) {
            return Err(ErrorKind::IllegalArgument.because(format!("another script is already stored as [{id}]")));
        }
        Ok(())
    }
}

impl State {
    pub(super) fn store_script(
        &mut self,
        id: String,
        source: Option<Arc<str>>,
        must_be_new: bool,
    ) -> Result<Outcome, Error> {
        let refuse = |reason: &str| Err(ErrorKind::IllegalArgument.because(reason));
        if self.roster.cluster_version < ClusterVersion::V8 {
            return refuse("a [script] needs cluster version 8; finish the upgrade first");
        }
        if let Some(source) = source.as_deref().filter(|_| must_be_new) {
            self.catalog.check_replaces_no_script(&id, source)?;
        }
        let mut scripts = (*self.catalog.scripts.0).clone();
        match source {
            Some(source) => scripts.insert(id, source),
            None => scripts.remove(&id),
        };
        if scripts.iter().map(|(id, source)| BYTES_FOR_EACH + id.len() + source.len()).sum::<usize>() > MAX_BYTES {
            return refuse("the stored scripts are limited to 512 KB in all; delete some");
        }
        let sealed = self.sealed;
        let catalog = self.edit_catalog();
        (catalog.scripts, catalog.scripts_changed) = (Since(scripts.into()), Since(sealed));
        Ok(Outcome::Done)
    }
}

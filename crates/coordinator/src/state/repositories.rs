//! Keeps the definitions of the repositories of snapshots. Only gateways read them, and they hold no credentials.

use super::State;
use crate::proposal::Outcome;
use epochal_compat::Since;
use epochal_model::{Error, ErrorKind};
use std::sync::Arc;

/// Of all together. They go to every gateway with each change of the catalog.
const MAX_BYTES: usize = 32 << 10;

impl State {
    pub(super) fn set_repository(&mut self, name: String, definition: Option<Arc<str>>) -> Result<Outcome, Error> {
        let mut all = (*self.catalog.repositories.0).clone();
        match definition {
            Some(definition) => all.insert(name, definition),
            None => all.remove(&name),
        };
        if all.iter().map(|(name, definition)| name.len() + definition.len()).sum::<usize>() > MAX_BYTES {
            return Err(ErrorKind::IllegalArgument.because("the repositories are limited to 32 KB in all; delete some"));
        }
        let sealed = self.sealed;
        let catalog = self.edit_catalog();
        (catalog.repositories, catalog.repositories_changed) = (Since(all.into()), Since(sealed));
        Ok(Outcome::Done)
    }
}

//! Keeps the stored scripts. It is gateways that compile them, and put their text in writes and searches.

use super::State;
use crate::catalog::{Catalog, FormerScript, is_readable};
use crate::proposal::Outcome;
use epochal_compat::Since;
use epochal_model::{Epoch, Error, ErrorKind, StoredScripts};
use std::{collections::BTreeSet, sync::Arc};

/// Of all together. They go to every gateway with each change of the catalog.
const MAX_BYTES: usize = 512 << 10;
/// Of those that were replaced or deleted, and are kept for older epochs.
const MAX_FORMER_BYTES: usize = 4 * MAX_BYTES;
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
        if let Some(source) = source.as_deref().filter(|_| must_be_new) {
            self.catalog.check_replaces_no_script(&id, source)?;
        }
        let mut scripts = (*self.catalog.scripts.0).clone();
        let replaced = match source {
            Some(source) => scripts.insert(id.clone(), source),
            None => scripts.remove(&id),
        };
        check_size(&scripts)?;
        if replaced.as_ref() != scripts.get(&id) {
            self.check_room_for_former_scripts()?;
        }
        self.set_scripts(scripts);
        Ok(Outcome::Done)
    }

    pub(super) fn set_scripts(&mut self, scripts: StoredScripts) {
        let old = self.catalog.scripts.0.clone();
        super::revisions::replaced(&old, &scripts).for_each(|(id, source)| self.keep_script(id, source));
        let sealed = self.sealed;
        let catalog = self.edit_catalog();
        (catalog.scripts, catalog.scripts_changed) = (Since(scripts.into()), Since(sealed));
    }

    fn check_room_for_former_scripts(&self) -> Result<(), Error> {
        let former = &self.catalog.former_scripts.0;
        let bytes = |it: &FormerScript| BYTES_FOR_EACH + it.id.len() + it.source.as_deref().map_or(0, str::len);
        if former.iter().map(bytes).sum::<usize>() > MAX_FORMER_BYTES {
            return Err(ErrorKind::Overloaded.because(format!(
                "scripts that were deleted or replaced in the last seconds, or are pinned, are limited to {} MB; wait, \
                 or close some points in time",
                MAX_FORMER_BYTES >> 20
            )));
        }
        Ok(())
    }

    /// Keeps what an id stood for until this epoch.
    fn keep_script(&mut self, id: String, source: Option<Arc<str>>) {
        let since = self.catalog.former_scripts.0.iter().rfind(|it| it.id == id).map_or(Epoch(0), |it| it.until);
        let kept = FormerScript { id, source, since, until: self.sealed };
        Arc::make_mut(&mut self.edit_catalog().former_scripts.0).push(kept);
    }

    pub(super) fn drop_unreadable_scripts(&mut self, pinned: &BTreeSet<Epoch>) {
        let horizon = self.horizon;
        let readable = |it: &FormerScript| is_readable(it.since, Some(it.until), horizon, pinned);
        if !self.catalog.former_scripts.0.iter().all(readable) {
            Arc::make_mut(&mut self.prune_catalog().former_scripts.0).retain(readable);
        }
    }
}

pub(super) fn check_size(scripts: &StoredScripts) -> Result<(), Error> {
    if scripts.iter().map(|(id, source)| BYTES_FOR_EACH + id.len() + source.len()).sum::<usize>() > MAX_BYTES {
        return Err(ErrorKind::IllegalArgument.because("the stored scripts are limited to 512 KB in all; delete some"));
    }
    Ok(())
}

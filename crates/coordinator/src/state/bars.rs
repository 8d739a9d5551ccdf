//! The changes that an index refuses because of the state that it is in.

use super::State;
use crate::catalog::{Catalog, LATEST, Limits, Target};
use crate::proposal::Intent;
use epochal_model::{AliasChange, Error, ErrorKind, Index, MappingChange, Schema};
use std::collections::{BTreeMap, BTreeSet};

impl State {
    /// Refuses to change the definition of an index with `blocks.read_only`, unless a restore does that, and the aliases of
    /// one that a restore has yet to reveal.
    pub(super) fn check_bars(&self, intent: &Intent, limits: Limits) -> Result<(), Error> {
        if limits == Limits::Waived {
            return Ok(());
        }
        let catalog = &self.catalog;
        let check_target = |target: &Target, change: &MappingChange| match catalog.entry(target.index) {
            Some(entry) if entry.index.schema.is_read_only() && catalog.holds(target) => check(&entry.index, change),
            _ => Ok(()),
        };
        match intent {
            Intent::Remap(target, change) => check_target(target, change),
            Intent::RemapAll(changes) => changes.iter().try_for_each(|(target, change)| check_target(target, change)),
            Intent::ChangeSettings(ids, change) => catalog
                .current()
                .filter(|index| index.schema.is_read_only() && ids.contains(&index.id))
                .try_for_each(|index| check(index, &change.of(&index.schema))),
            Intent::ChangeAliases(changes) => self.check_bars_to_aliases(changes),
            _ => Ok(()),
        }
    }

    fn check_bars_to_aliases(&self, changes: &[AliasChange]) -> Result<(), Error> {
        let old = &*self.catalog;
        let barred = old.current().filter(|index| index.schema.is_read_only() || old.hides(index.id, LATEST));
        let barred = BTreeMap::from_iter(barred.map(|index| (index.id, index)));
        if barred.is_empty() {
            return Ok(());
        }
        let mut new = Catalog::clone(old);
        new.change_aliases(changes.to_vec(), self.sealed)?;
        let [before, after] = [old, &new].map(|catalog| {
            let of_barred = catalog.aliases_at(LATEST).filter(|(_, id)| barred.contains_key(id));
            BTreeSet::from_iter(of_barred.map(|(alias, id)| (id, alias)))
        });
        match before.symmetric_difference(&after).next().map(|(id, _)| barred[id]) {
            Some(index) if old.hides(index.id, LATEST) => Err(ErrorKind::Blocked.because(format!(
                "the index [{}] is being restored, and takes aliases once it is whole; see GET /_tasks",
                index.name
            ))),
            Some(index) => Err(Error::read_only(&index.name)),
            None => Ok(()),
        }
    }
}

/// An index that is read-only takes a change which lifts that block, or is only of its blocks.
fn check(index: &Index, change: &MappingChange) -> Result<(), Error> {
    let settings = &change.settings;
    let is_of_blocks = !settings.is_empty()
        && change.analyzers.is_none()
        && settings.keys().all(|name| Schema::WRITE_BLOCKS.contains(&name.as_str()));
    if is_of_blocks || settings.get(Schema::READ_ONLY) == Some(&None) {
        Ok(())
    } else {
        Err(Error::read_only(&index.name))
    }
}

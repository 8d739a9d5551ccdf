//! The end of a live reindex: one epoch in which a copy takes the place of its source.

use super::{Draft, State};
use crate::catalog::{LATEST, Limits, Switched};
use crate::job::Switch;
use epochal_model::{Alias, AliasChange, Error, ErrorKind, IndexId, Schema, Seq, SettingsChange};

impl State {
    /// It is a conflict, and may be tried again, if the copy might lack a write.
    pub(super) fn switch(&mut self, switch: Switch, draft: &mut Draft) -> Result<(), Error> {
        let Switch { source, destination, copied_through, deletes_source } = switch;
        let (old, new) = (self.name_of(source)?, self.name_of(destination)?);
        // The epoch's later batches for the source are turned away, since their targets no longer hold.
        let is_written_now = draft.shares.iter().any(|share| share.index == source);
        if is_written_now || self.last_recorded(source).is_none_or(|last| last > copied_through) {
            return Err(ErrorKind::VersionConflict.because(format!("[{old}] has been written to since")));
        }
        let own = self.catalog.aliases_at(LATEST).filter(|&(_, index)| index == source);
        let mut aliases = Vec::from_iter(own.map(|(alias, _)| alias.clone()));
        let mut changes = Vec::new();
        if deletes_source {
            changes.push(AliasChange::DeleteIndex(old.clone()));
            aliases.push(Alias::named(&old));
        } else if aliases.is_empty() {
            return Err(ErrorKind::IllegalArgument.because(format!("[{old}] no longer has an alias to switch")));
        } else {
            changes.extend(aliases.iter().map(|alias| AliasChange::RemoveIfPresent(old.clone(), alias.name.clone())));
        }
        changes.extend(aliases.into_iter().map(|alias| AliasChange::Add(new.clone(), alias)));

        let (catalog, written) = (self.catalog.clone(), draft.indexes.clone());
        // A write that names the old index itself would be lost to all who read the new one.
        let settings = [(Schema::WRITE_BLOCKS[0].into(), Some("true".into()))].into();
        let block = SettingsChange { settings, ..SettingsChange::default() };
        let outcome = self.hand_over(source, destination, draft);
        let outcome = outcome.and_then(|()| self.change_settings(&[source], &block, Limits::Waived, draft));
        if deletes_source {
            self.let_pins_of_tasks_outlive(source);
        }
        let outcome = outcome.and_then(|_| self.change_aliases(changes));
        if outcome.is_err() {
            (self.catalog, draft.indexes) = (catalog, written);
        } else {
            self.pass_seqs_of(source, destination);
            let epoch = self.sealed;
            self.edit_catalog().note_switch(Switched { epoch, source, destination });
        }
        outcome.map(drop)
    }

    /// Keeps each mirror's seqs from falling behind its source's, so that no copy has a `_seq_no` above its own seq.
    pub(super) fn pass_seqs_to_mirrors(&mut self) {
        for (source, mirror) in self.mirrors() {
            if self.name_of(mirror).is_ok() {
                self.pass_seqs_of(source, mirror);
            }
        }
    }

    /// Clients know the copies by the source's seqs, so no later version may get one of those.
    fn pass_seqs_of(&mut self, source: IndexId, destination: IndexId) {
        self.raise_seqs(destination, self.next_seqs.get(&source).copied().unwrap_or(0));
    }

    pub(super) fn raise_seqs(&mut self, index: IndexId, least: Seq) {
        let volume = self.catalog.change_log(index).and_then(|log| log.volumes.back()).map(|&(table, _)| table);
        for table in volume.into_iter().chain([index]) {
            let next = self.next_seqs.entry(table).or_default();
            *next = least.max(*next);
        }
    }

    pub(super) fn name_of(&self, id: IndexId) -> Result<String, Error> {
        let index = self.catalog.current().find(|index| index.id == id);
        let deleted = || ErrorKind::IndexNotFound.because("one of the two indexes was deleted after the request began");
        index.map(|index| index.name.clone()).ok_or_else(deleted)
    }
}

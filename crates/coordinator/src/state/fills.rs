//! Begins, advances and ends [fills](Fill), and keeps their leases.
//!
//! An index pays for a fill by keeping its deletions, so a command that was killed must not hold one for ever. When a
//! lease runs out, its fills lose their tokens, and a command that was only held up can write nothing more.

use super::State;
use crate::catalog::{Catalog, Entry, FillSpan, LATEST, Link, MAX_ALIASES, check_one_writer_each, is_readable};
use crate::proposal::Outcome;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Alias, Epoch, Error, ErrorKind, Fill, FillChange, FillPhase, FillToken, IndexId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Bounds what copies into one index add to the catalog.
const MAX_FILLS_OF_AN_INDEX: usize = 100;

impl State {
    pub(super) fn change_fills(&mut self, change: FillChange) -> Result<Outcome, Error> {
        let (end, remembered) = (self.ending(), self.epoch_to_remember());
        match change {
            FillChange::BeginReplacing(name, token) => self.begin_replacing(&name, token)?,
            FillChange::Advance(_, new, _) if self.tokens().any(|token| token == new) => {}
            FillChange::Advance(old, new, phase) => {
                self.check_tokens(&[old])?;
                self.edit_fills(
                    |_, fill| fill.token == Some(old),
                    |span| (span.fill.token, span.fill.phase) = (Some(new), phase),
                );
            }
            FillChange::Renew(job) => {
                let renewed = self.time() + Fill::LEASE;
                self.fill_deadlines.0.entry(job).and_modify(|deadline| *deadline = renewed);
            }
            FillChange::Finish { tokens, gives_aliases, unfinished } => {
                self.check_tokens(&tokens)?;
                let [tokens, unfinished] = [tokens, unfinished].map(BTreeSet::from_iter);
                let is_chosen = |fill: &Fill| fill.token.is_some_and(|token| tokens.contains(&token));
                if gives_aliases {
                    self.give_aliases(is_chosen);
                }
                self.edit_fills(
                    |_, fill| fill.token.is_some_and(|token| unfinished.contains(&token)),
                    |span| {
                        let withheld = span.fill.withheld.0.clone();
                        span.release(|alias| !withheld.contains(&alias.name), remembered);
                        span.fill.token = None;
                    },
                );
                self.edit_fills(|_, fill| is_chosen(fill), end);
            }
            FillChange::Abandon(job) => self.abandon(job),
            FillChange::Cancel(name) => {
                let index = self.catalog.index_at(&name, LATEST)?.id;
                self.edit_fills(|id, _| id == index, end);
            }
        }
        Ok(Outcome::Done)
    }

    /// Refuses the fill of a new index whose aliases could not be given, so that its command fails before it has loaded anything.
    pub(super) fn check_fill(&self, index: &str, fill: &Fill) -> Result<(), Error> {
        if fill.aliases.is_empty() {
            return Ok(());
        }
        let indexes = BTreeSet::from_iter(self.catalog.current().map(|index| index.name.as_str()).chain([index]));
        for Alias { name, .. } in &fill.aliases {
            Catalog::check_new_alias(name, indexes.contains(name.as_str()))?;
        }
        let reserved = self.catalog.fills_at(LATEST).map(|(fill, _)| fill).chain([fill]).flat_map(|fill| &fill.aliases);
        let all = Vec::from_iter(self.catalog.aliases_at(LATEST).map(|(alias, _)| alias).chain(reserved));
        if all.len() > MAX_ALIASES {
            return Err(Catalog::too_many_aliases());
        }
        self.catalog.check_room_for_links(fill.aliases.len())?;
        check_one_writer_each(all.into_iter())
    }

    fn begin_replacing(&mut self, name: &str, token: FillToken) -> Result<(), Error> {
        let (target, index) = self.catalog.target(name)?;
        let refuse = |reason| Err(ErrorKind::IllegalArgument.because(format!("the index [{}] {reason}", index.name)));
        if self.catalog.lacks_its_rules(&target) {
            return refuse("is still being restored or copied");
        } else if self.catalog.fills_at(LATEST).filter(|(_, it)| it.id == index.id).count() >= MAX_FILLS_OF_AN_INDEX {
            return refuse("has too many copies under way");
        }
        self.add_fill(
            target.index,
            Fill { token: Some(token), phase: FillPhase::Replacing, aliases: Vec::new(), withheld: Default::default() },
        );
        Ok(())
    }

    /// It cannot fail, since the names were reserved. Where a client has made a choice meanwhile, that stands.
    fn give_aliases(&mut self, is_chosen: impl Fn(&Fill) -> bool) {
        let (catalog, added) = (self.catalog.clone(), self.sealed);
        let present = BTreeSet::from_iter(catalog.aliases_at(LATEST).map(|(alias, id)| (&alias.name, id)));
        let writers = catalog.aliases_at(LATEST).filter(|(alias, _)| alias.takes_writes == Some(true));
        let writers = BTreeSet::from_iter(writers.map(|(alias, _)| &alias.name));
        let links = &mut self.edit_catalog().links;
        for (fill, index) in catalog.fills_at(LATEST).filter(|(fill, _)| is_chosen(fill)) {
            let is_due = |it: &&Alias| !present.contains(&(&it.name, index.id)) && !fill.withheld.0.contains(&it.name);
            for alias @ Alias { name, takes_writes, .. } in fill.aliases.iter().filter(is_due) {
                let takes_writes = takes_writes.map(|takes| takes && !writers.contains(name));
                let alias = Alias { takes_writes, ..alias.clone() };
                links.push(Link { alias, index: index.id, added, removed: None, first_added: Default::default() });
            }
        }
    }

    /// Gives each new job its lease, and abandons those whose leases have run out.
    pub(super) fn expire_fills(&mut self) {
        let now = self.time();
        let lease = |job| (job, self.fill_deadlines.0.get(&job).copied().unwrap_or(now + Fill::LEASE));
        let (running, expired): (BTreeMap<_, _>, _) =
            self.tokens().map(|token| lease(token.job)).partition(|&(_, deadline)| deadline > now);
        self.fill_deadlines.0 = running;
        expired.into_keys().for_each(|job| self.abandon(job));
    }

    fn abandon(&mut self, job: u64) {
        let end = self.ending();
        self.edit_fills(
            |_, fill| fill.token.is_some_and(|token| token.job == job),
            |span| match span.fill.phase {
                FillPhase::Replacing => end(span),
                _ => span.fill.token = None,
            },
        );
    }

    pub(super) fn drop_unreadable_fills(&mut self, pinned: &BTreeSet<Epoch>) {
        let horizon = self.horizon;
        let is_needed = |span: &FillSpan| is_readable(span.began, span.ended, horizon, pinned);
        for place in 0..self.catalog.entries.len() {
            if !self.catalog.entries[place].fills.0.iter().all(is_needed) {
                Arc::make_mut(&mut self.prune_catalog().entries[place].fills.0).retain(is_needed);
            }
        }
    }

    /// What ends a fill in this epoch.
    fn ending(&self) -> impl Fn(&mut FillSpan) + use<> {
        let (epoch, remembered) = (self.sealed, self.epoch_to_remember());
        move |span| {
            span.ended = Some(epoch);
            span.release(|_| true, remembered);
        }
    }

    /// This epoch, if fills remember the names that they release in it.
    fn epoch_to_remember(&self) -> Option<Epoch> {
        (self.roster.cluster_version >= ClusterVersion::V11).then_some(self.sealed)
    }

    fn tokens(&self) -> impl Iterator<Item = FillToken> {
        self.catalog.fills_at(LATEST).filter_map(|(fill, _)| fill.token)
    }

    fn check_tokens(&self, tokens: &[FillToken]) -> Result<(), Error> {
        let valid = BTreeSet::from_iter(self.tokens());
        let lost = tokens.iter().find(|token| !valid.contains(token));
        lost.map_or(Ok(()), |token| Err(Error::no_such_index(&token.to_string())))
    }

    pub(super) fn add_fill(&mut self, index: IndexId, fill: Fill) {
        let span = FillSpan { fill, began: self.sealed, ended: None, released: Since::default() };
        if let Some(entry) = self.edit_catalog().entries.iter_mut().find(|entry| entry.index.id == index) {
            Arc::make_mut(&mut entry.fills.0).push(span);
        }
    }

    /// Changes the chosen ones among the fills that have not ended.
    pub(super) fn edit_fills(&mut self, is_chosen: impl Fn(IndexId, &Fill) -> bool, edit: impl Fn(&mut FillSpan)) {
        for Entry { index, fills, .. } in &mut self.edit_catalog().entries {
            let is_due = |span: &FillSpan| span.ended.is_none() && is_chosen(index.id, &span.fill);
            if fills.0.iter().any(is_due) {
                Arc::make_mut(&mut fills.0).iter_mut().filter(|span| is_due(span)).for_each(&edit);
            }
        }
    }
}

#[cfg(test)]
mod tests;

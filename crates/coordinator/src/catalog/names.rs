//! What a name stands for at an epoch: an index, or through an alias any number of them.

use super::{Catalog, Entry};
use epochal_model::{Alias, AliasChange, Epoch, Error, ErrorKind, Index, IndexId, Pattern, check_alias_name};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Counts those that are kept only for older epochs, too.
const MAX_ALIASES: usize = 10_000;
const LATEST: Epoch = Epoch(u64::MAX);

/// An index's alias, over a span of epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    alias: Alias,
    index: IndexId,
    added: Epoch,
    pub removed: Option<Epoch>,
}

impl Link {
    pub fn exists_at(&self, epoch: Epoch) -> bool {
        self.added <= epoch && self.removed.is_none_or(|removed| epoch < removed)
    }
}

/// Where a gateway believes that writes to a name go. The coordinator refuses what rests on an outdated belief, so
/// the gateway may go by an old catalog.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    /// The name of an index or of an alias.
    pub name: String,
    /// The index.
    pub index: IndexId,
    /// How often its rules for unknown fields had changed.
    pub(crate) rules: u64,
}

impl Catalog {
    /// Every alias at an epoch, with its index.
    pub fn aliases_at(&self, epoch: Epoch) -> impl Iterator<Item = (&Alias, IndexId)> {
        self.links.iter().filter(move |link| link.exists_at(epoch)).map(|link| (&link.alias, link.index))
    }

    /// The one index that a name stands for at an epoch.
    pub fn index_at(&self, name: &str, epoch: Epoch) -> Result<&Arc<Index>, Error> {
        if let Some(index) = self.indexes_at(epoch).find(|index| index.name == name) {
            return Ok(index);
        }
        let linked = self.aliases_at(epoch).filter(|(alias, _)| alias.name == name);
        match Vec::from_iter(linked.filter_map(|(_, id)| self.entry(id)))[..] {
            [] => Err(Error::no_such_index(name)),
            [entry] => Ok(&entry.index),
            ref several => Err(ErrorKind::IllegalArgument.because(format!(
                "alias [{name}] has more than one index associated with it [{}], can't execute a single index op",
                Vec::from_iter(several.iter().map(|entry| entry.index.name.as_str())).join(", ")
            ))),
        }
    }

    /// Where writes to a name go now.
    pub fn target(&self, name: &str) -> Result<(Target, &Arc<Index>), Error> {
        let entry = self.entry_for_writes(name)?;
        Ok((Target { name: name.into(), index: entry.index.id, rules: entry.rules }, &entry.index))
    }

    pub(crate) fn holds(&self, target: &Target) -> bool {
        let entry = self.entry_for_writes(&target.name);
        entry.is_ok_and(|entry| (entry.index.id, entry.rules) == (target.index, target.rules))
    }

    fn entry_for_writes(&self, name: &str) -> Result<&Entry, Error> {
        if let Some(entry) = self.entries.iter().find(|entry| entry.deleted.is_none() && entry.index.name == name) {
            return Ok(entry);
        }
        let linked = Vec::from_iter(self.aliases_at(LATEST).filter(|(alias, _)| alias.name == name));
        let chosen = linked.iter().find(|(alias, _)| alias.takes_writes.unwrap_or(linked.len() == 1));
        chosen.and_then(|&(_, id)| self.entry(id)).ok_or_else(|| match linked[..] {
            [] => Error::no_such_index(name),
            _ => ErrorKind::IllegalArgument.because(format!(
                "no write index is defined for alias [{name}]. The write index may be explicitly disabled using \
                 is_write_index=false or the alias points to multiple indices without one being designated as a \
                 write index"
            )),
        })
    }

    fn entry(&self, id: IndexId) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.index.id == id)
    }

    pub(crate) fn is_alias(&self, name: &str) -> bool {
        self.aliases_at(LATEST).any(|(alias, _)| alias.name == name)
    }

    /// Leaves the catalog half changed if it fails.
    pub(crate) fn change_aliases(&mut self, mut changes: Vec<AliasChange>, epoch: Epoch) -> Result<(), Error> {
        changes.sort_by_key(|change| !matches!(change, AliasChange::DeleteIndex(_)));
        for change in changes {
            match change {
                AliasChange::Add(indexes, alias) => self.add_alias(&indexes, alias, epoch)?,
                AliasChange::Remove(indexes, aliases) => {
                    let ids = self.ids_fitting(&indexes)?;
                    let pattern = Pattern::new(&aliases);
                    if self.unlink(epoch, |link| ids.contains(&link.index) && pattern.fits(&link.alias.name)) == 0 {
                        return Err(ErrorKind::AliasMissing.because(format!("aliases [{aliases}] missing")));
                    }
                }
                AliasChange::DeleteIndex(name) => self.delete_index(&name, epoch)?,
            }
        }
        let writers = self.aliases_at(LATEST).filter(|(alias, _)| alias.takes_writes == Some(true));
        let mut writers = Vec::from_iter(writers.map(|(alias, _)| &alias.name));
        writers.sort();
        match writers.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => {
                Err(ErrorKind::IllegalArgument.because(format!("alias [{}] has more than one write index", pair[0])))
            }
            None => Ok(()),
        }
    }

    fn add_alias(&mut self, indexes: &str, alias: Alias, epoch: Epoch) -> Result<(), Error> {
        let name = &alias.name;
        check_alias_name(name)?;
        if self.current().any(|index| index.name == *name) {
            return Err(ErrorKind::BadAliasName.because(format!("Invalid alias name [{name}], an index has that name")));
        }
        let ids = self.ids_fitting(indexes)?;
        self.unlink(epoch, |link| ids.contains(&link.index) && link.alias.name == *name);
        if self.links.len() + ids.len() > MAX_ALIASES {
            return Err(ErrorKind::IllegalArgument.because(format!("a cluster holds at most {MAX_ALIASES} aliases")));
        }
        let link = |index| Link { alias: alias.clone(), index, added: epoch, removed: None };
        self.links.extend(ids.into_iter().map(link));
        Ok(())
    }

    fn delete_index(&mut self, name: &str, epoch: Epoch) -> Result<(), Error> {
        if self.is_alias(name) {
            return Err(ErrorKind::IllegalArgument.because(format!("[{name}] is an alias; name the index itself")));
        }
        let id = self.index_at(name, LATEST)?.id;
        self.entries.iter_mut().filter(|entry| entry.index.id == id).for_each(|entry| entry.deleted = Some(epoch));
        self.unlink(epoch, |link| link.index == id);
        Ok(())
    }

    /// At least one.
    fn ids_fitting(&self, pattern: &str) -> Result<Vec<IndexId>, Error> {
        let prepared = Pattern::new(pattern);
        let ids = Vec::from_iter(self.current().filter(|index| prepared.fits(&index.name)).map(|index| index.id));
        if ids.is_empty() { Err(Error::no_such_index(pattern)) } else { Ok(ids) }
    }

    /// Tells how many there were.
    fn unlink(&mut self, epoch: Epoch, chosen: impl Fn(&Link) -> bool) -> usize {
        let links = self.links.iter_mut().filter(|link| link.removed.is_none() && chosen(link));
        links.map(|link| link.removed = Some(epoch)).count()
    }
}

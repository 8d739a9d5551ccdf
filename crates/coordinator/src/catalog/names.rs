//! What a name stands for at an epoch: an index, or through an alias any number of them.

use super::{Catalog, Entry};
use crate::proposal::Intent;
use epochal_compat::Since;
use epochal_model::{Alias, AliasChange, Epoch, Error, ErrorKind, Index, IndexId, Pattern, check_alias_name};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// The most aliases that a cluster holds.
pub const MAX_ALIASES: usize = 10_000;
/// Counts those that are kept only for older epochs, too.
const MAX_LINKS: usize = 3 * MAX_ALIASES;
/// In nanoseconds, for the patterns of one request. Nothing is sealed meanwhile.
const MAX_SEARCH_COST: usize = 50_000_000;
const COST_OF_A_COMPARISON: usize = 10;
const BYTES_COMPARED_IN_A_NANO: usize = 3;
pub(crate) const LATEST: Epoch = Epoch(u64::MAX);

/// An index's alias, over a span of epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    pub alias: Alias,
    pub index: IndexId,
    pub added: Epoch,
    pub removed: Option<Epoch>,
    /// If it has taken the place of a namesake, the epoch since which its index has had that name without a break.
    pub first_added: Since<9, Option<Epoch>>,
}

impl Link {
    pub fn exists_at(&self, epoch: Epoch) -> bool {
        self.added <= epoch && self.removed.is_none_or(|removed| epoch < removed)
    }
}

/// Whether a recent epoch or a pinned one lies within a span.
pub(crate) fn is_readable(began: Epoch, ended: Option<Epoch>, horizon: Epoch, pinned: &BTreeSet<Epoch>) -> bool {
    ended.is_none_or(|ended| ended > horizon || pinned.range(began..ended).next().is_some())
}

/// How far one request's changes of aliases have come.
struct Progress<'a> {
    epoch: Epoch,
    /// For each link, whether it is the latest of an alias that its index had at the start.
    is_old: Vec<bool>,
    hashes: Hashes,
    /// The indexes that it deletes, with their names. They go last, since its patterns still find them.
    doomed: BTreeMap<IndexId, &'a str>,
}

impl Progress<'_> {
    /// As in OpenSearch, a request may not change the aliases of an index that it deletes.
    fn refuse_doomed<'a>(&self, mut changed: impl Iterator<Item = &'a IndexId>) -> Result<(), Error> {
        changed.find_map(|id| self.doomed.get(id)).map_or(Ok(()), |name| Err(Error::no_such_index(name)))
    }
}

/// A hash of each link's name, in their order. Long names that are nearly alike are slow to tell apart by their bytes.
struct Hashes(Vec<u64>);

impl Hashes {
    fn of(links: &[Link]) -> Hashes {
        Hashes(links.iter().map(|link| hash(&link.alias.name)).collect())
    }

    /// The places of the links that may fit a pattern.
    fn candidates(&self, pattern: &str) -> impl Iterator<Item = usize> {
        let wanted = (!pattern.contains('*')).then(|| hash(pattern));
        (0..self.0.len()).filter(move |&place| wanted.is_none_or(|hash| hash == self.0[place]))
    }

    fn add(&mut self, name: &str, links: usize) {
        self.0.extend(std::iter::repeat_n(hash(name), links));
    }
}

/// It needs no secret: nobody can find many names with one SipHash, and a collision costs only a comparison.
fn hash(name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name)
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
    /// The routing that the alias gives its writes.
    pub routing: Since<9, Option<Arc<str>>>,
}

/// What a gateway missed in its catalog, and has refused writes for. Those get the epoch of their batch like any other,
/// so it must still be missing then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grounds {
    /// The last epoch that the catalog covered.
    sealed: Epoch,
    /// Hashes of the names that took no writes, since a client can send many long ones. A collision costs one more try.
    names: BTreeSet<u64>,
    /// The indexes that lacked some field of a document, and could not be given it.
    mappings: BTreeSet<IndexId>,
    /// Those in which a document passed a limit. The fields that other documents bring give it no more room.
    limits: BTreeSet<IndexId>,
    /// The new fields of documents that are at fault in one of them. Their indexes are among the `limits`.
    paths: Since<9, BTreeSet<UnknownPath>>,
}

/// A path that an index has not mapped, by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnknownPath(IndexId, u64);

impl UnknownPath {
    /// That of a field or of an object.
    pub fn new(index: IndexId, path: &str) -> UnknownPath {
        UnknownPath(index, xxh3_64(path.as_bytes()))
    }
}

impl Grounds {
    /// `None` if nothing was missed.
    pub fn new<'a>(
        sealed: Epoch,
        names: impl Iterator<Item = &'a str>,
        mappings: BTreeSet<IndexId>,
        limits: BTreeSet<IndexId>,
    ) -> Option<Grounds> {
        let names = BTreeSet::from_iter(names.map(|name| xxh3_64(name.as_bytes())));
        let paths = Since::default();
        (names.len() + mappings.len() + limits.len() > 0).then_some(Grounds { sealed, names, mappings, limits, paths })
    }

    /// The same, and that these paths are still unknown.
    pub fn lacking(self, paths: BTreeSet<UnknownPath>) -> Grounds {
        Grounds { paths: Since(paths), ..self }
    }

    /// Those of two requests in one batch.
    pub fn and(mut self, other: Grounds) -> Grounds {
        self.sealed = self.sealed.min(other.sealed);
        self.names.extend(other.names);
        self.mappings.extend(other.mappings);
        self.limits.extend(other.limits);
        self.paths.0.extend(other.paths.0);
        self
    }
}

impl Catalog {
    /// The indexes whose aliases have changed after one epoch and up to another, as far as those can still be read.
    pub fn realiased(&self, after: Epoch, through: Epoch) -> BTreeSet<IndexId> {
        let is_within = |epoch| after < epoch && epoch <= through;
        self.links
            .iter()
            .filter(|it| is_within(it.added) || it.removed.is_some_and(is_within))
            .map(|it| it.index)
            .collect()
    }

    /// Likewise, whether an index was both made and deleted.
    pub fn had_brief_index(&self, after: Epoch, through: Epoch) -> bool {
        self.entries.iter().any(|it| after < it.created && it.deleted.is_some_and(|deleted| deleted <= through))
    }

    /// Every alias at an epoch, with its index.
    pub fn aliases_at(&self, epoch: Epoch) -> impl Iterator<Item = (&Alias, IndexId)> {
        self.links.iter().filter(move |link| link.exists_at(epoch)).map(|link| (&link.alias, link.index))
    }

    /// The one index that a name stands for at an epoch.
    pub fn index_at(&self, name: &str, epoch: Epoch) -> Result<&Arc<Index>, Error> {
        if let Some(index) = self.indexes_at(epoch).find(|index| index.name == name) {
            return Ok(index);
        } else if let Some(entry) = self.entry_filled_as(name, epoch) {
            return Ok(&entry.index);
        }
        let linked = self.aliases_at(epoch).filter(|(alias, _)| alias.name == name);
        // A pinned epoch keeps the links of an index that has been dropped since.
        match Vec::from_iter(linked.map(|(_, id)| self.entry(id)))[..] {
            [] | [None] => Err(Error::no_such_index(name)),
            [Some(entry)] => Ok(&entry.index),
            ref several => Err(ErrorKind::IllegalArgument.because(format!(
                "alias [{name}] has more than one index associated with it [{}], can't execute a single index op",
                Vec::from_iter(several.iter().flatten().map(|entry| entry.index.name.as_str())).join(", ")
            ))),
        }
    }

    /// Whether a name is known to have meant an index at an epoch, which may be too old to be read.
    pub fn has_meant(&self, name: &str, index: IndexId, epoch: Epoch) -> bool {
        let has_lasted = |link: &Link| {
            let is_in_span = link.first_added.0.is_some_and(|first| (first..link.added).contains(&epoch));
            is_in_span && link.index == index && link.alias.name == name
        };
        self.index_at(name, epoch).map_or_else(|_| self.links.iter().any(has_lasted), |meant| meant.id == index)
    }

    /// Where writes to a name go now.
    pub fn target(&self, name: &str) -> Result<(Target, &Arc<Index>), Error> {
        let (entry, routing) = self.entry_for_writes(name)?;
        Ok((
            Target { name: name.into(), index: entry.index.id, rules: entry.rules, routing: Since(routing) },
            &entry.index,
        ))
    }

    /// The index of this name, or else all that have it as an alias. It fails if there is none.
    pub fn targets(&self, name: &str) -> Result<Vec<(Target, &Arc<Index>)>, Error> {
        let linked = self.aliases_at(LATEST).filter(|(alias, _)| alias.name == name);
        let linked = BTreeSet::from_iter(linked.map(|(_, id)| id));
        match self.target(name) {
            Ok(only) if linked.len() <= 1 => Ok(vec![only]),
            Err(error) if linked.is_empty() => Err(error),
            _ => self.targets_among(&linked),
        }
    }

    /// Those of some indexes that still exist.
    pub fn targets_among(&self, ids: &BTreeSet<IndexId>) -> Result<Vec<(Target, &Arc<Index>)>, Error> {
        self.current().filter(|index| ids.contains(&index.id)).map(|index| self.target(&index.name)).collect()
    }

    pub(crate) fn holds(&self, target: &Target) -> bool {
        let entry = self.entry_for_writes(&target.name);
        entry.is_ok_and(|(entry, routing)| {
            (entry.index.id, entry.rules, &routing) == (target.index, target.rules, &target.routing.0)
        })
    }

    pub(crate) fn bears_out(&self, grounds @ Grounds { sealed, names, mappings, .. }: &Grounds) -> bool {
        let created = self.entries.iter().filter(|entry| entry.created > *sealed).map(|entry| &entry.index.name);
        // An alias of several indexes may come to take writes by losing one.
        let relinked = self.links.iter().filter(|link| link.removed.unwrap_or(link.added) > *sealed);
        let mut changed = created.chain(relinked.map(|link| &link.alias.name));
        !changed.any(|name| names.contains(&xxh3_64(name.as_bytes())))
            && !mappings.iter().any(|&index| self.has_changed_since(index, *sealed))
            && !self.may_have_made_room(grounds)
            && !self.has_mapped_any(grounds)
    }

    fn has_mapped_any(&self, Grounds { sealed, limits, paths: Since(paths), .. }: &Grounds) -> bool {
        limits.iter().filter(|_| !paths.is_empty()).filter_map(|&id| self.entry(id)).any(|entry| {
            let Index { id, schema, .. } = &*entry.index;
            let before = schema.extent_at(*sealed).unwrap_or(schema.extent());
            let fields = schema.fields.iter().skip(before.fields).map(|field| &field.path);
            let mut added = fields.chain(schema.objects.iter().skip(before.objects));
            added.any(|path| paths.contains(&UnknownPath::new(*id, path)))
        })
    }

    /// Whether a document that was refused for a limit might now fit.
    pub(crate) fn may_have_made_room(&self, Grounds { sealed, limits, .. }: &Grounds) -> bool {
        limits.iter().any(|&index| self.may_have_made_room_since(index, *sealed))
    }

    /// With the routing that the name gives them.
    fn entry_for_writes(&self, name: &str) -> Result<(&Entry, Option<Arc<str>>), Error> {
        let named = self.entries.iter().find(|entry| entry.deleted.is_none() && entry.index.name == name);
        if let Some(entry) = named.or_else(|| self.entry_filled_as(name, LATEST)) {
            return Ok((entry, None));
        }
        let linked = Vec::from_iter(self.aliases_at(LATEST).filter(|(alias, _)| alias.name == name));
        if linked.is_empty() {
            self.check_unreserved(name, ErrorKind::Blocked)?;
        }
        let chosen = linked.iter().find(|(alias, _)| alias.takes_writes.unwrap_or(linked.len() == 1));
        let found = chosen.and_then(|&(alias, id)| Some((self.entry(id)?, alias.index_routing.0.clone())));
        found.ok_or_else(|| match linked[..] {
            [] => Error::no_such_index(name),
            _ => ErrorKind::IllegalArgument.because(format!(
                "no write index is defined for alias [{name}]. The write index may be explicitly disabled using \
                 is_write_index=false or the alias points to multiple indices without one being designated as a \
                 write index"
            )),
        })
    }

    /// Whether so many more aliases are sure to be within the limit.
    pub fn has_room_for_aliases(&self, count: usize) -> bool {
        count == 0 || self.links.len() + count <= MAX_ALIASES
    }

    pub(crate) fn is_alias(&self, name: &str) -> bool {
        self.aliases_at(LATEST).any(|(alias, _)| alias.name == name)
    }

    /// Refuses to delete an index that was made after the epoch in which the request was first seen.
    pub fn check_deletes_nothing_newer(&self, intent: &Intent, first_seen: Epoch) -> Result<(), Error> {
        let deletes = |name: &String| match intent {
            Intent::DeleteIndex(deleted) => deleted == name,
            Intent::ChangeAliases(changes) => {
                changes.iter().any(|change| matches!(change, AliasChange::DeleteIndex(deleted) if deleted == name))
            }
            _ => false,
        };
        let newer = self.entries.iter().filter(|entry| entry.deleted.is_none() && entry.created > first_seen);
        match newer.map(|entry| &entry.index.name).find(|name| deletes(name)) {
            Some(name) => Err(ErrorKind::IndexNotFound
                .because(format!("the index [{name}] was made after this request was first sent, and is left alone"))),
            None => Ok(()),
        }
    }

    /// Refuses changes whose patterns would take too long to try on all the names.
    pub fn check_alias_patterns(&self, changes: &[AliasChange]) -> Result<(), Error> {
        if self.search_cost(changes) > MAX_SEARCH_COST {
            return Err(ErrorKind::IllegalArgument.because(
                "these patterns are too costly to try on all indexes and aliases; give names, or send fewer \
                 in a request",
            ));
        }
        Ok(())
    }

    /// About how many nanoseconds it takes at most to make so many changes that search no names.
    pub(crate) fn comparison_cost(&self, changes: usize) -> usize {
        COST_OF_A_COMPARISON * changes * (2 * self.entries.len() + self.links.len())
    }

    /// What their patterns add to that.
    pub(crate) fn search_cost(&self, changes: &[AliasChange]) -> usize {
        let tally = |(names, bytes), name: &String| (names + 1, bytes + name.len());
        let all_indexes = self.current().map(|index| &index.name).fold((0, 0), tally);
        let all_aliases = self.aliases_at(LATEST).map(|(alias, _)| &alias.name).fold((0, 0), tally);
        let mut by_index = BTreeMap::<_, usize>::new();
        self.aliases_at(LATEST).for_each(|(_, id)| *by_index.entry(id).or_default() += 1);
        let most_of_one_index = by_index.into_values().max().unwrap_or(0);
        let cost = |pattern: &str, (names, bytes), tried: usize| {
            let of_its_ends = COST_OF_A_COMPARISON + pattern.len() / BYTES_COMPARED_IN_A_NANO;
            if pattern.contains('*') {
                tried * of_its_ends + Pattern::new(pattern).search_cost(names, bytes)
            } else {
                0
            }
        };
        let of_indexes = |pattern: &str| cost(pattern, all_indexes, all_indexes.0);
        let of_removal = |(indexes, aliases): (&String, &String)| {
            let tried = if indexes.contains('*') { all_aliases.0 } else { most_of_one_index };
            of_indexes(indexes) + cost(aliases, all_aliases, tried)
        };
        let of_change = |change: &AliasChange| match change {
            AliasChange::Add(indexes, _) => of_indexes(indexes),
            _ => change.removals().map(of_removal).sum(),
        };
        changes.iter().map(of_change).sum()
    }

    /// Leaves the catalog half changed if it fails.
    pub(crate) fn change_aliases(&mut self, mut changes: Vec<AliasChange>, epoch: Epoch) -> Result<(), Error> {
        self.check_alias_patterns(&changes)?;
        let is_old = Vec::from_iter(self.links.iter().map(|link| link.removed.is_none()));
        let mut progress = Progress { epoch, is_old, hashes: Hashes::of(&self.links), doomed: BTreeMap::new() };
        let mut idle = Vec::new();
        changes.sort_by_key(|change| !matches!(change, AliasChange::DeleteIndex(_)));
        for change in &changes {
            match change {
                AliasChange::Add(indexes, alias) => {
                    self.add_alias(indexes, alias, &mut progress)?;
                    self.check_number_of_aliases()?;
                }
                AliasChange::DeleteIndex(name) => {
                    let id = self.index_itself(name)?;
                    if self.entry(id).is_some_and(|entry| entry.index.schema.is_read_only()) {
                        return Err(Error::read_only(name));
                    }
                    progress.doomed.insert(id, name);
                }
                removal => {
                    let has_acted = self.remove_aliases(removal, &progress)?;
                    idle.extend(removal.removals().next().filter(|_| !has_acted).map(|(_, aliases)| aliases));
                }
            }
        }
        progress.doomed.into_keys().for_each(|id| self.delete_index(id, epoch));
        if let Some(aliases) = idle.first().filter(|_| idle.len() == changes.len()) {
            return Err(missing(aliases));
        }
        let has_options =
            |change: &AliasChange| matches!(change, AliasChange::Add(_, alias) if alias.option_bytes() > 0);
        let bytes = self.links.iter().map(|link| link.alias.option_bytes());
        if changes.iter().any(has_options) && bytes.sum::<usize>() > Alias::MAX_BYTES_OF_FILTERS {
            let most = Alias::MAX_BYTES_OF_FILTERS >> 20;
            return Err(ErrorKind::IllegalArgument
                .because(format!("the filters of all aliases are limited to {most} MB, with their routings")));
        }
        check_one_writer_each(self.aliases_at(LATEST).map(|(alias, _)| alias))
    }

    /// Tells whether the change had anything to do.
    fn remove_aliases(&mut self, change: &AliasChange, progress: &Progress) -> Result<bool, Error> {
        let &Progress { epoch, ref is_old, ref hashes, .. } = progress;
        let must_exist = matches!(change, AliasChange::RemoveExisting(..) | AliasChange::RemoveAllExisting(..));
        let may_be_missing = matches!(change, AliasChange::RemoveIfPresent(..));
        let were_gone = must_exist.then(|| Vec::from_iter(self.links.iter().map(|link| link.removed.is_some())));
        let mut has_acted = false;
        for (indexes, aliases) in change.removals() {
            let ids = self.ids_fitting(indexes)?;
            let pattern = Pattern::new(aliases);
            let mut is_one_gone = false;
            let mut found = self.unlink(epoch, &ids, hashes.candidates(aliases), |place, link| {
                let counts = if may_be_missing { link.removed.is_none() } else { is_old[place] };
                let fits = counts && pattern.fits(&link.alias.name);
                let is_gone = fits && were_gone.as_ref().is_some_and(|were_gone| were_gone[place]);
                is_one_gone |= is_gone;
                fits && !is_gone
            });
            let lacks_one = found.contains(&false) || is_one_gone;
            if must_exist && lacks_one {
                return Err(missing(aliases));
            }
            if may_be_missing {
                found.fill(true);
            }
            progress.refuse_doomed(ids.iter().zip(&found).filter(|(_, found)| **found).map(|(id, _)| id))?;
            has_acted |= found.contains(&true);
        }
        Ok(has_acted)
    }

    fn add_alias(&mut self, indexes: &str, alias: &Alias, progress: &mut Progress) -> Result<(), Error> {
        let name = &alias.name;
        let is_of_an_index =
            self.current().any(|index| index.name == *name && !progress.doomed.contains_key(&index.id));
        Catalog::check_new_alias(name, is_of_an_index)?;
        let ids = self.ids_fitting(indexes)?;
        progress.refuse_doomed(ids.iter())?;
        let &mut Progress { epoch, ref mut is_old, ref mut hashes, .. } = progress;
        let (mut had_it, mut first_added) = (BTreeSet::new(), BTreeMap::new());
        self.unlink(epoch, &ids, hashes.candidates(name), |place, link| {
            let is_namesake = link.alias.name == *name;
            had_it.extend((is_namesake && std::mem::take(&mut is_old[place])).then_some(link.index));
            if is_namesake && link.removed.is_none_or(|removed| removed == epoch) {
                first_added.insert(link.index, link.first_added.0.unwrap_or(link.added));
            }
            is_namesake
        });
        is_old.extend(ids.iter().map(|id| had_it.contains(id)));
        hashes.add(name, ids.len());
        let link = |index| Link {
            alias: alias.clone(),
            index,
            added: epoch,
            removed: None,
            first_added: Since(first_added.get(&index).copied()),
        };
        self.links.extend(ids.into_iter().map(link));
        Ok(())
    }

    /// Refuses a name that no alias may have.
    pub(crate) fn check_new_alias(name: &str, is_of_an_index: bool) -> Result<(), Error> {
        check_alias_name(name)?;
        let reason = if is_of_an_index {
            "an index has that name"
        } else if Alias::is_of_a_restore(name) {
            "an earlier release restored and copied by such names; use the epochal command of the cluster's release"
        } else {
            return Ok(());
        };
        Err(ErrorKind::BadAliasName.because(format!("Invalid alias name [{name}], {reason}")))
    }

    pub(crate) fn too_many_aliases() -> Error {
        ErrorKind::IllegalArgument.because(format!("a cluster holds at most {MAX_ALIASES} aliases"))
    }

    /// Refuses so many more aliases while too many removed ones are kept for older epochs.
    pub(crate) fn check_room_for_links(&self, more: usize) -> Result<(), Error> {
        if self.links.len() + more > MAX_LINKS {
            return Err(ErrorKind::IllegalArgument.because(
                "too many removed aliases are kept for older epochs; wait some seconds, or close old points in time",
            ));
        }
        Ok(())
    }

    fn check_number_of_aliases(&self) -> Result<(), Error> {
        let is_full = self.links.len() > MAX_ALIASES && self.aliases_at(LATEST).count() > MAX_ALIASES;
        if is_full { Err(Catalog::too_many_aliases()) } else { self.check_room_for_links(0) }
    }

    fn index_itself(&self, name: &str) -> Result<IndexId, Error> {
        if self.is_alias(name) {
            return Err(ErrorKind::IllegalArgument.because(format!("[{name}] is an alias; name the index itself")));
        }
        Ok(self.index_at(name, LATEST)?.id)
    }

    pub(crate) fn delete_index(&mut self, id: IndexId, epoch: Epoch) {
        self.entries.iter_mut().filter(|entry| entry.index.id == id).for_each(|entry| entry.deleted = Some(epoch));
        self.unlink(epoch, &[id], 0..self.links.len(), |_, _| true);
    }

    /// At least one. They ascend, as entries do.
    fn ids_fitting(&self, pattern: &str) -> Result<Vec<IndexId>, Error> {
        let prepared = Pattern::new(pattern);
        let mut ids = Vec::from_iter(self.current().filter(|index| prepared.fits(&index.name)).map(|index| index.id));
        if pattern.contains('*') {
            let is_closed = |id| self.entry(id).is_some_and(|entry| entry.index.schema.is_closed());
            ids.retain(|&id| !self.hides(id, LATEST) && !is_closed(id));
        }
        if ids.is_empty() {
            self.index_itself(pattern)?;
        }
        if ids.is_empty() { Err(Error::no_such_index(pattern)) } else { Ok(ids) }
    }

    /// Ends the chosen links of some indexes, unless they have ended. Tells for each index whether any was chosen.
    fn unlink(
        &mut self,
        epoch: Epoch,
        ids: &[IndexId],
        places: impl Iterator<Item = usize>,
        mut chosen: impl FnMut(usize, &Link) -> bool,
    ) -> Vec<bool> {
        let mut found = vec![false; ids.len()];
        for place in places {
            let link = &mut self.links[place];
            if let Ok(which) = ids.binary_search(&link.index)
                && chosen(place, link)
            {
                link.removed.get_or_insert(epoch);
                found[which] = true;
            }
        }
        found
    }
}

/// Refuses aliases of which two take the writes to one name.
pub(crate) fn check_one_writer_each<'a>(aliases: impl Iterator<Item = &'a Alias>) -> Result<(), Error> {
    let writers = aliases.filter(|alias| alias.takes_writes == Some(true));
    let mut writers = Vec::from_iter(writers.map(|alias| &alias.name));
    writers.sort();
    match writers.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => {
            Err(ErrorKind::IllegalArgument.because(format!("alias [{}] has more than one write index", pair[0])))
        }
        None => Ok(()),
    }
}

fn missing(aliases: &str) -> Error {
    ErrorKind::AliasMissing.because(format!("aliases [{aliases}] missing"))
}

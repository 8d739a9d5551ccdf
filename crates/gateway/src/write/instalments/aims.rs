//! Keeps a bulk's items in the indexes that its earlier ones have reached, by whichever name, as if it had had one epoch.
//!
//! Such an index is known by its own name and the epoch of that item, which are both among the results that a retry is given.

use crate::read::by_name::routing;
use crate::write::targets::deleted;
use epochal_coordinator::Catalog;
use epochal_model::{Action, Epoch, Error, ErrorKind, Expect, Index, IndexId, Write, WriteOutcome};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Aims {
    /// By all the names that have led to them.
    reached: BTreeMap<String, Reached>,
    /// The indexes whose aliases have yet to be looked up.
    new: Vec<(String, Epoch)>,
    /// When the first was reached that is gone with its aliases, if a retry has come too late to learn those.
    lost: Option<Epoch>,
    /// A catalog must cover this epoch to be [aimed](Aims::aim) by.
    pub latest: Epoch,
}

struct Reached {
    index: String,
    epoch: Epoch,
    /// What the alias gave its writes, if a catalog has told before it forgot.
    routing: Option<Option<Arc<str>>>,
}

/// Where the items for a name go now.
enum Aim {
    ByName(IndexId),
    /// To an index that their alias has left, with the routing that it had.
    Past(Arc<Index>, Option<Arc<str>>),
    Nowhere(Error),
}

impl Aims {
    pub fn has_reached(&self, name: &str) -> bool {
        self.reached.contains_key(name)
    }

    pub fn take_note<'a>(&mut self, decided: impl Iterator<Item = (&'a Write, &'a WriteOutcome)>) {
        for (write, &WriteOutcome { epoch, ref result, ref aliased, .. }) in decided {
            // Any other failure may be that of a name without an index.
            let kind = result.as_ref().err().map(|error| error.kind);
            let has_index = matches!(kind, None | Some(ErrorKind::VersionConflict | ErrorKind::DocumentMissing));
            if has_index && !self.has_reached(&write.index) {
                let index = aliased.as_ref().unwrap_or(&write.index);
                self.new.extend((!self.has_reached(index)).then(|| (index.clone(), epoch)));
                for name in [&write.index, index] {
                    self.reached.entry(name.clone()).or_insert(Reached { index: index.clone(), epoch, routing: None });
                }
                self.latest = self.latest.max(epoch);
            }
        }
    }

    /// The writes as they are to be sent. If the catalog is out of date, their request is refused, and a newer one is at hand.
    pub fn aim<'a>(&mut self, writes: impl Iterator<Item = &'a Write>, catalog: &Catalog) -> Vec<Write> {
        for (name, epoch) in std::mem::take(&mut self.new) {
            self.add_aliases(name, epoch, catalog);
        }
        let mut aims = BTreeMap::new();
        let aim_one = |write: &'a Write| {
            let name = write.index.as_str();
            let is_own_name = self.reached.get(name).is_some_and(|reached| reached.index == name);
            if write.expect == Expect::Alias && is_own_name || matches!(write.action, Action::Refuse(_)) {
                return write.clone();
            }
            let refusal = match aims.entry(name).or_insert_with(|| self.aim_of(name, catalog)) {
                None => return write.clone(),
                Some(Aim::ByName(id)) => return Write { expect: Expect::Aimed(*id), ..write.clone() },
                Some(Aim::Past(index, of_alias)) => match past_alias(write, index, of_alias.as_deref()) {
                    Ok(write) => return write,
                    Err(refusal) => refusal,
                },
                Some(Aim::Nowhere(refusal)) => refusal.clone(),
            };
            Write { action: Action::Refuse(refusal), ..write.clone() }
        };
        writes.map(aim_one).collect()
    }

    /// Those that took an index's writes when it was reached, or as soon after that as the catalog still knows.
    fn add_aliases(&mut self, index: String, epoch: Epoch, catalog: &Catalog) {
        let known = epoch.max(catalog.complete_from);
        let found = catalog.indexes_at(known).find(|it| it.name == index && !catalog.is_newer(it.id, epoch));
        let Some(id) = found.map(|it| it.id) else {
            self.lost.get_or_insert(epoch);
            return;
        };
        let mut links = BTreeMap::<&str, usize>::new();
        for (alias, _) in catalog.aliases_at(known).filter(|&(_, linked)| linked == id) {
            if links.is_empty() {
                catalog.aliases_at(known).for_each(|(alias, _)| *links.entry(&alias.name).or_default() += 1);
            }
            if alias.takes_writes.unwrap_or(links[alias.name.as_str()] == 1) {
                let reached = Reached { index: index.clone(), epoch, routing: Some(alias.index_routing.0.clone()) };
                self.reached.entry(alias.name.clone()).or_insert(reached);
            }
        }
    }

    /// `None` if the name is free to lead wherever it does.
    fn aim_of(&mut self, name: &str, catalog: &Catalog) -> Option<Aim> {
        if let Some(reached) = self.reached.get_mut(name) {
            return Some(reached.aim(name, catalog));
        }
        let lost = self.lost?;
        let is_old = |id| !catalog.is_newer(id, lost) || catalog.is_successor(id, lost);
        let reason = format!(
            "not applied: [{name}] may have led to an index that was deleted after this bulk began; send this item again"
        );
        (!catalog.target(name).is_ok_and(|(target, _)| is_old(target.index)))
            .then(|| Aim::Nowhere(ErrorKind::Overloaded.because(reason)))
    }
}

impl Reached {
    fn aim(&mut self, name: &str, catalog: &Catalog) -> Aim {
        let index = catalog.indexes_at(self.epoch).find(|index| index.name == self.index);
        if self.routing.is_none() {
            let mut links = catalog.aliases_at(self.epoch).filter(|(_, id)| index.is_some_and(|it| it.id == *id));
            self.routing = links.find(|(alias, _)| alias.name == name).map(|(alias, _)| alias.index_routing.0.clone());
        }
        // The copy that a switch has put in its place has all that was written to it.
        let is_in_its_place = |id| match index {
            Some(index) => catalog.successor(index.id, self.epoch) == id || index.id == id,
            None => catalog.is_successor(id, self.epoch),
        };
        let living = index.filter(|index| catalog.current().any(|it| it.id == index.id));
        match (catalog.target(name), living, &self.routing) {
            (Ok((target, _)), ..) if is_in_its_place(target.index) => Aim::ByName(target.index),
            (_, Some(index), Some(routing)) => Aim::Past(index.clone(), routing.clone()),
            (_, Some(index), None) => Aim::Nowhere(ErrorKind::Overloaded.because(format!(
                "not applied: [{name}] has ceased to stand for [{}] since this bulk began; send this item again",
                index.name
            ))),
            (_, None, _) => Aim::Nowhere(deleted(&self.index)),
        }
    }
}

fn past_alias(write: &Write, index: &Index, of_alias: Option<&str>) -> Result<Write, Error> {
    let given = write.extras.as_ref().and_then(|extras| extras.routing.as_deref());
    let mut past = Write { index: index.name.clone(), expect: Expect::PastAlias(index.id), ..write.clone() };
    if let Some(routing) = routing(&write.index, index, of_alias, given)? {
        past.extras.get_or_insert_default().routing = Some(routing.into());
    }
    Ok(past)
}

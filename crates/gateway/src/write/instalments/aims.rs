//! Keeps all of a bulk's items for one name in the index that the first of them has reached, as if it had had one epoch.
//!
//! That index is known by its own name and the epoch of that item, which are both among the results that a retry is given.

use crate::read::by_name::routing;
use crate::write::targets::deleted;
use epochal_coordinator::Catalog;
use epochal_model::{Action, Epoch, Error, ErrorKind, Expect, Index, IndexId, Write, WriteOutcome};
use std::collections::BTreeMap;
use std::sync::Arc;

/// By the names that items give.
#[derive(Default)]
pub(super) struct Aims<'a>(BTreeMap<&'a str, Reached>);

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

impl<'a> Aims<'a> {
    pub fn has_reached(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// A catalog must cover this epoch to be [aimed](Aims::aim) by.
    pub fn latest(&self) -> Epoch {
        self.0.values().map(|reached| reached.epoch).max().unwrap_or_default()
    }

    pub fn take_note<'b>(&mut self, decided: impl Iterator<Item = (&'a Write, &'b WriteOutcome)>) {
        for (write, WriteOutcome { epoch, result, aliased, .. }) in decided {
            // Any other failure may be that of a name without an index.
            let kind = result.as_ref().err().map(|error| error.kind);
            if matches!(kind, None | Some(ErrorKind::VersionConflict | ErrorKind::DocumentMissing)) {
                let index = || aliased.as_ref().unwrap_or(&write.index).clone();
                self.0.entry(&write.index).or_insert_with(|| Reached { index: index(), epoch: *epoch, routing: None });
            }
        }
    }

    /// The writes as they are to be sent. If the catalog is out of date, their request is refused, and a newer one is at hand.
    pub fn aim(&mut self, writes: impl Iterator<Item = &'a Write>, catalog: &Catalog) -> Vec<Write> {
        let mut aims = BTreeMap::new();
        let aim_one = |write: &'a Write| {
            let name = write.index.as_str();
            let Some(reached) = self.0.get_mut(name) else { return write.clone() };
            if write.expect == Expect::Alias && reached.index == name || matches!(write.action, Action::Refuse(_)) {
                return write.clone();
            }
            let refusal = match aims.entry(name).or_insert_with(|| reached.aim(name, catalog)) {
                Aim::ByName(id) => return Write { expect: Expect::Aimed(*id), ..write.clone() },
                Aim::Past(index, of_alias) => match past_alias(write, index, of_alias.as_deref()) {
                    Ok(write) => return write,
                    Err(refusal) => refusal,
                },
                Aim::Nowhere(refusal) => refusal.clone(),
            };
            Write { action: Action::Refuse(refusal), ..write.clone() }
        };
        writes.map(aim_one).collect()
    }

    /// The result of a write that went past its alias does not name its index.
    pub fn name_index(&self, write: &Write, mut outcome: WriteOutcome) -> WriteOutcome {
        if outcome.aliased.is_none() {
            let reached =
                self.0.get(write.index.as_str()).filter(|it| it.index != write.index && it.epoch < outcome.epoch);
            outcome.aliased = reached.map(|reached| reached.index.clone());
        }
        outcome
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
    let mut past = Write { index: index.name.clone(), expect: Expect::Aimed(index.id), ..write.clone() };
    if let Some(routing) = routing(&write.index, index, of_alias, given)? {
        past.extras.get_or_insert_default().routing = Some(routing.into());
    }
    Ok(past)
}

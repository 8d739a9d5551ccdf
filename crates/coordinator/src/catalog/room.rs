//! Bounds what clients' definitions [weigh](epochal_model::Schema::weight) together.
//!
//! Each gateway fetches all of them whenever the catalog changes, and a mapping travels with every epoch that writes to
//! its index. Only what adds weight is refused, so a cluster that is over a limit still serves, and can be tidied.

use super::{Catalog, Entry, MAX_INDEXES, is_fair};
use epochal_model::{ApiKey, Error, ErrorKind, IndexTemplate};
use serde::{Deserialize, Serialize};

/// Every index may have this much, which is some fifty fields, whatever the others have taken.
pub(crate) const OWN_WEIGHT: usize = 4 << 10;
/// For what all indexes have beyond their own. The largest index takes less.
const SHARED_WEIGHT: usize = 12 << 20;
const MAX_WEIGHT_OF_TEMPLATES: usize = 16 << 20;
/// Of deleted indexes and former rules, which are kept until the horizon has passed them and no pin needs them.
const MAX_FORMER_WEIGHT: usize = 16 << 20;

/// Whether a definition is held to the limits on weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limits {
    /// It is.
    #[default]
    Enforced,
    /// It is from a backup, perhaps of a cluster that had no such limits. What was once accepted is not refused.
    Waived,
}

/// What is left for mappings to grow by.
pub struct MappingRoom<'a> {
    catalog: &'a Catalog,
    /// How much of the shared weight is taken, once a mapping has needed any.
    taken: Option<usize>,
    /// The limited key that they grow for.
    key: Option<&'a ApiKey>,
    /// Like `taken`, for the indexes of that key.
    own: Option<usize>,
}

impl MappingRoom<'_> {
    /// Takes room for one mapping to go from one weight to another, or refuses.
    pub fn take(&mut self, before: usize, after: usize) -> Result<(), Error> {
        let wanted = shared_part(after).saturating_sub(shared_part(before));
        if wanted == 0 {
            return Ok(());
        }
        let of_all = || self.catalog.current().map(|index| shared_part(index.schema.weight())).sum();
        let taken = self.taken.get_or_insert_with(of_all);
        if *taken + wanted > SHARED_WEIGHT {
            return Err(ErrorKind::IllegalArgument.because(format!(
                "the mappings of all indexes, with their analysis, are limited to {} MB beyond {} KB for each; this \
                 needs {} KB more, and {} KB are left; delete some indexes, or use fewer fields or a [flat_object]",
                SHARED_WEIGHT >> 20,
                OWN_WEIGHT >> 10,
                wanted.div_ceil(1 << 10),
                SHARED_WEIGHT.saturating_sub(*taken) >> 10
            )));
        }
        if let Some(key) = self.key {
            let covered = self.catalog.current().filter(|index| key.covers(&index.name));
            let own = self.own.get_or_insert_with(|| covered.map(|index| shared_part(index.schema.weight())).sum());
            if !is_fair(*own + wanted, SHARED_WEIGHT - *taken - wanted) {
                return Err(ErrorKind::IllegalArgument.because(
                    "the indexes of this API key have their whole share of the room for mappings; delete some, or use \
                     fewer fields or a [flat_object]",
                ));
            }
            *own += wanted;
        }
        *taken += wanted;
        Ok(())
    }
}

impl Catalog {
    /// The room that its mappings leave.
    pub fn room(&self) -> MappingRoom<'_> {
        self.room_for(None)
    }

    /// The same, or as much of it as the writes of a limited key may take.
    pub fn room_for<'a>(&'a self, key: Option<&'a ApiKey>) -> MappingRoom<'a> {
        MappingRoom { catalog: self, taken: None, key, own: None }
    }

    /// Refuses a template that would pass the limit, unless it replaces one that weighs as much.
    pub fn check_room_for_template(&self, new: &IndexTemplate) -> Result<(), Error> {
        let namesake = self.templates.iter().find(|old| (old.kind, &old.name) == (new.kind, &new.name));
        let wanted = new.weight().saturating_sub(namesake.map_or(0, |old| old.weight()));
        if wanted > 0 && self.templates.iter().map(|it| it.weight()).sum::<usize>() + wanted > MAX_WEIGHT_OF_TEMPLATES {
            return Err(ErrorKind::IllegalArgument.because(format!(
                "all index templates, with their synonyms expanded, are limited to {} MB",
                MAX_WEIGHT_OF_TEMPLATES >> 20
            )));
        }
        Ok(())
    }

    /// What counts against a restore's limit, with so much more in mappings and in templates. It leaves out the room
    /// that any client may take later, so a catalog that was restored once can be restored again, however it has grown.
    pub fn weight_to_restore(&self, more_mappings: usize, more_templates: usize) -> usize {
        let weights = self.current().map(|index| index.schema.weight_in_memory());
        let (all, shared) = weights.fold((0, 0), |(all, shared), weight| (all + weight, shared + shared_part(weight)));
        let templates: usize = self.templates.iter().map(|template| template.weight()).sum();
        (shared + more_mappings).max(SHARED_WEIGHT)
            + usize::saturating_sub(all - shared, MAX_INDEXES * OWN_WEIGHT)
            + (templates + more_templates).saturating_sub(MAX_WEIGHT_OF_TEMPLATES)
    }

    /// What was deleted or replaced and is still kept, beyond its limit.
    pub fn excess_of_former(&self) -> usize {
        let former = |entry: &Entry| {
            let deleted = entry.deleted.map_or(0, |_| shared_part(entry.index.schema.weight()));
            deleted + entry.former_rules.0.iter().map(|rules| rules.weight()).sum::<usize>()
        };
        self.entries.iter().map(former).sum::<usize>().saturating_sub(MAX_FORMER_WEIGHT)
    }

    /// Refuses a change that may leave more behind, while earlier ones have left too much.
    pub fn check_room_for_former(&self) -> Result<(), Error> {
        if self.excess_of_former() > 0 {
            return Err(ErrorKind::Overloaded.because(format!(
                "mappings and settings that were deleted or replaced in the last seconds, or are pinned, are limited \
                 to {} MB; wait, or close some points in time",
                MAX_FORMER_WEIGHT >> 20
            )));
        }
        Ok(())
    }
}

fn shared_part(weight: usize) -> usize {
    weight.saturating_sub(OWN_WEIGHT)
}

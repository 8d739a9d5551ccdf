//! Gives a follower its source's definitions, as they were when the documents that it is about to write were made.
//!
//! A document is indexed by the fields that its mapping had then, even if it has others that were mapped later. So a follower's
//! mappings grow in stages, like those of a restore.

use crate::format::Object;
use crate::store::{Store, fault};
use epochal_dsl::failure::Result;
use epochal_gateway::applier::Destination;
use epochal_gateway::{Adoption, Blueprint, IndexBlueprint, Reader};
use epochal_jobs::Step;
use epochal_model::{Epoch, Extent, IndexId, Schema, Seq, UnknownFields};
use std::collections::BTreeMap;

/// A source's [`Blueprint`], with the numbers that its indexes have here.
pub struct Plan {
    pub object: Object,
    pub blueprint: Blueprint,
    /// What is added to the source's numbers. Each load has a greater one, and so makes all indexes anew.
    pub offset: u32,
}

impl Plan {
    pub async fn load(store: &Store, object: &Object, offset: u32) -> Result<Plan> {
        let unreadable = |error| {
            fault(&store.name, format!("has definitions that this build cannot read, so upgrade the follower: {error}"))
        };
        let blueprint = epochal_compat::decode(&store.text(object).await?).map_err(unreadable)?;
        Ok(Plan { object: object.clone(), blueprint, offset })
    }

    fn own(&self, IndexId(id): IndexId) -> IndexId {
        IndexId(self.offset + id)
    }

    /// `None` if the index has been deleted.
    pub fn destination(&self, id: IndexId) -> Option<Destination<'_>> {
        Some(Destination::Mirror(&self.blueprint.indexes.get(&id)?.name, self.own(id)))
    }

    /// The last epoch before an index's mapping has grown beyond the earlier one that some documents name.
    pub fn last_epoch_of(&self, id: IndexId, mapping: u64) -> Option<Epoch> {
        let (grown, _) = self.blueprint.indexes.get(&id)?.schema.growth.get(mapping as usize)?;
        Some(Epoch(grown.0 - 1))
    }

    pub fn own_seqs<'a>(&self, seqs: impl Iterator<Item = (&'a IndexId, &'a Seq)>) -> BTreeMap<IndexId, Seq> {
        seqs.filter(|(id, _)| self.blueprint.indexes.contains_key(id)).map(|(&id, &seq)| (self.own(id), seq)).collect()
    }

    /// What makes the follower's definitions exactly these.
    pub async fn exactly(&self, step: &Step) -> Result<Adoption> {
        self.adoption(step, |_, index| Some(index.clone())).await
    }

    /// The same, for writing documents. Each index has the fields of the epoch that is given for it, and without one is left
    /// for later. Its documents may be from before its limit was lowered, or before it refused unknown fields.
    pub async fn as_of(&self, step: &Step, epoch_of: impl Fn(IndexId) -> Option<Epoch>) -> Result<Adoption> {
        let define = |id, index: &IndexBlueprint| {
            let (extent, mut index) = (index.schema.extent_at(epoch_of(id)?), index.clone());
            // The rules that an upgrade has given the fields change no posting.
            extent.inspect(|&it| index.schema.truncate(Extent { has_old_rules: Default::default(), ..it }));
            index.schema.settings.remove(Schema::NESTED_OBJECTS_LIMIT);
            let Schema { unknown_fields, unknown_fields_in, .. } = &mut index.schema;
            for rule in unknown_fields_in.values_mut().chain([unknown_fields]) {
                if matches!(rule, UnknownFields::Refuse | UnknownFields::TemplateOrRefuse) {
                    *rule = UnknownFields::Ignore;
                }
            }
            Some(index)
        };
        // Templates have no history, so clients would see them before their sync point.
        Ok(Adoption { global: None, ..self.adoption(step, define).await? })
    }

    async fn adoption(
        &self,
        step: &Step,
        define: impl Fn(IndexId, &IndexBlueprint) -> Option<IndexBlueprint>,
    ) -> Result<Adoption> {
        let look = |reader: Reader| async move { Ok(reader.blueprint(&[])) };
        let mut present = step.gateway().at_present().read(step.fresh(), look).await?.value;
        let mut indexes = BTreeMap::new();
        for (&id, index) in &self.blueprint.indexes {
            let Some(mut wanted) = define(id, index) else { continue };
            let mut own = present.indexes.remove(&self.own(id));
            own.iter_mut().chain([&mut wanted]).for_each(|it| it.schema.growth.clear());
            indexes.extend((own.as_ref() != Some(&wanted)).then_some((self.own(id), wanted)));
        }
        let global = (present.global != self.blueprint.global).then(|| self.blueprint.global.clone());
        Ok(Adoption { deleted: present.indexes.into_keys().collect(), indexes, global, ..Adoption::default() })
    }
}

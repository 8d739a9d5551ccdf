//! Gives each epoch of a segment its own definitions. A segment has those of its end, and what each epoch has replaced.

use crate::format::{Definition, Definitions, Former, Object, Replaced, SavedTemplate, lines};
use crate::mappings::reserved_aliases;
use crate::store::Store;
use epochal_api::{backup_definition, backup_scripts, backup_templates};
use epochal_compat::{ClusterVersion, Since};
use epochal_dsl::failure::Result;
use epochal_gateway::{FormerIndex, Reader, Revision};
use epochal_json::Raw;
use epochal_model::{Epoch, Index, IndexId, Reservations, TemplateKind};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::sync::Arc;

const OBJECT_BYTES: usize = 4 << 20;

/// What the epochs of a segment have replaced. A mapping may have grown in each, so they are printed only one at a time.
#[derive(Default)]
pub struct Replacements {
    /// The newest first.
    revisions: Vec<Arc<Revision>>,
    /// As they were last.
    pub deleted: BTreeMap<IndexId, Arc<Index>>,
}

impl Replacements {
    /// For the segment from an epoch to the reader's, given the revisions since.
    pub fn find(reader: &Reader, indexes: &[Arc<Index>], after: Epoch, revisions: &[Arc<Revision>]) -> Replacements {
        let unfinished = reader.unfinished();
        let reserved = (reader.cluster_version() >= ClusterVersion::V11).then(|| reader.reservations());
        let state_of = |index: &Arc<Index>| FormerIndex {
            index: index.clone(),
            aliases: reader.aliases().filter(|it| it.1 == index.id).map(|it| it.0.clone()).collect(),
            is_unfinished: unfinished.contains(&index.id),
            is_hidden: reader.is_hidden(index),
            reserved: Since(reserved.as_ref().map(|all| all.get(&index.id).cloned().unwrap_or_default())),
        };
        let mut found = Replacements::default();
        // For each index, the last epoch that is dealt with.
        let mut done = BTreeMap::new();
        for revision in revisions.iter().filter(|it| it.epoch <= reader.epoch()) {
            for (id, former) in &revision.indexes {
                let since = done.insert(*id, revision.epoch).unwrap_or(after);
                if let Some(former) = former {
                    found.add_growth(former, since, revision.epoch);
                    found.deleted.insert(*id, former.index.clone());
                }
            }
            found.revisions.push(revision.clone());
        }
        for index in indexes {
            found.deleted.remove(&index.id);
            let since = done.get(&index.id).copied().unwrap_or(after);
            if index.schema.extent_at(since).is_some() {
                found.add_growth(&state_of(index), since, reader.epoch());
            }
        }
        found.revisions.sort_by_key(|it| std::cmp::Reverse(it.epoch));
        found
    }

    /// Adds a revision for each epoch of a stretch in which an index has done nothing but grow.
    fn add_growth(&mut self, state: &FormerIndex, after: Epoch, through: Epoch) {
        let mut epochs = Vec::from_iter(state.index.schema.growth.iter().map(|it| it.0));
        epochs.dedup();
        for epoch in epochs.into_iter().filter(|&epoch| after < epoch && epoch <= through) {
            let indexes = vec![(state.index.id, Some(state.clone()))];
            self.revisions.push(Revision { epoch, indexes, ..Revision::default() }.into());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.revisions.is_empty()
    }

    /// Whether it has an unfinished index from before cluster version 11, whose reserved names the history does not say.
    pub fn lacks_reservations(&self) -> bool {
        let mut formers = self.revisions.iter().flat_map(|it| &it.indexes).flat_map(|(_, former)| former);
        formers.any(|it| it.is_unfinished && it.reserved.0.is_none())
    }

    pub async fn save(
        &self,
        store: &Store,
        folder: &str,
        reserved: &Reservations,
        copies: usize,
    ) -> Result<Vec<Object>> {
        let (mut objects, mut text) = (Vec::new(), Vec::new());
        for (place, revision) in self.revisions.iter().enumerate() {
            for former in print(revision, Epoch(revision.epoch.0 - 1), reserved, copies) {
                serde_json::to_writer(&mut text, &Replaced(revision.epoch, former)).expect("it serializes");
                text.push(b'\n');
            }
            if text.len() > OBJECT_BYTES || place + 1 == self.revisions.len() {
                objects.push(store.put_text(folder, std::mem::take(&mut text)).await?.0);
            }
            tokio::task::yield_now().await;
        }
        Ok(objects)
    }
}

/// What a revision has replaced, with the fields that the mappings had at an epoch before it. An unfinished index whose
/// reserved names it does not say gets those that are `presumed`.
fn print(revision: &Revision, epoch: Epoch, presumed: &Reservations, copies: usize) -> Vec<Former> {
    let define = |FormerIndex { mut index, aliases, is_unfinished, is_hidden, reserved }| {
        if let Some(extent) = index.schema.extent_at(epoch) {
            Arc::make_mut(&mut index).schema.truncate(extent);
        }
        let names = reserved.0.or_else(|| presumed.get(&index.id).filter(|_| is_unfinished).cloned());
        let reserved = &Reservations::from_iter(names.filter(|it| !it.is_empty()).map(|names| (index.id, names)));
        let body =
            backup_definition(&index, aliases.iter().map(|alias| (alias, index.id)), reserved, copies).to_string();
        (
            index.name.clone(),
            Definition { id: index.id, body, is_unfinished, is_hidden, write_blocks: index.schema.write_blocks() },
        )
    };
    let indexes = revision.indexes.iter().map(|(id, former)| Former::Index(*id, former.clone().map(define)));
    let templates = revision.templates.iter().map(|(kind, name, former)| {
        let api = if *kind == TemplateKind::Legacy { "_template" } else { "_index_template" };
        Former::Template(api.into(), name.clone(), backup_templates(former.as_slice()).get(0).map(Json::to_string))
    });
    let scripts = revision.scripts.iter().map(|(id, source)| Former::Script(id.clone(), source.clone()));
    indexes.chain(templates).chain(scripts).collect()
}

impl Definitions {
    pub async fn load(store: &Store, object: &str) -> Result<Definitions> {
        let text = store.text(object).await?;
        let parse = || {
            let parts: BTreeMap<&str, Raw> = epochal_json::from_slice(&text)?;
            let part = |name: &str| parts.get(name).map_or("", |part| part.get());
            let templates: Option<Vec<SavedTemplate>> = epochal_json::from_str(part("templates"))?;
            serde_json::Result::Ok(Definitions {
                indexes: epochal_json::from_str(part("indexes"))?,
                templates: serde_json::to_value(templates)?,
                scripts: epochal_json::from_str(part("scripts"))?,
            })
        };
        parse().map_err(|error| store.damaged(object, error))
    }

    pub fn reservations(&self) -> Reservations {
        let unfinished = self.indexes.values().filter(|it| it.is_unfinished);
        let all = unfinished.filter_map(|it| Some((it.id, Vec::from_iter(reserved_aliases(&it.json().ok()?)))));
        all.filter(|(_, names)| !names.is_empty()).collect()
    }

    /// Takes back what a reader knew of the epochs after its own.
    pub fn rewind_to(&mut self, epoch: Epoch, revisions: &[Arc<Revision>], copies: usize) -> serde_json::Result<()> {
        let later = revisions.iter().rev().take_while(|it| it.epoch > epoch);
        let reserved = self.reservations();
        later.flat_map(|it| print(it, epoch, &reserved, copies)).try_for_each(|former| self.put_back(former))
    }

    /// Those of an epoch, given those of its segment's end and what that segment has replaced.
    pub async fn at(store: &Store, epoch: Epoch, last: &Object, replaced: &[Object]) -> Result<Definitions> {
        let mut definitions = Definitions::load(store, last).await?;
        for object in replaced {
            let damaged = |error| store.damaged(object, error);
            for line in lines(&store.text(object).await?) {
                match serde_json::from_slice(line).map_err(damaged)? {
                    Replaced(until, former) if epoch < until => definitions.put_back(former).map_err(damaged)?,
                    _ => return Ok(definitions),
                }
            }
        }
        Ok(definitions)
    }

    fn put_back(&mut self, former: Former) -> serde_json::Result<()> {
        match (former, &mut self.templates, &mut self.scripts) {
            (Former::Index(id, former), ..) => {
                self.indexes.retain(|_, it| it.id != id);
                self.indexes.extend(former);
            }
            (Former::Template(api, name, former), Json::Array(all), _) => {
                all.retain(|it| it["api"] != api || it["name"] != name);
                all.extend(
                    former.map(|text| epochal_json::from_str::<SavedTemplate>(&text)).transpose()?.map(Json::from_iter),
                );
            }
            (Former::Script(id, None), _, Json::Object(all)) => _ = all.remove(&id),
            (Former::Script(id, Some(source)), _, Json::Object(all)) => {
                all.insert(id.clone(), backup_scripts(&[(id.clone(), source)].into())[&id].take());
            }
            _ => return Err(serde::de::Error::custom("goes with definitions that have no global state")),
        }
        Ok(())
    }
}

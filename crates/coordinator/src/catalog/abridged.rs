//! Leaves out of a catalog the indexes, aliases and templates that its receiver has already.
//!
//! Any reader can change the catalog, by opening a point in time. That must not have every mapping sent to every gateway.

use super::{Catalog, Entry, Link};
use epochal_compat::Since;
use epochal_model::{Epoch, IndexId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

const LARGE_BYTES: usize = 64 << 10;

/// What a catalog lacks, as it is the same in the version that the asker named.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Omitted {
    /// Each with the epoch of its deletion, which may be news.
    indexes: Vec<(IndexId, Option<Epoch>)>,
    has_templates: bool,
    /// The epochs that added the links, ascending.
    links: Vec<Epoch>,
    has_keys: Since<8, bool>,
}

/// One member's notes of the versions since which it has seen each part unchanged. They may be later than the truth.
#[derive(Default)]
pub(crate) struct Abridger {
    last_seen: Arc<Catalog>,
    indexes_since: BTreeMap<IndexId, u64>,
    templates_since: u64,
    keys_since: u64,
    /// By the epoch that added them.
    links_since: BTreeMap<Epoch, (Census, u64)>,
}

/// Of the links that one epoch added: how many are remembered, and how many of those have ended. They can only end and
/// be forgotten, so any change shows in this.
type Census = (usize, usize);

impl Abridger {
    /// The newest catalog, for somebody who has this older version.
    pub fn abridge(&mut self, catalog: &Arc<Catalog>, known: u64) -> (Catalog, Omitted) {
        if catalog.version != self.last_seen.version {
            self.see(catalog);
        }
        let is_link_known = |added| self.links_since[&added].1 <= known;
        let mut abridged = Catalog {
            switches: catalog.switches.clone(),
            pins: catalog.pins.clone(),
            sliced_by_id: catalog.sliced_by_id.clone(),
            entries: catalog.entries.clone(),
            links: catalog.links.iter().filter(|link| !is_link_known(link.added)).cloned().collect(),
            templates: catalog.templates.clone(),
            scripts: catalog.scripts.clone(),
            former_scripts: catalog.former_scripts.clone(),
            repositories: catalog.repositories.clone(),
            first_epochs: catalog.first_epochs.clone(),
            change_logs: catalog.change_logs.clone(),
            conversions: catalog.conversions.clone(),
            replication: catalog.replication.clone(),
            keys: Default::default(),
            ..**catalog
        };
        let links = self.links_since.keys().copied().filter(|&added| is_link_known(added)).collect();
        let is_known = |id| self.indexes_since[&id] <= known;
        let indexes = abridged
            .entries
            .extract_if(.., |entry| is_known(entry.index.id))
            .map(|it| (it.index.id, it.deleted))
            .collect();
        let has_templates = self.templates_since <= known;
        if has_templates {
            abridged.templates.clear();
        }
        let has_keys = Since(!catalog.keys.0.is_empty() && self.keys_since <= known);
        if !has_keys.0 {
            abridged.keys = catalog.keys.clone();
        }
        (abridged, Omitted { indexes, has_keys, has_templates, links })
    }

    fn see(&mut self, catalog: &Arc<Catalog>) {
        let since = catalog.entries.iter().map(|entry| {
            let id = entry.index.id;
            let is_untouched = self.last_seen.entry(id).is_some_and(|old| is_untouched(old, entry));
            (id, if is_untouched { self.indexes_since[&id] } else { catalog.version })
        });
        self.indexes_since = since.collect();
        let mut censuses = BTreeMap::<Epoch, Census>::new();
        for Link { added, removed, .. } in &catalog.links {
            let (remembered, ended) = censuses.entry(*added).or_default();
            *remembered += 1;
            *ended += usize::from(removed.is_some());
        }
        let since = censuses.into_iter().map(|(added, census)| match self.links_since.get(&added) {
            Some(&(old, since)) if old == census => (added, (census, since)),
            _ => (added, (census, catalog.version)),
        });
        self.links_since = since.collect();
        if catalog.templates_changed != self.last_seen.templates_changed || self.templates_since == 0 {
            self.templates_since = catalog.version;
        }
        if !Arc::ptr_eq(&catalog.keys.0, &self.last_seen.keys.0) {
            self.keys_since = catalog.version;
        }
        self.last_seen = catalog.clone();
    }
}

/// To be equal is not enough, since the asker's version may lie between a change and its undoing. But each change makes
/// a new `Index` or list of fills, other than forgetting what was former, and a deletion, which is told apart.
fn is_untouched(old: &Entry, new: &Entry) -> bool {
    let rest = |entry: &Entry| (entry.former_places.len(), entry.former_rules.0.len());
    Arc::ptr_eq(&old.index, &new.index) && Arc::ptr_eq(&old.fills.0, &new.fills.0) && rest(old) == rest(new)
}

impl Catalog {
    /// Whether small calls must not queue behind it, nor three members send it at once.
    pub fn is_large(&self) -> bool {
        let mappings = self.entries.iter().map(|entry| entry.index.schema.weight());
        let mut sum = 0;
        let mut weights = mappings.chain(self.templates.iter().map(|template| template.weight()));
        // Those are most of a large one, and quicker to weigh than to encode.
        weights.any(|weight| {
            sum += weight;
            sum > LARGE_BYTES
        }) || epochal_compat::encode(self).len() > LARGE_BYTES
    }

    /// Puts back what was left out, from the version that was named.
    pub fn complete(&mut self, Omitted { indexes, has_keys, has_templates, links }: &Omitted, known: &Catalog) {
        let entry = |&(id, deleted)| Entry { deleted, ..known.entry(id).expect("it was in that version").clone() };
        self.entries.extend(indexes.iter().map(entry));
        self.entries.sort_by_key(|entry| entry.index.id);
        self.links.extend(known.links.iter().filter(|link| links.binary_search(&link.added).is_ok()).cloned());
        self.links.sort_by_key(|link| link.added);
        if has_keys.0 {
            self.keys = known.keys.clone();
        }
        if *has_templates {
            self.templates = known.templates.clone();
        }
    }
}

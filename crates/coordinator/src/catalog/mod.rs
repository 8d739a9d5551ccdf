//! The catalog: the indexes, their aliases and templates, and the open pins. It is the part of the state that gateways
//! keep a copy of.

mod abridged;
mod change_logs;
mod fills;
mod names;
mod placement_limits;
mod postings;
mod room;
mod rules;
mod scripts;
mod shares;
mod switches;

pub(crate) use abridged::Abridger;
pub use abridged::Omitted;
pub use change_logs::ChangeLog;
pub(crate) use fills::FillSpan;
pub use names::{Grounds, MAX_ALIASES, Target, UnknownPath};
pub(crate) use names::{LATEST, Link, check_one_writer_each, is_readable};
pub(crate) use room::OWN_WEIGHT;
pub use room::{Limits, MappingRoom};
pub(crate) use rules::FormerRules;
pub(crate) use scripts::FormerScript;
pub(crate) use shares::is_fair;
pub(crate) use switches::Switched;

use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Conversion, Epoch, Error, ErrorKind, Index, IndexId, IndexTemplate, WallTime};
use postings::FormerPlaces;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Each index that is written to costs files and memory in every replica. Three nodes keep up with so many.
pub(crate) const MAX_INDEXES: usize = 1500;
/// What the first release allowed.
const MAX_RESTORED_INDEXES: usize = 10_000;

/// The indexes and pins as of some sealed epoch. It remembers deleted indexes and aliases for as long as an epoch that
/// had them can be read, so one copy can resolve names at any readable epoch up to its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Grows with each change.
    pub version: u64,
    /// The open pins, oldest first.
    pub pins: Vec<PinInfo>,
    /// It may have forgotten what it takes to read earlier epochs, unless they are pinned.
    pub complete_from: Epoch,
    /// By their indexes' ids.
    pub(crate) entries: Vec<Entry>,
    pub(crate) links: Vec<Link>,
    /// The latest ones. No read of documents depends on them, so their history is not kept.
    pub templates: Vec<Arc<IndexTemplate>>,
    /// When they last changed. No client may be shown them before that epoch is confirmed.
    pub templates_changed: Since<7, Epoch>,
    /// The first epoch of each cluster version since this field began, ascending.
    pub(crate) first_epochs: Since<8, Vec<(Epoch, ClusterVersion)>>,
    /// Empty, since this build joins no cluster that has any.
    pub(crate) conversions: Since<8, BTreeMap<IndexId, Conversion>>,
    /// The latest API keys, by name.
    pub keys: Since<8, Arc<BTreeMap<String, Arc<epochal_model::ApiKey>>>>,
    /// While there are none, gateways need not look for jobs to resume.
    pub running_jobs: Since<8, usize>,
    /// The latest ones. See [`Catalog::scripts_at`].
    pub scripts: Since<8, Arc<epochal_model::StoredScripts>>,
    /// When they last changed.
    pub scripts_changed: Since<8, Epoch>,
    pub(crate) change_logs: Since<8, BTreeMap<IndexId, ChangeLog>>,
    /// The repositories of snapshots, each with its definition as JSON. They have no history.
    pub repositories: Since<8, Arc<BTreeMap<String, Arc<str>>>>,
    /// When they last changed.
    pub repositories_changed: Since<8, Epoch>,
    /// Oldest first.
    pub(crate) former_scripts: Since<9, Arc<Vec<FormerScript>>>,
    /// Oldest first.
    pub(crate) switches: Since<9, Vec<Switched>>,
    /// Those indexes from older releases whose scrolls are sliced by the id by now, as those of later ones are.
    pub(crate) sliced_by_id: Since<9, Arc<std::collections::BTreeSet<IndexId>>>,
    /// Whether it is a follower, or is fenced.
    pub replication: Since<10, Arc<crate::Replication>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub index: Arc<Index>,
    pub created: Epoch,
    pub deleted: Option<Epoch>,
    /// Counts the changes to the analyzers, and to what becomes of unknown fields.
    pub rules: u64,
    /// Oldest first.
    pub former_places: Vec<FormerPlaces>,
    /// Likewise.
    pub former_rules: Since<7, Vec<Arc<FormerRules>>>,
    /// The restores and copies that are loading it, and those that were at an epoch which can still be read.
    pub fills: Since<8, Arc<Vec<FillSpan>>>,
    /// How many of the changes that `rules` counts had no bearing on unknown fields.
    pub other_rules: Since<8, u64>,
    /// When a request, and not a document, last changed its mapping.
    pub remapped: Since<9, Epoch>,
}

impl Entry {
    pub fn new(index: Arc<Index>, created: Epoch) -> Entry {
        let (former_places, former_rules, fills, other_rules, remapped) = Default::default();
        Entry { index, created, deleted: None, rules: 0, former_places, former_rules, fills, other_rules, remapped }
    }

    pub fn exists_at(&self, epoch: Epoch) -> bool {
        self.created <= epoch && self.deleted.is_none_or(|deleted| epoch < deleted)
    }
}

/// A lease that keeps one epoch readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    /// The epoch kept.
    pub epoch: Epoch,
    /// Tells apart the pins of one epoch, and cannot be guessed.
    pub token: u64,
}

impl Pin {
    /// The highest 16 bits of a token tell, since every cluster version keeps a token from the pin's first epoch on.
    const CHOOSES_WRITES: u64 = 0xb19e;
    /// The lowest bytes of the tokens of scrolls that are sliced by `_seq_no`, which this build does not do.
    pub const OLD_SLICES: std::ops::RangeInclusive<u8> = 1..=24;

    /// Makes a token of a random number.
    pub fn token(random: u64, chooses_writes: bool) -> u64 {
        match chooses_writes {
            true => Pin::CHOOSES_WRITES << 48 | random << 16 >> 16,
            false if random >> 48 == Pin::CHOOSES_WRITES => random ^ 1 << 63,
            false => random,
        }
    }

    /// Whether a write by a query has opened it, which would be left half done if a client closed it.
    pub fn chooses_writes(self) -> bool {
        self.token >> 48 == Pin::CHOOSES_WRITES
    }
}

/// An open pin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PinInfo {
    /// Its name.
    pub pin: Pin,
    /// The index of a client's point in time. A backup's has none, nor has a gateway's own, for one slow read.
    pub index: Option<IndexId>,
    /// How long it outlives its last use.
    pub keep_alive: Duration,
    /// What `now` means under it.
    pub opened: Since<7, Option<WallTime>>,
    /// Whether it is a client's though it has no index, and so outlives the deletion of any.
    pub is_of_scroll: Since<8, bool>,
    /// The application whose share it counts against, unless that is the default one.
    pub holder: Since<9, Option<epochal_model::Application>>,
    /// Otherwise the API key whose share it counts against. An admin's key has no limit but that of all.
    pub owner: Since<11, Option<u64>>,
    /// The source's epoch, if it keeps a follower's [sync point](crate::SyncPoint). A fenced cluster's has its own.
    pub source_epoch: Since<10, Option<Epoch>>,
}

impl PinInfo {
    /// The epoch that clients are told.
    pub fn shown_epoch(&self) -> Epoch {
        self.source_epoch.0.unwrap_or(self.pin.epoch)
    }

    /// Whether clients may list it and close it, and it counts against their limits.
    pub fn is_clients(&self) -> bool {
        self.index.is_some() || self.is_of_scroll.0
    }
}

impl Catalog {
    /// The cluster version that an epoch was sealed under. Those before the first that is on record count as the oldest.
    pub fn cluster_version_at(&self, epoch: Epoch) -> ClusterVersion {
        let latest = self.first_epochs.0.iter().rfind(|&&(first, _)| first <= epoch);
        latest.map_or(ClusterVersion::FIRST, |&(_, version)| version)
    }

    /// The indexes that exist at an epoch, with their latest mappings.
    pub fn indexes_at(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Index>> {
        self.entries.iter().filter(move |entry| entry.exists_at(epoch)).map(|entry| &entry.index)
    }

    /// The indexes that take writes.
    pub fn current(&self) -> impl Iterator<Item = &Arc<Index>> {
        self.indexes_at(Epoch(u64::MAX))
    }

    /// Refuses one more index, if so many others are about to be made.
    pub fn check_room_for_index(&self, limits: Limits, other_newcomers: usize) -> Result<(), Error> {
        let max = if limits == Limits::Waived { MAX_RESTORED_INDEXES } else { MAX_INDEXES };
        if self.entries.len() + other_newcomers >= max {
            return Err(ErrorKind::IllegalArgument.because(format!(
                "a cluster holds at most {max} indexes, with those that were deleted in the last seconds or are pinned; \
                 delete some, or keep several tenants in one index and filter by a keyword"
            )));
        }
        Ok(())
    }

    /// Takes from an older copy the indexes and templates that have not changed, so that the two share their memory.
    pub fn share_with(&mut self, older: &Catalog) {
        for entry in &mut self.entries {
            if let Some(old) = older.entry(entry.index.id).filter(|old| old.index == entry.index) {
                entry.index = old.index.clone();
            }
        }
        for template in &mut self.templates {
            if let Some(old) = older.templates.iter().find(|old| *old == template) {
                *template = old.clone();
            }
        }
    }

    pub(crate) fn entry(&self, id: IndexId) -> Option<&Entry> {
        self.entries.binary_search_by_key(&id, |entry| entry.index.id).ok().map(|place| &self.entries[place])
    }

    /// Whether an index was made after an epoch.
    pub fn is_newer(&self, id: IndexId, epoch: Epoch) -> bool {
        self.entry(id).is_some_and(|entry| entry.created > epoch)
    }

    /// Whether a request has changed an index's mapping after an epoch.
    pub fn was_remapped_after(&self, id: IndexId, epoch: Epoch) -> bool {
        self.entry(id).is_some_and(|entry| entry.remapped.0 > epoch)
    }

    /// A pin, if it is open.
    pub fn pin(&self, pin: Pin) -> Option<&PinInfo> {
        self.pins.iter().find(|info| info.pin == pin)
    }
}

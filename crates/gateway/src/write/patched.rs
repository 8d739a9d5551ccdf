//! Finds the new fields that patches bring by way of the documents that they are merged into.
//!
//! A document may hold fields that its index passed over when it was written, and would add by now. So where the rules
//! have ever changed, the gateway reads what it is about to patch. A version that is written after that read needs no
//! look: it was aimed under the present rules, or else the patch's batch is turned away too.

use crate::Shared;
use crate::watermark::View;
use crate::write::targets::{FIELDS_FOR_A_SCAN, Targets, blocked, out_of_time};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Intent, MappingRoom, Target};
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST, is_too_costly};
use epochal_model::{
    Account, Action, Document, Epoch, Error, ExternalVersion, IndexId, ReplicaSet, Slot, SourceFilter, Unmappable,
    Update, Write,
};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_replica::Hedge;
use epochal_replica::messages::{Fetch, Wanted};
use epochal_source::{Discovery, merge_metered};
use futures::future::join_all;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

const DOCUMENTS_IN_A_FETCH: usize = 256;
/// Each reply is about a megabyte at most, unless it is one larger document.
const FETCHES_AT_ONCE: usize = 4;

/// The documents that a request patches, and that may hold such fields.
#[derive(Default)]
pub(super) struct Patched<'a> {
    targets: BTreeMap<IndexId, Target>,
    documents: BTreeMap<(IndexId, &'a str), Vec<Patch<'a>>>,
    /// The writes that would replace or delete a document, with their positions.
    replacements: BTreeMap<(IndexId, &'a str), Vec<(u32, &'a Write)>>,
}

struct Patch<'a> {
    position: u32,
    write: &'a Write,
    update: &'a Update,
}

/// What the merged documents add to their mappings.
struct Findings<'a> {
    discoveries: BTreeMap<IndexId, Discovery<'a>>,
    room: MappingRoom<'a>,
    version: ClusterVersion,
    account: &'a Account,
    deadline: Deadline,
}

impl<'a> Patched<'a> {
    pub fn among(writes: &'a [Write], targets: &Targets, view: &View) -> Patched<'a> {
        let mut patched = Patched::default();
        let is_suspect = |target| view.catalog.may_add_what_it_ignored(target) || view.catalog.lacks_its_rules(target);
        let suspects = BTreeMap::from_iter(targets.by_name.iter().filter(|(_, (target, _))| is_suspect(target)));
        if suspects.is_empty() || !writes.iter().any(|write| matches!(write.action, Action::Update(_))) {
            return patched;
        }
        for (write, position) in writes.iter().zip(0..).filter(|(_, it)| !targets.refusals.contains_key(it)) {
            let (Some((target, _)), Some(id)) = (suspects.get(&write.index), &write.id) else { continue };
            let document = (target.index, id.as_str());
            match &write.action {
                Action::Update(update) => {
                    patched.documents.entry(document).or_default().push(Patch { position, write, update });
                    patched.targets.entry(target.index).or_insert_with(|| target.clone());
                }
                Action::Index(_) | Action::Delete | Action::Script(_) => {
                    patched.replacements.entry(document).or_default().push((position, write))
                }
                Action::Create(_) | Action::Refuse(_) | Action::Reissue => {}
            }
        }
        patched
    }

    pub fn is_empty(&self) -> bool {
        self.documents.is_empty()
    }
}

impl Shared {
    /// Gives the proposals for the fields that are missing, and refuses the patches whose documents cannot have them.
    /// The view must be fresh, and the one that `patched` was made by. The caller sets the time limit.
    pub(super) async fn survey_patched(
        &self,
        Patched { targets, mut documents, replacements }: Patched<'_>,
        view: &View,
        Targets { refusals, unmappable, .. }: &mut Targets,
        account: &Account,
        deadline: Deadline,
    ) -> Result<Vec<Intent>, Error> {
        let version = self.coordinator.roster().cluster_version;
        let indexes = view.catalog.current().filter(|index| targets.contains_key(&index.id));
        let indexes = BTreeMap::from_iter(indexes.map(|index| (index.id, index)));
        let discovery = |id, schema| {
            let lacks_rules = view.catalog.lacks_its_rules(&targets[&id]);
            Discovery::at(version, schema).with_precedents(true).without_rules(lacks_rules)
        };
        let mut findings = Findings {
            discoveries: indexes.iter().map(|(&id, index)| (id, discovery(id, &index.schema))).collect(),
            room: view.catalog.room(),
            version,
            account,
            deadline,
        };
        // The catalog may be ahead of the watermark, and the read must see all that was written under older rules.
        let is_behind = |&id| view.catalog.has_changed_since(id, view.epoch);
        let mut epoch = if targets.keys().any(is_behind) { view.sealed.max(view.epoch) } else { view.epoch };
        self.watermarks.confirm(epoch).await;

        while !documents.is_empty() {
            let Some(found) = self.fetch_some(documents.keys().copied(), &SourceFilter::All, epoch).await else {
                epoch = epoch.max(self.watermarks.fresh().await?.epoch);
                continue;
            };
            let held = account.part();
            held.charge(found.iter().flat_map(|(_, document)| document).map(Document::bytes).sum())?;
            for (key @ (index, _), document) in found {
                let patches = documents.remove(&key).unwrap_or_default();
                let Some(document) = document else { continue };
                let work = document.bytes() * (1 + indexes[&index].schema.fields.len() / FIELDS_FOR_A_SCAN);
                let replacement =
                    replacements.get(&key).into_iter().flatten().find(|(_, it)| applies_to(it, &document));
                let mut may_be_edited = false;
                for patch in patches.iter().filter(|patch| applies_to(patch.write, &document)) {
                    let may_meet_another = replacement.is_some_and(|&(position, _)| position < patch.position);
                    if !in_proportion_to(work, || findings.may_grow_by(index, &document)) {
                        break;
                    }
                    tokio::task::yield_now().await;
                    let work = work + patch.update.patch.len();
                    match in_proportion_to(work, || findings.read(index, &document, patch.update))? {
                        // Its partition may yet refuse it, and then the next patch meets this version too.
                        Some(Ok(())) => may_be_edited = true,
                        Some(Err(error)) if version >= ClusterVersion::V8 => {
                            unmappable.insert(patch.position, Unmappable { seq: document.seq, error });
                        }
                        // Before version 8 a partition cannot be told, so the earlier write is expected to succeed.
                        Some(Err(_)) if may_be_edited || may_meet_another => {}
                        Some(Err(error)) => _ = refusals.insert(patch.position, error),
                        None => {}
                    }
                }
            }
        }
        let changes = findings.discoveries.into_values().map(Discovery::finish);
        Ok(targets.into_values().zip(changes).filter_map(|(target, it)| Some(Intent::Remap(target, it?))).collect())
    }

    /// For each update that has an `upsert` unlike its patch, by position: whether it will meet a document.
    pub(super) async fn which_upserts_will_patch(
        &self,
        writes: &[Write],
        targets: &Targets,
        view: &View,
    ) -> Result<BTreeMap<u32, bool>, Error> {
        let has_choice = |write: &Write| match &write.action {
            Action::Update(update) => update.upsert.as_ref().is_some_and(|upsert| *upsert != update.patch),
            _ => false,
        };
        let mut patching = BTreeMap::new();
        if !writes.iter().any(has_choice) {
            return Ok(patching);
        }
        // Whether a document is there after the request's writes so far, where those tell.
        let mut is_there = BTreeMap::new();
        let mut unknown = BTreeMap::new();
        for (write, position) in writes.iter().zip(0..) {
            let (Some((target, _)), Some(id)) = (targets.by_name.get(&write.index), &write.id) else { continue };
            let document = (target.index, id.as_str());
            if has_choice(write) {
                patching.insert(position, is_there.get(&document) == Some(&true));
                unknown.extend((!is_there.contains_key(&document)).then_some((document, position)));
            }
            match &write.action {
                Action::Delete => _ = is_there.insert(document, false),
                Action::Update(Update { upsert: None, .. }) | Action::Refuse(_) | Action::Reissue => {}
                Action::Script(update) if update.upsert.is_none() => {}
                Action::Index(_) | Action::Create(_) | Action::Update(_) | Action::Script(_) => {
                    _ = is_there.insert(document, true)
                }
            }
        }
        // An index that has only just been made has no documents, and its partitions may not know of it.
        let existing = BTreeSet::from_iter(view.catalog.indexes_at(view.epoch).map(|index| index.id));
        unknown.retain(|(index, _), _| existing.contains(index));
        let mut epoch = view.epoch;
        while !unknown.is_empty() {
            let Some(found) = self.fetch_some(unknown.keys().copied(), &SourceFilter::Nothing, epoch).await else {
                epoch = epoch.max(self.watermarks.fresh().await?.epoch);
                continue;
            };
            for (key, document) in found {
                patching.extend(unknown.remove(&key).map(|position| (position, document.is_some())));
            }
        }
        Ok(patching)
    }

    /// At least one of the first few of some documents, unless the epoch has been collected.
    pub(super) async fn fetch_some<'a>(
        &self,
        documents: impl Iterator<Item = (IndexId, &'a str)>,
        filter: &SourceFilter,
        epoch: Epoch,
    ) -> Option<Vec<((IndexId, &'a str), Option<Document>)>> {
        let partitions = self.coordinator.roster().layout.as_ref()?.partitions_at(epoch)?;
        let mut shares = BTreeMap::<_, Vec<&str>>::new();
        for (index, id) in documents.take(DOCUMENTS_IN_A_FETCH * usize::from(partitions.count)) {
            shares.entry((index, partitions.partition_of(Slot::of(id)))).or_default().push(id);
        }
        let mut shares = Vec::from_iter(shares);
        shares.sort_by_key(|(_, ids)| std::cmp::Reverse(ids.len()));
        let fetches = shares.into_iter().take(FETCHES_AT_ONCE).map(|((index, partition), ids)| async move {
            let wanted = ids.iter().take(DOCUMENTS_IN_A_FETCH).map(|&id| Wanted::Id(id.into())).collect();
            let request = Fetch { partition, index, epoch, wanted, filter: filter.clone() };
            let found = self.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await?;
            Some(Vec::from_iter(ids.into_iter().map(|id| (index, id)).zip(found)))
        });
        let found = join_all(fetches.collect::<Vec<_>>()).await.into_iter().collect::<Option<Vec<_>>>()?;
        Some(found.into_iter().flatten().collect())
    }
}

/// Whether a write's conditions let it change this version of its document.
fn applies_to(write: &Write, document: &Document) -> bool {
    let extras = write.extras.as_deref();
    let routing = extras.and_then(|extras| extras.routing.as_ref());
    let is_newer =
        |it: ExternalVersion| it.number > document.version || (it.may_repeat && it.number == document.version);
    write.if_seq.is_none_or(|seq| seq == document.seq)
        && document.routing.as_ref().is_none_or(|own| Some(own) == routing)
        && extras.and_then(|extras| extras.version).is_none_or(is_newer)
}

impl Findings<'_> {
    fn may_grow_by(&mut self, index: IndexId, document: &Document) -> bool {
        let discovery = self.discoveries.get_mut(&index);
        let leave = |_| if self.deadline.has_passed() { Err(out_of_time()) } else { Ok(()) };
        discovery.zip(document.source.as_ref()).is_some_and(|(discovery, source)| discovery.may_grow_by(source, &leave))
    }

    /// What comes of mapping a merged document, if the patch makes one. The outer error is the whole request's.
    fn read(&mut self, index: IndexId, old: &Document, update: &Update) -> Result<Option<Result<(), Error>>, Error> {
        let (Some(discovery), Some(source)) = (self.discoveries.get_mut(&index), &old.source) else { return Ok(None) };
        let scratch = self.account.part();
        let refusal = Cell::new(None);
        let leave = |bytes: usize| {
            let bytes = (source.len() + update.patch.len() + bytes).saturating_sub(scratch.charged());
            let outcome = if self.deadline.has_passed() { Err(out_of_time()) } else { scratch.charge(bytes) };
            outcome.inspect_err(|error| refusal.set(Some(error.clone())))
        };
        leave(0)?;
        let merge = |version| merge_metered(source, &update.patch, version, &CostMeter::new(MAX_DOCUMENT_COST));
        let merged = merge(self.version);
        let merged = match &merged {
            Ok(Some(merged)) => &merged[..],
            Ok(None) if !update.detect_noop => source,
            // Its partition may be granted more. The patch's own fields have been seen to.
            Err(error) if is_too_costly(error) => source,
            // Its partition may go by a newer version by then, and take it.
            Err(error) if self.version < ClusterVersion::V7 && merge(ClusterVersion::V7).is_ok() => {
                return Ok(Some(Err(error.clone())));
            }
            // Its partition says why.
            Ok(None) | Err(_) => return Ok(None),
        };
        let outcome =
            discovery.read_with_leave(merged, &leave, |before, after| self.room.take(before, after).map_err(blocked));
        refusal.take().map_or(Ok(Some(outcome)), Err)
    }
}

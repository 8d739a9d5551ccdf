//! The one place where writes choose the types of new fields: each comes from the first source that will be stored.
//!
//! Only a partition decides a write, and it cannot map a field. So a request that may bring a new field is rehearsed. Its
//! writes are decided in their order, by the partitions' own rules, on the documents as they are now.
//!
//! Another client may change a document before the request's epoch. So a write that could then store an unmapped field is
//! *guarded*: its partition fails it instead, and it is sent again. A script always is. Any other can be only from cluster
//! version 9 on, and until then has all that it could store mapped. From that version, the fields also [travel with
//! the request](super::growth), so that a write which then fails leaves none behind.

use crate::Shared;
use crate::watermark::View;
use crate::write::dry_run::{estimate, may_amplify};
use crate::write::present::{Key, Present};
use crate::write::targets::{Stretch, Targets, blocked, is_for_a_limit, out_of_time, work_to_read};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Catalog, DocumentHash, Growth, MappingRoom, Premise, Target};
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST, is_too_costly};
use epochal_model::{
    Account, Action, Document, Epoch, Error, ErrorKind, Index, IndexId, Unmappable, Update, Write, WriteOutcome,
};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_replica::{cost_of_storing, foresee};
use epochal_script::{MAX_RUN_COST, compile};
use epochal_source::{Discovery, Leave};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

/// What a script is allowed, try after try. Only the first runs on the workers, and memory is charged for each.
const SCRIPT_COSTS: [u64; 3] = [500_000, MAX_RUN_COST / 16, 2 * MAX_RUN_COST];

/// Whether a write came alone, and is to be rehearsed and tried again.
pub(super) fn was_unforeseen(outcomes: &[WriteOutcome]) -> bool {
    let [WriteOutcome { result: Err(error), .. }] = outcomes else { return false };
    matches!(error.kind, ErrorKind::Unforeseen | ErrorKind::Overtaken)
}

/// Whether a write may store an unmapped field that it does not spell out. A script may make one, and a document may hold
/// one that its index passed over when it was written.
pub(super) fn depends_on_source(write: &Write, catalog: &Catalog, target: &Target, index: &Index) -> bool {
    match &write.action {
        Action::Update(_) => catalog.may_add_what_it_ignored(target) || catalog.lacks_its_rules(target),
        Action::Script(update) if index.schema.may_add_fields() => {
            let is_mapped = |name: &String| {
                index.schema.find(name).is_some_and(|(_, it)| it.path == *name && it.copy_targets().next().is_none())
            };
            let program = || compile(&String::from_utf8_lossy(&update.script)).ok();
            catalog.may_add_what_it_ignored(target)
                || !program().is_some_and(|program| program.names().is_some_and(|names| names.iter().all(is_mapped)))
        }
        _ => false,
    }
}

/// Finds the fields that sources add to an index of a catalog.
pub(super) fn discovery<'a>(
    catalog: &Catalog,
    version: ClusterVersion,
    target: &Target,
    index: &'a Index,
) -> Discovery<'a> {
    let lacks_rules = catalog.lacks_its_rules(target);
    Discovery::at(version, &index.schema)
        .with_precedents(catalog.may_add_what_it_ignored(target))
        .without_rules(lacks_rules)
        .barred(lacks_rules && catalog.bars_documents(index.id))
}

impl Shared {
    /// Notes the fields that are missing in [some indexes](Targets::may_grow), and which writes
    /// are refused or guarded. The view must be fresh, and the one that gave the targets. The caller sets the time limit.
    pub(super) async fn rehearse(
        &self,
        writes: &[Write],
        view: &View,
        targets: &mut Targets,
        limits: Option<&epochal_model::ApiKey>,
        account: &Account,
        deadline: Deadline,
    ) -> Result<(), Error> {
        let (catalog, version) = (&*view.catalog, self.coordinator.roster().cluster_version);
        let mut indexes = BTreeMap::<IndexId, _>::new();
        for (target, _) in targets.by_name.values().filter(|(target, _)| targets.may_grow.contains(&target.index)) {
            let (target, index) = catalog.target(&target.name)?;
            indexes.insert(index.id, (discovery(catalog, version, &target, index), target, &**index));
        }
        let mut rehearsed = Vec::new();
        let mut last_writes = BTreeMap::<Key, u32>::new();
        let mut with_sources = BTreeSet::new();
        for (write, position) in writes.iter().zip(0..).filter(|(_, it)| !targets.refusals.contains_key(it)) {
            let Some((_, target, index)) = indexes.get(&targets.by_name[&write.index].0.index) else { continue };
            // What a live reindex writes is stored, whatever it meets.
            let mirrors = write.extras.as_ref().is_some_and(|extras| extras.mirrors.0);
            let key = write.id.as_deref().filter(|_| !mirrors).map(|id| (index.id, id));
            let reads_source = depends_on_source(write, catalog, target, index);
            with_sources.extend(reads_source.then_some(index.id));
            last_writes.extend(key.map(|key| (key, position)));
            rehearsed.push((position, index.id, key, reads_source));
            tokio::task::consume_budget().await;
        }

        // What an update leaves for a later write depends on the source that it meets, even if it brings no field itself.
        for &(position, id, key, _) in &rehearsed {
            if writes[position as usize].action.is_update() && key.is_some_and(|key| last_writes[&key] > position) {
                with_sources.insert(id);
            }
            tokio::task::consume_budget().await;
        }

        let keys = Vec::from_iter(rehearsed.iter().filter_map(|&(_, _, key, _)| key));
        let mut present = Present::new(self, view, keys, with_sources, account.part()).await;
        let mut premise = Premise { epoch: present.epoch(), documents: BTreeSet::new(), must_be_certain: true };
        // What the earlier writes make of the documents that are written again.
        let mut changed = BTreeMap::<Key, (Document, Account)>::new();
        let (mut room, mut stretch) = (catalog.room_for(limits), Stretch::default());
        let fillings = catalog.being_filled(|id| indexes.contains_key(&id));
        for (position, id, key, reads_source) in rehearsed {
            let (write, scratch) = (&writes[position as usize], account.part());
            let (discovery, _, index) = indexes.get_mut(&id).expect("its index is one of those that may grow");
            stretch.add(work_to_read(write.action.bytes(), index)).await;
            discovery.keep_fractions(write.extras.as_ref().and_then(|extras| extras.fractions.as_deref()));
            let copy_began = fillings.get(&id).and_then(|filling| filling.replaces_before);
            let extent = discovery.schema().extent();
            let mut turn =
                Turn { copy_began, write, position, index, version, discovery, room: &mut room, scratch, deadline };
            let again = key.filter(|key| last_writes[key] > position);
            if again.is_some() || reads_source || turn.spells_out_a_new_field()? {
                let found = if let Some(key) = key { present.get(key).await? } else { None };
                let of_script = if let Action::Script(_) = write.action { work_to_run(SCRIPT_COSTS[0]) } else { 0 };
                stretch.add(work_to_read(found.map_or(0, Document::bytes), index) + of_script).await;
                let earlier = key.and_then(|key| changed.get(&key)).map(|(document, _)| document);
                if let Some((key, new)) = again.zip(turn.take(found, earlier, targets)?)
                    && turn.fits(&new)?
                {
                    let held = account.part();
                    held.charge(new.bytes())?;
                    changed.insert(key, (new, held));
                }
            }
            let may_lose = reads_source || !is_whole(write) || has_condition(write);
            if let Some((index, id)) = key.filter(|_| may_lose && discovery.schema().extent() != extent) {
                premise.documents.insert(DocumentHash::of(index, id));
            }
            if let Some(key) = key.filter(|_| again.is_none()) {
                present.forget(key);
                changed.remove(&key);
            }
        }
        // The new fields may be what makes the writes costly.
        if indexes
            .values()
            .any(|(it, _, index)| it.schema().extent() != index.schema.extent() && may_amplify(it.schema()))
        {
            let schemas = targets.by_name.iter().filter_map(|(name, (target, _))| {
                let known = &catalog.target(name).ok()?.1.schema;
                let schema = indexes.get(&target.index).map_or(known, |(discovery, ..)| discovery.schema());
                may_amplify(schema).then_some((name.as_str(), schema))
            });
            targets.estimate = estimate(writes, &schemas.collect(), account);
        }
        let change = |(discovery, target, _): (Discovery, _, _)| Some((target, discovery.finish()?));
        let changes = Vec::from_iter(indexes.into_values().filter_map(change));
        targets.growth = (!changes.is_empty()).then(|| Box::new(Growth { changes, premise: Some(premise) }));
        Ok(())
    }
}

/// One write of a rehearsal. An outer error of its methods is the whole request's.
struct Turn<'a, 'b> {
    write: &'a Write,
    position: u32,
    index: &'a Index,
    version: ClusterVersion,
    copy_began: Option<Epoch>,
    discovery: &'b mut Discovery<'a>,
    room: &'b mut MappingRoom<'a>,
    scratch: Account,
    deadline: Deadline,
}

enum Foreseen {
    /// It has no source if it is deleted.
    Changed(Document),
    /// The write fails, or changes nothing. Its partition says which.
    Unchanged,
    /// Its partition may be granted more.
    TooCostly,
}

impl Turn<'_, '_> {
    /// Maps what the write stores, and gives the version that it makes. It meets the one that an `earlier` write of its
    /// request has made, or else the one that was `found`.
    fn take(
        &mut self,
        found: Option<&Document>,
        earlier: Option<&Document>,
        targets: &mut Targets,
    ) -> Result<Option<Document>, Error> {
        if let Some(specimen) = specimen_in(self.write).filter(|_| earlier.or(found).is_none()) {
            return self.map(specimen)?.or_else(|error| self.refuse(error, specimen, targets)).map(|()| None);
        }
        let is_script = matches!(self.write.action, Action::Script(_));
        let foreseen = self.foresee(earlier.or(found))?;
        let may_guard = self.version >= ClusterVersion::V9 && !matches!(foreseen, Foreseen::TooCostly);
        let mut new = if let Foreseen::Changed(new) = foreseen { Some(new) } else { None };
        let mut refusal = None;
        let is_new = earlier.or(found).is_none_or(|old| old.source.is_none());
        let whole = self
            .write
            .action
            .sources()
            .next()
            .filter(|_| is_new && is_whole(self.write) && !may_have_an_original(self.write));
        self.discovery.expect_new_document(whole.map(|source| cost_of_storing(source)));
        if let Some(source) = new.as_ref().and_then(|new| new.source.clone())
            && let Err(error) = self.map(&source)?
        {
            (new, refusal) = (None, Some((error, source)));
        }
        self.discovery.expect_new_document(None);
        if is_script {
            // Its `upsert` is stored after all if another client deletes the document first.
            if !may_guard && refusal.is_none() {
                self.write.action.sources().try_for_each(|upsert| self.map(upsert).map(drop))?;
            } else if refusal.is_none() && self.spells_out_a_new_field()? {
                targets.guarded.insert(self.position);
            }
            return Ok(new);
        }
        // The version that was found, if a patch would carry unmapped fields along from it.
        let mut carried = None;
        if let (Action::Update(_), Some(found @ Document { source: Some(source), .. })) = (&self.write.action, found) {
            carried = self.has_new_field(source)?.then_some(found);
        }
        match (refusal, carried.filter(|_| earlier.is_none())) {
            (Some((error, source)), None) => return self.refuse(error, &source, targets).map(|()| None),
            (Some((error, _)), Some(found)) => self.refuse_on(found, error, targets),
            (None, _) => {}
        }
        if !may_guard {
            self.map_alternatives(carried, earlier.is_some(), targets)?;
        } else if carried.is_some() || self.spells_out_a_new_field()? {
            targets.guarded.insert(self.position);
        }
        Ok(new.filter(|_| !targets.refusals.contains_key(&self.position)))
    }

    /// Maps whatever else a write that cannot be guarded might store.
    fn map_alternatives(
        &mut self,
        carried: Option<&Document>,
        is_replaced: bool,
        targets: &mut Targets,
    ) -> Result<(), Error> {
        for source in self.write.action.sources() {
            // It may have any fault for which its partition would refuse it.
            if let Err(error) = self.map(source)?
                && !(error.kind == ErrorKind::BadDocument && self.can_never_fit(source)?)
            {
                return self.refuse(error, source, targets);
            }
        }
        let Some(found) = carried else { return Ok(()) };
        let merged = match self.foresee(Some(found))? {
            Foreseen::Changed(new) => new.source,
            Foreseen::Unchanged => None,
            Foreseen::TooCostly => found.source.clone(),
        };
        // Before version 8 a partition cannot be told, so the earlier write is expected to succeed.
        if let Some(merged) = merged
            && let Err(error) = self.map(&merged)?
            && (self.version >= ClusterVersion::V8 || !is_replaced)
        {
            self.refuse_on(found, error, targets);
        }
        Ok(())
    }

    fn refuse(&mut self, error: Error, source: &Bytes, targets: &mut Targets) -> Result<(), Error> {
        let has_choice =
            matches!(&self.write.action, Action::Update(Update { patch, upsert: Some(it), .. }) if it != patch);
        if matches!(error.kind, ErrorKind::BadDocument | ErrorKind::UnmappedField) && !is_for_a_limit(&error) {
            if !has_choice && self.can_never_fit(source)? {
                targets.lasting.insert(self.position);
            } else if self.version >= ClusterVersion::V9 {
                let paths = self.reading(source, |discovery, _, leave| discovery.unknown_paths(source, leave))?;
                targets.rest_on(self.position, self.index.id, paths);
            }
        }
        targets.refusals.insert(self.position, error);
        Ok(())
    }

    /// Refuses a patch just if it meets this version. Any later one had its fields mapped as it was written.
    fn refuse_on(&self, found: &Document, error: Error, targets: &mut Targets) {
        if self.version >= ClusterVersion::V8 {
            targets.unmappable.insert(self.position, Unmappable { seq: found.seq, error });
        } else {
            targets.refusals.insert(self.position, error);
        }
    }

    fn foresee(&self, old: Option<&Document>) -> Result<Foreseen, Error> {
        let bytes = self.write.action.bytes() + old.map_or(0, Document::bytes);
        let attempt = |limit, work| {
            let meter = CostMeter::new(limit);
            let new =
                in_proportion_to(work, || foresee(self.write, old, self.index, self.version, self.copy_began, &meter));
            (!meter.is_over()).then(|| new.map_or(Foreseen::Unchanged, Foreseen::Changed))
        };
        leave(&self.scratch, self.deadline, bytes)?;
        let foreseen = match self.write.action {
            // One that the request has no memory for is not tried.
            Action::Script(_) => SCRIPT_COSTS
                .into_iter()
                .take_while(|&limit| leave(&self.scratch, self.deadline, limit.min(MAX_RUN_COST) as usize).is_ok())
                .find_map(|limit| attempt(limit, work_to_run(limit))),
            _ => attempt(MAX_DOCUMENT_COST, bytes),
        };
        Ok(foreseen.unwrap_or(Foreseen::TooCostly))
    }

    fn map(&mut self, source: &[u8]) -> Result<Result<(), Error>, Error> {
        self.reading(source, |discovery, room, leave| {
            discovery.read_with_leave(source, leave, |before, after| room.take(before, after).map_err(blocked))
        })
    }

    fn spells_out_a_new_field(&mut self) -> Result<bool, Error> {
        self.write.action.sources().try_fold(false, |has_one, source| Ok(has_one || self.has_new_field(source)?))
    }

    fn has_new_field(&mut self, source: &[u8]) -> Result<bool, Error> {
        self.reading(source, |discovery, _, leave| discovery.would_grow_by(source, leave).unwrap_or(true))
    }

    fn can_never_fit(&mut self, source: &[u8]) -> Result<bool, Error> {
        self.reading(source, |discovery, _, leave| {
            discovery.check_fit(source, leave).is_err_and(|error| error.kind == ErrorKind::BadDocument)
        })
    }

    /// Whether its partition will find no fault in a version. Only that knows what the version may cost.
    fn fits(&mut self, new: &Document) -> Result<bool, Error> {
        let Some(source) = &new.source else { return Ok(true) };
        let fit = self.reading(source, |discovery, _, leave| discovery.check_fit(source, leave))?;
        Ok(fit.err().is_none_or(|error| is_too_costly(&error)))
    }

    /// Has a source read, with leave whose refusal fails the request.
    fn reading<T>(
        &mut self,
        source: &[u8],
        read: impl FnOnce(&mut Discovery, &mut MappingRoom, Leave) -> T,
    ) -> Result<T, Error> {
        let refusal = Cell::new(None);
        let leave = |bytes: usize| {
            let outcome = leave(&self.scratch, self.deadline, source.len() + bytes);
            outcome.inspect_err(|error| refusal.set(Some(error.clone())))
        };
        leave(0)?;
        let work = work_to_read(source.len(), self.index);
        let outcome = in_proportion_to(work, || read(self.discovery, self.room, &leave));
        refusal.take().map_or(Ok(outcome), Err)
    }
}

/// Whether it stores all that it spells out, if it stores anything.
fn is_whole(write: &Write) -> bool {
    match &write.action {
        Action::Update(Update { patch, upsert, .. }) => upsert.as_ref() == Some(patch),
        action => matches!(action, Action::Index(_) | Action::Create(_)),
    }
}

fn has_condition(write: &Write) -> bool {
    let has_version = write.extras.as_ref().is_some_and(|extras| extras.version.is_some());
    has_version || write.if_seq.is_some() || matches!(write.action, Action::Create(_))
}

/// Whether a document of a backup or of another index may vouch for what it costs.
fn may_have_an_original(write: &Write) -> bool {
    let is_copied =
        write.extras.as_ref().is_some_and(|it| it.mirrors.0 || it.provenance.0.is_some() || it.copied_from.is_some());
    is_copied || matches!(write.expect, epochal_model::Expect::Same(_))
}

/// The document whose fields `epochal import` wants mapped, though it has only the right to write. All of its releases ask for
/// that by a write which must fail, to an id that nobody else would choose.
fn specimen_in(write: &Write) -> Option<&Bytes> {
    let (Action::Index(specimen), Some(0)) = (&write.action, write.if_seq) else { return None };
    let random = write.id.as_ref()?.strip_prefix("import-")?;
    (random.len() == 32 && random.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(specimen)
}

/// Allows a request to go on reading documents with so much memory in all.
pub(super) fn leave(scratch: &Account, deadline: Deadline, bytes: usize) -> Result<(), Error> {
    if deadline.has_passed() { Err(out_of_time()) } else { scratch.charge(bytes.saturating_sub(scratch.charged())) }
}

/// A script's cost, in bytes scanned.
fn work_to_run(cost: u64) -> usize {
    cost as usize / 32
}
